//! Whether devices that other relays are serving should come back to this one yet, and whether gateways should use it.
//!
//! Away from home, every edit of theirs takes a round trip more. So they need not wait for the whole repair, but
//! only until the node knows their groups, and live records fit onto what it holds or what they lack comes promptly.

use std::time::Duration;

use tessellate_storage::Store;
use tessellate_wire::Time;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::peer::Load;

use super::lag::{Lag, Progress};
use crate::Boot;
use crate::owner::Owner;
use crate::owner::replication::patience::Patience;

/// With this many topics in use waiting for repair, the node calls itself busy.
const BUSY_BACKLOG: usize = 256;
const LATE_TICK: Duration = Duration::from_secs(2);
/// For the batches of every relay to arrive, and show which boards are in use.
const FIRST_BATCHES: Duration = Duration::from_millis(600);
/// More than a pull from the furthest relay takes.
const PROMPT_REPAIR: Duration = Duration::from_millis(500);
/// For this long a gap is taken for what the node missed, and not for records that are on their way.
const FRESH_RETURN: Duration = Duration::from_secs(2);
/// A lying peer could make the repair last for ever.
const LONGEST_RETURN: Duration = Duration::from_secs(60);
/// Long enough to reach the other relays, and to learn how far behind the boards in use are.
const BUSY_AFTER_RESTART: Duration = Duration::from_secs(1);
const BUSY_AFTER_OVERLOAD: Duration = Duration::from_secs(3);
/// For this long an overloaded node that has yet to recover takes no batches. Few would fit onto what it holds.
const REPAIR_ALONE: Duration = Duration::from_millis(1500);

pub struct Readiness {
    /// The last tick at which the node heard from no majority, or that came late.
    out_of_touch_at: Time,
    ticked_at: Time,
    starting_until: Time,
    overloaded_until: Time,
    takes_batches_from: Time,
    lag: Lag,
}

impl Readiness {
    pub fn new(now: Time, boot: Boot) -> Readiness {
        Readiness {
            out_of_touch_at: Time::default(),
            ticked_at: Time::default(),
            starting_until: if boot == Boot::First { now } else { now + BUSY_AFTER_RESTART },
            overloaded_until: now,
            takes_batches_from: now,
            lag: Lag::new(now, boot != Boot::First),
        }
    }
}

impl<S: Store> Owner<S> {
    /// A peer's frame has waited so long that its batches are dropped.
    pub fn note_overload(&mut self) {
        let now = self.cx.now();
        self.readiness.overloaded_until = now + BUSY_AFTER_OVERLOAD;
        self.cx.load = Load::Swamped;
        self.cx.breather.note_behind();
        self.cx.counters.late_frames += 1;
        if !self.is_repaired() {
            self.readiness.takes_batches_from = now + REPAIR_ALONE;
        }
    }

    pub(in crate::owner) fn is_overloaded(&self) -> bool {
        self.cx.now() < self.readiness.overloaded_until
    }

    pub fn takes_batches(&self) -> bool {
        self.cx.now() >= self.readiness.takes_batches_from
    }

    pub(in crate::owner) fn review_readiness(&mut self) {
        let now = self.cx.now();
        let back_for = self.time_since_return(now);
        if back_for.is_some_and(|back_for| back_for < FRESH_RETURN) {
            self.copies.patience = Patience::default();
        }
        let records_wait = self.copies.waiting_since().is_some_and(|since| now - since > PROMPT_REPAIR);
        let is_behind = back_for
            .is_some_and(|back_for| back_for < FIRST_BATCHES || !self.epochs.is_recovered() || records_wait);
        // A liar's batches can wait for ever, so waiting counts only where the node knows of a cause.
        let has_caught_up = back_for.is_none() && self.is_repaired();
        let is_overloaded = self.is_overloaded();
        let is_held_up = (is_overloaded && (!self.is_repaired() || self.cx.breather.is_spent()))
            || (back_for.is_some() && !self.epochs.is_recovered())
            || (records_wait && (!has_caught_up || is_overloaded));
        let progress = match (has_caught_up, is_behind || is_overloaded) {
            (true, _) => Progress::CaughtUp,
            (false, false) => Progress::Level,
            (false, true) => Progress::Behind,
        };
        self.readiness.lag.review(now, is_held_up, progress);
        self.audiences.links.set_lagging(self.readiness.lag.is_lagging);
        let is_busy = is_behind
            || now < self.readiness.starting_until
            || self.readiness.lag.is_lagging
            || self.cx.breather.is_winded()
            || self.repair.pulls.urgent_backlog() > BUSY_BACKLOG;
        self.cx.load = match (is_overloaded || self.reserve.has_left_gaps(), is_busy) {
            (true, _) => Load::Swamped,
            (false, true) => Load::Busy,
            (false, false) => Load::Ready,
        };
    }

    /// `None` once the node has fetched all that it missed.
    fn time_since_return(&mut self, now: Time) -> Option<Duration> {
        let heard = self.cx.peers.reachable(self.cx.id.relay, Duration::MAX);
        let was_paused = now - std::mem::replace(&mut self.readiness.ticked_at, now) > LATE_TICK;
        if heard.len() < MAJORITY || was_paused {
            self.readiness.out_of_touch_at = now;
        }
        let since = self.readiness.out_of_touch_at;
        (now - since < LONGEST_RETURN && !self.repair.has_caught_up_since(since)).then(|| now - since)
    }
}
