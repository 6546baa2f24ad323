//! Edits of a key that are made with no relay in reach, as the command line postpones them.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_device::{Condition, KeyEdit, Postponed};
use tessellate_sim::{Dev, World, ms};
use tessellate_wire::{GroupId, decode, encode};

use crate::team;

fn key_edit(value: Option<&str>) -> KeyEdit {
    KeyEdit { map: "map".into(), key: "key".into(), value: value.map(String::from) }
}

fn postpone(world: &mut World, device: Dev, group: GroupId, value: Option<&str>) {
    let (board, edit, ids) = (group.first_board(), key_edit(value), vec![format!("{device:?} {value:?}")]);
    world.act(device, |core| {
        let condition = core.if_unchanged(board, edit.map_key()).unwrap();
        core.postpone(board, Postponed { edit, ids, condition })
    });
}

/// Returns those that were overtaken.
fn send(world: &mut World, device: Dev, group: GroupId) -> Vec<KeyEdit> {
    let board = group.first_board();
    world.run_for(Duration::from_secs(60));
    assert!(world.device(device).board_status(board).is_synced);
    let overtaken = world.act(device, |core| core.make_postponed(board, &core.postponed(board)?)).unwrap();
    world.run_until("all is saved", |world| !world.device(device).has_waiting_work());
    world.run_for(Duration::from_secs(5));
    overtaken
}

/// The simulator's checks cannot follow a board that has both these edits and its own.
fn set(world: &mut World, device: Dev, group: GroupId, value: &str) {
    postpone(world, device, group, Some(value));
    assert_eq!(send(world, device, group), []);
}

#[test]
fn an_offline_set_and_unset_leave_a_value_that_was_saved_later() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.isolate(bob);
    [Some("early"), None].into_iter().for_each(|value| postpone(&mut world, bob, group, value));
    set(&mut world, ann, group, "later");
    world.heal();
    assert_eq!(send(&mut world, bob, group), [key_edit(None)]);
    assert_eq!(world.board(ann, group)["key"], "later");
    assert!(!world.device(bob).has_unsaved_work());
}

#[test]
fn an_offline_set_by_a_clock_that_is_a_year_ahead_does_not_outrank_later_ones() {
    set_after_a_clock_that_is_ahead(false);
}

#[test]
fn nor_does_one_by_a_clock_that_has_jumped_offline() {
    set_after_a_clock_that_is_ahead(true);
}

/// The first to reach the relays wins, and the other's value is kept.
fn set_after_a_clock_that_is_ahead(jumps_offline: bool) {
    [false, true].into_iter().for_each(|is_first| set_beside_a_clock_that_is_ahead(jumps_offline, is_first));
}

fn set_beside_a_clock_that_is_ahead(jumps_offline: bool, is_first: bool) {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    if jumps_offline {
        world.isolate(bob);
    }
    world.jump_clock(bob, 365 * 86_400, ms(0));
    world.run_for(Duration::from_secs(20));
    [ann, bob].into_iter().for_each(|device| world.isolate(device));
    for (device, value) in [(bob, "early"), (ann, "later")] {
        world.restart(device);
        world.open(device, group);
        world.run_for(Duration::from_secs(60));
        postpone(&mut world, device, group, Some(value));
    }
    world.heal();
    let (first, won, second, lost) =
        if is_first { (bob, "early", ann, "later") } else { (ann, "later", bob, "early") };
    assert_eq!(send(&mut world, first, group), []);
    assert_eq!(send(&mut world, second, group), [key_edit(Some(lost))]);
    [ann, bob].into_iter().for_each(|device| assert_eq!(world.board(device, group)["key"], won));
    assert_eq!(world.device(second).board_status(group.first_board()).refused, 1);
}

#[test]
fn an_add_waits_for_the_edit_that_replaces_a_value() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    let [newcomer] = world.add_users();
    set(&mut world, ann, group, "secret");
    postpone(&mut world, ann, group, Some("public"));
    let add = world.change(ann, group, Change::Add { users: vec![world.user(newcomer)], role: Role::Editor });
    world.run_for(Duration::from_secs(120));
    assert!(!world.is_member(newcomer, group));
    send(&mut world, ann, group);
    world.await_outcome(ann, add).unwrap();
}

#[test]
fn an_edit_that_release_0_7_has_postponed_replaces_any_value_and_so_does_its_successor() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let old: Postponed = decode(&encode(&(key_edit(Some("first")), vec!["1"], None::<()>))).unwrap();
    assert_eq!(old.condition, Condition::Always);
    world.isolate(bob);
    world.act(bob, |core| core.postpone(group.first_board(), old));
    postpone(&mut world, bob, group, Some("second"));
    set(&mut world, ann, group, "unread");
    world.heal();
    assert_eq!(send(&mut world, bob, group), []);
    assert_eq!(world.board(ann, group)["key"], "second");
}

#[test]
fn a_saved_edit_that_release_0_8_has_kept_for_a_contest_is_not_repeated() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let (own, rivals, winner) =
        (Some(((5u64, 0u32), false)), vec![(9u64, 0u32, 1u32)], ((9u64, 0u32), false));
    let contested = (key_edit(Some("made")), vec!["1"], Some((own, rivals, winner)));
    let waiting = (KeyEdit { key: "other".into(), ..key_edit(Some("waiting")) }, vec!["2"], 2u8, None::<()>);
    let rows: Vec<Postponed> = decode(&encode(&(2u8, contested, waiting))).unwrap();
    rows.into_iter().for_each(|row| world.act(bob, |core| core.postpone(group.first_board(), row)));
    assert_eq!(send(&mut world, bob, group), []);
    assert_eq!(Vec::from_iter(world.board(ann, group).into_values()), ["waiting"]);
}
