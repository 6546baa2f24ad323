//! Kept records in the device's store: a row for those that each checkpoint adds.

use bytes::Bytes;
use tessellate_wire::log::{Heads, Records, Run, head_of};
use tessellate_wire::record::Record;
use tessellate_wire::{BoardId, Hash, Map, Topic};

use super::{Kept, lies_beyond};
use crate::Store;
use crate::context::Core;
use crate::reading::cursor::{Cursor, Place};
use crate::rows::{Rows, Table};

type Row = Vec<(Bytes, Option<Place>)>;

impl Kept {
    /// If it `resumes`, the cursor reads the records that follow it from here, so that they are not fetched again.
    pub fn load<S: Store>(core: &mut Core<S>, board: BoardId, cursor: &mut Cursor, resumes: bool) -> Kept {
        let mut kept = Kept::new(board);
        let overlaps: Map<Hash, u64> =
            core.context.rows.get(&Table::Overlaps.of_board(board)).unwrap_or_default();
        for (topic, end, row) in core.context.rows.scan::<Row>(&Table::Kept.of_board(board)) {
            kept.next_serial = end.saturating_sub(row.len() as u64);
            for (record, place) in row {
                let digest = Record::digest(&topic, &record);
                if let Some((log, position)) = place.filter(|_| resumes)
                    && position == cursor.position(log) + 1
                {
                    let run =
                        Run { log, after: head_of(&cursor.heads(), log), records: Records::one(&record) };
                    _ = cursor.read(&topic, &run, &mut Vec::new());
                }
                kept.add(cursor, digest, record, place, overlaps.get(&digest).copied().unwrap_or(0));
            }
            kept.rows.push_back(end);
        }
        kept.review_authors(core);
        kept.is_doubt_old = kept.doubted_at.is_some();
        kept.prune_confirmed(cursor);
        kept
    }

    /// The stored records of a board that is not open, which a relay with these heads lacks.
    pub fn stored<S: Store>(rows: &Rows<S>, board: BoardId, heads: &Heads) -> Vec<Bytes> {
        let rows = rows.scan::<Row>(&Table::Kept.of_board(board)).into_iter();
        let missing = rows.flat_map(|(_, _, row)| row).filter(|(_, place)| lies_beyond(*place, heads));
        missing.map(|(record, _)| record).collect()
    }

    pub fn checkpoint<S: Store>(&mut self, rows: &mut Rows<S>) {
        let topic = Topic::Board(self.board);
        if std::mem::take(&mut self.are_rows_outdated) {
            self.rows.drain(..).for_each(|end| rows.delete(Table::Kept.numbered(topic, end)));
        }
        let stored = self.rows.back().copied().unwrap_or(0);
        let fresh = self.records.range(self.records.partition_point(|merged| merged.serial < stored)..);
        let row: Row = fresh.map(|merged| (merged.record.clone(), merged.place)).collect();
        if !row.is_empty() {
            rows.put(Table::Kept.numbered(topic, self.next_serial), &row);
            self.rows.push_back(self.next_serial);
        }
        if std::mem::take(&mut self.have_overlaps_changed) {
            let overlapping = self.records.iter().filter(|merged| merged.overlaps);
            let overlaps: Map<Hash, u64> =
                overlapping.map(|merged| (merged.digest, merged.sequence)).collect();
            rows.put(Table::Overlaps.of_topic(topic), &overlaps);
        }
        let oldest = self.records.front().map_or(u64::MAX, |merged| merged.serial);
        while let Some(end) = self.rows.pop_front_if(|end| *end <= oldest) {
            rows.delete(Table::Kept.numbered(topic, end));
        }
    }
}
