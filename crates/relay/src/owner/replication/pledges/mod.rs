//! Keeping what shows that an edit was saved, in case its author is removed and one of its two signers fails.
//!
//! An edit that four relays cover ends up under two fences, even if they lose their disks one after another: each
//! is refilled by three others, two of which then fence it. Until then each signer has the other's signature on
//! its own disk, and [publishes](publishing) both if the author is removed. Those rows normally go within half a
//! second, and the rest wait for a review. An heir or a refilled node [copies](copying) them.

pub mod copying;
mod index;
mod publishing;
mod rescue;
mod review;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_storage::Store;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::peer::{Batch, Lane, PeerMessage, PledgeMessage};
use tessellate_wire::receipt::{Pledge, Receipt, Taken};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BoardId, DeviceId, GroupId, Hash, Map, NodeId, RelayId, RelaySet, RelaySigned};
use tessellate_wire::{Set, Shard, Time, Topic};

use self::copying::Known;
use self::index::PledgeIndex;
use self::publishing::{pledges_of, read_batch};
use self::review::Review;
pub use self::review::reads_of_review;
use crate::beats::Haste;
use crate::context::Context;
use crate::owner::Shared;
use crate::owner::durable::WhenSynced;
use crate::owner::fetching::{Fetching, Gate};
use crate::owner::repair::follower::Follower;
use crate::owner::rows::Table;
use crate::owner::timers::{BATCH_LIFE, TELL_EVERY, WINDOW};

const MAX_HEARD: usize = 32_768;
/// With this relay, any majority includes two of them.
const OTHER_HOLDERS: usize = MAJORITY;

#[derive(Default)]
pub struct Pledges {
    open: Map<Hash, Open>,
    opened: VecDeque<(Time, Hash, u64)>,
    /// Who has said that it covers a batch that is not open. A node that is behind hears that before the batch.
    heard: Map<Hash, RelaySet>,
    heard_order: VecDeque<(Time, Hash)>,
    /// Recent batches that are not open: they were copied, or their records came again under another origin's signature.
    closed: Set<u64>,
    /// The numbers of batches that were left for a review lie in here.
    overdue: Range<u64>,
    next_number: u64,
    /// Batches in doubt that have had a receipt since their pledges were published.
    to_publish: Vec<u64>,
    /// For each peer, the batches that it has yet to hear this node covers.
    covered: BTreeMap<NodeId, Vec<Hash>>,
    told_at: Time,
    review: Option<Review>,
    review_gate: Gate,
    index: PledgeIndex,
    index_gate: Gate,
    /// While another node's are being copied.
    known: Option<Known>,
}

/// A recent batch that too few relays are known to cover.
struct Open {
    number: u64,
    taken: RelaySigned<Taken>,
    /// Any one of its boards. All have the same owners.
    group: GroupId,
    receipts: u16,
    covered_by: RelaySet,
    /// One of its authors has since lost the right to write.
    is_in_doubt: bool,
}

/// The first row of a batch. Its receipts follow.
#[derive(Serialize, Deserialize)]
struct BatchRow {
    taken: RelaySigned<Taken>,
    digests: Vec<Hash>,
    edits: Vec<EditLeaves>,
}

#[derive(Serialize, Deserialize)]
struct EditLeaves {
    leaves: Range<u16>,
    board: BoardId,
    author: DeviceId,
    epoch: u64,
}

impl Pledges {
    /// Whatever is left from before the start awaits a review.
    pub fn open(store: &impl Store) -> Pledges {
        let next_number = Table::PledgeNumbers.get(store, &[]).unwrap_or(0);
        Pledges { overdue: 0..next_number, next_number, ..Pledges::default() }
    }

    /// A review leaves the rows of shards that this node keeps for an heir.
    pub fn review_all_again(&mut self) {
        self.overdue = 0..self.opened.front().map_or(self.next_number, |(.., number)| *number);
    }

    /// Call it before any receipt for the batch is given or passed on.
    pub fn begin(&mut self, cx: &Context, store: &mut impl Store, batch: &Batch, digests: &[Hash]) {
        let (root, taken) = (batch.taken.statement.root, &batch.taken);
        let is_own = taken.relay == cx.id.relay;
        // An own batch with the same root lives longer than the first, and so must its pledge.
        if !is_own && self.open.get(&root).is_some_and(|open| open.taken == *taken) {
            return;
        }
        let edits = edits_of(batch);
        let Some(group) = edits.first().map(|edit| edit.board.group) else { return };
        let number = self.take_number(store);
        let row = BatchRow { taken: taken.clone(), digests: digests.to_vec(), edits };
        Table::Pledges.put(store, &row_id(number, 0), &row);
        let covered_by = self.heard.remove(&root).filter(|_| !is_own).unwrap_or_default();
        let open = Open { number, taken: row.taken, group, receipts: 0, covered_by, is_in_doubt: false };
        if let Some(replaced) = self.open.insert(root, open) {
            self.closed.insert(replaced.number);
        }
        self.opened.push_back((cx.now(), root, number));
    }

    /// Returns whether the receipt was written, and so must not reach an author before the next sync.
    pub fn keep_receipt(&mut self, store: &mut impl Store, receipt: &Receipt) -> bool {
        let Some(open) = self.open.get_mut(&receipt.statement.root) else { return false };
        open.receipts = open.receipts.saturating_add(1);
        Table::Pledges.put(store, &row_id(open.number, open.receipts), receipt);
        self.to_publish.extend(open.is_in_doubt.then_some(open.number));
        true
    }

    /// This node is about to sync the whole batch, and doubts none of it.
    pub fn announce_covered(&mut self, cx: &Context, store: &mut impl Store, root: Hash) {
        let Some(open) = self.open.get(&root) else { return };
        self.tell_later(cx, open.taken.relay, open.group.shard(), root);
        self.close_if_covered(store, &root);
    }

    /// The same for a batch that this node has no pledge of.
    pub fn tell_later(&mut self, cx: &Context, origin: RelayId, shard: Shard, root: Hash) {
        for relay in cx.id.relay.others().filter(|relay| *relay != origin) {
            self.covered.entry(cx.federation.owner(relay, shard)).or_default().push(root);
        }
    }

    pub fn note_covered(&mut self, cx: &Context, store: &mut impl Store, by: RelayId, root: &Hash) {
        let Pledges { open, heard, heard_order, .. } = self;
        if let Some(open) = open.get_mut(root) {
            open.covered_by.insert(by);
            self.close_if_covered(store, root);
        } else if let Some(heard) = heard.get_mut(root) {
            heard.insert(by);
        } else if heard_order.len() < MAX_HEARD {
            heard.insert(*root, [by].into_iter().collect());
            heard_order.push_back((cx.now(), *root));
        }
    }

    fn close_if_covered(&mut self, store: &mut impl Store, root: &Hash) {
        if let Some(open) = self.open.get(root).filter(|open| open.covered_by.len() >= OTHER_HOLDERS) {
            (0..=open.receipts).for_each(|row| Table::Pledges.take_back(store, &row_id(open.number, row)));
            self.open.remove(root);
        }
    }

    /// Call it just before a commit. A row that goes soon is never flushed.
    pub fn tell_covered(&mut self, cx: &Context, when_synced: &mut WhenSynced) {
        if cx.now() - self.told_at < TELL_EVERY {
            return;
        }
        self.told_at = cx.now();
        // A peer that asks for no batches then gets none, and has no use for news of them.
        let takers = cx.peers.iter().filter(|(_, peer)| peer.is_up && !peer.is_behind);
        let has_takers = takers.map(|(node, _)| node.relay).collect::<RelaySet>().len() >= MAJORITY - 1;
        for (peer, roots) in std::mem::take(&mut self.covered) {
            if cx.peers.get(peer).is_some_and(|peer| peer.is_up && !(peer.is_behind && has_takers)) {
                let message = PeerMessage::Pledge(PledgeMessage::Covered(roots));
                when_synced.push_with(peer, Lane::Live, message, Haste::Unhurried);
            }
        }
    }

    /// Leaves for a review the batches that too few relays have covered in time.
    fn expire(&mut self, store: &mut impl Store, now: Time, awaited_since: Option<Time>) {
        while let Some((_, root)) = self.heard_order.pop_front_if(|(at, _)| now - *at > BATCH_LIFE + WINDOW) {
            self.heard.remove(&root);
        }
        while let Some((_, root, number)) = self.opened.pop_front_if(|(at, ..)| {
            now - *at > BATCH_LIFE + WINDOW && awaited_since.is_none_or(|since| *at < since)
        }) {
            self.close_if_covered(store, &root);
            let is_open = self.open.get(&root).is_some_and(|open| open.number == number);
            if (is_open && self.open.remove(&root).is_some()) || self.closed.remove(&number) {
                let start = if self.overdue.is_empty() { number } else { self.overdue.start };
                self.overdue = start..number + 1;
            }
        }
    }

    /// Numbers are reserved in blocks, so that a start knows where the rows from before it end.
    fn take_number(&mut self, store: &mut impl Store) -> u64 {
        const BLOCK: u64 = 1 << 20;
        let number = self.next_number;
        if number.is_multiple_of(BLOCK) {
            Table::PledgeNumbers.put(store, &[], &(number + BLOCK));
        }
        self.next_number += 1;
        number
    }

    pub fn handle_message(
        &mut self,
        shared: &mut Shared<impl Store>,
        follower: &Follower,
        from: NodeId,
        message: PledgeMessage,
    ) {
        let now = shared.cx.now();
        match message {
            PledgeMessage::Covered(roots) => roots
                .iter()
                .for_each(|root| self.note_covered(&shared.cx, &mut shared.store, from.relay, root)),
            PledgeMessage::AskCopied { id, age_us } => {
                let caught_up_at = follower.caught_up_at(from);
                if caught_up_at.is_some_and(|at| now - at <= Duration::from_micros(age_us)) {
                    shared.when_synced.push(
                        from,
                        Lane::Live,
                        PeerMessage::Pledge(PledgeMessage::Copied { id }),
                    );
                }
            }
            PledgeMessage::Copied { id } => {
                if let Some(review) = self.review.as_mut().filter(|review| review.id == id) {
                    review.copied_at.entry(from).or_insert(now);
                }
            }
        }
    }

    /// Returns the pledges to append to their boards. Own batches from `awaited_since` on may yet get receipts.
    pub fn tick(
        &mut self,
        shared: &mut Shared<impl Store>,
        fetching: &mut Fetching,
        follower: &Follower,
        awaited_since: Option<Time>,
    ) -> Vec<(BoardId, Pledge)> {
        self.expire(&mut shared.store, shared.cx.now(), awaited_since);
        let mut published = self.review(shared, fetching, follower);
        for number in std::mem::take(&mut self.to_publish) {
            if let Some((batch, receipts)) = read_batch(shared, number) {
                published.extend(pledges_of(shared, batch, &receipts));
            }
        }
        match self.review {
            Some(_) => self.extend_index(shared, fetching),
            None => self.index = PledgeIndex::default(),
        }
        published
    }
}

fn row_id(number: u64, row: u16) -> [u8; 10] {
    let mut id = [0; 10];
    id[..8].copy_from_slice(&number.to_be_bytes());
    id[8..].copy_from_slice(&row.to_be_bytes());
    id
}

fn number_of(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key[1..].first_chunk().expect("a key holds its batch's number"))
}

/// The edits that the origin vouches for.
fn edits_of(batch: &Batch) -> Vec<EditLeaves> {
    let (mut edits, mut leaves) = (Vec::<EditLeaves>::with_capacity(batch.entries.len()), 0..);
    for entry in &batch.entries {
        for (record, leaf) in entry.run.records.iter().zip(&mut leaves) {
            let (Topic::Board(board), Some(Header { kind: Kind::Edit, author, epoch, .. })) =
                (entry.topic, Header::of(record))
            else {
                continue;
            };
            match edits.last_mut() {
                _ if batch.taken.statement.except.contains(&leaf) => {}
                Some(last)
                    if (last.leaves.end, last.epoch, last.board, last.author)
                        == (leaf, epoch, board, author) =>
                {
                    last.leaves.end += 1
                }
                _ => edits.push(EditLeaves { leaves: leaf..leaf + 1, board, author, epoch }),
            }
        }
    }
    edits
}
