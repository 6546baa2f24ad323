//! Exchanging the assents that a vote waits for. Each leaves only once it is durable.

use tessellate_consensus::{is_justified, is_unvouched};
use tessellate_wire::epoch::{Accept, Assent, Assented, Choice, EpochPeerMessage, Value};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{NodeId, RelaySet, Time};

use super::Host;
use super::busy::Group;
use super::repeats::queueing;
use super::timers::ASK_AGAIN_AFTER;

const MOST_SHARINGS: u32 = 2;

/// Of the proposal that this node has assented to.
pub struct Sharing {
    choice: Choice,
    /// For each relay, how often it has been sent it, and since when this node has been waiting.
    sent: [(u32, Time); RELAYS],
}

impl<H: Host> Group<'_, H> {
    /// Takes a justified proposal, or an early one that the acceptor takes, in a group that has been recovered.
    /// Returns whether the acceptor allows it.
    pub fn assent(&mut self, accept: &Accept) -> bool {
        let mut acceptor = self.row.acceptor.clone();
        if acceptor.assent(accept).is_err() {
            return false;
        }
        if acceptor.state().assented != self.row.acceptor.state().assented {
            self.set_acceptor(acceptor);
        }
        let assented = Assented { choice: accept.proposal.choice, silent: self.silent_relays() };
        if self.assents.is_news(self.host.id().relay, &assented) {
            let assent = self.host.signer().sign(assented);
            self.assents.add(assent.clone());
            self.peers().into_iter().for_each(|peer| self.send_assents(peer, vec![assent.clone()]));
        }
        true
    }

    /// The same, if that takes no check of the value.
    pub fn assent_unchecked(&mut self, accept: &Accept) -> bool {
        (self.has_assented(accept.proposal.choice) || !is_unvouched(accept)) && self.assent(accept)
    }

    pub fn has_assented(&self, choice: Choice) -> bool {
        self.row.acceptor.state().assented == Some(choice)
    }

    /// Passes the proposal to relays that keep this node's vote waiting, since its sender may not reach them.
    pub fn share_proposal(&mut self, accept: &Accept, value: &Value, awaited: RelaySet) {
        let choice = accept.proposal.choice;
        let earlier = self.busy.voter.sharing.take().filter(|sharing| sharing.choice == choice);
        let mut sharing = earlier.unwrap_or(Sharing { choice, sent: [(0, self.now); RELAYS] });
        for peer in self.peers().into_iter().filter(|peer| awaited.contains(peer.relay)) {
            let (count, since) = sharing.sent[peer.relay.index()];
            let wait = ASK_AGAIN_AFTER + queueing(self.host, peer);
            if count < MOST_SHARINGS && self.is_due(since + wait * (count + 1)) {
                sharing.sent[peer.relay.index()] = (count + 1, self.now);
                self.wake_by(self.now + 2 * wait);
                self.host
                    .send(peer, EpochPeerMessage::Accept { accept: accept.clone(), value: value.clone() });
            }
        }
        self.voter.sharing = Some(sharing);
    }

    pub fn handle_assents(&mut self, from: NodeId, assents: Vec<Assent>) {
        self.inquiry.note_heard(from.relay);
        if assents.len() < MAJORITY && assents.iter().all(|assent| assent.relay != from.relay) {
            self.show_majority(from);
        }
        for assent in assents.into_iter().take(RELAYS) {
            let choice = assent.statement.choice;
            if choice.group == self.id
                && choice.slot >= self.slot()
                && self.assents.is_news(assent.relay, &assent.statement)
                && self.assents.proof(choice).is_none()
                && assent.is_valid(self.host.federation())
            {
                self.assents.add(assent);
            }
        }
    }

    /// A relay that answers, and has not assented, may be waiting for the word of three others that it cannot all hear.
    fn show_majority(&mut self, to: NodeId) {
        let Some(choice) = self.row.acceptor.state().assented else { return };
        let held: Vec<Assent> = self.assents.to(choice).filter(|it| it.relay != to.relay).cloned().collect();
        if held.len() >= MAJORITY && self.assents.proof(choice).is_none() {
            self.send_assents(to, held);
        }
    }

    /// Whatever holds up the proposal here, the asker must not take this node for silent.
    pub fn handle_ask_assents(&mut self, from: NodeId, accept: Accept) {
        let choice = accept.proposal.choice;
        self.expect(from, choice.slot);
        if !self.is_recovered() {
            return self.merging.is_wanted = true;
        }
        if choice.slot < self.slot() {
            self.tell_newest(from);
        } else if choice.slot == self.slot() && self.is_justified(&accept) {
            // An empty answer is all that the asker needs to know of a refusal.
            self.assent_unchecked(&accept);
        }
        let held = self.assents.to(choice).cloned().collect();
        self.send_assents(from, held);
    }

    pub fn is_justified(&mut self, accept: &Accept) -> bool {
        let members = self.members();
        is_justified(self.host.federation(), &mut self.busy.voter.verifier, accept, members)
    }

    fn send_assents(&mut self, to: NodeId, assents: Vec<Assent>) {
        self.host.send_when_synced(to, EpochPeerMessage::Assents { group: self.id, assents });
    }
}
