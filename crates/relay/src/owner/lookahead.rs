//! Fetching what the next few appends will touch into the processor's cache, while the present one is made.
//!
//! Met one at a time, the misses cost more than the appends. They come in a chain: a map's entry, the state
//! that it points at, and that state's logs. So each link is asked for two appends before the next.

use std::hash::BuildHasher;

use indexmap::IndexMap;
use indexmap::map::RawEntryApiV1;
use tessellate_storage::Store;
use tessellate_wire::Topic;
use tessellate_wire::hashing::MapHasher;

use super::Owner;

const STEP: usize = 2;

/// Where each topic probably is in the cache of topics, and among the audiences. Nothing relies on that.
pub struct Lookahead(Vec<[usize; 2]>);

impl<S: Store> Owner<S> {
    /// For topics that are about to be appended to, in this order.
    pub(super) fn look_ahead(&self, topics: &[Topic]) -> Lookahead {
        self.store.warm(topics);
        let places = |topic| [guess_index(&self.topics, topic), self.audiences.guess_index(topic)];
        Lookahead(topics.iter().map(places).collect())
    }

    /// Call it just before dealing with each of those topics.
    pub(super) fn step_to(&mut self, Lookahead(places): &Lookahead, index: usize) {
        let entry = |steps: usize| self.topics.get_index(places.get(index + steps * STEP)?[0]);
        if let Some((topic, state)) = entry(3) {
            prefetch(topic);
            prefetch(state);
            self.audiences.prefetch(places[index + 3 * STEP][1]);
        }
        if let Some((_, state)) = entry(2) {
            prefetch(&**state);
        }
        if let Some((_, state)) = entry(1) {
            prefetch(&state.logs[..]);
            prefetch(&state.first_hand[..]);
        }
        self.last_topic = places[index][0];
    }
}

/// By the hash alone, since comparing the key would be a miss.
pub fn guess_index<V>(map: &IndexMap<Topic, V, MapHasher>, topic: &Topic) -> usize {
    map.raw_entry_v1().index_from_hash(map.hasher().hash_one(topic), |_| true).unwrap_or(usize::MAX)
}

/// Unlike a read, this holds up no later instruction.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    const LINE_BYTES: usize = 64;
    const MOST_BYTES: usize = 1024;
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..start.addr() % LINE_BYTES + size_of_val(value).min(MOST_BYTES)).step_by(LINE_BYTES) {
        // SAFETY: every x86-64 processor has the instruction, and it accesses nothing, whatever the address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset)) };
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch<T: ?Sized>(_: &T) {}
