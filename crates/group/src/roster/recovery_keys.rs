//! Whose recovery keys are owed seats. No rule reads this: any member may seat any member's key.

use tessellate_wire::{Set, UserId};

use super::room::ADMINS_SEATS;
use super::{Roster, SeatKind};
use crate::{MAX_SEATS, Role};

/// Rules before version 6 have no room for a key beside every device, so a larger group waits for that version.
const OLDER_ROOM_FOR_KEYS: usize = 1000;

/// Whether the key of a user in this role gets a seat, in a group that has so many others under these rules.
pub fn has_room_for_key(role: Role, rules: u16, seats: usize) -> bool {
    role >= Role::Admin || seats < if rules >= 6 { MAX_SEATS - ADMINS_SEATS } else { OLDER_ROOM_FOR_KEYS }
}

impl Roster {
    /// `coming` seats are on their way.
    pub fn has_room_for_key(&self, role: Role, coming: usize) -> bool {
        has_room_for_key(role, self.oldest_rules(), self.seats.len() + coming)
    }

    pub fn owes_key_a_seat(&self, user: UserId) -> bool {
        self.role(user).is_some_and(|role| self.has_room_for_key(role, 0))
            && !self.seats_of(user).any(|(_, seat)| seat.kind == SeatKind::Recovery)
    }

    /// All for whom [`Self::owes_key_a_seat`] holds.
    pub fn users_with_unseated_keys(&self) -> impl Iterator<Item = (UserId, Role)> {
        let keys = self.seats.values().filter(|seat| seat.kind == SeatKind::Recovery);
        let seated: Set<UserId> = keys.map(|seat| seat.user).collect();
        self.users().filter(move |(user, role)| self.has_room_for_key(*role, 0) && !seated.contains(user))
    }
}
