//! What a device is told when it starts.

use std::sync::Arc;
use std::time::Duration;

use tessellate_wire::admission::AdmissionToken;
use tessellate_wire::{Charter, Features, Federation, RelayId, Release};

use crate::membership::Settings;

#[derive(Debug, Clone)]
pub struct Config {
    pub federation: Arc<Federation>,
    /// The signed form of `federation`. With it, the device follows new keys and nodes, and remembers them.
    pub charter: Option<Arc<Charter>>,
    /// [`Release::own`], except in a simulation.
    pub release: Release,
    pub token: Option<AdmissionToken>,
    /// Tried first. Without one, the device uses whichever relay answers first.
    pub preferred_relay: Option<RelayId>,
    /// Whether to ask for an [`Event::Changed`](crate::Event::Changed) on boards that are not open.
    pub watch_closed_boards: bool,
    /// Whether edits that piled up, in a burst or while offline or throttled, may share a record.
    pub merge_backlog: bool,
    /// How long the later edits of a drag wait to share a record. Longer costs relays less; see `journal/gestures.md`.
    pub gesture_span: Duration,
    /// For large edits and snapshots, from 0, which compresses nothing, to 9. See `journal/compression.md`.
    pub compression_level: u8,
    /// Whether to take and check snapshots.
    pub takes_snapshots: bool,
    /// Whether this device's edits lead to automatic versions.
    pub makes_versions: bool,
    /// Writers must agree on it. Only the simulator changes it.
    #[doc(hidden)]
    pub retire_after_logs: usize,
    /// The least time from a deletion to the snapshot that keeps the deleted content from newcomers. A large board waits
    /// longer, and one that is being shared does not wait.
    pub renews_after: Duration,
    /// How often to ask other relays whether the own one is hiding something about a quiet topic.
    pub idle_check_every: Duration,
    /// The size of a first page of backfill. Later ones grow as far as the link allows.
    pub page_bytes: u32,
    /// The room that attachments may take in the store. Past it, those that were read longest ago are dropped and
    /// downloaded again when needed. One that relays may lack is never dropped, and does not count.
    pub attachment_cache_bytes: u64,
    pub membership: Settings,
    /// Fresh for every start.
    pub seed: [u8; 32],
}

impl Config {
    /// Just over two frames at 60 Hz, so that a record has three.
    pub const GESTURE_SPAN: Duration = Duration::from_millis(36);

    /// Those that the federation has turned on, and this device does not have.
    pub(crate) fn lacking_features(&self) -> Features {
        self.federation.features.without(self.release.features)
    }

    pub fn new(federation: Arc<Federation>, seed: [u8; 32]) -> Config {
        Config {
            federation,
            charter: None,
            release: Release::own(),
            token: None,
            preferred_relay: None,
            watch_closed_boards: true,
            merge_backlog: true,
            gesture_span: Config::GESTURE_SPAN,
            compression_level: 2,
            takes_snapshots: true,
            makes_versions: true,
            retire_after_logs: tessellate_wire::retired::MAX_NAMED_LOGS,
            renews_after: Duration::from_secs(600),
            idle_check_every: Duration::from_secs(600),
            page_bytes: 64 * 1024,
            attachment_cache_bytes: 256 << 20,
            membership: Settings::default(),
            seed,
        }
    }
}
