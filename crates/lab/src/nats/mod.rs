//! A closed-loop workload played against NATS JetStream, as a yardstick.
//!
//! Five servers hold five streams, each with five replicas and a sync before every acknowledgement.
//! NATS is spared TLS, signatures and access checks, and its readers use plain subscriptions.

mod connection;

use std::path::Path;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::Serialize;
use serde_json::json;
use tempfile::TempDir;
use tessellate_node::cluster::free_places;
use tessellate_wire::ids::RELAYS;

use self::connection::Connection;
use crate::plan::{self, Share, Weights};
use crate::process::{self, Process};
use crate::workload::Workload;

const STREAMS: usize = 5;
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// The same keys as in the report.
#[derive(Debug, Serialize)]
pub struct Figures {
    pub edits_per_s: f64,
    pub deliveries_per_s: f64,
    pub relay_cpu_us_per_edit: f64,
    pub relay_rss_mib: u64,
    /// Publications that JetStream answered with an error.
    pub refused: u64,
}

#[derive(Default)]
struct Counters {
    saved: AtomicU64,
    refused: AtomicU64,
    delivered: AtomicU64,
    is_over: AtomicBool,
}

/// Plays the workload's first team.
pub fn play(server: &Path, workload: &Workload, seed: u64, cpus: Option<&str>) -> Result<Figures> {
    let team = plan::teams(workload, seed, Share { index: 0, count: 1 }).into_iter().next();
    let team = team.context("the workload has no team")?;
    let class = &workload.teams[team.class];
    let window = class.window.context("only a workload with a `window` can be played against NATS")?;
    let (weights, payload) = (Weights::new(&team.groups), vec![0; class.mix.paste_bytes]);
    let subjects: Vec<_> =
        (0..team.groups.len()).map(|group| format!("edits.{}.{group}", group % STREAMS)).collect();

    let dir = TempDir::with_prefix("tessellate-lab-")?;
    let ports: Vec<u16> = free_places(RELAYS)?.iter().map(|place| place.port).collect();
    let servers = ports.iter().map(|port| start_server(server, *port, &ports, dir.path(), cpus));
    let servers = servers.collect::<Result<Vec<_>>>()?;
    (0..STREAMS).try_for_each(|stream| create_stream(ports[0], stream))?;

    let counters = Counters::default();
    let play_device = |device: usize| {
        let port = ports[team.regions[device].index()];
        if device >= team.writers {
            let mut connection = Connection::open(port, "edits.>".into())?;
            while !counters.is_over.load(Relaxed) {
                connection.receive()?;
                counters.delivered.fetch_add(1, Relaxed);
            }
            return Ok(());
        }
        let mut connection = Connection::open(port, format!("saved.{device}"))?;
        let mut rng = SmallRng::seed_from_u64(plan::derive_seed(team.seed, "edits", device));
        for sent in (1..).take_while(|_| !counters.is_over.load(Relaxed)) {
            connection.publish(&subjects[weights.pick(&mut rng)], &payload)?;
            if sent >= window {
                let outcomes =
                    if connection.receive_outcome()? { &counters.saved } else { &counters.refused };
                outcomes.fetch_add(1, Relaxed);
            }
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let (play_device, counters) = (&play_device, &counters);
        let devices = (0..team.regions.len()).map(|device| {
            // Once the writers stop, a reader's wait times out.
            scope.spawn(move || play_device(device).err().filter(|_| !counters.is_over.load(Relaxed)))
        });
        let devices: Vec<_> = devices.collect();
        let figures = measure(workload, &servers, counters);
        counters.is_over.store(true, Relaxed);
        match devices.into_iter().find_map(|device| device.join().expect("a client does not panic")) {
            Some(error) => bail!("a NATS client failed: {error:#}"),
            None => figures,
        }
    })
}

fn measure(workload: &Workload, servers: &[Process], counters: &Counters) -> Result<Figures> {
    let read = || {
        let cpu_us = servers.iter().map(|server| Ok(server.usage()?.cpu_us)).sum::<Result<u64>>()?;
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
        relay_rss_mib: servers
            .iter()
            .map(|server| Ok(server.usage()?.rss_kib / 1024))
            .sum::<Result<u64>>()?,
        refused: counters.refused.load(Relaxed),
    })
}

fn start_server(program: &Path, port: u16, ports: &[u16], dir: &Path, cpus: Option<&str>) -> Result<Process> {
    let routes: Vec<_> = ports.iter().map(|port| format!("nats://127.0.0.1:{}", port + 1)).collect();
    let config = json!({
        "server_name": format!("server-{port}"),
        "listen": format!("127.0.0.1:{port}"),
        "jetstream": { "store_dir": dir.join(port.to_string()), "sync_interval": "always" },
        "cluster": { "name": "lab", "listen": format!("127.0.0.1:{}", port + 1), "routes": routes },
    });
    let path = dir.join(format!("{port}.conf"));
    std::fs::write(&path, serde_json::to_string_pretty(&config)?)?;
    Process::spawn(process::pinned(program, cpus).arg("--config").arg(path).stderr(Stdio::null()))
}

/// Tries until the servers have elected a leader.
fn create_stream(port: u16, stream: usize) -> Result<()> {
    let name = format!("edits{stream}");
    let config = json!({ "name": name, "subjects": [format!("edits.{stream}.*")], "num_replicas": RELAYS });
    let create = || {
        let mut connection = Connection::open(port, "created".into())?;
        connection.publish(&format!("$JS.API.STREAM.CREATE.{name}"), config.to_string().as_bytes())?;
        connection.receive_outcome()
    };
    let began = Instant::now();
    while !create().unwrap_or(false) {
        ensure!(
            began.elapsed() < START_TIMEOUT,
            "JetStream did not start; `sync_interval` needs version 2.10"
        );
        thread::sleep(Duration::from_millis(500));
    }
    Ok(())
}
