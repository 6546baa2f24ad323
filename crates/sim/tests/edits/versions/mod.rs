//! A board's versions.

mod automatic;
mod buckets;
mod drafts;
mod holding;
mod late_removals;
mod named;
mod over_quota;
mod released;
mod replaced_devices;
mod restoring;
mod seeded;
mod turns;
mod upgraded;
mod waking;

use std::collections::BTreeMap;

use tessellate_device::{Document, Error, Version, VersionId, YrsDocument};
use tessellate_sim::{Dev, Fate, SimDevice, World, ms, read_map, relay};
use tessellate_wire::device::Request;
use tessellate_wire::{BlobId, GroupId, Topic};

/// Repeats a call until it answers or fails.
#[track_caller]
pub fn answer<T>(
    world: &mut World,
    device: Dev,
    call: impl Fn(&mut SimDevice) -> Result<Option<T>, Error>,
) -> Result<T, Error> {
    for _ in 0..1200 {
        if let Some(answer) = world.act(device, &call)? {
            return Ok(answer);
        }
        world.run_for(ms(50));
    }
    panic!("no progress: {device:?} has no answer after a minute")
}

fn sync(world: &mut World, device: Dev, group: GroupId) {
    world.open(device, group);
    world.act(device, |core| core.sync_board(group.into()));
    world.run_until("it is synced", |world| world.device(device).board_status(group.into()).is_synced);
}

#[track_caller]
fn await_saved(
    world: &mut World,
    device: Dev,
    group: GroupId,
    version: VersionId,
) -> Result<VersionId, Error> {
    answer(world, device, |core| Ok(core.is_version_saved(group.into(), version)?.then_some(version)))
}

#[track_caller]
fn save(world: &mut World, device: Dev, group: GroupId) -> Result<VersionId, Error> {
    sync(world, device, group);
    let version = answer(world, device, |core| core.save_version(group.into(), tessellate_sim::PLAINTEXT))?;
    await_saved(world, device, group, version)
}

fn list(world: &mut World, device: Dev, group: GroupId) -> Vec<Version> {
    sync(world, device, group);
    world.act(device, |core| core.versions(group.into())).unwrap()
}

#[track_caller]
fn view(world: &mut World, device: Dev, group: GroupId, version: VersionId) -> BTreeMap<String, String> {
    let mut document = YrsDocument::new(1);
    document.apply(&answer(world, device, |core| core.version(group.into(), version)).unwrap()).unwrap();
    read_map(&document)
}

#[track_caller]
fn restore(world: &mut World, device: Dev, group: GroupId, version: VersionId) {
    let edit = |core: &mut SimDevice| {
        core.prepare_restore(group.into(), version)?
            .map(|update| core.apply_edit(group.into(), update))
            .transpose()
    };
    let edit = answer(world, device, edit).unwrap();
    world.expect_restore(device, group, edit);
    world.run_until("it is settled", |world| world.device(device).board_status(group.into()).unsettled == 0);
}

fn read_attachment(world: &mut World, device: Dev, group: GroupId, blob: BlobId) -> Result<usize, Error> {
    sync(world, device, group);
    answer(world, device, |core| core.attachment(group.into(), blob)).map(|content| content.len())
}

/// The versions that the last relay holds.
fn stored(world: &mut World, group: GroupId) -> Vec<Topic> {
    let owner = world.federation().owner(relay(4), group.shard());
    let mut topics = world.store(owner).topics(&Topic::of_group(group).key(), 10_000);
    topics.retain(Topic::is_version);
    topics
}

/// Until the world stops tampering, the device's edits reach relays and its chunks do not.
fn stall_uploads(world: &mut World, device: Dev) {
    world.tamper(move |packet| match crate::request_from(packet, device) {
        Some(Request::Submit { topic: Topic::Blob(..), .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
}
