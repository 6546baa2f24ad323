//! What a gateway does for its standbys while a node that serves them is late: it [bridges](tessellate_wire::bridge)
//! the stall, and warns them if that goes on.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tessellate_wire::bridge::{Lapse, Viewer};
use tessellate_wire::budget::Budget;
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::link::{Pace, Up};
use tessellate_wire::peer::Health;
use tessellate_wire::{BoardId, NodeId, Time, Topic};

use super::Gateway;
use super::sessions::Stage;
use super::standbys::tell;
use super::timers::{BRIDGE_LASTS, BRIDGES_BURST};
use crate::SessionId;
use crate::context::Context;

/// Each bridge begins with a write to every viewer whose board is in use. A full node can begin two a second.
const VIEWERS_PER_S: u64 = 12_800;
const VIEWERS_PER_MESSAGE: usize = 256;
/// A device with more to read would get the records no sooner.
const MAX_BACKLOG_BYTES: usize = 32 << 10;

#[derive(Default)]
pub struct Bridges {
    /// By the node that is late.
    open: BTreeMap<NodeId, Bridge>,
    budget: Budget,
}

struct Bridge {
    until: Time,
    owners: BTreeSet<NodeId>,
}

impl Gateway {
    /// Call it in each turn.
    pub fn tend_bridges(&mut self, cx: &mut Context) {
        let has_looked = self.pulses.beat(cx);
        for (node, lapse) in std::mem::take(&mut self.pulses.changes) {
            if lapse == Lapse::None {
                self.end_bridges(cx, |late, _| late == node);
            } else {
                self.begin_bridge(cx, node);
            }
            if lapse == Lapse::Silent {
                tell(cx, &mut self.sessions, Pace::Now, &ToDevice::Unheard(node), self.standbys.of(node));
            }
        }
        if has_looked {
            let (now, can_go_on) = (cx.now(), can_bridge(cx));
            self.end_bridges(cx, |_, bridge| bridge.until <= now || !can_go_on);
        }
    }

    /// A standby has come, whose nodes may be late already.
    pub(super) fn join_bridges(&mut self, cx: &mut Context, id: SessionId, in_use: NodeId) {
        if self.pulses.lapse_of(in_use) == Lapse::Silent {
            self.sessions.send(cx, id, &ToDevice::Unheard(in_use));
        }
        for late in Vec::from_iter(self.bridges.open.keys().copied()) {
            self.add_viewers(
                cx,
                late,
                self.standbys.boards_behind(id, late).map(|board| (id, board)).collect(),
            );
        }
    }

    /// Whether it is a standby's copy of an edit whose original is not held up, as far as this node can tell.
    pub(super) fn is_needless_copy(&mut self, id: SessionId, request: &Request) -> bool {
        let (&Request::Submit { topic, .. }, Some(boards)) = (request, self.standbys.boards_of(id)) else {
            return false;
        };
        let is_it = |board: BoardId| Topic::Board(board) == topic;
        if self.bridges.open.keys().any(|late| self.standbys.boards_behind(id, *late).any(is_it)) {
            return false;
        }
        let session = self.sessions.get_mut(id).filter(|_| boards.into_iter().any(is_it));
        session.into_iter().for_each(|session| _ = session.blocked.block(topic));
        true
    }

    /// Only an owner that has been asked knows these sessions' numbers, and may have let them read.
    pub(super) fn pass_on_bridged(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        sessions: &[u64],
        message: &Bytes,
    ) {
        if self.bridges.open.values().any(|bridge| bridge.owners.contains(&from)) {
            for id in sessions {
                self.sessions.push(cx, SessionId(*id), Pace::Soon, message, MAX_BACKLOG_BYTES);
            }
        }
    }

    fn begin_bridge(&mut self, cx: &mut Context, late: NodeId) {
        if can_bridge(cx)
            && !self.bridges.open.contains_key(&late)
            && self.bridges.budget.wait(cx.now(), BRIDGES_BURST).is_zero()
        {
            let bridge = Bridge { until: cx.now() + BRIDGE_LASTS, owners: BTreeSet::new() };
            self.bridges.open.insert(late, bridge);
            self.add_viewers(cx, late, self.standbys.all_behind(late).collect());
        }
    }

    fn add_viewers(&mut self, cx: &mut Context, late: NodeId, viewers: Vec<(SessionId, BoardId)>) {
        let Some(bridge) = self.bridges.open.get_mut(&late) else { return };
        self.bridges.budget.spend(cx.now(), viewers.len() as u64, VIEWERS_PER_S);
        let mut by_owner = BTreeMap::<NodeId, Vec<Viewer>>::new();
        for (id, board) in viewers {
            if let Some(Stage::Ready { device, user }) = self.sessions.get_mut(id).map(|it| &it.stage) {
                let viewer = Viewer { session: id.0, device: *device, user: *user, board };
                by_owner.entry(self.uplinks.route(cx, board.shard())).or_default().push(viewer);
            }
        }
        // Another relay's would be no quicker than the node that is late.
        by_owner.retain(|owner, _| owner.relay == cx.id.relay);
        for (owner, viewers) in by_owner {
            bridge.owners.insert(owner);
            for some in viewers.chunks(VIEWERS_PER_MESSAGE) {
                self.uplinks.send(cx, owner, Up::Bridge { late, viewers: some.to_vec() }, size_of_val(some));
            }
        }
    }

    fn end_bridges(&mut self, cx: &mut Context, is_over: impl Fn(NodeId, &Bridge) -> bool) {
        for (late, bridge) in self.bridges.open.extract_if(.., |late, bridge| is_over(*late, bridge)) {
            bridge
                .owners
                .into_iter()
                .for_each(|owner| self.uplinks.send(cx, owner, Up::Unbridge { late }, 0));
        }
    }
}

/// A node that only sends devices away can still do it, and it costs that node far less than their moves would.
fn can_bridge(cx: &Context) -> bool {
    Health { room: u8::MAX, ..cx.health }.is_ready()
}
