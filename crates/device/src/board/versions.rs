//! What an open board and its snapshots know of its versions.

use bytes::Bytes;
use tessellate_wire::hold::{Hold, MAX_BOARD_HOLDS, MAX_HOLDS};
use tessellate_wire::limits::MAX_RELEASES;
use tessellate_wire::{BlobId, Set};

use super::Board;
use super::content::Content;
use super::snapshot::Snapshot;
use crate::Document;
use crate::document::{Catalogue, Entry, Holding, with_catalogue};

/// What a version is made of.
pub(crate) struct BoardCopy {
    pub content: Vec<u8>,
    /// The last whose newcomers may see it.
    pub epoch: u64,
    pub holding: Holding,
}

/// Where an open board stands with its automatic versions.
#[derive(Default)]
pub(crate) struct Versioning {
    /// The date before which none is due.
    pub due_s: u64,
    /// It was edited while it was not synced, and so could get none.
    pub is_owed: bool,
    /// The board has been synced since it was opened.
    pub was_synced: bool,
    pub doubt: Option<Doubt>,
    pub held: Option<HeldCopy>,
}

/// Why the last sync cannot say what a copy of the board shows, or to whom. Another has begun.
#[derive(Clone, Copy)]
pub(crate) enum Doubt {
    /// Since this date. The connection may have died unnoticed, with others' edits unread.
    Slept(u64),
    Newcomer,
}

/// The board as it was before an edit, until the date is known and any doubt has ended.
pub(crate) struct HeldCopy {
    pub copy: BoardCopy,
    /// How many of other devices' edits it has.
    pub foreign_edits: u64,
}

impl<D: Document> Board<D> {
    /// Whether the sync that a doubt waits for has ended, or has got as far as the relays in reach let it.
    pub fn has_checked_doubt(&self) -> bool {
        self.versioning.doubt.is_none()
            || self.is_synced
            || self.has_all_in_reach() && self.witnesses.has_doubts()
    }

    pub fn catalogue(&self) -> Catalogue {
        self.full.as_ref().map(|full| full.content.catalogue()).unwrap_or_default()
    }

    /// Good only for questions about this blob.
    pub fn catalogue_about(&self, blob: BlobId) -> Catalogue {
        self.full
            .as_ref()
            .map(|full| full.content.part_of_catalogue(|all| all.about(blob)))
            .unwrap_or_default()
    }

    /// See [`Catalogue::listed_and_given_up`].
    pub fn wrongly_ended_version(&self, blob: BlobId) -> Option<Entry> {
        let content = &self.full.as_ref()?.content;
        let mut catalogue = content.state.catalogue().clone();
        // A release takes effect before the edits that came with it.
        content
            .unapplied_updates()
            .flat_map(|it| Catalogue::in_update(it))
            .for_each(|it| catalogue.merge(it));
        catalogue.listed_and_given_up(blob).filter(|_| self.has_released(blob))
    }

    pub fn given_up_versions(&self) -> Vec<BlobId> {
        self.full.iter().flat_map(|full| full.content.state.catalogue().given_up()).collect()
    }

    /// For a version that users who have joined by `epoch` may see.
    pub fn copy(&self, epoch: u64, unix_s: u64) -> Option<BoardCopy> {
        let content = &self.full.as_ref()?.content;
        let (catalogue, spent) = (content.catalogue(), content.replica.pending.all_spent());
        let content = content.shown().encode_version();
        Some(BoardCopy { holding: catalogue.holding(&content, unix_s, &spent), content, epoch })
    }

    /// Syncs afresh for the device's own sake. To the app a board that was synced stays so.
    pub fn sync_quietly(&mut self) {
        let stays_synced = self.is_synced || self.is_resumed;
        self.sync_again();
        self.is_resumed = stays_synced;
    }

    /// Like [`Board::synced_in`], but also while a board that has been followed ever since is asked about afresh.
    pub fn last_synced_in(&self) -> Option<u64> {
        self.synced_in().or(self.followed_since)
    }

    /// The board has every edit that was saved before this epoch. So it shows nothing that was deleted before a user
    /// who had joined by then did so. `None` unless it is synced.
    pub fn synced_in(&self) -> Option<u64> {
        self.is_synced.then(|| self.sync_began_in.max(self.witnesses.witnessed_epoch()).unwrap_or(0))
    }
}

impl<D> Content<D> {
    /// Without the versions that have ended, and [mended](Catalogue::mended).
    pub fn catalogue(&self) -> Catalogue {
        self.part_of_catalogue(Catalogue::clone)
    }

    fn part_of_catalogue(&self, part: impl Fn(&Catalogue) -> Catalogue) -> Catalogue {
        let mut catalogue = part(self.state.catalogue());
        self.interim.iter().for_each(|interim| catalogue.merge(part(interim.catalogue())));
        let spent = catalogue.versions.keys().copied().filter(|blob| self.replica.pending.has_spent(*blob));
        let spent = spent.collect();
        catalogue.without(&spent).mended()
    }

    /// The edit without which a snapshot would take attachments from a version, and one of those. Its bases have
    /// `freed` some for good.
    pub fn holds_lacked_by(&self, snapshot: &Snapshot, freed: &Set<BlobId>) -> Option<(Bytes, BlobId)> {
        let spent = snapshot.pending.spent.iter().filter(|blob| !freed.contains(blob));
        spent.clone().next()?;
        let needed = self.catalogue().needed_by(&snapshot.catalogue(), spent.copied());
        needed.first_attachment().map(|blob| (needed.into_update().into(), blob))
    }
}

/// Takes what has ended out of a fold's catalogue, and returns the rest.
pub(super) fn prune_catalogue(state: &mut Bytes, spent: &[BlobId]) -> Catalogue {
    let whole = Catalogue::in_update(state).unwrap_or_default();
    let pruned = whole.clone().pruned(&Set::from_iter(spent.iter().copied()));
    if pruned != whole {
        *state = with_catalogue(state, pruned.clone()).into();
    }
    pruned
}

impl Snapshot {
    /// The blobs that its notice releases, and the attachments that versions hold.
    pub fn releases_and_holds(&self) -> (Vec<BlobId>, Vec<Hold>) {
        let catalogue = self.catalogue();
        (self.freed_by(&catalogue).take(MAX_RELEASES).collect(), catalogue.holds().take(MAX_HOLDS).collect())
    }

    /// Those for which its notice has no room.
    pub fn further_holds(&self) -> Vec<Hold> {
        self.catalogue().holds().take(MAX_BOARD_HOLDS).skip(MAX_HOLDS).collect()
    }

    /// All the blobs that its notice may release.
    pub fn freed(&self) -> Set<BlobId> {
        if self.pending.spent.is_empty() {
            Set::default()
        } else {
            self.freed_by(&self.catalogue()).collect()
        }
    }

    fn freed_by(&self, catalogue: &Catalogue) -> impl Iterator<Item = BlobId> {
        self.pending.spent.iter().rev().filter(|blob| !catalogue.keeps(blob)).copied()
    }

    pub fn catalogue(&self) -> Catalogue {
        Catalogue::in_update(&self.state).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::Hash;

    use super::*;
    use crate::VersionId;

    /// A known issue.
    #[test]
    #[should_panic(expected = "relays are not told of all")]
    fn a_snapshot_names_every_attachment_that_versions_hold() {
        let blobs =
            Vec::from_iter((0..=MAX_BOARD_HOLDS).map(|number| BlobId::Long(Hash::of("file", &number).0)));
        let entry =
            Entry { is_uploaded: true, id: VersionId([1; 16]), tick: 1, unix_s: 1, bytes: 1, name: None };
        let mut catalogue =
            Catalogue::of_version(BlobId::of(Hash([1; 32]), BlobId::version_stream(1)), entry);
        blobs.iter().for_each(|blob| catalogue.merge(catalogue.removing(*blob, 2)));
        let (covers, streams, pending, retired, fragments) = Default::default();
        let snapshot =
            Snapshot { covers, streams, pending, state: catalogue.into_update().into(), retired, fragments };
        assert_eq!(snapshot.catalogue().holds().count(), blobs.len());
        let named = snapshot.releases_and_holds().1.len() + snapshot.further_holds().len();
        assert_eq!(named, blobs.len(), "relays are not told of all");
    }
}
