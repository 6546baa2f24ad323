//! 300 devices ask for one change each within a second, and each runs Paxos for its own.
//!
//! It uses the production acceptor and proposer over the five regions' delays. Computing takes no time, and
//! every device hears of a decision one trip after the third vote, so the figures flatter this design.

use std::collections::BTreeMap;

use rand::{Rng as _, SeedableRng};
use tessellate_consensus::{Acceptor, Proposer, Step};
use tessellate_wire::epoch::{Accept, Choice, Claim, Promise, Reached, RoundMark};
use tessellate_wire::federation::Operator;
use tessellate_wire::{Federation, GroupId, Hash, RelayId, RelaySigner, Rng, SecretKey, StreamId, Time};

const DEVICES: usize = 300;
const LIMIT_MS: u64 = 120_000;
const GROUP: GroupId = GroupId([0; 32]);
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [0, 91, 166, 118, 214],
    [91, 0, 228, 196, 250],
    [166, 228, 0, 284, 115],
    [118, 196, 284, 0, 328],
    [214, 250, 115, 328, 0],
];

enum Event {
    /// Starts an attempt, if the device has made this many.
    Attempt(usize, u32),
    Poll(usize),
    Prepare(usize, usize, Claim),
    Accept(usize, Accept),
    Promise(usize, Promise, RoundMark),
    Decided(usize, Choice),
}

struct Device {
    proposer: Proposer,
    slot: u64,
    attempts: u32,
    asked_ms: u64,
    is_done: bool,
}

fn main() {
    for longest_backoff_ms in [0, 2_000, 16_000, 64_000, 256_000] {
        run(longest_backoff_ms);
    }
}

fn run(longest_backoff_ms: u64) {
    let mut rng = Rng::seed_from_u64(1);
    let signers =
        RelayId::ALL.map(|relay| RelaySigner { relay, key: 0, secret: SecretKey::generate(&mut rng) });
    let operator = |signer: &RelaySigner| Operator {
        name: String::new(),
        keys: vec![signer.secret.public()],
        map_version: 0,
        tenures: Vec::new(),
        nodes: vec![],
    };
    let federation = Federation {
        generation: 0,
        admission_key: signers[0].secret.public(),
        relays: signers.each_ref().map(operator),
    };
    let mut acceptors = [(); 5].map(|()| Acceptor::default());
    acceptors.iter_mut().for_each(Acceptor::advance);
    let mut devices: Vec<Device> = (0..DEVICES)
        .map(|who| Device {
            proposer: Proposer::new(GROUP, SecretKey::generate(&mut rng), StreamId([0; 8])),
            slot: 1,
            attempts: 0,
            asked_ms: (who * 1000 / DEVICES) as u64,
            is_done: false,
        })
        .collect();
    let mut events: BTreeMap<(u64, usize), Event> =
        (0..DEVICES).map(|who| ((devices[who].asked_ms, who), Event::Attempt(who, 0))).collect();
    let (mut sequence, mut prepares, mut waits) = (DEVICES, 0, Vec::new());
    let mut votes: tessellate_wire::Map<Choice, Vec<usize>> = Default::default();
    let trip = |seat: usize, who: usize| ROUND_TRIPS_MS[seat][who % 5] / 2 + 10;
    let value = |who: usize| Hash::of("change", &who);

    while let Some(((now, _), event)) = events.pop_first().filter(|((now, _), _)| *now < LIMIT_MS) {
        let mut later = Vec::new();
        let mut to_poll = None;
        match event {
            Event::Attempt(who, attempts) if attempts == devices[who].attempts && !devices[who].is_done => {
                // An attempt gets a second. The wait before the next is random, and doubles up to the limit.
                let device = &mut devices[who];
                if device.proposer.is_active() {
                    device.proposer.stop();
                    let window = longest_backoff_ms.min(1000 << attempts.min(10));
                    later.push((rng.next_u64() % (window + 1), Event::Attempt(who, attempts)));
                } else {
                    device.attempts += 1;
                    device.proposer.begin(&federation, acceptors[who % 5].state().promised.clone());
                    later.push((1000, Event::Attempt(who, attempts + 1)));
                    to_poll = Some(who);
                }
            }
            Event::Attempt(..) => {}
            Event::Poll(who) => to_poll = Some(who),
            Event::Prepare(who, seat, claim) => {
                acceptors[seat].promise(&claim);
                let promise = signers[seat].sign(acceptors[seat].promised(GROUP, Default::default()));
                let mark =
                    signers[seat].sign(Reached { group: GROUP, round: acceptors[seat].ballot().round });
                later.push((trip(seat, who), Event::Promise(who, promise, mark)));
            }
            Event::Accept(seat, accept) => {
                let choice = accept.proposal.choice;
                let voters = votes.entry(choice).or_default();
                if acceptors[seat].vote(&accept).is_ok() && !voters.contains(&seat) {
                    voters.push(seat);
                    if voters.len() == 3 {
                        acceptors.iter_mut().for_each(Acceptor::advance);
                        later.extend((0..DEVICES).map(|who| (trip(seat, who), Event::Decided(who, choice))));
                    }
                }
            }
            Event::Promise(who, promise, mark) => {
                devices[who].proposer.handle_promise(&federation, promise, mark);
                to_poll = Some(who);
            }
            Event::Decided(who, choice) => {
                let device = &mut devices[who];
                device.slot = device.slot.max(choice.slot + 1);
                if choice.value == value(who) && !std::mem::replace(&mut device.is_done, true) {
                    device.proposer.stop();
                    waits.push(now - device.asked_ms);
                }
                to_poll = Some(who);
            }
        }
        if let Some(who) = to_poll {
            let (Device { proposer, slot, .. }, time) = (&mut devices[who], Time(now * 1000));
            let before = proposer.deadline();
            while let Some(step) = proposer.poll(time, *slot, |_| true) {
                let accept =
                    match step {
                        Step::Prepare(prepare) => {
                            prepares += 1;
                            later.extend((0..5).map(|seat| {
                                (trip(seat, who), Event::Prepare(who, seat, prepare.claim.clone()))
                            }));
                            continue;
                        }
                        Step::Choose => proposer.propose(time, *slot, value(who)).unwrap(),
                        Step::Accept(accept) => accept,
                    };
                later.extend((0..5).map(|seat| (trip(seat, who), Event::Accept(seat, accept.clone()))));
            }
            let deadline = proposer.deadline().filter(|at| Some(*at) != before);
            later.extend(deadline.map(|at| ((at - time).as_millis() as u64, Event::Poll(who))));
        }
        for (after, event) in later {
            sequence += 1;
            events.insert((now + after, sequence), event);
        }
    }
    let within = |ms| waits.iter().filter(|wait| **wait <= ms).count();
    println!(
        "backoff up to {longest_backoff_ms} ms: {} done within 2 s, {} within 40 s, {} within 120 s; {prepares} prepares",
        within(2000),
        within(40_000),
        waits.len()
    );
}
