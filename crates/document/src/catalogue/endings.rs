//! Why a version's blob was released. The release says only that the blob has ended, and a version may have several.
//!
//! Each reason is an empty note, which folds of every release keep.

use tessellate_wire::{BlobId, Hash};

use super::{Catalogue, Entry, Ticks, VersionId};

/// The note of a deletion has an id that begins with this, and ends with a hash of the version's.
const DELETED: [u8; 8] = *b"deleted ";

impl Catalogue {
    /// Ends the version also under blobs that the admin has not heard of.
    pub fn deleting(version: VersionId) -> Catalogue {
        Catalogue::of_attachments([(deletion_of(version), Ticks::default())])
    }

    pub fn has_deleted(&self, version: VersionId) -> bool {
        self.attachments.contains_key(&deletion_of(version))
    }

    /// Says that the blob is released as an unfinished upload.
    pub fn giving_up(blob: BlobId) -> Catalogue {
        Catalogue::of_attachments([(blob, Ticks::default())])
    }

    pub fn given_up(&self) -> impl Iterator<Item = BlobId> {
        self.versions.keys().copied().filter(|blob| self.has_given_up(blob))
    }

    fn has_given_up(&self, blob: &BlobId) -> bool {
        self.attachments.get(blob) == Some(&Ticks::default())
    }

    /// The version that one copy of a device has listed while another gave it up, unless it has a second blob.
    pub fn listed_and_given_up(&self, blob: BlobId) -> Option<Entry> {
        let entry = self.versions.get(&blob).filter(|it| it.is_uploaded && self.has_given_up(&blob))?;
        let blobs = self.versions.values().filter(|other| other.id == entry.id).count();
        (blobs == 1 && !self.has_deleted(entry.id)).then(|| entry.clone())
    }
}

pub(super) fn is_ending(note: &BlobId) -> bool {
    note.version_epoch().is_some() || note.bytes().starts_with(&DELETED)
}

fn deletion_of(version: VersionId) -> BlobId {
    empty_note(Hash::of("tessellate deleted version", &version))
}

/// An id that no release takes for an attachment's.
pub(super) fn empty_note(Hash(hash): Hash) -> BlobId {
    BlobId::Short([&DELETED, &hash[..8]].concat().try_into().expect("16 bytes"))
}
