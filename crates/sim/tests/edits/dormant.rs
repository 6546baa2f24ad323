//! A device that changes relay takes its dormant groups along in bulk, and misses nothing by that.

use std::cell::Cell;
use std::rc::Rc;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, Setup, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::dormant::Dormant;
use tessellate_wire::{GroupId, Topic, codec};

use crate::liars::logs_at;
use crate::{count_events, message_to, meter, move_to, request_from, team};

fn with_anns_board_closed(seed: u64) -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(seed);
    let ([ann, bob], group) = team(&mut world);
    world.set(bob, group, "first", "bob");
    world.settle();
    world.close(ann, group);
    world.run_for(ms(5_000));
    (world, [ann, bob], group)
}

fn await_news(world: &mut World, device: Dev) {
    let is_told =
        |world: &mut World| count_events(world, device, |event| matches!(event, Event::Changed { .. })) > 0;
    assert!(world.run_within(ms(10_000), is_told), "the app has not heard of the edit");
}

#[test]
fn an_edit_to_a_dormant_group_is_news_whether_it_comes_between_two_sessions_or_after() {
    for is_between in [true, false] {
        let (mut world, [ann, bob], group) = with_anns_board_closed(1);
        let in_bulk = meter(&mut world, move |packet| {
            matches!(request_from(packet, ann), Some(Request::Resubscribe { .. })).into()
        });
        if is_between {
            world.isolate(ann);
        } else {
            move_to(&mut world, ann, relay(2));
        }
        world.run_for(ms(1_000));
        world.set(bob, group, "second", "bob");
        world.run_for(ms(1_000));
        world.kill(relay(0));
        world.heal();
        world.cut(ann, relay(0));
        await_news(&mut world, ann);
        assert!(in_bulk.get() > 0);
    }
}

#[test]
fn a_removed_device_that_names_the_groups_present_state_gets_no_hint() {
    let (mut world, [ann, bob], group) = with_anns_board_closed(2);
    let epoch = world.commit(ann, group, Change::Remove { user: world.user(bob) }).epoch;
    world.close(bob, group);
    world.run_for(ms(20_000));
    let topics = vec![Dormant::at(Topic::of_group(group), Some(epoch), logs_at(&mut world, relay(1), group))];
    let [hints, refusals] = [true, false].map(|is_hint| {
        world.meter_or_none(move |packet| match message_to(packet, bob) {
            Some(ToDevice::Changed { topic }) if is_hint => topic.group().is_some().into(),
            Some(ToDevice::Refused { .. }) => (!is_hint).into(),
            _ => 0,
        })
    });
    world.send_as(bob, Request::Unsubscribe { topic: Topic::of_group(group) });
    world.send_as(bob, Request::Resubscribe { topics });
    world.open(ann, group);
    world.run_for(ms(1_000));
    world.set(ann, group, "second", "ann");
    world.run_for(ms(2_000));
    assert_eq!((hints.get(), refusals.get()), (0, 1));
}

/// The single subscriptions, the bytes to the device, and the topics that the relay caches.
fn cost_of_moving_300_groups(is_restarted: bool) -> [usize; 3] {
    let mut world = World::with(Setup { owners: [1, 1, 3, 1, 1], ..Setup::new(3) });
    let [ann] = world.add_users();
    let groups = world.closed_groups(ann, 300);
    for group in &groups {
        world.open(ann, *group);
        world.set(ann, *group, "key", "1");
        world.close(ann, *group);
    }
    world.run_for(ms(60_000));
    let subscriptions = world.meter_or_none(move |packet| {
        matches!(request_from(packet, ann), Some(Request::Subscribe { topic, .. }) if topic.group().is_some())
            .into()
    });
    let bytes = meter(&mut world, move |packet| message_to(packet, ann).map_or(0, codec::size_of));
    let cached = |world: &World| -> usize {
        let nodes = world.nodes().into_iter().filter(|node| node.relay == relay(2));
        nodes.map(|node| world.status(node).unwrap().cached_topics).sum()
    };
    let before = cached(&world);
    world.prefer_relay(ann, relay(2));
    if is_restarted {
        world.restart(ann);
    }
    world.run_for(ms(4_000));
    [subscriptions.get(), bytes.get(), cached(&world).saturating_sub(before)]
}

/// A device that has just started remembers no answers.
#[test]
fn a_relay_takes_over_dormant_groups_without_caching_or_describing_them() {
    let [moved @ [subscriptions, bytes, cached], restarted] = [false, true].map(cost_of_moving_300_groups);
    println!("{moved:?} against {restarted:?}");
    assert!(subscriptions == 0 && 4 * bytes < restarted[1] && cached < 10 && restarted[2] >= 300);
}

/// The gateway refuses the whole request, and then takes all that fit.
#[test]
fn a_device_with_more_groups_than_a_session_may_have_goes_on_one_by_one() {
    let mut world = World::new(4);
    let [ann] = world.add_users();
    world.closed_groups(ann, 20);
    world.limits.subscriptions_per_session = 12;
    world.restart(relay(2));
    world.run_for(ms(30_000));
    let answers = meter(&mut world, move |packet| match message_to(packet, ann) {
        Some(ToDevice::Heads { topic: Topic::Board(_), .. }) => {
            (packet.from.relay() == Some(relay(2))).into()
        }
        _ => 0,
    });
    move_to(&mut world, ann, relay(2));
    world.run_for(ms(800));
    assert_eq!(answers.get(), 10);
}

fn without_idle_checks(seed: u64) -> World {
    let mut world = World::new(seed);
    world.device_config.idle_check_every = ms(3_600_000);
    world
}

/// With a standby at the second relay. Returns the count of witnesses that it gets of its user's mail from then on.
fn with_mail_read(world: &mut World, ann: Dev) -> Rc<Cell<usize>> {
    world.group_of(ann, &[]);
    world.run_for(ms(40_000));
    world.meter_or_none(move |packet| {
        matches!(message_to(packet, ann), Some(ToDevice::Witness(it)) if it.statement.topic.group().is_none())
            .into()
    })
}

fn revoke(world: &mut World, by: Dev, lost: Dev) {
    let lost = world.device_id(lost);
    world
        .act(by, |core| {
            core.with_membership(|groups, host| groups.revoke_device_with(host, lost, &Default::default()))
        })
        .unwrap();
}

#[test]
fn unchanged_mail_needs_no_witnesses_after_a_failover_and_goes_on_arriving() {
    let mut world = without_idle_checks(5);
    let [ann, bob] = world.add_users();
    let phone = world.link_device(ann);
    let witnesses = with_mail_read(&mut world, ann);
    world.kill(relay(0));
    world.run_for(ms(5_000));
    assert_eq!(witnesses.get(), 0);
    let began = world.now();
    world.group_of(bob, &[ann]);
    let keys = meter(&mut world, move |packet| {
        matches!(message_to(packet, ann), Some(ToDevice::Run { topic: Topic::Keys(_), .. })).into()
    });
    revoke(&mut world, phone, ann);
    world.run_until("the revocation has come", |_| keys.get() > 0);
    assert!(world.now() - began < ms(10_000));
}

#[test]
fn mail_is_witnessed_again_if_the_new_relay_holds_less_or_more_of_it() {
    for (seed, lagging) in (6..12).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let mut world = without_idle_checks(seed);
        let [ann, _, cy] = world.add_users();
        let witnesses = with_mail_read(&mut world, ann);
        let inbox = Topic::Inbox(world.user(ann));
        let group = world.group_of(cy, &[]);
        world.tamper(move |packet| {
            let is_lagging = packet.from.relay() == Some(relay(lagging));
            match &mut packet.message {
                Message::ToDevice(ToDevice::Changed { .. }) if is_lagging => return Fate::Drop,
                Message::ToDevice(ToDevice::Heads { topic, heads, .. }) if is_lagging && *topic == inbox => {
                    heads.clear()
                }
                // No digest matches, as at a relay that lacks the invitation.
                Message::ToRelay(ToRelay::Request(Request::Resubscribe { topics })) if lagging == 1 => {
                    topics.iter_mut().for_each(|it| *it = Dormant::at(it.topic, Some(0), Vec::new()))
                }
                _ => {}
            }
            Fate::Deliver
        });
        world.commit(cy, group, Change::Add { users: vec![world.user(ann)], role: Role::Editor });
        world.run_for(ms(5_000));
        witnesses.set(0);
        world.kill(relay(0));
        world.run_for(ms(2_000));
        assert!(witnesses.get() >= 3, "{} witnesses when relay {lagging} lags", witnesses.get());
    }
}
