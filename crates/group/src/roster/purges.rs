//! Ending single boards for good.
//!
//! A list of them would grow without bound, so the roster holds none. Each purge makes a *page* of its boards, which
//! names the page before it, and the roster names the newest. Pages are kept and fetched as [chapters](crate::chapter).

use serde::{Deserialize, Serialize};
use tessellate_wire::{BoardKey, DeviceId, Hash, decode, encode};

use super::{Draft, Roster, Subject};
use crate::error::require;
use crate::{Action, Chapter, Chapters, Error, Reason, Role};

/// So many fit a record.
pub const MAX_BOARDS_PER_PURGE: usize = 2048;
/// Relays write a row for each before they go on.
const MAX_BOARDS_PER_EPOCH: usize = 2 * MAX_BOARDS_PER_PURGE;
/// In a group's life. Each newcomer fetches their names.
const MAX_PURGED: u64 = 1_000_000;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Purges {
    newest: Option<Hash>,
    count: u64,
}

/// What one epoch has purged.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Purged {
    pub boards: Vec<BoardKey>,
    /// Keep them for good.
    pub pages: Vec<Chapter>,
}

/// A group needs its first board and its index for as long as it lasts.
pub fn can_be_purged(board: BoardKey) -> bool {
    ![BoardKey::FIRST, BoardKey::INDEX].contains(&board)
}

impl Roster {
    /// Every board that the group has purged, perhaps with repeats.
    pub fn purged_boards(&self, chapters: &Chapters) -> Result<Vec<BoardKey>, Error> {
        let newest = self.sixth().and_then(|sixth| sixth.purges.newest);
        let mut boards = Vec::new();
        for page in chapters.back_from(newest).map_err(Error::ChapterMissing)? {
            boards.extend(decode::<(Option<Hash>, Vec<BoardKey>)>(&page.0)?.1);
        }
        Ok(boards)
    }
}

impl Draft<'_> {
    pub(super) fn check_room_for_purge(&self, action: &Action) -> Result<(), Error> {
        let Action::Purge(boards) = action else { return Ok(()) };
        let count = self.purged.boards.len() + boards.len().min(MAX_BOARDS_PER_PURGE);
        require(count <= MAX_BOARDS_PER_EPOCH, "too many purged boards")
    }

    pub(super) fn bring_back(&mut self, author: DeviceId) -> Result<(), Reason> {
        self.roster.authorise(author, Role::Editor)?;
        self.note_change(Subject::Return);
        Ok(())
    }

    pub(super) fn purge(&mut self, author: DeviceId, boards: &[BoardKey]) -> Result<(), Reason> {
        let asker = self.roster.authorise(author, Role::Admin)?;
        // The owner can take back a deletion, and could not take this back.
        if self.roster.owner().is_some_and(|owner| owner != asker) {
            return Err(Reason::NotOwner);
        }
        let purges = &mut self.roster.standing.sixth.as_mut().ok_or(Reason::NotAllowed)?.purges;
        let count = purges.count + boards.len() as u64;
        if boards.is_empty() || !boards.iter().copied().all(can_be_purged) {
            return Err(Reason::NotAllowed);
        } else if boards.len() > MAX_BOARDS_PER_PURGE || count > MAX_PURGED {
            return Err(Reason::TooLarge);
        }
        let page = Chapter(encode(&(purges.newest, boards)).into());
        *purges = Purges { newest: Some(page.hash()), count };
        self.purged.boards.extend(boards);
        self.purged.pages.push(page);
        Ok(())
    }
}
