//! The codes of membership's failures.

use crate::{Code, DeviceStanding, Error};

impl Error {
    pub fn code(&self) -> Code {
        match self {
            Self::NotMember => Code::NotMember,
            Self::Forked => Code::Forked,
            Self::NeedsUpgrade => Code::NeedsUpgrade,
            Self::UnknownDevice => Code::NotFound,
            Self::TooManyLinks => Code::TooLarge,
            Self::Invalid(_) => Code::Invalid,
            Self::Refused(why) => why.code(),
            Self::Damaged(_) => Code::StoreFailed,
        }
    }
}

impl DeviceStanding {
    /// `None` for a device that is in use.
    pub fn code(self) -> Option<Code> {
        match self {
            DeviceStanding::Active => None,
            DeviceStanding::Linking => Some(Code::Linking),
            DeviceStanding::Revoked => Some(Code::Revoked),
            _ => Some(Code::TurnedDown),
        }
    }
}
