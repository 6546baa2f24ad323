//! The trash, which is a mark in a group's index, and asking for a purge.

use std::collections::BTreeSet;

use rand::RngExt;
use tessellate_group::can_be_purged;
use tessellate_wire::{BoardId, BoardKey, GroupId, Set};

use super::index::{NOT_LOADED, invalid, is_listable};
use super::{BoardInfo, Device};
use crate::document::Title;
use crate::membership::ChangeId;
use crate::purged::TrashCheck;
use crate::reading::listed::Listed;
use crate::reading::news::is_untouched;
use crate::{Document, EditId, Error, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// Those that [`Device::boards`] leaves out, since they are in the trash.
    pub fn trashed_boards(&mut self, group: GroupId) -> Vec<BoardInfo> {
        self.all_boards(group).into_iter().filter(|info| info.trashed_unix_s.is_some()).collect()
    }

    /// Puts a further board in the trash, or takes it out. Only the list changes. `None` if that takes no edit.
    pub fn set_trashed(&mut self, id: BoardId, is_trashed: bool) -> Result<Option<EditId>, Error> {
        self.check_writable(id)?;
        if !is_listable(id.key) {
            return Err(invalid(
                "only a listed board other than the group's first can be in the trash".into(),
            ));
        }
        if let Some(to) = self.moved_to(id) {
            return if is_trashed { Ok(None) } else { Err(Error::Moved(to)) };
        }
        self.check_known(id)?;
        let context = &mut self.core.context;
        let (client, today) = (context.rng.random(), context.calendar.best_guess());
        self.edit_index(id, |writer, index, title| match is_trashed {
            true => Some(writer.trash(index, client, (id.key, title), today)),
            false => title.untrash(),
        })
    }

    /// For an admin. Ends further boards for good, in the trash or not. Those that are purged already are passed over.
    /// The change is refused if one that is in the trash now has been brought back before the request can leave.
    pub fn purge_boards(&mut self, group: GroupId, keys: &[BoardKey]) -> Result<ChangeId, Error> {
        self.check_writable(group.index())?;
        if !self.may_ask_as_admin(group) {
            return Err(Error::NotAdmin);
        } else if !keys.iter().copied().all(can_be_purged) {
            return Err(invalid("a group's first board cannot be purged; delete the group instead".into()));
        }
        let mut keys = BTreeSet::from_iter(keys.iter().copied());
        keys.retain(|key| !self.is_purged(BoardId { group, key: *key }));
        keys.iter().try_for_each(|key| self.check_known(BoardId { group, key: *key }))?;
        let trash = self.trash(group).ok_or_else(|| invalid(NOT_LOADED.into()))?;
        let trashed = Vec::from_iter(keys.iter().copied().filter(|key| trash.contains(key)));
        Ok(self.core.membership.purge_boards(
            &mut self.core.context,
            group,
            &Vec::from_iter(keys),
            &trashed,
        )?)
    }

    /// Returns whether there was anything to do.
    pub(in crate::device) fn tend_trash_checks(&mut self) -> bool {
        let mut has_worked = false;
        for (group, check) in std::mem::take(&mut self.core.context.trash_checks) {
            let (index, at) = (group.index(), self.core.context.now());
            let next = match check {
                _ if !self.is_admin_of(group) => continue,
                TrashCheck::Due if self.follow_list(group) => {
                    self.sync_board(index);
                    Some(TrashCheck::Syncing)
                }
                TrashCheck::Syncing if !self.boards.contains_key(&index) => Some(TrashCheck::Due),
                TrashCheck::Syncing if self.has_answered_syncs(index) => {
                    self.core.membership.resume_wishes(group);
                    self.forget_titles(group);
                    self.trash(group).map(|trashed| TrashCheck::Read { at, trashed })
                }
                _ => None,
            };
            has_worked |= next.is_some();
            self.core.context.trash_checks.insert(group, next.unwrap_or(check));
        }
        has_worked
    }

    fn has_answered_syncs(&self, id: BoardId) -> bool {
        let status = self.boards.get(&id).map(|board| board.status(Default::default()));
        status.is_some_and(|it| it.is_synced && it.syncs_ended == it.syncs_asked)
    }

    /// The boards that the index marks. `None` while the store loads that.
    fn trash(&mut self, group: GroupId) -> Option<Set<BoardKey>> {
        let trashed = self.titles(group)?.iter().filter(|(_, title)| title.trashed_unix_s.is_some());
        Some(trashed.map(|(key, _)| *key).collect())
    }

    /// A title is content too, and a renaming may cross the purge. So any admin that has the index erases them.
    pub(in crate::device) fn erase_purged_titles(&mut self, id: BoardId) {
        let is_synced = || self.boards.get(&id).is_some_and(|index| index.is_synced());
        if id.key == BoardKey::INDEX
            && !self.core.context.purged.clean_indexes.contains(&id.group)
            && is_synced()
        {
            self.erase_purged_titles_now(id);
        }
    }

    /// A share of the index calls it before each step, and begins again if there were any.
    pub(in crate::device) fn erase_purged_titles_now(&mut self, id: BoardId) {
        let purged = &self.core.context.purged;
        if id.key != BoardKey::INDEX || !purged.has_any_in(id.group) || !self.is_admin_of(id.group) {
            return;
        }
        let Some(index) = self.boards.get(&id).and_then(|it| it.state()) else { return };
        let titles =
            index.titles().into_iter().filter(|(key, _)| purged.contains(BoardId { key: *key, ..id }));
        let erasing = Title::erasing(titles.map(|(_, title)| title));
        self.core.context.purged.clean_indexes.insert(id.group);
        if let Some(update) = erasing {
            self.take_edit(id, update.into(), false);
            self.boards.get_mut(&id).into_iter().for_each(|index| index.end_share());
        }
    }

    /// Whether the device has evidence that there is such a board, or was one.
    pub fn knows_board(&mut self, id: BoardId) -> bool {
        let is_titled = self.titles(id.group).is_some_and(|titles| titles.contains_key(&id.key));
        let rows = &self.core.context.rows;
        // Nothing proves that a subdocument's board exists, short of reading it.
        let is_listed = || Listed::load(rows, id).is_some_and(|it| it.is_proven || !is_listable(id.key));
        id.is_first() || is_titled || self.is_purged(id) || is_listed() || !is_untouched(rows, id)
    }

    fn check_known(&mut self, id: BoardId) -> Result<(), Error> {
        if self.knows_board(id) { Ok(()) } else { Err(Error::NoSuchBoard) }
    }
}
