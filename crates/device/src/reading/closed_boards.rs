//! Asking other relays about boards that are not open, each once in the time between two idle checks.
//!
//! Nothing else would show that the own relay hides their edits or their epochs, the device's removal among them.

use rand::seq::IteratorRandom;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::log::Heads;
use tessellate_wire::{BoardId, Set, Time, Topic};

use super::cursor::Cursor;
use super::holdings::{Answer, Question};
use super::timers::DELIVERY_WITHIN;
use crate::context::{Context, Core};
use crate::membership::Host;
use crate::reading::subscriptions::Subscriptions;
use crate::rows::Table;
use crate::{Event, Store};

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
    /// Those that the app has been told have news, since they were last subscribed to.
    changed: Set<BoardId>,
}

impl ClosedBoards {
    /// A new session owes no answer.
    pub fn restart(&mut self) {
        self.awaited_until = None;
    }

    pub fn handle_changed<S: Store>(&mut self, context: &mut Context<S>, board: BoardId) {
        if context.config.watch_closed_boards {
            self.changed.insert(board);
            context.emit(Event::Changed { board });
        }
    }

    pub fn handle_heads<S: Store>(&mut self, context: &mut Context<S>, board: BoardId, heads: &Heads) {
        self.changed.remove(&board);
        if context.config.watch_closed_boards && !heads.is_empty() {
            let read = context.rows.get(&Table::Cursor.of_topic(Topic::Board(board))).unwrap_or_default();
            if Cursor::at(read, false).distance_to(heads) > 0 {
                self.handle_changed(context, board);
            }
        }
    }

    pub fn handle_answer<S: Store>(&mut self, context: &mut Context<S>, answer: &Answer, is_open: bool) {
        if let Some((board, question)) = self.question
            && answer.holds.topic == Topic::Board(board)
            && answer.question >= question
            && Some(answer.relay) != context.relay()
        {
            if !is_open && !self.changed.contains(&board) {
                self.handle_heads(context, board, &answer.holds.heads);
            }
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
