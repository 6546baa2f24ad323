//! A board's *versions*: copies of it as it once was, each in a blob that its [catalogue](Catalogue) names.

mod attachments;
mod automatic;
mod copying;
mod giving_up;
mod making;
mod refused;
pub(super) mod turns;

use std::collections::BTreeMap;

use rand::RngExt;
use tessellate_wire::{BlobId, BoardId, Topic, UserId};

pub(crate) use self::copying::{VersionToCopy, VersionsLeft};
use super::Device;
use crate::blob::{self, Availability};
use crate::board::Board;
use crate::compression::expand;
use crate::document::{Catalogue, Entry};
use crate::membership::Role;
use crate::{BadUpdate, Document, EditId, Error, Store, VersionId};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Version {
    pub id: VersionId,
    /// `None` if it is automatic.
    pub name: Option<String>,
    /// The user who named it, by its own word.
    pub author: Option<UserId>,
    pub unix_s: u64,
    /// Compressed, as it counts against the quota.
    pub bytes: u64,
    /// Whether some of the group's members have joined too late to see it.
    pub is_closed_to_newcomers: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum VersionError {
    #[error("the board has no such version, or it is from before this user joined")]
    Unknown,
    #[error("the relays in reach do not supply this version")]
    Unavailable,
    #[error("relays have refused the version, as they do when the group's storage is full")]
    Refused,
    #[error("only an admin may delete a version or open it to newcomers")]
    NotAdmin,
    #[error("a version's name cannot be empty")]
    EmptyName,
    #[error("a board may have {0} named versions at most")]
    TooMany(usize),
}

impl<S: Store, D: Document> Device<S, D> {
    /// The versions of an open board that this writer may see, oldest first.
    pub fn versions(&mut self, id: BoardId) -> Result<Vec<Version>, Error> {
        let last_joined = self.core.membership.last_joined(&mut self.core.context, id.group);
        let describe = |(blob, Entry { id, unix_s, bytes, name, .. }): (BlobId, Entry)| {
            let (name, author) = name.unzip();
            Version {
                id,
                name,
                author,
                unix_s,
                bytes,
                is_closed_to_newcomers: blob.version_epoch() < last_joined,
            }
        };
        Ok(self.listed_versions(id)?.into_iter().map(describe).collect())
    }

    /// A version as one Yjs update. `None` while it is fetched: ask again after later turns.
    pub fn version(&mut self, id: BoardId, version: VersionId) -> Result<Option<Vec<u8>>, Error> {
        let content = match self.find_version(id, version) {
            Ok((blob, _)) => self.version_content(id, blob)?,
            Err(unknown) => Some(self.given_up_content(id, version).ok_or(unknown)?),
        };
        let Some(content) = content else { return Ok(None) };
        Ok(Some(self.board_state(id).ok_or(Error::NotMember)?.showable_of(content)?.into()))
    }

    /// Brings back a version's attachments, and returns the update that makes the board show the version. The caller
    /// makes an edit of that. `None` while the version is fetched, as above.
    pub fn prepare_restore(&mut self, id: BoardId, version: VersionId) -> Result<Option<Vec<u8>>, Error> {
        self.prepare_restore_sparing(id, version, None)
    }

    /// The same, for a board that has been kept as a version. It deletes nothing that was written after that one.
    pub fn prepare_restore_sparing(
        &mut self,
        id: BoardId,
        version: VersionId,
        kept_as: Option<VersionId>,
    ) -> Result<Option<Vec<u8>>, Error> {
        let (blob, entry) = self.find_version(id, version)?;
        let Some(content) = self.version_content(id, blob)? else { return Ok(None) };
        let kept = match kept_as.map(|kept| self.version(id, kept)).transpose()? {
            Some(None) => return Ok(None),
            fetched => fetched.flatten(),
        };
        let client = self.core.context.rng.random();
        let update = self.board_state(id).ok_or(Error::NotMember)?.restoring_update(
            &content,
            kept.as_deref(),
            client,
        )?;
        self.restore_attachments(id, &self.catalogue(id).held_by(&entry));
        Ok(Some(update))
    }

    /// For an admin. Relays free the version, and the attachments that it alone holds, after the next snapshot.
    pub fn delete_version(&mut self, id: BoardId, version: VersionId) -> Result<EditId, Error> {
        self.check_admin(id)?;
        self.find_version(id, version)?;
        self.edit_catalogue(id, Catalogue::deleting(version));
        Ok(self.end_versions(id, |_, entry| entry.id == version).expect("it has just been found"))
    }

    fn check_admin(&self, id: BoardId) -> Result<(), Error> {
        self.check_writable(id)?;
        let role = self.core.membership.group(id.group).and_then(|info| info.role);
        if role == Some(Role::Admin) { Ok(()) } else { Err(VersionError::NotAdmin.into()) }
    }

    pub(super) fn catalogue(&self, id: BoardId) -> Catalogue {
        self.boards.get(&id).map(Board::catalogue).unwrap_or_default()
    }

    fn catalogue_about(&self, id: BoardId, blob: BlobId) -> Catalogue {
        self.boards.get(&id).map(|board| board.catalogue_about(blob)).unwrap_or_default()
    }

    fn own_joining(&mut self, id: BoardId) -> u64 {
        self.core.membership.joined(&mut self.core.context, id.group).unwrap_or(u64::MAX)
    }

    fn listed_versions(&mut self, id: BoardId) -> Result<Vec<(BlobId, Entry)>, Error> {
        self.check_writable(id)?;
        let joined = self.own_joining(id);
        Ok(self.versions_since(id, joined))
    }

    /// Those that a user may see who has joined in this epoch.
    fn versions_since(&self, id: BoardId, joined: u64) -> Vec<(BlobId, Entry)> {
        let catalogue = self.catalogue(id);
        let date = self.core.context.calendar.date();
        let surplus = date.map(|date| automatic::surplus(&catalogue, date)).unwrap_or_default();
        let has_ended = |blob, entry: &Entry| surplus.contains(blob) || catalogue.has_deleted(entry.id);
        let all = catalogue.versions.iter().filter(|(blob, entry)| !has_ended(*blob, entry));
        // Blobs sort by their epochs, so each version is left with the one that the most members may read.
        let open = all.filter(|(blob, entry)| entry.is_uploaded && blob.version_epoch() >= Some(joined));
        let by_id: BTreeMap<_, _> = open.map(|(blob, entry)| (entry.id, (*blob, entry.clone()))).collect();
        let mut listed = Vec::from_iter(by_id.into_values());
        listed.sort_by_key(|(_, entry)| (entry.unix_s, entry.tick));
        listed
    }

    fn find_version(&mut self, id: BoardId, version: VersionId) -> Result<(BlobId, Entry), Error> {
        let found = self.listed_versions(id)?.into_iter().find(|(_, entry)| entry.id == version);
        Ok(found.ok_or(VersionError::Unknown)?)
    }

    fn version_content(&mut self, id: BoardId, blob: BlobId) -> Result<Option<Vec<u8>>, Error> {
        let Some(compressed) = self.compressed_version(id, blob)? else { return Ok(None) };
        Ok(Some(expand(&compressed).ok_or(BadUpdate::from("the version cannot be expanded"))?))
    }

    fn compressed_version(&mut self, id: BoardId, blob: BlobId) -> Result<Option<Vec<u8>>, Error> {
        let topic = Topic::Blob(id, blob);
        if self.downloads.contains_key(&topic) {
            return Ok(None);
        }
        match blob::request(&mut self.core.context, topic) {
            Availability::Stored(content) => {
                self.core.note_attachment_read(topic);
                Ok(Some(content))
            }
            Availability::Fetching => Ok(None),
            Availability::NotFound(_) => Err(VersionError::Unavailable.into()),
        }
    }
}
