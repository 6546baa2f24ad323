//! What the device has yet to do or find out about boards in the trash.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_wire::{BoardId, GroupId, Time, decode};

use crate::Store;
use crate::membership::{Purge, Refused};
use crate::rows::{Rows, Table, parse_board};
use crate::timers::TRASH_STANDS;

#[derive(Default)]
pub(crate) struct Trash {
    /// A group's purges are signed one at a time.
    pub checks: BTreeMap<GroupId, (Purge, PurgeCheck)>,
    /// Each with the date of the call.
    pub untrashing: BTreeMap<BoardId, u64>,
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
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) enum Reminder {
    /// The app took the board out at this date, when the device may not have read that it was put in.
    Untrash { unix_s: u64 },
    /// It has stopped a purge by coming back. So it stops a repeat too, until it is in the trash again.
    Spared,
}

impl Trash {
    pub fn load(rows: &Rows<impl Store>) -> Trash {
        let reminders = rows.scan_bytes(&Table::Trash.key()).into_iter();
        let untrashing = reminders.filter_map(|(key, row)| match decode(&row).ok()? {
            Reminder::Untrash { unix_s } => Some((parse_board(&key)?, unix_s)),
            Reminder::Spared => None,
        });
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
        if id == id.group.index() { self.untrashing.range(id.group.boards()).count() } else { 0 }
    }

    /// Those that have such work, with repeats.
    pub fn indexes(&self) -> impl Iterator<Item = BoardId> {
        self.untrashing.keys().map(|id| id.group.index())
    }

    pub fn remind(&mut self, rows: &mut Rows<impl Store>, board: BoardId, reminder: Option<Reminder>) {
        match reminder {
            Some(Reminder::Untrash { unix_s }) => self.untrashing.insert(board, unix_s),
            _ => self.untrashing.remove(&board),
        };
        let key = Table::Trash.of_board(board);
        match reminder {
            Some(reminder) => rows.put(key, &reminder),
            None if rows.get_bytes(&key).is_some() => rows.delete(key),
            None => {}
        }
    }
}
