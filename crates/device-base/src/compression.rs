//! DEFLATE (RFC 1951) for large content, before it is encrypted.

use miniz_oxide::deflate::core::{
    CompressorOxide, TDEFLFlush, compress_to_output, create_comp_flags_from_zip_params,
};
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use rand::RngExt;
use tessellate_wire::Rng;

/// The largest attachment, edit or snapshot.
pub const MAX_BLOB_BYTES: usize = 1 << 30;

/// Content expands to at most this many times its size, so a group's quota also bounds its members' memory.
const MAX_RATIO: usize = 16;
/// A blurred size has up to this part added, or this many bytes if that is more.
const BLUR_PART: usize = 32;
const LEAST_BLUR_BYTES: usize = 256;

/// Pads what would expand by more than readers allow.
pub fn compress(content: &[u8], level: u8) -> Vec<u8> {
    compress_apart(content, &[], level)
}

/// The same, in parts that end at these rising offsets. No part's size depends on what another holds.
pub fn compress_apart(content: &[u8], ends: &[usize], level: u8) -> Vec<u8> {
    let mut compressor = CompressorOxide::new(create_comp_flags_from_zip_params(level.into(), 0, 0));
    let (mut compressed, mut start) = (Vec::new(), 0);
    let parts = ends.iter().filter(|_| level > 0).map(|end| (*end, TDEFLFlush::Full));
    for (end, flush) in parts.chain([(content.len(), TDEFLFlush::Finish)]) {
        let part = &content[std::mem::replace(&mut start, end)..end];
        let (_, taken) = compress_to_output(&mut compressor, part, flush, |bytes| {
            compressed.extend_from_slice(bytes);
            true
        });
        assert_eq!(taken, part.len(), "the output takes everything");
    }
    compressed.resize(compressed.len().max(content.len().div_ceil(MAX_RATIO)), 0);
    compressed
}

/// Pads by chance what is made again and again, since its size shows how much of one author's text is alike.
pub fn blur_size(mut compressed: Vec<u8>, level: u8, rng: &mut Rng) -> Vec<u8> {
    if level == 0 {
        return compressed;
    }
    let room = MAX_BLOB_BYTES.saturating_sub(compressed.len());
    let most = (compressed.len() / BLUR_PART).max(LEAST_BLUR_BYTES).min(room);
    compressed.resize(compressed.len() + rng.random_range(0..=most), 0);
    compressed
}

/// `None` if it is malformed, or expands past the bounds.
pub fn expand(compressed: &[u8]) -> Option<Vec<u8>> {
    let limit = compressed.len().saturating_mul(MAX_RATIO).min(MAX_BLOB_BYTES);
    decompress_to_vec_with_limit(compressed, limit).ok()
}

#[cfg(test)]
mod tests {
    use miniz_oxide::deflate::compress_to_vec;

    use super::*;

    #[test]
    fn content_comes_back_however_well_it_compresses() {
        for (bytes, level) in [(1, 2), (100_000, 0), (MAX_RATIO << 12, 2), ((MAX_RATIO << 12) + 1, 9)] {
            let content = vec![7; bytes];
            assert_eq!(expand(&compress(&content, level)), Some(content));
        }
    }

    /// In how many of 200 trials a right guess beside a secret is the smaller, by the least of so many sizes.
    fn right_guesses_told(sizes: usize) -> usize {
        let rng = &mut <Rng as rand::SeedableRng>::seed_from_u64(1);
        let mut least = |guess: &str| {
            let content = format!("the code is 73914628, and the code is {guess}");
            let compressed = compress(content.as_bytes(), 2);
            assert_eq!(expand(&blur_size(compressed.clone(), 2, rng)), Some(content.into_bytes()));
            (0..sizes).map(|_| blur_size(compressed.clone(), 2, rng).len()).min()
        };
        (0..200).filter(|_| least("73914628") < least("50285137")).count()
    }

    #[test]
    fn one_size_does_not_tell_a_right_guess() {
        assert!(right_guesses_told(1) < 130);
    }

    /// A known issue: within one author's text, padding only makes a guess cost more snapshots.
    #[test]
    #[should_panic(expected = "sizes tell")]
    fn nor_do_a_few_hundred_sizes() {
        assert!(right_guesses_told(300) < 130, "sizes tell");
    }

    #[test]
    fn a_bomb_or_a_truncated_stream_is_refused() {
        assert_eq!(expand(&compress_to_vec(&vec![0; 1 << 20], 9)), None);
        assert_eq!(expand(&compress(&[7; 1000], 0)[..900]), None);
    }
}
