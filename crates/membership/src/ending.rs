//! Ending the user's account.
//!
//! The device first leaves every group, since no device of an ended user could. A leave waits for another member, so it
//! takes the user's other devices out by itself. It then has relays confirm a revocation of the whole account, as they
//! would one of a device.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_group::{Action, Revocation, Roster};
use tessellate_wire::{GroupId, UserId};

use super::changes::Part;
use super::group::Group;
use super::{Asked, Change, ChangeId, Error, Host, Lookup, Membership, RecoveryKey, Refused};
use crate::rows::Table;

#[derive(Serialize, Deserialize)]
pub(super) struct Ending {
    revocation: Revocation,
    #[serde(skip)]
    lookup: Option<Lookup>,
    /// The groups that it has looked at since the store was opened, each with whether it has asked to go.
    #[serde(skip)]
    groups: BTreeMap<GroupId, bool>,
    /// Those in which it has asked to take the user's other devices out.
    #[serde(skip)]
    unseated: BTreeSet<GroupId>,
}

impl Ending {
    pub fn load(host: &dyn Host) -> Option<(ChangeId, Ending)> {
        host.rows().all(Table::Ending).into_iter().next()
    }
}

impl Membership {
    /// Leaves every group, deletes those that have no other member, and ends the user for good. It is refused, before
    /// anything has changed, if the user is the last admin of a group with other members. While the change waits, the
    /// same call returns it again.
    pub fn delete_account(&mut self, host: &mut impl Host, key: &RecoveryKey) -> Result<ChangeId, Error> {
        if key.user() != self.identity().user() || !self.has_ended() {
            self.check_key(key)?;
            self.require_active()?;
            self.check_rules_for(host, &Action::Undelete, "an account can be deleted")?;
            // It gets the device into the groups where only the key has a seat.
            self.shared.account.lent_key = Some((key.0.clone(), host.clock().now));
        }
        let mut waiting =
            self.changes().filter(|it| it.outcome.is_none() && it.asked == Asked::DeleteAccount);
        if let Some(change) = waiting.next().map(|it| it.id) {
            return Ok(change);
        }
        drop(waiting);
        let change = self.shared.changes.start(host, None, Asked::DeleteAccount);
        self.shared.changes.add_part(host, change);
        let ending = Ending {
            revocation: Revocation::of_account(&key.0),
            lookup: None,
            groups: BTreeMap::new(),
            unseated: BTreeSet::new(),
        };
        host.rows_mut().put(Table::Ending.of(&change), &ending);
        self.ending = Some((change, ending));
        Ok(change)
    }

    /// Whether the user has deleted its account, as far as the device knows. The device then counts as revoked.
    pub fn has_ended(&self) -> bool {
        self.shared.account.directory.ending().is_some()
    }

    /// A relay says that the user's directory is erased. Only a lookup can prove that.
    pub fn handle_directory_gone(&mut self) {
        let user = self.identity().user();
        if !self.has_ended() {
            self.shared.account.handing_back.doubt(&mut self.shared.lookups, user);
        }
    }

    /// Returns whether there are groups to advance again.
    pub(super) fn advance_ending(&mut self, host: &mut impl Host) -> bool {
        let Some((change, mut ending)) = self.ending.take() else { return false };
        let before = (ending.groups.clone(), ending.unseated.len());
        let part = match self.leave_everything(host, &mut ending) {
            _ if self.has_ended() => Part::Done,
            Ok(false) => {
                let has_asked = ending.groups != before.0 || ending.unseated.len() != before.1;
                self.ending = Some((change, ending));
                return has_asked;
            }
            Ok(true) => {
                let shared = &mut self.shared;
                shared.account.publish_revocation(host, &mut shared.changes, ending.revocation, Some(change));
                Part::Done
            }
            Err(error) => Part::Refused(Refused(error.to_string())),
        };
        self.shared.account.lent_key = None;
        host.rows_mut().delete(Table::Ending.of(&change));
        self.shared.events.extend(self.shared.changes.end_part(host, change, part));
        false
    }

    /// Returns whether the user is out of every group, or relays hold its request to leave.
    fn leave_everything(&mut self, host: &mut impl Host, ending: &mut Ending) -> Result<bool, Error> {
        let (user, key) = (self.identity().user(), &ending.revocation.signer);
        self.require_active()?;
        let is_listed =
            ending.lookup.get_or_insert_with(|| self.shared.lookups.want_for_app(user)).is_answered();
        if !is_listed || !self.shared.is_mail_fresh(host) || self.check_took_over(key).transpose()?.is_none()
        {
            return Ok(false);
        } else if self.shared.account.directory.is_disowned(key) {
            return Err(Error::Invalid(crate::DeviceStanding::KeyReplaced.to_string()));
        }
        let mut is_in_step = true;
        for group in self
            .groups
            .touch_where(|it| it.may_be_users() && !ending.groups.contains_key(&it.id()))
            .map(look_at)
            .collect::<Vec<_>>()
        {
            ending.groups.insert(group, false);
            is_in_step = false;
        }
        if !is_in_step
            || ending.groups.keys().any(|id| {
                !self.is_in_step(*id)
                    || self.groups.get(*id).is_some_and(|it| !it.is_seated() && it.awaits_seat())
            })
        {
            return Ok(false);
        }
        let is_left = |group: &Group| !group.is_seated() || group.is_kept() || group.info().is_leaving;
        let staying = ending.groups.iter().filter(|(id, _)| !self.groups.get(**id).is_none_or(is_left));
        let mut changes = Vec::new();
        for (id, has_asked) in Vec::from_iter(staying.map(|(id, has_asked)| (*id, *has_asked))) {
            let change =
                self.roster(host, id).and_then(|roster| way_out(roster, user)).filter(|_| !has_asked);
            let why = || {
                format!(
                    "in group {id}: {}; name another admin or delete the group first",
                    tessellate_group::Reason::LastAdmin
                )
            };
            changes.push((id, change.ok_or_else(|| Refused(why()))?));
        }
        let mut is_out = changes.is_empty();
        let deleted = BTreeSet::from_iter(changes.iter().filter(|it| it.1 == Change::Delete).map(|it| it.0));
        for id in ending.groups.keys().filter(|id| !deleted.contains(id) && ending.unseated.insert(**id)) {
            if let Some(group) = self.groups.touch(*id).filter(|it| it.is_seated() && !it.is_kept()) {
                is_out &= !group.unseat_other_devices(&mut self.shared.with(host));
            }
        }
        for (id, change) in changes {
            self.change(host, id, change)?;
            ending.groups.insert(id, true);
        }
        Ok(is_out)
    }
}

fn look_at(group: &mut Group) -> GroupId {
    group.try_secrets_again();
    group.sync();
    group.id()
}

/// `None` for the last admin of other members.
fn way_out(roster: &Roster, user: UserId) -> Option<Change> {
    match roster.users().all(|(other, _)| other == user) {
        true => Some(Change::Delete),
        false => roster.may_leave(user).then_some(Change::Leave),
    }
}
