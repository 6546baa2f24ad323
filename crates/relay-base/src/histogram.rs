//! How long something took, counted in the buckets that an operator's dashboard shows.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const BOUNDS_MS: [u64; 12] = [5, 10, 25, 50, 100, 150, 250, 500, 1_000, 2_500, 5_000, 30_000];

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Histogram {
    /// The last is for waits beyond every bound.
    counts: [u64; BOUNDS_MS.len() + 1],
    pub sum: Duration,
}

impl Histogram {
    pub fn record(&mut self, wait: Duration) {
        self.counts[BOUNDS_MS.partition_point(|bound| Duration::from_millis(*bound) < wait)] += 1;
        self.sum += wait;
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Each bound, and how many waits were no longer than it.
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        BOUNDS_MS.iter().zip(self.counts).scan(0, |total, (bound, count)| {
            *total += count;
            Some((Duration::from_millis(*bound), *total))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_counts_every_wait_up_to_its_bound() {
        let mut histogram = Histogram::default();
        [5, 6, 10, 60_000].into_iter().for_each(|ms| histogram.record(Duration::from_millis(ms)));
        let counts: Vec<u64> = histogram.buckets().map(|(_, count)| count).collect();
        assert_eq!((&counts[..3], counts.last(), histogram.count()), (&[1, 3, 3][..], Some(&3), 4));
    }
}
