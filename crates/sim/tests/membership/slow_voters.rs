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

#[test]
#[should_panic(expected = "it took")]
fn a_device_that_starts_anew_for_each_change_keeps_its_turn_while_that_relay_promises() {
    let mut world = World::new(40);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.kill(bob);
    world.kill(relay(4));
    world.slow_disk(relay(3), ms(3500));
    world.run_for(seconds(5));
    for title in 0..6 {
        world.restart(ann);
        let began = world.now();
        world.commit(ann, group, Change::SetTitle { title: title.to_string() });
        assert!(world.now() - began < seconds(15), "it took {:?}", world.now() - began);
    }
}
