//! What relays do for a group with many boards.

mod backlogs;
mod delivery;
mod fences;
mod news;
mod removal;
mod storage;

use std::ops::Range;

use tessellate_device::membership::Change;
use tessellate_sim::{Dev, World, ms, nth_board};
use tessellate_wire::device::Request;
use tessellate_wire::log::Records;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{BoardId, GroupId, RelayId, StreamId, Topic};

/// An edit that is signed, but that nobody can read. Relays take thousands of these far sooner than devices make them.
fn scribble(world: &World, author: Dev, board: BoardId, bytes: usize) -> Records {
    let epoch = world.group(author, board.group).map_or(0, |info| info.epoch);
    let stream = StreamId(world.now().0.to_le_bytes());
    let header = Header { kind: Kind::Edit, epoch, author: world.device_id(author), stream, sequence: 0 };
    let key = &world.device(author).membership().identity().key;
    Records::one(&Record::author(&Topic::Board(board), header, &vec![1; bytes], key))
}

fn submit_scribble(world: &mut World, author: Dev, board: BoardId, bytes: usize) {
    let records = scribble(world, author, board, bytes);
    world.send_as(author, Request::Submit { topic: Topic::Board(board), records, resend: true, frees: None });
}

/// Scribbles on each of the boards with these numbers, and gives relays a second to copy that.
fn scribble_on(world: &mut World, author: Dev, group: GroupId, numbers: Range<usize>) {
    for number in numbers {
        submit_scribble(world, author, nth_board(group, number), 10);
        world.run_for(ms(if number % 100 == 0 { 100 } else { 0 }));
    }
    world.run_for(ms(1000));
}

/// Sets the key, and closes the board again once every relay has had time to copy that.
fn save_and_close(world: &mut World, author: Dev, board: BoardId, key: &str) {
    world.open(author, board);
    let edit = world.set(author, board, key, "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(ms(2000));
    world.close(author, board);
}

/// The keys that the board has when it is first synced.
fn read(world: &mut World, reader: Dev, board: BoardId) -> Vec<String> {
    world.open(reader, board);
    world.run_until("it is synced", |world| world.device(reader).board_status(board).is_synced);
    world.board(reader, board).into_keys().collect()
}

fn remove(world: &mut World, admin: Dev, group: GroupId, leaver: Dev) {
    world.commit(admin, group, Change::Remove { user: world.user(leaver) });
}

fn records_at(world: &mut World, relay: RelayId, board: BoardId) -> Vec<Vec<u8>> {
    let (topic, owner) = (Topic::Board(board), world.federation().owner(relay, board.shard()));
    let store = world.store(owner);
    let runs = store
        .logs(&topic)
        .into_iter()
        .filter_map(|span| store.read(&topic, span.log, span.base.position, 1 << 30));
    runs.flat_map(|run| run.records.iter().map(<[u8]>::to_vec).collect::<Vec<_>>()).collect()
}

fn refill(world: &mut World, relay: RelayId) {
    world.wipe(relay);
    world.start(relay);
    world.run_until("it is repaired", |world| world.has_recovered(relay));
}
