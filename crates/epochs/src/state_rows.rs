//! A group's roster and public MLS state on disk. An epoch changes little of a large one, so its row is left as it is,
//! and a second row holds the [difference](super::difference) from that.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tessellate_group::Roster;
use tessellate_relay_base::rows::{Table, parse};
use tessellate_storage::Store;
use tessellate_wire::GroupId;

use super::lapsing::as_it_stands;
use super::{Epochs, Host, difference, rows};

/// Smaller rows are always written whole, so reading one takes no second look.
const LARGE_BYTES: usize = 32 << 10;
/// A large group's roster takes a millisecond or more to decode.
const KEPT_ROSTERS: usize = 16;

#[derive(Clone, Copy)]
pub enum Part {
    Roster,
    Observer,
}

/// One part as it is stored.
#[derive(Clone, Default)]
pub struct Stored {
    base: Bytes,
    /// With the bytes of all that have been written since the base.
    difference: Option<(Bytes, usize)>,
}

/// The large rosters that were last read, newest first.
#[derive(Default)]
pub struct KeptRosters(VecDeque<Arc<Roster>>);

impl Part {
    fn base_key(self, group: GroupId) -> Vec<u8> {
        match self {
            Part::Roster => Table::Rosters.key(&group.0),
            Part::Observer => Table::Observers.key(&group.0),
        }
    }

    fn difference_id(self, group: GroupId) -> Vec<u8> {
        [&group.0[..], &[self as u8]].concat()
    }

    pub fn read(self, store: &dyn Store, group: GroupId) -> Option<Stored> {
        let base = store.get(&self.base_key(group))?;
        let difference = || Table::Observers.get(store, &self.difference_id(group));
        Some(Stored { difference: (base.len() >= LARGE_BYTES).then(difference).flatten(), base })
    }

    /// `stored` [follows](Stored::followed_by) what the store holds.
    pub fn write(self, store: &mut dyn Store, group: GroupId, stored: &Stored) {
        if let Some(difference) = &stored.difference {
            return Table::Observers.put(store, &self.difference_id(group), difference);
        }
        store.put(&self.base_key(group), stored.base.clone());
        if stored.base.len() >= LARGE_BYTES {
            Table::Observers.delete(store, &self.difference_id(group));
        }
    }
}

impl Stored {
    pub fn whole(&self) -> Bytes {
        let apply = |(difference, _): &(Bytes, usize)| difference::apply(&self.base, difference).into();
        self.difference.as_ref().map_or_else(|| self.base.clone(), apply)
    }

    /// Differences grow. The base is written anew once they have cost as much as that does.
    pub fn followed_by(&self, whole: Vec<u8>) -> Stored {
        let (bytes, spent) = (self.base.len(), self.difference.as_ref().map_or(0, |(_, spent)| *spent));
        let is_worthwhile = bytes >= LARGE_BYTES && spent < bytes;
        match is_worthwhile.then(|| difference::between(&self.base, &whole, bytes / 4)).flatten() {
            Some(difference) => {
                let spent = spent + difference.len();
                Stored { base: self.base.clone(), difference: Some((difference.into(), spent)) }
            }
            None => Stored { base: whole.into(), difference: None },
        }
    }
}

pub fn roster(store: &dyn Store, group: GroupId) -> Option<Roster> {
    Part::Roster.read(store, group).map(|stored| as_it_stands(store, parse(&stored.whole())))
}

impl Epochs {
    /// As of the newest epoch that this node holds.
    pub fn roster(&mut self, host: &mut impl Host, group: GroupId) -> Option<Arc<Roster>> {
        if let Some(roster) = self.busy.get(&group).and_then(|busy| busy.roster.clone()) {
            return Some(roster);
        }
        let (store, kept) = (host.store(), &mut self.kept_rosters.0);
        let held =
            kept.iter().position(|roster| roster.group() == group).and_then(|place| kept.remove(place));
        let is_newest = |roster: &Arc<Roster>| {
            rows::STANDING
                .get(store, group, &())
                .is_some_and(|it| (it.epoch, it.is_deleted) == (roster.epoch(), roster.is_deleted()))
        };
        let roster = match held.filter(is_newest) {
            Some(roster) => roster,
            None => {
                let whole = Part::Roster.read(store, group)?.whole();
                let roster = Arc::new(as_it_stands(store, parse(&whole)));
                if whole.len() < LARGE_BYTES {
                    return Some(roster);
                }
                roster
            }
        };
        kept.truncate(KEPT_ROSTERS - 1);
        kept.push_front(roster.clone());
        Some(roster)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use tessellate_storage::MemoryStore;
    use tessellate_wire::Rng;

    use super::*;

    #[test]
    fn a_row_that_grows_and_shrinks_reads_as_written_and_costs_little() {
        let (mut rng, mut store, group) = (Rng::seed_from_u64(1), MemoryStore::default(), GroupId([1; 32]));
        let (mut whole, mut written) = (Vec::new(), 0);
        for length in [100, 8 * LARGE_BYTES, LARGE_BYTES, 100, 8 * LARGE_BYTES] {
            whole.resize_with(length, || rng.random());
            for _ in 0..100 {
                whole[rng.random_range(0..length - 50)..][..50].fill_with(|| rng.random());
                let stored = Part::Roster.read(&store, group).unwrap_or_default().followed_by(whole.clone());
                Part::Roster.write(&mut store, group, &stored);
                written += stored.difference.map_or(length, |(difference, _)| difference.len());
                assert_eq!(Part::Roster.read(&store, group).unwrap().whole(), whole);
            }
        }
        assert!(written < 100 * LARGE_BYTES, "a seventeenth of what whole rows take, but {written}");
    }
}
