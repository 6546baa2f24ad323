//! Connected senders give up the old key when a removal commits, however long the word to apps has to wait.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, Lie, Message, Packet, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::epoch::EpochPeerMessage;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::Header;
use tessellate_wire::{GroupId, Refusal, RelayId, Shards, Topic};

use crate::late_relays::{is_epoch_news_for, make_relay_4_say_it_is_busy};
use crate::{await_key, meter, move_to, pin, relay_of, request_from, team};

fn count_sealed_in<const N: usize>(world: &mut World, epoch: u64, senders: [Dev; N]) -> Rc<Cell<usize>> {
    world.meter_or_none(move |packet| match senders.iter().find_map(|sender| request_from(packet, *sender)) {
        Some(Request::Submit { topic: Topic::Board(_), records, resend: false, .. }) => {
            records.iter().filter_map(Header::of).filter(|header| header.epoch == epoch).count()
        }
        _ => 0,
    })
}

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
    let sealed_in_old = count_sealed_in(&mut world, earlier, [ann, bob]);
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

/// The epoch waits behind seconds of others' edits, which the typist's receipts overtake.
#[test]
fn a_typist_whose_line_is_full_gives_up_the_old_key_at_its_next_receipt() {
    let mut world = World::new(1);
    let ([ann, bob, eve], group) = team(&mut world);
    world.narrow(bob, 256, 256);
    let earlier = world.group(ann, group).unwrap().epoch;
    let sealed_in_old = count_sealed_in(&mut world, earlier, [bob]);
    let mut late = 0;
    for step in 0..100 {
        if step == 50 {
            world.change(ann, group, Change::Remove { user: world.user(eve) });
        }
        let is_committed = world.group(ann, group).unwrap().epoch > earlier;
        world.set(ann, group, "flood", &"x".repeat(10_000));
        world.set(bob, group, "typing", "1");
        world.run_for(ms(200));
        late += sealed_in_old.take() * usize::from(is_committed);
    }
    assert!(late <= 3, "{late} edits were sealed with the old key");
    assert!(world.group(bob, group).unwrap().epoch > earlier);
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
    // It could carry the epoch to relay 4, which would end the wait.
    world.kill(eve);
    let change = world.change(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(ms(1500));
    world.restart(ann);
    world.run_for(ms(1500));
    assert_eq!(world.outcome(ann, change), None);
    world.await_outcome(ann, change).unwrap();
}

#[test]
fn a_device_whose_store_fails_has_no_word_of_a_removal_left_to_give() {
    let mut world = World::new(3);
    let ([ann, bob, eve], group) = team(&mut world);
    make_relay_4_say_it_is_busy(&mut world);
    keep_epochs_from_relay_4(&mut world);
    world.pause(bob);
    world.commit(ann, group, Change::Rotate);
    world.change(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(ms(600));
    // Both epochs come in the turn that fails. The simulator's checks would find a gap before the second.
    world.fail_store(bob, 0);
    world.resume(bob);
    world.run_until("the device has stopped", |world| !world.is_running(bob));
}

/// The sender cannot tell such a relay from a sound one until it has asked others, so only the time can be bounded.
fn assert_the_old_key_ends_soon_at_a_relay_that_tells(mut world: World, lies: &[Lie]) {
    let ([ann, bob, eve], group) = team(&mut world);
    [bob, eve].into_iter().for_each(|device| move_to(&mut world, device, relay(4)));
    let earlier = remove_eve_behind_a_liar(&mut world, [ann, bob, eve], group, lies);
    let (committed_at, mut last_old) = (world.now(), Duration::ZERO);
    let sealed_in_old = count_sealed_in(&mut world, earlier, [bob]);
    while world.now() < committed_at + ms(15_000).max(last_old + ms(5000)).min(ms(120_000)) {
        world.set(bob, group, "typing", "1");
        world.run_for(ms(100));
        if sealed_in_old.take() > 0 {
            last_old = world.now() - committed_at;
        }
    }
    println!("{lies:?}: the last edit under the old key {last_old:?} after the commit");
    assert!(last_old < ms(3000), "{lies:?} kept the old key in use for {last_old:?}");
    assert!(world.group(bob, group).unwrap().epoch > earlier);
    world.settle();
}

#[test]
fn a_sender_whose_relay_ignores_the_removal_soon_gives_up_the_old_key() {
    assert_the_old_key_ends_soon_at_a_relay_that_tells(World::new(4), &[Lie::IgnoreRemovals]);
}

#[test]
fn a_sender_whose_relay_hides_all_word_of_the_removal_soon_gives_up_the_old_key() {
    assert_the_old_key_ends_soon_at_a_relay_that_tells(World::new(4), &[Lie::IgnoreRemovals, Lie::Withhold]);
}

fn with_relay_4_feigning_overload(seed: u64) -> World {
    let mut world = World::new(seed);
    world.tamper(|packet| {
        if let Message::ToDevice(ToDevice::Pong(pong)) = &mut packet.message
            && packet.from.relay() == Some(relay(4))
        {
            pong.busy = relay(4).others().collect();
            pong.swamped = pong.busy;
        }
        Fate::Deliver
    });
    world
}

#[test]
fn a_sender_whose_relay_also_feigns_overload_soon_gives_up_the_old_key() {
    let world = with_relay_4_feigning_overload(4);
    assert_the_old_key_ends_soon_at_a_relay_that_tells(world, &[Lie::IgnoreRemovals, Lie::Withhold]);
}

#[test]
fn so_does_one_whose_relay_feigns_a_slow_line() {
    let mut world = World::new(4);
    let mut is_lying = false;
    world.tamper(move |packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Suspended { .. })) => {
            is_lying = true;
            Fate::Deliver
        }
        Message::ToDevice(ToDevice::Pong(_)) if is_lying && packet.from.relay() == Some(relay(4)) => {
            Fate::Delay(ms(600))
        }
        _ => Fate::Deliver,
    });
    assert_the_old_key_ends_soon_at_a_relay_that_tells(world, &[Lie::IgnoreRemovals, Lie::Withhold]);
}

const GOODBYE: ToDevice = ToDevice::Goodbye(Refusal::Later { retry_ms: 0 });

/// The liar sends the message just before one of the sender's waits would end. The sender has just lost its standby.
fn assert_the_old_key_ends_soon_despite(interruption: &ToDevice, every_steps: u32) {
    let mut world = hide_witnesses_at_relay_4(with_relay_4_feigning_overload(4));
    let ([ann, eve, _, _, bob], group) = team(&mut world);
    assert_eq!(relay_of(&world, bob), Some(relay(4)));
    let lies = [Lie::IgnoreRemovals, Lie::Withhold];
    let earlier = remove_eve_behind_a_liar(&mut world, [ann, bob, eve], group, &lies);
    let (committed_at, mut last_old, seen) = (world.now(), Duration::ZERO, RefCell::new(BTreeSet::new()));
    let sealed_in_old = meter(&mut world, move |packet| match request_from(packet, bob) {
        Some(Request::Submit { topic: Topic::Board(_), records, .. }) => {
            let old = records.iter().filter_map(Header::of).filter(|header| header.epoch == earlier);
            old.filter(|header| seen.borrow_mut().insert(header.sequence)).count()
        }
        _ => 0,
    });
    let tell = |world: &mut World, relay, message| {
        let from = world.federation().owner(relay, group.shard()).into();
        world.inject(Packet { from, to: bob.into(), message: Message::ToDevice(message) });
    };
    relay(4).others().for_each(|other| tell(&mut world, other, GOODBYE));
    for step in 1..150 {
        world.set(bob, group, "typing", "1");
        if step % every_steps == 0 && relay_of(&world, bob) == Some(relay(4)) {
            tell(&mut world, relay(4), interruption.clone());
        }
        world.run_for(ms(100));
        if sealed_in_old.take() > 0 {
            last_old = world.now() - committed_at;
        }
    }
    println!("{interruption:?}: the last edit under the old key {last_old:?} after the commit");
    assert!((ms(100)..=ms(2100)).contains(&last_old), "the old key was in use for {last_old:?}");
    assert!(world.group(bob, group).unwrap().epoch > earlier);
}

#[test]
fn a_liar_gains_no_time_by_restarting_the_session() {
    for every_steps in [9, 19, 30] {
        assert_the_old_key_ends_soon_despite(&ToDevice::Restart(Shards::all()), every_steps);
    }
}

#[test]
fn a_liar_gains_no_time_by_ending_the_session() {
    for every_steps in [9, 19, 30] {
        assert_the_old_key_ends_soon_despite(&GOODBYE, every_steps);
    }
}

#[test]
fn a_device_that_sends_only_its_cursor_finds_out_at_the_pace_of_a_board_in_use() {
    for lies in [&[Lie::IgnoreRemovals][..], &[Lie::IgnoreRemovals, Lie::Withhold]] {
        let mut world = World::new(7);
        let ([ann, bob, eve], group) = team(&mut world);
        move_to(&mut world, bob, relay(4));
        world.run_for(ms(60_000));
        let earlier = remove_eve_behind_a_liar(&mut world, [ann, bob, eve], group, lies);
        let committed_at = world.now();
        while world.group(bob, group).unwrap().epoch == earlier {
            assert!(world.now() < committed_at + ms(40_000), "{lies:?} kept the old key in use");
            world.act(bob, |core| core.set_presence(group.first_board(), vec![1])).unwrap();
            world.run_for(ms(200));
        }
        println!("{lies:?}: the cursor has the new key after {:?}", world.now() - committed_at);
    }
}

/// Returns the epoch before.
fn remove_eve_behind_a_liar(world: &mut World, [ann, _, eve]: [Dev; 3], group: GroupId, lies: &[Lie]) -> u64 {
    world.make_liar(relay(4), lies, 1.0);
    let earlier = world.group(ann, group).unwrap().epoch;
    world.change(ann, group, Change::Remove { user: world.user(eve) });
    world.run_until("the removal commits", |world| world.group(ann, group).unwrap().epoch > earlier);
    earlier
}

fn assert_no_backlog_has_the_old_key_at_a_liar(mut world: World) {
    let ([ann, bob, eve], group) = team(&mut world);
    move_to(&mut world, bob, relay(4));
    (0..5).for_each(|seat| world.cut(bob, relay(seat)));
    world.run_for(ms(15_000));
    let earlier = remove_eve_behind_a_liar(&mut world, [ann, bob, eve], group, &[Lie::IgnoreRemovals]);
    world.set(bob, group, "offline", "1");
    world.run_for(ms(6000));
    // A session's first submission is marked as a resend.
    let sealed_in_old = world.meter_or_none(move |packet| match request_from(packet, bob) {
        Some(Request::Submit { topic: Topic::Board(_), records, .. }) => {
            records.iter().filter_map(Header::of).filter(|header| header.epoch == earlier).count()
        }
        _ => 0,
    });
    world.heal();
    pin(&mut world, bob, relay(4));
    world.run_until("it is back", |world| relay_of(world, bob) == Some(relay(4)));
    world.heal();
    await_key(&mut world, ann, group, "offline");
    assert_eq!(sealed_in_old.get(), 0, "the liar got a backlog under the old key");
}

#[test]
fn a_device_that_returns_to_a_relay_that_ignores_the_removal_seals_no_backlog_with_the_old_key() {
    assert_no_backlog_has_the_old_key_at_a_liar(World::new(5));
}

fn hide_witnesses_at_relay_4(mut world: World) -> World {
    world.tamper(|packet| match &packet.message {
        Message::ToDevice(ToDevice::Witness(witness))
            if packet.from.relay() == Some(relay(4)) && witness.relay != relay(4) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world
}

#[test]
fn nor_does_it_if_that_relay_also_hides_what_the_others_say() {
    assert_no_backlog_has_the_old_key_at_a_liar(hide_witnesses_at_relay_4(World::new(5)));
}

#[test]
fn nor_if_it_feigns_overload_as_well() {
    assert_no_backlog_has_the_old_key_at_a_liar(hide_witnesses_at_relay_4(with_relay_4_feigning_overload(5)));
}

fn assert_a_false_rumour_hides_no_true_one(source: Option<RelayId>, age: Duration) {
    let mut world = World::new(6);
    let ([ann, bob, eve], group) = team(&mut world);
    world.act(bob, |core| {
        core.with_membership(|membership, host| membership.handle_epoch_heard(host, group, 1 << 30, source))
    });
    world.run_for(age);
    move_to(&mut world, bob, relay(4));
    let earlier = remove_eve_behind_a_liar(&mut world, [ann, bob, eve], group, &[Lie::IgnoreRemovals]);
    let sealed_in_old = count_sealed_in(&mut world, earlier, [bob]);
    for _ in 0..50 {
        world.set(bob, group, "typing", "1");
        world.run_for(ms(100));
    }
    assert!(sealed_in_old.get() <= 5, "{} edits were sealed with the old key", sealed_in_old.get());
}

#[test]
fn a_false_rumour_makes_no_sender_ignore_a_true_one() {
    assert_a_false_rumour_hides_no_true_one(Some(relay(4)), ms(120_000));
}

#[test]
fn nor_does_one_that_a_majority_has_just_denied() {
    for source in [None, Some(relay(4))] {
        assert_a_false_rumour_hides_no_true_one(source, ms(10_000));
    }
}
