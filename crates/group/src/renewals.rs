//! The snapshots that a group's adds and links have followed. A relay that lacks one gives newcomers no old records.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_wire::BoardKey;

/// Names each board's latest confirmed snapshot by the number of records under it, which any later one exceeds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewals {
    records: BTreeMap<BoardKey, u64>,
    /// Boards that are not named may have snapshots too.
    is_partial: bool,
}

/// It is named with no records, which earlier releases never do, and which they keep like any other number.
const EMBARGO: BoardKey = BoardKey(*b"under an embargo");
const FOR_OWNER: BoardKey = BoardKey(*b"of the new owner");

impl Renewals {
    /// So many fit the room that the largest action leaves in its record.
    pub const MAX_BOARDS: usize = 32;

    /// `None` if there was no room to say.
    pub fn records_of(&self, board: BoardKey) -> Option<u64> {
        self.records.get(&board).copied().or((!self.is_partial).then_some(0))
    }

    /// For an add that has not waited for its renewals. Relays give its user no board until an admin lifts that.
    #[must_use]
    pub fn with_embargo(self) -> Renewals {
        self.marked(EMBARGO)
    }

    /// For an add that also names its user the group's owner, from version 7 of the rules on.
    #[must_use]
    pub fn for_owner(self) -> Renewals {
        self.marked(FOR_OWNER)
    }

    pub(crate) fn is_for_owner(&self) -> bool {
        self.records.get(&FOR_OWNER) == Some(&0)
    }

    fn marked(mut self, mark: BoardKey) -> Renewals {
        if self.records.len() >= Renewals::MAX_BOARDS {
            self.records.pop_last();
            self.is_partial = true;
        }
        self.records.insert(mark, 0);
        self
    }

    pub(crate) fn has_embargo(&self) -> bool {
        self.records.get(&EMBARGO) == Some(&0)
    }

    pub(crate) fn is_empty(&self) -> bool {
        *self == Renewals::default()
    }

    pub(crate) fn is_in_bounds(&self) -> bool {
        self.records.len() <= Renewals::MAX_BOARDS
    }

    pub(crate) fn merge(&mut self, other: &Renewals) {
        other.records.iter().for_each(|(board, records)| self.raise(*board, *records));
        self.is_partial |= other.is_partial;
    }

    fn raise(&mut self, board: BoardKey, records: u64) {
        if self.records.len() < Renewals::MAX_BOARDS || self.records.contains_key(&board) {
            let named = self.records.entry(board).or_default();
            *named = records.max(*named);
        } else {
            self.is_partial = true;
        }
    }
}

/// Takes only as many boards as it needs to know that there are too many.
impl FromIterator<(BoardKey, u64)> for Renewals {
    fn from_iter<I: IntoIterator<Item = (BoardKey, u64)>>(boards: I) -> Renewals {
        let (mut renewals, mut boards) = (Renewals::default(), boards.into_iter());
        while !renewals.is_partial
            && let Some((board, records)) = boards.find(|(_, records)| *records > 0)
        {
            renewals.raise(board, records);
        }
        renewals
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn named(boards: std::ops::Range<u8>, records: u64) -> Renewals {
        boards.map(|board| (BoardKey([board; 16]), records)).collect()
    }

    #[test]
    fn a_later_add_lowers_nothing_and_a_board_without_room_is_unknown() {
        let of =
            |renewals: &Renewals| [0, 15, 25, 35].map(|board| renewals.records_of(BoardKey([board; 16])));
        let mut renewals = named(0..20, 9);
        renewals.merge(&named(10..30, 5));
        assert_eq!(of(&renewals), [Some(9), Some(9), Some(5), Some(0)]);
        renewals.merge(&named(20..40, 7));
        assert_eq!(of(&renewals), [Some(9), Some(9), Some(7), None]);
        assert_eq!(of(&named(0..40, 1)), [Some(1), Some(1), Some(1), None]);
    }
}
