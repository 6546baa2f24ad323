//! Showing a former writer which of its own edits lie under the fences, or in a snapshot.
//!
//! It cannot read the board, and may lack receipts that were lost or went to a copy of it. Each sealing differs, so it
//! names its edits by their numbers, and the logs are searched.

use tessellate_storage::{LogSpan, Read, Store, Values};
use tessellate_wire::codec::decode_first;
use tessellate_wire::device::ToDevice;
use tessellate_wire::fenced::Fenced;
use tessellate_wire::link::Pace;
use tessellate_wire::log::{LogId, Records};
use tessellate_wire::record::{Authored, Kind, Record};
use tessellate_wire::tally::key_of;
use tessellate_wire::{BoardId, DeviceId, Map, Refusal, StreamId, Topic, encode};

use crate::epochs::{Access, Caller};
use crate::owner::Shared;
use crate::owner::retention::retired_logs::rehearse_lists;
use crate::rows::Table;

const MAX_STREAMS: usize = 4096;
/// For one page, and each log has its share. Snapshots keep nearly all boards far smaller.
const SEARCHED_BYTES: usize = 16 << 20;
/// What is fetched for a page waits in memory.
const COLD_BYTES: usize = 1 << 20;
const SEARCHED_RECORDS: usize = 100_000;
const READ_BYTES: usize = 64 << 10;
/// With the digests, the answer then fits a frame.
const RETURNED_BYTES: usize = 2 << 20;

struct Search {
    board: BoardId,
    author: DeviceId,
    from: Map<StreamId, u64>,
    covers_all: bool,
    after: Map<LogId, u64>,
    max_bytes: usize,
}

impl<S: Store> Shared<S> {
    pub(super) fn show_fenced(
        &mut self,
        caller: Caller,
        board: BoardId,
        mut from: Vec<(StreamId, u64)>,
        covers_all: bool,
        after: Vec<(LogId, u64)>,
    ) -> Result<(), Refusal> {
        if self.access(board.group, caller.device) == Access::Write {
            return Ok(());
        }
        if self.is_overlong(&Topic::Board(board), after.len()) {
            return Err(Refusal::Malformed("the board has fewer logs".into()));
        }
        from.truncate(MAX_STREAMS);
        let mut fenced = Fenced::default();
        if self.wrote_in(board, caller.device, 0) {
            self.heavy_reads.check(board.group.0)?;
            self.audiences.links.check_room(caller.session)?;
            let keys = from.iter().map(|(stream, _)| key_of(caller.device, *stream)).collect();
            let (from, after) = (from.into_iter().collect(), after.iter().copied().collect());
            let max_bytes = if self.store.is_cold(Values::Large) { COLD_BYTES } else { SEARCHED_BYTES };
            let search = Search { board, author: caller.device, from, covers_all, after, max_bytes };
            let logs = self.topic(&Topic::Board(board)).logs.to_vec();
            let (found, bytes) = search.run(&self.store, logs);
            self.heavy_reads.count(board.group.0, bytes);
            self.cx.scheduler.charge_unqueued(bytes);
            fenced = Fenced { tallied: self.prove_tallied(board, &keys), ..found };
            let mut is_in_time = |epoch: u64| self.wrote_in(board, caller.device, epoch.saturating_sub(1));
            fenced.fences.sort_by_key(|fence| std::cmp::Reverse(fence.statement.epoch));
            let late = fenced.fences.partition_point(|fence| !is_in_time(fence.statement.epoch));
            fenced.fences = fenced.fences.drain(late..).take(Fenced::MAX_FENCES).collect();
        }
        let answer = ToDevice::Fenced { board, fenced: Box::new(Fenced { after, ..fenced }) };
        self.audiences.links.reply(caller.session, Pace::Now, &answer);
        Ok(())
    }

    /// Whether the device has lost the right to write after this epoch.
    fn wrote_in(&mut self, board: BoardId, device: DeviceId, epoch: u64) -> bool {
        self.with_epochs(|epochs, host| epochs.has_lost_right_since(host, board.group, device, epoch))
    }
}

/// What a cold store's answer to the device reads.
pub fn reads_of_search(board: BoardId, author: DeviceId, after: &[(LogId, u64)]) -> Read {
    let (from, after) = (Map::default(), after.iter().copied().collect());
    let search = Search { board, author, from, covers_all: false, after, max_bytes: COLD_BYTES };
    Read::rehearsed(move |store| {
        if store.get(&Table::Losses.key(&[&board.group.0[..], &encode(&author)].concat())).is_some() {
            search.run(store, store.logs(&Topic::Board(board)));
            rehearse_lists(store, board);
        }
    })
}

impl Search {
    /// Also returns the bytes that it has read.
    fn run(&self, store: &impl Store, mut logs: Vec<LogSpan>) -> (Fenced, usize) {
        let &Search { board, author, ref from, covers_all, ref after, max_bytes } = self;
        let is_wanted = |Authored { header, body, .. }: &Authored| {
            let end =
                || decode_first::<u64>(body).map_or(0, |(count, _)| header.sequence.saturating_add(count));
            (header.kind, header.author) == (Kind::Edit, author)
                && from.get(&header.stream).is_some_and(|first| *first < end())
        };
        let (topic, mut found, mut own) = (Topic::Board(board), Fenced::default(), Vec::new());
        logs.retain(|span| after.is_empty() || after.contains_key(&span.log));
        logs.sort_by_key(|span| span.head.position - span.base.position);
        let (mut bytes, mut count) = (0, 0);
        for (index, span) in logs.iter().enumerate() {
            let share = |used: usize, most: usize| used + most.saturating_sub(used) / (logs.len() - index);
            let (most_bytes, most_records) = (share(bytes, max_bytes), share(count, SEARCHED_RECORDS));
            let searched = after.get(&span.log).copied().unwrap_or(0);
            let (mut position, mut chain) = (span.base.position.max(searched), None);
            while position < span.head.position {
                if bytes >= most_bytes || count >= most_records || own.len() >= RETURNED_BYTES {
                    found.rest.push((span.log, position));
                    break;
                }
                let Some(run) = store.read(&topic, span.log, position, READ_BYTES) else { break };
                let had = own.len();
                for record in run.records.iter() {
                    (position, count, bytes) = (position + 1, count + 1, bytes + record.len());
                    match Record::parse(record) {
                        Ok(Record::Authored(edit)) if is_wanted(&edit) => Records::push(&mut own, record),
                        Ok(Record::Fence(fence)) if record.len() <= READ_BYTES => found.fences.push(fence),
                        _ => {}
                    }
                }
                if covers_all || own.len() > had || chain.is_some() {
                    let digests = Record::digests(run.records.iter().map(|record| (&topic, record)));
                    chain.get_or_insert((run.after, Vec::new())).1.extend(digests);
                }
            }
            found.chains.extend(chain);
        }
        let is_in_vain = own.is_empty() && after.is_empty() && found.rest.is_empty();
        (if is_in_vain { Fenced::default() } else { Fenced { records: Records(own.into()), ..found } }, bytes)
    }
}
