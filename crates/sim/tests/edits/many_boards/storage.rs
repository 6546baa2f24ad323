//! A group's boards share its limits, and each has its own snapshots.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Message, Setup, World, ms, nth_board, relay};
use tessellate_wire::device::{Interest, Request, ToDevice};
use tessellate_wire::epoch::EpochReply;
use tessellate_wire::limits::MAX_BOARDS;
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::{BoardId, BoardKey, Refusal, Topic};

use super::{read, records_at, remove, scribble, scribble_on, submit_scribble};
use crate::liars::tell_in;
use crate::space::with_quota;
use crate::{add_member, message_to, meter, snapshots, team};

/// Whether the author's relay takes one more scribble.
fn is_taken(world: &mut World, author: Dev, board: BoardId, bytes: usize) -> bool {
    let before = records_at(world, relay(0), board).len();
    submit_scribble(world, author, board, bytes);
    world.run_for(ms(100));
    records_at(world, relay(0), board).len() > before
}

#[test]
fn small_boards_fill_their_groups_quota_whether_they_come_at_once_or_with_pauses() {
    for pause_s in [0, 30] {
        let mut world = with_quota(500_000);
        world.device_config.watch_closed_boards = false;
        let ([ann], group) = team(&mut world);
        let taken = (1..150).filter(|number| {
            world.run_for(Duration::from_secs(if number % 10 == 0 { pause_s } else { 0 }));
            is_taken(&mut world, ann, nth_board(group, *number), 10_000)
        });
        let taken = taken.count();
        assert!((50..85).contains(&taken), "{taken} boards of 10 KB were taken");
    }
}

#[test]
fn a_groups_boards_share_one_rate_of_records() {
    let mut setup = Setup::new(2);
    setup.limits.group_records_per_s = 20;
    let mut world = World::with(setup);
    let ([ann], group) = team(&mut world);
    scribble_on(&mut world, ann, group, 1..300);
    let taken =
        (1..300).filter(|number| !records_at(&mut world, relay(0), nth_board(group, *number)).is_empty());
    let taken = taken.count();
    assert!((20..100).contains(&taken), "{taken} records were taken");
}

#[test]
fn a_group_gets_10000_boards_and_no_more_whatever_a_liar_makes_up() {
    let mut world = World::new(3);
    world.device_config.watch_closed_boards = false;
    let ([ann], group) = team(&mut world);
    let ([stranger], most) = (world.add_users(), MAX_BOARDS as usize);
    let invented = nth_board(group, 2 * most);
    let run = Run {
        log: LogId { relay: relay(4), run: 1 },
        after: Head::START,
        records: scribble(&world, stranger, invented, 10),
    };
    world.distrust(relay(4));
    tell_in(&mut world, relay(0), Topic::Board(invented), run, Vec::new());
    scribble_on(&mut world, ann, group, 1..most);
    let refusals = meter(&mut world, move |packet| {
        matches!(
            message_to(packet, ann),
            Some(ToDevice::Refused { refusal: Refusal::TooLarge { limit: MAX_BOARDS, .. }, .. })
        )
        .into()
    });
    let boards = [most, most + 1, 1].map(|number| nth_board(group, number));
    assert_eq!(boards.map(|board| is_taken(&mut world, ann, board, 10)), [true, false, true]);
    assert!(is_taken(&mut world, ann, BoardId { group, key: BoardKey::INDEX }, 10));
    assert_eq!(refusals.get(), 1);
}

#[test]
fn purged_boards_free_their_places_and_do_not_make_the_roster_grow() {
    let mut world = World::new(3);
    world.device_config.watch_closed_boards = false;
    let (([ann], group), most) = (team(&mut world), MAX_BOARDS as usize);
    scribble_on(&mut world, ann, group, 1..most + 1);
    assert!(!is_taken(&mut world, ann, nth_board(group, most + 1), 10));
    let welcome_bytes = |world: &mut World| {
        let bytes = Rc::new(Cell::new(0));
        let latest = bytes.clone();
        world.watch(move |packet| {
            if let Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Welcome { seating, .. }, .. }) =
                &packet.message
            {
                latest.set(seating.welcome.len());
            }
        });
        let phone = world.link_device(ann);
        world.run_until("it has joined", |world| world.is_member(phone, group));
        (phone, bytes.get())
    };
    let ((_, before), began) = (welcome_bytes(&mut world), world.now());
    let keys = Vec::from_iter((1..most).map(|number| nth_board(group, number).key));
    let change =
        world.act(ann, |core| core.with_membership(|it, host| it.purge_boards(host, group, &keys, &[])));
    world.await_outcome(ann, change.unwrap()).unwrap();
    let committed = world.now() - began;
    world.run_until("the last is erased", |world| {
        records_at(world, relay(0), nth_board(group, most - 1)).is_empty()
    });
    println!("committed in {committed:?}, erased in {:?}", world.now() - began);
    let boards = [1, most, most + 1].map(|number| nth_board(group, number));
    assert_eq!(boards.map(|board| is_taken(&mut world, ann, board, 10)), [false, true, true]);
    let (phone, after) = welcome_bytes(&mut world);
    assert!(after < before + 3_000, "a Welcome has grown from {before} to {after} bytes");
    assert_eq!(boards.map(|board| world.device(phone).is_purged(board)), [true, false, false]);
}

#[test]
fn trimming_one_board_again_and_again_leaves_anothers_snapshot_for_a_newcomer() {
    let mut world = snapshots::world(4, 20);
    let ([ann], group) = team(&mut world);
    let [quiet, busy] = [1, 2].map(|number| nth_board(group, number));
    for (board, edits) in [(quiet, 40), (busy, 40), (busy, 40), (busy, 40), (busy, 40)] {
        world.open(ann, board);
        snapshots::write(&mut world, ann, board, edits);
        snapshots::await_trim(&mut world, board);
        world.run_for(Duration::from_secs(40));
        world.close(ann, board);
    }
    let bob = add_member(&mut world, ann, group, 1, Role::Viewer);
    world.kill(ann);
    assert_eq!([quiet, busy].map(|board| read(&mut world, bob, board).len()), [40, 40]);
}

#[test]
fn a_member_who_listens_only_to_the_group_confirms_what_was_proposed_before_it_came() {
    let mut world = snapshots::world(5, 20);
    let ([ann, bob], group) = team(&mut world);
    world.kill(bob);
    let boards = [1, 2].map(|number| nth_board(group, number));
    for board in boards {
        world.open(ann, board);
        snapshots::write(&mut world, ann, board, 40);
        world.run_for(Duration::from_secs(10));
    }
    world.kill(ann);
    world.run_for(Duration::from_secs(120));
    world.start(bob);
    world.run_for(ms(2000));
    world.send_as(
        bob,
        Request::Subscribe { topic: Topic::Group(group), interest: Interest::Hint, opening: None },
    );
    boards.into_iter().for_each(|board| snapshots::await_trim(&mut world, board));
}

#[test]
fn a_full_group_frees_an_attachment_that_was_removed_from_a_board_that_nobody_has_open() {
    let mut world = with_quota(1_000_000);
    let ([ann, bob], group) = team(&mut world);
    let [closed, open] = [1, 2].map(|number| nth_board(group, number));
    let attach = |world: &mut World, device: Dev, board: BoardId, bytes: usize| {
        let blob = world.act(device, |core| core.add_attachment(board, &vec![7; bytes])).unwrap();
        world.run_until("it is saved", |world| {
            world.events(device).contains(&Event::AttachmentSaved { board, blob })
        });
        blob
    };
    let blob = attach(&mut world, bob, closed, 900_000);
    world.act(bob, |core| core.remove_attachment(closed, blob)).unwrap();
    world.run_for(ms(1000));
    world.destroy(bob);
    remove(&mut world, ann, group, bob);
    world.open(ann, open);
    [400_000, 300_000].into_iter().for_each(|bytes| _ = attach(&mut world, ann, open, bytes));
    assert!(
        world
            .store(world.federation().owner(relay(0), group.shard()))
            .logs(&Topic::Blob(closed, blob))
            .is_empty()
    );
}

#[test]
fn deleting_a_group_leaves_as_little_of_200_boards_as_of_one() {
    let [one, many] = [0, 200].map(|further| {
        let mut world = snapshots::world(6, 20);
        let ([ann, eve], group) = team(&mut world);
        let board = nth_board(group, further);
        scribble_on(&mut world, eve, group, 1..further);
        [ann, eve].into_iter().for_each(|device| world.open(device, board));
        snapshots::write(&mut world, ann, board, 40);
        snapshots::await_trim(&mut world, board);
        remove(&mut world, ann, group, eve);
        world.commit(ann, group, Change::Delete);
        world.run_for(Duration::from_secs(60));
        let store = world.store(world.federation().owner(relay(3), group.shard()));
        assert!(store.topics(&[], usize::MAX).iter().all(|topic| topic.group().is_none()));
        let rows = store.scan(&[][..]..&[u8::MAX], usize::MAX).into_iter();
        rows.filter(|(key, _)| key[1..].starts_with(&group.0))
            .map(|(key, _)| key[0] as char)
            .collect::<String>()
    });
    // A freed snapshot leaves a row, and the runs need not take as many.
    assert_eq!(many.replace('t', ""), one.replace('t', ""));
}
