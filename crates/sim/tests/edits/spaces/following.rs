//! The members of a detached board follow from those of its space, and from what admins have changed by hand.

use std::time::Duration;

use tessellate_device::membership::{Change, LinkTerms, Role};
use tessellate_sim::{Dev, Fate, Message, Setup, World, ms};
use tessellate_wire::device::{Request, ToRelay};
use tessellate_wire::{Features, GroupId, Topic};

use super::create_boards;
use super::detaching::{detach, open_synced, role_in};
use crate::{add_member, team};

const MINUTE: Duration = Duration::from_secs(60);

/// Two admins, an editor, the space and its follower.
fn with_follower(setup: Setup) -> (World, [Dev; 3], [GroupId; 2]) {
    let mut world = World::with(setup);
    let ([ann, bob], space) = team(&mut world);
    let cat = add_member(&mut world, ann, space, 2, Role::Admin);
    let board = create_boards(&mut world, ann, space, 1)[0];
    let own = detach(&mut world, ann, board, Some(Role::Editor));
    world.run_for(ms(3_000));
    (world, [ann, cat, bob], [space, own])
}

/// With version 7 of the rules, and as beside release 0.8.
fn setups(seed: u64) -> [Setup; 2] {
    let features = Features::of_federation().without(Features::AMENDMENTS);
    [Setup::new(seed), Setup { features, ..Setup::new(seed) }]
}

fn add(world: &World, device: Dev, role: Role) -> Change {
    Change::Add { users: vec![world.user(device)], role }
}

fn set_role(world: &World, device: Dev, role: Role) -> Change {
    Change::SetRole { user: world.user(device), role }
}

fn remove(world: &World, device: Dev) -> Change {
    Change::Remove { user: world.user(device) }
}

pub(super) fn drop_submits(world: &mut World, device: Dev, is_dropped: impl Fn(Topic) -> bool + 'static) {
    world.tamper(move |packet| match packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit { topic, .. }))
            if packet.from == device.into() && is_dropped(topic) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
}

/// The device is gone once the space has committed it.
fn lose_halfway(world: &mut World, admin: Dev, space: GroupId, change: Change) {
    let before = world.group(admin, space).unwrap().epoch;
    world.change(admin, space, change);
    world.run_until("it has committed", |world| world.group(admin, space).unwrap().epoch > before);
    world.isolate(admin);
}

#[test]
fn a_user_who_was_removed_from_the_board_stays_out_whatever_its_role_in_the_space() {
    for setup in setups(40) {
        let (mut world, [ann, _, bob], [space, own]) = with_follower(setup);
        world.commit(ann, own, remove(&world, bob));
        for role in [Role::Viewer, Role::Editor, Role::Admin] {
            world.commit(ann, space, set_role(&world, bob, role));
            world.run_for(ms(10_000));
            assert_eq!(role_in(&mut world, ann, own, bob), None, "it is back");
        }
        world.settle();
    }
}

#[test]
fn also_if_an_admin_who_was_away_reads_its_hiring_and_its_new_role_together() {
    for setup in setups(56) {
        let (mut world, [ann, cat, _], [space, own]) = with_follower(setup);
        world.kill(cat);
        let dan = add_member(&mut world, ann, space, 3, Role::Editor);
        world.run_for(MINUTE);
        world.commit(ann, own, remove(&world, dan));
        world.run_for(MINUTE);
        world.commit(ann, space, set_role(&world, dan, Role::Viewer));
        world.start(cat);
        world.run_for(MINUTE);
        assert_eq!(role_in(&mut world, ann, own, dan), None, "it is back");
    }
}

#[test]
fn also_if_the_space_hires_it_again_until_an_admin_adds_it_to_the_board() {
    let (mut world, [ann, _, bob], [space, own]) = with_follower(Setup::new(41));
    world.commit(ann, own, remove(&world, bob));
    world.commit(ann, space, remove(&world, bob));
    world.commit(ann, space, add(&world, bob, Role::Editor));
    world.run_for(MINUTE);
    assert_eq!(role_in(&mut world, ann, own, bob), None, "it is back");
    world.commit(ann, own, add(&world, bob, Role::Editor));
    world.commit(ann, space, set_role(&world, bob, Role::Admin));
    assert_eq!(role_in(&mut world, ann, own, bob), Some(Role::Admin));
    world.settle();
}

#[test]
fn a_guest_who_is_hired_and_dismissed_loses_the_board() {
    for setup in setups(42) {
        let (mut world, [ann, ..], [space, own]) = with_follower(setup);
        let dan = add_member(&mut world, ann, own, 3, Role::Viewer);
        world.change(ann, space, add(&world, dan, Role::Editor));
        world.commit(ann, space, remove(&world, dan));
        assert_eq!(role_in(&mut world, ann, own, dan), None);
        world.settle();
    }
}

#[test]
fn a_backups_old_add_puts_nobody_back() {
    for setup in setups(43) {
        let (mut world, [ann, cat, _], [space, own]) = with_follower(setup);
        let [dan] = world.add_users();
        world.run_for(ms(3_000));
        world.isolate(ann);
        let change = world.change(ann, space, add(&world, dan, Role::Editor));
        world.run_for(ms(500));
        let backup = world.copy_device(ann);
        world.kill(backup);
        world.heal();
        world.await_outcome(ann, change).unwrap();
        world.run_for(ms(3_000));
        world.commit(cat, own, remove(&world, dan));
        world.start(backup);
        world.run_for(MINUTE);
        assert_eq!(role_in(&mut world, cat, own, dan), None, "it is back");
    }
}

#[test]
fn another_admin_finishes_an_add_whose_device_is_lost_halfway() {
    for setup in setups(44) {
        let (mut world, [ann, cat, _], [space, own]) = with_follower(setup);
        let [dan] = world.add_users();
        world.run_for(ms(3_000));
        let change = add(&world, dan, Role::Editor);
        lose_halfway(&mut world, ann, space, change);
        world.run_for(MINUTE);
        assert_eq!(role_in(&mut world, cat, own, dan), Some(Role::Editor));
    }
}

#[test]
fn an_admin_who_never_saw_a_removal_finishes_it() {
    let (mut world, [ann, cat, bob], [space, own]) = with_follower(Setup::new(45));
    let dan = add_member(&mut world, ann, space, 3, Role::Editor);
    world.commit(ann, own, set_role(&world, dan, Role::Admin));
    world.commit(ann, space, remove(&world, cat));
    for change in [remove(&world, bob), set_role(&world, dan, Role::Admin)] {
        world.heal();
        lose_halfway(&mut world, ann, space, change);
    }
    world.run_for(MINUTE);
    assert_eq!(role_in(&mut world, dan, own, bob), None, "it is still in the new group");
}

#[test]
fn a_removers_device_that_returns_late_leaves_a_guest_alone() {
    let (mut world, [ann, cat, bob], [space, own]) = with_follower(Setup::new(46));
    let change = remove(&world, bob);
    lose_halfway(&mut world, ann, space, change);
    world.run_for(MINUTE);
    world.commit(cat, own, add(&world, bob, Role::Viewer));
    world.settle();
    assert_eq!(role_in(&mut world, cat, own, bob), Some(Role::Viewer));
}

#[test]
fn a_repeated_removal_has_the_outcome_that_it_had_in_the_new_group() {
    for setup in setups(47) {
        let (mut world, [ann, cat, bob], [space, own]) = with_follower(setup);
        world.commit(ann, own, remove(&world, cat));
        world.isolate(ann);
        let first = world.change(cat, space, remove(&world, bob));
        assert!(world.await_outcome(cat, first).unwrap_err().is_from_follower());
        world.heal();
        world.commit(ann, space, remove(&world, bob));
        assert_eq!(role_in(&mut world, ann, own, bob), None);
        world.settle();
    }
}

#[test]
fn a_deleted_board_fails_no_change_and_catches_up_when_it_is_brought_back() {
    let (mut world, [ann, cat, bob], [space, own]) = with_follower(Setup::new(48));
    world.commit(ann, own, Change::SetOwner { user: world.user(cat) });
    world.commit(ann, own, Change::Delete);
    world.run_for(ms(2_000));
    world.isolate(cat);
    let dan = add_member(&mut world, ann, space, 3, Role::Editor);
    world.commit(ann, space, remove(&world, bob));
    world.heal();
    world.commit(cat, own, Change::Undelete);
    world.run_for(MINUTE);
    assert_eq!([bob, dan].map(|it| role_in(&mut world, cat, own, it)), [None, Some(Role::Editor)]);
    world.settle();
}

#[test]
fn a_departure_ends_the_boards_links_as_it_ends_the_spaces() {
    for setup in setups(49) {
        let (mut world, [ann, _, bob], [space, own]) = with_follower(setup);
        let dan = add_member(&mut world, ann, space, 3, Role::Editor);
        let [_, lasting] = [false, true].map(|outlasts_leavers| {
            let terms = LinkTerms { outlasts_leavers, ..LinkTerms::default() };
            let (link, change) = world
                .act(ann, |core| {
                    core.with_membership(|it, host| {
                        it.create_invite_with(host, own, Role::Viewer, 60 * MINUTE, terms)
                    })
                })
                .unwrap();
            world.await_outcome(ann, change).unwrap();
            link.id()
        });
        let links = |world: &mut World| {
            let open = world.act(ann, |core| core.with_membership(|it, host| it.invites(host, own)));
            Vec::from_iter(open.iter().map(|it| it.invite))
        };
        world.commit(ann, space, Change::RemoveKeepingLinks { user: world.user(dan) });
        assert_eq!(links(&mut world).len(), 2);
        world.isolate(ann);
        world.change(bob, space, Change::Leave);
        world.run_for(ms(10));
        world.run_until("it is out", |world| !world.is_member(bob, space));
        world.kill(bob);
        world.heal();
        world.run_for(MINUTE);
        assert_eq!((role_in(&mut world, ann, own, bob), links(&mut world)), (None, vec![lasting]));
    }
}

#[test]
fn a_removed_user_reads_nothing_that_its_remover_writes_on_the_board_after_the_call() {
    for (setup, is_offline) in setups(50).into_iter().chain(setups(51)).zip([false, false, true, true]) {
        let (mut world, [ann, _, bob], [space, own]) = with_follower(setup);
        [ann, bob].into_iter().for_each(|it| open_synced(&mut world, it, own.first_board()));
        if is_offline {
            world.isolate(ann);
            world.run_for(MINUTE);
        }
        world.change(ann, space, remove(&world, bob));
        for number in 0..40 {
            world.set(ann, own.first_board(), &format!("after the call {number}"), "1");
            world.run_for(ms(25));
        }
        if is_offline {
            world.restart(ann);
        }
        world.settle();
        assert!(!world.has_ever_stored(bob, "after the call"), "it has read them");
    }
}

#[test]
fn a_removal_waits_for_no_add_on_the_board() {
    let (mut world, [ann, cat, bob], [space, own]) = with_follower(Setup::new(52));
    world.kill(cat);
    let [dan] = world.add_users();
    world.run_for(ms(3_000));
    open_synced(&mut world, ann, own.first_board());
    ["old", "new"].into_iter().for_each(|value| _ = world.set(ann, own.first_board(), "key", value));
    world.run_for(ms(1_000));
    drop_submits(&mut world, ann, move |topic| matches!(topic, Topic::Blob(board, _) if board.group == own));
    let hire = world.change(ann, space, add(&world, dan, Role::Editor));
    world.run_for(ms(10_000));
    world.commit(ann, space, remove(&world, bob));
    assert_eq!(role_in(&mut world, ann, own, bob), None);
    assert_eq!(world.device(ann).membership().change_info(hire).unwrap().outcome, None);
}

#[test]
fn a_board_that_was_detached_under_older_rules_keeps_its_guests_and_its_removals() {
    let [_, old] = setups(53);
    let (mut world, [ann, cat, bob], [space, own]) = with_follower(old);
    let [guest, hire] = [own, space].map(|group| add_member(&mut world, ann, group, 3, Role::Editor));
    world.commit(ann, own, remove(&world, bob));
    world.turn_on(Features::of_federation()).unwrap();
    [ann, cat, bob, guest, hire].into_iter().for_each(|it| world.restart(it));
    world.run_for(MINUTE);
    // Devices say what they can follow after the first, and the second is made under those rules.
    for _ in 0..2 {
        world.commit(ann, own, Change::Rotate);
        world.run_for(MINUTE);
    }
    world.commit(ann, space, remove(&world, bob));
    world.commit(ann, space, add(&world, bob, Role::Editor));
    let change = set_role(&world, hire, Role::Admin);
    lose_halfway(&mut world, ann, space, change);
    world.run_for(MINUTE);
    let roles = [bob, guest, hire].map(|it| role_in(&mut world, cat, own, it));
    assert_eq!(roles, [None, Some(Role::Editor), Some(Role::Admin)]);
}

#[test]
fn a_user_who_was_offboarded_and_is_hired_again_gets_the_board() {
    let (mut world, [ann, cat, bob], [space, own]) = with_follower(Setup::new(54));
    [space, own]
        .into_iter()
        .for_each(|group| _ = world.commit(ann, group, Change::SetOwner { user: world.user(cat) }));
    world.run_for(ms(3_000));
    let user = world.user(bob);
    let change = world.act(cat, |core| core.with_membership(|it, host| it.offboard(host, user, None)));
    world.await_outcome(cat, change.unwrap()).unwrap();
    world.run_for(MINUTE);
    world.commit(ann, space, add(&world, bob, Role::Editor));
    assert_eq!(role_in(&mut world, ann, own, bob), Some(Role::Editor));
    world.settle();
}

/// An open bug.
#[test]
#[should_panic(expected = "it is still in the new group")]
fn a_leaver_is_out_of_the_board_although_no_admin_is_online() {
    let (mut world, [ann, cat, bob], [space, own]) = with_follower(Setup::new(55));
    let dan = add_member(&mut world, ann, space, 3, Role::Editor);
    world.run_for(ms(10_000));
    [ann, cat, dan].into_iter().for_each(|it| world.kill(it));
    world.change(bob, space, Change::Leave);
    world.run_for(ms(2_000));
    world.kill(bob);
    world.start(dan);
    world.run_for(MINUTE);
    assert_eq!(role_in(&mut world, dan, space, bob), None);
    assert_eq!(role_in(&mut world, dan, own, bob), None, "it is still in the new group");
}
