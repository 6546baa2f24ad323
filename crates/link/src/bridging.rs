//! When unsaved edits are copied to the standby, which [bridges](tessellate_wire::bridge) a stall of the session's relay.
//!
//! The standby says so with a board's records. If a board has been quiet it has none, and the device asks by a copy.

use std::ops::Range;
use std::time::Duration;

use tessellate_wire::Time;
use tessellate_wire::device::{Request, ToRelay};

use super::Link;
use super::connection::Connection;
use super::timers::{BRIDGE_HOLDS_FOR, COPY_UNASKED_EVERY, NODE_MISSED_WITHIN, SAVE_SLACK};
use crate::ConnectionId;

#[derive(Default)]
pub(super) struct Bridging {
    /// The connection that says it bridges, and from when until when that is believed.
    spell: Option<(ConnectionId, Range<Time>)>,
    /// No copy is sent unasked before then. Where saves keep being late, it would only add to the load.
    asks_from: Time,
}

impl Link {
    pub fn handle_bridged(&mut self, id: ConnectionId, now: Time) {
        if self.bridge().is_some_and(|bridge| bridge.id == id) {
            self.bridging.spell = Some((id, self.bridged_since(now).unwrap_or(now)..now + BRIDGE_HOLDS_FOR));
        }
    }

    /// When the standby began to ask for copies, if it still does.
    pub fn bridged_since(&self, now: Time) -> Option<Time> {
        let (id, spell) = self.bridging.spell.as_ref()?;
        (self.bridge()?.id == *id && now < spell.end).then_some(spell.start)
    }

    /// When to copy unasked an edit that has been unsaved since then.
    pub fn copy_due(&self, sent_at: Time) -> Option<Time> {
        let due = sent_at + self.usual_save();
        self.bridge().and(Some(due)).filter(|due| *due >= self.bridging.asks_from && !self.is_slow())
    }

    pub fn send_copy(&mut self, request: Request, now: Time) {
        self.bridging.asks_from = now + COPY_UNASKED_EVERY;
        let id = self.bridge().map(|bridge| bridge.id);
        if let Some(bridge) = self.standby.iter_mut().chain(&mut self.candidates).find(|it| Some(it.id) == id)
        {
            bridge.send(&ToRelay::Request(request), &mut self.outputs);
        }
    }

    pub(super) fn note_save_time(&mut self, took: Duration, now: Time) {
        if took > self.usual_save() {
            self.bridging.asks_from = now + COPY_UNASKED_EVERY;
        } else {
            self.bridging.spell = None;
        }
    }

    /// The standby, even while it is a candidate. On a full network a copy would only add to the cause.
    fn bridge(&self) -> Option<&Connection> {
        self.standby
            .iter()
            .chain(&self.candidates)
            .find(|one| one.watches.is_some())
            .filter(|_| !self.is_congested())
    }

    fn usual_save(&self) -> Duration {
        let to_peers = self.word().into_iter().flat_map(|word| word.round_trips_ms).filter(|ms| *ms > 0);
        let nearest = Duration::from_millis(to_peers.min().unwrap_or(0).into());
        let own = self.in_use().map_or(Duration::ZERO, |own| own.least_round_trip);
        own + (nearest + SAVE_SLACK).max(NODE_MISSED_WITHIN)
    }
}
