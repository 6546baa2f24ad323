//! How much a link loses, and how much parity that calls for.

use std::time::Duration;

use super::MAX_BLOCK_PARITY;
use crate::trunk::timers::{BLOCK_AGE, LONG_BLOCK_AGE};

/// The share of blocks that may need a round trip. A frame that waits holds up the later edits of its
/// groups too, so this is far below one in a hundred.
const RESIDUAL_LOSS: f64 = 2e-4;
/// One average reacts quickly to a link that turns bad. The other remembers a rare loss.
const MEMORY_PACKETS: [f64; 2] = [1_000.0, 20_000.0];
/// More losses at once than this are not independent, and count towards the burst instead of the rate.
const INDEPENDENT_PACKETS: u64 = 4;
/// A longer burst is an overflowing queue or an outage, which parity cannot mend.
const BURST_PACKETS: u64 = 16;
const BURST_MEMORY_PACKETS: f64 = 50_000.0;
const ASSUMED_AT_FIRST: f64 = 0.002;
const RARE_LOSS: f64 = 0.0018;

pub struct LossMeter {
    averages: [f64; 2],
    /// The most packets lost at once lately.
    burst: f64,
    sent: u64,
    lost: u64,
}

impl Default for LossMeter {
    fn default() -> LossMeter {
        LossMeter { averages: [ASSUMED_AT_FIRST; 2], burst: 0.0, sent: 0, lost: 0 }
    }
}

impl LossMeter {
    /// Takes the connection's totals of packets.
    pub fn update(&mut self, sent: u64, lost: u64) {
        let (newly_sent, newly_lost) = ((sent - self.sent) as f64, lost - self.lost);
        for (average, memory) in self.averages.iter_mut().zip(MEMORY_PACKETS) {
            *average =
                *average * (-newly_sent / memory).exp() + newly_lost.min(INDEPENDENT_PACKETS) as f64 / memory;
        }
        self.burst *= (-newly_sent / BURST_MEMORY_PACKETS).exp();
        if newly_lost <= BURST_PACKETS {
            self.burst = self.burst.max(newly_lost as f64);
        }
        self.skip(sent, lost);
    }

    /// Leaves out the packets up to these totals. Parity against congestion would only add to it.
    pub fn skip(&mut self, sent: u64, lost: u64) {
        (self.sent, self.lost) = (sent, lost);
    }

    /// How many parity shards a block of this many pieces should have.
    pub fn parities(&self, sources: usize) -> usize {
        parity_needed(sources, self.rate()).max(sources.min(self.burst.ceil() as usize))
    }

    pub fn block_age(&self) -> Duration {
        let is_rare = self.averages[1] < RARE_LOSS && self.averages[0] < 3.0 * RARE_LOSS;
        if is_rare { LONG_BLOCK_AGE } else { BLOCK_AGE }
    }

    fn rate(&self) -> f64 {
        self.averages[0].max(self.averages[1])
    }

    pub fn is_negligible(&self) -> bool {
        self.rate() < RESIDUAL_LOSS / 4.0
    }
}

/// The fewest parity shards that save all but [`RESIDUAL_LOSS`] of blocks from independent losses.
fn parity_needed(sources: usize, loss: f64) -> usize {
    // Heavier loss is congestion or an outage, and more packets would not help.
    let loss = loss.min(0.05);
    let is_enough = |parities: &usize| {
        let packets = sources + parities;
        let mut exactly = (1.0 - loss).powi(packets as i32);
        let mut survives = exactly;
        for lost in 1..=*parities {
            exactly *= (packets - lost + 1) as f64 / lost as f64 * loss / (1.0 - loss);
            survives += exactly;
        }
        1.0 - survives <= RESIDUAL_LOSS
    };
    (1..MAX_BLOCK_PARITY).find(is_enough).unwrap_or(MAX_BLOCK_PARITY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parity_follows_loss() {
        assert_eq!([0.0, 0.001, 0.01].map(|loss| parity_needed(8, loss)), [1, 1, 2]);
        assert_eq!([0.0, 0.001, 0.01].map(|loss| parity_needed(96, loss)), [1, 2, 6]);
    }

    #[test]
    fn parity_covers_a_burst_but_not_an_outage() {
        let mut meter = LossMeter::default();
        meter.update(10_000, 500);
        assert_eq!(meter.parities(8), 2);
        meter.update(20_000, 506);
        assert_eq!(meter.parities(8), 6);
    }

    #[test]
    fn the_meter_finds_the_rate_and_forgets_it() {
        let mut meter = LossMeter::default();
        (1..=1_000).for_each(|step| meter.update(100 * step, step));
        assert!((0.009..0.012).contains(&meter.rate()), "{}", meter.rate());
        meter.update(250_000, 1_000);
        assert!(meter.is_negligible());
    }
}
