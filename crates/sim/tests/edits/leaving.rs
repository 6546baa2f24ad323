//! A relay that answers pings and does not help can hold a device only so long.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Lie, Message, Packet, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::epoch::{Denial, EpochReply};
use tessellate_wire::{GroupId, RelayId, Topic};

use crate::{count_events, message_to, meter, move_to, relay_of, request_from, team};

/// Waits until the device is at the relay, and returns how long it stays.
fn stay(world: &mut World, device: Dev, at: RelayId) -> Duration {
    world.run_until("it has come", |world| relay_of(world, device) == Some(at));
    let came = world.now();
    world.run_until("it has left", |world| relay_of(world, device).is_some_and(|relay| relay != at));
    world.now() - came
}

/// The relay gives the device none of the messages that `is_withheld` picks.
fn withhold(world: &mut World, liar: RelayId, device: Dev, is_withheld: fn(&ToDevice) -> bool) {
    world.distrust(liar);
    world.tamper(move |packet| match message_to(packet, device) {
        Some(message) if packet.from.relay() == Some(liar) && is_withheld(message) => Fate::Drop,
        _ => Fate::Deliver,
    });
}

#[test]
fn a_relay_that_a_device_has_come_back_to_gets_no_second_chance() {
    let mut world = World::new(1);
    let ([ann, _], _) = team(&mut world);
    withhold(&mut world, relay(2), ann, |message| matches!(message, ToDevice::Heads { .. }));
    world.prefer_relay(ann, relay(2));
    let [first, second] = [(); 2].map(|()| stay(&mut world, ann, relay(2)));
    assert!(first > Duration::from_secs(8) && second < Duration::from_secs(4), "{first:?}, then {second:?}");
}

#[test]
fn a_complaint_made_while_settling_in_counts_as_soon_as_that_is_over() {
    let mut world = World::new(2);
    let ([ann, _], _) = team(&mut world);
    withhold(&mut world, relay(1), ann, |message| matches!(message, ToDevice::Heads { .. }));
    world.run_for(Duration::from_secs(5));
    world.kill(relay(0));
    let stay = stay(&mut world, ann, relay(1));
    assert!((ms(9_500)..ms(12_000)).contains(&stay), "{stay:?}");
}

#[test]
fn a_device_stays_away_from_a_relay_that_kept_behind_in_epochs() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    world.make_liar(relay(4), &[Lie::IgnoreRemovals], 1.0);
    world.commit(ann, group, Change::Rotate);
    world.run_for(Duration::from_secs(2));
    move_to(&mut world, bob, relay(4));
    stay(&mut world, bob, relay(4));
    assert!(!world.run_within(Duration::from_secs(50), |world| relay_of(world, bob) == Some(relay(4))));
}

#[test]
fn a_relay_that_brings_no_third_receipt_is_left_without_being_sent_the_edit_once_more() {
    let mut world = World::new(4);
    let ([ann, _], group) = team(&mut world);
    world.run_for(Duration::from_secs(5));
    world.distrust(relay(0));
    let submits = meter(&mut world, move |packet| {
        let is_edit =
            matches!(request_from(packet, ann), Some(Request::Submit { topic: Topic::Board(_), .. }));
        usize::from(is_edit && packet.to.relay() == Some(relay(0)))
    });
    let recalls = meter(&mut world, move |packet| {
        let is_recall =
            matches!(request_from(packet, ann), Some(Request::Recall { topic: Topic::Board(_), .. }));
        usize::from(is_recall && packet.to.relay() == Some(relay(0)))
    });
    world.tamper(move |packet| match packet.message {
        Message::ToDevice(ToDevice::Receipt(_)) if packet.from.relay() == Some(relay(0)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.set(ann, group, "key", "1");
    let stay = stay(&mut world, ann, relay(0));
    assert!(stay < Duration::from_secs(17), "{stay:?}");
    assert_eq!((submits.get(), recalls.get()), (1, 1));
}

#[test]
fn a_newcomer_whose_relay_hides_its_welcome_joins_within_twenty_seconds() {
    assert!(joins_although_its_welcome_is_hidden(|_, _| {}));
}

/// A move would set the upload back, and anyone can send a false invitation.
#[test]
#[should_panic(expected = "it waits for its upload")]
fn so_does_a_newcomer_that_is_uploading() {
    let upload = |world: &mut World, bob| {
        let board = world.group_of(bob, &[]).first_board();
        world.narrow(bob, 64, 500);
        world.attach_in_pieces(bob, board, &[7; 900_000], 100_000).unwrap();
    };
    assert!(joins_although_its_welcome_is_hidden(upload), "it waits for its upload");
}

fn joins_although_its_welcome_is_hidden(prepare: fn(&mut World, Dev)) -> bool {
    let mut world = World::new(5);
    let ([ann], group) = team(&mut world);
    let [bob] = world.add_users();
    move_to(&mut world, bob, relay(4));
    prepare(&mut world, bob);
    world.run_for(ms(5_000));
    world.distrust(relay(4));
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Epoch { reply, .. }) = &mut packet.message
            && (packet.from.relay(), packet.to) == (Some(relay(4)), bob.into())
        {
            *reply = EpochReply::Denied(Denial::NotMember { epoch: None });
        }
        Fate::Deliver
    });
    world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
    world.run_within(Duration::from_secs(20), |world| world.is_member(bob, group))
}

#[test]
#[should_panic(expected = "the lie holds the device")]
fn a_relay_that_drops_edits_gains_no_time_by_calling_itself_and_another_busy() {
    let stay_with = |seed, is_excused| {
        let mut world = World::new(seed);
        let ([ann], group) = team(&mut world);
        world.run_for(Duration::from_secs(30));
        world.distrust(relay(0));
        world.tamper(move |packet| match &mut packet.message {
            Message::ToRelay(ToRelay::Request(Request::Submit { .. }))
                if packet.to.relay() == Some(relay(0)) =>
            {
                Fate::Drop
            }
            Message::ToDevice(ToDevice::Pong(pong))
                if is_excused && packet.from.relay() == Some(relay(0)) =>
            {
                pong.busy.insert(relay(1));
                let excuse = Packet { message: Message::ToDevice(ToDevice::Congested), ..packet.clone() };
                Fate::Replace(vec![packet.clone(), excuse])
            }
            _ => Fate::Deliver,
        });
        world.run_for(Duration::from_secs(5));
        world.set(ann, group, "key", "1");
        stay(&mut world, ann, relay(0))
    };
    for seed in 0..64 {
        let [silent, excused] = [false, true].map(|is_excused| stay_with(seed, is_excused));
        assert!(excused < silent + ms(5_000), "the lie holds the device for {excused:?}, not {silent:?}");
    }
}

#[test]
fn a_relay_that_has_sat_on_a_change_gets_only_one_more_reminder_when_the_device_is_back() {
    let mut world = World::new(6);
    let ([ann], group) = team(&mut world);
    world.run_for(Duration::from_secs(30));
    world.distrust(relay(0));
    // No other relay prompts it in the few seconds before it goes home.
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Prompt { .. }, .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.change(ann, group, Change::SetTitle { title: "new".into() });
    let [_, second] = [(); 2].map(|()| stay(&mut world, ann, relay(0)));
    assert!(second < Duration::from_secs(10), "{second:?}");
}

#[test]
fn a_newcomer_that_opens_the_board_joins_though_its_relay_hides_the_invitation() {
    let mut world = World::new(7);
    let ([ann], group) = team(&mut world);
    let [bob] = world.add_users();
    move_to(&mut world, bob, relay(4));
    world.run_for(Duration::from_secs(5));
    withhold(&mut world, relay(4), bob, |message| {
        matches!(message, ToDevice::Changed { .. } | ToDevice::Run { topic: Topic::Inbox(_), .. })
    });
    world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
    world.run_for(Duration::from_secs(1));
    world.open(bob, group);
    assert!(world.run_within(Duration::from_secs(2), |world| world.is_member(bob, group)));
}

#[test]
fn a_device_with_the_board_closed_hears_of_a_removal_that_its_relay_hides() {
    for hides_witnesses in [false, true] {
        let mut world = World::new(8);
        let ([ann, bob], group) = team(&mut world);
        world.close(bob, group);
        world.run_for(Duration::from_secs(5));
        world.make_liar(relay(1), &[Lie::IgnoreRemovals], 1.0);
        world.tamper(move |packet| match message_to(packet, bob) {
            Some(ToDevice::Witness(witness))
                if hides_witnesses && witness.statement.topic.group().is_some() =>
            {
                if packet.from.relay() == Some(relay(1)) { Fate::Drop } else { Fate::Deliver }
            }
            _ => Fate::Deliver,
        });
        if !hides_witnesses {
            world.allow_idle_tamper();
        }
        world.commit(ann, group, Change::Remove { user: world.user(bob) });
        assert!(world.run_within(Duration::from_secs(45), |world| !world.is_member(bob, group)));
    }
}

#[test]
fn a_device_hears_of_hidden_edits_to_all_its_closed_boards_within_two_idle_checks() {
    let mut world = World::new(8);
    let ([ann, bob], first) = team(&mut world);
    let mut groups = vec![first];
    groups.extend((0..5).map(|_| world.group_of(ann, &[bob])));
    world.run_for(Duration::from_secs(30));
    groups.iter().for_each(|group| world.close(bob, *group));
    world.run_for(Duration::from_secs(5));
    withhold(&mut world, relay(1), bob, |message| matches!(message, ToDevice::Changed { .. }));
    let told = |world: &World| -> Vec<usize> {
        let hints = |group: &GroupId| {
            count_events(world, bob, |event| *event == Event::Changed { board: group.first_board() })
        };
        groups.iter().map(hints).collect()
    };
    assert_eq!(told(&world), [0; 6]);
    groups.iter().for_each(|group| _ = world.set(ann, *group, "key", "1"));
    for _ in 0..2 {
        world.run_for(2 * world.device_config.idle_check_every);
        assert_eq!(told(&world), [1; 6], "each is reported once");
    }
}
