//! A named version whose upload release 0.6 has begun.

use tessellate_device::membership::{Change, Role};
use tessellate_device::{VersionId, WorkSoFar};
use tessellate_sim::{Dev, World, ms};
use tessellate_wire::GroupId;

use super::holding::scene;
use super::released::checksums;
use super::{answer, list, stall_uploads, sync, view};

/// The second writer has made it, and is off. Its announcement is saved or not.
fn begun(is_announced: bool) -> (World, [Dev; 2], GroupId, VersionId) {
    let (mut world, [ann, bob], group) = scene();
    world.set(ann, group, "note", &checksums(1_000));
    world.settle();
    sync(&mut world, bob, group);
    stall_uploads(&mut world, bob);
    if !is_announced {
        world.allow_idle_tamper();
        world.isolate(bob);
    }
    world.act(bob, |core| core.hold_versions_in_outbox());
    let version = answer(&mut world, bob, |core| core.save_version(group.into(), "final")).unwrap();
    world.run_for(ms(2_000));
    world.kill(bob);
    (world, [ann, bob], group, version)
}

#[test]
fn a_flush_waits_for_it() {
    let (mut world, [_, bob], group, _) = begun(true);
    world.start(bob);
    world.run_for(ms(5_000));
    assert!(!world.device(bob).has_ended(&mut WorkSoFar::on(group.into())), "it is called saved");
}

#[test]
fn it_outlasts_a_demotion() {
    [true, false].into_iter().for_each(|is_announced| demote_for(0, is_announced));
}

/// A known issue.
#[test]
#[should_panic(expected = "the version is lost")]
fn so_it_does_one_of_days() {
    demote_for(48, true);
}

fn demote_for(hours: i64, is_announced: bool) {
    let (mut world, [ann, bob], group, version) = begun(is_announced);
    let user = world.user(bob);
    world.commit(ann, group, Change::SetRole { user, role: Role::Viewer });
    world.stop_tampering();
    world.heal();
    world.start(bob);
    world.run_for(ms(20_000));
    assert_eq!(world.device(bob).board_status(group.into()).refused_attachments, 1, "it is dropped");
    world.restart(bob);
    crate::trimmed::pass_hours(&mut world, hours);
    sync(&mut world, ann, group);
    world.commit(ann, group, Change::SetRole { user, role: Role::Editor });
    world.run_for(ms(20_000));
    assert_eq!(list(&mut world, ann, group).len(), 1, "the version is lost");
    assert_eq!(view(&mut world, ann, group, version)["note"], checksums(1_000));
}
