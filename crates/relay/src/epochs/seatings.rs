//! Which of this node's groups each user has had a seat in. It follows from the epochs, so a refilled node has it too.

use tessellate_storage::Store;
use tessellate_wire::{GroupId, UserId};

use super::rows::ROSTERS;
use crate::rows::{Table, parse};

const ROSTERS_PER_TICK: usize = 64;
const SEATINGS_PER_TICK: usize = 1024;

pub fn groups_of(store: &dyn Store, user: UserId) -> Vec<GroupId> {
    let start = Table::Seatings.key(&user.0);
    let end = [&start[..], &[u8::MAX; size_of::<GroupId>() + 1]].concat();
    store.scan(&start[..]..&end[..], usize::MAX).iter().map(|(_, row)| parse(row)).collect()
}

pub(super) fn note(store: &mut dyn Store, user: UserId, group: GroupId) {
    Table::Seatings.put(store, &[user.0, group.0].concat(), &group);
}

/// Searches a page for the seatings of groups that have left this node. Returns where the next begins.
pub fn forget(store: &mut dyn Store, from: &[u8], has_left: impl Fn(GroupId) -> bool) -> Option<Vec<u8>> {
    let rows = Table::Seatings.scan_from(store, from, SEATINGS_PER_TICK + 1);
    let page = rows.iter().take(SEATINGS_PER_TICK);
    page.filter(|(_, row)| has_left(parse(row))).for_each(|(key, _)| store.delete(key));
    rows.get(SEATINGS_PER_TICK).map(|(key, _)| key[1..].to_vec())
}

/// A store of format 1 or 2 has rosters and no seatings. Each call notes those of a few more groups, and returns
/// whether all are noted.
pub fn migrate(store: &mut dyn Store) -> bool {
    let Some(from) = Table::SeatingsDue.get(store, &[]).unwrap_or(Some(GroupId([0; 32]))) else {
        return true;
    };
    let rosters = ROSTERS.across_groups(store, &from.0, ROSTERS_PER_TICK + 1);
    for (group, roster) in rosters.iter().take(ROSTERS_PER_TICK) {
        roster.seats().for_each(|(_, seat)| note(store, seat.user, *group));
    }
    Table::SeatingsDue.put(store, &[], &rosters.get(ROSTERS_PER_TICK).map(|(next, _)| *next));
    rosters.len() <= ROSTERS_PER_TICK
}
