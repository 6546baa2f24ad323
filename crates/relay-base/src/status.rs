//! What an operator can see of a node.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use tessellate_wire::{NodeId, Refusal, Release, Shards};

use crate::{Flows, Histogram};

/// Programs of other releases read it too, so a field keeps its name and its meaning, and may be missing.
#[derive(Debug, Clone, Default, serde::Serialize, serde::Deserialize)]
#[serde(default)]
pub struct Status {
    /// For all its shards, and on a disk that finishes its syncs.
    pub can_vote: bool,
    /// Has made up for whatever its own disk lost or turned away, as far as three other relays can.
    pub is_repaired: bool,
    /// Is repaired, and can serve all that each of its peers held when the two last came into touch.
    #[serde(default)]
    pub is_level: bool,
    /// The same, but for its bucket and for peers that are down.
    pub has_records_in_reach: bool,
    /// Given up, and kept until their new owners have them.
    #[serde(default)]
    #[serde(with = "tessellate_wire::shards::as_ranges")]
    pub kept_shards: Shards,
    /// Between any of this relay's nodes, by the operator's plan.
    #[serde(default)]
    pub shards_to_move: usize,
    pub sessions: usize,
    /// How many sessions are of each of the commonest releases.
    pub device_releases: Vec<(Release, usize)>,
    pub cached_topics: usize,
    /// Groups for which the acceptor has work in hand.
    pub busy_groups: usize,
    pub topics_to_repair: usize,
    pub records_taken: u64,
    /// Submitted again, and signed for where they lay.
    #[serde(default)]
    pub records_repeated: u64,
    pub records_copied: u64,
    pub records_repaired: u64,
    pub records_trimmed: u64,
    /// What trims have dropped and is still kept, outside quotas.
    #[serde(default)]
    pub retained_bytes: u64,
    pub epochs_dropped: u64,
    pub deliveries: u64,
    pub backfill_bytes: u64,
    pub refusals: u64,
    pub refusals_by_reason: BTreeMap<Cow<'static, str>, u64>,
    pub blocked_users: usize,
    /// Of a later release, and skipped or handed back.
    #[serde(default)]
    pub unknown_messages: u64,
    /// How long live work has lately waited, from its arrival at the machine until its answer left.
    pub wait: Duration,
    /// It is slow beside its peers, and sends devices to them.
    pub is_slow: bool,
    /// From peers, and too late for their batches to be taken.
    pub late_frames: u64,
    /// From sending a device's records to the peers until two relays had signed for them.
    #[serde(default)]
    pub time_to_save: Histogram,
    /// From first holding an intent until an epoch decided it.
    #[serde(default)]
    pub time_to_commit: Histogram,
    /// From handing a write to the store until the disk had synced it. One write at a time is timed.
    pub time_to_sync: Histogram,
    /// How long that write has been waiting, which shows a disk that never answers.
    pub sync_wait: Duration,
    /// That is too long for the node to count as a voter.
    pub is_disk_stuck: bool,
    /// Its last write, or the one under way, has taken a second or more.
    pub is_disk_slow: bool,
    /// Boards whose writers have been asked for a snapshot more than once.
    #[serde(default)]
    pub snapshots_overdue: usize,
    /// As queued for each session, and for each other node.
    #[serde(default)]
    pub to_devices: Flows,
    #[serde(default)]
    pub to_nodes: Flows,
    /// `None` if all blobs stay on the disk.
    pub bucket: Option<BucketStatus>,
    pub peers: Vec<PeerStatus>,
}

impl Status {
    pub fn count_refusal(&mut self, refusal: &Refusal) {
        self.refusals += 1;
        *self.refusals_by_reason.entry(Cow::Borrowed(refusal.into())).or_default() += 1;
    }
}

#[derive(Debug, Clone, Default, serde::Serialize, serde::Deserialize)]
#[serde(default)]
pub struct BucketStatus {
    /// The last call of some kind has failed.
    pub is_failing: bool,
    /// What is erased stays in it. The driver finds that out.
    pub keeps_versions: bool,
    /// It has yet to be compared with the disk since the node's last start, repair or gain.
    pub is_unchecked: bool,
    /// Absent, damaged or unreadable, and not yet written again.
    pub missing_objects: usize,
    /// Of those, the ones that could not be had at the last attempt.
    pub unobtainable_objects: usize,
    pub failures: u64,
    /// The node would not start without the bucket.
    pub has_objects: bool,
    /// To be uploaded, repaired or deleted.
    pub waiting_blobs: usize,
    pub uploaded_bytes: u64,
    /// From the bucket, or from peers in its place.
    pub downloaded_bytes: u64,
    /// Reads that found an object absent or damaged.
    pub lost_objects: u64,
    pub repaired_objects: u64,
    /// How often all objects have been compared with the disk.
    pub inventories: u64,
}

#[derive(Debug, Clone, serde::Serialize, serde::Deserialize)]
pub struct PeerStatus {
    pub node: NodeId,
    pub is_up: bool,
    pub can_vote: bool,
    pub is_repaired: bool,
    #[serde(default)]
    pub is_level: bool,
    /// It cannot serve some blobs, and will not until a bucket is mended.
    #[serde(default)]
    pub lacks_blobs: bool,
    pub release: Option<Release>,
    pub round_trip: Option<Duration>,
    /// How long ago this node last had everything that the peer held.
    pub lag: Option<Duration>,
}
