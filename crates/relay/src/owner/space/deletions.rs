//! Keeping [announced deletions](tessellate_wire::deletion) from those who join after them.
//!
//! A link lets a guest in with nobody online, so no renewal comes before its joining. The first snapshot that covers a
//! deletion therefore hides its records from all who have joined since that deletion. Until there is one, those users are
//! *held*: they get nothing from before their joining, and writers are asked for a snapshot.
//!
//! Any writer's proposal ends the wait, as a *stopgap*, so that no guest waits for an admin or a second writer. Like a
//! [presented](super::presented) snapshot it trims nothing, and only users who would be held are offered it.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::{Head, Heads, LogId, Run, records_under};
use tessellate_wire::record::Record;
use tessellate_wire::{BlobId, BoardId, DeviceId, Features, Refusal, Topic};

use super::presented::writers_joinings;
use super::snapshot_list::{Snapshot, Snapshots};
use crate::owner::Owner;
use crate::owner::rows::Table;
use crate::owner::shared::Shared;

/// Beyond these, a later deletion is taken for part of an earlier one.
const MAX_DELETIONS: usize = 64;

/// The last one of each epoch in each log, until a trim has cut it off. The oldest come first.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Deletions(Vec<Deletion>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Deletion {
    epoch: u64,
    log: LogId,
    position: u64,
}

/// What members get of a board while its confirmed and presented snapshots lack a deletion that they have joined after.
#[derive(Default)]
pub(super) struct Exposure {
    /// The epoch of the earliest such deletion.
    pub since: u64,
    pub stopgap: Option<BlobId>,
    /// Those who have joined after this epoch are held, if anybody has.
    pub held_after: Option<u64>,
    /// The proposals that a relay may have made its stopgap, as places in the board's list.
    pub candidates: Vec<usize>,
}

impl Deletions {
    fn add(&mut self, new: Deletion) {
        match self.0.iter_mut().find(|old| (old.epoch, old.log) == (new.epoch, new.log)) {
            Some(old) => old.position = new.position.max(old.position),
            None => self.0.push(new),
        }
        if self.0.len() > MAX_DELETIONS
            && let Some((kept, later)) = (0..self.0.len()).find_map(|kept| {
                Some((kept, (kept + 1..self.0.len()).find(|later| self.0[*later].log == self.0[kept].log)?))
            })
        {
            let Deletion { epoch, position, .. } = self.0.remove(later);
            let kept = &mut self.0[kept];
            (kept.epoch, kept.position) = (epoch.min(kept.epoch), position.max(kept.position));
        }
    }

    /// The epoch of the earliest that is not under all of these snapshots. With no snapshot, none is.
    fn first_beyond(&self, snapshots: &[&Snapshot]) -> Option<u64> {
        let is_beyond =
            |it: &&Deletion| snapshots.is_empty() || snapshots.iter().any(|one| !it.is_under(one));
        self.0.iter().filter(is_beyond).map(|it| it.epoch).min()
    }

    /// The epoch of the earliest that this snapshot covers, and no confirmed or presented one before it.
    pub fn first_ended_by(&self, snapshot: &Snapshot, listed: &Snapshots) -> Option<u64> {
        let is_earlier = |old: &&Snapshot| (old.is_confirmed || old.is_presented) && snapshot.replaces(old);
        let earlier = Vec::from_iter(listed.0.iter().filter(is_earlier));
        let is_new = |it: &&Deletion| it.is_under(snapshot) && !earlier.iter().any(|old| it.is_under(old));
        self.0.iter().filter(is_new).map(|it| it.epoch).min()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Deletion {
    fn is_under(&self, snapshot: &Snapshot) -> bool {
        self.position <= snapshot.head_of(self.log).position
    }
}

impl<S: Store> Owner<S> {
    /// Call it for each run that is appended to a board.
    pub(in crate::owner) fn note_deletions(&mut self, board: BoardId, run: &Run) {
        let announced = run.records.iter().zip(run.after.position + 1..).filter_map(|(bytes, position)| {
            let Ok(Record::Authored(record)) = Record::parse(bytes) else { return None };
            record.announces_deletion().then_some((record.header.epoch, position))
        });
        let announced = Vec::from_iter(announced);
        if announced.is_empty() || !self.shared.cx.federation.features.contains(Features::SAFEGUARDS) {
            return;
        }
        // Nothing that comes now was saved before those joins, whatever epoch it names.
        let settled = self.epoch_before_recent_joins(board.group);
        let (shared, log) = (&mut self.shared, run.log);
        let (mut deletions, own_epoch) = (shared.deletions_of(board), shared.group(board.group).epoch());
        for (epoch, position) in announced {
            let epoch = epoch.max(settled);
            deletions.add(Deletion { epoch, log, position });
            if Some(epoch) < own_epoch {
                shared.topic(&Topic::Board(board)).history = None;
            }
        }
        Table::Deletions.put(&mut shared.store, &board.to_bytes(), &(board, deletions));
    }

    /// Call it before a member is given stored records.
    pub(in crate::owner) fn check_held(
        &mut self,
        device: DeviceId,
        topic: Topic,
        cursor: &Heads,
    ) -> Result<(), Refusal> {
        let Some(board) = topic.board() else { return Ok(()) };
        let history = self.shared.history(board);
        let (is_held, joined) = (history.is_held(device), history.joined(device));
        if !is_held || !self.shared.reads_before(joined, topic, cursor, false) {
            return Ok(());
        }
        self.snapshot_questions.consider(&mut self.shared, board);
        Err(Refusal::AwaitsRenewal)
    }
}

impl<S: Store> Shared<S> {
    pub(super) fn deletions_of(&self, board: BoardId) -> Deletions {
        let row: Option<(BoardId, Deletions)> = Table::Deletions.get(&self.store, &board.to_bytes());
        row.map(|(_, deletions)| deletions).unwrap_or_default()
    }

    /// The trim's own epoch stands for them from now on.
    pub(super) fn forget_deletions(&mut self, board: BoardId, cuts: &[(LogId, Head)]) {
        let mut deletions = self.deletions_of(board);
        if deletions.is_empty() {
            return;
        }
        deletions
            .0
            .retain(|it| !cuts.iter().any(|(log, head)| *log == it.log && it.position <= head.position));
        match deletions.is_empty() {
            true => Table::Deletions.delete(&mut self.store, &board.to_bytes()),
            false => Table::Deletions.put(&mut self.store, &board.to_bytes(), &(board, deletions)),
        }
    }

    /// `None` on a board of which a relay has told two stories, like [`Snapshots::presented`].
    pub(super) fn exposure(
        &mut self,
        board: BoardId,
        logs: &[LogSpan],
        listed: &Snapshots,
    ) -> Option<Exposure> {
        let mut deletions = self.deletions_of(board);
        deletions
            .0
            .retain(|it| logs.iter().any(|span| span.log == it.log && span.base.position < it.position));
        if deletions.is_empty() || logs.iter().any(|span| span.log.is_branch()) {
            return None;
        }
        let presented = listed.presented(logs);
        let mut offered = Vec::from_iter(listed.standing().chain(presented.iter().copied()));
        offered.retain(|one| !presented.iter().any(|later| later.hides(one)));
        let since = deletions.first_beyond(&offered)?;
        let roster = self.with_epochs(|epochs, host| epochs.roster(host, board.group))?;
        let last_joined = roster.joinings().into_values().max().filter(|joined| *joined > since)?;

        let is_candidate = |one: &Snapshot| {
            !one.is_presented && one.may_be_confirmed(logs) && offered.iter().all(|old| one.hides(old))
        };
        let serves_until =
            |one: &Snapshot| deletions.first_beyond(&[one]).unwrap_or(u64::MAX).min(last_joined);
        let mut candidates = Vec::from_iter(0..listed.0.len());
        candidates.retain(|place| is_candidate(&listed.0[*place]) && serves_until(&listed.0[*place]) > since);
        // The earliest that will do, so that guests need not load one after another.
        let stopgap = (candidates.iter().map(|place| &listed.0[*place])).max_by_key(|one| {
            (serves_until(one), Reverse(records_under(&one.notice.covers)), one.notice.blob)
        });
        let served = stopgap.map_or(since, serves_until);
        // Without an earlier writer nobody could make the snapshot, and the board would be lost.
        let has_writer = writers_joinings(&roster).values().any(|joined| *joined <= served);
        let held_after = (served < last_joined && has_writer).then_some(served);
        Some(Exposure { since, stopgap: stopgap.map(|one| one.notice.blob), held_after, candidates })
    }
}
