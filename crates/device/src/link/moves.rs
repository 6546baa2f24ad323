//! Leaving one relay for another: the reasons to, and taking up the one that answers.

use std::time::Duration;

use tessellate_wire::device::{Pong, ToRelay};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::{NodeId, RelayId, RelaySet, Time, encode};

use super::round::{Attempt, Goal, Step};
use super::session::Session;
use super::{Link, QUICK_ANSWER, SEEK_HOME_EVERY};
use crate::{ConnectionId, Output};

/// How long a relay that the device wants to leave is tried last.
const SHUN: Duration = Duration::from_secs(15);
/// The same once it has left one that misbehaved. It doubles each time.
const SHUN_IF_USELESS: Duration = Duration::from_secs(60);
/// For this long after a relay may be used again, it is given no second chance.
const PROBATION: Duration = Duration::from_secs(60);
/// Twice this under strain. Any longer, and a lying relay could hold a device for minutes.
const SETTLE_IN: Duration = Duration::from_secs(10);
const EXCUSED_SHARE: u32 = 6;
const SEEK_HOME_AFTER: Duration = Duration::from_secs(3);
const VISIT: Duration = Duration::from_secs(10);
/// TCP, TLS and WebSocket.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

impl Link {
    /// The relay answers but does not help. The device leaves if any other answers.
    /// A relay that has just taken in the devices of a failed one is slow for that reason, and is given time.
    pub fn change_relay(&mut self, now: Time) {
        if self.excused_until(now).is_none() {
            self.want_to_leave(now);
        }
    }

    /// Until when complaints of slowness come to nothing.
    pub fn excused_until(&self, now: Time) -> Option<Time> {
        Some(self.settles_at).filter(|until| now < *until && !self.is_on_probation(now))
    }

    /// Whether the device has lately left this relay for one that did better, and it shows no sign of load now.
    /// A device comes back within seconds, so a liar would otherwise hold it twice as long.
    pub fn is_on_probation(&self, now: Time) -> bool {
        !self.is_slow() && self.relay().is_some_and(|relay| now < self.probation_until[relay.index()])
    }

    /// A timeout, stretched while the system is under strain.
    pub fn patience(&self, usual: Duration, now: Time) -> Duration {
        if self.is_on_probation(now) { usual } else { self.strain.stretch(usual, now) }
    }

    /// Whether this many relays are in reach, but too many of them are swamped for as many receipts.
    pub fn is_short_of_signers(&self, wanted: usize, now: Time) -> bool {
        let unswamped = self.reachable().iter().filter(|relay| !self.is_swamped(*relay));
        unswamped.count() < wanted && wanted <= self.reachable().len() && !self.is_on_probation(now)
    }

    /// How many relays are in reach and not busy. Any others may be late to answer, or lack recent records.
    pub fn ready_relays(&self) -> usize {
        self.reachable().iter().filter(|relay| !self.is_busy(*relay)).count()
    }

    pub(super) fn is_busy(&self, relay: RelayId) -> bool {
        self.session.as_ref().is_some_and(|session| session.busy_relays.contains(relay))
    }

    pub(super) fn is_swamped(&self, relay: RelayId) -> bool {
        self.session.as_ref().is_some_and(|session| session.swamped.contains(relay))
    }

    pub fn is_leaving(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_unwanted)
    }

    /// The same for a complaint that may not be repeated. It takes effect once the relay has had its time.
    /// A relay without a majority is left anyway, but only for one that has a majority and has caught up.
    pub fn change_relay_in_time(&mut self, now: Time) {
        if self.reachable().len() < MAJORITY {
            return;
        }
        self.leaves_when_settled |= self.excused_until(now).is_some()
            && self.session.as_ref().is_some_and(|session| session.has_had_time(now));
        self.change_relay(now);
    }

    /// Leaves each relay for this at most once a minute, so that the device comes to rest if all are full.
    pub fn handle_disk_full(&mut self, now: Time) {
        let Some(session) = self.session.as_ref().filter(|session| session.has_had_time(now)) else { return };
        let known_until = &mut self.full_until[session.node.relay.index()];
        if *known_until <= now {
            *known_until = now + SHUN_IF_USELESS;
            self.leave_relay(now);
        }
    }

    /// The relay is serving a long read, which another might make the device begin again.
    pub fn postpone_going_home(&mut self, now: Time) {
        let planned = &mut self.next_round[Goal::Home as usize];
        *planned = (*planned).max(now + SEEK_HOME_AFTER);
    }

    /// Goes to that relay for a moment, even if it has let the device down.
    pub fn visit(&mut self, relay: RelayId, now: Time) {
        self.visit = Some((relay, now + VISIT));
        (self.shunned_until[relay.index()], self.next_round[Goal::Home as usize]) = (now, now);
    }

    /// The relay has done what no load explains.
    pub fn leave_relay(&mut self, now: Time) {
        self.want_to_leave(now);
        self.session.iter_mut().for_each(|session| session.has_misbehaved |= session.is_unwanted);
    }

    pub(super) fn want_to_leave(&mut self, now: Time) {
        if let Some(session) =
            self.session.as_mut().filter(|session| !session.is_unwanted && session.has_had_time(now))
        {
            session.is_unwanted = true;
            self.shunned_until[session.node.relay.index()] = now + SHUN;
        }
    }

    /// Returns whether a new session has begun. `hello` is only made if the connection is of use.
    pub fn handle_challenge(
        &mut self,
        connection: ConnectionId,
        hello: impl FnOnce() -> ToRelay,
        now: Time,
    ) -> bool {
        let (goal, is_hurried) = (self.goal(now), self.was_in_use(now) || self.is_failing_over(now));
        let is_unanswered =
            |attempt: &&mut Attempt| attempt.connection == connection && attempt.step == Step::Dialled;
        let Some(attempt) = self.attempts.iter_mut().find(is_unanswered) else { return false };
        self.distances[attempt.node.relay.index()] = Some(now - attempt.started);
        let is_urgent = goal == Some(Goal::Session);
        if !is_urgent && (attempt.goal == Goal::Session || self.round.is_none()) {
            self.drop_attempt(connection);
            return false;
        }
        let greeting = [Some(hello()), is_hurried.then_some(ToRelay::Hurry), Some(ToRelay::Ping)];
        let frame: Vec<u8> = greeting.iter().flatten().flat_map(encode).collect();
        if goal == Some(Goal::SecondOpinion) {
            attempt.step = Step::Listening(frame);
            return false;
        }
        attempt.step = Step::Greeted(now);
        self.outputs.push_back(Output::Send { connection, frame });
        // A relay that is only slow is not left for one that is busy, and only the pong will say.
        let takes_any = is_urgent && !self.is_only_slow(now);
        if takes_any {
            self.adopt(connection, now);
        }
        takes_any
    }

    fn is_only_slow(&self, now: Time) -> bool {
        self.session.as_ref().is_some_and(|session| !session.is_doubted(now) && !session.has_misbehaved)
            && self.reachable().len() >= MAJORITY
    }

    /// Returns whether a new session has begun.
    pub fn handle_pong(&mut self, connection: ConnectionId, pong: Pong, now: Time) -> bool {
        let Pong { reachable, busy, round_trips_ms, .. } = pong;
        let Some(NodeId { relay, .. }) = self.node_of(connection) else { return false };
        let is_busy = busy.contains(relay);
        self.busy_until[relay.index()] = now;
        busy.iter().for_each(|relay| self.busy_until[relay.index()] = now + SHUN);
        let has_moved = !self.is_session(connection) && self.weigh(connection, reachable, is_busy, now);
        if let Some(session) = self.session.as_mut().filter(|session| session.connection == connection) {
            session.handle_pong(now, pong);
            self.guess_distances(relay, round_trips_ms);
            self.failures = 0;
            self.note_reachable(reachable, now);
        }
        has_moved
    }

    /// Returns whether a new session has begun.
    pub fn handle_reachable(&mut self, connection: ConnectionId, reachable: RelaySet, now: Time) -> bool {
        if let Some(session) = self.session.as_ref().filter(|session| session.connection == connection) {
            // Only a pong shows that the relay has admitted the device.
            if session.reachable.is_some() {
                self.note_reachable(reachable, now);
            }
            return false;
        }
        let misses_own = self.relay().is_some_and(|own| !reachable.contains(own));
        let is_doubted = self.goal(now) == Some(Goal::SecondOpinion);
        let attempt = self.attempts.iter_mut().find(|attempt| attempt.connection == connection);
        let Some(Attempt { step: step @ Step::Listening(_), .. }) = attempt else { return false };
        if reachable.len() < SAVED_RELAYS {
            self.drop_attempt(connection);
        } else if misses_own
            && is_doubted
            && let Step::Listening(frame) = std::mem::replace(step, Step::Greeted(now))
        {
            self.outputs.push_back(Output::Send { connection, frame });
            self.adopt(connection, now);
        }
        self.is_session(connection)
    }

    fn note_reachable(&mut self, reachable: RelaySet, now: Time) {
        let earlier = self.session.as_mut().and_then(|session| session.reachable.replace(reachable));
        if reachable.len() < MAJORITY {
            // It may be the one that is cut off.
            self.working = RelayId::ALL.into_iter().collect();
            return;
        }
        if let Some(home) = self.home()
            && reachable.contains(home)
            && earlier.is_some_and(|was| !was.contains(home))
        {
            self.gateways.failures[home.index()] = 0;
            (self.home_back_at, self.next_round[Goal::Home as usize]) = (Some(now), now);
        }
        // What is late now is late from the outage. A liar can use that excuse for only a share of the time.
        if earlier.is_some_and(|earlier| earlier.len() < MAJORITY) {
            let earned = self.excused_at.map_or(SETTLE_IN, |at| ((now - at) / EXCUSED_SHARE).min(SETTLE_IN));
            (self.settles_at, self.excused_at) = (self.settles_at.max(now + earned), Some(now));
        }
        (self.is_cut_off, self.working, self.majority_found_at) = (false, reachable, None);
        self.next_round[Goal::Majority as usize] = now;
    }

    /// Takes up another relay that has said whom it hears from, if that is a gain. Returns whether it did.
    fn weigh(&mut self, connection: ConnectionId, reachable: RelaySet, is_busy: bool, now: Time) -> bool {
        let is_greeted =
            |attempt: &Attempt| attempt.connection == connection && matches!(attempt.step, Step::Greeted(_));
        let is_better = reachable.len() >= MAJORITY || reachable.len() > self.reachable().len();
        let is_suffering =
            self.session.as_ref().is_some_and(|session| self.suffers_at_busy_relay(session, now));
        let is_wanted = match self.goal(now).filter(|_| is_better && self.attempts.iter().any(is_greeted)) {
            Some(Goal::Session) => !is_busy || !self.is_only_slow(now),
            Some(Goal::Majority) if self.reachable().len() < SAVED_RELAYS => true,
            Some(Goal::Majority) if is_suffering && !is_busy => true,
            // What gave a neighbour its majority back will mostly do the same for the present relay in a moment.
            Some(Goal::Majority) if self.relay().is_some_and(|own| reachable.contains(own)) => {
                now - *self.majority_found_at.get_or_insert(now) > QUICK_ANSWER * 2 && !is_busy
            }
            // A relay that has just started lacks recent edits.
            Some(Goal::Majority | Goal::Relief) => !is_busy,
            Some(goal @ (Goal::Home | Goal::Gateway)) => {
                let usual = self.session.as_ref().map_or(Duration::ZERO, |session| session.round_trip);
                let is_quick =
                    |one: &Attempt| matches!(one.step, Step::Greeted(at) if now - at < usual + QUICK_ANSWER);
                !is_busy
                    && self.attempts.iter().any(|one| is_greeted(one) && one.goal == goal && is_quick(one))
            }
            Some(Goal::SecondOpinion) | None => false,
        };
        if is_wanted {
            self.adopt(connection, now);
        } else {
            self.drop_attempt(connection);
            // Where others are busy too, each further complaint would only cost them a round of handshakes.
            if is_busy && self.goal(now) == Some(Goal::Session) {
                self.settles_at = self.settles_at.max(now + SETTLE_IN * self.strain.factor(now).min(2));
            }
        }
        is_wanted
    }

    /// No relay is further than the way through this one.
    fn guess_distances(&mut self, through: RelayId, round_trips_ms: [u16; RELAYS]) {
        let Some(first_leg) = self.distances[through.index()] else { return };
        for (guess, ms) in self.guesses.iter_mut().zip(round_trips_ms).filter(|(_, ms)| *ms > 0) {
            let distance = first_leg + Duration::from_millis(ms.into()) * HANDSHAKE_ROUND_TRIPS;
            *guess = Some(guess.map_or(distance, |earlier| earlier.min(distance)));
        }
    }

    fn adopt(&mut self, connection: ConnectionId, now: Time) {
        let Some(Attempt { node, step: Step::Greeted(greeted_at), .. }) =
            self.attempts.extract_if(.., |attempt| attempt.connection == connection).next()
        else {
            return;
        };
        let session = Session::new(connection, node, greeted_at, now);
        if let Some(old) = self.session.replace(session) {
            self.outputs.push_back(Output::Close { connection: old.connection });
            if old.is_doubted(now) || old.is_unwanted {
                self.lost = Some((old.node.relay, now));
            }
            // A relay that hung up, or that others miss too, has failed. Any other move may be down to load.
            if old.is_suspect(now) || (old.is_unwanted && !old.has_misbehaved) {
                self.strain.note_move(now);
            }
            if old.is_doubted(now) {
                self.blame(old.node);
            } else if old.is_unwanted {
                self.shun(old.node.relay, old.has_misbehaved, now);
            }
        }
        (self.settles_at, self.leaves_when_settled) = (now, false);
        if self.lost.take().is_some_and(|(lost, _)| lost != node.relay) {
            self.settles_at = now + SETTLE_IN * self.strain.factor(now).min(2);
        }
        (self.round, self.gateways.better) = (None, None);
        self.next_round[Goal::Home as usize] = now + SEEK_HOME_AFTER;
        self.home_back_at = Some(now);
        // The best gateway may be the one that has just failed.
        if self.gateways.failures[node.relay.index()] > 0 {
            self.next_round[Goal::Gateway as usize] = now + SEEK_HOME_EVERY;
        }
    }

    /// A relay that answers but does not help may be lying, so it is avoided for longer each time.
    fn shun(&mut self, relay: RelayId, has_misbehaved: bool, now: Time) {
        // If the next relay is as slow, the last one was not to blame.
        if let Some(earlier) = self.left_as_slow.take().filter(|earlier| *earlier != relay && !has_misbehaved)
        {
            let earlier = earlier.index();
            (self.shunned_until[earlier], self.probation_until[earlier], self.let_downs[earlier]) =
                (now, now, 0);
        }
        let let_downs = &mut self.let_downs[relay.index()];
        let wait = match let_downs.checked_sub(u8::from(!has_misbehaved)) {
            Some(earlier) => SHUN_IF_USELESS * (1 << earlier.min(6)),
            None => SEEK_HOME_AFTER,
        };
        *let_downs = let_downs.saturating_add(1);
        self.shunned_until[relay.index()] = now + wait;
        self.probation_until[relay.index()] = now + wait + PROBATION;
        self.left_as_slow = Some(relay).filter(|_| !has_misbehaved);
    }

    pub(super) fn drop_attempt(&mut self, connection: ConnectionId) {
        self.attempts.retain(|attempt| attempt.connection != connection);
        self.outputs.push_back(Output::Close { connection });
    }

    pub(super) fn blame(&mut self, node: NodeId) {
        self.working.remove(node.relay);
        self.gateways.failures[node.relay.index()] += 1;
    }
}
