//! Sizes that every implementation agrees on.

use crate::StreamId;

/// Ends of different versions cannot talk. The protocol grows by [features](crate::release) instead.
pub const PROTOCOL_VERSION: u16 = 6;

/// One encoded record. Larger edits travel as fragments, and attachments as chunks of a blob.
pub const MAX_RECORD_BYTES: usize = 64 * 1024;
/// The most content in one of those, which leaves room for the header, tag and signature.
pub const FRAGMENT_BYTES: usize = 48 * 1024;
/// One frame on any link. The largest is a commit that adds a whole group at once.
pub const MAX_FRAME_BYTES: usize = 8 * 1024 * 1024;
/// A message to or from a device, which leaves room in a frame for what a gateway puts around it.
pub const MAX_MESSAGE_BYTES: usize = MAX_FRAME_BYTES - 1024;
/// An epoch with its whole Welcome, which leaves room in a frame for promises or a certificate.
pub const MAX_VALUE_BYTES: usize = MAX_FRAME_BYTES - 64 * 1024;
/// Records under one receipt.
pub const MAX_BATCH_RECORDS: usize = 1024;
/// Chunks that a device may ask about at once.
pub const MAX_RECALLED_RECORDS: usize = 64;
/// Blobs that a snapshot frees, which keeps its notice well within one record.
pub const MAX_RELEASES: usize = 1024;
/// Records that a snapshot carries without their blobs, for the same reason.
pub const MAX_AWAITED: usize = 512;
/// Boards of a group, besides its first and its index.
pub const MAX_BOARDS: u64 = 10_000;
/// Groups in one question for news.
pub const MAX_NEWS_GROUPS: usize = 1024;
/// Epochs that a device may carry to a relay at once.
pub const MAX_CARRIED_EPOCHS: u64 = 256;
/// One page of backfill, unless a single record is larger.
pub const MAX_PAGE_BYTES: u32 = 256 * 1024;
/// One page of chunks or fragments. Its few large records cost a reader little time, and each page costs it a round trip.
pub const MAX_BULK_PAGE_BYTES: u32 = 1024 * 1024;
/// Begins the stream id of a snapshot's chunks, which relays take even from a group that is over its quota.
pub const SNAPSHOT_MARK: &[u8] = b"sn";
/// The whole stream id of a snapshot's chunks since release 0.5. An attachment's may begin with the mark by chance,
/// so only this lets relays free a blob that no notice names.
pub const SNAPSHOT_STREAM: StreamId = StreamId(*b"snapshot");
/// Begins the stream id of the chunks in which releases up to 0.5 sent a large edit.
pub const EDIT_MARK: &[u8] = b"ed";
/// Devices in a credential. It may have as many links again for link codes and replaced recovery keys.
pub const MAX_CREDENTIAL_LINKS: usize = 16;

/// Relays that must have synced an edit before it counts as saved.
pub const SAVED_RELAYS: usize = 2;
/// Of this many relays, one has signed for any edit that is saved.
pub const WITH_ONE_SIGNER: usize = crate::ids::RELAYS - SAVED_RELAYS + 1;
/// Relays that must have synced an edit before its author forgets it.
pub const SETTLED_RELAYS: usize = 3;

/// On a connection that loses packets, a write that nothing follows for so long gets a *chaser*: an empty WebSocket
/// message. TCP resends a segment that a later one has overtaken after a round trip, and a lone one after 200 ms or more.
pub const CHASE_AFTER: std::time::Duration = std::time::Duration::from_millis(10);
/// Only the relay can see losses. After each chaser from it, a device chases up to this many writes.
pub const CHASED_BY_DEVICE: u8 = 8;
/// A [`FewerCursors`](crate::device::ToDevice::FewerCursors) holds for so long.
pub const FEWER_CURSORS_FOR: std::time::Duration = std::time::Duration::from_secs(5);
