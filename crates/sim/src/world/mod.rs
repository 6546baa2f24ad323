//! The simulated machines, and the loop that runs them.

mod app;
mod attachments;
mod backups;
mod brief;
mod buckets;
mod cold_reads;
mod device_disk;
mod devices;
mod ending;
mod faults;
mod line;
mod maps;
mod moving;
mod network;
mod node_disk;
mod nodes;
mod place;
mod processor;
mod purging;
mod releases;
mod settle;
mod sockets;
mod tampering;

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hasher};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use tessellate_relay::{Boot, BucketJob, Job, Limits};
use tessellate_storage::FetchId;
use tessellate_wire::admission::{AdmissionToken, Grant};
use tessellate_wire::federation::Operator;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::peer::Lane;
use tessellate_wire::{Charter, Clock, Features, Federation, NodeId, RelayId, RelaySigner, SecretKey, Time};

pub use self::app::{NamesBoard, nth_board};
pub use self::backups::Backup;
use self::devices::Handset;
pub use self::devices::SimDevice;
pub use self::line::{Traffic, time_for};
use self::network::Network;
pub use self::network::{Message, Packet, Weather};
pub use self::node_disk::Written;
use self::nodes::Machine;
pub use self::place::{Dev, Place};
pub use self::releases::LATER_FEATURE;
use self::sockets::{Direction, Socket};
pub use self::tampering::Fate;
use crate::checks::Checks;
use crate::dice::{Dice, digest};

pub struct World {
    founds_alone: bool,
    /// Whether `group_of` makes a group whose first epoch is under rules version 3.
    pub founds_under_old_rules: bool,
    /// Whether new devices' stores take time to load a board, as the npm package's does.
    pub stores_load_slowly: bool,
    pub(crate) dice: Dice,
    pub(crate) checks: Checks,
    /// What devices start with. Changes apply from a device's next start.
    pub device_config: tessellate_device::Config,
    /// Large edits travel as they did up to release 0.5.
    pub sends_edits_in_blobs: bool,
    /// What nodes start with. Changes apply from a node's next start.
    pub limits: Limits,
    /// Likewise.
    pub asked_of_devices: Features,
    pub weather: Weather,
    /// The app maker's key, which signs admission tokens.
    pub maker: SecretKey,
    pub(crate) slowest_rest: Duration,
    attached: Vec<attachments::Attached>,
    now: Time,
    agenda: BTreeMap<(Time, u64), Step>,
    steps_scheduled: u64,
    charter: Arc<Charter>,
    signers: [RelaySigner; RELAYS],
    retired_signers: Vec<RelaySigner>,
    machines: BTreeMap<NodeId, Machine>,
    buckets: BTreeMap<RelayId, buckets::SimBucket>,
    /// When each operator last moved shards.
    moved_at: [Time; RELAYS],
    handsets: Vec<Handset>,
    sockets: Vec<Socket>,
    network: Network,
    shared_lines: [Option<line::SharedLine>; RELAYS],
    is_tracing: bool,
    history: DefaultHasher,
}

#[derive(Debug, Clone)]
pub struct Setup {
    pub seed: u64,
    /// For each relay, how many nodes own shards.
    pub owners: [usize; RELAYS],
    /// For each relay, how many more nodes are only gateways.
    pub gateways: [usize; RELAYS],
    /// The relays that keep attachments in object storage.
    pub buckets: Vec<RelayId>,
    pub limits: Limits,
    pub is_tracing: bool,
    /// Whether `group_of` calls `create_group`, and not `create_group_with`. Scripts are run both ways.
    pub founds_alone: bool,
    /// Those that the federation is formed with. With none, devices found groups under older rules, as they do beside
    /// relays of 0.7 that have yet to turn on `safeguards`.
    pub features: Features,
}

/// Something due at a machine. Those with a `life` are void once that process has ended.
enum Step {
    Turn(Place),
    TurnEnds { node: NodeId, life: u64 },
    PeerFrame { from: NodeId, to: NodeId, lane: Lane, frame: Bytes },
    Socket { socket: usize, direction: Direction },
    Log { node: NodeId, life: u64 },
    Flush { node: NodeId, life: u64 },
    Fetch { node: NodeId, life: u64, id: FetchId },
    Job { node: NodeId, life: u64, job: Box<Job> },
    Bucket { node: NodeId, life: u64, job: Box<BucketJob> },
    Map(NodeId),
    DeviceSync { device: Dev, life: u64 },
    DeviceLoad { device: Dev, life: u64 },
}

/// What nodes and devices have in common.
#[derive(Default)]
struct Host {
    life: u64,
    is_powered_off: bool,
    has_later_release: bool,
    /// That of its last start.
    release: tessellate_wire::Release,
    /// While paused, the steps that came due.
    held: Option<Vec<Step>>,
    next_turn: Option<Time>,
    /// Turns in a row after which the core wanted another at once.
    hurried_turns: u32,
    monotonic_offset_us: u64,
    wall_offset_s: i64,
    /// Steps left until the process is killed.
    fuse: Option<u32>,
}

const START_UNIX_S: u64 = 1_800_000_000;
const PATIENCE: Duration = Duration::from_secs(60);
const MAX_HURRIED_TURNS: u32 = 5_000;

pub fn relay(seat: usize) -> RelayId {
    RelayId::ALL[seat]
}

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// With another, a script meets other delays, faults and keys.
fn seed_offset() -> u64 {
    let offset = std::env::var("TESSELLATE_SIM_SEED_OFFSET");
    offset.map_or(0, |offset| offset.parse().expect("TESSELLATE_SIM_SEED_OFFSET is a number"))
}

impl Setup {
    /// For a seeded run, whose seed alone says what happens.
    pub fn seeded(seed: u64) -> Setup {
        let features = if seed % 3 == 2 { Features::NONE } else { Features::of_federation() };
        Setup { founds_alone: seed % 4 >= 2, features, ..Setup::new(seed) }
    }

    pub fn new(seed: u64) -> Setup {
        let is_tracing = std::env::var_os("TESSELLATE_SIM_TRACE").is_some();
        Setup {
            seed,
            owners: [1; RELAYS],
            gateways: [0; RELAYS],
            buckets: Vec::new(),
            // Few scripts last a day.
            limits: Limits { keep_trimmed_s: 0, ..Limits::default() },
            is_tracing,
            founds_alone: std::env::var_os("TESSELLATE_SIM_FOUND_ALONE").is_some(),
            features: Features::of_federation(),
        }
    }
}

impl World {
    /// Five running relays of one node each.
    pub fn new(seed: u64) -> World {
        World::with(Setup::new(seed))
    }

    pub fn with(setup: Setup) -> World {
        tessellate_wire::crypto::signature_memo::start();
        let mut dice = Dice::new(digest((setup.seed, seed_offset())));
        let mut rng = dice.next("keys");
        let signers =
            RelayId::ALL.map(|relay| RelaySigner { relay, key: 0, secret: SecretKey::generate(&mut rng) });
        let maker = SecretKey::generate(&mut rng);
        let relays = signers.each_ref().map(|signer| Operator {
            name: format!("r{}", signer.relay.index()),
            keys: vec![signer.secret.public()],
            map_version: 0,
            tenures: Vec::new(),
            lasting_name: None,
            plan: Default::default(),
            nodes: maps::first_map(setup.owners[signer.relay.index()], setup.gateways[signer.relay.index()]),
        });
        let map_signatures =
            RelayId::ALL.map(|relay| signers[relay.index()].secret.sign(&relays[relay.index()].map()));
        let federation = Federation {
            generation: 0,
            features: setup.features,
            admission_key: maker.public(),
            token_keys: None,
            relays,
        };
        let charter =
            Arc::new(Charter { federation, map_signatures, amendments: Vec::new(), activations: Vec::new() });
        let federation = Arc::new(charter.federation.clone());
        let mut device_config = tessellate_device::Config::new(federation.clone(), [0; 32]);
        device_config.idle_check_every = Duration::from_secs(20);
        // Scripts count on a record for each edit. Seeds merge gestures, as users do.
        device_config.gesture_span = Duration::ZERO;
        // Scripts also count on sizes, and the check for secrecy on seeing plaintext. Some seeds compress.
        device_config.compression_level = 0;
        device_config.charter = Some(charter.clone());
        device_config.token = Some(AdmissionToken::issue(&maker, Grant::default()));
        let mut world = World {
            machines: federation
                .nodes()
                .map(|(id, _)| (id, Machine::new(charter.clone(), Boot::First, &mut dice.next(("disk", id)))))
                .collect(),
            checks: Checks::new(federation.clone()),
            dice,
            device_config,
            sends_edits_in_blobs: false,
            maker,
            limits: setup.limits,
            asked_of_devices: LATER_FEATURE,
            weather: Weather::default(),
            slowest_rest: Duration::ZERO,
            attached: Vec::new(),
            now: Time(0),
            agenda: BTreeMap::new(),
            steps_scheduled: 0,
            charter,
            signers,
            retired_signers: Vec::new(),
            buckets: setup.buckets.iter().map(|relay| (*relay, Default::default())).collect(),
            moved_at: Default::default(),
            handsets: Vec::new(),
            sockets: Vec::new(),
            network: Network::default(),
            shared_lines: [None; RELAYS],
            is_tracing: setup.is_tracing,
            founds_alone: setup.founds_alone,
            founds_under_old_rules: false,
            stores_load_slowly: false,
            history: DefaultHasher::new(),
        };
        world.nodes().into_iter().for_each(|node| world.start_node(node));
        world
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn federation(&self) -> &Federation {
        &self.charter.federation
    }

    /// A relay's key, to forge with. Call [`World::distrust`] first.
    pub fn signer(&self, relay: RelayId) -> &RelaySigner {
        &self.signers[relay.index()]
    }

    /// Stops holding the relay to what honest relays do.
    pub fn distrust(&mut self, relay: RelayId) {
        self.checks.liars.insert(relay);
    }

    /// The liars go on after the faults end, so nothing may depend on what they alone hold.
    pub fn let_lies_last(&mut self) {
        self.checks.do_lies_last = true;
    }

    /// For scenarios beyond the fault bounds: a fork is no longer a violation.
    pub fn allow_forks(&mut self) {
        self.checks.epochs.are_forks_allowed = true;
    }

    /// A hash of every frame so far and its time. Equal for two runs of one seed.
    pub fn history(&self) -> u64 {
        self.history.finish()
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_within(span, |_| false);
    }

    /// Runs until `is_done`, and panics, naming `what`, if that takes a virtual minute.
    #[track_caller]
    pub fn run_until(&mut self, what: &str, is_done: impl FnMut(&mut World) -> bool) {
        let began = self.now;
        assert!(self.run_within(PATIENCE, is_done), "no progress: waited {PATIENCE:?} until {what}");
        self.slowest_rest = self.slowest_rest.max(self.now - began);
    }

    /// Runs until `is_done`, which is asked after every turn, and returns whether that came within `limit`.
    pub fn run_within(&mut self, limit: Duration, mut is_done: impl FnMut(&mut World) -> bool) -> bool {
        let (end, mut may_be_done) = (self.now + limit, true);
        while !(may_be_done && is_done(self)) {
            let Some(entry) = self.agenda.first_entry().filter(|entry| entry.key().0 <= end) else {
                self.now = self.now.max(end);
                return is_done(self);
            };
            let ((time, _), step) = entry.remove_entry();
            (self.now, may_be_done) = (time, matches!(step, Step::Turn(_)));
            self.take(step);
        }
        true
    }

    /// Adds a line to the trace.
    pub fn note(&self, line: fmt::Arguments) {
        if self.is_tracing {
            eprintln!("{:>10.3} {line}", self.now.0 as f64 / 1000.0);
        }
    }

    fn place_of(&self, step: &Step) -> Place {
        match step {
            Step::Turn(place) => *place,
            Step::PeerFrame { to: node, .. }
            | Step::TurnEnds { node, .. }
            | Step::Log { node, .. }
            | Step::Flush { node, .. }
            | Step::Fetch { node, .. }
            | Step::Bucket { node, .. }
            | Step::Map(node)
            | Step::Job { node, .. } => Place::Node(*node),
            Step::Socket { socket, direction } => self.sockets[*socket].ends(*direction).1,
            Step::DeviceSync { device, .. } | Step::DeviceLoad { device, .. } => Place::Device(*device),
        }
    }

    fn take(&mut self, step: Step) {
        let place = self.place_of(&step);
        let host = self.host(place);
        if let Some(held) = &mut host.held {
            return held.push(step);
        }
        let (current, next_turn) = (host.life, host.next_turn);
        let Some(step) = self.unless_busy(place, step) else { return };
        match step {
            Step::Turn(place) if next_turn.is_some_and(|time| time <= self.now) => self.take_turn(place),
            Step::TurnEnds { node, life } if life == current => {
                let outputs = self.end_spent_turn(node);
                let deadline = self.carry_out(node, outputs);
                self.wake_by(place, deadline);
            }
            Step::PeerFrame { from, to, lane, frame } => {
                self.machine(to).processor.charge(processor::BYTE_NS * frame.len() as u64);
                self.feed_node(to, |core| core.handle_peer_frame(from, lane, &frame))
            }
            Step::Socket { socket, direction } => self.pump(socket, direction),
            Step::Log { node, life } if life == current => self.step_log(node),
            Step::Flush { node, life } if life == current => self.step_flush(node),
            Step::Fetch { node, life, id } if life == current => {
                self.feed_node(node, |core| core.store_mut().inner.end_fetch(id))
            }
            Step::Job { node, life, job } if life == current => {
                self.machine(node).processor.charge(processor::JOB_NS);
                self.feed_node(node, |core| core.handle_job_done(job.run()));
            }
            Step::Bucket { node, life, job } => self.end_bucket_call(node, life == current, *job),
            Step::Map(node) => self.tell_map(node),
            Step::DeviceSync { device, life } if life == current => self.finish_sync(device),
            Step::DeviceLoad { device, life } if life == current => self.finish_load(device),
            _ => {}
        }
    }

    fn take_turn(&mut self, place: Place) {
        self.host(place).next_turn = None;
        let deadline = match place {
            Place::Node(node) => self.node_turn(node),
            Place::Device(device) => self.device_turn(device),
            Place::Relay(_) => unreachable!("a relay is not one machine"),
        };
        self.wake_by(place, deadline);
    }

    fn wake_by(&mut self, place: Place, deadline: Option<Time>) {
        let Some(wait) = deadline.map(|deadline| deadline - self.clock(place).now) else { return };
        let host = self.host(place);
        host.hurried_turns = if wait.is_zero() { host.hurried_turns + 1 } else { 0 };
        assert!(host.hurried_turns < MAX_HURRIED_TURNS, "{place:?} spins: its deadline stays in the past");
        self.wake(place, wait);
    }

    /// A turn comes a little late, so that several inputs can share it.
    fn wake(&mut self, place: Place, wait: Duration) {
        let due = self.now + wait;
        let time =
            due + Duration::from_micros(self.dice.fixed_at(("turn", place), due).random_range(10..300));
        let host = self.host(place);
        if host.next_turn.is_none_or(|next| time < next) {
            host.next_turn = Some(time);
            self.schedule(time, Step::Turn(place));
        }
    }

    fn schedule(&mut self, time: Time, step: Step) {
        self.steps_scheduled += 1;
        self.agenda.insert((time, self.steps_scheduled), step);
    }

    /// `what` names the delay among those of the step's place.
    fn schedule_in(&mut self, what: &str, microseconds: Range<u64>, step: Step) {
        let name = (what, self.place_of(&step));
        let delay = Duration::from_micros(self.dice.next_at(name, self.now).random_range(microseconds));
        self.schedule(self.now + delay, step);
    }

    fn host(&mut self, place: Place) -> &mut Host {
        match place {
            Place::Node(node) => &mut self.machine(node).host,
            Place::Device(device) => &mut self.handsets[device.0].host,
            Place::Relay(_) => unreachable!("a relay is not one machine"),
        }
    }

    pub fn clock(&mut self, place: Place) -> Clock {
        let (now, host) = (self.now.0, self.host(place));
        let unix_s = (START_UNIX_S + now / 1_000_000).saturating_add_signed(host.wall_offset_s);
        Clock { now: Time(now + host.monotonic_offset_us), unix_s }
    }

    /// Counts a step against the fuse. The caller kills the process if it was the last.
    fn is_fuse_spent(&mut self, place: Place) -> bool {
        let fuse = &mut self.host(place).fuse;
        let is_spent = *fuse == Some(0);
        *fuse = fuse.and_then(|steps| steps.checked_sub(1));
        is_spent
    }
}
