//! Five cores on the real storage engine, and a driver that counts what they spend in their turns.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use rand::SeedableRng;
use rustix::time::{ClockId, clock_gettime};
use tessellate_relay::{JobDone, Limits, Node, Output, SessionId};
use tessellate_storage::{SimDisk, SimStore, Store, Ticket};
use tessellate_wire::device::{ToDevice, ToRelay};
use tessellate_wire::parts::{Assembler, Took};
use tessellate_wire::peer::Lane;
use tessellate_wire::{Clock, NodeId, RelayId, RelaySet, Rng, Time, codec, encode};

use crate::allocations::SO_FAR;
use crate::rig::{Disk, Rig, node};

const TURN_US: u64 = 1_000;
const TAIL_BYTES: usize = 32 << 20;
/// The relays stand in a ring, this far from each other.
const HOP_US: u64 = 20_000;

pub struct Cluster {
    pub rig: Rig<SimStore>,
    /// The relays whose turns add to `cost`.
    pub counted: RelaySet,
    pub cost: Cost,
    /// In nanoseconds.
    pub clock: fn() -> usize,
    arrivals: [Arrivals; 5],
    in_flight: BTreeMap<Time, Vec<(NodeId, NodeId, Lane, Bytes)>>,
    outputs: Vec<Output>,
    assemblers: BTreeMap<(RelayId, SessionId), Assembler>,
    digest: DefaultHasher,
    proved: usize,
}

#[derive(Default)]
pub struct Cost {
    pub allocations: usize,
    pub allocated_bytes: usize,
    pub nanoseconds: usize,
    pub writes: usize,
}

/// For one node's next turn.
#[derive(Default)]
struct Arrivals {
    written: Vec<(SessionId, usize)>,
    from_peers: Vec<(NodeId, Lane, Bytes)>,
    from_devices: Vec<(SessionId, Vec<u8>)>,
    jobs: Vec<JobDone>,
    synced: Option<Ticket>,
}

impl Disk for SimStore {
    fn empty() -> SimStore {
        SimStore::recover(SimDisk::new(&mut Rng::seed_from_u64(0)), TAIL_BYTES).unwrap()
    }

    fn sync(&mut self) -> Ticket {
        let ticket = self.commit();
        do_disk_work(self);
        ticket
    }
}

impl Cluster {
    pub fn start() -> Cluster {
        Cluster {
            rig: Rig::on_disks(1, [1; 5], Limits::default()),
            counted: RelaySet::default(),
            cost: Cost::default(),
            clock: thread_nanoseconds,
            arrivals: Default::default(),
            in_flight: BTreeMap::new(),
            outputs: Vec::with_capacity(1 << 16),
            assemblers: BTreeMap::new(),
            digest: DefaultHasher::new(),
            proved: 0,
        }
    }

    pub fn send(&mut self, relay: RelayId, session: SessionId, message: &ToRelay) {
        self.arrivals[relay.index()].from_devices.push((session, encode(message)));
    }

    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }

    /// Every record is proved saved to its author, and has been copied to every other relay.
    pub fn check(&self, records: usize) {
        let copied: u64 = self.rig.nodes.values().map(|node| node.status().records_copied).sum();
        assert_eq!((self.proved, copied as usize), (records, 4 * records));
    }

    pub fn step(&mut self) {
        self.rig.now.0 += TURN_US;
        for (from, to, lane, frame) in self.in_flight.remove(&self.rig.now).unwrap_or_default() {
            self.arrivals[to.relay.index()].from_peers.push((from, lane, frame));
        }
        for relay in RelayId::ALL {
            self.take_turn(relay);
            self.carry_out(relay);
        }
    }

    fn take_turn(&mut self, relay: RelayId) {
        let core = self.rig.nodes.get_mut(&node(relay.index(), 0)).unwrap();
        let arrivals = &mut self.arrivals[relay.index()];
        core.set_clock(Clock { now: self.rig.now, unix_s: 0 });
        if self.counted.contains(relay) {
            let ((allocations, bytes), began) = (SO_FAR.get(), (self.clock)());
            counted_turn(core, arrivals, &mut self.outputs);
            self.cost.nanoseconds += (self.clock)() - began;
            self.cost.allocations += SO_FAR.get().0 - allocations;
            self.cost.allocated_bytes += SO_FAR.get().1 - bytes;
        } else {
            turn(core, arrivals, &mut self.outputs);
        }
        *arrivals = Arrivals { synced: do_disk_work(core.store_mut()), ..Arrivals::default() };
    }

    fn carry_out(&mut self, relay: RelayId) {
        let (arrivals, now) = (&mut self.arrivals[relay.index()], self.rig.now);
        for output in self.outputs.drain(..) {
            match output {
                Output::Device { session, frame } => {
                    (now.0, session, &frame).hash(&mut self.digest);
                    self.cost.writes += usize::from(self.counted.contains(relay));
                    arrivals.written.push((session, frame.len()));
                    let mut messages: Vec<ToDevice> = codec::messages(&frame).map(Result::unwrap).collect();
                    while let Some(message) = messages.pop().map(crate::rig::with_whole_proof) {
                        match message {
                            ToDevice::Saved(proof) => self.proved += proof.records.leaves.len(),
                            ToDevice::Part(part) => {
                                let took = Took { bytes: part.bytes.len() as u32, at: now };
                                arrivals.from_devices.push((session, encode(&ToRelay::Took(took))));
                                let assembler = self.assemblers.entry((relay, session)).or_default();
                                let whole = assembler.take(part).unwrap().unwrap_or_default();
                                messages.extend(codec::messages(&whole).map(Result::unwrap));
                            }
                            ToDevice::Refused { .. } | ToDevice::Goodbye(_) => panic!("{message:?}"),
                            _ => {}
                        }
                    }
                }
                Output::Peer { to, lane, frame, haste } => {
                    (now.0, to, &frame, haste).hash(&mut self.digest);
                    let apart = relay.index().abs_diff(to.relay.index()) as u64;
                    let arrival = Time(now.0 + HOP_US * apart.min(5 - apart));
                    self.in_flight.entry(arrival).or_default().push((
                        node(relay.index(), 0),
                        to,
                        lane,
                        frame,
                    ));
                }
                Output::Job(job) => arrivals.jobs.push(job.run()),
                other => panic!("{other:?}"),
            }
        }
    }
}

/// Callgrind counts only what this calls.
#[inline(never)]
fn counted_turn(core: &mut Node<SimStore>, arrivals: &mut Arrivals, outputs: &mut Vec<Output>) {
    turn(core, arrivals, outputs);
    std::hint::black_box(outputs);
}

/// In the order of the real driver.
#[inline(never)]
fn turn(core: &mut Node<SimStore>, arrivals: &mut Arrivals, outputs: &mut Vec<Output>) {
    for (session, bytes) in &arrivals.written {
        core.handle_device_written(*session, *bytes);
    }
    for (from, lane, frame) in &arrivals.from_peers {
        core.handle_peer_frame(*from, *lane, frame);
    }
    for (session, _) in &arrivals.from_devices {
        core.expect_device_frame(*session);
    }
    for (session, frame) in &arrivals.from_devices {
        core.handle_device_frame(*session, frame);
    }
    for done in arrivals.jobs.drain(..) {
        core.handle_job_done(done);
    }
    if let Some(ticket) = arrivals.synced {
        core.handle_synced(ticket);
    }
    core.end_turn();
    outputs.extend(std::iter::from_fn(|| core.poll_output()));
    std::hint::black_box(core.deadline());
}

/// What the store's own threads would do. Returns the newest ticket that became durable.
fn do_disk_work(store: &mut SimStore) -> Option<Ticket> {
    let mut synced = None;
    while store.has_log_work() {
        synced = store.step_log().or(synced);
    }
    store.step_flush();
    synced
}

fn thread_nanoseconds() -> usize {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    (time.tv_sec * 1_000_000_000 + time.tv_nsec) as usize
}
