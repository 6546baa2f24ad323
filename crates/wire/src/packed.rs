//! A batch's entries as one string of bytes.
//!
//! The receiver copies it once, and every entry's records are a slice of that copy. The logs, which are
//! nearly the same few in every entry, are listed at the start and then named by their place in the list.

use bytes::Bytes;
use indexmap::IndexSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use crate::limits::MAX_BATCH_RECORDS;
use crate::log::{Head, LogId, Records, Run};
use crate::peer::BatchEntry;
use crate::{Malformed, Topic, codec};

/// Room for an ordinary entry's fields other than its records.
const FIELD_BYTES: usize = 100;

#[derive(Serialize, Deserialize)]
struct Entry<'a> {
    topic: Topic,
    log: u32,
    after: Head,
    builds_on: SmallVec<[(u32, u64); 4]>,
    revoked: u64,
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
    let named = |place: u32| {
        logs.get(place as usize)
            .copied()
            .ok_or_else(|| Malformed("a batch names a log that it does not list".into()))
    };
    let mut entries = Vec::with_capacity(MAX_BATCH_RECORDS.min(bytes.len() / (2 * FIELD_BYTES)));
    for entry in codec::messages::<Entry>(bytes) {
        let entry = entry?;
        if entries.len() == MAX_BATCH_RECORDS {
            return Err(Malformed("a batch has too many entries".into()));
        }
        let mut builds_on = SmallVec::new();
        for &(place, position) in &entry.builds_on {
            builds_on.push((named(place)?, position));
        }
        let run = Run {
            log: named(entry.log)?,
            after: entry.after,
            records: Records(bytes.slice_ref(entry.records)),
        };
        entries.push(BatchEntry { topic: entry.topic, run, builds_on, revoked: entry.revoked });
    }
    Ok(entries)
}
