//! Every relay's network is full at once, so that no move helps and each handshake takes room from edits.

use std::time::Duration;

use tessellate_sim::{Dev, World};
use tessellate_wire::{GroupId, RelayId};

/// Each device makes two edits a second.
fn type_for(world: &mut World, editors: &[(Dev, GroupId)], seconds: u32) {
    for (device, group) in (0..2 * seconds).flat_map(|_| editors) {
        world.set(*device, *group, "typing", "1");
        world.run_for(Duration::from_millis(500) / editors.len() as u32);
    }
}

/// Forty editors need so many times what the relays' lines carry, for ten seconds. Returns how long it then takes to
/// save their last edits, and how often they dial in all.
fn overload(seed: u64, times: u64) -> (Duration, usize) {
    let mut world = World::new(seed);
    let devices: [Dev; 40] = world.add_users();
    let mut editors = Vec::new();
    for team in devices.chunks(4) {
        let group = world.group_of(team[0], &team[1..]);
        editors.extend(team.iter().map(|device| (*device, group)));
    }
    let take_traffic = |world: &mut World| devices.map(|device| world.take_traffic(device));
    type_for(&mut world, &editors, 30);
    take_traffic(&mut world);
    type_for(&mut world, &editors, 1);
    let needed_bytes: usize = take_traffic(&mut world).iter().map(|one| one.down_bytes).sum();
    let kbit_s = needed_bytes as u64 * 8 / 1000 / RelayId::ALL.len() as u64 / times;
    RelayId::ALL.into_iter().for_each(|relay| world.narrow_relay(relay, kbit_s));
    type_for(&mut world, &editors, 10);
    let began = world.now();
    let last: Vec<_> =
        editors.iter().map(|(device, group)| world.set(*device, *group, "last", "1")).collect();
    world.run_within(Duration::from_secs(900), |world| last.iter().all(|edit| world.is_saved(*edit)));
    (world.now() - began, take_traffic(&mut world).iter().map(|one| one.dials).sum())
}

#[test]
fn devices_recover_from_full_networks_when_the_load_ends() {
    for times in [2, 5] {
        let (took, dials) = overload(1, times);
        println!("{times} times: {took:?} and {dials} dials");
        let backlog = Duration::from_secs(10 * times);
        assert!(took < 5 * backlog / 2 && dials < 120 * times as usize, "{took:?} and {dials} dials");
    }
}

#[test]
fn a_tenfold_overload_clears_as_quickly_for_its_size() {
    for seed in 1..=8 {
        let (took, _) = overload(seed, 10);
        assert!(took < Duration::from_secs(250), "the backlog took {took:?}");
    }
}
