//! Making a group's first epoch, and having it certified.

use tessellate_consensus::is_certified;
use tessellate_group::{
    Action, Directory, MAX_INTENT_BYTES_PER_EPOCH, Member, PackageKind, Revocation, Role, Roster,
    has_room_for_key,
};
use tessellate_wire::device::Request;
use tessellate_wire::epoch::{Epoch, EpochRequest};
use tessellate_wire::{Map, Time, UserId, encode};

use super::kept_epochs::keep_epoch;
use super::replica::Replica;
use super::seating::without_key;
use super::{Context, Goal, Group};
use crate::changes::Part;
use crate::refused::REVOKED_SINCE;
use crate::rows::Table;
use crate::timers::FRESH_FOR;
use crate::{ChangeId, Error, Lookup, Refused, Status};
use tessellate_device_base::timers::{FIRST_RETRY, LONGEST_RETRY};

const ATTEMPTS_PER_RELAY: u32 = 4;

/// Whom epoch 0 seats besides the founder and its recovery key. The user's other devices follow in the next.
#[derive(Clone, Copy)]
pub(crate) enum Founders<'a> {
    /// Relays do not check the key, so that its replacement cannot void a board that the app already has.
    Alone,
    /// With the group's owner, who is the founder or among them.
    With(&'a [(Lookup, Role)], Option<UserId>),
}

impl<'a> Founders<'a> {
    pub fn others(self) -> &'a [(Lookup, Role)] {
        match self {
            Founders::Alone => &[],
            Founders::With(members, _) => members,
        }
    }
}

impl Group {
    /// Seats those of the first members that can be seated now, and returns an add for each of the rest.
    pub fn create(
        context: &mut Context,
        title: &str,
        founders: Founders,
    ) -> Result<(Group, Vec<Goal>), Error> {
        let (identity, unix_s) = (context.account.identity(), context.host.clock().unix_s);
        let (members, mut unchecked) = (founders.others(), None);
        let mut actions = vec![context.account.directory.add(Role::Admin, unix_s, context.host.rng())];
        if let [Action::Add { packages, .. }] = &mut actions[..] {
            packages.retain(|package| package.kind == PackageKind::Recovery);
            unchecked = packages.pop_if(|_| matches!(founders, Founders::Alone));
        }
        actions.extend(unchecked.map(Action::AddDevice));
        let (mut offered, mut bytes) = (Map::default(), 0);
        let owner = if let Founders::With(_, owner) = founders { owner } else { None };
        for (lookup, role) in members {
            // An owner may have nothing but its recovery key.
            let is_usable = |found: &&Directory| !found.devices().is_empty() || owner == Some(lookup.user);
            if let Some(directory) = lookup.directory.get().filter(is_usable)
                && bytes < MAX_INTENT_BYTES_PER_EPOCH
            {
                let add = directory.add(*role, unix_s, context.host.rng());
                let has_room = context.settings.seats_key_of(*role)
                    && has_room_for_key(*role, context.rules_in_use(), 2 * members.len());
                let add = if has_room { add } else { without_key(add) };
                bytes += encode(&add).len();
                offered.insert(lookup.user, add.clone());
                actions.push(add);
            }
        }
        actions.extend(owner.map(Action::SetOwner));
        let (member, value) =
            Member::create_under(context.rules_in_use(), identity, actions, unix_s, context.host.rng())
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
        let (group, user) = (self.id(), context.account.identity().user());
        let now = context.host.clock().now;
        let is_answered = self.directories.get(&user).is_some_and(|(_, at)| now - *at < FRESH_FOR);
        if self.is_checking_recovery_key() && !is_answered {
            context.lookups.want(user, group);
            return None;
        }
        if !context.pacing.may_start(group, now) {
            return None;
        }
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

    pub(super) fn is_checking_recovery_key(&self) -> bool {
        self.wishes.values().any(|wish| matches!(wish.goal, Goal::CheckRecoveryKey))
    }

    /// A key that was replaced before the group began may be a thief's, and must open nothing in it. Upkeep takes its
    /// seat away.
    pub(super) fn check_recovery_key(&mut self, context: &mut Context) {
        for id in self.wish_ids(|wish| matches!(wish.goal, Goal::CheckRecoveryKey)) {
            let Some(roster) = self.member(context.host, context.account).map(Member::roster) else { return };
            let is_barred =
                |known: &Revocation| known.replaces_recovery_key() && roster.seats_any_disowned_by(known);
            if !context.account.directory.revocations().iter().any(is_barred) {
                self.end_wish(context, id, Part::Done);
            }
        }
    }

    /// Relays doubt that all who are seated in epoch 0 are still their users' devices.
    pub(super) fn vet_founders(&mut self, context: &mut Context) {
        let group = self.id();
        let roster = self.member(context.host, context.account).map(Member::roster);
        roster.into_iter().flat_map(Roster::users).for_each(|(user, _)| context.lookups.want(user, group));
    }

    /// Gives up a group whose epoch 0 seats a revoked device. Its id is that epoch's hash, so there can be no other.
    pub(super) fn review_creation(&mut self, context: &mut Context, user: UserId, directory: Directory) {
        let is_alone = self.is_checking_recovery_key();
        let Some(member) = self.member(context.host, context.account) else { return };
        let is_barred = |revocation: &Revocation| match is_alone {
            true => revocation.disowns(&member.identity().credential),
            false => member.roster().seats_any_disowned_by(revocation),
        };
        if !directory.revocations().iter().any(is_barred) {
            self.directories.extend(is_alone.then_some((user, (directory, context.host.clock().now))));
        } else {
            let why = Refused(format!("a device of {user} {REVOKED_SINCE}"));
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
