//! Without a majority, edits go on.

use std::time::Duration;

use super::{Harm, History, Item, Work};

impl History {
    /// For an edit with two sound relays in reach.
    pub const SAVED_WITHIN: Duration = Duration::from_secs(5);

    /// An edit that is never saved nor refused keeps the run from coming to rest.
    pub(super) fn check_delays(&mut self) {
        let late = |work: &Work| {
            let took = work.saved?.1 - work.made.1;
            let is_edit = matches!(work.item, Item::Value { .. } | Item::Erasure { .. });
            (is_edit && work.is_in_outage && took > Self::SAVED_WITHIN)
                .then(|| format!("beside two sound relays it took {took:?} to save {work:?}"))
        };
        self.report(Harm::LateEdit, self.works.iter().find_map(late));
    }
}
