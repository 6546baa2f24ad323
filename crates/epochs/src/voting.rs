//! Promises and votes. Each leaves only once it is durable, and only for a group that has been recovered.

use std::collections::BTreeMap;

use tessellate_consensus::early::is_early;
use tessellate_consensus::{
    Acceptor, Rejection, Verifier, is_free_choice, is_signed_prepare, is_unvouched, is_valid_claim,
};
use tessellate_group::{BASE_RULES, EpochValue};
use tessellate_wire::epoch::{
    Accept, Ballot, Choice, Claim, Denial, EpochPeerMessage, EpochReply, EpochRequest, Prepare, Promise,
    Reached, RoundMark, Value, Voted,
};
use tessellate_wire::limits::MAX_VALUE_BYTES;
use tessellate_wire::time::EPOCH_DATE_TOLERANCE_S;
use tessellate_wire::{DeviceId, Hash, NodeId, RelayId, Time};

use super::assenting::Sharing;
use super::busy::Group;
use super::early::Answers;
use super::job::{self, Work};
use super::repeats::{Repeats, queueing};
use super::timers::FIRST_BALLOT_GAP;
use super::turns::Phase;
use super::{Caller, Host, rows};

/// A reset re-keys every member, so each device may make only so many.
const RESET_INTERVAL_S: u64 = 10;
const FREE_BALLOTS: u32 = 3;
/// A signed first epoch of this size costs little to refuse, so the relays validate it side by side.
const SMALL_CREATION_BYTES: usize = 4 << 10;

/// Requests that wait for a validation, an earlier epoch or recovery. Each relay has room for one of each
/// kind, so that a liar displaces only its own. A request keeps its place against a lower one only once it has been
/// checked, since until then its slot and ballot are whatever a device chose to write.
#[derive(Default)]
pub struct Voter {
    prepares: BTreeMap<(RelayId, Via), Pending<Prepare>>,
    accepts: BTreeMap<RelayId, Pending<(Accept, Value)>>,
    creation: Option<(NodeId, Value)>,
    /// A device has asked for it, so the peers get it as soon as it is known to be valid.
    owes_creation: bool,
    pub verifier: Verifier,
    pub sharing: Option<Sharing>,
    /// The last proposal that this node has passed on for its own proposer.
    spread: Option<(Accept, Repeats)>,
    pub answers: Answers,
    /// Kept so that a repeated request costs no signature.
    last_promise: Option<(Promise, RoundMark)>,
    /// Values that promises reported, for the local committer to finish.
    reported: BTreeMap<RelayId, Vec<(Hash, Value)>>,
    /// Each relay's last promise that the local committer was sent since it asked. Inquiries bring many copies.
    passed_on: BTreeMap<RelayId, (u64, Promise, RoundMark)>,
    /// How many ballots each relay has started in this slot, and when the last.
    ballots: BTreeMap<(RelayId, Via), (u32, Time)>,
}

/// Whom a relay speaks for when it sends a `Prepare`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Via {
    Proposer,
    Inquiry,
}

pub struct Pending<T> {
    pub from: NodeId,
    pub request: T,
    pub came_at: Time,
    pub is_checked: bool,
    /// A proposal has met no objection, and counts as its ballot's step.
    is_taken_up: bool,
    pub was_validated: bool,
    /// Of an early proposal: how many promises had come when it was last found to lack some.
    pub answers_tried: Option<u64>,
}

impl<T> Pending<T> {
    fn new(from: NodeId, request: T, came_at: Time) -> Pending<T> {
        Pending {
            from,
            request,
            came_at,
            is_checked: false,
            is_taken_up: false,
            was_validated: false,
            answers_tried: None,
        }
    }

    fn checked(&self) -> Option<&T> {
        self.is_checked.then_some(&self.request)
    }
}

impl Voter {
    pub fn new(acceptor: &Acceptor) -> Voter {
        let mut voter = Voter::default();
        acceptor.state().promised.backing.iter().for_each(|mark| voter.verifier.trust(mark));
        voter
    }

    /// A copy of the value that has reached this node, but may not be on its disk.
    pub fn value(&self, hash: &Hash) -> Option<&Value> {
        let proposed = self.accepts.values().map(|pending| &pending.request);
        let proposed = proposed.map(|(accept, value)| (accept.proposal.choice.value, value));
        let reported = self.reported.values().flatten().map(|(hash, value)| (*hash, value));
        let created = self.creation.iter().map(|(_, value)| (value.hash(), value));
        reported.chain(created).chain(proposed).find(|(held, _)| held == hash).map(|(_, value)| value)
    }

    pub fn is_asked(&self) -> bool {
        !self.prepares.is_empty() || !self.accepts.is_empty() || self.creation.is_some()
    }

    /// Drops a copy that turned out to be damaged.
    pub fn discard(&mut self, value: &Value) {
        self.accepts.retain(|_, pending| pending.request.1 != *value);
        self.creation.take_if(|(_, created)| created == value);
    }

    pub fn close_slot(&mut self) {
        self.reported.clear();
        self.ballots.clear();
        self.spread = None;
    }

    /// A relay whose ballots come to nothing must leave ever longer gaps, in which the others can commit.
    fn next_ballot_at(&self, sender: (RelayId, Via)) -> Time {
        let (count, at) = self.ballots.get(&sender).copied().unwrap_or_default();
        count.checked_sub(FREE_BALLOTS).map_or(Time(0), |over| at + FIRST_BALLOT_GAP * (1 << over.min(3)))
    }
}

/// A device's requests, which its relay passes on.
impl<H: Host> Group<'_, H> {
    pub fn forward_create(&mut self, caller: Caller, value: Value) {
        if value.hash().0 != self.id.0 || value.size() > MAX_VALUE_BYTES {
            return self.deny_value(caller.session, 0, "it is too large, or is not this group's first epoch");
        }
        if self.slot() == 0 && self.voter.creation.is_none() && self.load.is_full() {
            return self.reply(caller.session, EpochReply::Denied(Denial::CatchingUp));
        }
        if self.horizon().first > 0 {
            return self.handle_request(caller, EpochRequest::Fetch { from: 0, leaf: None });
        }
        self.follow(caller.session, 0, 1);
        if self.slot() == 0 {
            self.voter.owes_creation = value.size() > SMALL_CREATION_BYTES || !job::is_complete(&value);
            if !self.voter.owes_creation {
                self.tell_peers(&EpochPeerMessage::Create(value.clone()));
            }
            self.handle_create(self.host.id(), value);
        }
    }

    pub fn forward_prepare(&mut self, caller: Caller, prepare: Prepare) {
        if self.has_turn(caller, prepare.claim.ballot) && self.has_reached(prepare.slot) {
            self.voter.passed_on.clear();
            self.follow(caller.session, prepare.slot, u64::MAX);
            self.tell_peers(&EpochPeerMessage::Prepare { group: self.id, prepare: prepare.clone() });
            self.handle_prepare(self.host.id(), prepare, Via::Proposer);
        }
    }

    pub fn forward_accept(&mut self, caller: Caller, accept: Accept, value: Option<Value>) {
        let choice = accept.proposal.choice;
        if !(self.takes_late_proposal(caller, choice.ballot) || self.has_turn(caller, choice.ballot)) {
            return;
        }
        self.voter.passed_on.clear();
        self.follow(caller.session, choice.slot, u64::MAX);
        if choice.slot < self.slot() || !self.has_reached(choice.slot) {
            return;
        }
        if value.as_ref().is_some_and(|own| self.resets_too_soon(choice.ballot.device, own)) {
            return self.fail_turn();
        }
        let value = value.or_else(|| self.known_value(&choice.value));
        let Some(value) = value.filter(|value| choice.group == self.id && value.size() <= MAX_VALUE_BYTES)
        else {
            return self.deny_value(caller.session, choice.slot, "its value is missing or too large");
        };
        self.spread_proposal(accept, value);
    }

    pub fn known_value(&mut self, hash: &Hash) -> Option<Value> {
        self.voter.value(hash).cloned().or_else(|| rows::value(self.host.store(), self.id, hash))
    }

    pub fn spread_proposal(&mut self, accept: Accept, value: Value) {
        let earlier = self.voter.spread.take().filter(|(earlier, _)| *earlier == accept);
        let mut repeats = earlier.map(|(_, repeats)| repeats).unwrap_or_default();
        for peer in self.peers() {
            if !self.learner.tally.has_vote(peer.relay, &accept.proposal.choice)
                && repeats.take(peer.relay, self.now, queueing(self.host, peer))
            {
                self.host
                    .send(peer, EpochPeerMessage::Accept { accept: accept.clone(), value: value.clone() });
            }
        }
        self.voter.spread = Some((accept.clone(), repeats));
        self.handle_accept(self.host.id(), accept, value);
    }

    pub fn handle_promise(&mut self, from: NodeId, promise: Promise, mark: RoundMark, values: Vec<Value>) {
        if promise.relay == from.relay {
            self.memory.check_incarnation(self.host, from, self.id, &promise.statement.incarnations);
            self.expect(from, promise.statement.slot);
            self.voter.answers.note(&promise, &mark);
            if let Some(to) = self.note_answer(&promise) {
                let (promise, mark, values) = (promise.clone(), mark.clone(), values.clone());
                self.host.send(to, EpochPeerMessage::Promise { promise, mark, values });
            }
        }
        if self.turns.session().is_none() && !self.finishing.is_proposing() {
            return;
        }
        // A vote without its value could never be finished, so such a promise is no use.
        let values: Vec<_> = values.into_iter().map(|value| (value.hash(), value)).collect();
        let voted = promise.statement.voted.iter().map(|vote| vote.choice.value);
        let is_backed = voted.eq(values.iter().map(|(hash, _)| *hash))
            && values.iter().all(|(_, value)| job::is_complete(value))
            && (values.is_empty() || promise.is_valid(self.host.federation()));
        if is_backed {
            if !values.is_empty() {
                self.voter.reported.insert(promise.relay, values);
            }
            self.use_promise(&promise, &mark);
            let Some(session) = self.turns.session() else { return };
            let passed = (session, promise.clone(), mark.clone());
            if self.voter.passed_on.insert(promise.relay, passed.clone()) != Some(passed) {
                self.reply(session, EpochReply::Promise { promise, mark });
            }
        }
    }

    /// Peers take a request for a slot as this node's word that it holds the epochs before. So it passes on none for a
    /// later slot than its own. A proposer that really is ahead asks again.
    fn has_reached(&mut self, slot: u64) -> bool {
        if slot > self.slot() {
            self.probe();
        }
        slot <= self.slot()
    }

    /// This holds back a proposal and never judges a value, since validity must not depend on a clock.
    ///
    /// Copies of a store that a rotation has left behind each need a reset of their own, if no other member is
    /// there. Only their user's allowance of changes paces those.
    fn resets_too_soon(&mut self, device: DeviceId, value: &Value) -> bool {
        let unix_s = self.host.clock().unix_s;
        let last = rows::RESETS.get(self.host.store(), self.id, &device);
        last.is_some_and(|last| last.abs_diff(unix_s) < RESET_INTERVAL_S)
            && EpochValue::from_wire(value)
                .is_ok_and(|value| value.header.is_reset && !value.rejoins_committer_afresh())
    }

    fn deny_value(&mut self, session: u64, slot: u64, reason: &str) {
        self.reply(session, EpochReply::Denied(Denial::Invalid { slot, reason: reason.into() }));
    }
}

/// The acceptor.
impl<H: Host> Group<'_, H> {
    pub fn handle_create(&mut self, from: NodeId, value: Value) {
        if self.slot() > 0 {
            return self.tell_newest(from);
        }
        // The founder may have come here from another relay.
        let asker = &mut self.busy.voter.creation.get_or_insert((from, value)).0;
        if from == self.host.id() {
            *asker = from;
        }
        self.clearance.note_request();
    }

    pub fn handle_prepare(&mut self, from: NodeId, prepare: Prepare, via: Via) {
        self.expect(from, prepare.slot);
        let held = self.voter.prepares.get(&(from.relay, via)).and_then(Pending::checked);
        if held.is_none_or(|held| held.claim.ballot <= prepare.claim.ballot) {
            self.busy.voter.prepares.insert((from.relay, via), Pending::new(from, prepare, self.now));
        }
    }

    /// Whatever holds up the ballot here, the asker must not take this node for silent.
    pub fn handle_inquiry(&mut self, from: NodeId, prepare: Prepare) {
        if self.is_recovered() {
            self.send_promise(from);
        }
        if !self.is_recovered() || prepare.claim.ballot > self.row.acceptor.ballot() {
            self.handle_prepare(from, prepare, Via::Inquiry);
        }
    }

    pub fn handle_accept(&mut self, from: NodeId, accept: Accept, value: Value) {
        let choice = accept.proposal.choice;
        self.expect(from, choice.slot);
        let order = |choice: Choice| (choice.slot, choice.ballot);
        let held = self.voter.accepts.get(&from.relay).and_then(Pending::checked);
        let held = held.map(|(accept, _)| order(accept.proposal.choice));
        if choice.slot > 0 && held <= Some(order(choice)) && value.hash() == choice.value {
            self.busy.voter.accepts.insert(from.relay, Pending::new(from, (accept, value), self.now));
            self.clearance.note_request();
        }
    }

    pub fn tend_voting(&mut self) {
        for ((relay, via), mut pending) in std::mem::take(&mut self.voter.prepares) {
            if !self.settle_prepare(&mut pending, via) {
                self.voter.prepares.insert((relay, via), pending);
            }
        }
        for (relay, mut pending) in std::mem::take(&mut self.voter.accepts) {
            if !self.settle_accept(&mut pending) {
                self.voter.accepts.insert(relay, pending);
            }
        }
        if let Some((from, value)) = self.voter.creation.take().filter(|_| self.slot() == 0) {
            let choice = Choice { group: self.id, slot: 0, ballot: Ballot::ZERO, value: Hash(self.id.0) };
            let is_valid = self.is_valid(choice.value, &value);
            if is_valid && std::mem::take(&mut self.voter.owes_creation) {
                self.tell_peers(&EpochPeerMessage::Create(value.clone()));
            }
            let is_too_new =
                EpochValue::header_of(&value).is_ok_and(|it| it.rules > self.host.newest_rules());
            if is_valid && !is_too_new && self.is_recovered() && self.is_cleared(&choice, from) {
                self.cast(choice);
            } else {
                self.voter.creation = Some((from, value));
            }
        }
    }

    pub fn handle_invalid(&mut self, value: &Value, reason: &str) {
        let me = self.host.id();
        let is_local = self.voter.accepts.get(&me.relay).is_some_and(|pending| pending.request.1 == *value);
        if is_local || self.slot() == 0 {
            for session in self.proposers() {
                self.deny_value(session, self.slot(), reason);
            }
        }
        if is_local {
            self.fail_turn();
        }
        self.voter.discard(value);
    }

    /// The sessions to tell that their value gets no vote. Founders are owed nothing more until they ask again.
    pub fn proposers(&mut self) -> Vec<u64> {
        match self.slot() {
            0 => self.audience.drop_followers(),
            _ => self.turns.session().into_iter().collect(),
        }
    }

    /// Whether the request is done with.
    fn settle_prepare(&mut self, pending: &mut Pending<Prepare>, via: Via) -> bool {
        let prepare = &pending.request;
        if prepare.slot > self.slot() {
            return false;
        }
        if prepare.slot < self.slot() {
            self.tell_newest(pending.from);
        }
        // A ballot that has lost changes nothing, so it need not be checked.
        if !pending.is_checked && prepare.claim.ballot >= self.row.acceptor.ballot() {
            let (sender, is_new) =
                ((pending.from.relay, via), prepare.claim.ballot > self.row.acceptor.ballot());
            let device = prepare.claim.ballot.device;
            let is_finishing =
                self.host.federation().is_relay_key(device.key()) && self.may_be_finished(prepare.slot);
            if is_new
                && (!self.is_due(self.voter.next_ballot_at(sender))
                    || is_finishing && !self.is_left_to_relays())
            {
                return false;
            }
            pending.is_checked = (is_finishing || self.members()(&device))
                && is_signed_prepare(self.id, prepare)
                && is_valid_claim(
                    self.host.federation(),
                    &mut self.busy.voter.verifier,
                    self.id,
                    &prepare.claim,
                );
            if !pending.is_checked {
                return true;
            }
            if is_new && self.is_recovered() {
                let (count, at) = self.busy.voter.ballots.entry(sender).or_default();
                (*count, *at) = (*count + 1, self.now);
            }
            if is_new || via == Via::Proposer {
                self.note_ballot(pending.from, &prepare.claim, Phase::One);
            }
        }
        if !self.is_recovered() {
            return false;
        }
        let mut acceptor = self.row.acceptor.clone();
        if acceptor.promise(&prepare.claim) {
            self.set_acceptor(acceptor);
        }
        self.send_promise(pending.from);
        if via == Via::Proposer
            && (prepare.slot, prepare.claim.ballot) == (self.slot(), self.row.acceptor.ballot())
        {
            self.await_proposal(pending.from, prepare.clone());
        }
        true
    }

    fn settle_accept(&mut self, pending: &mut Pending<(Accept, Value)>) -> bool {
        let choice = pending.request.0.proposal.choice;
        if choice.slot != self.slot() {
            if choice.slot < self.slot() {
                self.tell_newest(pending.from);
            }
            return choice.slot < self.slot();
        }
        if is_early(&pending.request.0) {
            if self.settle_early(pending) {
                return true;
            }
            self.complete(pending);
        }
        let (accept, value) = &pending.request;
        if is_early(accept) {
            return false;
        }
        let is_first_look = !pending.is_checked;
        if is_first_look {
            pending.is_checked = self.is_justified(accept);
            if !pending.is_checked {
                return true;
            }
            self.suspend_unseated(choice, value);
        }
        // This node's date may be the wrong one, so an objection holds back only its vote.
        let objection = self.objection(value).filter(|_| is_free_choice(accept));
        if let Some(reason) = objection.filter(|_| is_first_look) {
            self.object(pending.from, choice.slot, reason);
        }
        if objection.is_none() && !std::mem::replace(&mut pending.is_taken_up, true) {
            let claim = Claim { ballot: choice.ballot, backing: accept.backing.clone() };
            self.note_ballot(pending.from, &claim, Phase::Two);
            self.await_assents(accept);
        }
        if let Err(rejection) = self.row.acceptor.clone().assent(accept) {
            if rejection == Rejection::Outbid && self.is_recovered() {
                self.send_promise(pending.from);
            }
            return true;
        }
        // A rival has been validated since. The two must not take turns at that.
        if pending.was_validated && self.learner.validated(&choice.value).is_none() {
            return true;
        }
        if !self.is_recovered() {
            return false;
        }
        let is_valid = self.is_valid(choice.value, value);
        if is_valid {
            pending.was_validated = true;
            // A forced value cannot wait for this. A directory that now denies a seat has it taken away again.
            self.start_check(choice.value);
            if is_unvouched(accept) && self.assents.proof(choice).is_none() {
                self.tell_if_doubted(choice.value, pending.from);
            }
        }
        if !self.assent_unchecked(accept) {
            if !(self.may_assent(&choice, pending.came_at) && self.assent(accept)) {
                return false;
            }
            self.await_assents(accept);
        }
        let (assents, mut awaited) = (self.assents.proof(choice), self.yet_to_suspend(choice.value));
        if assents.is_none() {
            let has_assented = |relay| self.assents.to(choice).any(|assent| assent.relay == relay);
            awaited = self.peers_in_touch(|relay| awaited.contains(relay) || !has_assented(relay));
        }
        if !awaited.is_empty() {
            self.share_proposal(accept, value, awaited);
        }
        let Some(assents) = assents.filter(|_| is_valid && objection.is_none() && awaited.is_empty()) else {
            return false;
        };
        let mut acceptor = self.row.acceptor.clone();
        acceptor.vote(accept, assents).expect("it has just assented");
        self.set_acceptor(acceptor);
        self.cast(choice);
        true
    }

    fn object(&mut self, from: NodeId, slot: u64, reason: &str) {
        if let Some(session) = self.turns.session().filter(|_| from == self.host.id()) {
            self.deny_value(session, slot, reason);
            self.fail_turn();
        }
    }

    /// Why no new epoch may have this value, though it could have been valid once.
    pub fn objection(&self, value: &Value) -> Option<&'static str> {
        let header = EpochValue::header_of(value).ok()?;
        if header.rules < BASE_RULES {
            return Some("it is made under outdated rules");
        }
        if header.rules > self.host.newest_rules() {
            return Some("it is made under rules that the relays have yet to switch on");
        }
        let is_misdated = header.unix_s.abs_diff(self.host.clock().unix_s) > EPOCH_DATE_TOLERANCE_S;
        is_misdated.then_some("its date is not the relays'")
    }

    /// Whether exactly this copy of the value has been validated. If not, validation starts when it can.
    pub fn is_valid(&mut self, hash: Hash, value: &Value) -> bool {
        let is_valid = self.learner.validated(&hash) == Some(value);
        if !is_valid && !self.learner.is_working {
            self.spawn(Work::Validate(value.clone()));
        }
        is_valid
    }

    pub fn send_promise(&mut self, to: NodeId) {
        let silent = self.silent_relays();
        let acceptor = &self.busy.row.acceptor;
        let incarnations = self.memory.incarnations(self.id);
        let (promised, voter) = (acceptor.promised(self.id, incarnations, silent), &mut self.busy.voter);
        voter.last_promise.take_if(|(last, _)| last.statement != promised);
        let (promise, mark) = voter
            .last_promise
            .get_or_insert_with(|| {
                let mark = self.host.signer().sign(Reached { group: self.id, round: promised.ballot.round });
                let promise = self.host.signer().sign(promised);
                voter.verifier.trust(&mark);
                voter.verifier.trust(&promise);
                (promise, mark)
            })
            .clone();
        let values = rows::voted_values(self.host.store(), self.id, acceptor);
        self.host.send_when_synced(to, EpochPeerMessage::Promise { promise, mark, values });
    }

    fn cast(&mut self, choice: Choice) {
        let whole = self.busy.learner.whole_value().expect("only a validated value gets a vote");
        rows::put_value(self.host.store(), self.id, &choice.value, whole);
        let vote = self.host.signer().sign(Voted { choice, incarnations: self.memory.incarnations(self.id) });
        self.voter.verifier.trust(&vote);
        self.finishing.note_cast(choice.ballot);
        for to in self.peers().into_iter().chain([self.host.id()]) {
            self.host.send_when_synced(to, EpochPeerMessage::Vote(vote.clone()));
        }
    }
}
