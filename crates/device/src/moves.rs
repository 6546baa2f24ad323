//! The boards that certified epochs have moved to other groups, and what the device has yet to do about each.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_group::Move;
use tessellate_wire::{BoardId, GroupId, Map, UserId, decode};

use crate::device::moving::Pass;
use crate::membership::{ChangeId, Refused, Role};
use crate::rows::{Rows, Table, parse_board};
use crate::{Error, Store};

#[derive(Default)]
pub(crate) struct Moves {
    by_group: Map<GroupId, tessellate_group::Moves>,
    /// By old board.
    pub jobs: BTreeMap<BoardId, Job>,
    /// Those whose jobs wait until the device may write on both boards.
    pub parked: BTreeSet<BoardId>,
    /// How the groups were when those were last looked at.
    pub parked_at: Option<(u64, usize)>,
    /// The boards that jobs keep open.
    pub open: BTreeSet<BoardId>,
    /// The moves that the app has yet to hear of.
    pub untold: Vec<BoardId>,
    /// How the last job of each has failed since the device started. The app finds that among its changes too.
    pub failures: Map<BoardId, Error>,
}

/// Bringing what the old board has and the new one lacks.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Job {
    /// On the device that detaches the board, until the space has named the move.
    pub detaching: Option<Detaching>,
    /// It is done even if the device has never had the board, and fails unless nothing is left behind.
    pub is_asked_for: bool,
    #[serde(deserialize_with = "crate::rows::or_default")]
    is_parked: bool,
    /// How the app's call is listed.
    #[serde(deserialize_with = "crate::rows::or_default")]
    pub change: Option<ChangeId>,
    /// Why the detach is being given up.
    #[serde(deserialize_with = "crate::rows::or_default")]
    pub failure: Option<Refused>,
    /// Those whom the detach itself has taken out of the new group. Anyone else who has gone from there stays out.
    #[serde(deserialize_with = "crate::rows::or_default")]
    pub taken_out: BTreeSet<UserId>,
    #[serde(skip)]
    pub pass: Pass,
    /// The device has written to the old board since it was copied.
    #[serde(skip)]
    pub needs_another_pass: bool,
    /// The device's own detach has lost to another. That stays its outcome, however this job ends.
    #[serde(skip)]
    pub follows_lost_detach: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Detaching {
    pub inherit: Option<Role>,
    pub to: Option<GroupId>,
    /// The other members that the new group has been asked to have.
    pub members: BTreeMap<UserId, Role>,
    pub awaited: Vec<ChangeId>,
    pub attempts: u8,
    /// The most members that the new group has had. An attempt that has added some does not count.
    #[serde(skip)]
    pub most_members: usize,
}

impl Moves {
    pub fn load(rows: &Rows<impl Store>) -> Moves {
        let jobs = rows.scan_bytes(&Table::Moving.key()).into_iter();
        let jobs = jobs.filter_map(|(key, row)| Some((parse_board(&key)?, decode::<Job>(&row).ok()?)));
        let (parked, jobs): (BTreeMap<_, _>, _) = jobs.partition(|(_, job)| job.is_parked);
        Moves {
            by_group: rows.all(Table::Moves).into_iter().collect(),
            jobs,
            parked: parked.into_keys().collect(),
            ..Moves::default()
        }
    }

    #[inline]
    pub fn of(&self, board: BoardId) -> Option<Move> {
        if board.is_first() { None } else { self.by_group.get(&board.group)?.get(&board.key).copied() }
    }

    #[inline]
    pub fn has_any_in(&self, group: GroupId) -> bool {
        self.by_group.contains_key(&group)
    }

    pub fn space_followed_by(&self, group: GroupId) -> Option<GroupId> {
        let is_followed =
            |moves: &tessellate_group::Moves| moves.values().any(|it| it.to == group && it.inherit.is_some());
        self.by_group.iter().filter(|(_, moves)| is_followed(moves)).map(|(space, _)| *space).min()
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
        self.parked.remove(&board);
        self.jobs.entry(board).or_default().needs_another_pass = true;
        if is_new {
            self.jobs[&board].store(rows, board);
        }
    }

    pub fn park(&mut self, rows: &mut Rows<impl Store>, board: BoardId) {
        self.parked.insert(board);
        Job { is_parked: true, ..Job::default() }.store(rows, board);
    }

    /// The group's rows are being erased.
    pub fn forget(&mut self, group: GroupId) {
        self.by_group.remove(&group);
        self.parked.retain(|board| board.group != group);
    }
}

impl Job {
    pub fn store(&self, rows: &mut Rows<impl Store>, board: BoardId) {
        rows.put(Table::Moving.of_board(board), self);
    }
}
