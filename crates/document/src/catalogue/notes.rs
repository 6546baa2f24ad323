//! What devices write in a catalogue about attachments.
//!
//! A version's maker says what it holds, by naming the attachments that have come and gone since the last version.
//! A removal's own tick cannot, since the remover may not know of every version.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use tessellate_wire::hold::Hold;
use tessellate_wire::{BlobId, Rng, Set};

use super::departures::{Departures, ListName};
use super::{Catalogue, Entry, Ticks, VersionId};

/// A version of release 0.6 that is made this soon after a removal, and without knowledge of it, holds the attachment.
const REMOVAL_SPREADS_S: u64 = 60;
/// In place of an attachment's first tick, until a version is made with it. Its author may not know the last version.
const IN_NO_VERSION: u64 = u64::MAX;
/// The end of an absence that no restore has ended.
pub(super) const LASTING: u64 = u64::MAX;
/// Ends the id of a version whose maker has named the removals that it knew of. Release 0.6 did not.
const NAMES_REMOVALS: [u8; 4] = [0x5e, 0xe7, 0xa1, 0x07];
/// The ticks that a version skips for a forgotten removal. One that has missed it has seldom skipped as many.
const TICKS_PER_FORGOTTEN: u64 = 16;
/// Removals of one second have one tick, so a version skips one for each further removal, up to this many.
const MAX_SAME_SECOND: u64 = 8;
/// So much of a removal's date is in the key that names its restore, or two that follow theirs equally soon would clash.
const DATE_BITS: u32 = 30;

/// What a version's maker says of the attachments that it holds.
pub struct Holding {
    pub tick: u64,
    pub list: ListName,
    pub notes: Catalogue,
}

impl VersionId {
    pub fn generate(rng: &mut Rng) -> VersionId {
        let mut id: [u8; 16] = rng.random();
        *id.last_chunk_mut().expect("ids are longer") = NAMES_REMOVALS;
        VersionId(id)
    }

    pub(super) fn names_removals(&self) -> bool {
        self.0.ends_with(&NAMES_REMOVALS)
    }
}

impl Ticks {
    /// No version after this tick holds the attachment.
    fn absent_after(&self) -> Option<u64> {
        self.absences.iter().find(|(_, last)| **last == LASTING).map(|(removal, _)| *removal)
    }

    /// Notes in a removal which restore it follows. That is an absence which ends before it begins, and so covers no
    /// version. Folds keep it while any version holds the attachment.
    fn naming_its_restore(mut self) -> Ticks {
        let gap = (self.removed - self.restored).min(u32::MAX.into());
        let date = self.removed % (1 << DATE_BITS);
        self.absences.insert(u64::MAX - (gap << DATE_BITS | date), self.removed);
        self
    }

    /// Whether the last restore was unknown to all who have removed it since. The document then keeps the restore's
    /// copy, since they have deleted only the original. A closed board names no restore, so its removal stands.
    fn is_removed_unawares(&self) -> bool {
        let named =
            self.absences.iter().filter(|(key, removal)| **key > u64::MAX / 2 && **removal > self.restored);
        let mut named =
            named.map(|(key, removal)| (*removal, removal.saturating_sub((u64::MAX - key) >> DATE_BITS)));
        named.clone().any(|(removal, _)| removal == self.removed)
            && named.all(|(_, known)| known < self.restored)
    }

    fn with_absence_ending(mut self, last: u64) -> Ticks {
        self.absences.values_mut().filter(|end| **end == LASTING).for_each(|end| *end = last);
        self
    }
}

impl Catalogue {
    /// Says that no version so far holds a new attachment.
    pub fn adding(blob: BlobId) -> Catalogue {
        Catalogue::of_attachments([(blob, Ticks { added: IN_NO_VERSION, ..Ticks::default() })])
    }

    /// Whether an update says nothing else.
    pub fn is_only_adding(update: &[u8]) -> bool {
        // Most have blocks, and need not be read.
        if update.first() != Some(&0) {
            return false;
        }
        let mut notes = Catalogue::default();
        for blob in Catalogue::in_update(update).unwrap_or_default().attachments.into_keys() {
            notes.merge(Catalogue::adding(blob));
        }
        !notes.is_empty() && notes.into_update() == update
    }

    /// For a new version with this content.
    pub fn holding(&self, content: &[u8], unix_s: u64, spent: &Set<BlobId>) -> Holding {
        let departures = self.departures(spent);
        let tick = self.next_tick(unix_s, &departures);
        let (list, mut notes) = departures.into_list(tick);
        notes.merge(self.holding_from(tick, spent));
        notes.merge(self.marking(tick, content, spent));
        Holding { tick, list, notes }
    }

    /// It follows only what its maker knows, so that it mostly precedes the removals that that has missed. A catalogue
    /// without versions has forgotten its ticks, and starts again from the date.
    ///
    /// Versions of one tick hold the same attachments, so makers that know of different removals avoid each other's.
    fn next_tick(&self, unix_s: u64, departures: &Departures) -> u64 {
        let all = self.notes().flat_map(|(_, it)| it.absences.values().chain([&it.added, &it.removed]));
        let ticks = all.copied().filter(|tick| ![IN_NO_VERSION, LASTING].contains(tick));
        let least = if self.versions.is_empty() { unix_s } else { 0 };
        let last = ticks.fold(self.last_version_tick().max(departures.after_tick), u64::max);
        let next = last.saturating_add(departures.dated.clamp(1, MAX_SAME_SECOND));
        // However many are forgotten, they must not take it past a removal that is made now.
        let room = unix_s.saturating_add(REMOVAL_SPREADS_S).saturating_sub(next);
        (next + (departures.undated * TICKS_PER_FORGOTTEN).min(room)).max(least)
    }

    /// Says that the version with this tick holds the attachments that are on the board now, and no others.
    fn holding_from(&self, tick: u64, spent: &Set<BlobId>) -> Catalogue {
        let last_explicit = self.explicit_ticks().last().copied().unwrap_or(0);
        let noted = self.notes().map(|(blob, known)| {
            let mut ticks = known.clone();
            if !ticks.is_removed() {
                // A restore leaves open an absence that it has not heard of.
                ticks = Ticks { added: ticks.added.min(tick), ..ticks }.with_absence_ending(last_explicit);
            } else if ticks.absent_after().is_none() {
                ticks.absences.insert(ticks.removed, LASTING);
            }
            (*blob, ticks)
        });
        // A snapshot has forgotten the notes of these, and members who were there before it have not.
        let forgotten = spent
            .iter()
            .filter(|blob| blob.version_epoch().is_none() && !self.attachments.contains_key(blob));
        let gone =
            Ticks { added: IN_NO_VERSION, removed: 1, restored: 0, absences: [(tick - 1, LASTING)].into() };
        Catalogue::of_attachments(noted.chain(forgotten.map(|blob| (*blob, gone.clone())))).beyond(self)
    }

    /// Whether a restore of the attachment stands, also against removals that have missed it and are not yet mended.
    pub fn has_brought_back(&self, blob: &BlobId) -> bool {
        self.has_restored(blob) || self.attachments.get(blob).is_some_and(Ticks::is_removed_unawares)
    }

    /// Says that the attachment has left the board.
    pub fn removing(&self, blob: BlobId, unix_s: u64) -> Catalogue {
        let known = self.attachments.get(&blob);
        let ticks = known.cloned().unwrap_or_default();
        let removed = self
            .last_version_tick()
            .max(ticks.restored.saturating_add(1))
            .max(unix_s.saturating_add(REMOVAL_SPREADS_S));
        let note = (!ticks.is_removed()).then_some(Ticks { removed, ..ticks });
        let note = if known.is_some() { note.map(Ticks::naming_its_restore) } else { note };
        Catalogue::of_attachments(note.map(|note| (blob, note)))
    }

    /// Moves each removal behind the versions whose makers did not know of it, and each addition ahead of those that name it.
    pub fn mended(mut self) -> Catalogue {
        for ticks in self.attachments.values_mut().filter(|ticks| ticks.is_removed_unawares()) {
            ticks.restored = ticks.removed;
        }
        self.honour_marks();
        self.honour_departures();
        let explicit = self.explicit_ticks();
        for ticks in self.attachments.values_mut().filter(|ticks| ticks.is_removed()) {
            let last = explicit.range(..=ticks.absent_after().unwrap_or(u64::MAX)).next_back();
            if let Some(last) = last.filter(|last| **last >= ticks.added) {
                ticks.removed = ticks.removed.max(*last);
            }
        }
        self
    }

    /// Those of the released blobs that it keeps. A device that has loaded the snapshot which released an attachment
    /// has no note of the removal, so the release stands for one.
    pub fn kept_among(mut self, released: impl IntoIterator<Item = BlobId>) -> Vec<BlobId> {
        let mut released = Vec::from_iter(released);
        for blob in released.iter().filter(|blob| blob.version_epoch().is_none()) {
            self.attachments.entry(*blob).and_modify(|ticks| ticks.removed = ticks.removed.max(1));
        }
        let catalogue = self.mended();
        released.retain(|blob| catalogue.keeps(blob));
        released
    }

    /// What a fold's catalogue must be told so that it keeps these spent blobs for the same versions as this one.
    pub fn needed_by(&self, folded: &Catalogue, spent: impl Iterator<Item = BlobId>) -> Catalogue {
        let mut needed = Catalogue::default();
        for (blob, ticks) in spent.filter_map(|blob| Some((blob, self.attachments.get(&blob)?))) {
            let Some(theirs) = folded.attachments.get(&blob).filter(|_| folded.keeps(&blob)) else {
                if self.keeps(&blob) {
                    needed.attachments.insert(blob, ticks.clone());
                    needed.versions.extend(self.holders(ticks).map(|(blob, it)| (*blob, it.clone())));
                }
                continue;
            };
            let lacks_holder = || folded.holders(ticks).any(|(_, version)| !theirs.span(version));
            if theirs.is_removed() && (theirs.is_removed_unawares() && !ticks.is_removed() || lacks_holder())
            {
                needed.attachments.insert(blob, ticks.clone());
            }
        }
        needed.beyond(folded)
    }

    /// Whether the blob is one of its versions, or an attachment that it has seen added and not removed.
    pub fn shows(&self, blob: &BlobId) -> bool {
        self.versions.contains_key(blob) || self.attachments.get(blob).is_some_and(|ticks| ticks.removed == 0)
    }

    pub fn first_attachment(&self) -> Option<BlobId> {
        self.attachments.keys().next().copied()
    }

    /// The removed attachments that a version holds.
    pub fn held_by(&self, version: &Entry) -> Vec<BlobId> {
        let held = self.attachments.iter().filter(|(_, ticks)| ticks.is_removed() && ticks.span(version));
        held.map(|(blob, _)| *blob).collect()
    }

    /// The removed attachments that `change` would have brought back, as far as versions still hold them.
    pub fn restorable_by(&self, change: &Catalogue) -> Vec<BlobId> {
        let restored = change.attachments.keys().filter(|blob| change.has_restored(blob));
        self.holds_on(&Vec::from_iter(restored.copied())).into_keys().collect()
    }

    pub fn holds_on(&self, blobs: &[BlobId]) -> BTreeMap<BlobId, Hold> {
        blobs.iter().filter_map(|blob| Some((*blob, self.hold_on(*blob)?))).collect()
    }

    /// Undoes their removal.
    pub fn restoring(&self, blobs: &[BlobId]) -> Catalogue {
        let last = self.last_version_tick();
        Catalogue::of_attachments(blobs.iter().filter_map(|blob| {
            let mut ticks = self.attachments.get(blob)?.clone().with_absence_ending(last);
            ticks.absences.extend((last > ticks.removed).then_some((ticks.removed, last)));
            Some((*blob, Ticks { restored: ticks.removed, ..ticks }))
        }))
    }

    fn holders(&self, ticks: &Ticks) -> impl Iterator<Item = (&BlobId, &Entry)> {
        self.versions.iter().filter(|(_, version)| ticks.span(version))
    }

    fn last_version_tick(&self) -> u64 {
        self.versions.values().map(|version| version.tick).max().unwrap_or(0)
    }

    /// Those of the versions whose makers have named the removals that they knew of.
    fn explicit_ticks(&self) -> BTreeSet<u64> {
        self.versions.values().filter(|it| it.id.names_removals()).map(|it| it.tick).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tessellate_wire::Hash;

    use super::*;

    #[test]
    fn a_version_puts_a_forgotten_attachment_in_no_earlier_one() {
        let (id, released) = (VersionId::generate(&mut Rng::seed_from_u64(1)), BlobId::Long([7; 32]));
        let earlier = Entry { is_uploaded: true, id, tick: 10, unix_s: 10, bytes: 1, name: None };
        let mut catalogue =
            Catalogue::of_version(BlobId::of(Hash([1; 32]), BlobId::version_stream(1)), earlier);
        catalogue.merge(catalogue.holding_from(11, &Set::from_iter([released])));
        assert!(catalogue.attachments.contains_key(&released) && !catalogue.mended().keeps(&released));
    }

    #[test]
    fn forgotten_removals_take_no_version_past_a_removal_that_is_made_with_it() {
        let spent = Set::from_iter((0..200).map(|number| BlobId::Long([number; 32])));
        let (catalogue, blob) = (Catalogue::default(), BlobId::Long([255; 32]));
        assert!(
            catalogue.holding(&[], 10, &spent).tick
                <= catalogue.removing(blob, 10).attachments[&blob].removed
        );
    }
}
