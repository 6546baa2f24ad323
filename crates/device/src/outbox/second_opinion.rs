//! Not relying on the own relay alone for the newest epoch. If it hid a removal, edits would go out under the old key.
//!
//! Another relay's receipt says whether an edit's key was out of date. So only two cases need a question: edits that
//! get no such receipt, and a backlog, which would all have left before the first receipt came.

use rand::RngExt;
use tessellate_wire::device::Request;
use tessellate_wire::receipt::Witness;
use tessellate_wire::{GroupId, Time, Topic};

use super::Outbox;
use super::queue::Queue;
use super::timers::{BACKLOG_AFTER, CONSULT_AFTER, CONSULT_AGAIN_AFTER, SECOND_OPINION_WITHIN};
use crate::context::{Context, Core};
use crate::membership::Host;
use crate::{Connectivity, Store};

/// Of one queue.
#[derive(Default)]
pub(super) struct Opinion {
    /// From then on, the entries that have never been sent are a backlog.
    pub backlog_at: Option<Time>,
    /// Its nonce, and when it was asked.
    pub question: Option<(u64, Time)>,
    /// The row that is the first to lack its receipts, and when to ask a second relay because of it.
    unsigned: Option<(u64, Time)>,
}

impl Queue {
    /// Whether another relay has yet to name its epoch before the queue may seal.
    pub fn awaits_opinion<S: Store>(&mut self, context: &mut Context<S>) -> bool {
        let now = context.now();
        let (Topic::Board(group) | Topic::Blob(group, _), Some(own)) = (self.topic, context.relay()) else {
            return false;
        };
        if self.opinion.backlog_at.is_none_or(|at| now < at) || self.first_unsaved().is_none() {
            return false;
        }
        let (_, asked_at) = *self.opinion.question.get_or_insert_with(|| {
            let (nonce, relays) = (context.rng.random(), own.others().collect());
            context.send(Request::AskWitnesses {
                topic: Topic::Board(group),
                nonce,
                relays,
                is_routine: false,
            });
            (nonce, now)
        });
        if matches!(context.link.connectivity(), Connectivity::CutOff { .. })
            || context.is_due(self.topic, asked_at + SECOND_OPINION_WITHIN)
        {
            self.opinion.renew(now);
            return false;
        }
        self.consult_if_due(context, group, u64::MAX, asked_at);
        true
    }

    pub fn consult_if_unsigned<S: Store>(&mut self, context: &mut Context<S>) {
        let sent = self.first_unsaved().filter(|entry| entry.parcel.is_some());
        if let (Topic::Board(group), Some(entry), None) = (self.topic, sent, self.opinion.question) {
            self.consult_if_due(context, group, entry.rows.start, entry.sent_at);
        }
    }

    /// The wait does not follow the relay's speed, since it could stretch that.
    fn consult_if_due<S: Store>(&mut self, context: &mut Context<S>, group: GroupId, row: u64, since: Time) {
        self.opinion.unsigned.take_if(|(awaited, ..)| *awaited != row);
        let (_, due) = self.opinion.unsigned.get_or_insert((row, since + CONSULT_AFTER));
        if context.is_due(self.topic, *due) {
            let is_unexplained = self.paused_until <= context.now()
                && context.allowing_for_link(*due) <= *due
                && context.carrier.untaken(self.topic) == 0;
            context.link.consult(group, is_unexplained, context.clock.now);
            *due = context.now() + CONSULT_AGAIN_AFTER;
            context.agenda.wake(self.topic, *due);
        }
    }
}

impl Opinion {
    /// Another relay has just been heard, or has had its time.
    pub fn renew(&mut self, now: Time) {
        (self.backlog_at, self.question) = (self.backlog_at.map(|_| now + BACKLOG_AFTER), None);
    }
}

impl Outbox {
    /// `is_direct` says that it came over its signer's own connection, and so is no old one that the own relay has kept.
    pub fn handle_witness<S: Store>(&mut self, core: &mut Core<S>, witness: &Witness, is_direct: bool) {
        let Topic::Board(group) = witness.statement.topic else { return };
        let blobs = self.uploads.keys().copied().filter(|topic| topic.group() == Some(group));
        let is_answered = |topic: &Topic| {
            let question = self.queues.get(topic).and_then(|queue| queue.opinion.question);
            question.is_some_and(|(nonce, _)| is_direct || nonce == witness.statement.nonce)
        };
        let answered: Vec<Topic> = blobs.chain([Topic::Board(group)]).filter(is_answered).collect();
        if (is_direct || !answered.is_empty())
            && Some(witness.relay) != core.context.relay()
            && witness.is_current(core.context.federation())
        {
            witness
                .statement
                .epoch
                .into_iter()
                .for_each(|epoch| core.hear_of_epoch(group, epoch, Some(witness.relay)));
            for topic in answered {
                self.queues
                    .get_mut(&topic)
                    .into_iter()
                    .for_each(|queue| queue.opinion.renew(core.context.now()));
                core.context.agenda.touch(topic);
            }
        }
    }
}
