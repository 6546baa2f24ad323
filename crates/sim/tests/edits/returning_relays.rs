//! A relay missed a removal while it was away, and the sender and the removed device are both there when it returns.

use std::time::Duration;

use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
use tessellate_wire::GroupId;
use tessellate_wire::epoch::EpochPeerMessage;
use tessellate_wire::peer::PeerMessage;

use crate::late_relays::{handed_to, is_epoch_news_for, with_eve_at_relay_4};
use crate::{cut_from_peers, meter, pin};

fn remove_eve_while_relay_4(is_away: impl FnOnce(&mut World)) -> (World, [Dev; 3], GroupId) {
    let (mut world, [ann, bob, eve], group) = with_eve_at_relay_4(1);
    is_away(&mut world);
    world.run_for(Duration::from_secs(3));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(Duration::from_secs(6));
    // After a real cut, the news of one group queues behind that of all the others.
    world.tamper(|packet| match packet.message {
        _ if packet.to.relay() != Some(relay(4)) => Fate::Deliver,
        Message::Peer(PeerMessage::Repair(_)) => Fate::Delay(ms(1500)),
        Message::Peer(PeerMessage::Epoch(_)) => Fate::Delay(ms(300)),
        _ => Fate::Deliver,
    });
    (world, [ann, bob, eve], group)
}

/// Runs until relay 4 has answered a peer, and so knows that it has a trunk again.
fn heal(world: &mut World, pinned: [Dev; 2]) {
    world.heal();
    pinned.into_iter().for_each(|device| pin(world, device, relay(4)));
    let pongs = meter(world, |packet| {
        let is_pong = matches!(packet.message, Message::Peer(PeerMessage::Pong(_)));
        (is_pong && packet.from.relay() == Some(relay(4))).into()
    });
    while pongs.get() == 0 {
        world.run_for(ms(1));
    }
}

fn assert_eve_is_handed_nothing(mut world: World, [ann, bob, eve]: [Dev; 3], group: GroupId) {
    let handed = handed_to(&mut world, eve);
    for _ in 0..100 {
        world.set(bob, group, "secret", "1");
        world.run_for(ms(50));
    }
    assert_eq!(handed.get(), 0, "the removed device was handed edits");
    world.stop_tampering();
    world.settle();
    assert!(world.board(ann, group).contains_key("secret") && world.board(eve, group).is_empty());
}

#[test]
fn edits_made_as_a_cut_heals_do_not_reach_the_removed_device() {
    let (mut world, [ann, bob, eve], group) =
        remove_eve_while_relay_4(|world| cut_from_peers(world, relay(4)));
    heal(&mut world, [bob, eve]);
    assert_eve_is_handed_nothing(world, [ann, bob, eve], group);
}

#[test]
fn nor_do_they_if_a_second_relay_shared_the_cut() {
    let (mut world, [ann, bob, eve], group) = remove_eve_while_relay_4(|world| {
        (0..3).for_each(|seat| (3..5).for_each(|other| world.cut(relay(seat), relay(other))));
    });
    world.cut(relay(3), relay(4));
    world.run_for(ms(200));
    heal(&mut world, [bob, eve]);
    world.run_for(ms(250));
    assert_eve_is_handed_nothing(world, [ann, bob, eve], group);
}

#[test]
fn nor_do_edits_made_as_a_relay_starts() {
    let (mut world, devices, group) = remove_eve_while_relay_4(|world| world.kill(relay(4)));
    world.start(relay(4));
    devices[1..].iter().for_each(|device| world.restart(*device));
    devices[1..].iter().for_each(|device| world.open(*device, group));
    assert_eve_is_handed_nothing(world, devices, group);
}

#[test]
fn nor_do_edits_at_a_relay_that_says_it_stops_and_is_back_before_the_commit() {
    for away_ms in (0..600).step_by(75) {
        let (mut world, [ann, bob, eve], group) = with_eve_at_relay_4(1);
        world.terminate(world.federation().owner(relay(4), group.shard()));
        world.run_for(ms(250));
        let earlier = world.group(ann, group).unwrap().epoch;
        world.change(ann, group, Change::Remove { user: world.user(eve) });
        world.run_for(ms(away_ms));
        world.start(relay(4));
        for device in [bob, eve] {
            world.restart(device);
            world.open(device, group);
        }
        world.run_until("it has committed", |world| world.group(ann, group).unwrap().epoch > earlier);
        assert_eve_is_handed_nothing(world, [ann, bob, eve], group);
    }
}

#[test]
fn the_removed_device_cannot_fetch_the_cuts_edits_once_it_heals() {
    let (mut world, [ann, bob, eve], group) =
        remove_eve_while_relay_4(|world| cut_from_peers(world, relay(4)));
    world.kill(eve);
    world.set(bob, group, "during", "1");
    world.run_for(ms(500));
    heal(&mut world, [bob, eve]);
    world.start(eve);
    world.open(eve, group);
    assert_eve_is_handed_nothing(world, [ann, bob, eve], group);
}

/// Relay 4 never loses its majority, and so asks nothing.
fn remove_eve_while_relay_4_hears_late(is_late: fn(&EpochPeerMessage) -> bool) {
    let (mut world, [ann, bob, eve], group) = with_eve_at_relay_4(1);
    world.tamper(move |packet| match &packet.message {
        Message::Peer(PeerMessage::Epoch(news)) if is_epoch_news_for(packet, relay(4)) && is_late(news) => {
            Fate::Delay(ms(1500))
        }
        _ => Fate::Deliver,
    });
    let earlier = world.group(ann, group).unwrap().epoch;
    world.change(ann, group, Change::Remove { user: world.user(eve) });
    world.run_until("it has committed", |world| world.group(ann, group).unwrap().epoch > earlier);
    assert_eve_is_handed_nothing(world, [ann, bob, eve], group);
}

#[test]
fn a_relay_that_has_the_proposal_hands_the_removed_device_nothing_however_late_it_learns_the_epoch() {
    remove_eve_while_relay_4_hears_late(|news| !matches!(news, EpochPeerMessage::Accept { .. }));
}

#[test]
fn a_relay_that_is_only_late_hands_the_removed_device_nothing_after_the_commit() {
    remove_eve_while_relay_4_hears_late(|_| true);
}

#[test]
fn a_suspension_that_lapses_uncovers_no_edit_from_after_the_commit() {
    let (mut world, [ann, _, eve], group) = with_eve_at_relay_4(1);
    world.tamper(|packet| match &packet.message {
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Accept { .. })) => Fate::Deliver,
        _ if is_epoch_news_for(packet, relay(4)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    let handed = handed_to(&mut world, eve);
    world.set(ann, group, "secret", "1");
    world.run_for(ms(15_000));
    assert_eq!(handed.get(), 0);
}

#[test]
fn a_device_whose_removal_cannot_commit_is_served_again() {
    let (mut world, [ann, bob, eve], group) = with_eve_at_relay_4(1);
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Assents { .. })) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.change(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(ms(500));
    (0..3).for_each(|seat| world.kill(relay(seat)));
    world.set(bob, group, "key", "1");
    assert!(world.run_within(ms(15_000), |world| world.board(eve, group).contains_key("key")));
}
