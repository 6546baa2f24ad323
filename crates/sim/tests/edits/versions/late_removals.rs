//! What a version holds is settled when it is made, whatever a remover knew and whatever its clock said.

use tessellate_device::Error;
use tessellate_sim::{Dev, World, ms};
use tessellate_wire::GroupId;

use super::holding::{disclosures, scene};
use super::named::erase_what_is_released;
use super::{read_attachment, restore, save, stall_uploads, sync};
use crate::trimmed::{add_attachment, pass_hours, relays_with, remove_attachment, snapshot};

#[test]
fn a_removal_that_was_made_offline_leaves_the_attachment_in_the_versions_saved_meanwhile() {
    let (mut world, [ann, bob], group) = scene();
    let photo = add_attachment(&mut world, ann, group, 1_000);
    world.settle();
    world.isolate(bob);
    remove_attachment(&mut world, bob, group, photo);
    pass_hours(&mut world, 1);
    let meanwhile = save(&mut world, ann, group).unwrap();
    world.settle();
    let later = save(&mut world, ann, group).unwrap();
    (0..2).for_each(|_| erase_what_is_released(&mut world, ann, group));
    assert_eq!(relays_with(&mut world, group, photo), 5, "the photo is erased");
    assert_eq!(disclosures(&mut world, ann, group, photo, [later, meanwhile]), [false, true]);
}

#[test]
fn so_does_one_from_a_closed_board_with_any_clock() {
    for error_s in [0, -300, -400_000_000, 400_000_000] {
        let (mut world, [ann, bob], group) = scene();
        let [draft, photo] = [(); 2].map(|()| add_attachment(&mut world, ann, group, 1_000));
        world.close(bob, group);
        world.isolate(bob);
        world.jump_clock(bob, error_s, ms(0));
        remove_attachment(&mut world, bob, group, photo);
        remove_attachment(&mut world, ann, group, draft);
        let version = save(&mut world, ann, group).unwrap();
        world.settle();
        restore(&mut world, ann, group, version);
        let read = [draft, photo].map(|blob| read_attachment(&mut world, ann, group, blob));
        assert_eq!(read, [Err(Error::NoSuchAttachment), Ok(1_000)], "with an error of {error_s} s");
    }
}

#[test]
fn a_second_removal_puts_an_attachment_in_no_further_version() {
    let (mut world, [ann, bob], group) = scene();
    let blob = add_attachment(&mut world, ann, group, 1_000);
    let with = save(&mut world, ann, group).unwrap();
    remove_attachment(&mut world, ann, group, blob);
    let without = save(&mut world, ann, group).unwrap();
    pass_hours(&mut world, 1);
    world.close(bob, group);
    remove_attachment(&mut world, bob, group, blob);
    world.settle();
    assert_eq!(disclosures(&mut world, ann, group, blob, [without, with]), [false, true]);
}

#[test]
fn a_version_lacks_what_was_removed_before_the_snapshot_that_its_maker_started_from() {
    let (mut world, [ann, _], group) = scene();
    let blob = add_attachment(&mut world, ann, group, 1_000);
    let first = save(&mut world, ann, group).unwrap();
    remove_attachment(&mut world, ann, group, blob);
    world.act(ann, |core| core.delete_version(group.into(), first)).unwrap();
    snapshot(&mut world, ann, group);
    let guest = crate::add_member(&mut world, ann, group, 2, tessellate_device::membership::Role::Editor);
    save(&mut world, guest, group).unwrap();
    assert_eq!(read_attachment(&mut world, ann, group, blob), Err(Error::NoSuchAttachment));
}

#[test]
fn an_unfinished_upload_that_a_version_holds_outlasts_anyones_removal() {
    for is_own_removal in [true, false] {
        let (mut world, [ann, bob], group) = scene();
        stall_uploads(&mut world, bob);
        let video = world.act(bob, |core| core.add_attachment(group.into(), &[7; 2_000])).unwrap();
        world.run_for(ms(2_000));
        world.close(bob, group);
        let version = save(&mut world, ann, group).unwrap();
        remove_attachment(&mut world, if is_own_removal { bob } else { ann }, group, video);
        world.run_for(ms(2_000));
        sync(&mut world, bob, group);
        let edit = world.set(bob, group, "note", "1");
        world.run_until("an edit overtakes the upload", |world| world.is_saved(edit));
        world.stop_tampering();
        world.run_until("all is saved", |world| !world.device(bob).has_unsaved_work());
        world.settle();
        assert_eq!(relays_with(&mut world, group, video), 5, "the only copy is erased");
        restore(&mut world, ann, group, version);
        assert_eq!(read_attachment(&mut world, ann, group, video), Ok(2_000));
    }
}

#[test]
fn one_that_none_holds_is_dropped() {
    let (mut world, [ann, bob], group) = scene();
    stall_uploads(&mut world, bob);
    for remover in [ann, bob] {
        let video = world.act(bob, |core| core.add_attachment(group.into(), &[7; 2_000])).unwrap();
        world.run_for(ms(2_000));
        if remover == bob {
            world.close(bob, group);
        }
        remove_attachment(&mut world, remover, group, video);
        world.run_until("it is dropped", |world| !world.device(bob).has_unsaved_work());
    }
}

#[test]
fn a_full_group_makes_room_after_such_a_removal() {
    const QUOTA: usize = 1 << 20;
    let mut world = super::named::world(2, QUOTA as u64);
    let ([ann, bob], group) = crate::team(&mut world);
    let photo = add_attachment(&mut world, ann, group, 1_000);
    world.settle();
    world.isolate(bob);
    remove_attachment(&mut world, bob, group, photo);
    pass_hours(&mut world, 1);
    save(&mut world, ann, group).unwrap();
    world.settle();
    let video = world.act(ann, |core| core.add_attachment(group.into(), &vec![7; 2 * QUOTA])).unwrap();
    world.run_for(ms(20_000));
    remove_attachment(&mut world, ann, group, video);
    let edit = world.set(bob, group, "note", "1");
    assert!(world.run_within(ms(180_000), |world| world.is_saved(edit)), "the group stays full");
    add_attachment(&mut world, bob, group, 2_000);
    assert_eq!(read_attachment(&mut world, bob, group, photo), Ok(1_000));
}

#[test]
fn a_version_that_was_made_offline_gets_back_an_attachment_that_a_snapshot_has_released_meanwhile() {
    let (mut world, [ann, _], group) = scene();
    let cy = crate::add_member(&mut world, ann, group, 2, tessellate_device::membership::Role::Editor);
    let photo = add_attachment(&mut world, ann, group, 1_000);
    world.settle();
    sync(&mut world, cy, group);
    world.isolate(cy);
    world.expect_late_versions();
    super::answer(&mut world, cy, |core| core.save_version(group.into(), "late")).unwrap();
    remove_attachment(&mut world, ann, group, photo);
    snapshot(&mut world, ann, group);
    world.run_for(ms(60_000));
    world.heal();
    world.run_for(ms(400_000));
    (0..2).for_each(|_| erase_what_is_released(&mut world, ann, group));
    assert_eq!(relays_with(&mut world, group, photo), 5, "the photo is erased");
}

#[test]
fn so_it_does_if_its_maker_loads_that_snapshot() {
    assert_late_version_outlasts_a_newcomer(Steps::default());
}

#[test]
fn so_it_does_although_a_newcomer_has_saved_a_version_since() {
    assert_late_version_outlasts_a_newcomer(Steps { newcomer: Some(save_one), ..Steps::default() });
}

#[test]
fn so_it_does_if_its_maker_knew_of_another_removal_that_the_snapshot_has_forgotten() {
    let discard_a_draft = |world: &mut World, ann, group| {
        let draft = add_attachment(world, ann, group, 500);
        remove_attachment(world, ann, group, draft);
    };
    assert_late_version_outlasts_a_newcomer(Steps {
        before: Some(discard_a_draft),
        newcomer: Some(save_one),
        meanwhile: None,
    });
}

#[test]
fn so_it_does_if_the_last_version_that_its_maker_knew_is_deleted() {
    let steps = Steps { before: Some(save_one), meanwhile: Some(delete_the_last), newcomer: Some(save_one) };
    assert_late_version_outlasts_a_newcomer(steps);
}

#[test]
fn so_it_does_if_the_first_version_without_the_attachment_is_deleted() {
    let save_and_delete = |world: &mut World, ann, group| {
        save_one(world, ann, group);
        delete_the_last(world, ann, group);
    };
    assert_late_version_outlasts_a_newcomer(Steps {
        before: None,
        meanwhile: Some(save_and_delete),
        newcomer: Some(save_one),
    });
}

#[test]
fn a_late_version_takes_no_attachment_from_one_whose_maker_has_missed_it() {
    let (mut world, [ann, bob], group) = scene();
    let [draft, photo] = [500, 1_000].map(|bytes| add_attachment(&mut world, ann, group, bytes));
    world.settle();
    sync(&mut world, bob, group);
    world.isolate(bob);
    world.act(bob, |core| core.remove_attachment(group.first_board(), photo)).unwrap();
    let late = super::answer(&mut world, bob, |core| core.save_version(group.into(), "late")).unwrap();
    world.run_for(ms(5_000));
    remove_attachment(&mut world, ann, group, draft);
    let timely = save(&mut world, ann, group).unwrap();
    world.settle();
    (0..2).for_each(|_| erase_what_is_released(&mut world, ann, group));
    assert_eq!([draft, photo].map(|blob| relays_with(&mut world, group, blob)), [5, 5], "a file is erased");
    assert_eq!(disclosures(&mut world, ann, group, photo, [late, timely]), [false, true]);
}

type Step = Option<fn(&mut World, Dev, GroupId)>;

/// What the admin does before the late version is made and while it is on its way, and what the newcomer does.
#[derive(Default)]
struct Steps {
    before: Step,
    meanwhile: Step,
    newcomer: Step,
}

fn delete_the_last(world: &mut World, admin: Dev, group: GroupId) {
    let last = super::list(world, admin, group).pop().unwrap().id;
    world.act(admin, |core| core.delete_version(group.into(), last)).unwrap();
}

fn save_one(world: &mut World, maker: Dev, group: GroupId) {
    save(world, maker, group).unwrap();
}

fn assert_late_version_outlasts_a_newcomer(steps: Steps) {
    let (mut world, [ann, _], group) = scene();
    let cy = crate::add_member(&mut world, ann, group, 2, tessellate_device::membership::Role::Editor);
    save(&mut world, ann, group).unwrap();
    steps.before.inspect(|step| step(&mut world, ann, group));
    let photo = add_attachment(&mut world, ann, group, 1_000);
    world.settle();
    sync(&mut world, cy, group);
    world.isolate(cy);
    world.expect_late_versions();
    let late = super::answer(&mut world, cy, |core| core.save_version(group.into(), "late")).unwrap();
    remove_attachment(&mut world, ann, group, photo);
    steps.meanwhile.inspect(|step| step(&mut world, ann, group));
    snapshot(&mut world, ann, group);
    let guest = crate::add_member(&mut world, ann, group, 3, tessellate_device::membership::Role::Editor);
    steps.newcomer.inspect(|step| step(&mut world, guest, group));
    world.heal();
    world.run_for(ms(400_000));
    (0..2).for_each(|_| erase_what_is_released(&mut world, ann, group));
    assert_eq!(relays_with(&mut world, group, photo), 5, "the photo is erased");
    assert_eq!(read_attachment(&mut world, guest, group, photo), Err(Error::NoSuchAttachment));
    restore(&mut world, cy, group, late);
    assert_eq!(read_attachment(&mut world, cy, group, photo), Ok(1_000));
}

#[test]
fn a_second_restore_undoes_a_removal_that_has_raced_the_first() {
    let (mut world, [ann, bob], group) = scene();
    let photo = add_attachment(&mut world, ann, group, 1_000);
    let version = save(&mut world, ann, group).unwrap();
    world.isolate(bob);
    remove_attachment(&mut world, ann, group, photo);
    save(&mut world, ann, group).unwrap();
    restore(&mut world, ann, group, version);
    pass_hours(&mut world, 1);
    remove_attachment(&mut world, bob, group, photo);
    world.settle();
    restore(&mut world, ann, group, version);
    erase_what_is_released(&mut world, ann, group);
    let guest = crate::add_member(&mut world, ann, group, 2, tessellate_device::membership::Role::Viewer);
    assert_eq!(read_attachment(&mut world, guest, group, photo), Ok(1_000));
}

#[test]
fn a_late_version_between_two_removals_of_one_second_keeps_the_second_file() {
    // Some of these put both removals in one second.
    [0, 250, 500, 750].into_iter().for_each(|phase| save_between_removals(phase, 0));
}

#[test]
fn one_between_removals_that_are_seconds_apart_does() {
    save_between_removals(0, 3_000);
}

fn save_between_removals(phase_ms: u64, gap_ms: u64) {
    let (mut world, [ann, bob], group) = scene();
    save(&mut world, ann, group).unwrap();
    let [draft, photo] = [500, 1_000].map(|bytes| add_attachment(&mut world, ann, group, bytes));
    world.settle();
    sync(&mut world, bob, group);
    world.run_for(ms(phase_ms));
    world.act(ann, |core| core.remove_attachment(group.first_board(), draft)).unwrap();
    world.run_for(ms(250 + gap_ms));
    world.isolate(bob);
    world.act(ann, |core| core.remove_attachment(group.first_board(), photo)).unwrap();
    world.expect_late_versions();
    super::answer(&mut world, bob, |core| core.save_version(group.into(), "late")).unwrap();
    save(&mut world, ann, group).unwrap();
    world.heal();
    world.run_for(ms(400_000));
    (0..2).for_each(|_| erase_what_is_released(&mut world, ann, group));
    assert_eq!(relays_with(&mut world, group, photo), 5, "the photo is erased");
}

#[test]
fn a_removal_that_has_missed_a_restore_leaves_the_attachment_on_the_board() {
    for is_first_version_deleted in [false, true] {
        let (mut world, [ann, bob], group) = scene();
        let photo = add_attachment(&mut world, ann, group, 1_000);
        let first = save(&mut world, ann, group).unwrap();
        sync(&mut world, bob, group);
        world.isolate(bob);
        remove_attachment(&mut world, ann, group, photo);
        world.run_for(ms(2_000));
        remove_attachment(&mut world, bob, group, photo);
        restore(&mut world, ann, group, first);
        world.settle();
        if is_first_version_deleted {
            world.act(ann, |core| core.delete_version(group.into(), first)).unwrap();
        }
        (0..2).for_each(|_| erase_what_is_released(&mut world, ann, group));
        assert_eq!(relays_with(&mut world, group, photo), 5, "the photo is erased");
        let guest = crate::add_member(&mut world, ann, group, 2, tessellate_device::membership::Role::Editor);
        assert_eq!(read_attachment(&mut world, guest, group, photo), Ok(1_000));
        remove_attachment(&mut world, guest, group, photo);
        assert_eq!(read_attachment(&mut world, guest, group, photo), Err(Error::NoSuchAttachment));
    }
}

/// A known issue: like release 0.6, a closed board names no restore.
#[test]
#[should_panic(expected = "the photo is erased")]
fn so_does_such_a_removal_from_a_closed_board() {
    let (mut world, [ann, bob], group) = scene();
    let photo = add_attachment(&mut world, ann, group, 1_000);
    let first = save(&mut world, ann, group).unwrap();
    sync(&mut world, bob, group);
    world.close(bob, group);
    world.isolate(bob);
    remove_attachment(&mut world, ann, group, photo);
    world.run_for(ms(2_000));
    remove_attachment(&mut world, bob, group, photo);
    restore(&mut world, ann, group, first);
    world.settle();
    world.act(ann, |core| core.delete_version(group.into(), first)).unwrap();
    (0..2).for_each(|_| erase_what_is_released(&mut world, ann, group));
    assert_eq!(relays_with(&mut world, group, photo), 5, "the photo is erased");
}

#[test]
fn members_can_read_and_remove_that_attachment_before_any_snapshot() {
    let (mut world, [ann, bob], group) = scene();
    let photo = add_attachment(&mut world, ann, group, 1_000);
    let first = save(&mut world, ann, group).unwrap();
    sync(&mut world, bob, group);
    world.isolate(bob);
    remove_attachment(&mut world, ann, group, photo);
    world.run_for(ms(2_000));
    remove_attachment(&mut world, bob, group, photo);
    restore(&mut world, ann, group, first);
    world.settle();
    world.act(ann, |core| core.delete_version(group.into(), first)).unwrap();
    world.run_for(ms(1_000));
    for member in [ann, bob] {
        assert_eq!(read_attachment(&mut world, member, group, photo), Ok(1_000));
    }
    remove_attachment(&mut world, bob, group, photo);
    (0..2).for_each(|_| erase_what_is_released(&mut world, ann, group));
    assert_eq!(relays_with(&mut world, group, photo), 0, "the photo outlasts its removal");
}

#[test]
fn a_late_version_takes_no_restored_attachment_from_those_saved_since() {
    let (mut world, [ann, bob], group) = scene();
    let photo = add_attachment(&mut world, ann, group, 1_000);
    let first = save(&mut world, ann, group).unwrap();
    remove_attachment(&mut world, ann, group, photo);
    world.settle();
    sync(&mut world, bob, group);
    world.isolate(bob);
    super::answer(&mut world, bob, |core| core.save_version(group.into(), "late")).unwrap();
    restore(&mut world, ann, group, first);
    save(&mut world, ann, group).unwrap();
    world.act(ann, |core| core.delete_version(group.into(), first)).unwrap();
    remove_attachment(&mut world, ann, group, photo);
    world.settle();
    (0..2).for_each(|_| erase_what_is_released(&mut world, ann, group));
    assert_eq!(relays_with(&mut world, group, photo), 5, "the photo is erased");
}

#[test]
fn an_absence_that_a_snapshot_has_forgotten_takes_nothing_from_a_newcomers_version() {
    let (mut world, [ann, _], group) = scene();
    let photo = add_attachment(&mut world, ann, group, 1_000);
    let first = save(&mut world, ann, group).unwrap();
    remove_attachment(&mut world, ann, group, photo);
    save(&mut world, ann, group).unwrap();
    restore(&mut world, ann, group, first);
    (0..2).for_each(|_| delete_the_last(&mut world, ann, group));
    snapshot(&mut world, ann, group);
    let guest = crate::add_member(&mut world, ann, group, 2, tessellate_device::membership::Role::Editor);
    save(&mut world, guest, group).unwrap();
    remove_attachment(&mut world, ann, group, photo);
    (0..2).for_each(|_| erase_what_is_released(&mut world, ann, group));
    assert_eq!(relays_with(&mut world, group, photo), 5, "the photo is erased");
}
