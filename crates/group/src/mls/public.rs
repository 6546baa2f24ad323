//! An MLS group without its secrets.

use mls_rs::external_client::builder::{
    ExternalBaseConfig, WithCryptoProvider, WithIdentityProvider, WithMlsRules,
};
use mls_rs::external_client::{ExternalClient, ExternalGroup, ExternalSnapshot};
use mls_rs::group::{ExportedTree, GroupContext};
use mls_rs::mls_rs_codec::{MlsDecode, MlsEncode, byte_vec};
use mls_rs::{ExtensionList, MlsMessage, ProtocolVersion};
use tessellate_wire::{DeviceId, UserId};

use super::crypto::Crypto;
use super::leaf::{self, Leaves};
use super::policy::{Policy, TreeChanges, with_changes};
use super::{MESSAGE_PREFIX_BYTES, ParsedCommit, TAG_BYTES, no_time};
use crate::Error;
use crate::error::require;

type Config =
    WithMlsRules<Policy, WithIdentityProvider<Policy, WithCryptoProvider<Crypto, ExternalBaseConfig>>>;

/// A SHA-256 MAC with its length. A commit ends with its confirmation tag and its membership tag.
const TAG_FIELD_BYTES: usize = 1 + TAG_BYTES;
/// Several times what a group of one leaf takes. mls-rs needs memory quadratic in a crafted tree, before it checks
/// any signature.
const MAX_NEW_GROUP_BYTES: usize = 2048;

#[derive(Clone)]
pub struct Public(ExternalGroup<Config>);

/// What decides whether two parties can process the same next commit. A committer can seal a Welcome's secrets
/// for another position than the one that relays reach, and only the recipient can tell.
#[derive(PartialEq)]
pub struct Position {
    context: GroupContext,
    confirmation_tag: Vec<u8>,
}

impl Position {
    pub fn of(group_info: &[u8]) -> Option<Position> {
        let reader = &mut group_info.get(MESSAGE_PREFIX_BYTES..)?;
        let (context, _) = <(GroupContext, ExtensionList)>::mls_decode(reader).ok()?;
        Some(Position { context, confirmation_tag: byte_vec::mls_decode(reader).ok()? })
    }
}

pub(super) fn client() -> ExternalClient<Config> {
    ExternalClient::builder().crypto_provider(Crypto).identity_provider(Policy).mls_rules(Policy).build()
}

impl Public {
    /// A new group whose only leaf is the device's.
    pub fn start(group_info: &[u8], user: UserId, device: DeviceId) -> Result<Public, Error> {
        require(group_info.len() <= MAX_NEW_GROUP_BYTES, "a new MLS group must hold its maker alone")?;
        let group = Public(client().observe_group(MlsMessage::from_bytes(group_info)?, None, None)?);
        let context = group.0.group_context();
        let is_new = context.epoch == 0 && context.group_id.len() == 32 && context.extensions.is_empty();
        require(is_new && group.leaves().is_only(user, device), "a new MLS group must hold its maker alone")?;
        Ok(group)
    }

    /// For a tree that relays have validated.
    pub fn observe(group_info: &[u8], tree: Option<&[u8]>) -> Result<Public, Error> {
        let tree = tree.map(ExportedTree::from_bytes).transpose()?;
        Ok(Public(client().observe_group(MlsMessage::from_bytes(group_info)?, tree, None)?))
    }

    pub fn after(&self, commit: &ParsedCommit, changes: &TreeChanges) -> Result<Public, Error> {
        let (mut next, message) = (self.0.clone(), commit.message()?);
        with_changes(changes, || next.process_incoming_message_with_time(message, no_time()))?;
        Ok(Public(next))
    }

    /// `commit` is the one that led here.
    pub fn position(&self, commit: &ParsedCommit) -> Position {
        Position {
            context: self.0.group_context().clone(),
            confirmation_tag: commit.confirmation_tag.clone(),
        }
    }

    pub fn leaves(&self) -> Leaves<'_> {
        Leaves::new(self.0.exported_tree(), self.0.group_context())
    }

    pub fn tree(&self) -> Result<Vec<u8>, Error> {
        Ok(self.0.export_tree()?)
    }

    /// Whether [`Public::observe`] would reach this state from `group_info`, without checking every leaf again.
    pub fn is_described_by(&self, group_info: &[u8], commit: &[u8], signer: DeviceId, rules: u16) -> bool {
        let expected = || {
            let tags = commit.last_chunk::<{ 2 * TAG_FIELD_BYTES }>()?;
            let mut fields = (self.0.group_context(), Vec::<u8>::new()).mls_encode_to_vec().ok()?;
            fields.extend(&tags[..TAG_FIELD_BYTES]);
            fields.extend(self.leaves().index(signer)?.to_be_bytes());
            Some(fields)
        };
        MlsMessage::from_bytes(group_info).is_ok_and(|message| message.as_group_info().is_some())
            && group_info.starts_with(&ProtocolVersion::MLS_10.raw_value().to_be_bytes())
            && expected()
                .and_then(|fields| group_info[MESSAGE_PREFIX_BYTES..].strip_prefix(&fields[..]))
                .is_some_and(|signature| signature.len() == leaf::SIGNATURE_FIELD_BYTES || rules < 3)
            && leaf::is_signed("GroupInfoTBS", &group_info[MESSAGE_PREFIX_BYTES..], &[], signer)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.0.snapshot().to_bytes().expect("a group is far below the encoding's limit of 1 GiB")
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Public, Error> {
        Ok(Public(client().load_group(ExternalSnapshot::from_bytes(bytes)?)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mls_rs_never_sees_a_new_group_that_is_larger_than_one_leaf_could_be() {
        let started = Public::start(&[0; MAX_NEW_GROUP_BYTES + 1], UserId([0; 32]), DeviceId([0; 32]));
        assert!(matches!(started, Err(Error::Invalid("a new MLS group must hold its maker alone"))));
    }
}
