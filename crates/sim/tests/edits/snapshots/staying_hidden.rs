//! What a share has kept from a newcomer stays so, through later shares, objections and refills.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{ms, nth_board, relay};

use super::presenting::{let_in, with_absent_writer};
use super::renewing::{SECRET, has_read_secret, type_and_delete, world};
use crate::{add_member, await_key, move_to, pin, team};

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn a_share_renews_a_board_that_its_admin_has_seen_only_empty() {
    let mut world = world(1);
    let ([ann, bob], group) = team(&mut world);
    let board = nth_board(group, 1);
    world.open(ann, board);
    world.run_for(ms(2_000));
    world.close(ann, board);
    world.open(bob, board);
    for value in [SECRET, "for everyone"] {
        world.set(bob, board, "note", value);
        world.run_for(ms(2_000));
    }
    let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
    world.open(guest, board);
    await_key(&mut world, guest, board, "note");
    assert!(!world.has_ever_stored(guest, SECRET), "the guest reads deleted text");
}

#[test]
fn and_one_on_which_only_a_copy_of_its_device_has_deleted() {
    let mut world = world(2);
    let ([ann], group) = team(&mut world);
    let board = nth_board(group, 1);
    world.open(ann, board);
    world.set(ann, board, "early", "kept");
    world.run_for(MINUTE);
    world.close(ann, board);
    world.run_for(ms(2_000));
    let backup = world.copy_device(ann);
    world.kill(backup);
    world.open(ann, board);
    for value in [SECRET, "for everyone"] {
        world.set(ann, board, "note", value);
        world.run_for(ms(2_000));
    }
    world.kill(ann);
    world.start(backup);
    world.run_for(ms(5_000));
    let guest = add_member(&mut world, backup, group, 2, Role::Viewer);
    world.open(guest, board);
    await_key(&mut world, guest, board, "note");
    assert!(!world.has_ever_stored(guest, SECRET), "the guest reads deleted text");
}

#[test]
fn the_late_answer_to_an_objection_uncovers_nothing() {
    let mut world = world(3);
    let ([ann, bob], group) = team(&mut world);
    for value in ["1", "2"] {
        world.set(ann, group, "early", value);
        world.run_for(ms(1_000));
    }
    let cat = add_member(&mut world, ann, group, 2, Role::Admin);
    world.open(cat, group);
    world.run_for(ms(3_000));
    world.kill(ann);
    world.set(cat, group, "note", SECRET);
    world.run_for(ms(3_000));
    world.kill(cat);
    world.act(bob, |core| core.recover_board(group.first_board())).unwrap();
    world.run_for(ms(10_000));
    world.kill(bob);
    world.start(cat);
    type_and_delete(&mut world, cat, group);
    let guest = let_in(&mut world, cat, group, Role::Viewer);
    world.kill(cat);
    world.start(ann);
    world.run_for(MINUTE);
    assert!(!has_read_secret(&mut world, guest, group), "the guest reads deleted text");
    world.start(bob);
    world.run_for(5 * MINUTE);
    world.act(guest, |core| core.recover_board(group.first_board())).unwrap();
    world.run_for(MINUTE);
    assert!(!has_read_secret(&mut world, guest, group), "the guest recovers deleted text");
}

#[test]
fn a_refilled_relay_hides_what_a_former_admin_has_presented() {
    for wait in [ms(10_000), 4 * MINUTE] {
        let mut world = world(4);
        let ([ann, bob], group) = with_absent_writer(&mut world);
        world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Admin });
        let guest = let_in(&mut world, ann, group, Role::Viewer);
        world.set(ann, group, "early", "replaced");
        let_in(&mut world, ann, group, Role::Viewer);
        world.start(bob);
        world.run_for(wait);
        world.commit(bob, group, Change::SetRole { user: world.user(ann), role: Role::Editor });
        world.wipe(relay(4));
        world.start(relay(4));
        world.run_for(5 * MINUTE);
        move_to(&mut world, guest, relay(4));
        pin(&mut world, guest, relay(4));
        world.act(guest, |core| core.recover_board(group.first_board())).unwrap();
        world.run_for(MINUTE);
        assert!(!has_read_secret(&mut world, guest, group), "the guest reads deleted text after {wait:?}");
    }
}

#[test]
fn early_guests_get_nothing_deleted_after_more_shares_than_a_relay_lists() {
    let mut world = world(5);
    let ([ann, _], group) = with_absent_writer(&mut world);
    let first = let_in(&mut world, ann, group, Role::Editor);
    world.kill(first);
    type_and_delete(&mut world, ann, group);
    let second = super::absent_viewer(&mut world, ann, group);
    for round in 0..65 {
        world.set(ann, group, "early", &round.to_string());
        super::absent_viewer(&mut world, ann, group);
    }
    world.kill(ann);
    world.run_for(3 * MINUTE);
    [first, second].into_iter().for_each(|guest| world.start(guest));
    world.open(second, group);
    assert!(!has_read_secret(&mut world, second, group), "the guest reads deleted text");
    [first, second].into_iter().for_each(|guest| assert_eq!(world.board(guest, group)["early"], "64"));
}

/// A newcomer of release 0.6 can neither read nor confirm a presented snapshot.
#[test]
fn the_inviter_confirms_its_snapshot_once_no_earlier_writer_is_left() {
    let mut world = super::world(6, 5_000);
    let ([ann, bob], group) = with_absent_writer(&mut world);
    let guest = let_in(&mut world, ann, group, Role::Editor);
    world.kill(guest);
    world.run_for(MINUTE);
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Viewer });
    super::await_trim(&mut world, group);
}

#[test]
fn a_second_share_gets_no_writers_edits_trimmed_on_one_users_fold() {
    for is_by_newcomer in [false, true] {
        let mut world = super::world(7, 5_000);
        let ([ann, bob], group) = with_absent_writer(&mut world);
        let cy = let_in(&mut world, ann, group, Role::Admin);
        type_and_delete(&mut world, cy, group);
        world.run_for(ms(2_000));
        let_in(&mut world, if is_by_newcomer { cy } else { ann }, group, Role::Viewer);
        world.kill(cy);
        if !is_by_newcomer {
            world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Viewer });
        }
        world.run_for(2 * MINUTE);
        assert_eq!(super::trimmed(&mut world, group).1, 0, "{is_by_newcomer}");
    }
}
