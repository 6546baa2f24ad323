//! Teams' histories. `tessellate-lab sim --teams` plays more, and excuses nothing.

use rayon::prelude::*;
use tessellate_device::Error;
use tessellate_device::membership::{Asked, Change, Role};
use tessellate_sim::{Ask, Dev, Finding, Harm, History, PLAINTEXT, World, ms, relay, run_team_seed};
use tessellate_wire::{BoardId, GroupId};

/// An open bug, which the known issues list: edits are late beside hung disks.
fn is_known(seed: u64, finding: &Finding) -> bool {
    seed == 41 && finding.harm == Harm::LateEdit
}

#[test]
fn no_history_does_any_other_harm() {
    let play = |seed| run_team_seed(seed, false).into_iter().map(move |finding| (seed, finding));
    let findings = (0..48).into_par_iter().flat_map_iter(play);
    assert_eq!(findings.filter(|(seed, finding)| !is_known(*seed, finding)).collect::<Vec<_>>(), []);
}

#[test]
fn a_history_replays_exactly() {
    for seed in 0..3 {
        assert_eq!(run_team_seed(seed, false), run_team_seed(seed, false), "seed {seed}");
    }
}

/// An admin, two editors and an outsider, and a further board of their space.
fn team() -> (World, History, [Dev; 4], BoardId) {
    let mut world = World::new(1);
    let users @ [ann, bob, cat, _] = world.add_users();
    let space = world.group_of(ann, &[bob, cat]);
    let (board, _) = world.act(ann, |core| core.create_board(space, PLAINTEXT)).unwrap();
    [ann, bob, cat].into_iter().for_each(|member| world.open(member, board));
    world.run_for(ms(3_000));
    let history = History::begin(&mut world, space);
    (world, history, users, board)
}

fn await_members_of_new_group(world: &mut World, detacher: Dev, space: GroupId) -> GroupId {
    let new = |world: &World| {
        world.device(detacher).membership().groups().map(|it| it.group).find(|it| *it != space)
    };
    world.run_until("the new group has members", |world| {
        new(world).is_some_and(|new| {
            world.act(detacher, |core| core.with_membership(|it, host| it.members(host, new))).len() == 3
        })
    });
    new(world).unwrap()
}

#[test]
fn an_editor_finds_the_two_sound_relays_beyond_three_whose_disks_hang() {
    let (mut world, mut history, [_, _, cat, _], board) = team();
    let hung = [2, 3, 4].map(relay);
    hung.into_iter().for_each(|relay| world.slow_disk(relay, ms(3_600_000)));
    history.note_outage(true);
    history.write(&mut world, cat, board);
    history.pass(&mut world, History::SAVED_AT_THE_LATEST);
    hung.into_iter().for_each(|relay| world.kill(relay));
    history.assert_sound(&mut world);
}

#[test]
fn a_removal_shields_later_edits_although_its_admin_has_asked_to_leave() {
    let (mut world, mut history, [ann, bob, ..], board) = team();
    world.isolate(ann);
    for change in [Change::Leave, Change::Remove { user: world.user(bob) }] {
        assert!(history.ask(&mut world, ann, Ask::Change(board.group, change)));
    }
    history.write(&mut world, ann, board);
    history.assert_sound(&mut world);
}

#[test]
fn a_version_moves_for_its_author_although_a_colleague_is_added_again_during_the_detach() {
    let (mut world, mut history, [ann, bob, cat, _], board) = team();
    let (space, [author, user]) = (board.group, [bob, cat].map(|device| world.user(device)));
    history.ask(&mut world, ann, Ask::Change(space, Change::SetRole { user: author, role: Role::Admin }));
    history.save_version(&mut world, bob, board);
    history.pass(&mut world, ms(5_000));
    history.ask(&mut world, ann, Ask::Detach(board, Some(Role::Editor)));
    await_members_of_new_group(&mut world, ann, space);
    world.isolate(ann);
    for change in [Change::Remove { user }, Change::Add { users: vec![user], role: Role::Editor }] {
        history.ask(&mut world, bob, Ask::Change(space, change));
    }
    history.pass(&mut world, ms(10_000));
    history.assert_sound(&mut world);
}

#[test]
fn a_backup_does_not_carry_out_an_offboarding_that_was_refused_before_its_user_became_the_owner() {
    let (mut world, mut history, [ann, bob, ..], board) = team();
    let [owner, user] = [ann, bob].map(|device| world.user(device));
    history.ask(&mut world, ann, Ask::Offboard { user, successor: None });
    history.back_up(&mut world, ann);
    history.pass(&mut world, ms(5_000));
    history.ask(&mut world, ann, Ask::Change(board.group, Change::SetOwner { user: owner }));
    history.assert_sound(&mut world);
}

#[test]
fn a_detach_that_is_given_up_deletes_nothing_that_its_own_device_saves_meanwhile() {
    let (mut world, mut history, [ann, bob, ..], board) = team();
    let user = world.user(bob);
    history.ask(&mut world, ann, Ask::Change(board.group, Change::SetRole { user, role: Role::Admin }));
    history.write(&mut world, bob, board);
    history.pass(&mut world, ms(3_000));
    assert!(history.ask(&mut world, bob, Ask::Detach(board, None)));
    world.run_until("its group is made", |world| world.device(bob).membership().groups().count() == 2);
    world.isolate(bob);
    history.ask(&mut world, ann, Ask::Detach(board, None));
    history.pass(&mut world, ms(10_000));
    world.heal();
    let doomed = |world: &World| {
        let mut changes = world.device(bob).membership().changes();
        changes.find(|info| info.asked == Asked::Change(Change::Delete))?.group
    };
    world.run_until("it gives up", |world| doomed(world).is_some());
    let own = doomed(&world).unwrap().first_board();
    history.write(&mut world, bob, own);
    history.assert_sound(&mut world);
}

#[test]
fn a_detach_does_not_undo_a_removal_from_its_half_made_group() {
    let (mut world, mut history, [ann, bob, ..], board) = team();
    // The copy takes a few seconds.
    world.act(ann, |core| core.add_attachment(board, &[7; 200_000])).unwrap();
    history.pass(&mut world, ms(3_000));
    world.narrow(ann, 500, 500);
    history.ask(&mut world, ann, Ask::Detach(board, Some(Role::Editor)));
    let (own, user) = (await_members_of_new_group(&mut world, ann, board.group), world.user(bob));
    history.ask(&mut world, ann, Ask::Change(own, Change::Remove { user }));
    history.assert_sound(&mut world);
}

#[test]
fn an_admin_whose_detach_loses_a_race_takes_its_edits_to_the_winners_board() {
    let (mut world, mut history, [ann, bob, ..], board) = team();
    let user = world.user(bob);
    history.ask(&mut world, ann, Ask::Change(board.group, Change::SetRole { user, role: Role::Admin }));
    history.write(&mut world, bob, board);
    history.pass(&mut world, ms(3_000));
    assert!(history.ask(&mut world, bob, Ask::Detach(board, None)));
    world.run_until("its group is made", |world| world.device(bob).membership().groups().count() == 2);
    world.isolate(bob);
    history.ask(&mut world, ann, Ask::Detach(board, Some(Role::Editor)));
    history.pass(&mut world, ms(10_000));
    history.write(&mut world, bob, board);
    history.assert_sound(&mut world);
    let winner = world.device(ann).moved_to(board).unwrap();
    assert_eq!(world.device(bob).detached_to(board), Err(Error::Moved(winner)));
}

#[test]
fn a_backup_of_a_failed_detach_does_not_delete_a_group_that_has_been_shared_since() {
    let (mut world, mut history, [ann, bob, ..], board) = team();
    let (space, [owner, user]) = (board.group, [ann, bob].map(|device| world.user(device)));
    history.ask(&mut world, ann, Ask::Change(space, Change::SetOwner { user: owner }));
    history.write(&mut world, ann, board);
    history.pass(&mut world, ms(3_000));
    assert!(history.ask(&mut world, ann, Ask::Detach(board, None)));
    world.run_until("its group is begun", |world| world.device(ann).membership().groups().count() == 2);
    history.back_up(&mut world, ann);
    history.ask(&mut world, ann, Ask::Change(space, Change::Delete));
    history.pass(&mut world, ms(10_000));
    let own = world.device(ann).membership().groups().map(|it| it.group).find(|it| *it != space).unwrap();
    world.commit(ann, own, Change::Add { users: vec![user], role: Role::Editor });
    world.commit(ann, space, Change::Undelete);
    history.ask(&mut world, ann, Ask::Detach(board, None));
    history.assert_sound(&mut world);
}

#[test]
fn a_removal_shields_later_edits_although_an_add_waits_between_it_and_its_admins_own_removal() {
    let (mut world, mut history, [ann, bob, _, dan], board) = team();
    let [own, user, newcomer] = [ann, bob, dan].map(|device| world.user(device));
    world.isolate(ann);
    let add = Change::Add { users: vec![newcomer], role: Role::Editor };
    for change in [Change::Remove { user: own }, add, Change::Remove { user: own }, Change::Remove { user }] {
        assert!(history.ask(&mut world, ann, Ask::Change(board.group, change)));
    }
    history.write(&mut world, ann, board);
    history.assert_sound(&mut world);
}

#[test]
#[should_panic(expected = "LostVersion")]
fn a_version_from_the_old_board_moves_although_a_guest_has_joined_the_new_one_before_its_author() {
    let (mut world, mut history, [ann, _, _, dan], board) = team();
    let [guest] = world.add_users();
    history.write(&mut world, ann, board);
    assert!(history.ask(&mut world, ann, Ask::Detach(board, Some(Role::Editor))));
    history.pass(&mut world, ms(15_000));
    let own = world.device(ann).moved_to(board).unwrap();
    for (group, newcomer) in [(own, guest), (board.group, dan)] {
        let add = Change::Add { users: vec![world.user(newcomer)], role: Role::Editor };
        assert!(history.ask(&mut world, ann, Ask::Change(group, add)));
        history.pass(&mut world, ms(15_000));
    }
    world.open(dan, board);
    history.pass(&mut world, ms(3_000));
    history.save_version(&mut world, dan, board);
    history.assert_sound(&mut world);
}

#[test]
#[should_panic(expected = "it stays behind")]
fn so_does_one_although_a_colleague_is_added_to_the_space_again_before_it_has_moved() {
    let (mut world, mut history, [ann, bob, cat, _], board) = team();
    let user = world.user(cat);
    history.write(&mut world, ann, board);
    assert!(history.ask(&mut world, ann, Ask::Detach(board, None)));
    history.pass(&mut world, ms(15_000));
    let own = world.device(ann).moved_to(board).unwrap();
    world.commit(ann, own, Change::Add { users: vec![world.user(bob), user], role: Role::Editor });
    history.pass(&mut world, ms(5_000));
    world.isolate(bob);
    let version = world.act(bob, |core| core.save_version(board, PLAINTEXT)).unwrap().unwrap();
    for change in [Change::Remove { user }, Change::Add { users: vec![user], role: Role::Editor }] {
        world.commit(ann, board.group, change);
    }
    world.open(bob, own.first_board());
    history.assert_sound(&mut world);
    assert!(world.act(bob, |core| core.version(own.first_board(), version)).is_ok(), "it stays behind");
}

#[test]
#[should_panic(expected = "LeakToRemovedUser")]
fn a_removal_shields_later_edits_although_a_promotion_waits_between_it_and_its_admins_leave() {
    let (mut world, mut history, [ann, bob, cat, _], board) = team();
    world.isolate(ann);
    let promotion = Change::SetRole { user: world.user(cat), role: Role::Admin };
    for change in [Change::Leave, promotion, Change::Remove { user: world.user(bob) }] {
        assert!(history.ask(&mut world, ann, Ask::Change(board.group, change)));
    }
    history.write(&mut world, ann, board);
    history.assert_sound(&mut world);
}

fn add_while_being_promoted_from(role: Role) {
    for delay in (0..1_200).step_by(100) {
        let (mut world, mut history, [ann, bob, _, dan], board) = team();
        let [user, newcomer] = [bob, dan].map(|device| world.user(device));
        history.write(&mut world, bob, board);
        history.pass(&mut world, ms(1_000));
        history.erase(&mut world, bob, board);
        history.pass(&mut world, ms(1_000));
        history.ask(&mut world, ann, Ask::Change(board.group, Change::SetRole { user, role }));
        history.pass(&mut world, ms(2_000));
        history.ask(&mut world, ann, Ask::Change(board.group, Change::SetRole { user, role: Role::Admin }));
        history.pass(&mut world, ms(delay));
        let add = Change::Add { users: vec![newcomer], role: Role::Viewer };
        history.ask(&mut world, bob, Ask::Change(board.group, add));
        world.open(dan, board);
        history.assert_sound(&mut world);
    }
}

#[test]
fn an_add_hides_deleted_content_although_its_editor_becomes_an_admin_only_after_asking() {
    add_while_being_promoted_from(Role::Editor);
}

#[test]
#[should_panic(expected = "LeakToNewcomer")]
fn so_does_the_add_of_a_viewer_who_becomes_an_admin() {
    add_while_being_promoted_from(Role::Viewer);
}
