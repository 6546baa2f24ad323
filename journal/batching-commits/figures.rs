use tessellate_device::membership::Change;
use tessellate_sim::{World, ms};

use crate::support::{Membership, seconds};

#[test]
fn fig_lone() {
    let mut world = World::new(1);
    world.run_for(seconds(3));
    let devices = world.add_many(5);
    let [guest] = world.add_users();
    let group = world.group_of(devices[0], &devices[1..]);
    devices[1..].iter().for_each(|device| world.promote(devices[0], group, *device));
    let mut took = Vec::new();
    for round in 0..150 {
        world.run_for(seconds(4));
        let change = [world.adding(&[guest]), Change::Rotate, world.removing(guest)][round % 3].clone();
        let start = world.now();
        world.commit(devices[round % 5], group, change);
        took.push(world.now() - start);
    }
    took.sort();
    eprintln!("lone: min {:?} median {:?} max {:?}", took[0], took[75], took[149]);
}

#[test]
fn fig_revoke() {
    let mut world = World::new(1);
    world.run_for(seconds(3));
    let [_, _, _, ann] = world.add_users();
    let lost = world.link_device(ann);
    world.run_for(seconds(3));
    let groups: Vec<_> = (0..300).map(|_| world.create_group(ann).0).collect();
    world.run_for(seconds(20));
    assert!(groups.iter().all(|group| world.is_member(lost, *group)));
    let (start, id) = (world.now(), world.device_id(lost));
    let change = world.act(ann, |core| core.with_membership(|m, host| m.revoke_device(host, id))).unwrap();
    while world.outcome(ann, change).is_none() { world.run_for(ms(10)); }
    eprintln!("revoke: {:?}", world.now() - start);
}

#[test]
fn fig_onboard() {
    let mut world = World::new(1);
    world.run_for(seconds(3));
    let [_, _, _, ann] = world.add_users();
    let users: Vec<_> = (0..2000).map(|_| world.add_user().0).collect();
    world.run_for(seconds(5));
    let group = world.group_of(ann, &[]);
    world.run_for(seconds(3));
    let (start, epoch) = (world.now(), world.epoch(ann, group));
    let change = world.change(ann, group, world.adding(&users));
    while world.outcome(ann, change).is_none() { world.run_for(ms(10)); }
    eprintln!("onboard: committed {:?} in {} epochs", world.now() - start, world.epoch(ann, group) - epoch);
    while !users.iter().all(|user| world.is_member(*user, group)) { world.run_for(ms(50)); }
    eprintln!("onboard: all joined {:?}", world.now() - start);
}
