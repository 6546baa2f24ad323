//! The relay as an acceptor: it pools intents, votes on commits, and keeps and serves certificates.
#![allow(unused_variables)]

mod host;

pub use host::{Caller, Host};
use tessellate_wire::epoch::{EpochPeerMessage, EpochRequest};
use tessellate_wire::record::Authored;
use tessellate_wire::{DeviceId, GroupId, NodeId, Refusal, Time};

use crate::Boot;

pub struct Epochs {}

/// The little that the edit path needs of a group. The node caches it beside the board's logs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Standing {
    pub epoch: u64,
    /// The newest epoch that took the right to read or write from any device, or zero.
    pub last_revocation: u64,
    pub is_deleted: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    None,
    Read,
    Write,
}

/// This node now holds the certificate of an epoch. Reported once for each epoch, in order.
#[derive(Debug)]
pub struct Learned {
    pub group: GroupId,
    pub standing: Standing,
}

#[derive(Debug)]
pub enum Job {}
#[derive(Debug)]
pub enum JobDone {}

impl Job {
    pub fn run(self) -> JobDone {
        match self {}
    }
}

impl Epochs {
    pub fn new(host: &mut impl Host, boot: Boot) -> Epochs {
        Epochs {}
    }
    /// `None` for a group that this node does not know. One small read; caches nothing.
    pub fn standing(&self, host: &mut impl Host, group: GroupId) -> Option<Standing> {
        None
    }
    /// In the newest epoch that this node holds. One small read; never loads MLS state.
    pub fn access(&self, host: &mut impl Host, group: GroupId, device: DeviceId) -> Access {
        Access::None
    }
    /// The first `limit` groups known here whose id is at least `from`, in order.
    pub fn groups(&self, host: &mut impl Host, from: &[u8], limit: usize) -> Vec<GroupId> {
        Vec::new()
    }
    pub fn handle_request(
        &mut self,
        host: &mut impl Host,
        caller: Caller,
        group: GroupId,
        request: EpochRequest,
    ) {
    }
    pub fn handle_peer(&mut self, host: &mut impl Host, from: NodeId, message: EpochPeerMessage) {}
    /// Whether to store an intent that a device submits. Its author need not be a member yet.
    pub fn admit_intent(
        &mut self,
        host: &mut impl Host,
        caller: Caller,
        group: GroupId,
        record: &Authored,
    ) -> Result<(), Refusal> {
        Ok(())
    }
    /// A record was added to the group's `Intents` topic, from a device or from a peer.
    pub fn handle_intent(&mut self, host: &mut impl Host, group: GroupId, record: &Authored) {}
    /// A device subscribed to the board, or joined its waiting list.
    pub fn handle_subscribed(&mut self, host: &mut impl Host, caller: Caller, group: GroupId) {}
    /// A peer holds this epoch, which is newer than ours: fetch it. `None` asks every peer what it holds.
    pub fn catch_up(&mut self, host: &mut impl Host, group: GroupId, from: Option<(NodeId, u64)>) {}
    /// A record sealed in the newest epoch has arrived, so some device has been told of that epoch.
    pub fn handle_epoch_in_use(&mut self, host: &mut impl Host, group: GroupId, epoch: u64) {}
    pub fn handle_job_done(&mut self, host: &mut impl Host, done: JobDone) {}
    pub fn handle_timeout(&mut self, host: &mut impl Host) {}
    pub fn deadline(&self) -> Option<Time> {
        None
    }
    /// The node drains this after every other call, before it takes another record.
    pub fn poll_learned(&mut self) -> Option<Learned> {
        None
    }
    pub fn can_vote(&self) -> bool {
        true
    }
}
