//! Seeing through a value that has a vote here, when its epoch does not come.
//!
//! It may have been chosen, and its proposer told so, by votes that nobody else counted or that a crash erased. No
//! member need ever return. So the voter takes a ballot of its own, under which it can propose only what the promises
//! force.

use rand::RngExt;
use tessellate_consensus::{Proposer, Step, is_genuine_vote};
use tessellate_wire::epoch::{Ballot, EpochPeerMessage, PastVote, Prepare, Promise, RoundMark};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{DeviceId, NodeId, Set, StreamId, Time};

use super::Host;
use super::busy::Group;
use super::timers::{ASK_AGAIN_AFTER, FINISH_AFTER};
use super::turns::Phase;
use super::voting::Via;

const MOST_DOUBLINGS: u32 = 4;

/// Lasts for one slot.
#[derive(Default)]
pub struct Finishing {
    /// The furthest that a ballot has come, and when.
    last_step: Option<((Ballot, Phase), Time)>,
    /// The other relays that have taken a ballot. Each is waited for once, so that a liar holds nothing up.
    rivals: Set<DeviceId>,
    /// Since when this node has been waiting, and able to act.
    able_since: Option<Time>,
    /// The ballot of this node's last vote, and when that left its disk. No epoch could come of it before.
    cast: Option<(Ballot, Option<Time>)>,
    attempts: u32,
    proposer: Option<Proposer>,
    /// Promises have shown that no value is chosen.
    is_needless: bool,
    /// A peer has shown a vote.
    has_evidence: bool,
}

impl Finishing {
    pub fn is_proposing(&self) -> bool {
        self.proposer.is_some()
    }

    pub fn note_cast(&mut self, ballot: Ballot) {
        self.cast = self.cast.filter(|(cast, _)| *cast == ballot).or(Some((ballot, None)));
    }

    pub fn note_durable(&mut self, ballot: Ballot, now: Time) {
        if let Some((_, at)) = self.cast.as_mut().filter(|(cast, _)| *cast == ballot) {
            at.get_or_insert(now);
        }
    }
}

/// As a proposer.
impl<H: Host> Group<'_, H> {
    pub fn note_step(&mut self, ballot: Ballot, phase: Phase) {
        let is_own = ballot.device == DeviceId(self.host.signer().secret.public().0);
        let is_rival = !is_own && self.host.federation().is_relay_key(ballot.device.key());
        let finishing = &mut self.busy.finishing;
        if finishing.last_step.is_some_and(|(last, _)| last >= (ballot, phase)) {
            return;
        }
        let is_repeat = is_rival && !finishing.rivals.insert(ballot.device) && phase == Phase::One;
        let at = finishing.last_step.filter(|_| is_repeat).map_or(self.now, |(_, at)| at);
        (finishing.last_step, finishing.is_needless) = (Some(((ballot, phase), at)), false);
        finishing.proposer.take_if(|_| !is_own);
    }

    pub fn use_promise(&mut self, promise: &Promise, mark: &RoundMark) {
        if let Some(proposer) = &mut self.busy.finishing.proposer {
            proposer.handle_promise(self.host.federation(), promise.clone(), mark.clone());
        }
    }

    pub fn tend_finishing(&mut self, has_waited: bool) {
        let vote = self.row.acceptor.state().voted.first().filter(|_| !self.finishing.is_needless);
        let Some(vote) = vote.cloned() else { return };
        self.merging.is_wanted |= !self.is_recovered();
        let answering = self.peers().into_iter().filter(|peer| self.host.round_trip(*peer).is_some()).count();
        if !self.is_recovered() || answering + 1 < MAJORITY {
            (self.finishing.proposer, self.finishing.able_since) = (None, None);
        } else if self.finishing.is_proposing() || self.begin_finishing(has_waited) {
            while self.take_step(&vote) {}
        }
        if !self.awaits_place {
            self.wake_by(self.now + ASK_AGAIN_AFTER);
        }
    }

    /// Returns false if it is too soon. The voters take turns, so that they do not duel.
    fn begin_finishing(&mut self, has_waited: bool) -> bool {
        let finishing = &mut self.busy.finishing;
        let wait = FINISH_AFTER * (1 << finishing.attempts.min(MOST_DOUBLINGS));
        let able_since = *finishing.able_since.get_or_insert(self.now);
        let voted_at = finishing.cast.map(|(_, at)| at.unwrap_or(self.now));
        let moved_at = finishing.last_step.map(|(_, at)| at).max(voted_at);
        let quiet_at = moved_at.map_or(able_since, |at| able_since.max(at + wait));
        if !self.is_due(quiet_at) {
            return false;
        }
        if !has_waited {
            // A peer may simply have the epoch.
            self.probe();
        }
        let place = self.host.id().relay.index() as u32 + 1;
        if !self.is_due(quiet_at + ASK_AGAIN_AFTER * place + self.host.own_lag()) || !self.take_place(None) {
            return false;
        }
        let (key, stream) = (self.host.signer().secret.clone(), StreamId(self.host.rng().random()));
        let mut proposer = Proposer::new(self.id, key, stream);
        proposer.begin(self.host.federation(), self.row.acceptor.state().promised.clone());
        self.finishing.proposer = Some(proposer);
        self.finishing.attempts += 1;
        true
    }

    /// Whether there was one.
    fn take_step(&mut self, vote: &PastVote) -> bool {
        let (slot, members) = (self.slot(), self.members());
        let Some(proposer) = &mut self.busy.finishing.proposer else { return false };
        match proposer.poll(self.host.federation(), self.now, slot, members) {
            Some(Step::Prepare(prepare)) => {
                self.tell_peers(&EpochPeerMessage::Finish { vote: vote.clone(), prepare: prepare.clone() });
                self.handle_prepare(self.host.id(), prepare, Via::Proposer);
            }
            Some(Step::Accept(accept)) => {
                if let Some(value) = self.known_value(&accept.proposal.choice.value) {
                    self.spread_proposal(accept, value);
                }
            }
            Some(Step::Choose) => (self.finishing.proposer, self.finishing.is_needless) = (None, true),
            None => return false,
        }
        self.wake_by(self.now);
        true
    }
}

/// As an acceptor. A liar must not be able to use ballots of its own to disturb members'.
impl<H: Host> Group<'_, H> {
    pub fn handle_finish(&mut self, from: NodeId, vote: &PastVote, prepare: Prepare) {
        let (slot, members) = (self.slot(), self.members());
        let (federation, Group { id, busy, .. }) = (self.host.federation().clone(), &mut *self);
        busy.finishing.has_evidence |=
            is_genuine_vote(&federation, &mut busy.voter.verifier, vote, *id, slot, members);
        self.handle_prepare(from, prepare, Via::Proposer);
    }

    /// Whether a relay may take a ballot in this slot, because a member has made a proposal there.
    pub fn may_be_finished(&self, slot: u64) -> bool {
        let state = self.row.acceptor.state();
        slot == state.slot
            && (self.finishing.has_evidence || state.assented.is_some() || !state.voted.is_empty())
    }

    /// Whether members' ballots have had their time. If not, the group wakes then.
    pub fn is_left_to_relays(&mut self) -> bool {
        let last_step = self.finishing.last_step;
        last_step.is_none_or(|((ballot, _), at)| {
            self.host.federation().is_relay_key(ballot.device.key()) || self.is_due(at + FINISH_AFTER)
        })
    }
}
