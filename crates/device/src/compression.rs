//! DEFLATE (RFC 1951) for large content, before it is encrypted.

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;

use crate::blob::MAX_BLOB_BYTES;

/// Content expands to at most this many times its size, so a group's quota also bounds its members' memory.
const MAX_RATIO: usize = 16;

/// Pads what would expand by more than readers allow.
pub(crate) fn compress(content: &[u8], level: u8) -> Vec<u8> {
    let mut compressed = compress_to_vec(content, level);
    compressed.resize(compressed.len().max(content.len().div_ceil(MAX_RATIO)), 0);
    compressed
}

/// `None` if it is malformed, or expands past the bounds.
pub(crate) fn expand(compressed: &[u8]) -> Option<Vec<u8>> {
    let limit = compressed.len().saturating_mul(MAX_RATIO).min(MAX_BLOB_BYTES);
    decompress_to_vec_with_limit(compressed, limit).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn content_comes_back_however_well_it_compresses() {
        for (bytes, level) in [(1, 2), (100_000, 0), (MAX_RATIO << 12, 2), ((MAX_RATIO << 12) + 1, 9)] {
            let content = vec![7; bytes];
            assert_eq!(expand(&compress(&content, level)), Some(content));
        }
    }

    #[test]
    fn a_bomb_or_a_truncated_stream_is_refused() {
        assert_eq!(expand(&compress_to_vec(&vec![0; 1 << 20], 9)), None);
        assert_eq!(expand(&compress(&[7; 1000], 0)[..900]), None);
    }
}
