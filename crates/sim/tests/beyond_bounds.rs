//! Faults beyond those that the design withstands. The group forks, and every device must say so.

use tessellate_device::Event;
use tessellate_device::membership::{self, Change, Status};
use tessellate_sim::{Dev, Lie, Place, World, ms, relay};
use tessellate_wire::GroupId;

/// Two majorities share only the liar, and each of its faces hears just one of them.
#[test]
fn a_liar_between_two_cut_off_pairs_forks_the_group_and_devices_stop() {
    let (mut world, [ann, bob], group) = two_members(1);
    world.allow_forks();
    world.distrust(relay(2));
    let node = world.federation().owner(relay(2), group.shard());
    let before = world.copy_disk(node);
    commit_among(&mut world, ann, group, [0, 1, 2]);
    world.restore_disk_unnoticed(node, before);
    commit_among(&mut world, bob, group, [2, 3, 4]);
    assert_fork_is_reported(&mut world, [ann, bob], group);
}

/// Two of the three that voted go back to old disks and believe them current.
#[test]
fn two_relays_that_forget_fork_the_group_and_devices_stop() {
    let (mut world, [ann, bob], group) = two_members(2);
    world.allow_forks();
    let nodes = [1, 2].map(|seat| world.federation().owner(relay(seat), group.shard()));
    let before = nodes.map(|node| world.copy_disk(node));
    commit_among(&mut world, ann, group, [0, 1, 2]);
    for (node, disk) in nodes.into_iter().zip(before) {
        world.distrust(node.relay);
        world.restore_disk_unnoticed(node, disk);
    }
    commit_among(&mut world, bob, group, [1, 2, 3]);
    assert_fork_is_reported(&mut world, [ann, bob], group);
}

/// The same cuts as above, but the relay in the middle notices its old disk: the second side must wait.
#[test]
fn one_relay_that_forgets_and_knows_it_forks_nothing() {
    let (mut world, [ann, bob], group) = two_members(3);
    let node = world.federation().owner(relay(2), group.shard());
    let before = world.copy_disk(node);
    commit_among(&mut world, ann, group, [0, 1, 2]);
    world.restore_disk(node, before);
    let change = ask_among(&mut world, bob, group, [2, 3, 4]);
    world.run_for(ms(20_000));
    assert_eq!(world.outcome(bob, change), None);
    world.settle();
    assert!(world.outcome(bob, change).unwrap().is_ok());
}

/// Within the bounds: with the honest relays on time, a liar that hides its votes cannot split two proposers.
#[test]
fn a_liar_that_votes_for_everything_forks_nothing() {
    let (mut world, [ann, bob], group) = two_members(4);
    world.make_liar(relay(2), &[Lie::Equivocate], 1.0);
    for _ in 0..10 {
        let changes = [ann, bob].map(|device| (device, world.change(device, group, Change::Rotate)));
        changes.into_iter().for_each(|(device, change)| _ = world.await_outcome(device, change).unwrap());
    }
    world.settle();
}

fn two_members(seed: u64) -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(seed);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.settle();
    (world, [ann, bob], group)
}

/// Lets only these relays and this device hear each other, and has the device ask for new keys.
fn ask_among(world: &mut World, device: Dev, group: GroupId, seats: [usize; 3]) -> membership::ChangeId {
    let side: Vec<Place> = seats.map(|seat| relay(seat).into()).into_iter().chain([device.into()]).collect();
    world.heal();
    world.partition(&side);
    let others: Vec<_> =
        world.places().into_iter().filter(|place| !side.iter().any(|own| own.covers(*place))).collect();
    others.into_iter().for_each(|place| world.isolate(place));
    side.into_iter().for_each(|place| world.start(place));
    world.change(device, group, Change::Rotate)
}

fn commit_among(world: &mut World, device: Dev, group: GroupId, seats: [usize; 3]) {
    let change = ask_among(world, device, group, seats);
    world.await_outcome(device, change).unwrap();
}

fn assert_fork_is_reported(world: &mut World, devices: [Dev; 2], group: GroupId) {
    let [one, other] = devices.map(|device| world.group(device, group).unwrap().clone());
    assert_eq!(one.epoch, other.epoch);
    assert_ne!(one.fingerprint, other.fingerprint, "the scenario did not fork");
    world.end_faults();
    for device in devices {
        let is_report = |event: &Event| matches!(event, Event::Membership(membership::Event::Forked { .. }));
        world.run_until("the device reports the fork", |world| world.events(device).iter().any(is_report));
        assert_eq!(world.group(device, group).unwrap().status, Status::Forked);
        assert!(world.try_set(device, group, "after", "the fork").is_err());
        assert!(world.try_change(device, group, Change::Rotate).is_err());
    }
}
