//! Large edits and backlogs are seen where only one relay can store, and are not called saved too soon.

use std::time::Duration;

use tessellate_sim::{Dev, Fate, Lie, Message, World, ms, relay};
use tessellate_wire::device::Request;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::Record;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, Topic};

use crate::full_disks::set_full;
use crate::{await_key, cut_from_peers, move_to, pin, request_from, team};

fn with_one_relay(are_others_full: bool) -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    move_to(&mut world, bob, relay(0));
    for seat in 1..5 {
        if are_others_full { set_full(&mut world, seat, group, true) } else { world.kill(relay(seat)) }
    }
    (world, [ann, bob], group)
}

fn assert_later_edit_is_seen(world: &mut World, [ann, bob]: [Dev; 2], group: GroupId) {
    world.set(ann, group, "later", "1");
    let is_seen = |world: &mut World| world.board(bob, group).contains_key("later");
    assert!(world.run_within(Duration::from_secs(5), is_seen), "the later edit stayed unseen");
}

fn records_taken(world: &World, group: GroupId) -> u64 {
    world.status(world.federation().owner(relay(0), group.shard())).unwrap().records_taken
}

#[test]
fn one_relay_passes_on_edits_behind_a_large_one() {
    for (are_others_full, bytes) in [(false, 100_000), (false, 1_000_000), (true, 1_000_000)] {
        let (mut world, pair, group) = with_one_relay(are_others_full);
        let edit = world.set(pair[0], group, "large", &"x".repeat(bytes));
        assert_later_edit_is_seen(&mut world, pair, group);
        world.kill(pair[1]);
        let taken = records_taken(&world, group);
        world.run_for(Duration::from_secs(120));
        assert_eq!(records_taken(&world, group), taken, "it was stored again");
        world.end_faults();
        assert!(world.run_within(Duration::from_secs(8), |world| world.is_saved(edit)));
        world.settle();
    }
}

#[test]
fn one_relay_passes_on_edits_behind_a_backlog_of_over_a_megabyte() {
    let (mut world, pair, group) = with_one_relay(false);
    for key in 0..30 {
        world.set(pair[0], group, &key.to_string(), &"x".repeat(40_000));
    }
    assert_later_edit_is_seen(&mut world, pair, group);
    world.settle();
}

#[test]
fn one_relay_passes_on_edits_behind_one_of_over_16_mib() {
    let (mut world, pair, group) = with_one_relay(false);
    world.set(pair[0], group, "large", &"x".repeat(17 << 20));
    assert_later_edit_is_seen(&mut world, pair, group);
}

#[test]
fn an_edit_that_one_relay_has_passed_on_is_saved_only_with_all_its_fragments() {
    for are_edits_the_readers in [false, true] {
        let (mut world, [ann, bob], group) = with_one_relay(false);
        let large = world.set(ann, group, "large", &"x".repeat(100_000));
        await_key(&mut world, bob, group, "large");
        let (writer, other) = if are_edits_the_readers { (bob, ann) } else { (ann, bob) };
        let mut edit = large;
        if are_edits_the_readers {
            // It then waits for all that Bob has read. One that replaced the value would need none of its content.
            world.run_for(Duration::from_secs(1));
            world.restart(bob);
            edit = world.set(bob, group, "small", "1");
        }
        world.kill(other);
        world.kill(relay(0));
        crate::fragments::lose_fragments(&mut world, writer, 3..4);
        (1..5).for_each(|seat| world.start(relay(seat)));
        assert!(!world.run_within(Duration::from_secs(40), |world| world.is_saved(edit)));
        world.stop_tampering();
        world.settle();
        assert!(world.is_saved(edit));
    }
}

#[test]
fn four_relays_sync_a_board_whose_large_edit_the_fifth_took_while_it_was_alone() {
    let (mut world, [ann, bob], group) = with_one_relay(false);
    world.kill(bob);
    world.sends_edits_in_blobs = true;
    world.set(ann, group, "large", &"x".repeat(100_000));
    world.set(ann, group, "large", "small");
    world.run_for(Duration::from_secs(15));
    world.kill(ann);
    world.tamper(|packet| match &mut packet.message {
        Message::Peer(PeerMessage::Batch(batch))
            if batch.entries.iter().any(|it| matches!(it.topic, Topic::Blob(..))) =>
        {
            Fate::Drop
        }
        Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) => {
            pages.retain(|page| !matches!(page.holding.topic, Topic::Blob(..)));
            Fate::Deliver
        }
        _ => Fate::Deliver,
    });
    (1..5).for_each(|seat| world.start(relay(seat)));
    world.run_for(Duration::from_secs(15));
    world.kill(relay(0));
    world.stop_tampering();
    world.prefer_relay(bob, relay(1));
    world.start(bob);
    let is_synced = |world: &mut World| world.device(bob).board_status(group.first_board()).is_synced;
    let was_synced = world.run_within(Duration::from_secs(60), is_synced);
    world.start(relay(0));
    assert!(world.run_within(Duration::from_secs(60), is_synced), "not even five relays sync it");
    assert!(was_synced, "the board is not synced");
}

#[test]
fn an_author_hands_in_its_settled_edits_that_the_one_relay_in_reach_has_missed() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    cut_from_peers(&mut world, relay(1));
    pin(&mut world, bob, relay(1));
    world.set(ann, group, "settled", "1");
    world.run_for(Duration::from_secs(2));
    pin(&mut world, ann, relay(1));
    assert_later_edit_is_seen(&mut world, [ann, bob], group);
    world.settle();
}

#[test]
fn an_author_hands_in_no_copy_of_its_edit_that_a_relay_has_spoiled() {
    let mut world = World::new(2);
    let ([ann], group) = team(&mut world);
    cut_from_peers(&mut world, relay(1));
    world.distrust(relay(0));
    world.watch(move |packet| {
        if let Some(Request::Submit { topic: topic @ Topic::Board(_), records, .. }) =
            request_from(packet, ann)
        {
            let is_sound =
                |record| matches!(Record::parse(record), Ok(Record::Authored(it)) if it.is_signed_for(topic));
            assert!(records.iter().all(is_sound), "a spoiled record was handed in");
        }
    });
    world.make_liar(relay(0), &[Lie::Corrupt], 1.0);
    for key in 0..8 {
        world.set(ann, group, &key.to_string(), &"x".repeat(1000));
        world.run_for(ms(200));
    }
    pin(&mut world, ann, relay(1));
    world.set(ann, group, "later", "1");
    world.run_for(Duration::from_secs(10));
}

#[test]
fn one_relay_stores_a_directorys_record_once() {
    let (mut world, [ann, bob], group) = with_one_relay(false);
    world.kill(bob);
    world
        .act(ann, |device| {
            device.with_membership(|membership, host| membership.rename_device(host, "Laptop"))
        })
        .unwrap();
    world.run_for(Duration::from_secs(60));
    let taken = records_taken(&world, group);
    world.run_for(Duration::from_secs(300));
    assert_eq!(records_taken(&world, group), taken, "it was stored again");
}

#[test]
fn one_relay_charges_a_directorys_record_once() {
    let (mut world, [ann, bob], _) = with_one_relay(false);
    world.kill(bob);
    world.act(ann, |device| device.with_membership(|membership, host| membership.link_device(host))).unwrap();
    let owner = world.federation().owner(relay(0), Topic::Keys(world.user(ann)).shard());
    let tries = crate::meter(&mut world, move |packet| {
        let request = request_from(packet, ann);
        matches!(
            request,
            Some(
                Request::Submit { topic: Topic::Keys(_), .. } | Request::Recall { topic: Topic::Keys(_), .. }
            )
        )
        .into()
    });
    let [before, after] = [60, 300].map(|seconds| {
        world.run_for(Duration::from_secs(seconds));
        world.store(owner).scan(&b"a"[..]..b"b", usize::MAX)
    });
    assert!(tries.get() > 20, "{} tries", tries.get());
    assert!(!before.is_empty() && before == after, "her allowance was charged again");
}

#[test]
fn one_relay_stores_an_unsaved_edit_once_although_its_author_restarts() {
    // The node also takes Bob's key packages in these first seconds.
    restart_after_bursts(&[1], |world, group| crate::space::records_at(world, 0, Topic::Board(group.into())));
}

#[test]
fn one_relay_stores_half_a_minutes_edits_once_although_their_author_restarts() {
    restart_after_bursts(&[1, 1, 20, 1, 3, 9], |world, group| records_taken(world, group));
}

fn restart_after_bursts(bursts: &[usize], count: fn(&mut World, GroupId) -> u64) {
    let (mut world, [ann, _], group) = with_one_relay(false);
    for edits in bursts {
        (0..*edits).for_each(|_| _ = world.set(ann, group, "key", "1"));
        world.run_for(Duration::from_secs(5));
    }
    let taken = count(&mut world, group);
    world.restart(ann);
    world.run_for(Duration::from_secs(30));
    assert_eq!(count(&mut world, group), taken, "it was stored again");
}

#[test]
#[should_panic(expected = "it was stored again")]
fn relays_store_an_edit_once_whose_author_restarts_before_its_receipts() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    (0..5).for_each(|seat| world.cut_one_way(relay(seat), ann));
    world.set(ann, group, "key", "1");
    await_key(&mut world, bob, group, "key");
    world.run_for(ms(500));
    let stored = |world: &mut World| -> u64 {
        let owner = world.federation().owner(relay(0), group.shard());
        world.store(owner).logs(&Topic::Board(group.into())).iter().map(|span| span.head.position).sum()
    };
    let before = stored(&mut world);
    world.restart(ann);
    world.heal();
    world.run_for(Duration::from_secs(30));
    assert_eq!(stored(&mut world), before, "it was stored again");
}

#[test]
fn a_marker_holds_up_no_edit_beside_one_relay() {
    let (mut world, pair, group) = with_one_relay(false);
    world.run_for(Duration::from_secs(10));
    for marker in [[1; 8], [2; 8]].map(tessellate_wire::StreamId) {
        world.set(pair[0], group, "key", "1");
        world.act(pair[0], |core| core.mark_edits(group.into(), marker)).unwrap();
    }
    assert_later_edit_is_seen(&mut world, pair, group);
    world.end_faults();
    world.run_until("all is saved", |world| !world.device(pair[0]).has_waiting_work());
    world.settle();
}
