//! Serving stored records to devices with what live work leaves over.
//!
//! Pages share the ordered link to a gateway with live records. So only a few may be on their way, and the
//! gateway says when it has passed them on.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::budget::{BURST, Budget};
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::limits::MAX_BULK_PAGE_BYTES;
use tessellate_wire::link::{Down, Pace};
use tessellate_wire::log::{Heads, Run, head_of};
use tessellate_wire::{Refusal, Time, Topic, encode};

use super::downlinks::{LinkNumber, name_of};
use super::fetches::{Fetch, Fetches};
use crate::context::Context;
use crate::epochs::Caller;
use crate::owner::Shared;
use crate::owner::bucket::{READER_WAITS, ReadLogs, Reader};
use crate::scheduler::{Class, LOOKUP_BYTES};

/// A reader this close to the head skips the gateways' queues.
const NEARLY_CURRENT_RECORDS: u64 = 256;
/// One this close is filling a gap in live records. It does not wait behind the last pages of a crowd either.
const GAP_RECORDS: u64 = 32;
/// One page for many readers overdraws the budget by far. Meanwhile gaps get this part of the rate.
const RESERVED_ONE_IN: u64 = 4;
/// A gateway may have this many turns' worth of pages still to pass on.
const WINDOW_TURNS: usize = 4;
/// Behind this many sessions, a device is told to expect a wait.
const CROWD: usize = 64;

#[derive(Default)]
pub struct Backfill {
    gaps: Fetches,
    urgent: Fetches,
    /// Of those two, the ones that have waited for the disk. They go first.
    at_hand: VecDeque<Due>,
    gateways: BTreeMap<LinkNumber, Gateway>,
    /// Fetches whose records have yet to come from the bucket, by topic and session, with how long each may wait.
    cold: BTreeMap<(Topic, u64), (Caller, Fetch, Time)>,
    last_served: Option<LinkNumber>,
    budget: Budget,
    /// What is spent from this counts against `budget` too.
    reserve: Budget,
}

#[derive(Default)]
struct Gateway {
    fetches: Fetches,
    at_hand: VecDeque<Due>,
    /// Sent and not yet passed on, counted once for each reader.
    owed_bytes: usize,
}

/// A fetch whose turn has come, with everyone who waits for the same page.
pub struct Due {
    pub fetch: Fetch,
    pub callers: Vec<Caller>,
    /// The gateway in whose queue the page is to wait, if any.
    link: Option<LinkNumber>,
    is_overdrawn: bool,
    pub has_waited_for_disk: bool,
}

impl Gateway {
    fn has_work(&self) -> bool {
        self.fetches.sessions() > 0 || !self.at_hand.is_empty()
    }
}

impl Backfill {
    pub fn deadline(&self, now: Time, turn_bytes: usize) -> Option<Time> {
        let wait = self.budget.wait(now, BURST);
        if self.gaps.sessions() > 0 || !self.at_hand.is_empty() {
            return Some(now + wait.min(self.reserve.wait(now, BURST)));
        }
        (self.urgent.sessions() > 0 || self.next_gateway(turn_bytes).is_some()).then(|| now + wait)
    }

    pub fn handle_passed_on(&mut self, link: LinkNumber, bytes: usize) {
        if let Some(gateway) = self.gateways.get_mut(&link) {
            gateway.owed_bytes = gateway.owed_bytes.saturating_sub(bytes);
        }
    }

    pub fn forget(&mut self, session: u64) {
        self.gaps.forget(session);
        self.urgent.forget(session);
        if let Some(gateway) = self.gateways.get_mut(&LinkNumber::of(session)) {
            gateway.fetches.forget(session);
        }
    }

    fn next_gateway(&self, turn_bytes: usize) -> Option<LinkNumber> {
        let window = turn_bytes.saturating_mul(WINDOW_TURNS);
        let ready = self.gateways.iter().filter(|(_, to)| to.has_work() && to.owed_bytes < window);
        ready.map(|(link, _)| *link).min_by_key(|link| (Some(*link) <= self.last_served, *link))
    }

    pub fn queue(
        &mut self,
        shared: &mut Shared<impl Store>,
        caller: Caller,
        topic: Topic,
        mut cursor: Heads,
        max_bytes: u32,
    ) -> Result<(), Refusal> {
        shared.shorten(&topic, &mut cursor);
        self.cold.remove(&(topic, caller.session));
        match topic {
            Topic::Board(board) => shared.skip_hidden(caller.device, board, &mut cursor),
            Topic::Blob(board, blob)
                if shared.topic(&topic).is_gone() || shared.is_hidden(caller.device, board, blob) =>
            {
                return Err(Refusal::Gone);
            }
            _ => {}
        }
        let read = |span: &LogSpan| head_of(&cursor, span.log).position.max(span.base.position);
        let unread = |span: &LogSpan| span.head.position.saturating_sub(read(span));
        let behind: u64 = shared.topic(&topic).logs.iter().map(unread).fold(0, u64::saturating_add);
        let Backfill { gaps, urgent, gateways, .. } = self;
        let far = &mut gateways.entry(LinkNumber::of(caller.session)).or_default().fetches;
        let (fetches, others) = if behind > NEARLY_CURRENT_RECORDS || matches!(topic, Topic::Blob(..)) {
            (far, [gaps, urgent])
        } else if behind > GAP_RECORDS {
            (urgent, [gaps, far])
        } else {
            (gaps, [urgent, far])
        };
        // A repeat that crossed its answer may still wait in the queue that the reader has now left.
        others.into_iter().for_each(|other| other.withdraw(caller.session, topic));
        fetches
            .push(caller, Fetch { topic, cursor, max_bytes: max_bytes.min(MAX_BULK_PAGE_BYTES) as usize })?;
        if fetches.sessions() > CROWD {
            shared.audiences.links.reply(caller.session, Pace::Lazy, &ToDevice::Crowded);
        }
        Ok(())
    }

    /// Many come from the disk at once, so each takes a turn again.
    pub fn put_back(&mut self, due: Due) {
        let queue = match due.link {
            Some(link) => &mut self.gateways.entry(link).or_default().at_hand,
            None => &mut self.at_hand,
        };
        queue.push_back(Due { has_waited_for_disk: true, ..due });
    }

    pub fn resume(&mut self, shared: &mut Shared<impl Store>, topic: Topic) {
        let waiting: Vec<_> = self.cold.extract_if((topic, 0)..=(topic, u64::MAX), |_, _| true).collect();
        for (_, (caller, Fetch { cursor, max_bytes, .. }, _)) in waiting {
            if let Err(refusal) = self.queue(shared, caller, topic, cursor, max_bytes as u32) {
                shared.refuse(caller.session, topic, Operation::Fetch, refusal);
            }
        }
    }

    /// With a refusal that devices do not hold against the relay, which is asking the other relays itself.
    pub fn refuse_overdue(&mut self, shared: &mut Shared<impl Store>) {
        let now = shared.cx.now();
        for ((topic, session), _) in self.cold.extract_if(.., |_, (.., until)| *until <= now) {
            shared.refuse(session, topic, Operation::Fetch, Refusal::TooFast { retry_ms: 100 });
        }
    }

    /// Forgets the gateways that have gone or are owed nothing.
    pub fn tidy(&mut self, shared: &mut Shared<impl Store>) {
        self.gateways.retain(|link, gateway| {
            shared.audiences.links.is_open(*link) && (gateway.has_work() || gateway.owed_bytes > 0)
        });
    }

    /// The kinds of fetch take turns, so that none can starve another.
    pub fn next_round(&mut self, cx: &Context) -> Option<Vec<Due>> {
        let has_room = self.budget.wait(cx.now(), BURST).is_zero();
        if !cx.scheduler.has_credit(Class::Backfill)
            || !has_room && !self.reserve.wait(cx.now(), BURST).is_zero()
        {
            return None;
        }
        let link = self.next_gateway(cx.scheduler.quantum()).filter(|_| has_room);
        self.last_served = link.or(self.last_served);
        let next = |link, at_hand: Option<Due>, fetches: &mut Fetches| {
            let due = at_hand.or_else(|| {
                let (fetch, callers) = fetches.pop()?;
                Some(Due { fetch, callers, link, is_overdrawn: false, has_waited_for_disk: false })
            });
            due.map(|due| Due { is_overdrawn: !has_room, ..due })
        };
        let gateway = link.and_then(|link| self.gateways.get_mut(&link));
        let far = gateway.and_then(|to| next(link, to.at_hand.pop_front(), &mut to.fetches));
        let urgent = has_room.then(|| next(None, None, &mut self.urgent)).flatten();
        let due = [far, next(None, self.at_hand.pop_front(), &mut self.gaps), urgent].into_iter().flatten();
        Some(due.collect::<Vec<_>>()).filter(|round| !round.is_empty() || link.is_some())
    }

    /// Sends the page to the callers that are left, which must be allowed to read it.
    pub fn serve(&mut self, shared: &mut Shared<impl Store>, due: Due) {
        let Due { fetch: fetch @ Fetch { topic, .. }, callers, link, is_overdrawn, .. } = due;
        let (mut work, mut sent) = (LOOKUP_BYTES, 0);
        if !callers.is_empty() {
            let logs = shared.peek(&topic, |state, _| state.logs.clone());
            let page = shared.read_or_download(topic, Reader::Device, |source| fetch.read(source, &logs));
            let Some(page) = page else {
                for caller in callers {
                    self.cold.insert(
                        (topic, caller.session),
                        (caller, fetch.clone(), shared.cx.now() + READER_WAITS),
                    );
                }
                return shared.cx.scheduler.charge(Class::Backfill, work);
            };
            shared.cx.counters.backfill_bytes += (page.bytes * callers.len()) as u64;
            shared.cx.heavy_groups.count_topic(&topic, page.bytes * callers.len());
            let message = Bytes::from(encode(&ToDevice::Page { topic, runs: page.runs, more: page.more }));
            (work, sent) = (work + page.bytes, message.len() * callers.len());
            let (links, sessions) =
                (&mut shared.audiences.links, callers.iter().map(|caller| caller.session));
            if let Some(link) = link {
                self.gateways.entry(link).or_default().owed_bytes += sent;
                links.send(link, Down::Page { sessions: sessions.map(name_of).collect(), message });
            } else {
                // These skip the gateway's own queue, so their writes are paid for here.
                work += sent - message.len();
                sessions.for_each(|session| links.reply_encoded(session, Pace::Bulk, message.clone()));
            }
        }
        let (cx, bytes) = (&mut shared.cx, (LOOKUP_BYTES + sent) as u64);
        cx.scheduler.charge(Class::Backfill, work);
        self.budget.spend(cx.now(), bytes, cx.limits.backfill_bytes_per_s);
        if is_overdrawn {
            self.reserve.spend(cx.now(), bytes, cx.limits.backfill_bytes_per_s / RESERVED_ONE_IN);
        }
    }
}

impl Fetch {
    pub fn read(&self, source: &impl ReadLogs, logs: &[LogSpan]) -> Page {
        let read = if matches!(self.topic, Topic::Blob(..)) { read_chunks } else { read_page };
        read(source, &self.topic, logs, &self.cursor, self.max_bytes)
    }
}

#[derive(Debug)]
pub struct Page {
    pub runs: Vec<Run>,
    pub bytes: usize,
    pub more: bool,
}

/// From one log, the longest first. An author that changed relay may have left the same chunks in several, and
/// a reader stops once it has each. But a liar's log may be the longest and never end. So once a reader has had well
/// more than some unread log holds, the logs take turns.
pub(super) fn read_chunks(
    store: &impl ReadLogs,
    topic: &Topic,
    logs: &[LogSpan],
    cursor: &Heads,
    max_bytes: usize,
) -> Page {
    const SPARE_CHUNKS: u64 = 16;
    let read_of = |span: &LogSpan| head_of(cursor, span.log).position.min(span.head.position);
    let unread = || logs.iter().filter(|span| span.head.position > read_of(span));
    let read: u64 = logs.iter().map(read_of).sum();
    let next = match unread().any(|span| read >= span.head.position + SPARE_CHUNKS) {
        true => unread().min_by_key(|span| read_of(span)),
        false => unread().max_by_key(|span| span.head.position),
    };
    let page = read_page(store, topic, next.copied().as_slice(), cursor, max_bytes);
    Page { more: page.more || unread().count() > 1, ..page }
}

/// Shares the page among the logs, so that a reader sees them advance together.
pub fn read_page(
    store: &impl ReadLogs,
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
        let run =
            has_room.then(|| store.read_log(topic, span.log, start(span), share.max(room / 8))).flatten();
        page.more |= run.as_ref().map_or(0, |run| run.records.iter().count() as u64) < unread(span);
        page.bytes += run.as_ref().map_or(0, |run| run.records.0.len());
        page.runs.extend(run);
    }
    page
}
