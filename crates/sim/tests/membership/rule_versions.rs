//! A group takes up newer rules only when its devices can follow them, or an admin accepts leaving one behind.

use tessellate_device::membership::{Change, Committed, Refused};
use tessellate_group::RULES_VERSION;
use tessellate_sim::{Dev, Setup, World};
use tessellate_wire::{GroupId, RelayId};

use crate::support::{DAY_S, Membership, seconds};

const NEXT: u16 = RULES_VERSION + 1;

/// The relays, Ann and Bob have the next release. Cat has this one.
fn with_one_behind() -> (World, [Dev; 3], GroupId) {
    let mut setup = Setup::new(1);
    setup.limits.newest_rules = NEXT;
    let mut world = World::with(setup);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob, cat]);
    [ann, bob].into_iter().for_each(|device| world.install_release(device, NEXT));
    for _ in 0..3 {
        world.commit(ann, group, Change::Rotate);
        world.run_for(seconds(2));
    }
    let behind =
        world.act(ann, |core| core.with_membership(|groups, host| groups.devices_behind(host, group)));
    assert_eq!(behind, [world.device_id(cat)]);
    (world, [ann, bob, cat], group)
}

fn accept_newest_rules(world: &mut World, device: Dev, group: GroupId) -> Result<Committed, Refused> {
    let change = world
        .act(device, |core| core.with_membership(|groups, host| groups.accept_newest_rules(host, group)));
    world.await_outcome(device, change.unwrap())
}

fn needs_upgrade(world: &World, device: Dev, group: GroupId) -> bool {
    world.group(device, group).is_some_and(|info| info.needs_upgrade)
}

#[test]
fn newer_rules_wait_for_the_last_device() {
    let (mut world, [ann, bob, cat], group) = with_one_behind();
    world.assert_members(group, &[ann, bob, cat]);
    world.commit(cat, group, Change::Rotate);
    world.save(cat, group, "old");

    world.install_release(cat, NEXT);
    for _ in 0..2 {
        world.commit(ann, group, Change::Rotate);
        world.run_for(seconds(2));
    }
    world.assert_members(group, &[ann, bob, cat]);
    let [dan] = world.add_users();
    world.commit(ann, group, world.adding(&[dan]));
    world.run_until("a newcomer is told", |world| needs_upgrade(world, dan, group));
    world.install_release(dan, NEXT);
    world.await_key(dan, group, "old");
}

#[test]
fn a_device_that_an_admin_leaves_behind_is_told_and_sends_its_work_once_it_is_upgraded() {
    let (mut world, [ann, bob, cat], group) = with_one_behind();
    let by_editor = accept_newest_rules(&mut world, bob, group);
    assert!(by_editor.is_err());
    accept_newest_rules(&mut world, ann, group).unwrap();
    world.commit(ann, group, Change::Rotate);
    world.run_until("it is told", |world| needs_upgrade(world, cat, group));
    let edit = world.set(cat, group, "late", "1");
    world.commit(bob, group, Change::Rotate);
    world.run_for(seconds(60));
    assert!(!world.is_saved(edit) && world.device(cat).has_unsaved_work());

    world.install_release(cat, NEXT);
    world.await_key(ann, group, "late");
    world.assert_members(group, &[ann, bob, cat]);
}

#[test]
fn relays_vote_for_no_rules_that_they_have_not_switched_on() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.install_release(ann, NEXT);
    accept_newest_rules(&mut world, ann, group).unwrap();
    let epoch = world.epoch(ann, group);
    world.change(ann, group, Change::Rotate);
    world.run_for(seconds(20));
    assert_eq!(world.epoch(ann, group), epoch);
}

/// Release 0.6 revokes no device while one of its groups has rules that it cannot follow.
#[test]
fn newer_rules_wait_for_a_device_that_is_away_for_weeks() {
    wait_for_weeks(false);
}

#[test]
fn and_for_one_that_is_in_use_for_weeks() {
    wait_for_weeks(true);
}

fn wait_for_weeks(is_in_use: bool) {
    let (mut world, [ann, bob, cat], group) = with_one_behind();
    if !is_in_use {
        world.kill(cat);
    }
    for _ in 0..6 {
        RelayId::ALL.into_iter().for_each(|relay| world.jump_clock(relay, 7 * DAY_S, seconds(0)));
        world.run_for(seconds(20));
        for device in [bob, ann] {
            world.install_release(device, NEXT);
            world.commit(device, group, Change::Rotate);
        }
        if is_in_use {
            world.install_release(cat, RULES_VERSION);
            world.commit(cat, group, Change::Rotate);
        }
    }
    if !is_in_use {
        world.start(cat);
    }
    [ann, bob, cat].into_iter().for_each(|device| world.open(device, group));
    world.commit(ann, group, Change::Rotate);
    world.run_for(seconds(10));
    assert!(!needs_upgrade(&world, cat, group));
    world.assert_members(group, &[ann, bob, cat]);
}
