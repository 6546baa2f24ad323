//! What a board takes along to another group.

use serde::Serialize;
use tessellate_wire::{BlobId, Hash};

use super::endings::empty_note;
use super::{Catalogue, Ticks, VersionId};

/// Something that is uploaded to the new board, under the name that it had on the old one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub enum Luggage {
    Version(VersionId),
    Attachment(BlobId),
}

impl Catalogue {
    /// Says that relays have saved it for this board. An entry is made as an upload begins, and folds forget it once
    /// the version is thinned or the attachment removed. This note stays.
    pub fn arriving(luggage: Luggage) -> Catalogue {
        Catalogue::of_attachments([(arrival_of(luggage), Ticks::default())])
    }

    pub fn has_arrived(&self, luggage: Luggage) -> bool {
        self.attachments.contains_key(&arrival_of(luggage))
            || matches!(luggage, Luggage::Version(id)
                if self.has_deleted(id) || self.versions.values().any(|it| it.id == id && it.is_uploaded))
    }

    /// Whether some device has begun to upload it.
    pub fn expects(&self, luggage: Luggage) -> bool {
        match luggage {
            Luggage::Version(id) => self.versions.values().any(|entry| entry.id == id),
            Luggage::Attachment(blob) => self.has_attachment(&blob),
        }
    }

    /// Each with whether it has been removed.
    pub fn noted_attachments(&self) -> Vec<(BlobId, bool)> {
        self.notes().map(|(blob, ticks)| (*blob, ticks.is_removed())).collect()
    }

    /// Whether its last removal or restore of an attachment comes after all that `other` knows of.
    pub fn has_last_word(&self, blob: BlobId, other: &Catalogue) -> bool {
        let last = |it: &Catalogue| it.attachments.get(&blob).map(|ticks| (ticks.removed, ticks.restored));
        last(self) > last(other)
    }

    /// Says which versions hold the attachment, as long as those keep their ticks.
    pub fn note_of(&self, blob: BlobId) -> Catalogue {
        Catalogue::of_attachments(self.attachments.get(&blob).map(|ticks| (blob, ticks.clone())))
    }
}

fn arrival_of(luggage: Luggage) -> BlobId {
    empty_note(Hash::of("tessellate arrival", &luggage))
}
