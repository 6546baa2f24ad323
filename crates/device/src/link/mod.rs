//! The device's one connection: finding a relay, noticing that it has gone, and moving to a better one.
//!
//! A move is make-before-break. The session in use stays until another relay has answered, so suspecting
//! a relay early costs a handshake and nothing else.

mod round;
mod session;
mod strain;

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{DeviceId, Federation, NodeId, Refusal, RelayId, RelaySet, Rng, Time, encode};

use self::round::{Attempt, Goal, Round};
use self::session::Session;
use self::strain::Strain;
use crate::agenda::{doubled, jittered};
use crate::{ConnectionId, Connectivity, Output};

/// How long a relay that let the device down is tried last.
const SHUN: Duration = Duration::from_secs(15);
/// The same for one that answers but does not help, which may be lying. It doubles each time.
const SHUN_IF_USELESS: Duration = Duration::from_secs(60);
const PING_WHEN_WATCHING: Duration = Duration::from_secs(2);
const FIRST_RETRY: Duration = Duration::from_millis(200);
/// Twice this under strain. Any longer, and a lying relay could hold a device for minutes.
const SETTLE_IN: Duration = Duration::from_secs(10);
/// Multiplies the wait before suspecting a relay while settling in.
const SETTLING_PATIENCE: u32 = 4;
const SEEK_MAJORITY_EVERY: Duration = Duration::from_secs(5);
const SEEK_HOME_EVERY: Duration = Duration::from_secs(20);

/// How long each relay's last handshake took.
pub(crate) type Distances = [Option<Duration>; RELAYS];

pub(crate) struct Link {
    pub outputs: VecDeque<Output>,
    pub distances: Distances,
    pub strain: Strain,
    preferred: Option<RelayId>,
    /// Spreads devices over a relay's gateways. A failure moves on to the next.
    gateway_choice: [usize; RELAYS],
    shunned_until: [Time; RELAYS],
    let_downs: [u8; RELAYS],
    full_until: [Time; RELAYS],
    session: Option<Session>,
    round: Option<Round>,
    attempts: Vec<Attempt>,
    /// For each [`Goal`], when a round for it may start.
    next_round: [Time; 3],
    /// Rounds and sessions in a row that came to nothing.
    failures: u32,
    /// The relay of the last session, if that was lost.
    lost: Option<RelayId>,
    /// Until when the relay is excused for slowness, after a failover to it.
    settles_at: Time,
    leaves_when_settled: bool,
    is_cut_off: bool,
    connections: u64,
}

impl Link {
    pub fn new(preferred: Option<RelayId>) -> Link {
        Link {
            outputs: VecDeque::new(),
            distances: Default::default(),
            strain: Strain::default(),
            preferred,
            gateway_choice: [0; RELAYS],
            shunned_until: Default::default(),
            let_downs: Default::default(),
            full_until: Default::default(),
            session: None,
            round: None,
            attempts: Vec::new(),
            next_round: Default::default(),
            failures: 0,
            lost: None,
            settles_at: Time(0),
            leaves_when_settled: false,
            is_cut_off: false,
            connections: 0,
        }
    }

    pub fn spread_by(&mut self, device: DeviceId) {
        self.gateway_choice = [usize::from(u16::from_le_bytes([device.0[0], device.0[1]])); RELAYS];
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
        self.strain = Strain::default();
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

    /// A board is being watched. That warrants half as many pings as editing does.
    pub fn note_delivery(&mut self, now: Time) {
        let lately = Time(now.0.saturating_sub(PING_WHEN_WATCHING.as_micros() as u64));
        self.session.iter_mut().for_each(|session| session.active_at = session.active_at.max(lately));
    }

    /// A board is being edited, so a silent relay must be noticed quickly.
    pub fn note_edit(&mut self, now: Time) {
        self.session.iter_mut().for_each(|session| session.active_at = now);
    }

    /// Something is late: asks the relay whom it can still reach.
    pub fn probe(&mut self) {
        self.session.iter_mut().for_each(|session| session.wants_probe = true);
    }

    /// The relay answers but does not help. The device leaves if any other answers.
    /// A relay that has just taken in the devices of a failed one is slow for that reason, and is given time.
    pub fn change_relay(&mut self, now: Time) {
        if now >= self.settles_at {
            self.leave_relay(now);
        }
    }

    /// The same for a complaint that may not be repeated. It takes effect once the relay has had its time.
    pub fn change_relay_in_time(&mut self, now: Time) {
        self.leaves_when_settled |=
            now < self.settles_at && self.session.as_ref().is_some_and(|session| session.has_had_time(now));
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

    /// The relay has done what no load explains.
    pub fn leave_relay(&mut self, now: Time) {
        if let Some(session) =
            self.session.as_mut().filter(|session| !session.is_unwanted && session.has_had_time(now))
        {
            session.is_unwanted = true;
            self.shunned_until[session.node.relay.index()] = now + SHUN;
        }
    }

    pub fn handle_heard(&mut self, connection: ConnectionId, now: Time) {
        if let Some(session) = self.session.as_mut().filter(|session| session.connection == connection) {
            if session.is_suspect(now) {
                self.strain.raise(now);
            }
            session.handle_heard(now);
        }
    }

    /// Returns whether a new session has begun. `hello` is only made if the connection is of use.
    pub fn handle_challenge(
        &mut self,
        connection: ConnectionId,
        hello: impl FnOnce() -> ToRelay,
        now: Time,
    ) -> bool {
        let is_urgent = self.goal(now) == Some(Goal::Session);
        let is_unanswered =
            |attempt: &&mut Attempt| attempt.connection == connection && attempt.greeted_at.is_none();
        let Some(attempt) = self.attempts.iter_mut().find(is_unanswered) else { return false };
        self.distances[attempt.node.relay.index()] = Some(now - attempt.started);
        if !is_urgent && (attempt.goal == Goal::Session || self.round.is_none()) {
            self.drop_attempt(connection);
            return false;
        }
        attempt.greeted_at = Some(now);
        let frame = [encode(&hello()), encode(&ToRelay::Ping)].concat();
        self.outputs.push_back(Output::Send { connection, frame });
        if is_urgent {
            self.adopt(connection, now);
        }
        is_urgent
    }

    /// Returns whether a new session has begun.
    pub fn handle_pong(
        &mut self,
        connection: ConnectionId,
        reachable: RelaySet,
        is_busy: bool,
        now: Time,
    ) -> bool {
        let mut has_moved = false;
        if !self.is_session(connection) {
            let is_better = reachable.len() >= MAJORITY || reachable.len() > self.reachable().len();
            let is_greeted =
                |attempt: &Attempt| attempt.connection == connection && attempt.greeted_at.is_some();
            let is_wanted = self.goal(now).is_some_and(|goal| goal != Goal::Home || !is_busy);
            if !(is_better && is_wanted && self.attempts.iter().any(is_greeted)) {
                self.drop_attempt(connection);
                return false;
            }
            self.adopt(connection, now);
            has_moved = true;
        }
        if let Some(session) = &mut self.session {
            session.handle_pong(reachable, now);
        }
        self.failures = 0;
        self.is_cut_off &= reachable.len() < MAJORITY;
        has_moved
    }

    pub fn handle_restart(&mut self, now: Time) {
        if let Some(session) = &mut self.session {
            session.send(&ToRelay::Restarted, now, &mut self.outputs);
        }
    }

    pub fn handle_closed(&mut self, connection: ConnectionId, now: Time, rng: &mut Rng) {
        let Some(node) = self.node_of(connection) else { return };
        self.blame(node, now);
        self.attempts.retain(|attempt| attempt.connection != connection);
        if let Some(session) = self.session.take_if(|session| session.connection == connection) {
            self.lost = Some(node.relay);
            // A relay that takes sessions only to drop them must not be redialled in a tight loop.
            let wait = match session.reachable {
                Some(_) => jittered(FIRST_RETRY, rng) - FIRST_RETRY,
                None => self.back_off(rng),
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
        if self.settles_at <= now && std::mem::take(&mut self.leaves_when_settled) {
            self.leave_relay(now);
        }
        let patience = self.strain.factor(now).max(if now < self.settles_at { SETTLING_PATIENCE } else { 1 });
        self.session.iter_mut().for_each(|session| session.patience = patience);
        let dead = self.session.as_ref().filter(|session| session.is_dead(now));
        let late = self.attempts.iter().filter(|attempt| attempt.expiry() <= now);
        let expired = dead.map(|dead| dead.connection).into_iter().chain(late.map(|late| late.connection));
        for connection in expired.collect::<Vec<_>>() {
            self.close(connection, now, rng);
        }
        self.advance_round(federation, now, rng);
    }

    /// Queues the turn's frame, with a ping if one is due.
    pub fn flush(&mut self, now: Time) {
        if let Some(session) = &mut self.session {
            session.flush(now, &mut self.outputs);
        }
    }

    pub fn deadline(&self, now: Time) -> Option<Time> {
        let round = match &self.round {
            Some(round) => round.next_dial(),
            None => self.goal(now).map(|goal| self.next_round[goal as usize]),
        };
        let session = self.session.as_ref().map(|session| session.deadline(now));
        self.attempts
            .iter()
            .map(Attempt::expiry)
            .chain(round)
            .chain(session)
            .chain(self.leaves_when_settled.then_some(self.settles_at))
            .min()
    }

    fn adopt(&mut self, connection: ConnectionId, now: Time) {
        let Some(attempt) = self.attempts.extract_if(.., |attempt| attempt.connection == connection).next()
        else {
            return;
        };
        let session = Session::new(connection, attempt.node, attempt.greeted_at.unwrap_or(now), now);
        if let Some(old) = self.session.replace(session) {
            self.outputs.push_back(Output::Close { connection: old.connection });
            if old.is_suspect(now) || old.is_unwanted {
                self.lost = Some(old.node.relay);
            }
            if old.is_suspect(now) {
                self.blame(old.node, now);
            } else if old.is_unwanted {
                let index = old.node.relay.index();
                self.shunned_until[index] = now + SHUN_IF_USELESS * (1 << self.let_downs[index].min(6));
                self.let_downs[index] = self.let_downs[index].saturating_add(1);
            }
        }
        (self.settles_at, self.leaves_when_settled) = (now, false);
        if self.lost.take().is_some_and(|lost| lost != attempt.node.relay) {
            self.strain.note_move(now);
            self.settles_at = now + SETTLE_IN * self.strain.factor(now).min(2);
        }
        self.round = None;
        self.next_round[Goal::Home as usize] = now + SEEK_HOME_EVERY;
    }

    fn drop_attempt(&mut self, connection: ConnectionId) {
        self.attempts.retain(|attempt| attempt.connection != connection);
        self.outputs.push_back(Output::Close { connection });
    }

    fn blame(&mut self, node: NodeId, now: Time) {
        let index = node.relay.index();
        self.shunned_until[index] = self.shunned_until[index].max(now + SHUN);
        self.gateway_choice[index] = self.gateway_choice[index].wrapping_add(1);
    }

    fn back_off(&mut self, rng: &mut Rng) -> Duration {
        self.failures = self.failures.saturating_add(1);
        jittered(doubled(FIRST_RETRY, self.failures - 1), rng)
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
