//! Ending a deleted group that its owner has not brought back in time.
//!
//! No member need be online for that. It decides nothing, since the rules allow no epoch after the date.

use std::sync::Arc;

use tessellate_group::Roster;
use tessellate_relay_base::rows::Table;
use tessellate_storage::Store;
use tessellate_wire::GroupId;

use super::busy::Group;
use super::checkpoints::seat_rows;
use super::rows::{self, GroupTable, SeatRow};
use super::{Epochs, Host, Learned, job};

const KEPT: GroupTable<(), u64> = GroupTable::new(Table::Kept);
/// For an epoch of the last moment to be finished and to reach every relay.
const GRACE_S: u64 = 24 * 3600;
const GROUPS_PER_STEP: usize = 64;

impl Epochs {
    /// Looks at a few kept groups from `from` on, and returns the next. Call it only with the agreed date, and while
    /// the node has all that three other relays have.
    pub fn end_lapsed(&mut self, host: &mut impl Host, from: &[u8], unix_s: u64) -> Option<GroupId> {
        // A device may yet hand back the epoch in which the owner brought the group back.
        if !self.memory.doubts.is_sure(unix_s) {
            return None;
        }
        let mut kept = KEPT.across_groups(host.store(), from, GROUPS_PER_STEP + 1).into_iter();
        for (group, until) in kept.by_ref().take(GROUPS_PER_STEP) {
            if unix_s > until.saturating_add(GRACE_S) && self.memory.owns(group) {
                self.visit(host, group, |group| group.lapse(until));
            }
        }
        kept.next().map(|(group, _)| group)
    }
}

/// A lapse is stored in the group's standing alone.
pub fn as_it_stands(store: &dyn Store, roster: Roster) -> Roster {
    let has_lapsed = || rows::STANDING.get(store, roster.group(), &()).is_some_and(|it| it.is_deleted);
    if roster.kept_until().is_some() && has_lapsed() { roster.lapsed() } else { roster }
}

impl<H: Host> Group<'_, H> {
    /// Call it with the newest roster of some epochs, before they are stored.
    pub fn note_keeping(&mut self, roster: &Roster) {
        let (id, store) = (self.id, self.host.store());
        if let Some(until) = roster.kept_until() {
            KEPT.put(store, id, &(), &until);
        }
        // Other relays had a later epoch after all.
        if rows::STANDING.get(store, id, &()).is_some_and(|held| held.is_deleted) {
            for (device, seat) in seat_rows(roster, Vec::new()) {
                rows::SEATS.put(store, id, &device, &seat);
            }
        }
    }

    fn lapse(&mut self, until: u64) {
        let id = self.id;
        let Some(roster) = self.roster().filter(|roster| roster.kept_until() == Some(until)) else {
            return KEPT.delete(self.host.store(), id, &());
        };
        // A vote may be for the group's return.
        if !self.row.acceptor.state().voted.is_empty() || !self.is_recovered() || self.learner.is_working {
            return;
        }
        let (roster, store) = (Arc::unwrap_or_clone(roster).lapsed(), self.host.store());
        let standing = job::standing(&roster);
        for (device, _) in roster.seats() {
            let seat = SeatRow { access: roster.access(device), since: roster.epoch(), expires_unix_s: None };
            rows::SEATS.put(store, id, &device, &seat);
        }
        rows::STANDING.put(store, id, &(), &standing);
        KEPT.delete(store, id, &());
        self.roster = Some(Arc::new(roster));
        self.review_pool();
        self.learned.push_back(Learned {
            group: id,
            standing,
            revoked_in: None,
            added_in: None,
            admitted: Vec::new(),
            lacks_welcome: false,
            purged: Vec::new(),
        });
    }
}
