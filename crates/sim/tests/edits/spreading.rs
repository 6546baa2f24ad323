//! Where a relay's devices go when they are too many for its nearest neighbour.

use tessellate_sim::{Dev, Message, Setup, World, ms, relay};
use tessellate_wire::device::{ToDevice, ToRelay};
use tessellate_wire::{GroupId, RelayId};

use crate::{await_key, message_to, relay_of};

type Team = ([Dev; 2], GroupId);

/// Twelve pairs at work, each with its first device in Washington and its second in the given region.
fn teams(prompt_sessions: usize, region: usize) -> (World, Vec<Team>) {
    let mut setup = Setup::new(139);
    setup.limits.prompt_sessions = prompt_sessions;
    let mut world = World::with(setup);
    let mut team = || {
        let devices: [Dev; 10] = world.add_users();
        let pair = [devices[0], devices[5 + region]];
        devices.into_iter().filter(|it| !pair.contains(it)).for_each(|it| world.destroy(it));
        (pair, world.group_of(pair[0], &pair[1..]))
    };
    let teams: Vec<Team> = (0..12).map(|_| team()).collect();
    work(&mut world, &teams, 70);
    (world, teams)
}

fn work(world: &mut World, teams: &[Team], seconds: usize) {
    for second in 0..seconds {
        teams.iter().for_each(|(pair, group)| _ = world.set(pair[second % 2], *group, "typing", "1"));
        world.run_for(ms(1000));
    }
}

/// The relay of each team's first or second device.
fn places(world: &World, teams: &[Team], nth: usize) -> Vec<RelayId> {
    teams.iter().map(|(pair, _)| relay_of(world, pair[nth]).expect("it is online")).collect()
}

#[test]
fn too_many_teams_for_one_neighbour_fail_over_to_two_and_each_stays_together() {
    let (mut world, teams) = teams(8, 0);
    world.kill(relay(0));
    // Too short for a handshake.
    world.run_for(ms(50));
    let moved = places(&world, &teams, 0);
    let [near, far] = [1, 3].map(|seat| moved.iter().filter(|it| **it == relay(seat)).count());
    let staying = teams.iter().filter(|(_, group)| group.shard().0.is_multiple_of(3)).count();
    assert_eq!((near, far), (staying, teams.len() - staying));
    for (pair, group) in &teams {
        let began = world.now();
        world.set(pair[0], *group, "after", "1");
        await_key(&mut world, pair[1], *group, "after");
        assert!(world.now() - began < ms(250), "{:?}", world.now() - began);
    }
    work(&mut world, &teams, 40);
    assert_eq!([0, 1].map(|nth| places(&world, &teams, nth)), [moved.clone(), moved]);
    world.start(relay(0));
    work(&mut world, &teams, 40);
    assert_eq!(places(&world, &teams, 0), [relay(0); 12]);
}

#[test]
fn no_team_takes_a_detour_if_the_neighbour_has_room_or_the_team_spans_regions() {
    for (prompt_sessions, region) in [(100, 0), (8, 1)] {
        let (mut world, teams) = teams(prompt_sessions, region);
        world.kill(relay(0));
        world.run_for(ms(50));
        assert_eq!(places(&world, &teams, 0), [relay(1); 12]);
    }
}

#[test]
fn standbys_that_have_spread_come_to_rest() {
    let (mut world, teams) = teams(1, 0);
    let devices: Vec<Dev> = teams.iter().flat_map(|(pair, _)| *pair).collect();
    let dials = world.meter_or_none(move |packet| {
        devices
            .iter()
            .filter(|it| matches!(message_to(packet, **it), Some(ToDevice::Challenge { .. })))
            .count()
    });
    work(&mut world, &teams, 100);
    assert_eq!(dials.get(), 0);
}

/// Twenty pairs, four in each region. Each relay has eight devices of its own, and room for nine standbys.
fn full_federation(seed: u64) -> (World, Vec<Team>) {
    let mut setup = Setup::new(seed);
    setup.limits.sessions = 26;
    let mut world = World::with(setup);
    let mut teams = Vec::new();
    for _ in 0..4 {
        let devices: [Dev; 10] = world.add_users();
        let pairs = (0..5).map(|region| [devices[region], devices[5 + region]]);
        teams.extend(pairs.map(|pair| (pair, world.group_of(pair[0], &pair[1..]))));
    }
    work(&mut world, &teams, 150);
    (world, teams)
}

fn connections(world: &World) -> Vec<usize> {
    world.nodes().into_iter().map(|node| world.status(node).unwrap().sessions).collect()
}

#[test]
fn standbys_leave_a_relay_that_has_no_room_and_come_to_rest_where_there_is_some() {
    for seed in 0..3 {
        let (mut world, teams) = full_federation(seed);
        let held = connections(&world);
        assert!(held.iter().all(|it| *it <= 26 * 7 / 10) && held.iter().sum::<usize>() == 80, "{held:?}");
        let dials =
            world.meter_or_none(|it| usize::from(matches!(it.message, Message::ToRelay(ToRelay::Hello(_)))));
        work(&mut world, &teams, 100);
        assert_eq!(dials.get(), 0);

        world.kill(relay(1));
        // Too short for a handshake.
        world.run_for(ms(50));
        let moved = [0, 1].map(|nth| places(&world, &teams, nth));
        let is_together = |nth: &usize| moved[0][*nth] == moved[1][*nth];
        assert!((0..teams.len()).filter(is_together).count() + 1 >= teams.len(), "{moved:?}");
        work(&mut world, &teams, 30);
        let later = places(&world, &teams, 0);
        assert!((0..teams.len()).filter(is_together).all(|nth| later[nth] == moved[0][nth]), "{later:?}");
    }
}

#[test]
fn where_no_relay_has_room_devices_keep_a_standby_and_stop_looking() {
    let mut setup = Setup::new(3);
    setup.limits.sessions = 24;
    let mut world = World::with(setup);
    let devices: [Dev; 45] = world.add_users();
    let teams: Vec<Team> = devices.map(|one| ([one; 2], world.group_of(one, &[]))).into();
    work(&mut world, &teams, 400);
    let dials =
        world.meter_or_none(|it| usize::from(matches!(it.message, Message::ToRelay(ToRelay::Hello(_)))));
    work(&mut world, &teams, 100);
    let held = connections(&world);
    assert!(held.iter().sum::<usize>() >= 88 && dials.get() <= 10, "{held:?} after {} dials", dials.get());
}

/// Devices of release 0.7 name no rank, and would not understand.
#[test]
fn a_standby_without_a_rank_is_not_asked_to_leave() {
    let mut setup = Setup::new(4);
    setup.limits.sessions = 26;
    let mut world = World::with(setup);
    world.watch(|packet| match &mut packet.message {
        Message::ToRelay(ToRelay::StandBy { rank, .. }) => *rank = None,
        message => assert!(!matches!(message, Message::ToDevice(ToDevice::NoRoom { .. }))),
    });
    let devices: [Dev; 35] = world.add_users();
    let teams: Vec<Team> = devices.map(|one| ([one; 2], world.group_of(one, &[]))).into();
    work(&mut world, &teams, 80);
    assert_eq!(connections(&world).into_iter().max(), Some(21));
}
