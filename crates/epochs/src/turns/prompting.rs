//! Giving the turn to a device, and taking it away.

use std::collections::BTreeMap;
use std::time::Duration;

use tessellate_group::Roster;
use tessellate_wire::device::Interest;
use tessellate_wire::epoch::{Claim, EpochPeerMessage, EpochReply};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{DeviceId, Time};

use super::{Group, Host, Opening, Turn};
use crate::timers::{KEEP_IDLE_TURN, MOST_PATIENCE, PATIENCE, PATIENCE_PER_INTENT, POLL};

const MOST_DOUBLINGS: u32 = 3;

impl<H: Host> Group<'_, H> {
    /// `has_waited` says that the group was in line for a place.
    pub fn tend_turns(&mut self, has_waited: bool) {
        if let Some(volunteer) = self.turns.queued.take().filter(|it| self.host.is_connected(it.session)) {
            self.consider(volunteer);
        }
        if self.turns.queued.is_some() || self.turns.turn.is_none() && !self.has_waiting() {
            return;
        }
        let Some(roster) = self.roster() else { return };
        self.tend_own_turn(&roster);
        let Some((_, oldest)) = self.pool.waiting(self.slot()).next() else { return };
        let answering = self.peers().into_iter().filter(|peer| self.host.round_trip(*peer).is_some()).count();
        let awaited = if self.silent_relays().len() + MAJORITY < RELAYS { MAJORITY + 1 } else { MAJORITY };
        let is_with_relays = self.awaits_only_relays() || self.awaits_slow_relay();
        let is_swamped = self.load.is_full() && !has_waited;
        if answering + 1 < awaited || is_swamped || is_with_relays {
            // Nobody is to blame, and nobody else would do better.
            if is_swamped || self.turns.turn.is_some() || self.candidate(&roster).is_some() {
                self.wake_by(self.now + POLL);
            }
            self.turns.failed_at = Some(self.now);
            return;
        }
        if has_waited && self.turns.opening.is_some() && self.turns.turn.is_none() {
            self.turns.failed_at = Some(self.now);
            return self.fill_opening(&roster, true);
        }
        if self.turns.opening == Some(Opening::Shared)
            && self.turns.turn.is_none()
            && self.candidate(&roster).is_none()
        {
            // The group goes idle until a member subscribes.
            return;
        }
        let turns = &self.turns;
        let starts = [turns.active_at, turns.failed_at, turns.turn.map(|turn| turn.since)];
        let due = starts.into_iter().flatten().fold(oldest, Time::max) + self.patience();
        let is_stalled = !self.learner.is_working && !self.has_unannounced() && self.is_due(due);
        // A doubtful device is asked only when a whole wait has passed with no better one stepping in.
        let takes_anyone = is_stalled && self.turns.opening.is_some();
        if is_stalled {
            self.handle_stall();
        }
        if self.turns.opening.is_some() && self.turns.turn.is_none() {
            self.fill_opening(&roster, takes_anyone);
        }
    }

    fn tend_own_turn(&mut self, roster: &Roster) {
        let Some(turn) = self.turns.turn else { return };
        let slot = self.slot();
        // It cannot commit its own removal, and must not be left to put that off.
        let must_yield = self.pool.unprompted(slot).any(|intent| roster.would_unseat(intent, turn.seat));
        if must_yield || !self.host.is_connected(turn.session) || roster.seat(turn.seat).is_none() {
            return self.vacate();
        }
        // A turn goes on to further epochs only with a place, or while no other group waits for one.
        let lacks_place = self.load.places.has_line() && !self.load.places.holds(self.id);
        if turn.has_seen_epoch && lacks_place && self.pool.unprompted(slot).next().is_some() {
            return self.vacate();
        }
        let last_step = self.turns.active_at.map_or(turn.since, |at| at.max(turn.since));
        let keep = if turn.has_own_commit { 2 * KEEP_IDLE_TURN } else { KEEP_IDLE_TURN };
        if !self.has_waiting() && !self.has_unannounced() && self.is_due(last_step + keep) {
            return self.dismiss();
        }
        self.prompt(turn.session, None);
        self.wake_by(self.now + POLL);
    }

    fn handle_stall(&mut self) {
        let turns = &mut self.busy.turns;
        let holder = turns.active_at.take().map(|_| turns.seen.ballot.device);
        if let Some(slow) = turns.turn.map(|turn| turn.seat).or(holder) {
            turns.strike(slow);
            turns.failures += 1;
        }
        (turns.failed_at, turns.opening) = (Some(self.now), Some(Opening::Shared));
        turns.overrun = turns.turn.or(turns.overrun);
        self.dismiss();
        self.probe();
    }

    fn fill_opening(&mut self, roster: &Roster, takes_anyone: bool) {
        let candidate = self.candidate(roster);
        match candidate {
            Some((session, seat)) if takes_anyone || self.is_trusted(roster, seat) => {
                if self.take_place(roster.user_of(seat)) {
                    self.begin_turn(session, seat, self.now, false);
                    self.wake_by(self.now + POLL);
                }
            }
            _ => {
                if self.turns.opening.replace(Opening::Shared) == Some(Opening::Local) {
                    self.tell_peers(&EpochPeerMessage::Wanted(self.id));
                }

                if candidate.is_some() {
                    self.wake_by(self.now + self.patience());
                }
            }
        }
    }

    /// The best connected device that can commit something. Authors come first, the oldest intent's foremost.
    fn candidate(&mut self, roster: &Roster) -> Option<(u64, DeviceId)> {
        let slot = self.slot();
        let mut authors = BTreeMap::new();
        for (place, (intent, _)) in self.pool.waiting(slot).enumerate() {
            authors.entry(intent.author()).or_insert(place);
        }
        let callers = self.turns.callers.iter().filter(|(session, _)| self.host.is_connected(**session));
        let callers = callers.map(|(session, seat)| (*session, *seat, false));
        let subscribers = self.host.subscribers(self.id).into_iter();
        let subscribers =
            subscribers.map(|(caller, interest)| (caller.session, caller.device, interest == Interest::Hint));
        let mut ranked: Vec<_> = (callers.chain(subscribers))
            .filter_map(|(session, device, is_lazy)| {
                let doubt = (self.turns.misses(device), roster.seat(device)?.is_suspect);
                let place = authors.get(&device).copied().unwrap_or(usize::MAX);
                let has_no_offer = self.turns.offering != Some(session);
                Some((doubt, place, has_no_offer, is_lazy, std::cmp::Reverse(session), device))
            })
            .collect();
        ranked.sort_unstable();
        let ranked = || ranked.iter().map(|(.., session, device)| (session.0, *device));
        let unseats =
            |device| self.pool.waiting(slot).map(move |(intent, _)| roster.would_unseat(intent, device));
        let unthreatened = ranked().find(|(_, device)| !unseats(*device).any(|unseats| unseats));
        unthreatened.or_else(|| ranked().find(|(_, device)| !unseats(*device).all(|unseats| unseats)))
    }

    pub(super) fn is_trusted(&self, roster: &Roster, device: DeviceId) -> bool {
        self.turns.misses(device) == 0
            && roster.seat(device).is_some_and(|seat| !seat.is_suspect)
            && !self.pool.waiting(self.slot()).any(|(intent, _)| roster.would_unseat(intent, device))
    }

    fn patience(&self) -> Duration {
        let waiting = self.pool.waiting(self.slot()).count() as u32;
        // Busy nodes show in slow heartbeats and slow jobs. The second slowest peer is the last that phase 1 needs.
        let mut round_trips: Vec<Duration> =
            self.peers().into_iter().filter_map(|peer| self.host.round_trip(peer)).collect();
        round_trips.sort_unstable();
        let round_trip = round_trips.into_iter().take(MAJORITY).next_back().unwrap_or_default();
        let step = PATIENCE.max(3 * (round_trip + self.load.job_time())) + PATIENCE_PER_INTENT * waiting;
        // A device that has failed before has the turn only for want of a better one, and may be on a narrow line.
        let strikes = self.turns.turn.and_then(|turn| self.turns.strikes.get(&turn.seat)).copied();
        let doublings = self.turns.failures.saturating_sub(1).max(strikes.unwrap_or(0));
        (step * (1 << doublings.min(MOST_DOUBLINGS))).min(MOST_PATIENCE)
    }

    pub(super) fn has_waiting(&self) -> bool {
        self.pool.waiting(self.slot()).next().is_some()
    }

    pub(super) fn begin_turn(&mut self, session: u64, seat: DeviceId, since: Time, has_own_commit: bool) {
        let promised = &self.busy.row.acceptor.state().promised;
        let turns = &mut self.busy.turns;
        if promised.ballot > turns.seen.ballot {
            turns.seen = promised.clone();
        }
        let claim = turns.seen.clone();
        if turns.turn.is_none() {
            turns.steps.retain(|(device, _)| *device != seat);
        }
        turns.turn = Some(Turn {
            session,
            seat,
            since,
            began_after: claim.ballot,
            has_own_commit,
            has_seen_epoch: false,
        });
        (turns.opening, turns.overrun) = (None, None);
        self.pool.forget_prompts();
        self.prompt(session, Some(claim));
    }

    fn prompt(&mut self, session: u64, mut claim: Option<Claim>) {
        let (slot, unix_s) = (self.slot(), self.host.clock().unix_s);
        while claim.is_some() || self.pool.unprompted(slot).next().is_some() {
            self.load.places.occupy(self.id, self.now);
            let intents = self.pool.take_unprompted(slot);
            self.reply(session, EpochReply::Prompt { epoch: slot - 1, claim: claim.take(), intents, unix_s });
        }
    }

    /// Ends the turn early, and spares the other relays the wait for it.
    pub(super) fn vacate(&mut self) {
        self.dismiss();
        let holds_ballot =
            self.turns.seen_via == Some(self.host.id()) && self.turns.active_at.take().is_some();
        if holds_ballot {
            self.tell_peers(&EpochPeerMessage::Vacated { group: self.id, ballot: self.turns.seen.ballot });
        }
        if self.has_waiting() {
            self.turns.opening = Some(if holds_ballot { Opening::Shared } else { Opening::Local });
        }
    }

    pub(super) fn dismiss(&mut self) {
        if let Some(turn) = self.turns.turn.take() {
            self.tell_dismissed(turn.session);
        }
    }

    pub(super) fn tell_dismissed(&mut self, session: u64) {
        let intents_waiting = self.pool.waiting(self.slot()).count() as u32;
        self.reply(session, EpochReply::Dismissed { intents_waiting });
    }
}
