//! The lists of boards that an app draws.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::{BoardId, BoardKey, GroupId, RelayId, UserId};

use super::Device;
use super::index::is_listable;
use crate::board::Board;
use crate::document::Making;
use crate::reading::listed::Listed;
use crate::reading::news::{boards_with_news, has_news, is_untouched, touched_boards};
use crate::timers::DATED_WITHIN;
use crate::{Document, Error, Event, Store};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BoardInfo {
    pub id: BoardId,
    /// Written by other users. A first board has its group's. It is empty if the group's index lacks the board.
    pub title: String,
    /// When it was last edited, by the word of relays and to within a minute, or else given its title. Zero if unknown.
    pub updated_unix_s: u64,
    /// It is closed, and has another device's edit that the app has not seen.
    pub is_unread: bool,
    pub is_kept_current: bool,
    /// When it was put in the trash, by the word of whoever did that. `None` unless it is there.
    pub trashed_unix_s: Option<u64>,
    /// When it was made and by whom, by the word of an editor. `None` for a first board, and for one from before 0.8.
    pub created_unix_s: Option<u64>,
    pub created_by: Option<UserId>,
    /// The group whose first board it has become. What is left here is in the trash.
    pub moved_to: Option<GroupId>,
}

impl<S: Store, D: Document> Device<S, D> {
    /// The group's boards as far as the device knows, in the order in which they were made. It
    /// [follows the list](Device::follow_list) from now on, and [`Event::Listed`] says when that changes.
    pub fn boards(&mut self, group: GroupId) -> Vec<BoardInfo> {
        self.all_boards(group).into_iter().filter(|info| info.trashed_unix_s.is_none()).collect()
    }

    /// The same with those in the trash.
    pub fn all_boards(&mut self, group: GroupId) -> Vec<BoardInfo> {
        self.follow_list(group);
        let Some(first) = self.first_board(group) else { return Vec::new() };
        let today = self.core.context.calendar.best_guess();
        let titles = self.titles(group).into_iter().flatten();
        let mut titles: BTreeMap<BoardId, (String, u64, Option<u64>, Option<Making>)> = titles
            .map(|(key, it)| {
                (
                    BoardId { group, key: *key },
                    (it.text.clone(), it.given_unix_s.min(today), it.trashed_unix_s, it.making),
                )
            })
            .collect();
        let rows = &self.core.context.rows;
        let mut refused = self.refused_titles(group);
        let listed = BTreeMap::from_iter(Listed::of_group(rows, group));
        let (mut touched, with_news) = (touched_boards(rows, group), boards_with_news(rows, group));
        touched.extend(self.boards_with_set_aside_work().filter(|id| id.group == group));
        for &id in
            BTreeSet::from_iter(listed.keys().chain(&touched)).into_iter().filter(|id| is_listable(id.key))
        {
            if self.is_purged(id) {
                continue;
            }
            if touched.contains(&id) || listed[&id].is_proven {
                let refused = refused.remove(&id.key).unwrap_or_default();
                titles.entry(id).or_insert((
                    refused.text,
                    refused.given_unix_s.min(today),
                    None,
                    refused.making,
                ));
            } else if !titles.contains_key(&id) && self.is_index_synced(group) {
                self.seek_proof(id);
            }
        }
        let mut titles = Vec::from_iter(titles);
        titles.sort_unstable_by_key(|(id, (.., making))| (*making, *id));
        let further = titles.into_iter().map(|(id, (title, titled_unix_s, trashed_unix_s, making))| {
            let listed = listed.get(&id).copied().unwrap_or_default();
            let mut info = self.describe(id, title, listed, with_news.contains(&id), !touched.contains(&id));
            if info.updated_unix_s == 0 {
                info.updated_unix_s = titled_unix_s;
            }
            (info.created_unix_s, info.created_by) = making.map(|it| (it.unix_s.min(today), it.user)).unzip();
            let trashed_unix_s = self.core.context.moves.of(id).map(|it| it.unix_s).or(trashed_unix_s);
            BoardInfo { trashed_unix_s: trashed_unix_s.map(|unix_s| unix_s.min(today)), ..info }
        });
        [first].into_iter().chain(further).collect()
    }

    /// The first entry of [`Device::boards`], with no need to follow the group's list. From now on the device asks for
    /// the dates of all groups' first boards, and [`Event::Listed`] says when an entry changes.
    pub fn first_board(&mut self, group: GroupId) -> Option<BoardInfo> {
        if !self.spaces.lists.is_space(group) && !std::mem::replace(&mut self.spaces.lists_groups, true) {
            for group in Vec::from_iter(self.core.membership.groups().map(|info| info.group)) {
                let (id, rows) = (group.first_board(), &self.core.context.rows);
                if Listed::load(rows, id).is_none() || has_news(rows, id) {
                    self.ask_for_date(id);
                }
            }
        }
        let (id, rows) = (group.first_board(), &self.core.context.rows);
        let info = self.core.membership.group(group).filter(|_| !self.core.membership.is_cleared(group))?;
        let (title, listed) = (info.title.clone(), Listed::load(rows, id));
        let has_news = has_news(rows, id) || self.news.has_told(id);
        Some(self.describe(id, title, listed.unwrap_or_default(), has_news, is_untouched(rows, id)))
    }

    /// Asks relays afresh for the group's titles and news.
    pub fn sync_list(&mut self, group: GroupId) {
        self.follow_list(group);
        self.sync_board(group.index());
        self.spaces.checks.forget_disproofs(group);
        self.ask_for_news(group);
        self.spaces.lists.ask_others(&mut self.core.context, group);
    }

    /// Whether the group has had further boards that are gone for good.
    pub fn has_purged_boards(&self, group: GroupId) -> bool {
        self.core.context.purged.has_any_in(group)
    }

    /// Whether the device stores anything of the group's boards.
    pub fn holds_boards(&self, group: GroupId) -> bool {
        !touched_boards(&self.core.context.rows, group).is_empty()
    }

    /// Whether the device has given or read titles of further boards. It does not follow the list for that.
    pub fn holds_titles(&self, group: GroupId) -> bool {
        touched_boards(&self.core.context.rows, group).contains(&group.index())
    }

    /// Call it after [`Device::boards`], which may find boards that need a closer look.
    pub fn is_list_synced(&self, group: GroupId) -> bool {
        self.is_index_synced(group)
            && !self.spaces.lists.is_asking(group)
            && self.spaces.checks.are_done_in(group)
    }

    /// Has the device read a closed board now, and whenever it is edited, also after a restart.
    /// [`Event::Refreshed`] says when it has.
    pub fn keep_current(&mut self, id: BoardId, is_kept: bool) -> Result<(), Error> {
        if self.is_purged(id) {
            return if is_kept { Err(Error::Purged) } else { Ok(()) };
        }
        self.watch_space(id.group);
        Listed::change(&mut self.core.context.rows, id, |listed| {
            listed.is_kept_current = is_kept;
            if is_kept {
                listed.unchecked = RelayId::ALL.into_iter().collect();
            }
        });
        self.core.context.rows.ticket();
        self.ask_for_refresh(id);
        self.check_again(id);
        self.spaces.relisted.insert(id.group);
        Ok(())
    }

    /// The index has merged edits, or a closed board has been found to have news.
    pub(in crate::device) fn relist(&mut self, id: BoardId) {
        if id.key == BoardKey::INDEX {
            self.forget_titles(id.group);
            self.core.context.purged.clean_indexes.remove(&id.group);
        }
        self.ask_for_date(id);
        self.spaces.relisted.insert(id.group);
    }

    /// A first board's own subscription tells of its edits, and not of their date.
    pub(in crate::device) fn ask_for_date(&mut self, id: BoardId) {
        if id.is_first() && self.is_in_a_list(id.group) && self.core.epoch(id.group).is_some() {
            self.spaces.lists.ask_own(&mut self.core.context, id.group);
        }
    }

    /// Call it for an edit that has only just been made. `is_edit` is asked only if a new date is due.
    pub(in crate::device) fn date_board(&mut self, id: BoardId, is_edit: impl FnOnce() -> bool) {
        if !self.is_in_a_list(id.group) || id.key == BoardKey::INDEX {
            return;
        }
        let (today, dated) =
            (self.core.context.calendar.best_guess(), self.spaces.dated.entry(id).or_default());
        if today.abs_diff(*dated) >= DATED_WITHIN.as_secs() && is_edit() {
            *dated = today;
            Listed::change(&mut self.core.context.rows, id, |listed| listed.edited_unix_s = today);
            self.spaces.relisted.insert(id.group);
        }
    }

    pub(in crate::device) fn note_list_change(&mut self, group: GroupId) {
        self.spaces.relisted.insert(group);
    }

    pub(in crate::device) fn report_lists(&mut self) {
        while let Some(group) = self.spaces.relisted.pop_first() {
            if self.is_in_a_list(group) {
                self.core.context.emit(Event::Listed { group });
            }
        }
    }

    pub(in crate::device) fn is_in_a_list(&self, group: GroupId) -> bool {
        self.spaces.lists_groups || self.spaces.watched.contains(&group)
    }

    pub(super) fn is_index_synced(&self, group: GroupId) -> bool {
        self.boards.get(&group.index()).is_some_and(Board::is_synced)
    }

    fn describe(
        &self,
        id: BoardId,
        title: String,
        listed: Listed,
        has_news: bool,
        is_untouched: bool,
    ) -> BoardInfo {
        let is_unread = has_news || is_untouched && !listed.listed_by.is_empty();
        BoardInfo {
            id,
            title,
            updated_unix_s: listed.edited_unix_s,
            is_unread: is_unread && self.shown_board(id).is_none(),
            is_kept_current: listed.is_kept_current,
            trashed_unix_s: None,
            created_unix_s: None,
            created_by: None,
            moved_to: self.moved_to(id),
        }
    }
}
