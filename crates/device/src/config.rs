//! What a device is told when it starts.

use std::sync::Arc;

use tessellate_wire::identity::AdmissionToken;
use tessellate_wire::{Federation, RelayId};

use crate::membership::Settings;

#[derive(Debug, Clone)]
pub struct Config {
    /// The device keeps any newer one that it has learned since.
    pub federation: Arc<Federation>,
    pub token: Option<AdmissionToken>,
    /// Tried first. Without one, the device uses whichever relay answers first.
    pub preferred_relay: Option<RelayId>,
    /// Whether to ask for an [`Event::Changed`](crate::Event::Changed) on boards that are not open.
    pub watch_closed_boards: bool,
    /// Whether edits that piled up while offline or throttled may share a record.
    pub merge_backlog: bool,
    /// A board gets a new snapshot after at least this many records. `None` never makes or confirms one.
    pub snapshot_after_records: Option<u64>,
    /// The size of a page of backfill.
    pub page_bytes: u32,
    pub membership: Settings,
    /// Fresh for every start.
    pub seed: [u8; 32],
}

impl Config {
    pub fn new(federation: Arc<Federation>, seed: [u8; 32]) -> Config {
        Config {
            federation,
            token: None,
            preferred_relay: None,
            watch_closed_boards: true,
            merge_backlog: true,
            snapshot_after_records: Some(4096),
            page_bytes: tessellate_wire::limits::MAX_PAGE_BYTES,
            membership: Settings::default(),
            seed,
        }
    }
}
