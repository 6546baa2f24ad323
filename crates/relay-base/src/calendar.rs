//! The date at this node: the median of the relays' clocks, as their heartbeats give them.

use tessellate_wire::ids::RELAYS;
use tessellate_wire::peer::Pong;
use tessellate_wire::time::{CLOCKS_AGREE_S, Median};
use tessellate_wire::{Clock, RelayId, Time};

use crate::timers::{CLOCKS_AWAITED_FOR, READING_LASTS};

pub struct Calendar {
    own: Clock,
    /// Its first reading since it last jumped.
    steady_since: Clock,
    others: [Option<Clock>; RELAYS],
    /// It is carried forward while no majority is heard.
    agreed: Option<Clock>,
    /// Since when the clocks that it hears have had no majority.
    disputed_since: Option<Time>,
}

impl Calendar {
    pub fn new(own: Clock) -> Calendar {
        Calendar { own, steady_since: own, others: [None; RELAYS], agreed: None, disputed_since: None }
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
        let median = Median::of(dates);
        self.disputed_since = median.filter(|it| !it.is_final).map(|_| self.disputed_since.unwrap_or(now));
        if self.disputed_since.is_none_or(|since| now - since >= CLOCKS_AWAITED_FOR) {
            median.into_iter().for_each(|median| self.adopt(median.unix_s));
        }
    }

    fn adopt(&mut self, unix_s: u64) {
        self.agreed = Some(Clock { unix_s, ..self.own });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_first_hears_a_clock_as_wrong_as_its_own_waits_for_the_others() {
        let (wrong, right) = (1_000, 200_000);
        let mut calendar = Calendar::new(Clock { now: Time(0), unix_s: wrong });
        for (relay, unix_s) in RelayId::ALL[1..4].iter().zip([wrong, right, right]) {
            calendar.hear(*relay, unix_s);
            assert_eq!(calendar.agreed_unix_s(), None);
        }
        calendar.hear(RelayId::ALL[4], right);
        assert_eq!(calendar.agreed_unix_s(), Some(right));
    }
}
