//! The removal of an attachment reaches every member, although a snapshot was taken before it was sent.

use std::time::Duration;

use tessellate_device::Error;
use tessellate_device::membership::Role;
use tessellate_sim::{Fate, relay};
use tessellate_wire::Topic;
use tessellate_wire::device::Request;

use super::{ask_for_snapshot, await_trim, open_from_snapshot, world, write};
use crate::{add_member, request_from, team};

#[test]
fn a_newcomer_learns_of_a_removal_that_was_unsent_when_its_snapshot_was_taken() {
    for is_closed_meanwhile in [false, true] {
        let mut world = world(1, 5000);
        let ([ann], group) = team(&mut world);
        let blob = world.act(ann, |core| core.add_attachment(group.first_board(), &[1; 1000])).unwrap();
        write(&mut world, ann, group, 20);
        world.settle();
        world.tamper(move |packet| match request_from(packet, ann) {
            Some(Request::Submit { topic: Topic::Board(_), .. }) => Fate::Drop,
            _ => Fate::Deliver,
        });
        if is_closed_meanwhile {
            world.close(ann, group);
        }
        world.act(ann, |core| core.remove_attachment(group.first_board(), blob)).unwrap();
        world.open(ann, group);
        world.run_for(Duration::from_millis(500));
        ask_for_snapshot(&mut world, ann, 0, group);
        world.run_for(Duration::from_millis(500));
        world.stop_tampering();
        await_trim(&mut world, group);

        let bob = add_member(&mut world, ann, group, 1, Role::Editor);
        open_from_snapshot(&mut world, bob, group);
        assert_eq!(
            world.act(bob, |core| core.attachment(group.first_board(), blob)),
            Err(Error::NoSuchAttachment)
        );
        ask_for_snapshot(&mut world, bob, 1, group);
        let owner = world.federation().owner(relay(4), group.shard());
        world.run_until("it is freed", |world| {
            world.store(owner).logs(&Topic::Blob(group.first_board(), blob)).is_empty()
        });
    }
}

#[test]
fn a_device_that_has_passed_over_a_removal_learns_of_it_by_the_next_snapshot() {
    for is_writer in [false, true] {
        let mut world = world(3, 5000);
        let ([ann, bob], group) = team(&mut world);
        let viewer = add_member(&mut world, ann, group, 2, Role::Viewer);
        let blob = world.act(ann, |core| core.add_attachment(group.first_board(), b"removed")).unwrap();
        world.settle();
        world.act(ann, |core| core.remove_attachment(group.first_board(), blob)).unwrap();
        world.settle();
        let device = if is_writer { bob } else { viewer };
        world.act(device, |core| core.forget_removals(group.first_board()));
        ask_for_snapshot(&mut world, bob, 1, group);
        await_trim(&mut world, group);
        world.act(device, |core| core.sync_board(group.first_board()));
        world.run_for(Duration::from_secs(3));
        assert!(
            world.act(device, |core| core.attachment(group.first_board(), blob)).is_err(),
            "it is handed out"
        );
    }
}
