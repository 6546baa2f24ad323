//! Epochs from which every seat can start.

use tessellate_group::*;

use crate::world::{FOUNDER, Who, World};

fn propose_checkpoint(world: &mut World, brought: &[Who], others: Vec<Intent>) -> Result<EpochValue, Error> {
    let packages: Vec<_> = brought.iter().map(|who| world.package(*who)).collect();
    let (intents, unix_s) = ([others, vec![world.update(FOUNDER)]].concat(), world.unix_s);
    world.with_member(FOUNDER, |member, rng| member.propose_checkpoint(&packages, &intents, unix_s, rng))
}

fn rotate(world: &mut World, who: Who) {
    let update = world.update(who);
    world.commit(who, &[update]);
}

#[test]
fn members_and_relays_that_skip_to_a_checkpoint_follow_on() {
    let mut world = World::with(&[Role::Editor; 3]);
    rotate(&mut world, 1);
    let (pending, old_relay) = (world.update(2), world.relay.clone());
    let away = [1, 2, 3].map(|who| world.member(who).clone());
    for intents in [vec![pending], Vec::new()] {
        let checkpoint = propose_checkpoint(&mut world, &[3], intents).unwrap();
        assert!(world.choose(&checkpoint).is_checkpoint);
        world.assert_keys_follow_seats();
    }
    let checkpoint = world.chosen.last().unwrap().clone();
    for (who, mut member) in (1..).zip(away) {
        member.resume(&world.devices[who].keyring, &checkpoint).unwrap();
        assert!((0..=member.epoch()).all(|epoch| member.key(epoch) == world.member(FOUNDER).key(epoch)));
        world.devices[who].member = Some(member);
        world.restart(who);
    }
    world.relay = Observer::resume(Some(&old_relay), &checkpoint).unwrap();
    (0..4).for_each(|who| rotate(&mut world, who));
}

#[test]
fn a_checkpoint_leaves_nobody_out_and_undoes_no_key_update() {
    let mut world = World::with(&[Role::Editor; 2]);
    assert!(propose_checkpoint(&mut world, &[1], Vec::new()).is_err());
    let Action::Rotate { update, .. } = world.with_member(2, |member, rng| member.update_key(rng)).unwrap()
    else {
        unreachable!()
    };
    world.decide(2, Action::UpdateKey(update));
    assert!(world.member(2).lacks_standby() && world.member(FOUNDER).checkpoint_needs().is_none());
    assert!(propose_checkpoint(&mut world, &[1, 2], Vec::new()).is_err());

    let stolen = world.member(2).clone();
    rotate(&mut world, 2);
    let checkpoint = propose_checkpoint(&mut world, &[1, 2], Vec::new()).unwrap();
    world.choose(&checkpoint);
    let mut thief = stolen;
    thief.resume(&world.devices[2].keyring, &checkpoint).unwrap();
    assert_eq!((thief.status(), thief.key(thief.epoch())), (Status::LockedOut, None));
}

#[test]
fn nobody_skips_to_another_branch_or_to_an_ordinary_welcome() {
    let [mut world, mut branch] = [(); 2].map(|()| World::with(&[Role::Editor]));
    assert!(Observer::resume(None, world.chosen.last().unwrap()).is_err());
    rotate(&mut world, 1);
    rotate(&mut branch, FOUNDER);
    let checkpoint = propose_checkpoint(&mut branch, &[1], Vec::new()).unwrap();
    assert!(matches!(Observer::resume(Some(&world.relay), &checkpoint), Err(Error::OtherHistory)));
    let keyring = world.devices[1].keyring.clone();
    assert!(matches!(
        world.with_member(1, |member, _| member.resume(&keyring, &checkpoint)),
        Err(Error::OtherHistory)
    ));
}

/// Its commit replaced its leaf, but with keys that a stolen store could derive.
#[test]
fn a_device_that_committed_a_removal_and_never_rotated_is_seated_while_it_is_away() {
    let mut world = World::with(&[Role::Admin, Role::Editor]);
    let removal = world.ask(1, Action::RemoveUser(world.user(2)));
    world.commit(1, &[removal]);
    let mut away = world.member(1).clone();
    assert_eq!(world.member(FOUNDER).checkpoint_needs(), Some(vec![world.id(1)]), "it rules out checkpoints");
    let checkpoint = propose_checkpoint(&mut world, &[1], Vec::new()).unwrap();
    assert!(world.choose(&checkpoint).is_checkpoint);
    world.assert_keys_follow_seats();
    away.resume(&world.devices[1].keyring, &checkpoint).unwrap();
    assert!((0..=away.epoch()).all(|epoch| away.key(epoch) == world.member(FOUNDER).key(epoch)));
}
