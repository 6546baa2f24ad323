//! What a busy group's boards share: its members and its quota.

use tessellate_storage::Store;
use tessellate_wire::{DeviceId, GroupId, Topic};

use super::retention::closed_boards::Search;
use super::retention::usage::UncountedTopics;
use super::shared::Shared;
use crate::epochs::{Access, Standing};

#[derive(Default)]
pub struct GroupState {
    /// `None` if this node does not know the group.
    pub standing: Option<Standing>,
    /// Members' rights, as far as they have been asked for since the last epoch. In order of their ids.
    pub access: Vec<(DeviceId, Access)>,
    pub uncounted: UncountedTopics,
    pub is_over_quota: Option<bool>,
    pub search: Search,
}

impl GroupState {
    pub fn epoch(&self) -> Option<u64> {
        self.standing.map(|standing| standing.epoch)
    }

    pub fn last_revocation(&self) -> u64 {
        self.standing.map_or(0, |standing| standing.last_revocation)
    }
}

impl<S: Store> Shared<S> {
    /// Loads the group into the cache if need be. It shares an entry with a topic, so an edit costs one lookup.
    #[inline]
    pub(super) fn group(&mut self, group: GroupId) -> &mut GroupState {
        &mut self.topic(&Topic::of_group(group)).group
    }

    pub(super) fn cached_group(&mut self, group: GroupId) -> Option<&mut GroupState> {
        self.logs.get_mut(&Topic::of_group(group)).map(|state| &mut state.group)
    }

    /// Caches nothing.
    pub(super) fn standing(&mut self, group: GroupId) -> Option<Standing> {
        match self.cached_group(group) {
            Some(state) => state.standing,
            None => self.with_epochs(|epochs, host| epochs.standing(host, group)),
        }
    }

    /// Also for the group's cached topics that have a use for it.
    pub(super) fn set_standing(&mut self, group: GroupId, standing: Standing) {
        let boards = self.logs.further_boards_of(group).into_iter().map(Topic::Board);
        for topic in boards.chain([Topic::Intents(group), Topic::Group(group), Topic::Lifts(group)]) {
            self.if_cached(&topic, |state| state.group.standing = Some(standing));
        }
        self.group(group).standing = Some(standing);
    }

    pub(super) fn access(&mut self, group: GroupId, device: DeviceId) -> Access {
        let find = |known: &[(DeviceId, Access)]| known.binary_search_by(|(id, _)| id.cmp(&device));
        let known = &self.group(group).access;
        if let Ok(index) = find(known) {
            return known[index].1;
        }
        let access = self.with_epochs(|epochs, host| epochs.access(host, group, device));
        let known = &mut self.group(group).access;
        if let Err(index) = find(known)
            && access >= Access::Read
        {
            known.insert(index, (device, access));
        }
        access
    }
}
