//! Asking other relays about boards that are not open, each once in the time between two idle checks.
//!
//! Nothing else would show that the own relay hides their edits or their epochs, the device's removal among them.

use rand::seq::IteratorRandom;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{BoardId, Time, Topic};

use super::holdings::{Answer, Question};
use super::timers::DELIVERY_WITHIN;
use crate::Store;
use crate::context::{Context, Core};
use crate::membership::Host;
use crate::reading::subscriptions::Subscriptions;

#[derive(Default)]
pub(crate) struct ClosedBoards {
    /// Those that have yet to be asked about in this round, and how many it began with.
    round: Vec<BoardId>,
    round_size: u32,
    /// The last question, and its board.
    question: Option<(BoardId, Question)>,
    /// Until when another relay may answer it, if none has.
    awaited_until: Option<Time>,
    next_question: Option<Time>,
}

impl ClosedBoards {
    /// A new session owes no answer.
    pub fn restart(&mut self) {
        self.awaited_until = None;
    }

    pub fn handle_answer<S: Store>(&mut self, context: &Context<S>, answer: &Answer) {
        if let Some((board, question)) = self.question
            && answer.holds.topic == Topic::Board(board)
            && answer.question >= question
            && Some(answer.relay) != context.relay()
        {
            self.awaited_until = None;
        }
    }

    /// Returns when to be called again.
    pub fn advance<S: Store>(&mut self, core: &mut Core<S>, subscriptions: &Subscriptions) -> Option<Time> {
        let (now, own) = (core.context.now(), core.context.relay()?);
        let is_member = |board: &BoardId| core.epoch(board.group).is_some();
        if let Some(due) = self.awaited_until.or(self.next_question).filter(|due| now < *due) {
            return Some(due);
        }
        let reachable = core.context.reachable();
        let is_time = self.next_question.is_some() && reachable.len() >= MAJORITY;
        if self.awaited_until.take().is_some() {
            if is_time && self.question.is_some_and(|(board, _)| is_member(&board)) {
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
        if let Some(board) = next {
            // One answer will do, but one relay may be the liar.
            let others = own.others().filter(|relay| reachable.contains(*relay));
            let relays = others.sample(&mut context.rng, MAJORITY - 1).into_iter().collect();
            let question = context.new_question();
            context.ask(Topic::Board(board), question, relays, true);
            self.question = Some((board, question));
            self.awaited_until = Some(now + context.patience(2 * DELIVERY_WITHIN));
        }
        self.awaited_until.or(self.next_question)
    }
}
