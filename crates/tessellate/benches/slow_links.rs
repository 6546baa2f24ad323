//! How long bulk takes on a narrow line with a round trip of 40 ms, against five local relays.
//!
//! `cargo bench -p tessellate --bench slow_links`
//!
//! The targets are 1.3 times what the bytes need, and half a second more for a keystroke.

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../tests/end_to_end/harness/mod.rs"]
mod harness;

use std::sync::Arc;

use harness::Relays;
use harness::line::time_for;
use harness::transfers::Transfer;

#[tokio::main]
async fn main() {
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
