//! Edits of a map's key that wait until the board is synced.
//!
//! Yjs ranks two values that had not seen each other by their clients, even deleted ones. So an edit of an unread board
//! could erase a saved value, or lose to one that is gone. These are compared with the synced board instead, and enter
//! the outbox only if they erase nothing unseen. A backup of the store holds them too, so the board itself records which
//! have been made. For a backup that can no longer read the board, each is also followed by a marker.
//! An edit that is saved waits here too while a former writer's may yet beat it, and is made again only if one has.

use serde::{Deserialize, Serialize};
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::{BoardId, Hash, StreamId};
use yrs::updates::decoder::Decode;
use yrs::{Map, Out, ReadTxn, Transact, TransactionMut, Update, WriteTxn};

use super::Device;
use crate::context::Standing;
use crate::document::POSTPONED_MARKS;
use crate::outbox::Request;
use crate::rows::Table;
use crate::{
    BadUpdate, BoardState, Connectivity, Contest, Document, Error, MapKey, Outranking, Store, ValueId,
    YrsDocument,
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
    /// It has been made once.
    IfLost(Contest),
    /// The key is empty, or still has the value that the device saw.
    IfUnchanged(Option<ValueId>),
}

impl<S: Store, D: Document> Device<S, D> {
    /// It replaces any earlier one of its key.
    pub fn postpone(&mut self, id: BoardId, mut new: Postponed) {
        let mut all = self.load_postponed(id);
        for mut old in all.extract_if(.., |old| old.edit.map_key() == new.edit.map_key()) {
            old.ids.retain(|id| !new.ids.contains(id));
            new.ids.splice(..0, old.ids);
            if old.condition == Condition::Always && matches!(new.condition, Condition::IfUnchanged(_)) {
                new.condition = Condition::Always;
            }
        }
        all.push(new);
        self.store_postponed(id, &all);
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
    pub fn if_unchanged(&self, id: BoardId, key: MapKey) -> Result<Condition, Error> {
        Ok(Condition::IfUnchanged(self.open_state(id)?.value_id(key)))
    }

    /// Moves these to the outbox of a synced board, in one batch. It returns those that would have erased an unseen
    /// value, and keeps their values as refused. It changes nothing if the device may not write.
    pub fn make_postponed(&mut self, id: BoardId, ready: &[Postponed]) -> Result<Vec<KeyEdit>, Error> {
        self.check_writable(id)?;
        let (board, due) = self.due_among(id, ready)?;
        let state = self.open_state(id)?;
        let (overtaken, due): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|it| it.is_overtaken(state, &board));
        self.mark_as_made(id, &board, &due, |change| due.iter().for_each(|it| it.edit.apply(change)))?;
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
                let key = Hash::of("tessellate postponed key", &(&it.edit.map, &it.edit.key));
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
        let state = self.open_state(id)?;
        let is_due = |Postponed { edit, ids, condition }: &&Postponed| {
            ids.last().is_none_or(|key| value_of(&board, MapKey { map: POSTPONED_MARKS, key }).is_none())
                && !matches!(condition, Condition::IfLost(contest) if !state.has_lost(edit.map_key(), contest))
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
        self.apply_as(transaction, None);
    }

    /// The value of an [outranking client](Device::outranking_client) follows no other, and so also beats unread ones.
    pub fn apply_as(&self, transaction: &mut TransactionMut, client: Option<Outranking>) {
        let map = transaction.get_or_insert_map(self.map.as_str());
        match (&self.value, client) {
            (None, _) => _ = map.remove(transaction, &self.key),
            (Some(value), None) => _ = map.insert(transaction, self.key.as_str(), value.as_str()),
            (Some(_), Some(Outranking { client, knows_key })) => {
                // This shows the author of the last value that it was seen, so that it does not repeat its edit.
                if knows_key {
                    map.insert(transaction, self.key.as_str(), "");
                }
                let ((), update) = YrsDocument::new(client).edit(|alone| self.apply(alone));
                let update =
                    Update::decode_v1(&update.expect("it has set a key")).expect("yrs has encoded it");
                transaction.apply_update(update).expect("it builds on nothing");
            }
        }
    }
}

impl Postponed {
    /// Whether it would erase a value that its device had not seen.
    fn is_overtaken(&self, state: &BoardState, board: &YrsDocument) -> bool {
        let (key, wanted) = (self.edit.map_key(), self.edit.value.as_deref().map(Out::from));
        matches!(self.condition, Condition::IfUnchanged(seen)
            if value_of(board, key).is_some_and(|held| Some(held) != wanted) && state.value_id(key) != seen)
    }

    /// One for each of its ids.
    fn markers(&self) -> impl DoubleEndedIterator<Item = StreamId> {
        let hashes = self.ids.iter().map(|id| Hash::of("tessellate postponed marker", id));
        hashes.map(|hash| StreamId(std::array::from_fn(|index| hash.0[index])))
    }
}

fn value_of(board: &YrsDocument, MapKey { map, key }: MapKey) -> Option<Out> {
    let document = board.doc().transact();
    document.get_map(map)?.get(&document, key)
}
