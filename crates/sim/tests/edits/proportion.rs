//! A device's work grows with what it is asked to do, and not with what else waits or how long it has run.

use tessellate_device::{Event, YrsDocument};
use tessellate_sim::{World, ms};
use yrs::{Array, Transact, WriteTxn};

use crate::{count_events, team};

/// The rows that are read until so many files are saved.
fn reads_for_uploads(files: usize) -> usize {
    let mut world = World::new(71_000_001);
    let ([ann, _], group) = team(&mut world);
    world.isolate(ann);
    let before = world.device(ann).store().reads();
    for file in 0..files {
        world.act(ann, |core| core.add_attachment(group.first_board(), &[file as u8; 5000])).unwrap();
    }
    world.heal();
    while count_events(&world, ann, |event| matches!(event, Event::AttachmentSaved { .. })) < files {
        world.device(ann).board_status(group.first_board());
        world.run_for(ms(50));
    }
    world.device(ann).store().reads() - before
}

#[test]
fn ten_times_the_uploads_take_ten_times_the_work() {
    let (few, many) = (reads_for_uploads(100), reads_for_uploads(1000));
    assert!(many < 12 * few, "{few} reads for 100 files, and {many} for 1,000");
}

#[test]
fn the_store_of_a_writer_that_never_rests_levels_off() {
    let mut world = World::new(71_000_002);
    let ([ann, bob], group) = team(&mut world);
    let (board, mut most) = (group.first_board(), 0);
    for edit in 0..400 {
        world.set(ann, board, "picture", &format!("{edit}{}", "x".repeat(10_000)));
        world.run_for(ms(10));
        assert!(world.device(ann).board_status(board).unsaved > 0, "it has had a rest");
        most = most.max(world.device(ann).board_state(board).unwrap().bytes());
    }
    assert!(most < 1_500_000, "it held {most} of the 4,000,000 bytes that it wrote");
    world.restart(ann);
    world.open(ann, board);
    world.settle();
    assert!(world.board(bob, board)["picture"].starts_with("399"));
}

/// An open bug. Merging takes about a microsecond for each item, and a keystroke on another board waits for the turn.
#[test]
#[should_panic(expected = "items in one turn")]
fn a_large_board_is_merged_over_several_turns() {
    let mut world = World::new(71_000_003);
    let ([ann, bob], group) = team(&mut world);
    let board = group.first_board();
    let items = 100_000;
    let (_, update) = YrsDocument::new(7).edit(|edit| {
        let list = edit.get_or_insert_array("list");
        (0..items).for_each(|item| _ = list.push_front(edit, item));
    });
    world.act(ann, |core| core.apply_edit(board, update.unwrap())).unwrap();
    let mut merged = 0;
    world.run_until("it has some", |world| {
        let document = world.device(bob).document(board).unwrap().doc();
        merged = document.get_or_insert_array("list").len(&document.transact());
        merged > 0
    });
    assert!(merged <= 20_000, "it merged {merged} items in one turn");
}
