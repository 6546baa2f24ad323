//! The date on this device, which never rests on one clock.
//!
//! Its relay names the date in every pong and prompt. If the device's own clock agrees, that settles it at no cost.
//! If not, the device has every relay sign its date, and takes the median once three agree or no more will answer.

use std::collections::BTreeMap;

use rand::RngExt;
use tessellate_wire::device::ToRelay;
use tessellate_wire::time::{CLOCKS_AGREE_S, Dated, Median, SAME_DATE_S};
use tessellate_wire::{Clock, Federation, RelayId, RelaySigned, Rng, Shard, Time};

use crate::agenda::doubled;
use crate::{Link, Trouble};
use tessellate_device_base::timers::{FIRST_RETRY, LONGEST_RETRY, VERDICT_STANDS};

const POLLS_PER_RELAY: u32 = 4;

pub struct Calendar {
    /// As the driver last gave it.
    own: Clock,
    /// Its first reading since it last jumped.
    steady_since: Clock,
    state: State,
    /// Of the last group whose prompt named another date. Its owners judge the date of a commit, and where clocks
    /// differ within relays, other nodes have another median.
    shard: Option<Shard>,
}

enum State {
    Unknown,
    Polling(Poll),
    /// What to add to the device's own date.
    Known {
        correction_s: i64,
        stands_until: Time,
    },
}

#[derive(Default)]
struct Poll {
    nonce: u64,
    dates: BTreeMap<RelayId, Clock>,
    attempts: u32,
    /// `None` until this session has been asked.
    retry_at: Option<Time>,
}

impl Calendar {
    pub fn new(own: Clock) -> Calendar {
        Calendar { own, steady_since: own, state: State::Unknown, shard: None }
    }

    /// Returns whether the clock has jumped, so that the relay should be asked for the date again.
    pub fn set_own_clock(&mut self, own: Clock) -> bool {
        let has_jumped = own.has_jumped_since(self.steady_since);
        self.own = own;
        if has_jumped {
            *self = Calendar::new(own);
        }
        has_jumped
    }

    pub fn date(&self) -> Option<u64> {
        let State::Known { correction_s, .. } = self.state else { return None };
        Some(self.own.unix_s.saturating_add_signed(correction_s))
    }

    pub fn own_date(&self) -> u64 {
        self.own.unix_s
    }

    /// The date, or failing that the device's own.
    pub fn best_guess(&self) -> u64 {
        self.date().unwrap_or(self.own.unix_s)
    }

    /// The word of one relay, from its owner of `shard` or from the gateway.
    pub fn hear(&mut self, unix_s: u64, shard: Option<Shard>, now: Time) {
        let agrees = unix_s.abs_diff(self.best_guess()) <= SAME_DATE_S;
        self.shard = shard.filter(|_| !agrees).or(self.shard);
        match self.state {
            State::Unknown if agrees => self.settle(unix_s, now),
            State::Known { stands_until, .. } if agrees || now < stands_until => {}
            State::Unknown | State::Known { .. } => self.state = State::Polling(Poll::default()),
            State::Polling(_) => {}
        }
    }

    pub fn handle_answer(&mut self, federation: &Federation, dated: &RelaySigned<Dated>, now: Time) {
        if let State::Polling(poll) = &mut self.state
            && poll.attempts > 0
            && dated.statement.nonce == poll.nonce
            && dated.is_current(federation)
        {
            poll.dates.insert(dated.relay, Clock { now, unix_s: dated.statement.unix_s });
            self.count_answers(false, now);
        }
    }

    /// Answers to the last session will not come.
    pub fn handle_connected(&mut self) {
        if let State::Polling(poll) = &mut self.state {
            poll.retry_at = None;
        }
    }

    /// Polls the relays if that is due. Returns when to be called again.
    pub fn advance(&mut self, link: &mut Link, rng: &mut Rng, now: Time) -> Option<Time> {
        if let State::Polling(poll) = &self.state
            && let Some(retry_at) = poll.retry_at
            && (retry_at <= now || link.reachable().iter().all(|relay| poll.dates.contains_key(&relay)))
        {
            self.count_answers(true, now);
        }
        let State::Polling(poll) = &mut self.state else { return None };
        // Behind a queue the answers would come too late to count, and only lengthen it.
        link.relay().filter(|_| poll.attempts == 0 || !link.has_queue(now))?;
        if poll.retry_at <= Some(now) {
            // Each poll has a new nonce, so this is also about as long as a relay can hold back the answers that count.
            let retry_at = now + doubled(FIRST_RETRY, poll.attempts).min(LONGEST_RETRY);
            let (attempts, is_repeat) = (poll.attempts + 1, poll.retry_at.is_some());
            *poll = Poll { nonce: rng.random(), dates: BTreeMap::new(), attempts, retry_at: Some(retry_at) };
            // That shard's owners may be down.
            let shard = self.shard.filter(|_| !attempts.is_multiple_of(2));
            link.send_message(&ToRelay::AskDates { nonce: poll.nonce, shard });
            if is_repeat && attempts.is_multiple_of(POLLS_PER_RELAY) {
                link.report(Trouble::Stuck, now);
            }
        }
        poll.retry_at
    }

    fn count_answers(&mut self, are_all_in: bool, now: Time) {
        let State::Polling(poll) = &self.state else { return };
        let median = Median::of(poll.dates.values().map(|date| date.date_at(now)));
        if let Some(median) = median.filter(|median| median.is_final || are_all_in) {
            self.settle(median.unix_s, now + VERDICT_STANDS);
        }
    }

    fn settle(&mut self, unix_s: u64, stands_until: Time) {
        let correction_s = unix_s.wrapping_sub(self.own.unix_s) as i64;
        let correction_s = if correction_s.unsigned_abs() <= CLOCKS_AGREE_S { 0 } else { correction_s };
        self.state = State::Known { correction_s, stands_until };
    }
}
