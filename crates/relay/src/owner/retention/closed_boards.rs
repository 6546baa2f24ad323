//! Freeing a full group's space on the boards that nobody has open.
//!
//! A board's own readers and records call for its snapshots. What was deleted from a board that has since been closed
//! would so keep the group's other boards from taking edits.

use bytes::Bytes;
use tessellate_storage::Store;
use tessellate_wire::limits::MAX_RECORD_BYTES;
use tessellate_wire::record::Header;
use tessellate_wire::{BlobId, BoardId, GroupId, Time, Topic};

use super::snapshot_questions::PROPOSALS_AT_ONCE;
use super::usage::NEGLIGIBLE_BYTES;
use crate::owner::timers::FREE_EVERY;
use crate::owner::vetting::SPARE_LOGS;
use crate::owner::{Owner, Shared};
use crate::rows::Table;

const BOARDS_PER_STEP: usize = 256;

/// Goes round a group's boards for as long as it is full and somebody connects or writes to it.
#[derive(Default)]
pub struct Search {
    after: Option<BoardId>,
    next_step: Time,
}

impl<S: Store> Owner<S> {
    /// A device that has used no other board listens to its group only through the first.
    pub(in crate::owner) fn ask_subscriber(&mut self, board: BoardId) {
        self.snapshot_questions.consider(&mut self.shared, board);
        if board.is_first()
            && self.shared.is_over_quota(board.group)
            && self.shared.board_count(board.group) > 0
        {
            self.ask_newly_come(board.group);
        }
    }

    /// A member has connected, perhaps for only a moment and with no board open.
    pub(in crate::owner) fn ask_newly_come(&mut self, group: GroupId) {
        self.snapshot_questions.consider_proposed(&mut self.shared, group);
        if self.shared.is_over_quota(group) {
            self.free_closed_boards(group);
        }
    }

    /// Asks for one snapshot at most.
    pub(super) fn free_closed_boards(&mut self, group: GroupId) {
        let (now, shared) = (self.shared.cx.now(), &mut self.shared);
        let search = &mut shared.group(group).search;
        if now < search.next_step {
            return;
        }
        search.next_step = now + FREE_EVERY;
        let after = search.after;
        // Snapshots that nobody confirms only take more space.
        let waiting = Table::Proposed.scan_group(&shared.store, group, &group.0, PROPOSALS_AT_ONCE).len();
        self.snapshot_questions.consider_proposed(shared, group);
        let boards = shared.boards_after(group, after, BOARDS_PER_STEP);
        let asked = boards.iter().find(|board| {
            shared.end_waiting(**board);
            waiting < PROPOSALS_AT_ONCE
                && shared.may_shrink(**board)
                && self.snapshot_questions.ask_about_closed(shared, **board)
        });
        shared.group(group).search.after = asked.or(boards.get(BOARDS_PER_STEP - 1)).copied();
    }
}

impl<S: Store> Shared<S> {
    /// The first that a device has signed in one of the board's logs.
    pub(super) fn writers_record(&mut self, board: BoardId) -> Option<Bytes> {
        let topic = Topic::Board(board);
        self.store.logs(&topic).iter().take(SPARE_LOGS).find_map(|span| {
            let records = self.store.read(&topic, span.log, span.base.position, MAX_RECORD_BYTES)?.records;
            let first = records
                .iter()
                .find(|record| Header::of(record).is_some())
                .filter(|record| self.is_by_writer(board, record))?;
            Some(records.0.slice_ref(first))
        })
    }

    fn may_shrink(&self, board: BoardId) -> bool {
        let has_blob = |span: [BlobId; 2]| {
            let [first, last] = span.map(|blob| Topic::Blob(board, blob).key());
            !self.store.topics_in(&first[..]..&[&last[..], &[0]].concat(), 1).is_empty()
        };
        self.topic_usage(Topic::Board(board)).charged >= NEGLIGIBLE_BYTES
            || BlobId::SPANS.into_iter().any(has_blob)
    }
}
