//! Dropping spent intents.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tessellate_device::membership::Change;
use tessellate_sim::{Fate, Message, Packet, Place, World, relay};
use tessellate_wire::log::{Head, LogId, Records};
use tessellate_wire::merkle::Tree;
use tessellate_wire::peer::{Batch, BatchEntry, PeerMessage};
use tessellate_wire::receipt::Taken;
use tessellate_wire::record::{Cut, Record};
use tessellate_wire::repair::{Holding, RepairMessage};
use tessellate_wire::{GroupId, Hash, Topic, encode};

use crate::support::{Membership, seconds};

fn records_held(world: &mut World, seat: usize, group: GroupId) -> u64 {
    let owner = world.federation().owner(relay(seat), group.shard());
    world
        .store(owner)
        .logs(&Topic::Intents(group))
        .iter()
        .map(|span| span.head.position - span.base.position)
        .sum()
}

#[test]
fn relays_that_missed_dropped_intents_sign_for_later_ones() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.prefer_relay(ann, relay(0));
    world.kill(relay(3));
    (0..40).for_each(|_| _ = world.commit(ann, group, Change::Rotate));
    world.wipe(relay(4));
    world.settle();
    assert!((0..5).all(|seat| records_held(&mut world, seat, group) < 20));
    [1, 2].into_iter().for_each(|seat| world.kill(relay(seat)));
    world.commit(ann, group, Change::Rotate);
}

/// The leaver's request is saved at the liar and one other relay. The only member who can commit it uses a third.
#[test]
fn a_liar_cannot_hide_a_waiting_intent_under_a_cut() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let (liar, signer) = (relay(0), world.signer(relay(0)).clone());
    world.distrust(liar);
    world.prefer_relay(bob, liar);
    world.prefer_relay(ann, relay(4));
    world.run_for(seconds(20));
    world.kill(ann);
    let misled = [2, 3, 4].map(|seat| Place::from(relay(seat)));
    misled.into_iter().for_each(|place| world.cut(relay(1), place));
    world.tamper(move |packet: &mut Packet| {
        if packet.from.relay() != Some(liar) || packet.to.relay().is_none_or(|to| to.index() < 2) {
            return Fate::Deliver;
        }
        match &mut packet.message {
            Message::Peer(PeerMessage::Batch(_)) => return Fate::Drop,
            Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) => {
                for page in pages.iter_mut().filter(|page| page.holding.topic == Topic::Intents(group)) {
                    let own = page.holding.heads.iter().filter(|(log, _)| log.relay == liar);
                    let far = Head { position: 1_000, hash: Hash::ZERO };
                    let cut = Cut { group, bases: own.map(|(log, _)| (*log, far)).collect() };
                    (page.snapshots, page.runs) =
                        (Records::one(&encode(&Record::Cut(signer.sign(cut)))), Vec::new());
                }
            }
            _ => {}
        }
        Fate::Deliver
    });
    world.change(bob, group, Change::Leave);
    world.run_for(seconds(2));
    world.destroy(bob);
    world.run_for(seconds(40));
    let owner = world.federation().owner(relay(4), group.shard());
    assert!(world.store(owner).logs(&Topic::Intents(group)).iter().any(|span| span.base.position == 1_000));
    world.kill(liar);
    world.heal();
    world.run_for(seconds(40));

    world.start(ann);
    world.open(ann, group);
    world.run_for(seconds(20));
    world.assert_members(group, &[ann]);
}

/// Where an origin has lied, relays keep its true story as a branch, and may cut all of that before another has
/// asked for it. Here they only say so.
#[test]
fn a_story_that_has_been_cut_whole_is_not_pulled_for_ever() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.commit(ann, group, Change::Rotate);
    let head = Head { position: 1, hash: Hash([1; 32]) };
    let story = (LogId { relay: relay(0), run: 1 }.branch(&head.hash), head);
    world.tamper(move |packet| {
        let is_intents = |holding: &Holding| holding.topic == Topic::Intents(group);
        match &mut packet.message {
            _ if packet.to.relay() != Some(relay(4)) => {}
            Message::Peer(PeerMessage::Repair(RepairMessage::Changes(changes))) => {
                let holdings = changes.holdings.iter_mut().filter(|holding| is_intents(holding));
                holdings.for_each(|holding| holding.heads.push(story));
            }
            Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) => {
                for page in pages.iter_mut().filter(|page| is_intents(&page.holding)) {
                    page.holding.heads.push(story);
                    page.trimmed.push(story);
                }
            }
            _ => {}
        }
        Fate::Deliver
    });
    world.wipe(relay(4));
    world.settle();
}

/// The batches arrive after the relay has skipped to the cut, and the last one under it ends at the cut's very hash.
#[test]
fn a_relay_signs_for_no_intent_that_it_has_skipped() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.run_for(seconds(5));
    let late = Rc::new(RefCell::new(Vec::new()));
    let held = late.clone();
    let owner = world.federation().owner(relay(3), group.shard());
    world.tamper(move |packet| match &packet.message {
        Message::Peer(PeerMessage::Batch(_)) if packet.to.relay() == Some(relay(1)) => {
            held.borrow_mut().push(Packet { to: owner.into(), ..packet.clone() });
            Fate::Deliver
        }
        Message::Peer(PeerMessage::Batch(_) | PeerMessage::Repair(_)) if packet.to == owner.into() => {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    (0..40).for_each(|_| _ = world.commit(ann, group, Change::Rotate));
    world.stop_tampering();
    world.settle();
    let base = world.store(owner).logs(&Topic::Intents(group))[0].base.position;
    assert!(base > 10);

    let receipts = Rc::new(RefCell::new(Vec::new()));
    let signed = receipts.clone();
    world.watch(move |packet| {
        if let Message::Peer(PeerMessage::Receipt(receipt)) = &packet.message {
            signed.borrow_mut().push(receipt.statement.clone());
        }
    });
    let mut skipped = Vec::new();
    for packet in late.take() {
        if let Message::Peer(PeerMessage::Batch(batch)) = &packet.message
            && matches!(&batch.entries[..], [one] if one.topic == Topic::Intents(group) && one.run.after.position < base)
        {
            skipped.push(batch.seal.as_ref().unwrap().taken.statement.root);
            world.inject(packet);
        }
    }
    world.run_for(seconds(2));
    // The origin may also send a later batch again, which the relay does hold.
    receipts.borrow_mut().retain(|stored| skipped.contains(&stored.root));
    assert!(!skipped.is_empty() && receipts.borrow().len() >= skipped.len());
    assert!(receipts.borrow().iter().all(|stored| !stored.except.is_empty()), "{receipts:?}");
}

/// The run begins under the cut, and ends at a record that the relay has pulled.
#[test]
fn nor_for_one_in_an_outline_that_reaches_past_the_cut() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    world.prefer_relay(ann, relay(0));
    let group = world.group_of(ann, &[]);
    world.run_for(seconds(5));
    world.kill(relay(3));
    let (topic, entries) = (Topic::Intents(group), Rc::new(RefCell::new(BTreeMap::new())));
    let sent = entries.clone();
    world.watch(move |packet| {
        if let Message::Peer(PeerMessage::Batch(batch)) = &packet.message
            && batch.seal.as_ref().is_some_and(|seal| !seal.is_outline && seal.taken.relay == relay(0))
        {
            let intents = batch.entries.iter().filter(|entry| entry.topic == topic);
            sent.borrow_mut().extend(intents.map(|entry| (entry.run.after.position, entry.clone())));
        }
    });
    (0..40).for_each(|_| _ = world.commit(ann, group, Change::Rotate));
    world.run_for(seconds(60));
    world.settle();
    let [origin, late] = [0, 3].map(|seat| world.federation().owner(relay(seat), group.shard()));
    let entries: Vec<BatchEntry> = entries.take().into_values().collect();
    let mut entry = entries[0].clone();
    entry.run.records = entries.iter().flat_map(|entry| entry.run.records.iter()).collect();
    let logs = world.store(late).logs(&topic);
    assert!(logs.iter().any(|span| span.log == entry.run.log && span.base.position > 10));

    let digests = Record::digests(entry.run.records.iter().map(|record| (&topic, record)));
    let root = Tree::new(digests.clone()).root();
    let taken = world.signer(relay(0)).sign(Taken { root, except: Vec::new() });
    let batch = Batch {
        entries: vec![entry],
        taken,
        hurried: Default::default(),
        excused: Default::default(),
        is_outline: false,
    };
    let left_out = Rc::new(RefCell::new(None));
    let seen = left_out.clone();
    world.watch(move |packet| {
        if let Message::Peer(PeerMessage::Receipt(receipt)) = &packet.message
            && receipt.statement.root == root
        {
            seen.replace(Some(receipt.statement.except.clone()));
        }
    });
    let message = Message::Peer(PeerMessage::Batch(batch.into_outline(&digests).into()));
    world.inject(Packet { from: origin.into(), to: late.into(), message });
    world.run_until("it has answered", |_| left_out.borrow().is_some());
    assert!(left_out.take().unwrap().contains(&0), "it signs for an intent that it never stored");
}
