//! A restore's attachments are every member's again, whatever becomes of the restorer.

use tessellate_device::membership::{Change, Role};
use tessellate_wire::RelayId;

use super::holding::scene;
use super::{answer, read_attachment, restore, save, sync, view};
use crate::add_member;
use crate::moves::{await_handovers, move_everywhere};
use crate::trimmed::{add_attachment, remove_attachment};

#[test]
fn they_are_after_the_restorer_is_removed_and_every_shard_is_moved_or_refilled() {
    for is_wiped in [false, true] {
        let (mut world, [ann, bob], group) = scene();
        let photo = add_attachment(&mut world, ann, group, 1_000);
        let version = save(&mut world, ann, group).unwrap();
        remove_attachment(&mut world, ann, group, photo);
        let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
        restore(&mut world, bob, group, version);
        world.commit(ann, group, Change::Remove { user: world.user(bob) });
        if is_wiped {
            RelayId::ALL.into_iter().for_each(|relay| (world.wipe(relay), world.settle()).1);
        } else {
            move_everywhere(&mut world);
            await_handovers(&mut world);
        }
        assert_eq!(read_attachment(&mut world, guest, group, photo), Ok(1_000));
    }
}

#[test]
fn a_refused_restore_that_is_saved_later_brings_them_back() {
    let (mut world, [ann, bob], group) = scene();
    let viewer = add_member(&mut world, ann, group, 2, Role::Viewer);
    let (photo, user) = (add_attachment(&mut world, bob, group, 1_000), world.user(bob));
    let version = save(&mut world, bob, group).unwrap();
    view(&mut world, bob, group, version);
    remove_attachment(&mut world, bob, group, photo);
    world.settle();
    world.isolate(bob);
    answer(&mut world, bob, |core| core.prepare_restore(group.into(), version)).unwrap();
    for (role, is_refused) in [(Role::Viewer, true), (Role::Editor, false)] {
        world.commit(ann, group, Change::SetRole { user, role });
        world.settle();
        sync(&mut world, bob, group);
        assert_eq!(world.device(bob).board_status(group.into()).has_refused_work(), is_refused);
    }
    world.settle();
    assert_eq!(read_attachment(&mut world, viewer, group, photo), Ok(1_000));
}
