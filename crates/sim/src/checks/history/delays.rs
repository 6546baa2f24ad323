//! Without a majority, edits go on.

use std::time::Duration;

use super::{Call, Harm, History, Item, Work};

/// For an edit with two sound relays in reach.
const SAVED_WITHIN: Duration = Duration::from_secs(5);

impl History {
    /// For one whose device has asked for a removal, since it first waits to see whether a majority answers.
    pub const SAVED_AT_THE_LATEST: Duration = Duration::from_secs(10);

    /// An edit that is never saved nor refused keeps the run from coming to rest.
    pub(super) fn check_delays(&mut self) {
        let late = |work: &Work| {
            let (saved, took) = (work.saved?.0, work.saved?.1 - work.made.1);
            let is_removing = |call: &Call| {
                (call.device == work.device && call.shuts_out().is_some())
                    && (call.at < saved && !call.has_ended_before(work.made.0))
            };
            let limit =
                if self.calls.iter().any(is_removing) { Self::SAVED_AT_THE_LATEST } else { SAVED_WITHIN };
            let is_edit = matches!(work.item, Item::Value { .. } | Item::Erasure { .. });
            (is_edit && work.is_in_outage && took > limit)
                .then(|| format!("beside two sound relays it took {took:?} to save {work:?}"))
        };
        self.report(Harm::LateEdit, self.works.iter().find_map(late));
    }
}
