//! Why a relay said no.

use serde::{Deserialize, Serialize};

use crate::Features;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Refusal {
    #[error("the relay speaks protocol version {supported}; upgrade the older side")]
    Version { supported: u16 },
    #[error("malformed input: {0}")]
    Malformed(String),
    #[error("the device's credential or session signature is invalid")]
    BadCredential,
    #[error("the admission token is missing, expired or not signed by the app's maker")]
    NotAdmitted,
    #[error("{what} is larger than the limit of {limit}")]
    TooLarge { what: String, limit: u64 },
    /// Carries the relay's newest epoch, since a device that knows a newer one should just retry.
    #[error("this device is not a member")]
    NotMember { epoch: Option<u64> },
    #[error("this device may read but not write")]
    ReadOnly { epoch: u64 },
    #[error("over the rate limit; try again in {retry_ms} ms")]
    TooFast { retry_ms: u32 },
    #[error("the relay is busy or catching up; try again in {retry_ms} ms")]
    Later { retry_ms: u32 },
    #[error("over the limit on {0}")]
    Quota(String),
    #[error("the relay's disk is full")]
    DiskFull,
    #[error("the node is shutting down; connect to another")]
    Draining,
    #[error("it has been removed")]
    Gone,
    #[error("the relay is of an earlier release, and does not know this request")]
    Unsupported,
    #[error("a newer release of this app is needed{}; its work is kept until it is upgraded", with(*lacking))]
    Outdated { lacking: Features },
    #[error("this relay's operator has blocked the user")]
    UserBlocked,
    /// Carries the relay's newest epoch, since the device may write meanwhile.
    #[error("this user has just been added, and an admin has yet to prepare the board for it")]
    Embargoed { epoch: u64 },
    /// Carries the relay's newest epoch, since a device believes only the certified purge.
    #[error("the board has been purged")]
    Purged { epoch: u64 },
    /// New variants go above it.
    #[serde(other)]
    #[error("the relay gave a reason that this release does not know")]
    Unknown,
}

fn with(features: Features) -> String {
    if features.is_empty() { String::new() } else { format!(", with {features}") }
}
