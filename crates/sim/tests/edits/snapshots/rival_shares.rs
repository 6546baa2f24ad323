//! Admins who share one board at once do not hold each other up for good.

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Fate, Message, ms};
use tessellate_wire::device::ToDevice;

use super::renewing::{has_read_secret, type_and_delete, world};
use crate::team;

#[test]
fn two_admins_share_a_board_with_retired_logs_at_once_while_nobody_confirms() {
    for apart in [0, 700, 1_500].map(ms) {
        let mut world = world(1);
        world.device_config.retire_after_logs = 0;
        let (([ann, bob], group), guests) = (team(&mut world), world.add_users::<2>());
        world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Admin });
        world.tamper(|packet| match packet.message {
            Message::ToDevice(ToDevice::SnapshotWanted { .. }) => Fate::Drop,
            _ => Fate::Deliver,
        });
        type_and_delete(&mut world, ann, group);
        world.run_for(ms(2_000));
        let adds = [(ann, guests[0]), (bob, guests[1])].map(|(admin, guest)| {
            world.run_for(apart);
            world.open(guest, group);
            (
                admin,
                world.change(
                    admin,
                    group,
                    Change::Add { users: vec![world.user(guest)], role: Role::Viewer },
                ),
            )
        });
        adds.into_iter().for_each(|(admin, add)| _ = world.await_outcome(admin, add).unwrap());
        assert!(guests.into_iter().all(|guest| !has_read_secret(&mut world, guest, group)));
    }
}
