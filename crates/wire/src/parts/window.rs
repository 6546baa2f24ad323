//! How many bytes may be on their way: what the link holds, and a short queue that keeps it busy.
//!
//! Each acknowledgement gives a rate, as in BBR: that at which the parts of the last round trip arrived.
//! The queue is the one-way delay less the least one seen, as in LEDBAT. Measured by round trips, an upload and
//! a download would each take the other's queue for their own.

use std::collections::VecDeque;
use std::time::Duration;

use super::{LEAST_PART_BYTES, ONE_FLIGHT_BYTES, Took};
use crate::Time;

/// The wait that bulk may add to a small message.
const QUEUE: Duration = Duration::from_millis(100);
/// A fast link stays busy with a much shorter queue.
const QUEUE_BYTES: f64 = (512 << 10) as f64;
const MOST_PART_BYTES: usize = 64 << 10;
/// A device's first window. 64 kbit/s carries it in under half a second.
const FIRST_BYTES: usize = 3 * LEAST_PART_BYTES;
const MOST_BYTES: usize = 4 << 20;
/// In one round trip. A link that lets a first burst through seems far faster than it is.
const MOST_GROWTH: usize = 4;
/// After such a pause the link may be another.
const FORGET_AFTER: Duration = Duration::from_secs(3);
/// Bounds the memory for a receiver that acknowledges nothing.
const MAX_TIMED_PARTS: usize = 256;

pub(super) struct Window {
    bytes: usize,
    first_bytes: usize,
    /// The most that has lately been in flight. The window is larger while it grows.
    tried_bytes: usize,
    /// Counts of all bytes so far.
    pub sent: u64,
    pub taken: u64,
    /// When a part was last acknowledged.
    pub moved_at: Time,
    /// What that part waited on its way there.
    queue: Duration,
    /// How long the whole window should take to leave, and when all that was sent will have at that pace.
    spread_over: Duration,
    paced_until: Time,
    timed: VecDeque<Timed>,
    /// For the last round trip: where each part ended, and when it arrived by the receiver's clock.
    arrivals: VecDeque<(u64, Time)>,
    /// In µs. It includes the difference between the two clocks.
    least_delay: Option<i128>,
    /// What the last acknowledgement gave, in bytes a second.
    last_rate: Option<f64>,
}

struct Timed {
    end: u64,
    bytes: usize,
    sent_at: Time,
    /// Itself included.
    in_flight: usize,
}

impl Default for Window {
    fn default() -> Window {
        Window::starting_at(FIRST_BYTES)
    }
}

impl Window {
    pub fn starting_at(first_bytes: usize) -> Window {
        let (sent, taken, moved_at, queue, spread_over, paced_until, timed, arrivals, least_delay) =
            Default::default();
        Window {
            bytes: first_bytes,
            first_bytes,
            tried_bytes: 0,
            sent,
            taken,
            moved_at,
            queue,
            spread_over,
            paced_until,
            timed,
            arrivals,
            least_delay,
            last_rate: None,
        }
    }

    pub fn in_flight(&self) -> usize {
        (self.sent - self.taken) as usize
    }

    pub fn part_bytes(&self) -> usize {
        (self.bytes / 4).min(self.tried_bytes).clamp(LEAST_PART_BYTES, MOST_PART_BYTES)
    }

    /// When a part of this size may leave, unless it must wait for an acknowledgement. A whole window at once, after
    /// a pause or a bunch of acknowledgements, would all be queue.
    pub fn room_at(&self, bytes: usize) -> Option<Time> {
        // The pace may be that of one slow round trip, and only another acknowledgement would correct it.
        let paced_until = if self.in_flight() == 0 { Time(0) } else { self.paced_until };
        let paced = Time(paced_until.0.saturating_sub(QUEUE.as_micros() as u64));
        (self.in_flight() + bytes / 2 <= self.bytes).then_some(paced)
    }

    /// Whether so many bytes at once could keep a small message waiting. On a fast link they never do for long.
    pub fn would_block(&self, bytes: usize, now: Time) -> bool {
        self.is_stale(now) || (self.in_flight() + bytes > self.bytes && self.bytes < QUEUE_BYTES as usize)
    }

    pub fn is_backed_up(&self) -> bool {
        self.queue > 3 * QUEUE
    }

    pub fn is_stale(&self, now: Time) -> bool {
        self.in_flight() == 0 && now - self.moved_at >= FORGET_AFTER
    }

    pub fn forget_if_stale(&mut self, now: Time) {
        if self.is_stale(now) {
            (self.bytes, self.tried_bytes) = (self.first_bytes, 0);
            (self.least_delay, self.queue, self.spread_over) = Default::default();
        }
    }

    /// A few small messages may have grown the window on a first burst's luck. So unless the link has carried more than
    /// those, a new transfer begins with only what it has carried.
    pub fn begin_transfer(&mut self) {
        if self.in_flight() == 0 && self.tried_bytes < 2 * ONE_FLIGHT_BYTES {
            self.bytes = self.bytes.min(self.tried_bytes.max(self.first_bytes));
        }
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        self.bytes = self.bytes.min(bytes.max(FIRST_BYTES));
    }

    pub fn note_sent(&mut self, bytes: usize, now: Time) {
        self.sent += bytes as u64;
        let share = self.spread_over.mul_f64(bytes as f64 / self.bytes as f64);
        self.paced_until = (self.paced_until.max(now) + share).min(now + self.spread_over + QUEUE);
        if bytes > 0 && self.timed.len() < MAX_TIMED_PARTS {
            self.timed.push_back(Timed { end: self.sent, bytes, sent_at: now, in_flight: self.in_flight() });
        }
    }

    pub fn handle_took(&mut self, took: Took, now: Time) {
        self.taken = self.sent.min(self.taken + u64::from(took.bytes));
        let taken = self.taken;
        let is_bunch = self.timed.get(1).is_some_and(|second| second.end <= taken);
        let Some(part) = std::iter::from_fn(|| self.timed.pop_front_if(|part| part.end <= taken)).last()
        else {
            return;
        };
        let delay = i128::from(took.at.0) - i128::from(part.sent_at.0);
        // A small part that went alone waited behind no other. If it was slow, so is the path by now.
        let earlier = self.least_delay.filter(|_| part.in_flight > LEAST_PART_BYTES);
        // A short part crosses a narrow line sooner, and would make the full ones seem to have waited.
        let delay = earlier.filter(|_| part.bytes < LEAST_PART_BYTES).map_or(delay, |least| least.max(delay));
        let least = *self.least_delay.insert(earlier.map_or(delay, |least| least.min(delay)));
        let round_trip = (now - part.sent_at).max(Duration::from_micros(1));
        self.queue = Duration::from_micros((delay - least) as u64).min(round_trip);
        (self.moved_at, self.spread_over) = (now, round_trip - self.queue / 2);

        let bytes_per_s = self.rate(&part, round_trip, took.at);
        let on_the_link = bytes_per_s * (round_trip - self.queue).as_secs_f64();
        let queued = (bytes_per_s * QUEUE.as_secs_f64()).min(QUEUE_BYTES.max(on_the_link / 2.0));
        // Parts that arrive together and on time show no limit to the rate.
        let wanted =
            if is_bunch && self.queue < QUEUE / 16 { usize::MAX } else { (on_the_link + queued) as usize };
        let wanted = wanted.min(part.in_flight * MOST_GROWTH);
        // With a short queue, a low rate shows only that there was little to send. It takes two parts to show more.
        let (least, most) = if self.queue > QUEUE {
            (self.bytes / 2, self.bytes)
        } else {
            (self.bytes.max(2 * LEAST_PART_BYTES), MOST_BYTES)
        };
        self.bytes = wanted.clamp(least, most).max(LEAST_PART_BYTES);
        self.tried_bytes = self.tried_bytes.max(part.in_flight);
    }

    /// At which this part, and those that were in flight when it left, have arrived.
    fn rate(&mut self, part: &Timed, round_trip: Duration, arrived_at: Time) -> f64 {
        while self.arrivals.pop_front_if(|(end, _)| *end <= part.end - part.in_flight as u64).is_some() {}
        let spread = self.arrivals.front().filter(|(_, at)| *at < arrived_at);
        let train = spread.map(|(end, at)| (part.end - end) as f64 / (arrived_at - *at).as_secs_f64());
        // One part that was held up makes those behind it seem quick. A short one that shares a packet always is.
        let train = train.map(|rate| self.last_rate.replace(rate).map_or(rate, |last| last.min(rate)));
        self.arrivals.push_back((part.end, arrived_at));
        train.unwrap_or(0.0).max(part.in_flight as f64 / round_trip.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The largest window on a line of 8,000 bytes a second and 20 ms each way, once it has settled. Every tenth
    /// part is short, and may be held until the next arrives.
    fn largest_window(holds_parts: bool) -> usize {
        let (mut window, mut free_at, mut largest) = (Window::default(), Time(0), 0);
        let (mut on_the_way, mut count) = (VecDeque::<Took>::new(), 0);
        for now in (1..30_000).map(|ms| Time(ms * 1000)) {
            let one_way = Duration::from_millis(20);
            while let Some(took) = on_the_way.pop_front_if(|took| took.at + one_way <= now) {
                window.handle_took(took, now);
            }
            while window.room_at(window.part_bytes()).is_some_and(|at| at <= now) {
                let bytes = if count % 10 == 9 { count * 3 } else { window.part_bytes() };
                free_at = free_at.max(now) + Duration::from_micros(bytes as u64 * 125);
                if let Some(short) = on_the_way.back_mut().filter(|took| holds_parts && took.bytes < 1024) {
                    short.at = free_at + one_way;
                }
                on_the_way.push_back(Took { bytes: bytes as u32, at: free_at + one_way });
                window.note_sent(bytes, now);
                count += 1;
            }
            largest = if count > 10 { largest.max(window.bytes) } else { 0 };
        }
        largest
    }

    /// What arrives in the last 5 s of 10, on a path without a limit whose delay rises after its first parts.
    /// A slotted path takes all that waits, holds it for the delay, and then takes the next, as some radios do.
    fn bytes_after_a_rise(rise: Duration, early_parts: usize, is_slotted: bool) -> u64 {
        let (mut window, mut on_the_way) = (Window::starting_at(ONE_FLIGHT_BYTES), VecDeque::<Took>::new());
        let (mut count, mut slot, mut halfway) = (0, Time(0), 0);
        for now in (1..=100_000).map(|step| Time(step * 100)) {
            while let Some(mut took) = on_the_way.pop_front_if(|took| took.at < now) {
                while let Some(next) = on_the_way.pop_front_if(|next| next.at == took.at) {
                    took.bytes += next.bytes;
                }
                window.handle_took(took, now);
            }
            if window.room_at(window.part_bytes()).is_some_and(|at| at <= now) {
                let (bytes, delay) =
                    (window.part_bytes(), if count < early_parts { Duration::ZERO } else { rise });
                if slot < now {
                    slot = if is_slotted { now.max(slot + delay) } else { now };
                }
                on_the_way.push_back(Took { bytes: bytes as u32, at: slot + delay });
                window.note_sent(bytes, now);
                count += 1;
            }
            halfway = if now.0 <= 5_000_000 { window.taken } else { halfway };
        }
        window.taken - halfway
    }

    fn assert_no_crawl(is_slotted: bool) {
        for rise in [20, 60, 90, 99, 100, 101, 110, 150, 250].map(Duration::from_millis) {
            for early_parts in [1, 2, 5, 11] {
                let bytes = bytes_after_a_rise(rise, early_parts, is_slotted);
                assert!(bytes > 2 << 20, "it crawls: {bytes} bytes in 5 s at {rise:?}");
            }
        }
    }

    #[test]
    fn a_path_whose_delay_has_risen_is_not_taken_for_a_narrow_one() {
        assert_no_crawl(false);
    }

    /// See `journal/bugs/slotted-path-passes-for-narrow.md`.
    #[test]
    #[should_panic(expected = "it crawls")]
    fn a_path_with_long_slots_is_not_taken_for_a_narrow_one() {
        assert_no_crawl(true);
    }

    #[test]
    fn a_window_of_one_part_grows_again_on_a_far_link() {
        let (mut window, round_trip) = (Window::starting_at(LEAST_PART_BYTES), Time(350_000));
        window.note_sent(LEAST_PART_BYTES, Time(0));
        window.handle_took(Took { bytes: LEAST_PART_BYTES as u32, at: Time(240_000) }, round_trip);
        window.note_sent(LEAST_PART_BYTES, round_trip);
        assert!(window.room_at(LEAST_PART_BYTES).is_some());
    }

    #[test]
    fn one_slow_round_trip_does_not_leave_an_empty_line_idle() {
        let mut window = Window::default();
        let [late, soon_after] = [6_000_000, 6_200_000].map(Time);
        for (sent_at, taken_at) in [(Time(0), late), (late, soon_after)] {
            window.note_sent(LEAST_PART_BYTES, sent_at);
            window.handle_took(Took { bytes: LEAST_PART_BYTES as u32, at: taken_at }, taken_at);
        }
        assert!(window.room_at(LEAST_PART_BYTES).is_some_and(|at| at <= soon_after));
    }

    #[test]
    fn parts_that_arrive_together_do_not_pass_for_a_faster_link() {
        let (even, bunched) = (largest_window(false), largest_window(true));
        assert!(even < 2_500 && bunched < 2_500, "{even} and {bunched} bytes");
    }
}
