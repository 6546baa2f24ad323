//! Keeping every board from a user whose add has not waited for renewals, until an admin lifts that.
//!
//! An *embargo* lies in the certified epoch of the add, so no relay can make one up or hide it. A relay that lacks a
//! [`Lift`] serves nothing. Once it has one, the user is a newcomer like [any other](super::joins).

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tessellate_group::WriteRight;
use tessellate_storage::Store;
use tessellate_wire::lift::Lift;
use tessellate_wire::limits::MAX_RECORD_BYTES;
use tessellate_wire::log::{LogId, records_under};
use tessellate_wire::record::{Authored, Header, Record};
use tessellate_wire::{BoardId, BoardKey, DeviceId, GroupId, Refusal, Topic, UserId, decode};

use super::snapshot_list::Snapshots;
use crate::epochs::{Caller, Learned};
use crate::owner::Owner;
use crate::owner::shared::Shared;
use crate::rows::Table;

/// Beyond this many of a board's past lifts, the oldest two count as one, which hides more.
const MAX_PAST_LIFTS: usize = 16;

/// A group's row.
#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct Embargoes {
    pub(super) standing: Vec<Embargo>,
    /// How far each log of lifts has been taken in.
    read: Vec<(LogId, u64)>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Embargo {
    pub user: UserId,
    joined: u64,
    /// The device that has imposed it, or last lifted a part.
    pub sharer: DeviceId,
    /// When this node heard of that.
    pub since_unix_s: u64,
    /// The boards that lifts have opened without naming them. No two of these meet.
    opened: Vec<RangeInclusive<BoardKey>>,
}

/// A lift that has named a board. The board's row lists these, oldest first.
#[derive(Serialize, Deserialize)]
struct Lifted {
    user: UserId,
    joined: u64,
    records: u64,
}

impl Embargoes {
    pub fn load(store: &impl Store, group: GroupId) -> Embargoes {
        Table::Embargoes.get(store, &group.0).unwrap_or_default()
    }

    pub fn include(&self, user: UserId) -> bool {
        self.standing.iter().any(|embargo| embargo.user == user)
    }

    pub fn oldest(&self) -> Option<u64> {
        self.standing.iter().map(|embargo| embargo.joined).min()
    }
}

impl Embargo {
    fn bars(&self, board: BoardKey, lifted: &[Lifted]) -> bool {
        self.opened.iter().all(|keys| !keys.contains(&board)) && !lifted.iter().any(|lift| self.is_of(lift))
    }

    fn is_of(&self, lift: &Lifted) -> bool {
        (lift.user, lift.joined) == (self.user, self.joined)
    }

    fn open(&mut self, keys: &RangeInclusive<BoardKey>) {
        let met = self.opened.extract_if(.., |old| old.start() <= keys.end() && keys.start() <= old.end());
        let keys =
            met.fold(keys.clone(), |all, old| *all.start().min(old.start())..=*all.end().max(old.end()));
        self.opened.push(keys);
    }
}

impl<S: Store> Shared<S> {
    pub(in crate::owner) fn embargoes(&self, group: GroupId) -> Embargoes {
        Embargoes::load(&self.store, group)
    }

    /// Those that still keep this board from their users.
    pub(super) fn embargoes_on(&self, board: BoardId) -> Vec<Embargo> {
        let mut standing = self.embargoes(board.group).standing;
        let lifted = if standing.is_empty() { Vec::new() } else { self.lifted(board) };
        standing.retain(|embargo| embargo.bars(board.key, &lifted));
        standing
    }

    /// The device's user, if the board is kept from it. Its seat says who that is, since any user can certify any device.
    pub(in crate::owner) fn embargoed_user(&mut self, device: DeviceId, board: BoardId) -> Option<UserId> {
        let embargoes = self.embargoes_on(board);
        let oldest = embargoes.iter().map(|embargo| embargo.joined).min()?;
        let user = self.with_epochs(|epochs, host| {
            epochs.seated_in(host, board.group, device).filter(|seated| *seated >= oldest)?;
            epochs.roster(host, board.group)?.user_of(device)
        })?;
        embargoes.iter().any(|embargo| embargo.user == user).then_some(user)
    }

    /// For choosing whom to ask, so the session's word for its user will do.
    pub(super) fn leave_out_embargoed(&self, board: BoardId, callers: &mut Vec<Caller>) {
        let embargoes = if callers.is_empty() { Vec::new() } else { self.embargoes_on(board) };
        callers.retain(|caller| embargoes.iter().all(|embargo| embargo.user != caller.user));
    }

    /// Lowers a snapshot's epoch to before the joining of those who wait for the board, since their lift may rest on it.
    pub(super) fn before_embargoes(&self, board: BoardId, epoch: u64) -> u64 {
        self.embargoes_on(board).iter().map(|embargo| embargo.joined.saturating_sub(1)).fold(epoch, u64::min)
    }

    pub(super) fn date_by_lifts(&self, board: BoardId, snapshots: &mut Snapshots) {
        let lifted = if snapshots.0.is_empty() { Vec::new() } else { self.lifted(board) };
        for snapshot in &mut snapshots.0 {
            let records = records_under(&snapshot.notice.covers);
            snapshot.precedes =
                lifted.iter().filter(|lift| records <= lift.records).map(|it| it.joined).min();
        }
    }

    /// How many records lie under the latest snapshot that a lift has followed, for a user who joined in these epochs.
    pub(super) fn lifted_records(&self, board: BoardId, joined: RangeInclusive<u64>) -> u64 {
        self.lifted(board)
            .iter()
            .filter(|lift| joined.contains(&lift.joined))
            .map(|lift| lift.records)
            .max()
            .unwrap_or(0)
    }

    /// Only its origin can tell that its author is an admin, since other relays may read it long after.
    pub(in crate::owner) fn check_lift(&mut self, group: GroupId, record: &Authored) -> Result<(), Refusal> {
        let epoch = self.group(group).epoch().unwrap_or(0);
        if record.header.epoch > epoch {
            Err(Refusal::Later { retry_ms: 50 })
        } else if !decode(record.body).is_ok_and(|lift: Lift| lift.is_in_bounds()) {
            Err(Refusal::Malformed("this record is no lift".into()))
        } else if self.embargoed_user(record.header.author, group.first_board()).is_some() {
            Err(Refusal::ReadOnly { epoch })
        } else {
            self.is_admin(group, record.header.author).then_some(()).ok_or(Refusal::ReadOnly { epoch })
        }
    }

    fn lifted(&self, board: BoardId) -> Vec<Lifted> {
        Table::Lifted.get(&self.store, &board.to_bytes()).unwrap_or_default()
    }

    /// The next records of a log of lifts, as far as this node knows their epochs.
    fn next_lifts(&mut self, group: GroupId, log: LogId, position: u64) -> Vec<Vec<u8>> {
        let epoch = self.group(group).epoch();
        let run = self.store.read(&Topic::Lifts(group), log, position, MAX_RECORD_BYTES);
        let is_known = |record: &&[u8]| Header::of(record).is_none_or(|header| Some(header.epoch) <= epoch);
        run.iter().flat_map(|run| run.records.iter()).take_while(is_known).map(<[u8]>::to_vec).collect()
    }

    /// Returns the lift with only the users that it counts for. Those are under an embargo, or have joined in an epoch
    /// that this node has skipped.
    fn believe_lift(&mut self, group: GroupId, bytes: &[u8], row: &Embargoes) -> Option<(DeviceId, Lift)> {
        let Ok(Record::Authored(record)) = Record::parse(bytes) else { return None };
        let (mut lift, header) = (decode(record.body).ok().filter(Lift::is_in_bounds)?, record.header);
        let skipped_through = self.with_epochs(|epochs, host| epochs.first_kept(host, group));
        lift.users.retain_mut(|(user, joined)| match row.standing.iter().find(|it| it.user == *user) {
            Some(embargo) => {
                (embargo.joined..=header.epoch).contains(&std::mem::replace(joined, embargo.joined))
            }
            None => (1..=skipped_through.min(header.epoch)).contains(joined),
        });
        let roster =
            self.with_epochs(|epochs, host| (!lift.users.is_empty()).then(|| epochs.roster(host, group))?)?;
        (roster.write_right(header.author, header.epoch) != WriteRight::Never
            && record.is_signed_for(&Topic::Lifts(group)))
        .then_some((header.author, lift))
    }

    /// The first lift that opens a board to a user stands. A later one would hide what the user has written since.
    fn note_lifted(&mut self, board: BoardId, records: u64, users: &[(UserId, u64)], row: &Embargoes) {
        let mut lifted = self.lifted(board);
        for &(user, joined) in users {
            let is_barred = match row.standing.iter().find(|embargo| embargo.user == user) {
                Some(embargo) => embargo.bars(board.key, &lifted),
                None => lifted.iter().all(|lift| (lift.user, lift.joined) != (user, joined)),
            };
            lifted.extend(is_barred.then_some(Lifted { user, joined, records }));
        }
        let is_past = |lift: &mut Lifted| row.standing.iter().all(|embargo| !embargo.is_of(lift));
        let mut past = Vec::from_iter(lifted.extract_if(.., is_past).filter(|lift| lift.records > 0));
        while past.len() > MAX_PAST_LIFTS {
            let oldest = past.remove(0);
            (past[0].joined, past[0].records) =
                (past[0].joined.min(oldest.joined), past[0].records.max(oldest.records));
        }
        past.append(&mut lifted);
        Table::Lifted.put(&mut self.store, &board.to_bytes(), &past);
        self.if_cached(&Topic::Board(board), |state| state.history = None);
    }
}

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn review_embargoes(&mut self, learned: &Learned) {
        let (shared, group, joined) = (&mut self.shared, learned.group, learned.standing.epoch);
        let stored = shared.embargoes(group);
        let (mut row, since_unix_s) = (stored.clone(), shared.cx.clock.unix_s);
        for &(user, sharer) in &learned.admitted {
            row.standing.retain(|embargo| embargo.user != user);
            row.standing.extend(sharer.map(|sharer| Embargo {
                user,
                joined,
                sharer,
                since_unix_s,
                opened: Vec::new(),
            }));
        }
        if !row.standing.is_empty()
            && let Some(roster) = shared.with_epochs(|epochs, host| epochs.roster(host, group))
        {
            // With no other member left to be made an admin, nobody could ever read the boards again.
            // That takes an admin who was lied to, since any other lifts an embargo before it promotes the user.
            let can_be_lifted = roster.epoch() > joined || roster.users().any(|(user, _)| !row.include(user));
            row.standing.retain(|embargo| can_be_lifted && roster.role(embargo.user).is_some());
        }
        if row != stored {
            Table::Embargoes.put(&mut shared.store, &group.0, &row);
        }
        self.read_lifts(group);
        if !row.standing.is_empty() {
            let listeners = self.shared.audiences.group_listeners(group).into_iter();
            let present = listeners.filter_map(|(caller, seat)| seat.interest().map(|_| caller));
            self.shared.ask_about_abandoned_embargoes(group, present.collect());
        }
    }

    /// Takes in those that are new, or have waited for their epoch.
    pub(in crate::owner) fn read_lifts(&mut self, group: GroupId) {
        let logs = self.shared.store.logs(&Topic::Lifts(group));
        if logs.is_empty() || self.shared.group(group).standing.is_none_or(|it| it.is_deleted) {
            return;
        }
        let stored = self.shared.embargoes(group);
        let (mut row, mut lifts) = (stored.clone(), Vec::new());
        row.read.clear();
        for span in logs {
            let read = stored.read.iter().find(|(log, _)| *log == span.log);
            let mut position = read.map_or(0, |(_, position)| *position).max(span.base.position);
            while position < span.head.position {
                let records = self.shared.next_lifts(group, span.log, position);
                if records.is_empty() {
                    break;
                }
                position += records.len() as u64;
                lifts.extend(records.iter().filter_map(|record| self.take_lift(group, record, &mut row)));
            }
            row.read.push((span.log, position));
        }
        if row != stored {
            Table::Embargoes.put(&mut self.shared.store, &group.0, &row);
        }
        lifts.iter().for_each(|lift| self.let_in(group, lift));
    }

    fn take_lift(&mut self, group: GroupId, record: &[u8], row: &mut Embargoes) -> Option<Lift> {
        let (author, lift) = self.shared.believe_lift(group, record, row)?;
        for &(key, records) in &lift.boards {
            self.shared.note_lifted(BoardId { group, key }, records, &lift.users, row);
        }
        for embargo in row.standing.iter_mut().filter(|it| lift.users.contains(&(it.user, it.joined))) {
            (embargo.sharer, embargo.since_unix_s) = (author, self.shared.cx.clock.unix_s);
            lift.rest.iter().for_each(|keys| embargo.open(keys));
        }
        row.standing.retain(|embargo| embargo.opened != [Lift::ALL_BOARDS]);
        Some(lift)
    }

    /// A lift can overtake its renewals, just as an add can. If it has, what peers have offered before it no longer counts.
    fn let_in(&mut self, group: GroupId, lift: &Lift) {
        let first = lift.users.iter().map(|(_, joined)| *joined).min().expect("it counts for someone");
        let epoch = self.shared.group(group).epoch().expect("its epoch is known");
        let is_opened = |board: &BoardId| {
            lift.rest.as_ref().is_some_and(|keys| keys.contains(&board.key))
                || lift.boards.iter().any(|(key, _)| *key == board.key)
        };
        let further = self.shared.logs.further_boards_of(group);
        let mut surveyed = Vec::from_iter([group.first_board()].into_iter().chain(further).filter(is_opened));
        surveyed.retain(|board| {
            self.shared.logs.get(&Topic::Board(*board)).is_some_and(|it| it.survey.is_some())
        });
        let roster = self
            .shared
            .with_epochs(|epochs, host| (!surveyed.is_empty()).then(|| epochs.roster(host, group))?);
        for board in surveyed {
            if !self.shared.has_named_renewal(board, roster.as_deref()) {
                self.shared.topic(&Topic::Board(board)).survey = None;
            }
        }
        self.note_joins(group, first..=epoch);
        for board in self.shared.audiences.boards_of(group).into_iter().filter(is_opened) {
            self.lift_questions.answer(&mut self.shared, board, &lift.users);
        }
    }
}
