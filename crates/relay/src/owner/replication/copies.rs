//! Other origins' batches, from when they come until they are signed for.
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
use tessellate_wire::peer::{Batch, BatchEntry, Lane, PeerMessage, PledgeMessage};
use tessellate_wire::receipt::Stored;
use tessellate_wire::record::Record;
use tessellate_wire::repair::Holding;
use tessellate_wire::{GroupId, Hash, Map, NodeId, Shard, Time, Topic, outline};

use super::parked::{BatchId, Need, Slot};
use super::pledges::Pledges;
use crate::beats::Haste;
use crate::context::Context;
use crate::ladder::Rung;
use crate::owner::Shared;
use crate::owner::timers::{
    BATCH_LIFE, CONGESTED_PATIENCE, LEAST_PATIENCE, MOST_PATIENCE, QUEUED_BATCH_LIFE, QUEUED_PATIENCE, WINDOW,
};

const MAX_WITNESSED: usize = 16_384;
const MAX_PENDING_BYTES: usize = 128 << 20;

#[derive(Default)]
pub struct Copies {
    pending: Map<BatchId, Box<Copy>>,
    pending_bytes: usize,
    /// Batches to sign for at the next beat. No receipt could leave sooner, and by then it may cover more.
    improved: Vec<BatchId>,
    /// The greatest among those.
    haste: Option<Haste>,
    /// What witnesses hold beyond this node, and when to pull whatever has not come.
    witnessed: VecDeque<(Time, NodeId, Holding)>,
    /// Groups whose entries may have waited for an epoch that has just come.
    newly_revoked: Vec<GroupId>,
    to_pull: VecDeque<(Time, BatchId)>,
    to_drop: VecDeque<(Time, BatchId)>,
}

/// One batch, and how much of it this node can sign for.
pub struct Copy {
    pub is_outline: bool,
    /// Its origin's signature has not been checked, so it must not be signed for.
    pub is_spared: bool,
    from: NodeId,
    digests: Vec<Hash>,
    /// `None` once covered.
    waiting: Vec<Option<Waiting>>,
    statement: Stored,
    bytes: usize,
    is_improved: bool,
    haste: Haste,
}

/// Where an entry lies in its batch and in its log.
pub struct Place {
    leaves: Range<u16>,
    /// The log's head after the entry.
    pub end: Head,
    /// Stored, but perhaps not yet everything that it builds on.
    pub is_held: bool,
}

pub struct Waiting {
    pub entry: BatchEntry,
    pub place: Place,
    pub need: Need,
}

/// What becomes of a batch whose entries have each been tried once.
pub enum Kept {
    /// It is signed for, and these records of it are left to pulls.
    No(Vec<Holding>),
    /// It has entries parked on these topics.
    Parked(Vec<Topic>),
}

/// How long to wait for missing records before pulling them. While batches queue, they are probably in one.
pub fn patience(cx: &Context) -> Duration {
    if cx.health.is_congested {
        return if cx.peers.iter().all(|(_, peer)| peer.is_up) {
            QUEUED_PATIENCE
        } else {
            CONGESTED_PATIENCE
        };
    }
    MOST_PATIENCE.min(LEAST_PATIENCE + cx.peers.batch_lateness())
}

/// How long a batch is worth signing for.
pub fn copy_life(is_congested: bool) -> Duration {
    (if is_congested { QUEUED_BATCH_LIFE } else { BATCH_LIFE }) - WINDOW
}

impl Copies {
    pub fn deadline(&self, cx: &Context) -> Option<Time> {
        let pulls = self.to_pull.front().map(|(arrived, _)| *arrived + patience(cx));
        pulls.into_iter().chain(self.witnessed.front().map(|(due, ..)| *due)).min()
    }

    /// Of the receipts that wait for the next beat.
    pub fn haste(&self) -> Option<Haste> {
        self.haste
    }

    /// Whether no batch has waited for longer than a pull should take.
    pub fn are_prompt(&self, now: Time) -> bool {
        let oldest = self.to_drop.iter().find(|(_, batch)| self.pending.contains_key(batch));
        oldest.is_none_or(|(arrived, _)| now - *arrived <= MOST_PATIENCE)
    }

    pub fn keep(
        &mut self,
        shared: &mut Shared<impl Store>,
        pledges: &mut Pledges,
        mut copy: Copy,
        entries: &[BatchEntry],
    ) -> Kept {
        if copy.waiting.is_empty() || self.pending_bytes > MAX_PENDING_BYTES {
            copy.sign(shared, pledges);
            return Kept::No(copy.missing().collect());
        }
        // The entries share one buffer, so any of them keeps it all.
        let size = |entry: &BatchEntry| entry.run.records.0.len() + size_of_val(&entry.builds_on[..]);
        copy.bytes = entries.iter().map(|entry| size(entry) + size_of::<Waiting>()).sum();
        let (batch, now) = (copy.id(), shared.cx.now());
        let mut topics = Vec::new();
        for (index, Waiting { entry, need, .. }) in copy.waiting().enumerate() {
            shared.topic(&need.parked_on(entry.topic)).parked.insert_new(Slot { need: *need, batch, index });
            topics.push(entry.topic);
        }
        self.pending_bytes += copy.bytes;
        let waiting: usize = copy.waiting().map(|waiting| waiting.place.leaves.len()).sum();
        // A receipt that covers nothing only says that the batch came, which a starved node has no time for.
        copy.is_improved = shared.cx.ladder.rung() < Rung::Starved || waiting < copy.digests.len();
        if copy.is_improved {
            self.note_improved(batch, copy.haste);
        }
        self.put(Box::new(copy));
        self.to_pull.push_back((now, batch));
        self.to_drop.push_back((now, batch));
        Kept::Parked(topics)
    }

    /// Lends out an entry that is still waiting, with its batch, until [`Copies::give_back`].
    pub fn lend(&mut self, slot: Slot) -> Option<(Box<Copy>, Waiting)> {
        let waiting = self.pending.get_mut(&slot.batch)?.waiting.get_mut(slot.index)?.take()?;
        Some((self.pending.remove(&slot.batch)?, waiting))
    }

    /// With the entry, if it has to wait again.
    pub fn give_back(
        &mut self,
        shared: &mut Shared<impl Store>,
        slot: Slot,
        mut copy: Box<Copy>,
        waiting: Option<Waiting>,
    ) {
        if let Some(Waiting { ref entry, need, .. }) = waiting {
            shared.topic(&need.parked_on(entry.topic)).parked.insert(Slot { need, ..slot });
        } else if !std::mem::replace(&mut copy.is_improved, true) {
            self.note_improved(slot.batch, copy.haste);
        }
        copy.waiting[slot.index] = waiting;
        self.put(copy);
    }

    pub fn note_revoked(&mut self, group: GroupId) {
        self.newly_revoked.push(group);
    }

    pub fn poll_revoked(&mut self) -> Option<GroupId> {
        self.newly_revoked.pop()
    }

    pub fn pull_later(&mut self, batch: BatchId, now: Time) {
        self.to_pull.push_back((now, batch));
    }

    pub fn sign_improved(&mut self, shared: &mut Shared<impl Store>, pledges: &mut Pledges) {
        self.haste = None;
        for batch in std::mem::take(&mut self.improved) {
            let Some(copy) = self.pending.get_mut(&batch) else { continue };
            if std::mem::take(&mut copy.is_improved) {
                copy.sign(shared, pledges);
            }
            if copy.waiting().next().is_none() {
                self.forget(shared, &batch);
            }
        }
    }

    /// On a busy board a witness is nearly always ahead, by records that are in a batch. Hands the claim back
    /// if it is to be acted on at once.
    pub fn await_witnessed<S>(
        &mut self,
        shared: &Shared<S>,
        from: NodeId,
        holding: Holding,
    ) -> Option<Holding> {
        let is_ahead = shared.logs.get(&holding.topic).is_some_and(|state| {
            holding.heads.len() <= 2 * RELAYS
                && holding.heads.iter().any(|(log, head)| state.head(*log).position < head.position)
        });
        if !is_ahead || self.witnessed.len() == MAX_WITNESSED {
            return Some(holding);
        }
        self.witnessed.push_back((shared.cx.now() + patience(&shared.cx), from, holding));
        None
    }

    /// What has not come by itself in time, and who has it.
    pub fn take_overdue(&mut self, cx: &Context) -> Vec<(NodeId, Holding)> {
        let (now, wait, mut overdue) = (cx.now(), patience(cx), Vec::new());
        while let Some((_, from, holding)) = self.witnessed.pop_front_if(|(due, ..)| *due <= now) {
            overdue.push((from, holding));
        }
        while let Some((_, batch)) = self.to_pull.pop_front_if(|(arrived, _)| *arrived + wait <= now) {
            let Some(copy) = self.pending.get(&batch) else { continue };
            overdue.extend(copy.missing().map(|holding| (copy.from, holding)));
        }
        overdue
    }

    pub fn expire(&mut self, shared: &mut Shared<impl Store>) {
        let (now, life) = (shared.cx.now(), copy_life(shared.cx.health.is_congested));
        while let Some((_, batch)) = self.to_drop.pop_front_if(|(at, _)| *at + life <= now) {
            self.forget(shared, &batch);
        }
        assert!(self.pending.len() <= self.to_drop.len(), "every batch that is kept has a time to go");
    }

    pub fn forget(&mut self, shared: &mut Shared<impl Store>, batch: &BatchId) {
        let Some(copy) = self.pending.remove(batch) else { return };
        self.pending_bytes -= copy.bytes;
        assert_eq!(self.pending_bytes == 0, self.pending.is_empty());
        for (index, waiting) in copy.waiting.iter().enumerate() {
            if let Some(Waiting { entry, need, .. }) = waiting {
                let slot = Slot { need: *need, batch: *batch, index };
                shared.topic(&need.parked_on(entry.topic)).parked.remove(&slot);
            }
        }
    }

    fn put(&mut self, copy: Box<Copy>) {
        let earlier = self.pending.insert(copy.id(), copy);
        assert!(earlier.is_none(), "a batch is kept once");
    }

    fn note_improved(&mut self, batch: BatchId, haste: Haste) {
        self.improved.push(batch);
        self.haste = self.haste.max(Some(haste.min(Haste::Hurried)));
    }
}

impl Copy {
    /// With the place of each entry, if the batch is sound.
    pub fn of(cx: &mut Context, from: NodeId, batch: &Batch) -> Option<(Copy, Vec<Place>)> {
        let mut records = Vec::with_capacity(2 * batch.entries.len());
        let mut leaves = Vec::with_capacity(batch.entries.len());
        // An origin that has yet to hear of a move still needs a receipt for the other entries.
        let is_for_this_node = batch.entries.iter().any(|entry| cx.owns(entry.topic.shard()));
        for BatchEntry { topic, run, .. } in &batch.entries {
            let first = records.len();
            records.extend(run.records.iter().take(MAX_BATCH_RECORDS + 1).map(|record| (topic, record)));
            let is_sound = is_for_this_node && run.records.is_well_formed();
            if !is_sound || records.len() > MAX_BATCH_RECORDS || records.len() == first {
                tracing::debug!(?from, "ignoring a batch that is malformed or for another node");
                return None;
            }
            leaves.push(first as u16..records.len() as u16);
        }
        let digests = match batch.is_outline {
            true => records.iter().map(|(_, record)| outline::digest_in(record)).collect::<Option<_>>()?,
            false => Record::digests(records.into_iter()),
        };
        let (root, taken) = (Tree::over(digests.iter().copied()).root(), &batch.taken);
        let is_spared = may_leave_unsigned(cx, batch);
        if (taken.relay, taken.statement.root) != (from.relay, root)
            || taken.statement.except.len() > digests.len()
            || !is_spared && !taken.is_valid(&cx.federation)
        {
            tracing::debug!(?from, "ignoring a batch that its origin has not signed");
            return None;
        }
        // What the origin does not vouch for could be called saved and then not be shown to be.
        let statement = Stored { root, except: taken.statement.except.clone(), stale: Vec::new() };
        let haste = match batch.hurried.contains(cx.id.relay) {
            true if batch.entries.iter().any(|entry| matches!(entry.topic, Topic::Board(_))) => Haste::Urgent,
            true => Haste::Hurried,
            false => Haste::Unhurried,
        };
        let places = batch.entries.iter().zip(leaves).map(|(entry, leaves)| Place {
            end: entry.run.after.followed_by(those(&digests, &leaves)),
            leaves,
            is_held: false,
        });
        let places = places.collect();
        let copy = Copy {
            is_outline: batch.is_outline,
            is_spared,
            from,
            digests,
            waiting: Vec::new(),
            statement,
            bytes: 0,
            is_improved: true,
            haste,
        };
        Some((copy, places))
    }

    pub fn id(&self) -> BatchId {
        (self.from.relay, self.statement.root)
    }

    pub fn origin(&self) -> NodeId {
        self.from
    }

    pub fn digests(&self) -> &[Hash] {
        &self.digests
    }

    pub fn digests_at(&self, place: &Place) -> &[Hash] {
        those(&self.digests, &place.leaves)
    }

    pub fn put_off(&mut self, waiting: Waiting) {
        self.waiting.push(Some(waiting));
    }

    /// No receipt will ever cover the entry.
    pub fn leave_out(&mut self, place: &Place) {
        self.statement.except.extend(place.leaves.clone());
    }

    /// A receipt for an entry also needs all that it builds on. Returns what it has to wait for.
    pub fn cover(
        &mut self,
        shared: &mut Shared<impl Store>,
        entry: &BatchEntry,
        place: &Place,
    ) -> Option<Need> {
        assert!(place.is_held, "only what is stored is signed for");
        let state = shared.topic(&entry.topic);
        let is_missing = |&&(log, position): &&_| state.kin(log).all(|span| span.head.position < position);
        if let Some(&(log, position)) = entry.builds_on.iter().find(is_missing) {
            return Some(Need::Position(log, position));
        }
        let (except, stale) = shared.doubts(&entry.topic, &entry.run.records, place.leaves.start);
        self.statement.except.extend(except);
        self.statement.stale.extend(stale);
        None
    }

    fn waiting(&self) -> impl Iterator<Item = &Waiting> {
        self.waiting.iter().flatten()
    }

    /// Whether a receipt would cover all of it, with nothing to remark.
    pub fn is_plain(&self) -> bool {
        self.waiting.is_empty() && self.statement.except.is_empty() && self.statement.stale.is_empty()
    }

    /// Tells the origin and the other peers, in place of a receipt.
    pub fn announce(&self, shared: &mut Shared<impl Store>, pledges: &mut Pledges, shard: Shard) {
        let (origin, root) = self.id();
        pledges.tell_later(&shared.cx, origin, shard, root);
        let message = PeerMessage::Pledge(PledgeMessage::Covered(vec![root]));
        shared.when_synced.push_with(self.from, Lane::Live, message, Haste::Unhurried);
    }

    fn sign(&self, shared: &mut Shared<impl Store>, pledges: &mut Pledges) {
        assert!(!self.is_spared, "a pledge needs the origin's signature");
        let Shared { cx, store, when_synced, .. } = shared;
        let mut statement = self.statement.clone();
        statement.except.extend(self.waiting().flat_map(|waiting| waiting.place.leaves.clone()));
        statement.except.sort_unstable();
        statement.except.dedup();
        if statement.except.is_empty() {
            pledges.announce_covered(cx, store, statement.root);
        }
        let receipt = cx.signer.sign(statement);
        pledges.keep_receipt(store, &receipt);
        when_synced.push_with(self.from, Lane::Live, PeerMessage::Receipt(receipt), self.haste);
    }

    /// What the origin is known to hold, for each entry that waits for records.
    fn missing(&self) -> impl Iterator<Item = Holding> {
        self.waiting().filter(|waiting| waiting.need != Need::Revocation).map(
            |Waiting { entry, place, .. }| {
                let positions =
                    entry.builds_on.iter().map(|&(log, position)| (log, Head { position, hash: Hash::ZERO }));
                let heads = positions.chain([(entry.run.log, place.end)]).collect();
                Holding { topic: entry.topic, epoch: None, heads }
            },
        )
    }
}

/// An origin hurries a spared peer if it needs its receipt, and an outline asks for nothing else.
fn may_leave_unsigned(cx: &Context, batch: &Batch) -> bool {
    let is_spared = cx.ladder.rung() >= Rung::Spared && !batch.hurried.contains(cx.id.relay);
    !batch.is_outline && (is_spared || batch.excused.contains(cx.id.relay))
}

fn those<'a>(digests: &'a [Hash], leaves: &Range<u16>) -> &'a [Hash] {
    &digests[leaves.start.into()..leaves.end.into()]
}
