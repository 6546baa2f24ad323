//! When to repeat a request.

use std::time::Duration;

use tessellate_wire::Time;

use super::Host;
use super::timers::AFTER_EMPTY_ANSWER;
use tessellate_device_base::timers::FIRST_RETRY;

/// Due at once, then after waits that double up to a limit. Nothing is due without a session.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Retry {
    at: Time,
    /// Later than `at` while a large answer may be on its way over a slow link.
    excused_until: Time,
    /// Once the relay has said that the request is in its queue.
    rests_until: Option<Time>,
    attempts: u32,
}

impl Retry {
    /// As if an attempt had just been made.
    pub fn after(host: &dyn Host, wait: Duration) -> Retry {
        Retry { at: host.clock().now + wait, attempts: 1, ..Retry::default() }
    }

    /// Whether to make an attempt now. If so, it is counted.
    pub fn fire(&mut self, host: &dyn Host, first: Duration, longest: Duration) -> bool {
        let now = host.clock().now;
        self.excused_until =
            if self.at == Time::default() { self.at } else { host.allowing_for_link(self.at) };
        let is_due = now >= self.at() && host.relay().is_some();
        if is_due {
            self.attempts = self.attempts.saturating_add(1);
            self.at = now + self.wait(first, longest);
        }
        is_due
    }

    /// Whether to try another relay now, in case this one is the cause. That is after the `first` attempt, and then
    /// after 2 more, 4 more and so on. Attempts are far apart by then, so each relay gets about twice the last one's time.
    pub fn calls_for_another_relay(&self, first: u32) -> bool {
        self.attempts.checked_sub(first).is_some_and(|more| more.saturating_add(2).is_power_of_two())
    }

    /// The latest attempt got an answer that did not help. Unlike silence, that rules out a large answer
    /// still on its way, so the next attempt can follow a quicker schedule.
    pub fn answered(&mut self, host: &dyn Host) {
        self.at = self.at.min(host.clock().now + self.wait(AFTER_EMPTY_ANSWER, FIRST_RETRY));
        self.excused_until = self.at;
    }

    /// The relay will answer unasked. That is believed only once.
    pub fn rest_until(&mut self, until: Time) {
        self.rests_until.get_or_insert(until);
    }

    /// That answer has come, and what follows from it gets the usual time.
    pub fn end_rest(&mut self, host: &dyn Host) {
        self.rests_until = self.rests_until.map(|until| until.min(host.clock().now + FIRST_RETRY));
    }

    /// Makes the next attempt due now.
    pub fn hasten(&mut self) {
        *self = Retry { attempts: self.attempts, ..Retry::default() };
    }

    /// Makes the latest attempt again, without lengthening the wait after it.
    pub fn repeat(&mut self) {
        *self = Retry { attempts: self.attempts.saturating_sub(1), ..Retry::default() };
    }

    /// Takes back the latest attempt, which is to be made at that time.
    pub fn put_off(&mut self, at: Time) {
        self.repeat();
        self.at = at;
    }

    pub fn at(&self) -> Time {
        self.at.max(self.excused_until).max(self.rests_until.unwrap_or_default())
    }

    pub fn attempts(&self) -> u32 {
        self.attempts
    }

    fn wait(&self, first: Duration, longest: Duration) -> Duration {
        longest.min(first * (1 << self.attempts.saturating_sub(1).min(16)))
    }
}
