//! The relay as an origin: it numbers devices' records, sends them out in batches and collects receipts.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use tessellate_storage::Store;
use tessellate_wire::codec::encode_into;
use tessellate_wire::device::ToDevice;
use tessellate_wire::limits::{MAX_BATCH_RECORDS, SAVED_RELAYS, SETTLED_RELAYS};
use tessellate_wire::link::Pace;
use tessellate_wire::log::{LogId, Records, Run};
use tessellate_wire::merkle::Tree;
use tessellate_wire::peer::{Batch, BatchEntry, Lane, PeerMessage};
use tessellate_wire::receipt::{Receipt, SavedProof, Stored, Taken};
use tessellate_wire::record::Record;
use tessellate_wire::{Federation, Hash, Map, NodeId, RelaySet, Time, Topic, encode};

use super::open_batch::{Leaf, OpenBatch, Size};
use crate::beats::{Haste, UNHURRIED_SYNC};
use crate::owner::Owner;
use crate::owner::serving::downlinks::Downlinks;

/// After this a batch is left to repair, and its authors resend.
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
/// On top of two round trips.
const RESEND_AFTER: Duration = Duration::from_millis(500);
const MAX_SENT_BYTES: usize = 256 << 20;

pub struct Origin {
    pub log: LogId,
    /// One for each set of peers, since every peer must get a batch whole to compute its root.
    open: Vec<OpenBatch>,
    /// Of the batch that was sealed last.
    last_size: Size,
    sent: Map<Hash, SentBatch>,
    sent_order: VecDeque<(Time, Hash)>,
    sent_bytes: usize,
    answers: Map<NodeId, Answer>,
}

/// A peer's latest first receipt for a batch.
struct Answer {
    at: Time,
    batch_sent_at: Time,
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
    sent_at: Time,
    /// Peers that have yet to answer, and when to send to each again.
    unanswered: SmallVec<[(NodeId, Time); 4]>,
}

struct Author {
    session: u64,
    leaves: SmallVec<[u16; 8]>,
    is_told: bool,
    /// The fewest relays that cover any of its leaves.
    signers: usize,
}

impl Origin {
    pub fn new(log: LogId) -> Origin {
        Origin {
            log,
            open: Vec::new(),
            last_size: Size::default(),
            sent: Map::default(),
            sent_order: VecDeque::new(),
            sent_bytes: 0,
            answers: Map::default(),
        }
    }

    pub fn has_open_batch(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn is_saturated(&self) -> bool {
        self.sent_bytes > MAX_SENT_BYTES
    }

    fn forget(&mut self, root: &Hash) {
        self.sent_bytes -= self.sent.remove(root).map_or(0, |batch| batch.message.len());
    }
}

impl<S: Store> Owner<S> {
    /// Appends at most a batch of records to this relay's log of the topic.
    pub(in crate::owner) fn take(&mut self, topic: Topic, records: Records, session: Option<u64>) {
        let digests = Record::digests(records.iter().map(|record| (&topic, record)));
        self.take_hashed(topic, records, &digests, session);
    }

    pub(in crate::owner) fn take_hashed(
        &mut self,
        topic: Topic,
        records: Records,
        digests: &[Hash],
        session: Option<u64>,
    ) {
        let log = self.origin.log;
        let state = self.topic(&topic);
        let run = Run { log, after: state.head(log), records };
        let others =
            state.logs.iter().filter(|span| span.log != log && span.head.position > span.base.position);
        let builds_on = others.map(|span| (span.log, span.head.position)).collect();
        let head = run.after.followed_by(digests);

        let (except, stale) = self.doubts(&topic, &run.records, 0);
        let leaves = (0..).zip(digests).map(|(leaf, digest)| Leaf {
            digest: *digest,
            session,
            is_excepted: except.contains(&leaf),
            is_stale: stale.contains(&leaf),
        });
        let start = Run { records: Records::default(), ..run };
        let entry = BatchEntry { topic, run: start, builds_on, revoked: self.last_revocation(&topic) };
        let index = self.batch_with_room(topic, digests.len());
        let likely = self.topic(&topic).likely_entry;
        self.topic(&topic).likely_entry =
            self.origin.open[index].push(entry, &run.records, head, leaves, likely);
        self.cx.counters.records_taken += head.position - run.after.position;
        self.append(&topic, &run, head, session);
    }

    pub(in crate::owner) fn seal_batches(&mut self) {
        while let Some(batch) = self.origin.open.pop() {
            self.seal(batch);
        }
    }

    /// The origin checks only the signatures that its own receipt rests on. The author checks them all.
    /// A peer's receipt that must be on this node's disk first comes back from the node itself.
    pub(in crate::owner) fn handle_receipt(&mut self, from: NodeId, receipt: Receipt) {
        let Stored { root, ref except, ref stale } = receipt.statement;
        if from != self.cx.id {
            if receipt.relay != from.relay || except.len().max(stale.len()) > MAX_BATCH_RECORDS {
                return;
            }
            if except.is_empty() {
                self.note_covered(from.relay, &root);
            }
            let Some(batch) = self.origin.sent.get_mut(&root) else { return };
            let haste = if batch.unsaved_authors() > 0 { Haste::Hurried } else { Haste::Unhurried };
            let own = batch.back(&receipt, &self.cx.federation).map(|own| self.cx.signer.sign(own));
            let is_kept = self.keep_receipt(&receipt);
            if let Some(own) = own {
                self.when_synced.push_with(self.cx.id, Lane::Live, PeerMessage::Receipt(own), haste);
            }
            if is_kept {
                return self.when_synced.push_with(
                    self.cx.id,
                    Lane::Live,
                    PeerMessage::Receipt(receipt),
                    haste,
                );
            }
        }
        let Some(batch) = self.origin.sent.get_mut(&root) else { return };
        if let Some(index) = batch.unanswered.iter().position(|(peer, _)| peer.relay == receipt.relay) {
            let answer = Answer { at: self.cx.now(), batch_sent_at: batch.sent_at };
            self.origin.answers.insert(batch.unanswered.remove(index).0, answer);
        }
        let earlier = batch.receipts.iter().position(|earlier| earlier.relay == receipt.relay);
        if earlier
            .is_none_or(|index| receipt.statement.except.len() < batch.receipts[index].statement.except.len())
        {
            batch.receipts.retain(|earlier| earlier.relay != receipt.relay);
            batch.receipts.push(receipt);
            let (unsaved, waited) = (batch.unsaved_authors(), self.cx.now() - batch.sent_at);
            batch.tell_authors(&mut self.audiences.links);
            (batch.unsaved_authors()..unsaved).for_each(|_| self.cx.counters.time_to_save.record(waited));
        }
        let is_awaited = |(peer, _): &(NodeId, Time)| self.cx.peers.round_trip(*peer).is_some();
        if batch.authors.is_empty() && !batch.unanswered.iter().any(is_awaited) {
            self.origin.forget(&root);
        }
    }

    pub(in crate::owner) fn resend_batches(&mut self) {
        let now = self.cx.now();
        while let Some((sent, root)) =
            self.origin.sent_order.pop_front_if(|(sent, _)| now - *sent > GIVE_UP_AFTER)
        {
            let unsaved = self.origin.sent.get(&root).map_or(0, SentBatch::unsaved_authors);
            (0..unsaved).for_each(|_| self.cx.counters.time_to_save.record(now - sent));
            self.origin.forget(&root);
        }
        self.origin.answers.retain(|_, answer| now - answer.at < RESEND_AFTER);
        for batch in self.origin.sent.values_mut() {
            for (peer, resend_at) in &mut batch.unanswered {
                // Sending a peer that is only behind each batch twice would keep it behind.
                let is_queued =
                    self.origin.answers.get(peer).is_some_and(|last| last.batch_sent_at <= batch.sent_at);
                if self.cx.peers.round_trip(*peer).is_none() {
                    *resend_at = now;
                } else if *resend_at <= now && !is_queued {
                    *resend_at = Time(u64::MAX);
                    self.cx.send_encoded(*peer, Lane::Live, &batch.message);
                }
            }
        }
    }

    fn batch_with_room(&mut self, topic: Topic, leaves: usize) -> usize {
        let owners = self.cx.id.relay.others().map(|relay| self.cx.federation.owner(relay, topic.shard()));
        let peers: SmallVec<[NodeId; 4]> = owners.collect();
        if let Some(index) = self.origin.open.iter().position(|batch| batch.peers == peers) {
            if self.origin.open[index].has_room(leaves) {
                return index;
            }
            let full = self.origin.open.swap_remove(index);
            self.seal(full);
        }
        self.origin.open.push(OpenBatch::new(peers, self.origin.last_size));
        self.origin.open.len() - 1
    }

    fn seal(&mut self, batch: OpenBatch) {
        let now = self.cx.now();
        let peers: SmallVec<[_; 4]> =
            batch.peers.iter().map(|peer| (*peer, self.cx.peers.round_trip(*peer))).collect();
        let size = batch.size();
        let (entries, leaves) = batch.close();
        self.origin.last_size = size;
        let those = |is_one: fn(&Leaf) -> bool| -> Vec<u16> {
            (0..).zip(&leaves).filter(|(_, leaf)| is_one(leaf)).map(|(index, _)| index).collect()
        };
        let (except, stale) = (those(|leaf| leaf.is_excepted), those(|leaf| leaf.is_stale));
        let tree = Tree::new(leaves.iter().map(|leaf| leaf.digest).collect());
        let root = tree.root();

        // A peer is hurried unless its receipt would come after the nearest one's anyway.
        // One that is catching up may have to fetch what the records build on first.
        let prompt = peers.iter().filter(|(peer, _)| !self.cx.peers.is_catching_up(peer.relay));
        let nearest = prompt.filter_map(|(_, round_trip)| *round_trip).min().unwrap_or_default();
        let near = peers
            .iter()
            .filter(|(_, round_trip)| round_trip.is_none_or(|own| own < nearest + UNHURRIED_SYNC / 2));
        let hurried = near.map(|(peer, _)| peer.relay).collect();
        let taken = self.cx.signer.sign(Taken { root, except: except.clone() });
        let sealed = Batch { entries, taken, hurried };
        self.open_pledge(&sealed, tree.leaves());
        if except.is_empty() {
            self.announce_covered(root);
        }
        let mut message = Vec::with_capacity(size.bytes);
        encode_into(&PeerMessage::Batch(sealed), &mut message);
        let message = Bytes::from(message);
        let mut unanswered = SmallVec::new();
        for (peer, round_trip) in peers {
            if round_trip.is_some() {
                self.cx.send_encoded(peer, Lane::Live, &message);
            }
            // A silent peer is sent the batch as soon as it answers.
            unanswered.push((peer, round_trip.map_or(now, |wait| now + wait * 2 + RESEND_AFTER)));
        }
        self.when_synced.ask_for_sync(Haste::Unhurried);
        let unbacked = those(|leaf| !leaf.is_excepted && leaf.session.is_some());
        let own = Stored { root, except: those(|leaf| leaf.is_excepted || leaf.session.is_none()), stale };

        let mut sessions: Vec<(u64, u16)> =
            (0..).zip(&leaves).filter_map(|(index, leaf)| Some((leaf.session?, index))).collect();
        sessions.sort_unstable();
        let by_session = sessions.chunk_by(|a, b| a.0 == b.0).map(|leaves| Author {
            session: leaves[0].0,
            leaves: leaves.iter().map(|(_, leaf)| *leaf).collect(),
            is_told: false,
            signers: 0,
        });
        // A device that resends the very same records makes the same root. The newer batch takes over.
        self.origin.forget(&root);
        self.origin.sent_bytes += message.len();
        self.origin.sent_order.push_back((now, root));
        let authors = by_session.collect();
        self.origin.sent.insert(
            root,
            SentBatch {
                tree,
                authors,
                receipts: Vec::new(),
                own,
                unbacked,
                message,
                sent_at: now,
                unanswered,
            },
        );
    }
}

impl SentBatch {
    fn unsaved_authors(&self) -> usize {
        self.authors.iter().filter(|author| author.signers < SAVED_RELAYS).count()
    }

    /// The origin's own statement, if a peer's receipt lets it cover more. It signs only for what another has
    /// signed for too, so that it can show an edit to be saved if that other relay denies it.
    fn back(&mut self, receipt: &Receipt, federation: &Federation) -> Option<Stored> {
        let is_excepted = |leaf: &u16| receipt.statement.except.contains(leaf);
        if self.unbacked.iter().all(is_excepted) || !receipt.is_valid(federation) {
            return None;
        }
        self.unbacked.retain(is_excepted);
        let mut own = self.own.clone();
        own.except.extend(&self.unbacked);
        own.except.sort_unstable();
        Some(own)
    }

    /// Passes on the newest receipt, and drops the authors that need no more.
    fn tell_authors(&mut self, links: &mut Downlinks) {
        let SentBatch { tree, authors, receipts, .. } = self;
        let Some(newest) = receipts.last() else { return };
        let mut further: Option<Bytes> = None;
        authors.retain_mut(|author| {
            // Honest relays list their exceptions in order, and the author checks for itself.
            let signers_of = |leaf: &u16| {
                let covering =
                    receipts.iter().filter(|receipt| receipt.statement.except.binary_search(leaf).is_err());
                covering.map(|receipt| receipt.relay).collect::<RelaySet>().len()
            };
            let (fewest, most) = (author.leaves.iter().map(signers_of))
                .fold((usize::MAX, 0), |(fewest, most), signers| (fewest.min(signers), most.max(signers)));
            if author.is_told {
                let pace = if author.signers < SAVED_RELAYS { Pace::Soon } else { Pace::Lazy };
                let message =
                    further.get_or_insert_with(|| encode(&ToDevice::Receipt(newest.clone())).into());
                links.reply_encoded(author.session, pace, message.clone());
            } else if most >= SAVED_RELAYS {
                author.is_told = true;
                let proof = SavedProof { records: tree.prove(&author.leaves), receipts: receipts.clone() };
                links.reply(author.session, Pace::Soon, &ToDevice::Saved(proof));
            }
            author.signers = fewest;
            fewest < SETTLED_RELAYS
        });
    }
}
