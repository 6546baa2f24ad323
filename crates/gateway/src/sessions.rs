//! Devices' connections, and when each is written to.
//!
//! A socket write costs more than everything else that a delivery needs, so messages share writes.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;
use tessellate_wire::budget::Budget;
use tessellate_wire::charter::Edition;
use tessellate_wire::codec::Fields;
use tessellate_wire::device::{ToDevice, ToRelay};
use tessellate_wire::framing::variant_of;
use tessellate_wire::link::Pace;
use tessellate_wire::parts::{ONE_FLIGHT_BYTES, Took, WHOLE_BYTES};
use tessellate_wire::prefetch::prefetch_room;
use tessellate_wire::{
    DeviceId, NodeId, PublicKey, RelaySet, Release, Set, Shards, Time, Topic, UserId, encode,
};

use super::line::Line;
use super::parts::{Parts, output};
use super::restarts::{RESTART_BITS, UsedOwner};
use super::slab::Slab;
use super::timers::{LAZY_WAIT, READING_MEMORY};
use crate::SessionId;
use crate::blocked::Blocked;
use crate::context::Context;
use crate::scheduler::{Class, MESSAGE_BYTES};

const FULL_FRAME_BYTES: usize = 64 * 1024;
/// A session with this many messages for one write gets the rest copied as they come, which is cheaper than sharing.
const SHARED_MESSAGES: usize = 32;
const LISTED_RELEASES: usize = 32;

#[derive(Default)]
pub struct Sessions {
    open: Slab<Session>,
    /// To be written to this turn. Like the next two it may hold stale entries; a session's own `due` decides.
    ready: Vec<SessionId>,
    spaced: BinaryHeap<Reverse<(Time, SessionId)>>,
    lazy: VecDeque<(Time, SessionId)>,
    /// Those whose link has room for bulk. They take turns as far as the node has time.
    bulky: VecDeque<SessionId>,
    /// Where messages that share a write are put together. It is used again once the driver has sent them.
    joined: BytesMut,
    /// Queued since the sessions' backlogs were last added up.
    pub unsummed_bytes: usize,
}

/// What a delivery needs comes first, up to `stage`.
#[derive(Default)]
#[repr(C)]
pub struct Session {
    pub parts: Option<Box<Parts>>,
    /// Handed to the driver but not yet taken by the socket.
    unwritten: usize,
    /// Bytes that the socket has taken. They count half as much after each `READING_MEMORY`.
    lately_read: usize,
    halved_at: Time,
    /// Read or written, and not yet counted for the user.
    pub uncounted_bytes: usize,
    /// Shared with every other session that gets them.
    queue: SmallVec<[Bytes; 4]>,
    /// In place of `queue`, once that has grown long.
    copied: Vec<u8>,
    queued_bytes: usize,
    due: Option<Time>,
    pub written_at: Time,
    /// The last write that had live records. Cursors put no edit off.
    live_written_at: Time,
    has_live: bool,
    line: Line,
    pub stage: Stage,
    pub heard_at: Time,
    is_bulky: bool,
    /// At most so much of what it has yet to read is answers.
    pub answered_bytes: usize,
    /// Of the newest federation that the device has.
    pub edition: Edition,
    pub release: Release,
    /// The key whose token has admitted it.
    pub token_key: Option<PublicKey>,
    pub restarts: u8,
    /// It is a standby, whose submissions are copies of its device's session's.
    pub sends_copies: bool,
    pub owners: SmallVec<[UsedOwner; 4]>,
    pub subscribed: Set<Topic>,
    /// The shards of each restart that the device has yet to answer.
    pub restarting: Vec<Shards>,
    pub blocked: Blocked,
    pub requests: Budget,
    pub bytes: Budget,
    pub recalled_bytes: Budget,
    pub pings: Budget,
    /// The relays whose signed dates it has asked for and not had.
    pub awaited_dates: RelaySet,
}

pub enum Stage {
    Challenged(u128),
    /// What the device sent after its greeting waits here, with its size.
    Verifying(Vec<ToRelay>, usize),
    Ready {
        device: DeviceId,
        user: UserId,
    },
}

impl Default for Stage {
    fn default() -> Stage {
        Stage::Challenged(0)
    }
}

impl Session {
    pub fn backlog(&self) -> usize {
        self.unwritten + self.queued_bytes
    }

    /// What waits for room on the link. Nothing else waits behind them.
    pub fn unsent_bulk(&self) -> usize {
        self.parts.as_ref().map_or(0, |parts| parts.sender.unsent_bytes())
    }

    pub fn unread(&self) -> usize {
        self.backlog() + self.unsent_bulk()
    }

    pub fn note_written(&mut self, now: Time, bytes: usize) {
        self.unwritten = self.unwritten.saturating_sub(bytes);
        self.uncounted_bytes += bytes;
        self.lately_read = self.lately_read(now) + bytes;
        if now - self.halved_at >= READING_MEMORY {
            self.halved_at = now;
        }
    }

    pub fn lately_read(&self, now: Time) -> usize {
        let halvings = (now - self.halved_at).div_duration_f32(READING_MEMORY) as u32;
        self.lately_read.checked_shr(halvings).unwrap_or(0)
    }

    /// Whether live records must wait for room on the line, so that answers can overtake them.
    fn holds_back(&mut self, topic: Topic, bytes: usize, now: Time) -> bool {
        let is_full = bytes <= ONE_FLIGHT_BYTES && self.line.is_full(self.queued_bytes + bytes, now);
        // The window knows nothing of the frames that filled the line, and would put a whole flight behind them.
        if is_full && let (Some(parts), Some(room)) = (&mut self.parts, self.line.room_for_bulk(now)) {
            parts.sender.shrink_window_to(room);
        }
        is_full || Parts::holds_back(&mut self.parts, topic, bytes, now)
    }

    fn has_no_room_for_cursors(&self, now: Time) -> bool {
        self.line.is_full(0, now) || self.parts.as_ref().is_some_and(|parts| parts.is_crowded_out())
    }

    fn enqueue(&mut self, message: &Bytes) {
        self.queued_bytes += message.len();
        if self.queue.len() == SHARED_MESSAGES {
            self.copied.reserve(FULL_FRAME_BYTES + FULL_FRAME_BYTES / 4);
            self.queue.drain(..).for_each(|earlier| self.copied.extend_from_slice(&earlier));
        }
        if self.copied.is_empty() {
            self.queue.push(message.clone());
        } else {
            self.copied.extend_from_slice(message);
            prefetch_room(self.copied.spare_capacity_mut(), message.len());
        }
    }
}

impl Sessions {
    pub fn insert(&mut self, stage: Stage, now: Time) -> SessionId {
        self.open.insert(Session { stage, heard_at: now, halved_at: now, ..Session::default() })
    }

    /// A session is rarely in the processor's cache. Asked for together, several cost one wait.
    pub fn prefetch(&self, id: SessionId) {
        self.open.prefetch(id, std::mem::offset_of!(Session, stage));
    }

    /// With all that [`Sessions::named`] looks at.
    pub fn prefetch_named(&self, name: u64) {
        self.open.prefetch(SessionId(name >> RESTART_BITS), std::mem::offset_of!(Session, subscribed));
    }

    /// With all that a request looks at.
    pub fn prefetch_whole(&self, id: SessionId) {
        self.open.prefetch(id, size_of::<Session>());
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn owners_of(&self, id: SessionId) -> &[UsedOwner] {
        self.open.get(id).map_or(&[], |session| &session.owners)
    }

    pub fn get_mut(&mut self, id: SessionId) -> Option<&mut Session> {
        self.open.get_mut(id)
    }

    /// The session that an owner means by `name`.
    pub fn named(&self, owner: NodeId, name: u64) -> Option<(SessionId, &Session)> {
        let id = SessionId(name >> RESTART_BITS);
        self.open
            .get(id)
            .filter(|session| session.name_at(id, owner) == Some(name))
            .map(|session| (id, session))
    }

    pub fn iter(&self) -> impl Iterator<Item = (SessionId, &Session)> {
        self.open.iter()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.open.values_mut()
    }

    /// The commonest first. Devices may name any release, so the list is cut short.
    pub fn count_releases(&self) -> Vec<(Release, usize)> {
        let mut counts = BTreeMap::new();
        for (_, session) in self.iter().filter(|(_, session)| matches!(session.stage, Stage::Ready { .. })) {
            *counts.entry(session.release).or_default() += 1;
        }
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|(_, count)| Reverse(*count));
        counts.truncate(LISTED_RELEASES);
        counts
    }

    pub fn matching(&self, is_wanted: impl Fn(&Session) -> bool) -> Vec<SessionId> {
        self.open.iter().filter(|(_, session)| is_wanted(session)).map(|(id, _)| id).collect()
    }

    /// Writes out what is buffered, then forgets the session.
    pub fn remove(&mut self, cx: &mut Context, id: SessionId) -> Option<Session> {
        let mut session = self.open.remove(id)?;
        write_queued(cx, id, &mut session, &mut self.joined);
        write_bulk(cx, id, &mut session);
        Some(session)
    }

    pub fn send(&mut self, cx: &mut Context, id: SessionId, message: &ToDevice) {
        self.push(cx, id, Pace::Now, &encode(message).into(), usize::MAX);
    }

    /// Queues an encoded message, unless the session's backlog is over `max_backlog`.
    pub fn push(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        pace: Pace,
        message: &Bytes,
        max_backlog: usize,
    ) -> bool {
        self.push_in(cx, id, None, pace, message, max_backlog)
    }

    /// With a `topic`, the message is live records of that, which other messages may overtake on a slow link.
    pub fn push_in(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        topic: Option<Topic>,
        mut pace: Pace,
        message: &Bytes,
        max_backlog: usize,
    ) -> bool {
        let Some(session) = self.open.get_mut(id).filter(|session| session.backlog() <= max_backlog) else {
            return false;
        };
        let now = cx.now();
        if matches!(pace, Pace::Droppable { .. }) && session.has_no_room_for_cursors(now) {
            return false;
        }
        self.unsummed_bytes += message.len();
        let topic = topic.filter(|topic| session.holds_back(*topic, message.len(), now));
        if topic.is_some() || (pace == Pace::Bulk && message.len() > WHOLE_BYTES) {
            if session.unsent_bulk() > max_backlog {
                return false;
            }
            let sender = &mut session.parts.get_or_insert_default().sender;
            match topic {
                Some(topic) => sender.append(topic, message, now),
                None => sender.push(None, message.clone(), now),
            }
            // Nothing else shows the device that it is behind while other bulk has the line.
            if let Some(Topic::Board(board)) = topic.filter(|_| message.len() > ONE_FLIGHT_BYTES) {
                session.enqueue(&encode(&ToDevice::Queued(board)).into());
            }
            pace = Pace::Bulk;
        } else {
            session.enqueue(message);
        }
        cx.to_devices.count_as(kind_of(message), message);
        session.has_live |= pace == Pace::Soon;
        let due = match pace {
            Pace::Now | Pace::Bulk => now,
            Pace::Soon => now.max(session.live_written_at + cx.limits.write_spacing()),
            Pace::Droppable { wait_ms } => now + Duration::from_millis(wait_ms.into()),
            Pace::Lazy => now + LAZY_WAIT,
        };
        if session.queued_bytes >= FULL_FRAME_BYTES {
            write(cx, id, session, &mut self.joined, &mut self.bulky);
        } else if session.due.is_none_or(|earlier| due < earlier) {
            session.due = Some(due);
            match pace {
                Pace::Lazy => self.lazy.push_back((due, id)),
                _ if due == now => self.ready.push(id),
                _ => self.spaced.push(Reverse((due, id))),
            }
        }
        true
    }

    pub fn handle_took(&mut self, cx: &mut Context, id: SessionId, took: Took) {
        let Some(Session { parts: Some(parts), due, line, .. }) = self.open.get_mut(id) else { return };
        parts.sender.handle_took(took, cx.now());
        line.handle_took(&parts.sender, cx.now());
        if parts.sender.unsent_bytes() > 0 && due.replace(cx.now()) != Some(cx.now()) {
            self.ready.push(id);
        }
    }

    /// Drops the topic's live records that have yet to leave. The device will read them from the logs, if at all.
    pub fn withdraw(&mut self, id: SessionId, topic: Topic) {
        if let Some(Session { parts: Some(parts), .. }) = self.open.get_mut(id) {
            parts.sender.withdraw(|of| of == Some(topic));
        }
    }

    pub fn forget_idle_parts(&mut self, now: Time) {
        self.open.values_mut().for_each(|session| _ = session.parts.take_if(|parts| parts.is_idle(now)));
    }

    pub fn write_due(&mut self, cx: &mut Context) {
        let now = cx.now();
        while let Some(Reverse((_, id))) =
            self.spaced.peek_mut().filter(|next| next.0.0 <= now).map(PeekMut::pop)
        {
            self.ready.push(id);
        }
        while let Some((_, id)) = self.lazy.pop_front_if(|(due, _)| *due <= now) {
            self.ready.push(id);
        }
        for id in self.ready.drain(..) {
            if let Some(session) =
                self.open.get_mut(id).filter(|session| session.due.is_some_and(|due| due <= now))
            {
                write(cx, id, session, &mut self.joined, &mut self.bulky);
            }
        }
        while let Some(id) = self.bulky.pop_front_if(|_| cx.scheduler.has_credit(Class::Parts)) {
            let Some(session) = self.open.get_mut(id) else { continue };
            session.is_bulky = false;
            // Bulk must not overtake what was queued before it.
            write_queued(cx, id, session, &mut self.joined);
            let bytes = write_bulk(cx, id, session);
            cx.scheduler.charge(Class::Parts, if bytes > 0 { MESSAGE_BYTES + bytes } else { 0 });
            self.spaced.extend(session.due.map(|due| Reverse((due, id))));
        }
    }

    pub fn has_bulk(&self) -> bool {
        !self.bulky.is_empty()
    }

    /// Lazy writes wait for a turn that something else causes, at most a tick.
    pub fn deadline(&self) -> Option<Time> {
        self.spaced.peek().map(|Reverse((due, _))| *due)
    }
}

/// A proof counts as [`ToDevice::Saved`] in its short form too.
fn kind_of(message: &[u8]) -> Option<usize> {
    const SHORT_SAVED: (u32, u32) = (24, 4);
    const SAVED: usize = 10;
    match Fields(message).value::<(u32, _)>() {
        Some((_length, SHORT_SAVED)) => Some(SAVED),
        _ => variant_of(message),
    }
}

fn write(
    cx: &mut Context,
    id: SessionId,
    session: &mut Session,
    joined: &mut BytesMut,
    bulky: &mut VecDeque<SessionId>,
) {
    write_queued(cx, id, session, joined);
    session.due = None;
    if session.parts.as_ref().is_some_and(|parts| !parts.sender.is_drained())
        && !std::mem::replace(&mut session.is_bulky, true)
    {
        bulky.push_back(id);
    }
}

/// Returns how much that was. The session stays due if more can follow in a moment.
fn write_bulk(cx: &mut Context, id: SessionId, session: &mut Session) -> usize {
    let bytes = session.parts.as_mut().map_or(0, |parts| parts.write_bulk(cx, id));
    session.unwritten += bytes;
    session.due = session.parts.as_ref().and_then(|parts| parts.sender.deadline());
    bytes
}

fn write_queued(cx: &mut Context, id: SessionId, session: &mut Session, joined: &mut BytesMut) {
    let queue = &mut session.queue;
    let frame: Bytes = match queue.len() {
        0 if session.copied.is_empty() => return,
        0 => {
            queue.shrink_to_fit();
            std::mem::take(&mut session.copied).into()
        }
        1 => queue.remove(0),
        _ => {
            if !joined.try_reclaim(session.queued_bytes) {
                *joined = BytesMut::with_capacity(session.queued_bytes.max(FULL_FRAME_BYTES));
            }
            std::mem::take(queue).iter().for_each(|message| joined.extend_from_slice(message));
            joined.split().freeze()
        }
    };
    (session.written_at, session.queued_bytes) = (cx.now(), 0);
    if std::mem::take(&mut session.has_live) {
        session.live_written_at = cx.now();
    }
    let is_probe = session.line.note_frame(frame.len(), cx.now());
    if frame.len() <= WHOLE_BYTES && !is_probe {
        return session.unwritten += output(cx, id, frame);
    }
    let parts = session.parts.get_or_insert_default();
    session.unwritten += parts.write(cx, id, frame, is_probe);
    if is_probe {
        session.line.note_probe(&parts.sender);
    }
}
