//! In seeds with several boards, users also rename them and keep them current, and all must come to the same list.

use std::collections::BTreeSet;

use rand::RngExt;
use tessellate_device::EditState;
use tessellate_wire::{BoardId, GroupId, Rng};

use super::pick;
use crate::checks::PLAINTEXT;
use crate::{Dev, World, ms};

pub fn step(world: &mut World, rng: &mut Rng, board: BoardId) {
    let device = pick(rng, &world.devices());
    if world.is_awake(device) && world.is_member(device, board.group) {
        let title = format!("{PLAINTEXT} {}", rng.random::<u16>());
        match rng.random_range(0..8) {
            0 => world.act(device, |core| core.keep_current(board, true)).unwrap(),
            // A viewer is refused, and so is a first board.
            1 | 2 => _ = world.act(device, |core| core.rename_board(board, &title)),
            _ => {}
        }
    }
}

/// At rest, when the reader has read every board that the app has edited. Adding an attachment is an edit too.
pub fn check(world: &mut World, writer: Dev, reader: Dev, edited: BoardId, with_attachments: &[BoardId]) {
    let group = edited.group;
    let saved = world.checks.edits.made.iter().filter(|made| made.state == Some(EditState::Saved));
    let boards: BTreeSet<BoardId> =
        saved.map(|made| made.board).filter(|board| board.group == group).chain([edited]).collect();
    for &board in with_attachments.iter().filter(|board| board.group == group && !boards.contains(board)) {
        world.open(reader, board);
        world.run_until("it is read", |world| world.device(reader).board_status(board).is_synced);
        world.close(reader, board);
    }
    boards.iter().for_each(|board| world.close(reader, *board));
    world.open(writer, edited);
    let edit = world.set(writer, edited, "unread", PLAINTEXT);
    world.run_until("the last edit is saved", |world| world.is_saved(edit));

    let began = world.now();
    while !unread(world, reader, group).contains(&edited) {
        assert!(world.now() - began < ms(60_000), "{reader:?} does not mark {edited:?} as unread");
        world.run_for(ms(500));
    }
    let [own, other] = [reader, writer].map(|device| {
        Vec::from_iter(world.synced_list(device, group).into_iter().map(|info| (info.id, info.title)))
    });
    assert_eq!(own, other, "{reader:?} and {writer:?} have different lists");
    assert!(
        boards.is_subset(&own.iter().map(|(id, _)| *id).collect()),
        "a board with a saved edit is not listed"
    );
    if world.checks.liars.is_empty() {
        assert_eq!(unread(world, reader, group), [edited], "{reader:?} marks a board that it has read");
    }
}

fn unread(world: &mut World, device: Dev, group: GroupId) -> Vec<BoardId> {
    let boards = world.act(device, |core| core.boards(group));
    boards.into_iter().filter(|info| info.is_unread).map(|info| info.id).collect()
}
