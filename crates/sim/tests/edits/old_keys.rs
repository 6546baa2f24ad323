//! Connected senders give up the old key when a removal commits, however long the word to apps has to wait.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::Change;
use tessellate_sim::{Fate, Message, World, ms, relay};
use tessellate_wire::Topic;
use tessellate_wire::device::Request;
use tessellate_wire::epoch::EpochPeerMessage;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::Header;

use crate::late_relays::{is_epoch_news_for, make_relay_4_say_it_is_busy};
use crate::{meter, request_from, team};

/// The remover and another member each edit every 10 ms. The commit is when the first relay holds the epoch.
fn assert_the_old_key_ends_with_the_commit(trouble: impl FnOnce(&mut World)) {
    let mut world = World::new(1);
    let ([ann, bob, eve], group) = team(&mut world);
    trouble(&mut world);
    let earlier = world.group(ann, group).unwrap().epoch;
    let holders = meter(&mut world, move |packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Holds { epoch, .. })) => (epoch > earlier).into(),
        _ => 0,
    });
    let sealed_in_old =
        meter(&mut world, move |packet| match request_from(packet, ann).or(request_from(packet, bob)) {
            Some(Request::Submit { topic: Topic::Board(_), records, resend: false }) => {
                records.iter().filter_map(Header::of).filter(|header| header.epoch == earlier).count()
            }
            _ => 0,
        });
    let change = world.change(ann, group, Change::Remove { user: world.user(eve) });
    let (mut committed_at, mut told_at, mut last_old) = (None, None, Duration::ZERO);
    while told_at.is_none_or(|at| world.now() < at + ms(500)) {
        [ann, bob].into_iter().for_each(|device| _ = world.set(device, group, "typing", "1"));
        world.run_for(ms(10));
        committed_at = committed_at.or((holders.get() > 0).then(|| world.now()));
        told_at = told_at.or(world.outcome(ann, change).map(|_| world.now()));
        if let (1.., Some(at)) = (sealed_in_old.take(), committed_at) {
            last_old = world.now() - at;
        }
    }
    let told = told_at.unwrap() - committed_at.unwrap();
    println!("after the commit: the last edit under the old key {last_old:?}, the remover told {told:?}");
    assert!(last_old < ms(300), "the old key was still in use {last_old:?} after the commit");
}

fn keep_epochs_from_relay_4(world: &mut World) {
    world.tamper(|packet| if is_epoch_news_for(packet, relay(4)) { Fate::Drop } else { Fate::Deliver });
}

#[test]
fn with_no_fault() {
    assert_the_old_key_ends_with_the_commit(|_| {});
}

#[test]
fn beside_a_relay_that_ignores_epochs() {
    assert_the_old_key_ends_with_the_commit(keep_epochs_from_relay_4);
}

#[test]
fn beside_a_busy_relay() {
    assert_the_old_key_ends_with_the_commit(|world| {
        make_relay_4_say_it_is_busy(world);
        keep_epochs_from_relay_4(world);
    });
}

#[test]
fn beside_a_relay_that_feigns_lag() {
    assert_the_old_key_ends_with_the_commit(|world| {
        let lag = Rc::new(Cell::new(Duration::ZERO));
        let delay = lag.clone();
        world.tamper(move |packet| match packet.message {
            Message::Peer(PeerMessage::Pong(_)) if packet.from.relay() == Some(relay(4)) => {
                Fate::Delay(delay.get())
            }
            _ => Fate::Deliver,
        });
        for step in 1..=25 {
            lag.set(ms(200 * step));
            world.run_for(ms(500));
        }
        keep_epochs_from_relay_4(world);
    });
}

#[test]
fn a_remover_that_restarts_while_its_word_waits_still_gets_it() {
    let mut world = World::new(2);
    let ([ann, _, eve], group) = team(&mut world);
    make_relay_4_say_it_is_busy(&mut world);
    keep_epochs_from_relay_4(&mut world);
    let change = world.change(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(ms(1500));
    world.restart(ann);
    world.run_for(ms(1500));
    assert_eq!(world.outcome(ann, change), None);
    world.await_outcome(ann, change).unwrap();
}
