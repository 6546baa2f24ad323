//! Work that waits is not refused, and is not overtaken.

use tessellate_device::EditState;
use tessellate_device::membership::{Change, Enrolment, Role};
use tessellate_sim::{Fate, Setup, World, ms, nth_board};
use tessellate_wire::Topic;
use tessellate_wire::device::{Request, ToDevice};
use yrs::{Map, WriteTxn};

use super::{seconds, set_role};
use crate::team;

#[test]
fn a_leave_waits_for_an_attachment_that_is_being_handed_over_until_it_is_saved_or_abandoned() {
    for is_finished in [true, false] {
        let mut world = World::new(1);
        let ([ann, bob], group) = team(&mut world);
        let board = nth_board(group, 1);
        let draft = world.act(bob, |core| core.begin_attachment(board)).unwrap();
        let leave = world.change(bob, group, Change::Leave);
        world.run_for(seconds(5));
        world.act(bob, |core| core.extend_attachment(board, draft, b"file")).unwrap();
        let blob = is_finished.then(|| world.act(bob, |core| core.finish_attachment(board, draft)).unwrap());
        world.act(bob, |core| core.abandon_attachment(board, draft));
        world.await_outcome(bob, leave).unwrap();
        world.destroy(bob);
        if let Some(blob) = blob {
            assert_eq!(world.read_range(ann, board, blob, 0..4).unwrap(), b"file");
        }
    }
}

#[test]
fn a_refused_attachment_of_a_closed_further_board_goes_out_once_its_author_may_write() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    let board = nth_board(group, 1);
    world.isolate(bob);
    let blob = world.act(bob, |core| core.add_attachment(board, b"file")).unwrap();
    set_role(&mut world, [ann, bob], group, Role::Viewer);
    world.heal();
    world.run_until("it is refused", |world| world.device(bob).board_status(board).refused_attachments == 1);
    world.run_for(seconds(10));
    set_role(&mut world, [ann, bob], group, Role::Editor);
    assert!(world.run_within(seconds(10), |world| !world.device(bob).has_unsaved_work()));
    assert_eq!(world.read_range(ann, board, blob, 0..4).unwrap(), b"file");
}

#[test]
fn an_edit_that_waits_for_a_seat_is_not_called_refused_after_a_restart() {
    let mut world = World::new(3);
    let ([ann], (lost, key)) = (world.add_users(), world.add_user());
    world.await_accounts(&[lost]);
    let board = world.group_of(ann, &[lost]).first_board();
    world.destroy(lost);
    world.kill(ann);
    let bob = world.add_device(Enrolment::Recover(key));
    // Without the key, it takes a member to seat him.
    world.restart(bob);
    let (_, update) = tessellate_device::YrsDocument::new(7)
        .edit(|edit| edit.get_or_insert_map("map").insert(edit, "key", "1"));
    let edit = world.act(bob, |core| core.apply_edit(board, update.unwrap())).unwrap();
    world.run_for(seconds(1));
    world.restart(bob);
    assert!(
        !world.run_within(seconds(30), |world| world.device(bob).edit_state(board, edit)
            != Ok(EditState::Local))
    );
    world.act(bob, |core| core.discard_refused(board));
    world.start(ann);
    crate::await_key(&mut world, ann, board, "key");
}

#[test]
fn a_refused_title_goes_out_once_its_author_may_write_unless_the_board_has_a_later_one() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    world.synced_list(ann, group);
    let (old, _) = world.act(ann, |core| core.create_board(group, "Old")).unwrap();
    world.run_for(seconds(2));
    world.synced_list(bob, group);
    world.isolate(bob);
    let (new, _) = world.act(bob, |core| core.create_board(group, "Roadmap")).unwrap();
    world.act(bob, |core| core.rename_board(old, "Earlier")).unwrap();
    set_role(&mut world, [ann, bob], group, Role::Viewer);
    world.heal();
    world.run_until("they are refused", |world| world.device(bob).board_status(group.index()).refused == 2);
    world.restart(bob);
    world.run_for(seconds(10));
    world.act(ann, |core| core.rename_board(old, "Later")).unwrap();
    set_role(&mut world, [ann, bob], group, Role::Editor);
    world.run_until("nothing is left", |world| !world.device(bob).has_unsaved_work());
    let list = world.synced_list(ann, group);
    let titles = [new, old].map(|id| list.iter().find(|info| info.id == id).map(|info| info.title.as_str()));
    assert_eq!(titles, [Some("Roadmap"), Some("Later")]);
}

#[test]
fn an_upload_that_found_the_window_full_goes_out_when_a_quota_stops_the_other() {
    let mut setup = Setup::new(5);
    setup.limits.group_stored_bytes = 200_000;
    let mut world = World::with(setup);
    let ([ann], full) = team(&mut world);
    let (full, other) = (full.first_board(), world.group_of(ann, &[]).first_board());
    let first = world.act(ann, |core| core.add_attachment(full, &[1; 2_000_000])).unwrap();
    world.run_for(seconds(30));
    assert!(world.device(ann).saved_share(full, first) < Some(1.0));
    let sent = crate::meter(&mut world, move |packet| {
        matches!(crate::request_from(packet, ann), Some(Request::Submit { topic: Topic::Blob(..), .. }))
            .into()
    });
    world.tamper(move |packet| match crate::message_to(packet, ann) {
        Some(ToDevice::Refused { .. }) => Fate::Delay(ms(300)),
        _ => Fate::Deliver,
    });
    world.run_until("it is tried again", |_| sent.get() > 0);
    world.act(ann, |core| core.add_attachment(other, b"file")).unwrap();
    assert!(world.run_within(seconds(3), |world| world.device(ann).board_status(other).unsaved_work() == 0));
}

#[test]
fn a_wait_ends_although_uploads_always_overlap() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    let board = group.first_board();
    let first = world.act(ann, |core| core.add_attachment(board, &[1; 100_000])).unwrap();
    let mut wait = tessellate_device::WorkSoFar::on(board);
    let has_ended = (0..200).any(|_| {
        world.act(ann, |core| core.add_attachment(board, &[2; 100])).unwrap();
        world.run_for(tessellate_sim::ms(10));
        assert!(world.device(ann).board_status(board).unsaved_attachments > 0);
        world.device(ann).has_ended(&mut wait)
    });
    assert!(has_ended, "later uploads draw the wait out");
    assert_eq!(world.device(ann).saved_share(board, first), Some(1.0));
}

#[test]
fn a_removed_backup_finds_the_postponed_edit_that_its_original_made_beside_two_relays() {
    find_postponed_edit_made_beside(2);
}

#[test]
fn so_it_does_with_one_that_was_made_beside_one_relay() {
    find_postponed_edit_made_beside(1);
}

fn find_postponed_edit_made_beside(relays: usize) {
    use tessellate_device::{Condition, KeyEdit, Postponed};
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let edit = KeyEdit { map: "map".into(), key: "key".into(), value: Some("1".into()) };
    let (board, ready) =
        (group.first_board(), [Postponed { edit, ids: vec!["1".into()], condition: Condition::Always }]);
    world.act(bob, |core| core.postpone(board, ready[0].clone()));
    world.run_for(seconds(1));
    let backup = world.copy_device(bob);
    world.kill(backup);
    (relays..5).for_each(|seat| world.kill(tessellate_sim::relay(seat)));
    world.restart(bob);
    world.open(bob, board);
    world.run_for(seconds(30));
    world.act(bob, |core| core.make_postponed(board, &ready)).unwrap();
    (relays..2).for_each(|seat| world.start(tessellate_sim::relay(seat)));
    world.run_until("it is saved", |world| !world.device(bob).has_waiting_work());
    world.destroy(bob);
    (2..5).for_each(|seat| world.start(tessellate_sim::relay(seat)));
    world.run_for(seconds(30));
    world.commit(ann, group, tessellate_device::membership::Change::Remove { user: world.user(backup) });
    world.start(backup);
    world.run_for(seconds(30));
    world.open(backup, board);
    let markers = world.act(backup, |core| core.ask_about_postponed(board, &ready)).unwrap();
    world.run_for(seconds(5));
    assert_eq!(markers.len(), 1);
    assert_eq!(
        world.act(backup, |core| core.found_markers(board, &markers)),
        Some(markers.clone()),
        "a saved edit is not found"
    );

    // A question may meet no evidence, and is then repeated. Nobody has made the second edit.
    let edit = KeyEdit { map: "map".into(), key: "other".into(), value: Some("2".into()) };
    let both = [ready[0].clone(), Postponed { edit, ids: vec!["2".into()], condition: Condition::Always }];
    world.isolate(backup);
    assert_eq!(world.act(backup, |core| core.refuse_postponed(board, &both, &[])), Ok(true));
    world.run_for(seconds(1));
    world.restart(backup);
    world.open(backup, board);
    world.heal();
    world.run_for(seconds(30));
    let mut copy = tessellate_device::YrsDocument::new(1);
    tessellate_device::Document::apply(&mut copy, &world.device(backup).export(board).unwrap().unwrap())
        .unwrap();
    let refused = world.device(backup).refused_edits(board).unwrap();
    let has = |(_, update): &(_, Vec<u8>), key: &[u8]| update.windows(key.len()).any(|it| it == key);
    assert!(!refused.iter().any(|it| has(it, b"key")), "a saved edit is called refused");
    assert!(refused.len() == 1 && has(&refused[0], b"other") && !copy.is_missing_dependencies());
}

#[test]
fn an_attachment_that_waits_for_a_third_relay_is_not_kept_in_memory() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    let board = group.first_board();
    (2..5).for_each(|seat| world.kill(tessellate_sim::relay(seat)));
    let blob = world.act(ann, |core| core.add_attachment(board, &vec![1; 2 << 20])).unwrap();
    world.run_until("it is saved", |world| !world.device(ann).has_waiting_work());
    assert_eq!(world.device(ann).sealed_bytes(board, blob), 0);
    world.end_faults();
    world.settle();
}

/// A session asks ahead about 32 boards, so the edits of the others are refused first.
#[test]
fn a_former_members_export_has_the_edits_that_turned_out_to_be_saved() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let boards = Vec::from_iter((1..35).map(|number| tessellate_sim::nth_board(group, number)));
    world.isolate(bob);
    for board in &boards {
        world.open(bob, *board);
        world.set(bob, *board, "key", "1");
    }
    world.run_for(seconds(1));
    let backup = world.copy_device(bob);
    world.kill(backup);
    world.heal();
    world.run_until("all are saved", |world| !world.device(bob).has_waiting_work());
    world.run_for(seconds(5));
    world.destroy(bob);
    world.commit(ann, group, tessellate_device::membership::Change::Remove { user: world.user(backup) });
    world.start(backup);
    world.run_for(seconds(60));
    let device = world.device(backup);
    assert!(!device.has_unsaved_work());
    boards.iter().for_each(|id| assert_eq!(device.export_without_refused(*id), device.export(*id)));
}
