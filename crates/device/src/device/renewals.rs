//! Renewing the snapshots of boards that the app may have closed: before an add or a link, and after own deletions.

use std::time::Duration;

use tessellate_wire::limits::SETTLED_RELAYS;
use tessellate_wire::{BoardId, Time, Topic};

use super::Device;
use crate::board::{Board, has_come};
use crate::context::{Context, Standing};
use crate::rows::Table;
use crate::timers::{MAJORITY_WITHIN, SHARED_WITHIN, TRY_AGAIN_AFTER};
use crate::{Document, Store};

/// A group's adds and links that wait for a renewal, by the ids of their wishes.
#[derive(Default)]
pub(crate) struct Sharing {
    /// Those before this one have been asked for.
    asked: u64,
    /// The same when the present renewal began, and when that was.
    serving: Option<(u64, Time)>,
    /// Those before this one may be signed.
    done: u64,
    /// How long the last renewal took, if it left no deleted content.
    pub(super) well_spent: Duration,
}

impl<S: Store> Context<S> {
    pub(crate) fn may_share_board(&mut self, board: BoardId, wish: u64) -> bool {
        let is_held = [Table::Residue, Table::Cursor]
            .iter()
            .any(|it| self.rows.get_bytes(&it.of_board(board)).is_some());
        if !is_held || !self.config.takes_snapshots {
            return true;
        }
        let sharing = self.sharing.entry(board).or_default();
        if wish >= sharing.asked {
            sharing.asked = wish + 1;
            self.agenda.touch(Topic::Board(board));
        }
        wish < sharing.done
    }

    pub(super) fn wake_for_renewals(&mut self) {
        let keys = self.rows.keys(&Table::Renewals.key());
        keys.iter().filter_map(|key| Topic::from_key(&key[1..])).for_each(|topic| self.agenda.touch(topic));
    }

    /// Whether an add or a link waits for the board.
    pub(super) fn is_sharing(&self, board: BoardId) -> bool {
        self.sharing.get(&board).is_some_and(|sharing| sharing.done < sharing.asked)
    }
}

impl<S: Store, D: Document> Device<S, D> {
    pub(super) fn advance_renewals(&mut self, id: BoardId) {
        if self.core.context.is_sharing(id) {
            self.advance_sharing(id);
        } else if !self.boards.contains_key(&id) {
            self.open_if_renewal_is_due(id);
        }
    }

    fn advance_sharing(&mut self, id: BoardId) {
        let (topic, now) = (Topic::Board(id), self.core.context.now());
        // No snapshot can be made then, or none that has the own deletions.
        let is_hopeless = self.core.standing(id.group) != Standing::Writer
            || self.outbox.light.contains(&id)
            || self.outbox.is_refused_in(id.group);
        let context = &mut self.core.context;
        // The change could not leave either. The next session's subscription leads back here.
        if context.link.relay().is_none() && !is_hopeless {
            return;
        }
        let sharing = context.sharing.entry(id).or_default();
        let (asked, began) = *sharing.serving.get_or_insert((sharing.asked, now));
        let can_settle = context.link.storing_relays().len() >= SETTLED_RELAYS;
        let is_over = is_hopeless
            || context.is_overdue(topic, began + if can_settle { SHARED_WITHIN } else { MAJORITY_WITHIN })
            || match self.boards.get_mut(&id) {
                Some(board) => board.prepare_share(&mut self.core),
                None => (self.open_backstage_or_retry(id), false).1,
            };
        if is_over {
            let context = &mut self.core.context;
            let is_clean = self.boards.get(&id).is_some_and(Board::is_free_of_residue);
            let sharing = context.sharing.entry(id).or_default();
            (sharing.done, sharing.serving) = (asked, None);
            sharing.well_spent = if is_clean { now - began } else { Duration::ZERO };
            context.agenda.touch(topic);
            self.boards.get_mut(&id).into_iter().for_each(Board::end_share);
            self.core.context.agenda.touch(Topic::Group(id.group));
            self.core.membership.resume_wishes(id.group);
        }
    }

    fn open_if_renewal_is_due(&mut self, id: BoardId) {
        let context = &mut self.core.context;
        let Some(due_s) = context.rows.get(&Table::Renewals.of_board(id)) else { return };
        if !context.config.takes_snapshots || !has_come(context, id, due_s) {
            return;
        }
        let (topic, now) = (Topic::Board(id), context.now());
        if !context.is_due(topic, self.renewal_retries.get(&id).copied().unwrap_or_default()) {
            return;
        }
        let (can_settle, pause) =
            (context.link.storing_relays().len() >= SETTLED_RELAYS, context.config.renews_after);
        if self.core.standing(id.group) != Standing::Writer {
            // An epoch leads back here.
        } else if !can_settle {
            self.core.context.agenda.wake(topic, now + 10 * TRY_AGAIN_AFTER);
        } else if self.open_backstage_or_retry(id) {
            self.renewal_retries.retain(|_, at| *at > now);
            self.renewal_retries.insert(id, now + pause);
        }
    }
}
