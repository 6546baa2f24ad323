//! A board's *catalogue*: its versions, and which attachments they hold.
//!
//! It follows an update's Yjs content, where libraries stop reading, and merges as updates do. So it is saved, synced
//! and carried in snapshots like any edit. A version ends when its blob is released.
//!
//! Only apps know where a document names its attachments. So a version holds those that were on the board when it was
//! made, by *ticks*, which are a logical clock. Writers of all releases must fold a catalogue to the same bytes, so this
//! file's rules are fixed. What devices write in it is in [`notes`].

mod departures;
mod endings;
mod marks;
mod moving;
mod notes;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::hold::Hold;
use tessellate_wire::{BlobId, Set, UserId, byte_string};

pub use self::moving::Luggage;
pub use self::notes::Holding;
use super::BadUpdate;
use super::reader::{CATALOGUE_MARK, Piece, Reader};
use super::union::Union;

byte_string!(
    /// Names a version within its board.
    VersionId, 16
);

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalogue {
    /// A version that is opened to newcomers gets a second blob, which replaces the first.
    pub versions: BTreeMap<BlobId, Entry>,
    attachments: BTreeMap<BlobId, Ticks>,
}

/// Of two entries for one blob, the greater counts.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Entry {
    /// Until then it is not listed. But it holds attachments, and spares other writers an automatic version.
    pub is_uploaded: bool,
    pub id: VersionId,
    pub tick: u64,
    pub unix_s: u64,
    pub bytes: u64,
    /// With the user who gave it. `None` if the version is automatic.
    pub name: Option<(String, UserId)>,
}

/// When each thing last happened to an attachment. Zero if it has not, or not since release 0.5.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
struct Ticks {
    /// That of the first version which was made with it.
    added: u64,
    removed: u64,
    /// That of the last removal which a restore has undone.
    restored: u64,
    /// For each removal, the tick of the last version that is without the attachment.
    absences: BTreeMap<u64, u64>,
}

impl Ticks {
    fn is_removed(&self) -> bool {
        self.removed > self.restored
    }

    fn span(&self, version: &Entry) -> bool {
        let was_absent = |(removal, last): (&u64, &u64)| *removal < version.tick && version.tick <= *last;
        (self.added..=self.removed).contains(&version.tick) && !self.absences.iter().any(was_absent)
    }
}

impl Catalogue {
    pub fn in_update(update: &[u8]) -> Result<Catalogue, BadUpdate> {
        let mut found = Catalogue::default();
        Reader::new(update).update(|piece| {
            if let Piece::Catalogue(catalogue) = piece {
                found = catalogue;
            }
        })?;
        Ok(found)
    }

    /// An app may pass on an update of another board, whose versions are not this one's.
    pub fn strip_from(update: &mut Bytes) {
        if update.windows(CATALOGUE_MARK.len()).any(|bytes| bytes == CATALOGUE_MARK)
            && Catalogue::in_update(update).is_ok_and(|catalogue| !catalogue.is_empty())
        {
            *update = super::with_catalogue(update, Catalogue::default()).into();
        }
    }

    /// Takes the other versions off an update's list. They stay as drafts, which hold their attachments and give way
    /// to any listing. Without a name, none is ended for want of its maker.
    pub fn listing_only(update: Vec<u8>, is_held: impl Fn(BlobId) -> bool) -> Vec<u8> {
        let mut catalogue = Catalogue::in_update(&update).unwrap_or_default();
        let others =
            catalogue.versions.iter_mut().filter(|(blob, entry)| entry.is_uploaded && !is_held(**blob));
        let unlisted = others.map(|(_, entry)| (entry.is_uploaded, entry.name) = (false, None)).count();
        if unlisted > 0 { super::with_catalogue(&update, catalogue) } else { update }
    }

    pub fn into_update(self) -> Vec<u8> {
        Union { catalogue: self, ..Union::default() }.encode()
    }

    pub fn of_version(blob: BlobId, entry: Entry) -> Catalogue {
        Catalogue { versions: [(blob, entry)].into(), ..Catalogue::default() }
    }

    fn of_attachments(attachments: impl IntoIterator<Item = (BlobId, Ticks)>) -> Catalogue {
        Catalogue { attachments: attachments.into_iter().collect(), ..Catalogue::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.versions.is_empty() && self.attachments.is_empty()
    }

    pub fn merge(&mut self, other: Catalogue) {
        for (blob, entry) in other.versions {
            if self.versions.get(&blob).is_none_or(|known| *known < entry) {
                self.versions.insert(blob, entry);
            }
        }
        for (blob, Ticks { added, removed, restored, absences }) in other.attachments {
            let known = self.attachments.entry(blob).or_default();
            known.added = [added, known.added].into_iter().filter(|tick| *tick > 0).min().unwrap_or(0);
            known.removed = removed.max(known.removed);
            known.restored = restored.max(known.restored);
            for (removal, last) in absences {
                // The first of two restores has ended it.
                known.absences.entry(removal).and_modify(|known| *known = last.min(*known)).or_insert(last);
            }
        }
    }

    /// What merging it would change in `other`.
    pub fn beyond(mut self, other: &Catalogue) -> Catalogue {
        self.merge(other.clone());
        self.versions.retain(|blob, entry| other.versions.get(blob) != Some(entry));
        self.attachments.retain(|blob, ticks| other.attachments.get(blob) != Some(ticks));
        self
    }

    /// Forgets the versions whose blobs are `spent`.
    pub fn without(mut self, spent: &Set<BlobId>) -> Catalogue {
        self.versions.retain(|blob, _| !spent.contains(blob) && blob.version_epoch().is_some());
        self
    }

    /// The same for a snapshot, which also forgets the removed attachments that it releases.
    pub fn pruned(self, spent: &Set<BlobId>) -> Catalogue {
        let Catalogue { versions, mut attachments } = self.without(spent);
        attachments.retain(|_, ticks| !ticks.is_removed() || versions.values().any(|it| ticks.span(it)));
        for ticks in attachments.values_mut() {
            ticks.absences.retain(|_, last| versions.values().any(|it| it.tick <= *last));
        }
        Catalogue { versions, attachments }
    }

    /// Whether relays must keep an attachment although it is spent.
    pub fn keeps(&self, blob: &BlobId) -> bool {
        self.has_restored(blob) || self.hold_on(*blob).is_some()
    }

    /// Without the notes of other attachments, which may be thousands and have no bearing on this one's.
    pub fn about(&self, blob: BlobId) -> Catalogue {
        // Marks and lists have short ids.
        let [[first, last], _] = BlobId::SPANS;
        let notes = self.attachments.range(first..=last).chain(self.attachments.get_key_value(&blob));
        let attachments = notes.map(|(id, ticks)| (*id, ticks.clone())).collect();
        Catalogue { versions: self.versions.clone(), attachments }
    }

    pub fn has_attachment(&self, blob: &BlobId) -> bool {
        self.attachments.contains_key(blob)
    }

    pub fn has_restored(&self, blob: &BlobId) -> bool {
        self.attachments.get(blob).is_some_and(|ticks| ticks.restored > 0 && !ticks.is_removed())
    }

    /// Who may read a removed attachment: those who may see any version that holds it.
    pub fn hold_on(&self, blob: BlobId) -> Option<Hold> {
        let ticks = self.attachments.get(&blob).filter(|ticks| ticks.is_removed())?;
        let holders = self.versions.iter().filter(|(_, version)| ticks.span(version));
        let epoch = holders.filter_map(|(blob, _)| blob.version_epoch()).max()?;
        Some(Hold { prefix: Hold::prefix_of(blob), removal: ticks.removed, epoch })
    }

    pub fn holds(&self) -> impl Iterator<Item = Hold> {
        self.attachments.keys().filter_map(|blob| self.hold_on(*blob))
    }
}
