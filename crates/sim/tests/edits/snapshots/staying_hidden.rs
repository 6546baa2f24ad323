//! What a share has kept from a newcomer stays so, through later shares, objections and refills.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Fate, Message, Setup, World, ms, nth_board, relay};
use tessellate_wire::Features;
use tessellate_wire::peer::PeerMessage;

use super::presenting::{let_in, with_absent_writer};
use super::renewing::{SECRET, has_read_secret, type_and_delete, withhold_records, world};
use crate::{add_member, await_key, meter, move_to, pin, team};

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

#[test]
fn a_share_renews_a_saved_board_that_its_own_relay_and_two_others_lack() {
    for seed in 0..4 {
        let mut world = world(seed);
        let (([ann, bob], group), [guest]) = (team(&mut world), world.add_users());
        let board = nth_board(group, 1);
        [(ann, 4), (bob, 0)].into_iter().for_each(|(device, seat)| move_to(&mut world, device, relay(seat)));
        withhold_records(&mut world, board, (2..5).map(relay).collect());
        world.open(bob, board);
        for value in [SECRET, "for everyone"] {
            let edit = world.set(bob, board, "note", value);
            world.run_until("it is saved", |world| world.is_saved(edit));
        }
        world.kill(bob);
        let add =
            world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
        world.run_for(ms(4_000));
        world.stop_tampering();
        world.await_outcome(ann, add).unwrap();
        world.open(guest, board);
        await_key(&mut world, guest, board, "note");
        assert!(!world.has_ever_stored(guest, SECRET), "the guest reads deleted text in seed {seed}");
    }
}

#[test]
fn a_link_that_a_removal_is_to_end_lets_nobody_in_for_a_moment() {
    let mut world = world(8);
    let (([bob, cat], group), [guest]) = (team(&mut world), world.add_users());
    let ann = add_member(&mut world, bob, group, 2, Role::Admin);
    world.close(ann, group);
    type_and_delete(&mut world, bob, group);
    world.run_for(ms(2_000));
    let made = world.act(ann, |core| {
        core.with_membership(|groups, host| groups.create_invite(host, group, Role::Viewer, MINUTE))
    });
    let (link, change) = made.unwrap();
    _ = world.act(guest, |core| core.with_membership(|it, host| it.accept_invite(host, &link)));
    world.commit(ann, group, Change::Remove { user: world.user(cat) });
    assert!(world.await_outcome(ann, change).is_err(), "the link was open without a renewal");
}

/// Relays take Ann's own confirmation for none, since Bob may write by then. Her share then needs his.
#[test]
fn without_safeguards_a_share_awaits_its_confirmation_although_the_last_did_not_count() {
    let limits = tessellate_relay::Limits::default();
    let mut world = World::with(Setup { limits, features: Features::NONE, ..Setup::new(1) });
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    let bob = add_member(&mut world, ann, group, 1, Role::Viewer);
    world.kill(bob);
    type_and_delete(&mut world, ann, group);
    world.run_for(ms(5_000));
    let notices = meter(&mut world, super::notices_from(ann));
    super::ask_for_snapshot(&mut world, ann, 0, group);
    world.run_until("Ann proposes a snapshot", |_| notices.get() > 0);
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Batch(_) | PeerMessage::Repair(_)) => Fate::Delay(ms(2_000)),
        _ => Fate::Deliver,
    });
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Editor });
    world.stop_tampering();
    world.run_for(ms(2_500));
    let notices = meter(&mut world, super::notices_from(ann));
    let add = world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
    world.run_until("Ann proposes another", |_| notices.get() > 0);
    world.run_for(ms(1_500));
    assert!(world.outcome(ann, add).is_none(), "the add has skipped its wait");
    world.await_outcome(ann, add).unwrap();
}

/// Cy joins after so many other writers, and is the only one left to check Ann's later snapshots.
fn check_later_shares(writers_before: usize, is_wrong: bool) {
    let mut world = super::world(9, 5_000);
    let ([ann, bob], group) = with_absent_writer(&mut world);
    let mut absent = vec![bob];
    for round in 0..writers_before {
        let editor = let_in(&mut world, ann, group, Role::Editor);
        world.kill(editor);
        absent.push(editor);
        world.set(ann, group, "early", &format!("before {round}"));
    }
    let cy = let_in(&mut world, ann, group, Role::Editor);
    world.set(cy, group, "later", "what Cy wrote");
    await_key(&mut world, ann, group, "later");
    if is_wrong {
        crate::trimmed::undoing::spoil(&mut world, &[ann], group);
    }
    for round in 0..2 {
        world.set(ann, group, "early", &round.to_string());
        super::absent_viewer(&mut world, ann, group);
    }
    world.run_for(MINUTE);
    for writer in absent {
        world.commit(ann, group, Change::SetRole { user: world.user(writer), role: Role::Viewer });
    }
    world.run_for(2 * MINUTE);
    assert_eq!(super::trimmed(&mut world, group).1 == 0, is_wrong, "it is trimmed unchecked, or never");
    assert!(!world.has_ever_stored(cy, SECRET));
}

#[test]
fn a_newcomer_checks_what_later_shares_have_made_of_its_edits() {
    [true, false].into_iter().for_each(|is_wrong| check_later_shares(0, is_wrong));
}

/// A known issue: relays keep only three replaced snapshots for their writers.
#[test]
#[should_panic(expected = "it is trimmed unchecked")]
fn so_does_one_of_a_later_share() {
    check_later_shares(3, true);
}

#[test]
fn a_snapshot_that_is_kept_for_a_writer_reaches_no_later_guest() {
    let mut world = world(10);
    let ([ann, _], group) = with_absent_writer(&mut world);
    for round in 0..6 {
        world.set(ann, group, "draft", &format!("draft {round}"));
        let editor = let_in(&mut world, ann, group, Role::Editor);
        world.act(editor, |core| core.recover_board(group.first_board())).unwrap();
        world.run_for(ms(10_000));
        assert!((0..round).all(|earlier| !world.has_ever_stored(editor, &format!("draft {earlier}"))));
        world.kill(editor);
    }
}
