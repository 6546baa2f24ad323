//! An add commits without waiting for snapshots, and its user gets no board until that is free of deleted content.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::Code;
use tessellate_device::membership::{Change, ChangeId, Enrolment, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, Setup, World, ms, nth_board, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::epoch::{EpochReply, EpochRequest};
use tessellate_wire::lift::Lift;
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::record::{Header, Kind, Record, SnapshotNotice};
use tessellate_wire::{
    BlobId, BoardId, DeviceId, Features, GroupId, Hash, SecretKey, StreamId, Topic, encode,
};

use super::presenting::with_absent_writer;
use super::renewing::{SECRET, has_read_secret, type_and_delete, withhold_records, world};
use super::{ask_for_snapshot, notice_from, notices_from, parse_notice, write};
use crate::liars::tell_in;
use crate::trimmed::newcomers::pry;
use crate::{
    add_member, await_key, cut_from_peers, meter, move_to, pin, relay_of, request_from, subscribed_by, team,
};

const MINUTE: Duration = Duration::from_secs(60);

pub fn ask_to_add(world: &mut World, admin: Dev, group: GroupId, guest: Dev, role: Role) -> ChangeId {
    world.change(admin, group, Change::Add { users: vec![world.user(guest)], role })
}

/// The admin is switched off before any snapshot or lift of its has left.
pub fn add_and_vanish(world: &mut World, admin: Dev, group: GroupId, role: Role) -> (Dev, ChangeId) {
    let [guest] = world.add_users();
    (guest, add_this_one_and_vanish(world, admin, group, guest, role))
}

fn add_this_one_and_vanish(
    world: &mut World,
    admin: Dev,
    group: GroupId,
    guest: Dev,
    role: Role,
) -> ChangeId {
    world.run_for(ms(1_000));
    world.tamper(move |packet| match request_from(packet, admin) {
        Some(Request::Submit { topic: Topic::Lifts(_) | Topic::Blob(..), .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let change = ask_to_add(world, admin, group, guest, role);
    world.run_until("it has joined", |world| world.is_member(guest, group));
    assert_eq!(world.outcome(admin, change), None, "the add ends before its user can read");
    world.kill(admin);
    world.stop_tampering();
    change
}

/// The admin has deleted something on each, in this order, and has closed them.
fn space(world: &mut World, admin: Dev, group: GroupId, count: usize) -> Vec<BoardId> {
    let boards = Vec::from_iter((1..=count).map(|number| nth_board(group, number)));
    for some in boards.chunks(16) {
        some.iter().for_each(|board| world.open(admin, *board));
        for value in [SECRET, "for everyone"] {
            some.iter().for_each(|board| _ = world.set(admin, *board, "note", value));
            world.run_for(ms(1_500));
        }
        some.iter().for_each(|board| world.close(admin, *board));
    }
    boards
}

fn lifts_from(admin: Dev) -> impl Fn(&Packet) -> usize {
    move |packet| {
        matches!(request_from(packet, admin), Some(Request::Submit { topic: Topic::Lifts(_), .. })).into()
    }
}

#[test]
fn an_add_to_a_large_space_commits_at_once_and_any_board_follows_on_demand() {
    let mut world = world(1);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    let boards = space(&mut world, ann, group, 240);
    move_to(&mut world, guest, relay(3));
    let (began, change) = (world.now(), ask_to_add(&mut world, ann, group, guest, Role::Editor));
    world.run_until("it has joined", |world| world.is_member(guest, group));
    let joined = world.now();
    world.open(guest, boards[0]);
    await_key(&mut world, guest, boards[0], "note");
    assert!(joined - began < ms(1_500), "it joins after {:?}", joined - began);
    assert!(world.now() - joined < ms(3_000), "it reads after {:?}", world.now() - joined);
    assert_eq!(world.outcome(ann, change), None, "the other boards cannot be ready yet");
    world.await_outcome(ann, change).unwrap();
    world.kill(ann);
    for board in boards {
        world.open(guest, board);
        await_key(&mut world, guest, board, "note");
        world.close(guest, board);
    }
    assert!(!world.has_ever_stored(guest, SECRET));
}

#[test]
fn a_sharer_that_stops_halfway_has_opened_the_newest_boards_and_goes_on_later() {
    let mut world = world(2);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    let boards = space(&mut world, ann, group, 128);
    let (lifts, change) =
        (meter(&mut world, lifts_from(ann)), ask_to_add(&mut world, ann, group, guest, Role::Viewer));
    world.run_until("some boards are ready", |_| lifts.get() > 0);
    world.run_for(ms(500));
    world.kill(ann);
    [boards[0], boards[127]].into_iter().for_each(|board| world.open(guest, board));
    world.run_for(MINUTE);
    assert!(world.board(guest, boards[0]).is_empty() && !world.board(guest, boards[127]).is_empty());
    world.start(ann);
    world.await_outcome(ann, change).unwrap();
    await_key(&mut world, guest, boards[0], "note");
    assert!(!world.has_ever_stored(guest, SECRET));
}

#[test]
fn an_admin_reads_an_unread_board_again_only_if_it_has_been_edited_since_the_last_add() {
    let mut world = world(14);
    let ([ann], group) = team(&mut world);
    let bea = add_member(&mut world, ann, group, 2, Role::Admin);
    let boards = space(&mut world, ann, group, 8);
    add_member(&mut world, bea, group, 3, Role::Viewer);
    world.run_for(MINUTE);
    space(&mut world, ann, group, 1);
    world.kill(ann);
    let untouched = boards[1..].to_vec();
    let opened = world.meter_or_none(move |packet| {
        subscribed_by(packet, bea)
            .filter(|topic| topic.board().is_some_and(|id| untouched.contains(&id)))
            .count()
    });
    let guest = add_member(&mut world, bea, group, 3, Role::Viewer);
    assert_eq!(opened.get(), 0);
    world.open(guest, boards[0]);
    await_key(&mut world, guest, boards[0], "note");
    assert!(!world.has_ever_stored(guest, SECRET));
}

#[test]
fn admins_that_add_at_once_share_a_few_snapshots() {
    let mut world = world(3);
    let (([ann], group), guests) = (team(&mut world), world.add_users::<12>());
    let admins = Vec::from_iter((0..12).map(|nth| add_member(&mut world, ann, group, nth % 5, Role::Admin)));
    admins.iter().chain(&guests).for_each(|device| world.open(*device, group));
    type_and_delete(&mut world, ann, group);
    world.run_for(ms(2_000));
    let (snapshots, authors) = (Rc::new(RefCell::new(BTreeSet::new())), admins.clone());
    let seen = snapshots.clone();
    world.watch(move |packet| {
        let notices = authors.iter().filter_map(|admin| notice_from(packet, *admin));
        seen.borrow_mut().extend(notices.map(|notice| parse_notice(notice).blob));
    });
    let began = world.now();
    let changes = admins
        .iter()
        .zip(guests)
        .map(|(admin, guest)| (*admin, ask_to_add(&mut world, *admin, group, guest, Role::Editor)));
    let changes = Vec::from_iter(changes);
    world.run_until("all have joined", |world| guests.iter().all(|guest| world.is_member(*guest, group)));
    assert!(world.now() - began < ms(2_000), "they join after {:?}", world.now() - began);
    changes.into_iter().for_each(|(admin, change)| _ = world.await_outcome(admin, change).unwrap());
    assert!((1..=3).contains(&snapshots.borrow().len()), "{} snapshots", snapshots.borrow().len());
    assert!(guests.into_iter().all(|guest| !has_read_secret(&mut world, guest, group)));
}

/// Twenty adds, removals and rotations are asked for in one second, while members overwrite a value ten times a second.
fn slowest_add_of_a_burst(seed: u64) -> Duration {
    let mut world = world(seed);
    let ([ann], group) = team(&mut world);
    let [admins, removers, rotators, leaving, guests] = [(); 5].map(|()| world.add_users::<20>());
    for (role, devices) in [(Role::Admin, [admins, removers]), (Role::Editor, [rotators, leaving])] {
        let users = devices.concat().iter().map(|it| world.user(*it)).collect();
        world.commit(ann, group, Change::Add { users, role });
    }
    let members = [admins, removers, rotators, leaving].concat();
    members.iter().chain(&guests).for_each(|device| world.open(*device, group));
    world.run_for(ms(5_000));
    let (mut waiting, mut slowest) = (Vec::new(), Duration::ZERO);
    for step in 0..400_usize {
        if step.is_multiple_of(2) {
            world.set(members[step * 7 % 60], group, "k", &(step as i64 - 40).to_string());
        }
        if let Some(nth) = step.checked_sub(40).filter(|nth| *nth < 20) {
            let change = ask_to_add(&mut world, admins[nth], group, guests[nth], Role::Editor);
            waiting.push((admins[nth], change, world.now()));
            world.change(removers[nth], group, Change::Remove { user: world.user(leaving[nth]) });
            world.change(rotators[nth], group, Change::Rotate);
        }
        world.run_for(ms(50));
        slowest = waiting.iter().map(|(.., asked)| world.now() - *asked).fold(slowest, Duration::max);
        waiting.retain(|(admin, change, _)| world.outcome(*admin, *change).map(Result::unwrap).is_none());
        if step >= 60 && waiting.is_empty() {
            break;
        }
    }
    slowest
}

/// The first sharer of an epoch may have no need of a snapshot. The others would wait for it in vain, and then race.
#[test]
fn the_last_sharer_of_each_epoch_makes_the_snapshot_that_all_need() {
    let slowest = [2, 3].map(slowest_add_of_a_burst);
    assert!(slowest.iter().all(|took| *took < ms(5_000)), "the slowest adds took {slowest:?}");
}

/// How many snapshots forty admins begin who add at once, while the requests that `is_held` names are lost for 15 s.
fn snapshots_for_a_slow_burst(is_held: fn(&Request) -> bool) -> usize {
    let mut world = world(3);
    let (([ann], group), admins, guests) =
        (team(&mut world), world.add_users::<40>(), world.add_users::<40>());
    let users = admins.iter().map(|admin| world.user(*admin)).collect();
    world.commit(ann, group, Change::Add { users, role: Role::Admin });
    admins.iter().chain(&guests).for_each(|device| world.open(*device, group));
    world.run_for(ms(10_000));
    type_and_delete(&mut world, ann, group);
    world.run_for(ms(2_000));
    let (snapshots, is_slow) = (Rc::new(RefCell::new(BTreeSet::new())), Rc::new(Cell::new(true)));
    let (seen, holds) = (snapshots.clone(), is_slow.clone());
    world.tamper(move |packet| {
        let Message::ToRelay(ToRelay::Request(request)) = &packet.message else { return Fate::Deliver };
        if let Request::Submit { topic: topic @ Topic::Blob(..), .. } = request {
            seen.borrow_mut().insert(*topic);
        }
        if holds.get() && is_held(request) { Fate::Drop } else { Fate::Deliver }
    });
    let ask =
        |(admin, guest): (&Dev, Dev)| (*admin, ask_to_add(&mut world, *admin, group, guest, Role::Editor));
    let changes = Vec::from_iter(admins.iter().zip(guests).map(ask));
    world.run_for(ms(15_000));
    assert!(changes.iter().all(|(admin, change)| world.outcome(*admin, *change).is_none()));
    is_slow.set(false);
    changes.into_iter().for_each(|(admin, change)| _ = world.await_outcome(admin, change).unwrap());
    assert!(guests.into_iter().take(3).all(|guest| !has_read_secret(&mut world, guest, group)));
    snapshots.take().len()
}

#[test]
fn so_do_admins_whose_adds_take_long_to_commit() {
    let count = snapshots_for_a_slow_burst(|request| {
        matches!(request, Request::Epoch { request: EpochRequest::Accept { .. }, .. })
    });
    assert!((1..=5).contains(&count), "{count} snapshots, where each relay may call for one");
}

#[test]
fn while_no_snapshot_arrives_each_relay_lets_only_a_few_admins_try() {
    let count = snapshots_for_a_slow_burst(|request| matches!(request, Request::Notice { .. }));
    assert!((1..=15).contains(&count), "{count} snapshots, where each relay may call for three");
}

#[test]
fn an_add_ends_although_no_relay_gives_its_admin_the_turn() {
    let mut world = world(3);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    (1..3).for_each(|seat| _ = add_member(&mut world, ann, group, seat, Role::Admin));
    type_and_delete(&mut world, ann, group);
    world.run_for(ms(2_000));
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Renew, .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let change = ask_to_add(&mut world, ann, group, guest, Role::Editor);
    assert!(world.run_within(MINUTE + ms(5_000), |world| world.outcome(ann, change).is_some()));
    world.open(guest, group);
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn the_turn_passes_on_when_its_holder_dies_or_freezes() {
    for is_frozen in [false, true] {
        let mut world = world(5);
        let (([ann], group), guests) = (team(&mut world), world.add_users::<6>());
        let admins = [(); 6].map(|()| add_member(&mut world, ann, group, 0, Role::Admin));
        let boards = space(&mut world, ann, group, 32);
        world.kill(ann);
        let holder = Rc::new(Cell::new(None));
        let first = holder.clone();
        world.watch(move |packet| {
            if let Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Renew, .. }) = packet.message {
                first.set(first.get().or(Some(packet.to)));
            }
        });
        let ask = |(admin, guest)| (admin, ask_to_add(&mut world, admin, group, guest, Role::Editor));
        let mut changes = Vec::from_iter(admins.into_iter().zip(guests).map(ask));
        world.run_until("one has the turn", |_| holder.get().is_some());
        let (lost, began) = (holder.get().unwrap(), world.now());
        if is_frozen {
            world.pause(lost)
        } else {
            world.kill(lost)
        }
        changes.retain(|(admin, _)| lost != (*admin).into());
        changes.into_iter().for_each(|(admin, change)| _ = world.await_outcome(admin, change).unwrap());
        // After 30 s they would go on without a turn.
        assert!(world.now() - began < ms(20_000), "the adds took {:?}", world.now() - began);
        for guest in guests {
            world.open(guest, boards[0]);
            await_key(&mut world, guest, boards[0], "note");
            assert!(!world.has_ever_stored(guest, SECRET));
        }
    }
}

#[test]
fn no_relay_serves_a_user_whose_sharer_has_vanished_even_after_a_refill() {
    let mut setup = Setup::new(4);
    setup.limits.keep_epochs_s = 0;
    let mut world = World::with(setup);
    world.device_config.membership.checkpoint_every = 2;
    let ([ann, bob], group) = team(&mut world);
    type_and_delete(&mut world, ann, group);
    let (guest, change) = add_and_vanish(&mut world, ann, group, Role::Editor);
    for _ in 0..8 {
        world.commit(bob, group, Change::Rotate);
        world.run_for(ms(5_000));
    }
    world.wipe(relay(4));
    world.start(relay(4));
    world.run_for(2 * MINUTE);
    for seat in 0..5 {
        move_to(&mut world, guest, relay(seat));
        assert_eq!(pry(&mut world, guest, Topic::of_group(group)), 0);
    }
    world.open(guest, group);
    world.run_for(MINUTE);
    world.start(ann);
    world.await_outcome(ann, change).unwrap();
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn another_admin_takes_over_from_a_sharer_that_has_vanished() {
    for is_guest_waiting in [true, false] {
        let mut world = world(5);
        let ([ann], group) = team(&mut world);
        let bea = add_member(&mut world, ann, group, 2, Role::Admin);
        type_and_delete(&mut world, ann, group);
        let (guest, _) = add_and_vanish(&mut world, ann, group, Role::Viewer);
        if !is_guest_waiting {
            world.run_for(ms(5_000));
            world.restart(bea);
            world.run_for(MINUTE);
            world.kill(bea);
        }
        world.open(guest, group);
        assert!(world.run_within(ms(10_000), |world| !world.board(guest, group).is_empty()));
        assert!(!has_read_secret(&mut world, guest, group));
    }
}

/// It is younger than the add, so its own epoch would hide nothing.
#[test]
fn a_snapshot_that_is_trimmed_by_during_the_embargo_hides_its_records_at_any_relay() {
    let mut setup = Setup::new(6);
    (setup.limits.trim_grace_s, setup.limits.keep_trimmed_s) = (2, 86_400);
    let mut world = World::with(setup);
    let ([ann, bob, _], group) = team(&mut world);
    type_and_delete(&mut world, ann, group);
    let (guest, change) = add_and_vanish(&mut world, ann, group, Role::Viewer);
    ask_for_snapshot(&mut world, bob, 1, group);
    world.run_for(MINUTE);
    world.start(ann);
    world.await_outcome(ann, change).unwrap();
    world.wipe(relay(4));
    world.start(relay(4));
    world.run_for(2 * MINUTE);
    for seat in [0, 4] {
        [guest, bob].into_iter().for_each(|device| move_to(&mut world, device, relay(seat)));
        assert_eq!(pry(&mut world, guest, Topic::of_group(group)), 0);
        assert_eq!(pry(&mut world, bob, Topic::of_group(group)), 2);
    }
    // A later snapshot of the same epoch takes nothing from it.
    write(&mut world, bob, group, 3);
    ask_for_snapshot(&mut world, bob, 4, group);
    world.run_for(MINUTE);
    assert_eq!(pry(&mut world, guest, Topic::of_group(group)), 3);
}

#[test]
fn a_relay_that_has_skipped_the_add_still_hides_what_was_presented_for_it() {
    let mut setup = Setup::new(7);
    setup.limits.keep_epochs_s = 0;
    let mut world = World::with(setup);
    world.device_config.membership.checkpoint_every = 2;
    let ([ann, _], group) = with_absent_writer(&mut world);
    let (guest, change) = add_and_vanish(&mut world, ann, group, Role::Viewer);
    world.forget_row(ann, [&b"_"[..], &Topic::of_group(group).key()].concat());
    world.start(ann);
    world.await_outcome(ann, change).unwrap();
    for _ in 0..8 {
        world.commit(ann, group, Change::Rotate);
        world.run_for(ms(5_000));
    }
    world.wipe(relay(4));
    world.start(relay(4));
    world.run_for(2 * MINUTE);
    move_to(&mut world, guest, relay(4));
    pin(&mut world, guest, relay(4));
    assert_eq!(pry(&mut world, guest, Topic::of_group(group)), 0);
    world.open(guest, group);
    assert!(!has_read_secret(&mut world, guest, group));
}

/// They are no older than the add.
#[test]
fn a_relay_that_has_the_lift_and_none_of_the_board_passes_on_no_deleted_edits_later() {
    let mut world = world(12);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    let board = nth_board(group, 1);
    move_to(&mut world, guest, relay(4));
    pin(&mut world, guest, relay(4));
    world.open(ann, board);
    world.run_for(ms(1_000));
    type_and_delete(&mut world, ann, group);
    world.run_for(ms(1_000));
    let change = ask_to_add(&mut world, ann, group, guest, Role::Viewer);
    world.tamper(move |packet| {
        if lifts_from(ann)(packet) + notices_from(ann)(packet) > 0 { Fate::Drop } else { Fate::Deliver }
    });
    world.run_until("it has joined", |world| world.is_member(guest, group));
    withhold_records(&mut world, board, vec![relay(4)]);
    [SECRET, "for everyone"].into_iter().for_each(|value| _ = world.set(ann, board, "note", value));
    world.run_for(ms(2_000));
    world.kill(ann);
    world.open(guest, board);
    world.stop_tampering();
    withhold_records(&mut world, board, vec![relay(4)]);
    world.start(ann);
    world.await_outcome(ann, change).unwrap();
    world.run_for(ms(5_000));
    world.stop_tampering();
    await_key(&mut world, guest, board, "note");
    assert!(!world.has_ever_stored(guest, SECRET));
}

#[test]
fn a_user_under_an_embargo_saves_its_edits_and_is_told_why_it_cannot_read() {
    let mut world = world(13);
    let ([ann], group) = team(&mut world);
    type_and_delete(&mut world, ann, group);
    let (guest, _) = add_and_vanish(&mut world, ann, group, Role::Editor);
    world.open(guest, group);
    world.run_for(ms(2_000));
    let edit = world.set(guest, group, "early", "what the guest wrote");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(ms(2_000));
    assert!(world.device(guest).diagnose().iter().any(|it| it.code == Code::AwaitsMember));
    world.start(ann);
    assert!(!has_read_secret(&mut world, guest, group));
    world.settle();
}

#[test]
fn a_device_that_signs_in_is_under_its_users_embargo_and_gets_nothing_that_was_deleted_before() {
    let mut world = world(13);
    let (([ann], group), (guest, key)) = (team(&mut world), world.add_user());
    type_and_delete(&mut world, ann, group);
    world.await_accounts(&[guest]);
    add_this_one_and_vanish(&mut world, ann, group, guest, Role::Viewer);
    world.destroy(guest);
    let found = world.add_device(Enrolment::Recover(key));
    world.open(found, group);
    world.run_until("it has let itself in", |world| world.is_member(found, group));
    world.run_for(ms(5_000));
    assert!(world.device(found).diagnose().iter().any(|it| it.code == Code::AwaitsMember));
    world.start(ann);
    assert!(!has_read_secret(&mut world, found, group));
    world.settle();
}

/// A known issue: no device carries a lift, as it does an epoch.
#[test]
#[should_panic(expected = "the guest sees no edit")]
fn a_guest_who_has_begun_to_read_goes_on_at_a_relay_that_was_cut_off_before_the_lift() {
    let mut world = world(15);
    let ([ann], group) = team(&mut world);
    type_and_delete(&mut world, ann, group);
    let (guest, change) = add_and_vanish(&mut world, ann, group, Role::Editor);
    world.run_for(ms(2_000));
    cut_from_peers(&mut world, relay(4));
    world.start(ann);
    world.await_outcome(ann, change).unwrap();
    world.open(guest, group);
    assert!(!has_read_secret(&mut world, guest, group));
    [ann, guest].into_iter().for_each(|device| pin(&mut world, device, relay(4)));
    world.set(ann, group, "after", "the cut");
    world.run_for(MINUTE);
    assert!(world.has_ever_stored(guest, "the cut"), "the guest sees no edit");
}

/// Its writer claims far more records than there are.
#[test]
fn a_made_up_confirmation_takes_no_later_records_from_a_newcomer() {
    let mut setup = Setup::new(16);
    (setup.limits.trim_grace_s, setup.limits.keep_trimmed_s) = (2, 86_400);
    let mut world = World::with(setup);
    let ([ann, bob], group) = team(&mut world);
    write(&mut world, bob, group, 1);
    let (topic, board) = (Topic::of_group(group), group.first_board());
    let notice = SnapshotNotice {
        blob: BlobId::Long([7; 32]),
        bytes: 1,
        covers: vec![(LogId { relay: relay(1), run: 1 }, Head { position: 1 << 30, hash: Hash([7; 32]) })],
        releases: Vec::new(),
        holds: Vec::new(),
        awaits: BTreeSet::new(),
        inputs: None,
        is_urgent: false,
        tally: Hash::ZERO,
    };
    let (epoch, author) = (world.group(bob, group).unwrap().epoch, world.device_id(bob));
    let header = Header { kind: Kind::Snapshot, epoch, author, stream: StreamId([0; 8]), sequence: 1 };
    let record =
        Record::author(&topic, header, &encode(&notice), &world.device(bob).membership().identity().key);
    let to = world.federation().owner(relay(1), group.shard()).into();
    let message = Message::ToRelay(ToRelay::Request(Request::Notice { board, record: record.into() }));
    world.inject(Packet { from: bob.into(), to, message });
    world.run_for(MINUTE);
    type_and_delete(&mut world, ann, group);
    let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
    world.run_for(MINUTE);
    write(&mut world, ann, group, 3);
    world.run_for(ms(1_000));
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(MINUTE);
    assert_eq!(pry(&mut world, guest, topic), 3);
}

#[test]
fn a_liar_lifts_no_embargo_at_an_honest_relay() {
    let mut world = world(8);
    let ([ann], group) = team(&mut world);
    type_and_delete(&mut world, ann, group);
    let (guest, _) = add_and_vanish(&mut world, ann, group, Role::Viewer);
    let (topic, epoch) = (Topic::Lifts(group), world.group(guest, group).unwrap().epoch);
    let lift = encode(&Lift::of_all(&[(world.user(guest), epoch)], &[])[0]);
    let key = SecretKey::generate(&mut rand::SeedableRng::seed_from_u64(1));
    let forged = [world.device_id(ann), DeviceId(key.public().0)].map(|author| {
        Record::author(
            &topic,
            Header { kind: Kind::Mail, epoch, author, stream: StreamId([0; 8]), sequence: 0 },
            &lift,
            &key,
        )
    });
    let (log, records) = (LogId { relay: relay(4), run: 1 }, forged.into_iter().collect());
    world.distrust(relay(4));
    tell_in(&mut world, relay(1), topic, Run { log, after: Head::START, records }, Vec::new());
    world.run_for(ms(5_000));
    let owner = world.federation().owner(relay(1), group.shard());
    assert_eq!(world.store(owner).logs(&topic)[0].head.position, 2);
    move_to(&mut world, guest, relay(1));
    assert_eq!(pry(&mut world, guest, Topic::of_group(group)), 0);
}

/// The member could otherwise no longer check what the admin's snapshot has made of its edits.
#[test]
fn a_liar_that_asks_for_a_needless_lift_hides_nothing_from_a_member() {
    let mut world = world(9);
    let ([ann, bob], group) = with_absent_writer(&mut world);
    let from = world.federation().owner(relay(0), group.shard()).into();
    let message =
        Message::ToDevice(ToDevice::LiftWanted { board: group.first_board(), user: world.user(bob) });
    let lifts = meter(&mut world, lifts_from(ann));
    for _ in 0..5 {
        world.inject(Packet { from, to: ann.into(), message: message.clone() });
        world.run_for(ms(10_000));
    }
    assert_eq!(lifts.get(), 1);
    world.kill(ann);
    world.start(bob);
    world.run_for(ms(2_000));
    assert!(pry(&mut world, bob, Topic::of_group(group)) >= 3);
}

#[test]
fn no_admin_takes_over_an_add_that_follows_an_unsaved_deletion() {
    let mut world = world(17);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    add_member(&mut world, ann, group, 2, Role::Admin);
    let edit = world.set(ann, group, "note", SECRET);
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.tamper(move |packet| match request_from(packet, ann) {
        Some(Request::Submit { topic: Topic::Board(_), .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.set(ann, group, "note", "for everyone");
    world.open(guest, group);
    let change = ask_to_add(&mut world, ann, group, guest, Role::Viewer);
    world.run_for(ms(20_000));
    world.stop_tampering();
    world.await_outcome(ann, change).unwrap();
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn an_admin_that_connects_to_add_the_user_again_or_to_hand_over_lifts_its_embargo_first() {
    for hands_over in [false, true] {
        let mut world = world(18);
        let ([ann], group) = team(&mut world);
        let bea = add_member(&mut world, ann, group, 2, Role::Admin);
        world.kill(bea);
        type_and_delete(&mut world, ann, group);
        let (guest, _) = add_and_vanish(&mut world, ann, group, Role::Editor);
        world.run_for(ms(5_000));
        world.start(bea);
        world.run_until("it knows of the add", |world| {
            world.group(bea, group).map(|it| it.epoch) == world.group(guest, group).map(|it| it.epoch)
        });
        let user = world.user(guest);
        let change = match hands_over {
            true => Change::SetRole { user, role: Role::Admin },
            false => Change::Add { users: vec![user], role: Role::Editor },
        };
        let change = world.change(bea, group, change);
        assert_eq!(world.await_outcome(bea, change).is_ok(), hands_over, "it has no device left to seat");
        world.kill(bea);
        world.open(guest, group);
        assert!(!has_read_secret(&mut world, guest, group));
    }
}

/// Its promoter's relay denies the embargo.
#[test]
fn a_promoted_user_gets_no_board_while_another_member_is_left_and_loses_none_after_that() {
    let mut world = world(10);
    let ([ann], group) = team(&mut world);
    let bea = add_member(&mut world, ann, group, 2, Role::Admin);
    type_and_delete(&mut world, ann, group);
    let (guest, _) = add_and_vanish(&mut world, ann, group, Role::Editor);
    world.run_for(ms(1_000));
    world.tamper(|packet| {
        if let Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Embargo { stands, .. }, .. }) =
            &mut packet.message
        {
            *stands = false;
        }
        Fate::Deliver
    });
    world.commit(bea, group, Change::SetRole { user: world.user(guest), role: Role::Admin });
    world.kill(bea);
    world.run_for(ms(2_000));
    world.commit(guest, group, Change::Remove { user: world.user(ann) });
    world.commit(guest, group, Change::SetRole { user: world.user(bea), role: Role::Viewer });
    assert_eq!(pry(&mut world, guest, Topic::of_group(group)), 0);
    world.commit(guest, group, Change::Remove { user: world.user(bea) });
    world.open(guest, group);
    await_key(&mut world, guest, group, "note");
}

#[test]
fn a_user_who_is_promoted_under_an_embargo_gets_no_deleted_content_once_all_others_have_gone() {
    let mut world = world(19);
    let ([ann], group) = team(&mut world);
    let bea = add_member(&mut world, ann, group, 2, Role::Admin);
    type_and_delete(&mut world, ann, group);
    let (guest, _) = add_and_vanish(&mut world, ann, group, Role::Editor);
    world.run_for(ms(1_000));
    world.commit(bea, group, Change::SetRole { user: world.user(guest), role: Role::Admin });
    world.kill(bea);
    world.run_for(ms(2_000));
    for member in [ann, bea] {
        world.commit(guest, group, Change::Remove { user: world.user(member) });
    }
    world.open(guest, group);
    assert!(!has_read_secret(&mut world, guest, group), "the guest has deleted content");
}

#[test]
fn a_user_can_read_once_a_second_admins_add_of_it_has_ended() {
    let mut world = world(20);
    let ([ann], group) = team(&mut world);
    let bea = add_member(&mut world, ann, group, 2, Role::Admin);
    type_and_delete(&mut world, ann, group);
    let (guest, _) = add_and_vanish(&mut world, ann, group, Role::Editor);
    world.run_for(ms(1_000));
    let change = ask_to_add(&mut world, bea, group, guest, Role::Editor);
    // “Already a member” also tells the admin that nothing is left to do.
    _ = world.await_outcome(bea, change);
    world.kill(bea);
    world.open(guest, group);
    world.run_for(MINUTE);
    assert!(world.board(guest, group).contains_key("note"), "the guest reads nothing");
}

#[test]
fn a_user_whose_add_has_ended_can_read_with_any_two_relays_down() {
    let mut world = world(21);
    let ([ann], group) = team(&mut world);
    type_and_delete(&mut world, ann, group);
    let (guest, change) = add_and_vanish(&mut world, ann, group, Role::Editor);
    move_to(&mut world, guest, relay(3));
    let lifts = meter(&mut world, lifts_from(ann));
    world.start(ann);
    world.run_until("the lift is on its way", |_| lifts.get() > 0);
    let own = relay_of(&world, ann).unwrap();
    let mut others = Vec::from_iter(own.others());
    let pair = [own, others.remove(0)];
    for other in others {
        world.cut(ann, other);
        pair.into_iter().for_each(|relay| world.cut(relay, other));
    }
    if !world.run_within(ms(10_000), |world| world.outcome(ann, change).is_some()) {
        world.heal();
    }
    world.await_outcome(ann, change).unwrap();
    world.kill(ann);
    pair.into_iter().for_each(|relay| world.kill(relay));
    world.open(guest, group);
    world.run_for(MINUTE);
    assert!(world.board(guest, group).contains_key("note"), "the guest reads nothing");
}

#[test]
fn an_add_waits_for_its_snapshot_if_it_makes_an_admin_or_relays_keep_no_embargoes() {
    for (role, features) in [(Role::Admin, Features::of_federation()), (Role::Editor, Features::SAFEGUARDS)] {
        let mut world = World::with(Setup { features, ..Setup::new(11) });
        let (([ann], group), [guest]) = (team(&mut world), world.add_users());
        type_and_delete(&mut world, ann, group);
        world.tamper(
            move |packet| if notice_from(packet, ann).is_some() { Fate::Drop } else { Fate::Deliver },
        );
        let change = ask_to_add(&mut world, ann, group, guest, role);
        world.run_for(ms(20_000));
        assert!(!world.is_member(guest, group));
        world.stop_tampering();
        world.open(guest, group);
        world.await_outcome(ann, change).unwrap();
        assert!(!has_read_secret(&mut world, guest, group));
    }
}

/// It would promote the user without asking about its embargo.
#[test]
fn an_add_waits_for_its_snapshot_while_an_admin_has_a_device_of_release_0_7() {
    let mut world = world(22);
    world.device_config.membership.newest_rules = 5;
    let ([old], group) = team(&mut world);
    world.device_config.membership.newest_rules = 6;
    let (ann, [guest]) = (add_member(&mut world, old, group, 2, Role::Admin), world.add_users());
    world.open(ann, group);
    type_and_delete(&mut world, ann, group);
    world.run_for(ms(2_000));
    world.tamper(move |packet| if notice_from(packet, ann).is_some() { Fate::Drop } else { Fate::Deliver });
    let change = ask_to_add(&mut world, ann, group, guest, Role::Editor);
    world.run_for(ms(20_000));
    assert!(!world.is_member(guest, group));
    world.stop_tampering();
    world.await_outcome(ann, change).unwrap();
}

#[test]
fn an_add_that_loses_the_race_to_one_whose_sharer_vanishes_ends_only_once_the_user_can_read() {
    for role in [Role::Editor, Role::Viewer] {
        let mut world = world(23);
        let (([ann], group), [guest]) = (team(&mut world), world.add_users());
        let bea = add_member(&mut world, ann, group, 2, Role::Admin);
        type_and_delete(&mut world, ann, group);
        world.run_for(ms(2_000));
        let is_held = |packet: &Packet, device, topic: fn(&Topic) -> bool| matches!(request_from(packet, device), Some(Request::Submit { topic: to, .. }) if topic(to));
        world.tamper(move |packet| {
            let is_lost = is_held(packet, bea, |topic| matches!(topic, Topic::Intents(_) | Topic::Blob(..)))
                || matches!(request_from(packet, bea), Some(Request::Epoch { .. }))
                || is_held(packet, ann, |topic| matches!(topic, Topic::Lifts(_) | Topic::Blob(..)));
            if is_lost { Fate::Drop } else { Fate::Deliver }
        });
        let change = ask_to_add(&mut world, bea, group, guest, role);
        world.run_for(ms(1_000));
        ask_to_add(&mut world, ann, group, guest, Role::Editor);
        world.run_until("it has joined", |world| world.is_member(guest, group));
        world.kill(ann);
        world.stop_tampering();
        _ = world.await_outcome(bea, change);
        world.kill(bea);
        world.open(guest, group);
        assert!(!has_read_secret(&mut world, guest, group));
    }
}

#[test]
fn an_admin_that_comes_straight_to_the_open_board_lifts_an_abandoned_embargo() {
    let mut world = world(24);
    let ([ann], group) = team(&mut world);
    let bea = add_member(&mut world, ann, group, 2, Role::Admin);
    world.open(bea, group);
    type_and_delete(&mut world, ann, group);
    let (guest, _) = add_and_vanish(&mut world, ann, group, Role::Viewer);
    world.run_for(ms(1_000));
    world.isolate(bea);
    world.run_for(MINUTE);
    world.heal();
    world.run_for(MINUTE);
    world.kill(bea);
    world.open(guest, group);
    assert!(!has_read_secret(&mut world, guest, group));
}

/// Nobody can prepare a board there.
#[test]
fn a_user_under_an_embargo_is_not_promoted_in_a_deleted_group_and_reads_once_that_is_back() {
    let mut world = world(25);
    let ([ann], group) = team(&mut world);
    let company = add_member(&mut world, ann, group, 2, Role::Admin);
    world.commit(ann, group, Change::SetOwner { user: world.user(company) });
    type_and_delete(&mut world, ann, group);
    let (guest, _) = add_and_vanish(&mut world, ann, group, Role::Editor);
    world.run_for(ms(1_000));
    world.commit(company, group, Change::Delete);
    let (leaver, heir) = (world.user(ann), world.user(guest));
    let change =
        world.act(company, |core| core.with_membership(|it, host| it.offboard(host, leaver, Some(heir))));
    assert!(world.await_outcome(company, change.unwrap()).is_err());
    world.commit(company, group, Change::Undelete);
    world.run_for(MINUTE);
    assert_eq!(world.group(guest, group).unwrap().role, Some(Role::Editor));
    world.kill(company);
    world.open(guest, group);
    assert!(!has_read_secret(&mut world, guest, group));
}

/// A known issue: the device cannot learn that two relays hold what the edit builds on.
#[test]
#[should_panic(expected = "the edit is not called saved")]
fn an_edit_to_what_a_user_read_before_its_removal_is_saved_under_its_new_embargo() {
    let mut world = world(26);
    let ([ann], group) = team(&mut world);
    let guest = add_member(&mut world, ann, group, 2, Role::Editor);
    world.open(guest, group);
    world.run_for(ms(5_000));
    world.set(ann, group, "colour", "red");
    await_key(&mut world, guest, group, "colour");
    world.commit(ann, group, Change::Remove { user: world.user(guest) });
    type_and_delete(&mut world, ann, group);
    add_this_one_and_vanish(&mut world, ann, group, guest, Role::Editor);
    let edit = world.set(guest, group, "colour", "blue");
    assert!(world.run_within(MINUTE, |world| world.is_saved(edit)), "the edit is not called saved");
}
