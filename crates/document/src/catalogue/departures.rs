//! Which removals a version's maker knew of.
//!
//! Ticks put versions in one order, but two makers can each know of a removal that the other has missed. So a version's
//! id names a list of *departures*: the blobs that had left its maker's board, or come back, since an earlier list.
//! A version lacks a removed attachment only if that chain of lists says so, whatever the ticks are.
//!
//! A list is the note of an id that no blob has, with short hashes as its lasting absences and its tick as a restore.
//! Folds of every release keep those until the board has no version, also where they forget a released attachment.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::{BlobId, Hash, Set};

use super::marks::key_of;
use super::notes::LASTING;
use super::{Catalogue, Ticks, VersionId};

/// A list's id begins with this, and goes on with its name and that of the list before it.
const LIST: [u8; 4] = *b"gone";
const NAME_BYTES: usize = 6;
/// Where a version's id has the name of its list.
const NAME_AT: usize = 6;

/// The default names no list.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListName([u8; NAME_BYTES]);

/// What a new version adds to the latest list.
pub struct Departures {
    earlier: ListName,
    /// That of the latest list.
    pub(super) after_tick: u64,
    entries: BTreeSet<u64>,
    /// How many of the departures have a note of their removal, and how many have none.
    pub(super) dated: u64,
    pub(super) undated: u64,
}

struct List<'a> {
    name: ListName,
    earlier: ListName,
    note: &'a Ticks,
}

struct Lists<'a> {
    /// By name.
    all: Vec<List<'a>>,
    /// For each hash, the lists that have it, and whether they say that the blob has gone.
    mentions: BTreeMap<u64, Vec<(usize, bool)>>,
}

/// A list and all before it.
struct Chain {
    /// For each list, how far back in the chain it is.
    depths: Vec<Option<u32>>,
    /// Not while one of them has yet to arrive.
    is_whole: bool,
}

impl VersionId {
    pub fn with_list(mut self, name: ListName) -> VersionId {
        self.0[NAME_AT..][..NAME_BYTES].copy_from_slice(&name.0);
        self
    }

    pub fn list(&self) -> ListName {
        ListName::at(&self.0[NAME_AT..])
    }
}

impl ListName {
    fn at(bytes: &[u8]) -> ListName {
        ListName(*bytes.first_chunk().expect("ids and hashes are longer"))
    }
}

impl Catalogue {
    pub(super) fn departures(&self, spent: &Set<BlobId>) -> Departures {
        let lists = Lists::of(self);
        // Without a version, snapshots may have emptied those that this device still has.
        let filled = lists.all.iter().filter(|it| !it.note.absences.is_empty() && !self.versions.is_empty());
        let latest = filled.max_by_key(|list| list.note.restored);
        let whole = latest.map(|list| list.name).filter(|name| lists.chain(*name).is_whole);
        let (earlier, after_tick) = (whole.unwrap_or_default(), latest.map_or(0, |list| list.note.restored));
        let mut new = Departures { earlier, after_tick, entries: BTreeSet::new(), dated: 0, undated: 0 };
        let (chain, no_note) = (lists.chain(earlier), Ticks::default());
        let forgotten =
            spent.iter().filter(|it| it.version_epoch().is_none() && !self.attachments.contains_key(it));
        for (blob, ticks) in self.notes().chain(forgotten.map(|blob| (blob, &no_note))) {
            let has_gone = ticks.is_removed() || ticks.restored == 0 && spent.contains(blob);
            let key = key_of(*blob);
            if lists.has_gone_in(&chain, key) != Some(has_gone) {
                new.entries.insert(key << 1 | u64::from(has_gone));
                new.dated += u64::from(ticks.is_removed());
                new.undated += u64::from(has_gone && !ticks.is_removed());
            }
        }
        new
    }

    /// Makes each removed attachment absent from the first list that has it, except in the versions that say otherwise.
    pub(super) fn honour_departures(&mut self) {
        let mut removed = self.attachments.iter().filter(|(_, ticks)| ticks.is_removed()).peekable();
        if removed.peek().is_none() {
            return;
        }
        let lists = Lists::of(self);
        let mut ticks_by_list = BTreeMap::<_, BTreeSet<u64>>::new();
        for version in self.versions.values().filter(|it| it.id.names_removals()) {
            ticks_by_list.entry(version.id.list()).or_default().insert(version.tick);
        }
        let chains = Vec::from_iter(ticks_by_list.iter().map(|(name, ticks)| (lists.chain(*name), ticks)));
        let mended = removed.filter_map(|(blob, known)| {
            let (key, mut ticks) = (key_of(*blob), known.clone());
            if let Some(first) = lists.first_tick_without(key).filter(|_| known.restored == 0) {
                ticks.absences.entry(first.saturating_sub(1)).or_insert(LASTING);
            }
            let holders = chains.iter().filter(|(chain, _)| lists.has_gone_in(chain, key) == Some(false));
            holders.flat_map(|(_, at)| at.range(known.added..)).for_each(|tick| ticks.exempt(*tick));
            (ticks != *known).then_some((*blob, ticks))
        });
        let mended = Vec::from_iter(mended);
        self.attachments.extend(mended);
    }
}

impl Departures {
    /// The list of the version with this tick, and the note that makes it, if it is new.
    pub(super) fn into_list(self, tick: u64) -> (ListName, Catalogue) {
        if self.entries.is_empty() {
            return (self.earlier, Catalogue::default());
        }
        let hash = Hash::of("tessellate departures", &(self.earlier.0, tick, &self.entries));
        let name = ListName::at(&hash.0);
        let id = [&LIST[..], &name.0, &self.earlier.0].concat().try_into().expect("16 bytes");
        let absences = self.entries.into_iter().map(|entry| (entry, LASTING)).collect();
        let note = Ticks { restored: tick, absences, ..Ticks::default() };
        (name, Catalogue::of_attachments([(BlobId::Short(id), note)]))
    }
}

impl Ticks {
    /// Splits the absences around a tick. That survives a merge, which takes the earlier end of each.
    fn exempt(&mut self, tick: u64) {
        let covering = self.absences.range_mut(..tick).map(|(_, last)| last).filter(|last| **last >= tick);
        let end = covering.map(|last| std::mem::replace(last, tick - 1)).max();
        if let Some(end) = end.filter(|end| *end > tick) {
            self.absences.entry(tick).or_insert(end);
        }
    }
}

impl<'a> List<'a> {
    fn of((blob, note): (&BlobId, &'a Ticks)) -> Option<List<'a>> {
        let names = blob.bytes().strip_prefix(&LIST).filter(|_| blob.is_short() && note.removed == 0)?;
        Some(List { name: ListName::at(names), earlier: ListName::at(&names[NAME_BYTES..]), note })
    }
}

impl Lists<'_> {
    fn of(catalogue: &Catalogue) -> Lists<'_> {
        let all = Vec::from_iter(catalogue.attachments.iter().filter_map(List::of));
        let mut mentions = BTreeMap::<_, Vec<_>>::new();
        for (index, list) in all.iter().enumerate() {
            for entry in list.note.absences.keys() {
                mentions.entry(entry >> 1).or_default().push((index, entry & 1 == 1));
            }
        }
        Lists { all, mentions }
    }

    fn chain(&self, mut name: ListName) -> Chain {
        let mut depths = vec![None; self.all.len()];
        for depth in 0.. {
            let found = self.all.binary_search_by_key(&name, |list| list.name).ok();
            // An editor with changed code can make a circle.
            let Some(index) = found.filter(|index| depths[*index].is_none()) else { break };
            (depths[index], name) = (Some(depth), self.all[index].earlier);
        }
        Chain { depths, is_whole: name == ListName::default() }
    }

    /// The chain's last word on a blob. `None` if a missing list may have that.
    fn has_gone_in(&self, chain: &Chain, key: u64) -> Option<bool> {
        let mentions = self.mentions.get(&key).into_iter().flatten();
        let last = mentions.filter_map(|(index, has_gone)| Some((chain.depths[*index]?, *has_gone))).min();
        last.map(|(_, has_gone)| has_gone).or(chain.is_whole.then_some(false))
    }

    fn first_tick_without(&self, key: u64) -> Option<u64> {
        let departures = self.mentions.get(&key)?.iter().filter(|(_, has_gone)| *has_gone);
        departures.map(|(index, _)| self.all[*index].note.restored).min()
    }
}

pub(super) fn is_list(note: (&BlobId, &Ticks)) -> bool {
    List::of(note).is_some()
}
