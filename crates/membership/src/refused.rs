//! Why a change did not happen. Every release has stored only the words, so the code is found from those.

use serde::{Deserialize, Serialize};
use tessellate_group::Reason;
use tessellate_wire::{Refusal, decode};

use super::Error;
use crate::Code;

pub(super) const AWAY_TOO_LONG: &str =
    "the device was away too long to tell whether this would undo a later change";
pub(super) const OUTCOME_UNKNOWN: &str = "the device was away too long to learn whether this took effect";
pub(super) const NOT_COMMITTED: &str =
    "this did not take effect, and the group has moved on too far for it to be asked again";
pub(super) const ROLE_STAYS: &str =
    "already a member, in a lower role than the link's; only an admin can raise it";
pub(super) const OVERTAKEN: &str =
    "another device revoked this one, or replaced or used the recovery key, first";
pub(super) const KEY_UNSEATED: &str = "recovery key has no seat, so a recovery would wait for another member";
pub(super) const LINK_IS_OLDER: &str =
    "this user has gone from the group since the invite link was made, and needs a new one";
pub(super) const LEAVE_LAPSED: &str =
    "a device asked to leave a group and was revoked before that took effect; leave again if that was meant";
pub(super) const BOARDS_CLOSED: &str =
    "the user is added, but can read no board until another admin is online";
const BROUGHT_BACK: &str = "a board was brought back from the trash before its purge could be made";
const LEFT_BEHIND: &str = "has yet to arrive whole in its own group";
pub(super) const NO_OFFBOARDING: &str = "the device has no record of an offboarding with that id";
pub(super) const OWNS_NOTHING: &str = "this user owns no group";
pub(super) const ADDED_SINCE: &str =
    "the user was added, or the group got its owner, after this was asked; offboard again if it must go";
pub(super) const DELETION_INTERRUPTED: &str =
    "the device stopped before the account had ended; ask again with the recovery key";
pub(super) const HAS_LAPSED: &str = "the group was deleted over 30 days ago, which cannot be taken back";
/// This follows what cannot be done yet.
pub(super) const NEEDS_TEAMS: &str = "only once the relays' operators have turned on the feature `teams`";
/// This comes before another reason.
pub(super) const REVOKED_BUT: &str = "the device is revoked, but";
/// This follows a device's id.
pub(super) const NOT_KEPT: &str = "could not be kept, since another revocation covers it; link it anew";
/// This comes before a group's id and another reason.
pub(super) const NOT_FOLLOWED: &str = "this holds in the space, but not in the detached board";
/// These two follow a user's id.
pub(super) const HAS_PUBLISHED: &str = "has published keys";
pub(super) const REVOKED_SINCE: &str = "has been revoked since the group was made";

/// Why a change did not happen.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct Refused(pub String);

impl Refused {
    pub fn brought_back() -> Refused {
        Refused(format!("{BROUGHT_BACK}, so put it there again or ask for the rest"))
    }

    /// For the purge of a board that has moved or is moving.
    pub fn left_behind(board: tessellate_wire::BoardId, why: impl std::fmt::Display) -> Refused {
        Refused(format!("board {board} {LEFT_BEHIND}, so nothing was purged: {why}"))
    }

    /// Whether the change holds in its space, and has failed only in a detached board that follows that.
    pub fn is_from_follower(&self) -> bool {
        self.0.starts_with(NOT_FOLLOWED)
    }

    pub fn code(&self) -> Code {
        let own = [
            (AWAY_TOO_LONG, Code::Superseded),
            (OUTCOME_UNKNOWN, Code::OutcomeUnknown),
            (NOT_COMMITTED, Code::Superseded),
            (OVERTAKEN, Code::Superseded),
            (LINK_IS_OLDER, Code::Superseded),
            (LEAVE_LAPSED, Code::Superseded),
            (BROUGHT_BACK, Code::Superseded),
            (LEFT_BEHIND, Code::Moved),
            ("the board has moved to", Code::Moved),
            ("the board has been purged", Code::Purged),
            (ADDED_SINCE, Code::Superseded),
            (DELETION_INTERRUPTED, Code::Superseded),
            (NOT_KEPT, Code::Superseded),
            (KEY_UNSEATED, Code::AwaitsMember),
            (BOARDS_CLOSED, Code::AwaitsMember),
            (OWNS_NOTHING, Code::NotAllowed),
            (HAS_LAPSED, Code::Deleted),
            (NEEDS_TEAMS, Code::NeedsUpgrade),
            // The words of release 0.7.
            ("is unknown, has expired or has been revoked", Code::BadInvite),
            (NO_OFFBOARDING, Code::NotFound),
            (HAS_PUBLISHED, Code::NotFound),
            (REVOKED_SINCE, Code::Revoked),
            ("this device has been revoked", Code::Revoked),
            ("is larger than the limit of", Code::TooLarge),
        ];
        let errors = [Error::Forked, Error::NeedsUpgrade, Error::UnknownDevice, Error::TooManyLinks];
        let refusals = [
            Refusal::BadCredential,
            Refusal::NotMember { epoch: None },
            Refusal::ReadOnly { epoch: 0 },
            Refusal::Quota(String::new()),
        ];
        let mut known = reasons()
            .map(|reason| (reason.to_string(), reason.into()))
            .chain(own.map(|(words, code)| (words.into(), code)))
            .chain(errors.map(|error| (error.to_string(), error.code())))
            .chain(refusals.map(|refusal| (refusal.to_string(), (&refusal).into())));
        known.find(|(words, _)| self.0.contains(words)).map_or(Code::Invalid, |(_, code)| code)
    }
}

impl From<Reason> for Refused {
    fn from(reason: Reason) -> Refused {
        Refused(reason.to_string())
    }
}

/// Each is encoded as its number.
fn reasons() -> impl Iterator<Item = Reason> {
    (0..=u8::MAX).map_while(|number| decode(&[number]).ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_has_the_code_of_its_cause() {
        assert!(reasons().any(|reason| reason == Reason::UsedUpInvite));
        reasons().for_each(|reason| assert_eq!(Refused::from(reason).code(), reason.into()));
        let too_large = Refusal::TooLarge { what: "an intent".into(), limit: 9 };
        for refusal in [too_large, Refusal::Quota("groups".into()), Refusal::Malformed("?".into())] {
            assert_eq!(Refused(refusal.to_string()).code(), (&refusal).into());
        }
    }
}
