//! A share that cannot vouch for a board waits, and nobody sends again what a snapshot has merged.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::{Change, ChangeId, InviteLink, Role};
use tessellate_sim::{Dev, Fate, Message, World, ms, nth_board, relay};
use tessellate_wire::GroupId;
use tessellate_wire::device::ToDevice;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::{Header, Kind};

use super::embargoes::{add_and_vanish, ask_to_add};
use super::renewing::{SECRET, add, has_read_secret, type_and_delete, world};
use crate::{add_member, await_key, message_to, move_to, team};

const MINUTE: Duration = Duration::from_secs(60);

fn invite(world: &mut World, admin: Dev, group: GroupId) -> (InviteLink, ChangeId) {
    let created = world.act(admin, |core| {
        core.with_membership(|it, host| it.create_invite(host, group, Role::Editor, 60 * MINUTE))
    });
    created.unwrap()
}

fn join(world: &mut World, guest: Dev, link: &InviteLink) -> ChangeId {
    world.act(guest, |core| core.with_membership(|it, host| it.accept_invite(host, link))).unwrap()
}

#[test]
fn a_user_who_is_added_as_a_writer_goes_gets_nothing_which_that_writer_deleted() {
    for (seed, is_open) in (0..8).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut world = world(seed);
        let (([ann, leaver], group), [guest]) = (team(&mut world), world.add_users());
        let boards = [group.first_board(), nth_board(group, 1), nth_board(group, 2)];
        for board in boards {
            world.open(leaver, board);
            if is_open {
                world.open(ann, board)
            } else {
                world.close(ann, board)
            }
            for value in [SECRET, "for everyone"] {
                world.set(leaver, board, "note", value);
                world.run_for(ms(1_000));
            }
        }
        world.kill(leaver);
        world.run_for(ms(10_000));
        world.tamper(|packet| match packet.message {
            // These bring the other relays' fences.
            Message::Peer(PeerMessage::Batch { .. } | PeerMessage::Repair(_)) => Fate::Delay(ms(2_000)),
            _ => Fate::Deliver,
        });
        world.commit(ann, group, Change::Remove { user: world.user(leaver) });
        add(&mut world, ann, group, [guest], Role::Admin);
        for board in boards {
            world.open(guest, board);
            await_key(&mut world, guest, board, "note");
        }
        assert!(!has_read_secret(&mut world, guest, group), "seed {seed}, open: {is_open}");
    }
}

/// Bob has deleted something under a key that Ann's backup lacks, and only the backup is running.
fn with_a_restored_admin(world: &mut World) -> (Dev, Dev, GroupId) {
    let ([ann, bob], group) = team(world);
    let backup = world.copy_device(ann);
    world.kill(backup);
    world.commit(ann, group, Change::Rotate);
    world.run_for(ms(2_000));
    world.destroy(ann);
    type_and_delete(world, bob, group);
    world.run_for(ms(2_000));
    world.kill(bob);
    world.start(backup);
    (backup, bob, group)
}

#[test]
fn an_add_by_an_admin_that_cannot_read_the_board_ends_once_it_has() {
    for role in [Role::Editor, Role::Admin] {
        let mut world = world(1);
        let ((ann, bob, group), [guest]) = (with_a_restored_admin(&mut world), world.add_users());
        let first = ask_to_add(&mut world, ann, group, guest, role);
        world.run_for(MINUTE);
        let again = ask_to_add(&mut world, ann, group, guest, role);
        world.run_for(MINUTE);
        assert_eq!([first, again].map(|it| world.outcome(ann, it)), [None, None], "{role:?}");
        world.start(bob);
        world.await_outcome(ann, first).unwrap();
        world.await_outcome(ann, again).unwrap_err();
        [ann, bob].into_iter().for_each(|device| world.kill(device));
        world.open(guest, group);
        assert!(!has_read_secret(&mut world, guest, group));
    }
}

#[test]
fn so_does_its_link() {
    let mut world = world(1);
    let ((ann, bob, group), [guest]) = (with_a_restored_admin(&mut world), world.add_users());
    let (link, created) = invite(&mut world, ann, group);
    world.run_for(MINUTE);
    assert_eq!(world.outcome(ann, created), None);
    world.start(bob);
    world.await_outcome(ann, created).unwrap();
    join(&mut world, guest, &link);
    world.open(guest, group);
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn a_join_by_a_user_under_an_embargo_ends_once_it_can_read() {
    let mut world = world(1);
    let ([ann], group) = team(&mut world);
    let (link, created) = invite(&mut world, ann, group);
    world.await_outcome(ann, created).unwrap();
    let bob = add_member(&mut world, ann, group, 1, Role::Editor);
    world.open(bob, group);
    type_and_delete(&mut world, bob, group);
    world.run_for(ms(300));
    world.kill(bob);
    let (guest, _) = add_and_vanish(&mut world, ann, group, Role::Editor);
    let joined = join(&mut world, guest, &link);
    world.run_for(MINUTE);
    assert_eq!(world.outcome(guest, joined), None, "the join ends before its user can read");
    world.start(ann);
    world.await_outcome(guest, joined).unwrap();
    world.kill(ann);
    world.open(guest, group);
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn a_device_that_returns_publishes_nothing_that_was_deleted_in_its_absence() {
    for edits_on_return in [false, true] {
        let mut world = world(1);
        let ([ann, bob, author], group) = team(&mut world);
        world.run_for(ms(5_000));
        world.set(author, group, "note", SECRET);
        await_key(&mut world, bob, group, "note");
        world.isolate(bob);
        world.run_for(ms(100));
        world.restart(bob);
        world.open(bob, group);
        world.set(bob, group, "own", "written offline");
        world.set(author, group, "note", "for everyone");
        world.run_for(ms(2_000));
        world.commit(ann, group, Change::Remove { user: world.user(bob) });
        world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
        let guest = add_member(&mut world, ann, group, 3, Role::Viewer);
        world.open(guest, group);
        assert!(!has_read_secret(&mut world, guest, group));
        world.heal();
        for step in 0..200 {
            world.run_for(ms(50));
            if edits_on_return {
                _ = world.try_set(bob, group, "typed", &step.to_string());
            }
        }
        world.settle();
        assert!(!world.has_ever_stored(guest, SECRET), "edits on return: {edits_on_return}");
    }
}

#[test]
fn a_deletion_that_a_fast_clock_has_dated_is_renewed_in_time() {
    for is_open in [true, false] {
        let mut world = world(1);
        let (([ann], group), [guest]) = (team(&mut world), world.add_users());
        let (link, created) = invite(&mut world, ann, group);
        world.await_outcome(ann, created).unwrap();
        world.isolate(ann);
        for offset_s in [86_400, -86_400] {
            world.jump_clock(ann, offset_s, Duration::ZERO);
            world.restart(ann);
            if offset_s > 0 {
                [SECRET, "for everyone"].into_iter().for_each(|it| _ = world.set(ann, group, "note", it));
                world.run_for(ms(1_000));
            }
        }
        if !is_open {
            world.close(ann, group);
        }
        world.heal();
        world.run_for(MINUTE);
        join(&mut world, guest, &link);
        world.open(guest, group);
        assert!(!has_read_secret(&mut world, guest, group), "open: {is_open}");
    }
}

/// The writer's edits are saved by relays 0 and 1 alone, and so stay in its outbox.
fn delete_beside_two_relays(world: &mut World, writer: Dev, group: GroupId) {
    move_to(world, writer, relay(0));
    world.partition(&[relay(0).into(), relay(1).into(), writer.into()]);
    world.run_for(ms(5_000));
    type_and_delete(world, writer, group);
    world.run_for(ms(5_000));
    world.kill(writer);
}

/// The writer's edits that the guest is sent. It passes over those that its snapshot has, but holds their keys.
fn count_edits_sent(world: &mut World, writer: Dev, guest: Dev) -> Rc<Cell<usize>> {
    let author = world.device_id(writer);
    world.meter_or_none(move |packet| {
        let runs = match message_to(packet, guest) {
            Some(ToDevice::Run { run, .. }) => std::slice::from_ref(run),
            Some(ToDevice::Page { runs, .. }) => &runs[..],
            _ => &[],
        };
        let headers = runs.iter().flat_map(|run| run.records.iter()).filter_map(Header::of);
        headers.filter(|header| header.kind == Kind::Edit && header.author == author).count()
    })
}

#[test]
fn an_admin_that_sends_its_edits_again_shares_none_of_what_they_deleted() {
    for (seed, is_renewed) in (0..6).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut world = world(seed);
        let (([ann, bob], group), [guest]) = (team(&mut world), world.add_users());
        world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Admin });
        delete_beside_two_relays(&mut world, ann, group);
        world.heal();
        world.run_for(ms(10_000));
        if is_renewed {
            add_member(&mut world, bob, group, 2, Role::Viewer);
        }
        let sent = count_edits_sent(&mut world, ann, guest);
        world.start(ann);
        add(&mut world, ann, group, [guest], Role::Editor);
        assert!(!has_read_secret(&mut world, guest, group));
        assert_eq!(sent.get(), 0, "seed {seed}, renewed: {is_renewed}");
    }
}

#[test]
fn an_author_that_returns_sends_a_newcomer_nothing_that_a_snapshot_has_merged() {
    for is_open in [true, false] {
        let mut world = world(1);
        let ([ann, bob], group) = team(&mut world);
        delete_beside_two_relays(&mut world, bob, group);
        world.heal();
        world.run_for(ms(10_000));
        let guest = add_member(&mut world, ann, group, 3, Role::Viewer);
        world.open(guest, group);
        assert!(!has_read_secret(&mut world, guest, group));
        let sent = count_edits_sent(&mut world, bob, guest);
        world.start(bob);
        if !is_open {
            world.close(bob, group);
        }
        world.run_for(MINUTE);
        assert!(!world.device(bob).has_waiting_work());
        assert_eq!(sent.get(), 0, "open: {is_open}");
    }
}

/// Ann has shared the board once, and Bob then comes back and sends again what he has no receipts for.
fn repeat_what_a_snapshot_has_merged(world: &mut World) -> (Dev, Dev, GroupId, Rc<Cell<usize>>) {
    let ([ann, bob], group) = team(world);
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Saved { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    for value in [SECRET, "for everyone"] {
        world.set(bob, group, "note", value);
        world.run_for(ms(200));
    }
    world.kill(bob);
    world.stop_tampering();
    let guest = add_member(world, ann, group, 3, Role::Editor);
    world.open(guest, group);
    assert!(!has_read_secret(world, guest, group));
    let sent = count_edits_sent(world, bob, guest);
    world.start(bob);
    world.run_for(ms(10_000));
    (ann, bob, group, sent)
}

#[test]
fn a_later_share_hides_the_repeat_of_an_edit_that_an_earlier_one_had_hidden() {
    let mut world = world(1);
    let ((ann, bob, group, _), [guest]) = (repeat_what_a_snapshot_has_merged(&mut world), world.add_users());
    let sent = count_edits_sent(&mut world, bob, guest);
    add(&mut world, ann, group, [guest], Role::Viewer);
    assert!(!has_read_secret(&mut world, guest, group));
    assert_eq!(sent.get(), 0);
}

/// A known issue: only receipts save an edit.
#[test]
#[should_panic(expected = "the guest is sent deleted text")]
fn an_author_that_has_missed_its_receipts_sends_a_newcomer_nothing_that_a_snapshot_has_merged() {
    let (.., sent) = repeat_what_a_snapshot_has_merged(&mut world(1));
    assert_eq!(sent.get(), 0, "the guest is sent deleted text");
}

/// A known issue: three relays cannot tell that the other two have saved anything.
#[test]
#[should_panic(expected = "the guest has deleted text")]
fn a_user_whom_three_relays_add_gets_nothing_that_was_deleted_beside_the_other_two() {
    let mut world = world(1);
    let (([ann, bob], group), guest) = (team(&mut world), world.add_users());
    delete_beside_two_relays(&mut world, bob, group);
    let (guest, _) = add(&mut world, ann, group, guest, Role::Viewer);
    world.heal();
    assert!(!has_read_secret(&mut world, guest, group), "the guest has deleted text");
}
