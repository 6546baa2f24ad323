//! The boards that certified epochs have purged, and erasing the device's copies of them.

use std::collections::BTreeSet;

use tessellate_wire::{BoardId, BoardKey, GroupId, Map, Set, Topic};

use crate::Store;
use crate::rows::{Rows, Table, parse_board};

#[derive(Default)]
pub struct Purged {
    by_group: Map<GroupId, Set<BoardKey>>,
    /// Those that may still have rows.
    copies: BTreeSet<BoardId>,
    /// The groups in which a copy may be free to go.
    due: BTreeSet<GroupId>,
    /// Those whose index has been found to hold no title of a purged board, and has not changed since.
    pub clean_indexes: Set<GroupId>,
}

impl Purged {
    pub fn load(rows: &Rows<impl Store>) -> Purged {
        let mut purged = Purged::default();
        for (topic, _, keys) in rows.scan::<Vec<BoardKey>>(&Table::Purged.key()) {
            match topic {
                Topic::Group(group) => purged.by_group.entry(group).or_default().extend(keys),
                _ => topic.board().into_iter().for_each(|board| purged.review_copy(board)),
            }
        }
        purged
    }

    #[inline]
    pub fn contains(&self, board: BoardId) -> bool {
        !board.is_first() && self.by_group.get(&board.group).is_some_and(|keys| keys.contains(&board.key))
    }

    pub fn has_any_in(&self, group: GroupId) -> bool {
        self.by_group.contains_key(&group)
    }

    pub fn note(&mut self, rows: &mut Rows<impl Store>, group: GroupId, keys: &[BoardKey]) {
        if keys.is_empty() {
            return;
        }
        let known = self.by_group.entry(group).or_default();
        let (before, new) =
            (known.len(), Vec::from_iter(keys.iter().copied().filter(|key| known.insert(*key))));
        if !new.is_empty() {
            rows.put(Table::Purged.numbered(Topic::Group(group), before as u64), &new);
            new.into_iter().for_each(|key| self.review_copy(BoardId { group, key }));
            self.clean_indexes.remove(&group);
        }
    }

    pub fn review_copy(&mut self, board: BoardId) {
        self.copies.insert(board);
        self.due.insert(board.group);
    }

    pub fn next_due(&mut self) -> Option<GroupId> {
        self.due.pop_first()
    }

    /// Erases every row of the group's purged boards, but for those that are `kept`.
    pub fn erase_copies(&mut self, rows: &mut Rows<impl Store>, group: GroupId, kept: &BTreeSet<BoardId>) {
        let marker = |board: &BoardId| Table::Purged.numbered(Topic::Board(*board), 0);
        kept.iter().for_each(|board| rows.put(marker(board), &Vec::<BoardKey>::new()));
        let doomed =
            BTreeSet::from_iter(self.copies.extract_if(group.boards(), |board| !kept.contains(board)));
        if doomed.is_empty() {
            return;
        }
        // One pass for them all, since thousands may go together.
        let mut stored = BTreeSet::new();
        for table in Table::BYTES.filter(|table| Table::CONTENT.iter().all(|it| *it as u8 != *table)) {
            for key in rows.keys(&[&[table][..], &group.0].concat()) {
                if let Some(board) = parse_board(&key).filter(|board| doomed.contains(board)) {
                    stored.extend(
                        (table != Table::Listed as u8 && table != Table::Trash as u8).then_some(board),
                    );
                    rows.delete(key);
                }
            }
        }
        // A store may have to load the keys of these, so only the boards that it has are named.
        for board in &stored {
            Table::CONTENT.iter().for_each(|table| rows.delete_all(&table.of_board(*board)));
        }
        if !stored.is_empty() {
            rows.shred();
            rows.ticket();
        }
    }

    /// The group's rows are being erased.
    pub fn forget(&mut self, group: GroupId) {
        self.by_group.remove(&group);
        self.copies.retain(|board| board.group != group);
        self.due.remove(&group);
        self.clean_indexes.remove(&group);
    }
}
