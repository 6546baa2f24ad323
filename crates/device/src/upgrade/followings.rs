//! Release 0.8 stored the roles that a space's followers had yet to be given. They are now worked out from the rosters,
//! which takes only what those users were before.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::{GroupId, UserId};

use crate::Store;
use crate::membership::{ChangeId, Role};
use crate::rows::{Rows, Table};

type Changes = BTreeMap<ChangeId, (UserId, bool)>;
/// The roles, the followers, the device's own changes with whether each takes a right away, and the dates of others'.
type Following = (BTreeMap<UserId, Option<Role>>, BTreeMap<GroupId, Role>, Changes, BTreeMap<UserId, u64>);

/// A review's kinds of change and its ways with links are encoded as small numbers, like `bool` and `u8`.
pub(super) fn convert(rows: &mut Rows<impl Store>) {
    for (space, (roles, followers, changes, dates)) in rows.all::<GroupId, Following>(Table::Followings) {
        let seen = BTreeMap::from_iter(roles.iter().map(|(user, role)| {
            let has_lost = role.is_none() || changes.values().any(|change| *change == (*user, true));
            let was = has_lost.then_some(Role::Admin);
            (*user, (was, was, dates.get(user).copied().unwrap_or(0), !dates.contains_key(user), 0u8, false))
        }));
        let is_closing = roles.iter().any(|(user, role)| role.is_none() && !dates.contains_key(user));
        let closing = BTreeSet::from_iter(followers.into_keys().filter(|_| is_closing));
        rows.put(Table::Followings.of(&space), &(None::<BTreeSet<GroupId>>, changes, seen, 0u64, closing));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;
    use crate::membership::describe_review;

    #[test]
    fn a_removal_that_had_yet_to_reach_a_follower_is_still_awaited_and_holds_back_edits_there() {
        let (mut rows, [space, follower]) =
            (Rows::new(MemoryStore::default()), [1, 2].map(|it| GroupId([it; 32])));
        let (user, change) = (UserId([3; 32]), ChangeId(9));
        let old: Following = (
            [(user, None)].into(),
            [(follower, Role::Editor)].into(),
            [(change, (user, true))].into(),
            [].into(),
        );
        rows.put(Table::Followings.of(&space), &old);
        convert(&mut rows);
        let row = rows.get_bytes(&Table::Followings.of(&space)).unwrap();
        assert_eq!(describe_review(&row), Some((vec![change], vec![user], vec![follower])));
    }
}
