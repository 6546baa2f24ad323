//! What relays send that concerns the link itself, and connections that end.

use std::time::Duration;

use tessellate_wire::chooser::Condition;
use tessellate_wire::device::{Pong, ToDevice, ToRelay};
use tessellate_wire::turning_away::Need;
use tessellate_wire::{Refusal, RelayId, RelaySet, Release, Rng, Shards, Time};

use super::Link;
use super::connection::{Connection, Disks, Stage};
use super::timers::{
    CALM_AFTER, CROWD_SPREAD, GIVE_UP_AFTER, RETURN_SPREAD, SETTLE_IN, SLACK, STEP_WITHIN, Slowest,
    WORD_HOLDS_FOR,
};
use crate::agenda::up_to;
use crate::{ConnectionId, Output};

impl Link {
    /// A step of a handshake, or any bytes after it.
    pub fn handle_progress(&mut self, id: ConnectionId, now: Time) {
        self.count_dial(id);
        if let Some(session) = self.session.as_mut().filter(|session| session.connection.id == id) {
            (session.asked_at, session.is_suspected) = (None, false);
        }
        if self.candidates.iter().any(|one| one.id == id && one.stage == Stage::Dialled) {
            self.backoff.note_reached();
        }
        if let Some(connection) = self.connection(id) {
            (connection.heard_at, connection.stage) = (now, connection.stage.max(Stage::Reached));
        }
    }

    /// The greeting leaves at the end of the turn, with the first requests if the connection is the session by then.
    pub fn handle_challenge(&mut self, id: ConnectionId, hello: impl FnOnce() -> ToRelay, now: Time) {
        let is_it = |one: &&mut Connection| one.id == id && one.stage < Stage::Greeted;
        let Some(connection) = self.candidates.iter_mut().chain(&mut self.consultant).find(is_it) else {
            return;
        };
        connection.send(&hello(), &mut self.outputs);
        connection.ping(now);
        connection.stage = Stage::Greeted;
        if connection.is_charged {
            self.settling.pay_for_handshake(now);
        }
        self.spend_token(now);
    }

    pub fn handle_release(&mut self, id: ConnectionId, release: Release) {
        self.connection(id).into_iter().for_each(|connection| connection.release = Some(release));
    }

    /// Returns whether the latencies are worth storing again.
    pub fn handle_pong(&mut self, id: ConnectionId, pong: Pong, now: Time, rng: &mut Rng) -> bool {
        let is_network_new = self.is_network_new;
        let Some(connection) = self.connection(id).filter(|one| one.stage == Stage::Greeted) else {
            return false;
        };
        let (earlier, was_busy) = (connection.word, connection.says_it_is_busy() && !connection.is_congested);
        connection.handle_pong(pong, is_network_new, now);
        let is_sure = connection.is_timed();
        let Connection { node, round_trip, least_round_trip: least, .. } = *connection;
        let relay = node.relay;
        self.note_reach(id, now, rng);
        self.gateways.note_answer(node);
        if round_trip < GIVE_UP_AFTER {
            self.outlasted = 0;
        }
        let order = self.relays.nearest_first();
        if self.is_session(id) {
            self.look_for_load(now);
        }
        self.measure(relay, least, is_sure, now);
        // A node that is catching up may save edits, and yet pass on none. Only its word tells that from a lull.
        let is_blind = was_busy && self.lull_begins(now).is_some_and(|at| at <= now);
        let (is_in_use, wants_timing) = (self.was_in_use(now), self.wants_timing());
        if let Some(session) = self.session.as_mut().filter(|session| session.connection.id == id) {
            let is_late = is_in_use && session.connection.queue() > SLACK;
            let suffers = std::mem::take(&mut session.was_slow) || is_late || is_blind;
            session.busy_until = match session.connection.says_it_is_busy() {
                true if suffers && is_in_use => now + GIVE_UP_AFTER,
                true => session.busy_until,
                false => now,
            };
            if suffers && !session.connection.can_save(Disks::Quick) {
                session.suffers_until = now + GIVE_UP_AFTER;
            }
            session.wants_ping |= wants_timing;
            self.slowest_pong.note(round_trip.min(2 * STEP_WITHIN), now);
            self.is_network_new = false;
            if self.is_prompt(SLACK) {
                self.backoff.note_prompt_pong();
            }
            self.hear(earlier, now, rng);
        }
        self.relays.nearest_first() != order
    }

    pub fn handle_reachable(&mut self, id: ConnectionId, reachable: RelaySet, now: Time, rng: &mut Rng) {
        let Some(word) = self.connection(id).and_then(|connection| connection.word.as_mut()) else { return };
        let earlier = *word;
        // A relay that has come back is named only once it is ready.
        word.busy = word.busy.iter().filter(|relay| earlier.reachable.contains(*relay)).collect();
        word.reachable = reachable;
        self.note_reach(id, now, rng);
        if self.is_session(id) {
            self.hear(Some(earlier), now, rng);
        }
    }

    fn note_reach(&mut self, id: ConnectionId, now: Time, rng: &mut Rng) {
        if let Some(node) =
            self.connection(id).filter(|one| one.reach() > Condition::Ready).map(|one| one.node)
        {
            self.gateways.shunned.note_trouble(node, now, rng);
            self.relays.in_minority.insert(node.relay);
        }
    }

    /// The node is too slow for the device. It still serves, so the session stays until another relay has answered.
    pub fn handle_elsewhere(&mut self, id: ConnectionId, span: Duration, now: Time) {
        if let Some(session) = self.session.as_mut().filter(|session| session.connection.id == id) {
            session.unwanted_until = now + GIVE_UP_AFTER;
            self.gateways.shunned.note_sent_away(session.connection.node, span, now);
        }
    }

    /// The node takes no new devices for now, and the connection has ended.
    pub fn handle_turned_away(&mut self, id: ConnectionId, retry: Duration, now: Time, rng: &mut Rng) {
        // A node that dismisses a device which it has admitted means that for every need.
        let claim = |one: &Connection| if one.stage < Stage::Greeted { one.need } else { Need::Editing };
        let dialled = self.all().find(|one| one.id == id).map(|one| (one.node, claim(one)));
        if let Some((node, need)) = dialled {
            self.count_dial(id);
            self.forget(id, now, rng);
            self.settling.note_load(now);
            self.gateways.shunned.note_turned_away(node, need, retry, now, rng);
        }
    }

    /// The node has said goodbye.
    pub fn handle_dismissal(&mut self, id: ConnectionId, refusal: &Refusal, now: Time, rng: &mut Rng) {
        if let Refusal::Later { retry_ms } = *refusal {
            self.outputs.push_back(Output::Close { connection: id });
            self.handle_turned_away(id, Duration::from_millis(retry_ms.into()), now, rng);
        } else {
            self.close(id, now, rng);
        }
    }

    /// A move would give up the device's place in the queue.
    pub fn handle_crowded(&mut self, now: Time) {
        self.session.iter_mut().for_each(|session| session.crowded_at = Some(now));
        self.settling.note_load(now);
        if !self.was_in_use(now) {
            self.calm_at = now + WORD_HOLDS_FOR;
        }
    }

    pub fn handle_congested(&mut self, id: ConnectionId, now: Time, rng: &mut Rng) {
        self.connection(id).into_iter().for_each(|connection| connection.is_congested = true);
        // Where others have little room, devices that all left at once would fill the next line, and so on for ever.
        if let Some(session) = self.session.as_mut().filter(|session| session.connection.id == id)
            && self.other_busy_at.is_some_and(|at| now - at < CROWD_SPREAD)
            && session.stays_until + CALM_AFTER < now
        {
            session.stays_until = now + up_to(2 * CROWD_SPREAD, rng);
            self.calm_at = self.calm_at.max(session.stays_until);
        }
    }

    /// Returns whether it concerns the session. Any other connection may yet become that, and so answers too.
    pub fn handle_restart(&mut self, id: ConnectionId, shards: Shards, now: Time) -> bool {
        let mut outputs = std::mem::take(&mut self.outputs);
        self.connection(id)
            .into_iter()
            .for_each(|it| it.send(&ToRelay::Restarted(shards.clone()), &mut outputs));
        self.outputs = outputs;
        let session = self.session.as_mut().filter(|session| session.connection.id == id);
        session.map(|session| session.note_restart(now)).is_some()
    }

    pub fn handle_closed(&mut self, id: ConnectionId, now: Time, rng: &mut Rng) {
        if self.candidates.iter().any(|one| one.id == id && one.stage == Stage::Dialled) {
            self.backoff.note_refusal();
        }
        self.node_of(id).into_iter().for_each(|node| self.gateways.note_failure(node));
        self.forget(id, now, rng);
    }

    fn forget(&mut self, id: ConnectionId, now: Time, rng: &mut Rng) {
        let Some(node) = self.node_of(id) else { return };
        self.candidates.retain(|connection| connection.id != id);
        if self.standby.take_if(|standby| standby.id == id).is_some() {
            self.standby_at = None;
        }
        self.roaming.guess.take_if(|guess| *guess == node.relay);
        self.consultant.take_if(|consultant| consultant.id == id);
        let session = self.session.take_if(|session| session.connection.id == id);
        if session.as_ref().is_some_and(|session| session.is_answered) {
            self.backoff.note_lost_session();
        }
        let is_repeat = self.lost.is_some_and(|(lost, at)| lost == node.relay && now - at < SETTLE_IN);
        self.lost = session.as_ref().map(|_| (node.relay, now)).or(self.lost);
        // A session may have broken by itself, so the first time its relay is still the first to try.
        if is_repeat || session.is_none_or(|session| session.connection.word.is_none()) {
            self.relays.pause(node.relay, now, rng);
        }
    }

    pub(super) fn close(&mut self, id: ConnectionId, now: Time, rng: &mut Rng) {
        self.outputs.push_back(Output::Close { connection: id });
        self.node_of(id).into_iter().for_each(|node| self.gateways.note_failure(node));
        self.forget(id, now, rng);
    }

    /// The session's word has been renewed.
    pub(super) fn hear(&mut self, earlier: Option<Pong>, now: Time, rng: &mut Rng) {
        let (Some(own), Some(word)) = (self.relay(), self.word()) else { return };
        self.relays.hear(own, &word, earlier);
        self.review_backoff(now);
        if word.busy.iter().any(|relay| relay != own) {
            self.other_busy_at = Some(now);
        }
        // Those that came as a crowd are served here, and would swamp their home if they all went back at once.
        let is_ready = |word: Pong, relay| word.reachable.contains(relay) && !word.busy.contains(relay);
        let is_back =
            |relay| is_ready(word, relay) && earlier.is_some_and(|earlier| !is_ready(earlier, relay));
        let standing = |relay| self.relays.standing(relay, Condition::Ready, now);
        let is_better = |relay| standing(relay).is_clear_gain_over(&standing(own));
        let has_borne = self.settling.has_borne(now);
        if (has_borne || self.session.as_ref().is_some_and(|session| session.crowded_at.is_some()))
            // A home that is busy every other moment would otherwise put it off for ever.
            && self.returns_at <= now
            && own.others().any(|relay| is_back(relay) && is_better(relay))
        {
            let is_open = self.standby.as_ref().is_some_and(|standby| is_back(standby.node.relay));
            let spread = if is_open && !has_borne { RETURN_SPREAD } else { CROWD_SPREAD };
            self.returns_at = now + up_to(spread, rng);
            self.calm_at = self.calm_at.max(self.returns_at);
        }
        let was_missed = |relay: &RelayId| earlier.is_some_and(|earlier| !earlier.reachable.contains(*relay));
        word.reachable.iter().filter(was_missed).for_each(|relay| self.gateways.failures[relay.index()] = 0);
        self.is_cut_off &= self.in_use().is_some_and(|one| one.reach() != Condition::Ready);
        // Others miss the last relay too, so its silence was a failure and no sign of load.
        if let Some((lost, _)) = self.lost.take_if(|(lost, _)| !word.reachable.contains(*lost)) {
            self.gateways.shunned.forget_busy(lost);
            self.slowest_pong = Slowest::default();
        }
    }
}

/// Why a relay's first message ends the connection, if it does.
pub fn dismissal(message: &ToDevice) -> Option<Refusal> {
    match message {
        ToDevice::Goodbye(refusal) => Some(refusal.clone()),
        ToDevice::Challenge { version, .. } if *version != tessellate_wire::limits::PROTOCOL_VERSION => {
            Some(Refusal::Version { supported: *version })
        }
        _ => None,
    }
}
