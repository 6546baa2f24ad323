//! What the group of a detached board inherits from the space that it follows.
//!
//! Its rules cannot read the space's roster, since two cells would then depend on each other. So an admin tells it the
//! roles that the space gives, and the roster works out what is *due*. Any admin can then ask for that with plain
//! changes, and whatever else those change counts as made by hand.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessellate_wire::{DeviceId, UserId};

use super::sorted::SortedMap;
use super::{Draft, Roster, Subject};
use crate::{Action, MAX_SEATS, Reason, Role};

/// So many fit a record.
pub const MAX_ROLES_PER_INHERIT: usize = 1024;

/// When the space gave the roles that an [`Action::Inherit`] names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AsOf {
    /// Like `Start`, with more to come.
    PartOfStart,
    /// When the group began to follow. Nothing becomes due.
    Start,
    /// In this epoch of the space.
    Epoch(u64),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inheritance {
    as_of: Option<AsOf>,
    roles: SortedMap<UserId, Role>,
    /// `None` stands for a removal.
    due: SortedMap<UserId, Option<Role>>,
    /// The users whom an admin has given less than they inherit. The space gives them nothing more.
    lowered: BTreeSet<UserId>,
}

/// The role here of a user who has `held`, once what it inherits has gone from `was` to `now`. What the space takes
/// away always goes. What it gives comes only to those who had all that they inherited.
pub fn role_after(held: Option<Role>, was: Option<Role>, now: Option<Role>) -> Option<Role> {
    match () {
        () if now < was => held.min(now),
        () if now > was && held >= was => held.max(now),
        () => held,
    }
}

impl Inheritance {
    /// `None` until it has a whole start.
    pub fn as_of(&self) -> Option<AsOf> {
        self.as_of.filter(|as_of| *as_of >= AsOf::Start)
    }

    pub fn inherited(&self, user: UserId) -> Option<Role> {
        self.roles.get(&user).copied()
    }

    pub fn is_lowered(&self, user: UserId) -> bool {
        self.lowered.contains(&user)
    }

    /// Those who inherit a role, or for whom something is due. Some come twice.
    pub fn users(&self) -> impl Iterator<Item = UserId> {
        self.roles.keys().chain(self.due.keys()).copied()
    }

    /// The role that a user with `held` should have.
    pub fn due(&self, user: UserId, held: Option<Role>) -> Option<Role> {
        self.due.get(&user).copied().unwrap_or(held)
    }

    /// The same if it inherits `now`.
    pub fn due_with(&self, user: UserId, held: Option<Role>, now: Option<Role>) -> Option<Role> {
        let held = self.due(user, held);
        let role = role_after(held, self.inherited(user), now);
        if self.lowered.contains(&user) { role.min(held) } else { role }
    }
}

impl Roster {
    /// `None` under rules before version 7.
    pub fn inheritance(&self) -> Option<&Inheritance> {
        Some(&self.seventh()?.inheritance)
    }

    /// The first epoch that could have had one.
    pub fn inherits_since(&self) -> Option<u64> {
        Some(self.seventh()?.since)
    }
}

impl Draft<'_> {
    pub(super) fn inherit(
        &mut self,
        author: DeviceId,
        as_of: AsOf,
        roles: &[(UserId, Option<Role>)],
        offboarded: &[UserId],
    ) -> Result<(), Reason> {
        self.roster.authorise(author, Role::Admin)?;
        let known = self.roster.inheritance().filter(|_| self.roster.origin().is_some());
        let mut next = known.ok_or(Reason::NotAllowed)?.clone();
        let is_start = as_of <= AsOf::Start;
        if next.as_of > Some(as_of.max(AsOf::Start)) || !is_start && next.as_of().is_none() {
            return Err(Reason::Superseded);
        }
        let mut taken_back = Vec::new();
        for &(user, now) in roles {
            let held = self.roster.role(user);
            let (was_due, due) =
                (next.due(user, held), if is_start { held } else { next.due_with(user, held, now) });
            taken_back.extend((was_due > held && due < was_due).then_some((user, held)));
            next.due.remove(&user);
            next.due.extend((due != held).then_some((user, due)));
            next.roles.remove(&user);
            next.roles.extend(now.map(|role| (user, role)));
            if is_start && held < now {
                next.lowered.insert(user);
            } else if is_start {
                next.lowered.remove(&user);
            }
        }
        if roles.len() > MAX_ROLES_PER_INHERIT || next.roles.len() > 2 * MAX_SEATS {
            return Err(Reason::TooLarge);
        }
        offboarded.iter().for_each(|user| _ = next.lowered.remove(user));
        next.as_of = next.as_of.max(Some(as_of));
        *self.inheritance_mut().expect("it has been read") = next;
        // Another device may have asked for what was due, and that must now give way.
        for (user, held) in taken_back {
            if held.is_none() {
                self.roster.removed_in.insert(user, self.before.epochs);
            }
            self.note_change(held.map_or(Subject::Removal(user), |_| Subject::Role(user)));
        }
        Ok(())
    }

    /// Call it after each action that has taken effect.
    pub(super) fn settle_inheritance(&mut self, action: &Action) {
        if self.roster.origin().is_none() || matches!(action, Action::Inherit { .. }) {
            return;
        }
        for subject in self.changed.clone() {
            let (Subject::Admission(user) | Subject::Removal(user) | Subject::Role(user)) = subject else {
                continue;
            };
            let (before, role) = (self.before.role(user), self.roster.role(user));
            let Some(inheritance) = self.inheritance_mut() else { return };
            let due = inheritance.due.get(&user).copied();
            // Only its being done ends the loss of a right, or the user could fend that off.
            if due.is_some_and(|due| due >= role || due >= before) {
                inheritance.due.remove(&user);
            }
            let is_by_hand = due != Some(role) && !matches!(action, Action::Leave);
            if is_by_hand && role < inheritance.inherited(user) && inheritance.lowered.len() < 2 * MAX_SEATS {
                inheritance.lowered.insert(user);
            } else if is_by_hand && role.is_some() && role >= inheritance.inherited(user) {
                inheritance.lowered.remove(&user);
            }
        }
    }

    fn inheritance_mut(&mut self) -> Option<&mut Inheritance> {
        Some(&mut self.roster.standing.seventh.as_mut()?.inheritance)
    }
}
