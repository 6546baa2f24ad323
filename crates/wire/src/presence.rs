//! The two forms of a presence state.
//!
//! A *base* is a whole state, in a record of kind [`Presence`](crate::record::Kind::Presence). A *patch* says how a
//! later state differs from that. It has no header, since its signature covers the base, which has one.

use serde::{Deserialize, Serialize};

use crate::record::Record;
use crate::{BoardId, DeviceId, Hash, SecretKey, Signable, Signature, Topic, codec};

/// In one question.
pub const MAX_ASKED_BASES: usize = 32;
/// The first byte of a patch. That of a base is zero.
const PATCH: u8 = 1;

/// The digest of a base's record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct BaseId(Hash);

/// The start of that. Two bases with one name could hide a state, but not forge one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BaseName([u8; 6]);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SignedPatch<'a> {
    pub base: BaseName,
    /// Counts the patches to one base, from one.
    pub number: u32,
    pub signature: Signature,
    pub sealed: &'a [u8],
}

#[derive(Serialize)]
struct Patched<'a>(BaseId, u32, &'a serde_bytes::Bytes);

impl Signable for Patched<'_> {
    const PURPOSE: &'static str = "tessellate presence patch";
}

impl BaseId {
    pub fn of(board: BoardId, record: &[u8]) -> BaseId {
        BaseId(Record::digest(&Topic::Board(board), record))
    }

    pub fn name(&self) -> BaseName {
        BaseName(*self.0.0.first_chunk().expect("32 bytes"))
    }
}

impl<'a> SignedPatch<'a> {
    pub fn sign(base: BaseId, number: u32, sealed: &'a [u8], key: &SecretKey) -> SignedPatch<'a> {
        let signature = key.sign(&Patched(base, number, serde_bytes::Bytes::new(sealed)));
        SignedPatch { base: base.name(), number, signature, sealed }
    }

    pub fn parse(bytes: &'a [u8]) -> Option<SignedPatch<'a>> {
        let ((base, number, signature), sealed) = codec::decode_first(bytes.strip_prefix(&[PATCH])?).ok()?;
        Some(SignedPatch { base, number, signature, sealed })
    }

    pub fn encode(&self) -> Vec<u8> {
        [&codec::encode(&(PATCH, self.base, self.number, self.signature)), self.sealed].concat()
    }

    #[must_use]
    pub fn is_signed_by(&self, author: DeviceId, base: BaseId) -> bool {
        author
            .key()
            .verifies(&Patched(base, self.number, serde_bytes::Bytes::new(self.sealed)), &self.signature)
    }
}
