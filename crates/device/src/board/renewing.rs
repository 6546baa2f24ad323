//! Starting a renewal of a board's snapshot: when its [residue](super::residue) is due, or before it is shared.

use std::time::Duration;

use tessellate_wire::{Time, Topic};

use super::content::Content;
use super::coverage::{Places, Stage};
use super::snapshot::Stance;
use super::snapshotting::Snapshotting;
use super::timers::{CONFIRMED_WITHIN, SOON};
use crate::context::Context;
use crate::{EditId, Store};

#[derive(Default)]
pub(super) struct Renewing {
    /// A renewal that is due is not tried again before then.
    retry_at: Time,
    /// When the last proposal was read, or the wait for an earlier one began.
    proposed_at: Option<Time>,
    share: Option<Share>,
}

/// The residue as it was when the device was asked to share the board. Later edits do not hold that up.
struct Share {
    unechoed: Option<EditId>,
    /// Known once that edit has come back.
    places: Option<Places>,
    /// When the first renewal for it began, and the last.
    attempts: Option<(Time, Time)>,
}

impl Renewing {
    /// Call it while the board is synced.
    pub fn advance<S: Store, D>(
        &mut self,
        context: &mut Context<S>,
        content: &Content<D>,
        snapshotting: &mut Snapshotting,
    ) {
        if !snapshotting.is_busy() && self.is_due(context, content) {
            self.retry_at = context.now() + context.config.renews_after;
            snapshotting.renew(false);
        }
    }

    pub fn is_due<S: Store, D>(&self, context: &mut Context<S>, content: &Content<D>) -> bool {
        context.config.takes_snapshots
            && content.residue.is_due(context)
            && context.is_due(Topic::Board(content.board), self.retry_at)
    }

    pub fn handle_notice(&mut self, now: Time, stance: Stance) {
        if stance == Stance::Proposes {
            self.proposed_at = Some(now);
        }
    }

    pub fn end_share(&mut self) {
        self.share = None;
    }

    /// Call it once all in reach is read. Returns whether nothing more can be done before the board is shared.
    pub fn prepare_share<S: Store, D>(
        &mut self,
        context: &mut Context<S>,
        content: &Content<D>,
        snapshotting: &mut Snapshotting,
    ) -> bool {
        let (residue, now) = (&content.residue, context.now());
        let new = || Share { unechoed: residue.unechoed, places: None, attempts: None };
        let share = self.share.get_or_insert_with(new);
        if residue.is_empty() {
            return true;
        } else if share.unechoed.is_some_and(|edit| !content.echoes.has_come_back(edit)) {
            return false;
        }
        share.places = share.places.take().or_else(|| residue.deletions());
        let is_proposed = match share.places.as_ref().map(|places| residue.coverage.stage(places)) {
            None => return false,
            Some(Stage::Hidden) => return true,
            Some(Stage::Proposed(_)) => true,
            Some(Stage::Exposed) => residue.is_proposed(),
        };
        if is_proposed {
            // A further renewal, for a snapshot that has raced this one, gets its own time.
            share.attempts = None;
            // A writer checks about a megabyte a second. One that is absent is not waited for any longer.
            let wait =
                context.patience(CONFIRMED_WITHIN) + Duration::from_secs(residue.snapshot_bytes() >> 20);
            let is_overdue =
                context.is_due(Topic::Board(content.board), *self.proposed_at.get_or_insert(now) + wait);
            return is_overdue && !snapshotting.is_busy();
        }
        // A fold may give way to a confirmation, or meet a removal or a trim. It is tried for as long as a
        // confirmation is waited for.
        let topic = Topic::Board(content.board);
        if snapshotting.is_busy()
            || share.attempts.is_some_and(|(_, last)| !context.is_due(topic, last + SOON / 2))
        {
            return false;
        }
        let first = share.attempts.map_or(now, |(first, _)| first);
        let has_given_up = now >= first + context.patience(CONFIRMED_WITHIN);
        if !has_given_up {
            share.attempts = Some((first, now));
            snapshotting.renew(true);
            context.agenda.touch(topic);
        }
        has_given_up
    }
}
