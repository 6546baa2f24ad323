//! Which of a relay's snapshots to start from once a member has objected to them, and what a board rests on.
//!
//! Choosing checks no signature. It only narrows down the offers, and what is left is checked as ever.

use serde::{Deserialize, Serialize};
use tessellate_wire::log::{Head, LogId, Records, records_under};
use tessellate_wire::objection::{Objection, Round};
use tessellate_wire::record::SnapshotNotice;
use tessellate_wire::retired::{is_mark, mark_in};
use tessellate_wire::{BoardId, decode};

use super::offers::Offers;
use crate::Store;
use crate::context::Core;
use crate::reading::cursor::Cursor;
use crate::rows::Table;
use crate::sealing::parse_authored;

/// What a stored board owes to snapshots. A merge cannot take back what a wrong one has put in it.
#[derive(Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Footing {
    /// The newest round that the board is known to agree with.
    pub round: u64,
    /// The most records under any snapshot that it has merged.
    pub records: u64,
    /// It must be read afresh.
    pub is_void: bool,
    /// Until it is synced, it takes only the earliest snapshot that relays have.
    pub starts_earliest: bool,
    /// The app has asked to object, and a majority has yet to hold that.
    pub is_objecting: bool,
}

impl Footing {
    pub fn load<S: Store>(core: &Core<S>, board: BoardId) -> Footing {
        core.context.rows.get(&Table::Footing.of_board(board)).unwrap_or_default()
    }

    pub fn change<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        change: impl FnOnce(&mut Footing),
    ) {
        let before = *self;
        change(self);
        if *self != before {
            core.context.rows.put(Table::Footing.of_board(board), self);
        }
    }

    /// A board that has merged no snapshot since the round's start is right as it is, and may be the only good copy.
    /// Nothing says where the rounds in between have started.
    pub fn enter(&mut self, round: Round) {
        if round.number > self.round {
            let from = if round.number - self.round == 1 { round.from } else { 0 };
            (self.is_void, self.round) = (self.is_void || self.records > from, round.number);
        }
    }

    pub fn note_merged(&mut self, notice: &SnapshotNotice) {
        self.enter(notice.round());
        self.records = self.records.max(records_under(&notice.covers));
    }

    pub fn note_rebuild(&mut self) {
        (self.records, self.is_void) = (0, false);
    }
}

impl Offers {
    /// The newest on offer.
    pub fn round(&self) -> Round {
        notices_in(&self.notices).map(|notice| notice.round()).max().unwrap_or_default()
    }

    /// Whether a member's objection to the newest round is unanswered.
    pub fn are_objected_to<S: Store>(&self, core: &mut Core<S>, board: BoardId) -> bool {
        let record = self.retained.as_ref().and_then(|retained| retained.objection.as_ref());
        record.and_then(|record| Objection::in_record(board, record)).is_some_and(|(author, objection)| {
            objection.round == self.round().number
                && core.membership.user_of(&mut core.context, board.group, author).is_some()
        })
    }

    /// The round that a fold begins, if it is to begin one. `checked` is the notice that it computes again.
    pub fn next_round<S: Store>(
        &self,
        core: &mut Core<S>,
        board: BoardId,
        checked: Option<&SnapshotNotice>,
    ) -> Option<Round> {
        let from = self
            .retained
            .as_ref()?
            .next_from
            .or((checked.is_some() && self.has_one_early_writer()).then_some(0))?;
        let number = self.round().number.checked_add(1)?;
        let is_due = checked.is_none_or(|notice| notice.round().number == number);
        (is_due && self.are_objected_to(core, board)).then_some(Round { number, from })
    }

    pub fn has_one_early_writer(&self) -> bool {
        self.retained.as_ref().is_some_and(|retained| retained.has_one_early_writer)
    }

    /// Without the snapshots that a later round has left behind, unless records are gone that only those hold.
    pub fn current(&self) -> Offers {
        let (round, mut kept) = (self.round(), notices_in(&self.notices).collect::<Vec<_>>());
        kept.retain(|notice| !is_void(notice, round));
        if round.number > 0 && self.is_reached_by(&kept) { self.only(&kept) } else { self.clone() }
    }

    /// With only the earliest snapshots that have this many records, and after which the relay has all the rest.
    /// Also returns how many records lie under the largest of those.
    pub fn earliest(&self, from: u64) -> (Offers, u64) {
        self.earliest_trusting(from, |_| false)
    }

    /// The same for a new round, by a user who joined in this epoch. It takes a snapshot that a round has left behind
    /// if the relay has erased all before that. The round may be the wrong one, and have started at a relay that kept
    /// more. A relay offers no snapshot that was left behind already when it erased.
    pub fn start_of_round(&self, from: u64, joined: u64, checked: Option<&SnapshotNotice>) -> (Offers, u64) {
        let is_trusted = |notice: &SnapshotNotice| {
            // The records under an earlier one may only be hidden, which its proposer knows.
            let is_erased = notice.inputs.as_ref().is_some_and(|inputs| inputs.epoch >= joined)
                || checked
                    .and_then(|it| it.inputs.as_ref())
                    .is_some_and(|it| it.bases.contains(&notice.digest()));
            let named = Vec::from_iter(notice.covers.iter().copied().filter(|head| !is_mark(head)));
            is_erased && Cursor::at(self.trimmed.clone(), false).distance_to(&named) == 0
        };
        [self.earliest(from), self.earliest_trusting(from, is_trusted)]
            .into_iter()
            .min_by_key(|(_, records)| *records)
            .expect("there are two")
    }

    fn earliest_trusting(&self, from: u64, is_trusted: impl Fn(&SnapshotNotice) -> bool) -> (Offers, u64) {
        let mut all: Vec<SnapshotNotice> = self.all_records().filter_map(notice_in).collect();
        let rounds: Vec<Round> = all.iter().map(SnapshotNotice::round).collect();
        all.sort_by_cached_key(|notice| {
            let is_doubted = rounds.iter().any(|round| is_void(notice, *round)) && !is_trusted(notice);
            (is_doubted, records_under(&notice.covers))
        });
        all.retain(|notice| records_under(&notice.covers) >= from);
        let is_enough = |count: &usize| (*count > 0 || from == 0) && self.is_reached_by(&all[..*count]);
        let chosen = &all[..(0..all.len()).find(is_enough).unwrap_or(all.len())];
        (self.only(chosen), chosen.iter().map(|notice| records_under(&notice.covers)).max().unwrap_or(0))
    }

    fn is_reached_by(&self, notices: &[SnapshotNotice]) -> bool {
        let reach = reach_of(notices);
        let has_mark = mark_in(&reach.heads()).is_some();
        let is_reached = |&(log, base): &(LogId, Head)| {
            reach.has_read((log, base.position)) || has_mark && reach.position(log) == 0
        };
        self.trimmed.iter().all(is_reached)
    }

    /// Endorsements stay.
    fn only(&self, kept: &[SnapshotNotice]) -> Offers {
        let is_kept = |record: &&[u8]| notice_in(record).is_none_or(|notice| kept.contains(&notice));
        Offers::new(self.all_records().filter(is_kept).collect(), self.trimmed.clone(), self.retained.clone())
    }

    fn all_records(&self) -> impl Iterator<Item = &[u8]> {
        self.notices.iter().chain(self.retained.iter().flat_map(|retained| retained.snapshots.iter()))
    }
}

pub(super) fn notice_in(record: &[u8]) -> Option<SnapshotNotice> {
    decode(parse_authored(record)?.body).ok()
}

fn notices_in(records: &Records) -> impl Iterator<Item = SnapshotNotice> {
    records.iter().filter_map(notice_in)
}

fn is_void(notice: &SnapshotNotice, round: Round) -> bool {
    round.voids(notice.round().number, records_under(&notice.covers))
}

fn reach_of(notices: &[SnapshotNotice]) -> Cursor {
    let mut cursor = Cursor::default();
    notices.iter().for_each(|notice| cursor.skip_to(&notice.covers));
    cursor
}
