//! Starting new sessions a few at a time.
//!
//! A session's first requests lead to subscriptions, witnesses and a dozen writes. Thousands of those in one
//! turn would hold up every live edit for seconds. A device that is failing over is live work itself, so only its
//! subscriptions to mail and to closed boards wait.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_wire::device::{Interest, Request, ToDevice};
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tessellate_wire::{Map, Time, Topic};

use super::Gateway;
use crate::SessionId;
use crate::context::Context;
use crate::scheduler::Class;

/// With all that follows from it, a first request takes about as long as passing on this many bytes.
const REQUEST_COST: usize = 48 << 10;
/// Behind this many sessions, a device is told to expect a wait.
const CROWD: usize = 256;
/// A session that sends more than this while it waits is started at once, so that nothing piles up.
const MAX_HELD_BYTES: usize = MAX_FRAME_BYTES / 128;

#[derive(Default)]
pub struct Lobby {
    /// Devices that have lost a session in the middle of work, and the others.
    lines: [VecDeque<(Time, SessionId)>; 2],
    held: Map<SessionId, Held>,
    /// When each greeting came that is still being checked.
    pub greetings: VecDeque<Time>,
}

#[derive(Default)]
struct Held {
    is_hurried: bool,
    requests: Vec<(Request, usize)>,
    bytes: usize,
}

impl Lobby {
    pub fn is_empty(&self) -> bool {
        self.lines.iter().all(VecDeque::is_empty)
    }

    pub fn holds(&self, id: SessionId) -> bool {
        self.held.contains_key(&id)
    }

    pub fn forget(&mut self, id: SessionId) {
        self.held.remove(&id);
    }

    pub fn retain(&mut self, id: SessionId, stays: impl Fn(&mut Request) -> bool) {
        self.held.get_mut(&id).into_iter().for_each(|held| held.requests.retain_mut(|(it, _)| stays(it)));
    }

    /// Requests for one topic keep their order.
    pub fn holds_back(&self, id: SessionId, request: &Request) -> bool {
        let is_behind_one = |held: &Held| {
            held.requests.iter().flat_map(|(first, _)| first.topics()).any(|topic| topic == request.topic())
        };
        !self.is_empty()
            && self
                .held
                .get(&id)
                .is_some_and(|held| !held.is_hurried || can_wait(request) || is_behind_one(held))
    }
}

fn can_wait(request: &Request) -> bool {
    matches!(
        request,
        Request::Subscribe { interest: Interest::Hint, .. }
            | Request::Resubscribe { .. }
            | Request::Subscribe { topic: Topic::Inbox(_) | Topic::Keys(_), .. }
    )
}

/// A dormant topic takes about a third of a subscription's reads.
fn weight_of(request: &Request) -> usize {
    if let Request::Resubscribe { topics } = request { topics.len().div_ceil(3) } else { 1 }
}

impl Gateway {
    /// Whether a crowd that has failed over is still being taken in.
    pub fn has_refugees(&self) -> bool {
        self.lobby.lines[0].len() > CROWD
    }

    /// The longest that a new session has now waited to be checked or started.
    pub fn wait(&self, now: Time) -> Duration {
        let firsts = self.lobby.lines.iter().filter_map(|line| Some(&line.front()?.0));
        firsts.chain(self.lobby.greetings.front()).min().map_or(Duration::ZERO, |since| now - *since)
    }

    /// Holds back the session's requests until its turn comes. Its pings are answered meanwhile.
    pub(super) fn enter_lobby(&mut self, cx: &mut Context, id: SessionId, is_hurried: bool) {
        let line = &mut self.lobby.lines[usize::from(!is_hurried)];
        line.push_back((cx.now(), id));
        self.lobby.held.insert(id, Held { is_hurried, ..Held::default() });
        if line.len() > CROWD {
            self.answer(cx, id, &ToDevice::Crowded);
        }
    }

    pub(super) fn hold(&mut self, cx: &mut Context, id: SessionId, request: Request, bytes: usize) {
        let Some(held) = self.lobby.held.get_mut(&id) else { return };
        let is_urgent = held.is_hurried && !can_wait(&request);
        held.requests.push((request, bytes));
        held.bytes += bytes + size_of::<Request>();
        if is_urgent || held.bytes > MAX_HELD_BYTES {
            self.start_session(cx, id);
        }
    }

    pub fn start_sessions(&mut self, cx: &mut Context) {
        for (line, class) in [Class::HurriedSessions, Class::NewSessions].into_iter().enumerate() {
            while cx.scheduler.has_credit(class)
                && let Some((_, id)) = self.lobby.lines[line].pop_front()
            {
                let requests = self.start_session(cx, id);
                cx.scheduler.charge(class, REQUEST_COST * requests);
            }
        }
    }

    /// Returns how many requests were waiting.
    fn start_session(&mut self, cx: &mut Context, id: SessionId) -> usize {
        let requests = self.lobby.held.remove(&id).unwrap_or_default().requests;
        let count = requests.iter().map(|(request, _)| weight_of(request)).sum();
        requests.into_iter().for_each(|(request, bytes)| self.handle_held(cx, id, request, bytes));
        count
    }
}
