//! The bodies of the records that a device seals: edits, chunks and presence.
//!
//! A body is a count in the clear and then ciphertext, bound to the topic and the header. For edits the
//! count is how many consecutive ones the record holds, and for chunks how many the blob has.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_group::SealStamp;
use tessellate_wire::codec::decode_first;
use tessellate_wire::record::{Authored, Header, Record};
use tessellate_wire::{BlobId, Hash, Topic, encode};

use crate::context::Core;
use crate::fragment::Fragment;
use crate::membership::ContentKey;
use crate::{EditId, Edits, Store};

/// The most plaintext in one record.
pub(crate) const PLAINTEXT_BYTES: usize = tessellate_wire::limits::FRAGMENT_BYTES;

/// What an edit's ciphertext holds.
#[derive(Debug, Serialize, Deserialize, strum::EnumCount)]
pub(crate) enum Payload {
    Update(Bytes),
    /// A large update, as releases up to 0.5 sent it.
    Blob(BlobId),
    /// The board no longer uses this attachment.
    Release(BlobId),
    Fragment(Fragment),
    /// Stands in for the remaining fragments of the edit with this root, which will never be finished.
    Abandon(Hash),
}

/// The plaintext of a sealed record, if `key` opens it.
pub fn unseal(topic: &Topic, record: &Authored, key: &ContentKey) -> Option<Vec<u8>> {
    let (count, sealed) = decode_first::<u64>(record.body).ok()?;
    key.open(&encode(&(topic, &record.header, count)), sealed)
}

pub(crate) fn stamp_of(record: &[u8]) -> Option<SealStamp> {
    SealStamp::of(decode_first::<u64>(parse_authored(record)?.body).ok()?.1)
}

pub(crate) fn count_of(record: &Authored) -> Option<u64> {
    decode_first(record.body).ok().map(|(count, _)| count).filter(|count| *count > 0)
}

pub(crate) fn edits_of(record: &Authored) -> Option<Edits> {
    let Header { author, stream, sequence, .. } = record.header;
    Some(Edits { first: EditId { author, stream, sequence }, count: count_of(record)? })
}

pub(crate) fn parse_authored(record: &[u8]) -> Option<Authored<'_>> {
    match Record::parse(record) {
        Ok(Record::Authored(authored)) => Some(authored),
        _ => None,
    }
}

impl<S: Store> Core<S> {
    pub fn seal(
        &mut self,
        topic: &Topic,
        header: Header,
        count: u64,
        plaintext: &[u8],
        key: &ContentKey,
    ) -> Bytes {
        let sealed = key.seal(&encode(&(topic, &header, count)), plaintext, &mut self.context.rng);
        self.sign(topic, header, &[encode(&count), sealed].concat())
    }

    /// The same record as the one that `stamp` is of, if the key and the input are the same.
    pub fn seal_again(
        &self,
        topic: &Topic,
        header: Header,
        count: u64,
        plaintext: &[u8],
        key: &ContentKey,
        stamp: SealStamp,
    ) -> Option<Bytes> {
        let sealed = key.seal_again(&encode(&(topic, &header, count)), plaintext, stamp)?;
        Some(self.sign(topic, header, &[encode(&count), sealed].concat()))
    }

    pub fn sign(&self, topic: &Topic, header: Header, body: &[u8]) -> Bytes {
        Record::author(topic, header, body, &self.membership.identity().key).into()
    }
}
