//! Two messages with x86's SHA instructions. Each waits for the one before it, so a second message fits in the gaps.

use std::arch::x86_64::*;

use super::{Block, ROUND_CONSTANTS, State};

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
        let sum = _mm_add_epi32(_mm_sha256msg1_epu32(ago(4), ago(3)), _mm_alignr_epi8::<4>(ago(1), ago(2)));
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
