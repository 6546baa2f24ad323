//! Not relying on the own relay alone for the newest epoch. If it hid a removal, edits would go out under the old key.
//!
//! Another relay's receipt says whether an edit's key was out of date. So only two cases need a question: edits that
//! get no such receipt, and a backlog, which would all have left before the first receipt came.
//!
//! Load can explain either, and a liar can feign load. So signs of it only put off the dialling of a second relay. The
//! queue seals nothing meanwhile, unless the own relay brings another's signed word.
//!
//! The key is the group's. So one board's doubt holds back the others, and one answer serves them all.

use tessellate_wire::ids::MAJORITY;
use tessellate_wire::receipt::Witness;
use tessellate_wire::{BoardId, GroupId, Set, Time, Topic};

use super::Outbox;
use super::queue::Queue;
use super::timers::{
    BACKLOG_AFTER, CONSULT_AFTER, CONSULT_AGAIN_AFTER, HOLD_AFTER, LONGEST_HOLD_IN_QUEUE,
    SECOND_OPINION_WITHIN,
};
use crate::Store;
use crate::context::{Context, Core};
use crate::link::Trouble;
use crate::membership::Host;
use crate::reading::holdings::{self, Answer};

/// Of one queue.
#[derive(Default)]
pub(super) struct Doubt {
    /// From then on, the entries that have never been sent are a backlog.
    backlog_at: Option<Time>,
    /// The row that is the first to lack its receipts, and since when.
    unsigned: Option<(u64, Time)>,
}

/// Of one group.
#[derive(Default)]
pub(super) struct Opinion {
    /// Until then another relay's word is fresh enough for any backlog.
    fresh_until: Time,
    /// Missing receipts count from then at the earliest.
    renewed_at: Time,
    /// The same, but only as a reason to dial a second relay.
    restarted_at: Time,
    /// The board that has lacked receipts for the longest.
    unsigned: Option<(Topic, Time)>,
    question: Option<Question>,
    /// The queues that wait for its answer.
    askers: Set<Topic>,
    /// One of them seals nothing meanwhile.
    is_holding: bool,
    /// A second relay is not asked again before then.
    consult_at: Time,
    /// When an overdue record was last seen to be still on its way to the own relay.
    on_its_way_at: Time,
}

/// To other relays, through the own one.
struct Question {
    asked: holdings::Question,
    repeat_at: Time,
    /// Since when nothing has come from them.
    since: Time,
    /// When to dial one whatever the signs of load, or when that was done.
    insist_at: Time,
    has_insisted: bool,
}

/// What must wait until another relay has named its epoch.
#[derive(PartialEq, Eq)]
pub(super) enum Hold {
    Nothing,
    /// What has been sealed already may be sent again, which can bring the receipts.
    Unsealed,
    Everything,
}

impl Queue {
    pub fn hold<S: Store>(&mut self, context: &mut Context<S>, opinion: &mut Opinion) -> Hold {
        let now = context.now();
        let (Topic::Board(board) | Topic::Blob(board, _), Some(own)) = (self.topic, context.relay()) else {
            return Hold::Nothing;
        };
        // A device whose relay admits to having no majority dials the others anyway.
        let has_majority = context.link.reachable().len() >= MAJORITY;
        self.unsigned_since(opinion);
        let since = opinion.unsigned.filter(|_| matches!(self.topic, Topic::Board(_)));
        let unsigned_for = since
            .map(|(_, since)| since.max(opinion.renewed_at))
            .filter(|_| has_majority)
            .map(|since| now - since);
        let is_backlog = self.doubt.backlog_at.is_some_and(|at| at.max(opinion.fresh_until) <= now)
            && self.first_unsaved().is_some();
        if !is_backlog && unsigned_for < Some(CONSULT_AFTER) {
            return Hold::Nothing;
        }
        opinion.askers.insert(self.topic);
        let is_queued = self.is_queued(context);
        let is_first = opinion.question.is_none();
        let question = opinion.question.get_or_insert_with(|| Question::new(context.new_question(), now));
        if is_first || !is_queued && context.is_due(self.topic, question.repeat_at) {
            context.ask(Topic::Intents(board.group), question.asked, own.others().collect(), false);
            question.repeat_at = now + CONSULT_AFTER;
            context.agenda.wake(self.topic, question.repeat_at);
        }
        if is_queued && has_majority && !question.has_insisted {
            question.insist_at = (now + SECOND_OPINION_WITHIN).min(question.since + LONGEST_HOLD_IN_QUEUE);
        }
        let (since, is_overdue) = (question.since, context.is_due(self.topic, question.insist_at));
        if is_overdue && has_majority && !std::mem::replace(&mut question.has_insisted, true) {
            question.insist_at = now;
            context.link.consult(board.group, true, now);
        }
        let is_hopeless = is_overdue
            && (!has_majority || context.is_due(self.topic, question.insist_at + SECOND_OPINION_WITHIN));
        if is_hopeless || context.link.is_cut_off() {
            opinion.renew(context);
            return Hold::Nothing;
        }
        self.consult_if_due(context, opinion, board, since);
        let hold = match unsigned_for {
            _ if is_backlog => Hold::Everything,
            Some(time) if time >= HOLD_AFTER => Hold::Unsealed,
            _ => Hold::Nothing,
        };
        opinion.is_holding = hold != Hold::Nothing || opinion.is_holding && !is_first;
        hold
    }

    pub fn first_unsealed(&self) -> Option<u64> {
        self.entries
            .iter()
            .find(|entry| entry.parcel.is_none() && !entry.has_receipts)
            .map(|entry| entry.rows.start)
    }

    pub fn expect_backlog(&mut self, at: Time) {
        self.doubt.backlog_at = Some(self.doubt.backlog_at.map_or(at, |earlier| earlier.min(at)));
    }

    pub fn consult_if_unsigned<S: Store>(&mut self, context: &mut Context<S>, opinion: &mut Opinion) {
        if let (Topic::Board(board), Some(since)) = (self.topic, self.unsigned_since(opinion)) {
            self.consult_if_due(context, opinion, board, since);
        } else if !self.has_unsent() {
            opinion.forget(self.topic);
        }
    }

    /// Also tells the group.
    fn unsigned_since(&mut self, opinion: &mut Opinion) -> Option<Time> {
        let sent = self.first_unsaved().filter(|entry| entry.parcel.is_some());
        let sent = sent.filter(|_| matches!(self.topic, Topic::Board(_)));
        let sent = sent.map(|entry| (entry.rows.start, entry.sent_at));
        self.doubt.unsigned =
            self.doubt.unsigned.filter(|(row, _)| sent.is_some_and(|sent| sent.0 == *row)).or(sent);
        let own = self.doubt.unsigned.map(|(_, since)| (self.topic, since));
        let other = opinion.unsigned.filter(|(topic, _)| *topic != self.topic);
        opinion.unsigned = other.into_iter().chain(own).min_by_key(|(_, since)| *since);
        own.map(|(_, since)| since.max(opinion.renewed_at).max(opinion.restarted_at))
    }

    /// Whether more edits would seem to wait on their way to the own relay anyway.
    fn is_queued<S: Store>(&self, context: &Context<S>) -> bool {
        let now = context.now();
        now < self.paused_until
            || context.allowing_for_link(now).max(context.link.allowing_for_crowd(now)) > now
            || context.carrier.untaken(self.topic) > 0
    }

    /// The wait does not follow the relay's speed, since it could stretch that.
    fn consult_if_due<S: Store>(
        &mut self,
        context: &mut Context<S>,
        opinion: &mut Opinion,
        board: BoardId,
        since: Time,
    ) {
        let now = context.now();
        if since + CONSULT_AFTER <= now && context.carrier.untaken(self.topic) > 0 {
            opinion.on_its_way_at = now;
        }
        if context.is_due(self.topic, opinion.consult_at.max(since + CONSULT_AFTER)) {
            // A refusal or a slow upload explains the delay until the answer has had its time.
            let is_unexplained = self.paused_until.max(opinion.on_its_way_at) + CONSULT_AFTER <= now
                && !self.is_queued(context)
                && context.link.seems_sound(now);
            context.link.consult(board.group, is_unexplained, now);
            opinion.consult_at = now + CONSULT_AGAIN_AFTER;
            context.agenda.wake(self.topic, opinion.consult_at);
        }
    }
}

impl Question {
    fn new(asked: holdings::Question, now: Time) -> Question {
        Question {
            asked,
            repeat_at: now,
            since: now,
            insist_at: now + SECOND_OPINION_WITHIN,
            has_insisted: false,
        }
    }
}

impl Doubt {
    pub fn end_backlog(&mut self) {
        self.backlog_at = None;
    }
}

impl Opinion {
    /// A new session owes no answer. A handover ends no hold, since a relay can bring one about at will.
    pub fn restart(&mut self, now: Time, is_handover: bool) {
        (self.question, self.restarted_at) = (None, now);
        if !is_handover {
            self.renewed_at = now;
        }
    }

    /// The queue has nothing to send, and lacks no receipts.
    pub fn forget(&mut self, topic: Topic) {
        self.unsigned.take_if(|(unsigned, _)| *unsigned == topic);
        self.askers.remove(&topic);
        self.question.take_if(|_| self.askers.is_empty());
    }

    /// Another relay has signed for a record. That says nothing of those that were sent later.
    pub fn note_receipt<S: Store>(&mut self, context: &mut Context<S>) {
        let now = context.now();
        if std::mem::replace(&mut self.fresh_until, now + BACKLOG_AFTER) <= now {
            self.askers.iter().for_each(|topic| context.agenda.touch(*topic));
        }
        let anew = |earlier: Question| Question {
            repeat_at: now + CONSULT_AFTER,
            ..Question::new(earlier.asked, now)
        };
        (self.question, self.is_holding) = (self.question.take().map(anew), false);
    }

    /// Another relay has just named its epoch, or has had its time.
    fn renew<S: Store>(&mut self, context: &mut Context<S>) {
        self.askers.drain().for_each(|topic| context.agenda.touch(topic));
        self.note_receipt(context);
        (self.question, self.renewed_at) = (None, context.now());
    }
}

impl Outbox {
    pub fn awaits_second_opinion(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(|it| it.opinion.is_holding && it.opinion.question.is_some())
    }

    /// The questions are about the group's intents, since a relay that is full or catching up bears no witness to a board.
    pub fn handle_answer<S: Store>(&mut self, core: &mut Core<S>, answer: &Answer) {
        if let Topic::Intents(group) = answer.holds.topic
            && Some(answer.relay) != core.context.relay()
        {
            self.renew_opinions(core, group, |it| it.is_some_and(|it| it.asked <= answer.question));
        }
    }

    /// It came over its signer's own connection, and so is no old one that the own relay has kept.
    pub fn handle_direct_witness<S: Store>(&mut self, core: &mut Core<S>, witness: &Witness) {
        let Topic::Intents(group) = witness.statement.topic else { return };
        if Some(witness.relay) == core.context.relay() || !witness.is_current(core.context.federation()) {
            return;
        }
        witness.statement.epoch.into_iter().for_each(|it| core.hear_of_epoch(group, it, Some(witness.relay)));
        if witness.statement.epoch > core.epoch(group) {
            // The own relay has brought neither that epoch nor anyone's word.
            core.context.report(Trouble::Stuck);
        }
        self.renew_opinions(core, group, |_| true);
    }

    fn renew_opinions<S: Store>(
        &mut self,
        core: &mut Core<S>,
        group: GroupId,
        is_answered: impl Fn(Option<&Question>) -> bool,
    ) {
        if let Some(shared) =
            self.groups.get_mut(&group).filter(|it| is_answered(it.opinion.question.as_ref()))
        {
            shared.opinion.renew(&mut core.context);
        }
    }
}
