//! A device that has read the edits notices a wrong snapshot. Every simulated run checks that none objects to a right one.

use tessellate_device::membership::Role;
use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
use tessellate_wire::GroupId;
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::Records;

use super::undoing::{latecomer_has_edit, lose_an_edit, mend, open};
use super::{add_attachment, pass_hours, relays_with, snapshot, world};
use crate::{add_member, move_to, team};

/// Returns the only writer, at relay 0, and a viewer that has the board open.
fn watched() -> (World, [Dev; 2], GroupId) {
    let mut world = world(2, |_| {});
    let ([ann], group) = team(&mut world);
    move_to(&mut world, ann, relay(0));
    let reader = add_member(&mut world, ann, group, 1, Role::Viewer);
    open(&mut world, reader, group);
    (world, [ann, reader], group)
}

#[test]
fn a_reader_objects_after_a_restart_and_while_the_writer_goes_on_typing() {
    let (mut world, [ann, reader], group) = watched();
    lose_an_edit(&mut world, &[ann], group);
    mend(&mut world, &[ann, reader], group);
    for step in 0..600 {
        world.set(ann, group, "typed", &step.to_string());
        world.run_for(ms(200));
    }
    world.kill(reader);
    assert!(latecomer_has_edit(&mut world, ann, group), "nobody has objected");
}

#[test]
fn a_reader_objects_to_the_release_of_an_attachment_that_nobody_has_removed() {
    [false, true].into_iter().for_each(release_wrongly);
}

fn release_wrongly(is_named: bool) {
    let (mut world, [ann, _], group) = watched();
    let live = add_attachment(&mut world, ann, group, 1_000);
    world.set(ann, group, "photo", &if is_named { live.to_string() } else { "none".into() });
    world.expect_wrong_snapshots(ann, group);
    world.act(ann, |core| core.make_up_release(group.first_board(), live));
    snapshot(&mut world, ann, group);
    mend(&mut world, &[ann], group);
    world.run_for(ms(200_000));
    (0..2).for_each(|_| pass_hours(&mut world, 25));
    assert_eq!(relays_with(&mut world, group, live), 5);
}

#[test]
fn the_edit_comes_back_although_the_only_writers_relay_hides_the_right_start() {
    for hides_objection in [false, true] {
        let (mut world, [ann, _], group) = watched();
        lose_an_edit(&mut world, &[ann], group);
        world.tamper(move |packet| {
            if let Message::ToDevice(ToDevice::Heads { retained, .. }) = &mut packet.message
                && packet.from.relay() == Some(relay(0))
            {
                retained.iter_mut().for_each(|retained| retained.snapshots = Records::default());
                retained.take_if(|_| hides_objection);
            }
            Fate::Deliver
        });
        mend(&mut world, &[ann], group);
        move_to(&mut world, ann, relay(0));
        world.run_for(ms(600_000));
        assert!(latecomer_has_edit(&mut world, ann, group), "a saved edit is gone ({hides_objection})");
    }
}

#[test]
fn a_reader_objects_although_a_relay_has_told_two_stories() {
    let (mut world, [ann, reader], group) = watched();
    crate::stories::tell_stories(&mut world, group, &[(0, 1, "a"), (1, 1, "b")]);
    world.run_for(ms(30_000));
    lose_an_edit(&mut world, &[ann], group);
    world.kill(ann);
    world.run_for(ms(200_000));
    assert!(world.device(reader).wrong_snapshots() > 0, "nobody has objected");
    open(&mut world, ann, group);
    world.run_for(ms(200_000));
    assert!(latecomer_has_edit(&mut world, ann, group), "a saved edit is gone");
}

#[test]
fn a_signer_objects_to_its_own_wrong_snapshot() {
    let mut world = world(2, |_| {});
    let ([ann], group) = team(&mut world);
    lose_an_edit(&mut world, &[ann], group);
    mend(&mut world, &[ann], group);
    world.run_for(ms(200_000));
    assert!(latecomer_has_edit(&mut world, ann, group), "nobody has objected");
}

#[test]
fn so_does_one_that_keeps_the_board_open() {
    let mut world = world(2, |_| {});
    let ([ann], group) = team(&mut world);
    lose_an_edit(&mut world, &[ann], group);
    pass_hours(&mut world, 7);
    world.run_for(ms(200_000));
    assert!(world.device(ann).wrong_snapshots() > 0, "nobody has objected");
    // The day since the trim is over, and the objection has kept the records.
    pass_hours(&mut world, 19);
    mend(&mut world, &[ann], group);
    world.recover(ann, group);
    world.run_for(ms(200_000));
    assert!(latecomer_has_edit(&mut world, ann, group), "a saved edit is gone");
}
