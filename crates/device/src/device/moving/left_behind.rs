//! The one comparison of a moved board with its new copy. It drives every pass, and so decides whether a purge may go on.

use std::collections::VecDeque;

use tessellate_wire::{BlobId, BoardId};

use super::Device;
use super::blobs::Item;
use super::detaching::invalid;
use crate::device::versions::VersionsLeft;
use crate::document::{Catalogue, Luggage};
use crate::{Document, Error, Store, VersionError, VersionId};

#[derive(Default)]
pub(super) struct LeftBehind {
    edits: Option<Vec<u8>>,
    /// Their guids. Each is a board of its own, and is compared in turn.
    pub subdocuments: Vec<String>,
    /// Versions come first, or a snapshot would forget the removed attachments that they hold.
    uploads: VecDeque<Item>,
    deleted_versions: Vec<VersionId>,
    removed_attachments: Vec<BlobId>,
    restored_attachments: Vec<BlobId>,
}

pub(super) fn closed_versions() -> Error {
    invalid(
        "the board has versions that this user cannot take along; a member who sees them must open them to newcomers, \
         delete them or move the board",
    )
}

impl<S: Store, D: Document> Device<S, D> {
    /// Both boards must be synced. If the pass `is_last`, it relies on no upload that another device has begun, and
    /// fails if there is something that this one cannot bring.
    pub(super) fn left_behind(
        &mut self,
        [old, new]: [BoardId; 2],
        is_last: bool,
    ) -> Result<LeftBehind, Error> {
        let mut left = LeftBehind::default();
        if let (Some(from), Some(to)) = (self.boards[&old].state(), self.boards[&new].state()) {
            (left.edits, left.subdocuments) = (to.news_in(&from.encode_with(&[]))?, from.subdocuments());
        }
        let VersionsLeft { to_copy, has_closed, deleted } = self.versions_left([old, new]);
        if is_last && has_closed {
            return Err(closed_versions());
        }
        (left.uploads, left.deleted_versions) = (to_copy.into_iter().map(Item::Version).collect(), deleted);
        let [from, to] = [old, new].map(|id| self.catalogue(id));
        for (blob, is_removed) in from.noted_attachments() {
            let is_kept = match is_removed {
                true => self.is_in_version(old, blob),
                false => !self.boards[&old].has_released(blob),
            };
            if is_kept && !self.boards[&new].has_released(blob) && !to.has_arrived(Luggage::Attachment(blob))
            {
                left.uploads.push_back(Item::attachment(blob));
            }
        }
        left.uploads.retain(|item| is_last || !to.expects(item.luggage()));
        for (blob, is_removed) in to.noted_attachments() {
            let [is_gone_there, is_gone_here] = [old, new].map(|id| self.boards[&id].has_released(blob));
            // A snapshot of the old board keeps only the release.
            let is_newer =
                from.has_last_word(blob, &to) || !from.has_attachment(&blob) && !to.has_restored(&blob);
            // One that only versions hold is released once it has arrived, since guests must not get it.
            let is_only_held = is_removed && to.has_arrived(Luggage::Attachment(blob));
            if !is_gone_here && (is_gone_there && is_newer || is_only_held) {
                left.removed_attachments.push(blob);
            } else if is_removed && is_newer && from.has_restored(&blob) && self.is_in_version(new, blob) {
                left.restored_attachments.push(blob);
            }
        }
        Ok(left)
    }

    /// Returns what has to be fetched first.
    pub(super) fn bring_over(
        &mut self,
        [_, new]: [BoardId; 2],
        left: LeftBehind,
    ) -> Result<VecDeque<Item>, Error> {
        if let Some(update) = left.edits {
            self.take_edit(new, update.into(), false);
        }
        for version in left.deleted_versions {
            self.delete_version(new, version)?;
        }
        for blob in left.removed_attachments {
            self.remove_attachment(new, blob)?;
        }
        if !left.restored_attachments.is_empty() {
            self.restore_attachments(new, &left.restored_attachments);
        }
        Ok(left.uploads)
    }

    /// Call it once the uploads have ended. Returns false while a version may yet be refused.
    pub(super) fn note_arrivals(&mut self, new: BoardId, sent: &mut Vec<Luggage>) -> Result<bool, Error> {
        let (mut notes, unsaved) = (Catalogue::default(), self.unsaved_versions());
        let mut is_refused = false;
        for luggage in sent.iter().copied() {
            match luggage {
                Luggage::Version(id) if unsaved.contains(&id) => return Ok(false),
                Luggage::Version(id) if self.take_version_refusal(new, id) => is_refused = true,
                _ => notes.merge(Catalogue::arriving(luggage)),
            }
        }
        if is_refused {
            return Err(VersionError::Refused.into());
        }
        sent.clear();
        self.edit_catalogue(new, notes);
        Ok(true)
    }
}
