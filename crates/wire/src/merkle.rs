//! A Merkle tree with proofs for several leaves at once.

use serde::{Deserialize, Serialize};

use crate::Hash;

const JOIN_TAG: u8 = b'n';

pub struct Tree {
    /// Leaves first. A node without a sibling moves up unchanged.
    levels: Vec<Vec<Hash>>,
}

/// Shows that some leaves are in a tree.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub leaf_count: u16,
    /// Ascending, with each leaf's hash.
    pub leaves: Vec<(u16, Hash)>,
    pub siblings: Vec<Hash>,
}

impl Tree {
    pub fn new(leaves: Vec<Hash>) -> Tree {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, single) = level.as_chunks::<2>();
            let above =
                pairs.iter().map(|[left, right]| join(left, right)).chain(single.iter().copied()).collect();
            levels.push(above);
        }
        Tree { levels }
    }

    pub fn leaves(&self) -> &[Hash] {
        &self.levels[0]
    }

    pub fn root(&self) -> Hash {
        let top = self.levels.last().and_then(|level| level.first());
        seal(self.levels[0].len() as u16, top.unwrap_or(&Hash::ZERO))
    }

    /// `indices` must ascend and be in range.
    pub fn prove(&self, indices: &[u16]) -> Proof {
        let leaves: Vec<(u16, Hash)> = indices.iter().map(|&i| (i, self.levels[0][usize::from(i)])).collect();
        let mut siblings = Vec::new();
        let mut known = indices.to_vec();
        for level in &self.levels {
            for pair in known.chunk_by(|a, b| a / 2 == b / 2).filter(|pair| pair.len() == 1) {
                siblings.extend(level.get(usize::from(pair[0] ^ 1)));
            }
            known.iter_mut().for_each(|index| *index /= 2);
            known.dedup();
        }
        Proof { leaf_count: self.levels[0].len() as u16, leaves, siblings }
    }
}

impl Proof {
    /// The root that this proof leads to, or `None` if it is malformed.
    pub fn root(&self) -> Option<Hash> {
        if !self.leaves.is_sorted_by(|a, b| a.0 < b.0) || self.leaves.last()?.0 >= self.leaf_count {
            return None;
        }
        let mut siblings = self.siblings.iter();
        let mut known = self.leaves.clone();
        let mut width = self.leaf_count;
        while width > 1 {
            let parents = known.chunk_by(|a, b| a.0 / 2 == b.0 / 2).map(|pair| {
                let (index, hash) = pair[0];
                let parent = match pair.get(1) {
                    Some((_, right)) => join(&hash, right),
                    None if index % 2 == 1 => join(siblings.next()?, &hash),
                    None if index + 1 == width => hash,
                    None => join(&hash, siblings.next()?),
                };
                Some((index / 2, parent))
            });
            known = parents.collect::<Option<_>>()?;
            width = width.div_ceil(2);
        }
        siblings.next().is_none().then(|| seal(self.leaf_count, &known[0].1))
    }
}

#[inline]
fn join(left: &Hash, right: &Hash) -> Hash {
    Hash::of_parts(&[&[JOIN_TAG], &left.0, &right.0])
}

/// Binding the count fixes the tree's shape, so a leaf has exactly one index.
fn seal(leaf_count: u16, top: &Hash) -> Hash {
    Hash::of_parts(&[b"t", &leaf_count.to_le_bytes(), &top.0])
}
