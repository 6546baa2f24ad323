//! One process of a relay: a gateway for devices and the owner of some shards.
#![allow(unused_variables, dead_code)]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessellate_storage::{Store, Ticket};
use tessellate_wire::peer::Lane;
use tessellate_wire::{Clock, Federation, NodeId, Time};

use crate::{NodeConfig, epochs};

pub struct Node<S> {
    store: S,
}

/// A device's connection. Never reused while the process lives.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

#[derive(Debug)]
pub enum Output {
    /// One WebSocket message. Report it with [`Node::handle_device_written`] once the socket has taken it.
    Device { session: SessionId, frame: Bytes },
    /// Close the connection after the frames so far.
    Close { session: SessionId },
    /// Dial the node if need be. Drop the frame if it cannot be reached.
    Peer { to: NodeId, lane: Lane, frame: Bytes },
    /// Run this off the main thread, then call [`Node::handle_job_done`].
    Job(Job),
}

/// Work too slow for the main thread.
#[derive(Debug)]
pub struct Job(epochs::Job);

#[derive(Debug)]
pub struct JobDone(epochs::JobDone);

impl Job {
    pub fn run(self) -> JobDone {
        JobDone(self.0.run())
    }
}

#[derive(Debug, Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Status {
    pub can_vote: bool,
    /// Has copied everything that its peers held when it started.
    pub is_repaired: bool,
    pub sessions: usize,
    pub cached_topics: usize,
    pub topics_to_repair: usize,
    pub records_taken: u64,
    pub records_copied: u64,
    pub records_repaired: u64,
    pub deliveries: u64,
    pub backfill_bytes: u64,
    pub refusals: u64,
    pub peers: Vec<PeerStatus>,
}

#[derive(Debug, Clone, serde::Serialize, serde::Deserialize)]
pub struct PeerStatus {
    pub node: NodeId,
    pub is_up: bool,
    pub can_vote: bool,
    pub is_repaired: bool,
    pub round_trip: Option<Duration>,
    /// How long ago this node last had everything that the peer held.
    pub lag: Option<Duration>,
}

impl<S: Store> Node<S> {
    pub fn new(config: NodeConfig, store: S, clock: Clock) -> Node<S> {
        Node { store }
    }
    pub fn set_clock(&mut self, clock: Clock) {}
    /// A device finished its TLS and WebSocket handshakes.
    pub fn handle_device_connected(&mut self) -> SessionId {
        SessionId(0)
    }
    pub fn handle_device_frame(&mut self, session: SessionId, frame: &[u8]) {}
    /// The socket took this many more bytes of the session's frames.
    pub fn handle_device_written(&mut self, session: SessionId, bytes: usize) {}
    pub fn handle_device_closed(&mut self, session: SessionId) {}
    /// The driver has authenticated `from.relay`.
    pub fn handle_peer_frame(&mut self, from: NodeId, frame: &[u8]) {}
    /// Everything up to and including this ticket is durable.
    pub fn handle_synced(&mut self, ticket: Ticket) {}
    pub fn handle_job_done(&mut self, done: JobDone) {}
    /// While set, new records are refused and the remaining room is kept for consensus.
    pub fn set_disk_nearly_full(&mut self, is_nearly_full: bool) {}
    /// Takes a newer federation, already verified.
    pub fn set_federation(&mut self, federation: Arc<Federation>) {}
    /// Sends every device away, a few at a time, and takes no new ones.
    pub fn drain(&mut self) {}
    /// Runs timers, seals batches, commits the store and fills the output queue.
    pub fn end_turn(&mut self) {}
    pub fn poll_output(&mut self) -> Option<Output> {
        None
    }
    pub fn deadline(&self) -> Time {
        Time(u64::MAX)
    }
    pub fn status(&self) -> Status {
        Status::default()
    }
    pub fn store_mut(&mut self) -> &mut S {
        &mut self.store
    }
}
