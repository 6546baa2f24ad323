//! Taking a space's changes of members to the groups that *follow* it, which are those of its detached boards.
//!
//! The device that has made the change does it, as a further part of that change. Only the roles that are wanted are
//! stored. Each follower works out from its roster what is left to do, so a restart comes to the same.
//! Another admin may have changed those roles since, so the space's roster is read again before and after the visits.
//!
//! A remover or a leaver may be lost halfway, and someone who joins by a link cannot add itself. So each admin's device
//! also passes on the departures and joins that it has *seen*, unless the follower has changed that user since.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_group::Action;
use tessellate_wire::{GroupId, UserId};

use super::changes::Part;
use super::group::{FollowerVisit, Goal, SpaceCheck};
use super::{ChangeId, Host, Membership, Refused, Role};
use crate::rows::Table;

/// By space.
#[derive(Default)]
pub(super) struct Followings(pub BTreeMap<GroupId, Following>);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Following {
    /// In the space, of the users whom the changes concern.
    pub roles: BTreeMap<UserId, Option<Role>>,
    /// Each with the role that it passes on.
    pub followers: BTreeMap<GroupId, Role>,
    /// Each with its first user, and whether it may take a right away.
    pub changes: BTreeMap<ChangeId, (UserId, bool)>,
    /// The users whom only other devices' changes concern, each with the date of the last.
    pub seen: BTreeMap<UserId, u64>,
    /// The followers that are left. `None` until they have been woken.
    #[serde(skip)]
    pub visits: Option<BTreeMap<GroupId, FollowerVisit>>,
    #[serde(skip)]
    pub check: SpaceCheck,
    #[serde(skip)]
    pub failure: Option<Refused>,
    #[serde(skip)]
    pub deleted: Vec<GroupId>,
    #[serde(skip)]
    pub is_unstored: bool,
}

impl Followings {
    pub fn open(host: &dyn Host) -> Followings {
        Followings(host.rows().all(Table::Followings).into_iter().collect())
    }

    pub fn involve(&self, group: GroupId) -> bool {
        self.0.contains_key(&group)
            || self.0.values().flat_map(|it| &it.visits).any(|visits| visits.contains_key(&group))
    }
}

impl Membership {
    /// Whether a space's change of members has yet to reach a group that follows it.
    pub fn is_passing_on(&self) -> bool {
        !self.shared.followings.0.is_empty()
    }

    /// Returns whether there are groups to advance again.
    pub(super) fn advance_followings(&mut self, host: &mut dyn Host) -> bool {
        let (mut has_touched, mut ended) = (false, Vec::new());
        for (space, following) in &mut self.shared.followings.0 {
            if std::mem::take(&mut following.is_unstored) {
                host.rows_mut().put(Table::Followings.of(space), following);
            }
            if matches!(following.check, SpaceCheck::Due) {
                self.groups.touch_or_add(*space);
                (following.check, has_touched) = (SpaceCheck::Asking(Default::default()), true);
            }
            if !matches!(following.check, SpaceCheck::Done) {
                continue;
            }
            let all = || following.followers.keys().map(|id| (*id, FollowerVisit::default())).collect();
            let visits = following.visits.get_or_insert_with(all);
            for (id, visit) in visits.iter_mut() {
                let lodged = self.groups.get(*id).map_or(0, |group| group.lodged_changes());
                if !visit.is_awake && self.shared.changes.count_in(*id) <= lodged {
                    self.groups.touch_or_add(*id);
                    (visit.is_awake, has_touched) = (true, true);
                }
            }
            ended.extend(visits.is_empty().then_some(*space));
        }
        ended
            .into_iter()
            .fold(has_touched, |has_touched, space| self.end_following(host, space) | has_touched)
    }

    fn end_following(&mut self, host: &mut dyn Host, space: GroupId) -> bool {
        let Some(following) = self.shared.followings.0.remove(&space) else { return false };
        host.rows_mut().delete(Table::Followings.of(&space));
        for (change, (user, takes_away)) in following.changes {
            let part = match following.failure.clone() {
                None => Part::Done,
                Some(why) if takes_away => Part::Refused(why),
                Some(why) => Part::NotAdded { user, why },
            };
            self.shared.events.extend(self.shared.changes.end_part(host, change, part));
        }
        // Later admins never get into a deleted group, and could not tell that it is one.
        let Some(group) = self.groups.touch(space).filter(|it| it.info().role == Some(Role::Admin)) else {
            return true;
        };
        for follower in following.deleted {
            group.wish(&mut self.shared.with(host), Goal::Act(Action::EndFollowing(follower)), None);
        }
        true
    }
}
