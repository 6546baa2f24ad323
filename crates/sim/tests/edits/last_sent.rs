//! A removed device gets again what it was sent as a member, and nothing else.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, World, relay};
use tessellate_wire::device::{Request, ToRelay};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{GroupId, NodeId, RelayId, Topic};

use crate::trimmed::{newcomers::pry, snapshot};
use crate::{add_member, await_key, cut_from_peers, meter, move_to, team, trimmed};

/// Bob is shown one edit and loses power. Ann makes one more while he is a member, and one after she has removed him.
fn remove_after_a_power_cut(seed: u64) -> (World, Dev, GroupId) {
    remove_after_showing(seed, "1")
}

fn remove_after_showing(seed: u64, value: &str) -> (World, Dev, GroupId) {
    let mut world = World::new(seed);
    let ([ann, bob], group) = team(&mut world);
    world.run_for(Duration::from_secs(2));
    world.slow_disk(bob, Duration::from_secs(1));
    world.set(ann, group, "shown", value);
    await_key(&mut world, bob, group, "shown");
    world.power_off(bob);
    world.run_for(Duration::from_secs(200));
    world.set(ann, group, "unsent", "1");
    world.run_for(Duration::from_secs(1));
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.set(ann, group, "secret", "1");
    world.run_for(Duration::from_secs(1));
    (world, bob, group)
}

fn start_and_read(world: &mut World, device: Dev, group: GroupId) -> Vec<String> {
    world.start(device);
    world.run_for(Duration::from_secs(30));
    world.board(device, group).into_keys().collect()
}

#[test]
fn it_gets_no_edit_that_was_made_after_its_session_had_ended() {
    for seed in 0..8 {
        let (mut world, bob, group) = remove_after_a_power_cut(seed);
        world.restart(relay(1));
        world.run_for(Duration::from_secs(5));
        assert_eq!(start_and_read(&mut world, bob, group), ["shown"]);
        assert_eq!(pry(&mut world, bob, Topic::of_group(group)), 1);
        world.settle();
    }
}

#[test]
fn it_gets_only_so_many_pages_and_none_after_a_week() {
    let (mut world, bob, group) = remove_after_a_power_cut(1);
    start_and_read(&mut world, bob, group);
    let pages: usize = (0..70).map(|_| pry(&mut world, bob, Topic::of_group(group))).sum();
    assert!((1..64).contains(&pages), "it got {pages} pages");

    let (mut world, bob, group) = remove_after_a_power_cut(1);
    trimmed::pass_hours(&mut world, 8 * 24);
    start_and_read(&mut world, bob, group);
    assert_eq!(pry(&mut world, bob, Topic::of_group(group)), 0);
    let owner = world.federation().owner(relay(1), group.shard());
    let id = world.device_id(bob).0;
    let rows = tessellate_storage::Store::scan(world.store(owner), &b"z"[..]..&b"{"[..], usize::MAX);
    assert!(rows.iter().all(|(key, _)| !key.windows(id.len()).any(|part| part == id)));
}

#[test]
fn a_removed_newcomer_gets_nothing_from_before_it_joined() {
    let mut world = trimmed::world(2, |_| {});
    let ([ann], group) = team(&mut world);
    snapshot(&mut world, ann, group);
    let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
    world.open(guest, group);
    world.set(ann, group, "key", "1");
    await_key(&mut world, guest, group, "key");
    world.commit(ann, group, Change::Remove { user: world.user(guest) });
    world.run_for(Duration::from_secs(5));
    assert_eq!(pry(&mut world, guest, Topic::of_group(group)), 1);
}

/// How many edits each relay hands the device when it pries.
fn pry_everywhere(world: &mut World, device: Dev, group: GroupId) -> [usize; 5] {
    RelayId::ALL.map(|relay| {
        move_to(world, device, relay);
        // Its own fetch must not be counted too.
        world.run_for(Duration::from_secs(2));
        pry(world, device, Topic::of_group(group))
    })
}

/// The guest and a copy of its store have a seat at each relay in turn. Its own then goes through a fault.
#[test]
fn neither_it_nor_a_copy_pries_out_a_later_edit_whatever_its_relay_has_been_through() {
    let faults: [fn(&mut World, NodeId); 6] = [
        |_, _| {},
        |world, owner| world.pause(owner),
        |world, owner| world.power_off(owner),
        |world, owner| world.shut_down(owner),
        |world, owner| cut_from_peers(world, owner.relay),
        |world, owner| {
            world.move_shards(owner.relay, &[1]);
            let others = world.nodes().into_iter().filter(|node| *node != owner);
            others.for_each(|node| world.tell_map(node));
        },
    ];
    for (seed, fault) in (0..).zip(faults.iter().cycle().take(24)) {
        let mut world = World::new(seed);
        let ([ann], group) = team(&mut world);
        let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
        world.open(guest, group);
        world.set(ann, group, "shown", "1");
        await_key(&mut world, guest, group, "shown");
        let copy = world.copy_device(guest);
        world.open(copy, group);
        assert_eq!(pry_everywhere(&mut world, copy, group), [1; 5]);
        let owner = world.federation().owner(relay(2), group.shard());
        fault(&mut world, owner);
        world.commit(ann, group, Change::Remove { user: world.user(guest) });
        for _ in 0..3 {
            world.set(ann, group, "secret", "1");
            world.run_for(Duration::from_secs(1));
        }
        world.end_faults();
        world.run_for(Duration::from_secs(20));
        for device in [guest, copy] {
            let handed = pry_everywhere(&mut world, device, group);
            assert!(handed.iter().all(|edits| *edits <= 1) && handed.contains(&1), "{handed:?} in {seed}");
        }
        world.settle();
    }
}

#[test]
fn a_removed_device_gets_what_it_has_shown_at_another_relay() {
    for seed in 0..32 {
        let (mut world, bob, group) = remove_after_a_power_cut(seed);
        world.kill(relay(1));
        assert_eq!(
            start_and_read(&mut world, bob, group),
            ["shown"],
            "its copy lacks an edit that it has shown"
        );
    }
}

#[test]
fn a_removed_device_gets_a_large_edit_that_it_has_shown() {
    for seed in 0..8 {
        let (mut world, bob, group) = remove_after_showing(seed, &"1".repeat(200_000));
        assert_eq!(start_and_read(&mut world, bob, group), ["shown"]);
    }
}

#[test]
fn a_peers_word_gets_a_removed_device_no_later_edit() {
    let (mut world, bob, group) = remove_after_a_power_cut(1);
    let [liar, owner] = [4, 1].map(|seat| world.federation().owner(relay(seat), group.shard()));
    let logs = world.store(owner).logs(&Topic::Board(group.first_board()));
    let ends = logs.iter().map(|span| (span.log, u64::MAX)).collect();
    let word = PeerMessage::LastSent { board: group.first_board(), device: world.device_id(bob), ends };
    world.inject(Packet { from: liar.into(), to: owner.into(), message: Message::Peer(word) });
    assert_eq!(start_and_read(&mut world, bob, group), ["shown"]);
}

#[test]
fn it_stops_asking_a_relay_that_has_not_heard_of_the_removal() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.run_for(Duration::from_secs(2));
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(_) | PeerMessage::Repair(_))
            if packet.to.relay() == Some(relay(4)) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.run_until("he knows", |world| !world.is_member(bob, group));
    let fetches = meter(&mut world, move |packet| match packet.message {
        Message::ToRelay(ToRelay::Request(Request::Fetch { topic: Topic::Board(_), .. })) => {
            usize::from(packet.from == bob.into() && packet.to.relay() == Some(relay(4)))
        }
        _ => 0,
    });
    move_to(&mut world, bob, relay(4));
    world.run_for(Duration::from_secs(10));
    assert_eq!(fetches.get(), 1);
}
