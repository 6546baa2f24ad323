//! Nothing of a moved board is erased before it has arrived.

use std::time::Duration;

use tessellate_device::membership::{Change, Refused, Role};
use tessellate_device::{Code, Error, Event, VersionId, YrsDocument, subdocument_board};
use tessellate_sim::{Dev, World, ms, relay};
use tessellate_wire::{BoardId, GroupId, Topic};
use yrs::{Map, WriteTxn};

use super::detaching::{attachment, await_end, detach, open_synced, role_in, versions, with_board};
use super::following::drop_submits;
use super::{visit, write_and_close};
use crate::versions::answer;
use crate::{add_member, await_key};

const MINUTE: Duration = Duration::from_secs(60);

fn purge(world: &mut World, admin: Dev, board: BoardId) -> Result<(), Code> {
    let change = world.purge(admin, &[board]).map_err(|error| error.code())?;
    world.await_outcome(admin, change).map(drop).map_err(|why| why.code())
}

fn save_version(world: &mut World, author: Dev, board: BoardId) -> VersionId {
    world.run_for(ms(2_000));
    world.close(author, board);
    open_synced(world, author, board);
    let version = answer(world, author, |core| core.save_version(board, "signed")).unwrap();
    world.run_for(ms(5_000));
    version
}

fn refusals(world: &World, device: Dev) -> Vec<Refused> {
    world.device(device).membership().changes().filter_map(|it| it.outcome.clone()?.err()).collect()
}

fn set_trashed(world: &mut World, device: Dev, board: BoardId, is_trashed: bool) {
    world.act(device, |core| core.set_trashed(board, is_trashed)).unwrap();
}

fn is_trashed(world: &mut World, device: Dev, board: BoardId) -> bool {
    world.synced_list(device, board.group).iter().all(|it| it.id != board)
}

#[test]
fn a_purge_first_brings_over_the_saved_work_of_a_colleague_who_stays_away() {
    for inherit in [None, Some(Role::Viewer), Some(Role::Editor)] {
        let (mut world, [ann, bob], _, board) = with_board(20);
        open_synced(&mut world, bob, board);
        world.isolate(bob);
        world.set(bob, board, "offline", "1");
        let blob = world.act(bob, |core| core.add_attachment(board, &[7; 3_000_000])).unwrap();
        let new = detach(&mut world, ann, board, inherit).first_board();
        world.heal();
        let saved = Event::AttachmentSaved { board, blob };
        world.run_until("it is saved", |world| world.events(bob).contains(&saved));
        world.kill(bob);
        assert_eq!(purge(&mut world, ann, board), Ok(()));
        assert_eq!(visit(&mut world, ann, new), ["first", "offline"]);
        world.restart(ann);
        let guest = add_member(&mut world, ann, new.group, 2, Role::Viewer);
        assert_eq!(attachment(&mut world, guest, new, blob).map(|it| it.len()), Ok(3_000_000));
    }
}

#[test]
fn a_purge_is_refused_if_its_user_cannot_look_at_the_new_board_and_not_once_that_is_deleted() {
    let (mut world, [ann, _], space, board) = with_board(21);
    let cat = add_member(&mut world, ann, space, 2, Role::Admin);
    let own = detach(&mut world, ann, board, None);
    world.synced_list(cat, space);
    assert_eq!(purge(&mut world, cat, board), Err(Code::Moved));
    world.commit(ann, own, Change::Delete);
    assert_eq!(purge(&mut world, ann, board), Ok(()));
    world.settle();
}

#[test]
fn a_purge_and_a_detach_that_both_wait_leave_the_board_whole() {
    for is_purge_first in [false, true] {
        let (mut world, [ann, _], _, board) = with_board(22);
        (2..5).for_each(|seat| world.isolate(relay(seat)));
        let early = is_purge_first.then(|| world.purge(ann, &[board]));
        world.detach(ann, board, None).unwrap();
        let purge = early.unwrap_or_else(|| world.purge(ann, &[board]));
        world.run_for(ms(5_000));
        world.restart(ann);
        world.heal();
        let own = await_end(&mut world, ann, board).unwrap();
        purge.into_iter().for_each(|change| _ = world.await_outcome(ann, change));
        assert_eq!(visit(&mut world, ann, own.first_board()), ["first"]);
        world.settle();
    }
}

#[test]
fn a_colleague_who_is_added_later_brings_its_work_along() {
    let (mut world, [ann, bob], _, board) = with_board(23);
    open_synced(&mut world, bob, board);
    world.isolate(bob);
    world.set(bob, board, "offline", "1");
    let own = detach(&mut world, ann, board, None);
    world.heal();
    world.run_for(MINUTE);
    world.restart(bob);
    world.commit(ann, own, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
    world.open(ann, own.first_board());
    await_key(&mut world, ann, own.first_board(), "offline");
    world.settle();
    assert_eq!(refusals(&world, bob), []);
}

#[test]
fn each_member_keeps_the_versions_that_it_could_see_and_gets_no_others() {
    let (mut world, [ann, bob], space, board) = with_board(24);
    let first = save_version(&mut world, bob, board);
    let cat = add_member(&mut world, ann, space, 2, Role::Editor);
    let second = save_version(&mut world, bob, board);
    let dan = add_member(&mut world, ann, space, 3, Role::Editor);
    let seen = [ann, bob, cat, dan].map(|it| versions(&mut world, it, board));
    assert_eq!(seen, [vec![first, second], vec![first, second], vec![second], vec![]]);
    let new = detach(&mut world, ann, board, Some(Role::Editor)).first_board();
    assert_eq!(purge(&mut world, ann, board), Ok(()));
    assert_eq!([ann, bob, cat, dan].map(|it| versions(&mut world, it, new)), seen);
    assert!(answer(&mut world, bob, |core| core.version(new, first)).is_ok());
    world.settle();
}

#[test]
fn an_admin_who_cannot_see_a_version_cannot_detach_and_finds_that_among_its_changes() {
    let (mut world, [ann, bob], space, board) = with_board(25);
    let version = save_version(&mut world, bob, board);
    let cat = add_member(&mut world, ann, space, 2, Role::Admin);
    world.synced_list(cat, space);
    world.isolate(cat);
    world.detach(cat, board, Some(Role::Editor)).unwrap();
    world.run_for(ms(500));
    world.restart(cat);
    assert!(world.device(cat).membership().changes().any(|it| it.outcome.is_none()), "it is not listed");
    world.heal();
    await_end(&mut world, cat, board).unwrap_err();
    world.run_for(ms(500));
    world.restart(cat);
    assert!(matches!(&refusals(&world, cat)[..], [why] if why.0.contains("versions")));

    open_synced(&mut world, ann, board);
    answer(&mut world, ann, |core| Ok(core.open_version(board, version)?.then_some(()))).unwrap();
    world.run_for(ms(5_000));
    let new = detach(&mut world, cat, board, Some(Role::Editor)).first_board();
    assert_eq!(versions(&mut world, bob, new), [version]);
}

#[test]
fn a_removal_that_crosses_the_move_takes_the_file_or_version_from_the_new_board() {
    let (mut world, [ann, bob], space, board) = with_board(26);
    world.commit(ann, space, Change::SetRole { user: world.user(bob), role: Role::Admin });
    open_synced(&mut world, bob, board);
    let blob = world.act(bob, |core| core.add_attachment(board, b"by mistake")).unwrap();
    let version = save_version(&mut world, bob, board);
    world.isolate(bob);
    world.act(bob, |core| core.remove_attachment(board, blob)).unwrap();
    world.act(bob, |core| core.delete_version(board, version)).unwrap();
    let new = detach(&mut world, ann, board, Some(Role::Editor)).first_board();
    world.heal();
    world.run_for(MINUTE);
    assert!(!versions(&mut world, ann, new).contains(&version));
    let guest = add_member(&mut world, ann, new.group, 2, Role::Viewer);
    open_synced(&mut world, guest, new);
    assert_eq!(attachment(&mut world, guest, new, blob), Err(Error::NoSuchAttachment));
}

#[test]
fn a_later_admins_purge_brings_back_no_file_that_was_removed_from_the_new_board() {
    let (mut world, [ann, _], space, board) = with_board(27);
    let blob = world.act(ann, |core| core.add_attachment(board, b"by mistake")).unwrap();
    let new = detach(&mut world, ann, board, Some(Role::Editor)).first_board();
    open_synced(&mut world, ann, new);
    world.act(ann, |core| core.remove_attachment(new, blob)).unwrap();
    world.run_for(10 * MINUTE);
    let cat = add_member(&mut world, ann, space, 2, Role::Admin);
    world.run_for(MINUTE);
    world.synced_list(cat, space);
    assert_eq!(purge(&mut world, cat, board), Ok(()));
    open_synced(&mut world, cat, new);
    assert_eq!(attachment(&mut world, cat, new, blob), Err(Error::NoSuchAttachment));
}

#[test]
fn a_subdocument_that_was_made_offline_comes_along() {
    let (mut world, [ann, bob], space, board) = with_board(28);
    open_synced(&mut world, bob, board);
    world.isolate(bob);
    let page = yrs::Doc::new();
    let guid = page.guid().to_string();
    let ((), update) =
        YrsDocument::new(77).edit(|it| _ = it.get_or_insert_map("pages").insert(it, "notes", page));
    world.act(bob, |core| core.apply_edit(board, update.unwrap())).unwrap();
    write_and_close(&mut world, bob, subdocument_board(space, &guid), "inside");
    let own = detach(&mut world, ann, board, Some(Role::Editor));
    world.heal();
    world.run_for(MINUTE);
    assert_eq!(visit(&mut world, ann, subdocument_board(own, &guid)), ["inside"]);
}

/// The first admin goes away once the editor is in its group, and another moves the board meanwhile.
fn overtake_a_detach(editor_writes: bool) -> (World, [Dev; 2], GroupId) {
    let (mut world, [ann, bob], space, board) = with_board(29);
    let cat = add_member(&mut world, ann, space, 2, Role::Admin);
    world.act(ann, |core| core.add_attachment(board, &[7; 4_000_000])).unwrap();
    world.run_for(MINUTE);
    world.detach(ann, board, Some(Role::Editor)).unwrap();
    let copy = |world: &World| {
        let mut groups = world.device(bob).membership().groups();
        groups.find(|it| it.group != space && it.role.is_some()).map(|it| it.group)
    };
    world.run_until("the editor has a copy", |world| copy(world).is_some());
    let unfinished = copy(&world).unwrap();
    world.kill(ann);
    if editor_writes {
        write_and_close(&mut world, bob, unfinished.first_board(), "work");
    }
    world.synced_list(cat, space);
    let own = detach(&mut world, cat, board, Some(Role::Editor));
    world.start(ann);
    assert_eq!(await_end(&mut world, ann, board), Err(Error::Moved(own)));
    world.run_for(MINUTE);
    (world, [ann, bob], unfinished)
}

#[test]
fn a_detach_that_is_given_up_deletes_its_group_only_if_nobody_has_written_there() {
    let (mut world, [ann, bob], unfinished) = overtake_a_detach(true);
    assert_eq!(role_in(&mut world, bob, unfinished, bob), Some(Role::Editor), "its group is deleted");
    assert!(visit(&mut world, bob, unfinished.first_board()).contains(&"work".into()));
    assert!(refusals(&world, ann)[0].0.contains(&unfinished.to_string()));
    let (world, [_, bob], unfinished) = overtake_a_detach(false);
    assert!(!world.is_member(bob, unfinished));
}

#[test]
fn a_pass_that_lacks_a_majority_holds_up_no_flush() {
    let (mut world, [ann, bob], space, board) = with_board(30);
    visit(&mut world, bob, board);
    world.kill(bob);
    detach(&mut world, ann, board, Some(Role::Editor));
    world.run_for(ms(2_000));
    (2..5).for_each(|seat| world.isolate(relay(seat)));
    world.start(bob);
    world.run_for(MINUTE);
    assert!(world.device(bob).moving_boards().next().is_some() && !world.device(bob).is_moving_in(space));
    world.settle();
}

#[test]
fn a_board_leaves_the_trash_although_the_device_had_not_read_that_it_was_there() {
    let (mut world, [ann, bob], space, board) = with_board(31);
    world.synced_list(bob, space);
    world.isolate(bob);
    set_trashed(&mut world, ann, board, true);
    world.run_for(ms(2_000));
    set_trashed(&mut world, bob, board, false);
    world.run_for(ms(500));
    world.restart(bob);
    assert!(world.device(bob).has_waiting_work(), "it counts as saved");
    world.heal();
    world.run_until("it is saved", |world| !world.device(bob).has_waiting_work());
    assert!(!is_trashed(&mut world, ann, board));
    world.settle();
}

#[test]
fn but_not_if_it_was_put_there_well_after_the_call() {
    let (mut world, [ann, bob], space, board) = with_board(32);
    world.synced_list(bob, space);
    world.isolate(bob);
    set_trashed(&mut world, bob, board, false);
    world.run_for(5 * MINUTE);
    set_trashed(&mut world, ann, board, true);
    world.settle();
    assert!(is_trashed(&mut world, ann, board));
}

#[test]
fn a_board_that_has_stopped_a_purge_stops_every_repeat_until_it_is_in_the_trash_again() {
    let (mut world, [ann, bob], _, board) = with_board(33);
    set_trashed(&mut world, ann, board, true);
    world.run_for(ms(2_000));
    assert!(is_trashed(&mut world, bob, board));
    world.isolate(ann);
    let change = world.purge(ann, &[board]).unwrap();
    set_trashed(&mut world, bob, board, false);
    world.run_for(ms(2_000));
    world.heal();
    world.await_outcome(ann, change).unwrap_err();
    world.run_for(ms(500));
    world.restart(ann);
    assert_eq!(purge(&mut world, ann, board), Err(Code::Superseded));
    set_trashed(&mut world, ann, board, true);
    assert_eq!(purge(&mut world, ann, board), Ok(()));
}

#[test]
fn a_purge_that_was_signed_before_a_board_came_back_and_was_saved_is_refused() {
    let (mut world, [ann, bob], _, board) = with_board(34);
    set_trashed(&mut world, ann, board, true);
    world.run_for(ms(2_000));
    assert!(is_trashed(&mut world, bob, board));
    let change = world.purge(ann, &[board]).unwrap();
    drop_submits(&mut world, ann, |topic| matches!(topic, Topic::Intents(_)));
    world.run_for(ms(1_500));
    set_trashed(&mut world, bob, board, false);
    world.run_until("it is saved", |world| !world.device(bob).has_waiting_work());
    world.stop_tampering();
    let outcome = world.await_outcome(ann, change).map(drop).map_err(|why| why.code());
    assert_eq!(outcome, Err(Code::Superseded));
    assert_eq!(visit(&mut world, bob, board), ["first"]);
    world.settle();
}

#[test]
fn a_return_that_a_purge_has_overtaken_is_listed_as_refused() {
    let (mut world, [ann, bob], _, board) = with_board(35);
    set_trashed(&mut world, ann, board, true);
    world.run_for(ms(2_000));
    assert!(is_trashed(&mut world, bob, board));
    world.isolate(bob);
    set_trashed(&mut world, bob, board, false);
    assert_eq!(purge(&mut world, ann, board), Ok(()));
    world.settle();
    assert_eq!(Vec::from_iter(refusals(&world, bob).iter().map(Refused::code)), [Code::Purged]);
}

/// An open bug.
#[test]
#[should_panic(expected = "the saved edit is gone")]
fn an_edit_that_is_saved_on_the_old_board_after_its_purge_was_signed_arrives_too() {
    let (mut world, [ann, bob], _, board) = with_board(36);
    open_synced(&mut world, bob, board);
    world.isolate(bob);
    world.set(bob, board, "offline", "1");
    let new = detach(&mut world, ann, board, None).first_board();
    let change = world.purge(ann, &[board]).unwrap();
    drop_submits(&mut world, ann, |topic| matches!(topic, Topic::Intents(_)));
    world.run_for(ms(2_000));
    world.heal();
    world.run_until("it is saved", |world| !world.device(bob).has_waiting_work());
    world.stop_tampering();
    world.await_outcome(ann, change).unwrap();
    assert_eq!(visit(&mut world, ann, new), ["first", "offline"], "the saved edit is gone");
}

/// An open bug.
#[test]
#[should_panic(expected = "nobody can purge it")]
fn an_owner_who_was_never_on_a_deleted_board_can_purge_its_old_copy() {
    let (mut world, [ann, bob], space, board) = with_board(38);
    let own = detach(&mut world, ann, board, None);
    world.commit(ann, own, Change::Delete);
    world.commit(ann, space, Change::SetOwner { user: world.user(bob) });
    world.run_for(MINUTE);
    world.synced_list(bob, space);
    assert_eq!(purge(&mut world, bob, board), Ok(()), "nobody can purge it");
}

/// Release 0.8 left many copies that only the detacher could see.
#[test]
fn a_purge_erases_no_version_whose_copy_nobody_can_see() {
    for has_junior in [false, true] {
        let (mut world, [ann, bob], space, board) = with_board(39);
        let user = world.user(bob);
        world.commit(ann, space, Change::SetRole { user, role: Role::Admin });
        let version = save_version(&mut world, bob, board);
        has_junior.then(|| add_member(&mut world, ann, space, 2, Role::Editor));
        let new = detach(&mut world, ann, board, Some(Role::Editor)).first_board();
        world.commit(ann, new.group, Change::Remove { user });
        world.commit(ann, new.group, Change::Add { users: vec![user], role: Role::Admin });
        world.run_for(MINUTE);
        world.commit(bob, space, Change::Remove { user: world.user(ann) });
        if has_junior {
            assert_eq!(purge(&mut world, bob, board), Err(Code::Moved), "the version is lost");
            answer(&mut world, bob, |core| Ok(core.open_version(board, version)?.then_some(()))).unwrap();
            world.run_for(MINUTE);
        }
        assert_eq!(purge(&mut world, bob, board), Ok(()));
        assert_eq!(versions(&mut world, bob, new), [version], "the version is lost");
        assert!(answer(&mut world, bob, |core| core.version(new, version)).is_ok());
    }
}

#[test]
fn a_return_holds_up_no_leave() {
    let (mut world, [ann, bob], space, board) = with_board(37);
    set_trashed(&mut world, ann, board, true);
    world.run_for(ms(2_000));
    assert!(is_trashed(&mut world, bob, board));
    set_trashed(&mut world, bob, board, false);
    world.commit(bob, space, Change::Leave);
    assert!(!is_trashed(&mut world, ann, board));
    world.settle();
}
