//! Being behind must not make more work.

use std::collections::BTreeSet;

use tessellate_relay::{Boot, Output};
use tessellate_wire::device::{ToDevice, ToRelay};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{Shards, codec, encode};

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

/// Submits 4 MB, and a note from another device. Returns how many records the relay has taken 100 ms later.
fn taken_of_a_flood(rig: &mut Rig, [importer, typist]: [usize; 2]) -> u64 {
    let taken = |rig: &Rig| rig.nodes.values().map(|node| node.status().records_taken).sum::<u64>();
    let before = taken(rig);
    (0..80).for_each(|_| _ = rig.submit(importer, keys(1), 50_000, false));
    let note = rig.submit(typist, keys(2), 50, false);
    rig.run_ms(100);
    let taken_soon = taken(rig) - before;
    rig.run_ms(50);
    assert!(rig.saved(typist, 2).contains(&note));
    taken_soon
}

#[test]
fn only_writers_in_bulk_wait_for_a_late_peer_and_only_until_it_is_behind() {
    // The writers' gateway is not their owner.
    let mut rig = rig([2, 1, 1, 1, 1]);
    let [owner, slow] =
        [0, 1].map(|relay| rig.charter.federation.owner(node(relay, 0).relay, keys(1).shard()));
    let writers = [1, 2].map(|user| rig.connect(node(0, 1 - owner.number), user));
    rig.run_ms(10);
    assert_eq!(taken_of_a_flood(&mut rig, writers), 81);
    rig.queue = Some((slow, 3_000_000));
    rig.submit(writers[0], keys(1), 50, false);
    rig.run_ms(200);
    assert!((4..10).contains(&taken_of_a_flood(&mut rig, writers)));
    rig.run_ms(1_000);
    assert_eq!(taken_of_a_flood(&mut rig, writers), 81);
    assert_eq!(rig.stored(0, keys(1)).len(), 241);
}

#[test]
fn a_relay_whose_own_batches_are_prompt_brakes_nobody() {
    let mut rig = rig([1; 5]);
    let (held, writers) = (rig.connect(node(0, 0), 3), [1, 2].map(|user| rig.connect(node(2, 0), user)));
    rig.cut = vec![(node(0, 0), node(1, 0))];
    rig.submit(held, keys(3), 50, false);
    rig.run_ms(200);
    assert_eq!(taken_of_a_flood(&mut rig, writers), 81);
}

#[test]
fn a_flood_of_live_frames_makes_no_turn_long_and_does_not_starve_repair() {
    let mut rig = rig([1; 5]);
    let owner = rig.nodes.get_mut(&node(0, 0)).unwrap();
    let ping =
        PeerMessage::Ping { sent_us: 7, shards: Shards::all(), map_version: 1, batches: Default::default() };
    (0..10_000).for_each(|_| owner.handle_peer_frame(node(1, 0), Lane::Live, &encode(&ping)));
    (0..1_000).for_each(|_| owner.handle_peer_frame(node(2, 0), Lane::Bulk, &encode(&ping)));
    let mut answers_in_a_turn = || {
        owner.end_turn();
        let mut answers = [0; 5];
        while let Some(output) = owner.poll_output() {
            let Output::Peer { to, frame, .. } = output else { continue };
            let is_answer =
                |message: &Result<_, _>| matches!(message, Ok(PeerMessage::Pong(pong)) if pong.sent_us == 7);
            answers[to.relay.index()] += codec::messages(&frame).filter(is_answer).count();
        }
        (answers[1], answers[2])
    };
    answers_in_a_turn();
    for _ in 0..5 {
        let (live, repair) = answers_in_a_turn();
        assert!((500..1_500).contains(&live) && repair >= live / 10, "{live} and {repair}");
    }
}

#[test]
fn a_heartbeat_overtakes_what_a_late_turn_puts_off_and_that_keeps_its_order() {
    let mut rig = rig([1; 5]);
    let owner = rig.nodes.get_mut(&node(0, 0)).unwrap();
    let ping =
        PeerMessage::Ping { sent_us: 7, shards: Shards::all(), map_version: 1, batches: Default::default() };
    let ask_date = |nonce| encode(&PeerMessage::AskDate { session: 1, nonce });
    owner.put_off_peer_frame(node(1, 0), Lane::Control, &[ask_date(1), encode(&ping)].concat());
    owner.handle_peer_frame(node(1, 0), Lane::Control, &ask_date(2));
    let answers = [false, true].map(|has_time| {
        while has_time && owner.handle_put_off_frame() {}
        owner.end_turn();
        let mut answers = Vec::new();
        while let Some(output) = owner.poll_output() {
            let Output::Peer { frame, .. } = output else { continue };
            answers.extend(codec::messages(&frame).filter_map(|message| match message.unwrap() {
                PeerMessage::Pong(pong) => Some(pong.sent_us),
                PeerMessage::Date { dated, .. } => Some(dated.statement.nonce),
                _ => None,
            }));
        }
        answers
    });
    assert_eq!(answers, [vec![7], vec![1, 2]]);
}

#[test]
fn writers_in_bulk_wait_for_a_fast_viewer_at_another_relay_until_it_is_dropped() {
    let mut rig = rig([1; 5]);
    let (writers, viewer) = ([1, 2].map(|user| rig.connect(node(0, 0), user)), watch(&mut rig, 1, 1));
    rig.run_ms(10);
    for _ in 0..10 {
        (0..10).for_each(|_| _ = rig.submit(writers[0], keys(1), 50_000, false));
        rig.run_ms(20);
    }
    rig.run_ms(50);
    rig.clients[viewer].is_reading = false;
    (0..60).for_each(|_| _ = rig.submit(writers[0], keys(1), 50_000, false));
    for _ in 0..16 {
        rig.submit(writers[0], keys(1), 50, false);
        rig.run_ms(5);
    }
    assert!(taken_of_a_flood(&mut rig, writers) < 81);
    rig.run_ms(1_000);
    assert!(rig.clients[viewer].got.contains(&ToDevice::Changed { topic: keys(1) }));
    assert_eq!(taken_of_a_flood(&mut rig, writers), 81);
}
