//! What relays are told of the removed attachments that a board's versions hold, so that they can refuse newcomers those.

use serde::{Deserialize, Serialize};

use crate::{BlobId, StreamId};

/// In one notice or disclosure, which keeps it within one record.
pub const MAX_HOLDS: usize = 1024;
/// Of the records beside a snapshot's chunks that list the holds for which its notice has no room.
pub const HOLDS_STREAM: StreamId = StreamId(*b"holds\0\0\0");
/// In a notice and those records together.
pub const MAX_BOARD_HOLDS: usize = 32 * MAX_HOLDS;

/// "Users who have joined after `epoch` may not read this attachment." Of two holds on one attachment, the greater counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hold {
    /// The start of its id.
    pub prefix: [u8; 6],
    /// Orders its removals, since a restore can undo one.
    pub removal: u64,
    pub epoch: u64,
}

impl Hold {
    pub fn prefix_of(blob: BlobId) -> [u8; 6] {
        *blob.bytes().first_chunk().expect("ids are longer")
    }
}
