//! Serving stored records to devices and peers with what live work leaves over.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_storage::{LogSpan, Store};
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::limits::MAX_PAGE_BYTES;
use tessellate_wire::link::Pace;
use tessellate_wire::log::{Heads, Run, head_of};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::repair::{AskChanges, RepairMessage, TopicPage};
use tessellate_wire::{Map, NodeId, Refusal, Time, Topic};

use super::Owner;
use super::topics::hash_at;
use crate::budget::Budget;
use crate::epochs::Caller;

/// What a request costs even if it returns nothing.
const REQUEST_BYTES: usize = 2048;
const BURST: Duration = Duration::from_millis(20);
/// A reader this close to the head is filling a gap in live records, and skips the queue.
const NEARLY_CURRENT_RECORDS: u64 = 64;
const MAX_QUEUED_FETCHES: usize = 65_536;
const MAX_FETCHES_PER_SESSION: usize = 256;
const MAX_QUEUED_PER_PEER: usize = 32;
/// Each place that a peer offers to read on from costs a read.
const MAX_OFFERS_PER_LOG: usize = 64;
const PULL_BYTES: usize = 512 * 1024;

#[derive(Default)]
pub struct Backfill {
    /// The urgent queue, then the other.
    fetches: [VecDeque<Fetch>; 2],
    fetches_of: Map<u64, usize>,
    device_budget: Budget,
    peers: [VecDeque<(NodeId, PeerRead)>; 2],
    peer_budget: Budget,
}

struct Fetch {
    caller: Caller,
    topic: Topic,
    cursor: Heads,
    max_bytes: usize,
}

pub enum PeerRead {
    Changes(AskChanges),
    Pull { id: u64, is_urgent: bool, cursors: Vec<(Topic, Heads)> },
}

impl Backfill {
    pub fn queued_fetches(&self) -> usize {
        self.fetches.iter().map(VecDeque::len).sum()
    }

    pub fn deadline(&self, now: Time) -> Option<Time> {
        let has_fetches = self.fetches.iter().any(|queue| !queue.is_empty());
        let has_reads = self.peers.iter().any(|queue| !queue.is_empty());
        let budgets = [(has_fetches, &self.device_budget), (has_reads, &self.peer_budget)];
        budgets
            .into_iter()
            .filter(|(has_work, _)| *has_work)
            .map(|(_, budget)| now + budget.wait(now, BURST))
            .min()
    }

    pub fn queue_peer_read(&mut self, from: NodeId, read: PeerRead) {
        let queue = &mut self.peers[usize::from(!matches!(read, PeerRead::Pull { is_urgent: true, .. }))];
        if queue.iter().filter(|(peer, _)| *peer == from).count() < MAX_QUEUED_PER_PEER {
            queue.push_back((from, read));
        }
    }
}

impl<S: Store> Owner<S> {
    pub(super) fn queue_fetch(
        &mut self,
        caller: Caller,
        topic: Topic,
        cursor: Heads,
        max_bytes: u32,
    ) -> Result<(), Refusal> {
        let behind = self
            .topic(&topic)
            .logs
            .iter()
            .map(|span| span.head.position.saturating_sub(head_of(&cursor, span.log).position));
        let is_urgent = behind.sum::<u64>() <= NEARLY_CURRENT_RECORDS && !matches!(topic, Topic::Blob(..));
        let queue = &mut self.backfill.fetches[usize::from(!is_urgent)];
        let queued = self.backfill.fetches_of.get(&caller.session).copied().unwrap_or(0);
        if queue.len() >= MAX_QUEUED_FETCHES || queued >= MAX_FETCHES_PER_SESSION {
            return Err(Refusal::Later { retry_ms: 500 });
        }
        self.backfill.fetches_of.insert(caller.session, queued + 1);
        queue.push_back(Fetch { caller, topic, cursor, max_bytes: max_bytes.min(MAX_PAGE_BYTES) as usize });
        Ok(())
    }

    /// Each queue gets a share of every turn, so that none can starve another.
    pub(super) fn serve_reads(&mut self) {
        let now = self.cx.now();
        for class in 0..2 {
            let mut bytes = 0;
            while bytes < self.cx.limits.read_bytes_per_turn
                && self.backfill.device_budget.wait(now, BURST).is_zero()
                && let Some(fetch) = self.backfill.fetches[class].pop_front()
            {
                bytes += REQUEST_BYTES + self.serve_fetch(fetch);
            }
            let mut peer_bytes = 0;
            while peer_bytes < self.cx.limits.read_bytes_per_turn
                && self.backfill.peer_budget.wait(now, BURST).is_zero()
                && let Some((peer, read)) = self.backfill.peers[class].pop_front()
            {
                peer_bytes += REQUEST_BYTES + self.serve_peer(peer, read);
            }
            self.backfill.device_budget.spend(now, bytes as u64, self.cx.limits.backfill_bytes_per_s);
            self.backfill.peer_budget.spend(now, peer_bytes as u64, self.cx.limits.repair_bytes_per_s);
        }
    }

    fn serve_fetch(&mut self, Fetch { caller, topic, cursor, max_bytes }: Fetch) -> usize {
        if let Some(queued) = self.backfill.fetches_of.remove(&caller.session).filter(|queued| *queued > 1) {
            self.backfill.fetches_of.insert(caller.session, queued - 1);
        }
        // The device may have been removed while it waited.
        let verdict = self.check_reader(caller, topic);
        if let Err(refusal) = verdict.and_then(|()| self.audiences.links.check_room(caller.session)) {
            self.refuse(caller.session, topic, Operation::Fetch, refusal);
            return 0;
        }
        let page =
            self.peek(&topic, |state, store| read_page(store, &topic, &state.logs, &cursor, max_bytes));
        self.cx.counters.backfill_bytes += page.bytes as u64;
        self.audiences.links.reply(
            caller.session,
            Pace::Now,
            &ToDevice::Page { topic, runs: page.runs, more: page.more },
        );
        page.bytes
    }

    fn serve_peer(&mut self, peer: NodeId, read: PeerRead) -> usize {
        let (id, is_urgent, cursors) = match read {
            PeerRead::Pull { id, is_urgent, cursors } => (id, is_urgent, cursors),
            PeerRead::Changes(ask) => return REQUEST_BYTES / 4 * self.answer_changes(peer, ask),
        };
        let (mut pages, mut bytes) = (Vec::new(), 0);
        for (topic, cursor) in cursors {
            if bytes >= PULL_BYTES {
                break;
            }
            let (holding, trimmed, page) = self.peek(&topic, |state, store| {
                let cursor = on_own_stories(store, &topic, &state.logs, &cursor);
                (
                    state.holding(topic),
                    state.trimmed(),
                    read_page(store, &topic, &state.logs, &cursor, PULL_BYTES - bytes),
                )
            });
            bytes += page.bytes + REQUEST_BYTES / 4;
            pages.push(TopicPage {
                holding,
                trimmed,
                snapshots: self.snapshot_notices(&topic),
                runs: page.runs,
            });
        }
        let lane = if is_urgent && bytes < PULL_BYTES / 8 { Lane::Live } else { Lane::Bulk };
        self.cx.send(peer, lane, &PeerMessage::Repair(RepairMessage::Pulled { id, pages }));
        bytes
    }
}

/// For each log, the furthest of a peer's heads of that name that is not on another story.
fn on_own_stories(store: &impl Store, topic: &Topic, logs: &[LogSpan], offered: &Heads) -> Heads {
    let furthest = |span: &LogSpan| {
        let named = offered.iter().filter(|(log, _)| *log == span.log).take(MAX_OFFERS_PER_LOG);
        let fitting = named.filter(|(_, head)| {
            hash_at(store, topic, span, head.position).is_none_or(|hash| hash == head.hash)
        });
        fitting.max_by_key(|(_, head)| head.position).copied()
    };
    logs.iter().filter_map(furthest).collect()
}

pub struct Page {
    pub runs: Vec<Run>,
    pub bytes: usize,
    pub more: bool,
}

/// Shares the page among the logs, so that a reader sees them advance together.
pub fn read_page(
    store: &impl Store,
    topic: &Topic,
    logs: &[LogSpan],
    cursor: &Heads,
    max_bytes: usize,
) -> Page {
    let start = |span: &LogSpan| head_of(cursor, span.log).position.max(span.base.position);
    let unread = |span: &LogSpan| span.head.position.saturating_sub(start(span));
    let mut unread_total: u64 = logs.iter().map(unread).sum();
    let mut page = Page { runs: Vec::new(), bytes: 0, more: false };
    for span in logs.iter().filter(|span| unread(span) > 0) {
        let room = max_bytes.saturating_sub(page.bytes);
        let share = (room as u128 * u128::from(unread(span)) / u128::from(unread_total)) as usize;
        unread_total -= unread(span);
        let has_room = room > 0 || page.runs.is_empty();
        let run = has_room.then(|| store.read(topic, span.log, start(span), share.max(room / 8))).flatten();
        page.more |= run.as_ref().map_or(0, |run| run.records.iter().count() as u64) < unread(span);
        page.bytes += run.as_ref().map_or(0, |run| run.records.0.len());
        page.runs.extend(run);
    }
    page
}
