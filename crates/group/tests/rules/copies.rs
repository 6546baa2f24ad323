//! Devices whose store has been copied.

use tessellate_group::Role::*;
use tessellate_group::*;

use crate::world::*;

fn copy(world: &mut World, who: Who) -> Who {
    let Device { identity, keyring, member } = &world.devices[who];
    world.adopt(Device { identity: identity.clone(), keyring: keyring.clone(), member: member.clone() })
}

#[test]
fn a_copy_follows_its_twins_updates_commits_and_resets() {
    let mut world = World::with(&[Editor, Editor]);
    let twin = copy(&mut world, 1);
    for (updater, committer) in [(1, FOUNDER), (twin, 1), (2, twin)] {
        let update = world.update(updater);
        assert_eq!(world.commit(committer, &[update]), [COMMITTED]);
    }
    let packages = [FOUNDER, 2].map(|who| world.package(who));
    let reset = world.with_member(twin, |member, rng| member.propose_reset(&packages, &[], 0, rng));
    world.choose(&reset.unwrap());
    world.assert_keys_follow_seats();
}

#[test]
fn only_a_copy_of_the_founder_enters_epoch_zero_without_a_welcome() {
    let mut world = World::new(1);
    let stranger = world.new_user();
    let join = |who: Who| {
        let Device { identity, keyring, .. } = &world.devices[who];
        Member::join_as_founder(identity, keyring, &world.chosen[0]).map(|member| member.key(0))
    };
    assert_eq!(join(FOUNDER), Ok(Some(world.member(FOUNDER).key(0).unwrap())));
    assert_eq!(join(stranger), Err(Error::Invalid("another device founded the group")));
}

#[test]
fn a_copy_of_a_removed_device_gets_no_later_key() {
    let mut world = World::with(&[Editor, Editor]);
    let twin = copy(&mut world, 1);
    let update = world.update(1);
    world.commit(1, &[update]);
    let removal = world.remove(FOUNDER, 1);
    world.commit(2, &[removal]);
    assert_eq!((world.member(twin).status(), world.member(twin).key(3)), (Status::Removed, None));
}

/// The file holds a device and two chosen values: its own commit, and another's commit of its key update.
#[test]
fn offers_that_release_0_1_0_left_undecided_are_still_followed() {
    let (identity, keyring, member, values): (Identity, Vec<u8>, Vec<u8>, Vec<EpochValue>) =
        tessellate_wire::decode(include_bytes!("undecided-0.1.0.bin")).unwrap();
    let keyring = Keyring::from_bytes(&keyring).unwrap();
    let mut member = Member::from_bytes(&identity, &member).unwrap();
    assert_eq!(values.len(), 2);
    for value in &values {
        member.process(&keyring, value).unwrap();
        member = Member::from_bytes(&identity, &member.to_bytes()).unwrap();
        assert_eq!(member.status(), Status::Active);
    }
}
