//! Updates that a document must not be given as they come: out of their author's order, or past the rules of nesting.
//! A device takes these for a closed board, of which it knows nothing.

use std::time::Duration;

use tessellate_device::YrsDocument;
use tessellate_device::membership::Role;
use tessellate_sim::{Dev, World};
use tessellate_wire::{GroupId, encode};
use yrs::{Map, MapPrelim, MapRef, ReadTxn, Transact, WriteTxn};

use crate::{add_member, await_key, team};

fn set(document: &YrsDocument, key: &str) -> Vec<u8> {
    document.edit(|edit| edit.get_or_insert_map("map").insert(edit, key, "1")).1.unwrap()
}

fn send_unchecked(world: &mut World, writer: Dev, group: GroupId, updates: Vec<Vec<u8>>) {
    world.close(writer, group);
    for update in updates {
        world.act(writer, |core| core.apply_edit(group.first_board(), update)).unwrap();
    }
    world.run_for(Duration::from_secs(2));
}

fn reopen_offline(world: &mut World, device: Dev, group: GroupId) {
    world.isolate(device);
    world.close(device, group);
    world.open(device, group);
}

/// A removed writer's edit that is published again travels in another stream than the one before it.
#[test]
fn an_edit_in_another_stream_waits_for_its_authors_earlier_one() {
    let mut world = World::new(1);
    let ([ann, xavier, yara], group) = team(&mut world);
    let document = YrsDocument::new(7);
    let (first, second) = (set(&document, "first"), set(&document, "second"));
    send_unchecked(&mut world, yara, group, vec![second]);
    assert!(world.board(ann, group).is_empty());
    reopen_offline(&mut world, ann, group);
    assert!(world.board(ann, group).is_empty());
    send_unchecked(&mut world, xavier, group, vec![first]);
    world.heal();
    await_key(&mut world, ann, group, "second");
    assert!(world.board(ann, group).contains_key("first"));
}

/// Release 0.3 left such gaps.
#[test]
fn what_follows_a_gap_that_no_relay_can_fill_is_shown_once_synced_and_stays() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    let document = YrsDocument::new(7);
    let [_, second] = ["skipped", "second"].map(|key| set(&document, key));
    send_unchecked(&mut world, bob, group, vec![second]);
    world.act(ann, |core| core.sync_board(group.first_board()));
    world.run_until("it is synced", |world| world.device(ann).board_status(group.first_board()).is_synced);
    assert!(world.board(ann, group).contains_key("second"));
    reopen_offline(&mut world, ann, group);
    assert!(world.board(ann, group).contains_key("second"));
}

/// One update for each 400 levels, which is within the limit.
fn nested_maps(updates: usize) -> Vec<Vec<u8>> {
    let document = YrsDocument::new(7);
    let mut map = document.doc().get_or_insert_map("deep");
    let deepen =
        |_| document.edit(|edit| (0..400).for_each(|_| map = map.insert(edit, "n", MapPrelim::default())));
    (0..updates).map(deepen).map(|(_, update)| update.unwrap()).collect()
}

fn depth(world: &World, device: Dev, group: GroupId) -> usize {
    let transaction = world.device(device).document(group.first_board()).unwrap().doc().transact();
    let inner = |map: &MapRef| map.get(&transaction, "n")?.cast().ok();
    std::iter::successors(transaction.get_map("deep"), inner).count() - 1
}

#[test]
fn depth_that_builds_up_over_several_edits_is_refused() {
    let mut world = World::new(3);
    let ([ann], group) = team(&mut world);
    let [first, second] = nested_maps(2).try_into().unwrap();
    world.act(ann, |core| core.apply_edit(group.first_board(), first)).unwrap();
    let refusal = world.act(ann, |core| core.apply_edit(group.first_board(), second.clone())).unwrap_err();
    assert!(refusal.to_string().contains("nested more than 512 deep"), "{refusal}");
    assert!(world.act(ann, |core| core.import(group.first_board(), &second, false)).is_err());
}

#[test]
fn a_board_that_holds_deeper_types_opens_and_can_lose_them() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    send_unchecked(&mut world, bob, group, nested_maps(75));
    assert_eq!(depth(&world, ann, group), 512);
    world.act(ann, |core| {
        let (_, update) = core
            .document(group.first_board())
            .unwrap()
            .edit(|edit| edit.get_or_insert_map("deep").clear(edit));
        core.submit_edit(group.first_board(), update.unwrap()).unwrap()
    });
    world.set(ann, group, "key", "1");
    let newcomer = add_member(&mut world, ann, group, 3, Role::Viewer);
    world.settle();
    assert_eq!(depth(&world, newcomer, group), 0);
}

#[test]
fn text_in_an_array_is_refused_and_where_it_is_saved_not_shown() {
    let mut world = World::new(5);
    let ([ann, bob], group) = team(&mut world);
    let array = encode(&([1u8, 1, 50, 0, 0x27, 1], "map", "list", [0u8, 0]));
    let text = encode(&([1u8, 1, 80, 0, 4, 0, 50, 0], "😀", 0u8));
    world.act(ann, |core| core.apply_edit(group.first_board(), array)).unwrap();
    assert!(world.act(ann, |core| core.apply_edit(group.first_board(), text.clone())).is_err());
    send_unchecked(&mut world, bob, group, vec![text]);
    assert_eq!(world.board(ann, group)["list"], "[]");
}
