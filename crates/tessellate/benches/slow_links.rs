//! How long bulk takes on a narrow line with a round trip of 40 ms, against five local relays.
//!
//! `cargo bench -p tessellate --bench slow_links -- [fast]`
//!
//! The targets are 1.3 times what the bytes need, and half a second more for a keystroke. With `fast`, it shows what
//! the same means cost a large attachment on loopback.

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../tests/end_to_end/harness/mod.rs"]
mod harness;

use std::sync::Arc;
use std::time::Instant;

use harness::line::time_for;
use harness::transfers::Transfer;
use harness::{Relays, noise, team};

const FAST_BYTES: usize = 30_000_000;
const FAST_TURNS: usize = 7;

#[tokio::main]
async fn main() {
    match std::env::args().any(|argument| argument == "fast") {
        true => measure_fast_link().await,
        false => measure_narrow_lines().await,
    }
}

async fn measure_fast_link() {
    // Otherwise the allowance would set the pace.
    let relays = Relays::start_with(1, |node| node.limits.device_bytes_per_s = u32::MAX);
    let [(_ann, anns), (_bob, bobs)] = team([relays.options(0), relays.options(1)]).await;
    let (content, mut times) = (noise(FAST_BYTES), [Vec::new(), Vec::new()]);
    for _ in 0..FAST_TURNS {
        let began = Instant::now();
        let (blob, saved) = anns.add_attachment(&content).unwrap();
        saved.await.unwrap();
        times[0].push(began.elapsed().as_millis());
        // Until every relay has it.
        tokio::time::sleep(std::time::Duration::from_secs(4)).await;
        let began = Instant::now();
        let fetched = bobs.attachment(blob).await.unwrap();
        times[1].push(began.elapsed().as_millis());
        assert!(fetched == content);
    }
    for (way, mut times) in ["up", "down"].into_iter().zip(times) {
        times.sort();
        println!(
            "{} MB {way}: {} ms, the median of {times:?}",
            FAST_BYTES / 1_000_000,
            times[FAST_TURNS / 2]
        );
    }
}

async fn measure_narrow_lines() {
    let (relays, mut runs) = (Arc::new(Relays::start()), Vec::new());
    for is_sdk in [true, false] {
        for transfer in Transfer::ALL {
            let sizes: &[(usize, u64)] = match transfer {
                Transfer::BoardDown | Transfer::AttachmentDown => &[(300_000, 256)],
                // An argument of a command has at most 128 KiB.
                Transfer::LargeEditUp if !is_sdk => &[(130_000, 500), (130_000, 64)],
                _ => &[(1_000_000, 500), (200_000, 64)],
            };
            for &(bytes, kbit_s) in sizes {
                let relays = relays.clone();
                let run = tokio::spawn(async move {
                    match is_sdk {
                        true => transfer.through_sdk(&relays, bytes, kbit_s).await,
                        false => transfer.through_command_line(&relays, bytes, kbit_s).await,
                    }
                });
                runs.push((is_sdk, transfer, bytes, kbit_s, run));
            }
        }
    }
    println!(
        "| Client | Transfer | KB | kbit/s | Time, of what the bytes need | Bytes, of the same | Dials | Keystrokes saved | The slowest waits more, ms |"
    );
    println!("|---|---{}|", "|---:".repeat(7));
    for (is_sdk, transfer, bytes, kbit_s, run) in runs {
        let figures = run.await.unwrap();
        let time = figures.took.map(|took| format!("{:.2}", took.div_duration_f64(time_for(bytes, kbit_s))));
        let slowest =
            figures.keystrokes.iter().max().map(|took| took.saturating_sub(figures.usual_keystroke));
        println!(
            "| {} | {transfer:?} | {} | {kbit_s} | {} | {:.2} | {} | {} | {} |",
            if is_sdk { "SDK" } else { "Command" },
            bytes / 1000,
            time.unwrap_or("never".into()),
            transfer.bytes_of(figures.traffic) as f64 / bytes as f64,
            figures.traffic.dials,
            figures.keystrokes.len(),
            slowest.map_or(String::new(), |added| added.as_millis().to_string()),
        );
    }
}
