//! An admin's word that boards no longer give deleted content to users who were added under an embargo.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{BoardKey, UserId};

/// The body of a record in [`Topic::Lifts`](crate::Topic::Lifts).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lift {
    /// Each with the epoch of its joining.
    pub users: Vec<(UserId, u64)>,
    /// The boards that it opens, each with the number of records under its latest snapshot. The users get nothing that
    /// lies under a snapshot of up to that many, although it may be younger than their joining.
    pub boards: Vec<(BoardKey, u64)>,
    /// It also opens all other boards with these keys, which have no such snapshot.
    pub rest: Option<RangeInclusive<BoardKey>>,
}

impl Lift {
    /// So many of each fit one record.
    pub const MAX_USERS: usize = 128;
    pub const MAX_BOARDS: usize = 2_000;
    pub const ALL_BOARDS: RangeInclusive<BoardKey> = BoardKey::FIRST..=BoardKey([u8::MAX; 16]);

    pub fn is_in_bounds(&self) -> bool {
        self.users.len() <= Lift::MAX_USERS && self.boards.len() <= Lift::MAX_BOARDS
    }

    /// Opens every board, in as many records as these take. Each stands alone, since relays get them in any order.
    pub fn of_all(users: &[(UserId, u64)], boards: &[(BoardKey, u64)]) -> Vec<Lift> {
        assert!(boards.is_sorted(), "parts must not overlap");
        let (mut lifts, mut first, mut boards) = (Vec::new(), BoardKey::FIRST, boards);
        while boards.len() > Lift::MAX_BOARDS {
            // Neighbours share their last and first board, so that their ranges meet.
            let last = boards[Lift::MAX_BOARDS - 1].0;
            let part = boards[..Lift::MAX_BOARDS].to_vec();
            lifts.push(Lift { users: users.to_vec(), boards: part, rest: Some(first..=last) });
            (first, boards) = (last, &boards[Lift::MAX_BOARDS - 1..]);
        }
        let rest = Some(first..=*Lift::ALL_BOARDS.end());
        lifts.push(Lift { users: users.to_vec(), boards: boards.to_vec(), rest });
        lifts
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;
    use crate::limits::MAX_RECORD_BYTES;

    #[test]
    fn each_part_fits_a_record_and_names_every_listed_board_in_its_range() {
        let users = [(UserId([1; 32]), u64::MAX); Lift::MAX_USERS];
        let boards = Vec::from_iter((1..=10_000u128).map(|key| (BoardKey(key.to_be_bytes()), u64::MAX)));
        let (lifts, mut reached) = (Lift::of_all(&users, &boards), BoardKey::FIRST);
        for lift in &lifts {
            let rest = lift.rest.clone().unwrap();
            assert!(lift.is_in_bounds() && encode(lift).len() + 256 < MAX_RECORD_BYTES);
            assert!(boards.iter().filter(|(key, _)| rest.contains(key)).eq(&lift.boards));
            assert_eq!(std::mem::replace(&mut reached, *rest.end()), *rest.start());
        }
        assert_eq!(reached, *Lift::ALL_BOARDS.end());
    }
}
