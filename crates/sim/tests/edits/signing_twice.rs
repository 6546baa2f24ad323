//! A writer that signs two different edits under one number, or two updates with the same Yjs ids.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::SeedableRng;
use tessellate_device::membership::{Change, Role};
use tessellate_device::{Document, Event, YrsDocument};
use tessellate_sim::{Dev, Unsealed, World, relay};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{GroupId, Rng, StreamId, Topic, encode};
use yrs::{Map, MapPrelim, MapRef, ReadTxn, Transact, WriteTxn};

use crate::snapshots::{self, ask_for_snapshot, await_trim};
use crate::{add_member, count_events, cut_from_peers, move_to, pin, team};

const FORGED: &str = "forged";

/// The first update of this Yjs client.
pub fn setting(client: u64, key: &str, value: &str) -> Vec<u8> {
    YrsDocument::new(client).edit(|edit| edit.get_or_insert_map(FORGED).insert(edit, key, value)).1.unwrap()
}

pub fn sign(world: &mut World, writer: Dev, group: GroupId, stream: u8, update: &[u8]) {
    world.sign_as_first(writer, group, StreamId([stream; 8]), update, &mut Rng::seed_from_u64(1));
    world.run_for(Duration::from_millis(300));
}

pub fn newcomer(world: &mut World, admin: Dev, group: GroupId) -> Dev {
    let newcomer = add_member(world, admin, group, 4, Role::Viewer);
    world.open(newcomer, group);
    world.run_until("it is synced", |world| {
        world.device(newcomer).board_status(group.first_board()).is_synced
    });
    newcomer
}

/// The simulator's checks tell edits apart by their marks, which these lack. So they go to a map of their own.
fn forged(world: &World, device: Dev, group: GroupId) -> BTreeMap<String, String> {
    let transaction = world.device(device).document(group.first_board()).unwrap().doc().transact();
    let entries = transaction.get_map(FORGED).map(|map| {
        map.iter(&transaction).map(|(key, value)| (key.into(), value.to_string(&transaction))).collect()
    });
    entries.unwrap_or_default()
}

/// The forged keys of the board that they all hold.
pub fn common_keys(world: &World, group: GroupId, devices: &[Dev]) -> Vec<String> {
    let of = |device: &Dev| {
        (
            forged(world, *device, group),
            world.device(*device).board_state(group.first_board()).unwrap().encode(),
        )
    };
    assert!(devices.iter().all(|device| of(device) == of(&devices[0])), "the boards differ");
    forged(world, devices[0], group).into_keys().collect()
}

pub fn resets(world: &World, device: Dev) -> usize {
    count_events(world, device, |event| matches!(event, Event::Rebuilt { .. }))
}

/// Two members each read one of the edits first. If they are viewers, no honest writer is online.
fn keys_after_different_orders(edits: [(u8, Vec<u8>); 2]) -> Vec<String> {
    let [of_viewers, of_editors] = [Role::Viewer, Role::Editor].map(|role| keys_of_two(role, edits.clone()));
    assert_eq!(of_viewers, of_editors);
    of_viewers
}

fn keys_of_two(role: Role, edits: [(u8, Vec<u8>); 2]) -> Vec<String> {
    let mut world = World::new(1);
    let ([eve], group) = team(&mut world);
    let members = [0, 1].map(|seat| add_member(&mut world, eve, group, seat, role));
    for (seat, member) in members.into_iter().enumerate() {
        world.open(member, group);
        pin(&mut world, member, relay(seat));
    }
    world.run_for(Duration::from_secs(3));
    world.cut(relay(0), relay(1));
    for (seat, (stream, update)) in edits.into_iter().enumerate() {
        move_to(&mut world, eve, relay(seat));
        cut_from_peers(&mut world, relay(seat));
        sign(&mut world, eve, group, stream, &update);
    }
    assert_ne!(forged(&world, members[0], group), forged(&world, members[1], group));
    world.kill(eve);
    world.heal();
    world.run_for(Duration::from_secs(60));
    common_keys(&world, group, &members)
}

#[test]
fn large_edits_under_the_same_numbers_are_both_merged() {
    for bytes in [1, 60_000, 90_000] {
        let edits = [(7, setting(7, "a", &"a".repeat(60_000))), (7, setting(8, "b", &"b".repeat(bytes)))];
        assert_eq!(keys_after_different_orders(edits), ["a", "b"]);
    }
}

#[test]
fn members_that_get_the_two_in_different_orders_end_with_one_board() {
    assert_eq!(
        keys_after_different_orders([(7, setting(7, "key", "0")), (7, setting(7, "key", "1"))]),
        ["key"]
    );
}

#[test]
fn two_edits_under_one_number_both_count() {
    assert_eq!(
        keys_after_different_orders([(7, setting(7, "a", "0")), (7, setting(8, "b", "1"))]),
        ["a", "b"]
    );
}

#[test]
fn of_two_updates_with_the_same_ids_all_members_take_the_same() {
    assert_eq!(keys_after_different_orders([(7, setting(7, "b", "0")), (8, setting(7, "a", "1"))]), ["a"]);
}

/// The copy that loses has overwritten a value, which the snapshot has dropped.
#[test]
fn a_rival_of_what_a_snapshot_holds_leaves_members_and_newcomers_with_one_board() {
    let mut world = snapshots::world(2, 5_000);
    let ([ann, bob, eve], group) = team(&mut world);
    let viewer = newcomer(&mut world, ann, group);
    sign(&mut world, eve, group, 1, &setting(1, "b", "overwritten"));
    sign(&mut world, eve, group, 2, &setting(7, "b", "loses"));
    ask_for_snapshot(&mut world, ann, 0, group);
    await_trim(&mut world, group);
    sign(&mut world, eve, group, 2, &setting(7, "a", "wins"));
    world.run_for(Duration::from_secs(60));
    let first = newcomer(&mut world, ann, group);
    assert_eq!(common_keys(&world, group, &[ann, bob, viewer, first]), ["a"]);

    // Honest writers still confirm each other's snapshots, and that ends the matter.
    world.set(bob, group, "later", "1");
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(60));
    await_trim(&mut world, group);
    let second = newcomer(&mut world, ann, group);
    assert_eq!(common_keys(&world, group, &[ann, bob, viewer, first, second]), ["a"]);
    let before = resets(&world, viewer);
    world.set(bob, group, "last", "1");
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(60));
    assert_eq!([resets(&world, viewer), resets(&world, second)], [before, 0]);
}

/// A liar's second story shows old records to some members only, so a repeat must change nothing. The copy that has
/// won is overwritten, so that the snapshot holds only its place, or else lies in a deleted type and leaves not even that.
#[test]
fn a_rival_that_has_lost_in_a_snapshot_loses_when_it_is_read_again() {
    for is_nested in [false, true] {
        let mut world = snapshots::world(2, 5_000);
        let ([ann, bob, eve], group) = team(&mut world);
        let [outer, mut inner] = [2, 7].map(YrsDocument::new);
        let (_, shape) = outer.edit(|edit| {
            edit.get_or_insert_map(FORGED).insert(edit, "a", MapPrelim::from([("inner", "first")]));
        });
        let (shape, loser) = (shape.unwrap(), setting(7, "b", "loses"));
        inner.apply(&shape).unwrap();
        let (_, winner) = inner.edit(|edit| {
            let root = edit.get_or_insert_map(FORGED);
            let nested: MapRef = root.get(edit, "a").unwrap().cast().unwrap();
            if is_nested {
                nested.insert(edit, "inner", "wins")
            } else {
                root.insert(edit, "a", "wins")
            };
        });
        for (stream, update) in
            (0..).zip([&setting(1, "b", "stays"), &shape, &winner.unwrap(), &loser, &setting(9, "a", "last")])
        {
            sign(&mut world, eve, group, stream, update);
        }
        world.run_for(Duration::from_secs(20));
        ask_for_snapshot(&mut world, ann, 0, group);
        await_trim(&mut world, group);
        for _ in 0..2 {
            world.run_for(Duration::from_secs(30));
            assert_eq!(common_keys(&world, group, &[ann, bob]), ["a", "b"]);
            sign(&mut world, eve, group, 3, &loser);
        }
    }
}

/// Ann has dropped the overwritten value from her store by the time that the rival comes.
#[test]
fn a_member_gets_back_what_it_has_dropped_under_the_copy_that_loses() {
    let mut world = World::new(3);
    let ([ann, eve], group) = team(&mut world);
    sign(&mut world, eve, group, 1, &setting(1, "b", "overwritten"));
    sign(&mut world, eve, group, 2, &setting(7, "b", "loses"));
    for _ in 0..4 {
        world.set(ann, group, "large", &"x".repeat(40_000));
        world.run_for(Duration::from_secs(1));
    }
    world.restart(ann);
    sign(&mut world, eve, group, 3, &setting(7, "a", "wins"));
    world.run_for(Duration::from_secs(60));
    let newcomer = newcomer(&mut world, ann, group);
    assert_eq!(common_keys(&world, group, &[ann, newcomer]), ["a", "b"]);
    let before = resets(&world, ann);
    world.restart(ann);
    world.run_for(Duration::from_secs(60));
    assert_eq!(resets(&world, ann), before);
}

#[test]
fn a_removed_writer_cannot_edit_under_a_number_that_it_has_used() {
    let mut world = World::new(4);
    let ([ann, eve], group) = team(&mut world);
    sign(&mut world, eve, group, 7, &setting(7, "early", "1"));
    pin(&mut world, eve, relay(1));
    world.run_for(Duration::from_secs(30));
    cut_from_peers(&mut world, relay(1));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    sign(&mut world, eve, group, 7, &setting(8, "late", "1"));
    world.run_for(Duration::from_secs(10));
    world.heal();
    world.run_for(Duration::from_secs(60));
    let newcomer = newcomer(&mut world, ann, group);
    assert_eq!(common_keys(&world, group, &[ann, newcomer]), ["early"]);
}

/// Eve signs `early` as the start of a stream, if at all, and is removed and added again. She then signs another
/// start in her old epoch, and perhaps goes on from there.
fn keys_after_a_second_spell(
    seed: u64,
    has_early: bool,
    goes_on: bool,
    is_removed_again: bool,
) -> Vec<String> {
    let mut world = World::new(seed);
    let ([ann, eve], group) = team(&mut world);
    let (user, epoch) = (world.user(eve), |world: &World| world.group(eve, group).unwrap().epoch);
    let old = epoch(&world);
    if has_early {
        sign(&mut world, eve, group, 7, &setting(7, "early", "1"));
    }
    world.commit(ann, group, Change::Remove { user });
    world.commit(ann, group, Change::Add { users: vec![user], role: Role::Editor });
    world.run_for(Duration::from_secs(30));
    let (author, stream) = (world.device_id(eve), StreamId([7; 8]));
    let edit = |epoch, sequence, key| {
        let header = Header { kind: Kind::Edit, epoch, author, stream, sequence };
        let client = 8 + str::len(key) as u64;
        Unsealed { header, count: 1, plaintext: encode(&(0u8, setting(client, key, "1"))) }
    };
    let edits = [edit(old, 0, "rival"), edit(epoch(&world), 1, "next")];
    let rng = &mut Rng::seed_from_u64(seed);
    world.submit_forged(eve, Topic::Board(group.first_board()), &edits[..1 + usize::from(goes_on)], rng);
    world.run_for(Duration::from_secs(60));
    if is_removed_again {
        pin(&mut world, eve, relay(1));
        world.run_for(Duration::from_secs(30));
        cut_from_peers(&mut world, relay(1));
        world.commit(ann, group, Change::Remove { user });
        world.submit_forged(eve, Topic::Board(group.first_board()), &[edit(old, 0, "far too late")], rng);
        world.run_for(Duration::from_secs(10));
        world.heal();
        world.run_for(Duration::from_secs(60));
    }
    let newcomer = newcomer(&mut world, ann, group);
    common_keys(&world, group, &[ann, newcomer])
}

/// A newcomer takes whichever version it finds first for the start of the stream that goes on.
#[test]
fn a_writer_that_is_added_again_cannot_split_boards_with_a_number_from_before_its_removal() {
    for seed in 0..8 {
        assert_eq!(keys_after_a_second_spell(seed, true, true, seed >= 4), ["early", "next", "rival"]);
    }
    assert_eq!(keys_after_a_second_spell(8, true, false, true), ["early", "rival"]);
}

#[test]
fn what_a_writer_has_built_on_in_its_second_spell_still_counts_after_that() {
    assert_eq!(keys_after_a_second_spell(1, false, true, true), ["next", "rival"]);
    assert!(keys_after_a_second_spell(2, false, false, true).is_empty());
}

#[test]
fn a_newcomer_reads_a_removed_writers_rivals_before_it_is_synced_and_then_rests() {
    let mut world = World::new(6);
    let ([ann, eve], group) = team(&mut world);
    ["a", "b"].into_iter().for_each(|key| sign(&mut world, eve, group, 7, &setting(7, key, "1")));
    sign(&mut world, eve, group, 7, &setting(8, "c", "1"));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(Duration::from_secs(10));
    let newcomer = newcomer(&mut world, ann, group);
    assert_eq!(common_keys(&world, group, &[ann, newcomer]).len(), 2);
    let at_first = resets(&world, newcomer);
    world.run_for(Duration::from_secs(30));
    assert_eq!(resets(&world, newcomer), at_first);
}

#[test]
fn an_app_cannot_displace_content_by_using_a_client_id_again() {
    let mut world = World::new(5);
    let ([ann], group) = team(&mut world);
    let mut apply = |update| world.act(ann, |core| core.apply_edit(group.first_board(), update)).is_ok();
    assert_eq!(
        [("b", "0"), ("b", "0"), ("a", "1")].map(|(key, value)| apply(setting(7, key, value))),
        [true, true, false]
    );
}
