//! For load generators: reports each edit once and in order, without checking, opening or keeping it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tessellate_wire::log::{Records, Run};
use tessellate_wire::record::{Kind, SnapshotNotice};
use tessellate_wire::{BoardId, Map, StreamId};

use super::offers::snapshot_merged;
use super::rounds::notice_in;
use super::snapshot::{Fetched, Purpose, Snapshot};
use crate::context::Core;
use crate::reading::feed::Feed;
use crate::sealing::{edits_of, parse_authored};
use crate::{Edits, Event, Store};

#[derive(Default)]
pub(super) struct Tally {
    /// Stream ids are random, and nobody in a load test forges one.
    streams: Map<StreamId, u64>,
    early: BTreeMap<(StreamId, u64), (Edits, u64)>,
    /// For each log, the newest run and its end, if the cursor has yet to pass it.
    skimmed: Vec<(Run, u64)>,
    /// Trimmed records were skipped, so a stream may start anywhere.
    has_skipped: bool,
    /// Only these say which edits were skipped.
    snapshots: Vec<SnapshotNotice>,
}

impl Tally {
    pub fn after_skip(offered: &Records) -> Tally {
        let mut snapshots: Vec<SnapshotNotice> = offered.iter().filter_map(notice_in).collect();
        snapshots.dedup();
        Tally { has_skipped: true, snapshots, ..Tally::default() }
    }

    /// Reports the edits in the snapshots. Returns whether any has yet to come.
    pub fn load<S: Store>(&mut self, core: &mut Core<S>, board: BoardId) -> bool {
        while let Some(notice) = self.snapshots.last() {
            match Snapshot::fetch(core, board, notice, Purpose::Load) {
                Fetched::NotYet => return true,
                Fetched::Ready(snapshot) => core.context.emit(snapshot_merged(board, snapshot.streams)),
                Fetched::Unusable => {}
            }
            self.snapshots.pop();
        }
        false
    }

    /// Reports a run that continues its log without hashing it, since the next will say where it led.
    /// Returns whether the run did continue its log.
    pub fn skim<S: Store>(&mut self, core: &mut Core<S>, board: BoardId, feed: &Feed, run: &Run) -> bool {
        let index = self.skimmed.iter().position(|(earlier, _)| earlier.log == run.log);
        let mut end = index.map_or_else(|| feed.cursor.position(run.log), |index| self.skimmed[index].1);
        if end != run.after.position {
            return false;
        }
        for record in run.records.iter() {
            self.handle_record(core, board, record);
            end += 1;
        }
        match index {
            Some(index) => self.skimmed[index] = (run.clone(), end),
            None => self.skimmed.push((run.clone(), end)),
        }
        true
    }

    pub fn is_skimming(&self) -> bool {
        !self.skimmed.is_empty()
    }

    /// Brings the cursor up to what has been reported.
    pub fn finish_skimming(&mut self, feed: &mut Feed) {
        for (run, _) in std::mem::take(&mut self.skimmed) {
            feed.cursor.jump(run.log, run.after);
            feed.handle_run(run);
        }
    }

    pub fn handle_record<S: Store>(&mut self, core: &mut Core<S>, board: BoardId, record: &[u8]) {
        let Some(record) = parse_authored(record).filter(|record| record.header.kind == Kind::Edit) else {
            return;
        };
        let Some(edits) = edits_of(&record).filter(|edits| edits.first.author != core.id) else { return };
        let stream = edits.first.stream;
        let next =
            self.streams.entry(stream).or_insert(if self.has_skipped { edits.first.sequence } else { 0 });
        let mut candidate = Some((edits, record.header.epoch));
        if edits.first.sequence > *next {
            self.early.extend(candidate.take().map(|early| ((stream, edits.first.sequence), early)));
        }
        while let Some((edits, epoch)) = candidate {
            if edits.sequences().end > *next {
                let edits = edits.starting_at(*next);
                *next = edits.sequences().end;
                core.context.emit(Event::Merged { board, edits, epoch, update: Bytes::new() });
            }
            let ready = self.early.range((stream, 0)..=(stream, *next)).next().map(|(key, _)| *key);
            candidate = ready.and_then(|key| self.early.remove(&key));
        }
    }
}
