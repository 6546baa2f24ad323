//! Noticing a large edit that is both finished and given up.
//!
//! Whether a member has such an edit depends on the order of its reading, and on where snapshots end. So the edit is
//! *contested*, and the board is [in dispute](crate::board::dispute). None of this goes into a snapshot.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_wire::Hash;

use crate::fragment::LargeEditName;
use crate::reading::cursor::{Arrival, Place};
use crate::reading::renaming::Renaming;

/// What this reading has met of one large edit.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::board) struct Ending {
    /// How many fragments it has.
    count: Option<u16>,
    /// Those of its fragments.
    epochs: BTreeSet<u64>,
    /// Of the last fragment that was taken from each log.
    places: Vec<Place>,
    /// The fragments that were met and may not have been kept.
    passed: BTreeSet<u16>,
    is_finished: bool,
    is_given_up: bool,
    /// Its author lost the right to write between two fragments.
    is_interrupted: bool,
    /// The digest of an abandonment that no snapshot can cover without the whole edit. An honest author sends such
    /// a one if only the receipts were missing.
    late_abandonment: Option<Hash>,
}

/// Of the edits that had not ended in a snapshot when they were met, and are not the device's own.
#[derive(Default)]
pub(in crate::board) struct Endings {
    all: BTreeMap<LargeEditName, Ending>,
    unwritten: BTreeSet<LargeEditName>,
    late_abandonments: BTreeMap<Hash, LargeEditName>,
    pub has_contested: bool,
}

impl Ending {
    fn precedes(&self, (log, position): Place) -> bool {
        self.is_finished && self.places.iter().all(|place| place.0 == log && place.1 < position)
    }
}

impl Endings {
    pub fn load(&mut self, stored: Vec<(LargeEditName, Ending)>) {
        stored.into_iter().for_each(|(name, ending)| self.change(name, |it| *it = ending));
        self.unwritten.clear();
    }

    /// For a row of the journal, which may replace all earlier ones.
    pub fn take_unwritten(&mut self, replaces_all: bool) -> Vec<(LargeEditName, Ending)> {
        let unwritten = std::mem::take(&mut self.unwritten);
        let names = if replaces_all { self.all.keys().copied().collect() } else { unwritten };
        names.into_iter().map(|name| (name, self.all[&name].clone())).collect()
    }

    pub(super) fn rename(&mut self, renaming: &Renaming) {
        for (name, ending) in &mut self.all {
            ending.places.iter_mut().for_each(|(log, _)| renaming.apply(log));
            self.unwritten.insert(*name);
        }
    }

    pub(super) fn knows(&self, name: &LargeEditName) -> bool {
        self.all.contains_key(name)
    }

    pub(super) fn first_epoch(&self, name: &LargeEditName) -> Option<u64> {
        self.all.get(name)?.epochs.first().copied()
    }

    pub(super) fn is_given_up(&self, name: &LargeEditName) -> bool {
        self.all.get(name).is_some_and(|it| it.is_given_up)
    }

    pub(super) fn lacks_fragment(&self, name: &LargeEditName, index: u16) -> bool {
        self.all.get(name).is_some_and(|it| it.is_given_up && !it.is_finished && !it.passed.contains(&index))
    }

    pub(super) fn lacks_abandonment(&self, name: &LargeEditName, digest: Hash) -> bool {
        self.all.get(name).is_some_and(|it| !it.is_given_up && it.late_abandonment != Some(digest))
    }

    pub(super) fn note_fragment(&mut self, name: LargeEditName, count: u16, epoch: u64, place: Place) {
        self.change(name, |it| {
            it.count = Some(count);
            it.epochs.insert(epoch);
            match it.places.iter_mut().find(|(log, _)| *log == place.0) {
                Some((_, position)) => *position = place.1.max(*position),
                None => it.places.push(place),
            }
        });
    }

    pub(super) fn note_merged(&mut self, name: LargeEditName) {
        self.change(name, |it| (it.is_finished, it.passed) = (true, BTreeSet::new()));
    }

    pub(super) fn note_given_up(&mut self, name: LargeEditName) {
        self.change(name, |it| it.is_given_up = true);
    }

    pub(super) fn note_interrupted(&mut self, name: LargeEditName) {
        self.change(name, |it| it.is_interrupted = true);
    }

    /// These fragments count, and have brought the board nothing.
    pub(super) fn note_passed(&mut self, name: LargeEditName, indexes: impl IntoIterator<Item = u16>) {
        self.change(name, |it| {
            it.passed.extend(indexes.into_iter().filter(|_| !it.is_finished));
            if it.count.is_some_and(|count| it.passed.len() >= count.into()) {
                (it.is_finished, it.is_given_up) = (true, true);
            }
        });
    }

    pub(super) fn note_abandonment(&mut self, name: LargeEditName, epoch: u64, arrival: &Arrival) {
        self.change(name, |it| {
            let is_late = it.precedes(arrival.place) && it.epochs.last() <= Some(&epoch);
            it.is_given_up |=
                !is_late || *it.late_abandonment.get_or_insert(arrival.digest) != arrival.digest;
        });
    }

    /// Call it for each place of a record, since a mere copy is never opened.
    pub(super) fn note_copy(&mut self, digest: &Hash, place: Place) {
        if let Some(&name) = self.late_abandonments.get(digest) {
            self.change(name, |it| it.is_given_up |= !it.precedes(place));
        }
    }

    fn change(&mut self, name: LargeEditName, change: impl FnOnce(&mut Ending)) {
        let ending = self.all.entry(name).or_default();
        change(ending);
        self.has_contested |= ending.is_finished && (ending.is_given_up || ending.is_interrupted);
        self.late_abandonments.extend(ending.late_abandonment.map(|digest| (digest, name)));
        self.unwritten.insert(name);
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::log::{Head, LogId};
    use tessellate_wire::{GroupId, RelayId, decode, encode};

    use super::*;
    use crate::board::replica::Replica;

    #[test]
    fn a_large_edit_precedes_the_rest_of_its_log_under_the_logs_new_name() {
        let (log, end) =
            (LogId { relay: RelayId::ALL[0], run: 1 }, Head { position: 2, hash: Hash([2; 32]) });
        let (branch, name) = (log.branch(&end.hash), decode(&encode(&end.hash)).unwrap());
        let (mut replica, mut renaming) = (Replica::new(GroupId([0; 32]).first_board()), Renaming::default());
        replica.endings.note_fragment(name, 2, 0, (log, 2));
        replica.endings.note_merged(name);
        renaming.follow_starts(&vec![(log, end)], &vec![(branch, end)]);
        replica.rename(&renaming);
        assert_eq!([branch, log].map(|log| replica.endings.all[&name].precedes((log, 3))), [true, false]);
    }
}
