//! What can befall a device while it undoes a snapshot.

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::Records;
use tessellate_wire::{GroupId, Topic};

use super::undoing::{has_edit, lose_an_edit, open};
use super::world;
use crate::snapshots::absent_viewer;
use crate::{move_to, pin, team};

/// Returns the only writer, and a viewer at relay 2 that has started from her wrong snapshot.
fn misled_viewer() -> (World, [Dev; 2], GroupId) {
    let mut world = world(1, |_| {});
    let ([ann], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    lose_an_edit(&mut world, &[ann], group);
    world.start(viewer);
    move_to(&mut world, viewer, relay(2));
    open(&mut world, viewer, group);
    assert!(!has_edit(&world, viewer, group), "the snapshot is right");
    (world, [ann, viewer], group)
}

#[test]
fn an_objector_gets_the_edit_back_whichever_relay_withholds_the_earlier_snapshot() {
    for liar in (0..5).map(relay) {
        let (mut world, [ann, viewer], group) = misled_viewer();
        world.kill(ann);
        world.tamper(move |packet| {
            if let Message::ToDevice(ToDevice::Heads { retained: Some(retained), .. }) = &mut packet.message
                && packet.from.relay() == Some(liar)
            {
                retained.snapshots = Records::default();
            }
            Fate::Deliver
        });
        if crate::relay_of(&world, viewer) != Some(liar) {
            world.allow_idle_tamper();
        }
        world.recover(viewer, group);
        assert!(has_edit(&world, viewer, group), "{liar:?} keeps a saved edit from it");
        world.run_for(ms(300_000));
        assert!(has_edit(&world, viewer, group), "{liar:?} takes it again");
    }
}

#[test]
fn an_objector_that_can_reach_only_its_own_relay_gets_the_edit_back() {
    let (mut world, [ann, viewer], group) = misled_viewer();
    world.kill(ann);
    pin(&mut world, viewer, relay(2));
    world.recover(viewer, group);
    assert!(has_edit(&world, viewer, group));
}

#[test]
fn an_objector_edits_restarts_and_is_demoted_before_it_has_read_the_board_afresh() {
    for (restarts, is_demoted) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut world, [ann, bob], group) = misled_viewer();
        let user = world.user(bob);
        world.restart(ann);
        open(&mut world, ann, group);
        world.commit(ann, group, Change::SetRole { user, role: Role::Editor });
        world.run_for(ms(2_000));
        world.tamper(move |packet| match packet.message {
            Message::ToDevice(ToDevice::Page { topic: Topic::Blob(..), .. }) if packet.to == bob.into() => {
                Fate::Drop
            }
            _ => Fate::Deliver,
        });
        world.act(bob, |core| core.recover_board(group.first_board())).unwrap();
        world.run_for(ms(8_000));
        let saved = world.set(bob, group, "d0 7", "saved");
        world.run_until("it is saved", |world| world.is_saved(saved));
        world.isolate(bob);
        world.set(bob, group, "d0 7", "late");
        world.run_for(ms(1_000));
        if restarts {
            world.restart(bob);
            world.open(bob, group);
        }
        assert_eq!(world.device(bob).is_recovering(group.first_board()), Ok(true));
        assert!(world.board(bob, group)["d0 7"] == "late" && world.board(bob, group).contains_key("d0 8"));
        if is_demoted {
            world.commit(ann, group, Change::SetRole { user, role: Role::Viewer });
            world.run_for(ms(3_000));
        }
        world.stop_tampering();
        world.heal();
        world.run_for(ms(120_000));
        world.settle();
        for device in [ann, bob] {
            assert!(has_edit(&world, device, group));
            assert_eq!(world.board(device, group)["d0 7"], if is_demoted { "saved" } else { "late" });
        }
    }
}

#[test]
fn an_objector_that_reads_for_long_does_not_return_to_the_liar_meanwhile() {
    let (mut world, [ann, viewer], group) = misled_viewer();
    world.kill(ann);
    let lie = |is_slow: bool| {
        move |packet: &mut tessellate_sim::Packet| {
            let is_from_liar = packet.from.relay() == Some(relay(2));
            match &mut packet.message {
                Message::ToDevice(ToDevice::Heads { retained: Some(retained), .. }) if is_from_liar => {
                    retained.snapshots = Records::default()
                }
                Message::ToDevice(ToDevice::Page { .. }) if is_slow && !is_from_liar => {
                    return Fate::Delay(ms(900));
                }
                _ => {}
            }
            Fate::Deliver
        }
    };
    world.device_config.page_bytes = 300;
    world.restart(viewer);
    move_to(&mut world, viewer, relay(2));
    open(&mut world, viewer, group);
    world.tamper(lie(true));
    world.act(viewer, |core| core.recover_board(group.first_board())).unwrap();
    world.run_for(ms(120_000));
    assert!(has_edit(&world, viewer, group), "it has the wrong snapshot again");
}
