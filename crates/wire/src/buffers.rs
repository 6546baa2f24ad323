//! Bytes for short-lived messages, without an allocation for each.

use bytes::{Bytes, BytesMut};
use serde::Serialize;

use crate::codec;
use crate::prefetch::prefetch_room;

const CHUNK_BYTES: usize = 32 << 10;
/// A larger message has its own allocation. Only such a one waits for room on a device's link.
const MOST_SHARED_BYTES: usize = crate::parts::WHOLE_BYTES;
const POOLED_BYTES: usize = 512;
/// More than a node takes in before it passes them on.
const POOLED_BUFFERS: usize = 160;

/// For messages on their way out, which lie back to back. Each keeps its whole chunk, so none should be held for
/// much over a second.
#[derive(Default)]
pub struct Arena(BytesMut);

/// For messages that have come in. Each has a small buffer to itself, which is used again once it is let go.
#[derive(Default)]
pub struct Pool {
    buffers: Vec<BytesMut>,
    next: usize,
}

impl Arena {
    #[inline]
    pub fn encode(&mut self, value: &impl Serialize) -> Bytes {
        self.write(codec::size_of(value), |buffer| codec::encode_into(value, buffer))
    }

    /// `fill` writes about so many bytes.
    #[inline]
    pub fn write(&mut self, bytes: usize, fill: impl FnOnce(&mut BytesMut)) -> Bytes {
        let (mut own, is_shared) = (BytesMut::new(), bytes <= MOST_SHARED_BYTES);
        let buffer = if is_shared { &mut self.0 } else { &mut own };
        if !buffer.try_reclaim(bytes) {
            *buffer = BytesMut::with_capacity(if is_shared { CHUNK_BYTES } else { bytes });
        }
        fill(buffer);
        let written = buffer.split().freeze();
        prefetch_room(buffer.spare_capacity_mut(), written.len());
        written
    }
}

impl Pool {
    pub fn copy(&mut self, bytes: &[u8]) -> Bytes {
        if bytes.len() > POOLED_BYTES {
            return Bytes::copy_from_slice(bytes);
        }
        // The first few are then nearly always the ones in use, and stay in the processor's cache.
        if self.next == POOLED_BUFFERS
            || self.buffers.first_mut().is_some_and(|it| it.try_reclaim(POOLED_BYTES))
        {
            self.next = 0;
        }
        if self.next == self.buffers.len() {
            self.buffers.push(BytesMut::new());
        }
        let buffer = &mut self.buffers[self.next];
        self.next += 1;
        if !buffer.try_reclaim(POOLED_BYTES) {
            *buffer = BytesMut::with_capacity(POOLED_BYTES);
        }
        buffer.extend_from_slice(bytes);
        buffer.split().freeze()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn what_is_held_never_changes(steps in vec((0..3_000usize, any::<u8>(), any::<bool>()), 1..400)) {
            let (mut arena, mut pool, mut held) = (Arena::default(), Pool::default(), Vec::new());
            for (length, byte, is_held) in steps {
                let (long, short) = (vec![byte; length], vec![byte; length / 5]);
                let made = [(arena.encode(&long), codec::encode(&long)), (pool.copy(&short), short)];
                held.extend(made.into_iter().filter(|_| is_held));
            }
            prop_assert!(held.iter().all(|(made, expected)| made == expected));
        }
    }

    #[test]
    fn a_pool_uses_a_buffer_again_once_it_is_let_go() {
        let mut pool = Pool::default();
        let mut places = || [b"one", b"two"].map(|text| pool.copy(text)).map(|copy| copy.as_ptr());
        assert_eq!(places(), places());
        assert_eq!(pool.buffers.len(), 2);
    }
}
