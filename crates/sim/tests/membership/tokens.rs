//! Tokens with a limit of users, and changes of the keys that sign tokens.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tessellate_device::membership::Host;
use tessellate_sim::{Dev, Setup, World, relay};
use tessellate_wire::admission::{AdmissionToken, Grant, Holder};
use tessellate_wire::crypto::Seed;
use tessellate_wire::{Rng, SecretKey};

const SECOND: Duration = Duration::from_secs(1);

fn is_served(world: &mut World, device: Dev) -> bool {
    world.run_for(5 * SECOND);
    // A device that is refused goes on greeting relays, and names each until its answer comes.
    !world.run_within(SECOND, |world| {
        world.act(device, |core| core.with_membership(|_, host| host.relay())).is_none()
    })
}

fn is_admitted(world: &mut World, device: Dev) -> bool {
    world.restart(device);
    is_served(world, device)
}

#[test]
fn a_token_that_names_no_user_admits_only_so_many() {
    let mut world = World::new(1);
    let users: [Dev; 4] = world.add_users();
    (3..5).for_each(|seat| world.kill(relay(seat)));
    let grant = |serial| Grant { holder: Holder::UsersPerMonth { limit: 2, serial }, expires_unix_s: None };
    world.device_config.token = Some(AdmissionToken::issue(&world.maker, grant(1)));
    for (seat, user) in (0..3).flat_map(|seat| [(seat, users[0]), (seat, users[1])]) {
        world.prefer_relay(user, relay(seat));
        assert!(is_admitted(&mut world, user));
    }
    (0..3).for_each(|seat| world.restart(relay(seat)));
    assert_eq!(users.map(|user| is_admitted(&mut world, user)), [true, true, false, false]);
    world.device_config.token = Some(AdmissionToken::issue(&world.maker, grant(2)));
    assert!(is_admitted(&mut world, users[3]));
}

#[test]
fn a_key_that_is_dropped_ends_its_sessions_and_one_that_is_kept_does_not() {
    let mut world = World::new(1);
    let [early, late] = world.add_users();
    let next: SecretKey = Seed([8; 32]).into();
    world.change_token_keys(vec![world.maker.public(), next.public()]);
    world.device_config.token = Some(AdmissionToken::issue(&next, Grant::default()));
    assert!(is_admitted(&mut world, late) && is_served(&mut world, early));
    world.change_token_keys(vec![next.public()]);
    assert!(is_served(&mut world, late) && !is_served(&mut world, early));
    assert!(is_admitted(&mut world, early));
}

#[test]
fn a_node_that_restarts_alone_keeps_to_a_tokens_limit() {
    let mut world = World::new(2);
    let users: [Dev; 3] = world.add_users();
    (1..5).for_each(|seat| world.kill(relay(seat)));
    users.into_iter().for_each(|user| world.kill(user));
    world.restart(relay(0));
    let grant = Grant { holder: Holder::UsersPerMonth { limit: 1, serial: 1 }, expires_unix_s: None };
    world.device_config.token = Some(AdmissionToken::issue(&world.maker, grant));
    let admit = |user| {
        world.prefer_relay(user, relay(0));
        is_admitted(&mut world, user)
    };
    assert_eq!(users.map(admit), [true, false, false]);
}

/// Returns whom a token for one user admits: one at the first relay, another at the second, and the first there.
fn admit_in_turn(mut world: World, between: fn(&mut World)) -> [bool; 3] {
    let users: [Dev; 2] = world.add_users();
    let grant = Grant { holder: Holder::UsersPerMonth { limit: 1, serial: 1 }, expires_unix_s: None };
    world.device_config.token = Some(AdmissionToken::issue(&world.maker, grant));
    let admit = |world: &mut World, user: Dev, seat: usize| {
        world.prefer_relay(user, relay(seat));
        is_admitted(world, user)
    };
    let first = admit(&mut world, users[0], 0);
    between(&mut world);
    [first, admit(&mut world, users[1], 1), admit(&mut world, users[0], 1)]
}

#[test]
fn a_tokens_limit_holds_for_all_nodes_together() {
    for gateways in [[0; 5], [2; 5]] {
        assert_eq!(
            admit_in_turn(World::with(Setup { gateways, ..Setup::new(2) }), |_| {}),
            [true, false, true]
        );
    }
}

/// An open bug. Nothing tells a node whom it has missed.
#[test]
#[should_panic(expected = "the new disk has admitted one more")]
fn so_it_does_at_a_node_with_a_new_disk() {
    let admitted = admit_in_turn(World::new(2), |world| {
        world.wipe(relay(1));
        world.start(relay(1));
        world.run_for(20 * SECOND);
    });
    assert!(!admitted[1], "the new disk has admitted one more");
}

#[test]
fn nodes_without_an_agreed_date_keep_to_a_users_allowance() {
    let mut setup = Setup::new(2);
    setup.limits.user_bytes_per_month = 100_000;
    let mut world = World::with(setup);
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    (0..5).for_each(|seat| world.kill(relay(seat)));
    (0..2).for_each(|seat| world.start(relay(seat)));
    relay(0).others().for_each(|other| world.cut(ann, other));
    let mut content = vec![0; 60_000];
    let mut rng = Rng::seed_from_u64(1);
    let mut is_saved = |world: &mut World| {
        rng.fill(&mut content[..]);
        world.act(ann, |core| core.add_attachment(group.first_board(), &content)).unwrap();
        world.run_for(30 * SECOND);
        world.device(ann).board_status(group.first_board()).unsaved_attachments == 0
    };
    assert!(is_saved(&mut world) && is_saved(&mut world));
    assert!(!is_saved(&mut world), "the debt was not counted");
    (2..5).for_each(|seat| world.start(relay(seat)));
    world.run_for(20 * SECOND);
    assert!(!is_saved(&mut world), "the debt was forgotten");
}

#[test]
fn a_change_of_keys_is_not_held_up_by_the_pauses_of_an_earlier_outage() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    world.isolate(ann);
    world.run_for(60 * SECOND);
    (0..8).for_each(|_| world.act(ann, |core| core.offer_token(None)));
    world.heal();
    world.run_for(120 * SECOND);
    assert!(is_served(&mut world, ann));

    world.isolate(ann);
    world.change_token_keys(vec![SecretKey::from(Seed([8; 32])).public()]);
    world.run_for(60 * SECOND);
    world.heal();
    world.act(ann, |core| core.reconnect_now());
    // The app's server does not have the new key yet.
    let asks = |world: &mut World| {
        world.act(ann, |core| core.take_token_request().then(|| core.offer_token(None)).is_some())
    };
    assert!(world.run_within(3 * SECOND, asks));
    assert!(world.run_within(3 * SECOND, asks), "it does not ask again");
}
