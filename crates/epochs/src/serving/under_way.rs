//! Large epochs that have just been sent to live subscribers.
//!
//! Small messages overtake them, and a receipt or a witness that names the epoch makes its device ask for it. In a burst
//! nearly every writer would get each epoch twice or more.

use std::collections::VecDeque;
use std::ops::Range;

use tessellate_wire::{Set, Time};

use crate::timers::UNDER_WAY;

#[derive(Default)]
pub struct UnderWay(VecDeque<Sent>);

struct Sent {
    epochs: Range<u64>,
    at: Time,
    sessions: Set<u64>,
}

impl UnderWay {
    pub fn add(&mut self, epochs: Range<u64>, sessions: Set<u64>, now: Time) {
        self.0.push_back(Sent { epochs, at: now, sessions });
    }

    /// A gateway drops what it has yet to write for a subscription that has ended.
    pub fn keep_only(&mut self, live: &Set<u64>, now: Time) {
        self.0.retain(|sent| now < sent.at + UNDER_WAY);
        self.0.iter_mut().for_each(|sent| sent.sessions.retain(|session| live.contains(session)));
    }

    /// It does the same for one that is renewed.
    pub fn forget(&mut self, session: u64) {
        self.0.iter_mut().for_each(|sent| _ = sent.sessions.remove(&session));
    }

    pub fn has(&self, session: u64, epoch: u64, now: Time) -> bool {
        let mut fresh = self.0.iter().filter(|sent| now < sent.at + UNDER_WAY);
        fresh.any(|sent| sent.epochs.contains(&epoch) && sent.sessions.contains(&session))
    }
}
