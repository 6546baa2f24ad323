//! Finding out, without the proposer's relay, why a ballot gets no further than phase 1.
//!
//! Three promises are enough only if each names the other two relays as silent. So an acceptor that sees no
//! proposal asks its peers itself. It passes their promises on, and names those that keep not answering.

use tessellate_wire::epoch::{EpochPeerMessage, Prepare, Promise, Proposal};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{NodeId, RelaySet, Time};

use super::Host;
use super::busy::Group;
use super::timers::{ASK_AGAIN_AFTER, LONG_SILENCE};

/// Silence is counted in questions, so that a pause or a clock jump here is not blamed on a peer.
const SILENT_AFTER_ASKS: u8 = (LONG_SILENCE.as_millis() / ASK_AGAIN_AFTER.as_millis()) as u8;

/// Lasts for one slot, across its ballots.
#[derive(Default)]
pub struct Inquiry {
    open: Option<Open>,
    next_at: Option<Time>,
    /// For each relay, how many questions in a row have had their time and got no answer.
    unanswered: [u8; RELAYS],
    asked: RelaySet,
}

struct Open {
    proposers_relay: NodeId,
    prepare: Prepare,
    /// Relays that have promised this ballot or a higher one.
    settled: RelaySet,
    /// Those named as silent in the last promise sent.
    named: RelaySet,
    asks_left: u8,
}

impl Inquiry {
    /// A proposal shows that phase 1 is over.
    pub fn note_proposal(&mut self, proposal: &Proposal) {
        self.open.take_if(|open| open.prepare.claim.ballot <= proposal.choice.ballot);
    }
}

impl<H: Host> Group<'_, H> {
    /// The relays that have answered no heartbeat, or no question about this slot, for [`LONG_SILENCE`].
    pub fn silent_relays(&self) -> RelaySet {
        let is_silent = |peer: &NodeId| {
            self.host.silence(*peer) >= LONG_SILENCE
                || self.inquiry.unanswered[peer.relay.index()] >= SILENT_AFTER_ASKS
        };
        self.peers().into_iter().filter(is_silent).map(|peer| peer.relay).collect()
    }

    /// This node has just promised the ballot, in the open slot.
    pub fn open_inquiry(&mut self, proposers_relay: NodeId, prepare: Prepare) {
        let (named, settled) = (self.silent_relays(), RelaySet::default());
        let inquiry = &mut self.busy.inquiry;
        inquiry.open =
            Some(Open { proposers_relay, prepare, settled, named, asks_left: 2 * SILENT_AFTER_ASKS });
        inquiry.next_at.get_or_insert(self.now + ASK_AGAIN_AFTER);
    }

    /// Takes a promise that came straight from its signer. Returns the node to pass it on to, if any.
    pub fn note_answer(&mut self, promise: &Promise) -> Option<NodeId> {
        let inquiry = &mut self.busy.inquiry;
        inquiry.unanswered[promise.relay.index()] = 0;
        inquiry.asked.remove(promise.relay);
        let open =
            inquiry.open.as_mut().filter(|open| open.prepare.claim.ballot <= promise.statement.ballot)?;
        let is_news = open.settled.insert(promise.relay);
        Some(open.proposers_relay).filter(|to| is_news && *to != self.host.id())
    }

    pub fn tend_inquiry(&mut self) {
        let next_at = self.inquiry.next_at.filter(|_| self.inquiry.open.is_some());
        if !next_at.is_some_and(|at| self.is_due(at)) || !self.is_recovered() {
            return;
        }
        let inquiry = &mut self.busy.inquiry;
        for relay in std::mem::take(&mut inquiry.asked).iter() {
            inquiry.unanswered[relay.index()] = inquiry.unanswered[relay.index()].saturating_add(1);
        }
        let Some(mut open) = inquiry.open.take().filter(|open| open.asks_left > 0) else { return };
        let silent = self.silent_relays();
        if std::mem::replace(&mut open.named, silent) != silent {
            self.send_promise(open.proposers_relay);
        }
        for peer in self.peers() {
            if !open.settled.contains(peer.relay) {
                self.inquiry.asked.insert(peer.relay);
                self.host
                    .send(peer, EpochPeerMessage::Inquire { group: self.id, prepare: open.prepare.clone() });
            }
        }
        open.asks_left -= 1;
        (self.inquiry.open, self.inquiry.next_at) = (Some(open), Some(self.now + ASK_AGAIN_AFTER));
        self.wake_by(self.now + ASK_AGAIN_AFTER);
    }
}
