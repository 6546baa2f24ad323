//! A round of dialling: which relays to try, in what order, and why.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::seq::SliceRandom;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{Federation, NodeId, RelayId, Rng, Time};

use super::session::{EDITING_FOR, Session};
use super::{Link, QUICK_ANSWER, SEEK_HOME_EVERY, SEEK_MAJORITY_EVERY};
use crate::agenda::{doubled, jittered};
use crate::{ConnectionId, Output};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
const PREFERRED_HEAD_START: Duration = Duration::from_millis(1500);
/// A device that is in no hurry waits this long for each further step of a handshake before it dials on.
const NEXT_STEP_WITHIN: Duration = Duration::from_secs(3);
/// Between relays. A device with no session races those whose distances it cannot even guess.
const STAGGER: Duration = Duration::from_millis(300);
const IN_USE_WITHIN: Duration = Duration::from_secs(15);
/// Longer than a relay that is about to save, or has only just been reached, takes.
pub(super) const KEPT_WAITING: Duration = Duration::from_millis(1200);
/// A node that has only restarted is busy for less.
const STILL_BUSY: Duration = Duration::from_millis(900);
const SEEK_RELIEF_EVERY: Duration = Duration::from_secs(2);
/// A relay must be this much nearer to be worth moving to.
const WORTH_MOVING: Duration = Duration::from_millis(40);

/// What is wrong with the present session, most pressing first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    /// There is none, or it is silent or useless. The first relay to answer is taken.
    Session,
    /// It is silent, but that may be load. Another relay is taken if that one cannot hear it either.
    SecondOpinion,
    /// Its relay hears from no majority.
    Majority,
    /// Its relay says that it is busy, and is slow to answer, or saves or delivers nothing.
    Relief,
    /// It is not at the preferred or the nearest relay.
    Home,
    /// It is not at the gateway that suits its board.
    Gateway,
}

pub(super) struct Round {
    goal: Goal,
    dials: VecDeque<(Time, RelayId)>,
    /// The last step of a handshake, or the last dial after one.
    stepped_at: Option<Time>,
}

pub(super) struct Attempt {
    pub connection: ConnectionId,
    pub node: NodeId,
    pub goal: Goal,
    pub started: Time,
    pub step: Step,
    patience: Duration,
}

#[derive(PartialEq)]
pub(super) enum Step {
    Dialled,
    /// For word that the own relay has gone, with the greeting that would follow.
    Listening(Vec<u8>),
    Greeted(Time),
}

impl Round {
    fn next(&self, is_in_no_hurry: bool) -> Option<(Time, RelayId)> {
        let &(planned, relay) = self.dials.front()?;
        let stepped_at = self.stepped_at.filter(|_| is_in_no_hurry);
        Some((stepped_at.map_or(planned, |at| planned.max(at + NEXT_STEP_WITHIN)), relay))
    }
}

impl Attempt {
    /// No other relay would know sooner, so none is dialled meanwhile.
    fn is_listening(&self) -> bool {
        matches!(self.step, Step::Listening(_))
    }

    pub fn is_turned_down(&self, now: Time) -> bool {
        self.step == Step::Dialled && now - self.started < HANDSHAKE_TIMEOUT
    }

    pub fn expiry(&self) -> Time {
        self.started + self.patience
    }
}

impl Link {
    pub(super) fn goal(&self, now: Time) -> Option<Goal> {
        match &self.session {
            Some(session) if !session.is_unwanted && !session.is_suspect(now) => {
                if session.is_doubted(now) {
                    Some(Goal::SecondOpinion)
                } else if self.reachable().len() < MAJORITY {
                    Some(Goal::Majority)
                } else if self.suffers_at_busy_relay(session, now) {
                    Some(Goal::Relief)
                } else if self.home().is_some_and(|home| home != session.node.relay) {
                    Some(Goal::Home)
                } else {
                    // A move would give up the device's place in the queue, and the page on its way.
                    self.gateways.better.filter(|_| !session.is_crowded(now)).map(|_| Goal::Gateway)
                }
            }
            _ => Some(Goal::Session),
        }
    }

    pub(super) fn advance_round(&mut self, federation: &Federation, now: Time, rng: &mut Rng) {
        let goal = self.goal(now);
        self.round.take_if(|round| Some(round.goal) != goal);
        let spent = self
            .attempts
            .extract_if(.., |attempt| attempt.is_listening() && goal != Some(Goal::SecondOpinion));
        self.outputs.extend(spent.map(|attempt| Output::Close { connection: attempt.connection }));
        let Some(goal) = goal else { return };
        if self.round.is_none() && self.next_round[goal as usize] <= now {
            self.round = Some(Round { goal, dials: self.plan(goal, now, rng), stepped_at: None });
        }
        let is_in_no_hurry = self.is_in_no_hurry(now);
        while !self.attempts.iter().any(Attempt::is_listening)
            && let Some(round) = &mut self.round
        {
            let is_idle = self.attempts.iter().all(|attempt| attempt.goal != goal);
            match round.next(is_in_no_hurry) {
                Some((at, relay)) if at <= now || is_idle => {
                    // When the relays ahead have failed already, the rest move up together.
                    let early = round.dials.pop_front().map_or(Duration::ZERO, |(planned, _)| planned - now);
                    round.stepped_at = round.stepped_at.filter(|_| !is_idle).and(Some(now));
                    round.dials.iter_mut().for_each(|(at, _)| *at = now + (*at - now).saturating_sub(early));
                    self.dial(federation, relay, goal, now);
                }
                None if is_idle => self.give_up(goal, now, rng),
                _ => break,
            }
        }
    }

    /// A relay that is working through a crowd's handshakes is slow at each step, but gets on. If the whole crowd
    /// dialled the other relays meanwhile, they would be as slow, and so would the edits that they carry.
    pub fn handle_handshake_step(&mut self, connection: ConnectionId, now: Time) {
        let is_in_no_hurry = self.is_in_no_hurry(now);
        let attempt = self.attempts.iter_mut().find(|attempt| attempt.connection == connection);
        if let Some(attempt) = attempt.filter(|_| is_in_no_hurry) {
            attempt.patience = attempt.patience.max(now - attempt.started + 2 * NEXT_STEP_WITHIN);
            self.round.iter_mut().for_each(|round| round.stepped_at = Some(now));
        }
    }

    fn is_in_no_hurry(&self, now: Time) -> bool {
        self.session.is_none() && !self.was_in_use(now)
    }

    /// Whether a board has been edited or watched in the last moments.
    pub fn was_in_use(&self, now: Time) -> bool {
        self.edited_at.max(self.delivered_at).is_some_and(|at| now - at < IN_USE_WITHIN)
    }

    /// Whether it has, or only just had, a session. Its boards may be edited at any moment.
    pub(super) fn is_failing_over(&self, now: Time) -> bool {
        self.session.is_some() || self.lost.is_some_and(|(_, at)| now - at < IN_USE_WITHIN)
    }

    pub(super) fn next_dial(&self, now: Time) -> Option<Time> {
        match &self.round {
            Some(_) if self.attempts.iter().any(Attempt::is_listening) => None,
            Some(round) => round.next(self.is_in_no_hurry(now)).map(|(at, _)| at),
            None => self.goal(now).map(|goal| self.next_round[goal as usize]),
        }
    }

    pub(super) fn suffers_at_busy_relay(&self, session: &Session, now: Time) -> bool {
        let is_slowed = self.was_in_use(now) && (self.is_slow() || session.was_ping_late());
        session
            .busy
            .is_some_and(|busy| is_slowed || self.is_kept_waiting(now) || self.is_kept_blind(busy, now))
    }

    fn is_kept_waiting(&self, now: Time) -> bool {
        self.unsaved_since().is_some_and(|since| (KEPT_WAITING..EDITING_FOR).contains(&(now - since)))
    }

    /// A node that is catching up may save edits, and yet pass on none. Only its word tells that from a lull.
    fn is_kept_blind(&self, (first, last): (Time, Time), now: Time) -> bool {
        self.lull().is_some_and(|lull| lull.contains(&now) && lull.contains(&last))
            && last - first >= STILL_BUSY
    }

    /// When a board that was lively has delivered nothing for a while, but is still in use.
    pub(super) fn lull(&self) -> Option<Range<Time>> {
        self.delivered_at.map(|at| at + KEPT_WAITING..at + IN_USE_WITHIN)
    }

    /// The first edit since anything was saved.
    pub(super) fn unsaved_since(&self) -> Option<Time> {
        self.first_unsaved_at.filter(|at| Some(*at) >= self.strain.answered_at)
    }

    pub fn is_slow(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.round_trip > QUICK_ANSWER)
    }

    pub(super) fn home(&self) -> Option<RelayId> {
        let distance = |relay: RelayId| self.distances[relay.index()];
        self.visit.map(|(relay, _)| relay).or(self.preferred).or_else(|| {
            let (least, nearest) =
                RelayId::ALL.into_iter().filter_map(|at| Some((distance(at)?, at))).min()?;
            (distance(self.relay()?)? > least + WORTH_MOVING).then_some(nearest)
        })
    }

    fn plan(&self, goal: Goal, now: Time, rng: &mut Rng) -> VecDeque<(Time, RelayId)> {
        let is_useless = |relay: RelayId| self.shunned_until[relay.index()] > now;
        let is_shunned = |relay: RelayId| is_useless(relay) || !self.working.contains(relay);
        let mut relays: Vec<RelayId> = match goal {
            Goal::Gateway if self.strain.factor(now) > 1 => Vec::new(),
            Goal::Gateway => self.relay().into_iter().collect(),
            // Where a relay that was not left is this slow, they all are.
            Goal::Home if self.is_slow() && self.strain.factor(now) > 1 => Vec::new(),
            Goal::Home => {
                let is_early = self.home_back_at.is_some_and(|since| now - since < SEEK_HOME_EVERY);
                let may_be_ready =
                    |home: &RelayId| self.reachable().contains(*home) && !self.is_busy(*home) || !is_early;
                let may_serve = |home: &RelayId| !is_useless(*home) && !self.is_swamped(*home);
                self.home().into_iter().filter(may_serve).filter(may_be_ready).collect()
            }
            Goal::Relief => {
                let others = self.relay().into_iter().flat_map(RelayId::others);
                others.filter(|relay| !self.is_busy(*relay)).collect()
            }
            _ => RelayId::ALL.into_iter().filter(|relay| Some(*relay) != self.relay()).collect(),
        };
        // A handshake that met a busy moment must not make a near relay seem far.
        let distance = |relay: RelayId| {
            self.distances[relay.index()].into_iter().chain(self.guesses[relay.index()]).min()
        };
        // Devices that leave a busy relay must not all pick the same one next.
        let may_be_busy = self.is_slow() || self.strain.factor(now) > 1;
        let scatters = may_be_busy && self.session.as_ref().is_some_and(|session| session.is_unwanted);
        if scatters {
            relays.shuffle(rng);
        }
        relays.sort_by_key(|&relay| {
            let distance = distance(relay).filter(|_| !scatters).unwrap_or(Duration::MAX);
            let has_let_down = self.session.is_some() && now < self.probation_until[relay.index()];
            let was_busy = now < self.busy_until[relay.index()];
            (is_shunned(relay), was_busy, has_let_down, Some(relay) != self.preferred, distance)
        });
        let (mut at, patience) = (now, self.strain.factor(now));
        let mut dials = VecDeque::new();
        for (index, &relay) in relays.iter().enumerate() {
            dials.push_back((at, relay));
            let next_is_shunned = relays.get(index + 1).is_some_and(|next| is_shunned(*next));
            if Some(relay) == self.preferred && !is_shunned(relay) && self.session.is_none() {
                at = at + PREFERRED_HEAD_START * patience;
            } else if distance(relay).is_some() || next_is_shunned || self.session.is_some() || patience > 1 {
                // A relay's own word that it is busy is no false alarm.
                at =
                    at + STAGGER * if self.doubts_from <= now || goal == Goal::Relief { 1 } else { patience };
            }
        }
        dials
    }

    fn dial(&mut self, federation: &Federation, relay: RelayId, goal: Goal, now: Time) {
        let better = self.gateways.better.filter(|_| goal == Goal::Gateway);
        let Some(node) = better.or_else(|| self.gateways.next_to_try(federation, relay)) else { return };
        self.connections += 1;
        let connection = ConnectionId(self.connections);
        let patience = doubled(HANDSHAKE_TIMEOUT, (self.failures / 4).min(2))
            .max(HANDSHAKE_TIMEOUT * self.strain.factor(now));
        self.attempts.push(Attempt { connection, node, goal, started: now, step: Step::Dialled, patience });
        self.outputs.push_back(Output::Connect { connection, node });
    }

    fn give_up(&mut self, goal: Goal, now: Time, rng: &mut Rng) {
        self.round = None;
        self.is_cut_off |= goal == Goal::Majority;
        self.session.iter_mut().for_each(|session| session.is_unwanted = false);
        let wait = match goal {
            Goal::Session | Goal::SecondOpinion => self.back_off(now, rng),
            Goal::Majority => jittered(SEEK_MAJORITY_EVERY, rng),
            Goal::Relief => jittered(SEEK_RELIEF_EVERY * self.strain.factor(now), rng),
            Goal::Gateway if self.strain.factor(now) > 1 => jittered(SEEK_MAJORITY_EVERY, rng),
            Goal::Gateway => {
                self.gateways.misses = self.gateways.misses.saturating_add(1);
                jittered(doubled(SEEK_HOME_EVERY, self.gateways.misses - 1), rng)
            }
            // A relay that has just come back is usually busy for only a moment.
            Goal::Home => {
                if self.is_slow() || self.home().is_some_and(|home| self.is_busy(home)) {
                    self.probe();
                }
                let since_back = self.home_back_at.map_or(SEEK_HOME_EVERY, |back| now - back);
                jittered((since_back / 2).clamp(STAGGER, SEEK_HOME_EVERY / 2), rng)
            }
        };
        self.next_round[goal as usize] = now + wait;
    }
}
