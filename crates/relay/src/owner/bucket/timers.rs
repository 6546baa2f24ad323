//! Every wait that concerns the bucket, and what happens when it ends.

use std::time::Duration;

/// A blob has not grown: it goes to the bucket. Its objects are then full, and its author has had its receipts.
pub const QUIET: Duration = Duration::from_secs(5);
/// What has failed, or could not start, is tried again.
pub const RETRY: Duration = Duration::from_secs(1);
/// An upload takes this long: fewer run at once, or on a narrow link they would all run out of time together.
pub const SLOW_PUT: Duration = Duration::from_secs(10);
/// The bucket has not supplied what a device waits for: peers are asked as well.
pub const SLOW_GET: Duration = Duration::from_millis(700);
/// A peer's pull is answered without the blobs that have yet to come, and a device is told to ask again.
pub const READER_WAITS: Duration = Duration::from_secs(1);
/// A peer has not answered for an object: the next is asked.
pub const PEER_SUPPLIES_WITHIN: Duration = Duration::from_secs(3);
/// No peer had a lost object: they are all asked again.
pub const SEARCH_AGAIN: Duration = Duration::from_secs(10);
/// After a new map, no keeper has offered a shard: its blobs are copied from other relays.
pub const KEEPER_CALLS_WITHIN: Duration = Duration::from_secs(10);
/// The bucket's objects are compared with the rows again, at the earliest and at the latest.
pub const SHORTEST_REST: Duration = Duration::from_secs(300);
pub const LONGEST_REST: Duration = Duration::from_secs(6 * 3600);
/// In between, one object is read. If it is lost, they are compared at once.
pub const SAMPLE_EVERY: Duration = Duration::from_secs(60);
/// An object that no row names may be deleted. A younger one may be from an owner that this node has not heard of.
pub const STRAY_AFTER: Duration = Duration::from_secs(3600);
