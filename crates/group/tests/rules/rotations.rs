//! A thief who holds a device's store from before its key rotation, and only listens, stays out.

use tessellate_group::Role::*;
use tessellate_group::*;

use crate::copies::copy;
use crate::world::*;

const VICTIM: Who = 1;
const VIEWER: Who = 2;

/// The thief, and the first epoch that it must never read.
fn steal_and_rotate(world: &mut World) -> (Who, u64) {
    let (thief, healed_in) = (copy(world, VICTIM), world.roster().epoch() + 1);
    for committer in [VICTIM, FOUNDER] {
        let update = world.update(VICTIM);
        let value = world.propose(committer, &[update]).unwrap();
        world.choose(&value);
    }
    (thief, healed_in)
}

fn commit(world: &mut World, intents: &[Intent]) -> Vec<Outcome> {
    let value = world.propose(FOUNDER, intents).unwrap();
    world.choose(&value).outcomes.into_iter().map(|(_, outcome)| outcome).collect()
}

fn reset(world: &mut World, who: Who, intents: &[Intent]) -> Result<(), Error> {
    let (packages, unix_s) = ((0..3).map(|who| world.package(who)).collect::<Vec<_>>(), world.unix_s);
    let value =
        world.with_member(who, |member, rng| member.propose_reset(&packages, intents, unix_s, rng))?;
    world.restart(who);
    world.choose(&value);
    Ok(())
}

#[track_caller]
fn assert_only_the_thief_is_out(world: &World, (thief, healed_in): (Who, u64)) {
    let epoch = world.roster().epoch();
    assert!((healed_in..=epoch).all(|epoch| world.member(thief).key(epoch).is_none()));
    assert!((0..world.devices.len()).all(|who| who == thief || world.member(who).key(epoch).is_some()));
}

#[test]
fn no_reset_undoes_a_rotation() {
    let mut world = World::with(&[Editor, Viewer]);
    let theft = steal_and_rotate(&mut world);
    copy(&mut world, VICTIM);
    for resetter in [VIEWER, VICTIM, FOUNDER] {
        reset(&mut world, resetter, &[]).unwrap();
        assert_only_the_thief_is_out(&world, theft);
    }
}

#[test]
fn no_return_after_a_removal_undoes_a_rotation() {
    let mut world = World::with(&[Editor, Viewer]);
    let theft = steal_and_rotate(&mut world);
    for _ in 0..2 {
        let removal = world.remove(FOUNDER, VICTIM);
        commit(&mut world, &[removal]);
        world.restart(VICTIM);
        let add = world.add(VICTIM, Editor);
        assert_eq!(commit(&mut world, &[add]), [COMMITTED]);
        assert_only_the_thief_is_out(&world, theft);
        reset(&mut world, VIEWER, &[]).unwrap();
        assert_only_the_thief_is_out(&world, theft);
    }
}

#[test]
fn no_rejoin_after_an_unusable_commit_undoes_a_rotation() {
    let mut world = World::with(&[Editor, Viewer]);
    let theft = steal_and_rotate(&mut world);
    let update = world.update(FOUNDER);
    let value = world.propose(FOUNDER, &[update]).unwrap();
    world.choose(&value.with_unusable_commit(&world.devices[FOUNDER].identity).unwrap());
    world.restart(VICTIM);
    let rejoins = [VICTIM, VIEWER].map(|who| world.rejoin(who));
    assert_eq!(commit(&mut world, &rejoins), [COMMITTED; 2]);
    assert_only_the_thief_is_out(&world, theft);
}

#[test]
fn backups_get_in_by_rejoins_or_resets_without_the_thief_and_lock_no_copy_out() {
    for has_help in [true, false] {
        let mut world = World::with(&[Editor, Viewer]);
        let backups = [(); 2].map(|()| copy(&mut world, VICTIM));
        let theft = steal_and_rotate(&mut world);
        assert_eq!(reset(&mut world, backups[0], &[]), Err(Error::LockedOut));
        let [first, second] = backups.map(|who| world.rejoin(who));
        if has_help {
            assert_eq!(
                commit(&mut world, &[first, second.clone()]),
                [COMMITTED, Outcome::Refused(Reason::BadKeyUpdate)]
            );
        } else {
            reset(&mut world, backups[0], &[first]).unwrap();
        }
        assert!(world.member(backups[1]).is_outdated(second.action()));
        let again = [world.rejoin(backups[1])];
        if has_help {
            commit(&mut world, &again);
        } else {
            reset(&mut world, backups[1], &again).unwrap();
        }
        assert_only_the_thief_is_out(&world, theft);
    }
}

/// There the founder and the third device left whole packages as standbys, and the others have none.
#[test]
fn a_group_from_release_0_3_0_is_reset_from_its_standbys() {
    let mut world = World::from_release_0_3_0();
    let packages = [world.package(1)];
    let unix_s = world.unix_s;
    let value =
        world.with_member(3, |member, rng| member.propose_reset(&packages, &[], unix_s, rng)).unwrap();
    world.choose(&value);
    world.assert_keys_follow_seats();
}

#[test]
fn a_device_that_rotated_without_a_standby_is_not_seated_from_its_published_package() {
    let mut world = World::with(&[Editor, Viewer]);
    let theft = (copy(&mut world, VICTIM), world.roster().epoch() + 1);
    let Action::Rotate { update, .. } = world.update(VICTIM).action().clone() else { unreachable!() };
    let update = world.ask(VICTIM, Action::UpdateKey(update));
    commit(&mut world, &[update]);
    reset(&mut world, VIEWER, &[]).unwrap();
    let rejoins = [world.ask(VICTIM, Action::Rejoin(world.package(VICTIM))), world.rejoin(VICTIM)];
    assert_eq!(commit(&mut world, &rejoins), [Outcome::Refused(Reason::BadKeyPackage), COMMITTED]);
    assert_only_the_thief_is_out(&world, theft);
}

/// The schedule goes by that date, and none of these draws a key that the thief lacks.
#[test]
fn only_a_rotation_makes_a_devices_keys_count_as_new() {
    let mut world = World::with(&[Editor, Viewer]);
    let keyed = |world: &World| world.roster().seat(world.id(VICTIM)).unwrap().keyed_unix_s;
    let backup = copy(&mut world, VICTIM);
    let (rotation, rotated) = (world.update(VICTIM), world.unix_s);
    let value = world.propose(VICTIM, &[rotation]).unwrap();
    world.choose(&value);
    assert_eq!(keyed(&world), rotated);
    let thief = copy(&mut world, VICTIM);

    let update = world.update(VIEWER);
    let value = world.propose(VICTIM, &[update]).unwrap();
    world.choose(&value);
    assert_eq!(keyed(&world), rotated, "it has committed");
    reset(&mut world, VICTIM, &[]).unwrap();
    assert_eq!(keyed(&world), rotated, "it has reset the group");
    for who in [VICTIM, backup] {
        let rejoin = world.rejoin(who);
        assert_eq!(commit(&mut world, &[rejoin]), [COMMITTED]);
        assert_eq!(keyed(&world), rotated, "it has rejoined");
    }
    assert!(world.member(thief).key(world.roster().epoch()).is_some());
}

#[test]
fn a_running_copy_leaves_its_twins_rotation_to_others() {
    let mut world = World::with(&[Editor, Viewer]);
    let twin = copy(&mut world, VICTIM);
    let (thief, healed_in) = (copy(&mut world, VICTIM), world.roster().epoch() + 2);
    let intents = [world.update(VICTIM), world.update(VIEWER)];
    let value = world.propose(twin, &intents).unwrap();
    assert_eq!(world.choose(&value).outcomes, [(intents[1].id(), COMMITTED)]);
    let value = world.propose(VICTIM, &intents).unwrap();
    world.choose(&value);
    let rejoin = world.rejoin(twin);
    assert_eq!(commit(&mut world, &[rejoin]), [COMMITTED]);
    assert_only_the_thief_is_out(&world, (thief, healed_in));
}

#[test]
fn a_member_who_takes_the_key_of_anothers_standby_does_not_keep_it_locked_out() {
    let mut world = World::with(&[Editor, Viewer]);
    let update = world.update(VICTIM);
    world.commit(FOUNDER, &[update]);
    let victim = world.member(VICTIM).clone();
    let copying = world.with_member(VIEWER, |member, rng| member.update_key_copying(&victim, rng));
    for action in [copying.unwrap(), Action::Rejoin(world.package(VIEWER))] {
        let intent = world.ask(VIEWER, action);
        assert_eq!(commit(&mut world, &[intent]), [COMMITTED]);
    }
    let update = world.update(FOUNDER);
    let value = world.propose(FOUNDER, &[update]).unwrap();
    world.choose(&value.with_unusable_commit(&world.devices[FOUNDER].identity).unwrap());
    let rejoin = world.rejoin(VICTIM);
    assert_eq!(commit(&mut world, &[rejoin]), [COMMITTED]);
    assert!(world.member(VICTIM).key(world.roster().epoch()).is_some());
}

#[test]
fn no_pardon_undoes_a_rotation() {
    let mut world = World::with(&[Editor, Viewer]);
    let theft = steal_and_rotate(&mut world);
    let removal = world.ask(FOUNDER, Action::RemoveDevice(world.id(VICTIM)));
    commit(&mut world, &[removal]);
    let key = Identity::of_user(world.user_keys[&world.user(VICTIM)].clone());
    let pardon = Revocation::sign_with_pardons(&key, world.id(VIEWER), Vec::new(), [world.id(VICTIM)]).into();
    let request = world.ask(VICTIM, Action::Readmit { package: world.package(VICTIM), pardon });
    assert_eq!(commit(&mut world, &[request]), [COMMITTED]);
    assert_only_the_thief_is_out(&world, theft);
}
