//! Asking other relays about boards that are not open, each once in the time between two idle checks.
//!
//! Nothing else would show that the own relay hides their edits or their epochs, the device's removal among them.

use rand::RngExt;
use rand::seq::IteratorRandom;
use tessellate_wire::device::Request;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::log::Heads;
use tessellate_wire::receipt::Witness;
use tessellate_wire::{GroupId, Set, Time, Topic};

use super::cursor::Cursor;
use super::timers::DELIVERY_WITHIN;
use crate::context::{Context, Core};
use crate::membership::Host;
use crate::reading::subscriptions::Subscriptions;
use crate::rows::Table;
use crate::{Event, Store};

#[derive(Default)]
pub(crate) struct ClosedBoards {
    /// Those that have yet to be asked about in this round, and how many it began with.
    round: Vec<GroupId>,
    round_size: u32,
    /// The board and the nonce of the last question.
    question: Option<(GroupId, u64)>,
    /// Until when another relay may answer it, if none has.
    awaited_until: Option<Time>,
    next_question: Option<Time>,
    /// Those that the app has been told have news, since they were last subscribed to.
    changed: Set<GroupId>,
}

impl ClosedBoards {
    /// A new session owes no answer.
    pub fn restart(&mut self) {
        self.awaited_until = None;
    }

    pub fn handle_changed<S: Store>(&mut self, context: &mut Context<S>, group: GroupId) {
        if context.config.watch_closed_boards {
            self.changed.insert(group);
            context.emit(Event::Changed { group });
        }
    }

    pub fn handle_heads<S: Store>(&mut self, context: &mut Context<S>, group: GroupId, heads: &Heads) {
        self.changed.remove(&group);
        if context.config.watch_closed_boards && !heads.is_empty() {
            let read = context.rows.get(&Table::Cursor.of_topic(Topic::Board(group))).unwrap_or_default();
            if Cursor::at(read, false).distance_to(heads) > 0 {
                self.handle_changed(context, group);
            }
        }
    }

    pub fn handle_witness<S: Store>(&mut self, core: &mut Core<S>, witness: &Witness, is_open: bool) {
        if let Some((group, nonce)) = self.question
            && (witness.statement.topic, witness.statement.nonce) == (Topic::Board(group), nonce)
            && core.heed_second_relay(group, witness)
        {
            if !is_open && !self.changed.contains(&group) {
                self.handle_heads(&mut core.context, group, &witness.statement.heads);
            }
            self.awaited_until = None;
        }
    }

    /// Returns when to be called again.
    pub fn advance<S: Store>(&mut self, core: &mut Core<S>, subscriptions: &Subscriptions) -> Option<Time> {
        let (now, own) = (core.context.now(), core.context.relay()?);
        let is_member = |group: &GroupId| core.epoch(*group).is_some();
        if let Some(due) = self.awaited_until.or(self.next_question).filter(|due| now < *due) {
            return Some(due);
        }
        let reachable = core.context.reachable();
        let is_time = self.next_question.is_some() && reachable.len() >= MAJORITY;
        if self.awaited_until.take().is_some() {
            if is_time && self.question.is_some_and(|(group, _)| is_member(&group)) {
                core.context.report_stuck();
            }
            return self.advance(core, subscriptions);
        }
        if self.round.is_empty() {
            self.round.extend(subscriptions.closed_boards().filter(is_member));
            self.round.sort_unstable();
            self.round_size = self.round.len() as u32;
        }
        let next = self.round.pop_if(|_| is_time).filter(is_member);
        let context = &mut core.context;
        self.next_question = Some(now + context.config.idle_check_every / self.round_size.max(1));
        if let Some(group) = next {
            // One answer will do, but one relay may be the liar.
            let others = own.others().filter(|relay| reachable.contains(*relay));
            let relays = others.sample(&mut context.rng, MAJORITY - 1).into_iter().collect();
            let (topic, nonce) = (Topic::Board(group), context.rng.random());
            context.send(Request::AskWitnesses { topic, nonce, relays, is_routine: true });
            self.question = Some((group, nonce));
            self.awaited_until = Some(now + context.patience(2 * DELIVERY_WITHIN));
        }
        self.awaited_until.or(self.next_question)
    }
}
