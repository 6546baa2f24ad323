//! The trash, which is a mark in a group's index.

use std::collections::BTreeSet;

use rand::RngExt;
use tessellate_wire::{BoardId, BoardKey, GroupId, Set, Topic};

use super::index::{invalid, is_listable};
use super::{BoardInfo, Device};
use crate::context::{Core, Standing};
use crate::document::Title;
use crate::reading::listed::Listed;
use crate::reading::news::is_untouched;
use crate::trash::Reminder;
use crate::{Connectivity, Document, EditId, Error, Store};

/// A mark that is dated so soon after a call may have been made before it.
const CLOCKS_DIFFER_S: u64 = 60;

impl<S: Store, D: Document> Device<S, D> {
    /// Those that [`Device::boards`] leaves out, since they are in the trash.
    pub fn trashed_boards(&mut self, group: GroupId) -> Vec<BoardInfo> {
        self.all_boards(group).into_iter().filter(|info| info.trashed_unix_s.is_some()).collect()
    }

    /// Puts a further board in the trash, or takes it out. Only the list changes. `None` if that takes no edit now.
    /// Taking it out counts as unsaved work until the device has looked for unread marks, and no purge can overtake it.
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
        let edit = self.edit_index(id, |writer, index, title| match is_trashed {
            true => Some(writer.trash(index, client, (id.key, title), today)),
            false => title.untrash(),
        })?;
        let reminder = match edit {
            _ if is_trashed => None,
            Some(_) if self.has_answered_syncs(id.group.index()) => Some(Reminder::Returning(None)),
            _ => {
                let has_found_mark = edit.is_some() || self.core.context.trash.was_taken_out(id);
                Some(Reminder::Untrash { unix_s: today, has_found_mark })
            }
        };
        let context = &mut self.core.context;
        context.trash.remind(&mut context.rows, id, reminder);
        context.trash.syncing.retain(|group| is_trashed || *group != id.group);
        context.rows.ticket();
        self.review_ledger(id.group.index());
        Ok(edit)
    }

    /// Returns whether there was anything to do.
    pub(in crate::device) fn tend_trash(&mut self) -> bool {
        let mut has_worked = false;
        for group in BTreeSet::from_iter(self.core.context.trash.untrashing.keys().map(|id| id.group)) {
            let is_cut_off = matches!(self.connectivity(), Connectivity::CutOff { .. });
            let was_cut_off = std::mem::replace(&mut self.core.context.trash.is_cut_off, is_cut_off);
            if self.delete_unread_marks(group) | self.confirm_returns(group) | (was_cut_off != is_cut_off) {
                self.core.context.agenda.touch(Topic::Board(group.index()));
                self.review_ledger(group.index());
                has_worked = true;
            }
        }
        self.tend_purge_checks() | has_worked
    }

    /// Those that were there at the call.
    fn delete_unread_marks(&mut self, group: GroupId) -> bool {
        let (index, trash) = (group.index(), &self.core.context.trash);
        if !trash.seeks_marks(group) || self.check_writable(index).is_err() || !self.follow_list(group) {
            return false;
        } else if !self.core.context.trash.syncing.contains(&group) {
            self.core.context.trash.syncing.push(group);
            self.sync_board(index);
            return true;
        }
        let is_all_there_is = self.core.context.trash.is_cut_off && self.boards[&index].has_all_in_reach();
        if !self.has_answered_syncs(index) && !is_all_there_is {
            return false;
        }
        self.forget_titles(group);
        for (id, reminder) in Vec::from_iter(self.core.context.trash.reminders(group)) {
            let Reminder::Untrash { unix_s, has_found_mark } = reminder else { continue };
            let was_there =
                |title: &Title| title.trashed_unix_s.is_some_and(|it| it <= unix_s + CLOCKS_DIFFER_S);
            let edit = self.edit_index(id, |_, _, title| was_there(title).then(|| title.untrash())?);
            let is_returning = has_found_mark || matches!(edit, Ok(Some(_))) || self.is_purged(id);
            let context = &mut self.core.context;
            context.trash.remind(&mut context.rows, id, is_returning.then_some(Reminder::Returning(None)));
        }
        self.core.context.trash.syncing.retain(|it| *it != group);
        true
    }

    /// A purge that was signed before the marks went could still commit, so a return is saved only once consensus has
    /// put it first.
    fn confirm_returns(&mut self, group: GroupId) -> bool {
        let is_saved = self.outbox.unsaved_edits(group.index()).next().is_none();
        let is_out = matches!(self.core.standing(group), Standing::Reader | Standing::Out);
        let (mut change, mut has_worked) = (None, false);
        for (id, reminder) in Vec::from_iter(self.core.context.trash.reminders(group)) {
            let Core { membership, context, .. } = &mut self.core;
            let next = match reminder {
                _ if context.purged.contains(id) => {
                    membership.report_not_brought_back(context, id);
                    None
                }
                _ if is_out => None,
                Reminder::Returning(None) if is_saved => {
                    let change = *change.get_or_insert_with(|| membership.bring_back(context, group));
                    change.map(|change| Reminder::Returning(Some(change)))
                }
                Reminder::Returning(Some(change))
                    if membership.change_info(change).is_none_or(|it| it.outcome.is_some()) =>
                {
                    None
                }
                _ => continue,
            };
            context.trash.remind(&mut context.rows, id, next);
            has_worked = true;
        }
        has_worked
    }

    pub(in crate::device) fn has_answered_syncs(&self, id: BoardId) -> bool {
        let status = self.boards.get(&id).map(|board| board.status(Default::default()));
        status.is_some_and(|it| it.is_synced && it.syncs_ended == it.syncs_asked)
    }

    /// The boards that the index marks. `None` while the store loads that.
    pub(super) fn trash(&mut self, group: GroupId) -> Option<Set<BoardKey>> {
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

    pub(super) fn check_known(&mut self, id: BoardId) -> Result<(), Error> {
        if self.knows_board(id) { Ok(()) } else { Err(Error::NoSuchBoard) }
    }
}
