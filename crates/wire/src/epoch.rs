//! Messages that order a group's epochs.

use serde::{Deserialize, Serialize};

/// From a device to its relay.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochRequest {}

/// From a relay to a device.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochReply {}

/// Between the owners of a shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochPeerMessage {}
