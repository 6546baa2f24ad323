//! What a device asks of its driver, and how well it is connected.

use tessellate_wire::turning_away::Need;
use tessellate_wire::{NodeId, RelaySet};

/// Never reused while the device runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Work for the driver, to be done in order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Output {
    /// Dial the node. The relay speaks first, so only frames and failure are reported back.
    /// Several attempts may run at once.
    Connect { connection: ConnectionId, node: NodeId, need: Need },
    /// One WebSocket message.
    Send { connection: ConnectionId, frame: Vec<u8> },
    /// Drop the connection or the attempt.
    Close { connection: ConnectionId },
    /// Make every batch written so far durable, then call
    /// `Device::handle_synced`. At most one is outstanding.
    Sync,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Connectivity {
    Offline,
    /// `reachable` are the relays that the node hears from, its own included.
    Online {
        node: NodeId,
        reachable: RelaySet,
    },
    /// No relay that the device can reach has a majority. Edits go on, in an epoch that may be old.
    CutOff {
        node: NodeId,
        reachable: RelaySet,
    },
}
