//! A member that changes the group as fast as it can.

use rand::SeedableRng;
use tessellate_device::membership::{Change, Enrolment, Host, Identity, Role};
use tessellate_group::{Action, Intent, KeyPackage, Revocation};
use tessellate_sim::{Dev, Setup, World, ms};
use tessellate_wire::device::Request;
use tessellate_wire::epoch::LeafProof;
use tessellate_wire::log::Records;
use tessellate_wire::{GroupId, Rng, SecretKey, Topic};

use crate::invites::{accept, invite};
use crate::seats::{identity, submit};
use crate::support::{Membership, seconds};

fn with_a_viewer() -> (World, [Dev; 2], GroupId) {
    add_a_viewer(World::new(1))
}

fn add_a_viewer(mut world: World) -> (World, [Dev; 2], GroupId) {
    let [ann, eve] = world.add_users();
    let group = world.group_of(ann, &[eve]);
    world.commit(ann, group, Change::SetRole { user: world.user(eve), role: Role::Viewer });
    (world, [ann, eve], group)
}

#[test]
fn a_viewer_makes_sixty_epochs_and_then_one_in_ten_seconds_with_all_its_devices() {
    assert_a_viewer_gets_its_allowance(World::new(1));
}

/// In the last two seeds a rotation loses a race with a checkpoint, and the next then serves the whole backlog.
#[test]
fn a_viewer_gets_its_whole_allowance_in_a_group_that_was_founded_in_two_epochs() {
    for seed in (1..9).chain([82_000_023, 82_000_033]) {
        for founds_alone in [true, false] {
            assert_a_viewer_gets_its_allowance(World::with(Setup { founds_alone, ..Setup::new(seed) }));
        }
    }
}

fn assert_a_viewer_gets_its_allowance(world: World) {
    let (mut world, [ann, eve], group) = add_a_viewer(world);
    let phone = world.link_device(eve);
    world.run_until("it is seated", |world| world.is_member(phone, group));
    let first = world.epoch(ann, group);
    let run_with_backlogs = |world: &mut World, span_s: u64| {
        for _ in 0..span_s {
            for device in [eve, phone] {
                if world.device(device).membership().changes().all(|change| change.outcome.is_some()) {
                    (0..150).for_each(|_| _ = world.change(device, group, Change::Rotate));
                }
            }
            world.run_for(seconds(1));
        }
    };
    run_with_backlogs(&mut world, 100);
    let burst = world.epoch(ann, group);
    run_with_backlogs(&mut world, 200);
    let steady = world.epoch(ann, group) - burst;
    println!("{} epochs in 100 s, and {steady} in the next 200 s", burst - first);
    assert!((30..=70).contains(&(burst - first)) && (10..=21).contains(&steady), "it made {steady}");
}

#[test]
fn a_flood_of_intents_delays_no_other_members_change() {
    let (mut world, [ann, eve], group) = with_a_viewer();
    let others = world.add_many(3);
    for nth in 0..500u32 {
        let mut user = world.user(ann);
        user.0[..4].copy_from_slice(&nth.to_le_bytes());
        world.change(eve, group, Change::Remove { user });
    }
    world.run_for(seconds(15));
    for change in [world.adding(&others), Change::Rotate, world.removing(eve)] {
        let began = world.now();
        world.commit(ann, group, change);
        assert!(world.now() - began < seconds(3), "{:?}", world.now() - began);
    }
    world.run_for(seconds(30));
    let epoch = world.epoch(ann, group);
    world.run_for(seconds(60));
    assert_eq!(world.epoch(ann, group), epoch, "what the viewer left behind makes no more epochs");
}

#[test]
fn onboarding_one_by_one_never_waits_for_an_allowance() {
    let (mut world, [ann, _], group) = with_a_viewer();
    let (link, users) = (invite(&mut world, ann, group, Role::Editor), world.add_many(70));
    for user in users {
        let began = world.now();
        let join = accept(&mut world, user, &link);
        world.await_outcome(user, join).unwrap();
        world.commit(ann, group, Change::SetRole { user: world.user(user), role: Role::Viewer });
        assert!(world.now() - began < ms(5_000), "{:?}", world.now() - began);
        world.kill(user);
    }
}

#[test]
fn a_thief_who_spends_the_allowance_keeps_no_recovered_device_waiting() {
    let mut world = World::new(1);
    let (stolen, key) = world.add_user();
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[stolen]);
    let identity = identity(&world, stolen);
    for count in 0..150 {
        let action = if count < 100 { Action::Delete } else { Action::ShareKeys(Vec::new()) };
        submit(&mut world, stolen, &identity, group, action);
        world.run_for(ms(100));
    }
    let found = world.add_device(Enrolment::Recover(key));
    assert!(
        world.run_within(seconds(5), |world| world.is_member(found, group)),
        "the new device waits behind the thief"
    );
}

#[test]
fn a_links_holder_with_changed_code_delays_no_other_join() {
    let (mut world, [ann, eve], group) = with_a_viewer();
    let (link, [bob]) = (invite(&mut world, ann, group, Role::Viewer), world.add_users());
    let rng = &mut Rng::seed_from_u64(1);
    for _ in 0..150 {
        let made_up = Identity::of_user(SecretKey::generate(rng));
        let pass = LeafProof::new(&link.seat().0.key, group, made_up.device());
        let package = KeyPackage::unpublished(&identity(&world, eve), rng);
        submit(&mut world, eve, &made_up, group, Action::Join { pass, package });
        world.run_for(ms(100));
    }
    accept(&mut world, bob, &link);
    assert!(
        world.run_within(seconds(30), |world| world.is_member(bob, group)),
        "the join waits behind the other holder"
    );
}

#[test]
fn nor_does_it_fill_the_links_room_at_the_relays() {
    for has_many_authors in [true, false] {
        let mut world = World::new(1);
        let [ann, eve, bob] = world.add_users();
        let group = world.group_of(ann, &[]);
        let link = invite(&mut world, ann, group, Role::Viewer);
        let (own, epoch, rng) = (identity(&world, eve), world.epoch(ann, group), &mut Rng::seed_from_u64(1));
        // Large ones fill it as thousands of small ones would.
        let pardon = Box::new(Revocation::sign(&own, own.device(), vec![own.device(); 1_500]));
        let mut send_one = |world: &mut World| {
            let made_up = Identity::of_user(SecretKey::generate(rng));
            let author = if has_many_authors { &made_up } else { &own };
            let pass = LeafProof::new(&link.seat().0.key, group, author.device());
            let package = KeyPackage::unpublished(&identity(world, ann), rng);
            let action = Action::JoinPardoned { pass, package, pardon: pardon.clone() };
            let records = Records::one(Intent::sign(author, group, epoch, action, rng).record());
            let request =
                Request::Submit { topic: Topic::Intents(group), records, resend: true, frees: None };
            world.act(eve, |core| core.with_membership(|_, host| host.send(request)));
            world.run_for(ms(20));
        };
        (0..400).for_each(|_| send_one(&mut world));
        accept(&mut world, bob, &link);
        let has_joined = (0..1_500).any(|_| {
            send_one(&mut world);
            world.is_member(bob, group)
        });
        assert!(has_joined, "the join finds no room");
    }
}
