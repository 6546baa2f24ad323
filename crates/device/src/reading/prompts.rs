//! Telling a relay that lags from one with a liar's other story, when the device has forgotten the hashes at its heads.
//!
//! The relay is prompted to copy the board, and asked again. One that only lagged can then be matched.

use tessellate_wire::device::Request;
use tessellate_wire::{RelaySet, Time, Topic};

use super::holdings::Question;
use super::timers::CAUGHT_UP_WITHIN;
use crate::Store;
use crate::agenda::doubled;
use crate::context::Context;
use crate::membership::Host;

/// Of one round of witnesses.
#[derive(Default)]
pub(super) struct Prompts {
    prompted: RelaySet,
    repeats: u32,
    due: Time,
}

impl Prompts {
    pub fn advance<S: Store>(
        &mut self,
        context: &mut Context<S>,
        topic: Topic,
        question: Question,
        unmatched: RelaySet,
    ) {
        let (Topic::Board(board), false) = (topic, unmatched.is_empty()) else { return };
        if unmatched.iter().filter(|relay| self.prompted.insert(*relay)).count() > 0 {
            self.repeats = 0;
        } else if context.is_due(topic, self.due) {
            context.ask(topic, question, unmatched, false);
            self.repeats = self.repeats.saturating_add(1);
        } else {
            return;
        }
        context.send(Request::Prompt { board, relays: unmatched });
        self.due = context.now() + doubled(CAUGHT_UP_WITHIN, self.repeats);
        context.agenda.wake(topic, self.due);
    }
}
