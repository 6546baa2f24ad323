//! A user's versions outlast its devices.

use tessellate_device::membership::{Change, Enrolment, Role};
use tessellate_group::BASE_RULES;
use tessellate_sim::{Dev, World, ms};

use super::{list, read_attachment, save, view};
use crate::trimmed::{add_attachment, remove_attachment, snapshot};

fn revoke(world: &mut World, revoker: Dev, lost: Dev) {
    let lost = world.device_id(lost);
    let change = world.act(revoker, |core| core.with_membership(|it, host| it.revoke_device(host, lost)));
    world.await_outcome(revoker, change.unwrap()).unwrap();
}

#[test]
fn a_user_keeps_its_versions_when_it_replaces_its_devices_until_it_is_removed() {
    for has_older_rules in [false, true] {
        let mut world = crate::trimmed::world(1, |_| {});
        world.device_config.makes_versions = false;
        if has_older_rules {
            world.device_config.membership.newest_rules = BASE_RULES;
        }
        let (first, key) = world.add_user();
        let [ann] = world.add_users();
        let group = world.group_of(ann, &[first]);
        world.set(ann, group, "note", "signed");
        let attachment = add_attachment(&mut world, ann, group, 1_000);
        let version = save(&mut world, first, group).unwrap();
        remove_attachment(&mut world, ann, group, attachment);
        snapshot(&mut world, ann, group);

        let second = world.link_device(first);
        world.run_for(ms(5_000));
        revoke(&mut world, second, first);
        let third = world.add_device(Enrolment::Recover(key));
        revoke(&mut world, third, second);
        assert_eq!(list(&mut world, third, group).len(), 1, "the version is lost");
        assert_eq!(view(&mut world, third, group, version)["note"], "signed");
        assert_eq!(read_attachment(&mut world, third, group, attachment), Ok(1_000));

        let user = world.user(third);
        world.commit(ann, group, Change::Remove { user });
        world.commit(ann, group, Change::Add { users: vec![user], role: Role::Editor });
        world.run_for(ms(10_000));
        assert_eq!(list(&mut world, third, group), []);
    }
}
