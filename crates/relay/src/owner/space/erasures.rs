//! The boards that have something [retained](super::retention), in the order in which it is erased, and the node's
//! budget for all that. The queue is on the disk, since most boards that were used yesterday are in it.

use serde::{Deserialize, Serialize};
use tessellate_storage::Store;
use tessellate_wire::{BoardId, Time, Topic};

use super::retention::PERIODS;
use crate::owner::rows::{Table, parse};
use crate::owner::shared::Shared;
use crate::owner::timers::SPACE_RETURNS_WITHIN;

const BOARDS_PER_TICK: usize = 64;
/// The id of the row with all entries' bytes. It sorts before them.
const TOTAL: &[u8] = &[];

#[derive(Default)]
pub struct Erasures {
    pub bytes: u64,
    /// No entry is from before this.
    first_s: u64,
    /// See [`crate::Node::set_disk_shortfall`].
    shortfall_bytes: u64,
    early: EarlyRound,
}

/// One pass over the queue, which erases as much as the disk was short of when it began.
#[derive(Default)]
struct EarlyRound {
    owed_bytes: u64,
    /// The id from which it goes on.
    from: Vec<u8>,
    next_at: Time,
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
    pub fn set_disk_shortfall(&mut self, bytes: u64) {
        self.erasures.shortfall_bytes = bytes;
    }

    pub(super) fn has_budget_for(&self, bytes: u64) -> bool {
        self.erasures.shortfall_bytes == 0
            && self.erasures.bytes.saturating_add(bytes) <= self.cx.limits.keep_trimmed_bytes
    }

    /// What was dropped until then may go. One wrong clock must not hasten that.
    pub(super) fn erasable_until_s(&self) -> Option<u64> {
        match self.cx.limits.keep_trimmed_s {
            0 => Some(u64::MAX),
            keep_s => Some(self.cx.calendar.agreed_unix_s()?.saturating_sub(keep_s)),
        }
    }

    pub(in crate::owner) fn tend_erasures(&mut self) {
        let Some(until_s) = self.erasable_until_s().map(|until_s| until_s.min(u64::MAX - 1)) else { return };
        self.erase_early(until_s);
        if self.erasures.first_s > until_s {
            return;
        }
        let rows =
            Table::Erasures.scan_from(&self.store, &self.erasures.first_s.to_be_bytes(), BOARDS_PER_TICK + 1);
        let mut entries = rows.iter().map(|(_, row)| parse::<Entry>(row)).peekable();
        let due: Vec<Entry> = std::iter::from_fn(|| entries.next_if(|entry| entry.since_s <= until_s))
            .take(BOARDS_PER_TICK)
            .collect();
        self.erasures.first_s = entries.next().map_or(u64::MAX, |entry| entry.since_s);
        for Entry { since_s, board, .. } in due {
            self.withdraw_erasure(board, since_s);
            self.erase_due(board);
        }
    }

    /// Oldest first. It spares the last period's trims, so that members have time to object, and those that an
    /// unanswered objection needs.
    fn erase_early(&mut self, due_until_s: u64) {
        let (now, keep_s) = (self.cx.now(), self.cx.limits.keep_trimmed_s);
        let Erasures { shortfall_bytes, early, first_s, .. } = &mut self.erasures;
        early.owed_bytes = early.owed_bytes.min(*shortfall_bytes);
        if early.owed_bytes == 0 && *shortfall_bytes > 0 && now >= early.next_at {
            (early.owed_bytes, early.from) = (*shortfall_bytes, first_s.to_be_bytes().into());
        }
        let until_s = due_until_s.saturating_add(keep_s - keep_s / PERIODS);
        for _ in 0..BOARDS_PER_TICK {
            let early = &mut self.erasures.early;
            if early.owed_bytes == 0 {
                return;
            }
            early.next_at = now + SPACE_RETURNS_WITHIN;
            let next = Table::Erasures.scan_from(&self.store, &early.from, 1).pop();
            let next = next.map(|(_, row)| parse::<Entry>(&row)).filter(|entry| entry.since_s <= until_s);
            let Some(Entry { since_s, board, .. }) = next else { return early.owed_bytes = 0 };
            early.from = [id(board, since_s), vec![0]].concat();
            if !self.is_objected_to(board) {
                self.withdraw_erasure(board, since_s);
                let erased = self.erase_until(board, Some(since_s));
                self.erasures.early.owed_bytes = self.erasures.early.owed_bytes.saturating_sub(erased);
            }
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

fn id(board: BoardId, since_s: u64) -> Vec<u8> {
    [&since_s.to_be_bytes()[..], &Topic::Board(board).key()].concat()
}
