//! Finding out, without the proposer's relay, why a ballot gets no further.
//!
//! Three promises, or three assents, are enough only if each names the other two relays as silent. So an acceptor that
//! sees no proposal, or too few assents, asks its peers itself. It passes on what they say, and names those that keep
//! not answering.

use tessellate_wire::epoch::{Accept, Ballot, EpochPeerMessage, Prepare, Promise};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{NodeId, RelayId, RelaySet, Time};

use super::Host;
use super::busy::Group;
use super::repeats::{Repeats, queueing};
use super::timers::{ASK_AGAIN_AFTER, LONG_SILENCE};

/// Silence is counted in questions, so that a pause or a clock jump here is not blamed on a peer.
const SILENT_AFTER_ASKS: u8 = (LONG_SILENCE.as_millis() / ASK_AGAIN_AFTER.as_millis()) as u8;
const MOST_ASKS: u8 = 2 * SILENT_AFTER_ASKS;

/// Lasts for one slot, across its ballots.
#[derive(Default)]
pub struct Inquiry {
    open: Option<Open>,
    next_at: Option<Time>,
    /// For each relay, how many rounds of questions in a row have passed with one unanswered.
    unanswered: [u8; RELAYS],
    asked: RelaySet,
    /// The slot's first ballot counts as one.
    questions: Repeats,
}

struct Open {
    awaited: Awaited,
    asks_left: u8,
}

enum Awaited {
    Proposal {
        proposers_relay: NodeId,
        prepare: Prepare,
        /// Relays that have promised this ballot or a higher one.
        settled: RelaySet,
        /// Those named as silent in the last promise sent.
        named: RelaySet,
    },
    Assents(Accept),
}

impl Awaited {
    fn ballot(&self) -> Ballot {
        match self {
            Awaited::Proposal { prepare, .. } => prepare.claim.ballot,
            Awaited::Assents(accept) => accept.proposal.choice.ballot,
        }
    }
}

impl Inquiry {
    pub fn note_heard(&mut self, relay: RelayId) {
        self.unanswered[relay.index()] = 0;
        self.asked.remove(relay);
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
    pub fn await_proposal(&mut self, proposers_relay: NodeId, prepare: Prepare) {
        let (named, settled) = (self.silent_relays(), RelaySet::default());
        self.open_inquiry(Awaited::Proposal { proposers_relay, prepare, settled, named });
    }

    /// A justified proposal has come, in the open slot.
    pub fn await_assents(&mut self, accept: &Accept) {
        if self
            .inquiry
            .open
            .as_ref()
            .is_none_or(|open| open.awaited.ballot() <= accept.proposal.choice.ballot)
        {
            self.open_inquiry(Awaited::Assents(accept.clone()));
        }
    }

    /// Whether the newest ballot's proposer has done its part, and only other relays can bring it further.
    pub fn awaits_only_relays(&self) -> bool {
        let Some(Open { awaited: Awaited::Assents(accept), .. }) = &self.inquiry.open else { return false };
        let choice = accept.proposal.choice;
        let lacks_assents = self.has_assented(choice)
            && self.assents.proof(choice).is_none()
            && !(self.assents.has_rival(choice) || self.is_doubted(choice.value));
        choice.ballot >= self.row.acceptor.ballot()
            && (lacks_assents || !self.yet_to_suspend(choice.value).is_empty())
    }

    /// Whether a majority has promised the newest ballot, and that is too few.
    pub fn lacks_fourth_promise(&self) -> bool {
        let Some(Open { awaited: Awaited::Proposal { prepare, settled, .. }, .. }) = &self.inquiry.open
        else {
            return false;
        };
        let peers = settled.iter().filter(|relay| *relay != self.host.id().relay).count();
        prepare.claim.ballot >= self.row.acceptor.ballot()
            && peers + 1 == MAJORITY
            && self.silent_relays().len() + MAJORITY < RELAYS
    }

    fn open_inquiry(&mut self, awaited: Awaited) {
        let inquiry = &mut self.busy.inquiry;
        inquiry.open = Some(Open { awaited, asks_left: MOST_ASKS });
        if inquiry.next_at.is_none() {
            inquiry.questions = Repeats::sent_to_all(self.now);
        }
        inquiry.next_at.get_or_insert(self.now + ASK_AGAIN_AFTER);
    }

    /// Takes a promise that came straight from its signer. Returns the node to pass it on to, if any.
    pub fn note_answer(&mut self, promise: &Promise) -> Option<NodeId> {
        self.inquiry.note_heard(promise.relay);
        let open = self.busy.inquiry.open.as_mut()?;
        let Awaited::Proposal { proposers_relay, prepare, settled, .. } = &mut open.awaited else {
            return None;
        };
        // For an early proposal every relay sends its promise to every other, unasked.
        if *proposers_relay != self.host.id() && open.asks_left == MOST_ASKS {
            return None;
        }
        let is_news = prepare.claim.ballot <= promise.statement.ballot && settled.insert(promise.relay);
        Some(*proposers_relay).filter(|to| is_news && *to != self.host.id())
    }

    pub fn tend_inquiry(&mut self) {
        let next_at = self.inquiry.next_at.filter(|_| self.inquiry.open.is_some());
        if !next_at.is_some_and(|at| self.is_due(at)) || !self.is_recovered() {
            return;
        }
        let inquiry = &mut self.busy.inquiry;
        let awaited = std::mem::take(&mut inquiry.asked);
        for relay in awaited.iter() {
            inquiry.unanswered[relay.index()] = inquiry.unanswered[relay.index()].saturating_add(1);
        }
        let Some(mut open) = inquiry.open.take().filter(|open| open.asks_left > 0) else { return };
        let Some((question, settled)) = self.review_awaited(&mut open.awaited) else { return };
        for peer in self.peers().into_iter().filter(|peer| !settled.contains(peer.relay)) {
            // One lost question must not make a relay silent.
            let spacing = queueing(self.host, peer).min(LONG_SILENCE / 2);
            let is_due = self.busy.inquiry.questions.take(peer.relay, self.now, spacing);
            if is_due {
                self.host.send(peer, question.clone());
            }
            if is_due || awaited.contains(peer.relay) {
                self.inquiry.asked.insert(peer.relay);
            }
        }
        open.asks_left -= 1;
        (self.inquiry.open, self.inquiry.next_at) = (Some(open), Some(self.now + ASK_AGAIN_AFTER));
        self.wake_by(self.now + ASK_AGAIN_AFTER);
    }

    /// Names the relays that have fallen silent. Returns what is still to be asked, and who need not be.
    fn review_awaited(&mut self, awaited: &mut Awaited) -> Option<(EpochPeerMessage, RelaySet)> {
        match awaited {
            Awaited::Proposal { proposers_relay, prepare, settled, named } => {
                let silent = self.silent_relays();
                if std::mem::replace(named, silent) != silent {
                    self.send_promise(*proposers_relay);
                }
                Some((EpochPeerMessage::Inquire { group: self.id, prepare: prepare.clone() }, *settled))
            }
            // Any peer may hold an assent that cannot come here directly.
            Awaited::Assents(accept) => {
                let choice = accept.proposal.choice;
                let is_asking = self.assents.proof(choice).is_none() && self.assent_unchecked(accept);
                let settled = RelayId::ALL.into_iter().filter(|_| !is_asking).collect();
                (is_asking || !self.yet_to_suspend(choice.value).is_empty())
                    .then(|| (EpochPeerMessage::AskAssents(accept.clone()), settled))
            }
        }
    }
}
