//! Virtual processor time, for the nodes that a run starves. The others do their work in no time.
//!
//! The prices are roughly those of a real node. They are the simulator's own, so a scheduler that misjudges a cost
//! suffers for it here too.

use std::time::Duration;

use tessellate_relay::Output;
use tessellate_wire::NodeId;
use tessellate_wire::crypto::usage;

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

#[derive(Default)]
pub struct Processor {
    /// The share of a real processor that the node gets.
    pub(super) share: Option<f64>,
    /// Work since the last turn.
    owed_ns: u64,
    /// What the turn that is under way will send, and the steps that came due meanwhile.
    turn: Option<(Vec<Output>, Vec<Step>)>,
}

impl Processor {
    pub(super) fn charge(&mut self, cost_ns: u64) {
        self.owed_ns += cost_ns;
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
        machine.processor.turn = Some((outputs, Vec::new()));
        let life = machine.host.life;
        self.schedule(self.now + length, Step::TurnEnds { node, life });
        None
    }

    /// Gives the step back unless it must wait for the node's turn to end.
    pub(super) fn unless_busy(&mut self, place: Place, step: Step) -> Option<Step> {
        let Place::Node(node) = place else { return Some(step) };
        match &mut self.machine(node).processor.turn {
            Some((_, waiting)) if !matches!(step, Step::TurnEnds { .. }) => waiting.push(step),
            _ => return Some(step),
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
