//! A [`Store`] in memory that stands for a database which cannot be read without waiting.
//!
//! Its driver copies the changes out, and loads the ranges that are wanted. Rows are of three kinds:
//!
//! - A board's [content](is_content_key) is in memory only just after it was asked for, and so are its keys.
//! - Of a blob's [chunks](is_chunk_key) the keys stay, and the values that were used last.
//! - All others stay.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tessellate_wire::BoardId;

use crate::rows::Table;
use crate::{Batch, Pair, Store, StoreError, is_chunk_key, is_content_key};

/// Of chunks that were written or loaded lately. A snapshot is read as soon as it has been downloaded.
const RECENT_BYTES: usize = 16 << 20;

type Key = Vec<u8>;
pub type KeyRange = std::ops::Range<Key>;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Change {
    Put(Key, Vec<u8>),
    Delete(Key),
    /// Of every key with this prefix.
    DeleteAll(Key),
}

#[derive(Default)]
pub struct Mirror {
    /// `None` for a value that is only in the database.
    rows: BTreeMap<Key, Option<Vec<u8>>>,
    has_all_keys: bool,
    /// The prefixes under which `rows` has all content.
    contents: BTreeSet<Key>,
    /// Prefixes to delete with the next batch.
    doomed: Vec<Key>,
    uncopied: Vec<Change>,
    must_shred: bool,
    /// The chunks in memory, oldest first, with their sizes.
    recent: VecDeque<(Key, usize)>,
    wanted: RefCell<Load>,
    loading: Load,
    /// The prefixes of content and chunks that have been asked about since the last load.
    in_use: RefCell<BTreeSet<Key>>,
}

#[derive(Default, PartialEq)]
struct Load {
    values: BTreeSet<Key>,
    contents: BTreeSet<Key>,
    tables: Vec<KeyRange>,
}

impl Mirror {
    /// Where the keys for [`Mirror::for_device`] are.
    pub fn chunk_range() -> KeyRange {
        range_of(&Table::Chunk.key())
    }

    /// Where the keys are that `keys_of_unfinished_downloads` looks at.
    pub fn download_range() -> KeyRange {
        Table::Cursor.key()..Mirror::chunk_range().end
    }

    /// Where the keys are that `Salvage` needs, besides those of the boards that it reads.
    pub fn salvage_ranges() -> Vec<KeyRange> {
        all_but(Table::CONTENT.into_iter())
    }

    /// Where the keys of this board are, and of all later ones.
    pub fn boards_range(first: Option<BoardId>) -> KeyRange {
        let all = range_of(&Table::Journal.key());
        first.map_or(all.start, |board| Table::Journal.of_board(board))..all.end
    }

    /// A device can be opened on it once it wants nothing more.
    pub fn for_device(chunk_keys: Vec<Key>) -> Mirror {
        let values = chunk_keys.iter().filter(|key| !is_chunk_key(key)).cloned().collect();
        let tables = all_but(Table::CONTENT.into_iter().chain([Table::Chunk]));
        let wanted = RefCell::new(Load { values, tables, contents: BTreeSet::new() });
        Mirror { has_all_keys: false, wanted, ..Mirror::of_keys(chunk_keys) }
    }

    /// For a pass over a whole store. A read fails until its values have been loaded, and may then be repeated.
    pub fn of_keys(keys: Vec<Key>) -> Mirror {
        Mirror {
            rows: keys.into_iter().map(|key| (key, None)).collect(),
            has_all_keys: true,
            ..Mirror::default()
        }
    }

    /// For such a pass, between its steps.
    pub fn forget_values(&mut self) {
        self.forget_all_but(0);
    }

    /// What has changed since the last call. It must reach the disk in order, and whole or not at all.
    pub fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.uncopied)
    }

    /// Whether the database must be shredded once it has those changes.
    pub fn take_shredding(&mut self) -> bool {
        std::mem::take(&mut self.must_shred)
    }

    /// Call it after all that a turn reads. Whoever waits for some rows will want those beside them too, so it drops
    /// nothing until all have come.
    pub fn end_turn(&mut self) {
        if self.loading == Load::default() && *self.wanted.get_mut() == Load::default() {
            self.forget_all_but(RECENT_BYTES);
            self.in_use.take();
            self.drop_unused_contents();
        }
    }

    /// The ranges to load. There are none while a load is under way.
    pub fn take_wanted(&mut self) -> Vec<KeyRange> {
        if self.loading != Load::default() {
            return Vec::new();
        }
        self.loading = self.wanted.take();
        let (mut ranges, mut last) = (Vec::<KeyRange>::new(), None);
        for key in &self.loading.values {
            let before = self.rows.range::<Key, _>(..key).next_back().map(|(key, _)| key);
            let end = [key, &[0][..]].concat();
            match ranges.last_mut().filter(|_| last == before) {
                Some(range) => range.end = end,
                None => ranges.push(key.clone()..end),
            }
            last = Some(key);
        }
        ranges.extend(self.loading.contents.iter().map(|prefix| range_of(prefix)));
        ranges.extend(self.loading.tables.iter().cloned());
        ranges
    }

    /// Takes the database's rows in those ranges, and after them every change that it may have lacked when they were read.
    pub fn fill(&mut self, changes: Vec<Change>) {
        self.drop_unused_chunks();
        self.drop_unused_contents();
        let mut found = BTreeMap::new();
        let doomed = self.doomed.iter().cloned().map(Change::DeleteAll);
        for change in changes.into_iter().chain(self.uncopied.iter().cloned()).chain(doomed) {
            change.apply(&mut found);
        }
        let Load { mut values, contents, tables } = std::mem::take(&mut self.loading);
        let wanted = self.wanted.get_mut();
        wanted.values.retain(|key| !values.contains(key));
        wanted.contents.retain(|prefix| !contents.contains(prefix));
        for (key, value) in found {
            if values.remove(&key) || tables.iter().any(|it| it.contains(&key)) || covers(&contents, &key) {
                self.keep(key, value);
            }
        }
        self.contents.extend(contents);
        // The database has lost these, unless they were deleted. The core treats that as it does any damage.
        values.iter().for_each(|key| _ = self.rows.remove(key));
    }

    /// A transfer may want more in every turn, so that no turn ends without a load.
    fn drop_unused_chunks(&mut self) {
        if !self.has_all_keys {
            let in_use = self.in_use.get_mut();
            let (mut used, unused) = self.recent.drain(..).partition(|(key, _)| covers(in_use, key));
            self.recent = unused;
            self.forget_all_but(RECENT_BYTES);
            self.recent.append(&mut used);
        }
    }

    fn drop_unused_contents(&mut self) {
        let in_use = self.in_use.take();
        let unused: Vec<Key> = self.contents.extract_if(.., |prefix| !in_use.contains(prefix)).collect();
        for prefix in unused {
            self.rows.extract_if(range_of(&prefix), |key, _| !covers(&self.contents, key)).for_each(drop);
        }
    }

    fn forget_all_but(&mut self, limit: usize) {
        let mut bytes: usize = self.recent.iter().map(|(_, size)| size).sum();
        while let Some((key, size)) = self.recent.pop_front_if(|_| bytes > limit) {
            self.rows.entry(key).and_modify(|value| *value = None);
            bytes -= size;
        }
    }

    fn keep(&mut self, key: Key, value: Vec<u8>) {
        if self.has_all_keys || is_chunk_key(&key) {
            self.recent.push_back((key.clone(), value.len()));
        }
        self.rows.insert(key, Some(value));
    }

    fn knows_keys(&self, prefix: &[u8]) -> bool {
        self.has_all_keys || !is_content_key(prefix) || covers(&self.contents, prefix)
    }

    /// Asks for them if not.
    fn has_keys(&self, prefix: &[u8]) -> bool {
        if prefix.is_empty() {
            return Table::CONTENT
                .iter()
                .chain(&[Table::Chunk])
                .filter(|table| !self.has_keys(&table.key()))
                .count()
                == 0;
        }
        if !self.has_all_keys && (is_content_key(prefix) || prefix.starts_with(&Table::Chunk.key())) {
            self.in_use.borrow_mut().insert(prefix.to_vec());
        }
        let is_known = self.knows_keys(prefix);
        if !is_known {
            self.wanted.borrow_mut().contents.insert(prefix.to_vec());
        }
        is_known
    }

    fn value(&self, key: &[u8], value: &Option<Vec<u8>>) -> Result<Vec<u8>, StoreError> {
        value.clone().ok_or_else(|| {
            self.wanted.borrow_mut().values.insert(key.to_vec());
            not_loaded()
        })
    }

    fn under<'a>(&'a self, prefix: &'a [u8]) -> impl Iterator<Item = (&'a Key, &'a Option<Vec<u8>>)> {
        self.rows.range(prefix.to_vec()..).take_while(move |(key, _)| key.starts_with(prefix))
    }

    fn need_keys(&self, prefix: &[u8]) -> Result<(), StoreError> {
        self.has_keys(prefix).then_some(()).ok_or_else(not_loaded)
    }
}

impl Store for Mirror {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.need_keys(key)?;
        self.rows.get(key).map(|value| self.value(key, value)).transpose()
    }

    fn scan(&self, prefix: &[u8]) -> Result<Vec<Pair>, StoreError> {
        self.need_keys(prefix)?;
        self.under(prefix).map(|(key, value)| Ok((key.clone(), self.value(key, value)?))).collect()
    }

    fn keys(&self, prefix: &[u8]) -> Result<Vec<Key>, StoreError> {
        self.need_keys(prefix)?;
        Ok(self.under(prefix).map(|(key, _)| key.clone()).collect())
    }

    fn is_at_hand(&self, prefix: &[u8]) -> bool {
        let absent = self.under(prefix).filter(|(_, value)| value.is_none());
        let absent: Vec<Key> = absent.map(|(key, _)| key.clone()).collect();
        let has_values = absent.is_empty();
        self.wanted.borrow_mut().values.extend(absent);
        self.has_keys(prefix) && has_values
    }

    fn delete_unread(&mut self, prefix: &[u8]) -> bool {
        let is_unread = !self.knows_keys(prefix);
        if is_unread {
            self.rows.extract_if(range_of(prefix), |_, _| true).for_each(drop);
            self.contents.insert(prefix.to_vec());
            self.doomed.push(prefix.to_vec());
        }
        is_unread
    }

    fn write(&mut self, batch: Batch) -> Result<(), StoreError> {
        self.uncopied.extend(self.doomed.drain(..).map(Change::DeleteAll));
        for (key, value) in batch {
            match &value {
                Some(value) if self.knows_keys(&key) => self.keep(key.clone(), value.clone()),
                _ => _ = self.rows.remove(&key),
            }
            self.uncopied.push(match value {
                Some(value) => Change::Put(key, value),
                None => Change::Delete(key),
            });
        }
        Ok(())
    }

    fn shred(&mut self) -> Result<(), StoreError> {
        self.must_shred = true;
        Ok(())
    }
}

impl Change {
    fn apply(self, rows: &mut BTreeMap<Key, Vec<u8>>) {
        match self {
            Change::Put(key, value) => _ = rows.insert(key, value),
            Change::Delete(key) => _ = rows.remove(&key),
            Change::DeleteAll(prefix) => rows.extract_if(range_of(&prefix), |_, _| true).for_each(drop),
        }
    }
}

fn all_but(tables: impl Iterator<Item = Table>) -> Vec<KeyRange> {
    let left_out: BTreeSet<u8> = tables.map(|table| table as u8).collect();
    let starts = [Vec::new()].into_iter().chain(left_out.iter().map(|table| vec![table + 1]));
    let ends = left_out.iter().chain(&[u8::MAX]).map(|table| vec![*table]);
    starts.zip(ends).map(|(start, end)| start..end).filter(|it| !it.is_empty()).collect()
}

fn covers(prefixes: &BTreeSet<Key>, key: &[u8]) -> bool {
    !prefixes.is_empty() && (1..=key.len()).any(|length| prefixes.contains(&key[..length]))
}

fn range_of(prefix: &[u8]) -> KeyRange {
    let last = prefix.iter().rposition(|byte| *byte < u8::MAX).expect("a prefix begins with its table");
    prefix.to_vec()..[&prefix[..last], &[prefix[last] + 1]].concat()
}

fn not_loaded() -> StoreError {
    StoreError("a row was read before it was loaded".into())
}

#[cfg(test)]
mod tests;
