//! The device's way to the relays: finding one, noticing that it has failed, and moving to a better one.
//!
//! The rest of the device only reports what happened. The [chooser](tessellate_wire::chooser) says whether another
//! relay would be a clear gain, and the session in use stays until that one has answered.
//!
//! The door is [`Link`]. The [`carrier`] sends large messages over it in parts, and the [`calendar`] asks it the date.

mod alarms;
mod arrivals;
mod backoff;
mod bridging;
pub mod calendar;
pub mod carrier;
mod choosing;
mod connection;
mod consulting;
mod gateways;
mod output;
mod reasons;
mod relays;
mod roaming;
mod saving;
mod session;
mod settling;
mod shunning;
mod slow_runs;
mod spreading;
mod standby;
mod timers;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tessellate_device_base::agenda;
use tessellate_wire::budget::Budget;
use tessellate_wire::chooser::Condition;
use tessellate_wire::device::{Pong, Request, ToRelay};
use tessellate_wire::{BoardId, GroupId, NodeId, RelayId, RelaySet, Release, Time};

pub use self::arrivals::dismissal;
use self::backoff::Backoff;
use self::connection::{Connection, Disks};
use self::gateways::Gateways;
pub use self::output::{ConnectionId, Connectivity, Output};
pub use self::reasons::{DialReason, MoveReason};
use self::relays::{Latencies, Relays};
use self::session::Session;
pub use self::session::Trouble;
use self::spreading::Spreading;
use self::timers::{
    CALM_AFTER, GIVE_UP_AFTER, IN_USE_FOR, PING_AFTER, PING_IN_USE, PING_WHEN_WATCHED, SETTLE_IN, SLACK,
    STEP_WITHIN, Slowest, TOKEN_EVERY, WORD_HOLDS_FOR,
};

/// The bucket's size. Optional dials may use only a quarter, so that some is left for a failover.
const TOKENS: u32 = 12;

#[derive(Default)]
pub struct Link {
    pub outputs: VecDeque<Output>,
    session: Option<Session>,
    /// Connections that may become the session.
    candidates: Vec<Connection>,
    standby: Option<Connection>,
    /// When to dial one.
    standby_at: Option<Time>,
    /// The relay that the last review found better for it.
    better_standby: Option<RelayId>,
    /// As many as a standby can bridge, in order.
    open_boards: Vec<BoardId>,
    spreading: Spreading,
    bridging: bridging::Bridging,
    swapped_at: Option<Time>,
    move_reason: MoveReason,
    dials: Vec<(DialReason, u32)>,
    /// A connection that is open only for `questions`.
    consultant: Option<Connection>,
    /// The groups whose epoch a second relay is to be asked for, and when the last was added.
    questions: BTreeSet<GroupId>,
    consulted_at: Time,
    /// Their nodes for the questions are said to be down, so they are dialled last.
    unpromising: RelaySet,
    connections: u64,
    relays: Relays,
    roaming: roaming::Roaming,
    settling: settling::Settling,
    gateways: Gateways,
    /// Pays for every handshake that a relay completes, and for sending the outbox again.
    bucket: Budget,
    backoff: Backoff,
    /// How often the oldest connection has run out of time, since a pong last came within the usual wait.
    outlasted: u32,
    /// When the relay in use last said that another is busy.
    other_busy_at: Option<Time>,
    resent_at: Option<Time>,
    slowest_pong: Slowest,
    slowest_save: Slowest,
    edited_at: Option<Time>,
    delivered_at: Option<Time>,
    saved_at: Option<Time>,
    bulk_at: Option<Time>,
    /// The relay of the last session that failed, and when.
    lost: Option<(RelayId, Time)>,
    /// Until then a relay that serves is not left.
    calm_at: Time,
    /// The moment that it last drew for going home.
    returns_at: Time,
    review_at: Time,
    reviews: u32,
    /// The network has changed, and no pong has come since.
    is_network_new: bool,
    /// There is no session, and a caller is waiting.
    is_awaited: bool,
    is_cut_off: bool,
}

/// What the rest of the device asks.
impl Link {
    pub fn relay(&self) -> Option<RelayId> {
        self.in_use().map(|connection| connection.node.relay)
    }

    /// That of the gateway in use.
    pub fn release(&self) -> Option<Release> {
        self.in_use()?.release
    }

    /// The node of a connection that the link still has a use for.
    pub fn node_of(&self, id: ConnectionId) -> Option<NodeId> {
        self.all().find(|one| one.id == id).map(|one| one.node)
    }

    pub fn session_id(&self) -> Option<ConnectionId> {
        self.in_use().map(|connection| connection.id)
    }

    pub fn is_session(&self, id: ConnectionId) -> bool {
        self.session_id() == Some(id)
    }

    /// The relays that the own relay hears from. All five until it has said.
    pub fn reachable(&self) -> RelaySet {
        self.word().map_or_else(|| RelayId::ALL.into_iter().collect(), |word| word.reachable)
    }

    /// The own relay may have yet to notice that this one has failed.
    pub fn has_just_lost(&self, relay: RelayId, now: Time) -> bool {
        self.lost.is_some_and(|(lost, at)| lost == relay && now - at < SETTLE_IN)
    }

    /// How many relays are in reach and not busy. Any others may be late to answer, or lack recent records.
    pub fn ready_relays(&self) -> usize {
        let busy = self.word().map(|word| word.busy).unwrap_or_default();
        self.reachable().iter().filter(|relay| !busy.contains(*relay)).count()
    }

    /// The relays that are in reach, and not turning records away.
    pub fn storing_relays(&self) -> RelaySet {
        self.in_use().map_or_else(|| self.reachable(), |own| own.signers(Disks::Any))
    }

    pub fn has_storing_majority(&self) -> bool {
        self.storing_relays().len() >= tessellate_wire::ids::MAJORITY
    }

    /// Whether the own relay is the only one that stores.
    pub fn is_alone(&self) -> bool {
        self.relay().is_some_and(|own| self.storing_relays().iter().eq([own]))
    }

    /// Whether this many relays are in reach, but too many of them are swamped for as many receipts.
    pub fn is_short_of_signers(&self, wanted: usize, now: Time) -> bool {
        self.storing_relays().len() < wanted && wanted <= self.reachable().len() && !self.has_strikes(now)
    }

    pub fn connectivity(&self) -> Connectivity {
        match self.in_use().and_then(|connection| Some((connection.node, connection.word?.reachable))) {
            Some((node, reachable)) if self.is_cut_off => Connectivity::CutOff { node, reachable },
            Some((node, reachable)) => Connectivity::Online { node, reachable },
            None => Connectivity::Offline,
        }
    }

    /// Whether no relay in the device's reach has a majority.
    pub fn is_cut_off(&self) -> bool {
        matches!(self.connectivity(), Connectivity::CutOff { .. })
    }

    pub fn latencies(&self) -> Latencies {
        self.relays.latencies()
    }

    /// Whether a board has been edited or watched in the last moments.
    pub fn was_in_use(&self, now: Time) -> bool {
        self.used_at().is_some_and(|at| now - at < IN_USE_FOR)
    }

    /// Whether even pings are slow, so that whatever else is late is more likely queued than lost.
    pub fn is_slow(&self) -> bool {
        self.is_congested()
            || self.in_use().is_some_and(|connection| connection.round_trip > STEP_WITHIN / 2 + SLACK / 2)
    }

    /// Whether the relay's last word was that its network is full.
    pub fn is_congested(&self) -> bool {
        self.in_use().is_some_and(|connection| connection.is_congested)
    }

    /// Whether the last ping, or the one that is on its way, has had to wait.
    pub fn has_queue(&self, now: Time) -> bool {
        let waited = |one: &Connection| if one.awaits_pong { now - one.pinged_at } else { Duration::ZERO };
        self.in_use().is_some_and(|one| one.round_trip.max(waited(one)) > one.least_round_trip + STEP_WITHIN)
    }

    /// Whether the device has lately left this relay for a fault, and it shows no sign of load now.
    pub fn has_strikes(&self, now: Time) -> bool {
        !self.is_slow()
            && !self.load_excuses_lateness(now)
            && self.relay().is_some_and(|relay| self.relays.strikes(relay).are_recent(now))
    }

    pub fn is_leaving(&self, now: Time) -> bool {
        let leaves = |it: &Session| it.is_stuck(now) && self.may_be_saved_promptly() || it.is_wrong(now);
        self.session.as_ref().is_some_and(leaves)
    }

    /// If so, all that the relay had sent by then has arrived.
    pub fn has_answered_ping_since(&self, at: Time) -> bool {
        self.in_use().is_some_and(|connection| connection.answered_ping >= at)
    }

    pub fn saved_at(&self) -> Option<Time> {
        self.saved_at
    }

    /// How long to wait for what `usual` is ample for on a calm system.
    pub fn patience(&self, usual: Duration, now: Time) -> Duration {
        let slowest = self.slowest_save.get(now).max(self.round_trip(now));
        let wait = if self.has_strikes(now) { usual } else { (3 * slowest).clamp(usual, 8 * usual) };
        // No limit may leave the path too little time.
        wait.max(self.in_use().map_or(Duration::ZERO, |one| 2 * one.least_round_trip))
    }

    /// When an answer is overdue, given what the relay has said of its queue.
    pub fn allowing_for_crowd(&self, due: Time) -> Time {
        let told = self.session.as_ref().and_then(|session| session.crowded_at);
        told.map_or(due, |told| due.max(told.min(due) + WORD_HOLDS_FOR))
    }

    /// Takes a token for sending records again, or says when there is one. Topics that time out together share it.
    pub fn pay_for_resend(&mut self, now: Time) -> Time {
        if self.resent_at.is_some_and(|at| now - at < STEP_WITHIN) {
            return now;
        }
        let at = self.token_at(TOKENS, now);
        if at <= now {
            self.resent_at = Some(now);
            self.spend_token(now);
        }
        at
    }
}

/// What the rest of the device says.
impl Link {
    pub fn recall(&mut self, latencies: Latencies) {
        self.relays.recall(latencies);
        self.roaming.is_possible = true;
    }

    pub fn prefer(&mut self, relay: Option<RelayId>, now: Time) {
        (self.relays.preferred, self.calm_at, self.bucket) = (relay, now, Budget::default());
        if let Some(relay) = relay {
            self.relays.pardon(relay, now);
            self.gateways.shunned.pardon(relay);
        }
    }

    /// Goes to that relay for a moment, even if it has let the device down.
    pub fn visit(&mut self, relay: RelayId, now: Time) {
        self.relays.visit(relay, now);
        self.gateways.shunned.pardon(relay);
        self.calm_at = now;
    }

    /// A visit that is under way lasts a moment longer.
    pub fn prolong_visit(&mut self, now: Time) {
        if self.relays.visited(now).is_some_and(|relay| Some(relay) == self.relay()) {
            self.relays.prolong_visit(now);
        }
    }

    /// Visits each in turn. The link keeps that order, since a visit starts its caller afresh.
    pub fn visit_one_of(&mut self, relays: RelaySet, now: Time) {
        self.relays.longest_unvisited(relays).into_iter().for_each(|relay| self.visit(relay, now));
    }

    /// Work is advancing here that a move would undo. Until then the device goes back to no relay that has failed it.
    pub fn stay_until(&mut self, until: Time, now: Time) {
        if RelayId::ALL.into_iter().any(|relay| self.relays.strikes(relay).are_recent(now)) {
            self.calm_at = self.calm_at.max(until);
        }
    }

    /// Until then, no late answer counts against the relay in use. Its silence still does.
    pub fn excuse_until(&mut self, until: Time) {
        self.session.iter_mut().for_each(|session| session.excused_until = until);
    }

    /// No trouble on the last network says anything about this one. Distances hold until they prove wrong.
    pub fn handle_new_network(&mut self, now: Time) {
        self.close_candidates(|_| true);
        self.drop_standby();
        self.stop_consulting();
        self.relays.doubt_hearsay();
        self.roaming = Default::default();
        self.roaming.is_possible = true;
        self.settling.grant_dials();
        for relay in RelayId::ALL {
            self.relays.unpause(relay);
            self.gateways.shunned.pardon(relay);
        }
        (self.bucket, self.backoff, self.slowest_pong, self.gateways.failures) = Default::default();
        (self.is_network_new, self.calm_at) = (true, now + CALM_AFTER);
        self.probe();
    }

    /// Dropped if there is no session.
    pub fn send(&mut self, request: Request, now: Time) {
        let is_awaited = match request {
            Request::Presence { .. } | Request::AskPresence { .. } | Request::Unsubscribe { .. } => false,
            // Its answers wait for a frame to share, and so would draw a ping each time.
            Request::AskWitnesses { is_routine: true, .. } => !self.is_watched(now),
            _ => true,
        };
        if is_awaited {
            self.expect_answer(now);
        }
        self.send_message(&ToRelay::Request(request));
    }

    /// For a question to the gateway itself. Dropped if there is no session.
    pub fn send_message(&mut self, message: &ToRelay) {
        self.session.iter_mut().for_each(|session| session.connection.send(message, &mut self.outputs));
    }

    /// An answer is still owed, whatever else has arrived.
    pub fn expect_answer(&mut self, now: Time) {
        self.session.iter_mut().for_each(|session| _ = session.asked_at.get_or_insert(now));
    }

    /// Asks the relay for its word and its date.
    pub fn probe(&mut self) {
        self.session.iter_mut().for_each(|session| session.wants_ping = true);
    }

    pub fn hurry(&mut self) {
        self.is_awaited = self.session.is_none();
    }

    pub fn note_edit(&mut self, now: Time) {
        self.edited_at = Some(now);
    }

    /// A long transfer is under way, which another relay might make the device begin again.
    pub fn note_bulk(&mut self, now: Time) {
        (self.bulk_at, self.calm_at) = (Some(now), self.calm_at.max(now + CALM_AFTER));
    }

    /// A record took this long to be saved.
    pub fn note_saved(&mut self, took: Duration, now: Time) {
        self.saved_at = Some(now);
        self.slowest_save.note(took, now);
        self.note_save_time(took, now);
        if self.in_use().is_some_and(|one| took > one.least_round_trip + PING_AFTER + SLACK / 2) {
            self.report(Trouble::Slow, now);
        } else {
            self.session.iter_mut().for_each(|session| session.saved_promptly_at = Some(now));
        }
    }

    /// A subscription has been answered.
    pub fn note_answer(&mut self) {
        self.session.iter_mut().for_each(|session| session.is_answered = true);
    }

    pub fn report(&mut self, trouble: Trouble, now: Time) {
        let (has_strikes, storing) = (self.has_strikes(now), self.storing_relays());
        let names_room_elsewhere =
            self.relay().is_some_and(|own| !storing.contains(own)) && !storing.is_empty();
        // A complaint made before any answer could have come is about the relay before this one.
        let has_had_time = |session: &&mut Session| {
            session.connection.word.is_some() && now - session.began >= session.connection.least_round_trip
        };
        let Some(session) = self.session.as_mut().filter(has_had_time) else { return };
        match trouble {
            Trouble::Late if has_strikes => session.note_stuck(now),
            Trouble::Slow | Trouble::Late => (session.was_slow, session.wants_ping) = (true, true),
            Trouble::Stuck => session.note_stuck(now),
            Trouble::Withholding => session.note_withholding(now),
            // So that the device comes to rest if all are full, it leaves a relay twice only on that relay's own advice.
            Trouble::Full
                if self.relays.strikes(session.connection.node.relay).is_avoided(now)
                    && !names_room_elsewhere =>
            {
                session.wants_ping = true;
            }
            Trouble::Full | Trouble::Wrong => session.wrong_until = now + GIVE_UP_AFTER,
        }
        self.review_lateness(now);
    }
}

impl Link {
    /// Queues the turn's frames, with a ping if one is due.
    pub fn flush(&mut self, now: Time) {
        let is_ping_due = self.ping_due(now).is_some_and(|due| due <= now);
        if let Some(session) = &mut self.session {
            if is_ping_due {
                session.connection.ping(now);
                session.wants_ping = false;
            }
            session.connection.flush(&mut self.outputs);
        }
        self.candidates
            .iter_mut()
            .chain(&mut self.standby)
            .chain(&mut self.consultant)
            .for_each(|connection| connection.flush(&mut self.outputs));
    }

    /// Takes back what has not left yet, and closes everything.
    pub fn shut_down(&mut self) {
        self.outputs.retain(|output| matches!(output, Output::Close { .. }));
        self.drop_standby();
        self.stop_consulting();
        self.candidates.extend(self.session.take().map(|session| session.connection));
        self.close_candidates(|_| true);
    }

    fn in_use(&self) -> Option<&Connection> {
        self.session.as_ref().map(|session| &session.connection)
    }

    fn has_majority(&self) -> bool {
        self.in_use().is_some_and(|own| own.reach() == Condition::Ready)
    }

    fn all(&self) -> impl Iterator<Item = &Connection> {
        self.in_use().into_iter().chain(&self.candidates).chain(&self.standby).chain(&self.consultant)
    }

    fn word(&self) -> Option<Pong> {
        self.in_use()?.word
    }

    fn connection(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        let in_use = self.session.as_mut().map(|session| &mut session.connection);
        in_use
            .into_iter()
            .chain(&mut self.candidates)
            .chain(&mut self.standby)
            .chain(&mut self.consultant)
            .find(|connection| connection.id == id)
    }

    fn close_candidates(&mut self, is_spent: impl Fn(&Connection) -> bool) {
        let spent = self.candidates.extract_if(.., |connection| is_spent(connection));
        self.outputs.extend(spent.map(|connection| Output::Close { connection: connection.id }));
    }

    fn used_at(&self) -> Option<Time> {
        self.edited_at.max(self.delivered_at)
    }

    /// When a board that is lively will have delivered nothing for a while.
    fn lull_begins(&self, now: Time) -> Option<Time> {
        self.delivered_at.filter(|at| now - *at < IN_USE_FOR).map(|at| at + STEP_WITHIN)
    }

    /// The round trip to reckon with.
    fn round_trip(&self, now: Time) -> Duration {
        self.slowest_pong.get(now).max(self.in_use().map_or(Duration::ZERO, |one| one.round_trip))
    }

    fn ping_due(&self, now: Time) -> Option<Time> {
        let session = self.session.as_ref().filter(|session| !session.connection.awaits_pong)?;
        let is_editing = now - self.edited_at.unwrap_or_default().max(session.began) < 2 * IN_USE_FOR;
        // A device that is far from its relay is further still from the others, and must begin to move sooner.
        let move_takes = (5 * session.connection.least_round_trip).min(PING_IN_USE / 2);
        let least_quiet = match is_editing {
            true => PING_IN_USE - move_takes,
            false if self.is_watched(now) => PING_WHEN_WATCHED,
            false => 2 * PING_IN_USE,
        };
        // Pings were a third of what late nodes read.
        let is_loaded = self.settling.is_loaded(now) && self.has_majority();
        let gap = if is_loaded && self.is_watched(now) { PING_IN_USE } else { PING_AFTER };
        let due = session.ping_due(self.used_at(), least_quiet, self.round_trip(now).max(gap));
        // Nobody tells a device when a relay stops being busy, or goes on being so.
        let own_is_busy = self.lull_begins(now).filter(|_| session.connection.says_it_is_busy());
        let better_is_busy =
            (self.was_in_use(now) && self.is_better_relay(Condition::Impaired, now)).then_some(now);
        // A device that was quiet has not been told if it is back.
        let better_is_silent = (self.was_in_use(now) && self.is_better_relay(Condition::Silent, now))
            .then_some(session.connection.pinged_at + SETTLE_IN);
        // Only a prompt pong ends a reader's backoff, and one that keeps getting records has no other cause to ping.
        let has_backoff =
            (self.was_in_use(now) && self.backoff.has_begun() && self.backoff.ends_if_served().is_none())
                .then_some(session.connection.pinged_at + CALM_AFTER);
        let poll = own_is_busy.into_iter().chain(better_is_busy).chain(better_is_silent).chain(has_backoff);
        let poll_at = session.connection.pinged_at + PING_IN_USE * if is_loaded { 2 } else { 1 };
        Some(poll.map(|at| at.max(poll_at)).fold(due, Time::min))
    }

    /// When the bucket will lack no more than this many tokens.
    fn token_at(&self, depth: u32, now: Time) -> Time {
        now + self.bucket.wait(now, TOKEN_EVERY * (depth - 1))
    }

    fn spend_token(&mut self, now: Time) {
        self.bucket.spend_time(now, TOKEN_EVERY.as_nanos() as u64);
    }
}
