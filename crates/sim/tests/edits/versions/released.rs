//! No version comes to hold an attachment that a snapshot has rightly released. The simulator fails on an objection.

use tessellate_device::Error;
use tessellate_device::membership::Role;
use tessellate_sim::{Dev, World, ms};
use tessellate_wire::{BlobId, GroupId, Hash};

use super::holding::scene;
use super::{read_attachment, save, sync};
use crate::add_member;
use crate::trimmed::{add_attachment, pass_hours, remove_attachment, snapshot};

#[track_caller]
fn assert_gone(world: &mut World, readers: &[Dev], group: GroupId, blob: BlobId) {
    readers.iter().for_each(|reader| sync(world, *reader, group));
    world.run_for(ms(200_000));
    for reader in readers {
        assert_eq!(read_attachment(world, *reader, group, blob), Err(Error::NoSuchAttachment));
    }
}

#[test]
fn a_version_does_not_claim_a_released_attachment_whose_id_is_still_on_the_board() {
    let (mut world, [ann, _], group) = scene();
    let away = add_member(&mut world, ann, group, 3, Role::Editor);
    let blob = add_attachment(&mut world, ann, group, 1_000);
    world.set(ann, group, &blob.to_string(), "gone");
    remove_attachment(&mut world, ann, group, blob);
    world.settle();
    sync(&mut world, away, group);
    world.kill(away);
    snapshot(&mut world, ann, group);
    let guest = add_member(&mut world, ann, group, 2, Role::Editor);
    save(&mut world, guest, group).unwrap();
    snapshot(&mut world, ann, group);
    pass_hours(&mut world, 25);
    world.start(away);
    assert_gone(&mut world, &[away, ann], group, blob);
}

#[test]
fn a_member_that_hears_of_a_version_from_a_snapshot_takes_it_to_hold_no_released_attachment() {
    let (mut world, [ann, _], group) = scene();
    let away = add_member(&mut world, ann, group, 3, Role::Editor);
    let blob = add_attachment(&mut world, ann, group, 1_000);
    let first = save(&mut world, ann, group).unwrap();
    remove_attachment(&mut world, ann, group, blob);
    world.settle();
    sync(&mut world, away, group);
    world.kill(away);
    save(&mut world, ann, group).unwrap();
    world.act(ann, |core| core.delete_version(group.into(), first)).unwrap();
    snapshot(&mut world, ann, group);
    pass_hours(&mut world, 25);
    world.start(away);
    assert_gone(&mut world, &[away], group, blob);
}

#[test]
fn deleted_versions_leave_one_hash_of_each_string_that_looks_like_an_id() {
    let (mut world, [ann, _], group) = scene();
    world.set(ann, group, "checksums", &checksums(256));
    save(&mut world, ann, group).unwrap();
    let size = |world: &World| world.device(ann).board_state(group.into()).unwrap().encode().len();
    let before = size(&world);
    for _ in 0..5 {
        let version = save(&mut world, ann, group).unwrap();
        world.act(ann, |core| core.delete_version(group.into(), version)).unwrap();
    }
    assert!(size(&world) < before + 1_000, "each version has left its hashes");
}

pub fn checksums(count: u64) -> String {
    (0..count).map(|number| format!("{} ", Hash::of("checksum", &number))).collect()
}
