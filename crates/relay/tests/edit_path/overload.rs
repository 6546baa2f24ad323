//! Being behind must not make more work.

use std::collections::BTreeSet;

use tessellate_relay::Boot;
use tessellate_wire::device::{ToDevice, ToRelay};
use tessellate_wire::encode;

use crate::rig::{Rig, keys, node};
use crate::{rig, watch};

#[test]
fn a_reader_that_keeps_up_outlasts_one_long_turn() {
    let mut rig = rig([1; 5]);
    let (writer, reader) = (rig.connect(node(0, 0), 1), watch(&mut rig, 0, 1));
    let mut written = BTreeSet::new();
    // Each turn of 500 kB is read at once. The last has 3 MB.
    for records in [10, 10, 10, 10, 10, 10, 60] {
        written.extend((0..records).map(|_| rig.submit(writer, keys(1), 50_000, false)));
        rig.run_ms(10);
    }
    assert!(!rig.clients[reader].got.contains(&ToDevice::Changed { topic: keys(1) }));
    assert_eq!(rig.delivered(reader), written);
}

#[test]
fn a_peer_that_is_seconds_behind_is_sent_each_batch_once() {
    let mut rig = rig([1; 5]);
    let (writer, slow) = (rig.connect(node(0, 0), 1), node(1, 0));
    let mut written = BTreeSet::new();
    for step in 0..200 {
        rig.queue = Some((slow, 10_000 * step));
        written.insert(rig.submit(writer, keys(1), 50, false));
        rig.run_ms(10);
    }
    rig.run_ms(3_000);
    assert_eq!(rig.stored(1, keys(1)), written);
    assert_eq!(rig.queued_records, written.len());
}

#[test]
fn batches_that_a_pull_has_overtaken_are_signed_for_all_the_same() {
    let mut rig = rig([1; 5]);
    let (origin, slow) = (node(0, 0), node(1, 0));
    let writers: Vec<_> = (0..50).map(|user| rig.connect(origin, user)).collect();
    rig.cut = (2..5).map(|relay| (origin, node(relay, 0))).collect();
    // The last batch overtakes the rest, and has them pulled.
    for step in 0..120 {
        rig.queue = Some((slow, 2_500_000 - 10_000 * step)).filter(|_| step < 119);
        (0..).zip(&writers).for_each(|(user, writer)| _ = rig.submit(*writer, keys(user), 50, false));
        rig.run_ms(10);
    }
    rig.run_ms(2_000);
    assert_eq!(rig.stored(1, keys(0)).len(), 120);
    let signed_for: usize = writers.iter().map(|writer| rig.saved(*writer, 2).len()).sum();
    assert_eq!(signed_for, 6_000);
}

#[test]
fn devices_hear_that_a_relay_is_back_only_once_it_would_take_them() {
    let mut rig = rig([1; 5]);
    let (home, refuge) = (node(0, 0), node(1, 0));
    let (refugee, mut named_while_busy) = (rig.connect(refuge, 1), false);
    let store = rig.kill(home);
    let missed: BTreeSet<_> = (0..20).map(|_| rig.submit(refugee, keys(1), 50, false)).collect();
    rig.run_ms(6_000);
    rig.start(home, store, Boot::Current);
    let visitor = rig.connect(home, 2);
    let ping = |rig: &mut Rig, client: usize| {
        rig.send_frame(client, &encode(&ToRelay::Ping));
        rig.run_ms(10);
        let pongs = rig.clients[client].got.iter().rev().find_map(|message| match message {
            ToDevice::Pong(pong) => {
                Some((pong.reachable.contains(home.relay), pong.busy.contains(home.relay)))
            }
            _ => None,
        });
        pongs.unwrap()
    };
    for _ in 0..200 {
        let ((is_named, _), (_, is_busy)) = (ping(&mut rig, refugee), ping(&mut rig, visitor));
        named_while_busy |= is_named && is_busy;
        assert!(is_busy || rig.stored(0, keys(1)) == missed, "it is ready without what it missed");
    }
    assert!(!named_while_busy);
    assert!(ping(&mut rig, refugee).0);
}
