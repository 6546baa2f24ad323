//! Folding a user's `Keys` topic, and keeping key packages fresh.

use tessellate_group::*;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{StreamId, Topic, UserId, encode};

use crate::world::*;

const DAY_S: u64 = 24 * 60 * 60;

pub fn post(author: &Identity, user: UserId, mail: &Mail) -> Vec<u8> {
    let header =
        Header { kind: Kind::Mail, epoch: 0, author: author.device(), stream: StreamId([0; 8]), sequence: 0 };
    Record::author(&Topic::Keys(user), header, &encode(mail), &author.key)
}

fn publish(world: &mut World, who: Who) -> Vec<u8> {
    let Device { identity, keyring, .. } = &mut world.devices[who];
    assert!(keyring.refill(identity, world.unix_s));
    assert!(!keyring.refill(identity, world.unix_s));
    post(identity, identity.user(), &keyring.mail())
}

fn fold<'a>(user: UserId, records: impl IntoIterator<Item = &'a Vec<u8>>) -> Directory {
    let mut directory = Directory::new(user);
    directory.insert(records, |_| true);
    directory
}

#[test]
fn a_relay_cannot_swap_a_key_package() {
    let mut world = World::new(1);
    let (victim, relay) = (world.new_user(), world.new_user());
    let (user, forger) = (world.user(victim), &world.devices[relay].identity);
    let mut claimed = world.package(relay);
    claimed.credential.user = user;
    let mut swapped = world.package(victim);
    swapped.mls = claimed.mls.clone();
    for package in [world.package(relay), claimed, swapped] {
        let record = post(forger, user, &Mail::Packages { generation: 9, packages: vec![package] });
        assert!(!Directory::new(user).insert([&record], |_| true));
    }
}

#[test]
fn the_users_key_settles_a_quarrel_between_devices_in_any_order() {
    let mut world = World::new(1);
    let (stolen, kept, user) = (FOUNDER, world.link(FOUNDER), world.user(FOUNDER));
    let mut records = vec![publish(&mut world, stolen), publish(&mut world, kept)];
    let [thief, owner] = [stolen, kept].map(|who| &world.devices[who].identity);
    records.push(post(thief, user, &Mail::Revocation(Revocation::sign(thief, owner.device(), Vec::new()))));
    assert_eq!(fold(user, &records).devices(), [thief.device()]);

    let settling = Revocation::sign(
        &Identity::of_user(world.user_keys[&user].clone()),
        thief.device(),
        vec![owner.device()],
    );
    records.push(post(owner, user, &Mail::Revocation(settling)));
    let directory = fold(user, &records);
    assert_eq!(directory.devices(), [owner.device()]);
    assert_eq!(directory.records().len(), 2);
    assert_eq!(fold(user, records.iter().rev()).records(), directory.records());
}

#[test]
fn a_welcome_opens_after_key_packages_have_rotated_twice() {
    let mut world = World::new(1);
    let who = world.new_user();
    let directory = fold(world.user(who), &[publish(&mut world, who)]);
    let action = directory.add(Role::Editor, world.unix_s, &mut world.rng);
    let add = world.ask(FOUNDER, action);
    let value = world.propose(FOUNDER, &[add]).unwrap();
    for _ in 0..2 {
        world.unix_s += 61 * DAY_S;
        publish(&mut world, who);
    }
    world.choose(&value);
    world.assert_keys_follow_seats();
}

#[test]
fn a_used_package_is_replaced_and_the_last_resort_outlives_the_others() {
    let mut world = World::new(1);
    let who = world.new_user();
    let old = publish(&mut world, who);
    let action = fold(world.user(who), [&old]).add(Role::Editor, world.unix_s, &mut world.rng);
    assert_eq!(world.decide(FOUNDER, action), COMMITTED);

    let mut directory = fold(world.user(who), &[publish(&mut world, who)]);
    assert!(!directory.insert([&old], |_| true));
    let late = directory.add(Role::Editor, world.unix_s + 365 * DAY_S, &mut world.rng);
    assert!(matches!(late, Action::Add { packages, .. } if packages == [world.package(who)]));
}
