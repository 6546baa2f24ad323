//! A change that was refused alters no roster, and nor does a backup of one that has ended. A removal that is done holds.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_device::membership::{Change, Role};
use tessellate_wire::{BoardId, GroupId, Map, UserId};

use super::{Ask, Call, End, Harm, History, moved_to};
use crate::World;

/// All that changes decide, as members show it at rest.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fact {
    Seat { group: GroupId, user: UserId, role: Role, is_owner: bool },
    Purged(BoardId),
    Ended(UserId),
}

pub(super) struct Rosters {
    groups: Vec<GroupId>,
    facts: BTreeSet<Fact>,
}

impl Rosters {
    pub fn read(world: &mut World) -> Rosters {
        let (mut groups, mut facts) = (Vec::new(), BTreeSet::new());
        for group in world.checks.epochs.groups() {
            let Some(&member) = world.members(group).first() else { continue };
            let members = world.act(member, |core| core.with_membership(|it, host| it.members(host, group)));
            let seat = |it: tessellate_device::membership::MemberInfo| Fact::Seat {
                group,
                user: it.user,
                role: it.role,
                is_owner: it.is_owner,
            };
            facts.extend(members.into_iter().map(seat));
            let doomed = world.checks.doomed.range(group.boards()).copied();
            facts.extend(doomed.filter(|board| world.device(member).is_purged(*board)).map(Fact::Purged));
            groups.push(group);
        }
        let ended = world.devices().into_iter().filter(|it| world.device(*it).membership().has_ended());
        facts.extend(ended.map(|device| Fact::Ended(world.user(device))));
        Rosters { groups, facts }
    }

    pub fn roles_in(&self, of: GroupId) -> Map<UserId, Role> {
        let role = |fact: &Fact| match *fact {
            Fact::Seat { group, user, role, .. } if group == of => Some((user, role)),
            _ => None,
        };
        self.facts.iter().filter_map(role).collect()
    }
}

impl History {
    /// Each user's place in the space is its first, or one that was asked for and not refused.
    pub(super) fn check_refusals(&mut self, world: &mut World) {
        let roles = Rosters::read(world).roles_in(self.space);
        let users =
            BTreeMap::from_iter(self.first_roles.keys().chain(roles.keys()).map(|it| (*it, roles.get(it))));
        let wrong = users.into_iter().filter(|_| !roles.is_empty()).find_map(|(user, role)| {
            // A group whose last admins delete their accounts gets another.
            let may_inherit = role == Some(&Role::Admin) && self.first_roles.contains_key(&user);
            let asks_for_it = |call: &&Call| {
                may_inherit && call.ask == Ask::DeleteAccount
                    || !matches!(call.ask, Ask::Change(group, _) if group != self.space)
                        && role
                            .map_or(call.shuts_out() == Some(user), |role| call.grants(user) == Some(*role))
            };
            let calls = Vec::from_iter(self.calls.iter().filter(asks_for_it));
            (role != self.first_roles.get(&user)
                && calls.iter().all(|call| self.has_done_nothing(world, call)))
            .then(|| format!("{user:?} has the role {role:?}, which only these asked for: {calls:?}"))
        });
        self.report(Harm::RefusedChangeTakesEffect, wrong);
    }

    /// A change of several groups is refused if it fails in one. A copy of a device may have had another outcome.
    fn has_done_nothing(&self, world: &World, call: &Call) -> bool {
        let has_followers = self.calls.iter().any(|call| matches!(call.ask, Ask::Detach(_, Some(_))));
        let is_copy =
            |other: &_| *other != call.device && world.device_id(*other) == world.device_id(call.device);
        let has_parts = match call.ask {
            Ask::Change(..) => has_followers,
            _ => matches!(call.ask, Ask::Offboard { .. }),
        };
        call.is_refused() && !has_parts && !world.devices().iter().any(is_copy)
    }

    /// In each group that it concerned, and in each that follows the space, whenever that was detached.
    pub(super) fn check_removals(&mut self, world: &mut World) {
        let (rosters, followers) = (Rosters::read(world), self.followers(world));
        let wrong =
            self.calls.iter().filter(|call| matches!(call.end, Some(End::Done(_)))).find_map(|call| {
                let user =
                    call.shuts_out().filter(|user| *user != call.user && !self.may_be_back(*user, call))?;
                // A new owner need not honour what the last one has asked for.
                let has_owner_changed =
                    self.calls.iter().any(|it| matches!(it.ask, Ask::Change(_, Change::SetOwner { .. })));
                let is_of_space = call.scope.contains(&self.space);
                let mut groups = call.scope.iter().chain(followers.iter().filter(|_| is_of_space));
                let left = groups.find(|group| rosters.roles_in(**group).contains_key(&user));
                let left =
                    left.filter(|_| !(has_owner_changed && matches!(call.ask, Ask::Offboard { .. })))?;
                let is_own =
                    *left != self.space && matches!(call.ask, Ask::Change(group, _) if group == *left);
                Some(format!(
                    "its user is {} {left:?} after {call:?}",
                    if is_own { "back in the board's group" } else { "in" }
                ))
            });
        self.report(Harm::RemovalDoesNotHold, wrong);
    }

    /// The remover shows that from the moment that it is told.
    pub(super) fn check_removal_at_its_end(&mut self, world: &mut World, call: usize) {
        let call = &self.calls[call];
        let Ask::Change(group, Change::Remove { user }) = call.ask else { return };
        let boards =
            world.checks.detached.iter().filter(|it| it.group == group && self.is_always_inherited(**it));
        let followers = Vec::from_iter(boards.filter_map(|board| world.device(call.device).moved_to(*board)));
        let lists_user = |group: &GroupId| {
            let members =
                world.act(call.device, |core| core.with_membership(|it, host| it.members(host, *group)));
            world.is_member(call.device, *group) && members.iter().any(|member| member.user == user)
        };
        let left = followers.into_iter().chain([group]).find(lists_user);
        let wrong = left.filter(|_| user != call.user && !self.may_be_back(user, call));
        self.report(
            Harm::RemovalDoesNotHold,
            wrong.map(|left| format!("its user is still in {left:?} after {call:?}")),
        );
    }

    fn followers(&self, world: &World) -> Vec<GroupId> {
        let boards = world.checks.detached.iter().filter(|board| self.is_always_inherited(**board));
        boards.filter_map(|board| moved_to(world, *board)).collect()
    }

    pub(super) fn check_backups(&mut self, world: &mut World) {
        for (backup, waiting) in std::mem::take(&mut self.backups) {
            let original = backup.of;
            let still_waits = |change: &_| {
                world
                    .device(original)
                    .membership()
                    .change_info(*change)
                    .is_some_and(|it| it.outcome.is_none())
            };
            if !world.devices().contains(&original) || waiting.iter().any(still_waits) {
                continue;
            }
            let before = Rosters::read(world);
            let copy = world.start_backup(backup);
            self.come_to_rest(world);
            let mut after = Rosters::read(world).facts;
            // A detach that it begins again founds a group before it finds the board moved.
            after.retain(|fact| !matches!(fact, Fact::Seat { group, .. } if !before.groups.contains(group)));
            let (gone, new) =
                (Vec::from_iter(before.facts.difference(&after)), after.difference(&before.facts));
            let is_held = |call: &&Call| {
                call.device == original && call.change.as_ref().is_some_and(|(id, _)| waiting.contains(id))
            };
            let held = Vec::from_iter(self.calls.iter().filter(is_held).map(|call| (&call.ask, call.end)));
            let what = (after != before.facts).then(|| {
                format!("{copy:?} holds {held:?}, and turns {gone:?} into {:?}", Vec::from_iter(new))
            });
            self.report(Harm::BackupRepeatsChange, what);
        }
    }
}
