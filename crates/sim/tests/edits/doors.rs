//! After an outage, those who edit are served before those who could wait.

use std::time::Duration;

use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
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

/// How long an edit takes whose author comes back just behind a crowd of viewers.
fn time_to_save_behind_viewers(is_editor_known: bool) -> Duration {
    let mut world = World::new(1);
    let teams = Vec::from_iter((0..12).map(|_| team::<8>(&mut world)));
    let ([ann], group) = team(&mut world);
    world.run_for(Duration::from_secs(10));
    world.tamper(move |packet| {
        if let Message::ToRelay(ToRelay::Request(Request::Subscribe { opening: Some(it), .. })) =
            &mut packet.message
        {
            it.has_edits &= is_editor_known;
        }
        Fate::Deliver
    });
    teams.iter().for_each(|(team, group)| _ = world.set(team[0], *group, "lively", "1"));
    world.run_for(Duration::from_secs(1));
    world.pause(ann);
    RelayId::ALL.into_iter().for_each(|relay| world.kill(relay));
    world.run_for(Duration::from_secs(3));
    for relay in RelayId::ALL {
        world.starve(relay, 0.01);
        world.start(relay);
    }
    world.run_for(Duration::from_secs(3));
    world.resume(ann);
    let (began, edit) = (world.now(), world.set(ann, group, "typing", "1"));
    world.run_until("the edit is saved", |world| world.is_saved(edit));
    world.now() - began
}

#[test]
fn an_editor_does_not_wait_behind_the_subscriptions_of_viewers() {
    let [known, unknown] = [true, false].map(time_to_save_behind_viewers);
    assert!(known * 3 < unknown * 2, "it took {known:?}, and {unknown:?} in line with the viewers");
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
