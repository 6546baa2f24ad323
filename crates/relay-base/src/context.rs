//! What the gateway and the owner share: who this node is, the time, and the way out.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessellate_wire::buffers::{Arena, Pool};
use tessellate_wire::charter::Charter;
use tessellate_wire::codec::encode_into;
use tessellate_wire::device::ToDevice;
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tessellate_wire::peer::{Health, Lane, PeerMessage};
use tessellate_wire::{
    Clock, Features, Federation, GroupId, NodeId, RelaySigner, Release, Rng, Shard, Shards, Time, UserId,
};

use crate::beats::Haste;
use crate::calendar::Calendar;
use crate::heavy_hitters::HeavyHitters;
use crate::ladder::Ladder;
use crate::peers::Peers;
use crate::scheduler::Scheduler;
use crate::traffic::Meter;
use crate::{Limits, Status};

/// A frame leaves early once it is this large.
const FULL_FRAME_BYTES: usize = 64 * 1024;
const SPARE_FRAMES: usize = 16;

/// A device's connection. Never reused while the process lives.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

/// What waits for the driver, which gets each as the node's `Output`. Jobs only keep their place in the order here,
/// since their types belong to the parts that start them.
#[derive(Debug)]
pub enum Outgoing {
    Device { session: SessionId, frame: Bytes },
    Close { session: SessionId },
    Peer { to: NodeId, lane: Lane, frame: Bytes, haste: Haste },
    GatewayJob,
    OwnerJob,
}

pub struct Context {
    pub id: NodeId,
    pub release: Release,
    pub asked_of_devices: Features,
    pub charter: Arc<Charter>,
    /// The charter's, on its own for sharing with jobs.
    pub federation: Arc<Federation>,
    /// The federation's for this node, less any that a peer has shown to have moved.
    pub shards: Shards,
    pub signer: RelaySigner,
    pub limits: Limits,
    /// The calendar's.
    pub clock: Clock,
    pub calendar: Calendar,
    /// Or when it was last given shards while it had none, and so no peers.
    pub started: Time,
    /// It holds until the next tick, however late that is.
    pub health: Health,
    pub has_slow_disk: bool,
    pub ladder: Ladder,
    /// The age of the oldest frame that has been put off for want of time. That time is nobody's silence.
    pub unread_for: Duration,
    pub scheduler: Scheduler,
    pub rng: Rng,
    pub peers: Peers,
    pub outputs: VecDeque<Outgoing>,
    /// Only the counters are kept up to date here.
    pub counters: Status,
    pub to_devices: Meter<ToDevice>,
    pub to_nodes: Meter<PeerMessage>,
    pub heavy_users: HeavyHitters<UserId>,
    pub heavy_groups: HeavyHitters<GroupId>,
    /// For edits and cursors as they come in.
    pub pool: Pool,
    pub arena: Arena,
    pub frames: BTreeMap<(NodeId, Lane), OpenFrame>,
    /// Those that leave in this turn, and wait for no beat.
    pub hurried: Vec<(NodeId, Lane)>,
    /// The buffers of frames that have left.
    pub spare_frames: Vec<Vec<u8>>,
}

#[derive(Default)]
pub struct OpenFrame {
    bytes: Vec<u8>,
    /// The greatest among its messages.
    haste: Haste,
}

impl OpenFrame {
    /// One copy costs less than growing a new buffer for the next frame.
    fn close(mut self, (to, lane): (NodeId, Lane), spares: &mut Vec<Vec<u8>>) -> Outgoing {
        let frame = Bytes::copy_from_slice(&self.bytes);
        if spares.len() < SPARE_FRAMES {
            self.bytes.clear();
            spares.push(self.bytes);
        }
        Outgoing::Peer { to, lane, frame, haste: self.haste }
    }
}

impl Context {
    /// How much longer than usual it takes this node to send a question and get to its answer. A slow node that
    /// asked again any sooner would only add to its work.
    pub fn own_lag(&self) -> Duration {
        self.unread_for.max(4 * self.health.wait())
    }

    pub fn now(&self) -> Time {
        self.clock.now
    }

    /// For how long a node has sent nothing, as far as this one has read.
    pub fn silence_since(&self, heard_at: Time) -> Duration {
        (self.now() - heard_at).saturating_sub(self.unread_for)
    }

    pub fn random(&mut self) -> u64 {
        rand::Rng::next_u64(&mut self.rng)
    }

    pub fn owns(&self, shard: Shard) -> bool {
        self.shards.contains(&shard.0)
    }

    pub fn send(&mut self, to: NodeId, lane: Lane, message: &PeerMessage) {
        self.send_with(to, lane, message, Haste::Hurried);
    }

    pub fn send_with(&mut self, to: NodeId, lane: Lane, message: &PeerMessage, haste: Haste) {
        self.append(to, lane, haste, |frame| encode_into(message, frame));
    }

    pub fn send_encoded(&mut self, to: NodeId, lane: Lane, message: &Bytes, haste: Haste) {
        if message.len() < FULL_FRAME_BYTES {
            return self.append(to, lane, haste, |frame| frame.extend_from_slice(message));
        }
        self.to_nodes.count(message);
        self.outputs.extend(
            self.frames.remove(&(to, lane)).map(|earlier| earlier.close((to, lane), &mut self.spare_frames)),
        );
        self.outputs.push_back(Outgoing::Peer { to, lane, frame: message.clone(), haste });
    }

    pub fn hurry(&mut self, to: NodeId, lane: Lane) {
        if !self.hurried.contains(&(to, lane)) {
            self.hurried.push((to, lane));
        }
    }

    /// At the end of a turn. Those that were hurried leave too.
    pub fn flush_with_hurried(&mut self, is_due: impl Fn(Lane) -> bool) {
        let mut hurried = std::mem::take(&mut self.hurried);
        self.flush(|to, lane| is_due(lane) || hurried.contains(&(to, lane)));
        hurried.clear();
        self.hurried = hurried;
    }

    /// Hands the driver the frames that pass `is_due`.
    pub fn flush(&mut self, is_due: impl Fn(NodeId, Lane) -> bool) {
        let due = self.frames.extract_if(.., |(to, lane), _| is_due(*to, *lane));
        self.outputs.extend(due.map(|(way, frame)| frame.close(way, &mut self.spare_frames)));
    }

    fn append(&mut self, to: NodeId, lane: Lane, haste: Haste, write: impl FnOnce(&mut Vec<u8>)) {
        let empty = || OpenFrame { bytes: self.spare_frames.pop().unwrap_or_default(), haste };
        let OpenFrame { bytes: frame, haste: greatest } = self.frames.entry((to, lane)).or_insert_with(empty);
        *greatest = haste.max(*greatest);
        let (earlier_bytes, haste) = (frame.len(), *greatest);
        write(frame);
        self.to_nodes.count(&frame[earlier_bytes..]);
        if frame.len() >= FULL_FRAME_BYTES {
            let mut frame = Bytes::from(self.frames.remove(&(to, lane)).unwrap_or_default().bytes);
            if frame.len() > MAX_FRAME_BYTES && earlier_bytes > 0 {
                self.outputs.push_back(Outgoing::Peer {
                    to,
                    lane,
                    frame: frame.split_to(earlier_bytes),
                    haste,
                });
            }
            self.outputs.push_back(Outgoing::Peer { to, lane, frame, haste });
        }
    }
}
