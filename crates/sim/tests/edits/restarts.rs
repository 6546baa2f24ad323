//! Sessions that are told again and again to start over.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::Change;
use tessellate_sim::{Fate, Message, Packet, Setup, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{NodeId, Shards, Topic};

use crate::{await_key, message_to, meter, pin, relay_of, request_from, team};

#[test]
fn a_gateway_stays_with_a_stand_in_while_its_owner_keeps_stalling() {
    let mut world = World::with(Setup { gateways: [1, 0, 0, 0, 0], ..Setup::new(1) });
    let ([ann, bob], group) = team(&mut world);
    let owner = NodeId { relay: relay(0), number: 0 };
    world.cut(ann, owner);
    pin(&mut world, ann, relay(0));
    let restarts =
        meter(&mut world, move |packet| matches!(message_to(packet, ann), Some(ToDevice::Restart(_))).into());
    for _ in 0..20 {
        world.set(ann, group, "typing", "1");
        world.pause(owner);
        world.run_for(ms(2500));
        world.resume(owner);
        world.run_for(ms(500));
    }
    assert!(restarts.get() <= 4, "{} restarts in 20 stalls", restarts.get());

    world.run_for(Duration::from_secs(40));
    let edit = world.set(ann, group, "calm", "1");
    assert!(world.run_within(ms(150), |world| world.is_saved(edit)), "the gateway is back at its own owner");
    await_key(&mut world, bob, group, "calm");
    world.settle();
}

#[test]
fn a_gateway_gets_through_to_owners_that_all_answer_late() {
    let mut world = World::with(Setup { gateways: [1; 5], ..Setup::new(1) });
    let ([ann, bob], group) = team(&mut world);
    let owners: Vec<NodeId> = world.nodes().into_iter().filter(|node| node.number == 0).collect();
    owners.iter().for_each(|owner| world.cut(ann, *owner));
    world.run_for(Duration::from_secs(60));
    // As when requests queue at every owner for longer than a gateway waits for a sign of life.
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Up(_) | PeerMessage::Down(_)) => Fate::Delay(ms(2000)),
        _ => Fate::Deliver,
    });
    let restarts =
        meter(&mut world, move |packet| matches!(message_to(packet, ann), Some(ToDevice::Restart(_))).into());
    let edit = world.set(ann, group, "key", "1");
    let is_saved = world.run_within(Duration::from_secs(60), |world| world.is_saved(edit));
    assert!(is_saved, "unsaved after {} restarts", restarts.get());
    world.stop_tampering();
    await_key(&mut world, bob, group, "key");
    world.settle();
}

#[test]
fn a_device_leaves_a_relay_that_only_ever_restarts_it() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    let node = NodeId { relay: relay(0), number: 0 };
    world.distrust(relay(0));
    world.tamper(move |packet| match request_from(packet, ann) {
        Some(_) if packet.to == node.into() => Fate::Drop,
        _ => Fate::Deliver,
    });
    let edit = world.set(ann, group, "key", "1");
    let restart = Packet {
        from: node.into(),
        to: ann.into(),
        message: Message::ToDevice(ToDevice::Restart(Shards::all())),
    };
    for _ in 0..10 {
        if relay_of(&world, ann) == Some(relay(0)) {
            world.inject(restart.clone());
        }
        world.run_for(ms(1000));
    }
    assert!(world.is_saved(edit));
    await_key(&mut world, bob, group, "key");
}

#[test]
fn a_board_with_many_finished_logs_saves_at_once_after_more_crashes() {
    let mut world = World::new(9);
    let ([ann], group) = team(&mut world);
    crate::pin(&mut world, ann, relay(0));
    for crash in 0..104 {
        // Hours apart, and then four in a row.
        let pause = Duration::from_secs(if crash < 100 { 3600 } else { 0 });
        world.nodes().into_iter().for_each(|node| world.jump_clock(node, 0, pause));
        world.restart(relay(0));
        world.run_for(Duration::from_secs(5));
        let edit = world.set(ann, group, "key", "1");
        assert!(
            world.run_within(Duration::from_secs(5), |world| world.is_saved(edit)),
            "after crash {crash}"
        );
    }
}

/// As when they have all freed a blob since they listed it. One of the pulls is urgent.
#[test]
fn a_wiped_relay_is_repaired_although_no_peer_still_has_what_it_listed() {
    let mut world = World::new(3);
    let ([ann, _], group) = team(&mut world);
    world.set(ann, group, "early", "1");
    world.run_for(Duration::from_secs(2));
    world.tamper(|packet| match &mut packet.message {
        Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) => {
            for page in pages.iter_mut().filter(|page| matches!(page.holding.topic, Topic::Board(_))) {
                (page.holding.heads, page.runs) = Default::default();
            }
            Fate::Delay(ms(500))
        }
        _ => Fate::Deliver,
    });
    let node = world.federation().owner(relay(3), group.shard());
    world.wipe(node);
    world.start(node);
    world.run_for(ms(1_000));
    world.set(ann, group, "live", "1");
    world.run_until("it is repaired", |world| world.status(node).is_some_and(|status| status.is_repaired));
}

/// A clean stop lets the next start continue the node's log. That start must be on disk before the log grows.
#[test]
fn a_node_that_raises_a_fence_before_its_first_sync_and_crashes_reuses_no_position() {
    let mut world = World::new(1);
    let ([ann, eve], group) = team(&mut world);
    let edit = world.set(ann, group, "before", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(ms(1000));
    let node = world.federation().owner(relay(4), group.shard());
    world.shut_down(node);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });

    world.slow_disk(node, ms(20_000));
    let logs = Rc::new(RefCell::new(Vec::new()));
    let seen = logs.clone();
    world.watch(move |packet| {
        if let Message::Peer(PeerMessage::Batch(batch)) = &packet.message
            && (packet.from, packet.to.relay()) == (node.into(), Some(relay(0)))
        {
            seen.borrow_mut().extend(batch.entries.iter().map(|entry| entry.run.log));
        }
    });
    world.start(node);
    world.run_until("it has sent its fence", |_| !logs.borrow().is_empty());
    world.kill(node);
    world.slow_disk(node, ms(0));

    // Whatever it sends next must be in another log.
    let first = logs.borrow()[0];
    world.settle();
    assert!(logs.borrow().len() > 1 && logs.borrow()[1..].iter().all(|log| *log != first));
}
