//! An outcome says what is so.

use std::cell::Cell;
use std::rc::Rc;

use tessellate_device::membership::{self, Change, Host, Role, Status};
use tessellate_group::{Action, CHAPTER_EPOCHS, INTENT_WINDOW_EPOCHS, Intent, Reason};
use tessellate_sim::{Dev, Fate, Message, World};
use tessellate_wire::device::{Request, ToRelay};
use tessellate_wire::{GroupId, RelayId, Topic};

use crate::chapters::reach_chapter;
use crate::devices::revoke;
use crate::invites::{accept, invite};
use crate::revoking::linked;
use crate::support::{Membership, refused, seconds};
use crate::trimming::{age, world_with_checkpoints};

fn role_of(world: &mut World, witness: Dev, group: GroupId, device: Dev) -> Option<Role> {
    let user = world.user(device);
    world.roster(witness, group).iter().find(|member| member.user == user).map(|member| member.role)
}

fn sync(world: &mut World, device: Dev, group: GroupId) {
    world.act(device, |core| core.with_membership(|membership, host| membership.sync(host, group)));
    world.run_until("the sync ends", |world| world.device(device).membership().is_in_step(group));
}

#[test]
fn adding_a_member_in_another_role_is_refused() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let epoch = world.epoch(ann, group);
    let change = world.change(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Admin });
    assert_eq!(world.await_outcome(ann, change), refused(Reason::AlreadyMember));
    assert_eq!(world.epoch(ann, group), epoch);
}

#[test]
fn of_two_adds_at_once_only_the_one_whose_role_holds_is_committed() {
    for seed in 1..=6 {
        let mut world = World::new(seed);
        let [ann, bob, cat] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        world.promote(ann, group, bob);
        let asked = [(ann, Role::Viewer), (bob, Role::Admin)].map(|(admin, role)| {
            (admin, role, world.change(admin, group, Change::Add { users: vec![world.user(cat)], role }))
        });
        for (admin, role, change) in asked {
            let is_committed = world.await_outcome(admin, change).is_ok();
            assert_eq!(is_committed, role_of(&mut world, admin, group, cat) == Some(role), "seed {seed}");
        }
    }
}

#[test]
fn changes_behind_a_waiting_leave_wait_for_it_and_hold_up_no_sync() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let link = invite(&mut world, ann, group, Role::Editor);
    world.kill(ann);
    let leave = world.change(bob, group, Change::Leave);
    let naming = world.change(bob, group, Change::SetName { name: "Bob".into() });
    sync(&mut world, bob, group);
    let joining = accept(&mut world, bob, &link);
    sync(&mut world, bob, group);
    world.run_for(seconds(5));
    assert_eq!(world.outcome(bob, joining), None);

    world.start(ann);
    world.await_outcome(bob, leave).unwrap();
    assert_eq!(world.await_outcome(bob, naming), refused(Reason::NotMember));
    assert_eq!(world.await_outcome(bob, joining), refused(Reason::BadInvite));
}

#[test]
fn a_name_that_waited_offline_gives_way_to_a_later_one() {
    let mut world = World::new(1);
    let [laptop] = world.add_users();
    let group = world.group_of(laptop, &[]);
    let phone = linked(&mut world, laptop);
    let naming = |name: &str| Change::SetName { name: name.into() };
    world.isolate(laptop);
    let stale = ["stale", "staler"].map(|name| world.change(laptop, group, naming(name)));
    world.commit(phone, group, naming("later"));
    world.heal();
    for change in stale {
        assert_eq!(world.await_outcome(laptop, change), refused(Reason::Superseded));
    }
    assert_eq!(world.roster(laptop, group)[0].name, "later");

    let own = ["first", "second"].map(|name| world.change(laptop, group, naming(name)));
    own.into_iter().for_each(|change| _ = world.await_outcome(laptop, change).unwrap());
    assert_eq!(world.roster(laptop, group)[0].name, "second");
}

#[test]
fn a_backup_that_cannot_read_the_newest_title_says_so_until_it_can() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let backup = world.copy_device(ann);
    world.kill(backup);
    world.commit(ann, group, Change::Rotate);
    world.commit(ann, group, Change::SetTitle { title: "new".into() });
    [ann, bob].into_iter().for_each(|device| world.kill(device));
    world.start(backup);
    sync(&mut world, backup, group);
    world.restart(backup);
    assert!(world.group(backup, group).unwrap().is_title_stale);
    world.start(bob);
    world.run_until("it has the title", |world| !world.group(backup, group).unwrap().is_title_stale);
    assert_eq!(world.group(backup, group).unwrap().title, "new");
}

#[test]
fn a_revocation_is_committed_although_its_device_was_removed_from_a_group_long_ago() {
    for is_added_again in [false, true] {
        let mut world = world_with_checkpoints(1);
        let [ann, bob, cat] = world.add_users();
        let group = world.group_of(ann, &[bob, cat]);
        let phone = linked(&mut world, bob);
        [bob, phone].into_iter().for_each(|device| world.kill(device));
        world.commit(ann, group, world.removing(bob));
        if is_added_again {
            world.commit(ann, group, world.adding(&[bob]));
        }
        age(&mut world, ann, group);
        world.start(bob);
        let change = revoke(&mut world, bob, phone);
        world.await_outcome(bob, change).unwrap();
    }
}

#[test]
fn a_sync_that_skips_to_a_checkpoint_goes_on_past_a_second_removal() {
    let mut world = world_with_checkpoints(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob, cat]);
    world.kill(bob);
    let remove_and_add = |world: &mut World| {
        world.commit(ann, group, world.removing(bob));
        world.commit(ann, group, world.adding(&[bob]));
    };
    remove_and_add(&mut world);
    age(&mut world, ann, group);
    remove_and_add(&mut world);
    world.start(bob);
    sync(&mut world, bob, group);
    assert_eq!(world.group(bob, group).unwrap().status, Status::Member);
    assert_eq!(world.epoch(bob, group), world.epoch(ann, group));
}

/// Bob's title is committed while he hears nothing. He returns once that epoch is dropped, and asks for the outcome.
fn return_long_after_a_title(meanwhile: Option<Change>) {
    let mut world = world_with_checkpoints(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob, cat]);
    world.tamper(move |packet| if packet.to == bob.into() { Fate::Drop } else { Fate::Deliver });
    let change = world.change(bob, group, Change::SetTitle { title: "Bob's".into() });
    world.run_until("it is committed", |world| world.group(ann, group).unwrap().title == "Bob's");
    world.kill(bob);
    world.stop_tampering();
    meanwhile.into_iter().for_each(|later| _ = world.commit(ann, group, later));
    reach_chapter(&mut world, ann, group, INTENT_WINDOW_EPOCHS / CHAPTER_EPOCHS + 1);
    age(&mut world, ann, group);
    world.start(bob);
    world.await_outcome(bob, change).unwrap();
}

#[test]
fn a_device_that_was_away_for_long_learns_that_its_change_was_committed() {
    return_long_after_a_title(None);
}

#[test]
fn a_device_that_was_away_for_long_learns_of_a_change_that_left_no_trace() {
    return_long_after_a_title(Some(Change::SetTitle { title: "Ann's".into() }));
}

/// Of Bob's changes one is committed, one refused and one never sent, while he hears nothing. Chapters close meanwhile.
#[test]
fn a_device_learns_every_outcome_after_a_long_absence_even_if_it_was_removed() {
    for (is_removed, is_added_again) in [(false, false), (true, false), (true, true)] {
        let mut world = world_with_checkpoints(1);
        let [ann, bob, cat, dan] = world.add_users();
        let group = world.group_of(ann, &[bob, cat]);
        world.promote(ann, group, bob);
        world.tamper(move |packet| if packet.to == bob.into() { Fate::Drop } else { Fate::Deliver });
        let committed =
            world.change(bob, group, Change::SetRole { user: world.user(cat), role: Role::Viewer });
        let refused = world.change(bob, group, world.removing(dan));
        world.run_for(seconds(10));
        assert_eq!(role_of(&mut world, ann, group, cat), Some(Role::Viewer));
        let epoch = world.epoch(ann, group);
        world.isolate(bob);
        let unsent = world.change(bob, group, Change::SetName { name: "Bob".into() });
        world.run_for(seconds(1));
        world.kill(bob);
        world.stop_tampering();
        world.heal();
        let later = [(is_removed, world.removing(bob)), (is_added_again, world.adding(&[bob]))];
        later.into_iter().filter(|(is_due, _)| *is_due).for_each(|(_, it)| _ = world.commit(ann, group, it));
        reach_chapter(&mut world, ann, group, INTENT_WINDOW_EPOCHS / CHAPTER_EPOCHS + 1);
        age(&mut world, ann, group);
        world.start(bob);
        assert!(world.await_outcome(bob, committed).unwrap().epoch <= epoch);
        for change in [refused, unsent] {
            let why = world.await_outcome(bob, change).unwrap_err().0;
            assert!(!why.contains("away too long to learn"), "{why}");
        }
    }
}

#[test]
fn a_device_that_hears_of_its_removal_late_is_not_in_step_before_it_has_looked_for_a_new_seat() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    // An app's sync of the board goes on after that of the epochs has ended.
    sync(&mut world, bob, group);
    world.isolate(bob);
    world.commit(ann, group, world.removing(bob));
    world.commit(ann, group, world.adding(&[bob]));
    world.heal();
    world.run_until("it is back", |world| {
        let is_removed = world.group(bob, group).unwrap().status == Status::Removed;
        assert!(
            !(is_removed && world.device(bob).membership().is_in_step(group)),
            "it is told that it is no member"
        );
        world.epoch(bob, group) == world.epoch(ann, group)
    });
}

/// Release 0.3.0 signed both at once, and such a pair may have waited through the upgrade.
#[test]
fn a_link_that_was_signed_beside_an_earlier_removal_gives_way_only_to_another_admins() {
    for is_own in [true, false] {
        let mut world = World::new(1);
        let [ann, bob, cat, dan] = world.add_users();
        let group = world.group_of(ann, &[bob, cat]);
        world.promote(ann, group, cat);
        // So that the removal is decided first.
        let is_link = move |record: &[u8]| {
            Intent::parse(group, record)
                .is_ok_and(|intent| matches!(intent.action(), Action::CreateInvite { .. }))
        };
        let is_signed = Rc::new(Cell::new(false));
        let seen = is_signed.clone();
        world.tamper(move |packet| match packet.message {
            Message::ToRelay(ToRelay::Request(Request::Submit {
                topic: Topic::Intents(_),
                ref records,
                ..
            })) if records.iter().any(is_link) => {
                seen.set(true);
                Fate::Drop
            }
            _ => Fate::Deliver,
        });
        let create = |groups: &mut membership::Membership, host: &mut _| {
            groups.create_invite(host, group, Role::Editor, seconds(3600))
        };
        let (link, created) = world.act(ann, |core| core.with_membership(create)).unwrap();
        world.run_until("the link is signed", |_| is_signed.get());
        world.isolate(ann);
        world.change(ann, group, world.removing(bob));
        world.run_for(seconds(1));
        // This release would have held the link back, so the two wishes change places in the store.
        world.act(ann, |core| {
            core.with_membership(|_, host| {
                let [(first, link), (second, removal)] = host.rows().scan_bytes(b"W").try_into().unwrap();
                host.rows_mut().put_bytes(first.into(), removal.into());
                host.rows_mut().put_bytes(second.into(), link.into());
                host.sync_rows();
            })
        });
        world.run_for(seconds(1));
        world.restart(ann);
        if !is_own {
            world.commit(cat, group, world.removing(bob));
        }
        world.heal();
        assert_eq!(world.await_outcome(ann, created).is_ok(), is_own);
        let joining = accept(&mut world, dan, &link);
        assert_eq!(world.await_outcome(dan, joining).is_ok(), is_own);
    }
}

#[test]
fn a_link_that_would_not_give_its_role_is_refused() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    let [viewing, editing] = [Role::Viewer, Role::Editor].map(|role| invite(&mut world, ann, group, role));
    for (link, is_met) in [(&viewing, true), (&editing, false), (&viewing, true)] {
        let join = accept(&mut world, bob, link);
        assert_eq!(world.await_outcome(bob, join).is_ok(), is_met);
        assert_eq!(role_of(&mut world, bob, group, bob), Some(Role::Viewer));
    }
}

#[test]
fn a_failure_stays_listed_until_it_is_dismissed() {
    let mut world = World::new(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[]);
    let refusal = world.change(ann, group, world.removing(bob));
    world.await_outcome(ann, refusal).unwrap_err();
    let partial = world.change(ann, group, world.adding(&[ann, cat]));
    assert_eq!(world.await_outcome(ann, partial).unwrap().left_out.len(), 1);
    for count in 0..70 {
        world.commit(ann, group, Change::SetTitle { title: count.to_string() });
    }
    world.restart(ann);
    let listed = |world: &World| Vec::from_iter(world.device(ann).membership().changes().map(|info| info.id));
    assert_eq!((&listed(&world)[..2], listed(&world).len()), (&[refusal, partial][..], 66));
    world.act(ann, |core| core.with_membership(|groups, host| groups.dismiss_change(host, refusal)));
    assert_eq!(listed(&world)[0], partial);
}

#[test]
fn a_senseless_call_is_turned_down_and_starts_nothing() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    let is_invalid = |error| matches!(error, Some(membership::Error::Invalid(_)));
    for users in [&[][..], &[ann], &[ann, ann]] {
        assert!(is_invalid(world.try_change(ann, group, world.adding(users)).err()));
    }
    for valid_for in [seconds(0), tessellate_sim::ms(999), seconds(1 << 40), std::time::Duration::MAX] {
        let create = |groups: &mut membership::Membership, host: &mut _| {
            groups.create_invite(host, group, Role::Editor, valid_for)
        };
        assert!(is_invalid(world.act(ann, |core| core.with_membership(create)).err()));
    }
    assert_eq!(world.device(ann).membership().changes().count(), 1, "only the creation is listed");
}

/// Bob's name is committed while he hears nothing, and he goes away.
fn with_a_name_unseen(role: Role) -> (World, [Dev; 2], GroupId, membership::ChangeId) {
    let mut world = world_with_checkpoints(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[cat]);
    world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role });
    world.run_until("Bob joins", |world| world.is_member(bob, group));
    world.run_for(seconds(5));
    world.tamper(move |packet| if packet.to == bob.into() { Fate::Drop } else { Fate::Deliver });
    let change = world.change(bob, group, Change::SetName { name: "Bob".into() });
    world.run_until("it is committed", |world| world.roster(ann, group).iter().any(|it| it.name == "Bob"));
    world.kill(bob);
    world.stop_tampering();
    (world, [ann, bob], group, change)
}

#[test]
fn a_removed_viewer_learns_its_outcome_from_relays_that_were_all_refilled() {
    let (mut world, [ann, bob], group, change) = with_a_name_unseen(Role::Viewer);
    let removed_in = world.commit(ann, group, world.removing(bob)).epoch;
    (0..2).for_each(|_| age(&mut world, ann, group));
    for relay in RelayId::ALL {
        world.wipe(relay);
        world.start(relay);
        world.run_until("it has recovered", |world| world.has_recovered(relay));
        world.run_for(seconds(5));
    }
    world.start(bob);
    world.await_outcome(bob, change).unwrap();
    assert!(world.epoch(bob, group) + 1 < removed_in, "relays still had the epochs");
}

#[test]
fn an_add_that_was_taken_back_does_not_commit_from_a_backup() {
    let (mut world, [ann, backup], _, add) = with_an_add_taken_back(World::new(1));
    world.destroy(ann);
    world.start(backup);
    assert_eq!(world.await_outcome(backup, add), refused(Reason::Superseded));
}

#[test]
fn nor_from_one_that_starts_from_a_checkpoint() {
    let (mut world, [ann, backup], group, add) = with_an_add_taken_back(world_with_checkpoints(1));
    let [bob] = world.add_users();
    world.commit(ann, group, world.adding(&[bob]));
    world.run_until("Bob joins", |world| world.is_member(bob, group));
    world.destroy(ann);
    age(&mut world, bob, group);
    world.start(backup);
    let outcome = world.await_outcome(backup, add);
    assert!(outcome.is_err_and(|why| why.0.contains("away too long")), "the guest is in");
}

fn with_an_add_taken_back(mut world: World) -> (World, [Dev; 2], GroupId, membership::ChangeId) {
    let [ann, guest] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.set(ann, group, "key", "deleted");
    world.save(ann, group, "key");
    world.isolate(ann);
    world.run_for(seconds(30));
    let add = world.change(ann, group, world.adding(&[guest]));
    world.run_for(seconds(2));
    let backup = world.copy_device(ann);
    world.kill(backup);
    let removal = world.change(ann, group, world.removing(guest));
    world.heal();
    assert!(world.await_outcome(ann, add).is_err());
    assert_eq!(world.await_outcome(ann, removal), refused(Reason::UnknownTarget));
    (world, [ann, backup], group, add)
}

#[test]
fn a_backup_learns_an_old_outcome_that_its_original_has_seen() {
    restore_a_backup_after_changes(1);
    restore_a_backup_after_changes(15);
}

/// A known issue: the roster keeps only the latest 16 of the commits that their author has seen.
#[test]
#[should_panic(expected = "away too long to learn")]
fn so_does_one_whose_original_has_made_sixteen_changes_since() {
    restore_a_backup_after_changes(16);
}

fn restore_a_backup_after_changes(count: usize) {
    let (mut world, [ann, bob], group, change) = with_a_name_unseen(Role::Editor);
    let backup = world.copy_device(bob);
    world.kill(backup);
    world.start(bob);
    for number in 0..count {
        world.commit(bob, group, Change::SetName { name: format!("Robert {number}") });
    }
    reach_chapter(&mut world, ann, group, INTENT_WINDOW_EPOCHS / CHAPTER_EPOCHS + 1);
    age(&mut world, ann, group);
    world.start(backup);
    world.await_outcome(backup, change).unwrap();
}
