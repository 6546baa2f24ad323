//! What one lying relay can send.

use rand::RngExt;
use tessellate_relay::{Boot, Limits};
use tessellate_storage::Store;
use tessellate_wire::device::Request;
use tessellate_wire::link::{LinkFrame, Up};
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::{Cut, Header, Kind, Record};
use tessellate_wire::repair::TopicPage;
use tessellate_wire::*;

use crate::arena::{Arena, LIAR, entry, page};
use crate::rig::{inbox, node};

fn arena(limits: Limits) -> Arena {
    let mut arena = Arena::new(1, limits);
    arena.take_over_relay();
    arena
}

fn log(run: u64) -> LogId {
    LogId { relay: LIAR, run }
}

fn run(log: LogId, after: Head, record: &[u8]) -> Run {
    Run { log, after, records: Records::one(record) }
}

#[test]
fn a_log_that_begins_at_the_last_position_is_ignored() {
    let mut arena = arena(Limits::default());
    let (board, base) = (arena.board(), Head { position: u64::MAX, hash: Hash([7; 32]) });
    let notices = arena.notices(vec![(log(7), base), (log(8), base)], 0);
    arena.submit(board, notices);
    arena.rest();
    arena.offer(vec![page(board, vec![(log(7), base)], vec![])]);
    for trimmed in [vec![], vec![(log(8), base)], vec![]] {
        arena.offer(vec![page(board, trimmed, vec![run(log(7), base, b"a")])]);
    }
    arena.check_service();
}

#[test]
fn a_story_with_a_hash_before_its_first_record_is_ignored() {
    let mut arena = arena(Limits::default());
    let (group, base) = (GroupId([9; 32]), Head { position: 0, hash: Hash([7; 32]) });
    let topic = Topic::Intents(group);
    arena.offer(vec![page(
        topic,
        vec![],
        vec![Run { records: [b"a", b"b"].iter().collect(), ..run(log(7), Head::START, b"") }],
    )]);
    let cut = Record::Cut(arena.rig.signer(LIAR).sign(Cut { group, bases: vec![(log(7), base)] }));
    let graft = page(topic, vec![(log(7), base)], vec![run(log(7), base, &[1; 65_536])]);
    arena.offer(vec![TopicPage { snapshots: Records::one(&encode(&cut)), ..graft }]);
    arena.check_service();
}

#[test]
fn a_cut_that_names_one_log_over_and_over_costs_little() {
    let mut arena = arena(Limits::default());
    let (group, topic) = (arena.group, Topic::Intents(arena.group));
    let records = [[1; 60_000]; 2].iter().collect();
    arena.offer(vec![page(topic, vec![], vec![Run { log: log(7), after: Head::START, records }])]);
    arena.rest();
    let bases = vec![(log(7), Head { position: 1, hash: Hash([7; 32]) }); 1_400];
    let snapshots = Records::one(&encode(&Record::Cut(arena.rig.signer(LIAR).sign(Cut { group, bases }))));
    arena.offer(vec![TopicPage { snapshots, ..page(topic, vec![], vec![]) }]);
    arena.check_service();
}

/// Any of a relay's logs may be the story that a branch holds.
#[test]
fn a_cut_that_names_countless_logs_beside_a_branch_costs_little() {
    let mut arena = arena(Limits::default());
    let (group, topic) = (arena.group, Topic::Intents(arena.group));
    for records in [[b"a"; 3].iter().collect(), [[1; 60_000]; 2].iter().collect()] {
        arena.offer(vec![page(topic, vec![], vec![Run { log: log(7), after: Head::START, records }])]);
    }
    arena.rest();
    assert!(arena.stored_bytes(0, topic) > 120_000, "the second story was not kept");
    let bases = (0..1_400).map(|_| arena.made_up_head()).collect();
    let snapshots = Records::one(&encode(&Record::Cut(arena.rig.signer(LIAR).sign(Cut { group, bases }))));
    arena.offer(vec![TopicPage { snapshots, ..page(topic, vec![], vec![]) }]);
    arena.check_service();
}

#[test]
fn claims_of_countless_logs_cost_little() {
    let mut arena = arena(Limits::default());
    for _ in 0..2 {
        let heads = (0..150_000).map(|_| arena.made_up_head()).collect();
        arena.tell(node(0, 0), &arena.witness(inbox(1), heads));
    }
    arena.check_service();
}

/// So many relays hold 300 logs of a topic, as after that many crashes, and the rest hold none.
fn arena_with_logs_at(holders: usize) -> Arena {
    let mut arena = arena(Limits::default());
    for relay in 0..holders {
        let mut store = arena.rig.take_out(node(relay, 0)).store_mut().reopened();
        for number in 0..300 {
            let run = run(log(number), Head::START, &number.to_le_bytes());
            let head = Head::START.next(&Record::digest(&inbox(1), &number.to_le_bytes()));
            store.append(&inbox(1), &run, head);
        }
        arena.rig.start(node(relay, 0), store, Boot::Current);
    }
    arena.run_ms(3000);
    for relay in 0..holders {
        let client = arena.rig.connect(node(relay, 0), 1);
        arena.rig.submit(client, inbox(1), 10, false);
    }
    arena
}

#[test]
fn logs_that_two_relays_hold_are_copied_without_a_pause() {
    let mut arena = arena_with_logs_at(2);
    arena.run_ms(20_000);
    assert_eq!(arena.rig.stored(3, inbox(1)).len(), 302);
}

#[test]
fn logs_that_wait_for_a_pause_are_not_forgotten() {
    let mut arena = arena_with_logs_at(1);
    arena.run_ms(20_000);
    let copied = arena.rig.stored(3, inbox(1)).len();
    assert!(copied < 200 && arena.rig.nodes[&node(3, 0)].status().topics_to_repair > 0);
    arena.run_ms(60_000);
    assert!(arena.rig.stored(3, inbox(1)).len() > copied);
}

#[test]
fn a_record_that_fits_no_page_is_not_stored() {
    let mut arena = arena(Limits::default());
    let huge = vec![1; limits::MAX_FRAME_BYTES - 300];
    arena.tell_all(&arena.batch(vec![entry(inbox(1), run(log(7), Head::START, &huge))]));
    arena.offer(vec![page(inbox(1), vec![], vec![run(log(8), Head::START, &huge)])]);
    assert_eq!(arena.stored_bytes(0, inbox(1)), 0);
}

#[test]
fn a_gateway_cannot_spend_what_a_user_has_at_other_relays() {
    let mut arena =
        arena(Limits { user_bytes_per_month: 1 << 20, user_groups_per_month: 3, ..Limits::default() });
    let (device, user, topic) = (arena.mal.identity.device(), arena.mal.identity.user(), inbox(9));
    let mut messages = Vec::new();
    for session in 0..40 {
        let records = Records::one(&arena.record(topic, Kind::Mail, 0, &[1; 60_000]));
        let value = epoch::Value { header: "x".into(), body: "y".into(), welcome: Default::default() };
        let (group, request) = (GroupId(arena.rig.rng.random()), epoch::EpochRequest::Create(value));
        let requests = [
            Request::Submit { topic, records, resend: true, frees: None },
            Request::Epoch { group, request },
        ];
        messages.extend(requests.map(|request| Up::Request { session, device, user, request }));
    }
    arena.tell(node(0, 0), &PeerMessage::Up(LinkFrame { link: 1, sequence: 0, messages }));
    arena.rest();
    assert!((1 << 20..2 << 20).contains(&arena.stored_bytes(0, topic)));

    let edit = arena.record(arena.board(), Kind::Edit, 0, b"edit");
    arena.submit(arena.board(), [edit]);
    let (_, value) =
        tessellate_group::Member::create(&arena.mal.identity, vec![], 0, &mut arena.rig.rng).unwrap();
    let request = epoch::EpochRequest::Create(value.to_wire());
    arena.request(arena.client, Request::Epoch { group: value.group(), request });
    arena.rest();
    assert_eq!(arena.refusals(arena.client), []);
}

#[test]
fn a_relay_cannot_fill_a_users_directory_for_good() {
    let mut arena = arena(Limits::default());
    let records: Records = std::iter::repeat_n(b"x", 1000).collect();
    let digests = vec![Record::digest(&arena.keys(), b"x"); 1000];
    let mut after = Head::START;
    for _ in 0..201 {
        let run = Run { log: log(7), after, records: records.clone() };
        arena.tell(node(0, 0), &arena.batch(vec![entry(arena.keys(), run)]));
        after = after.followed_by(&digests);
    }
    assert!(arena.stored_bytes(0, arena.keys()) > 400_000);
    let packages = arena.record(arena.keys(), Kind::Mail, 0, b"packages");
    arena.submit(arena.keys(), [packages]);
    arena.rest();
    assert_eq!(arena.refusals(arena.client), []);
}

/// The liar's log of the topic gets the record so many times.
fn flood(arena: &mut Arena, topic: Topic, mut record: impl FnMut(&mut Arena) -> Vec<u8>, times: usize) {
    let (log, mut after) = (arena.made_up_head().0, Head::START);
    for _ in 0..times {
        let record = record(arena);
        arena.tell(node(0, 0), &arena.batch(vec![entry(topic, run(log, after, &record))]));
        after = after.next(&Record::digest(&topic, &record));
    }
    arena.rest();
}

#[test]
fn neither_a_relay_nor_a_member_gets_a_record_stored_in_a_groups_own_topic() {
    let mut arena = arena(Limits::default());
    let topic = Topic::Group(arena.group);
    flood(&mut arena, topic, |arena| arena.record(topic, Kind::Edit, 0, b"content"), 3);
    let record = arena.record(topic, Kind::Edit, 0, b"content");
    arena.submit(topic, [record]);
    arena.rest();
    assert!(matches!(arena.refusals(arena.client).last(), Some(Refusal::Malformed(_))));
    assert_eq!((0..4).map(|relay| arena.stored_bytes(relay, topic)).sum::<usize>(), 0);
    arena.check_service();
}

fn with_quota() -> Arena {
    arena(Limits { group_stored_bytes: 4 << 20, ..Limits::default() })
}

fn refusals_of_an_edit(arena: &mut Arena, bytes: usize) -> Vec<Refusal> {
    let edit = arena.record(arena.board(), Kind::Edit, 0, &vec![1; bytes]);
    arena.submit(arena.board(), [edit]);
    arena.rest();
    arena.refusals(arena.client)
}

#[test]
fn a_relay_cannot_fill_a_groups_quota() {
    let mut arena = with_quota();
    let (board, blob) = (arena.board(), Topic::Blob(arena.group.first_board(), BlobId::Long([1; 32])));
    let real = arena.record(board, Kind::Edit, 0, &[1; 60_000]);
    flood(&mut arena, board, |_| real.clone(), 100);
    flood(&mut arena, blob, |arena| arena.record(board, Kind::Chunk, 0, &[1; 60_000]), 100);
    let key = SecretKey::generate(&mut arena.rig.rng);
    let strangers = |arena: &mut Arena| {
        let (author, stream) = (DeviceId(key.public().0), StreamId(arena.rig.rng.random()));
        let header = Header { kind: Kind::Edit, epoch: 0, author, stream, sequence: 0 };
        Record::author(&board, header, &[1; 60_000], &key)
    };
    flood(&mut arena, board, strangers, 100);
    // Its gateway names a member, and hands in what that one has signed for another topic.
    let (device, user) = (arena.mal.identity.device(), arena.mal.identity.user());
    let submissions = (0..100).map(|session| {
        let records = Records::one(&arena.record(blob, Kind::Edit, 0, &[1; 60_000]));
        Up::Request {
            session,
            device,
            user,
            request: Request::Submit { topic: board, records, resend: false, frees: None },
        }
    });
    let messages = submissions.collect();
    arena.tell(node(0, 0), &PeerMessage::Up(LinkFrame { link: 1, sequence: 0, messages }));
    arena.rest();
    assert_eq!(refusals_of_an_edit(&mut arena, 8 << 10), []);
}

#[test]
fn what_a_member_has_stored_at_another_relay_counts_against_the_quota() {
    // Edits have an eighth past the quota. Those under 8 KiB have a reserve, which ends three quotas and 1 MiB past it.
    let cases = [
        (2_700, 8 << 10, false),
        (3_900, 8 << 10, true),
        (2_700, 4, false),
        (3_900, 4, false),
        (12_000, 4, false),
        (13_500, 4, true),
    ];
    for (records, bytes, is_refused) in cases {
        let mut arena = with_quota();
        let board = arena.board();
        flood(&mut arena, board, |arena| arena.record(board, Kind::Edit, 0, &[1; 1_300]), records);
        assert_eq!(
            refusals_of_an_edit(&mut arena, bytes).len(),
            usize::from(is_refused),
            "{records}, {bytes}"
        );
    }
}

#[test]
fn usage_that_an_earlier_version_wrote_as_one_number_still_counts() {
    let mut arena = with_quota();
    let board = arena.board();
    let mut store = arena.rig.take_out(node(0, 0)).store_mut().reopened();
    for id in [&board.key()[..], &arena.group.0[..]] {
        store.put(&[b"u", id].concat(), encode(&4_000_000u64).into());
    }
    arena.rig.start(node(0, 0), store, Boot::Current);
    arena.run_ms(3000);
    flood(&mut arena, board, |arena| arena.record(board, Kind::Edit, 0, &[1; 60_000]), 15);
    let store = arena.rig.nodes.get_mut(&node(0, 0)).unwrap().store_mut();
    let total: u64 = decode(&store.get(&[b"u", &arena.group.0[..]].concat()).unwrap()).unwrap();
    let (stored, charged) = decode(&store.get(&[b"u", &board.key()[..]].concat()).unwrap()).unwrap();
    assert!([total, stored, charged].iter().all(|bytes| (4_800_000..5_000_000).contains(bytes)));
}

#[test]
fn a_relay_takes_only_a_share_of_anothers_reserve() {
    let mut arena = arena(Limits::default());
    arena.rig.nodes.get_mut(&node(0, 0)).unwrap().set_disk_nearly_full(true);
    (1..4)
        .for_each(|relay| arena.rig.cut.extend([(node(0, 0), node(relay, 0)), (node(relay, 0), node(0, 0))]));
    flood(&mut arena, inbox(1), |_| vec![1; 60_000], 800);
    let stored = arena.stored_bytes(0, inbox(1));
    assert!((16 << 20..33 << 20).contains(&stored), "{stored} bytes came out of the reserve");
    arena.offer(vec![page(inbox(2), vec![], vec![run(log(7), Head::START, b"mail")])]);
    assert_eq!(arena.stored_bytes(0, inbox(2)), 0);
}

/// See `journal/bugs/one-relay-fills-the-others.md`.
#[test]
#[should_panic(expected = "a relay has stored without limit")]
fn one_relay_stores_only_so_much_at_another() {
    let limits = Limits { user_bytes_per_month: 1 << 20, group_stored_bytes: 1 << 20, ..Limits::default() };
    let (mut arena, topic, mut after) = (arena(limits), Topic::of_group(GroupId([9; 32])), Head::START);
    for _ in 0..1000 {
        let record = [1; 60_000];
        arena.tell(node(0, 0), &arena.batch(vec![entry(topic, run(log(7), after, &record))]));
        after = after.next(&Record::digest(&topic, &record));
    }
    assert!(arena.stored_bytes(0, topic) < 32 << 20, "a relay has stored without limit");
}

#[test]
fn entries_that_wait_on_a_story_do_not_slow_each_append() {
    let (mut arena, topic) = (arena(Limits::default()), inbox(1));
    let story = |log, byte| Run { log, after: Head::START, records: [[byte; 60_000]; 2].iter().collect() };
    // The second is a branch at once, since it has the name of another relay's log.
    let forged = LogId { relay: RelayId::ALL[2], run: 7 };
    [1, 2].into_iter().for_each(|byte| arena.offer(vec![page(topic, vec![], vec![story(forged, byte)])]));
    let records = [[3; 60_000]; 3].iter().collect();
    arena.tell(node(0, 0), &arena.batch(vec![entry(topic, Run { records, ..story(log(7), 3) })]));
    let after = Head::START.next(&Record::digest(&topic, b"another story"));
    for batch in 0..4u8 {
        let entries = (0..1000).map(|_| entry(topic, run(log(7), after, &[batch]))).collect();
        // These are checked as they come, which this test does not measure.
        let frame = encode(&arena.batch(entries));
        arena.rig.nodes.get_mut(&node(0, 0)).unwrap().handle_peer_frame(
            node(4, 0),
            peer::Lane::Control,
            &frame,
        );
    }
    arena.rest();
    let client = arena.rig.connect(node(1, 0), 2);
    arena.rig.submit(client, topic, 10, false);
    arena.rest();
}
