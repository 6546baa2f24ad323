//! The boards that have something [retained](super::retained), in the order in which it is erased, and the node's
//! budget for all that. The queue is on the disk, since most boards that were used yesterday are in it.

use serde::{Deserialize, Serialize};
use tessellate_storage::{Read, Rehearsal, Store};
use tessellate_wire::{BoardId, Topic};

use crate::owner::fetching::{Fetching, Gate, rehearsals};
use crate::owner::rows::{Table, parse};
use crate::owner::shared::Shared;

const BOARDS_PER_TICK: usize = 64;
/// The id of the row with all entries' bytes. It sorts before them.
const TOTAL: &[u8] = &[];

#[derive(Default)]
pub struct Erasures {
    pub bytes: u64,
    /// No entry is from before this.
    first_s: u64,
    /// What the disk has free beyond what the node tries to keep so, once that is known.
    spare_bytes: Option<u64>,
    /// With the date until which it erases.
    gate: Gate<u64>,
}

/// It outlasts its board's rows when their shard leaves, and so takes their bytes off the budget in time.
#[derive(Serialize, Deserialize)]
struct Entry {
    since_s: u64,
    board: BoardId,
    bytes: u64,
}

impl Erasures {
    pub fn open(store: &impl Store) -> Erasures {
        Erasures { bytes: Table::Erasures.get(store, TOTAL).unwrap_or(0), ..Erasures::default() }
    }
}

impl<S: Store> Shared<S> {
    pub fn set_spare_disk(&mut self, bytes: u64) {
        self.erasures.spare_bytes = Some(bytes);
    }

    /// At least as much stays spare as is kept, so trims never get over half of the room that quotas leave.
    pub(super) fn has_budget_for(&self, bytes: u64) -> bool {
        let budget = self.cx.limits.keep_trimmed_bytes.min(self.erasures.spare_bytes.unwrap_or(u64::MAX));
        self.erasures.bytes.saturating_add(bytes) <= budget
    }

    /// What was dropped until then may go. One wrong clock must not hasten that.
    pub(super) fn erasable_until_s(&self) -> Option<u64> {
        if self.cx.limits.keep_trimmed_s == 0 {
            return Some(u64::MAX);
        }
        let unix_s = self.cx.calendar.agreed_unix_s()?;
        let until_s = unix_s.saturating_sub(self.cx.limits.keep_trimmed_s);
        // A restore has lost the objections that came after the backups, so the time for them begins again.
        let is_held = self.epochs.last_unsure_s(unix_s).is_some_and(|at| (until_s..=unix_s).contains(&at));
        Some(if is_held { 0 } else { until_s })
    }

    pub(in crate::owner) fn tend_erasures(&mut self, fetching: &mut Fetching) {
        let Some(until_s) = self.erasable_until_s().map(|until_s| until_s.min(u64::MAX - 1)) else { return };
        if self.erasures.first_s > until_s {
            return;
        }
        let (first_s, mut gate) = (self.erasures.first_s, std::mem::take(&mut self.erasures.gate));
        let rehearse = move |store: &mut Rehearsal| {
            due(store, first_s, until_s)
                .0
                .iter()
                .for_each(|entry| _ = rehearsals::retention(store, entry.board))
        };
        let fetched_until_s = gate.pass(self, fetching, until_s, |_| vec![Read::rehearsed(rehearse)]);
        self.erasures.gate = gate;
        let Some(fetched_until_s) = fetched_until_s else { return };
        let (due, next_s) = due(&self.store, first_s, until_s.min(fetched_until_s));
        self.erasures.first_s = next_s;
        for Entry { since_s, board, .. } in due {
            self.withdraw_erasure(board, since_s);
            self.erase_due(board);
        }
    }

    pub(super) fn queue_erasure(&mut self, board: BoardId, since_s: u64, bytes: u64) {
        self.withdraw_erasure(board, since_s);
        Table::Erasures.put(&mut self.store, &id(board, since_s), &Entry { since_s, board, bytes });
        self.erasures.first_s = self.erasures.first_s.min(since_s);
        self.set_retained_bytes(self.erasures.bytes + bytes);
    }

    pub(super) fn withdraw_erasure(&mut self, board: BoardId, since_s: u64) {
        if let Some(Entry { bytes, .. }) = Table::Erasures.get(&self.store, &id(board, since_s)) {
            Table::Erasures.delete(&mut self.store, &id(board, since_s));
            self.set_retained_bytes(self.erasures.bytes - bytes);
        }
    }

    fn set_retained_bytes(&mut self, bytes: u64) {
        match std::mem::replace(&mut self.erasures.bytes, bytes) {
            before if before == bytes => {}
            _ if bytes == 0 => Table::Erasures.delete(&mut self.store, TOTAL),
            _ => Table::Erasures.put(&mut self.store, TOTAL, &bytes),
        }
    }
}

/// Also returns the date of the next entry.
fn due(store: &impl Store, first_s: u64, until_s: u64) -> (Vec<Entry>, u64) {
    let rows = Table::Erasures.scan_from(store, &first_s.to_be_bytes(), BOARDS_PER_TICK + 1);
    let mut entries = rows.iter().map(|(_, row)| parse::<Entry>(row)).peekable();
    let due = std::iter::from_fn(|| entries.next_if(|entry| entry.since_s <= until_s));
    (due.take(BOARDS_PER_TICK).collect(), entries.next().map_or(u64::MAX, |entry| entry.since_s))
}

pub fn id(board: BoardId, since_s: u64) -> Vec<u8> {
    [&since_s.to_be_bytes()[..], &Topic::Board(board).key()].concat()
}
