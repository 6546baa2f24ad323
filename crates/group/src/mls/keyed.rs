//! An MLS group with one leaf's secrets.

use std::time::Duration;

use bytes::Bytes;
use mls_rs::client_builder::{BaseConfig, WithCryptoProvider, WithIdentityProvider, WithMlsRules};
use mls_rs::group::ExportedTree;
use mls_rs::group::proposal::Proposal;
use mls_rs::mls_rs_codec::MlsEncode;
use mls_rs::storage_provider::in_memory::InMemoryGroupStateStorage;
use mls_rs::{Client, ExtensionList, Group, GroupStateStorage, MlsMessage};
use mls_rs_core::crypto::{HpkePublicKey, HpkeSecretKey};
use mls_rs_core::group::GroupState;
use serde::{Deserialize, Serialize};
use tessellate_wire::crypto::Seed;
use tessellate_wire::{Hash, decode, encode};

use super::crypto::{CIPHER_SUITE, Crypto, suite, with_seed};
use super::leaf::{Leaves, kind_extension, package_expiry};
use super::policy::{Policy, TreeChanges, with_changes};
use super::sealing::{repeating, unmasking};
use super::signatures::{in_batch, without_checks};
use super::{ParsedCommit, Position, Public, TAG_BYTES, no_time, signing_identity};
use crate::{ContentKey, Error, Identity, KeyPackage, PackageKind};

type Config = WithMlsRules<Policy, WithIdentityProvider<Policy, WithCryptoProvider<Crypto, BaseConfig>>>;

#[derive(Clone)]
pub struct Keyed {
    group: Group<Config>,
    /// Where mls-rs writes the group when asked to. Empty between calls.
    storage: InMemoryGroupStateStorage,
}

pub struct Commit {
    pub message: Bytes,
    /// The MLS Welcome, if the commit adds leaves.
    pub secrets: Option<Bytes>,
    pub next: Keyed,
}

/// All that it takes to make a key package and its private keys again.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PackageSecret {
    seed: Seed,
    kind: PackageKind,
    expires_unix_s: u64,
    /// What a Welcome calls the package.
    reference: Hash,
}

fn client(identity: &Identity, package_expires_unix_s: u64) -> Client<Config> {
    let signer = [identity.key.seed().0, identity.device().0].concat();
    Client::builder()
        .crypto_provider(Crypto)
        .identity_provider(Policy)
        .mls_rules(Policy)
        .key_package_lifetime(Duration::from_secs(package_expires_unix_s))
        .signing_identity(signing_identity(identity.user(), identity.device()), signer.into(), CIPHER_SUITE)
        .build()
}

impl PackageSecret {
    pub fn generate(
        identity: &Identity,
        kind: PackageKind,
        expires_unix_s: u64,
        seed: Seed,
    ) -> (PackageSecret, KeyPackage) {
        let mut secret = PackageSecret { seed, kind, expires_unix_s, reference: Hash::ZERO };
        let (_, message) = secret.expand(identity);
        let reference = message.key_package_reference(&suite()).ok().flatten().expect("it is a key package");
        secret.reference.0.copy_from_slice(&reference);
        let mls = message.to_bytes().expect("a key package is small").into();
        (secret, KeyPackage { credential: identity.credential.clone(), kind, expires_unix_s, mls })
    }

    pub fn one_time(identity: &Identity, expires_unix_s: u64) -> (PackageSecret, KeyPackage) {
        let seed = identity.secret("tessellate one-time package", &expires_unix_s);
        PackageSecret::generate(identity, PackageKind::OneTime, expires_unix_s, seed)
    }

    pub fn expires_unix_s(&self) -> u64 {
        self.expires_unix_s
    }

    pub fn reference(&self) -> Hash {
        self.reference
    }

    pub(super) fn init_keys(&self, identity: &Identity) -> Option<(HpkeSecretKey, HpkePublicKey)> {
        let (client, message) = self.expand(identity);
        let secret = client.key_package_store().get(&self.reference.0)?.init_key;
        Some((secret, message.as_key_package()?.hpke_init_key.clone()))
    }

    /// The client holds the package's private keys.
    fn expand(&self, identity: &Identity) -> (Client<Config>, MlsMessage) {
        let client = client(identity, self.expires_unix_s);
        let generate = || {
            client.generate_key_package_message(
                kind_extension(self.kind),
                ExtensionList::new(),
                Some(no_time()),
            )
        };
        let message = with_seed(self.seed, generate).expect("no input can make key generation fail");
        (client, message)
    }
}

impl Keyed {
    pub fn start(identity: &Identity, seed: Seed) -> Result<Keyed, Error> {
        let client = client(identity, u64::MAX);
        let create = || client.create_group(ExtensionList::new(), ExtensionList::new(), Some(no_time()));
        Ok(Keyed { group: with_seed(seed, create)?, storage: client.group_state_storage() })
    }

    /// Also returns the secret that opened the Welcome: one of `candidates`, or that of a one-time package
    /// which a copy of the device has published.
    pub fn join<'a>(
        identity: &Identity,
        candidates: impl Iterator<Item = &'a PackageSecret>,
        secrets: &[u8],
        tree: &[u8],
    ) -> Result<(Keyed, PackageSecret), Error> {
        let welcome = MlsMessage::from_bytes(secrets)?;
        let references = welcome.welcome_key_package_references();
        let tree = ExportedTree::from_bytes(tree)?;
        let of_copy = std::iter::once_with(|| package_expiry(&tree, identity.device()));
        let secret = candidates
            .copied()
            .chain(of_copy.flatten().map(|expiry| PackageSecret::one_time(identity, expiry).0))
            .find(|secret| references.iter().any(|reference| reference[..] == secret.reference.0))
            .ok_or(Error::LockedOut)?;
        let (client, _) = secret.expand(identity);
        let (group, _) = in_batch(|| Ok(client.join_group(Some(tree), &welcome, None)?))?;
        Ok((Keyed { group, storage: client.group_state_storage() }, secret))
    }

    /// The commit shows `nonce` as its authenticated data.
    pub fn commit(&self, changes: &TreeChanges, nonce: &[u8], seed: Seed) -> Result<Commit, Error> {
        let mut next = self.clone();
        let build =
            || next.group.commit_builder().authenticated_data(nonce.to_vec()).commit_time(no_time()).build();
        let output = with_seed(seed, || with_changes(changes, build))?;
        next.group.apply_pending_commit()?;
        let secrets = output.welcome_messages.first().map(MlsMessage::to_bytes).transpose()?;
        Ok(Commit {
            message: output.commit_message.to_bytes()?.into(),
            secrets: secrets.map(Bytes::from),
            next,
        })
    }

    /// The state after a commit of this leaf's own, which MLS cannot process, if `seed` is the one behind it.
    pub fn remake(&self, commit: &ParsedCommit, changes: &TreeChanges, seed: Seed) -> Option<Keyed> {
        let build = || self.commit(changes, commit.nonce(), seed);
        let made = repeating(commit.ciphertexts().collect(), build).ok()?;
        // The last tag is no part of the transcript.
        let chosen = commit.message().ok()?.to_bytes().ok()?;
        made.message.starts_with(&chosen[..chosen.len() - TAG_BYTES]).then_some(made.next)
    }

    pub fn position(&self) -> Option<Position> {
        Position::of(&self.group_info(false).ok()?)
    }

    /// `own_update` is the seed of this leaf's update, if the commit applies one. After an error the tree is
    /// as it was, but the secrets may be damaged.
    pub fn follow(
        &mut self,
        commit: &ParsedCommit,
        changes: &TreeChanges,
        own_update: Option<Seed>,
    ) -> Result<(), Error> {
        if let Some(seed) = own_update {
            self.propose_update(seed)?;
        }
        let message = commit.message()?;
        let process = || self.group.process_incoming_message_with_time(message, no_time());
        with_changes(changes, || unmasking(commit.shared_ephemeral_key(), || without_checks(process)))?;
        Ok(())
    }

    /// The new leaf, encoded.
    pub fn update(&self, seed: Seed) -> Result<Vec<u8>, Error> {
        self.clone().propose_update(seed)
    }

    /// mls-rs keeps the new private key until the epoch ends. Proposing again from the same seed gives it back.
    fn propose_update(&mut self, seed: Seed) -> Result<Vec<u8>, Error> {
        with_seed(seed, || self.group.propose_update(Vec::new()))?;
        let cached = self.group.get_cached_proposals();
        self.group.clear_proposal_cache();
        let Some(Proposal::Update(update)) = cached.first().map(|cached| cached.proposal()) else {
            unreachable!("the cache holds only the update just proposed");
        };
        Ok(update.mls_encode_to_vec()?)
    }

    pub fn content_key(&self) -> Result<ContentKey, Error> {
        let mut key = Seed([0; 32]);
        key.0.copy_from_slice(&self.group.export_secret(b"tessellate content", &[], 32)?);
        Ok(ContentKey(key))
    }

    pub fn leaves(&self) -> Leaves<'_> {
        Leaves::new(self.group.export_tree(), self.group.context())
    }

    pub fn tree(&self) -> Result<Vec<u8>, Error> {
        Ok(self.group.export_tree().to_bytes()?)
    }

    pub fn group_info(&self, with_tree: bool) -> Result<Bytes, Error> {
        Ok(self.group.group_info_message(with_tree)?.to_bytes()?.into())
    }

    pub fn to_public(&self) -> Result<Public, Error> {
        without_checks(|| Public::observe(&self.group_info(true)?, None))
    }

    /// Changes nothing, but mls-rs writes only a group that it may change.
    pub fn encode(&mut self) -> Vec<u8> {
        self.group.write_to_storage().expect("writing to memory cannot fail");
        let id = self.group.group_id();
        let Ok(Some(state)) = self.storage.state(id) else { unreachable!("it was just written") };
        self.storage.delete_group(id);
        encode(&(Bytes::copy_from_slice(id), Bytes::from_owner(state)))
    }

    pub fn from_bytes(identity: &Identity, bytes: &[u8]) -> Result<Keyed, Error> {
        let (id, state): (&[u8], &[u8]) = decode(bytes)?;
        let client = client(identity, u64::MAX);
        let mut storage = client.group_state_storage();
        let Ok(()) = storage.write(
            GroupState { id: id.to_vec(), data: state.to_vec().into() },
            Vec::new(),
            Vec::new(),
        );
        let group = client.load_group(id)?;
        storage.delete_group(id);
        Ok(Keyed { group, storage })
    }
}
