//! Why a call on a device failed.

use crate::{BadUpdate, Code, StoreError, VersionError, membership};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("this device is not a member of the group")]
    NotMember,
    #[error("this device may read the board but not write to it")]
    ReadOnly,
    #[error("only an admin may purge or detach a board")]
    NotAdmin,
    #[error("the board has been purged")]
    Purged,
    #[error("the board has moved to a group of its own, {0}")]
    Moved(tessellate_wire::GroupId),
    #[error("this device knows of no such board")]
    NoSuchBoard,
    #[error("there is no such board: its id has a mistyped digit")]
    MistypedBoard,
    #[error("{what} is larger than the limit of {limit} bytes")]
    TooLarge { what: &'static str, limit: usize },
    #[error("this device has no record of making that edit")]
    UnknownEdit,
    #[error("this attachment has been removed, or this device may no longer read it")]
    NoSuchAttachment,
    #[error("the device stopped before it had all of the attachment, so none of it was added")]
    Interrupted,
    #[error("this is the only copy of some refused work; discard that first")]
    HoldsWork,
    #[error("the store already holds a device")]
    AlreadySetUp,
    #[error("the store holds no device")]
    NotSetUp,
    #[error("the store is encrypted, and the storage key is missing or wrong")]
    WrongStorageKey,
    #[error("this device belongs to another federation than the one in this federation file")]
    OtherFederation,
    #[error("the store has format {found}, and this release reads format {supported}")]
    StoreVersion { found: u32, supported: u32 },
    /// Other members would skip it.
    #[error(transparent)]
    BadUpdate(#[from] BadUpdate),
    #[error(transparent)]
    Version(#[from] VersionError),
    #[error(transparent)]
    Membership(#[from] membership::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Error {
    pub fn code(&self) -> Code {
        match self {
            Error::NotMember => Code::NotMember,
            Error::ReadOnly | Error::NotAdmin => Code::NotAllowed,
            Error::Purged => Code::Purged,
            Error::Moved(_) => Code::Moved,
            Error::TooLarge { .. } => Code::TooLarge,
            Error::UnknownEdit | Error::NoSuchAttachment | Error::NoSuchBoard | Error::MistypedBoard => {
                Code::NotFound
            }
            Error::Interrupted => Code::Interrupted,
            Error::HoldsWork => Code::RefusedWork,
            Error::AlreadySetUp => Code::HasDevice,
            Error::NotSetUp => Code::NoDevice,
            Error::WrongStorageKey => Code::WrongKey,
            Error::OtherFederation => Code::OtherFederation,
            Error::StoreVersion { .. } => Code::NeedsUpgrade,
            Error::Version(VersionError::Unknown) => Code::NotFound,
            Error::Version(VersionError::Unavailable) => Code::Unavailable,
            Error::Version(VersionError::Refused) => Code::Quota,
            Error::Version(VersionError::NotAdmin) => Code::NotAllowed,
            Error::Version(VersionError::TooMany(_)) => Code::TooLarge,
            Error::Version(VersionError::EmptyName) | Error::BadUpdate(_) => Code::Invalid,
            Error::Membership(error) => error.code(),
            Error::Store(_) => Code::StoreFailed,
        }
    }
}
