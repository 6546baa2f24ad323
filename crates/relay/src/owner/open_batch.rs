//! Records that an origin has taken and not yet sent. Those of one topic become one entry.

use smallvec::SmallVec;
use tessellate_wire::limits::MAX_BATCH_RECORDS;
use tessellate_wire::log::{Head, Records};
use tessellate_wire::peer::BatchEntry;
use tessellate_wire::{Hash, Map, NodeId, Topic};

const FULL_BYTES: usize = 384 * 1024;

pub struct OpenBatch {
    pub peers: SmallVec<[NodeId; 4]>,
    entries: Vec<OpenEntry>,
    newest_entry: Map<Topic, usize>,
    /// Each with its entry.
    leaves: Vec<(usize, Leaf)>,
    bytes: usize,
}

struct OpenEntry {
    entry: BatchEntry,
    end: Head,
    later: Vec<Records>,
}

#[derive(Clone, Copy)]
pub struct Leaf {
    pub digest: Hash,
    /// That submitted the record.
    pub session: Option<u64>,
    pub is_excepted: bool,
    pub is_stale: bool,
}

impl OpenBatch {
    pub fn new(peers: SmallVec<[NodeId; 4]>, expected_leaves: usize) -> OpenBatch {
        OpenBatch {
            peers,
            entries: Vec::with_capacity(expected_leaves),
            newest_entry: Map::with_capacity_and_hasher(expected_leaves, Default::default()),
            leaves: Vec::with_capacity(expected_leaves),
            bytes: 0,
        }
    }

    pub fn has_room(&self, leaves: usize) -> bool {
        self.leaves.len() + leaves <= MAX_BATCH_RECORDS && self.bytes < FULL_BYTES
    }

    /// About what it takes encoded.
    pub fn size(&self) -> usize {
        self.bytes + 100 * self.entries.len() + 256
    }

    /// `end` is the log's head after the entry.
    pub fn push(&mut self, entry: BatchEntry, end: Head, leaves: impl Iterator<Item = Leaf>) {
        self.bytes += entry.run.records.0.len();
        let index = self.newest_entry.entry(entry.topic).or_insert(usize::MAX);
        match self.entries.get_mut(*index).filter(|earlier| earlier.end == entry.run.after) {
            Some(earlier) => {
                earlier.later.push(entry.run.records);
                (earlier.end, earlier.entry.builds_on) = (end, entry.builds_on);
                earlier.entry.revoked = entry.revoked;
            }
            None => {
                *index = self.entries.len();
                self.entries.push(OpenEntry { entry, end, later: Vec::new() });
            }
        }
        self.leaves.extend(leaves.map(|leaf| (*index, leaf)));
    }

    /// The entries, and the leaves of their records in the same order.
    pub fn close(mut self) -> (Vec<BatchEntry>, Vec<Leaf>) {
        self.leaves.sort_by_cached_key(|(entry, _)| *entry);
        let entries = self.entries.into_iter().map(|OpenEntry { mut entry, later, .. }| {
            if !later.is_empty() {
                let parts = std::iter::once(&entry.run.records).chain(&later).map(|records| &records.0[..]);
                entry.run.records = Records(parts.collect::<Vec<_>>().concat().into());
            }
            entry
        });
        (entries.collect(), self.leaves.into_iter().map(|(_, leaf)| leaf).collect())
    }
}
