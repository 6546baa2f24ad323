//! A topic's batch entries that came too early, sorted by what each waits for.
//!
//! A relay that has fallen behind holds thousands for a busy board. Trying them all at every append
//! would make it fall further behind.

use std::collections::BTreeSet;

use tessellate_storage::LogSpan;
use tessellate_wire::RelayId;
use tessellate_wire::log::LogId;
use tessellate_wire::{Hash, Map, Topic};

const MAX_PARKED: usize = 4096;

/// The origin and the root. A device that moves may hand the same records to two relays.
pub type BatchId = (RelayId, Hash);

#[derive(Default)]
pub struct Parked {
    slots: BTreeSet<Slot>,
    /// Only once branches are involved.
    stories: Option<Box<Stories>>,
}

/// A story may grow under any of its origin's names. Trying an entry against them takes reads, and one that a log
/// has passed will never fit it, so each is tried once when it comes and once when a log reaches it.
#[derive(Default)]
struct Stories {
    /// Where the logs ended when entries were last woken.
    ends: Map<LogId, u64>,
    new: Vec<Slot>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    pub need: Need,
    pub batch: BatchId,
    /// Among the batch's waiting entries.
    pub index: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// An epoch that the entry's origin knew.
    Revocation,
    Position(LogId, u64),
}

impl Need {
    /// The topic that keeps the slot of an entry of `topic`. Only a board hears of new epochs.
    pub fn parked_on(self, topic: Topic) -> Topic {
        topic.group().filter(|_| self == Need::Revocation).map_or(topic, Topic::of_group)
    }
}

impl Parked {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// An entry that finds no room is left to repair.
    pub fn insert(&mut self, slot: Slot) {
        if matches!(slot.need, Need::Position(log, _) if log.is_branch()) {
            self.stories.get_or_insert_default();
        }
        if self.slots.len() < MAX_PARKED {
            self.slots.insert(slot);
        }
    }

    /// The logs may have grown since the entry was tried.
    pub fn insert_new(&mut self, slot: Slot) {
        self.insert(slot);
        self.stories
            .iter_mut()
            .filter(|_| slot.need != Need::Revocation)
            .for_each(|stories| stories.new.push(slot));
    }

    pub fn remove(&mut self, slot: &Slot) {
        self.slots.remove(slot);
    }

    pub fn take_awaiting_revocation(&mut self) -> Vec<Slot> {
        self.slots.extract_if(.., |slot| slot.need == Need::Revocation).collect()
    }

    /// Takes out those that are worth another try, now that the topic has these logs.
    pub fn take_ready(&mut self, logs: &[LogSpan]) -> Vec<Slot> {
        let mut ready = Vec::new();
        if self.stories.is_some() || logs.iter().any(|span| span.log.is_branch()) {
            let Stories { ends, new } = &mut **self.stories.get_or_insert_default();
            ready.extend(new.drain(..).filter(|slot| self.slots.remove(slot)));
            for &LogSpan { log, head, .. } in logs {
                let earlier = ends.insert(log, head.position).unwrap_or(0);
                let is_reached = |slot: &Slot| matches!(slot.need, Need::Position(of, at) if of.relay == log.relay && earlier < at && at <= head.position);
                if earlier < head.position {
                    ready.extend(self.slots.extract_if(.., is_reached));
                }
            }
        } else {
            let first = |need| Slot { need, batch: (RelayId::ALL[0], Hash::ZERO), index: 0 };
            for span in logs {
                let [start, end] =
                    [0, span.head.position.saturating_add(1)].map(|at| first(Need::Position(span.log, at)));
                ready.extend(self.slots.extract_if(start..end, |_| true));
            }
        }
        if self.slots.is_empty() {
            // An emptied tree keeps its root.
            self.slots = BTreeSet::new();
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
        let span =
            |log, position| LogSpan { log, base: Head::START, head: Head { position, hash: Hash::ZERO } };
        let slot =
            |index, log, at| Slot { need: Need::Position(log, at), batch: (grown.relay, Hash::ZERO), index };
        let woken = |parked: &mut Parked, logs: &[LogSpan]| {
            parked.take_ready(logs).iter().map(|slot| slot.index).collect::<Vec<_>>()
        };
        let mut parked = Parked::default();
        for (index, (log, at)) in [(grown, 4), (grown, 5), (grown, 6), (other, 1)].into_iter().enumerate() {
            parked.insert(slot(index, log, at));
        }
        assert_eq!(woken(&mut parked, &[span(grown, 5)]), [0, 1]);
        assert_eq!(woken(&mut parked, &[span(grown, 5)]), []);
        assert_eq!(woken(&mut parked, &[span(grown, 5), span(branch, 6)]), [3, 2]);
        // One is tried again in vain, and one waits for a branch that grows here under the plain name.
        parked.insert(slot(3, other, 1));
        parked.insert(slot(4, branch, 9));
        assert_eq!(woken(&mut parked, &[span(grown, 8), span(branch, 6)]), []);
        assert_eq!(woken(&mut parked, &[span(grown, 9), span(branch, 6)]), [4]);
    }

    #[test]
    fn an_entry_that_comes_after_a_story_has_reached_it_is_tried_once() {
        let log = LogId { relay: RelayId::ALL[0], run: 1 };
        let head = Head { position: 5, hash: Hash::ZERO };
        let logs = [LogSpan { log: log.branch(&Hash::ZERO), base: Head::START, head }];
        let slot = Slot { need: Need::Position(log, 5), batch: (log.relay, Hash::ZERO), index: 0 };
        let mut parked = Parked::default();
        assert_eq!(parked.take_ready(&logs), []);
        parked.insert_new(slot);
        parked.insert_new(Slot { need: Need::Revocation, index: 1, ..slot });
        assert_eq!(parked.take_ready(&logs), [slot]);
        parked.insert(slot);
        assert_eq!(parked.take_ready(&logs), []);
    }
}
