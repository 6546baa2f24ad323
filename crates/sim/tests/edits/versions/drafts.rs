//! A version between its announcement and its listing.

use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, World, ms};
use tessellate_wire::device::Request;
use tessellate_wire::{GroupId, Topic};

use super::holding::scene;
use super::{answer, await_saved, list, stall_uploads, sync, view};
use crate::team;
use crate::trimmed::pass_hours;

/// The second writer has just erased a note, and the automatic version that has it is not uploaded.
fn erasure() -> (World, [Dev; 2], GroupId) {
    let mut world = crate::trimmed::world(6, |_| {});
    let ([ann, bob], group) = team(&mut world);
    world.set(ann, group, "note", "work");
    pass_hours(&mut world, 2);
    sync(&mut world, bob, group);
    stall_uploads(&mut world, bob);
    let edit = world.set(bob, group, "note", "erased");
    world.run_until("the edit is saved", |world| world.is_saved(edit));
    (world, [ann, bob], group)
}

#[track_caller]
fn assert_kept_as_left(world: &mut World, writer: Dev, group: GroupId) {
    let [version] = &list(world, writer, group)[..] else { panic!("the board has no version") };
    assert_eq!(view(world, writer, group, version.id)["note"], "work");
}

#[test]
fn a_device_has_unsaved_work_until_its_automatic_version_is_listed() {
    let (mut world, [ann, bob], group) = erasure();
    world.stop_tampering();
    world.run_until("it may sign out", |world| !world.device(bob).has_unsaved_work());
    world.destroy(bob);
    assert_kept_as_left(&mut world, ann, group);
}

#[test]
fn leaving_waits_for_it_too() {
    let (mut world, [ann, bob], group) = erasure();
    let leave = world.change(bob, group, Change::Leave);
    world.run_for(ms(3_000));
    world.stop_tampering();
    world.await_outcome(bob, leave).unwrap();
    assert_kept_as_left(&mut world, ann, group);
}

#[test]
fn its_maker_finishes_it_after_weeks_away() {
    let (mut world, [ann, bob], group) = erasure();
    world.kill(bob);
    pass_hours(&mut world, 20 * 24);
    sync(&mut world, ann, group);
    world.stop_tampering();
    world.settle();
    assert_kept_as_left(&mut world, ann, group);
}

#[test]
fn a_named_one_is_given_up_only_once_its_maker_may_not_write() {
    for is_removed in [false, true] {
        let (mut world, [ann, bob], group) = scene();
        let blob = crate::trimmed::add_attachment(&mut world, ann, group, 1_000);
        sync(&mut world, bob, group);
        stall_uploads(&mut world, bob);
        answer(&mut world, bob, |core| core.save_version(group.into(), "final")).unwrap();
        world.run_for(ms(2_000));
        world.kill(bob);
        crate::trimmed::remove_attachment(&mut world, ann, group, blob);
        if is_removed {
            world.commit(ann, group, Change::Remove { user: world.user(bob) });
        }
        pass_hours(&mut world, 100 * 24);
        assert_eq!(super::read_attachment(&mut world, ann, group, blob).is_err(), is_removed);
    }
}

#[test]
fn an_edit_in_the_midst_of_a_fresh_sync_is_not_in_the_automatic_version() {
    let mut world = crate::trimmed::world(6, |_| {});
    let ([ann], group) = team(&mut world);
    world.set(ann, group, "note", "work");
    pass_hours(&mut world, 2);
    sync(&mut world, ann, group);
    world.act(ann, |core| core.sync_board(group.into()));
    world.set(ann, group, "note", "erased");
    world.settle();
    assert_kept_as_left(&mut world, ann, group);
}

#[test]
fn a_backup_whose_upload_is_refused_leaves_the_listed_version_alone() {
    const QUOTA: usize = 1 << 20;
    let mut world = super::named::world(3, QUOTA as u64);
    let ([ann, bob], group) = team(&mut world);
    world.set(ann, group, "note", "work");
    world.settle();
    world.isolate(bob);
    let version = answer(&mut world, bob, |core| core.save_version(group.into(), "final")).unwrap();
    world.close(bob, group);
    world.run_for(ms(1_000));
    let backup = world.copy_device(bob);
    world.kill(backup);
    world.heal();
    world.open(bob, group);
    await_saved(&mut world, bob, group, version).unwrap();
    crate::add_member(&mut world, ann, group, 2, tessellate_device::membership::Role::Viewer);
    world.act(ann, |core| core.add_attachment(group.into(), &vec![7; 2 * QUOTA])).unwrap();
    world.run_for(ms(20_000));
    world.start(backup);
    world.run_until("it has dealt with its draft", |world| {
        world.device(backup).board_status(group.into()).unsaved_versions == 0
    });
    world.run_for(ms(5_000));
    assert_kept_as_left(&mut world, ann, group);
}

#[test]
fn so_does_a_copy_that_runs_while_the_listing_is_on_its_way() {
    let (mut world, [ann, ..], group) = two_running_copies();
    world.stop_tampering();
    world.run_for(ms(120_000));
    assert_kept_as_left(&mut world, ann, group);
}

#[test]
fn the_copy_that_has_listed_it_brings_it_back_after_days_away_unless_an_admin_has_deleted_it() {
    for is_deleted in [false, true] {
        let (mut world, [ann, bob, _], group) = two_running_copies();
        world.kill(bob);
        let version = list(&mut world, ann, group)[0].id;
        if is_deleted {
            world.act(ann, |core| core.delete_version(group.into(), version)).unwrap();
        }
        world.stop_tampering();
        world.run_for(ms(60_000));
        (0..2).for_each(|_| super::named::erase_what_is_released(&mut world, ann, group));
        world.start(bob);
        sync(&mut world, bob, group);
        world.run_for(ms(60_000));
        match is_deleted {
            true => assert_eq!(super::stored(&mut world, group), []),
            false => assert_kept_as_left(&mut world, ann, group),
        }
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "the board has no version")]
fn it_comes_back_although_that_copy_never_returns() {
    let (mut world, [ann, bob, _], group) = two_running_copies();
    world.destroy(bob);
    world.stop_tampering();
    world.run_for(ms(120_000));
    assert_kept_as_left(&mut world, ann, group);
}

/// The second writer's version is saved. The release by which its copy has given that up is held back.
fn two_running_copies() -> (World, [Dev; 3], GroupId) {
    const QUOTA: usize = 1 << 20;
    let mut world = super::named::world(3, QUOTA as u64);
    let ([ann, bob], group) = team(&mut world);
    world.set(ann, group, "note", "work");
    world.settle();
    stall_uploads(&mut world, bob);
    let version = answer(&mut world, bob, |core| core.save_version(group.into(), "final")).unwrap();
    world.run_for(ms(1_000));
    let copy = world.copy_device(bob);
    world.kill(copy);
    stall_edits(&mut world, vec![bob, copy]);
    world.run_for(ms(20_000));
    crate::add_member(&mut world, ann, group, 2, tessellate_device::membership::Role::Viewer);
    let video = world.act(ann, |core| core.add_attachment(group.into(), &vec![7; 2 * QUOTA])).unwrap();
    world.run_for(ms(20_000));
    world.start(copy);
    world.run_for(ms(30_000));
    stall_edits(&mut world, vec![copy]);
    // It sends nothing more unless the script goes on for long.
    world.allow_idle_tamper();
    crate::trimmed::remove_attachment(&mut world, ann, group, video);
    await_saved(&mut world, bob, group, version).unwrap();
    (world, [ann, bob, copy], group)
}

#[track_caller]
fn stall_edits(world: &mut World, devices: Vec<Dev>) {
    world.stop_tampering();
    world.tamper(move |packet| {
        match devices.iter().find_map(|device| crate::request_from(packet, *device)) {
            Some(Request::Submit { topic: Topic::Board(_), .. }) => Fate::Drop,
            _ => Fate::Deliver,
        }
    });
}
