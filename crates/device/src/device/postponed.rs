//! Edits of a map's key that wait until the device has read the board.
//!
//! Yjs ranks two values that had not seen each other by their clients, even deleted ones. So an edit of an unread board
//! could erase a saved value, or lose to one that is gone. These are compared with what the relays in reach hold, and
//! enter the outbox only if they erase nothing unseen. A backup of the store holds them too, so the board itself records
//! which have been made. For a backup that can no longer read the board, each is also followed by a marker.

use serde::{Deserialize, Serialize};
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::{BoardId, Hash, StreamId};
use yrs::encoding::read::Cursor;
use yrs::{Any, Map, Out, ReadTxn, Transact, TransactionMut, WriteTxn};

use super::Device;
use crate::context::Standing;
use crate::document::POSTPONED_MARKS;
use crate::outbox::{RefusedEdit, Request};
use crate::rows::Table;
use crate::{
    BadUpdate, BoardState, Connectivity, Contest, Document, Error, MapKey, Store, ValueId, YrsDocument,
};

/// Sets or deletes a key of one of the document's root maps.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct KeyEdit {
    pub map: String,
    pub key: String,
    pub value: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Postponed {
    pub edit: KeyEdit,
    /// Those of the edits that it has replaced, and last its own, which no other edit of the board may have.
    pub ids: Vec<String>,
    pub condition: Condition,
}

/// When a postponed edit is made. The first two are stored as release 0.7 stored an optional contest.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    /// What earlier releases have promised of the edits that they left.
    Always,
    /// An earlier release has made it already.
    Never(Contest),
    /// The key is empty, or still has the value that the device saw.
    IfUnchanged(Option<ValueId>),
    /// The same for a device that has also read a former writer's edit, which may count or not.
    IfEither([Option<ValueId>; 2]),
}

impl<S: Store, D: Document> Device<S, D> {
    /// It replaces any earlier one of its key.
    pub fn postpone(&mut self, id: BoardId, mut new: Postponed) {
        let mut all = self.load_postponed(id);
        for mut old in all.extract_if(.., |old| old.edit.map_key() == new.edit.map_key()) {
            old.ids.retain(|id| !new.ids.contains(id));
            new.ids.splice(..0, old.ids);
            if old.condition == Condition::Always {
                new.condition = Condition::Always;
            }
        }
        all.push(new);
        self.store_postponed(id, &all);
    }

    /// The values that refused edits of an open board give the keys of a map. An export lacks those that a value of
    /// another member's has beaten.
    pub fn refused_values(&self, id: BoardId, map: &str) -> Result<Vec<KeyEdit>, Error> {
        let (refused, base) =
            (RefusedEdit::all(&self.core.context.rows, id), self.former_copy(id).unwrap_or_default());
        self.core.context.rows.check()?;
        let updates = Vec::from_iter(refused.iter().map(|refused| &refused.update[..]));
        let values = self.open_state(id)?.values_set_by(map, &updates, &base).into_iter();
        let text = |value: &[u8]| String::try_from(Any::decode(&mut Cursor::new(value)).ok()?).ok();
        let edit =
            |(key, value): (_, Vec<u8>)| Some(KeyEdit { map: map.into(), key, value: Some(text(&value)?) });
        Ok(values.filter_map(edit).collect())
    }

    /// Oldest first.
    pub fn postponed(&self, id: BoardId) -> Result<Vec<Postponed>, Error> {
        let all = self.load_postponed(id);
        self.core.context.rows.check()?;
        Ok(all)
    }

    pub fn boards_with_postponed(&self) -> Vec<BoardId> {
        self.postponed_counts.keys().copied().collect()
    }

    /// For an edit of an open board that is postponed now.
    pub fn if_unchanged(&mut self, id: BoardId, key: MapKey) -> Result<Condition, Error> {
        let seen = self.open_state(id)?.value_id(key, &[]);
        let other = self.value_if_undecided_count(id, key).filter(|other| *other != seen);
        Ok(other.map_or(Condition::IfUnchanged(seen), |other| Condition::IfEither([seen, other])))
    }

    /// Whether a former writer's edit would change the key, if a majority said that it counts. No edit can build on
    /// that one yet, and so replace its value. `None` while such an edit is being downloaded.
    pub fn is_undecided(&mut self, id: BoardId, key: MapKey) -> Option<bool> {
        Some(self.value_if_undecided_count(id, key)? != self.board_state(id)?.value_id(key, &[]))
    }

    fn value_if_undecided_count(&mut self, id: BoardId, key: MapKey) -> Option<Option<ValueId>> {
        let board = self.boards.get(&id)?;
        let undecided =
            if board.is_synced() { Vec::new() } else { board.undecided_updates(&mut self.core)? };
        Some(board.state()?.value_id(key, &Vec::from_iter(undecided.iter().map(|update| &update[..]))))
    }

    /// Whether enough relays in reach take records to save an edit.
    pub fn can_save(&self) -> bool {
        self.core.context.link.storing_relays().len() >= SAVED_RELAYS
    }

    /// Those that need no majority once the relays in reach have been read. Only a majority shows what a deletion
    /// has to delete.
    pub fn postponed_for_a_minority(&mut self, id: BoardId) -> Result<Vec<Postponed>, Error> {
        let mut all = self.postponed(id)?;
        all.retain(|it| it.edit.value.is_some() && self.is_undecided(id, it.edit.map_key()) == Some(false));
        Ok(all)
    }

    /// Moves these to the outbox of a board that has been read, in one batch. It returns those that would have erased
    /// an unseen value, and keeps their values as refused. It changes nothing if the device may not write.
    pub fn make_postponed(&mut self, id: BoardId, ready: &[Postponed]) -> Result<Vec<KeyEdit>, Error> {
        self.check_writable(id)?;
        let (board, due) = self.due_among(id, ready)?;
        // The new board has the same ids, and only it shows what they would erase.
        if let Some(to) = self.moved_to(id) {
            due.into_iter().for_each(|it| self.postpone(to.first_board(), it.clone()));
            self.forget_postponed(id, ready);
            return Ok(Vec::new());
        }
        let state = self.open_state(id)?;
        let (overtaken, due): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|it| it.is_overtaken(state, &board));
        self.mark_as_made(id, &board, &due, |change| due.iter().for_each(|it| it.edit.apply(change)))?;
        due.iter().for_each(|it| self.supersede_refused(id, it.edit.map_key()));
        // An edit that is not needed, or a deletion that finds nothing, may rest on another's unsaved edit.
        if due.len() < ready.len() || due.iter().any(|it| it.edit.value.is_none()) {
            self.apply_difference(id, None)?;
        }
        let values = overtaken.iter().filter(|it| it.edit.value.is_some());
        self.set_postponed_aside(id, &Vec::from_iter(values.copied()), false)?;
        self.forget_postponed(id, ready);
        Ok(overtaken.into_iter().map(|it| it.edit.clone()).collect())
    }

    /// The key has been edited directly, which takes the place of any postponed edit of it. Returns that.
    pub fn supersede_postponed(&mut self, id: BoardId, key: MapKey) -> Result<Option<Postponed>, Error> {
        let old = self.postponed(id)?.into_iter().find(|old| old.edit.map_key() == key);
        if let Some(old) = &old {
            let board = self.draft_of(id, self.open_state(id)?.encode_with(&[]))?;
            self.mark_as_made(id, &board, &[old], |_| {})?;
            self.forget_postponed(id, std::slice::from_ref(old));
        }
        Ok(old)
    }

    /// The device has edited the key again. An export would put an earlier postponed value that was refused on top.
    pub fn supersede_refused(&mut self, id: BoardId, key: MapKey) {
        self.outbox.drop_requests(&mut self.core.context.rows, id, hash_of(key));
        self.core.context.rows.ticket();
    }

    /// For a device that cannot read the board: asks whether a copy of it has made these. Returns what to
    /// [wait for](Device::found_markers).
    pub fn ask_about_postponed(&mut self, id: BoardId, ready: &[Postponed]) -> Result<Vec<StreamId>, Error> {
        if self.connectivity() == Connectivity::Offline {
            return Ok(Vec::new());
        }
        let (_, due) = self.due_among(id, ready)?;
        let markers: Vec<StreamId> = due.iter().filter_map(|it| it.markers().next_back()).collect();
        if !markers.is_empty() {
            self.ask_for_markers(id, &markers);
        }
        Ok(markers)
    }

    /// Keeps these as refused, but for those that the board or the `found` markers show to be made. Returns whether
    /// that left any.
    pub fn refuse_postponed(
        &mut self,
        id: BoardId,
        ready: &[Postponed],
        found: &[StreamId],
    ) -> Result<bool, Error> {
        let (_, mut due) = self.due_among(id, ready)?;
        due.retain(|it| it.markers().next_back().is_none_or(|marker| !found.contains(&marker)));
        self.set_postponed_aside(
            id,
            &due,
            self.core.standing_on(id) != Standing::Reader && !self.is_purged(id),
        )?;
        self.forget_postponed(id, ready);
        Ok(!due.is_empty())
    }

    fn set_postponed_aside(
        &mut self,
        id: BoardId,
        all: &[&Postponed],
        may_be_saved: bool,
    ) -> Result<(), Error> {
        if all.is_empty() {
            return Ok(());
        }
        let with_refused = self.export(id)?.unwrap_or_default();
        for it in all {
            // Each has a draft and so a client of its own, since it may be taken back alone.
            if let ((), Some(update)) =
                self.draft_of(id, with_refused.clone())?.edit(|change| it.edit.apply(change))
            {
                let key = hash_of(it.edit.map_key());
                let request = it.markers().next_back().map(|marker| Request { marker, key });
                self.set_update_aside(id, update, may_be_saved, request);
            }
        }
        Ok(())
    }

    /// Those that the board still needs, and a draft on which to make them.
    fn due_among<'a>(
        &mut self,
        id: BoardId,
        ready: &'a [Postponed],
    ) -> Result<(YrsDocument, Vec<&'a Postponed>), Error> {
        let board = self.draft_of(id, self.open_state(id)?.encode_with(&[]))?;
        let is_due = |Postponed { ids, condition, .. }: &&Postponed| {
            ids.last().is_none_or(|key| value_of(&board, MapKey { map: POSTPONED_MARKS, key }).is_none())
                && !matches!(condition, Condition::Never(_))
        };
        let due = ready.iter().filter(is_due).collect();
        Ok((board, due))
    }

    /// Makes one edit of `change` and the marks.
    fn mark_as_made(
        &mut self,
        id: BoardId,
        board: &YrsDocument,
        made: &[&Postponed],
        change: impl FnOnce(&mut TransactionMut),
    ) -> Result<(), Error> {
        let ((), update) = board.edit(|transaction| {
            change(transaction);
            let marks = transaction.get_or_insert_map(POSTPONED_MARKS);
            made.iter()
                .flat_map(|it| &it.ids)
                .for_each(|id| _ = marks.insert(transaction, id.as_str(), true));
        });
        update.map(|update| self.apply_edit(id, update)).transpose()?;
        made.iter().flat_map(|it| it.markers()).try_for_each(|marker| self.mark_edits(id, marker))
    }

    fn open_state(&self, id: BoardId) -> Result<&BoardState, BadUpdate> {
        self.board_state(id).ok_or_else(|| BadUpdate("its board is not open".into()))
    }

    /// A document of the device's own with this content, since the app's may be of any kind.
    fn draft_of(&mut self, id: BoardId, content: Vec<u8>) -> Result<YrsDocument, Error> {
        let mut draft =
            YrsDocument::from_random(u64::from_le_bytes(random_bytes(&mut self.core.context.rng)));
        draft.apply(&self.open_state(id)?.showable_of(content)?)?;
        Ok(draft)
    }

    fn forget_postponed(&mut self, id: BoardId, ended: &[Postponed]) {
        let mut all = self.load_postponed(id);
        all.retain(|it| !ended.contains(it));
        self.store_postponed(id, &all);
    }

    fn load_postponed(&self, id: BoardId) -> Vec<Postponed> {
        self.core.context.rows.get(&Table::Postponed.of_board(id)).unwrap_or_default()
    }

    fn store_postponed(&mut self, id: BoardId, all: &[Postponed]) {
        let (rows, key) = (&mut self.core.context.rows, Table::Postponed.of_board(id));
        match all {
            [] => rows.delete(key),
            _ => rows.put(key, &all),
        }
        rows.ticket();
        self.postponed_counts.insert(id, all.len());
        self.postponed_counts.retain(|_, count| *count > 0);
        self.review_ledger(id);
        // An add or a link may have waited for them.
        if all.is_empty() {
            self.core.membership.resume_wishes(id.group);
        }
    }
}

impl KeyEdit {
    pub fn map_key(&self) -> MapKey<'_> {
        MapKey { map: &self.map, key: &self.key }
    }

    pub fn apply(&self, transaction: &mut TransactionMut) {
        let map = transaction.get_or_insert_map(self.map.as_str());
        match &self.value {
            None => _ = map.remove(transaction, &self.key),
            Some(value) => _ = map.insert(transaction, self.key.as_str(), value.as_str()),
        }
    }
}

impl Postponed {
    /// Whether it would erase a value that its device had not seen.
    fn is_overtaken(&self, state: &BoardState, board: &YrsDocument) -> bool {
        let (key, wanted) = (self.edit.map_key(), self.edit.value.as_deref().map(Out::from));
        let seen = match &self.condition {
            Condition::Always | Condition::Never(_) => return false,
            Condition::IfUnchanged(seen) => std::slice::from_ref(seen),
            Condition::IfEither(seen) => seen,
        };
        value_of(board, key).is_some_and(|held| Some(held) != wanted)
            && !seen.contains(&state.value_id(key, &[]))
    }

    /// One for each of its ids.
    fn markers(&self) -> impl DoubleEndedIterator<Item = StreamId> {
        let hashes = self.ids.iter().map(|id| Hash::of("tessellate postponed marker", id));
        hashes.map(|hash| StreamId(std::array::from_fn(|index| hash.0[index])))
    }
}

fn hash_of(MapKey { map, key }: MapKey) -> Hash {
    Hash::of("tessellate postponed key", &(map, key))
}

fn value_of(board: &YrsDocument, MapKey { map, key }: MapKey) -> Option<Out> {
    let document = board.doc().transact();
    document.get_map(map)?.get(&document, key)
}
