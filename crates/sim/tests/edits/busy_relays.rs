//! Open bugs: what relays that have just enough processor time for their editors cannot take on top.
//! `journal/stalls-of-0.6.md` has the waits with and without each cause.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Setup, World, ms, relay};

use crate::full_disks::set_full;
use crate::office::{ALL, Office};
use crate::team;

/// With this, an office's edits are seen within 0.6 s.
const SHARE: f64 = 0.004;

fn starve_all(world: &mut World, share: f64) {
    ALL.into_iter().for_each(|seat| world.starve(relay(seat), share));
}

#[track_caller]
fn assert_seen_within_a_second(office: &mut Office, seconds: u32) {
    let unseen = office.longest_unseen(seconds);
    assert!(unseen <= Duration::from_secs(1), "an edit stayed unseen for {unseen:?}");
}

#[test]
#[should_panic(expected = "an edit stayed unsaved")]
fn edits_are_saved_promptly_while_far_more_come_than_nodes_can_carry() {
    (1..4).for_each(assert_saved_promptly_under_overload);
}

fn assert_saved_promptly_under_overload(seed: u64) {
    const EDITS_PER_S: usize = 200;
    let mut world = World::new(seed);
    let teams = [(); 4].map(|()| team::<5>(&mut world));
    starve_all(&mut world, SHARE);
    let mut unsaved = Vec::new();
    for nth in 0..20 * EDITS_PER_S {
        let (devices, group) = teams[nth % teams.len()];
        let edit = world.set(devices[nth / teams.len() % devices.len()], group, "typing", "1");
        unsaved.push((world.now(), edit));
        world.run_for(ms(1000) / EDITS_PER_S as u32);
        unsaved.retain(|(_, edit)| !world.is_saved(*edit));
        let waited = unsaved.first().map_or(Duration::ZERO, |(made, _)| world.now() - *made);
        assert!(waited < Duration::from_secs(3), "an edit stayed unsaved for {waited:?}");
    }
}

#[test]
#[should_panic(expected = "an editor waited")]
fn editors_carry_on_as_soon_as_four_starved_relays_have_room_again() {
    for seed in 0..3 {
        let mut office = Office::new(seed);
        starve_all(&mut office.world, SHARE / 2.0);
        office.longest_stall(5);
        (0..4).for_each(|seat| set_full(&mut office.world, seat, office.group, true));
        office.longest_stall(12);
        (0..4).for_each(|seat| set_full(&mut office.world, seat, office.group, false));
        office.carries_on_for(8);
    }
}

#[test]
#[should_panic(expected = "an edit stayed unseen")]
fn a_move_of_shards_delays_no_edit_at_busy_relays() {
    for seed in 0..4 {
        let mut office = Office::with(Setup { owners: [2, 1, 1, 1, 1], ..Setup::new(seed) });
        office.world.closed_groups(office.editors[0].0, 40);
        office.world.run_for(Duration::from_secs(10));
        starve_all(&mut office.world, SHARE);
        office.longest_stall(3);
        office.world.plan_moves(relay(0), &[1, 0]);
        office.world.nodes().into_iter().for_each(|node| office.world.tell_map(node));
        for _ in 0..12 {
            assert_seen_within_a_second(&mut office, 8);
            if office.world.has_handed_over(relay(0)) {
                break;
            }
        }
    }
}

#[test]
#[should_panic(expected = "an edit stayed unseen")]
fn a_storm_of_returning_devices_delays_no_edit_at_busy_relays() {
    for seed in 0..4 {
        let mut office = Office::new(seed);
        let readers: [Dev; 60] = office.world.add_users();
        let users = readers.map(|reader| office.world.user(reader)).into();
        office.world.commit(office.editors[0].0, office.group, Change::Add { users, role: Role::Viewer });
        office.longest_stall(3);
        readers.into_iter().for_each(|reader| office.world.kill(reader));
        starve_all(&mut office.world, SHARE);
        office.longest_stall(3);
        for reader in readers {
            office.world.start(reader);
            office.world.open(reader, office.group);
        }
        assert_seen_within_a_second(&mut office, 8);
    }
}
