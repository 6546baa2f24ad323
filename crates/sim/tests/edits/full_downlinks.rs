//! A typist seals nothing without other relays' word, so that word must not wait behind what else it is sent.

use std::time::Duration;

use tessellate_sim::{Dev, Message, World, ms, relay};
use tessellate_wire::GroupId;
use tessellate_wire::device::ToDevice;

use crate::{await_key, meter, move_to, team};

/// The longest that one of Ann's keys takes to reach Bob. `meanwhile` is called every 50 ms.
fn slowest_key(
    world: &mut World,
    [ann, bob]: [Dev; 2],
    group: GroupId,
    mut meanwhile: impl FnMut(&mut World),
) -> Duration {
    let (mut unseen, mut slowest) = (Vec::new(), Duration::ZERO);
    for step in 0..400_u32 {
        if step % 4 == 0 {
            world.set(ann, group, &step.to_string(), "1");
            unseen.push((step.to_string(), world.now()));
        }
        meanwhile(world);
        world.run_for(ms(50));
        slowest = unseen.first().map_or(slowest, |(_, typed_at)| slowest.max(world.now() - *typed_at));
        let board = world.board(bob, group);
        unseen.retain(|(key, _)| !board.contains_key(key));
    }
    println!("the slowest key took {slowest:?}");
    slowest
}

/// Bob sends more than Ann's line carries, and has done so for `head_start` steps when she begins.
fn assert_keys_are_seen_beside_edits(kbit_s: u64, edit_bytes: usize, head_start: u32, within: Duration) {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.narrow(ann, kbit_s, kbit_s);
    let flood = |world: &mut World| _ = world.set(bob, group, "flood", &"x".repeat(edit_bytes));
    for _ in 0..head_start {
        flood(&mut world);
        world.run_for(ms(50));
    }
    let slowest = slowest_key(&mut world, [ann, bob], group, flood);
    assert!(slowest < within, "a key stayed unseen for {slowest:?}");
    world.set(bob, group, "last", "1");
    let has_all = |world: &mut World| world.board(ann, group).contains_key("last");
    assert!(world.run_within(Duration::from_secs(120), has_all), "the typist never caught up");
    world.settle();
}

#[test]
fn a_typist_whose_downlink_is_full_is_seen_promptly() {
    assert_keys_are_seen_beside_edits(256, 2_000, 0, ms(1000));
}

/// What is sent before the relay can know that the line is full takes seconds there.
#[test]
fn so_is_one_on_the_narrowest_line() {
    assert_keys_are_seen_beside_edits(64, 400, 0, ms(3000));
}

/// Bulk once put a whole flight behind the frames that had filled the line, and the best of 48 worlds took 1.3 s.
#[test]
fn the_narrowest_line_holds_no_key_for_a_second_in_any_world() {
    for seed in 100..108 {
        let mut world = World::new(seed);
        let ([ann, bob], group) = team(&mut world);
        world.narrow(ann, 64, 64);
        let flood = |world: &mut World| _ = world.set(bob, group, "flood", &"x".repeat(400));
        let slowest = slowest_key(&mut world, [ann, bob], group, flood);
        assert!(slowest < ms(1000), "a key stayed unseen for {slowest:?} in world {seed}");
    }
}

#[test]
fn so_is_one_whose_line_was_full_long_before_its_first_key() {
    assert_keys_are_seen_beside_edits(256, 4_000, 200, ms(1000));
}

#[test]
fn so_is_one_whose_line_is_full_of_cursors() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.narrow(ann, 128, 128);
    let mut moves = 0_u8;
    let slowest = slowest_key(&mut world, [ann, bob], group, |world| {
        moves = moves.wrapping_add(1);
        world.act(bob, |core| core.set_presence(group.first_board(), vec![moves; 2_000])).unwrap();
    });
    assert!(slowest < ms(1000), "a key stayed unseen for {slowest:?}");
    world.set(bob, group, "last", "1");
    await_key(&mut world, ann, group, "last");
}

#[test]
fn so_is_one_whose_relays_all_have_slow_disks() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    (0..5).for_each(|seat| world.slow_disk(relay(seat), ms(3000)));
    let slowest = slowest_key(&mut world, [ann, bob], group, |_| {});
    assert!(slowest < ms(1500), "a key stayed unseen for {slowest:?}");
}

#[test]
fn a_far_line_with_room_is_not_taken_for_a_full_one() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    move_to(&mut world, ann, relay(4));
    let shown = meter(&mut world, move |packet| {
        (matches!(packet.message, Message::ToDevice(ToDevice::Presence { .. })) && packet.to == ann.into())
            .into()
    });
    for step in 0..300_u32 {
        world.set(bob, group, "dragging", "1");
        world.act(bob, |core| core.set_presence(group.first_board(), vec![step as u8; 2_500])).unwrap();
        world.run_for(ms(20));
    }
    // Bob sends 75.
    assert!(shown.get() >= 68, "only {} cursors were shown", shown.get());
}
