//! What a relay's many nodes cost each other and its devices.

use std::time::Duration;

use tessellate_device::Connectivity;
use tessellate_sim::{Dev, Message, Place, Setup, World, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{GroupId, NodeId, encode};

use crate::{message_to, meter, move_to, subscribed_by};

/// With a device at the first relay that only watches its groups, and that device's gateway.
fn watching(owners: usize) -> (World, Dev, NodeId, Vec<GroupId>) {
    let mut world = World::with(Setup { owners: [owners, 1, 1, 1, 1], ..Setup::new(135_000_000) });
    let [ann] = world.add_users();
    move_to(&mut world, ann, relay(0));
    let groups = world.closed_groups(ann, 60);
    world.run_for(Duration::from_secs(30));
    let Connectivity::Online { node, .. } = world.device(ann).connectivity() else {
        panic!("it is not online")
    };
    assert_eq!(node.relay, relay(0));
    (world, ann, node, groups)
}

fn link_frames_in_20_s(world: &mut World) -> usize {
    let frames = world.meter_or_none(|packet| {
        matches!(packet.message, Message::Peer(PeerMessage::Up(_) | PeerMessage::Down(_))).into()
    });
    world.run_for(Duration::from_secs(20));
    frames.get()
}

#[test]
fn watching_groups_at_24_owners_takes_no_more_frames_than_at_three_and_none_once_the_device_has_gone() {
    let [few, many] = [3, 24].map(|owners| {
        let (mut world, ann, ..) = watching(owners);
        let frames = link_frames_in_20_s(&mut world);
        world.kill(ann);
        world.run_for(Duration::from_secs(20));
        assert_eq!(link_frames_in_20_s(&mut world), 0);
        frames
    });
    assert!(few > 0 && many <= few + few / 4, "{many} frames against {few}");
}

#[test]
fn a_gateway_notices_that_an_owner_has_died_while_their_link_rests() {
    let (mut world, ann, gateway, groups) = watching(24);
    let owner = |group: &GroupId| world.federation().owner(relay(0), group.shard());
    let group = *groups.iter().find(|group| owner(group) != gateway).unwrap();
    let dead = owner(&group);
    let renewals = meter(&mut world, move |packet| {
        subscribed_by(packet, ann).any(|it| it.group() == Some(group)).into()
    });
    world.power_off(Place::from(dead));
    world.run_for(Duration::from_secs(8));
    assert!(renewals.get() > 0);
}

#[test]
fn devices_are_sent_only_the_map_that_has_changed() {
    let mut world = World::with(Setup { owners: [8; 5], ..Setup::new(135_000_001) });
    let [ann, bob] = world.add_users();
    world.run_for(Duration::from_secs(5));
    world.kill(bob);
    let one_map = encode(world.federation().operator(relay(2))).len();
    let larger =
        world.meter_or_none(move |packet| match message_to(packet, ann).or(message_to(packet, bob)) {
            Some(news @ (ToDevice::Charter(_) | ToDevice::Map(_))) => {
                (encode(news).len() > 2 * one_map).into()
            }
            _ => 0,
        });
    world.sign_idle_map(relay(2));
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
    world.start(bob);
    world.run_until("both have it", |world| {
        [ann, bob].iter().all(|one| world.device(*one).federation().edition() == world.federation().edition())
    });
    assert_eq!(larger.get(), 0);
}
