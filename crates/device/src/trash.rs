//! What the device has yet to do or find out about boards in the trash.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_wire::{BoardId, GroupId, Time, decode};

use crate::Store;
use crate::membership::{ChangeId, Purge, Refused};
use crate::rows::{Rows, Table, parse_board};
use crate::timers::TRASH_STANDS;

#[derive(Default)]
pub(crate) struct Trash {
    /// A group's purges are signed one at a time.
    pub checks: BTreeMap<GroupId, (Purge, PurgeCheck)>,
    pub untrashing: BTreeMap<BoardId, Reminder>,
    /// Then no change can commit, so one that has been asked for holds up no wait for edits.
    pub is_cut_off: bool,
    /// The groups whose index is being synced for those.
    pub syncing: Vec<GroupId>,
}

/// A board may have been brought back or detached while its purge waited, so that is looked at just before the signing.
pub(crate) enum PurgeCheck {
    Due,
    Syncing,
    /// Those that have moved get a last pass.
    Passing,
    Done {
        at: Time,
        verdict: Result<(), Refused>,
    },
}

/// A row of [`Table::Trash`].
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Reminder {
    /// The app took the board out at this date, when the device may not have read that it was put in.
    Untrash { unix_s: u64, has_found_mark: bool },
    /// The app has asked to purge it from the trash. If it comes back, that stops every repeat too.
    Bound,
    /// The device has deleted its marks. Once that is saved, this change stops any purge that is on its way.
    Returning(Option<ChangeId>),
}

impl Trash {
    pub fn load(rows: &Rows<impl Store>) -> Trash {
        let reminders = rows.scan_bytes(&Table::Trash.key()).into_iter();
        let reminders = reminders.filter_map(|(key, row)| Some((parse_board(&key)?, decode(&row).ok()?)));
        let untrashing = reminders.filter(|(_, reminder)| *reminder != Reminder::Bound);
        Trash { untrashing: untrashing.collect(), ..Trash::default() }
    }

    /// `None` until the purge has been checked.
    pub fn verdict(&mut self, group: GroupId, purge: Purge, now: Time) -> Option<Result<(), Refused>> {
        let check = match self.checks.remove(&group).filter(|(checked, _)| *checked == purge) {
            Some((_, PurgeCheck::Done { at, verdict })) if now < at + TRASH_STANDS => return Some(verdict),
            Some((_, PurgeCheck::Done { .. })) | None => PurgeCheck::Due,
            Some((_, check)) => check,
        };
        self.checks.insert(group, (purge, check));
        None
    }

    /// They are unsaved work on the group's index.
    pub fn count_untrashing(&self, id: BoardId) -> usize {
        let counts = |it: &Reminder| !(self.is_cut_off && matches!(it, Reminder::Returning(Some(_))));
        if id == id.group.index() { self.reminders(id.group).filter(|(_, it)| counts(it)).count() } else { 0 }
    }

    /// Those of them that wait only for their change.
    pub fn count_confirming(&self, id: BoardId) -> usize {
        let is_counted = id == id.group.index() && !self.is_cut_off;
        let is_confirming = |(_, it): &(BoardId, Reminder)| matches!(it, Reminder::Returning(Some(_)));
        if is_counted { self.reminders(id.group).filter(is_confirming).count() } else { 0 }
    }

    pub fn reminders(&self, group: GroupId) -> impl Iterator<Item = (BoardId, Reminder)> {
        self.untrashing.range(group.boards()).map(|(id, reminder)| (*id, *reminder))
    }

    /// Whether the device has deleted a mark of it, and has yet to see that through.
    pub fn was_taken_out(&self, id: BoardId) -> bool {
        self.untrashing
            .get(&id)
            .is_some_and(|it| !matches!(it, Reminder::Untrash { has_found_mark: false, .. }))
    }

    pub fn seeks_marks(&self, group: GroupId) -> bool {
        self.reminders(group).any(|(_, it)| matches!(it, Reminder::Untrash { .. }))
    }

    /// Those that have such work, with repeats.
    pub fn indexes(&self) -> impl Iterator<Item = BoardId> {
        self.untrashing.keys().map(|id| id.group.index())
    }

    pub fn remind(&mut self, rows: &mut Rows<impl Store>, board: BoardId, reminder: Option<Reminder>) {
        match reminder {
            Some(Reminder::Bound) | None => self.untrashing.remove(&board),
            Some(reminder) => self.untrashing.insert(board, reminder),
        };
        let key = Table::Trash.of_board(board);
        match reminder {
            Some(reminder) => rows.put(key, &reminder),
            None if rows.get_bytes(&key).is_some() => rows.delete(key),
            None => {}
        }
    }
}
