//! Finding the few files of the index that a read has to look into.
//!
//! The tree's own filters lie in its cache, behind an index of their own, and serve no range. So each small file has a
//! *sieve* in memory, which answers from one word, for a key and for the group or user that a range is about.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use lsm_tree::table::filter::standard_bloom::Builder as Bloom;
use lsm_tree::{InternalValue, SeqNo, Slice, Table, TableId};
use tessellate_wire::Map;

use crate::engine::backend::Outcome;
use crate::engine::layout::CHUNK;

/// A key's kind and most of its id.
const PREFIX_BYTES: usize = 33;
/// About one in a hundred absent keys then passes.
const MARKS_PER_WORD: usize = 5;
/// Each has two marks at most.
const BYTES_PER_KEY: u64 = 2 * 8 / MARKS_PER_WORD as u64 + 1;

/// The sorted runs of one version, the newest first.
#[derive(Default)]
pub struct Runs(Vec<Vec<File>>);

struct File {
    table: Table,
    /// `None` until it has been tried.
    sieve: Option<Arc<Sieve>>,
}

/// One without words lets everything pass.
struct Sieve(Box<[u64]>);

impl Runs {
    /// The newest files get sieves, as far as `memory` goes. It reads about `most_keys` for those that it lacks.
    pub fn followed_by<'a>(
        &self,
        runs: impl Iterator<Item = &'a [Table]>,
        mut memory: u64,
        mut most_keys: u64,
    ) -> Runs {
        let known: Map<TableId, _> =
            self.0.iter().flatten().map(|file| (file.table.id(), &file.sieve)).collect();
        let mut file = |table: &Table| {
            let keys = table.metadata.item_count;
            memory = memory.saturating_sub(keys * BYTES_PER_KEY);
            let sieve = known.get(&table.id()).and_then(|sieve| (*sieve).clone()).filter(|_| memory > 0);
            let sieve = sieve.or_else(|| {
                (memory > 0 && most_keys > 0).then(|| {
                    most_keys = most_keys.saturating_sub(keys);
                    // Reads find the damage, and report it.
                    Arc::new(Sieve::of(table).unwrap_or(Sieve(Box::default())))
                })
            });
            File { table: table.clone(), sieve }
        };
        Runs(runs.map(|run| run.iter().map(&mut file).collect()).collect())
    }

    pub fn get(&self, key: &[u8]) -> Outcome<Option<Slice>> {
        let hash = Bloom::get_hash(key);
        let mark = if is_marked_whole(key) { hash } else { prefix_mark(key) };
        for run in &self.0 {
            if let Some(file) =
                from(run, key).first().filter(|file| file.may_have(mark) && file.first() <= key)
                && let Some(entry) = file.table.get(key, SeqNo::MAX, hash)?
            {
                return Ok((!entry.is_tombstone()).then_some(entry.value));
            }
        }
        Ok(None)
    }

    /// `None` unless all these keys begin alike.
    pub fn narrow_range(
        &self,
        keys: &Range<Vec<u8>>,
    ) -> Option<impl Iterator<Item = Outcome<(Slice, Slice)>> + use<>> {
        let prefix = keys
            .start
            .get(..PREFIX_BYTES)
            .filter(|prefix| keys.end.starts_with(prefix) && !keys.is_empty())?;
        let (mark, bounds) = (prefix_mark(prefix), Slice::from(&keys.start[..])..Slice::from(&keys.end[..]));
        let entries_in = |(age, run): (usize, &Vec<File>)| {
            let files = from(run, &keys.start).iter().take_while(|file| file.first() < &keys.end[..]);
            let tables =
                Vec::from_iter(files.filter(|file| file.may_have(mark)).map(|file| file.table.clone()));
            let bounds = bounds.clone();
            tables
                .into_iter()
                .flat_map(move |table| table.range(bounds.clone()))
                .map(move |entry| (entry, age))
        };
        let merged = self.0.iter().enumerate().map(entries_in).kmerge_by(is_before);
        let mut last: Option<Slice> = None;
        Some(merged.filter_map(move |(entry, _)| match entry {
            Ok(entry) => {
                let is_newest =
                    last.replace(entry.key.user_key.clone()).as_ref() != Some(&entry.key.user_key);
                (is_newest && !entry.is_tombstone()).then_some(Ok((entry.key.user_key, entry.value)))
            }
            Err(error) => Some(Err(error.into())),
        }))
    }
}

type Aged = (lsm_tree::Result<InternalValue>, usize);

/// A failure comes first, since it may hide a newer value.
fn is_before(a: &Aged, b: &Aged) -> bool {
    let [a, b] = [a, b].map(|(entry, age)| (entry.as_ref().ok().map(|entry| &entry.key.user_key[..]), age));
    a < b
}

/// Leaves out the files that end before the key.
fn from<'a>(run: &'a [File], key: &[u8]) -> &'a [File] {
    &run[run.partition_point(|file| &file.table.metadata.key_range.max()[..] < key)..]
}

/// Chunks are many, and are read by ranges.
fn is_marked_whole(key: &[u8]) -> bool {
    key.first() != Some(&CHUNK)
}

fn prefix_mark(key: &[u8]) -> u64 {
    Bloom::get_hash(&key[..key.len().min(PREFIX_BYTES)])
}

impl File {
    fn first(&self) -> &[u8] {
        self.table.metadata.key_range.min()
    }

    fn may_have(&self, mark: u64) -> bool {
        self.sieve.as_ref().is_none_or(|sieve| {
            let (word, bits) = sieve.place(mark);
            sieve.0.get(word).is_none_or(|word| word & bits == bits)
        })
    }
}

impl Sieve {
    fn of(table: &Table) -> lsm_tree::Result<Sieve> {
        let (mut marks, mut last_prefix) = (Vec::new(), None);
        for entry in table.scan()? {
            let key = entry?.key.user_key;
            let prefix = prefix_mark(&key);
            marks.extend((last_prefix.replace(prefix) != Some(prefix)).then_some(prefix));
            marks.extend(is_marked_whole(&key).then(|| Bloom::get_hash(&key)));
        }
        let mut sieve = Sieve(vec![0; marks.len().div_ceil(MARKS_PER_WORD)].into());
        for mark in marks {
            let (word, bits) = sieve.place(mark);
            sieve.0[word] |= bits;
        }
        Ok(sieve)
    }

    fn place(&self, mark: u64) -> (usize, u64) {
        let word = ((mark >> 32) * self.0.len() as u64) >> 32;
        (word as usize, (0..5).fold(0, |bits, nth| bits | 1 << (mark >> (6 * nth) & 63)))
    }
}
