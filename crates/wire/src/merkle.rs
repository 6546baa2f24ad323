//! A Merkle tree with proofs for several leaves at once.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Hash;

const JOIN_TAG: u8 = b'n';

pub struct Tree {
    /// Level by level, leaves first. A node without a sibling moves up unchanged.
    nodes: Vec<Hash>,
    leaf_count: usize,
}

/// Shows that some leaves are in a tree.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub leaf_count: u16,
    /// Ascending, with each leaf's hash.
    pub leaves: Vec<(u16, Hash)>,
    pub siblings: Vec<Hash>,
}

impl Tree {
    pub fn new(mut nodes: Vec<Hash>) -> Tree {
        let leaf_count = nodes.len();
        nodes.reserve_exact(node_count(leaf_count) - leaf_count);
        for level in levels(leaf_count).filter(|level| level.len() > 1) {
            for left in level.clone().step_by(2) {
                nodes.push(if left + 1 < level.end {
                    join(&nodes[left], &nodes[left + 1])
                } else {
                    nodes[left]
                });
            }
        }
        Tree { nodes, leaf_count }
    }

    /// The same with one allocation, for leaves that are in no vector to spare.
    pub fn over(leaves: impl ExactSizeIterator<Item = Hash>) -> Tree {
        let mut nodes = Vec::with_capacity(node_count(leaves.len()));
        nodes.extend(leaves);
        Tree::new(nodes)
    }

    pub fn leaves(&self) -> &[Hash] {
        &self.nodes[..self.leaf_count]
    }

    pub fn root(&self) -> Hash {
        seal(self.leaf_count as u16, self.nodes.last().unwrap_or(&Hash::ZERO))
    }

    /// `indices` must ascend and be in range.
    pub fn prove(&self, indices: &[u16]) -> Proof {
        let mut proof = Proof::default();
        self.prove_into(indices, &mut proof);
        proof
    }

    /// The same in the memory of an earlier proof.
    pub fn prove_into(&self, indices: &[u16], Proof { leaf_count, leaves, siblings }: &mut Proof) {
        *leaf_count = self.leaf_count as u16;
        leaves.clear();
        leaves.extend(indices.iter().map(|&index| (index, self.leaves()[usize::from(index)])));
        siblings.clear();
        let mut known = SmallVec::<[u16; 8]>::from_slice(indices);
        for level in levels(self.leaf_count) {
            for pair in known.chunk_by(|a, b| a / 2 == b / 2).filter(|pair| pair.len() == 1) {
                siblings.extend(self.nodes[level.clone()].get(usize::from(pair[0] ^ 1)));
            }
            known.iter_mut().for_each(|index| *index /= 2);
            known.dedup();
        }
    }
}

/// Where each lies among a tree's nodes.
fn levels(leaf_count: usize) -> impl Iterator<Item = Range<usize>> {
    let above =
        |level: &Range<usize>| (level.len() > 1).then(|| level.end..level.end + level.len().div_ceil(2));
    std::iter::successors(Some(0..leaf_count), above)
}

fn node_count(leaf_count: usize) -> usize {
    levels(leaf_count).map(|level| level.len()).sum()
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
