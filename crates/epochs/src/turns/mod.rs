//! Choosing the committer. This affects only progress: Paxos is safe whoever proposes.
//!
//! A relay passes on the proposals of one device at most, the one that it prompted. It prompts when an
//! intent is submitted to it and no ballot is in use, or when intents have waited too long for the ballot's
//! holder. Relays that prompt at once start the same round, the highest ballot wins it, and the others'
//! devices are dismissed instead of trying again.

mod prompting;

use std::collections::BTreeMap;

use tessellate_wire::epoch::{Ballot, Claim, EpochReply};
use tessellate_wire::{DeviceId, NodeId, Set, Time};

use super::busy::Group;
use super::{Caller, Host};
use crate::timers::{IN_USE, SLOWEST_ANSWER};

const MAX_CANDIDATES: usize = 1024;

pub struct Turns {
    /// The highest ballot seen, which a node that cannot vote yet follows too.
    seen: Claim,
    seen_via: Option<NodeId>,
    active_at: Option<Time>,
    /// The steps taken in this slot. Each counts as activity once, so that repeating one holds nothing up.
    steps: Set<(DeviceId, Phase)>,
    turn: Option<Turn>,
    /// The last turn, if it ran out of time in this slot. Its proposal may be crossing a narrow line.
    overrun: Option<Turn>,
    opening: Option<Opening>,
    /// It gets the turn once the node has a place for the group.
    queued: Option<Volunteer>,
    failures: u32,
    failed_at: Option<Time>,
    /// How often each device has failed to commit. Any other is asked first.
    strikes: BTreeMap<DeviceId, u32>,
    /// How often each has said at once that it cannot commit. That is no fault, and may be why it asks for a reset.
    declined: BTreeMap<DeviceId, u32>,
    /// The session that last offered a commit of its own in this slot. Copies of a store share a seat and its
    /// misses, and this one may be the only one of them that can commit.
    offering: Option<u64>,
    /// Sessions that submitted or volunteered, with the seat that each can commit as.
    callers: BTreeMap<u64, DeviceId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    One,
    Two,
}

#[derive(Clone, Copy)]
struct Turn {
    session: u64,
    seat: DeviceId,
    since: Time,
    /// A higher ballot than this, by another device, ends the turn.
    began_after: Ballot,
    has_own_commit: bool,
    has_seen_epoch: bool,
}

#[derive(Clone, Copy)]
struct Volunteer {
    session: u64,
    seat: DeviceId,
    has_own_commit: bool,
}

/// Why a committer is needed now.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Opening {
    /// Only this relay knows. If it has no device to ask, it tells the others.
    Local,
    Shared,
}

impl Turns {
    pub fn new(promised: Claim, has_intents: bool) -> Turns {
        Turns {
            seen: promised,
            seen_via: None,
            active_at: None,
            steps: Set::default(),
            turn: None,
            overrun: None,
            opening: has_intents.then_some(Opening::Shared),
            queued: None,
            failures: 0,
            failed_at: None,
            strikes: BTreeMap::new(),
            declined: BTreeMap::new(),
            offering: None,
            callers: BTreeMap::new(),
        }
    }

    pub fn session(&self) -> Option<u64> {
        self.turn.map(|turn| turn.session)
    }

    /// The committer can only now start on the next epoch.
    pub fn note_release(&mut self, now: Time) {
        self.active_at = self.active_at.map(|_| now);
    }

    fn misses(&self, device: DeviceId) -> u32 {
        [&self.strikes, &self.declined].into_iter().filter_map(|counts| counts.get(&device)).sum()
    }

    fn strike(&mut self, device: DeviceId) {
        *self.strikes.entry(device).or_default() += 1;
    }

    fn remember(&mut self, session: u64, seat: DeviceId) {
        if self.callers.len() >= MAX_CANDIDATES {
            self.callers.pop_first();
        }
        self.callers.insert(session, seat);
    }
}

impl<H: Host> Group<'_, H> {
    pub fn note_submission(&mut self, caller: Caller) {
        self.turns.remember(caller.session, caller.device);
        if self.turns.turn.is_none() && !self.is_in_use() && self.turns.failures == 0 {
            self.turns.opening = Some(Opening::Local);
        }
    }

    /// A genuine request under this ballot has arrived.
    pub fn note_ballot(&mut self, via: NodeId, claim: &Claim, phase: Phase) {
        self.note_step(claim.ballot, phase);
        let turns = &mut self.busy.turns;
        // A voter may repeat what this node's own committer has proposed.
        let is_own = claim.ballot == turns.seen.ballot
            && turns.turn.is_some()
            && turns.seen_via == Some(self.host.id());
        if claim.ballot < turns.seen.ballot || is_own && via != self.host.id() {
            return;
        }
        if claim.ballot > turns.seen.ballot || phase == Phase::Two {
            turns.seen = claim.clone();
        }
        turns.seen_via = Some(via);
        if turns.steps.insert((claim.ballot.device, phase)) {
            (turns.active_at, turns.opening) = (Some(self.now), None);
        }
        if turns.turn.is_some_and(|turn| claim.ballot > turn.began_after && via != self.host.id()) {
            self.dismiss();
        }
    }

    pub fn note_epoch(&mut self, chosen_under: Ballot) {
        let slot = self.slot();
        let Group { busy, now, .. } = self;
        let turns = &mut busy.turns;
        turns.active_at = turns.active_at.map(|_| *now);
        (turns.failures, turns.failed_at, turns.overrun) = (0, None, None);
        turns.steps.clear();
        turns.declined.clear();
        turns.offering = None;
        if let Some(turn) = &mut turns.turn {
            (turn.has_own_commit, turn.has_seen_epoch) = (false, true);
        }
        if busy.pool.waiting(slot).next().is_none() {
            turns.opening = None;
        }
        if busy.pool.take_overdue(*now) {
            turns.strike(chosen_under.device);
            if turns.turn.is_some_and(|turn| turn.seat == chosen_under.device) {
                self.vacate();
            } else if turns.seen.ballot == chosen_under {
                (turns.active_at, turns.opening) = (None, Some(Opening::Shared));
            }
        }
    }

    pub fn handle_vacated(&mut self, from: NodeId, ballot: Ballot) {
        if ballot == self.turns.seen.ballot && self.turns.seen_via == Some(from) {
            self.turns.active_at = None;
            if self.has_waiting() {
                self.turns.opening = Some(Opening::Shared);
            }
        }
    }

    pub fn handle_wanted(&mut self) {
        if !self.is_in_use() && self.turns.turn.is_none() {
            self.turns.opening.get_or_insert(Opening::Shared);
        }
    }

    pub fn handle_volunteer(&mut self, caller: Caller, seat: DeviceId, has_own_commit: bool) {
        self.turns.remember(caller.session, seat);
        if has_own_commit {
            self.turns.declined.remove(&seat);
            self.turns.offering = Some(caller.session);
        }
        let earlier = self.turns.queued.take_if(|queued| queued.session == caller.session);
        let has_own_commit = has_own_commit || earlier.is_some_and(|earlier| earlier.has_own_commit);
        self.consider(Volunteer { session: caller.session, seat, has_own_commit });
        if self.turns.queued.is_some_and(|queued| queued.session == caller.session) {
            self.reply(caller.session, EpochReply::Queued);
        }
    }

    fn consider(&mut self, volunteer: Volunteer) {
        let (Volunteer { session, seat, has_own_commit }, Some(roster)) = (volunteer, self.roster()) else {
            return;
        };
        let is_free = match self.turns.turn {
            Some(turn) => (turn.session, turn.seat) == (session, seat),
            None if self.turns.queued.is_some() || self.is_in_use() => false,
            None => !self.has_waiting() || self.is_trusted(&roster, seat),
        };
        if is_free && (has_own_commit || self.has_waiting() || self.turns.turn.is_some()) {
            if self.turns.turn.is_none() && !self.take_place(roster.user_of(seat)) {
                self.turns.queued = Some(volunteer);
                return;
            }
            // Asking again repeats the prompt, and buys no time.
            let since = self.turns.turn.map_or(self.now, |turn| turn.since);
            let has_own_commit = has_own_commit || self.turns.turn.is_some_and(|turn| turn.has_own_commit);
            self.begin_turn(session, seat, since, has_own_commit);
        } else if self.turns.session() == Some(session) {
            // It now wants to commit as another seat.
            self.vacate();
        } else {
            self.tell_dismissed(session);
        }
    }

    /// Whether this relay's committer has work.
    pub fn is_committing(&self) -> bool {
        self.turns.turn.is_some_and(|turn| turn.has_own_commit || self.has_waiting())
    }

    pub fn handle_decline(&mut self, caller: Caller) {
        self.turns.queued.take_if(|queued| queued.session == caller.session);
        let Some(turn) = self.turns.turn.filter(|turn| turn.session == caller.session) else { return };
        self.turns.offering.take_if(|session| *session == caller.session);
        if self.turns.steps.contains(&(turn.seat, Phase::One)) {
            return self.fail_turn();
        }
        // A link's holder gives up its turn once it is in, and the next holder has the same seat.
        if self.has_waiting() {
            *self.turns.declined.entry(turn.seat).or_default() += 1;
        }
        self.vacate();
    }

    /// Whether the caller may propose under this ballot. If not, it is told so.
    pub fn has_turn(&mut self, caller: Caller, ballot: Ballot) -> bool {
        let has_turn =
            self.turns.turn.is_some_and(|turn| (turn.session, turn.seat) == (caller.session, ballot.device));
        if !has_turn {
            self.tell_dismissed(caller.session);
        } else if self.host.has_slow_majority(self.id) {
            self.reply(caller.session, EpochReply::SlowDisks);
        }
        has_turn
    }

    /// Whether the caller's proposal has come after its turn, but before any other has begun.
    pub fn takes_late_proposal(&mut self, caller: Caller, ballot: Ballot) -> bool {
        let is_its = |turn: &mut Turn| (turn.session, turn.seat) == (caller.session, ballot.device);
        self.turns.overrun.take_if(is_its).is_some() && ballot == self.turns.seen.ballot
    }

    pub fn fail_turn(&mut self) {
        if let Some(turn) = self.turns.turn {
            self.turns.strike(turn.seat);
            self.vacate();
        }
    }

    /// Whether new intents are left to the holder of the newest ballot.
    fn is_in_use(&self) -> bool {
        self.turns.active_at.is_some_and(|at| self.now < at + IN_USE) || self.awaits_slow_relay()
    }

    /// Another ballot would only wait for the same relay again.
    fn awaits_slow_relay(&self) -> bool {
        let is_within = |wait| self.turns.active_at.is_some_and(|at| self.now < at + wait);
        // A proposal waits for assents and then for votes.
        let writes = self.turns.steps.iter().map(|(_, phase)| if *phase == Phase::One { 1 } else { 2 }).max();
        is_within(SLOWEST_ANSWER) && (self.lacks_fourth_promise() || self.awaits_only_relays())
            || writes.is_some_and(|writes| is_within(SLOWEST_ANSWER * writes))
                && self.host.has_slow_majority(self.id)
    }
}
