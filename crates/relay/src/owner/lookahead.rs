//! Fetching what the next few appends will touch into the processor's cache, while the present one is made.
//!
//! Met one at a time, the misses cost more than the appends. They come in a chain: a map's entry, the state
//! that it points at, and that state's logs. So each link is asked for two appends before the next.

use tessellate_storage::Store;
use tessellate_wire::Topic;
use tessellate_wire::prefetch::{guess_index, prefetch, prefetch_entry};

use super::Owner;

const STEP: usize = 2;

/// Where each topic probably is in the cache of topics, and among the audiences. Nothing relies on that.
pub struct Lookahead(Vec<[usize; 2]>);

impl<S: Store> Owner<S> {
    /// For topics that are about to be appended to, in this order.
    pub(super) fn look_ahead(&self, topics: &[Topic]) -> Lookahead {
        let places = |topic| [guess_index(&self.topics, topic), self.audiences.guess_index(topic)];
        Lookahead(topics.iter().map(places).collect())
    }

    /// Call it just before dealing with each of those topics.
    pub(super) fn step_to(&mut self, Lookahead(places): &Lookahead, index: usize) {
        let entry = |steps: usize| self.topics.get_index(places.get(index + steps * STEP)?[0]);
        if let Some([topic, audience]) = places.get(index + 3 * STEP) {
            prefetch_entry(&self.topics, *topic);
            self.audiences.prefetch(*audience);
        }
        if let Some((_, state)) = entry(2) {
            prefetch(&**state);
        }
        if let Some((_, state)) = entry(1) {
            prefetch(&state.logs[..]);
            prefetch(&state.first_hand[..]);
        }
        [self.last_topic, self.audiences.likely] = places[index];
    }
}
