//! Witnesses that name records which the reader has yet to get.

use std::time::Duration;

use tessellate_sim::{Dev, Fate, Message, Place, World, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, Topic};

use crate::stories::tell_stories;
use crate::synced::{has_when_synced, is_synced, save_at_two};
use crate::{cut_from_peers, message_to, meter, move_to, pin, request_from, team};

/// No relay gets a record from these, until [`World::stop_tampering`].
#[track_caller]
pub fn keep_records_at(world: &mut World, seats: &'static [usize]) {
    world.tamper(move |packet| {
        let is_one = |place: Place| seats.iter().any(|seat| place.relay() == Some(relay(*seat)));
        match &packet.message {
            Message::Peer(PeerMessage::Batch(_) | PeerMessage::Repair(RepairMessage::Pulled { .. }))
                if is_one(packet.from) && !is_one(packet.to) =>
            {
                Fate::Drop
            }
            _ => Fate::Deliver,
        }
    });
}

/// Begins a sync, and runs until the relay in this seat has answered it.
fn hear_from(world: &mut World, device: Dev, group: GroupId, seat: usize) {
    let heard = meter(world, move |packet| {
        matches!(message_to(packet, device), Some(ToDevice::Witness(it)) if it.relay == relay(seat)).into()
    });
    world.act(device, |core| core.sync_board(group.first_board()));
    world.run_until("it has answered", |_| heard.get() > 0);
}

/// The liar says nothing, and the other signer names the edit just before it is cut off. Three relays are then all that
/// can answer, and none of them has it.
#[test]
fn a_sync_that_a_partition_interrupts_has_an_edit_that_a_liar_and_one_other_relay_saved() {
    for restarts_session in [false, true] {
        let (mut world, [ann, ..], group) = save_at_two(1);
        world.distrust(relay(0));
        keep_records_at(&mut world, &[1]);
        world.start(relay(1));
        world.run_for(Duration::from_secs(8));
        hear_from(&mut world, ann, group, 1);
        world.run_for(Duration::from_millis(500));
        cut_from_peers(&mut world, relay(1));
        if restarts_session {
            world.restart(relay(2));
        }
        assert!(!world.run_within(Duration::from_secs(60), |world| is_synced(world, ann, group)));

        world.stop_tampering();
        world.heal();
        world.run_until("it is synced", |world| is_synced(world, ann, group));
        assert!(world.board(ann, group).contains_key("key"));
    }
}

/// The device gets the same answers as in the test above, but nobody has saved the edit.
#[test]
#[should_panic(expected = "it waits for the claimant")]
fn a_sync_ends_with_two_relays_down_although_one_of_them_had_claimed_more() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    move_to(&mut world, ann, relay(2));
    pin(&mut world, bob, relay(1));
    world.kill(relay(0));
    world.run_for(Duration::from_secs(5));
    keep_records_at(&mut world, &[1]);
    let edit = world.set(bob, group, "key", "1");
    world.run_for(Duration::from_secs(1));
    assert!(!world.is_saved(edit));
    world.destroy(bob);
    hear_from(&mut world, ann, group, 1);
    world.kill(relay(1));
    let has_ended = world.run_within(Duration::from_secs(60), |world| is_synced(world, ann, group));
    assert!(has_ended, "it waits for the claimant");
}

/// Relay 0 has lost the edit, which looks just as if relay 1 had made its head up.
fn synced_without_a_claim() -> (World, Dev, GroupId) {
    let (mut world, [ann, ..], group) = save_at_two(1);
    keep_records_at(&mut world, &[1]);
    world.wipe(relay(0));
    world.start(relay(0));
    world.run_for(Duration::from_secs(30));
    world.start(relay(1));
    world.run_for(Duration::from_secs(8));
    assert_eq!(has_when_synced(&mut world, ann, group, 5), Some(false));
    (world, ann, group)
}

#[test]
fn a_claim_that_has_stood_for_minutes_ends_soon_after_its_relay_gives_it_up() {
    for stood_s in [200, 270] {
        let (mut world, ann, group) = synced_without_a_claim();
        let claimant = |world: &World| world.device(ann).board_status(group.first_board()).claimed_by;
        // The simulator's devices check idle boards far more often than real ones.
        world.device_config.idle_check_every = Duration::from_secs(600);
        world.restart(ann);
        world.run_for(Duration::from_secs(stood_s));
        assert_eq!(claimant(&world), Some(relay(1)));
        world.kill(relay(1));
        world.wipe(relay(1));
        world.start(relay(1));
        assert!(world.run_within(Duration::from_secs(45), |world| claimant(world).is_none()), "it stands");
    }
}

#[test]
fn a_board_that_is_synced_without_a_claim_says_so_until_it_has_the_records() {
    let (mut world, ann, group) = synced_without_a_claim();
    let claimant = |world: &World| world.device(ann).board_status(group.first_board()).claimed_by;
    let questions = meter(&mut world, move |packet| {
        matches!(request_from(packet, ann), Some(Request::AskWitnesses { topic: Topic::Board(_), .. })).into()
    });
    for (seconds, expected) in [(30, 3..5), (300, 1..16)] {
        assert!(!world.run_within(Duration::from_secs(seconds), |world| claimant(world) != Some(relay(1))));
        let asked = questions.take();
        assert!(expected.contains(&asked), "it has asked {asked} times in {seconds} s");
    }

    world.stop_tampering();
    world.run_until("the claim has ended", |world| claimant(world).is_none());
    assert!(world.board(ann, group).contains_key("key"));
}

/// The edit's place is below the confirmed end of another of the liar's stories, so its head might have been read.
#[test]
fn a_sync_waits_for_two_witnesses_whose_head_it_can_neither_match_nor_refute() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    pin(&mut world, ann, relay(0));
    move_to(&mut world, bob, relay(4));
    tell_stories(&mut world, group, &[(0, 1, "abcdefgh"), (1, 1, "stuvwxyz")]);
    world.run_for(Duration::from_secs(60));
    assert_eq!(has_when_synced(&mut world, ann, group, 5), Some(false));

    keep_records_at(&mut world, &[3, 4]);
    let edit = world.set(bob, group, "key", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.destroy(bob);
    assert_eq!(has_when_synced(&mut world, ann, group, 20), None);
    world.stop_tampering();
    world.run_until("it is synced", |world| is_synced(world, ann, group));
    assert!(world.board(ann, group).contains_key("key"));
}
