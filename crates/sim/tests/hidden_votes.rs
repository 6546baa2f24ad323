//! One relay hides its votes and votes for everything. It forks nothing, and three live relays still commit.

use std::cell::Cell;
use std::rc::Rc;

use tessellate_device::membership::Change;
use tessellate_relay::epochs::LONG_SILENCE;
use tessellate_sim::{Dev, Fate, Lie, Message, Packet, World, ms, relay};
use tessellate_wire::GroupId;
use tessellate_wire::epoch::EpochPeerMessage;
use tessellate_wire::peer::PeerMessage;

const LIAR: usize = 2;

/// Each pair of honest relays makes a majority with the liar long before it hears from the other pair.
#[test]
fn two_pairs_of_relays_that_are_far_apart_choose_one_value() {
    for seed in 0..8 {
        let (mut world, [ann, bob], group) = members_at(seed, [0, 3]);
        world.make_liar(relay(LIAR), &[Lie::Equivocate], 1.0);
        world.tamper(|packet| match seats(packet) {
            Some((0 | 1, 3 | 4) | (3 | 4, 0 | 1)) => Fate::Delay(ms(1_500)),
            Some((_, LIAR)) if is_about_phase_two(packet) => Fate::Drop,
            Some((LIAR, _)) if !matches!(packet.message, Message::Peer(PeerMessage::Epoch(_))) => Fate::Drop,
            _ => Fate::Deliver,
        });
        world.change(ann, group, Change::Rotate);
        world.run_for(ms(100));
        world.change(bob, group, Change::Rotate);
        world.run_for(ms(15_000));
        assert_both_commit(&mut world, [ann, bob], group);
    }
}

/// Two relays have chosen a value with the liar, and the news is slow. The liar's device hears only the others.
#[test]
fn a_liar_cannot_choose_which_three_promises_its_own_device_acts_on() {
    for seed in 0..8 {
        let (mut world, [ann, bob], group) = members_at(seed, [0, LIAR]);
        world.make_liar(relay(LIAR), &[Lie::Equivocate, Lie::DropPromises], 1.0);
        let is_news_slow = Rc::new(Cell::new(true));
        let is_slow = is_news_slow.clone();
        world.tamper(move |packet| match seats(packet) {
            Some((0 | 1, 2..)) if is_slow.get() && is_about_phase_two(packet) => Fate::Drop,
            // Three relays vote alone only once the others are silent.
            Some((0 | 1, 3..)) if is_slow.get() && asks_for_assents(packet) => Fate::Drop,
            _ => Fate::Deliver,
        });
        world.commit(ann, group, Change::Rotate);
        world.change(bob, group, Change::Rotate);
        world.run_for(ms(3_000));
        is_news_slow.set(false);
        assert_both_commit(&mut world, [ann, bob], group);
    }
}

/// A known issue. They answer, so they are not silent, and they never ask for the value that they would assent to.
#[test]
#[should_panic(expected = "no progress")]
fn a_change_commits_although_two_relays_get_everything_but_its_value() {
    let (mut world, devices, group) = members_at(0, [0, 1]);
    devices.into_iter().for_each(|device| (3..5).for_each(|seat| world.cut(device, relay(seat))));
    world.tamper(|packet| match (seats(packet), &packet.message) {
        (Some((_, 3..)), Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Accept { .. }))) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.commit(devices[0], group, Change::Rotate);
}

#[test]
fn three_relays_commit_once_the_other_two_have_long_been_silent_and_then_without_delay() {
    let (mut world, [_, bob], group) = members_at(1, [0, 1]);
    [3, 4].into_iter().for_each(|seat| world.kill(relay(seat)));
    let first = time_change(&mut world, bob, group);
    assert!((LONG_SILENCE - ms(500)..LONG_SILENCE + ms(1_500)).contains(&first), "{first:?}");
    for pause in [0, 10_000] {
        world.run_for(ms(pause));
        assert!(time_change(&mut world, bob, group) < ms(600));
    }
}

#[test]
fn a_clock_that_jumps_makes_no_peer_silent() {
    let (mut world, [_, bob], group) = members_at(2, [0, 1]);
    [3, 4].into_iter().for_each(|seat| world.kill(relay(seat)));
    (0..3).for_each(|seat| world.jump_clock(relay(seat), 0, ms(60_000)));
    assert!(time_change(&mut world, bob, group) > LONG_SILENCE - ms(1_000));
}

#[test]
fn a_relay_that_answers_only_heartbeats_is_silent_too() {
    let (mut world, [_, bob], group) = members_at(3, [0, 1]);
    world.kill(relay(4));
    world.slow_disk(relay(3), ms(600_000));
    assert!(time_change(&mut world, bob, group) < LONG_SILENCE + ms(3_000));
}

/// No relay reaches three others, and none is silent to both neighbours of another.
#[test]
fn relays_in_a_ring_pass_on_each_others_promises() {
    let (mut world, [_, bob], group) = members_at(4, [0, 1]);
    (0..5).for_each(|seat| world.cut(relay(seat), relay((seat + 2) % 5)));
    world.run_for(LONG_SILENCE);
    assert!(time_change(&mut world, bob, group) < ms(3_000));
}

fn members_at(seed: u64, seats: [usize; 2]) -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(seed);
    let devices = world.add_users();
    let group = world.group_of(devices[0], &devices[1..]);
    devices.into_iter().zip(seats).for_each(|(device, seat)| world.prefer_relay(device, relay(seat)));
    world.settle();
    world.run_for(ms(5_000));
    (world, devices, group)
}

fn seats(packet: &Packet) -> Option<(usize, usize)> {
    Some((packet.from.relay()?.index(), packet.to.relay()?.index()))
}

fn is_about_phase_two(packet: &Packet) -> bool {
    use EpochPeerMessage::{Accept, Epochs, Holds, Vote};
    let Message::Peer(PeerMessage::Epoch(message)) = &packet.message else { return false };
    let is_for_liar = packet.to.relay() == Some(relay(LIAR));
    matches!(message, Vote(_) | Holds { .. } | Epochs { .. })
        || matches!(message, Accept { .. }) && !is_for_liar
}

fn asks_for_assents(packet: &Packet) -> bool {
    matches!(packet.message, Message::Peer(PeerMessage::Epoch(EpochPeerMessage::AskAssents(_))))
}

fn time_change(world: &mut World, device: Dev, group: GroupId) -> std::time::Duration {
    let start = world.now();
    world.commit(device, group, Change::Rotate);
    world.now() - start
}

/// The world's own checks fail the test on a second certificate.
fn assert_both_commit(world: &mut World, devices: [Dev; 2], group: GroupId) {
    world.stop_tampering();
    world.settle();
    devices.into_iter().for_each(|device| _ = world.commit(device, group, Change::Rotate));
}
