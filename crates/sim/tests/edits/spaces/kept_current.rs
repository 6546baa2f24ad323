//! A board that is kept current is read after every edit, with or without a majority.

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, World, ms, nth_board, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::{BoardId, Topic};

use super::{create_boards, write_and_close};
use crate::{count_events, team};

fn refreshes(world: &World, device: Dev, id: BoardId, text: &str) -> usize {
    count_events(world, device, |event| match event {
        Event::Refreshed { board, update } => *board == id && String::from_utf8_lossy(update).contains(text),
        _ => false,
    })
}

#[test]
fn a_first_board_is_read_again_although_it_is_unread() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.close(bob, group);
    world.act(bob, |core| core.keep_current(group.first_board(), true).unwrap());
    for key in ["monday", "tuesday", "wednesday"] {
        world.run_for(ms(15_000));
        world.set(ann, group, key, "1");
        let has_it = |world: &mut World| refreshes(world, bob, group.first_board(), key) > 0;
        assert!(world.run_within(ms(3_000), has_it), "it has not read {key}");
    }
}

#[test]
fn two_relays_keep_every_board_current_and_a_majority_is_asked_later() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    let boards = create_boards(&mut world, ann, group, 20);
    boards.iter().for_each(|board| world.act(bob, |core| core.keep_current(*board, true).unwrap()));
    world.run_for(ms(15_000));
    (2..5).for_each(|seat| world.kill(relay(seat)));
    world.run_for(ms(10_000));
    boards.iter().for_each(|board| write_and_close(&mut world, ann, *board, "later"));
    let counts = |world: &World| Vec::from_iter(boards.iter().map(|id| refreshes(world, bob, *id, "later")));
    assert!(world.run_within(ms(30_000), |world| !counts(world).contains(&0)), "some are not read");

    world.run_for(3 * world.device_config.idle_check_every);
    let at_rest = counts(&world);
    world.run_for(ms(30_000));
    assert_eq!(counts(&world), at_rest);
    (2..5).for_each(|seat| world.start(relay(seat)));
    world.run_until("each is read again", |world| {
        counts(world).iter().zip(&at_rest).all(|(now, was)| now > was)
    });
}

#[test]
fn a_large_board_is_not_copied_for_each_edit() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    let board = create_boards(&mut world, ann, group, 1)[0];
    world.open(ann, board);
    world.set(ann, board, "large", &"x".repeat(2_000_000));
    world.act(bob, |core| core.keep_current(board, true).unwrap());
    world.run_until("it is read", |world| refreshes(world, bob, board, "large") > 0);
    let before = refreshes(&world, bob, board, "large");
    for letter in 0..100 {
        world.set(ann, board, &format!("letter {letter}"), "1");
        world.run_for(ms(200));
    }
    world.run_until("it has the last", |world| refreshes(world, bob, board, "letter 99") > 0);
    let copies = refreshes(&world, bob, board, "large") - before;
    assert!(copies <= 3, "it made {copies} copies in 20 s");
    world.run_until("it is closed", |world| world.device(bob).unshown_documents().all(|(id, _)| id != board));
}

#[test]
fn an_open_board_is_copied_at_once_too() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    let board = create_boards(&mut world, ann, group, 1)[0];
    world.open(bob, board);
    for asked in 1..=2 {
        world.act(bob, |core| core.keep_current(board, true).unwrap());
        world.run_for(ms(3_000));
        assert_eq!(refreshes(&world, bob, board, "first"), asked);
    }
}

#[test]
fn many_small_boards_are_not_read_four_to_a_round_trip() {
    let mut world = World::new(5);
    let ([ann, bob], group) = team(&mut world);
    let boards = create_boards(&mut world, ann, group, 300);
    world.synced_list(bob, group);
    world.act(bob, |core| boards.iter().for_each(|board| core.keep_current(*board, true).unwrap()));
    let (mut most, began) = (0, world.now());
    while count_events(&world, bob, |event| matches!(event, Event::Refreshed { .. })) < boards.len() {
        most = most.max(world.device(bob).unshown_documents().count());
        assert!(world.now() - began < ms(60_000), "some are never read");
        world.run_for(ms(20));
    }
    println!("{most} at once, in {:?}", world.now() - began);
    assert!((32..=65).contains(&most), "{most} were read at once");
}

/// The device once looped for good within a turn.
#[test]
fn an_add_meets_an_unproven_board_whose_reading_waits_for_a_majority() {
    let mut world = World::new(3);
    let [ann, cat] = world.add_users();
    let group = world.group_of(ann, &[]);
    let board = nth_board(group, 1);
    // The add's list is complete while the board is still being read.
    world.tamper(move |packet| match &packet.message {
        Message::ToDevice(ToDevice::Witness(it)) if it.statement.topic == Topic::Board(board) => {
            if it.relay.index() < 2 { Fate::Deliver } else { Fate::Drop }
        }
        _ => Fate::Deliver,
    });
    world.act(ann, |core| core.keep_current(board, true)).unwrap();
    let add = world.change(ann, group, Change::Add { users: vec![world.user(cat)], role: Role::Editor });
    world.run_for(ms(1_000));
    (2..5).for_each(|seat| world.kill(relay(seat)));
    world.run_for(ms(10_000));
    world.stop_tampering();
    world.end_faults();
    world.await_outcome(ann, add).unwrap();
    world.settle();
}
