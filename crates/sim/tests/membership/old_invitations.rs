//! A new device reads the invitations to groups that its user has long since left.

use tessellate_device::membership::{Change, Enrolment};
use tessellate_sim::{Dev, World, ms};
use tessellate_wire::GroupId;

use crate::support::{Membership, seconds};

/// The admin of a group, and a device that the key of a former member has just started.
fn with_a_former_group() -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(1);
    let ((old, key), [ann]) = (world.add_user(), world.add_users());
    world.await_accounts(&[old]);
    let group = world.group_of(ann, &[old]);
    world.commit(ann, group, world.removing(old));
    world.settle();
    let new = world.add_device(Enrolment::Recover(key));
    (world, [ann, new], group)
}

#[test]
fn a_former_group_holds_up_neither_a_recovery_nor_a_later_start() {
    let (mut world, [_, new], _) = with_a_former_group();
    let has_recovered = |world: &mut World| world.device(new).membership().has_exhausted_recovery_key();
    assert!(world.run_within(seconds(6), has_recovered), "the recovery waits for it");
    world.run_for(seconds(1));
    world.restart(new);
    world.await_accounts(&[new]);
    assert_eq!(world.device(new).membership().groups().count(), 0, "a sync would seek it again");

    world.run_for(seconds(120));
    world.restart(new);
    world.await_accounts(&[new]);
    let home = world.device(new).connectivity();
    assert!(!world.run_within(seconds(120), |world| world.device(new).connectivity() != home));
}

#[test]
fn the_device_still_gets_in_when_its_user_is_added_again() {
    let (mut world, [ann, new], group) = with_a_former_group();
    world.run_for(seconds(60));
    world.kill(new);
    let users = vec![world.user(new)];
    world.commit(ann, group, Change::Add { users, role: tessellate_device::membership::Role::Editor });
    world.start(new);
    assert!(world.run_within(ms(3_000), |world| world.is_member(new, group)));
}
