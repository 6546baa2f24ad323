//! How long an add waits for the renewal of its board.

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{World, ms, relay};
use tessellate_wire::RelayId;

use super::notices_from;
use super::renewing::{add, has_read_secret, type_and_delete, world};
use crate::{meter, team};

#[test]
fn a_snapshot_is_proposed_as_soon_as_three_relays_have_it() {
    let mut world = world(1);
    let (([ann, _], group), [guest]) = (team(&mut world), world.add_users());
    type_and_delete(&mut world, ann, group);
    world.run_for(ms(3_000));
    let (notices, began) = (meter(&mut world, notices_from(ann)), world.now());
    world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
    world.run_until("it is proposed", |_| notices.get() > 0);
    assert!(world.now() - began < ms(600), "{:?}", world.now() - began);
}

#[test]
fn an_add_waits_for_no_witness_that_has_just_failed() {
    let faults: [fn(&mut World, RelayId); 2] = [World::kill, World::pause];
    for (seed, (seat, fault)) in (0..).zip((2..5).flat_map(|seat| faults.map(|fault| (seat, fault)))) {
        let mut world = world(seed);
        let (([ann, _, _], group), guest) = (team(&mut world), world.add_users());
        type_and_delete(&mut world, ann, group);
        world.run_for(ms(3_000));
        fault(&mut world, relay(seat));
        let (guest, took) = add(&mut world, ann, group, guest, Role::Viewer);
        assert!(took < ms(2_200), "{took:?} without relay {seat}");
        assert!(!has_read_secret(&mut world, guest, group));
    }
}

#[test]
fn one_snapshot_does_for_a_closed_board_that_others_are_editing() {
    let mut world = world(1);
    let (([ann, bob, cat], group), [guest]) = (team(&mut world), world.add_users());
    world.prefer_relay(bob, relay(0));
    type_and_delete(&mut world, ann, group);
    world.run_for(ms(3_000));
    world.close(ann, group);
    world.run_for(ms(3_000));
    // The renewal begins while the board's sync still waits for this witness.
    world.pause(relay(4));
    let (notices, began) = (meter(&mut world, notices_from(ann)), world.now());
    let change = world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
    while world.outcome(ann, change).is_none() {
        [bob, cat].into_iter().for_each(|writer| _ = world.set(writer, group, "shape", "moved"));
        world.run_for(ms(50));
    }
    assert_eq!(notices.get(), 1);
    assert!(world.now() - began < ms(2_600), "{:?}", world.now() - began);
    world.open(guest, group);
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn an_add_does_not_wait_for_a_confirmer_that_loses_its_right_to_write() {
    for is_removed in [true, false] {
        let mut world = world(1);
        let (([ann, bob], group), [guest]) = (team(&mut world), world.add_users());
        type_and_delete(&mut world, ann, group);
        world.open(guest, group);
        let (notices, user) = (meter(&mut world, notices_from(ann)), world.user(bob));
        let change =
            world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
        world.run_until("it is proposed", |_| notices.get() > 0);
        world.pause(bob);
        let demotion = Change::SetRole { user, role: Role::Viewer };
        world.commit(ann, group, if is_removed { Change::Remove { user } } else { demotion });
        assert!(world.run_within(ms(1_500), |world| world.outcome(ann, change).is_some()));
        assert!(!has_read_secret(&mut world, guest, group));
    }
}
