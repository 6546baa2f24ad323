//! Token buckets.

use std::time::Duration;

use crate::{Refusal, Time};

/// What a bucket holds that only evens out a rate.
pub const BURST: Duration = Duration::from_millis(20);

/// Starts full. Holds only the time at which it will be full again, so an idle one needs no upkeep.
#[derive(Debug, Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct Budget {
    full_at_ns: u64,
}

impl Budget {
    /// How long until something may be spent, if the bucket holds `burst` worth of spending.
    pub fn wait(&self, now: Time, burst: Duration) -> Duration {
        Duration::from_nanos(self.full_at_ns.saturating_sub(now.0 * 1000)).saturating_sub(burst)
    }

    /// May overdraw, which delays the next spending.
    pub fn spend(&mut self, now: Time, amount: u64, per_s: u64) {
        self.spend_time(now, amount.saturating_mul(1_000_000_000) / per_s.max(1));
    }

    /// Spends what the bucket gains in this time.
    pub fn spend_time(&mut self, now: Time, cost_ns: u64) {
        self.full_at_ns = self.full_at_ns.max(now.0 * 1000).saturating_add(cost_ns);
    }

    pub fn try_spend(&mut self, now: Time, amount: u64, per_s: u64, burst: Duration) -> Result<(), Refusal> {
        let wait = self.wait(now, burst);
        if !wait.is_zero() {
            return Err(Refusal::TooFast { retry_ms: (wait + burst / 20).as_millis() as u32 });
        }
        self.spend(now, amount, per_s);
        Ok(())
    }
}
