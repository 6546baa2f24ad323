//! Putting large edits together from the fragments that count.
//!
//! A fragment's record is judged like any other. An edit is merged with whichever fragment completes it, so the result
//! does not depend on the order of reading.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{Hash, RelaySet};

use super::Replica;
use super::opening::unless_malformed;
use crate::compression::expand;
use crate::context::Core;
use crate::fragment::{Fragment, LargeEditName};
use crate::membership::Authority;
use crate::reading::cursor::{Arrival, Cursor, Place};
use crate::{EditId, Store};

/// What a snapshot or a row of the journal holds of large edits.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::board) struct Fragments {
    unfinished: BTreeMap<LargeEditName, Assembly>,
    /// The fragments of these are mere repeats.
    ended: BTreeMap<LargeEditName, End>,
}

/// The later one prevails where two snapshots differ, since their states are merged.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum End {
    GivenUp,
    Merged,
}

#[derive(Clone, Serialize, Deserialize)]
struct Assembly {
    edit: EditId,
    /// The latest in which a part was sealed.
    epoch: u64,
    parts: BTreeMap<u16, Bytes>,
    /// Once the author may not write: the relays of which all is read that they held by then.
    exhausted: RelaySet,
    /// The number of the record that completed it. The parts stay while that may have to be shed or published again.
    completed_by: Option<u64>,
}

/// A fragment, with what its record says of it.
#[derive(Clone)]
pub(super) struct Part {
    name: LargeEditName,
    number: EditId,
    epoch: u64,
    fragment: Fragment,
}

#[derive(Default, Clone)]
pub(in crate::board) struct Assemblies {
    pub all: Fragments,
    /// What has been added since the last checkpoint.
    pub unwritten: Fragments,
    /// They end at the next review, so that a fold treats a rival of the last fragment alike in any order.
    abandoned: BTreeSet<LargeEditName>,
}

impl Part {
    /// `None` if the fragment is malformed.
    pub fn new(fragment: Fragment, number: EditId, epoch: u64) -> Option<Part> {
        Some(Part { name: fragment.edit(number)?.name, number, epoch, fragment })
    }
}

impl Fragments {
    pub fn is_empty(&self) -> bool {
        self.unfinished.is_empty() && self.ended.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.unfinished.values().flat_map(|assembly| assembly.parts.values()).map(Bytes::len).sum()
    }

    fn indexes(&self, name: &LargeEditName) -> impl Iterator<Item = u16> {
        self.unfinished.get(name).into_iter().flat_map(|assembly| assembly.parts.keys().copied())
    }

    pub fn absorb(&mut self, other: Fragments) {
        let touched: Vec<LargeEditName> =
            other.ended.keys().chain(other.unfinished.keys()).copied().collect();
        for (name, end) in other.ended {
            self.ended.entry(name).and_modify(|known| *known = end.max(*known)).or_insert(end);
        }
        for (name, more) in other.unfinished {
            let assembly = self.unfinished.entry(name).or_insert_with(|| more.without_parts());
            assembly.parts.extend(more.parts);
            assembly.epoch = assembly.epoch.max(more.epoch);
            assembly.exhausted = assembly.exhausted.iter().chain(more.exhausted.iter()).collect();
            assembly.completed_by = assembly.completed_by.or(more.completed_by);
        }
        for name in touched.iter().filter(|name| self.ended.contains_key(name)) {
            if self.unfinished.get(name).is_some_and(|assembly| assembly.completed_by.is_none()) {
                self.unfinished.remove(name);
            }
        }
    }
}

impl Assembly {
    fn without_parts(&self) -> Assembly {
        Assembly { parts: BTreeMap::new(), ..*self }
    }
}

impl Assemblies {
    pub fn absorb(&mut self, fragments: Fragments) {
        self.unwritten.absorb(fragments.clone());
        self.all.absorb(fragments);
    }

    pub fn has_unfinished(&self) -> bool {
        self.all.unfinished.values().any(|assembly| assembly.completed_by.is_none())
    }

    /// A copy from a later epoch is news, or an assembly's epoch would depend on which was read first.
    fn has(&self, Part { name, epoch, fragment, .. }: &Part) -> bool {
        let has_it = |it: &Assembly| it.parts.contains_key(&fragment.index) && *epoch <= it.epoch;
        self.all.ended.contains_key(name) || self.all.unfinished.get(name).is_some_and(has_it)
    }

    /// The edit's update, if this part would complete it.
    pub(super) fn completed_with(&self, part: &Part) -> Option<Bytes> {
        self.is_completed_by(part).then(|| {
            let mut parts =
                self.all.unfinished.get(&part.name).map(|it| it.parts.clone()).unwrap_or_default();
            parts.insert(part.fragment.index, part.fragment.data.clone());
            join(&parts)
        })
    }

    fn add(&mut self, part: Part) {
        let completed_by = self.is_completed_by(&part).then_some(part.number.sequence);
        let Part { name, number, epoch, fragment: Fragment { index, count, data, .. } } = part;
        let edit = EditId { sequence: number.sequence + u64::from(count - 1 - index), ..number };
        let (parts, exhausted) = ([(index, data)].into(), RelaySet::default());
        if !self.all.ended.contains_key(&name) {
            self.absorb(Fragments {
                unfinished: [(name, Assembly { edit, epoch, parts, exhausted, completed_by })].into(),
                ended: completed_by.map(|_| (name, End::Merged)).into_iter().collect(),
            });
        }
    }

    /// Adds the part. Returns the update that it completes, or an empty one.
    pub(super) fn take(&mut self, part: Part) -> Bytes {
        let update = self.completed_with(&part);
        self.add(part);
        update.unwrap_or_default()
    }

    /// What a part that was added has brought to the board. `None` if that is no longer known.
    pub(super) fn effect_of(&self, part: &Part) -> Option<Bytes> {
        match self.all.unfinished.get(&part.name) {
            Some(it) if it.completed_by == Some(part.number.sequence) => Some(join(&it.parts)),
            None if part.fragment.is_last() => None,
            _ => Some(Bytes::new()),
        }
    }

    /// The board has the edit.
    pub fn end(&mut self, name: LargeEditName) {
        self.absorb(Fragments { ended: [(name, End::Merged)].into(), ..Fragments::default() });
    }

    fn is_completed_by(&self, Part { name, fragment, .. }: &Part) -> bool {
        let others = |it: &Assembly| it.parts.len() - usize::from(it.parts.contains_key(&fragment.index));
        !self.all.ended.contains_key(name)
            && self.all.unfinished.get(name).map_or(0, others) + 1 == usize::from(fragment.count)
    }
}

impl Replica {
    /// Takes a snapshot's fragments, or what a review has found.
    pub fn absorb_fragments(&mut self, fragments: Fragments) {
        let given_up = fragments.ended.iter().filter(|(_, end)| **end == End::GivenUp).map(|(name, _)| name);
        for name in given_up.chain(fragments.unfinished.keys()) {
            let is_dropped = fragments.ended.contains_key(name);
            let has_parts = self.assemblies.all.unfinished.contains_key(name);
            if self.endings.knows(name) || (has_parts && self.watches(name)) {
                self.endings
                    .note_passed(*name, fragments.indexes(name).chain(self.assemblies.all.indexes(name)));
                if is_dropped {
                    self.endings.note_given_up(*name);
                }
            }
        }
        self.assemblies.absorb(fragments);
    }

    pub(super) fn lacks_part(&self, part: &Part) -> bool {
        !self.assemblies.has(part) || self.endings.lacks_fragment(&part.name, part.fragment.index)
    }

    pub(super) fn lacks_abandonment(&self, name: &LargeEditName, digest: Hash) -> bool {
        !(self.assemblies.all.ended.contains_key(name) || self.assemblies.abandoned.contains(name))
            || self.endings.lacks_abandonment(name, digest)
    }

    pub(super) fn add_part<S: Store>(&mut self, core: &mut Core<S>, part: Part, place: Place) {
        let Part { name, number, epoch, fragment: Fragment { index, count, .. } } = part;
        if self.watches(&name) {
            self.endings.note_fragment(name, count, epoch, place);
            let earlier = self.assemblies.all.unfinished.get(&name).map(|assembly| assembly.epoch);
            let epochs = earlier.into_iter().chain(self.endings.first_epoch(&name));
            let (first, last) =
                epochs.fold((epoch, epoch), |(first, last), it| (it.min(first), it.max(last)));
            // Members that have read the fences in between have dropped its start.
            if first < last
                && matches!(self.right(core, number.author, first), Authority::LostIn(lost) if lost <= last)
            {
                self.endings.note_interrupted(name);
            }
            if self.assemblies.is_completed_by(&part) {
                self.endings.note_merged(name);
            } else if self.endings.is_given_up(&name) {
                self.endings.note_passed(name, [index]);
            }
        }
        self.assemblies.add(part);
    }

    pub(super) fn abandon(&mut self, name: LargeEditName, epoch: u64, arrival: &Arrival) {
        if self.watches(&name) {
            self.endings.note_abandonment(name, epoch, arrival);
        }
        self.assemblies.abandoned.insert(name);
    }

    /// Whether the edit could become [contested](super::endings). A fold drops nothing before it has read all.
    fn watches(&self, name: &LargeEditName) -> bool {
        self.as_of.is_none() && (self.endings.knows(name) || !self.assemblies.all.ended.contains_key(name))
    }

    /// Drops the fragments that are of no more use. Call it before fences are pruned.
    ///
    /// Any relay may be the only honest one with the end of a removed writer's saved edit. So that is given up only
    /// when all is read that each of the five has fenced. A board in dispute gives up nothing.
    pub fn review_fragments<S: Store>(&mut self, core: &mut Core<S>, cursor: &Cursor, is_in_dispute: bool) {
        let is_recallable = |edit: EditId, number: u64| {
            self.recallable.get(&(edit.author, edit.stream)).is_some_and(|first| *first <= number)
        };
        for fragments in [&mut self.assemblies.all, &mut self.assemblies.unwritten] {
            fragments.unfinished.retain(|_, it| it.completed_by.is_none_or(|by| is_recallable(it.edit, by)));
        }
        if is_in_dispute {
            return;
        }
        let Assemblies { all, abandoned, .. } = &mut self.assemblies;
        abandoned.extend(all.unfinished.keys().filter(|name| self.endings.is_given_up(name)));
        let open = std::mem::take(abandoned).into_iter().filter(|name| !all.ended.contains_key(name));
        let mut news =
            Fragments { ended: open.map(|name| (name, End::GivenUp)).collect(), ..Fragments::default() };
        for (name, assembly) in &self.assemblies.all.unfinished {
            let Authority::LostIn(epoch) = self.right(core, assembly.edit.author, assembly.epoch) else {
                continue;
            };
            let exhausted: RelaySet = self
                .pending
                .evidence
                .exhausted_since(cursor, epoch)
                .chain(assembly.exhausted.iter())
                .collect();
            if exhausted.len() == RELAYS && assembly.completed_by.is_none() && !self.is_waiting(assembly.edit)
            {
                news.ended.insert(*name, End::GivenUp);
            } else if exhausted != assembly.exhausted {
                news.unfinished.insert(*name, Assembly { exhausted, ..assembly.without_parts() });
            }
        }
        self.absorb_fragments(news);
    }
}

/// Every member skips a malformed edit alike.
fn join(parts: &BTreeMap<u16, Bytes>) -> Bytes {
    let compressed = parts.values().map(|part| &part[..]).collect::<Vec<_>>().concat();
    unless_malformed(expand(&compressed).unwrap_or_default().into())
}
