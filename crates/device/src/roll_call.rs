//! Finding out whether a majority of a topic's owners answer. The link knows that only of its gateway's cell.
//!
//! Only a witness that has waited for its disk counts, since a relay whose disk hangs casts no vote. One relay may
//! be hiding the answers, so a call that is late or denied goes through a second one too.

use std::collections::VecDeque;

use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{GroupId, RelayId, RelaySet, Time, Topic};

use crate::Store;
use crate::context::Context;
use crate::membership::Host;
use crate::reading::holdings::Question;
use crate::timers::{
    MAJORITY_ANSWERS_WITHIN, ROLL_CALL_EVERY, ROLL_CALL_IS_LATE, SECOND_RELAY_ANSWERS_WITHIN,
};

/// A denial of an earlier call is out of date.
const CALLS_KEPT: usize = 8;

pub(crate) struct RollCall {
    /// When the next call is due on a clear link.
    planned: Time,
    pub due: Time,
    silence: Option<Silence>,
}

/// The calls since a majority last answered.
struct Silence {
    first: Question,
    since: Time,
    /// The latest, each with the relay that took it.
    calls: VecDeque<(Question, RelayId)>,
    /// The first relay that took one, and since when another has had one too.
    first_carrier: RelayId,
    carried_twice_at: Option<Time>,
    has_consulted: bool,
    has_timed_out: bool,
    is_denied: bool,
    /// The own relay had no majority at the last look.
    was_in_minority: bool,
}

impl RollCall {
    pub fn new(due: Time) -> RollCall {
        RollCall { planned: due, due, silence: None }
    }

    pub fn has_failed(&self) -> bool {
        self.silence.as_ref().is_some_and(|silence| silence.has_timed_out || silence.is_denied)
    }

    /// A second relay is dialled in the name of `group`.
    pub fn advance<S: Store>(&mut self, context: &mut Context<S>, topic: Topic, group: GroupId) {
        let (now, Some(own)) = (context.now(), context.relay()) else { return };
        // The calls of a device that has been asleep say nothing.
        let has_slept = self.due + ROLL_CALL_IS_LATE <= now;
        self.silence.take_if(|silence| has_slept || silence.is_broken(context, topic));
        if self.due <= now {
            self.due = context.allowing_for_link(self.planned);
        }
        if let Some(silence) = &mut self.silence {
            silence.note_reach(context.link.reachable());
        }
        let is_due = self.due <= now;
        if is_due {
            (self.planned, self.due) = (now + ROLL_CALL_EVERY, now + ROLL_CALL_EVERY);
            let question = context.new_question();
            context.ask(topic, question, RelayId::ALL.into_iter().collect(), false);
            self.silence.get_or_insert_with(|| Silence::new(question, own, now)).note_call(question, own);
        }
        let Some(silence) = &mut self.silence else { return };
        let deniers = silence.deniers(context, topic);
        if !context.link.is_cut_off() && (!deniers.is_empty() || silence.since + ROLL_CALL_IS_LATE <= now) {
            silence.call_through_second_relay(context, topic, group, is_due);
        }
        let carriers = [Some(own).filter(|_| is_due), context.link.second_relay_heard_since(silence.since)];
        let has_taken_one = |relay| silence.calls.iter().any(|(_, through)| *through == relay);
        if carriers.into_iter().flatten().any(|it| it != silence.first_carrier && has_taken_one(it)) {
            silence.carried_twice_at.get_or_insert(now);
        }
        silence.review(context, deniers);
    }
}

impl Silence {
    fn new(first: Question, first_carrier: RelayId, since: Time) -> Silence {
        let (calls, carried_twice_at, has_consulted, has_timed_out, is_denied, was_in_minority) =
            Default::default();
        Silence {
            first,
            since,
            calls,
            first_carrier,
            carried_twice_at,
            has_consulted,
            has_timed_out,
            is_denied,
            was_in_minority,
        }
    }

    fn note_call(&mut self, question: Question, through: RelayId) {
        self.calls.push_front((question, through));
        self.calls.truncate(CALLS_KEPT);
    }

    /// What the small side of a split has denied says nothing of a majority that the device has found since.
    fn note_reach(&mut self, reachable: RelaySet) {
        let is_in_minority = reachable.len() < MAJORITY;
        if std::mem::replace(&mut self.was_in_minority, is_in_minority) && !is_in_minority {
            self.calls.clear();
        }
    }

    fn is_broken<S>(&self, context: &Context<S>, topic: Topic) -> bool {
        let durable = context.holdings.since(topic, self.first).filter(|answer| answer.holds.is_durable);
        durable.map(|answer| answer.relay).collect::<RelaySet>().len() >= MAJORITY
    }

    /// The relays that have said that too many owners are down.
    fn deniers<S>(&self, context: &Context<S>, topic: Topic) -> RelaySet {
        let is_denied = |question| context.holdings.unasked(topic, question).len() > RELAYS - MAJORITY;
        self.calls.iter().filter(|(question, _)| is_denied(*question)).map(|(_, through)| *through).collect()
    }

    fn call_through_second_relay<S: Store>(
        &mut self,
        context: &mut Context<S>,
        topic: Topic,
        group: GroupId,
        is_due: bool,
    ) {
        let now = context.now();
        if !std::mem::replace(&mut self.has_consulted, true) || is_due {
            let down = self.calls.iter().flat_map(|(it, _)| context.holdings.unasked(topic, *it).iter());
            context.link.consult_last(down.collect());
            context.link.consult(group, true, now);
        }
        let is_new = |relay: &RelayId| self.calls.iter().all(|(_, through)| through != relay);
        if let Some(second) = context.link.second_relay().filter(|relay| is_due || is_new(relay)) {
            let (question, all) = (context.new_question(), RelayId::ALL.into_iter().collect());
            context.link.send_to_second_relay(context.holdings.ask(topic, question, all, false, now));
            self.note_call(question, second);
        }
    }

    fn review<S: Store>(&mut self, context: &Context<S>, deniers: RelaySet) {
        let has_passed = |due| due <= context.now() && context.allowing_for_link(due) <= context.now();
        let through_two = self.carried_twice_at.map(|at| at + ROLL_CALL_IS_LATE);
        self.has_timed_out = self.has_timed_out
            || through_two.is_some_and(|at| has_passed(at.max(self.since + MAJORITY_ANSWERS_WITHIN)))
            || has_passed(self.since + SECOND_RELAY_ANSWERS_WITHIN);
        self.is_denied = match context.link.is_cut_off() {
            true => !deniers.is_empty() || has_passed(self.since + ROLL_CALL_IS_LATE),
            // A relay that is cut off as a whole denies it too, and the link then looks for the others.
            false => deniers.len() > 1 && context.link.reachable().len() >= MAJORITY,
        };
    }
}
