//! What becomes of the records and blobs that a snapshot has made redundant.

mod audits;
mod further_rounds;
mod keeping;
pub mod newcomers;
mod objectors;
mod retiring;
pub mod undoing;
mod uneven;

use std::time::Duration;

use rand::SeedableRng;
use tessellate_relay::Limits;
use tessellate_sim::{Dev, Fate, Message, Setup, World, ms};
use tessellate_wire::device::ToRelay;
use tessellate_wire::identity::Credential;
use tessellate_wire::{BlobId, GroupId, RelayId, Rng, SecretKey, Topic};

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

/// A team's writers each make a snapshot in the midst of their edits, and so with more of their own than of the others'.
fn race(world: &mut World, writers: &[Dev], group: GroupId) {
    for step in 0..150 {
        for (seat, writer) in writers.iter().enumerate() {
            world.set(*writer, group, &format!("{writer:?} {step}"), "1");
            if step == 50 {
                ask_for_snapshot(world, *writer, seat, group);
            }
        }
        world.run_for(ms(20));
    }
    world.run_for(Duration::from_secs(120));
}

pub fn pass_hours(world: &mut World, hours: i64) {
    world.places().into_iter().for_each(|place| world.jump_clock(place, hours * HOUR_S, ms(0)));
    world.run_for(Duration::from_secs(10));
}

pub fn add_attachment(world: &mut World, writer: Dev, group: GroupId, bytes: usize) -> BlobId {
    let board = group.first_board();
    let blob = world.act(writer, |core| core.add_attachment(board, &vec![7; bytes])).unwrap();
    world.run_until("it is saved", |world| world.device(writer).board_status(board).unsaved_attachments == 0);
    blob
}

pub fn remove_attachment(world: &mut World, writer: Dev, group: GroupId, blob: BlobId) {
    world.act(writer, |core| core.remove_attachment(group.first_board(), blob)).unwrap();
}

/// The device signs in as a user that is in no group. That takes no consent of the device's own user.
fn change_user(world: &mut World, device: Dev, seed: u64) {
    let user_key = SecretKey::generate(&mut Rng::seed_from_u64(seed));
    let credential = Credential::issue(&user_key, world.device_id(device));
    world.tamper(move |packet| {
        if let Message::ToRelay(ToRelay::Hello(hello)) = &mut packet.message
            && packet.from == device.into()
        {
            hello.credential = credential.clone();
        }
        Fate::Deliver
    });
    world.restart(device);
    world.run_until("it is online", |world| crate::relay_of(world, device).is_some());
    world.run_for(Duration::from_secs(30));
    world.stop_tampering();
}

pub fn relays_with(world: &mut World, group: GroupId, blob: BlobId) -> usize {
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
