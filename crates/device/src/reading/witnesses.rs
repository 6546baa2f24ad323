//! Asking other relays what they hold, so that the own relay cannot withhold records unnoticed.

use rand::RngExt;
use rand::seq::SliceRandom;
use tessellate_wire::device::Request;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::limits::{SAVED_RELAYS, WITH_ONE_SIGNER};
use tessellate_wire::log::{Head, Heads, LogId};
use tessellate_wire::receipt::Witness;
use tessellate_wire::{Hash, Refusal, RelayId, RelaySet, Time, Topic};

use super::timers::{ASK_EVERY, DELIVERY_WITHIN, FOURTH_WITHIN, IN_STEP_WITHIN, STRAGGLERS_WITHIN};
use crate::Store;
use crate::agenda::{doubled, jittered};
use crate::context::{Context, Core};
use crate::link::Trouble;
use crate::membership::Host;
use crate::reading::cursor::Place;
use crate::reading::feed::Feed;
use crate::refusals::PutOff;

/// Rounds that may fail while too few relays are ready, before the own relay is doubted for saying so.
const FAILURES_AMONG_BUSY: u32 = 3;

#[derive(Default)]
pub(crate) struct Witnesses {
    pub is_synced: bool,
    /// Since the last sync began, the device has read all that the relays which answer hold, however few they are.
    pub has_all_in_reach: bool,
    /// The newest that each relay was in when all that it held was read.
    epochs: [Option<u64>; RELAYS],
    /// Those that answered in the last round that succeeded.
    pub heard: RelaySet,
    /// No witness of a sync holds some record that a majority once did.
    pub have_lost_records: bool,
    /// The last relay that alone claimed to hold more than the device could get.
    pub ahead: Option<RelayId>,
    round: Option<Box<Round>>,
    next_round: Option<Time>,
    pub is_in_use: bool,
    /// Something waits for the next round, although the topic is synced.
    is_awaited: bool,
    /// Something waits for a round that asks every relay.
    pub wants_everyone: bool,
    failures: u32,
    /// Rounds in a row that found the own relay out of step with the others.
    suspicions: u32,
    /// In each log, the first record that the last round left unconfirmed.
    unconfirmed: Vec<Place>,
    put_off: PutOff,
}

struct Round {
    nonce: u64,
    asked: RelaySet,
    /// It is for a board's sync, and the board's owner has not said that fewer than four can answer.
    needs_four: bool,
    /// How many relays were storing when it last asked.
    storing: usize,
    /// The device's, when it asked.
    epoch: Option<u64>,
    /// What was confirmed then, if the round is for a sync and has yet to be compared with that.
    confirmed: Heads,
    answers: Vec<Witness>,
    began: Time,
    /// When as many relays had answered as save an edit.
    signers_at: Option<Time>,
    majority_at: Option<Time>,
    expiry: Time,
}

impl Witnesses {
    /// Starts over, with every relay, as soon as there is a subscription.
    pub fn resync(&mut self) {
        *self = Witnesses { next_round: Some(Time(0)), ..Witnesses::default() };
    }

    /// Makes sure that a round starts by then, and that its answers are not held back.
    pub fn ask_by(&mut self, at: Time) {
        self.is_awaited = true;
        self.plan(at);
    }

    pub fn ask_everyone(&mut self) {
        self.wants_everyone = true;
        self.ask_by(Time(0));
    }

    fn plan(&mut self, at: Time) {
        self.next_round = Some(self.next_round.map_or(at, |planned| planned.min(at)));
    }

    /// There are records that no round has covered yet.
    pub fn note_use<S: Store>(&mut self, context: &mut Context<S>) {
        if !std::mem::replace(&mut self.is_in_use, true) {
            self.plan(context.clock.now + jittered(ASK_EVERY, &mut context.rng));
        }
    }

    /// The relays that have borne witness in this epoch or a later one.
    pub fn in_epoch(&self, epoch: u64) -> RelaySet {
        RelayId::ALL.into_iter().filter(|relay| self.epochs[relay.index()] >= Some(epoch)).collect()
    }

    pub fn is_asking(&self) -> bool {
        self.round.is_some()
    }

    /// Whether two relays, and so an honest one, call the snapshot confirmed. `None` while they may yet say so.
    pub fn vouch_for<S: Store>(
        &mut self,
        context: &mut Context<S>,
        topic: Topic,
        snapshot: Hash,
    ) -> Option<bool> {
        let Some(round) = &self.round else {
            self.ask_by(context.now());
            return None;
        };
        let vouchers = round.answers.iter().filter(|witness| witness.statement.snapshots.contains(&snapshot));
        let is_vouched = vouchers.count() >= 2;
        let is_over = round.answers.len() == round.asked.len()
            || context.is_due(topic, round.began + context.patience(DELIVERY_WITHIN));
        (is_vouched || is_over).then_some(is_vouched)
    }

    pub fn handle_witness<S: Store>(&mut self, core: &mut Core<S>, witness: Witness, is_light: bool) {
        let Some(round) = self.round.as_mut().filter(|round| round.nonce == witness.statement.nonce) else {
            return;
        };
        if round.answers.iter().any(|known| known.relay == witness.relay)
            || !(is_light || witness.is_current(core.context.federation()))
        {
            return;
        }
        if let (Some(group), Some(epoch)) = (witness.statement.topic.group(), witness.statement.epoch) {
            core.hear_of_epoch(group, epoch, Some(witness.relay));
        }
        round.answers.push(witness);
        if round.answers.len() == SAVED_RELAYS {
            round.signers_at = Some(core.context.now());
        }
        if round.answers.len() == MAJORITY {
            round.majority_at = Some(core.context.now());
        }
    }

    /// A relay that turns records away bears no witness to them, and one that is out of reach cannot.
    pub fn handle_few(&mut self, nonce: u64) {
        self.round.iter_mut().for_each(|round| round.needs_four &= round.nonce != nonce);
    }

    /// The own relay will not ask for now.
    pub fn handle_refused<S: Store>(&mut self, context: &mut Context<S>, refusal: &Refusal) {
        self.round = None;
        let retry_at = self.put_off.add(context, refusal, 2);
        self.plan(retry_at);
    }

    /// `is_complete` says that everything read is merged. Returns whether a round has just succeeded.
    pub fn advance<S: Store>(&mut self, core: &mut Core<S>, feed: &mut Feed, is_complete: bool) -> bool {
        let epoch = feed.topic.group().map(|group| core.epoch(group));
        if epoch == Some(None) || !feed.is_subscribed() {
            return false;
        }
        let has_succeeded = self.conclude(core, epoch.flatten(), feed, is_complete);
        if has_succeeded {
            self.put_off = PutOff::default();
            let context = &mut core.context;
            self.plan(context.clock.now + jittered(context.config.idle_check_every, &mut context.rng));
        }
        // The key that a record waits for may come in an epoch which only fresh answers would show.
        let is_stuck = !is_complete && !feed.is_behind();
        if self
            .round
            .as_ref()
            .is_some_and(|round| is_stuck && core.context.is_due(feed.topic, round.began + ASK_EVERY))
        {
            self.ask(core, feed);
        }
        if self.round.is_none() && self.next_round.is_some_and(|at| core.context.is_due(feed.topic, at)) {
            self.ask(core, feed);
        }
        has_succeeded
    }

    fn ask<S: Store>(&mut self, core: &mut Core<S>, feed: &Feed) {
        let (topic, confirmed) =
            (feed.topic, if self.is_synced { Vec::new() } else { feed.cursor.confirmed() });
        let epoch = topic.group().and_then(|group| core.epoch(group));
        let context = &mut core.context;
        let Some(own) = context.relay() else { return };
        let mut others: Vec<RelayId> = own.others().collect();
        let reachable = context.link.reachable();
        // Mail is in its sender's outbox until three relays have it, so any three will do for that.
        let will_any_do = self.is_synced || topic.group().is_none();
        // The own relay must not be blamed for the silence of one that it asks.
        let may_be_blamed =
            self.failures > 0 || self.suspicions > 0 || context.link.has_strikes(context.now());
        if will_any_do && !may_be_blamed && !self.wants_everyone && reachable.len() >= MAJORITY {
            others.retain(|relay| reachable.contains(*relay));
            others.shuffle(&mut context.rng);
            others.truncate(MAJORITY - 1);
        }
        let (nonce, asked) = (context.rng.random(), others.into_iter().chain([own]).collect());
        let expiry = context.now() + context.patience(DELIVERY_WITHIN);
        let is_routine = self.is_synced && self.failures == 0 && !std::mem::take(&mut self.is_awaited);
        context.send(Request::AskWitnesses { topic, nonce, relays: asked, is_routine });
        context.agenda.wake(topic, expiry);
        let (began, answers) = (context.now(), Vec::new());
        self.round = Some(Box::new(Round {
            nonce,
            asked,
            needs_four: !will_any_do,
            storing: context.link.storing_relays().len(),
            epoch,
            confirmed,
            answers,
            began,
            signers_at: None,
            majority_at: None,
            expiry,
        }));
        (self.next_round, self.is_in_use) = (None, false);
    }

    /// A relay that stays behind in epochs enforces no removal, and never prompts this device to commit.
    /// One that keeps records from its peers gives this device a board that no other member has.
    fn press_suspect_relay<S: Store>(&mut self, context: &mut Context<S>) {
        if self.suspicions > 1 && context.link.ready_relays() == RELAYS {
            context.report(Trouble::Wrong);
        } else if self.suspicions > 1 {
            // The few that are in reach, or the busy ones, may be the ones that are behind.
            context.report(Trouble::Stuck);
        }
        if self.suspicions > 0 {
            self.plan(context.now() + doubled(context.patience(IN_STEP_WITHIN), self.suspicions - 1));
        }
    }

    fn conclude<S: Store>(
        &mut self,
        core: &mut Core<S>,
        epoch: Option<u64>,
        feed: &mut Feed,
        is_complete: bool,
    ) -> bool {
        let Some(round) = &mut self.round else { return false };
        let awaits_epoch = feed.topic.group().is_some_and(|group| !core.membership.is_current(group));
        let (context, topic) = (&mut core.context, feed.topic);
        for &(log, head) in round.answers.iter().flat_map(|witness| &witness.statement.heads) {
            if !feed.cursor.relation(log, head).is_covered() {
                feed.reread_if_misnamed(head);
            }
        }
        let witnessed: Vec<_> = round.answers.iter().map(|witness| &witness.statement.heads).collect();
        let (covered, uncovered) = sort_out(&round.answers, feed, epoch, &witnessed);
        if !awaits_epoch && (!is_complete || (feed.is_behind() && uncovered > 0)) {
            round.expiry = context.now() + context.patience(DELIVERY_WITHIN);
        }
        // What the witnesses name may be on its way.
        let expiry = if uncovered > 0 {
            context.allowing_for_bulk(round.expiry)
        } else {
            context.allowing_for_link(round.expiry)
        };
        let is_expired = context.is_due(topic, expiry);
        let reachable = context.link.reachable();
        let storing = context.link.storing_relays().len();
        if round.needs_four && storing < round.storing.min(WITH_ONE_SIGNER) {
            // The board's owner may no longer expect a fourth answer.
            round.storing = storing;
            let (nonce, relays) = (round.nonce, round.asked);
            context.send(Request::AskWitnesses { topic, nonce, relays, is_routine: false });
        }
        let needed = if round.needs_four { WITH_ONE_SIGNER } else { MAJORITY };
        if round.answers.len() >= needed {
            let is_lost = |(log, head)| !witnessed.iter().any(|heads| may_hold(heads, log, head));
            self.have_lost_records |= std::mem::take(&mut round.confirmed).into_iter().any(is_lost);
        }
        let has_answered = |relay| round.answers.iter().any(|witness| witness.relay == relay);
        if !self.has_all_in_reach && uncovered == 0 && is_complete && !awaits_epoch && feed.is_caught_up() {
            let storing = context.link.storing_relays();
            self.has_all_in_reach = is_expired
                || round.signers_at.is_some_and(|at| {
                    storing.iter().all(has_answered) || context.is_due(topic, at + STRAGGLERS_WITHIN)
                });
        }
        if covered.len() >= MAJORITY && round.answers.len() - uncovered >= needed && is_complete {
            let has_all = round.asked.iter().all(|relay| has_answered(relay) || !reachable.contains(relay));
            let has_waited =
                has_all || round.majority_at.is_some_and(|at| context.is_due(topic, at + STRAGGLERS_WITHIN));
            // One relay alone may be lying about what it holds, so it can delay a sync but not prevent it.
            let may_be_lying = uncovered == 1
                && !feed.is_behind()
                && round.majority_at.is_some_and(|at| context.is_due(topic, at + DELIVERY_WITHIN));
            if (uncovered == 0 && has_waited) || (uncovered == 1 && is_expired) || may_be_lying {
                let is_ahead = |witness: &&Witness| uncovered > 0 && !covered.contains(witness);
                self.ahead = round.answers.iter().find(is_ahead).map(|witness| witness.relay).or(self.ahead);
                let heads: Vec<_> = covered.iter().map(|witness| &witness.statement.heads).collect();
                feed.cursor.confirm(&heads, MAJORITY);
                for Witness { relay, statement, .. } in &covered {
                    self.epochs[relay.index()] = self.epochs[relay.index()].max(statement.epoch);
                }
                let is_stale = |witness: &Witness| {
                    Some(witness.relay) == context.relay() && witness.statement.epoch < round.epoch
                };
                let earlier = std::mem::replace(&mut self.unconfirmed, feed.cursor.unconfirmed().collect());
                let is_suspect = round.answers.iter().any(is_stale)
                    || earlier.iter().any(|place| self.unconfirmed.contains(place));
                self.suspicions = if is_suspect { self.suspicions + 1 } else { 0 };
                self.heard = round.answers.iter().map(|witness| witness.relay).collect();
                self.wants_everyone &= round.asked.len() < RELAYS;
                (self.round, self.failures, self.is_synced) = (None, 0, true);
                self.press_suspect_relay(context);
                return true;
            }
        }
        let fourth_due = round.began + FOURTH_WITHIN;
        let lacks_only_fourth = round.needs_four && covered.len() == MAJORITY && witnessed.len() == MAJORITY;
        if is_expired && lacks_only_fourth && !context.is_due(topic, fourth_due) {
            // A new nonce would void an answer that waits for a slow disk.
            let (nonce, relays) = (round.nonce, round.asked);
            context.send(Request::AskWitnesses { topic, nonce, relays, is_routine: false });
            context.report(Trouble::Late);
            round.expiry = fourth_due.min(context.now() + DELIVERY_WITHIN);
            context.agenda.wake(topic, round.expiry);
            self.failures = self.failures.max(1);
        } else if is_expired {
            let is_majority_unproven =
                round.asked.len() == RELAYS && witnessed.len() >= MAJORITY && covered.len() < MAJORITY;
            let own = round.answers.iter().find(|witness| Some(witness.relay) == context.relay());
            // Reading again forgets what was confirmed, so that must first have been compared with enough answers.
            if let Some(own) = own.filter(|_| is_majority_unproven && round.confirmed.is_empty()) {
                feed.reread_unproven(&own.statement.heads, &witnessed);
            }
            let borne = if context.link.ready_relays() < MAJORITY { FAILURES_AMONG_BUSY } else { 0 };
            context.report(match round.asked.len() {
                _ if uncovered > 1 || self.failures > borne => Trouble::Stuck,
                RELAYS => Trouble::Late,
                _ => Trouble::Slow,
            });
            let wait = doubled(STRAGGLERS_WITHIN / 2, self.failures);
            (self.round, self.failures) = (None, self.failures.saturating_add(1));
            self.plan(context.now() + jittered(wait, &mut context.rng));
        }
        false
    }
}

/// Once an origin has told two stories, relays may hold one under any of its names.
fn may_hold(heads: &Heads, log: LogId, head: Head) -> bool {
    let has_stories = log.is_branch() || heads.iter().any(|(other, _)| other.is_branch());
    heads.iter().any(|(other, held)| {
        (*other == log || has_stories && other.relay == log.relay) && held.position >= head.position
    })
}

/// The witnesses that hold nothing unread, and how many do. One whose heads can be neither matched nor
/// refuted is in neither: it does not count, and is not waited for.
fn sort_out<'a>(
    answers: &'a [Witness],
    feed: &Feed,
    epoch: Option<u64>,
    witnessed: &[&Heads],
) -> (Vec<&'a Witness>, usize) {
    let is_read = |&(log, head): &(LogId, Head)| feed.cursor.covers(log, head, witnessed);
    let may_be_read =
        |held: &(LogId, Head)| is_read(held) || (!feed.is_behind() && feed.cursor.may_cover(held.0, held.1));
    let in_step = answers.iter().filter(|witness| witness.statement.epoch <= epoch);
    let plausible = in_step.filter(|witness| witness.statement.heads.iter().all(may_be_read));
    let uncovered = answers.len() - plausible.clone().count();
    (plausible.filter(|witness| witness.statement.heads.iter().all(is_read)).collect(), uncovered)
}
