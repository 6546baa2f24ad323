//! Which deleted content a board keeps.

use tessellate_device::membership::Role;
use tessellate_sim::{Dev, World, ms};
use tessellate_wire::GroupId;
use yrs::{Doc, Map, Options, ReadTxn, StateVector, Transact};

use crate::{add_member, team};

fn export(world: &World, device: Dev, group: GroupId) -> Vec<u8> {
    world.device(device).board_state(group.first_board()).unwrap().encode()
}

fn holds(world: &World, device: Dev, group: GroupId, text: &str) -> bool {
    export(world, device, group).windows(text.len()).any(|window| window == text.as_bytes())
}

fn keeps_history(world: &World, device: Dev, group: GroupId) -> bool {
    world.device(device).board_state(group.first_board()).unwrap().keeps_history()
}

fn write_and_replace(world: &mut World, device: Dev, group: GroupId, text: &str) {
    [text, "replaced"]
        .into_iter()
        .for_each(|value| _ = world.set(device, group, text.get(..3).unwrap(), value));
}

#[test]
fn a_newcomer_that_asks_for_history_keeps_its_own_deletions_and_revives_no_earlier_one() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    write_and_replace(&mut world, ann, group, "the password");
    let bob = add_member(&mut world, ann, group, 1, Role::Editor);
    world.isolate(bob);
    world.open(bob, group);
    world.act(bob, |core| core.keep_history(group.first_board())).unwrap();
    write_and_replace(&mut world, bob, group, "a first draft");
    world.run_for(ms(100));
    world.restart(bob);
    world.settle();
    for device in [ann, bob] {
        assert!(keeps_history(&world, device, group) && holds(&world, device, group, "a first draft"));
        assert!(!holds(&world, device, group, "the password"));
    }
}

#[test]
fn a_plain_import_takes_over_neither_history_nor_the_keeping_of_it() {
    let mut world = World::new(2);
    let ([ann], original) = team(&mut world);
    world.act(ann, |core| core.keep_history(original.first_board())).unwrap();
    write_and_replace(&mut world, ann, original, "the password");
    assert!(holds(&world, ann, original, "the password"));
    let (file, copy) = (export(&world, ann, original), world.group_of(ann, &[]));
    world.act(ann, |core| core.import(copy.first_board(), &file, false)).unwrap();
    assert_eq!(world.board(ann, copy), world.board(ann, original));
    assert!(!keeps_history(&world, ann, copy) && !holds(&world, ann, copy, "the password"));
}

#[test]
fn an_import_that_shares_a_client_id_with_the_board_is_refused() {
    let file = |key: &str, values: &[&str]| {
        let doc = Doc::with_client_id(7);
        let map = doc.get_or_insert_map("map");
        values.iter().for_each(|value| _ = map.insert(&mut doc.transact_mut(), key, *value));
        doc.transact().encode_diff_v1(&StateVector::default())
    };
    let mut world = World::new(4);
    let ([ann], group) = team(&mut world);
    let mut import = |file: Vec<u8>| world.act(ann, |core| core.import(group.first_board(), &file, false));
    assert!(import(file("owner", &["ann"])).unwrap().is_some());
    for titles in [&["plan"][..], &["draft", "plan"]] {
        assert!(import(file("title", titles)).unwrap_err().to_string().contains("shared a client id"));
    }
    assert_eq!(import(file("owner", &["ann"])), Ok(None));

    // A driver keeps such an edit as refused. It does not pass for one that the board has by now.
    let refused = world.act(ann, |core| {
        core.keep_refused(group.first_board(), file("title", &["plan"]));
        core.review_refused(group.first_board());
        core.board_status(group.first_board()).refused
    });
    assert_eq!(refused, 1);
}

#[test]
fn a_second_import_brings_the_history_that_the_first_dropped() {
    let doc = Doc::with_options(Options { skip_gc: true, ..Options::default() });
    let map = doc.get_or_insert_map("map");
    ["version one", "version two"]
        .into_iter()
        .for_each(|text| _ = map.insert(&mut doc.transact_mut(), "key", text));
    let file = doc.transact().encode_diff_v1(&StateVector::default());
    for has_history_already in [false, true] {
        let mut world = World::new(3);
        let ([ann, bob], group) = team(&mut world);
        write_and_replace(&mut world, ann, group, "the password");
        world.act(ann, |core| core.import(group.first_board(), &file, false)).unwrap();
        if has_history_already {
            world.act(ann, |core| core.keep_history(group.first_board())).unwrap();
        }
        assert!(world.act(ann, |core| core.import(group.first_board(), &file, true)).unwrap().is_some());
        world.settle();
        assert!(holds(&world, bob, group, "version one") && !holds(&world, bob, group, "the password"));
        assert_eq!(world.act(bob, |core| core.import(group.first_board(), &file, true)).unwrap(), None);
    }
}
