//! Deleting an owned group, and taking that back.

use tessellate_device::membership::{Change, Enrolment, Error, Role, Status};
use tessellate_group::Reason;
use tessellate_sim::{Dev, World, nth_board, relay};
use tessellate_wire::{GroupId, Topic};

use super::{await_status, owned_group, pass_days};
use crate::invites::{accept, invite_for};
use crate::support::{Membership, refused, seconds};

/// Ann has deleted it, with Bob's edit on its board, and everyone knows.
fn deleted() -> (World, [Dev; 3], GroupId) {
    let mut world = World::new(1);
    let [ann, bob, company] = world.add_users();
    let group = owned_group(&mut world, ann, company, &[bob]);
    world.assert_members(group, &[ann, bob, company]);
    world.open(bob, group);
    world.save(bob, group, "before");
    world.commit(ann, group, Change::Delete);
    for device in [ann, bob, company] {
        await_status(&mut world, device, group, Status::Deleted);
    }
    (world, [ann, bob, company], group)
}

fn relays_with_the_board(world: &mut World, group: GroupId) -> usize {
    let nodes = world.nodes().into_iter();
    nodes.filter(|node| !world.store(*node).logs(&Topic::of_group(group)).is_empty()).count()
}

fn is_listed(world: &World, device: Dev, group: GroupId) -> bool {
    world.device(device).membership().groups().any(|info| info.group == group)
}

#[test]
fn an_undeleted_group_is_whole() {
    let mut world = World::new(1);
    let [ann, bob, cat, dan, guest, company] = world.add_users();
    world.kill(company);
    let group = owned_group(&mut world, ann, company, &[bob, cat, dan]);
    [bob, cat, dan].into_iter().for_each(|device| await_status(&mut world, device, group, Status::Member));
    let (further, link) = (nth_board(group, 1), invite_for(&mut world, ann, group, Role::Viewer, 90));
    world.commit(bob, group, Change::Rotate);
    world.open(bob, further);
    let edit = world.set(bob, further, "closed", "yes");
    let file = world.attach_in_pieces(bob, further, &[7; 100_000], 30_000).unwrap();
    world.run_until("all is saved", |world| world.is_saved(edit) && !world.device(bob).has_unsaved_work());
    world.close(bob, further);
    let purged = nth_board(group, 2);
    world.open(ann, purged);
    let doomed = world.set(ann, purged, "doomed", "yes");
    world.run_until("it is saved", |world| world.is_saved(doomed));
    world.start(company);
    await_status(&mut world, company, group, Status::Member);
    world.open(company, purged);
    world.run_until("it is synced", |world| world.device(company).board_status(purged).is_synced);
    world.close(company, purged);
    let purge = world.purge(company, &[purged]).unwrap();
    world.await_outcome(company, purge).unwrap();
    world.kill(company);
    // Cat hears of the deletion with an edit unsent, and Dan is away until it is taken back.
    [cat, dan].into_iter().for_each(|device| world.open(device, group));
    world.save(dan, group, "first");
    [cat, dan].into_iter().for_each(|device| world.isolate(device));
    world.set(cat, group, "refused", "yes");
    let offline = world.set(dan, group, "offline", "yes");
    world.run_for(seconds(1));
    world.kill(dan);
    world.commit(ann, group, Change::Delete);
    world.heal();
    [bob, cat].into_iter().for_each(|device| await_status(&mut world, device, group, Status::Deleted));
    assert!(world.try_set(cat, group, "late", "yes").is_err());
    world.act(bob, |core| core.clear_group(group)).unwrap();
    world.run_for(seconds(1));
    world.restart(bob);
    assert!(!is_listed(&world, bob, group));
    pass_days(&mut world, 29);

    world.start(company);
    await_status(&mut world, company, group, Status::Deleted);
    world.commit(company, group, Change::Undelete);
    world.start(dan);
    world.assert_members(group, &[ann, bob, cat, dan, company]);
    assert!(is_listed(&world, bob, group) && world.device(bob).is_purged(purged));
    let join = accept(&mut world, guest, &link);
    world.await_outcome(guest, join).unwrap();
    pass_days(&mut world, 3);
    for device in [bob, company, guest] {
        world.await_key(device, group, "first");
        world.open(device, further);
        world.run_until("it has the closed board", |world| {
            world.board(device, further).contains_key("closed")
        });
        assert_eq!(world.read_range(device, further, file, 0..100_000).unwrap(), [7; 100_000]);
    }
    assert!(world.device(cat).board_status(group.first_board()).refused == 1);
    assert!(world.is_saved(offline) || world.device(dan).board_status(group.first_board()).refused == 1);
    world.save(bob, group, "after");
    world.settle();
}

#[test]
fn only_the_owner_undeletes_and_only_once() {
    let (mut world, [ann, bob, company], group) = deleted();
    let by_admin = world.try_change(ann, group, Change::Undelete);
    assert_eq!(by_admin, Err(Error::Refused(Reason::NotOwner.into())));
    assert_eq!(world.try_change(ann, group, world.removing(bob)), Err(Error::NotMember));
    world.isolate(company);
    let change = world.change(company, group, Change::Undelete);
    world.run_for(seconds(1));
    let backup = world.copy_device(company);
    world.kill(backup);
    world.restart(company);
    world.heal();
    world.await_outcome(company, change).unwrap();
    let again = world.change(company, group, Change::Undelete);
    assert_eq!(world.await_outcome(company, again), refused(Reason::NotDeleted));

    await_status(&mut world, ann, group, Status::Member);
    world.commit(ann, group, Change::Delete);
    world.start(backup);
    world.run_for(seconds(20));
    assert!(
        [ann, backup].iter().all(|device| world.group(*device, group).unwrap().status == Status::Deleted)
    );
}

#[test]
fn the_recovery_key_alone_undeletes_after_months_and_shuts_out_a_stolen_device() {
    let mut world = World::new(1);
    let ([ann], (lost, key)) = (world.add_users(), world.add_user());
    world.await_accounts(&[lost]);
    world.kill(lost);
    pass_days(&mut world, 200);
    let group = owned_group(&mut world, ann, lost, &[]);
    world.open(ann, group);
    world.save(ann, group, "work");
    pass_days(&mut world, 100);
    world.commit(ann, group, Change::Delete);
    world.kill(ann);

    let company = world.add_device(Enrolment::Recover(key));
    await_status(&mut world, company, group, Status::Deleted);
    let lost_id = world.device_id(lost);
    let revoked = world.act(company, |core| core.with_membership(|it, host| it.revoke_device(host, lost_id)));
    world.await_outcome(company, revoked.unwrap()).unwrap();
    world.commit(company, group, Change::Undelete);
    world.await_key(company, group, "work");
    assert!(world.roster(company, group).iter().all(|member| !member.devices.contains(&lost_id)));
}

#[test]
fn relays_erase_it_after_thirty_days_with_nobody_online() {
    let (mut world, [ann, bob, company], group) = deleted();
    world.close(bob, group);
    world.act(bob, |core| core.clear_group(group)).unwrap();
    world.run_for(seconds(1));
    [ann, bob, company].into_iter().for_each(|device| world.kill(device));
    // One clock decides nothing.
    world.jump_clock(relay(0), 400 * 24 * 3600, seconds(0));
    world.run_for(seconds(45));
    world.jump_clock(relay(0), -400 * 24 * 3600, seconds(0));
    pass_days(&mut world, 29);
    world.restart(relay(1));
    assert_eq!(relays_with_the_board(&mut world, group), 5);
    pass_days(&mut world, 3);
    assert_eq!(relays_with_the_board(&mut world, group), 0);

    [ann, bob, company].into_iter().for_each(|device| world.start(device));
    let late = world.change(company, group, Change::Undelete);
    assert!(world.await_outcome(company, late).unwrap_err().0.contains("over 30 days ago"));
    world.run_until("all are synced, and the cleared one has no keys", |world| {
        [ann, bob, company].iter().all(|device| world.device(*device).membership().is_account_synced())
            && world.roster(bob, group).is_empty()
    });
    let traffic =
        world.meter_or_none(|packet| usize::from(format!("{:?}", packet.message).contains("Epoch {")));
    world.run_for(seconds(60));
    assert_eq!(traffic.get(), 0);
}

#[test]
fn a_relay_and_a_member_that_miss_the_undeletion_for_weeks_lose_nothing() {
    let (mut world, [ann, bob, company], group) = deleted();
    world.kill(relay(4));
    world.kill(bob);
    world.commit(company, group, Change::Undelete);
    pass_days(&mut world, 40);
    world.start(relay(4));
    world.start(bob);
    world.run_for(seconds(45));
    assert_eq!(relays_with_the_board(&mut world, group), 5);
    world.assert_members(group, &[ann, bob, company]);
    world.save(bob, group, "after");
    world.await_key(ann, group, "before");
    world.settle();
}

#[test]
fn relays_that_are_restored_after_the_thirty_days_erase_no_group_that_was_brought_back() {
    for comes_back in [true, false] {
        let (mut world, [ann, _, company], group) = deleted();
        pass_days(&mut world, 27);
        let restore = crate::restored_relays::back_up(&mut world);
        world.commit(company, group, Change::Undelete);
        pass_days(&mut world, 5);
        restore(&mut world);
        world.run_for(seconds(90));
        assert_eq!(relays_with_the_board(&mut world, group), 5);
        if comes_back {
            [company, ann].into_iter().for_each(|device| world.start(device));
            world.await_key(company, group, "before");
        }
        pass_days(&mut world, 91);
        assert_eq!(relays_with_the_board(&mut world, group), if comes_back { 5 } else { 0 });
    }
}
