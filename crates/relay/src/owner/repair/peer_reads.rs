//! Answering peers that repair. An answer is put together over several turns, so live work never waits long.

use std::collections::VecDeque;

use tessellate_storage::{FetchId, LogSpan, Store, Values};
use tessellate_wire::budget::{BURST, Budget};
use tessellate_wire::log::{Head, Heads, head_of};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::repair::{AskChanges, Fill, InBucket, RepairMessage, TopicPage};
use tessellate_wire::{NodeId, Time, Topic};

use super::feed::{Feed, Listing};
use super::notes;
use super::pull_window::MOST_PAGES;
use crate::owner::Shared;
use crate::owner::bucket::{READER_WAITS, ReadLogs, Reader};
use crate::owner::fetching::Fetching;
use crate::owner::serving::backfill::{Page, read_page};
use crate::owner::topics::hash_at;
use crate::scheduler::{Class, LOOKUP_BYTES};

pub const PULL_BYTES: usize = 512 * 1024;
const MAX_QUEUED_PER_PEER: usize = 32;
/// Each place that a peer offers to read on from costs a read.
const MAX_OFFERS_PER_LOG: usize = 64;

#[derive(Default)]
pub struct PeerReads {
    /// Urgent pulls, other pulls, listings and notes.
    queues: [VecDeque<(NodeId, Read)>; 4],
    /// What the first of each waits for.
    fetches: [Option<FetchId>; 4],
    /// Pulls that have nothing to answer with until the bucket supplies it.
    cold: Vec<(NodeId, Pull)>,
    budget: Budget,
}

enum Read {
    Pull(Pull),
    Changes { ask: AskChanges, fill: Fill },
    Listing(Box<Listing>),
    Notes { question: notes::Question, is_fetched: bool },
}

#[derive(Default)]
struct Pull {
    id: u64,
    is_urgent: bool,
    cursors: std::vec::IntoIter<(Topic, Heads)>,
    /// Where its last page began.
    last_cursor: Heads,
    in_bucket: Option<InBucket>,
    further: u8,
    /// Left out, since their records have yet to come from the bucket.
    cold: Vec<(Topic, Heads)>,
    waits_until: Option<Time>,
    is_fetched: bool,
    pages: Vec<TopicPage>,
    bytes: usize,
}

impl PeerReads {
    pub fn deadline(&self, now: Time) -> Option<Time> {
        let mut queues = self.queues.iter().zip(self.fetches);
        queues
            .any(|(queue, fetch)| !queue.is_empty() && fetch.is_none())
            .then(|| now + self.budget.wait(now, BURST))
    }

    pub fn handle_fetched(&mut self, ended: FetchId) {
        self.fetches.iter_mut().for_each(|fetch| _ = fetch.take_if(|fetch| *fetch == ended));
    }

    pub fn queue_pull(
        &mut self,
        from: NodeId,
        id: u64,
        is_urgent: bool,
        cursors: Vec<(Topic, Heads)>,
        in_bucket: Option<InBucket>,
        further: u8,
    ) {
        let queue = &mut self.queues[usize::from(!is_urgent)];
        if queue.iter().filter(|(peer, _)| *peer == from).count() < MAX_QUEUED_PER_PEER {
            let pull = Pull {
                id,
                is_urgent,
                cursors: cursors.into_iter(),
                in_bucket,
                further: further.min(MOST_PAGES as u8),
                ..Pull::default()
            };
            queue.push_back((from, Read::Pull(pull)));
        }
    }

    pub fn resume(&mut self, arrived: Topic) {
        self.resume_if(|pull| pull.cold.iter().any(|(topic, _)| *topic == arrived));
    }

    pub fn resume_overdue(&mut self, now: Time) {
        self.resume_if(|pull| pull.waits_until <= Some(now));
    }

    fn resume_if(&mut self, is_due: impl Fn(&Pull) -> bool) {
        for (peer, mut pull) in self.cold.extract_if(.., |(_, pull)| is_due(pull)) {
            pull.cursors = std::mem::take(&mut pull.cold).into_iter();
            self.queues[1].push_back((peer, Read::Pull(pull)));
        }
    }

    /// An empty answer would bring the same pull again at once. But edits may be waiting behind an urgent one.
    fn must_wait(&self, peer: NodeId, pull: &Pull, now: Time) -> bool {
        let is_all_cold = pull.cursors.len() == 0 && pull.pages.is_empty() && !pull.cold.is_empty();
        is_all_cold
            && !pull.is_urgent
            && pull.waits_until.is_none_or(|until| now < until)
            && self.cold.iter().filter(|(other, _)| *other == peer).count() < MAX_QUEUED_PER_PEER
    }

    /// A peer waits only for the answer to its last question.
    pub fn queue_changes(&mut self, from: NodeId, ask: AskChanges, fill: Fill) {
        self.queues[2].retain(|(peer, _)| *peer != from);
        self.queues[2].push_back((from, Read::Changes { ask, fill }));
    }

    pub fn queue_notes(&mut self, from: NodeId, question: notes::Question) {
        self.queues[3].retain(|(peer, _)| *peer != from);
        self.queues[3].push_back((from, Read::Notes { question, is_fetched: false }));
    }

    /// The queues take turns, so that none can starve another.
    pub fn serve(&mut self, shared: &mut Shared<impl Store>, feed: &mut Feed, fetching: &mut Fetching) {
        let now = shared.cx.now();
        while shared.cx.scheduler.has_credit(Class::Answering)
            && !shared.heavy_reads.are_spent()
            && self.deadline(now).is_some_and(|due| due <= now)
        {
            let mut spent = 0;
            for queue in 0..self.queues.len() {
                if let (fetch @ None, Some((_, first))) =
                    (&mut self.fetches[queue], self.queues[queue].front_mut())
                {
                    *fetch = first.fetch(shared, fetching);
                }
                let is_at_hand = self.fetches[queue].is_none();
                let Some((peer, read)) = self.queues[queue].pop_front_if(|_| is_at_hand) else { continue };
                let rest = match read {
                    Read::Pull(mut pull) if self.must_wait(peer, &pull, now) => {
                        pull.waits_until.get_or_insert(now + READER_WAITS);
                        self.cold.push((peer, pull));
                        None
                    }
                    Read::Pull(pull) => pull_next(shared, peer, pull, &mut spent).map(Read::Pull),
                    Read::Changes { ask, fill } => {
                        Some(Read::Listing(Box::new(feed.begin_listing(shared, peer, ask, fill))))
                    }
                    Read::Listing(listing) => {
                        feed.list_next(shared, peer, listing, &mut spent).map(Read::Listing)
                    }
                    Read::Notes { question, .. } => {
                        spent += notes::answer(shared, peer, question);
                        None
                    }
                };
                match rest {
                    // A further page takes its turn behind others' pulls.
                    Some(Read::Pull(pull)) if pull.pages.is_empty() && pull.cold.is_empty() => {
                        self.queues[queue].push_back((peer, Read::Pull(pull)))
                    }
                    Some(rest) => self.queues[queue].push_front((peer, rest)),
                    None => {}
                }
            }
            shared.cx.scheduler.charge(Class::Answering, spent);
            self.budget.spend(now, spent as u64, shared.cx.limits.repair_bytes_per_s);
        }
    }
}

impl Read {
    fn fetch(&mut self, shared: &mut Shared<impl Store>, fetching: &mut Fetching) -> Option<FetchId> {
        let reads = match self {
            Read::Pull(pull) if !pull.is_fetched => {
                pull.is_fetched = true;
                shared.reads_for_pull(pull.cursors.as_slice())
            }
            Read::Listing(listing) => listing.take_reads(shared),
            Read::Notes { question, is_fetched } if !*is_fetched && shared.store.is_cold(Values::Large) => {
                *is_fetched = true;
                vec![notes::reads_of_answer(question.clone())]
            }
            _ => return None,
        };
        fetching.start_for_repair(shared, reads)
    }
}

impl Pull {
    /// The asker awaits no further answer after one without records.
    fn following(&mut self, shared: &mut Shared<impl Store>) -> Option<Pull> {
        let further = self.further.checked_sub(1)?;
        let page = self.pages.last().filter(|page| !page.runs.is_empty())?;
        let (topic, mut cursor) = (page.holding.topic, std::mem::take(&mut self.last_cursor));
        for run in &page.runs {
            let position = run.after.position + run.records.iter().count() as u64;
            let hash =
                shared.peek(&topic, |state, store| hash_at(store, &topic, state.span(run.log)?, position))?;
            cursor.retain(|(log, _)| *log != run.log);
            cursor.push((run.log, Head { position, hash }));
        }
        let (id, cursors) = (self.id.wrapping_add(1), vec![(topic, cursor)].into_iter());
        Some(Pull { id, is_urgent: self.is_urgent, cursors, further, ..Pull::default() })
    }
}

/// Reads one more topic, or sends the answer.
fn pull_next(
    shared: &mut Shared<impl Store>,
    peer: NodeId,
    mut pull: Pull,
    spent: &mut usize,
) -> Option<Pull> {
    let room = PULL_BYTES.saturating_sub(pull.bytes);
    let Some((topic, cursor)) = pull.cursors.next().filter(|_| room > 0) else {
        let lane = if pull.is_urgent && pull.bytes < PULL_BYTES / 8 { Lane::Live } else { Lane::Bulk };
        let next = pull.following(shared);
        let pulled = RepairMessage::Pulled { id: pull.id, pages: pull.pages };
        shared.cx.send(peer, lane, &PeerMessage::Repair(pulled));
        return next;
    };
    let (holding, trimmed, logs) =
        shared.peek(&topic, |state, _| (state.holding(topic), state.trimmed(), state.logs.clone()));
    let from = on_own_stories(&shared.store, &topic, &logs, &cursor);
    let objects = shared.objects_for_heir(peer, pull.in_bucket.as_ref(), topic, &from);
    let page = if objects.is_empty() {
        let has_branches = logs.iter().any(|span| span.log.is_branch());
        shared.read_or_download(topic, Reader::Peer, |source| match has_branches {
            true => read_stories(source, &topic, &logs, &from, room, pull.id),
            false => read_page(source, &topic, &logs, &from, room),
        })
    } else {
        let bytes = objects.iter().map(|(object, _)| size_of_val(&object.digests[..])).sum();
        Some(Page { runs: Vec::new(), bytes, more: true })
    };
    let Some(page) = page else {
        *spent += LOOKUP_BYTES;
        pull.cold.push((topic, from));
        return Some(pull);
    };
    let snapshots = shared.notices_for_peer(&topic, &cursor);
    pull.bytes += page.bytes + snapshots.0.len() + size_of_val(&holding.heads[..]);
    *spent += page.bytes + snapshots.0.len() + LOOKUP_BYTES;
    pull.last_cursor = from;
    let revoked = shared.removal_mark(&topic);
    pull.pages.push(TopicPage { holding, trimmed, snapshots, runs: page.runs, revoked, objects });
    Some(pull)
}

/// The asker can check a run only at its story's end, and may need a branch for each that it cannot check. So only the
/// first is cut short. The logs take turns at being first, since a liar's may never end.
fn read_stories(
    source: &impl ReadLogs,
    topic: &Topic,
    logs: &[LogSpan],
    cursor: &Heads,
    max_bytes: usize,
    turn: u64,
) -> Page {
    let mut unread = Vec::from_iter(
        logs.iter()
            .filter(|span| span.head.position > head_of(cursor, span.log).position.max(span.base.position)),
    );
    let first = turn % unread.len().max(1) as u64;
    unread.rotate_left(first as usize);
    let mut page = Page { runs: Vec::new(), bytes: 0, more: false };
    for span in unread {
        let Some(room) = max_bytes.checked_sub(page.bytes).filter(|_| !page.more) else {
            return Page { more: true, ..page };
        };
        let story = read_page(source, topic, &[*span], cursor, room);
        page.more = story.more;
        if !story.more || page.runs.is_empty() {
            page.bytes += story.bytes;
            page.runs.extend(story.runs);
        }
    }
    page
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
