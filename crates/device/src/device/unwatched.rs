//! Boards that a driver holds open while its app does not look, as for a quick return. What they merge is news.

use tessellate_wire::BoardId;

use super::Device;
use crate::reading::news::{News, has_news};
use crate::{Document, Error, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// Like [`Device::open_board`], but the board keeps its news until it is [watched](Device::set_watched).
    pub fn open_unwatched_board(&mut self, id: BoardId, document: D) -> Result<(), Error> {
        // Such an app edits first and asks later, so it must hear of a mistyped id now.
        self.check_spelling(id)?;
        let had_news = has_news(&self.core.context.rows, id);
        self.open_board(id, document)?;
        self.unwatched.insert(id, (!had_news).then(|| self.count_foreign_edits(id)));
        self.note_unwatched_news(id);
        Ok(())
    }

    /// Says whether the app looks at an open board. One that looks has seen all that the board holds.
    pub fn set_watched(&mut self, id: BoardId, is_watched: bool) {
        if is_watched && self.unwatched.remove(&id).is_some() {
            self.note_shown(id);
            self.news.note_opened(&mut self.core.context.rows, id);
        } else if !is_watched && self.shown_board(id).is_some() {
            let seen = self.count_foreign_edits(id);
            self.unwatched.entry(id).or_insert(Some(seen));
        }
    }

    /// Returns whether there is any. The mark must reach the store no later than the edit, which would then pass for seen.
    pub(super) fn note_unwatched_news(&mut self, id: BoardId) -> bool {
        let is_behind = |seen: &Option<u64>| seen.is_none_or(|seen| self.count_foreign_edits(id) > seen);
        let has_news = self.unwatched.get(&id).is_some_and(is_behind) && self.watches_group(id.group);
        if has_news {
            News::note_read(&mut self.core.context.rows, id, None);
        }
        has_news
    }
}
