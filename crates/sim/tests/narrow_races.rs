//! Rules whose breach needs a race so narrow that thousands of seeds do not meet it.

use std::cell::Cell;
use std::rc::Rc;

use tessellate_device::membership::{Change, Host, Role};
use tessellate_sim::{Dev, Fate, Lie, Message, Place, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::ids::SHARDS;
use tessellate_wire::log::Records;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::receipt::{SavedProof, Stored};
use tessellate_wire::record::Record;
use tessellate_wire::{GroupId, NodeId, RelayId, Topic, encode, merkle};

/// The liar takes a removed writer's edit, and only then hears of the removal, so its fence covers the edit.
#[test]
fn one_relays_fence_does_not_keep_a_removed_device_writing() {
    let mut world = World::new(1);
    let [ann, eve] = world.add_users();
    let group = world.group_of(ann, &[eve]);
    pin(&mut world, ann, group, relay(0));
    pin(&mut world, eve, group, relay(1));
    world.settle();
    relay(1).others().for_each(|other| world.cut(eve, other));
    world.make_liar(relay(1), &[Lie::IgnoreRemovals], 1.0);
    let user = world.user(eve);
    world.commit(ann, group, Change::Remove { user });
    world.run_for(ms(1_000));

    let edit = world.set(eve, group, "late", "yes");
    world.run_for(ms(1_000));
    assert!(!world.is_saved(edit));
    world.stop_tampering();
    world.settle();
    world.run_for(ms(15_000));
    assert_eq!(world.board(ann, group).get("late"), None);
}

/// An open bug. A signature that lasts has no date, so a retired key counts as a second liar.
#[test]
#[should_panic(expected = "the late edit counts")]
fn a_liar_with_another_relays_retired_key_cannot_make_a_late_edit_count() {
    let mut world = World::new(1);
    let [ann, eve] = world.add_users();
    let group = world.group_of(ann, &[eve]);
    let forgers = [1, 2].map(|seat| world.signer(relay(seat)).clone());
    world.change_key(relay(2));
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
    world.run_for(ms(10_000));
    pin(&mut world, ann, group, relay(0));
    pin(&mut world, eve, group, relay(1));
    world.settle();
    relay(1).others().for_each(|other| world.cut(eve, other));
    world.make_liar(relay(1), &[Lie::IgnoreRemovals], 1.0);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });

    let (topic, sent) = (Topic::Board(group.first_board()), Rc::new(Cell::new(None)));
    let digest = sent.clone();
    world.watch(move |packet| {
        if let Message::ToRelay(ToRelay::Request(Request::Submit { records, .. })) = &packet.message
            && packet.from == eve.into()
        {
            digest.set(digest.get().or(records.iter().next().map(|record| Record::digest(&topic, record))));
        }
    });
    world.set(eve, group, "late", "yes");
    world.run_for(ms(1_000));
    world.stop_tampering();
    world.run_for(ms(5_000));
    assert!(!world.board(ann, group).contains_key("late"));
    let tree = merkle::Tree::new(vec![sent.get().unwrap()]);
    let stored = Stored { root: tree.root(), except: Vec::new(), stale: Vec::new() };
    let receipts = forgers.iter().map(|forger| forger.sign(stored.clone())).collect();
    let proof = Record::Proof(SavedProof { records: tree.prove(&[0]), receipts });
    let submit = Request::Submit { topic, records: Records::one(&encode(&proof)), resend: true, frees: None };
    world.act(eve, |core| core.with_membership(|_, host| host.send(submit)));
    world.run_for(ms(40_000));
    assert!(!world.board(ann, group).contains_key("late"), "the late edit counts");
}

/// To the others, relay 1 is just like a liar that feigns a cut and has the key that relay 2 has lost.
#[test]
fn a_saved_edit_counts_although_one_signer_is_replaced_and_the_other_is_cut_off_until_the_removal() {
    let mut world = World::new(1);
    let [ann, eve] = world.add_users();
    let group = world.group_of(ann, &[eve]);
    pin(&mut world, ann, group, relay(0));
    pin(&mut world, eve, group, relay(1));
    world.settle();
    world.partition(&[relay(1).into(), relay(2).into(), eve.into()]);
    let edit = world.set(eve, group, "saved", "yes");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(ms(2_000));
    world.destroy(eve);
    world.isolate(relay(1));
    world.kill(relay(2));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.change_key(relay(2));
    world.wipe(world.federation().owner(relay(2), group.shard()));
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
    world.settle();
    assert!(world.board(ann, group).contains_key("saved"));
}

/// Bob's relay takes his edit in the old epoch, and passes it on only after he has been removed and added again.
#[test]
fn an_edit_from_before_a_removal_is_not_saved_because_its_author_is_back() {
    let mut world = World::new(3);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    pin(&mut world, ann, group, relay(0));
    pin(&mut world, bob, group, relay(1));
    world.settle();
    world.tamper(move |packet| match packet.message {
        Message::Peer(PeerMessage::Batch(_)) if packet.from.relay() == Some(relay(1)) => {
            Fate::Delay(ms(1_500))
        }
        Message::ToDevice(ToDevice::Saved(_) | ToDevice::Receipt(_) | ToDevice::Pong { .. }) => Fate::Deliver,
        Message::ToDevice(_) if packet.to == bob.into() => Fate::Drop,
        Message::Peer(PeerMessage::Repair(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let (edit, user) = (world.set(bob, group, "late", "yes"), world.user(bob));
    world.commit(ann, group, Change::Remove { user });
    world.commit(ann, group, Change::Add { users: vec![user], role: Role::Editor });
    world.run_for(ms(2_000));
    assert!(!world.is_saved(edit));

    world.stop_tampering();
    world.settle();
}

/// The checks fail if the node signs under an incarnation that it has used before.
#[test]
fn a_node_that_is_wiped_as_it_gains_shards_takes_a_new_incarnation() {
    let mut world = World::new(4);
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    let node = NodeId { relay: relay(3), number: 1 };
    let halves = if group.shard().0 < SHARDS / 2 { [1, 0] } else { [0, 1] };
    for owners in [&halves[..], &[1]] {
        world.move_shards(relay(3), owners);
        world.wipe(node);
        world.settle();
        world.commit(ann, group, Change::Rotate);
        world.settle();
    }
}

/// Ann's edit reaches Bob's relay and no other, and Bob builds on it there. Both devices and their relays are then lost.
#[test]
fn an_edit_is_not_saved_without_what_it_builds_on() {
    let mut world = World::new(2);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(cat, &[ann, bob]);
    pin(&mut world, ann, group, relay(0));
    pin(&mut world, bob, group, relay(1));
    world.settle();
    world.power_off(cat);

    let is_hidden = |from: Place, to: Place| {
        from.relay() == Some(relay(0)) && to.relay().is_some_and(|to| to != relay(1))
    };
    world.tamper(move |packet| match packet.message {
        Message::Peer(PeerMessage::Repair(_)) => Fate::Drop,
        Message::Peer(_) if is_hidden(packet.from, packet.to) => Fate::Drop,
        Message::ToDevice(ToDevice::Saved(_)) if packet.to == ann.into() => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.set(ann, group, "key", "first");
    world.run_until("Bob sees it", |world| world.board(bob, group).contains_key("key"));
    world.destroy(ann);
    world.isolate(relay(0));
    let has_receipts = Rc::new(Cell::new(false));
    let seen = has_receipts.clone();
    world.watch(move |packet| {
        let is_saved = matches!(packet.message, Message::ToDevice(ToDevice::Saved(_)));
        seen.update(|seen| seen || (is_saved && packet.to == bob.into()));
    });
    let edit = world.set(bob, group, "key", "second");
    world.run_for(ms(600));
    // Bob's device would hold the edit back anyway, so the relays' rule is checked apart.
    assert!(!has_receipts.get(), "a relay that lacks Ann's edit signed for Bob's");
    assert!(!world.is_saved(edit), "the receipt of a relay that lacks Ann's edit counted");

    world.stop_tampering();
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.destroy(bob);
    [0, 1].into_iter().for_each(|seat| world.isolate(relay(seat)));
    world.start(cat);
    world.run_until("Cat sees it", |world| {
        world.board(cat, group).get("key").is_some_and(|value| value == "second")
    });
}

fn pin(world: &mut World, device: Dev, group: GroupId, relay: RelayId) {
    world.prefer_relay(device, relay);
    world.run_for(ms(2_000));
    world.set(device, group, "warm", "up");
}
