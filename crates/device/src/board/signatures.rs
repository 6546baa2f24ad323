//! Checking a page's signatures together, which takes under half the time.

use ed25519_dalek::{Signature, VerifyingKey, verify_batch};
use tessellate_wire::record::Authored;
use tessellate_wire::{DeviceId, Map, Topic};

/// Fewer are quicker one by one.
const LEAST_BATCH: usize = 4;

/// `false` if any signature is bad, or if there are too few to be worth it. The caller then checks each.
pub(super) fn are_all_signed(topic: &Topic, records: &[Authored]) -> bool {
    if records.len() < LEAST_BATCH {
        return false;
    }
    let mut parsed: Map<DeviceId, Option<VerifyingKey>> = Map::default();
    let key_of = |record: &Authored| {
        let author = record.header.author;
        *parsed
            .entry(author)
            .or_insert_with(|| VerifyingKey::from_bytes(&author.0).ok().filter(|key| !key.is_weak()))
    };
    let Some(keys) = records.iter().map(key_of).collect::<Option<Vec<_>>>() else { return false };
    let hashes: Vec<_> = records.iter().map(|record| record.signed_hash(topic)).collect();
    let messages: Vec<&[u8]> = hashes.iter().map(|hash| &hash.0[..]).collect();
    let signatures: Vec<_> =
        records.iter().map(|record| Signature::from_bytes(&record.signature.0)).collect();
    verify_batch(&messages, &signatures, &keys).is_ok()
}
