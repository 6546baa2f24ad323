//! Many devices return to one relay at once. Each waits its turn, unless it has live work.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::Connectivity;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, Place, Setup, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, RelayId};

use crate::{await_key, message_to, move_to, relay_of, request_from, team};

/// The first relay is slow in the given way. Counts the device's handshakes with the other four.
fn come_back(
    world: &mut World,
    device: Dev,
    slow: impl Fn(&mut Packet) -> Fate + 'static,
) -> Rc<Cell<usize>> {
    let elsewhere = Rc::new(Cell::new(0));
    let count = elsewhere.clone();
    let homes: Vec<Place> =
        world.nodes().into_iter().filter(|node| node.relay == relay(0)).map(Place::from).collect();
    world.tamper(move |packet| {
        if homes.contains(&packet.from) || homes.contains(&packet.to) {
            return slow(packet);
        }
        let is_challenge = matches!(message_to(packet, device), Some(ToDevice::Challenge { .. }));
        count.set(count.get() + usize::from(is_challenge));
        Fate::Deliver
    });
    world.heal();
    world.act(device, |device| device.reconnect_now());
    elsewhere
}

/// A device that has just started, with the first relay as its home.
fn sleeper(seed: u64) -> (World, Dev, GroupId) {
    let mut world = World::new(seed);
    let ([ann, _], group) = team(&mut world);
    world.kill(ann);
    world.run_for(Duration::from_secs(20));
    world.start(ann);
    world.prefer_relay(ann, relay(0));
    (world, ann, group)
}

fn delaying(device: Dev, delay: Duration, is_slow: fn(&ToDevice) -> bool) -> impl Fn(&mut Packet) -> Fate {
    move |packet| {
        if message_to(packet, device).is_some_and(is_slow) { Fate::Delay(delay) } else { Fate::Deliver }
    }
}

fn is_challenge(message: &ToDevice) -> bool {
    matches!(message, ToDevice::Challenge { .. })
}

#[test]
fn a_slow_handshake_or_admission_is_waited_for() {
    for is_slow in [is_challenge, |message: &ToDevice| matches!(message, ToDevice::Pong { .. })] {
        let (mut world, ann, _) = sleeper(1);
        let elsewhere = come_back(&mut world, ann, delaying(ann, ms(2500), is_slow));
        world.run_until("it is online", |world| relay_of(world, ann).is_some());
        assert_eq!((relay_of(&world, ann), elsewhere.get()), (Some(relay(0)), 0));
    }
}

#[test]
fn a_handshake_that_stalls_costs_one_other() {
    let (mut world, ann, _) = sleeper(2);
    let elsewhere = come_back(&mut world, ann, delaying(ann, ms(30_000), is_challenge));
    assert!(world.run_within(ms(4500), |world| relay_of(world, ann).is_some()));
    assert_eq!(elsewhere.get(), 1);
}

#[test]
fn a_caller_ends_the_wait_for_a_handshake() {
    let (mut world, ann, _) = sleeper(2);
    come_back(&mut world, ann, delaying(ann, ms(30_000), is_challenge));
    world.act(ann, |device| device.hurry());
    assert!(world.run_within(ms(1500), |world| relay_of(world, ann).is_some()));
}

#[test]
fn an_edit_ends_the_wait_for_a_handshake() {
    let (mut world, ann, group) = sleeper(3);
    world.open(ann, group);
    come_back(&mut world, ann, delaying(ann, ms(30_000), is_challenge));
    world.run_for(ms(500));
    let edit = world.set(ann, group, "key", "1");
    assert!(world.run_within(ms(2400), |world| world.is_saved(edit)));
}

#[test]
fn an_outbox_waits_in_a_lobby_but_not_for_ever() {
    let mut world = World::new(4);
    let ([ann, _], group) = team(&mut world);
    world.isolate(ann);
    let edit = world.set(ann, group, "key", "1");
    world.run_for(ms(500));
    world.kill(ann);
    world.heal();
    world.run_for(Duration::from_secs(20));
    world.start(ann);
    world.prefer_relay(ann, relay(0));
    let elsewhere = come_back(&mut world, ann, move |packet| {
        if let Message::ToDevice(message @ ToDevice::Witness(_)) = &mut packet.message {
            *message = ToDevice::Crowded;
        }
        if matches!(request_from(packet, ann), Some(Request::Submit { .. })) {
            Fate::Drop
        } else {
            Fate::Deliver
        }
    });
    world.run_for(Duration::from_secs(5));
    assert_eq!((relay_of(&world, ann), elsewhere.get()), (Some(relay(0)), 0));
    assert!(world.run_within(Duration::from_secs(30), |world| world.is_saved(edit)));
}

#[test]
fn a_device_that_was_offline_dials_its_boards_gateway_first() {
    for seed in 0..4 {
        let mut world = World::with(Setup { owners: [4; 5], ..Setup::new(seed) });
        let ([ann, _], group) = team(&mut world);
        world.isolate(ann);
        world.run_for(Duration::from_secs(100 + 10 * seed));
        world.reset_connections(ann);
        come_back(&mut world, ann, |_| Fate::Deliver);
        world.allow_idle_tamper();
        world.run_until("it is online", |world| relay_of(world, ann).is_some());
        let owner = world.federation().owner(relay(0), group.shard());
        assert!(
            matches!(world.device(ann).connectivity(), Connectivity::Online { node, .. } if node == owner)
        );
    }
}

#[test]
fn a_device_keeps_its_place_in_a_queue_and_then_goes_to_its_boards_gateway() {
    let gateway = |world: &World, ann: Dev| match world.device(ann).connectivity() {
        Connectivity::Online { node, .. } => node,
        other => panic!("it is {other:?}"),
    };
    // One time in four, the device is there from the start.
    let mut starts = (1..20).map(|seed| {
        let mut world = World::with(Setup { owners: [4; 5], ..Setup::new(seed) });
        let ([ann, _], group) = team(&mut world);
        let (first, best) = (gateway(&world, ann), world.federation().owner(relay(0), group.shard()));
        (world, ann, first, best)
    });
    let (mut world, ann, first, best) = starts.find(|(.., first, best)| first != best).unwrap();
    world.inject(Packet {
        from: first.into(),
        to: ann.into(),
        message: Message::ToDevice(ToDevice::Crowded),
    });
    assert!(!world.run_within(Duration::from_secs(14), |world| gateway(world, ann) != first));
    assert!(world.run_within(Duration::from_secs(20), |world| gateway(world, ann) == best));
}

#[test]
fn a_crowd_that_waits_for_backfill_is_served_once_and_holds_up_no_live_work() {
    const READERS: usize = 160;
    const BOARD_BYTES: usize = 400 * 1_000;
    let mut setup = Setup { owners: [2; 5], ..Setup::new(6) };
    // The crowd takes longer to serve than a device waits for an answer.
    setup.limits.backfill_bytes_per_s = 8_000_000;
    let mut world = World::with(setup);
    (world.device_config.merge_backlog, world.device_config.takes_snapshots) = (false, false);
    let [writer, ann, bob] = world.add_users();
    let readers: [Dev; READERS] = world.add_users();
    readers.iter().for_each(|reader| world.prefer_relay(*reader, relay(0)));
    readers.iter().chain(&[ann, bob]).for_each(|device| move_to(&mut world, *device, relay(0)));
    let big = world.group_of(writer, &[]);
    let users = readers.iter().map(|reader| world.user(*reader)).collect();
    world.commit(writer, big, Change::Add { users, role: Role::Viewer });
    world.run_until("all have joined", |world| readers.iter().all(|reader| world.is_member(*reader, big)));
    let owner = |world: &World, group: GroupId| world.federation().owner(relay(0), group.shard());
    let small = loop {
        let small = world.group_of(ann, &[bob]);
        if owner(&world, small) == owner(&world, big) {
            break small;
        }
    };
    // A writer that moved now would store its edits twice.
    world.run_for(Duration::from_secs(30));
    let edits: Vec<_> =
        (0..400).map(|key| world.set(writer, big, &key.to_string(), &"x".repeat(1_000))).collect();
    world.run_until("the board is saved", |world| world.is_saved(edits[399]));
    world.run_for(Duration::from_secs(1));

    let served = |world: &World| -> usize {
        world.nodes().into_iter().map(|node| world.status(node).unwrap().backfill_bytes as usize).sum()
    };
    readers.iter().for_each(|reader| world.open(*reader, big));
    let mut rounds = 0;
    while served(&world) < READERS * BOARD_BYTES {
        rounds += 1;
        // Bob misses the edit, so he has to fetch it.
        let key = rounds.to_string();
        world.close(bob, small);
        let edit = world.set(ann, small, &key, "1");
        assert!(world.run_within(ms(500), |world| world.is_saved(edit)), "edit {key} was saved late");
        world.open(bob, small);
        let is_seen = world.run_within(ms(500), |world| world.board(bob, small).contains_key(&key));
        assert!(is_seen, "edit {key} was seen late");
    }
    assert!(rounds > 5, "the crowd was gone after {rounds} edits");
    world.run_until("all have the board", |world| {
        readers.iter().all(|reader| world.device(*reader).board_status(big.first_board()).is_synced)
    });
    assert!(readers.iter().all(|reader| world.board(*reader, big).len() == 400));
    // A record adds about a sixth to its edit here.
    assert!(served(&world) < READERS * BOARD_BYTES / 4 * 5, "{} were served", served(&world));
}

/// How long after its relay's restart an editor is back there, if the relay's repair is held up in this way.
fn homecoming(is_held_up: fn(&RepairMessage) -> bool) -> Duration {
    let mut world = World::new(5);
    let ([ann, bob], group) = team(&mut world);
    let mut edits = 0;
    let mut type_on = |world: &mut World| {
        edits += 1;
        [ann, bob].into_iter().for_each(|device| _ = world.set(device, group, "typing", &edits.to_string()));
        world.run_for(ms(100));
    };
    world.kill(relay(0));
    (0..100).for_each(|_| type_on(&mut world));
    let is_holding = Rc::new(Cell::new(true));
    let holds = is_holding.clone();
    let home = Place::from(world.federation().owner(RelayId::ALL[0], group.shard()));
    world.tamper(move |packet| match &packet.message {
        Message::Peer(PeerMessage::Repair(message))
            if packet.to == home && holds.get() && is_held_up(message) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.start(relay(0));
    let restarted = world.now();
    while relay_of(&world, ann) != Some(relay(0)) && world.now() - restarted < Duration::from_secs(60) {
        is_holding.set(world.now() - restarted < Duration::from_secs(15));
        type_on(&mut world);
    }
    let took = world.now() - restarted;
    world.stop_tampering();
    world.set(bob, group, "last", "1");
    await_key(&mut world, ann, group, "last");
    took
}

#[test]
fn editors_come_home_before_quiet_boards_are_repaired() {
    let took = homecoming(|message| matches!(message, RepairMessage::Changes(_)));
    assert!(took < Duration::from_secs(3), "{took:?}");
}

#[test]
fn editors_stay_away_while_their_own_board_is_not() {
    let took = homecoming(|message| matches!(message, RepairMessage::Pulled { .. }));
    assert!((15..40).contains(&took.as_secs()), "{took:?}");
}
