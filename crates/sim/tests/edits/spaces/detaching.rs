//! Moving a board to a group of its own.

use std::time::Duration;

use tessellate_device::membership::{Change, Role, Status};
use tessellate_device::{Code, Error, Event, VersionId};
use tessellate_sim::{Dev, Setup, World, ms, relay};
use tessellate_wire::{BlobId, BoardId, BoardKey, GroupId};

use super::{create_boards, list, visit, write_and_close};
use crate::versions::answer;
use crate::{add_member, await_key, team};

const MINUTE: Duration = Duration::from_secs(60);

pub(super) fn with_board(seed: u64) -> (World, [Dev; 2], GroupId, BoardId) {
    let mut world = World::with(Setup::new(seed));
    let ([ann, bob], group) = team(&mut world);
    let board = create_boards(&mut world, ann, group, 1)[0];
    (world, [ann, bob], group, board)
}

#[track_caller]
pub(super) fn await_end(world: &mut World, admin: Dev, board: BoardId) -> Result<GroupId, Error> {
    world.run_until("the move has ended", |world| world.device(admin).detached_to(board) != Ok(None));
    world.device(admin).detached_to(board).map(Option::unwrap)
}

#[track_caller]
pub(super) fn detach(world: &mut World, admin: Dev, board: BoardId, inherit: Option<Role>) -> GroupId {
    world.detach(admin, board, inherit).unwrap();
    await_end(world, admin, board).unwrap()
}

pub(super) fn role_in(world: &mut World, witness: Dev, group: GroupId, device: Dev) -> Option<Role> {
    let members = world.act(witness, |core| core.with_membership(|groups, host| groups.members(host, group)));
    members.iter().find(|it| it.user == world.user(device)).map(|it| it.role)
}

pub(super) fn open_synced(world: &mut World, device: Dev, board: BoardId) {
    world.open(device, board);
    world.run_until("it is synced", |world| world.device(device).board_status(board).is_synced);
}

pub(super) fn attachment(
    world: &mut World,
    device: Dev,
    board: BoardId,
    blob: BlobId,
) -> Result<Vec<u8>, Error> {
    answer(world, device, |core| core.attachment(board, blob))
}

pub(super) fn versions(world: &mut World, device: Dev, board: BoardId) -> Vec<VersionId> {
    open_synced(world, device, board);
    world.act(device, |core| core.versions(board)).unwrap().iter().map(|it| it.id).collect()
}

pub(super) fn join_by_link(world: &mut World, admin: Dev, group: GroupId, role: Role) -> Dev {
    let ([guest], hour) = (world.add_users(), 60 * MINUTE);
    let made =
        world.act(admin, |core| core.with_membership(|it, host| it.create_invite(host, group, role, hour)));
    let (link, change) = made.unwrap();
    world.await_outcome(admin, change).unwrap();
    world.act(guest, |core| core.with_membership(|it, host| it.accept_invite(host, &link))).unwrap();
    guest
}

pub(super) fn live_groups(world: &World, device: Dev) -> usize {
    world.device(device).membership().groups().filter(|info| info.status == Status::Member).count()
}

#[test]
fn a_board_moves_with_its_files_and_versions_and_a_guest_gets_nothing_else() {
    let (mut world, [ann, bob], space, board) = with_board(1);
    open_synced(&mut world, bob, board);
    let large = Vec::from_iter((0..4_000_000u32).map(|it| (it % 251) as u8));
    let [kept, removed] =
        [&large[..], b"removed"].map(|it| world.act(bob, |core| core.add_attachment(board, it)).unwrap());
    let version = answer(&mut world, bob, |core| core.save_version(board, "draft")).unwrap();
    world.run_for(MINUTE);
    world.act(bob, |core| core.remove_attachment(board, removed)).unwrap();
    world.set(bob, board, "second", "1");
    world.run_for(ms(2_000));

    let own = detach(&mut world, ann, board, Some(Role::Editor));
    let new = own.first_board();
    assert_eq!(detach(&mut world, ann, board, Some(Role::Editor)), own, "a repeat makes no group");
    assert_eq!(world.group(ann, own).unwrap().title, "board 0");
    assert_eq!(list(&mut world, ann, space).len(), 1);
    assert_eq!(world.act(ann, |core| core.trashed_boards(space))[0].moved_to, Some(own));
    assert!(world.events(bob).contains(&Event::Moved { board, to: own }));

    let guest = add_member(&mut world, ann, own, 2, Role::Editor);
    assert_eq!(visit(&mut world, guest, new), ["first", "second"]);
    assert_eq!(attachment(&mut world, guest, new, kept), Ok(large));
    assert_eq!(versions(&mut world, guest, new), []);
    assert_eq!(attachment(&mut world, guest, new, removed), Err(Error::NoSuchAttachment));
    assert!(!world.is_member(guest, space));

    assert_eq!(versions(&mut world, bob, new), [version]);
    let update = answer(&mut world, bob, |core| core.prepare_restore(new, version)).unwrap();
    world.act(bob, |core| core.apply_difference(new, Some(update))).unwrap();
    world.run_for(ms(5_000));
    assert_eq!(visit(&mut world, guest, new), ["first"]);
    open_synced(&mut world, guest, new);
    assert_eq!(attachment(&mut world, guest, new, removed), Ok(b"removed".into()));
    world.settle();
}

#[test]
fn a_version_stays_closed_to_a_colleague_who_joined_the_space_after_it() {
    let (mut world, [ann, _], space, board) = with_board(2);
    open_synced(&mut world, ann, board);
    let version = answer(&mut world, ann, |core| core.save_version(board, "draft")).unwrap();
    let cat = add_member(&mut world, ann, space, 2, Role::Editor);
    let new = detach(&mut world, ann, board, Some(Role::Editor)).first_board();
    assert_eq!(versions(&mut world, ann, new), [version]);
    assert_eq!(versions(&mut world, cat, new), []);
    world.settle();
}

#[test]
fn a_colleague_who_has_it_open_or_was_offline_loses_nothing() {
    for is_closed in [false, true] {
        let (mut world, [ann, bob], _, board) = with_board(3);
        open_synced(&mut world, bob, board);
        world.isolate(bob);
        world.set(bob, board, "offline", "1");
        let file = world.act(bob, |core| core.add_attachment(board, b"offline")).unwrap();
        if is_closed {
            world.close(bob, board);
            world.run_for(ms(500));
            world.restart(bob);
        }
        let new = detach(&mut world, ann, board, Some(Role::Editor)).first_board();
        world.open(ann, new);
        world.heal();
        await_key(&mut world, ann, new, "offline");
        assert_eq!(attachment(&mut world, ann, new, file), Ok(b"offline".into()));
        world.run_for(MINUTE);
        write_and_close(&mut world, bob, board, "unaware");
        assert!(world.device(bob).has_unsaved_work());
        await_key(&mut world, ann, new, "unaware");
        world.settle();
    }
}

#[test]
fn a_private_board_has_only_the_owner_and_the_old_one_takes_no_more_edits() {
    let (mut world, [ann, bob], space, board) = with_board(4);
    let [company] = world.add_users();
    world.commit(ann, space, Change::SetOwner { user: world.user(company) });
    open_synced(&mut world, bob, board);
    world.isolate(bob);
    world.set(bob, board, "offline", "1");
    let own = detach(&mut world, ann, board, None);
    assert_eq!(world.group(ann, own).unwrap().owner, Some(world.user(company)));
    world.heal();
    world.run_for(MINUTE);
    assert!(!world.is_member(bob, own));
    assert_eq!(world.try_set(bob, board, "late", "1"), Err(Error::Moved(own)));
    assert_eq!(world.detach(ann, board, Some(Role::Editor)), Err(Error::Moved(own)));
    detach(&mut world, ann, board, None);
    assert_eq!(visit(&mut world, company, own.first_board()), ["first", "offline"]);
    world.settle();
}

#[test]
fn a_call_that_is_not_allowed_or_names_no_further_board_changes_nothing() {
    let (mut world, [ann, bob], space, board) = with_board(5);
    let ([stranger], unknown) = (world.add_users(), BoardId { group: space, key: BoardKey([7; 16]) });
    for (device, board, inherit, code) in [
        (bob, board, None, Code::NotAllowed),
        (stranger, board, None, Code::NotMember),
        (ann, board, Some(Role::Admin), Code::Invalid),
        (ann, space.first_board(), None, Code::Invalid),
        (ann, space.index(), None, Code::Invalid),
        (ann, unknown, None, Code::NotFound),
    ] {
        assert_eq!(world.detach(device, board, inherit).map_err(|error| error.code()), Err(code));
    }
    world.settle();
    assert_eq!((live_groups(&world, ann), list(&mut world, ann, space).len()), (1, 2));
}

#[test]
fn the_new_group_follows_hires_roles_removals_and_leaves_and_keeps_its_guests() {
    let (mut world, [ann, bob], space, board) = with_board(6);
    let own = detach(&mut world, ann, board, Some(Role::Viewer));
    let guest = add_member(&mut world, ann, own, 2, Role::Editor);
    let [cat, dan] = [3, 4].map(|seat| add_member(&mut world, ann, space, seat, Role::Editor));
    assert_eq!([bob, cat].map(|it| role_in(&mut world, ann, own, it)), [Some(Role::Viewer); 2]);
    world.commit(ann, space, Change::SetRole { user: world.user(cat), role: Role::Admin });
    assert_eq!(role_in(&mut world, ann, own, cat), Some(Role::Admin));
    world.run_for(ms(2_000));
    world.commit(cat, space, Change::Remove { user: world.user(bob) });
    assert_eq!(role_in(&mut world, cat, own, bob), None);
    let mistaken = world.change(cat, space, Change::Remove { user: world.user(guest) });
    assert!(world.await_outcome(cat, mistaken).is_err());
    world.commit(dan, space, Change::Leave);
    world.settle();
    assert_eq!([dan, guest].map(|it| role_in(&mut world, ann, own, it)), [None, Some(Role::Editor)]);
}

#[test]
fn a_removal_is_not_done_until_it_holds_in_the_new_group() {
    let (mut world, [ann, bob], space, board) = with_board(7);
    let cat = add_member(&mut world, ann, space, 2, Role::Admin);
    // It has not heard of the move when it asks.
    world.isolate(cat);
    let removal = world.change(cat, space, Change::Remove { user: world.user(bob) });
    let own = detach(&mut world, ann, board, Some(Role::Editor));
    world.heal();
    world.run_until("it is out of the space", |world| !world.is_member(bob, space));
    world.restart(cat);
    world.await_outcome(cat, removal).unwrap();
    assert_eq!(role_in(&mut world, cat, own, bob), None);

    let dan = add_member(&mut world, ann, space, 3, Role::Editor);
    world.commit(ann, own, Change::SetRole { user: world.user(cat), role: Role::Editor });
    let removal = world.change(cat, space, Change::Remove { user: world.user(dan) });
    let why = world.await_outcome(cat, removal).unwrap_err();
    assert!(why.code() == Code::NotAllowed && why.0.contains(&own.to_string()), "{why}");
    let again = world.change(ann, space, Change::Remove { user: world.user(dan) });
    _ = world.await_outcome(ann, again);
    assert_eq!(role_in(&mut world, ann, own, dan), None);
    world.settle();
}

#[test]
fn nor_is_an_offboarding_by_an_owner_who_came_after_the_move() {
    let (mut world, [ann, bob], space, board) = with_board(15);
    let own = detach(&mut world, ann, board, Some(Role::Editor));
    let ([company], user) = (world.add_users(), world.user(bob));
    world.run_for(ms(3_000));
    world.commit(ann, space, Change::SetOwner { user: world.user(company) });
    world.run_for(ms(3_000));
    let change = world.act(company, |core| core.with_membership(|it, host| it.offboard(host, user, None)));
    world.await_outcome(company, change.unwrap()).unwrap();
    assert_eq!(role_in(&mut world, company, own, bob), None);
    world.settle();
}

/// One admin goes away in the middle of an add, and returns after another has removed that user.
fn undo_a_halted_add(is_asked_there: bool) -> (World, [Dev; 2], GroupId) {
    let (mut world, [ann, _], space, board) = with_board(12);
    let cat = add_member(&mut world, ann, space, 2, Role::Admin);
    let own = detach(&mut world, ann, board, Some(Role::Editor));
    let [dan] = world.add_users();
    world.run_for(ms(3_000));
    let add = Change::Add { users: vec![world.user(dan)], role: Role::Editor };
    let before = world.group(ann, space).unwrap().epoch;
    world.change(ann, space, add);
    world.run_until("it is halfway", |world| match is_asked_there {
        true => {
            world.device(ann).membership().changes().any(|it| it.group == Some(own) && it.outcome.is_none())
        }
        false => world.group(ann, space).unwrap().epoch > before,
    });
    world.isolate(ann);
    world.run_for(ms(2_000));
    world.commit(cat, space, Change::Remove { user: world.user(dan) });
    world.restart(ann);
    world.heal();
    world.run_for(MINUTE);
    (world, [cat, dan], own)
}

#[test]
fn an_add_that_goes_on_after_a_removal_leaves_the_user_out_of_the_new_group() {
    for is_asked_there in [false, true] {
        let (mut world, [cat, dan], own) = undo_a_halted_add(is_asked_there);
        assert_eq!(role_in(&mut world, cat, own, dan), None);
        assert!(is_asked_there || world.group(dan, own).is_none(), "it has had a seat");
        world.settle();
    }
}

#[test]
fn nor_does_one_that_was_already_asked_for_there_seat_it_for_a_moment() {
    let (world, [_, dan], own) = undo_a_halted_add(true);
    assert!(world.group(dan, own).is_none(), "it has had a seat");
}

#[test]
fn a_leaver_whose_device_stays_away_is_out_of_the_new_group() {
    let (mut world, [ann, bob], space, board) = with_board(13);
    let own = detach(&mut world, ann, board, Some(Role::Editor));
    world.run_for(ms(2_000));
    world.isolate(ann);
    world.change(bob, space, Change::Leave);
    world.run_for(ms(2_000));
    world.heal();
    world.isolate(bob);
    world.run_for(MINUTE);
    assert_eq!(role_in(&mut world, ann, space, bob), None);
    assert_eq!(role_in(&mut world, ann, own, bob), None, "it is still in the new group");
}

#[test]
fn so_is_a_user_whose_remover_is_lost_halfway() {
    let (mut world, [ann, bob], space, board) = with_board(14);
    let cat = add_member(&mut world, ann, space, 2, Role::Admin);
    let own = detach(&mut world, ann, board, Some(Role::Editor));
    world.run_for(ms(2_000));
    let before = world.group(cat, space).unwrap().epoch;
    world.change(cat, space, Change::Remove { user: world.user(bob) });
    world.run_until("it has committed", |world| world.group(cat, space).unwrap().epoch > before);
    world.isolate(cat);
    world.run_for(MINUTE);
    assert_eq!(role_in(&mut world, ann, space, bob), None);
    assert_eq!(role_in(&mut world, ann, own, bob), None, "it is still in the new group");
}

#[test]
fn a_demotion_whose_device_is_lost_halfway_reaches_the_new_group() {
    let (mut world, [ann, bob], space, board) = with_board(19);
    let cat = add_member(&mut world, ann, space, 2, Role::Admin);
    let own = detach(&mut world, ann, board, Some(Role::Editor));
    world.run_for(ms(2_000));
    let before = world.group(cat, space).unwrap().epoch;
    world.change(cat, space, Change::SetRole { user: world.user(bob), role: Role::Viewer });
    world.run_until("it has committed", |world| world.group(cat, space).unwrap().epoch > before);
    world.isolate(cat);
    world.run_for(MINUTE);
    assert_eq!(role_in(&mut world, ann, space, bob), Some(Role::Viewer));
    assert_eq!(role_in(&mut world, ann, own, bob), Some(Role::Viewer), "it can still write there");
}

#[test]
fn an_admin_that_was_away_neither_removes_a_colleague_turned_guest_nor_lets_a_removed_joiner_back() {
    let (mut world, [ann, bob], space, board) = with_board(16);
    let cat = add_member(&mut world, ann, space, 2, Role::Admin);
    let own = detach(&mut world, ann, board, Some(Role::Editor));
    world.run_for(ms(3_000));
    world.isolate(cat);
    world.commit(ann, space, Change::Remove { user: world.user(bob) });
    world.commit(ann, own, Change::Add { users: vec![world.user(bob)], role: Role::Viewer });
    let dan = join_by_link(&mut world, ann, space, Role::Editor);
    world.run_until("it has the board", |world| world.is_member(dan, own));
    world.commit(ann, own, Change::Remove { user: world.user(dan) });
    world.run_for(MINUTE);
    world.heal();
    world.run_for(MINUTE);
    assert_eq!([bob, dan].map(|it| role_in(&mut world, cat, own, it)), [Some(Role::Viewer), None]);
    world.settle();
}

#[test]
fn a_leave_that_an_editor_commits_arrives_with_the_next_admin_across_its_restart() {
    let (mut world, [ann, bob], space, board) = with_board(17);
    let cat = add_member(&mut world, ann, space, 2, Role::Editor);
    let own = detach(&mut world, ann, board, Some(Role::Editor));
    world.run_for(ms(3_000));
    [ann, cat].into_iter().for_each(|it| world.isolate(it));
    world.change(bob, space, Change::Leave);
    world.run_for(ms(2_000));
    world.kill(bob);
    world.heal();
    world.isolate(ann);
    world.run_for(MINUTE);
    assert_eq!([space, own].map(|it| role_in(&mut world, cat, it, bob)), [None, Some(Role::Editor)]);
    world.heal();
    world.run_until("it has seen the leave", |world| world.device(ann).membership().is_passing_on());
    world.restart(ann);
    world.run_for(MINUTE);
    assert_eq!(role_in(&mut world, cat, own, bob), None);
    world.settle();
}

#[test]
fn admins_that_see_a_removal_leave_it_to_the_remover() {
    let (mut world, [ann, bob], space, board) = with_board(18);
    let cat = add_member(&mut world, ann, space, 2, Role::Admin);
    let own = detach(&mut world, ann, board, Some(Role::Editor));
    world.run_for(ms(3_000));
    world.commit(ann, space, Change::Remove { user: world.user(bob) });
    world.run_for(MINUTE);
    let membership = world.device(cat).membership();
    assert!(!membership.is_passing_on() && membership.changes().all(|it| it.group != Some(own)));
}

#[test]
fn a_deleted_group_holds_up_no_later_admins_removal() {
    let (mut world, [ann, bob], space, board) = with_board(8);
    let own = detach(&mut world, ann, board, Some(Role::Editor));
    world.commit(ann, own, Change::Delete);
    let cat = add_member(&mut world, ann, space, 2, Role::Admin);
    world.run_for(ms(2_000));
    world.commit(cat, space, Change::Remove { user: world.user(bob) });
    world.settle();
}

#[test]
fn of_two_admins_one_moves_the_board_and_the_other_leaves_no_group_behind() {
    let (mut world, [ann, bob], space, board) = with_board(9);
    world.commit(ann, space, Change::SetRole { user: world.user(bob), role: Role::Admin });
    world.synced_list(bob, space);
    [ann, bob].into_iter().for_each(|admin| world.detach(admin, board, Some(Role::Editor)).unwrap());
    let ends = [ann, bob].map(|admin| await_end(&mut world, admin, board));
    let own = world.device(ann).moved_to(board).unwrap();
    assert!(ends.contains(&Ok(own)) && ends.contains(&Err(Error::Moved(own))), "{ends:?}");
    world.settle();
    assert_eq!([ann, bob].map(|it| live_groups(&world, it)), [2, 2]);
}

#[test]
fn an_admin_with_changed_code_gets_nothing_into_or_out_of_a_group_by_naming_it() {
    let (mut world, [ann, bob], space, board) = with_board(11);
    world.commit(ann, space, Change::SetRole { user: world.user(bob), role: Role::Admin });
    let (private, created) =
        world.act(ann, |core| core.with_membership(|it, host| it.create_group(host, "private"))).unwrap();
    world.await_outcome(ann, created).unwrap();
    world.run_for(ms(2_000));
    let naming = world.act(bob, |core| {
        core.with_membership(|it, host| {
            let members = it.check_move(host, space)?;
            it.name_move(host, (space, board.key), (private, Some(Role::Editor)), members)
        })
    });
    world.await_outcome(bob, naming.unwrap()).unwrap();
    let hire = add_member(&mut world, ann, space, 2, Role::Editor);
    world.run_for(MINUTE);
    assert_eq!(role_in(&mut world, ann, private, hire), None);
    assert!(visit(&mut world, ann, private.first_board()).is_empty());
}

#[test]
fn a_move_waits_for_a_majority() {
    let (mut world, [ann, bob], _, board) = with_board(10);
    (2..5).for_each(|seat| world.isolate(relay(seat)));
    world.detach(ann, board, Some(Role::Editor)).unwrap();
    write_and_close(&mut world, bob, board, "meanwhile");
    world.run_for(MINUTE);
    assert_eq!(world.device(ann).detached_to(board), Ok(None));
    world.restart(ann);
    world.heal();
    let own = await_end(&mut world, ann, board).unwrap();
    assert_eq!(visit(&mut world, ann, own.first_board()), ["first", "meanwhile"]);
    world.settle();
}
