//! What the lab's jitter and timers added to the bytes that crossed a device's link.
//!
//! TLS hides which bytes carry an edit. But a device reads, takes a turn, writes, and only then reports its events. So an
//! event belongs with the last read from the relay in use, or the last write to it. Of several reads in one turn, the
//! last was held for the shortest time.

use tessellate_wire::RelayId;
use tessellate_wire::ids::RELAYS;

use crate::time::Micros;

/// Counts a device's writes, over all its connections.
pub type WriteNumber = u32;

/// For how long beyond its delay a link held some bytes.
#[derive(Debug, Clone, Copy, Default)]
pub struct Held {
    /// By the lab's jitter and timers.
    pub added: Micros,
    /// By losses and by the link's width.
    pub hindered: Micros,
}

#[derive(Default)]
pub struct Added {
    to_last_read: [Held; RELAYS],
    last_write: [Option<WriteNumber>; RELAYS],
    /// Zero until the write has left the link.
    to_writes: Vec<Held>,
}

impl Added {
    pub fn note_read(&mut self, relay: RelayId, added: Held) {
        self.to_last_read[relay.index()] = added;
    }

    pub fn begin_write(&mut self, relay: RelayId) -> WriteNumber {
        self.to_writes.push(Held::default());
        *self.last_write[relay.index()].insert(self.to_writes.len() as WriteNumber - 1)
    }

    pub fn end_write(&mut self, write: WriteNumber, added: Held) {
        self.to_writes[write as usize] = added;
    }

    pub fn to_last_read(&self, relay: RelayId) -> Held {
        self.to_last_read[relay.index()]
    }

    pub fn last_write(&self, relay: RelayId) -> Option<WriteNumber> {
        self.last_write[relay.index()]
    }

    pub fn to_write(&self, write: WriteNumber) -> Held {
        self.to_writes[write as usize]
    }
}
