//! What members show while the last edits of a removed writer are in doubt.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::log::{Head, LogId};
use tessellate_wire::{GroupId, Hash, RelayId, Rng, Topic};

use crate::removal::merge_a_removed_writers_edit;
use crate::{cut_from_peers, message_to, move_to, pin, request_from, team};

/// Runs for `span`, and returns the longest stretch in which the members' boards were not all the same.
fn longest_difference(world: &mut World, members: &[Dev], group: GroupId, span: Duration) -> Duration {
    const STEP: Duration = Duration::from_millis(250);
    let (mut longest, mut current) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..span.as_millis() / STEP.as_millis() {
        world.run_for(STEP);
        let first = world.board(members[0], group);
        let differ = members.iter().any(|member| world.board(*member, group) != first);
        current = if differ { current + STEP } else { Duration::ZERO };
        longest = longest.max(current);
    }
    longest
}

/// Eve edits while her relay is cut off and she is removed, and perhaps every relay then loses power.
/// Minutes later she is added and removed once more.
fn longest_difference_over_a_guest(seed: u64) -> Duration {
    let (mut world, mut rng) = (World::new(seed), Rng::seed_from_u64(seed));
    let ([ann, bob, cat, dan, eve], group) = team(&mut world);
    let (members, user) = ([ann, bob, cat, dan], world.user(eve));
    for member in [bob, cat] {
        if rng.random() {
            world.commit(ann, group, Change::SetRole { user: world.user(member), role: Role::Viewer });
        }
        if rng.random() {
            move_to(&mut world, member, relay(4));
        }
    }
    world.run_for(Duration::from_secs(2));
    let mut longest = Duration::ZERO;
    for round in 0..2 {
        let cut_at = rng.random_range(0..20);
        let removal = world.change(ann, group, Change::Remove { user });
        for step in 0..20 {
            if step == cut_at {
                cut_from_peers(&mut world, relay(4));
            }
            _ = world.try_set(eve, group, &format!("{round} {step}"), "eve");
            world.run_for(ms(rng.random_range(1..60)));
        }
        if rng.random() {
            RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
            world.run_for(Duration::from_secs(2));
        }
        world.end_faults();
        longest = longest.max(longest_difference(&mut world, &members, group, Duration::from_secs(100)));
        assert!(world.outcome(ann, removal).is_some_and(|outcome| outcome.is_ok()));
        if round == 0 {
            world.commit(ann, group, Change::Add { users: vec![user], role: Role::Editor });
            longest = longest.max(longest_difference(&mut world, &members, group, Duration::from_secs(100)));
        }
    }
    world.settle();
    longest
}

#[test]
fn members_do_not_differ_for_long_over_a_guest_that_comes_and_goes() {
    // Whether a seed has a member merge an edit that does not count depends on timing, so one run is scripted.
    let (mut world, [ann, bob, _], group) = merge_a_removed_writers_edit(1, Role::Viewer);
    world.heal();
    let scripted = longest_difference(&mut world, &[ann, bob], group, Duration::from_secs(100));
    assert!(!world.board(bob, group).contains_key("late"), "no member merged an edit that did not count");
    let longest = (0..12).map(longest_difference_over_a_guest).fold(scripted, Duration::max);
    assert!(longest < Duration::from_secs(10), "boards differed for {longest:?}");
}

/// As the command line does: each run ends once the board is synced and flushed, or after two seconds.
#[test]
fn a_device_that_never_runs_for_long_still_settles_a_doubtful_edit() {
    for role in [Role::Editor, Role::Viewer] {
        let (mut world, [ann, bob, _], group) = merge_a_removed_writers_edit(1, role);
        world.run_for(Duration::from_secs(2));
        world.kill(bob);
        world.heal();
        world.run_for(Duration::from_secs(10));
        let has_finished = (0..3).any(|_| {
            world.restart(bob);
            world.run_within(Duration::from_secs(2), |world| {
                let status = world.device(bob).board_status(group.first_board());
                status.is_synced && status.unsaved == 0
            })
        });
        let shown = world.board(bob, group);
        world.kill(bob);
        world.run_for(Duration::from_secs(2));
        assert!(has_finished);
        assert_eq!(shown, world.board(ann, group), "as {role:?}");
    }
}

#[test]
fn a_reader_is_not_synced_without_a_saved_edit_whose_author_is_being_removed() {
    for head_start in (0..900).step_by(15) {
        let mut world = World::new(head_start);
        let ([ann, bob, eve], group) = team(&mut world);
        world.close(bob, group);
        let edit = world.set(eve, group, "key", "eve");
        world.run_for(Duration::from_secs(2));
        assert!(world.is_saved(edit));
        world.change(ann, group, Change::Remove { user: world.user(eve) });
        world.run_for(ms(head_start));
        world.open(bob, group);
        world
            .run_until("it is synced", |world| world.device(bob).board_status(group.first_board()).is_synced);
        assert!(world.board(bob, group).contains_key("key"), "opened {head_start} ms after the request");
    }
}

/// The page comes only after the witnesses have answered, and after the removal.
#[test]
fn witnesses_from_before_a_removal_do_not_settle_its_writers_edits() {
    let mut world = World::new(1);
    let ([ann, bob, eve], group) = team(&mut world);
    world.close(bob, group);
    world.set(eve, group, "key", "eve");
    world.run_for(Duration::from_secs(2));
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Page { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.open(bob, group);
    world.run_for(ms(500));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(ms(300));
    world.stop_tampering();
    world.run_until("it is synced", |world| world.device(bob).board_status(group.first_board()).is_synced);
    assert!(world.board(bob, group).contains_key("key"));
}

/// Relay 4 is cut off while Ann removes Dan and Eve. There Eve builds on Dan's edit, and Bob on hers.
/// All three are then gone, so Ann must find both by herself.
fn build_on_two_removed_writers(seed: u64, dans_value: &str) {
    let mut world = World::new(seed);
    let ([ann, bob, dan, eve], group) = team(&mut world);
    for device in [bob, dan, eve] {
        move_to(&mut world, device, relay(4));
        pin(&mut world, device, relay(4));
    }
    // An oversized edit leaves only once its blob is saved.
    world.tamper(move |packet| match request_from(packet, dan) {
        Some(Request::Submit { topic: Topic::Board(_), .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.set(dan, group, "key", dans_value);
    world.run_for(Duration::from_secs(1));
    cut_from_peers(&mut world, relay(4));
    world.stop_tampering();
    world.reset_connections(dan);
    for (writer, earlier, value) in [(eve, dans_value, "eve"), (bob, "eve", "bob")] {
        world.run_until("it has the last edit", |world| {
            world.board(writer, group).get("key").is_some_and(|value| value == earlier)
        });
        world.set(writer, group, "key", value);
    }
    world.run_for(ms(100));
    for device in [dan, eve] {
        world.commit(ann, group, Change::Remove { user: world.user(device) });
    }
    [bob, dan, eve].into_iter().for_each(|device| world.destroy(device));
    world.close(ann, group);
    world.heal();
    world.run_for(Duration::from_secs(30));
    world.open(ann, group);
    world.run_until("it is synced", |world| world.device(ann).board_status(group.first_board()).is_synced);
    assert_eq!(world.board(ann, group).get("key").map(String::as_str), Some("bob"), "seed {seed}");
}

#[test]
fn a_needed_edit_does_not_hide_the_one_that_it_needs_in_turn() {
    (0..6).for_each(|seed| build_on_two_removed_writers(seed, "dan"));
}

#[test]
fn a_needed_edit_is_merged_once_its_blob_has_come() {
    (0..6).for_each(|seed| build_on_two_removed_writers(seed, &"x".repeat(100_000)));
}

/// Bob's saved edit builds on an unsaved one of Eve, who is removed. Neither returns. Ann's relay keeps
/// naming a record that it does not deliver, so she is behind when the witnesses agree.
#[test]
fn a_reader_that_is_behind_its_relay_is_not_synced_without_a_needed_edit() {
    let mut world = World::new(1);
    let ([ann, bob, eve], group) = team(&mut world);
    world.close(ann, group);
    for device in [bob, eve] {
        move_to(&mut world, device, relay(4));
        pin(&mut world, device, relay(4));
    }
    cut_from_peers(&mut world, relay(4));
    world.set(eve, group, "key", "eve");
    world.run_until("Bob has it", |world| world.board(bob, group).contains_key("key"));
    world.set(bob, group, "key", "bob");
    world.run_for(ms(100));
    [bob, eve].into_iter().for_each(|device| world.destroy(device));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.heal();
    world.run_for(Duration::from_secs(30));

    world.distrust(relay(0));
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Heads { topic: Topic::Board(_), heads, .. }) = &mut packet.message
            && packet.from.relay() == Some(relay(0))
        {
            heads.push((LogId { relay: relay(0), run: 1 }, Head { position: 1, hash: Hash::ZERO }));
        }
        Fate::Deliver
    });
    world.open(ann, group);
    world.run_until("it is synced", |world| world.device(ann).board_status(group.first_board()).is_synced);
    assert_eq!(world.board(ann, group).get("key").map(String::as_str), Some("bob"));
}
