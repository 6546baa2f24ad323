//! However soon after a deletion a link is used, its guest gets no deleted content. It waits for any one writer at most.

use std::time::Duration;

use tessellate_device::Code;
use tessellate_device::membership::{Change, InviteLink, Role};
use tessellate_sim::{Dev, NamesBoard, World, ms, nth_board, relay};
use tessellate_wire::GroupId;

use super::renewing::{SECRET, withhold_records, world};
use super::{await_trim, trimmed, write};
use crate::{add_member, await_key, move_to, pin, team};

const MINUTE: Duration = Duration::from_secs(60);

fn open_link(world: &mut World, admin: Dev, group: GroupId, role: Role) -> InviteLink {
    let made = world.act(admin, |core| {
        core.with_membership(|groups, host| groups.create_invite(host, group, role, 600 * MINUTE))
    });
    let (link, change) = made.unwrap();
    world.await_outcome(admin, change).unwrap();
    world.run_for(ms(1_000));
    link
}

/// Returns as soon as the deletion is saved.
fn delete(world: &mut World, writer: Dev, board: impl NamesBoard) {
    for value in [SECRET, "for everyone"] {
        let edit = world.set(writer, board, "note", value);
        world.run_until("it is saved", |world| world.is_saved(edit));
    }
}

fn use_link(world: &mut World, guest: Dev, link: &InviteLink, board: impl NamesBoard) {
    world.act(guest, |core| core.with_membership(|it, host| it.accept_invite(host, link))).unwrap();
    world.open(guest, board);
}

fn join(world: &mut World, link: &InviteLink, board: impl NamesBoard) -> Dev {
    let [guest] = world.add_users();
    use_link(world, guest, link, board);
    guest
}

/// Also if it asks for all that relays would give it.
fn assert_reads_cleanly(world: &mut World, guest: Dev, board: impl NamesBoard, within: Duration) {
    let is_read = |world: &World| {
        world.device(guest).board_status(board.id()).is_synced
            && world.board(guest, board).get("note").is_some_and(|note| note == "for everyone")
    };
    assert!(world.run_within(within, |world| is_read(world)), "the guest waits");
    assert!(!world.has_ever_stored(guest, SECRET), "the guest reads deleted text");
}

fn assert_recovers_nothing(world: &mut World, guest: Dev, group: GroupId) {
    world.act(guest, |core| core.recover_board(group.first_board())).unwrap();
    world.run_for(MINUTE);
    assert_reads_cleanly(world, guest, group, MINUTE);
}

#[test]
fn a_guest_whose_links_deleter_has_gone_at_once_waits_for_it_and_says_so() {
    for (number, has_snapshot) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut world = world(1);
        let ([ann], group) = team(&mut world);
        let (board, link) = (nth_board(group, number), open_link(&mut world, ann, group, Role::Viewer));
        world.open(ann, board);
        if has_snapshot {
            for value in ["a draft", SECRET] {
                world.set(ann, board, "note", value);
                world.run_for(ms(3_000));
            }
        }
        delete(&mut world, ann, board);
        world.kill(ann);
        let guest = join(&mut world, &link, board);
        world.run_for(ms(20_000));
        assert!(!world.has_ever_stored(guest, SECRET), "the guest reads deleted text");
        assert!(world.device(guest).diagnose().iter().any(|it| it.code == Code::AwaitsMember));
        (0..5).for_each(|seat| world.restart(relay(seat)));
        world.run_for(2 * MINUTE);
        world.start(ann);
        assert_reads_cleanly(&mut world, guest, board, ms(10_000));
    }
}

#[test]
fn a_guest_waits_for_no_pause_between_renewals_of_a_large_board() {
    let mut world = world(2);
    let ([ann], group) = team(&mut world);
    (0..40).for_each(|key| _ = world.set(ann, group, &key.to_string(), &"x".repeat(15_000)));
    let link = open_link(&mut world, ann, group, Role::Editor);
    for _ in 0..3 {
        delete(&mut world, ann, group);
        let guest = join(&mut world, &link, group);
        assert_reads_cleanly(&mut world, guest, group, ms(10_000));
    }
}

#[test]
fn a_writer_that_has_never_opened_the_board_ends_the_wait() {
    for (number, is_late) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut world = world(3);
        let ([ann, bob], group) = team(&mut world);
        let (board, link) = (nth_board(group, number), open_link(&mut world, ann, group, Role::Viewer));
        world.close(bob, group);
        if is_late {
            world.kill(bob);
        }
        world.open(ann, board);
        delete(&mut world, ann, board);
        world.kill(ann);
        let guest = join(&mut world, &link, board);
        if is_late {
            world.run_for(MINUTE);
            world.start(bob);
        }
        assert_reads_cleanly(&mut world, guest, board, ms(10_000));
    }
}

#[test]
fn guests_follow_each_other_while_the_admin_is_away_and_get_nothing_trimmed() {
    let mut world = super::world(4, 20);
    let ([ann], group) = team(&mut world);
    let link = open_link(&mut world, ann, group, Role::Editor);
    world.kill(ann);
    let mut guests = vec![join(&mut world, &link, group)];
    world.run_for(ms(5_000));
    for round in 0..3 {
        for value in [&format!("draft {round}"), "none"] {
            world.set(guests[round], group, "draft", value);
            world.run_for(ms(500));
        }
        world.set(guests[round], group, &round.to_string(), "kept");
        let guest = join(&mut world, &link, group);
        let is_read = |world: &mut World| world.board(guest, group).contains_key(&round.to_string());
        assert!(world.run_within(ms(10_000), is_read), "guest {round} waits");
        assert!(!world.has_ever_stored(guest, &format!("draft {round}")), "guest {round} reads deleted text");
        world.kill(guests[round]);
        guests.push(guest);
    }
    guests[..3].iter().for_each(|guest| world.start(*guest));
    write(&mut world, guests[3], group, 60);
    world.run_for(3 * MINUTE);
    assert_eq!(trimmed(&mut world, group).1, 0, "one user's fold has trimmed the board");
    world.start(ann);
    await_trim(&mut world, group);
    guests.iter().for_each(|guest| assert_eq!(world.board(*guest, group), world.board(ann, group)));
}

#[test]
fn the_deletion_stays_hidden_after_a_trim_and_at_a_refilled_relay() {
    let mut world = world(5);
    let ([ann, bob], group) = team(&mut world);
    let link = open_link(&mut world, ann, group, Role::Viewer);
    world.kill(bob);
    delete(&mut world, ann, group);
    world.kill(ann);
    let guest = join(&mut world, &link, group);
    world.run_for(MINUTE);
    world.start(bob);
    assert_reads_cleanly(&mut world, guest, group, ms(10_000));
    assert_recovers_nothing(&mut world, guest, group);
    world.start(ann);
    world.run_for(10 * MINUTE);
    assert_recovers_nothing(&mut world, guest, group);
    world.wipe(relay(4));
    world.start(relay(4));
    world.run_for(5 * MINUTE);
    move_to(&mut world, guest, relay(4));
    pin(&mut world, guest, relay(4));
    assert_recovers_nothing(&mut world, guest, group);
}

#[test]
fn a_relay_that_has_missed_the_deletion_holds_the_guest_too() {
    let mut world = world(6);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    move_to(&mut world, ann, relay(0));
    move_to(&mut world, guest, relay(4));
    pin(&mut world, guest, relay(4));
    let link = open_link(&mut world, ann, group, Role::Viewer);
    world.set(ann, group, "note", SECRET);
    world.run_for(ms(2_000));
    withhold_records(&mut world, group, vec![relay(4)]);
    let edit = world.set(ann, group, "note", "for everyone");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.kill(ann);
    use_link(&mut world, guest, &link, group);
    world.run_until("it has joined", |world| world.is_member(guest, group));
    world.stop_tampering();
    world.run_for(MINUTE);
    world.start(ann);
    assert_reads_cleanly(&mut world, guest, group, ms(10_000));
}

#[test]
fn a_deleter_that_closes_the_board_or_ends_its_run_leaves_no_guest_waiting() {
    for closes in [false, true] {
        let mut world = world(7);
        let ([ann], group) = team(&mut world);
        let link = open_link(&mut world, ann, group, Role::Viewer);
        for _ in 0..2 {
            world.run_for(ms(2_000));
            delete(&mut world, ann, group);
        }
        match closes {
            true => world.close(ann, group),
            false => world.act(ann, |core| core.hasten_renewals()),
        }
        world.run_until("it is done", |world| !world.device(ann).has_upkeep());
        world.kill(ann);
        let guest = join(&mut world, &link, group);
        assert_reads_cleanly(&mut world, guest, group, ms(10_000));
    }
}

#[test]
fn a_guest_waits_neither_for_edits_that_delete_nothing_nor_for_deletions_since_it_joined() {
    let mut world = world(8);
    let ([ann], group) = team(&mut world);
    let link = open_link(&mut world, ann, group, Role::Viewer);
    let edit = world.set(ann, group, "early", "kept");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.kill(ann);
    let guest = join(&mut world, &link, group);
    await_key(&mut world, guest, group, "early");
    world.kill(guest);
    world.start(ann);
    delete(&mut world, ann, group);
    world.kill(ann);
    world.start(guest);
    await_key(&mut world, guest, group, "note");
}

#[test]
fn a_board_whose_earlier_writers_have_all_left_is_not_lost() {
    let mut world = world(9);
    let ([ann], group) = team(&mut world);
    let heir = add_member(&mut world, ann, group, 1, Role::Viewer);
    let link = open_link(&mut world, ann, group, Role::Editor);
    delete(&mut world, ann, group);
    world.tamper(move |packet| match super::notice_from(packet, ann) {
        Some(_) => tessellate_sim::Fate::Drop,
        None => tessellate_sim::Fate::Deliver,
    });
    let guest = join(&mut world, &link, group);
    world.run_for(ms(5_000));
    world.commit(ann, group, Change::SetRole { user: world.user(guest), role: Role::Admin });
    world.commit(ann, group, Change::SetRole { user: world.user(ann), role: Role::Viewer });
    [guest, heir].into_iter().for_each(|member| world.open(member, group));
    await_key(&mut world, guest, group, "note");
}

#[test]
fn a_guest_of_a_board_that_keeps_its_history_waits_for_nobody() {
    let mut world = world(10);
    let ([ann], group) = team(&mut world);
    world.act(ann, |core| core.keep_history(group.first_board())).unwrap();
    let link = open_link(&mut world, ann, group, Role::Viewer);
    delete(&mut world, ann, group);
    world.kill(ann);
    let guest = join(&mut world, &link, group);
    await_key(&mut world, guest, group, "note");
}

#[test]
fn a_held_guests_own_edit_is_saved_and_outlasts_the_wait() {
    let mut world = world(11);
    let ([ann], group) = team(&mut world);
    let link = open_link(&mut world, ann, group, Role::Editor);
    delete(&mut world, ann, group);
    world.kill(ann);
    let guest = join(&mut world, &link, group);
    world.run_for(ms(5_000));
    for value in ["1", "2"] {
        let edit = world.set(guest, group, "blind", value);
        world.run_until("it is saved", |world| world.is_saved(edit));
    }
    world.run_for(MINUTE);
    world.start(ann);
    assert_reads_cleanly(&mut world, guest, group, ms(10_000));
    world.run_for(5 * MINUTE);
    let late = join(&mut world, &link, group);
    assert_reads_cleanly(&mut world, late, group, ms(10_000));
    [ann, guest, late].into_iter().for_each(|member| assert_eq!(world.board(member, group)["blind"], "2"));
}

/// A known issue: no edit deletes the loser, so nothing is announced.
#[test]
#[should_panic(expected = "the guest reads both")]
fn a_guest_gets_no_value_that_has_just_lost_to_a_simultaneous_one() {
    let mut world = world(12);
    let ([ann, bob], group) = team(&mut world);
    let link = open_link(&mut world, ann, group, Role::Viewer);
    let values = ["what Ann wrote", "what Bob wrote"];
    let edits = [world.set(ann, group, "note", values[0]), world.set(bob, group, "note", values[1])];
    world.run_until("they are saved", |world| edits.iter().all(|edit| world.is_saved(*edit)));
    [ann, bob].into_iter().for_each(|writer| world.kill(writer));
    let guest = join(&mut world, &link, group);
    world.run_for(ms(10_000));
    assert!(!values.iter().all(|value| world.has_ever_stored(guest, value)), "the guest reads both");
}
