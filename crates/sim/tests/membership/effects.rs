//! A change succeeds only if its effect holds, and what waits or was dropped is told.

use tessellate_device::membership::{Asked, Change, ChangeId, Enrolment, Role};
use tessellate_device::{Code, YrsDocument};
use tessellate_sim::{Dev, Fate, Message, Place, World, relay};
use tessellate_wire::device::{Request, ToRelay};
use tessellate_wire::epoch::EpochRequest;
use tessellate_wire::{GroupId, Topic};
use yrs::{Map, WriteTxn};

use crate::devices::{revoke, revoke_with};
use crate::invites::{accept, invite};
use crate::pardons::{by_key, revoked};
use crate::recovery_keys::{replace, replaced};
use crate::revoking::{is_seated, linked};
use crate::support::{Membership, seconds};

fn stop_three_relays(world: &mut World) {
    let is_stopped = |place: &Place| (2..5).any(|seat| place.relay() == Some(relay(seat)));
    world.places().into_iter().filter(is_stopped).for_each(|node| world.kill(node));
    world.run_for(seconds(10));
}

fn title(title: &str) -> Change {
    Change::SetTitle { title: title.into() }
}

#[test]
fn no_call_succeeds_without_a_majority_by_being_repeated() {
    let mut world = World::new(1);
    let (ann, anns_key) = world.add_user();
    let (phone, key) = world.add_user();
    let [bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let link = invite(&mut world, ann, group, Role::Editor);
    let seatless = linked(&mut world, phone);
    stop_three_relays(&mut world);
    let promotion = Change::SetRole { user: world.user(bob), role: Role::Admin };
    let changes = [world.adding(&[cat]), promotion, title("new"), Change::Rotate, world.removing(bob)];
    let mut asked: Vec<(Dev, ChangeId)> = Vec::new();
    for _ in 0..2 {
        asked.push((seatless, revoke(&mut world, seatless, phone)));
        asked.push((seatless, revoke_with(&mut world, seatless, phone, &by_key(key.clone()))));
        asked.push((ann, replace(&mut world, ann, &anns_key).unwrap().1));
        asked.push((cat, accept(&mut world, cat, &link)));
        asked.push((bob, world.change(bob, group, Change::Leave)));
        asked.extend(changes.clone().map(|change| (ann, world.change(ann, group, change))));
        world.run_for(seconds(10));
    }
    for (device, change) in asked {
        assert_eq!(world.outcome(device, change), None, "it has ended without a majority");
    }
}

#[test]
fn a_repeated_revocation_ends_with_the_first_even_across_a_restart() {
    let mut world = World::new(1);
    let [phone] = world.add_users();
    let laptop = linked(&mut world, phone);
    world.isolate(laptop);
    let changes = [(); 2].map(|()| revoke(&mut world, laptop, phone));
    world.run_for(seconds(1));
    world.restart(laptop);
    world.heal();
    changes.into_iter().for_each(|change| _ = world.await_outcome(laptop, change).unwrap());
}

/// Relays take the change while they have no majority, and its author is gone when they have one again.
fn leave_with_relays(world: &mut World, author: Dev, group: GroupId, change: Change) -> ChangeId {
    stop_three_relays(world);
    let change = world.change(author, group, change);
    world.run_for(seconds(3));
    world.end_faults();
    world.kill(author);
    change
}

#[test]
fn a_new_admins_recovery_key_gets_its_seat_whatever_becomes_of_the_promoter() {
    for is_removed in [false, true] {
        let mut world = World::new(1);
        let (bob, key) = world.add_user();
        let [ann, cat] = world.add_users();
        let group = world.group_of(ann, &[bob, cat]);
        world.promote(ann, group, cat);
        let promotion = Change::SetRole { user: world.user(bob), role: Role::Admin };
        world.destroy(bob);
        let promotion = leave_with_relays(&mut world, ann, group, promotion);
        world.run_until("Cat commits it", |world| {
            world.roster(cat, group).iter().all(|member| member.role == Role::Admin)
        });
        let demotion = Change::SetRole { user: world.user(ann), role: Role::Editor };
        world.commit(cat, group, if is_removed { world.removing(ann) } else { demotion });
        world.start(ann);
        world.await_outcome(ann, promotion).unwrap();
        world.run_for(seconds(3));
        [ann, cat].into_iter().for_each(|device| world.kill(device));
        let found = world.add_device(Enrolment::Recover(key));
        world.run_for(seconds(30));
        assert!(world.is_member(found, group), "the key has no seat");
    }
}

#[test]
fn an_admin_who_replaces_its_key_while_it_is_added_has_a_seat_for_the_new_one() {
    let mut world = World::new(1);
    let (bob, key) = world.add_user();
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.tamper(|packet| match crate::support::epoch_request(packet) {
        Some(EpochRequest::Accept { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let add = world.change(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Admin });
    world.run_for(seconds(2));
    world.kill(ann);
    world.stop_tampering();
    let key = replaced(&mut world, bob, &key);
    world.destroy(bob);
    world.start(ann);
    world.await_outcome(ann, add).unwrap();
    world.kill(ann);
    let found = world.add_device(Enrolment::Recover(key));
    world.run_for(seconds(30));
    assert!(world.is_member(found, group), "the key has no seat");
}

#[test]
fn a_leave_that_a_removal_and_an_add_have_overtaken_is_refused() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.isolate(bob);
    let leave = world.change(bob, group, Change::Leave);
    world.commit(ann, group, world.removing(bob));
    world.commit(ann, group, world.adding(&[bob]));
    world.heal();
    assert!(world.await_outcome(bob, leave).is_err(), "it passed for done");
    world.assert_members(group, &[ann, bob]);

    let leaves = [(); 2].map(|()| world.change(bob, group, Change::Leave));
    leaves.into_iter().for_each(|leave| _ = world.await_outcome(bob, leave).unwrap());
}

#[test]
fn a_higher_link_is_refused_to_a_member_who_has_yet_to_join() {
    let mut world = World::new(1);
    let [ann, bea] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.kill(bea);
    world.commit(ann, group, Change::Add { users: vec![world.user(bea)], role: Role::Viewer });
    let link = invite(&mut world, ann, group, Role::Editor);
    world.start(bea);
    let join = accept(&mut world, bea, &link);
    assert!(
        world.await_outcome(bea, join).is_err_and(|why| why.0.contains("lower role")),
        "it passed for done"
    );
}

#[test]
fn a_removed_user_reads_no_title_or_name_that_was_set_after_its_removal() {
    for keeps_links in [false, true] {
        let mut world = World::new(1);
        let [ann, bob] = world.add_users();
        let (group, user) = (world.group_of(ann, &[bob]), world.user(bob));
        let removal = if keeps_links { Change::RemoveKeepingLinks { user } } else { Change::Remove { user } };
        let changes = [removal, title("secret"), Change::SetName { name: "secret".into() }];
        for change in changes.map(|change| world.change(ann, group, change)) {
            world.await_outcome(ann, change).unwrap();
        }
        world.run_until("Bob knows", |world| !world.is_member(bob, group));
        assert_ne!(world.group(bob, group).unwrap().title, "secret");
        assert!(world.roster(bob, group).iter().all(|member| member.name != "secret"));
    }
}

#[test]
fn a_revoked_device_reads_no_title_that_was_set_after_its_revocation() {
    let mut world = World::new(1);
    let (laptop, key) = world.add_user();
    let group = world.group_of(laptop, &[]);
    let stolen = linked(&mut world, laptop);
    revoke_with(&mut world, laptop, stolen, &by_key(key));
    world.commit(laptop, group, title("secret"));
    world.run_for(seconds(5));
    assert_ne!(world.group(stolen, group).unwrap().title, "secret");
}

#[test]
fn a_long_history_of_devices_costs_nothing_in_a_new_group() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    for _ in 0..3 {
        let old = linked(&mut world, bob);
        revoked(&mut world, bob, old);
    }
    let group = world.group_of(ann, &[]);
    // A join by a link carries no revocations, so a short history shows what an add does only with a long one.
    let link = invite(&mut world, ann, group, Role::Editor);
    let join = accept(&mut world, bob, &link);
    world.await_outcome(bob, join).unwrap();
    world.run_for(seconds(2));
    let changes: Vec<_> = (0..60).map(|_| world.change(bob, group, title("again"))).collect();
    let has_ended = |world: &mut World| changes.iter().all(|change| world.outcome(bob, *change).is_some());
    assert!(world.run_within(seconds(40), has_ended), "the allowance was spent");
}

#[test]
fn changes_that_wait_for_the_allowance_are_diagnosed() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let last = (0..70).map(|_| world.change(bob, group, title("again"))).max().unwrap();
    world.run_for(seconds(45));
    let codes: Vec<_> = world.device(bob).diagnose().iter().map(|finding| finding.code).collect();
    assert_eq!(codes, [Code::Busy]);
    world.run_for(seconds(60));
    world.await_outcome(bob, last).unwrap();
    world.run_until("nothing waits", |world| world.device(bob).diagnose().is_empty());
}

#[test]
fn a_user_is_told_that_the_leave_of_a_device_which_it_revoked_has_lapsed() {
    let mut world = World::new(1);
    let [ann, old] = world.add_users();
    let group = world.group_of(ann, &[old]);
    let new = linked(&mut world, old);
    world.kill(ann);
    world.change(old, group, Change::Leave);
    world.run_for(seconds(3));
    world.destroy(old);
    revoked(&mut world, new, old);
    world.start(ann);
    world.run_for(seconds(20));
    let mut changes = world.device(new).membership().changes();
    let leave = changes.find(|info| info.asked == Asked::Change(Change::Leave)).expect("nobody is told");
    assert!(leave.group == Some(group) && matches!(leave.outcome, Some(Err(_))));
}

#[test]
fn an_account_is_not_synced_while_it_may_lack_invitations() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.isolate(bob);
    world.commit(ann, group, world.adding(&[bob]));
    world.run_for(seconds(120));
    world.heal();
    world.run_until("it is synced", |world| world.device(bob).membership().is_account_synced());
    assert!(world.group(bob, group).is_some(), "it has not read its invitation");
}

#[test]
fn an_expired_link_is_not_listed() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    let made = world.act(ann, |core| {
        core.with_membership(|it, host| it.create_invite(host, group, Role::Viewer, seconds(20)))
    });
    world.await_outcome(ann, made.unwrap().1).unwrap();
    for open in [1, 0] {
        assert_eq!(
            world.act(ann, |core| core.with_membership(|it, host| it.invites(host, group))).len(),
            open
        );
        world.run_for(seconds(30));
    }
}

#[test]
fn a_revocation_that_relays_have_brought_first_does_not_wait_for_the_allowance() {
    let mut world = World::new(1);
    let [ann, laptop] = world.add_users();
    let group = world.group_of(ann, &[laptop]);
    let [stolen, ..] = [(); 5].map(|()| linked(&mut world, laptop));
    (0..60).for_each(|_| _ = world.change(stolen, group, title("again")));
    world.run_for(seconds(45));
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(
            Request::Submit { topic: Topic::Intents(_), .. }
            | Request::Epoch { request: EpochRequest::Accept { .. }, .. },
        )) if packet.from == laptop.into() => Fate::Drop,
        _ => Fate::Deliver,
    });
    let change = revoke(&mut world, laptop, stolen);
    assert!(world.run_within(seconds(8), |world| matches!(world.outcome(laptop, change), Some(Ok(_)))));
    assert!(!is_seated(&mut world, laptop, group, stolen));
}

#[test]
fn a_device_that_syncs_often_while_it_awaits_its_seat_asks_for_it_once() {
    let mut world = World::new(1);
    let ((lost, key), [ann]) = (world.add_user(), world.add_users());
    let group = world.group_of(ann, &[lost]);
    [ann, lost].into_iter().for_each(|device| world.kill(device));
    let found = world.add_device(Enrolment::Recover(key));
    for _ in 0..70 {
        world.act(found, |core| core.with_membership(|groups, host| groups.sync(host, group)));
        world.run_for(seconds(1));
    }
    world.start(ann);
    world.run_until("it joins", |world| world.is_member(found, group));
    assert_has_allowance(&mut world, found, group);
}

#[test]
fn ten_running_devices_leave_their_user_its_allowance() {
    let mut world = World::new(1);
    let [ann, laptop] = world.add_users();
    let group = world.group_of(ann, &[laptop]);
    (0..10).for_each(|_| _ = linked(&mut world, laptop));
    assert_has_allowance(&mut world, laptop, group);
}

#[track_caller]
fn assert_has_allowance(world: &mut World, device: Dev, group: GroupId) {
    let last = (0..10).map(|_| world.change(device, group, title("again"))).max().unwrap();
    assert!(
        world.run_within(seconds(15), |world| world.outcome(device, last).is_some()),
        "the allowance was spent"
    );
}

#[test]
fn an_edit_from_before_joining_is_saved_though_the_welcome_is_older_than_the_promotion() {
    let mut world = World::new(1);
    let [ann, bea] = world.add_users();
    let (group, user) = (world.group_of(ann, &[]), world.user(bea));
    world.isolate(bea);
    world.commit(ann, group, Change::Add { users: vec![user], role: Role::Viewer });
    world.commit(ann, group, Change::SetRole { user, role: Role::Editor });
    world.kill(ann);
    let ((), update) =
        YrsDocument::new(1).edit(|edit| _ = edit.get_or_insert_map("early").insert(edit, "key", "1"));
    world.act(bea, |core| core.submit_edit(group.first_board(), update.unwrap())).unwrap();
    world.heal();
    world.run_for(seconds(20));
    let status = world.device(bea).board_status(group.first_board());
    assert!(!status.has_refused_work() && status.unsaved_work() == 0, "{status:?}");
}
