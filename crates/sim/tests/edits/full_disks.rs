//! Nodes whose free space is below the reserve.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, Topic};

use crate::{await_key, meter, move_to, pin, relay_of, request_from, team};

pub fn set_full(world: &mut World, seat: usize, group: GroupId, is_full: bool) {
    let owner = world.federation().owner(relay(seat), group.shard());
    world.feed_node(owner, |core| core.set_disk_nearly_full(is_full));
}

#[test]
fn a_full_node_copies_no_edits_and_catches_up_once_it_has_room() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let full = world.federation().owner(relay(1), group.shard());
    set_full(&mut world, 1, group, true);
    let blob = world.act(ann, |core| core.add_attachment(group.first_board(), &[1; 100_000])).unwrap();
    world.set(ann, group, "key", "1");
    let is_seen =
        world.run_within(Duration::from_secs(3), |world| world.board(bob, group).contains_key("key"));
    assert!(is_seen, "its reader was not sent elsewhere");

    world.run_for(Duration::from_secs(30));
    let topics = [Topic::Board(group.first_board()), Topic::Blob(group.first_board(), blob)];
    assert!(topics.iter().all(|topic| world.store(full).logs(topic).is_empty()));
    assert!(!world.status(full).unwrap().is_repaired && relay_of(&world, bob) != Some(relay(1)));

    set_full(&mut world, 1, group, false);
    world.run_until("it is repaired", |world| world.status(full).unwrap().is_repaired);
    assert!(topics.iter().all(|topic| !world.store(full).logs(topic).is_empty()));
    world.settle();
}

#[test]
fn catching_up_begins_as_soon_as_there_is_room() {
    for full_for_s in [3, 6, 9] {
        let mut world = World::new(3);
        let ([ann, _], group) = team(&mut world);
        let full = world.federation().owner(relay(1), group.shard());
        set_full(&mut world, 1, group, true);
        for edit in 0..full_for_s * 4 {
            world.set(ann, group, "key", &edit.to_string());
            world.run_for(Duration::from_millis(250));
        }
        set_full(&mut world, 1, group, false);
        let is_repaired = |world: &mut World| world.status(full).unwrap().is_repaired;
        assert!(!is_repaired(&mut world));
        assert!(world.run_within(Duration::from_secs(2), is_repaired), "after {full_for_s} s");
    }
}

#[test]
fn four_full_nodes_vouch_for_no_edit_and_still_commit_a_removal() {
    let mut world = World::new(2);
    let ([ann, bob, eve], group) = team(&mut world);
    (1..5).for_each(|seat| set_full(&mut world, seat, group, true));
    let edit = world.set(ann, group, "key", "1");
    world.run_for(Duration::from_secs(5));
    world.act(bob, |core| core.sync_board(group.first_board()));
    assert!(!world.run_within(Duration::from_secs(10), |world| {
        world.device(bob).board_status(group.first_board()).is_synced
    }));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    assert!(!world.is_saved(edit));
    world.settle();
    assert!(world.is_saved(edit) && world.board(bob, group).contains_key("key"));
}

#[test]
fn a_reader_finds_the_one_relay_that_has_room() {
    for seed in 0..5 {
        let mut world = World::new(seed);
        let ([ann, bob], group) = team(&mut world);
        move_to(&mut world, ann, relay(4));
        (0..4).for_each(|seat| set_full(&mut world, seat, group, true));
        world.set(ann, group, "key", "1");
        let is_seen = |world: &mut World| world.board(bob, group).contains_key("key");
        assert!(world.run_within(Duration::from_secs(8), is_seen), "seed {seed}");
    }
}

#[test]
fn a_writer_sends_nothing_again_until_a_second_relay_has_room() {
    let mut world = World::new(4);
    let ([ann, _], group) = team(&mut world);
    (1..5).for_each(|seat| set_full(&mut world, seat, group, true));
    let submitted = meter(&mut world, move |packet| match request_from(packet, ann) {
        Some(Request::Submit { records, .. }) => records.iter().count(),
        _ => 0,
    });
    let type_once = |_| {
        world.run_for(ms(200));
        world.set(ann, group, "typing", "1")
    };
    let edits: Vec<_> = (0..60).map(type_once).collect();
    world.run_for(ms(100));
    assert_eq!((submitted.get(), relay_of(&world, ann)), (60, Some(relay(0))));

    (1..5).for_each(|seat| set_full(&mut world, seat, group, false));
    assert!(world.run_within(Duration::from_secs(3), |world| world.is_saved(edits[59])));
}

#[test]
fn a_relay_that_falsely_calls_the_others_swamped_is_left() {
    for pongs_in_a_row in [1000, 5] {
        let mut world = World::new(5);
        let ([ann, _], group) = team(&mut world);
        let mut pongs = 0;
        world.tamper(move |packet| match &mut packet.message {
            _ if packet.from.relay() != Some(relay(0)) => Fate::Deliver,
            Message::ToDevice(ToDevice::Saved(_)) => Fate::Drop,
            Message::ToDevice(ToDevice::Pong(pong)) => {
                pongs += 1;
                pong.swamped = relay(0).others().filter(|_| pongs % pongs_in_a_row > 0).collect();
                Fate::Deliver
            }
            _ => Fate::Deliver,
        });
        let edit = world.set(ann, group, "key", "1");
        assert!(world.run_within(Duration::from_secs(45), |world| world.is_saved(edit)));
    }
}

/// How long an edit takes to be seen when four disks have just filled, after so many earlier ones.
fn time_to_see_with_four_full(earlier_edits: u32) -> Duration {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    for _ in 0..earlier_edits {
        world.set(ann, group, "typing", "1");
        world.run_for(ms(200));
    }
    (0..4).for_each(|seat| set_full(&mut world, seat, group, true));
    let began = world.now();
    world.set(ann, group, "key", "1");
    await_key(&mut world, bob, group, "key");
    world.now() - began
}

#[test]
fn editors_go_straight_to_the_one_relay_that_has_room() {
    let waited = time_to_see_with_four_full(10);
    assert!(waited < Duration::from_secs(3), "{waited:?}");
}

#[test]
fn idle_devices_find_the_one_relay_that_has_room_as_soon() {
    let waited = time_to_see_with_four_full(0);
    assert!(waited < Duration::from_secs(3), "the first edit was late: {waited:?}");
}

#[test]
fn a_relay_that_is_full_again_is_left_again() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    for (spell, roomy) in [4, 0, 4].into_iter().enumerate() {
        (0..5).for_each(|seat| set_full(&mut world, seat, group, seat != roomy));
        let key = format!("spell {spell}");
        world.set(ann, group, &key, "1");
        let is_seen = |world: &mut World| world.board(bob, group).contains_key(&key);
        assert!(world.run_within(Duration::from_secs(4), is_seen), "{key} hid an edit");
        (0..5).for_each(|seat| set_full(&mut world, seat, group, false));
        world.run_for(Duration::from_secs(5));
    }
}

#[test]
fn a_writer_that_restarts_is_still_seen_at_the_one_relay_that_has_room() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    (1..5).for_each(|seat| set_full(&mut world, seat, group, true));
    for key in ["first", "second"] {
        world.set(ann, group, key, "1");
        let is_seen = |world: &mut World| world.board(bob, group).contains_key(key);
        assert!(world.run_within(Duration::from_secs(8), is_seen), "the {key} edit stayed unseen");
        world.restart(ann);
        world.open(ann, group);
    }
}

#[test]
fn three_full_relays_that_have_rebooted_serve_all_but_the_boards_that_they_lack() {
    let mut world = World::new(4);
    let ([ann, bob], edited) = team(&mut world);
    let quiet = world.group_of(ann, &[bob]);
    (0..3).for_each(|seat| set_full(&mut world, seat, edited, true));
    let edit = world.set(ann, edited, "key", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    for seat in 0..3 {
        world.power_off(relay(seat));
        world.start(relay(seat));
        set_full(&mut world, seat, edited, true);
        world.run_for(Duration::from_secs(3));
    }
    let [cat] = world.add_users();
    world.commit(ann, quiet, Change::Add { users: vec![world.user(cat)], role: Role::Editor });
    [quiet, edited].into_iter().for_each(|group| world.act(bob, |core| core.sync_board(group.first_board())));
    world.run_for(Duration::from_secs(10));
    assert_eq!(
        [quiet, edited].map(|group| world.device(bob).board_status(group.first_board()).is_synced),
        [true, false]
    );

    world.destroy(ann);
    (0..3).for_each(|seat| set_full(&mut world, seat, edited, false));
    let owner = world.federation().owner(relay(0), edited.shard());
    world.run_until("it is repaired", |world| world.status(owner).unwrap().is_repaired);
    assert!(!world.store(owner).logs(&Topic::Board(edited.first_board())).is_empty());
    world.settle();
}

/// With the last two relays down, those in these seats turn an edit away and then have room again.
fn once_full_beside_two_dead_relays(seats: &[usize]) -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(6);
    let (pair @ [ann, _], group) = team(&mut world);
    move_to(&mut world, ann, relay(2));
    (3..5).for_each(|seat| world.kill(relay(seat)));
    seats.iter().for_each(|seat| set_full(&mut world, *seat, group, true));
    world.set(ann, group, "key", "1");
    world.run_for(Duration::from_secs(9));
    seats.iter().for_each(|seat| set_full(&mut world, *seat, group, false));
    (world, pair, group)
}

#[test]
fn three_relays_sync_a_board_after_one_of_them_was_full() {
    for restarts in [false, true] {
        let (mut world, [_, bob], group) = once_full_beside_two_dead_relays(&[0]);
        if restarts {
            world.restart(relay(0));
        }
        assert_first_relay_bears_witness(world, bob, group);
    }
}

/// The first relay turns away an edit that the last two save. Those two and the author are then gone.
fn once_full_before_two_relays_die(absent: &[usize]) -> (World, Dev, GroupId) {
    let mut world = World::new(6);
    let ([ann, bob], group) = team(&mut world);
    move_to(&mut world, ann, relay(4));
    world.kill(bob);
    absent.iter().for_each(|seat| world.kill(relay(*seat)));
    set_full(&mut world, 0, group, true);
    let edit = world.set(ann, group, "key", "1");
    world.run_for(Duration::from_secs(3));
    assert!(world.is_saved(edit));
    world.kill(ann);
    (3..5).for_each(|seat| world.kill(relay(seat)));
    absent.iter().for_each(|seat| world.start(relay(*seat)));
    set_full(&mut world, 0, group, false);
    world.start(bob);
    world.open(bob, group);
    (world, bob, group)
}

#[test]
fn a_once_full_relay_bears_witness_without_the_relay_whose_edit_it_turned_away() {
    let (world, bob, group) = once_full_before_two_relays_die(&[]);
    assert_first_relay_bears_witness(world, bob, group);
}

#[test]
fn so_it_does_after_a_restart() {
    let (mut world, bob, group) = once_full_before_two_relays_die(&[]);
    world.kill(relay(0));
    world.start(relay(0));
    assert_first_relay_bears_witness(world, bob, group);
}

#[test]
fn so_it_does_after_a_restart_that_follows_thirty_thousand_offers() {
    assert_witness_after_thirty_thousand_offers(1);
}

/// It has no room left to note how far the offers of Ann's edit reached.
#[test]
#[should_panic(expected = "the board stayed unsynced")]
fn so_it_does_if_each_of_those_boards_has_grown_again() {
    assert_witness_after_thirty_thousand_offers(2);
}

fn assert_witness_after_thirty_thousand_offers(rounds: usize) {
    let mut world = World::new(6);
    let ([ann, bob], group) = team(&mut world);
    let other = world.group_of(ann, &[]);
    move_to(&mut world, ann, relay(4));
    world.distrust(relay(4));
    set_full(&mut world, 0, group, true);
    for number in 0..rounds * 30_000 {
        let (log, records) = (LogId { relay: relay(4), run: 1 }, Records::one(b"x"));
        let (board, after) = (number % 30_000, Head { position: number as u64 / 30_000, ..Head::START });
        let topic = tessellate_wire::Topic::Board(tessellate_sim::nth_board(other, board));
        crate::liars::tell_in(&mut world, relay(0), topic, Run { log, after, records }, Vec::new());
        world.run_for(Duration::from_micros(200));
    }
    let edit = world.set(ann, group, "key", "1");
    world.run_for(Duration::from_secs(3));
    assert!(world.is_saved(edit));
    world.kill(ann);
    [3, 4, 0].into_iter().for_each(|seat| world.kill(relay(seat)));
    world.start(relay(0));
    assert!(
        crate::synced::has_when_synced(&mut world, bob, group, 30).is_some(),
        "the board stayed unsynced"
    );
}

/// Its two peers have the first edit that it turned away, and only the dead relays have the second.
#[test]
fn a_restarted_relay_remembers_the_last_edit_that_it_turned_away() {
    let mut world = World::new(6);
    let ([ann, bob], group) = team(&mut world);
    move_to(&mut world, ann, relay(4));
    world.kill(bob);
    set_full(&mut world, 0, group, true);
    for (key, dying) in [("first", 1..3), ("second", 3..5)] {
        let edit = world.set(ann, group, key, "1");
        world.run_for(Duration::from_secs(3));
        assert!(world.is_saved(edit));
        dying.for_each(|seat| world.kill(relay(seat)));
    }
    world.kill(ann);
    world.kill(relay(0));
    (0..3).for_each(|seat| world.start(relay(seat)));
    world.start(bob);
    world.open(bob, group);
    let is_synced = |world: &mut World| world.device(bob).board_status(group.first_board()).is_synced;
    assert!(!world.run_within(Duration::from_secs(30), is_synced));
    assert!(world.board(bob, group).contains_key("first"));
}

#[test]
fn but_not_while_its_two_peers_lack_that_edit_too() {
    let (mut world, bob, group) = once_full_before_two_relays_die(&[1, 2]);
    let is_synced = |world: &mut World| world.device(bob).board_status(group.first_board()).is_synced;
    assert!(!world.run_within(Duration::from_secs(30), is_synced));
}

fn assert_first_relay_bears_witness(mut world: World, bob: Dev, group: GroupId) {
    world.act(bob, |core| core.sync_board(group.first_board()));
    let is_synced = |world: &mut World| world.device(bob).board_status(group.first_board()).is_synced;
    assert!(world.run_within(Duration::from_secs(15), is_synced), "the board stayed unsynced");
    assert!(world.board(bob, group).contains_key("key"));
    let owner = world.federation().owner(relay(0), group.shard());
    assert!(world.status(owner).unwrap().is_repaired);
}

#[test]
fn a_writer_leaves_a_full_relay_for_two_that_have_room_and_have_yet_to_catch_up() {
    let (mut world, [ann, _], group) = once_full_beside_two_dead_relays(&[0, 1]);
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Repair(RepairMessage::Changes(_))) => Fate::Drop,
        _ => Fate::Deliver,
    });
    set_full(&mut world, 2, group, true);
    let edit = world.set(ann, group, "later", "1");
    assert!(world.run_within(Duration::from_secs(8), |world| world.is_saved(edit)), "it stayed unsaved");
}

#[test]
fn a_node_whose_disk_hangs_copies_nothing_that_syncs_show_it_to_lack() {
    let mut world = World::new(7);
    let ([ann, bob], group) = team(&mut world);
    let hung = world.federation().owner(relay(1), group.shard());
    move_to(&mut world, bob, relay(2));
    // As a device does whose witness lags.
    world.tamper(move |packet| match request_from(packet, ann) {
        Some(Request::AskWitnesses { .. } | Request::Submit { .. }) => {
            let prompt =
                Request::Prompt { board: group.first_board(), relays: [relay(1)].into_iter().collect() };
            let message = Message::ToRelay(ToRelay::Request(prompt));
            Fate::Replace(vec![packet.clone(), Packet { message, ..*packet }])
        }
        _ => Fate::Deliver,
    });
    world.feed_node(hung, |core| core.set_disk_behind(true));
    world.run_for(Duration::from_secs(3));
    let copied = |world: &mut World| world.status(hung).unwrap().records_copied;
    let before = copied(&mut world);
    for edit in 0..10 {
        world.set(ann, group, &edit.to_string(), "1");
        world.run_for(ms(500));
        [ann, bob].into_iter().for_each(|it| world.act(it, |core| core.sync_board(group.first_board())));
        world.run_for(ms(1500));
    }
    assert_eq!(copied(&mut world), before, "records piled up behind the disk");
    world.feed_node(hung, |core| core.set_disk_behind(false));
    world.run_until("it has caught up", |world| copied(world) >= before + 10);
    world.settle();
}

#[test]
fn a_node_whose_disk_overflows_takes_no_epochs_and_still_serves_no_removed_device() {
    let mut world = World::new(8);
    let ([ann, bob, eve], group) = team(&mut world);
    let hung = world.federation().owner(relay(1), group.shard());
    move_to(&mut world, bob, relay(1));
    pin(&mut world, eve, relay(1));
    let set_hanging = |world: &mut World, hangs: bool| {
        world.feed_node(hung, |core| {
            core.set_disk_behind(hangs);
            core.set_disk_overflowing(hangs);
        })
    };
    // The acceptor's tables have capital letters.
    let epoch_rows = |world: &mut World| world.store(hung).scan(&b"A"[..]..&b"Z"[..], usize::MAX);
    set_hanging(&mut world, true);
    world.run_for(ms(100));
    let before = epoch_rows(&mut world);
    world.commit(bob, group, Change::Rotate);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.set(ann, group, "secret", "1");
    await_key(&mut world, bob, group, "secret");
    world.run_for(Duration::from_secs(10));
    assert!(epoch_rows(&mut world) == before, "epochs piled up behind the disk");

    set_hanging(&mut world, false);
    world.run_until("it has learnt them", |world| epoch_rows(world) != before);
    world.settle();
    assert!(!world.board(eve, group).contains_key("secret"));
}
