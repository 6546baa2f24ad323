//! Nothing that a device writes after it has asked for a removal reaches whoever goes, while a majority is in reach.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, ChangeId, Role};
use tessellate_sim::{Dev, Fate, Message, Setup, World, ms, nth_board, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{GroupId, NodeId};

use crate::cells::{owner, two_cells};
use crate::{await_key, count_events, cut_from_peers, move_to, request_from, team};

/// What the device sends from now on under a key that the group's present members have.
pub fn count_readable(world: &mut World, device: Dev, group: GroupId) -> Rc<Cell<usize>> {
    let epoch = world.group(device, group).unwrap().epoch;
    let is_readable = move |header: &Header| {
        matches!(header.kind, Kind::Edit | Kind::Chunk | Kind::Presence) && header.epoch <= epoch
    };
    world.meter_or_none(move |packet| match request_from(packet, device) {
        Some(Request::Submit { records, .. }) => {
            records.iter().filter_map(Header::of).filter(is_readable).count()
        }
        Some(Request::Presence { record, .. }) => Header::of(record).filter(is_readable).iter().count(),
        _ => 0,
    })
}

pub fn write_every_kind(world: &mut World, device: Dev, group: GroupId) {
    let (first, further) = (group.first_board(), nth_board(group, 1));
    world.set(device, first, "secret", "1");
    world.set(device, first, "paste", &"x".repeat(100_000));
    world.open(device, further);
    world.set(device, further, "secret", "1");
    world.act(device, |core| {
        core.add_attachment(first, b"a picture").unwrap();
        core.save_version(first, "secret").unwrap();
        core.set_presence(first, b"a selection".to_vec()).unwrap();
    });
}

fn remove(world: &mut World, admin: Dev, group: GroupId, member: Dev) -> ChangeId {
    world.change(admin, group, Change::Remove { user: world.user(member) })
}

fn revoke(world: &mut World, device: Dev, lost: Dev) -> ChangeId {
    let lost = world.device_id(lost);
    world.act(device, |core| core.with_membership(|groups, host| groups.revoke_device(host, lost))).unwrap()
}

fn await_saved(world: &mut World, device: Dev) {
    world.run_until("all is saved", |world| !world.device(device).has_waiting_work());
}

fn assert_nothing_is_readable(revokes: bool) {
    for (is_offline, restarts) in [(false, false), (true, false), (true, true)] {
        let mut world = World::new(1);
        let ([ann, bob, mut leaver], group) = team(&mut world);
        if revokes {
            leaver = world.link_device(ann);
            world.run_until("it has joined", |world| world.is_member(leaver, group));
            world.open(leaver, group);
        }
        world.run_for(Duration::from_secs(10));
        if is_offline {
            world.isolate(ann);
            world.run_for(Duration::from_secs(10));
        }
        let readable = count_readable(&mut world, ann, group);
        let change =
            if revokes { revoke(&mut world, ann, leaver) } else { remove(&mut world, ann, group, leaver) };
        write_every_kind(&mut world, ann, group);
        if restarts {
            world.run_for(Duration::from_secs(1));
            world.restart(ann);
        }
        world.heal();
        world.await_outcome(ann, change).unwrap();
        await_saved(&mut world, ann);
        await_key(&mut world, bob, group, "paste");
        world.run_for(Duration::from_secs(2));
        assert_eq!(readable.get(), 0, "offline: {is_offline}, restarted: {restarts}");
        assert!(!world.board(leaver, group).contains_key("secret"));
        let cursors = |device| count_events(&world, device, |event| matches!(event, Event::Presence { .. }));
        assert!(cursors(leaver) == 0 && (restarts || cursors(bob) > 0));
    }
}

#[test]
fn a_removed_user_gets_nothing_that_its_remover_wrote_after_asking() {
    assert_nothing_is_readable(false);
}

#[test]
fn nor_does_a_revoked_device() {
    assert_nothing_is_readable(true);
}

#[test]
fn nor_do_they_as_the_remover_leaves_the_small_side_of_a_split() {
    for wait in (0..1500).step_by(100) {
        let mut world = World::with(Setup { owners: [2; 5], ..Setup::new(wait) });
        let ([ann, eve], group) = team(&mut world);
        move_to(&mut world, ann, relay(0));
        world.run_for(Duration::from_secs(40));
        for (near, far) in (0..2).flat_map(|near| (2..5).map(move |far| (near, far))) {
            world.cut(relay(near), relay(far));
        }
        world.run_for(ms(wait));
        let readable = count_readable(&mut world, ann, group);
        let change = remove(&mut world, ann, group, eve);
        world.set(ann, group, "secret", "1");
        world.await_outcome(ann, change).unwrap();
        assert_eq!(readable.get(), 0, "{wait} ms after the split");
    }
}

#[test]
fn nor_do_they_if_the_remover_first_meets_a_relay_that_is_cut_off() {
    let mut world = World::new(1);
    let ([ann, eve], group) = team(&mut world);
    move_to(&mut world, eve, relay(0));
    world.kill(ann);
    cut_from_peers(&mut world, relay(0));
    world.run_for(Duration::from_secs(10));
    world.start(ann);
    world.open(ann, group);
    let readable = count_readable(&mut world, ann, group);
    remove(&mut world, ann, group, eve);
    write_every_kind(&mut world, ann, group);
    await_saved(&mut world, ann);
    assert_eq!(readable.get(), 0);
}

#[test]
fn a_removers_edits_go_on_without_a_majority() {
    for relays_left in [1, 2] {
        let mut world = World::new(1);
        let ([ann, bob, eve], group) = team(&mut world);
        move_to(&mut world, bob, relay(0));
        (relays_left..5).for_each(|seat| world.kill(relay(seat)));
        let change = remove(&mut world, ann, group, eve);
        world.set(ann, group, "key", "1");
        let is_seen = |world: &mut World| world.board(bob, group).contains_key("key");
        assert!(world.run_within(Duration::from_secs(5), is_seen), "edits have stopped beside {relays_left}");
        assert_eq!(world.outcome(ann, change), None);
        world.settle();
    }
}

#[test]
fn they_go_on_beside_three_relays_of_which_one_cannot_vote() {
    let mut world = World::new(1);
    let ([ann, eve], group) = team(&mut world);
    (3..5).for_each(|seat| world.kill(relay(seat)));
    world.wipe(relay(2));
    world.start(relay(2));
    world.run_for(Duration::from_secs(10));
    let change = remove(&mut world, ann, group, eve);
    let edit = world.set(ann, group, "key", "1");
    assert!(world.run_within(Duration::from_secs(10), |world| world.is_saved(edit)), "edits have stopped");
    assert_eq!(world.outcome(ann, change), None);
}

/// Ann, Bob, Ann's phone, and their open boards in the cell of her directory and in the other.
fn in_two_cells(seed: u64) -> (World, [Dev; 3], [GroupId; 2]) {
    let (mut world, [ann, bob], mut groups) = two_cells(Setup { owners: [2; 5], ..Setup::new(seed) });
    let phone = world.link_device(ann);
    for group in groups {
        world.run_until("it has joined", |world| world.is_member(phone, group));
        [ann, bob, phone].into_iter().for_each(|device| world.open(device, group));
    }
    world.run_for(Duration::from_secs(10));
    let directory = world.federation().owner(relay(0), tessellate_wire::Topic::Keys(world.user(ann)).shard());
    groups.sort_by_key(|group| owner(&world, 0, *group) != directory);
    (world, [ann, bob, phone], groups)
}

/// Which three owners stop depends on the seed.
fn take_majority(world: &mut World, group: GroupId, seed: u64) -> [NodeId; 3] {
    let nodes = [0, 1, 2].map(|nth| owner(world, (nth + seed as usize) % 5, group));
    nodes.into_iter().for_each(|node| world.kill(node));
    world.run_for(Duration::from_secs(5));
    nodes
}

#[test]
fn edits_go_on_while_a_cell_that_the_removal_needs_has_no_majority() {
    for seed in 0..5 {
        for (revokes, short, edited) in [(true, 0, 1), (true, 1, 1), (false, 0, 0), (false, 1, 1)] {
            let (mut world, [ann, bob, phone], groups) = in_two_cells(seed);
            let (stopped, group) = (take_majority(&mut world, groups[short], seed), groups[edited]);
            let change =
                if revokes { revoke(&mut world, ann, phone) } else { remove(&mut world, ann, group, bob) };
            // Only the first waits until that is known.
            for limit in [15, 3] {
                let edit = world.set(ann, group, "key", &limit.to_string());
                assert!(
                    world.run_within(Duration::from_secs(limit), |world| world.is_saved(edit)),
                    "edits have stopped for {limit} s: {:?}",
                    (seed, revokes, short, edited)
                );
                world.run_for(Duration::from_secs(20));
            }
            stopped.into_iter().for_each(|node| world.start(node));
            world.await_outcome(ann, change).unwrap();
        }
    }
}

#[test]
fn the_first_edit_is_prompt_while_a_cell_that_the_removal_needs_has_no_majority() {
    assert_first_edit_is_prompt(0);
}

/// In some of these runs the outage has just moved the device.
#[test]
fn so_it_is_whichever_cell_that_is() {
    assert_first_edit_is_prompt(1);
}

fn assert_first_edit_is_prompt(short: usize) {
    let mut late = Vec::new();
    for seed in 0..10 {
        for (revokes, edited) in [(true, 1), (false, short)] {
            let (mut world, [ann, bob, phone], groups) = in_two_cells(seed);
            take_majority(&mut world, groups[short], seed);
            let (group, began) = (groups[edited], world.now());
            _ = if revokes { revoke(&mut world, ann, phone) } else { remove(&mut world, ann, group, bob) };
            let edit = world.set(ann, group, "key", "1");
            world.run_until("it is saved", |world| world.is_saved(edit));
            let took = world.now() - began;
            late.extend((took > Duration::from_secs(3)).then_some((seed, revokes, took)));
        }
    }
    assert_eq!(late, [], "the first edit waits");
}

#[test]
fn a_removed_user_gets_nothing_although_one_relay_denies_that_the_cell_has_a_majority() {
    for seed in 0..5 {
        let (mut world, [ann, bob, _], [group, _]) = in_two_cells(seed);
        let liar = relay(seed as usize);
        move_to(&mut world, ann, liar);
        world.tamper(move |packet| match &mut packet.message {
            _ if packet.from.relay() != Some(liar) => Fate::Deliver,
            Message::ToDevice(ToDevice::Epoch { .. }) => Fate::Drop,
            Message::ToDevice(message) => {
                if let ToDevice::Witness(witness) = message {
                    let (topic, nonce) = (witness.statement.topic, witness.statement.nonce);
                    *message = ToDevice::Unasked { topic, nonce, relays: liar.others().collect() };
                }
                Fate::Deliver
            }
            _ => Fate::Deliver,
        });
        let readable = count_readable(&mut world, ann, group);
        let change = remove(&mut world, ann, group, bob);
        let edit = world.set(ann, group, "secret", "1");
        world.await_outcome(ann, change).unwrap();
        world.run_until("it is saved", |world| world.is_saved(edit));
        assert_eq!(readable.get(), 0, "seed {seed}");
    }
}

#[test]
fn a_removed_user_gets_nothing_while_only_another_cell_has_no_majority() {
    for seed in 0..5 {
        for short in [0, 1] {
            let (mut world, [ann, bob, _], groups) = in_two_cells(seed);
            take_majority(&mut world, groups[short], seed);
            let group = groups[1 - short];
            let readable = count_readable(&mut world, ann, group);
            let change = remove(&mut world, ann, group, bob);
            let edit = world.set(ann, group, "secret", "1");
            world.await_outcome(ann, change).unwrap();
            world.run_until("it is saved", |world| world.is_saved(edit));
            assert_eq!(readable.get(), 0, "seed {seed}, cell {short}");
        }
    }
}

#[test]
fn a_refused_removal_holds_up_no_edit() {
    let mut world = World::new(1);
    let ([ann, bob, eve], group) = team(&mut world);
    let change = remove(&mut world, bob, group, eve);
    world.set(bob, group, "key", "1");
    world.await_outcome(bob, change).unwrap_err();
    assert!(world.run_within(Duration::from_secs(1), |world| world.board(ann, group).contains_key("key")));

    let [stranger] = world.add_users();
    let change = revoke(&mut world, bob, stranger);
    world.set(bob, group, "other", "1");
    world.await_outcome(bob, change).unwrap_err();
    assert!(world.run_within(Duration::from_secs(1), |world| world.board(ann, group).contains_key("other")));
}

/// Each of the first changes waits for the edits, or for a snapshot of them.
#[test]
fn edits_and_changes_never_wait_for_each_other() {
    for first in ["leave", "step down", "add", "link"] {
        let mut world = World::new(1);
        let ([ann, bob, eve], group) = team(&mut world);
        let [newcomer] = world.add_users();
        world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Admin });
        world.isolate(ann);
        world.set(ann, group, "key", "deleted");
        let (own, user) = (world.user(ann), world.user(newcomer));
        let removal = Change::Remove { user: world.user(eve) };
        let changes = match first {
            "leave" => vec![Change::Leave, removal],
            "step down" => vec![Change::SetRole { user: own, role: Role::Viewer }, removal],
            "add" => vec![Change::Add { users: vec![user], role: Role::Editor }, Change::Remove { user }],
            _ => {
                let created = world.act(ann, |core| {
                    core.with_membership(|it, host| {
                        it.create_invite(host, group, Role::Editor, Duration::from_secs(600))
                    })
                });
                vec![Change::RevokeInvite { invite: created.unwrap().0.id() }]
            }
        };
        let changes = Vec::from_iter(changes.into_iter().map(|change| world.change(ann, group, change)));
        let edit = world.set(ann, group, "key", "kept");
        world.heal();
        world.run_until(first, |world| {
            world.is_saved(edit) && changes.iter().all(|change| world.outcome(ann, *change).is_some())
        });
    }
}

#[test]
fn a_revocation_takes_a_group_with_waiting_edits_ahead_of_idle_ones() {
    let mut world = World::new(1);
    let [laptop] = world.add_users();
    let phone = world.link_device(laptop);
    world.run_for(Duration::from_secs(10));
    let groups = world.closed_groups(laptop, 600);
    let last = *groups.iter().max().unwrap();
    world.open(laptop, last);
    world.run_for(Duration::from_secs(10));
    let readable = count_readable(&mut world, laptop, last);
    let epochs = |world: &World| groups.iter().map(|it| world.group(laptop, *it).unwrap().epoch).sum::<u64>();
    let before = epochs(&world);
    revoke(&mut world, laptop, phone);
    let edit = world.set(laptop, last, "secret", "1");
    while !world.is_saved(edit) {
        world.run_for(ms(10));
        assert!(epochs(&world) - before < 512, "the edit waits for the revocation's last groups");
    }
    assert_eq!(readable.get(), 0);
}
