//! A lying relay keeps a removed writer's blob to itself, and brings it out while two snapshots race.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tessellate_device::YrsDocument;
use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, Message, Packet, Unsealed, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BlobId, GroupId, Hash, Rng, StreamId, Topic, encode};
use yrs::{Map, WriteTxn};

use super::{absent_viewer, ask_for_snapshot, await_trim, notice_from, open_from_snapshot, world, write};
use crate::{await_key, move_to, pin, team};

const LIAR: usize = 4;
const SECOND: Duration = Duration::from_secs(1);

/// Posts an edit that names a blob. Returns that blob's only chunk, which it does not send.
fn name_a_blob(world: &mut World, eve: Dev, group: GroupId) -> (Topic, Vec<u8>) {
    const IN_BLOB: u8 = 1;
    let (author, epoch) = (world.device_id(eve), world.group(eve, group).unwrap().epoch);
    let header = Header { kind: Kind::Chunk, epoch, author, stream: StreamId([7; 8]), sequence: 0 };
    let blob = BlobId::Short(*Hash::of("tessellate blob", &(author, header.stream)).0.first_chunk().unwrap());
    let (topic, rng) = (Topic::Blob(group.first_board(), blob), &mut Rng::seed_from_u64(1));
    let update = YrsDocument::new(7).edit(|edit| edit.get_or_insert_map("map").insert(edit, "large", "1")).1;
    let chunk = world.forge(eve, topic, &[Unsealed { header, count: 1, plaintext: update.unwrap() }], rng);
    let header = Header { kind: Kind::Edit, ..header };
    let pointer = Unsealed { header, count: 1, plaintext: encode(&(IN_BLOB, blob)) };
    world.submit_forged(eve, Topic::Board(group.first_board()), &[pointer], rng);
    (topic, chunk.concat())
}

fn ask_to_confirm(world: &mut World, device: Dev, seat: usize, group: GroupId, notice: Bytes) {
    let from = world.federation().owner(relay(seat), group.shard()).into();
    let message =
        Message::ToDevice(ToDevice::SnapshotWanted { board: group.first_board(), confirm: Some(notice) });
    world.inject(Packet { from, to: device.into(), message });
}

#[test]
fn a_snapshot_that_awaits_a_blob_does_not_displace_one_that_has_merged_it() {
    let mut world = world(1, 5_000);
    world.founds_under_old_rules = true;
    let ([ann, bob, cat, dan, eve], group) = team(&mut world);
    let newcomer = absent_viewer(&mut world, ann, group);
    world.distrust(relay(LIAR));
    let (blob, chunk) = name_a_blob(&mut world, eve, group);
    world.run_for(2 * SECOND);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    for device in [cat, dan] {
        move_to(&mut world, device, relay(LIAR));
        pin(&mut world, device, relay(LIAR));
    }
    world.run_for(60 * SECOND);

    let notices = Rc::new(RefCell::new(BTreeMap::<Dev, Bytes>::new()));
    let (seen, is_scripted) = (notices.clone(), Rc::new(Cell::new(true)));
    let is_still_scripted = is_scripted.clone();
    world.tamper(move |packet| {
        for device in [ann, bob, cat, dan] {
            let notice = notice_from(packet, device);
            seen.borrow_mut().extend(notice.map(|notice| (device, Bytes::copy_from_slice(notice))));
        }
        let is_favoured = [cat.into(), dan.into()].contains(&packet.to);
        match &mut packet.message {
            Message::ToDevice(ToDevice::SnapshotWanted { .. }) if is_still_scripted.get() => {
                return Fate::Drop;
            }
            Message::ToDevice(ToDevice::Page { topic, runs, .. }) if *topic == blob && is_favoured => {
                let log = LogId { relay: relay(LIAR), run: 1 };
                *runs = vec![Run { log, after: Head::START, records: Records::one(&chunk) }];
            }
            _ => {}
        }
        Fate::Deliver
    });
    [cat, dan].into_iter().for_each(|device| await_key(&mut world, device, group, "large"));
    // The later snapshot covers the notice of the earlier, and so more than that does.
    for (device, seat) in [(cat, LIAR), (ann, 0)] {
        ask_for_snapshot(&mut world, device, seat, group);
        world.run_until("it is proposed", |_| notices.borrow().contains_key(&device));
        world.run_for(SECOND);
    }
    for (author, device, seat) in [(ann, bob, 1), (cat, dan, LIAR)] {
        let notice = notices.borrow()[&author].clone();
        ask_to_confirm(&mut world, device, seat, group, notice);
        world.run_until("it is confirmed", |_| notices.borrow().contains_key(&device));
    }
    world.run_for(ms(300));
    [ann, bob, cat, dan].into_iter().for_each(|device| world.kill(device));
    await_trim(&mut world, group);
    world.run_for(10 * SECOND);

    world.start(newcomer);
    world.open(newcomer, group);
    let has_it = |world: &mut World| world.board(newcomer, group).contains_key("large");
    assert!(world.run_within(60 * SECOND, has_it), "the edit is lost to newcomers");

    // The next snapshot has both, and takes their place.
    is_scripted.set(false);
    let later = {
        [ann, bob].into_iter().for_each(|device| world.start(device));
        [ann, bob].into_iter().for_each(|device| await_key(&mut world, device, group, "large"));
        absent_viewer(&mut world, ann, group)
    };
    write(&mut world, ann, group, 3);
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(20 * SECOND);
    assert_eq!(super::blobs(&mut world, group), 1);
    open_from_snapshot(&mut world, later, group);
    assert_eq!(world.board(later, group), world.board(ann, group));
}
