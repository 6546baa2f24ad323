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
    /// Only these say which edits were skipped with trimmed records.
    snapshots: Vec<SnapshotNotice>,
    /// One of those has given way to a later one, which the next subscription will offer.
    pub lacks_snapshot: bool,
}

impl Tally {
    pub fn handle_skip(&mut self, offered: &Records) {
        self.snapshots = offered.iter().filter_map(notice_in).collect();
        self.snapshots.dedup();
        self.lacks_snapshot = self.snapshots.is_empty();
    }

    /// Reports the edits in the snapshots. Returns whether any has yet to come.
    pub fn load<S: Store>(&mut self, core: &mut Core<S>, board: BoardId) -> bool {
        while let Some(notice) = self.snapshots.last() {
            match Snapshot::fetch(core, board, notice, Purpose::Load) {
                Fetched::NotYet => return true,
                Fetched::Ready(snapshot) => self.start_from(core, board, &snapshot),
                Fetched::Unusable => self.lacks_snapshot = true,
            }
            self.snapshots.pop();
        }
        self.lacks_snapshot
    }

    fn start_from<S: Store>(&mut self, core: &mut Core<S>, board: BoardId, snapshot: &Snapshot) {
        core.context.emit(snapshot_merged(board, snapshot.streams.clone()));
        for &((_, stream), count) in &snapshot.streams {
            let next = self.streams.entry(stream).or_default();
            *next = count.max(*next);
            self.report_ready(core, board, stream, None);
        }
        // A removed writer's edits travel unmerged, until the evidence for them has come.
        snapshot.pending.waiting_records().for_each(|record| self.handle_record(core, board, record));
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
        let read = (edits, record.header.epoch);
        match edits.first.sequence > self.streams.get(&stream).copied().unwrap_or(0) {
            true => _ = self.early.insert((stream, edits.first.sequence), read),
            false => self.report_ready(core, board, stream, Some(read)),
        }
    }

    /// Reports the record that has just been `read`, and the early ones whose turn has come.
    fn report_ready<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        stream: StreamId,
        mut read: Option<(Edits, u64)>,
    ) {
        let next = self.streams.entry(stream).or_default();
        while let Some((edits, epoch)) = read.take().or_else(|| {
            self.early.extract_if((stream, 0)..=(stream, *next), |_, _| true).next().map(|(_, early)| early)
        }) {
            if edits.sequences().end > *next {
                let edits = edits.starting_at(*next);
                *next = edits.sequences().end;
                core.context.emit(Event::Merged { board, edits, epoch, update: Bytes::new() });
            }
        }
    }
}
