//! Rounds of questions about a topic that the device follows, so that the own relay cannot withhold records unnoticed.
//!
//! This decides when to ask whom, and whom to blame. `holdings` keeps the answers, and `synced` judges them.

use rand::seq::SliceRandom;
use tessellate_wire::device::Opening;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::limits::{SAVED_RELAYS, WITH_ONE_SIGNER};
use tessellate_wire::log::{Head, Heads, LogId};
use tessellate_wire::retired::mark_in;
use tessellate_wire::{Hash, Refusal, RelayId, RelaySet, Time, Topic};

use super::holdings::{Answer, Holdings, Question};
use super::prompts::Prompts;
use super::synced::{Quorum, Reader, Reading, Tally, Verdict, Word};
use super::timers::{
    ASK_EVERY, CLAIM_CHECKED_WITHIN, DELIVERY_WITHIN, FOURTH_WITHIN, IN_STEP_WITHIN, STRAGGLERS_WITHIN,
};
use crate::Store;
use crate::agenda::{doubled, jittered};
use crate::context::{Context, Core};
use crate::link::Trouble;
use crate::membership::Host;
use crate::reading::cursor::{Place, WITH_ONE_HONEST};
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
    /// Those whose claims an unfinished sync has heard. They outlast its rounds and sessions.
    claimants: RelaySet,
    /// The relay whose claim a round has succeeded without, and since when. It stands until the device has read it.
    claim: Option<(RelayId, Time)>,
    /// Two relays, and so an honest one, have named something that the device lacks.
    are_ahead: bool,
    round: Option<Box<Round>>,
    next_round: Option<Time>,
    next_quick_round: Option<Time>,
    pub is_in_use: bool,
    /// Something waits for the next round, although the topic is synced.
    is_awaited: bool,
    has_time: bool,
    is_brief: bool,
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
    question: Question,
    asked: RelaySet,
    is_for_board_sync: bool,
    is_routine: bool,
    /// It asks all and ends with the first majority. The own relay can choose that one, so it replaces no other round.
    is_quick: bool,
    awaits_stragglers: bool,
    /// It was asked with the subscription, and has yet to see the heads.
    is_early: bool,
    /// How many relays were storing when it last asked.
    storing: usize,
    /// The device's, when it asked.
    epoch: Option<u64>,
    /// What was confirmed then, if the round is for a sync and has yet to be compared with that.
    confirmed: Heads,
    /// Of each relay's first answer, since a liar could renew its claim for ever.
    came_at: [Option<Time>; RELAYS],
    prompts: Prompts,
    began: Time,
    expiry: Time,
}

impl Witnesses {
    /// Starts over, with every relay, as soon as there is a subscription.
    pub fn resync(&mut self) {
        self.resync_at_same_relay();
        self.forget_failures();
    }

    /// What counts against the own relay stands, or an app that often syncs would never leave a bad one.
    pub fn resync_at_same_relay(&mut self) {
        let (claimants, claim) = (self.claimants, self.claim);
        let kept = (self.are_ahead, self.failures);
        *self = Witnesses { next_round: Some(Time(0)), claimants, claim, ..Witnesses::default() };
        (self.are_ahead, self.failures) = kept;
    }

    pub fn forget_failures(&mut self) {
        self.failures = 0;
    }

    pub fn are_ahead(&self) -> bool {
        self.are_ahead
    }

    /// The same, but it ends with the first quorum. A last answer would matter only if a relay lied.
    pub fn resync_briefly(&mut self) {
        self.resync();
        self.is_brief = true;
    }

    /// Nobody waits for the sync that is to begin, so its first answers may ride along with other traffic.
    pub fn take_time(&mut self) {
        self.has_time = true;
    }

    /// The last round has failed, or found the own relay out of step.
    pub fn has_doubts(&self) -> bool {
        self.failures > 0 || self.suspicions > 0
    }

    /// Begins a round whose question goes with the subscription, as does the request for a page.
    pub fn opening<S: Store>(&mut self, core: &mut Core<S>, feed: &mut Feed) -> Option<Opening> {
        let epoch = feed.topic.group().map(|group| core.epoch(group));
        if epoch == Some(None) || feed.is_subscribed() {
            return None;
        }
        let context = &mut core.context;
        let &Round { question, asked: relays, is_routine, .. } =
            self.begin(context, feed, epoch.flatten())?;
        context.holdings.ask(feed.topic, question, relays, is_routine, context.clock.now);
        let (cursor, max_bytes) =
            (feed.cursor.heads(), if feed.open() { context.config.page_bytes } else { 0 });
        Some(Opening {
            epoch: epoch.flatten(),
            cursor,
            max_bytes,
            nonce: question.nonce,
            relays,
            is_routine,
            was_live: false,
            has_edits: false,
        })
    }

    /// Makes sure that a round starts by then, and that its answers are not held back.
    pub fn ask_by(&mut self, at: Time) {
        self.is_awaited = true;
        self.plan(at);
    }

    /// The same unless such a round is under way, for a caller that needs any majority to hold what has been read.
    pub fn confirm_by(&mut self, at: Time) {
        // A routine round's answers are held back. The one that makes up for it is not routine, and so runs to its end.
        if self.round.take_if(|round| round.is_routine && !round.is_for_board_sync).is_some() {
            self.ask_by(at + DELIVERY_WITHIN);
        }
        if !self.is_asking() {
            self.next_quick_round = self.next_quick_round.into_iter().chain([at]).min();
        }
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

    /// The newest epoch in which so many have that one has signed for any edit which was saved before.
    pub fn witnessed_epoch(&self) -> Option<u64> {
        self.epochs.into_iter().flatten().filter(|epoch| self.in_epoch(*epoch).len() >= WITH_ONE_SIGNER).max()
    }

    pub fn is_asking(&self) -> bool {
        self.round.is_some()
    }

    /// The relay that alone says it holds more than the device has been able to get.
    pub fn claimant(&self) -> Option<RelayId> {
        self.claim.map(|(relay, _)| relay)
    }

    /// Whether two relays, and so an honest one, call the snapshot confirmed. `None` while they may yet say so.
    pub fn vouch_for<S: Store>(
        &mut self,
        context: &mut Context<S>,
        topic: Topic,
        snapshot: Hash,
    ) -> Option<bool> {
        // Routine answers name no snapshots.
        self.round.take_if(|round| round.is_routine && round.is_for_board_sync);
        let Some(round) = &self.round else {
            self.ask_by(context.now());
            return None;
        };
        let vouchers = context.holdings.relays(topic, round.question, |it| it.snapshots.contains(&snapshot));
        let answered = context.holdings.relays(topic, round.question, |_| true);
        let is_vouched = vouchers.len() >= WITH_ONE_HONEST;
        let is_over = round.asked.iter().all(|relay| answered.contains(relay))
            || context.is_due(topic, round.began + context.patience(DELIVERY_WITHIN));
        (is_vouched || is_over).then_some(is_vouched)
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
        let awaits_epoch = feed.topic.group().is_some_and(|group| !core.membership.is_current(group));
        let (context, epoch) = (&mut core.context, epoch.flatten());
        self.handle_first_heads(context, feed);
        let question = self.round.as_ref().map(|round| round.question);
        let has_succeeded = self.advance_round(context, feed, epoch, is_complete, awaits_epoch);
        // Only between rounds, so that the own relay cannot keep one from ending.
        if let Some(ended) = question.filter(|_| self.round.is_none()) {
            let own = context.holdings.newest(feed.topic, ended).find(|it| Some(it.relay) == context.relay());
            own.iter().for_each(|own| feed.reread_rooted(&own.holds));
        }
        self.claim
            .take_if(|(relay, _)| is_complete && has_read_newest(&context.holdings, feed, epoch, *relay));
        // The key that a record waits for may come in an epoch which only fresh answers would show.
        let is_stuck = !is_complete && !feed.is_behind();
        let due = match &self.round {
            Some(round) => is_stuck.then_some(round.began + ASK_EVERY),
            None => self.next_round.into_iter().chain(self.next_quick_round).min(),
        };
        // Only a majority can vouch for mail, and the device attends to it again when one is back.
        let is_in_vain = feed.topic.group().is_none() && context.link.reachable().len() < MAJORITY;
        if !is_in_vain
            && due.is_some_and(|at| context.is_due(feed.topic, at))
            && let Some(round) = self.begin(context, feed, epoch)
        {
            context.ask(feed.topic, round.question, round.asked, round.is_routine);
        }
        has_succeeded
    }

    /// A round's time counts from the heads, which may also have renamed logs.
    fn handle_first_heads<S: Store>(&mut self, context: &Context<S>, feed: &Feed) {
        if let Some(round) = self.round.as_mut().filter(|round| round.is_early) {
            (round.is_early, round.began, round.confirmed) = (false, context.now(), feed.cursor.confirmed());
            round.expiry = context.now() + context.patience(DELIVERY_WITHIN);
        }
    }

    /// The caller sends its question.
    fn begin<S: Store>(
        &mut self,
        context: &mut Context<S>,
        feed: &Feed,
        epoch: Option<u64>,
    ) -> Option<&Round> {
        let (topic, own) = (feed.topic, context.relay()?);
        let mut others: Vec<RelayId> = own.others().collect();
        let reachable = context.link.reachable();
        let is_for_board_sync = !self.is_synced && topic.group().is_some();
        // The own relay must not be blamed for the silence of one that it asks.
        let may_be_blamed = self.has_doubts() || context.link.has_strikes(context.now());
        let asks_all = is_for_board_sync || may_be_blamed || self.wants_everyone || self.claim.is_some();
        let is_hurried = self.next_quick_round.take().is_some();
        let is_quick = is_hurried
            && self.is_synced
            && !(self.has_doubts() || self.wants_everyone || self.claim.is_some())
            && self.next_round.is_some_and(|at| context.now() < at);
        if !asks_all && !is_quick && reachable.len() >= MAJORITY {
            others.retain(|relay| reachable.contains(*relay));
            others.shuffle(&mut context.rng);
            others.sort_by_key(|relay| context.link.has_just_lost(*relay, context.clock.now));
            others.truncate(MAJORITY - 1);
        }
        let (question, asked) = (context.new_question(), others.into_iter().chain([own]).collect());
        let expiry = context.now() + context.patience(DELIVERY_WITHIN);
        let is_routine = (self.is_synced | std::mem::take(&mut self.has_time))
            && self.failures == 0
            && !is_quick
            && !std::mem::take(&mut self.is_awaited)
            && !is_hurried;
        context.agenda.wake(topic, expiry);
        self.round = Some(Box::new(Round {
            question,
            asked,
            is_for_board_sync,
            is_routine,
            is_quick,
            awaits_stragglers: !std::mem::take(&mut self.is_brief) && !is_quick,
            is_early: !feed.is_subscribed(),
            storing: context.link.storing_relays().len(),
            epoch,
            confirmed: if self.is_synced { Vec::new() } else { feed.cursor.confirmed() },
            came_at: Default::default(),
            prompts: Prompts::default(),
            began: context.now(),
            expiry,
        }));
        if !is_quick {
            (self.next_round, self.is_in_use) = (None, false);
        }
        self.round.as_deref()
    }

    /// Returns whether it has succeeded.
    fn advance_round<S: Store>(
        &mut self,
        context: &mut Context<S>,
        feed: &mut Feed,
        epoch: Option<u64>,
        is_complete: bool,
        awaits_epoch: bool,
    ) -> bool {
        let (topic, Some(mut round)) = (feed.topic, self.round.take()) else { return false };
        let (tally, read) = round.tally(context, feed, epoch, self.claimants);
        if round.is_for_board_sync {
            self.claimants = tally.claimants();
            round.prompts.advance(context, topic, round.question, tally.unmatched());
        }
        if tally.answered().len() >= tally.quorum.size() {
            let witnessed = heads_since(&context.holdings, topic, round.question);
            let is_lost = |(log, head)| !witnessed.iter().any(|heads| may_hold(heads, log, head));
            self.have_lost_records |= std::mem::take(&mut round.confirmed).into_iter().any(is_lost);
        }
        let has_unread = !tally.unread().is_empty();
        self.are_ahead |= tally.unread().len() >= WITH_ONE_HONEST;
        if !awaits_epoch && (!is_complete || (feed.is_behind() && has_unread)) {
            round.expiry = context.now() + context.patience(DELIVERY_WITHIN);
        }
        // What the witnesses name may be on its way.
        let expiry = match has_unread {
            true => context.allowing_for_bulk(round.expiry),
            false => context.allowing_for_link(round.expiry),
        };
        let (is_expired, storing) = (context.is_due(topic, expiry), context.link.storing_relays());
        if tally.quorum == Quorum::Four && storing.len() < round.storing.min(WITH_ONE_SIGNER) {
            // The board's owner may no longer expect a fourth answer.
            round.storing = storing.len();
            context.ask(topic, round.question, round.asked, false);
        }
        if !self.has_all_in_reach && !has_unread && is_complete && !awaits_epoch && feed.is_caught_up() {
            self.has_all_in_reach = is_expired
                || tally.answered_at(SAVED_RELAYS).is_some_and(|at| {
                    storing.iter().all(|relay| tally.answered().contains(relay))
                        || context.is_due(topic, at + STRAGGLERS_WITHIN)
                });
        }
        match if is_complete { tally.verdict(context.now()) } else { Verdict::Short } {
            Verdict::Synced { claimant } => {
                self.succeed(context, feed, &round, &read, claimant);
                self.heard = tally.answered();
                return true;
            }
            Verdict::DueAt(due) => context.agenda.wake(topic, due),
            Verdict::Short if !is_expired => {}
            Verdict::Short if round.may_yet_hear_a_fourth(&tally, context.now()) => {
                // A new question would void an answer that waits for a slow disk.
                context.ask(topic, round.question, round.asked, false);
                context.report(Trouble::Late);
                round.expiry = (round.began + FOURTH_WITHIN).min(context.now() + DELIVERY_WITHIN);
                context.agenda.wake(topic, round.expiry);
                self.failures = self.failures.max(1);
            }
            Verdict::Short => {
                self.fail(context, feed, &round, &tally);
                return false;
            }
        }
        self.round = Some(round);
        false
    }

    fn succeed<S: Store>(
        &mut self,
        context: &mut Context<S>,
        feed: &mut Feed,
        round: &Round,
        read: &[Answer],
        claimant: Option<RelayId>,
    ) {
        let (now, heads) = (context.now(), read.iter().map(|answer| &answer.holds.heads));
        feed.cursor.confirm(&heads.collect::<Vec<_>>(), MAJORITY);
        for Answer { relay, holds, .. } in read {
            self.epochs[relay.index()] = self.epochs[relay.index()].max(holds.epoch);
        }
        let stale = context.holdings.relays(feed.topic, round.question, |holds| holds.epoch < round.epoch);
        let earlier = std::mem::replace(&mut self.unconfirmed, feed.cursor.unconfirmed().collect());
        let is_suspect = context.relay().is_some_and(|own| stale.contains(own))
            || earlier.iter().any(|place| self.unconfirmed.contains(place));
        self.suspicions = if is_suspect { self.suspicions + 1 } else { 0 };
        self.wants_everyone &= round.is_quick || round.asked.len() < RELAYS;
        (self.failures, self.claimants, self.put_off) = Default::default();
        self.is_synced = true;
        self.are_ahead = false;
        self.press_suspect_relay(context);
        self.plan(now + jittered(context.config.idle_check_every, &mut context.rng));
        if let Some(relay) =
            claimant.filter(|it| feed.topic.group().is_some() && Some(*it) != self.claimant())
        {
            self.claim = Some((relay, now));
        }
        // Each question makes the own relay fetch what is claimed, or else shows that it will not. The waits double.
        if let Some((_, since)) = self.claim {
            self.plan(now + (round.began - since).clamp(DELIVERY_WITHIN, CLAIM_CHECKED_WITHIN));
        }
    }

    fn fail<S: Store>(&mut self, context: &mut Context<S>, feed: &mut Feed, round: &Round, tally: &Tally) {
        self.are_ahead = tally.unread().len() >= WITH_ONE_HONEST;
        let is_short = tally.read().len() < MAJORITY || tally.denials().len() < tally.quorum.size();
        let is_quorum_unproven =
            round.asked.len() == RELAYS && tally.answered().len() >= MAJORITY && is_short;
        let own =
            context.holdings.newest(feed.topic, round.question).find(|it| Some(it.relay) == context.relay());
        // The relay that the device came from may have cost it the start of a log, and would do so again.
        let gains_a_start = own.is_some_and(|own| {
            feed.reread_retired(&own.holds.heads) || !feed.rooted_by(&own.holds).is_empty()
        });
        // Reading again forgets what was confirmed, so that must first have been compared with enough answers.
        if let Some(own) = own.filter(|_| is_quorum_unproven && round.confirmed.is_empty()) {
            feed.reread_unproven(
                &own.holds.heads,
                &heads_since(&context.holdings, feed.topic, round.question),
            );
        }
        // A story that lies inside a longer one here can be matched only where it is a log of its own.
        let unmatched = tally.unmatched();
        if unmatched.len() > 1 && context.relay().is_some_and(|own| tally.read().contains(own)) {
            context.link.visit_one_of(unmatched, context.clock.now);
        }
        let borne = if context.link.ready_relays() < MAJORITY { FAILURES_AMONG_BUSY } else { 0 };
        context.report(match round.asked.len() {
            _ if gains_a_start && self.failures == 0 => Trouble::Slow,
            _ if tally.unread().len() > 1 || self.failures > borne => Trouble::Stuck,
            RELAYS => Trouble::Late,
            _ => Trouble::Slow,
        });
        let wait = doubled(STRAGGLERS_WITHIN / 2, self.failures);
        self.failures = self.failures.saturating_add(1);
        self.plan(context.now() + jittered(wait, &mut context.rng));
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
}

impl Round {
    /// Also returns the newest answer of each relay that is read in full.
    fn tally<S: Store>(
        &mut self,
        context: &Context<S>,
        feed: &mut Feed,
        epoch: Option<u64>,
        claimants: RelaySet,
    ) -> (Tally, Vec<Answer>) {
        let (topic, holdings) = (feed.topic, &context.holdings);
        let witnessed = &heads_since(holdings, topic, self.question);
        for &(log, head) in witnessed.iter().copied().flatten() {
            if !feed.cursor.relation(log, head).is_covered() {
                feed.reread_if_misnamed(head);
            }
        }
        let (is_behind, needs_hashes) = (feed.is_behind(), self.is_for_board_sync);
        let reader = Reader { cursor: &feed.cursor, epoch, is_behind, witnessed, needs_hashes };
        let (mut words, mut read) = ([None::<Word>; RELAYS], Vec::new());
        for answer in holdings.since(topic, self.question) {
            let (seat, before) = (answer.relay.index(), words[answer.relay.index()].map(|word| word.reading));
            if before != Some(Reading::Read) {
                let reading = reader.reading(&answer.holds).max(before.unwrap_or(Reading::Unread));
                let came_at = *self.came_at[seat].get_or_insert(answer.came_at);
                words[seat] = Some(Word { reading, came_at, is_fresh: true });
                read.extend((reading == Reading::Read).then(|| answer.clone()));
            }
        }
        for answer in holdings.newest(topic, Question::EARLIEST).filter(|it| claimants.contains(it.relay)) {
            let word =
                || Word { reading: reader.reading(&answer.holds), came_at: answer.came_at, is_fresh: false };
            words[answer.relay.index()].get_or_insert_with(word);
        }
        let quorum = match holdings.were_few(topic, self.question) {
            _ if !self.is_for_board_sync => Quorum::AnyThree,
            true => Quorum::ThreeOfFew,
            false => Quorum::Four,
        };
        let (reachable, unasked) = (context.link.reachable(), holdings.unasked(topic, self.question));
        let is_expected =
            |it: &RelayId| self.awaits_stragglers && reachable.contains(*it) && !unasked.contains(*it);
        let expected = self.asked.iter().filter(is_expected).collect();
        (Tally { words, quorum, expected, is_behind: reader.is_behind }, read)
    }

    fn may_yet_hear_a_fourth(&self, tally: &Tally, now: Time) -> bool {
        (tally.quorum, tally.read().len(), tally.answered().len()) == (Quorum::Four, MAJORITY, MAJORITY)
            && now < self.began + FOURTH_WITHIN
    }
}

fn heads_since(holdings: &Holdings, topic: Topic, question: Question) -> Vec<&Heads> {
    holdings.newest(topic, question).map(|answer| &answer.holds.heads).collect()
}

fn has_read_newest(holdings: &Holdings, feed: &Feed, epoch: Option<u64>, relay: RelayId) -> bool {
    let witnessed = &heads_since(holdings, feed.topic, Question::EARLIEST);
    let reader =
        Reader { cursor: &feed.cursor, epoch, is_behind: feed.is_behind(), witnessed, needs_hashes: true };
    holdings
        .relays(feed.topic, Question::EARLIEST, |it| reader.reading(it) >= Reading::NothingNew)
        .contains(relay)
}

/// Once an origin has told two stories, relays may hold one under any of its names.
fn may_hold(heads: &Heads, log: LogId, head: Head) -> bool {
    // The device may have yet to learn what the mark stands for.
    if mark_in(heads).is_some() && heads.iter().all(|(named, _)| *named != log) {
        return true;
    }
    let has_stories = log.is_branch() || heads.iter().any(|(other, _)| other.is_branch());
    heads.iter().any(|(other, held)| {
        (*other == log || has_stories && other.relay == log.relay) && held.position >= head.position
    })
}
