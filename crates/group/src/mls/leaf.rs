//! Checks on single leaves. mls-rs would refuse a whole commit for one bad leaf, so each is checked first.

use std::cell::OnceCell;

use mls_rs::group::proposal::{Proposal, RemoveProposal, UpdateProposal};
use mls_rs::group::{Capabilities, ExportedTree, GroupContext, LeafNode, LeafNodeSource, Node};
use mls_rs::identity::CredentialType;
use mls_rs::mls_rs_codec::{MlsDecode, MlsEncode};
use mls_rs::{CipherSuite, Extension, ExtensionList, MlsMessage, ProtocolVersion};
use mls_rs_core::crypto::HpkePublicKey;
use tessellate_wire::{DeviceId, Map, Signature, UserId, encode};

use super::crypto::CIPHER_SUITE;
use super::{no_time, public, signatures, signing_identity};
use crate::{KeyPackage, KeyUpdate, PackageKind};

/// From the range that RFC 9420 leaves for private use.
const KIND_EXTENSION: u16 = 0xF7E5;
/// An Ed25519 signature with its length.
pub const SIGNATURE_FIELD_BYTES: usize = 66;
/// To check a tree, mls-rs compares each of a node's unmerged leaves with the others, once for every leaf under it.
/// This many take about 80 ms.
const MAX_COMPARISONS: u64 = 1 << 28;

/// A checked leaf that is about to enter the tree.
#[derive(Clone)]
pub struct NewLeaf {
    pub encryption_key: [u8; 32],
    pub proposal: Proposal,
}

/// The leaves of one epoch's tree.
pub struct Leaves<'a> {
    tree: ExportedTree<'a>,
    context: &'a GroupContext,
    indexes: OnceCell<Map<DeviceId, u32>>,
    owners: OnceCell<Map<[u8; 32], DeviceId>>,
}

impl NewLeaf {
    pub fn from_package(package: &KeyPackage, device: DeviceId) -> Option<NewLeaf> {
        NewLeaf::from_message(
            &package.mls,
            (package.kind, package.expires_unix_s),
            package.credential.user,
            device,
        )
    }

    pub(super) fn from_message(
        mls: &[u8],
        (kind, expires_unix_s): (PackageKind, u64),
        user: UserId,
        device: DeviceId,
    ) -> Option<NewLeaf> {
        let message = MlsMessage::from_bytes(mls).ok()?;
        let checked = public::client().validate_key_package(message, Some(no_time())).ok()?;
        // mls-rs keeps a key package's leaf private, so it is read from the encoding.
        let encoded = checked.mls_encode_to_vec().ok()?;
        let (((version, _), _), leaf) =
            <(((ProtocolVersion, CipherSuite), HpkePublicKey), LeafNode)>::mls_decode(&mut &encoded[..])
                .ok()?;
        let is_as_labelled = version == ProtocolVersion::MLS_10
            && checked.extensions == kind_extension(kind)
            && checked.expiration().ok()?.seconds_since_epoch() == expires_unix_s
            && is_plain(&leaf, user, device);
        let encryption_key = encryption_key(&leaf).filter(|_| is_as_labelled)?;
        Some(NewLeaf { encryption_key, proposal: Proposal::Add(Box::new(checked.into())) })
    }
}

impl<'a> Leaves<'a> {
    pub(super) fn new(tree: ExportedTree<'a>, context: &'a GroupContext) -> Leaves<'a> {
        Leaves { tree, context, indexes: OnceCell::new(), owners: OnceCell::new() }
    }

    pub fn index(&self, device: DeviceId) -> Option<u32> {
        let indexes =
            self.indexes.get_or_init(|| self.table(self.iter().map(|(index, device, _)| (device, index))));
        indexes.get(&device).copied()
    }

    pub fn key(&self, device: DeviceId) -> Option<[u8; 32]> {
        encryption_key(self.leaf(device)?)
    }

    /// Whether the device has replaced the leaf that a key package gave it.
    pub fn is_updated(&self, device: DeviceId) -> bool {
        self.leaf(device).is_some_and(|leaf| !matches!(leaf.leaf_node_source, LeafNodeSource::KeyPackage(_)))
    }

    pub fn devices(&self) -> impl Iterator<Item = DeviceId> {
        self.iter().map(|(_, device, _)| device)
    }

    pub fn owner(&self, key: &[u8; 32]) -> Option<DeviceId> {
        let owners =
            || self.table(self.iter().filter_map(|(_, device, leaf)| Some((encryption_key(leaf)?, device))));
        self.owners.get_or_init(owners).get(key).copied()
    }

    pub fn removal(&self, device: DeviceId) -> Option<Proposal> {
        Some(Proposal::Remove(RemoveProposal::try_from(self.index(device)?).ok()?))
    }

    /// An Update's leaf is signed for a group and a place in the tree, but not for an epoch. That is
    /// what lets it outlive the proposal that it was made for.
    ///
    /// It is good only while the leaf that it names stays. Otherwise two copies of a device could each lock
    /// the other out, with no copy left that holds the keys. Updates from release 0.1.0 name none.
    pub fn update(&self, update: &KeyUpdate, user: UserId, device: DeviceId, rules: u16) -> Option<NewLeaf> {
        let rest = &mut &update.0[..];
        let leaf = LeafNode::mls_decode(rest).ok()?;
        let encoded = leaf.mls_encode_to_vec().ok()?;
        let place = (&self.context.group_id, self.index(device)?).mls_encode_to_vec().ok()?;
        let is_valid = leaf.leaf_node_source == LeafNodeSource::Update
            && rest.first_chunk().is_none_or(|replaced| self.key(device) == Some(*replaced))
            && is_plain(&leaf, user, device)
            && (leaf.signature.len() == size_of::<Signature>() || rules < 3)
            && is_signed("LeafNodeTBS", &encoded, &place, device);
        let proposal = Proposal::Update(UpdateProposal::mls_decode(&mut &encoded[..]).ok()?);
        Some(NewLeaf { encryption_key: encryption_key(&leaf).filter(|_| is_valid)?, proposal })
    }

    /// How many keys a path from this leaf is encrypted to: the resolutions of its copath (RFC 9420, 4.1.1).
    pub fn path_recipients(&self, leaf: u32) -> usize {
        let levels = self.tree.nodes().len().checked_ilog2().unwrap_or(0);
        (0..levels).map(|level| self.resolution(level, (leaf as usize >> level) ^ 1)).sum()
    }

    /// The most keys that others encrypt to in place of one node on this leaf's path.
    pub fn widest_gap(&self, leaf: u32) -> usize {
        let levels = self.tree.nodes().len().checked_ilog2().unwrap_or(0);
        (0..levels).map(|level| self.resolution(level, leaf as usize >> level)).max().unwrap_or(0)
    }

    /// Whether so many new leaves could leave a node above this leaf with too many unmerged. A path from it merges them.
    pub fn would_slow_joins(&self, leaf: u32, additions: usize) -> bool {
        let nodes = self.tree.nodes();
        (1..=nodes.len().ilog2()).any(|level| {
            let (first, count) = (leaf as usize >> level << level, 1usize << level);
            let Some(Some(Node::Parent(parent))) = nodes.get(2 * first + count - 1) else { return false };
            let is_slow = |new: usize| {
                count as u64 * ((parent.unmerged_leaves.len() + new) as u64).pow(2) > MAX_COMPARISONS
            };
            let blanks = || count - nodes[2 * first..].iter().step_by(2).take(count).flatten().count();
            is_slow(additions) && is_slow(additions.min(blanks()))
        })
    }

    fn leaf(&self, device: DeviceId) -> Option<&LeafNode> {
        match &self.tree.nodes()[2 * self.index(device)? as usize] {
            Some(Node::Leaf(leaf)) => Some(leaf),
            _ => None,
        }
    }

    fn resolution(&self, level: u32, position: usize) -> usize {
        match self.tree.nodes().get(((2 * position + 1) << level) - 1) {
            Some(Some(Node::Leaf(_))) => 1,
            Some(Some(Node::Parent(parent))) => 1 + parent.unmerged_leaves.len(),
            _ if level == 0 => 0,
            _ => self.resolution(level - 1, 2 * position) + self.resolution(level - 1, 2 * position + 1),
        }
    }

    /// Whether the tree is just this device's leaf.
    pub fn is_only(&self, user: UserId, device: DeviceId) -> bool {
        matches!(self.tree.nodes(), [Some(Node::Leaf(leaf))] if is_plain(leaf, user, device))
    }

    /// Sized at once for an entry a leaf.
    fn table<K: Eq + std::hash::Hash, V>(&self, entries: impl Iterator<Item = (K, V)>) -> Map<K, V> {
        let mut table =
            Map::with_capacity_and_hasher(self.tree.nodes().len().div_ceil(2), Default::default());
        table.extend(entries);
        table
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (u32, DeviceId, &LeafNode)> {
        (0..).zip(self.tree.nodes().iter().step_by(2)).filter_map(|(index, node)| {
            let Some(Node::Leaf(leaf)) = node else { return None };
            Some((index, DeviceId(leaf.signing_identity.signature_key[..].try_into().ok()?), leaf))
        })
    }
}

/// When the key package that the device's leaf came from expires.
pub fn package_expiry(tree: &ExportedTree, device: DeviceId) -> Option<u64> {
    tree.nodes().iter().find_map(|node| match node {
        Some(Node::Leaf(LeafNode {
            signing_identity,
            leaf_node_source: LeafNodeSource::KeyPackage(lifetime),
            ..
        })) if signing_identity.signature_key[..] == device.0 => {
            Some(lifetime.not_after.seconds_since_epoch())
        }
        _ => None,
    })
}

pub fn kind_extension(kind: PackageKind) -> ExtensionList {
    vec![Extension::new(KIND_EXTENSION.into(), encode(&kind))].into()
}

pub fn plain_capabilities() -> Capabilities {
    Capabilities {
        protocol_versions: vec![ProtocolVersion::MLS_10],
        cipher_suites: vec![CIPHER_SUITE],
        extensions: Vec::new(),
        proposals: Vec::new(),
        credentials: vec![CredentialType::BASIC],
    }
}

/// Whether the leaf is the device's and has nothing unusual. Odd capabilities could make later adds fail.
pub fn is_plain(leaf: &LeafNode, user: UserId, device: DeviceId) -> bool {
    leaf.signing_identity == signing_identity(user, device)
        && leaf.capabilities == plain_capabilities()
        && leaf.extensions.is_empty()
        && encryption_key(leaf).is_some()
}

/// RFC 9420's VerifyWithLabel, for a structure whose last field is its signature. The caller checks that field's
/// length: a longer one can end in a right signature, and mls-rs would refuse it.
pub fn is_signed(label: &str, encoded: &[u8], context: &[u8], signer: DeviceId) -> bool {
    let Some((fields, [0x40, 64, signature @ ..])) = encoded.split_last_chunk::<SIGNATURE_FIELD_BYTES>()
    else {
        return false;
    };
    let signed = (format!("MLS 1.0 {label}").into_bytes(), [fields, context].concat());
    signed.mls_encode_to_vec().is_ok_and(|signed| signatures::verifies(&signer.0, signature, &signed))
}

fn encryption_key(leaf: &LeafNode) -> Option<[u8; 32]> {
    leaf.public_key[..].try_into().ok()
}
