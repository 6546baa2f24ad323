//! Holding a device to its limits, and passing its requests to the right owner.

use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::dormant::Dormant;
use tessellate_wire::limits::MAX_MESSAGE_BYTES;
use tessellate_wire::link::Up;
use tessellate_wire::news::Known;
use tessellate_wire::{DeviceId, Refusal, Shard, Topic, UserId};

use super::Gateway;
use super::sessions::Session;
use super::timers::REQUEST_BURST;
use crate::SessionId;
use crate::context::Context;
use tessellate_relay_base::timers::RATE_BURST;

/// A device with this much still to read gets no further pages.
const FETCH_BACKLOG_BYTES: usize = 4 << 20;
/// Asking about so many counts as one request.
const GROUPS_PER_REQUEST: usize = 8;

impl Gateway {
    pub(super) fn handle_request(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        caller: (DeviceId, UserId),
        request: Request,
        bytes: usize,
    ) {
        match request {
            Request::AskNews { relay, nonce, groups } if Known::are_askable(&groups) => {
                for run in self.by_owner(cx, &groups, |known| known.group.shard()) {
                    let request = Request::AskNews { relay, nonce, groups: run.to_vec() };
                    self.pass_on(cx, id, caller, request, bytes * run.len() / groups.len());
                }
            }
            Request::Resubscribe { topics } if topics.len() <= Dormant::AT_ONCE => {
                for run in self.by_owner(cx, &topics, |dormant| dormant.topic.shard()) {
                    let request = Request::Resubscribe { topics: run.to_vec() };
                    self.pass_on(cx, id, caller, request, bytes * run.len() / topics.len());
                }
            }
            request => self.pass_on(cx, id, caller, request, bytes),
        }
    }

    fn by_owner<'a, T>(&mut self, cx: &Context, items: &'a [T], shard_of: fn(&T) -> Shard) -> Vec<&'a [T]> {
        let mut owner = |item: &T| self.uplinks.route(cx, shard_of(item));
        items.chunk_by(|one, next| owner(one) == owner(next)).collect()
    }

    fn pass_on(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        (device, user): (DeviceId, UserId),
        request: Request,
        bytes: usize,
    ) {
        let Some(session) = self.sessions.get_mut(id) else { return };
        let topic = request.topic();
        cx.heavy_groups.count_topic(&topic, bytes);
        if let Request::Submit { resend, .. } = &request
            && session.blocked.holds_back(&topic, *resend)
        {
            return;
        }
        if let Err(refusal) = admit(cx, session, &request, bytes) {
            if matches!(request, Request::Submit { .. })
                && session.blocked.block(topic) > cx.limits.subscriptions_per_session
            {
                return self.dismiss(cx, id, refusal);
            }
            cx.counters.count_refusal(&refusal);
            return self.answer(
                cx,
                id,
                &ToDevice::Refused { topic, operation: request.operation(), refusal },
            );
        }
        let owner = self.uplinks.route(cx, topic.shard());
        let name = session.note_request(id, owner, &request);
        if matches!(request, Request::Unsubscribe { .. }) {
            session.subscribed.remove(&topic);
            self.leave(id, &topic);
        }
        if let Request::Presence { board, .. } = request {
            self.shedding.note_cursor(cx, &mut self.sessions, id, board);
        }
        self.uplinks.send(cx, owner, Up::Request { session: name, device, user, request }, bytes);
    }
}

/// For a request of any kind, known or not.
pub(super) fn charge(cx: &Context, session: &mut Session, bytes: usize) -> Result<(), Refusal> {
    session.requests.try_spend(cx.now(), 1, cx.limits.device_requests_per_s.into(), REQUEST_BURST)?;
    session.bytes.try_spend(cx.now(), bytes as u64, cx.limits.device_bytes_per_s.into(), RATE_BURST)
}

fn admit(cx: &Context, session: &mut Session, request: &Request, bytes: usize) -> Result<(), Refusal> {
    let limits = &cx.limits;
    charge(cx, session, bytes)?;
    match request {
        _ if bytes > MAX_MESSAGE_BYTES => {
            Err(Refusal::TooLarge { what: "a request".into(), limit: MAX_MESSAGE_BYTES as u64 })
        }
        // Relays have the same work with a recalled record as with one that is sent again. But a recall follows every
        // refusal, so in one budget with the chunks it would leave them nothing.
        Request::Recall { stubs, .. } => {
            let recalled = stubs.iter().map(|stub| u64::from(stub.bytes)).sum();
            session.recalled_bytes.try_spend(cx.now(), recalled, limits.device_bytes_per_s.into(), RATE_BURST)
        }
        Request::AskNews { groups, .. } => charge_groups(cx, session, groups.len()),
        Request::Resubscribe { topics } => {
            charge_groups(cx, session, topics.len())?;
            note_subscribed(cx, session, topics.iter().map(|dormant| dormant.topic))
        }
        Request::Fetch { .. } if session.unread() > FETCH_BACKLOG_BYTES => {
            Err(Refusal::Later { retry_ms: 200 })
        }
        Request::Subscribe { topic, .. } => note_subscribed(cx, session, [*topic].into_iter()),
        _ => Ok(()),
    }
}

fn charge_groups(cx: &Context, session: &mut Session, groups: usize) -> Result<(), Refusal> {
    let further = (groups / GROUPS_PER_REQUEST) as u64;
    session.requests.try_spend(cx.now(), further, cx.limits.device_requests_per_s.into(), REQUEST_BURST)
}

fn note_subscribed(
    cx: &Context,
    session: &mut Session,
    topics: impl Iterator<Item = Topic> + Clone,
) -> Result<(), Refusal> {
    let new = topics.clone().filter(|topic| !session.subscribed.contains(topic)).count();
    if new > cx.limits.subscriptions_per_session.saturating_sub(session.subscribed.len()) {
        return Err(Refusal::Quota("subscriptions of one connection".into()));
    }
    session.subscribed.extend(topics);
    Ok(())
}
