//! The relay as an origin: it numbers devices' records, sends them out in batches and collects receipts.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::device::ToDevice;
use tessellate_wire::limits::{MAX_BATCH_RECORDS, SAVED_RELAYS, SETTLED_RELAYS};
use tessellate_wire::link::Pace;
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::merkle::{Proof, Tree};
use tessellate_wire::packed::Packer;
use tessellate_wire::peer::{Batch, BatchEntry, BatchNews, Instalment, Lane, PeerMessage, Seal};
use tessellate_wire::receipt::{Receipt, SavedProof, Stored, Taken};
use tessellate_wire::{Hash, Map, NodeId, RelaySet, Shards, Time, Topic, decode, encode};

use super::open_batch::{Leaf, OpenBatch, Size};
use super::pledges::Pledges;
use super::progress::Progress;
use super::signers::{RECORDS_TO_EXCUSE, to_excuse, to_hurry};
use crate::beats::Haste;
use crate::context::Context;
use crate::owner::Shared;
use crate::owner::serving::downlinks::Downlinks;
use crate::owner::timers::{BATCH_LIFE, EXCUSED_FOR, QUEUED_BATCH_LIFE, TOLERATED_QUEUE, WINDOW};
use crate::peers::Peer;
use crate::timers::{LATE, PAUSE};

const MAX_SENT_BYTES: usize = 256 << 20;
/// A larger run takes longer to travel than it waits for its batch.
const MAX_FORWARD_BYTES: usize = 16 << 10;

pub struct Origin {
    log: LogId,
    /// Otherwise the node is short of time, and a topic's records should share an entry.
    pub is_forwarding: bool,
    /// One for each set of peers, since every peer must get a batch whole to compute its root. Repeats have their own.
    open: Vec<OpenBatch>,
    /// Of the batch that was sealed last.
    last_size: Size,
    batched: usize,
    packer: Packer,
    sent: Map<Hash, SentBatch>,
    sent_order: VecDeque<(Time, Hash)>,
    sent_bytes: usize,
    /// Those of the last `WINDOW` that are repeats.
    repeats: VecDeque<(Time, Hash)>,
    progress: BTreeMap<NodeId, Progress>,
}

struct SentBatch {
    tree: Tree,
    authors: Vec<Author>,
    receipts: Vec<Receipt>,
    /// What this node would sign if peers covered every leaf.
    own: Stored,
    /// The leaves that it would sign for and no peer has.
    unbacked: Vec<u16>,
    message: Bytes,
    outline: Option<Bytes>,
    sent_whole_to: RelaySet,
    /// The spared peers that have it, and have not signed.
    copied_by: RelaySet,
    /// The peers that were told that they need not sign, and have not been asked since.
    excused: RelaySet,
    sent_at: Time,
    peers: SmallVec<[NodeId; 4]>,
    /// Peers that have yet to answer, and when each was last sent the batch.
    unanswered: SmallVec<[(NodeId, Option<Time>); 4]>,
}

struct Author {
    session: u64,
    leaves: SmallVec<[u16; 8]>,
    is_told: bool,
    /// It has sent a chunk or a lift. What names the blob, or ends the add, must wait for the last receipt.
    awaits_settling: bool,
    /// The fewest relays that cover any of its leaves.
    signers: usize,
}

impl Origin {
    pub fn new(log: LogId) -> Origin {
        Origin {
            log,
            is_forwarding: true,
            open: Vec::new(),
            last_size: Size::default(),
            batched: 0,
            packer: Packer::default(),
            sent: Map::default(),
            sent_order: VecDeque::new(),
            sent_bytes: 0,
            repeats: VecDeque::new(),
            progress: BTreeMap::new(),
        }
    }

    /// How many records have been put in batches since the last call.
    pub fn take_batched_count(&mut self) -> usize {
        std::mem::take(&mut self.batched)
    }

    pub fn has_open_batch(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn is_saturated(&self) -> bool {
        self.sent_bytes > MAX_SENT_BYTES
    }

    /// How many repeated records await a second receipt. Old ones do not count, since theirs may never come.
    pub fn awaited_repeats(&self, now: Time) -> usize {
        let open = self.open.iter().filter(|batch| batch.is_repeat).map(OpenBatch::record_count);
        let recent = self.repeats.iter().filter(|(sent_at, _)| now - *sent_at <= WINDOW);
        let authors = recent.filter_map(|(_, root)| self.sent.get(root)).flat_map(|batch| &batch.authors);
        open.chain(authors.filter(|it| it.signers < SAVED_RELAYS).map(|it| it.leaves.len())).sum()
    }

    /// How long batches queue for the peer. Zero unless it is live.
    pub fn lateness(&self, cx: &Context, peer: NodeId) -> Duration {
        let lateness = || self.progress.get(&peer)?.lateness(cx.now(), cx.peers.round_trip(peer)?);
        lateness().unwrap_or_default()
    }

    pub fn news_for(&self, cx: &Context, peer: NodeId) -> BatchNews {
        let missed = self.progress.get(&peer).map_or(0, |progress| progress.missed);
        BatchNews { missed, late_ms: self.lateness(cx, peer).as_millis() as u16 }
    }

    /// Gives up on old batches. Sends those that a peer missed and an author needs. One that seems lost may only be
    /// late, so its outline asks for the receipt, and a peer that lacks the records pulls them.
    pub fn tick(&mut self, cx: &mut Context) {
        let now = cx.now();
        while let Some(&(sent, root)) = self.sent_order.front()
            && now - sent > self.life_of(&root)
        {
            self.sent_order.pop_front();
            let Some(batch) = self.sent.get(&root).filter(|batch| batch.sent_at == sent) else { continue };
            (0..batch.unsaved_authors()).for_each(|_| cx.counters.time_to_save.record(now - sent));
            let sent_to = batch.unanswered.iter().filter(|(_, sent_at)| sent_at.is_some());
            for (peer, _) in sent_to.filter(|(peer, _)| !batch.copied_by.contains(peer.relay)) {
                self.progress.entry(*peer).or_default().missed += 1;
            }
            self.forget(&root);
        }
        self.repeats.retain(|(sent_at, _)| now - *sent_at <= WINDOW);
        self.progress.retain(|peer, _| cx.peers.get(*peer).is_some());
        for (node, progress) in &mut self.progress {
            progress.is_congested = cx.peers.is_trunk_full(*node);
            progress.are_others_congested = cx.health.is_congested;
            if cx.peers.round_trip(*node).is_none() {
                progress.start_over();
            }
        }
        for (_, root) in &self.sent_order {
            let Some(batch) = self.sent.get_mut(root) else { continue };
            let peers = cx.peers.enough_of(batch.peers.iter().copied());
            let is_unsaved = batch.unsaved_authors() > 0;
            let needs_spared = batch.needs_spared(&peers, now);
            for (peer, sent_at) in &mut batch.unanswered {
                let has_copied = batch.copied_by.contains(peer.relay);
                let is_needed_after_all =
                    has_copied && batch.excused.contains(peer.relay) && !batch.authors.is_empty();
                if has_copied && !needs_spared && !is_needed_after_all {
                    continue;
                }
                let progress = self.progress.entry(*peer).or_default();
                // A full trunk still holds what it was given, and would deliver an old batch too late.
                if progress.is_congested && (sent_at.is_some() || now - batch.sent_at > WINDOW) {
                    continue;
                }
                let Some(&(_, round_trip)) = peers.iter().find(|(recipient, _)| recipient == peer) else {
                    progress.missed += u64::from(sent_at.take().is_some());
                    continue;
                };
                // Sending each batch twice to a peer that is only slow would keep it slow.
                let is_behind = cx.peers.get(*peer).is_some_and(|peer| peer.is_behind);
                let patience = 2 * round_trip + if is_behind { PAUSE } else { LATE };
                let is_lost = |at| match is_needed_after_all {
                    true => now - at > round_trip + EXCUSED_FOR,
                    false => now - at > patience && progress.is_likely_lost(at, now),
                };
                // Old batches would hold up new ones at a slow peer. Authors ask again for a third receipt, in one.
                let is_wanted = is_unsaved || !cx.peers.get(*peer).is_some_and(Peer::is_slow);
                if is_wanted
                    && sent_at.map_or(!batch.authors.is_empty(), is_lost)
                    && progress.admit(now, round_trip, *root, batch.message.len())
                {
                    *sent_at = Some(now);
                    if is_needed_after_all {
                        batch.excused.remove(peer.relay);
                    }
                    let message = match batch.sent_whole_to.insert(peer.relay) {
                        true => &batch.message,
                        false => batch.outline.get_or_insert_with(|| outline_of(&batch.message, &batch.tree)),
                    };
                    cx.send_encoded(*peer, Lane::Live, message, Haste::Hurried);
                }
            }
        }
    }

    /// When the oldest batch was sent whose receipts may yet be passed on.
    pub fn oldest_sent_at(&self) -> Option<Time> {
        self.sent_order.front().map(|(sent_at, _)| *sent_at)
    }

    fn life_of(&self, root: &Hash) -> Duration {
        let is_queued = |(peer, sent_at): &(NodeId, Option<Time>)| {
            sent_at.is_some() && self.progress.get(peer).is_some_and(|progress| progress.is_congested)
        };
        let awaited = self.sent.get(root).filter(|batch| !batch.authors.is_empty());
        if awaited.is_some_and(|batch| batch.unanswered.iter().any(is_queued)) {
            QUEUED_BATCH_LIFE
        } else {
            BATCH_LIFE
        }
    }

    fn forget(&mut self, root: &Hash) {
        self.sent_bytes -= self.sent.remove(root).map_or(0, |batch| batch.message.len());
        assert_eq!(self.sent_bytes == 0, self.sent.is_empty());
    }

    pub fn log(&self) -> LogId {
        self.log
    }

    pub fn log_to_continue<S>(&mut self, shared: &mut Shared<S>) -> LogId {
        if !shared.when_synced.has_synced() {
            // After a crash now, the next start could continue the same log from the same place.
            self.log = LogId::fresh(shared.cx.id.relay, &mut shared.cx.rng);
        }
        self.log
    }

    pub fn begin_log(&mut self, shared: &mut Shared<impl Store>, pledges: &mut Pledges) {
        self.seal_batches(shared, pledges);
        self.log = LogId::fresh(shared.cx.id.relay, &mut shared.cx.rng);
    }

    /// They get no further receipts for the batches that have their records of these shards.
    pub fn forget_authors_in(&mut self, shards: &Shards) {
        for batch in self.sent.values_mut().filter(|batch| !batch.authors.is_empty()) {
            let Ok(PeerMessage::Batch(Instalment { entries, .. })) = decode(&batch.message) else {
                unreachable!("this node has encoded it")
            };
            let leaves =
                entries.iter().flat_map(|entry| entry.run.records.iter().map(|_| entry.topic.shard()));
            let is_theirs: Vec<bool> = leaves.map(|shard| shards.contains(&shard.0)).collect();
            batch.authors.retain(|author| !author.leaves.iter().any(|leaf| is_theirs[usize::from(*leaf)]));
        }
    }

    /// Returns the log's head after the run.
    pub fn add(
        &mut self,
        shared: &mut Shared<impl Store>,
        pledges: &mut Pledges,
        topic: Topic,
        run: &Run,
        digests: &[Hash],
        session: Option<u64>,
    ) -> Head {
        let is_built_on = |span: &&LogSpan| {
            span.head.position > span.base.position && (span.log != run.log || span.head != run.after)
        };
        let is_repeat = shared.topic(&topic).head(run.log) != run.after;
        let logs = shared.topic(&topic).logs.iter();
        let builds_on = logs.filter(is_built_on).map(|span| (span.log, span.head.position)).collect();
        let head = run.after.followed_by(digests);
        self.batched += digests.len();
        let (except, stale) = shared.doubts(&topic, &run.records, 0);
        let leaves = (0..).zip(digests).map(|(leaf, digest)| Leaf {
            digest: *digest,
            session,
            is_excepted: except.contains(&leaf),
            is_stale: stale.contains(&leaf),
            awaits_settling: matches!(topic, Topic::Blob(..) | Topic::Lifts(_)),
        });
        let start = Run { records: Records::default(), ..*run };
        let entry = BatchEntry { topic, run: start, builds_on, revoked: shared.removal_mark(&topic) };
        let index = self.batch_with_room(shared, pledges, topic, digests.len(), is_repeat);
        let with_viewers = shared.audiences.relays_with_viewers(&topic);
        let viewed = self.peers_to_forward_to(&shared.cx, index, with_viewers, run);
        let batch = &mut self.open[index];
        for relay in with_viewers.iter().filter(|relay| viewed.iter().all(|peer| peer.relay != *relay)) {
            batch.awaited_at.insert(relay);
        }
        if viewed.is_empty() {
            let likely = shared.topic(&topic).likely_entry;
            shared.topic(&topic).likely_entry = batch.push(entry, &run.records, head, leaves, likely);
            return head;
        }
        let forward = BatchEntry { run: run.clone(), ..entry.clone() };
        let place = batch.push(entry, &run.records, head, leaves, usize::MAX) as u16;
        batch.forwarded.push((place, viewed.iter().map(|peer| peer.relay).collect()));
        let message =
            shared.cx.arena.encode(&self.packer.instalment(batch.number, &[place], [&forward], None));
        for peer in viewed {
            shared.cx.send_encoded(peer, Lane::Live, &message, Haste::Hurried);
            shared.cx.hurry(peer, Lane::Live);
        }
        head
    }

    /// Those of an open batch's peers that are to get the run ahead of it.
    fn peers_to_forward_to(
        &self,
        cx: &Context,
        index: usize,
        viewed: RelaySet,
        run: &Run,
    ) -> SmallVec<[NodeId; 4]> {
        if !self.is_forwarding || self.open[index].is_repeat || run.records.0.len() > MAX_FORWARD_BYTES {
            return SmallVec::new();
        }
        let is_live = |node: &NodeId| {
            let round_trip =
                cx.peers.get(*node).filter(|peer| !peer.is_behind).and_then(|peer| peer.round_trip());
            round_trip.is_some_and(|round_trip| {
                let progress = self.progress.get(node);
                progress.is_none_or(|it| !it.is_congested && it.lateness(cx.now(), round_trip).is_some())
            })
        };
        self.open[index]
            .peers
            .iter()
            .copied()
            .filter(|peer| viewed.contains(peer.relay) && is_live(peer))
            .collect()
    }

    pub fn seal_batches(&mut self, shared: &mut Shared<impl Store>, pledges: &mut Pledges) {
        while let Some(batch) = self.open.pop() {
            self.seal(shared, pledges, batch);
        }
    }

    /// The origin checks only the signatures that its own receipt rests on. The author checks them all.
    /// A peer's receipt that must be on this node's disk first comes back from the node itself.
    pub fn handle_receipt(
        &mut self,
        shared: &mut Shared<impl Store>,
        pledges: &mut Pledges,
        from: NodeId,
        receipt: Receipt,
    ) {
        let Stored { root, ref except, ref stale } = receipt.statement;
        if from != shared.cx.id {
            if receipt.relay != from.relay || except.len().max(stale.len()) > MAX_BATCH_RECORDS {
                return;
            }
            self.progress.entry(from).or_default().handle_answer(shared.cx.now(), &root);
            if except.is_empty() {
                pledges.note_covered(&shared.cx, &mut shared.store, from.relay, &root);
            }
            let Some(batch) = self.sent.get_mut(&root) else { return };
            let haste = if batch.unsaved_authors() > 0 { Haste::Urgent } else { Haste::Unhurried };
            let own = batch.back(&receipt, &mut shared.cx).map(|own| shared.cx.signer.sign(own));
            let is_kept = pledges.keep_receipt(&mut shared.store, &receipt);
            if let Some(own) = own {
                shared.when_synced.push_with(shared.cx.id, Lane::Live, PeerMessage::Receipt(own), haste);
            }
            if is_kept {
                return shared.when_synced.push_with(
                    shared.cx.id,
                    Lane::Live,
                    PeerMessage::Receipt(receipt),
                    haste,
                );
            }
        }
        let Some(batch) = self.sent.get_mut(&root) else { return };
        batch.unanswered.retain(|(peer, _)| peer.relay != receipt.relay);
        let earlier = batch.receipts.iter().position(|earlier| earlier.relay == receipt.relay);
        if earlier
            .is_none_or(|index| receipt.statement.except.len() < batch.receipts[index].statement.except.len())
        {
            let replaced = earlier.map(|index| batch.receipts.remove(index));
            batch.receipts.push(receipt);
            let (unsaved, waited) = (batch.unsaved_authors(), shared.cx.now() - batch.sent_at);
            batch.tell_authors(&mut shared.audiences.links, replaced.as_ref());
            (batch.unsaved_authors()..unsaved).for_each(|_| shared.cx.counters.time_to_save.record(waited));
        }
        self.forget_if_answered(&root);
    }

    /// A spared peer has the batch on disk. It is asked to sign after all if the others' receipts do not come.
    pub fn handle_copied(&mut self, now: Time, from: NodeId, root: &Hash) {
        let Some(batch) = self.sent.get_mut(root) else { return };
        batch.copied_by.insert(from.relay);
        self.progress.entry(from).or_default().handle_answer(now, root);
        self.forget_if_answered(root);
    }

    fn forget_if_answered(&mut self, root: &Hash) {
        let Some(batch) = self.sent.get_mut(root).filter(|batch| batch.authors.is_empty()) else { return };
        batch.unanswered.retain(|(peer, _)| !batch.copied_by.contains(peer.relay));
        if batch.unanswered.iter().all(|(_, sent_at)| sent_at.is_none()) {
            self.forget(root);
        }
    }

    fn batch_with_room(
        &mut self,
        shared: &mut Shared<impl Store>,
        pledges: &mut Pledges,
        topic: Topic,
        leaves: usize,
        is_repeat: bool,
    ) -> usize {
        let owners =
            shared.cx.id.relay.others().map(|relay| shared.cx.federation.owner(relay, topic.shard()));
        let peers: SmallVec<[NodeId; 4]> = owners.collect();
        if let Some(index) =
            self.open.iter().position(|batch| batch.peers == peers && batch.is_repeat == is_repeat)
        {
            if self.open[index].has_room(leaves) {
                return index;
            }
            let full = self.open.swap_remove(index);
            self.seal(shared, pledges, full);
        }
        self.open.push(OpenBatch::new(peers, shared.cx.random() as u32, self.last_size, is_repeat));
        self.open.len() - 1
    }

    fn seal(&mut self, shared: &mut Shared<impl Store>, pledges: &mut Pledges, mut batch: OpenBatch) {
        let now = shared.cx.now();
        let mut unanswered: SmallVec<[_; 4]> = batch.peers.iter().map(|peer| (*peer, None)).collect();
        let peers = shared.cx.peers.enough_of(batch.peers.iter().copied());
        let (size, number, forwarded) = (batch.size(), batch.number, std::mem::take(&mut batch.forwarded));
        let (is_repeat, awaited_at) = (batch.is_repeat, batch.awaited_at);
        let (entries, leaves) = batch.close();
        self.last_size = size;
        let those = |is_one: fn(&Leaf) -> bool| -> Vec<u16> {
            (0..).zip(&leaves).filter(|(_, leaf)| is_one(leaf)).map(|(index, _)| index).collect()
        };
        let (except, stale) = (those(|leaf| leaf.is_excepted), those(|leaf| leaf.is_stale));
        let tree = Tree::over(leaves.iter().map(|leaf| leaf.digest));
        let root = tree.root();

        let hurried = to_hurry(&shared.cx, &peers);
        let is_on_time = |peer, round_trip| {
            let progress = self.progress.get(&peer);
            progress.and_then(|it| it.lateness(now, round_trip)).is_some_and(|late| late <= TOLERATED_QUEUE)
        };
        let is_routine = !is_repeat
            && RECORDS_TO_EXCUSE.contains(&leaves.len())
            && leaves.iter().all(|leaf| !leaf.awaits_settling);
        let excused =
            if is_routine { to_excuse(&shared.cx, &peers, hurried, is_on_time) } else { RelaySet::default() };
        let taken = shared.cx.signer.sign(Taken { root, except: except.clone() });
        let sealed = Batch { entries, taken, hurried, is_outline: false, excused };
        let sealed = if is_repeat { sealed.into_outline(tree.leaves()) } else { sealed };
        pledges.begin(&shared.cx, &mut shared.store, &sealed, tree.leaves());
        if except.is_empty() {
            pledges.announce_covered(&shared.cx, &mut shared.store, root);
        }
        let Batch { entries, taken, hurried, is_outline, excused } = sealed;
        let seal = Seal { taken, hurried, is_outline, excused };
        let rest_for = |(peer, _): &(NodeId, _)| {
            let places = forwarded.iter().filter(|(_, to)| to.contains(peer.relay)).map(|(place, _)| *place);
            let places: SmallVec<[u16; 32]> = places.collect();
            places.first()?;
            let rest = (0..).zip(&entries).filter(|(place, _)| places.binary_search(place).is_err());
            let rest = self.packer.instalment(number, &places, rest.map(|(_, entry)| entry), Some(&seal));
            Some(shared.cx.arena.encode(&rest))
        };
        // The batch without what has been forwarded to each peer, unless that is nothing.
        let rests: SmallVec<[Option<Bytes>; 4]> = unanswered.iter().map(rest_for).collect();
        let message = Bytes::from(encode(&self.packer.instalment(0, &[], &entries, Some(&seal))));
        for ((peer, sent_at), rest) in unanswered.iter_mut().zip(&rests) {
            let progress = self.progress.entry(*peer).or_default();
            let recipient = peers.iter().find(|(recipient, _)| recipient == peer);
            // A peer that had forwards was live a moment ago, and the whole batch would bring it those again.
            if recipient.is_some_and(|(_, round_trip)| progress.admit(now, *round_trip, root, message.len()))
                || rest.is_some()
            {
                *sent_at = Some(now);
                let haste = match (hurried.contains(peer.relay), awaited_at.contains(peer.relay)) {
                    (true, _) => Haste::Urgent,
                    (false, true) => Haste::Hurried,
                    (false, false) => Haste::Unhurried,
                };
                shared.cx.send_encoded(*peer, Lane::Live, rest.as_ref().unwrap_or(&message), haste);
            } else {
                progress.missed += 1;
            }
            if recipient.is_none() {
                progress.start_over();
            }
        }
        shared.when_synced.ask_for_sync(Haste::Unhurried);
        let unbacked = those(|leaf| !leaf.is_excepted && leaf.session.is_some());
        let own = Stored { root, except: those(|leaf| leaf.is_excepted || leaf.session.is_none()), stale };

        let mut sessions: Vec<(u64, u16)> = Vec::with_capacity(leaves.len());
        sessions.extend((0..).zip(&leaves).filter_map(|(index, leaf)| Some((leaf.session?, index))));
        sessions.sort_unstable();
        let by_session = sessions.chunk_by(|a, b| a.0 == b.0).map(|own| Author {
            session: own[0].0,
            leaves: own.iter().map(|(_, leaf)| *leaf).collect(),
            is_told: false,
            awaits_settling: own.iter().any(|(_, leaf)| leaves[usize::from(*leaf)].awaits_settling),
            signers: 0,
        });
        // A device that resends the very same records makes the same root. The newer batch takes over, with the
        // earlier one's authors, since it may be from the session that the device has left.
        let mut authors = Vec::with_capacity(sessions.len());
        authors.extend(by_session);
        let earlier = self.sent.get_mut(&root).into_iter().flat_map(|earlier| earlier.authors.drain(..));
        let is_other = |author: &Author| sessions.binary_search_by_key(&author.session, |it| it.0).is_err();
        authors.extend(earlier.filter(is_other).take(MAX_BATCH_RECORDS));
        self.forget(&root);
        self.sent_bytes += message.len();
        self.sent_order.push_back((now, root));
        self.repeats.extend(is_repeat.then_some((now, root)));
        self.sent.insert(
            root,
            SentBatch {
                tree,
                authors,
                receipts: Vec::new(),
                own,
                unbacked,
                message,
                outline: None,
                sent_whole_to: unanswered.iter().filter_map(|(peer, at)| at.map(|_| peer.relay)).collect(),
                copied_by: RelaySet::default(),
                excused,
                sent_at: now,
                peers: unanswered.iter().map(|(peer, _)| *peer).collect(),
                unanswered,
            },
        );
    }
}

fn outline_of(message: &[u8], tree: &Tree) -> Bytes {
    let Ok(PeerMessage::Batch(Instalment { entries, seal: Some(seal), .. })) = decode(message) else {
        unreachable!("this node has encoded it")
    };
    encode(&PeerMessage::Batch(seal.around(entries).into_outline(tree.leaves()).into())).into()
}

impl SentBatch {
    /// Whether the `live` peers that have not left it unsigned are too few, or fail to. In an overload they are only late.
    fn needs_spared(&self, live: &[(NodeId, Duration)], now: Time) -> bool {
        let signers = live.iter().filter(|(peer, _)| !self.copied_by.contains(peer.relay)).count();
        !self.authors.is_empty() && signers < SETTLED_RELAYS - 1
            || self.unsaved_authors() > 0 && now - self.sent_at > PAUSE
    }

    fn unsaved_authors(&self) -> usize {
        self.authors.iter().filter(|author| author.signers < SAVED_RELAYS).count()
    }

    /// The origin's own statement, if a peer's receipt lets it cover more. It signs only for what another has
    /// signed for too, so that it can show an edit to be saved if that other relay denies it.
    fn back(&mut self, receipt: &Receipt, cx: &mut Context) -> Option<Stored> {
        let is_excepted = |leaf: &u16| receipt.statement.except.contains(leaf);
        if self.unbacked.iter().all(is_excepted) || !receipt.is_valid(&cx.federation) {
            return None;
        }
        self.unbacked.retain(is_excepted);
        let mut own = self.own.clone();
        own.except.extend(&self.unbacked);
        own.except.sort_unstable();
        Some(own)
    }

    /// Passes on the newest receipt to the authors that it has news for, and drops those that need no more. A peer signs
    /// again whenever a board's gap is filled, which in a large batch concerns few of them.
    fn tell_authors(&mut self, links: &mut Downlinks, replaced: Option<&Receipt>) {
        let SentBatch { tree, authors, receipts, .. } = self;
        let Some(newest) = receipts.last() else { return };
        let (mut further, mut saved) = (None::<Bytes>, None);
        let says = |Receipt { statement: Stored { except, stale, .. }, .. }: &Receipt, leaf: &u16| {
            (except.binary_search(leaf).is_err(), stale.contains(leaf))
        };
        let is_news =
            |leaf: &u16| says(newest, leaf) != replaced.map(|it| says(it, leaf)).unwrap_or_default();
        authors.retain_mut(|author| {
            // Honest relays list their exceptions in order, and the author checks for itself.
            let signers_of = |leaf: &u16| {
                let covering =
                    receipts.iter().filter(|receipt| receipt.statement.except.binary_search(leaf).is_err());
                covering.map(|receipt| receipt.relay).collect::<RelaySet>().len()
            };
            let (fewest, most) = (author.leaves.iter().map(signers_of))
                .fold((usize::MAX, 0), |(fewest, most), signers| (fewest.min(signers), most.max(signers)));
            if author.is_told && author.leaves.iter().any(is_news) {
                let is_awaited = author.signers < SAVED_RELAYS || author.awaits_settling;
                let pace = if is_awaited { Pace::Soon } else { Pace::Lazy };
                let message =
                    further.get_or_insert_with(|| links.arena.encode(&ToDevice::Receipt(newest.clone())));
                links.reply_encoded(author.session, pace, message.clone());
            } else if !author.is_told && most >= SAVED_RELAYS {
                author.is_told = true;
                let empty =
                    || ToDevice::Saved(SavedProof { records: Proof::default(), receipts: receipts.clone() });
                let message = saved.get_or_insert_with(empty);
                if let ToDevice::Saved(proof) = message {
                    tree.prove_into(&author.leaves, &mut proof.records);
                }
                links.reply(author.session, Pace::Soon, message);
            }
            author.signers = fewest;
            fewest < SETTLED_RELAYS
        });
    }
}
