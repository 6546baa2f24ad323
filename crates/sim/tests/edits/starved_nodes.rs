//! Editors do not wait for nodes that are short of processor time, while two relays have some.

use std::time::Duration;

use tessellate_sim::{Dev, Fate, Message, Packet, Place, Setup, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::link::Down;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{GroupId, NodeId};

use crate::{message_to, meter, move_to, pin, relay_of, team};

fn is_from(packet: &Packet, seats: &[usize]) -> bool {
    seats.iter().any(|seat| packet.from.relay() == Some(relay(*seat)))
}

/// These relays say that they are busy, and all that they send to devices is this late.
fn starve(world: &mut World, seats: &'static [usize], lateness: Duration) {
    world.tamper(move |packet| {
        let (is_starved, sender) = (is_from(packet, seats), packet.from.relay());
        match &mut packet.message {
            _ if !is_starved => return Fate::Deliver,
            Message::Peer(PeerMessage::Pong(pong)) => pong.health.is_caught_up = false,
            Message::ToDevice(ToDevice::Pong(pong)) => pong.busy = pong.busy.iter().chain(sender).collect(),
            _ => {}
        }
        if matches!(packet.message, Message::ToDevice(_)) { Fate::Delay(lateness) } else { Fate::Deliver }
    });
}

/// Types until the device is at none of these relays. Returns how long that took.
fn time_to_leave(world: &mut World, device: Dev, group: GroupId, seats: &[usize]) -> Duration {
    let began = world.now();
    while relay_of(world, device).is_none_or(|at| seats.contains(&at.index())) {
        assert!(world.now() - began < Duration::from_secs(60), "it stays");
        world.set(device, group, "typing", "1");
        world.run_for(ms(100));
    }
    world.now() - began
}

/// For so many tenths of a second, the node keeps finding that a frame has waited too long.
fn overload(world: &mut World, node: NodeId, tenths: u32) {
    for _ in 0..tenths {
        world.feed_node(node, |node| node.fall_behind());
        world.run_for(ms(100));
    }
}

fn count_dials(world: &mut World, device: Dev, seats: &'static [usize]) -> impl Fn() -> usize + use<> {
    let dials = world.meter_or_none(move |packet| {
        let is_challenge = matches!(packet.message, Message::ToDevice(ToDevice::Challenge { .. }));
        usize::from(is_challenge && is_from(packet, seats) && packet.to == Place::from(device))
    });
    move || dials.get()
}

#[test]
fn an_editor_leaves_a_busy_relay_that_saves_everything_late_and_dials_no_other_busy_one() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    starve(&mut world, &[0, 1, 3], Duration::ZERO);
    world.run_for(ms(1000));
    starve(&mut world, &[0, 1, 3], ms(650));
    let dials = count_dials(&mut world, ann, &[0, 1, 3]);
    let took = time_to_leave(&mut world, ann, group, &[0, 1, 3]);
    assert!(took < ms(2500), "{took:?}");
    world.run_for(Duration::from_secs(15));
    assert_eq!(dials(), 0);
}

#[test]
fn a_relay_that_is_slow_to_save_is_not_left_for_a_busy_one() {
    let mut world = World::new(2);
    let ([ann], group) = team(&mut world);
    starve(&mut world, &[1, 2, 3, 4], Duration::ZERO);
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Saved(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let dials = count_dials(&mut world, ann, &[1, 2, 3, 4]);
    world.set(ann, group, "key", "1");
    for _ in 0..320 {
        world.run_for(ms(50));
        assert_eq!(relay_of(&world, ann), Some(relay(0)));
    }
    assert_eq!(dials(), 4, "one round is enough");
}

#[test]
fn a_relay_is_not_blamed_at_once_for_the_silence_of_busy_witnesses() {
    let mut world = World::new(3);
    let ([_, bob], group) = team(&mut world);
    move_to(&mut world, bob, relay(4));
    starve(&mut world, &[0, 1, 2], Duration::ZERO);
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Witness { .. }) if is_from(packet, &[0, 1, 2]) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.run_for(ms(1000));
    let dials = count_dials(&mut world, bob, &[0, 1, 2, 3]);
    world.act(bob, |core| core.sync_board(group.first_board()));
    world.run_for(Duration::from_secs(10));
    assert_eq!(dials(), 0);
    // It may have made the others' load up.
    world.run_for(Duration::from_secs(15));
    assert!(dials() > 0);
}

#[test]
fn origins_send_fewer_batches_while_three_relays_are_behind_and_for_no_longer() {
    assert_fewer_batches_while_three_relays_are_behind(false);
}

#[test]
fn origins_send_as_few_batches_for_a_group_that_was_founded_in_two_epochs() {
    assert_fewer_batches_while_three_relays_are_behind(true);
}

fn assert_fewer_batches_while_three_relays_are_behind(founds_alone: bool) {
    let mut world = World::with(Setup { founds_alone, ..Setup::new(4) });
    let ([ann], group) = team(&mut world);
    let [peer, other, healthy, third] =
        [1, 2, 3, 4].map(|seat| world.federation().owner(relay(seat), group.shard()));
    let batches = meter(&mut world, move |packet| {
        usize::from(
            matches!(packet.message, Message::Peer(PeerMessage::Batch(_))) && packet.to == healthy.into(),
        )
    });
    let batches_in_a_second = |world: &mut World, behind: &[NodeId]| {
        behind.iter().for_each(|node| world.starve(*node, 0.005));
        batches.set(0);
        for _ in 0..200 {
            world.set(ann, group, "typing", "1");
            world.run_for(ms(5));
        }
        batches.get()
    };
    batches_in_a_second(&mut world, &[peer]);
    assert!(batches_in_a_second(&mut world, &[peer]) > 150, "one relay may be lying");
    assert!((0..6).all(|_| batches_in_a_second(&mut world, &[other]) > 150), "a majority can do without two");
    (0..4).for_each(|_| _ = batches_in_a_second(&mut world, &[third]));
    // Starved peers catch up now and then, and report no wait for a few seconds.
    let mut seconds: Vec<_> = (0..20).map(|_| batches_in_a_second(&mut world, &[])).collect();
    seconds.sort();
    assert!(seconds[10] < 40 && seconds.iter().sum::<usize>() < 20 * 50, "too many batches: {seconds:?}");
    [peer, other, third].into_iter().for_each(|node| world.stop_starving(node));
    world.run_for(Duration::from_secs(15));
    assert!(batches_in_a_second(&mut world, &[]) > 150);
}

#[test]
fn origins_heed_three_relays_that_report_a_wait_within_a_second() {
    let mut world = World::new(4);
    let ([ann], group) = team(&mut world);
    let batches_in_the_second_second = |world: &mut World, waiting: &'static [usize]| {
        world.stop_tampering();
        let batches = meter(world, |packet| {
            let is_batch = matches!(packet.message, Message::Peer(PeerMessage::Batch(_)));
            usize::from(is_batch && packet.to.relay() == Some(relay(1)))
        });
        world.tamper(move |packet| {
            if let (true, Message::Peer(PeerMessage::Pong(pong))) =
                (is_from(packet, waiting), &mut packet.message)
            {
                pong.health.wait_ms = 100;
            }
            Fate::Deliver
        });
        for step in 0..400 {
            batches.set(if step == 200 { 0 } else { batches.get() });
            world.set(ann, group, "typing", "1");
            world.run_for(ms(5));
        }
        batches.get()
    };
    assert!(batches_in_the_second_second(&mut world, &[1]) > 150, "one relay may be lying");
    assert!(batches_in_the_second_second(&mut world, &[1, 2]) > 150, "a majority can do without two");
    assert!(batches_in_the_second_second(&mut world, &[1, 2, 3]) < 40);
}

/// It then has no batch that waits, and so cannot tell how much it fails to pass on.
#[test]
fn an_owner_that_drops_every_batch_tells_its_gateways_that_it_lags() {
    let mut world = World::with(Setup { gateways: [1, 0, 0, 0, 0], ..Setup::new(5) });
    let (_, group) = team::<1>(&mut world);
    let owner = world.federation().owner(relay(0), group.shard());
    let warnings = meter(&mut world, |packet| match &packet.message {
        Message::Peer(PeerMessage::Down(frame)) => usize::from(frame.messages.contains(&Down::Lagging(true))),
        _ => 0,
    });
    overload(&mut world, owner, 15);
    assert_eq!(warnings.get(), 1);
}

#[test]
fn a_gateway_that_is_short_of_time_restarts_no_session_to_leave_the_owner_in_its_process() {
    let mut world = World::new(6);
    let ([ann], group) = team(&mut world);
    pin(&mut world, ann, relay(0));
    let owner = world.federation().owner(relay(0), group.shard());
    let restarts_in_overload = |world: &mut World| {
        let restarts = world.meter_or_none(move |packet| {
            usize::from(matches!(message_to(packet, ann), Some(ToDevice::Restart(_))))
        });
        overload(world, owner, 30);
        restarts.get()
    };
    starve(&mut world, &[1, 2, 3, 4], Duration::ZERO);
    world.run_for(ms(500));
    assert_eq!(restarts_in_overload(&mut world), 0);
    world.stop_tampering();
    assert_eq!(restarts_in_overload(&mut world), 0);
}

#[test]
fn an_editor_that_hears_that_all_relays_are_busy_dials_none() {
    let mut world = World::new(7);
    let ([ann], group) = team(&mut world);
    starve(&mut world, &[0, 1, 2, 3, 4], Duration::ZERO);
    world.run_for(ms(1000));
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Saved(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let dials = count_dials(&mut world, ann, &[1, 2, 3, 4]);
    world.set(ann, group, "key", "1");
    world.run_for(Duration::from_secs(3));
    assert_eq!(dials(), 0);
}
