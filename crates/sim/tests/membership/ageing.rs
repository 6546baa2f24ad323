//! What a relay keeps of a group as the years pass.

use std::collections::BTreeMap;

use rand::SeedableRng;
use tessellate_device::membership::Change;
use tessellate_group::Mail;
use tessellate_sim::{Dev, Message, Packet, Setup, World, keys_mail, ms, relay};
use tessellate_wire::device::{Request, ToRelay};
use tessellate_wire::{GroupId, RelayId, Rng, Topic, encode};

use crate::support::{DAY_S, Membership, seconds};

/// Bytes by a row's table, or by the kind of a topic.
fn holdings(world: &mut World, relay: RelayId, group: GroupId) -> BTreeMap<String, i64> {
    let owner = world.federation().owner(relay, group.shard());
    let (store, mut bytes) = (world.store(owner), BTreeMap::<String, i64>::new());
    for (key, value) in store.scan(&[]..&[u8::MAX], usize::MAX) {
        *bytes.entry(char::from(key[0]).into()).or_default() += (key.len() + value.len()) as i64;
    }
    for topic in store.topics(&[], usize::MAX) {
        let kind = match topic {
            Topic::Board(_) => "board",
            Topic::Blob(..) => "blobs",
            Topic::Intents(_) => "intents",
            Topic::Keys(_) => "keys",
            Topic::Inbox(_) => "inbox",
            Topic::Lifts(_) => "lifts",
            Topic::Group(_) => unreachable!("it has no records"),
        };
        for span in store.logs(&topic) {
            let run = store.read(&topic, span.log, span.base.position, usize::MAX);
            *bytes.entry(kind.into()).or_default() += run.map_or(0, |run| run.records.0.len() as i64);
            *bytes.entry("heads".into()).or_default() += encode(&span).len() as i64;
        }
    }
    bytes
}

/// The table with one row for each reader that has left, which goes after a week.
const LAST_SENT: &str = "z";

/// Repeats something, and returns the bytes that a relay has gained each time.
fn cost(world: &mut World, group: GroupId, what: &str, act: impl Fn(&mut World, usize)) -> i64 {
    const TIMES: i64 = 20;
    let before = holdings(world, relay(4), group);
    (0..TIMES as usize).for_each(|nth| act(world, nth));
    world.run_for(seconds(60));
    let mut gained = holdings(world, relay(4), group);
    gained.iter_mut().for_each(|(kind, bytes)| *bytes = (*bytes - before.get(kind).unwrap_or(&0)) / TIMES);
    gained.retain(|kind, bytes| *bytes != 0 && kind != LAST_SENT);
    let total = gained.values().sum();
    println!("{what}: {total} bytes, {gained:?}");
    total
}

/// These are the figures in docs/storage.md, with a little room. No epoch is old enough to be dropped.
#[test]
fn what_no_snapshot_frees_is_small() {
    let mut world = World::new(1);
    let (members, [guest]): ([Dev; 5], _) = (world.add_users(), world.add_users());
    let group = world.group_of(members[0], &members[1..]);
    members.iter().zip(RelayId::ALL).for_each(|(member, relay)| world.prefer_relay(*member, relay));
    world.run_for(seconds(60));

    let rotation = cost(&mut world, group, "a key rotation", |world, nth| {
        world.commit(members[nth % 5], group, Change::Rotate);
    });
    let visit = cost(&mut world, group, "adding and removing a user", |world, _| {
        world.commit(members[0], group, world.adding(&[guest]));
        // By then it has replaced the key package.
        world.run_for(seconds(12));
        world.commit(members[0], group, world.removing(guest));
    });
    let start = cost(&mut world, group, "a device's restart", |world, nth| {
        world.restart(members[nth % 5]);
        world.run_for(seconds(2));
    });
    let edit = cost(&mut world, group, "an edit", |world, nth| world.save(members[nth % 5], group, "key"));
    let crash = cost(&mut world, group, "a node's crash and an edit", |world, nth| {
        world.restart(relay(nth % 5));
        world.run_for(seconds(20));
        world.save(members[nth % 5], group, "key");
    });
    assert!(rotation < 3_500 && visit < 7_500 && start == 0 && crash - edit < 100);
    let (logs, last_sent) = (5 + 20, holdings(&mut world, relay(4), group)[LAST_SENT]);
    assert!(last_sent <= members.len() as i64 * (90 + 12 * logs), "{last_sent} bytes");
}

#[test]
#[should_panic(expected = "a membership that has ended leaves")]
fn memberships_that_have_ended_leave_nothing_in_a_users_directory_and_inbox() {
    let mut world = World::new(1);
    let [ann, guest] = world.add_users();
    let group = world.group_of(ann, &[]);
    let mut held = Vec::new();
    for _ in 0..2 {
        for _ in 0..20 {
            world.commit(ann, group, world.adding(&[guest]));
            world.run_for(seconds(12));
            world.commit(ann, group, world.removing(guest));
        }
        RelayId::ALL.into_iter().for_each(|relay| world.jump_clock(relay, 400 * DAY_S, ms(0)));
        world.run_for(seconds(120));
        let holdings = holdings(&mut world, relay(4), group);
        held.push(holdings["keys"] + holdings["inbox"]);
    }
    let each = (held[1] - held[0]) / 20;
    assert!(each < 100, "a membership that has ended leaves {each} bytes");
}

#[test]
fn a_directory_that_has_taken_all_the_records_that_it_may_takes_more_later() {
    let mut setup = Setup::new(1);
    (setup.limits.group_records_per_s, setup.limits.device_bytes_per_s) = (u32::MAX, u32::MAX);
    let mut world = World::with(setup);
    let [ann] = world.add_users();
    (1..5).for_each(|seat| world.kill(relay(seat)));
    (1..5).for_each(|seat| world.cut(ann, relay(seat)));
    world.run_for(seconds(10));
    let identity = world.device(ann).membership().identity().clone();
    let (topic, mut rng) = (Topic::Keys(world.user(ann)), Rng::seed_from_u64(1));
    let owner = world.federation().owner(relay(0), topic.shard());
    let mut takes = |world: &mut World, count: usize| {
        // One that the relay holds already would not be stored again.
        let (_, record) = keys_mail(&identity, &Mail::Invitation(GroupId([0; 32])), &mut rng);
        let held = |world: &mut World| -> u64 {
            world.store(owner).logs(&topic).iter().map(|span| span.head.position).sum()
        };
        let (before, records) = (held(world), std::iter::repeat_n(&record[..], count).collect());
        let message =
            Message::ToRelay(ToRelay::Request(Request::Submit { topic, records, resend: true, frees: None }));
        world.inject(Packet { from: ann.into(), to: owner.into(), message });
        world.run_for(seconds(6));
        held(world) > before
    };
    let taken = (0..30).take_while(|_| takes(&mut world, 10_000)).count();
    assert!((19..=21).contains(&taken), "{taken}");
    (1..5).for_each(|seat| world.start(relay(seat)));
    RelayId::ALL.into_iter().for_each(|relay| world.jump_clock(relay, 10 * DAY_S, ms(0)));
    world.run_for(seconds(30));
    assert!(takes(&mut world, 10_000), "the directory is closed for good");
}

/// Default settings, with the clocks moved on a week at a time. One of the six devices is lost for good.
#[test]
fn a_group_that_rotates_weekly_stops_growing_but_for_its_keys() {
    const YEARS: usize = 6;
    let mut world = World::new(1);
    let (members, [lost]): ([Dev; 5], _) = (world.add_users(), world.add_users());
    let group = world.group_of(members[0], &[&members[1..], &[lost]].concat());
    members.iter().zip(RelayId::ALL).for_each(|(member, relay)| world.prefer_relay(*member, relay));
    world.save(members[0], group, "first");
    world.commit(lost, group, Change::Rotate);
    world.kill(lost);

    // A peak may hold one checkpoint's epochs more or less, by how the checkpoints fall.
    let (mut troughs, mut peaks) = ([i64::MAX; YEARS], [0; YEARS]);
    for (year, trough) in troughs.iter_mut().enumerate() {
        for _week in 0..52 {
            RelayId::ALL.into_iter().for_each(|relay| world.jump_clock(relay, 7 * DAY_S, ms(0)));
            members.iter().for_each(|member| _ = world.commit(*member, group, Change::Rotate));
            let held: i64 = holdings(&mut world, relay(4), group).values().sum();
            (*trough, peaks[year]) = (held.min(*trough), held.max(peaks[year]));
        }
        let epoch = world.epoch(members[4], group);
        println!(
            "year {}: {epoch} epochs, at least {trough} bytes; now {:?}",
            year + 1,
            holdings(&mut world, relay(4), group)
        );
    }
    let rotations = 5 * 52 * (YEARS as i64 - 2);
    let per_rotation = (troughs[YEARS - 1] - troughs[1]) / rotations;
    println!("a rotation, in the long run: {per_rotation} bytes");
    assert!(per_rotation < 200);
    let one_checkpoints_epochs = 64 * 2_200;
    assert!(peaks[YEARS - 1] - peaks[1] < 200 * rotations + one_checkpoints_epochs, "{peaks:?}");

    members.into_iter().for_each(|member| world.kill(member));
    world.start(lost);
    world.await_key(lost, group, "first");
    world.run_until("it has caught up", |world| world.epoch(lost, group) > 5 * 52 * YEARS as u64);
    world.save(lost, group, "found");
}
