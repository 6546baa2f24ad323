//! How much a turn has read of large rows and directories, which a few bytes can ask for again and again.

use std::cell::{Cell, RefCell};

use tessellate_wire::{Refusal, Set};

/// Ordinary boards and directories stay below this, and are never refused.
const LIGHT_BYTES: usize = 16 << 10;
const BYTES_PER_TURN: usize = 16 << 20;

#[derive(Default)]
pub struct HeavyReads {
    bytes: Cell<usize>,
    /// The groups and users whose they were.
    ids: RefCell<Set<[u8; 32]>>,
}

impl HeavyReads {
    pub fn count(&self, id: [u8; 32], bytes: usize) {
        if bytes > LIGHT_BYTES {
            self.bytes.set(self.bytes.get() + bytes);
            self.ids.borrow_mut().insert(id);
        }
    }

    pub fn are_spent(&self) -> bool {
        self.bytes.get() >= BYTES_PER_TURN
    }

    /// Whether another read for this group or user must be left to a later turn. The first never is.
    pub fn are_spent_on(&self, id: [u8; 32]) -> bool {
        self.are_spent() && self.ids.borrow().contains(&id)
    }

    pub fn check(&self, id: [u8; 32]) -> Result<(), Refusal> {
        if self.are_spent_on(id) { Err(Refusal::Later { retry_ms: 200 }) } else { Ok(()) }
    }

    pub fn end_turn(&mut self) {
        *self = HeavyReads::default();
    }
}
