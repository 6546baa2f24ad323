//! What a gateway tells devices about the other relays, so that they fail over on evidence and not by the clock.

use tessellate_wire::budget::Budget;
use tessellate_wire::device::{Pong, ToDevice};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::link::Pace;
use tessellate_wire::peer::Health;
use tessellate_wire::{Map, RelayId, RelaySet, Time, encode};

use super::sessions::Sessions;
use super::timers::{ACTIVE_WITHIN, AWAY_FOR, NEWS_EVERY, WORKING_WITHIN};
use super::uplinks::Uplinks;
use crate::SessionId;
use crate::context::Context;

/// Enough for all four peers to fail, or to return, one after another.
const NEWS_IN_A_ROW: u32 = 4;

pub struct Outlook {
    told: RelaySet,
    news: Budget,
    /// With when each may be asked again, if it has stayed.
    sent_away: Map<SessionId, Time>,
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
            sent_away: Map::default(),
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

    /// Asks this share of the sessions that are at work to go to another relay. A larger share includes a smaller.
    pub fn send_away(&mut self, cx: &mut Context, sessions: &mut Sessions, share: f32) {
        let now = cx.now();
        self.sent_away.retain(|_, until| now < *until);
        if share == 0.0 {
            return;
        }
        // By the golden ratio, which spreads any run of numbers evenly.
        let place = |id: SessionId| id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) as f32 / u64::MAX as f32;
        let working = sessions.matching(|session| {
            !session.owners.is_empty() && now - session.written_at.max(session.heard_at) < WORKING_WITHIN
        });
        for id in working.into_iter().filter(|id| place(*id) <= share) {
            self.sent_away.entry(id).or_insert_with(|| {
                let span = AWAY_FOR + AWAY_FOR * (cx.random() % 2000) as u32 / 1000;
                sessions.send(cx, id, &ToDevice::Elsewhere { for_ms: span.as_millis() as u32 });
                now + span
            });
        }
    }

    pub fn is_congested(&self, cx: &Context) -> bool {
        cx.health.is_congested || !self.congestion.is_empty()
    }

    pub fn pong(&self, cx: &Context, has_refugees: bool) -> ToDevice {
        // The queue that a crowd makes will pass. Devices that fled from it would make the same at the next relay, and return.
        let health = Health { wait_ms: if has_refugees { 0 } else { cx.health.wait_ms }, ..cx.health };
        let round_trip_ms =
            |relay| cx.peers.nearest_round_trip(relay).map_or(0, |time| time.as_millis() as u16);
        let is_busy = |relay: &RelayId| match *relay == cx.id.relay {
            true => !health.is_ready(),
            false => cx.peers.is_partly_busy(*relay),
        };
        let is_swamped = |relay: &RelayId| match *relay == cx.id.relay {
            true => !health.can_store,
            false => cx.peers.is_swamped(*relay),
        };
        ToDevice::Pong(Pong {
            reachable: self.reachable(cx),
            busy: RelayId::ALL.into_iter().filter(is_busy).chain(self.congestion.iter()).collect(),
            swamped: RelayId::ALL.into_iter().filter(is_swamped).collect(),
            round_trips_ms: RelayId::ALL.map(round_trip_ms),
            unix_s: cx.clock.unix_s,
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
