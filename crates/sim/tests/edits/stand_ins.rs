//! Gateways use another relay's owner while their own cannot pass on live records.

use std::time::Duration;

use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, Message, Packet, Place, Setup, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::link::Down;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{GroupId, Shard};

use crate::office::Office;
use crate::{cut_from_peers, message_to, meter, pin, relay_of, team};

/// What a node that is short of processor time gets round to last.
fn starve_first_relay(packet: &mut Packet) -> Fate {
    match packet.message {
        Message::Peer(PeerMessage::Repair(_)) if packet.to.relay() == Some(relay(0)) => Fate::Drop,
        _ => Fate::Deliver,
    }
}

fn is_link_abroad(packet: &Packet) -> bool {
    matches!(packet.message, Message::Peer(PeerMessage::Up(_))) && packet.from.relay() != packet.to.relay()
}

/// A viewer that can reach only the first relay, and an author at the second.
fn viewer_and_author(setup: Setup) -> (World, [Dev; 2], GroupId) {
    let mut world = World::with(setup);
    let ([viewer, author], group) = team(&mut world);
    pin(&mut world, viewer, relay(0));
    type_for(&mut world, [viewer, author], group, 2);
    (world, [viewer, author], group)
}

/// Returns how many fifths of a second the viewer went at most without a new edit.
fn type_for(world: &mut World, [viewer, author]: [Dev; 2], group: GroupId, seconds: u32) -> u32 {
    let (mut seen, mut blind, mut longest) = (0, 0, 0);
    for _ in 0..seconds * 5 {
        world.set(author, group, &world.now().0.to_string(), "1");
        world.run_for(ms(200));
        let count = world.board(viewer, group).len();
        blind = if std::mem::replace(&mut seen, count) < count { 0 } else { blind + 1 };
        longest = longest.max(blind);
    }
    longest
}

#[test]
fn while_an_empty_owner_catches_up() {
    for gateways in [0, 1] {
        let (mut world, pair, group) =
            viewer_and_author(Setup { gateways: [gateways, 0, 0, 0, 0], ..Setup::new(1) });
        let owner = world.federation().owner(relay(0), group.shard());
        world.wipe(owner);
        world.tamper(starve_first_relay);
        world.start(owner);
        assert!(type_for(&mut world, pair, group, 90) < 15, "with {gateways} nodes that are only gateways");
        assert_eq!(relay_of(&world, pair[0]), Some(relay(0)));

        world.stop_tampering();
        type_for(&mut world, pair, group, 20);
        let abroad = world.meter_or_none(|packet| usize::from(is_link_abroad(packet)));
        assert!(type_for(&mut world, pair, group, 2) < 3);
        assert_eq!(abroad.get(), 0, "the gateway is back with its own owner");
    }
}

/// The viewer has long been at the first relay's gateway-only node, with nothing to read.
fn quiet_board() -> (World, [Dev; 2], GroupId) {
    let mut world = World::with(Setup { gateways: [1, 0, 0, 0, 0], ..Setup::new(3) });
    let ([viewer, author], group) = team(&mut world);
    world.cut(viewer, world.federation().owner(relay(0), group.shard()));
    world.run_for(Duration::from_secs(60));
    assert_eq!(relay_of(&world, viewer), Some(relay(0)));
    (world, [viewer, author], group)
}

#[test]
fn while_an_owner_is_cut_off_from_its_peers() {
    let (mut world, [viewer, author], group) = quiet_board();
    let owner = world.federation().owner(relay(0), group.shard());
    relay(0).others().for_each(|other| world.cut(owner, other));
    world.set(author, group, "key", "1");
    assert!(world.run_within(Duration::from_secs(3), |world| world.board(viewer, group).contains_key("key")));
}

#[test]
fn a_gateway_that_finds_no_stand_in_tells_its_devices_that_it_is_cut_off() {
    let (mut world, [viewer, _], _) = quiet_board();
    cut_from_peers(&mut world, relay(0));
    // An idle device hears it with the answer to its next ping.
    world.run_until("it has moved", |world| relay_of(world, viewer).is_some_and(|at| at != relay(0)));
}

#[test]
fn while_an_owner_is_too_slow_for_its_batches() {
    let (mut world, pair, group) = viewer_and_author(Setup { gateways: [1, 0, 0, 0, 0], ..Setup::new(2) });
    let owner = world.federation().owner(relay(0), group.shard());
    world.tamper(starve_first_relay);
    let mut lost = None;
    world.tamper(move |packet| match packet.message {
        Message::Peer(PeerMessage::Batch(ref batch))
            if packet.to == Place::from(owner)
                && (batch.entries.iter().map(|entry| (entry.topic, entry.run.log, entry.run.after)))
                    .any(|start| *lost.get_or_insert(start) == start) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    for second in 0..10 {
        world.feed_node(owner, |node| node.fall_behind());
        let blind = type_for(&mut world, pair, group, 1);
        assert!(second < 2 || blind < 3, "blind in second {second}");
    }
}

#[test]
fn but_not_while_all_five_lag() {
    let (mut world, pair, group) = viewer_and_author(Setup { gateways: [1, 0, 0, 0, 0], ..Setup::new(3) });
    world.tamper(|packet| {
        if let Message::Peer(PeerMessage::Down(frame)) = &mut packet.message {
            frame.messages.push(Down::Lagging(true));
        }
        Fate::Deliver
    });
    let probes = meter(&mut world, |packet| usize::from(is_link_abroad(packet)));
    let restarts = world.meter_or_none(move |packet| {
        usize::from(matches!(message_to(packet, pair[0]), Some(ToDevice::Restart(_))))
    });
    assert!(type_for(&mut world, pair, group, 10) < 3);
    assert!(restarts.get() == 0 && probes.get() > 0);
}

#[test]
fn when_a_boards_owner_is_down_at_several_relays_whose_other_nodes_are_up() {
    for down in [&[0, 1][..], &[0, 1, 3], &[0, 1, 2, 3]] {
        let mut office = Office::with(Setup { owners: [2; 5], ..Setup::new(0) });
        for seat in down {
            office.world.kill(office.world.federation().owner(relay(*seat), office.group.shard()));
        }
        let unseen = office.longest_unseen(8);
        assert!(unseen <= Duration::from_secs(3), "an edit stayed unseen for {unseen:?} without {down:?}");
    }
}

/// An open bug. Most of these runs miss the limit.
#[test]
#[should_panic(expected = "an edit stayed unseen")]
fn editors_carry_on_when_their_boards_owner_is_paused_at_four_relays() {
    for seed in 0..10 {
        let mut office = Office::with(Setup { owners: [2; 5], ..Setup::new(seed) });
        for paused in relay(seed as usize % 5).others() {
            office.world.pause(office.world.federation().owner(paused, office.group.shard()));
        }
        let unseen = office.longest_unseen(7);
        assert!(unseen <= Duration::from_secs(3), "an edit stayed unseen for {unseen:?}");
    }
}

#[test]
fn at_once_when_their_owner_says_that_it_is_stopping() {
    let (mut world, pair, group) =
        viewer_and_author(Setup { gateways: [1, 0, 0, 0, 0], ..Setup::new(86_000_020) });
    let [owner, peer] = [0, 1].map(|seat| world.federation().owner(relay(seat), group.shard()));
    world.terminate(owner);
    world.run_for(ms(250));
    assert!(world.status(peer).unwrap().peers.iter().all(|peer| peer.is_up == (peer.node != owner)));
    assert!(type_for(&mut world, pair, group, 5) < 3);
    world.start(owner);
    assert!(type_for(&mut world, pair, group, 5) < 3);
    world.settle();
}

/// The owner's relay stays in reach through its other node.
#[test]
fn a_sync_does_not_wait_for_an_owner_that_is_down() {
    let mut world = World::with(Setup { owners: [2, 1, 1, 1, 1], ..Setup::new(89_000_001) });
    let (devices, group) = team::<2>(&mut world);
    pin(&mut world, devices[0], relay(0));
    world.terminate(world.federation().owner(relay(0), group.shard()));
    world.run_for(ms(3000));
    for device in devices {
        let (board, began) = (group.first_board(), world.now());
        world.act(device, |device| device.sync_board(board));
        world.run_until("it is synced", |world| world.device(device).board_status(board).is_synced);
        let took = world.now() - began;
        assert!(ms(1) < took && took < ms(700), "it took {took:?}");
    }
}

#[test]
fn a_removal_does_not_wait_for_an_owner_that_has_just_stopped() {
    for (rest, when) in [(ms(2000), "long after"), (ms(250), "just after")] {
        let mut world = World::new(89_000_002);
        let ([ann, bob], group) = team(&mut world);
        world.terminate(world.federation().owner(relay(4), group.shard()));
        world.run_for(rest);
        let (began, user) = (world.now(), world.user(bob));
        world.commit(ann, group, Change::Remove { user });
        world.act(ann, |device| device.sync_board(group.first_board()));
        world
            .run_until("it is synced", |world| world.device(ann).board_status(group.first_board()).is_synced);
        let took = world.now() - began;
        assert!(took < ms(1000), "{when} the stop it took {took:?}");
    }
}

#[test]
fn a_pong_that_comes_after_the_farewell_does_not_bring_a_node_back() {
    let mut world = World::new(1);
    let [node, peer] = [0, 1].map(|seat| world.federation().owner(relay(seat), Shard(0)));
    world.run_for(Duration::from_secs(2));
    let pongs = meter(&mut world, move |packet| {
        let is_pong = matches!(packet.message, Message::Peer(PeerMessage::Pong(_)));
        usize::from(is_pong && (packet.from, packet.to) == (node.into(), peer.into()))
    });
    while pongs.get() == 0 {
        world.run_for(ms(1));
    }
    world.terminate(node);
    world.run_for(ms(250));
    assert!(world.status(peer).unwrap().peers.iter().all(|peer| peer.is_up == (peer.node != node)));
}
