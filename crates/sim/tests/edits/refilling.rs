//! An empty node copies large attachments from far away.

use std::time::Duration;

use tessellate_sim::{World, ms, relay};
use tessellate_wire::{NodeId, Topic};

use crate::team;

/// One page for each round trip would take over six seconds.
#[test]
fn one_large_attachment_takes_few_round_trips_and_a_board_in_use_comes_first() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    let blob = world.act(ann, |core| core.add_attachment(group.first_board(), &vec![7; 30 << 20])).unwrap();
    world.set(ann, group, "before", "1");
    world.run_for(Duration::from_secs(10));
    world.settle();
    let [source, empty] = [0, 4].map(|seat| NodeId { relay: relay(seat), number: 0 });
    let has = |world: &mut World, topic| world.store(empty).logs(&topic) == world.store(source).logs(&topic);
    let attachment = Topic::Blob(group.first_board(), blob);
    world.wipe(empty);
    world.start(empty);
    let began = world.now();
    let edit = world.set(ann, group, "after", "1");
    world.run_until("the board is there", |world| world.is_saved(edit) && has(world, Topic::of_group(group)));
    assert!(!has(&mut world, attachment));
    world.run_until("the attachment is there", |world| has(world, attachment));
    assert!(world.now() - began < ms(5_000), "it took {:?}", world.now() - began);
}
