//! One name for each reason why something fails or waits, on which an app can act without reading the message.

use tessellate_group::Reason;
use tessellate_wire::Refusal;

/// As text it is in lower case with hyphens, such as `not-member`. Later releases may add more.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, strum::Display, strum::VariantNames)]
#[strum(serialize_all = "kebab-case")]
#[non_exhaustive]
pub enum Code {
    /// The device is not in the group, or no longer.
    NotMember,
    /// The user's role does not allow it.
    NotAllowed,
    /// The user is in the group already.
    AlreadyMember,
    /// There is no such user, member, device, link, board, edit or attachment.
    NotFound,
    /// The group would be left without an admin.
    LastAdmin,
    /// Another change came first, and this one would undo it or is too old.
    Superseded,
    /// The device cannot tell whether the change took effect.
    OutcomeUnknown,
    /// A key or signature is malformed or has expired.
    BadKeys,
    /// The device has been revoked.
    Revoked,
    /// The invite link is unknown or has ended.
    BadInvite,
    /// The invite link has expired.
    InviteExpired,
    /// The invite link has no uses left.
    InviteUsedUp,
    /// The device's link code or recovery key is of no use. Its standing says why.
    TurnedDown,
    /// The group has been deleted.
    Deleted,
    /// The board has been purged.
    Purged,
    /// The board has moved to a group of its own.
    Moved,
    /// Relays have certified two histories of the group.
    Forked,
    /// Something is past a fixed limit.
    TooLarge,
    /// An argument or an update is malformed, or makes no sense.
    Invalid,
    /// The device holds edits or attachments that were refused.
    RefusedWork,
    /// The device stopped in the middle of the call, which has had no effect.
    Interrupted,
    /// The app or the relay needs a newer release.
    NeedsUpgrade,
    /// Relays do not admit the user, as for want of a good token.
    NotAdmitted,
    /// A relay's operator has shut the user out.
    Blocked,
    /// The user or the group is over a quota.
    Quota,
    /// A relay is busy or stopping, or the device is over a rate limit.
    Busy,
    /// A relay's disk is full.
    RelayFull,
    /// The relays in reach do not supply what the call needs. It may work later.
    Unavailable,
    /// The device's store is damaged or full, or cannot be read or written.
    StoreFailed,
    /// The store holds a device already.
    HasDevice,
    /// The store holds no device.
    NoDevice,
    /// The storage key is missing or wrong, or the secret does not open the vault.
    WrongKey,
    /// The device belongs to another federation.
    OtherFederation,
    /// The store is open elsewhere.
    InUse,
    /// The client has ended.
    Closed,
    /// No relay can be reached.
    Offline,
    /// Fewer than three relays can be reached, so changes and syncs wait.
    NoMajority,
    /// Fewer than two relays in reach can store, so edits wait.
    CannotSave,
    /// Relays have yet to accept the device's link code or recovery key.
    Linking,
    /// The device has yet to get into the group.
    Joining,
    /// Another member must come online first.
    AwaitsMember,
    /// A restore waits for one that another device has begun.
    AwaitsRestore,
    /// Edits wait for a removal that the device has asked for.
    AwaitsRemoval,
    /// Edits wait until the device is sure of the group's newest key.
    AwaitsKey,
    /// One relay says that it holds more of the board, and has not supplied it.
    Claimed,
    /// The board is being read, and nothing is known to be in the way.
    Syncing,
    /// Work is on its way to relays, and nothing is known to be in the way.
    Saving,
}

impl From<Reason> for Code {
    fn from(reason: Reason) -> Code {
        match reason {
            Reason::NotMember => Code::NotMember,
            Reason::NotAllowed | Reason::Owner | Reason::NotOwner => Code::NotAllowed,
            Reason::NotDeleted => Code::Invalid,
            Reason::AlreadyMember => Code::AlreadyMember,
            Reason::UnknownTarget => Code::NotFound,
            Reason::LastAdmin => Code::LastAdmin,
            Reason::Superseded => Code::Superseded,
            Reason::BadKeyPackage
            | Reason::ExpiredKeyPackage
            | Reason::BadKeyUpdate
            | Reason::BadRevocation => Code::BadKeys,
            Reason::Revoked => Code::Revoked,
            Reason::BadInvite => Code::BadInvite,
            Reason::ExpiredInvite => Code::InviteExpired,
            Reason::UsedUpInvite => Code::InviteUsedUp,
            Reason::TooLarge => Code::TooLarge,
            Reason::Deleted => Code::Deleted,
        }
    }
}

impl From<&Refusal> for Code {
    fn from(refusal: &Refusal) -> Code {
        match refusal {
            Refusal::Version { .. } | Refusal::Outdated { .. } | Refusal::Unsupported | Refusal::Unknown => {
                Code::NeedsUpgrade
            }
            Refusal::Malformed(_) => Code::Invalid,
            Refusal::BadCredential => Code::Revoked,
            Refusal::NotAdmitted => Code::NotAdmitted,
            Refusal::TooLarge { .. } => Code::TooLarge,
            Refusal::NotMember { .. } => Code::NotMember,
            Refusal::ReadOnly { .. } => Code::NotAllowed,
            Refusal::TooFast { .. } | Refusal::Later { .. } | Refusal::Draining => Code::Busy,
            Refusal::Quota(_) => Code::Quota,
            Refusal::DiskFull => Code::RelayFull,
            Refusal::Embargoed { .. } => Code::AwaitsMember,
            Refusal::UserBlocked => Code::Blocked,
            Refusal::Gone => Code::NotFound,
            Refusal::Purged { .. } => Code::Purged,
        }
    }
}

#[cfg(test)]
mod tests {
    use strum::VariantNames;

    #[test]
    fn the_manual_and_the_npm_package_name_every_code() {
        let read =
            |path| std::fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        let [manual, package] = ["docs/errors.md", "web/client/src/errors.ts"].map(read);
        for code in super::Code::VARIANTS {
            assert!(
                manual.contains(&format!("| `{code}` |")) && package.contains(&format!("'{code}'")),
                "{code}"
            );
        }
    }
}
