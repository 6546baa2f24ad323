//! Coming to hold an epoch: from the votes that relays exchange, or by fetching it from a peer.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_consensus::{
    Acceptor, Offers, Tally, is_backdated, is_certified, is_fork, rests_on_retired_keys,
};
use tessellate_group::{Access, Assumption, Chapters, Error};
use tessellate_wire::device::Interest;
use tessellate_wire::epoch::{Certificate, Choice, Epoch, EpochPeerMessage, EpochReply, Value, Vote};
use tessellate_wire::{GroupId, Hash, NodeId, RelayId, RelaySet, Time};

use super::busy::Group;
use super::chapters::{self, Gathering};
use super::job::{self, Advance, Base, Job, JobDone, State, Step, Work};
use super::repeats::{Repeats, queueing};
use super::rows::{self, SeatRow};
use super::state_rows::Part;
use super::timers::{ASK_AGAIN_AFTER, FETCH_TIMEOUT, LONGEST_FETCH, VOTES_GRACE};
use super::{Host, Learned};

/// More than these are a history, which travels as repair does.
pub const FEW_EPOCHS: usize = 4;

#[derive(Default)]
pub struct Learner {
    pub tally: Tally,
    /// A group has one job at a time, and its slot stays put meanwhile.
    pub is_working: bool,
    /// The checkpoints that peers have sent in place of the next epoch.
    pub offers: Offers<(NodeId, Epoch)>,
    pub gathering: Option<Gathering>,
    /// Those gathered so far, for any of the checkpoints.
    pub chapters: Chapters,
    base: Base,
    validated: Option<(Hash, Value, Advance)>,
    /// Epochs whose certificates are not checked yet.
    fetched: Option<(NodeId, Vec<Epoch>)>,
    /// The slot that each peer seems to be at. A peer that fails to deliver is forgotten.
    ahead: BTreeMap<RelayId, (NodeId, u64)>,
    behind_since: Option<Time>,
    /// Who was asked, and when.
    fetching: Option<(RelayId, Time)>,
    probed_at: Option<Time>,
    probes: Repeats,
}

impl Learner {
    pub fn validated(&self, hash: &Hash) -> Option<&Value> {
        self.validated.as_ref().filter(|(held, ..)| held == hash).map(|(_, value, _)| value)
    }

    pub fn note_answer(&mut self, peer: RelayId) {
        self.fetching.take_if(|(asked, _)| *asked == peer);
    }

    /// Those of the validated value.
    pub fn assumptions(&self) -> &[Assumption] {
        let step = self.validated.as_ref().and_then(|(.., advance)| advance.steps.last());
        step.map_or(&[], |step| &step.transition.assumptions)
    }

    /// The validated value with its Welcome filled in.
    pub fn whole_value(&self) -> Option<&Value> {
        Some(&self.validated.as_ref()?.2.steps.last()?.value)
    }
}

pub fn tell_holds(host: &mut impl Host, to: NodeId, group: GroupId, epoch: u64) {
    if let Some(certificate) = rows::CERTIFICATES.get(host.store(), group, &epoch) {
        let (value, hears) = (certificate.choice.value, host.relays_in_touch(group));
        host.send_when_synced(to, EpochPeerMessage::Holds { group, epoch, value, hears });
    }
}

impl<H: Host> Group<'_, H> {
    pub fn handle_vote(&mut self, from: NodeId, vote: Vote) {
        self.memory.check_incarnation(self.host, from, self.id, &vote.statement.incarnations);
        let Choice { slot, ballot, .. } = vote.statement.choice;
        if from == self.host.id() && slot == self.slot() {
            self.busy.finishing.note_durable(ballot, self.now);
        }
        if slot >= self.slot()
            && vote.relay == from.relay
            && (from == self.host.id() || self.learner.tally.certificate(slot).is_none())
            && self.busy.voter.verifier.is_valid(self.host.federation(), &vote)
        {
            self.expect(from, slot);
            self.learner.tally.add(vote);
        }
    }

    pub fn handle_holds(&mut self, from: NodeId, epoch: u64, value: Hash, hears: RelaySet) {
        self.learner.probes.note_answer(from.relay);
        self.note_holder(from.relay, epoch);
        self.audience.note_heard_by(from.relay, hears);
        self.expect(from, epoch.saturating_add(1));
        if self.certificate(epoch).is_some_and(|own| own.choice.value != value) {
            self.host.send(from, EpochPeerMessage::Fetch { group: self.id, from: epoch });
        }
    }

    /// Those under retired keys have to come from a peer, unless all relays may have lost them.
    pub fn handle_carried(&mut self, mut epochs: Vec<Epoch>, first: u64) {
        let count = epochs.len();
        if !self.memory.doubts.may_be_restored(self.host.clock().unix_s) {
            epochs.retain(|epoch| !rests_on_retired_keys(self.host.federation(), &epoch.certificate));
        }
        let is_short = epochs.len() < count;
        self.handle_epochs(self.host.id(), epochs, first);
        if first > self.slot() || is_short {
            self.probe();
        }
    }

    /// From a peer, or carried here by a device, in which case `from` is this node.
    pub fn handle_epochs(&mut self, from: NodeId, mut epochs: Vec<Epoch>, newest: u64) {
        self.expect(from, newest.saturating_add(1));
        if epochs.len() > FEW_EPOCHS {
            self.load.history_at[from.relay.index()] = self.now;
        }
        let slot = self.slot();
        for held in epochs.extract_if(.., |epoch| epoch.number() < slot) {
            self.compare(held);
        }
        let is_next =
            !epochs.is_empty() && epochs.iter().zip(slot..).all(|(epoch, next)| epoch.number() == next);
        let is_longest = self.learner.fetched.as_ref().is_none_or(|(_, held)| held.len() < epochs.len());
        // Checking the first here keeps forgeries from taking up the group's one job.
        if is_next
            && is_longest
            && is_certified(self.host.federation(), self.id, &epochs[0])
            && !self.is_backdated(&epochs[0].certificate)
            && !epochs.array_windows().any(|[before, next]| {
                is_backdated(self.host.federation(), &next.certificate, || Some(before.certificate.clone()))
            })
        {
            self.learner.fetched = Some((from, epochs));
        }
    }

    pub fn handle_fork(&mut self, evidence: Box<[Certificate; 2]>) {
        if self.is_forked
            || !is_fork(self.host.federation(), &evidence)
            || evidence.iter().any(|certificate| self.is_backdated(certificate))
        {
            return;
        }
        tracing::error!(group = %self.id, epoch = evidence[0].choice.slot, "two certificates for one epoch");
        self.is_forked = true;
        rows::FORKS.put(self.host.store(), self.id, &(), &evidence);
        rows::ATTENTION.put(self.host.store(), self.id, &(), &());
        self.tell_peers(&EpochPeerMessage::Fork(evidence.clone()));
        for interest in [Interest::Live, Interest::Hint] {
            self.host.broadcast(self.id, interest, EpochReply::Fork(evidence.clone()));
        }
    }

    pub fn tell_of_fork(&mut self, session: u64) {
        if self.is_forked
            && let Some(evidence) = rows::FORKS.get(self.host.store(), self.id, &())
        {
            self.reply(session, EpochReply::Fork(evidence));
        }
    }

    /// The peer seems to hold every epoch below `slot`.
    pub fn expect(&mut self, peer: NodeId, slot: u64) {
        if slot > self.slot() && peer != self.host.id() {
            let claim = self.learner.ahead.entry(peer.relay).or_insert((peer, slot));
            *claim = (peer, slot.max(claim.1));
        }
    }

    /// Asks every peer what it holds.
    pub fn probe(&mut self) {
        if self.learner.probed_at.is_none_or(|at| self.now >= at + ASK_AGAIN_AFTER + self.host.own_lag()) {
            self.learner.probed_at = Some(self.now);
            for peer in self.peers() {
                if self.busy.learner.probes.take(peer.relay, self.now, queueing(self.host, peer)) {
                    self.host.send(peer, EpochPeerMessage::Fetch { group: self.id, from: u64::MAX });
                }
            }
        }
    }

    pub fn is_behind(&self) -> bool {
        self.learner.ahead.values().any(|(_, slot)| *slot > self.slot())
    }

    pub fn tell_newest(&mut self, to: NodeId) {
        if let Some(newest) = self.newest().filter(|_| to != self.host.id()) {
            tell_holds(self.host, to, self.id, newest);
        }
    }

    pub fn spawn(&mut self, work: Work) {
        let (id, store, base) = (self.id, self.host.store(), &mut self.busy.learner.base);
        if base.rows.is_none() {
            base.rows =
                Part::Observer.read(store, id).and_then(|row| Some([row, Part::Roster.read(store, id)?]));
        }
        let base = base.clone();
        self.learner.is_working = true;
        self.wake_by(self.now + FETCH_TIMEOUT);
        self.load.note_started();
        self.host.spawn(Job { group: self.id, started_at: self.now, base, work });
    }

    pub fn handle_job_done(&mut self, done: JobDone) {
        self.learner.is_working = false;
        match (done.work, done.result) {
            (Work::Validate(value), Ok(advance)) => {
                self.learner.validated = Some((value.hash(), value, advance))
            }
            (Work::Validate(value), Err(error)) => self.handle_invalid(&value, &error.to_string()),
            (Work::Apply { epochs, .. }, Ok(advance)) => self.install(epochs, advance),
            (Work::Resume { checkpoint, .. }, Ok(advance)) => self.install_checkpoint(checkpoint, advance),
            (Work::Resume { checkpoint, source, .. }, Err(Error::ChapterMissing(wanted))) => {
                self.fetch_chapters(checkpoint, source, wanted)
            }
            (Work::Resume { source, .. }, Err(error)) => {
                tracing::warn!(group = %self.id, ?source, %error, "cannot start from a checkpoint");
                self.learner.ahead.remove(&source.relay);
            }
            (Work::Apply { epochs, source, .. }, Err(error)) => {
                tracing::warn!(group = %self.id, ?source, %error, "cannot apply an epoch");
                self.voter.discard(&epochs[0].value);
                self.learner.ahead.remove(&source.relay);
                // If the two have forked, the peer finds out from this.
                self.tell_newest(source);
                if source == self.host.id() {
                    // Otherwise the same votes would start the same job again.
                    let slot = self.slot();
                    self.learner.tally.forget_below(slot + 1);
                }
                self.probe();
            }
        }
    }

    pub fn tend_learning(&mut self) {
        while !self.learner.is_working && self.learn_next() {}
        if !self.learner.is_working && !self.tend_gathering() && !self.start_resuming() {
            self.fetch_if_behind();
        }
    }

    /// Whether there was something to learn from.
    fn learn_next(&mut self) -> bool {
        let federation = self.host.federation().clone();
        let slot = self.slot();
        if let Some((source, mut epochs)) = self.learner.fetched.take() {
            epochs.retain(|epoch| epoch.number() >= slot);
            if !epochs.is_empty() {
                self.spawn(Work::Apply { epochs, source, federation });
            }
            return true;
        }
        let Some(certificate) = self.learner.tally.certificate(slot) else { return false };
        let hash = certificate.choice.value;
        if let Some((_, value, advance)) = self.learner.validated.take_if(|(held, ..)| *held == hash) {
            self.install(vec![Epoch { certificate, value }], advance);
            return true;
        }
        let stored = rows::value(self.host.store(), self.id, &hash);
        let Some(value) = stored.or_else(|| self.voter.value(&hash).cloned()) else {
            // The voters are about to hold it, and will say so.
            return false;
        };
        self.spawn(Work::Apply {
            epochs: vec![Epoch { certificate, value }],
            source: self.host.id(),
            federation,
        });
        true
    }

    fn fetch_if_behind(&mut self) {
        let slot = self.slot();
        if let Some((relay, asked_at)) = self.learner.fetching {
            let claim = self.learner.ahead.get(&relay).map_or(0, |(_, claimed)| claimed.saturating_sub(slot));
            let queued_until =
                Some(self.load.history_at[relay.index()]).filter(|_| claim > FEW_EPOCHS as u64);
            let since = queued_until.map_or(asked_at, |at| at.clamp(asked_at, asked_at + LONGEST_FETCH));
            if !self.is_due(since + FETCH_TIMEOUT + self.host.own_lag()) {
                return;
            }
            self.learner.ahead.remove(&relay);
            self.learner.fetching = None;
            self.probe();
        }
        self.learner.ahead.retain(|_, (_, claimed)| *claimed > slot);
        // Drawn at random, so that a near relay which claims much and sends nothing cannot stall this one.
        let sources = self.learner.ahead.values().map(|(peer, _)| *peer);
        let sources = sources.filter(|peer| self.learner.offers.first_at(peer.relay).is_none());
        let (answering, silent): (Vec<_>, Vec<_>) =
            sources.partition(|peer| self.host.round_trip(*peer).is_some());
        let sources = if answering.is_empty() { silent } else { answering };
        if sources.is_empty() {
            self.learner.behind_since = None;
            return;
        }
        let since = *self.busy.learner.behind_since.get_or_insert(self.now);
        if self.learner.tally.has_votes_in(slot) && !self.is_due(since + VOTES_GRACE) {
            return;
        }
        let peer = sources[rand::Rng::next_u32(self.host.rng()) as usize % sources.len()];
        self.host.send(peer, EpochPeerMessage::Fetch { group: self.id, from: slot });
        self.learner.fetching = Some((peer.relay, self.now));
        self.wake_by(self.now + FETCH_TIMEOUT);
    }

    fn install(&mut self, epochs: Vec<Epoch>, advance: Advance) {
        self.note_keeping(&advance.state.roster);
        let (id, unix_s) = (self.id, self.host.clock().unix_s);
        let newest = epochs.last().expect("a job has at least one value").certificate.choice;
        let (mut acceptor, mut vacated) = (self.row.acceptor.clone(), BTreeSet::new());
        let mut checkpoints = Vec::new();
        for (epoch, Step { transition, standing, reset_by, lacks_welcome, value, chapter }) in
            epochs.into_iter().zip(advance.steps)
        {
            let store = self.host.store();
            let choice = epoch.certificate.choice;
            if !acceptor.state().voted.iter().any(|vote| vote.choice.value == choice.value) {
                rows::put_value(store, id, &choice.value, &value);
            }
            chapters::keep(store, id, &transition.purged.pages);
            let purged = super::purges::note(store, id, &transition.purged.boards);
            rows::CERTIFICATES.put(store, id, &choice.slot, &epoch.certificate);
            rows::STANDING.put(store, id, &(), &standing);
            chapters::keep(store, id, &chapter);
            reset_by.iter().for_each(|device| rows::RESETS.put(store, id, device, &unix_s));
            for change in &transition.access {
                let seat =
                    (change.before != Access::None).then(|| rows::SEATS.get(store, id, &change.device));
                let mut since = seat.flatten().map_or(choice.slot, |seat| seat.since);
                if change.after == Access::None {
                    vacated.insert(std::mem::replace(&mut since, choice.slot));
                }
                let seat = SeatRow { access: change.after, since, expires_unix_s: change.expires_unix_s };
                rows::SEATS.put(store, id, &change.device, &seat);
                if change.before == Access::None
                    && let Some(seat) = advance.state.roster.seat(change.device)
                {
                    super::seatings::note(store, seat.user, id);
                }
                if change.before == Access::Write && change.after != Access::Write {
                    rows::LOSSES.put(store, id, &change.device, &choice.slot);
                }
            }
            if transition.is_checkpoint && !value.welcome.is_empty() {
                checkpoints.push(choice.slot);
            }
            acceptor.advance();
            self.note_learned(&transition);
            let revoked_in = transition.revokes().then_some(choice.slot);
            let admitted = Vec::from_iter(transition.admissions());
            let added_in = (!admitted.is_empty()).then_some(choice.slot);
            self.learned.push_back(Learned {
                group: id,
                standing,
                revoked_in,
                added_in,
                admitted,
                lacks_welcome,
                purged,
            });
        }
        self.review_horizon(checkpoints.last().copied());
        vacated.extend(checkpoints);
        rows::drop_spent_welcomes(self.host.store(), id, vacated);
        self.finish_install(acceptor, advance.state, newest);
    }

    /// Moves on to the slot after `newest`.
    pub fn finish_install(&mut self, acceptor: Acceptor, state: State, newest: Choice) {
        let (id, store) = (self.id, self.host.store());
        Part::Observer.write(store, id, &state.rows[0]);
        Part::Roster.write(store, id, &state.rows[1]);
        self.set_acceptor(acceptor);
        self.roster = Some(state.roster);
        let slot = self.slot();
        let learner = &mut self.learner;
        (learner.base.observer, learner.base.rows) = (Some(state.observer), Some(state.rows));
        (learner.validated, learner.fetching, learner.behind_since) = (None, None, None);
        learner.tally.forget_below(slot);
        self.voter.close_slot();
        self.suspension.close_slot();
        (self.inquiry, self.clearance, self.finishing) = Default::default();
        let hears = self.host.relays_in_touch(id);
        // A release waits for this node's own disk too.
        let own = self.audience.is_withholding().then(|| self.host.id());
        for peer in self.peers().into_iter().chain(own) {
            let holds = EpochPeerMessage::Holds { group: id, epoch: newest.slot, value: newest.value, hears };
            self.host.send_when_synced(peer, holds);
        }
        self.review_scarce();
        self.review_pool();
        self.note_epoch(newest.ballot);
        self.touch();
    }

    /// An epoch that is held already may show a fork, or bring a Welcome that is missing here.
    fn compare(&mut self, epoch: Epoch) {
        let Some(own) = self.certificate(epoch.number()) else { return };
        let hash = own.choice.value;
        if hash != epoch.certificate.choice.value {
            self.handle_fork(Box::new([own, epoch.certificate]));
        } else if self.audience.lacks_welcome(epoch.number())
            && epoch.value.hash() == hash
            && job::is_complete(&epoch.value)
        {
            rows::put_value(self.host.store(), self.id, &hash, &epoch.value);
            self.audience.note_welcome(epoch.number());
        }
    }

    /// Whether it is under keys that the group has left behind, and so may be a forgery.
    pub fn is_backdated(&mut self, certificate: &Certificate) -> bool {
        is_backdated(&self.host.federation().clone(), certificate, || self.certificate(self.newest()?))
    }

    fn certificate(&mut self, epoch: u64) -> Option<Certificate> {
        rows::CERTIFICATES.get(self.host.store(), self.id, &epoch)
    }
}
