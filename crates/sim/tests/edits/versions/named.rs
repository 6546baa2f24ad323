//! Who gets a version, what it holds, and what deleting it frees.

use tessellate_device::membership::{Change, Role};
use tessellate_device::{Error, VersionError};
use tessellate_sim::{Dev, World, ms};
use tessellate_wire::{GroupId, Topic};

use super::{answer, await_saved, list, read_attachment, restore, save, stored, sync, view};
use crate::trimmed::newcomers::pry;
use crate::trimmed::{add_attachment, pass_hours, relays_with, remove_attachment, snapshot};
use crate::{add_member, team};

pub fn world(seed: u64, quota: u64) -> World {
    let mut world = crate::trimmed::world(seed, |limits| limits.group_stored_bytes = quota);
    world.device_config.makes_versions = false;
    world
}

pub fn erase_what_is_released(world: &mut World, writer: Dev, group: GroupId) {
    snapshot(world, writer, group);
    pass_hours(world, 25);
}

#[test]
fn a_newcomer_gets_no_earlier_version_and_none_of_its_attachments_until_an_admin_opens_it() {
    let mut world = world(1, u64::MAX);
    let ([ann, bob], group) = team(&mut world);
    world.set(ann, group, "note", "the salary");
    let attachment = add_attachment(&mut world, ann, group, 1_000);
    let version = save(&mut world, bob, group).unwrap();
    world.set(ann, group, "note", "for everyone");
    remove_attachment(&mut world, ann, group, attachment);
    let guest = add_member(&mut world, ann, group, 2, Role::Editor);
    let viewer = add_member(&mut world, ann, group, 3, Role::Viewer);
    assert_eq!(list(&mut world, guest, group), []);
    for topic in [stored(&mut world, group)[0], Topic::Blob(group.into(), attachment)] {
        assert_eq!(
            [guest, bob].map(|member| pry(&mut world, member, topic)),
            [0, 1],
            "a version reaches a newcomer"
        );
    }
    assert_eq!(read_attachment(&mut world, guest, group, attachment), Err(Error::NoSuchAttachment));
    assert!(!world.has_ever_stored(guest, "the salary"));

    let open =
        |core: &mut tessellate_sim::SimDevice| Ok(core.open_version(group.into(), version)?.then_some(()));
    assert_eq!(answer(&mut world, bob, open), Err(VersionError::NotAdmin.into()));
    answer(&mut world, ann, open).unwrap();
    await_saved(&mut world, ann, group, version).unwrap();
    assert_eq!([guest, bob].map(|member| list(&mut world, member, group).len()), [1, 1]);
    assert_eq!(view(&mut world, guest, group, version)["note"], "the salary");
    assert_eq!(read_attachment(&mut world, guest, group, attachment), Ok(1_000));
    erase_what_is_released(&mut world, ann, group);
    let [opened] = stored(&mut world, group)[..] else { panic!("its first blob is not freed") };
    assert_eq!(pry(&mut world, viewer, opened), 0);
    world.settle();
}

#[test]
fn a_version_holds_the_attachments_of_its_time_until_it_is_deleted() {
    let mut world = world(2, u64::MAX);
    let ([ann, bob], group) = team(&mut world);
    save(&mut world, ann, group).unwrap();
    let [earlier, shown] = [(); 2].map(|()| add_attachment(&mut world, ann, group, 1_000));
    remove_attachment(&mut world, ann, group, earlier);
    let version = save(&mut world, ann, group).unwrap();
    let later = add_attachment(&mut world, ann, group, 1_000);
    world.close(bob, group);
    // After a removal in the version's own second, the first fold only publishes what the version holds.
    world.run_for(ms(1_000));
    [shown, later].into_iter().for_each(|blob| remove_attachment(&mut world, bob, group, blob));
    erase_what_is_released(&mut world, ann, group);
    assert_eq!([earlier, shown, later].map(|blob| relays_with(&mut world, group, blob)), [0, 5, 0]);

    sync(&mut world, bob, group);
    let deleted =
        [bob, ann].map(|member| world.act(member, |core| core.delete_version(group.into(), version)).err());
    assert_eq!(deleted, [Some(VersionError::NotAdmin.into()), None]);
    // The board is quiet from here on.
    [1, 1, 25].into_iter().for_each(|hours| (pass_hours(&mut world, hours), world.run_for(ms(40_000))).1);
    assert_eq!((relays_with(&mut world, group, shown), stored(&mut world, group).len()), (0, 1));
    world.settle();
}

#[test]
fn a_restored_attachment_reaches_newcomers_at_once_and_outlasts_its_version() {
    let mut world = world(3, u64::MAX);
    let ([ann, bob], group) = team(&mut world);
    let attachment = add_attachment(&mut world, ann, group, 1_000);
    let version = save(&mut world, ann, group).unwrap();
    remove_attachment(&mut world, ann, group, attachment);
    let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
    assert_eq!(pry(&mut world, guest, Topic::Blob(group.into(), attachment)), 0);
    world.isolate(bob);
    restore(&mut world, ann, group, version);
    let later_guest = add_member(&mut world, ann, group, 3, Role::Viewer);
    for member in [guest, later_guest, ann] {
        assert_eq!(read_attachment(&mut world, member, group, attachment), Ok(1_000));
    }

    world.settle();
    world.act(ann, |core| core.delete_version(group.into(), version)).unwrap();
    erase_what_is_released(&mut world, ann, group);
    assert_eq!((relays_with(&mut world, group, attachment), stored(&mut world, group)), (5, vec![]));
    remove_attachment(&mut world, bob, group, attachment);
    erase_what_is_released(&mut world, ann, group);
    assert_eq!(relays_with(&mut world, group, attachment), 0);
}

#[test]
fn a_version_from_between_a_removal_and_a_restore_does_not_disclose_the_attachment() {
    let mut world = world(8, u64::MAX);
    let ([ann, _], group) = team(&mut world);
    let attachment = add_attachment(&mut world, ann, group, 1_000);
    let before = save(&mut world, ann, group).unwrap();
    remove_attachment(&mut world, ann, group, attachment);
    let between = save(&mut world, ann, group).unwrap();
    restore(&mut world, ann, group, before);
    let after = save(&mut world, ann, group).unwrap();
    remove_attachment(&mut world, ann, group, attachment);
    let guest = add_member(&mut world, ann, group, 2, Role::Editor);
    for (version, expected) in [(between, Err(Error::NoSuchAttachment)), (after, Ok(1_000))] {
        answer(&mut world, ann, |core| Ok(core.open_version(group.into(), version)?.then_some(()))).unwrap();
        await_saved(&mut world, ann, group, version).unwrap();
        sync(&mut world, guest, group);
        restore(&mut world, guest, group, version);
        assert_eq!(read_attachment(&mut world, guest, group, attachment), expected);
        assert_eq!(pry(&mut world, guest, Topic::Blob(group.into(), attachment)) > 0, expected.is_ok());
    }
}

#[test]
fn an_upload_goes_on_after_a_restart_with_the_board_closed_and_is_not_for_who_joins_meanwhile() {
    let mut world = world(4, u64::MAX);
    let ([ann, bob], group) = team(&mut world);
    world.set(bob, group, "note", "the salary");
    world.settle();
    world.isolate(bob);
    let version = answer(&mut world, bob, |core| core.save_version(group.into(), "early")).unwrap();
    world.close(bob, group);
    world.run_for(ms(1_000));
    world.restart(bob);
    world.set(ann, group, "note", "for everyone");
    let guest = add_member(&mut world, ann, group, 2, Role::Editor);
    world.heal();
    world.run_for(ms(30_000));
    assert_eq!(view(&mut world, ann, group, version)["note"], "the salary");
    let topic = stored(&mut world, group)[0];
    assert_eq!((list(&mut world, guest, group), pry(&mut world, guest, topic)), (vec![], 0));
}

#[test]
fn a_version_whose_maker_is_removed_first_is_not_called_saved() {
    let mut world = world(5, u64::MAX);
    let ([ann, bob], group) = team(&mut world);
    world.settle();
    world.isolate(bob);
    let version = answer(&mut world, bob, |core| core.save_version(group.into(), "late")).unwrap();
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.heal();
    assert_eq!(await_saved(&mut world, bob, group, version), Err(Error::NotMember));
    assert_eq!(list(&mut world, ann, group), []);
}

#[test]
fn versions_and_what_they_hold_fill_the_quota_and_never_block_edits() {
    const QUOTA: usize = 2 << 20;
    let mut world = world(6, QUOTA as u64);
    let ([ann, _], group) = team(&mut world);
    let write = |world: &mut World, keys: std::ops::Range<u64>| {
        for key in keys {
            let noise = (0..500u64).map(|part| tessellate_wire::Hash::of("noise", &(key, part)).to_string());
            let edit = world.set(ann, group, &key.to_string(), &noise.collect::<String>());
            world.run_until("the edit is saved", |world| world.is_saved(edit));
        }
    };
    write(&mut world, 0..8);
    let attachment = add_attachment(&mut world, ann, group, QUOTA / 2);
    save(&mut world, ann, group).unwrap();
    remove_attachment(&mut world, ann, group, attachment);
    snapshot(&mut world, ann, group);
    let refusal = (0..20).find_map(|_| save(&mut world, ann, group).err());
    assert_eq!(refusal, Some(VersionError::Refused.into()));
    write(&mut world, 8..48);
    world.settle();
}

#[test]
#[should_panic(expected = "the version is gone")]
fn an_editor_with_changed_code_cannot_delete_a_version() {
    let mut world = world(7, u64::MAX);
    let ([ann, bob], group) = team(&mut world);
    save(&mut world, ann, group).unwrap();
    let Topic::Blob(_, blob) = stored(&mut world, group)[0] else { unreachable!() };
    remove_attachment(&mut world, bob, group, blob);
    world.settle();
    assert_eq!(list(&mut world, ann, group).len(), 1, "the version is gone");
}

#[test]
fn over_a_thousand_attachments_that_a_version_holds_keep_no_edit_out() {
    const COUNT: usize = 2 * tessellate_wire::hold::MAX_HOLDS;
    let mut world = world(6, 5 << 20);
    let ([ann], group) = team(&mut world);
    let blobs = Vec::from_iter((0..COUNT).map(|_| add_attachment(&mut world, ann, group, 1_800)));
    save(&mut world, ann, group).unwrap();
    blobs.iter().for_each(|blob| remove_attachment(&mut world, ann, group, *blob));
    world.run_until("they are removed", |world| !world.device(ann).has_unsaved_work());
    snapshot(&mut world, ann, group);
    let noise = (0..62_000u64).map(|part| tessellate_wire::Hash::of("noise", &part).to_string());
    let edit = world.set(ann, group, "paste", &noise.collect::<String>());
    assert!(world.run_within(ms(60_000), |world| world.is_saved(edit)), "the edit is kept out");
}

#[test]
fn its_maker_uploads_a_version_again_after_all_relays_are_restored_from_earlier_backups() {
    let (mut world, [ann, bob, _], group, version) =
        crate::restored_relays::restore_after(|world, [ann, ..], group| {
            world.set(ann, group, "note", "work");
            save(world, ann, group).unwrap()
        });
    world.start(ann);
    world.run_for(ms(60_000));
    world.start(bob);
    sync(&mut world, bob, group);
    assert_eq!(view(&mut world, bob, group, version)["note"], "work");
}

#[test]
fn restored_relays_list_a_later_version_only_once_a_writer_that_has_it_is_back() {
    let (mut world, [ann, bob, _], group, version) =
        crate::restored_relays::restore_after(|world, [ann, ..], group| {
            world.set(ann, group, "note", "work");
            save(world, ann, group).unwrap()
        });
    world.start(bob);
    world.run_for(ms(60_000));
    assert_eq!(super::list(&mut world, bob, group), [], "it is listed but gone");
    world.start(ann);
    world.run_for(ms(60_000));
    assert_eq!(super::list(&mut world, bob, group)[0].name.as_deref(), Some(tessellate_sim::PLAINTEXT));
    assert_eq!(view(&mut world, bob, group, version)["note"], "work");
}

#[test]
fn a_deletion_ends_a_version_that_another_admin_has_opened_meanwhile() {
    let mut world = world(8, u64::MAX);
    let ([ann, bob], group) = team(&mut world);
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Admin });
    let version = save(&mut world, ann, group).unwrap();
    let guest = add_member(&mut world, ann, group, 2, Role::Editor);
    sync(&mut world, bob, group);
    world.isolate(bob);
    world.act(bob, |core| core.delete_version(group.into(), version)).unwrap();
    answer(&mut world, ann, |core| Ok(core.open_version(group.into(), version)?.then_some(()))).unwrap();
    await_saved(&mut world, ann, group, version).unwrap();
    world.settle();
    assert_eq!(list(&mut world, guest, group), [], "it is still listed");
    erase_what_is_released(&mut world, ann, group);
    assert_eq!(stored(&mut world, group), []);
}
