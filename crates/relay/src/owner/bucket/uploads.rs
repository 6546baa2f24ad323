//! The blobs that the bucket does not match yet: those with pinned records, with objects in doubt, or erased.
//!
//! Each has one call under way at most, so that its erasure cannot overtake its upload.

use std::collections::BTreeSet;
use std::time::Duration;

use tessellate_storage::Store;
use tessellate_wire::limits::{EDIT_MARK, SNAPSHOT_MARK};
use tessellate_wire::log::{Records, Run};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::repair::Object;
use tessellate_wire::{Map, Time, Topic};

use super::Reader;
use super::doubts::Places;
use super::job::Work;
use super::objects::{self, name_of};
use super::timers::{QUIET, RETRY, SLOW_PUT};
use crate::owner::Shared;
use crate::rows::{Table, parse};

/// The main thread reads this much from the disk in one turn.
const OBJECT_BYTES: usize = 2 << 20;
/// Bounds a row, however small a liar makes its records.
const OBJECT_RECORDS: usize = 256;
const CALLS_AT_ONCE: usize = 16;
const BLOBS_PER_TURN: usize = 128;
const CHECKS_PER_BLOB: usize = 8;

#[derive(Default)]
pub struct Uploads {
    blobs: Map<Topic, Waiting>,
    /// Those with no call under way.
    queue: BTreeSet<(Time, Topic)>,
    calls: usize,
    /// How many may be under way besides one.
    further_calls: usize,
    paused_until: Time,
}

#[derive(Default)]
struct Waiting {
    due: Time,
    changed_at: Time,
    has_call: bool,
}

impl Uploads {
    pub fn pace(&mut self, is_confirmed: bool, took: Duration) {
        if took >= SLOW_PUT {
            self.further_calls /= 2;
        } else if is_confirmed {
            self.further_calls = (self.further_calls + 1).min(CALLS_AT_ONCE - 1);
        }
    }

    pub fn len(&self) -> usize {
        self.blobs.len()
    }

    pub fn contains(&self, topic: &Topic) -> bool {
        self.blobs.contains_key(topic)
    }

    fn schedule(&mut self, topic: Topic, due: Time) -> &mut Waiting {
        let waiting = self.blobs.entry(topic).or_default();
        self.queue.remove(&(std::mem::replace(&mut waiting.due, due), topic));
        self.queue.extend((!waiting.has_call).then_some((due, topic)));
        waiting
    }

    fn end_call(&mut self, topic: Topic, is_confirmed: bool, now: Time) {
        let waiting = self.blobs.get_mut(&topic).expect("a blob waits while it has a call");
        waiting.has_call = false;
        if !is_confirmed {
            (self.paused_until, waiting.due) = (now + RETRY, now + RETRY);
        }
        let due = waiting.due.max(now);
        self.schedule(topic, due);
    }
}

/// Boards cannot be read without their snapshots and large edits, so those stay on the disk.
fn belongs_in_bucket(record: &[u8]) -> bool {
    Header::of(record).is_some_and(|Header { kind, stream, .. }| {
        kind == Kind::Chunk && !stream.0.starts_with(SNAPSHOT_MARK) && !stream.0.starts_with(EDIT_MARK)
    })
}

impl<S: Store> Shared<S> {
    pub(in crate::owner) fn pin(&mut self, topic: Topic, record: &[u8]) {
        if self.bucket.id.is_some() && belongs_in_bucket(record) {
            self.review_after(topic, QUIET);
        }
    }

    /// Call it before the blob's logs are removed.
    pub(in crate::owner) fn erase_objects(&mut self, topic: Topic) {
        if self.bucket.id.is_none() {
            return;
        }
        let objects = objects::all(&self.store, &topic);
        for object in &objects {
            objects::delete(&mut self.store, &topic, object);
            self.bucket.cache.remove(&name_of(&topic, object));
        }
        self.forget_doubts(&topic);
        if !objects.is_empty() || self.bucket.uploads.contains(&topic) {
            self.review_after(topic, Duration::ZERO);
        }
    }

    pub(super) fn review_after(&mut self, topic: Topic, wait: Duration) {
        if !self.bucket.uploads.contains(&topic) {
            Table::Unmatched.put(&mut self.store, &topic.key(), &Places::new());
        }
        self.bucket.uploads.schedule(topic, self.cx.now() + wait).changed_at = self.cx.now();
    }

    pub(super) fn resume_uploads(&mut self) {
        for (key, row) in Table::Unmatched.scan_from(&self.store, &[], usize::MAX) {
            let Some(topic) = Topic::from_key(&key[1..]) else { continue };
            self.bucket.uploads.schedule(topic, self.cx.now() + QUIET).changed_at = self.cx.now();
            self.bucket.doubts.resume(topic, parse(&row));
        }
    }

    pub(super) fn start_uploads(&mut self) {
        let (now, mut bytes) = (self.cx.now(), 0);
        for _ in 0..BLOBS_PER_TURN {
            let uploads = &mut self.bucket.uploads;
            let has_room = uploads.calls <= uploads.further_calls
                && uploads.paused_until <= now
                && bytes < OBJECT_BYTES / 2;
            let Some(&(_, topic)) = uploads.queue.first().filter(|(due, _)| has_room && *due <= now) else {
                return;
            };
            uploads.queue.pop_first();
            let Some(work) = self.next_call(topic) else { continue };
            if let Work::Put { run, .. } = &work {
                bytes += run.records.0.len();
            }
            self.bucket.uploads.blobs.entry(topic).or_default().has_call = true;
            self.bucket.uploads.calls += 1;
            self.ask_bucket(work);
        }
    }

    pub(super) fn put_again(&mut self, topic: Topic, object: &Object, records: Records) {
        if self.cx.owns(topic.shard()) {
            let run = Run { log: object.log, after: object.after, records };
            self.bucket.uploads.calls += 1;
            self.ask_bucket(Work::Put { topic, run, is_repair: true, began: self.cx.now() });
        }
    }

    pub(super) fn handle_put(
        &mut self,
        topic: Topic,
        object: Object,
        records: Records,
        is_repair: bool,
        is_confirmed: bool,
    ) {
        self.bucket.uploads.calls -= 1;
        let logs = self.store.logs(&topic);
        if !is_repair {
            self.bucket.uploads.end_call(topic, is_confirmed, self.cx.now());
            let is_next = logs.iter().any(|span| span.log == object.log && span.base == object.after);
            // An heir that has taken some of the pinned records must find the rest too.
            if is_confirmed && is_next && self.cx.owns(topic.shard()) {
                objects::put(&mut self.store, &topic, &object);
                self.bucket.status.uploaded_bytes += u64::from(object.bytes);
                self.bucket.cache.insert(name_of(&topic, &object), records);
            }
        } else if logs.is_empty() {
            self.review_after(topic, Duration::ZERO);
        } else if is_confirmed {
            self.bucket.status.repaired_objects += 1;
            if !self.bucket.doubts.was_unreadable(&topic, &object) {
                self.end_doubt(topic, &object);
            }
        }
        self.start_uploads();
    }

    pub(super) fn handle_erased(&mut self, topic: Topic, is_confirmed: bool) {
        self.bucket.uploads.calls -= 1;
        match is_confirmed {
            true => self.stop_waiting(topic),
            false => self.bucket.uploads.end_call(topic, false, self.cx.now()),
        }
        self.start_uploads();
    }

    /// Without one, the blob is queued again or needs nothing more.
    fn next_call(&mut self, topic: Topic) -> Option<Work> {
        let mut is_done = !self.cx.owns(topic.shard());
        if is_done {
            // Its heir sees to it.
        } else if self.peek(&topic, |state, _| state.is_gone()) {
            // An owner that has missed a move could delete what its heir still retains.
            if self.bucket.confirmed_at >= Some(self.bucket.uploads.blobs[&topic].changed_at) {
                return Some(Work::Erase(topic));
            }
        } else if let Some(run) = self.next_pinned(&topic) {
            return Some(Work::Put { topic, run, is_repair: false, began: self.cx.now() });
        } else {
            // A check may lead to an upload, so they share its limit.
            let Uploads { calls, further_calls, .. } = self.bucket.uploads;
            let room = (2 * (1 + further_calls)).saturating_sub(calls + self.bucket.downloads.checks());
            let mut all = self.doubted_objects(&topic).peekable();
            is_done = all.peek().is_none();
            let is_due = |object: &Object| self.bucket.downloads.may_start(&name_of(&topic, object));
            let doubted: Vec<Object> = all.filter(is_due).take(room.min(CHECKS_PER_BLOB)).collect();
            doubted.into_iter().for_each(|object| self.download(topic, object, Reader::Check));
        }
        match is_done {
            true => self.stop_waiting(topic),
            false => _ = self.bucket.uploads.schedule(topic, self.cx.now() + RETRY),
        }
        None
    }

    fn next_pinned(&self, topic: &Topic) -> Option<Run> {
        self.store.logs(topic).iter().find_map(|span| {
            let run = self.store.read(topic, span.log, span.base.position, OBJECT_BYTES)?;
            let count =
                run.records.iter().take(OBJECT_RECORDS).take_while(|it| belongs_in_bucket(it)).count();
            (count > 0).then(|| Run { records: run.records.split_at(count).0, ..run })
        })
    }

    fn stop_waiting(&mut self, topic: Topic) {
        self.bucket.uploads.blobs.remove(&topic);
        self.forget_doubts(&topic);
        Table::Unmatched.delete(&mut self.store, &topic.key());
    }
}
