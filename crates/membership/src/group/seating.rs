//! Seating those of a member's devices and its recovery key that an add could not.
//!
//! These wishes are parts of another change, which stands whatever comes of them. A device that is left out can still
//! ask for its seat.

use std::collections::BTreeSet;

use tessellate_group::{Action, KeyPackage, PackageKind, Role, Roster};
use tessellate_wire::limits::MAX_RECORD_BYTES;
use tessellate_wire::{DeviceId, UserId, encode};

use super::{Context, Goal, Group};
use crate::ChangeId;

/// Leaves room for the record's header and signature.
const MAX_ACTION_BYTES: usize = MAX_RECORD_BYTES - 1024;

impl Goal {
    /// The user whose directory it is signed from.
    pub(super) fn looks_up(&self) -> Option<UserId> {
        match self {
            Goal::Add { user, .. } | Goal::SeatDevices { user, .. } | Goal::SeatRecoveryKey(user) => {
                Some(*user)
            }
            _ => None,
        }
    }

    fn wants(&self, package: &KeyPackage, roster: &Roster) -> bool {
        let is_wanted = match self {
            Goal::SeatDevices { after, .. } => {
                package.kind != PackageKind::Recovery && package.device() > *after
            }
            _ => package.kind == PackageKind::Recovery,
        };
        is_wanted && package.device().is_some_and(|device| roster.seat(device).is_none())
    }
}

impl Group {
    /// Whoever has made an admin, or replaced its key, may be gone before the key has a seat. So the epoch's committer
    /// sees to that too.
    pub(super) fn seat_admins_keys(&mut self, context: &mut Context) {
        let (own, Some(replica)) = (context.account.identity(), &self.replica) else { return };
        if self.info().committer != Some(own.device()) {
            return;
        }
        let mut lacking: BTreeSet<UserId> = replica.member.roster().admins_without_recovery().collect();
        lacking.remove(&own.user());
        let mut tried = std::mem::replace(&mut self.upkeep.unseated_keys, lacking.clone());
        tried.extend(self.wishes.values().filter_map(|wish| wish.goal.looks_up()));
        for admin in lacking.difference(&tried).copied() {
            self.wish(context, Goal::SeatRecoveryKey(admin), None);
        }
    }

    pub fn is_seating_devices(&self) -> bool {
        self.wishes.values().any(|wish| matches!(wish.goal, Goal::SeatDevices { .. }))
    }

    /// Whether the wish needs a lookup and an intent. `None` until the device has read its own user's directory.
    pub(super) fn is_seating_needed(&mut self, context: &Context, id: u64) -> Option<bool> {
        if !matches!(self.wishes[&id].goal, Goal::SeatDevices { .. } | Goal::SeatRecoveryKey(_)) {
            return Some(true);
        }
        self.load(context.host, context.account)?;
        let roster = self.replica.as_ref()?.member.roster();
        match self.wishes[&id].goal {
            Goal::SeatDevices { user, .. } if user == context.account.identity().user() => {
                let is_unseated = |device: &DeviceId| roster.seat(*device).is_none();
                context.is_mail_fresh.then(|| context.account.directory.devices().iter().any(is_unseated))
            }
            Goal::SeatRecoveryKey(user) => Some(roster.admins_without_recovery().any(|admin| admin == user)),
            ref goal => Some(goal.looks_up().is_some_and(|user| roster.role(user).is_some())),
        }
    }

    /// The add that seats what the wish is for, once its user has been looked up. `None` if all have their seats.
    pub(super) fn seating_action(&mut self, context: &mut Context, id: u64, unix_s: u64) -> Option<Action> {
        let (wish, roster) = (&self.wishes[&id], self.replica.as_ref()?.member.roster());
        let user = wish.goal.looks_up()?;
        let mut action = self.directories.get(&user)?.0.add(roster.role(user)?, unix_s, context.host.rng());
        let Action::Add { packages, .. } = &mut action else { return None };
        packages.retain(|package| wish.goal.wants(package, roster));
        // Only an admin may add, but any member may seat a key that vouches for itself.
        if matches!(wish.goal, Goal::SeatRecoveryKey(_)) && self.info().role != Some(Role::Admin) {
            return packages.pop().map(Action::AddDevice);
        }
        (!packages.is_empty()).then(|| self.fit_to_record(context, action, self.wishes[&id].change))
    }

    /// Leaves the devices that do not fit to another wish. They are in order of their ids.
    pub(super) fn fit_to_record(
        &mut self,
        context: &mut Context,
        mut add: Action,
        change: Option<ChangeId>,
    ) -> Action {
        let mut excess = encode(&add).len().saturating_sub(MAX_ACTION_BYTES);
        if let Action::Add { user, packages, .. } = &mut add
            && excess > 0
        {
            let recovery = packages.pop_if(|package| package.kind == PackageKind::Recovery);
            while excess > 0 && packages.len() > 1 {
                excess = excess.saturating_sub(packages.pop().map_or(0, |package| encode(&package).len()));
            }
            let after = packages.last().and_then(KeyPackage::device);
            packages.extend(recovery);
            self.wish(context, Goal::SeatDevices { user: *user, after }, change);
        }
        add
    }
}
