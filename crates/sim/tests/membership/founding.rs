//! Groups that are made together with their first members.

use std::cell::Cell;
use std::rc::Rc;

use tessellate_device::membership::{ChangeId, Enrolment, Error, Lookup, Role};
use tessellate_group::Action;
use tessellate_sim::{Dev, Message, World, relay};
use tessellate_wire::device::{Request, ToRelay};
use tessellate_wire::record::{Kind, Record};
use tessellate_wire::{GroupId, UserId, decode};

use crate::recovery_keys::replaced;
use crate::support::{Membership, seconds};

#[test]
fn first_members_are_seated_in_epoch_zero_and_find_the_group_by_themselves() {
    let mut world = World::new(1);
    let [ann, bob, cat] = world.add_users();
    let bobs_phone = world.link_device(bob);
    world.await_accounts(&[bobs_phone]);
    world.settle();
    let named = [(world.user(bob), Role::Admin), (world.user(cat), Role::Viewer)];
    let members = look_up(&mut world, ann, &named);
    let (group, change) = create(&mut world, ann, &members).unwrap();
    // The creator's invitations must outlive it.
    world.run_for(tessellate_sim::ms(20));
    world.restart(ann);
    let committed = world.await_outcome(ann, change).unwrap();
    assert_eq!((committed.epoch, committed.left_out), (0, Vec::new()));

    world.assert_members(group, &[ann, bob, bobs_phone, cat]);
    assert_eq!(world.epoch(cat, group), 0);
    assert_eq!(world.group(cat, group).unwrap().role, Some(Role::Viewer));
    world.open(bobs_phone, group);
    world.save(bobs_phone, group, "first");
    world.await_key(cat, group, "first");
    let removal = world.removing(cat);
    world.commit(bob, group, removal);
    world.assert_members(group, &[ann, bob]);
    world.settle();
}

#[test]
fn a_user_without_keys_is_reported_and_one_not_yet_looked_up_is_added_afterwards() {
    let mut world = World::new(2);
    let [ann, bob] = world.add_users();
    let (nobody, late) = (UserId([9; 32]), world.user(bob));
    let mut members = look_up(&mut world, ann, &[(nobody, Role::Editor)]);
    members.push((ask(&mut world, ann, late), Role::Editor));
    let (group, change) = create(&mut world, ann, &members).unwrap();
    let committed = world.await_outcome(ann, change).unwrap();
    assert_eq!(committed.left_out.iter().map(|(user, _)| *user).collect::<Vec<_>>(), [nobody]);
    world.assert_members(group, &[ann, bob]);
}

#[test]
fn a_user_cannot_be_named_twice() {
    let mut world = World::new(3);
    let [ann, bob] = world.add_users();
    for users in [[bob, bob], [ann, bob]] {
        let named = users.map(|device| (world.user(device), Role::Editor));
        let members = look_up(&mut world, ann, &named);
        assert!(matches!(create(&mut world, ann, &members), Err(Error::Invalid(_))));
    }
}

/// A device carries epochs without their Welcomes.
#[test]
fn a_relay_that_was_brought_the_first_epoch_fetches_its_welcome() {
    let mut world = World::new(4);
    let [ann, bob] = world.add_users();
    let named = [(world.user(bob), Role::Editor)];
    let members = look_up(&mut world, ann, &named);
    world.kill(bob);
    relay(4).others().for_each(|other| world.cut(relay(4), other));
    let (group, change) = create(&mut world, ann, &members).unwrap();
    world.await_outcome(ann, change).unwrap();
    relay(4).others().for_each(|other| world.cut(ann, other));
    world.open(ann, group);
    world.run_for(seconds(15));

    world.heal();
    relay(4).others().for_each(|other| world.cut(bob, other));
    world.start(bob);
    world.run_until("Bob joins", |world| world.is_member(bob, group));
}

fn ask(world: &mut World, device: Dev, user: UserId) -> Lookup {
    world.act(device, |core| core.with_membership(|groups, _| groups.look_up(user)))
}

fn look_up(world: &mut World, device: Dev, users: &[(UserId, Role)]) -> Vec<(Lookup, Role)> {
    let members: Vec<_> = users.iter().map(|(user, role)| (ask(world, device, *user), *role)).collect();
    world.run_until("the lookups are answered", |_| members.iter().all(|(lookup, _)| lookup.is_answered()));
    members
}

fn create(world: &mut World, device: Dev, members: &[(Lookup, Role)]) -> Result<(GroupId, ChangeId), Error> {
    world.act(device, |core| core.with_membership(|groups, host| groups.create_group_with(host, "", members)))
}

#[test]
fn a_new_group_is_not_refused_for_a_recovery_key_that_is_replaced_before_the_vote() {
    let mut world = World::new(1);
    let (ann, key) = world.add_user();
    world.await_accounts(&[ann]);
    world.isolate(ann);
    let (group, change) = world.create_group(ann);
    let edit = world.set(ann, group, "plan", "yes");
    let found = world.add_device(Enrolment::Recover(key.clone()));
    world.await_accounts(&[found]);
    replaced(&mut world, found, &key);
    world.heal();
    world.await_outcome(ann, change).unwrap();
    world.run_until("the edit is saved", |world| world.is_saved(edit));
    world.assert_members(group, &[ann, found]);
}

#[test]
fn a_recovery_key_that_was_replaced_before_the_vote_opens_nothing_and_the_new_one_does() {
    let mut world = World::new(1);
    let (ann, key) = world.add_user();
    world.await_accounts(&[ann]);
    world.isolate(ann);
    let (group, change) = world.create_group(ann);
    let edit = world.set(ann, group, "plan", "yes");
    let found = world.add_device(Enrolment::Recover(key.clone()));
    world.await_accounts(&[found]);
    let new_key = replaced(&mut world, found, &key);
    world.destroy(found);
    let first_sealed = Rc::new(Cell::new(u64::MAX));
    let seen = first_sealed.clone();
    world.watch(move |packet| {
        if let Message::ToRelay(ToRelay::Request(Request::Submit { records, .. })) = &packet.message {
            for record in records.iter() {
                let Ok(Record::Authored(record)) = Record::parse(record) else { continue };
                if record.header.kind == Kind::Edit
                    || matches!(decode(record.body), Ok(Action::SetTitle { .. }))
                {
                    seen.set(seen.get().min(record.header.epoch));
                }
            }
        }
    });
    world.heal();
    world.await_outcome(ann, change).unwrap();
    world.run_until("the edit is saved", |world| world.is_saved(edit));
    assert!((1..u64::MAX).contains(&first_sealed.get()), "something was sealed in epoch 0");
    world.destroy(ann);
    let again = world.add_device(Enrolment::Recover(new_key));
    world.await_key(again, group, "plan");
}

/// The founder is lost as soon as it calls the edit saved. Its first epoch has the old key, or none.
#[test]
fn the_current_recovery_key_opens_a_saved_edit_whatever_the_founder_knew_of_it() {
    for (seed, knows_old_key) in (1..9).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut world = World::new(seed);
        let (ann, mut key) = world.add_user();
        world.await_accounts(&[ann]);
        let founder = if knows_old_key { ann } else { world.add_device(Enrolment::Recover(key.clone())) };
        world.isolate(founder);
        let (group, _) = world.create_group(founder);
        let edit = world.set(founder, group, "plan", "yes");
        if knows_old_key {
            let found = world.add_device(Enrolment::Recover(key.clone()));
            world.await_accounts(&[found]);
            key = replaced(&mut world, found, &key);
            world.destroy(found);
        } else {
            world.destroy(ann);
        }
        world.heal();
        world.run_until("the edit is saved", |world| world.is_saved(edit));
        world.destroy(founder);
        let again = world.add_device(Enrolment::Recover(key));
        world.await_key(again, group, "plan");
    }
}
