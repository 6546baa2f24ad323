//! Telling a user who does not exist from one whose keys are late.

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Fate, Message, World, ms, relay};
use tessellate_wire::UserId;
use tessellate_wire::peer::PeerMessage;

use crate::support::{Membership, seconds};

/// Bob's keys are saved at the last two relays, and reach the other three 10 s late.
fn add_a_user_whose_keys_are_late(are_witnesses_late_too: bool) {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.tamper(move |packet| {
        let is_late = match packet.message {
            Message::Peer(PeerMessage::Batch(_) | PeerMessage::Repair(_)) => true,
            Message::Peer(PeerMessage::Witness { .. } | PeerMessage::Listing { .. }) => {
                are_witnesses_late_too
            }
            _ => false,
        };
        let crosses = packet.from.relay() >= Some(relay(3)) && packet.to.relay() < Some(relay(3));
        if is_late && crosses { Fate::Drop } else { Fate::Deliver }
    });
    let (bob, _) = world.add_user();
    for seat in 0..3 {
        world.cut(bob, relay(seat));
        world.cut(ann, relay(3 + seat % 2));
    }
    world.await_accounts(&[bob]);

    let add = world.change(ann, group, world.adding(&[bob]));
    world.run_for(seconds(10));
    // The two relays that hold the keys send them with their answers.
    assert_eq!(
        world.outcome(ann, add).map(|outcome| outcome.is_ok()),
        (!are_witnesses_late_too).then_some(true)
    );
    world.stop_tampering();
    world.await_outcome(ann, add).expect("the user exists");
}

#[test]
fn three_relays_that_lag_do_not_make_a_user_unknown() {
    add_a_user_whose_keys_are_late(true);
}

#[test]
fn nor_do_two_empty_answers_from_relays_that_lack_the_keys() {
    add_a_user_whose_keys_are_late(false);
}

#[test]
fn a_user_who_does_not_exist_is_refused_even_with_two_relays_down() {
    for (down, within) in [(0, ms(4000)), (1, ms(4000)), (2, seconds(30))] {
        let mut world = World::new(2);
        let [ann] = world.add_users();
        let group = world.group_of(ann, &[]);
        (5 - down..5).for_each(|seat| world.kill(relay(seat)));
        let add = world.change(ann, group, Change::Add { users: vec![UserId([7; 32])], role: Role::Editor });
        assert!(world.run_within(within, |world| world.outcome(ann, add).is_some()), "{down} down");
        assert!(world.await_outcome(ann, add).is_err());
    }
}
