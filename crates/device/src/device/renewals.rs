//! Renewing the snapshots of boards that the app may have closed: before an add or a link, and after own deletions.

use std::time::Duration;

use tessellate_wire::limits::SETTLED_RELAYS;
use tessellate_wire::{BoardId, GroupId, Time, Topic};

use super::Device;
use super::backstage::AT_ONCE;
use crate::board::{Board, Patience, has_come, own_renewal_s};
use crate::context::{Context, Standing};
use crate::membership::Role;
use crate::reading::listed::Listed;
use crate::rows::Table;
use crate::timers::{SHARED_WITHIN, TRY_AGAIN_AFTER};
use crate::{Document, Store};

/// A group's adds and links that wait for a renewal, by the ids of their wishes.
#[derive(Default)]
pub(crate) struct Sharing {
    /// Those before this one have been asked for.
    asked: u64,
    /// The same when the present renewal began, when that was, and how often relays had listed the board.
    serving: Option<(u64, Time, Option<u64>)>,
    /// Those before this one may be signed.
    done: u64,
    /// How long the last renewal took, if it left no deleted content.
    pub(super) well_spent: Duration,
    /// Its space has waited long enough for confirmations.
    is_hurried: bool,
    patience: Patience,
    /// The board has edits that the device has no key for.
    awaits_keys: bool,
}

impl<S: Store> Context<S> {
    pub(crate) fn may_share_board(&mut self, board: BoardId, wish: u64) -> bool {
        if !self.config.takes_snapshots {
            return true;
        }
        let sharing = self.sharing.entry(board).or_default();
        if wish >= sharing.asked {
            (sharing.asked, sharing.is_hurried) = (wish + 1, false);
            self.agenda.touch(Topic::Board(board));
        }
        wish < sharing.done
    }

    pub(super) fn hurry_sharing(&mut self, board: BoardId) {
        if !std::mem::replace(&mut self.sharing.entry(board).or_default().is_hurried, true) {
            self.agenda.touch(Topic::Board(board));
        }
    }

    pub(super) fn wake_for_renewals(&mut self) {
        self.boards_with_renewals().into_iter().for_each(|id| self.agenda.touch(Topic::Board(id)));
    }

    fn boards_with_renewals(&self) -> Vec<BoardId> {
        self.rows
            .keys(&Table::Renewals.key())
            .iter()
            .filter_map(|key| Topic::from_key(&key[1..])?.board())
            .collect()
    }

    /// Whether it waits for no second writer, as a rule.
    pub(super) fn is_sharing_in_a_hurry(&self, board: BoardId) -> bool {
        self.is_sharing(board) && self.sharing[&board].patience != Patience::Always
    }

    /// The board is prepared for the wishes before this one.
    pub(super) fn shared_before(&self, board: BoardId) -> u64 {
        self.sharing.get(&board).map_or(0, |sharing| sharing.done)
    }

    pub(super) fn boards_being_shared(&self, group: GroupId) -> Vec<BoardId> {
        self.sharing.range(group.boards()).filter(|(_, it)| it.done < it.asked).map(|(id, _)| *id).collect()
    }

    pub(super) fn is_sharing_group(&self, group: GroupId) -> bool {
        self.is_sharing(group.first_board())
            || self.shared_spaces.get(&group).is_some_and(|wishes| !wishes.is_empty())
    }

    pub(super) fn share_awaits_keys(&self, group: GroupId) -> bool {
        self.sharing.range(group.boards()).any(|(_, sharing)| sharing.awaits_keys)
    }

    /// Whether an add or a link waits for the board.
    pub(crate) fn is_sharing(&self, board: BoardId) -> bool {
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

    pub(super) fn is_admin_of(&self, group: GroupId) -> bool {
        let role = self.core.membership.group(group).and_then(|info| info.role);
        self.core.standing(group) == Standing::Writer && role == Some(Role::Admin)
    }

    /// A founder may ask before relays have agreed on its group, and the request then waits for that.
    pub(super) fn may_ask_as_admin(&self, group: GroupId) -> bool {
        self.core.standing(group) == Standing::Creator || self.is_admin_of(group)
    }

    fn advance_sharing(&mut self, id: BoardId) {
        self.erase_purged_titles_now(id);
        let (topic, now) = (Topic::Board(id), self.core.context.now());
        // An editor renews too, since it may be an admin by the time that the group judges its change.
        let may_renew = matches!(self.core.standing(id.group), Standing::Creator | Standing::Writer);
        // A board that measures load has no content.
        let is_needless = !may_renew || self.outbox.light.contains(&id) || self.is_purged(id);
        let context = &mut self.core.context;
        // The change could not leave either. The next session's subscription leads back here.
        if context.link.relay().is_none() && !is_needless {
            return;
        }
        let is_on_sixth = self.core.membership.is_on_sixth_rules(context, id.group);
        // When many groups are shared at once, a wait for each one's absent writers would add up to minutes.
        let queued = self.awaiting_backstage.iter().filter(|it| it.is_first() && context.is_sharing(**it));
        if !is_on_sixth && id.is_first() && queued.take(AT_ONCE).count() == AT_ONCE {
            context.hurry_sharing(id);
        }
        let sharing = context.sharing.entry(id).or_default();
        sharing.patience = match (sharing.is_hurried, is_on_sixth) {
            (true, _) => Patience::Never,
            (false, true) => Patience::BesideARival,
            (false, false) => Patience::Always,
        };
        let patience = sharing.patience;
        let listings = || Listed::load(&context.rows, id).map(|listed| listed.listings);
        let (asked, began, listings) =
            *sharing.serving.get_or_insert_with(|| (sharing.asked, now, listings()));
        let is_over = is_needless
            || match self.boards.get_mut(&id) {
                // A liar's stories can keep every fold from ending, and it could hand out the records anyway.
                Some(board) => {
                    board.prepare_share(&mut self.core, &self.outbox, patience)
                        || board.has_stories() && self.core.context.is_overdue(topic, began + SHARED_WITHIN)
                }
                None => (self.open_backstage_or_retry(id), false).1,
            };
        let awaits_keys = !is_over && self.boards.get(&id).is_some_and(|board| board.awaits_keys(&self.core));
        let sharing = self.core.context.sharing.entry(id).or_default();
        if std::mem::replace(&mut sharing.awaits_keys, awaits_keys) != awaits_keys {
            self.core.membership.resume_wishes(id.group);
            self.core.context.agenda.touch(Topic::Group(id.group));
        }
        if is_over {
            let context = &mut self.core.context;
            let is_clean = self.boards.get(&id).is_some_and(|board| board.is_free_of_residue(is_on_sixth));
            let sharing = context.sharing.entry(id).or_default();
            (sharing.done, sharing.serving) = (asked, None);
            sharing.well_spent = if is_clean { now - began } else { Duration::ZERO };
            context.agenda.touch(topic);
            context.embargoes.note_prepared(id);
            if is_clean && !is_needless && listings.is_some() {
                Listed::change(&mut context.rows, id, |listed| listed.shared_after = listings);
            }
            self.boards.get_mut(&id).into_iter().for_each(Board::end_share);
            self.core.context.agenda.touch(Topic::Group(id.group));
            self.core.membership.resume_wishes(id.group);
        }
    }

    /// Whether an own deletion is owed a renewal that has yet to begin.
    pub(super) fn has_due_renewal(&self) -> bool {
        let (context, now) = (&self.core.context, self.core.context.now());
        let is_due = |id: BoardId| {
            let due_s: Option<u64> = context.rows.get(&Table::Renewals.of_board(id));
            due_s.is_some_and(|due_s| due_s <= context.calendar.best_guess())
                && self.core.standing(id.group) == Standing::Writer
                && !self.outbox.has_edits_behind_quota(id)
                && match self.boards.get(&id) {
                    Some(board) => board.may_begin_renewal(now, context.calendar.best_guess()),
                    None => self.renewal_retries.get(&id).is_none_or(|at| *at <= now),
                }
        };
        context.config.takes_snapshots && context.boards_with_renewals().into_iter().any(is_due)
    }

    fn open_if_renewal_is_due(&mut self, id: BoardId) {
        let Some(due_s) = own_renewal_s(&mut self.core, id) else { return };
        let context = &mut self.core.context;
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
