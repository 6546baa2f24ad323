//! Copying another node's pledges, so that they outlast a move, and any number of disks that are lost in turn.
//!
//! Their signatures are checked when they are published, so a liar's cost only space, until the next review.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_storage::Store;
use tessellate_wire::limits::MAX_BATCH_RECORDS;
use tessellate_wire::receipt::{Pledge, Receipt};
use tessellate_wire::repair::NotePlace;
use tessellate_wire::{BoardId, Hash, Set, Shards, decode, encode};

use super::publishing::pledges_of;
use super::review::pledge_rows;
use super::{BatchRow, Pledges, number_of, row_id};
use crate::owner::Shared;
use crate::rows::{Table, parse};

/// A batch that has more is copied in parts.
const MAX_RECEIPTS: usize = 8;
/// A row may be large, and a scan reads it.
const ROWS_PER_SCAN: usize = 1 + MAX_RECEIPTS;
const ROWS_PER_STEP: usize = 4096;
const MAX_KNOWN: usize = 1 << 22;

#[derive(Serialize, Deserialize)]
pub struct Pledged {
    /// An encoded [`BatchRow`].
    batch: Bytes,
    receipts: Vec<Receipt>,
}

/// The pledges that are here already, so that restarts during an outage do not multiply them.
pub struct Known {
    fingerprints: Set<u128>,
    unread: Range<u64>,
}

/// Reads one batch from the row on, and moves the place past it. Returns `None` at the end, and otherwise the bytes
/// read and the batch, if it concerns the shards.
pub fn read_next(
    shared: &Shared<impl Store>,
    shards: &Shards,
    numbers: &mut Range<u64>,
    row: &mut u16,
) -> Option<(usize, Option<Pledged>)> {
    let (key, batch) = (!numbers.is_empty()).then(|| pledge_rows(shared, numbers.clone(), 1).pop())??;
    let number = number_of(&key);
    let first = if number == numbers.start { (*row).max(1) } else { 1 };
    let [start, end] = [row_id(number, first), row_id(number + 1, 0)].map(|id| Table::Pledges.key(&id));
    let mut rows = shared.store.scan(&start[..]..&end[..], ROWS_PER_SCAN);
    let has_more = rows.len() > MAX_RECEIPTS;
    rows.truncate(MAX_RECEIPTS);
    (numbers.start, *row) = if has_more { (number, first + MAX_RECEIPTS as u16) } else { (number + 1, 0) };

    let bytes = batch.len() + rows.iter().map(|(_, row)| row.len()).sum::<usize>();
    let is_wanted = key[1..] == row_id(number, 0)
        && parse::<BatchRow>(&batch).edits.iter().any(|it| shards.contains(&it.board.shard().0));
    let receipts = rows.iter().map(|(_, row)| parse(row)).collect();
    Some((bytes, is_wanted.then_some(Pledged { batch, receipts })))
}

impl Pledges {
    /// Those that come later are of batches that the asker gets by itself.
    pub fn limit(&self, place: &mut NotePlace) {
        if let NotePlace::Pledges { numbers, .. } = place {
            numbers.end = numbers.end.min(self.next_number);
        }
    }

    /// Takes a step towards that.
    pub fn is_ready_to_copy(&mut self, shared: &Shared<impl Store>) -> bool {
        let known =
            self.known.get_or_insert(Known { fingerprints: Set::default(), unread: 0..self.next_number });
        if !known.unread.is_empty() {
            let rows = pledge_rows(shared, known.unread.clone(), ROWS_PER_STEP);
            known.unread.start = rows.get(ROWS_PER_STEP - 1).map_or(u64::MAX, |(key, _)| number_of(key) + 1);
            for rows in rows.chunk_by(|(a, _), (b, _)| number_of(a) == number_of(b)) {
                let batch = Hash::of_parts(&[&rows[0].1]);
                rows[1..].iter().for_each(|(_, receipt)| _ = known.insert(&batch, receipt));
            }
        }
        known.unread.is_empty()
    }

    pub fn end_copying(&mut self) {
        self.known = None;
    }

    /// Stores the batch for a review. Returns the pledges to append to their boards now.
    pub fn copy(&mut self, shared: &mut Shared<impl Store>, pledged: Pledged) -> Vec<(BoardId, Pledge)> {
        let Pledged { batch: encoded, mut receipts } = pledged;
        let batch = decode(&encoded).ok().filter(is_well_formed);
        let (Some(batch), Some(known)) = (batch, &mut self.known) else { return Vec::new() };
        let (hash, root) = (Hash::of_parts(&[&encoded]), batch.taken.statement.root);
        receipts.truncate(MAX_RECEIPTS);
        receipts.retain(|receipt| {
            let except = &receipt.statement.except;
            except.len() < batch.digests.len() && known.insert(&hash, &encode(receipt))
        });
        if receipts.is_empty() {
            return Vec::new();
        }
        let number = self.take_number(&mut shared.store);
        Table::Pledges.put(&mut shared.store, &row_id(number, 0), &batch);
        for (row, receipt) in (1..).zip(&receipts) {
            Table::Pledges.put(&mut shared.store, &row_id(number, row), receipt);
        }
        self.closed.insert(number);
        self.opened.push_back((shared.cx.now(), root, number));
        pledges_of(shared, batch, &receipts)
    }
}

impl Known {
    /// Returns whether it is new.
    fn insert(&mut self, batch: &Hash, receipt: &[u8]) -> bool {
        let hash = Hash::of_parts(&[&batch.0, receipt]);
        let fingerprint = u128::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer"));
        match self.fingerprints.len() < MAX_KNOWN {
            true => self.fingerprints.insert(fingerprint),
            false => !self.fingerprints.contains(&fingerprint),
        }
    }
}

fn is_well_formed(BatchRow { taken, digests, edits }: &BatchRow) -> bool {
    let ascend =
        |end: u16, leaves: &Range<u16>| (end <= leaves.start && !leaves.is_empty()).then_some(leaves.end);
    let end = edits.iter().map(|edits| &edits.leaves).try_fold(0, ascend);
    digests.len() <= MAX_BATCH_RECORDS
        && taken.statement.except.len() <= digests.len()
        && end.is_some_and(|end| usize::from(end) <= digests.len())
}
