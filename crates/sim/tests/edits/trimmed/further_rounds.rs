//! A round that answers an objection may be objected to in turn.

use tessellate_sim::{Dev, World, ms, relay};
use tessellate_wire::{BlobId, GroupId};

use super::undoing::{latecomer_has_edit, lose_an_edit, mend, open, spoil};
use super::{add_attachment, pass_hours, relays_with, snapshot, world};
use crate::snapshots::{absent_viewer, trimmed_at};
use crate::{move_to, team};

#[test]
fn a_round_starts_from_the_right_snapshot_that_a_wrong_round_has_left_behind() {
    let mut world = world(1, |_| {});
    let ([ann], group) = team(&mut world);
    world.set(ann, group, "early", "1");
    snapshot(&mut world, ann, group);
    pass_hours(&mut world, 20);
    // A relay that is filled counts its own day.
    world.wipe(relay(3));
    world.start(relay(3));
    world.run_for(ms(60_000));
    pass_hours(&mut world, 5);
    assert_eq!([3, 0].map(|seat| trimmed_at(&mut world, relay(seat), group) > 0), [false, true]);
    snapshot(&mut world, ann, group);
    move_to(&mut world, ann, relay(3));
    spoil(&mut world, &[ann], group);
    world.recover(ann, group);
    world.run_for(ms(60_000));
    world.kill(relay(3));
    mend(&mut world, &[ann], group);
    world.recover(ann, group);
    assert!(latecomer_has_edit(&mut world, ann, group), "a saved edit is gone");
}

#[test]
fn none_starts_from_the_wrong_snapshot_once_the_right_rounds_start_is_erased() {
    let mut world = world(1, |_| {});
    let ([ann], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    lose_an_edit(&mut world, &[ann], group);
    world.kill(ann);
    open(&mut world, viewer, group);
    world.recover(viewer, group);
    world.kill(viewer);
    pass_hours(&mut world, 12);
    open(&mut world, ann, group);
    world.run_for(ms(60_000));
    pass_hours(&mut world, 13);
    snapshot(&mut world, ann, group);
    world.recover(ann, group);
    assert!(latecomer_has_edit(&mut world, ann, group), "a saved edit is gone");
}

/// Returns the only writer and the attachment. Each trim waits for 100 s.
fn wrong_release() -> (World, Dev, GroupId, BlobId) {
    let mut world = world(1, |limits| limits.trim_grace_s = 100);
    let ([ann], group) = team(&mut world);
    let live = add_attachment(&mut world, ann, group, 1_000);
    world.set(ann, group, "early", "1");
    world.expect_wrong_snapshots(ann, group);
    world.act(ann, |core| core.make_up_release(group.first_board(), live));
    snapshot(&mut world, ann, group);
    world.run_for(ms(120_000));
    (world, ann, group, live)
}

#[test]
fn an_attachment_is_kept_although_the_round_that_saves_it_is_left_behind_before_its_trim() {
    let (mut world, ann, group, live) = wrong_release();
    mend(&mut world, &[ann], group);
    for _ in 0..2 {
        world.recover(ann, group);
        world.run_for(ms(10_000));
    }
    world.run_for(ms(200_000));
    (0..2).for_each(|_| pass_hours(&mut world, 25));
    assert_eq!(relays_with(&mut world, group, live), 5);
}

#[test]
fn so_it_is_if_its_day_ends_before_that_trim() {
    let (mut world, ann, group, live) = wrong_release();
    // Only a user's first objection holds the trims, and its answer is wrong too.
    world.recover(ann, group);
    world.run_for(ms(150_000));
    pass_hours(&mut world, 23);
    mend(&mut world, &[ann], group);
    world.recover(ann, group);
    world.run_for(ms(10_000));
    pass_hours(&mut world, 1);
    world.run_for(ms(200_000));
    assert_eq!(relays_with(&mut world, group, live), 5);
}
