//! What an app asks of membership, and what it hears back.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_wire::{DeviceId, GroupId, Hash, RelaySet, UserId};

pub use super::refused::Refused;

use super::Role;

#[derive(Debug, Clone)]
pub struct Settings {
    /// How old the device's keys in a group may grow. `None` rotates them only on request, and makes no checkpoints.
    pub rotate_after: Option<Duration>,
    /// The epochs between a small group's checkpoints, before which relays may drop them. At least 2.
    pub checkpoint_every: u64,
    /// Of the group rules. Only tests change it, to play another release.
    pub newest_rules: u16,
    /// Only tests clear it, to play release 0.7, which seats the recovery keys of admins alone.
    pub seats_every_key: bool,
}

impl Settings {
    pub(crate) fn seats_key_of(&self, role: Role) -> bool {
        self.seats_every_key || role >= Role::Admin
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            rotate_after: Some(Duration::from_secs(7 * 24 * 3600)),
            checkpoint_every: 64,
            newest_rules: tessellate_group::RULES_VERSION,
            seats_every_key: true,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Adds every device of each user. They are members as soon as it commits, and it ends once they can read every
    /// board with nobody else online.
    Add {
        users: Vec<UserId>,
        role: Role,
    },
    /// Also ends the invite links that are open, since the user may have seen them.
    Remove {
        user: UserId,
    },
    SetRole {
        user: UserId,
        role: Role,
    },
    SetTitle {
        title: String,
    },
    /// Replaces this device's keys in the group.
    Rotate,
    RevokeInvite {
        invite: DeviceId,
    },
    /// No device can commit its own removal, so this waits until another member is online.
    Leave,
    Delete,
    /// Ends only the links that the user made or joined by. If it has seen another, it can derive later keys.
    RemoveKeepingLinks {
        user: UserId,
    },
    /// Gives this user a name in the group, which only members can read.
    SetName {
        name: String,
    },
    /// Makes the user the group's owner, and first adds it if need be. The group takes up rules that release 0.7 cannot follow.
    SetOwner {
        user: UserId,
    },
    /// The owner takes back a deletion.
    Undelete,
}

/// Names a change until its [`Event::Outcome`], across restarts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChangeId(pub u64);

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// Each change ends with one of these. `group` is `None` for a change to the user's devices.
    Outcome { change: ChangeId, group: Option<GroupId>, result: Result<Committed, Refused> },
    /// The device is a member, and relays will take its records. Also sent once a created group is confirmed.
    Joined { group: GroupId },
    /// `revokes` says that some device lost the right to write in this epoch.
    Epoch { group: GroupId, epoch: u64, fingerprint: Hash, revokes: bool },
    /// These relays are known to hold the epoch, and so to enforce its removals.
    Enforced { group: GroupId, epoch: u64, by: RelaySet },
    /// The device was removed or left, or the group was deleted, in this epoch. If relays had dropped it, a later one is named.
    Removed { group: GroupId, epoch: u64 },
    /// Relays certified two values for this epoch. The device does nothing more in the group.
    Forked { group: GroupId, epoch: u64 },
    /// The user's list of devices has changed, or this device's standing.
    Devices,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// The epoch by which the change was complete. Zero for a change to the user's devices.
    pub epoch: u64,
    /// Users that an add left out, and why. A device with a bad key package seats itself later.
    pub left_out: Vec<(UserId, String)>,
    /// The invite links that a removal, revocation or demotion ended.
    pub ended_invites: Vec<DeviceId>,
}

/// A request that the device turns down at once.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("this device is not a member of the group")]
    NotMember,
    #[error("relays certified two histories of this group, so the device has stopped using it")]
    Forked,
    #[error("the group has taken up newer rules; upgrade the app, which keeps its work until then")]
    NeedsUpgrade,
    #[error("the user has no such device")]
    UnknownDevice,
    #[error("too many devices were linked one from another; use an older device or the recovery key")]
    TooManyLinks,
    #[error("{0}")]
    Invalid(String),
    /// What the group would answer.
    #[error(transparent)]
    Refused(#[from] Refused),
    #[error("the device's store is damaged: {0}")]
    Damaged(String),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// Created here and not yet certified. The board can be edited, and its records must wait.
    Creating,
    /// Invited, and waiting for a Welcome.
    Joining,
    Member,
    Removed,
    Deleted,
    Forked,
}

/// A group as of the newest epoch that this device has entered.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupInfo {
    pub group: GroupId,
    pub status: Status,
    pub epoch: u64,
    /// Equal on two devices exactly when they agree on every epoch so far.
    pub fingerprint: Hash,
    /// The seat that committed the newest epoch. `None` until the device has joined.
    pub committer: Option<DeviceId>,
    pub title: String,
    /// This user's role. `None` unless it is a member.
    pub role: Option<Role>,
    /// This device has asked for its user to leave, and no epoch has decided that yet.
    #[serde(skip)]
    pub is_leaving: bool,
    /// The group has a newer title than `title`, and this device waits for a member to share its key.
    #[serde(skip)]
    pub is_title_stale: bool,
    /// The group has taken up rules that this release cannot follow. The device keeps its work until it is upgraded.
    #[serde(skip)]
    pub needs_upgrade: bool,
    /// An admin whom no other can remove or demote.
    #[serde(skip)]
    pub owner: Option<UserId>,
    /// The group is deleted, and its owner can take that back until this date.
    #[serde(skip)]
    pub kept_until_unix_s: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberInfo {
    pub user: UserId,
    pub role: Role,
    /// The group's owner, whose role is [`Role::Admin`].
    pub is_owner: bool,
    pub devices: Vec<DeviceId>,
    /// Chosen by that user, and empty if it has chosen none.
    pub name: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InviteInfo {
    pub invite: DeviceId,
    pub role: Role,
    pub expires_unix_s: u64,
    /// With the uses that it has left.
    pub terms: super::LinkTerms,
}

/// Whether a device could write in some epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Authority {
    /// It could, and has not lost the right since.
    Holds,
    /// It could, and lost the right in this later epoch.
    LostIn(u64),
    Never,
    /// This device has not entered that epoch yet.
    Unknown,
}

impl Error {
    pub(super) fn damaged(cause: impl ToString) -> Error {
        Error::Damaged(cause.to_string())
    }
}
