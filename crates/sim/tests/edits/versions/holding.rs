//! A version holds the attachments that were added before it, whatever their authors knew of the board.

use tessellate_device::VersionId;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, World};
use tessellate_wire::{BlobId, GroupId, Topic};

use super::{answer, await_saved, list, read_attachment, save, sync};
use crate::trimmed::newcomers::pry;
use crate::trimmed::{add_attachment, pass_hours, remove_attachment, snapshot};
use crate::{add_member, relay_of, team};

pub fn scene() -> (World, [Dev; 2], GroupId) {
    let mut world = crate::trimmed::world(9, |_| {});
    world.device_config.makes_versions = false;
    let (writers, group) = team(&mut world);
    (world, writers, group)
}

fn add_offline(world: &mut World, writer: Dev, group: GroupId) -> BlobId {
    world.run_until("it is offline", |world| relay_of(world, writer).is_none());
    world.act(writer, |core| core.add_attachment(group.into(), &[7; 1_000])).unwrap()
}

/// Removes the attachment. Returns whether a newcomer can read it as each version in turn is opened.
pub fn disclosures<const N: usize>(
    world: &mut World,
    admin: Dev,
    group: GroupId,
    blob: BlobId,
    versions: [VersionId; N],
) -> [bool; N] {
    sync(world, admin, group);
    remove_attachment(world, admin, group, blob);
    let guest = add_member(world, admin, group, 2, Role::Editor);
    versions.map(|version| {
        answer(world, admin, |core| Ok(core.open_version(group.into(), version)?.then_some(()))).unwrap();
        await_saved(world, admin, group, version).unwrap();
        read_attachment(world, guest, group, blob).is_ok()
    })
}

#[test]
fn a_version_does_not_disclose_an_attachment_that_was_added_later_to_the_closed_board() {
    for hours in [0, 1] {
        let (mut world, [ann, bob], group) = scene();
        save(&mut world, ann, group).unwrap();
        // A removal takes the ticks ahead of the date.
        let other = add_attachment(&mut world, ann, group, 10);
        remove_attachment(&mut world, ann, group, other);
        let before = save(&mut world, ann, group).unwrap();
        world.close(ann, group);
        pass_hours(&mut world, hours);
        let blob = add_attachment(&mut world, ann, group, 1_000);
        let after = save(&mut world, bob, group).unwrap();
        assert_eq!(disclosures(&mut world, ann, group, blob, [before, after]), [false, true]);
    }
}

#[test]
fn nor_one_whose_author_was_offline_and_knew_of_no_version() {
    let (mut world, [ann, bob], group) = scene();
    world.settle();
    world.isolate(bob);
    let before = save(&mut world, ann, group).unwrap();
    let blob = add_offline(&mut world, bob, group);
    world.settle();
    let after = save(&mut world, ann, group).unwrap();
    assert_eq!(disclosures(&mut world, ann, group, blob, [before, after]), [false, true]);
}

#[test]
fn nor_one_that_was_refused_and_went_out_later() {
    let (mut world, [ann, bob], group) = scene();
    let (before, user) = (save(&mut world, bob, group).unwrap(), world.user(bob));
    world.isolate(bob);
    let blob = add_offline(&mut world, bob, group);
    for role in [Role::Viewer, Role::Editor] {
        world.commit(ann, group, Change::SetRole { user, role });
        world.settle();
    }
    let after = save(&mut world, ann, group).unwrap();
    assert_eq!(disclosures(&mut world, ann, group, blob, [before, after]), [false, true]);
}

#[test]
fn the_version_of_a_board_as_it_was_left_lacks_the_attachment_of_the_next_edit() {
    let mut world = crate::trimmed::world(9, |_| {});
    let ([ann, _], group) = team(&mut world);
    world.set(ann, group, "note", "1");
    pass_hours(&mut world, 2);
    sync(&mut world, ann, group);
    let blob = add_attachment(&mut world, ann, group, 1_000);
    world.set(ann, group, "picture", &blob.to_string());
    world.settle();
    let version = list(&mut world, ann, group)[0].id;
    assert_eq!(disclosures(&mut world, ann, group, blob, [version]), [false]);
}

#[test]
fn a_newcomer_gets_none_of_over_a_thousand_attachments_that_a_version_holds() {
    let (mut world, [ann, _], group) = scene();
    let add = |_| world.act(ann, |core| core.add_attachment(group.into(), &[7])).unwrap();
    let mut blobs = Vec::from_iter((0..=tessellate_wire::hold::MAX_HOLDS).map(add));
    world.run_until("they are saved", |world| !world.device(ann).has_unsaved_work());
    let version = save(&mut world, ann, group).unwrap();
    blobs.iter().for_each(|blob| remove_attachment(&mut world, ann, group, *blob));
    world.run_until("they are removed", |world| !world.device(ann).has_unsaved_work());
    snapshot(&mut world, ann, group);
    let guest = add_member(&mut world, ann, group, 2, Role::Editor);
    blobs.sort();
    let [first, last] =
        [0, blobs.len() - 1].map(|index| pry(&mut world, guest, Topic::Blob(group.into(), blobs[index])));
    assert_eq!(first, 0);
    assert_eq!(last, 0, "a newcomer gets a removed attachment");
    super::restore(&mut world, ann, group, version);
    assert_eq!(read_attachment(&mut world, guest, group, blobs[blobs.len() - 1]), Ok(1));
}

#[test]
fn a_board_without_versions_keeps_no_note_of_a_removed_attachment() {
    let (mut world, [ann, _], group) = scene();
    let blob = add_attachment(&mut world, ann, group, 1_000);
    remove_attachment(&mut world, ann, group, blob);
    snapshot(&mut world, ann, group);
    let guest = add_member(&mut world, ann, group, 2, Role::Editor);
    sync(&mut world, guest, group);
    let board = world.device(guest).board_state(group.into()).unwrap().encode();
    assert!(board.windows(blob.bytes().len()).all(|bytes| bytes != blob.bytes()), "its note stays");
}

#[test]
fn a_version_holds_an_attachment_whose_id_came_by_another_way_before_its_note() {
    name_early(|photo| photo.to_string());
}

#[test]
fn so_it_does_among_thousands_of_strings_that_look_like_ids() {
    name_early(|photo| format!("{}{photo}", super::released::checksums(40_000)));
}

fn name_early(spell: fn(BlobId) -> String) {
    let (mut world, [ann, bob], group) = scene();
    world.settle();
    world.isolate(bob);
    let [photo, unnamed] = [(); 2].map(|()| add_offline(&mut world, bob, group));
    world.set(ann, group, "photo", &spell(photo));
    save(&mut world, ann, group).unwrap();
    world.settle();
    [photo, unnamed].into_iter().for_each(|blob| remove_attachment(&mut world, ann, group, blob));
    let read = read_attachment(&mut world, ann, group, photo);
    assert!(read.is_ok(), "the version lacks an attachment that it names");
    assert!(read_attachment(&mut world, ann, group, unnamed).is_err());
    (0..2).for_each(|_| super::named::erase_what_is_released(&mut world, bob, group));
    assert_eq!([photo, unnamed].map(|blob| crate::trimmed::relays_with(&mut world, group, blob)), [5, 0]);
}

#[test]
#[should_panic(expected = "the version lacks an attachment that it names")]
fn so_it_does_if_the_app_encodes_ids() {
    name_early(|photo| format!("{:?}", photo.bytes()));
}
