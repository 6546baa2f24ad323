//! All five relays are restored from backups, and devices hand back their users' directories.

use tessellate_device::membership::{DeviceStanding, Enrolment};
use tessellate_sim::World;
use tessellate_wire::RelayId;

use crate::recovery_keys::replaced;
use crate::revoking::{is_seated, linked, lose};
use crate::support::{Membership, seconds};

#[test]
fn revocations_recovery_keys_and_new_users_are_published_again() {
    // With no time, the devices exit before any witness has confirmed their records.
    for lingering in [0, 40].map(seconds) {
        let mut world = World::new(1);
        let ((ann, old), [bob]) = (world.add_user(), world.add_users());
        let stolen = linked(&mut world, ann);
        world.settle();
        let backups: Vec<_> = world.nodes().into_iter().map(|node| (node, world.copy_disk(node))).collect();
        lose(&mut world, ann, stolen);
        let new = replaced(&mut world, ann, &old);
        let [newcomer] = world.add_users();
        world.run_for(lingering);
        world.devices().into_iter().for_each(|device| world.kill(device));
        RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
        backups.into_iter().for_each(|(node, disk)| world.restore_disk(node, disk));
        RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
        for device in [ann, newcomer] {
            world.start(device);
            world.await_accounts(&[device]);
            world.kill(device);
        }

        world.start(bob);
        let (group, _) = world.create_group(bob);
        let added = world.commit(bob, group, world.adding(&[ann, newcomer]));
        assert_eq!(added.left_out, []);
        assert_eq!([ann, stolen].map(|device| is_seated(&mut world, bob, group, device)), [true, false]);
        let found = [old, new].map(|key| world.add_device(Enrolment::Recover(key)));
        world.run_for(seconds(10));
        assert_eq!(
            found.map(|device| world.device(device).membership().standing()),
            [DeviceStanding::KeyReplaced, DeviceStanding::Active]
        );
    }
}
