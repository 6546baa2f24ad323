//! A relay whose promise and assent are needed, and come only just before it would count as silent.

use tessellate_device::membership::Change;
use tessellate_sim::{World, ms, relay};

use crate::support::seconds;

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
