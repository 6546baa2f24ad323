//! After an outage, those who edit are served before those who could wait.

use std::time::Duration;

use tessellate_sim::{Dev, Message, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::{RelayId, Topic};

use crate::{relay_of, team};

/// Long enough for the door to take only its least rate, which is four callers a second.
const STRAIN: Duration = Duration::from_millis(250);

fn strain_all(world: &mut World) {
    RelayId::ALL.into_iter().for_each(|relay| world.feign_lag(relay, STRAIN));
    world.run_for(Duration::from_secs(10));
}

/// Only two relays are left, and everyone dials those.
fn crowd_out(world: &mut World, editors: &[Dev]) {
    strain_all(world);
    [0, 3, 4].into_iter().for_each(|seat| world.kill(relay(seat)));
    let idle = Vec::from_iter(world.devices().into_iter().filter(|device| !editors.contains(device)));
    idle.into_iter().for_each(|device| world.reset_connections(device));
    world.run_for(ms(300));
    editors.iter().for_each(|editor| world.reset_connections(*editor));
}

#[test]
fn editors_get_in_before_a_crowd_of_idle_devices() {
    let mut world = World::new(1);
    let (editors, group) = team::<8>(&mut world);
    let idle: [Dev; 150] = world.add_users();
    crowd_out(&mut world, &editors);
    let edits = editors.map(|editor| world.set(editor, group, "typing", "1"));
    let are_saved = world.run_within(ms(3_000), |world| edits.iter().all(|edit| world.is_saved(*edit)));
    assert!(idle.iter().any(|device| relay_of(&world, *device).is_none()), "the door was never shut");
    assert!(are_saved, "an editor waited at the door");
}

#[test]
fn a_device_that_was_turned_away_while_idle_is_let_in_once_it_edits() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    let _idle: [Dev; 150] = world.add_users();
    world.close(ann, group);
    world.run_for(Duration::from_secs(60));
    crowd_out(&mut world, &[ann]);
    world.run_for(ms(3_000));
    assert_eq!(relay_of(&world, ann), None, "she was never turned away");
    world.open(ann, group);
    let edit = world.set(ann, group, "typing", "1");
    assert!(world.run_within(ms(2_000), |world| world.is_saved(edit)));
}

#[test]
fn mail_is_not_witnessed_in_vain_while_there_is_no_majority() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    [0, 3, 4].into_iter().for_each(|seat| world.kill(relay(seat)));
    world.run_for(ms(3_000));
    world.restart(ann);
    world.open(ann, group);
    world.run_for(ms(3_000));
    let asked = world.meter(|packet| match packet.message {
        Message::ToRelay(ToRelay::Request(Request::AskWitnesses {
            topic: Topic::Keys(_) | Topic::Inbox(_),
            ..
        })) => 1,
        _ => 0,
    });
    world.run_for(Duration::from_secs(30));
    assert_eq!(asked.get(), 0);
    world.end_faults();
    assert!(
        world.run_within(Duration::from_secs(5), |_| asked.get() > 0),
        "it does not ask once a majority is back"
    );
}

/// How many of 96 viewers are answered before a device that subscribes just after them.
fn viewers_ahead(has_edits: bool) -> usize {
    // A turn then answers one subscription.
    let mut world = crate::trimmed::world(1, |limits| limits.read_bytes_per_turn = 1024);
    let teams = Vec::from_iter((0..12).map(|_| team::<8>(&mut world)));
    let ([ann], group) = team(&mut world);
    world.devices().into_iter().for_each(|device| world.prefer_relay(device, relay(0)));
    let viewers = Vec::from_iter(teams.iter().flat_map(|(team, group)| team.map(|viewer| (viewer, *group))));
    viewers.iter().for_each(|(viewer, group)| world.close(*viewer, *group));
    world.run_for(Duration::from_secs(30));
    world.starve(relay(0), 0.02);
    let [to_ann, to_viewers] = [true, false].map(|is_ann| {
        world.meter(move |packet| {
            let is_heads =
                matches!(packet.message, Message::ToDevice(ToDevice::Heads { topic: Topic::Board(_), .. }));
            usize::from(is_heads && (packet.to == ann.into()) == is_ann)
        })
    });
    viewers.iter().for_each(|(viewer, group)| world.open(*viewer, *group));
    world.run_for(ms(50));
    if has_edits {
        world.set(ann, group, "typing", "1");
    }
    world.close(ann, group);
    world.open(ann, group);
    world.run_until("she is answered", |_| to_ann.get() > 0);
    let ahead = to_viewers.get();
    world.run_until("a viewer is answered", |_| to_viewers.get() > 0);
    ahead
}

#[test]
fn an_editor_does_not_wait_behind_the_subscriptions_of_viewers() {
    let [editor, viewer] = [true, false].map(viewers_ahead);
    assert!(3 * editor < viewer, "{editor} were ahead of an editor, and {viewer} of a viewer");
}

#[test]
#[should_panic(expected = "it has knocked at the other relay")]
fn a_device_that_is_served_does_not_knock_for_a_majority_that_nobody_has() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    world.prefer_relay(ann, relay(1));
    world.run_for(Duration::from_secs(60));
    assert_eq!(relay_of(&world, ann), Some(relay(1)));
    let handshakes = world.meter_or_none(|packet| {
        matches!(packet.message, Message::ToDevice(ToDevice::Challenge { .. })).into()
    });
    [0, 3, 4].into_iter().for_each(|seat| world.kill(relay(seat)));
    world.run_for(Duration::from_secs(60));
    assert_eq!(handshakes.get(), 0, "it has knocked at the other relay");
}
