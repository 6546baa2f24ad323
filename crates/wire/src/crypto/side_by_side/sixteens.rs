//! Sixteen messages with AVX-512. A vector holds the same word of each.

use std::arch::x86_64::*;

use super::{BLOCK_BYTES, Block, LANES, ROUND_CONSTANTS, State};

/// With fewer messages left, the SHA instructions are quicker.
const FEWEST_LANES: u32 = 7;

/// The truth tables of three inputs.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

type Vector = __m512i;

#[target_feature(enable = "avx512f,avx512bw")]
pub fn compress(states: &mut [State; LANES], rests: &mut [&[Block]; LANES]) {
    let unfinished = |rests: &[&[Block]; LANES]| {
        rests.iter().rev().fold(0u16, |lanes, rest| lanes << 1 | u16::from(!rest.is_empty()))
    };
    if unfinished(rests).count_ones() < FEWEST_LANES {
        return;
    }
    let mut state = [_mm512_setzero_si512(); 8];
    for (word, vector) in state.iter_mut().enumerate() {
        *vector = vector_of(states.map(|state| state[word]));
    }
    while let lanes = unfinished(rests)
        && lanes.count_ones() >= FEWEST_LANES
    {
        let mut rows = [_mm512_setzero_si512(); LANES];
        for (row, rest) in rows.iter_mut().zip(rests.iter_mut()) {
            *row = words_of(rest.split_off_first().unwrap_or(&[0; BLOCK_BYTES]));
        }
        let mixed = rounds(state, transposed(rows));
        for (word, mixed) in state.iter_mut().zip(mixed) {
            *word = _mm512_mask_add_epi32(*word, lanes, *word, mixed);
        }
    }
    for (word, vector) in state.into_iter().enumerate() {
        states.iter_mut().zip(lanes_of(vector)).for_each(|(state, lane)| state[word] = lane);
    }
}

/// `words` holds the last sixteen words of the schedule, as a ring.
#[inline]
#[target_feature(enable = "avx512f")]
fn rounds(mut state: [Vector; 8], mut words: [Vector; 16]) -> [Vector; 8] {
    for (pass, constants) in ROUND_CONSTANTS.as_flattened().as_chunks::<16>().0.iter().enumerate() {
        macro_rules! steps {
            ($($step:literal)*) => {
                if pass > 0 {
                    $(words[$step] = scheduled::<$step>(&words);)*
                }
                $(state = round(state, add(words[$step], _mm512_set1_epi32(constants[$step] as i32)));)*
            };
        }
        steps!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    state
}

#[inline]
#[target_feature(enable = "avx512f")]
fn scheduled<const STEP: usize>(words: &[Vector; 16]) -> Vector {
    let [w16, w15, w7, w2] = [16, 15, 7, 2].map(|ago| words[(STEP + 16 - ago) % 16]);
    let s0 = xor(_mm512_ror_epi32::<7>(w15), _mm512_ror_epi32::<18>(w15), _mm512_srli_epi32::<3>(w15));
    let s1 = xor(_mm512_ror_epi32::<17>(w2), _mm512_ror_epi32::<19>(w2), _mm512_srli_epi32::<10>(w2));
    add(add(w16, s0), add(w7, s1))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn round([a, b, c, d, e, f, g, h]: [Vector; 8], input: Vector) -> [Vector; 8] {
    let s1 = xor(_mm512_ror_epi32::<6>(e), _mm512_ror_epi32::<11>(e), _mm512_ror_epi32::<25>(e));
    let s0 = xor(_mm512_ror_epi32::<2>(a), _mm512_ror_epi32::<13>(a), _mm512_ror_epi32::<22>(a));
    let first = add(add(add(h, input), _mm512_ternarylogic_epi32::<CHOOSE>(e, f, g)), s1);
    let second = add(s0, _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c));
    [add(first, second), a, b, c, add(d, first), e, f, g]
}

/// Four perfect shuffles.
#[inline]
#[target_feature(enable = "avx512f")]
fn transposed(mut rows: [Vector; 16]) -> [Vector; 16] {
    let low = vector_of([0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
    let high = add(low, _mm512_set1_epi32(8));
    for _ in 0..4 {
        let before = rows;
        for row in 0..8 {
            rows[2 * row] = _mm512_permutex2var_epi32(before[row], low, before[row + 8]);
            rows[2 * row + 1] = _mm512_permutex2var_epi32(before[row], high, before[row + 8]);
        }
    }
    rows
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn words_of(block: &Block) -> Vector {
    let big_endian = _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
    _mm512_shuffle_epi8(bytemuck::cast(*block), big_endian)
}

#[inline]
fn vector_of(lanes: [u32; LANES]) -> Vector {
    bytemuck::cast(lanes)
}

#[inline]
fn lanes_of(vector: Vector) -> [u32; LANES] {
    bytemuck::cast(vector)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn add(a: Vector, b: Vector) -> Vector {
    _mm512_add_epi32(a, b)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn xor(a: Vector, b: Vector, c: Vector) -> Vector {
    _mm512_ternarylogic_epi32::<XOR>(a, b, c)
}
