//! A standby's warning that the device's gateway is silent: how soon it comes, and what a false one costs.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::Event;
use tessellate_sim::{Dev, Fate, Message, Packet, Setup, World, ms, relay};
use tessellate_wire::device::{ToDevice, ToRelay};
use tessellate_wire::{GroupId, NodeId, RelayId};

use crate::office::Fault;
use crate::{await_key, count_events, cut_from_peers, meter, relay_of};

/// In Washington and Frankfurt, each with a standby at the other's relay. Their board has long been open and untouched.
pub fn pair(setup: Setup) -> (World, [Dev; 2], GroupId) {
    let rest = Duration::from_secs(100) + ms(setup.seed * 37);
    let mut world = World::with(setup);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.run_for(rest);
    (world, [ann, bob], group)
}

pub fn time_to_see(world: &mut World, author: Dev, viewer: Dev, group: GroupId) -> Duration {
    let (began, key) = (world.now(), world.now().0.to_string());
    world.set(author, group, &key, "1");
    await_key(world, viewer, group, &key);
    world.now() - began
}

pub fn count_moves(world: &mut World) -> Rc<Cell<usize>> {
    world.meter_or_none(|packet| usize::from(packet.message == Message::ToRelay(ToRelay::Hurry)))
}

fn owner(world: &World, seat: usize, group: GroupId) -> NodeId {
    world.federation().owner(relay(seat), group.shard())
}

fn cry_wolf(world: &mut World, ann: Dev, group: GroupId) {
    let message = Message::ToDevice(ToDevice::Unheard(owner(world, 0, group)));
    world.inject(Packet { from: owner(world, 1, group).into(), to: ann.into(), message });
}

#[test]
fn a_viewer_of_a_quiet_board_hardly_notices_that_its_relay_has_failed() {
    let faults: [(Fault, u64); 3] = [(World::kill, 150), (World::pause, 450), (World::power_off, 450)];
    for (seed, (fault, limit_ms)) in (0..6).flat_map(|seed| faults.map(|fault| (seed, fault))) {
        let (mut world, [ann, bob], group) = pair(Setup::new(seed));
        fault(&mut world, relay(0));
        let took = time_to_see(&mut world, bob, ann, group);
        assert!(took < ms(limit_ms), "{took:?} with seed {seed}");
    }
}

#[test]
fn a_device_does_not_go_back_to_a_relay_that_has_lost_its_peers() {
    for seed in 0..4 {
        let (mut world, [ann, bob], group) = pair(Setup::new(seed));
        let moves = count_moves(&mut world);
        cut_from_peers(&mut world, relay(0));
        for _ in 0..20 {
            let took = time_to_see(&mut world, bob, ann, group);
            assert!(took < ms(450), "{took:?} with seed {seed}");
        }
        world.run_for(ms(2000));
        assert_eq!(moves.get(), 1);
    }
}

#[test]
fn a_paused_owner_is_left_as_soon_as_a_stand_in_has_answered() {
    for seed in 0..3 {
        let (mut world, [ann, bob], group) = pair(Setup { gateways: [1, 0, 0, 0, 0], ..Setup::new(seed) });
        world.pause(owner(&world, 0, group));
        let took = time_to_see(&mut world, bob, ann, group);
        assert!(took < ms(1200), "{took:?} with seed {seed}");
    }
}

#[test]
fn a_standby_that_cries_wolf_and_serves_nothing_delays_no_edit_and_moves_nobody() {
    let (mut world, [ann, bob], group) = pair(Setup::new(2));
    let moves = count_moves(&mut world);
    world.tamper(move |packet| match packet.message {
        Message::ToRelay(ToRelay::Request(_))
            if (packet.from, packet.to.relay()) == (ann.into(), Some(relay(1))) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.allow_idle_tamper();
    for _ in 0..100 {
        cry_wolf(&mut world, ann, group);
        for (author, viewer) in [(bob, ann), (ann, bob)] {
            let took = time_to_see(&mut world, author, viewer, group);
            assert!(took < ms(150), "{took:?}");
        }
        world.run_for(ms(200));
    }
    assert_eq!((relay_of(&world, ann), moves.get()), (Some(relay(0)), 0));
}

#[test]
fn a_false_alarm_in_the_middle_of_an_upload_spoils_nothing() {
    let (mut world, [ann, bob], group) = pair(Setup::new(3));
    let moves = count_moves(&mut world);
    world.narrow(ann, 2_000, 2_000);
    world.take_traffic(ann);
    world.set(ann, group, "large", &"x".repeat(500_000));
    world.run_for(ms(700));
    cry_wolf(&mut world, ann, group);
    assert!(world.run_within(Duration::from_secs(5), |world| world.board(bob, group).contains_key("large")));
    assert_eq!((moves.get(), world.take_traffic(ann).dials), (0, 0));
    world.settle();
}

/// As on a machine that has far more to do than it has processors for.
#[test]
fn relays_that_keep_stuttering_move_no_device() {
    let (mut world, [ann, bob], group) = pair(Setup::new(4));
    let moves = count_moves(&mut world);
    for step in 0..400 {
        let stuttering = RelayId::ALL[step % 5];
        world.set([ann, bob][step % 2], group, "typing", "1");
        world.pause(stuttering);
        world.run_for(ms(150 + step as u64 % 7 * 30));
        world.resume(stuttering);
        world.run_for(ms(200));
    }
    assert_eq!(moves.get(), 0);
}

#[test]
fn a_relay_that_is_cut_off_itself_warns_nobody() {
    for seed in 0..6 {
        let (mut world, [ann, _], _) = pair(Setup::new(seed));
        let warnings = world.meter_or_none(move |packet| {
            usize::from(matches!(crate::message_to(packet, ann), Some(ToDevice::Unheard(_))))
        });
        cut_from_peers(&mut world, relay(1));
        world.run_for(Duration::from_secs(5));
        assert_eq!(warnings.get(), 0, "with seed {seed}");
    }
}

#[test]
fn only_the_devices_of_the_silent_node_are_moved() {
    let (mut world, [ann, bob], group) = pair(Setup { owners: [4; 5], ..Setup::new(5) });
    let (moves, own) = (count_moves(&mut world), owner(&world, 0, group));
    let sibling = world.nodes().into_iter().find(|node| node.relay == own.relay && *node != own).unwrap();
    world.pause(sibling);
    world.run_for(Duration::from_secs(3));
    assert_eq!(moves.get(), 0);
    world.pause(own);
    assert!(time_to_see(&mut world, bob, ann, group) < ms(450));
}

#[test]
fn a_viewer_whose_gateway_is_watched_does_not_ping_in_every_lull() {
    let (mut world, [ann, bob], group) = pair(Setup::new(6));
    let pings = meter(&mut world, move |packet| {
        usize::from(packet.from == ann.into() && packet.message == Message::ToRelay(ToRelay::Ping))
    });
    for _ in 0..18 {
        time_to_see(&mut world, bob, ann, group);
        world.run_for(Duration::from_secs(10));
    }
    // One in 45 s on each connection.
    assert!(pings.get() <= 10, "{} pings", pings.get());
    time_to_see(&mut world, bob, ann, group);
    world.cut(ann, relay(0));
    assert!(time_to_see(&mut world, bob, ann, group) < Duration::from_secs(17));
}

/// With a second group, whose board only Bob has open.
pub fn pair_in_many_groups(setup: Setup) -> (World, [Dev; 2], [GroupId; 2]) {
    let (mut world, [ann, bob], open) = pair(setup);
    let closed = world.group_of(bob, &[ann]);
    world.close(ann, closed);
    world.closed_groups(ann, 8);
    world.run_for(Duration::from_secs(40));
    (world, [ann, bob], [open, closed])
}

#[test]
fn a_device_that_moves_to_its_standby_takes_its_closed_boards_along() {
    let (mut world, [ann, bob], [_, closed]) = pair_in_many_groups(Setup::new(7));
    let is_news = |event: &Event| matches!(event, Event::Changed { board } if board.group == closed);
    let news = count_events(&world, ann, is_news);
    world.pause(relay(0));
    world.set(bob, closed, "meanwhile", "1");
    assert!(world.run_within(ms(1200), |world| count_events(world, ann, is_news) > news));
}

#[test]
fn a_move_there_and_back_in_the_middle_of_an_upload_spoils_nothing() {
    let (mut world, [ann, bob], group) = pair(Setup::new(3));
    world.narrow(ann, 2_000, 2_000);
    world.set(ann, group, "large", &"x".repeat(500_000));
    world.run_for(ms(700));
    world.pause(relay(0));
    assert!(world.run_within(ms(1500), |world| relay_of(world, ann) == Some(relay(1))));
    world.resume(relay(0));
    assert!(world.run_within(Duration::from_secs(5), |world| world.board(bob, group).contains_key("large")));
    world.run_until("she is home", |world| relay_of(world, ann) == Some(relay(0)));
    assert!(time_to_see(&mut world, ann, bob, group) < ms(150));
    world.settle();
}
