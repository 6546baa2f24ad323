//! A topic's batch entries that came too early, sorted by what each waits for.
//!
//! A relay that has fallen behind holds thousands for a busy board. Trying them all at every append
//! would make it fall further behind.

use std::collections::BTreeSet;

use tessellate_storage::LogSpan;
use tessellate_wire::RelayId;
use tessellate_wire::log::LogId;
use tessellate_wire::{Hash, Topic};

const MAX_PARKED: usize = 4096;

/// The origin and the root. A device that moves may hand the same records to two relays.
pub type BatchId = (RelayId, Hash);

#[derive(Default)]
pub struct Parked(BTreeSet<Slot>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    pub need: Need,
    pub batch: BatchId,
    /// Among the batch's waiting entries.
    pub index: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// A branch may grow here under any name.
    AnyGrowth,
    /// An epoch that the entry's origin knew.
    Revocation,
    Position(LogId, u64),
}

impl Need {
    pub fn of(log: LogId, position: u64) -> Need {
        if log.is_branch() { Need::AnyGrowth } else { Need::Position(log, position) }
    }

    /// The topic that keeps the slot of an entry of `topic`. Only a board hears of new epochs.
    pub fn parked_on(self, topic: Topic) -> Topic {
        topic.group().filter(|_| self == Need::Revocation).map_or(topic, Topic::Board)
    }
}

impl Parked {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// An entry that finds no room is left to repair.
    pub fn insert(&mut self, slot: Slot) {
        if self.0.len() < MAX_PARKED {
            self.0.insert(slot);
        }
    }

    pub fn remove(&mut self, slot: &Slot) {
        self.0.remove(slot);
    }

    pub fn take_awaiting_revocation(&mut self) -> Vec<Slot> {
        self.0.extract_if(.., |slot| slot.need == Need::Revocation).collect()
    }

    /// Takes out those that are worth another try, now that the topic has these logs.
    pub fn take_ready(&mut self, logs: &[LogSpan]) -> Vec<Slot> {
        if logs.iter().any(|span| span.log.is_branch()) {
            return std::mem::take(&mut self.0).into_iter().collect();
        }
        let first = |need| Slot { need, batch: (RelayId::ALL[0], Hash::ZERO), index: 0 };
        let mut ready = Vec::new();
        while self.0.first().is_some_and(|slot| slot.need == Need::AnyGrowth) {
            ready.extend(self.0.pop_first());
        }
        for span in logs {
            let [start, end] =
                [0, span.head.position.saturating_add(1)].map(|at| first(Need::Position(span.log, at)));
            ready.extend(self.0.extract_if(start..end, |_| true));
        }
        if self.0.is_empty() {
            // An emptied tree keeps its root.
            self.0 = BTreeSet::new();
        }
        ready
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::log::Head;

    use super::*;

    #[test]
    fn growth_wakes_only_the_entries_that_waited_for_it() {
        let [grown, other] = [1, 2].map(|run| LogId { relay: RelayId::ALL[0], run });
        let branch = grown.branch(&Hash::ZERO);
        let span = |log| LogSpan { log, base: Head::START, head: Head { position: 5, hash: Hash::ZERO } };
        let mut parked = Parked::default();
        for (index, (log, at)) in
            [(grown, 4), (grown, 5), (grown, 6), (other, 1), (branch, 9)].into_iter().enumerate()
        {
            parked.insert(Slot { need: Need::of(log, at), batch: (grown.relay, Hash::ZERO), index });
        }
        let mut woken =
            |logs: &[LogSpan]| parked.take_ready(logs).iter().map(|slot| slot.index).collect::<Vec<_>>();
        assert_eq!(woken(&[span(grown)]), [4, 0, 1]);
        assert_eq!(woken(&[span(grown)]), []);
        assert_eq!(woken(&[span(grown), span(branch)]), [2, 3]);
    }
}
