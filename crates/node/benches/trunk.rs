//! Measures how much later than the link allows live frames arrive, and what they cost.
//!
//! `cargo bench -p tessellate-node --bench trunk -- --loss-percent 1`

#[path = "../tests/wan/mod.rs"]
mod wan;

use std::collections::HashSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use hdrhistogram::Histogram;
use rustix::time::{ClockId, clock_gettime};
use tessellate_node::trunk::Arrival;
use tessellate_wire::NodeId;
use tessellate_wire::peer::Lane;
use wan::{Conditions, End, Wan};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WARM_UP: Duration = Duration::from_secs(5);
const DRAIN: Duration = Duration::from_secs(2);
const SESSIONS: Duration = Duration::from_secs(4);
const SESSION_FRAME_BYTES: usize = 16 << 10;
const TURN: Duration = Duration::from_millis(1);
const BULK_FRAME_BYTES: usize = 256 << 10;

/// Both ends send the same load.
#[derive(Parser)]
struct Load {
    #[arg(long, default_value_t = 150)]
    round_trip_ms: u64,
    #[arg(long, default_value_t = 0)]
    jitter_ms: u64,
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    #[arg(long, default_value_t = 1)]
    burst: u32,
    #[arg(long, default_value_t = f64::INFINITY)]
    cap_mbit_s: f64,
    #[arg(long, default_value_t = 1_452)]
    packet_bytes: u16,
    #[arg(long, default_value_t = 500)]
    frames_per_s: u32,
    #[arg(long, default_value_t = 4_000)]
    frame_bytes: usize,
    /// Repair traffic offered beside the live frames.
    #[arg(long, default_value_t = 0.0)]
    bulk_mbit_s: f64,
    /// Devices' traffic offered beside them, for the first four seconds that are measured.
    #[arg(long, default_value_t = 0.0)]
    sessions_mbit_s: f64,
    #[arg(long, default_value_t = 20)]
    seconds: u32,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() {
    let load = Load::parse();
    tracing_subscriber::fmt().with_env_filter(tracing_subscriber::EnvFilter::from_default_env()).init();
    let wan = Wan::new(Conditions {
        jitter: Duration::from_millis(load.jitter_ms),
        loss: load.loss_percent / 100.0,
        burst: load.burst,
        bytes_per_s: load.cap_mbit_s * 1e6 / 8.0,
        packet_bytes: load.packet_bytes.into(),
        ..Conditions::clean(Duration::from_millis(load.round_trip_ms))
    });
    let [near, far] = [0, 1].map(|node| {
        End::new(tessellate_node::trunk::TrunkConfig {
            max_packet_bytes: load.packet_bytes,
            ..wan.config(node)
        })
    });
    let (start, ids, one_way) = (Instant::now(), [near.id, far.id], wan.conditions.lock().unwrap().one_way);
    std::thread::scope(|scope| {
        scope.spawn(|| play(&load, far, ids[0], start, one_way));
        println!("{}", play(&load, near, ids[1], start, one_way));
    });
}

fn play(load: &Load, mut end: End, peer: NodeId, start: Instant, one_way: Duration) -> String {
    let length = WARM_UP + Duration::from_secs(load.seconds.into());
    let due = |number: u32| Duration::from_secs(number.into()) / load.frames_per_s;
    let bulk = Bytes::from(vec![0; BULK_FRAME_BYTES]);
    let (mut sent, mut bulk_sent, mut bulk_received, mut sessions_sent) = (0, 0, 0, 0);
    let (mut excess_us, mut seen) = (Histogram::<u64>::new(3).unwrap(), HashSet::new());
    while start.elapsed() < length + DRAIN {
        let now = Instant::now();
        let elapsed = (now - start).min(length);
        while due(sent) < elapsed {
            let mut frame = vec![0; load.frame_bytes];
            frame[..4].copy_from_slice(&sent.to_le_bytes());
            end.trunks.send(now, peer, Lane::Live, frame.into());
            sent += 1;
        }
        while (bulk_sent as f64) < elapsed.as_secs_f64() * load.bulk_mbit_s * 1e6 / 8.0 {
            end.trunks.send(now, peer, Lane::Bulk, bulk.clone());
            bulk_sent += bulk.len();
        }
        let sessions_s = elapsed.saturating_sub(WARM_UP).min(SESSIONS).as_secs_f64();
        while (sessions_sent as f64) < sessions_s * load.sessions_mbit_s * 1e6 / 8.0 {
            end.trunks.send(now, peer, Lane::Sessions, bulk.slice(..SESSION_FRAME_BYTES));
            sessions_sent += SESSION_FRAME_BYTES;
        }
        let longest = if elapsed < length { due(sent).saturating_sub(start.elapsed()) } else { TURN };
        end.turn(longest, |arrival| match arrival {
            Arrival::Frame(_, Lane::Live, frame) => {
                let number = u32::from_le_bytes(*frame.first_chunk().unwrap());
                if due(number) >= WARM_UP && seen.insert(number) {
                    excess_us
                        .record(start.elapsed().saturating_sub(due(number) + one_way).as_micros() as u64)
                        .unwrap();
                }
            }
            Arrival::Frame(_, _, frame) if (WARM_UP..length).contains(&start.elapsed()) => {
                bulk_received += frame.len()
            }
            _ => {}
        });
        end.trunks.flush(Instant::now());
        std::thread::sleep(TURN.saturating_sub(now.elapsed()));
    }
    // A frame that never came counts as the slowest.
    let missing = u64::from(load.seconds * load.frames_per_s) - excess_us.len();
    excess_us.record_n(length.as_micros() as u64, missing).unwrap();
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|share| excess_us.value_at_quantile(share) as f64 / 1e3);
    let cpu = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let trunk = end.trunks.report().pop().expect("the trunk is up");
    format!(
        "excess ms p50 {p50:.1} p99 {p99:.1} p999 {p999:.1} | missing {missing} resent {} | cpu {:.1}% | \
         wire/live {:.2} | bulk {:.1} Mbit/s | window {} KB",
        trunk.resent_parcels,
        100.0 * cpu.as_secs_f64() / length.as_secs_f64(),
        trunk.sent_bytes as f64 / (sent as usize * load.frame_bytes) as f64,
        bulk_received as f64 * 8e-6 / f64::from(load.seconds),
        trunk.window_bytes / 1_000,
    )
}
