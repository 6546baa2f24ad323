//! How long editors wait through one fault after another, while two relays can save.

use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Fate, Message, Packet, Place, World, ms, relay};
use tessellate_wire::device::{Pong, Request, ToDevice, ToRelay};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{RelayId, Rng};

use crate::office::{ALL, Fault, Office};
use crate::{cut_from_peers, meter, move_to, relay_of, team};

#[test]
fn after_all_relays_were_gone() {
    for (seed, fault) in (0..).zip([World::kill, World::power_off] as [Fault; 2]) {
        let mut office = Office::new(seed);
        office.strike(fault, &ALL);
        office.longest_stall(30);
        office.strike(World::start, &ALL);
        office.carries_on_for(5);
        office.strike(World::pause, &[2]);
        office.carries_on_for(8);
    }
}

#[test]
fn when_receipts_are_lost_after_a_slow_spell() {
    let mut office = Office::new(7);
    office.strike(|world, seat| world.slow_disk(seat, ms(900)), &ALL);
    office.longest_stall(4);
    office.world.end_faults();
    office.longest_stall(3);
    office.world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Saved(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    office.world.set(office.editors[0].0, office.group, "lost", "1");
    office.world.run_for(ms(400));
    office.world.stop_tampering();
    office.carries_on_for(8);
}

#[test]
fn with_three_relays_killed() {
    let mut office = Office::new(2);
    office.strike(World::kill, &[1, 2, 3]);
    office.carries_on_for(12);
    office.strike(World::start, &[1, 2, 3]);
    office.carries_on_for(8);
}

#[test]
fn when_an_editors_removal_is_asked_without_a_majority() {
    for wait in [0, 300, 1000, 3000] {
        let mut office = Office::new(2);
        office.strike(World::kill, &[2, 3, 4]);
        office.world.run_for(ms(wait));
        let [admin, editor, ..] = office.devices();
        office.world.change(admin, office.group, Change::Remove { user: office.world.user(editor) });
        office.carries_on_for(12);
    }
}

#[test]
fn when_a_disk_is_lost_just_after_three_relays_were_paused() {
    let mut office = Office::new(3);
    office.strike(World::pause, &[2, 3, 4]);
    office.carries_on_for(12);
    office.strike(World::resume, &[2, 3, 4]);
    office.carries_on_for(5);
    office.strike(World::wipe, &[0]);
    office.carries_on_for(1);
    office.strike(World::start, &[0]);
    office.carries_on_for(20);
}

#[test]
fn with_two_good_relays_and_an_empty_one() {
    for seed in 0..24 {
        let mut office = Office::new(seed);
        office.strike(World::kill, &[0, 1]);
        office.carries_on_for(6);
        office.strike(World::kill, &[2, 4]);
        office.strike(World::wipe, &[3]);
        office.longest_stall(3);
        office.strike(World::start, &[0, 1, 3]);
        office.carries_on_for(12);
        office.strike(World::start, &[2, 4]);
        office.carries_on_for(10);
    }
}

#[test]
fn through_one_fault_after_another() {
    let faults: [(Fault, Fault); 4] = [
        (cut_from_peers, |world, _| world.heal()),
        (World::kill, World::start),
        (World::power_off, World::start),
        (World::pause, World::resume),
    ];
    let (mut office, mut rng, mut seats) = (Office::new(5), Rng::seed_from_u64(5), ALL);
    for (fault, repair) in faults.into_iter().cycle().take(12) {
        seats.shuffle(&mut rng);
        let struck = &seats[..rng.random_range(1..=2)];
        office.strike(fault, struck);
        office.carries_on_for(rng.random_range(4..10));
        office.strike(repair, struck);
        office.carries_on_for(rng.random_range(2..6));
    }
}

#[test]
fn after_ten_kills_in_quick_succession() {
    for seed in 0..3 {
        let (mut office, mut rng, mut seats) = (Office::new(seed), Rng::seed_from_u64(seed), ALL);
        for _ in 0..10 {
            seats.shuffle(&mut rng);
            let struck = &seats[..rng.random_range(1..=5)];
            office.strike(World::kill, struck);
            office.world.run_for(ms(rng.random_range(0..300)));
            office.strike(World::start, struck);
            office.longest_stall(1);
        }
        office.carries_on_for(5);
    }
}

/// The editors can reach only this relay for 12 s. Returns how long an edit stayed unseen then, and after the heal.
fn cut_off_with(seat: usize, seed: u64) -> [Duration; 2] {
    let mut office = Office::new(seed);
    office.cut_off_with(&[seat]);
    let unseen = office.longest_unseen(12);
    office.world.heal();
    [unseen, office.longest_unseen(5)]
}

#[test]
fn when_a_cut_to_one_relay_heals() {
    for seat in ALL {
        let [_, unseen] = cut_off_with(seat, 0);
        assert!(unseen < Duration::from_secs(3), "{unseen:?} with relay {seat}");
    }
}

#[test]
fn a_second_cut_is_met_as_quickly_as_the_first() {
    let mut office = Office::new(0);
    office.cut_off_with(&[3]);
    office.longest_stall(6);
    office.world.heal();
    office.carries_on_for(10);
    office.cut_off_with(&[]);
    office.devices().into_iter().for_each(|device| _ = office.world.take_traffic(device));
    office.longest_stall(3);
    let dials = office.devices().map(|device| office.world.take_traffic(device).dials);
    assert!(dials.iter().all(|dials| *dials >= 3), "the editors dialled {dials:?} relays");
}

#[test]
fn nobody_moves_to_a_standby_that_was_cut_off_too() {
    let mut office = Office::new(3);
    // With a longer round trip, the standby is asked for a second opinion before the silence counts.
    for (device, seat) in office.devices().into_iter().zip([1, 0, 4, 0, 2]) {
        move_to(&mut office.world, device, relay(seat));
    }
    office.carries_on_for(30);
    let relays = |office: &Office| office.devices().map(|device| relay_of(&office.world, device));
    let before = relays(&office);
    office.cut_off_with(&[]);
    office.longest_stall(3);
    assert_eq!(relays(&office), before);
}

#[test]
fn when_the_one_relay_in_reach_is_on_another_continent() {
    for (seed, seat) in (0..20).zip([3, 4].into_iter().cycle()) {
        let [unseen, _] = cut_off_with(seat, seed);
        assert!(unseen <= Duration::from_secs(3), "an edit stayed unseen for {unseen:?}");
    }
}

#[test]
fn when_a_relay_loses_its_peers_just_after_a_vain_search_for_a_majority() {
    let mut office = Office::new(6);
    office.strike(World::kill, &[2, 3, 4]);
    office.carries_on_for(4);
    office.strike(World::start, &[2, 3, 4]);
    office.carries_on_for(1);
    office.strike(cut_from_peers, &[0]);
    office.carries_on_for(8);
}

/// Makes a pong say that its relay is busy, and delivers anything else.
fn call_busy(packet: &Packet) -> Fate {
    let Message::ToDevice(ToDevice::Pong(pong)) = packet.message else {
        return Fate::Deliver;
    };
    let message = Message::ToDevice(ToDevice::Pong(Pong {
        busy: pong.busy.iter().chain(packet.from.relay()).collect(),
        ..pong
    }));
    Fate::Replace(vec![Packet { from: packet.from, to: packet.to, message }])
}

#[test]
fn when_the_nearest_refuge_is_too_busy_to_save() {
    let mut office = Office::new(8);
    let refugee = office.editors[0].0;
    office.strike(World::kill, &[0]);
    office
        .world
        .run_until("it has failed over", |world| relay_of(world, refugee).is_some_and(|at| at != relay(0)));
    let refuge = Place::from(relay_of(&office.world, refugee).unwrap());
    office.world.tamper(move |packet| match packet.message {
        _ if !refuge.covers(packet.from) => Fate::Deliver,
        Message::ToDevice(ToDevice::Saved(_)) => Fate::Drop,
        _ => call_busy(packet),
    });
    office.carries_on_for(15);
}

#[test]
fn a_change_that_awaits_a_majority_moves_nobody() {
    let mut office = Office::new(9);
    office.strike(World::kill, &[2, 3, 4]);
    office.carries_on_for(3);
    let asker = office.editors[0].0;
    office.world.change(asker, office.group, Change::Rotate);
    for _ in 0..30 {
        office.carries_on_for(1);
        assert_eq!(relay_of(&office.world, asker), Some(relay(0)));
    }
}

#[test]
fn relays_that_return_catch_up_before_saved_edits_are_sent_again() {
    let mut office = Office::new(10);
    office.strike(World::kill, &[2, 3, 4]);
    office.carries_on_for(12);
    let resident = Place::from(office.editors[0].0);
    let submitted = meter(&mut office.world, move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit { records, .. })) if packet.from == resident => {
            records.iter().count()
        }
        Message::ToRelay(ToRelay::Request(Request::Recall { stubs, .. })) if packet.from == resident => {
            stubs.len()
        }
        _ => 0,
    });
    office.strike(World::start, &[2, 3, 4]);
    office.carries_on_for(3);
    assert_eq!(submitted.get(), 15, "only what was typed meanwhile");
    office.carries_on_for(12);
    assert!(submitted.get() > 75, "the earlier edits still need third receipts");
}

/// The first relay starts its sessions afresh, calls itself busy, and saves edits but passes none on.
fn blind_the_first_relay(office: &mut Office) {
    office.world.tamper(|packet| match packet.message {
        _ if packet.from.relay() != Some(relay(0)) => Fate::Deliver,
        Message::ToDevice(ToDevice::Run { .. } | ToDevice::Page { .. }) => Fate::Drop,
        _ => call_busy(packet),
    });
    let viewer = office.editors[0].0;
    (1..5).for_each(|seat| office.world.cut(viewer, relay(seat)));
    office.world.reset_connections(viewer);
    office.world.run_until("it is offline", |world| relay_of(world, viewer).is_none());
    office.world.run_until("it is back", |world| relay_of(world, viewer).is_some());
    office.world.heal();
}

#[test]
fn a_viewer_leaves_a_busy_relay_that_passes_nothing_on() {
    let mut office = Office::new(11);
    let [viewer, author] = [0, 1].map(|seat| office.editors[seat].0);
    blind_the_first_relay(&mut office);
    assert_eq!(relay_of(&office.world, viewer), Some(relay(0)));
    office.world.set(author, office.group, "news", "1");
    office.carries_on_for(3);
    assert!(office.world.board(viewer, office.group).contains_key("news"));
}

#[test]
fn a_lull_at_a_relay_that_was_busy_for_a_moment_moves_nobody() {
    let mut office = Office::new(12);
    let viewer = office.editors[0].0;
    blind_the_first_relay(&mut office);
    office.world.run_for(ms(300));
    office.world.stop_tampering();
    for _ in 0..40 {
        office.world.run_for(ms(500));
        assert_eq!(relay_of(&office.world, viewer), Some(relay(0)));
    }
}

#[test]
fn nobody_comes_home_to_a_node_that_has_yet_to_recover_its_groups() {
    let mut office = Office::new(13);
    let native = office.editors[0].0;
    office.strike(World::kill, &[0]);
    office.carries_on_for(3);
    office.world.wipe(relay(0));
    office.world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(_) | PeerMessage::Batch(_))
            if packet.to.relay() == Some(relay(0)) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    office.world.start(relay(0));
    for _ in 0..15 {
        office.carries_on_for(1);
        assert_ne!(relay_of(&office.world, native), Some(relay(0)));
    }
    office.world.stop_tampering();
    office.world.run_until("it is home", |world| relay_of(world, native) == Some(relay(0)));
}

#[test]
fn a_viewer_meets_a_cut_without_the_backoff_of_its_last_failover() {
    let mut office = Office::new(0);
    let [viewer] = office.world.add_users();
    let add = Change::Add { users: vec![office.world.user(viewer)], role: Role::Viewer };
    office.world.commit(office.editors[0].0, office.group, add);
    office.world.open(viewer, office.group);
    office.world.run_for(Duration::from_secs(30));
    office.longest_stall(2);
    let own = relay_of(&office.world, viewer).unwrap();
    office.world.pause(own);
    office.longest_stall(14);
    office.world.isolate(viewer);
    office.world.take_traffic(viewer);
    office.longest_stall(6);
    let dials = office.world.take_traffic(viewer).dials;
    assert!(dials >= 4, "it dialled {dials} relays");
}

#[test]
fn six_copies_of_a_device_sync_after_all_relays_were_paused() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    RelayId::ALL.into_iter().for_each(|relay| world.pause(relay));
    let copies = [(); 6].map(|()| world.copy_device(ann));
    world.run_for(Duration::from_secs(11));
    RelayId::ALL.into_iter().for_each(|relay| world.resume(relay));
    copies.into_iter().for_each(|copy| world.open(copy, group));
    let are_synced = |world: &mut World| {
        copies.iter().all(|copy| world.device(*copy).board_status(group.first_board()).is_synced)
    };
    assert!(world.run_within(Duration::from_secs(10), are_synced));
}

/// An open bug.
#[test]
#[should_panic(expected = "an answer took")]
fn a_slow_disk_does_not_delay_two_who_answer_each_other() {
    for seed in 1..=8 {
        let mut world = World::new(seed);
        let (devices @ [_, _], group) = team(&mut world);
        world.slow_disk(relay(0), ms(900));
        for turn in 0..100 {
            let (key, began) = (turn.to_string(), world.now());
            world.set(devices[turn % 2], group, &key, "1");
            crate::await_key(&mut world, devices[1 - turn % 2], group, &key);
            assert!(world.now() - began < ms(1000), "an answer took {:?}", world.now() - began);
        }
    }
}

/// An open bug. Most of these runs miss the limit.
#[test]
#[should_panic(expected = "an editor waited")]
fn editors_carry_on_when_two_relays_and_an_empty_one_end_a_long_outage() {
    for seed in 0..8 {
        let mut office = Office::new(seed);
        office.strike(World::kill, &[0, 1]);
        office.longest_stall(6);
        office.strike(World::kill, &[2, 4]);
        office.strike(World::wipe, &[3]);
        office.longest_stall(45);
        office.strike(World::start, &[0, 1, 3]);
        office.carries_on_for(6);
    }
}
