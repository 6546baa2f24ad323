//! A standby bridges the stalls of a device's relay, and nobody moves.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, Setup, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::{GroupId, Topic};

use crate::alarms::{count_moves, pair, pair_in_many_groups, time_to_see};
use crate::cells::{gateway_of, owner};
use crate::{count_events, message_to, relay_of, request_from, subscribed_by};

/// Ann and Cy in Washington, whose standbys are with Bob in Frankfurt.
fn trio(setup: Setup) -> (World, [Dev; 3], GroupId) {
    let (mut world, [ann, bob], group) = pair(setup);
    let [.., cy]: [Dev; 4] = world.add_users();
    world.commit(ann, group, Change::Add { users: vec![world.user(cy)], role: Role::Editor });
    world.run_until("he has joined", |world| world.is_member(cy, group));
    world.open(cy, group);
    world.run_for(Duration::from_secs(40));
    (world, [ann, bob, cy], group)
}

fn count_bridged(world: &mut World, device: Dev) -> Rc<Cell<usize>> {
    world.meter_or_none(move |packet| {
        matches!(message_to(packet, device), Some(ToDevice::Bridged { .. })).into()
    })
}

fn count_copies(world: &mut World, device: Dev) -> Rc<Cell<usize>> {
    world.meter_or_none(move |packet| {
        let is_abroad = packet.to.relay() != Some(relay(0));
        (is_abroad && matches!(request_from(packet, device), Some(Request::Submit { .. }))).into()
    })
}

/// Each types a key every 100 ms while Washington stalls for `stall`, and for a second before and after. Returns the
/// longest that any key took to show on another's board.
fn type_through_a_stall(world: &mut World, team: &[Dev], group: GroupId, stall: Duration) -> Duration {
    let (stalls_at, mut unseen, mut longest) = (world.now() + ms(1000), Vec::new(), Duration::ZERO);
    for step in 0..(2000 + stall.as_millis() as usize) / 10 {
        let now = world.now();
        if now == stalls_at {
            world.pause(relay(0));
        } else if now == stalls_at + stall {
            world.resume(relay(0));
        }
        if let Some(&author) = team.get(step % 10).filter(|_| now < stalls_at + stall + ms(500)) {
            let key = now.0.to_string();
            world.set(author, group, &key, "1");
            unseen.extend(team.iter().map(|viewer| (*viewer, key.clone(), now)));
        }
        world.run_for(ms(10));
        unseen.retain(|(viewer, key, _)| !world.board(*viewer, group).contains_key(key));
        longest = unseen.iter().map(|(.., at)| world.now() - *at).fold(longest, Duration::max);
    }
    longest
}

#[test]
fn repeated_stalls_cost_no_move_no_subscription_and_hardly_any_time() {
    for seed in 0..3 {
        let (mut world, team @ [ann, _, cy], group) =
            trio(Setup { owners: [1 + seed as usize; 5], ..Setup::new(seed) });
        let moves = count_moves(&mut world);
        let subscriptions = world
            .meter_or_none(move |packet| subscribed_by(packet, ann).chain(subscribed_by(packet, cy)).count());
        world.take_traffic(ann);
        for stall_ms in [100, 500, 200, 400, 300, 500, 500] {
            let took = type_through_a_stall(&mut world, &team, group, ms(stall_ms));
            assert!(took <= ms(stall_ms + 80).min(ms(320)), "{took:?} in {stall_ms} ms, with seed {seed}");
        }
        assert_eq!((moves.get(), subscriptions.get(), world.take_traffic(ann).dials), (0, 0, 0));
        assert_eq!(count_events(&world, ann, |event| matches!(event, Event::Republished { .. })), 0);
        world.settle();
    }
}

#[test]
fn edits_go_on_showing_from_the_stall_until_the_move() {
    for seed in 0..3 {
        let (mut world, team @ [ann, ..], group) = trio(Setup::new(seed));
        let took = type_through_a_stall(&mut world, &team, group, ms(3000));
        assert!(took <= ms(320), "{took:?} with seed {seed}");
        world.run_until("she is home", |world| relay_of(world, ann) == Some(relay(0)));
        world.settle();
    }
}

#[test]
fn the_first_edit_of_a_quiet_board_is_shown_and_saved_during_a_stall() {
    for after_ms in [0, 100, 200] {
        let (mut world, [ann, _, cy], group) = trio(Setup::new(after_ms));
        world.pause(relay(0));
        world.run_for(ms(after_ms));
        assert!(time_to_see(&mut world, ann, cy, group) < ms(320));
        let is_saved = |world: &mut World| world.device(ann).board_status(group.first_board()).unsaved == 0;
        // Frankfurt's nearest other peer is 196 ms away and back.
        assert!(world.run_within(ms(300), is_saved));
        assert_eq!(relay_of(&world, ann), Some(relay(0)));
        world.resume(relay(0));
        world.settle();
    }
}

#[test]
fn a_calm_day_has_no_copies_and_a_quiet_board_is_sent_nothing_in_a_stall() {
    let (mut world, [ann, bob, cy], group) = trio(Setup::new(3));
    let (bridged, copies) = (count_bridged(&mut world, ann), count_copies(&mut world, ann));
    for (author, viewer) in [(ann, cy), (bob, ann), (cy, bob)].repeat(20) {
        time_to_see(&mut world, author, viewer, group);
    }
    world.run_for(ms(1000));
    world.pause(relay(0));
    world.run_for(ms(500));
    world.resume(relay(0));
    world.run_for(ms(1000));
    assert_eq!((bridged.get(), copies.get()), (0, 0));
}

#[test]
fn a_standby_ignores_copies_while_the_sessions_relay_is_prompt() {
    let (mut world, [ann, bob, _], group) = trio(Setup::new(4));
    let copies = count_copies(&mut world, ann);
    world.tamper(move |packet| match request_from(packet, ann) {
        Some(Request::Submit { .. }) if packet.to.relay() == Some(relay(0)) => Fate::Delay(ms(400)),
        _ => Fate::Deliver,
    });
    for _ in 0..10 {
        assert!(time_to_see(&mut world, ann, bob, group) > ms(400));
    }
    assert_eq!(copies.get(), 1);
}

#[test]
fn a_stall_of_the_owner_behind_another_gateway_is_bridged() {
    let (mut world, [ann, bob], group) = pair(Setup { gateways: [1, 1, 0, 0, 0], ..Setup::new(5) });
    let own = owner(&world, 0, group);
    assert_ne!(gateway_of(&world, ann), Some(own));
    world.pause(own);
    assert!(time_to_see(&mut world, bob, ann, group) < ms(250));
    assert!(time_to_see(&mut world, ann, bob, group) < ms(100));
    world.resume(own);
    world.settle();
}

/// Both have been quiet for so long that they must hear the group's epoch before they seal anything.
#[test]
fn a_team_goes_on_editing_while_its_subscriptions_wait_behind_a_crowd() {
    let mut setup = Setup::new(11);
    setup.limits.read_bytes_per_turn = 500;
    let mut world = World::with(setup);
    let devices: [Dev; 100] = world.add_users();
    let locals = Vec::from_iter(devices.into_iter().step_by(5));
    let teams = Vec::from_iter(locals.chunks(2).map(|it| (it[0], it[1], world.group_of(it[0], &it[1..]))));
    world.run_for(Duration::from_secs(70));
    let answered = Rc::new(RefCell::new(Vec::new()));
    let (seen, early) = (answered.clone(), answered.clone());
    world.watch(move |packet| {
        if let Message::ToDevice(ToDevice::Heads { topic: Topic::Board(_), .. }) = packet.message {
            seen.borrow_mut().push(packet.to);
        }
    });
    let told_early = world.meter(move |packet| {
        let is_bridged =
            matches!(&packet.message, Message::ToDevice(ToDevice::Bridged { runs, .. }) if runs.is_empty());
        (is_bridged && !early.borrow().contains(&packet.to)).into()
    });
    world.starve(relay(1), 0.005);
    world.kill(relay(0));
    teams.iter().for_each(|(author, _, group)| _ = world.set(*author, *group, "key", "1"));
    let have_all =
        |world: &mut World| teams.iter().all(|(_, it, group)| world.board(*it, *group).contains_key("key"));
    assert!(world.run_within(Duration::from_secs(3), have_all));
    assert!(told_early.get() >= 5, "only {} heard the epoch ahead of their heads", told_early.get());
    world.end_faults();
    world.settle();
}

#[test]
fn a_removed_device_is_not_bridged() {
    for seed in 0..4 {
        let (mut world, [ann, bob, cy], group) = trio(Setup::new(seed));
        // She goes on naming the board, as a faulty device might.
        world.tamper(move |packet| match message_to(packet, cy) {
            Some(ToDevice::Epoch { .. } | ToDevice::Refused { .. }) => Fate::Drop,
            _ => Fate::Deliver,
        });
        world.commit(ann, group, Change::Remove { user: world.user(cy) });
        let bridged = count_bridged(&mut world, cy);
        let took = type_through_a_stall(&mut world, &[ann, bob], group, ms(500));
        assert!(took <= ms(320) && bridged.get() == 0, "{took:?}, and {} were bridged", bridged.get());
    }
}

#[test]
fn nor_is_a_newcomer_under_an_embargo_or_a_stranger() {
    let (mut world, [ann, bob, cy], group) = trio(Setup { limits: Default::default(), ..Setup::new(13) });
    for text in ["secret", "overwritten"] {
        world.set(bob, group, "note", text);
        world.run_for(ms(700));
    }
    let [.., guest, _, _, _, _, stranger]: [Dev; 10] = world.add_users();
    world.tamper(move |packet| match request_from(packet, ann) {
        Some(Request::Submit { topic: Topic::Lifts(_) | Topic::Blob(..), .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.allow_idle_tamper();
    world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Editor });
    world.run_until("he has joined", |world| world.is_member(guest, group));
    world.kill(ann);
    [guest, stranger].into_iter().for_each(|device| world.open(device, group));
    world.run_for(Duration::from_secs(40));
    let counts = [cy, guest, stranger].map(|device| count_bridged(&mut world, device));
    let warned =
        world.meter(|packet| matches!(packet.message, Message::ToDevice(ToDevice::Unheard(_))).into());
    world.pause(relay(0));
    world.set(bob, group, "key", "1");
    world.run_for(ms(1000));
    assert_eq!((counts.map(|count| count.get()), warned.get()), ([1, 0, 0], 3));
}

#[test]
fn a_closed_boards_news_comes_once_after_a_stall_and_the_open_one_stays_synced() {
    let (mut world, [ann, bob], [open, closed]) = pair_in_many_groups(Setup::new(12));
    let is_news = |event: &Event| matches!(event, Event::Changed { board } if board.group == closed);
    let news = count_events(&world, ann, is_news);
    world.pause(relay(0));
    world.set(bob, closed, "meanwhile", "1");
    assert!(time_to_see(&mut world, bob, ann, open) < ms(250));
    world.run_for(ms(250));
    world.resume(relay(0));
    assert!(
        !world.run_within(ms(3000), |world| !world.device(ann).board_status(open.first_board()).is_synced)
    );
    assert_eq!(count_events(&world, ann, is_news), news + 1);
}

#[test]
fn a_removal_that_is_committed_during_a_stall_is_not_missed() {
    for seed in 0..4 {
        let (mut world, [ann, bob], [open, closed]) = pair_in_many_groups(Setup::new(seed));
        world.change(bob, closed, Change::Remove { user: world.user(ann) });
        world.run_for(ms(60 * seed));
        world.pause(relay(0));
        world.run_for(ms(500));
        world.resume(relay(0));
        assert!(world.run_within(Duration::from_secs(3), |world| !world.is_member(ann, closed)));
        assert!(time_to_see(&mut world, bob, ann, open) < ms(250));
        world.settle();
    }
}

/// Stalls Washington, and has Bob's next edit reach Ann as `rewrite` leaves it. Returns whether she shows it.
fn shows_bridged(seed: u64, rewrite: fn(&mut u64, &mut Vec<u8>)) -> bool {
    let (mut world, [ann, bob], group) = pair(Setup::new(seed));
    world.distrust(relay(1));
    world.tamper(move |packet: &mut Packet| {
        if let Message::ToDevice(ToDevice::Bridged { epoch, runs, .. }) = &mut packet.message {
            let mut records = runs[0].records.0.to_vec();
            rewrite(epoch, &mut records);
            runs[0].records.0 = records.into();
        }
        Fate::Deliver
    });
    world.allow_idle_tamper();
    let bridged = count_bridged(&mut world, ann);
    world.pause(relay(0));
    world.set(bob, group, "key", "1");
    let is_shown = world.run_within(ms(400), |world| world.board(ann, group).contains_key("key"));
    assert_eq!(bridged.get(), 1);
    world.resume(relay(0));
    assert!(time_to_see(&mut world, bob, ann, group) < ms(150));
    assert_eq!(relay_of(&world, ann), Some(relay(0)));
    world.settle();
    is_shown
}

#[test]
fn a_bridged_edit_is_shown_only_with_its_signature_and_ahead_of_no_epoch() {
    assert!(shows_bridged(6, |_, _| ()));
    assert!(!shows_bridged(6, |_, records| *records.last_mut().unwrap() ^= 1));
    assert!(!shows_bridged(6, |epoch, _| *epoch += 1));
}

#[test]
fn a_bridged_edit_is_not_taken_for_lost_after_the_board_is_opened_again() {
    for is_delivered in [false, true] {
        let (mut world, [ann, bob], group) = pair(Setup::new(7));
        world.pause(relay(0));
        time_to_see(&mut world, bob, ann, group);
        if !is_delivered {
            world.close(ann, group);
        }
        world.resume(relay(0));
        for _ in 0..40 {
            world.run_for(ms(500));
            world.set(bob, group, "later", "1");
        }
        world.close(ann, group);
        world.open(ann, group);
        world.run_for(Duration::from_secs(60));
        assert_eq!(count_events(&world, ann, |event| matches!(event, Event::Republished { .. })), 0);
        world.settle();
    }
}

#[test]
fn a_board_that_is_opened_before_a_stall_is_bridged_in_place_of_the_last() {
    let (mut world, [ann, bob], [open, closed]) = pair_in_many_groups(Setup::new(8));
    world.close(ann, open);
    world.open(ann, closed);
    world.run_for(ms(500));
    let bridged = count_bridged(&mut world, ann);
    world.pause(relay(0));
    world.set(bob, open, "unwanted", "1");
    assert!(time_to_see(&mut world, bob, ann, closed) < ms(250));
    assert_eq!(bridged.get(), 1);
    world.resume(relay(0));
    world.settle();
}
