//! A board comes back from the trash whole, and never from a purge.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tessellate_device::membership::{Change, Role};
use tessellate_device::{Code, Document, EditState, Error, Event, YrsDocument};
use tessellate_sim::{Dev, Fate, Message, Setup, World, ms, nth_board, relay};
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::{BoardId, BoardKey, Features, GroupId, Refusal, RelayId, Rng, Topic};
use yrs::{Map, ReadTxn, Transact};

use super::{create, create_boards, list, visit, write_and_close};
use crate::{add_member, await_key, cut_from_peers, pin, team};

const MINUTE: Duration = Duration::from_secs(60);

fn with_boards(setup: Setup) -> (World, [Dev; 2], GroupId, [BoardId; 2]) {
    let mut world = World::with(setup);
    let ([ann, bob], group) = team(&mut world);
    let boards = create_boards(&mut world, ann, group, 2);
    (world, [ann, bob], group, [boards[0], boards[1]])
}

#[track_caller]
fn purge(world: &mut World, admin: Dev, boards: &[BoardId]) -> u64 {
    let change = world.purge(admin, boards).unwrap();
    world.await_outcome(admin, change).unwrap().epoch
}

fn set_trashed(world: &mut World, device: Dev, board: BoardId, is_trashed: bool) {
    world.act(device, |core| core.set_trashed(board, is_trashed)).unwrap();
}

/// The further boards outside the trash and in it, once the device has asked relays.
fn lists(world: &mut World, device: Dev, group: GroupId) -> [Vec<BoardId>; 2] {
    world.run_for(ms(2_000));
    let lists = [world.synced_list(device, group), world.act(device, |core| core.trashed_boards(group))];
    lists.map(|list| list.iter().map(|info| info.id).filter(|id| !id.is_first()).collect())
}

fn is_held(world: &mut World, relay: RelayId, board: BoardId) -> bool {
    let store = world.store(world.federation().owner(relay, board.group.shard()));
    store.topics(&board.group.0, usize::MAX).iter().any(|topic| topic.board() == Some(board))
}

fn exported_keys(world: &World, device: Dev, board: BoardId) -> Vec<String> {
    let mut copy = YrsDocument::new(1);
    copy.apply(&world.device(device).export(board).unwrap().expect("it has a copy")).unwrap();
    let transaction = copy.doc().transact();
    let mut keys = Vec::from_iter(transaction.get_map("map").unwrap().keys(&transaction).map(String::from));
    keys.sort();
    keys
}

#[test]
fn a_board_comes_back_from_the_trash_whole_with_what_was_written_meanwhile() {
    // The trash needs no feature.
    let (mut world, [ann, bob], group, [board, other]) =
        with_boards(Setup { features: Features::NONE, ..Setup::new(1) });
    let blob = world.act(ann, |core| core.add_attachment(board, b"file")).unwrap();
    lists(&mut world, bob, group);
    world.isolate(bob);
    for device in [ann, bob, bob] {
        set_trashed(&mut world, device, board, true);
    }
    write_and_close(&mut world, bob, board, "late");
    world.run_for(ms(500));
    world.restart(bob);
    world.heal();
    world.run_for(ms(10_000));
    let cat = add_member(&mut world, ann, group, 2, Role::Editor);
    for device in [ann, bob, cat] {
        assert_eq!(lists(&mut world, device, group), [[other], [board]]);
    }
    (0..2).for_each(|_| set_trashed(&mut world, cat, board, false));
    for device in [ann, bob, cat] {
        assert_eq!(lists(&mut world, device, group).map(|list| list.len()), [2, 0]);
    }
    assert!(list(&mut world, cat, group).iter().any(|info| info.id == board && info.title == "board 0"));
    assert_eq!(visit(&mut world, cat, board), ["first", "late"]);
    world.run_until("it has the file", |world| {
        world.act(cat, |core| core.attachment(board, blob)).unwrap().is_some()
    });
    world.settle();
}

#[test]
fn a_call_that_is_not_allowed_or_names_no_board_changes_nothing() {
    let (mut world, [ann, bob], group, [board, _]) = with_boards(Setup::new(2));
    let viewer = add_member(&mut world, ann, group, 2, Role::Viewer);
    let ([stranger], unknown) = (world.add_users(), BoardId { group, key: BoardKey([7; 16]) });
    lists(&mut world, bob, group);
    let (before, epoch) = (lists(&mut world, ann, group), world.group(ann, group).unwrap().epoch);
    for (device, boards, code) in [
        (bob, vec![board], Code::NotAllowed),
        (viewer, vec![board], Code::NotAllowed),
        (stranger, vec![board], Code::NotMember),
        (ann, vec![board, group.first_board()], Code::Invalid),
        (ann, vec![board, group.index()], Code::Invalid),
        (ann, vec![board, unknown], Code::NotFound),
    ] {
        assert_eq!(world.purge(device, &boards).map_err(|error| error.code()), Err(code));
        let trashed = world.act(device, |core| core.set_trashed(boards[boards.len() - 1], device != bob));
        assert_eq!(trashed.map_err(|error| error.code()), if device == bob { Ok(None) } else { Err(code) });
    }
    assert_eq!((lists(&mut world, ann, group), world.group(ann, group).unwrap().epoch), (before, epoch));
    world.settle();
}

#[test]
fn no_unknown_board_is_renamed_and_no_purged_one_kept_current() {
    let (mut world, [ann, _], group, [board, other]) = with_boards(Setup::new(16));
    purge(&mut world, ann, &[board]);
    lists(&mut world, ann, group);
    let unknown = BoardId { group, key: BoardKey([7; 16]) };
    assert_eq!(world.act(ann, |core| core.rename_board(unknown, "Ghost")), Err(Error::NoSuchBoard));
    assert_eq!(world.act(ann, |core| core.keep_current(board, true)), Err(Error::Purged));
    assert_eq!(world.act(ann, |core| core.keep_current(board, false)), Ok(()));
    assert_eq!(lists(&mut world, ann, group), [vec![other], vec![]]);
}

#[test]
fn a_purge_needs_the_feature_and_leaves_devices_of_release_0_7_behind_until_they_are_upgraded() {
    let features = Features::of_federation().without(Features::TEAMS);
    let (mut world, [ann, bob], group, [board, other]) = with_boards(Setup { features, ..Setup::new(3) });
    assert_eq!(world.purge(ann, &[board]).map_err(|error| error.code()), Err(Code::NeedsUpgrade));
    world.install_release(bob, 5);
    world.turn_on(Features::of_federation()).unwrap();
    world.restart(ann);
    world.run_for(MINUTE);
    purge(&mut world, ann, &[board]);
    world.run_until("it needs an upgrade", |world| world.group(bob, group).unwrap().needs_upgrade);
    world.restart(bob);
    world.settle();
    assert_eq!(lists(&mut world, bob, group), [vec![other], vec![]]);
}

#[test]
fn a_purge_erases_a_board_with_its_files_and_versions_from_disks_and_buckets() {
    let (mut world, [ann, bob], group, [board, other]) =
        with_boards(Setup { buckets: RelayId::ALL[..3].into(), ..Setup::new(4) });
    let files =
        [board, other].map(|id| world.act(ann, |core| core.add_attachment(id, &[1; 600_000])).unwrap());
    world.open(ann, board);
    world.run_until("it is synced", |world| world.device(ann).board_status(board).is_synced);
    world.act(ann, |core| core.save_version(board, "kept")).unwrap();
    world.run_for(MINUTE);
    world.close(ann, board);
    visit(&mut world, bob, board);
    set_trashed(&mut world, ann, board, true);
    assert!(world.bucket(relay(0)).bytes() > 1_200_000);

    let epoch = purge(&mut world, ann, &[board]);
    world.run_for(ms(1_000));
    assert!(RelayId::ALL.into_iter().all(|relay| !is_held(&mut world, relay, board)));
    world.run_for(2 * MINUTE);
    assert!((0..3).all(|seat| (600_000..700_000).contains(&world.bucket(relay(seat)).bytes())));
    purge(&mut world, ann, &[board]);
    assert_eq!(world.group(ann, group).unwrap().epoch, epoch, "a repeat takes no epoch");

    world.restart(bob);
    let cat = add_member(&mut world, ann, group, 2, Role::Editor);
    for device in [ann, bob, cat] {
        assert_eq!(lists(&mut world, device, group), [vec![other], vec![]]);
        assert_eq!(world.act(device, |core| core.attachment(board, files[0])), Err(Error::Purged));
        assert_eq!(world.act(device, |core| core.set_trashed(board, false)), Err(Error::Purged));
        world.open(device, board);
        assert!(world.board(device, board).is_empty());
        assert_eq!(world.try_set(device, board, "more", "1"), Err(Error::Purged));
    }
    assert!(!world.has_ever_stored(cat, "board 0") && world.has_ever_stored(cat, "board 1"));
    world.run_until("it has the other file", |world| {
        world.act(cat, |core| core.attachment(other, files[1])).unwrap().is_some()
    });
    world.settle();
}

#[test]
fn work_that_crosses_a_purge_is_refused_and_can_be_exported_until_it_is_discarded() {
    for is_closed in [false, true] {
        let (mut world, [ann, bob], _, [board, _]) = with_boards(Setup::new(5));
        world.open(bob, board);
        await_key(&mut world, bob, board, "first");
        world.isolate(bob);
        let edit = world.set(bob, board, "late", "1");
        let file = world.act(bob, |core| core.add_attachment(board, b"late")).unwrap();
        if is_closed {
            world.close(bob, board);
        }
        purge(&mut world, ann, &[board]);
        world.heal();
        world.run_until("it is refused", |world| world.edit_state(edit) == Some(EditState::Refused));
        world.run_for(ms(500));
        assert_eq!(world.events(bob).contains(&Event::Purged { board }), !is_closed);
        world.close(bob, board);
        world.restart(bob);
        world.settle();
        let status = world.device(bob).board_status(board);
        assert_eq!((status.refused, status.refused_attachments), (1, 1));
        assert_eq!(world.act(bob, |core| core.attachment(board, file)), Ok(Some(b"late".into())));
        world.open(bob, board);
        assert_eq!(exported_keys(&world, bob, board), ["first", "late"]);
        world.act(bob, |core| core.discard_refused(board));
        world.close(bob, board);
        world.run_for(ms(500));
        world.open(bob, board);
        assert!(world.board(bob, board).is_empty());
    }
}

#[test]
fn a_newcomer_gets_no_purged_title_however_its_add_follows_the_purge() {
    for case in ["renamed", "queued", "killed"] {
        let (mut world, [ann, bob], group, [board, _]) = with_boards(Setup::new(12));
        let [cat] = world.add_users();
        lists(&mut world, bob, group);
        world.isolate(bob);
        world.act(bob, |core| core.rename_board(board, "board 0, renamed")).unwrap();
        world.restart(ann);
        let change = world.purge(ann, &[board]).unwrap();
        if case == "killed" {
            world.run_until("it has committed", |world| !is_held(world, relay(0), board));
            world.kill(ann);
        } else if case == "renamed" {
            world.await_outcome(ann, change).unwrap();
            world.run_for(ms(2_000));
            world.kill(ann);
            world.heal();
            world.run_for(ms(10_000));
        }
        world.start(ann);
        world.commit(ann, group, Change::Add { users: vec![world.user(cat)], role: Role::Viewer });
        world.run_until("it has joined", |world| world.is_member(cat, group));
        lists(&mut world, cat, group);
        assert!(world.has_ever_stored(cat, "board 1") && !world.has_ever_stored(cat, "board 0"), "{case}");
    }
}

#[test]
fn a_device_that_has_cleared_a_deleted_group_knows_its_purges_once_the_owner_brings_it_back() {
    let (mut world, [ann, bob], group, [board, _]) = with_boards(Setup::new(13));
    world.commit(ann, group, Change::SetOwner { user: world.user(ann) });
    purge(&mut world, ann, &[board]);
    world.commit(ann, group, Change::Delete);
    world.run_for(ms(2_000));
    world.act(bob, |core| core.clear_group(group)).unwrap();
    world.commit(ann, group, Change::Undelete);
    world.restart(bob);
    world.run_until("it is back", |world| world.is_member(bob, group));
    assert!(world.device(bob).is_purged(board));
}

#[test]
fn a_founder_purges_and_detaches_before_relays_have_agreed_on_its_space() {
    let (mut world, [ann, _], ..) = with_boards(Setup::new(17));
    world.isolate(ann);
    let (group, _) = world.create_group(ann);
    let [plain, trashed, detached] = ["a", "b", "c"].map(|title| create(&mut world, ann, group, title));
    set_trashed(&mut world, ann, trashed, true);
    let change = world.purge(ann, &[plain, trashed]).unwrap();
    world.detach(ann, detached, None).unwrap();
    world.run_for(ms(5_000));
    world.heal();
    world.await_outcome(ann, change).unwrap();
    assert!(world.device(ann).is_purged(plain) && world.device(ann).is_purged(trashed));
    world.run_until("it has moved", |world| world.device(ann).detached_to(detached).unwrap().is_some());
    world.settle();
}

#[test]
fn a_purge_waits_for_a_majority_across_a_restart() {
    let (mut world, [ann, _], _, [board, _]) = with_boards(Setup::new(6));
    (2..5).for_each(|seat| world.isolate(relay(seat)));
    let change = world.purge(ann, &[board]).unwrap();
    world.run_for(MINUTE);
    world.restart(ann);
    world.run_for(ms(5_000));
    assert!(!world.device(ann).is_purged(board) && is_held(&mut world, relay(0), board));
    world.heal();
    world.await_outcome(ann, change).unwrap();
    world.settle();
}

#[test]
fn a_purge_that_has_waited_erases_no_board_that_was_brought_back_meanwhile() {
    for case in ["offline", "restarted", "no majority", "by itself", "left there"] {
        let (mut world, [ann, bob], group, boards @ [board, _]) = with_boards(Setup::new(15));
        boards.into_iter().for_each(|board| set_trashed(&mut world, ann, board, true));
        for device in [ann, bob] {
            assert_eq!(lists(&mut world, device, group)[1].len(), 2);
        }
        match case {
            "no majority" => (2..5).for_each(|seat| world.isolate(relay(seat))),
            _ => world.isolate(ann),
        }
        let change = world.purge(ann, &boards).unwrap();
        world.run_for(ms(5_000));
        if case != "left there" {
            set_trashed(&mut world, if case == "by itself" { ann } else { bob }, board, false);
        }
        write_and_close(&mut world, bob, board, "later");
        world.run_for(MINUTE);
        if matches!(case, "restarted" | "left there") {
            world.restart(ann);
        }
        world.heal();
        let outcome = world.await_outcome(ann, change).map(drop).map_err(|why| why.code());
        if case == "left there" {
            assert_eq!(outcome, Ok(()));
            assert_eq!(lists(&mut world, bob, group), [[], []]);
        } else {
            assert_eq!(outcome, Err(Code::Superseded), "{case}");
            assert_eq!(lists(&mut world, bob, group), boards.map(|it| [it]));
            assert_eq!(visit(&mut world, ann, board), ["first", "later"]);
        }
        world.settle();
    }
}

#[test]
fn a_purge_by_an_admin_who_has_been_demoted_meanwhile_is_refused() {
    let (mut world, [ann, bob], group, [board, _]) = with_boards(Setup::new(7));
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Admin });
    world.run_for(ms(2_000));
    world.isolate(ann);
    let change = world.purge(ann, &[board]).unwrap();
    world.commit(bob, group, Change::SetRole { user: world.user(ann), role: Role::Editor });
    world.heal();
    assert_eq!(world.await_outcome(ann, change).map_err(|why| why.code()), Err(Code::Superseded));
    assert_eq!(visit(&mut world, bob, board), ["first"]);
}

#[test]
fn only_the_owner_purges_an_owned_space_even_if_an_admin_asked_before_it_had_one() {
    let (mut world, [ann, bob], group, [board, _]) = with_boards(Setup::new(14));
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Admin });
    lists(&mut world, bob, group);
    world.isolate(bob);
    let change = world.purge(bob, &[board]).unwrap();
    world.commit(ann, group, Change::SetOwner { user: world.user(ann) });
    world.heal();
    assert_eq!(world.await_outcome(bob, change).map_err(|why| why.code()), Err(Code::NotAllowed));
    assert_eq!(world.purge(bob, &[board]).map_err(|error| error.code()), Err(Code::NotAllowed));
    assert_eq!(visit(&mut world, bob, board), ["first"]);
    purge(&mut world, ann, &[board]);
    world.settle();
}

#[test]
fn a_relay_that_was_away_or_is_restored_does_not_bring_a_purged_board_back() {
    // After half a year, the relay and the device skip the purge's epoch by a checkpoint.
    for days in [0, 91] {
        let (mut world, [ann, bob], group, [board, _]) = with_boards(Setup::new(8));
        world.device_config.membership.checkpoint_every = 4;
        world.restart(ann);
        let restored = world.federation().owner(relay(2), group.shard());
        let backup = world.copy_disk(restored);
        cut_from_peers(&mut world, relay(1));
        pin(&mut world, bob, relay(1));
        world.cut(ann, relay(1));
        write_and_close(&mut world, bob, board, "only at one relay");
        purge(&mut world, ann, &[board]);
        for step in 1..=12 {
            if step % 6 == 0 {
                RelayId::ALL.into_iter().for_each(|relay| world.jump_clock(relay, days * 86_400, ms(0)));
            }
            world.run_for(ms(1_000));
            world.commit(ann, group, Change::Rotate);
        }
        assert!(is_held(&mut world, relay(1), board));
        world.heal();
        world.settle();
        let skips = world.skips();
        assert_eq!([skips.checkpoints_sent_to_relays > 0, skips.devices_resumed > 0], [days > 0; 2]);
        assert_eq!(world.device(bob).board_status(board).refused, 1);
        world.restore_disk(restored, backup);
        world.settle();
        world.wipe(restored);
        world.settle();
    }
}

#[test]
fn a_relays_word_purges_nothing() {
    let (mut world, [ann, bob], group, [board, _]) = with_boards(Setup::new(9));
    world.distrust(relay(1));
    let epoch = world.group(bob, group).unwrap().epoch + 1;
    world.tamper(move |packet| {
        if let (Message::ToDevice(message), Some(from)) = (&mut packet.message, packet.from.relay())
            && from == relay(1)
            && matches!(message, ToDevice::Saved(_) | ToDevice::Witness(_))
        {
            let (topic, operation) = (Topic::Board(board), Operation::Submit);
            *message = ToDevice::Refused { topic, operation, refusal: Refusal::Purged { epoch } };
        }
        Fate::Deliver
    });
    world.open(bob, board);
    let edit = world.set(bob, board, "second", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.stop_tampering();
    assert_eq!(visit(&mut world, ann, board), ["first", "second"]);
    world.settle();
}

#[test]
fn a_subdocuments_board_can_be_purged_too() {
    let (mut world, [ann, _], group, _) = with_boards(Setup::new(10));
    let board = nth_board(group, 1);
    write_and_close(&mut world, ann, board, "first");
    purge(&mut world, ann, &[board]);
    world.settle();
}

#[test]
fn boards_with_many_files_are_erased_in_steps_across_a_restart_and_their_neighbours_are_not() {
    let (mut world, [ann, _], group, _) = with_boards(Setup::new(11));
    let boards = [1, 2, 3, 4].map(|number| nth_board(group, number));
    for (board, files) in boards.into_iter().zip([600, 300, 3, 260]) {
        write_and_close(&mut world, ann, board, "first");
        (0..files).for_each(|_| _ = world.act(ann, |core| core.add_attachment(board, b"file")).unwrap());
    }
    world.run_for(MINUTE);
    purge(&mut world, ann, &[boards[0], boards[2], boards[3]]);
    let node = world.federation().owner(relay(0), group.shard());
    world.restart(node);
    world.settle();
    let topics = world.store(node).topics(&group.0, usize::MAX);
    assert_eq!(topics.iter().filter(|topic| topic.board() == Some(boards[1])).count(), 301);
}

fn play(seed: u64) {
    let (rng, mut setup) = (&mut Rng::seed_from_u64(seed), Setup::new(seed));
    (setup.limits.snapshot_after_records, setup.buckets) = (8, RelayId::ALL[..2].into());
    let mut world = World::with(setup);
    let (devices @ [ann, bob, _], group) = team(&mut world);
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Admin });
    let mut boards = create_boards(&mut world, ann, group, 3);
    for step in 0..120 {
        let (device, board) = (*devices.choose(rng).unwrap(), *boards.choose(rng).unwrap());
        let (place, node) = (*world.places().choose(rng).unwrap(), *world.nodes().choose(rng).unwrap());
        world.start(device);
        match rng.random_range(0..24) {
            0 => _ = world.purge(device, &[board]),
            1 => boards.push(create(&mut world, device, group, "more")),
            2 | 3 => _ = world.act(device, |core| core.set_trashed(board, rng.random())),
            4 | 5 => _ = world.act(device, |core| core.add_attachment(board, &[1; 200_000])),
            6 => _ = world.act(device, |core| core.save_version(board, "kept")),
            7 => world.isolate(place),
            8 | 9 => world.heal(),
            10 => world.power_off(place),
            11 | 12 => world.start(node),
            13 | 14 => world.close(device, board),
            15 => _ = world.try_change(device, group, Change::Rotate),
            _ => {
                world.open(device, board);
                let value = "x".repeat(*[1, 1, 1, 90_000].choose(rng).unwrap());
                _ = world.try_set(device, board, &step.to_string(), &value);
            }
        }
        world.run_for(ms(rng.random_range(0..600)));
    }
    world.settle();
    let cat = add_member(&mut world, ann, group, 3, Role::Viewer);
    world.settle();
    let trash = [ann, bob, cat].map(|device| lists(&mut world, device, group)[1].len());
    assert_eq!(trash, [trash[0]; 3]);
}

/// `PURGE_SEEDS=A..B` plays others.
#[test]
fn purges_cross_edits_files_and_faults() {
    let range = std::env::var("PURGE_SEEDS").unwrap_or("0..24".into());
    let (start, end) = range.split_once("..").unwrap();
    let seeds = (start.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    let failed: Vec<u64> = seeds.filter(|seed| std::panic::catch_unwind(|| play(*seed)).is_err()).collect();
    assert_eq!(failed, [0; 0]);
}
