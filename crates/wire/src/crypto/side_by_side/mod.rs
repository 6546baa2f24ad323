//! SHA-256 of many messages, as many at a time as the processor allows.

#[cfg(target_arch = "x86_64")]
mod pairs;
#[cfg(target_arch = "x86_64")]
mod sixteens;

use sha2::block_api::compress256;

use super::Hash;

const INITIAL: State =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const BLOCK_BYTES: usize = 64;
const LANES: usize = 16;

#[cfg(target_arch = "x86_64")]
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

type State = [u32; 8];
type Block = [u8; BLOCK_BYTES];

/// Gives the same hashes as [`Hash::of_parts`].
pub struct Hashes {
    done: Vec<Hash>,
    /// The messages that are still to be hashed, each padded, and where each ends in blocks.
    waiting: Vec<u8>,
    ends: [usize; LANES],
    count: usize,
}

impl Hashes {
    pub fn with_capacity(count: usize) -> Hashes {
        let waiting = Vec::with_capacity(count.min(LANES) * 8 * BLOCK_BYTES);
        Hashes { done: Vec::with_capacity(count), waiting, ends: [0; LANES], count: 0 }
    }

    #[inline(always)]
    pub fn push(&mut self, parts: &[&[u8]]) {
        let start = self.waiting.len();
        parts.iter().for_each(|part| self.waiting.extend_from_slice(part));
        let bits = 8 * (self.waiting.len() - start) as u64;
        self.waiting.push(0x80);
        let end = (self.waiting.len() + 8).next_multiple_of(BLOCK_BYTES);
        // A fixed length needs no call to `memset`.
        self.waiting.extend_from_slice(&[0; BLOCK_BYTES]);
        self.waiting.truncate(end - 8);
        self.waiting.extend_from_slice(&bits.to_be_bytes());
        self.ends[self.count] = end / BLOCK_BYTES;
        self.count += 1;
        if self.count == LANES {
            self.hash_waiting();
        }
    }

    pub fn finish(mut self) -> Vec<Hash> {
        self.hash_waiting();
        self.done
    }

    fn hash_waiting(&mut self) {
        let (blocks, _) = self.waiting.as_chunks::<BLOCK_BYTES>();
        let (mut rests, mut start) = ([&blocks[..0]; LANES], 0);
        for (rest, &end) in rests.iter_mut().zip(&self.ends[..self.count]) {
            (*rest, start) = (&blocks[start..end], end);
        }
        hash_padded(rests, self.count, &mut self.done);
        self.waiting.clear();
        self.count = 0;
    }
}

/// The hash of `tag` and each pair, added to `done`. All have one length, so they share their padding.
#[inline]
pub fn hash_pairs<'a>(tag: u8, pairs: impl Iterator<Item = [&'a Hash; 2]>, done: &mut Vec<Hash>) {
    const MESSAGE_BYTES: usize = 1 + 2 * size_of::<Hash>();
    let mut padded = [0; 2 * BLOCK_BYTES];
    (padded[0], padded[MESSAGE_BYTES]) = (tag, 0x80);
    padded[2 * BLOCK_BYTES - 8..].copy_from_slice(&(8 * MESSAGE_BYTES as u64).to_be_bytes());
    let (mut messages, mut pairs) = ([padded; LANES], pairs.peekable());
    while pairs.peek().is_some() {
        let (mut rests, mut count): ([&[Block]; LANES], _) = ([&[]; LANES], 0);
        for (message, [left, right]) in messages.iter_mut().zip(&mut pairs) {
            message[1..33].copy_from_slice(&left.0);
            message[33..MESSAGE_BYTES].copy_from_slice(&right.0);
            rests[count] = message.as_chunks().0;
            count += 1;
        }
        hash_padded(rests, count, done);
    }
}

/// Adds the hashes of the first `count` messages to `done`. The others are empty.
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_mut))]
fn hash_padded(mut rests: [&[Block]; LANES], count: usize, done: &mut Vec<Hash>) {
    let mut states = [INITIAL; LANES];
    #[cfg(target_arch = "x86_64")]
    compress_in_step(&mut states, &mut rests);
    for (state, rest) in states.iter_mut().zip(rests).take(count) {
        if !rest.is_empty() {
            compress256(state, rest);
        }
        done.push(Hash(state.map(u32::to_be_bytes).as_flattened().try_into().expect("32 bytes")));
    }
}

/// Takes blocks from the front of the messages, for as long as that is quicker than one message at a time.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
fn compress_in_step(states: &mut [State; LANES], rests: &mut [&[Block]; LANES]) {
    if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw") {
        // SAFETY: the function is safe Rust, and the processor has the instructions that it is compiled with.
        unsafe { sixteens::compress(states, rests) };
    }
    if is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1") {
        for (states, rests) in states.as_chunks_mut().0.iter_mut().zip(rests.as_chunks_mut::<2>().0) {
            let common = rests[0].len().min(rests[1].len());
            if common > 0 {
                // SAFETY: as above.
                unsafe { pairs::compress(states, *rests) };
                *rests = rests.map(|rest| &rest[common..]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn they_match_hashing_one_at_a_time(messages in vec(vec(any::<u8>(), 0..400), 0..40)) {
            let mut hashes = Hashes::with_capacity(0);
            messages.iter().for_each(|message| hashes.push(&[b"x", message]));
            let expected: Vec<_> = messages.iter().map(|message| Hash::of_parts(&[b"x", message])).collect();
            prop_assert_eq!(hashes.finish(), expected);
        }

        #[test]
        fn pairs_match_hashing_one_at_a_time(pairs in vec(any::<[[u8; 32]; 2]>().prop_map(|pair| pair.map(Hash)), 0..40)) {
            let mut hashes = Vec::new();
            hash_pairs(b'x', pairs.iter().map(<[Hash; 2]>::each_ref), &mut hashes);
            let expected: Vec<_> = pairs.iter().map(|[left, right]| Hash::of_parts(&[b"x", &left.0, &right.0])).collect();
            prop_assert_eq!(hashes, expected);
        }
    }
}
