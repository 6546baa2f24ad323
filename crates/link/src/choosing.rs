//! Acting on the chooser: dialling relays that may be a gain, and moving to one that has shown that it is.

use std::time::Duration;

use tessellate_wire::chooser::{CLEAR_GAIN, Condition, Standing, choose};
use tessellate_wire::device::ToRelay;
use tessellate_wire::turning_away::Need;
use tessellate_wire::{Federation, NodeId, RelayId, Rng, Time};

use super::connection::{Connection, Disks, Stage};
use super::relays::Looks;
use super::session::Session;
use super::settling::Errand;
use super::timers::{CALM_AFTER, FIRST_REVIEW, GIVE_UP_AFTER, IN_USE_FOR, SETTLE_IN, SLACK, STEP_WITHIN};
use super::{Link, TOKENS};
use crate::agenda::jittered;
use crate::{ConnectionId, DialReason, Output};

/// A device that is not in use allows this many times as long for each step. If a crowd that waits for one relay
/// dialled the others, they would be as slow, and so would the edits that they carry.
const IDLE_PATIENCE: u32 = 3;
/// A silent session is kept for this many times its last ping's wait in queues, beyond the usual.
const QUEUES_BORNE: u32 = 16;

impl Link {
    /// Gives up on what is overdue, and takes a better connection if there is one. Returns whether it did.
    pub fn advance(&mut self, federation: &Federation, now: Time, rng: &mut Rng) -> bool {
        loop {
            let Some(dead) = self.all().find(|one| self.expiry(one, now).is_some_and(|at| at <= now)) else {
                break;
            };
            let (id, node, relay) = (dead.id, dead.node, dead.node.relay);
            let is_unfinished = dead.stage > Stage::Dialled && dead.least_round_trip.is_zero();
            self.outlasted += u32::from(self.is_oldest(dead));
            if is_unfinished {
                self.gateways.shunned.note_trouble(node, now, rng);
            }
            self.close(id, now, rng);
            if !self.relays.has_missed(relay) {
                self.relays.pause(relay, now, rng);
            }
        }
        self.review_gateways(federation);
        self.review_cut_off(now);
        if self.fail_over(federation, now, rng) {
            self.swapped_at = Some(now);
            return true;
        }
        self.review_lateness(now);
        self.review_backoff(now);
        self.review(now, rng);
        self.review_first_use(now);
        self.guess_place(now);
        self.review_detour(now);
        self.tend_standby(federation, now, rng);
        let current = self.current(now);
        let may_move = self.save_awaited_until(now).is_none();
        let shown = self.candidates.iter().enumerate().filter(|_| may_move);
        let shown = shown.filter_map(|(index, one)| Some((index, self.shown_by(one, now)?)));
        let best = choose(current, shown.clone()).or_else(|| {
            let suits_board = |index: usize| Some(self.candidates[index].node) == self.gateways.better;
            let mut suitable = shown.filter(|(index, _)| suits_board(*index));
            suitable.find(|(_, shown)| shown.condition <= Condition::Avoided).map(|(index, _)| index)
        });
        if let Some(index) = best {
            let connection = self.candidates.remove(index);
            if self.relay() == Some(connection.node.relay) && !self.is_in_trouble(now) {
                self.swapped_at = Some(now);
            }
            self.note_move(connection.node, now);
            self.adopt(connection, federation, now, rng);
        }
        best.is_some()
    }

    /// Closes the candidates that are no gain, and dials those that may be.
    pub fn dial(&mut self, federation: &Federation, now: Time, rng: &mut Rng) {
        self.gateways.shunned.review_closures(self.need(now), now);
        let timing =
            Vec::from_iter(self.candidates.iter().filter(|it| self.is_timing(it, now)).map(|it| it.id));
        for candidate in self.candidates.iter_mut().filter(|one| timing.contains(&one.id)) {
            candidate.ping_unless_awaited(now);
        }
        let standby_relay = self.standby_relay(now);
        let is_standby = |one: &Connection| {
            standby_relay == Some(one.node.relay)
                && !timing.contains(&one.id)
                && !one.says_it_is_busy()
                && one.word.is_some()
                && one.reach() == Condition::Ready
        };
        if let Some(index) = self.candidates.iter().position(is_standby)
            && !self.is_in_trouble(now)
        {
            let connection = self.candidates.remove(index);
            self.stand_by(connection, federation);
        }
        let mut spent = Vec::new();
        // While the session is overdue, any candidate may yet say that it misses that relay too.
        let is_undecided = self.is_overdue(now) || self.save_awaited_until(now).is_some();
        for candidate in self.candidates.iter().filter(|one| !is_undecided && !timing.contains(&one.id)) {
            let node = candidate.node;
            if let Some(shown) = self.shown_by(candidate, now).filter(|_| candidate.word.is_some()) {
                if candidate.says_it_is_busy() || candidate.reach() > Condition::Ready {
                    self.relays.note_unfit(node.relay);
                }
                // One that was only too far has been measured now, and is not dialled again for that reason.
                if shown.condition > Condition::Ready || self.is_worth_dialling(node.relay, now) {
                    self.relays.pause(node.relay, now, rng);
                }
                if candidate.says_it_is_busy() {
                    self.gateways.shunned.note_busy(node, now, rng);
                }
                self.gateways.note_miss(node);
                self.roaming.guess.take_if(|guess| *guess == node.relay);
            } else if self.is_worth_dialling(node.relay, now) || Some(node) == self.gateways.better {
                continue;
            }
            spent.push(candidate.id);
        }
        // A standby that is still busy stays one, so that the next try needs no handshake either.
        let stays = |one: &Connection| {
            spent.contains(&one.id)
                && one.watches.is_some()
                && one.says_it_is_busy()
                && one.reach() == Condition::Ready
        };
        if let Some(index) = self.candidates.iter().position(stays)
            && self.standby.is_none()
            && !self.is_in_trouble(now)
        {
            let connection = self.candidates.remove(index);
            self.stand_by(connection, federation);
            self.review_standby(now);
        }
        self.close_candidates(|candidate| spent.contains(&candidate.id));
        while let Some((_, relay)) = self.next_dial(now).filter(|(at, _)| *at <= now) {
            let better = self.gateways.better.filter(|better| better.relay == relay && !self.is_network_new);
            let beside = self.gateways.beside(relay).filter(|_| !self.may_replace_session(relay, now));
            match better.or(beside).or_else(|| self.gateways.next_to_try(federation, relay, now)) {
                Some(node) => {
                    if self.is_in_trouble(now) {
                        self.backoff.note_dial(now, rng);
                    } else if self.standby_relay(now) != Some(relay) {
                        // The relay in use may only have seemed far, and its answer would spare the rest of the handshake.
                        self.probe();
                    }
                    let is_optional =
                        self.has_majority() && (self.settling.is_loaded(now) || !self.is_in_trouble(now));
                    let mut candidate = self.open(node, self.reason_to_dial(node, now), now);
                    candidate.is_charged = is_optional && self.settling.pay_for_dial(now);
                    self.candidates.push(candidate);
                }
                None => {
                    self.relays.pause(relay, now, rng);
                    break;
                }
            }
        }
        self.tend_consulting(federation, now, rng);
        self.review_cut_off(now);
    }

    fn review_cut_off(&mut self, now: Time) {
        self.is_cut_off |= self.cut_off_at().is_some_and(|at| at <= now);
    }

    /// Whether only its round trips so far keep the candidate from being a gain, and they are too few to rule it out.
    fn is_timing(&self, candidate: &Connection, now: Time) -> bool {
        candidate.word.is_some()
            && !candidate.has_enough_pongs()
            && !self.is_in_trouble(now)
            && self.shown_by(candidate, now).is_some_and(|shown| shown.condition == Condition::Ready)
            && self.may_replace_session(candidate.node.relay, now)
    }

    /// When every other relay will have failed a dial, or left one without any answer, if the own one has no majority.
    fn cut_off_at(&self) -> Option<Time> {
        let own = self.in_use().filter(|own| own.reach() != Condition::Ready)?;
        let is_seconded = own.node.relay.others().any(|other| self.relays.in_minority.contains(other));
        let silent_at = |relay| {
            let one = self.candidates.iter().find(|one| one.node.relay == relay && one.word.is_none())?;
            // The kernel of a frozen node still accepts connections. But so does that of a busy one.
            let next_step =
                one.heard_at.max(one.pinged_at) + SLACK + self.relays.latency(relay).unwrap_or_default();
            let unreached = (one.stage == Stage::Dialled).then_some(one.heard_at + STEP_WITHIN);
            unreached.into_iter().chain(is_seconded.then_some(next_step)).min()
        };
        let mut hopeful = own.node.relay.others().filter(|other| !self.relays.has_missed(*other));
        hopeful.try_fold(Time(0), |at, other| Some(at.max(silent_at(other)? + 3 * own.round_trip)))
    }

    pub fn deadline(&self, now: Time) -> Option<Time> {
        let expiries = self.all().filter_map(|one| self.expiry(one, now));
        let changes = self.session.as_ref().into_iter().flat_map(|session| {
            let avoided = RelayId::ALL.map(|relay| Some(self.relays.strikes(relay).avoided_until()));
            [self.overdue_at(now), Some(session.settles_at), Some(self.review_at), self.relays.visit_ends()]
                .into_iter()
                .chain(avoided)
                .chain(self.gateways.shunned.ends().map(Some))
                .chain(self.settling.ends())
                .chain([self.backoff.ends_if_served(), self.mute_at(now)])
                .chain([self.standby_at, self.standby_ping_due(), self.consulting_ends(), self.cut_off_at()])
                .chain([self.consultant_due(now), self.save_awaited_until(now), self.follows_until(now)])
        });
        let lapses = self.candidates.iter().map(|one| self.usual_expiry(one, now));
        let changes = changes.chain(lapses).flatten().filter(|at| now < *at);
        expiries.chain(changes).chain(self.ping_due(now)).chain(self.next_dial(now).map(|(at, _)| at)).min()
    }

    /// Whether only the own relay's word that it is in this condition keeps the device from a better relay.
    pub(super) fn is_better_relay(&self, condition: Condition, now: Time) -> bool {
        let mut kept_from =
            RelayId::ALL.into_iter().filter(|relay| self.relays.hearsay(*relay) == Some(condition));
        kept_from.any(|relay| self.may_be_gain(relay, Condition::Ready, now))
    }

    pub(super) fn is_in_trouble(&self, now: Time) -> bool {
        self.current(now).is_none_or(|current| current.condition > Condition::Ready)
    }

    /// A relay that saves edits, and is stuck on something else, gets a moment to finish the one that is on its way.
    fn save_awaited_until(&self, now: Time) -> Option<Time> {
        let session = self.session.as_ref().filter(|session| session.is_stuck(now))?;
        let until = self.saved_at.filter(|at| Some(*at) < self.edited_at)? + STEP_WITHIN;
        (now < until && session.condition(now) == Condition::Impaired && !self.is_overdue(now))
            .then_some(until)
    }

    /// The standing of the relay in use.
    pub(super) fn current(&self, now: Time) -> Option<Standing> {
        let session = self.session.as_ref()?;
        // Silence alone may be load, which a move to a relay that is busy too would only spread.
        let mut words = self.candidates.iter().filter_map(|one| one.word);
        let is_missed = words.any(|word| !word.reachable.contains(session.connection.node.relay));
        let condition = session.condition(now).max(self.saving(now)).max(match self.is_overdue(now) {
            true if is_missed || self.is_network_new => Condition::Silent,
            true => Condition::Impaired,
            false => Condition::Ready,
        });
        // The relay's other gateways depend on the same busy owner.
        let own = session.connection.node;
        let is_shunned = self.relays.was_busy(own.relay, now) && self.gateways.best(own.relay) != Some(own);
        let condition = if is_shunned && !self.settling.is_bearing(now) {
            condition.max(Condition::Avoided)
        } else {
            condition
        };
        let standing = self.relays.standing(own.relay, condition, now);
        // A round trip that has not been timed is no reason to look for a nearer relay.
        let is_timed = session.connection.word.is_some() && self.relays.is_timed(own.relay);
        Some(Standing { latency: if is_timed { standing.latency } else { Duration::ZERO }, ..standing })
    }

    /// The standing that a candidate has shown so far.
    fn shown_by(&self, candidate: &Connection, now: Time) -> Option<Standing> {
        let usual = self.in_use().map_or(Duration::MAX, |own| own.round_trip + SLACK + SLACK / 2);
        let condition = match candidate.word {
            _ if candidate.stage < Stage::Greeted => return None,
            None if self.session.is_some() => return None,
            // It is there, which is all that a device without a session asks.
            None => Condition::Isolated,
            Some(word) if word.swamped.contains(candidate.node.relay) => Condition::Useless,
            Some(_) if self.is_editing(now) && !candidate.can_save(Disks::Quick) => {
                self.rank_of_poor_saver(candidate, now)
            }
            Some(_) if candidate.says_it_is_busy() || candidate.round_trip > usual => Condition::Impaired,
            Some(_) => Condition::Ready,
        };
        Some(self.relays.as_candidate(candidate.node.relay, condition.max(candidate.reach()), now))
    }

    /// The best that a dial could show. A device that is away knows where it belongs, and explores nothing.
    fn at_best(&self, relay: RelayId, condition: Condition, now: Time) -> Standing {
        match self.is_away() {
            true => self.relays.as_candidate(relay, condition, now),
            false => self.relays.at_best(relay, condition, now),
        }
    }

    fn may_be_gain(&self, relay: RelayId, condition: Condition, now: Time) -> bool {
        let best = self.at_best(relay, condition, now);
        self.current(now).is_none_or(|current| best.is_clear_gain_over(&current))
    }

    fn is_worth_dialling(&self, relay: RelayId, now: Time) -> bool {
        self.may_replace_session(relay, now)
            || self.standby_relay(now) == Some(relay) && !self.is_in_trouble(now)
    }

    pub(super) fn may_replace_session(&self, relay: RelayId, now: Time) -> bool {
        let (Some(session), Some(current)) = (&self.session, self.current(now)) else { return true };
        if relay == session.connection.node.relay {
            // The old socket may be all that is dead.
            return self.is_network_new && current.condition == Condition::Silent;
        }
        if self.roaming.guess == Some(relay) && current.condition == Condition::Ready {
            return true;
        }
        // A relay that fails the device must not also talk it out of leaving.
        let wants_opinion = self.is_overdue(now) && self.candidates.iter().all(|one| one.word.is_none());
        let is_trusted = current.condition <= Condition::Impaired && !session.is_stuck(now) && !wants_opinion;
        // A gateway knows only whether the nodes of its own cell are busy.
        let is_of_cell = self.gateways.best(relay) == self.gateways.beside(relay);
        let hearsay = self.relays.hearsay(relay).filter(|said| is_of_cell || *said > Condition::Impaired);
        // To trade one busy node for another only adds to the load of both.
        let is_load = session.connection.reach() == Condition::Ready && self.relays.was_busy(relay, now);
        let hearsay = hearsay.max(is_load.then_some(Condition::Impaired)).filter(|_| is_trusted);
        self.may_be_gain(relay, hearsay.unwrap_or(Condition::Ready), now)
    }

    /// Which relay to dial next, and when.
    pub(super) fn next_dial(&self, now: Time) -> Option<(Time, RelayId)> {
        let condition = self.current(now).map_or(Condition::Silent, |current| current.condition);
        let (start, longest_pause) = match condition {
            Condition::Ready if self.hopefuls(now).next().is_some() => return None,
            Condition::Ready if let Some(relay) = self.follows_until(now).and(self.standby_relay(now)) => {
                let free_at = self.relays.free_at(relay, FIRST_REVIEW * 2);
                let paid_at = self.token_at(TOKENS / 4, now).max(self.settling.dial_at(Errand::Spare, now));
                return Some((free_at.max(paid_at), relay));
            }
            Condition::Ready => (self.calm_at.max(self.token_at(TOKENS / 4, now)), None),
            _ => {
                let overdue = self
                    .candidates
                    .iter()
                    .map(|one| one.heard_at.max(one.pinged_at) + self.stagger(one, now));
                let longest = if self.is_hurried(now) { STEP_WITHIN } else { IDLE_PATIENCE * STEP_WITHIN };
                let allowed_at = self.token_at(TOKENS, now).max(self.backoff.ends_at(self.is_hurried(now)));
                let is_blocked = |session: &Session| session.is_stuck(now) && !self.has_majority();
                let is_urgent =
                    self.session.as_ref().is_none_or(is_blocked) || self.is_overdue(now) || self.is_mute(now);
                (overdue.fold(allowed_at, Time::max), is_urgent.then_some(longest))
            }
        };
        let is_dialled = |relay: RelayId| self.hopefuls(now).any(|one| one.node.relay == relay);
        let wanted = || {
            RelayId::ALL
                .into_iter()
                .filter(|relay| !is_dialled(*relay) && self.is_worth_dialling(*relay, now))
        };
        let open_at = |relay| match condition == Condition::Ready && self.may_replace_session(relay, now) {
            true if self.standby.as_ref().map(|it| it.node) == self.gateways.best(relay) => Time(0),
            true => self.gateways.best_open_at(relay).max(self.affordable_at(relay, condition, now)),
            false => self.gateways.open_at(relay).max(self.affordable_at(relay, condition, now)),
        };
        let longest_pause = longest_pause.unwrap_or(FIRST_REVIEW * 2);
        let free_at = |relay| self.relays.free_at(relay, longest_pause).max(open_at(relay)).max(start);
        let to_gateway = self.gateways.move_at().filter(|_| condition == Condition::Ready).zip(self.relay());
        let to_gateway =
            to_gateway.map(|(at, own)| (at.max(start).max(self.settling.dial_at(Errand::Needed, now)), own));
        let Some(at) = wanted().map(free_at).min() else { return to_gateway };
        let expected = |relay| match (condition, self.relays.hearsay(relay)) {
            (Condition::Ready, _) => self.at_best(relay, Condition::Ready, now),
            _ if self.relays.seems_down(relay) => self.relays.as_candidate(relay, Condition::Silent, now),
            (_, hearsay) => self.relays.as_candidate(relay, hearsay.unwrap_or(Condition::Ready), now),
        };
        let free = wanted().filter(|relay| free_at(*relay) <= at);
        // Those that have missed take turns. After a long backoff the nearest would otherwise be dialled every time.
        let to_relay =
            match free.clone().all(|relay| self.relays.has_missed(relay)) && condition > Condition::Ready {
                true => free.min_by_key(|relay| self.relays.free_at(*relay, Duration::ZERO)),
                false => choose(None, free.map(|relay| (relay, expected(relay)))),
            };
        let to_relay = to_relay.map(|relay| (at, relay));
        to_relay.into_iter().chain(to_gateway).min_by_key(|(at, _)| *at)
    }

    /// When the budget allows a dial to that relay, from a session in this condition.
    fn affordable_at(&self, relay: RelayId, condition: Condition, now: Time) -> Time {
        let is_only_late =
            || condition <= Condition::Impaired && self.has_majority() && !self.is_overdue(now);
        match condition {
            _ if self.relays.visited(now).or(self.relays.preferred) == Some(relay) => now,
            Condition::Ready if self.relays.nearest() == Some(relay) => {
                self.settling.dial_at(Errand::Needed, now)
            }
            Condition::Ready if self.standby.is_none() && self.standby_relay(now) == Some(relay) => {
                self.settling.dial_at(Errand::Needed, now)
            }
            // What the load has used up keeps nobody at work from looking for home once it has passed.
            Condition::Ready if self.is_calmly_used(now) && self.may_replace_session(relay, now) => now,
            Condition::Ready => self.settling.dial_at(Errand::Spare, now),
            _ if self.settling.is_loaded(now) && is_only_late() => self.settling.dial_at(Errand::Escape, now),
            _ => now,
        }
    }

    /// How long a candidate may take over its next step before another relay is dialled too.
    fn stagger(&self, candidate: &Connection, now: Time) -> Duration {
        let relay = candidate.node.relay;
        let (latency, is_preferred) = (self.relays.latency(relay), self.relays.preferred == Some(relay));
        match (&self.session, candidate.stage) {
            (None, Stage::Reached) if !self.is_hurried(now) => IDLE_PATIENCE * STEP_WITHIN,
            (None, stage) if stage == Stage::Reached || is_preferred => STEP_WITHIN,
            // A device that knows nothing races them all.
            (None, _) if latency.is_none() => Duration::ZERO,
            // The handshake shares the line with a transfer that is moving, and more of them would only slow it.
            (Some(_), _)
                if self.bulk_at.is_some_and(|at| now - at < STEP_WITHIN) && !self.is_overdue(now) =>
            {
                2 * STEP_WITHIN
            }
            // Each dial that goes unanswered makes it likelier that many relays are out of reach.
            _ => {
                (latency.unwrap_or_default() + self.slowest_pong.get(now) + SLACK / 2)
                    / (self.candidates.len() as u32).pow(2)
            }
        }
    }

    /// A session that only lacks a majority, or is late, still carries edits.
    pub(super) fn need(&self, now: Time) -> Need {
        let is_served = self.session.as_ref().is_some_and(|it| !it.is_wrong(now))
            && !self.is_overdue(now)
            && !self.is_alone();
        match () {
            _ if is_served => Need::Other,
            _ if self.is_awaited
                || self.edited_at.is_some_and(|at| now - at < IN_USE_FOR || self.saved_at < Some(at)) =>
            {
                Need::Editing
            }
            _ if self.open_boards.is_empty() => Need::Other,
            _ => Need::Viewing,
        }
    }

    fn is_hurried(&self, now: Time) -> bool {
        self.is_awaited || self.was_in_use(now)
    }

    pub(super) fn is_overdue(&self, now: Time) -> bool {
        self.overdue_at(now).is_some_and(|at| at <= now)
    }

    /// When the session is overdue, if it owes an answer.
    fn overdue_at(&self, now: Time) -> Option<Time> {
        let session = self.session.as_ref()?;
        // A standby's first answer as the session may have to wait for a crowd.
        let Connection { word, pinged_at, .. } = session.connection;
        let is_admitted = word.is_some() && pinged_at > session.began;
        let is_queued = (!is_admitted || session.is_crowded(now)) && !self.was_in_use(now);
        let admission = STEP_WITHIN * if is_queued { IDLE_PATIENCE + 1 } else { u32::from(!is_admitted) };
        let wait = match session.is_suspected {
            true => session.connection.round_trip * 2 + SLACK / 4,
            false => self.round_trip(now) * 3 / 2 + SLACK,
        };
        Some(session.connection.silent_since()? + wait + admission)
    }

    /// The oldest connection has twice as long as the last that ran out of time, so that no path is too slow. The
    /// others keep the usual wait, so that the end of an outage is soon noticed.
    fn expiry(&self, connection: &Connection, now: Time) -> Option<Time> {
        let usual = self.usual_expiry(connection, now)?;
        let doublings = if self.is_oldest(connection) { self.outlasted.min(16) } else { 0 };
        Some(usual + GIVE_UP_AFTER * ((1 << doublings) - 1))
    }

    fn is_oldest(&self, connection: &Connection) -> bool {
        self.all().next().is_some_and(|first| first.id == connection.id)
    }

    /// The candidates that are within the usual wait.
    fn hopefuls(&self, now: Time) -> impl Iterator<Item = &Connection> {
        self.candidates.iter().filter(move |one| self.usual_expiry(one, now).is_none_or(|at| now < at))
    }

    fn usual_expiry(&self, connection: &Connection, now: Time) -> Option<Time> {
        let since = connection.silent_since()?;
        Some(match self.overdue_at(now).filter(|_| self.is_session(connection.id)) {
            // Behind a queue it is more likely slow than dead, and a new one would wait in the same queue.
            Some(overdue_at) => overdue_at + GIVE_UP_AFTER + QUEUES_BORNE * connection.queue(),
            // A driver may not see the steps of a handshake, and the link may be very slow.
            None => since + GIVE_UP_AFTER * if self.relays.has_missed(connection.node.relay) { 2 } else { 1 },
        })
    }

    fn review(&mut self, now: Time, rng: &mut Rng) {
        let Some(own) = self.in_use().filter(|_| self.review_at <= now) else { return };
        let (relay, word) = (own.node.relay, own.word);
        self.reviews = (self.reviews + 1).min(6);
        self.review_at = now + jittered(FIRST_REVIEW * 2_u32.pow(self.reviews), rng);
        self.gateways.try_again();
        self.review_standby(now);
        self.relays.doubt_hearsay();
        if !self.is_away() {
            self.relays.review_distances(now);
        }
        word.iter().for_each(|word| self.relays.bound_latencies(relay, word));
    }

    /// Distance matters from here on. A device that signed in with a crowd may have been turned away by its nearest relay,
    /// or have timed that one's queue, and its next review may be minutes away. The crowd may spoil this look too, so
    /// there is a second once no load shows.
    fn review_first_use(&mut self, now: Time) {
        let Some(session) = self.session.as_ref().filter(|_| self.was_in_use(now)) else { return };
        let Connection { node, word, least_round_trip, .. } = session.connection;
        let has_waited = now - session.began >= CALM_AFTER;
        self.relays.looks = match self.relays.looks {
            Looks::Never => Looks::Once(now),
            Looks::Once(at) if now - at >= FIRST_REVIEW && has_waited && self.is_calmly_used(now) => {
                Looks::Twice
            }
            _ => return,
        };
        if let Some(word) = word.filter(|_| has_waited && least_round_trip > 2 * CLEAR_GAIN) {
            self.relays.doubt_distances(node.relay, &word);
        }
    }

    fn is_calmly_used(&self, now: Time) -> bool {
        self.was_in_use(now) && !self.settling.is_loaded(now)
    }

    fn review_gateways(&mut self, federation: &Federation) {
        // A new map puts a crowd's standbys in the wrong place at once.
        if self.gateways.review(federation, self.in_use().map(|own| own.node)) && self.standby.is_some() {
            self.standby_at = None;
        }
        for relay in RelayId::ALL {
            self.relays.set_busy_until(relay, self.gateways.best_busy_until(relay));
        }
    }

    pub(super) fn open(&mut self, node: NodeId, reason: DialReason, now: Time) -> Connection {
        self.connections += 1;
        let id = ConnectionId(self.connections);
        let need = self.need(now);
        self.outputs.push_back(Output::Connect { connection: id, node, need });
        Connection::new(id, node, reason, need, now)
    }

    pub(super) fn adopt(
        &mut self,
        mut connection: Connection,
        federation: &Federation,
        now: Time,
        rng: &mut Rng,
    ) {
        let (was_overdue, relay) = (self.is_overdue(now) || self.is_mute(now), connection.node.relay);
        let has_failed_over = self.lost.is_some_and(|(_, at)| now - at < IN_USE_FOR);
        // The device may have changed network unawares.
        self.roaming.is_possible |= was_overdue || self.session.is_none();
        let was_standby = connection.watches.take().is_some();
        if was_standby || self.session.is_some() || has_failed_over || self.was_in_use(now) {
            connection.send(&ToRelay::Hurry, &mut self.outputs);
        }
        let mut session = Session::new(connection, now);
        let mut standby = self.standby.take_if(|standby| standby.node.relay != relay);
        if let Some(old) = self.session.take() {
            let Connection { id, node, .. } = old.connection;
            if was_overdue && !self.is_network_new {
                // Unless others miss that relay too, the wait was too short.
                self.slowest_pong.note(now - old.connection.silent_since().unwrap_or(now), now);
                self.gateways.note_failure(node);
            } else if old.is_stuck(now) || old.is_wrong(now) {
                self.relays.strike(node.relay, old.is_wrong(now), self.settling.is_loaded(now), now);
            }
            if was_overdue && !self.is_network_new || now < old.busy_until {
                self.gateways.shunned.note_busy(node, now, rng);
            }
            self.lost = (was_overdue || old.is_stuck(now)).then_some((node.relay, now));
            // One that is only busy is soon well again, and the way back then needs no handshake.
            let is_sound = !was_overdue && !old.is_stuck(now) && !old.is_wrong(now);
            if standby.is_none()
                && node.relay != relay
                && is_sound
                && old.connection.reach() == Condition::Ready
            {
                standby = Some(old.connection);
            } else {
                self.outputs.push_back(Output::Close { connection: id });
            }
        }
        let is_failover = self.lost.is_some_and(|(lost, _)| lost != relay);
        if is_failover && !self.relays.strikes(relay).are_recent(now) {
            session.settles_at = now + SETTLE_IN;
        }
        (self.session, self.is_awaited) = (Some(session), false);
        if self.wants_timing() {
            self.probe();
        }
        // Without a majority they would all be dialled again.
        let has_majority = self.has_majority();
        self.close_candidates(|one| has_majority || one.node.relay == relay || one.word.is_some());
        self.drop_standby();
        self.gateways.handle_session(relay);
        self.review_gateways(federation);
        self.review_detour(now);
        standby.into_iter().for_each(|standby| self.stand_by(standby, federation));
        self.stop_consulting();
        self.relays.note_promising(relay);
        (self.calm_at, self.reviews, self.review_at) =
            (now + CALM_AFTER, 0, now + jittered(FIRST_REVIEW, rng));
        self.hear(None, now, rng);
        self.review_standby(now);
    }
}
