//! Drives the relay core as a node's process does.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tessellate_relay::{Boot, Door, Node, NodeConfig, Output, Status};
use tessellate_storage::{SimDisk, SimStore, Store};
use tessellate_wire::{Charter, NodeId, Rng, Shards, Time};

use super::node_disk::WatchedStore;
use super::processor::{INPUT_NS, Processor, signatures_ns};
use super::{Host, Step, World};

pub type Core = Node<WatchedStore>;

pub struct Machine {
    pub host: Host,
    pub core: Option<Box<Core>>,
    /// Current only while no process runs.
    pub disk: SimDisk,
    /// What a start would be told, by the rules of the real driver.
    pub boot: Boot,
    /// The shards that it has had in every map from its last sync to the one that it has. `None` if those are the same.
    pub had_all_along: Option<Shards>,
    /// The shards that every map has given it since the one that it has. `None` if there has been no other.
    pub unmoved: Option<Shards>,
    /// The disk's counter at the last sync that was reported.
    pub proven: u64,
    /// The maps that the node has been told of.
    pub charter: Arc<Charter>,
    pub sync_time: Duration,
    /// Zero while the store fits in memory.
    pub fetch_time: Duration,
    pub processor: Processor,
    pub door: Door,
    is_log_busy: bool,
}

impl Machine {
    pub fn new(charter: Arc<Charter>, boot: Boot, rng: &mut Rng) -> Machine {
        let (host, disk) = (Host::default(), SimDisk::new(rng));
        Machine {
            host,
            core: None,
            disk,
            boot,
            charter,
            had_all_along: None,
            unmoved: None,
            proven: 0,
            sync_time: Duration::ZERO,
            fetch_time: Duration::ZERO,
            processor: Processor::default(),
            door: Door::default(),
            is_log_busy: false,
        }
    }
}

impl World {
    pub fn nodes(&self) -> Vec<NodeId> {
        self.machines.keys().copied().collect()
    }

    /// `None` while the node is down.
    pub fn status(&self, node: NodeId) -> Option<Status> {
        self.machines[&node].core.as_ref().map(|core| core.status())
    }

    /// A running node's store, to look into.
    pub fn store(&mut self, node: NodeId) -> &dyn Store {
        self.machine(node).core.as_mut().expect("the node is down").store_mut()
    }

    /// Calls the node's core, if it is running, and gives it a turn.
    pub fn feed_node(&mut self, node: NodeId, input: impl FnOnce(&mut Core)) {
        let clock = self.clock(node.into());
        let (machine, before_ns) = (self.machine(node), signatures_ns());
        if let Some(core) = &mut machine.core {
            core.set_clock(clock);
            input(core);
            machine.processor.charge(INPUT_NS + signatures_ns() - before_ns);
            self.wake(node.into(), Duration::ZERO);
        }
    }

    pub(super) fn machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.get_mut(&node).expect("no such node")
    }

    pub(super) fn start_node(&mut self, node: NodeId) {
        let rng = &mut self.dice.next(("start", node));
        let tail_bytes = 1 << rng.random_range(11..18);
        let blank = SimDisk::new(rng);
        let machine = self.machine(node);
        let recovered = SimStore::recover(machine.disk.clone(), tail_bytes);
        let store = recovered.or_else(|_| SimStore::recover(blank, tail_bytes)).expect("a blank disk opens");
        let is_empty = store.counter() == 0;
        let is_old = machine.boot == Boot::Current && store.counter() < machine.proven;
        if is_old || (is_empty && machine.boot != Boot::First) {
            machine.boot = Boot::Lost;
        }
        let (boot, store) = (machine.boot, WatchedStore::new(store));
        let shards = machine.charter.federation.node(node).expect("nodes stay listed").shards.len();
        // The checks expect of a node that starts with other shards what they do of a lost disk.
        let has_gained = machine.had_all_along.as_ref().is_some_and(|old| old.len() < shards);
        let doubt = if has_gained { Boot::Lost } else { boot };
        machine.is_log_busy = false;
        machine.processor.socket.clear();
        self.note(format_args!("FAULT {:?} starts as {boot:?}", super::Place::from(node)));
        self.checks.see_start(node, doubt, store.contents());
        let (charter, signer) = (self.machines[&node].charter.clone(), self.signer_of(node));
        let config = NodeConfig {
            asked_of_devices: self.asked_of_devices,
            release: self.start_release(node.into()),
            id: node,
            charter,
            signer,
            boot,
            limits: self.limits.clone(),
            seed: rng.random(),
        };
        let clock = self.clock(node.into());
        let mut core = Box::new(Node::new(config, store, clock));
        self.bucket_settings(node).into_iter().for_each(|settings| core.use_bucket(settings));
        core.store_mut().inner.set_cold(!self.machine(node).fetch_time.is_zero());
        self.machine(node).core = Some(core);
        self.wake(node.into(), Duration::ZERO);
        self.flush_later(node);
    }

    /// Returns the core's deadline, unless the turn takes time.
    pub(super) fn node_turn(&mut self, node: NodeId) -> Option<Time> {
        let (clock, now) = (self.clock(node.into()), self.now);
        let machine = self.machine(node);
        let (before_ns, core) = (signatures_ns(), machine.core.as_mut()?);
        core.set_clock(clock);
        machine.processor.read_socket(core, now);
        core.end_turn();
        let outputs: Vec<_> = std::iter::from_fn(|| core.poll_output()).collect();
        let step = core.poll_charter();
        machine.processor.charge(signatures_ns() - before_ns);
        step.iter().for_each(|step| self.spread_step(node, step));
        let outputs = self.spend_turn(node, outputs)?;
        self.carry_out(node, outputs)
    }

    /// Returns the core's deadline.
    pub(super) fn carry_out(&mut self, node: NodeId, outputs: Vec<Output>) -> Option<Time> {
        let life = self.machine(node).host.life;
        self.resume_log(node);
        self.start_fetches(node);
        for output in outputs {
            if self.is_fuse_spent(node.into()) {
                self.kill(node);
                return None;
            }
            match output {
                Output::Device { session, frame } => self.send_down(node, session, Some(&frame)),
                Output::Close { session } => self.send_down(node, session, None),
                Output::Peer { to, lane, frame, .. } => self.send_to_peer(node, to, lane, &frame),
                Output::Bucket(job) => self.call_bucket(node, life, job),
                Output::Job(job) => {
                    self.schedule_in("job", 200..10_000, Step::Job { node, life, job: Box::new(job) })
                }
            }
        }
        self.machine(node).core.as_ref().map(|core| core.deadline())
    }

    pub(super) fn step_log(&mut self, node: NodeId) {
        let machine = self.machine(node);
        let Some(store) = machine.core.as_mut().map(|core| core.store_mut()) else { return };
        machine.is_log_busy = false;
        let synced =
            store.inner.step_log().map(|ticket| (ticket, store.inner.counter(), store.take_synced(ticket)));
        if self.is_fuse_spent(node.into()) {
            return self.kill(node);
        }
        match synced {
            Some((ticket, counter, written)) => {
                let machine = self.machine(node);
                (machine.boot, machine.had_all_along, machine.proven) = (Boot::Current, None, counter);
                self.checks.see_synced(node, written);
                self.feed_node(node, |core| core.handle_synced(ticket));
            }
            None if self.dice.next_at(("flush or not", node), self.now).random_ratio(1, 4) => {
                self.flush_later(node)
            }
            None => {}
        }
        self.resume_log(node);
    }

    pub(super) fn step_flush(&mut self, node: NodeId) {
        if let Some(core) = &mut self.machine(node).core {
            core.store_mut().inner.step_flush();
        }
    }

    fn flush_later(&mut self, node: NodeId) {
        let life = self.machine(node).host.life;
        self.schedule_in("flush", 1_000..200_000, Step::Flush { node, life });
    }

    fn resume_log(&mut self, node: NodeId) {
        let machine = self.machine(node);
        let has_work = machine.core.as_mut().is_some_and(|core| core.store_mut().inner.has_log_work());
        if has_work && !std::mem::replace(&mut machine.is_log_busy, true) {
            // A write and a sync are a step each.
            let (life, least) = (machine.host.life, machine.sync_time.as_micros() as u64 / 2);
            self.schedule_in("log", least + 100..least + 1_000, Step::Log { node, life });
        }
    }
}
