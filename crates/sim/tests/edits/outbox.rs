//! What becomes of own edits.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_device::{EditState, Error, Event};
use tessellate_sim::{Dev, Fate, Place, World, ms, relay};
use tessellate_wire::Topic;
use tessellate_wire::device::{Request, ToDevice};

use crate::{
    await_key, count_events, cut_from_peers, message_to, meter, move_to, pin, relay_of, request_from, team,
};

fn sent_epochs(world: &World, device: Dev) -> Vec<u64> {
    let sent = world.events(device).iter();
    sent.filter_map(|event| if let Event::Sent { epoch, .. } = event { Some(*epoch) } else { None }).collect()
}

#[test]
fn an_edit_leaves_before_it_reaches_the_devices_own_disk() {
    let mut forgotten = 0;
    for seed in 1..9 {
        let mut world = World::new(seed);
        let ([ann, bob], group) = team(&mut world);
        world.run_for(Duration::from_secs(2));
        let edit = world.set(ann, group, "key", "1");
        assert!(world.run_within(ms(1), |world| sent_epochs(world, ann).len() == 1));
        assert_eq!(world.edit_state(edit), None, "it is not synced yet");
        world.power_off(ann);
        await_key(&mut world, bob, group, "key");
        world.start(ann);
        // A power loss may or may not keep an unsynced write.
        let is_kept = world.board(ann, group).contains_key("key");
        let expected = if is_kept { Ok(EditState::Local) } else { Err(Error::UnknownEdit) };
        assert_eq!(world.device(ann).edit_state(group.first_board(), edit), expected);
        forgotten += usize::from(!is_kept);
        world.settle();
        assert!(world.board(ann, group).contains_key("key"), "it comes back from the relays");
    }
    assert!(forgotten > 0, "no seed lost the write");
}

#[test]
fn a_burst_of_edits_in_one_turn_shares_a_record() {
    use yrs::{Map, WriteTxn};
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let edits: Vec<_> = world.act(ann, |core| {
        let set = |key: u32| {
            let ((), update) = core.document(group.first_board()).unwrap().edit(|transaction| {
                transaction.get_or_insert_map("map").insert(transaction, key.to_string(), "imported");
            });
            core.submit_edit(group.first_board(), update.unwrap()).unwrap()
        };
        (0..100).map(set).collect()
    });
    world.run_until("each is saved", |world| {
        edits
            .iter()
            .all(|edit| world.device(ann).edit_state(group.first_board(), *edit) == Ok(EditState::Saved))
    });
    await_key(&mut world, bob, group, "99");
    assert_eq!((sent_epochs(&world, ann).len(), world.board(bob, group).len()), (1, 100));
}

#[test]
fn edits_made_offline_are_sealed_in_the_newest_epoch_and_share_a_record() {
    let mut world = World::new(2);
    let ([ann, bob, eve], group) = team(&mut world);
    world.isolate(bob);
    world.run_until("it is offline", |world| relay_of(world, bob).is_none());
    let edits: Vec<_> = (0..50).map(|key| world.set(bob, group, &key.to_string(), "1")).collect();
    let removal = world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.restart(bob);
    world.settle();
    assert!(edits.into_iter().all(|edit| world.is_saved(edit)));
    assert_eq!(sent_epochs(&world, bob), [removal.epoch]);
    assert_eq!(world.board(ann, group).len(), 50);
}

#[test]
fn lost_receipts_cause_repeats_that_readers_drop() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    world.tamper(move |packet| match message_to(packet, ann) {
        Some(ToDevice::Saved(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let edit = world.set(ann, group, "key", "1");
    world.run_until("it is sent three times", |world| sent_epochs(world, ann).len() >= 3);
    assert_eq!(world.edit_state(edit), Some(EditState::Local));
    world.stop_tampering();
    world.settle();
    assert_eq!(count_events(&world, bob, |event| matches!(event, Event::Merged { .. })), 1);
}

#[test]
fn a_throttled_writer_keeps_its_edits_and_their_order() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    world.limits.device_requests_per_s = 10;
    world.restart(relay(0));
    pin(&mut world, ann, relay(0));
    world.run_for(Duration::from_secs(10));
    for value in 0..300 {
        world.set(ann, group, "key", &value.to_string());
        world.run_for(ms(5));
    }
    world.settle();
    assert!(count_events(&world, ann, |event| matches!(event, Event::Throttled { .. })) > 0);
    assert_eq!(world.board(bob, group)["key"], "299");
}

#[test]
fn a_demoted_editor_can_export_its_refused_edits_and_loses_them_from_the_board() {
    let mut world = World::new(5);
    let ([ann, bob], group) = team(&mut world);
    let saved = world.set(bob, group, "saved", "1");
    world.run_until("it is saved", |world| world.is_saved(saved));
    world.isolate(bob);
    world.run_until("it is offline", |world| relay_of(world, bob).is_none());
    let late = world.set(bob, group, "late", "1");
    let user = world.user(bob);
    world.commit(ann, group, Change::SetRole { user, role: Role::Viewer });
    world.settle();
    assert_eq!(world.edit_state(late), Some(EditState::Refused));
    assert_eq!(world.board(bob, group).into_keys().collect::<Vec<_>>(), ["saved"]);
    let refused = world.device(bob).refused_edits(group.first_board()).unwrap();
    assert_eq!(refused.iter().map(|(edit, _)| *edit).collect::<Vec<_>>(), [late]);

    world.commit(ann, group, Change::SetRole { user, role: Role::Editor });
    world.settle();
    world.set(bob, group, "again", "1");
    await_key(&mut world, ann, group, "again");
}

#[test]
fn an_unsaved_edit_that_another_member_built_on_is_handed_in() {
    type Stop = fn(&mut World, Dev);
    let stops: [Option<Stop>; 3] = [None, Some(World::kill), Some(World::power_off)];
    for stop_builder in stops {
        let mut world = World::new(6);
        let ([ann, bob, cat], group) = team(&mut world);
        move_to(&mut world, bob, relay(0));
        world.run_for(Duration::from_secs(2));
        cut_from_peers(&mut world, relay(0));
        world.set(ann, group, "first", "1");
        await_key(&mut world, bob, group, "first");
        world.power_off(ann);
        world.wipe(relay(0));
        let second = world.set(bob, group, "first", "2");
        if let Some(stop) = stop_builder {
            world.run_until("it is on disk", |world| world.edit_state(second) == Some(EditState::Local));
            stop(&mut world, bob);
            assert!(!world.board(cat, group).contains_key("first"), "only Bob's disk has the first edit");
            world.start(bob);
        }
        world.run_until("the second edit is saved", |world| world.is_saved(second));
        world.power_off(bob);
        await_key(&mut world, cat, group, "first");
        assert_eq!(world.board(cat, group)["first"], "2");
        world.settle();
    }
}

#[test]
fn a_store_that_fails_stops_the_device_before_anything_more_leaves() {
    let mut world = World::new(7);
    let ([ann, bob], group) = team(&mut world);
    world.run_for(Duration::from_secs(2));
    let submits = meter(&mut world, move |packet| {
        usize::from(matches!(request_from(packet, ann), Some(Request::Submit { topic: Topic::Board(_), .. })))
    });
    world.fail_store(ann, 0);
    let lost = world.set(ann, group, "lost", "1");
    world.run_for(Duration::from_secs(5));
    assert_eq!(count_events(&world, ann, |event| matches!(event, Event::Failed(_))), 1);
    assert_eq!(submits.get(), 0);
    world.restart(Place::from(ann));
    assert_eq!(world.device(ann).edit_state(group.first_board(), lost), Err(Error::UnknownEdit));
    world.set(ann, group, "kept", "1");
    world.settle();
    assert_eq!(world.board(bob, group).into_keys().collect::<Vec<_>>(), ["kept"]);
}

#[test]
fn an_edit_is_not_saved_while_one_before_it_is_lost() {
    let mut world = World::new(8);
    let ([ann, _], group) = team(&mut world);
    world.run_for(Duration::from_secs(2));
    world.tamper(move |packet| request_from(packet, ann).map_or(Fate::Deliver, |_| Fate::Drop));
    let swallowed = world.set(ann, group, "key", "1");
    world.run_for(ms(50));
    world.stop_tampering();
    let proofs = meter(&mut world, move |packet| {
        usize::from(matches!(message_to(packet, ann), Some(ToDevice::Saved(_))))
    });
    let next = world.set(ann, group, "key", "2");
    world.run_for(Duration::from_secs(1));
    assert_eq!(proofs.get(), 1);
    assert!(!world.is_saved(swallowed) && !world.is_saved(next));
    world.settle();
    assert!(world.is_saved(next));
}

#[test]
fn a_board_with_refused_edits_is_rebuilt_before_it_can_be_edited_again() {
    let mut world = World::new(9);
    let ([ann, bob], group) = team(&mut world);
    world.isolate(bob);
    let late = world.set(bob, group, "key", "refused");
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.heal();
    world.run_until("it is refused", |world| world.edit_state(late) == Some(EditState::Refused));
    world.close(bob, group);
    world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
    world.run_until("Bob is back", |world| world.is_member(bob, group));
    world.open(bob, group);
    world.set(bob, group, "key", "again");
    world.settle();
    assert_eq!(world.board(ann, group)["key"], "again");
}

#[test]
fn an_edit_that_was_saved_after_a_restart_is_not_sent_again_after_the_next() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    world.isolate(ann);
    world.set(ann, group, "key", "1");
    world.run_for(Duration::from_secs(2));
    world.restart(ann);
    world.heal();
    world.settle();
    world.run_for(Duration::from_secs(10));
    let submissions = world.meter_or_none(move |packet| {
        matches!(request_from(packet, ann), Some(Request::Submit { topic: Topic::Board(_), .. })).into()
    });
    world.restart(ann);
    world.run_for(Duration::from_secs(10));
    assert_eq!(submissions.get(), 0);
}
