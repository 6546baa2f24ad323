//! What a gateway asks of its devices as its node climbs the [ladder](tessellate_relay_base::ladder).

use tessellate_relay_base::ladder::Rung;
use tessellate_wire::device::ToDevice;
use tessellate_wire::limits::FEWER_CURSORS_FOR;
use tessellate_wire::link::Pace;
use tessellate_wire::{BoardId, Map, Time};

use super::Gateway;
use super::sessions::Sessions;
use super::timers::{CURSOR_GAP, LAZY_WAIT, WORKING_WITHIN};
use crate::SessionId;
use crate::context::Context;

/// So many make no difference to a node.
const FEW_SESSIONS: usize = 32;

#[derive(Default)]
pub struct Shedding {
    /// Those that have been asked, with when each may be asked again.
    hushed: Map<SessionId, Time>,
    sent_away: Map<SessionId, Time>,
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

    /// Asks the ladder's share of the sessions that are at work to go to another relay. A larger share includes a smaller.
    pub fn tick(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        let (now, share) = (cx.now(), cx.ladder.sent_away());
        for asked in [&mut self.hushed, &mut self.sent_away] {
            asked.retain(|_, until| now < *until);
        }
        if cx.ladder.rung() < Rung::Spared {
            self.working = 0;
            return;
        }
        let least = cx.ladder.away_for(now);
        // By the golden ratio, which spreads any run of numbers evenly.
        let place = |id: SessionId| id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) as f32 / u64::MAX as f32;
        let working = sessions.matching(|session| {
            !session.owners.is_empty() && now - session.written_at.max(session.heard_at) < WORKING_WITHIN
        });
        self.working = working.len();
        for id in working.into_iter().filter(|id| share > 0.0 && place(*id) <= share) {
            self.sent_away.entry(id).or_insert_with(|| {
                let span = least + least * (cx.random() % 1000) as u32 / 1000;
                sessions.send(cx, id, &ToDevice::Elsewhere { for_ms: span.as_millis() as u32 });
                now + span
            });
        }
    }
}
