//! How far behind this node's jobs are.
//!
//! A slow node must not blame committers, since each takeover would add to its work.

use std::time::Duration;

use tessellate_wire::Time;
use tessellate_wire::ids::RELAYS;

use tessellate_relay_base::timers::PAUSE;

use crate::places::Places;

/// With this many jobs unfinished, the node starts no new group and prompts no new committer.
const MAX_JOBS: usize = 128;

#[derive(Default)]
pub struct Load {
    pub places: Places,
    jobs: usize,
    /// A moving average of the time from starting a job to hearing its result.
    job_time: Duration,
    /// When each relay last sent a history. Those of other groups may be queued behind it.
    pub history_at: [Time; RELAYS],
}

impl Load {
    pub fn note_started(&mut self) {
        self.jobs += 1;
    }

    pub fn note_finished(&mut self, took: Duration) {
        self.jobs -= 1;
        self.job_time = (self.job_time * 7 + took.min(PAUSE)) / 8;
    }

    pub fn is_full(&self) -> bool {
        self.jobs >= MAX_JOBS
    }

    pub fn job_time(&self) -> Duration {
        self.job_time
    }
}
