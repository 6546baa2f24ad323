//! The rows that stand for records in the bucket, and the names of their objects.
//!
//! A log's rows cover it from its start to where the store has it. An object's name ends with the log's hash after
//! it, so whoever writes under a name writes the same bytes.

use tessellate_storage::Store;
use tessellate_wire::log::LogId;
use tessellate_wire::repair::Object;
use tessellate_wire::{Shard, Topic};

use crate::rows::{Table, parse};

const SAMPLED_ROWS: usize = 32;
/// What follows the topic in a row's id.
const PLACE_BYTES: usize = 1 + 2 * size_of::<u64>();

/// Whether the store needs a bucket.
pub fn are_any(store: &impl Store) -> bool {
    !Table::Objects.scan_from(store, &[], 1).is_empty()
}

/// Whether some have yet to be written or deleted.
pub fn are_any_due(store: &impl Store) -> bool {
    !Table::Unmatched.scan_from(store, &[], 1).is_empty()
}

/// The first objects of the log that end after `position`.
pub fn after(store: &impl Store, topic: &Topic, log: LogId, position: u64, limit: usize) -> Vec<Object> {
    if !matches!(topic, Topic::Blob(..)) {
        return Vec::new();
    }
    let [first, end] =
        [position.saturating_add(1), u64::MAX].map(|end| Table::Objects.key(&id(topic, log, end)));
    store.scan(&first[..]..&end[..], limit).iter().map(|(_, row)| parse(row)).collect()
}

pub fn holding(store: &impl Store, topic: &Topic, log: LogId, position: u64) -> Option<Object> {
    after(store, topic, log, position, 1).pop().filter(|object| object.after.position <= position)
}

/// One of the next few objects from this shard on, or else of the very first.
pub(super) fn any_from(store: &impl Store, shard: Shard, choice: usize) -> Option<(Topic, Object)> {
    let scan = |from: Vec<u8>| Table::Objects.scan_from(store, &from, SAMPLED_ROWS);
    let rows = [shard.first_key(), Vec::new()].into_iter().map(scan).find(|rows| !rows.is_empty())?;
    let (key, row) = &rows[choice % rows.len()];
    Some((Topic::from_key(&key[1..key.len() - PLACE_BYTES])?, parse(row)))
}

pub(super) fn all(store: &impl Store, topic: &Topic) -> Vec<Object> {
    let logs = store.logs(topic).into_iter().filter(|span| span.base.position > 0);
    logs.flat_map(|span| after(store, topic, span.log, 0, usize::MAX)).collect()
}

/// Drops the object's records from the disk, in the same commit.
pub(super) fn put(store: &mut impl Store, topic: &Topic, object: &Object) {
    let end = object.end();
    Table::Objects.put(store, &id(topic, object.log, end.position), object);
    store.trim(topic, object.log, end);
}

pub(super) fn delete(store: &mut impl Store, topic: &Topic, object: &Object) {
    Table::Objects.delete(store, &id(topic, object.log, object.end().position));
}

pub(super) fn folder_of_shard(shard: Shard) -> String {
    format!("{:04}", shard.0)
}

pub(super) fn folder_of(topic: &Topic) -> String {
    format!("{}/{}", folder_of_shard(topic.shard()), hex::encode(&topic.key()[..]))
}

pub fn name_of(topic: &Topic, object: &Object) -> String {
    format!("{}/{}-{}", folder_of(topic), object.after.position, hex::encode(object.end().hash.0))
}

/// The blob and the first position in a name, if a node could have given it.
pub fn parse_name(name: &str) -> Option<(Topic, u64)> {
    let (folder, file) = name.rsplit_once('/')?;
    let topic = Topic::from_key(&hex::decode(folder.split_once('/')?.1).ok()?)?;
    let position = file.split_once('-')?.0.parse().ok()?;
    (matches!(topic, Topic::Blob(..)) && folder == folder_of(&topic)).then_some((topic, position))
}

fn id(topic: &Topic, log: LogId, end: u64) -> Vec<u8> {
    [&topic.key()[..], &[log.relay.into()], &log.run.to_be_bytes(), &end.to_be_bytes()].concat()
}
