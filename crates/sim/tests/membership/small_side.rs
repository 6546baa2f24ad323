//! A removal commits while the sender and the removed device are at a relay on the small side of a partition.

use std::time::Duration;

use tessellate_sim::{Dev, World, ms, relay};
use tessellate_wire::GroupId;

use crate::support::{Membership, seconds};

/// The last `relays` are cut off, `lead` before Ann removes Eve. Eve reaches only relay 4, which is also Bob's.
fn remove_eve_across_a_partition(
    relays: usize,
    lead: Duration,
    is_bob_cut_off: bool,
) -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(1);
    let [ann, bob, eve] = world.add_users();
    let group = world.group_of(ann, &[bob, eve]);
    for (device, seat) in [(ann, 0), (bob, 4), (eve, 4)] {
        world.prefer_relay(device, relay(seat));
        world.restart(device);
        world.open(device, group);
    }
    (0..4).for_each(|seat| world.cut(eve, relay(seat)));
    world.run_for(seconds(5));
    world.save(bob, group, "before");
    world.await_key(eve, group, "before");
    (0..5 - relays).for_each(|seat| (5 - relays..5).for_each(|other| world.cut(relay(seat), relay(other))));
    (0..5 - relays).filter(|_| is_bob_cut_off).for_each(|seat| world.cut(bob, relay(seat)));
    world.run_for(lead);
    world.commit(ann, group, world.removing(eve));
    (world, [bob, eve], group)
}

#[test]
fn a_sender_that_can_reach_the_large_side_gives_the_removed_device_nothing() {
    for (relays, lead) in
        [1, 2].into_iter().flat_map(|relays| [0, 500, 1000, 1500, 3000, 6000].map(|lead| (relays, lead)))
    {
        let (mut world, [bob, eve], group) = remove_eve_across_a_partition(relays, ms(lead), false);
        for number in 0..60 {
            world.set(bob, group, &format!("secret {number}"), "1");
            world.run_for(ms(50));
        }
        assert_eq!(world.board(eve, group).len(), 1, "{relays} relays were cut off {lead} ms before");
    }
}

/// A known issue: such a sender has heard nothing, and edits must go on without a majority.
#[test]
#[should_panic(expected = "the removed device reads a later edit")]
fn nor_does_a_sender_that_reaches_only_the_small_side() {
    let (mut world, [bob, eve], group) = remove_eve_across_a_partition(2, ms(0), true);
    for number in 0..60 {
        world.set(bob, group, &format!("secret {number}"), "1");
        world.run_for(ms(50));
    }
    assert_eq!(world.board(eve, group).len(), 1, "the removed device reads a later edit");
}
