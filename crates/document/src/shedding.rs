//! Taking edits out of a board, without reading it again.
//!
//! Only whole updates are taken out, so what is left is always a board that some set of edits gives.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::ids::{IdSet, Ids};
use super::reader::{Piece, Reader};
use super::{BoardState, add_all};

/// The ids that some updates insert and delete, without their content.
#[derive(Default, Serialize, Deserialize)]
pub struct Footprint {
    inserted: Vec<Ids>,
    deleted: Vec<Ids>,
}

impl Footprint {
    pub fn add<'a>(&mut self, updates: impl IntoIterator<Item = &'a [u8]>) {
        for update in updates {
            // No board holds an update that cannot be read.
            _ = Reader::new(update).update(|piece| match piece {
                Piece::Block(block) => self.inserted.push(block.ids),
                Piece::Deletion(ids) => self.deleted.push(ids),
                Piece::History(_) | Piece::Catalogue(_) => {}
            });
        }
        for runs in [&mut self.inserted, &mut self.deleted] {
            *runs = runs.drain(..).collect::<IdSet>().runs().collect();
        }
    }

    pub fn remove(&mut self, updates: &[Bytes]) {
        let mut gone = Footprint::default();
        gone.add(updates.iter().map(|update| &update[..]));
        for (runs, gone) in [(&mut self.inserted, gone.inserted), (&mut self.deleted, gone.deleted)] {
            *runs = IdSet::from_iter(runs.drain(..)).difference(&IdSet::from_iter(gone)).runs().collect();
        }
    }

    /// Which of the board's updates have left it. Each id accounts for only one, since an own edit may repeat what
    /// a saved one inserts or deletes.
    fn find_in(&self, board: &BoardState) -> Vec<bool> {
        let of = |update: &[u8]| {
            let mut footprint = Footprint::default();
            footprint.add([update]);
            footprint
        };
        let updates: Vec<Footprint> = board.updates().map(of).collect();
        let [mut inserted, mut deleted] =
            [&self.inserted, &self.deleted].map(|runs| runs.iter().copied().collect::<IdSet>());
        let (all_deleted, mut found) = (deleted.clone(), vec![false; updates.len()]);
        let has = |set: &IdSet, runs: &[Ids]| runs.iter().all(|ids| set.includes(*ids));
        let (deleting, inserting): (Vec<_>, Vec<_>) =
            updates.iter().enumerate().partition(|(_, update)| update.inserted.is_empty());
        // A device repeats only what it has merged, and deletes only what it has not seen deleted.
        for (index, update) in inserting.into_iter().rev().chain(deleting) {
            found[index] = match update.inserted.is_empty() {
                true => !update.deleted.is_empty() && has(&deleted, &update.deleted),
                false => has(&inserted, &update.inserted) && has(&all_deleted, &update.deleted),
            };
            if found[index] {
                update.inserted.iter().for_each(|ids| inserted.remove(*ids));
                update.deleted.iter().for_each(|ids| deleted.remove(*ids));
            }
        }
        found
    }
}

impl BoardState {
    /// The board without the `unsaved` edits, unless there are none. In a copy of the whole, they could not be shed.
    pub fn without_unsaved(&self, unsaved: Vec<&[u8]>) -> Option<BoardState> {
        (!unsaved.is_empty()).then(|| {
            let mut footprint = Footprint::default();
            footprint.add(unsaved);
            self.without(&footprint).0
        })
    }

    /// The board without the updates that have left this footprint, and whether any of their ids are still in it.
    /// They are if another update has them too, or builds on them.
    pub fn without(&self, shed: &Footprint) -> (BoardState, bool) {
        let (mut board, mut left_out) = (self.emptied(), Vec::new());
        for (update, is_shed) in self.updates().map(Bytes::copy_from_slice).zip(shed.find_in(self)) {
            match is_shed {
                true => left_out.push(update),
                false => _ = add_all(&mut board, [update]),
            }
        }
        while board.is_missing_dependencies() {
            let before = left_out.len();
            left_out.retain(|update| !(board.supplies_missing(update) && board.add(update.clone()).is_ok()));
            if left_out.len() == before {
                break;
            }
        }
        let has_some = shed.inserted.iter().any(|ids| board.holds_any(*ids));
        (board, has_some)
    }
}
