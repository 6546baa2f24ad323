//! Asking the processor for memory that is about to be used. Nothing but speed depends on it.

use std::hash::{BuildHasher, Hash};
use std::mem::MaybeUninit;

use indexmap::IndexMap;
use indexmap::map::RawEntryApiV1;

/// Unlike a read, this holds up no later instruction.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    /// By then the processor has noticed, and fetches the rest itself.
    const MOST_BYTES: usize = 1024;
    prefetch_start(value, MOST_BYTES);
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
#[inline]
pub fn prefetch_start<T: ?Sized>(value: &T, bytes: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    const LINE_BYTES: usize = 64;
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..start.addr() % LINE_BYTES + size_of_val(value).min(bytes)).step_by(LINE_BYTES) {
        // SAFETY: every x86-64 processor has the instruction, and it accesses nothing, whatever the address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset)) };
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch_start<T: ?Sized>(_: &T, _: usize) {}

/// For a buffer that is being filled, after adding `bytes` to it. A store that misses holds up the next atomic
/// operation, and every load that straddles an earlier store.
#[inline]
pub fn prefetch_room(unused: &[MaybeUninit<u8>], bytes: usize) {
    const BYTES_AHEAD: usize = 1024;
    unused.get(BYTES_AHEAD..BYTES_AHEAD + bytes).inspect(|room| prefetch(*room));
}

/// Where the key probably is. It goes by the hash alone, since comparing the key would be a cache miss.
#[inline]
pub fn guess_index<K: Hash, V>(map: &IndexMap<K, V, impl BuildHasher>, key: &K) -> usize {
    map.raw_entry_v1().index_from_hash(map.hasher().hash_one(key), |_| true).unwrap_or(usize::MAX)
}

#[inline]
pub fn prefetch_entry<K, V, S>(map: &IndexMap<K, V, S>, index: usize) {
    if let Some((key, value)) = map.get_index(index) {
        prefetch(key);
        prefetch(value);
    }
}
