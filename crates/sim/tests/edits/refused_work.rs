//! Work that a device made before it learnt that it may no longer write.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_device::{Document, EditId, EditState, Event, YrsDocument};
use tessellate_sim::{Dev, Fate, World};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::{BlobId, GroupId, Topic};
use yrs::{Map, ReadTxn, Text, Transact, WriteTxn};

use crate::signing_twice::{common_keys, setting};
use crate::{await_key, count_events, message_to, relay_of, request_from, team};

static PHOTO: [u8; 100_000] = [7; 100_000];

struct Scene {
    world: World,
    ann: Dev,
    bob: Dev,
    group: GroupId,
    edit: EditId,
    photo: BlobId,
}

/// Bob replaces one of Ann's keys and adds a photo offline, closes the board, and finds that he is a viewer.
fn demoted_while_offline(seed: u64) -> Scene {
    let mut world = World::new(seed);
    let ([ann, bob], group) = team(&mut world);
    world.set(ann, group, "goal", "May");
    world.set(ann, group, "owner", "Ann");
    await_key(&mut world, bob, group, "owner");
    go_offline(&mut world, bob);
    let edit = world.set(bob, group, "goal", "June");
    let photo = world.act(bob, |core| core.add_attachment(group.first_board(), &PHOTO)).unwrap();
    world.close(bob, group);
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Viewer });
    world.heal();
    world.run_until("it is refused", |world| world.edit_state(edit) == Some(EditState::Refused));
    world.run_for(Duration::from_secs(2));
    Scene { world, ann, bob, group, edit, photo }
}

fn go_offline(world: &mut World, device: Dev) {
    world.isolate(device);
    world.run_until("it is offline", |world| relay_of(world, device).is_none());
}

fn exported(world: &World, device: Dev, group: GroupId) -> [Option<String>; 2] {
    let mut copy = YrsDocument::new(1);
    copy.apply(&world.device(device).export(group.first_board()).unwrap().unwrap()).unwrap();
    let read = copy.doc().transact();
    ["goal", "owner"].map(|key| Some(read.get_map("map")?.get(&read, key)?.to_string(&read)))
}

fn whole(goal: &str) -> [Option<String>; 2] {
    [Some(goal.into()), Some("Ann".into())]
}

#[test]
fn a_viewer_keeps_its_copy_while_it_cannot_read_another() {
    let Scene { mut world, bob, group, .. } = demoted_while_offline(1);
    go_offline(&mut world, bob);
    world.open(bob, group);
    assert_eq!(exported(&world, bob, group), whole("June"));
    assert_eq!(world.board(bob, group)["owner"], "Ann");
    world.settle();
    assert_eq!(world.board(bob, group)["goal"], "May");
    assert_eq!(exported(&world, bob, group), whole("June"));
}

#[test]
fn a_device_that_is_removed_in_the_middle_of_a_rebuild_gets_its_copy_back() {
    let Scene { mut world, ann, bob, group, .. } = demoted_while_offline(2);
    world.open(bob, group);
    assert_eq!(count_events(&world, bob, |event| matches!(event, Event::Merged { .. })), 2);
    world.close(bob, group);
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.run_until("Bob knows", |world| !world.is_member(bob, group));
    for _ in 0..2 {
        world.open(bob, group);
        assert_eq!(exported(&world, bob, group), whole("June"));
        assert_eq!(world.board(bob, group)["owner"], "Ann");
        world.run_for(Duration::from_secs(2));
        world.restart(bob);
    }
}

#[test]
fn a_refused_attachment_goes_out_once_its_author_may_write_again() {
    let Scene { mut world, ann, bob, group, photo, .. } = demoted_while_offline(3);
    world.restart(bob);
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Editor });
    world.settle();
    world.act(ann, |core| core.attachment(group.first_board(), photo)).unwrap();
    world.run_for(Duration::from_secs(10));
    assert!(
        world.act(ann, |core| core.attachment(group.first_board(), photo)) == Ok(Some(PHOTO.into())),
        "it never came"
    );
}

#[test]
fn refused_work_is_reported_until_it_is_discarded() {
    let Scene { mut world, ann, bob, group, edit, photo } = demoted_while_offline(4);
    let refused = |world: &World| {
        let status = world.device(bob).board_status(group.first_board());
        (status.refused, status.refused_attachments, world.device(bob).has_unsaved_work())
    };
    assert_eq!(
        count_events(&world, bob, |event| *event
            == Event::AttachmentRefused { board: group.first_board(), blob: photo }),
        1
    );
    world.open(bob, group);
    world.settle();
    world.restart(bob);
    assert_eq!(refused(&world), (1, 1, true));
    assert!(world.act(bob, |core| core.attachment(group.first_board(), photo)) == Ok(Some(PHOTO.into())));

    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Editor });
    world.run_until("the photo is saved", |world| {
        world.events(bob).contains(&Event::AttachmentSaved { board: group.first_board(), blob: photo })
    });
    world.settle();
    assert_eq!(refused(&world), (1, 0, true));
    world.act(bob, |core| core.discard_refused(group.first_board()));
    world.run_for(Duration::from_secs(10));
    world.restart(bob);
    assert_eq!(refused(&world), (0, 0, false));
    assert_eq!(exported(&world, bob, group), whole("May"));
    assert_eq!(world.device(bob).edit_state(group.first_board(), edit), Ok(EditState::Refused));
}

#[test]
fn importing_the_export_saves_refused_edits_after_all() {
    let Scene { mut world, ann, bob, group, .. } = demoted_while_offline(5);
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Editor });
    world.open(bob, group);
    world.settle();
    let export = world.device(bob).export(group.first_board()).unwrap().unwrap();
    world.act(bob, |core| core.import(group.first_board(), &export, false)).unwrap();
    assert!(world.device(bob).has_unsaved_work());
    world.run_until("it is saved", |world| !world.device(bob).has_unsaved_work());
    world.run_until("Ann has it", |world| world.board(ann, group)["goal"] == "June");
}

#[test]
fn a_waiting_change_is_unsaved_work() {
    let mut world = World::new(6);
    let ([ann, bob], group) = team(&mut world);
    go_offline(&mut world, ann);
    assert!(!world.device(ann).has_unsaved_work());
    world.change(ann, group, Change::Remove { user: world.user(bob) });
    assert!(world.device(ann).has_unsaved_work());
    world.settle();
    assert!(!world.device(ann).has_unsaved_work());
}

#[test]
fn leaving_waits_for_the_work_that_came_before_it() {
    let mut world = World::new(7);
    let ([ann, bob], group) = team(&mut world);
    go_offline(&mut world, bob);
    let edit = world.set(bob, group, "long", &"x".repeat(300_000));
    let photo = world.act(bob, |core| core.add_attachment(group.first_board(), &PHOTO.repeat(20))).unwrap();
    let left = world.change(bob, group, Change::Leave);
    world.heal();
    world.await_outcome(bob, left).unwrap();
    assert!(
        world.is_saved(edit)
            && world
                .events(bob)
                .contains(&Event::AttachmentSaved { board: group.first_board(), blob: photo })
    );
    await_key(&mut world, ann, group, "long");
}

#[test]
fn a_saved_edit_behind_a_proof_is_still_saved_after_a_restart() {
    let mut world = World::new(8);
    let ([ann, bob], group) = team(&mut world);
    let set_role = |world: &mut World, role| {
        world.commit(ann, group, Change::SetRole { user: world.user(bob), role });
        world.run_until("Bob knows", |world| world.group(bob, group).unwrap().role == Some(role));
    };
    // Nothing of Bob's gets a third receipt, so it all stays in his outbox.
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Receipt(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let first = world.set(bob, group, "first", "1");
    world.run_until("it is saved", |world| world.is_saved(first));
    set_role(&mut world, Role::Viewer);
    set_role(&mut world, Role::Editor);
    let second = world.set(bob, group, "second", "1");
    world.run_until("it is saved", |world| world.is_saved(second));
    world.isolate(bob);
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.device(bob).board_status(group.first_board()).unsettled, 1);
    world.restart(bob);
    assert_eq!(world.device(bob).edit_state(group.first_board(), second), Ok(EditState::Saved));
}

#[test]
fn a_value_that_is_set_while_refused_edits_are_shed_replaces_the_earlier_one() {
    // Bob's refused edit has replaced the goal, and not the owner.
    for (key, discards) in [("owner", false), ("goal", false), ("goal", true)] {
        let Scene { mut world, ann, bob, group, .. } = demoted_while_offline(2);
        if discards {
            world.act(bob, |core| core.discard_refused(group.first_board()));
        }
        world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Editor });
        world.run_until("Bob may write", |world| {
            world.device(bob).check_writable(group.first_board()).is_ok()
        });
        go_offline(&mut world, bob);
        world.open(bob, group);
        assert_eq!(world.board(bob, group), world.board(ann, group));
        // The lowest client id loses to every simultaneous value.
        let mut copy = YrsDocument::new(0);
        copy.apply(&world.device(bob).board_state(group.first_board()).unwrap().encode()).unwrap();
        let (_, update) = copy.edit(|edit| {
            edit.get_or_insert_map("map").insert(edit, key, "Bob");
            edit.get_or_insert_text("text").push(edit, "mark ");
        });
        world.act(bob, |core| core.apply_edit(group.first_board(), update.unwrap())).unwrap();
        world.heal();
        world.run_for(Duration::from_secs(60));
        assert_eq!(world.board(ann, group)[key], "Bob", "the earlier value has won");
        assert_eq!(world.board(bob, group), world.board(ann, group));
        assert_eq!(count_events(&world, bob, |event| matches!(event, Event::Rebuilt { .. })), 1);
    }
}

/// Bob opens the board offline, and so cannot read it again.
fn open_as_writer_again(world: &mut World, [ann, bob]: [Dev; 2], group: GroupId, change: Change) {
    world.commit(ann, group, change);
    world.run_until("Bob may write", |world| world.device(bob).check_writable(group.first_board()).is_ok());
    go_offline(world, bob);
    world.open(bob, group);
}

#[test]
fn what_a_refused_edit_has_replaced_comes_back_after_a_rebuild_that_a_removal_cut_short() {
    let Scene { mut world, ann, bob, group, .. } = demoted_while_offline(2);
    let user = world.user(bob);
    world.open(bob, group);
    world.close(bob, group);
    world.commit(ann, group, Change::Remove { user });
    world.run_until("Bob knows", |world| !world.is_member(bob, group));
    world.open(bob, group);
    assert_eq!(world.board(bob, group)["goal"], "June");
    world.close(bob, group);
    open_as_writer_again(
        &mut world,
        [ann, bob],
        group,
        Change::Add { users: vec![user], role: Role::Editor },
    );
    assert_eq!(world.board(bob, group), world.board(ann, group));
    world.settle();
}

/// Bob hears of Ann's edits and saves none of his own. If `is_heard`, they reach her all the same.
fn demote_after(is_heard: bool, work: impl FnOnce(&mut World, [Dev; 2], GroupId)) {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let user = world.user(bob);
    world.act(ann, |core| core.apply_edit(group.first_board(), setting(7, "shape", "box"))).unwrap();
    world.settle();
    world.tamper(move |packet| match (request_from(packet, bob), message_to(packet, bob)) {
        (Some(Request::Submit { topic: Topic::Board(_), .. }), _) if !is_heard => Fate::Drop,
        (_, Some(ToDevice::Saved(_) | ToDevice::Receipt(_) | ToDevice::Fenced { .. })) => Fate::Drop,
        _ => Fate::Deliver,
    });
    work(&mut world, [ann, bob], group);
    world.run_for(Duration::from_secs(1));
    world.close(bob, group);
    world.commit(ann, group, Change::SetRole { user, role: Role::Viewer });
    world.run_until("it is refused", |world| world.device(bob).board_status(group.first_board()).refused > 0);
    open_as_writer_again(&mut world, [ann, bob], group, Change::SetRole { user, role: Role::Editor });
    common_keys(&world, group, &[ann, bob]);
    world.stop_tampering();
    world.settle();
}

#[test]
fn what_a_saved_edit_has_deleted_stays_so_when_a_refused_one_has_deleted_it_too() {
    demote_after(false, |world, [ann, bob], group| {
        let mut copy = YrsDocument::new(8);
        copy.apply(&setting(7, "shape", "box")).unwrap();
        let deletion = copy.edit(|edit| edit.get_or_insert_map("forged").clear(edit)).1.unwrap();
        for device in [bob, ann] {
            world.act(device, |core| core.apply_edit(group.first_board(), deletion.clone())).unwrap();
        }
    });
}

#[test]
fn a_saved_edit_is_not_hidden_with_a_refused_one_that_it_builds_on() {
    demote_after(true, |world, [ann, bob], group| {
        world.set(bob, group, "goal", "June");
        await_key(world, ann, group, "goal");
        world.set(ann, group, "goal", "July");
    });
}
