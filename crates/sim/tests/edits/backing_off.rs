//! What a device does about a node in trouble must not make more work than it saves.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_sim::{Dev, Fate, Message, Packet, Place, Setup, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::{GroupId, NodeId, Refusal, RelayId, RelaySet, Time};

use crate::alarms::{pair, time_to_see};
use crate::cells::{gateway_of, owner, switch, two_cells};
use crate::office::Fault;
use crate::{message_to, relay_of};

type Dials = Rc<RefCell<Vec<NodeId>>>;

/// The nodes that finish a handshake with the device from now on.
fn record_dials(world: &mut World, device: Dev) -> Dials {
    let dials = Dials::default();
    let seen = dials.clone();
    world.watch(move |packet| {
        if let (Some(ToDevice::Challenge { .. }), Place::Node(node)) =
            (message_to(packet, device), packet.from)
        {
            seen.borrow_mut().push(node);
        }
    });
    dials
}

fn count_of(dials: &Dials, node: NodeId) -> usize {
    dials.borrow().iter().filter(|it| **it == node).count()
}

fn tell(world: &mut World, device: Dev, message: ToDevice) {
    if let Some(gateway) = gateway_of(world, device) {
        world.inject(Packet { from: gateway.into(), to: device.into(), message: Message::ToDevice(message) });
    }
}

fn type_for(world: &mut World, author: Dev, group: GroupId, seconds: u64) {
    for _ in 0..2 * seconds {
        world.set(author, group, "typing", "1");
        world.run_for(ms(500));
    }
}

/// The node answers the device late and says that it is busy. Nobody else knows, since it looks well when left alone.
fn be_slow_for(world: &mut World, device: Dev, node: NodeId, at_once: bool) {
    let mut is_loaded = at_once;
    world.tamper(move |packet| match &mut packet.message {
        Message::ToDevice(message) if (packet.from, packet.to) == (node.into(), device.into()) => {
            match message {
                ToDevice::Challenge { .. } => is_loaded = at_once,
                ToDevice::Heads { .. } | ToDevice::Saved(_) => is_loaded = true,
                ToDevice::Pong(pong) if is_loaded => _ = pong.busy.insert(node.relay),
                _ => {}
            }
            if is_loaded { Fate::Delay(ms(800)) } else { Fate::Deliver }
        }
        _ => Fate::Deliver,
    });
}

/// Every node answers pings and serves nothing, and keeps losing and finding its peers.
#[test]
fn pongs_and_peers_that_come_and_go_end_no_backoff() {
    for seed in 0..3 {
        let (mut world, [ann, _], group) = pair(Setup::new(seed));
        let dials = record_dials(&mut world, ann);
        world.tamper(move |packet| match &mut packet.message {
            Message::ToDevice(ToDevice::Pong(pong)) if packet.to == ann.into() => {
                pong.reachable = packet.from.relay().into_iter().collect();
                Fate::Deliver
            }
            Message::ToRelay(tessellate_wire::device::ToRelay::Request(_)) if packet.from == ann.into() => {
                Fate::Drop
            }
            _ => Fate::Deliver,
        });
        for step in 0..120 {
            let own = relay_of(&world, ann);
            let heard: RelaySet =
                RelayId::ALL.into_iter().filter(|it| step % 4 == 3 || Some(*it) == own).collect();
            tell(&mut world, ann, ToDevice::Reachable(heard));
            world.set(ann, group, "typing", "1");
            world.run_for(ms(500));
        }
        let dials = dials.borrow().len();
        assert!((4..=25).contains(&dials), "{dials} handshakes in a minute");
        world.stop_tampering();
        let edit = world.set(ann, group, "after", "1");
        assert!(world.run_within(Duration::from_secs(15), |world| world.is_saved(edit)));
    }
}

#[test]
fn devices_that_two_nodes_of_a_cell_have_failed_do_not_dial_its_other_three() {
    for seed in 0..3 {
        let (mut world, [ann, bob], group) = pair(Setup { owners: [4; 5], ..Setup::new(seed) });
        let cell = [0, 1, 2, 3, 4].map(|seat| owner(&world, seat, group));
        time_to_see(&mut world, ann, bob, group);
        let dials = record_dials(&mut world, ann);
        cell[..2].iter().for_each(|failed| (2..5).for_each(|seat| world.cut(*failed, relay(seat))));
        type_for(&mut world, ann, group, 8);
        assert!(relay_of(&world, ann).is_some_and(|it| it.index() >= 2));
        assert!(dials.borrow().iter().all(|node| !cell[2..].contains(node)), "{dials:?} with seed {seed}");
        world.heal();
        type_for(&mut world, ann, group, 40);
        assert_eq!(gateway_of(&world, ann), Some(cell[0]));
    }
}

#[test]
fn a_device_comes_back_no_sooner_than_a_node_has_said() {
    for is_alone in [true, false] {
        let (mut world, [ann, _], group) = pair(Setup::new(4));
        let (home, dials) = (owner(&world, 0, group), record_dials(&mut world, ann));
        if is_alone {
            crate::pin(&mut world, ann, relay(0));
        }
        world.set(ann, group, "typing", "1");
        let since = |world: &World, then: Time| world.now() - then;
        let told = world.now();
        tell(&mut world, ann, ToDevice::Goodbye(Refusal::Later { retry_ms: 12_000 }));
        while count_of(&dials, home) == 0 {
            type_for(&mut world, ann, group, 1);
            assert!(since(&world, told) < Duration::from_secs(25), "she does not come back");
        }
        assert!(since(&world, told) >= Duration::from_secs(12), "{:?}", since(&world, told));
    }
}

#[test]
fn a_node_that_is_slow_whenever_it_has_devices_is_tried_ever_more_rarely() {
    for seed in 0..3 {
        let (mut world, [ann, _], group) = pair(Setup::new(seed));
        let home = owner(&world, 0, group);
        be_slow_for(&mut world, ann, home, false);
        let mut seconds_there = 0;
        for _ in 0..240 {
            type_for(&mut world, ann, group, 1);
            seconds_there += usize::from(gateway_of(&world, ann) == Some(home));
        }
        assert!(seconds_there <= 24, "{seconds_there} s of 240");
        world.stop_tampering();
        type_for(&mut world, ann, group, 100);
        assert_eq!(gateway_of(&world, ann), Some(home));
    }
}

#[test]
fn a_busy_node_is_shunned_for_its_own_cells_boards_only() {
    let (mut world, [ann, _], [first, second]) = two_cells(Setup { owners: [4; 5], ..Setup::new(5) });
    let slow = owner(&world, 0, first);
    be_slow_for(&mut world, ann, slow, true);
    type_for(&mut world, ann, first, 90);
    let dials = record_dials(&mut world, ann);
    while count_of(&dials, slow) == 0 {
        type_for(&mut world, ann, first, 1);
    }
    type_for(&mut world, ann, first, 2);
    switch(&mut world, ann, first, second);
    type_for(&mut world, ann, second, 8);
    assert_eq!(gateway_of(&world, ann), Some(owner(&world, 0, second)));
    switch(&mut world, ann, second, first);
    type_for(&mut world, ann, first, 8);
    let others = [1, 2, 3, 4].map(|seat| Some(owner(&world, seat, first)));
    assert!(others.contains(&gateway_of(&world, ann)), "{:?}", gateway_of(&world, ann));
    assert_eq!(count_of(&dials, slow), 1);
}

#[test]
fn a_device_that_is_sent_elsewhere_goes_to_its_standby_and_stays_away_for_as_long_as_it_was_told() {
    let (mut world, [ann, bob], group) = pair(Setup { owners: [2; 5], ..Setup::new(6) });
    let dials = record_dials(&mut world, ann);
    tell(&mut world, ann, ToDevice::Elsewhere { for_ms: 30_000 });
    for _ in 0..10 {
        assert!(time_to_see(&mut world, bob, ann, group) < ms(200));
    }
    assert_eq!(gateway_of(&world, ann), Some(owner(&world, 1, group)));
    type_for(&mut world, ann, group, 28);
    assert_eq!(count_of(&dials, owner(&world, 0, group)), 0);
    type_for(&mut world, ann, group, 5);
    assert_eq!(gateway_of(&world, ann), Some(owner(&world, 0, group)));
}

#[test]
fn a_device_that_is_sent_elsewhere_stays_if_no_other_relay_answers() {
    let (mut world, [ann, bob], group) = pair(Setup::new(7));
    crate::pin(&mut world, ann, relay(0));
    tell(&mut world, ann, ToDevice::Elsewhere { for_ms: u32::MAX });
    for _ in 0..20 {
        assert!(time_to_see(&mut world, ann, bob, group) < ms(150));
        world.run_for(ms(500));
    }
}

#[test]
fn a_long_backoff_at_one_of_two_relays_does_not_delay_the_move_to_the_other() {
    let faults: [(Fault, u64); 2] = [(World::kill, 2000), (World::pause, 4000)];
    for (seed, (fault, limit_ms)) in (0..4).flat_map(|seed| faults.map(|fault| (seed, fault))) {
        let (mut world, [ann, bob], group) = pair(Setup::new(seed));
        (2..5).for_each(|seat| world.kill(relay(seat)));
        type_for(&mut world, bob, group, 50 + 3 * seed);
        fault(&mut world, relay(0));
        let has_moved = |world: &mut World| relay_of(world, ann) == Some(relay(1));
        assert!(world.run_within(ms(limit_ms), has_moved), "in {limit_ms} ms with seed {seed}");
    }
}

#[test]
fn a_device_that_is_sent_elsewhere_gets_a_standby_at_a_third_relay() {
    let (mut world, [ann, bob], group) = pair(Setup::new(8));
    tell(&mut world, ann, ToDevice::Elsewhere { for_ms: 60_000 });
    type_for(&mut world, ann, group, 32);
    world.pause(relay(1));
    assert!(time_to_see(&mut world, bob, ann, group) < ms(450));
    assert!(world.run_within(ms(750), |world| relay_of(world, ann).is_some_and(|it| it.index() > 1)));
}

#[test]
fn after_each_short_fit_of_its_node_a_device_is_home_within_seconds_and_with_no_handshake() {
    let (mut world, [ann, _], group) = pair(Setup { owners: [2; 5], ..Setup::new(9) });
    let dials = record_dials(&mut world, ann);
    for is_told in [true, false].repeat(4) {
        type_for(&mut world, ann, group, 25);
        if is_told {
            tell(&mut world, ann, ToDevice::Elsewhere { for_ms: 2000 });
        } else {
            world.pause(relay(0));
        }
        type_for(&mut world, ann, group, 2);
        assert_eq!(relay_of(&world, ann), Some(relay(1)));
        if !is_told {
            world.resume(relay(0));
        }
        type_for(&mut world, ann, group, 4);
        assert_eq!(relay_of(&world, ann), Some(relay(0)), "{is_told}");
    }
    assert_eq!(*dials.borrow(), []);
}
