//! Records that an origin has taken and not yet sent. Those of one topic become one entry.

use std::ops::Range;

use bytes::BytesMut;
use smallvec::SmallVec;
use tessellate_wire::limits::MAX_BATCH_RECORDS;
use tessellate_wire::log::{Head, Records};
use tessellate_wire::peer::BatchEntry;
use tessellate_wire::prefetch::{prefetch, prefetch_room};
use tessellate_wire::{Hash, NodeId, RelaySet};

const FULL_BYTES: usize = 384 * 1024;
const PARTS_AHEAD: usize = 4;

pub struct OpenBatch {
    pub peers: SmallVec<[NodeId; 4]>,
    /// Its records have been in a batch before.
    pub is_repeat: bool,
    pub number: u32,
    /// The places of the entries that have gone ahead, and to which relays. No further records join those.
    pub forwarded: Vec<(u16, RelaySet)>,
    /// The relays with viewers of records that have not gone ahead.
    pub awaited_at: RelaySet,
    /// Without their records, and each with its log's head after it.
    entries: Vec<(BatchEntry, Head)>,
    leaves: Vec<Leaf>,
    /// In the order of their coming.
    records: Vec<u8>,
    parts: Vec<Part>,
}

/// The records that came together.
struct Part {
    entry: usize,
    bytes: Range<usize>,
    leaves: Range<usize>,
}

#[derive(Clone, Copy, Default)]
pub struct Size {
    leaves: usize,
    /// About what the batch takes encoded.
    pub bytes: usize,
}

#[derive(Clone, Copy)]
pub struct Leaf {
    pub digest: Hash,
    /// That submitted the record.
    pub session: Option<u64>,
    pub is_excepted: bool,
    pub is_stale: bool,
    pub awaits_settling: bool,
}

impl OpenBatch {
    pub fn new(peers: SmallVec<[NodeId; 4]>, number: u32, expected: Size, is_repeat: bool) -> OpenBatch {
        OpenBatch {
            is_repeat,
            peers,
            number,
            forwarded: Vec::new(),
            awaited_at: RelaySet::default(),
            entries: Vec::with_capacity(expected.leaves),
            leaves: Vec::with_capacity(expected.leaves),
            records: Vec::with_capacity(expected.bytes),
            parts: Vec::with_capacity(expected.leaves),
        }
    }

    pub fn has_room(&self, leaves: usize) -> bool {
        self.leaves.len() + leaves <= MAX_BATCH_RECORDS && self.records.len() < FULL_BYTES
    }

    pub fn record_count(&self) -> usize {
        self.leaves.len()
    }

    pub fn size(&self) -> Size {
        Size { leaves: self.leaves.len(), bytes: self.records.len() + 100 * self.entries.len() + 256 }
    }

    /// The entry's records come apart, since they are copied. `end` is the log's head after them.
    /// They join the entry at index `likely` if they continue it. Returns the index of their entry.
    pub fn push(
        &mut self,
        entry: BatchEntry,
        records: &Records,
        end: Head,
        leaves: impl Iterator<Item = Leaf>,
        likely: usize,
    ) -> usize {
        let is_continued = |(earlier, earlier_end): &&mut (BatchEntry, Head)| {
            *earlier_end == entry.run.after
                && (earlier.topic, earlier.run.log) == (entry.topic, entry.run.log)
                && self.forwarded.binary_search_by_key(&likely, |(place, _)| (*place).into()).is_err()
        };
        let index = match self.entries.get_mut(likely).filter(is_continued) {
            Some((earlier, earlier_end)) => {
                (*earlier_end, earlier.builds_on, earlier.revoked) = (end, entry.builds_on, entry.revoked);
                likely
            }
            None => {
                self.entries.push((entry, end));
                self.entries.len() - 1
            }
        };
        let (first_byte, first_leaf) = (self.records.len(), self.leaves.len());
        self.records.extend_from_slice(&records.0);
        prefetch_room(self.records.spare_capacity_mut(), records.0.len());
        self.leaves.extend(leaves);
        let (bytes, leaves) = (first_byte..self.records.len(), first_leaf..self.leaves.len());
        self.parts.push(Part { entry: index, bytes, leaves });
        index
    }

    /// The entries, and the leaves of their records in the same order.
    pub fn close(mut self) -> (Vec<BatchEntry>, Vec<Leaf>) {
        self.parts.sort_unstable_by_key(|part| (part.entry, part.bytes.start, part.leaves.start));
        let (mut records, mut leaves) = (BytesMut::with_capacity(self.records.len()), Vec::new());
        leaves.reserve(self.leaves.len());
        let mut closed = Vec::with_capacity(self.entries.len());
        let mut ahead = self.parts.iter().skip(PARTS_AHEAD);
        let parts = self.parts.chunk_by(|a, b| a.entry == b.entry);
        let entries = self.entries.into_iter().zip(parts).map(|((mut entry, _), parts)| {
            for part in parts {
                ahead.next().inspect(|part| prefetch(&self.records[part.bytes.clone()]));
                records.extend_from_slice(&self.records[part.bytes.clone()]);
                prefetch_room(records.spare_capacity_mut(), part.bytes.len());
                leaves.extend(&self.leaves[part.leaves.clone()]);
            }
            entry.run.records = Records(records.split().freeze());
            entry
        });
        closed.extend(entries);
        (closed, leaves)
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::log::{LogId, Run};
    use tessellate_wire::{GroupId, RelayId, Topic};

    use super::*;

    #[test]
    fn records_join_only_an_entry_that_they_continue_whatever_the_guess() {
        let head = |position| Head { position, hash: Hash::ZERO };
        let mut batch = OpenBatch::new(SmallVec::new(), 0, Size::default(), false);
        let mut push = |group: u8, position: u64, likely| {
            let log = LogId { relay: RelayId::ALL[0], run: 1 };
            let run = Run { log, after: head(position), records: Records::default() };
            let topic = Topic::of_group(GroupId([group; 32]));
            let entry = BatchEntry { topic, run, builds_on: SmallVec::new(), revoked: Default::default() };
            let leaf = Leaf {
                digest: Hash::ZERO,
                session: None,
                is_excepted: false,
                is_stale: false,
                awaits_settling: false,
            };
            batch.push(
                entry,
                &Records::one(&[group, position as u8]),
                head(position + 1),
                [leaf].into_iter(),
                likely,
            )
        };
        assert_eq!([push(1, 0, 7), push(2, 1, 0), push(1, 1, 0), push(1, 5, 0)], [0, 1, 0, 2]);
        let records: Vec<Records> = batch.close().0.into_iter().map(|entry| entry.run.records).collect();
        assert_eq!(
            records,
            [[[1, 0], [1, 1]].iter().collect(), Records::one(&[2, 1]), Records::one(&[1, 5])]
        );
    }
}
