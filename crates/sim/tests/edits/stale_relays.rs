//! Two relays that have missed epochs are the only ones up. Only devices can bring them those.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Setup, World, ms, relay};
use tessellate_wire::GroupId;
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::epoch::{EpochReply, EpochRequest};

use crate::space::save;
use crate::{message_to, meter, pin, request_from, team};

/// Relays 3 and 4 have this many nodes, and those that own the group are down.
fn with_two_owners_down(nodes: usize) -> (World, [Dev; 2], GroupId) {
    let mut world = World::with(Setup { owners: [1, 1, 1, nodes, nodes], ..Setup::new(1) });
    let ([ann, bob], group) = team(&mut world);
    world.kill(bob);
    (3..5).for_each(|seat| world.kill(world.federation().owner(relay(seat), group.shard())));
    (world, [ann, bob], group)
}

fn rotate(world: &mut World, device: Dev, group: GroupId, times: usize) {
    (0..times).for_each(|_| _ = world.commit(device, group, Change::Rotate));
}

fn leave_only_the_stale(world: &mut World) {
    (0..3).for_each(|seat| world.kill(relay(seat)));
    (3..5).for_each(|seat| world.start(relay(seat)));
}

fn save_and_read_without_the_author(world: &mut World, [author, reader]: [Dev; 2], group: GroupId) {
    assert!(save(world, author, group, "1"), "it is not saved");
    world.kill(author);
    world.start(reader);
    world.open(reader, group);
    let is_read = |world: &mut World| world.board(reader, group).contains_key("key");
    assert!(world.run_within(Duration::from_secs(60), is_read), "it cannot be read");
}

fn read_at_two_stale_owners(nodes: usize, missed: usize) {
    let (mut world, [ann, bob], group) = with_two_owners_down(nodes);
    rotate(&mut world, ann, group, missed);
    leave_only_the_stale(&mut world);
    save_and_read_without_the_author(&mut world, [ann, bob], group);
}

#[test]
fn an_edit_that_two_stale_relays_have_saved_can_be_read_there_without_its_author() {
    read_at_two_stale_owners(1, 30);
}

#[test]
fn an_edit_can_be_read_at_two_relays_whose_owners_alone_were_down() {
    read_at_two_stale_owners(2, 30);
}

#[test]
fn an_edit_can_be_read_at_two_relays_that_missed_more_epochs_than_one_request_carries() {
    read_at_two_stale_owners(1, 600);
}

#[test]
fn a_member_saves_edits_at_two_relays_that_missed_its_add() {
    for (nodes, missed) in [(1, 0), (2, 0), (1, 40)] {
        let (mut world, [ann, bob], group) = with_two_owners_down(nodes);
        let [cat] = world.add_users();
        rotate(&mut world, ann, group, missed);
        world.commit(ann, group, Change::Add { users: vec![world.user(cat)], role: Role::Editor });
        world.run_until("it has joined", |world| world.is_member(cat, group));
        world.open(cat, group);
        world.run_for(ms(5_000));
        world.kill(ann);
        leave_only_the_stale(&mut world);
        save_and_read_without_the_author(&mut world, [cat, bob], group);
    }
}

#[test]
fn a_newcomer_fetches_no_earlier_epoch_that_four_relays_hold() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    let [cat] = world.add_users();
    rotate(&mut world, ann, group, 20);
    world.run_for(ms(1_000));
    (3..5).for_each(|seat| world.kill(relay(seat)));
    let fetched = meter(&mut world, move |packet| match message_to(packet, cat) {
        Some(ToDevice::Epoch { reply: EpochReply::Epochs { epochs, .. }, .. }) => epochs.len(),
        _ => 0,
    });
    world.commit(ann, group, Change::Add { users: vec![world.user(cat)], role: Role::Editor });
    world.run_until("it has joined", |world| world.is_member(cat, group));
    world.run_for(ms(5_000));
    assert!((1..=2).contains(&fetched.get()), "{} epochs are fetched", fetched.get());
}

/// What the device carries to a relay that says that it is in this epoch.
fn carried_after(world: &mut World, device: Dev, claimed: u64) -> usize {
    let count = std::rc::Rc::new(std::cell::Cell::new(0));
    let seen = count.clone();
    world.tamper(move |packet| {
        if let Some(Request::Epoch { request: EpochRequest::Carry(epochs), .. }) =
            request_from(packet, device)
        {
            seen.set(seen.get() + epochs.len());
            return Fate::Drop;
        }
        if let tessellate_sim::Message::ToDevice(ToDevice::Heads { epoch: Some(epoch), .. }) =
            &mut packet.message
        {
            *epoch = claimed;
        }
        Fate::Deliver
    });
    world.restart(device);
    world.run_for(ms(1_000));
    count.get()
}

#[test]
fn a_device_drops_the_epochs_that_four_relays_hold() {
    let (mut world, [ann, _], group) = with_two_owners_down(1);
    rotate(&mut world, ann, group, 100);
    // Those of the last 90 days stay, whoever holds them.
    (0..4).for_each(|seat| world.jump_clock(relay(seat), 91 * 86_400, ms(0)));
    world.jump_clock(ann, 91 * 86_400, ms(0));
    world.run_for(ms(10_000));
    rotate(&mut world, ann, group, 1);
    assert!(carried_after(&mut world, ann, 10) > 80, "they are dropped too soon");
    world.stop_tampering();
    world.start(relay(3));
    world.run_for(ms(10_000));
    rotate(&mut world, ann, group, 50);
    world.run_for(ms(1_000));
    assert_eq!(carried_after(&mut world, ann, 80), 0);
}

#[test]
fn a_relay_that_takes_no_carried_epochs_holds_up_edits_only_briefly() {
    let (mut world, [ann, _], group) = with_two_owners_down(1);
    rotate(&mut world, ann, group, 300);
    pin(&mut world, ann, relay(0));
    assert!(carried_after(&mut world, ann, 2) > 0);
    world.open(ann, group);
    let edit = world.set(ann, group, "key", "1");
    assert!(world.run_within(ms(3_000), |world| world.is_saved(edit)));
}

#[test]
fn a_device_that_has_just_had_a_majority_carries_epochs_to_two_stale_relays_ahead_of_its_edit() {
    let (mut world, [ann, bob], group) = with_two_owners_down(1);
    rotate(&mut world, ann, group, 5);
    for stale in 3..5 {
        (0..3).for_each(|seat| world.cut(relay(seat), relay(stale)));
        world.start(relay(stale));
    }
    world.run_for(ms(10_000));
    (0..3).for_each(|seat| world.kill(relay(seat)));
    world.tamper(|packet| match packet.message {
        tessellate_sim::Message::ToDevice(ToDevice::Heads { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let edit = world.set(ann, group, "key", "1");
    world.run_within(ms(5_000), |world| world.is_saved(edit));
    world.stop_tampering();
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.kill(ann);
    world.start(bob);
    world.open(bob, group);
    let is_read = |world: &mut World| world.board(bob, group).contains_key("key");
    assert!(world.run_within(Duration::from_secs(60), is_read), "it cannot be read");
}
