//! A cache in front of the simulated table, which notes the reads that would have waited for a disk.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;

use super::SimTable;
use crate::engine::backend::{Outcome, ReadTable};

pub struct CachedTable {
    pub table: SimTable,
    /// `None` while the whole table fits in memory.
    pub cached: Option<RefCell<Cached>>,
    pub misses: RefCell<Vec<Vec<u8>>>,
}

#[derive(Default)]
pub struct Cached {
    /// Those that have been looked for or come upon.
    keys: BTreeSet<Vec<u8>>,
    /// A scan can begin anywhere in an earlier one's range. These are the ends, by the starts.
    ranges: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl CachedTable {
    pub fn new(table: SimTable) -> CachedTable {
        CachedTable { table, cached: None, misses: RefCell::default() }
    }

    fn touch(&self, key: &[u8]) {
        if self.cached.as_ref().is_some_and(|cached| cached.borrow_mut().keys.insert(key.to_vec())) {
            self.misses.borrow_mut().push(key.to_vec());
        }
    }
}

impl ReadTable for CachedTable {
    fn get(&self, key: &[u8]) -> Outcome<Option<Bytes>> {
        self.touch(key);
        self.table.get(key)
    }

    fn range(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Outcome<(Bytes, Bytes)>> {
        if let Some(cached) = &self.cached
            && let Cached { ranges, .. } = &mut *cached.borrow_mut()
            && ranges.range(..=keys.start.clone()).next_back().is_none_or(|(_, end)| *end <= keys.start)
        {
            ranges.insert(keys.start.clone(), keys.end.clone());
            self.misses.borrow_mut().push(keys.start.clone());
        }
        self.table.range(keys).inspect(|entry| entry.iter().for_each(|(key, _)| self.touch(key)))
    }
}
