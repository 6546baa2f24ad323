//! A device tries each way into a group that it has, and one that is dead blocks no other.

use tessellate_device::membership::{Enrolment, InviteLink, RecoveryKey, Role};
use tessellate_group::Reason;
use tessellate_sim::{Dev, World};
use tessellate_wire::GroupId;

use crate::chapters::reach_chapter;
use crate::devices::make_code;
use crate::invites::{accept, invite};
use crate::support::{DAY_S, Membership, refused, seconds};

/// Bob is an editor, so release 0.7 has given his recovery key no seat.
fn old_group() -> (World, [Dev; 2], GroupId, RecoveryKey) {
    let mut world = World::new(1);
    world.device_config.membership.seats_every_key = false;
    let (bob, key) = world.add_user();
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.save(ann, group, "plan");
    reach_chapter(&mut world, ann, group, 1);
    (world, [ann, bob], group, key)
}

fn mistyped(link: &InviteLink) -> InviteLink {
    let mut text = link.to_string();
    let last = text.pop();
    text.push(if last == Some('0') { '1' } else { '0' });
    text.parse().unwrap()
}

fn sync(world: &mut World, device: Dev, group: GroupId) {
    world.act(device, |core| core.with_membership(|membership, host| membership.sync(host, group)));
}

#[test]
fn a_member_seats_a_device_whose_secret_has_no_seat_in_an_old_group() {
    let (mut world, [ann, bob], group, key) = old_group();
    world.kill(ann);
    world.destroy(bob);
    let found = world.add_device(Enrolment::Recover(key));
    world.run_for(seconds(10));
    world.start(ann);
    world.await_key(found, group, "plan");
    world.settle();
}

#[test]
fn a_dead_link_does_not_keep_a_member_from_its_own_welcome() {
    for has_expired in [false, true] {
        let (mut world, [ann, _], group, _) = old_group();
        let [cat] = world.add_users();
        world.kill(cat);
        let link = invite(&mut world, ann, group, Role::Editor);
        world.commit(ann, group, world.adding(&[cat]));
        world.run_for(seconds(2));
        world.devices().into_iter().for_each(|device| world.kill(device));
        if has_expired {
            world.nodes().into_iter().for_each(|node| world.jump_clock(node, 2 * DAY_S, seconds(0)));
        }
        world.start(cat);
        let joining = accept(&mut world, cat, &if has_expired { link } else { mistyped(&link) });
        world.await_key(cat, group, "plan");
        world.await_outcome(cat, joining).unwrap();
    }
}

#[test]
fn a_device_that_waits_for_a_member_uses_a_good_link_after_a_dead_one() {
    let (mut world, [ann, bob], group, key) = old_group();
    let link = invite(&mut world, ann, group, Role::Editor);
    [ann, bob].into_iter().for_each(|device| world.kill(device));
    let found = world.add_device(Enrolment::Recover(key));
    world.run_for(seconds(10));
    let [in_vain, joining] = [mistyped(&link), link].map(|link| accept(&mut world, found, &link));
    assert_eq!(world.await_outcome(found, in_vain), refused(Reason::BadInvite));
    world.await_outcome(found, joining).unwrap();
    world.await_key(found, group, "plan");
    world.settle();
}

#[test]
fn a_sync_that_began_beside_a_dead_link_goes_on_to_wait_for_a_member() {
    let (mut world, [ann, bob], group, key) = old_group();
    let link = mistyped(&invite(&mut world, ann, group, Role::Editor));
    [ann, bob].into_iter().for_each(|device| world.kill(device));
    let found = world.add_device(Enrolment::Recover(key));
    sync(&mut world, found, group);
    let in_vain = accept(&mut world, found, &link);
    assert_eq!(world.await_outcome(found, in_vain), refused(Reason::BadInvite));
    let is_over = |world: &mut World| world.device(found).membership().is_in_step(group);
    assert!(!world.run_within(seconds(20), is_over));
    world.start(ann);
    world.await_key(found, group, "plan");
}

/// The maker carries the code's handover, which can take the code's seat before the new device has its own.
#[test]
fn a_linked_device_is_never_told_that_it_is_not_in_its_makers_groups() {
    for seed in 1..=6 {
        let mut world = World::new(seed);
        let [ann] = world.add_users();
        let groups = [(); 8].map(|()| world.group_of(ann, &[]));
        let code = make_code(&mut world, ann);
        let phone = world.add_device(Enrolment::Link(code));
        world.await_accounts(&[phone]);
        groups.into_iter().for_each(|group| sync(&mut world, phone, group));
        world.run_until("it is in every group", |world| {
            let has_ended = |group: &GroupId| world.device(phone).membership().is_in_step(*group);
            let mut ended = groups.into_iter().filter(has_ended);
            assert!(ended.all(|group| world.is_member(phone, group)), "a sync ended outside the group");
            groups.iter().all(has_ended)
        });
    }
}
