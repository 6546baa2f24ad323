//! Deciding to skip epochs that relays say they have trimmed.
//!
//! A checkpoint vouches for itself, but not for the need to skip to it. Otherwise one relay could make anyone who
//! is a little behind give up epochs that the others would serve.

use std::collections::BTreeMap;

use tessellate_wire::RelayId;

/// For each relay, the first epoch that it says it holds, and what it offers in place of those before.
pub struct Offers<T>(BTreeMap<RelayId, (u64, T)>);

impl<T> Default for Offers<T> {
    fn default() -> Self {
        Offers(BTreeMap::new())
    }
}

impl<T> Offers<T> {
    /// Whether it is the relay's first.
    pub fn add(&mut self, relay: RelayId, first: u64, offer: T) -> bool {
        self.0.insert(relay, (first, offer)).is_none()
    }

    pub fn first_at(&self, relay: RelayId) -> Option<u64> {
        self.0.get(&relay).map(|(first, _)| *first)
    }

    /// The furthest that any relay says it has trimmed.
    pub fn furthest(&self) -> Option<u64> {
        self.0.values().map(|(first, _)| *first).max()
    }

    pub fn relays(&self) -> usize {
        self.0.len()
    }

    /// An offer that two relays have made alike.
    pub fn agreed(&self) -> Option<&T>
    where
        T: PartialEq,
    {
        let offers = || self.0.values().map(|(_, offer)| offer);
        offers().find(|offer| offers().filter(|other| other == offer).count() >= 2)
    }

    pub fn forget_through(&mut self, epoch: u64) {
        self.0.retain(|_, (first, _)| *first > epoch);
    }

    /// For a relay whose word needs no second.
    pub fn take_from(&mut self, relay: RelayId) -> Option<T> {
        self.0.remove(&relay).map(|(_, offer)| offer)
    }

    /// The latest usable offer that goes no further than another relay has trimmed.
    pub fn take_seconded(&mut self, is_usable: impl Fn(&T) -> bool) -> Option<T> {
        let is_seconded = |first: u64| self.0.values().filter(|(other, _)| *other >= first).count() >= 2;
        let seconded = self.0.iter().filter(|(_, (first, offer))| is_usable(offer) && is_seconded(*first));
        let relay = *seconded.max_by_key(|(_, (first, _))| *first)?.0;
        self.take_from(relay)
    }
}
