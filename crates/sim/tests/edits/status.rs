//! A board's status says what the device knows now, and every call for a sync gets its answer.

use std::cell::Cell;
use std::rc::Rc;

use tessellate_device::Event;
use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, Message, Packet, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::{GroupId, Topic};

use crate::synced::is_synced;
use crate::unsafe_work::noise;
use crate::{count_events, message_to, meter, request_from, team};

#[test]
fn a_slow_reader_is_not_synced_while_it_knows_that_it_lacks_a_saved_paste() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.narrow(bob, 64, 64);
    world.run_for(ms(5_000));
    let syncs = |world: &World| count_events(world, bob, |event| matches!(event, Event::Synced { .. }));
    let (before, edit) = (syncs(&world), world.set(ann, group, "paste", &noise(1_000_000)));
    world.run_until("it is saved", |world| world.is_saved(edit));
    assert!(world.run_within(ms(5_000), |world| !is_synced(world, bob, group)), "it stays synced");
    assert!(!world.device(bob).board_status(group.first_board()).is_caught_up);

    assert!(world.run_within(ms(300_000), |world| is_synced(world, bob, group)));
    assert!(world.board(bob, group).contains_key("paste"), "it is synced again too early");
    assert_eq!(syncs(&world), before + 1);
}

#[test]
fn a_reader_that_keeps_up_with_a_typist_stays_synced() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    world.narrow(bob, 64, 64);
    for key in 0..300 {
        world.set(ann, group, &key.to_string(), "1");
        assert!(!world.run_within(ms(200), |world| !is_synced(world, bob, group)));
    }
}

#[test]
fn calls_that_come_faster_than_a_sync_ends_are_each_answered_and_never_early() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    let status = |world: &World| world.device(bob).board_status(group.first_board());
    let mut called_at = Vec::new();
    for _ in 0..200 {
        world.act(bob, |core| core.sync_board(group.first_board()));
        called_at.push(world.now());
        world.set(ann, group, "key", "1");
        world.run_for(ms(20));
        assert!(!status(&world).is_synced && status(&world).syncs_ended < status(&world).syncs_asked);
        assert!(world.now() - called_at[status(&world).syncs_ended as usize] < ms(2_000), "no sync ends");
    }
    assert!(world.run_within(ms(2_000), |world| is_synced(world, bob, group)));
}

/// Cy's edit reaches Bob after the news of Cy's removal, and so counts only once witnesses have confirmed the fences.
/// The page is late enough for a lag, and not so late that Bob leaves his relay and syncs afresh.
#[test]
fn a_reader_that_was_behind_is_not_synced_without_a_removed_writers_saved_edit() {
    let mut world = World::new(4);
    let ([ann, bob, cy], group) = team(&mut world);
    world.run_for(ms(5_000));
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Run { topic: Topic::Board(_), .. } | ToDevice::Short(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let edit = world.set(cy, group, "last", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(ms(1_000));
    world.commit(ann, group, Change::Remove { user: world.user(cy) });
    world.run_for(ms(1_000));
    world.stop_tampering();
    let page = Rc::new(Cell::new(None));
    let held = page.clone();
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Page { topic: Topic::Board(_), .. }) => {
            held.set(Some(packet.clone()));
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    // It must not build on Cy's, which would then be merged for its sake.
    let after_the_gap = crate::signing_twice::setting(1, "after the gap", &noise(3_000));
    world.act(ann, |core| core.apply_edit(group.first_board(), after_the_gap)).unwrap();
    world.run_until("he knows that he is behind", |world| !is_synced(world, bob, group));
    world.stop_tampering();
    world.inject(page.take().expect("he has asked for a page"));
    world.run_until("he is synced", |world| is_synced(world, bob, group));
    assert!(world.board(bob, group).contains_key("last"), "it is synced without the edit");
}

/// Bob's line of 64 kbit/s is busy with three attachments.
fn with_a_busy_line(seed: u64) -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(seed);
    let ([ann, bob], group) = team(&mut world);
    let board = group.first_board();
    let blobs =
        [1, 2, 3].map(|byte| world.attach_in_pieces(ann, board, &vec![byte; 900_000], 1 << 20).unwrap());
    world.narrow(bob, 64, 64);
    world.run_for(ms(40_000));
    blobs.into_iter().for_each(|blob| _ = world.act(bob, |core| core.attachment(board, blob)));
    world.run_for(ms(8_000 + 1_700 * seed));
    (world, [ann, bob], group)
}

#[track_caller]
fn assert_paste_is_missed(world: &mut World, [ann, bob]: [Dev; 2], group: GroupId, key: &str) {
    assert!(is_synced(world, bob, group));
    let edit = world.set(ann, group, key, &noise(100_000));
    world.run_until("it is saved", |world| world.is_saved(edit));
    assert!(world.run_within(ms(5_000), |world| !is_synced(world, bob, group)), "it stays synced");
    assert!(world.run_within(ms(600_000), |world| is_synced(world, bob, group)));
    assert!(world.board(bob, group).contains_key(key), "it is synced again too early");
}

#[test]
fn a_reader_whose_line_is_busy_is_not_synced_without_a_saved_paste_or_a_second_one() {
    for seed in 0..3 {
        let (mut world, devices, group) = with_a_busy_line(seed);
        for key in ["first", "second"] {
            assert_paste_is_missed(&mut world, devices, group, key);
            world.run_for(ms(1_000));
        }
    }
}

#[test]
fn large_edits_that_arrive_quickly_cost_no_rounds_of_witnesses() {
    let mut world = World::new(5);
    let ([ann, bob], group) = team(&mut world);
    world.narrow(bob, 8_000, 8_000);
    let questions = meter(&mut world, move |packet| {
        matches!(request_from(packet, bob), Some(Request::AskWitnesses { topic: Topic::Board(_), .. })).into()
    });
    for key in 0..20 {
        world.set(ann, group, &key.to_string(), &noise(30_000));
        world.run_for(ms(500));
    }
    assert!(questions.get() <= 2, "{questions:?}");
}

#[test]
fn a_reader_that_was_behind_is_not_synced_by_its_relay_taking_back_what_it_said() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    world.run_for(ms(5_000));
    world.distrust(relay(1));
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Run { run, .. }) if run.after.position == 0 => Fate::Drop,
        Some(ToDevice::Page { .. } | ToDevice::Witness(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    for key in ["first", "second"] {
        let edit = world.set(ann, group, key, "1");
        world.run_until("it is saved", |world| world.is_saved(edit));
    }
    world.run_until("he knows that he is behind", |world| !is_synced(world, bob, group));
    let (topic, epoch) = (Topic::of_group(group), world.group(bob, group).map(|info| info.epoch));
    let (heads, trimmed, snapshots, retained, is_fetching) = Default::default();
    let message =
        Message::ToDevice(ToDevice::Heads { topic, epoch, heads, trimmed, snapshots, retained, is_fetching });
    world.inject(Packet {
        from: world.federation().owner(relay(1), group.shard()).into(),
        to: bob.into(),
        message,
    });
    world.run_for(ms(200));
    assert!(!is_synced(&world, bob, group), "it is synced without the edits");
    world.stop_tampering();
    world.run_until("he is synced", |world| is_synced(world, bob, group));
    assert!(world.board(bob, group).contains_key("second"));
}
