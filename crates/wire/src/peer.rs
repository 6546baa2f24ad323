//! Messages between nodes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::epoch::EpochPeerMessage;
use crate::log::{Heads, LogId, Run};
use crate::receipt::{Receipt, Witness};
use crate::{GroupId, Topic};

/// How a frame travels between two nodes. Any frame may be lost when a connection breaks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Consensus and heartbeats. Unordered, and ahead of everything else.
    Control,
    /// Batches and receipts. Unordered, so that one lost packet delays no other frame.
    Live,
    /// Between a gateway and an owner. In order.
    Sessions,
    /// Repair. Unordered, and gets what the others leave.
    Bulk,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerMessage {
    Batch(Batch),
    Receipt(Receipt),
    Epoch(EpochPeerMessage),
    Witness { session: u64, witness: Witness },
    Presence { group: GroupId, record: Bytes },
}

/// Records that an origin took from devices. Their digests, in order, are the leaves of a receipt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub entries: Vec<BatchEntry>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchEntry {
    pub topic: Topic,
    pub run: Run,
    /// How much of the topic's other logs the origin held. The run may build on any of it.
    pub builds_on: Vec<(LogId, u64)>,
}

/// What a node holds of a topic.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub topic: Topic,
    pub epoch: Option<u64>,
    pub heads: Heads,
}
