//! The bridge to mls-rs.

mod agreements;
mod commit;
mod crypto;
mod keyed;
mod leaf;
mod policy;
mod public;
mod sealing;
mod signatures;
mod standby;

pub use agreements::Agreements;
pub use commit::ParsedCommit;
#[cfg(feature = "faults")]
pub use crypto::probes::{agrees_with, mls_verifies};
pub use keyed::{Keyed, PackageSecret};
pub use leaf::{Leaves, NewLeaf};
use mls_rs::identity::SigningIdentity;
use mls_rs::identity::basic::BasicCredential;
use mls_rs::time::MlsTime;
pub use policy::TreeChanges;
pub use public::{Position, Public};
pub use signatures::{in_batch, quickly};
pub use standby::{Handover, InitKey, Standby};
use tessellate_wire::{DeviceId, UserId};

/// The version and wire format in front of every MLS message.
const MESSAGE_PREFIX_BYTES: usize = 4;
/// A SHA-256 MAC.
const TAG_BYTES: usize = 32;

/// The only time that mls-rs is given. Expiry is the roster's rule.
fn no_time() -> MlsTime {
    MlsTime::from(0)
}

/// Whether these are the bytes that MLS signs, or encrypts in the context of, under the label.
fn has_label(labelled: &[u8], label: &str) -> bool {
    let Some((&length, rest)) = labelled.split_first() else { return false };
    rest.get(..length.into()).and_then(|found| found.strip_prefix(b"MLS 1.0 ")) == Some(label.as_bytes())
}

/// A leaf names its user, so nobody can pass off another's device as their own.
fn signing_identity(user: UserId, device: DeviceId) -> SigningIdentity {
    SigningIdentity::new(BasicCredential::new(user.0.to_vec()).into_credential(), device.0.to_vec().into())
}
