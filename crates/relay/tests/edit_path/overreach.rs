//! A device or a peer that asks for too much costs nobody else their service.

use std::time::Duration;

use rand::RngExt;
use tessellate_group::{Identity, Mail, Revocation};
use tessellate_relay::{Boot, Limits, Node, NodeConfig, Output};
use tessellate_storage::{DiskStore, Options};
use tessellate_wire::device::{Operation, Request, ToDevice, ToRelay};
use tessellate_wire::listing::Breadth;
use tessellate_wire::log::Records;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::repair::{AskChanges, Mark, RepairMessage};
use tessellate_wire::{
    Clock, DeviceId, Refusal, RelaySigner, Shards, StreamId, Topic, UserId, codec, decode, encode,
};

use crate::rig;
use crate::rig::{Rig, inbox, node, user_key};

fn lookup(user: u8) -> Request {
    Request::Lookup { user: user_id(user), nonce: 0, breadth: Breadth::Nearest }
}

fn user_id(user: u8) -> UserId {
    UserId(user_key(user).public().0)
}

fn publish(rig: &mut Rig, client: usize, user: u8, bodies: impl Iterator<Item = Vec<u8>>) {
    let (topic, key) = (Topic::Keys(user_id(user)), &rig.clients[client].key);
    let author = DeviceId(key.public().0);
    let header = Header { kind: Kind::Mail, epoch: 0, author, stream: StreamId([0; 8]), sequence: 0 };
    let records: Records = bodies.map(|body| Record::author(&topic, header, &body, key)).collect();
    rig.request(client, Request::Submit { topic, records, resend: false, frees: None });
    rig.run_ms(1500);
    rig.clients[client].got.clear();
}

fn refusals(rig: &Rig, client: usize, wanted: Operation) -> Vec<Refusal> {
    let refusal = |message: &ToDevice| match message {
        ToDevice::Refused { operation, refusal, .. } if *operation == wanted => Some(refusal.clone()),
        _ => None,
    };
    rig.clients[client].got.iter().filter_map(refusal).collect()
}

#[test]
fn a_peer_may_ask_for_a_listing_from_a_key_longer_than_the_disk_allows() {
    let (rig, dir) = (rig([1; 5]), tempfile::tempdir().unwrap());
    let store = DiskStore::open(dir.path(), Options::default(), |_| {}).unwrap().store;
    let id = node(0, 0);
    let signer = RelaySigner { relay: id.relay, key: 0, secret: user_key(0) };
    let (charter, limits) = (rig.charter.clone(), Limits::default());
    let config = NodeConfig {
        asked_of_devices: Default::default(),
        id,
        release: tessellate_wire::Release::own(),
        charter,
        signer,
        boot: Boot::First,
        limits,
        seed: [0; 32],
    };
    let mut owner = Node::new(config, store, Clock::default());

    let since = Some(Mark { boot: 0, sequence: 0, listing_from: Some(vec![1; 70_000]) });
    let ask = AskChanges {
        id: 7,
        shards: Shards::all(),
        since,
        stored: None,
        up_to_now: false,
        followed: Default::default(),
    };
    owner.handle_peer_frame(
        node(1, 0),
        Lane::Control,
        &encode(&PeerMessage::Repair(RepairMessage::AskChanges(ask))),
    );
    owner.end_turn();
    let is_answer = |message| matches!(message, Ok(PeerMessage::Repair(RepairMessage::Changes(_))));
    assert!(std::iter::from_fn(|| owner.poll_output()).any(|output| {
        matches!(output, Output::Peer { frame, .. } if codec::messages(&frame).any(is_answer))
    }));
}

#[test]
fn a_sender_that_floods_an_inbox_is_refused_and_others_are_not() {
    let mut rig = Rig::new(1, [1; 5], Limits { invitations_per_month: 100, ..Limits::default() });
    let (flooder, friend) = (rig.connect(node(0, 0), 1), rig.connect(node(0, 0), 2));
    (0..1_500).for_each(|_| _ = rig.submit(flooder, inbox(3), 33, false));
    rig.run_ms(500);
    assert_eq!(rig.saved(flooder, 2).len(), 1_100);
    assert!(matches!(refusals(&rig, flooder, Operation::Submit)[..], [Refusal::Quota(_)]));
    let invitation = rig.submit(friend, inbox(3), 33, false);
    rig.run_ms(500);
    assert!(rig.saved(friend, 2).contains(&invitation));
}

#[test]
fn a_user_whose_allowance_is_raised_gets_the_difference() {
    let mut rig = Rig::new(1, [1; 5], Limits { invitations_per_month: 100, ..Limits::default() });
    for (limit, taken) in [(100, 1_100), (300, 200), (300, 0)] {
        let store = rig.kill(node(0, 0));
        rig.limits.invitations_per_month = limit;
        rig.start(node(0, 0), store, Boot::Current);
        rig.run_ms(3000);
        let sender = rig.connect(node(0, 0), 1);
        (0..1_500).for_each(|_| _ = rig.submit(sender, inbox(3), 33, false));
        rig.run_ms(3000);
        assert_eq!(rig.saved(sender, 2).len(), taken, "with a limit of {limit}");
    }
}

#[test]
fn a_peer_that_was_long_away_hears_of_each_topic_once() {
    let mut rig = rig([1; 5]);
    let (id, away) = (node(0, 0), node(1, 0));
    (1..5).for_each(|relay| drop(rig.kill(node(relay, 0))));
    let topics: Vec<Topic> = (0..5_000).map(|_| Topic::Inbox(UserId(rig.rng.random()))).collect();
    let list = |rig: &mut Rig, since: Option<Mark>| {
        let asked_at = rig.now;
        let ask = AskChanges {
            id: 7,
            shards: Shards::all(),
            since,
            stored: None,
            up_to_now: true,
            followed: Default::default(),
        };
        let owner = rig.nodes.get_mut(&id).unwrap();
        owner.handle_peer_frame(
            away,
            Lane::Control,
            &encode(&PeerMessage::Repair(RepairMessage::AskChanges(ask))),
        );
        loop {
            // The node is busy, and its turns are long.
            rig.now.0 += 400_000;
            owner.set_clock(Clock { now: rig.now, unix_s: 0 });
            let ping = PeerMessage::Ping {
                sent_us: 0,
                shards: Shards::all(),
                map_version: 1,
                batches: Default::default(),
            };
            owner.handle_peer_frame(node(2, 0), Lane::Control, &encode(&ping).repeat(1_000));
            owner.end_turn();
            while let Some(output) = owner.poll_output() {
                if let Output::Peer { frame, .. } = output
                    && let Ok(PeerMessage::Repair(RepairMessage::Changes(changes))) = decode(&frame)
                {
                    assert!(rig.now - asked_at < Duration::from_secs(3), "the peer has asked again by now");
                    return changes;
                }
            }
        }
    };
    let mut page = list(&mut rig, None);
    let client = rig.connect(id, 1);
    rig.run_ms(5);
    for _era in 0..3 {
        topics.iter().for_each(|topic| _ = rig.submit(client, *topic, 33, false));
        rig.run_ms(11_000);
    }
    let (mut listed, mut pages) = (Vec::new(), 0);
    while pages == 0 || page.complete_age_us.is_none() {
        (page, pages) = (list(&mut rig, Some(page.next)), pages + 1);
        listed.extend(page.holdings.iter().map(|holding| holding.heads[0].1.position));
    }
    assert!(pages > 1 && listed == [3; 5_000], "{} topics on {pages} pages", listed.len());
}

#[test]
fn a_flood_of_pings_ends_the_connection() {
    let mut rig = rig([1; 5]);
    let client = rig.connect(node(0, 0), 1);
    rig.run_ms(5);
    rig.send_frame(client, &encode(&ToRelay::Ping).repeat(1 << 20));
    rig.run_ms(5);
    let got = &rig.clients[client].got;
    assert!(matches!(got.last(), Some(ToDevice::Goodbye(Refusal::TooFast { .. }))));
    assert!(got.len() < 2_000);
}

#[test]
fn lookups_of_a_swollen_directory_wait_and_leave_room_for_others() {
    let mut rig = rig([1; 5]);
    let (greedy, other) = (rig.connect(node(0, 0), 1), rig.connect(node(0, 0), 2));
    publish(&mut rig, greedy, 1, (0..64).map(|_| vec![0xff; 60_000]));
    publish(&mut rig, other, 2, [vec![0xff; 3_000]].into_iter());
    (0..50).for_each(|_| rig.request(greedy, lookup(1)));
    rig.request(other, lookup(2));
    rig.run_ms(5);
    assert!(refusals(&rig, greedy, Operation::Lookup).len() >= 40);
    assert!(matches!(rig.clients[other].got[..], [ToDevice::Directory { .. }]));

    rig.request(other, lookup(1));
    rig.run_ms(5);
    assert!(matches!(rig.clients[other].got[..], [_, ToDevice::Directory { .. }]));
}

#[test]
fn a_directory_that_fits_no_frame_is_refused() {
    let mut rig = rig([1; 5]);
    let client = rig.connect(node(0, 0), 1);
    let revocation = |index: u8| {
        let spared = vec![DeviceId([0; 32]); 1_900];
        encode(&Mail::Revocation(Revocation::sign(
            &Identity::of_user(user_key(1)),
            DeviceId([index; 32]),
            spared,
        )))
    };
    publish(&mut rig, client, 1, (1..70).map(revocation));
    publish(&mut rig, client, 1, (70..140).map(revocation));
    rig.request(client, lookup(1));
    rig.run_ms(5);
    assert!(matches!(refusals(&rig, client, Operation::Lookup)[..], [Refusal::TooLarge { .. }]));
}

#[test]
fn an_owner_sends_no_pages_to_a_gateway_whose_trunk_is_backed_up() {
    let mut rig = rig([2, 1, 1, 1, 1]);
    let owner = rig.charter.federation.owner(node(0, 0).relay, inbox(1).shard());
    let gateway = node(0, 1 - owner.number);
    let (far, near) = (rig.connect(gateway, 1), rig.connect(owner, 1));
    let digest = rig.submit(near, inbox(1), 10, false);
    let fetch = |rig: &mut Rig, client, backed_up| {
        rig.nodes.get_mut(&owner).unwrap().set_backed_up_gateways(backed_up);
        rig.request(client, Request::Fetch { topic: inbox(1), cursor: vec![], max_bytes: 1000 });
        rig.run_ms(100);
        rig.delivered(client).contains(&digest)
    };
    assert!(fetch(&mut rig, near, vec![gateway]));
    assert!(!fetch(&mut rig, far, vec![gateway]));
    assert!(matches!(refusals(&rig, far, Operation::Fetch)[..], [Refusal::Later { .. }]));
    assert!(fetch(&mut rig, far, vec![]));
}
