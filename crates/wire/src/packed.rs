//! A batch's entries as one string of bytes.
//!
//! The receiver copies it once, and every entry's records are a slice of that copy. The logs, which are
//! nearly the same few in every entry, are listed at the start and then named by their place in the list.

use bytes::Bytes;
use indexmap::IndexSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use crate::codec::Fields;
use crate::hashing::MapHasher;
use crate::limits::MAX_BATCH_RECORDS;
use crate::log::{Head, LogId, Records, Run};
use crate::peer::{BatchEntry, RemovalMark, Seal};
use crate::{Hash, Malformed, Topic, codec};

/// Room for an ordinary entry's fields other than its records.
const FIELD_BYTES: usize = 100;
const USUAL_LOGS: usize = 16;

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

/// Encodes instalments from borrowed entries, and keeps its memory from one to the next.
#[derive(Default)]
pub struct Packer {
    logs: IndexSet<LogId, MapHasher>,
    bytes: Vec<u8>,
}

impl Packer {
    /// What encodes as a [`PeerMessage::Batch`](crate::peer::PeerMessage::Batch) with these fields does.
    pub fn instalment<'e>(
        &mut self,
        batch: u32,
        forwarded: &[u16],
        entries: impl IntoIterator<Item = &'e BatchEntry>,
        seal: Option<&Seal>,
    ) -> impl Serialize {
        const BATCH: u32 = 3;
        let body = (BATCH, batch.to_le_bytes(), forwarded, self.pack(entries), seal);
        (codec::size_of(&body), body)
    }

    fn pack<'e>(&mut self, entries: impl IntoIterator<Item = &'e BatchEntry>) -> &Packer {
        self.logs.clear();
        self.bytes.clear();
        let mut place = |log| self.logs.insert_full(log).0 as u32;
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
            codec::encode_into(&entry, &mut self.bytes);
        }
        self
    }
}

impl Serialize for Packer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let logs: SmallVec<[&LogId; USUAL_LOGS]> = self.logs.iter().collect();
        (logs, serde_bytes::Bytes::new(&self.bytes)).serialize(serializer)
    }
}

pub fn serialize<S: Serializer>(entries: &[BatchEntry], serializer: S) -> Result<S::Ok, S::Error> {
    Packer::default().pack(entries).serialize(serializer)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer::{Instalment, PeerMessage};
    use crate::receipt::Taken;
    use crate::{GroupId, RelayId, RelaySet, RelaySigner, crypto, encode};

    #[test]
    fn a_packer_gives_the_bytes_of_the_message_whatever_it_packed_before() {
        let entry = |nth: u8| {
            let log = |nth: u8| LogId { relay: RelayId::ALL[usize::from(nth) % 5], run: nth.into() };
            BatchEntry {
                topic: Topic::of_group(GroupId([nth; 32])),
                run: Run { log: log(nth), after: Head::START, records: Records::one(&[nth; 70]) },
                builds_on: [(log(nth / 2), 300)].into_iter().collect(),
                revoked: RemovalMark(2),
            }
        };
        let signer = RelaySigner { relay: RelayId::ALL[0], key: 0, secret: crypto::Seed([1; 32]).into() };
        let taken = signer.sign(Taken { root: Hash::ZERO, except: vec![1] });
        let (seal, mut packer) = (
            Seal { taken, hurried: RelaySet::default(), excused: RelaySet::default(), is_outline: false },
            Packer::default(),
        );
        for (places, seal) in [(0..20, Some(seal.clone())), (7..8, None), (0..0, Some(seal))] {
            let (batch, forwarded, entries) = (0x0102_0384, vec![3, 200], Vec::from_iter(places.map(entry)));
            let packed = encode(&packer.instalment(batch, &forwarded, &entries, seal.as_ref()));
            assert_eq!(packed, encode(&PeerMessage::Batch(Instalment { batch, forwarded, entries, seal })));
        }
    }
}
