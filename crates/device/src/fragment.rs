//! A large edit as consecutive records of its author's stream. The edit's id is that of the last.
//!
//! The fragments are the leaves of a Merkle tree, and each has its path to the root. So even if a writer signs two
//! edits under the same numbers, no member can put together parts of both.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::Hash;
use tessellate_wire::merkle::{Proof, Tree};

use crate::blob_name::leaf;
use crate::compression::compress;
use crate::sealing::Payload;
use crate::{EditId, Edits, blob};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Fragment {
    pub index: u16,
    pub count: u16,
    siblings: Vec<Hash>,
    /// A part of the compressed update.
    pub data: Bytes,
}

/// What tells a large edit from all others of its board.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LargeEditName(Hash);

/// An own edit that travels in fragments.
#[derive(Clone, Copy)]
pub(crate) struct LargeEdit {
    pub name: LargeEditName,
    /// Those of all its fragments.
    pub numbers: Edits,
}

impl LargeEditName {
    pub fn new(edit: EditId, root: Hash) -> LargeEditName {
        LargeEditName(Hash::of("tessellate large edit", &(edit, root)))
    }
}

impl Fragment {
    pub fn split(update: &[u8], compression_level: u8) -> Vec<Fragment> {
        let compressed = Bytes::from(compress(update, compression_level));
        let tree = Tree::new(blob::chunks(&compressed).map(|(.., data)| leaf(&data)).collect());
        let fragment = |(index, count, data): (u64, u64, Bytes)| {
            let (index, count) = (index as u16, count as u16);
            Fragment { index, count, siblings: tree.prove(&[index]).siblings, data }
        };
        blob::chunks(&compressed).map(fragment).collect()
    }

    pub fn is_last(&self) -> bool {
        self.index.checked_add(1) == Some(self.count)
    }

    /// `None` if the fragment is malformed.
    pub fn root(&self) -> Option<Hash> {
        let leaves = vec![(self.index, leaf(&self.data))];
        Proof { leaf_count: self.count, leaves, siblings: self.siblings.clone() }.root()
    }

    /// The edit that it is part of, if its record has this number.
    pub fn edit(&self, number: EditId) -> Option<LargeEdit> {
        let root = self.root()?;
        let first = EditId { sequence: number.sequence.checked_sub(self.index.into())?, ..number };
        let last = EditId { sequence: first.sequence.checked_add(u64::from(self.count) - 1)?, ..number };
        Some(LargeEdit {
            name: LargeEditName::new(last, root),
            numbers: Edits { first, count: self.count.into() },
        })
    }
}

/// The plaintext of each record of a large edit, for tests that sign them as changed code might.
pub fn fragment_payloads(update: &[u8], abandons: bool) -> Vec<Vec<u8>> {
    let payloads = Fragment::split(update, 0).into_iter().map(|fragment| match fragment.root() {
        Some(root) if abandons && fragment.is_last() => Payload::Abandon(root),
        _ => Payload::Fragment(fragment),
    });
    payloads.map(|payload| tessellate_wire::encode(&payload)).collect()
}
