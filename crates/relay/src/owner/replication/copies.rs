//! Storing other origins' batches, and signing for them.
//!
//! Batches arrive in any order. An entry that cannot be covered yet is parked on its topic, and the rest of
//! its batch is signed for without it, so one lost packet delays no other group.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tessellate_storage::Store;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::limits::MAX_BATCH_RECORDS;
use tessellate_wire::log::Head;
use tessellate_wire::merkle::Tree;
use tessellate_wire::peer::{Batch, BatchEntry, Lane, PeerMessage};
use tessellate_wire::receipt::Stored;
use tessellate_wire::record::Record;
use tessellate_wire::repair::Holding;
use tessellate_wire::{GroupId, Hash, Map, NodeId, Time, Topic};

use super::absorb::Absorbed;
use super::parked::{BatchId, Need, Slot};
use crate::beats::Haste;
use crate::context::Context;
use crate::owner::Owner;

const GIVE_UP_AFTER: Duration = Duration::from_secs(4);
/// Long enough for mere reordering to sort itself out.
const LEAST_PATIENCE: Duration = Duration::from_millis(40);
/// Well within the time that a device gives its relay to deliver what a witness named, and more than a pull takes.
const MOST_PATIENCE: Duration = Duration::from_millis(700);
const MAX_WITNESSED: usize = 16_384;
const MAX_PENDING_BYTES: usize = 128 << 20;

#[derive(Default)]
pub struct Copies {
    pending: Map<BatchId, Box<Copy>>,
    pending_bytes: usize,
    /// Batches to sign for at the next beat. No receipt could leave sooner, and by then it may cover more.
    improved: Vec<BatchId>,
    /// The greatest among those.
    pub haste: Option<Haste>,
    /// What witnesses hold beyond this node, and when to pull whatever has not come.
    witnessed: VecDeque<(Time, NodeId, Holding)>,
    /// Groups whose entries may have waited for an epoch that has just come.
    pub newly_revoked: Vec<GroupId>,
    to_pull: VecDeque<(Time, BatchId)>,
    to_drop: VecDeque<(Time, BatchId)>,
}

struct Copy {
    from: NodeId,
    digests: Vec<Hash>,
    /// `None` once covered.
    waiting: Vec<Option<Waiting>>,
    statement: Stored,
    bytes: usize,
    is_improved: bool,
    haste: Haste,
}

struct Waiting {
    entry: BatchEntry,
    leaves: Range<u16>,
    /// The log's head after the entry.
    end: Head,
    /// Stored, but not yet everything that it builds on.
    is_held: bool,
    need: Need,
}

/// How long to wait for missing records before pulling them. While batches queue, they are probably in one.
pub fn patience(cx: &Context) -> Duration {
    MOST_PATIENCE.min(LEAST_PATIENCE + cx.peers.batch_lateness())
}

impl Copies {
    pub fn deadline(&self, cx: &Context) -> Option<Time> {
        let pulls = self.to_pull.front().map(|(arrived, _)| *arrived + patience(cx));
        pulls.into_iter().chain(self.witnessed.front().map(|(due, ..)| *due)).min()
    }

    /// Whether no batch has waited for longer than a pull should take.
    pub fn are_prompt(&self, now: Time) -> bool {
        let oldest = self.to_drop.iter().find(|(_, batch)| self.pending.contains_key(batch));
        oldest.is_none_or(|(arrived, _)| now - *arrived <= MOST_PATIENCE)
    }

    fn note_improved(&mut self, batch: BatchId, haste: Haste) {
        self.improved.push(batch);
        self.haste = self.haste.max(Some(haste));
    }
}

impl Copy {
    fn waiting(&self) -> impl Iterator<Item = &Waiting> {
        self.waiting.iter().flatten()
    }

    fn digests(&self, leaves: &Range<u16>) -> &[Hash] {
        &self.digests[leaves.start.into()..leaves.end.into()]
    }
}

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn handle_batch(&mut self, from: NodeId, batch: Batch) {
        let mut records = Vec::with_capacity(2 * batch.entries.len());
        let mut leaves = Vec::with_capacity(batch.entries.len());
        for entry in &batch.entries {
            let first = records.len();
            records.extend(
                entry.run.records.iter().take(MAX_BATCH_RECORDS + 1).map(|record| (&entry.topic, record)),
            );
            let is_sound = self.shared.cx.owns(entry.topic.shard()) && entry.run.records.is_well_formed();
            if !is_sound || records.len() > MAX_BATCH_RECORDS || records.len() == first {
                return tracing::debug!(?from, "ignoring a batch that is malformed or for another node");
            }
            leaves.push(first as u16..records.len() as u16);
        }
        let digests = Record::digests(records.into_iter());
        let root = Tree::new(digests.clone()).root();
        let taken = &batch.taken;
        if (taken.relay, taken.statement.root) != (from.relay, root)
            || taken.statement.except.len() > digests.len()
            || !taken.is_valid_by(&self.shared.cx.federation, &mut self.shared.cx.known_keys)
        {
            return tracing::debug!(?from, "ignoring a batch that its origin has not signed");
        }
        self.pledges.begin(&self.shared.cx, &mut self.shared.store, &batch, &digests);
        // What the origin does not vouch for could be called saved and then not be shown to be.
        let statement = Stored { root, except: batch.taken.statement.except, stale: Vec::new() };
        let haste =
            if batch.hurried.contains(self.shared.cx.id.relay) { Haste::Hurried } else { Haste::Unhurried };
        let mut copy =
            Copy { from, digests, waiting: Vec::new(), statement, bytes: 0, is_improved: true, haste };
        let id = (from.relay, root);
        // A resent batch starts afresh, since the same records may now sit at other positions.
        self.drop_copy(&id);
        let chains =
            batch.entries.iter().zip(&leaves).map(|(entry, leaves)| (entry.run.after, copy.digests(leaves)));
        let ends = Head::ends_of(chains);
        let lookahead = self.shared.look_ahead(batch.entries.iter().map(|entry| &entry.topic));
        for (index, ((entry, leaves), end)) in batch.entries.iter().zip(leaves).zip(ends).enumerate() {
            self.shared.step_to(&lookahead, index);
            let mut is_held = false;
            let need = self.try_cover(&mut copy, entry, &leaves, end, &mut is_held);
            if is_held && !self.shared.topic(&entry.topic).parked.is_empty() {
                self.retry_parked(entry.topic);
            }
            if let Some(need) = need {
                copy.waiting.push(Some(Waiting { entry: entry.clone(), leaves, end, is_held, need }));
            }
        }
        if copy.waiting.is_empty() {
            return self.sign_for(&copy);
        }
        if self.copies.pending_bytes > MAX_PENDING_BYTES {
            self.sign_for(&copy);
            return self.pull_for(&copy);
        }
        // The entries share one buffer, so any of them keeps it all.
        let size = |entry: &BatchEntry| entry.run.records.0.len() + size_of_val(&entry.builds_on[..]);
        copy.bytes = batch.entries.iter().map(|entry| size(entry) + size_of::<Waiting>()).sum();
        let mut topics = Vec::new();
        for (index, waiting) in copy.waiting().enumerate() {
            self.shared.topic(&waiting.need.parked_on(waiting.entry.topic)).parked.insert(Slot {
                need: waiting.need,
                batch: id,
                index,
            });
            topics.push(waiting.entry.topic);
        }
        self.copies.pending_bytes += copy.bytes;
        self.copies.pending.insert(id, Box::new(copy));
        self.copies.note_improved(id, haste);
        self.copies.to_pull.push_back((self.shared.cx.now(), id));
        self.copies.to_drop.push_back((self.shared.cx.now(), id));
        // Its own later entries may have set free what its earlier ones wait for.
        topics.into_iter().for_each(|topic| self.retry_parked(topic));
    }

    /// Call after the topic has grown.
    pub(in crate::owner) fn retry_parked(&mut self, topic: Topic) {
        while !self.shared.topic(&topic).parked.is_empty() {
            let state = self.shared.topic(&topic);
            let length = state.length();
            state.parked.take_ready(&state.logs).into_iter().for_each(|slot| _ = self.retry(slot));
            if self.shared.topic(&topic).length() == length {
                return;
            }
        }
    }

    pub(in crate::owner) fn retry_revoked(&mut self) {
        while let Some(group) = self.copies.newly_revoked.pop() {
            for slot in self.shared.topic(&Topic::Board(group)).parked.take_awaiting_revocation() {
                let Some(topic) = self.retry(slot) else { continue };
                self.retry_parked(topic);
                // No pull was made for it so far, since the answer would have had to wait as well.
                self.copies.to_pull.push_back((self.shared.cx.now(), slot.batch));
            }
        }
    }

    pub(in crate::owner) fn sign_improved_copies(&mut self) {
        self.copies.haste = None;
        for batch in std::mem::take(&mut self.copies.improved) {
            let Some(mut copy) = self.copies.pending.remove(&batch) else { continue };
            if std::mem::take(&mut copy.is_improved) {
                self.sign_for(&copy);
            }
            if copy.waiting().next().is_some() {
                self.copies.pending.insert(batch, copy);
            } else {
                self.copies.pending_bytes -= copy.bytes;
            }
        }
    }

    /// On a busy board a witness is nearly always ahead, by records that are in a batch.
    pub(in crate::owner) fn want_unless_on_its_way(&mut self, from: NodeId, holding: Holding) {
        let is_ahead = self.shared.topics.get(&holding.topic).is_some_and(|state| {
            holding.heads.len() <= 2 * RELAYS
                && holding.heads.iter().any(|(log, head)| state.head(*log).position < head.position)
        });
        if !is_ahead || self.copies.witnessed.len() == MAX_WITNESSED {
            return self.want_now(from, holding);
        }
        let due = self.shared.cx.now() + patience(&self.shared.cx);
        self.copies.witnessed.push_back((due, from, holding));
    }

    pub(in crate::owner) fn expire_copies(&mut self) {
        let (now, wait) = (self.shared.cx.now(), patience(&self.shared.cx));
        while let Some((_, from, holding)) = self.copies.witnessed.pop_front_if(|(due, ..)| *due <= now) {
            self.want_now(from, holding);
        }
        while let Some((_, batch)) = self.copies.to_pull.pop_front_if(|(arrived, _)| *arrived + wait <= now) {
            if let Some(copy) = self.copies.pending.remove(&batch) {
                self.pull_for(&copy);
                self.copies.pending.insert(batch, copy);
            }
        }
        while let Some((_, batch)) =
            self.copies.to_drop.pop_front_if(|(arrived, _)| *arrived + GIVE_UP_AFTER <= now)
        {
            self.drop_copy(&batch);
        }
    }

    fn drop_copy(&mut self, batch: &BatchId) {
        let Some(copy) = self.copies.pending.remove(batch) else { return };
        self.copies.pending_bytes -= copy.bytes;
        for (index, waiting) in copy.waiting.iter().enumerate() {
            if let Some(Waiting { entry, need, .. }) = waiting {
                self.shared.topic(&need.parked_on(entry.topic)).parked.remove(&Slot {
                    need: *need,
                    batch: *batch,
                    index,
                });
            }
        }
    }

    /// Returns the entry's topic, if it was still waiting.
    fn retry(&mut self, slot: Slot) -> Option<Topic> {
        let mut copy = self.copies.pending.remove(&slot.batch)?;
        let waiting = copy.waiting.get_mut(slot.index).and_then(Option::take);
        let topic = waiting.as_ref().map(|waiting| waiting.entry.topic);
        if let Some(mut waiting) = waiting {
            if let Some(need) =
                self.try_cover(&mut copy, &waiting.entry, &waiting.leaves, waiting.end, &mut waiting.is_held)
            {
                self.shared.topic(&need.parked_on(waiting.entry.topic)).parked.insert(Slot { need, ..slot });
                copy.waiting[slot.index] = Some(Waiting { need, ..waiting });
            } else if !std::mem::replace(&mut copy.is_improved, true) {
                self.copies.note_improved(slot.batch, copy.haste);
            }
        }
        self.copies.pending.insert(slot.batch, copy);
        topic
    }

    /// Viewers get a run as soon as it continues its log. A receipt also needs all that the run builds on.
    /// Returns what the entry has to wait for.
    fn try_cover(
        &mut self,
        copy: &mut Copy,
        BatchEntry { topic, run, builds_on, revoked }: &BatchEntry,
        leaves: &Range<u16>,
        end: Head,
        is_held: &mut bool,
    ) -> Option<Need> {
        if !*is_held {
            if self.turns_away(*topic) {
                copy.statement.except.extend(leaves.clone());
                return None;
            }
            if self.shared.awaits_revocation(copy.from, topic, *revoked) {
                return Some(Need::Revocation);
            }
            let absorbed = match run.log.relay == copy.from.relay {
                true => self.absorb(topic, run, copy.digests(leaves), end),
                false => self.look_for(topic, run.log, end),
            };
            match absorbed {
                Absorbed::Held => *is_held = true,
                Absorbed::Gap if run.log.relay == copy.from.relay => {
                    return Some(Need::of(run.log, run.after.position));
                }
                Absorbed::Gap => return Some(Need::of(run.log, end.position)),
                Absorbed::Unverifiable => {
                    copy.statement.except.extend(leaves.clone());
                    return None;
                }
            }
        }
        let state = self.shared.topic(topic);
        let is_missing = |&&(log, position): &&_| state.kin(log).all(|span| span.head.position < position);
        if let Some(&(log, position)) = builds_on.iter().find(is_missing) {
            return Some(Need::of(log, position));
        }
        let (except, stale) = self.shared.doubts(topic, &run.records, leaves.start);
        copy.statement.except.extend(except);
        copy.statement.stale.extend(stale);
        None
    }

    fn sign_for(&mut self, copy: &Copy) {
        let mut statement = copy.statement.clone();
        statement.except.extend(copy.waiting().flat_map(|waiting| waiting.leaves.clone()));
        statement.except.sort_unstable();
        statement.except.dedup();
        if statement.except.is_empty() {
            self.pledges.announce_covered(&self.shared.cx, &mut self.shared.store, statement.root);
        }
        let receipt = self.shared.cx.signer.sign(statement);
        self.pledges.keep_receipt(&mut self.shared.store, &receipt);
        self.shared.when_synced.push_with(copy.from, Lane::Live, PeerMessage::Receipt(receipt), copy.haste);
    }

    fn pull_for(&mut self, copy: &Copy) {
        for Waiting { entry, end, .. } in copy.waiting().filter(|waiting| waiting.need != Need::Revocation) {
            let positions =
                entry.builds_on.iter().map(|&(log, position)| (log, Head { position, hash: Hash::ZERO }));
            let heads = positions.chain([(entry.run.log, *end)]).collect();
            self.want_now(copy.from, Holding { topic: entry.topic, epoch: None, heads });
        }
    }
}
