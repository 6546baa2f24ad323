//! Five acceptors in five regions and one group's devices, in virtual time. Computing takes no time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use tessellate_epochs::{Access, Caller, Epochs, JobDone};
use tessellate_group::{Action, Intent, Member, Progress, Role};
use tessellate_relay_base::Boot;
use tessellate_storage::MemoryStore;
use tessellate_wire::epoch::{EpochPeerMessage, EpochReply, EpochRequest};
use tessellate_wire::federation::{NodeInfo, Operator};
use tessellate_wire::peer::Finding;
use tessellate_wire::record::Record;
use tessellate_wire::{Clock, Federation, GroupId, Hash, NodeId, RelayId, RelaySigner, Rng, SecretKey, Time};

use crate::device::Device;
use crate::relay::{Relay, Surroundings};

/// Washington, Frankfurt, Tokyo, São Paulo and Sydney.
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [0, 91, 166, 118, 214],
    [91, 0, 228, 196, 250],
    [166, 228, 0, 284, 115],
    [118, 196, 284, 0, 328],
    [214, 250, 115, 328, 0],
];
const DEVICE_DELAY: Duration = Duration::from_millis(10);
const SYNC_DELAY: Duration = Duration::from_millis(2);

/// Sees each message between nodes as it arrives, and may change it or, by returning false, drop it.
pub type Tap = Box<dyn FnMut(NodeId, NodeId, &mut EpochPeerMessage) -> bool>;

pub struct World {
    pub clock: Clock,
    pub rng: Rng,
    pub federation: Arc<Federation>,
    pub keys: Vec<SecretKey>,
    pub group: GroupId,
    pub relays: BTreeMap<NodeId, Relay>,
    /// A device's index is also its session's number.
    pub devices: Vec<Device>,
    /// Nodes that reach only each other.
    pub cut_off: Vec<NodeId>,
    pub tap: Tap,
    /// Every value that a device was told of, by epoch. A second one for an epoch fails the test.
    pub chosen: BTreeMap<u64, Hash>,
    events: BTreeMap<(Time, u64), Event>,
    sequence: u64,
}

enum Event {
    Peer(NodeId, NodeId, EpochPeerMessage),
    Synced(NodeId, Vec<(NodeId, EpochPeerMessage)>),
    Job(NodeId, JobDone),
    Intent { from: NodeId, to: NodeId, intent: Intent, submitter: Option<usize> },
    Request(usize, NodeId, EpochRequest),
    Reply(usize, NodeId, EpochReply),
}

pub fn node(seat: usize) -> NodeId {
    NodeId { relay: RelayId::ALL[seat], number: 0 }
}

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

impl World {
    /// A group of `size` admins, device `n` connected to relay `n % 5`, and nothing going on.
    pub fn new(seed: u64, size: usize) -> World {
        let mut rng = Rng::seed_from_u64(seed);
        let keys: Vec<SecretKey> = RelayId::ALL.iter().map(|_| SecretKey::generate(&mut rng)).collect();
        let relays = std::array::from_fn(|seat| {
            let info = NodeInfo {
                number: 0,
                device_address: None,
                browser_url: None,
                trunk_address: String::new(),
                gained_at: 0,
                shards: Federation::even_shards(0, 1),
            };
            Operator {
                name: seat.to_string(),
                keys: vec![keys[seat].public()],
                map_version: 0,
                tenures: Vec::new(),
                lasting_name: None,
                plan: Default::default(),
                nodes: vec![info].into(),
            }
        });
        let federation = Arc::new(Federation {
            generation: 0,
            features: tessellate_wire::Features::of_federation(),
            admission_key: keys[0].public(),
            token_keys: None,
            relays,
        });
        let clock = Clock { now: Time(0), unix_s: 1_800_000_000 };
        let mut devices: Vec<Device> = (0..size).map(|_| Device::new(&mut rng)).collect();
        let adds = devices[1..].iter().map(add).collect();
        let (member, value) = Member::create(&devices[0].identity, adds, clock.unix_s, &mut rng).unwrap();
        devices[0].member = Some(member);
        let mut world = World {
            clock,
            rng,
            federation,
            keys,
            group: value.group(),
            relays: BTreeMap::new(),
            devices,
            cut_off: Vec::new(),
            tap: Box::new(|_, _, _| true),
            chosen: BTreeMap::new(),
            events: BTreeMap::new(),
            sequence: 0,
        };
        (0..5).for_each(|seat| world.start(node(seat), MemoryStore::default(), Boot::First));
        (0..size).for_each(|who| world.connect(who, node(who % 5)));
        world.request(0, EpochRequest::Create(value.to_wire()));
        world.run_for(ms(6000));
        assert!(world.devices.iter().all(|device| device.epoch() == Some(0)));
        world
    }

    pub fn start(&mut self, id: NodeId, store: MemoryStore, boot: Boot) {
        let signer = RelaySigner::find(&self.federation, self.keys[id.relay.index()].clone()).unwrap();
        let mut host = Surroundings {
            id,
            clock: self.clock,
            rng: Rng::from_rng(&mut self.rng),
            federation: self.federation.clone(),
            limits: Default::default(),
            signer,
            store,
            answering: Default::default(),
            heard_at: RelayId::ALL.map(|relay| (relay, self.clock.now)).into(),
            sessions: BTreeMap::new(),
            backed_up: Default::default(),
            sent: Vec::new(),
            held_for_sync: Vec::new(),
            replies: Vec::new(),
            jobs: Vec::new(),
        };
        self.relays.insert(id, Relay { epochs: Epochs::new(&mut host, boot), host });
    }

    /// Returns the node's disk.
    pub fn stop(&mut self, id: NodeId) -> MemoryStore {
        self.devices.iter_mut().filter(|device| device.node == Some(id)).for_each(Device::disconnect);
        self.events
            .retain(|_, event| !matches!(event, Event::Synced(at, _) | Event::Job(at, _) if *at == id));
        self.relays.remove(&id).unwrap().host.store
    }

    pub fn change_federation(&mut self, change: impl FnOnce(&mut Federation)) {
        change(Arc::make_mut(&mut self.federation));
        for id in self.relays.keys().copied().collect::<Vec<_>>() {
            let federation = self.federation.clone();
            self.at(id, |epochs, host| {
                host.federation = federation;
                epochs.set_federation(host);
            });
        }
    }

    pub fn connect(&mut self, who: usize, id: NodeId) {
        self.disconnect(who);
        self.devices[who].node = Some(id);
        let (caller, group) = (self.caller(who), self.group);
        self.at(id, |epochs, host| {
            let is_member = epochs.access(host, group, caller.device) != Access::None;
            host.sessions.insert(caller.session, (caller, is_member));
            epochs.handle_subscribed(host, caller, group);
        });
    }

    pub fn disconnect(&mut self, who: usize) {
        if let Some(relay) = self.devices[who].node.and_then(|id| self.relays.get_mut(&id)) {
            relay.host.sessions.remove(&(who as u64));
        }
        self.devices[who].disconnect();
    }

    pub fn request(&mut self, who: usize, request: EpochRequest) {
        if let Some(id) = self.devices[who].node {
            self.schedule(DEVICE_DELAY, Event::Request(who, id, request));
        }
    }

    pub fn submit(&mut self, who: usize, action: Action) -> Intent {
        let device = &self.devices[who];
        let intent =
            Intent::sign(&device.identity, self.group, device.epoch().unwrap(), action, &mut self.rng);
        let at = device.node.unwrap();
        self.schedule(
            DEVICE_DELAY,
            Event::Intent { from: at, to: at, intent: intent.clone(), submitter: Some(who) },
        );
        intent
    }

    pub fn update_key(&mut self, who: usize) -> Intent {
        let action = self.devices[who].member.as_mut().unwrap().update_key(&mut self.rng).unwrap();
        self.submit(who, action)
    }

    pub fn remove(&mut self, who: usize, target: usize) -> Intent {
        self.submit(who, Action::RemoveUser(self.devices[target].identity.user()))
    }

    pub fn knows_outcome(&self, who: usize, intent: &Intent) -> bool {
        matches!(self.devices[who].member.as_ref().unwrap().roster().progress(intent), Progress::Decided(_))
    }

    /// How long it takes until the device knows the outcome. `None` if more than half a minute.
    pub fn await_outcome(&mut self, who: usize, intent: &Intent) -> Option<Duration> {
        let start = self.clock.now;
        self.run_until(ms(30_000), |world| world.knows_outcome(who, intent)).then(|| self.clock.now - start)
    }

    pub fn change(&mut self, who: usize) -> Option<Duration> {
        let intent = self.update_key(who);
        self.await_outcome(who, &intent)
    }

    pub fn epoch_at(&mut self, id: NodeId) -> Option<u64> {
        let relay = self.relays.get_mut(&id)?;
        relay.epochs.standing(&mut relay.host, self.group).map(|standing| standing.epoch)
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    pub fn run_until(&mut self, limit: Duration, mut is_done: impl FnMut(&World) -> bool) -> bool {
        let end = self.clock.now + limit;
        while !is_done(self) {
            let relays =
                self.relays.iter().filter_map(|(id, relay)| Some((relay.epochs.deadline()?, Ok(*id))));
            let devices = self
                .devices
                .iter()
                .enumerate()
                .filter_map(|(who, device)| Some((device.deadline()?, Err(who))));
            let timer = relays.chain(devices).min();
            let event_at = self.events.first_key_value().map(|((at, _), _)| *at);
            let Some(at) = event_at.into_iter().chain(timer.map(|(at, _)| at)).min().filter(|at| *at <= end)
            else {
                self.advance_to(end);
                return false;
            };
            self.advance_to(self.clock.now.max(at));
            match timer.filter(|_| event_at != Some(at)) {
                Some((_, Ok(id))) => self.at(id, |epochs, host| epochs.handle_timeout(host)),
                Some((_, Err(who))) => self.poll_device(who),
                None => self.events.pop_first().into_iter().for_each(|(_, event)| self.handle(event)),
            }
        }
        true
    }

    /// Calls a node, if it is running, and carries out what it asks for.
    pub fn at(&mut self, id: NodeId, call: impl FnOnce(&mut Epochs, &mut Surroundings)) {
        let answering = self.relays.keys().copied().filter(|peer| self.reaches(id, *peer)).collect();
        let Some(Relay { epochs, host }) = self.relays.get_mut(&id) else { return };
        (host.clock, host.answering) = (self.clock, answering);
        call(epochs, host);
        // No user has revoked anything.
        while let Some((relay, check, _)) = epochs.poll_question() {
            epochs.handle_answer(host, relay, check, Finding::Agrees);
        }
        while let Some(learned) = epochs.poll_learned() {
            for (session, (caller, is_member)) in host.sessions.clone() {
                let stays = is_member && epochs.access(host, learned.group, caller.device) != Access::None;
                host.sessions.insert(session, (caller, stays));
            }
        }
        let mut events = Vec::new();
        events.extend(host.sent.drain(..).map(|(to, message)| (delay(id, to), Event::Peer(id, to, message))));
        events.extend(
            host.replies.drain(..).map(|(who, reply)| (DEVICE_DELAY, Event::Reply(who as usize, id, reply))),
        );
        events.extend(host.jobs.drain(..).map(|job| (ms(1), Event::Job(id, job.run()))));
        if !host.held_for_sync.is_empty() {
            events.push((SYNC_DELAY, Event::Synced(id, std::mem::take(&mut host.held_for_sync))));
        }
        events.into_iter().for_each(|(after, event)| self.schedule(after, event));
    }

    /// Heartbeats pass between the nodes that reach each other meanwhile.
    fn advance_to(&mut self, now: Time) {
        self.clock.now = now;
        let nodes: Vec<NodeId> = self.relays.keys().copied().collect();
        for id in &nodes {
            let heard: Vec<_> = nodes.iter().filter(|peer| self.reaches(*id, **peer)).collect();
            let host = &mut self.relays.get_mut(id).unwrap().host;
            host.heard_at.extend(heard.into_iter().map(|peer| (peer.relay, now)));
        }
    }

    fn handle(&mut self, event: Event) {
        let group = self.group;
        match event {
            Event::Peer(from, to, mut message) => {
                if self.reaches(from, to) && (self.tap)(from, to, &mut message) {
                    self.at(to, |epochs, host| epochs.handle_peer(host, from, message));
                }
            }
            Event::Synced(id, messages) => self.at(id, |_, host| host.sent = messages),
            Event::Job(id, done) => self.at(id, |epochs, host| epochs.handle_job_done(host, done)),
            // Repair brings an intent once the link is back.
            Event::Intent { from, to, .. } if !self.reaches(from, to) => self.schedule(ms(200), event),
            Event::Intent { to, intent, submitter, .. } => self.store_intent(to, &intent, submitter),
            Event::Request(who, id, request) if self.devices[who].node == Some(id) => {
                let caller = self.caller(who);
                self.at(id, |epochs, host| epochs.handle_request(host, caller, group, request));
            }
            Event::Reply(who, id, reply) if self.devices[who].node == Some(id) => {
                self.deliver(who, id, reply)
            }
            Event::Request(..) | Event::Reply(..) => {}
        }
    }

    fn store_intent(&mut self, id: NodeId, intent: &Intent, submitter: Option<usize>) {
        let Ok(Record::Authored(record)) = Record::parse(intent.record()) else { panic!("not an intent") };
        let (group, caller) = (self.group, submitter.map(|who| self.caller(who)));
        let mut is_admitted = false;
        self.at(id, |epochs, host| {
            is_admitted =
                caller.is_none_or(|caller| epochs.admit_intent(host, caller, group, &record).is_ok());
            if is_admitted {
                epochs.handle_intent(host, group, &record);
            }
        });
        if submitter.is_some() && !is_admitted {
            self.schedule(ms(250), Event::Intent { from: id, to: id, intent: intent.clone(), submitter });
        } else if submitter.is_some() {
            for to in
                id.relay.others().map(|relay| self.federation.owner(relay, group.shard())).collect::<Vec<_>>()
            {
                self.schedule(
                    delay(id, to),
                    Event::Intent { from: id, to, intent: intent.clone(), submitter: None },
                );
            }
        }
    }

    fn deliver(&mut self, who: usize, id: NodeId, reply: EpochReply) {
        if let EpochReply::Epochs { epochs, .. } = &reply {
            for epoch in epochs {
                let hash = epoch.value.hash();
                assert_eq!(*self.chosen.entry(epoch.number()).or_insert(hash), hash, "the group has forked");
            }
        }
        if matches!(reply, EpochReply::Welcome { .. }) {
            self.connect(who, id);
        }
        if let Some(request) = self.devices[who].handle(&self.federation, self.group, reply, &mut self.rng) {
            self.request(who, request);
        }
        self.poll_device(who);
    }

    fn poll_device(&mut self, who: usize) {
        while let Some(request) = self.devices[who].poll(&self.federation, self.clock, &mut self.rng) {
            self.request(who, request);
        }
    }

    fn reaches(&self, from: NodeId, to: NodeId) -> bool {
        self.cut_off.contains(&from) == self.cut_off.contains(&to)
    }

    fn caller(&self, who: usize) -> Caller {
        let identity = &self.devices[who].identity;
        Caller { session: who as u64, device: identity.device(), user: identity.user() }
    }

    fn schedule(&mut self, after: Duration, event: Event) {
        self.sequence += 1;
        self.events.insert((self.clock.now + after, self.sequence), event);
    }
}

pub fn add(device: &Device) -> Action {
    let packages = vec![device.keyring.last_resort().clone()];
    Action::Add { user: device.identity.user(), role: Role::Admin, packages, revocations: Vec::new() }
}

fn delay(from: NodeId, to: NodeId) -> Duration {
    ms(ROUND_TRIPS_MS[from.relay.index()][to.relay.index()]) / 2
}
