//! The bodies of the records that a device seals: edits, chunks and presence.
//!
//! A body is a count in the clear and then ciphertext, bound to the topic and the header. For edits the
//! count is how many consecutive ones the record holds, and for chunks how many the blob has.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_group::SealStamp;
use tessellate_wire::codec::decode_first;
use tessellate_wire::record::{Authored, Header, Record};
use tessellate_wire::{BlobId, Topic, encode};

use crate::context::Core;
use crate::membership::ContentKey;
use crate::{EditId, Edits, Store};

/// The most plaintext in one record, which leaves room for the header, tag and signature.
pub(crate) const PLAINTEXT_BYTES: usize = 48 * 1024;

/// What an edit's ciphertext holds.
#[derive(Debug, Serialize, Deserialize, strum::EnumCount)]
pub(crate) enum Payload {
    Update(Bytes),
    /// An update too large for a record.
    Blob(BlobId),
    /// The board no longer uses this attachment.
    Release(BlobId),
}

/// The plaintext of a sealed record, if `key` opens it.
pub fn unseal(topic: &Topic, record: &Authored, key: &ContentKey) -> Option<Vec<u8>> {
    let (count, sealed) = decode_first::<u64>(record.body).ok()?;
    key.open(&encode(&(topic, &record.header, count)), sealed)
}

pub(crate) fn stamp_of(record: &[u8]) -> Option<SealStamp> {
    SealStamp::of(decode_first::<u64>(parse_authored(record)?.body).ok()?.1)
}

/// The body that `stamp` is of, if the key and the input are the same.
pub(crate) fn body_again(
    topic: &Topic,
    header: Header,
    count: u64,
    plaintext: &[u8],
    key: &ContentKey,
    stamp: SealStamp,
) -> Option<Vec<u8>> {
    Some([encode(&count), key.seal_again(&encode(&(topic, &header, count)), plaintext, stamp)?].concat())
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
        Some(self.sign(topic, header, &body_again(topic, header, count, plaintext, key, stamp)?))
    }

    pub fn sign(&self, topic: &Topic, header: Header, body: &[u8]) -> Bytes {
        Record::author(topic, header, body, &self.membership.identity().key).into()
    }
}
