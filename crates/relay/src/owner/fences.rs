//! Fencing a group's boards after a removal.
//!
//! The first board is fenced at once. A further board is fenced only if one of its authors has lost the right, and
//! only before its heads next move or are shown. Until then they are still those that this node held when it learned
//! of the removal. A sweep does the same for the boards that nobody touches, whose fences would otherwise be lost
//! with this disk.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tessellate_storage::{Read, Rehearsal, Store, Values};
use tessellate_wire::log::{Heads, Records};
use tessellate_wire::record::{Fence, Record};
use tessellate_wire::{BoardId, DeviceId, GroupId, Set, Shards, Time, Topic, encode};

use super::fetching::{Gate, rehearsals};
use super::timers::FENCE_EVERY;
use super::topics::further_board;
use super::{Owner, Shared};
use crate::rows::{Table, parse};
use crate::scheduler::MESSAGE_BYTES;

/// A board with more counts as written by everyone.
const MAX_AUTHORS: usize = 64;
/// A node that is short of time signs fewer.
const MOST_FENCES_PER_STEP: usize = 32;
/// Looking at so many boards that need no fence costs no more than one that does.
const LOOKS_PER_FENCE: usize = 8;

/// A further board's row.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authors {
    /// The board owes no fence for this removal or an earlier one.
    checked: u64,
    /// `None` stands for everyone.
    devices: Option<Vec<DeviceId>>,
}

/// The groups whose boards may owe fences. They take turns.
pub struct Sweep {
    passes: VecDeque<Pass>,
    next_step: Time,
}

struct Pass {
    group: GroupId,
    /// The id of the next row of authors.
    from: Vec<u8>,
    /// The group's last removal when the pass began. Later ones do not restart it, or it might never end.
    removal: u64,
    /// No fence that the group owes was due earlier. `None` lies before the node's start.
    owed_since: Option<Time>,
    began: Time,
    gate: Gate<Option<Stretch>>,
}

/// The boards that one step of a pass has looked at.
struct Stretch {
    owing: Vec<BoardId>,
    /// Where the pass goes on, if it may have more.
    next: Option<Vec<u8>>,
}

impl Sweep {
    pub fn open(store: &impl Store, now: Time) -> Sweep {
        let passes = Table::Removals.scan_from(store, &[], usize::MAX).into_iter().map(|(key, row)| {
            let group = GroupId(*key[1..].first_chunk().expect("a key holds its group's id"));
            Pass::new(group, &parse::<Vec<u64>>(&row), None, now)
        });
        Sweep { passes: passes.collect(), next_step: now }
    }

    pub fn resume(&mut self, store: &impl Store, shards: &Shards, now: Time) {
        let is_theirs = |pass: &Pass| shards.contains(&pass.group.shard().0);
        self.passes.retain(|pass| !is_theirs(pass));
        self.passes.extend(Sweep::open(store, now).passes.into_iter().filter(is_theirs));
    }

    pub fn deadline(&self) -> Option<Time> {
        self.passes.front().map(|_| self.next_step)
    }

    /// Until when every fence that was due has been raised.
    pub fn done_until(&self, now: Time) -> Option<Time> {
        self.passes.iter().map(|pass| pass.owed_since).fold(Some(now), Option::min)
    }
}

impl Pass {
    fn new(group: GroupId, removals: &[u64], owed_since: Option<Time>, began: Time) -> Pass {
        let removal = *removals.last().expect("an empty list has no row");
        Pass { group, from: group.0.to_vec(), removal, owed_since, began, gate: Gate::default() }
    }
}

impl<S: Store> Owner<S> {
    /// This node has just learned of an epoch that takes rights away.
    pub(super) fn fence_group(&mut self, group: GroupId, epoch: u64) {
        if !Table::Authors.scan_group(&self.shared.store, group, &group.0, 1).is_empty() {
            let (mut removals, now) = (self.shared.unswept_removals(group), self.shared.cx.now());
            removals.push(epoch);
            Table::Removals.put(&mut self.shared.store, &group.0, &removals);
            if self.shared.sweep.passes.iter().all(|pass| pass.group != group) {
                self.shared.sweep.passes.push_back(Pass::new(group, &removals, Some(now), now));
            }
        }
        self.raise_fences(group.first_board(), &[epoch]);
        if self.shared.has_boards(group) {
            self.publish_pledges_of(group);
        }
    }

    /// Must come before a topic's heads move, or are shown together with the epoch.
    #[inline]
    pub(super) fn settle_fences(&mut self, topic: &Topic) {
        if let Some(board) = further_board(topic) {
            self.settle_further_board(board);
        }
    }

    fn settle_further_board(&mut self, board: BoardId) {
        let state = self.shared.topic(&Topic::Board(board));
        let last = state.group.last_revocation();
        if state.is_gone() || self.shared.authors(board).checked >= last {
            return;
        }
        let epochs = self.shared.owed_fences(board);
        self.shared.authors(board).checked = last;
        if !epochs.is_empty() {
            self.shared.save_authors(board);
            self.raise_fences(board, &epochs);
        }
    }

    fn raise_fences(&mut self, board: BoardId, epochs: &[u64]) {
        let heads = self.shared.topic(&Topic::Board(board)).heads();
        let heads: Heads = self.shared.abridge(Topic::Board(board), heads);
        for &epoch in epochs.iter().filter(|_| !heads.is_empty()) {
            self.append_fence(Fence { board, epoch, heads: heads.clone() });
        }
    }

    pub(super) fn append_fence(&mut self, fence: Fence) {
        let board = Topic::Board(fence.board);
        self.take(board, Records::one(&encode(&Record::Fence(self.shared.cx.signer.sign(fence)))), None);
    }

    pub(super) fn sweep_fences(&mut self) {
        let now = self.shared.cx.now();
        if self.shared.sweep.deadline().is_none_or(|due| now < due) {
            return;
        }
        self.shared.sweep.next_step = now + FENCE_EVERY;
        let fences = (self.shared.cx.scheduler.quantum() / MESSAGE_BYTES).clamp(1, MOST_FENCES_PER_STEP);
        let (mut looks, mut parked) = (fences * LOOKS_PER_FENCE, Vec::new());
        while looks > 0
            && !self.origin.is_saturated()
            && self.disk_behind_since.is_none()
            && let Some(mut pass) = self.shared.sweep.passes.pop_front()
        {
            // A keeper tells its heir what is owed. The row stays in case the shard comes back.
            if !self.shared.cx.owns(pass.group.shard()) {
                continue;
            }
            let Some(Stretch { owing, next }) = self.next_stretch(&mut pass, &mut looks) else {
                looks = looks.saturating_sub(LOOKS_PER_FENCE);
                parked.push(pass);
                continue;
            };
            owing.into_iter().for_each(|board| self.settle_further_board(board));
            let next = match next {
                Some(from) => Some(Pass { from, ..pass }),
                None => self.shared.end_pass(&pass),
            };
            self.shared.sweep.passes.extend(next);
        }
        // They keep their turns, so that few fetches are under way.
        parked.into_iter().rev().for_each(|pass| self.shared.sweep.passes.push_front(pass));
    }

    /// On a cold store it first waits for the rows of authors, and then for the boards that owe fences.
    fn next_stretch(&mut self, pass: &mut Pass, looks: &mut usize) -> Option<Stretch> {
        let (Owner { shared, fetching, .. }, Pass { group, from, gate, .. }) = (self, pass);
        if let Some(stretch) =
            gate.pass(shared, fetching, None, |shared| shared.reads_of_look(*group, from))?
        {
            *looks = looks.saturating_sub(stretch.owing.len() * LOOKS_PER_FENCE);
            return Some(stretch);
        }
        let stretch = shared.look_at_boards(*group, from, looks);
        let reads = shared.reads_for_fences(&stretch.owing);
        gate.pass(shared, fetching, Some(stretch), |_| reads)?
    }
}

impl<S: Store> Shared<S> {
    fn look_at_boards(&mut self, group: GroupId, from: &[u8], looks: &mut usize) -> Stretch {
        let rows = Table::Authors.scan_group(&self.store, group, from, *looks);
        let (last, mut never_removed) = (self.group(group).last_revocation(), Set::default());
        let mut owing = Vec::new();
        for (key, row) in &rows {
            let is_owed = self.last_loss(group, &parse(row), last, &mut never_removed).is_some();
            owing
                .extend(is_owed.then(|| BoardId::from_bytes(&key[1..]).expect("a key holds its board's id")));
            *looks = looks.saturating_sub(if is_owed { LOOKS_PER_FENCE } else { 1 });
            if *looks == 0 {
                return Stretch { owing, next: Some([&key[1..], &[0]].concat()) };
            }
        }
        Stretch { owing, next: None }
    }

    fn reads_of_look(&self, group: GroupId, from: &[u8]) -> Vec<Read> {
        let from = from.to_vec();
        let rehearse = move |store: &mut Rehearsal| {
            rehearsals::topic(store, Topic::of_group(group));
            store.get(&Table::Removals.key(&group.0));
            let rows = Table::Authors.scan_group(store, group, &from, MOST_FENCES_PER_STEP * LOOKS_PER_FENCE);
            let authors = rows.iter().filter_map(|(_, row)| parse::<Authors>(row).devices).flatten();
            for device in BTreeSet::from_iter(authors) {
                store.get(&Table::Losses.key(&[&group.0[..], &encode(&device)].concat()));
            }
        };
        Vec::from_iter(self.store.is_cold(Values::Small).then(|| Read::rehearsed(rehearse)))
    }

    /// Call it for each edit that a board takes, once its fences are settled. A snapshot may hold anyone's.
    #[inline]
    pub(super) fn note_author(&mut self, board: BoardId, author: Option<DeviceId>) {
        if board.is_first() {
            return;
        }
        let authors = self.authors(board);
        let Some(devices) = &mut authors.devices else { return };
        match author.map(|author| (author, devices.binary_search(&author))) {
            Some((_, Ok(_))) => return,
            Some((author, Err(place))) if devices.len() < MAX_AUTHORS => devices.insert(place, author),
            _ => authors.devices = None,
        }
        self.save_authors(board);
    }

    /// The epochs for which a further board has yet to be fenced. The first vouches for the edits of everyone who
    /// has been removed since. The last tells readers that this relay has nothing more to say about any of them.
    pub(super) fn owed_fences(&mut self, board: BoardId) -> Vec<u64> {
        let Some(authors) = Table::Authors.get(&self.store, &board.to_bytes()) else { return Vec::new() };
        let last = self.peek(&Topic::Board(board), |state, _| state.group.last_revocation());
        let Some(lost_in) = self.last_loss(board.group, &authors, last, &mut Set::default()) else {
            return Vec::new();
        };
        let first = self.unswept_removals(board.group).into_iter().find(|epoch| *epoch > authors.checked);
        first.filter(|first| *first < lost_in).into_iter().chain([lost_in]).collect()
    }

    /// The last epoch in which one of the authors lost the right, if that is after their board was checked.
    fn last_loss(
        &mut self,
        group: GroupId,
        authors: &Authors,
        last_revocation: u64,
        never_removed: &mut Set<DeviceId>,
    ) -> Option<u64> {
        let lost_in = |device: &DeviceId| {
            if never_removed.contains(device) {
                return None;
            }
            let epoch = self.with_epochs(|epochs, host| epochs.lost_right_in(host, group, *device));
            never_removed.extend(epoch.is_none().then_some(*device));
            epoch
        };
        let last = authors
            .devices
            .as_ref()
            .map_or(Some(last_revocation), |all| all.iter().filter_map(lost_in).max());
        last.filter(|epoch| *epoch > authors.checked)
    }

    /// Returns the next pass, if there have been removals since this one began.
    fn end_pass(&mut self, pass: &Pass) -> Option<Pass> {
        let mut later = self.unswept_removals(pass.group);
        later.retain(|removal| *removal > pass.removal);
        if later.is_empty() {
            Table::Removals.delete(&mut self.store, &pass.group.0);
            return None;
        }
        Table::Removals.put(&mut self.store, &pass.group.0, &later);
        Some(Pass::new(pass.group, &later, Some(pass.began), self.cx.now()))
    }

    fn unswept_removals(&self, group: GroupId) -> Vec<u64> {
        Table::Removals.get(&self.store, &group.0).unwrap_or_default()
    }

    /// A board that is new here held nothing at any removal so far.
    fn authors(&mut self, board: BoardId) -> &mut Authors {
        let topic = Topic::Board(board);
        let is_cached = self.topic(&topic).authors.is_some();
        let stored = if is_cached { None } else { Table::Authors.get(&self.store, &board.to_bytes()) };
        let state = self.topic(&topic);
        let new = Authors { checked: state.group.last_revocation(), devices: Some(Vec::new()) };
        state.authors.get_or_insert_with(|| Box::new(stored.unwrap_or(new)))
    }

    fn save_authors(&mut self, board: BoardId) {
        let authors = self.authors(board).clone();
        Table::Authors.put(&mut self.store, &board.to_bytes(), &authors);
    }
}
