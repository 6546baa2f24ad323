//! Records that go to relays with viewers ahead of their batch.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, World, ms, relay};
use tessellate_wire::epoch::EpochPeerMessage::Accept;
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::merkle::Tree;
use tessellate_wire::peer::{BatchEntry, Instalment, PeerMessage, PresenceMessage, Seal};
use tessellate_wire::receipt::Taken;
use tessellate_wire::{GroupId, Hash, Topic};

use crate::late_relays::{handed_to, is_epoch_news_for, with_eve_at_relay_4};
use crate::{add_member, await_key, cut_from_peers, meter, pin, team};

fn instalment_for(packet: &Packet, seat: usize) -> Option<&Instalment> {
    match &packet.message {
        Message::Peer(PeerMessage::Batch(batch)) if packet.to.relay() == Some(relay(seat)) => Some(batch),
        _ => None,
    }
}

fn is_forward_for(packet: &Packet, seat: usize) -> bool {
    instalment_for(packet, seat).is_some_and(|instalment| instalment.seal.is_none())
}

/// Counts the boards' records that the relay is sent in forwards, and in the rest of their batches.
fn records_for(world: &mut World, seat: usize) -> [Rc<Cell<usize>>; 2] {
    [false, true].map(|is_sealed| {
        world.meter_or_none(move |packet| {
            let instalment = instalment_for(packet, seat).filter(|it| it.seal.is_some() == is_sealed);
            let entries = instalment.into_iter().flat_map(|instalment| &instalment.entries);
            let boards = entries.filter(|entry| matches!(entry.topic, Topic::Board(_)));
            boards.map(|entry| entry.run.records.iter().count()).sum()
        })
    })
}

/// Records then reach the relay only as forwards.
fn leave_only_forwards(world: &mut World, seat: usize) {
    world.tamper(move |packet| {
        let has_records =
            matches!(packet.message, Message::Peer(PeerMessage::Batch(_) | PeerMessage::Repair(_)));
        let is_lost = has_records && packet.to.relay() == Some(relay(seat)) && !is_forward_for(packet, seat);
        if is_lost { Fate::Drop } else { Fate::Deliver }
    });
}

fn type_slowly(world: &mut World, author: Dev, group: GroupId, keystrokes: usize) {
    for keystroke in 0..keystrokes {
        let edit = world.set(author, group, "text", &keystroke.to_string());
        world.run_for(ms(400));
        assert!(world.is_saved(edit));
    }
}

#[test]
fn a_viewer_does_not_wait_for_the_batch() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.run_for(Duration::from_secs(2));
    leave_only_forwards(&mut world, 1);
    world.set(ann, group, "early", "1");
    assert!(world.run_within(ms(100), |world| world.board(bob, group).contains_key("early")));
    world.stop_tampering();
    world.settle();
}

#[test]
fn a_record_crosses_each_trunk_once_and_early_only_towards_viewers() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    type_slowly(&mut world, ann, group, 2);
    let [viewed, unviewed] = [1, 2].map(|seat| records_for(&mut world, seat));
    let counts = || [&viewed, &unviewed].map(|counts| counts.each_ref().map(|count| count.take()));
    type_slowly(&mut world, ann, group, 10);
    assert_eq!(counts(), [[10, 0], [0, 10]]);
    world.close(bob, group);
    world.run_for(Duration::from_secs(1));
    type_slowly(&mut world, ann, group, 10);
    assert_eq!(counts(), [[1, 9], [0, 10]]);
    world.open(bob, group);
    world.run_for(Duration::from_secs(1));
    type_slowly(&mut world, ann, group, 10);
    assert_eq!(counts(), [[10, 0], [0, 10]]);
}

#[test]
fn a_relay_whose_word_of_a_viewer_was_lost_repeats_it() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    world.close(bob, group);
    type_slowly(&mut world, ann, group, 3);
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Presence(PresenceMessage::Viewers { .. })) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.open(bob, group);
    world.run_for(Duration::from_secs(1));
    world.stop_tampering();
    let counts = records_for(&mut world, 1);
    type_slowly(&mut world, ann, group, 10);
    assert_eq!(counts.map(|count| count.get()), [9, 1]);
}

#[test]
fn a_batch_that_overtakes_its_forwards_is_signed_for_when_they_come() {
    let mut world = World::new(4);
    let ([ann, _], group) = team(&mut world);
    type_slowly(&mut world, ann, group, 2);
    let counts = records_for(&mut world, 1);
    let held = Rc::new(Cell::new(Vec::new()));
    let holding = held.clone();
    world.tamper(move |packet| {
        if is_forward_for(packet, 1) {
            holding.set([vec![packet.clone()], holding.take()].concat());
        }
        let is_lost = is_forward_for(packet, 1) || (2..5).any(|seat| instalment_for(packet, seat).is_some());
        if is_lost { Fate::Drop } else { Fate::Deliver }
    });
    let edits = ["a", "b", "c"].map(|key| {
        world.run_for(ms(20));
        world.set(ann, group, key, "1")
    });
    world.run_for(ms(150));
    assert!(!edits.iter().any(|edit| world.is_saved(*edit)));
    held.take().into_iter().for_each(|packet| world.inject(packet));
    assert!(world.run_within(ms(150), |world| edits.iter().all(|edit| world.is_saved(*edit))));
    assert_eq!(counts.map(|count| count.get()), [3, 0]);
    world.stop_tampering();
    world.settle();
}

#[test]
fn a_forward_that_could_not_be_stored_is_not_signed_for() {
    let mut world = World::new(5);
    let ([ann, _], group) = team(&mut world);
    type_slowly(&mut world, ann, group, 2);
    let mut forwards = 0;
    world.tamper(move |packet| {
        forwards += usize::from(is_forward_for(packet, 1));
        let is_repair = matches!(packet.message, Message::Peer(PeerMessage::Repair(_)));
        if is_repair || (forwards == 1 && is_forward_for(packet, 1)) { Fate::Drop } else { Fate::Deliver }
    });
    let [whole, partial] = [true, false].map(|is_whole| {
        world.meter_or_none(move |packet| match &packet.message {
            Message::Peer(PeerMessage::Receipt(receipt)) if receipt.relay == relay(1) => {
                (receipt.statement.except.is_empty() == is_whole).into()
            }
            _ => 0,
        })
    });
    for key in ["lost", "past the gap"] {
        world.set(ann, group, key, "1");
        world.run_for(ms(100));
    }
    assert_eq!((whole.get(), partial.get()), (0, 1));
    world.stop_tampering();
    world.settle();
}

/// Relay 4 has Eve seated, and hears of her removal only by the marks on what Ann sends.
fn assert_forwards_are_kept_from_eve(mut world: World, [ann, bob, eve]: [Dev; 3], group: GroupId) {
    let (handed, [forwarded, _]) = (handed_to(&mut world, eve), records_for(&mut world, 4));
    leave_only_forwards(&mut world, 4);
    type_slowly(&mut world, ann, group, 3);
    assert_eq!((forwarded.get(), handed.get()), (3, 0));
    world.stop_tampering();
    world.settle();
    assert_eq!(world.board(bob, group), world.board(ann, group));
}

/// She is only a viewer, so her removal puts no fence in the log, at which relay 4 would stop anyway.
fn with_a_viewer_at_a_deaf_relay(seed: u64) -> (World, [Dev; 3], GroupId) {
    let (mut world, [ann, bob, _], group) = with_eve_at_relay_4(seed);
    let eve = add_member(&mut world, ann, group, 4, Role::Viewer);
    pin(&mut world, eve, relay(4));
    world.open(eve, group);
    type_slowly(&mut world, ann, group, 5);
    world.run_for(Duration::from_secs(10));
    world.tamper(|packet| if is_epoch_news_for(packet, relay(4)) { Fate::Drop } else { Fate::Deliver });
    (world, [ann, bob, eve], group)
}

#[test]
fn a_forward_does_not_overtake_a_removal() {
    let (mut world, [ann, bob, eve], group) = with_a_viewer_at_a_deaf_relay(6);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    assert_forwards_are_kept_from_eve(world, [ann, bob, eve], group);
}

#[test]
fn a_forward_does_not_overtake_a_removal_at_a_relay_that_returns() {
    let (mut world, [ann, bob, eve], group) = with_a_viewer_at_a_deaf_relay(7);
    cut_from_peers(&mut world, relay(4));
    world.run_for(Duration::from_secs(3));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.heal();
    [bob, eve].into_iter().for_each(|device| pin(&mut world, device, relay(4)));
    world.run_for(ms(600));
    assert_forwards_are_kept_from_eve(world, [ann, bob, eve], group);
}

#[test]
fn a_suspended_viewer_is_handed_no_forward_and_others_are() {
    let (mut world, [ann, bob, eve], group) = with_eve_at_relay_4(8);
    let cat = add_member(&mut world, ann, group, 2, Role::Editor);
    world.open(cat, group);
    world.run_for(Duration::from_secs(5));
    let proposed = meter(&mut world, |packet| {
        let is_proposal = matches!(packet.message, Message::Peer(PeerMessage::Epoch(Accept { .. })));
        (is_proposal && is_epoch_news_for(packet, relay(4))).into()
    });
    // The commit waits for relay 3.
    world.tamper(|packet| if is_epoch_news_for(packet, relay(3)) { Fate::Drop } else { Fate::Deliver });
    let earlier = world.group(ann, group).unwrap().epoch;
    world.change(ann, group, Change::Remove { user: world.user(eve) });
    world.run_until("the removal is proposed", |_| proposed.get() > 0);
    world.run_for(ms(200));
    leave_only_forwards(&mut world, 4);
    let handed = handed_to(&mut world, eve);
    world.set(cat, group, "secret", "1");
    await_key(&mut world, bob, group, "secret");
    assert_eq!((handed.get(), world.group(bob, group).unwrap().epoch), (0, earlier));
    world.stop_tampering();
    world.settle();
}

/// The last bytes of a stored forward would otherwise pass for the digest of a record that the relay lacks.
#[test]
fn a_forward_cannot_be_sealed_as_an_outline() {
    let mut world = World::new(9);
    let ([_], group) = team(&mut world);
    world.run_for(Duration::from_secs(2));
    let [from, to] = [4, 0].map(|seat| world.federation().owner(relay(seat), group.shard()).into());
    let digest = Hash([7; 32]);
    let root = Tree::new(vec![digest]).root();
    let receipts = world.meter_or_none(move |packet| {
        matches!(&packet.message, Message::Peer(PeerMessage::Receipt(it)) if it.statement.root == root).into()
    });
    let run =
        Run { log: LogId { relay: relay(4), run: 1 }, after: Head::START, records: Records::one(&digest.0) };
    let entry = BatchEntry {
        topic: Topic::of_group(group),
        run,
        builds_on: Default::default(),
        revoked: Default::default(),
    };
    let taken = world.signer(relay(4)).sign(Taken { root, except: Vec::new() });
    let seal = Seal { taken, hurried: Default::default(), excused: Default::default(), is_outline: true };
    world.distrust(relay(4));
    for (entries, seal) in [(vec![entry], None), (Vec::new(), Some(seal))] {
        let instalment = Instalment { batch: 1, forwarded: vec![0], entries, seal };
        world.inject(Packet { from, to, message: Message::Peer(PeerMessage::Batch(instalment)) });
    }
    world.run_for(Duration::from_secs(1));
    assert_eq!(receipts.get(), 0);
}
