//! Making a group's first epoch, and having it certified.

use tessellate_consensus::is_certified;
use tessellate_group::{Action, Directory, MAX_INTENT_BYTES_PER_EPOCH, Member, Revocation, Role, Roster};
use tessellate_wire::device::Request;
use tessellate_wire::epoch::{Epoch, EpochRequest};
use tessellate_wire::{Map, Time, UserId, encode};

use super::kept_epochs::keep_epoch;
use super::replica::Replica;
use super::{Context, Goal, Group};
use crate::membership::changes::Part;
use crate::membership::{ChangeId, Error, Lookup, Refused, Status};
use crate::rows::Table;
use crate::timers::{FIRST_RETRY, LONGEST_RETRY};

const ATTEMPTS_PER_RELAY: u32 = 4;

impl Group {
    /// Seats those of `members` that can be seated now, and returns an add for each of the rest. Unless it `seats_key`,
    /// the user's recovery key and other devices are left to an add too, which asks a majority what is revoked.
    pub fn create(
        context: &mut Context,
        title: &str,
        members: &[(Lookup, Role)],
        seats_key: bool,
    ) -> Result<(Group, Vec<Goal>), Error> {
        let (identity, unix_s) = (context.account.identity(), context.host.clock().unix_s);
        let mut actions = vec![context.account.directory.add(Role::Admin, unix_s, context.host.rng())];
        if let [Action::Add { packages, .. }] = &mut actions[..]
            && !seats_key
        {
            packages.clear();
        }
        let (mut offered, mut bytes) = (Map::default(), 0);
        for (lookup, role) in members {
            if let Some(directory) = lookup.directory.get().filter(|found| !found.devices().is_empty())
                && bytes < MAX_INTENT_BYTES_PER_EPOCH
            {
                let add = directory.add(*role, unix_s, context.host.rng());
                bytes += encode(&add).len();
                offered.insert(lookup.user, add.clone());
                actions.push(add);
            }
        }
        let (member, value) = Member::create(identity, actions, unix_s, context.host.rng())
            .map_err(|error| Error::Invalid(error.to_string()))?;
        let is_seated = |user| offered.get(&user).is_some_and(|add| is_whole(add, member.roster()));
        let unseated = members.iter().filter(|(lookup, _)| !is_seated(lookup.user));
        let unseated = unseated.map(|(lookup, role)| Goal::Add { user: lookup.user, role: *role }).collect();

        let mut group = Group::unknown(value.group());
        context.host.rows_mut().put(Table::Genesis.of(&group.id()), &value.to_wire());
        group.replica = Some(Box::new(Replica::new(member, identity)));
        group.summary.info.title = title.into();
        group.summarise(context, Status::Creating);
        Ok((group, unseated))
    }

    pub(super) fn advance_creation(&mut self, context: &mut Context) -> Option<Time> {
        let group = self.id();
        if self.catch_up.retry.fire(context.host, FIRST_RETRY, LONGEST_RETRY) {
            if self.catch_up.retry.calls_for_another_relay(ATTEMPTS_PER_RELAY) {
                context.host.report_stuck();
            }
            let request = EpochRequest::Create(context.host.rows().get(&Table::Genesis.of(&group))?);
            context.host.send_when_durable(Request::Epoch { group, request });
        }
        Some(self.catch_up.retry.at())
    }

    pub(super) fn confirm_creation(&mut self, context: &mut Context, epoch: &Epoch) {
        if is_certified(context.host.federation(), self.id(), epoch)
            && self.load(context.host, context.account).is_some()
        {
            context.host.rows_mut().delete(Table::Genesis.of(&self.id()));
            keep_epoch(context.host, self.id(), epoch);
            self.take_seat(context, context.account.identity().device());
        }
    }

    /// Relays doubt that all who are seated in epoch 0 are still their users' devices.
    pub(super) fn vet_founders(&mut self, context: &mut Context) {
        let group = self.id();
        let roster = self.member(context.host, context.account).map(Member::roster);
        roster.into_iter().flat_map(Roster::users).for_each(|(user, _)| context.lookups.want(user, group));
    }

    /// Gives up a group whose epoch 0 seats a revoked device. Its id is that epoch's hash, so there can be no other.
    pub(super) fn review_creation(&mut self, context: &mut Context, user: UserId, directory: &Directory) {
        let Some(member) = self.member(context.host, context.account) else { return };
        let is_barred = |revocation: &Revocation| member.roster().seats_any_disowned_by(revocation);
        if directory.revocations().iter().any(is_barred) {
            let why = Refused(format!("a device of {user} has been revoked since the group was made"));
            for id in self.wish_ids(|_| true) {
                self.end_wish(context, id, Part::Refused(why.clone()));
            }
            context.host.rows_mut().delete(Table::Genesis.of(&self.id()));
            let info = &mut self.summary_mut().info;
            (info.status, info.role) = (Status::Removed, None);
            self.handle_unseated(context, 0);
        }
    }

    /// Comes after the certificate, so that a Welcome is there when its device asks.
    pub(super) fn invite_founders(&mut self, context: &mut Context, change: Option<ChangeId>) {
        let (group, own_user) = (self.id(), context.account.identity().user());
        let Some(replica) = &self.replica else { return };
        let roster = replica.member.roster();
        for (user, _) in roster.users().filter(|(user, _)| *user != own_user) {
            context.invite(user, roster.revoked_devices(user), group, change);
        }
    }
}

/// Whether every package of the add got its seat.
fn is_whole(add: &Action, roster: &Roster) -> bool {
    matches!(add, Action::Add { packages, .. }
        if packages.iter().all(|package| package.device().and_then(|device| roster.seat(device)).is_some()))
}
