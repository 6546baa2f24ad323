//! Serving stored records to devices with what live work leaves over.
//!
//! Pages share the ordered link to a gateway with live records. So only a few may be on their way, and the
//! gateway says when it has passed them on.

use std::collections::BTreeMap;

use bytes::Bytes;
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::budget::{BURST, Budget};
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::limits::MAX_PAGE_BYTES;
use tessellate_wire::link::{Down, Pace};
use tessellate_wire::log::{Heads, Run, head_of};
use tessellate_wire::{Refusal, Time, Topic, encode};

use super::downlinks::{LinkNumber, name_of};
use super::fetches::{Fetch, Fetches};
use crate::epochs::Caller;
use crate::owner::Owner;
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
    gateways: BTreeMap<LinkNumber, Gateway>,
    last_served: Option<LinkNumber>,
    budget: Budget,
    /// What is spent from this counts against `budget` too.
    reserve: Budget,
}

#[derive(Default)]
struct Gateway {
    fetches: Fetches,
    /// Sent and not yet passed on, counted once for each reader.
    owed_bytes: usize,
}

impl Backfill {
    pub fn deadline(&self, now: Time, turn_bytes: usize) -> Option<Time> {
        let wait = self.budget.wait(now, BURST);
        if self.gaps.sessions() > 0 {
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
        let ready =
            self.gateways.iter().filter(|(_, to)| to.fetches.sessions() > 0 && to.owed_bytes < window);
        ready.map(|(link, _)| *link).min_by_key(|link| (Some(*link) <= self.last_served, *link))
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
        if matches!(topic, Topic::Blob(..)) && self.shared.topic(&topic).is_gone() {
            return Err(Refusal::Gone);
        }
        let unread = |span: &LogSpan| span.head.position.saturating_sub(head_of(&cursor, span.log).position);
        let behind: u64 = self.shared.topic(&topic).logs.iter().map(unread).sum();
        let Backfill { gaps, urgent, gateways, .. } = &mut self.backfill;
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
        fetches.push(caller, Fetch { topic, cursor, max_bytes: max_bytes.min(MAX_PAGE_BYTES) as usize })?;
        if fetches.sessions() > CROWD {
            self.shared.audiences.links.reply(caller.session, Pace::Lazy, &ToDevice::Crowded);
        }
        Ok(())
    }

    /// The kinds of fetch take turns, so that none can starve another.
    pub(in crate::owner) fn serve_fetches(&mut self) {
        let (now, rate) = (self.shared.cx.now(), self.shared.cx.limits.backfill_bytes_per_s);
        while self.shared.cx.scheduler.has_credit(Class::Backfill) {
            let is_overdrawn = !self.backfill.budget.wait(now, BURST).is_zero();
            if is_overdrawn && !self.backfill.reserve.wait(now, BURST).is_zero() {
                return;
            }
            let near =
                [self.backfill.gaps.pop(), if is_overdrawn { None } else { self.backfill.urgent.pop() }];
            let far =
                self.backfill.next_gateway(self.shared.cx.scheduler.quantum()).filter(|_| !is_overdrawn);
            let mut bytes = far.map_or(0, |link| LOOKUP_BYTES + self.serve_gateway(link));
            for (fetch, callers) in near.into_iter().flatten() {
                bytes += LOOKUP_BYTES + self.serve_directly(&fetch, callers);
            }
            if bytes == 0 {
                return;
            }
            self.backfill.budget.spend(now, bytes as u64, rate);
            if is_overdrawn {
                self.backfill.reserve.spend(now, bytes as u64, rate / RESERVED_ONE_IN);
            }
        }
    }

    /// Forgets the gateways that have gone or are owed nothing.
    pub(in crate::owner) fn tidy_backfill(&mut self) {
        self.backfill.gateways.retain(|link, gateway| {
            self.shared.audiences.links.is_open(*link) && gateway.fetches.sessions() + gateway.owed_bytes > 0
        });
    }

    fn serve_directly(&mut self, fetch: &Fetch, callers: Vec<Caller>) -> usize {
        let (sessions, page) = self.read_for(fetch, callers);
        sessions.iter().for_each(|session| {
            self.shared.audiences.links.reply_encoded(*session, Pace::Bulk, page.clone())
        });
        // These skip the gateway's own queue, so their writes are paid for here.
        self.shared.cx.scheduler.charge(Class::Backfill, page.len() * sessions.len().saturating_sub(1));
        page.len() * sessions.len()
    }

    fn serve_gateway(&mut self, link: LinkNumber) -> usize {
        self.backfill.last_served = Some(link);
        let next = self.backfill.gateways.get_mut(&link).and_then(|gateway| gateway.fetches.pop());
        let Some((fetch, callers)) = next else { return 0 };
        let (sessions, page) = self.read_for(&fetch, callers);
        let bytes = page.len() * sessions.len();
        if bytes > 0 {
            self.backfill.gateways.entry(link).or_default().owed_bytes += bytes;
            let sessions = sessions.into_iter().map(name_of).collect();
            self.shared.audiences.links.send(link, Down::Page { sessions, message: page });
        }
        bytes
    }

    /// The sessions that may have the page, and the page, encoded. The others are refused.
    fn read_for(&mut self, fetch: &Fetch, callers: Vec<Caller>) -> (Vec<u64>, Bytes) {
        let Fetch { topic, ref cursor, max_bytes } = *fetch;
        let mut sessions = Vec::new();
        for caller in callers {
            // The device may have been removed while it waited.
            let verdict = self.check_reader(caller, topic);
            match verdict.and_then(|()| self.shared.audiences.links.check_room(caller.session)) {
                Ok(()) => sessions.push(caller.session),
                Err(refusal) => self.shared.refuse(caller.session, topic, Operation::Fetch, refusal),
            }
        }
        self.shared.cx.scheduler.charge(Class::Backfill, LOOKUP_BYTES);
        if sessions.is_empty() {
            return (sessions, Bytes::new());
        }
        let page =
            self.shared.peek(&topic, |state, store| read_page(store, &topic, &state.logs, cursor, max_bytes));
        self.shared.cx.scheduler.charge(Class::Backfill, page.bytes);
        self.shared.cx.counters.backfill_bytes += (page.bytes * sessions.len()) as u64;
        (sessions, encode(&ToDevice::Page { topic, runs: page.runs, more: page.more }).into())
    }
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
