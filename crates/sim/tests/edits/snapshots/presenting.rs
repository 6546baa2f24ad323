//! No delay and no absent writer gives a newcomer deleted content, and what it starts from destroys nobody's work.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::{Change, ChangeId, InviteLink, Role};
use tessellate_sim::{Dev, Fate, World, ms, nth_board, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::Run;
use tessellate_wire::{GroupId, Topic};

use super::renewing::{SECRET, add, has_read_secret, type_and_delete, world};
use super::{await_trim, trimmed, write};
use crate::liars::{logs_at, tell};
use crate::{add_member, await_key, move_to, pin, team};

const MINUTE: Duration = Duration::from_secs(60);

/// Bob has written and is switched off. Ann has then deleted something.
pub fn with_absent_writer(world: &mut World) -> ([Dev; 2], GroupId) {
    let ([ann, bob], group) = team(world);
    world.set(bob, group, "early", "what Bob wrote");
    await_key(world, ann, group, "early");
    world.kill(bob);
    type_and_delete(world, ann, group);
    ([ann, bob], group)
}

pub fn let_in(world: &mut World, admin: Dev, group: GroupId, role: Role) -> Dev {
    let guest = world.add_users();
    let (guest, _) = add(world, admin, group, guest, role);
    assert!(!has_read_secret(world, guest, group), "the guest reads deleted text");
    guest
}

#[test]
fn newcomers_share_the_board_in_turn_while_a_writer_stays_away() {
    let mut world = super::world(1, 5_000);
    let ([mut admin, bob], group) = with_absent_writer(&mut world);
    for _ in 0..3 {
        let next = let_in(&mut world, admin, group, Role::Admin);
        assert!(world.board(next, group).contains_key("early"));
        world.kill(std::mem::replace(&mut admin, next));
        let edit = world.set(admin, group, "draft", &format!("the draft of {admin:?}"));
        world.run_until("it is saved", |world| world.is_saved(edit));
        world.set(admin, group, "draft", "none");
    }
    let last = let_in(&mut world, admin, group, Role::Viewer);
    assert!(!world.has_ever_stored(last, "the draft of"));
    assert_eq!(trimmed(&mut world, group).1, 0);
    world.start(bob);
    await_trim(&mut world, group);
}

#[test]
fn an_admin_and_its_newcomers_get_nothing_trimmed_until_the_absent_writer_is_demoted() {
    let mut world = super::world(2, 20);
    let ([ann, bob], group) = with_absent_writer(&mut world);
    let guests = [(); 2].map(|()| let_in(&mut world, ann, group, Role::Editor));
    [ann, guests[0], guests[1]].into_iter().for_each(|writer| write(&mut world, writer, group, 40));
    world.run_for(5 * MINUTE);
    assert_eq!(trimmed(&mut world, group).1, 0);
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Viewer });
    world.kill(ann);
    write(&mut world, guests[0], group, 200);
    await_trim(&mut world, group);
}

#[test]
fn a_newcomer_that_objects_after_the_writers_return_gets_nothing_older() {
    let mut world = world(3);
    let ([ann, bob], group) = with_absent_writer(&mut world);
    let guest = let_in(&mut world, ann, group, Role::Viewer);
    (0..2).for_each(|_| write(&mut world, ann, group, 1));
    world.run_for(ms(2_000));
    super::ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(ms(5_000));
    world.start(bob);
    world.run_for(10 * MINUTE);
    world.act(guest, |core| core.recover_board(group.first_board())).unwrap();
    world.run_for(MINUTE);
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn a_newcomer_reads_the_board_after_its_inviter_has_left() {
    for is_refilled in [false, true] {
        let mut world = world(4);
        let ([ann, _], group) = with_absent_writer(&mut world);
        let heir = add_member(&mut world, ann, group, 3, Role::Admin);
        world.commit(heir, group, Change::Remove { user: world.user(ann) });
        if is_refilled {
            world.run_for(MINUTE);
            world.wipe(relay(4));
            world.start(relay(4));
            world.run_for(5 * MINUTE);
        }
        move_to(&mut world, heir, relay(4));
        pin(&mut world, heir, relay(4));
        world.open(heir, group);
        assert!(!has_read_secret(&mut world, heir, group), "{is_refilled}");
    }
}

#[test]
fn an_add_outlasts_an_outage_and_says_what_it_waits_for() {
    let mut world = world(5);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    type_and_delete(&mut world, ann, group);
    world.run_for(ms(2_000));
    (2..5).for_each(|seat| world.kill(relay(seat)));
    world.open(guest, group);
    let change = world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
    world.run_for(MINUTE);
    assert!(world.device(ann).diagnose().iter().any(|it| it.message.starts_with("an add or a link waits")));
    (2..5).for_each(|seat| world.start(relay(seat)));
    world.await_outcome(ann, change).unwrap();
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn an_add_during_an_upload_waits_for_its_snapshot() {
    let mut world = world(6);
    let ([ann], group) = team(&mut world);
    type_and_delete(&mut world, ann, group);
    world.narrow(ann, 64, 64);
    world.act(ann, |core| core.add_attachment(group.first_board(), &vec![7; 320_000])).unwrap();
    world.run_for(ms(1_000));
    let_in(&mut world, ann, group, Role::Viewer);
}

#[test]
fn an_admin_keeps_back_what_was_deleted_on_boards_that_it_has_never_opened() {
    let mut world = world(7);
    let ([bob], group) = team(&mut world);
    let ann = add_member(&mut world, bob, group, 1, Role::Admin);
    let boards = [0, 1].map(|number| nth_board(group, number));
    boards.into_iter().for_each(|board| world.open(bob, board));
    for value in [SECRET, "for everyone"] {
        boards.into_iter().for_each(|board| _ = world.set(bob, board, "note", value));
        world.run_for(ms(2_000));
    }
    world.kill(bob);
    let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
    for board in boards {
        world.open(guest, board);
        await_key(&mut world, guest, board, "note");
    }
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn a_hire_gets_no_deleted_text_of_any_board_while_the_other_writer_uses_only_the_first() {
    let mut world = world(8);
    let ([ann, bob], group) = team(&mut world);
    let boards = Vec::from_iter((1..10).map(|number| nth_board(group, number)));
    boards.iter().for_each(|board| world.open(ann, *board));
    for is_absent in [false, true] {
        if is_absent {
            world.kill(bob);
        }
        for value in [SECRET, "for everyone"] {
            boards.iter().for_each(|board| _ = world.set(ann, *board, "note", value));
            world.run_for(ms(2_000));
        }
        let hire = add_member(&mut world, ann, group, 2, Role::Viewer);
        boards.iter().for_each(|board| world.open(hire, *board));
        boards.iter().for_each(|board| await_key(&mut world, hire, *board, "note"));
        assert!(!world.has_ever_stored(hire, SECRET));
    }
}

#[test]
fn a_refused_attachment_does_not_end_the_wait_for_a_snapshot() {
    let mut world = crate::space::with_quota(200_000);
    let ([ann], group) = team(&mut world);
    type_and_delete(&mut world, ann, group);
    world.act(ann, |core| core.add_attachment(group.first_board(), &vec![7; 2_000_000])).unwrap();
    world.run_until("it is refused", |world| crate::space::is_refused(world, ann));
    let_in(&mut world, ann, group, Role::Viewer);
}

#[test]
fn a_short_run_makes_the_renewal_that_is_due_and_an_open_link_leads_to_it() {
    for number in [0, 1] {
        let mut world = world(9);
        let (([ann, bob], group), [guest]) = (team(&mut world), world.add_users());
        let (board, (link, change)) = (nth_board(group, number), ask_for_link(&mut world, ann, group));
        world.await_outcome(ann, change).unwrap();
        world.kill(bob);
        world.open(ann, board);
        for value in [SECRET, "for everyone"] {
            world.set(ann, board, "note", value);
            world.run_for(ms(2_000));
        }
        world.close(ann, board);
        world.run_for(ms(2_000));
        world.kill(ann);
        world.run_for(21 * MINUTE);
        world.start(ann);
        world.run_until("it is online", |world| crate::relay_of(world, ann).is_some());
        world.run_until("it is done", |world| !world.device(ann).has_upkeep());
        world.kill(ann);
        world.act(guest, |core| core.with_membership(|it, host| it.accept_invite(host, &link))).unwrap();
        world.open(guest, board);
        await_key(&mut world, guest, board, "note");
        assert!(!world.has_ever_stored(guest, SECRET), "board {number}");
    }
}

fn ask_for_link(world: &mut World, admin: Dev, group: GroupId) -> (InviteLink, ChangeId) {
    let made = world.act(admin, |core| {
        core.with_membership(|groups, host| groups.create_invite(host, group, Role::Viewer, 60 * MINUTE))
    });
    made.unwrap()
}

#[test]
fn a_link_that_a_removal_overtakes_is_refused_while_the_board_has_deleted_text() {
    let mut world = world(10);
    let ([ann, bob], group) = with_absent_writer(&mut world);
    let (_, change) = ask_for_link(&mut world, ann, group);
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    assert!(world.await_outcome(ann, change).is_err());
}

/// Ann deletes so many times while a link is open, and a guest uses it this long after the last.
fn use_link_after_deletions(count: usize, pause: Duration, has_absent_writer: bool) {
    let mut world = world(11);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    if has_absent_writer {
        let bob = add_member(&mut world, ann, group, 1, Role::Editor);
        world.kill(bob);
    }
    let (link, change) = ask_for_link(&mut world, ann, group);
    world.await_outcome(ann, change).unwrap();
    for _ in 0..count {
        type_and_delete(&mut world, ann, group);
        world.run_for(pause);
    }
    world.kill(ann);
    world.act(guest, |core| core.with_membership(|it, host| it.accept_invite(host, &link))).unwrap();
    world.open(guest, group);
    assert!(!has_read_secret(&mut world, guest, group), "the guest reads deleted text");
}

#[test]
fn a_link_that_is_used_just_after_a_deletion_leads_to_the_board_as_it_stands() {
    for has_absent_writer in [false, true] {
        use_link_after_deletions(1, ms(2_000), has_absent_writer);
        use_link_after_deletions(6, ms(25_000), has_absent_writer);
    }
}

#[test]
fn so_does_one_whose_deletion_follows_closely_on_a_renewal() {
    for has_absent_writer in [false, true] {
        use_link_after_deletions(2, ms(2_500), has_absent_writer);
        use_link_after_deletions(30, ms(2_500), has_absent_writer);
    }
}

#[test]
fn a_device_that_ends_with_its_upkeep_leaves_a_links_guest_no_deleted_text() {
    for is_closed in [false, true] {
        let mut world = world(11);
        let (([ann], group), [guest]) = (team(&mut world), world.add_users());
        let (link, change) = ask_for_link(&mut world, ann, group);
        world.await_outcome(ann, change).unwrap();
        for _ in 0..3 {
            world.restart(ann);
            world.open(ann, group);
            type_and_delete(&mut world, ann, group);
            if is_closed {
                world.close(ann, group);
            }
            world.run_for(ms(150));
            assert!(world.run_within(ms(3_000), |world| !world.device(ann).has_upkeep()));
        }
        world.kill(ann);
        world.act(guest, |core| core.with_membership(|it, host| it.accept_invite(host, &link))).unwrap();
        world.open(guest, group);
        assert!(!has_read_secret(&mut world, guest, group), "closed: {is_closed}");
    }
}

#[test]
fn a_drag_beside_an_open_link_is_renewed_at_the_usual_pace_and_once_at_its_end() {
    let mut world = world(11);
    let ([ann], group) = team(&mut world);
    let (_, change) = ask_for_link(&mut world, ann, group);
    world.await_outcome(ann, change).unwrap();
    let snapshots = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = snapshots.clone();
    world.watch(move |packet| {
        let notice = super::notice_from(packet, ann);
        seen.borrow_mut().extend(notice.map(|record| super::parse_notice(record).blob));
    });
    for step in 0..150 {
        world.set(ann, group, "x", &step.to_string());
        world.run_for(ms(200));
    }
    world.run_for(MINUTE);
    assert!((2..=5).contains(&snapshots.borrow().len()), "{} snapshots", snapshots.borrow().len());
}

/// A known issue: each snapshot counts until its trim, and the device does not know the quota.
#[test]
#[should_panic(expected = "snapshots have filled the quota")]
fn early_renewals_leave_room_for_an_attachment_under_a_small_quota() {
    let limits = tessellate_relay::Limits { group_stored_bytes: 400_000, ..Default::default() };
    let mut world = World::with(tessellate_sim::Setup { limits, ..tessellate_sim::Setup::new(11) });
    let ([ann], group) = team(&mut world);
    let board = group.first_board();
    world.set(ann, group, "drawing", &crate::unsafe_work::noise(80_000));
    let (_, change) = ask_for_link(&mut world, ann, group);
    world.await_outcome(ann, change).unwrap();
    for step in 0..25 {
        world.set(ann, group, "x", &step.to_string());
        world.run_for(ms(2_000));
    }
    world.act(ann, |core| core.add_attachment(board, &[7; 20_000])).unwrap();
    let is_saved = |world: &mut World| world.device(ann).board_status(board).unsaved_attachments == 0;
    assert!(world.run_within(ms(10_000), is_saved), "snapshots have filled the quota");
}

/// A known issue: honest relays cannot tell that a record which a liar logs again lies under a snapshot.
#[test]
#[should_panic(expected = "the guest is sent deleted text")]
fn a_liar_that_logs_an_old_record_again_gets_it_to_no_guest_of_an_honest_relay() {
    let mut world = world(15);
    let ([ann], group) = team(&mut world);
    move_to(&mut world, ann, relay(4));
    type_and_delete(&mut world, ann, group);
    let guest = add_member(&mut world, ann, group, 0, Role::Viewer);
    world.open(guest, group);
    assert!(!has_read_secret(&mut world, guest, group));
    let (topic, liar) = (Topic::Board(group.first_board()), relay(4));
    let (log, after) = logs_at(&mut world, liar, group).into_iter().find(|it| it.0.relay == liar).unwrap();
    let owner = world.federation().owner(liar, group.shard());
    let records = world.store(owner).read(&topic, log, 0, 1).unwrap().records;
    let secret = records.iter().next().unwrap().to_vec();
    let sent = crate::meter(&mut world, move |packet| {
        let runs = match crate::message_to(packet, guest) {
            Some(ToDevice::Run { run, .. }) => std::slice::from_ref(run),
            Some(ToDevice::Page { runs, .. }) => runs,
            _ => &[],
        };
        runs.iter().flat_map(|run| run.records.iter()).filter(|record| *record == secret).count()
    });
    world.distrust(liar);
    for peer in 0..4 {
        tell(&mut world, relay(peer), group, Run { log, after, records: records.clone() });
    }
    world.run_for(ms(5_000));
    assert_eq!(sent.get(), 0, "the guest is sent deleted text");
}

/// A known issue: the deletion is saved, and nobody is left to renew the snapshot.
#[test]
#[should_panic(expected = "the guest reads deleted text")]
fn so_does_a_link_whose_deleter_has_gone_at_once() {
    use_link_after_deletions(1, ms(150), false);
}

#[test]
fn an_add_that_its_admins_leave_overtakes_gives_away_no_unread_deletion() {
    let mut world = world(14);
    let (([bob, cat], group), [guest]) = (team(&mut world), world.add_users());
    let ann = add_member(&mut world, bob, group, 2, Role::Admin);
    world.close(ann, group);
    type_and_delete(&mut world, bob, group);
    world.run_for(ms(2_000));
    let add = world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
    world.change(ann, group, Change::Leave);
    world.change(ann, group, Change::Remove { user: world.user(cat) });
    assert!(world.await_outcome(ann, add).is_err(), "the guest is let in without a renewal");
}

#[test]
fn an_add_and_a_later_leave_go_on_in_a_group_that_is_full() {
    let mut world = crate::space::with_quota(500_000);
    let ([ann, _], group) = with_absent_writer(&mut world);
    let is_full = (0..70).any(|round| {
        let edit = world.set(ann, group, "draft", &format!("{round} {}", "x".repeat(15_000)));
        !world.run_within(MINUTE, |world| world.is_saved(edit))
    });
    assert!(is_full);
    let_in(&mut world, ann, group, Role::Admin);
    world.commit(ann, group, Change::Leave);
}

#[test]
fn an_old_link_is_revoked_while_a_new_one_waits_for_its_snapshot() {
    let mut world = world(12);
    let ([ann], group) = team(&mut world);
    let (_, old) = ask_for_link(&mut world, ann, group);
    world.await_outcome(ann, old).unwrap();
    let invite = world.act(ann, |core| core.with_membership(|it, host| it.invites(host, group)))[0].invite;
    type_and_delete(&mut world, ann, group);
    world.tamper(move |packet| super::notice_from(packet, ann).map_or(Fate::Deliver, |_| Fate::Drop));
    // The revocation may be done before the snapshot.
    world.allow_idle_tamper();
    let (_, new) = ask_for_link(&mut world, ann, group);
    world.commit(ann, group, Change::RevokeInvite { invite });
    assert!(world.outcome(ann, new).is_none());
    world.stop_tampering();
    world.await_outcome(ann, new).unwrap();
}

#[test]
fn an_add_that_waits_for_its_snapshot_holds_up_no_deletion_and_no_removal() {
    for case in 0..3 {
        let mut world = world(13);
        let (([ann, bob], group), [guest]) = (team(&mut world), world.add_users());
        let (guest, member) = (world.user(guest), world.user(bob));
        world.kill(bob);
        type_and_delete(&mut world, ann, group);
        world.tamper(move |packet| super::notice_from(packet, ann).map_or(Fate::Deliver, |_| Fate::Drop));
        // The urgent change may be done before the snapshot.
        world.allow_idle_tamper();
        let add = world.change(ann, group, Change::Add { users: vec![guest], role: Role::Admin });
        let urgent = match case {
            0 => Change::Delete,
            1 => Change::RemoveKeepingLinks { user: guest },
            _ => {
                world.change(ann, group, Change::Leave);
                Change::Remove { user: member }
            }
        };
        let urgent = world.change(ann, group, urgent);
        assert_eq!(world.await_outcome(ann, urgent).is_ok(), case != 1, "only the guest is no member");
        assert!(world.await_outcome(ann, add).is_err());
    }
}

#[test]
fn shares_beside_an_absent_writer_leave_room_for_edits() {
    let mut world = crate::space::with_quota(500_000);
    let ([ann, _], group) = with_absent_writer(&mut world);
    (0..5).for_each(|key| _ = world.set(ann, group, &key.to_string(), &"x".repeat(15_000)));
    for round in 0..12 {
        let edit = world.set(ann, group, "word", &round.to_string());
        assert!(world.run_within(MINUTE, |world| world.is_saved(edit)), "shares have filled the group");
        add_member(&mut world, ann, group, 0, Role::Viewer);
    }
}

/// Overwrites a value until twice the quota of 500 kB has been written.
fn outwrite_the_quota(world: &mut World, writer: Dev, group: GroupId) {
    for round in 0..70 {
        let edit = world.set(writer, group, "draft", &format!("{round} {}", "x".repeat(15_000)));
        assert!(world.run_within(2 * MINUTE, |world| world.is_saved(edit)), "the group is full");
    }
}

/// A newcomer can only repeat what the presenter says.
#[test]
fn a_full_group_is_trimmed_on_a_newcomers_word_only_once_the_earlier_writer_is_a_viewer() {
    let mut world = crate::space::with_quota(500_000);
    let ([ann, bob], group) = with_absent_writer(&mut world);
    let_in(&mut world, ann, group, Role::Editor);
    let waiting = (0..70).find_map(|round| {
        let edit = world.set(ann, group, "draft", &format!("{round} {}", "x".repeat(15_000)));
        (!world.run_within(2 * MINUTE, |world| world.is_saved(edit))).then_some(edit)
    });
    let waiting = waiting.expect("relays have trimmed on one user's word");
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Viewer });
    assert!(world.run_within(3 * MINUTE, |world| world.is_saved(waiting)), "the group stays full");
}

/// Bob misses his weekly rotation. Returns once he has come back and read all.
fn outwrite_the_quota_beside_a_long_absence(editors: usize) {
    let mut world = crate::space::with_quota(500_000);
    let ([ann, bob], group) = with_absent_writer(&mut world);
    (0..editors).for_each(|_| _ = let_in(&mut world, ann, group, Role::Editor));
    crate::trimmed::pass_hours(&mut world, 9 * 24);
    world.run_for(10 * MINUTE);
    outwrite_the_quota(&mut world, ann, group);
    world.start(bob);
    world.open(bob, group);
    world.settle();
    assert_eq!(world.board(bob, group), world.board(ann, group));
    assert!(world.board(bob, group).contains_key("early"));
}

#[test]
fn newcomers_trim_a_full_group_while_an_earlier_writer_stays_away() {
    outwrite_the_quota_beside_a_long_absence(1);
}

#[test]
fn a_writer_whose_colleagues_never_connect_goes_on_saving() {
    outwrite_the_quota_beside_a_long_absence(0);
}

/// A known issue: relays cannot tell such a colleague from one who will check the snapshot tomorrow.
#[test]
#[should_panic(expected = "the group is full")]
fn so_does_one_who_fills_the_quota_in_their_first_week_away() {
    let mut world = crate::space::with_quota(500_000);
    let ([ann, _], group) = with_absent_writer(&mut world);
    outwrite_the_quota(&mut world, ann, group);
}

#[test]
fn a_group_with_room_waits_for_a_colleague_however_long() {
    let mut world = world(10);
    let ([ann, _], group) = with_absent_writer(&mut world);
    crate::trimmed::pass_hours(&mut world, 90 * 24);
    super::write(&mut world, ann, group, 200);
    world.run_for(10 * MINUTE);
    assert_eq!(super::trimmed_at(&mut world, relay(0), group), 0);
}

#[test]
fn a_board_is_shared_after_the_quota_is_lowered_to_a_tenth_of_its_size() {
    let mut world = crate::space::with_quota(10_000_000);
    let ([ann], group) = team(&mut world);
    (0..40).for_each(|key| _ = world.set(ann, group, &key.to_string(), &"x".repeat(15_000)));
    type_and_delete(&mut world, ann, group);
    world.run_for(ms(5_000));
    world.limits.group_stored_bytes = 60_000;
    (0..5).for_each(|seat| world.restart(relay(seat)));
    let_in(&mut world, ann, group, Role::Viewer);
}

#[test]
fn adds_go_on_in_a_group_that_a_lone_writer_has_filled_with_what_it_keeps() {
    let mut world = crate::space::with_quota(500_000);
    let ([ann, _], group) = with_absent_writer(&mut world);
    let is_full = (0..70).any(|key| {
        let edit = world.set(ann, group, &key.to_string(), &"x".repeat(15_000));
        !world.run_within(ms(10_000), |world| world.is_saved(edit))
    });
    assert!(is_full);
    for key in 0..4 {
        world.set(ann, group, &key.to_string(), "none");
        world.run_for(MINUTE);
        let_in(&mut world, ann, group, Role::Viewer);
    }
}
