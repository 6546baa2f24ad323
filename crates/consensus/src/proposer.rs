//! The committer's side: one phase 1, then only phase 2 for as long as the ballot holds. The first phase 2 need
//! not wait for phase 1, if it is [early](crate::early).

use std::collections::BTreeMap;
use std::time::Duration;

use tessellate_wire::epoch::{Accept, Ballot, Choice, Claim, Prepare, Promise, Proposal, RoundMark};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{DeviceId, Federation, GroupId, Hash, RelayId, RelaySet, SecretKey, StreamId, Time};

use crate::Verifier;
use crate::phase1::{self, Allowed, Prepares};
use crate::quorum::quorums;

const FIRST_RETRY: Duration = Duration::from_millis(700);
const LONGEST_RETRY: Duration = Duration::from_secs(5);

/// One device's proposals in one group. It needs no storage, but `stream` must differ after each restart,
/// and a stream must get only one `Proposer` for a group.
///
/// - On a `Prompt` with a claim, call [`Self::begin`]. On `Dismissed` or a lost connection, [`Self::stop`].
/// - Pass every `Promise` to [`Self::handle_promise`].
/// - While there is something to commit, call [`Self::poll`] until it returns `None`: after each prompt,
///   promise and new epoch, and at [`Self::deadline`].
///
/// The outcome is the slot's certificate, which arrives as an epoch and may hold another device's value.
#[derive(Debug, Clone)]
pub struct Proposer {
    group: GroupId,
    key: SecretKey,
    stream: StreamId,
    /// The last ballot used, kept between turns so that it never gets a second value in a slot.
    claim: Claim,
    proposed: Option<Accept>,
    /// The last early proposal. A slot gets only one, since it may cost a further ballot.
    early: Option<Choice>,
    /// The highest ballot that a relay is known to have promised, if it is above ours.
    to_beat: Option<Ballot>,
    promises: BTreeMap<RelayId, Promise>,
    marks: BTreeMap<RelayId, RoundMark>,
    turn: Option<Turn>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    /// Send this as `EpochRequest::Prepare`.
    Prepare(Prepare),
    /// The slot is free. Build a value, store it, and call [`Proposer::propose`], now or later.
    Choose,
    /// Send this as `EpochRequest::Accept`, with the value if its hash is that of the device's own.
    Accept(Accept),
}

#[derive(Debug, Clone, Default)]
struct Turn {
    slot: u64,
    has_prepared: bool,
    /// The ballot is known to be too low, and serves only to collect the marks for a higher round.
    is_probe: bool,
    /// The quorum that leaves the slot free, once `Choose` has been reported.
    free_by: Option<Vec<Promise>>,
    /// Relays are completing an early proposal, and are not late yet.
    is_left_to_relays: bool,
    retry_at: Option<Time>,
    /// Nothing is repeated before then either.
    excused_until: Time,
    retries: u32,
}

impl Proposer {
    pub fn new(group: GroupId, key: SecretKey, stream: StreamId) -> Proposer {
        Proposer {
            group,
            key,
            stream,
            claim: Claim::ZERO,
            proposed: None,
            early: None,
            to_beat: None,
            promises: BTreeMap::new(),
            marks: BTreeMap::new(),
            turn: None,
        }
    }

    /// Starts a turn. `claim` is what the relay has promised.
    pub fn begin(&mut self, federation: &Federation, claim: Claim) {
        self.turn = Some(Turn::default());
        if claim.ballot != self.claim.ballot
            && phase1::is_valid_claim(federation, &mut Verifier::default(), self.group, &claim)
        {
            claim.backing.iter().for_each(|mark| self.note_mark(mark.clone()));
            self.note_rival(claim.ballot);
        }
    }

    pub fn stop(&mut self) {
        self.turn = None;
    }

    pub fn is_active(&self) -> bool {
        self.turn.is_some()
    }

    pub fn handle_promise(&mut self, federation: &Federation, promise: Promise, mark: RoundMark) {
        let ballot = promise.statement.ballot;
        if (promise.statement.group, mark.statement.group) != (self.group, self.group) {
            return;
        }
        let reached = self.marks.values().filter(|held| held.statement.round >= mark.statement.round);
        let reached: RelaySet = reached.map(|held| held.relay).collect();
        if reached.len() < MAJORITY && !reached.contains(mark.relay) && mark.is_valid(federation) {
            self.note_mark(mark);
        }
        let is_known = self.promises.get(&promise.relay) == Some(&promise)
            || ballot > self.claim.ballot && Some(ballot) <= self.to_beat;
        if ballot < self.claim.ballot
            || is_known
            || !phase1::is_genuine(federation, &mut Verifier::default(), &promise)
        {
            return;
        }
        if ballot == self.claim.ballot {
            self.promises.insert(promise.relay, promise);
        } else {
            self.note_rival(ballot);
        }
    }

    /// `slot` is the device's newest epoch plus one, and `is_member` answers for that newest epoch.
    pub fn poll(
        &mut self,
        federation: &Federation,
        now: Time,
        slot: u64,
        is_member: impl Fn(&DeviceId) -> bool,
    ) -> Option<Step> {
        let turn = self.turn.as_mut()?;
        if turn.slot != slot {
            if self.proposed.as_ref().is_some_and(|accept| accept.proposal.choice.slot == slot)
                || self.early.is_some_and(|early| (early.slot, early.ballot) == (slot, self.claim.ballot))
            {
                // An earlier turn left this slot open. A new ballot frees the device from that value.
                self.to_beat = self.to_beat.max(Some(self.claim.ballot));
            }
            // Three promises hold for one slot only.
            let has_prepared = self.promises.len() > MAJORITY;
            *turn = Turn { slot, has_prepared, ..Turn::default() };
        }
        let is_late = turn.retry_at.is_some_and(|at| now >= at.max(turn.excused_until));
        turn.is_left_to_relays &= !is_late;
        // Losing a race is no reason to start another: that waits for a retry, by when a relay that
        // has seen the winner has dismissed this device.
        let may_outbid = is_late || turn.is_probe || turn.retry_at.is_none() && turn.free_by.is_none();
        if may_outbid && self.outbid() {
            return Some(self.prepare(now));
        }
        let turn = self.turn.as_mut()?;
        if !turn.has_prepared {
            return Some(self.prepare(now));
        }
        let proposed = self.proposed.as_ref().filter(|accept| accept.proposal.choice.slot >= slot);
        match proposed {
            Some(accept) if is_late || turn.retry_at.is_none() => {
                turn.wait(now);
                Some(Step::Accept(accept.clone()))
            }
            Some(_) => None,
            None if turn.free_by.is_some() => None,
            // With no timer running, promises kept from an earlier slot have turned out not to suffice.
            None => self
                .settle(federation, now, is_late, is_member)
                .or_else(|| (is_late || self.deadline().is_none()).then(|| self.prepare(now))),
        }
    }

    /// Whether [`Step::Choose`] has been reported, and still holds.
    pub fn is_free_to_choose(&self) -> bool {
        self.turn.as_ref().is_some_and(|turn| turn.free_by.is_some())
    }

    /// Proposes the device's own value. `None` unless [`Step::Choose`] was reported for `slot` and still holds.
    pub fn propose(&mut self, now: Time, slot: u64, value: Hash) -> Option<Accept> {
        let promises = self.turn.as_mut().filter(|turn| turn.slot == slot)?.free_by.take()?;
        self.accept(now, value, promises)
    }

    /// Whether promises have been asked for in this slot, and nothing so far speaks against [`Self::propose_early`].
    pub fn may_propose_early(&self) -> bool {
        self.turn.as_ref().is_some_and(|turn| {
            turn.has_prepared
                && turn.free_by.is_none()
                && self.to_beat.is_none()
                && self.early.is_none_or(|early| early.slot < turn.slot)
                && self.proposed.as_ref().is_none_or(|accept| accept.proposal.choice.slot < turn.slot)
                && self
                    .promises
                    .values()
                    .all(|promise| promise.statement.slot < turn.slot || promise.statement.voted.is_empty())
        })
    }

    /// Proposes the device's own value without promises. If that leads to no epoch, [`Self::poll`] goes on with it.
    pub fn propose_early(&mut self, now: Time, slot: u64, value: Hash) -> Option<Accept> {
        let is_allowed = self.may_propose_early();
        let turn = self.turn.as_mut().filter(|turn| is_allowed && turn.slot == slot)?;
        (turn.retries, turn.is_left_to_relays) = (0, true);
        turn.wait(now);
        let choice = Choice { group: self.group, slot, ballot: self.claim.ballot, value };
        self.early = Some(choice);
        let proposal = Proposal { choice, signature: self.key.sign(&choice) };
        Some(Accept { proposal, backing: self.claim.backing.clone(), promises: Vec::new() })
    }

    /// The answer that is due at the deadline may be on its way until then, over a slow link.
    pub fn excuse_until(&mut self, until: Time) {
        self.turn.iter_mut().for_each(|turn| turn.excused_until = until);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.turn.as_ref()?.retry_at
    }

    fn note_mark(&mut self, mark: RoundMark) {
        if self.marks.get(&mark.relay).is_none_or(|held| held.statement.round < mark.statement.round) {
            self.marks.insert(mark.relay, mark);
        }
    }

    fn note_rival(&mut self, rival: Ballot) {
        if rival > self.claim.ballot {
            self.to_beat = self.to_beat.max(Some(rival));
        }
    }

    /// The highest marks of a majority, or none.
    fn backing(&self) -> Vec<RoundMark> {
        let mut backing: Vec<RoundMark> = self.marks.values().cloned().collect();
        backing.sort_by_key(|mark| std::cmp::Reverse(mark.statement.round));
        backing.truncate(if backing.len() >= MAJORITY { MAJORITY } else { 0 });
        backing
    }

    /// Moves to the highest round that the marks allow, if there is a ballot to beat.
    fn outbid(&mut self) -> bool {
        if self.to_beat.is_none() && self.claim.ballot.round > 0 {
            return false;
        }
        let backing = self.backing();
        let round = backing.last().map_or(0, |mark| mark.statement.round).saturating_add(1);
        if round <= self.claim.ballot.round {
            return false;
        }
        let ballot = Ballot { round, device: DeviceId(self.key.public().0), stream: self.stream };
        self.claim = Claim { ballot, backing };
        self.to_beat.take_if(|rival| *rival <= ballot);
        self.proposed = None;
        self.promises.clear();
        if let Some(turn) = &mut self.turn {
            let is_probe = self.to_beat.is_some();
            *turn = Turn { slot: turn.slot, retries: turn.retries, is_probe, ..Turn::default() };
        }
        true
    }

    fn prepare(&mut self, now: Time) -> Step {
        let turn = self.turn.as_mut().expect("only a turn prepares");
        turn.has_prepared = true;
        turn.wait(now);
        let signature = self.key.sign(&Prepares(self.group, turn.slot, self.claim.ballot));
        Step::Prepare(Prepare { slot: turn.slot, claim: self.claim.clone(), signature })
    }

    /// Ends phase 1 for the slot, if the promises suffice.
    fn settle(
        &mut self,
        federation: &Federation,
        now: Time,
        is_late: bool,
        is_member: impl Fn(&DeviceId) -> bool,
    ) -> Option<Step> {
        let turn = self.turn.as_mut()?;
        let usable = self
            .promises
            .values()
            .filter(|promise| phase1::speaks_for(federation, promise, turn.slot, &is_member));
        let largest = quorums(&usable.collect::<Vec<_>>(), phase1::signer)
            .into_iter()
            .rfind(|quorum| phase1::outweighs_a_liar(quorum, turn.slot))?;
        let allowed = phase1::allowed(&largest, turn.slot);
        let is_doubtful = phase1::has_lone_bare_vote(&largest, turn.slot);
        let promises = largest.into_iter().cloned().collect();
        let early = self.early.filter(|early| (early.slot, early.ballot) == (turn.slot, self.claim.ballot));
        match (allowed, early.map(|early| early.value)) {
            (Allowed::Any, None) => {
                (turn.free_by, turn.retry_at) = (Some(promises), None);
                Some(Step::Choose)
            }
            // The last promise may yet show that it was never chosen.
            (Allowed::Only(_), _) if is_doubtful && !is_late => None,
            (Allowed::Undecided, _) => None,
            (Allowed::Only(forced), Some(own)) if forced != own => {
                // The ballot has its value in this slot already.
                self.to_beat = self.to_beat.max(Some(self.claim.ballot));
                self.outbid().then(|| self.prepare(now))
            }
            (_, Some(_)) if turn.is_left_to_relays => None,
            (Allowed::Only(value), _) | (Allowed::Any, Some(value)) => {
                self.accept(now, value, promises).map(Step::Accept)
            }
        }
    }

    fn accept(&mut self, now: Time, value: Hash, promises: Vec<Promise>) -> Option<Accept> {
        // Marks for this very round let the next committer start one round higher without asking.
        let backing = self.backing();
        let turn = self.turn.as_mut()?;
        turn.retries = 0;
        turn.wait(now);
        let choice = Choice { group: self.group, slot: turn.slot, ballot: self.claim.ballot, value };
        let proposal = Proposal { choice, signature: self.key.sign(&choice) };
        self.proposed = Some(Accept { proposal, backing, promises });
        self.proposed.clone()
    }
}

impl Turn {
    fn wait(&mut self, now: Time) {
        self.retry_at = Some(now + LONGEST_RETRY.min(FIRST_RETRY * (1 << self.retries.min(3))));
        self.retries += 1;
    }
}
