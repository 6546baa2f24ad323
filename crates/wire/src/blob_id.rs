//! The names of attachments, snapshots and large edits.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Hash, Malformed, StreamId};

/// Begins the id of a version, and its chunks' stream. Three bytes of an epoch follow, so that relays need to read
/// nothing to tell who may have it.
const VERSION_MARK: u64 = u64::from_be_bytes(*b"vers\0\0\0\0");
const MAX_VERSION_EPOCH: u64 = (1 << 24) - 1;

/// Names a blob within its board. Both kinds encode as their bytes, so the length tells them apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum BlobId {
    /// Up to release 0.5. An author can find two contents for one of these, so newer groups take none.
    Short([u8; 16]),
    Long([u8; 32]),
}

impl BlobId {
    /// The first and the last of each kind.
    pub const SPANS: [[BlobId; 2]; 2] = [
        [BlobId::Short([0; 16]), BlobId::Short([u8::MAX; 16])],
        [BlobId::Long([0; 32]), BlobId::Long([u8::MAX; 32])],
    ];

    pub fn bytes(&self) -> &[u8] {
        match self {
            BlobId::Short(bytes) => bytes,
            BlobId::Long(bytes) => bytes,
        }
    }

    /// The id of the blob that this hash stands for. A version's begins with its stream instead.
    pub fn of(Hash(mut id): Hash, stream: StreamId) -> BlobId {
        if version_epoch(&stream.0).is_some() {
            id[..stream.0.len()].copy_from_slice(&stream.0);
        }
        BlobId::Long(id)
    }

    /// Whether it is this hash, or a short id that was cut from it.
    pub fn stands_for(&self, hash: Hash) -> bool {
        hash.0.starts_with(self.bytes())
    }

    /// The stream of a version that is for the users who have joined by this epoch.
    pub fn version_stream(epoch: u64) -> StreamId {
        StreamId((VERSION_MARK | epoch.min(MAX_VERSION_EPOCH)).to_be_bytes())
    }

    /// That epoch, if the blob is a version.
    pub fn version_epoch(&self) -> Option<u64> {
        version_epoch(self.bytes()).filter(|_| !self.is_short())
    }

    pub fn is_short(&self) -> bool {
        matches!(self, BlobId::Short(_))
    }

    fn from_bytes(bytes: &[u8]) -> Result<BlobId, Malformed> {
        let id = bytes.try_into().map(BlobId::Long).or_else(|_| bytes.try_into().map(BlobId::Short));
        id.map_err(|_| Malformed("expected 64 or 32 hexadecimal digits".into()))
    }
}

fn version_epoch(bytes: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(*bytes.first_chunk()?) ^ VERSION_MARK).filter(|epoch| *epoch <= MAX_VERSION_EPOCH)
}

impl Serialize for BlobId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => serializer.serialize_bytes(self.bytes()),
        }
    }
}

impl<'de> Deserialize<'de> for BlobId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<BlobId, D::Error> {
        match deserializer.is_human_readable() {
            true => String::deserialize(deserializer)?
                .parse()
                .map_err(|error: Malformed| de::Error::custom(error.0)),
            false => deserializer.deserialize_bytes(EitherLength),
        }
    }
}

struct EitherLength;

impl de::Visitor<'_> for EitherLength {
    type Value = BlobId;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("32 or 16 bytes")
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<BlobId, E> {
        BlobId::from_bytes(bytes).map_err(|_| E::invalid_length(bytes.len(), &self))
    }
}

impl FromStr for BlobId {
    type Err = Malformed;
    fn from_str(text: &str) -> Result<BlobId, Malformed> {
        BlobId::from_bytes(&hex::decode(text.trim()).unwrap_or_default())
    }
}

impl fmt::Display for BlobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.bytes()))
    }
}

impl fmt::Debug for BlobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.bytes()[..4]))
    }
}
