//! A refused edit that was discarded is neither shown nor published, wherever the device had copied it.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, World};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::{GroupId, Hash, RelayId, Topic};

use crate::signing_twice::{setting, sign};
use crate::{await_key, count_events, message_to, relay_of, request_from, team};

fn demote(world: &mut World, [ann, bob]: [Dev; 2], group: GroupId) {
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Viewer });
    world.run_until("it is refused", |world| world.device(bob).board_status(group.into()).refused > 0);
}

/// None of the device's edits arrive, and it cannot finish reading a board afresh.
fn stall(world: &mut World, device: Dev) {
    world.tamper(move |packet| match (request_from(packet, device), message_to(packet, device)) {
        (Some(Request::Submit { topic: Topic::Board(_), .. }), _)
        | (_, Some(ToDevice::Page { topic: Topic::Board(_), .. })) => Fate::Drop,
        _ => Fate::Deliver,
    });
}

/// Bob discards his secret, gets to write again, and edits before he can read the board afresh.
fn discard_and_edit(mut world: World, [ann, bob]: [Dev; 2], group: GroupId) {
    world.act(bob, |core| core.discard_refused(group.into()));
    let (user, role) = (world.user(bob), Role::Editor);
    let change = match world.is_member(bob, group) {
        true => Change::SetRole { user, role },
        false => Change::Add { users: vec![user], role },
    };
    world.commit(ann, group, change);
    world.run_until("Bob may write", |world| world.device(bob).check_writable(group.into()).is_ok());
    world.isolate(bob);
    world.run_until("he is offline", |world| relay_of(world, bob).is_none());
    world.open(bob, group);
    let shown = world.board(bob, group);
    world.set(bob, group, "next", "1");
    world.stop_tampering();
    world.heal();
    await_key(&mut world, ann, group, "next");
    assert_eq!(world.board(ann, group)["goal"], "May", "a discarded edit is published");
    assert_eq!(shown["goal"], "May", "a discarded edit is shown");
    world.settle();
}

fn with_goal(mut world: World) -> (World, [Dev; 3], GroupId) {
    let (writers, group) = team(&mut world);
    world.set(writers[0], group, "goal", "May");
    world.settle();
    (world, writers, group)
}

#[test]
fn an_edit_that_was_unsaved_when_a_rebuild_began_can_be_discarded() {
    let (mut world, [ann, bob, eve], group) = with_goal(World::new(1));
    stall(&mut world, bob);
    world.set(bob, group, "goal", "secret");
    sign(&mut world, eve, group, 1, &setting(7, "b", "loses"));
    sign(&mut world, eve, group, 2, &setting(7, "a", "wins"));
    world.run_until("Bob reads afresh", |world| !world.device(bob).board_status(group.into()).is_caught_up);
    world.close(bob, group);
    demote(&mut world, [ann, bob], group);
    discard_and_edit(world, [ann, bob], group);
}

#[test]
fn so_can_one_that_a_removal_has_brought_back() {
    let (mut world, [ann, bob, _], group) = with_goal(World::new(1));
    stall(&mut world, bob);
    world.set(bob, group, "goal", "secret");
    demote(&mut world, [ann, bob], group);
    world.stop_tampering();
    world.settle();
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.run_until("Bob knows", |world| !world.is_member(bob, group));
    world.close(bob, group);
    discard_and_edit(world, [ann, bob], group);
}

#[test]
fn so_can_one_that_was_condensed_behind_a_quota() {
    let world = crate::trimmed::world(1, |limits| limits.group_stored_bytes = 100_000);
    let (mut world, [ann, bob, _], group) = with_goal(world);
    let noise = (0..100_000u64).map(|part| Hash::of("noise", &part).to_string());
    let paste = world.set(bob, group, "goal", &noise.collect::<String>());
    world.run_for(Duration::from_secs(20));
    assert!(!world.is_saved(paste));
    world.tamper(move |packet| match request_from(packet, bob) {
        Some(Request::Submit { topic: Topic::Board(_), records, .. })
            if records.iter().all(|record| record.len() < 1_000) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.set(bob, group, "goal", "secret");
    world.run_for(Duration::from_secs(60));
    world.close(bob, group);
    demote(&mut world, [ann, bob], group);
    discard_and_edit(world, [ann, bob], group);
}

#[test]
fn so_can_one_that_was_unsaved_when_the_whole_board_was_published_again() {
    let (mut world, [ann, bob, eve], group) = with_goal(World::new(1));
    let backups = Vec::from_iter(world.nodes().into_iter().map(|node| (node, world.copy_disk(node))));
    world.set(ann, group, "lost", "1");
    world.run_for(Duration::from_secs(40));
    world.tamper(move |packet| match request_from(packet, bob) {
        Some(Request::Submit { topic: Topic::Board(_), .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.set(bob, group, "goal", "secret");
    world.run_for(Duration::from_secs(1));
    [ann, bob, eve].into_iter().for_each(|device| world.kill(device));
    RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
    backups.into_iter().for_each(|(node, disk)| world.restore_disk(node, disk));
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    world.start(bob);
    world.run_until("Bob publishes the board", |world| {
        count_events(world, bob, |event| matches!(event, Event::Republished { .. })) > 0
    });
    world.close(bob, group);
    world.start(ann);
    demote(&mut world, [ann, bob], group);
    discard_and_edit(world, [ann, bob], group);
}

#[test]
fn so_can_one_that_was_sent_anew_after_a_spell_as_a_viewer() {
    let (mut world, [ann, bob, _], group) = with_goal(World::new(1));
    world.isolate(bob);
    let noise = (0..10_000u64).map(|part| Hash::of("noise", &part).to_string());
    world.set(bob, group, "paste", &noise.collect::<String>());
    world.set(bob, group, "goal", "secret");
    for role in [Role::Viewer, Role::Editor] {
        world.commit(ann, group, Change::SetRole { user: world.user(bob), role });
    }
    world.run_for(Duration::from_secs(30));
    world.heal();
    stall(&mut world, bob);
    world.run_for(Duration::from_secs(30));
    assert_eq!(world.device(bob).board_status(group.into()).refused, 0);
    world.restart(bob);
    world.close(bob, group);
    demote(&mut world, [ann, bob], group);
    discard_and_edit(world, [ann, bob], group);
}
