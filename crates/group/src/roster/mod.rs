//! Who is in a group.

use serde::{Deserialize, Serialize};
use tessellate_wire::{DeviceId, GroupId, Hash, UserId};

use crate::{Intent, IntentId, Outcome, Role};

/// The public state of a group at one epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {}

/// A place in the group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub user: UserId,
    pub kind: SeatKind,
    /// The epoch whose Welcome seated it.
    pub joined: u64,
    /// The committer's clock when its key last changed.
    pub keyed_unix_s: u64,
    /// A reset followed one of its commits. Relays prefer any other committer.
    pub is_suspect: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SeatKind {
    Device,
    Recovery,
    Invite,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    pub role: Role,
    pub expires_unix_s: Option<u64>,
    pub created_by: DeviceId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Access {
    None,
    /// An invite link or a recovery key: its holder may fetch epochs and commit, but not read the board.
    Epochs,
    Read,
    Write,
}

/// Whether a record that a device sealed in some epoch may be merged.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WriteRight {
    /// It could not write in that epoch.
    Never,
    /// It could, and has been able to ever since.
    Held,
    /// It could, until this later epoch took the right away.
    LostIn(u64),
}

/// Where an intent stands.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Progress {
    Waiting,
    Decided(Outcome),
    /// It names an epoch that this roster has not reached.
    Early,
    /// It can no longer be decided. An author who saw no outcome may sign it afresh.
    Expired,
}

/// What one epoch changed.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Transition {
    pub epoch: u64,
    pub outcomes: Vec<(IntentId, Outcome)>,
    /// A change from `Access::None` is a newcomer, who needs this epoch's Welcome.
    pub access: Vec<AccessChange>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AccessChange {
    pub device: DeviceId,
    pub user: UserId,
    pub before: Access,
    pub after: Access,
    /// For an invite link: relays stop honouring its passes at this time on their own clocks.
    pub expires_unix_s: Option<u64>,
}

impl Transition {
    /// Whether any device lost the right to read or to write.
    pub fn revokes(&self) -> bool {
        self.access.iter().any(|change| change.after < change.before && change.before >= Access::Read)
    }
}

impl Roster {
    pub fn group(&self) -> GroupId {
        todo!()
    }
    pub fn epoch(&self) -> u64 {
        todo!()
    }
    /// The hash of this epoch's value, which covers all epochs before it and the content key's hash.
    pub fn fingerprint(&self) -> Hash {
        todo!()
    }
    pub fn is_deleted(&self) -> bool {
        todo!()
    }
    /// The newest epoch that took the right to read or write from any device, or zero.
    pub fn last_revocation(&self) -> u64 {
        todo!()
    }
    pub fn users(&self) -> impl Iterator<Item = (UserId, Role)> {
        std::iter::empty()
    }
    pub fn role(&self, user: UserId) -> Option<Role> {
        todo!()
    }
    pub fn seats(&self) -> impl Iterator<Item = (DeviceId, &Seat)> {
        std::iter::empty()
    }
    pub fn seat(&self, device: DeviceId) -> Option<&Seat> {
        todo!()
    }
    pub fn invites(&self) -> impl Iterator<Item = (DeviceId, &Invite)> {
        std::iter::empty()
    }
    pub fn access(&self, device: DeviceId) -> Access {
        todo!()
    }
    /// Answers for every device that was ever a member. `epoch` must not be past this roster's.
    pub fn write_right(&self, device: DeviceId, epoch: u64) -> WriteRight {
        todo!()
    }
    /// The user of a device that is a member or ever could write.
    pub fn user_of(&self, device: DeviceId) -> Option<UserId> {
        todo!()
    }
    pub fn progress(&self, intent: &Intent) -> Progress {
        todo!()
    }
    /// Whether a relay should store the intent: its author has a seat or shows a right to one.
    pub fn admits(&self, intent: &Intent) -> bool {
        todo!()
    }
    /// Whether committing the intent now would remove `device`, which therefore cannot commit it.
    pub fn would_unseat(&self, intent: &Intent, device: DeviceId) -> bool {
        todo!()
    }
}
