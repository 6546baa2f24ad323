//! Peers' frames that have been read, and wait for their share of a turn.
//!
//! Reading is cheap and handling is not. A node that handled all that it read would, when short of processor time,
//! never find its socket empty: heartbeats would wait behind batches, and nothing would show how old those are.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_wire::{NodeId, Time};

/// More than honest peers' windows and pulls can put here. The rest is dropped.
const MAX_BYTES: usize = 128 << 20;

#[derive(Default)]
pub struct Intake {
    frames: VecDeque<Waiting>,
    bytes: usize,
    /// Frames read by then are late. They all go together, so that the next ones are fresh and have no gaps.
    late_until: Option<Time>,
}

pub struct Waiting {
    pub from: NodeId,
    pub frame: Vec<u8>,
    pub read_at: Time,
}

impl Intake {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// How long the oldest frame has waited.
    pub fn wait(&self, now: Time) -> Duration {
        self.frames.front().map_or(Duration::ZERO, |oldest| now - oldest.read_at)
    }

    pub fn push(&mut self, now: Time, from: NodeId, frame: &[u8]) {
        if self.bytes < MAX_BYTES {
            self.bytes += frame.len() + size_of::<Waiting>();
            self.frames.push_back(Waiting { from, frame: frame.to_vec(), read_at: now });
        }
    }

    pub fn drop_older(&mut self, now: Time, age: Duration) {
        while self.wait(now) > age {
            self.pop(now, age);
        }
    }

    /// The oldest frame, and whether it is late.
    pub fn pop(&mut self, now: Time, patience: Duration) -> Option<(Waiting, bool)> {
        let oldest = self.frames.pop_front()?;
        self.bytes -= oldest.frame.len() + size_of::<Waiting>();
        assert_eq!(self.bytes == 0, self.frames.is_empty());
        if Some(oldest.read_at) > self.late_until && now - oldest.read_at > patience {
            self.late_until = Some(now);
        }
        let is_late = Some(oldest.read_at) <= self.late_until;
        Some((oldest, is_late))
    }
}
