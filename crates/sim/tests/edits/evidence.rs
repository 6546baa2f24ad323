//! What shows that a removed writer's edit counts must outlive one faulty relay, and reach every member.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::{Fence, Record};
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, RelayId, Topic, encode};

use crate::full_disks::set_full;
use crate::liars::{logs_at, show, swallow_last_edit, tell, tell_signing_all_but};
use crate::stories::tell_stories;
use crate::synced::has_when_synced;
use crate::{await_key, count_events, message_to, move_to, pin, snapshots, team};

/// Relays 3 and 4 save Eve's edit while the others remove her. Then she is destroyed, and both lose power.
pub fn save_in_a_minority(seed: u64) -> (World, Dev, GroupId) {
    let mut world = World::new(seed);
    let ([ann, bob, _, eve], group) = team(&mut world);
    world.partition(&[relay(3).into(), relay(4).into(), eve.into()]);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    let edit = world.set(eve, group, "late", "eve");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.destroy(eve);
    [3, 4].into_iter().for_each(|signer| world.power_off(relay(signer)));
    (world, bob, group)
}

/// Relays still learn epochs, and copy nothing that they have missed.
pub fn stop_repair(world: &mut World) {
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { .. })) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.allow_idle_tamper();
}

pub fn pledge_rows(world: &mut World) -> usize {
    world.nodes().into_iter().map(|node| world.store(node).scan(&b"p"[..]..b"q", usize::MAX).len()).sum()
}

#[test]
fn a_saved_edit_counts_though_its_author_is_gone_and_either_signer_loses_its_disk() {
    for wiped in [3, 4] {
        let (mut world, bob, group) = save_in_a_minority(1);
        world.wipe(relay(wiped));
        world.end_faults();
        await_key(&mut world, bob, group, "late");
        world.settle();
    }
}

#[test]
fn a_saved_edit_counts_though_its_author_is_gone_and_either_signer_never_speaks_again() {
    for liar in [relay(3), relay(4)] {
        let (mut world, bob, group) = save_in_a_minority(2);
        world.distrust(liar);
        world
            .tamper(move |packet| if packet.from.relay() == Some(liar) { Fate::Drop } else { Fate::Deliver });
        world.end_faults();
        await_key(&mut world, bob, group, "late");
    }
}

/// Starts the relay on an empty disk, and waits until it says that it has caught up.
fn refill(world: &mut World, seat: usize, group: GroupId) {
    world.wipe(relay(seat));
    world.start(relay(seat));
    await_repair(world, seat, group);
}

fn await_repair(world: &mut World, seat: usize, group: GroupId) {
    let node = world.federation().owner(relay(seat), group.shard());
    world.run_for(Duration::from_secs(1));
    world.run_until("it is repaired", |world| {
        world.has_recovered(relay(seat)) && world.status(node).is_some_and(|status| status.is_repaired)
    });
    world.run_for(Duration::from_secs(1));
}

#[test]
fn a_saved_edit_counts_though_its_signers_lose_their_disks_in_turn() {
    let (mut world, bob, group) = save_in_a_minority(6);
    world.kill(bob);
    world.heal();
    refill(&mut world, 3, group);
    world.start(relay(4));
    await_repair(&mut world, 4, group);
    refill(&mut world, 4, group);
    world.start(bob);
    await_key(&mut world, bob, group, "late");
}

#[test]
fn an_edit_at_three_relays_counts_though_two_miss_the_removal_and_lose_their_disks_in_turn() {
    let mut world = World::new(7);
    let ([ann, bob, eve], group) = team(&mut world);
    world.kill(bob);
    [3, 4].into_iter().for_each(|seat| set_full(&mut world, seat, group, true));
    world.run_for(Duration::from_secs(3));
    world.set(eve, group, "late", "eve");
    world.run_for(Duration::from_secs(60));
    world.destroy(eve);
    [0, 1].into_iter().for_each(|seat| world.power_off(relay(seat)));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.destroy(ann);
    [3, 4].into_iter().for_each(|seat| set_full(&mut world, seat, group, false));
    refill(&mut world, 0, group);
    world.run_for(Duration::from_secs(60));
    refill(&mut world, 1, group);
    world.start(bob);
    await_key(&mut world, bob, group, "late");
}

/// Each of the three is refilled before the removal, and needs the signatures again as well as the edit.
#[test]
fn an_edit_at_three_relays_counts_though_five_disks_are_lost_in_turn() {
    let mut world = World::new(7);
    let ([ann, bob, eve], group) = team(&mut world);
    world.kill(bob);
    [3, 4].into_iter().for_each(|seat| set_full(&mut world, seat, group, true));
    world.run_for(Duration::from_secs(3));
    let edit = world.set(eve, group, "late", "eve");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(Duration::from_secs(60));
    world.destroy(eve);
    (0..3).for_each(|seat| refill(&mut world, seat, group));
    [0, 1].into_iter().for_each(|seat| world.power_off(relay(seat)));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.destroy(ann);
    [3, 4].into_iter().for_each(|seat| set_full(&mut world, seat, group, false));
    (0..2).for_each(|seat| refill(&mut world, seat, group));
    world.start(bob);
    let has_it = |world: &mut World| world.board(bob, group).contains_key("late");
    assert!(world.run_within(Duration::from_secs(60), has_it), "the saved edit does not count");
}

#[test]
fn relays_keep_signatures_only_until_a_fourth_has_the_edit() {
    let mut world = World::new(3);
    let ([ann, _, _, eve], group) = team(&mut world);
    world.set(ann, group, "key", "ann");
    world.run_for(ms(100));
    assert!(pledge_rows(&mut world) > 0);
    world.run_for(ms(900));
    assert_eq!(pledge_rows(&mut world), 0);

    world.partition(&[relay(3).into(), relay(4).into(), eve.into()]);
    world.set(eve, group, "key", "eve");
    world.run_for(Duration::from_secs(120));
    assert!(pledge_rows(&mut world) > 0);
    world.heal();
    world.run_until("the rows are gone", |world| pledge_rows(world) == 0);
}

#[test]
fn a_fence_that_a_liar_shows_to_one_device_counts_for_nothing() {
    let mut world = World::new(4);
    let ([ann, bob, _, _, eve], group) = team(&mut world);
    world.partition(&[relay(4).into(), eve.into()]);
    let epoch = world.commit(ann, group, Change::Remove { user: world.user(eve) }).epoch;
    world.set(eve, group, "late", "eve");
    world.run_for(Duration::from_secs(1));
    world.heal();
    world.run_for(Duration::from_secs(15));

    let (liar, topic): (RelayId, _) = (relay(1), Topic::Board(group.first_board()));
    let node = world.federation().owner(liar, group.shard());
    let heads = world.store(node).logs(&topic).iter().map(|span| (span.log, span.head)).collect();
    let fence = Record::Fence(world.signer(liar).sign(Fence { board: group.first_board(), epoch, heads }));
    let run = Run {
        log: LogId { relay: liar, run: 1 },
        after: Head::START,
        records: Records::one(&encode(&fence)),
    };
    world.distrust(liar);
    world.inject(Packet {
        from: node.into(),
        to: bob.into(),
        message: Message::ToDevice(ToDevice::Run { topic, run }),
    });
    world.run_for(Duration::from_secs(30));
    assert!(world.board(bob, group).is_empty());
    world.settle();
}

#[test]
fn a_stream_goes_on_when_an_edit_counts_only_where_it_was_sent_again() {
    let mut world = World::new(5);
    let ([ann, _, bob, eve], group) = team(&mut world);
    move_to(&mut world, eve, relay(2));
    pin(&mut world, bob, relay(2));
    world.set(bob, group, "earlier", "bob");
    world.run_for(Duration::from_secs(1));
    // Bob merges the first copy, which no other relay gets until after the removal.
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Batch(_) | PeerMessage::Repair(_))
            if packet.from.relay() == Some(relay(2)) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    let first = world.set(eve, group, "first", "eve");
    await_key(&mut world, bob, group, "first");
    move_to(&mut world, eve, relay(3));
    world.run_until("it is saved", |world| world.is_saved(first));
    world.run_for(Duration::from_secs(2));

    // The next edit arrives long after Bob has given up on the first copy.
    world.partition(&[relay(3).into(), relay(4).into(), eve.into()]);
    world.stop_tampering();
    stop_repair(&mut world);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    let second = world.set(eve, group, "second", "eve");
    world.run_until("it is saved", |world| world.is_saved(second));
    world.destroy(eve);
    world.stop_tampering();
    world.run_for(Duration::from_secs(30));
    stop_repair(&mut world);
    world.heal();
    world.run_for(Duration::from_secs(20));
    world.stop_tampering();
    await_key(&mut world, bob, group, "second");
    world.settle();
}

#[test]
fn an_origin_signs_for_no_edit_on_a_receipt_that_it_could_not_show() {
    let mut world = World::new(6);
    let ([_, _, _, eve], group) = team(&mut world);
    world.partition(&[relay(3).into(), relay(4).into(), eve.into()]);
    world.distrust(relay(4));
    world.tamper(|packet| {
        if let Message::Peer(PeerMessage::Receipt(receipt)) = &mut packet.message {
            receipt.signature.0[0] ^= u8::from(receipt.relay == relay(4));
        }
        Fate::Deliver
    });
    let receipts = world.meter_or_none(move |packet| match message_to(packet, eve) {
        Some(ToDevice::Saved(proof)) => {
            proof.receipts.iter().filter(|receipt| receipt.relay == relay(3)).count()
        }
        _ => 0,
    });
    world.set(eve, group, "key", "eve");
    world.run_for(Duration::from_secs(1));
    assert_eq!(receipts.get(), 0);
}

#[test]
fn fences_under_a_key_that_the_relay_hides_count_once_the_device_learns_it() {
    let mut world = World::new(7);
    let ([ann, bob, _, eve], group) = team(&mut world);
    world.distrust(relay(1));
    pin(&mut world, bob, relay(1));
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Charter(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    [3, 4].into_iter().for_each(|seat| world.change_key(relay(seat)));
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
    world.run_for(Duration::from_secs(40));
    world.partition(&[relay(3).into(), relay(4).into(), eve.into()]);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    let edit = world.set(eve, group, "late", "eve");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.destroy(eve);
    world.heal();
    pin(&mut world, bob, relay(1));
    world.run_for(Duration::from_secs(90));
    assert!(world.board(bob, group).is_empty());
    world.stop_tampering();
    world.restart(bob);
    await_key(&mut world, bob, group, "late");
    world.settle();
}

#[test]
fn writers_agree_on_a_snapshot_though_only_one_knows_a_relays_new_key() {
    for proposer in 0..2 {
        let mut world = crate::snapshots::world(7, 5_000);
        let ([ann, bob, eve], group) = team(&mut world);
        world.set(eve, group, "early", "eve");
        world.tamper(move |packet| match message_to(packet, bob) {
            Some(ToDevice::Charter(_)) => Fate::Drop,
            _ => Fate::Deliver,
        });
        world.change_key(relay(4));
        world.nodes().into_iter().for_each(|node| world.tell_map(node));
        world.run_for(Duration::from_secs(40));
        world.commit(ann, group, Change::Remove { user: world.user(eve) });
        world.run_for(Duration::from_secs(10));
        crate::snapshots::ask_for_snapshot(&mut world, [ann, bob][proposer], proposer, group);
        world.run_for(Duration::from_secs(30));
        assert_eq!([ann, bob].map(|writer| world.device(writer).differing_folds()), [0, 0]);
        crate::snapshots::await_trim(&mut world, group);
    }
}

/// Only relay 3 had Eve's edit in time. Every member gets the liar's fence, but only Bob the story that it names.
#[test]
fn a_fence_over_a_story_that_a_liar_shows_to_one_device_counts_for_nothing() {
    let mut world = World::new(9);
    let ([ann, bob, eve], group) = team(&mut world);
    let edit = swallow_last_edit(&mut world, eve, group, "late");
    let run = |run, records| Run { log: LogId { relay: relay(4), run }, after: Head::START, records };
    world.distrust(relay(4));
    move_to(&mut world, bob, relay(4));
    stop_repair(&mut world);
    tell_signing_all_but(&mut world, relay(3), group, run(1, edit.clone()), vec![0]);
    let epoch = world.commit(ann, group, Change::Remove { user: world.user(eve) }).epoch;
    world.stop_tampering();
    world.run_for(Duration::from_secs(30));

    let story = run(2, edit.iter().chain([&b"x"[..]]).collect());
    let digests =
        story.records.iter().map(|record| Record::digest(&Topic::Board(group.first_board()), record));
    let heads = vec![(story.log, Head::START.followed_by(&digests.collect::<Vec<_>>()))];
    let fence = encode(&Record::Fence(world.signer(relay(4)).sign(Fence {
        board: group.first_board(),
        epoch,
        heads,
    })));
    show(&mut world, bob, group, story);
    relay(4).others().for_each(|peer| tell(&mut world, peer, group, run(3, Records::one(&fence))));
    world.run_for(Duration::from_secs(60));
    assert_eq!([ann, bob].map(|device| world.board(device, group).len()), [0, 0]);
}

/// Only relay 3 gets Eve's edit before her removal. Returns the liar's late fence over it, whose hash is false.
fn remove_with_an_edit_at_one_relay(world: &mut World, ann: Dev, eve: Dev, group: GroupId) -> Run {
    let edit = swallow_last_edit(world, eve, group, "late");
    let run = |run, records| Run { log: LogId { relay: relay(4), run }, after: Head::START, records };
    let story = run(1, edit.iter().chain([&b"x"[..]]).collect());
    let heads = vec![(story.log, Head { position: 1, ..Head::START })];
    world.distrust(relay(4));
    stop_repair(world);
    tell_signing_all_but(world, relay(3), group, story, vec![0]);
    let epoch = world.commit(ann, group, Change::Remove { user: world.user(eve) }).epoch;
    world.stop_tampering();
    world.run_for(Duration::from_secs(60));
    run(
        3,
        Records::one(&encode(&Record::Fence(world.signer(relay(4)).sign(Fence {
            board: group.first_board(),
            epoch,
            heads,
        })))),
    )
}

fn tell_all(world: &mut World, group: GroupId, run: &Run) {
    relay(4).others().for_each(|peer| tell(world, peer, group, run.clone()));
    world.run_for(Duration::from_secs(30));
}

/// Bob has forgotten the hashes when the fence comes, and Ann has not.
fn boards_after_a_late_fence_with_a_false_hash(bobs_role: Role) -> [usize; 2] {
    let mut world = World::new(10);
    let ([ann, bob, eve], group) = team(&mut world);
    if bobs_role == Role::Viewer {
        world.commit(ann, group, Change::SetRole { user: world.user(bob), role: bobs_role });
    }
    world.close(ann, group);
    let fence = remove_with_an_edit_at_one_relay(&mut world, ann, eve, group);
    tell_all(&mut world, group, &fence);
    world.open(ann, group);
    world.run_for(Duration::from_secs(60));
    [ann, bob].map(|device| world.board(device, group).len())
}

#[test]
fn a_writer_that_counts_an_edit_on_a_fence_that_it_cannot_check_publishes_it_again() {
    assert_eq!(boards_after_a_late_fence_with_a_false_hash(Role::Editor), [1, 1]);
}

#[test]
fn a_viewer_that_cannot_check_a_fence_reads_the_board_again() {
    assert_eq!(boards_after_a_late_fence_with_a_false_hash(Role::Viewer), [0, 0]);
}

/// A viewer that read the log would see that the fence is false.
#[test]
fn a_viewer_from_whom_a_snapshot_hides_a_fenced_head_is_not_synced_until_a_writer_has_settled_it() {
    let mut world = snapshots::world(11, 5_000);
    let ([ann, eve], group) = team(&mut world);
    let fence = remove_with_an_edit_at_one_relay(&mut world, ann, eve, group);
    snapshots::ask_for_snapshot(&mut world, ann, 0, group);
    snapshots::await_trim(&mut world, group);
    let [cat] = world.add_users();
    world.commit(ann, group, Change::Add { users: vec![world.user(cat)], role: Role::Viewer });
    world.kill(ann);
    tell_all(&mut world, group, &fence);

    world.open(cat, group);
    let is_synced = |world: &mut World| world.device(cat).board_status(group.first_board()).is_synced;
    assert!(!world.run_within(Duration::from_secs(60), is_synced) && world.board(cat, group).is_empty());
    world.start(ann);
    world.run_until("it is synced", is_synced);
    assert_eq!([ann, cat].map(|device| world.board(device, group).len()), [1, 1]);
    assert_eq!(count_events(&world, cat, |event| matches!(event, Event::Rebuilt { .. })), 0);
}

#[test]
#[should_panic(expected = "the viewer waits for a writer")]
fn such_a_viewer_is_synced_with_nobody_else_online() {
    let mut world = snapshots::world(11, 5_000);
    let ([ann, eve], group) = team(&mut world);
    let fence = remove_with_an_edit_at_one_relay(&mut world, ann, eve, group);
    snapshots::ask_for_snapshot(&mut world, ann, 0, group);
    snapshots::await_trim(&mut world, group);
    let cat = crate::add_member(&mut world, ann, group, 0, Role::Viewer);
    world.kill(ann);
    tell_all(&mut world, group, &fence);
    world.open(cat, group);
    let is_synced = |world: &mut World| world.device(cat).board_status(group.first_board()).is_synced;
    assert!(world.run_within(Duration::from_secs(60), is_synced), "the viewer waits for a writer");
}

#[test]
fn a_pending_edit_stays_out_when_its_author_is_added_and_removed_again() {
    let mut world = World::new(12);
    let ([ann, eve], group) = team(&mut world);
    let user = world.user(eve);
    crate::pin(&mut world, eve, relay(1));
    crate::cut_from_peers(&mut world, relay(1));
    world.set(eve, group, "late", "1");
    world.run_for(Duration::from_secs(1));
    world.commit(ann, group, Change::Remove { user });
    world.run_for(Duration::from_secs(30));
    world.heal();
    world.run_for(Duration::from_secs(30));
    for change in [Change::Add { users: vec![user], role: Role::Editor }, Change::Remove { user }] {
        assert!(world.board(ann, group).is_empty());
        world.commit(ann, group, change);
        world.run_for(Duration::from_secs(30));
    }
    assert!(world.board(ann, group).is_empty(), "the edit has appeared");
}

/// Two stories part after a snapshot that carries the edit unmerged. The second fence names only one of them.
#[test]
fn an_edit_that_a_snapshot_carries_lies_under_the_fences_of_every_story_that_goes_on_from_it() {
    let mut world = snapshots::world(11, 5_000);
    let ([ann, eve], group) = team(&mut world);
    let unsent = remove_with_an_edit_at_one_relay(&mut world, ann, eve, group);
    let epoch = world.device(ann).membership().group(group).unwrap().epoch;
    snapshots::ask_for_snapshot(&mut world, ann, 0, group);
    snapshots::await_trim(&mut world, group);
    let readers = [0, 2].map(|seat| crate::add_member(&mut world, ann, group, seat, Role::Viewer));
    world.kill(ann);

    tell_stories(&mut world, group, &[(0, 1, "a"), (1, 1, "a"), (2, 1, "b"), (3, 1, "b")]);
    world.run_for(Duration::from_secs(30));
    let mut heads = logs_at(&mut world, relay(2), group);
    heads.retain(|(log, _)| *log == LogId { relay: relay(4), run: 1 });
    let fence = world.signer(relay(4)).sign(Fence { board: group.first_board(), epoch, heads });
    tell_all(&mut world, group, &Run { records: Records::one(&encode(&Record::Fence(fence))), ..unsent });
    for reader in readers {
        world.open(reader, group);
        assert!(has_when_synced(&mut world, reader, group, 10).is_some());
        assert!(world.board(reader, group).contains_key("late"), "{reader:?} is synced without the edit");
    }
}

/// Three relays have fenced a short story, and only relay 3 the longer one that has Eve's edit.
#[test]
fn fences_do_not_pass_to_another_story_that_a_snapshot_puts_under_their_logs_name() {
    let mut world = snapshots::world(11, 5_000);
    let ([ann, eve], group) = team(&mut world);
    let bob = crate::add_member(&mut world, ann, group, 0, Role::Viewer);
    world.open(bob, group);
    let edit = swallow_last_edit(&mut world, eve, group, "late");
    let (log, records) = (LogId { relay: relay(4), run: 1 }, edit.iter().chain([&b"x"[..]]).collect());
    stop_repair(&mut world);
    tell_stories(&mut world, group, &[0, 1, 2].map(|peer| (peer, 1, "t")));
    tell_signing_all_but(&mut world, relay(3), group, Run { log, after: Head::START, records }, vec![0]);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(Duration::from_secs(2));
    assert!(has_when_synced(&mut world, bob, group, 10).is_some());
    world.close(bob, group);
    world.stop_tampering();
    world.run_for(Duration::from_secs(60));
    snapshots::ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(30));

    let longer = logs_at(&mut world, relay(3), group).into_iter().find(|it| it.0 == log).unwrap();
    move_to(&mut world, bob, relay(4));
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Heads { topic: Topic::Board(_), heads, trimmed, .. }) =
            &mut packet.message
            && packet.from.relay() == Some(relay(4))
        {
            for named in [heads, trimmed] {
                named.retain(|(story, _)| !story.is_family_of(log));
                named.push(longer);
            }
        }
        Fate::Deliver
    });
    world.open(bob, group);
    world.run_for(Duration::from_secs(60));
    assert!(count_events(&world, bob, |event| matches!(event, Event::SnapshotMerged { .. })) > 0);
    assert_eq!([ann, bob].map(|device| world.board(device, group).len()), [0, 0]);
}
