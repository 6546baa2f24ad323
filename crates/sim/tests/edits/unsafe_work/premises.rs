//! What an edit builds on, or a call has found on the board, is at two relays before that is called saved.

use tessellate_device::{EditState, Event};
use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
use tessellate_wire::GroupId;
use tessellate_wire::device::{Request, ToDevice};

use super::{noise, seconds};
use crate::{await_key, count_events, meter, request_from, team};

pub fn count_published(world: &World, device: Dev) -> usize {
    count_events(world, device, |event| matches!(event, Event::Republished { .. }))
}

/// Ann has read a paste at the only relay that was up. That relay and the author are gone, and her uplink is slow.
fn read_a_lone_paste(seed: u64) -> (World, [Dev; 2], GroupId) {
    read_a_lone_paste_and(seed, |_| {})
}

fn read_a_lone_paste_and(seed: u64, before_relay_ends: fn(&mut World)) -> (World, [Dev; 2], GroupId) {
    read_a_lone_paste_in(World::new(seed), before_relay_ends)
}

fn read_a_lone_paste_in(mut world: World, before_relay_ends: fn(&mut World)) -> (World, [Dev; 2], GroupId) {
    let ([ann, bob, cat], group) = team(&mut world);
    world.kill(cat);
    (1..5).for_each(|seat| world.kill(relay(seat)));
    world.set(bob, group, "paste", &noise(600_000));
    await_key(&mut world, ann, group, "paste");
    world.destroy(bob);
    before_relay_ends(&mut world);
    world.kill(relay(0));
    world.narrow(ann, 128, 10_000);
    (1..5).for_each(|seat| world.start(relay(seat)));
    (world, [ann, cat], group)
}

#[test]
fn an_edit_waits_for_the_copy_of_its_premise_across_a_restart_or_a_close() {
    for (restarts, after_s) in [(true, 15), (true, 36), (false, 36)] {
        let (mut world, [ann, cat], group) = read_a_lone_paste(1);
        let edit = world.set(ann, group, "word", "ann");
        world.run_for(seconds(after_s));
        assert!(!world.is_saved(edit));
        if restarts {
            world.restart(ann);
        } else {
            world.close(ann, group);
            world.reset_connections(ann);
        }
        assert!(world.run_within(seconds(300), |world| world.is_saved(edit)));
        let copies = count_published(&world, ann);
        world.destroy(ann);
        world.start(cat);
        ["word", "paste"].into_iter().for_each(|key| await_key(&mut world, cat, group, key));
        assert_eq!(copies, 1);
    }
}

#[test]
fn an_import_of_what_only_this_device_has_read_is_saved_only_with_that() {
    let (mut world, [ann, cat], group) = read_a_lone_paste(2);
    let board = group.first_board();
    world.run_until("she has synced", |world| world.device(ann).board_status(board).is_synced);
    let file = world.device(ann).export(board).unwrap().unwrap();
    world.act(ann, |core| core.import(board, &file, false)).unwrap();
    assert!(world.run_within(seconds(300), |world| world.device(ann).board_status(board).unsaved == 0));
    world.destroy(ann);
    world.start(cat);
    await_key(&mut world, cat, group, "paste");
}

#[test]
fn typists_who_get_no_witnesses_publish_a_paste_once_each_at_most() {
    let mut world = World::new(3);
    let (typists, group) = team::<3>(&mut world);
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Witness(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let sent =
        meter(&mut world, move |packet| match typists.iter().find_map(|it| request_from(packet, *it)) {
            Some(Request::Submit { records, .. }) => records.0.len(),
            _ => 0,
        });
    let paste = world.set(typists[0], group, "paste", &noise(200_000));
    world.run_until("it is saved", |world| world.is_saved(paste));
    let paste_bytes = sent.take();
    let words = Vec::from_iter((0..60).map(|word| {
        world.run_for(ms(300));
        world.set(typists[word % 3], group, "word", &word.to_string())
    }));
    world.run_until("all are saved", |world| words.iter().all(|word| world.is_saved(*word)));
    assert!(sent.get() < 4 * paste_bytes, "they have sent {} bytes after {paste_bytes}", sent.get());
    world.stop_tampering();
    world.settle();
}

#[test]
fn an_edit_whose_premise_a_damaged_row_has_taken_is_saved_only_if_relays_have_that() {
    for does_relay_return in [false, true] {
        // A relay passes records on before its disk has them.
        let (mut world, [ann, cat], group) = read_a_lone_paste_and(1, |world| world.run_for(seconds(1)));
        world.isolate(ann);
        let edit = world.set(ann, group, "paste", "replaced");
        world.run_for(seconds(1));
        world.kill(ann);
        world.damage_row(ann, b"b");
        if does_relay_return {
            world.start(relay(0));
            world.run_for(seconds(30));
        }
        world.heal();
        world.start(ann);
        world.open(ann, group);
        let state = |world: &World| world.device(ann).edit_state(group.first_board(), edit).unwrap();
        assert!(world.run_within(seconds(300), |world| state(world) != EditState::Local));
        assert_eq!(state(&world) == EditState::Saved, does_relay_return);
        if does_relay_return {
            world.start(cat);
            world.run_until("she has it", |world| {
                world.board(cat, group).get("paste").is_some_and(|it| it == "replaced")
            });
        }
    }
}

#[test]
fn an_edit_waits_for_the_copy_of_its_premise_beside_a_marker_or_an_objection() {
    for case in ["marker", "objection"] {
        let (mut world, [ann, cat], group) = read_a_lone_paste(1);
        let (edit, board) = (world.set(ann, group, "word", "ann"), group.first_board());
        world.run_for(seconds(15));
        match case {
            "marker" => {
                world.act(ann, |core| core.mark_edits(board, tessellate_wire::StreamId([7; 8]))).unwrap()
            }
            _ => world.act(ann, |core| core.recover_board(board)).unwrap(),
        }
        let later = world.set(ann, group, "later", "ann");
        assert!(
            world.run_within(seconds(600), |world| world.is_saved(edit) && world.is_saved(later)),
            "{case}"
        );
        world.destroy(ann);
        world.start(cat);
        ["word", "paste", "later"].into_iter().for_each(|key| await_key(&mut world, cat, group, key));
    }
}

#[test]
fn an_edit_stays_unsaved_while_a_full_quota_keeps_out_the_copy_of_its_premise() {
    let (mut world, [ann, cat], group) = read_a_lone_paste_in(crate::space::with_quota(1_150_000), |_| {});
    let edit = world.set(ann, group, "word", "ann");
    world.run_for(seconds(15));
    let later = world.set(ann, group, "later", "ann");
    assert!(!world.run_within(seconds(600), |world| world.is_saved(edit) || world.is_saved(later)));
    assert!(crate::space::is_refused(&world, ann));

    world.limits.group_stored_bytes = 8 << 20;
    (1..5).for_each(|seat| world.restart(relay(seat)));
    assert!(world.run_within(seconds(300), |world| world.is_saved(later)), "it stays unsaved with room");
    world.destroy(ann);
    world.start(cat);
    ["word", "paste", "later"].into_iter().for_each(|key| await_key(&mut world, cat, group, key));
}
