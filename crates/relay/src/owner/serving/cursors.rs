//! The presence that one board holds back for its next tick: the newest from each device.
//!
//! A tick costs a socket write for each viewer, however many cursors it carries. So it comes as late as the
//! oldest move allows, unless an edit is about to make those writes anyway.

use std::time::Duration;

use bytes::Bytes;
use indexmap::IndexMap;
use tessellate_wire::budget::Budget;
use tessellate_wire::hashing::MapHasher;
use tessellate_wire::log::Records;
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{DeviceId, RelayId, Time};

use crate::owner::timers::{CURSOR_BURST, CURSOR_GAP, CURSOR_TICK, PROBE_EVERY};

/// More than this does not leave early with an edit. Sending it more often would cost more than a write of its own.
const EARLY_BYTES: usize = 2 << 10;
/// What a viewer is sent of one board's presence. Past this devices take turns, so edits find room on its link.
const BYTES_PER_S: u64 = 128 << 10;
const TICK_BYTES: usize = 12 << 10;
/// From each relay, so that one which lies can delay the others' states but not displace them.
const HELD_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Cursors {
    /// The longest waiting first. A change is kept apart from the whole state that it refers to.
    held: IndexMap<(RelayId, DeviceId, bool), State, MapHasher>,
    held_bytes: [usize; RelayId::ALL.len()],
    /// When the oldest move that is held has waited for a tick.
    wanted_by: Time,
    released_at: Time,
    bytes: Budget,
    /// No tick comes before this.
    rests_until: Time,
    probed_at: Time,
}

pub struct State {
    pub header: Header,
    record: Bytes,
    /// That took it from its device.
    relay: RelayId,
    session: Option<u64>,
    waited: Duration,
}

pub struct Shown {
    pub records: Records,
    /// The session that sent all of them, which has no use for them.
    pub only_author: Option<u64>,
    /// How long they may yet wait for a write.
    pub wait_ms: u8,
}

impl State {
    pub fn parse(record: Bytes, relay: RelayId, session: Option<u64>, waited_ms: u8) -> Option<State> {
        let header =
            Header::of(&record).filter(|it| matches!(it.kind, Kind::Presence | Kind::PresenceChange))?;
        Some(State { header, record, relay, session, waited: Duration::from_millis(waited_ms.into()) })
    }

    /// Trunks keep no order.
    fn is_older_than(&self, other: &State) -> bool {
        self.header.stream == other.header.stream && self.header.sequence < other.header.sequence
    }
}

impl Cursors {
    pub fn due(&self) -> Option<Time> {
        (!self.held.is_empty()).then(|| self.wanted_by.max(self.rests_until))
    }

    pub fn hold(&mut self, state: State, now: Time) {
        let (relay, author, is_whole) =
            (state.relay, state.header.author, state.header.kind == Kind::Presence);
        let (key, change) = ((relay, author, is_whole), (relay, author, false));
        let bytes = &mut self.held_bytes[relay.index()];
        let held = self.held.get(&key);
        let grows = state.record.len() > held.map_or(0, |held| held.record.len());
        if (grows && *bytes > HELD_BYTES) || held.is_some_and(|held| state.is_older_than(held)) {
            return;
        }
        let is_quiet = now - self.released_at > 2 * CURSOR_TICK;
        let wanted_by = if is_quiet { now } else { now + CURSOR_TICK.saturating_sub(state.waited) };
        self.wanted_by = if self.held.is_empty() { wanted_by } else { self.wanted_by.min(wanted_by) };
        if is_whole && self.held.get(&change).is_some_and(|change| !state.is_older_than(change)) {
            *bytes -= self.held.shift_remove(&change).map_or(0, |change| change.record.len());
        }
        *bytes += state.record.len();
        *bytes -= self.held.insert(key, state).map_or(0, |older| older.record.len());
    }

    /// What viewers get now, unless it is better left for the next tick.
    pub fn release(&mut self, now: Time) -> Option<Shown> {
        let wait_ms = (self.due()? - now).as_millis() as u8;
        if now < self.rests_until || (wait_ms > 0 && self.held_bytes.iter().sum::<usize>() > EARLY_BYTES) {
            return None;
        }
        let mut only_author = self.held[0].session;
        let (mut records, mut count) = (Vec::with_capacity(TICK_BYTES.min(256 * self.held.len())), 0);
        while let Some((_, state)) = self.held.get_index(count).filter(|_| records.len() < TICK_BYTES) {
            Records::push(&mut records, &state.record);
            self.held_bytes[state.relay.index()] -= state.record.len();
            only_author = only_author.filter(|session| state.session == Some(*session));
            count += 1;
        }
        self.held.drain(..count);
        self.bytes.spend(now, records.len() as u64, BYTES_PER_S);
        (self.released_at, self.rests_until) =
            (now, now + self.bytes.wait(now, CURSOR_BURST).max(CURSOR_GAP));
        Some(Shown { records: Records(records.into()), only_author, wait_ms })
    }

    /// Whether the relays that have said they have no viewers are to get this state all the same.
    pub fn take_probe(&mut self, now: Time) -> bool {
        let is_probe = now - self.probed_at >= PROBE_EVERY;
        if is_probe {
            self.probed_at = now;
        }
        is_probe
    }
}
