//! An edit builds on a removed writer's edit that was sent both alone and merged with a later one.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, World, ms, relay};
use tessellate_wire::GroupId;
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::record::Record;

use crate::evidence::pledge_rows;
use crate::snapshots::{ask_for_snapshot, ask_to_confirm, await_trim, notices_from, world, write};
use crate::{await_key, count_events, cut_from_peers, message_to, meter, move_to, pin, request_from, team};

/// Only relay 4 gets Eve's first edit alone, and Bob merges it there. Only relay 3 gets it merged with her second.
/// Two relays then sign for Bob's edit of `key`, and no writer is left running. Cat is a viewer.
fn build_on_an_edit_sent_twice(seed: u64, key: &str) -> (World, [Dev; 3], GroupId) {
    let mut world = World::new(seed);
    let ([ann, bob, cat, eve], group) = team(&mut world);
    world.commit(ann, group, Change::SetRole { user: world.user(cat), role: Role::Viewer });
    [bob, eve].into_iter().for_each(|device| move_to(&mut world, device, relay(4)));
    world.run_for(Duration::from_secs(2));
    [3, 4].into_iter().for_each(|seat| cut_from_peers(&mut world, relay(seat)));
    [bob, eve].into_iter().for_each(|device| pin(&mut world, device, relay(4)));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.power_off(ann);
    world.set(eve, group, "first", "eve");
    await_key(&mut world, bob, group, "first");
    world.cut(eve, relay(4));
    world.set(eve, group, "second", "eve");
    world.run_for(Duration::from_secs(1));
    world.power_off(eve);

    world.heal();
    [3, 4].into_iter().for_each(|seat| cut_from_peers(&mut world, relay(seat)));
    pin(&mut world, bob, relay(4));
    pin(&mut world, eve, relay(3));
    world.start(eve);
    world.run_for(Duration::from_secs(10));
    world.destroy(eve);
    if !world.board(bob, group).contains_key(key) {
        world.heal();
        [3, 4].into_iter().for_each(|seat| cut_from_peers(&mut world, relay(seat)));
        pin(&mut world, bob, relay(3));
        await_key(&mut world, bob, group, key);
    }

    // What Bob hands in is lost, so the others get the small record only from relay 4.
    let author = world.device(bob).id();
    let is_foreign = move |record: &[u8]| matches!(Record::parse(record), Ok(Record::Authored(record)) if record.header.author != author);
    world.tamper(move |packet| match request_from(packet, bob) {
        Some(Request::Submit { records, .. }) if records.iter().any(is_foreign) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.heal();
    cut_from_peers(&mut world, relay(4));
    pin(&mut world, bob, relay(1));
    let proofs = meter(&mut world, move |packet| {
        let is_proof = matches!(message_to(packet, bob), Some(ToDevice::Saved(_)));
        usize::from(is_proof && packet.from.relay() == Some(relay(1)))
    });
    world.set(bob, group, key, "bob");
    world.run_until("two relays have signed for it", |_| proofs.get() > 0);
    // Bob stores the receipts, and with them his epoch.
    world.run_for(ms(100));
    world.power_off(bob);
    world.stop_tampering();
    (world, [ann, bob, cat], group)
}

#[test]
fn a_viewer_sheds_the_rest_of_a_merged_record_once_a_writer_republishes_the_part_built_on() {
    for (seed, restarts) in (0..6).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut world, [_, bob, cat], group) = build_on_an_edit_sent_twice(seed, "first");
        await_key(&mut world, cat, group, "second");
        world.run_for(Duration::from_secs(60));
        assert_eq!(world.board(cat, group)["first"], "bob");
        assert_eq!(count_events(&world, cat, |event| matches!(event, Event::Rebuilt { .. })), 0);
        if restarts {
            world.power_off(cat);
        }
        world.heal();
        world.start(bob);
        world.run_for(Duration::from_secs(30));
        world.settle();
        assert_eq!(world.board(cat, group)["first"], "bob");
        assert!(!world.board(cat, group).contains_key("second"));
    }
}

#[test]
fn a_viewer_ends_with_the_smaller_record_though_no_writer_is_running() {
    for seed in 0..6 {
        let (mut world, [_, _, cat], group) = build_on_an_edit_sent_twice(seed, "first");
        await_key(&mut world, cat, group, "second");
        world.heal();
        world.run_for(Duration::from_secs(60));
        assert_eq!(world.board(cat, group)["first"], "bob");
        assert!(!world.board(cat, group).contains_key("second"));
        world.settle();
    }
}

#[test]
fn a_viewer_goes_on_to_the_merged_record_if_its_later_edit_is_built_on() {
    let (mut world, [_, _, cat], group) = build_on_an_edit_sent_twice(2, "second");
    world.heal();
    world.run_for(Duration::from_secs(60));
    assert_eq!(world.board(cat, group)["second"], "bob");
    world.settle();
}

fn has_republished(world: &World, writer: Dev) -> bool {
    count_events(world, writer, |event| matches!(event, Event::Republished { .. })) > 0
}

/// That needs both to agree on how far each stream counts.
fn confirm_a_snapshot(world: &mut World, [taker, checker]: [Dev; 2], group: GroupId, republishes: bool) {
    world.run_until("the checker has republished", |world| !republishes || has_republished(world, checker));
    world.settle();
    [(taker, 0), (checker, 1)].into_iter().for_each(|(device, seat)| move_to(world, device, relay(seat)));
    let confirmations = meter(world, notices_from(checker));
    ask_for_snapshot(world, taker, 0, group);
    world.run_for(Duration::from_secs(3));
    ask_to_confirm(world, checker, 1, group);
    world.run_until("it is confirmed", |_| confirmations.get() > 0);
    assert_eq!(has_republished(world, checker), republishes);
}

#[test]
fn taking_back_a_merged_record_leaves_the_edit_in_it_that_counts() {
    for restarts in [false, true] {
        let mut world = World::new(3);
        let ([ann, bob, eve], group) = team(&mut world);
        [bob, eve].into_iter().for_each(|device| move_to(&mut world, device, relay(4)));
        world.tamper(move |packet| match message_to(packet, eve) {
            Some(ToDevice::Saved(_)) => Fate::Drop,
            _ => Fate::Deliver,
        });
        world.set(eve, group, "first", "eve");
        await_key(&mut world, ann, group, "first");
        world.tamper(move |packet| if packet.from == eve.into() { Fate::Drop } else { Fate::Deliver });
        world.set(eve, group, "second", "eve");
        world.run_for(Duration::from_secs(30));
        world.power_off(eve);
        world.stop_tampering();

        // Eve sends both again, as one record.
        cut_from_peers(&mut world, relay(4));
        [bob, eve].into_iter().for_each(|device| pin(&mut world, device, relay(4)));
        world.commit(ann, group, Change::Remove { user: world.user(eve) });
        world.start(eve);
        await_key(&mut world, bob, group, "second");
        world.destroy(eve);
        if restarts {
            world.run_for(Duration::from_secs(2));
            world.restart(bob);
        }
        world.heal();
        confirm_a_snapshot(&mut world, [ann, bob], group, true);
    }
}

#[test]
fn an_edit_that_a_snapshot_counts_is_not_taken_back() {
    return_to_a_snapshot_with_a_doubted_edit(false);
}

/// Bob no longer has that one apart, so he cannot see that the snapshot has it.
#[test]
fn nor_is_one_in_a_blob_that_is_published_again() {
    return_to_a_snapshot_with_a_doubted_edit(true);
}

fn return_to_a_snapshot_with_a_doubted_edit(is_in_blob: bool) {
    let mut world = world(4, 40);
    world.sends_edits_in_blobs = is_in_blob;
    let ([ann, bob, _, eve], group) = team(&mut world);
    world.set(eve, group, "key", &"eve".repeat(if is_in_blob { 30_000 } else { 1 }));
    await_key(&mut world, bob, group, "key");
    world.isolate(bob);
    // A pledge would show Bob that the edit counts, and so would Eve's receipts.
    world.run_until("no pledge is left", |world| pledge_rows(world) == 0);
    world.kill(eve);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(Duration::from_secs(30));
    // A relay waits for up to half as many records again, by the group's id.
    write(&mut world, ann, group, 60);
    await_trim(&mut world, group);
    world.heal();
    confirm_a_snapshot(&mut world, [ann, bob], group, is_in_blob);
}
