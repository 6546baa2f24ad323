//! The date at this node: the median of the relays' clocks, as their heartbeats give them.

use tessellate_wire::ids::RELAYS;
use tessellate_wire::peer::Pong;
use tessellate_wire::time::{CLOCKS_AGREE_S, median_date};
use tessellate_wire::{Clock, RelayId, Time};

use crate::timers::READING_LASTS;

pub struct Calendar {
    own: Clock,
    /// Its first reading since it last jumped.
    steady_since: Clock,
    others: [Option<Clock>; RELAYS],
    /// It is carried forward while no majority is heard.
    agreed: Option<Clock>,
}

impl Calendar {
    pub fn new(own: Clock) -> Calendar {
        Calendar { own, steady_since: own, others: [None; RELAYS], agreed: None }
    }

    /// After a jump nothing that was heard can be carried forward: the machine may have slept.
    pub fn set_own_clock(&mut self, own: Clock) {
        if own.has_jumped_since(self.steady_since) {
            *self = Calendar::new(own);
        }
        self.own = own;
    }

    /// What this node tells its peers. Passing on the agreed date instead would make a mistake feed itself.
    pub fn own_unix_s(&self) -> u64 {
        self.own.unix_s
    }

    /// `None` if the node has not heard a majority since it started or its clock jumped.
    pub fn agreed_unix_s(&self) -> Option<u64> {
        let agreed = self.agreed?.date_at(self.own.now);
        Some(if agreed.abs_diff(self.own.unix_s) <= CLOCKS_AGREE_S { self.own.unix_s } else { agreed })
    }

    /// With the agreed date, or failing that the machine's own.
    pub fn clock(&self) -> Clock {
        Clock { unix_s: self.agreed_unix_s().unwrap_or(self.own.unix_s), ..self.own }
    }

    pub fn is_stale(&self) -> bool {
        self.agreed.is_none_or(|agreed| self.own.now - agreed.now > READING_LASTS)
    }

    /// A node that is only a gateway takes the agreed date from an owner of its own relay.
    pub fn handle_pong(&mut self, from: RelayId, is_own_relay: bool, pong: &Pong) {
        match pong.unix_s.filter(|_| Time(pong.sent_us) >= self.steady_since.now) {
            Some(agreed) if is_own_relay => self.adopt(agreed),
            Some(unix_s) => self.hear(from, unix_s),
            None => {}
        }
    }

    fn hear(&mut self, relay: RelayId, unix_s: u64) {
        let now = self.own.now;
        self.others[relay.index()] = Some(Clock { now, unix_s });
        let recent = self.others.iter().flatten().filter(|reading| now - reading.now <= READING_LASTS);
        let dates = recent.map(|reading| reading.date_at(now)).chain([self.own.unix_s]);
        median_date(dates).into_iter().for_each(|agreed| self.adopt(agreed));
    }

    fn adopt(&mut self, unix_s: u64) {
        self.agreed = Some(Clock { unix_s, ..self.own });
    }
}
