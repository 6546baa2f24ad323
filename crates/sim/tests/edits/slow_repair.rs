//! A node that is short of processor time gets to every answer late. It must still catch up.

use std::time::Duration;

use tessellate_sim::{Dev, Fate, Message, Packet, Place, World, ms, relay};
use tessellate_wire::GroupId;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;

use crate::team;

/// The first relay starts on an empty disk, takes no batches, and gets these answers this late.
fn with_late_answers(seed: u64, delay: fn(&RepairMessage) -> u64) -> (World, Dev, GroupId) {
    let mut world = World::new(seed);
    let ([_, author], group) = team(&mut world);
    world.set(author, group, "early", "1");
    world.run_for(ms(1000));
    world.wipe(relay(0));
    world.tamper(move |packet| match &packet.message {
        _ if packet.to.relay() != Some(relay(0)) => Fate::Deliver,
        Message::Peer(PeerMessage::Batch(_)) => Fate::Drop,
        Message::Peer(PeerMessage::Repair(message)) => Fate::Delay(Duration::from_secs(delay(message))),
        _ => Fate::Deliver,
    });
    world.start(relay(0));
    (world, author, group)
}

#[track_caller]
fn assert_repaired_within(seconds: u32, (mut world, author, group): (World, Dev, GroupId)) {
    let node = world.federation().owner(relay(0), group.shard());
    let is_repaired = |_| {
        world.set(author, group, "typing", "1");
        world.run_for(ms(500));
        world.status(node).unwrap().is_repaired
    };
    assert!((0..2 * seconds).any(is_repaired));
}

#[test]
fn with_late_listings() {
    let delay = |message: &_| if matches!(message, RepairMessage::Changes(_)) { 15 } else { 0 };
    assert_repaired_within(40, with_late_answers(1, delay));
}

#[test]
fn with_pulls_that_take_longer_than_the_next_listing() {
    let delay = |message: &_| if matches!(message, RepairMessage::Pulled { .. }) { 12 } else { 0 };
    assert_repaired_within(40, with_late_answers(2, delay));
}

#[test]
fn a_long_turn_does_not_make_a_busy_node_seem_ready() {
    let (mut world, _, group) = with_late_answers(3, |_| 60);
    let node = world.federation().owner(relay(0), group.shard());
    world.tamper(move |packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(_)) if packet.to == Place::from(node) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let answers = |is_wanted: bool| {
        move |packet: &Packet| match packet.message {
            Message::Peer(PeerMessage::Pong(pong)) if packet.from == Place::from(node) => {
                usize::from(pong.health.is_ready() != is_wanted)
            }
            _ => 0,
        }
    };
    let [ready, busy] = [false, true].map(|is_busy| world.meter_or_none(answers(is_busy)));
    for _ in 0..10 {
        world.run_for(ms(200));
        world.pause(node);
        world.run_for(ms(500));
        world.resume(node);
    }
    assert!(ready.get() == 0 && busy.get() > 0);
}
