//! The device's one connection: finding a relay, noticing that it has gone, and moving to a better one.
//!
//! A move is make-before-break. The session in use stays until another relay has answered, so suspecting
//! a relay early costs a handshake and nothing else. Silence alone may be load, so a device under strain waits
//! longer, unless the relay that it dials cannot hear the silent one either.

mod gateways;
mod moves;
mod round;
mod session;
mod strain;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{Federation, NodeId, Refusal, RelayId, RelaySet, Rng, Time};

use self::gateways::Gateways;
use self::round::{Attempt, Goal, KEPT_WAITING, Round};
use self::session::{EDITING_FOR, Session};
use self::strain::Strain;
use crate::agenda::{doubled, jittered};
use crate::{ConnectionId, Connectivity, Output};

const FIRST_RETRY: Duration = Duration::from_millis(200);
/// Multiplies the wait before suspecting a relay while settling in, or in its queue.
const SETTLING_PATIENCE: u32 = 4;
/// After a false alarm, times the strain. It bounds the handshakes that an overloaded federation draws.
const DOUBT_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// A device that is being served moves only to a node that admits it at most this much more slowly.
const QUICK_ANSWER: Duration = Duration::from_millis(700);
/// A relay may lie about its queue, so that excuses it only for this long.
const LONGEST_QUEUE: Duration = Duration::from_secs(15);
const SEEK_MAJORITY_EVERY: Duration = Duration::from_secs(5);
const SEEK_HOME_EVERY: Duration = Duration::from_secs(20);

/// How long each relay's last handshake took.
pub(crate) type Distances = [Option<Duration>; RELAYS];

pub(crate) struct Link {
    pub outputs: VecDeque<Output>,
    pub distances: Distances,
    pub strain: Strain,
    /// For relays that were never dialled, from what others have said.
    guesses: Distances,
    /// Tried first: those that a relay with a majority last heard from, less any that have failed the device since.
    working: RelaySet,
    /// Until then a silent relay gets all the patience that strain calls for.
    doubts_from: Time,
    preferred: Option<RelayId>,
    /// A relay that stands in for the preferred one, and until when.
    visit: Option<(RelayId, Time)>,
    /// When the session began, or its relay began to hear from the preferred or nearest one again.
    home_back_at: Option<Time>,
    delivered_at: Option<Time>,
    gateways: Gateways,
    shunned_until: [Time; RELAYS],
    probation_until: [Time; RELAYS],
    let_downs: [u8; RELAYS],
    left_as_slow: Option<RelayId>,
    full_until: [Time; RELAYS],
    /// Relays that a pong has called busy are tried after the others until then.
    busy_until: [Time; RELAYS],
    session: Option<Session>,
    round: Option<Round>,
    attempts: Vec<Attempt>,
    /// For each [`Goal`], when a round for it may start.
    next_round: [Time; 6],
    /// Rounds and sessions in a row that came to nothing.
    failures: u32,
    /// The last connection to end did so before any handshake or timeout.
    was_turned_down: bool,
    edited_at: Option<Time>,
    first_unsaved_at: Option<Time>,
    /// The relay of the last session, if that was lost, and when.
    lost: Option<(RelayId, Time)>,
    /// Until when the relay is excused for slowness, after a failover to it.
    settles_at: Time,
    /// When a relay was last excused for having regained its majority.
    excused_at: Option<Time>,
    leaves_when_settled: bool,
    is_cut_off: bool,
    /// When another relay first showed the majority that the one in use lacks.
    majority_found_at: Option<Time>,
    connections: u64,
}

impl Link {
    pub fn new(preferred: Option<RelayId>) -> Link {
        Link {
            outputs: VecDeque::new(),
            distances: Default::default(),
            strain: Strain::default(),
            guesses: Default::default(),
            working: RelayId::ALL.into_iter().collect(),
            doubts_from: Time(0),
            preferred,
            visit: None,
            home_back_at: None,
            delivered_at: None,
            gateways: Gateways::default(),
            shunned_until: Default::default(),
            probation_until: Default::default(),
            let_downs: Default::default(),
            left_as_slow: None,
            full_until: Default::default(),
            busy_until: Default::default(),
            session: None,
            round: None,
            attempts: Vec::new(),
            next_round: Default::default(),
            failures: 0,
            was_turned_down: false,
            edited_at: None,
            first_unsaved_at: None,
            lost: None,
            settles_at: Time(0),
            excused_at: None,
            leaves_when_settled: false,
            is_cut_off: false,
            majority_found_at: None,
            connections: 0,
        }
    }

    /// Takes back what has not left yet, and closes everything.
    pub fn shut_down(&mut self) {
        self.outputs.retain(|output| matches!(output, Output::Close { .. }));
        let attempts = self.attempts.drain(..).map(|attempt| attempt.connection);
        let open = attempts.chain(self.session.take().map(|session| session.connection));
        self.outputs.extend(open.map(|connection| Output::Close { connection }));
    }

    pub fn relay(&self) -> Option<RelayId> {
        self.session.as_ref().map(|session| session.node.relay)
    }

    /// The node of a connection that the link still has a use for.
    pub fn node_of(&self, connection: ConnectionId) -> Option<NodeId> {
        let session = self.session.as_ref().filter(|session| session.connection == connection);
        let attempt = || self.attempts.iter().find(|attempt| attempt.connection == connection);
        session.map(|session| session.node).or_else(|| attempt().map(|attempt| attempt.node))
    }

    pub fn is_session(&self, connection: ConnectionId) -> bool {
        self.session.as_ref().is_some_and(|session| session.connection == connection)
    }

    /// The relays that the own relay hears from. All five until it has said.
    pub fn reachable(&self) -> RelaySet {
        let reported = self.session.as_ref().and_then(|session| session.reachable);
        reported.unwrap_or_else(|| RelayId::ALL.into_iter().collect())
    }

    pub fn connectivity(&self) -> Connectivity {
        match self.session {
            Some(Session { node, reachable: Some(reachable), .. }) if self.is_cut_off => {
                Connectivity::CutOff { node, reachable }
            }
            Some(Session { node, reachable: Some(reachable), .. }) => {
                Connectivity::Online { node, reachable }
            }
            _ => Connectivity::Offline,
        }
    }

    pub fn prefer(&mut self, relay: Option<RelayId>) {
        self.preferred = relay;
        self.hurry();
    }

    /// Forgets every reason to wait before dialling.
    pub fn hurry(&mut self) {
        // Dials that failed for want of a network say nothing about a gateway.
        (self.strain, self.doubts_from, self.gateways.failures) = Default::default();
        self.working = RelayId::ALL.into_iter().collect();
        (self.shunned_until, self.next_round, self.failures, self.round) = Default::default();
    }

    /// Dropped if there is no session.
    pub fn send(&mut self, request: Request, now: Time) {
        if let Some(session) = &mut self.session {
            if !matches!(request, Request::Presence { .. } | Request::Unsubscribe { .. }) {
                session.expect_answer(now);
            }
            session.send(&ToRelay::Request(request), now, &mut self.outputs);
        }
    }

    /// For a question to the gateway itself. Dropped if there is no session.
    pub fn send_message(&mut self, message: &ToRelay, now: Time) {
        self.session.iter_mut().for_each(|session| session.send(message, now, &mut self.outputs));
    }

    /// A board is being watched.
    pub fn note_delivery(&mut self, now: Time) {
        self.delivered_at = Some(now);
        self.session.iter_mut().for_each(|session| session.active_at = now);
    }

    /// A board is being edited, so a silent relay must be noticed quickly.
    pub fn note_edit(&mut self, now: Time) {
        (self.edited_at, self.first_unsaved_at) = (Some(now), self.unsaved_since().or(Some(now)));
        self.session.iter_mut().for_each(|session| (session.active_at, session.edited_at) = (now, now));
    }

    /// An answer is still owed, whatever else has arrived.
    pub fn expect_answer(&mut self, now: Time) {
        self.session.iter_mut().for_each(|session| session.expect_answer(now));
    }

    /// Something is late: asks the relay whom it can still reach.
    pub fn probe(&mut self) {
        self.session.iter_mut().for_each(|session| session.wants_probe = true);
    }

    pub fn handle_heard(&mut self, connection: ConnectionId, now: Time) {
        if let Some(session) = self.session.as_mut().filter(|session| session.connection == connection) {
            if session.is_doubted(now) {
                self.strain.raise(now);
                self.doubts_from = now + DOUBT_AGAIN_AFTER * self.strain.factor(now).min(4);
            }
            session.handle_heard(now);
        }
    }

    pub fn handle_crowded(&mut self, now: Time) {
        self.session.iter_mut().for_each(|session| session.crowded_at = Some(now));
    }

    /// When an answer is overdue, given what the relay has said of its queue.
    pub fn allowing_for_crowd(&self, due: Time) -> Time {
        let told = self.session.as_ref().and_then(|session| session.crowded_at);
        told.map_or(due, |told| due.max(told.min(due) + LONGEST_QUEUE))
    }

    pub fn handle_restart(&mut self, now: Time) {
        if let Some(session) = &mut self.session {
            session.send(&ToRelay::Restarted, now, &mut self.outputs);
            session.crowded_at = None;
            if session.note_restart(now) {
                self.change_relay(now);
            }
        }
    }

    pub fn handle_closed(&mut self, connection: ConnectionId, now: Time, rng: &mut Rng) {
        let Some(node) = self.node_of(connection) else { return };
        self.blame(node);
        self.was_turned_down = self
            .attempts
            .iter()
            .any(|attempt| attempt.connection == connection && attempt.is_turned_down(now));
        self.attempts.retain(|attempt| attempt.connection != connection);
        if let Some(session) = self.session.take_if(|session| session.connection == connection) {
            self.lost = Some((node.relay, now));
            // A relay that takes sessions only to drop them must not be redialled in a tight loop.
            let wait = match session.reachable {
                Some(_) => jittered(FIRST_RETRY, rng) - FIRST_RETRY,
                None => self.back_off(now, rng),
            };
            self.next_round[Goal::Session as usize] = now + wait;
        }
    }

    pub fn close(&mut self, connection: ConnectionId, now: Time, rng: &mut Rng) {
        self.outputs.push_back(Output::Close { connection });
        self.handle_closed(connection, now, rng);
    }

    /// Probes, dials and gives up on whatever is due.
    pub fn advance(&mut self, federation: &Federation, now: Time, rng: &mut Rng) {
        self.visit.take_if(|(_, until)| *until <= now);
        if self.settles_at <= now && std::mem::take(&mut self.leaves_when_settled) {
            self.want_to_leave(now);
        }
        if self.time_to_probe().is_some_and(|time| time.contains(&now)) {
            self.probe();
        }
        let is_queued = self.is_queued(now);
        let least = if is_queued || now < self.settles_at { SETTLING_PATIENCE } else { 1 };
        let patience = self.strain.factor(now).max(least);
        if let Some(session) = &mut self.session {
            (session.patience, session.doubts_early) = (patience, self.doubts_from <= now && !is_queued);
        }
        let dead = self.session.as_ref().filter(|session| session.is_dead(now));
        let late = self.attempts.iter().filter(|attempt| attempt.expiry() <= now);
        let expired = dead.map(|dead| dead.connection).into_iter().chain(late.map(|late| late.connection));
        for connection in expired.collect::<Vec<_>>() {
            self.close(connection, now, rng);
        }
        self.gateways.review(federation, self.session.as_ref().map(|session| session.node));
        self.advance_round(federation, now, rng);
    }

    /// Queues the turn's frame, with a ping if one is due.
    pub fn flush(&mut self, now: Time) {
        if let Some(session) = &mut self.session {
            session.flush(now, &mut self.outputs);
        }
    }

    pub fn deadline(&self, now: Time) -> Option<Time> {
        let session = self.session.as_ref().map(|session| session.deadline(now));
        self.attempts
            .iter()
            .map(Attempt::expiry)
            .chain(self.next_dial(now))
            .chain(session)
            .chain(self.visit.map(|(_, until)| until))
            .chain(self.time_to_probe().map(|time| time.start).filter(|start| now < *start))
            .chain(self.leaves_when_settled.then_some(self.settles_at))
            .min()
    }

    /// While the relay's word on its load could make the device leave. No strain puts that question off.
    fn time_to_probe(&self) -> Option<Range<Time>> {
        let session = self.session.as_ref()?;
        let unsaved = self.unsaved_since().map(|since| since + KEPT_WAITING / 2..since + KEPT_WAITING);
        unsaved.filter(|time| session.pinged_at < time.start).or(session.busy.and(self.lull()))
    }

    /// Whether the device is waiting its turn to be admitted or served, with no live work that a delay would hold up.
    fn is_queued(&self, now: Time) -> bool {
        let is_waiting = |session: &Session| session.reachable.is_none() || session.is_crowded(now);
        self.session.as_ref().is_some_and(is_waiting) && !self.was_in_use(now)
    }

    fn back_off(&mut self, now: Time, rng: &mut Rng) -> Duration {
        self.failures = self.failures.saturating_add(1);
        // Somebody is waiting for an edit to be saved, and a dial that is turned down costs a relay nothing.
        let is_awaited = self.edited_at.is_some_and(|at| now - at < EDITING_FOR) && self.was_turned_down;
        jittered(doubled(FIRST_RETRY, (self.failures - 1).min(if is_awaited { 2 } else { u32::MAX })), rng)
    }
}

/// Why a relay's first message ends the connection, if it does.
pub(crate) fn dismissal(message: &ToDevice) -> Option<Refusal> {
    match message {
        ToDevice::Goodbye(refusal) => Some(refusal.clone()),
        ToDevice::Challenge { version, .. } if *version != tessellate_wire::limits::PROTOCOL_VERSION => {
            Some(Refusal::Version { supported: *version })
        }
        _ => None,
    }
}
