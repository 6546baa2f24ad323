//! Groups that the user has left, or that were deleted.

use tessellate_device::membership::{Change, Status};
use tessellate_sim::{Dev, Fate, Message, World};
use tessellate_wire::GroupId;
use tessellate_wire::device::ToDevice;
use yrs::{Map, WriteTxn};

use crate::support::{Membership, seconds};

fn listed(world: &World, device: Dev) -> Vec<GroupId> {
    world.device(device).membership().groups().map(|info| info.group).collect()
}

#[test]
fn a_new_device_does_not_list_them() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let [left, deleted, kept] = [(); 3].map(|()| world.group_of(ann, &[bob]));
    world.commit(bob, left, Change::Leave);
    world.commit(ann, deleted, Change::Delete);
    world.run_for(seconds(2));

    let phone = world.link_device(bob);
    world.run_until("the invitations are all denied", |world| {
        let membership = world.device(phone).membership();
        assert!(membership.confirmed_groups().all(|info| info.group == kept));
        membership.is_account_settled() && world.is_member(phone, kept) && listed(world, phone) == [kept]
    });

    world.commit(ann, left, world.adding(&[bob]));
    world.assert_members(left, &[ann, bob, phone]);
    assert!(listed(&world, phone).contains(&left));
}

#[test]
fn a_cleared_one_stays_away_until_the_user_is_added_again() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.save(ann, group, "early");
    world.await_key(bob, group, "early");
    world.save(bob, group, "own");
    assert!(world.act(bob, |core| core.clear_group(group)).is_err());
    world.commit(ann, group, world.removing(bob));
    world.run_until("it hears", |world| world.group(bob, group).unwrap().status == Status::Removed);

    world.close(bob, group);
    world.act(bob, |core| core.clear_group(group)).unwrap();
    assert_eq!(listed(&world, bob), []);
    world.run_for(seconds(1));
    world.power_off(bob);
    world.start(bob);
    world.run_for(seconds(60));
    assert_eq!(listed(&world, bob), []);

    world.commit(ann, group, world.adding(&[bob]));
    world.await_key(bob, group, "early");
    world.await_key(bob, group, "own");
    world.save(bob, group, "back");
    world.await_key(ann, group, "back");
}

#[test]
fn a_device_that_had_rotated_returns_alone_and_a_store_from_before_that_does_not() {
    for is_cleared in [false, true] {
        let mut world = World::new(1);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        let stolen = world.copy_device(bob);
        world.kill(stolen);
        world.commit(bob, group, Change::Rotate);
        world.save(ann, group, "after the rotation");
        world.commit(ann, group, world.removing(bob));
        world.run_until("it is out", |world| !world.is_member(bob, group));
        if is_cleared {
            world.act(bob, |core| core.clear_group(group)).unwrap();
            world.run_for(seconds(1));
        }
        world.kill(bob);
        world.commit(ann, group, world.adding(&[bob]));
        world.kill(ann);

        world.start(bob);
        world.await_key(bob, group, "after the rotation");
        world.kill(bob);
        world.start(stolen);
        world.open(stolen, group);
        world.run_for(seconds(20));
        assert!(world.is_member(stolen, group) && world.board(stolen, group).is_empty());
    }
}

#[test]
fn one_that_the_user_was_out_of_before_its_device_had_joined_can_be_cleared() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.tamper(move |packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { .. }) if packet.to == bob.into() => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.commit(ann, group, world.adding(&[bob]));
    world.run_until("it is invited", |world| world.group(bob, group).is_some());
    world.open(bob, group);
    world.act(bob, |core| {
        let document = core.document(group.first_board()).unwrap();
        let ((), update) =
            document.edit(|edit| _ = edit.get_or_insert_map("map").insert(edit, "key", "only copy"));
        core.submit_edit(group.first_board(), update.unwrap()).unwrap();
    });
    world.commit(ann, group, world.removing(bob));
    world.stop_tampering();
    world.run_until("it is refused", |world| world.device(bob).board_status(group.first_board()).refused > 0);
    world.close(bob, group);
    assert!(world.act(bob, |core| core.clear_group(group)).is_err(), "refused work is erased");
    world.act(bob, |core| core.discard_refused(group.first_board()));
    world.act(bob, |core| core.clear_group(group)).unwrap();
    assert_eq!(world.device(bob).export(group.first_board()), Ok(None));

    world.commit(ann, group, world.adding(&[bob]));
    world.run_until("it joins", |world| world.is_member(bob, group));
}
