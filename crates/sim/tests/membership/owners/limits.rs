//! Where an owner's control, and an account's end, reach their limits. The marked tests are known issues.

use tessellate_device::membership::{Change, Enrolment, Role, Status};
use tessellate_sim::{Message, Setup, World};
use tessellate_wire::Features;
use tessellate_wire::device::ToDevice;
use tessellate_wire::epoch::EpochReply;

use super::offboarding::offboard;
use super::{await_status, owned_group, pass_days};
use crate::invites::{accept, invite};
use crate::support::{Membership, seconds};

#[test]
fn an_absent_owner_holds_back_no_newer_rules() {
    for (days, is_left_behind) in [(20, false), (40, true)] {
        let features = Features::of_federation().without(Features::AMENDMENTS);
        let mut world = World::with(Setup { features, ..Setup::new(1) });
        let [ann, company] = world.add_users();
        let group = owned_group(&mut world, ann, company, &[]);
        world.assert_members(group, &[ann, company]);
        world.kill(company);
        world.turn_on(Features::AMENDMENTS).unwrap();
        pass_days(&mut world, days);
        (0..4).for_each(|_| _ = world.commit(ann, group, Change::Rotate));
        world.install_release(company, 6);
        world.run_for(seconds(10));
        assert_eq!(world.group(company, group).unwrap().needs_upgrade, is_left_behind);
        world.restart(company);
        world.commit(company, group, Change::Rotate);
    }
}

#[test]
#[should_panic(expected = "it has come back")]
fn an_offboarded_user_cannot_use_the_link_of_a_group_that_it_was_not_in() {
    let mut world = World::new(1);
    let [ann, bob, company] = world.add_users();
    let [_, other] = [&[bob][..], &[]].map(|editors| owned_group(&mut world, ann, company, editors));
    let link = invite(&mut world, ann, other, Role::Editor);
    let [admin, editor] = [ann, bob].map(|device| world.user(device));
    let change = offboard(&mut world, company, editor, admin);
    world.await_outcome(company, change).unwrap();
    let join = accept(&mut world, bob, &link);
    assert!(world.await_outcome(bob, join).is_err(), "it has come back");
}

#[test]
#[should_panic(expected = "it stays refused")]
fn an_edit_that_has_crossed_a_deletion_is_saved_after_the_undeletion() {
    let mut world = World::new(1);
    let [ann, bob, company] = world.add_users();
    let group = owned_group(&mut world, ann, company, &[bob]);
    world.assert_members(group, &[ann, bob, company]);
    world.open(bob, group);
    world.save(bob, group, "early");
    world.isolate(bob);
    let edit = world.set(bob, group, "crossing", "edit");
    world.commit(ann, group, Change::Delete);
    world.heal();
    await_status(&mut world, bob, group, Status::Deleted);
    world.run_for(seconds(30));
    world.commit(company, group, Change::Undelete);
    assert!(world.run_within(seconds(60), |world| world.is_saved(edit)), "it stays refused");
}

#[test]
#[should_panic(expected = "the roster still names it")]
fn no_roster_names_a_user_whose_account_has_ended() {
    let mut world = World::new(1);
    let ((eve, key), [ann]) = (world.add_user(), world.add_users());
    let (group, device) = (world.group_of(ann, &[eve]), world.device_id(eve));
    let change = world.delete_account(eve, &key).unwrap();
    world.await_outcome(eve, change).unwrap();
    world.run_for(seconds(60));
    let user = world.act(ann, |core| core.with_membership(|it, host| it.user_of(host, group, device)));
    assert!(user.is_none(), "the roster still names it");
}

#[test]
#[should_panic(expected = "it has fetched")]
fn a_sign_in_does_not_replay_every_epoch() {
    const EPOCHS: usize = 40;
    let mut world = World::new(1);
    let (ann, key) = world.add_user();
    let group = world.group_of(ann, &[]);
    (0..EPOCHS).for_each(|_| _ = world.commit(ann, group, Change::Rotate));
    world.kill(ann);
    let new = world.add_device(Enrolment::Recover(key));
    let fetched = world.meter_or_none(move |packet| match &packet.message {
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Epochs { epochs, .. }, .. }) => epochs.len(),
        _ => 0,
    });
    world.run_until("it has joined", |world| world.is_member(new, group));
    assert!(fetched.get() < EPOCHS, "it has fetched {} epochs", fetched.get());
}

#[test]
#[should_panic(expected = "the admin may")]
fn only_the_owner_deletes_a_version_of_an_owned_board() {
    let mut world = World::new(1);
    let [ann, company] = world.add_users();
    let group = owned_group(&mut world, ann, company, &[]);
    world.open(ann, group);
    world.save(ann, group, "work");
    world.settle();
    let saved = world.act(ann, |core| core.save_version(group.into(), tessellate_sim::PLAINTEXT));
    world.run_for(seconds(5));
    let deleted = world.act(ann, |core| core.delete_version(group.into(), saved.unwrap().unwrap()));
    assert!(deleted.is_err(), "the admin may");
}
