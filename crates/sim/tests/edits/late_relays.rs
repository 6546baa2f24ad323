//! The removed device's relay is the last to hear of the removal.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{self, Change};
use tessellate_sim::{Dev, Fate, Lie, Message, Packet, Setup, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::epoch::EpochRequest;
use tessellate_wire::link::{Down, Pace};
use tessellate_wire::log::Run;
use tessellate_wire::peer::{PeerMessage, RemovalMark};
use tessellate_wire::record::Header;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::shorthand::name_of;
use tessellate_wire::{GroupId, RelayId, Topic, encode};

use crate::{
    await_key, count_events, cut_from_peers, message_to, meter, move_to, pin, relay_of, request_from,
    snapshots, team,
};

/// Ann is the admin, at relay 0. The others can reach only relay 4.
pub fn with_eve_at_relay_4(seed: u64) -> (World, [Dev; 3], GroupId) {
    let mut world = World::new(seed);
    let ([ann, bob, eve], group) = team(&mut world);
    for device in [bob, eve] {
        move_to(&mut world, device, relay(4));
        pin(&mut world, device, relay(4));
    }
    world.run_for(Duration::from_secs(2));
    (world, [ann, bob, eve], group)
}

pub fn is_epoch_news_for(packet: &Packet, relay: RelayId) -> bool {
    packet.to.relay() == Some(relay) && matches!(packet.message, Message::Peer(PeerMessage::Epoch(_)))
}

/// Whether the device's app has heard of an epoch after `earlier`.
fn is_told(world: &World, device: Dev, earlier: u64) -> bool {
    let is_later = |event: &Event| matches!(event, Event::Membership(membership::Event::Epoch { epoch, .. }) if *epoch > earlier);
    count_events(world, device, is_later) > 0
}

/// Counts what devices have written and this one is sent, from now on.
pub fn handed_to(world: &mut World, device: Dev) -> Rc<Cell<usize>> {
    let authored = |run: &Run| run.records.iter().filter_map(Header::of).count();
    world.meter_or_none(move |packet| match message_to(packet, device) {
        Some(ToDevice::Presence { .. }) => 1,
        Some(ToDevice::Run { topic: Topic::Board(_), run }) => authored(run),
        Some(ToDevice::Page { topic, runs, .. }) if topic.group().is_some() => {
            runs.iter().map(authored).sum()
        }
        _ => 0,
    })
}

/// Relay 4 gets everything but the removal itself, and whatever else `is_lost`.
fn remove_behind_relay_4(is_lost: fn(&Packet) -> bool, send: impl FnOnce(&mut World, [Dev; 3], GroupId)) {
    let (mut world, [ann, bob, eve], group) = with_eve_at_relay_4(1);
    let is_late = Rc::new(Cell::new(true));
    let is_still_late = is_late.clone();
    world.tamper(move |packet| {
        let is_lost = is_lost(packet) || is_epoch_news_for(packet, relay(4));
        if is_lost && is_still_late.get() { Fate::Drop } else { Fate::Deliver }
    });
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    let handed = handed_to(&mut world, eve);
    send(&mut world, [ann, bob, eve], group);
    world.run_for(Duration::from_secs(15));
    is_late.set(false);
    world.run_for(Duration::from_secs(10));
    assert_eq!(handed.get(), 0);
    assert_eq!(world.board(bob, group), world.board(ann, group));
    world.settle();
}

#[test]
fn live_edits_do_not_overtake_a_removal() {
    remove_behind_relay_4(|_| false, |world, [ann, ..], group| _ = world.set(ann, group, "secret", "1"));
}

#[test]
fn repair_does_not_overtake_a_removal() {
    let is_batch_for_4 = |packet: &Packet| {
        packet.to.relay() == Some(relay(4)) && matches!(packet.message, Message::Peer(PeerMessage::Batch(_)))
    };
    remove_behind_relay_4(is_batch_for_4, |world, [ann, _, eve], group| {
        world.set(ann, group, "secret", "1");
        world.run_for(Duration::from_secs(1));
        // The witnesses' answers make relay 4 pull at once.
        world.act(eve, |core| core.sync_board(group.first_board()));
    });
}

#[test]
fn presence_does_not_overtake_a_removal() {
    remove_behind_relay_4(
        |_| false,
        |world, [ann, ..], group| {
            world.act(ann, |core| core.set_presence(group.first_board(), vec![1])).unwrap()
        },
    );
}

#[test]
fn an_attachment_does_not_overtake_a_removal() {
    remove_behind_relay_4(
        |_| false,
        |world, [ann, _, eve], group| {
            let blob = world.act(ann, |core| core.add_attachment(group.first_board(), &[1; 1000])).unwrap();
            world.run_for(Duration::from_secs(2));
            world.act(eve, |core| core.attachment(group.first_board(), blob)).unwrap();
        },
    );
}

#[test]
fn an_edit_that_waited_for_a_removal_is_delivered_without_repair() {
    let (mut world, [ann, bob, eve], group) = with_eve_at_relay_4(2);
    let drop_repair = |packet: &mut Packet| match packet.message {
        Message::Peer(PeerMessage::Repair(_)) => Fate::Drop,
        _ => Fate::Deliver,
    };
    world.tamper(drop_repair);
    world.tamper(|packet| if is_epoch_news_for(packet, relay(4)) { Fate::Drop } else { Fate::Deliver });
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.set(ann, group, "secret", "1");
    world.run_for(ms(500));
    world.stop_tampering();
    world.tamper(drop_repair);
    world.allow_idle_tamper();
    assert!(world.run_within(ms(2000), |world| world.board(bob, group).contains_key("secret")));
}

/// Bob edits, in the old epoch if he can, as soon as Ann has been told of an epoch after `earlier`.
fn assert_bobs_next_edit_is_kept_from_eve(
    mut world: World,
    [ann, bob, eve]: [Dev; 3],
    group: GroupId,
    earlier: u64,
) {
    world.run_until("Ann is told", |world| is_told(world, ann, earlier));
    world.set(bob, group, "secret", "1");
    world.run_for(Duration::from_secs(1));
    world.stop_tampering();
    world.settle();
    assert!(world.board(ann, group).contains_key("secret") && world.board(eve, group).is_empty());
}

#[test]
fn a_removal_waits_for_a_relay_that_only_others_hear() {
    let (mut world, [ann, bob, eve], group) = with_eve_at_relay_4(3);
    world.cut(relay(0), relay(4));
    world.run_for(Duration::from_secs(5));
    world.tamper(
        |packet| if is_epoch_news_for(packet, relay(4)) { Fate::Delay(ms(400)) } else { Fate::Deliver },
    );
    let earlier = world.group(ann, group).unwrap().epoch;
    world.change(ann, group, Change::Remove { user: world.user(eve) });
    assert_bobs_next_edit_is_kept_from_eve(world, [ann, bob, eve], group, earlier);
}

#[test]
fn a_removal_waits_for_a_relay_whose_links_are_the_last_to_come_back() {
    let (mut world, [ann, bob, eve], group) = with_eve_at_relay_4(4);
    let mend_all_but = |world: &mut World, seats: &[usize]| {
        world.heal();
        [bob, eve].into_iter().for_each(|device| pin(world, device, relay(4)));
        seats.iter().for_each(|seat| cut_from_peers(world, relay(*seat)));
    };
    mend_all_but(&mut world, &[3, 4]);
    world.run_for(Duration::from_secs(10));
    mend_all_but(&mut world, &[4]);
    world.run_for(ms(300));
    let earlier = world.group(ann, group).unwrap().epoch;
    world.change(ann, group, Change::Remove { user: world.user(eve) });
    world.run_within(ms(900), |world| is_told(world, ann, earlier));
    mend_all_but(&mut world, &[]);
    assert_bobs_next_edit_is_kept_from_eve(world, [ann, bob, eve], group, earlier);
}

#[test]
fn relays_that_have_just_started_wait_for_one_that_they_have_yet_to_hear() {
    let (mut world, [ann, bob, eve], group) = with_eve_at_relay_4(6);
    cut_from_peers(&mut world, relay(4));
    world.run_for(Duration::from_secs(5));
    (1..4).for_each(|seat| world.restart(relay(seat)));
    world.run_for(ms(300));
    let earlier = world.group(ann, group).unwrap().epoch;
    world.change(ann, group, Change::Remove { user: world.user(eve) });
    world.run_within(ms(900), |world| is_told(world, ann, earlier));
    world.heal();
    [bob, eve].into_iter().for_each(|device| pin(&mut world, device, relay(4)));
    assert_bobs_next_edit_is_kept_from_eve(world, [ann, bob, eve], group, earlier);
}

/// Relay 4 falls behind in all that its peers send it, slowly enough to stay in touch.
#[test]
fn a_removal_waits_for_a_relay_that_is_seconds_behind() {
    let (mut world, [ann, bob, eve], group) = with_eve_at_relay_4(8);
    let lag = Rc::new(Cell::new(Duration::ZERO));
    let delay = lag.clone();
    world.tamper(move |packet| match packet.message {
        Message::Peer(_) if packet.to.relay() == Some(relay(4)) => Fate::Delay(delay.get()),
        _ => Fate::Deliver,
    });
    for step in 1..=20 {
        lag.set(ms(200 * step));
        world.run_for(ms(500));
    }
    world.run_for(Duration::from_secs(5));
    let earlier = world.group(ann, group).unwrap().epoch;
    world.change(ann, group, Change::Remove { user: world.user(eve) });
    assert_bobs_next_edit_is_kept_from_eve(world, [ann, bob, eve], group, earlier);
}

pub fn make_relay_4_say_it_is_busy(world: &mut World) {
    world.tamper(|packet| {
        if let Message::Peer(PeerMessage::Pong(pong)) = &mut packet.message
            && packet.from.relay() == Some(relay(4))
        {
            pong.health.is_caught_up = false;
        }
        Fate::Deliver
    });
    world.run_for(Duration::from_secs(1));
}

/// An overloaded node answers heartbeats first.
#[test]
fn a_removal_waits_for_a_busy_relay_that_is_slow_only_with_epochs() {
    let (mut world, [ann, bob, eve], group) = with_eve_at_relay_4(9);
    make_relay_4_say_it_is_busy(&mut world);
    world.tamper(
        |packet| if is_epoch_news_for(packet, relay(4)) { Fate::Delay(ms(2500)) } else { Fate::Deliver },
    );
    let earlier = world.group(ann, group).unwrap().epoch;
    world.change(ann, group, Change::Remove { user: world.user(eve) });
    assert_bobs_next_edit_is_kept_from_eve(world, [ann, bob, eve], group, earlier);
}

#[test]
fn writers_go_on_while_a_removal_waits_and_the_removed_device_gets_none_of_it() {
    let mut world = World::new(11);
    let ([ann, bob, eve], group) = team(&mut world);
    move_to(&mut world, eve, relay(4));
    pin(&mut world, eve, relay(4));
    make_relay_4_say_it_is_busy(&mut world);
    world.tamper(|packet| if is_epoch_news_for(packet, relay(4)) { Fate::Drop } else { Fate::Deliver });
    let earlier = world.group(ann, group).unwrap().epoch;
    world.change(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(ms(1000));
    for key in ["a", "b", "c"] {
        world.set(bob, group, key, "1");
        world.run_for(ms(1500));
        assert!(world.board(ann, group).contains_key(key), "{key} has not arrived");
    }
    assert!(!is_told(&world, ann, earlier));
    assert!(world.board(eve, group).keys().all(|key| key.len() > 1));
}

/// Ann and Bob on a board that has been trimmed, while Eve's removal waits for relay 4.
fn trimmed_board_with_a_removal_withheld(seed: u64) -> (World, [Dev; 2], GroupId) {
    let mut world = snapshots::world(seed, 40);
    let ([ann, bob, eve], group) = team(&mut world);
    snapshots::write(&mut world, ann, group, 100);
    snapshots::await_trim(&mut world, group);
    make_relay_4_say_it_is_busy(&mut world);
    // Eve may dial relay 4 once she is refused, and would bring it the epoch herself.
    world.tamper(move |packet| {
        let is_carried = packet.to.relay() == Some(relay(4))
            && matches!(
                request_from(packet, eve),
                Some(Request::Epoch { request: EpochRequest::Carry(_), .. })
            );
        if is_carried || is_epoch_news_for(packet, relay(4)) { Fate::Drop } else { Fate::Deliver }
    });
    world.change(ann, group, Change::Remove { user: world.user(eve) });
    (world, [ann, bob], group)
}

#[test]
fn a_member_that_reconnects_while_a_removal_waits_reads_on() {
    let (mut world, [ann, bob], group) = trimmed_board_with_a_removal_withheld(12);
    let earlier = world.group(bob, group).unwrap().epoch;
    world.run_for(ms(1500));
    world.reset_connections(bob);
    world.set(ann, group, "missed", "1");
    world.pause(bob);
    world.run_for(ms(1000));
    world.resume(bob);
    await_key(&mut world, bob, group, "missed");
    assert!(!is_told(&world, bob, earlier));
}

#[test]
fn a_removal_that_waits_moves_nobody() {
    let (mut world, [ann, bob], group) = trimmed_board_with_a_removal_withheld(13);
    let earlier = world.group(bob, group).unwrap().epoch;
    world.run_for(ms(1000));
    world.restart(bob);
    world.open(bob, group);
    move_to(&mut world, bob, relay(1));
    while !is_told(&world, ann, earlier) {
        world.set(ann, group, "typing", "1");
        world.run_for(ms(100));
        assert_eq!(relay_of(&world, bob), Some(relay(1)));
    }
}

#[test]
fn a_relay_that_feigns_overload_delays_a_removal_by_ten_seconds_at_most() {
    let (mut world, [ann, _, eve], group) = with_eve_at_relay_4(10);
    make_relay_4_say_it_is_busy(&mut world);
    world.tamper(|packet| match packet.message {
        _ if is_epoch_news_for(packet, relay(4)) => Fate::Drop,
        Message::Peer(PeerMessage::Ping { .. }) if packet.to.relay() == Some(relay(4)) => {
            Fate::Delay(Duration::from_secs(20))
        }
        _ => Fate::Deliver,
    });
    world.run_for(Duration::from_secs(25));
    let asked_at = world.now();
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    assert!(world.now() - asked_at < Duration::from_secs(11));
}

/// As when two owners stand in for one that is down, and only the other knows of a removal.
#[test]
fn a_gateway_passes_an_owners_records_only_to_the_sessions_that_it_seated() {
    let mut world =
        World::with(Setup { owners: [4, 1, 1, 1, 1], gateways: [1, 0, 0, 0, 0], ..Setup::new(7) });
    let ([eve], group) = team(&mut world);
    let (owner, sent) = (world.federation().owner(relay(0), group.shard()), Rc::new(Cell::new(0)));
    let counted = sent.clone();
    world.tamper(move |packet| {
        if let Message::Peer(PeerMessage::Down(frame)) = &mut packet.message
            && packet.from != owner.into()
        {
            let message = encode(&ToDevice::Presence {
                board: name_of(group.first_board()),
                records: Default::default(),
            })
            .into();
            frame.messages.push(Down::FanOut {
                topic: Topic::Board(group.first_board()),
                pace: Pace::Soon,
                author: None,
                for_author: None,
                message,
            });
            counted.set(counted.get() + 1);
        }
        Fate::Deliver
    });
    let handed = handed_to(&mut world, eve);
    // So that other owners have something to send, wherever the group's id has put it.
    (0..8).for_each(|_| _ = world.create_group(eve));
    world.run_for(Duration::from_secs(2));
    assert!(sent.get() > 0);
    assert_eq!(handed.get(), 0);
}

#[test]
fn a_relay_that_claims_a_removal_holds_up_only_its_own_records() {
    let mut world = World::new(5);
    let ([ann, bob, cat], group) = team(&mut world);
    world.tamper(|packet| {
        match &mut packet.message {
            _ if packet.from.relay() != Some(relay(2)) => {}
            Message::Peer(PeerMessage::Batch(batch)) => {
                batch.entries.iter_mut().for_each(|entry| entry.revoked = RemovalMark::committed(u64::MAX))
            }
            Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) => {
                pages.iter_mut().for_each(|page| page.revoked = RemovalMark::committed(u64::MAX))
            }
            _ => {}
        }
        Fate::Deliver
    });
    world.set(cat, group, "cat", "1");
    for round in 0..20 {
        let key = round.to_string();
        let edit = world.set(ann, group, &key, "1");
        world.run_for(ms(300));
        assert!(world.is_saved(edit) && world.board(bob, group).contains_key(&key), "edit {key} was late");
    }
    await_key(&mut world, ann, group, "cat");
}

/// Relays 0 and 4 miss three removals, relay 1 forgets them, and the other two are down. Only Ann can bring them.
#[test]
fn stale_relays_get_the_next_removal_from_a_device_while_they_withhold_one() {
    let stale = [0, 1, 4];
    for seats in (0..27).map(|number| [1, 3, 9].map(|digit| stale[number / digit % 3])) {
        let mut world = World::new(11);
        let ([ann, bob, eve, cat, dan], group) = team(&mut world);
        let forgetful = world.federation().owner(relay(1), group.shard());
        let old_disk = world.copy_disk(forgetful);
        [bob, eve, cat, dan].into_iter().for_each(|device| world.kill(device));
        [0, 4].into_iter().for_each(|seat| world.kill(relay(seat)));
        for device in [cat, dan, eve] {
            world.commit(ann, group, Change::Remove { user: world.user(device) });
        }
        (1..4).for_each(|seat| world.kill(relay(seat)));
        world.restore_disk(forgetful, old_disk);
        stale.into_iter().for_each(|seat| world.start(relay(seat)));
        [ann, bob, eve]
            .into_iter()
            .zip(seats)
            .for_each(|(device, seat)| pin(&mut world, device, relay(seat)));
        world.run_until("Ann is back", |world| relay_of(world, ann) == Some(relay(seats[0])));
        world.run_for(ms(1500));
        let handed = handed_to(&mut world, eve);
        [bob, eve].into_iter().for_each(|device| world.start(device));
        world.set(bob, group, "secret", "1");
        world.run_for(Duration::from_secs(10));
        assert_eq!(handed.get(), 0, "at relays {seats:?}");
    }
}

/// Relay 4 learns of Eve's removal, and then comes back with a disk from before it. Bob was away, and so seals in
/// the old epoch. He and Eve reach only relay 4, whose peers are slow to tell it what it has forgotten.
fn assert_an_old_disk_hands_eve_nothing(disguise: impl FnOnce(&mut World)) {
    let (mut world, [ann, bob, eve], group) = with_eve_at_relay_4(14);
    let forgetful = world.federation().owner(relay(4), group.shard());
    let old_disk = world.copy_disk(forgetful);
    [bob, eve].into_iter().for_each(|device| world.kill(device));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(Duration::from_secs(2));

    world.restore_disk(forgetful, old_disk);
    disguise(&mut world);
    // Nor will their owners stand in for its own, as when all five have just lost power.
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Up(_)) => Fate::Drop,
        _ if is_epoch_news_for(packet, relay(4)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let handed = handed_to(&mut world, eve);
    world.start(forgetful);
    for device in [bob, eve] {
        world.start(device);
        world.open(device, group);
    }
    world.set(bob, group, "secret", "1");
    world.run_for(Duration::from_secs(15));
    assert_eq!(handed.get(), 0);

    world.stop_tampering();
    world.settle();
    assert!(world.board(ann, group).contains_key("secret") && world.board(eve, group).is_empty());
}

#[test]
fn a_relay_that_knows_its_disk_is_old_admits_no_reader_before_it_has_asked_its_peers() {
    assert_an_old_disk_hands_eve_nothing(|_| {});
}

#[test]
fn nor_does_one_whose_old_disk_is_hidden_by_a_reboot() {
    assert_an_old_disk_hands_eve_nothing(|world| world.power_off(relay(4)));
}

#[test]
fn nor_does_such_a_one_that_is_in_touch_with_one_peer_or_none() {
    for peers in 0..2 {
        assert_an_old_disk_hands_eve_nothing(|world| {
            world.power_off(relay(4));
            (peers..4).for_each(|seat| world.cut(relay(4), relay(seat)));
        });
    }
}

/// Nothing tells this disk from an old one, so the edit has to wait.
#[test]
fn a_relay_that_reboots_alone_passes_edits_on_once_one_peer_is_back() {
    let (mut world, [_, bob, eve], group) = with_eve_at_relay_4(15);
    RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
    world.start(relay(4));
    world.set(bob, group, "after", "1");
    world.run_for(Duration::from_secs(60));
    assert!(world.board(eve, group).is_empty());
    world.start(relay(0));
    assert!(world.run_within(Duration::from_secs(5), |world| world.board(eve, group).contains_key("after")));
}

#[test]
fn relays_that_reboot_without_a_majority_still_pass_edits_on() {
    for survivors in 2..=3 {
        let (mut world, [_, bob, eve], group) = with_eve_at_relay_4(15);
        RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
        (5 - survivors..5).for_each(|seat| world.start(relay(seat)));
        world.set(bob, group, "after", "1");
        await_key(&mut world, eve, group, "after");
    }
}

#[test]
fn relays_that_all_know_their_disks_are_old_still_pass_edits_on() {
    let (mut world, [_, bob, eve], group) = with_eve_at_relay_4(16);
    let old_disks: Vec<_> = world.nodes().into_iter().map(|node| (node, world.copy_disk(node))).collect();
    world.set(bob, group, "before", "1");
    world.run_for(Duration::from_secs(2));
    old_disks.into_iter().for_each(|(node, disk)| world.restore_disk(node, disk));
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    world.set(bob, group, "after", "1");
    await_key(&mut world, eve, group, "after");
}

/// Relay 1 knows of the removal. After a restart it has gaps, so its gateway uses the nearest other owner.
#[test]
fn what_a_lying_stand_in_hands_a_removed_device_is_not_held_against_its_gateway() {
    let mut world = World::new(8);
    let ([ann, eve, bob], group) = team(&mut world);
    let (liar, topic) = (relay(0), Topic::Board(group.first_board()));
    for (device, at) in [(ann, relay(3)), (eve, relay(1)), (bob, liar)] {
        move_to(&mut world, device, at);
        pin(&mut world, device, at);
    }
    world.make_liar(liar, &[Lie::IgnoreRemovals], 1.0);
    world.kill(eve);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(Duration::from_secs(2));
    world.kill(relay(1));
    world.set(bob, group, "late", "1");
    world.run_for(Duration::from_secs(5));

    world.tamper(move |packet| match &packet.message {
        Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { .. })) => Fate::Drop,
        // She would carry the removal to the liar, if her own relay answered before it turned to that.
        Message::ToDevice(ToDevice::Epoch { .. }) if packet.to == eve.into() => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.start(relay(1));
    world.run_for(Duration::from_secs(1));
    let from_liar = meter(&mut world, move |packet| match message_to(packet, eve) {
        Some(ToDevice::Page { topic: of, runs, .. }) if *of == topic => runs.len(),
        _ => 0,
    });
    world.start(eve);
    world.run_until("she has the edit", |world| world.board(eve, group).contains_key("late"));
    assert!(from_liar.get() > 0 && relay_of(&world, eve) == Some(relay(1)));
    world.stop_tampering();
    world.heal();
    world.settle();
}
