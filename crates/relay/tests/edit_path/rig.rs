//! Relay cores on a virtual network, with hand-driven sessions. An inbox stands in for a board,
//! since it takes the same path and needs no group. A user's keys do where records must arrive live.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use tessellate_relay::{Boot, Haste, JobDone, Limits, Node, NodeConfig, Output, Pool, SessionId};
use tessellate_storage::{MemoryStore, Store, Ticket};
use tessellate_wire::admission::{AdmissionToken, Grant};
use tessellate_wire::charter::Charter;
use tessellate_wire::crypto::usage::signatures_of_this_thread;
use tessellate_wire::device::{Hello, Request, ToDevice, ToRelay};
use tessellate_wire::federation::{NodeInfo, Operator};
use tessellate_wire::identity::{Credential, SessionProof};
use tessellate_wire::log::Records;
use tessellate_wire::parts::{Assembler, Took};
use tessellate_wire::peer::Lane;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::*;

pub trait Disk: Store {
    fn empty() -> Self;
    /// Makes everything durable.
    fn sync(&mut self) -> Ticket;
}

impl Disk for MemoryStore {
    fn empty() -> MemoryStore {
        MemoryStore::default()
    }

    fn sync(&mut self) -> Ticket {
        self.commit()
    }
}

pub struct Rig<S = MemoryStore> {
    pub rng: Rng,
    pub now: Time,
    pub loss: f64,
    pub cut: Vec<(NodeId, NodeId)>,
    /// Live frames for this node take so many more microseconds.
    pub queue: Option<(NodeId, u64)>,
    /// In the batches that were held up so.
    pub queued_records: usize,
    /// Every frame to or from these takes longer.
    pub far: Vec<NodeId>,
    /// The records batched for each node, by whether their frame was awaited.
    pub batched: BTreeMap<(NodeId, bool), usize>,
    /// The frames that reached no node, with their senders.
    pub undelivered: Vec<(NodeId, Bytes)>,
    pub largest_frame: usize,
    /// Those that were checked off the nodes' main threads.
    pub signatures_in_jobs: u64,
    /// If set, a job ends in the turn after the one that started it.
    pub are_jobs_slow: bool,
    jobs_done: Vec<(NodeId, JobDone)>,
    /// While set, a job that starts never ends, and keeps its pool from all later ones.
    pub are_jobs_endless: bool,
    taken_pools: Vec<Pool>,
    pub limits: Limits,
    pub nodes: BTreeMap<NodeId, Node<S>>,
    pub charter: Arc<Charter>,
    pub clients: Vec<Client>,
    keys: Vec<SecretKey>,
    maker: SecretKey,
    in_flight: BTreeMap<(Time, u64), (NodeId, NodeId, Lane, Bytes)>,
    sent: u64,
}

pub struct Client {
    pub node: NodeId,
    pub session: SessionId,
    pub got: Vec<ToDevice>,
    assembler: Assembler,
    pub is_reading: bool,
    pub is_closed: bool,
    pub key: SecretKey,
}

pub fn node(relay: usize, number: u16) -> NodeId {
    NodeId { relay: RelayId::ALL[relay], number }
}

pub fn user_key(user: u8) -> SecretKey {
    crypto::Seed([user; 32]).into()
}

pub fn keys(user: u8) -> Topic {
    Topic::Keys(UserId(user_key(user).public().0))
}

pub fn inbox(user: u8) -> Topic {
    Topic::Inbox(UserId(user_key(user).public().0))
}

impl Rig {
    pub fn new(seed: u64, nodes: [usize; 5], limits: Limits) -> Rig {
        Rig::on_disks(seed, nodes, limits)
    }

    pub fn kill(&mut self, id: NodeId) -> MemoryStore {
        self.take_out(id).store_mut().clone()
    }
}

impl<S: Disk> Rig<S> {
    pub fn on_disks(seed: u64, nodes: [usize; 5], limits: Limits) -> Rig<S> {
        let mut rng = Rng::seed_from_u64(seed);
        let keys: Vec<_> = (0..5).map(|_| SecretKey::generate(&mut rng)).collect();
        let maker = SecretKey::generate(&mut rng);
        let relays = std::array::from_fn(|relay| Operator {
            name: format!("relay-{relay}"),
            keys: vec![keys[relay].public()],
            map_version: 1,
            tenures: Vec::new(),
            lasting_name: None,
            plan: Default::default(),
            nodes: (0..nodes[relay])
                .map(|number| NodeInfo {
                    number: number as u16,
                    device_address: None,
                    browser_url: None,
                    gained_at: Default::default(),
                    trunk_address: "localhost:1".into(),
                    shards: Federation::even_shards(number, nodes[relay]),
                })
                .collect(),
        });
        let federation = Federation {
            generation: 0,
            features: tessellate_wire::Features::of_federation(),
            admission_key: maker.public(),
            token_keys: None,
            relays,
        };
        let charter = Arc::new(Charter {
            federation,
            map_signatures: [Signature([0; 64]); 5],
            amendments: vec![],
            activations: vec![],
        });
        let mut rig = Rig {
            rng,
            now: Time(1_000_000),
            loss: 0.0,
            cut: vec![],
            queue: None,
            queued_records: 0,
            far: Vec::new(),
            batched: BTreeMap::new(),
            undelivered: vec![],
            largest_frame: 0,
            signatures_in_jobs: 0,
            are_jobs_slow: false,
            are_jobs_endless: false,
            taken_pools: Vec::new(),
            jobs_done: vec![],
            limits,
            nodes: BTreeMap::new(),
            charter,
            clients: vec![],
            keys,
            maker,
            in_flight: BTreeMap::new(),
            sent: 0,
        };
        for (id, _) in rig.charter.clone().federation.nodes() {
            rig.start(id, S::empty(), Boot::First);
        }
        rig.run_ms(600);
        rig
    }

    pub fn signer(&self, relay: RelayId) -> RelaySigner {
        RelaySigner { relay, key: 0, secret: self.keys[relay.index()].clone() }
    }

    pub fn start(&mut self, id: NodeId, store: S, boot: Boot) {
        let config = NodeConfig {
            asked_of_devices: Default::default(),
            release: tessellate_wire::Release::own(),
            id,
            charter: self.charter.clone(),
            signer: self.signer(id.relay),
            boot,
            limits: self.limits.clone(),
            seed: self.rng.random(),
        };
        self.nodes.insert(id, Node::new(config, store, Clock { now: self.now, unix_s: 0 }));
    }

    pub fn take_out(&mut self, id: NodeId) -> Node<S> {
        self.clients.iter_mut().filter(|client| client.node == id).for_each(|client| client.is_closed = true);
        self.jobs_done.retain(|(at, _)| *at != id);
        self.nodes.remove(&id).unwrap()
    }

    pub fn connect(&mut self, id: NodeId, user: u8) -> usize {
        let client = self.dial(id);
        self.greet(client, user);
        client
    }

    pub fn dial(&mut self, id: NodeId) -> usize {
        let key = SecretKey::generate(&mut self.rng);
        let session = self.nodes.get_mut(&id).unwrap().handle_device_connected();
        self.clients.push(Client {
            node: id,
            session,
            got: vec![],
            assembler: Assembler::default(),
            is_reading: true,
            is_closed: false,
            key,
        });
        self.run_ms(1);
        self.clients.len() - 1
    }

    pub fn greet(&mut self, client: usize, user: u8) {
        let (id, key) = (self.clients[client].node, self.clients[client].key.clone());
        let [ToDevice::Challenge { version, challenge }, ToDevice::Release(_)] =
            std::mem::take(&mut self.clients[client].got)[..]
        else {
            panic!()
        };
        let hello = Hello {
            release: tessellate_wire::Release::own(),
            version,
            credential: Credential::issue(&user_key(user), DeviceId(key.public().0)),
            signature: key.sign(&SessionProof { relay: id.relay, challenge }),
            token: Some(AdmissionToken::issue(&self.maker, Grant::default())),
            edition: self.charter.federation.edition(),
        };
        self.send_frame(client, &encode(&ToRelay::Hello(Box::new(hello))));
    }

    pub fn send_frame(&mut self, client: usize, frame: &[u8]) {
        let Client { node, session, .. } = self.clients[client];
        self.nodes.get_mut(&node).unwrap().handle_device_frame(session, frame);
    }

    pub fn request(&mut self, client: usize, request: Request) {
        self.send_frame(client, &encode(&ToRelay::Request(request)));
    }

    pub fn submit(&mut self, client: usize, topic: Topic, body_bytes: usize, resend: bool) -> Hash {
        let key = &self.clients[client].key;
        let (author, stream) = (DeviceId(key.public().0), StreamId(self.rng.random()));
        let header = Header { kind: Kind::Mail, epoch: 0, author, stream, sequence: 0 };
        let record = Record::author(&topic, header, &vec![7; body_bytes], key);
        self.request(client, Request::Submit { topic, records: Records::one(&record), resend, frees: None });
        Record::digest(&topic, &record)
    }

    /// The digests that the client can prove to be on `relays` relays.
    pub fn saved(&self, client: usize, relays: usize) -> BTreeSet<Hash> {
        let got = &self.clients[client].got;
        let further =
            got.iter().filter_map(|m| if let ToDevice::Receipt(r) = m { Some(r.clone()) } else { None });
        let further: Vec<_> = further.collect();
        let proofs =
            got.iter().filter_map(|m| if let ToDevice::Saved(p) = m { Some(p.clone()) } else { None });
        let signed = proofs.flat_map(|mut proof| {
            proof.receipts.extend(further.iter().cloned());
            proof.signers(|receipt| receipt.is_current(&self.charter.federation))
        });
        signed.filter(|(_, by)| by.len() >= relays).map(|(digest, _)| digest).collect()
    }

    pub fn delivered(&self, client: usize) -> BTreeSet<Hash> {
        let runs = self.clients[client].got.iter().flat_map(|message| match message {
            ToDevice::Run { topic, run } => vec![(*topic, run.clone())],
            ToDevice::Page { topic, runs, .. } => runs.iter().map(|run| (*topic, run.clone())).collect(),
            _ => vec![],
        });
        runs.flat_map(|(topic, run)| {
            run.records.iter().map(|r| Record::digest(&topic, r)).collect::<Vec<_>>()
        })
        .collect()
    }

    pub fn stored(&mut self, relay: usize, topic: Topic) -> BTreeSet<Hash> {
        let owner = self.charter.federation.owner(RelayId::ALL[relay], topic.shard());
        let store = self.nodes.get_mut(&owner).unwrap().store_mut();
        let runs =
            store.logs(&topic).into_iter().filter_map(|span| store.read(&topic, span.log, 0, usize::MAX));
        runs.flat_map(|run| run.records.iter().map(|r| Record::digest(&topic, r)).collect::<Vec<_>>())
            .collect()
    }

    pub fn run_ms(&mut self, ms: u64) {
        for _ in 0..ms {
            self.now.0 += 1000;
            self.nodes.values_mut().for_each(|node| node.set_clock(Clock { now: self.now, unix_s: 0 }));
            while let Some(entry) = self.in_flight.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let (from, to, lane, frame) = entry.remove();
                self.largest_frame = self.largest_frame.max(frame.len());
                match self.nodes.get_mut(&to) {
                    Some(node) => node.handle_peer_frame(from, lane, &frame),
                    None => self.undelivered.push((from, frame)),
                }
            }
            self.nodes.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.turn(id));
        }
    }

    fn turn(&mut self, id: NodeId) {
        let node = self.nodes.get_mut(&id).unwrap();
        self.jobs_done.extract_if(.., |(at, _)| *at == id).for_each(|(_, done)| node.handle_job_done(done));
        node.end_turn();
        let ticket = node.store_mut().sync();
        node.handle_synced(ticket);
        while let Some(output) = node.poll_output() {
            let mut clients = self.clients.iter_mut().filter(|client| client.node == id && !client.is_closed);
            match output {
                Output::Bucket(_) => unreachable!("no node here has a bucket"),
                Output::Job(job) if self.are_jobs_endless || self.taken_pools.contains(&job.pool()) => {
                    self.taken_pools.push(job.pool())
                }
                Output::Job(job) => {
                    let (before, done) = (signatures_of_this_thread().1, job.run());
                    self.signatures_in_jobs += signatures_of_this_thread().1 - before;
                    match self.are_jobs_slow {
                        true => self.jobs_done.push((id, done)),
                        false => node.handle_job_done(done),
                    }
                }
                Output::Close { session } => {
                    clients.filter(|c| c.session == session).for_each(|c| c.is_closed = true)
                }
                Output::Device { session, frame } => {
                    if let Some(client) = clients.find(|client| client.session == session) {
                        for message in codec::messages(&frame).map(Result::unwrap) {
                            let ToDevice::Part(part) = message else {
                                client.got.push(with_whole_proof(message));
                                continue;
                            };
                            let took = Took { bytes: part.bytes.len() as u32, at: self.now };
                            let whole = client.assembler.take(part).unwrap().unwrap_or_default();
                            client
                                .got
                                .extend(codec::messages(&whole).map(Result::unwrap).map(with_whole_proof));
                            if client.is_reading {
                                node.handle_device_frame(session, &encode(&ToRelay::Took(took)));
                            }
                        }
                        node.handle_device_written(session, if client.is_reading { frame.len() } else { 0 });
                    }
                }
                Output::Peer { to, lane, frame, haste } => {
                    *self.batched.entry((to, haste > Haste::Unhurried)).or_default() +=
                        batched_records(&frame);
                    let is_lost = lane == Lane::Live && self.rng.random_bool(self.loss);
                    let mut jitter_us =
                        if lane == Lane::Sessions { 0 } else { self.rng.random_range(0..15_000) };
                    if let Some((_, wait_us)) =
                        self.queue.filter(|(slow, _)| (*slow, Lane::Live) == (to, lane))
                    {
                        jitter_us = wait_us;
                        self.queued_records += batched_records(&frame);
                    }
                    if self.far.contains(&id) || self.far.contains(&to) {
                        jitter_us += 50_000;
                    }
                    self.sent += 1;
                    if !is_lost && !self.cut.contains(&(id, to)) && !self.cut.contains(&(to, id)) {
                        self.in_flight.insert(
                            (Time(self.now.0 + 20_000 + jitter_us), self.sent),
                            (id, to, lane, frame),
                        );
                    }
                }
            }
        }
    }
}

fn batched_records(frame: &[u8]) -> usize {
    let entries = codec::messages(frame).flat_map(|message| match message.unwrap() {
        peer::PeerMessage::Batch(batch) => batch.entries,
        _ => vec![],
    });
    entries.map(|entry| entry.run.records.iter().count()).sum()
}

pub fn with_whole_proof(message: ToDevice) -> ToDevice {
    use tessellate_wire::shorthand::{Reader, Short};
    let ToDevice::Short(short @ Short::Saved { .. }) = message else { return message };
    Reader::default().expand(short, |_| None).unwrap()
}
