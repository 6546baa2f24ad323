//! An open session, and when to doubt that its relay is still there.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_wire::codec::encode_into;
use tessellate_wire::device::{Pong, ToRelay};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{NodeId, RelaySet, Time};

use crate::{ConnectionId, Output};

/// Silence after a request, before a ping. Above the time that "saved" takes across an ocean.
const PING_AFTER_REQUEST: Duration = Duration::from_millis(500);
/// Silence before a ping is at least one of the first two, and grows to the third as the last activity recedes.
const PING_WHEN_EDITING: Duration = Duration::from_millis(1500);
const PING_WHEN_WATCHING: Duration = Duration::from_secs(3);
const PING_WHEN_IDLE: Duration = Duration::from_secs(45);
/// A device counts as editing for this long after an edit.
pub(super) const EDITING_FOR: Duration = Duration::from_secs(30);
/// A move takes five round trips, and the relays left to a device that is far from its own are further still.
const MOVE_ROUND_TRIPS: u32 = 5;
/// While the relay lacks a majority, so that its return is noticed.
const PING_WHEN_CUT_OFF: Duration = Duration::from_secs(2);
/// Silence after a ping, beyond the usual round trip, before other relays are dialled.
const SUSPECT_AFTER: Duration = Duration::from_millis(400);
/// Assumed until a ping has been timed.
const FIRST_ROUND_TRIP: Duration = Duration::from_secs(1);
const SLOWEST_ROUND_TRIP: Duration = Duration::from_secs(4);
const DEAD_AFTER: Duration = Duration::from_secs(6);
/// Restarts with less than this between them are of one run.
const RESTART_GAP: Duration = Duration::from_secs(8);
/// More than one failure of an owner, and its return, explain.
const RESTARTS_BORNE: u32 = 4;
/// A frame is cut here, so that a large upload is not one message.
const FRAME_BYTES: usize = 256 * 1024;

pub(super) struct Session {
    pub connection: ConnectionId,
    pub node: NodeId,
    /// What the relay said last.
    pub reachable: Option<RelaySet>,
    /// When it last said that it has a queue.
    pub crowded_at: Option<Time>,
    /// The first and the last of the pongs in a row that have called the relay busy.
    pub busy: Option<(Time, Time)>,
    /// The relays that it last called busy, and swamped.
    pub busy_relays: RelaySet,
    pub swamped: RelaySet,
    pub active_at: Time,
    pub edited_at: Time,
    pub wants_probe: bool,
    pub is_unwanted: bool,
    /// It is unwanted for more than slowness.
    pub has_misbehaved: bool,
    /// Multiplies every wait, while the system is under strain.
    pub patience: u32,
    /// Whether to ask another relay about this one without that patience.
    pub doubts_early: bool,
    started: Time,
    frame: Vec<u8>,
    heard_at: Time,
    /// The first request since anything was heard.
    asked_at: Option<Time>,
    pub pinged_at: Time,
    awaits_pong: bool,
    pub round_trip: Duration,
    least_round_trip: Duration,
    restarts: u32,
    restarted_at: Time,
}

impl Session {
    /// The first ping left behind the hello.
    pub fn new(connection: ConnectionId, node: NodeId, pinged_at: Time, now: Time) -> Session {
        Session {
            connection,
            node,
            reachable: None,
            crowded_at: None,
            busy: None,
            busy_relays: RelaySet::default(),
            swamped: RelaySet::default(),
            active_at: now,
            edited_at: now,
            wants_probe: false,
            is_unwanted: false,
            has_misbehaved: false,
            patience: 1,
            doubts_early: true,
            started: now,
            frame: Vec::new(),
            heard_at: now,
            asked_at: None,
            pinged_at,
            awaits_pong: true,
            round_trip: FIRST_ROUND_TRIP,
            least_round_trip: FIRST_ROUND_TRIP,
            restarts: 0,
            restarted_at: now,
        }
    }

    pub fn send(&mut self, message: &ToRelay, now: Time, outputs: &mut VecDeque<Output>) {
        if self.frame.len() >= FRAME_BYTES {
            self.flush(now, outputs);
        }
        encode_into(message, &mut self.frame);
    }

    pub fn expect_answer(&mut self, now: Time) {
        self.asked_at.get_or_insert(now);
    }

    pub fn flush(&mut self, now: Time, outputs: &mut VecDeque<Output>) {
        if !self.awaits_pong && self.ping_due() <= now {
            encode_into(&ToRelay::Ping, &mut self.frame);
            (self.pinged_at, self.awaits_pong, self.wants_probe) = (now, true, false);
        }
        if !self.frame.is_empty() {
            outputs.push_back(Output::Send {
                connection: self.connection,
                frame: std::mem::take(&mut self.frame),
            });
        }
    }

    pub fn handle_heard(&mut self, now: Time) {
        (self.heard_at, self.asked_at) = (now, None);
    }

    pub fn handle_pong(&mut self, now: Time, pong: Pong) {
        (self.busy_relays, self.swamped) = (pong.busy, pong.swamped);
        self.busy =
            pong.busy.contains(self.node.relay).then(|| (self.busy.map_or(now, |(first, _)| first), now));
        self.round_trip = (now - self.pinged_at).min(SLOWEST_ROUND_TRIP);
        self.least_round_trip = self.least_round_trip.min(self.round_trip);
        self.awaits_pong = false;
    }

    /// Returns whether there have been too many. Each one clears the timeouts that would make the device leave.
    pub fn note_restart(&mut self, now: Time) -> bool {
        let is_in_run = now - std::mem::replace(&mut self.restarted_at, now) < RESTART_GAP;
        self.restarts = if is_in_run { self.restarts.saturating_add(1) } else { 1 };
        self.restarts > RESTARTS_BORNE
    }

    /// Whether the last ping waited in a queue.
    pub fn was_ping_late(&self) -> bool {
        self.round_trip > self.least_round_trip + SUSPECT_AFTER
    }

    /// Whether the relay has lately said that it has a queue.
    pub fn is_crowded(&self, now: Time) -> bool {
        self.crowded_at.is_some_and(|at| now - at < super::LONGEST_QUEUE)
    }

    /// A complaint made before any answer could have come is about the relay before this one.
    pub fn has_had_time(&self, now: Time) -> bool {
        now - self.started >= self.round_trip
    }

    pub fn is_doubted(&self, now: Time) -> bool {
        self.awaits_pong && self.doubt_at() <= now
    }

    pub fn is_suspect(&self, now: Time) -> bool {
        self.awaits_pong && self.suspect_at() <= now
    }

    pub fn is_dead(&self, now: Time) -> bool {
        self.awaits_pong && self.silent_since() + DEAD_AFTER * self.patience <= now
    }

    pub fn deadline(&self, now: Time) -> Time {
        if !self.awaits_pong {
            self.ping_due()
        } else if self.is_suspect(now) {
            self.silent_since() + DEAD_AFTER * self.patience
        } else if self.is_doubted(now) {
            self.suspect_at()
        } else {
            self.doubt_at()
        }
    }

    /// A pong may be queued behind other traffic, which is proof of life too.
    fn silent_since(&self) -> Time {
        self.pinged_at.max(self.heard_at)
    }

    /// Pings are rare, so the last round trip may be left over from a busy moment long ago.
    fn doubt_at(&self) -> Time {
        let usual = self.round_trip.min(2 * self.least_round_trip);
        if self.doubts_early { self.silent_since() + usual + SUSPECT_AFTER } else { self.suspect_at() }
    }

    fn suspect_at(&self) -> Time {
        self.silent_since() + (self.round_trip + SUSPECT_AFTER) * self.patience
    }

    fn ping_due(&self) -> Time {
        let least = match self.heard_at - self.edited_at < EDITING_FOR {
            true => PING_WHEN_EDITING - (self.round_trip * MOVE_ROUND_TRIPS).min(PING_WHEN_EDITING / 2),
            false => PING_WHEN_WATCHING,
        };
        let quiet = self.heard_at + (self.heard_at - self.active_at).clamp(least, PING_WHEN_IDLE);
        let lacks_majority = self.reachable.is_some_and(|reachable| reachable.len() < MAJORITY);
        let routine = self.pinged_at + if lacks_majority { PING_WHEN_CUT_OFF } else { PING_WHEN_IDLE };
        let unanswered = self
            .asked_at
            .map(|at| at + PING_AFTER_REQUEST * if self.doubts_early { 1 } else { self.patience });
        let probe = self.wants_probe.then(|| self.pinged_at + PING_AFTER_REQUEST * self.patience);
        unanswered.into_iter().chain(probe).fold(quiet.min(routine), Time::min)
    }
}
