//! No member, and no holder of a link, gets round the limits on what it can add to a roster.

use rand::SeedableRng;
use tessellate_group::Outcome::Refused;
use tessellate_group::Role::*;
use tessellate_group::*;
use tessellate_wire::DeviceId;
use tessellate_wire::Rng;

use crate::invites::{invite, join};
use crate::world::*;

const VIEWER: Who = 1;
/// What a viewer may ask at once.
const ALLOWANCE: usize = 60;

fn frozen_world() -> World {
    World { epoch_length_s: 0, ..World::with(&[Viewer]) }
}

fn revoking(world: &World, signer: Who, lost: DeviceId) -> Action {
    Action::Revoke(Revocation::sign(&world.devices[signer].identity, lost, Vec::new()))
}

#[test]
fn a_leave_that_is_sure_to_be_refused_is_not_free() {
    let mut world = frozen_world();
    let (identity, group) = (world.devices[VIEWER].identity.clone(), world.group());
    let stale: Vec<_> =
        (0..200).map(|_| Intent::sign(&identity, group, 0, Action::Leave, &mut world.rng)).collect();
    assert_eq!(world.commit(FOUNDER, &stale), vec![Refused(Reason::Superseded); ALLOWANCE]);
    assert_eq!(world.decide(VIEWER, Action::Leave), COMMITTED);
}

#[test]
fn a_revocation_that_is_turned_away_is_not_free() {
    for is_seated_first in [false, true] {
        let mut world = frozen_world();
        let (target, outsider) = (world.link(VIEWER), world.link(VIEWER));
        world.decide(target, Action::AddDevice(world.package(target)));
        let revocation = revoking(&world, outsider, world.id(target));
        let junk: Vec<_> = (0..200).map(|_| world.ask(outsider, revocation.clone())).collect();
        let mut intents =
            vec![world.ask(VIEWER, Action::TurnAway(junk.iter().map(|junk| (junk.id(), 0)).collect()))];
        intents.extend(is_seated_first.then(|| world.add_self(outsider)));
        let others = intents.len();
        intents.extend(junk);
        assert_eq!(world.commit(VIEWER, &intents)[others..], vec![Refused(Reason::Revoked); ALLOWANCE]);
    }
}

#[test]
fn a_links_refused_joins_cost_what_a_viewers_changes_do() {
    let mut world = frozen_world();
    let link = invite(&mut world, FOUNDER, None);
    let (holder, guest) = (world.hold(link.seat()), world.new_user());
    let Action::Join { pass, .. } = join(&world, &link, guest) else { panic!("not a join") };
    let junk = Action::Join { pass, package: world.package(VIEWER) };
    let junk: Vec<_> = (0..200).map(|_| world.ask(guest, junk.clone())).collect();
    let outcomes = world.commit(holder, &junk);
    assert!(outcomes.len() <= ALLOWANCE, "{} outcomes", outcomes.len());

    world.unix_s += 20;
    assert_eq!(world.decide(guest, join(&world, &link, guest)), COMMITTED);
}

#[test]
fn a_user_takes_only_so_many_seats_by_asking_or_by_a_link() {
    let mut world = World::new(1);
    let link = invite(&mut world, FOUNDER, None);
    let mut ask_for_seat = |_| {
        let device = world.link(FOUNDER);
        let intent = world.add_self(device);
        world.devices.pop();
        intent
    };
    let intents: Vec<_> = (0..MAX_SEATS_PER_USER).map(&mut ask_for_seat).collect();
    let mut expected = vec![COMMITTED; MAX_SEATS_PER_USER - 1];
    expected.push(Refused(Reason::TooLarge));
    assert_eq!(world.commit(FOUNDER, &intents), expected);

    let another = world.link(FOUNDER);
    assert_eq!(world.decide(another, join(&world, &link, another)), Refused(Reason::TooLarge));
}

#[test]
fn a_full_list_of_revoked_devices_takes_only_those_that_have_a_seat() {
    let mut world = World { epoch_length_s: 600, ..World::with(&[Viewer]) };
    let [lost, late] = [(); 2].map(|()| world.link(VIEWER));
    world.decide(lost, Action::AddDevice(world.package(lost)));
    let made_up: Vec<_> = (0..=u8::MAX).map(|byte| revoking(&world, lost, DeviceId([byte; 32]))).collect();
    for batch in made_up.chunks(ALLOWANCE - 10) {
        let intents: Vec<_> = batch.iter().map(|action| world.ask(lost, action.clone())).collect();
        assert_eq!(world.commit(FOUNDER, &intents), vec![COMMITTED; batch.len()]);
    }
    assert_eq!(world.decide(lost, revoking(&world, lost, world.id(late))), Refused(Reason::TooLarge));
    assert_eq!(world.decide(VIEWER, revoking(&world, VIEWER, world.id(lost))), COMMITTED);
    assert_eq!(world.roster().access(world.id(lost)), Access::None);

    assert_eq!(world.decide(late, Action::AddDevice(world.package(late))), Refused(Reason::TooLarge));
    let by_admin = world.add(late, Viewer);
    assert_eq!(world.commit(FOUNDER, &[by_admin]), [COMMITTED]);
}

#[test]
fn a_links_holder_leaves_seats_for_an_admin_to_give() {
    let mut world = World::new(1);
    let link = invite(&mut world, FOUNDER, None);
    let (mut joins, group) = (Vec::new(), world.group());
    for _ in 0..MAX_SEATS - 400 {
        let guest = world.new_user();
        joins.push(Intent::sign(
            &world.devices[guest].identity,
            group,
            1,
            join(&world, &link, guest),
            &mut Rng::seed_from_u64(1),
        ));
        // Nobody follows the group as a made-up user.
        world.devices.pop();
    }
    let mut outcomes = Vec::new();
    for some in joins.chunks(2000) {
        outcomes.extend(world.commit(FOUNDER, some));
    }
    assert_eq!(
        (world.roster().seats().count(), outcomes.last()),
        (MAX_SEATS - 500, Some(&Refused(Reason::TooLarge)))
    );
    let (newcomer, phone) = (world.new_user(), world.link(FOUNDER));
    let intents = [world.add(newcomer, Editor), world.add_self(phone)];
    assert_eq!(world.commit(FOUNDER, &intents), [COMMITTED; 2]);
}

/// Adds users that nobody follows the group as, and returns the outcomes.
fn add_crowd(world: &mut World, count: usize) -> Vec<Outcome> {
    let add = |_| {
        let guest = world.new_user();
        let add = world.add(guest, Viewer);
        world.devices.pop();
        add
    };
    let adds = Vec::from_iter((0..count).map(add));
    adds.chunks(2000).flat_map(|some| world.commit(FOUNDER, some)).collect()
}

#[test]
fn a_group_under_version_5_has_half_as_many_seats() {
    let mut world = World::under(5, 1);
    assert_eq!(add_crowd(&mut world, MAX_SEATS / 2).last(), Some(&Refused(Reason::TooLarge)));
    assert_eq!(world.roster().seats().count(), MAX_SEATS / 2);
}

#[test]
fn from_version_6_on_a_commit_merges_the_leaves_that_would_make_joining_slow() {
    for rules in [5, 6] {
        let mut world = World::under(rules, 1);
        add_crowd(&mut world, 1030);
        let user = world.roster().users().find(|(_, role)| *role == Viewer).unwrap().0;
        assert_eq!(world.decide(FOUNDER, Action::RemoveUser(user)), COMMITTED);
        let has_path = [300, 100, 1].map(|count| {
            add_crowd(&mut world, count);
            world.chosen.last().unwrap().body.len() > 700 * count + 50_000
        });
        assert_eq!(has_path, [false, rules == 6, false]);
    }
}

/// Each seat names the whole chain that has linked it.
#[test]
fn a_group_is_full_before_its_welcome_outgrows_a_frame() {
    let (mut world, mut outcomes) = (World::new(1), Vec::new());
    let (mut parent, user) = (FOUNDER, world.devices[FOUNDER].identity.user());
    for _ in 0..14 {
        parent = world.link(parent);
    }
    while !outcomes.contains(&Refused(Reason::TooLarge)) {
        let add = |_| {
            let packages = (0..20).map(|_| {
                let device = world.link(parent);
                let package = world.package(device);
                world.devices.pop();
                package
            });
            let packages = packages.collect();
            world.ask(FOUNDER, Action::Add { user, role: Admin, packages, revocations: Vec::new() })
        };
        let adds = Vec::from_iter((0..40).map(add));
        outcomes = world.commit(FOUNDER, &adds);
    }
    let welcome = world.chosen.iter().filter_map(|value| value.welcome.as_ref()).map(|it| it.len()).max();
    assert!(world.roster().seats().count() < MAX_SEATS && (6 << 20..7 << 20).contains(&welcome.unwrap()));
}

/// A viewer's device asks for a seat with the keys of a newcomer's published package, just ahead of its add.
fn with_a_squatter() -> (World, Who, [Intent; 2]) {
    let mut world = World::with(&[Viewer]);
    let (newcomer, seed) = (world.new_user(), tessellate_wire::crypto::Seed([7; 32]));
    let (squatter, victim) = (world.link(VIEWER), world.devices[newcomer].identity.clone());
    world.devices[newcomer].keyring = Keyring::from_seed(&victim, seed);
    world.devices[squatter].keyring = Keyring::from_seed(&world.devices[squatter].identity, seed);
    let intents = [world.add_self(squatter), world.add(newcomer, Editor)];
    (world, newcomer, intents)
}

/// A known issue: nothing proves that a leaf's holder has its encryption key.
#[test]
#[should_panic(expected = "BadKeyPackage")]
fn a_member_who_takes_the_key_of_a_published_package_keeps_no_device_waiting() {
    let (mut world, _, intents) = with_a_squatter();
    assert_eq!(world.commit(FOUNDER, &intents)[1], COMMITTED);
}

#[test]
fn a_member_who_takes_the_key_of_a_published_package_keeps_no_device_out() {
    let (mut world, newcomer, intents) = with_a_squatter();
    let victim = world.devices[newcomer].identity.clone();
    let left_out = vec![(victim.device(), Reason::BadKeyPackage)];
    assert_eq!(world.commit(FOUNDER, &intents), [COMMITTED, Outcome::Committed { left_out }]);
    let package = KeyPackage::unpublished(&victim, &mut world.rng);
    assert_eq!(world.decide(newcomer, Action::AddDevice(package)), COMMITTED);
}

#[test]
fn used_link_codes_do_not_count_as_revoked_devices_and_a_full_list_keeps_no_recovery_out() {
    for are_codes in [true, false] {
        let mut world = World { epoch_length_s: 600, ..World::with(&[Viewer]) };
        let [lost, late] = [(); 2].map(|()| world.link(VIEWER));
        world.decide(lost, Action::AddDevice(world.package(lost)));
        let (signer, spared) =
            (world.devices[lost].identity.clone(), Vec::from_iter(are_codes.then(|| world.id(lost))));
        for batch in Vec::from_iter(0..=u8::MAX).chunks(ALLOWANCE - 10) {
            let revocations =
                batch.iter().map(|byte| Revocation::sign(&signer, DeviceId([*byte; 32]), spared.clone()));
            let intents: Vec<_> = revocations.map(|it| world.ask(lost, Action::Revoke(it))).collect();
            world.commit(FOUNDER, &intents);
        }
        assert_eq!(world.decide(VIEWER, revoking(&world, VIEWER, world.id(lost))), COMMITTED);
        assert_eq!(world.decide(late, Action::AddDevice(world.package(late))) == COMMITTED, are_codes);
        let recovered = Device::of_user(&world.user_keys[&world.user(VIEWER)], &mut world.rng);
        let recovered = world.adopt(recovered);
        assert_eq!(world.decide(recovered, Action::AddDevice(world.package(recovered))), COMMITTED);
    }
}
