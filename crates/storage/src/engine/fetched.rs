//! What fetches have found in the table, so that the core need not read it again.
//!
//! It is the table as it was at some moment since the fetch began. Reads lay the tails over it as over the table
//! itself, which is right until a tail is dropped. Then all of it goes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use bytes::Bytes;
use itertools::Either;
use tessellate_wire::Map;

use super::backend::{Outcome, ReadTable};
use super::read::View;
use super::tail::Tail;
use crate::{FetchId, Read};

/// Of each of two generations. Dropping one must not make a long turn.
const MOST_ENTRIES: usize = 8192;
const MOST_BYTES: usize = 32 << 20;
/// A stretch is found although so many short ones begin inside it.
const MOST_NESTED: usize = 8;

pub enum Finding {
    Value(Vec<u8>, Option<Bytes>),
    /// With the key that it begins at.
    Stretch(Vec<u8>, Stretch),
}

/// All that the table has from some key up to `end`.
pub struct Stretch {
    entries: Vec<(Bytes, Bytes)>,
    end: Vec<u8>,
}

#[derive(Default)]
pub struct Fetched {
    /// The newer first.
    generations: [Generation; 2],
    /// Fetches up to this one may have read a table that lacked a tail which is now gone.
    stale_through: FetchId,
}

#[derive(Default)]
struct Generation {
    values: Map<Vec<u8>, Option<Bytes>>,
    stretches: BTreeMap<Vec<u8>, Stretch>,
    entries: usize,
    bytes: usize,
}

/// The table, of which only what has not been fetched is read.
pub struct WithFetched<'a, T> {
    pub table: &'a T,
    pub fetched: &'a Fetched,
}

/// The table, noting what is read of it.
struct Noting<'a, T> {
    table: &'a T,
    findings: RefCell<&'a mut Vec<Finding>>,
}

/// Makes the read of the table alone.
pub fn fetch(table: &impl ReadTable, read: &Read, findings: &mut Vec<Finding>) -> Outcome<()> {
    let table = &Noting { table, findings: RefCell::new(findings) };
    View { table, sealed: None, active: &Tail::default(), hashed: None }.rehearse(read)
}

impl Fetched {
    pub fn keep(&mut self, fetch: FetchId, findings: Vec<Finding>) {
        let [newer, older] = &mut self.generations;
        if newer.entries >= MOST_ENTRIES || newer.bytes >= MOST_BYTES {
            *older = std::mem::take(newer);
        }
        for finding in findings.into_iter().filter(|_| fetch > self.stale_through) {
            newer.entries += 1;
            match finding {
                Finding::Value(key, value) => {
                    newer.bytes += value.as_ref().map_or(0, Bytes::len);
                    newer.values.insert(key, value);
                }
                Finding::Stretch(start, stretch) => {
                    newer.entries += stretch.entries.len();
                    newer.bytes += stretch.entries.iter().map(|(_, value)| value.len()).sum::<usize>();
                    if newer.stretches.get(&start).is_none_or(|known| known.end < stretch.end) {
                        newer.stretches.insert(start, stretch);
                    }
                }
            }
        }
    }

    /// Call it when a tail is dropped.
    pub fn forget(&mut self, last_fetch: FetchId) {
        *self = Fetched { stale_through: last_fetch, ..Fetched::default() };
    }

    fn stretch_at(&self, key: &[u8]) -> Option<&Stretch> {
        let up_to = (Bound::Unbounded, Bound::Included(key));
        let nearest = self
            .generations
            .iter()
            .flat_map(|it| it.stretches.range::<[u8], _>(up_to).rev().take(MOST_NESTED));
        nearest.map(|(_, stretch)| stretch).find(|stretch| key < &stretch.end[..])
    }
}

impl<T: ReadTable> ReadTable for WithFetched<'_, T> {
    fn get(&self, key: &[u8]) -> Outcome<Option<Bytes>> {
        let known = self.fetched.generations.iter().find_map(|generation| generation.values.get(key));
        let known = known.cloned().or_else(|| {
            let entries = &self.fetched.stretch_at(key)?.entries;
            Some(
                entries
                    .binary_search_by(|(other, _)| other[..].cmp(key))
                    .ok()
                    .map(|at| entries[at].1.clone()),
            )
        });
        known.map_or_else(|| self.table.get(key), Ok)
    }

    fn range(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Outcome<(Bytes, Bytes)>> {
        self.range_of_about(keys, 0)
    }

    fn range_of_about(
        &self,
        keys: Range<Vec<u8>>,
        bytes: usize,
    ) -> impl Iterator<Item = Outcome<(Bytes, Bytes)>> {
        let Some(Stretch { entries, end }) = self.fetched.stretch_at(&keys.start) else {
            return Either::Left(self.table.range_of_about(keys, bytes));
        };
        let [first, last] =
            [&keys.start, &keys.end].map(|bound| entries.partition_point(|(key, _)| key < bound));
        let rest = (*end < keys.end).then(|| end.clone()..keys.end).into_iter();
        let known = entries[first..last].iter().cloned().map(Ok);
        Either::Right(known.chain(rest.flat_map(move |rest| self.table.range_of_about(rest, bytes))))
    }
}

impl<T: ReadTable> ReadTable for Noting<'_, T> {
    fn get(&self, key: &[u8]) -> Outcome<Option<Bytes>> {
        let value = self.table.get(key)?;
        self.findings.borrow_mut().push(Finding::Value(key.to_vec(), value.clone()));
        Ok(value)
    }

    fn range(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Outcome<(Bytes, Bytes)>> {
        self.range_of_about(keys, 0)
    }

    fn range_of_about(
        &self,
        keys: Range<Vec<u8>>,
        bytes: usize,
    ) -> impl Iterator<Item = Outcome<(Bytes, Bytes)>> {
        let (place, stretch) =
            (self.findings.borrow().len(), Stretch { entries: Vec::new(), end: keys.start.clone() });
        self.findings.borrow_mut().push(Finding::Stretch(keys.start.clone(), stretch));
        let mut entries = self.table.range_of_about(keys.clone(), bytes);
        std::iter::from_fn(move || {
            let entry = entries.next();
            let Finding::Stretch(_, stretch) = &mut self.findings.borrow_mut()[place] else {
                unreachable!("it was put there")
            };
            match &entry {
                Some(Ok((key, value))) => {
                    // The key would otherwise keep its whole block in memory.
                    stretch.entries.push((Bytes::copy_from_slice(key), value.clone()));
                    stretch.end = [key, &[0][..]].concat();
                }
                Some(Err(_)) => {}
                None => stretch.end.clone_from(&keys.end),
            }
            entry
        })
    }
}
