//! Failures, sorted by who must act. A refused intent is not one: see [`crate::Reason`].

use tessellate_wire::{Hash, Malformed};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The sender is at fault.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// The sender is at fault.
    #[error("breaks the group's rules: {0}")]
    Invalid(&'static str),
    /// The sender is at fault.
    #[error("MLS: {0}")]
    Mls(String),
    /// The caller must first catch up, or drop a value that it has already applied.
    #[error("got epoch {got} where epoch {expected} is next")]
    WrongEpoch { expected: u64, got: u64 },
    /// The caller must fetch the value with its Welcome.
    #[error("the epoch's Welcome is not attached")]
    WelcomeMissing,
    /// The caller must fetch it and those before it, and attach them with [`crate::EpochValue::with_chapters`].
    #[error("a chapter of the group's history is not attached")]
    ChapterMissing(Hash),
    #[error("the epoch follows another history of the group")]
    OtherHistory,
    #[error("this device is not a member of the group")]
    NotMember,
    /// See [`crate::Status::LockedOut`].
    #[error("this device lacks the keys of the group's newest epoch")]
    LockedOut,
    #[error("none of the intents can be committed by this device")]
    NothingToCommit,
    #[error("format version {found} is not supported; this release knows version {supported}")]
    Version { found: u16, supported: u16 },
}

impl From<mls_rs::error::MlsError> for Error {
    fn from(error: mls_rs::error::MlsError) -> Error {
        Error::Mls(error.to_string())
    }
}

impl From<mls_rs::mls_rs_codec::Error> for Error {
    fn from(error: mls_rs::mls_rs_codec::Error) -> Error {
        Error::Malformed(Malformed(error.to_string()))
    }
}

pub(crate) fn require(holds: bool, otherwise: &'static str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::Invalid(otherwise)) }
}
