//! SHA-256 of many messages, two at a time.
//!
//! Each of x86's SHA instructions waits for the one before it, so a second message fits in the gaps.

use sha2::block_api::compress256;

use super::Hash;

const INITIAL: State =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const BLOCK_BYTES: usize = 64;

type State = [u32; 8];
type Block = [u8; BLOCK_BYTES];

/// Gives the same hashes as [`Hash::of_parts`].
pub struct Hashes {
    done: Vec<Hash>,
    /// Padded, and empty unless they are still to be hashed.
    waiting: [Vec<u8>; 2],
}

impl Hashes {
    pub fn with_capacity(count: usize) -> Hashes {
        Hashes {
            done: Vec::with_capacity(count),
            waiting: [(); 2].map(|()| Vec::with_capacity(8 * BLOCK_BYTES)),
        }
    }

    #[inline]
    pub fn push(&mut self, parts: &[&[u8]]) {
        let is_second = !self.waiting[0].is_empty();
        let message = &mut self.waiting[usize::from(is_second)];
        parts.iter().for_each(|part| message.extend_from_slice(part));
        let bits = 8 * message.len() as u64;
        message.push(0x80);
        message.resize((message.len() + 8).next_multiple_of(BLOCK_BYTES) - 8, 0);
        message.extend_from_slice(&bits.to_be_bytes());
        if is_second {
            self.hash_waiting();
        }
    }

    pub fn finish(mut self) -> Vec<Hash> {
        self.hash_waiting();
        self.done
    }

    fn hash_waiting(&mut self) {
        let blocks = self.waiting.each_ref().map(|message| message.as_chunks::<BLOCK_BYTES>().0);
        let mut states = [INITIAL; 2];
        let paired = compress_in_step(&mut states, blocks);
        for (mut state, blocks) in states.into_iter().zip(blocks).filter(|(_, blocks)| !blocks.is_empty()) {
            if blocks.len() > paired {
                compress256(&mut state, &blocks[paired..]);
            }
            self.done.push(Hash(state.map(u32::to_be_bytes).as_flattened().try_into().expect("32 bytes")));
        }
        self.waiting.iter_mut().for_each(Vec::clear);
    }
}

/// Returns how many blocks of each message it took.
#[cfg(not(target_arch = "x86_64"))]
fn compress_in_step(_: &mut [State; 2], _: [&[Block]; 2]) -> usize {
    0
}

/// Returns how many blocks of each message it took.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
fn compress_in_step(states: &mut [State; 2], blocks: [&[Block]; 2]) -> usize {
    if !(is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1")) {
        return 0;
    }
    // SAFETY: the function is safe Rust, and the processor has the instructions that it is compiled with.
    unsafe { x86::compress(states, blocks) };
    blocks[0].len().min(blocks[1].len())
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{Block, State};

    #[rustfmt::skip]
    const ROUND_CONSTANTS: [[u32; 4]; 16] = [
        [0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5], [0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5],
        [0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3], [0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174],
        [0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc], [0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da],
        [0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7], [0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967],
        [0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13], [0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85],
        [0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3], [0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070],
        [0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5], [0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3],
        [0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208], [0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2],
    ];

    #[target_feature(enable = "sha,sse4.1")]
    pub fn compress(states: &mut [State; 2], [first, second]: [&[Block]; 2]) {
        let mut halves = states.map(|[a, b, c, d, e, f, g, h]| [vector([f, e, b, a]), vector([h, g, d, c])]);
        for (first, second) in first.iter().zip(second) {
            let (before, mut words) = (halves, [words_of(first), words_of(second)]);
            macro_rules! steps {
                ($($step:literal)*) => {$(
                    four_rounds::<$step>(&mut halves[0], &mut words[0]);
                    four_rounds::<$step>(&mut halves[1], &mut words[1]);
                )*};
            }
            steps!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
            for (half, earlier) in halves.as_flattened_mut().iter_mut().zip(before.as_flattened()) {
                *half = _mm_add_epi32(*half, *earlier);
            }
        }
        for (state, [abef, cdgh]) in states.iter_mut().zip(halves) {
            let ([f, e, b, a], [h, g, d, c]) = (lanes(abef), lanes(cdgh));
            *state = [a, b, c, d, e, f, g, h];
        }
    }

    /// `words` holds the last sixteen words of the schedule, as a ring.
    #[inline]
    #[target_feature(enable = "sha,sse4.1")]
    fn four_rounds<const STEP: usize>([abef, cdgh]: &mut [__m128i; 2], words: &mut [__m128i; 4]) {
        if STEP >= 4 {
            let ago = |steps: usize| words[(STEP + 4 - steps) % 4];
            let sum =
                _mm_add_epi32(_mm_sha256msg1_epu32(ago(4), ago(3)), _mm_alignr_epi8::<4>(ago(1), ago(2)));
            words[STEP % 4] = _mm_sha256msg2_epu32(sum, ago(1));
        }
        let inputs = _mm_add_epi32(words[STEP % 4], vector(ROUND_CONSTANTS[STEP]));
        *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, inputs);
        *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(inputs));
    }

    #[inline]
    #[target_feature(enable = "sse4.1")]
    fn words_of(block: &Block) -> [__m128i; 4] {
        let big_endian = vector([0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f]);
        let (quads, _) = block.as_chunks::<8>();
        let quad = |index: usize| i64::from_le_bytes(quads[index]);
        let load = |at: usize| _mm_shuffle_epi8(_mm_set_epi64x(quad(at + 1), quad(at)), big_endian);
        [load(0), load(2), load(4), load(6)]
    }

    #[inline]
    #[target_feature(enable = "sse4.1")]
    fn vector([a, b, c, d]: [u32; 4]) -> __m128i {
        _mm_setr_epi32(a as i32, b as i32, c as i32, d as i32)
    }

    #[inline]
    #[target_feature(enable = "sse4.1")]
    fn lanes(of: __m128i) -> [u32; 4] {
        [
            _mm_extract_epi32::<0>(of),
            _mm_extract_epi32::<1>(of),
            _mm_extract_epi32::<2>(of),
            _mm_extract_epi32::<3>(of),
        ]
        .map(|lane| lane as u32)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn they_match_hashing_one_at_a_time(messages in vec(vec(any::<u8>(), 0..400), 0..8)) {
            let mut hashes = Hashes::with_capacity(0);
            messages.iter().for_each(|message| hashes.push(&[b"x", message]));
            let expected: Vec<_> = messages.iter().map(|message| Hash::of_parts(&[b"x", message])).collect();
            prop_assert_eq!(hashes.finish(), expected);
        }
    }
}
