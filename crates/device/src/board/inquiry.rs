//! Asking two relays what they hold of a board, as quickly as they would give receipts.
//!
//! That a relay holds something stays true, so answers need not be fresh, and questions may overlap.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use tessellate_wire::device::Request;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::log::{Heads, LogId};
use tessellate_wire::receipt::Witness;
use tessellate_wire::{RelayId, Time, Topic};

use super::quickest::Quickest;
use super::timers::{ANSWER_SLACK, FIRST_ANSWER_WITHIN, LEAST_SPACING};
use crate::Store;
use crate::agenda::doubled;
use crate::context::Context;
use crate::membership::Host;
use crate::reading::cursor::Cursor;
use crate::reading::feed::Feed;

/// An answer is of use only once the device has read as far, and by then newer ones may have come.
const MAX_ANSWERS: usize = 32;

pub(super) struct Inquiry {
    /// A question's nonce is this plus the time at which it was asked.
    first_nonce: u64,
    asked_at: Option<Time>,
    quickest: Quickest,
    answer_time: Duration,
    answers: VecDeque<(RelayId, Heads)>,
}

impl Inquiry {
    pub fn new<S: Store>(context: &mut Context<S>) -> Inquiry {
        let (asked_at, quickest, answers) = Default::default();
        let first_nonce = context.rng.random();
        Inquiry { first_nonce, asked_at, quickest, answer_time: FIRST_ANSWER_WITHIN, answers }
    }

    /// Asks the own relay and its quickest peer, or else all. Returns `false` if it is too soon for that.
    pub fn ask<S: Store>(&mut self, context: &mut Context<S>, topic: Topic, asks_all: bool) -> bool {
        let is_due = self.asked_at.is_none_or(|at| context.is_due(topic, at + LEAST_SPACING));
        let (Some(own), true) = (context.relay(), is_due) else { return false };
        let (now, reachable) = (context.now(), context.link.reachable());
        let quickest = self.quickest.choose(own, reachable, asks_all, now);
        self.asked_at = Some(now);
        if reachable.len() >= SAVED_RELAYS {
            let relays = quickest.map_or(reachable, |other| [own, other].into_iter().collect());
            let nonce = self.first_nonce.wrapping_add(now.0);
            context.send(Request::AskWitnesses { topic, nonce, relays, is_routine: false });
        }
        true
    }

    /// How long to wait for answers to a question that has been repeated this often.
    pub fn wait(&self, repeats: u32) -> Duration {
        self.answer_time + doubled(ANSWER_SLACK, repeats)
    }

    /// Returns whether the witness answers a question from here.
    pub fn handle_witness<S: Store>(
        &mut self,
        context: &Context<S>,
        witness: &Witness,
        is_wanted: bool,
    ) -> bool {
        let asked_at = Time(witness.statement.nonce.wrapping_sub(self.first_nonce));
        if Some(asked_at) > self.asked_at {
            return false;
        }
        if is_wanted && witness.is_current(context.federation()) {
            if Some(witness.relay) != context.relay() && self.quickest.note_answer(witness.relay, asked_at) {
                self.answer_time = (context.now() - asked_at).min(8 * FIRST_ANSWER_WITHIN);
            }
            self.answers.truncate(MAX_ANSWERS - 1);
            self.answers.push_front((witness.relay, witness.statement.heads.clone()));
        }
        true
    }

    /// Whether the own relay's last answer names records that still wait for room on the line.
    pub fn has_overtaken_records<S: Store>(&self, context: &mut Context<S>, feed: &Feed) -> bool {
        let own = self.answers.iter().find(|(relay, _)| Some(*relay) == context.relay());
        own.zip(self.asked_at).is_some_and(|((_, heads), asked_at)| {
            feed.cursor.distance_to(heads) > 0
                && !context.is_due(feed.topic, context.allowing_for_bulk(asked_at))
        })
    }

    /// How many of the records that the device has read of the log are shown to be at two relays.
    pub fn held(&self, cursor: &Cursor, log: LogId) -> u64 {
        let mut held = [0; RELAYS];
        for (relay, heads) in &self.answers {
            if held[relay.index()] == 0 {
                held[relay.index()] = cursor.held_of(log, heads).map_or(0, |head| head.position);
            }
        }
        held.sort_unstable();
        held[RELAYS - SAVED_RELAYS]
    }

    pub fn forget_answers(&mut self) {
        self.answers = VecDeque::new();
    }
}
