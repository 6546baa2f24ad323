//! One direction of a device's TCP connection: when the bytes that are sent come out at the other end.
//!
//! Losses are mended as Linux does it. A segment that arrives after a lost one gives the loss away, and the sender
//! resends about a round trip later. With no such segment, it waits for its timer.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use rand::RngExt;
use rand::rngs::SmallRng;

const SEGMENT_BYTES: usize = 1400;
/// Of TCP and IP, on each segment.
const HEADER_BYTES: usize = 52;
/// The retransmission timer is this and a round trip.
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);
/// The timer before a round trip is known.
const FIRST_TIMEOUT: Duration = Duration::from_secs(1);
/// In round trips. A segment that is overtaken gets a quarter more than one, before it is taken for lost.
const REORDERING_WINDOW: f64 = 1.25;

/// What a lane does to each segment.
#[derive(Debug, Clone, Copy, Default)]
pub struct Path {
    pub delay: Duration,
    pub jitter: Duration,
    /// From 0 to below 1.
    pub loss: f64,
    pub mbit_s: Option<f64>,
}

pub struct Lane {
    path: Path,
    rng: SmallRng,
    chunks: VecDeque<Chunk>,
    bytes: usize,
    /// When the last byte so far has left.
    free_at: Option<Instant>,
    /// Of the last chunk that came out. No chunk overtakes another.
    last: Option<Due>,
    /// How many of the last chunks may hold a loss that only the timer would find.
    unexposed: usize,
}

/// When a chunk comes out.
#[derive(Debug, Clone, Copy)]
pub struct Due {
    pub at: Instant,
    pub without_jitter: Instant,
    /// How much of that is due to losses and to a narrow link.
    pub hindered: Duration,
}

struct Chunk {
    bytes: Bytes,
    pushed: Instant,
    sent: Instant,
    jitter: Duration,
    /// How often in a row its unluckiest segment is lost. Each loss takes as long to find as the first.
    losses: u32,
    found_after: Duration,
}

impl Path {
    /// From dialling until the first bytes may leave.
    pub fn handshake(&self, rng: &mut SmallRng) -> Duration {
        let losses = self.draw_losses(rng) + self.draw_losses(rng);
        2 * self.delay + self.jitter.mul_f64(rng.random()) + FIRST_TIMEOUT * losses
    }

    fn draw_losses(&self, rng: &mut SmallRng) -> u32 {
        std::iter::repeat_with(|| rng.random_bool(self.loss)).take_while(|is_lost| *is_lost).count() as u32
    }
}

impl Lane {
    pub fn new(path: Path, rng: SmallRng) -> Lane {
        Lane { path, rng, chunks: VecDeque::new(), bytes: 0, free_at: None, last: None, unexposed: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// No byte of it leaves before `now`. An empty chunk stands for the end of the stream.
    pub fn push(&mut self, now: Instant, bytes: &[u8]) {
        let segments = bytes.len().div_ceil(SEGMENT_BYTES).max(1);
        let bits = 8 * (bytes.len() + segments * HEADER_BYTES);
        let sending = self.path.mbit_s.map_or(0.0, |mbit_s| bits as f64 / 1e6 / mbit_s);
        let sent = self.free_at.map_or(now, |free_at| free_at.max(now)) + Duration::from_secs_f64(sending);
        self.free_at = Some(sent);

        let (mut losses, mut is_last_lost, mut has_arrival) = (0, false, false);
        for _ in 0..segments {
            let own = self.path.draw_losses(&mut self.rng);
            (losses, is_last_lost, has_arrival) = (losses.max(own), own > 0, has_arrival || own == 0);
        }
        let round_trip = 2 * self.path.delay;
        let soonest = round_trip.mul_f64(REORDERING_WINDOW);
        if has_arrival {
            for earlier in self.chunks.iter_mut().rev().take(std::mem::take(&mut self.unexposed)) {
                let exposed_after = soonest.max(sent - earlier.sent + round_trip);
                earlier.found_after = earlier.found_after.min(exposed_after);
            }
        }
        self.unexposed += usize::from(is_last_lost);
        let found_after = if is_last_lost { LEAST_TIMEOUT + round_trip } else { soonest };
        let jitter = self.path.jitter.mul_f64(self.rng.random());
        self.bytes += bytes.len();
        self.chunks.push_back(Chunk {
            bytes: Bytes::copy_from_slice(bytes),
            pushed: now,
            sent,
            jitter,
            losses,
            found_after,
        });
    }

    /// The next chunk. A later [`Lane::push`] may bring it forward.
    pub fn front(&self) -> Option<(Due, &[u8])> {
        let chunk = self.chunks.front()?;
        let without_jitter = chunk.sent + chunk.found_after * chunk.losses + self.path.delay;
        let at = without_jitter + chunk.jitter;
        let (at, without_jitter) = self
            .last
            .map_or((at, without_jitter), |last| (at.max(last.at), without_jitter.max(last.without_jitter)));
        let hindered = without_jitter - chunk.pushed - self.path.delay;
        Some((Due { at, without_jitter, hindered }, &chunk.bytes))
    }

    /// Takes so many bytes off the next chunk, and returns whether those were its last.
    pub fn consume(&mut self, bytes: usize) -> bool {
        self.last = self.front().map(|(due, _)| due);
        self.bytes -= bytes;
        self.chunks[0].bytes.advance(bytes);
        self.chunks.pop_front_if(|chunk| chunk.bytes.is_empty()).is_some()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const KEYSTROKE: [u8; 200] = [0; 200];

    fn lane(path: Path) -> Lane {
        Lane::new(path, SmallRng::seed_from_u64(1))
    }

    /// When each chunk comes out, with its size.
    fn drain(lane: &mut Lane) -> Vec<(Due, usize)> {
        let next = || {
            let (due, bytes) = lane.front().map(|(due, chunk)| (due, chunk.len()))?;
            lane.consume(bytes).then_some((due, bytes))
        };
        std::iter::from_fn(next).collect()
    }

    /// The ms above the link at p99.5 and p99.9, for keystrokes that are 120 to 330 ms apart, with 1% loss.
    fn typing(round_trip_ms: u64, has_chaser: bool) -> [u128; 2] {
        let delay = Duration::from_millis(round_trip_ms / 2);
        let (mut lane, mut rng) =
            (lane(Path { delay, loss: 0.01, ..Path::default() }), SmallRng::seed_from_u64(2));
        let gaps = std::iter::repeat_with(|| Duration::from_micros(rng.random_range(120_000..330_000)));
        let typed = gaps.take(100_000).scan(Instant::now(), |at, gap| Some(*at).inspect(|_| *at += gap));
        let typed: Vec<Instant> = typed.collect();
        for at in &typed {
            lane.push(*at, &KEYSTROKE);
            if has_chaser {
                lane.push(*at + Duration::from_millis(10), &[0; 24]);
            }
        }
        let keystrokes = drain(&mut lane).into_iter().filter(|(_, bytes)| *bytes == KEYSTROKE.len());
        let mut waits: Vec<Duration> =
            keystrokes.zip(typed).map(|((due, _), at)| due.at - at - delay).collect();
        waits.sort_unstable();
        [995, 999].map(|per_mille| waits[waits.len() * per_mille / 1000].as_millis())
    }

    /// The figures of real TCP are in `journal/what-the-lab-adds.md`.
    #[test]
    fn a_keystroke_waits_about_as_long_as_on_real_tcp() {
        assert_eq!((typing(50, false), typing(50, true)), ([250, 250], [62, 62]));
        assert_eq!((typing(20, false), typing(20, true)), ([220, 220], [30, 30]));
    }

    #[test]
    fn chunks_queue_behind_each_other_on_a_narrow_link() {
        let (mut lane, began) = (lane(Path { mbit_s: Some(0.008), ..Path::default() }), Instant::now());
        (0..3).for_each(|_| lane.push(began, &[0; 1000 - HEADER_BYTES]));
        let dues = drain(&mut lane);
        assert!(dues.iter().all(|(due, _)| due.hindered == due.at - began));
        let seconds = dues.into_iter().map(|(due, _)| (due.at - began).as_secs_f64().round());
        assert!(seconds.eq([1.0, 2.0, 3.0]));
    }

    #[test]
    fn a_chunk_that_waits_behind_anothers_jitter_counts_that_as_jitter() {
        let (delay, jitter) = (Duration::from_millis(5), Duration::from_millis(20));
        let (mut lane, began) = (lane(Path { delay, jitter, ..Path::default() }), Instant::now());
        (0..100).for_each(|_| lane.push(began, &KEYSTROKE));
        let dues = drain(&mut lane);
        assert!(dues.is_sorted_by_key(|(due, _)| due.at) && dues[99].0.at - began > jitter);
        assert!(dues.iter().all(|(due, _)| due.without_jitter == began + delay));
    }
}
