//! Word of newer epochs that carries no proof. Each source is judged alone, so a false one discredits no other.

use std::collections::BTreeMap;

use tessellate_wire::{RelayId, Time};

use crate::timers::SCEPTICISM;

/// The relay that has said it itself. `None` stands for records, and for offers of relays that the device has left.
pub(super) type Source = Option<RelayId>;

#[derive(Default)]
pub(super) struct Rumours {
    open: BTreeMap<Source, Rumour>,
    doubted_until: BTreeMap<Source, Time>,
}

#[derive(Default)]
struct Rumour {
    epoch: u64,
    /// Counted across epochs, or a member could keep a rumour alive by committing now and then.
    fetches: u32,
}

impl Rumours {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn is_any_believed(&self) -> bool {
        self.open.keys().any(|source| !self.doubted_until.contains_key(source))
    }

    /// Returns whether that source is believed, and had said nothing so far.
    pub fn add(&mut self, source: Source, epoch: u64) -> bool {
        let is_first = !self.open.contains_key(&source);
        let rumour = self.open.entry(source).or_default();
        rumour.epoch = rumour.epoch.max(epoch);
        is_first && !self.doubted_until.contains_key(&source)
    }

    pub fn forgive(&mut self, now: Time) {
        self.doubted_until.retain(|_, until| now < *until);
    }

    pub fn handle_entered(&mut self, epoch: u64) {
        self.open.retain(|_, rumour| rumour.epoch > epoch);
    }

    /// Gives up those that have led to nothing in `limit` fetches.
    pub fn note_fetch(&mut self, limit: u32, now: Time) {
        self.open.values_mut().for_each(|rumour| rumour.fetches += 1);
        let spent = self.open.extract_if(.., |_, rumour| rumour.fetches > limit);
        self.doubted_until.extend(spent.map(|(source, _)| (source, now + SCEPTICISM)));
    }
}
