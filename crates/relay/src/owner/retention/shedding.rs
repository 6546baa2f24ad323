//! Giving back the space of shards that their heir has taken over, one shard after another.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessellate_storage::{Read, Store};
use tessellate_wire::{NodeId, Shard, Shards};

use crate::epochs::seatings;
use crate::owner::Shared;
use crate::owner::fetching::{Fetching, Gate};
use crate::owner::rows::Table;
use crate::rows::parse;

/// A scan, a row or a topic counts as one, and a large row as more.
const WORK_PER_TICK: usize = 1024;
const BYTES_PER_WORK: usize = 16 << 10;
/// A scan reads its rows, and one may have megabytes.
const PAGE: usize = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Shedding {
    /// Handed over, and not owned since.
    #[serde(with = "tessellate_wire::shards::as_ranges")]
    pub released: Shards,
    /// Those that are still on the disk, in turn. Only the very first may be partly erased.
    unerased: Vec<Range<u16>>,
    /// Where the search for erased groups' seatings goes on. It follows the last shard.
    seatings_from: Option<Vec<u8>>,
    #[serde(skip)]
    cursor: Cursor,
}

/// Within the first shard: the place in [`Table::by_shard`], after which come the topics, and the last id erased.
#[derive(Clone, Default)]
struct Cursor {
    table: usize,
    id: Vec<u8>,
}

impl Shedding {
    /// Call it before anything reads the store.
    pub fn open(store: &mut impl Store, owned: &Shards) -> Shedding {
        let mut shedding: Shedding = Table::Shedding.get(store, &[]).unwrap_or_default();
        shedding.take_back(store, owned);
        shedding
    }

    /// A shard that has come back must be whole or gone, never half erased.
    pub fn take_back(&mut self, store: &mut impl Store, owned: &Shards) {
        if let Some(shard) = self.first().filter(|shard| owned.contains(shard)) {
            while self.first() == Some(shard) {
                self.erase_page(store, shard);
            }
        }
        let others = |shards: &Range<u16>| (&Shards::from(shards.clone()) - owned).ranges().to_vec();
        self.released = &self.released - owned;
        self.unerased = self.unerased.iter().flat_map(others).collect();
        self.save(store);
    }

    pub fn begin(&mut self, store: &mut impl Store, shards: &Shards) {
        self.unerased.extend_from_slice((shards - &self.released).ranges());
        self.released = &self.released | shards;
        self.seatings_from = Some(Vec::new());
        self.save(store);
    }

    pub fn tick(&mut self, shared: &mut Shared<impl Store>, fetching: &mut Fetching, gate: &mut Gate) {
        let reads = |_: &_| {
            let copy = self.clone();
            vec![Read::rehearsed(move |store| copy.clone().step(store))]
        };
        let has_work = self.first().is_some() || self.seatings_from.is_some();
        if has_work && gate.pass(shared, fetching, (), reads).is_some() {
            self.step(&mut shared.store);
        }
    }

    fn step(&mut self, store: &mut impl Store) {
        let mut work = 0;
        while let Some(shard) = self.first().filter(|_| work < WORK_PER_TICK) {
            work += self.erase_page(store, shard);
        }
        if let Some(from) = self.seatings_from.take_if(|_| work == 0) {
            self.seatings_from =
                seatings::forget(store, &from, |group| self.released.contains(&group.shard().0));
        }
        self.save(store);
    }

    fn first(&self) -> Option<u16> {
        self.unerased.first().map(|shards| shards.start)
    }

    /// Returns the work done.
    fn erase_page(&mut self, store: &mut impl Store, shard: u16) -> usize {
        let Cursor { table, id } = &mut self.cursor;
        if id.is_empty() {
            *id = Shard(shard).first_key();
            (*table == 0).then(|| forget_marks(store, shard));
        }
        let (count, bytes) = match Table::by_shard().nth(*table) {
            Some(table) => erase_rows(store, table, shard, id),
            None => (erase_topics(store, shard, id), 0),
        };
        if count < PAGE {
            (*table, *id) = ((*table + 1) % (Table::by_shard().count() + 1), Vec::new());
            self.unerased[0].start += u16::from(*table == 0);
            self.unerased.retain(|shards| !shards.is_empty());
        }
        1 + count + bytes / BYTES_PER_WORK
    }

    fn save(&self, store: &mut impl Store) {
        Table::Shedding.put(store, &[], self);
    }
}

/// Returns how many rows that was, and their bytes.
fn erase_rows(store: &mut impl Store, table: Table, shard: u16, from: &mut Vec<u8>) -> (usize, usize) {
    let rows = table.scan_shards(store, from, shard + 1, PAGE);
    for (key, _) in &rows {
        store.delete(key);
        *from = key[1..].to_vec();
    }
    (rows.len(), rows.iter().map(|(_, row)| row.len()).sum())
}

fn erase_topics(store: &mut impl Store, shard: u16, from: &mut Vec<u8>) -> usize {
    let topics = store.topics_before(from, shard + 1, PAGE);
    for topic in &topics {
        store.remove(topic);
        *from = topic.key().to_vec();
    }
    topics.len()
}

/// They say that the disk has a peer's records up to some point, and would be believed if the shard came back.
fn forget_marks(store: &mut impl Store, shard: u16) {
    for (key, _) in Table::Marks.scan_from(store, &[], usize::MAX) {
        if parse::<(NodeId, Shards)>(&key[1..]).1.contains(&shard) {
            store.delete(&key);
        }
    }
}
