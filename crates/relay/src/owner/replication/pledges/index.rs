//! Finding one board's batches among the stored ones.
//!
//! The index is built when a removal or a trim calls for it, and a little at each tick while rows await a review.

use tessellate_storage::{Read, Store};
use tessellate_wire::{GroupId, Map, decode};

use super::review::{pledge_keys, pledge_rows};
use super::{BatchRow, Pledges, number_of, row_id};
use crate::owner::Shared;
use crate::owner::fetching::Fetching;

const ROWS_PER_STEP: usize = 4096;

#[derive(Default)]
pub struct PledgeIndex {
    numbers: Map<GroupId, Vec<u64>>,
    next_number: u64,
}

impl Pledges {
    pub(super) fn extend_index(&mut self, shared: &mut Shared<impl Store>, fetching: &mut Fetching) {
        let numbers = self.index.next_number..self.next_number;
        let reads = |_: &_| vec![Read::Rows { keys: pledge_keys(numbers.clone()), limit: ROWS_PER_STEP }];
        if !numbers.is_empty() && self.index_gate.pass(shared, fetching, (), reads).is_some() {
            self.index.extend_to(shared, self.next_number);
        }
    }

    /// Some of these batches may have no rows any more.
    pub(super) fn numbers_of(&mut self, shared: &Shared<impl Store>, group: GroupId) -> Vec<u64> {
        while self.index.extend_to(shared, self.next_number) {}
        self.index.numbers.get(&group).cloned().unwrap_or_default()
    }
}

impl PledgeIndex {
    /// Takes one step, and returns whether more are needed.
    pub(super) fn extend_to(&mut self, shared: &Shared<impl Store>, end: u64) -> bool {
        if self.next_number >= end {
            return false;
        }
        let rows = pledge_rows(shared, self.next_number..end, ROWS_PER_STEP);
        self.next_number = rows.get(ROWS_PER_STEP - 1).map_or(end, |(key, _)| number_of(key) + 1);
        for (key, row) in rows {
            let number = number_of(&key);
            if key[1..] == row_id(number, 0) {
                let batch: BatchRow = decode(&row).expect("the store returns rows as they were written");
                for edits in batch.edits {
                    let numbers = self.numbers.entry(edits.board.group).or_default();
                    numbers.extend(Some(number).filter(|number| numbers.last() != Some(number)));
                }
            }
        }
        self.next_number < end
    }
}
