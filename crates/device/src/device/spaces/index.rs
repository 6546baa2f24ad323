//! Making and naming a group's boards. Their titles are edits of the *index*, a board that only the device opens.

use std::collections::BTreeMap;

use rand::RngExt;
use tessellate_wire::limits::MAX_BOARDS;
use tessellate_wire::{BoardId, BoardKey, GroupId, Hash, UserId};

use super::Device;
use super::spelling::with_check;
use crate::context::Standing;
use crate::document::{Title, TitleWriter};
use crate::membership::{self, check_title};
use crate::outbox::RefusedEdit;
use crate::{BoardState, Document, EditId, Error, Store};

/// The first byte of the keys that no list shows: the index's, and those of subdocuments.
const UNLISTED: u8 = BoardKey::INDEX.0[0];
pub(super) const NOT_LOADED: &str = "the group's titles are not loaded yet";

#[derive(Default)]
pub(super) struct Index {
    /// `None` if other devices' edits have been merged since they were last read.
    pub titles: Option<BTreeMap<BoardKey, Title>>,
    writer: TitleWriter,
}

/// The board that holds the Yjs subdocument with this guid, for every document in the group.
pub fn subdocument_board(group: GroupId, guid: &str) -> BoardId {
    let mut key = *Hash::of("tessellate subdocument", &(group, guid)).0.first_chunk().expect("32 bytes");
    key[0] = UNLISTED;
    BoardId { group, key: BoardKey(key) }
}

pub(crate) fn is_subdocument(key: BoardKey) -> bool {
    key.0[0] == UNLISTED && key != BoardKey::INDEX
}

pub(crate) fn is_listable(key: BoardKey) -> bool {
    key != BoardKey::FIRST && key.0[0] != UNLISTED
}

impl<S: Store, D: Document> Device<S, D> {
    /// Keeps the group's [list](Device::boards) current for as long as the device runs. Returns whether the stored
    /// titles are loaded. If not, they are after a later turn.
    pub fn follow_list(&mut self, group: GroupId) -> bool {
        self.watch_space(group);
        self.spaces.indexes.entry(group).or_default();
        if !self.core.context.is_backstage(group.index()) {
            self.open_if_needed(group.index());
        }
        self.boards.contains_key(&group.index())
    }

    /// Makes a board with no commit, so it can be edited at once, even offline. The edit is that of its title.
    pub fn create_board(&mut self, group: GroupId, title: &str) -> Result<(BoardId, EditId), Error> {
        self.check_writable(group.index())?;
        if self.titles(group).map_or(0, |titles| titles.len()) as u64 >= MAX_BOARDS {
            return Err(invalid(format!("a group may have {MAX_BOARDS} boards at most, besides its first")));
        }
        let mut key = BoardKey(self.core.context.rng.random());
        key.0[0] %= UNLISTED;
        let id = BoardId { group, key: with_check(key) };
        Ok((id, self.give_title(id, title, Some(self.user()))?))
    }

    /// The first board has the group's title, which takes a change.
    pub fn rename_board(&mut self, id: BoardId, title: &str) -> Result<EditId, Error> {
        self.give_title(id, title, None)
    }

    fn give_title(&mut self, id: BoardId, title: &str, maker: Option<UserId>) -> Result<EditId, Error> {
        self.check_writable(id)?;
        check_title(title)?;
        if !is_listable(id.key) {
            return Err(invalid("this board has no title of its own".into()));
        }
        // Before a sync, the board may be one that the device has yet to hear of.
        if maker.is_none() && !self.knows_board(id) && self.is_index_synced(id.group) {
            return Err(Error::NoSuchBoard);
        }
        let context = &mut self.core.context;
        let (client, today) = (context.rng.random(), context.calendar.best_guess());
        let edit = self.edit_index(id, |writer, index, held| {
            Some(match maker {
                Some(user) => writer.make(index, client, (id.key, held), title, (today, user)),
                None => writer.write(index, client, (id.key, held), title, today),
            })
        })?;
        Ok(edit.expect("a title takes an edit"))
    }

    /// `change` alters what the index says of the board, and returns the update for that.
    pub(super) fn edit_index(
        &mut self,
        id: BoardId,
        change: impl FnOnce(&mut TitleWriter, &BoardState, &mut Title) -> Option<Vec<u8>>,
    ) -> Result<Option<EditId>, Error> {
        let group = id.group;
        self.titles(group);
        let state = self.boards.get(&group.index()).and_then(|index| index.state());
        let (Some(state), Some(Index { titles: Some(titles), writer })) =
            (state, self.spaces.indexes.get_mut(&group))
        else {
            return Err(invalid(NOT_LOADED.into()));
        };
        let update = change(writer, state, titles.entry(id.key).or_default());
        self.spaces.relisted.insert(group);
        Ok(update.map(|update| self.take_edit(group.index(), update.into(), false)))
    }

    /// They are read from the index again when they are next needed.
    pub(in crate::device) fn forget_titles(&mut self, group: GroupId) {
        self.spaces.indexes.entry(group).and_modify(|index| index.titles = None);
        self.spaces.relisted.insert(group);
    }

    /// Whether the device has yet to make edits of an index. No app has a document from which to make refused ones again.
    pub(in crate::device) fn owes_titles(&self, id: BoardId) -> bool {
        id.key == BoardKey::INDEX
            && (self.outbox.refused_edits(id) > 0 || self.core.context.trash.count_untrashing(id) > 0)
            && self.core.standing(id.group) == Standing::Writer
    }

    /// Gives each refused title again under its own date, unless the synced index has a later one.
    pub(in crate::device) fn give_refused_titles(&mut self, id: BoardId) {
        let index = self.boards.get(&id).filter(|index| self.owes_titles(id) && index.is_synced());
        let index = index.filter(|_| self.outbox.refused_edits(id) > 0);
        let Some(state) = index.and_then(|index| index.state()) else { return };
        let (mut titles, mut updates) = (state.titles(), Vec::new());
        for (key, refused) in self.refused_titles(id.group) {
            let (title, client) = (titles.entry(key).or_default(), self.core.context.rng.random());
            if let Some(making) = refused.making.filter(|_| title.making.is_none() && !title.is_given()) {
                let (making, client) = ((making.unix_s, making.user), self.core.context.rng.random());
                updates.push(TitleWriter::default().make(state, client, (key, title), &refused.text, making));
            }
            if refused.is_given() && title.given_unix_s <= refused.given_unix_s {
                updates.push(TitleWriter::default().write(
                    state,
                    client,
                    (key, title),
                    &refused.text,
                    refused.given_unix_s,
                ));
            }
        }
        self.discard_refused(id);
        updates.into_iter().for_each(|update| _ = self.take_edit(id, update.into(), false));
        self.relist(id);
    }

    pub(super) fn refused_titles(&self, group: GroupId) -> BTreeMap<BoardKey, Title> {
        let mut state = BoardState::default();
        for refused in RefusedEdit::all(&self.core.context.rows, group.index()) {
            // One that has been dealt with has no update.
            _ = state.add(refused.update);
        }
        state.titles()
    }

    pub(in crate::device) fn is_followed_index(&self, id: BoardId) -> bool {
        id.key == BoardKey::INDEX && self.spaces.indexes.contains_key(&id.group)
    }

    pub(in crate::device) fn title_of(&mut self, id: BoardId) -> String {
        self.titles(id.group)
            .and_then(|titles| titles.get(&id.key))
            .map(|it| it.text.clone())
            .unwrap_or_default()
    }

    /// `None` while the store loads them.
    pub(super) fn titles(&mut self, group: GroupId) -> Option<&BTreeMap<BoardKey, Title>> {
        self.follow_list(group);
        let state = self.boards.get(&group.index())?.state()?;
        let is_shown = |key| is_listable(key) && !self.core.context.purged.contains(BoardId { group, key });
        let read = || state.titles().into_iter().filter(|(key, _)| is_shown(*key)).collect();
        Some(self.spaces.indexes.get_mut(&group)?.titles.get_or_insert_with(read))
    }
}

pub(super) fn invalid(reason: String) -> Error {
    membership::Error::Invalid(reason).into()
}
