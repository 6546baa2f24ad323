//! Recovering one group: merging the promises and votes of three peers.

use std::collections::BTreeMap;

use tessellate_consensus::Acceptor;
use tessellate_wire::epoch::{AcceptorState, Footing, Subject, Value};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{NodeId, RelayId, Time};

use super::busy::Group;
use super::timers::ASK_AGAIN_AFTER;
use super::{Host, job, rows};
use tessellate_relay_base::timers::SILENCE;

#[derive(Default)]
pub struct Merging {
    /// The sweep or a reader is waiting for this group.
    pub is_wanted: bool,
    /// The keeper at this relay whose report has been merged. It does not count towards recovery.
    pub inherited_from: Option<NodeId>,
    attempt: Option<u64>,
    /// Reports from peers that are at a later slot, until this node has caught up with them.
    reports: BTreeMap<RelayId, (NodeId, Footing, AcceptorState, Vec<Value>)>,
    merged: BTreeMap<RelayId, (NodeId, Footing)>,
    asked_at: Option<Time>,
}

impl Merging {
    fn intact(&self) -> impl Iterator<Item = RelayId> {
        self.merged.iter().filter(|(_, (_, footing))| *footing == Footing::Intact).map(|(relay, _)| *relay)
    }
}

impl<H: Host> Group<'_, H> {
    pub fn is_recovered(&self) -> bool {
        self.memory.has_recovered(self.id, &self.row)
    }

    /// Whether this node knows every removal that it knew before its disk came into doubt, as far as the peers
    /// in reach can tell it. Unlike a vote, reading must go on without a majority. But with no report at all, an old
    /// disk looks just like one that was only switched off.
    pub fn knows_readers(&self) -> bool {
        let in_touch = self.host.relays_in_touch(self.id);
        let mut remembering = self.peers();
        remembering.retain(|peer| !self.memory.forgetful.contains(peer));
        let is_awaited =
            |peer: &&NodeId| in_touch.contains(peer.relay) || self.host.silence(**peer) < SILENCE;
        // Unless this disk is known to be at fault, the faulty relay may be a peer, and never answer.
        let excused = usize::from(self.memory.is_intact(self.id));
        let needed = remembering.iter().filter(is_awaited).count().saturating_sub(excused).max(1);
        self.is_recovered() || remembering.is_empty() || self.merging.intact().count() >= needed
    }

    /// The report counts towards the node's current incarnation.
    pub fn handle_report(
        &mut self,
        from: NodeId,
        footing: Footing,
        state: AcceptorState,
        values: Vec<Value>,
    ) {
        self.follow_attempt();
        self.expect(from, state.slot);
        let voted = state.voted.iter().map(|vote| vote.choice.value);
        if voted.eq(values.iter().map(Value::hash)) && values.iter().all(job::is_complete) {
            self.merging.reports.insert(from.relay, (from, footing, state, values));
        }
    }

    pub fn tend_merging(&mut self) {
        if self.is_recovered() {
            return;
        }
        self.follow_attempt();
        let slot = self.slot();
        let ready: Vec<_> =
            self.merging.reports.extract_if(.., |_, (_, _, state, _)| state.slot <= slot).collect();
        for (_, (from, footing, state, values)) in ready {
            self.merge(from, footing, &state, &values);
        }
        let merged = Vec::from_iter(self.merging.merged.values().copied());
        if self.merging.intact().count() >= MAJORITY
            || self.memory.recovers_through(self.id, &merged).is_some()
        {
            self.row.recovered_in = self.memory.attempt();
            // Anyone can name a group that does not exist, and that must not leave a row.
            if self.row.acceptor != Acceptor::default() {
                self.set_acceptor(self.row.acceptor.clone());
            }
        } else if self.wake_at.is_some()
            && (self.merging.is_wanted || self.voter.is_asked() || self.turns.session().is_some())
        {
            self.ask_peers();
        }
    }

    fn merge(&mut self, from: NodeId, footing: Footing, state: &AcceptorState, values: &[Value]) {
        let mut acceptor = self.row.acceptor.clone();
        let members = self.members();
        if !acceptor.merge(self.host.federation(), self.id, state, members) {
            return;
        }
        if from.relay == self.host.id().relay {
            self.merging.inherited_from = Some(from);
        } else {
            self.merging.merged.insert(from.relay, (from, footing));
        }
        for (vote, value) in state.voted.iter().zip(values) {
            if acceptor.state().voted.contains(vote) {
                rows::put_value(self.host.store(), self.id, &vote.choice.value, value);
            }
        }
        if acceptor != self.row.acceptor {
            self.set_acceptor(acceptor);
        }
    }

    fn ask_peers(&mut self) {
        if self.merging.asked_at.is_some_and(|at| !self.is_due(at + ASK_AGAIN_AFTER + self.host.own_lag())) {
            return;
        }
        self.merging.asked_at = Some(self.now);
        self.wake_by(self.now + ASK_AGAIN_AFTER);
        for peer in self.peers() {
            let is_kept = self.merging.reports.contains_key(&peer.relay) && self.is_behind();
            if self.merging.intact().all(|relay| relay != peer.relay) && !is_kept {
                self.memory.ask(self.host, peer, Subject::Group(self.id));
            }
        }
    }

    /// Reports on an earlier incarnation prove nothing about this one.
    fn follow_attempt(&mut self) {
        let attempt = self.memory.attempt();
        if self.merging.attempt != attempt {
            self.merging = Merging { attempt, is_wanted: self.merging.is_wanted, ..Merging::default() };
        }
    }
}
