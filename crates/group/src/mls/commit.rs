//! The checks on a commit that mls-rs leaves out.

use std::cell::Cell;

use bytes::Bytes;
use mls_rs::group::proposal::Proposal;
use mls_rs::group::{ContentType, LeafNode, Sender};
use mls_rs::mls_rs_codec::{self, Error as CodecError, MlsDecode, byte_vec};
use mls_rs::{MlsMessage, MlsMessageDescription};
use mls_rs_core::crypto::{HpkeCiphertext, HpkePublicKey};
use tessellate_wire::{DeviceId, UserId};

use super::leaf::is_plain;
use super::sealing::MASKED_BYTES;
use super::{Leaves, MESSAGE_PREFIX_BYTES, TAG_BYTES, TreeChanges};
use crate::Error;
use crate::error::require;

pub struct ParsedCommit {
    encoded: Bytes,
    /// mls-rs consumes it. A copy takes two allocations for each recipient, and is seldom needed.
    decoded: Cell<Option<MlsMessage>>,
    nonce: Vec<u8>,
    pub(super) confirmation_tag: Vec<u8>,
    /// Whether its tags have their length. Relays cannot check them, and find them by counting from the end.
    pub has_whole_tags: bool,
    /// Whether the epoch's rules let a path's secrets be masked.
    pub may_be_masked: bool,
    path: Vec<PathNode>,
}

#[derive(MlsDecode)]
struct PathNode {
    key: HpkePublicKey,
    #[mls_codec(with = "byte_vec")]
    ciphertexts: Vec<u8>,
}

impl Leaves<'_> {
    /// Decodes a commit that `device` should have made in this tree.
    pub fn parse_commit(
        &self,
        commit: &Bytes,
        user: UserId,
        device: DeviceId,
        changes: &TreeChanges,
    ) -> Result<ParsedCommit, Error> {
        let message = MlsMessage::from_bytes(commit)?;
        let MlsMessageDescription::PublicProtocolMessage {
            content_type: ContentType::Commit,
            sender: Sender::Member(index),
            authenticated_data,
            ..
        } = message.description()
        else {
            return Err(Error::Invalid("the MLS message is not a member's commit"));
        };
        require(Some(index) == self.index(device), "the commit is another member's")?;
        let path = message.commit_path_leaf_node();
        require(
            path.is_some() == changes.needs_path,
            "a commit has a path exactly when it removes or updates",
        )?;
        let (nodes, [confirmation_tag, membership_tag]) = path_and_tags(commit)?;
        if let Some(leaf) = path {
            require(is_plain(leaf, user, device), "the committer's new leaf is odd")?;
            // mls-rs lets a short path through, and then indexes past its end when decrypting.
            let is_whole = nodes.len() == self.path_length(index, changes)
                && nodes.iter().all(|node| node.key.len() == 32);
            require(is_whole, "the commit's path does not fit the tree")?;
        }
        let has_whole_tags = [confirmation_tag.len(), membership_tag.len()] == [TAG_BYTES; 2];
        Ok(ParsedCommit {
            encoded: commit.clone(),
            nonce: authenticated_data.to_vec(),
            decoded: Cell::new(Some(message)),
            confirmation_tag,
            has_whole_tags,
            may_be_masked: false,
            path: nodes,
        })
    }

    /// A path has a node at each level where the other subtree has a leaf, once the changes are made.
    fn path_length(&self, committer: u32, changes: &TreeChanges) -> usize {
        let mut is_taken = Vec::new();
        for (index, ..) in self.iter() {
            is_taken.resize(index as usize, false);
            is_taken.push(true);
        }
        let mut additions = 0;
        for (proposal, _) in &changes.proposals {
            match proposal {
                Proposal::Remove(removal) => is_taken[removal.to_remove() as usize] = false,
                Proposal::Add(_) => additions += 1,
                _ => {}
            }
        }
        is_taken.resize(is_taken.len() + additions, false);
        is_taken.iter_mut().filter(|is_taken| !**is_taken).take(additions).for_each(|blank| *blank = true);
        let others = (0u32..).zip(is_taken).filter(|(_, is_taken)| *is_taken);
        let levels = others.filter_map(|(index, _)| (index ^ committer).checked_ilog2());
        levels.fold(0u32, |seen, level| seen | 1 << level).count_ones() as usize
    }
}

impl ParsedCommit {
    /// What the committer published for its copies to derive the commit's secrets from.
    pub fn nonce(&self) -> &[u8] {
        &self.nonce
    }

    pub(super) fn message(&self) -> Result<MlsMessage, Error> {
        Ok(self.decoded.take().map_or_else(|| MlsMessage::from_bytes(&self.encoded), Ok)?)
    }

    pub(super) fn ciphertexts(&self) -> impl Iterator<Item = HpkeCiphertext> {
        self.path.iter().flat_map(|node| {
            let mut unread = &node.ciphertexts[..];
            std::iter::from_fn(move || HpkeCiphertext::mls_decode(&mut unread).ok())
        })
    }

    /// What the path's masked secrets are sealed under, if it has any.
    pub(super) fn shared_ephemeral_key(&self) -> Option<Vec<u8>> {
        let mut all = self.may_be_masked.then(|| self.ciphertexts())?;
        all.find(|sealed| sealed.ciphertext.len() == MASKED_BYTES).map(|first| first.kem_output)
    }
}

type Tags = [Vec<u8>; 2];

/// Reads a member's PublicMessage (RFC 9420, sections 6 and 7.6).
fn path_and_tags(commit: &[u8]) -> Result<(Vec<PathNode>, Tags), CodecError> {
    let vector = byte_vec::mls_decode::<Vec<u8>>;
    let reader = &mut &commit[MESSAGE_PREFIX_BYTES..];
    vector(reader)?; // Group id.
    <(u64, Sender)>::mls_decode(reader)?;
    vector(reader)?; // Authenticated data.
    ContentType::mls_decode(reader)?;
    vector(reader)?; // Proposals.
    let path = Option::<(LeafNode, Vec<PathNode>)>::mls_decode(reader)?;
    vector(reader)?; // Signature.
    let tags = [vector(reader)?, vector(reader)?];
    Ok((path.map(|(_, nodes)| nodes).unwrap_or_default(), tags))
}
