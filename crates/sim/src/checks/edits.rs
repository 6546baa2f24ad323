//! "Saved" is true, and the same edits make the same board.

use std::collections::BTreeMap;

use bytes::Bytes;
use tessellate_device::{BoardState, EditId, EditState, YrsDocument};
use tessellate_wire::codec::decode_first;
use tessellate_wire::limits::{MAX_RECORD_BYTES, SAVED_RELAYS};
use tessellate_wire::log::Records;
use tessellate_wire::receipt::SavedProof;
use tessellate_wire::record::{Authored, Kind, Record};
use tessellate_wire::{BoardId, GroupId, Hash, Map, RelayId, RelaySet, Set, Topic};
use yrs::types::ToJson;
use yrs::{Any, GetString, Map as _, ReadTxn, Transact};

use super::PLAINTEXT;
use crate::{Dev, Place, SimDevice};

pub const MAP: &str = "map";
/// The map to which writers with changed code write.
pub const FORGED: &str = "forged";
pub const TEXT: &str = "text";

#[derive(Default)]
pub struct Edits {
    pub made: Vec<Made>,
    /// The update of each of those.
    updates: Vec<Bytes>,
    /// The digests of records as devices sent them. A spoiled copy names an edit, and is not one.
    submitted: Set<Hash>,
    /// The relays that have ever synced each record.
    holders: Map<Hash, RelaySet>,
    /// The same for each edit, however often it was sealed.
    edit_holders: Map<(BoardId, EditId), RelaySet>,
    /// The relays that each edit was sent to.
    edit_takers: Map<(BoardId, EditId), RelaySet>,
    /// The newest epoch in which each edit was sealed.
    sealed_in: Map<(BoardId, EditId), u64>,
    /// A hash of the board that each set of marks has made.
    boards: Map<(BoardId, Hash), (Dev, Hash)>,
}

#[derive(Debug, Clone)]
pub struct Made {
    pub device: Dev,
    pub board: BoardId,
    pub id: EditId,
    pub mark: String,
    pub state: Option<EditState>,
    /// The newest epoch that every honest relay held, and some device had entered, when the edit was made.
    pub enforced_epoch: u64,
    /// By a device that had not reached that epoch.
    pub was_merged_unknowingly: bool,
}

impl Edits {
    /// All marks have one length.
    pub fn next_mark(&self) -> String {
        format!("{PLAINTEXT}{:06} ", self.made.len())
    }

    pub fn see_made(&mut self, device: Dev, board: BoardId, id: EditId, update: Bytes, enforced_epoch: u64) {
        let mark = self.next_mark();
        self.updates.push(update);
        self.made.push(Made {
            device,
            board,
            id,
            mark,
            state: None,
            enforced_epoch,
            was_merged_unknowingly: false,
        });
    }

    pub fn see_merged(&mut self, board: BoardId, is_merged: impl Fn(&Made) -> bool, mergers_epoch: u64) {
        for made in self.made.iter_mut().filter(|made| made.board == board && is_merged(made)) {
            made.was_merged_unknowingly |= mergers_epoch < made.enforced_epoch;
        }
    }

    /// Whether the board lacks only unsaved edits that nobody but a liar can supply.
    pub fn has_gap_behind_liar(
        &self,
        board: BoardId,
        state: &BoardState,
        liars: RelaySet,
        can_resend: impl Fn(&Made) -> bool,
    ) -> bool {
        let mut filled = BoardState::default();
        filled.add(state.encode().into()).expect("it is a board");
        let is_lost = |made: &Made| {
            let holders = self.edit_holders.get(&(board, made.id)).copied().unwrap_or_default();
            let takers = self.edit_takers.get(&(board, made.id)).copied().unwrap_or_default();
            made.board == board
                && made.state != Some(EditState::Saved)
                && holders.iter().chain(takers.iter()).any(|relay| liars.contains(relay))
                && holders.iter().all(|holder| liars.contains(holder))
                && !can_resend(made)
        };
        let mut lost = self.made.iter().zip(&self.updates).filter(|(made, _)| is_lost(made));
        filled.is_missing_dependencies()
            && lost.any(|(_, update)| filled.add(update.clone()).is_ok() && !filled.is_missing_dependencies())
    }

    /// One of the wanted edits that is saved, and that would change this board.
    pub fn saved_and_lacked_by(
        &self,
        state: &BoardState,
        is_wanted: impl Fn(&Made) -> bool,
    ) -> Option<&Made> {
        let saved =
            self.made.iter().zip(&self.updates).filter(|(made, _)| made.state == Some(EditState::Saved));
        saved
            .filter(|(made, _)| is_wanted(made))
            .find(|(_, update)| state.news_in(update) != Ok(None))
            .map(|it| it.0)
    }

    pub fn epochs_with_saved_edits(&self, group: GroupId) -> impl Iterator<Item = u64> {
        let saved = self
            .made
            .iter()
            .filter(move |made| made.board.group == group && made.state == Some(EditState::Saved));
        saved.filter_map(|made| self.sealed_in.get(&(made.board, made.id)).copied())
    }

    /// The edits that are too large for a record, with their sizes.
    pub fn oversized(&self) -> impl Iterator<Item = (&Made, usize)> {
        let sizes = self.updates.iter().map(Bytes::len);
        self.made.iter().zip(sizes).filter(|(_, bytes)| *bytes > MAX_RECORD_BYTES)
    }

    pub fn see_submitted(&mut self, to: Option<RelayId>, topic: &Topic, records: &Records) {
        for edit in records.iter().filter_map(|record| edits_in(topic, record)).flatten() {
            to.into_iter().for_each(|relay| _ = self.edit_takers.entry(edit).or_default().insert(relay));
        }
        for record in records.iter() {
            let Ok(Record::Authored(Authored { header, .. })) = Record::parse(record) else { continue };
            for edit in edits_in(topic, record).into_iter().flatten() {
                self.sealed_in
                    .entry(edit)
                    .and_modify(|epoch| *epoch = header.epoch.max(*epoch))
                    .or_insert(header.epoch);
            }
        }
        self.submitted.extend(records.iter().map(|record| Record::digest(topic, record)));
    }

    /// Returns the edits in the records.
    pub fn see_synced(&mut self, relay: RelayId, topic: &Topic, records: &Records) -> Vec<(BoardId, EditId)> {
        let mut held = Vec::new();
        for record in records.iter() {
            let digest = Record::digest(topic, record);
            self.holders.entry(digest).or_default().insert(relay);
            if self.submitted.contains(&digest) {
                held.extend(edits_in(topic, record).into_iter().flatten());
            }
        }
        held.iter().for_each(|edit| _ = self.edit_holders.entry(*edit).or_default().insert(relay));
        held
    }

    pub fn see_proof(&self, proof: &SavedProof, liars: RelaySet) {
        for (digest, signers) in proof.signers(|receipt| !liars.contains(receipt.relay)) {
            let holders = self.holders.get(&digest).copied().unwrap_or_default();
            for signer in signers.iter() {
                assert!(
                    holders.contains(signer),
                    "{:?} signed for {digest:?} before syncing it",
                    Place::from(signer)
                );
            }
        }
    }

    pub fn see_state(
        &mut self,
        device: Dev,
        board: BoardId,
        edits: &tessellate_device::Edits,
        state: EditState,
        liars: RelaySet,
    ) {
        for made in self.made.iter_mut().filter(|made| made.board == board && edits.contains(made.id)) {
            if state == EditState::Saved {
                let honest = self.edit_holders.get(&(board, made.id)).copied().unwrap_or_default();
                let holders: RelaySet = honest.iter().chain(liars.iter()).collect();
                assert!(
                    holders.len() >= SAVED_RELAYS,
                    "shown as saved when only {holders:?} had synced: {made:?}"
                );
            }
            // A copy may have made durable what its original then lost in a power cut.
            if made.state.is_none() {
                made.device = device;
            }
            if made.state != Some(EditState::Saved) {
                made.state = Some(state);
            }
        }
    }

    /// A device that cannot read the board has called these edits refused.
    pub fn see_refused_by_outsider(
        &self,
        core: &SimDevice,
        board: BoardId,
        edits: &tessellate_device::Edits,
    ) {
        for made in self.made.iter().filter(|made| made.board == board && edits.contains(made.id)) {
            let is_denied = || core.may_be_saved(board, made.id) == Ok(false);
            assert!(made.state != Some(EditState::Saved) || !is_denied(), "a saved edit is denied: {made:?}");
        }
    }

    pub fn see_board(&mut self, device: Dev, board: BoardId, document: &YrsDocument) {
        if document.is_missing_dependencies() {
            return;
        }
        let text = read_text(document);
        let mut marks: Vec<_> = text.split(' ').collect();
        marks.sort_unstable();
        let content = Hash::of("board", &(&text, read_map(document)));
        let (other, theirs) =
            *self.boards.entry((board, Hash::of("marks", &marks))).or_insert((device, content));
        let is_scripted = marks.len() == 1;
        assert!(
            content == theirs || is_scripted,
            "{device:?} and {other:?} made different boards of the same edits: {text}"
        );
    }
}

pub fn read_text(document: &YrsDocument) -> String {
    let transaction = document.doc().transact();
    transaction.get_text(TEXT).map_or_else(String::new, |text| text.get_string(&transaction))
}

pub fn read_map(document: &YrsDocument) -> BTreeMap<String, String> {
    let transaction = document.doc().transact();
    let Some(map) = transaction.get_map(MAP) else { return BTreeMap::new() };
    map.iter(&transaction).map(|(key, value)| (key.to_owned(), value.to_string(&transaction))).collect()
}

pub fn read_forged(document: &YrsDocument) -> Option<Any> {
    let transaction = document.doc().transact();
    transaction.get_map(FORGED).map(|map| map.to_json(&transaction))
}

pub(super) fn edits_in(topic: &Topic, record: &[u8]) -> Option<impl Iterator<Item = (BoardId, EditId)>> {
    let Ok(Record::Authored(Authored { header, body, .. })) = Record::parse(record) else { return None };
    let (board, (count, _)) =
        (topic.board().filter(|_| header.kind == Kind::Edit)?, decode_first::<u16>(body).ok()?);
    let first = EditId { author: header.author, stream: header.stream, sequence: header.sequence };
    Some(tessellate_device::Edits { first, count: count.into() }.ids().map(move |id| (board, id)))
}
