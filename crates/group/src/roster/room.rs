//! No member can fill the group with devices of its own, or the roster with ones that it has revoked.
//!
//! A thief can reach any limit that a device can. So from version 5 on, what the recovery key starts has wider ones.

use tessellate_wire::codec::size_of;
use tessellate_wire::limits::MAX_FRAME_BYTES;

use super::{Draft, Roster, Seat};
use crate::revocation::Revoked;
use crate::{KeyPackage, MAX_SEATS, MAX_SEATS_PER_USER, Reason, Role};

/// The last seats are for admins to give, so that a link's holder cannot leave them none by making up users.
pub(super) const ADMINS_SEATS: usize = 500;
/// Revocations stay in the roster for good.
const MAX_REVOKED_DEVICES: usize = 256;
/// With the link codes that those and the seated devices have used up.
const MAX_REVOKED_KEYS: usize = 2 * MAX_REVOKED_DEVICES + MAX_SEATS_PER_USER;
/// Past the limits above, only the holder of the recovery key can add to the list.
const MAX_REVOKED_FOR_RECOVERY: usize = 4096;
/// The rest of a frame is for the epoch's body, in which a path may take 82 bytes a seat.
const MAX_WELCOME_BYTES: usize = MAX_FRAME_BYTES / 8 * 7;
/// A leaf and a parent.
const TREE_BYTES_PER_SEAT: usize = 290;
/// Its secrets in the Welcome, and what the roster notes of its add.
const NEWCOMER_BYTES: usize = 256;
/// Fewer seats fit, whatever their credentials.
const ALWAYS_FITTING_SEATS: usize = 1000;

impl Roster {
    pub(super) fn is_overfull(&self, revoked: &Revoked) -> bool {
        if self.fifth().is_none() {
            return revoked.len() > MAX_REVOKED_DEVICES;
        }
        // A link code's handover spares exactly one device.
        let devices = revoked.iter().filter(|(_, spared)| spared.len() != 1);
        devices.count() > MAX_REVOKED_DEVICES || revoked.len() > MAX_REVOKED_KEYS
    }
}

impl Draft<'_> {
    pub(super) fn max_seats(&self) -> usize {
        if self.rules >= 6 { MAX_SEATS } else { MAX_SEATS / 2 }
    }

    /// Relays would find an epoch invalid whose Welcome fits no frame, and with it the removals that it holds.
    pub(super) fn claim_room_in_welcome(&mut self, seat: &Seat) -> Result<(), Reason> {
        let roster = &self.roster;
        if self.rules < 6 || roster.seats.len() < ALWAYS_FITTING_SEATS {
            return Ok(());
        }
        let so_far = || {
            let filed = roster.past(0..roster.bookmark().filed_epochs).to_bytes().len();
            size_of(roster).saturating_sub(filed) + TREE_BYTES_PER_SEAT * roster.seats.len()
        };
        let claimed = self.welcome_bytes.get_or_insert_with(so_far);
        let bytes = *claimed + size_of(seat) + TREE_BYTES_PER_SEAT + NEWCOMER_BYTES;
        if bytes > MAX_WELCOME_BYTES {
            return Err(Reason::TooLarge);
        }
        *claimed = bytes;
        Ok(())
    }

    pub(super) fn check_room_for_device(&self, package: &KeyPackage) -> Result<(), Reason> {
        let (roster, user) = (&self.roster, package.credential.user);
        let seats = roster.seats_of(user).filter(|(seat, _)| Some(*seat) != package.device()).count();
        let (is_admin, revoked) = (roster.role(user) == Some(Role::Admin), roster.revoked.get(&user));
        let is_crowded = !is_admin && roster.seats.len() >= self.max_seats() - ADMINS_SEATS;
        let is_within_limits = if self.rules >= 5 && package.is_of_recovery_key() {
            is_admin
                || seats < 2 * MAX_SEATS_PER_USER
                    && revoked.is_none_or(|revoked| revoked.len() <= MAX_REVOKED_FOR_RECOVERY)
        } else {
            seats < MAX_SEATS_PER_USER
                && (is_admin || !revoked.is_some_and(|revoked| roster.is_overfull(revoked)))
        };
        if self.rules < 3 || is_within_limits && !is_crowded { Ok(()) } else { Err(Reason::TooLarge) }
    }
}
