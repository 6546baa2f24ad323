//! Snapshots and trimming never lose a saved edit.

mod embargoes;
mod endorsements;
mod failing_closed;
mod freeing;
mod idle;
mod loose_ends;
mod merged_trims;
mod presenting;
mod questions;
mod reading;
mod removals;
mod renewing;
mod rival_shares;
mod seconding;
mod sharing_times;
mod staying_hidden;
mod taking;
mod withheld_blobs;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Message, NamesBoard, Packet, Setup, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::record::{Kind, Record, SnapshotNotice};
use tessellate_wire::{GroupId, RelayId, Topic, decode};

pub use self::freeing::blobs;
use crate::{count_events, request_from};

/// Relays trim soon. They ask for a snapshot after this many records.
pub fn world(seed: u64, snapshot_after_records: u64) -> World {
    let mut setup = Setup::new(seed);
    (setup.limits.snapshot_after_records, setup.limits.trim_grace_s) = (snapshot_after_records, 2);
    World::with(setup)
}

pub fn write(world: &mut World, device: Dev, board: impl NamesBoard, count: usize) {
    for key in 0..count {
        world.set(device, board, &format!("{device:?} {key}"), &world.now().0.to_string());
        world.run_for(ms(30));
    }
}

pub fn trimmed_at(world: &mut World, relay: RelayId, board: impl NamesBoard) -> u64 {
    let owner = world.federation().owner(relay, board.id().shard());
    world.store(owner).logs(&Topic::Board(board.id())).iter().map(|span| span.base.position).sum()
}

/// The fewest records that any relay has trimmed, and the most.
fn trimmed(world: &mut World, board: impl NamesBoard) -> (u64, u64) {
    let counts = RelayId::ALL.map(|relay| trimmed_at(world, relay, board));
    (counts.into_iter().min().unwrap(), counts.into_iter().max().unwrap())
}

pub fn await_trim(world: &mut World, board: impl NamesBoard) {
    world.run_until("every relay has trimmed", |world| trimmed(world, board).0 > 0);
}

/// Adds a viewer that stays switched off until it is started.
pub fn absent_viewer(world: &mut World, admin: Dev, group: GroupId) -> Dev {
    let [viewer] = world.add_users();
    world.kill(viewer);
    world.commit(admin, group, Change::Add { users: vec![world.user(viewer)], role: Role::Viewer });
    viewer
}

fn open_from_snapshot(world: &mut World, device: Dev, group: GroupId) {
    world.start(device);
    world.open(device, group);
    world.run_until("it is synced", |world| world.device(device).board_status(group.first_board()).is_synced);
    assert!(count_events(world, device, |event| matches!(event, Event::SnapshotMerged { .. })) > 0);
}

pub fn ask_for_snapshot(world: &mut World, device: Dev, seat: usize, group: GroupId) {
    let from = world.federation().owner(relay(seat), group.shard()).into();
    let message = Message::ToDevice(ToDevice::SnapshotWanted { board: group.first_board(), confirm: None });
    world.inject(Packet { from, to: device.into(), message });
}

fn is_notice(record: &[u8]) -> bool {
    matches!(Record::parse(record), Ok(Record::Authored(record)) if record.header.kind == Kind::Snapshot)
}

pub fn notice_from(packet: &Packet, device: Dev) -> Option<&[u8]> {
    match request_from(packet, device) {
        Some(Request::Notice { record, .. }) if is_notice(record) => Some(record),
        _ => None,
    }
}

pub fn parse_notice(record: &[u8]) -> SnapshotNotice {
    let Ok(Record::Authored(record)) = Record::parse(record) else { panic!("it is no notice") };
    decode(record.body).unwrap()
}

pub fn notices_from(device: Dev) -> impl Fn(&Packet) -> usize {
    move |packet| notice_from(packet, device).is_some().into()
}

/// Has the device check the notices in its relay's logs, as a relay would ask it to.
pub fn ask_to_confirm(world: &mut World, device: Dev, seat: usize, group: GroupId) {
    let (topic, owner) =
        (Topic::Board(group.first_board()), world.federation().owner(relay(seat), group.shard()));
    let store = world.store(owner);
    let runs: Vec<_> = store
        .logs(&topic)
        .iter()
        .filter_map(|span| store.read(&topic, span.log, span.base.position, 1 << 20))
        .collect();
    for notice in runs.iter().flat_map(|run| run.records.iter()).filter(|record| is_notice(record)) {
        let message = Message::ToDevice(ToDevice::SnapshotWanted {
            board: group.first_board(),
            confirm: Some(notice.to_vec().into()),
        });
        world.inject(Packet { from: owner.into(), to: device.into(), message });
    }
}
