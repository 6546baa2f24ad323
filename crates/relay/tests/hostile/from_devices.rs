//! What any admitted device can send.

use rand::RngExt;
use tessellate_group::{Action, Directory, Identity, Intent, Mail, Member, Revocation, Role};
use tessellate_relay::Limits;
use tessellate_storage::Store;
use tessellate_wire::device::{Interest, Request, ToDevice};
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tessellate_wire::listing::Breadth;
use tessellate_wire::log::Records;
use tessellate_wire::record::{Endorsement, Kind, Record};
use tessellate_wire::*;

use crate::arena::{Arena, connect};
use crate::rig::{Rig, inbox, node, user_key};

fn title(arena: &mut Arena, epoch: u64) -> Intent {
    let action = Action::SetTitle { epoch: 0, sealed: vec![7; 60_000].into() };
    Intent::sign(&arena.mal.identity, arena.group, epoch, action, &mut arena.rig.rng)
}

fn look_up(arena: &mut Arena, client: usize) {
    arena.request(
        client,
        Request::Lookup { user: arena.mal.identity.user(), nonce: 0, breadth: Breadth::Nearest },
    );
}

#[test]
fn small_notices_after_large_snapshots_cost_about_their_size() {
    let mut arena = Arena::new(1, Limits::default());
    for _ in 0..30 {
        let covers = vec![arena.made_up_head()];
        let notices = arena.notices(covers, 3800);
        arena.submit(arena.board(), notices);
        arena.run_ms(300);
    }
    arena.rest();
    let small = |_| {
        let covers = vec![arena.made_up_head()];
        arena.notices(covers, 0)[0].clone()
    };
    let notices: Vec<_> = (0..100).map(small).collect();
    arena.submit(arena.board(), notices);
    arena.check_service();
}

#[test]
fn a_board_keeps_few_snapshots_and_takes_one_that_includes_them() {
    let mut arena = Arena::new(1, Limits::default());
    let (board, mut all) = (arena.board(), Vec::new());
    let offered = |arena: &mut Arena| {
        arena.request(
            arena.client,
            Request::Subscribe { topic: board, interest: Interest::Hint, opening: None },
        );
        arena.run_ms(5);
        let mut got = arena.rig.clients[arena.client].got.iter().rev();
        let heads = got
            .find_map(|one| if let ToDevice::Heads { snapshots, .. } = one { Some(snapshots) } else { None });
        heads.unwrap().iter().filter(|record| Endorsement::parse(record).is_none()).count() / 2
    };
    for _ in 0..100 {
        all.push(arena.made_up_head());
        let notices = arena.notices(all[all.len() - 1..].to_vec(), 0);
        arena.submit(board, notices);
        arena.run_ms(5);
    }
    assert!(offered(&mut arena) <= 16, "every subscriber is sent every snapshot");
    let notices = arena.notices(all, 0);
    arena.submit(board, notices);
    arena.rest();
    assert_eq!(offered(&mut arena), 1);
}

#[test]
fn revocations_are_checked_against_a_large_directory_off_the_main_thread() {
    let mut arena = Arena::new(1, Limits::default());
    for _ in 0..2 {
        let revocations: Vec<_> = (0..200).map(|_| arena.revocation(0)).collect();
        arena.submit(arena.keys(), revocations);
        arena.rest();
    }
    assert_eq!(arena.rig.saved(arena.client, 2).len(), 400);
    arena.check_service();
}

#[test]
fn a_huge_directory_is_read_in_steps() {
    let mut arena = Arena::new(1, Limits::default());
    let junk = arena.record(arena.keys(), Kind::Mail, 0, &[0xff; 60_000]);
    (1..4).for_each(|relay| drop(arena.rig.take_out(node(relay, 0))));
    for _ in 0..28 {
        let records = std::iter::repeat_n(&junk, 64).collect();
        arena.request(
            arena.client,
            Request::Submit { topic: arena.keys(), records, resend: false, frees: None },
        );
        arena.rest();
    }
    look_up(&mut arena, 0);
    arena.rest();
    assert!(arena.rig.clients[0].got.iter().any(|message| matches!(message, ToDevice::Directory(_))));
}

#[test]
fn lookups_in_a_swollen_directory_hold_up_no_epoch_and_no_other_lookup() {
    let mut arena = Arena::new(1, Limits::default());
    let junk = arena.record(arena.keys(), Kind::Mail, 0, &[0xff; 60_000]);
    arena.request(
        arena.client,
        Request::Submit {
            topic: arena.keys(),
            records: [&junk; 20].into_iter().collect(),
            resend: false,
            frees: None,
        },
    );
    arena.rest();
    arena.rig.are_jobs_endless = true;
    look_up(&mut arena, 0);
    arena.rest();
    arena.rig.are_jobs_endless = false;
    arena.commit(Action::SetTitle { epoch: 0, sealed: vec![7; 40].into() });
    let (client, other) = connect(&mut arena.rig, 0, 2);
    let user = other.identity.user();
    arena.request(client, Request::Lookup { user, nonce: 0, breadth: Breadth::Nearest });
    arena.rest();
    assert!(arena.rig.clients[client].got.iter().any(|message| matches!(message, ToDevice::Directory(_))));
}

#[test]
fn the_recovery_key_frees_a_directory_that_a_thief_has_swollen() {
    let mut arena = Arena::new(1, Limits::default());
    (1..4).for_each(|relay| drop(arena.rig.take_out(node(relay, 0))));
    for _ in 0..6 {
        let revocations: Vec<_> = (0..120).map(|_| arena.revocation(1_900)).collect();
        arena.submit(arena.keys(), revocations);
        arena.rest();
    }
    let thief = arena.mal.identity.clone();
    (arena.client, arena.mal) = connect(&mut arena.rig, 0, 1);
    let revocation = Revocation::sign(&Identity::of_user(user_key(1)), thief.device(), vec![]);
    let record = arena.record(arena.keys(), Kind::Mail, 0, &encode(&Mail::Revocation(revocation)));
    arena.submit(arena.keys(), [record]);
    arena.rest();
    let client = arena.client;
    look_up(&mut arena, client);
    arena.rest();
    let mut directory = Directory::new(thief.user());
    for message in &arena.rig.clients[client].got {
        if let ToDevice::Directory(listing) = message {
            directory.insert(listing.records.iter(), |_| false);
        }
    }
    assert!(directory.is_disowned(&thief.credential));
}

#[test]
fn a_group_with_many_attachments_is_erased_in_steps_even_across_a_restart() {
    let mut arena = Arena::new(1, Limits::default());
    for _ in 0..5_000 {
        let blob = Topic::Blob(arena.group.first_board(), BlobId::Long(arena.rig.rng.random()));
        let records = Records::one(&arena.record(blob, Kind::Chunk, 0, b"chunk"));
        arena.request(arena.client, Request::Submit { topic: blob, records, resend: false, frees: None });
    }
    arena.rest();
    let left = |arena: &mut Arena| {
        let stores = arena.rig.nodes.values_mut().map(|node| node.store_mut().topics(&[], usize::MAX));
        stores.flatten().filter(|topic| topic.group() == Some(arena.group)).count()
    };
    assert_eq!(left(&mut arena), 25_000);
    arena.commit(Action::Delete);
    assert!(left(&mut arena) > 0);
    arena.restart_all();
    arena.check_service();
    assert_eq!(left(&mut arena), 0);
}

#[test]
fn an_intent_that_is_sent_again_is_signed_for_and_not_stored() {
    let mut arena = Arena::new(1, Limits::default());
    let (topic, intent) = (Topic::Intents(arena.group), title(&mut arena, 0));
    for resend in [false, true, false] {
        let records = std::iter::repeat_n(intent.record(), 16).collect();
        arena.rig.clients[arena.client].got.clear();
        arena.request(arena.client, Request::Submit { topic, records, resend, frees: None });
        arena.rest();
        assert_eq!(arena.rig.saved(arena.client, 2).len(), 1);
    }
    assert!(arena.stored_bytes(1, topic) < 61_000);
}

#[test]
fn one_request_of_many_intents_gets_no_more_than_their_share() {
    let mut arena = Arena::new(1, Limits::default());
    let topic = Topic::Intents(arena.group);
    for _ in 0..2 {
        let intents: Vec<_> = (0..130).map(|_| title(&mut arena, 0).record().clone()).collect();
        arena.submit(topic, intents);
        arena.rest();
    }
    assert!(arena.stored_bytes(1, topic) < 9 << 20);
}

#[test]
fn spent_intents_take_nothing_from_the_reserve() {
    let mut arena = Arena::new(1, Limits::default());
    let (topic, intent) = (Topic::Intents(arena.group), title(&mut arena, 0));
    arena.submit(topic, [intent.record()]);
    arena.rest();
    arena.restart_all();
    arena.rig.nodes.values_mut().for_each(|node| node.set_disk_nearly_full(true));
    arena.reconnect();
    arena.submit(topic, [intent.record()]);
    let new = title(&mut arena, 0);
    arena.submit(topic, [new.record()]);
    arena.rest();
    assert_eq!(arena.refusals(arena.client), [Refusal::DiskFull]);
    assert_eq!(arena.rig.saved(arena.client, 2), [Record::digest(&topic, new.record())].into());
}

#[test]
fn directories_and_new_intents_take_only_a_share_of_the_reserve() {
    let mut arena = Arena::new(1, Limits::default());
    arena.rig.nodes.values_mut().for_each(|node| node.set_disk_nearly_full(true));
    let (keys, intents) = (arena.keys(), Topic::Intents(arena.group));
    let junk = arena.record(keys, Kind::Mail, 0, &[0xff; 60_000]);
    for _ in 0..4 {
        let titles: Vec<_> = (0..30).map(|_| title(&mut arena, 0).record().clone()).collect();
        arena.submit(intents, titles);
        arena.submit(keys, [&junk; 60]);
        arena.rest();
    }
    let stored = arena.stored_bytes(1, keys) + arena.stored_bytes(1, intents);
    assert!(stored < 9 << 20, "{stored} bytes came out of the reserve");
    let leave = Intent::sign(&arena.mal.identity, arena.group, 0, Action::Leave, &mut arena.rig.rng);
    arena.submit(intents, [leave.record()]);
    arena.rest();
    assert!(arena.rig.saved(arena.client, 2).contains(&Record::digest(&intents, leave.record())));
}

/// The bytes of proofs that a member of this role gets onto the board after its removal.
fn proofs_taken_from(role: Role) -> usize {
    let mut eve = None;
    let mut arena = Arena::with(Rig::on_disks(1, [1; 5], Limits::default()), |rig| {
        let (_, device) = eve.insert(connect(rig, 0, 2));
        let packages = vec![device.keyring.last_resort().clone()];
        vec![Action::Add { user: device.identity.user(), role, packages, revocations: vec![] }]
    });
    let (client, eve) = eve.unwrap();
    arena.commit(Action::RemoveUser(eve.identity.user()));
    arena.rig.submit(client, inbox(2), 10, false);
    arena.rest();
    let mut got = arena.rig.clients[client].got.iter();
    let proof = got.find_map(|one| if let ToDevice::Saved(proof) = one { Some(proof.clone()) } else { None });
    let (topic, record) = (arena.board(), encode(&Record::Proof(proof.unwrap())));
    for _ in 0..12 {
        let records = std::iter::repeat_n(&record, 1000).collect();
        arena.request(client, Request::Submit { topic, records, resend: true, frees: None });
        arena.run_ms(100);
    }
    arena.stored_bytes(1, topic)
}

#[test]
fn a_removed_viewer_hands_in_no_proof() {
    assert_eq!(proofs_taken_from(Role::Viewer), 0);
}

#[test]
fn a_removed_writer_hands_in_only_so_many_proofs() {
    assert!((500_000..=1 << 20).contains(&proofs_taken_from(Role::Editor)));
}

#[test]
fn no_request_makes_a_frame_that_would_close_a_trunk() {
    let mut arena = Arena::with(Rig::on_disks(1, [2, 1, 1, 1, 1], Limits::default()), |_| vec![]);
    let topic = Topic::Inbox(UserId([0xf0; 32]));
    let record = arena.record(topic, Kind::Mail, 0, &[1; 65_000]);
    for spare in [41, 100, 1_100, 5_000] {
        let client = arena.rig.connect(node(0, 0), 2);
        arena.run_ms(5);
        let before =
            Request::Submit { topic, records: [&record; 3].into_iter().collect(), resend: true, frees: None };
        arena.request(arena.client, before);
        let records = Records(vec![0; MAX_FRAME_BYTES - spare].into());
        arena.request(client, Request::Submit { topic, records, resend: true, frees: None });
        arena.rest();
        assert_eq!(arena.refusals(client).len(), 1);
    }
    let [before, most] = [3, 128].map(|count| std::iter::repeat_n(&record, count).collect());
    for records in [before, most] {
        arena.request(arena.client, Request::Submit { topic, records, resend: false, frees: None });
    }
    arena.rest();
    arena.check_service();
}

#[test]
fn connections_that_do_not_read_hold_only_so_much_together() {
    let mut arena = Arena::new(1, Limits::default());
    let revocations: Vec<_> = (0..100).map(|_| arena.revocation(1_900)).collect();
    arena.submit(arena.keys(), revocations);
    (1..5).for_each(|relay| drop(arena.rig.take_out(node(relay, 0))));
    arena.rest();
    let mut idlers = Vec::new();
    for _ in 0..250 {
        let client = arena.rig.connect(node(0, 0), 2);
        arena.rig.clients[client].is_reading = false;
        arena.run_ms(2);
        look_up(&mut arena, client);
        arena.run_ms(20);
        arena.rig.clients[client].got.clear();
        idlers.push(client);
    }
    arena.rest();
    let open = idlers.iter().filter(|client| !arena.rig.clients[**client].is_closed).count();
    assert!((100..190).contains(&open), "{open} connections hold 6 MB each");
    assert!(!arena.rig.clients[arena.client].is_closed);
}

#[test]
fn an_invalid_first_epoch_reaches_no_other_relay() {
    let mut arena = Arena::new(1, Limits::default());
    arena.rig.take_out(node(4, 0));
    arena.rig.run_ms(100);
    let add = |_| {
        let device = crate::device::Device::new(&mut arena.rig.rng);
        let packages = vec![device.keyring.last_resort().clone()];
        Action::Add { user: device.identity.user(), role: Role::Editor, packages, revocations: vec![] }
    };
    let adds = (0..10).map(add).collect();
    let (_, value) = Member::create(&arena.mal.identity, adds, 0, &mut arena.rig.rng).unwrap();
    for (is_valid, value) in
        [(true, value.to_wire()), (false, epoch::Value { body: "x".into(), ..value.to_wire() })]
    {
        let (group, request) = (GroupId(value.hash().0), epoch::EpochRequest::Create(value));
        arena.request(arena.client, Request::Epoch { group, request });
        arena.rig.run_ms(100);
        let is_creation =
            |message| matches!(message, Ok(peer::PeerMessage::Epoch(epoch::EpochPeerMessage::Create(_))));
        let mut frames = arena.rig.undelivered.drain(..);
        assert_eq!(frames.any(|(_, frame)| codec::messages(&frame).any(is_creation)), is_valid);
    }
}

/// The answer repeats that list, and so would not fit its frame.
#[test]
fn a_question_about_fenced_edits_in_countless_logs_is_refused() {
    let mut arena = Arena::new(1, Limits::default());
    let (client, _) = connect(&mut arena.rig, 0, 2);
    let (board, after) = (arena.group.first_board(), vec![(arena.made_up_head().0, u64::MAX); 50_000]);
    arena.request(client, Request::AskFenced { board, from: Vec::new(), covers_all: true, after });
    arena.rest();
    assert!(matches!(arena.refusals(client)[..], [Refusal::Malformed(_)]));
}
