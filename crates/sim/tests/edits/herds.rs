//! Many teams share one node, so whatever it does for each of them, or to each, comes all at once.

use std::time::Duration;

use tessellate_sim::{Dev, Fate, Message, Setup, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, Topic};

use crate::{message_to, move_to, pin};

type Pair = (Dev, Dev, GroupId);

/// The first of each is at relay 0, and the second at the relay in this seat. All have their standbys.
fn pairs(world: &mut World, count: usize, seat: usize) -> Vec<Pair> {
    let found = |_| {
        let [one, other] = world.add_users();
        move_to(world, one, relay(0));
        move_to(world, other, relay(seat));
        (one, other, world.group_of(one, &[other]))
    };
    let pairs = (0..count).map(found).collect();
    world.run_for(Duration::from_secs(40));
    pairs
}

/// Relay 0 hears that all its peers are overloaded, and spaces its batches out.
fn feign_overloaded_peers(world: &mut World) {
    world.tamper(|packet| {
        if let Message::Peer(PeerMessage::Pong(pong)) = &mut packet.message
            && packet.to.relay() == Some(relay(0))
        {
            pong.health.wait_ms = 190;
        }
        Fate::Deliver
    });
    world.run_for(ms(1000));
}

#[test]
fn an_author_gets_no_receipt_that_fills_only_the_gaps_of_other_boards() {
    let mut world = World::new(1);
    let pairs = pairs(&mut world, 12, 1);
    feign_overloaded_peers(&mut world);
    // The other three relays get what the authors build on late, and a board at a time.
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Batch(_))
            if packet.from.relay() == Some(relay(1)) && packet.to.relay() != Some(relay(0)) =>
        {
            Fate::Delay(ms(2000))
        }
        Message::Peer(PeerMessage::Repair(RepairMessage::Pull { .. })) => Fate::Drop,
        _ => Fate::Deliver,
    });
    for (_, other, group) in &pairs {
        world.set(*other, *group, "first", "1");
        world.run_for(ms(60));
    }
    world.run_for(ms(100));
    let receipts = world.meter(|packet| {
        let is_receipt = matches!(packet.message, Message::ToDevice(ToDevice::Receipt(_)));
        (is_receipt && packet.from.relay() == Some(relay(0))).into()
    });
    let edits = Vec::from_iter(pairs.iter().map(|(one, _, group)| world.set(*one, *group, "second", "1")));
    world.run_for(ms(4000));
    assert!(edits.into_iter().all(|edit| world.is_saved(edit)));
    assert_eq!(receipts.get(), pairs.len(), "each needs only its third");
    world.stop_tampering();
    world.settle();
}

#[test]
fn an_overloaded_cell_does_not_hold_back_a_batch_that_is_large_already() {
    let mut world = World::new(2);
    let pairs = pairs(&mut world, 10, 1);
    feign_overloaded_peers(&mut world);
    let batches = world.meter(|packet| {
        let ends = (packet.from.relay(), packet.to.relay());
        (matches!(packet.message, Message::Peer(PeerMessage::Batch(_)))
            && ends == (Some(relay(0)), Some(relay(1))))
            .into()
    });
    let (_, viewer, group) = pairs[0];
    for step in 0..300_u32 {
        pairs.iter().for_each(|(one, _, group)| _ = world.set(*one, *group, &step.to_string(), "1"));
        world.run_for(ms(10));
        if step >= 100 && step % 5 == 0 {
            assert!(
                world.board(viewer, group).contains_key(&(step - 30).to_string()),
                "300 ms late at {step}"
            );
        }
    }
    assert!(batches.get() <= 30, "{batches:?} batches in 3 s");
    world.stop_tampering();
    world.settle();
}

/// Relay 0 seems far too slow for its 80 busy devices. Returns how many it sends away in each tick of four seconds.
fn sent_away_by_tick(strain_of_nearest_ms: u8) -> Vec<usize> {
    let mut world = World::new(4);
    let pairs = pairs(&mut world, 40, 0);
    world.tamper(move |packet| {
        if let Message::Peer(PeerMessage::Pong(pong)) = &mut packet.message
            && packet.from.relay() == Some(relay(1))
        {
            pong.health.room = u8::MAX - strain_of_nearest_ms;
        }
        Fate::Deliver
    });
    world.run_for(ms(1000));
    let sent = world.meter_or_none(|packet| {
        let is_sent = matches!(packet.message, Message::ToDevice(ToDevice::Elsewhere { .. }));
        (is_sent && packet.from.relay() == Some(relay(0))).into()
    });
    let tick = |tick: u32| {
        pairs.iter().for_each(|(one, _, group)| _ = world.set(*one, *group, &tick.to_string(), "1"));
        match tick {
            5 => world.feign_lag(relay(0), ms(250)),
            12 => world.feed_node(world.nodes()[0], |core| core.fall_behind()),
            _ => {}
        }
        world.run_for(ms(200));
        sent.take()
    };
    (0..20).map(tick).collect()
}

#[test]
fn a_slow_node_sends_its_devices_away_a_few_at_a_time() {
    let sent = sent_away_by_tick(1);
    assert!(sent.iter().sum::<usize>() >= 80 && sent.iter().all(|count| *count <= 32), "{sent:?}");
}

#[test]
fn it_sends_none_to_a_neighbour_that_is_hardly_better_off() {
    assert_eq!(sent_away_by_tick(150), [0; 20]);
}

/// The author seals no further edit until another relay has answered that.
#[test]
fn an_authors_question_about_the_epoch_does_not_wait_for_all_viewers() {
    let mut setup = Setup::new(5);
    setup.limits.read_bytes_per_turn = 500;
    let mut world = World::with(setup);
    let pairs = pairs(&mut world, 15, 0);
    let (ann, _, group) = pairs[0];
    world.tamper(move |packet| match message_to(packet, ann) {
        Some(ToDevice::Saved(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let passed_on = world.meter_or_none(move |packet| {
        let is_about = |topic: Topic| topic == Topic::Intents(group);
        matches!(packet.message, Message::Peer(PeerMessage::AskWitness { topic, .. }) if is_about(topic))
            .into()
    });
    pairs
        .iter()
        .for_each(|(one, other, _)| [one, other].into_iter().for_each(|it| pin(&mut world, *it, relay(0))));
    world.starve(relay(0), 0.005);
    world.set(ann, group, "key", "1");
    for _ in 0..100 {
        for (one, other, group) in &pairs[1..] {
            for viewer in [one, other] {
                world.act(*viewer, |core| core.sync_board(group.first_board()));
            }
        }
        world.run_for(ms(50));
    }
    assert!(passed_on.get() > 0, "the question still waits");
}
