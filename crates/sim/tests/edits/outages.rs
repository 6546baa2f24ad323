//! An edit goes on wherever two relays can save it, and a change waits only for the cells that it needs.

use std::time::Duration;

use tessellate_device::membership::{Change, ChangeId, Role};
use tessellate_sim::{Dev, Fate, Message, Place, Setup, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::{GroupId, NodeId, Topic};

use crate::cells::owner;
use crate::full_disks::set_full;
use crate::own_removals::count_readable;
use crate::{await_key, move_to, relay_of, team};

const HUNG: Duration = Duration::from_secs(600);

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn remove(world: &mut World, admin: Dev, group: GroupId, member: Dev) -> ChangeId {
    world.change(admin, group, Change::Remove { user: world.user(member) })
}

fn add(world: &mut World, admin: Dev, group: GroupId, guest: Dev) -> ChangeId {
    world.change(admin, group, Change::Add { users: vec![world.user(guest)], role: Role::Editor })
}

#[track_caller]
fn assert_saves_within(world: &mut World, device: Dev, group: GroupId, limit: Duration, case: &str) {
    let (began, edit) = (world.now(), world.set(device, group, "key", case));
    world.run_within(secs(100), |world| world.is_saved(edit));
    let took = world.now() - began;
    assert!(took <= limit, "{case}: the edit has waited for {took:?}");
}

#[track_caller]
fn assert_ends_within(world: &mut World, device: Dev, change: ChangeId, limit: Duration, case: &str) {
    let began = world.now();
    world.run_within(secs(100), |world| world.outcome(device, change).is_some());
    let took = world.now() - began;
    assert!(took <= limit, "{case}: the change has waited for {took:?}");
}

#[test]
fn a_removers_edit_is_prompt_while_three_relays_are_frozen() {
    for (seed, rest_s) in [(0, 0), (1, 40), (2, 0), (3, 40)] {
        let mut world = World::new(seed);
        let ([ann, eve], group) = team(&mut world);
        world.run_for(secs(rest_s));
        [1, 3, 4].into_iter().for_each(|seat| world.pause(relay(seat)));
        remove(&mut world, ann, group, eve);
        assert_saves_within(&mut world, ann, group, secs(3), &format!("seed {seed}"));
    }
}

#[test]
fn a_relay_whose_disk_hangs_counts_towards_no_majority() {
    for (seed, hung) in [(0, 1), (1, 3), (2, 1), (3, 3)] {
        let mut world = World::new(seed);
        let ([ann, eve], group) = team(&mut world);
        (2..2 + hung).for_each(|seat| world.slow_disk(relay(seat), HUNG));
        (2 + hung..5).for_each(|seat| world.kill(relay(seat)));
        remove(&mut world, ann, group, eve);
        assert_saves_within(&mut world, ann, group, secs(8), &format!("seed {seed}"));
    }
}

#[test]
fn a_removers_work_waits_for_a_majority_that_answers_within_six_seconds() {
    let mut world = World::new(1);
    let ([ann, eve], group) = team(&mut world);
    (0..5).for_each(|seat| world.slow_disk(relay(seat), ms(2500)));
    let readable = count_readable(&mut world, ann, group);
    remove(&mut world, ann, group, eve);
    assert_saves_within(&mut world, ann, group, secs(60), "slow disks");
    assert_eq!(readable.get(), 0);
}

#[test]
fn a_removal_that_never_commits_beside_a_majority_stops_edits_for_a_minute() {
    let mut world = World::new(1);
    let ([ann, eve], group) = team(&mut world);
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    remove(&mut world, ann, group, eve);
    let edit = world.set(ann, group, "key", "1");
    assert!(!world.run_within(secs(59), |world| world.is_saved(edit)));
    let codes = Vec::from_iter(world.device(ann).diagnose().iter().map(|it| it.code.to_string()));
    assert!(world.run_within(secs(4), |world| world.is_saved(edit)), "the edit waits for good");
    assert!(codes.contains(&"awaits-removal".into()), "{codes:?}");
}

#[test]
fn a_full_store_holds_up_neither_a_removal_nor_the_edits_behind_it() {
    for revokes in [false, true] {
        let mut world = World::new(1);
        let ([ann, bob, eve], group) = team(&mut world);
        let phone = world.link_device(ann);
        world.run_until("it has joined", |world| world.is_member(phone, group));
        let lost = world.device_id(phone);
        [bob, eve, phone].into_iter().for_each(|device| world.kill(device));
        world.run_for(secs(10));
        world.fill_store(ann);
        let readable = count_readable(&mut world, ann, group);
        if revokes {
            world.act(ann, |core| core.with_membership(|it, host| it.revoke_device(host, lost))).unwrap();
        } else {
            remove(&mut world, ann, group, eve);
        }
        assert_saves_within(&mut world, ann, group, secs(5), &format!("revokes: {revokes}"));
        assert_eq!(readable.get(), 0);
    }
}

/// The group of an admin and an editor, and a user whose directory lies in the other cell.
struct Cells {
    world: World,
    admin: Dev,
    editor: Dev,
    far: Dev,
    group: GroupId,
}

impl Cells {
    fn new(seed: u64) -> Cells {
        let mut world = World::with(Setup { owners: [2; 5], ..Setup::new(seed) });
        let [admin, editor] = world.add_users();
        let group = world.group_of(admin, &[editor]);
        let far = loop {
            let [user] = world.add_users();
            if directory(&world, 0, user) != owner(&world, 0, group) {
                break user;
            }
        };
        world.run_for(secs(10));
        Cells { world, admin, editor, far, group }
    }

    fn stop_directories(&mut self, seats: impl IntoIterator<Item = usize>) -> Vec<NodeId> {
        let nodes = Vec::from_iter(seats.into_iter().map(|seat| directory(&self.world, seat % 5, self.far)));
        nodes.iter().for_each(|node| self.world.kill(*node));
        self.world.run_for(secs(6));
        nodes
    }
}

fn directory(world: &World, seat: usize, user: Dev) -> NodeId {
    world.federation().owner(relay(seat), Topic::Keys(world.user(user)).shard())
}

#[test]
fn an_add_commits_on_the_word_of_any_three_of_the_directorys_owners() {
    for seed in 0..5 {
        let mut cells = Cells::new(seed as u64);
        cells.world.kill(owner(&cells.world, seed, cells.group));
        cells.stop_directories([seed + 1, seed + 2]);
        let Cells { mut world, admin, far, group, .. } = cells;
        let added = add(&mut world, admin, group, far);
        assert_ends_within(&mut world, admin, added, secs(10), &format!("seed {seed}"));
        world.await_outcome(admin, added).unwrap();
    }
}

#[test]
fn taking_back_an_add_that_waits_for_another_cell_stops_no_edit() {
    let mut cells = Cells::new(1);
    let stopped = cells.stop_directories(2..5);
    let Cells { mut world, admin, far, group, .. } = cells;
    let added = add(&mut world, admin, group, far);
    let removed = remove(&mut world, admin, group, far);
    assert_saves_within(&mut world, admin, group, secs(3), "cancelled");
    assert_ends_within(&mut world, admin, removed, secs(3), "cancelled");
    stopped.into_iter().for_each(|node| world.start(node));
    world.await_outcome(admin, added).unwrap_err();
    world.run_for(secs(30));
    assert!(!world.is_member(far, group));
}

#[test]
fn a_revocation_that_waits_for_another_cell_holds_up_no_other_change() {
    for (seed, wait_s) in [(0, 1), (1, 5), (2, 12), (3, 25), (4, 50), (5, 3), (6, 33)] {
        let mut cells = Cells::new(seed as u64);
        let phone = cells.world.link_device(cells.far);
        cells.world.run_for(secs(10));
        let added = add(&mut cells.world, cells.admin, cells.group, cells.far);
        cells.world.await_outcome(cells.admin, added).unwrap();
        let group = cells.group;
        cells.world.run_until("it has joined", |world| world.is_member(phone, group));
        let stopped = cells.stop_directories(seed..seed + 3);
        let Cells { mut world, admin, editor, far, .. } = cells;
        let lost = world.device_id(phone);
        let revoked = world.act(far, |core| core.with_membership(|it, host| it.revoke_device(host, lost)));
        world.run_for(secs(wait_s));
        let removed = remove(&mut world, admin, group, editor);
        assert_ends_within(&mut world, admin, removed, secs(10), &format!("seed {seed}"));
        assert_saves_within(&mut world, admin, group, secs(3), &format!("seed {seed}"));
        stopped.into_iter().for_each(|node| world.start(node));
        world.await_outcome(far, revoked.unwrap()).unwrap();
    }
}

#[test]
fn a_device_leaves_a_relay_whose_peers_are_full_for_two_that_can_save() {
    for seed in 0..3 {
        let mut world = World::new(seed);
        let ([ann], group) = team(&mut world);
        (0..3).for_each(|one| (3..5).for_each(|other| world.cut(relay(one), relay(other))));
        (1..3).for_each(|seat| set_full(&mut world, seat, group, true));
        world.run_for(secs(5));
        assert_saves_within(&mut world, ann, group, secs(5), &format!("seed {seed}"));
    }
}

#[test]
fn a_device_leaves_a_relay_whose_disk_hangs_for_two_that_can_save() {
    for seed in 0..3 {
        let mut world = World::new(seed);
        let ([ann, bob], group) = team(&mut world);
        (3..5).for_each(|seat| world.kill(relay(seat)));
        world.slow_disk(relay(0), HUNG);
        world.set(bob, group, "other", "1");
        world.run_for(secs(seed * 3));
        assert_saves_within(&mut world, ann, group, secs(5), &format!("seed {seed}"));
    }
}

#[test]
fn a_device_leaves_a_dead_uplink_although_others_edits_arrive() {
    for (relays_up, stroke_ms) in [(5, 300), (5, 100), (2, 300)] {
        let mut world = World::new(1);
        let ([ann, bob], group) = team(&mut world);
        (relays_up..5).for_each(|seat| world.kill(relay(seat)));
        for second in 0..30 {
            world.set(ann, group, "before", &second.to_string());
            world.run_for(secs(1));
        }
        let own = relay_of(&world, ann);
        world.tamper(move |packet| match packet.from == Place::from(ann) && packet.to.relay() == own {
            true => Fate::Drop,
            false => Fate::Deliver,
        });
        let (began, edit) = (world.now(), world.set(ann, group, "key", "1"));
        while !world.is_saved(edit) || relay_of(&world, ann) == own {
            assert!(world.now() - began < secs(5), "it stays beside {relays_up}, with {stroke_ms} ms");
            world.set(bob, group, "stroke", &world.now().0.to_string());
            world.run_for(ms(stroke_ms));
        }
    }
}

#[test]
fn a_device_leaves_one_of_two_relays_that_names_an_epoch_and_does_not_supply_it() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.kill(ann);
    world.commit(bob, group, Change::Rotate);
    (2..5).for_each(|seat| world.kill(relay(seat)));
    world.run_for(secs(5));
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { .. }) if packet.from.relay() == Some(relay(0)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.start(ann);
    world.open(ann, group);
    assert_saves_within(&mut world, ann, group, secs(20), "withheld");
    assert_eq!(relay_of(&world, ann), Some(relay(1)));
}

#[test]
fn an_answer_to_a_colleague_is_saved_promptly_after_a_one_way_cut() {
    for (seed, nodes) in [(0, 1), (1, 1), (2, 2), (3, 2), (4, 2)] {
        let mut world = World::with(Setup { owners: [nodes; 5], ..Setup::new(seed) });
        let ([ann, bob], group) = team(&mut world);
        move_to(&mut world, bob, relay(0));
        for second in 0..30 {
            [ann, bob].into_iter().for_each(|it| _ = world.set(it, group, "before", &second.to_string()));
            world.run_for(secs(1));
        }
        let cut = owner(&world, 0, group);
        relay(0).others().for_each(|other| world.cut_one_way(cut, other));
        world.set(bob, group, "key", "first");
        await_key(&mut world, ann, group, "key");
        assert_saves_within(&mut world, ann, group, ms(2500), &format!("seed {seed}"));
    }
}
