//! The objects that the bucket may lack. Each is read again and again, also across restarts, until it has them.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_storage::Store;
use tessellate_wire::log::LogId;
use tessellate_wire::repair::Object;
use tessellate_wire::{Map, Topic};

use super::objects;
use super::timers::RETRY;
use crate::owner::Shared;
use crate::rows::Table;

/// An object is lost once so many reads have failed while the bucket answered other calls.
const MOST_FAILED_READS: u8 = 3;

/// What a blob's row keeps of its doubts: a position in each object.
pub type Places = BTreeSet<(LogId, u64)>;

#[derive(Default)]
pub struct Doubts(Map<Topic, BTreeMap<(LogId, u64), Doubt>>);

#[derive(Default)]
struct Doubt {
    prospect: Prospect,
    failed_reads: u8,
    /// Writing it again may not have helped, so only a read ends the doubt.
    was_unreadable: bool,
}

/// What came of the last attempt to get an object.
#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Prospect {
    #[default]
    Untried,
    Unobtainable,
    /// The bucket lacks it, and so does every other relay. Its records were never saved, or have been erased.
    Nowhere,
}

impl Doubts {
    pub fn resume(&mut self, topic: Topic, places: Places) {
        if !places.is_empty() {
            self.0.insert(topic, places.into_iter().map(|place| (place, Doubt::default())).collect());
        }
    }

    /// Returns whether it has had any.
    pub fn forget(&mut self, topic: &Topic) -> bool {
        self.0.remove(topic).is_some()
    }

    pub fn topics(&self) -> impl Iterator<Item = &Topic> {
        self.0.iter().filter(|(_, doubts)| !doubts.is_empty()).map(|(topic, _)| topic)
    }

    /// Of each object that this relay ought to have.
    pub fn prospects(&self) -> impl Iterator<Item = Prospect> {
        let all = self.0.values().flat_map(BTreeMap::values).map(|doubt| doubt.prospect);
        all.filter(|prospect| *prospect != Prospect::Nowhere)
    }

    pub fn has_sought_in_vain(&self, topic: &Topic) -> bool {
        self.0.get(topic).is_some_and(|all| all.values().any(|doubt| doubt.prospect != Prospect::Untried))
    }

    pub fn set_prospect(&mut self, topic: &Topic, object: &Object, prospect: Prospect) {
        self.of(topic, object).into_iter().for_each(|doubt| doubt.prospect = prospect);
    }

    /// Returns whether the object now counts as lost.
    pub fn count_failed_read(&mut self, topic: &Topic, object: &Object) -> bool {
        self.of(topic, object).is_some_and(|doubt| {
            (doubt.failed_reads, doubt.was_unreadable) = ((doubt.failed_reads + 1) % MOST_FAILED_READS, true);
            doubt.failed_reads == 0
        })
    }

    pub fn was_unreadable(&mut self, topic: &Topic, object: &Object) -> bool {
        self.of(topic, object).is_some_and(|doubt| doubt.was_unreadable)
    }

    fn of(&mut self, topic: &Topic, object: &Object) -> Option<&mut Doubt> {
        self.0.get_mut(topic)?.get_mut(&place_of(object))
    }
}

impl<S: Store> Shared<S> {
    /// Returns whether any of them was not in doubt before.
    pub(super) fn doubt(&mut self, topic: Topic, objects: &[Object]) -> bool {
        let is_news = self.cx.owns(topic.shard())
            && objects.iter().any(|object| self.bucket.doubts.of(&topic, object).is_none());
        if is_news {
            self.review_after(topic, RETRY);
            let doubts = self.bucket.doubts.0.entry(topic).or_default();
            objects.iter().for_each(|object| _ = doubts.entry(place_of(object)).or_default());
            self.store_doubts(topic);
        }
        is_news
    }

    pub(super) fn end_doubt(&mut self, topic: Topic, object: &Object) {
        if self.bucket.doubts.0.get_mut(&topic).and_then(|doubts| doubts.remove(&place_of(object))).is_some()
        {
            self.store_doubts(topic);
        }
    }

    /// Those with the best prospects, so that some which cannot be had do not hold up the rest.
    pub(super) fn doubted_objects(&self, topic: &Topic) -> impl Iterator<Item = Object> {
        let mut doubts = Vec::from_iter(self.bucket.doubts.0.get(topic).into_iter().flatten());
        doubts.sort_by_key(|(_, doubt)| doubt.prospect);
        doubts
            .into_iter()
            .filter_map(|((log, position), _)| objects::holding(&self.store, topic, *log, *position))
    }

    fn store_doubts(&mut self, topic: Topic) {
        let places: Places = self.bucket.doubts.0[&topic].keys().copied().collect();
        Table::Unmatched.put(&mut self.store, &topic.key(), &places);
    }
}

fn place_of(object: &Object) -> (LogId, u64) {
    (object.log, object.after.position)
}
