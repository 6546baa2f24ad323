//! The objects that were last read or written, and reading logs through them.

use std::cell::RefCell;
use std::collections::BTreeMap;

use tessellate_storage::Store;
use tessellate_wire::log::{LogId, Records, Run};
use tessellate_wire::{Map, Topic};

use super::objects::{self, name_of};

/// Roughly what an entry takes besides its records.
const ENTRY_BYTES: usize = 640;

pub trait ReadLogs {
    /// As [`Store::read`].
    fn read_log(&self, topic: &Topic, log: LogId, position: u64, max_bytes: usize) -> Option<Run>;
}

#[derive(Default)]
pub struct Cache {
    /// By name, each with its key in `by_use`.
    objects: Map<String, (Records, u64)>,
    by_use: BTreeMap<u64, String>,
    uses: u64,
    bytes: usize,
    most_bytes: usize,
}

/// The disk and the cache together.
pub struct AtHand<'a, S> {
    pub(super) store: &'a S,
    pub(super) cache: &'a Cache,
    /// Where the reads began that the disk could not serve.
    pub(super) beyond_disk: RefCell<Vec<(LogId, u64)>>,
}

impl Cache {
    pub fn new(most_bytes: usize) -> Cache {
        Cache { most_bytes, ..Cache::default() }
    }

    /// Counts as a use.
    pub fn get(&mut self, name: &str) -> Option<Records> {
        self.remove(name).inspect(|records| self.insert(name.into(), records.clone()))
    }

    pub fn insert(&mut self, name: String, records: Records) {
        self.remove(&name);
        self.bytes += ENTRY_BYTES + records.0.len();
        while self.bytes > self.most_bytes
            && let Some((_, oldest)) = self.by_use.pop_first()
        {
            self.remove(&oldest);
        }
        self.uses += 1;
        self.by_use.insert(self.uses, name.clone());
        self.objects.insert(name, (records, self.uses));
    }

    pub fn remove(&mut self, name: &str) -> Option<Records> {
        let (records, used) = self.objects.remove(name)?;
        self.by_use.remove(&used);
        self.bytes -= ENTRY_BYTES + records.0.len();
        Some(records)
    }
}

impl<S: Store> ReadLogs for S {
    fn read_log(&self, topic: &Topic, log: LogId, position: u64, max_bytes: usize) -> Option<Run> {
        self.read(topic, log, position, max_bytes)
    }
}

impl<S: Store> ReadLogs for AtHand<'_, S> {
    fn read_log(&self, topic: &Topic, log: LogId, mut position: u64, max_bytes: usize) -> Option<Run> {
        if let Some(run) = self.store.read(topic, log, position, max_bytes) {
            return Some(run);
        }
        self.beyond_disk.borrow_mut().push((log, position));
        let (mut after, mut page) = (None, Vec::new());
        'page: while let Some(object) = objects::holding(self.store, topic, log, position)
            && let Some((records, _)) = self.cache.objects.get(&name_of(topic, &object))
        {
            after.get_or_insert_with(|| object.head_at(position));
            for record in records.iter().skip((position - object.after.position) as usize) {
                if !page.is_empty() && page.len() + record.len() >= max_bytes {
                    break 'page;
                }
                Records::push(&mut page, record);
                position += 1;
            }
        }
        Some(Run { log, after: after?, records: Records(page.into()) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_object_that_was_used_longest_ago_makes_room() {
        let (mut cache, records) = (Cache::new(2 * (ENTRY_BYTES + 2)), Records::one(b"x"));
        ["a", "b", "b"].into_iter().for_each(|name| cache.insert(name.into(), records.clone()));
        assert!(cache.get("a").is_some());
        cache.insert("c".into(), records);
        assert_eq!(["a", "b", "c"].map(|name| cache.get(name).is_some()), [true, false, true]);
    }
}
