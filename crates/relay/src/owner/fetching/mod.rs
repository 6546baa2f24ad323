//! Work that waits while other threads fetch what it will read, so that the main thread does not wait for the disk.
//!
//! It is set aside before it has read or decided anything, so it is like a message that took a little longer to come.
//! Rights, epochs and shards are checked when it goes on. While the store is warm, nothing is set aside.

mod gate;
mod reads;
pub mod rehearsals;

use std::collections::VecDeque;

use tessellate_storage::{FetchId, Read, Store, Values};
use tessellate_wire::device::Request;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{Map, NodeId, Topic, encode};

pub use self::gate::Gate;
use super::serving::backfill::Due;
use super::serving::downlinks::LinkNumber;
use super::serving::waiting_room::is_edit;
use super::{Owner, Shared};
use crate::epochs::Caller;
use crate::scheduler::Class;

/// Beyond this, a line that grows is served at once.
const MAX_BYTES: usize = 64 << 20;
const READ_BYTES: usize = size_of::<Read>() + 96;
/// With this many reads under way for a class, it starts no more. What queues is then in front of the scheduler,
/// where it is bounded, takes turns and leaves with its session.
const MAX_READS: usize = 1024;
/// A page's read, or a rehearsal, is worth many of a row.
const PAGE_READS: usize = 16;

#[derive(Default)]
pub struct Fetching {
    running: Map<FetchId, Running>,
    lines: Map<Line, VecDeque<Waiting>>,
    /// Under way, by [`Kind`].
    reads: [usize; 5],
    bytes: usize,
}

/// What must keep its order.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Line {
    /// A session's. They overtake its other requests, as in the waiting room, and are never overtaken.
    Edits(u64),
    Requests(u64),
    /// A peer's. Out of order, they would each have to be signed for twice.
    Batches(NodeId),
    Forwards(NodeId, Topic),
    Pulled(NodeId),
    Alone(FetchId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// Edits and their copies, which the disk serves first.
    Live,
    Request,
    Question,
    Page,
    /// Repair and bookkeeping, which limit themselves.
    Upkeep,
}

/// Where work waits, and for what.
type Place = (Line, Option<FetchId>);

struct Running {
    line: Line,
    kind: Kind,
    reads: usize,
}

struct Waiting {
    /// `None` if it only waits for those ahead of it.
    fetch: Option<FetchId>,
    work: Work,
    bytes: usize,
}

enum Work {
    Request(Caller, Request),
    Peer(NodeId, PeerMessage),
    Page(Due),
    Allowances,
}

impl Fetching {
    /// For work that waits in a queue of its own, which is told when the fetch ends.
    pub fn start_for_repair(&mut self, shared: &mut Shared<impl Store>, reads: Vec<Read>) -> Option<FetchId> {
        self.start(shared, None, Kind::Upkeep, reads)?.1
    }

    /// Returns where the work has to wait, if it has, and for what.
    fn start(
        &mut self,
        shared: &mut Shared<impl Store>,
        line: Option<Line>,
        kind: Kind,
        reads: Vec<Read>,
    ) -> Option<Place> {
        let is_large = |read: &Read| kind == Kind::Page || matches!(read, Read::Rehearsed(_));
        let count = reads.iter().map(|read| if is_large(read) { PAGE_READS } else { 1 }).sum();
        let has_room = self.bytes < MAX_BYTES && self.reads[kind as usize] < MAX_BYTES / READ_BYTES;
        let fetch = (has_room && count > 0).then(|| shared.store.fetch(reads, kind == Kind::Live));
        let Some(fetch) = fetch.flatten() else {
            return line.filter(|line| self.is_held_up(*line)).map(|line| (line, None));
        };
        let line = line.unwrap_or(Line::Alone(fetch));
        self.running.insert(fetch, Running { line, kind, reads: count });
        self.count_reads(shared, kind, |earlier| earlier + count);
        Some((line, Some(fetch)))
    }

    fn count_reads(
        &mut self,
        shared: &mut Shared<impl Store>,
        kind: Kind,
        change: impl FnOnce(usize) -> usize,
    ) {
        let count = &mut self.reads[kind as usize];
        *count = change(*count);
        let classes: &[Class] = match kind {
            Kind::Live | Kind::Upkeep => &[],
            Kind::Request => &[Class::Readers, Class::NewReaders],
            Kind::Question => &[Class::Witnesses],
            Kind::Page => &[Class::Backfill],
        };
        classes.iter().for_each(|class| shared.cx.scheduler.set_held(*class, *count >= MAX_READS));
    }

    fn is_ready(&self, waiting: &Waiting) -> bool {
        waiting.fetch.is_none_or(|fetch| !self.running.contains_key(&fetch))
    }

    fn is_held_up(&self, line: Line) -> bool {
        self.lines.contains_key(&line)
            || matches!(line, Line::Requests(session) if self.lines.contains_key(&Line::Edits(session)))
    }

    fn pop_if(&mut self, line: Line, is_due: impl Fn(&Fetching, &Waiting) -> bool) -> Option<Work> {
        self.lines.get(&line)?.front().filter(|first| is_due(self, first))?;
        let queue = self.lines.get_mut(&line)?;
        let first = queue.pop_front()?;
        if queue.is_empty() {
            self.lines.remove(&line);
        }
        self.bytes -= first.bytes;
        assert_eq!(self.bytes == 0, self.lines.is_empty());
        Some(first.work)
    }
}

impl<S: Store> Owner<S> {
    /// Hands the request back if it can be served now.
    #[inline]
    pub(super) fn unless_cold_request(&mut self, caller: Caller, request: Request) -> Option<Request> {
        if self.has_nothing_to_fetch() {
            return Some(request);
        }
        let (line, kind) = match is_edit(&request) {
            true => (Line::Edits(caller.session), Kind::Live),
            false => (Line::Requests(caller.session), Kind::Request),
        };
        let mut reads = self.shared.reads_for_request(caller, &request);
        let is_charged = kind == Kind::Live || matches!(request, Request::Submit { .. });
        if is_charged && self.shared.store.is_cold(Values::Small) {
            reads.extend(self.shared.reads_of_rows(self.allowances.rows_to_charge(&self.shared, caller)));
        }
        let Some(place) = self.fetching.start(&mut self.shared, Some(line), kind, reads) else {
            return Some(request);
        };
        self.set_aside(place, encode(&request).len(), Work::Request(caller, request));
        None
    }

    #[inline]
    pub(super) fn unless_cold_message(&mut self, from: NodeId, message: PeerMessage) -> Option<PeerMessage> {
        if self.has_nothing_to_fetch() {
            return Some(message);
        }
        let (line, kind) = match &message {
            PeerMessage::Batch(instalment) => match (&instalment.seal, instalment.entries.first()) {
                (None, Some(forward)) => (Some(Line::Forwards(from, forward.topic)), Kind::Live),
                _ => (Some(Line::Batches(from)), Kind::Live),
            },
            PeerMessage::Repair(RepairMessage::Pulled { .. }) => (Some(Line::Pulled(from)), Kind::Upkeep),
            PeerMessage::Repair(_) | PeerMessage::Epoch(_) => (None, Kind::Upkeep),
            PeerMessage::LastSent { .. } | PeerMessage::Directory(_) => (None, Kind::Live),
            _ => (None, Kind::Question),
        };
        let reads = self.shared.reads_for_message(&message);
        let Some(place) = self.fetching.start(&mut self.shared, line, kind, reads) else {
            return Some(message);
        };
        self.set_aside(place, encode(&message).len(), Work::Peer(from, message));
        None
    }

    pub(super) fn unless_cold_page(&mut self, due: Due) -> Option<Due> {
        let reads = self.shared.reads_for_page(&due);
        let Some(place) = self.fetching.start(&mut self.shared, None, Kind::Page, reads) else {
            return Some(due);
        };
        self.set_aside(place, size_of_val(&due.fetch.cursor[..]), Work::Page(due));
        None
    }

    pub(super) fn settle_allowances(&mut self) {
        let reads = self.shared.reads_of_rows(self.allowances.rows_to_settle());
        match self.fetching.start(&mut self.shared, None, Kind::Upkeep, reads) {
            Some(place) => self.set_aside(place, 0, Work::Allowances),
            None => self.allowances.settle(&mut self.shared),
        }
    }

    /// Call it in every turn.
    pub(super) fn resume_fetched(&mut self) {
        while !self.fetching.running.is_empty()
            && let Some(fetch) = self.shared.store.poll_fetched()
        {
            let Running { line, kind, reads } = self.fetching.running.remove(&fetch).expect("it ends once");
            self.fetching.count_reads(&mut self.shared, kind, |count| count - reads);
            self.resume(line, Fetching::is_ready);
            self.peer_reads.handle_fetched(fetch);
        }
        assert!(
            self.fetching.lines.is_empty() || !self.fetching.running.is_empty(),
            "work waits for nothing"
        );
    }

    /// Its edits still count.
    pub(super) fn end_fetching_for(&mut self, session: u64) {
        while self.fetching.pop_if(Line::Requests(session), |_, _| true).is_some() {}
        self.resume(Line::Edits(session), |_, _| true);
    }

    pub(super) fn tidy_fetching(&mut self) {
        let Fetching { running, lines, .. } = &mut self.fetching;
        running.shrink_to(4 * running.len());
        lines.shrink_to(4 * lines.len());
    }

    #[inline]
    fn has_nothing_to_fetch(&self) -> bool {
        self.fetching.lines.is_empty() && !self.shared.store.is_cold(Values::Large)
    }

    fn set_aside(&mut self, (line, fetch): Place, bytes: usize, work: Work) {
        let bytes = size_of::<Waiting>() + bytes;
        self.fetching.bytes += bytes;
        self.fetching.lines.entry(line).or_default().push_back(Waiting { fetch, work, bytes });
        if self.fetching.bytes > MAX_BYTES {
            let first = if let Line::Requests(session) = line { Line::Edits(session) } else { line };
            self.resume(first, |_, _| true);
        }
    }

    fn resume(&mut self, line: Line, is_due: impl Fn(&Fetching, &Waiting) -> bool + Copy) {
        if matches!(line, Line::Requests(session) if self.fetching.is_held_up(Line::Edits(session))) {
            return;
        }
        while let Some(work) = self.fetching.pop_if(line, is_due) {
            match work {
                Work::Request(caller, request) => {
                    if self.shared.audiences.links.is_open(LinkNumber::of(caller.session)) {
                        self.serve_fetched(caller, request);
                    }
                }
                Work::Peer(from, message) => {
                    if !self.is_disk_overflowing {
                        let shares_shards = self.shared.cx.peers.get(from).is_some();
                        self.handle_fetched_message(from, shares_shards, message);
                    }
                }
                Work::Allowances => self.allowances.settle(&mut self.shared),
                Work::Page(due) => self.backfill.put_back(due),
            }
        }
        if let Line::Edits(session) = line {
            self.resume(Line::Requests(session), is_due);
        }
    }
}
