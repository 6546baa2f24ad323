//! Connections that devices keep open here in case their own gateway stalls or fails.

use std::collections::BTreeSet;

use indexmap::IndexMap;
use smallvec::SmallVec;
use tessellate_wire::bridge::MAX_BOARDS;
use tessellate_wire::device::ToDevice;
use tessellate_wire::hashing::MapHasher;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::link::Pace;
use tessellate_wire::{BoardId, NodeId, RelayId, RelaySet, Time, encode};

use super::pulses::Pulses;
use super::sessions::Sessions;
use super::timers::ROOM_MADE_AFTER;
use crate::SessionId;
use crate::context::Context;

/// Of a calm node's connections. The rest is for a neighbour's devices that have no standby here.
const ROOM_PERCENT: usize = 68;
/// Each costs another relay a handshake.
const ASKED_TO_LEAVE_PER_TICK: usize = 20;

#[derive(Default)]
pub struct Standbys {
    open: IndexMap<SessionId, Standby, MapHasher>,
    /// Those that have a rank, and have not been asked to leave.
    ranked: BTreeSet<(u8, SessionId)>,
    /// How many have been.
    leaving: usize,
    troubled_at: Option<Time>,
    /// By the relay whose gateway they use.
    counts: [usize; RELAYS],
    /// The relays whose devices here have been told that they are too many.
    crowds: RelaySet,
}

struct Standby {
    /// The gateway that its device uses, if that is watched.
    in_use: Option<NodeId>,
    /// Devices of release 0.7 have none.
    rank: Option<u8>,
    /// Each with its owner at the gateway's relay, which is watched too.
    boards: SmallVec<[(BoardId, NodeId); 1]>,
}

impl Standby {
    /// Those whose records reach the device through this node.
    fn boards_behind(&self, node: NodeId) -> impl Iterator<Item = BoardId> {
        let behind = self.boards.iter().filter(move |(_, owner)| self.in_use == Some(node) || *owner == node);
        behind.map(|(board, _)| *board)
    }
}

/// What a device says as it stands by.
pub struct Wish {
    pub in_use: NodeId,
    pub rank: Option<u8>,
    pub boards: Vec<BoardId>,
}

impl Standbys {
    pub fn insert(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        pulses: &mut Pulses,
        id: SessionId,
        Wish { in_use, rank, boards }: Wish,
    ) {
        let is_new = self.open.get(&id).is_none_or(|earlier| earlier.in_use != Some(in_use));
        self.remove(pulses, id, cx.now());
        let is_watched = pulses.watch(cx, in_use);
        let with_owner = |board: BoardId| {
            let owner = cx.federation.owner(in_use.relay, board.shard());
            pulses.watch(cx, owner).then_some((board, owner))
        };
        let boards = boards.into_iter().take(MAX_BOARDS).filter_map(with_owner).collect();
        self.open.insert(id, Standby { in_use: is_watched.then_some(in_use), rank, boards });
        self.ranked.extend(rank.map(|rank| (rank, id)));
        self.counts[in_use.relay.index()] += usize::from(is_watched);
        if is_watched && is_new && self.crowds.contains(in_use.relay) {
            tell(cx, sessions, Pace::Lazy, &ToDevice::Crowded, [id]);
        }
    }

    pub fn remove(&mut self, pulses: &mut Pulses, id: SessionId, now: Time) {
        let Some(standby) = self.open.swap_remove(&id) else { return };
        self.leaving -= usize::from(standby.rank.is_some_and(|rank| !self.ranked.remove(&(rank, id))));
        standby.in_use.inspect(|node| self.counts[node.relay.index()] -= 1);
        let owners = standby.boards.iter().map(|(_, owner)| *owner);
        owners.chain(standby.in_use).for_each(|node| pulses.unwatch(node, now));
    }

    /// Those whose devices use this gateway.
    pub fn of(&self, gateway: NodeId) -> impl Iterator<Item = SessionId> {
        self.open.iter().filter(move |(_, one)| one.in_use == Some(gateway)).map(|(id, _)| *id)
    }

    /// `None` unless it is a standby.
    pub fn boards_of(&self, id: SessionId) -> Option<impl Iterator<Item = BoardId>> {
        Some(self.open.get(&id)?.boards.iter().map(|(board, _)| *board))
    }

    pub fn boards_behind(&self, id: SessionId, node: NodeId) -> impl Iterator<Item = BoardId> {
        self.open.get(&id).into_iter().flat_map(move |standby| standby.boards_behind(node))
    }

    pub fn all_behind(&self, node: NodeId) -> impl Iterator<Item = (SessionId, BoardId)> {
        self.open.iter().flat_map(move |(id, standby)| standby.boards_behind(node).map(|board| (*id, board)))
    }

    /// One to close, if the node is nearly full. A standby must never keep out a device that has no relay.
    pub fn in_the_way(&self, cx: &Context, sessions: usize) -> Option<SessionId> {
        let is_nearly_full = sessions > cx.limits.sessions - cx.limits.sessions / 8;
        self.open.last().filter(|_| is_nearly_full).map(|(id, _)| *id)
    }

    pub fn tick(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        cx.id.relay.others().for_each(|relay| self.weigh_crowd(cx, sessions, relay));
        self.make_room(cx, sessions);
    }

    /// The members of a team have one rank, so they stay or go together.
    fn make_room(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        if !cx.health.is_ready() || cx.peers.iter().any(|(_, peer)| !peer.is_up) {
            self.troubled_at = Some(cx.now());
        }
        if self.troubled_at.is_some_and(|at| cx.now() - at < ROOM_MADE_AFTER) {
            return;
        }
        let room = cx.limits.sessions.saturating_mul(ROOM_PERCENT) / 100;
        let excess = sessions.len().saturating_sub(self.leaving + room).min(ASKED_TO_LEAVE_PER_TICK);
        let mut asked: Vec<_> = std::iter::from_fn(|| self.ranked.pop_last()).take(excess).collect();
        let Some(&(lowest, _)) = asked.last() else { return };
        let team = self.ranked.extract_if((lowest, SessionId(0)).., |_| true);
        asked.extend(team.take(ASKED_TO_LEAVE_PER_TICK));
        self.leaving += asked.len();
        let from_rank = self.ranked.last().map_or(0, |(rank, _)| rank.saturating_add(1).min(lowest));
        tell(cx, sessions, Pace::Lazy, &ToDevice::NoRoom { from_rank }, asked.into_iter().map(|(_, id)| id));
    }

    /// Tells a relay's devices beforehand if its failure would bring more of them than this node can serve.
    fn weigh_crowd(&mut self, cx: &mut Context, sessions: &mut Sessions, relay: RelayId) {
        let guests = self.counts[relay.index()];
        let (load, room) =
            (sessions.len().saturating_sub(self.open.len()) + guests, cx.limits.prompt_sessions);
        if load < room - room / 8 {
            self.crowds.remove(relay);
        } else if load > room && !self.crowds.contains(relay) {
            self.crowds.insert(relay);
            let crowd =
                self.open.iter().filter(|(_, one)| one.in_use.is_some_and(|node| node.relay == relay));
            tell(cx, sessions, Pace::Lazy, &ToDevice::Crowded, crowd.map(|(id, _)| *id));
        }
    }
}

pub fn tell(
    cx: &mut Context,
    sessions: &mut Sessions,
    pace: Pace,
    message: &ToDevice,
    standbys: impl IntoIterator<Item = SessionId>,
) {
    let message = encode(message).into();
    for id in standbys {
        sessions.push(cx, id, pace, &message, usize::MAX);
    }
}
