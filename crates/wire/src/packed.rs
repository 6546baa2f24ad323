//! A batch's entries as one string of bytes.
//!
//! The receiver copies it once, and every entry's records are a slice of that copy. The logs, which are
//! nearly the same few in every entry, are listed at the start and then named by their place in the list.

use bytes::Bytes;
use indexmap::IndexSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use crate::codec::Fields;
use crate::limits::MAX_BATCH_RECORDS;
use crate::log::{Head, LogId, Records, Run};
use crate::peer::BatchEntry;
use crate::peer::RemovalMark;
use crate::{Hash, Malformed, Topic, codec};

/// Room for an ordinary entry's fields other than its records.
const FIELD_BYTES: usize = 100;

/// [`take_entry`] reads it back.
#[derive(Serialize)]
struct Entry<'a> {
    topic: Topic,
    log: u32,
    after: Head,
    builds_on: SmallVec<[(u32, u64); 4]>,
    revoked: RemovalMark,
    #[serde(with = "serde_bytes")]
    records: &'a [u8],
}

pub fn serialize<S: Serializer>(entries: &[BatchEntry], serializer: S) -> Result<S::Ok, S::Error> {
    let mut logs = IndexSet::with_hasher(crate::hashing::MapHasher::default());
    let mut place = |log| logs.insert_full(log).0 as u32;
    let mut bytes =
        Vec::with_capacity(entries.iter().map(|entry| entry.run.records.0.len() + FIELD_BYTES).sum());
    for BatchEntry { topic, run, builds_on, revoked } in entries {
        let builds_on = builds_on.iter().map(|&(log, position)| (place(log), position)).collect();
        let entry = Entry {
            topic: *topic,
            log: place(run.log),
            after: run.after,
            builds_on,
            revoked: *revoked,
            records: &run.records.0,
        };
        codec::encode_into(&entry, &mut bytes);
    }
    (Vec::from_iter(logs), serde_bytes::Bytes::new(&bytes)).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<BatchEntry>, D::Error> {
    let (logs, bytes) = <(Vec<LogId>, Bytes)>::deserialize(deserializer)?;
    unpack(&logs, &bytes).map_err(de::Error::custom)
}

fn unpack(logs: &[LogId], bytes: &Bytes) -> Result<Vec<BatchEntry>, Malformed> {
    let mut entries = Vec::with_capacity(MAX_BATCH_RECORDS.min(bytes.len() / (2 * FIELD_BYTES)));
    let mut fields = Fields(bytes);
    while !fields.0.is_empty() {
        if entries.len() == MAX_BATCH_RECORDS {
            return Err(Malformed("a batch has too many entries".into()));
        }
        let entry = take_entry(&mut fields, logs, bytes);
        entries.push(
            entry.ok_or_else(|| Malformed("an entry is broken, or names a log that is not listed".into()))?,
        );
    }
    Ok(entries)
}

#[inline(always)]
fn take_entry(fields: &mut Fields, logs: &[LogId], bytes: &Bytes) -> Option<BatchEntry> {
    let take_log = |fields: &mut Fields| logs.get(usize::try_from(fields.number()?).ok()?).copied();
    let (topic, log) = (fields.value()?, take_log(fields)?);
    let after = Head { position: fields.number()?, hash: Hash(fields.array()?) };
    let mut builds_on = SmallVec::new();
    for _ in 0..fields.number()? {
        builds_on.push((take_log(fields)?, fields.number()?));
    }
    let (revoked, records) = (RemovalMark(fields.number()?), Records(bytes.slice_ref(fields.bytes()?)));
    Some(BatchEntry { topic, run: Run { log, after, records }, builds_on, revoked })
}
