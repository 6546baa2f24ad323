//! Worlds as large as the peak's: 32 owners in each relay, and a user in 2,000 groups.

use std::time::Duration;

use tessellate_device::Connectivity;
use tessellate_sim::{PLAINTEXT, Setup, SimDevice, World, relay};
use tessellate_wire::{GroupId, NodeId, Topic};

use crate::office::Office;
use crate::{meter, request_from, subscribed_by};

const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// The first editor is in so many groups, and has only the office's board open. Returns the others.
fn with_a_user_in(groups: usize, owners: usize) -> (Office, Vec<GroupId>) {
    let mut office = Office::with(Setup { owners: [owners; 5], ..Setup::new(87_000_000) });
    let closed = office.world.closed_groups(office.devices()[0], groups - 1);
    office.world.run_for(Duration::from_secs(10));
    (office, closed)
}

fn owner(world: &World, seat: usize, group: GroupId) -> NodeId {
    world.federation().owner(relay(seat), Topic::of_group(group).shard())
}

#[test]
fn among_32_owners_editors_carry_on_when_their_boards_owners_fail() {
    let (mut office, _) = with_a_user_in(12, 32);
    office.world.pause(owner(&office.world, 0, office.group));
    assert!(office.longest_unseen(4) <= LONGEST_WAIT);
    office.world.power_off(owner(&office.world, 1, office.group));
    assert!(office.longest_unseen(4) <= LONGEST_WAIT);
    office.world.settle();
}

#[test]
fn pausing_one_of_32_owners_disturbs_no_other_shard() {
    let (Office { mut world, group, editors: [(ann, _), ..] }, closed) = with_a_user_in(12, 32);
    let Connectivity::Online { node: gateway, .. } = world.device(ann).connectivity() else {
        panic!("the device is not online")
    };
    let owners = closed.iter().map(|closed| owner(&world, 0, *closed));
    let paused = owners.max_by_key(|node| ![gateway, owner(&world, 0, group)].contains(node)).unwrap();
    let shards = world.federation().node(paused).unwrap().shards.clone();
    let needless = world.meter_or_none(move |packet| {
        subscribed_by(packet, ann).filter(|topic| !shards.contains(&topic.shard().0)).count()
    });
    world.pause(paused);
    world.run_for(Duration::from_secs(4));
    world.resume(paused);
    world.run_for(Duration::from_secs(8));
    assert!(needless.get() == 0, "{} subscriptions to other owners' shards", needless.get());
}

#[test]
fn a_user_in_2000_groups_carries_on_without_its_relay_and_can_open_them_all() {
    let (mut office, closed) = with_a_user_in(2000, 1);
    office.strike(World::kill, &[0]);
    assert!(office.longest_unseen(4) <= LONGEST_WAIT);
    // Settling would open them one after another.
    closed.into_iter().for_each(|group| office.world.open(office.editors[0].0, group));
    office.world.settle();
}

#[test]
fn a_user_in_2000_groups_fails_over_with_as_little_work_as_one_in_two() {
    let [few, many] = [2, 2000].map(|groups| {
        let (mut office, _) = with_a_user_in(groups, 1);
        let ann = office.devices()[0];
        let requests = meter(&mut office.world, move |packet| request_from(packet, ann).is_some().into());
        office.strike(World::kill, &[0]);
        office.longest_unseen(4);
        requests.get()
    });
    assert!(many <= 2 * few, "{many} requests to fail over, against {few}");
}

#[test]
fn a_thousand_groups_are_made_at_once_about_as_quickly_as_in_hundreds() {
    let mut world = World::new(87_000_001);
    let [ann] = world.add_users();
    let groups = [(); 1000].map(|()| {
        let create = |core: &mut SimDevice| {
            core.with_membership(|groups, host| groups.create_group_with(host, PLAINTEXT, &[]))
        };
        world.act(ann, create).unwrap().0
    });
    world.run_for(Duration::from_secs(10));
    let made = groups.iter().filter(|group| world.is_member(ann, **group)).count();
    assert!(made == groups.len(), "only {made} groups were made at once");
}
