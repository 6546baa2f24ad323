//! A question to witnesses, and a relay's checked answer.

use tessellate_wire::receipt::Holds;
use tessellate_wire::{RelayId, Time};

/// Later questions are greater. An answer to one is as fresh as any earlier asker needs, so askers share answers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Question {
    pub serial: u64,
    /// Random, or the own relay could collect the answers beforehand.
    pub nonce: u64,
}

impl Question {
    /// Every answer that is kept is to this question or a later one.
    pub const EARLIEST: Question = Question { serial: 0, nonce: 0 };
}

#[derive(Debug, Clone)]
pub struct Answer {
    pub relay: RelayId,
    pub holds: Holds,
    pub question: Question,
    pub came_at: Time,
}
