//! Devices' requests that an owner has no time for yet.
//!
//! A subscription makes work for all five owners, and gateways can pass on far more than those can do. Taken as they
//! came, they would make heartbeats and edits late, which restarts sessions, which subscribe again. A refusal is no better,
//! since the device asks again and soon changes relay. A request that waits here costs nothing, and leaves with its session.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessellate_storage::Store;
use tessellate_wire::device::{Interest, Request, ToDevice};
use tessellate_wire::dormant::Dormant;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::limits::MAX_NEWS_GROUPS;
use tessellate_wire::link::Pace;
use tessellate_wire::news::Known;
use tessellate_wire::{GroupId, Map, Refusal, Time, Topic, encode};

use super::downlinks::LinkNumber;
use crate::epochs::{Access, Caller};
use crate::owner::Owner;
use crate::owner::timers::{CROWDED_AFTER, FULL_FOR};
use crate::scheduler::{Class, LOOKUP_BYTES, MESSAGE_BYTES};

/// Beyond this, a session that adds to it is refused whatever has a price, and served the rest.
const MAX_BYTES: usize = 128 << 20;
/// Of a session's last requests, with its next one.
const MOST_COMPARED: usize = 64;
/// A question to each peer, and its answer.
const ROUND_BYTES: usize = 2 * (RELAYS - 1) * MESSAGE_BYTES;
/// Those whose edits wait for the answer go first, and then those that open a board, since they see no edit meanwhile. Then
/// sessions that are under way outweigh new ones, so that what has been begun is finished before it times out.
const LINES: [Class; 4] = [Class::Readers, Class::Readers, Class::Readers, Class::NewReaders];
const EDITORS: usize = 0;
const VIEWERS: usize = 1;
const KNOWN: usize = 2;
const NEW: usize = 3;

#[derive(Default)]
pub struct WaitingRoom {
    /// By session. Each is in a line, or awaits a group.
    queues: Map<u64, Queue>,
    lines: [VecDeque<(Time, u64)>; LINES.len()],
    unbriefed: BTreeMap<GroupId, Vec<u64>>,
    /// When each began to wait, until its device is told.
    untold: VecDeque<(Time, u64)>,
    bytes: usize,
}

struct Queue {
    caller: Caller,
    since: Time,
    /// With their sizes.
    requests: VecDeque<(Request, usize)>,
    /// How many of those lead up to the last that belongs in each of the first lines.
    urgent: [usize; KNOWN],
}

impl WaitingRoom {
    pub fn deadline(&self, now: Time) -> Option<Time> {
        self.lines.iter().any(|line| !line.is_empty()).then_some(now)
    }

    pub fn holds(&self, session: u64) -> bool {
        self.queues.contains_key(&session)
    }

    pub fn remove(&mut self, session: u64) -> VecDeque<(Request, usize)> {
        let requests = self.queues.remove(&session).map(|queue| queue.requests).unwrap_or_default();
        self.bytes -= requests.iter().map(|(_, bytes)| bytes).sum::<usize>();
        requests
    }

    fn push(&mut self, caller: Caller, request: Request, now: Time) {
        let bytes = size_of::<Queue>() + size_of::<Request>() + encode(&request).len();
        self.bytes += bytes;
        let queue = self.queues.entry(caller.session).or_insert_with(|| {
            self.untold.push_back((now, caller.session));
            Queue { caller, since: now, requests: VecDeque::new(), urgent: [0; KNOWN] }
        });
        let line = urgent_line(&request);
        // A device that has waited long asks again. Its place is kept, and the work is done once.
        let last =
            queue.requests.iter_mut().rev().take(MOST_COMPARED).find(|(it, _)| it.topic() == request.topic());
        match last.filter(|(earlier, _)| now - queue.since >= CROWDED_AFTER && supersedes(&request, earlier))
        {
            Some(earlier) => self.bytes -= std::mem::replace(earlier, (request, bytes)).1,
            None => queue.requests.push_back((request, bytes)),
        }
        if let Some(line) = line
            && std::mem::replace(&mut queue.urgent[line], queue.requests.len()) == 0
        {
            self.lines[line].push_back((now, caller.session));
        }
    }
}

impl<S: Store> Owner<S> {
    /// The longest that a session has now stood in line.
    pub fn wait(&self, now: Time) -> Duration {
        let firsts = self.waiting.lines.iter().filter_map(VecDeque::front);
        firsts.min().map_or(Duration::ZERO, |(since, _)| now - *since)
    }

    /// The same for one that has a board open.
    pub fn viewers_wait(&self, now: Time) -> Duration {
        self.waiting.lines[VIEWERS].front().map_or(Duration::ZERO, |(since, _)| now - *since)
    }

    pub(super) fn admit(&mut self, caller: Caller, request: Request) {
        if let Request::Recall { topic: topic @ Topic::Board(_), stubs } = request {
            return self.admit_recall(caller, topic, stubs);
        }
        let (session, price) = (caller.session, price_of(&request));
        let is_first = || !self.waiting.queues.contains_key(&session);
        if is_edit(&request) || matches!(request, Request::Presence { .. }) || price == 0 && is_first() {
            return self.serve(caller, request);
        }
        if is_first() {
            let usual = if self.shared.audiences.is_known(session) { KNOWN } else { NEW };
            let line = urgent_line(&request).unwrap_or(usual);
            let has_time =
                self.waiting.lines[line].is_empty() && self.shared.cx.scheduler.has_credit(LINES[line]);
            if has_time {
                let unbriefed = self.unbriefed_groups(caller, &request).len();
                self.shared.cx.scheduler.charge(LINES[line], price.max(unbriefed * ROUND_BYTES));
                return self.serve(caller, request);
            }
            self.waiting.lines[line].extend((line >= KNOWN).then_some((self.shared.cx.now(), session)));
        }
        self.waiting.push(caller, request, self.shared.cx.now());
        if self.waiting.bytes > MAX_BYTES {
            for (request, _) in self.waiting.remove(session) {
                let later = Refusal::Later { retry_ms: FULL_FOR.as_millis() as u32 };
                match price_of(&request) {
                    0 => self.serve(caller, request),
                    _ => self.shared.refuse(session, request.topic(), request.operation(), later),
                }
            }
        }
    }

    pub(in crate::owner) fn serve_waiting(&mut self) {
        while let Some(group) = self.shared.epochs.briefing.poll_answered() {
            self.resume_if_briefed(group);
        }
        for line in [NEW, EDITORS, VIEWERS, KNOWN] {
            while self.shared.cx.scheduler.has_credit(LINES[line])
                && let Some((_, session)) = self.waiting.lines[line].pop_front()
            {
                self.serve_queue(session, line);
            }
        }
    }

    pub(in crate::owner) fn tend_waiting(&mut self) {
        let groups: Vec<GroupId> = self.waiting.unbriefed.keys().copied().collect();
        groups.into_iter().for_each(|group| self.resume_if_briefed(group));
        let (WaitingRoom { queues, untold, .. }, now) = (&mut self.waiting, self.shared.cx.now());
        while let Some((since, session)) = untold.pop_front_if(|(since, _)| now - *since >= CROWDED_AFTER) {
            if queues.get(&session).is_some_and(|queue| queue.since == since) {
                self.shared.audiences.links.reply(session, Pace::Soon, &ToDevice::Crowded);
            }
        }
        queues.shrink_to(4 * queues.len());
    }

    fn resume_if_briefed(&mut self, group: GroupId) {
        if self.waiting.unbriefed.contains_key(&group) && self.check_briefed(group).is_ok() {
            for session in self.waiting.unbriefed.remove(&group).unwrap_or_default() {
                self.serve_queue(session, KNOWN);
            }
        }
    }

    /// As far as the line's class has credit.
    fn serve_queue(&mut self, session: u64, line: usize) {
        if !self.shared.audiences.links.is_open(LinkNumber::of(session)) {
            self.waiting.remove(session);
        }
        let Some(mut queue) = self.waiting.queues.remove(&session) else { return };
        while let Some((request, bytes)) = queue.requests.pop_front() {
            let has_turn =
                self.shared.cx.scheduler.has_credit(LINES[line]) && queue.urgent.get(line) != Some(&0);
            if price_of(&request) > 0 && !has_turn {
                let next = queue.urgent.iter().position(|count| *count > 0).unwrap_or(KNOWN);
                self.waiting.lines[next].push_back((self.shared.cx.now(), session));
            } else if self.clears(queue.caller, &request, LINES[line]) {
                queue.urgent = queue.urgent.map(|count| count.saturating_sub(1));
                self.waiting.bytes -= bytes;
                self.serve(queue.caller, request);
                continue;
            }
            queue.requests.push_front((request, bytes));
            self.waiting.queues.insert(session, queue);
            return;
        }
    }

    /// Pays for the request. If the peers must first be asked about its groups, it pays for that, and the session awaits them.
    /// A refusal would cost it its place.
    fn clears(&mut self, caller: Caller, request: &Request, class: Class) -> bool {
        let unbriefed = self.unbriefed_groups(caller, request);
        let Some(last) = unbriefed.last() else {
            self.shared.cx.scheduler.charge(class, price_of(request));
            return true;
        };
        self.shared.cx.scheduler.charge(class, unbriefed.len() * ROUND_BYTES);
        self.waiting.unbriefed.entry(*last).or_default().push(caller.session);
        false
    }

    /// A stranger is refused without a briefing, and changes of members need none.
    fn unbriefed_groups(&mut self, caller: Caller, request: &Request) -> Vec<GroupId> {
        if !self.is_briefing_due() || !needs_briefing(request) {
            return Vec::new();
        }
        let is_unbriefed = |group: &GroupId| {
            self.shared.cx.owns(group.shard())
                && self.shared.with_epochs(|epochs, host| epochs.access(host, *group, caller.device))
                    >= Access::Read
                && self.check_briefed(*group).is_err()
        };
        request.topics().filter_map(|topic| topic.group()).filter(is_unbriefed).collect()
    }
}

/// They need no subscription, so they overtake what waits.
pub fn is_edit(request: &Request) -> bool {
    matches!(request, Request::Submit { .. } | Request::Recall { .. } | Request::Notice { .. })
        && matches!(request.topic(), Topic::Board(_) | Topic::Blob(..))
}

/// An author that asks about the epoch holds its edits back until the answer.
fn urgent_line(request: &Request) -> Option<usize> {
    match request {
        Request::Subscribe { topic: Topic::Board(_), opening: Some(it), .. } if it.has_edits => Some(EDITORS),
        Request::AskWitnesses { topic: Topic::Intents(_), is_routine: false, .. } => Some(EDITORS),
        Request::Subscribe { topic: Topic::Board(_), interest: Interest::Live, .. }
        | Request::AskWitnesses { topic: Topic::Board(_), is_routine: false, .. }
        | Request::Fetch { topic: Topic::Board(_), .. } => Some(VIEWERS),
        _ => None,
    }
}

fn supersedes(request: &Request, earlier: &Request) -> bool {
    match (request, earlier) {
        (Request::Subscribe { opening: Some(_), .. }, Request::Subscribe { .. }) => true,
        (Request::Lookup { nonce, .. }, Request::Lookup { nonce: earlier, .. }) => nonce == earlier,
        _ => request == earlier && price_of(request) > 0,
    }
}

fn needs_briefing(request: &Request) -> bool {
    match request {
        Request::Epoch { .. }
        | Request::Unsubscribe { .. }
        | Request::Submit { topic: Topic::Intents(_), .. } => false,
        // Longer lists are refused.
        Request::Resubscribe { topics } => topics.len() <= Dormant::AT_ONCE,
        Request::AskNews { groups, .. } => Known::are_askable(groups),
        _ => true,
    }
}

/// With what it makes the peers do. Requests that have no price start little, or have a queue of their own further on.
fn price_of(request: &Request) -> usize {
    match request {
        Request::Subscribe { opening: Some(_), .. }
        | Request::AskWitnesses { .. }
        | Request::Lookup { .. } => ROUND_BYTES,
        Request::Subscribe { topic, .. } if topic.group().is_some() => MESSAGE_BYTES + LOOKUP_BYTES,
        Request::Resubscribe { topics } => MESSAGE_BYTES + topics.len().min(Dormant::AT_ONCE) * LOOKUP_BYTES,
        Request::AskNews { groups, .. } => MESSAGE_BYTES + groups.len().min(MAX_NEWS_GROUPS) * LOOKUP_BYTES,
        _ => 0,
    }
}
