//! A key package without the parts that its seat already shows.

use mls_rs::group::LeafNode;
use mls_rs::mls_rs_codec::{MlsDecode, MlsEncode, byte_vec};
use mls_rs::{CipherSuite, CipherSuiteProvider, ExtensionList, MlsMessage, ProtocolVersion, WireFormat};
use mls_rs_core::crypto::{HpkeCiphertext, HpkePublicKey};
use serde::{Deserialize, Serialize};
use tessellate_wire::crypto::Seed;
use tessellate_wire::{DeviceId, Signature, UserId, byte_string};

use super::crypto::{CIPHER_SUITE, suite, with_seed};
use super::leaf::{kind_extension, plain_capabilities};
use super::{MESSAGE_PREFIX_BYTES, NewLeaf, PackageSecret, signing_identity};
use crate::{Identity, KeyPackage, PackageKind};

const HANDOVER_LABEL: &[u8] = b"tessellate root";
/// RFC 9420's number for a leaf that comes from a key package.
const FROM_KEY_PACKAGE: u8 = 1;

byte_string!(
    /// What a Welcome's secrets are sealed to. It also names a standby.
    InitKey,
    32
);
byte_string!(LeafKey, 32);
byte_string!(
    /// A root, sealed to a standby with HPKE: the ephemeral key, the secret and its tag.
    Handover,
    80
);

/// The key package from which checkpoints, resets and rejoins seat a device that has rotated its keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standby {
    pub(crate) init_key: InitKey,
    leaf_key: LeafKey,
    leaf_signature: Signature,
    signature: Signature,
}

impl Standby {
    /// `package` is a last-resort one that this device has just made.
    pub(crate) fn of(package: &KeyPackage) -> Standby {
        Standby::standing_for(package).expect("the device's own package is sound")
    }

    /// `None` unless the whole package follows from it.
    pub(crate) fn standing_for(package: &KeyPackage) -> Option<Standby> {
        let reader = &mut package.mls.get(MESSAGE_PREFIX_BYTES..)?;
        let (_, leaf) =
            <(((ProtocolVersion, CipherSuite), HpkePublicKey), LeafNode)>::mls_decode(reader).ok()?;
        let standby = Standby {
            init_key: InitKey::of(package)?,
            leaf_key: LeafKey(leaf.public_key[..].try_into().ok()?),
            leaf_signature: Signature(leaf.signature[..].try_into().ok()?),
            signature: Signature(*package.mls.last_chunk()?),
        };
        (standby.message(package.kind, package.credential.user, package.device()?)? == package.mls)
            .then_some(standby)
    }

    /// Checks the package that it stands for.
    pub(crate) fn leaf(&self, user: UserId, device: DeviceId) -> Option<NewLeaf> {
        self.leaf_as(PackageKind::LastResort, user, device)
    }

    pub(crate) fn leaf_as(&self, kind: PackageKind, user: UserId, device: DeviceId) -> Option<NewLeaf> {
        NewLeaf::from_message(&self.message(kind, user, device)?, (kind, u64::MAX), user, device)
    }

    /// Puts the whole package together again (RFC 9420, sections 7.2 and 10).
    fn message(&self, kind: PackageKind, user: UserId, device: DeviceId) -> Option<Vec<u8>> {
        let (mut message, version) = (Vec::new(), ProtocolVersion::MLS_10);
        let mls = &mut message;
        ((version, WireFormat::KeyPackage), (version, CIPHER_SUITE)).mls_encode(mls).ok()?;
        byte_vec::mls_encode(&self.init_key.0, mls).ok()?;
        byte_vec::mls_encode(&self.leaf_key.0, mls).ok()?;
        (signing_identity(user, device), plain_capabilities()).mls_encode(mls).ok()?;
        ((FROM_KEY_PACKAGE, (0u64, u64::MAX)), ExtensionList::new()).mls_encode(mls).ok()?;
        byte_vec::mls_encode(&self.leaf_signature.0, mls).ok()?;
        kind_extension(kind).mls_encode(mls).ok()?;
        byte_vec::mls_encode(&self.signature.0, mls).ok()?;
        Some(message)
    }
}

impl InitKey {
    pub(crate) fn of(package: &KeyPackage) -> Option<InitKey> {
        let message = MlsMessage::from_bytes(&package.mls).ok()?;
        Some(InitKey(message.as_key_package()?.hpke_init_key[..].try_into().ok()?))
    }

    pub(crate) fn hand_over(&self, root: Seed, randomness: Seed) -> Handover {
        let seal = || suite().hpke_seal(&self.0.to_vec().into(), HANDOVER_LABEL, None, &root.0);
        let HpkeCiphertext { kem_output, ciphertext } =
            with_seed(randomness, seal).expect("any key is taken");
        Handover([kem_output, ciphertext].concat().try_into().expect("the suite's sizes are fixed"))
    }
}

impl Handover {
    pub(crate) fn open(&self, identity: &Identity, standby: &PackageSecret) -> Option<Seed> {
        let (kem_output, ciphertext) = self.0.split_at(32);
        let sealed = HpkeCiphertext { kem_output: kem_output.into(), ciphertext: ciphertext.into() };
        let (secret, public) = standby.init_keys(identity)?;
        Some(Seed(
            suite().hpke_open(&sealed, &secret, &public, HANDOVER_LABEL, None).ok()?[..].try_into().ok()?,
        ))
    }
}
