//! Users with several devices, key packages, revocation and recovery.

use tessellate_group::Outcome::Refused;
use tessellate_group::Role::*;
use tessellate_group::*;

use crate::world::*;

fn revoke(world: &World, signer: Who, lost: Who, spared: &[Who]) -> Revocation {
    let spared = spared.iter().map(|who| world.id(*who)).collect();
    Revocation::sign(&world.devices[signer].identity, world.id(lost), spared)
}

#[test]
fn bad_key_packages_fail_alone_and_their_devices_join_later() {
    let mut world = World::new(1);
    let users: Vec<_> = (0..8).map(|_| world.new_user()).collect();
    let mut packages: Vec<_> = users.iter().map(|who| world.package(*who)).collect();
    let Device { identity, keyring, .. } = &mut world.devices[users[0]];
    keyring.refill(identity, 1000);
    let Mail::Packages { packages: old, .. } = keyring.mail() else { panic!("not packages") };
    packages[0] = old[1].clone();
    packages[1].mls = packages[1].mls.slice(..100);
    packages[2].mls = packages[7].mls.clone();
    packages[3].kind = PackageKind::Recovery;
    let adds: Vec<_> = packages
        .into_iter()
        .map(|package| {
            let user = package.credential.user;
            world.ask(
                FOUNDER,
                Action::Add { user, role: Editor, packages: vec![package], revocations: Vec::new() },
            )
        })
        .collect();

    let outcomes = world.commit(FOUNDER, &adds);
    assert_eq!(outcomes[4..], [COMMITTED; 4]);
    for (index, outcome) in outcomes[..4].iter().enumerate() {
        let reason = if index == 0 { Reason::ExpiredKeyPackage } else { Reason::BadKeyPackage };
        assert_eq!(*outcome, Outcome::Committed { left_out: vec![(world.id(users[index]), reason)] });
    }
    let retries: Vec<_> = users[..4].iter().map(|who| world.add_self(*who)).collect();
    assert!(retries.iter().all(|intent| world.roster().admits(intent)));
    assert_eq!(world.commit(users[7], &retries), [COMMITTED; 4]);
}

#[test]
fn removing_a_user_removes_a_device_being_linked() {
    for is_link_first in [true, false] {
        let mut world = World::with(&[Editor]);
        let linked = world.link(1);
        let mut intents = [world.remove(FOUNDER, 1), world.add_self(linked)];
        intents.rotate_left(is_link_first.into());
        world.commit(FOUNDER, &intents);
        assert_eq!(world.roster().seats().count(), 1);
    }
}

#[test]
fn a_revoked_device_takes_its_unspared_links_along_and_cannot_return() {
    let mut world = World::with(&[Editor]);
    let (lost, kept, thiefs) = (1, world.link(1), world.link(1));
    let joins = [world.add_self(kept), world.add_self(thiefs)];
    world.commit(FOUNDER, &joins);
    assert_eq!(world.decide(kept, Action::Revoke(revoke(&world, kept, lost, &[kept]))), COMMITTED);
    let access = [lost, kept, thiefs].map(|who| world.roster().access(world.id(who)));
    assert_eq!(access, [Access::None, Access::Write, Access::None]);

    assert_eq!(
        world.decide(lost, Action::Revoke(revoke(&world, lost, kept, &[]))),
        Refused(Reason::BadRevocation)
    );
    let (minted, legitimate) = (world.link(lost), world.link(kept));
    for who in [lost, thiefs, minted] {
        let intent = world.add_self(who);
        assert!(!world.roster().admits(&intent));
        assert_eq!(world.commit(FOUNDER, &[intent]), [Refused(Reason::Revoked)]);
    }
    assert_eq!(world.decide(legitimate, Action::AddDevice(world.package(legitimate))), COMMITTED);
}

#[test]
fn a_device_lost_before_its_user_joined_cannot_seat_itself() {
    let mut world = World::new(1);
    let lost = world.new_user();
    let kept = world.link(lost);
    let (packages, revocations) = (vec![world.package(kept)], vec![revoke(&world, kept, lost, &[kept])]);
    assert_eq!(
        world.decide(FOUNDER, Action::Add { user: world.user(kept), role: Editor, packages, revocations }),
        COMMITTED
    );
    assert_eq!(world.decide(lost, Action::AddDevice(world.package(lost))), Refused(Reason::Revoked));
}

#[test]
fn an_admin_removes_one_device_for_good() {
    let mut world = World::with(&[Editor]);
    let linked = world.link(1);
    world.decide(linked, Action::AddDevice(world.package(linked)));
    assert_eq!(world.decide(FOUNDER, Action::RemoveDevice(world.id(1))), COMMITTED);
    assert_eq!(world.roster().access(world.id(linked)), Access::Write);
    assert_eq!(world.decide(linked, Action::AddDevice(world.package(1))), Refused(Reason::Revoked));
}

#[test]
fn the_recovery_key_brings_a_user_back_with_nobody_else_online() {
    let mut world = World::with(&[Editor]);
    let user_key = world.user_keys[&world.user(FOUNDER)].clone();
    let package = Identity::of_user(user_key.clone()).recovery_seat().1.last_resort().clone();
    assert_eq!(world.decide(FOUNDER, Action::AddDevice(package)), COMMITTED);
    world.decide(FOUNDER, Action::RemoveUser(world.user(1)));

    let recovery = world.hold(Identity::of_user(user_key.clone()).recovery_seat());
    assert_eq!(world.roster().access(world.id(recovery)), Access::Epochs);
    let device = Device::of_user(&user_key, &mut world.rng);
    let device = world.adopt(device);
    let revocation = Revocation::sign(&Identity::of_user(user_key.clone()), world.id(FOUNDER), Vec::new());
    let intents = [world.add_self(device), world.ask(device, Action::Revoke(revocation))];
    assert_eq!(world.commit(recovery, &intents), [COMMITTED]);
    assert_eq!(world.commit(device, &intents), [COMMITTED]);
    assert_eq!(world.member(FOUNDER).status(), Status::Removed);
    assert_eq!(world.member(device).key(0), world.member(FOUNDER).key(0));
}
