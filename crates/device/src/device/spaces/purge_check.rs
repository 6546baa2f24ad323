//! Asking for a purge, and finding out just before it is signed whether it would erase something that should stay.

use std::collections::BTreeSet;

use tessellate_group::can_be_purged;
use tessellate_wire::{BoardId, BoardKey, GroupId};

use super::Device;
use super::index::{NOT_LOADED, invalid};
use crate::membership::{self, ChangeId, Purge, Refused};
use crate::rows::Table;
use crate::trash::{PurgeCheck, Reminder};
use crate::{Document, Error, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// For an admin. Ends further boards for good, in the trash or not. Those that are purged already are passed over.
    /// The change is refused if one that is in the trash now has been brought back before the request can leave, or if
    /// one that has moved holds something that cannot be brought to its new group.
    pub fn purge_boards(&mut self, group: GroupId, keys: &[BoardKey]) -> Result<ChangeId, Error> {
        self.purge_boards_seen(group, keys, &[])
    }

    /// The same for an app whose own list, which may be older than the device's, has these in the trash.
    pub fn purge_boards_seen(
        &mut self,
        group: GroupId,
        keys: &[BoardKey],
        seen: &[BoardKey],
    ) -> Result<ChangeId, Error> {
        self.check_writable(group.index())?;
        if !self.may_ask_as_admin(group) {
            return Err(Error::NotAdmin);
        } else if !keys.iter().copied().all(can_be_purged) {
            return Err(invalid("a group's first board cannot be purged; delete the group instead".into()));
        }
        let mut keys = Vec::from_iter(BTreeSet::from_iter(keys.iter().copied()));
        keys.retain(|key| !self.is_purged(BoardId { group, key: *key }));
        keys.iter().try_for_each(|key| self.check_known(BoardId { group, key: *key }))?;
        self.check_not_detaching(group, &keys).map_err(membership::Error::Refused)?;
        let mut trash = self.trash(group).ok_or_else(|| invalid(NOT_LOADED.into()))?;
        trash.extend(seen);
        let rows = &self.core.context.rows;
        let is_bound =
            |key| rows.get(&Table::Trash.of_board(BoardId { group, key })) == Some(Reminder::Bound);
        let trashed =
            Vec::from_iter(keys.iter().copied().filter(|key| trash.contains(key) || is_bound(*key)));
        let context = &mut self.core.context;
        let change = self.core.membership.purge_boards(context, group, &keys, &trashed)?;
        for id in trashed.into_iter().map(|key| BoardId { group, key }) {
            if !context.trash.untrashing.contains_key(&id) {
                context.trash.remind(&mut context.rows, id, Some(Reminder::Bound));
            }
        }
        Ok(change)
    }

    /// Returns whether there was anything to do.
    pub(super) fn tend_purge_checks(&mut self) -> bool {
        let mut has_worked = false;
        for (group, (purge, check)) in std::mem::take(&mut self.core.context.trash.checks) {
            if !self.is_admin_of(group) {
                continue;
            }
            let next = self.advance_purge_check(group, &purge, &check);
            has_worked |= next.is_some();
            self.core.context.trash.checks.insert(group, (purge, next.unwrap_or(check)));
        }
        has_worked
    }

    fn advance_purge_check(
        &mut self,
        group: GroupId,
        purge: &Purge,
        check: &PurgeCheck,
    ) -> Option<PurgeCheck> {
        let index = group.index();
        let boards = || purge.boards.iter().map(|&key| BoardId { group, key });
        match check {
            PurgeCheck::Due if self.follow_list(group) => {
                self.sync_board(index);
                Some(PurgeCheck::Syncing)
            }
            PurgeCheck::Due | PurgeCheck::Done { .. } => None,
            // What it has read so far would be old by the time that it is back.
            PurgeCheck::Passing if self.core.context.link.relay().is_none() => Some(PurgeCheck::Due),
            _ if !self.boards.contains_key(&index) => Some(PurgeCheck::Due),
            _ if !self.has_answered_syncs(index) || self.core.context.trash.seeks_marks(group) => None,
            PurgeCheck::Syncing => {
                let moved = Vec::from_iter(boards().filter(|id| self.has_living_copy(*id)));
                moved.into_iter().for_each(|id| self.ask_for_last_pass(id));
                Some(PurgeCheck::Passing)
            }
            PurgeCheck::Passing if boards().any(|id| self.moved_to(id).is_some() && self.is_moving(id)) => {
                None
            }
            PurgeCheck::Passing => {
                let verdict = self.judge_purge(group, purge)?;
                self.core.membership.resume_wishes(group);
                Some(PurgeCheck::Done { at: self.core.context.now(), verdict })
            }
        }
    }

    /// `None` while the store loads the titles.
    fn judge_purge(&mut self, group: GroupId, purge: &Purge) -> Option<Result<(), Refused>> {
        self.forget_titles(group);
        let (trash, id) = (self.trash(group)?, |key: &BoardKey| BoardId { group, key: *key });
        let mut unmarked = purge.trashed.iter().filter(|key| !trash.contains(key)).map(id);
        if unmarked.any(|id| !self.is_purged(id) && self.moved_to(id).is_none()) {
            return Some(Err(Refused::brought_back()));
        }
        let mut moved = purge.boards.iter().map(id).filter(|id| self.has_living_copy(*id));
        Some(self.check_not_detaching(group, &purge.boards).and_then(|()| {
            moved.try_for_each(|id| self.check_last_pass(id).map_err(|why| Refused::left_behind(id, why)))
        }))
    }

    fn check_not_detaching(&self, group: GroupId, keys: &[BoardKey]) -> Result<(), Refused> {
        let mut boards = keys.iter().map(|&key| BoardId { group, key });
        match boards.find(|id| self.is_moving(*id) && self.moved_to(*id).is_none()) {
            Some(id) => Err(Refused::left_behind(id, "it is still being detached")),
            None => Ok(()),
        }
    }
}
