//! Seating those of a member's devices and its recovery key that an add could not.
//!
//! These wishes are parts of another change, which stands whatever comes of them. A device that is left out can still
//! ask for its seat.

use std::collections::BTreeMap;

use tessellate_group::{Action, KeyPackage, PackageKind, Role, Roster};
use tessellate_wire::limits::MAX_RECORD_BYTES;
use tessellate_wire::{DeviceId, Set, UserId, encode};

use super::replica::Replica;
use super::{Context, Goal, Group};
use crate::{ChangeId, Status};

/// Leaves room for the record's header and signature.
const MAX_ACTION_BYTES: usize = MAX_RECORD_BYTES - 1024;
/// Each is looked up, and has a wish that every turn looks at.
const KEYS_AT_ONCE: usize = 256;
/// Whoever joins by a link seats its own key next, and is left so many epochs for that.
const OWN_TURN_EPOCHS: u64 = 8;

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
    /// Whoever owes a recovery key its seat may be gone before it has one, or run a release that seated only admins'.
    /// So admins and the epoch's committer see to that too.
    pub(super) fn seat_others_keys(&mut self, context: &mut Context) {
        let (own, is_admin) = (context.account.identity(), self.info().role >= Some(Role::Admin));
        let is_thorough = !self.summary.has_looked_for_keys && !self.upkeep.defers_keys;
        let is_committer = self.info().committer == Some(own.device());
        let (mut has_more, mut is_deferred) = (false, false);
        let is_due = is_admin || is_committer;
        if let Some(roster) = self.replica.as_ref().filter(|_| is_due).map(|replica| replica.member.roster())
        {
            // The others would cost a viewer or an editor its allowance.
            let lacking = roster
                .users_with_unseated_keys()
                .filter(|(_, role)| is_admin && context.settings.seats_every_key || *role >= Role::Admin);
            let mut lacking: BTreeMap<UserId, Role> =
                lacking.filter(|(user, _)| *user != own.user()).collect();
            let busy: Set<UserId> = self.wishes.values().filter_map(|wish| wish.goal.looks_up()).collect();
            let is_left_to_others = !lacking.is_empty() && !is_committer && self.has_many_admins();
            let tried = &mut self.upkeep.unseated_keys;
            tried.retain(|user| lacking.contains_key(user));
            tried.extend(lacking.keys().filter(|user| busy.contains(user)));
            lacking.retain(|user, _| !tried.contains(user));
            if !is_thorough && !lacking.is_empty() {
                let (joinings, owed) = (roster.joinings(), lacking.len());
                let is_new =
                    |user| joinings.get(&user).is_some_and(|at| at + OWN_TURN_EPOCHS > roster.epoch());
                lacking.retain(|user, role| {
                    !is_left_to_others && (is_committer && *role >= Role::Admin || !is_new(*user))
                });
                is_deferred = lacking.len() < owed;
            }
            let batch: Vec<UserId> =
                lacking.keys().copied().take(KEYS_AT_ONCE.saturating_sub(busy.len())).collect();
            has_more = batch.len() < lacking.len();
            tried.extend(&batch);
            batch.into_iter().for_each(|user| self.wish(context, Goal::SeatRecoveryKey(user), None));
        }
        self.upkeep.defers_keys = is_deferred && !has_more;
        let is_done = !has_more && !is_deferred;
        if context.settings.seats_every_key && self.summary.has_looked_for_keys != is_done {
            self.summary_mut().has_looked_for_keys = is_done;
        }
    }

    /// Even for those that it has left to others so far.
    pub fn look_for_keys(&mut self) {
        self.upkeep.defers_keys = false;
        self.upkeep.needs_review |= self.has_yet_to_look_for_keys();
    }

    /// Whether keys may be without seats here.
    pub fn has_yet_to_look_for_keys(&self) -> bool {
        self.info().status == Status::Member && !self.summary.has_looked_for_keys
    }

    pub fn has_room_for_own_key(&mut self, context: &Context) -> bool {
        self.info().role.is_some_and(|role| {
            role >= Role::Admin
                || context.settings.seats_every_key
                    && self
                        .member(context.host, context.account)
                        .is_some_and(|it| it.roster().has_room_for_key(role, 0))
        })
    }

    /// The add of a user who has been looked up. It brings the user's recovery key if the group has room.
    pub(super) fn with_key_if_room(&self, context: &Context, add: Action, role: Role) -> Action {
        let has_room =
            |replica: &Replica| replica.member.roster().has_room_for_key(role, 2 * self.wishes.len());
        let is_owed = context.settings.seats_key_of(role) && self.replica.as_deref().is_none_or(has_room);
        if is_owed { add } else { without_key(add) }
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
            Goal::SeatRecoveryKey(user) => Some(roster.owes_key_a_seat(user)),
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

pub(super) fn without_key(mut add: Action) -> Action {
    if let Action::Add { packages, .. } = &mut add {
        packages.retain(|package| package.kind != PackageKind::Recovery);
    }
    add
}
