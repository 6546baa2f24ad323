//! The boards that certified epochs have moved to other groups, and what the device has yet to do about each.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_group::Move;
use tessellate_wire::{BoardId, GroupId, Map, UserId, decode};

use crate::device::moving::Stage;
use crate::membership::{ChangeId, Role};
use crate::rows::{Rows, Table, parse_board};
use crate::{Error, Store};

#[derive(Default)]
pub(crate) struct Moves {
    by_group: Map<GroupId, tessellate_group::Moves>,
    /// By old board.
    pub jobs: BTreeMap<BoardId, Job>,
    /// The boards that jobs keep open.
    pub open: BTreeSet<BoardId>,
    /// The moves that the app has yet to hear of.
    pub untold: Vec<BoardId>,
    pub failures: Map<BoardId, Error>,
}

/// Bringing what the old board has and the new one lacks.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Job {
    /// On the device that detaches the board, until the space has named the move.
    pub detaching: Option<Detaching>,
    /// It is done even if the device has never had the board.
    pub is_asked_for: bool,
    #[serde(skip)]
    pub stage: Stage,
    /// The device has written to the old board since it was copied, or there may be more to do.
    #[serde(skip)]
    pub needs_another_pass: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Detaching {
    pub inherit: Option<Role>,
    pub to: Option<GroupId>,
    /// The other members that the new group has been asked to have.
    pub members: BTreeMap<UserId, Role>,
    pub awaited: Vec<ChangeId>,
    pub attempts: u8,
}

impl Moves {
    pub fn load(rows: &Rows<impl Store>) -> Moves {
        let jobs = rows.scan_bytes(&Table::Moving.key()).into_iter();
        Moves {
            by_group: rows.all(Table::Moves).into_iter().collect(),
            jobs: jobs.filter_map(|(key, row)| Some((parse_board(&key)?, decode(&row).ok()?))).collect(),
            ..Moves::default()
        }
    }

    #[inline]
    pub fn of(&self, board: BoardId) -> Option<Move> {
        if board.is_first() { None } else { self.by_group.get(&board.group)?.get(&board.key).copied() }
    }

    pub fn note(&mut self, rows: &mut Rows<impl Store>, group: GroupId, moves: &tessellate_group::Moves) {
        if self.by_group.get(&group).map_or(!moves.is_empty(), |known| known != moves) {
            rows.put(Table::Moves.of(&group), moves);
            let known = self.by_group.insert(group, moves.clone()).unwrap_or_default();
            for board in
                moves.keys().filter(|key| !known.contains_key(key)).map(|&key| BoardId { group, key })
            {
                self.untold.push(board);
                self.carry(rows, board);
            }
        }
    }

    /// Has the new board get what the old one holds now.
    pub fn carry(&mut self, rows: &mut Rows<impl Store>, board: BoardId) {
        let is_new = !self.jobs.contains_key(&board);
        self.jobs.entry(board).or_default().needs_another_pass = true;
        if is_new {
            self.jobs[&board].store(rows, board);
        }
    }

    /// The group's rows are being erased.
    pub fn forget(&mut self, group: GroupId) {
        self.by_group.remove(&group);
    }
}

impl Job {
    pub fn store(&self, rows: &mut Rows<impl Store>, board: BoardId) {
        rows.put(Table::Moving.of_board(board), self);
    }
}
