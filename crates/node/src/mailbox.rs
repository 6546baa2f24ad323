//! How other threads reach the main one.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use mio::{Registry, Token, Waker};
use tessellate_relay::{BucketDone, Heaviest, JobDone};
use tessellate_storage::Ticket;
use tessellate_wire::{Charter, UserId};
use tokio::sync::oneshot;

use crate::devices::Accepted;
use crate::trunk::CallId;
use crate::{Home, Report};

/// Each sender is bounded by something else: descriptors, turns, syncs, jobs in progress, or a timer.
pub enum Input {
    Device(Accepted),
    /// A helper has left devices' messages to be collected.
    DevicesRead,
    Synced(Ticket),
    JobDone(Box<JobDone>),
    BucketDone(Box<BucketDone>),
    DiskSpace(DiskSpace),
    /// Not verified.
    Charter(Box<Charter>),
    /// The same, but only while the relay's map has this version. The answer says whether the node now has it.
    CharterAt(u64, Box<Charter>, oneshot::Sender<bool>),
    Report(oneshot::Sender<Report>),
    Home(oneshot::Sender<Home>),
    Heaviest(oneshot::Sender<Heaviest>),
    BlockedUsers(BTreeSet<UserId>),
    /// To an order of the operator's.
    Answer(CallId, Bytes),
    Stop,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct DiskSpace {
    pub free_bytes: u64,
    /// What can still be used before the reserve is reached.
    pub headroom_bytes: u64,
    /// What is free beyond what the node tries to keep.
    pub spare_bytes: u64,
    pub total_bytes: u64,
    pub is_nearly_full: bool,
}

#[derive(Clone)]
pub struct Mailbox {
    sender: mpsc::Sender<Input>,
    waker: Arc<Waker>,
    bell: mpsc::SyncSender<()>,
}

/// The main thread's end.
pub struct Inputs {
    receiver: mpsc::Receiver<Input>,
    rings: mpsc::Receiver<()>,
}

impl Inputs {
    /// Ends before the end of `until` only for an input that edits wait for. A turn of its own for each new connection
    /// would cost more than the connection.
    pub fn rest(&self, until: Range<Instant>) {
        let left = |until: Instant| until.checked_duration_since(Instant::now());
        if let Some(span) = left(until.end).filter(|_| !until.is_empty()) {
            _ = self.rings.recv_timeout(span);
        }
        left(until.start).into_iter().for_each(std::thread::sleep);
    }

    pub fn take(&self, most: usize) -> Vec<Input> {
        _ = self.rings.try_recv();
        self.receiver.try_iter().take(most).collect()
    }
}

impl Mailbox {
    pub fn new(registry: &Registry, token: Token) -> io::Result<(Mailbox, Inputs)> {
        let ((sender, receiver), (bell, rings)) = (mpsc::channel(), mpsc::sync_channel(1));
        Ok((
            Mailbox { sender, waker: Arc::new(Waker::new(registry, token)?), bell },
            Inputs { receiver, rings },
        ))
    }

    /// Blocks until the main thread has answered.
    pub fn ask<T>(&self, question: impl FnOnce(oneshot::Sender<T>) -> Input) -> anyhow::Result<T> {
        let (reply, answer) = oneshot::channel();
        self.post(question(reply));
        answer.blocking_recv().context("the node is stopping")
    }

    /// Does nothing once the node has stopped.
    pub fn post(&self, input: Input) {
        let is_urgent = matches!(input, Input::Synced(_) | Input::DevicesRead);
        if self.sender.send(input).is_ok() {
            self.wake();
            // A bell that has been rung and not heard yet needs no second ring.
            is_urgent.then(|| self.bell.try_send(()));
        }
    }

    /// Has the main thread take a turn. It does not cut short a busy node's rest.
    pub fn wake(&self) {
        self.waker.wake().expect("an open waker can be woken");
    }
}
