//! Passing owners' messages on to devices, without letting a slow one build a queue.

use bytes::Bytes;
use smallvec::SmallVec;
use tessellate_wire::device::{Operation, Request, ToDevice};
use tessellate_wire::link::{Down, Pace, Up};
use tessellate_wire::prefetch::{guess_index, prefetch_entry};
use tessellate_wire::shorthand::Short;
use tessellate_wire::{NodeId, Refusal, Topic};

use super::Gateway;
use super::backlogs::HARMLESS_BYTES;
use super::pages::is_epoch;
use super::sessions::Stage;
use crate::SessionId;
use crate::context::Context;

const PRESENCE_BACKLOG_BYTES: usize = 32 << 10;
/// Past this, a reader loses its live subscription and reads from the log at its own pace.
const LIVE_BACKLOG_BYTES: usize = 2 << 20;
/// It may lag by as much again as it has just read, up to this. One long turn can queue several MiB for it.
const FAST_READER_BYTES: usize = 24 << 20;
/// Past this, a device that asks without reading is disconnected.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// A crowded board's cursors are written at this rate, so that no edit finds thousands of writes ahead of it.
const CURSOR_WRITES_PER_MS: usize = 128;
const PREFETCHED_AT_ONCE: usize = 32;
const SESSIONS_AHEAD: usize = 6;

impl Gateway {
    pub fn handle_downs(&mut self, cx: &mut Context, from: NodeId, messages: &mut Vec<Down>) {
        let mut messages = messages.drain(..);
        while !messages.as_slice().is_empty() {
            self.prefetch_for(&messages.as_slice()[..PREFETCHED_AT_ONCE.min(messages.len())]);
            messages
                .by_ref()
                .take(PREFETCHED_AT_ONCE)
                .for_each(|message| self.handle_down(cx, from, message));
        }
    }

    /// Their misses of the processor's cache then overlap.
    fn prefetch_for(&self, messages: &[Down]) {
        let mut guesses = SmallVec::<[usize; PREFETCHED_AT_ONCE]>::new();
        for message in messages {
            if let Down::FanOut { topic, .. } = message {
                guesses.push(guess_index(&self.audiences, topic));
            }
            if let Down::Reply { session, .. } | Down::FanOut { author: Some(session), .. } = message {
                self.sessions.prefetch_named(*session);
            }
        }
        guesses.iter().for_each(|guess| prefetch_entry(&self.audiences, *guess));
        for (_, audience) in guesses.iter().filter_map(|guess| self.audiences.get_index(*guess)) {
            audience.iter().take(SESSIONS_AHEAD).for_each(|(id, _)| self.sessions.prefetch(*id));
        }
    }

    pub(super) fn handle_down(&mut self, cx: &mut Context, from: NodeId, message: Down) {
        let session_named = |name: u64| self.sessions.named(from, name);
        match message {
            Down::Reply { session, pace, message } => {
                if let Some((id, _)) = session_named(session) {
                    let short = Short::of_saved(&message, &mut cx.arena);
                    self.reply(cx, id, pace, &short.unwrap_or(message));
                }
            }
            Down::Join { session, topic } => {
                if let Some((id, _)) = session_named(session).filter(|(_, s)| s.subscribed.contains(&topic)) {
                    // The heads that follow would overtake them.
                    self.sessions.withdraw(id, topic);
                    let audience = self.audiences.entry(topic).or_default();
                    match audience.iter_mut().find(|(member, _)| *member == id) {
                        Some((_, owner)) => *owner = from,
                        None => audience.push((id, from)),
                    }
                }
            }
            Down::Leave { session, topic } => {
                if let Some((id, _)) = session_named(session) {
                    self.leave(id, &topic);
                }
            }
            Down::Lagging(is_lagging) => self.uplinks.handle_lagging(cx, from, is_lagging),
            Down::Filling(filling) => self.uplinks.handle_filling(cx, from, filling),
            Down::Congested(busy) => self.uplinks.handle_congested(from, busy),
            Down::Unknown(_) => cx.counters.unknown_messages += 1,
            Down::Brake(is_on) => self.brake.set(from, is_on),
            Down::Page { sessions, message } if is_epoch(&message) => {
                self.epochs.push(from, sessions, message)
            }
            Down::Page { sessions, message } => self.pages.push(from, sessions, message),
            Down::Bridged { sessions, message } => self.pass_on_bridged(cx, from, &sessions, &message),
            Down::FanOut { topic, pace, author, message, for_author } => {
                let own = for_author.as_ref().unwrap_or(&message);
                let author = author.and_then(session_named).map(|(id, _)| (id, own));
                self.shedding.note_delivery(cx, topic);
                self.fan_out(cx, from, topic, pace, author, &message);
            }
        }
        self.bound_backlogs(cx);
    }

    pub(super) fn answer(&mut self, cx: &mut Context, id: SessionId, message: &ToDevice) {
        let message = cx.arena.encode(message);
        self.reply(cx, id, Pace::Now, &message);
    }

    pub(super) fn leave(&mut self, id: SessionId, topic: &Topic) {
        self.sessions.withdraw(id, *topic);
        let Some(audience) = self.audiences.get_mut(topic) else { return };
        audience.retain(|(member, _)| *member != id);
        if audience.is_empty() {
            self.audiences.swap_remove(topic);
        }
    }

    fn reply(&mut self, cx: &mut Context, id: SessionId, pace: Pace, message: &Bytes) {
        if matches!(pace, Pace::Droppable { .. }) {
            self.sessions.push(cx, id, pace, message, PRESENCE_BACKLOG_BYTES);
            return;
        }
        if let Some(session) = self.sessions.get_mut(id) {
            session.answered_bytes = session.answered_bytes.min(session.unread()) + message.len();
        }
        if !self.sessions.push(cx, id, pace, message, MAX_BACKLOG_BYTES) {
            self.close(cx, id);
        }
    }

    fn fan_out(
        &mut self,
        cx: &mut Context,
        owner: NodeId,
        topic: Topic,
        pace: Pace,
        author: Option<(SessionId, &Bytes)>,
        message: &Bytes,
    ) {
        let mut slow = Vec::new();
        let tolerated = if self.has_long_backlogs { HARMLESS_BYTES } else { LIVE_BACKLOG_BYTES };
        // Two owners may stand in for one that is down, and only one of them know of a removal.
        let audience = self.audiences.get(&topic).map_or(&[][..], |audience| audience);
        cx.heavy_groups
            .count_topic(&topic, audience.len().saturating_sub(author.is_some().into()) * message.len());
        for (nth, &(id, _)) in audience.iter().enumerate().filter(|(_, (_, seated_by))| *seated_by == owner) {
            audience.get(nth + SESSIONS_AHEAD).inspect(|(id, _)| self.sessions.prefetch(*id));
            let own = author.filter(|(author, _)| *author == id).map(|(_, own)| own);
            if let Pace::Droppable { wait_ms } = pace {
                let wait_ms = wait_ms.max((nth / CURSOR_WRITES_PER_MS).try_into().unwrap_or(u8::MAX));
                if own.is_none() {
                    self.sessions.push(cx, id, Pace::Droppable { wait_ms }, message, PRESENCE_BACKLOG_BYTES);
                }
                continue;
            }
            let (pace, message) = own.map_or((pace, message), |own| (Pace::Lazy, own));
            if self.sessions.push_in(cx, id, Some(topic), pace, message, tolerated) {
                cx.counters.deliveries += 1;
            } else if let Some(read) = self.sessions.get_mut(id).map(|session| session.lately_read(cx.now()))
                && self.sessions.push_in(
                    cx,
                    id,
                    Some(topic),
                    pace,
                    message,
                    tolerated + read.min(FAST_READER_BYTES),
                )
            {
                cx.counters.deliveries += 1;
                self.brake.late_viewers.insert(owner);
            } else {
                slow.push(id);
            }
        }
        slow.into_iter().for_each(|id| self.demote(cx, owner, id, topic));
    }

    fn demote(&mut self, cx: &mut Context, owner: NodeId, id: SessionId, topic: Topic) {
        self.leave(id, &topic);
        let Some(session) = self.sessions.get_mut(id) else { return };
        let Stage::Ready { device, user } = session.stage else { return };
        let Some(name) = session.name_at(id, owner) else { return };
        session.subscribed.remove(&topic);
        let request = Request::Unsubscribe { topic };
        self.uplinks.send(cx, owner, Up::Request { session: name, device, user, request }, 0);
        // A group's hint does not say that the subscription has ended.
        let refusal = Refusal::Later { retry_ms: 200 };
        let word = match topic {
            Topic::Group(_) => ToDevice::Refused { topic, operation: Operation::Subscribe, refusal },
            _ => ToDevice::Changed { topic },
        };
        self.answer(cx, id, &word);
    }
}
