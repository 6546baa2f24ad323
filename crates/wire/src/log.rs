//! Hash-chained logs. A topic has one for each relay that took records for it from devices.

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::codec::Fields;
use crate::{Hash, RelayId, Rng, codec};

/// A relay starts a new `run` whenever it might have lost something, so it never reuses a position.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId {
    pub relay: RelayId,
    #[serde(with = "postcard::fixint::le")]
    pub run: u64,
}

impl LogId {
    const BRANCH_BIT: u64 = 1 << 63;
    /// All set in a graft. That many, since the first release's branches have random ones.
    const GRAFT_BITS: u64 = 0xfff << 52;
    const FAMILY_BITS: u64 = (1 << 24) - 1;

    pub fn fresh(relay: RelayId, rng: &mut Rng) -> LogId {
        LogId { relay, run: rand::Rng::next_u64(rng) & !Self::BRANCH_BIT }
    }

    /// The name under which a relay keeps another story of this log, which it first heard up to `story`.
    pub fn branch(self, story: &Hash) -> LogId {
        let hash = Hash::of("tessellate branch", story);
        let run = u64::from_le_bytes(*hash.0.first_chunk().expect("32 bytes"));
        let story = run & !Self::GRAFT_BITS & !Self::FAMILY_BITS;
        LogId { relay: self.relay, run: Self::BRANCH_BIT | story | self.run & Self::FAMILY_BITS }
    }

    /// The same for a story of which the relay has only what follows a snapshot.
    pub fn graft(self, story: &Hash) -> LogId {
        LogId { relay: self.relay, run: self.branch(story).run | Self::GRAFT_BITS }
    }

    /// Whether both names are those of one log, or of its branches.
    pub fn is_family_of(self, other: LogId) -> bool {
        self.relay == other.relay && (self.run ^ other.run) & Self::FAMILY_BITS == 0
    }

    /// Whether two honest relays may hold one story under these names. Without lies, only if they are equal.
    pub fn is_kin_of(self, other: LogId) -> bool {
        self == other || (self.relay == other.relay && (self.is_branch() || other.is_branch()))
    }

    pub fn is_graft(self) -> bool {
        self.run & Self::GRAFT_BITS == Self::GRAFT_BITS
    }

    pub fn is_branch(self) -> bool {
        self.run & Self::BRANCH_BIT != 0
    }
}

/// A point in a log: the number of records before it, and their chain hash.
/// The hash does not depend on the log's name, so it identifies a prefix under any name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Head {
    pub position: u64,
    pub hash: Hash,
}

impl Head {
    pub const START: Head = Head { position: 0, hash: Hash::ZERO };
    const CHAIN_TAG: u8 = b'c';

    /// Whether a log could have it. No log gets this long, and sums of such positions stay far from overflowing.
    pub fn is_possible(self) -> bool {
        self == Head::START || (1..1 << 40).contains(&self.position)
    }

    /// The head after one more record.
    #[inline]
    #[must_use]
    pub fn next(self, digest: &Hash) -> Head {
        let hash = Hash::of_parts(&[&[Head::CHAIN_TAG], &self.hash.0, &digest.0]);
        Head { position: self.position.saturating_add(1), hash }
    }

    #[must_use]
    pub fn followed_by(self, digests: &[Hash]) -> Head {
        digests.iter().fold(self, |head, digest| head.next(digest))
    }
}

/// A point in each log of a topic. A log that is not listed is at [`Head::START`].
pub type Heads = Vec<(LogId, Head)>;

pub fn head_of(heads: &[(LogId, Head)], log: LogId) -> Head {
    heads.iter().find(|(id, _)| *id == log).map_or(Head::START, |(_, head)| *head)
}

pub fn records_under(heads: &[(LogId, Head)]) -> u64 {
    heads.iter().map(|(_, head)| head.position).fold(0, u64::saturating_add)
}

/// Whether a snapshot of `covers` stands for the records before `base`, in a log that begins there.
pub fn covers_base(covers: &[(LogId, Head)], log: LogId, base: Head) -> bool {
    let is_parent = |name: LogId| name == log || (log.is_graft() && name.is_family_of(log));
    covers.iter().any(|(name, head)| is_parent(*name) && head.position >= base.position)
}

/// Consecutive records of one log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub log: LogId,
    /// The log's head just before the first record.
    pub after: Head,
    pub records: Records,
}

/// Encoded records, each behind its length. One buffer, so that passing a run on costs one copy.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records(pub Bytes);

impl Records {
    /// Appends one record to a buffer that will become a `Records`.
    #[inline]
    pub fn push(buffer: &mut impl BufMut, record: &[u8]) {
        codec::encode_into(serde_bytes::Bytes::new(record), buffer);
    }

    pub fn one(record: &[u8]) -> Records {
        std::iter::once(record).collect()
    }

    /// Stops at the first broken length; see [`Records::is_well_formed`].
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut unread = Fields(&self.0);
        std::iter::from_fn(move || if unread.0.is_empty() { None } else { unread.bytes() }).fuse()
    }

    #[inline]
    pub fn is_well_formed(&self) -> bool {
        let mut unread = Fields(&self.0);
        while !unread.0.is_empty() {
            if unread.bytes().is_none() {
                return false;
            }
        }
        true
    }

    /// The first `count` records, and the rest.
    pub fn split_at(&self, count: usize) -> (Records, Records) {
        let mut rest: &[u8] = &self.0;
        for _ in 0..count {
            let Ok((_, unread)) = codec::decode_first::<&[u8]>(rest) else { break };
            rest = unread;
        }
        let cut = self.0.len() - rest.len();
        (Records(self.0.slice(..cut)), Records(self.0.slice(cut..)))
    }
}

impl<T: AsRef<[u8]>> FromIterator<T> for Records {
    fn from_iter<I: IntoIterator<Item = T>>(records: I) -> Records {
        let mut buffer = Vec::new();
        records.into_iter().for_each(|record| Records::push(&mut buffer, record.as_ref()));
        Records(buffer.into())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn records_are_read_as_the_codec_reads_them(bytes in vec(prop_oneof![0u8..4, 0x80u8..0x82, any::<u8>()], 0..400)) {
            let (records, decoded) = (Records(bytes.clone().into()), || codec::messages::<&[u8]>(&bytes));
            prop_assert!(records.iter().eq(decoded().map_while(Result::ok)));
            prop_assert_eq!(records.is_well_formed(), decoded().all(|record| record.is_ok()));
        }
    }
}
