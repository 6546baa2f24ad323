//! Deciding about the batches that too few relays were known to cover in time.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use tessellate_storage::{Read, Store};
use tessellate_wire::peer::{Lane, PeerMessage, PledgeMessage};
use tessellate_wire::receipt::Pledge;
use tessellate_wire::{BoardId, GroupId, NodeId, RelayId, Time, encode};

use super::publishing::{pledges_of, read_batch};
use super::{BatchRow, OTHER_HOLDERS, Pledges, number_of, row_id};
use crate::owner::Shared;
use crate::owner::fetching::Fetching;
use crate::owner::repair::follower::Follower;
use crate::owner::rows::{Table, parse};
use crate::peers::Peer;

/// In leaves, each of which costs a read.
const REVIEWED_PER_TICK: usize = 4096;
const LEAVES_PER_ROW: usize = 8;

pub struct Review {
    pub id: u64,
    began: Time,
    numbers: Range<u64>,
    /// When each peer said that it has all that this node had.
    pub copied_at: BTreeMap<NodeId, Time>,
}

impl Pledges {
    pub(super) fn review(
        &mut self,
        shared: &mut Shared<impl Store>,
        fetching: &mut Fetching,
        follower: &Follower,
    ) -> Vec<(BoardId, Pledge)> {
        if self.review.is_none() && !self.overdue.is_empty() {
            let numbers = std::mem::take(&mut self.overdue);
            let (id, began) = (shared.cx.random(), shared.cx.now());
            self.review = Some(Review { id, began, numbers, copied_at: BTreeMap::new() });
        }
        let mut published = Vec::new();
        let Some(mut review) = self.review.take() else { return published };
        if is_review_due(shared, follower, &review) {
            let reads = |_: &_| vec![reads_of_review(review.numbers.clone())];
            if self.review_gate.pass(shared, fetching, (), reads).is_some() {
                go_on_reviewing(shared, &mut review.numbers, &mut published);
            }
        } else {
            ask_whether_copied(shared, &review);
        }
        self.review = Some(review).filter(|review| !review.numbers.is_empty());
        published
    }
}

/// Three relays have copied the records, and this node has since learned every epoch that they knew. So an
/// author that may still write here could when they copied, and their fences will cover it.
fn is_review_due(shared: &Shared<impl Store>, follower: &Follower, review: &Review) -> bool {
    let is_level = |relay: &RelayId| {
        let mut peers = shared.cx.peers.iter().filter(|(node, _)| node.relay == *relay).peekable();
        peers.peek().is_some()
            && peers.all(|(node, _)| {
                review.copied_at.get(&node).is_some_and(|at| follower.caught_up_at(node) >= Some(*at))
            })
    };
    shared.cx.shards.is_empty() || RelayId::ALL.into_iter().filter(is_level).count() >= OTHER_HOLDERS
}

fn ask_whether_copied(shared: &mut Shared<impl Store>, review: &Review) {
    let age_us = (shared.cx.now() - review.began).as_micros() as u64;
    let question = PeerMessage::Pledge(PledgeMessage::AskCopied { id: review.id, age_us });
    let is_asked = |(node, peer): &(NodeId, &Peer)| peer.is_up && !review.copied_at.contains_key(node);
    let peers: Vec<_> = shared.cx.peers.iter().filter(is_asked).map(|(node, _)| node).collect();
    peers.into_iter().for_each(|peer| shared.cx.send(peer, Lane::Live, &question));
}

fn go_on_reviewing(
    shared: &mut Shared<impl Store>,
    numbers: &mut Range<u64>,
    published: &mut Vec<(BoardId, Pledge)>,
) {
    let mut leaves = 0;
    while leaves < REVIEWED_PER_TICK {
        let next = pledge_rows(shared, numbers.clone(), 1).pop().map(|(key, _)| number_of(&key));
        let Some((number, (batch, receipts))) = next.and_then(|next| Some((next, read_batch(shared, next)?)))
        else {
            return numbers.start = numbers.end;
        };
        leaves += batch.digests.len() + LEAVES_PER_ROW * (1 + receipts.len());
        let is_kept = |group: GroupId| !shared.cx.owns(group.shard()) && shared.epochs.holds(group);
        let awaits_heir = batch.edits.iter().any(|edits| is_kept(edits.board.group));
        published.extend(pledges_of(shared, batch, &receipts));
        if !awaits_heir {
            let rows = pledge_rows(shared, number..number + 1, usize::MAX);
            rows.iter().for_each(|(key, _)| shared.store.delete(key));
        }
        numbers.start = number + 1;
    }
}

pub fn pledge_rows(shared: &Shared<impl Store>, numbers: Range<u64>, limit: usize) -> Vec<(Bytes, Bytes)> {
    let keys = pledge_keys(numbers);
    shared.store.scan(&keys.start[..]..&keys.end[..], limit)
}

pub fn pledge_keys(numbers: Range<u64>) -> Range<Vec<u8>> {
    let [start, end] = [numbers.start, numbers.end].map(|number| Table::Pledges.key(&row_id(number, 0)));
    start..end
}

/// Of one step of a review, or of a page of these batches for another node.
pub fn reads_of_review(numbers: Range<u64>) -> Read {
    let keys = pledge_keys(numbers);
    Read::rehearsed(move |store| {
        let rows = store.scan(&keys.start[..]..&keys.end[..], REVIEWED_PER_TICK / LEAVES_PER_ROW);
        let batches = rows.iter().filter(|(key, _)| key[1..] == row_id(number_of(key), 0));
        for edits in batches.flat_map(|(_, row)| parse::<BatchRow>(row).edits).take(REVIEWED_PER_TICK) {
            store.get(&Table::Losses.key(&[&edits.board.group.0[..], &encode(&edits.author)].concat()));
        }
    })
}
