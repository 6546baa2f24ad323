//! Bridging a node's stall, so that its devices need not move.
//!
//! A standby's node gets every record anyway. While the pulses of a node that serves the device are late, it passes on
//! the records of the device's open boards, and takes copies of its unsaved edits. At other times it ignores those.
//! An owner does the same for a reader whose new subscription has to wait.

use serde::{Deserialize, Serialize};

use crate::{BoardId, DeviceId, UserId};

/// A standby's further boards wait for the stall to end.
pub const MAX_BOARDS: usize = 4;

/// How long a node's pulses have been missed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lapse {
    #[default]
    None,
    /// Its devices are bridged.
    Late,
    /// They are also warned.
    Silent,
}

/// A standby, with one of its boards.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Viewer {
    pub session: u64,
    pub device: DeviceId,
    pub user: UserId,
    pub board: BoardId,
}
