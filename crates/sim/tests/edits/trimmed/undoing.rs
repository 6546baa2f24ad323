//! A wrong snapshot can be undone for a day, and for a day more once a member has objected.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_device::{Batch, Event, Store, YrsDocument};
use tessellate_sim::{Dev, Fate, Message, World, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::log::records_under;
use tessellate_wire::{GroupId, RelayId};

use super::{add_attachment, change_user, pass_hours, race, relays_with, remove_attachment, snapshot, world};
use crate::snapshots::{
    absent_viewer, ask_for_snapshot, blobs, notice_from, parse_notice, trimmed_at, write,
};
use crate::{add_member, await_key, count_events, meter, request_from, team};

const MINUTE: Duration = Duration::from_secs(60);

/// Until they close the board, these writers' snapshots lose all that it holds now.
pub fn spoil(world: &mut World, writers: &[Dev], group: GroupId) {
    let erasing = world.expect_wrong_snapshots(writers[0], group);
    for writer in writers {
        world.act(*writer, |core| core.spoil_snapshots(group.first_board(), erasing.clone()));
    }
}

/// The edit is in a snapshot whose records are erased, and the next snapshot loses it.
pub fn lose_an_edit(world: &mut World, faulty: &[Dev], group: GroupId) {
    world.set(faulty[0], group, "early", "1");
    snapshot(world, faulty[0], group);
    pass_hours(world, 25);
    spoil(world, faulty, group);
    write(world, faulty[0], group, 40);
    snapshot(world, faulty[0], group);
}

pub fn open(world: &mut World, device: Dev, group: GroupId) {
    world.start(device);
    world.open(device, group);
    world.run_until("it is synced", |world| world.device(device).board_status(group.first_board()).is_synced);
}

pub fn has_edit(world: &World, device: Dev, group: GroupId) -> bool {
    world.board(device, group).contains_key("early")
}

fn rebuilds(world: &World, device: Dev) -> usize {
    count_events(world, device, |event| matches!(event, Event::Rebuilt { .. }))
}

fn erased(world: &mut World, group: GroupId) -> u64 {
    RelayId::ALL.map(|relay| trimmed_at(world, relay, group)).into_iter().max().unwrap()
}

/// The writer goes on getting each snapshot wrong.
#[test]
fn a_wrong_snapshot_of_a_boards_only_writer_destroys_no_saved_edit() {
    let mut world = world(1, |limits| limits.snapshot_after_records = 20);
    let ([ann], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    let edit = world.set(ann, group, "early", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    spoil(&mut world, &[ann], group);
    write(&mut world, ann, group, 40);
    world.run_for(MINUTE);
    open(&mut world, viewer, group);
    await_key(&mut world, viewer, group, "d0 39");
    assert!(!has_edit(&world, viewer, group), "the snapshot is right");
    world.recover(viewer, group);
    world.run_for(MINUTE);
    assert!(has_edit(&world, viewer, group), "a saved edit is gone");
    world.kill(viewer);
    write(&mut world, ann, group, 40);
    world.run_for(MINUTE);
    open(&mut world, viewer, group);
    assert!(has_edit(&world, viewer, group), "the writer's next snapshot has taken it again");
    world.settle();
}

#[test]
fn after_one_objection_every_member_gets_the_edit_back_and_right_boards_are_left_alone() {
    let mut world = world(2, |_| {});
    let ([ann, bob], group) = team(&mut world);
    let [objector, online, away] = [(); 3].map(|()| absent_viewer(&mut world, ann, group));
    lose_an_edit(&mut world, &[ann, bob], group);
    let newcomer = add_member(&mut world, ann, group, 3, Role::Editor);
    for device in [objector, online, away, newcomer] {
        open(&mut world, device, group);
        assert!(!has_edit(&world, device, group), "the snapshot is right");
    }
    world.kill(away);
    // The person's objection is to be the only one.
    [ann, bob].into_iter().for_each(|signer| world.act(signer, |core| core.waive_audit(group.first_board())));
    pass_hours(&mut world, 20);
    for writer in [ann, bob] {
        world.restart(writer);
        open(&mut world, writer, group);
    }
    world.recover(objector, group);
    [objector, online, newcomer].into_iter().for_each(|device| await_key(&mut world, device, group, "early"));

    for _ in 0..2 {
        snapshot(&mut world, newcomer, group);
        pass_hours(&mut world, 25);
    }
    let latecomer = add_member(&mut world, ann, group, 4, Role::Viewer);
    for device in [away, latecomer] {
        open(&mut world, device, group);
        assert!(has_edit(&world, device, group), "a saved edit is gone");
    }
    assert_eq!([ann, bob, objector, online].map(|device| rebuilds(&world, device)), [0, 0, 1, 1]);
    world.settle();
}

/// Without that row, nothing would tell the device to read its board afresh once the snapshot is undone.
#[test]
fn a_store_that_no_longer_says_which_snapshots_its_board_rests_on_is_reported_as_damaged() {
    let mut world = world(2, |_| {});
    let ([ann], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    lose_an_edit(&mut world, &[ann], group);
    open(&mut world, viewer, group);
    let (key, sound) = world.device(viewer).store().scan(b"Z").unwrap().remove(0);
    let damaged = [&[sound[0] ^ 1], &sound[1..]].concat();
    let opens = [Some(sound), Some(damaged), None].map(|value| {
        let mut store = world.device(viewer).store().clone();
        store.write(Batch::from([(key.clone(), value)])).unwrap();
        let device = world.open_store_as(viewer, store);
        device.and_then(|mut device| device.open_board(group.first_board(), YrsDocument::new(1))).is_ok()
    });
    assert_eq!(opens, [true, false, false]);
}

#[test]
fn each_users_objection_holds_a_trim_for_a_day_and_only_once() {
    let mut world = world(3, |_| {});
    let ([ann], group) = team(&mut world);
    let [first, second] = [(); 2].map(|()| absent_viewer(&mut world, ann, group));
    lose_an_edit(&mut world, &[ann], group);
    world.kill(ann);
    let before = erased(&mut world, group);
    pass_hours(&mut world, 20);
    open(&mut world, first, group);
    world.recover(first, group);
    world.wipe(relay(2));
    world.start(relay(2));
    world.run_for(MINUTE);

    pass_hours(&mut world, 20);
    open(&mut world, second, group);
    assert!(has_edit(&world, second, group), "a snapshot that is objected to is loaded");
    world.recover(second, group);
    pass_hours(&mut world, 20);
    let posts = world.meter_or_none(move |packet| {
        usize::from(matches!(request_from(packet, first), Some(Request::Notice { .. })))
    });
    world.recover(first, group);
    assert_eq!((erased(&mut world, group), posts.get()), (before, 0));
    pass_hours(&mut world, 5);
    assert!(RelayId::ALL.into_iter().all(|relay| trimmed_at(&mut world, relay, group) > before));
}

#[test]
fn an_objection_that_comes_too_late_costs_no_device_its_good_copy() {
    let mut world = world(4, |_| {});
    let ([ann], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    world.set(ann, group, "early", "1");
    write(&mut world, ann, group, 40);
    snapshot(&mut world, ann, group);
    open(&mut world, viewer, group);
    spoil(&mut world, &[ann], group);
    snapshot(&mut world, ann, group);
    pass_hours(&mut world, 25);
    world.recover(viewer, group);
    world.run_for(MINUTE);
    assert!(has_edit(&world, viewer, group) && rebuilds(&world, viewer) == 0);
}

#[test]
fn a_newcomers_objection_shows_it_nothing_from_before_its_joining() {
    let mut world = world(5, |_| {});
    let ([ann], group) = team(&mut world);
    lose_an_edit(&mut world, &[ann], group);
    let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
    world.kill(ann);
    open(&mut world, guest, group);
    world.recover(guest, group);
    assert!(!has_edit(&world, guest, group));
    open(&mut world, ann, group);
    await_key(&mut world, guest, group, "early");
    assert_eq!(count_events(&world, guest, |event| matches!(event, Event::Merged { .. })), 0);
    world.settle();
}

/// The writers' programs are replaced by sound ones.
pub fn mend(world: &mut World, writers: &[Dev], group: GroupId) {
    for writer in writers {
        world.restart(*writer);
        open(world, *writer, group);
    }
}

/// Whether a user who joins once all that was retained is erased gets the edit.
pub fn latecomer_has_edit(world: &mut World, admin: Dev, group: GroupId) -> bool {
    world.run_for(2 * MINUTE);
    (0..2).for_each(|_| pass_hours(world, 25));
    let latecomer = add_member(world, admin, group, 4, Role::Viewer);
    open(world, latecomer, group);
    has_edit(world, latecomer, group)
}

#[test]
fn an_attachment_that_a_wrong_snapshot_has_released_is_kept_and_a_removed_one_is_not() {
    let mut world = world(6, |_| {});
    let ([ann], group) = team(&mut world);
    let (board, viewer) = (group.first_board(), absent_viewer(&mut world, ann, group));
    let [live, removed] = [100_000, 1_000].map(|bytes| add_attachment(&mut world, ann, group, bytes));
    remove_attachment(&mut world, ann, group, removed);
    world.act(ann, |core| core.make_up_release(board, live));
    (0..2).for_each(|_| snapshot(&mut world, ann, group));
    world.act(ann, |core| core.waive_audit(board));
    open(&mut world, viewer, group);
    mend(&mut world, &[ann], group);
    world.recover(viewer, group);
    world.run_for(MINUTE);
    // It hears of the wrong snapshots after the new round.
    world.wipe(relay(3));
    world.start(relay(3));
    world.settle();
    world.run_for(MINUTE);
    (0..2).for_each(|_| pass_hours(&mut world, 25));
    assert_eq!([live, removed].map(|blob| relays_with(&mut world, group, blob)), [5, 0]);
    world.run_until("the viewer has it", |world| {
        world.act(viewer, |core| core.attachment(board, live)).unwrap().is_some()
    });
}

#[test]
fn a_removed_viewers_objection_does_not_stand_in_for_a_members() {
    let mut world = world(7, |_| {});
    let ([ann], group) = team(&mut world);
    let [leaver, objector] = [(); 2].map(|()| absent_viewer(&mut world, ann, group));
    lose_an_edit(&mut world, &[ann], group);
    world.close(ann, group);
    open(&mut world, leaver, group);
    world.recover(leaver, group);
    world.commit(ann, group, Change::Remove { user: world.user(leaver) });
    open(&mut world, objector, group);
    world.recover(objector, group);
    assert!(has_edit(&world, objector, group), "the objector lacks a saved edit");
    mend(&mut world, &[ann], group);
    assert!(latecomer_has_edit(&mut world, ann, group), "a saved edit is gone");
}

#[test]
fn a_viewer_objects_to_a_round_once_whichever_user_it_signs_in_as() {
    let mut world = world(8, |_| {});
    let ([ann], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    snapshot(&mut world, ann, group);
    world.kill(ann);
    open(&mut world, viewer, group);
    world.recover(viewer, group);
    world.run_for(MINUTE);
    change_user(&mut world, viewer, 1);
    open(&mut world, viewer, group);
    let posts = world.meter_or_none(move |packet| {
        usize::from(matches!(request_from(packet, viewer), Some(Request::Notice { .. })))
    });
    world.act(viewer, |core| core.recover_board(group.first_board())).unwrap();
    world.run_for(MINUTE);
    assert_eq!(posts.get(), 0, "the relay asks for a second objection");
}

/// The budget is spent, and each round adds and removes nearly half a quota.
#[test]
fn objections_neither_let_a_group_fill_the_disk_nor_keep_it_full() {
    let mut world =
        world(9, |limits| (limits.group_stored_bytes, limits.keep_trimmed_bytes) = (1_000_000, 0));
    let ([ann], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    open(&mut world, viewer, group);
    for round in 0..12 {
        let attachment = add_attachment(&mut world, ann, group, 450_000);
        remove_attachment(&mut world, ann, group, attachment);
        snapshot(&mut world, ann, group);
        world.recover(viewer, group);
        world.run_for(MINUTE);
        assert!(
            blobs(&mut world, group) <= 10,
            "{} blobs are kept in round {round}",
            blobs(&mut world, group)
        );
    }
    world.settle();
}

#[test]
fn an_objection_holds_no_longer_for_a_wrong_clock_of_the_relay_that_takes_it() {
    let mut world = world(10, |_| {});
    let ([ann], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    snapshot(&mut world, ann, group);
    open(&mut world, viewer, group);
    crate::move_to(&mut world, viewer, relay(2));
    crate::pin(&mut world, viewer, relay(2));
    crate::cut_from_peers(&mut world, relay(2));
    world.jump_clock(relay(2), 1_000 * super::HOUR_S, Duration::ZERO);
    world.act(viewer, |core| core.recover_board(group.first_board())).unwrap();
    world.run_for(MINUTE);
    world.heal();
    world.run_for(2 * MINUTE);
    (0..3).for_each(|_| pass_hours(&mut world, 25));
    assert!(trimmed_at(&mut world, relay(2), group) > 0, "the trim is never erased");
}

#[test]
fn all_get_the_edit_back_though_the_second_writer_joined_after_the_wrong_snapshot() {
    let mut world = world(11, |_| {});
    let ([ann], group) = team(&mut world);
    lose_an_edit(&mut world, &[ann], group);
    let editor = add_member(&mut world, ann, group, 2, Role::Editor);
    open(&mut world, editor, group);
    mend(&mut world, &[ann], group);
    world.recover(ann, group);
    assert!(latecomer_has_edit(&mut world, ann, group), "a saved edit is gone");
}

#[test]
fn they_do_after_a_viewers_objection_and_a_snapshot_that_both_writers_have_built_on_the_wrong_one() {
    let mut world = world(11, |_| {});
    let ([ann], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    lose_an_edit(&mut world, &[ann], group);
    let editor = add_member(&mut world, ann, group, 2, Role::Editor);
    open(&mut world, editor, group);
    mend(&mut world, &[ann], group);
    world.set(editor, group, "d0 7", "replaced");
    snapshot(&mut world, editor, group);
    open(&mut world, viewer, group);
    world.recover(viewer, group);
    await_key(&mut world, editor, group, "early");
    assert!(latecomer_has_edit(&mut world, ann, group), "a saved edit is gone");
}

#[test]
fn the_later_writer_confirms_no_round_that_loses_what_it_can_see() {
    let mut world = world(11, |_| {});
    let ([ann], group) = team(&mut world);
    world.set(ann, group, "early", "1");
    snapshot(&mut world, ann, group);
    let editor = add_member(&mut world, ann, group, 2, Role::Editor);
    open(&mut world, editor, group);
    spoil(&mut world, &[ann], group);
    world.recover(ann, group);
    assert!(latecomer_has_edit(&mut world, ann, group), "a saved edit is gone");
}

#[test]
fn a_viewer_that_objects_to_every_round_gets_ever_fewer() {
    let mut world = world(12, |_| {});
    let ([ann], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    snapshot(&mut world, ann, group);
    open(&mut world, viewer, group);
    let notices = meter(&mut world, crate::snapshots::notices_from(ann));
    for _ in 0..30 {
        world.recover(viewer, group);
        world.run_for(MINUTE / 3);
    }
    assert_eq!(notices.get() / 2, 4, "rounds come after pauses of 0, 30, 90 and 210 s");
    pass_hours(&mut world, 20);
    world.recover(viewer, group);
    world.run_for(MINUTE);
    world.recover(viewer, group);
    pass_hours(&mut world, 5);
    assert!(erased(&mut world, group) > 0, "its objections hold the trim for more than a day");
}

#[test]
fn they_do_if_an_admin_makes_that_writer_a_viewer_meanwhile() {
    let mut world = world(11, |_| {});
    let ([ann], group) = team(&mut world);
    lose_an_edit(&mut world, &[ann], group);
    let editor = add_member(&mut world, ann, group, 2, Role::Editor);
    open(&mut world, editor, group);
    mend(&mut world, &[ann], group);
    world.recover(ann, group);
    world.run_for(MINUTE);
    world.commit(ann, group, Change::SetRole { user: world.user(editor), role: Role::Viewer });
    assert!(latecomer_has_edit(&mut world, ann, group), "a saved edit is gone");
}

#[test]
fn a_viewer_can_object_to_a_wrong_answer_to_its_objection() {
    let mut world = world(12, |_| {});
    let ([ann], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    lose_an_edit(&mut world, &[ann], group);
    open(&mut world, viewer, group);
    world.recover(viewer, group);
    world.run_for(MINUTE);
    mend(&mut world, &[ann], group);
    world.recover(viewer, group);
    assert!(latecomer_has_edit(&mut world, ann, group), "a saved edit is gone");
}

#[test]
fn a_round_starts_from_several_snapshots_that_have_raced() {
    assert!((13..21).filter(|seed| undo_after_a_race(*seed)).count() > 1, "one always includes the others");
}

/// Returns whether the race has left several standing.
fn undo_after_a_race(seed: u64) -> bool {
    let mut world = world(seed, |_| {});
    let (writers @ [ann, ..], group) = team::<5>(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    world.set(ann, group, "early", "1");
    race(&mut world, &writers, group);
    pass_hours(&mut world, 25);
    let are_several = blobs(&mut world, group) > 1;
    spoil(&mut world, &writers, group);
    snapshot(&mut world, ann, group);
    mend(&mut world, &writers, group);
    open(&mut world, viewer, group);
    assert!(!has_edit(&world, viewer, group), "the snapshot is right");
    world.recover(viewer, group);
    assert!(latecomer_has_edit(&mut world, ann, group), "a saved edit is gone");
    are_several
}

#[test]
fn a_relay_that_is_filled_before_its_peers_have_trimmed_can_undo_that_trim() {
    let mut world = world(14, |limits| limits.trim_grace_s = 100);
    let ([ann, bob], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    world.set(ann, group, "early", "1");
    snapshot(&mut world, ann, group);
    world.run_for(2 * MINUTE);
    pass_hours(&mut world, 25);
    // So the notices in the logs do not show that the first snapshot is confirmed.
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    spoil(&mut world, &[ann], group);
    snapshot(&mut world, ann, group);
    world.kill(ann);
    world.wipe(relay(3));
    world.start(relay(3));
    world.run_for(4 * MINUTE);
    world.start(viewer);
    crate::move_to(&mut world, viewer, relay(3));
    open(&mut world, viewer, group);
    assert!(!has_edit(&world, viewer, group), "the snapshot is right");
    world.recover(viewer, group);
    assert!(has_edit(&world, viewer, group), "a saved edit is gone");
}

/// Cy and Di have yet to hear of the objection, and their snapshot reaches further than the new round's first.
#[test]
fn a_wrong_snapshot_that_has_raced_the_new_round_is_left_behind_too() {
    for writers_stay in [true, false] {
        let mut world = world(2, |limits| limits.trim_grace_s = if writers_stay { 2 } else { 100 });
        let (writers @ [ann, bob, cy, di], group) = team(&mut world);
        world.set(ann, group, "early", "1");
        world.settle();
        spoil(&mut world, &writers, group);
        snapshot(&mut world, ann, group);
        mend(&mut world, &[ann, bob], group);
        [cy, di].into_iter().for_each(|writer| world.isolate(writer));
        world.tamper(move |packet| {
            let mut packet = packet.clone();
            if [ann, bob].into_iter().any(|writer| notice_from(&packet, writer).is_some()) {
                return Fate::Drop;
            }
            match &mut packet.message {
                Message::ToDevice(ToDevice::Heads { retained, .. })
                    if [cy.into(), di.into()].contains(&packet.to) =>
                {
                    *retained = None;
                    Fate::Replace(vec![packet])
                }
                _ => Fate::Deliver,
            }
        });
        let before = blobs(&mut world, group);
        world.recover(ann, group);
        world.run_for(Duration::from_secs(10));
        assert!(blobs(&mut world, group) > before, "the new round has not begun");
        world.heal();
        write(&mut world, cy, group, 5);
        world.run_for(Duration::from_secs(5));
        ask_for_snapshot(&mut world, cy, 2, group);
        world.run_for(Duration::from_secs(10));
        [cy, di].into_iter().for_each(|writer| world.kill(writer));
        world.stop_tampering();
        if !writers_stay {
            // They leave before they have made a second snapshot in the new round.
            let mut first = None;
            world.tamper(move |packet| {
                let notice = [ann, bob].into_iter().find_map(|writer| notice_from(packet, writer));
                let notice = notice.map(parse_notice).filter(|notice| notice.round().number > 0);
                let records = notice.map(|notice| records_under(&notice.covers));
                first = first.or(records);
                if records > first { Fate::Drop } else { Fate::Deliver }
            });
            world.run_for(3 * MINUTE);
            [ann, bob].into_iter().for_each(|writer| world.kill(writer));
            world.stop_tampering();
            (0..2).for_each(|_| pass_hours(&mut world, 25));
            mend(&mut world, &[ann, bob], group);
        }
        assert!(latecomer_has_edit(&mut world, ann, group), "a saved edit is gone ({writers_stay})");
    }
}

#[test]
fn a_member_that_has_read_the_edits_objects_to_a_wrong_snapshot_by_itself() {
    let mut world = world(2, |_| {});
    let ([ann], group) = team(&mut world);
    let reader = add_member(&mut world, ann, group, 1, Role::Viewer);
    open(&mut world, reader, group);
    lose_an_edit(&mut world, &[ann], group);
    assert!(has_edit(&world, reader, group));
    world.restart(ann);
    world.run_for(5 * MINUTE);
    let newcomer = add_member(&mut world, ann, group, 3, Role::Viewer);
    open(&mut world, newcomer, group);
    assert!(has_edit(&world, newcomer, group), "nobody has objected");
}
