//! One connection to a node: its handshake, its frames and its pings.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_wire::chooser::Condition;
use tessellate_wire::codec::encode_into;
use tessellate_wire::device::{Pong, ToRelay};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::turning_away::Need;
use tessellate_wire::{BoardId, NodeId, RelayId, RelaySet, Release, Time};

use super::timers::GIVE_UP_AFTER;
use crate::{ConnectionId, DialReason, Output};

/// A frame is cut here. The relay answers only whole ones, and on a slow link a large one would pass for silence.
const FRAME_BYTES: usize = 1024;
/// The least of so many round trips is taken for the distance. The first includes admission, and any may meet a queue.
const ENOUGH_PONGS: u8 = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Dialled,
    /// The node has answered a step of the handshakes.
    Reached,
    Greeted,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Disks {
    Any,
    Quick,
}

pub(super) struct Connection {
    pub id: ConnectionId,
    pub node: NodeId,
    pub stage: Stage,
    /// What the device claimed when it dialled.
    pub need: Need,
    /// Whether the budget for dials pays for its handshake.
    pub is_charged: bool,
    /// Until it has been counted.
    pub reason: Option<DialReason>,
    /// The node's.
    pub release: Option<Release>,
    /// What the node said last. Only a pong shows that it has admitted the device.
    pub word: Option<Pong>,
    /// With that it said that its network is full.
    pub is_congested: bool,
    /// The gateway that it was last asked to watch, unless it has been the session since.
    pub watches: Option<NodeId>,
    /// What else it was told then.
    pub rank: u8,
    pub boards: Vec<BoardId>,
    /// At first, when it was dialled.
    pub heard_at: Time,
    pub pinged_at: Time,
    pub awaits_pong: bool,
    /// How long a very narrow line would have taken for what has come since the last ping.
    pub ahead_of_pong: Duration,
    /// When the last ping that has its pong was sent.
    pub answered_ping: Time,
    pub round_trip: Duration,
    pub least_round_trip: Duration,
    /// Of how many that is the least.
    pongs: u8,
    frame: Vec<u8>,
}

impl Connection {
    pub fn new(id: ConnectionId, node: NodeId, reason: DialReason, need: Need, now: Time) -> Connection {
        Connection {
            id,
            node,
            stage: Stage::Dialled,
            need,
            is_charged: false,
            reason: Some(reason),
            release: None,
            word: None,
            is_congested: false,
            watches: None,
            rank: 0,
            boards: Vec::new(),
            heard_at: now,
            pinged_at: now,
            awaits_pong: false,
            ahead_of_pong: Duration::ZERO,
            answered_ping: Time::default(),
            round_trip: Duration::ZERO,
            least_round_trip: Duration::ZERO,
            pongs: 0,
            frame: Vec::new(),
        }
    }

    pub fn send(&mut self, message: &ToRelay, outputs: &mut VecDeque<Output>) {
        if self.frame.len() >= FRAME_BYTES {
            self.flush(outputs);
        }
        encode_into(message, &mut self.frame);
    }

    /// Tells the node only what is news to it.
    pub fn stand_by(&mut self, in_use: NodeId, rank: u8, boards: &[BoardId], outputs: &mut VecDeque<Output>) {
        if (self.watches, self.rank, &self.boards[..]) != (Some(in_use), rank, boards) {
            (self.watches, self.rank, self.boards) = (Some(in_use), rank, boards.to_vec());
            self.send(&ToRelay::StandBy { in_use, rank: Some(rank), boards: boards.to_vec() }, outputs);
        }
    }

    pub fn ping(&mut self, now: Time) {
        encode_into(&ToRelay::Ping, &mut self.frame);
        (self.pinged_at, self.awaits_pong, self.ahead_of_pong) = (now, true, Duration::ZERO);
    }

    /// Its last word is too old to act on.
    pub fn ask_anew(&mut self, now: Time) {
        self.word = None;
        self.ping_unless_awaited(now);
    }

    pub fn ping_unless_awaited(&mut self, now: Time) {
        if !self.awaits_pong {
            self.ping(now);
        }
    }

    pub fn flush(&mut self, outputs: &mut VecDeque<Output>) {
        if !self.frame.is_empty() {
            outputs.push_back(Output::Send { connection: self.id, frame: std::mem::take(&mut self.frame) });
        }
    }

    pub fn handle_pong(&mut self, pong: Pong, is_network_new: bool, now: Time) {
        self.is_congested = false;
        let is_first = self.word.replace(pong).is_none() || is_network_new;
        if std::mem::take(&mut self.awaits_pong) {
            let took = now - self.pinged_at;
            (self.round_trip, self.answered_ping) = (took.min(GIVE_UP_AFTER), self.pinged_at);
            self.least_round_trip = if is_first { took } else { took.min(self.least_round_trip) };
            self.pongs = if is_first { 1 } else { self.pongs.saturating_add(1) };
        }
    }

    pub fn has_enough_pongs(&self) -> bool {
        self.pongs >= ENOUGH_PONGS
    }

    /// Whether its least round trip may be taken for the distance.
    pub fn is_timed(&self) -> bool {
        self.has_enough_pongs() && !self.says_it_is_busy()
    }

    /// Since when an answer has been owed. A pong may be queued behind other traffic, which is proof of life too.
    pub fn silent_since(&self) -> Option<Time> {
        (self.awaits_pong || self.word.is_none()).then_some(self.pinged_at.max(self.heard_at))
    }

    /// How long the last ping waited.
    pub fn queue(&self) -> Duration {
        self.round_trip.saturating_sub(self.least_round_trip)
    }

    pub fn says_it_is_busy(&self) -> bool {
        self.word.is_some_and(|word| word.busy.contains(self.node.relay))
    }

    /// The relays in its reach that take records onto such disks. All five until it has said.
    pub fn signers(&self, disks: Disks) -> RelaySet {
        let is_signer = |relay: RelayId, word: Pong| {
            let is_too_slow = disks == Disks::Quick && word.slow.contains(relay);
            word.reachable.contains(relay) && !word.swamped.contains(relay) && !is_too_slow
        };
        RelayId::ALL
            .into_iter()
            .filter(|relay| self.word.is_none_or(|word| is_signer(*relay, word)))
            .collect()
    }

    /// Whether its relay is one of those, and not the only one.
    pub fn can_save(&self, disks: Disks) -> bool {
        let signers = self.signers(disks);
        signers.contains(self.node.relay) && signers.len() >= SAVED_RELAYS
    }

    /// It then ranks below a relay that hears as many, and no lower, since the cause may be load.
    pub fn reach_if_stuck(&self) -> Condition {
        if self.reach() == Condition::Ready { Condition::Impaired } else { Condition::Useless }
    }

    /// By the relays that it hears from.
    pub fn reach(&self) -> Condition {
        match self.word.map_or(MAJORITY, |word| word.reachable.len()) {
            MAJORITY.. => Condition::Ready,
            SAVED_RELAYS.. => Condition::Impaired,
            _ => Condition::Isolated,
        }
    }
}
