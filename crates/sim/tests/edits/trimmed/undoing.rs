//! A wrong snapshot can be undone for a day, and for a day more once a member has objected.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::Role;
use tessellate_sim::{Dev, World, relay};
use tessellate_wire::device::Request;
use tessellate_wire::{GroupId, RelayId};

use super::{pass_hours, snapshot, world};
use crate::snapshots::{absent_viewer, trimmed_at, write};
use crate::{add_member, await_key, count_events, meter, request_from, team};

const MINUTE: Duration = Duration::from_secs(60);

/// Until they close the board, these writers' snapshots lose all that it holds now.
fn spoil(world: &mut World, writers: &[Dev], group: GroupId) {
    let erasing = world.expect_wrong_snapshots(writers[0], group);
    for writer in writers {
        world.act(*writer, |core| core.spoil_snapshots(group.first_board(), erasing.clone()));
    }
}

/// The edit is in a snapshot whose records are erased, and the next snapshot loses it.
fn lose_an_edit(world: &mut World, faulty: &[Dev], group: GroupId) {
    world.set(faulty[0], group, "early", "1");
    snapshot(world, faulty[0], group);
    pass_hours(world, 25);
    spoil(world, faulty, group);
    write(world, faulty[0], group, 40);
    snapshot(world, faulty[0], group);
}

fn open(world: &mut World, device: Dev, group: GroupId) {
    world.start(device);
    world.open(device, group);
    world.run_until("it is synced", |world| world.device(device).board_status(group.first_board()).is_synced);
}

fn has_edit(world: &World, device: Dev, group: GroupId) -> bool {
    world.board(device, group).contains_key("early")
}

fn rebuilds(world: &World, device: Dev) -> usize {
    count_events(world, device, |event| matches!(event, Event::Rebuilt { .. }))
}

fn erased(world: &mut World, group: GroupId) -> u64 {
    RelayId::ALL.map(|relay| trimmed_at(world, relay, group)).into_iter().max().unwrap()
}

/// The writer goes on getting each snapshot wrong.
#[test]
fn a_wrong_snapshot_of_a_boards_only_writer_destroys_no_saved_edit() {
    let mut world = world(1, |limits| limits.snapshot_after_records = 20);
    let ([ann], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    let edit = world.set(ann, group, "early", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    spoil(&mut world, &[ann], group);
    write(&mut world, ann, group, 40);
    world.run_for(MINUTE);
    open(&mut world, viewer, group);
    await_key(&mut world, viewer, group, "d0 39");
    assert!(!has_edit(&world, viewer, group), "the snapshot is right");
    world.recover(viewer, group);
    world.run_for(MINUTE);
    assert!(has_edit(&world, viewer, group), "a saved edit is gone");
    world.kill(viewer);
    write(&mut world, ann, group, 40);
    world.run_for(MINUTE);
    open(&mut world, viewer, group);
    assert!(has_edit(&world, viewer, group), "the writer's next snapshot has taken it again");
    world.settle();
}

#[test]
fn after_one_objection_every_member_gets_the_edit_back_and_right_boards_are_left_alone() {
    let mut world = world(2, |_| {});
    let ([ann, bob], group) = team(&mut world);
    let [objector, online, away] = [(); 3].map(|()| absent_viewer(&mut world, ann, group));
    lose_an_edit(&mut world, &[ann, bob], group);
    let newcomer = add_member(&mut world, ann, group, 3, Role::Editor);
    for device in [objector, online, away, newcomer] {
        open(&mut world, device, group);
        assert!(!has_edit(&world, device, group), "the snapshot is right");
    }
    world.kill(away);
    pass_hours(&mut world, 20);
    for writer in [ann, bob] {
        world.restart(writer);
        open(&mut world, writer, group);
    }
    world.recover(objector, group);
    [objector, online, newcomer].into_iter().for_each(|device| await_key(&mut world, device, group, "early"));

    for _ in 0..2 {
        snapshot(&mut world, newcomer, group);
        pass_hours(&mut world, 25);
    }
    let latecomer = add_member(&mut world, ann, group, 4, Role::Viewer);
    for device in [away, latecomer] {
        open(&mut world, device, group);
        assert!(has_edit(&world, device, group), "a saved edit is gone");
    }
    assert_eq!([ann, bob, objector, online].map(|device| rebuilds(&world, device)), [0, 0, 1, 1]);
    world.settle();
}

#[test]
fn each_users_objection_holds_a_trim_for_a_day_and_only_once() {
    let mut world = world(3, |_| {});
    let ([ann], group) = team(&mut world);
    let [first, second] = [(); 2].map(|()| absent_viewer(&mut world, ann, group));
    lose_an_edit(&mut world, &[ann], group);
    world.kill(ann);
    let before = erased(&mut world, group);
    pass_hours(&mut world, 20);
    open(&mut world, first, group);
    world.recover(first, group);
    world.wipe(relay(2));
    world.start(relay(2));
    world.run_for(MINUTE);

    pass_hours(&mut world, 20);
    open(&mut world, second, group);
    assert!(has_edit(&world, second, group), "a snapshot that is objected to is loaded");
    world.recover(second, group);
    pass_hours(&mut world, 20);
    let posts = meter(&mut world, move |packet| {
        usize::from(matches!(request_from(packet, first), Some(Request::Notice { .. })))
    });
    world.recover(first, group);
    assert_eq!((erased(&mut world, group), posts.get()), (before, 0));
    pass_hours(&mut world, 5);
    assert!(RelayId::ALL.into_iter().all(|relay| trimmed_at(&mut world, relay, group) > before));
}

#[test]
fn an_objection_that_comes_too_late_costs_no_device_its_good_copy() {
    let mut world = world(4, |_| {});
    let ([ann], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    world.set(ann, group, "early", "1");
    write(&mut world, ann, group, 40);
    snapshot(&mut world, ann, group);
    open(&mut world, viewer, group);
    spoil(&mut world, &[ann], group);
    snapshot(&mut world, ann, group);
    pass_hours(&mut world, 25);
    world.recover(viewer, group);
    world.run_for(MINUTE);
    assert!(has_edit(&world, viewer, group) && rebuilds(&world, viewer) == 0);
}

#[test]
fn a_newcomers_objection_shows_it_nothing_from_before_its_joining() {
    let mut world = world(5, |_| {});
    let ([ann], group) = team(&mut world);
    lose_an_edit(&mut world, &[ann], group);
    let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
    world.kill(ann);
    open(&mut world, guest, group);
    world.recover(guest, group);
    assert!(!has_edit(&world, guest, group));
    open(&mut world, ann, group);
    await_key(&mut world, guest, group, "early");
    assert_eq!(count_events(&world, guest, |event| matches!(event, Event::Merged { .. })), 0);
    world.settle();
}
