//! Storing other origins' batches, and signing for them.
//!
//! Batches arrive in any order. An entry that cannot be covered yet is parked on its topic, and the rest of
//! its batch is signed for without it, so one lost packet delays no other group.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tessellate_storage::Store;
use tessellate_wire::limits::MAX_BATCH_RECORDS;
use tessellate_wire::log::{Head, Records};
use tessellate_wire::merkle::Tree;
use tessellate_wire::peer::{Batch, BatchEntry, Lane, PeerMessage};
use tessellate_wire::receipt::Stored;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::repair::Holding;
use tessellate_wire::{Hash, Map, NodeId, Time, Topic};

use super::Owner;
use super::absorb::{Absorbed, chain};
use crate::epochs::Access;

/// Long enough for mere reordering to sort itself out.
const PULL_AFTER: Duration = Duration::from_millis(40);
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);
const MAX_PENDING_BYTES: usize = 128 << 20;
const MAX_PARKED_PER_TOPIC: usize = 4096;

#[derive(Default)]
pub struct Copies {
    pending: Map<Hash, Copy>,
    pending_bytes: usize,
    /// Batches whose receipt would now cover more.
    improved: Vec<Hash>,
    to_pull: VecDeque<(Time, Hash)>,
    to_drop: VecDeque<(Time, Hash)>,
}

struct Copy {
    from: NodeId,
    digests: Vec<Hash>,
    waiting: Vec<Waiting>,
    statement: Stored,
    bytes: usize,
}

struct Waiting {
    entry: BatchEntry,
    leaves: Range<u16>,
    /// Stored, but not yet everything that it builds on.
    is_held: bool,
}

impl Copies {
    pub fn has_receipts(&self) -> bool {
        !self.improved.is_empty()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.to_pull.front().map(|(arrived, _)| *arrived + PULL_AFTER)
    }

    fn remove(&mut self, root: &Hash) -> Option<Copy> {
        self.pending.remove(root).inspect(|copy| self.pending_bytes -= copy.bytes)
    }
}

impl<S: Store> Owner<S> {
    pub(super) fn handle_batch(&mut self, from: NodeId, batch: Batch) {
        let mut digests = Vec::new();
        let mut leaves = Vec::with_capacity(batch.entries.len());
        for entry in &batch.entries {
            let first = digests.len();
            digests.extend(entry.run.records.iter().map(|record| Record::digest(&entry.topic, record)));
            let is_sound = self.cx.owns(entry.topic.shard()) && entry.run.records.is_well_formed();
            if !is_sound || digests.len() > MAX_BATCH_RECORDS || digests.len() == first {
                return tracing::debug!(?from, "ignoring a batch that is malformed or for another node");
            }
            leaves.push(first as u16..digests.len() as u16);
        }
        let root = Tree::new(digests.clone()).root();
        let taken = &batch.taken;
        if (taken.relay, taken.statement.root) != (from.relay, root)
            || taken.statement.except.len() > digests.len()
            || !taken.is_valid(&self.cx.federation)
        {
            return tracing::debug!(?from, "ignoring a batch that its origin has not signed");
        }
        self.open_pledge(&batch, &digests);
        // What the origin does not vouch for could be called saved and then not be shown to be.
        let statement = Stored { root, except: batch.taken.statement.except, stale: Vec::new() };
        let mut copy = Copy { from, digests, waiting: Vec::new(), statement, bytes: 0 };
        // A resent batch starts afresh, since the same records may now sit at other positions.
        self.copies.remove(&root);
        for (entry, leaves) in batch.entries.into_iter().zip(leaves) {
            let mut waiting = Waiting { entry, leaves, is_held: false };
            let topic = waiting.entry.topic;
            let is_covered = self.try_cover(&mut copy, &mut waiting);
            if waiting.is_held {
                self.retry_parked(topic);
            }
            if !is_covered {
                let parked = &mut self.topic(&topic).parked;
                if parked.len() < MAX_PARKED_PER_TOPIC {
                    parked.push((root, waiting.leaves.start));
                }
                copy.bytes += waiting.entry.run.records.0.len();
                copy.waiting.push(waiting);
            }
        }
        self.sign_for(&copy);
        if copy.waiting.is_empty() {
            return;
        }
        if self.copies.pending_bytes > MAX_PENDING_BYTES {
            return self.pull_for(&copy);
        }
        self.copies.pending_bytes += copy.bytes;
        self.copies.pending.insert(root, copy);
        self.copies.to_pull.push_back((self.cx.now(), root));
        self.copies.to_drop.push_back((self.cx.now(), root));
    }

    /// Call after the topic has grown.
    pub(super) fn retry_parked(&mut self, topic: Topic) {
        loop {
            let parked = std::mem::take(&mut self.topic(&topic).parked);
            if parked.is_empty() {
                return;
            }
            let appended = self.cx.counters.records_copied;
            let still: Vec<_> =
                parked.into_iter().filter(|(root, leaf)| self.stays_parked(root, *leaf)).collect();
            self.topic(&topic).parked = still;
            if self.cx.counters.records_copied == appended {
                return;
            }
        }
    }

    pub(super) fn sign_improved_copies(&mut self) {
        let mut improved = std::mem::take(&mut self.copies.improved);
        improved.sort_unstable();
        improved.dedup();
        for root in improved {
            if let Some(copy) = self.copies.remove(&root) {
                self.sign_for(&copy);
                if !copy.waiting.is_empty() {
                    self.copies.pending_bytes += copy.bytes;
                    self.copies.pending.insert(root, copy);
                }
            }
        }
    }

    pub(super) fn expire_copies(&mut self) {
        let now = self.cx.now();
        while let Some((_, root)) =
            self.copies.to_pull.pop_front_if(|(arrived, _)| *arrived + PULL_AFTER <= now)
        {
            if let Some(copy) = self.copies.pending.remove(&root) {
                self.pull_for(&copy);
                self.copies.pending.insert(root, copy);
            }
        }
        while let Some((_, root)) =
            self.copies.to_drop.pop_front_if(|(arrived, _)| *arrived + GIVE_UP_AFTER <= now)
        {
            self.copies.remove(&root);
        }
    }

    /// The leaves, counted from `first_leaf`, whose author may no longer write, and those sealed before a removal.
    pub(super) fn doubts(
        &mut self,
        topic: Topic,
        records: &Records,
        first_leaf: u16,
    ) -> (Vec<u16>, Vec<u16>) {
        let (mut except, mut stale) = (Vec::new(), Vec::new());
        let Topic::Board(group) = topic else { return (except, stale) };
        let revoked = self.topic(&topic).standing.map_or(0, |standing| standing.last_revocation);
        for (leaf, bytes) in (first_leaf..).zip(records.iter()).filter(|_| revoked > 0) {
            if let Ok(Record::Authored(record)) = Record::parse(bytes)
                && record.header.epoch < revoked
            {
                stale.push(leaf);
                let Header { kind, author, epoch, .. } = record.header;
                // Readers judge an edit by its epoch, so regaining the right does not mend an older one.
                if self.access(group, author) < Access::Write
                    || (kind == Kind::Edit
                        && self.with_epochs(|epochs, host| {
                            epochs.has_lost_right_since(host, group, author, epoch)
                        }))
                {
                    except.push(leaf);
                }
            }
        }
        (except, stale)
    }

    fn stays_parked(&mut self, root: &Hash, first_leaf: u16) -> bool {
        let Some(mut copy) = self.copies.pending.remove(root) else { return false };
        let mut stays = false;
        if let Some(index) = copy.waiting.iter().position(|waiting| waiting.leaves.start == first_leaf) {
            let mut waiting = copy.waiting.swap_remove(index);
            stays = !self.try_cover(&mut copy, &mut waiting);
            if stays {
                copy.waiting.push(waiting);
            } else {
                self.copies.improved.push(*root);
            }
        }
        self.copies.pending.insert(*root, copy);
        stays
    }

    /// Viewers get a run as soon as it continues its log. A receipt also needs all that the run builds on.
    fn try_cover(&mut self, copy: &mut Copy, waiting: &mut Waiting) -> bool {
        let BatchEntry { topic, run, builds_on } = &waiting.entry;
        if !waiting.is_held {
            let digests = &copy.digests[waiting.leaves.start.into()..waiting.leaves.end.into()];
            match self.absorb(*topic, run, digests) {
                Absorbed::Held => waiting.is_held = true,
                Absorbed::Gap => return false,
                Absorbed::Unverifiable => {
                    copy.statement.except.extend(waiting.leaves.clone());
                    return true;
                }
            }
        }
        let state = self.topic(topic);
        if !builds_on
            .iter()
            .all(|(log, position)| state.kin(*log).any(|span| span.head.position >= *position))
        {
            return false;
        }
        let (except, stale) = self.doubts(*topic, &run.records, waiting.leaves.start);
        copy.statement.except.extend(except);
        copy.statement.stale.extend(stale);
        true
    }

    fn sign_for(&mut self, copy: &Copy) {
        let mut statement = copy.statement.clone();
        statement.except.extend(copy.waiting.iter().flat_map(|waiting| waiting.leaves.clone()));
        statement.except.sort_unstable();
        statement.except.dedup();
        if statement.except.is_empty() {
            self.announce_covered(statement.root);
        }
        let receipt = self.cx.signer.sign(statement);
        self.keep_receipt(&receipt);
        self.when_synced.push(copy.from, Lane::Live, PeerMessage::Receipt(receipt));
    }

    fn pull_for(&mut self, copy: &Copy) {
        for Waiting { entry, leaves, .. } in &copy.waiting {
            let end = chain(entry.run.after, &copy.digests[leaves.start.into()..leaves.end.into()]);
            let positions =
                entry.builds_on.iter().map(|&(log, position)| (log, Head { position, hash: Hash::ZERO }));
            let heads = positions.chain([(entry.run.log, end)]).collect();
            self.want_now(copy.from, Holding { topic: entry.topic, epoch: None, heads });
        }
    }
}
