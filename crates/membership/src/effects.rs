//! A change succeeds only if its effect holds, whatever became of the intents and the mail that it took.
//!
//! Each part in a group is checked against the roster as it ends, and each change to the user's devices against the
//! directory.

use tessellate_group::{Action, PackageKind, Roster};
use tessellate_wire::DeviceId;

use super::Refused;
use super::account::Account;
use super::changes::Part;
use super::group::Goal;
use super::refused::{KEY_UNSEATED, NOT_KEPT, REVOKED_BUT, ROLE_STAYS};

impl Goal {
    /// How the part ends instead, if the roster lacks what it was for. The other goals hold once they are committed.
    pub(super) fn shortfall(&self, roster: &Roster, account: &Account) -> Option<Part> {
        let own_role = roster.role(account.identity().user());
        // The role or the new key stands, so the change is not refused.
        let key_unseated = |user| Part::PartlyAdded {
            epoch: roster.epoch(),
            user,
            why: Refused(format!("this user's {KEY_UNSEATED}")),
        };
        match self {
            _ if roster.is_deleted() => None,
            // A link changes no member's role, or a user could undo its demotion with the link that it joined by.
            Goal::Join(link) => {
                let (link, held) = (link.id(), own_role?);
                let is_short = roster.invites().any(|(open, invite)| open == link && invite.role > held);
                is_short.then(|| Part::Refused(Refused(ROLE_STAYS.into())))
            }
            Goal::SeatRecoveryKey(user) => roster.owes_key_a_seat(*user).then(|| key_unseated(*user)),
            Goal::Act(Action::AddDevice(key)) if key.kind == PackageKind::Recovery => {
                let is_owed =
                    roster.has_room_for_key(own_role?, 0) && account.directory.trusts(&key.credential);
                (is_owed && roster.seat(key.device()?).is_none()).then(|| key_unseated(key.credential.user))
            }
            _ => None,
        }
    }
}

impl Account {
    /// Why a revocation that was to keep these devices has not.
    pub(super) fn shortfall(&self, kept: &[DeviceId]) -> Option<Refused> {
        let mut named = self.directory.holders().filter(|held| {
            held.device().is_some_and(|id| kept.contains(&id) && !self.directory.is_handed_over(id))
        });
        let fallen = named.find(|held| self.directory.is_disowned(&held.credential))?.device()?;
        Some(Refused(format!("{fallen} {NOT_KEPT}")))
    }

    /// A revocation cannot be taken back, so the refusal of another of its parts must not hide that it holds.
    pub(super) fn qualify(&self, why: Refused, revoked: DeviceId) -> Refused {
        let mut in_force = self.directory.in_force();
        let holds = in_force
            .any(|(known, is_confirmed)| is_confirmed && known.device == revoked && !known.is_handover());
        if holds && !why.0.starts_with(REVOKED_BUT) { Refused(format!("{REVOKED_BUT} {why}")) } else { why }
    }
}
