//! One relay and one member send mutations of everything that they send, while the others work.
//! Nothing may panic, and the simulator checks every promise. `FUZZ_ROUNDS` multiplies the seeds.

use std::cell::Cell;
use std::rc::Rc;

use rand::SeedableRng;
use tessellate_device::membership::{Change, Role};
use tessellate_fuzz::{mutate, with_true_length};
use tessellate_sim::{Fate, Message, Packet, Place, Setup, World, ms, relay};
use tessellate_wire::{Rng, decode, encode};

const SEEDS: u64 = 3;
const MUTANTS_PER_MESSAGE: usize = 3;

#[test]
fn a_relay_that_sends_nonsense_harms_nobody() {
    seeds().for_each(|seed| work_beside(seed, |_| Place::Relay(relay(4))));
}

#[test]
fn a_member_that_sends_nonsense_harms_nobody() {
    seeds().for_each(|seed| work_beside(seed, Place::Device));
}

fn seeds() -> impl Iterator<Item = u64> {
    let rounds = std::env::var("FUZZ_ROUNDS").map_or(1, |rounds| rounds.parse().unwrap());
    let first = std::env::var("FUZZ_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    (first..first + SEEDS * rounds).inspect(|seed| println!("seed {seed}"))
}

fn work_beside(seed: u64, culprit: fn(tessellate_sim::Dev) -> Place) {
    let mut world = World::with(Setup { owners: [1, 1, 2, 1, 1], ..Setup::new(seed) });
    let [ann, bob, cy, dee] = world.add_users();
    for (device, seat) in [(ann, 0), (bob, 1), (cy, 2), (dee, 4)] {
        world.prefer_relay(device, relay(seat));
    }
    let group = world.group_of(ann, &[bob, dee]);
    let culprit = culprit(dee);
    culprit.relay().into_iter().for_each(|liar| world.distrust(liar));

    let (mut rng, sent) = (Rng::seed_from_u64(seed), Rc::new(Cell::new(0)));
    let counter = sent.clone();
    world.tamper(move |packet| {
        if !culprit.covers(packet.from) || culprit.covers(packet.to) {
            return Fate::Deliver;
        }
        let mutants = (0..MUTANTS_PER_MESSAGE).filter_map(|_| mutated(&packet.message, &mut rng));
        let mut packets: Vec<_> = mutants.map(|message| Packet { message, ..packet.clone() }).collect();
        counter.set(counter.get() + packets.len());
        packets.insert(counter.get() % (packets.len() + 1), packet.clone());
        Fate::Replace(packets)
    });

    let (users, user) = (vec![world.user(cy)], world.user(bob));
    let changes = [Change::Add { users, role: Role::Editor }, Change::Rotate, Change::Remove { user }];
    for (round, change) in changes.into_iter().enumerate() {
        for device in [ann, bob, dee] {
            let _ = world.try_set(device, group, &format!("key {round}"), "value");
        }
        let _ = world.try_change(dee, group, Change::Rotate);
        world.commit(ann, group, change);
        if round == 1 {
            world.wipe(relay(3));
            world.start(relay(3));
        }
        world.run_for(ms(1500));
    }
    let edit = world.set(ann, group, "last", "value");
    world.run_until("an honest edit is saved", |world| world.is_saved(edit));
    world.stop_tampering();
    world.reset_connections(dee);
    world.settle();
    assert!(sent.get() > 0);
}

/// A mutation whose length is right. One with a wrong length ends at the decoder, which has its own tests.
fn mutated(message: &Message, rng: &mut Rng) -> Option<Message> {
    let mut damaged = |frame: Vec<u8>| with_true_length(&mutate(&frame, rng));
    match message {
        Message::ToRelay(message) => decode(&damaged(encode(message))).ok().map(Message::ToRelay),
        Message::ToDevice(message) => decode(&damaged(encode(message))).ok().map(Message::ToDevice),
        Message::Peer(message) => decode(&damaged(encode(message))).ok().map(Message::Peer),
    }
}
