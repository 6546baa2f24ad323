//! Finding what a snapshot covers of a liar's stories, which its author may have known by other names than this node.

use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::{Head, Heads, LogId, head_of, records_under};
use tessellate_wire::retired::is_mark;
use tessellate_wire::{Map, Topic};

use super::snapshot_list::Snapshot;
use crate::owner::topics::passes_through;

pub(super) struct Stories<'a, S> {
    pub store: &'a S,
    pub topic: Topic,
    pub logs: &'a [LogSpan],
}

impl<S: Store> Stories<'_, S> {
    /// Where a reader of the snapshot goes on in each log here.
    pub fn covered_by(&self, snapshot: &Snapshot) -> Heads {
        let end_in = |span: &LogSpan| {
            if !self.is_forked(span.log) {
                let end = snapshot.head_of(span.log);
                return (end.position > span.head.position || self.passes(span, end)).then_some(end);
            }
            let family = snapshot.notice.covers.iter().filter(|(log, _)| log.is_family_of(span.log));
            let ends = family.map(|(_, end)| *end);
            // Most stories have ended, and then nothing need be read.
            (ends.clone().find(|end| *end == span.head)).or_else(|| {
                ends.take(self.logs.len())
                    .filter(|end| self.passes(span, *end))
                    .max_by_key(|end| end.position)
            })
        };
        self.logs.iter().filter_map(|span| Some((span.log, end_in(span)?))).collect()
    }

    /// The furthest that any of these snapshots leads in each log that has several stories.
    pub fn reach_of(&self, snapshots: &[&Snapshot]) -> Map<LogId, u64> {
        let covered: Vec<Heads> = snapshots.iter().map(|one| self.covered_by(one)).collect();
        let reach = |span: &LogSpan| {
            // A log that was retired before it forked is in no notice.
            let named =
                snapshots.iter().map(|one| one.head_of(span.log)).filter(|end| self.passes(span, *end));
            let ends = covered.iter().map(|heads| head_of(heads, span.log)).chain(named);
            (span.log, ends.map(|end| end.position).max().unwrap_or(0))
        };
        self.logs.iter().filter(|span| self.is_forked(span.log)).map(reach).collect()
    }

    /// The first head, from this position on, at which one of these snapshots leads into the log.
    pub fn entry_to(&self, span: &LogSpan, from: u64, snapshots: &[&Snapshot]) -> Option<Head> {
        let entry = |one: &&Snapshot| {
            let family = one.covers().iter().filter(|(log, _)| log.is_family_of(span.log));
            let mut ends: Vec<Head> = family.map(|(_, end)| *end).collect();
            ends.retain(|end| (from..=span.head.position).contains(&end.position));
            ends.sort_by_key(|end| end.position);
            ends.into_iter().take(self.logs.len()).find(|end| self.passes(span, *end))
        };
        snapshots.iter().filter_map(entry).min_by_key(|end| end.position)
    }

    /// Whether a reader of `new`, which covers `reach` here, has no need of `old`.
    pub fn supersedes(&self, new: &Snapshot, reach: &Heads, old: &Snapshot) -> bool {
        if new.replaces(old) {
            let is_only_start = |span: &LogSpan| {
                head_of(reach, span.log).position < span.base.position && old.head_of(span.log) == span.base
            };
            return !self.logs.iter().any(is_only_start);
        }
        let is_reached = |&(log, end): &(LogId, Head)| {
            let mut family = self.logs.iter().filter(|span| span.log.is_family_of(log));
            family.any(|span| {
                end.position <= head_of(reach, span.log).position
                    && (span.log == log && end.position < span.base.position || self.passes(span, end))
            })
        };
        records_under(old.covers()) < records_under(new.covers())
            && old.notice.round().number <= new.notice.round().number
            && new.notice.awaits.is_empty()
            && old.covers().iter().filter(|head| !is_mark(head)).all(is_reached)
    }

    pub fn is_forked(&self, log: LogId) -> bool {
        self.logs.iter().any(|span| span.log.is_branch() && span.log.is_family_of(log))
    }

    pub fn passes(&self, span: &LogSpan, head: Head) -> bool {
        passes_through(self.store, &self.topic, span, head)
    }
}
