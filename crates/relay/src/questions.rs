//! Peers' questions on behalf of devices. They are taken out of their frames, so that no batch waits behind them.
//!
//! A device that gets no answer asks again, and soon through another relay. A node that worked through all its questions
//! in order would then answer only those that nobody waits for any more, for as long as devices kept asking.

use std::collections::VecDeque;

use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{NodeId, Time};

use crate::scheduler::{LOOKUP_BYTES, MESSAGE_BYTES};
use crate::timers::{LATE, QUESTION_LASTS};

const MAX_QUESTIONS: usize = 65_536;

#[derive(Default)]
pub struct Questions(VecDeque<(Time, NodeId, PeerMessage)>);

impl Questions {
    /// `None` for a message that is no such question.
    pub fn price_of(message: &PeerMessage) -> Option<usize> {
        match message {
            PeerMessage::AskWitness { .. } => Some(LOOKUP_BYTES),
            PeerMessage::AskListing(_) => Some(LOOKUP_BYTES + 2 * MESSAGE_BYTES),
            _ => None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, read_at: Time, from: NodeId, question: PeerMessage) {
        if self.0.len() == MAX_QUESTIONS {
            self.0.pop_front();
        }
        self.0.push_back((read_at, from, question));
    }

    /// The oldest, or the newest once the oldest is late.
    pub fn pop(&mut self, now: Time) -> Option<(NodeId, PeerMessage)> {
        while self.0.pop_front_if(|(read_at, ..)| now - *read_at > QUESTION_LASTS).is_some() {}
        let (_, from, question) =
            self.0.pop_front_if(|(read_at, ..)| now - *read_at <= LATE).or_else(|| self.0.pop_back())?;
        Some((from, question))
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::RelayId;

    use super::*;

    #[test]
    fn questions_are_answered_in_order_until_they_are_late_and_dropped_when_they_are_stale() {
        let answered_at = |now_ms: u64| {
            let mut questions = Questions::default();
            for number in 0..3 {
                let from = NodeId { relay: RelayId::ALL[0], number };
                questions.push(Time(100_000 * u64::from(number)), from, PeerMessage::Watch);
            }
            Vec::from_iter(std::iter::from_fn(|| Some(questions.pop(Time(1000 * now_ms))?.0.number)))
        };
        assert_eq!([300, 900, 5_050].map(answered_at), [vec![0, 1, 2], vec![2, 1, 0], vec![2, 1]]);
    }
}
