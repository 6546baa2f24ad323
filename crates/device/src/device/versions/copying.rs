//! Taking a board's versions along to another group.

use std::collections::BTreeSet;

use tessellate_wire::{BlobId, BoardId, Map, UserId};

use super::Device;
use crate::document::{Catalogue, Entry, Luggage};
use crate::{Document, Store, VersionId};

/// A version that the new board lacks.
pub(crate) struct VersionToCopy {
    pub blob: BlobId,
    pub entry: Entry,
    /// It is for the users who have joined the new group by this epoch.
    epoch: u64,
}

#[derive(Default)]
pub(crate) struct VersionsLeft {
    pub to_copy: Vec<VersionToCopy>,
    /// Some are closed to this user, or to a user who has joined the new group before it.
    pub has_closed: bool,
    /// Those that the new board still lists, if this user may delete them there.
    pub deleted: Vec<VersionId>,
}

impl<S: Store, D: Document> Device<S, D> {
    /// Nobody gets to see a version that was closed to it, and no guest sees any.
    pub(in crate::device) fn versions_left(&mut self, [old, new]: [BoardId; 2]) -> VersionsLeft {
        let [there, here] = [old, new].map(|id| self.joinings(id));
        let (known, own, newest) = (self.catalogue(new), self.own_joining(new), self.core.epoch(new.group));
        let (mut left, first_seen) = (VersionsLeft::default(), self.own_joining(old));
        let unseen = self.unseen_versions(new);
        for (blob, entry) in self.seen_versions(old) {
            let sees = |joined: u64| blob.version_epoch() >= Some(joined);
            // A copy that nobody there can see is of no use.
            let is_needed_again = unseen.contains(&entry.id) && sees(first_seen);
            if known.has_arrived(Luggage::Version(entry.id)) && !is_needed_again {
                continue;
            }
            let outsiders = here.iter().filter(|(user, _)| !there.get(user).copied().is_some_and(sees));
            let epoch = outsiders.map(|(_, joined)| joined.checked_sub(1)).fold(newest, Option::min);
            match epoch.filter(|epoch| *epoch >= own && sees(first_seen)) {
                Some(epoch) => left.to_copy.push(VersionToCopy { blob, entry, epoch }),
                None => left.has_closed = true,
            }
        }
        if self.check_admin(new).is_ok() {
            let (from, listed) = (self.catalogue(old), self.versions_since(new, own).into_iter());
            left.deleted = listed.map(|(_, entry)| entry.id).filter(|id| from.has_deleted(*id)).collect();
        }
        left
    }

    /// Whether a member may see a version that this user may not.
    pub(in crate::device) fn has_closed_versions(&mut self, id: BoardId) -> bool {
        self.count_closed_versions(id).get(&self.user()).is_some_and(|count| *count > 0)
    }

    /// For each member: of how many epochs it may not see the versions.
    pub(in crate::device) fn count_closed_versions(&mut self, id: BoardId) -> Map<UserId, usize> {
        let epochs =
            BTreeSet::from_iter(self.seen_versions(id).iter().filter_map(|(it, _)| it.version_epoch()));
        self.joinings(id).into_iter().map(|(user, joined)| (user, epochs.range(..joined).count())).collect()
    }

    /// It keeps its id, its date and its place among the attachments.
    pub(in crate::device) fn copy_version(&mut self, new: BoardId, version: VersionToCopy, content: Vec<u8>) {
        // A restart forgets what the pass has sent.
        let is_sent = |it: &Entry| it.id == version.entry.id;
        if !(self.catalogue(new).versions.values().any(is_sent)
            && self.unsaved_versions().contains(&version.entry.id))
        {
            let entry = Entry { is_uploaded: false, ..version.entry };
            self.begin_upload(new, version.epoch, content, entry, Catalogue::default());
        }
    }

    /// Those that some member may see.
    fn seen_versions(&mut self, id: BoardId) -> Vec<(BlobId, Entry)> {
        let earliest = self.joinings(id).into_values().min().unwrap_or(0);
        self.versions_since(id, earliest)
    }

    /// Those whose only readers have left.
    fn unseen_versions(&mut self, id: BoardId) -> BTreeSet<VersionId> {
        let [all, seen] = [self.versions_since(id, 0), self.seen_versions(id)]
            .map(|listed| BTreeSet::from_iter(listed.into_iter().map(|(_, entry)| entry.id)));
        &all - &seen
    }

    fn joinings(&mut self, id: BoardId) -> Map<UserId, u64> {
        self.core.membership.joinings(&mut self.core.context, id.group)
    }
}
