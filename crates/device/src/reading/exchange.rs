//! A request that is repeated until it is answered.

use tessellate_wire::{Refusal, Time, Topic};

use super::timers::{LONGEST_TIMEOUT, TIMEOUT};
use crate::Store;
use crate::agenda::doubled;
use crate::context::Context;
use crate::link::Trouble;
use crate::membership::Host;
use crate::refusals::PutOff;

/// Failures in a row after which another relay is tried.
const PATIENCE: u32 = 8;
/// A timeout counts as this many refusals.
const TIMEOUT_WEIGHT: u32 = 4;
/// A relay that loses more than one answer in this many is left too, though never two in a row.
const ANSWERS_PER_TIMEOUT: u32 = 50;

#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Exchange {
    /// When to ask, or to give up on the answer.
    due: Time,
    is_asked: bool,
    is_for_page: bool,
    failures: u32,
    /// Timeouts, each weighed against the answers that have come since.
    lost: u32,
    put_off: PutOff,
}

impl Exchange {
    pub fn for_page() -> Exchange {
        Exchange { is_for_page: true, ..Exchange::default() }
    }

    pub fn is_asked(&self) -> bool {
        self.is_asked
    }

    /// Whether to send the request now. If so, it counts as sent.
    pub fn should_ask<S: Store>(&mut self, context: &mut Context<S>, topic: Topic) -> bool {
        let due = match self.is_asked {
            true if self.is_for_page => context.allowing_for_bulk(context.link.allowing_for_crowd(self.due)),
            true => context.allowing_for_link(context.link.allowing_for_crowd(self.due)),
            false => self.due,
        };
        if context.relay().is_none() || !context.is_due(topic, due) {
            return false;
        }
        if self.is_asked {
            self.lost = self.lost.saturating_add(ANSWERS_PER_TIMEOUT);
            self.fail(context, TIMEOUT_WEIGHT);
        }
        self.await_answer(context, topic);
        true
    }

    /// The request has just left, or the relay has just said that it will answer.
    pub fn await_answer<S: Store>(&mut self, context: &mut Context<S>, topic: Topic) {
        self.is_asked = true;
        self.due = context.now()
            + doubled(context.patience(TIMEOUT), self.failures / TIMEOUT_WEIGHT).min(LONGEST_TIMEOUT);
        context.agenda.wake(topic, self.due);
    }

    /// The answer helped. It makes up for a little of what the relay has lost.
    pub fn succeed(&mut self) {
        *self = Exchange {
            is_for_page: self.is_for_page,
            lost: self.lost.saturating_sub(1),
            ..Exchange::default()
        };
    }

    /// Asks again in a while, and holds nothing against the relay.
    pub fn postpone<S: Store>(&mut self, context: &mut Context<S>) {
        (self.is_asked, self.due) = (false, context.retry_time(None, TIMEOUT_WEIGHT));
    }

    /// The relay refused, or its answer was of no use.
    pub fn retry_later<S: Store>(&mut self, context: &mut Context<S>, refusal: Option<&Refusal>) {
        self.is_asked = false;
        self.due = match refusal {
            Some(refusal) => self.put_off.add(context, refusal, self.failures),
            None => context.retry_time(None, self.failures),
        };
        if !matches!(refusal, Some(Refusal::TooFast { .. } | Refusal::Embargoed { .. })) {
            self.fail(context, 1);
        }
    }

    fn fail<S: Store>(&mut self, context: &mut Context<S>, weight: u32) {
        self.failures = self.failures.saturating_add(weight);
        if self.failures >= PATIENCE || self.lost > 2 * ANSWERS_PER_TIMEOUT {
            context.report(Trouble::Stuck);
        } else if self.failures >= TIMEOUT_WEIGHT {
            context.report(Trouble::Late);
        }
    }
}
