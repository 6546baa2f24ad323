//! Work that waits is not refused, and is not overtaken.

use tessellate_device::EditState;
use tessellate_device::membership::{Change, Enrolment, Role};
use tessellate_sim::{World, nth_board};
use yrs::{Map, WriteTxn};

use super::{seconds, set_role};
use crate::team;

#[test]
fn a_leave_waits_for_an_attachment_that_is_being_handed_over_until_it_is_saved_or_abandoned() {
    for is_finished in [true, false] {
        let mut world = World::new(1);
        let ([ann, bob], group) = team(&mut world);
        let board = nth_board(group, 1);
        let draft = world.act(bob, |core| core.begin_attachment(board)).unwrap();
        let leave = world.change(bob, group, Change::Leave);
        world.run_for(seconds(5));
        world.act(bob, |core| core.extend_attachment(board, draft, b"file")).unwrap();
        let blob = is_finished.then(|| world.act(bob, |core| core.finish_attachment(board, draft)).unwrap());
        world.act(bob, |core| core.abandon_attachment(board, draft));
        world.await_outcome(bob, leave).unwrap();
        world.destroy(bob);
        if let Some(blob) = blob {
            assert_eq!(world.read_range(ann, board, blob, 0..4).unwrap(), b"file");
        }
    }
}

#[test]
fn a_refused_attachment_of_a_closed_further_board_goes_out_once_its_author_may_write() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    let board = nth_board(group, 1);
    world.isolate(bob);
    let blob = world.act(bob, |core| core.add_attachment(board, b"file")).unwrap();
    set_role(&mut world, [ann, bob], group, Role::Viewer);
    world.heal();
    world.run_until("it is refused", |world| world.device(bob).board_status(board).refused_attachments == 1);
    world.run_for(seconds(10));
    set_role(&mut world, [ann, bob], group, Role::Editor);
    assert!(world.run_within(seconds(10), |world| !world.device(bob).has_unsaved_work()));
    assert_eq!(world.read_range(ann, board, blob, 0..4).unwrap(), b"file");
}

#[test]
fn an_edit_that_waits_for_a_seat_is_not_called_refused_after_a_restart() {
    let mut world = World::new(3);
    let ([ann], (lost, key)) = (world.add_users(), world.add_user());
    world.await_accounts(&[lost]);
    let board = world.group_of(ann, &[lost]).first_board();
    world.destroy(lost);
    world.kill(ann);
    let bob = world.add_device(Enrolment::Recover(key));
    // Without the key, it takes a member to seat him.
    world.restart(bob);
    let (_, update) = tessellate_device::YrsDocument::new(7)
        .edit(|edit| edit.get_or_insert_map("map").insert(edit, "key", "1"));
    let edit = world.act(bob, |core| core.apply_edit(board, update.unwrap())).unwrap();
    world.run_for(seconds(1));
    world.restart(bob);
    assert!(
        !world.run_within(seconds(30), |world| world.device(bob).edit_state(board, edit)
            != Ok(EditState::Local))
    );
    world.act(bob, |core| core.discard_refused(board));
    world.start(ann);
    crate::await_key(&mut world, ann, board, "key");
}
