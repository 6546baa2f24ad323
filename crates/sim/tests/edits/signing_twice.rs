//! A writer that signs two different edits under one number.

use std::time::Duration;

use rand::SeedableRng;
use tessellate_device::YrsDocument;
use tessellate_sim::{Unsealed, World, relay};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{Rng, StreamId, Topic, encode};
use yrs::{Map, WriteTxn};

use crate::{cut_from_peers, move_to, pin, team};

#[test]
#[should_panic(expected = "the boards differ")]
fn members_that_get_the_two_in_different_orders_end_with_one_board() {
    let mut world = World::new(1);
    let ([ann, bob, eve], group) = team(&mut world);
    [(ann, 0), (bob, 1)].into_iter().for_each(|(device, seat)| pin(&mut world, device, relay(seat)));
    world.cut(relay(0), relay(1));
    let (author, epoch) = (world.device_id(eve), world.group(eve, group).unwrap().epoch);
    let header = Header { kind: Kind::Edit, epoch, author, stream: StreamId([7; 8]), sequence: 0 };
    for seat in 0..2 {
        move_to(&mut world, eve, relay(seat));
        cut_from_peers(&mut world, relay(seat));
        let value = seat.to_string();
        let (_, update) =
            YrsDocument::new(7).edit(|edit| edit.get_or_insert_map("map").insert(edit, "key", value));
        let edit = Unsealed { header, count: 1, plaintext: encode(&(0u8, update.unwrap())) };
        world.submit_forged(eve, Topic::Board(group), &[edit], &mut Rng::seed_from_u64(1));
        world.run_for(Duration::from_millis(300));
    }
    world.heal();
    world.run_for(Duration::from_secs(60));
    assert!([ann, bob].iter().all(|device| world.board(*device, group).contains_key("key")));
    assert!(world.board(ann, group) == world.board(bob, group), "the boards differ");
}
