//! What the relay core asks of a disk.

use std::ops::Range;

use bytes::Bytes;
use tessellate_wire::ids::SHARDS;
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::{Shard, Topic, TopicKey};

use crate::{FetchId, Read, Values};

/// Names everything written before one call of [`Store::commit`]. Tickets rise.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// The part of a log that is stored: the records after `base`, up to `head`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct LogSpan {
    pub log: LogId,
    pub base: Head,
    pub head: Head,
}

/// Rows and logs.
///
/// A write is readable at once and never waits for the disk. It is durable only when the driver reports
/// its ticket as synced, and nothing may be acknowledged before that. A crash keeps a prefix of the
/// commits, each whole or not at all.
///
/// No method returns an error. A store that finds damage or cannot write stops its node before the call
/// returns anything wrong, and the ticket is never reported.
pub trait Store {
    fn get(&self, key: &[u8]) -> Option<Bytes>;
    /// The first `limit` rows in the range, in key order.
    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Vec<(Bytes, Bytes)>;
    fn put(&mut self, key: &[u8], value: Bytes);
    fn delete(&mut self, key: &[u8]);
    /// Deletes a row whose key has been put only once. If that was lately, neither reaches the table.
    fn take_back(&mut self, key: &[u8]) {
        self.delete(key);
    }

    fn logs(&self, topic: &Topic) -> Vec<LogSpan>;
    /// The first `limit` topics that have a log and whose [`Topic::key`] is in the range, in key order.
    /// Like [`Store::scan`], it walks over all that was lately removed on its way, so keep the range narrow.
    fn topics_in(&self, keys: Range<&[u8]>, limit: usize) -> Vec<Topic>;
    /// The same, up to the last topic of all.
    fn topics(&self, from: &[u8], limit: usize) -> Vec<Topic> {
        self.topics_in(from..&[u8::MAX; TopicKey::MAX_BYTES], limit)
    }
    /// The same, in the shards before `end_shard`.
    fn topics_before(&self, from: &[u8], end_shard: u16, limit: usize) -> Vec<Topic> {
        match end_shard {
            SHARDS => self.topics(from, limit),
            _ => self.topics_in(from..&Shard(end_shard).first_key(), limit),
        }
    }
    /// `run.after` is the log's head, and `head` is the head after the run. A run that does not continue the
    /// log's recent ones stops the node before anything is written.
    fn append(&mut self, topic: &Topic, run: &Run, head: Head);
    /// The records from `position` on: as many as fit `max_bytes`, and at least one.
    /// `None` unless `base.position <= position < head.position`.
    fn read(&self, topic: &Topic, log: LogId, position: u64, max_bytes: usize) -> Option<Run>;
    /// Drops the records up to `base`. A log that is shorter, or absent, then ends at `base`.
    fn trim(&mut self, topic: &Topic, log: LogId, base: Head);
    /// Forgets the topic's logs altogether.
    fn remove(&mut self, topic: &Topic);

    /// Starts making the writes so far durable. With none since the last call, returns the same ticket.
    fn commit(&mut self) -> Ticket;

    /// Whether reads of such values have lately waited for the disk so much that it pays to [`Store::fetch`] them.
    fn is_cold(&self, _values: Values) -> bool {
        false
    }
    /// Starts bringing into memory what these reads need. `None` if it is known to be there.
    fn fetch(&mut self, _reads: Vec<Read>, _is_urgent: bool) -> Option<FetchId> {
        None
    }
    /// Each fetch ends once, in any order.
    fn poll_fetched(&mut self) -> Option<FetchId> {
        None
    }
}
