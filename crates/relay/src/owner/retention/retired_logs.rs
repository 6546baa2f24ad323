//! The [logs that snapshots have retired](tessellate_wire::retired): what a mark in a notice stands for, and leaving
//! those logs out of what devices are told.
//!
//! A snapshot's list lies in the clear at the start of its blob's topic, so it is copied and freed with that.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::limits::MAX_RECORD_BYTES;
use tessellate_wire::log::{Head, Heads, LogId};
use tessellate_wire::record::{Kind, Record, SnapshotNotice};
use tessellate_wire::retired::{Retired, mark_in};
use tessellate_wire::{BoardId, DeviceId, Map, StreamId, Topic, decode};

use super::snapshot_list::Snapshots;
use crate::owner::shared::Shared;

/// Room for a quarter of a million logs.
const MAX_RECORDS: u64 = 256;
const MAX_CACHED: usize = 256;

/// The lists that have been read lately, by their marks.
#[derive(Default)]
pub struct RetiredLists(RefCell<Map<(LogId, Head), Arc<Retired>>>);

impl<S: Store> Shared<S> {
    /// For devices, with a mark in place of the logs that are retired and erased. `heads` are the board's heads, or
    /// where its logs begin.
    pub(in crate::owner) fn abridge(&mut self, topic: Topic, heads: Heads) -> Heads {
        let Topic::Board(board) = topic else { return heads };
        // Relays may then have other stories under those names.
        if self.topic(&topic).has_branches() || self.history(board).erased_logs.mark().is_none() {
            return heads;
        }
        let (own, erased) = (self.topic(&topic).heads(), &self.history(board).erased_logs);
        let named: BTreeMap<LogId, Head> = erased.others(&own).into_iter().collect();
        heads.into_iter().filter(|(log, _)| named.contains_key(log)).chain(erased.mark()).collect()
    }

    /// As much of a standing snapshot's list as has been erased. A reader that lacks its mark needs that snapshot,
    /// so the list goes only as far as those of the snapshots that newcomers get in its place.
    pub(super) fn erased_logs(&self, board: BoardId, logs: &[LogSpan], snapshots: &Snapshots) -> Retired {
        let marked = snapshots.standing().filter(|one| mark_in(&one.notice.covers).is_some());
        let newest = marked.max_by_key(|one| one.notice.round());
        let Some(retired) = newest.and_then(|one| self.retired_by(board, &one.notice)) else {
            return Retired::default();
        };
        let bases: BTreeMap<LogId, u64> = logs.iter().map(|span| (span.log, span.base.position)).collect();
        let erased =
            retired.prefix_where(|log, head| bases.get(&log).is_some_and(|base| *base >= head.position));
        let ahead = snapshots.standing().filter(|one| snapshots.is_ahead_of_round(one));
        let starts = snapshots.presented(logs).into_iter().chain(ahead);
        starts.fold(erased, |erased, start| {
            self.retired_by(board, &start.notice).map(|list| erased.shared_with(&list)).unwrap_or_default()
        })
    }

    /// `None` if the notice has no mark, or its list has yet to arrive.
    pub(super) fn retired_by(&self, board: BoardId, notice: &SnapshotNotice) -> Option<Arc<Retired>> {
        let (mark, mut lists) = (mark_in(&notice.covers)?, self.retired_lists.0.borrow_mut());
        if !lists.contains_key(&mark) {
            let list = self
                .read_lists(board, notice, StreamId([0; 8]))
                .map(|(_, list)| Retired(list))
                .find(|list| list.is_marked_by(mark))?;
            if lists.len() >= MAX_CACHED {
                lists.clear();
            }
            lists.insert(mark, Arc::new(list));
        }
        lists
            .get(&mark)
            .inspect(|list| self.heavy_reads.count(board.group.0, size_of_val(&list.0[..])))
            .cloned()
    }

    /// One for each author. An upload may be spread over several logs, and a liar's may hold anything.
    pub(super) fn read_lists<T: DeserializeOwned>(
        &self,
        board: BoardId,
        notice: &SnapshotNotice,
        stream: StreamId,
    ) -> impl Iterator<Item = (DeviceId, Vec<T>)> + use<S, T> {
        let topic = Topic::Blob(board, notice.blob);
        let mut parts: BTreeMap<DeviceId, BTreeMap<u64, Vec<T>>> = BTreeMap::new();
        for span in self.store.logs(&topic) {
            for run in (0..MAX_RECORDS).map_while(|position| self.store.read(&topic, span.log, position, 1)) {
                self.heavy_reads.count(board.group.0, MAX_RECORD_BYTES);
                let Some(Ok(Record::Authored(record))) = run.records.iter().next().map(Record::parse) else {
                    break;
                };
                if record.header.kind != Kind::Retired || !record.is_signed_for(&topic) {
                    break;
                }
                if record.header.stream == stream {
                    let own = parts.entry(record.header.author).or_default();
                    own.insert(record.header.sequence, decode(record.body).unwrap_or_default());
                }
            }
        }
        parts.into_iter().map(|(author, parts)| (author, parts.into_values().flatten().collect()))
    }
}

/// Makes the reads of [`Shared::read_lists`] for the board's standing snapshots.
pub fn rehearse_lists(store: &impl Store, board: BoardId) {
    let snapshots: super::snapshot_list::Snapshots =
        crate::rows::Table::Snapshots.get(store, &board.to_bytes()).unwrap_or_default();
    for topic in snapshots.standing().map(|snapshot| Topic::Blob(board, snapshot.notice.blob)) {
        for span in store.logs(&topic) {
            let mut runs = (0..MAX_RECORDS).map_while(|position| store.read(&topic, span.log, position, 1));
            runs.all(|run| {
                run.records
                    .iter()
                    .filter_map(tessellate_wire::record::Header::of)
                    .all(|header| header.kind == Kind::Retired)
            });
        }
    }
}
