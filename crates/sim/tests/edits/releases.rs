//! Devices and relays of different releases.

use tessellate_device::Event;
use tessellate_sim::{Dev, Fate, LATER_FEATURE, Message, Packet, Setup, World, ms, relay};
use tessellate_wire::charter::CharterError;
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::{Features, Refusal, RelayId, Release};

fn refusals(world: &World, device: Dev) -> Vec<Refusal> {
    let refusal = |event: &Event| match event {
        Event::Dismissed { refusal, .. } | Event::Throttled { refusal, .. } => Some(refusal.clone()),
        _ => None,
    };
    world.events(device).iter().filter_map(refusal).collect()
}

#[test]
fn earlier_and_later_releases_share_a_board_and_nobody_is_turned_away() {
    let mut world = World::with(Setup { owners: [2; 5], gateways: [1; 5], ..Setup::new(86_000_000) });
    let [old, new] = world.add_users();
    let gateways = world.nodes().into_iter().filter(|node| node.number == 2 && node.relay.index() < 3);
    gateways.for_each(|gateway| world.upgrade(gateway));
    world.upgrade(relay(4));
    world.upgrade(new);
    world.settle();
    let group = world.group_of(old, &[new]);
    for seat in 0..5 {
        for device in [old, new] {
            world.prefer_relay(device, relay(seat));
            world.run_for(ms(1500));
            let edit = world.set(device, group, &format!("{device:?} at {seat}"), "1");
            assert!(world.run_within(ms(1000), |world| world.is_saved(edit)), "{device:?} at {seat}");
        }
    }
    world.settle();
    assert_eq!(world.board(old, group).len(), 10);
    assert_eq!([refusals(&world, old), refusals(&world, new)], [[], []]);
    assert_eq!(
        world.device(old).relay_release().map(|release| release.features),
        Some(Release::own().features | LATER_FEATURE)
    );
    assert!(world.nodes().iter().any(|node| world.status(*node).unwrap().unknown_messages > 0));
}

#[test]
fn a_device_takes_a_request_that_is_handed_back_as_refused_and_tries_another_relay() {
    let mut world = World::new(86_000_001);
    let [ann] = world.add_users();
    world.prefer_relay(ann, relay(0));
    let group = world.group_of(ann, &[]);
    world.settle();
    world.tamper(|packet| match &packet.message {
        Message::ToRelay(request @ ToRelay::Request(Request::Submit { .. }))
            if packet.to.relay() == Some(relay(0)) =>
        {
            let message = Message::ToDevice(ToDevice::Unsupported(Box::new(request.clone())));
            Fate::Replace(vec![Packet { from: packet.to, to: packet.from, message }])
        }
        _ => Fate::Deliver,
    });
    let edit = world.set(ann, group, "a", "1");
    world.run_until("the edit is saved", |world| world.is_saved(edit));
    assert_eq!(refusals(&world, ann).first(), Some(&Refusal::Unsupported));
}

#[test]
fn a_feature_needs_all_five_and_a_device_without_it_keeps_its_work_until_it_is_upgraded() {
    let mut world = World::new(86_000_002);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.upgrade(bob);
    (0..4).for_each(|seat| world.upgrade(relay(seat)));
    world.settle();
    assert_eq!(world.turn_on(LATER_FEATURE), Err(CharterError::NotUnanimous(4)));
    world.upgrade(RelayId::ALL[4]);
    world.settle();
    assert_eq!(refusals(&world, ann), []);

    world.turn_on(LATER_FEATURE).unwrap();
    let edit = world.set(ann, group, "kept", "1");
    world.run_for(ms(20_000));
    assert!(!world.is_saved(edit));
    assert_eq!(refusals(&world, ann).last(), Some(&Refusal::Outdated { lacking: LATER_FEATURE }));
    assert_eq!(world.device(bob).federation().features, Features::of_federation() | LATER_FEATURE);
    world.upgrade(ann);
    world.settle();
    assert_eq!(world.board(bob, group)["kept"], "1");
}
