//! A board is not called synced without an edit that was saved.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_device::{Event, Store};
use tessellate_sim::{Dev, Fate, Message, Setup, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::log::{Head, Records, Run};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::Header;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, RelayId, Topic};

use crate::{add_member, await_key, count_events, move_to, pin, team};

pub fn is_synced(world: &World, device: Dev, group: GroupId) -> bool {
    world.device(device).board_status(group.first_board()).is_synced
}

/// Syncs afresh. `None` if that takes longer, and otherwise whether the board then has the key.
pub fn has_when_synced(world: &mut World, device: Dev, group: GroupId, within_s: u64) -> Option<bool> {
    world.act(device, |core| core.sync_board(group.first_board()));
    let is_synced = world.run_within(Duration::from_secs(within_s), |world| is_synced(world, device, group));
    is_synced.then(|| world.board(device, group).contains_key("key"))
}

/// Relays 0 and 1 sign for Bob's edit and go down. The other three have never seen it.
pub fn save_at_two(seed: u64) -> (World, [Dev; 3], GroupId) {
    let mut world = World::new(seed);
    let (devices @ [ann, bob, cat], group) = team(&mut world);
    [ann, cat].into_iter().for_each(|device| move_to(&mut world, device, relay(2)));
    [ann, cat].into_iter().for_each(|device| pin(&mut world, device, relay(2)));
    (2..5).for_each(|seat| world.kill(relay(seat)));
    let edit = world.set(bob, group, "key", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.destroy(bob);
    (0..2).for_each(|seat| world.kill(relay(seat)));
    world.run_for(Duration::from_secs(3));
    (2..5).for_each(|seat| world.start(relay(seat)));
    world.run_for(Duration::from_secs(3));
    assert!(!world.board(ann, group).contains_key("key"));
    (world, devices, group)
}

#[test]
fn a_sync_waits_for_a_slow_fourth_relay_that_alone_has_a_saved_edit() {
    let (mut world, [ann, ..], group) = save_at_two(1);
    // It answers heartbeats, and is late with all else.
    let late_until = world.now() + Duration::from_secs(20);
    let is_late = Rc::new(Cell::new(true));
    let is_still_late = is_late.clone();
    world.tamper(move |packet| match &packet.message {
        Message::Peer(PeerMessage::Ping { .. } | PeerMessage::Pong(_)) => Fate::Deliver,
        _ if packet.from.relay() == Some(relay(1)) && is_still_late.get() => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.start(relay(1));
    world.run_for(Duration::from_secs(8));
    assert_eq!(has_when_synced(&mut world, ann, group, 10), None);
    world.run_for(late_until - world.now());
    is_late.set(false);
    assert_eq!(has_when_synced(&mut world, ann, group, 30), Some(true));
}

/// A liar that names a record and never sends it looks the same, and must not stop every sync.
#[test]
fn a_sync_waits_only_so_long_for_what_a_fifth_relay_alone_names() {
    let (mut world, [ann, ..], group) = save_at_two(1);
    let is_late = Rc::new(Cell::new(true));
    let is_still_late = is_late.clone();
    world.tamper(move |packet| match &packet.message {
        Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { .. }))
            if packet.from.relay() == Some(relay(1)) && is_still_late.get() =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.wipe(relay(0));
    world.start(relay(0));
    world.run_for(Duration::from_secs(30));
    world.start(relay(1));
    world.run_for(Duration::from_secs(8));
    assert_eq!(has_when_synced(&mut world, ann, group, 2), None);
    assert_eq!(has_when_synced(&mut world, ann, group, 5), Some(false));
    is_late.set(false);
    await_key(&mut world, ann, group, "key");
}

/// The device gives up word of an epoch after a dozen fetches. Its witnesses are then still ahead of it.
#[test]
fn a_board_is_not_synced_however_long_its_relay_hides_the_epoch_of_a_saved_edit() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    pin(&mut world, bob, relay(1));
    world.distrust(relay(1));
    let known = world.group(bob, group).unwrap().epoch;
    world.tamper(move |packet| {
        match &mut packet.message {
            _ if packet.to != bob.into() => {}
            Message::ToDevice(ToDevice::Epoch { .. }) => return Fate::Drop,
            Message::ToDevice(ToDevice::Heads { epoch: Some(epoch), .. }) => *epoch = known,
            _ => {}
        }
        Fate::Deliver
    });
    world.commit(ann, group, Change::Rotate);
    let edit = world.set(ann, group, "key", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    assert_eq!(has_when_synced(&mut world, bob, group, 900), None);
    world.stop_tampering();
    world.heal();
    assert_eq!(has_when_synced(&mut world, bob, group, 30), Some(true));
}

#[test]
fn a_removed_writers_saved_edit_is_there_as_soon_as_one_signer_is_back() {
    let (mut world, [ann, bob, cat], group) = save_at_two(2);
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.start(relay(1));
    world.run_for(Duration::from_secs(3));
    assert_eq!(has_when_synced(&mut world, cat, group, 10), Some(true));
}

/// The others copy the edit from a signer that goes down again before it has heard of the removal.
#[test]
fn a_sync_waits_for_a_signer_of_a_removed_writers_edit_that_three_other_relays_hold() {
    let (mut world, [ann, bob, cat], group) = save_at_two(3);
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(_)) if packet.to.relay() == Some(relay(1)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.start(relay(1));
    world.run_for(Duration::from_secs(8));
    assert_eq!(has_when_synced(&mut world, cat, group, 10), None);
    world.kill(relay(1));
    world.run_for(Duration::from_secs(3));
    assert_eq!(has_when_synced(&mut world, cat, group, 10), None);
    world.stop_tampering();
    world.start(relay(1));
    assert_eq!(has_when_synced(&mut world, cat, group, 30), Some(true));
}

/// The first witnesses are from before the removal, so the sync goes on while further ones confirm the fences.
#[test]
fn a_liar_cannot_end_a_sync_by_making_it_unread_a_removed_writers_edit() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let cat = add_member(&mut world, ann, group, 4, Role::Viewer);
    world.set(bob, group, "key", "1");
    world.run_for(Duration::from_secs(20));
    let (log, _) = crate::liars::logs_at(&mut world, relay(4), group)[0];
    world.distrust(relay(4));
    let page = Rc::new(Cell::new(None));
    let held = page.clone();
    world.tamper(move |packet| match crate::message_to(packet, cat) {
        Some(ToDevice::Page { topic: Topic::Board(_), .. }) => {
            held.set(Some(packet.clone()));
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.open(cat, group);
    world.run_for(ms(500));
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.run_for(ms(500));
    let questions = crate::meter(&mut world, move |packet| {
        matches!(crate::request_from(packet, cat), Some(Request::AskWitnesses { topic: Topic::Board(_), .. }))
            .into()
    });
    world.inject(page.take().unwrap());
    world.run_until("Cat asks again", |_| questions.get() > 0);
    assert!(!is_synced(&world, cat, group) && !world.board(cat, group).contains_key("key"));
    // The first takes back only what is unconfirmed.
    for _ in 0..2 {
        crate::liars::show(
            &mut world,
            cat,
            group,
            Run { log, after: Head::START, records: Records::one(b"x") },
        );
    }
    world.run_within(Duration::from_secs(2), |world| is_synced(world, cat, group));
    world.stop_tampering();
    world.run_until("it is synced", |world| is_synced(world, cat, group));
    assert!(world.board(cat, group).contains_key("key"));
}

fn fill_three(world: &mut World, group: GroupId) {
    for seat in 2..5 {
        let owner = world.federation().owner(relay(seat), group.shard());
        world.feed_node(owner, |core| core.set_disk_nearly_full(true));
    }
}

#[test]
fn full_relays_do_not_call_a_board_complete_after_a_restart() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    world.kill(bob);
    fill_three(&mut world, group);
    let edit = world.set(ann, group, "key", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(Duration::from_secs(2));
    (0..2).for_each(|seat| world.kill(relay(seat)));
    (2..5).for_each(|seat| world.restart(relay(seat)));
    fill_three(&mut world, group);
    world.start(bob);
    assert_eq!(has_when_synced(&mut world, bob, group, 30), None);
    assert!(!world.status(world.federation().owner(relay(2), group.shard())).unwrap().is_repaired);
    world.settle();
}

#[test]
fn full_relays_do_not_call_a_board_complete_that_a_peer_has_listed() {
    let (mut world, [ann, ..], group) = save_at_two(5);
    fill_three(&mut world, group);
    world.close(ann, group);
    world.start(relay(1));
    world.run_for(Duration::from_secs(15));
    assert!(!world.status(world.federation().owner(relay(4), group.shard())).unwrap().is_repaired);
}

/// Ann edits, and Bob reads that only if he is `online`. Then all five relays go back to before the edit.
fn restore_all(seed: u64, is_bob_online: bool, rest: Duration) -> (World, [Dev; 3], GroupId) {
    let mut world = World::new(seed);
    let ([ann, bob], group) = team(&mut world);
    let devices @ [.., viewer] = [ann, bob, add_member(&mut world, ann, group, 3, Role::Viewer)];
    world.set(ann, group, "early", "1");
    world.settle();
    world.kill(viewer);
    let backups: Vec<_> = world.nodes().into_iter().map(|node| (node, world.copy_disk(node))).collect();
    if !is_bob_online {
        world.kill(bob);
    }
    world.set(ann, group, "key", "1");
    world.run_until("it has left the outbox", |world| {
        world.device(ann).board_status(group.first_board()).unsettled == 0
    });
    world.run_for(rest);
    devices.into_iter().for_each(|device| world.kill(device));
    RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
    backups.into_iter().for_each(|(node, disk)| world.restore_disk(node, disk));
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    (world, devices, group)
}

fn assert_published_again(world: &mut World, [holder, viewer]: [Dev; 2], group: GroupId) {
    world.start(holder);
    assert_eq!(has_when_synced(world, holder, group, 60), Some(true));
    world.run_for(Duration::from_secs(2));
    world.start(viewer);
    world.open(viewer, group);
    assert_eq!(has_when_synced(world, viewer, group, 60), Some(true));
    world.run_for(Duration::from_secs(60));
    assert_eq!(count_republished(world, holder), 1);
}

#[test]
fn an_author_publishes_again_what_restored_relays_lack() {
    for rest in [ms(0), Duration::from_secs(40)] {
        let (mut world, [ann, _, viewer], group) = restore_all(6, false, rest);
        assert_published_again(&mut world, [ann, viewer], group);
    }
}

#[test]
fn so_does_a_writer_that_has_only_read_it() {
    let (mut world, [_, bob, viewer], group) = restore_all(7, true, Duration::from_secs(40));
    assert_published_again(&mut world, [bob, viewer], group);
}

/// Bob has confirmed Ann's first edit and so hands in only her second, which he still keeps. She has confirmed neither.
#[test]
fn an_author_notices_a_lost_edit_although_a_later_one_comes_back() {
    let mut world = World::new(8);
    let ([ann, bob], group) = team(&mut world);
    let viewer = add_member(&mut world, ann, group, 3, Role::Viewer);
    world.set(ann, group, "early", "1");
    world.settle();
    world.kill(viewer);
    let backups: Vec<_> = world.nodes().into_iter().map(|node| (node, world.copy_disk(node))).collect();
    world.set(ann, group, "first", "1");
    world.run_for(ms(500));
    world.restart(bob);
    world.run_until("Bob has confirmed it", |world| is_synced(world, bob, group));
    world.set(ann, group, "second", "1");
    world.run_until("both have left the outbox", |world| {
        world.device(ann).board_status(group.first_board()).unsettled == 0
    });
    assert!(world.board(bob, group).contains_key("second"));

    world.pause(ann);
    RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
    backups.into_iter().for_each(|(node, disk)| world.restore_disk(node, disk));
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    world.run_for(Duration::from_secs(10));
    world.resume(ann);
    world.run_for(Duration::from_secs(10));
    let edit = world.set(ann, group, "key", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(Duration::from_secs(40));

    world.start(viewer);
    world.open(viewer, group);
    assert_eq!(has_when_synced(&mut world, viewer, group, 60), Some(true), "a saved edit is hidden");
    assert_eq!(world.board(viewer, group), world.board(ann, group));
}

/// Both relays have another node that answers, so they are in reach. Three owners are all that the board has.
#[test]
fn a_board_syncs_while_two_relays_each_have_its_owner_down_or_full() {
    for is_full in [false, true] {
        let mut world = World::with(Setup { owners: [1, 1, 1, 2, 2], ..Setup::new(9) });
        let ([ann, bob], group) = team(&mut world);
        for owner in [3, 4].map(|seat| world.federation().owner(relay(seat), group.shard())) {
            match is_full {
                true => world.feed_node(owner, |core| core.set_disk_nearly_full(true)),
                false => world.kill(owner),
            }
        }
        world.set(ann, group, "key", "1");
        world.run_for(Duration::from_secs(5));
        assert_eq!(has_when_synced(&mut world, bob, group, 2), Some(true), "it waits for a fourth");
    }
}

/// Relays 0 and 1 sign for Bob's large edit, Cat reads it, and they go down. The other three are about to start.
fn save_a_large_edit_at_two(seed: u64, is_in_blob: bool) -> (World, [Dev; 3], GroupId) {
    let mut world = World::new(seed);
    world.sends_edits_in_blobs = is_in_blob;
    let (devices @ [ann, bob, cat], group) = team(&mut world);
    world.close(ann, group);
    (2..5).for_each(|seat| world.kill(relay(seat)));
    let edit = world.set(bob, group, "key", &"x".repeat(200_000));
    world
        .run_until("Cat has it", |world| world.is_saved(edit) && world.board(cat, group).contains_key("key"));
    world.kill(bob);
    world.run_for(Duration::from_secs(3));
    (0..2).for_each(|seat| world.kill(relay(seat)));
    world.run_for(Duration::from_secs(3));
    (2..5).for_each(|seat| world.start(relay(seat)));
    (world, devices, group)
}

/// Cat hands them its record.
fn leave_three_with_only_the_record(seed: u64) -> (World, [Dev; 3], GroupId) {
    let (mut world, devices @ [_, _, cat], group) = save_a_large_edit_at_two(seed, true);
    world.run_for(Duration::from_secs(10));
    world.destroy(cat);
    let third = world.federation().owner(relay(2), group.shard());
    assert!(!world.store(third).logs(&Topic::Board(group.first_board())).is_empty());
    (world, devices, group)
}

#[test]
fn a_large_edit_whose_chunks_are_at_two_missing_relays_holds_up_no_sync() {
    let (mut world, [ann, ..], group) = leave_three_with_only_the_record(1);
    world.open(ann, group);
    assert_eq!(has_when_synced(&mut world, ann, group, 5), Some(false));
    world.start(relay(0));
    assert!(world.run_within(Duration::from_secs(20), |world| world.board(ann, group).contains_key("key")));
}

#[test]
fn a_sync_waits_for_a_blob_that_hides_an_edit_which_a_majority_holds() {
    for (is_by_its_author, wipes) in [(false, false), (true, false), (false, true)] {
        let mut world = World::new(1);
        world.sends_edits_in_blobs = true;
        let ([ann, bob, cat], group) = team(&mut world);
        world.close(ann, group);
        (2..5).for_each(|seat| world.kill(relay(seat)));
        world.set(bob, group, "large", &"x".repeat(200_000));
        await_key(&mut world, cat, group, "large");
        let edit = if is_by_its_author {
            world.set(bob, group, "key", "1")
        } else {
            world.set(cat, group, "large", "1")
        };
        world.run_until("it is saved", |world| world.is_saved(edit));
        [bob, cat].into_iter().for_each(|device| world.destroy(device));
        // From now on only repair copies them, and it is slow with the blob.
        (0..2).for_each(|seat| world.restart(relay(seat)));
        world.tamper(|packet| {
            if let Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) =
                &mut packet.message
            {
                pages.retain(|page| !matches!(page.holding.topic, Topic::Blob(..)));
            }
            Fate::Deliver
        });
        (2..5).for_each(|seat| world.start(relay(seat)));
        world.run_for(Duration::from_secs(10));
        (0..2).for_each(|seat| world.kill(relay(seat)));
        world.stop_tampering();
        if wipes {
            world.wipe(relay(1));
            world.start(relay(1));
            world.run_for(Duration::from_secs(30));
        }

        world.open(ann, group);
        assert_eq!(has_when_synced(&mut world, ann, group, 60), None);
        assert!(world.device(ann).board_status(group.first_board()).has_all_in_reach);
        let own = world.set(ann, group, "own", "1");
        world.run_until("it is saved", |world| world.is_saved(own));
        world.start(relay(0));
        assert!(world.run_within(Duration::from_secs(20), |world| is_synced(world, ann, group)));
        assert!(world.board(ann, group).contains_key("large"));
    }
}

/// The one relay that has them passes on nothing.
#[test]
fn a_sync_waits_for_a_large_edit_whose_chunks_one_of_three_witnesses_has() {
    let (mut world, [ann, ..], group) = leave_three_with_only_the_record(1);
    move_to(&mut world, ann, relay(2));
    pin(&mut world, ann, relay(2));
    world.tamper(|packet| match &packet.message {
        Message::Peer(PeerMessage::Repair(RepairMessage::Pull { cursors, .. }))
            if cursors.iter().any(|(topic, _)| matches!(topic, Topic::Blob(..))) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.start(relay(0));
    world.run_for(Duration::from_secs(10));
    world.kill(relay(4));
    world.run_for(Duration::from_secs(5));
    world.open(ann, group);
    assert_eq!(has_when_synced(&mut world, ann, group, 60), None);
    world.stop_tampering();
    assert_eq!(has_when_synced(&mut world, ann, group, 60), Some(true));
}

#[test]
fn a_sync_asks_again_for_a_removed_writers_blob_that_three_relays_have_denied() {
    let (mut world, [ann, bob, _], group) = leave_three_with_only_the_record(2);
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.open(ann, group);
    assert_eq!(has_when_synced(&mut world, ann, group, 120), Some(false));
    world.close(ann, group);
    (0..2).for_each(|seat| world.start(relay(seat)));
    world.run_for(Duration::from_secs(5));
    world.open(ann, group);
    assert_eq!(has_when_synced(&mut world, ann, group, 20), Some(true));
}

#[test]
fn an_edit_that_builds_on_a_large_one_is_saved_only_where_all_of_that_is_too() {
    for (seed, is_by_its_author, restarts) in [(1, false, false), (2, false, true), (3, true, true)] {
        let (mut world, [ann, bob, cat], group) = save_a_large_edit_at_two(seed, false);
        let (writer, other) = if is_by_its_author { (bob, cat) } else { (cat, bob) };
        world.destroy(other);
        if restarts {
            world.restart(writer);
        }
        // Chunks take longer than a small edit.
        world.narrow(writer, 1_000, 1_000);
        let edit = world.set(writer, group, "key", "1");
        world.run_until("it is saved", |world| world.is_saved(edit));
        world.destroy(writer);
        world.open(ann, group);
        assert_eq!(has_when_synced(&mut world, ann, group, 30), Some(true), "seed {seed}");
        assert!(world.board(ann, group)["key"] == "1");
    }
}

/// Relays 2 and 3 each take the same first fragments, which add up to as many records as the edit has.
#[test]
fn repeated_fragments_do_not_pass_for_a_whole_edit() {
    let mut world = World::new(1);
    let ([ann, bob, cat], group) = team(&mut world);
    world.close(ann, group);
    RelayId::ALL.into_iter().for_each(|relay| world.kill(relay));
    let edit = world.set(bob, group, "key", &"x".repeat(200_000));
    world.run_for(Duration::from_secs(1));
    world.tamper(move |packet| {
        if let Message::ToRelay(ToRelay::Request(Request::Submit {
            topic: Topic::Board(..), records, ..
        })) = &mut packet.message
        {
            *records =
                records.iter().filter(|it| Header::of(it).is_some_and(|it| it.sequence < 11)).collect();
        }
        Fate::Deliver
    });
    for seat in [2, 3] {
        world.start(relay(seat));
        world.restart(bob);
        world.run_for(Duration::from_secs(20));
        world.kill(relay(seat));
    }
    world.stop_tampering();
    (0..2).for_each(|seat| world.start(relay(seat)));
    world
        .run_until("Cat has it", |world| world.is_saved(edit) && world.board(cat, group).contains_key("key"));
    world.destroy(bob);
    (0..2).for_each(|seat| world.kill(relay(seat)));
    (2..5).for_each(|seat| world.start(relay(seat)));
    world.run_for(Duration::from_secs(30));

    let edit = world.set(cat, group, "key", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.destroy(cat);
    world.open(ann, group);
    assert_eq!(has_when_synced(&mut world, ann, group, 30), Some(true));
}

/// Release 0.4 wrote stores of format 3. It deleted a blob when it merged the edit, and kept no row that says it is scarce.
fn upgrade(world: &mut World, device: Dev) {
    world.act(device, |core| {
        let keys = [b"d", b"]"].into_iter().flat_map(|table| core.store().keys(table).unwrap());
        let rows = keys.map(|key| (key, None)).chain([(b"v".into(), Some(vec![3]))]).collect();
        core.store_mut().write(rows).unwrap();
    });
    world.restart(device);
}

fn count_republished(world: &World, device: Dev) -> usize {
    count_events(world, device, |event| matches!(event, Event::Republished { .. }))
}

#[test]
fn no_sync_lacks_an_edit_that_builds_on_a_large_one_read_before_the_upgrade() {
    // After a wait, three relays have the large edit's record.
    for wait_s in [0, 40] {
        let (mut world, [ann, bob, cat], group) = save_a_large_edit_at_two(1, true);
        world.destroy(bob);
        world.run_for(Duration::from_secs(wait_s));
        upgrade(&mut world, cat);
        let edit = world.set(cat, group, "key", "1");
        world.run_until("it is saved", |world| world.is_saved(edit));
        world.destroy(cat);
        world.open(ann, group);
        assert_eq!(has_when_synced(&mut world, ann, group, 30), None);
        world.start(relay(0));
        assert_eq!(has_when_synced(&mut world, ann, group, 30), Some(true));
        assert!(world.board(ann, group)["key"] == "1");
    }
}
