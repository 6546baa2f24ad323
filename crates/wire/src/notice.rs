//! What writers tell relays of a snapshot, and the two forms in which that has been signed.

use std::collections::BTreeSet;
use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::federation::KeyCounts;
use crate::hold::Hold;
use crate::log::{Head, Heads, LogId};
use crate::objection::Round;
use crate::{BlobId, Hash};

/// The first form begins with the snapshot's blob. No blob has this id, since ids are hashes.
const SECOND_FORM: BlobId = BlobId::Short(*b"snapshot notice2");

/// Says that a blob, which three relays have synced, holds everything in a board's logs up to `covers`.
/// A second writer confirms it by posting the same notice.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SnapshotNotice {
    pub blob: BlobId,
    pub bytes: u64,
    pub covers: Heads,
    /// Blobs that the board no longer needs once this snapshot stands.
    pub releases: Vec<BlobId>,
    /// Removed attachments that stay for the sake of versions. None without `inputs`.
    pub holds: Vec<Hold>,
    /// Where the covered records lie that it carries unmerged and that name blobs, by log and position.
    pub awaits: BTreeSet<(LogId, u64)>,
    /// `None` in a notice of release 0.5 or earlier, whose snapshot is a copy of its author's board.
    pub inputs: Option<Inputs>,
    /// The board is about to be shared, so relays turn at once to writers that have it closed.
    pub is_urgent: bool,
    /// The root of its [`Tally`](crate::tally::Tally). Zero without `inputs`.
    pub tally: Hash,
}

/// What a snapshot was computed from, besides the records that it covers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inputs {
    /// The digests of the notices of earlier snapshots. There are several only after writers have raced.
    pub bases: Vec<Hash>,
    /// Its authors' rights are those of this epoch.
    pub epoch: u64,
    pub round: Round,
    /// How many of each relay's keys it knows. Evidence under a later one is carried along unread.
    pub keys: KeyCounts,
}

impl SnapshotNotice {
    /// The sequence number of a proposal by an admin that is about to share the board. Users who join later start from
    /// that snapshot, confirmed or not.
    pub const PRESENTS: u64 = 2;

    /// What witnesses name in place of its digest, while it is only presented.
    pub fn presented_digest(digest: Hash) -> Hash {
        Hash::of("tessellate presented snapshot", &digest)
    }

    pub fn round(&self) -> Round {
        self.inputs.as_ref().map(|inputs| inputs.round).unwrap_or_default()
    }

    pub fn digest(&self) -> Hash {
        if self.inputs.is_some() { SnapshotNotice::digest_of(self.hash(), self.tally) } else { self.hash() }
    }

    pub fn digest_of(hash: Hash, tally: Hash) -> Hash {
        Hash::of("tessellate tallied snapshot", &(hash, tally))
    }

    /// Stands for the notice towards a device that may see only its tally.
    pub fn hash(&self) -> Hash {
        Hash::of("tessellate snapshot", self)
    }
}

/// A notice keeps the form that it was signed, endorsed and stored in.
impl Serialize for SnapshotNotice {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let SnapshotNotice { blob, bytes, covers, releases, awaits, inputs, is_urgent, tally, holds } = self;
        if let Some(inputs) = inputs {
            return (SECOND_FORM, (blob, bytes, covers, releases, awaits, inputs, is_urgent, tally, holds))
                .serialize(serializer);
        }
        // The first form lists awaited places after the covered heads, with no hash.
        let awaited = awaits.iter().map(|&(log, position)| (log, Head { position, hash: Hash::ZERO }));
        let heads: Heads = covers.iter().copied().chain(awaited).collect();
        (blob, (bytes, heads, releases)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SnapshotNotice {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<SnapshotNotice, D::Error> {
        deserializer.deserialize_tuple(2, EitherForm)
    }
}

struct EitherForm;

impl<'de> Visitor<'de> for EitherForm {
    type Value = SnapshotNotice;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a snapshot's notice")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<SnapshotNotice, A::Error> {
        let too_short = || A::Error::invalid_length(0, &self);
        let blob: BlobId = parts.next_element()?.ok_or_else(too_short)?;
        if blob == SECOND_FORM {
            let (blob, bytes, covers, releases, awaits, inputs, is_urgent, tally, holds) =
                parts.next_element()?.ok_or_else(too_short)?;
            return Ok(SnapshotNotice {
                blob,
                bytes,
                covers,
                releases,
                awaits,
                inputs: Some(inputs),
                is_urgent,
                tally,
                holds,
            });
        }
        let (bytes, mut covers, releases): (u64, Heads, _) = parts.next_element()?.ok_or_else(too_short)?;
        let awaited = covers.extract_if(.., |(_, head)| head.hash == Hash::ZERO && head.position > 0);
        let awaits = awaited.map(|(log, head)| (log, head.position)).collect();
        Ok(SnapshotNotice {
            blob,
            bytes,
            covers,
            releases,
            awaits,
            inputs: None,
            is_urgent: false,
            tally: Hash::ZERO,
            holds: Vec::new(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RelayId, decode, encode};

    #[test]
    fn each_form_keeps_its_bytes() {
        let log = LogId { relay: RelayId::ALL[1], run: 2 };
        let first = SnapshotNotice {
            blob: BlobId::Short([3; 16]),
            bytes: 4,
            covers: vec![(log, Head { position: 9, hash: Hash([5; 32]) })],
            releases: vec![BlobId::Short([6; 16])],
            awaits: [(log, 7)].into(),
            inputs: None,
            is_urgent: false,
            tally: Hash::ZERO,
            holds: Vec::new(),
        };
        let inputs = Some(Inputs {
            bases: vec![Hash([8; 32])],
            epoch: 10,
            round: Round { number: 11, from: 12 },
            keys: [2; 5],
        });
        let second = SnapshotNotice { inputs, is_urgent: true, tally: Hash([13; 32]), ..first.clone() };
        let log: &[u8] = &[1, 2, 0, 0, 0, 0, 0, 0, 0];
        let id = |byte: u8| [&[16][..], &[byte; 16]].concat();
        let hash = |byte: u8| [&[32][..], &[byte; 32]].concat();
        let (covered, releases) = ([log, &[9], &hash(5)].concat(), [&[1][..], &id(6)].concat());
        let old = [&id(3)[..], &[4, 2], &covered, log, &[7], &hash(0), &releases].concat();
        let mark: &[u8] = b"\x10snapshot notice2";
        let new = [
            mark,
            &id(3),
            &[4, 1],
            &covered,
            &releases,
            &[1],
            log,
            &[7, 1],
            &hash(8),
            &[10, 11, 12, 2, 2, 2, 2, 2, 1],
            &hash(13),
            &[0],
        ];
        for (notice, bytes) in [(first, old), (second, new.concat())] {
            assert_eq!(encode(&notice), bytes);
            assert_eq!(decode::<SnapshotNotice>(&bytes).unwrap(), notice);
        }
    }
}
