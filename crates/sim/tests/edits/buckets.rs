//! Attachments in object storage.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_relay::Status;
use tessellate_sim::{Dev, Fate, Message, Setup, World, ms, relay};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{BlobId, GroupId, NodeId, RelayId, Topic};

use crate::{add_member, pin, team};

/// Three objects.
const SIZE: usize = 5 << 20;

fn content() -> Vec<u8> {
    (0..SIZE).map(|index| (index % 251) as u8).collect()
}

fn with_buckets(seed: u64) -> World {
    World::with(Setup { buckets: RelayId::ALL.into(), ..Setup::new(seed) })
}

fn attach(world: &mut World, author: Dev, group: GroupId) -> BlobId {
    let blob = world.act(author, |core| core.add_attachment(group.first_board(), &content())).unwrap();
    world.run_until("it is saved", |world| {
        world.device(author).board_status(group.first_board()).unsaved_attachments == 0
    });
    world.run_for(Duration::from_secs(2));
    blob
}

fn pinned_records(world: &mut World, relay: RelayId, group: GroupId, blob: BlobId) -> u64 {
    let owner = world.federation().owner(relay, group.shard());
    let logs = world.store(owner).logs(&Topic::Blob(group.first_board(), blob));
    assert!(!logs.is_empty(), "{owner:?} lacks the blob");
    logs.iter().map(|span| span.head.position - span.base.position).sum()
}

fn await_upload(world: &mut World, group: GroupId, blob: BlobId) {
    world.run_until("no disk has its records", |world| {
        RelayId::ALL.into_iter().all(|relay| pinned_records(world, relay, group, blob) == 0)
    });
}

fn empty_caches(world: &mut World) {
    world.run_for(Duration::from_secs(1));
    world.nodes().into_iter().for_each(|node| world.restart(node));
    world.settle();
}

fn stored(seed: u64) -> (World, Dev, GroupId, BlobId) {
    let mut world = with_buckets(seed);
    let ([ann], group) = team(&mut world);
    let blob = attach(&mut world, ann, group);
    await_upload(&mut world, group, blob);
    empty_caches(&mut world);
    (world, ann, group, blob)
}

fn has_it(world: &mut World, reader: Dev, group: GroupId, blob: BlobId) -> bool {
    let found = world.act(reader, |core| core.attachment(group.first_board(), blob)).unwrap();
    found.inspect(|found| assert!(*found == content(), "the attachment has changed")).is_some()
}

/// A new member reads it through that relay alone.
fn read_at(world: &mut World, seat: usize, admin: Dev, group: GroupId, blob: BlobId) {
    let reader = add_member(world, admin, group, seat, Role::Viewer);
    pin(world, reader, relay(seat));
    let mut tries = (0..200).map(|_| {
        world.run_for(ms(100));
        has_it(world, reader, group, blob)
    });
    assert!(tries.any(|has_come| has_come), "relay {seat} does not supply it");
}

fn move_to_node_1(world: &mut World, relay: RelayId) {
    world.move_shards(relay, &[1]);
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
    world.run_until("the move ends", |world| world.has_handed_over(relay));
}

#[test]
fn an_attachment_leaves_the_disks_and_is_read_from_the_bucket() {
    let (mut world, ann, group, blob) = stored(1);
    for relay in RelayId::ALL {
        assert!((SIZE..SIZE + SIZE / 50).contains(&world.bucket(relay).bytes()));
    }
    read_at(&mut world, 2, ann, group, blob);
    assert_eq!(RelayId::ALL.map(|relay| world.bucket(relay).gets), [0, 0, 3, 0, 0]);
}

#[test]
fn records_stay_pinned_until_the_bucket_confirms_them() {
    let mut world = with_buckets(2);
    let ([ann], group) = team(&mut world);
    RelayId::ALL.into_iter().for_each(|relay| world.bucket(relay).failing_share = 1.0);
    let blob = attach(&mut world, ann, group);
    world.run_for(Duration::from_secs(20));
    world.nodes().into_iter().for_each(|node| world.restart(node));
    read_at(&mut world, 1, ann, group, blob);
    world.settle();
    await_upload(&mut world, group, blob);
}

#[test]
fn edits_are_as_quick_while_every_bucket_hangs_and_a_reader_waits_for_one() {
    let (mut world, ann, group, blob) = stored(3);
    let bob = add_member(&mut world, ann, group, 1, Role::Editor);
    world.open(bob, group);
    world.settle();
    for relay in RelayId::ALL {
        (world.bucket(relay).delay, world.bucket(relay).failing_share) = (Duration::from_secs(30), 1.0);
    }
    for key in (0..120).map(|number| number.to_string()) {
        assert!(!has_it(&mut world, bob, group, blob));
        let edit = world.set(bob, group, &key, "1");
        let is_done = |world: &mut World| world.is_saved(edit) && world.board(ann, group).contains_key(&key);
        assert!(world.run_within(ms(200), is_done), "edit {key} was late");
        world.run_for(ms(400));
    }
    world.end_faults();
    world.run_for(Duration::from_secs(40));
    assert!(has_it(&mut world, bob, group, blob));
}

#[test]
fn a_relay_whose_bucket_fails_or_hangs_serves_from_its_peers() {
    let (mut world, ann, group, blob) = stored(4);
    world.bucket(relay(1)).failing_share = 1.0;
    world.bucket(relay(2)).delay = Duration::from_secs(100);
    [1, 2].into_iter().for_each(|seat| read_at(&mut world, seat, ann, group, blob));
}

#[test]
fn a_reader_gets_lost_and_damaged_objects_repaired_from_the_last_honest_copy() {
    let (mut world, ann, group, blob) = stored(5);
    [0, 1].into_iter().for_each(|seat| world.bucket(relay(seat)).lose_all());
    world.bucket(relay(2)).damage_all();
    world.distrust(relay(3));
    world.tamper(|packet| {
        if let Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) = &mut packet.message
            && packet.from.relay() == Some(relay(3))
        {
            for run in pages.iter_mut().flat_map(|page| &mut page.runs) {
                run.records =
                    run.records.iter().map(|record| [&record[..record.len() - 2], b"no"].concat()).collect();
            }
        }
        Fate::Deliver
    });
    for seat in [1, 2] {
        read_at(&mut world, seat, ann, group, blob);
        world.run_until("its bucket is whole", |world| world.bucket(relay(seat)).is_repaired());
    }
}

#[test]
fn lost_objects_that_nobody_reads_are_repaired_once_a_peer_can_supply_them() {
    let (mut world, ..) = stored(6);
    world.bucket(relay(1)).lose_all();
    relay(1).others().for_each(|other| world.bucket(other).failing_share = 1.0);
    world.restart(relay(1));
    world.run_for(Duration::from_secs(30));
    world.end_faults();
    world.run_until("the bucket is whole", |world| world.bucket(relay(1)).is_repaired());
}

#[test]
fn a_move_copies_no_object_and_hands_over_what_is_pinned() {
    let (mut world, ann, group, old) = stored(7);
    world.bucket(relay(1)).failing_share = 1.0;
    let pinned = attach(&mut world, ann, group);
    let copied = world.meter_or_none(move |packet| match &packet.message {
        Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) => {
            let of_old =
                pages.iter().filter(|page| page.holding.topic == Topic::Blob(group.first_board(), old));
            of_old.map(|page| page.runs.len()).sum()
        }
        _ => 0,
    });
    move_to_node_1(&mut world, relay(1));
    assert!(pinned_records(&mut world, relay(1), group, pinned) > 80);
    world.settle();
    await_upload(&mut world, group, pinned);
    world.run_for(Duration::from_secs(40));
    assert_eq!((copied.get(), world.bucket(relay(1)).gets, world.bucket(relay(1)).puts), (0, 0, 6));
    relay(1).others().for_each(|other| world.bucket(other).failing_share = 1.0);
    [old, pinned].into_iter().for_each(|blob| read_at(&mut world, 1, ann, group, blob));
}

#[test]
fn an_empty_node_refills_from_its_peers_buckets() {
    let (mut world, ann, group, blob) = stored(8);
    world.wipe(relay(1));
    world.settle();
    await_upload(&mut world, group, blob);
    assert_eq!(world.bucket(relay(1)).objects.len(), 3);
    read_at(&mut world, 1, ann, group, blob);
}

#[test]
fn a_deleted_group_leaves_the_bucket_despite_an_outage_a_crash_a_move_or_a_lost_disk() {
    let (mut world, ann, group, _) = stored(9);
    RelayId::ALL.into_iter().skip(1).for_each(|relay| world.bucket(relay).failing_share = 1.0);
    world.commit(ann, group, Change::Delete);
    world.run_until("the sound bucket is empty", |world| world.bucket(relay(0)).objects.is_empty());
    world.restart(relay(2));
    move_to_node_1(&mut world, relay(3));
    world.wipe(relay(4));
    world.end_faults();
    for relay in RelayId::ALL {
        world.run_until(&format!("{relay:?} has no object"), |world| world.bucket(relay).objects.is_empty());
    }
}

#[test]
fn a_node_that_gets_a_bucket_moves_its_attachments_there() {
    let mut world = World::new(10);
    let ([ann], group) = team(&mut world);
    let blob = attach(&mut world, ann, group);
    RelayId::ALL.into_iter().for_each(|relay| _ = world.bucket(relay));
    empty_caches(&mut world);
    await_upload(&mut world, group, blob);
    read_at(&mut world, 1, ann, group, blob);
}

/// To the old owner, its heir's objects are strays.
#[test]
fn only_the_present_owner_deletes_strays() {
    let (mut world, ann, group, _) = stored(11);
    let [old, heir] = [0, 1].map(|number| NodeId { relay: relay(1), number });
    world.kill(old);
    world.move_shards(relay(1), &[1]);
    let others: Vec<NodeId> = world.nodes().into_iter().filter(|node| *node != old).collect();
    others.iter().for_each(|node| world.tell_map(*node));
    world.run_for(Duration::from_secs(20));
    let blob = attach(&mut world, ann, group);
    await_upload(&mut world, group, blob);
    let objects = &mut world.bucket(relay(1)).objects;
    let stray = format!("{}0", objects.keys().next().unwrap());
    objects
        .extend([stray.clone(), format!("{}/notes.txt", &stray[..4])].map(|name| (name, Default::default())));
    objects.values_mut().for_each(|(_, written_unix_s)| *written_unix_s = 0);

    others.iter().for_each(|node| world.cut(old, *node));
    world.start(old);
    world.run_for(Duration::from_secs(60));
    assert_eq!(world.bucket(relay(1)).objects.len(), 8);
    world.restart(heir);
    world.run_until("the stray is gone", |world| !world.bucket(relay(1)).objects.contains_key(&stray));
    assert_eq!(world.bucket(relay(1)).objects.len(), 7);
    world.settle();
}

/// Two federations of release 0.6 give a relay's folder one name if its key is the same.
#[test]
fn objects_of_another_federation_are_no_strays() {
    let (mut other, ..) = stored(12);
    let (mut world, ..) = stored(11);
    let objects = &mut world.bucket(relay(1)).objects;
    let stray = format!("{}0", objects.keys().next().unwrap());
    objects.insert(stray.clone(), Default::default());
    objects.append(&mut other.bucket(relay(1)).objects);
    objects.values_mut().for_each(|(_, written_unix_s)| *written_unix_s = 0);
    world.restart(relay(1));
    world.run_until("the stray is gone", |world| !world.bucket(relay(1)).objects.contains_key(&stray));
    world.run_for(Duration::from_secs(30));
    assert_eq!(world.bucket(relay(1)).objects.len(), 6, "it has erased the other federation's objects");
}

/// The keeper no longer owns the objects, and the heir has heard of the blob but has none of it.
#[test]
fn a_group_that_is_deleted_in_the_middle_of_its_move_leaves_the_bucket() {
    let (mut world, ann, group, blob) = stored(12);
    let (topic, heir) = (Topic::Blob(group.first_board(), blob), NodeId { relay: relay(1), number: 1 });
    let withheld = Rc::new(Cell::new(false));
    let has_withheld = withheld.clone();
    world.tamper(move |packet| match &packet.message {
        Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. }))
            if packet.to == heir.into() && pages.iter().any(|page| page.holding.topic == topic) =>
        {
            withheld.set(true);
            Fate::Delay(Duration::from_secs(2))
        }
        _ => Fate::Deliver,
    });
    world.move_shards(relay(1), &[1]);
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
    world.run_until("the heir has asked for the blob", |_| has_withheld.get());
    world.commit(ann, group, Change::Delete);
    world.run_until("the bucket is empty", |world| world.bucket(relay(1)).objects.is_empty());
    assert!(world.store(heir).logs(&topic).is_empty());
}

fn status_at(world: &World, seat: usize) -> Status {
    world.status(NodeId { relay: relay(seat), number: 0 }).unwrap()
}

/// Each operator drops its objects as soon as the last has caught up, with one fault while it refills.
#[test]
fn operators_who_take_new_buckets_in_turn_lose_nothing() {
    let (mut world, ann, group, blob) = stored(13);
    for seat in 0..5 {
        world.bucket(relay(seat)).lose_all();
        world.restart(relay(seat));
        match seat {
            1 => world.bucket(relay(seat)).failing_share = 1.0,
            2 => world.bucket(relay(seat)).refuses_puts = true,
            3 => relay(seat).others().for_each(|other| {
                world.bucket(other).failing_share = 1.0;
                world.restart(other);
            }),
            4 => world.kill_after_steps(relay(seat), 200),
            _ => {}
        }
        let node = NodeId { relay: relay(seat), number: 0 };
        let is_level = |world: &mut World| world.status(node).is_some_and(|status| status.is_level);
        if !world.run_within(Duration::from_secs(30), is_level) {
            world.end_faults();
            world.run_until("it has caught up", is_level);
        }
        assert!(world.bucket(relay(seat)).is_repaired(), "relay {seat} is level without its objects");
    }
    read_at(&mut world, 0, ann, group, blob);
}

/// Returns whether each relay has caught up, after all five have rebooted to find their buckets empty.
fn levels_with_empty_buckets(is_first_bucket_new: bool) -> [bool; 5] {
    let (mut world, ..) = stored(13);
    for relay in RelayId::ALL {
        world.power_off(relay);
        world.bucket(relay).lose_all();
    }
    world.bucket(relay(0)).moves += u32::from(is_first_bucket_new);
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    world.run_for(Duration::from_secs(60));
    [0, 1, 2, 3, 4].map(|seat| status_at(&world, seat).is_level)
}

/// That is how it looks after a restore of disks from before an attachment was erased.
#[test]
fn restored_relays_do_not_wait_for_objects_that_all_have_erased() {
    assert_eq!(levels_with_empty_buckets(false), [true; 5]);
    assert_eq!(levels_with_empty_buckets(true), [false, true, true, true, true]);
}

#[test]
fn an_object_that_all_lose_after_a_joint_reboot_does_not_pass_for_erased() {
    let (mut world, ..) = stored(13);
    RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    world.run_for(Duration::from_secs(60));
    RelayId::ALL.into_iter().for_each(|relay| world.bucket(relay).lose_all());
    RelayId::ALL.into_iter().for_each(|relay| world.restart(relay));
    world.run_for(Duration::from_secs(60));
    assert_eq!([0, 1, 2, 3, 4].map(|seat| status_at(&world, seat).bucket.unwrap().missing_objects), [3; 5]);
}

#[test]
fn one_that_was_erased_before_a_restore_stays_excused_after_a_restart() {
    let (mut world, ..) = stored(13);
    for relay in RelayId::ALL {
        world.power_off(relay);
        world.bucket(relay).lose_all();
    }
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    world.run_for(Duration::from_secs(60));
    RelayId::ALL.into_iter().for_each(|relay| world.restart(relay));
    world.run_for(Duration::from_secs(60));
    assert_eq!([0, 1, 2, 3, 4].map(|seat| status_at(&world, seat).is_level), [true; 5]);
}

#[test]
fn they_do_wait_for_those_that_peers_only_cannot_read() {
    let (mut world, ..) = stored(13);
    RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
    world.bucket(relay(0)).lose_all();
    relay(0).others().for_each(|other| world.bucket(other).failing_share = 1.0);
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    world.run_for(Duration::from_secs(60));
    assert_eq!(status_at(&world, 0).bucket.unwrap().missing_objects, 3);
}

/// An open bug. A slow listing stands in for millions of objects, and the samples miss one of many.
#[test]
#[should_panic(expected = "it goes unnoticed")]
fn a_lost_object_is_soon_missed_although_a_comparison_takes_long() {
    let mut world = with_buckets(13);
    let ([ann], group) = team(&mut world);
    for byte in 0..40 {
        world.act(ann, |core| core.add_attachment(group.first_board(), &[byte; 2_000])).unwrap();
    }
    world.run_until("the bucket has them", |world| world.bucket(relay(0)).objects.len() == 40);
    world.kill(ann);
    world.run_for(Duration::from_secs(2));
    world.bucket(relay(0)).delay = Duration::from_secs(25);
    world.restart(relay(0));
    world.run_for(Duration::from_secs(1));
    world.run_until("it has compared them", |world| !status_at(world, 0).bucket.unwrap().is_unchecked);
    world.bucket(relay(0)).delay = Duration::ZERO;
    world.bucket(relay(0)).objects.pop_last();
    let is_back = |world: &mut World| world.bucket(relay(0)).objects.len() == 40;
    assert!(world.run_within(Duration::from_secs(330), is_back), "it goes unnoticed");
}

#[test]
fn objects_that_the_bucket_itself_finds_damaged_are_written_again() {
    let (mut world, ann, group, blob) = stored(14);
    world.bucket(relay(1)).notices_damage = true;
    world.bucket(relay(1)).damage_all();
    read_at(&mut world, 1, ann, group, blob);
    world.run_until("its bucket is whole", |world| world.bucket(relay(1)).is_repaired());
    assert!(status_at(&world, 1).bucket.unwrap().lost_objects >= 3);
}

#[test]
fn reads_do_not_hide_that_a_bucket_takes_no_objects() {
    let (mut world, ann, group, blob) = stored(15);
    let reader = add_member(&mut world, ann, group, 1, Role::Viewer);
    pin(&mut world, reader, relay(1));
    world.bucket(relay(1)).refuses_puts = true;
    attach(&mut world, ann, group);
    let is_failing = |world: &mut World| status_at(world, 1).bucket.unwrap().is_failing;
    world.run_until("an upload fails", is_failing);
    has_it(&mut world, reader, group, blob);
    assert!(!world.run_within(Duration::from_secs(5), |world| !is_failing(world)), "the alarm has ended");
    assert!(world.bucket(relay(1)).gets > 0);
    world.end_faults();
    world.run_until("the alarm ends", |world| !is_failing(world));
}

#[test]
fn an_heir_takes_from_other_relays_what_its_keepers_bucket_cannot_supply() {
    let (mut world, ann, group, blob) = stored(16);
    world.bucket(relay(1)).stranded.insert(0);
    world.restart(relay(1));
    move_to_node_1(&mut world, relay(1));
    relay(1).others().for_each(|other| world.bucket(other).failing_share = 1.0);
    read_at(&mut world, 1, ann, group, blob);
}

#[test]
fn a_blob_that_only_one_relay_had_and_cannot_read_keeps_no_other_from_catching_up() {
    for is_lost in [true, false] {
        let mut world = with_buckets(17);
        let ([ann], group) = team(&mut world);
        relay(0).others().for_each(|other| world.kill(other));
        let blob = world.act(ann, |core| core.add_attachment(group.first_board(), b"unsaved")).unwrap();
        world.run_for(Duration::from_secs(20));
        assert_eq!(pinned_records(&mut world, relay(0), group, blob), 0);
        world.destroy(ann);
        match is_lost {
            true => world.bucket(relay(0)).lose_all(),
            false => world.bucket(relay(0)).failing_share = 1.0,
        }
        world.restart(relay(0));
        relay(0).others().for_each(|other| world.start(other));
        world.run_until("the others may restart", |world| {
            let mut others = (1..5).map(|seat| status_at(world, seat));
            others.all(|status| status.is_level && status.peers.iter().all(|peer| peer.is_level))
        });
        world.run_for(Duration::from_secs(15));
        assert_eq!(status_at(&world, 0).is_level, is_lost);
        if !is_lost {
            world.end_faults();
            world.run_until("the blob spreads", |world| !world.bucket(relay(4)).objects.is_empty());
        }
    }
}

/// A real call fails after 30 s.
#[test]
fn uploads_over_a_narrow_link_do_not_run_out_of_time_together() {
    let mut world = with_buckets(18);
    let ([ann], group) = team(&mut world);
    world.bucket(relay(1)).delay_per_call = Duration::from_secs(3);
    for byte in 0..40 {
        world.act(ann, |core| core.add_attachment(group.first_board(), &[byte])).unwrap();
    }
    assert!(world.run_within(Duration::from_secs(150), |world| world.bucket(relay(1)).puts == 40));
    assert!(world.bucket(relay(1)).longest_call < Duration::from_secs(30));
}

/// What `operator status --all --wait` asks of a relay's nodes.
fn is_at_rest(world: &mut World, relay: RelayId) -> bool {
    let is_safe = |status: Status| {
        status.is_level && status.peers.iter().all(|peer| peer.is_up && peer.can_vote && peer.is_level)
    };
    let mut nodes = world.nodes().into_iter().filter(|node| node.relay == relay);
    world.has_handed_over(relay) && nodes.all(|node| world.status(node).is_some_and(is_safe))
}

/// Each operator in turn follows the procedure, with a fault of its own, and believes its status at once.
fn follow_everywhere(procedure: fn(&mut World, RelayId), fault_after: Duration) {
    let faults: [fn(&mut World, RelayId); 5] = [
        World::kill,
        World::power_off,
        World::pause,
        |world, relay| world.bucket(relay).failing_share = 1.0,
        |world, relay| world.kill(relay.others().next().unwrap()),
    ];
    let (mut world, ann, group, blob) = stored(19);
    for (relay, fault) in RelayId::ALL.into_iter().zip(faults) {
        procedure(&mut world, relay);
        world.nodes().into_iter().for_each(|node| world.tell_map(node));
        world.run_for(fault_after);
        fault(&mut world, relay);
        world.run_within(Duration::from_secs(15), |world| is_at_rest(world, relay));
        world.end_faults();
        world.run_until("its status says so", |world| is_at_rest(world, relay));
        assert!(world.bucket(relay).is_repaired(), "{relay:?} is at rest without its objects");
    }
    world.commit(ann, group, Change::Rotate);
    read_at(&mut world, 4, ann, group, blob);
}

#[test]
fn no_procedure_loses_an_attachment_to_a_fault_at_any_stage() {
    let procedures: [fn(&mut World, RelayId); 5] = [
        World::restart,
        World::wipe,
        World::change_key,
        |world, relay| world.move_shards(relay, &[1]),
        |world, relay| {
            world.bucket(relay).lose_all();
            world.restart(relay);
        },
    ];
    for procedure in procedures {
        [10, 700, 6_000].into_iter().for_each(|after| follow_everywhere(procedure, ms(after)));
    }
}

#[test]
fn objects_that_leave_a_bucket_are_soon_back_although_nobody_reads_them() {
    let (mut world, ann, ..) = stored(1);
    world.kill(ann);
    world.run_for(Duration::from_secs(5));
    world.bucket(relay(0)).lose_all();
    world.bucket(relay(1)).objects.pop_last();
    world.run_for(Duration::from_secs(80));
    assert!(world.bucket(relay(0)).bytes() >= SIZE, "an emptied bucket went unnoticed");
    world.run_for(Duration::from_secs(240));
    assert!(world.bucket(relay(1)).bytes() >= SIZE, "a single loss went unnoticed");
}
