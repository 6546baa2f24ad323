//! What a newcomer could still read of a board although it is deleted, and when a snapshot should end that.
//!
//! The *residue* is the edits that delete content or remove an attachment, and that no confirmed snapshot covers.
//! A newcomer reads those records, and so the ones that they undo. A *renewal* is a snapshot that is made for that.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_wire::log::{Heads, LogId};
use tessellate_wire::record::{Header, Kind, SnapshotNotice};
use tessellate_wire::{BlobId, BoardId, Map, Topic};

use super::echoes::Echoes;
use super::snapshot::{Stance, parse_notice};
use super::timers::{LONGEST_RENEWAL_WAIT, RENEWAL_BYTES_PER_S};
use crate::context::{Context, Core};
use crate::document::outline;
use crate::membership::Authority;
use crate::outbox::Outbox;
use crate::reading::cursor::{Arrival, Cursor, Place};
use crate::rows::Table;
use crate::sealing::{edits_of, parse_authored};
use crate::{EditId, Store};

const MOST_DOUBLINGS: u32 = 12;

/// It is written when a renewal becomes due or is made, and not for each edit.
#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
struct Schedule {
    /// The date from which the next renewal is counted. `None` while there is no residue.
    since_s: Option<u64>,
    /// Whether this device has added to it, and so renews first and with the board closed too.
    is_own: bool,
    /// Where in its share of the wait this device renews, in 256ths, so that few writers do so at once.
    offset: u8,
    snapshot_bytes: u64,
    /// Proposals since the last confirmation, and the last of them.
    unconfirmed: u32,
    proposal: Option<BlobId>,
    /// One that covers all of the residue, so that only its confirmation is missing.
    covering: Option<BlobId>,
}

pub(super) struct Residue {
    board: BoardId,
    schedule: Schedule,
    /// In each log, the position of its last record.
    through: Map<LogId, u64>,
    /// Its last own edit, until that has come back in a log.
    pub unechoed: Option<EditId>,
    /// It is from before the board was opened, so any edit that is read again may belong to it.
    is_unplaced: bool,
}

impl Schedule {
    fn add<S: Store>(&mut self, context: &mut Context<S>, is_own: bool) {
        if self.since_s.is_none() {
            (self.since_s, self.offset) = (Some(context.calendar.best_guess()), context.stream.0[0]);
        }
        (self.is_own, self.covering) = (self.is_own || is_own, None);
    }

    /// The wait keeps to a budget of bytes. It doubles while nobody confirms, so that snapshots do not pile up.
    fn due_s(&self, least: Duration) -> Option<u64> {
        let budgeted = (self.snapshot_bytes / RENEWAL_BYTES_PER_S).min(LONGEST_RENEWAL_WAIT.as_secs());
        let wait = budgeted.max(least.as_secs()).saturating_mul(1 << self.unconfirmed.min(MOST_DOUBLINGS));
        let share = if self.is_own { 256 } else { 512 } + u64::from(self.offset);
        self.since_s
            .filter(|_| self.covering.is_none())
            .map(|since| since.saturating_add(wait.saturating_mul(share) / 256))
    }

    fn store<S: Store>(&self, context: &mut Context<S>, board: BoardId) {
        context.rows.put(Table::Residue.of_board(board), self);
        match self.due_s(context.config.renews_after).filter(|_| self.is_own) {
            Some(due_s) => context.rows.put(Table::Renewals.of_board(board), &due_s),
            None => context.rows.delete(Table::Renewals.of_board(board)),
        }
    }
}

/// Whether an edit with this update adds to the residue. One without an update removes an attachment.
pub(super) fn leaves_residue(update: &[u8], keeps_history: bool) -> bool {
    update.is_empty() || (!keeps_history && outline::deletes(update))
}

/// Call it for each own edit of a board that is closed.
pub(crate) fn note_closed_edit<S: Store>(context: &mut Context<S>, board: BoardId, update: &[u8]) {
    if leaves_residue(update, false) {
        let stored: Schedule = context.rows.get(&Table::Residue.of_board(board)).unwrap_or_default();
        let mut schedule = stored.clone();
        schedule.add(context, true);
        if schedule != stored {
            schedule.store(context, board);
        }
    }
}

/// Whether the date has come. If not, the board is attended to then.
pub(crate) fn has_come<S: Store>(context: &mut Context<S>, board: BoardId, due_s: u64) -> bool {
    let left = Duration::from_secs(due_s.saturating_sub(context.calendar.best_guess()));
    context.is_due(Topic::Board(board), context.now() + left.min(LONGEST_RENEWAL_WAIT))
}

impl Residue {
    pub fn load<S: Store>(
        context: &mut Context<S>,
        outbox: &Outbox,
        echoes: &Echoes,
        board: BoardId,
        cursor: &Cursor,
    ) -> Residue {
        let schedule = context.rows.get(&Table::Residue.of_board(board)).unwrap_or_else(|| {
            let mut schedule = Schedule::default();
            // Release 0.5 kept no account of it.
            if context.rows.get_bytes(&Table::Extent.of_board(board)).is_some() || !cursor.heads().is_empty()
            {
                schedule.add(context, false);
            }
            schedule.store(context, board);
            schedule
        });
        let is_unplaced = schedule.since_s.is_some();
        let heads = cursor.heads().into_iter().filter(|_| is_unplaced);
        let own =
            outbox.own_edits(board).filter(|(_, update, _)| is_unplaced && leaves_residue(update, false));
        Residue {
            board,
            schedule,
            through: heads.map(|(log, head)| (log, head.position)).collect(),
            unechoed: own.last().map(|(edits, ..)| edits.first).filter(|edit| !echoes.has_come_back(*edit)),
            is_unplaced,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.schedule.since_s.is_none()
    }

    /// Whether a snapshot that covers all of it waits for its confirmation.
    pub fn is_proposed(&self) -> bool {
        self.schedule.covering.is_some()
    }

    pub fn snapshot_bytes(&self) -> u64 {
        self.schedule.snapshot_bytes
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.through.iter().map(|(log, position)| (*log, *position))
    }

    pub fn is_due<S: Store>(&self, context: &mut Context<S>) -> bool {
        self.schedule
            .due_s(context.config.renews_after)
            .is_some_and(|due_s| has_come(context, self.board, due_s))
    }

    pub fn add_own<S: Store>(&mut self, context: &mut Context<S>, edit: EditId) {
        self.unechoed = Some(edit);
        self.reschedule(context, |schedule, context| schedule.add(context, true));
    }

    pub fn add<S: Store>(&mut self, context: &mut Context<S>, place: Place, is_own: bool) {
        self.extend_to(place);
        self.reschedule(context, |schedule, context| schedule.add(context, is_own));
    }

    /// Call it before the record is merged. Returns a snapshot's notice, if it is one.
    pub fn handle_arrival<S: Store>(
        &mut self,
        core: &mut Core<S>,
        arrival: &Arrival,
    ) -> Option<(Stance, SnapshotNotice)> {
        let header = Header::of(&arrival.record)?;
        if header.kind == Kind::Edit
            && (self.is_unplaced || self.unechoed.is_some() && header.author == core.id)
        {
            self.extend_to(arrival.place);
            let edits = parse_authored(&arrival.record).and_then(|record| edits_of(&record))?;
            self.unechoed.take_if(|edit| edits.contains(*edit));
        }
        let (_, notice) =
            (header.kind == Kind::Snapshot).then(|| parse_notice(self.board, &arrival.record))??;
        let stance =
            if header.sequence == Stance::Confirms as u64 { Stance::Confirms } else { Stance::Proposes };
        (core.authority(self.board.group, &header) != Authority::Never).then_some((stance, notice))
    }

    pub fn handle_notice<S: Store>(
        &mut self,
        context: &mut Context<S>,
        stance: Stance,
        notice: &SnapshotNotice,
    ) {
        let (is_last, date) = (self.schedule.proposal == Some(notice.blob), context.calendar.best_guess());
        let covers_all = self.is_placed() && covers(&notice.covers, self.places());
        if stance == Stance::Confirms && self.schedule.covering == Some(notice.blob) {
            (self.through, self.unechoed, self.is_unplaced) = Default::default();
        }
        self.reschedule(context, |schedule, _| {
            schedule.snapshot_bytes = notice.bytes;
            match stance {
                Stance::Proposes if is_last => return,
                Stance::Proposes => {
                    (schedule.unconfirmed, schedule.proposal) =
                        (schedule.unconfirmed.saturating_add(1), Some(notice.blob));
                    let is_covering = covers_all && schedule.since_s.is_some();
                    schedule.covering = is_covering.then_some(notice.blob).or(schedule.covering);
                }
                Stance::Confirms => schedule.unconfirmed = 0,
            }
            schedule.since_s = schedule.since_s.map(|_| date);
        });
        if stance == Stance::Confirms {
            self.handle_covered(context, &notice.covers);
        }
    }

    /// A confirmed snapshot has every edit up to these heads.
    pub fn handle_covered<S: Store>(&mut self, context: &mut Context<S>, heads: &Heads) {
        let covered = Cursor::at(heads.clone(), false);
        self.through.retain(|log, position| !covered.has_read((*log, *position)));
        self.end_if_gone(context);
    }

    /// Call it while the board has read all that its relay holds.
    pub fn handle_caught_up<S: Store>(&mut self, context: &mut Context<S>, echoes: &Echoes, cursor: &Cursor) {
        // A log that has been renamed or unread is no longer where the records lie.
        if self.places().any(|place| !cursor.has_read(place)) {
            self.through = cursor.heads().into_iter().map(|(log, head)| (log, head.position)).collect();
        }
        self.unechoed.take_if(|edit| echoes.is_confirmed(*edit));
        self.is_unplaced = false;
        self.end_if_gone(context);
    }

    fn is_placed(&self) -> bool {
        self.unechoed.is_none() && !self.is_unplaced
    }

    fn end_if_gone<S: Store>(&mut self, context: &mut Context<S>) {
        if self.is_placed() && self.through.is_empty() {
            self.reschedule(context, |schedule, _| {
                (schedule.since_s, schedule.is_own, schedule.covering) = (None, false, None)
            });
        }
    }

    fn extend_to(&mut self, (log, position): Place) {
        let last = self.through.entry(log).or_default();
        *last = position.max(*last);
    }

    fn reschedule<S: Store>(
        &mut self,
        context: &mut Context<S>,
        change: impl FnOnce(&mut Schedule, &mut Context<S>),
    ) {
        let stored = self.schedule.clone();
        change(&mut self.schedule, context);
        if self.schedule != stored {
            self.schedule.store(context, self.board);
        }
    }
}

pub(super) fn covers(heads: &Heads, mut places: impl Iterator<Item = Place>) -> bool {
    let covered = Cursor::at(heads.clone(), false);
    places.all(|place| covered.has_read(place))
}
