//! The rights of a record's author: now, or as they stood in an earlier epoch.

use tessellate_wire::federation::KeyCounts;
use tessellate_wire::record::Header;
use tessellate_wire::{BoardId, DeviceId};

use super::Replica;
use crate::Store;
use crate::context::Core;
use crate::membership::Authority;

impl Replica {
    /// One that knows nothing of later epochs or keys, and so judges alike on every device that has these.
    pub fn as_of(board: BoardId, epoch: u64, keys: KeyCounts) -> Replica {
        Replica { as_of: Some(epoch), keys: Some(keys), ..Replica::new(board) }
    }

    pub(super) fn known_keys<S: Store>(&self, core: &Core<S>) -> KeyCounts {
        self.keys.unwrap_or_else(|| core.context.config.federation.key_counts())
    }

    /// Whether a later epoch has changed how what the author sealed in `epoch` is judged.
    pub fn is_outdated_on<S: Store>(&self, core: &mut Core<S>, author: DeviceId, epoch: u64) -> bool {
        self.right(core, author, epoch)
            != core.membership.authority(&mut core.context, self.board.group, author, epoch)
    }

    pub(super) fn authority<S: Store>(&self, core: &mut Core<S>, header: &Header) -> Authority {
        self.right(core, header.author, header.epoch)
    }

    /// That of what the author has sealed in its latest spell as a writer.
    pub(super) fn latest_authority<S: Store>(&self, core: &mut Core<S>, author: DeviceId) -> Authority {
        let latest = core.membership.latest_authority(&mut core.context, self.board.group, author);
        match (self.as_of, latest) {
            (None, _) => latest,
            (Some(last), Authority::LostIn(epoch)) if epoch <= last => latest,
            (Some(last), _) => {
                let mut rights = (0..=last).rev().map(|epoch| self.right(core, author, epoch));
                rights.find(|right| *right != Authority::Never).unwrap_or(Authority::Never)
            }
        }
    }

    pub(super) fn right<S: Store>(&self, core: &mut Core<S>, author: DeviceId, epoch: u64) -> Authority {
        let is_unseen = |epoch: u64| self.as_of.is_some_and(|last| epoch > last);
        match core.membership.authority(&mut core.context, self.board.group, author, epoch) {
            _ if is_unseen(epoch) => Authority::Unknown,
            Authority::LostIn(later) if is_unseen(later) => Authority::Holds,
            right => right,
        }
    }
}
