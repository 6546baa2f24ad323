//! Asking other relays about boards that are not open, each once in the time between two idle checks.
//!
//! Nothing else would show that the own relay hides their edits or their epochs, the device's removal among them.

use rand::seq::IteratorRandom;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{BoardId, RelaySet, Time, Topic};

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
    /// The relays that it has been put to.
    asked: RelaySet,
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
        let others = || own.others().filter(|relay| reachable.contains(*relay));
        if self.awaited_until.take().is_some() {
            match self.question.filter(|(board, _)| is_time && is_member(board)) {
                // The one that was asked may be the liar.
                Some((board, _)) if self.asked.len() == 1 => {
                    self.ask(&mut core.context, board, others().collect())
                }
                Some(_) => core.context.report_stuck(),
                None => {}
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
            let relays = others().choose(&mut context.rng).into_iter().collect();
            self.ask(context, board, relays);
        }
        self.awaited_until.or(self.next_question)
    }

    /// One answer will do.
    fn ask<S: Store>(&mut self, context: &mut Context<S>, board: BoardId, relays: RelaySet) {
        let question = context.new_question();
        context.ask(Topic::Board(board), question, relays, true);
        (self.question, self.asked) = (Some((board, question)), relays);
        self.awaited_until = Some(context.now() + context.patience(2 * DELIVERY_WITHIN));
    }
}
