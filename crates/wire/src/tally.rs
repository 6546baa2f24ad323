//! How many edits of each stream a snapshot has merged.
//!
//! It lies in the clear beside the snapshot's chunks, and the notice has its Merkle root. So a relay that has erased
//! the records can still prove to a removed writer that its edit counts. Relays have seen all of it in headers.

use serde::{Deserialize, Serialize};

use crate::log::Records;
use crate::merkle::{Proof, Tree};
use crate::record::{Endorsement, SnapshotNotice};
use crate::{BoardId, DeviceId, Federation, Hash, StreamId};

/// Of the records that hold a tally's parts.
pub const TALLY_STREAM: StreamId = StreamId(*b"tally\0\0\0");
pub const COUNTS_PER_RECORD: usize = 1024;
/// What a tree can hold. A board with more streams has only some of them in its tally.
pub const MAX_COUNTS: usize = u16::MAX as usize;

/// A hash of an author and a stream.
pub type Key = [u8; 16];

/// In the order of its keys.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Tally(pub Vec<(Key, u64)>);

/// Some counts of a confirmed snapshot's tally. It shows nothing else of the snapshot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tallied {
    pub counts: Vec<(Key, u64)>,
    pub proof: Proof,
    /// See [`SnapshotNotice::hash`].
    pub notice: Hash,
    pub endorsements: Records,
}

pub fn key_of(author: DeviceId, stream: StreamId) -> Key {
    *Hash::of("tessellate tallied stream", &(author, stream)).0.first_chunk().expect("32 bytes")
}

impl Tally {
    pub fn of(streams: &[((DeviceId, StreamId), u64)]) -> Tally {
        let mut counts: Vec<_> =
            streams.iter().map(|&((author, stream), count)| (key_of(author, stream), count)).collect();
        counts.sort_unstable();
        counts.truncate(MAX_COUNTS);
        Tally(counts)
    }

    pub fn tree(&self) -> Tree {
        Tree::new(self.0.iter().take(MAX_COUNTS).map(leaf).collect())
    }
}

impl Tallied {
    /// None unless two relays have signed that the snapshot is confirmed.
    pub fn proved(&self, board: BoardId, federation: &Federation) -> &[(Key, u64)] {
        let is_endorsed = |tally| {
            let snapshot = SnapshotNotice::digest_of(self.notice, tally);
            Endorsement { board, snapshot }.find_in(self.endorsements.iter(), federation).is_some()
        };
        let is_proved = self.counts.iter().map(leaf).eq(self.proof.leaves.iter().map(|(_, leaf)| *leaf))
            && self.proof.root().is_some_and(is_endorsed);
        if is_proved { &self.counts } else { &[] }
    }
}

fn leaf(count: &(Key, u64)) -> Hash {
    Hash::of("tessellate tallied count", count)
}
