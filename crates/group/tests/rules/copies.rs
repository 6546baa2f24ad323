//! Devices whose store has been copied.

use tessellate_group::Role::*;
use tessellate_group::*;

use crate::world::*;

pub fn copy(world: &mut World, who: Who) -> Who {
    let Device { identity, keyring, member } = &world.devices[who];
    world.adopt(Device { identity: identity.clone(), keyring: keyring.clone(), member: member.clone() })
}

#[test]
fn a_copy_follows_its_twins_commits_and_resets() {
    let mut world = World::with(&[Editor, Editor]);
    let update = world.update(1);
    world.commit(FOUNDER, &[update]);
    let twin = copy(&mut world, 1);
    for committer in [1, twin] {
        let update = world.update(2);
        assert_eq!(world.commit(committer, &[update]), [COMMITTED]);
    }
    let packages = [FOUNDER, 2].map(|who| world.package(who));
    let reset = world.with_member(twin, |member, rng| member.propose_reset(&packages, &[], 0, rng));
    world.choose(&reset.unwrap());
    world.assert_keys_follow_seats();
}

#[test]
fn a_copy_follows_the_key_updates_of_a_groups_only_device() {
    let mut world = World::new(1);
    let twin = copy(&mut world, FOUNDER);
    let update = world.update(FOUNDER);
    world.commit(FOUNDER, &[update]);
    let (slow, newcomer) = (world.update(twin), world.new_user());
    let add = world.add(newcomer, Editor);
    world.commit(FOUNDER, &[add]);
    assert_eq!(world.commit(newcomer, &[slow]), [COMMITTED]);
}

#[test]
fn of_two_copies_that_update_at_once_one_keeps_the_keys() {
    let mut world = World::with(&[Editor]);
    let twin = copy(&mut world, 1);
    let outcomes = [world.update(1), world.update(twin)].map(|update| {
        let value = world.propose(FOUNDER, &[update]).unwrap();
        world.choose(&value).outcomes.remove(0).1
    });
    assert_eq!(outcomes, [COMMITTED, Outcome::Refused(Reason::BadKeyUpdate)]);
    assert_eq!([1, twin].map(|who| world.member(who).status()), [Status::Active, Status::LockedOut]);
}

#[test]
fn a_stolen_store_opens_nothing_after_a_key_update_until_it_asks_to_rejoin() {
    for committer in [FOUNDER, 1] {
        let mut world = World::with(&[Editor, Editor]);
        let (thief, stolen) = (copy(&mut world, 1), world.member(1).clone());
        let update = world.update(1);
        let value = world.propose(committer, &[update]).unwrap();
        world.restart(1);
        let rotated_in = world.choose(&value).epoch;
        world.restart(1);

        // Even with a member's help in the epoch before, it cannot make the victim's next commit again.
        let (intents, before) = ([world.remove(FOUNDER, 2)], world.member(1).clone());
        let removal = world.propose(1, &intents).unwrap();
        let commit_of =
            |member: &Member| member.clone().propose(&intents, 0, &mut world.rng.clone()).unwrap();
        assert_eq!(commit_of(&before), commit_of(&before));
        assert_ne!(commit_of(&before), commit_of(&before.with_root_of(&stolen)));
        world.choose(&removal);
        assert_eq!(world.member(1).status(), Status::Active);
        assert_eq!([0, 1].map(|later| world.member(thief).key(rotated_in + later)), [None; 2]);

        let rejoin = world.rejoin(thief);
        assert_eq!(world.commit(FOUNDER, &[rejoin]), [COMMITTED]);
        let update = world.update(FOUNDER);
        world.commit(1, &[update]);
    }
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
    let update = world.update(2);
    world.commit(1, &[update]);
    let removal = world.remove(FOUNDER, 1);
    world.commit(2, &[removal]);
    assert_eq!((world.member(twin).status(), world.member(twin).key(3)), (Status::Removed, None));
}

/// The file holds a device and two chosen values: its own commit, and another's commit of its key update.
#[test]
fn offers_that_release_0_1_0_left_undecided_are_still_followed() {
    let (identity, keyring, member, values): (Identity, Vec<u8>, Vec<u8>, Vec<EpochValue>) =
        tessellate_wire::decode(include_bytes!("../fixtures/undecided-0.1.0.bin")).unwrap();
    let keyring = Keyring::from_bytes(&keyring).unwrap();
    let mut member = Member::from_bytes(&identity, &member).unwrap();
    assert_eq!(values.len(), 2);
    for value in &values {
        member.process(&keyring, value).unwrap();
        member = Member::from_bytes(&identity, &member.encode()).unwrap();
        assert_eq!(member.status(), Status::Active);
    }
}

#[test]
fn a_rehearsed_commit_is_followed_by_members_and_remade_by_a_copy() {
    let mut world = World::with(&[Editor; 5]);
    let twin = copy(&mut world, FOUNDER);
    let (first, second) = (world.remove(FOUNDER, 1), world.remove(FOUNDER, 2));
    let open = world.propose(FOUNDER, &[first]).unwrap();
    world.with_member(FOUNDER, Member::rehearse);
    world.choose(&open);

    let (rng_before, unix_s) = (world.rng.clone(), world.unix_s);
    let rehearsed = world.propose(FOUNDER, std::slice::from_ref(&second)).unwrap();
    assert!(world.rng == rng_before, "the rehearsal's nonce went unused");
    let again = world.with_member(FOUNDER, |member, rng| member.clone().propose(&[second], unix_s, rng));
    assert_ne!(again.unwrap().hash(), rehearsed.hash(), "a nonce served twice");
    world.choose(&rehearsed);
    world.assert_keys_follow_seats();
    assert_eq!(world.member(twin).status(), Status::Active);
}

#[test]
fn a_rehearsal_is_dropped_when_another_value_is_chosen() {
    let mut world = World::with(&[Editor; 3]);
    let (first, second) = (world.remove(FOUNDER, 1), world.remove(FOUNDER, 2));
    world.propose(FOUNDER, std::slice::from_ref(&first)).unwrap();
    world.with_member(FOUNDER, Member::rehearse);
    world.commit(3, &[first]);
    let rng_before = world.rng.clone();
    assert_eq!(world.commit(FOUNDER, &[second]), [COMMITTED]);
    assert!(world.rng != rng_before, "the commit drew no nonce of its own");
}
