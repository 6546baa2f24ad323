//! Live edits of several boards share one session.

use tessellate_sim::{World, ms, nth_board};
use tessellate_wire::device::Request;

use super::read;
use crate::{request_from, team};

/// A reader that took one board's shorthand for another's would recover, by fetching what it had missed.
#[test]
fn edits_that_alternate_between_two_boards_all_arrive_live() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let boards = [1, 2].map(|number| nth_board(group, number));
    for device in [ann, bob] {
        boards.into_iter().for_each(|board| _ = read(&mut world, device, board));
    }
    let fetches = world
        .meter_or_none(move |packet| matches!(request_from(packet, bob), Some(Request::Fetch { .. })).into());
    for key in 0..20 {
        world.set(ann, boards[key % 2], &key.to_string(), "1");
        world.run_for(ms(300));
    }
    assert_eq!((boards.map(|board| world.board(bob, board).len()), fetches.get()), ([10, 10], 0));
}
