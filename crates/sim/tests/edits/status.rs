//! A board's status says what the device knows now, and every call for a sync gets its answer.

use tessellate_device::Event;
use tessellate_device::membership::Change;
use tessellate_sim::{Fate, World, ms};
use tessellate_wire::Topic;
use tessellate_wire::device::ToDevice;

use crate::synced::is_synced;
use crate::unsafe_work::noise;
use crate::{count_events, message_to, team};

#[test]
fn a_slow_reader_is_not_synced_while_it_knows_that_it_lacks_a_saved_paste() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.narrow(bob, 64, 64);
    world.run_for(ms(5_000));
    let syncs = |world: &World| count_events(world, bob, |event| matches!(event, Event::Synced { .. }));
    let (before, edit) = (syncs(&world), world.set(ann, group, "paste", &noise(1_000_000)));
    world.run_until("it is saved", |world| world.is_saved(edit));
    assert!(world.run_within(ms(5_000), |world| !is_synced(world, bob, group)), "it stays synced");
    assert!(!world.device(bob).board_status(group.first_board()).is_caught_up);

    assert!(world.run_within(ms(300_000), |world| is_synced(world, bob, group)));
    assert!(world.board(bob, group).contains_key("paste"), "it is synced again too early");
    assert_eq!(syncs(&world), before + 1);
}

#[test]
fn a_reader_that_keeps_up_with_a_typist_stays_synced() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    world.narrow(bob, 64, 64);
    for key in 0..300 {
        world.set(ann, group, &key.to_string(), "1");
        assert!(!world.run_within(ms(200), |world| !is_synced(world, bob, group)));
    }
}

#[test]
fn calls_that_come_faster_than_a_sync_ends_are_each_answered_and_never_early() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    let status = |world: &World| world.device(bob).board_status(group.first_board());
    let mut called_at = Vec::new();
    for _ in 0..200 {
        world.act(bob, |core| core.sync_board(group.first_board()));
        called_at.push(world.now());
        world.set(ann, group, "key", "1");
        world.run_for(ms(20));
        assert!(!status(&world).is_synced && status(&world).syncs_ended < status(&world).syncs_asked);
        assert!(world.now() - called_at[status(&world).syncs_ended as usize] < ms(2_000), "no sync ends");
    }
    assert!(world.run_within(ms(2_000), |world| is_synced(world, bob, group)));
}

/// Cy's edit reaches Bob after the news of Cy's removal, and so counts only once witnesses have confirmed the fences.
#[test]
fn a_reader_that_was_behind_is_not_synced_without_a_removed_writers_saved_edit() {
    let mut world = World::new(4);
    let ([ann, bob, cy], group) = team(&mut world);
    let topic = Topic::of_group(group);
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Run { topic: Topic::Board(_), .. } | ToDevice::Short(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let edit = world.set(cy, group, "last", &noise(3_000));
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(ms(1_000));
    world.commit(ann, group, Change::Remove { user: world.user(cy) });
    world.run_for(ms(1_000));
    world.stop_tampering();
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Page { topic: paged, .. }) if *paged == topic => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.set(ann, group, "after the gap", &noise(3_000));
    world.run_until("he knows that he is behind", |world| !is_synced(world, bob, group));
    world.stop_tampering();
    world.run_until("he is synced", |world| is_synced(world, bob, group));
    assert!(world.board(bob, group).contains_key("last"), "it is synced without the edit");
}
