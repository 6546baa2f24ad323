//! Deleting an account.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tessellate_device::Code;
use tessellate_device::membership::{Change, Enrolment, RecoveryKey, Role, Status};
use tessellate_sim::{Dev, Setup, World, ms, relay};
use tessellate_wire::{GroupId, Rng, Topic};

use crate::team;

const MINUTE: Duration = Duration::from_secs(60);

/// The second device's user is an editor of the first's group.
fn with_leaver(seed: u64) -> (World, [Dev; 2], GroupId, RecoveryKey) {
    let mut world = World::with(Setup::new(seed));
    let (([ann, _], group), (eve, key)) = (team(&mut world), world.add_user());
    world.run_for(ms(3_000));
    world.commit(ann, group, Change::Add { users: vec![world.user(eve)], role: Role::Editor });
    world.run_until("it has joined", |world| world.is_member(eve, group));
    (world, [ann, eve], group, key)
}

fn is_listed(world: &mut World, witness: Dev, group: GroupId, device: Dev) -> bool {
    let members = world.act(witness, |core| core.with_membership(|it, host| it.members(host, group)));
    members.iter().any(|it| it.user == world.user(device))
}

fn has_ended(world: &World, device: Dev) -> bool {
    world.device(device).membership().has_ended()
}

#[test]
fn a_user_leaves_with_nobody_online_and_no_device_or_key_gets_back_in() {
    let (mut world, [ann, eve], group, key) = with_leaver(1);
    let laptop = world.link_device(eve);
    let (own, created) =
        world.act(eve, |core| core.with_membership(|it, host| it.create_group(host, "own"))).unwrap();
    world.await_outcome(eve, created).unwrap();
    world.settle();
    world.set(eve, group, "last", "word");
    world.devices().into_iter().filter(|it| *it != eve).for_each(|it| world.isolate(it));
    let change = world.delete_account(eve, &key).unwrap();
    assert_eq!(world.delete_account(eve, &key), Ok(change));
    world.await_outcome(eve, change).unwrap();
    assert_eq!(world.group(eve, own).unwrap().status, Status::Deleted);
    world.run_for(MINUTE);
    world.settle();
    assert!(!is_listed(&mut world, ann, group, eve) && world.board(ann, group).contains_key("last"));

    let recovered = world.add_device(Enrolment::Recover(key.clone()));
    for device in [laptop, recovered] {
        world.run_until("it knows", |world| has_ended(world, device));
        assert!(world.device(device).membership().is_revoked());
    }
    let add = world.change(ann, group, Change::Add { users: vec![world.user(eve)], role: Role::Editor });
    assert_eq!(world.await_outcome(ann, add).map_err(|why| why.code()), Err(Code::NotFound));
    let again = world.delete_account(eve, &key).unwrap();
    world.await_outcome(eve, again).unwrap();
    world.settle();
}

#[test]
fn a_device_of_an_ended_user_cannot_write_while_the_members_are_away() {
    let (mut world, [ann, eve], group, key) = with_leaver(7);
    let laptop = world.link_device(eve);
    world.settle();
    world.open(laptop, group);
    world.devices().into_iter().filter(|it| ![eve, laptop].contains(it)).for_each(|it| world.isolate(it));
    let change = world.delete_account(eve, &key).unwrap();
    world.await_outcome(eve, change).unwrap();
    world.run_for(MINUTE);
    _ = world.try_set(laptop, group, "late", "word");
    world.run_for(ms(2_000));
    world.heal();
    world.open(ann, group);
    world.run_for(MINUTE);
    assert!(!world.board(ann, group).contains_key("late"), "its edit counts");
}

#[test]
fn the_device_that_linked_the_deleter_loses_its_seat_too_across_a_restart() {
    let (mut world, [_, eve], group, key) = with_leaver(8);
    let laptop = world.link_device(eve);
    world.run_until("it has a seat", |world| world.is_member(laptop, group));
    world.settle();
    world.devices().into_iter().filter(|it| ![eve, laptop].contains(it)).for_each(|it| world.isolate(it));
    let change = world.delete_account(laptop, &key).unwrap();
    world.run_for(ms(300));
    world.restart(laptop);
    world.await_outcome(laptop, change).unwrap();
    let (user, own) = (world.user(eve), world.device(laptop).membership().identity().device());
    let members = world.act(laptop, |core| core.with_membership(|it, host| it.members(host, group)));
    assert_eq!(members.iter().find(|it| it.user == user).unwrap().devices, [own]);
    world.settle();
}

#[test]
fn a_wrong_key_or_a_last_admin_changes_nothing() {
    let (mut world, [ann, eve], group, old) = with_leaver(2);
    let (_, strangers) = world.add_user();
    assert_eq!(world.delete_account(eve, &strangers).map_err(|error| error.code()), Err(Code::Invalid));
    let (own, created) =
        world.act(eve, |core| core.with_membership(|it, host| it.create_group(host, "own"))).unwrap();
    world.await_outcome(eve, created).unwrap();
    world.commit(eve, own, Change::Add { users: vec![world.user(ann)], role: Role::Editor });
    let change = world.delete_account(eve, &old).unwrap();
    let why = world.await_outcome(eve, change).unwrap_err();
    assert!(why.code() == Code::LastAdmin && why.0.contains(&own.to_string()), "{why}");

    // This device has not heard that the key has been replaced.
    world.commit(eve, own, Change::SetRole { user: world.user(ann), role: Role::Admin });
    let laptop = world.link_device(eve);
    world.settle();
    world.isolate(laptop);
    let new = old.successor(&mut Rng::seed_from_u64(2)).unwrap();
    let replacing =
        world.act(eve, |core| core.with_membership(|it, host| it.replace_recovery_key(host, &old, &new)));
    world.await_outcome(eve, replacing.unwrap()).unwrap();
    let change = world.delete_account(laptop, &old).unwrap();
    world.heal();
    assert!(world.await_outcome(laptop, change).is_err());
    world.settle();
    assert!(!has_ended(&world, eve) && world.is_member(eve, group) && world.is_member(eve, own));
}

#[test]
fn a_relay_that_was_away_or_has_lost_its_disk_brings_nothing_back() {
    let (mut world, [_, eve], _, key) = with_leaver(3);
    let user = world.user(eve);
    let [away, wiped] = [3, 4].map(|seat| world.federation().owner(relay(seat), Topic::Keys(user).shard()));
    world.isolate(relay(3));
    let change = world.delete_account(eve, &key).unwrap();
    world.await_outcome(eve, change).unwrap();
    world.run_for(MINUTE);
    assert!(world.store(away).topics(&user.0, usize::MAX).contains(&Topic::Keys(user)));
    world.settle();
    world.wipe(wiped);
    world.settle();
    let recovered = world.add_device(Enrolment::Recover(key));
    world.run_until("it knows", |world| has_ended(world, recovered));
    world.settle();
}

/// The faults begin at once, or when the end has been published.
fn play(seed: u64, is_published: bool) {
    let rng = &mut Rng::seed_from_u64(seed);
    let (mut world, [ann, eve], group, key) = with_leaver(seed);
    let change = world.delete_account(eve, &key).unwrap();
    world.run_for(ms(50));
    if is_published {
        world.run_until("it is published", |world| !world.device(eve).membership().is_account_settled());
        world.run_for(ms(50));
    }
    for _ in 0..30 {
        let place = *world.places().choose(rng).unwrap();
        match rng.random_range(0..8) {
            0 => world.isolate(place),
            1 | 2 => world.heal(),
            3 => world.power_off(place),
            4 => world.restart(eve),
            _ => world.start(place),
        }
        world.run_for(ms(rng.random_range(0..200)));
    }
    world.settle();
    let outcome = |world: &World| world.device(eve).membership().change_info(change)?.outcome.clone();
    world.run_until("it has ended", |world| outcome(world).is_some());
    if let Some(Err(why)) = outcome(&world) {
        assert!(!is_published && why.0.contains("ask again with the recovery key"), "seed {seed}: {why}");
        assert!(!has_ended(&world, eve) && is_listed(&mut world, ann, group, eve), "seed {seed}");
        let again = world.delete_account(eve, &key).unwrap();
        world.await_outcome(eve, again).unwrap();
    }
    world.settle();
    assert!(has_ended(&world, eve) && !is_listed(&mut world, ann, group, eve), "seed {seed}");
}

#[test]
fn a_deletion_outlasts_restarts_and_faults() {
    (0..16)
        .into_par_iter()
        .for_each(|seed| [false, true].into_iter().for_each(|is_published| play(seed, is_published)));
}
