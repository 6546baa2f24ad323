//! Records that only a later release can read, and fakes of them.

use rand::SeedableRng;
use serde::Serialize;
use tessellate_device::Event;
use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, LATER_FEATURE, Message, Unsealed, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{
    DeviceId, Features, GroupId, Refusal, RelayId, Rng, SecretKey, Signable, StreamId, Topic, encode,
};

use crate::liars::tell;
use crate::snapshots::{await_trim, trimmed_at, world, write};
use crate::{count_events, meter};

const LATER: u8 = 99;

#[derive(Serialize)]
struct Authorship(Topic, (u8, u64, DeviceId, StreamId, u64), Vec<u8>);

impl Signable for Authorship {
    const PURPOSE: &'static str = "tessellate record";
}

fn of_later_kind(group: GroupId, epoch: u64, key: &SecretKey) -> Vec<u8> {
    let header = (LATER, epoch, DeviceId(key.public().0), StreamId([0; 8]), 0);
    let signed = Authorship(Topic::of_group(group), header, vec![1, 2, 3]);
    encode(&(0u8, header, &signed.2, key.sign(&signed)))
}

/// Relay 4 is their origin.
fn put_in_log(world: &mut World, group: GroupId, records: Records) {
    world.distrust(relay(4));
    let run = Run { log: LogId { relay: relay(4), run: 7 }, after: Head::START, records };
    (0..4).for_each(|seat| tell(world, relay(seat), group, run.clone()));
}

fn epoch(world: &World, device: Dev, group: GroupId) -> u64 {
    world.group(device, group).unwrap().epoch
}

fn is_synced(world: &World, device: Dev, group: GroupId) -> bool {
    let status = world.device(device).board_status(group.first_board());
    status.is_synced || status.has_all_in_reach
}

fn team(seed: u64) -> (World, [Dev; 3], GroupId) {
    let mut world = world(seed, 20);
    let devices @ [ann, bob, cy] = world.add_users();
    (0..).zip(devices).for_each(|(seat, device)| world.prefer_relay(device, relay(seat)));
    let group = world.group_of(ann, &[bob, cy]);
    world.settle();
    (world, devices, group)
}

/// Both are told, also after a restart. They go on editing, and take no part in snapshots.
fn assert_outdated(world: &mut World, [ann, bob]: [Dev; 2], group: GroupId, lacking: Features) {
    let notices = meter(world, |packet| {
        matches!(packet.message, Message::ToRelay(ToRelay::Request(Request::Notice { .. }))).into()
    });
    world.run_for(ms(2000));
    world.restart(bob);
    write(world, ann, group, 60);
    let edit = world.set(bob, group, "still", "1");
    world.run_for(ms(20_000));
    let told = Event::Throttled { board: group.first_board(), refusal: Refusal::Outdated { lacking } };
    assert_eq!([ann, bob].map(|device| count_events(world, device, |event| *event == told)), [1, 2]);
    assert_eq!([ann, bob].map(|device| is_synced(world, device, group)), [false; 2]);
    assert!(world.is_saved(edit) && world.board(ann, group)["still"] == "1");
    assert_eq!((notices.get(), trimmed_at(world, relay(0), group)), (0, 0));
}

fn assert_mended(world: &mut World, [ann, bob]: [Dev; 2], group: GroupId) {
    world.run_until("both are synced", |world| {
        [ann, bob].iter().all(|device| is_synced(world, *device, group))
    });
    write(world, ann, group, 60);
    await_trim(world, group);
}

#[test]
fn a_writer_s_later_payload_stops_syncs_and_snapshots_until_that_writer_is_removed() {
    let (mut world, [ann, bob, cy], group) = team(86_000_010);
    let (author, epoch) = (world.device_id(cy), epoch(&world, cy, group));
    let header = Header { kind: Kind::Edit, epoch, author, stream: StreamId([1; 8]), sequence: 0 };
    let edit = Unsealed { header, count: 1, plaintext: vec![LATER, 1, 2, 3] };
    world.submit_forged(cy, Topic::of_group(group), &[edit], &mut Rng::seed_from_u64(1));
    assert_outdated(&mut world, [ann, bob], group, Features::NONE);
    world.commit(ann, group, Change::Remove { user: world.user(cy) });
    assert_mended(&mut world, [ann, bob], group);
}

#[test]
fn a_writer_s_later_kind_of_record_does_the_same() {
    let (mut world, [ann, bob, cy], group) = team(86_000_011);
    let key = world.device(cy).membership().identity().key.clone();
    let record = of_later_kind(group, epoch(&world, cy, group), &key);
    put_in_log(&mut world, group, Records::one(&record));
    assert_outdated(&mut world, [ann, bob], group, Features::NONE);
    world.commit(ann, group, Change::Remove { user: world.user(cy) });
    assert_mended(&mut world, [ann, bob], group);
}

#[test]
fn a_relay_cannot_make_up_a_later_record_for_devices_that_have_every_feature() {
    let (mut world, [ann, bob, cy], group) = team(86_000_012);
    let (stranger, epoch) = (SecretKey::generate(&mut Rng::seed_from_u64(1)), epoch(&world, cy, group));
    let mut altered = of_later_kind(group, epoch, &world.device(cy).membership().identity().key);
    *altered.last_mut().unwrap() ^= 1;
    let by_stranger = [epoch, epoch + 1000].map(|epoch| of_later_kind(group, epoch, &stranger));
    put_in_log(&mut world, group, [vec![LATER, 1], altered].into_iter().chain(by_stranger).collect());
    world.run_for(ms(2000));
    world.restart(bob);
    assert_mended(&mut world, [ann, bob], group);
}

#[test]
fn a_device_that_lacks_a_feature_waits_for_any_later_record_until_it_is_upgraded() {
    let (mut world, [ann, bob, cy], group) = team(86_000_013);
    turn_on_later_feature(&mut world);
    world.settle();
    world.kill(cy);
    put_in_log(&mut world, group, Records::one(&[LATER, 1]));
    assert_outdated(&mut world, [ann, bob], group, LATER_FEATURE);
    [ann, bob].into_iter().for_each(|device| world.upgrade(device));
    assert_mended(&mut world, [ann, bob], group);
}

fn turn_on_later_feature(world: &mut World) {
    world.asked_of_devices = Features::NONE;
    RelayId::ALL.into_iter().for_each(|relay| world.upgrade(relay));
    world.turn_on(LATER_FEATURE).unwrap();
}

#[test]
fn a_device_from_which_a_feature_is_hidden_waits_for_a_removed_writers_later_record() {
    let (mut world, [ann, bob, cy], group) = team(1);
    crate::move_to(&mut world, bob, relay(4));
    crate::pin(&mut world, bob, relay(4));
    world.tamper(move |packet| match crate::message_to(packet, bob) {
        Some(ToDevice::Charter(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    turn_on_later_feature(&mut world);
    world.run_for(ms(30_000));
    let key = world.device(cy).membership().identity().key.clone();
    let record = of_later_kind(group, epoch(&world, cy, group), &key);
    put_in_log(&mut world, group, Records::one(&record));
    world.run_for(ms(2_000));
    world.commit(ann, group, Change::Remove { user: world.user(cy) });
    let is_fooled = world.run_within(ms(30_000), |world| is_synced(world, bob, group));
    assert!(!is_fooled, "it is synced without the record");
}

#[test]
#[should_panic(expected = "two bytes hold it up")]
fn a_relay_cannot_make_up_a_later_record_for_a_device_that_lacks_a_feature() {
    let (mut world, [_, bob, _], group) = team(2);
    turn_on_later_feature(&mut world);
    world.settle();
    put_in_log(&mut world, group, Records::one(&[LATER, 1]));
    world.run_for(ms(30_000));
    assert!(is_synced(&world, bob, group), "two bytes hold it up");
}
