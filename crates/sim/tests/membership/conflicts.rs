//! Changes that race each other. Each ends once, and all members agree on how.

use std::cell::RefCell;
use std::rc::Rc;

use tessellate_device::membership::{Change, Role, Status};
use tessellate_group::Reason;
use tessellate_sim::{Message, World, relay};
use tessellate_wire::Topic;
use tessellate_wire::device::{Request, ToRelay};

use crate::support::{Membership, refused, seconds};

#[test]
fn the_same_add_by_two_admins_commits_once() {
    for seed in 0..4 {
        let mut world = World::new(seed);
        let [ann, bob, new] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        world.promote(ann, group, bob);
        let changes = [ann, bob].map(|admin| (admin, world.change(admin, group, world.adding(&[new]))));
        let mut outcomes = changes.map(|(admin, change)| world.await_outcome(admin, change));
        outcomes.sort_by_key(Result::is_err);
        assert!(outcomes[0].is_ok());
        assert_eq!(outcomes[1], refused(Reason::AlreadyMember));
        world.assert_members(group, &[ann, bob, new]);
        world.settle();
    }
}

#[test]
fn of_two_admins_who_remove_each_other_one_stays() {
    for (seed, has_bystander) in [(0, false), (1, false), (2, true), (3, true)] {
        let mut world = World::new(seed);
        let [ann, bob, cat] = world.add_users();
        let bystanders = if has_bystander { vec![cat] } else { vec![] };
        let group = world.group_of(ann, &[&[bob], &bystanders[..]].concat());
        world.promote(ann, group, bob);
        let changes = [(ann, bob), (bob, ann)]
            .map(|(admin, other)| (admin, world.change(admin, group, world.removing(other))));
        let mut outcomes = changes.map(|(admin, change)| (admin, world.await_outcome(admin, change)));
        outcomes.sort_by_key(|(_, outcome)| outcome.is_err());
        let [(winner, won), (loser, lost)] = outcomes;
        assert!(won.is_ok());
        assert_eq!(lost, refused(Reason::NotMember));
        assert_eq!(world.group(loser, group).unwrap().status, Status::Removed);
        world.assert_members(group, &[&[winner], &bystanders[..]].concat());
        world.settle();
    }
}

#[test]
fn a_key_update_does_not_save_a_device_that_is_being_removed() {
    for seed in 0..4 {
        let mut world = World::new(seed);
        let [ann, bob, cat] = world.add_users();
        let group = world.group_of(ann, &[bob, cat]);
        world.run_for(seconds(3));
        let (removal, update) =
            (world.change(ann, group, world.removing(bob)), world.change(bob, group, Change::Rotate));
        let removed_in = world.await_outcome(ann, removal).unwrap().epoch;
        match world.await_outcome(bob, update) {
            Ok(updated) => assert!(updated.epoch <= removed_in),
            outcome => assert_eq!(outcome, refused(Reason::NotMember)),
        }
        world.assert_members(group, &[ann, cat]);
        world.save(ann, group, "after");
        world.settle();
        assert!(!world.board(bob, group).contains_key("after"));
    }
}

#[test]
fn an_add_a_removal_and_a_key_update_start_at_one_instant_through_different_relays() {
    for seed in 0..4 {
        let mut world = World::new(seed);
        let [ann, bob, cat, old, new] = world.add_users();
        let group = world.group_of(ann, &[bob, cat, old]);
        world.promote(ann, group, bob);
        [ann, bob, cat]
            .into_iter()
            .enumerate()
            .for_each(|(seat, device)| world.prefer_relay(device, relay(seat)));
        world.run_for(seconds(2));
        world.save(old, group, "before");
        let changes = [(ann, world.adding(&[new])), (bob, world.removing(old)), (cat, Change::Rotate)];
        let changes = changes.map(|(device, change)| (device, world.change(device, group, change)));
        world.set(cat, group, "during", "yes");
        for (device, change) in changes {
            world.await_outcome(device, change).unwrap();
        }
        world.save(bob, group, "after");
        ["before", "during", "after"].into_iter().for_each(|key| world.await_key(new, group, key));
        world.assert_members(group, &[ann, bob, cat, new]);
        world.settle();
    }
}

#[test]
fn one_devices_changes_to_a_user_take_effect_in_order() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    let demotion = Change::SetRole { user: world.user(bob), role: Role::Viewer };
    let changes = [world.adding(&[bob]), world.removing(bob), world.adding(&[bob]), demotion];
    for change in changes.map(|change| world.change(ann, group, change)) {
        world.await_outcome(ann, change).unwrap();
    }
    world.assert_members(group, &[ann, bob]);
    assert_eq!(world.group(bob, group).unwrap().role, Some(Role::Viewer));
    world.settle();
}

#[test]
fn neither_the_minoritys_add_nor_a_replay_undoes_the_majoritys_removal() {
    let mut world = World::new(1);
    let [ann, cat, _, bob, guest] = world.add_users();
    let group = world.group_of(ann, &[bob, cat]);
    world.promote(ann, group, bob);
    let recorded = Rc::new(RefCell::new(Vec::new()));
    let recorder = recorded.clone();
    world.watch(move |packet| {
        let is_intent = matches!(
            packet.message,
            Message::ToRelay(ToRelay::Request(Request::Submit { topic: Topic::Intents(_), .. }))
        );
        recorder.borrow_mut().extend((is_intent && packet.from == ann.into()).then(|| packet.clone()));
    });

    world.partition(&[relay(3).into(), relay(4).into(), bob.into()]);
    let stale_add = world.change(bob, group, world.adding(&[guest]));
    for _ in 0..2 {
        world.commit(ann, group, world.adding(&[guest]));
        world.commit(ann, group, world.removing(guest));
    }
    assert_eq!(world.outcome(bob, stale_add), None);
    world.heal();
    assert_eq!(world.await_outcome(bob, stale_add), refused(Reason::Superseded));
    world.assert_members(group, &[ann, bob, cat]);

    let epoch = world.epoch(ann, group);
    assert!(recorded.borrow().len() >= 4);
    recorded.take().into_iter().for_each(|packet| world.inject(packet));
    world.run_for(seconds(10));
    world.assert_members(group, &[ann, bob, cat]);
    assert_eq!(world.epoch(ann, group), epoch);
    world.settle();
}

#[test]
fn roles_limit_what_a_member_may_ask() {
    let mut world = World::new(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    for change in [world.adding(&[cat]), world.removing(ann), Change::Delete] {
        let change = world.change(bob, group, change);
        assert_eq!(world.await_outcome(bob, change), refused(Reason::NotAllowed));
    }
    let leaving = world.change(ann, group, Change::Leave);
    assert_eq!(world.await_outcome(ann, leaving), refused(Reason::LastAdmin));

    world.commit(bob, group, Change::SetTitle { title: "Plans".into() });
    world.commit(bob, group, Change::Leave);
    world.run_for(seconds(1));
    world.assert_members(group, &[ann]);
    world.run_until("the title arrives", |world| world.group(ann, group).unwrap().title == "Plans");
    world.commit(ann, group, Change::Delete);
    assert_eq!(world.group(ann, group).unwrap().status, Status::Deleted);
    assert!(world.try_change(ann, group, Change::Rotate).is_err());
}
