//! What the app and the boards can ask. Questions that take no host are answered from memory.

use std::collections::BTreeMap;

use tessellate_group::{Role, Roster, SeatKind, WriteRight};
use tessellate_wire::{DeviceId, GroupId, UserId};

use super::account::Account;
use super::group::Group;
use super::{
    Asked, Authority, Change, ChangeId, ContentKey, GroupInfo, Host, InviteInfo, MemberInfo, Membership,
    Shared,
};

impl Membership {
    /// A new device reads the invitations to groups that its user left long ago. Each is listed as
    /// [`Status::Joining`](super::Status::Joining) only until relays deny it.
    pub fn groups(&self) -> impl Iterator<Item = &GroupInfo> {
        self.groups
            .iter()
            .filter(|group| !group.is_cleared() && !group.is_invited_in_vain())
            .map(Group::shown)
    }

    /// The groups to show a person: without invitations that no relay has borne out yet.
    pub fn confirmed_groups(&self) -> impl Iterator<Item = &GroupInfo> {
        self.groups.iter().filter(|group| !group.is_cleared() && !group.is_only_invited()).map(Group::shown)
    }

    /// While it stays the same, so do the groups. A driver then need not compare thousands after each keystroke.
    pub fn groups_stamp(&self) -> (u64, usize) {
        self.groups.stamp()
    }

    pub fn is_cleared(&self, group: GroupId) -> bool {
        self.groups.get(group).is_some_and(Group::is_cleared)
    }

    pub fn group(&self, group: GroupId) -> Option<&GroupInfo> {
        self.groups.get(group).map(Group::shown)
    }

    pub fn members(&mut self, host: &mut impl Host, group: GroupId) -> Vec<MemberInfo> {
        let member = self.groups.consult(group).and_then(|group| group.member(host, &self.shared.account));
        let Some(member) = member else { return Vec::new() };
        let (roster, name_of) = (member.roster(), |user| member.name_of(user).unwrap_or_default());
        let mut members: BTreeMap<UserId, MemberInfo> = roster
            .users()
            .map(|(user, role)| {
                let is_owner = roster.owner() == Some(user);
                (user, MemberInfo { user, role, is_owner, devices: Vec::new(), name: name_of(user) })
            })
            .collect();
        for (device, seat) in roster.seats().filter(|(_, seat)| seat.kind == SeatKind::Device) {
            members.entry(seat.user).and_modify(|member| member.devices.push(device));
        }
        members.into_values().collect()
    }

    /// How many devices the group has, or `limit` if that is fewer.
    pub fn count_devices(&mut self, host: &mut impl Host, group: GroupId, limit: usize) -> usize {
        let seats = self.roster(host, group).into_iter().flat_map(Roster::seats);
        seats.filter(|(_, seat)| seat.kind == SeatKind::Device).take(limit).count()
    }

    pub fn invites(&mut self, host: &mut impl Host, group: GroupId) -> Vec<InviteInfo> {
        let (date, Some(roster)) = (host.date(), self.roster(host, group)) else { return Vec::new() };
        let open = (roster.invites()).filter(|(link, held)| {
            !roster.is_used_up(*link) && date.is_none_or(|date| !held.has_expired(date))
        });
        let described = open.map(|(invite, held)| InviteInfo {
            invite,
            role: held.role,
            expires_unix_s: held.expires_unix_s.unwrap_or(u64::MAX),
            terms: roster.terms_of(invite),
        });
        described.collect()
    }

    /// The devices that have yet to say that they can follow this release's rules.
    pub fn devices_behind(&mut self, host: &mut impl Host, group: GroupId) -> Vec<DeviceId> {
        let rules = self.shared.settings.newest_rules;
        self.roster(host, group).into_iter().flat_map(|roster| roster.devices_behind(rules)).collect()
    }

    /// Whether no device of release 0.7 can write to the group any more.
    pub fn is_on_sixth_rules(&mut self, host: &mut impl Host, group: GroupId) -> bool {
        self.roster(host, group).is_some_and(Roster::is_on_sixth)
    }

    /// Whether the group may hold blobs whose ids bind less than 256 bits of their content.
    pub fn takes_short_blob_ids(&mut self, host: &mut impl Host, group: GroupId) -> bool {
        self.roster(host, group).is_none_or(Roster::predates_long_blob_ids)
    }

    pub fn takes_unchecked_blob_ids(&mut self, host: &mut impl Host, group: GroupId) -> bool {
        self.roster(host, group).is_none_or(Roster::predates_checked_blob_ids)
    }

    /// The user of a device that is in the group, or ever could write to it.
    pub fn user_of(&mut self, host: &mut impl Host, group: GroupId, device: DeviceId) -> Option<UserId> {
        self.roster(host, group)?.user_of(device)
    }

    /// That of its user, if it is a member's device.
    pub fn role_of(&mut self, host: &mut impl Host, group: GroupId, device: DeviceId) -> Option<Role> {
        let roster = self.roster(host, group)?;
        roster.role(roster.seat(device).filter(|seat| seat.kind == SeatKind::Device)?.user)
    }

    /// The epoch since which this user has been a member.
    pub fn joined(&mut self, host: &mut impl Host, group: GroupId) -> Option<u64> {
        let user = self.identity().user();
        self.roster(host, group)?.joined(user)
    }

    /// The same of the user who has joined last.
    pub fn last_joined(&mut self, host: &mut impl Host, group: GroupId) -> Option<u64> {
        self.roster(host, group)?.joinings().into_values().max()
    }

    /// Whether a backup's reset has skipped keys that the device has not found since.
    pub fn lacks_keys(&self, group: GroupId) -> bool {
        self.groups.get(group).is_some_and(|group| group.is_wanting())
    }

    /// The date of the oldest key in a seat. The group is no younger.
    pub fn oldest_key_s(&mut self, host: &mut impl Host, group: GroupId) -> Option<u64> {
        self.roster(host, group)?.seats().map(|(_, seat)| seat.keyed_unix_s).filter(|date| *date > 0).min()
    }

    /// The epoch that gave the device its present seat.
    pub fn seated_in(&mut self, host: &mut impl Host, group: GroupId, device: DeviceId) -> Option<u64> {
        Some(self.roster(host, group)?.seat(device)?.joined)
    }

    /// If the key is missing, try again after the next [`super::Event::Epoch`].
    pub fn content_key(&mut self, host: &mut impl Host, group: GroupId, epoch: u64) -> Option<ContentKey> {
        if let Some(key) = self.groups.get(group)?.newest_key(epoch) {
            return Some(key);
        }
        self.handle_epoch_heard(host, group, epoch, None);
        self.groups.consult(group)?.member(host, &self.shared.account)?.key(epoch)
    }

    pub fn authority(
        &mut self,
        host: &mut impl Host,
        group: GroupId,
        author: DeviceId,
        epoch: u64,
    ) -> Authority {
        let roster = self.roster(host, group).filter(|roster| epoch <= roster.epoch());
        match roster.map(|roster| roster.write_right(author, epoch)) {
            None => Authority::Unknown,
            Some(WriteRight::Held) => Authority::Holds,
            Some(WriteRight::LostIn(epoch)) => Authority::LostIn(epoch),
            Some(WriteRight::Never) => Authority::Never,
        }
    }

    /// That of what the author has sealed in its latest spell as a writer.
    pub fn latest_authority(&mut self, host: &mut impl Host, group: GroupId, author: DeviceId) -> Authority {
        let Some(roster) = self.roster(host, group) else { return Authority::Unknown };
        match roster.write_right(author, roster.epoch()) {
            WriteRight::Held => Authority::Holds,
            _ => roster.last_loss(author).map_or(Authority::Never, Authority::LostIn),
        }
    }

    /// Whether the device holds the key of the newest epoch that it has heard of.
    pub fn is_current(&self, group: GroupId) -> bool {
        self.groups.get(group).is_some_and(Group::is_current)
    }

    /// Whether it is current, or a majority has denied the only newer epoch that it has heard of.
    /// A founder whose first epoch lacks the recovery key waits for its seat, or nobody else might read what it saves.
    pub fn may_seal(&self, group: GroupId) -> bool {
        self.groups.get(group).is_some_and(|group| {
            let mut own_adds = group.changes_adding(self.identity().user());
            group.may_seal() && !own_adds.any(|change| self.shared.changes.is_creation(change))
        })
    }

    /// Whether the device has asked for a change that may yet take the group's newest key from someone.
    pub fn is_shutting_out(&self, group: GroupId) -> bool {
        self.unsent.values().any(|unsent| !unsent.is_lookup_refused)
            || self.first_replacement().is_some()
            || self.is_ending_in(group) && !self.has_change_behind_edits(group)
            || self.groups.get(group).is_some_and(|group| group.is_shutting_out(self.identity(), true))
            || self.is_closing_follower(group)
    }

    /// The oldest change to the user's devices that is to shut someone out, and that the groups have yet to be told of.
    pub(super) fn first_unsent(&self) -> Option<ChangeId> {
        self.unsent.keys().copied().chain(self.first_replacement()).min()
    }

    /// Of the recovery key. One that waits for a fourth relay is left out, as it is from a sync.
    fn first_replacement(&self) -> Option<ChangeId> {
        let Account { confirming, directory, .. } = &self.shared.account;
        let unsent = self.replacements.keys().copied().filter(|_| !directory.is_voiding());
        unsent.chain(confirming.replacements(directory).filter(|_| !confirming.is_settled(directory))).min()
    }

    /// An account's deletion waits for such a change, and so cannot hold the edits back.
    fn has_change_behind_edits(&self, group: GroupId) -> bool {
        self.changes().filter(|it| it.outcome.is_none()).any(|it| {
            // These write to the groups of detached boards.
            matches!(it.asked, Asked::Detach { .. } | Asked::DetachBoard { .. } | Asked::PurgeBoards { .. })
                || it.group == Some(group)
                    && matches!(
                        it.asked,
                        Asked::CreateGroup
                            | Asked::CreateInvite { .. }
                            | Asked::Change(
                                Change::Add { .. }
                                    | Change::SetRole { .. }
                                    | Change::SetOwner { .. }
                                    | Change::Leave
                            )
                    )
        })
    }

    /// Whether that is so only for changes to the user's devices, which need its directory too.
    pub fn is_only_revoking(&self, group: GroupId) -> bool {
        self.is_shutting_out(group)
            && !self.is_closing_follower(group)
            && !self.groups.get(group).is_some_and(|group| group.is_shutting_out(self.identity(), false))
    }

    /// Whether the device's relay has named a newer epoch in this session.
    pub fn is_offered_epochs(&self, group: GroupId) -> bool {
        self.groups.get(group).is_some_and(Group::is_offered_epochs)
    }

    pub fn awaits_allowance(&self, group: GroupId, unix_s: u64) -> bool {
        self.groups.get(group).is_some_and(|group| group.awaits_allowance(unix_s))
    }

    pub fn is_making_checkpoint(&self) -> bool {
        self.groups.iter().any(Group::is_making_checkpoint)
    }

    /// Whether nothing is waiting: no Welcome, no epoch, no change of this device's, no known intent.
    pub fn is_settled(&self, group: GroupId) -> bool {
        self.is_in_step(group) && self.shared.changes.count_in(group) == 0
    }

    /// Like [`Self::is_settled`], but a request to leave counts as done once relays hold it, as do those behind it.
    pub fn is_in_step(&self, group: GroupId) -> bool {
        let (held, changes) = (self.groups.get(group), self.shared.changes.count_in(group));
        held.is_none_or(Group::is_in_step) && changes <= held.map_or(0, Group::lodged_changes)
    }

    /// Whether the device has yet to join, and has an invitation or a request for a seat that relays have not denied.
    pub fn awaits_seat(&self, group: GroupId) -> bool {
        self.groups.get(group).is_some_and(Group::awaits_seat)
    }

    /// Whether only another member can give the device its seat.
    pub fn awaits_member(&self, group: GroupId) -> bool {
        self.groups.get(group).is_some_and(Group::awaits_member)
    }

    /// Whether the device has read its user's mail from a majority of relays, and its key packages, name, link codes
    /// and revocations are saved, and it has looked for its seat in each group that it was invited back to. That never comes about for a device that [is turned down](Self::standing).
    pub fn is_account_settled(&self) -> bool {
        let Shared { account, changes, unread, .. } = &self.shared;
        let is_named = !account.labels.is_waiting(account.identity().device()) || self.is_revoked();
        unread.is_empty()
            && is_named
            && self.unsent.is_empty()
            && (self.replacements.is_empty() || account.directory.is_voiding())
            && account.codes.unpublished.is_empty()
            && account.confirming.is_settled(&account.directory)
            && !self.is_recovery_in_doubt()
            && account.handing_back.is_idle()
            && !changes.is_posting_to(account.keys_topic())
            && !self.groups.any(Group::is_returning)
    }

    pub(super) fn roster(&mut self, host: &dyn Host, group: GroupId) -> Option<&Roster> {
        Some(self.groups.consult(group)?.member(host, &self.shared.account)?.roster())
    }
}
