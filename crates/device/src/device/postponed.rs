//! Edits of a map's key that wait until the device has read the board, so that they replace what others wrote.
//!
//! An update names the value that it replaces, so these enter the outbox only once that value is known. A backup of
//! the store holds them too, so the board itself records which have been made. For a backup that can no longer read
//! the board, each is also followed by a marker.
//! An edit that is saved waits here too while a former writer's may yet beat it, and is made again only if one has.

use serde::{Deserialize, Serialize};
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::{BoardId, Hash, StreamId};
use yrs::updates::decoder::Decode;
use yrs::{Map, ReadTxn, Transact, TransactionMut, Update, WriteTxn};

use super::Device;
use crate::context::Standing;
use crate::outbox::Request;
use crate::rows::Table;
use crate::{
    BadUpdate, BoardState, Connectivity, Contest, Document, Error, KeyOutcome, MapKey, Outranking, Store,
    YrsDocument,
};

/// The board's map of the ids of those that have been made, or replaced by an edit that has.
const MADE: &str = "tessellate/postponed";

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
    /// If the edit has been made once.
    pub contest: Option<Contest>,
}

impl<S: Store, D: Document> Device<S, D> {
    /// It replaces any earlier one of its key.
    pub fn postpone(&mut self, id: BoardId, mut new: Postponed) {
        let mut all = self.load_postponed(id);
        for mut old in all.extract_if(.., |old| old.edit.map_key() == new.edit.map_key()) {
            old.ids.retain(|id| !new.ids.contains(id));
            new.ids.splice(..0, old.ids);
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

    /// Those that can be made on a board that is not synced. That leaves out a deletion of a key that the device has
    /// not seen, and an edit of a key that is contested. `None` as for [`Device::outcome_of`].
    pub fn postponed_without_majority(&mut self, id: BoardId) -> Result<Option<Vec<Postponed>>, Error> {
        let mut ready = Vec::new();
        for postponed in self.postponed(id)?.into_iter().filter(|it| it.contest.is_none()) {
            let Some(outcome) = self.outcome_of(id, postponed.edit.map_key(), &[]) else { return Ok(None) };
            ready.extend((outcome == KeyOutcome::Stands).then_some(postponed));
        }
        let board = self.draft_of(id, self.open_state(id)?.encode_with(&[]))?;
        ready.retain(|it| it.edit.value.is_some() || has_key(&board, it.edit.map_key()));
        Ok(Some(ready))
    }

    /// Moves these to the outbox, in one batch. It changes nothing if the device may not write.
    pub fn make_postponed(&mut self, id: BoardId, ready: &[Postponed]) -> Result<(), Error> {
        self.check_writable(id)?;
        let (board, due) = self.due_among(id, ready)?;
        let clients = Vec::from_iter(due.iter().map(|it| self.outranking_client(id, it.edit.map_key())));
        self.mark_as_made(id, &board, &due, |change| {
            due.iter().zip(clients).for_each(|(it, client)| it.edit.apply_as(change, client))
        })?;
        // An edit that is not needed, or a deletion that finds nothing, may rest on another's unsaved edit.
        if due.len() < ready.len() || due.iter().any(|it| it.edit.value.is_none()) {
            self.apply_difference(id, None)?;
        }
        self.forget_postponed(id, ready);
        Ok(())
    }

    /// The key has been edited directly, which takes the place of any postponed edit of it.
    pub fn supersede_postponed(&mut self, id: BoardId, key: MapKey) -> Result<(), Error> {
        if let Some(old) = self.postponed(id)?.into_iter().find(|old| old.edit.map_key() == key) {
            let board = self.draft_of(id, self.open_state(id)?.encode_with(&[]))?;
            self.mark_as_made(id, &board, &[&old], |_| {})?;
            self.forget_postponed(id, &[old]);
        }
        Ok(())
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
        let (with_refused, may_be_saved) =
            (self.export(id)?.unwrap_or_default(), self.core.standing(id.group) != Standing::Reader);
        for it in &due {
            // Each has a draft and so a client of its own, since it may be taken back alone.
            if let ((), Some(update)) =
                self.draft_of(id, with_refused.clone())?.edit(|change| it.edit.apply(change))
            {
                let key = Hash::of("tessellate postponed key", &(&it.edit.map, &it.edit.key));
                let request = it.markers().next_back().map(|marker| Request { marker, key });
                self.set_update_aside(id, update, may_be_saved, request);
            }
        }
        self.forget_postponed(id, ready);
        Ok(!due.is_empty())
    }

    /// Those that the board still needs, and a draft on which to make them.
    fn due_among<'a>(
        &mut self,
        id: BoardId,
        ready: &'a [Postponed],
    ) -> Result<(YrsDocument, Vec<&'a Postponed>), Error> {
        let board = self.draft_of(id, self.open_state(id)?.encode_with(&[]))?;
        let state = self.open_state(id)?;
        let is_due = |Postponed { edit, ids, contest }: &&Postponed| {
            !ids.last().is_some_and(|key| has_key(&board, MapKey { map: MADE, key }))
                && contest.as_ref().is_none_or(|contest| state.has_lost(edit.map_key(), contest))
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
            let marks = transaction.get_or_insert_map(MADE);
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
        let mut draft = YrsDocument::new(u32::from_le_bytes(random_bytes(&mut self.core.context.rng)).into());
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
    /// One for each of its ids.
    fn markers(&self) -> impl DoubleEndedIterator<Item = StreamId> {
        let hashes = self.ids.iter().map(|id| Hash::of("tessellate postponed marker", id));
        hashes.map(|hash| StreamId(std::array::from_fn(|index| hash.0[index])))
    }
}

fn has_key(board: &YrsDocument, MapKey { map, key }: MapKey) -> bool {
    let document = board.doc().transact();
    document.get_map(map).is_some_and(|map| map.contains_key(&document, key))
}
