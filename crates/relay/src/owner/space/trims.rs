//! Dropping the records under a confirmed snapshot, and skipping those that peers have dropped.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::{Head, LogId, Records, Run, covers_base, head_of};
use tessellate_wire::record::{Record, SnapshotNotice};
use tessellate_wire::repair::TopicPage;
use tessellate_wire::{BlobId, GroupId, RelayId, Time, Topic, decode};

use super::snapshots::Snapshot;
use crate::owner::Owner;
use crate::owner::replication::absorb::branches_of;
use crate::owner::rows::Table;
use crate::owner::shared::Shared;
use crate::owner::topics::hash_at;

const TRIMS_PER_TICK: usize = 16;
const MAX_NOTICES_FROM_PEER: usize = 32;

/// Confirmed snapshots, with when this node learned of each.
#[derive(Default)]
pub struct Trims(VecDeque<(Time, GroupId, BlobId)>);

impl Trims {
    /// Grace periods start again after a restart.
    pub fn open(store: &impl Store, now: Time) -> Trims {
        Trims(Table::Trims.values(store).into_iter().map(|(group, blob)| (now, group, blob)).collect())
    }
}

impl<S: Store> Shared<S> {
    pub(super) fn awaits_trim(&self, group: GroupId, blob: BlobId) -> bool {
        Table::Trims.get::<(GroupId, BlobId)>(&self.store, &Topic::Blob(group, blob).key()).is_some()
    }

    pub(in crate::owner) fn is_under_snapshot(&self, topic: Topic, log: LogId, base: Head) -> bool {
        match topic {
            Topic::Board(group) => self
                .snapshots_of(group)
                .standing()
                .any(|snapshot| covers_base(&snapshot.notice.covers, log, base)),
            Topic::Intents(group) => {
                self.cuts_of(group).iter().any(|cut| covers_base(&cut.statement.bases, log, base))
            }
            _ => false,
        }
    }

    pub(in crate::owner) fn trim(&mut self, topic: Topic, log: LogId, base: Head) {
        self.store.trim(&topic, log, base);
        let logs = self.store.logs(&topic);
        self.topic(&topic).logs = logs.into();
    }
}

impl<S: Store> Owner<S> {
    pub(super) fn schedule_trim(&mut self, group: GroupId, blob: BlobId) {
        Table::Trims.put(&mut self.shared.store, &Topic::Blob(group, blob).key(), &(group, blob));
        self.trims.0.push_back((self.shared.cx.now(), group, blob));
    }

    /// Three relays had the blob before its notice was written. So once this node has caught up with three
    /// others, it has the blob too.
    pub(in crate::owner) fn trim_due(&mut self) {
        let grace = Duration::from_secs(self.shared.cx.limits.trim_grace_s);
        for _ in 0..TRIMS_PER_TICK {
            let is_due = |(learned, ..): &mut (Time, GroupId, BlobId)| {
                self.shared.cx.now() - *learned >= grace && self.follower.has_caught_up_since(*learned)
            };
            let Some((_, group, blob)) = self.trims.0.pop_front_if(is_due) else { break };
            Table::Trims.delete(&mut self.shared.store, &Topic::Blob(group, blob).key());
            self.apply_snapshot(group, blob);
            self.consider_snapshot(group);
        }
    }

    /// Lets this node's logs begin where a peer's do, as far as confirmed snapshots or cuts cover the difference.
    pub(in crate::owner) fn adopt_snapshots(&mut self, topic: Topic, teller: RelayId, page: &TopicPage) {
        match topic {
            Topic::Board(group) => {
                for record in page.snapshots.iter().take(MAX_NOTICES_FROM_PEER) {
                    self.note_snapshot(group, record);
                    self.note_voucher(group, teller, record);
                }
            }
            Topic::Intents(group) => self.apply_cuts(group, &page.snapshots),
            _ => return,
        }
        for &(log, base) in &page.trimmed {
            // The base of a story that is held may be trimmed here too, and would become a log that never grows.
            let mut places = [base, head_of(&page.holding.heads, log)]
                .into_iter()
                .filter(|place| place.position >= base.position);
            if places
                .any(|place| self.shared.peek(&topic, |state, store| state.holds(store, &topic, log, place)))
            {
                continue;
            }
            if let Topic::Board(group) = topic
                && self.shared.is_under_snapshot(topic, log, base)
            {
                self.rescue_pledged(group, log);
            }
            let state = self.shared.topic(&topic);
            let is_behind = match state.span(log) {
                // If the origin has lied, what is here may be another story and not the start of this one.
                Some(span) => span.head.position < base.position && branches_of(state, log.relay) == 0,
                None => true,
            };
            let may_skip =
                is_behind && log != self.origin.log && self.shared.is_under_snapshot(topic, log, base);
            if may_skip && (matches!(topic, Topic::Board(_)) || self.may_begin_at_cut(topic, log, teller)) {
                self.shared.trim(topic, log, base);
                self.note_change(&topic);
            } else if !is_behind {
                self.start_log(topic, teller, &Run { log, after: base, records: Records::default() }, &[]);
            }
        }
    }

    /// At most one relay lies, so a snapshot that two call confirmed is.
    fn note_voucher(&mut self, group: GroupId, teller: RelayId, bytes: &[u8]) {
        let Ok(Record::Authored(record)) = Record::parse(bytes) else { return };
        let Ok(notice) = decode::<SnapshotNotice>(record.body) else { return };
        let mut snapshots = self.shared.snapshots_of(group);
        let blob = notice.blob;
        let snapshot = snapshots.entry(notice);
        // The rest of a voucher's records may follow the one that has settled it.
        if (snapshot.is_confirmed && !snapshot.vouchers.contains(teller))
            || self.shared.is_released(&Topic::Blob(group, blob))
            || !record.is_signed_for(&Topic::Board(group))
        {
            return;
        }
        let is_new_voucher = !snapshot.vouchers.contains(teller);
        snapshot.vouchers.insert(teller);
        if !snapshot.keep_record(bytes) && !is_new_voucher {
            return;
        }
        if snapshot.vouchers.len() >= 2 && !std::mem::replace(&mut snapshot.is_confirmed, true) {
            self.schedule_trim(group, blob);
        }
        self.shared.save_snapshots(group, snapshots);
    }

    fn apply_snapshot(&mut self, group: GroupId, blob: BlobId) {
        let board = Topic::Board(group);
        let mut snapshots = self.shared.snapshots_of(group);
        let Some(index) =
            snapshots.0.iter().position(|snapshot| snapshot.notice.blob == blob && snapshot.is_confirmed)
        else {
            return;
        };
        let applied = snapshots.0.remove(index);
        let logs = self.shared.topic(&board).logs.clone();
        // A device may have seen records that no relay kept. That log is left as it is.
        let stored = |(log, head): &(LogId, Head)| {
            let span = logs.iter().find(|span| span.log == *log)?;
            (span.base.position < head.position && head.position <= span.head.position)
                .then_some((*span, *head))
        };
        let cuts: Vec<(LogSpan, Head)> = applied.notice.covers.iter().filter_map(stored).collect();
        if cuts
            .iter()
            .any(|(span, head)| hash_at(&self.shared.store, &board, span, head.position) != Some(head.hash))
        {
            return tracing::warn!(?group, "not trimming: the snapshot follows another story of the board");
        }
        let before: u64 = logs.iter().map(|span| span.head.position - span.base.position).sum();
        let dropped: u64 = cuts.iter().map(|(span, head)| head.position - span.base.position).sum();
        cuts.into_iter().for_each(|(span, head)| self.shared.trim(board, span.log, head));
        self.shared.cx.counters.records_trimmed += dropped;
        self.shared.change_usage(board, |bytes| bytes - bytes / before.max(1) * dropped.min(before));

        let replaced: Vec<Snapshot> = snapshots.0.extract_if(.., |other| applied.replaces(other)).collect();
        // A peer's word alone frees nothing.
        let named = replaced.iter().flat_map(|old| {
            let releases = old.notice.releases.iter().filter(|_| old.is_confirmed);
            releases.chain(Some(&old.notice.blob).filter(|_| !old.signers.is_empty() || old.is_confirmed))
        });
        for freed in named.chain(&applied.notice.releases) {
            let is_needed = *freed == blob || snapshots.0.iter().any(|kept| kept.notice.blob == *freed);
            if !is_needed {
                self.shared.release_blob(group, *freed);
            }
        }
        snapshots.0.push(applied);
        self.shared.save_snapshots(group, snapshots);
    }
}
