//! Live records of a topic that is both busy and crowded go out together, as one run for each log.
//!
//! Each delivery costs a socket write for every listener. Gathered here, a big board's records are encoded
//! once, and a listener takes a few long runs instead of thousands of short ones.

use std::time::Duration;

use tessellate_wire::budget::Budget;
use tessellate_wire::codec::encode_into;
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::{Time, Topic};

use crate::owner::timers::DELIVERY_BURST;

/// One topic's share of a relay's socket writes: about a fifth of a core.
const WRITES_PER_S: u64 = 16_000;
/// However large the audience.
const LEAST_DELIVERIES_PER_S: u64 = 50;
const FULL_BYTES: usize = 128 << 10;
/// Room for a run's message without its records.
const RUN_FIELD_BYTES: usize = 128;

#[derive(Default)]
pub struct Pacing {
    writes: Budget,
    held: Vec<HeldRun>,
}

struct HeldRun {
    log: LogId,
    after: Head,
    end: u64,
    records: Vec<u8>,
}

impl Pacing {
    /// How long until the next delivery may leave.
    pub fn wait(&self, now: Time) -> Duration {
        self.writes.wait(now, DELIVERY_BURST)
    }

    pub fn spend(&mut self, now: Time, listeners: u64) {
        self.writes.spend(now, listeners.min(WRITES_PER_S / LEAST_DELIVERIES_PER_S), WRITES_PER_S);
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes() >= FULL_BYTES
    }

    pub fn hold(&mut self, run: &Run) {
        let end = run.after.position + run.records.iter().count() as u64;
        let earlier = self.held.iter_mut().rfind(|held| held.log == run.log);
        match earlier.filter(|held| held.end == run.after.position) {
            Some(held) => {
                held.end = end;
                held.records.extend_from_slice(&run.records.0);
            }
            None => self.held.push(HeldRun {
                log: run.log,
                after: run.after,
                end,
                records: run.records.0.to_vec(),
            }),
        }
    }

    /// What is held, as encoded messages.
    pub fn release(&mut self, topic: Topic) -> Vec<u8> {
        let mut messages = Vec::with_capacity(self.bytes());
        for HeldRun { log, after, records, .. } in std::mem::take(&mut self.held) {
            let run = Run { log, after, records: Records(records.into()) };
            encode_into(&ToDevice::Run { topic, run }, &mut messages);
        }
        messages
    }

    /// At least what the runs take encoded.
    fn bytes(&self) -> usize {
        self.held.iter().map(|run| run.records.len() + RUN_FIELD_BYTES).sum()
    }
}
