//! Large edits that release 0.5 queued in blobs with short ids, for a group whose members read no such blob.

use tessellate_device::{EditId, EditState};
use tessellate_sim::{Dev, World};
use tessellate_wire::BoardId;
use yrs::{Map, WriteTxn};

use super::{noise, seconds};
use crate::{await_key, team};

fn paste(world: &mut World, author: Dev, board: BoardId) -> EditId {
    world.act(author, |core| {
        let document = core.document(board).unwrap();
        let (_, update) =
            document.edit(|edit| edit.get_or_insert_map("map").insert(edit, "paste", noise(60_000)));
        core.submit_edit_in_blob(board, update.unwrap(), true).0
    })
}

#[test]
fn an_old_paste_reaches_the_members_of_a_new_group() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let board = group.first_board();
    world.isolate(bob);
    let edit = paste(&mut world, bob, board);
    world.run_for(seconds(1));
    world.restart(bob);
    world.heal();
    world.run_until("it is saved", |world| world.device(bob).edit_state(board, edit) == Ok(EditState::Saved));
    world.destroy(bob);
    await_key(&mut world, ann, board, "paste");
}

#[test]
fn an_old_paste_that_nobody_could_read_is_published_once_when_its_author_opens_the_board() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    paste(&mut world, bob, group.first_board());
    world.run_for(seconds(30));
    assert!(world.board(ann, group).is_empty());
    for _ in 0..3 {
        world.restart(bob);
        await_key(&mut world, ann, group, "paste");
        world.run_until("he has synced", |world| {
            world.device(bob).board_status(group.first_board()).is_synced
        });
    }
    assert_eq!(world.board(bob, group), world.board(ann, group));
    assert_eq!(super::premises::count_published(&world, bob), 1);
}
