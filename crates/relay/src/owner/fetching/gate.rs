//! Holding back a step of the work that a node does at each tick.

use tessellate_storage::{FetchId, Read, Store, Values};

use super::Fetching;
use crate::owner::Shared;

/// The step that waits for its reads, if one does.
pub struct Gate<T = ()>(Option<(FetchId, T)>);

impl<T> Default for Gate<T> {
    fn default() -> Gate<T> {
        Gate(None)
    }
}

impl<T> Gate<T> {
    /// Returns the step to take now: this one on a warm store, or an earlier one whose reads have been fetched.
    pub fn pass<S: Store>(
        &mut self,
        shared: &mut Shared<S>,
        fetching: &mut Fetching,
        step: T,
        reads: impl FnOnce(&Shared<S>) -> Vec<Read>,
    ) -> Option<T> {
        if self.0.is_some() {
            return self.0.take_if(|(fetch, _)| !fetching.running.contains_key(fetch)).map(|(_, step)| step);
        }
        let reads = if shared.store.is_cold(Values::Large) { reads(shared) } else { Vec::new() };
        let Some(fetch) = fetching.start_for_repair(shared, reads) else { return Some(step) };
        self.0 = Some((fetch, step));
        None
    }
}
