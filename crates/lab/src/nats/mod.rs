//! A workload played against NATS JetStream, as a yardstick.
//!
//! NATS is spared signatures, access checks, membership changes, delay on links and TLS between its servers.
//! Its readers use plain subscriptions.

mod closed_loop;
mod connection;
mod open_loop;
mod protocol;
mod servers;

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use serde_json::Value;

use self::protocol::Delivery;
use self::servers::Servers;
use crate::workload::Workload;

/// The same keys as in the report.
#[derive(Debug, Serialize)]
pub struct Figures {
    pub edits_per_s: f64,
    pub deliveries_per_s: f64,
    pub relay_cpu_us_per_edit: f64,
    pub relay_rss_mib: u64,
    /// Publications that JetStream answered with an error.
    pub refused: u64,
    /// Only where edits are made at a rate. With no delay on links, all of a wait is excess.
    pub seen_excess_ms: Option<Value>,
    pub saved_excess_ms: Option<Value>,
}

#[derive(Default)]
struct Counters {
    saved: AtomicU64,
    refused: AtomicU64,
    delivered: AtomicU64,
    is_over: AtomicBool,
}

pub fn play(program: &Path, workload: &Workload, seed: u64, cpus: Option<&str>) -> Result<Figures> {
    let servers = Servers::start(program, cpus)?;
    match workload.teams.first().and_then(|class| class.window) {
        Some(window) => closed_loop::play(&servers, workload, seed, window),
        None => open_loop::play(&servers, workload, seed),
    }
}

impl Counters {
    fn count_outcome(&self, answer: &Delivery) {
        (if answer.is_success() { &self.saved } else { &self.refused }).fetch_add(1, Relaxed);
    }
}

/// Lasts as long as the workload's phases.
fn measure(workload: &Workload, servers: &Servers, counters: &Counters) -> Result<Figures> {
    let read = || {
        let cpu_us = servers.total(|usage| usage.cpu.total_us())?;
        anyhow::Ok([counters.saved.load(Relaxed), counters.delivered.load(Relaxed), cpu_us])
    };
    let (mut totals, mut seconds) = ([0.0; 3], 0.0);
    for phase in &workload.phases {
        let before = read()?;
        thread::sleep(Duration::from_secs_f64(phase.seconds));
        let after = read()?;
        if phase.measured {
            (0..3).for_each(|figure| totals[figure] += (after[figure] - before[figure]) as f64);
            seconds += phase.seconds;
        }
    }
    let [saved, delivered, cpu_us] = totals;
    eprintln!("NATS saved {:.0} edits/s, at {:.1} µs of CPU each", saved / seconds, cpu_us / saved);
    Ok(Figures {
        edits_per_s: (saved / seconds).round(),
        deliveries_per_s: (delivered / seconds).round(),
        relay_cpu_us_per_edit: cpu_us / saved,
        relay_rss_mib: servers.total(|usage| usage.rss_kib)? / 1024,
        refused: counters.refused.load(Relaxed),
        seen_excess_ms: None,
        saved_excess_ms: None,
    })
}
