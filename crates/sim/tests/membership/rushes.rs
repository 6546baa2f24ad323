//! Many users ask for commits at once, at owners that have little time. All get them, and nobody else is kept waiting.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::{Change, Enrolment, RecoveryKey};
use tessellate_sim::{Dev, Fate, Message, Setup, World, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::epoch::{EpochPeerMessage, EpochReply, EpochRequest};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{GroupId, RelayId, Shard, Topic, encode};

use crate::support::{Membership, seconds};

/// Of a processor, at each owner.
const SHARE: f64 = 0.01;

struct User {
    device: Dev,
    key: RecoveryKey,
    groups: Vec<GroupId>,
}

fn users(world: &mut World, count: usize, groups: usize) -> Vec<User> {
    let add = |nth: usize| {
        let (device, key) = world.add_user();
        world.prefer_relay(device, relay(nth % 5));
        User { device, key, groups: world.closed_groups(device, groups) }
    };
    let users = (0..count).map(add).collect();
    world.run_for(seconds(10));
    users
}

fn starve_all(world: &mut World) {
    RelayId::ALL.into_iter().for_each(|relay| world.starve(relay, SHARE));
}

/// Each loses its device, and starts another with its key.
fn sign_in(world: &mut World, users: &mut [User]) {
    for (nth, user) in users.iter_mut().enumerate() {
        world.destroy(user.device);
        user.device = world.add_device(Enrolment::Recover(user.key.clone()));
        world.prefer_relay(user.device, relay(nth % 5));
    }
}

fn are_in(world: &World, users: &[User]) -> bool {
    users.iter().all(|user| user.groups.iter().all(|group| world.is_member(user.device, *group)))
}

fn time_until(
    world: &mut World,
    limit: Duration,
    is_done: impl FnMut(&mut World) -> bool,
) -> Option<Duration> {
    let began = world.now();
    world.run_within(limit, is_done).then(|| world.now() - began)
}

/// How long it takes until a newcomer has the board.
fn add_newcomer(world: &mut World, admin: Dev, group: GroupId, newcomer: Dev) -> Option<Duration> {
    world.change(admin, group, world.adding(&[newcomer]));
    world.open(newcomer, group);
    time_until(world, seconds(45), |world| world.board(newcomer, group).contains_key("old"))
}

#[test]
fn sign_ins_take_hardly_longer_together_than_in_turn_and_keep_no_newcomer_out() {
    let mut world = World::new(1);
    let mut users = users(&mut world, 11, 30);
    let [admin, newcomer] = world.add_users();
    let group = world.group_of(admin, &[]);
    world.save(admin, group, "old");
    starve_all(&mut world);
    let (first, crowd) = users.split_at_mut(1);
    sign_in(&mut world, first);
    let alone = time_until(&mut world, seconds(60), |world| are_in(world, first)).expect("one user signs in");

    let began = world.now();
    sign_in(&mut world, crowd);
    world.run_for(seconds(15));
    let added = add_newcomer(&mut world, admin, group, newcomer);
    let limit = (alone * crowd.len() as u32).mul_f32(1.25).saturating_sub(world.now() - began);
    let has_ended = world.run_within(limit, |world| are_in(world, crowd));
    println!("alone: {alone:?}, together: {:?}, the newcomer: {added:?}", world.now() - began);
    assert!(has_ended, "the crowd is not in");
    assert!(added.is_some_and(|took| took < seconds(30)), "the newcomer waited for the crowd");
}

/// Members' changes are not paced by their devices, so only the owners can bound them.
#[test]
fn changes_in_hundreds_of_groups_at_once_end_with_few_repeats() {
    let mut world = World::new(1);
    let users = users(&mut world, 5, 60);
    starve_all(&mut world);
    let proposals = world.meter(|packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Accept { .. })) => 1,
        _ => 0,
    });
    let groups = users.iter().flat_map(|user| user.groups.iter().map(|group| (user.device, *group)));
    let changes = Vec::from_iter(groups.map(|(it, group)| (it, world.change(it, group, Change::Rotate))));
    let took = time_until(&mut world, seconds(120), |world| {
        changes.iter().all(|(device, change)| world.outcome(*device, *change).is_some())
    });
    let each = proposals.get() as f32 / 4.0 / changes.len() as f32;
    println!("{took:?}, with {each} proposals each");
    assert!(took.is_some() && each < 3.0, "the changes took {took:?}, with {each} proposals each");
}

#[test]
fn owners_are_prompt_soon_after_a_crowd_has_gone() {
    let mut world = World::new(1);
    let users = users(&mut world, 5, 60);
    let [admin, newcomer] = world.add_users();
    let group = world.group_of(admin, &[]);
    world.save(admin, group, "old");
    starve_all(&mut world);
    for user in &users {
        user.groups.iter().for_each(|group| _ = world.change(user.device, *group, Change::Rotate));
    }
    world.run_for(seconds(30));
    users.iter().for_each(|user| world.destroy(user.device));
    world.run_for(seconds(20));
    let added = add_newcomer(&mut world, admin, group, newcomer);
    println!("{added:?}");
    assert!(added.is_some_and(|took| took < seconds(10)), "the newcomer got its board after {added:?}");
}

/// A relay of release 0.8 passes on all that it is given, again and again.
#[test]
fn owners_do_not_work_through_a_backlog_of_old_proposals() {
    let mut world = World::new(1);
    let [admin, newcomer, other] = world.add_users();
    let (group, busy) = (world.group_of(admin, &[]), world.group_of(other, &[]));
    world.save(admin, group, "old");
    let proposal = Rc::new(RefCell::new(None));
    let seen = proposal.clone();
    world.watch(move |packet| {
        if let Message::Peer(it @ PeerMessage::Epoch(EpochPeerMessage::Accept { .. })) = &packet.message {
            *seen.borrow_mut() = Some(encode(it));
        }
    });
    world.commit(other, busy, Change::Rotate);
    starve_all(&mut world);
    let (nodes, frame) = (world.nodes(), proposal.take().expect("the rotation was proposed").repeat(20_000));
    for node in &nodes[1..] {
        world.feed_node(*node, |core| core.put_off_peer_frame(nodes[0], Lane::Control, &frame));
    }
    world.run_for(seconds(5));
    let added = add_newcomer(&mut world, admin, group, newcomer);
    println!("{added:?}");
    assert!(added.is_some_and(|took| took < seconds(10)), "the newcomer got its board after {added:?}");
}

#[test]
fn a_device_that_signs_in_takes_the_seat_for_its_open_board_first() {
    let mut world = World::new(1);
    let mut users = users(&mut world, 1, 60);
    let open = *users[0].groups.iter().max().unwrap();
    starve_all(&mut world);
    sign_in(&mut world, &mut users);
    let User { device, groups, .. } = &users[0];
    world.open(*device, open);
    assert!(world.run_within(seconds(60), |world| world.is_member(*device, open)));
    let seats = groups.iter().filter(|group| world.is_member(*device, **group)).count();
    assert!(seats < 10, "it has taken {seats} seats by then");
}

#[test]
fn a_cell_without_a_majority_holds_up_no_seat_in_another() {
    let mut world = World::with(Setup { owners: [2; 5], ..Setup::new(1) });
    let dead = [0, 1, 2].map(|seat| world.federation().owner(relay(seat), Shard(0)));
    let is_sound = |world: &World, shard| world.federation().owner(relay(0), shard) != dead[0];
    let mut users = loop {
        let users = users(&mut world, 1, 60);
        if is_sound(&world, Topic::Keys(world.user(users[0].device)).shard()) {
            break users;
        }
    };
    dead.into_iter().for_each(|node| world.kill(node));
    users[0].groups.retain(|group| is_sound(&world, group.shard()));
    assert!((20..40).contains(&users[0].groups.len()));
    sign_in(&mut world, &mut users);
    assert!(world.run_within(seconds(20), |world| are_in(world, &users)), "it lacks seats in the sound cell");
}

#[test]
fn a_relay_that_only_says_that_it_has_a_queue_is_left() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    world.prefer_relay(ann, relay(0));
    let group = world.group_of(ann, &[bob]);
    world.kill(bob);
    world.run_for(seconds(10));
    world.distrust(relay(0));
    let liar = world.federation().owner(relay(0), group.shard());
    world.tamper(move |packet| match &mut packet.message {
        Message::ToDevice(ToDevice::Epoch {
            reply: reply @ (EpochReply::Prompt { .. } | EpochReply::Dismissed { .. }),
            ..
        }) if packet.from == liar.into() => {
            *reply = EpochReply::Queued;
            Fate::Deliver
        }
        _ => Fate::Deliver,
    });
    let asked = world.meter(|packet| match packet.message {
        Message::ToRelay(ToRelay::Request(Request::Epoch {
            request: EpochRequest::Volunteer { .. },
            ..
        })) => 1,
        _ => 0,
    });
    let removal = world.change(ann, group, world.removing(bob));
    world.run_for(seconds(14));
    assert_eq!(asked.get(), 0, "a device that is in the queue does not ask");
    assert!(world.run_within(seconds(30), |world| world.outcome(ann, removal).is_some()));
}
