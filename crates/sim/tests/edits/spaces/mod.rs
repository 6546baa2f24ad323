//! What devices do in a group with many boards.

mod detaching;
mod following;
mod kept_current;
mod left_behind;
mod lists;
mod members;
mod news;
mod trash;

use std::collections::BTreeSet;

use tessellate_device::BoardInfo;
use tessellate_sim::{Dev, World, ms};
use tessellate_wire::{BoardId, GroupId};

fn create(world: &mut World, author: Dev, group: GroupId, title: &str) -> BoardId {
    world.act(author, |core| core.create_board(group, title)).expect("it may make a board").0
}

fn write_and_close(world: &mut World, author: Dev, board: BoardId, key: &str) {
    world.open(author, board);
    world.set(author, board, key, "1");
    world.close(author, board);
}

/// Each has an edit that every relay holds, and is closed.
fn create_boards(world: &mut World, author: Dev, group: GroupId, count: usize) -> Vec<BoardId> {
    let boards =
        Vec::from_iter((0..count).map(|number| create(world, author, group, &format!("board {number}"))));
    boards.iter().for_each(|board| write_and_close(world, author, *board, "first"));
    await_settled(world, author, group);
    boards
}

fn await_settled(world: &mut World, author: Dev, group: GroupId) {
    for board in world.device(author).boards_with_work(group) {
        world.run_until("its edits are settled", |world| {
            world.device(author).board_status(board).unsettled == 0
        });
    }
    world.run_for(ms(1_000));
}

/// The keys that the board has once it is synced. It is closed again.
fn visit(world: &mut World, reader: Dev, board: BoardId) -> Vec<String> {
    world.open(reader, board);
    world.run_until("it is synced", |world| world.device(reader).board_status(board).is_synced);
    let keys = world.board(reader, board).into_keys().collect();
    world.close(reader, board);
    keys
}

fn list(world: &mut World, device: Dev, group: GroupId) -> Vec<BoardInfo> {
    world.act(device, |core| core.boards(group))
}

fn unread(world: &mut World, device: Dev, group: GroupId) -> BTreeSet<BoardId> {
    list(world, device, group).into_iter().filter(|info| info.is_unread).map(|info| info.id).collect()
}
