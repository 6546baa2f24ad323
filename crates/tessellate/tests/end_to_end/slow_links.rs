//! Lossless links that carry little. Nothing is sent twice, no relay is left, and keystrokes go ahead of bulk.

use futures_util::future::join_all;

use crate::harness::Relays;
use crate::harness::transfers::{Figures, Transfer};

/// Each with a rate in kbit/s, and about ten seconds' worth of bytes or more.
fn cases() -> impl Iterator<Item = (Transfer, usize, u64)> {
    Transfer::ALL.into_iter().flat_map(|transfer| match transfer {
        Transfer::BoardDown | Transfer::AttachmentDown => vec![(transfer, 300_000, 256)],
        _ => vec![(transfer, 120_000, 500), (transfer, 120_000, 64)],
    })
}

#[track_caller]
fn check((transfer, bytes, kbit_s): (Transfer, usize, u64), figures: &Figures, dials: usize) {
    let case = format!("{transfer:?} at {kbit_s} kbit/s: {:?}", figures.traffic);
    assert!(figures.took.is_some(), "{case} never ended");
    assert!((bytes..bytes * 13 / 10).contains(&transfer.bytes_of(figures.traffic)), "{case}");
    assert_eq!(figures.traffic.dials, dials, "{case}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sdk_moves_bulk_once_and_saves_keystrokes_beside_it() {
    let relays = Relays::start();
    let runs = cases().map(|(transfer, bytes, kbit_s)| transfer.through_sdk(&relays, bytes, kbit_s));
    for (case @ (_, _, kbit_s), figures) in cases().zip(join_all(runs).await) {
        check(case, &figures, 0);
        // Behind the bulk, none would have been saved before it ended.
        assert!(kbit_s == 500 || figures.keystrokes.len() >= 3, "{case:?}: {:?}", figures.keystrokes);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_moves_bulk_once_on_one_connection() {
    let relays = std::sync::Arc::new(Relays::start());
    let runs = cases().map(|(transfer, bytes, kbit_s)| {
        let relays = relays.clone();
        tokio::spawn(async move { transfer.through_command_line(&relays, bytes, kbit_s).await })
    });
    for (case, figures) in cases().zip(join_all(runs).await) {
        check(case, &figures.unwrap(), 1);
    }
}
