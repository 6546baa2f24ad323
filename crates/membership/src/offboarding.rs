//! Taking a user out of every group that this user owns, as one change.
//!
//! The call stores a removal in each group that the device knows to be owned. That keeps its order among the app's
//! calls, holds back the device's edits, and takes effect once, like any other. The device's rosters may be months old,
//! so it gives way only to an add that is dated after the call. Groups that the device learns of later get one then.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_wire::{GroupId, UserId};

use super::changes::Part;
use super::group::{Group, Visit};
use super::refused::{NO_OFFBOARDING, OWNS_NOTHING};
use super::{Asked, ChangeId, Error, Host, Lookup, Membership, Refused};
use crate::rows::Table;

#[derive(Default)]
pub(super) struct Offboardings(pub BTreeMap<ChangeId, Offboarding>);

#[derive(Serialize, Deserialize)]
pub(super) struct Offboarding {
    pub user: UserId,
    pub successor: Option<UserId>,
    /// By [`Host::own_date`]. Release 0.8 dated only the change.
    #[serde(deserialize_with = "crate::rows::or_default")]
    pub asked_on: Option<u64>,
    /// The groups that got their removal at the call.
    #[serde(deserialize_with = "crate::rows::or_default")]
    pub owned: BTreeSet<GroupId>,
    #[serde(skip)]
    lookups: Vec<Lookup>,
    /// The groups that are left. `None` until both users are known to exist, and the inbox has been read.
    #[serde(skip)]
    pub visits: Option<BTreeMap<GroupId, Visit>>,
    #[serde(skip)]
    pub has_found_owned: bool,
}

impl Offboardings {
    pub fn open(host: &dyn Host) -> Offboardings {
        Offboardings(host.rows().all(Table::Offboardings).into_iter().collect())
    }

    pub fn involve(&self, group: GroupId) -> bool {
        self.0.values().flat_map(|it| &it.visits).any(|visits| visits.contains_key(&group))
    }

    pub fn may_remove_in(&self, group: GroupId) -> bool {
        self.0.values().filter_map(|it| it.visits.as_ref()?.get(&group)).any(|visit| !visit.is_user_out)
    }
}

impl Membership {
    /// Removes the user from every group that this user owns. Where that leaves no admin but the owner, the successor
    /// becomes one, and is added if need be. While the change waits, the same call returns it again, and
    /// counts from then.
    pub fn offboard(
        &mut self,
        host: &mut impl Host,
        user: UserId,
        successor: Option<UserId>,
    ) -> Result<ChangeId, Error> {
        self.check_owners_allowed(host)?;
        if user == self.identity().user() || Some(user) == successor {
            return Err(Error::Invalid("the user who goes can be neither this one nor the successor".into()));
        }
        let (own, context) = (self.identity().user(), &mut self.shared.with(host));
        let waiting =
            context.offboardings.0.iter().find(|(_, it)| (it.user, it.successor) == (user, successor));
        let change = waiting.map(|(change, _)| *change).unwrap_or_else(|| {
            let change = context.changes.start(context.host, None, Asked::Offboard { user, successor });
            context.changes.add_part(context.host, change);
            change
        });
        let mut owned = BTreeSet::new();
        for group in self.groups.touch_where(|it| it.is_seated() && it.info().owner == Some(own)) {
            group.begin_offboarding(context, change, user, group.info().epoch);
            owned.insert(group.id());
        }
        let (asked_on, lookups) = (Some(context.host.own_date()), Vec::new());
        let offboarding =
            Offboarding { user, successor, asked_on, owned, lookups, visits: None, has_found_owned: false };
        context.host.rows_mut().put(Table::Offboardings.of(&change), &offboarding);
        context.offboardings.0.insert(change, offboarding);
        Ok(change)
    }

    /// The groups in which an offboarding is not yet known to hold. Some may turn out to have another owner.
    pub fn groups_awaiting(&self, offboarding: ChangeId) -> Result<Vec<GroupId>, Error> {
        if !self.change_info(offboarding).is_some_and(|it| matches!(it.asked, Asked::Offboard { .. })) {
            return Err(Refused(NO_OFFBOARDING.into()).into());
        }
        let is_owned =
            |group: &&Group| group.is_seated() && group.info().owner == Some(self.identity().user());
        Ok(match self.shared.offboardings.0.get(&offboarding).map(|it| &it.visits) {
            Some(Some(visits)) => visits.keys().copied().collect(),
            Some(None) => self.groups.iter().filter(is_owned).map(Group::id).collect(),
            None => Vec::new(),
        })
    }

    pub(super) fn begin_offboardings(&mut self, host: &mut dyn Host) {
        let waiting = self.shared.offboardings.0.iter().filter(|(_, it)| it.visits.is_none());
        for change in Vec::from_iter(waiting.map(|(change, _)| *change)) {
            let is_ready = self.shared.is_mail_fresh(host);
            let refusal = self.require_active().err().filter(|_| !self.may_act());
            let Some(it) = self.shared.offboardings.0.get_mut(&change) else { continue };
            if it.lookups.is_empty() {
                let users = [it.user].into_iter().chain(it.successor);
                it.lookups.extend(users.map(|user| self.shared.lookups.want_for_app(user)));
            }
            let checked = match refusal {
                Some(error) => Err(Refused(error.to_string())),
                None if is_ready && it.lookups.iter().all(Lookup::is_answered) => it.lookups[0]
                    .require_known()
                    .and(it.lookups[1..].iter().try_for_each(Lookup::require_user)),
                None => continue,
            };
            match checked {
                Ok(()) => {
                    self.groups.unpark_all(host);
                    let groups = self.groups.touch_where(Group::may_be_owned);
                    it.visits = Some(
                        groups
                            .map(|group| (group.id(), Visit::new(it.owned.contains(&group.id()))))
                            .collect(),
                    );
                }
                Err(why) => {
                    for group in self.groups.touch_where(|group| group.removal_for(change).is_some()) {
                        group.drop_removals(&mut self.shared.with(host), change, |_| true);
                    }
                    self.end_offboarding(host, change, Part::Refused(why))
                }
            }
        }
    }

    pub(super) fn end_offboardings(&mut self, host: &mut dyn Host) {
        for visits in self.shared.offboardings.0.values_mut().flat_map(|it| &mut it.visits) {
            // An invitation is dropped once relays have denied it for a month.
            visits.retain(|group, _| self.groups.get(*group).is_some());
        }
        let is_over = |it: &Offboarding| it.visits.as_ref().is_some_and(BTreeMap::is_empty);
        let over = self.shared.offboardings.0.iter().filter(|(_, it)| is_over(it));
        for (change, has_found_owned) in Vec::from_iter(over.map(|(id, it)| (*id, it.has_found_owned))) {
            let part = match has_found_owned {
                true => Part::Committed { epoch: 0 },
                false => Part::Refused(Refused(OWNS_NOTHING.into())),
            };
            self.end_offboarding(host, change, part);
        }
    }

    fn end_offboarding(&mut self, host: &mut dyn Host, change: ChangeId, part: Part) {
        self.shared.offboardings.0.remove(&change);
        host.rows_mut().delete(Table::Offboardings.of(&change));
        self.shared.events.extend(self.shared.changes.end_part(host, change, part));
    }
}
