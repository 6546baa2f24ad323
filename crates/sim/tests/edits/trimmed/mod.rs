//! What becomes of the records and blobs that a snapshot has made redundant.

mod keeping;
pub mod newcomers;
mod retiring;
mod undoing;

use std::time::Duration;

use tessellate_relay::Limits;
use tessellate_sim::{Dev, Setup, World, ms};
use tessellate_wire::{BlobId, GroupId, RelayId, Topic};

use crate::snapshots::{ask_for_snapshot, write};

const HOUR_S: i64 = 3600;

/// Relays keep what they trim for as long as they do by default, and ask for no snapshot by themselves.
pub fn world(seed: u64, adjust: impl FnOnce(&mut Limits)) -> World {
    let mut limits = Limits { trim_grace_s: 2, ..Limits::default() };
    adjust(&mut limits);
    World::with(Setup { limits, ..Setup::new(seed) })
}

/// Returns once relays have trimmed by it.
pub fn snapshot(world: &mut World, writer: Dev, group: GroupId) {
    write(world, writer, group, 3);
    world.run_for(ms(1_000));
    let seat = crate::relay_of(world, writer).unwrap().index();
    ask_for_snapshot(world, writer, seat, group);
    world.run_for(Duration::from_secs(40));
}

pub fn pass_hours(world: &mut World, hours: i64) {
    world.places().into_iter().for_each(|place| world.jump_clock(place, hours * HOUR_S, ms(0)));
    world.run_for(Duration::from_secs(10));
}

fn add_attachment(world: &mut World, writer: Dev, group: GroupId, bytes: usize) -> BlobId {
    let board = group.first_board();
    let blob = world.act(writer, |core| core.add_attachment(board, &vec![7; bytes])).unwrap();
    world.run_until("it is saved", |world| world.device(writer).board_status(board).unsaved_attachments == 0);
    blob
}

fn remove_attachment(world: &mut World, writer: Dev, group: GroupId, blob: BlobId) {
    world.act(writer, |core| core.remove_attachment(group.first_board(), blob)).unwrap();
}

fn relays_with(world: &mut World, group: GroupId, blob: BlobId) -> usize {
    let holds = |relay: &RelayId| {
        let owner = world.federation().owner(*relay, group.shard());
        !world.store(owner).logs(&Topic::Blob(group.first_board(), blob)).is_empty()
    };
    RelayId::ALL.into_iter().filter(holds).count()
}

fn retained_bytes(world: &World, group: GroupId) -> [u64; 5] {
    RelayId::ALL
        .map(|relay| world.status(world.federation().owner(relay, group.shard())).unwrap().retained_bytes)
}
