//! One change of members holds on every board, open or closed.

use tessellate_device::membership::{Change, Role};
use tessellate_device::{EditState, Event};
use tessellate_sim::{Dev, Setup, World, ms, nth_board};
use tessellate_wire::BoardId;
use tessellate_wire::device::Request;

use super::{await_settled, create, create_boards, visit, write_and_close};
use crate::{add_member, await_key, request_from, team};

const SECRET: &str = "the salary";

#[test]
fn a_board_that_was_opened_before_the_hire_syncs_once_it_has_joined() {
    let mut world = World::new(1);
    let (([ann], group), [hire]) = (team(&mut world), world.add_users());
    let board = create_boards(&mut world, ann, group, 1)[0];
    world.open(hire, board);
    world.act(hire, |core| core.follow_list(group));
    world.run_for(ms(5_000));
    world.commit(ann, group, Change::Add { users: vec![world.user(hire)], role: Role::Editor });
    assert!(world.run_within(ms(5_000), |world| world.board(hire, board).contains_key("first")));
    assert_eq!(world.synced_list(hire, group)[1].title, "board 0");
}

#[test]
fn a_user_leaves_only_once_the_backlogs_of_all_its_closed_boards_are_saved() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    world.isolate(bob);
    let boards = Vec::from_iter((0..30).map(|_| create(&mut world, bob, group, "a draft")));
    boards.iter().for_each(|board| write_and_close(&mut world, bob, *board, "key"));
    world.open(bob, boards[0]);
    world.set(bob, boards[0], "key", &"x".repeat(2 << 20));
    world.close(bob, boards[0]);
    write_and_close(&mut world, bob, group.first_board(), "key");
    let leaving = world.change(bob, group, Change::Leave);
    world.run_for(ms(1_000));
    world.restart(bob);
    world.heal();
    world.await_outcome(bob, leaving).unwrap();
    assert_eq!(world.device(bob).boards_with_refused_work().count(), 0);
    boards.iter().for_each(|board| assert_eq!(visit(&mut world, ann, *board), ["key"]));
    assert_eq!(world.synced_list(ann, group).iter().filter(|info| info.title == "a draft").count(), 30);
}

#[test]
fn a_dismissed_user_keeps_its_unsent_work_on_every_board_until_it_clears_the_group() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    let mut boards = create_boards(&mut world, bob, group, 2);
    world.isolate(bob);
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.run_for(ms(5_000));
    boards.push(create(&mut world, bob, group, "too late"));
    boards.iter().for_each(|board| write_and_close(&mut world, bob, *board, "late"));
    world.open(bob, boards[0]);
    world.run_for(ms(1_000));
    world.restart(bob);
    world.heal();
    world.run_until("it knows", |world| !world.is_member(bob, group));
    world.run_for(ms(3_000));
    boards.iter().for_each(|board| assert_eq!(world.device(bob).board_status(*board).refused, 1));
    assert_eq!(world.synced_list(ann, group).len(), 3);

    world.close(bob, boards[0]);
    world.close(bob, group);
    assert!(world.act(bob, |core| core.clear_group(group)).is_err());
    world.act(bob, |core| core.boards_with_work(group).into_iter().for_each(|id| core.discard_refused(id)));
    world.act(bob, |core| core.clear_group(group)).unwrap();
    world.run_for(ms(60_000));
    assert_eq!(world.device(bob).boards_with_refused_work().count(), 0);
    let keys = tessellate_device::Store::keys(world.device(bob).store(), &[]).unwrap();
    let left =
        Vec::from_iter(keys.iter().filter(|key| key[1..].starts_with(&group.0)).map(|key| key[0] as char));
    assert_eq!(left, []);
}

#[test]
fn a_writer_that_was_a_viewer_meanwhile_begins_a_new_stream_on_every_board() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    let board = nth_board(group, 1);
    [ann, bob].into_iter().for_each(|device| world.open(device, board));
    let before = world.set(bob, board, "before", "1");
    await_settled(&mut world, bob, group);
    for role in [Role::Viewer, Role::Editor] {
        world.commit(ann, group, Change::SetRole { user: world.user(bob), role });
        world.run_until("it knows", |world| world.group(bob, group).unwrap().role == Some(role));
    }
    assert_ne!(world.set(bob, board, "after", "1").stream, before.stream);
    await_key(&mut world, ann, board, "after");
}

#[test]
fn a_device_with_only_a_further_board_open_seals_in_the_new_epoch_at_once() {
    let mut world = World::new(5);
    let ([ann, bob, eve], group) = team(&mut world);
    let board = nth_board(group, 1);
    world.close(bob, group);
    world.open(bob, board);
    world.run_for(ms(2_000));
    let removal = world.commit(ann, group, Change::Remove { user: world.user(eve) }).epoch;
    world.run_for(ms(500));
    let (told, edit) = (world.events(bob).len(), world.set(bob, board, "key", "1"));
    world.run_until("it is saved", |world| world.edit_state(edit) == Some(EditState::Saved));
    assert!(
        !world.events(bob)[told..]
            .iter()
            .any(|it| matches!(it, Event::Sent { epoch, .. } if *epoch < removal))
    );
}

#[test]
fn a_hire_gets_nothing_that_was_deleted_on_closed_boards_and_the_others_stay_closed() {
    for is_watching in [true, false] {
        let mut world = World::with(Setup { limits: tessellate_relay::Limits::default(), ..Setup::new(6) });
        world.device_config.watch_closed_boards = is_watching;
        let ([ann, bob], group) = team(&mut world);
        let mut boards = create_boards(&mut world, ann, group, 20);
        let clean = boards.split_off(8);
        for (board, writer) in boards.iter().zip([ann, bob].into_iter().cycle()) {
            world.open(writer, *board);
            for value in [SECRET, "for everyone"] {
                let edit = world.set(writer, *board, "note", value);
                world.run_until("it is saved", |world| world.is_saved(edit));
            }
            world.close(writer, *board);
        }
        world.run_for(ms(2_000));
        let needless = world.meter_or_none(move |packet| match request_from(packet, ann) {
            Some(Request::Subscribe { topic, .. }) => {
                topic.board().is_some_and(|id| clean.contains(&id)).into()
            }
            _ => 0,
        });
        let hire = add_member(&mut world, ann, group, 0, Role::Viewer);
        boards.iter().for_each(|board| assert_eq!(visit(&mut world, hire, *board), ["first", "note"]));
        assert!(!world.has_ever_stored(hire, SECRET), "it reads deleted text");
        assert_eq!(needless.get(), 0);
    }
}

#[test]
fn what_has_yet_to_leave_a_closed_board_at_a_removal_is_sealed_again() {
    let mut world = World::new(7);
    let ([bob, ann, eve], group) = team(&mut world);
    let board = nth_board(group, 1);
    world.narrow(ann, 64, 64);
    world.act(ann, |core| core.add_attachment(board, &[7; 200_000])).unwrap();
    world.open(ann, board);
    world.set(ann, board, "key", &"x".repeat(40_000));
    world.close(ann, board);
    world.commit(bob, group, Change::Remove { user: world.user(eve) });
    // The checks see each record as its last part leaves.
    await_settled(&mut world, ann, group);
    world.run_until("it is uploaded", |world| world.device(ann).board_status(board).unsaved_attachments == 0);
    world.settle();
}

/// Two writers, and so many closed boards on which the first has deleted the secret.
fn space_with_deletions(seed: u64, count: usize) -> (World, [Dev; 2], Vec<BoardId>) {
    let mut world = World::with(Setup { limits: tessellate_relay::Limits::default(), ..Setup::new(seed) });
    let ([ann, bob], group) = team(&mut world);
    world.synced_list(bob, group);
    let boards = create_boards(&mut world, ann, group, count);
    for value in [SECRET, "for everyone"] {
        for board in &boards {
            world.open(ann, *board);
            world.set(ann, *board, "note", value);
            world.close(ann, *board);
        }
        await_settled(&mut world, ann, group);
    }
    (world, [ann, bob], boards)
}

#[test]
fn a_hire_waits_for_more_renewals_than_fit_in_the_wait_for_one() {
    for open in [0, 150] {
        let (mut world, [ann, _], boards) = space_with_deletions(8, 150);
        boards[..open].iter().for_each(|board| world.open(ann, *board));
        let [hire] = world.add_users();
        world.commit(ann, boards[0].group, Change::Add { users: vec![world.user(hire)], role: Role::Viewer });
        boards.iter().for_each(|board| assert_eq!(visit(&mut world, hire, *board), ["first", "note"]));
        assert!(!world.has_ever_stored(hire, SECRET), "it reads deleted text");
    }
}

#[test]
fn a_hire_does_not_wait_for_an_absent_writer_on_board_after_board() {
    let (mut world, [ann, bob], boards) = space_with_deletions(9, 80);
    let [hire] = world.add_users();
    world.isolate(bob);
    let began = world.now();
    world.commit(ann, boards[0].group, Change::Add { users: vec![world.user(hire)], role: Role::Viewer });
    assert!(world.now() - began < ms(15_000));
}
