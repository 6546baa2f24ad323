//! Random attacks by a user and a relay that work together. `HOSTILE_SEEDS=100..200` runs other seeds.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::RngExt;
use rand::seq::IndexedRandom;
use tessellate_group::{Action, Intent};
use tessellate_relay::Limits;
use tessellate_storage::Store;
use tessellate_wire::device::{Freeing, Interest, Opening, Request, Stub};
use tessellate_wire::epoch::{EpochPeerMessage, EpochRequest};
use tessellate_wire::limits::EDIT_MARK;
use tessellate_wire::link::{LinkFrame, Up};
use tessellate_wire::listing::Breadth;
use tessellate_wire::log::{Head, Heads, LogId, Records, Run};
use tessellate_wire::news::{Known, NewsMark};
use tessellate_wire::peer::{BatchEntry, PeerMessage, PledgeMessage, RemovalMark};
use tessellate_wire::receipt::Stored;
use tessellate_wire::record::{Cut, Fence, Header, Kind, Record, SnapshotNotice};
use tessellate_wire::repair::{AskChanges, Mark, RepairMessage, TopicPage};
use tessellate_wire::*;

use crate::arena::{Arena, LIAR, entry, page};
use crate::rig::node;

const QUICK_SEEDS: Range<u64> = 0..20;
const ATTACKS: usize = 80;
const NUMBERS: [u64; 12] =
    [0, 0, 1, 2, 33, 1 << 16, 1 << 32, (1 << 40) - 2, 1 << 40, 1 << 63, u64::MAX - 1, u64::MAX];

#[test]
fn hostile_seeds() {
    let seeds = std::env::var("HOSTILE_SEEDS").map_or(QUICK_SEEDS, |seeds| {
        let (first, end) = seeds.split_once("..").unwrap();
        first.parse().unwrap()..end.parse().unwrap()
    });
    let fails = |seed: &u64| catch_unwind(AssertUnwindSafe(|| attack(*seed))).is_err();
    let failed: Vec<u64> = seeds.filter(fails).inspect(|seed| println!("seed {seed} failed")).collect();
    assert_eq!(failed, []);
}

pub struct Attacker {
    pub arena: Arena,
    /// A seed keeps to a few of each, so that its attacks build on each other.
    topics: Vec<Topic>,
    places: Heads,
}

fn attack(seed: u64) {
    let mut limits = Limits { trim_grace_s: seed % 2, snapshot_after_records: 50, ..Limits::default() };
    if seed % 5 == 4 {
        limits.group_stored_bytes = 2 << 20;
    }
    let mut arena = Arena::new(seed, limits);
    arena.take_over_relay();
    let (group, unknown) = (arena.group, GroupId([9; 32]));
    let others = [
        Topic::Intents(group),
        Topic::Intents(unknown),
        Topic::Blob(group.first_board(), BlobId::Long([1; 32])),
        arena.keys(),
    ];
    let mut topics = vec![arena.board(), others[seed as usize / 2 % others.len()]];
    if seed % 20 >= 16 {
        topics[0] = Topic::Board(BoardId { group, key: BoardKey([1; 16]) });
        topics.push(Topic::Group(group));
    }
    let mut attacker = Attacker { arena, topics, places: Vec::new() };
    attacker.places = (0..3).map(|_| (attacker.log(), attacker.new_head())).collect();
    for _ in 0..ATTACKS {
        let topic = attacker.pick(&attacker.topics.clone());
        match attacker.pick(&[0, 0, 0, 1, 2, 2, 2, 3, 4]) {
            0 => attacker.submit(topic),
            1 => attacker.ask_as_device(topic),
            2 => attacker.offer(topic),
            3 => attacker.send_batch(topic),
            _ => attacker.tell_as_peer(topic),
        }
        if seed % 3 == 2 {
            attacker.attack_epochs();
        }
        attacker.arena.rest_briefly();
    }
    if seed % 4 == 1 {
        attacker.attack_repair();
    }
    attacker.arena.check_service();
}

impl Attacker {
    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options.choose(&mut self.arena.rig.rng).unwrap().clone()
    }

    pub fn number(&mut self) -> u64 {
        self.pick(&NUMBERS)
    }

    /// Mostly a few, and now and then `most`.
    pub fn count(&mut self, most: usize) -> usize {
        self.pick(&[0, 1, 1, 1, 1, 1, 2, 2, 2, 3, most.min(40), most])
    }

    fn log(&mut self) -> LogId {
        let log =
            LogId { relay: self.pick(&[LIAR, LIAR, LIAR, RelayId::ALL[0]]), run: self.pick(&[7, 7, 8]) };
        self.pick(&[log, log, log, log, log.branch(&Hash::ZERO), log.graft(&Hash::ZERO)])
    }

    fn new_head(&mut self) -> Head {
        Head { position: self.number(), hash: self.pick(&[Hash::ZERO, Hash([7; 32]), Hash([7; 32])]) }
    }

    /// One of the seed's own, the start of a log, or where one that the first relay holds begins or ends.
    fn place(&mut self, topic: Topic) -> (LogId, Head) {
        let held = self.arena.rig.nodes.get_mut(&node(0, 0)).unwrap().store_mut().logs(&topic);
        let mut places = [self.places.clone(), vec![(self.log(), Head::START)]].concat();
        if !held.is_empty() {
            let span = self.pick(&held);
            places.extend([span.head, span.head, span.base].map(|head| (span.log, head)));
        }
        self.pick(&places)
    }

    fn heads(&mut self, topic: Topic, most: usize) -> Heads {
        let (count, repeats) = (self.count(most), self.pick(&[false, true]));
        let mut heads: Heads = (0..count.min(3)).map(|_| self.place(topic)).collect();
        while heads.len() < count {
            heads.push(if repeats { heads[0] } else { self.arena.made_up_head() });
        }
        heads
    }

    pub fn body(&mut self) -> Vec<u8> {
        vec![self.arena.rig.rng.random(); self.pick(&[0, 1, 100, 100, 60_000])]
    }

    /// What a device may put in the topic.
    fn records(&mut self, topic: Topic) -> Vec<Vec<u8>> {
        let (author, key) = (self.arena.mal.identity.device(), self.arena.mal.identity.key.clone());
        let (epoch, sequence, mut stream) = (self.pick(&[0, 0, u64::MAX]), self.number(), StreamId([0; 8]));
        stream.0[..2].copy_from_slice(EDIT_MARK);
        let signed = |kind, sequence, body: &[u8]| {
            Record::author(&topic, Header { kind, epoch, author, stream, sequence }, body, &key)
        };
        match topic {
            Topic::Board(_) if self.pick(&[true, true, false]) => {
                let releases = vec![BlobId::Long([1; 32]); self.count(1_000)];
                let (blob, bytes) = (BlobId::Long(self.arena.rig.rng.random()), self.number());
                let notice = encode(&SnapshotNotice {
                    inputs: None,
                    is_urgent: false,
                    holds: Vec::new(),
                    tally: tessellate_wire::Hash::ZERO,
                    blob,
                    bytes,
                    covers: self.heads(topic, 900),
                    releases,
                    awaits: Default::default(),
                });
                (0..self.pick(&[1, 2, 2])).map(|sequence| signed(Kind::Snapshot, sequence, &notice)).collect()
            }
            Topic::Board(_) => vec![signed(Kind::Edit, sequence, &self.body())],
            Topic::Blob(..) => vec![signed(Kind::Chunk, sequence, &self.body())],
            Topic::Intents(group) => {
                let action = Action::SetTitle { epoch: self.number(), sealed: self.body().into() };
                let Arena { mal, rig, .. } = &mut self.arena;
                vec![Intent::sign(&mal.identity, group, epoch, action, &mut rig.rng).record().to_vec()]
            }
            Topic::Keys(_) | Topic::Inbox(_) | Topic::Group(_) | Topic::Lifts(_) => {
                let spared = self.count(1_900);
                vec![self.arena.revocation(spared)]
            }
        }
    }

    /// Distinct ones or repeats, up to a megabyte.
    fn many_records(&mut self, topic: Topic) -> Vec<Vec<u8>> {
        let (mut records, first, repeats) =
            (Vec::new(), self.records(topic), self.pick(&[false, false, true]));
        for _ in 0..self.count(300).max(1) {
            if records.iter().map(Vec::len).sum::<usize>() < 1 << 20 {
                records.extend(if repeats { first.clone() } else { self.records(topic) });
            }
        }
        records
    }

    fn cut(&mut self, topic: Topic) -> Vec<u8> {
        let (group, mut bases) = (topic.group().unwrap_or(self.arena.group), self.heads(topic, 1_400));
        bases.retain(|(log, _)| log.relay == LIAR && !log.is_branch());
        encode(&Record::Cut(self.arena.rig.signer(LIAR).sign(Cut { group, bases })))
    }

    fn run(&mut self, topic: Topic) -> Run {
        let (log, after) = self.place(topic);
        let records = match self.pick(&[0, 0, 1, 2, 3, 3, 4]) {
            0 => self.many_records(topic),
            1 => vec![self.cut(topic)],
            2 => {
                let fence = Fence {
                    board: self.arena.group.first_board(),
                    epoch: self.number(),
                    heads: self.heads(topic, 1_400),
                };
                vec![encode(&Record::Fence(self.arena.rig.signer(LIAR).sign(fence)))]
            }
            3 => vec![vec![1; self.pick(&[1, 65_536])], vec![self.arena.rig.rng.random()]],
            _ => vec![vec![]; self.count(20_000)],
        };
        Run { log, after, records: records.into_iter().collect() }
    }

    fn submit(&mut self, topic: Topic) {
        let records = self.many_records(topic);
        self.arena.submit(topic, records);
    }

    fn known(&mut self) -> Vec<Known> {
        let mark = Some(NewsMark { boot: self.number(), position: self.number() });
        let own = Known { group: self.arena.group, epoch: Some(self.number()), mark };
        let unknown =
            (0..self.count(2_000)).map(|_| Known { group: GroupId(self.arena.rig.rng.random()), ..own });
        let mut groups: Vec<Known> = unknown.collect();
        groups.extend(vec![own; self.count(2)]);
        groups.sort_by_key(|known| known.group);
        groups
    }

    fn request(&mut self, topic: Topic) -> Request {
        let (group, user, nonce) = (self.arena.group, self.arena.mal.identity.user(), self.number());
        match self.pick(&[0, 1, 2, 3, 4, 5, 6, 7]) {
            3..7 if matches!(topic, Topic::Group(_)) => {
                Request::AskNews { relay: self.pick(&RelayId::ALL), nonce, groups: self.known() }
            }
            0 => Request::Subscribe {
                topic,
                interest: self.pick(&[Interest::Live, Interest::Hint]),
                opening: self.pick(&[false, true]).then(|| {
                    let (cursor, max_bytes) = (self.heads(topic, 50_000), self.number() as u32);
                    let relays = RelayId::ALL.into_iter().collect();
                    Box::new(Opening {
                        epoch: Some(nonce),
                        cursor,
                        max_bytes,
                        nonce,
                        relays,
                        is_routine: false,
                        was_live: nonce % 2 == 0,
                        has_edits: nonce % 3 == 0,
                    })
                }),
            },
            1 => Request::Fetch { topic, cursor: self.heads(topic, 50_000), max_bytes: self.number() as u32 },
            2 => Request::AskWitnesses {
                topic,
                nonce,
                relays: RelayId::ALL.into_iter().collect(),
                is_routine: false,
            },
            3 => Request::Lookup { user, nonce, breadth: Breadth::Nearest },
            4 => {
                let stub = {
                    let record = self.records(topic).remove(0);
                    let true_one = Stub::of(&Record::digest(&topic, &record), &record);
                    Stub { bytes: [true_one.bytes, self.number() as u32][self.count(2) % 2], ..true_one }
                };
                Request::Recall { topic, stubs: vec![stub; self.count(64)] }
            }
            5 => Request::Epoch { group, request: EpochRequest::Fetch { from: nonce, leaf: None } },
            6 => {
                let frees = Freeing { backlog_bytes: nonce % 2 * self.number(), is_urgent: nonce % 3 > 0 };
                let records = self.records(topic).into_iter().collect();
                Request::Submit { topic, records, resend: true, frees: Some(frees) }
            }
            _ => Request::Submit {
                topic,
                records: self.records(topic).into_iter().collect(),
                resend: true,
                frees: None,
            },
        }
    }

    fn ask_as_device(&mut self, topic: Topic) {
        let request = self.request(topic);
        for _ in 0..self.count(100).min((4 << 20) / codec::size_of(&request)) {
            self.arena.request(self.arena.client, request.clone());
        }
    }

    fn offer(&mut self, topic: Topic) {
        let runs: Vec<Run> = (0..self.count(3)).map(|_| self.run(topic)).collect();
        let mut trimmed = self.heads(topic, 10_000);
        if self.pick(&[false, true]) {
            trimmed.splice(..0, runs.iter().map(|run| (run.log, run.after)));
        }
        let snapshots: Records = match topic {
            Topic::Intents(_) => (0..self.count(20)).map(|_| self.cut(topic)).collect(),
            _ => self.many_records(topic).into_iter().collect(),
        };
        let page = TopicPage { snapshots, ..page(topic, trimmed, runs) };
        let copies = self.count(1_000).clamp(1, (7 << 20) / codec::size_of(&page));
        self.arena.offer(vec![page; copies]);
    }

    fn send_batch(&mut self, topic: Topic) {
        let mut entries = Vec::new();
        for _ in 0..self.count(3) {
            let builds_on =
                self.heads(topic, 50_000).into_iter().map(|(log, head)| (log, head.position)).collect();
            let revoked = self.pick(&[0, 0, 0, u64::MAX]);
            entries.push(BatchEntry {
                builds_on,
                revoked: RemovalMark::committed(revoked),
                ..entry(topic, self.run(topic))
            });
        }
        self.arena.tell_all(&self.arena.batch(entries));
    }

    fn tell_as_peer(&mut self, topic: Topic) {
        let (id, group) = (self.number(), self.arena.group);
        let message = match self.pick(&[0, 0, 1, 2, 3, 4, 5, 6, 7]) {
            4.. if matches!(topic, Topic::Group(_)) => {
                PeerMessage::AskNews { session: id, nonce: id, groups: self.known() }
            }
            0 => {
                let heads = self.heads(topic, 50_000);
                self.arena.witness(topic, heads)
            }
            1 => {
                let cursors = vec![(topic, self.heads(topic, 1_000)); self.count(100)];
                PeerMessage::Repair(RepairMessage::Pull {
                    id,
                    is_urgent: true,
                    cursors,
                    in_bucket: None,
                    further: 0,
                    endpoint: None,
                })
            }
            2 => {
                let since = Some(Mark { boot: self.number(), sequence: id, listing_from: Some(self.body()) });
                let shards = self.number() as u16..self.number() as u16;
                let ask = AskChanges {
                    id,
                    shards: shards.into(),
                    stored: since.clone(),
                    since,
                    up_to_now: true,
                    followed: Default::default(),
                };
                PeerMessage::Repair(RepairMessage::AskChanges(ask))
            }
            3 => {
                let (device, user) = (self.arena.mal.identity.device(), self.arena.mal.identity.user());
                let request = Up::Request { session: id, device, user, request: self.request(topic) };
                let messages = vec![request, Up::PassedOn { bytes: self.number() }];
                PeerMessage::Up(LinkFrame { link: self.arena.rig.rng.random(), sequence: 0, messages })
            }
            4 => PeerMessage::Pledge(PledgeMessage::AskCopied { id, age_us: self.number() }),
            5 => {
                let stored =
                    Stored { root: Hash::ZERO, except: vec![id as u16; self.count(2_000)], stale: vec![] };
                PeerMessage::Receipt(self.arena.rig.signer(LIAR).sign(stored))
            }
            6 => PeerMessage::Epoch(EpochPeerMessage::Fetch { group, from: id }),
            _ => {
                let (value, hears) = (Hash::ZERO, RelayId::ALL.into_iter().collect());
                PeerMessage::Epoch(EpochPeerMessage::Holds { group, epoch: id, value, hears })
            }
        };
        (0..self.count(3)).for_each(|_| self.arena.tell_all(&message));
    }
}
