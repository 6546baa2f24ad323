//! What each relay has signed that it holds of a topic. Every question to witnesses is asked here, and every answer is
//! checked and kept here, so that the parts of a device only say whom to ask and what counts.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
pub use tessellate_device_base::question::{Answer, Question};
use tessellate_wire::device::Request;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::log::{Head, LogId};
use tessellate_wire::receipt::{Holds, Witness};
use tessellate_wire::{Federation, Map, RelayId, RelaySet, Rng, Time, Topic};

use super::cursor::Cursor;
use super::timers::{EARLY_RACE_STANDS, FORGOTTEN_AFTER, OUTDATED_AFTER, RACE_STANDS};
use crate::Store;
use crate::agenda::doubled;
use crate::context::Context;
use crate::membership::Host;
use crate::timers::FIRST_RETRY;

/// An answer may be of use only once the device has read as far, and by then newer ones may have come.
const ANSWERS_PER_RELAY: usize = 16;

#[derive(Default)]
pub struct Holdings {
    topics: Map<Topic, Tracker>,
    questions: u64,
    sweep_at: Time,
}

#[derive(Default)]
struct Tracker {
    asked: VecDeque<Asked>,
    /// In the order of their arrival.
    answers: Vec<Answer>,
    /// The last question of which the topic's owner has said that fewer than four can answer it.
    few: Option<Question>,
    timings: [Option<Timing>; RELAYS],
    /// Until when the last timing of several peers together stands, and which relays were asked.
    race: Option<(Time, RelaySet)>,
}

struct Asked {
    question: Question,
    at: Time,
    /// It was asked once, and in a hurry.
    is_timed: bool,
    is_race: bool,
    /// The relays to which the topic's owner has not passed it on.
    unasked: RelaySet,
}

#[derive(Clone, Copy)]
struct Timing {
    /// The last race that the relay has answered, and how soon. Times from different moments do not compare.
    race: Option<(Question, Reverse<Duration>)>,
    took: Duration,
}

impl Holdings {
    /// The answers to this question and later ones, the last to arrive first.
    pub fn since(&self, topic: Topic, question: Question) -> impl Iterator<Item = &Answer> {
        let answers = self.topics.get(&topic).into_iter().flat_map(|tracker| tracker.answers.iter().rev());
        answers.filter(move |answer| answer.question >= question)
    }

    /// Each relay's newest among them.
    pub fn newest(&self, topic: Topic, question: Question) -> impl Iterator<Item = &Answer> {
        let mut seen = RelaySet::default();
        self.since(topic, question).filter(move |answer| seen.insert(answer.relay))
    }

    /// The relays whose newest answer since the question passes the test.
    pub fn relays(&self, topic: Topic, question: Question, test: impl Fn(&Holds) -> bool) -> RelaySet {
        self.newest(topic, question).filter(|answer| test(&answer.holds)).map(|answer| answer.relay).collect()
    }

    /// How much of what the device has read of the log this many relays have shown that they hold.
    pub(crate) fn held_by(&self, topic: Topic, cursor: &Cursor, log: LogId, relays: usize) -> Option<Head> {
        let mut held: [Option<Head>; RELAYS] = Default::default();
        for Answer { relay, holds, .. } in
            self.since(topic, Question::EARLIEST).filter(|it| it.holds.is_durable)
        {
            held[relay.index()] = held[relay.index()].or_else(|| cursor.held_of(log, &holds.heads));
        }
        held.sort_by_key(|head| head.map(|head| head.position));
        held[RELAYS - relays]
    }

    /// Whether the topic's owner has said, of this question or a later one, that fewer than four can answer.
    pub fn were_few(&self, topic: Topic, question: Question) -> bool {
        self.topics.get(&topic).is_some_and(|tracker| tracker.few >= Some(question))
    }

    /// The relays that never got this question, by the word of the topic's owner.
    pub fn unasked(&self, topic: Topic, question: Question) -> RelaySet {
        let asked = self.topics.get(&topic).and_then(|tracker| tracker.find(question.nonce));
        asked.map(|asked| asked.unasked).unwrap_or_default()
    }

    /// Which of these relays was the first to answer the last race, and how long its last answer took.
    pub fn quickest(&self, topic: Topic, among: RelaySet) -> Option<(RelayId, Duration)> {
        let timings = &self.topics.get(&topic)?.timings;
        let timed = among.iter().filter_map(|relay| Some((relay, timings[relay.index()]?)));
        timed.max_by_key(|(_, timing)| timing.race).map(|(relay, timing)| (relay, timing.took))
    }

    /// Whether all these relays have lately been in a race.
    pub fn have_raced(&self, topic: Topic, relays: RelaySet, now: Time) -> bool {
        let race = self.topics.get(&topic).and_then(|tracker| tracker.race);
        race.is_some_and(|(until, field)| now < until && relays.iter().all(|it| field.contains(it)))
    }

    pub(crate) fn new_question(&mut self, rng: &mut Rng) -> Question {
        self.questions += 1;
        Question { serial: self.questions, nonce: rng.random() }
    }

    /// Returns the request to send.
    pub(crate) fn ask(
        &mut self,
        topic: Topic,
        question: Question,
        relays: RelaySet,
        is_routine: bool,
        now: Time,
    ) -> Request {
        let Tracker { asked, race, .. } = self.topics.entry(topic).or_default();
        let repeated = asked.iter().rposition(|asked| asked.question == question);
        let repeated = repeated.and_then(|index| asked.remove(index));
        let is_timed = repeated.is_none() && !is_routine;
        let unasked =
            repeated.iter().flat_map(|it| it.unasked.iter()).filter(|it| !relays.contains(*it)).collect();
        while asked.pop_front_if(|asked| asked.at + FORGOTTEN_AFTER <= now).is_some() {}
        let is_race = is_timed && relays.len() > SAVED_RELAYS;
        asked.push_back(Asked { question, at: now, is_timed, is_race, unasked });
        if is_race {
            // An early race follows an outage or a hiccup, and may have the wrong winner.
            let is_early = race.is_some_and(|(until, _)| now < until);
            *race = Some((now + if is_early { EARLY_RACE_STANDS } else { RACE_STANDS }, relays));
        }
        Request::AskWitnesses { topic, nonce: question.nonce, relays, is_routine }
    }

    /// Returns the answer if it was asked for and is genuine. Without `federation` it is taken on trust.
    pub(crate) fn handle_witness(
        &mut self,
        witness: Witness,
        federation: Option<&Federation>,
        now: Time,
    ) -> Option<Answer> {
        let tracker = self.topics.get_mut(&witness.statement.topic)?;
        let &Asked { question, at, is_timed, is_race, .. } = tracker.find(witness.statement.nonce)?;
        let (relay, answers) = (witness.relay, &mut tracker.answers);
        let is_known = answers.iter().any(|known| known.relay == relay && known.holds == witness.statement);
        if !is_known && federation.is_some_and(|federation| !witness.is_current(federation)) {
            return None;
        }
        if is_timed && !is_known && witness.statement.is_durable {
            let (timing, took) = (&mut tracker.timings[relay.index()], now - at);
            let race = is_race.then_some((question, Reverse(took))).max(timing.and_then(|it| it.race));
            *timing = Some(Timing { race, took });
        }
        let answer = Answer { relay, holds: witness.statement, question, came_at: now };
        if !is_known {
            let mut later = answers.iter().filter(|known| known.relay == relay).count();
            answers.retain(|known| {
                later -= usize::from(known.relay == relay);
                let is_outdated = known.question <= question && known.came_at + OUTDATED_AFTER <= now;
                known.relay != relay || (!is_outdated && later + 1 < ANSWERS_PER_RELAY)
            });
            answers.push(answer.clone());
        }
        Some(answer)
    }

    pub(crate) fn handle_few(&mut self, topic: Topic, nonce: u64) {
        if let Some(tracker) = self.topics.get_mut(&topic) {
            tracker.few = tracker.few.max(tracker.find(nonce).map(|asked| asked.question));
        }
    }

    pub(crate) fn handle_unasked(&mut self, topic: Topic, nonce: u64, relays: RelaySet) {
        let asked = self.topics.get_mut(&topic).into_iter().flat_map(|tracker| &mut tracker.asked);
        asked.filter(|asked| asked.question.nonce == nonce).for_each(|asked| asked.unasked = relays);
    }

    /// Times were taken through the last relay. What was signed stays true.
    pub(crate) fn begin_session(&mut self) {
        self.topics.values_mut().for_each(|tracker| (tracker.timings, tracker.race) = Default::default());
    }

    /// Forgets the topics that nobody has asked about lately, unless they are `in_use`.
    pub(crate) fn sweep(&mut self, now: Time, is_in_use: impl Fn(&Topic) -> bool) {
        if self.sweep_at <= now {
            self.sweep_at = now + FORGOTTEN_AFTER;
            self.topics.retain(|topic, tracker| {
                is_in_use(topic) || tracker.asked.back().is_some_and(|last| now < last.at + FORGOTTEN_AFTER)
            });
        }
    }
}

impl Tracker {
    fn find(&self, nonce: u64) -> Option<&Asked> {
        self.asked.iter().rev().find(|asked| asked.question.nonce == nonce)
    }
}

/// A question that is repeated, ever more rarely, for as long as its asker lacks answers.
pub(crate) struct Poll {
    pub question: Question,
    pub times_asked: u32,
    pub due: Time,
}

impl Poll {
    pub fn new<S: Store>(context: &mut Context<S>) -> Poll {
        Poll { question: context.new_question(), times_asked: 0, due: Time(0) }
    }

    pub fn ask_if_due<S: Store>(&mut self, context: &mut Context<S>, topic: Topic, relays: RelaySet) {
        if context.is_due(topic, self.due) {
            context.ask(topic, self.question, relays, false);
            self.due = context.now() + doubled(context.patience(FIRST_RETRY), self.times_asked);
            self.times_asked += 1;
            context.agenda.wake(topic, self.due);
        }
    }
}
