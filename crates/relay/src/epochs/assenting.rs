//! Exchanging the assents that a vote waits for. Each leaves only once it is durable.

use tessellate_consensus::{Rejection, is_justified};
use tessellate_wire::NodeId;
use tessellate_wire::epoch::{Accept, Assent, Assented, EpochPeerMessage};
use tessellate_wire::ids::RELAYS;

use super::Host;
use super::busy::Group;

impl<H: Host> Group<'_, H> {
    /// Takes a justified proposal. A node that has yet to recover the group only says whether it could assent.
    pub fn assent(&mut self, accept: &Accept) -> Result<(), Rejection> {
        let mut acceptor = self.row.acceptor.clone();
        acceptor.assent(accept)?;
        if !self.is_recovered() {
            return Ok(());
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
        Ok(())
    }

    pub fn handle_assents(&mut self, from: NodeId, assents: Vec<Assent>) {
        self.inquiry.note_heard(from.relay);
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
            _ = self.assent(&accept);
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
