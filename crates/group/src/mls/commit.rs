//! The checks on a commit that mls-rs leaves out.

use mls_rs::group::proposal::Proposal;
use mls_rs::group::{ContentType, LeafNode, Sender};
use mls_rs::mls_rs_codec::{Error as CodecError, MlsDecode, byte_vec};
use mls_rs::{MlsMessage, MlsMessageDescription};
use tessellate_wire::{DeviceId, UserId};

use super::leaf::is_plain;
use super::{Leaves, MESSAGE_PREFIX_BYTES, TreeChanges};
use crate::Error;
use crate::error::require;

impl Leaves<'_> {
    /// Decodes a commit that `device` should have made in this tree.
    pub fn parse_commit(
        &self,
        commit: &[u8],
        user: UserId,
        device: DeviceId,
        changes: &TreeChanges,
    ) -> Result<MlsMessage, Error> {
        let message = MlsMessage::from_bytes(commit)?;
        let MlsMessageDescription::PublicProtocolMessage {
            content_type: ContentType::Commit,
            sender: Sender::Member(index),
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
        if let Some(leaf) = path {
            require(is_plain(leaf, user, device), "the committer's new leaf is odd")?;
            // mls-rs lets a short path through, and then indexes past its end when decrypting.
            let keys = path_keys(commit)?;
            let is_whole =
                keys.len() == self.path_length(index, changes) && keys.iter().all(|key| key.len() == 32);
            require(is_whole, "the commit's path does not fit the tree")?;
        }
        Ok(message)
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

/// What the committer published for its copies to derive the commit's secrets from.
pub fn commit_nonce(commit: &MlsMessage) -> &[u8] {
    match commit.description() {
        MlsMessageDescription::PublicProtocolMessage { authenticated_data, .. } => authenticated_data,
        _ => &[],
    }
}

/// Reads the public keys of the path out of a PublicMessage (RFC 9420, sections 6 and 7.6).
fn path_keys(commit: &[u8]) -> Result<Vec<Vec<u8>>, CodecError> {
    let skip_vector = |reader: &mut &[u8]| byte_vec::mls_decode::<Vec<u8>>(reader).map(drop);
    let reader = &mut &commit[MESSAGE_PREFIX_BYTES..];
    skip_vector(reader)?; // Group id.
    <(u64, Sender)>::mls_decode(reader)?;
    skip_vector(reader)?; // Authenticated data.
    ContentType::mls_decode(reader)?;
    skip_vector(reader)?; // Proposals.
    Option::<LeafNode>::mls_decode(reader)?;
    let nodes: Vec<u8> = byte_vec::mls_decode(reader)?;
    let (reader, mut keys) = (&mut &nodes[..], Vec::new());
    while !reader.is_empty() {
        keys.push(byte_vec::mls_decode(reader)?);
        skip_vector(reader)?; // Ciphertexts.
    }
    Ok(keys)
}
