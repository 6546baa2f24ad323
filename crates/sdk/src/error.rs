//! Why a call failed.

use std::path::PathBuf;

use tessellate_device::{BadUpdate, Code, StoreError, membership};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Being offline is never an error: calls wait instead.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    #[error("this device is not a member of the group")]
    NotMember,
    #[error("this device may read the board but not write to it")]
    ReadOnly,
    #[error("{}", tessellate_device::Error::Purged)]
    Purged,
    /// The group turned a change down, for this reason.
    #[error("refused: {0}")]
    Refused(String),
    /// See [`Board::refused_edits`](crate::Board::refused_edits).
    #[error("this device lost the right to write before the edit was saved")]
    EditRefused,
    /// The device keeps it, and uploads it if it may write again.
    #[error("this device lost the right to write before the attachment was saved")]
    AttachmentRefused,
    #[error("this user's account has been deleted")]
    AccountDeleted,
    /// The link code or recovery key that the device was made from is of no use, and so is its storage.
    #[error(transparent)]
    TurnedDown(membership::DeviceStanding),
    #[error(transparent)]
    BadUpdate(#[from] BadUpdate),
    #[error(transparent)]
    Version(crate::VersionError),
    #[error(transparent)]
    Vault(#[from] crate::VaultError),
    #[error("{0}")]
    Federation(String),
    #[error("the attachment could not be read: {0}")]
    Source(String),
    #[error("the device in {} is open elsewhere", .0.display())]
    InUse(PathBuf),
    #[error("{}", tessellate_device::Error::WrongStorageKey)]
    WrongStorageKey,
    #[error(transparent)]
    Device(tessellate_device::Error),
    #[error("a client cannot be called from the closure of `edit` or `read`")]
    NestedCall,
    #[error("the client is closed")]
    Closed,
    #[error("the client stopped after a panic; open it again")]
    Panicked,
}

impl Error {
    pub fn code(&self) -> Code {
        match self {
            Error::NotMember => Code::NotMember,
            Error::ReadOnly => Code::NotAllowed,
            Error::AccountDeleted => Code::Revoked,
            Error::Purged => Code::Purged,
            Error::Refused(reason) => membership::Refused(reason.clone()).code(),
            Error::EditRefused | Error::AttachmentRefused => Code::RefusedWork,
            Error::TurnedDown(standing) => standing.code().unwrap_or(Code::TurnedDown),
            Error::BadUpdate(_) | Error::Federation(_) | Error::Source(_) | Error::NestedCall => {
                Code::Invalid
            }
            Error::Vault(error) => error.code(),
            Error::InUse(_) => Code::InUse,
            Error::WrongStorageKey => Code::WrongKey,
            Error::Version(error) => tessellate_device::Error::from(error.clone()).code(),
            Error::Device(error) => error.code(),
            Error::Closed | Error::Panicked => Code::Closed,
        }
    }

    /// Whether the storage is damaged, or could not be read or written. [`Salvage`](crate::Salvage) reads what is left.
    pub fn is_store_failure(&self) -> bool {
        matches!(self, Error::Device(tessellate_device::Error::Store(_)))
    }
}

impl From<tessellate_device::Error> for Error {
    fn from(error: tessellate_device::Error) -> Error {
        use tessellate_device::Error as Core;
        match error {
            Core::NotMember | Core::Membership(membership::Error::NotMember) => Error::NotMember,
            Core::Membership(membership::Error::Refused(why)) => Error::Refused(why.0),
            Core::WrongStorageKey => Error::WrongStorageKey,
            Core::ReadOnly => Error::ReadOnly,
            Core::Purged => Error::Purged,
            Core::BadUpdate(bad) => Error::BadUpdate(bad),
            Core::Version(error) => Error::Version(error),
            other => Error::Device(other),
        }
    }
}

impl From<membership::Error> for Error {
    fn from(error: membership::Error) -> Error {
        tessellate_device::Error::from(error).into()
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Error {
        Error::Device(error.into())
    }
}
