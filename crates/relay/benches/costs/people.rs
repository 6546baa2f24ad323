//! Teams at their boards, as in `workloads/workday.toml`. A few boards are far busier than the rest.
//!
//! Relays check no edit's or cursor's signature and cannot read a body, so those are noise.

use rand::{RngExt, SeedableRng};
use tessellate_group::{Action, Identity, Keyring, Member, Role};
use tessellate_relay::SessionId;
use tessellate_wire::device::{Interest, Request, ToRelay};
use tessellate_wire::epoch::EpochRequest;
use tessellate_wire::identity::Credential;
use tessellate_wire::log::Records;
use tessellate_wire::presence::{BaseId, SignedPatch};
use tessellate_wire::record::{Authored, Header, Kind, Record};
use tessellate_wire::{BoardId, DeviceId, RelayId, RelaySet, Rng, Signature, StreamId, Topic, encode};

use crate::cluster::Cluster;
use crate::rig::{node, user_key};

const TEAMS: usize = 1_500;
/// Every so many teams, one has 10 to 34 devices. The others have 3 to 8.
const MEDIUM_EVERY: usize = 14;
/// The share of teams whose devices use several relays.
const SPANNING: f64 = 0.2;
const SKEW: f64 = 0.8;
/// Of each relay's teams, this many are equally the busiest.
const FLAT_TOP: usize = 40;
/// How many at each relay move their cursors at one time, and for how long on average.
const POINTING: usize = 140;
const MOVES_IN_A_ROW: f64 = 100.0;
const EDIT_BYTES: usize = 60;
const CURSOR_BYTES: usize = 40;

/// For each relay in `at`.
#[derive(Clone, Copy, Default)]
pub struct Rates {
    pub at: RelaySet,
    pub records_per_s: f64,
    pub cursors_per_s: f64,
    pub pings_per_s: f64,
}

pub struct People {
    pub records: usize,
    rng: Rng,
    relays: [Locals; 5],
}

/// The devices at one relay.
#[derive(Default)]
struct Locals {
    people: Vec<Person>,
    /// For each of them, the sum of its own and all earlier ones' weights.
    weights: Vec<f64>,
    pointing: Vec<usize>,
    moves: usize,
}

struct Person {
    session: SessionId,
    device: DeviceId,
    board: BoardId,
    edits: u64,
    base: Option<BaseId>,
    patches: u32,
}

impl People {
    pub fn gather(cluster: &mut Cluster) -> People {
        let mut people = People { records: 0, rng: Rng::seed_from_u64(2), relays: Default::default() };
        let foundings: Vec<_> = (0..TEAMS).map(|number| people.connect_team(cluster, number)).collect();
        for (relay, session, request) in foundings {
            cluster.send(relay, session, &ToRelay::Request(request));
            cluster.step();
        }
        people.play(cluster, &Rates::default(), 1_000);
        for (relay, locals) in RelayId::ALL.into_iter().zip(&mut people.relays) {
            for Person { session, board, .. } in &locals.people {
                let request = Request::Subscribe {
                    topic: Topic::Board(*board),
                    interest: Interest::Live,
                    opening: None,
                };
                cluster.send(relay, *session, &ToRelay::Request(request));
            }
            locals.pointing = (0..POINTING).map(|_| locals.pick(&mut people.rng)).collect();
        }
        people.play(cluster, &Rates::default(), 1_000);
        people
    }

    pub fn play(&mut self, cluster: &mut Cluster, rates: &Rates, ms: u64) {
        for step in 0..ms {
            let due = |per_s: f64| ((step + 1) * per_s as u64) / 1000 - (step * per_s as u64) / 1000;
            for relay in rates.at.iter() {
                let (locals, rng) = (&mut self.relays[relay.index()], &mut self.rng);
                for _ in 0..due(rates.records_per_s) {
                    let writer = locals.pick(rng);
                    let writer = &mut locals.people[writer];
                    cluster.send(relay, writer.session, &writer.edit(rng));
                    self.records += 1;
                }
                for _ in 0..due(rates.cursors_per_s) {
                    let mover = locals.next_mover(rng);
                    cluster.send(relay, mover.session, &mover.point(rng));
                }
                for _ in 0..due(rates.pings_per_s) {
                    let viewer = &locals.people[rng.random_range(0..locals.people.len())];
                    cluster.send(relay, viewer.session, &ToRelay::Ping);
                }
            }
            cluster.step();
        }
    }

    /// Returns the request that founds its group, and who is to send it.
    fn connect_team(&mut self, cluster: &mut Cluster, number: usize) -> (RelayId, SessionId, Request) {
        let (rig, rng) = (&mut cluster.rig, &mut self.rng);
        let size = rng.random_range(if number.is_multiple_of(MEDIUM_EVERY) { 10..=34 } else { 3..=8 });
        let spans = rng.random_bool(SPANNING);
        let connect = |nth: usize| {
            let relay = (number + if spans { rng.random_range(0..3) } else { 0 }) % 5;
            let user = (7 * number + nth) as u8;
            rig.connect(node(relay, 0), user);
            rig.run_ms(1);
            let client = rig.clients.pop().unwrap();
            let credential = Credential::issue(&user_key(user), DeviceId(client.key.public().0));
            (client.node.relay, client.session, Identity { credential, key: client.key })
        };
        let members: Vec<_> = (0..size).map(connect).collect();
        let adds = members[1..].iter().map(|(.., identity)| Action::Add {
            user: identity.user(),
            role: Role::Editor,
            packages: vec![Keyring::new(identity, rng).last_resort().clone()],
            revocations: Vec::new(),
        });
        let (_, value) = Member::create(&members[0].2, adds.collect(), 0, rng).unwrap();
        let group = value.group();
        let weight = (FLAT_TOP.max(number / 5) as f64).powf(-SKEW) / size as f64;
        for (relay, session, identity) in &members {
            let Locals { people, weights, .. } = &mut self.relays[relay.index()];
            let (session, device, board) = (*session, identity.device(), group.first_board());
            people.push(Person { session, device, board, edits: 0, base: None, patches: 0 });
            weights.push(weights.last().unwrap_or(&0.0) + weight);
        }
        (members[0].0, members[0].1, Request::Epoch { group, request: EpochRequest::Create(value.to_wire()) })
    }
}

impl Locals {
    fn pick(&self, rng: &mut Rng) -> usize {
        let point = rng.random_range(0.0..self.weights[self.weights.len() - 1]);
        self.weights.partition_point(|sum| *sum <= point)
    }

    fn next_mover(&mut self, rng: &mut Rng) -> &mut Person {
        self.moves += 1;
        if rng.random_bool(1.0 / MOVES_IN_A_ROW) {
            self.pointing[self.moves % POINTING] = self.pick(rng);
        }
        &mut self.people[self.pointing[self.moves % POINTING]]
    }
}

impl Person {
    fn edit(&mut self, rng: &mut Rng) -> ToRelay {
        let record = self.record(Kind::Edit, self.edits, &rng.random::<[u8; EDIT_BYTES]>());
        self.edits += 1;
        let (topic, records) = (Topic::Board(self.board), Records::one(&record));
        ToRelay::Request(Request::Submit { topic, records, resend: false, frees: None })
    }

    fn point(&mut self, rng: &mut Rng) -> ToRelay {
        let sealed = &rng.random::<[u8; CURSOR_BYTES]>();
        let record = match self.base {
            Some(base) => {
                self.patches += 1;
                SignedPatch { base: base.name(), number: self.patches, signature: Signature([1; 64]), sealed }
                    .encode()
            }
            None => {
                let record = self.record(Kind::Presence, 0, sealed);
                self.base = Some(BaseId::of(self.board, &record));
                record
            }
        };
        ToRelay::Request(Request::Presence { board: self.board, record: record.into(), waited_ms: 10 })
    }

    fn record(&self, kind: Kind, sequence: u64, body: &[u8]) -> Vec<u8> {
        let header = Header { kind, epoch: 0, author: self.device, stream: StreamId([0; 8]), sequence };
        encode(&Record::Authored(Authored { header, body, signature: Signature([1; 64]) }))
    }
}
