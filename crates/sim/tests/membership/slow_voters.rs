//! A relay whose promise and assent are needed, and come only just before it would count as silent.

use std::cell::Cell;
use std::rc::Rc;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Fate, Message, Setup, World, ms, relay};
use tessellate_wire::Topic;
use tessellate_wire::peer::PeerMessage;

use crate::support::{Membership, seconds};

#[test]
fn a_committer_keeps_its_turn_while_a_slow_fourth_relay_assents() {
    let mut world = World::new(40);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.kill(relay(4));
    world.slow_disk(relay(3), ms(3500));
    world.run_for(seconds(10));
    for _ in 0..6 {
        let began = world.now();
        world.commit(ann, group, Change::Rotate);
        println!("it took {:?}", world.now() - began);
        assert!(world.now() - began < seconds(15), "it took {:?}", world.now() - began);
        world.run_for(seconds(6));
    }
}

/// Such a device has no promises to start from. The pauses vary when its requests meet the slow relay's writes.
fn assert_changes_take_two_writes(write_ms: u64, has_rival: bool) {
    let mut world = World::new(40);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    if !has_rival {
        world.kill(bob);
    }
    world.kill(relay(4));
    world.slow_disk(relay(3), ms(write_ms));
    world.run_for(seconds(5));
    for title in 0..8 {
        world.restart(ann);
        let began = world.now();
        world.commit(ann, group, Change::SetTitle { title: title.to_string() });
        assert!(world.now() - began < seconds(15), "it took {:?}", world.now() - began);
        world.run_for(ms(title * 430));
    }
}

#[test]
fn a_device_that_starts_anew_for_each_change_keeps_its_turn_while_that_relay_promises() {
    assert_changes_take_two_writes(3500, false);
}

#[test]
fn that_relay_takes_no_ballot_before_its_own_vote_is_written() {
    assert_changes_take_two_writes(2500, true);
}

#[test]
fn no_other_member_gets_the_turn_meanwhile() {
    assert_changes_take_two_writes(3900, true);
}

#[test]
fn a_board_is_synced_although_that_relay_is_its_fourth_witness() {
    assert_syncs_take_two_writes(40);
}

/// In some of these worlds a witness that waits for the disk takes a third write.
#[test]
fn every_sync_beside_a_slow_fourth_witness_takes_two_writes() {
    (0..16).for_each(assert_syncs_take_two_writes);
}

fn assert_syncs_take_two_writes(seed: u64) {
    let mut world = World::new(seed);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.kill(relay(4));
    world.slow_disk(relay(3), ms(3900));
    world.run_for(seconds(5));
    for _ in 0..4 {
        world.restart(ann);
        let is_synced = |world: &mut World| {
            // This keeps the disk busy.
            world.set(bob, group, "typing", "1");
            world.device(ann).board_status(group.first_board()).is_synced
        };
        let began = world.now();
        while !is_synced(&mut world) {
            assert!(world.now() - began < seconds(9), "the board is not synced");
            world.run_for(ms(200));
        }
    }
}

#[test]
fn a_committer_keeps_its_turn_while_all_five_disks_are_slow() {
    (40..46).for_each(assert_changes_take_three_writes);
}

fn assert_changes_take_three_writes(seed: u64) {
    let mut world = World::new(seed);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    (0..5).for_each(|seat| world.slow_disk(relay(seat), ms(3000)));
    world.run_for(seconds(5));
    for title in 0..8 {
        world.restart(ann);
        let began = world.now();
        world.commit(ann, group, Change::SetTitle { title: title.to_string() });
        // Three writes, each behind one that is under way, take 18 s.
        assert!(world.now() - began < seconds(20), "it took {:?}", world.now() - began);
        world.run_for(ms(title * 430));
    }
}

/// An open bug. A change needs three writes of 3 s.
#[test]
#[should_panic(expected = "a change took")]
fn a_change_waits_only_for_its_own_writes_on_five_slow_disks() {
    assert_changes_beside_typing_take(10, |world| {
        (0..5).for_each(|seat| world.slow_disk(relay(seat), ms(3000)))
    });
}

/// An open bug. A change needs two writes of 3.9 s.
#[test]
#[should_panic(expected = "a change took")]
fn a_change_waits_only_for_its_own_writes_on_a_slow_fourth_disk() {
    assert_changes_beside_typing_take(9, |world| {
        world.kill(relay(4));
        world.slow_disk(relay(3), ms(3900));
    });
}

fn assert_changes_beside_typing_take(most_s: u64, fault: fn(&mut World)) {
    let mut world = World::new(40);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    fault(&mut world);
    world.run_for(seconds(5));
    for title in 0..24 {
        world.restart(ann);
        let began = world.now();
        let change = world.change(ann, group, Change::SetTitle { title: title.to_string() });
        while world.outcome(ann, change).is_none() {
            assert!(world.now() - began < seconds(60), "the change has no outcome");
            world.set(bob, group, "typing", "1");
            world.run_for(ms(500));
        }
        assert!(world.now() - began <= seconds(most_s), "a change took {:?}", world.now() - began);
        world.run_for(ms(title * 430));
    }
}

/// It answers that one, so it is never silent. Its own relay's directories are out of its reach.
#[test]
fn a_user_is_added_although_the_fourth_owner_reaches_only_one_relay() {
    let mut world = World::with(Setup { owners: [2; 5], ..Setup::new(40) });
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    let half_cut = world.federation().owner(relay(1), group.shard());
    let bob = loop {
        let [bob] = world.add_users();
        if world.federation().owner(relay(1), Topic::Keys(world.user(bob)).shard()) != half_cut {
            break bob;
        }
    };
    world.kill(relay(0));
    let far = world.nodes().into_iter().filter(|node| node.relay != relay(2) && *node != half_cut);
    far.for_each(|node| world.cut(half_cut, node));
    world.prefer_relay(ann, relay(3));
    world.run_for(seconds(6));
    let began = world.now();
    world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
    assert!(world.now() - began < seconds(8), "it took {:?}", world.now() - began);
}

/// How many messages relays exchange about ten changes, while all that reaches three of them has waited this long.
fn messages_about_changes(lag_ms: u64) -> usize {
    let mut world = World::new(40);
    let pairs = [(); 10].map(|()| world.add_users::<2>());
    let groups = pairs.map(|[ann, bob]| world.group_of(ann, &[bob]));
    world.run_for(seconds(10));
    let lag = Rc::new(Cell::new(0));
    let delay = lag.clone();
    world.tamper(move |packet| {
        let is_late = packet.to.relay().is_some_and(|relay| relay.index() < 3);
        match packet.message {
            Message::Peer(_) if is_late => Fate::Delay(ms(delay.get())),
            _ => Fate::Deliver,
        }
    });
    // It grows slowly, so that nobody is taken for silent.
    while lag.get() < lag_ms {
        lag.update(|lag| lag + 100);
        (0..3).for_each(|seat| world.feign_lag(relay(seat), ms(lag.get())));
        world.run_for(seconds(1));
    }
    let messages =
        world.meter(|packet| matches!(packet.message, Message::Peer(PeerMessage::Epoch(_))).into());
    let changes =
        Vec::from_iter(pairs.into_iter().zip(groups).enumerate().map(|(nth, ([ann, bob], group))| {
            let change = if nth % 2 == 0 { Change::Rotate } else { world.removing(bob) };
            (ann, world.change(ann, group, change))
        }));
    changes.into_iter().for_each(|(ann, change)| _ = world.await_outcome(ann, change).unwrap());
    world.run_for(seconds(20));
    messages.get()
}

#[test]
fn changes_that_late_relays_hold_up_add_little_to_their_work() {
    let [calm, late] = [0, 3_000].map(messages_about_changes);
    assert!(late < 4 * calm, "{late} messages, against {calm} when calm");
}
