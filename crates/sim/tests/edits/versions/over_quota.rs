//! A named version that a quota keeps out is never dropped in silence.

use std::time::Duration;

use tessellate_device::{VersionError, VersionId};
use tessellate_sim::{Dev, Fate, Message, World};
use tessellate_wire::GroupId;

use super::{answer, await_saved, sync, view};
use crate::team;
use crate::trimmed::add_attachment;

fn begun_in_a_full_group() -> (World, Dev, GroupId, VersionId) {
    let mut world = super::named::world(1, 200_000);
    let ([ann], group) = team(&mut world);
    world.set(ann, group, "note", "signed off");
    add_attachment(&mut world, ann, group, 150_000);
    world.act(ann, |core| core.add_attachment(group.into(), &[7; 150_000])).unwrap();
    world.run_for(Duration::from_secs(30));
    sync(&mut world, ann, group);
    let version = answer(&mut world, ann, |core| core.save_version(group.into(), "final")).unwrap();
    (world, ann, group, version)
}

fn refused(world: &World, device: Dev, group: GroupId) -> usize {
    world.device(device).board_status(group.into()).refused
}

#[test]
fn it_is_kept_and_reported_if_its_caller_has_gone() {
    let (mut world, ann, group, version) = begun_in_a_full_group();
    world.run_for(Duration::from_secs(60));
    world.restart(ann);
    sync(&mut world, ann, group);
    assert_eq!(refused(&world, ann, group), 1, "nothing reports it");
    assert_eq!(view(&mut world, ann, group, version)["note"], "signed off");
    world.act(ann, |core| core.discard_refused(group.into()));
    assert_eq!(world.act(ann, |core| core.version(group.into(), version)), Err(VersionError::Unknown.into()));
}

#[test]
fn a_caller_that_waits_is_told_although_no_edit_is_saved_either() {
    let (mut world, ann, group, version) = begun_in_a_full_group();
    world.tamper(|packet| match packet.message {
        Message::ToDevice(tessellate_wire::device::ToDevice::Saved(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    assert_eq!(await_saved(&mut world, ann, group, version), Err(VersionError::Refused.into()));
    assert_eq!(refused(&world, ann, group), 0);
}
