//! One relay tells two stories, swallows records or stays behind, and boards still come to rest.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, Lie, Message, NamesBoard, Packet, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::merkle::Tree;
use tessellate_wire::peer::{Batch, BatchEntry, PeerMessage};
use tessellate_wire::receipt::Taken;
use tessellate_wire::record::Record;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, RelayId, Topic};

use crate::snapshots::{await_trim, world, write};
use crate::{await_key, meter, move_to, relay_of, request_from, team};

/// Relay 4 sends the run to one peer alone.
pub fn tell(world: &mut World, peer: RelayId, group: GroupId, run: Run) {
    tell_signing_all_but(world, peer, group, run, Vec::new());
}

pub fn tell_signing_all_but(world: &mut World, peer: RelayId, group: GroupId, run: Run, except: Vec<u16>) {
    tell_in(world, peer, Topic::Board(group.first_board()), run, except);
}

pub fn tell_in(world: &mut World, peer: RelayId, topic: Topic, run: Run, except: Vec<u16>) {
    let liar = relay(4);
    let root = Tree::new(run.records.iter().map(|record| Record::digest(&topic, record)).collect()).root();
    let taken = world.signer(liar).sign(Taken { root, except });
    let batch = Batch {
        is_outline: false,
        entries: vec![BatchEntry { topic, run, builds_on: Default::default(), revoked: Default::default() }],
        taken,
        hurried: Default::default(),
        excused: Default::default(),
    };
    let [from, to] = [liar, peer].map(|relay| world.federation().owner(relay, topic.shard()).into());
    world.inject(Packet { from, to, message: Message::Peer(PeerMessage::Batch(batch.into())) });
}

/// Relay 4 gives the run to one device alone.
pub fn show(world: &mut World, device: Dev, group: GroupId, run: Run) {
    let from = world.federation().owner(relay(4), group.shard()).into();
    let message = Message::ToDevice(ToDevice::Run { topic: Topic::Board(group.first_board()), run });
    world.inject(Packet { from, to: device.into(), message });
}

/// The author's relay keeps this edit to itself, and the author is never seen again.
pub fn swallow_last_edit(world: &mut World, author: Dev, board: impl NamesBoard, key: &str) -> Records {
    let swallowed = Rc::new(RefCell::new(Records::default()));
    let stomach = swallowed.clone();
    world.tamper(move |packet| match request_from(packet, author) {
        Some(Request::Submit { topic: Topic::Board(_), records, .. }) => {
            stomach.replace(records.clone());
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.set(author, board, key, "1");
    world.run_for(ms(100));
    world.destroy(author);
    world.stop_tampering();
    swallowed.take()
}

pub fn logs_at(world: &mut World, relay: RelayId, group: GroupId) -> Vec<(LogId, Head)> {
    let owner = world.federation().owner(relay, group.shard());
    world
        .store(owner)
        .logs(&Topic::Board(group.first_board()))
        .iter()
        .map(|span| (span.log, span.head))
        .collect()
}

#[test]
fn two_stories_that_part_after_a_trim_both_reach_every_member() {
    let mut world = world(1, 20);
    let ([ann, bob, cat, dan, eve], group) = team(&mut world);
    write(&mut world, eve, group, 30);
    await_trim(&mut world, group);
    world.distrust(relay(4));
    let (log, after) =
        logs_at(&mut world, relay(4), group).into_iter().find(|(log, _)| log.relay == relay(4)).unwrap();
    let stories =
        [(dan, "dan"), (eve, "eve")].map(|(author, key)| swallow_last_edit(&mut world, author, group, key));
    for (records, peers) in stories.into_iter().zip([[0, 1], [2, 3]]) {
        peers.into_iter().for_each(|peer| {
            tell(&mut world, relay(peer), group, Run { log, after, records: records.clone() })
        });
    }
    for (device, key) in [(ann, "eve"), (bob, "eve"), (cat, "dan")] {
        await_key(&mut world, device, group, key);
        world.restart(device);
        world.run_until("it is synced", |world| {
            world.device(device).board_status(group.first_board()).is_synced
        });
    }
}

#[test]
fn a_relay_that_invents_stories_or_logs_for_a_minute_gets_few_of_them_stored() {
    for (names, most) in [(1, 12), (3_000, 100)] {
        let mut world = World::new(2);
        let ([ann, bob], group) = team(&mut world);
        world.distrust(relay(4));
        for lie in 0..3_000_u64 {
            let (log, records) =
                (LogId { relay: relay(4), run: lie % names }, Records::one(&lie.to_be_bytes()));
            tell(&mut world, relay(0), group, Run { log, after: Head::START, records });
            world.run_for(ms(20));
        }
        let logs = logs_at(&mut world, relay(0), group).len();
        assert!(logs <= most, "{logs} logs were kept");
        world.set(ann, group, "key", "1");
        await_key(&mut world, bob, group, "key");
    }
}

#[test]
fn a_relay_that_swallows_edits_from_before_a_restart_leaves_no_gap() {
    let mut world = World::new(3);
    let ([_, eve], group) = team(&mut world);
    world.distrust(relay(1));
    world.tamper(move |packet| match request_from(packet, eve) {
        Some(Request::Submit { resend: true, .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.set(eve, group, "key", "before");
    world.run_for(ms(100));
    world.restart(eve);
    world.run_for(ms(500));
    world.set(eve, group, "key", "after");
    world.run_for(ms(100));
    world.destroy(eve);
    world.settle();
}

#[test]
fn a_device_leaves_a_relay_that_will_not_learn_its_epoch() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    world.make_liar(relay(4), &[Lie::IgnoreRemovals], 1.0);
    world.commit(ann, group, Change::Rotate);
    world.run_for(Duration::from_secs(2));
    move_to(&mut world, bob, relay(4));
    world.run_until("it has left", |world| relay_of(world, bob).is_some_and(|at| at != relay(4)));
}

#[test]
fn an_edit_that_a_relay_shows_only_to_its_own_devices_reaches_every_member() {
    let mut world = World::new(5);
    let ([ann, bob, eve], group) = team(&mut world);
    move_to(&mut world, eve, relay(1));
    world.distrust(relay(1));
    world.tamper(move |packet| {
        let board = Topic::Board(group.first_board());
        let is_of_board = match &packet.message {
            Message::Peer(PeerMessage::Batch(batch)) => {
                batch.entries.iter().any(|entry| entry.topic == board)
            }
            Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { .. })) => true,
            _ => false,
        };
        if is_of_board && packet.from.relay() == Some(relay(1)) { Fate::Drop } else { Fate::Deliver }
    });
    world.set(eve, group, "key", "eve");
    await_key(&mut world, bob, group, "key");
    world.destroy(eve);
    await_key(&mut world, ann, group, "key");
}

#[test]
fn a_batch_cannot_add_to_another_relays_log() {
    let mut world = World::new(6);
    let ([ann, _], group) = team(&mut world);
    write(&mut world, ann, group, 1);
    world.run_for(Duration::from_secs(1));
    world.distrust(relay(4));
    let logs = logs_at(&mut world, relay(1), group);
    tell(
        &mut world,
        relay(1),
        group,
        Run { log: logs[0].0, after: logs[0].1, records: Records::one(b"forged") },
    );
    world.run_for(Duration::from_secs(1));
    assert_eq!(logs_at(&mut world, relay(1), group), logs);
}

#[test]
fn a_device_goes_back_to_a_relay_that_withholds_only_once_in_a_minute() {
    let mut world = World::new(7);
    let ([ann, bob], group) = team(&mut world);
    world.make_liar(relay(1), &[Lie::Withhold], 1.0);
    let returns = meter(&mut world, move |packet| {
        let is_hello = matches!(packet.message, Message::ToRelay(ToRelay::Hello(_)));
        usize::from(is_hello && packet.from == bob.into() && packet.to.relay() == Some(relay(1)))
    });
    for second in 0..70 {
        [ann, bob].into_iter().for_each(|device| _ = world.set(device, group, "key", &second.to_string()));
        world.run_for(Duration::from_secs(1));
    }
    assert!(returns.get() <= 1 && relay_of(&world, bob) != Some(relay(1)), "{} returns", returns.get());
}

#[test]
fn a_batch_that_has_to_wait_is_signed_for_although_another_relay_sends_the_same_records() {
    let mut world = World::new(8);
    let ([ann, bob], group) = team(&mut world);
    world.run_for(Duration::from_secs(5));
    world.distrust(relay(4));
    let submitted = Rc::new(RefCell::new(Records::default()));
    let copy = submitted.clone();
    // Only relay 2 can save Ann's edit, and must first pull Bob's.
    world.tamper(move |packet| {
        if let Some(Request::Submit { records, .. }) = request_from(packet, ann) {
            copy.replace(records.clone());
        }
        let [from, to] = [packet.from, packet.to].map(|place| place.relay().map(RelayId::index));
        match (&packet.message, from, to) {
            (Message::Peer(PeerMessage::Batch(_)), Some(1), Some(2)) => Fate::Drop,
            (Message::Peer(PeerMessage::Receipt(_)), Some(1 | 3 | 4), Some(0)) => Fate::Drop,
            (Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { .. })), _, Some(2)) => {
                Fate::Delay(ms(500))
            }
            _ => Fate::Deliver,
        }
    });
    world.set(bob, group, "bob", "1");
    await_key(&mut world, ann, group, "bob");
    let edit = world.set(ann, group, "ann", "1");
    world.run_for(ms(200));
    let run = Run { log: LogId { relay: relay(4), run: 1 }, after: Head::START, records: submitted.take() };
    tell(&mut world, relay(2), group, run);
    assert!(world.run_within(ms(1500), |world| world.is_saved(edit)), "it had to be sent again");
}

#[test]
fn a_relay_that_never_answers_pulls_does_not_keep_a_board_from_one_that_returns() {
    for seed in 0..5 {
        let mut world = World::new(seed);
        let ([ann, bob], group) = team(&mut world);
        world.isolate(relay(3));
        let before = logs_at(&mut world, relay(3), group);
        world.set(bob, group, "missed", "1");
        world.run_for(Duration::from_secs(10));
        let missed =
            logs_at(&mut world, relay(1), group).into_iter().find(|log| !before.contains(log)).unwrap();
        // It is the nearest, and so is asked first.
        world.distrust(relay(0));
        world.tamper(|packet| match packet.message {
            Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { .. }))
                if packet.from.relay() == Some(relay(0)) =>
            {
                Fate::Drop
            }
            _ => Fate::Deliver,
        });
        world.heal();
        let is_repaired = (0..30).any(|_| {
            world.set(ann, group, "typing", "1");
            world.run_for(ms(500));
            logs_at(&mut world, relay(3), group).contains(&missed)
        });
        assert!(is_repaired, "seed {seed}");
    }
}

/// Ann's edit gets no further than `taker` and Cat, and Cat's builds on it. Neither returns, and relay 4 lies for good.
fn settle_with_an_edit_lost_at(taker: RelayId) {
    let mut world = World::new(8);
    let ([ann, bob, cat], group) = team(&mut world);
    [ann, cat].into_iter().for_each(|device| move_to(&mut world, device, taker));
    world.distrust(relay(4));
    world.let_lies_last();
    let run_of = |relay, records| Run { log: LogId { relay, run: 1 }, after: Head::START, records };
    let run = run_of(taker, swallow_last_edit(&mut world, ann, group, "key"));
    let from = world.federation().owner(taker, group.shard()).into();
    let message = Message::ToDevice(ToDevice::Run { topic: Topic::Board(group.first_board()), run });
    world.inject(Packet { from, to: cat.into(), message });
    await_key(&mut world, cat, group, "key");
    let second = run_of(relay(4), swallow_last_edit(&mut world, cat, group, "key"));
    (0..4).for_each(|seat| tell(&mut world, relay(seat), group, second.clone()));
    world.run_for(Duration::from_secs(2));
    assert!(world.device(bob).board_state(group.first_board()).unwrap().is_missing_dependencies());
    world.settle();
}

#[test]
fn a_board_rests_with_a_gap_that_only_a_liar_could_fill() {
    settle_with_an_edit_lost_at(relay(4));
}

#[test]
#[should_panic(expected = "has a gap")]
fn the_checks_excuse_no_gap_for_an_edit_that_the_liar_never_had() {
    settle_with_an_edit_lost_at(relay(0));
}
