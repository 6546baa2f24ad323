//! The side of a node that faces devices: it admits them, routes their requests to owners, and fans out.
//!
//! The door is [`Gateway`]. It knows owners only by the messages of its `uplinks`, even the one in its own node.

mod admission;
mod backlogs;
mod brake;
mod bridges;
mod charters;
mod dates;
mod fan_out;
mod line;
mod lobby;
mod outlook;
mod pages;
mod parts;
mod pulses;
mod requests;
mod restarts;
mod routes;
mod sessions;
mod shedding;
mod slab;
mod standbys;
mod timers;
mod uplinks;
mod users;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

pub use admission::{Admission, Verdict};
use brake::Brake;
use bridges::Bridges;
use charters::Charters;
use indexmap::IndexMap;
use lobby::Lobby;
use outlook::Outlook;
use pages::Pages;
use pulses::Pulses;
use sessions::{Sessions, Stage};
use shedding::Shedding;
use smallvec::SmallVec;
use standbys::{Standbys, Wish};
use tessellate_relay_base::{Outgoing, SessionId, beats, blocked, context, link_end, peers, scheduler};
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::hashing::MapHasher;
use tessellate_wire::limits::{MAX_FRAME_BYTES, PROTOCOL_VERSION};
use tessellate_wire::link::Up;
use tessellate_wire::parts::{LEAST_PART_BYTES, Then};
use tessellate_wire::{DeviceId, GroupId, Map, NodeId, Refusal, Time, Topic, UserId, codec, live};
use uplinks::Uplinks;

use self::timers::{GREETING_TIMEOUT, IDLE_TIMEOUT};
use crate::context::Context;

/// A ping is one byte, so a single frame could otherwise ask for millions of answers.
const MAX_PINGS_PER_S: u64 = 1000;
/// Asking for dates costs five signatures, and counts as this many pings.
const PINGS_PER_POLL: u64 = 100;
/// The same for standing by, which may draw records.
const PINGS_PER_WISH: u64 = 5;
/// Sent away at each tick while draining, so that they do not all reach the next node at once.
const DRAINED_PER_TICK: usize = 1000;

#[derive(Default)]
pub struct Gateway {
    pub sessions: Sessions,
    pub uplinks: Uplinks,
    pub is_draining: bool,
    /// One for each [`Outgoing::GatewayJob`].
    pub jobs: VecDeque<Admission>,
    /// The sessions that get each topic's live records, each with the owner that let it.
    audiences: IndexMap<Topic, SmallVec<[(SessionId, NodeId); 6]>, MapHasher>,
    sessions_of: Map<DeviceId, usize>,
    blocked_users: BTreeSet<UserId>,
    outlook: Outlook,
    shedding: Shedding,
    pub standbys: Standbys,
    pub pulses: Pulses,
    bridges: Bridges,
    charters: Charters,
    lobby: Lobby,
    brake: Brake,
    pages: Pages,
    /// Apart from backfill, which edits do not wait for.
    epochs: Pages,
    /// Of requests whose last part has yet to come.
    unfinished_bytes: usize,
    /// The sessions together have too much to read.
    has_long_backlogs: bool,
}

impl Gateway {
    pub fn handle_connected(&mut self, cx: &mut Context) -> SessionId {
        let challenge = u128::from_le_bytes(random_bytes(&mut cx.rng));
        let id = self.sessions.insert(Stage::Challenged(challenge), cx.now());
        if let Some(standby) = self.standbys.in_the_way(cx, self.sessions.len()) {
            self.close(cx, standby);
        }
        if self.is_draining {
            self.dismiss(cx, id, Refusal::Draining);
        } else if self.sessions.len() > cx.limits.sessions {
            self.dismiss(cx, id, Refusal::Later { retry_ms: 5000 });
        } else {
            self.sessions.send(cx, id, &ToDevice::Challenge { version: PROTOCOL_VERSION, challenge });
            self.sessions.send(cx, id, &ToDevice::Release(cx.release));
        }
        id
    }

    pub fn handle_frame(&mut self, cx: &mut Context, id: SessionId, frame: &[u8]) {
        self.sessions.get_mut(id).into_iter().for_each(|session| session.uncounted_bytes += frame.len());
        let mut unread = frame;
        while !unread.is_empty() {
            let handled = live::from_device(unread, &mut cx.pool)
                .map_err(|error| Refusal::Malformed(error.0))
                .and_then(|(message, rest)| {
                    let bytes = unread.len() - rest.len();
                    unread = rest;
                    self.handle_message(cx, id, message, bytes)
                });
            if let Err(refusal) = handled {
                return self.dismiss(cx, id, refusal);
            }
        }
    }

    pub fn handle_verdict(&mut self, cx: &mut Context, Verdict { session: id, identity }: Verdict) {
        self.lobby.greetings.pop_front();
        let Some(session) = self.sessions.get_mut(id) else { return };
        let (device, user) = match identity {
            Ok(admitted) if self.blocked_users.contains(&admitted.user) => {
                return self.dismiss(cx, id, Refusal::UserBlocked);
            }
            Ok(admitted) if cx.federation.admission_keys().contains(&admitted.token_key) => {
                session.token_key = Some(admitted.token_key);
                (admitted.device, admitted.user)
            }
            Ok(_) => return self.dismiss(cx, id, Refusal::NotAdmitted),
            Err(refusal) => return self.dismiss(cx, id, refusal),
        };
        let ready = Stage::Ready { device, user };
        let Stage::Verifying(waiting, _) = std::mem::replace(&mut session.stage, ready) else { return };
        let count = self.sessions_of.entry(device).or_default();
        *count += 1;
        if *count > cx.limits.sessions_per_device {
            return self.dismiss(cx, id, Refusal::Quota("connections of one device".into()));
        }
        if let Err(refusal) = self.share_charter(cx, id) {
            return self.dismiss(cx, id, refusal);
        }
        // A device that asks for nothing yet is served by another relay, and says `Hurry` if it moves here.
        if waiting.iter().any(|message| matches!(message, ToRelay::Request(_) | ToRelay::Part(_))) {
            self.enter_lobby(cx, id, waiting.contains(&ToRelay::Hurry));
        }
        for message in waiting {
            let bytes = codec::encode(&message).len();
            if let Err(refusal) = self.handle_message(cx, id, message, bytes) {
                return self.dismiss(cx, id, refusal);
            }
        }
    }

    pub fn handle_closed(&mut self, cx: &mut Context, id: SessionId) {
        self.standbys.remove(&mut self.pulses, id, cx.now());
        self.leave_owners(cx, id);
        let Some(mut session) = self.sessions.remove(cx, id) else { return };
        session.count_traffic(cx);
        self.unfinished_bytes -= session.parts.map_or(0, |parts| parts.assembler.bytes());
        if let Stage::Ready { device, .. } = session.stage
            && let Some(count) = self.sessions_of.remove(&device).filter(|count| *count > 1)
        {
            self.sessions_of.insert(device, count - 1);
        }
    }

    pub fn deadline(&self, now: Time) -> Option<Time> {
        let has_bulk = !self.pages.is_empty() || !self.epochs.is_empty() || self.sessions.has_bulk();
        let backlog = (!self.lobby.is_empty() || has_bulk).then_some(now);
        let braked = self.brake.deadline(now, |id| self.sessions.owners_of(id));
        [backlog, braked, self.sessions.deadline(), self.pulses.deadline()].into_iter().flatten().min()
    }

    pub fn tend_brake(&mut self, cx: &mut Context) {
        while let Some(owner) = self.brake.late_viewers.pop_first() {
            self.uplinks.send(cx, owner, Up::LateViewer, 0);
        }
        while let Some((id, request, bytes)) =
            self.brake.release(cx.now(), &mut cx.scheduler, |id| self.sessions.owners_of(id))
        {
            self.handle_held(cx, id, request, bytes);
        }
    }

    /// A request that has waited in the lobby or at the brake.
    fn handle_held(&mut self, cx: &mut Context, id: SessionId, request: Request, bytes: usize) {
        if let Some(&mut Stage::Ready { device, user }) = self.sessions.get_mut(id).map(|one| &mut one.stage)
        {
            self.handle_request(cx, id, (device, user), request, bytes);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.shed(cx);
        self.uplinks.keep_alive(cx);
        self.brake.tick(cx.now());
        if self.has_long_backlogs {
            self.sum_backlogs(cx);
        }
        self.standbys.tick(cx, &mut self.sessions);
        self.pulses.tick(cx);
        self.share_maps(cx);
        self.outlook.tell_changes(cx, &mut self.sessions, &self.uplinks);
        if self.is_draining {
            for id in self.sessions.matching(|_| true).into_iter().take(DRAINED_PER_TICK) {
                self.dismiss(cx, id, Refusal::Draining);
            }
        }
    }

    pub fn sweep(&mut self, cx: &mut Context) {
        let now = cx.now();
        let silent = self.sessions.matching(|session| {
            let is_ready = matches!(session.stage, Stage::Ready { .. });
            now - session.heard_at > if is_ready { IDLE_TIMEOUT } else { GREETING_TIMEOUT }
        });
        silent.into_iter().for_each(|id| self.close(cx, id));
        self.sessions.forget_idle_parts(now);
        self.count_traffic(cx);
        self.rest_idle_links(cx);
    }

    fn rest_idle_links(&mut self, cx: &Context) {
        let mut idle = self.uplinks.take_unasked(cx);
        if idle.is_empty() {
            return;
        }
        let open_boards = self.audiences.iter().filter(|(topic, _)| matches!(topic, Topic::Board(_)));
        open_boards.flat_map(|(_, viewers)| viewers).for_each(|(_, owner)| _ = idle.remove(owner));
        let mut unused = idle.clone();
        self.sessions
            .iter()
            .flat_map(|(_, session)| &session.owners)
            .for_each(|used| _ = unused.remove(&used.node));
        self.uplinks.rest(cx, &idle, &unused);
    }

    /// An error ends the connection.
    fn handle_message(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        message: ToRelay,
        bytes: usize,
    ) -> Result<(), Refusal> {
        let Some(session) = self.sessions.get_mut(id) else { return Ok(()) };
        session.heard_at = cx.now();
        match (&mut session.stage, message) {
            (Stage::Challenged(challenge), ToRelay::Hello(hello)) => {
                (session.edition, session.release) = (hello.edition, hello.release);
                let admission = Admission {
                    session: id,
                    hello,
                    relay: cx.id.relay,
                    challenge: *challenge,
                    token_keys: cx.federation.admission_keys().to_vec(),
                    unix_s: cx.clock.unix_s,
                };
                self.jobs.push_back(admission);
                cx.outputs.push_back(Outgoing::GatewayJob);
                session.stage = Stage::Verifying(Vec::new(), 0);
                self.lobby.greetings.push_back(cx.now());
            }
            (Stage::Challenged(_), _) | (_, ToRelay::Hello(_)) => {
                return Err(Refusal::Malformed("a connection begins with exactly one Hello".into()));
            }
            (Stage::Verifying(waiting, waiting_bytes), message) => {
                *waiting_bytes += bytes + size_of::<ToRelay>();
                if *waiting_bytes > 2 * MAX_FRAME_BYTES {
                    return Err(Refusal::TooFast { retry_ms: 1000 });
                }
                waiting.push(message);
            }
            (Stage::Ready { .. }, ToRelay::Ping) => {
                session.pings.try_spend(cx.now(), 1, MAX_PINGS_PER_S, Duration::from_secs(1))?;
                self.send_pong(cx, id);
            }
            (Stage::Ready { .. }, ToRelay::AskDates { nonce, shard }) => {
                session.pings.try_spend(cx.now(), PINGS_PER_POLL, MAX_PINGS_PER_S, Duration::from_secs(1))?;
                self.ask_dates(cx, id, nonce, shard);
            }
            (Stage::Ready { .. }, ToRelay::Part(part)) => {
                // Each is answered, so a tiny one that completes no request is as good as a ping.
                let is_tiny = part.bytes.len() < LEAST_PART_BYTES && part.then != Then::End;
                session.pings.try_spend(cx.now(), is_tiny.into(), MAX_PINGS_PER_S, Duration::from_secs(1))?;
                self.handle_part(cx, id, part)?;
            }
            (Stage::Ready { .. }, unknown @ ToRelay::Unknown(_)) => {
                // One that is too short to name a topic is as good as a ping.
                let is_tiny = bytes < size_of::<GroupId>();
                session.pings.try_spend(cx.now(), is_tiny.into(), MAX_PINGS_PER_S, Duration::from_secs(1))?;
                cx.counters.unknown_messages += 1;
                // A refusal for its rate would have to name its topic, so one that is over the limits is only skipped.
                if requests::charge(cx, session, bytes).is_ok() {
                    self.answer(cx, id, &ToDevice::Unsupported(Box::new(unknown)));
                }
            }
            (Stage::Ready { .. }, ToRelay::Took(took)) => self.sessions.handle_took(cx, id, took),
            (Stage::Ready { .. }, ToRelay::StandBy { in_use, rank, boards }) => {
                session.pings.try_spend(cx.now(), PINGS_PER_WISH, MAX_PINGS_PER_S, Duration::from_secs(1))?;
                session.sends_copies = true;
                self.leave_owners(cx, id);
                let wish = Wish { in_use, rank, boards };
                self.standbys.insert(cx, &mut self.sessions, &mut self.pulses, id, wish);
                self.join_bridges(cx, id, in_use);
            }
            (Stage::Ready { .. }, ToRelay::Warned) => {
                session.pings.try_spend(cx.now(), 1, MAX_PINGS_PER_S, Duration::from_secs(1))?;
                if self.pulses.is_alone(cx) {
                    self.answer(cx, id, &ToDevice::Reachable([cx.id.relay].into_iter().collect()));
                }
            }
            (Stage::Ready { .. }, ToRelay::Hurry) => {
                session.sends_copies = false;
                self.standbys.remove(&mut self.pulses, id, cx.now());
                if session.subscribed.is_empty() && !self.lobby.holds(id) {
                    self.enter_lobby(cx, id, true);
                }
            }
            (Stage::Ready { .. }, ToRelay::Restarted(shards)) => self.handle_restarted(cx, id, &shards),
            (&mut Stage::Ready { device, user }, ToRelay::Request(mut request)) => {
                if !session.restarting.iter().all(|shards| restarts::trim(&mut request, shards)) {
                    return Ok(());
                }
                if session.sends_copies && self.is_needless_copy(id, &request) {
                    return Ok(());
                }
                if self.lobby.holds_back(id, &request) {
                    self.hold(cx, id, request, bytes);
                } else if let Some(request) =
                    self.brake.pass(cx.now(), (id, self.sessions.owners_of(id)), request, bytes)
                {
                    self.handle_request(cx, id, (device, user), request, bytes);
                }
            }
        }
        Ok(())
    }

    fn send_pong(&mut self, cx: &mut Context, id: SessionId) {
        self.answer(cx, id, &self.outlook.pong(cx, self.has_refugees()));
        if self.outlook.is_congested(cx) {
            self.answer(cx, id, &ToDevice::Congested);
        }
    }

    fn dismiss(&mut self, cx: &mut Context, id: SessionId, refusal: Refusal) {
        cx.counters.count_refusal(&refusal);
        self.sessions.send(cx, id, &ToDevice::Goodbye(refusal));
        self.close(cx, id);
    }

    fn close(&mut self, cx: &mut Context, id: SessionId) {
        self.handle_closed(cx, id);
        cx.outputs.push_back(Outgoing::Close { session: id });
    }
}
