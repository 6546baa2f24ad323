//! One end of a numbered link between a gateway and an owner.

use std::time::Duration;

use tessellate_wire::Time;
use tessellate_wire::link::LinkFrame;

use crate::beats::Haste;
use crate::timers::LONGEST_TICK;

/// A frame holds no more, or else one message alone.
const FULL_BYTES: usize = 256 * 1024;

pub struct LinkEnd<T> {
    pub id: u64,
    pub heard_at: Time,
    /// Send a frame even if it has no messages.
    pub owes_frame: bool,
    /// The queue holds an edit on its way to viewers.
    pub is_urgent: bool,
    next_in: u64,
    next_out: u64,
    /// Each message with its approximate size.
    queue: Vec<(T, usize)>,
}

/// When the links were last looked at.
#[derive(Default)]
pub struct Ticks(Option<Time>);

impl Ticks {
    /// For how long since the last tick this node was paused, or too busy to read.
    pub fn absence(&mut self, now: Time) -> Duration {
        (now - self.0.replace(now).unwrap_or(now)).saturating_sub(LONGEST_TICK)
    }
}

impl<T> LinkEnd<T> {
    pub fn new(id: u64, now: Time) -> LinkEnd<T> {
        LinkEnd {
            id,
            heard_at: now,
            owes_frame: true,
            is_urgent: false,
            next_in: 0,
            next_out: 0,
            queue: Vec::new(),
        }
    }

    pub fn push(&mut self, message: T, bytes: usize) {
        self.queue.push((message, bytes + 128));
    }

    /// False if a frame was lost, after which the link is useless.
    #[must_use]
    pub fn accept(&mut self, sequence: u64, now: Time) -> bool {
        let is_next = sequence == self.next_in;
        self.next_in += 1;
        self.heard_at = now;
        is_next
    }

    /// This node's own absence is not the other end's silence.
    pub fn excuse(&mut self, absence: Duration, now: Time) {
        self.heard_at = now.min(self.heard_at + absence);
    }

    pub fn has_seen(&self, sequence: u64) -> bool {
        sequence < self.next_in
    }

    /// `None` if it has no frame to send.
    pub fn haste(&self) -> Option<Haste> {
        (self.owes_frame || !self.queue.is_empty()).then_some(if self.is_urgent {
            Haste::Urgent
        } else {
            Haste::Hurried
        })
    }

    pub fn poll_frame(&mut self) -> Option<LinkFrame<T>> {
        self.haste()?;
        let mut bytes = 0;
        let fitting = self.queue.iter().take_while(|(_, size)| {
            let is_first = bytes == 0;
            bytes += size;
            is_first || bytes <= FULL_BYTES
        });
        let count = fitting.count();
        let messages = self.queue.drain(..count).map(|(message, _)| message).collect();
        (self.owes_frame, self.is_urgent) = (false, false);
        self.next_out += 1;
        Some(LinkFrame { link: self.id, sequence: self.next_out - 1, messages })
    }
}
