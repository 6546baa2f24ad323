//! Starting a renewal of a board's snapshot: when its [residue](super::residue) is due, or before it is shared.

use std::time::Duration;

use tessellate_wire::{Time, Topic};

use super::content::Content;
use super::coverage::{Places, Stage};
use super::residue::has_link;
use super::snapshot::{Stance, can_present};
use super::snapshotting::Snapshotting;
use super::timers::{CONFIRMED_WITHIN, HASTE_FOR_LINKS, SOON};
use crate::agenda::doubled;
use crate::context::{Context, Core};
use crate::membership::Host;
use crate::outbox::Outbox;
use crate::reading::holdings::Question;
use crate::reading::witnesses::Witnesses;
use crate::{EditId, Store};

/// The pause between the renewals for one share doubles after this many.
const QUICK_ATTEMPTS: u32 = 3;

/// When a share waits for a second writer to confirm its presented snapshot. That makes writers decline a stale one.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Patience {
    /// Writers of release 0.7 heed only confirmed snapshots.
    #[default]
    Always,
    /// While a stale one is proposed already, which a writer may be confirming.
    BesideARival,
    Never,
}

#[derive(Default)]
pub(super) struct Renewing {
    /// A renewal that is due is not tried again before then.
    pub retry_at: Time,
    /// When the last proposal was read, or the wait for an earlier one began.
    proposed_at: Option<Time>,
    /// The epoch in which the group's links were last looked at.
    links_seen_in: Option<u64>,
    /// The own deletion that the next renewal for a link must have.
    awaited: Option<EditId>,
    share: Option<Share>,
}

/// The residue as it was when the device was asked to share the board. Later edits do not hold that up.
struct Share {
    unechoed: Option<EditId>,
    /// Known once that edit has come back.
    places: Option<Places>,
    /// Precedes the questions of its own sync, until that has ended.
    syncing_since: Option<Question>,
    /// The last own edit that the sync has found in a log without its receipts. It may be about to be sent again.
    unsaved: Option<Option<EditId>>,
    /// If so, a renewal begins during that sync, which seldom brings a further deletion.
    was_synced: bool,
    /// Relays have been asking in vain for a writer to confirm the last snapshot.
    has_awaited_confirmation: bool,
    /// When a snapshot first lacked only its confirmation.
    covered_at: Option<Time>,
    /// How many renewals have begun for it, and when the next may.
    attempts: u32,
    retry_at: Time,
}

impl Renewing {
    /// Call it while the board is synced.
    pub fn advance<S: Store, D>(
        &mut self,
        core: &mut Core<S>,
        content: &mut Content<D>,
        snapshotting: &mut Snapshotting,
    ) {
        content.residue.correct_dates(&mut core.context);
        let epoch = core.epoch(content.board.group);
        let is_due = |this: &Self, core: &mut Core<S>, content: &Content<D>| {
            !snapshotting.is_busy() && this.share.is_none() && this.is_due(&mut core.context, content)
        };
        if content.residue.is_empty() || self.links_seen_in == epoch && !is_due(self, core, content) {
            return;
        }
        let has_link = has_link(core, content.board);
        content.residue.set_has_link(&mut core.context, has_link);
        self.links_seen_in = epoch;
        // The snapshot would lack the deletion that has prompted it. Later ones do not put it off.
        self.awaited = self
            .awaited
            .or(content.residue.unechoed)
            .filter(|_| has_link && content.residue.unechoed.is_some());
        if !is_due(self, core, content) {
            return;
        }
        let is_early = !self.has_paused(&mut core.context, content);
        let is_ready = match is_early {
            true => content.residue.is_at_rest(&mut core.context, &content.echoes),
            false => self.awaited.is_none_or(|edit| content.echoes.has_come_back(edit)),
        };
        if is_ready {
            content.residue.begin_renewal(&mut core.context, &content.echoes, is_early);
            let haste = if has_link { HASTE_FOR_LINKS as u32 } else { 1 };
            (self.retry_at, self.awaited) =
                (core.context.now() + core.context.config.renews_after / haste, None);
            snapshotting.renew(has_link);
        }
    }

    pub fn is_due<S: Store, D>(&self, context: &mut Context<S>, content: &Content<D>) -> bool {
        context.config.takes_snapshots
            && (self.has_paused(context, content) || content.residue.may_renew_early(context))
    }

    fn has_paused<S: Store, D>(&self, context: &mut Context<S>, content: &Content<D>) -> bool {
        content.residue.is_due(context) && context.is_due(Topic::Board(content.board), self.retry_at)
    }

    pub fn handle_notice(&mut self, now: Time, stance: Stance) {
        if stance != Stance::Confirms {
            self.proposed_at = Some(now);
        }
    }

    pub fn end_share(&mut self) {
        self.share = None;
    }

    /// Has the board synced again, unless a share is under way.
    pub fn begin_share<S: Store, D>(
        &mut self,
        context: &mut Context<S>,
        content: &Content<D>,
        witnesses: &mut Witnesses,
    ) {
        self.share.get_or_insert_with(|| {
            // The own relay may have yet to hear of a deletion, however long the board has been synced.
            let was_synced = witnesses.is_synced;
            match was_synced {
                true => witnesses.resync_briefly(),
                false => witnesses.resync(),
            }
            context.agenda.touch(Topic::Board(content.board));
            let syncing_since = Some(context.new_question());
            Share {
                unechoed: content.residue.unechoed,
                places: None,
                syncing_since,
                unsaved: None,
                was_synced,
                has_awaited_confirmation: false,
                covered_at: None,
                attempts: 0,
                retry_at: context.now(),
            }
        });
    }

    pub fn is_reading(&self) -> bool {
        self.share.as_ref().is_some_and(|share| share.syncing_since.is_some())
    }

    /// Call it while the share's sync has ended, and no record is about to be merged or shed.
    pub fn end_reading<S: Store, D>(
        &mut self,
        context: &mut Context<S>,
        outbox: &Outbox,
        content: &mut Content<D>,
        snapshotting: &mut Snapshotting,
    ) {
        let (Some(share), board) = (&mut self.share, content.board) else { return };
        let mut unsaved = outbox.unsaved_edits(board).map(|(edits, _)| edits.first);
        let unsaved =
            *share.unsaved.get_or_insert_with(|| unsaved.rfind(|it| content.echoes.has_come_back(*it)));
        if unsaved.is_some_and(|edit| outbox.is_unsaved(board, edit)) && !outbox.has_edits_behind_quota(board)
        {
            return;
        }
        let Some(question) = share.syncing_since.take() else { return };
        share.has_awaited_confirmation = content.residue.check_confirmations(context, question);
        if share.places.take().is_some_and(|places| Some(places) != content.residue.deletions()) {
            snapshotting.restart_fold();
        }
    }

    /// Returns whether relays keep all that has been deleted from a newcomer. No wait ever stands in for that.
    pub fn prepare_share<S: Store, D>(
        &mut self,
        context: &mut Context<S>,
        content: &Content<D>,
        snapshotting: &mut Snapshotting,
        patience: Patience,
    ) -> bool {
        let (residue, now, topic) = (&content.residue, context.now(), Topic::Board(content.board));
        let share = self.share.as_mut().expect("it has begun");
        let has_read_all = share.syncing_since.is_none();
        if !has_read_all && !share.was_synced || content.replica.has_unreadable {
            return false;
        } else if residue.is_empty() {
            return has_read_all;
        } else if share.unechoed.is_some_and(|edit| !content.echoes.has_come_back(edit))
            && residue.unechoed.is_some()
        {
            return false;
        }
        share.places = share.places.take().or_else(|| residue.deletions());
        let (is_proposed, is_presented) = match share.places.as_ref().map(|it| residue.coverage.stage(it)) {
            None => return false,
            Some(Stage::Hidden) => return has_read_all,
            Some(Stage::Proposed(_))
                if patience == Patience::BesideARival
                    && share.places.as_ref().is_some_and(|it| residue.is_presented_through(it)) =>
            {
                return has_read_all;
            }
            Some(Stage::Proposed(blob)) => (true, residue.coverage.is_presented(blob)),
            Some(Stage::Exposed) => (residue.is_proposed(), false),
        };
        // Until a federation has the feature, nothing but an absent writer's return could hide the records.
        if is_presented || is_proposed && !can_present(context) {
            // A further renewal, for a snapshot that has raced this one, begins at once.
            (share.attempts, share.retry_at) = (0, now);
            // A writer checks about a megabyte a second. One that is absent is not waited for any longer.
            let wait =
                context.patience(CONFIRMED_WITHIN) + Duration::from_secs(residue.snapshot_bytes() >> 20);
            let is_overdue = patience == Patience::Never
                || share.has_awaited_confirmation && is_presented
                || context.is_due(topic, *self.proposed_at.get_or_insert(now) + wait)
                // Two sharers cannot tell what each other's marks cover, and would take turns to begin the wait anew.
                || context.is_due(topic, *share.covered_at.get_or_insert(now) + 2 * wait);
            return has_read_all && is_overdue && (is_presented || !snapshotting.is_busy());
        }
        // A fold may give way to a confirmation, or meet a removal or a trim.
        if !snapshotting.is_busy()
            && context.is_due(topic, share.retry_at)
            && context.has_turn_to_renew(content.board)
        {
            share.retry_at = now + doubled(SOON / 2, share.attempts / QUICK_ATTEMPTS);
            share.attempts = share.attempts.saturating_add(1);
            snapshotting.renew(true);
            context.agenda.touch(topic);
        }
        false
    }
}
