//! A saved edit outlives its author, although a lying relay has arranged for few others to hold it.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::log::Head;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::Header;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, Refusal, Topic};

use crate::snapshots::{await_trim, trimmed_at, world, write};
use crate::{add_member, await_key, message_to, meter, move_to, relay_of, team};

/// Relay 1 shows Eve's edit to Bob alone, and passes on Bob's as if they built on nothing. Eve is then gone.
fn show_only_to_bob(seed: u64) -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(seed);
    let ([ann, bob, eve], group) = team(&mut world);
    move_to(&mut world, eve, relay(1));
    world.distrust(relay(1));
    let hidden = world.device_id(eve);
    world.tamper(move |packet| match &mut packet.message {
        _ if packet.from.relay() != Some(relay(1)) => Fate::Deliver,
        Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { .. })) => Fate::Drop,
        Message::Peer(PeerMessage::Batch(batch)) => {
            for entry in
                batch.entries.iter_mut().filter(|entry| entry.topic == Topic::Board(group.first_board()))
            {
                if entry.run.records.iter().filter_map(Header::of).any(|header| header.author == hidden) {
                    return Fate::Drop;
                }
                entry.run.log.run ^= entry.run.after.position;
                (entry.run.after, entry.builds_on) = (Head::START, Default::default());
            }
            Fate::Deliver
        }
        _ => Fate::Deliver,
    });
    world.set(eve, group, "key", "eve");
    await_key(&mut world, bob, group, "key");
    world.destroy(eve);
    (world, [ann, bob], group)
}

#[test]
fn an_edit_is_not_saved_before_what_it_builds_on() {
    let interruptions: [fn(&mut World, Dev, GroupId); 4] = [
        |_, _, _| {},
        |world, bob, _| world.restart(bob),
        |world, bob, group| world.close(bob, group),
        |world, bob, group| {
            world.close(bob, group);
            world.restart(bob)
        },
    ];
    for (seed, interrupt) in (0..).zip(interruptions) {
        let (mut world, [ann, bob], group) = show_only_to_bob(seed);
        let edit = world.set(bob, group, "key", "bob");
        world.run_for(ms(50));
        interrupt(&mut world, bob, group);
        world.run_until("it is saved", |world| world.is_saved(edit));
        world.destroy(bob);
        await_key(&mut world, ann, group, "key");
        world.run_until("Ann has Bob's edit", |world| world.board(ann, group)["key"] == "bob");
    }
}

#[test]
fn an_edit_that_builds_on_nothing_recent_waits_for_nothing() {
    use yrs::{Map, WriteTxn};
    let (mut world, [_, bob], group) = show_only_to_bob(4);
    let edit = world.act(bob, |core| {
        let board = core.document(group.first_board()).unwrap();
        let (_, update) = board.edit(|edit| edit.get_or_insert_map("map").insert(edit, "other", "1"));
        core.submit_edit(group.first_board(), update.unwrap()).unwrap()
    });
    world.run_for(ms(500));
    assert_eq!(
        world.device(bob).edit_state(group.first_board(), edit),
        Ok(tessellate_device::EditState::Saved)
    );
}

#[test]
fn edits_that_build_on_each_other_are_saved_in_about_a_round_trip_while_a_relay_is_paused() {
    let mut world = World::new(6);
    let (writers, group) = team::<5>(&mut world);
    world.pause(relay(1));
    world.run_for(Duration::from_secs(5));
    let mut made = Vec::new();
    for step in 0..200 {
        made.push(world.set(writers[step % 5], group, "key", &step.to_string()));
        world.run_for(ms(25));
        assert!(step < 40 || world.is_saved(made[step - 10]), "edit {} took over 275 ms", step - 10);
    }
}

#[test]
fn saving_is_as_quick_as_before_once_the_nearest_relay_is_back() {
    let outages: [fn(&mut World); 2] = [|world| world.kill(relay(0)), |world| world.pause(relay(0))];
    for (outage, steps) in outages.into_iter().zip([100, 3]) {
        let mut world = World::new(8);
        let ([ann, bob], group) = team(&mut world);
        move_to(&mut world, ann, relay(1));
        let mut step = 0;
        let mut slowest_of = |world: &mut World, steps| {
            let times = (0..steps).map(|_| {
                step += 1;
                let (began, edit) =
                    (world.now(), world.set([ann, bob][step % 2], group, "key", &step.to_string()));
                world.run_until("it is saved", |world| world.is_saved(edit));
                world.now() - began
            });
            times.max().unwrap()
        };
        let before = slowest_of(&mut world, 20);
        outage(&mut world);
        slowest_of(&mut world, steps);
        if world.is_running(relay(0)) {
            world.resume(relay(0))
        } else {
            world.start(relay(0))
        }
        slowest_of(&mut world, 60);
        let after = slowest_of(&mut world, 20);
        assert!(after < before + ms(30), "{before:?} before, and {after:?} after");
    }
}

#[test]
fn an_edit_is_saved_although_no_witness_answers() {
    let mut world = World::new(7);
    let ([ann, bob], group) = team(&mut world);
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Witness(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.set(ann, group, "key", "ann");
    await_key(&mut world, bob, group, "key");
    let edit = world.set(bob, group, "key", "bob");
    assert!(world.run_within(Duration::from_secs(4), |world| world.is_saved(edit)));
}

/// Relay 0 is cut off with a saved edit. Its other signer has told a longer story since, which Bob has read.
pub fn with_a_saved_edit_under_a_trim() -> (World, Dev, GroupId) {
    let (mut world, bob, group) = with_a_saved_edit_in_a_shorter_story(world(5, 20));
    world.run_until("the others have trimmed", |world| {
        (1..5).all(|seat| trimmed_at(world, relay(seat), group) > 10)
    });
    (world, bob, group)
}

pub fn with_a_saved_edit_in_a_shorter_story(world: World) -> (World, Dev, GroupId) {
    with_stories_that_part_after(world, |world, eve, group| write(world, eve, group, 2))
}

/// `begin` makes the records that both stories share.
pub fn with_stories_that_part_after(
    mut world: World,
    begin: impl FnOnce(&mut World, Dev, GroupId),
) -> (World, Dev, GroupId) {
    let ([ann, bob, _, dan, eve], group) = team(&mut world);
    begin(&mut world, eve, group);
    world.run_for(Duration::from_secs(2));
    let liar = world.federation().owner(relay(4), group.shard());
    world.distrust(relay(4));
    world.shut_down(liar);
    let earlier = world.copy_disk(liar);
    world.start(liar);
    world.run_for(Duration::from_secs(20));
    [(ann, 1), (eve, 4)].into_iter().for_each(|(device, seat)| move_to(&mut world, device, relay(seat)));

    for other in [1, 2, 3].map(relay) {
        [0, 4].into_iter().for_each(|signer| world.cut(relay(signer), other));
    }
    let edit = world.set(eve, group, "saved", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.destroy(eve);
    world.heal();
    world.isolate(relay(0));
    world.restore_disk_unnoticed(liar, earlier);
    world.start(liar);
    move_to(&mut world, dan, relay(4));
    write(&mut world, dan, group, 40);
    (world, bob, group)
}

/// Bob has forgotten his hashes at that place, so he can neither match nor refute the one witness's head.
#[test]
fn a_sync_tells_of_a_returning_relays_edit_whose_place_the_others_have_trimmed() {
    let (mut world, bob, group) = with_a_saved_edit_under_a_trim();
    crate::claims::keep_records_at(&mut world, &[0]);
    crate::claims::keep_records_at(&mut world, &[1, 2, 3, 4]);
    world.heal();
    world.run_for(Duration::from_secs(1));
    assert!(crate::synced::has_when_synced(&mut world, bob, group, 5).is_some());
    assert_eq!(world.device(bob).board_status(group.first_board()).claimed_by, Some(relay(0)));
}

/// Its head looks the same to Bob, and its routine repair has yet to come to this board.
#[test]
fn a_relay_that_only_lags_there_is_caught_up_by_the_sync_and_makes_no_claim() {
    for lagging in [&[0][..], &[0, 4]] {
        let mut world = world(5, 20);
        let ([_, bob], group) = team(&mut world);
        write(&mut world, bob, group, 2);
        world.run_for(Duration::from_secs(2));
        world.tamper(move |packet| match &packet.message {
            Message::Peer(
                PeerMessage::Batch(_)
                | PeerMessage::Repair(RepairMessage::Changes(_))
                | PeerMessage::Witness { .. },
            ) if packet.to.relay().is_some_and(|to| lagging.contains(&to.index())) => Fate::Drop,
            _ => Fate::Deliver,
        });
        write(&mut world, bob, group, 5);
        world.run_for(Duration::from_secs(2));
        for _ in 0..2 {
            assert!(crate::synced::has_when_synced(&mut world, bob, group, 2).is_some());
            assert_eq!(world.device(bob).board_status(group.first_board()).claimed_by, None);
        }
        let [held, all] = [0, 1].map(|seat| crate::liars::logs_at(&mut world, relay(seat), group));
        assert_eq!(held, all);
    }
}

#[test]
fn a_returning_relay_keeps_a_saved_edit_whose_place_the_others_have_trimmed() {
    for restarts in [false, true] {
        let (mut world, bob, group) = with_a_saved_edit_under_a_trim();
        if restarts {
            world.restart(relay(0));
        }
        world.heal();
        await_trim(&mut world, group);
        await_key(&mut world, bob, group, "saved");
        world.settle();
    }
}

/// Bob is gone before he can publish what he built on, so Ann's document waits for it.
#[test]
fn a_writer_with_a_lasting_gap_visits_the_one_relay_that_holds_more() {
    let (mut world, [ann, bob], group) = show_only_to_bob(5);
    world.set(bob, group, "key", "bob");
    world.run_for(ms(300));
    world.destroy(bob);
    world.act(ann, |core| core.sync_board(group.first_board()));
    let has_gap = |world: &mut World| {
        world.device(ann).board_state(group.first_board()).unwrap().is_missing_dependencies()
    };
    world.run_for(Duration::from_secs(5));
    assert!(has_gap(&mut world));
    assert!(world.run_within(Duration::from_secs(40), |world| !has_gap(world)));
    assert_eq!(world.board(ann, group)["key"], "bob");
    world.run_until("it is home again", |world| relay_of(world, ann) == Some(relay(0)));
}

/// The lab once counted only events, and reported such edits as missing.
#[test]
fn a_board_tells_on_opening_of_the_edits_that_it_merged_after_it_was_closed() {
    let (mut world, [ann, bob], group) = show_only_to_bob(6);
    world.set(bob, group, "key", "bob");
    world.close(bob, group);
    let edit = world.set(ann, group, "late", "1");
    world.run_for(Duration::from_secs(10));
    world.isolate(bob);
    world.open(bob, group);
    let is_told = |event: &Event| matches!(event, Event::Merged { edits, .. } if edits.contains(edit));
    assert!(world.board(bob, group).contains_key("late") && !world.events(bob).iter().any(is_told));
    assert!(world.device(bob).merged_edits(group.first_board()).iter().any(|edits| edits.contains(edit)));
}

/// Beyond the tolerated faults: Eve's edit is saved at two relays, Bob reads it, and then she and both disks are lost.
fn lose_both_signers(bobs_role: Role, bytes: usize) {
    lose_both_signers_in(World::new(1), bobs_role, bytes);
}

fn lose_both_signers_in(mut world: World, bobs_role: Role, bytes: usize) {
    let ([ann, eve], group) = team(&mut world);
    let bob = add_member(&mut world, ann, group, 0, bobs_role);
    world.open(bob, group);
    move_to(&mut world, eve, relay(0));
    world.run_for(Duration::from_secs(2));
    world.kill(ann);
    (2..5).for_each(|seat| world.kill(relay(seat)));
    let edit = world.set(eve, group, "eve's", &"1".repeat(bytes));
    world.run_until("it is saved", |world| world.is_saved(edit));
    await_key(&mut world, bob, group, "eve's");
    world.destroy(eve);
    (0..2).for_each(|seat| world.wipe(relay(seat)));
    (0..5).for_each(|seat| world.start(relay(seat)));
    world.start(ann);
    world.open(ann, group);
    let has_it = |world: &mut World| world.board(ann, group).contains_key("eve's");
    assert!(world.run_within(Duration::from_secs(120), has_it), "nobody has handed it in");
}

#[test]
fn a_writer_hands_in_a_saved_edit_that_both_its_signers_have_lost() {
    lose_both_signers(Role::Editor, 1);
}

#[test]
fn a_viewer_hands_in_a_saved_edit_that_both_its_signers_have_lost() {
    lose_both_signers(Role::Viewer, 1);
}

#[test]
fn a_viewer_whose_store_loads_slowly_hands_in_a_large_edit() {
    let mut world = World::new(1);
    world.stores_load_slowly = true;
    lose_both_signers_in(world, Role::Viewer, 200_000);
}

/// The second is larger than a viewer's allowance.
#[test]
fn a_viewer_hands_in_a_large_edit_too() {
    lose_both_signers(Role::Viewer, 200_000);
    lose_both_signers(Role::Viewer, 3_000_000);
}

#[test]
fn a_viewer_can_hand_in_only_so_much_and_only_what_a_writer_has_signed() {
    let mut world = World::new(2);
    let ([ann, eve], group) = team(&mut world);
    let viewer = add_member(&mut world, ann, group, 0, Role::Viewer);
    let (topic, owner) = (Topic::of_group(group), world.federation().owner(relay(0), group.shard()));
    let [anns, eves] = [ann, eve].map(|writer| {
        let edit = world.set(writer, group, "key", &"x".repeat(10_000));
        world.run_for(Duration::from_secs(1));
        let store = world.store(owner);
        let runs = store.logs(&topic).into_iter().filter_map(|span| store.read(&topic, span.log, 0, 1));
        let records = runs.map(|run| run.records.iter().next().unwrap().to_vec());
        records.into_iter().find(|record| Header::of(record).unwrap().author == edit.author).unwrap()
    });
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(Duration::from_secs(1));
    let mut forged = anns.clone();
    forged[5_000] ^= 1;
    let mut refusals_of = |record: &[u8], times: usize, is_expected: fn(&Refusal) -> bool| {
        let refusals = meter(&mut world, move |packet| {
            matches!(message_to(packet, viewer), Some(ToDevice::Refused { refusal, .. }) if is_expected(refusal)).into()
        });
        for _ in 0..times {
            let submit =
                Request::Submit { topic, records: [record].into_iter().collect(), resend: true, frees: None };
            let message = Message::ToRelay(ToRelay::Request(submit));
            world.inject(Packet { from: viewer.into(), to: owner.into(), message });
            world.run_for(ms(100));
        }
        refusals.get()
    };
    assert_eq!(refusals_of(&eves, 1, |refusal| matches!(refusal, Refusal::ReadOnly { .. })), 1);
    assert_eq!(refusals_of(&forged, 1, |refusal| matches!(refusal, Refusal::Malformed(_))), 1);
    assert_eq!(refusals_of(&anns, 190, |_| true), 0);
    assert!(refusals_of(&anns, 30, |refusal| matches!(refusal, Refusal::Quota(_))) > 10);
}
