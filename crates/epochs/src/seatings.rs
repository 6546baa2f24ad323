//! Which of this node's groups each user has had a seat in. It follows from the epochs, so a refilled node has it too.

use tessellate_storage::Store;
use tessellate_wire::{GroupId, UserId};

use super::rows::ROSTERS;
use tessellate_relay_base::rows::{Table, parse};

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

/// Notes the seats of `count` groups, and returns the next group.
pub fn note_rosters(store: &mut dyn Store, from: GroupId, count: usize) -> Option<GroupId> {
    let rosters = ROSTERS.across_groups(store, &from.0, count + 1);
    for (group, roster) in rosters.iter().take(count) {
        roster.seats().for_each(|(_, seat)| note(store, seat.user, *group));
    }
    rosters.get(count).map(|(next, _)| *next)
}
