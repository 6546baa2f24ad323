//! An account's deletion destroys nothing before its proof, and everything follows from that.

use rand::SeedableRng;
use tessellate_device::Code;
use tessellate_device::membership::{
    Change, DeviceStanding, Enrolment, InviteLink, RecoveryKey, Role, Status,
};
use tessellate_sim::{Dev, Setup, World, ms};
use tessellate_wire::{Features, GroupId, RelayId, Rng};

use super::offboarding::role;
use super::{await_status, owned_group};
use crate::support::{Membership, seconds};

fn add_user(world: &mut World) -> (Dev, RecoveryKey) {
    let (device, key) = world.add_user();
    world.await_accounts(&[device]);
    (device, key)
}

fn has_ended(world: &World, device: Dev) -> bool {
    world.device(device).membership().has_ended()
}

fn delete(world: &mut World, device: Dev, key: &RecoveryKey) {
    let change = world.delete_account(device, key).unwrap();
    world.await_outcome(device, change).unwrap();
}

fn assert_key_starts_nothing(world: &mut World, key: RecoveryKey) {
    let recovered = world.add_device(Enrolment::Recover(key));
    world.run_until("it knows", |world| world.device(recovered).membership().is_end_settled());
    assert_eq!(world.device(recovered).membership().standing(), DeviceStanding::Revoked);
}

/// Two admins with their keys, and an editor.
fn two_admins(world: &mut World) -> ([(Dev, RecoveryKey); 2], Dev, GroupId) {
    let (admins, [cat]) = ([(); 2].map(|()| add_user(world)), world.add_users());
    let group = world.group_of(admins[0].0, &[admins[1].0, cat]);
    world.promote(admins[0].0, group, admins[1].0);
    (admins, cat, group)
}

#[test]
fn a_backup_does_not_carry_out_a_deletion_that_was_refused() {
    let mut world = World::new(1);
    let ((eve, key), [ann]) = (add_user(&mut world), world.add_users());
    let group = world.group_of(eve, &[ann]);
    world.isolate(eve);
    let change = world.delete_account(eve, &key).unwrap();
    world.run_for(ms(100));
    let backup = world.copy_device(eve);
    world.kill(backup);
    world.heal();
    assert_eq!(world.await_outcome(eve, change).unwrap_err().code(), Code::LastAdmin);
    world.promote(eve, group, ann);
    world.start(backup);
    assert!(world.await_outcome(backup, change).is_err());
    world.settle();
    assert!(!has_ended(&world, eve) && world.is_member(eve, group));
}

#[test]
fn of_two_admins_who_go_at_once_one_stays_as_it_was() {
    for gap_ms in [0, 50, 150, 400] {
        let mut world = World::new(2);
        let (admins, cat, group) = two_admins(&mut world);
        let own = admins.each_ref().map(|(device, _)| world.group_of(*device, &[]));
        let changes = admins.each_ref().map(|(device, key)| {
            world.run_for(ms(gap_ms));
            (*device, world.delete_account(*device, key).unwrap())
        });
        let outcomes = changes.map(|(device, change)| world.await_outcome(device, change));
        world.settle();
        let staying = outcomes.iter().position(Result::is_err).expect("one is refused");
        assert!(outcomes[1 - staying].is_ok());
        let (device, user) = (admins[staying].0, world.user(admins[staying].0));
        assert_eq!(role(&mut world, cat, group, user), Some(Role::Admin));
        assert!(!has_ended(&world, device) && world.is_member(device, own[staying]));
    }
}

#[test]
fn a_group_whose_last_admin_has_ended_all_the_same_gets_another() {
    let older = Features::of_federation().without(Features::AMENDMENTS);
    for features in [Features::of_federation(), older] {
        let mut world = World::with(Setup { features, ..Setup::new(3) });
        let ([(ann, _), (eve, key)], cat, group) = two_admins(&mut world);
        let change = world.delete_account(eve, &key).unwrap();
        world.run_until("the end is published", |world| !world.device(eve).membership().is_account_settled());
        world.isolate(eve);
        world.commit(ann, group, Change::Leave);
        world.heal();
        world.await_outcome(eve, change).unwrap();
        world.settle();
        let roles = Vec::from_iter(world.roster(cat, group).iter().map(|member| member.role));
        assert_eq!(roles, [Role::Admin]);
    }
}

#[test]
fn an_add_that_crosses_the_end_leaves_no_seat() {
    let mut committed = 0;
    for lead_ms in (0..1200).step_by(100) {
        let mut world = World::new(4);
        let ((eve, key), [ann]) = (add_user(&mut world), world.add_users());
        let (phone, group) = (world.link_device(eve), world.group_of(ann, &[]));
        world.await_accounts(&[phone]);
        world.kill(phone);
        let change = world.delete_account(eve, &key).unwrap();
        world.run_for(ms(lead_ms));
        let add = world.change(ann, group, world.adding(&[eve]));
        world.await_outcome(eve, change).unwrap();
        world.kill(eve);
        committed += usize::from(world.await_outcome(ann, add).is_ok());
        world.run_for(seconds(30));
        let user = world.user(eve);
        assert_eq!(role(&mut world, ann, group, user), None, "with a lead of {lead_ms} ms");
    }
    assert!(committed > 0);
}

#[test]
fn a_group_that_is_brought_back_has_no_seat_for_an_ended_user() {
    let mut world = World::new(5);
    let ((eve, key), [ann, company]) = (add_user(&mut world), world.add_users());
    let phone = world.link_device(eve);
    let group = owned_group(&mut world, ann, company, &[eve]);
    world.assert_members(group, &[ann, company, eve, phone]);
    world.commit(ann, group, Change::Delete);
    [ann, company, phone].into_iter().for_each(|device| world.kill(device));
    delete(&mut world, eve, &key);
    world.kill(eve);
    world.run_for(seconds(30));
    world.start(company);
    world.commit(company, group, Change::Undelete);
    let user = world.user(eve);
    assert_eq!(role(&mut world, company, group, user), None);
}

#[test]
fn the_last_device_cannot_write_while_the_members_are_away() {
    let mut world = World::new(6);
    let ((eve, key), [ann]) = (add_user(&mut world), world.add_users());
    let group = world.group_of(ann, &[eve]);
    world.kill(ann);
    let backup = world.copy_device(eve);
    world.kill(backup);
    delete(&mut world, eve, &key);
    world.start(backup);
    _ = [eve, backup].map(|device| world.try_set(device, group, "late", "word"));
    world.run_for(seconds(5));
    world.start(ann);
    world.run_for(seconds(30));
    assert!(!world.board(ann, group).contains_key("late"));
}

#[test]
fn a_device_hands_the_proof_back_to_relays_that_have_lost_it() {
    let mut world = World::new(7);
    let (eve, key) = add_user(&mut world);
    world.settle();
    let backups = Vec::from_iter(world.nodes().into_iter().map(|node| (node, world.copy_disk(node))));
    delete(&mut world, eve, &key);
    world.run_for(seconds(1));
    world.kill(eve);
    RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
    backups.into_iter().for_each(|(node, disk)| world.restore_disk(node, disk));
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    world.start(eve);
    delete(&mut world, eve, &key);
    world.run_for(ms(100));
    world.kill(eve);
    world.run_for(seconds(30));
    assert_key_starts_nothing(&mut world, key);
}

#[test]
fn the_end_is_settled_only_once_relays_hold_it() {
    let mut world = World::new(8);
    let (eve, key) = add_user(&mut world);
    world.delete_account(eve, &key).unwrap();
    world.run_until("it has the proof", |world| has_ended(world, eve));
    world.isolate(eve);
    world.run_for(seconds(1));
    world.restart(eve);
    world.run_for(seconds(5));
    assert!(!world.device(eve).membership().is_end_settled());
    world.heal();
    world.run_until("relays hold it", |world| world.device(eve).membership().is_end_settled());
    world.kill(eve);
    assert_key_starts_nothing(&mut world, key);
}

#[test]
fn no_device_waits_for_the_mail_that_relays_have_erased() {
    let mut world = World::new(9);
    let ((eve, key), [ann]) = (add_user(&mut world), world.add_users());
    let phone = world.link_device(eve);
    let group = world.group_of(ann, &[eve]);
    world.assert_members(group, &[ann, eve, phone]);
    world.kill(phone);
    delete(&mut world, eve, &key);
    world.run_for(seconds(40));
    for device in [eve, phone] {
        world.restart(device);
        await_status(&mut world, device, group, Status::Removed);
        world.act(device, |core| core.with_membership(|it, host| it.sync(host, group)));
        let is_over = |world: &mut World| {
            let membership = world.device(device).membership();
            membership.is_settled(group) && membership.is_end_settled() && membership.is_account_published()
        };
        assert!(world.run_within(seconds(5), is_over), "{device:?} still waits");
        let link = InviteLink::create(group, Role::Editor, None, &mut Rng::seed_from_u64(9)).0;
        let join = world.act(device, |core| core.with_membership(|it, host| it.accept_invite(host, &link)));
        assert_eq!(world.await_outcome(device, join.unwrap()).unwrap_err().code(), Code::Revoked);
    }
}

#[test]
fn an_ended_user_does_not_bring_its_own_group_back() {
    let mut world = World::new(10);
    let (eve, key) = add_user(&mut world);
    let group = world.group_of(eve, &[]);
    world.commit(eve, group, Change::SetOwner { user: world.user(eve) });
    delete(&mut world, eve, &key);
    assert_eq!(
        world.try_change(eve, group, Change::Undelete).map_err(|error| error.code()),
        Err(Code::NotMember)
    );
}

#[test]
fn a_deletion_lets_an_earlier_detach_finish() {
    let mut world = World::new(11);
    let ([(eve, key), _], _, space) = two_admins(&mut world);
    let (board, _) = world.act(eve, |core| core.create_board(space, tessellate_sim::PLAINTEXT)).unwrap();
    world.open(eve, board);
    world.set(eve, board, "key", "value");
    world.settle();
    world.detach(eve, board, Some(Role::Editor)).unwrap();
    let change = world.delete_account(eve, &key).unwrap();
    let has_outcome = |world: &mut World| world.outcome_count(eve, change) > 0;
    assert!(world.run_within(seconds(20), has_outcome), "each waits for the other");
}
