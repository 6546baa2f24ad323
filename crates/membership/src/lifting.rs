//! Membership's part in lifting embargoes: an add stays open until three relays hold its lift.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::{GroupId, Topic, UserId};

use super::changes::Part;
use super::refused::BOARDS_CLOSED;
use super::{ChangeId, Host, Membership, Refused};

/// A user whose embargo the device is to lift.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Unlifted {
    pub user: UserId,
    pub joined: u64,
    /// The add, which has a part for this.
    pub change: Option<ChangeId>,
}

#[derive(Default)]
pub struct OwedLifts {
    pub users: Vec<Unlifted>,
    /// The device lacks a key for them, which one of those users may have.
    pub await_keys: bool,
}

impl Unlifted {
    /// As in a lift.
    pub fn name(&self) -> (UserId, u64) {
        (self.user, self.joined)
    }
}

impl Refused {
    /// Whether the user has been added, and can read nothing yet.
    pub fn leaves_boards_closed(&self) -> bool {
        self.0.contains(BOARDS_CLOSED)
    }
}

impl Membership {
    /// Returns the id of a new wish for it, if the user is a member.
    pub fn take_over_embargo(
        &mut self,
        host: &mut impl Host,
        group: GroupId,
        user: UserId,
    ) -> Option<(u64, Unlifted)> {
        let joined = self.roster(host, group)?.joined(user)?;
        Some((self.shared.changes.next_id(host), Unlifted { user, joined, change: None }))
    }

    /// Whether the user has been a member ever since.
    pub fn has_stayed(&mut self, host: &mut impl Host, group: GroupId, user: Unlifted) -> bool {
        self.roster(host, group).and_then(|roster| roster.joined(user.user)) == Some(user.joined)
    }

    pub fn post_lift(&mut self, host: &mut impl Host, group: GroupId, record: Bytes, awaiting: &[Unlifted]) {
        self.shared.changes.post(
            host,
            Topic::Lifts(group),
            record,
            awaiting.iter().filter_map(|it| it.change),
        );
    }

    /// Ends the add's part. `abandoned` is left to other admins.
    pub fn end_lifting(
        &mut self,
        host: &mut impl Host,
        group: GroupId,
        change: ChangeId,
        abandoned: Option<Unlifted>,
    ) {
        let part = abandoned.map_or(Part::Done, |Unlifted { user, joined, .. }| Part::PartlyAdded {
            epoch: joined,
            user,
            why: Refused(BOARDS_CLOSED.into()),
        });
        self.shared.events.extend(self.shared.changes.end_part(host, change, part));
        self.resume_wishes(group);
    }
}
