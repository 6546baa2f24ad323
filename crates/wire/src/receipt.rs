//! What relays sign so that a device need not take its own relay's word.

use serde::{Deserialize, Serialize};

use crate::log::Heads;
use crate::{Federation, Hash, RelaySet, RelaySigned, Signable, Topic, merkle};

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
    /// The digests of a trimmed board's confirmed snapshots. Routine answers leave them out.
    pub snapshots: Vec<Hash>,
}

impl Signable for Holds {
    const PURPOSE: &'static str = "tessellate holds";
}

pub type Witness = RelaySigned<Holds>;
