//! The snapshots that relays offer a newcomer or may come to, and whether any holds content that has been deleted.
//!
//! Relays offer each confirmed snapshot until another includes it. So one that covers a deletion is not enough: a
//! *stale* snapshot, which has raced it and lacks the deletion, stays on offer until a third includes both.
//! So writers decline to confirm a stale one. From release 0.8 on they do so beside a presented snapshot too.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_group::Renewals;
use tessellate_wire::log::{Heads, LogId, records_under};
use tessellate_wire::record::SnapshotNotice;
use tessellate_wire::retired::is_mark;
use tessellate_wire::{BlobId, BoardId, BoardKey, GroupId, Hash};

use super::timers::COPY_WITHIN;
use crate::Store;
use crate::reading::cursor::{Cursor, Place};
use crate::rows::{Rows, Table, or_default};

/// As many as a relay lists, proposed or standing.
const MAX_SNAPSHOTS: usize = 24;

/// A position in each of some logs.
#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Places(BTreeMap<LogId, u64>);

#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Coverage {
    /// No deletion that a confirmed snapshot covers lies past these.
    pub deletions: Places,
    /// Those that no other confirmed one includes, oldest first.
    snapshots: Vec<Known>,
    /// The most records under any confirmed or presented snapshot.
    records: u64,
    /// Those of `snapshots` that an admin has presented.
    #[serde(deserialize_with = "or_default")]
    presented: Vec<BlobId>,
    /// The id of the device's latest wish when it last heard of a snapshot.
    #[serde(deserialize_with = "or_default")]
    changed_after: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Known {
    digest: Hash,
    blob: BlobId,
    bases: Vec<Hash>,
    /// It covers at least `reach`, and at most `extent`. They differ if its notice has a mark in place of logs.
    reach: Places,
    extent: Places,
    records: u64,
    is_confirmed: bool,
    noticed_s: u64,
}

/// How far snapshots are with hiding what some edits have deleted.
pub(super) enum Stage {
    Exposed,
    /// This one only lacks its confirmation.
    Proposed(BlobId),
    Hidden,
}

/// The first board and the index come first, in case there is no room for all.
pub(crate) fn latest_renewals<S: Store>(rows: &Rows<S>, group: GroupId) -> Renewals {
    let records = |id: BoardId| Some((id.key, rows.get::<Coverage>(&Table::Coverage.of_board(id))?.records));
    let boards =
        [group.first_board(), group.index()].into_iter().chain(rows.boards_in(Table::Coverage, group));
    boards.filter_map(records).collect()
}

pub(crate) fn records_renewed<S: Store>(rows: &Rows<S>, board: BoardId) -> u64 {
    rows.get(&Table::Coverage.of_board(board)).map_or(0, |coverage: Coverage| coverage.records)
}

/// The same for each board whose latest snapshot the device has heard of since it made this wish, in order.
pub(crate) fn renewed_since<S: Store>(rows: &Rows<S>, group: GroupId, wish: u64) -> Vec<(BoardKey, u64)> {
    let all = rows.of_boards::<Coverage>(Table::Coverage, group).into_iter();
    all.filter(|(_, it)| it.records > 0 && it.changed_after >= wish)
        .map(|(id, it)| (id.key, it.records))
        .collect()
}

impl Places {
    pub fn of(heads: &Heads) -> Places {
        Places(heads.iter().filter(|it| !is_mark(it)).map(|(log, head)| (*log, head.position)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Place> {
        self.0.iter().map(|(log, position)| (*log, *position))
    }

    pub fn extend(&mut self, places: impl IntoIterator<Item = Place>) {
        for (log, position) in places {
            if !self.has((log, position)) {
                self.0.insert(log, position);
            }
        }
    }

    pub fn keep_beyond(&mut self, reach: &Places) {
        self.0.retain(|log, position| !reach.has((*log, *position)));
    }

    fn position(&self, log: LogId) -> u64 {
        self.0.get(&log).copied().unwrap_or(0)
    }

    fn has(&self, (log, position): Place) -> bool {
        position <= self.position(log)
    }

    fn includes(&self, other: &Places) -> bool {
        other.iter().all(|place| self.has(place))
    }

    fn within(&self, bounds: &Places) -> impl Iterator<Item = Place> {
        self.iter().map(|(log, position)| (log, position.min(bounds.position(log))))
    }
}

impl Known {
    fn includes(&self, other: &Known) -> bool {
        self.digest == other.digest
            || self.bases.contains(&other.digest)
            || self.reach.includes(&other.extent)
    }
}

impl Coverage {
    pub fn store<S: Store>(&mut self, rows: &mut Rows<S>, board: BoardId) {
        self.changed_after = rows.get(&Table::NextId.key()).unwrap_or(0);
        rows.put(Table::Coverage.of_board(board), self);
    }

    /// `covers` may leave out retired logs. `read` is how far the device has read, if it does not know which.
    pub fn describe(
        &self,
        notice: &SnapshotNotice,
        covers: &Heads,
        read: Option<Heads>,
        noticed_s: u64,
    ) -> Known {
        let (digest, named) = (notice.digest(), Places::of(covers));
        let bases: Vec<Hash> = notice.inputs.iter().flat_map(|inputs| &inputs.bases).copied().collect();
        let (mut reach, mut extent) = (named.clone(), named.clone());
        for base in self.snapshots.iter().filter(|one| one.digest == digest || bases.contains(&one.digest)) {
            reach.extend(base.reach.iter().filter(|(log, _)| named.position(*log) == 0));
        }
        extent.extend(Places::of(&read.unwrap_or_default()).iter());
        let records = records_under(&notice.covers);
        Known { digest, blob: notice.blob, bases, reach, extent, records, is_confirmed: false, noticed_s }
    }

    pub fn note(&mut self, known: Known) {
        if !self.is_covered(&known.extent) && self.snapshots.iter().all(|one| one.digest != known.digest) {
            self.snapshots.push(known);
            self.snapshots.drain(..self.snapshots.len().saturating_sub(MAX_SNAPSHOTS));
        }
    }

    pub fn note_presented(&mut self, known: Known) {
        self.records = self.records.max(known.records);
        self.presented.extend((!self.is_presented(known.blob)).then_some(known.blob));
        self.note(known);
        self.presented.retain(|blob| self.snapshots.iter().any(|one| one.blob == *blob));
    }

    pub fn is_presented(&self, blob: BlobId) -> bool {
        self.presented.contains(&blob)
    }

    /// Forgets the confirmations that relays have not accepted. Returns whether a deletion has rested on those.
    pub fn forget_unaccepted(&mut self, is_accepted: impl Fn(&Hash) -> bool) -> bool {
        let before = self.snapshots.len();
        self.snapshots.retain(|one| !one.is_confirmed || is_accepted(&one.digest));
        if self.snapshots.len() < before {
            // A lift that named a made-up number would hide the records of every later snapshot too.
            let relied_on =
                self.snapshots.iter().filter(|one| one.is_confirmed || self.is_presented(one.blob));
            self.records = relied_on.map(|one| one.records).max().unwrap_or(0);
        }
        self.snapshots.len() < before && !self.deletions.is_empty() && !self.is_covered(&self.deletions)
    }

    /// Takes over the deletions that it covers.
    pub fn note_confirmed(&mut self, known: Known, uncovered: &mut Places) {
        self.records = self.records.max(known.records);
        self.deletions.extend(uncovered.within(&known.reach));
        uncovered.keep_beyond(&known.reach);
        self.snapshots.retain(|old| !known.includes(old));
        self.note(Known { is_confirmed: true, ..known });
    }

    /// The device has folded the board up to `covers`. Returns whether that would replace a stale snapshot.
    pub fn note_fold(&mut self, covers: &Heads, bases: &[Hash], date: u64) -> bool {
        let reach = Places::of(covers);
        // The records that any other names would have come by now, so no snapshot will ever include it.
        self.snapshots.retain(|one| {
            let is_recent = date.abs_diff(one.noticed_s) < COPY_WITHIN.as_secs();
            is_recent || bases.contains(&one.digest) || reach.includes(&one.extent)
        });
        self.lacking(&self.deletions).any(|one| !bases.contains(&one.digest) && reach.includes(&one.extent))
    }

    /// The relay offers only this snapshot, and no edit follows it. So it has every deletion, under whatever names.
    pub fn note_complete(&mut self, digest: Hash) {
        if let Some(only) = self.snapshots.iter().find(|one| one.digest == digest) {
            self.deletions = Places(self.deletions.within(&only.reach).collect());
        }
    }

    /// A log that has been renamed or unread is no longer where the deletions lie.
    pub fn forget_unread(&mut self, cursor: &Cursor) {
        self.deletions.0.retain(|log, position| cursor.has_read((*log, *position)));
    }

    pub fn has_stale(&self) -> bool {
        self.lacking(&self.deletions).next().is_some()
    }

    /// `uncovered` is how far the deletions go that no confirmed snapshot covers.
    pub fn is_stale(&self, covers: &Heads, uncovered: &Places) -> bool {
        let (reach, mut hidden) = (Places::of(covers), self.deletions.clone());
        let presented = self.snapshots.iter().filter(|one| self.is_presented(one.blob));
        presented.for_each(|one| hidden.extend(uncovered.within(&one.reach)));
        !reach.includes(&hidden) && !self.is_covered(&reach)
    }

    /// Whether this snapshot is presented, and includes every other that lacks one of these deletions.
    pub fn is_unrivalled(&self, blob: BlobId, deletions: &Places) -> bool {
        let mut presented = self.snapshots.iter().filter(|one| one.blob == blob && self.is_presented(blob));
        presented
            .any(|new| new.reach.includes(deletions) && self.lacking(deletions).all(|old| new.includes(old)))
    }

    pub fn stage(&self, deletions: &Places) -> Stage {
        let is_covered = deletions.is_empty() || self.is_covered(deletions);
        if is_covered && self.lacking(deletions).next().is_none() {
            return Stage::Hidden;
        }
        // Of two proposals that race, one is confirmed before a third is made.
        let in_the_way = || {
            self.lacking(deletions)
                .filter(|one| one.is_confirmed || is_covered || self.is_presented(one.blob))
        };
        let will_do = |new: &&Known| {
            !new.is_confirmed && new.reach.includes(deletions) && in_the_way().all(|old| new.includes(old))
        };
        let best = self.snapshots.iter().filter(will_do).max_by_key(|one| self.is_presented(one.blob));
        best.map_or(Stage::Exposed, |one| Stage::Proposed(one.blob))
    }

    fn lacking(&self, deletions: &Places) -> impl Iterator<Item = &Known> {
        self.snapshots.iter().filter(|one| !one.reach.includes(deletions))
    }

    fn is_covered(&self, places: &Places) -> bool {
        self.snapshots.iter().any(|one| one.is_confirmed && one.reach.includes(places))
    }
}
