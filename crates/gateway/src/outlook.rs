//! What a gateway tells devices about the other relays, so that they fail over on evidence and not by the clock.

use tessellate_wire::budget::Budget;
use tessellate_wire::device::{Pong, ToDevice};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::link::Pace;
use tessellate_wire::peer::Health;
use tessellate_wire::{RelayId, RelaySet, encode};

use super::sessions::Sessions;
use super::timers::{ACTIVE_WITHIN, NEWS_EVERY};
use super::uplinks::Uplinks;
use crate::context::Context;

/// Enough for all four peers to fail, or to return, one after another.
const NEWS_IN_A_ROW: u32 = 4;

pub struct Outlook {
    told: RelaySet,
    news: Budget,
    /// A node with no shards has no peers, and knows of the other relays only from its links to owners.
    silent_stand_ins: RelaySet,
    /// Likewise. See [`Uplinks::congestion`].
    congestion: RelaySet,
}

impl Default for Outlook {
    fn default() -> Outlook {
        Outlook {
            told: RelayId::ALL.into_iter().collect(),
            news: Budget::default(),
            silent_stand_ins: RelaySet::default(),
            congestion: RelaySet::default(),
        }
    }
}

impl Outlook {
    pub fn tell_changes(&mut self, cx: &mut Context, sessions: &mut Sessions, uplinks: &Uplinks) {
        let has_peers = cx.peers.iter().next().is_some();
        (self.silent_stand_ins, self.congestion) =
            if has_peers { Default::default() } else { (uplinks.silent_abroad(cx), uplinks.congestion(cx)) };
        let (now, reachable) = (cx.now(), self.reachable(cx));
        if self.told == reachable || !self.news.wait(now, NEWS_EVERY * NEWS_IN_A_ROW).is_zero() {
            return;
        }
        self.news.spend_time(now, NEWS_EVERY.as_nanos() as u64);
        let earlier = std::mem::replace(&mut self.told, reachable);
        let is_urgent = earlier.len().min(reachable.len()) < MAJORITY;
        let message = encode(&ToDevice::Reachable(reachable)).into();
        for id in sessions.matching(|session| now - session.written_at < ACTIVE_WITHIN) {
            sessions.push(cx, id, if is_urgent { Pace::Soon } else { Pace::Lazy }, &message, usize::MAX);
        }
    }

    pub fn is_congested(&self, cx: &Context) -> bool {
        cx.health.is_congested || !self.congestion.is_empty()
    }

    pub fn pong(&self, cx: &Context, has_refugees: bool) -> ToDevice {
        // The queue that a crowd makes will pass. Devices that fled from it would make the same at the next relay, and return.
        let health = Health { wait_ms: if has_refugees { 0 } else { cx.health.wait_ms }, ..cx.health };
        let round_trip_ms = |relay| cx.peers.distance(relay).map_or(0, |time| time.as_millis() as u16);
        let is_busy = |relay: &RelayId| match *relay == cx.id.relay {
            true => !health.is_ready(),
            false => cx.peers.is_partly_busy(*relay),
        };
        let is_swamped = |relay: &RelayId| match *relay == cx.id.relay {
            true => !health.can_store,
            false => cx.peers.is_swamped(*relay),
        };
        let is_slow = |relay: &RelayId| match *relay == cx.id.relay {
            true => cx.has_slow_disk,
            false => cx.peers.has_slow_disks(*relay),
        };
        ToDevice::Pong(Pong {
            reachable: self.reachable(cx),
            busy: RelayId::ALL.into_iter().filter(is_busy).chain(self.congestion.iter()).collect(),
            swamped: RelayId::ALL.into_iter().filter(is_swamped).collect(),
            round_trips_ms: RelayId::ALL.map(round_trip_ms),
            unix_s: cx.clock.unix_s,
            slow: RelayId::ALL.into_iter().filter(is_slow).collect(),
        })
    }

    /// Devices go home when they hear that their relay is back. While it is catching up it would turn them away, and
    /// their handshakes would slow it down. So it is named only once it is ready, if the other four are all there.
    fn reachable(&self, cx: &Context) -> RelaySet {
        let mut reachable = cx.peers.reachable(cx.id.relay, cx.now() - cx.started);
        self.silent_stand_ins.iter().for_each(|relay| reachable.remove(relay));
        if reachable.len() == RelayId::ALL.len()
            && let Some(relay) = reachable.iter().find(|relay| cx.peers.is_catching_up(*relay))
        {
            reachable.remove(relay);
        }
        reachable
    }
}
