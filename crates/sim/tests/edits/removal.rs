//! A writer's last edits race its removal.

use std::time::Duration;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use tessellate_device::membership::{Change, Role};
use tessellate_device::{EditId, EditState, Event};
use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
use tessellate_storage::Store;
use tessellate_wire::device::ToDevice;
use tessellate_wire::fenced::Fenced;
use tessellate_wire::{GroupId, Rng};

use crate::{await_key, count_events, message_to, move_to, request_from, team, trimmed};

fn add_newcomer(world: &mut World, admin: Dev, group: GroupId) -> Dev {
    let [newcomer] = world.add_users();
    world.commit(admin, group, Change::Add { users: vec![world.user(newcomer)], role: Role::Viewer });
    world.open(newcomer, group);
    newcomer
}

/// Eve and Bob are alone with relay 4 while Eve is removed. She then edits, and Bob merges it.
pub fn merge_a_removed_writers_edit(seed: u64, bobs_role: Role) -> (World, [Dev; 3], GroupId) {
    let mut world = World::new(seed);
    let ([ann, bob, eve], group) = team(&mut world);
    if bobs_role == Role::Viewer {
        world.commit(ann, group, Change::SetRole { user: world.user(bob), role: bobs_role });
    }
    [bob, eve].into_iter().for_each(|device| move_to(&mut world, device, relay(4)));
    world.run_for(Duration::from_secs(2));
    world.partition(&[relay(4).into(), bob.into(), eve.into()]);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.set(eve, group, "late", "eve");
    await_key(&mut world, bob, group, "late");
    (world, [ann, bob, eve], group)
}

#[test]
fn all_members_end_with_one_board_that_holds_every_saved_edit() {
    for seed in 0..10 {
        let mut world = World::new(seed);
        let ([ann, bob, cat, eve], group) = team(&mut world);
        world.change(ann, group, Change::Remove { user: world.user(eve) });
        let mut last_edits = Vec::new();
        for step in 0..80 {
            last_edits.extend(world.try_set(eve, group, "shared", &format!("eve {step}")));
            world.set([bob, cat][step % 2], group, "shared", &step.to_string());
            world.run_for(ms(20 + seed));
        }
        assert!(last_edits.len() < 80 && last_edits.iter().any(|edit| world.is_saved(*edit)));
        add_newcomer(&mut world, ann, group);
        world.settle();
    }
}

#[test]
fn a_writer_that_merged_a_doubtful_edit_makes_it_count() {
    let (mut world, [ann, bob, _], group) = merge_a_removed_writers_edit(1, Role::Editor);
    world.settle();
    assert_eq!(count_events(&world, bob, |event| matches!(event, Event::Republished { .. })), 1);
    assert_eq!(world.board(ann, group)["late"], "eve");
}

#[test]
fn a_viewer_that_merged_a_doubtful_edit_sheds_it_even_after_a_restart() {
    let (mut world, [ann, bob, _], group) = merge_a_removed_writers_edit(2, Role::Viewer);
    world.run_for(Duration::from_secs(2));
    world.restart(bob);
    assert!(world.board(bob, group).contains_key("late"));
    world.settle();
    assert_eq!(count_events(&world, bob, |event| matches!(event, Event::Rebuilt { .. })), 1);
    assert!(world.board(ann, group).is_empty());
}

#[test]
fn a_doubtful_edit_counts_if_a_saved_edit_builds_on_it() {
    let (mut world, [ann, bob, _], group) = merge_a_removed_writers_edit(3, Role::Editor);
    let edit = world.set(bob, group, "late", "bob");
    world.heal();
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.power_off(bob);
    assert_eq!(count_events(&world, bob, |event| matches!(event, Event::Republished { .. })), 0);
    let newcomer = add_newcomer(&mut world, ann, group);
    for device in [ann, newcomer] {
        await_key(&mut world, device, group, "late");
        assert_eq!(world.board(device, group)["late"], "bob");
    }
    world.settle();
}

#[test]
fn an_edit_saved_by_a_minority_after_the_removal_counts() {
    let mut world = World::new(4);
    let ([ann, bob, _, eve], group) = team(&mut world);
    world.partition(&[relay(3).into(), relay(4).into(), eve.into()]);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    let edit = world.set(eve, group, "late", "eve");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.power_off(eve);
    world.heal();
    await_key(&mut world, bob, group, "late");
    add_newcomer(&mut world, ann, group);
    world.settle();
}

#[test]
fn a_fenced_edit_behind_one_that_does_not_count_is_republished_with_it() {
    let mut world = World::new(5);
    let ([ann, bob, eve], group) = team(&mut world);
    [bob, eve].into_iter().for_each(|device| move_to(&mut world, device, relay(4)));
    world.run_for(Duration::from_secs(2));
    // The first edit is held back, so the second alone reaches every relay before the removal.
    world.tamper(move |packet| request_from(packet, eve).map_or(Fate::Deliver, |_| Fate::Drop));
    world.set(eve, group, "first", "eve");
    world.run_for(ms(10));
    world.stop_tampering();
    world.set(eve, group, "second", "eve");
    world.run_for(ms(900));
    world.partition(&[relay(4).into(), bob.into(), eve.into()]);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    await_key(&mut world, bob, group, "second");
    world.settle();
    assert_eq!(world.board(ann, group).len(), 2);
}

#[test]
fn a_removed_author_proves_a_saved_edit_that_only_one_relay_fences() {
    let mut world = World::new(6);
    let ([ann, bob, _, eve], group) = team(&mut world);
    world.partition(&[relay(3).into(), relay(4).into(), eve.into()]);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    let edit = world.set(eve, group, "late", "eve");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(ms(100));
    world.power_off(eve);
    world.wipe(relay(4));
    // The other signer's pledge would make the author's proof needless.
    world.feed_node(world.federation().owner(relay(3), group.shard()), |core| {
        let rows = core.store_mut().scan(&b"p"[..]..b"q", usize::MAX);
        rows.iter().for_each(|(key, _)| core.store_mut().delete(key));
    });
    world.heal();
    world.run_for(Duration::from_secs(10));
    assert!(world.board(bob, group).is_empty());
    world.start(eve);
    await_key(&mut world, bob, group, "late");
    assert_eq!(world.device(eve).refused_edits(group.first_board()), Ok(Vec::new()));
    world.settle();
}

#[test]
fn a_doubtful_edit_that_no_relay_holds_is_handed_in_before_one_that_builds_on_it() {
    let (mut world, [ann, bob, eve], group) = merge_a_removed_writers_edit(7, Role::Editor);
    world.power_off(eve);
    world.wipe(relay(4));
    let edit = world.set(bob, group, "late", "bob");
    world.heal();
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.power_off(bob);
    assert_eq!(count_events(&world, bob, |event| matches!(event, Event::Republished { .. })), 0);
    await_key(&mut world, ann, group, "late");
    assert_eq!(world.board(ann, group)["late"], "bob");
    world.settle();
}

#[test]
fn an_owner_that_has_not_been_told_that_its_shards_moved_serves_no_removed_device() {
    let mut world = World::new(8);
    let ([ann, bob, eve], group) = team(&mut world);
    [bob, eve].into_iter().for_each(|device| move_to(&mut world, device, relay(4)));
    world.run_for(Duration::from_secs(1));
    let old_owner = world.federation().owner(relay(4), group.shard());
    world.move_shards(relay(4), &[1]);
    world.nodes().into_iter().filter(|node| *node != old_owner).for_each(|node| world.tell_map(node));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.set(bob, group, "secret", "bob");
    world.run_for(Duration::from_secs(1));
    assert!(world.board(eve, group).is_empty());
    world.settle();
}

/// A power cut keeps a random part of what is not synced, so this takes several seeds.
#[test]
fn a_reader_that_loses_power_and_is_removed_keeps_what_it_has_shown() {
    for seed in 0..32 {
        let mut world = World::new(seed);
        let ([ann, bob], group) = team(&mut world);
        world.run_for(Duration::from_secs(2));
        world.slow_disk(bob, Duration::from_secs(1));
        world.set(ann, group, "shown", "1");
        await_key(&mut world, bob, group, "shown");
        world.power_off(bob);
        world.commit(ann, group, Change::Remove { user: world.user(bob) });
        world.start(bob);
        world.settle();
        assert!(world.board(bob, group).contains_key("shown"), "its copy lacks an edit that it has shown");
    }
}

/// Neither of two copies knows of the other.
#[test]
fn a_removed_copy_does_not_deny_an_edit_that_its_twin_has_saved() {
    for is_original in [false, true] {
        let mut world = World::new(1);
        let ([ann, bob], group) = team(&mut world);
        world.isolate(bob);
        let edit = world.set(bob, group, "key", "1");
        world.run_for(Duration::from_secs(1));
        let backup = world.copy_device(bob);
        let (absent, twin) = if is_original { (bob, backup) } else { (backup, bob) };
        world.heal();
        world.isolate(absent);
        world.run_until("the twin has saved the edit", |world| world.is_saved(edit));
        world.destroy(twin);
        world.commit(ann, group, Change::Remove { user: world.user(absent) });
        world.heal();
        world.run_for(Duration::from_secs(60));
        assert!(world.board(ann, group).contains_key("key"), "the edit is lost");
        assert_is_saved(&mut world, absent, group, edit);
    }
}

#[test]
fn a_removed_writer_does_not_deny_an_edit_whose_receipts_were_lost() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.run_for(Duration::from_secs(5));
    (0..5).for_each(|seat| world.cut_one_way(relay(seat), bob));
    let edit = world.set(bob, group, "key", "1");
    await_key(&mut world, ann, group, "key");
    world.run_for(Duration::from_secs(10));
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.heal();
    world.run_for(Duration::from_secs(60));
    assert!(world.board(ann, group).contains_key("key"), "the edit is lost");
    assert_is_saved(&mut world, bob, group, edit);
}

#[test]
#[should_panic(expected = "a saved edit is called refused")]
fn nor_one_that_an_earlier_release_sent_as_a_blob() {
    let mut world = World::new(1);
    world.sends_edits_in_blobs = true;
    let ([ann, bob], group) = team(&mut world);
    world.isolate(bob);
    let edit = world.set(bob, group, "key", &"x".repeat(100_000));
    world.run_for(Duration::from_secs(1));
    let backup = world.copy_device(bob);
    world.kill(backup);
    world.heal();
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.destroy(bob);
    world.commit(ann, group, Change::Remove { user: world.user(backup) });
    world.start(backup);
    world.run_for(Duration::from_secs(60));
    assert!(world.board(ann, group).contains_key("key"), "the edit is lost");
    let state = world.device(backup).edit_state(group.first_board(), edit);
    assert_eq!(state, Ok(EditState::Saved), "a saved edit is called refused");
}

fn assert_is_saved(world: &mut World, author: Dev, group: GroupId, edit: EditId) {
    for _ in 0..2 {
        let device = world.device(author);
        assert_eq!(device.edit_state(group.first_board(), edit), Ok(EditState::Saved));
        assert!(!device.has_unsaved_work());
        world.restart(author);
    }
}

fn assert_is_kept_and_not_denied(world: &mut World, author: Dev, group: GroupId, edit: EditId) {
    for _ in 0..2 {
        let (device, board) = (world.device(author), group.first_board());
        let status = device.board_status(board);
        assert_eq!((status.refused, status.may_be_saved, device.may_be_saved(board, edit)), (1, 1, Ok(true)));
        assert!(device.has_unsaved_work() && device.refused_edits(board).unwrap().len() == 1);
        world.restart(author);
    }
}

#[test]
fn a_backup_that_may_still_read_finds_out_which_of_its_edits_were_saved() {
    for is_saved in [false, true] {
        let mut world = World::new(2);
        let ([ann, bob], group) = team(&mut world);
        (0..5).for_each(|seat| world.kill(relay(seat)));
        let edit = world.set(bob, group, "key", "1");
        world.run_for(Duration::from_secs(1));
        let backup = world.copy_device(bob);
        world.kill(backup);
        if !is_saved {
            world.kill(bob);
        }
        (0..5).for_each(|seat| world.start(relay(seat)));
        world.run_for(Duration::from_secs(30));
        assert_eq!(world.is_saved(edit), is_saved);
        world.destroy(bob);
        world.commit(ann, group, Change::SetRole { user: world.user(backup), role: Role::Viewer });
        world.start(backup);
        world.run_for(Duration::from_secs(30));
        let (device, board) = (world.device(backup), group.first_board());
        let status = device.board_status(board);
        assert_eq!((status.refused, status.may_be_saved), (usize::from(!is_saved), 0));
        let state = if is_saved { EditState::Saved } else { EditState::Refused };
        assert_eq!(
            (device.edit_state(board, edit), device.may_be_saved(board, edit)),
            (Ok(state), Ok(false))
        );
    }
}

/// Returns Ann, the backup, which is not running, and the edit in its outbox.
fn save_an_edit_that_a_backup_has(world: &mut World) -> ([Dev; 2], GroupId, EditId) {
    save_a_backups_edit_between(world, [0, 0])
}

/// With this many records of 40 KB before it in the outbox, and after it in the log.
fn save_a_backups_edit_between(world: &mut World, [before, after]: [u64; 2]) -> ([Dev; 2], GroupId, EditId) {
    let ([ann, bob], group) = team(world);
    world.set(ann, group, "key", "0");
    await_key(world, bob, group, "key");
    let fill = |world: &mut World, seed: u64| {
        world.set(bob, group, "filler", &Alphanumeric.sample_string(&mut Rng::seed_from_u64(seed), 40_000));
        world.run_for(ms(100));
    };
    world.isolate(bob);
    (0..before).for_each(|seed| fill(world, seed));
    let edit = world.set(bob, group, "key", "1");
    world.run_for(Duration::from_secs(1));
    let backup = world.copy_device(bob);
    world.kill(backup);
    world.heal();
    world.run_until("it is saved", |world| world.is_saved(edit));
    (0..after).for_each(|seed| fill(world, seed));
    world.run_for(Duration::from_secs(10));
    world.destroy(bob);
    world.commit(ann, group, Change::Remove { user: world.user(backup) });
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.board(ann, group)["key"], "1", "the edit is lost");
    ([ann, backup], group, edit)
}

#[test]
fn a_removed_backup_does_not_call_an_edit_refused_that_its_original_has_saved() {
    for seed in 0..8 {
        let mut world = World::new(seed);
        let ([_, backup], group, edit) = save_an_edit_that_a_backup_has(&mut world);
        start_and_find_saved(&mut world, backup, group, edit);
    }
}

/// One answer has room for neither the backup's records nor the way from them to the fences.
#[test]
fn a_removed_backup_finds_its_saved_edits_in_a_long_log() {
    let mut world = World::new(1);
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::SnapshotWanted { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let ([_, backup], group, edit) = save_a_backups_edit_between(&mut world, [60, 450]);
    let mut pages = 0;
    world.tamper(move |packet| {
        let Some(ToDevice::Fenced { fenced, .. }) = message_to(packet, backup) else { return Fate::Deliver };
        assert!(fenced.tallied.is_empty());
        pages += 1;
        if pages == 2 { Fate::Drop } else { Fate::Deliver }
    });
    world.start(backup);
    world.run_for(Duration::from_secs(60));
    assert_is_saved(&mut world, backup, group, edit);
}

fn start_and_find_saved(world: &mut World, backup: Dev, group: GroupId, edit: EditId) {
    world.start(backup);
    world.run_for(Duration::from_secs(30));
    let is_refusal = |event: &Event| matches!(event, Event::Edits { state: EditState::Refused, .. });
    assert_eq!(count_events(world, backup, is_refusal), 0, "it calls a saved edit refused");
    assert_is_saved(world, backup, group, edit);
}

#[test]
fn a_removed_backup_does_not_deny_an_edit_or_call_it_saved_on_weak_evidence() {
    let lies: [fn(&mut Fenced); 4] = [
        |fenced| *fenced = Fenced::default(),
        |fenced| fenced.fences = fenced.fences[..2].iter().cycle().take(6).cloned().collect(),
        |fenced| fenced.fences.iter_mut().for_each(|fence| fence.statement.epoch -= 1),
        |fenced| fenced.chains.iter_mut().for_each(|(after, _)| after.hash.0[0] ^= 1),
    ];
    for lie in lies {
        let mut world = World::new(1);
        let ([_, backup], group, edit) = save_an_edit_that_a_backup_has(&mut world);
        world.tamper(move |packet| {
            if let Message::ToDevice(ToDevice::Fenced { fenced, .. }) = &mut packet.message {
                lie(fenced);
            }
            Fate::Deliver
        });
        world.start(backup);
        world.run_for(Duration::from_secs(30));
        assert_is_kept_and_not_denied(&mut world, backup, group, edit);
    }
}

#[test]
fn a_removed_backup_finds_its_saved_edit_after_relays_have_erased_the_record() {
    for is_forged in [false, true] {
        let mut world = trimmed::world(1, |_| {});
        let ([ann, backup], group, edit) = save_an_edit_that_a_backup_has(&mut world);
        trimmed::snapshot(&mut world, ann, group);
        trimmed::pass_hours(&mut world, 48);
        world.tamper(move |packet| {
            if let Message::ToDevice(ToDevice::Fenced { fenced, .. }) = &mut packet.message {
                assert!(fenced.records.0.is_empty());
                fenced.tallied[0].counts[0].1 += u64::from(is_forged);
            }
            Fate::Deliver
        });
        if !is_forged {
            world.allow_idle_tamper();
        }
        if is_forged {
            world.start(backup);
            world.run_for(Duration::from_secs(30));
            assert_is_kept_and_not_denied(&mut world, backup, group, edit);
        } else {
            start_and_find_saved(&mut world, backup, group, edit);
        }
    }
}

#[test]
fn a_removed_writer_does_not_call_its_late_edit_saved_though_every_relay_holds_it() {
    let (mut world, [_, _, eve], group) = merge_a_removed_writers_edit(1, Role::Viewer);
    world.end_faults();
    world.run_for(Duration::from_secs(30));
    world.restart(eve);
    world.run_for(Duration::from_secs(30));
    assert_eq!(world.device(eve).board_status(group.first_board()).refused, 1);
}
