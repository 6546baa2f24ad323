//! The unit that relays store and copy.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use strum::EnumCount;

use crate::codec::Fields;
use crate::log::Heads;
pub use crate::notice::{Inputs, SnapshotNotice};
use crate::receipt::{Pledge, SavedProof};
use crate::{
    BlobId, BoardId, DeviceId, GroupId, Hash, Malformed, RelaySigned, SecretKey, Signable, Signature,
};
use crate::{Federation, StreamId, Topic, codec};

const DIGEST_PREFIX: &[u8] = b"r";
/// The number of [`Record::Authored`].
pub(crate) const AUTHORED: u32 = 0;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, EnumCount)]
pub enum Record<'a> {
    Authored(#[serde(borrow)] Authored<'a>),
    /// Written by a relay into its own log of a board.
    Fence(RelaySigned<Fence>),
    /// A removed writer's evidence that edits of its own were saved while it could still write.
    Proof(SavedProof),
    /// The same from a relay that signed for them, which does not need the author to return.
    Pledge(Box<Pledge>),
    /// Written by a relay into its own log of a group's intents.
    Cut(RelaySigned<Cut>),
    /// In no log. It is handed out with a snapshot's notices.
    Endorsement(RelaySigned<Endorsement>),
}

/// A record that a device signed. Relays read the header and leave the signature to other devices.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authored<'a> {
    pub header: Header,
    #[serde(with = "serde_bytes", borrow)]
    pub body: &'a [u8],
    pub signature: Signature,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub kind: Kind,
    /// The epoch that the author knew, and whose key seals the body. Zero outside groups.
    pub epoch: u64,
    pub author: DeviceId,
    pub stream: StreamId,
    /// For edits, counts from zero without gaps within one (topic, author, stream). For chunks, the index.
    pub sequence: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, EnumCount)]
pub enum Kind {
    /// Board: a sealed Yjs update.
    Edit,
    /// Board: an encoded [`SnapshotNotice`].
    Snapshot,
    /// Blob: one sealed chunk.
    Chunk,
    /// Intents: an encoded intent.
    Intent,
    /// Keys and Inbox: an encoded mailbox item. Lifts: an encoded [`Lift`](crate::lift::Lift).
    Mail,
    /// Never stored: a sealed cursor or selection.
    Presence,
    /// Unused since release 0.5. It keeps the numbers of the stored kinds below.
    PresenceChange,
    /// Board: an encoded [`Objection`](crate::objection::Objection).
    Objection,
    /// Blob: a part of a snapshot's list of [retired](crate::retired) logs, or of its [tally](crate::tally), in the clear.
    Retired,
    /// Board: a list of [`Hold`](crate::hold::Hold)s, which open removed attachments to more members than the last snapshot does.
    Disclosure,
}

/// What a relay held of a board when it learned of an epoch that takes a device's right to write.
/// That device's records count if they lie under the fences of two relays.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub board: BoardId,
    pub epoch: u64,
    pub heads: Heads,
}

impl Signable for Fence {
    const PURPOSE: &'static str = "tessellate fence";
}

/// "In my own logs of the group's intents, every one up to these heads has been decided or has expired."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub group: GroupId,
    pub bases: Heads,
}

impl Signable for Cut {
    const PURPOSE: &'static str = "tessellate cut";
}

/// "The snapshot with this digest was confirmed by writers who had the right to."
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    pub board: BoardId,
    pub snapshot: Hash,
}

impl Signable for Endorsement {
    const PURPOSE: &'static str = "tessellate endorsement";
}

impl Endorsement {
    /// Of so many relays, one tells the truth.
    pub const NEEDED: usize = 2;

    pub fn parse(record: &[u8]) -> Option<RelaySigned<Endorsement>> {
        match Record::parse(record) {
            Ok(Record::Endorsement(endorsement)) => Some(endorsement),
            _ => None,
        }
    }

    /// Enough relays' signatures of this statement, if the records have them.
    pub fn find_in<'r>(
        self,
        records: impl Iterator<Item = &'r [u8]>,
        federation: &Federation,
    ) -> Option<Vec<RelaySigned<Endorsement>>> {
        let mut signed: Vec<_> =
            records.filter_map(Endorsement::parse).filter(|one| one.statement == self).collect();
        signed.sort_by_key(|one| one.relay);
        signed.dedup_by_key(|one| one.relay);
        signed.retain(|one| one.is_valid(federation));
        (signed.len() >= Endorsement::NEEDED).then_some(signed)
    }
}

#[derive(Serialize)]
struct Authorship<'a, H = Header>(&'a Topic, &'a H, &'a serde_bytes::Bytes);

impl<H: Serialize> Signable for Authorship<'_, H> {
    const PURPOSE: &'static str = "tessellate record";
}

impl<'a> Record<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Record<'a>, Malformed> {
        codec::decode(bytes)
    }

    /// Signs and encodes a record.
    pub fn author(topic: &Topic, header: Header, body: &[u8], key: &SecretKey) -> Vec<u8> {
        let signature = key.sign(&Authorship(topic, &header, serde_bytes::Bytes::new(body)));
        codec::encode(&Record::Authored(Authored { header, body, signature }))
    }

    /// What receipts and log chains name a record by.
    #[inline]
    pub fn digest(topic: &Topic, bytes: &[u8]) -> Hash {
        Hash::of_parts(&[DIGEST_PREFIX, &topic.key(), bytes])
    }

    pub fn digests<'r>(records: impl Iterator<Item = (&'r Topic, &'r [u8])>) -> Vec<Hash> {
        records.map(|(topic, bytes)| Record::digest(topic, bytes)).collect()
    }

    /// The same for one topic's records, which mostly come one at a time.
    pub fn digests_in<'r>(topic: &Topic, records: impl Iterator<Item = &'r [u8]>) -> SmallVec<[Hash; 2]> {
        records.map(|bytes| Record::digest(topic, bytes)).collect()
    }
}

/// A record whose variant or kind has a number that this release does not know.
#[derive(Debug, PartialEq, Eq)]
pub enum LaterRecord {
    /// And signed by that device.
    Authored {
        author: DeviceId,
        epoch: u64,
    },
    Unverifiable,
}

/// A [`Header`] with any number for its kind.
type AnyHeader = (u32, u64, DeviceId, StreamId, u64);

impl LaterRecord {
    /// `None` for a record of this release, and for one that is broken.
    pub fn parse(topic: &Topic, bytes: &[u8]) -> Option<LaterRecord> {
        let (variant, rest) = codec::decode_first::<u32>(bytes).ok()?;
        if variant != AUTHORED {
            return (variant as usize >= Record::COUNT).then_some(LaterRecord::Unverifiable);
        }
        let (header, body, signature) =
            codec::decode::<(AnyHeader, &serde_bytes::Bytes, Signature)>(rest).ok()?;
        let (kind, epoch, author, ..) = header;
        (kind as usize >= Kind::COUNT && author.key().verifies(&Authorship(topic, &header, body), &signature))
            .then_some(LaterRecord::Authored { author, epoch })
    }
}

impl Header {
    /// Whether a chunk is of a blob whose id stands for its author and stream alone, as ids did up to release 0.4.
    /// Nothing binds such a blob's content.
    pub fn is_of_unbound(&self, blob: BlobId) -> bool {
        blob.is_short() && blob.stands_for(Hash::of("tessellate blob", &(self.author, self.stream)))
    }

    /// Of an encoded [`Record::Authored`]. Cheaper than [`Record::parse`], since it does not check the rest.
    #[inline]
    pub fn of(record: &[u8]) -> Option<Header> {
        let mut fields = Fields(record);
        fields.value::<u32>().filter(|variant| *variant == AUTHORED)?;
        Some(Header {
            kind: fields.value()?,
            epoch: fields.number()?,
            author: DeviceId(fields.array()?),
            stream: StreamId(fields.array()?),
            sequence: fields.number()?,
        })
    }
}

impl Authored<'_> {
    /// What the signature is over, for checking many at once.
    pub fn signed_hash(&self, topic: &Topic) -> Hash {
        self.authorship(topic).signed_hash()
    }

    #[must_use]
    pub fn is_signed_for(&self, topic: &Topic) -> bool {
        self.header.author.key().verifies(&self.authorship(topic), &self.signature)
    }

    fn authorship<'a>(&'a self, topic: &'a Topic) -> Authorship<'a> {
        Authorship(topic, &self.header, serde_bytes::Bytes::new(self.body))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_header_is_read_as_the_codec_reads_it(
            (epoch, sequence, shift) in (any::<u64>(), any::<u64>(), 0..64),
            damage in proptest::option::of((0..70usize, any::<u8>())),
            length in 40..100usize,
        ) {
            let (author, stream) = (DeviceId([7; 32]), StreamId([8; 8]));
            let header = Header { kind: Kind::Chunk, epoch: epoch >> shift, author, stream, sequence: sequence >> shift };
            let mut bytes = codec::encode(&Record::Authored(Authored { header, body: b"x", signature: Signature([1; 64]) }));
            damage.inspect(|(index, byte)| bytes[*index] = *byte);
            bytes.truncate(length);
            let expected = codec::decode_first::<(u32, Header)>(&bytes).ok().filter(|((variant, _), _)| *variant == 0);
            prop_assert_eq!(Header::of(&bytes), expected.map(|((_, header), _)| header));
        }
    }
}
