//! Deleted content and removed attachments lead to a snapshot, so that newcomers get the board as it stands.

use std::cell::OnceCell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::{Change, Enrolment, Role};
use tessellate_sim::{Dev, Fate, Message, NamesBoard, Setup, World, ms, nth_board, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::log::{Heads, head_of};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, Time, Topic};

use super::{
    ask_for_snapshot, ask_to_confirm, blobs, notice_from, notices_from, parse_notice, trimmed, write,
};
use crate::space::{attach, remove};
use crate::{await_key, meter, team};

pub const SECRET: &str = "the salary";
const MINUTE: Duration = Duration::from_secs(60);

/// Relays ask for no snapshot by themselves, and keep what they trim.
pub fn world(seed: u64) -> World {
    World::with(Setup { limits: tessellate_relay::Limits::default(), ..Setup::new(seed) })
}

pub fn type_and_delete(world: &mut World, writer: Dev, group: GroupId) {
    let edit = world.set(writer, group, "note", SECRET);
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.set(writer, group, "note", "for everyone");
}

/// Returns the newcomer, which has opened the board as soon as it could, and how long the add took.
pub fn add(
    world: &mut World,
    admin: Dev,
    group: GroupId,
    [newcomer]: [Dev; 1],
    role: Role,
) -> (Dev, Duration) {
    let began: Time = world.now();
    world.open(newcomer, group);
    world.commit(admin, group, Change::Add { users: vec![world.user(newcomer)], role });
    (newcomer, world.now() - began)
}

pub fn has_read_secret(world: &mut World, newcomer: Dev, group: GroupId) -> bool {
    await_key(world, newcomer, group, "note");
    world.run_for(ms(5_000));
    assert_eq!(world.board(newcomer, group)["note"], "for everyone");
    world.has_ever_stored(newcomer, SECRET)
}

#[test]
fn a_sole_writer_shares_its_board_without_what_it_has_just_deleted() {
    for (role, is_closed) in [(Role::Viewer, false), (Role::Editor, false), (Role::Editor, true)] {
        let mut world = world(1);
        let (([ann], group), guest) = (team(&mut world), world.add_users());
        type_and_delete(&mut world, ann, group);
        if is_closed {
            world.close(ann, group);
            world.run_for(ms(100));
            world.restart(ann);
        }
        let (guest, took) = add(&mut world, ann, group, guest, role);
        assert!(!has_read_secret(&mut world, guest, group), "{role:?} reads deleted text");
        assert!(took < ms(3_000), "the add took {took:?}");
        world.settle();
    }
}

#[test]
fn so_does_a_user_whose_other_device_is_switched_off() {
    let mut world = world(2);
    let (([ann], group), guest) = (team(&mut world), world.add_users());
    let phone = world.link_device(ann);
    world.run_until("it has a seat", |world| world.is_member(phone, group));
    world.kill(phone);
    type_and_delete(&mut world, ann, group);
    let (guest, _) = add(&mut world, ann, group, guest, Role::Editor);
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn a_link_leads_to_the_board_as_it_stands() {
    let mut world = world(3);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    type_and_delete(&mut world, ann, group);
    let made = world.act(ann, |core| {
        core.with_membership(|groups, host| groups.create_invite(host, group, Role::Viewer, 10 * MINUTE))
    });
    let (link, change) = made.unwrap();
    world.await_outcome(ann, change).unwrap();
    world.kill(ann);
    world.act(guest, |core| core.with_membership(|groups, host| groups.accept_invite(host, &link))).unwrap();
    world.open(guest, group);
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn an_admin_keeps_back_what_another_writer_deleted_while_both_had_the_board_closed() {
    let mut world = world(4);
    let (([ann, bob], group), guest) = (team(&mut world), world.add_users());
    world.close(ann, group);
    type_and_delete(&mut world, bob, group);
    world.close(bob, group);
    world.run_for(ms(2_000));
    let (guest, _) = add(&mut world, ann, group, guest, Role::Editor);
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn so_does_one_whose_relay_has_yet_to_hear_of_the_deletion() {
    let mut world = world(28);
    let (([ann, bob], group), [guest]) = (team(&mut world), world.add_users());
    world.close(ann, group);
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Batch(_) | PeerMessage::Repair(_))
            if packet.to.relay() == Some(relay(0)) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    type_and_delete(&mut world, bob, group);
    world.run_for(ms(500));
    world.open(guest, group);
    let change = world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
    world.run_for(ms(300));
    world.stop_tampering();
    world.await_outcome(ann, change).unwrap();
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn a_writer_that_goes_on_deleting_does_not_hold_up_an_add() {
    let mut world = world(5);
    let (([ann, _], group), [guest]) = (team(&mut world), world.add_users());
    type_and_delete(&mut world, ann, group);
    world.open(guest, group);
    let began = world.now();
    let change = world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
    while world.outcome(ann, change).is_none() {
        write(&mut world, ann, group, 1);
    }
    assert!(world.now() - began < ms(4_000), "the add took {:?}", world.now() - began);
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn no_add_waits_for_an_absent_writer_and_later_newcomers_gain_from_its_return() {
    let mut world = world(6);
    let (([ann, bob], group), [early, late]) = (team(&mut world), world.add_users());
    world.kill(bob);
    type_and_delete(&mut world, ann, group);
    let proposals = meter(&mut world, notices_from(ann));
    let (early, took) = add(&mut world, ann, group, [early], Role::Viewer);
    assert!(took < ms(5_000), "the add took {took:?}");
    assert!(!has_read_secret(&mut world, early, group));
    world.run_for(600 * MINUTE);
    let laptop = world.link_device(ann);
    world.open(laptop, group);
    assert!(has_read_secret(&mut world, laptop, group), "one user has shortened the board alone");
    assert_eq!(proposals.get(), 1, "proposals pile up");
    world.start(bob);
    world.run_for(MINUTE);
    let (late, _) = add(&mut world, ann, group, [late], Role::Viewer);
    assert!(!has_read_secret(&mut world, late, group));
    assert_eq!(proposals.get(), 1);
}

#[test]
fn an_add_waits_for_its_snapshot_although_requests_to_confirm_another_displace_the_fold() {
    let mut world = world(13);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    write(&mut world, ann, group, 1);
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(ms(3_000));
    type_and_delete(&mut world, ann, group);
    world.open(guest, group);
    let change = world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
    for _ in 0..4 {
        world.run_for(ms(20));
        ask_to_confirm(&mut world, ann, 0, group);
        world.run_for(ms(20));
    }
    world.await_outcome(ann, change).unwrap();
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn a_removal_still_ends_a_link_that_was_asked_for_just_before_it() {
    let mut world = world(7);
    let ([ann, bob], group) = team(&mut world);
    world.kill(bob);
    type_and_delete(&mut world, ann, group);
    let made = world.act(ann, |core| {
        core.with_membership(|groups, host| groups.create_invite(host, group, Role::Editor, 10 * MINUTE))
    });
    world.run_for(ms(10));
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.run_for(MINUTE);
    world.start(bob);
    world.run_for(ms(5_000));
    let link = made.unwrap().0;
    _ = world.act(bob, |core| core.with_membership(|groups, host| groups.accept_invite(host, &link)));
    world.run_for(MINUTE);
    assert!(!world.is_member(bob, group), "the link outlives the removal");
}

#[test]
fn a_deletion_leads_to_one_snapshot_also_after_its_board_is_closed() {
    for is_closed in [false, true] {
        let mut world = World::new(8);
        let ([ann, bob, cat], group) = team(&mut world);
        type_and_delete(&mut world, bob, group);
        if is_closed {
            [ann, bob, cat].into_iter().for_each(|device| world.close(device, group));
            world.run_for(ms(1_000));
            world.restart(bob);
        }
        world.run_for(9 * MINUTE);
        assert_eq!(blobs(&mut world, group), 0, "it comes too soon");
        world.run_for(15 * MINUTE);
        assert!(trimmed(&mut world, group).0 > 0, "it does not come");
        world.run_for(120 * MINUTE);
        assert_eq!(blobs(&mut world, group), 1);
    }
}

#[test]
fn another_writer_renews_the_snapshot_if_the_one_that_deleted_has_gone() {
    let mut world = World::new(9);
    let ([_, bob, _], group) = team(&mut world);
    type_and_delete(&mut world, bob, group);
    world.run_for(ms(1_000));
    world.kill(bob);
    assert!(world.run_within(35 * MINUTE, |world| trimmed(world, group).0 > 0));
}

#[test]
fn a_board_without_deletions_gets_no_snapshot_and_nor_does_one_that_keeps_history() {
    for keeps_history in [false, true] {
        let mut world = world(10);
        let (([ann], group), guest) = (team(&mut world), world.add_users());
        if keeps_history {
            world.act(ann, |core| core.keep_history(group.first_board())).unwrap();
            type_and_delete(&mut world, ann, group);
        } else {
            world.set(ann, group, "note", "for everyone");
        }
        let (guest, _) = add(&mut world, ann, group, guest, Role::Viewer);
        assert_eq!(has_read_secret(&mut world, guest, group), keeps_history);
        world.run_for(60 * MINUTE);
        assert_eq!(blobs(&mut world, group), 0);
    }
}

#[test]
fn a_removed_attachment_is_freed_on_a_quiet_board() {
    for is_closed in [false, true] {
        let mut world = World::new(11);
        let ([ann, bob], group) = team(&mut world);
        let blob = attach(&mut world, ann, group, 100_000);
        if is_closed {
            [ann, bob].into_iter().for_each(|device| world.close(device, group));
        }
        remove(&mut world, ann, group, blob);
        world.run_for(25 * MINUTE);
        for node in world.nodes() {
            let topic = tessellate_wire::Topic::Blob(group.first_board(), blob);
            assert!(world.store(node).logs(&topic).is_empty(), "{node:?} still has it");
        }
    }
}

#[test]
fn renewals_of_a_large_board_keep_to_their_budget() {
    const BOARD_BYTES: u64 = 400_000;
    let mut world = world(12);
    let ([ann, _], group) = team(&mut world);
    world.set(ann, group, "large", &"x".repeat(BOARD_BYTES as usize));
    let proposals = meter(&mut world, move |packet| {
        notice_from(packet, ann)
            .and_then(tessellate_wire::record::Header::of)
            .is_some_and(|it| it.sequence == 0)
            .into()
    });
    let minutes = 8 * 60;
    for _ in 0..minutes {
        write(&mut world, ann, group, 1);
        world.run_for(MINUTE);
    }
    let after_first = proposals.get() as u64 - 1;
    assert!(after_first > 0 && after_first * BOARD_BYTES <= 64 * 60 * minutes, "{after_first} renewals");
}

#[test]
fn a_board_that_is_made_and_shared_offline_reaches_its_guest_as_it_stands() {
    let mut world = world(14);
    let [ann, guest] = world.add_users();
    world.isolate(ann);
    let (group, _) = world.create_group(ann);
    world.open(ann, group);
    for value in [SECRET, "for everyone"] {
        world.set(ann, group, "note", value);
        world.run_for(ms(1_000));
    }
    world.open(guest, group);
    let change = world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Editor });
    world.run_for(MINUTE);
    world.heal();
    world.await_outcome(ann, change).unwrap();
    assert!(!has_read_secret(&mut world, guest, group));
}

#[test]
fn a_guest_who_takes_a_members_place_gets_the_board_as_it_stands() {
    let mut leaks = Vec::new();
    for seed in 0..10 {
        for (order, leaver) in [0, 1, 2].into_iter().flat_map(|it| [(it, Role::Viewer), (it, Role::Editor)]) {
            let mut world = world(seed);
            let (([ann], group), [guest]) = (team(&mut world), world.add_users());
            let bob = crate::add_member(&mut world, ann, group, 1, leaver);
            type_and_delete(&mut world, ann, group);
            world.open(guest, group);
            let add = Change::Add { users: vec![world.user(guest)], role: Role::Editor };
            let remove = Change::Remove { user: world.user(bob) };
            match order {
                0 => _ = world.commit(ann, group, remove.clone()),
                1 => _ = world.change(ann, group, remove.clone()),
                _ => {}
            }
            let change = world.change(ann, group, add);
            if order == 2 {
                world.change(ann, group, remove);
            }
            world.await_outcome(ann, change).unwrap();
            if has_read_secret(&mut world, guest, group) {
                leaks.push((seed, order, leaver));
            }
        }
    }
    assert_eq!(leaks, []);
}

#[test]
fn a_member_that_is_added_again_gets_nothing_that_was_deleted_in_its_absence() {
    let mut world = world(15);
    let ([ann, bob], group) = team(&mut world);
    write(&mut world, ann, group, 3);
    world.run_for(ms(2_000));
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.run_for(ms(5_000));
    type_and_delete(&mut world, ann, group);
    let (bob, _) = add(&mut world, ann, group, [bob], Role::Editor);
    assert!(!has_read_secret(&mut world, bob, group));
}

#[test]
fn an_add_of_a_member_waits_for_no_renewal() {
    let mut world = world(40);
    let ([ann, bob], group) = team(&mut world);
    world.kill(bob);
    type_and_delete(&mut world, ann, group);
    let (users, began) = (vec![world.user(bob)], world.now());
    let adds = [Role::Editor, Role::Viewer]
        .map(|role| world.change(ann, group, Change::Add { users: users.clone(), role }));
    adds.into_iter().for_each(|add| _ = world.await_outcome(ann, add));
    assert!(world.now() - began < ms(2_500), "they took {:?}", world.now() - began);
}

#[test]
fn such_an_add_does_not_bring_back_a_member_that_has_just_left() {
    let mut world = world(41);
    let ([ann, bob, _], group) = team(&mut world);
    type_and_delete(&mut world, ann, group);
    world.tamper(move |packet| match packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit { topic: Topic::Intents(_), .. }))
            if packet.from == ann.into() =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    let epoch = world.group(ann, group).unwrap().epoch;
    let add = world.change(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
    world.run_for(ms(1_000));
    assert!(world.commit(bob, group, Change::Leave).epoch > epoch);
    world.stop_tampering();
    assert!(world.await_outcome(ann, add).is_err());
}

#[test]
fn each_add_has_its_own_renewal() {
    let mut world = world(16);
    let (([ann], group), guests) = (team(&mut world), world.add_users::<4>());
    for guest in guests {
        type_and_delete(&mut world, ann, group);
        let (guest, took) = add(&mut world, ann, group, [guest], Role::Editor);
        assert!(!has_read_secret(&mut world, guest, group));
        assert!(took < ms(3_000), "the add took {took:?}");
    }
}

#[test]
fn an_admin_that_hands_its_board_over_and_leaves_gives_it_as_it_stands() {
    let mut world = world(17);
    let (([ann], group), [heir]) = (team(&mut world), world.add_users());
    type_and_delete(&mut world, ann, group);
    world.open(heir, group);
    world.change(ann, group, Change::Add { users: vec![world.user(heir)], role: Role::Admin });
    world.change(ann, group, Change::Remove { user: world.user(ann) });
    assert!(!has_read_secret(&mut world, heir, group));
}

#[test]
fn a_device_that_is_linked_meanwhile_ends_no_wait_for_a_renewal() {
    let mut leaks = Vec::new();
    for (head_start, is_link) in [(0, false), (0, true), (100, false), (100, true)] {
        let mut world = world(19);
        let (([ann, bob], group), [guest]) = (team(&mut world), world.add_users());
        type_and_delete(&mut world, ann, group);
        let code = world.act(ann, |core| core.with_membership(|groups, host| groups.link_device(host)));
        world.run_for(ms(3_000));
        world
            .tamper(move |packet| notice_from(packet, bob).map_or(Fate::Deliver, |_| Fate::Delay(ms(2_000))));
        world.add_device(Enrolment::Link(code.unwrap()));
        world.run_for(ms(head_start));
        if is_link {
            let made = world.act(ann, |core| {
                core.with_membership(|groups, host| groups.create_invite(host, group, Role::Viewer, MINUTE))
            });
            let (link, change) = made.unwrap();
            world.await_outcome(ann, change).unwrap();
            world.kill(ann);
            let join =
                world.act(guest, |core| core.with_membership(|it, host| it.accept_invite(host, &link)));
            join.unwrap();
            world.open(guest, group);
        } else {
            add(&mut world, ann, group, [guest], Role::Viewer);
        }
        leaks.extend(has_read_secret(&mut world, guest, group).then_some((head_start, is_link)));
    }
    assert_eq!(leaks, []);
}

/// Bob edits and folds while Ann deletes and adds a guest, and his proposal is held up for `held`.
/// `None` unless each of the two snapshots lacks the other's edit.
fn leaks_in_a_race<const WRITERS: usize>(mut world: World, held: Duration, role: Role) -> Option<bool> {
    let ((writers, group), [guest]) = (team::<WRITERS>(&mut world), world.add_users());
    let (ann, bob) = (writers[0], writers[1]);
    world.set(ann, group, "note", SECRET);
    world.set(bob, group, "first", "what Bob wrote");
    world.run_for(ms(3_000));
    let covers: Rc<[OnceCell<Heads>; 2]> = Rc::default();
    for (index, (writer, held)) in [(ann, ms(0)), (bob, held)].into_iter().enumerate() {
        let covers = covers.clone();
        world.tamper(move |packet| match notice_from(packet, writer) {
            Some(record) if covers[index].set(parse_notice(record).covers).is_ok() => Fate::Delay(held),
            _ => Fate::Deliver,
        });
    }
    world.set(bob, group, "other", "what Bob wrote");
    world.set(ann, group, "note", "for everyone");
    let change = world.change(ann, group, Change::Add { users: vec![world.user(guest)], role });
    world.run_for(ms(20));
    ask_for_snapshot(&mut world, bob, 1, group);
    world.await_outcome(ann, change).unwrap();
    // Relays have then heard all there is of both.
    world.run_for(ms(5_000));
    let lacks = |one: &Heads, other: &Heads| {
        other.iter().any(|(log, head)| head_of(one, *log).position < head.position)
    };
    let (hers, his) = (covers[0].get()?, covers[1].get()?);
    (lacks(hers, his) && lacks(his, hers)).then(|| {
        world.open(guest, group);
        await_key(&mut world, guest, group, "other");
        has_read_secret(&mut world, guest, group)
    })
}

#[test]
fn a_snapshot_that_races_the_renewal_gives_a_guest_no_deleted_text() {
    // A notice names no log that its snapshot retires.
    for (role, retires) in [(Role::Viewer, false), (Role::Editor, false), (Role::Viewer, true)] {
        let world = |seed| {
            let mut world = world(seed);
            if retires {
                world.device_config.retire_after_logs = 0;
            }
            world
        };
        let leaks = [0, 100, 300, 600, 1_500].map(ms).map(|held| {
            [leaks_in_a_race::<2>, leaks_in_a_race::<3>]
                .map(|race| (20..60).find_map(|seed| race(world(seed), held, role)))
        });
        assert_eq!(leaks, [[Some(false); 2]; 5], "{role:?}, {retires}");
    }
}

fn leaks_in_a_race_at_a_lagging_relay(seed: u64) -> bool {
    let mut world = world(seed);
    let (([ann, bob, cat, _], group), [guest]) = (team(&mut world), world.add_users());
    crate::move_to(&mut world, cat, relay(1));
    world.set(ann, group, "note", SECRET);
    world.set(bob, group, "first", "what Bob wrote");
    world.run_for(ms(3_000));
    let proposals = meter(&mut world, notices_from(ann));
    world.tamper(move |packet| match packet.message {
        Message::Peer(PeerMessage::Batch(_) | PeerMessage::Repair(_))
            if proposals.get() > 0 && packet.to.relay() == Some(relay(1)) =>
        {
            Fate::Drop
        }
        _ => notice_from(packet, bob).map_or(Fate::Deliver, |_| Fate::Delay(ms(1_500))),
    });
    world.set(bob, group, "other", "what Bob wrote");
    world.set(ann, group, "note", "for everyone");
    let change = world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
    world.run_for(ms(20));
    ask_for_snapshot(&mut world, bob, 1, group);
    // Cat syncs, and so needs no witnesses later.
    world.close(cat, group);
    world.open(cat, group);
    world.await_outcome(ann, change).unwrap();
    world.run_for(ms(2_000));
    world.stop_tampering();
    world.run_for(ms(10_000));
    world.open(guest, group);
    has_read_secret(&mut world, guest, group)
}

#[test]
fn nor_does_one_that_is_confirmed_at_a_relay_which_has_not_heard_of_the_renewal() {
    assert!(!(20..60).any(leaks_in_a_race_at_a_lagging_relay), "the guest reads it");
}

#[test]
fn a_value_that_has_lost_to_a_simultaneous_one_reaches_no_guest() {
    let mut world = world(18);
    let (([ann, bob], group), [guest]) = (team(&mut world), world.add_users());
    let values = ["what Ann wrote", "what Bob wrote"];
    world.set(ann, group, "note", values[0]);
    world.set(bob, group, "note", values[1]);
    world.run_for(ms(2_000));
    add(&mut world, ann, group, [guest], Role::Viewer);
    await_key(&mut world, guest, group, "note");
    world.run_for(ms(5_000));
    assert!(!values.iter().all(|value| world.has_ever_stored(guest, value)), "the guest reads it");
}

pub fn withhold_records(world: &mut World, board: impl NamesBoard, relays: Vec<tessellate_wire::RelayId>) {
    let board = Topic::Board(board.id());
    world.tamper(move |packet| {
        let has_records = match &packet.message {
            Message::Peer(PeerMessage::Batch(batch)) => {
                batch.entries.iter().any(|entry| entry.topic == board)
            }
            Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) => {
                pages.iter().any(|page| page.holding.topic == board)
            }
            _ => false,
        };
        if has_records && packet.to.relay().is_some_and(|to| relays.contains(&to)) {
            Fate::Drop
        } else {
            Fate::Deliver
        }
    });
}

/// Relay 4 gets none of the board's records, until the tampering stops.
fn add_at_a_relay_that_misses_the_renewal(role: Role, has_text: bool) -> (World, Dev, GroupId) {
    let mut world = world(1);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    crate::move_to(&mut world, guest, relay(4));
    crate::pin(&mut world, guest, relay(4));
    if has_text {
        type_and_delete(&mut world, ann, group);
        world.run_for(ms(1_000));
    }
    withhold_records(&mut world, group, vec![relay(4)]);
    type_and_delete(&mut world, ann, group);
    add(&mut world, ann, group, [guest], role);
    world.run_until("it has joined", |world| world.is_member(guest, group));
    world.run_for(ms(1_000));
    (world, guest, group)
}

#[test]
fn nor_does_one_whose_rival_comes_after_a_snapshot() {
    for seed in 22..28 {
        let mut world = world(seed);
        let (([ann, bob, _], group), [guest]) = (team(&mut world), world.add_users());
        let values = ["what Ann wrote", "what Bob wrote"];
        world.isolate(ann);
        world.set(ann, group, "note", values[0]);
        world.set(bob, group, "note", values[1]);
        world.run_for(ms(1_000));
        ask_for_snapshot(&mut world, bob, 1, group);
        world.run_for(ms(3_000));
        world.heal();
        world.settle();
        world.restart(ann);
        add(&mut world, ann, group, [guest], Role::Viewer);
        await_key(&mut world, guest, group, "note");
        world.run_for(ms(5_000));
        assert!(!values.iter().all(|value| world.has_ever_stored(guest, value)), "the guest reads it");
    }
}

#[test]
fn a_relay_that_has_missed_the_renewal_gives_a_guest_no_deleted_text() {
    for (role, has_text, restarts) in
        [(Role::Viewer, false, false), (Role::Editor, true, false), (Role::Editor, true, true)]
    {
        let (mut world, guest, group) = add_at_a_relay_that_misses_the_renewal(role, has_text);
        if restarts {
            world.restart(relay(4));
        }
        world.run_for(ms(10_000));
        world.stop_tampering();
        assert!(!has_read_secret(&mut world, guest, group), "{role:?} reads deleted text");
    }
}

#[test]
fn a_relay_that_hears_late_of_a_removal_gives_a_guest_no_deleted_text() {
    let mut leaks = Vec::new();
    for seed in 0..10 {
        let mut world = world(seed);
        let (([ann, bob], group), [guest]) = (team(&mut world), world.add_users());
        crate::move_to(&mut world, guest, relay(4));
        crate::pin(&mut world, guest, relay(4));
        type_and_delete(&mut world, ann, group);
        world.tamper(|packet| match packet.message {
            Message::Peer(PeerMessage::Epoch(_)) if packet.to.relay() == Some(relay(4)) => Fate::Drop,
            _ => Fate::Deliver,
        });
        world.commit(ann, group, Change::Remove { user: world.user(bob) });
        add(&mut world, ann, group, [guest], Role::Viewer);
        world.stop_tampering();
        leaks.extend(has_read_secret(&mut world, guest, group).then_some(seed));
    }
    assert!(leaks.is_empty(), "the guest reads it in {leaks:?}");
}

#[test]
fn a_relay_that_is_cut_off_with_the_add_and_without_the_renewal_gives_no_deleted_text() {
    let (mut world, guest, group) = add_at_a_relay_that_misses_the_renewal(Role::Viewer, true);
    crate::cut_from_peers(&mut world, relay(4));
    world.run_for(ms(10_000));
    assert!(!world.has_ever_stored(guest, SECRET), "the guest reads it");
    world.restart(relay(4));
    world.run_for(ms(60_000));
    world.stop_tampering();
    world.heal();
    assert!(!has_read_secret(&mut world, guest, group), "the guest reads it in the end");
}

#[test]
fn two_relays_that_are_cut_off_without_the_renewal_give_no_deleted_text() {
    let mut world = world(1);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    crate::move_to(&mut world, guest, relay(4));
    crate::pin(&mut world, guest, relay(4));
    crate::move_to(&mut world, ann, relay(1));
    world.set(ann, group, "title", "in another log");
    world.run_for(ms(1_000));
    crate::move_to(&mut world, ann, relay(0));
    withhold_records(&mut world, group, vec![relay(4)]);
    type_and_delete(&mut world, ann, group);
    world.run_for(ms(1_000));
    withhold_records(&mut world, group, vec![relay(3), relay(4)]);
    add(&mut world, ann, group, [guest], Role::Viewer);
    world.run_until("it has joined", |world| world.is_member(guest, group));
    for behind in [3, 4] {
        (0..3).for_each(|other| world.cut(relay(behind), relay(other)));
    }
    world.run_for(ms(10_000));
    world.stop_tampering();
    world.run_for(ms(60_000));
    assert!(!world.has_ever_stored(guest, SECRET), "the guest reads it");
}

/// They have both edits and neither notice, and nothing tells them that they have missed those.
#[test]
fn nor_do_relays_that_know_of_no_gap_after_an_add_or_a_link_on_any_board() {
    for (cut_off, number, is_link) in [(3..5, 0, true), (3..5, 1, false), (4..5, 0, false), (4..5, 1, true)] {
        let mut world = world(1);
        let (([ann], group), [guest]) = (team(&mut world), world.add_users());
        let board = nth_board(group, number);
        world.open(ann, board);
        for value in [SECRET, "for everyone"] {
            world.set(ann, board, "note", value);
            world.run_for(ms(15_000));
        }
        withhold_records(&mut world, board, cut_off.clone().map(relay).collect());
        if is_link {
            let made = world.act(ann, |core| {
                core.with_membership(|groups, host| groups.create_invite(host, group, Role::Viewer, MINUTE))
            });
            let (link, change) = made.unwrap();
            world.await_outcome(ann, change).unwrap();
            world
                .act(guest, |core| core.with_membership(|groups, host| groups.accept_invite(host, &link)))
                .unwrap();
        } else {
            world.commit(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
        }
        world.run_until("it has joined", |world| world.is_member(guest, group));
        crate::move_to(&mut world, guest, relay(4));
        crate::pin(&mut world, guest, relay(4));
        for behind in cut_off.clone() {
            (0..cut_off.start).for_each(|other| world.cut(relay(behind), relay(other)));
        }
        world.run_for(ms(5_000));
        world.stop_tampering();
        world.open(guest, board);
        world.run_for(ms(30_000));
        assert!(!world.has_ever_stored(guest, SECRET), "the guest reads it at {cut_off:?}");
        world.heal();
        await_key(&mut world, guest, board, "note");
        assert!(!world.has_ever_stored(guest, SECRET), "the guest reads it in the end");
    }
}

/// A known issue: an add names the snapshots of 32 boards, and a relay cannot tell that it has the others'.
#[test]
#[should_panic(expected = "a board waits for a majority")]
fn a_relay_that_is_cut_off_after_an_add_serves_all_of_a_large_space() {
    cut_off_after_an_add_to_a_large_space(Role::Admin);
}

#[test]
fn it_does_if_a_lift_has_named_every_board() {
    cut_off_after_an_add_to_a_large_space(Role::Viewer);
}

fn cut_off_after_an_add_to_a_large_space(role: Role) {
    let mut world = world(1);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    let boards = Vec::from_iter((1..35).map(|number| nth_board(group, number)));
    boards.iter().for_each(|board| world.open(ann, *board));
    for value in [SECRET, "for everyone"] {
        boards.iter().for_each(|board| _ = world.set(ann, *board, "note", value));
        world.run_for(ms(15_000));
    }
    crate::move_to(&mut world, guest, relay(4));
    crate::pin(&mut world, guest, relay(4));
    world.commit(ann, group, Change::Add { users: vec![world.user(guest)], role });
    world.run_until("it has joined", |world| world.is_member(guest, group));
    (0..4).for_each(|other| world.cut(relay(4), relay(other)));
    world.run_for(ms(5_000));
    boards.iter().for_each(|board| world.open(guest, *board));
    world.run_for(ms(10_000));
    let read = boards.iter().filter(|board| world.board(guest, **board).contains_key("note")).count();
    assert!(read >= 32, "only {read} are read");
    assert_eq!(read, boards.len(), "a board waits for a majority");
}

/// A known issue: the list of versions is part of the board.
#[test]
#[should_panic(expected = "the guest has the name")]
fn a_guest_gets_no_name_of_an_earlier_version() {
    let mut world = world(1);
    let (([ann], group), guest) = (team(&mut world), world.add_users());
    type_and_delete(&mut world, ann, group);
    crate::versions::answer(&mut world, ann, |core| core.save_version(group.into(), "before the layoffs"))
        .unwrap();
    world.run_for(ms(3_000));
    let (guest, _) = add(&mut world, ann, group, guest, Role::Viewer);
    assert!(!has_read_secret(&mut world, guest, group));
    assert!(!world.has_ever_stored(guest, "before the layoffs"), "the guest has the name");
}

/// A known issue: a title is sealed in its change, under a key that later members get.
#[test]
#[should_panic(expected = "the guest is sent the old title")]
fn a_guest_that_asks_for_earlier_changes_gets_no_old_title() {
    let mut world = world(1);
    let (([ann], group), guest) = (team(&mut world), world.add_users());
    let (topic, old) = (Topic::Intents(group), OnceCell::new());
    let sent = meter(&mut world, move |packet| match (&packet.message, crate::request_from(packet, ann)) {
        (_, Some(Request::Submit { topic: to, records, .. })) if *to == topic => {
            old.get_or_init(|| records.iter().next().unwrap().to_vec());
            0
        }
        (Message::ToDevice(ToDevice::Page { runs, .. }), _) if packet.to == guest[0].into() => {
            let records = runs.iter().flat_map(|run| run.records.iter());
            records.filter(|record| old.get().is_some_and(|old| old == record)).count()
        }
        _ => 0,
    });
    for title in [SECRET, "for everyone"] {
        world.commit(ann, group, Change::SetTitle { title: title.into() });
    }
    let (guest, _) = add(&mut world, ann, group, guest, Role::Viewer);
    world.run_for(ms(3_000));
    let to = world.federation().owner(crate::relay_of(&world, guest).unwrap(), group.shard()).into();
    let fetch = Request::Fetch { topic, cursor: Heads::new(), max_bytes: 1 << 16 };
    world.inject(tessellate_sim::Packet {
        from: guest.into(),
        to,
        message: Message::ToRelay(ToRelay::Request(fetch)),
    });
    world.run_for(ms(3_000));
    assert_eq!(sent.get(), 0, "the guest is sent the old title");
}

/// Relay 4 is left alone with Ann and a guest who has just joined.
fn cut_off_just_after_a_join(has_read: bool) {
    let mut world = world(2);
    let (([ann], group), [guest]) = (team(&mut world), world.add_users());
    crate::move_to(&mut world, guest, relay(1));
    world.set(ann, group, "before", "the add");
    world.run_for(ms(1_000));
    add(&mut world, ann, group, [guest], Role::Editor);
    match has_read {
        true => await_key(&mut world, guest, group, "before"),
        false => world.close(guest, group),
    }
    world.run_until("it has joined", |world| world.is_member(guest, group));
    crate::cut_from_peers(&mut world, relay(4));
    if has_read {
        // It then cannot tell what it has missed.
        world.restart(relay(4));
    }
    [ann, guest].into_iter().for_each(|device| crate::pin(&mut world, device, relay(4)));
    world.run_for(ms(if has_read { 0 } else { 3_000 }));
    world.open(guest, group);
    world.set(ann, group, "after", "the cut");
    world.run_for(ms(15_000));
    assert!(world.has_ever_stored(guest, "the cut"), "the guest sees no edit");
}

#[test]
fn a_guest_who_has_begun_to_read_goes_on_at_a_relay_that_is_cut_off() {
    cut_off_just_after_a_join(true);
}

#[test]
fn a_guest_begins_to_read_at_a_relay_that_is_cut_off_and_has_missed_nothing() {
    cut_off_just_after_a_join(false);
}

/// The add has room to name the renewals of only 32 boards.
#[test]
fn relays_that_are_cut_off_just_after_an_add_give_no_deleted_text_of_a_large_space() {
    for cut_off in [3..5, 4..5] {
        let mut world = world(1);
        let (([ann], group), [guest]) = (team(&mut world), world.add_users());
        let boards: Vec<_> = (0..40).map(|number| nth_board(group, number)).collect();
        boards.iter().for_each(|board| world.open(ann, *board));
        for value in [SECRET, "for everyone"] {
            boards.iter().for_each(|board| _ = world.set(ann, *board, "note", value));
            world.run_for(ms(15_000));
        }
        for board in &boards {
            withhold_records(&mut world, *board, cut_off.clone().map(relay).collect());
        }
        world.commit(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
        world.run_until("it has joined", |world| world.is_member(guest, group));
        crate::move_to(&mut world, guest, relay(4));
        crate::pin(&mut world, guest, relay(4));
        for behind in cut_off.clone() {
            (0..cut_off.start).for_each(|other| world.cut(relay(behind), relay(other)));
        }
        world.run_for(ms(500));
        world.stop_tampering();
        boards.iter().for_each(|board| world.open(guest, *board));
        world.run_for(ms(30_000));
        assert!(!world.has_ever_stored(guest, SECRET), "the guest reads it at {cut_off:?}");
        world.heal();
        boards.iter().for_each(|board| await_key(&mut world, guest, *board, "note"));
        assert!(!world.has_ever_stored(guest, SECRET), "the guest reads it in the end");
    }
}
