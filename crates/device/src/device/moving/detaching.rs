//! The admin's part of a move: making the new group, and naming it in the space.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::{BoardId, GroupId, UserId};

use super::left_behind::closed_versions;
use super::{Device, Stage, Step};
use crate::context::Core;
use crate::device::spaces::is_listable;
use crate::membership::{self, Change, Refused, Role};
use crate::moves::{Detaching, Job};
use crate::{Code, Document, Error, Store};

/// Each change of the space's members costs one.
const MAX_ATTEMPTS: u8 = 16;

impl<S: Store, D: Document> Device<S, D> {
    /// For an admin. Moves a further board to a group of its own, which has the space's owner. With `inherit` it has the
    /// space's members too, and follows their changes. It goes on after a restart, and [`Device::detached_to`] says how
    /// it has ended. For a board that has moved, it brings over whatever the old one has got since.
    pub fn detach_board(&mut self, id: BoardId, inherit: Option<Role>) -> Result<(), Error> {
        self.check_writable(id)?;
        if !self.may_ask_as_admin(id.group) {
            return Err(Error::NotAdmin);
        } else if !is_listable(id.key) {
            return Err(invalid("only a listed board other than the group's first can be detached"));
        } else if inherit == Some(Role::Admin) {
            return Err(invalid("members can inherit only the role of an editor or a viewer"));
        } else if !self.knows_board(id) {
            return Err(Error::NoSuchBoard);
        }
        let moves = &self.core.context.moves;
        let detaching = match (moves.of(id), moves.jobs.get(&id).and_then(|job| job.detaching.as_ref())) {
            (Some(moved), _) if moved.inherit != inherit => return Err(Error::Moved(moved.to)),
            (Some(_), _) => None,
            (None, Some(begun)) if begun.inherit == inherit => return Ok(()),
            (None, Some(_)) => {
                return Err(invalid("the board is being detached already, with another role to inherit"));
            }
            (None, None) => {
                self.core.membership.check_move(&mut self.core.context, id.group)?;
                Some(Detaching { inherit, ..Detaching::default() })
            }
        };
        self.ask_for_last_pass(id);
        let Core { membership, context, .. } = &mut self.core;
        let listed = context.moves.jobs[&id].change;
        let change = listed.unwrap_or_else(|| membership.list_move(context, id));
        let job = context.moves.jobs.get_mut(&id).expect("it has just been asked for");
        (job.change, job.detaching) = (Some(change), detaching.or(job.detaching.take()));
        job.store(&mut context.rows, id);
        context.rows.ticket();
        Ok(())
    }

    /// The new group, once it has saved all of the board. `None` until then: ask again after each turn.
    pub fn detached_to(&self, id: BoardId) -> Result<Option<GroupId>, Error> {
        let moves = &self.core.context.moves;
        match moves.failures.get(&id) {
            _ if moves.jobs.contains_key(&id) => Ok(None),
            Some(error) => Err(error.clone()),
            None => self.moved_to(id).map(Some).ok_or(Error::Interrupted),
        }
    }

    /// Looks at what has come of its changes. `None` if the pass can go on.
    pub(super) fn review_detaching(&mut self, old: BoardId, job: &mut Job) -> Result<Option<Step>, Error> {
        let Some(detaching) = &mut job.detaching else { return Ok(None) };
        let has_changed = !detaching.awaited.is_empty();
        let Some(refusals) = self.take_refusals(detaching) else { return Ok(Some(Step::Wait)) };
        let refusal = refusals.into_iter().find(|why| why.code() != Code::Superseded);
        let context = &mut self.core.context;
        match (context.moves.of(old), refusal) {
            (Some(moved), _) if Some(moved.to) == detaching.to => job.detaching = None,
            (Some(moved), _) => return Err(Error::Moved(moved.to)),
            (None, Some(why)) => return Err(membership::Error::Refused(why).into()),
            (None, None) if !has_changed => return Ok(None),
            (None, None) => {}
        }
        job.store(&mut context.rows, old);
        Ok(Some(Step::To(Stage::Start)))
    }

    /// `None` until its changes have ended. The call reports a refusal or tries again, so none stays listed.
    pub(super) fn take_refusals(&mut self, detaching: &mut Detaching) -> Option<Vec<Refused>> {
        let Core { membership, context, .. } = &mut self.core;
        // A change that is no longer listed has ended long ago, and the rosters show how.
        let outcomes = detaching.awaited.iter().filter_map(|id| membership.change_info(*id));
        let outcomes = outcomes.map(|info| info.outcome.clone()).collect::<Option<Vec<_>>>()?;
        detaching.awaited.drain(..).for_each(|change| membership.dismiss_change(context, change));
        Some(outcomes.into_iter().filter_map(Result::err).collect())
    }

    /// Call it when the old board is synced. Returns whether it has asked for changes.
    pub(super) fn prepare_group(&mut self, old: BoardId, job: &mut Job) -> Result<bool, Error> {
        let Some(detaching) = &mut job.detaching else { return Ok(false) };
        if !self.is_admin_of(old.group) {
            return Err(Error::NotAdmin);
        } else if self.boards[&old].state().is_some_and(|state| !state.subdocuments().is_empty()) {
            return Err(invalid("a board with subdocuments cannot be detached"));
        } else if detaching.to.is_none() && self.has_closed_versions(old) {
            return Err(closed_versions());
        }
        let changes = match detaching.to {
            // It comes first, so that every Welcome says so.
            Some(to) if !self.core.membership.has_adopted(&mut self.core.context, to, old) => {
                detaching.awaited.push(self.core.membership.adopt(&mut self.core.context, to, old)?);
                Vec::new()
            }
            Some(to) => Vec::from_iter(
                self.changes_for(old, to, detaching, &mut job.taken_out).into_iter().map(|it| (to, it)),
            ),
            None => {
                let title = self.title_of(old);
                let (to, created) = self.core.membership.create_group(&mut self.core.context, &title)?;
                (detaching.to, detaching.awaited) = (Some(to), vec![created]);
                Vec::new()
            }
        };
        for (to, change) in changes {
            detaching.awaited.push(self.core.membership.change(&mut self.core.context, to, change)?);
        }
        if let Some(to) = detaching.to.filter(|_| detaching.awaited.is_empty() && detaching.inherit.is_some())
        {
            let roles = detaching.members.clone().into_iter().chain([(self.user(), Role::Admin)]).collect();
            detaching.awaited.extend(self.core.membership.start_inheriting(
                &mut self.core.context,
                to,
                &roles,
            )?);
        }
        if detaching.awaited.is_empty() {
            return Ok(false);
        }
        detaching.count_attempt()?;
        job.store(&mut self.core.context.rows, old);
        Ok(true)
    }

    /// Call it when a pass is saved, and nothing is left for another.
    pub(super) fn finish_detaching(&mut self, old: BoardId, job: &mut Job) -> Result<Step, Error> {
        let Some((to, detaching)) = job.detaching.as_mut().and_then(|it| Some((it.to?, it))) else {
            return Ok(Step::End);
        };
        if self.wanted_members(old.group, detaching.inherit) != detaching.members || self.lacks_owner(old, to)
        {
            return Ok(Step::To(Stage::Start));
        }
        let (membership, context) = (&mut self.core.membership, &mut self.core.context);
        let members = membership.check_move(context, old.group)?;
        let change = membership.name_move(context, (old.group, old.key), (to, detaching.inherit), members)?;
        detaching.awaited.push(change);
        job.store(&mut context.rows, old);
        Ok(Step::To(Stage::Start))
    }

    /// Those that give the new group the members and the owner that it should have.
    fn changes_for(
        &mut self,
        old: BoardId,
        to: GroupId,
        detaching: &mut Detaching,
        taken_out: &mut BTreeSet<UserId>,
    ) -> Vec<Change> {
        let (wanted, own) = (self.wanted_members(old.group, detaching.inherit), self.user());
        let held = self.core.membership.members(&mut self.core.context, to).into_iter();
        let held = BTreeMap::from_iter(held.filter(|it| it.user != own).map(|it| (it.user, it.role)));
        let mut changes = Vec::from_iter(held.iter().filter_map(|(&user, role)| match wanted.get(&user) {
            None => Some(Change::Remove { user }),
            Some(wanted) => (wanted != role).then_some(Change::SetRole { user, role: *wanted }),
        }));
        if held.len() > detaching.most_members {
            (detaching.most_members, detaching.attempts) = (held.len(), 0);
        }
        // A version is for those who have joined by its epoch, so members come in the order of what they may see.
        let closed = self.count_closed_versions(old);
        let rank = |user: &UserId| closed.get(user).copied().unwrap_or(usize::MAX);
        // One who has gone from the space and come back meanwhile would close versions to all who came with it.
        let joinings = self.core.membership.joinings(&mut self.core.context, to);
        let stayers = held.keys().filter(|user| wanted.contains_key(user) && joinings.contains_key(user));
        let mut latest_first =
            Vec::from_iter(stayers.map(|user| (Reverse(joinings[user]), rank(user), *user)));
        latest_first.sort();
        let mut least = usize::MAX;
        for (_, rank, user) in latest_first {
            changes
                .extend((rank > least && self.owner_of(to) != Some(user)).then_some(Change::Remove { user }));
            least = least.min(rank);
        }
        taken_out.retain(|user| !held.contains_key(user));
        let mut absent = wanted.clone();
        absent.retain(|user, _| {
            let may_come = taken_out.contains(user) || self.owner_of(old.group) == Some(*user);
            !held.contains_key(user)
                && (may_come || !self.core.membership.has_been_in(&mut self.core.context, to, *user))
        });
        taken_out.extend(changes.iter().filter_map(|change| match change {
            Change::Remove { user } => Some(*user),
            _ => None,
        }));
        let next = absent.keys().map(rank).min();
        for role in [Role::Viewer, Role::Editor, Role::Admin] {
            let lacking = absent.iter().filter(|(user, it)| **it == role && Some(rank(user)) == next);
            let users = Vec::from_iter(lacking.map(|(user, _)| *user));
            changes.extend((!users.is_empty()).then_some(Change::Add { users, role }));
        }
        // Only that owner could change it again, so it comes last.
        if changes.is_empty() && self.lacks_owner(old, to) {
            changes.extend(self.owner_of(old.group).map(|user| Change::SetOwner { user }));
        }
        detaching.members = wanted;
        changes
    }

    fn wanted_members(&mut self, space: GroupId, inherit: Option<Role>) -> BTreeMap<UserId, Role> {
        let own = self.user();
        let members = self.core.membership.members(&mut self.core.context, space).into_iter();
        let wanted = members.filter(|it| it.user != own && (it.is_owner || inherit.is_some()));
        wanted.map(|it| (it.user, it.role.inherited(inherit.unwrap_or(Role::Viewer)))).collect()
    }

    fn lacks_owner(&self, old: BoardId, to: GroupId) -> bool {
        self.owner_of(old.group).is_some_and(|owner| self.owner_of(to) != Some(owner))
    }

    fn owner_of(&self, group: GroupId) -> Option<UserId> {
        self.core.membership.group(group)?.owner
    }
}

impl Detaching {
    pub(super) fn count_attempt(&mut self) -> Result<(), Error> {
        self.attempts += 1;
        match self.attempts {
            ..=MAX_ATTEMPTS => Ok(()),
            _ => Err(invalid("the new group could not be given the space's members; try again")),
        }
    }
}

pub(super) fn invalid(reason: &str) -> Error {
    membership::Error::Invalid(reason.into()).into()
}
