//! Sending boards' latest records to the standbys of a node that is late, and to readers whose subscriptions wait.
//!
//! They have no seats. The owner only notes where its latest records lie, and asks before each delivery whether the
//! viewer may read. So a calm day costs nothing more, and a removal has nobody to evict.

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;
use tessellate_storage::Store;
use tessellate_wire::bridge::Viewer;
use tessellate_wire::device::ToDevice;
use tessellate_wire::link::{Down, Pace};
use tessellate_wire::log::{Head, Heads, LogId, Run, head_of};
use tessellate_wire::{BoardId, DeviceId, Map, NodeId, Time, Topic, UserId};

use super::downlinks::LinkNumber;
use crate::epochs::Caller;
use crate::owner::Owner;
use crate::owner::bucket::ReadLogs;
use crate::owner::timers::{BRIDGE_LAPSES, BRIDGED_AFTER_SUBSCRIBING, BRIDGED_BACK};
use crate::scheduler::LOOKUP_BYTES;

/// Of one board in one turn. Bulk waits for the stall to end.
const MAX_BYTES: usize = 8 << 10;
const MAX_VIEWERS: usize = 1 << 16;
/// Only repair appends so many runs within [`BRIDGED_BACK`].
const MAX_RECENT: usize = 1 << 16;

#[derive(Default)]
pub struct Bridges {
    recent: VecDeque<Start>,
    /// How many of the last of those have yet to be passed on.
    unsent: usize,
    viewers: Map<BoardId, SmallVec<[Bridged; 1]>>,
    count: usize,
    /// Those with new viewers, and whether one of them is owed the epoch even if there are no records.
    new: Vec<(BoardId, bool)>,
}

/// Of a run that has been appended.
struct Start {
    at: Time,
    board: BoardId,
    log: LogId,
    position: u64,
}

struct Bridged {
    link: LinkNumber,
    /// `None` for a session whose subscription waits.
    late: Option<NodeId>,
    session: u64,
    device: DeviceId,
    user: UserId,
    until: Time,
    /// It is owed all recent records.
    is_new: bool,
}

/// The first position to send in each log.
type Starts = SmallVec<[(LogId, u64); 2]>;

impl Bridges {
    #[inline]
    pub fn note(&mut self, topic: &Topic, run: &Run, now: Time) {
        let Topic::Board(board) = *topic else { return };
        let is_full = self.recent.len() == MAX_RECENT;
        self.recent.pop_front_if(|oldest| is_full || now - oldest.at > BRIDGED_BACK);
        self.recent.push_back(Start { at: now, board, log: run.log, position: run.after.position });
        self.unsent += 1;
    }

    pub fn add(&mut self, link: LinkNumber, late: Option<NodeId>, viewer: Viewer, now: Time) {
        let Viewer { session, device, user, board } = viewer;
        if self.count == MAX_VIEWERS {
            return;
        }
        let viewers = self.viewers.entry(board).or_default();
        let until = now + BRIDGE_LAPSES;
        match viewers.iter_mut().find(|it| (it.link, it.late, it.session) == (link, late, session)) {
            Some(known) => known.until = until,
            None => {
                viewers.push(Bridged { link, late, session, device, user, until, is_new: true });
                self.count += 1;
                self.new.push((board, late.is_none()));
            }
        }
    }

    pub fn end(&mut self, link: LinkNumber, late: NodeId) {
        self.retain(|viewer| (viewer.link, viewer.late) != (link, Some(late)));
    }

    pub fn note_subscribed(&mut self, topic: &Topic, device: DeviceId, now: Time) {
        let Topic::Board(board) = topic else { return };
        for viewer in self.viewers.get_mut(board).into_iter().flatten().filter(|it| it.device == device) {
            viewer.until = viewer.until.min(now + BRIDGED_AFTER_SUBSCRIBING);
        }
    }

    pub fn tick(&mut self, now: Time) {
        while self.recent.pop_front_if(|oldest| now - oldest.at > BRIDGED_BACK).is_some() {}
        self.recent.shrink_to(4 * self.recent.len());
        self.retain(|viewer| now < viewer.until);
    }

    fn retain(&mut self, stays: impl Fn(&Bridged) -> bool) {
        self.viewers.retain(|_, viewers| {
            viewers.retain(|viewer| stays(viewer));
            !viewers.is_empty()
        });
        self.count = self.viewers.values().map(SmallVec::len).sum();
        self.viewers.shrink_to(4 * self.viewers.len());
    }

    /// Where the last `count` runs begin, on the boards that have viewers.
    fn starts_of_last(&self, count: usize, now: Time) -> BTreeMap<BoardId, Starts> {
        let mut starts = BTreeMap::<BoardId, Starts>::new();
        let last = self.recent.range(self.recent.len().saturating_sub(count)..);
        for start in last.filter(|it| now - it.at <= BRIDGED_BACK && self.viewers.contains_key(&it.board)) {
            let of_board = starts.entry(start.board).or_default();
            if of_board.iter().all(|(log, _)| *log != start.log) {
                of_board.push((start.log, start.position));
            }
        }
        starts
    }
}

impl<S: Store> Owner<S> {
    /// Call it once the turn's records have been appended.
    pub fn serve_bridges(&mut self) {
        let (unsent, now) = (std::mem::take(&mut self.bridges.unsent), self.shared.cx.now());
        let new = std::mem::take(&mut self.bridges.new);
        if self.bridges.viewers.is_empty() {
            return;
        }
        for (board, starts) in self.bridges.starts_of_last(unsent, now) {
            self.bridge(board, &starts, false);
        }
        if new.is_empty() {
            return;
        }
        let mut recent = self.bridges.starts_of_last(usize::MAX, now);
        for (board, is_owed_epoch) in new {
            if let Some(starts) = recent.remove(&board).or(is_owed_epoch.then(Starts::new)) {
                self.bridge(board, &starts, true);
            }
            self.bridges.viewers.get_mut(&board).into_iter().flatten().for_each(|it| it.is_new = false);
        }
    }

    /// Call it after the subscription has been admitted.
    pub(super) fn bridge_if_waiting(&mut self, Caller { session, device, user }: Caller, board: BoardId) {
        if self.waiting.holds(session) {
            let viewer = Viewer { session, device, user, board };
            self.bridges.add(LinkNumber::of(session), None, viewer, self.shared.cx.now());
        }
    }

    fn bridge(&mut self, board: BoardId, starts: &Starts, is_for_new: bool) {
        let topic = Topic::Board(board);
        let due = self
            .bridges
            .viewers
            .get(&board)
            .into_iter()
            .flatten()
            .filter(|viewer| viewer.is_new == is_for_new);
        let mut due: SmallVec<[_; 8]> = due
            .map(|it| {
                (
                    it.late.map(|_| it.link),
                    it.session,
                    Caller { session: 0, device: it.device, user: it.user },
                )
            })
            .collect();
        if due.is_empty() {
            return;
        }
        let cursor = starts.iter().map(|&(log, position)| (log, Head { position, ..Head::START })).collect();
        let newcomers = self.first_newcomers_epoch(board.group);
        due.retain(|(.., caller)| self.may_be_bridged(*caller, board, &cursor, newcomers));
        let Some(epoch) = self.shared.group(board.group).epoch().filter(|_| !due.is_empty()) else { return };
        // What any member may not have, such as deleted content, is left to the session.
        let hidden = self.shared.trimmed_since(u64::MAX, board);
        let (store, mut room) = (self.shared.at_hand(), MAX_BYTES);
        let read = |&(log, position): &(LogId, u64)| {
            let run = store.read_log(&topic, log, position.max(head_of(&hidden, log).position), room)?;
            room = room.checked_sub(run.records.0.len())?;
            Some(run)
        };
        let runs = starts.iter().filter_map(read).collect();
        let links = &mut self.shared.audiences.links;
        let message = links.arena.encode(&ToDevice::Bridged { board, epoch, runs });
        self.shared.cx.scheduler.charge_unqueued(LOOKUP_BYTES + message.len() * due.len());
        due.sort_unstable_by_key(|(link, session, _)| (*link, *session));
        for on_link in due.chunk_by(|one, next| one.0 == next.0) {
            let sessions = on_link.iter().map(|(_, session, _)| *session);
            match on_link[0].0 {
                Some(link) => {
                    links.send(link, Down::Bridged { sessions: sessions.collect(), message: message.clone() })
                }
                None => sessions.for_each(|it| links.reply_encoded(it, Pace::Soon, message.clone())),
            }
        }
    }

    /// Whether a fetch from there would be answered now. Most viewers were seated before `newcomers`.
    fn may_be_bridged(
        &mut self,
        caller: Caller,
        board: BoardId,
        cursor: &Heads,
        newcomers: Option<u64>,
    ) -> bool {
        let topic = Topic::Board(board);
        let is_newcomer = newcomers.is_some_and(|first| {
            self.shared.with_epochs(|epochs, host| epochs.seated_in(host, board.group, caller.device))
                >= Some(first)
        });
        self.check_owned(topic).and_then(|()| self.check_reader(caller, topic)).is_ok()
            && (!is_newcomer
                || self.shared.embargoed_user(caller.device, board).is_none()
                    && self.check_newcomers_fetch(caller.device, topic, cursor).is_ok())
    }
}
