//! What a gateway asks of its devices as its node climbs the [ladder](tessellate_relay_base::ladder).

use tessellate_relay_base::ladder::Rung;
use tessellate_relay_base::timers::SHORT_WAIT;
use tessellate_wire::device::ToDevice;
use tessellate_wire::limits::FEWER_CURSORS_FOR;
use tessellate_wire::link::Pace;
use tessellate_wire::{BoardId, Map, Time, Topic};

use super::Gateway;
use super::sessions::Sessions;
use super::timers::{CURSOR_GAP, LAZY_WAIT, WORKING_WITHIN};
use crate::SessionId;
use crate::context::Context;

/// So many make no difference to a node.
const FEW_SESSIONS: usize = 32;
/// Beyond those, one connection in so many is sent away in a tick. A node at its peak takes in about a thousand a second.
const SENT_ONE_IN: usize = 64;

#[derive(Default)]
pub struct Shedding {
    /// Those that have been asked, with when each may be asked again.
    hushed: Map<SessionId, Time>,
    sent_away: Map<SessionId, Time>,
    /// While the node is spared, when each board last had an edit or a cursor for its viewers.
    lively: Map<BoardId, Time>,
    /// The sessions that were at work at the last tick, if the node was spared then.
    working: usize,
}

impl Gateway {
    pub fn has_devices_to_shed(&self) -> bool {
        self.shedding.working > FEW_SESSIONS
    }
}

impl Shedding {
    /// Each state costs a read, and a message to each relay that has viewers.
    pub fn note_cursor(&mut self, cx: &mut Context, sessions: &mut Sessions, id: SessionId, board: BoardId) {
        if cx.ladder.rung() >= Rung::Thrifty {
            self.hushed.entry(id).or_insert_with(|| {
                let gap_ms = (CURSOR_GAP * cx.ladder.cursor_stretch()).as_millis() as u8;
                let message = cx.arena.encode(&ToDevice::FewerCursors { board, gap_ms });
                sessions.push(cx, id, Pace::Lazy, &message, usize::MAX);
                cx.now() + (FEWER_CURSORS_FOR - LAZY_WAIT)
            });
        }
    }

    pub fn note_delivery(&mut self, cx: &Context, topic: Topic) {
        if let Topic::Board(board) = topic
            && cx.ladder.rung() >= Rung::Spared
        {
            self.lively.insert(board, cx.now());
        }
    }
}

impl Gateway {
    /// Asks the viewers of the ladder's share of the lively boards to go to another relay. A larger share includes a
    /// smaller. They go by board, since an edit takes the detour if either end has moved. Other devices go last, because
    /// they would only ask the next node for everything again. They all go to one node, and see nothing while they queue
    /// there, so they go only as fast as it can take them.
    pub(super) fn shed(&mut self, cx: &mut Context) {
        let (now, share) = (cx.now(), cx.ladder.sent_away());
        let Shedding { hushed, sent_away, lively, working } = &mut self.shedding;
        hushed.retain(|_, until| now < *until);
        sent_away.retain(|_, until| now < *until);
        lively.retain(|_, at| now - *at < WORKING_WITHIN);
        *working = 0;
        if cx.ladder.rung() < Rung::Spared {
            return;
        }
        let at_work = self.sessions.matching(|session| {
            !session.owners.is_empty() && now - session.written_at.max(session.heard_at) < WORKING_WITHIN
        });
        *working = at_work.len();
        // Once it is prompt without those that have left, a move would cost the others more than it saves.
        if share == 0.0 || cx.ladder.strain() < SHORT_WAIT {
            return;
        }
        let most = match cx.peers.nearest_ready() {
            _ if cx.ladder.rung() == Rung::Starved => usize::MAX,
            Some((_, strain)) if strain >= SHORT_WAIT.max(cx.ladder.strain() / 2) => 0,
            _ => FEW_SESSIONS.max(self.sessions.len() / SENT_ONE_IN),
        };
        let mut boards = Vec::from_iter(lively.keys().filter(|board| place(board) <= share));
        boards.sort_unstable_by(|one, other| place(one).total_cmp(&place(other)).then(one.cmp(other)));
        let audiences = boards.into_iter().filter_map(|board| self.audiences.get(&Topic::Board(*board)));
        let mut leaving = Vec::from_iter(audiences.flatten().map(|(id, _)| *id));
        if most > 0 && !leaving.is_empty() {
            cx.ladder.note_viewers_sent();
        }
        if share == 1.0 {
            leaving.extend(at_work);
        }
        let enough = sent_away.len().saturating_add(most);
        for id in leaving {
            if sent_away.len() == enough {
                return cx.ladder.note_devices_left(now);
            }
            sent_away.entry(id).or_insert_with(|| {
                let span = cx.ladder.away_for(now);
                let span = span.start + (span.end - span.start) * (cx.random() % 1000) as u32 / 1000;
                self.sessions.send(cx, id, &ToDevice::Elsewhere { for_ms: span.as_millis() as u32 });
                now + span
            });
        }
    }
}

/// From 0 to 1, by the golden ratio, which spreads any run of numbers evenly.
fn place(board: &BoardId) -> f32 {
    u64::from(board.shard().0).wrapping_mul(0x9e37_79b9_7f4a_7c15) as f32 / u64::MAX as f32
}
