//! What work on an idle group reads of its epochs, so that another thread can fetch that first.

use std::collections::BTreeSet;

use tessellate_storage::Store;
use tessellate_wire::GroupId;

use super::acceptor_row::AcceptorRow;
use super::rows::{self, Welcomes};
use super::state_rows::Part;

pub use super::memory::PAGE_GROUPS;

/// Which seats a change will vacate is not known yet, so a larger group's are not all fetched.
const MOST_VACATED: usize = 16;

/// Deciding and entering the next epoch.
pub fn change(store: &dyn Store, group: GroupId) {
    [Part::Roster, Part::Observer].into_iter().for_each(|part| _ = part.read(store, group));
    rows::voted_values(store, group, &AcceptorRow::read(store, group).acceptor);
    // A seat that is vacated frees the Welcome of the epoch that it dates from.
    let seated = BTreeSet::from_iter(rows::SEATS.of_group(store, group).iter().map(|seat| seat.since));
    seated.iter().take(MOST_VACATED).for_each(|epoch| _ = rows::CERTIFICATES.get(store, group, epoch));
    if let Some(standing) = rows::STANDING.get(store, group, &()) {
        history(store, group, standing.epoch);
    }
}

/// A page of the epochs from this one on, and telling of the newest.
pub fn history(store: &dyn Store, group: GroupId, from: u64) {
    rows::horizon(store, group);
    rows::STANDING.get(store, group, &()).map(|newest| rows::CERTIFICATES.get(store, group, &newest.epoch));
    rows::epochs(store, group, from..u64::MAX, Welcomes::With);
}

/// What a device gets that has missed the epochs from this one on.
pub fn page_for_device(store: &dyn Store, group: GroupId, from: u64) {
    rows::epochs(store, group, from.max(rows::horizon(store, group).first)..u64::MAX, Welcomes::Without);
}
