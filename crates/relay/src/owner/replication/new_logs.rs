//! How fast a peer may add logs to a topic, each of which every relay and reader must then carry.
//!
//! These are waits and not bans, since a liar can make an honest relay's story look like a second one. A log that two
//! relays offer need not wait: one of them is honest, and has made the log or has had it wait.

use tessellate_wire::ids::RELAYS;
use tessellate_wire::log::LogId;
use tessellate_wire::{Map, RelayId, Set, Time, Topic};

use crate::owner::timers::{FORGET_AFTER, OWN_STORY_WAITS, PAUSE_PER_LOG};

/// A topic gains a log whenever a node that takes records for it has crashed, so few have this many.
const FREE_LOGS: usize = 64;
/// So that an old board bears a node that crashes several times in a row. The rate in the long run is the same.
const PAUSES_OWED: u32 = 8;
const MOST_DOUBLINGS: usize = 10;
const MAX_REFUSED: usize = 65_536;

/// When each peer's pauses end.
#[derive(Default)]
pub struct NewLogs {
    next_log: Map<(Topic, RelayId), Time>,
    next_own_story: Map<(Topic, RelayId), Time>,
    /// The logs that each relay has offered during a pause. It offers them again later.
    refused: [Set<(Topic, LogId)>; RELAYS],
    pub refusals: u64,
}

impl NewLogs {
    /// Whether the teller may add a log to a topic that has so many.
    pub fn admit(&mut self, topic: Topic, log: LogId, teller: RelayId, logs: usize, now: Time) -> bool {
        let is_seconded = teller.others().any(|other| self.refused[other.index()].contains(&(topic, log)));
        if is_seconded || self.is_pause_over(topic, teller, logs, now) {
            self.refused.iter_mut().for_each(|refused| _ = refused.remove(&(topic, log)));
            return true;
        }
        let refused = &mut self.refused[teller.index()];
        if refused.len() == MAX_REFUSED {
            refused.clear();
        }
        refused.insert((topic, log));
        self.refusals += 1;
        false
    }

    fn is_pause_over(&mut self, topic: Topic, teller: RelayId, logs: usize, now: Time) -> bool {
        let pause = PAUSE_PER_LOG * logs.saturating_sub(FREE_LOGS) as u32;
        let paid_at = self.next_log.get(&(topic, teller)).map_or(now, |at| now.max(*at));
        let is_admitted = paid_at - now <= pause * PAUSES_OWED;
        if is_admitted && logs > FREE_LOGS {
            make_room(&mut self.next_log, now);
            self.next_log.insert((topic, teller), paid_at + pause);
        }
        is_admitted
    }

    /// Whether an origin may change its story of its own logs. Nothing is lost by the wait: no receipt is
    /// given meanwhile, and a story that another relay has signed for is copied from that one.
    pub fn admit_own_story(&mut self, topic: Topic, origin: RelayId, branches: usize, now: Time) -> bool {
        make_room(&mut self.next_own_story, now);
        let wait = OWN_STORY_WAITS * (1 << branches.min(MOST_DOUBLINGS));
        let from = *self.next_own_story.entry((topic, origin)).or_insert(now + wait);
        from <= now && self.next_own_story.remove(&(topic, origin)).is_some()
    }
}

fn make_room(waits: &mut Map<(Topic, RelayId), Time>, now: Time) {
    if waits.len() == waits.capacity() {
        waits.retain(|_, from| now < *from + FORGET_AFTER);
    }
}
