//! What relays sign about a user's directory, so that keys and revocations rest on a majority's word.

use serde::{Deserialize, Serialize};

use crate::log::Records;
use crate::{Hash, RelaySet, RelaySigned, Signable, UserId};

/// Which relays a lookup asks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Breadth {
    /// The device's own relay, which sends its records, and the two nearest to it, which only sign for theirs.
    Nearest,
    /// Every relay. Those named send their records, and the others only sign for theirs.
    All { records_from: RelaySet },
}

/// "After you chose this nonce, these were all the records that count in the user's directory."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub user: UserId,
    pub nonce: u64,
    /// By [`Listed::digest_of`].
    pub records: Hash,
}

impl Signable for Listed {
    const PURPOSE: &'static str = "tessellate listed";
}

impl Listed {
    pub fn digest_of(records: &Records) -> Hash {
        Hash::of("tessellate directory", records)
    }
}

/// "I have synced the revocation with this hash, and hold nothing that speaks against it."
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorses(pub Hash);

impl Signable for Endorses {
    const PURPOSE: &'static str = "tessellate endorses";
}

pub type Endorsement = RelaySigned<Endorses>;

/// One relay's answer to a lookup. A relay that is catching up gives none.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub signed: RelaySigned<Listed>,
    /// Empty if the relay was asked only to sign.
    pub records: Records,
    /// For the user's own devices: of the revocations that no majority has confirmed yet.
    pub endorsements: Vec<Endorsement>,
}
