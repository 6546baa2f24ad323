//! Seeing through a proposal that this node has voted for, when its epoch does not come.
//!
//! The value may have been chosen, and its proposer told so, by votes that nobody else counted or that a crash
//! erased. No member need ever return to propose it again. So the voter keeps the proposal, and repeats it.

use tessellate_storage::Store;
use tessellate_wire::epoch::{Accept, EpochPeerMessage};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{GroupId, RelaySet, Time};

use super::Host;
use super::acceptor_row::AcceptorRow;
use super::busy::Group;
use super::rows;
use super::timers::{ASK_AGAIN_AFTER, REPEAT_PROPOSAL_AFTER};

pub struct OpenVote {
    accept: Accept,
    repeats: u32,
    repeat_at: Time,
    /// The peers that have been in touch since the last repeat. Any other has missed it.
    reached: RelaySet,
}

impl OpenVote {
    pub fn load(store: &dyn Store, group: GroupId, row: &AcceptorRow, now: Time) -> Option<OpenVote> {
        row.acceptor.state().voted.first()?;
        let accept = rows::OPEN_VOTES.get(store, group, &())?;
        Some(OpenVote { accept, repeats: 0, repeat_at: now, reached: RelaySet::default() })
    }
}

impl<H: Host> Group<'_, H> {
    pub fn note_vote(&mut self, accept: &Accept) {
        if self.open_vote.as_ref().is_none_or(|open| open.accept.proposal != accept.proposal) {
            rows::OPEN_VOTES.put(self.host.store(), self.id, &(), accept);
            let (repeat_at, reached) = (self.now + REPEAT_PROPOSAL_AFTER, self.answering_peers());
            self.open_vote = Some(OpenVote { accept: accept.clone(), repeats: 0, repeat_at, reached });
        }
    }

    pub fn close_vote(&mut self) {
        if self.open_vote.take().is_some() {
            rows::OPEN_VOTES.delete(self.host.store(), self.id, &());
        }
    }

    /// Whether this node's last vote is for exactly this proposal.
    pub fn has_voted_for(&self, accept: &Accept) -> bool {
        self.open_vote.as_ref().is_some_and(|open| open.accept.proposal == accept.proposal)
    }

    pub fn tend_open_vote(&mut self) {
        let Some(choice) = self.open_vote.as_ref().map(|open| open.accept.proposal.choice) else { return };
        // The higher ballot's proposer finishes the value, if it may have been chosen.
        if self.row.acceptor.ballot() > choice.ballot {
            return self.close_vote();
        }
        self.wake_by(self.now + ASK_AGAIN_AFTER);
        self.merging.is_wanted |= !self.is_recovered();
        let (answering, lag) = (self.answering_peers(), self.host.own_lag());
        let may_succeed = self.is_recovered() && answering.len() + 1 >= MAJORITY;
        let Some(open) = &mut self.busy.open_vote else { return };
        open.reached = open.reached.iter().filter(|relay| answering.contains(*relay)).collect();
        if !may_succeed || open.reached == answering && self.now < open.repeat_at + lag {
            return;
        }
        open.repeats += 1;
        (open.repeat_at, open.reached) =
            (self.now + REPEAT_PROPOSAL_AFTER * (1 << open.repeats.min(4)), answering);
        let accept = open.accept.clone();
        let Some(value) = rows::value(self.host.store(), self.id, &choice.value) else {
            return self.close_vote();
        };
        for peer in self.peers() {
            if answering.contains(peer.relay) && !self.learner.tally.has_vote(peer.relay, &choice) {
                self.host
                    .send(peer, EpochPeerMessage::Accept { accept: accept.clone(), value: value.clone() });
            }
        }
        self.send_vote(choice);
    }

    fn answering_peers(&self) -> RelaySet {
        let answering = self.peers().into_iter().filter(|peer| self.host.round_trip(*peer).is_some());
        answering.map(|peer| peer.relay).collect()
    }
}
