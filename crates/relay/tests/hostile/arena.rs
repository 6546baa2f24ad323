//! Five relays, a user with a group of its own, and the means to speak as that user or as the fifth relay.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tessellate_group::{Action, Identity, Intent, Keyring, Mail, Member, Revocation};
use tessellate_relay::{Boot, Limits};
use tessellate_storage::Store;
use tessellate_wire::crypto::usage::signatures_of_this_thread;
use tessellate_wire::device::{Interest, Request, ToDevice, ToRelay};
use tessellate_wire::epoch::EpochRequest;
use tessellate_wire::identity::Credential;
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tessellate_wire::log::{Head, Heads, LogId, Records, Run};
use tessellate_wire::merkle::Tree;
use tessellate_wire::peer::{Batch, BatchEntry, Health, Lane, PeerMessage, Pong};
use tessellate_wire::receipt::{Holds, Taken, Witness};
use tessellate_wire::record::{Header, Kind, Record, SnapshotNotice};
use tessellate_wire::repair::{Changes, Holding, Mark, NotePlace, RepairMessage, TopicPage};
use tessellate_wire::*;

use crate::device::Device;
use crate::metered::Metered;
use crate::rig::{Rig, inbox, node, user_key};

pub const LIAR: RelayId = RelayId::ALL[4];
/// What a signature counts for, in bytes. The scheduler takes it for as much.
const SIGNATURE_BYTES: usize = 8 << 10;
/// In one turn, a relay may do this much, and this much more for each byte that they were just sent.
const FREE_WORK: usize = 64 << 20;
const WORK_PER_BYTE: usize = 256;
/// Work that neither reads nor signs shows only in the thread's processor time. Sound turns take a twentieth of this.
const LONGEST_TURN: Duration = Duration::from_secs(5);

pub struct Arena {
    pub rig: Rig<Metered>,
    /// The group's founder, and its connection to the first relay.
    pub mal: Device,
    pub client: usize,
    pub group: GroupId,
    /// What the liar answers to the next pull of each topic, by each relay.
    offers: BTreeMap<(NodeId, Topic), Vec<TopicPage>>,
    /// The pages that it answers the next questions about its notes with.
    pub notes: Vec<Records>,
    /// Since the relays last came to rest.
    sent_bytes: usize,
}

impl Arena {
    pub fn new(seed: u64, limits: Limits) -> Arena {
        Arena::with(Rig::on_disks(seed, [1; 5], limits), |_| vec![])
    }

    /// `founding` gives the group's first changes.
    pub fn with(mut rig: Rig<Metered>, founding: impl FnOnce(&mut Rig<Metered>) -> Vec<Action>) -> Arena {
        rig.are_jobs_slow = true;
        let actions = founding(&mut rig);
        let (client, mut mal) = connect(&mut rig, 0, 1);
        let (member, value) = Member::create(&mal.identity, actions, 0, &mut rig.rng).unwrap();
        mal.member = Some(member);
        let group = value.group();
        let mut arena =
            Arena { rig, mal, client, group, offers: BTreeMap::new(), notes: Vec::new(), sent_bytes: 0 };
        arena.request(client, Request::Epoch { group, request: EpochRequest::Create(value.to_wire()) });
        arena.run_ms(300);
        // A node that has just started puts a group's first request off, and this client never repeats one.
        arena.rest();
        arena
    }

    pub fn board(&self) -> Topic {
        Topic::Board(self.group.first_board())
    }

    pub fn keys(&self) -> Topic {
        Topic::Keys(self.mal.identity.user())
    }

    /// Has the founder commit a change.
    pub fn commit(&mut self, action: Action) {
        let (group, epoch) = (self.group, self.mal.epoch().unwrap());
        self.request(
            self.client,
            Request::Subscribe { topic: self.board(), interest: Interest::Live, opening: None },
        );
        let intent = Intent::sign(&self.mal.identity, group, epoch, action, &mut self.rig.rng);
        self.submit(Topic::Intents(group), [intent.record()]);
        for _ in 0..10_000 {
            self.run_ms(1);
            let (federation, mut requests) = (self.rig.charter.federation.clone(), Vec::new());
            for message in std::mem::take(&mut self.rig.clients[self.client].got) {
                if let ToDevice::Epoch { reply, .. } = message {
                    requests.extend(self.mal.handle(&federation, group, reply, &mut self.rig.rng));
                }
            }
            if self.mal.epoch() > Some(epoch) {
                return self.run_ms(100);
            }
            requests.extend(self.mal.poll(
                &self.rig.charter.federation,
                Clock { now: self.rig.now, unix_s: 0 },
                &mut self.rig.rng,
            ));
            requests
                .into_iter()
                .for_each(|request| self.request(self.client, Request::Epoch { group, request }));
        }
        panic!("the change was not committed");
    }

    pub fn record(&mut self, topic: Topic, kind: Kind, sequence: u64, body: &[u8]) -> Vec<u8> {
        let (author, stream) = (self.mal.identity.device(), StreamId(self.rig.rng.random()));
        Record::author(
            &topic,
            Header { kind, epoch: 0, author, stream, sequence },
            body,
            &self.mal.identity.key,
        )
    }

    /// The two records by which a board's only writer confirms a snapshot.
    pub fn notices(&mut self, covers: Heads, releases: usize) -> [Vec<u8>; 2] {
        let rng = &mut self.rig.rng;
        let releases = (0..releases).map(|_| BlobId::Long(rng.random())).collect();
        let body = encode(&SnapshotNotice {
            inputs: None,
            is_urgent: false,
            holds: Vec::new(),
            tally: tessellate_wire::Hash::ZERO,
            blob: BlobId::Long(rng.random()),
            bytes: 1000,
            covers,
            releases,
            awaits: Default::default(),
        });
        [0, 1].map(|sequence| self.record(self.board(), Kind::Snapshot, sequence, &body))
    }

    /// Of a device that does not exist.
    pub fn revocation(&mut self, spared: usize) -> Vec<u8> {
        let (device, spared) = (DeviceId(self.rig.rng.random()), vec![DeviceId([0; 32]); spared]);
        let mail = Mail::Revocation(Revocation::sign(&self.mal.identity, device, spared));
        self.record(self.keys(), Kind::Mail, 0, &encode(&mail))
    }

    /// Of a log that does not exist.
    pub fn made_up_head(&mut self) -> (LogId, Head) {
        (LogId::fresh(LIAR, &mut self.rig.rng), Head { position: 1, hash: Hash(self.rig.rng.random()) })
    }

    pub fn submit(&mut self, topic: Topic, records: impl IntoIterator<Item: AsRef<[u8]>>) {
        self.request(
            self.client,
            Request::Submit { topic, records: records.into_iter().collect(), resend: true, frees: None },
        );
    }

    pub fn request(&mut self, client: usize, request: Request) {
        let frame = encode(&ToRelay::Request(request));
        self.metered(frame.len(), |rig| rig.send_frame(client, &frame));
    }

    pub fn refusals(&self, client: usize) -> Vec<Refusal> {
        let refusal = |message: &ToDevice| match message {
            ToDevice::Refused { refusal, .. } => Some(refusal.clone()),
            _ => None,
        };
        self.rig.clients[client].got.iter().filter_map(refusal).collect()
    }

    /// The test speaks for the fifth relay from now on.
    pub fn take_over_relay(&mut self) {
        self.rig.take_out(node(4, 0));
    }

    pub fn tell_all(&mut self, message: &PeerMessage) {
        (0..4).for_each(|relay| self.tell(node(relay, 0), message));
    }

    pub fn tell(&mut self, to: NodeId, message: &PeerMessage) {
        let frame = encode(message);
        assert!(frame.len() <= MAX_FRAME_BYTES, "the test has made too large a frame");
        self.metered(frame.len(), |rig| {
            rig.nodes.get_mut(&to).unwrap().handle_peer_frame(node(4, 0), Lane::Control, &frame)
        });
    }

    pub fn batch(&self, entries: Vec<BatchEntry>) -> PeerMessage {
        let records =
            entries.iter().flat_map(|entry| entry.run.records.iter().map(|one| (&entry.topic, one)));
        let root = Tree::new(Record::digests(records)).root();
        let taken = self.rig.signer(LIAR).sign(Taken { root, except: vec![] });
        PeerMessage::Batch(
            Batch {
                is_outline: false,
                entries,
                taken,
                hurried: RelaySet::default(),
                excused: RelaySet::default(),
            }
            .into(),
        )
    }

    pub fn witness(&self, topic: Topic, heads: Heads) -> PeerMessage {
        let holds = Holds {
            topic,
            nonce: 0,
            epoch: None,
            heads,
            snapshots: vec![],
            emptied: vec![],
            rootless: vec![],
            is_durable: true,
        };
        let asker = peer::Asker { session: 0, pace: link::Pace::Now };
        PeerMessage::Witness { asker, witness: Witness::sign(&self.rig.signer(LIAR), holds) }
    }

    /// Makes every relay pull the pages' topic, and answers with them.
    pub fn offer(&mut self, pages: Vec<TopicPage>) {
        let (topic, bait) = (pages[0].holding.topic, self.made_up_head());
        self.offers.extend((0..4).map(|relay| ((node(relay, 0), topic), pages.clone())));
        self.tell_all(&self.witness(topic, vec![bait]));
        self.run_ms(150);
    }

    pub fn run_ms(&mut self, ms: u64) {
        for _ in 0..ms {
            self.metered(0, |rig| rig.run_ms(1));
            // A node that was taken out may have had a frame on its way, and cannot be answered.
            self.rig.undelivered.retain(|(from, _)| self.rig.nodes.contains_key(from));
            for (from, frame) in std::mem::take(&mut self.rig.undelivered) {
                codec::messages(&frame).for_each(|message| self.answer_as_liar(from, message.unwrap()));
            }
        }
        assert!(self.rig.largest_frame <= MAX_FRAME_BYTES, "a frame would close its trunk");
    }

    /// What was sent so far pays for no more work.
    pub fn rest(&mut self) {
        self.run_ms(400);
        self.rest_briefly();
    }

    pub fn rest_briefly(&mut self) {
        self.run_ms(100);
        self.sent_bytes = 0;
    }

    pub fn stored_bytes(&mut self, relay: usize, topic: Topic) -> usize {
        let store = self.rig.nodes.get_mut(&node(relay, 0)).unwrap().store_mut();
        let logs = store.logs(&topic).into_iter();
        let runs = logs.filter_map(|span| store.read(&topic, span.log, span.base.position, usize::MAX));
        runs.map(|run| run.records.0.len()).sum()
    }

    pub fn restart_all(&mut self) {
        for id in self.rig.nodes.keys().copied().collect::<Vec<_>>() {
            let store = self.rig.take_out(id).store_mut().reopened();
            self.rig.start(id, store, Boot::Current);
        }
        self.run_ms(3000);
    }

    pub fn reconnect(&mut self) {
        self.client = self.rig.dial(node(0, 0));
        self.rig.clients[self.client].key = self.mal.identity.key.clone();
        self.rig.greet(self.client, 1);
        self.run_ms(5);
    }

    /// Another user's record is saved, before and after every relay has started again from its disk.
    pub fn check_service(&mut self) {
        for is_restarted in [false, true] {
            if is_restarted {
                self.restart_all();
            }
            let client = self.rig.connect(node(1, 0), 200);
            let digest = self.rig.submit(client, inbox(200), 100, false);
            self.run_ms(300);
            assert!(self.rig.saved(client, 2).contains(&digest), "another user's record was not saved");
        }
    }

    fn answer_as_liar(&mut self, from: NodeId, message: PeerMessage) {
        let answer = match message {
            PeerMessage::Ping { sent_us, .. } => PeerMessage::Pong(Pong {
                troubles: Default::default(),
                release: tessellate_wire::Release::own(),
                sent_us,
                can_vote: false,
                is_repaired: true,
                is_level: true,
                health: Health::default(),
                takes_batches: false,
                unix_s: None,
            }),
            PeerMessage::Repair(RepairMessage::Pull { id, cursors, .. }) => {
                let offered = |(topic, _): (Topic, Heads)| {
                    self.offers.remove(&(from, topic)).unwrap_or_else(|| vec![page(topic, vec![], vec![])])
                };
                let pages = cursors.into_iter().flat_map(offered).collect();
                PeerMessage::Repair(RepairMessage::Pulled { id, pages })
            }
            PeerMessage::Repair(RepairMessage::AskChanges(ask)) if !self.notes.is_empty() => {
                let next = Mark { boot: 0, sequence: 0, listing_from: None };
                let changes = Changes {
                    is_afresh: false,
                    id: ask.id,
                    holdings: vec![],
                    next,
                    complete_age_us: Some(0),
                    fill: Default::default(),
                };
                PeerMessage::Repair(RepairMessage::Changes(changes))
            }
            PeerMessage::Repair(RepairMessage::AskNotes { id, .. }) => {
                let Some(notes) = self.notes.pop() else { return };
                PeerMessage::Repair(RepairMessage::Notes { id, notes, next: Some(NotePlace::FIRST) })
            }
            _ => return,
        };
        self.tell(from, &answer);
    }

    fn metered(&mut self, sent_bytes: usize, turn: impl FnOnce(&mut Rig<Metered>)) {
        let signatures =
            |rig: &Rig<Metered>| (signatures_of_this_thread().1 - rig.signatures_in_jobs) as usize;
        let busiest =
            |rig: &mut Rig<Metered>| rig.nodes.values_mut().map(|node| node.store_mut().take_work()).max();
        self.sent_bytes += sent_bytes;
        busiest(&mut self.rig);
        let (checked, began, jobs) = (signatures(&self.rig), processor_time(), self.rig.signatures_in_jobs);
        turn(&mut self.rig);
        let done = busiest(&mut self.rig).unwrap() + (signatures(&self.rig) - checked) * SIGNATURE_BYTES;
        let took = processor_time() - began;
        let sent = self.sent_bytes;
        assert!(done <= FREE_WORK + WORK_PER_BYTE * sent, "too much work: {done} bytes for {sent} sent");
        assert!(
            took < LONGEST_TURN || self.rig.signatures_in_jobs > jobs,
            "too much work: a turn of {took:?}"
        );
    }
}

fn processor_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

/// A new device of the user.
pub fn connect(rig: &mut Rig<Metered>, relay: usize, user: u8) -> (usize, Device) {
    let client = rig.connect(node(relay, 0), user);
    let key = rig.clients[client].key.clone();
    let mut device = Device::new(&mut rig.rng);
    device.identity =
        Identity { credential: Credential::issue(&user_key(user), DeviceId(key.public().0)), key };
    device.keyring = Keyring::new(&device.identity, &mut rig.rng);
    rig.run_ms(5);
    (client, device)
}

/// Its heads are where its runs end.
pub fn page(topic: Topic, trimmed: Heads, runs: Vec<Run>) -> TopicPage {
    let end =
        |run: &Run| run.after.followed_by(&Record::digests(run.records.iter().map(|one| (&topic, one))));
    let heads = runs.iter().map(|run| (run.log, end(run))).chain(trimmed.clone()).collect();
    let holding = Holding { topic, epoch: None, heads };
    TopicPage {
        holding,
        trimmed,
        snapshots: Records::default(),
        runs,
        revoked: Default::default(),
        objects: Vec::new(),
    }
}

pub fn entry(topic: Topic, run: Run) -> BatchEntry {
    BatchEntry { topic, run, builds_on: Default::default(), revoked: Default::default() }
}
