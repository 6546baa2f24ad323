//! What relays sign so that a device need not take its own relay's word.

use serde::{Deserialize, Serialize};

use crate::log::{Heads, LogId};
use crate::{
    Features, Federation, Hash, RelayId, RelaySet, RelaySigned, RelaySigner, Signable, Signature, Topic,
    merkle,
};

/// "I have synced the records of this batch." Each relay computes the root from the records that it holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// Of the Merkle tree over the records' digests.
    pub root: Hash,
    /// Leaves that are not covered: not stored yet, or by an author who had lost the right to write.
    pub except: Vec<u16>,
    /// Leaves sealed in an epoch before a removal that the signer knows of.
    pub stale: Vec<u16>,
}

impl Signable for Stored {
    const PURPOSE: &'static str = "tessellate stored";
}

pub type Receipt = RelaySigned<Stored>;

/// Some records of a batch, and receipts for that batch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedProof {
    pub records: merkle::Proof,
    pub receipts: Vec<Receipt>,
}

impl SavedProof {
    /// Each record's digest with the relays whose receipts cover it and pass `is_genuine`.
    pub fn signers(&self, is_genuine: impl Fn(&Receipt) -> bool) -> Vec<(Hash, RelaySet)> {
        let root = self.records.root();
        let genuine: Vec<&Receipt> = (self.receipts.iter())
            .filter(|receipt| Some(receipt.statement.root) == root && is_genuine(receipt))
            .collect();
        let covering = |leaf: u16| {
            let receipts = genuine.iter().filter(|receipt| !receipt.statement.except.contains(&leaf));
            receipts.map(|receipt| receipt.relay).collect()
        };
        self.records.leaves.iter().map(|(leaf, digest)| (*digest, covering(*leaf))).collect()
    }

    /// The digests that enough relays have signed for, under any key that their seats have had.
    pub fn saved_digests(&self, federation: &Federation) -> Vec<Hash> {
        let signers = self.signers(|receipt| receipt.is_valid(federation)).into_iter();
        signers.filter(|(_, by)| by.len() >= crate::limits::SAVED_RELAYS).map(|(digest, _)| digest).collect()
    }
}

/// "I took these records while their authors could write." An origin signs it before it has synced, so it
/// makes nothing saved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taken {
    pub root: Hash,
    /// Leaves by an author who had lost the right.
    pub except: Vec<u16>,
}

impl Signable for Taken {
    const PURPOSE: &'static str = "tessellate taken";
}

/// What either signer of a saved edit can show alone: that the origin and another relay both accepted it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    pub records: merkle::Proof,
    pub taken: RelaySigned<Taken>,
    pub receipt: Receipt,
}

impl Pledge {
    /// The digests that both relays accepted, under any key that their seats have had.
    pub fn accepted_digests(&self, federation: &Federation) -> Vec<Hash> {
        let Pledge { records, taken, receipt } = self;
        let is_sound = taken.relay != receipt.relay
            && taken.statement.root == receipt.statement.root
            && records.root() == Some(taken.statement.root)
            && taken.is_valid(federation)
            && receipt.is_valid(federation);
        let is_accepted = |(leaf, _): &&(u16, Hash)| {
            is_sound && !taken.statement.except.contains(leaf) && !receipt.statement.except.contains(leaf)
        };
        records.leaves.iter().filter(is_accepted).map(|(_, digest)| *digest).collect()
    }
}

/// "After you chose this nonce, this was all that I held." A relay that is catching up signs none.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holds {
    pub topic: Topic,
    pub nonce: u64,
    /// The newest epoch that the signer knows for the topic's group.
    pub epoch: Option<u64>,
    pub heads: Heads,
    /// The digests of a trimmed board's confirmed snapshots. Routine answers leave them out. The last may instead
    /// [name features](Holds::naming).
    pub snapshots: Vec<Hash>,
    /// On a board with branches, the logs that are trimmed to their ends. One may be the start of a story that goes on
    /// under another name, which nobody can tell any more.
    pub emptied: Vec<LogId>,
    /// On such a board, where those stories begin into which no snapshot leads. The signer has nothing of their starts.
    pub rootless: Vec<(LogId, u64)>,
    /// If not, it says only that the signer holds no more. A slow disk has yet to take the rest.
    pub is_durable: bool,
}

/// No digest begins like this.
const FEATURES_TAG: &[u8; 24] = b"tessellate features are ";

impl Holds {
    /// Has a board's witness name the federation's features, if a device that looks for them could lack one. They
    /// stand among the digests, since earlier releases could not check a signature on a further field.
    #[must_use]
    pub fn naming(mut self, features: Features) -> Holds {
        if matches!(self.topic, Topic::Board(_)) && !Features::SAFEGUARDS.contains(features) {
            let mut entry = [0; 32];
            let (tag, bits) = entry.split_at_mut(FEATURES_TAG.len());
            tag.copy_from_slice(FEATURES_TAG);
            bits.copy_from_slice(&features.0.to_le_bytes());
            self.snapshots.push(Hash(entry));
        }
        self
    }

    pub fn features(&self) -> Features {
        let bits = self.snapshots.last().and_then(|last| last.0.strip_prefix(FEATURES_TAG)?.try_into().ok());
        Features(bits.map_or(0, u64::from_le_bytes))
    }

    /// How many of a log's first records the signer has in no form.
    pub fn lost_of(&self, log: LogId) -> u64 {
        self.rootless.iter().find(|(story, _)| *story == log).map_or(0, |(_, base)| *base)
    }

    fn leaf(&self) -> Hash {
        Hash::of("tessellate holds", self)
    }
}

/// A statement with its relay's signature. Those that a relay makes at one time are the leaves of a Merkle tree, and
/// share a signature on its root.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub statement: Holds,
    pub relay: RelayId,
    key: u16,
    signature: Signature,
    leaf: u16,
    leaf_count: u16,
    siblings: Vec<Hash>,
}

#[derive(Serialize)]
struct AllHold {
    root: Hash,
}

impl Signable for AllHold {
    const PURPOSE: &'static str = "tessellate all hold";
}

impl Witness {
    /// More would save little, and lengthen every path.
    pub const PER_SIGNATURE: usize = 16;

    pub fn sign(signer: &RelaySigner, statement: Holds) -> Witness {
        Witness::sign_together(signer, vec![statement]).next().expect("one was given")
    }

    /// At most [`Witness::PER_SIGNATURE`]. They come back in the same order.
    pub fn sign_together(
        signer: &RelaySigner,
        statements: Vec<Holds>,
    ) -> impl Iterator<Item = Witness> + use<> {
        let tree = merkle::Tree::new(statements.iter().map(Holds::leaf).collect());
        let RelaySigned { relay, key, signature, .. } = signer.sign(AllHold { root: tree.root() });
        (0..).zip(statements).map(move |(leaf, statement)| {
            let merkle::Proof { leaf_count, siblings, .. } = tree.prove(&[leaf]);
            Witness { statement, relay, key, signature, leaf, leaf_count, siblings }
        })
    }

    /// A retired key does not count.
    #[must_use]
    pub fn is_current(&self, federation: &Federation) -> bool {
        let Witness { relay, key, signature, leaf_count, .. } = *self;
        let leaves = vec![(self.leaf, self.statement.leaf())];
        let root = merkle::Proof { leaf_count, leaves, siblings: self.siblings.clone() }.root();
        root.is_some_and(|root| {
            RelaySigned { statement: AllHold { root }, relay, key, signature }.is_current(federation)
        })
    }
}
