mod later_releases;
mod lobby;
mod overload;
mod overreach;
mod rig;
mod signers;
mod witnesses;

use std::collections::BTreeSet;

use rand::RngExt;
use rig::{Rig, inbox, keys, node};
use tessellate_relay::{Boot, Limits};
use tessellate_storage::{MemoryStore, Store};
use tessellate_wire::device::{Interest, Request, ToDevice, ToRelay};
use tessellate_wire::log::{Head, Records, Run, head_of};
use tessellate_wire::merkle::Tree;
use tessellate_wire::peer::{Batch, BatchEntry, Lane, PeerMessage};
use tessellate_wire::receipt::Taken;
use tessellate_wire::record::Record;
use tessellate_wire::{Refusal, RelayId, encode};

fn rig(nodes: [usize; 5]) -> Rig {
    Rig::new(1, nodes, Limits::default())
}

fn watch(rig: &mut Rig, relay: usize, user: u8) -> usize {
    let client = rig.connect(node(relay, 0), user);
    rig.request(client, Request::Subscribe { topic: keys(user), interest: Interest::Live, opening: None });
    rig.run_ms(60);
    client
}

#[test]
fn records_are_saved_delivered_and_copied_across_unequal_shard_maps_under_loss() {
    let mut rig = rig([1, 2, 3, 1, 4]);
    let writers: Vec<_> =
        (0..50).map(|writer| rig.connect(node(writer / 10, 0), writer as u8 % 10)).collect();
    let readers: Vec<_> = (0..10).map(|user| watch(&mut rig, usize::from(user) % 5, user)).collect();
    rig.loss = 0.05;
    let (mut by_user, mut by_writer) = (vec![BTreeSet::new(); 10], vec![BTreeSet::new(); 50]);
    for _ in 0..1000 {
        let (user, relay) = (rig.rng.random_range(0..10), rig.rng.random_range(0..5));
        let writer = 10 * relay + user;
        let digest = rig.submit(writers[writer], keys(user as u8), 50, false);
        by_user[user].insert(digest);
        by_writer[writer].insert(digest);
        rig.run_ms(1);
    }
    rig.loss = 0.0;
    rig.run_ms(15_000);
    for (writer, written) in writers.iter().zip(&by_writer) {
        assert_eq!(&rig.saved(*writer, 2), written);
    }
    for (user, written) in by_user.iter().enumerate() {
        assert_eq!(&rig.delivered(readers[user]), written);
        (0..5).for_each(|relay| assert_eq!(&rig.stored(relay, keys(user as u8)), written));
    }
}

#[test]
fn a_batch_without_viewers_is_awaited_only_at_the_nearest_peer_that_is_up() {
    let mut rig = rig([1; 5]);
    let (near, far) = (node(1, 0), node(2, 0));
    rig.far = vec![far];
    [3, 4].into_iter().for_each(|relay| drop(rig.kill(node(relay, 0))));
    let writer = rig.connect(node(0, 0), 1);
    // For each peer, the records in frames that were not awaited, and in those that were.
    let write = |rig: &mut Rig| {
        rig.run_ms(10_000);
        rig.batched.clear();
        let digest = rig.submit(writer, keys(1), 50, false);
        rig.run_ms(400);
        assert!(rig.saved(writer, 2).contains(&digest));
        [near, far]
            .map(|peer| [false, true].map(|is_awaited| rig.batched.remove(&(peer, is_awaited)).unwrap_or(0)))
    };
    assert_eq!(write(&mut rig), [[0, 1], [1, 0]]);
    rig.kill(near);
    assert_eq!(write(&mut rig), [[0, 0], [0, 1]]);
}

#[test]
fn a_busy_crowd_gets_every_record_once_in_few_runs_from_where_each_joined() {
    let mut rig = Rig::new(1, [1; 5], Limits { sessions_per_device: 500, ..Limits::default() });
    let writers: Vec<_> = (0..2).map(|relay| rig.connect(node(relay, 0), 1)).collect();
    let crowd: Vec<_> = (0..300).map(|_| watch(&mut rig, 0, 1)).collect();
    let latecomer = rig.connect(node(0, 0), 1);
    let mut written = BTreeSet::new();
    for step in 0..1000 {
        written.insert(rig.submit(writers[step % 2], keys(1), 50, false));
        if step == 507 {
            rig.request(
                latecomer,
                Request::Subscribe { topic: keys(1), interest: Interest::Live, opening: None },
            );
        }
        rig.run_ms(1);
    }
    rig.run_ms(200);
    assert!(crowd.iter().all(|reader| rig.delivered(*reader) == written));
    for reader in [crowd[0], latecomer] {
        let (mut cursor, mut runs) = (Vec::new(), 0);
        for message in &rig.clients[reader].got {
            if let ToDevice::Heads { heads, .. } = message {
                cursor.clone_from(heads);
            } else if let ToDevice::Run { topic, run } = message {
                assert_eq!(run.after, head_of(&cursor, run.log));
                let digests = run.records.iter().map(|record| Record::digest(topic, record));
                cursor.insert(0, (run.log, digests.fold(run.after, |head, digest| head.next(&digest))));
                runs += 1;
            }
        }
        assert!((40..130).contains(&runs), "{runs} runs");
    }
}

#[test]
fn one_relay_alone_saves_nothing_and_two_do() {
    let mut rig = rig([1; 5]);
    let writer = rig.connect(node(0, 0), 1);
    rig.cut = (1..5).map(|relay| (node(0, 0), node(relay, 0))).collect();
    let digest = rig.submit(writer, inbox(1), 10, false);
    rig.run_ms(2000);
    assert!(rig.saved(writer, 1).is_empty());
    rig.cut.pop();
    rig.run_ms(2000);
    assert_eq!(rig.saved(writer, 2), [digest].into());
    assert!(rig.saved(writer, 3).is_empty());
}

#[test]
fn records_go_round_a_cut_link() {
    let mut rig = rig([1; 5]);
    rig.cut = vec![(node(0, 0), node(1, 0))];
    let (first, second, reader) =
        (rig.connect(node(0, 0), 1), rig.connect(node(2, 0), 1), watch(&mut rig, 1, 1));
    let built_on = rig.submit(first, keys(1), 10, false);
    rig.run_ms(100);
    let building = rig.submit(second, keys(1), 10, false);
    rig.run_ms(250);
    assert_eq!(rig.delivered(reader), [built_on, building].into());
}

#[test]
fn a_wiped_relay_copies_every_topic_and_bears_no_witness_until_then() {
    let mut rig = rig([1, 2, 1, 1, 1]);
    let writer = rig.connect(node(0, 0), 0);
    let written: Vec<_> = (0..=255)
        .flat_map(|user| (0..3).map(move |_| user))
        .map(|user| (user, rig.submit(writer, inbox(user), 2000, false)))
        .collect();
    rig.run_ms(500);
    rig.kill(node(3, 0));
    rig.cut = [node(1, 0), node(2, 0)].map(|peer| (node(3, 0), peer)).into();
    rig.start(node(3, 0), MemoryStore::default(), Boot::Lost);
    let witnesses = |rig: &mut Rig| {
        let asker = rig.connect(node(0, 0), 1);
        rig.request(
            asker,
            Request::AskWitnesses {
                topic: inbox(1),
                nonce: 1,
                relays: [RelayId::ALL[3]].into_iter().collect(),
                is_routine: false,
            },
        );
        rig.run_ms(300);
        rig.clients[asker].got.iter().filter(|message| matches!(message, ToDevice::Witness(_))).count()
    };
    rig.run_ms(3000);
    assert_eq!(witnesses(&mut rig), 0);
    rig.cut.clear();
    rig.run_ms(3000);
    assert_eq!(witnesses(&mut rig), 1);
    written.iter().for_each(|(user, digest)| assert!(rig.stored(3, inbox(*user)).contains(digest)));
}

#[test]
fn an_old_disk_is_brought_up_to_date_and_so_are_its_followers() {
    let mut rig = rig([1; 5]);
    let old = rig.nodes.get_mut(&node(0, 0)).unwrap().store_mut().clone();
    let writer = rig.connect(node(0, 0), 1);
    let mut written: BTreeSet<_> = [rig.submit(writer, inbox(1), 10, false)].into();
    rig.run_ms(13_000);
    rig.kill(node(0, 0));
    let away = rig.kill(node(4, 0));
    rig.start(node(0, 0), old, Boot::Unproven);
    rig.run_ms(300);
    let writer = rig.connect(node(0, 0), 1);
    written.insert(rig.submit(writer, inbox(1), 10, false));
    rig.run_ms(7000);
    rig.start(node(4, 0), away, Boot::Current);
    rig.cut = (1..4).map(|relay| (node(4, 0), node(relay, 0))).collect();
    rig.run_ms(2000);
    (0..5).for_each(|relay| assert_eq!(rig.stored(relay, inbox(1)), written));
}

#[test]
fn both_stories_of_a_lying_origin_reach_every_relay() {
    for (first_length, second_length) in [(1, 1), (1, 3), (3, 2)] {
        let mut rig = rig([1; 5]);
        let (liar, topic) = (node(0, 0), inbox(1));
        let writer = rig.connect(liar, 1);
        let mut written: BTreeSet<_> = [rig.submit(writer, topic, 10, false)].into();
        rig.run_ms(200);
        let span = rig.kill(liar).logs(&topic)[0];
        for (victim, length) in [(1, first_length), (2, second_length)] {
            let records: Records = (0..length).map(|index| vec![victim as u8, index]).collect();
            written.extend(records.iter().map(|record| Record::digest(&topic, record)));
            let root =
                Tree::new(records.iter().map(|record| Record::digest(&topic, record)).collect()).root();
            let taken = rig.signer(liar.relay).sign(Taken { root, except: Vec::new() });
            let entry = BatchEntry {
                topic,
                run: Run { log: span.log, after: span.head, records },
                builds_on: Default::default(),
                revoked: Default::default(),
            };
            let frame = encode(&PeerMessage::Batch(
                Batch {
                    is_outline: false,
                    entries: vec![entry],
                    taken,
                    hurried: Default::default(),
                    excused: Default::default(),
                }
                .into(),
            ));
            rig.nodes.get_mut(&node(victim, 0)).unwrap().handle_peer_frame(liar, Lane::Live, &frame);
        }
        rig.run_ms(45_000);
        (1..5).for_each(|relay| assert_eq!(rig.stored(relay, topic), written));
        let logs = rig.nodes.get_mut(&node(1, 0)).unwrap().store_mut().logs(&topic);
        rig.run_ms(30_000);
        assert_eq!(
            rig.nodes.get_mut(&node(1, 0)).unwrap().store_mut().logs(&topic),
            logs,
            "branching must end"
        );
    }
}

#[test]
fn a_gateway_uses_another_relay_while_its_own_owner_is_down() {
    let mut rig = rig([2, 1, 1, 1, 1]);
    let user = (0..).find(|user| inbox(*user).shard().0 >= 2048).unwrap();
    let client = watch(&mut rig, 0, user);
    let disk = rig.kill(node(0, 1));
    let save_after_restart = |rig: &mut Rig| {
        rig.run_ms(2000);
        let shards = tessellate_wire::Shards::from(inbox(user).shard());
        assert!(std::mem::take(&mut rig.clients[client].got).contains(&ToDevice::Restart(shards.clone())));
        rig.send_frame(client, &encode(&ToRelay::Restarted(shards)));
        let digest = rig.submit(client, inbox(user), 10, true);
        rig.run_ms(300);
        assert_eq!(rig.saved(client, 2), [digest].into());
    };
    save_after_restart(&mut rig);
    rig.start(node(0, 1), disk, Boot::Current);
    save_after_restart(&mut rig);
}

#[test]
fn a_refused_submission_blocks_later_ones_until_the_device_resends() {
    let mut rig = rig([1; 5]);
    let writer = rig.connect(node(0, 0), 1);
    rig.submit(writer, inbox(1), 70_000, false);
    rig.submit(writer, inbox(1), 10, false);
    let resent = rig.submit(writer, inbox(1), 10, true);
    rig.run_ms(300);
    assert!(matches!(
        rig.clients[writer].got[0],
        ToDevice::Refused { refusal: Refusal::TooLarge { .. }, .. }
    ));
    assert_eq!(rig.stored(0, inbox(1)), [resent].into());
}

#[test]
fn a_flooding_device_is_refused_and_its_neighbour_is_not() {
    let mut rig = Rig::new(1, [1; 5], Limits { device_requests_per_s: 10, ..Limits::default() });
    let (flood, neighbour) = (rig.connect(node(0, 0), 1), rig.connect(node(0, 0), 2));
    (0..500).for_each(|_| _ = rig.submit(flood, inbox(1), 10, false));
    let digest = rig.submit(neighbour, inbox(2), 10, false);
    rig.run_ms(300);
    assert!(matches!(rig.clients[flood].got[0], ToDevice::Refused { refusal: Refusal::TooFast { .. }, .. }));
    assert_eq!(rig.stored(0, inbox(1)).len(), 101);
    assert_eq!(rig.saved(neighbour, 2), [digest].into());
}

#[test]
fn a_slow_reader_is_demoted_and_can_page_through_the_rest() {
    let mut rig = rig([1; 5]);
    let (writer, reader) = (rig.connect(node(0, 0), 1), watch(&mut rig, 0, 1));
    rig.clients[reader].is_reading = false;
    let written: BTreeSet<_> = (0..60).map(|_| rig.submit(writer, keys(1), 50_000, false)).collect();
    rig.run_ms(100);
    assert!(rig.clients[reader].got.contains(&ToDevice::Changed { topic: keys(1) }));
    assert!(rig.delivered(reader).len() < written.len());

    let reader = rig.connect(node(1, 0), 1);
    let (mut cursor, mut pages) = (vec![], 0);
    loop {
        rig.request(reader, Request::Fetch { topic: keys(1), cursor, max_bytes: 120_000 });
        rig.run_ms(20);
        pages += 1;
        let Some(ToDevice::Page { runs, more: true, .. }) = rig.clients[reader].got.last() else { break };
        let position = runs[0].after.position + runs[0].records.iter().count() as u64;
        cursor = vec![(runs[0].log, Head { position, ..Head::START })];
    }
    assert_eq!((rig.delivered(reader), pages), (written, 30));
}

#[test]
fn noise_ends_one_connection_and_strangers_read_nothing() {
    let mut rig = rig([1; 5]);
    let (noisy, stranger) = (rig.connect(node(0, 0), 1), rig.connect(node(0, 0), 2));
    rig.send_frame(noisy, &[0xff; 40]);
    let digest = rig.submit(stranger, inbox(1), 10, false);
    rig.request(stranger, Request::Fetch { topic: inbox(1), cursor: vec![], max_bytes: 1000 });
    rig.run_ms(300);
    assert!(matches!(rig.clients[noisy].got[..], [ToDevice::Goodbye(Refusal::Malformed(_))]));
    assert!(rig.clients[noisy].is_closed);
    assert_eq!((rig.saved(stranger, 2), rig.delivered(stranger)), ([digest].into(), [].into()));
}

#[test]
fn idle_topics_leave_memory_and_a_clean_stop_adds_no_log() {
    let mut rig = rig([1; 5]);
    for _ in 0..2 {
        let writer = rig.connect(node(0, 0), 1);
        rig.submit(writer, inbox(1), 10, false);
        rig.run_ms(30_000);
        assert!(rig.nodes.values().all(|node| node.status().cached_topics == 0));
        rig.clients.clear();
        let store = rig.nodes.remove(&node(0, 0)).unwrap().stop();
        rig.start(node(0, 0), store, Boot::Current);
        rig.run_ms(300);
    }
    let logs = rig.nodes.get_mut(&node(1, 0)).unwrap().store_mut().logs(&inbox(1));
    assert_eq!(logs.iter().map(|span| span.head.position).collect::<Vec<_>>(), [2]);
}

#[test]
fn parts_that_make_no_request_end_their_connection() {
    use tessellate_wire::device::ToRelay;
    use tessellate_wire::parts::{Part, Then};
    let part = |is_first, then, bytes: Vec<u8>| {
        tessellate_wire::encode(&ToRelay::Part(Part { is_first, then, is_bulk: true, bytes: bytes.into() }))
    };
    let frames = [
        part(false, Then::End, vec![0; 10]),
        part(true, Then::End, part(true, Then::End, vec![1])),
        part(true, Then::More, vec![0; 1024]).repeat(100),
        [part(true, Then::More, vec![0; 1 << 20]), part(false, Then::More, vec![0; 1 << 20]).repeat(16)]
            .concat(),
        part(true, Then::Discard, Vec::new()).repeat(100_000),
    ];
    let mut rig = rig([1; 5]);
    for frame in frames {
        let client = rig.connect(node(0, 0), 1);
        rig.run_ms(5);
        rig.send_frame(client, &frame);
        rig.run_ms(5);
        let got = &rig.clients[client].got;
        assert!(
            matches!(got.last(), Some(ToDevice::Goodbye(_))) && got.len() < 1_100,
            "{} answers",
            got.len()
        );
    }
}
