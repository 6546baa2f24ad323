//! A board on the device's disk: a whole state, then the updates since, folded together now and then.
//!
//! The stored cursor is the confirmed one. Whatever was read beyond it is read again after a restart,
//! which restores the chain hashes that fences and witnesses are checked against.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::log::Heads;
use tessellate_wire::{BoardId, Map, Topic, encode};

use super::replica::{Ending, Fragments, Replica, StreamKey};
use crate::Store;
use crate::fragment::LargeEditName;
use crate::reading::cursor::Cursor;
use crate::rows::{Rows, Table, or_default};

/// Updates are folded in once they outweigh both this and the state before them.
const FOLD_BYTES: usize = 64 * 1024;
/// What a row costs a store, besides its value.
const ROW_OVERHEAD_BYTES: usize = 96;

pub(super) struct Journal {
    board: BoardId,
    unwritten: Vec<Bytes>,
    rows: std::ops::Range<u64>,
    first_row_bytes: usize,
    later_bytes: usize,
    stored_cursor: Heads,
    extent: Extent,
}

/// A row whose key is damaged is not found at all, and only this shows that it should be.
#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
struct Extent {
    rows: u64,
    has_pending: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Row {
    pub updates: Vec<Bytes>,
    streams: Vec<(StreamKey, u64)>,
    #[serde(deserialize_with = "or_default")]
    fragments: Fragments,
    #[serde(deserialize_with = "or_default")]
    endings: Vec<(LargeEditName, Ending)>,
}

/// How many edits of each stream a closed board has merged.
pub(crate) fn stored_streams<S: Store>(rows: &Rows<S>, board: BoardId) -> Map<StreamKey, u64> {
    rows.scan::<Row>(&Table::Journal.of_board(board)).into_iter().flat_map(|(.., row)| row.streams).collect()
}

impl Journal {
    /// Also returns the stored updates, oldest first. `None` if a row is missing.
    pub fn load<S: Store>(rows: &Rows<S>, board: BoardId) -> Option<(Journal, Cursor, Replica, Vec<Bytes>)> {
        let cursor = Cursor::stored(rows, board);
        let stored_cursor = cursor.confirmed();
        let mut journal = Journal {
            board,
            unwritten: Vec::new(),
            rows: 0..0,
            first_row_bytes: 0,
            later_bytes: 0,
            stored_cursor,
            extent: Extent::default(),
        };
        let mut replica = Replica::new(board);
        let pending = rows.get(&Table::Waiting.of_board(board));
        journal.extent.has_pending = pending.is_some();
        replica.pending = pending.unwrap_or_default();
        replica.forget_unread(&cursor);
        let mut updates = Vec::new();
        for (_, number, row) in rows.scan::<Row>(&Table::Journal.of_board(board)) {
            journal.count(number, row.updates.iter().map(Bytes::len).sum::<usize>() + row.fragments.bytes());
            journal.extent.rows += 1;
            replica.streams.extend(row.streams);
            replica.assemblies.all.absorb(row.fragments);
            replica.endings.load(row.endings);
            updates.extend(row.updates);
        }
        replica.streams.retain(|_, next| *next > 0);
        let is_whole = rows.get(&Table::Extent.of_board(board)).is_none_or(|extent| journal.extent == extent);
        is_whole.then_some((journal, cursor, replica, updates))
    }

    pub fn erase<S: Store>(rows: &mut Rows<S>, board: BoardId) {
        for table in [
            Table::Journal,
            Table::Extent,
            Table::Cursor,
            Table::Retired,
            Table::Waiting,
            Table::Kept,
            Table::Overlaps,
            Table::Tainted,
            Table::Gaps,
            Table::Echoes,
            Table::LostEdits,
        ] {
            rows.delete_all(&table.of_board(board));
        }
    }

    pub fn push(&mut self, update: Bytes) {
        self.unwritten.extend(Some(update).filter(|update| !update.is_empty()));
    }

    pub fn wants_folding(&self) -> bool {
        self.later_bytes > self.first_row_bytes.max(FOLD_BYTES)
    }

    /// With a `state`, those updates replace every update so far.
    pub fn write<S: Store>(
        &mut self,
        rows: &mut Rows<S>,
        cursor: &Cursor,
        replica: &mut Replica,
        state: Option<Vec<Bytes>>,
    ) {
        let topic = Topic::Board(self.board);
        let changed = std::mem::take(&mut replica.changed_streams);
        let updates = std::mem::take(&mut self.unwritten);
        let fragments = std::mem::take(&mut replica.assemblies.unwritten);
        let endings = replica.endings.take_unwritten(state.is_some());
        let row = if let Some(state) = state {
            self.rows.by_ref().for_each(|number| rows.delete(Table::Journal.numbered(topic, number)));
            Row {
                updates: state,
                streams: replica.streams.clone().into_iter().collect(),
                fragments: replica.assemblies.all.clone(),
                endings,
            }
        } else {
            Row {
                updates,
                fragments,
                endings,
                streams: changed.into_iter().map(|stream| (stream, replica.next(&stream))).collect(),
            }
        };
        if !row.updates.is_empty()
            || !row.streams.is_empty()
            || !row.fragments.is_empty()
            || !row.endings.is_empty()
        {
            let (number, row) = (self.rows.end, encode(&row));
            self.count(number, row.len());
            rows.put_bytes(Table::Journal.numbered(topic, number), row);
        }
        let mut extent = self.extent.clone();
        let confirmed = cursor.confirmed();
        let has_more_to_keep = confirmed != self.stored_cursor && !replica.pending.waiting.is_empty();
        if std::mem::take(&mut replica.has_pending_changed) || has_more_to_keep {
            // The others are read again. In a backfill they are many, and change with each large edit.
            let mut pending = replica.pending.clone();
            pending.keep_places(|place| cursor.is_confirmed(place));
            extent.has_pending = true;
            rows.put(Table::Waiting.of_topic(topic), &pending);
        }
        extent.rows = self.rows.end - self.rows.start;
        if extent != self.extent {
            rows.put(Table::Extent.of_topic(topic), &extent);
            self.extent = extent;
        }
        if confirmed != self.stored_cursor {
            rows.put(Table::Cursor.of_topic(topic), &confirmed);
            let (key, rootless) = (Cursor::key_of_rootless(self.board), cursor.rootless());
            if !rootless.is_empty() || rows.get_bytes(&key).is_some() {
                rows.put(key, &rootless);
            }
            self.stored_cursor = confirmed;
        }
    }

    fn count(&mut self, number: u64, bytes: usize) {
        if self.rows.is_empty() {
            (self.rows.start, self.first_row_bytes, self.later_bytes) = (number, bytes, 0);
        } else {
            self.later_bytes += bytes + ROW_OVERHEAD_BYTES;
        }
        self.rows.end = number + 1;
    }
}
