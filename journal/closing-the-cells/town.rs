//! Counts what 60 devices cost four cells in ten simulated minutes. The argument is `calm`, `late`, `stutter`, `slow` or `flap`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tessellate_sim::{Dev, Fate, Message, Place, Setup, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::link::Up;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{NodeId, Rng};

fn main() {
    let (mode, seed) = (std::env::args().nth(1).unwrap(), std::env::args().nth(2).map_or(1, |it| it.parse().unwrap()));
    let seconds = if mode == "calm" { 600 } else { 120 };
    let (mut world, mut rng) = (World::with(Setup { owners: [4; 5], ..Setup::new(seed) }), Rng::seed_from_u64(seed));
    world.device_config.idle_check_every = Duration::from_secs(600);
    let mut people = Vec::new();
    for _ in 0..3 {
        let devices: [Dev; 20] = world.add_users();
        for region in 0..5 {
            let team = [0, 5, 10, 15].map(|nth| devices[region + nth]);
            let boards = [(); 3].map(|()| world.group_of(team[0], &team[1..]));
            for device in team {
                boards[1..].iter().for_each(|board| world.close(device, *board));
                world.closed_groups(device, 9);
                people.push((device, boards, 0));
            }
        }
    }
    world.run_for(Duration::from_secs(100));
    let counts = Rc::new(RefCell::new(BTreeMap::<&str, usize>::new()));
    let (tally, lag) = (counts.clone(), Rc::new(Cell::new(0)));
    let lag_now = lag.clone();
    world.tamper(move |packet| {
        let add = |kind, count| *tally.borrow_mut().entry(kind).or_default() += count;
        match &packet.message {
            Message::ToDevice(ToDevice::Challenge { .. }) => add("handshakes", 1),
            Message::ToDevice(ToDevice::Pong(_)) => add("pongs", 1),
            Message::ToDevice(ToDevice::Witness(_)) => add("witnesses", 1),
            Message::ToRelay(ToRelay::Hurry) => add("moves", 1),
            Message::ToRelay(ToRelay::Request(it @ (Request::Subscribe { .. } | Request::Resubscribe { .. }))) => add("subscriptions", it.topics().count()),
            Message::ToRelay(ToRelay::Request(Request::Submit { .. })) => add("submits", 1),
            Message::Peer(PeerMessage::Pulse) => add("pulses", 1),
            Message::Peer(PeerMessage::Up(frame)) => add("submits_crossing", frame.messages.iter().filter(|it| matches!(it, Up::Request { request: Request::Submit { .. }, .. })).count()),
            _ => {}
        }
        if let (Place::Node(from), Place::Node(to)) = (packet.from, packet.to) {
            add(if from.relay == to.relay { "in_relay" } else if from.number == to.number { "in_cell" } else { "other_cells" }, 1);
        }
        if lag_now.get() > 0 && matches!(packet.message, Message::ToDevice(_)) { Fate::Delay(ms(lag_now.get())) } else { Fate::Deliver }
    });
    world.allow_idle_tamper();
    let node = |seat, number| NodeId { relay: relay(seat), number };
    for step in 0..seconds * 10 {
        match mode.as_str() {
            "late" if step % 10 == 0 => lag.set(rng.random_range(200..900)),
            "stutter" if step % 50 == 0 => world.pause(node(step / 50 % 5, (step / 250 % 4) as u16)),
            "stutter" if step % 50 == 4 => world.resume(node(step / 50 % 5, (step / 250 % 4) as u16)),
            "slow" if step % 20 == 0 => (0..2).for_each(|seat| world.pause(node(seat * 2, seat as u16))),
            "slow" if step % 20 == 9 => (0..2).for_each(|seat| world.resume(node(seat * 2, seat as u16))),
            "flap" if step % 40 == 0 => (0..5).for_each(|one| (0..one).for_each(|other| world.cut(node(one, 0), relay(other)))),
            "flap" if step % 40 == 30 => world.heal(),
            _ => {}
        }
        for (device, boards, open) in &mut people {
            if rng.random_ratio(1, 600) {
                let next = if rng.random_bool(0.85) { 0 } else { rng.random_range(1..3) };
                if next != *open {
                    world.close(*device, boards[*open]);
                    world.open(*device, boards[next]);
                    *open = next;
                }
            } else if rng.random_ratio(1, 300) {
                (0..3).for_each(|_| _ = world.try_set(*device, boards[*open], "key", "1"));
            }
        }
        world.run_for(ms(100));
    }
    println!("{mode} OFF={} {:?}", std::env::var("OFF").unwrap_or_default(), counts.borrow());
}
