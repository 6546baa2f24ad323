//! Fetching what the next few appends will touch into the processor's cache, while the present one is made.
//!
//! Met one at a time, the misses cost more than the appends. They come in a chain: a map's entry, the state
//! that it points at, and that state's logs. So each link is asked for two appends before the next.

use tessellate_storage::Store;
use tessellate_wire::Topic;
use tessellate_wire::prefetch::prefetch;

use super::shared::Shared;

const STEP: usize = 2;

/// Where each topic probably is in the cache of topics. Nothing relies on that.
pub struct Lookahead(Vec<usize>);

impl<S: Store> Shared<S> {
    /// For topics that are about to be appended to, in this order.
    pub(super) fn look_ahead<'a>(&self, topics: impl Iterator<Item = &'a Topic>) -> Lookahead {
        Lookahead(topics.map(|topic| self.logs.guess(topic)).collect())
    }

    /// Call it just before dealing with each of those topics.
    pub(super) fn step_to(&mut self, Lookahead(places): &Lookahead, index: usize) {
        let place = |steps: usize| places.get(index + steps * STEP).copied();
        let state = |steps: usize| self.logs.at_guess(place(steps)?);
        place(3).inspect(|place| self.logs.prefetch(*place));
        state(2).inspect(|state| prefetch(*state));
        if let Some(state) = state(1) {
            prefetch(&state.logs[..]);
            prefetch(&state.first_hand[..]);
        }
        self.logs.expect(places[index]);
    }

    /// Goes with [`Shared::step_to`] where the topics' writers are checked.
    pub(super) fn prefetch_access(&self, Lookahead(places): &Lookahead, index: usize) {
        if let Some(state) = places.get(index + STEP).and_then(|place| self.logs.at_guess(*place)) {
            prefetch(&state.group.access[..]);
        }
    }
}
