//! A closed board has news only if it has an edit that the app has not seen.

use std::collections::BTreeSet;
use std::time::Duration;

use tessellate_device::membership::Change;
use tessellate_device::{Event, YrsDocument};
use tessellate_sim::{Dev, Fate, Message, World, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::log::{Head, Run};
use tessellate_wire::{GroupId, Topic};

use crate::snapshots::{ask_for_snapshot, ask_to_confirm, await_trim};
use crate::{await_key, count_events, meter, pin, relay_of, request_from, snapshots, team};

/// Whether the app is told, by now or after either of two restarts.
fn has_news(world: &mut World, device: Dev, group: GroupId) -> bool {
    let told = |world: &World| {
        count_events(world, device, |event| *event == Event::Changed { board: group.first_board() })
    };
    let before = told(world);
    for _ in 0..2 {
        world.run_for(3 * world.device_config.idle_check_every);
        world.restart(device);
    }
    world.run_for(Duration::from_secs(5));
    told(world) > before
}

#[test]
fn edits_that_were_made_or_seen_before_closing_are_no_news_and_cost_no_fetch() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.set(bob, group, "own", "1");
    world.set(ann, group, "seen", "1");
    await_key(&mut world, bob, group, "seen");
    world.run_for(Duration::from_secs(1));
    let fetches = meter(&mut world, move |packet| {
        matches!(request_from(packet, bob), Some(Request::Fetch { topic: Topic::Board(_), .. })).into()
    });
    world.close(bob, group);
    assert!(!has_news(&mut world, bob, group));
    assert_eq!(fetches.get(), 0);
    world.set(ann, group, "unseen", "1");
    assert!(has_news(&mut world, bob, group));
    assert!(has_news(&mut world, bob, group), "it stays news");
    assert_eq!(fetches.get(), 1);

    world.open(bob, group);
    await_key(&mut world, bob, group, "unseen");
    world.close(bob, group);
    assert!(!has_news(&mut world, bob, group));
}

#[test]
fn nor_are_those_that_a_device_had_merged_when_it_was_killed() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    world.set(ann, group, "seen", "1");
    await_key(&mut world, bob, group, "seen");
    world.run_for(Duration::from_secs(1));
    world.kill(bob);
    world.close(bob, group);
    world.start(bob);
    assert!(!has_news(&mut world, bob, group));
}

#[test]
fn own_edits_that_leave_later_and_the_fences_of_a_removal_are_no_news_and_hide_none() {
    let mut world = World::new(3);
    let ([ann, bob, eve], group) = team(&mut world);
    world.isolate(bob);
    (0..50).for_each(|key| _ = world.set(bob, group, &key.to_string(), &"x".repeat(1_000)));
    world.close(bob, group);
    world.heal();
    await_key(&mut world, ann, group, "49");
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    assert!(!has_news(&mut world, bob, group));

    world.open(bob, group);
    world.set(bob, group, "own", "1");
    world.close(bob, group);
    await_key(&mut world, ann, group, "own");
    world.run_for(Duration::from_secs(1));
    let is_told = |world: &mut World| count_events(world, bob, |it| matches!(it, Event::Changed { .. })) > 0;
    assert!(!is_told(&mut world));
    world.set(ann, group, "unseen", "1");
    assert!(world.run_within(Duration::from_secs(1), is_told));
}

#[test]
fn what_an_unwatched_board_merges_is_news_even_if_the_device_stops_with_it_open() {
    let mut world = World::new(134_000_000);
    let ([ann, bob], group) = team(&mut world);
    let board = group.first_board();
    let has_news_after_a_stop = |world: &mut World| {
        world.run_for(Duration::from_secs(1));
        world.act(bob, |core| core.checkpoint());
        world.run_for(Duration::from_secs(1));
        world.kill(bob);
        world.close(bob, group);
        world.start(bob);
        has_news(world, bob, group)
    };
    world.act(bob, |core| core.set_watched(board, false));
    world.set(ann, group, "late", "1");
    await_key(&mut world, bob, group, "late");
    assert!(has_news_after_a_stop(&mut world));

    for is_looked_at in [false, true] {
        world.run_until("the board is open", |world| {
            world.act(bob, |core| core.open_unwatched_board(board, YrsDocument::new(1)).is_ok())
        });
        world.act(bob, |core| [is_looked_at, false].map(|is_watched| core.set_watched(board, is_watched)));
        assert_eq!(has_news_after_a_stop(&mut world), !is_looked_at);
    }
}

#[test]
fn checking_a_snapshot_in_the_background_neither_makes_news_nor_ends_it() {
    for is_seen in [true, false] {
        let mut world = snapshots::world(4, 5_000);
        let ([ann, bob], group) = team(&mut world);
        world.set(ann, group, "first", "1");
        await_key(&mut world, bob, group, "first");
        world.close(bob, group);
        if !is_seen {
            world.set(ann, group, "second", "1");
        }
        world.run_for(Duration::from_secs(30));
        ask_for_snapshot(&mut world, ann, 0, group);
        world.run_for(Duration::from_secs(5));
        ask_to_confirm(&mut world, bob, 1, group);
        await_trim(&mut world, group);
        assert_eq!(has_news(&mut world, bob, group), !is_seen);
    }
}

#[test]
fn news_does_not_wait_for_the_end_of_such_a_check() {
    let mut world = snapshots::world(4, 5_000);
    let ([ann, bob], group) = team(&mut world);
    world.set(ann, group, "first", "1");
    await_key(&mut world, bob, group, "first");
    world.close(bob, group);
    world.run_for(Duration::from_secs(30));
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(5));
    ask_to_confirm(&mut world, bob, 1, group);
    let is_told = |world: &World| world.events(bob).contains(&Event::Changed { board: group.first_board() });
    assert!(!world.run_within(Duration::from_millis(500), |world| is_told(world)));
    world.set(ann, group, "second", "1");
    assert!(world.run_within(Duration::from_secs(1), |world| is_told(world)), "it is not told");
}

/// It puts more records in the place of Ann's edit than her log has, and none is an edit.
#[test]
fn a_relay_cannot_hide_news_behind_records_of_its_own_making() {
    let mut world = World::new(5);
    let ([ann, bob], group) = team(&mut world);
    pin(&mut world, bob, relay(1));
    world.close(bob, group);
    world.distrust(relay(1));
    world.tamper(move |packet| {
        if let (Message::ToDevice(ToDevice::Page { runs, .. }), true) =
            (&mut packet.message, packet.to == bob.into())
        {
            let made_up =
                |run: &Run| Run { after: Head::START, records: [[0], [1]].into_iter().collect(), ..*run };
            *runs = runs.iter().map(made_up).collect();
        }
        Fate::Deliver
    });
    world.set(ann, group, "key", "1");
    assert!(has_news(&mut world, bob, group));
}

/// More boards are peeked at than can be at once, and the reader's relay dies meanwhile.
#[test]
fn among_many_closed_boards_just_those_with_anothers_edit_have_news() {
    for seed in 0..4 {
        let mut world = World::new(seed);
        let [ann, bob] = world.add_users();
        let groups: Vec<GroupId> = (0..60).map(|_| world.group_of(ann, &[bob])).collect();
        for group in &groups {
            world.set(bob, *group, "key", "own");
            world.close(bob, *group);
        }
        world.run_for(Duration::from_secs(5));
        world.kill(bob);
        let edited: BTreeSet<GroupId> = groups.iter().copied().filter(|group| group.0[0] % 3 > 0).collect();
        edited.iter().for_each(|group| _ = world.set(ann, *group, "news", "1"));
        world.run_for(Duration::from_secs(5));
        let told = |world: &World| -> BTreeSet<GroupId> {
            let is_told =
                |group: &GroupId| world.events(bob).contains(&Event::Changed { board: group.first_board() });
            groups.iter().copied().filter(is_told).collect()
        };
        world.start(bob);
        world.run_until("it is told of one", |world| !told(world).is_empty());
        assert_ne!(told(&world), edited);
        let own = relay_of(&world, bob).unwrap();
        [own, own.others().next().unwrap()].into_iter().for_each(|relay| world.kill(relay));
        world.run_for(Duration::from_secs(15));
        assert_eq!(told(&world), edited);
    }
}

/// An open bug: only its plaintext tells such an edit from others.
#[test]
#[should_panic(expected = "it is told")]
fn the_removal_of_an_attachment_that_the_board_never_showed_is_no_news() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let board = group.first_board();
    let id = world.act(ann, |core| core.add_attachment(board, &[7; 100])).unwrap();
    world.set(ann, group, "seen", "1");
    await_key(&mut world, bob, group, "seen");
    world.run_for(Duration::from_secs(1));
    world.close(bob, group);
    assert!(!has_news(&mut world, bob, group));
    world.act(ann, |core| core.remove_attachment(board, id)).unwrap();
    assert!(!has_news(&mut world, bob, group), "it is told");
}
