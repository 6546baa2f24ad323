//! What a newcomer could still read of a board although it is deleted, and when a snapshot should end that.
//!
//! The *residue* is the edits that delete content or remove an attachment, and that no confirmed snapshot covers.
//! A newcomer reads those records, and so the ones that they undo. It also takes in a [stale](super::coverage)
//! snapshot, and an edit that loses content by being merged. A *renewal* is a snapshot that is made to end the residue.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_wire::log::Heads;
use tessellate_wire::record::{Header, Kind, SnapshotNotice};
use tessellate_wire::retired::mark_in;
use tessellate_wire::{BlobId, BoardId, Hash, Time, Topic};

use super::coverage::{Coverage, Places, Stage};
use super::echoes::Echoes;
use super::snapshot::{Stance, is_admin, parse_notice};
use super::timers::{
    DELETER_RESTS_AFTER, HASTE_FOR_LINKS, LONGEST_RENEWAL_WAIT, RENEWAL_BYTES_PER_S, SKIPPED_PAUSES, SOON,
};
use crate::context::{Context, Core};
use crate::document::outline;
use crate::membership::{Authority, Role};
use crate::outbox::Outbox;
use crate::reading::cursor::{Arrival, Cursor, Place, WITH_ONE_HONEST};
use crate::reading::holdings::Question;
use crate::reading::witnesses::Witnesses;
use crate::rows::{Table, or_default};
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
    /// The group has an open link, by which anyone may join at any moment.
    #[serde(deserialize_with = "or_default")]
    has_link: bool,
    /// The date of the last snapshot's notice.
    #[serde(deserialize_with = "or_default")]
    renewed_s: u64,
    /// This device has deleted something since it last began a renewal.
    #[serde(deserialize_with = "or_default")]
    is_fresh: bool,
    /// The date by which the pauses that early renewals have skipped would have passed.
    #[serde(deserialize_with = "or_default")]
    skipped_until_s: u64,
}

pub(super) struct Residue {
    board: BoardId,
    schedule: Schedule,
    /// In each log, the position of its last record.
    through: Places,
    pub coverage: Coverage,
    /// Its last own edit, until that has come back in a log.
    pub unechoed: Option<EditId>,
    /// When that edit was made.
    deleted_at: Option<Time>,
    /// It is from before the board was opened, so any edit that is read again may belong to it.
    is_unplaced: bool,
    /// Merging has deleted content, which may lie in any record that has been read or in any own edit.
    has_loser: bool,
    has_ended: bool,
    /// Where snapshots' notices lie, without those that repeat the last one.
    notices: Places,
    last_notice: Option<(Stance, BlobId)>,
    /// The last presented snapshot, if its notice names every log. Other writers cannot tell what a mark covers.
    plainly_presented: Option<BlobId>,
    pub last_own: Option<EditId>,
}

impl Schedule {
    fn add<S: Store>(&mut self, context: &mut Context<S>, is_own: bool) {
        if self.since_s.is_none() {
            (self.since_s, self.offset) = (Some(context.calendar.best_guess()), context.stream.0[0]);
        }
        (self.is_own, self.covering) = (self.is_own || is_own, None);
    }

    fn add_own_deletion<S: Store>(&mut self, core: &mut Core<S>, board: BoardId) {
        // The board may be closed before it is synced, and so before anything else looks at the links.
        if !std::mem::replace(&mut self.is_fresh, true) {
            self.has_link = has_link(core, board);
        }
        self.add(&mut core.context, true);
    }

    /// The wait keeps to a budget of bytes. It doubles while nobody confirms, so that snapshots do not pile up.
    fn wait_s(&self, least: Duration) -> u64 {
        let budgeted = (self.snapshot_bytes / RENEWAL_BYTES_PER_S).min(LONGEST_RENEWAL_WAIT.as_secs());
        budgeted.max(least.as_secs()).saturating_mul(1 << self.unconfirmed.min(MOST_DOUBLINGS))
    }

    /// A link may be used at any moment, so a deleter skips the pause for as long as its credit lasts.
    fn early_s(&self) -> Option<u64> {
        let may_skip = self.has_link && self.is_fresh && self.unconfirmed == 0 && self.covering.is_none();
        let since = self.since_s.filter(|_| may_skip)?;
        Some(since.max(self.skipped_until_s.saturating_sub(SKIPPED_PAUSES.as_secs())))
    }

    fn due_s(&self, least: Duration) -> Option<u64> {
        let wait = self.wait_s(least);
        let share = if self.is_own { 256 } else { 512 } + u64::from(self.offset);
        let (since, wait) =
            (self.since_s.filter(|_| self.covering.is_none())?, wait.saturating_mul(share) / 256);
        Some(match (self.has_link, self.is_own) {
            (false, _) => since.saturating_add(wait),
            (true, false) => since.saturating_add(wait / HASTE_FOR_LINKS),
            (true, true) => since.max(self.renewed_s.saturating_add(wait / HASTE_FOR_LINKS)),
        })
    }

    /// A date that has yet to come is from a fast clock, and would put the renewal off by as much.
    fn correct_dates(&mut self, date: u64) {
        (self.since_s, self.renewed_s) = (self.since_s.map(|it| it.min(date)), self.renewed_s.min(date));
        if self.skipped_until_s > date.saturating_add((SKIPPED_PAUSES + LONGEST_RENEWAL_WAIT).as_secs()) {
            self.skipped_until_s = date;
        }
    }

    fn store<S: Store>(&self, context: &mut Context<S>, board: BoardId) {
        context.rows.put(Table::Residue.of_board(board), self);
        let due_s = self.due_s(context.config.renews_after).into_iter().chain(self.early_s()).min();
        match due_s.filter(|_| self.is_own) {
            Some(due_s) => context.rows.put(Table::Renewals.of_board(board), &due_s),
            None => context.rows.delete(Table::Renewals.of_board(board)),
        }
    }
}

/// Whether an edit with this update adds to the residue. One without an update removes an attachment.
pub(super) fn leaves_residue(update: &[u8], keeps_history: bool) -> bool {
    update.is_empty() || (!keeps_history && outline::deletes(update))
}

/// Whether every device that may write signs each confirmed snapshot, and so has heard of it.
pub(super) fn all_writers_sign<S: Store>(core: &mut Core<S>, board: BoardId) -> bool {
    let mut writers = core.membership.members(&mut core.context, board.group);
    writers.retain(|member| member.role != Role::Viewer);
    let signers = if writers.iter().any(|writer| writer.is_owner) { 1 } else { 2 };
    writers.len() <= signers && writers.iter().all(|writer| writer.devices.len() <= 1)
}

pub(super) fn has_link<S: Store>(core: &mut Core<S>, board: BoardId) -> bool {
    !core.membership.invites(&mut core.context, board.group).is_empty()
}

/// Call it for each own edit of a board that is closed.
pub(crate) fn note_closed_edit<S: Store>(core: &mut Core<S>, board: BoardId, update: &[u8]) {
    if leaves_residue(update, false) {
        reschedule_closed(core, board, |schedule, core| schedule.add_own_deletion(core, board));
    }
}

/// When the device is to renew a board that is closed, if it has deleted something there.
pub(crate) fn own_renewal_s<S: Store>(core: &mut Core<S>, board: BoardId) -> Option<u64> {
    core.context.rows.get_bytes(&Table::Renewals.of_board(board))?;
    reschedule_closed(core, board, |schedule, core| {
        schedule.correct_dates(core.context.calendar.best_guess())
    });
    core.context.rows.get(&Table::Renewals.of_board(board))
}

fn reschedule_closed<S: Store>(
    core: &mut Core<S>,
    board: BoardId,
    change: impl FnOnce(&mut Schedule, &mut Core<S>),
) {
    let stored: Schedule = core.context.rows.get(&Table::Residue.of_board(board)).unwrap_or_default();
    let mut schedule = stored.clone();
    change(&mut schedule, core);
    if schedule != stored {
        schedule.store(&mut core.context, board);
    }
}

/// As far as a closed board has been read.
pub(crate) fn has_residue<S: Store>(rows: &crate::rows::Rows<S>, board: BoardId) -> bool {
    rows.get(&Table::Residue.of_board(board)).is_some_and(|schedule: Schedule| schedule.since_s.is_some())
}

/// The same, unless a presented snapshot covers it all.
pub(crate) fn has_exposed_residue<S: Store>(rows: &crate::rows::Rows<S>, board: BoardId) -> bool {
    let is_presented = |blob| {
        rows.get(&Table::Coverage.of_board(board))
            .is_some_and(|coverage: Coverage| coverage.is_presented(blob))
    };
    rows.get(&Table::Residue.of_board(board)).is_some_and(|schedule: Schedule| {
        schedule.since_s.is_some() && !schedule.covering.is_some_and(is_presented)
    })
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
        let mut own =
            outbox.own_edits(board).filter(|(_, update, _)| is_unplaced && leaves_residue(update, false));
        Residue {
            board,
            schedule,
            through: if is_unplaced { Places::of(&cursor.heads()) } else { Places::default() },
            coverage: context.rows.get(&Table::Coverage.of_board(board)).unwrap_or_default(),
            unechoed: own
                .next_back()
                .map(|(edits, ..)| edits.first)
                .filter(|edit| !echoes.has_come_back(*edit)),
            deleted_at: None,
            is_unplaced,
            has_loser: false,
            has_ended: false,
            notices: Places::default(),
            last_notice: None,
            plainly_presented: None,
            last_own: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.schedule.since_s.is_none()
    }

    /// Whether it has become empty since the last call.
    pub fn take_end(&mut self) -> bool {
        std::mem::take(&mut self.has_ended)
    }

    /// Whether a snapshot that covers all of it waits for its confirmation.
    pub fn is_proposed(&self) -> bool {
        self.schedule.covering.is_some()
    }

    /// Whether a presented snapshot hides these deletions, and writers will decline any other that does not.
    pub fn is_presented_through(&self, deletions: &Places) -> bool {
        self.plainly_presented.is_some_and(|blob| self.coverage.is_unrivalled(blob, deletions))
    }

    /// The same for all of it.
    pub fn is_presented_whole(&self) -> bool {
        self.is_placed() && self.deletions().is_some_and(|all| self.is_presented_through(&all))
    }

    /// Whether a snapshot that covers this would show newcomers what another keeps from them.
    pub fn would_expose(&self, covers: &Heads) -> bool {
        self.coverage.is_stale(covers, &self.through)
    }

    pub fn snapshot_bytes(&self) -> u64 {
        self.schedule.snapshot_bytes
    }

    /// How far the board's deletions go, covered or not, unless that has yet to be worked out.
    pub fn deletions(&self) -> Option<Places> {
        let mut all = self.coverage.deletions.clone();
        all.extend(self.through.iter());
        (!self.has_loser).then_some(all)
    }

    pub fn is_due<S: Store>(&self, context: &mut Context<S>) -> bool {
        self.schedule
            .due_s(context.config.renews_after)
            .is_some_and(|due_s| has_come(context, self.board, due_s))
    }

    /// Whether a renewal may skip the pause, once the deleter has come to rest.
    pub fn may_renew_early<S: Store>(&self, context: &mut Context<S>) -> bool {
        self.schedule.early_s().is_some_and(|early_s| has_come(context, self.board, early_s))
    }

    /// The same without a wake-up.
    pub fn has_early_renewal(&self, date: u64) -> bool {
        self.schedule.early_s().is_some_and(|early_s| early_s <= date)
    }

    /// A renewal in the middle of a drag would be out of date at once.
    pub fn is_at_rest<S: Store>(&self, context: &mut Context<S>, echoes: &Echoes) -> bool {
        self.deleted_at.is_none_or(|at| context.is_due(Topic::Board(self.board), at + DELETER_RESTS_AFTER))
            && self.has_all_echoes(echoes)
    }

    fn has_all_echoes(&self, echoes: &Echoes) -> bool {
        self.unechoed.is_none_or(|edit| echoes.has_come_back(edit))
    }

    pub fn begin_renewal<S: Store>(&mut self, context: &mut Context<S>, echoes: &Echoes, is_early: bool) {
        let has_all = self.has_all_echoes(echoes);
        self.reschedule(context, |schedule, context| {
            schedule.is_fresh &= !has_all;
            if is_early {
                let pause = schedule.wait_s(context.config.renews_after) / HASTE_FOR_LINKS;
                let from = schedule.skipped_until_s.max(context.calendar.best_guess());
                schedule.skipped_until_s = from.saturating_add(pause);
            }
        });
    }

    pub fn correct_dates<S: Store>(&mut self, context: &mut Context<S>) {
        self.reschedule(context, |schedule, context| schedule.correct_dates(context.calendar.best_guess()));
    }

    pub fn set_has_link<S: Store>(&mut self, context: &mut Context<S>, has_link: bool) {
        self.reschedule(context, |schedule, _| schedule.has_link = has_link);
    }

    pub fn add_own<S: Store>(&mut self, core: &mut Core<S>, edit: EditId) {
        (self.unechoed, self.deleted_at) = (Some(edit), Some(core.context.now()));
        let mut next = self.schedule.clone();
        next.add_own_deletion(core, self.board);
        self.reschedule(&mut core.context, |schedule, _| *schedule = next);
    }

    pub fn add<S: Store>(&mut self, context: &mut Context<S>, place: Place, is_own: bool) {
        self.through.extend([place]);
        self.reschedule(context, |schedule, context| schedule.add(context, is_own));
    }

    /// For a further copy of an edit, whose content may have been deleted under a snapshot that has the first.
    pub fn add_repeat<S: Store>(&mut self, context: &mut Context<S>, place: Place) {
        if !self.is_empty() || !self.coverage.deletions.is_empty() {
            self.add(context, place, false);
        }
    }

    /// For an edit that has yet to be read in a log. That may be only after a restart.
    pub fn expect<S: Store>(&mut self, context: &mut Context<S>) {
        self.reschedule(context, |schedule, context| schedule.add(context, false));
    }

    pub fn add_loser<S: Store>(&mut self, context: &mut Context<S>, echoes: &Echoes) {
        self.has_loser = true;
        self.unechoed = self.last_own.filter(|edit| !echoes.has_come_back(*edit)).or(self.unechoed);
        let is_own = self.last_own.is_some();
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
            self.through.extend([arrival.place]);
            let edits = parse_authored(&arrival.record).and_then(|record| edits_of(&record))?;
            self.unechoed.take_if(|edit| edits.contains(*edit));
        }
        let (_, notice) =
            (header.kind == Kind::Snapshot).then(|| parse_notice(self.board, &arrival.record))??;
        let stance = match Stance::of(&header) {
            Stance::Presents if !is_admin(core, self.board, header.author) => Stance::Proposes,
            stance => stance,
        };
        if core.authority(self.board.group, &header) == Authority::Never {
            return None;
        } else if self.last_notice.replace((stance, notice.blob)) != self.last_notice {
            self.notices.extend([arrival.place]);
        }
        Some((stance, notice))
    }

    /// Returns whether a majority holds the notices that have been read, and asks if not. A share waits for this, and so
    /// does a confirmation. Majorities overlap, so the sharer hears of a stale snapshot or its confirmer of the renewal.
    /// So does a newcomer's relay that hears two peers.
    pub fn witness_notices<S: Store>(
        &self,
        core: &mut Core<S>,
        cursor: &Cursor,
        witnesses: &mut Witnesses,
    ) -> bool {
        let are_held = self.notices.iter().all(|place| cursor.is_confirmed(place) || !cursor.has_read(place));
        if !are_held {
            let soon = core.context.now() + SOON / 10;
            witnesses.confirm_by(soon);
            if !witnesses.is_asking() {
                core.context.agenda.wake(Topic::Board(self.board), soon);
            }
        }
        are_held
    }

    /// Call it after a sync that began with this question. A notice alone does not show that relays have taken it for a
    /// confirmation, since the board's writers may have changed while it was on its way. Returns whether they have not.
    pub fn check_confirmations<S: Store>(&mut self, context: &mut Context<S>, question: Question) -> bool {
        let answers = context.holdings.newest(Topic::Board(self.board), question);
        let named: Vec<Vec<Hash>> = answers.map(|answer| answer.holds.snapshots.clone()).collect();
        let is_accepted = |digest: &Hash| {
            let presented = SnapshotNotice::presented_digest(*digest);
            named.iter().filter(|it| it.contains(digest) || it.contains(&presented)).count()
                >= WITH_ONE_HONEST
        };
        let is_exposed = self.change_coverage(context, |coverage, _| coverage.forget_unaccepted(is_accepted));
        if is_exposed {
            self.through.extend(self.coverage.deletions.iter());
            self.reschedule(context, |schedule, context| schedule.add(context, false));
        }
        is_exposed
    }

    /// `reach` is what the snapshot covers, with the retired logs if they are known.
    pub fn handle_notice<S: Store>(
        &mut self,
        context: &mut Context<S>,
        stance: Stance,
        notice: &SnapshotNotice,
        reach: &Heads,
        cursor: &Cursor,
    ) {
        let (is_last, date) = (self.schedule.proposal == Some(notice.blob), context.calendar.best_guess());
        if stance == Stance::Presents {
            self.plainly_presented = mark_in(&notice.covers).is_none().then_some(notice.blob);
        }
        let is_presented = stance == Stance::Presents && self.coverage.is_presented(notice.blob);
        if is_last && (stance == Stance::Proposes || is_presented) {
            return;
        }
        let has_new_mark = mark_in(reach).is_some_and(|(log, head)| !cursor.has_read((log, head.position)));
        let read = (has_new_mark && *reach == notice.covers).then(|| cursor.heads());
        let known = self.coverage.describe(notice, reach, read, date);
        self.change_coverage(context, |coverage, through| {
            coverage.forget_unread(cursor);
            match stance {
                Stance::Proposes => coverage.note(known),
                Stance::Presents => coverage.note_presented(known),
                Stance::Confirms => coverage.note_confirmed(known, through),
            }
        });
        if stance == Stance::Confirms && self.schedule.covering == Some(notice.blob) {
            (self.through, self.unechoed, self.is_unplaced) = Default::default();
        }
        self.reschedule(context, |schedule, _| {
            (schedule.snapshot_bytes, schedule.since_s) = (notice.bytes, schedule.since_s.map(|_| date));
            schedule.renewed_s = date;
            (schedule.unconfirmed, schedule.proposal) = match stance {
                Stance::Proposes => (schedule.unconfirmed.saturating_add(1), Some(notice.blob)),
                // Each frees the last, so these do not pile up.
                Stance::Presents => (0, Some(notice.blob)),
                Stance::Confirms => (0, schedule.proposal),
            };
        });
        self.review(context, stance);
    }

    /// The board has taken a confirmed snapshot in place of records, any of which may have deleted something.
    pub fn handle_loaded<S: Store>(
        &mut self,
        context: &mut Context<S>,
        notice: &SnapshotNotice,
        reach: &Heads,
    ) {
        let known = self.coverage.describe(notice, reach, None, context.calendar.best_guess());
        self.through.extend(Places::of(reach).iter());
        self.change_coverage(context, |coverage, through| coverage.note_confirmed(known, through));
        self.review(context, Stance::Confirms);
    }

    /// Call it for each fold that could become a snapshot. Returns whether that would replace a stale one.
    pub fn handle_fold<S: Store>(
        &mut self,
        context: &mut Context<S>,
        covers: &Heads,
        bases: &[Hash],
    ) -> bool {
        let date = context.calendar.best_guess();
        self.change_coverage(context, |coverage, _| coverage.note_fold(covers, bases, date))
    }

    /// The only snapshot on offer has every edit up to these heads.
    pub fn handle_covered<S: Store>(&mut self, context: &mut Context<S>, snapshot: Hash, heads: &Heads) {
        self.through.keep_beyond(&Places::of(heads));
        self.change_coverage(context, |coverage, _| coverage.note_complete(snapshot));
        self.end_if_gone(context);
    }

    /// Call it while the board has read all that its relay holds.
    pub fn handle_caught_up<S: Store>(&mut self, context: &mut Context<S>, echoes: &Echoes, cursor: &Cursor) {
        // A log that has been renamed or unread is no longer where the records lie.
        if std::mem::take(&mut self.has_loser) || self.through.iter().any(|place| !cursor.has_read(place)) {
            self.through = Places::of(&cursor.heads());
        }
        self.unechoed.take_if(|edit| echoes.is_confirmed(*edit));
        self.is_unplaced = false;
        self.end_if_gone(context);
    }

    fn is_placed(&self) -> bool {
        self.unechoed.is_none() && !self.is_unplaced && !self.has_loser
    }

    /// Follows the news of a snapshot.
    fn review<S: Store>(&mut self, context: &mut Context<S>, stance: Stance) {
        let stage = self.deletions().filter(|_| self.is_placed()).map(|all| self.coverage.stage(&all));
        let has_stale = self.coverage.has_stale();
        self.reschedule(context, |schedule, context| {
            if has_stale {
                schedule.add(context, false);
            }
            schedule.covering = match stage {
                Some(Stage::Proposed(blob)) => schedule.since_s.map(|_| blob),
                _ => schedule.covering.filter(|_| stance != Stance::Confirms),
            };
        });
        self.end_if_gone(context);
    }

    fn end_if_gone<S: Store>(&mut self, context: &mut Context<S>) {
        if self.is_placed() && self.through.is_empty() && !self.coverage.has_stale() {
            self.has_ended |= !self.is_empty();
            self.reschedule(context, |schedule, _| {
                (schedule.since_s, schedule.covering) = (None, None);
                (schedule.is_own, schedule.is_fresh) = (false, false);
            });
        }
    }

    fn change_coverage<S: Store, T>(
        &mut self,
        context: &mut Context<S>,
        change: impl FnOnce(&mut Coverage, &mut Places) -> T,
    ) -> T {
        let stored = self.coverage.clone();
        let result = change(&mut self.coverage, &mut self.through);
        if self.coverage != stored {
            self.coverage.store(&mut context.rows, self.board);
        }
        result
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
