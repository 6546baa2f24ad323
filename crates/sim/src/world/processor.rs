//! Virtual processor time, for the nodes that a run starves. The others do their work in no time.
//!
//! The prices are roughly those of a real node. They are the simulator's own, so a scheduler that misjudges a cost
//! suffers for it here too.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tessellate_relay::{Lag, Output};
use tessellate_wire::crypto::usage;
use tessellate_wire::peer::Lane;
use tessellate_wire::{NodeId, Time};

use super::nodes::Core;
use super::{Place, Step, World};

const TURN_NS: u64 = 10_000;
pub(super) const INPUT_NS: u64 = 3_000;
const OUTPUT_NS: u64 = 10_000;
/// Besides its signatures. A job's thread shares the processor.
pub(super) const JOB_NS: u64 = 200_000;
const SIGNING_NS: u64 = 12_000;
const CHECKING_NS: u64 = 40_000;
pub(super) const STORE_CALL_NS: u64 = 3_000;
pub(super) const BYTE_NS: u64 = 3;
/// TLS and WebSocket, on a thread that shares the processor too.
pub(super) const HANDSHAKE_NS: u64 = 200_000;
pub(super) const TURNING_AWAY_NS: u64 = 20_000;
/// As in a real node's turn.
const LONGEST_HANDLING: Duration = Duration::from_millis(60);

#[derive(Default)]
pub struct Processor {
    /// The share of a real processor that the node gets.
    pub(super) share: Option<f64>,
    /// Work since the last turn.
    owed_ns: u64,
    /// What the turn that is under way will send, and the steps that came due meanwhile.
    turn: Option<(Vec<Output>, Vec<Step>)>,
    last_turn: Duration,
    feigned_lag: Duration,
    /// When the first of those steps came.
    waiting_since: Option<Time>,
    /// Peers' frames, with when each came.
    pub(super) socket: VecDeque<(Time, NodeId, Lane, Bytes)>,
}

impl Processor {
    pub(super) fn charge(&mut self, cost_ns: u64) {
        self.owed_ns += cost_ns;
    }

    /// Reads as a real node does, and tells the core what waited.
    pub(super) fn read_socket(&mut self, core: &mut Core, now: Time) {
        let (share, owed_ns) = (self.share.unwrap_or(f64::INFINITY), &mut self.owed_ns);
        let began_ns = *owed_ns + signatures_ns() + core.store_mut().spent_ns.get();
        let mut spend = |core: &mut Core, cost_ns| {
            *owed_ns += cost_ns;
            let spent_ns = *owed_ns + signatures_ns() + core.store_mut().spent_ns.get() - began_ns;
            Duration::from_nanos(spent_ns).div_f64(share)
        };
        let arrivals = [self.socket.front().map(|(at, ..)| *at), self.waiting_since.take()];
        let oldest = now - arrivals.into_iter().flatten().min().unwrap_or(now);
        while core.handle_put_off_frame() && spend(core, INPUT_NS) < LONGEST_HANDLING {}
        for (_, from, lane, frame) in self.socket.drain(..) {
            match spend(core, INPUT_NS + BYTE_NS * frame.len() as u64) < LONGEST_HANDLING {
                true => core.handle_peer_frame(from, lane, &frame),
                false => core.put_off_peer_frame(from, lane, &frame),
            }
        }
        core.set_lag(Lag {
            oldest: oldest + self.feigned_lag,
            last_turn: std::mem::take(&mut self.last_turn),
        });
    }
}

/// What all the signatures that this thread has made and checked would cost.
pub(super) fn signatures_ns() -> u64 {
    let (made, checked) = usage::signatures_of_this_thread();
    made * SIGNING_NS + checked * CHECKING_NS
}

impl World {
    /// Leaves each of the nodes this share of a processor, also after a restart.
    pub fn starve(&mut self, place: impl Into<Place>, share: f64) {
        self.set_share(place.into(), Some(share));
    }

    /// Tells the node that all it reads has waited so much longer. Nothing is delayed, so a script can set its strain.
    pub fn feign_lag(&mut self, place: impl Into<Place>, lag: Duration) {
        self.nodes_of(place.into())
            .into_iter()
            .for_each(|node| self.machine(node).processor.feigned_lag = lag);
    }

    pub fn stop_starving(&mut self, place: impl Into<Place>) {
        self.set_share(place.into(), None);
    }

    /// Gives the outputs back if the turn took no time. Otherwise they leave when it ends.
    pub(super) fn spend_turn(&mut self, node: NodeId, outputs: Vec<Output>) -> Option<Vec<Output>> {
        let machine = self.machine(node);
        let store_ns = machine.core.as_mut().map_or(0, |core| core.store_mut().spent_ns.take());
        let cost_ns = std::mem::take(&mut machine.processor.owed_ns) + store_ns + TURN_NS;
        let Some(share) = machine.processor.share else { return Some(outputs) };
        let sending_ns = outputs.iter().map(|output| match output {
            Output::Device { frame, .. } | Output::Peer { frame, .. } => {
                OUTPUT_NS + BYTE_NS * frame.len() as u64
            }
            Output::Close { .. } | Output::Job(_) | Output::Bucket(_) => OUTPUT_NS,
        });
        let length = Duration::from_nanos(cost_ns + sending_ns.sum::<u64>()).div_f64(share);
        (machine.processor.turn, machine.processor.last_turn) = (Some((outputs, Vec::new())), length);
        let life = machine.host.life;
        self.schedule(self.now + length, Step::TurnEnds { node, life });
        None
    }

    /// Gives the step back unless it must wait in the node's socket, or for its turn to end.
    pub(super) fn unless_busy(&mut self, place: Place, step: Step) -> Option<Step> {
        let (Place::Node(node), now) = (place, self.now) else { return Some(step) };
        let machine = self.machine(node);
        let Processor { share, turn, waiting_since, socket, .. } = &mut machine.processor;
        let has_queue = machine.core.is_some() && (share.is_some() || !socket.is_empty());
        match (turn, step) {
            (_, Step::PeerFrame { from, lane, frame, .. }) if has_queue => {
                socket.push_back((now, from, lane, frame));
                self.wake(place, Duration::ZERO);
            }
            (Some((_, waiting)), step) if !matches!(step, Step::TurnEnds { .. }) => {
                waiting_since.get_or_insert(now);
                waiting.push(step)
            }
            (_, step) => return Some(step),
        }
        None
    }

    /// Returns what the turn has to send.
    pub(super) fn end_spent_turn(&mut self, node: NodeId) -> Vec<Output> {
        let (outputs, waiting) = self.machine(node).processor.turn.take().unwrap_or_default();
        waiting.into_iter().for_each(|step| self.schedule(self.now, step));
        outputs
    }

    fn set_share(&mut self, place: Place, share: Option<f64>) {
        self.note(format_args!("FAULT {place:?} gets {share:?} of a processor"));
        self.nodes_of(place).into_iter().for_each(|node| self.machine(node).processor.share = share);
    }
}
