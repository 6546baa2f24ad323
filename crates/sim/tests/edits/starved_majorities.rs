//! A majority needs nodes that have so little processor time that they can sign for about twenty batches a second.

use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Message, Setup, World, relay};
use tessellate_wire::Rng;
use tessellate_wire::peer::PeerMessage;

use crate::meter;
use crate::office::{ALL, Office};

const SHARE: f64 = 0.002;

/// Also returns the relays' seats, the starved ones first.
fn office_with_starved(relays: usize, seed: u64) -> (Office, [usize; 5]) {
    starve_some(Office::new(seed), relays, seed)
}

fn starve_some(mut office: Office, relays: usize, seed: u64) -> (Office, [usize; 5]) {
    let mut seats = ALL;
    seats.shuffle(&mut Rng::seed_from_u64(seed));
    office.strike(|world, seat| world.starve(seat, SHARE), &seats[..relays]);
    office.longest_stall(5);
    (office, seats)
}

/// The middle one, since a change of timing moves any single run by a second or two.
fn median_of<const RUNS: usize>(stall_in: impl Fn(u64) -> Duration) -> Duration {
    let mut stalls: [Duration; RUNS] = std::array::from_fn(|seed| stall_in(seed as u64));
    stalls.sort();
    stalls[RUNS / 2]
}

#[test]
fn editors_carry_on_while_relays_restart_in_turn_beside_three_starved_ones_and_one_loses_its_disk() {
    assert_editors_carry_on_through_restarts(false);
}

#[test]
fn editors_of_a_group_that_was_founded_in_two_epochs_carry_on_through_such_restarts() {
    assert_editors_carry_on_through_restarts(true);
}

/// A known issue, whichever way the group was founded.
#[test]
#[should_panic(expected = "an editor waited")]
fn editors_carry_on_through_such_restarts_in_every_run() {
    for seed in 0..32 {
        let stall = stall_through_restarts(Setup::seeded(seed));
        assert!(stall < Duration::from_secs(3), "an editor waited {stall:?}");
    }
}

/// Up to a third of single runs take longer, so the median of only a few would be a matter of luck.
fn assert_editors_carry_on_through_restarts(founds_alone: bool) {
    let stall = median_of::<25>(|seed| stall_through_restarts(Setup { founds_alone, ..Setup::new(seed) }));
    assert!(stall < Duration::from_secs(3), "an editor waited {stall:?}");
}

fn stall_through_restarts(setup: Setup) -> Duration {
    let seed = setup.seed;
    let (mut office, seats) = starve_some(Office::with(setup), 3, seed);
    let stalls = seats.map(|seat| {
        office.strike(World::restart, &[seat]);
        office.longest_stall(4)
    });
    office.strike(World::wipe, &seats[4..]);
    office.strike(World::start, &seats[4..]);
    stalls.into_iter().fold(office.longest_stall(8), Duration::max)
}

#[test]
fn a_starved_node_signs_no_receipt_that_covers_nothing() {
    let (mut office, seats) = office_with_starved(2, 0);
    let is_starved = move |from| seats[..2].iter().any(|seat| from == Some(relay(*seat)));
    let [receipts, partial] = [0, 1].map(|least_excepted| {
        meter(&mut office.world, move |packet| match &packet.message {
            Message::Peer(PeerMessage::Receipt(receipt)) if is_starved(packet.from.relay()) => {
                usize::from(receipt.statement.except.len() >= least_excepted)
            }
            _ => 0,
        })
    });
    office.strike(World::kill, &seats[3..]);
    office.longest_stall(8);
    assert!(4 * partial.get() < receipts.get(), "{partial:?} of {receipts:?} left records out");
}

/// A known issue: they get every batch that waited, and authors send the same edits again meanwhile.
#[test]
#[should_panic(expected = "an editor waited")]
fn editors_carry_on_when_two_of_the_three_relays_that_are_left_are_starved() {
    for seed in 0..8 {
        let (mut office, seats) = office_with_starved(2, seed);
        office.strike(World::kill, &seats[3..]);
        office.carries_on_for(8);
    }
}

fn stall_after_an_outage_of_five_starved_relays() -> (Duration, Office) {
    let (mut office, _) = office_with_starved(5, 0);
    office.strike(World::kill, &ALL);
    office.longest_stall(20);
    office.strike(World::start, &ALL);
    (office.longest_stall(15), office)
}

#[test]
fn five_starved_relays_clear_the_backlog_of_an_outage() {
    let (stall, mut office) = stall_after_an_outage_of_five_starved_relays();
    assert!(stall < Duration::from_secs(14), "{stall:?}");
    office.world.settle();
}

/// A known issue.
#[test]
#[should_panic(expected = "an editor waited")]
fn editors_carry_on_as_soon_as_five_starved_relays_return() {
    let (stall, _) = stall_after_an_outage_of_five_starved_relays();
    assert!(stall < Duration::from_secs(3), "an editor waited {stall:?}");
}

/// A known issue.
#[test]
#[should_panic(expected = "an editor waited")]
fn editors_carry_on_after_ten_quick_kills_of_starved_relays() {
    for seed in 0..3 {
        let ((mut office, mut seats), mut rng) = (office_with_starved(5, seed), Rng::seed_from_u64(seed));
        for _ in 0..10 {
            seats.shuffle(&mut rng);
            office.strike(World::restart, &seats[..rng.random_range(1..=5)]);
            office.longest_stall(1);
        }
        office.carries_on_for(15);
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "an editor waited")]
fn editors_carry_on_while_three_of_five_starved_relays_are_paused_and_when_they_return() {
    for seed in 0..3 {
        let (mut office, seats) = office_with_starved(5, seed);
        office.strike(World::pause, &seats[..3]);
        office.carries_on_for(12);
        office.strike(World::resume, &seats[..3]);
        office.carries_on_for(12);
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "an editor waited")]
fn editors_carry_on_when_one_of_five_starved_relays_goes_silent() {
    for seed in 0..8 {
        let (mut office, seats) = office_with_starved(5, seed);
        office.strike(World::pause, &seats[..1]);
        office.carries_on_for(10);
    }
}

/// A known issue. It signs for no edit before it has the group's epochs and the board's history.
#[test]
#[should_panic(expected = "an editor waited")]
fn editors_carry_on_when_a_new_starved_node_becomes_the_only_other_relay() {
    let stall = |share| {
        let mut office = Office::new(0);
        office.longest_stall(5);
        office.world.starve(relay(4), share);
        office.strike(World::wipe, &[4]);
        office.strike(World::start, &[4]);
        office.longest_stall(2);
        office.strike(World::kill, &[1, 2, 3]);
        office.longest_stall(6)
    };
    assert!(stall(1.0) < Duration::from_secs(3), "even a node with time is too slow");
    let stall = stall(SHARE);
    assert!(stall < Duration::from_secs(3), "an editor waited {stall:?}");
}

/// A known issue. These relays have time enough for the editors, and for the kill alone.
#[test]
#[should_panic(expected = "an editor waited")]
fn editors_carry_on_when_a_relay_is_killed_in_a_storm_of_readers() {
    let stall = |seed: u64, has_storm: bool| {
        let mut office = Office::new(seed);
        let readers: [Dev; 30] = office.world.add_users();
        let users = readers.map(|reader| office.world.user(reader)).into();
        office.world.commit(office.editors[0].0, office.group, Change::Add { users, role: Role::Viewer });
        office.longest_stall(3);
        readers.into_iter().for_each(|reader| office.world.kill(reader));
        office.strike(|world, seat| world.starve(seat, 2.0 * SHARE), &ALL);
        office.longest_stall(3);
        office.strike(World::kill, &[0]);
        for reader in readers.into_iter().filter(|_| has_storm) {
            office.world.start(reader);
            office.world.open(reader, office.group);
        }
        office.longest_stall(8)
    };
    assert!(stall(0, false) < Duration::from_secs(3), "the kill alone is too much");
    for seed in 0..8 {
        let stall = stall(seed, true);
        assert!(stall < Duration::from_secs(3), "an editor waited {stall:?}");
    }
}
