//! Each group's boards, in the order of their last edits.
//!
//! A board's place in that order is one in the [feed](super::repair::feed), whose marks outlast restarts and notice
//! an old disk. An edit moves its board to the end only if a device has been told of it since it last moved, since no
//! mark can lie behind it otherwise. So a busy board costs a write for each question, and not for each edit.

use serde::{Deserialize, Serialize};
use tessellate_storage::Store;
use tessellate_wire::limits::MAX_BOARDS;
use tessellate_wire::news::BoardNews;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::record::Record;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{BoardId, BoardKey, GroupId, NodeId, Refusal, Topic};

use super::timers::DATED_WITHIN;
use super::{Owner, Shared};
use crate::epochs::Access;
use crate::rows::{Table, parse};
use crate::scheduler::{Class, LOOKUP_BYTES};

const DATES_PER_MESSAGE: usize = 256;

/// A board's row.
#[derive(Default, Serialize, Deserialize)]
struct Listed {
    position: u64,
    edited_unix_s: u64,
    /// Against the group's limit.
    is_counted: bool,
}

impl<S: Store> Owner<S> {
    /// The board has taken this edit, or with `None` has skipped some that a snapshot holds.
    #[inline]
    pub(super) fn list_board(&mut self, board: BoardId, edit: Option<&[u8]>) {
        let now = self.shared.cx.now();
        let listed_until = &mut self.shared.topic(&Topic::Board(board)).listed_until;
        if *listed_until <= now {
            *listed_until = now + DATED_WITHIN;
            let is_old = self.late_boards.as_mut().map(|late| late.push(board)).is_some()
                || edit.is_none() && self.follower.is_repairing_shard(board.group.shard());
            self.move_to_end(board, if is_old { 0 } else { self.shared.cx.clock.unix_s }, |shared| {
                edit.is_none_or(|edit| shared.is_by_writer(board, edit))
            });
        }
    }

    /// Records have no date. Unless this node had all of the peer's a moment ago, what `store` takes from it may be
    /// old, and the dates come from those who had it sooner.
    pub(super) fn date_pulled(&mut self, peer: NodeId, store: impl FnOnce(&mut Self)) {
        let now = self.shared.cx.now();
        let is_late = self.follower.caught_up_at(peer).is_none_or(|at| now - at > DATED_WITHIN / 2);
        self.late_boards = is_late.then(Vec::new);
        store(self);
        let (Some(boards), cx) = (self.late_boards.take(), &mut self.shared.cx) else { return };
        let sources = cx.peers.iter().chain(cx.peers.keepers()).filter(|(_, peer)| peer.is_up);
        for (source, shards) in Vec::from_iter(sources.map(|(node, peer)| (node, peer.shards.clone()))) {
            let theirs = boards.iter().copied().filter(|board| shards.contains(&board.group.shard().0));
            for part in Vec::from_iter(theirs).chunks(DATES_PER_MESSAGE) {
                cx.send(source, Lane::Bulk, &PeerMessage::Repair(RepairMessage::AskDates(part.into())));
            }
        }
        boards.into_iter().for_each(|board| self.shared.list_at_next_edit(board));
    }

    pub(super) fn tell_dates(&mut self, asker: NodeId, mut boards: Vec<BoardId>) {
        boards.truncate(DATES_PER_MESSAGE);
        self.shared.cx.scheduler.charge(Class::Storing, boards.len() * LOOKUP_BYTES / 8);
        let dates =
            boards.into_iter().filter_map(|board| Some((board, self.shared.listed(board)?.edited_unix_s)));
        let answer = RepairMessage::Dates(dates.collect());
        self.shared.cx.send(asker, Lane::Bulk, &PeerMessage::Repair(answer));
    }

    pub(super) fn handle_dates(&mut self, mut dates: Vec<(BoardId, u64)>) {
        dates.truncate(DATES_PER_MESSAGE);
        self.shared.cx.scheduler.charge(Class::Storing, dates.len() * LOOKUP_BYTES / 8);
        for (board, unix_s) in dates {
            let unix_s = unix_s.min(self.shared.cx.clock.unix_s);
            if self.shared.cx.owns(board.group.shard())
                && self.shared.listed(board).is_some_and(|row| row.edited_unix_s < unix_s)
            {
                self.move_to_end(board, unix_s, |_| false);
            }
        }
    }

    /// With a date of 0, the board keeps the one that it has.
    fn move_to_end(&mut self, board: BoardId, unix_s: u64, is_genuine: impl FnOnce(&mut Shared<S>) -> bool) {
        let (shared, group) = (&mut self.shared, board.group);
        let earlier = shared.listed(board);
        earlier.iter().for_each(|row| Table::Edited.delete(&mut shared.store, &place(group, row.position)));
        let mut row = earlier.unwrap_or_default();
        row.position = self.feed.list_again(Topic::Board(board));
        if unix_s > 0 {
            row.edited_unix_s = unix_s;
        }
        if !row.is_counted && is_limited(board) && is_genuine(shared) {
            let count = shared.board_count(group) + 1;
            Table::Boards.put(&mut shared.store, &group.0, &count);
            row.is_counted = true;
        }
        let news = BoardNews { key: board.key, edited_unix_s: row.edited_unix_s };
        Table::Edited.put(&mut shared.store, &place(group, row.position), &news);
        Table::Boards.put(&mut shared.store, &Topic::Board(board).key(), &row);
        shared.audiences.hint_at_news(board);
    }
}

impl<S: Store> Shared<S> {
    /// Only an origin asks, since its peers must copy whatever it has taken.
    pub(super) fn check_board_limit(&mut self, board: BoardId) -> Result<(), Refusal> {
        let now = self.cx.now();
        let is_refused = is_limited(board)
            && self.topic(&Topic::Board(board)).listed_until <= now
            && self.board_count(board.group) >= MAX_BOARDS
            && self.listed(board).is_none();
        match is_refused {
            true => Err(Refusal::TooLarge { what: "a group's number of boards".into(), limit: MAX_BOARDS }),
            false => Ok(()),
        }
    }

    /// For a device: the boards from a position on, and where the list goes on if there are more than `limit`.
    pub(super) fn show_boards(
        &mut self,
        group: GroupId,
        from: u64,
        limit: usize,
    ) -> (Vec<BoardNews>, Option<u64>) {
        let mut rows = Table::Edited.scan_group(&self.store, group, &place(group, from), limit + 1);
        let next = rows.split_off(limit.min(rows.len())).pop();
        let next =
            next.map(|(key, _)| u64::from_be_bytes(*key.last_chunk().expect("a key ends in a position")));
        let mut boards: Vec<BoardNews> = rows.iter().map(|(_, row)| parse(row)).collect();
        boards.iter().for_each(|news| self.list_at_next_edit(BoardId { group, key: news.key }));
        // Earlier releases kept no list.
        if from == 0 && self.listed(group.first_board()).is_none() && self.has_first_board(group) {
            boards.insert(0, BoardNews { key: BoardKey::FIRST, edited_unix_s: 0 });
        }
        (boards, next)
    }

    /// In the order of their keys.
    pub(super) fn boards_after(&self, group: GroupId, after: Option<BoardId>, limit: usize) -> Vec<BoardId> {
        let id = after.map_or(group.0.to_vec(), |board| Topic::Board(board).key().to_vec());
        let rows = Table::Boards.scan_group(&self.store, group, &[&id[..], &[0]].concat(), limit);
        rows.iter().filter_map(|(key, _)| Topic::from_key(&key[1..])?.board()).collect()
    }

    pub(super) fn list_at_next_edit(&mut self, board: BoardId) {
        self.if_cached(&Topic::Board(board), |state| state.listed_until = Default::default());
    }

    /// Call it before the board is unlisted.
    pub(super) fn free_place_of(&mut self, board: BoardId) {
        if self.listed(board).is_some_and(|row| row.is_counted) {
            let count = self.board_count(board.group).saturating_sub(1);
            Table::Boards.put(&mut self.store, &board.group.0, &count);
        }
    }

    pub(super) fn unlist_board(&mut self, board: BoardId) {
        if let Some(row) = self.listed(board) {
            Table::Edited.delete(&mut self.store, &place(board.group, row.position));
            Table::Boards.delete(&mut self.store, &Topic::Board(board).key());
        }
    }

    pub(super) fn has_boards(&mut self, group: GroupId) -> bool {
        self.has_first_board(group) || !Table::Edited.scan_group(&self.store, group, &group.0, 1).is_empty()
    }

    fn has_first_board(&mut self, group: GroupId) -> bool {
        self.peek(&Topic::Board(group.first_board()), |state, _| state.length() > 0)
    }

    fn listed(&self, board: BoardId) -> Option<Listed> {
        Table::Boards.get(&self.store, &Topic::Board(board).key())
    }

    pub(super) fn board_count(&self, group: GroupId) -> u64 {
        Table::Boards.get(&self.store, &group.0).unwrap_or(0)
    }

    /// Whether the record shows that no lying relay has made the board up.
    pub(super) fn is_by_writer(&mut self, board: BoardId, edit: &[u8]) -> bool {
        let Ok(Record::Authored(edit)) = Record::parse(edit) else { return false };
        let (group, author) = (board.group, edit.header.author);
        let has_written = self.access(group, author) == Access::Write
            || self.with_epochs(|epochs, host| epochs.lost_right_in(host, group, author)).is_some();
        has_written && edit.is_signed_for(&Topic::Board(board))
    }
}

fn is_limited(board: BoardId) -> bool {
    ![BoardKey::FIRST, BoardKey::INDEX].contains(&board.key)
}

fn place(group: GroupId, position: u64) -> Vec<u8> {
    [&group.0[..], &position.to_be_bytes()].concat()
}
