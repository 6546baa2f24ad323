//! What the app can ask for. A change is kept until it has an outcome, across restarts and while offline.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use tessellate_group::{Action, MAX_BOARDS_PER_PURGE, MAX_NAME_BYTES, MAX_SEATS, MAX_TITLE_BYTES};
use tessellate_wire::device::Request;
use tessellate_wire::epoch::EpochRequest;
use tessellate_wire::{BoardKey, GroupId, UserId};

use super::group::{Founders, Goal, Group};
use super::{Asked, Change, ChangeId, Error, Host, InviteLink, LinkTerms, Lookup, Membership, Role, Status};

const LINK_LIFE: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_hours(36_525 * 24);

impl Membership {
    /// The board can be edited at once. The change ends when the relays have certified the group.
    /// Only a revocation of this device can void it.
    pub fn create_group(&mut self, host: &mut impl Host, title: &str) -> Result<(GroupId, ChangeId), Error> {
        self.found_group(host, title, Founders::Alone)
    }

    /// For [`Self::create_group_with`].
    pub fn look_up(&mut self, user: UserId) -> Lookup {
        self.shared.lookups.want_for_app(user)
    }

    /// Users whose lookups are answered are members from epoch 0 on, which takes one round of votes.
    /// The others are added afterwards, as part of the same change. It is refused if one of those first seats is
    /// revoked before the vote, so keep the group from the app while it is [`Status::Creating`].
    pub fn create_group_with(
        &mut self,
        host: &mut impl Host,
        title: &str,
        members: &[(Lookup, Role)],
    ) -> Result<(GroupId, ChangeId), Error> {
        self.found_group(host, title, Founders::With(members, None))
    }

    pub(super) fn found_group(
        &mut self,
        host: &mut impl Host,
        title: &str,
        founders: Founders,
    ) -> Result<(GroupId, ChangeId), Error> {
        let members = founders.others();
        check_title(title)?;
        if self.is_revoked() {
            return Err(Error::Invalid(self.standing().to_string()));
        }
        let mut named = BTreeSet::from([self.identity().user()]);
        if members.len() >= MAX_SEATS || !members.iter().all(|(lookup, _)| named.insert(lookup.user)) {
            return Err(Error::Invalid(format!("name fewer than {MAX_SEATS} other users, each once")));
        }
        let context = &mut self.shared.with(host);
        let (mut group, unseated) = Group::create(context, title, founders)?;
        let id = group.id();
        let change = context.changes.start(context.host, Some(id), Asked::CreateGroup);
        group.wish(context, Goal::Create, Some(change));
        let user = context.account.identity().user();
        if context.account.directory.recovery_package().is_some() {
            if matches!(founders, Founders::Alone) {
                group.wish(context, Goal::CheckRecoveryKey, Some(change));
            }
            group.wish(context, Goal::SeatDevices { user, after: None }, Some(change));
            context.invite_own_user(id, Some(change));
        } else {
            // The device has yet to read its directory. This add seats the key and the other devices, and invites them.
            group.wish(context, Goal::Add { user, role: Role::Admin }, Some(change));
        }
        if !title.is_empty() {
            group.wish(context, Goal::SetTitle(title.into()), Some(change));
        }
        unseated.into_iter().for_each(|goal| group.wish(context, goal, Some(change)));
        self.groups.insert(group);
        Ok((id, change))
    }

    /// Changes that concern the same user take effect in the order of the calls.
    pub fn change(
        &mut self,
        host: &mut impl Host,
        group: GroupId,
        change: Change,
    ) -> Result<ChangeId, Error> {
        let change = match change {
            Change::Remove { user } | Change::RemoveKeepingLinks { user }
                if user == self.identity().user() =>
            {
                Change::Leave
            }
            change => change,
        };
        let asked = Asked::Change(change.clone());
        let goal = match change {
            Change::Add { users, role } => {
                let users: BTreeSet<_> = users.into_iter().collect();
                if !(1..=MAX_SEATS).contains(&users.len()) {
                    return Err(Error::Invalid(format!("an add must name 1 to {MAX_SEATS} users")));
                }
                if users.iter().all(|user| *user == self.identity().user()) {
                    return Err(Error::Invalid("a user cannot add itself".into()));
                }
                return self.pursue(
                    host,
                    group,
                    asked,
                    users.into_iter().map(|user| Goal::Add { user, role }),
                );
            }
            Change::RemoveKeepingLinks { user } => Goal::Act(Action::RemoveUserKeepingLinks(user)),
            Change::Remove { user } => Goal::Act(Action::RemoveUser(user)),
            Change::SetRole { user, role: role @ Role::Admin } => {
                // The user's own devices may be lost already.
                let goals = [Goal::Act(Action::SetRole { user, role }), Goal::SeatRecoveryKey(user)];
                return self.pursue(host, group, asked, goals);
            }
            Change::SetRole { user, role } => Goal::Act(Action::SetRole { user, role }),
            // The user's other devices could read it, and the deletion would wait for it.
            Change::SetTitle { .. } | Change::SetName { .. } if self.ending.is_some() => {
                return Err(Error::Invalid("this user's account is being deleted".into()));
            }
            Change::SetTitle { title } => check_title(&title).map(|()| Goal::SetTitle(title))?,
            Change::SetName { name } if name.len() > MAX_NAME_BYTES => {
                return Err(Error::Invalid(format!("a name may be {MAX_NAME_BYTES} bytes long at most")));
            }
            Change::SetName { name } => Goal::SetName(name),
            Change::Rotate => Goal::Rotate,
            Change::RevokeInvite { invite } => Goal::Act(Action::RevokeInvite(invite)),
            Change::Leave => Goal::Act(Action::Leave),
            Change::Delete => Goal::Act(Action::Delete),
            Change::Undelete => self.check_undeletion(group).map(|()| Goal::Act(Action::Undelete))?,
            Change::SetOwner { user } => {
                let goals = self.goals_for_owner(host, group, user)?;
                return self.pursue(host, group, asked, goals);
            }
        };
        self.pursue(host, group, asked, [goal])
    }

    /// The caller has checked the boards, and says which are in the trash. With none, the change ends at once.
    pub fn purge_boards(
        &mut self,
        host: &mut impl Host,
        group: GroupId,
        boards: &[BoardKey],
        trashed: &[BoardKey],
    ) -> Result<ChangeId, Error> {
        self.check_rules_for(host, &Action::Purge(Vec::new()), "a board can be purged")?;
        if self.group(group).and_then(|info| info.owner).is_some_and(|owner| owner != self.identity().user())
        {
            return Err(super::Refused::from(tessellate_group::Reason::NotOwner).into());
        }
        let parts = boards.chunks(MAX_BOARDS_PER_PURGE).chain(boards.is_empty().then_some(boards));
        let goals = parts.map(|part| Goal::Act(Action::Purge(part.into())));
        let change = self.pursue(host, group, Asked::PurgeBoards { count: boards.len() }, goals)?;
        if let Some(group) = self.groups.touch(group) {
            // A repeated call must not erase a board that the waiting one would spare.
            let bound = BTreeSet::from_iter(group.bound_to_trash().chain(trashed.iter().copied()));
            let trashed = Vec::from_iter(boards.iter().copied().filter(|key| bound.contains(key)));
            group.bind_to_trash(host, change, &trashed);
        }
        Ok(change)
    }

    /// Lets the group take up this release's rules, though that leaves [`Self::devices_behind`].
    pub fn accept_newest_rules(&mut self, host: &mut impl Host, group: GroupId) -> Result<ChangeId, Error> {
        let goal = Goal::Act(Action::AcceptRules(self.shared.settings.newest_rules));
        self.pursue(host, group, Asked::AcceptNewestRules, [goal])
    }

    /// The link works once the change has committed. `valid_for` counts from when the device is next online.
    pub fn create_invite(
        &mut self,
        host: &mut impl Host,
        group: GroupId,
        role: Role,
        valid_for: Duration,
    ) -> Result<(InviteLink, ChangeId), Error> {
        self.create_invite_with(host, group, role, valid_for, LinkTerms::default())
    }

    pub fn create_invite_with(
        &mut self,
        host: &mut impl Host,
        group: GroupId,
        role: Role,
        valid_for: Duration,
        terms: LinkTerms,
    ) -> Result<(InviteLink, ChangeId), Error> {
        if terms.uses == Some(0) {
            return Err(Error::Invalid("an invite link must have at least one use".into()));
        }
        if !LINK_LIFE.contains(&valid_for) {
            return Err(Error::Invalid(
                "an invite link must be valid for between a second and 100 years".into(),
            ));
        }
        let (link, action) =
            match self.groups.consult(group).and_then(|held| held.member(host, &self.shared.account)) {
                Some(maker) => InviteLink::create_by(maker, role, host.rng()),
                None => InviteLink::create(group, role, None, host.rng()),
            };
        let (action, valid_for_s) = (terms.apply_to(action), valid_for.as_secs());
        let asked = Asked::CreateInvite { invite: link.id(), role, valid_for_s };
        let change = self.pursue(host, group, asked, [Goal::Invite { action, valid_for_s }])?;
        self.keep_link(host, &link);
        Ok((link, change))
    }

    /// Needs no member to be online.
    pub fn accept_invite(&mut self, host: &mut impl Host, link: &InviteLink) -> Result<ChangeId, Error> {
        let group = self.groups.touch_or_add(link.group);
        if group.info().status == Status::Forked {
            return Err(Error::Forked);
        }
        let context = &mut self.shared.with(host);
        let change = context.changes.start(context.host, Some(link.group), Asked::Join);
        group.wish(context, Goal::Join(link.clone()), Some(change));
        Ok(change)
    }

    /// Joins the group if the device has been added to it, and commits the intents that are waiting.
    /// [`Self::is_settled`] says when that is done.
    pub fn sync(&mut self, _host: &mut impl Host, group: GroupId) {
        let group = self.groups.touch_or_add(group);
        group.was_asked_to_sync = true;
        group.sync();
    }

    /// Relays have lost records, and may since have certified another epoch in place of the device's newest.
    pub fn compare_epoch(&mut self, host: &mut impl Host, group: GroupId) {
        self.groups.touch(group).into_iter().for_each(|group| group.fetch_own_epoch(host));
    }

    pub fn resume_wishes(&mut self, group: GroupId) {
        self.groups.touch(group);
    }

    /// Whether the device is out of the group, or relays say that its user was out before it could join.
    pub fn is_over(&self, group: GroupId) -> bool {
        self.groups.get(group).is_none_or(|group| {
            matches!(group.shown().status, Status::Removed | Status::Deleted) || group.is_invited_in_vain()
        })
    }

    /// Forgets a group that the device has left, or that was deleted. The caller erases its rows.
    pub fn clear_group(&mut self, host: &mut impl Host, group: GroupId) -> Result<(), Error> {
        if self.group(group).is_none() {
            return Ok(());
        }
        if !self.is_over(group) || self.shared.changes.count_in(group) > 0 {
            return Err(Error::Invalid("only a group that was left or deleted can be cleared".into()));
        }
        self.groups.touch(group).into_iter().for_each(|group| group.clear(host, &self.shared.account));
        let ended: Vec<_> =
            self.changes().filter(|info| info.group == Some(group)).map(|info| info.id).collect();
        ended.into_iter().for_each(|change| self.dismiss_change(host, change));
        Ok(())
    }

    /// Answered by [`super::Event::Enforced`], if the relay can be reached.
    pub fn ask_enforced(&mut self, host: &mut impl Host, group: GroupId, epoch: u64) {
        host.send(Request::Epoch { group, request: EpochRequest::AskEnforced { epoch } });
    }

    pub(super) fn pursue(
        &mut self,
        host: &mut dyn Host,
        id: GroupId,
        asked: Asked,
        goals: impl IntoIterator<Item = Goal>,
    ) -> Result<ChangeId, Error> {
        // Its seat may outlast its user.
        let has_ended = self.has_ended();
        let group = self.groups.touch(id).filter(|_| !has_ended).ok_or(Error::NotMember)?;
        if !group.is_seated() || group.is_kept() && asked != Asked::Change(Change::Undelete) {
            return Err(if group.info().status == Status::Forked { Error::Forked } else { Error::NotMember });
        }
        let context = &mut self.shared.with(host);
        let change = context.changes.start(context.host, Some(id), asked);
        goals.into_iter().for_each(|goal| group.wish(context, goal, Some(change)));
        Ok(change)
    }
}

pub fn check_title(title: &str) -> Result<(), Error> {
    if title.len() > MAX_TITLE_BYTES {
        return Err(Error::Invalid(format!("a title may be {MAX_TITLE_BYTES} bytes long at most")));
    }
    Ok(())
}
