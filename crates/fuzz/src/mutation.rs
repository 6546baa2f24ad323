//! Small changes that often leave a message well-formed, and so reach the code behind its decoder.

use rand::RngExt;
use tessellate_wire::{Rng, encode};

const EXTREMES: [u64; 8] = [0, 1, 255, 4096, u16::MAX as u64, u32::MAX as u64, u64::MAX - 1, u64::MAX];

pub fn mutate(original: &[u8], rng: &mut Rng) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..if rng.random_bool(0.7) { 1 } else { rng.random_range(2..6) } {
        if bytes.is_empty() {
            break;
        }
        let at = pick_place(&bytes, rng);
        let end = bytes.len().min(at + rng.random_range(1..40));
        match rng.random_range(0..12) {
            0 | 1 => bytes[at] ^= 1 << rng.random_range(0..8),
            2 | 3 => bytes[at] = bytes[at].wrapping_add_signed(rng.random_range(-2..3)),
            4 => bytes[at] = rng.random_range(0..16),
            5..=8 => {
                let integer_end =
                    bytes[at..].iter().position(|byte| *byte < 0x80).map_or(end, |last| at + last + 1);
                bytes.splice(at..integer_end, encode(&EXTREMES[rng.random_range(0..EXTREMES.len())]));
            }
            9 => drop(bytes.drain(at..end)),
            10 => drop(bytes.splice(at..at, bytes[at..end].to_vec())),
            _ => bytes.truncate(at),
        }
    }
    bytes
}

/// Tags, lengths and counters are small numbers among long hashes, so small bytes are picked more often.
fn pick_place(bytes: &[u8], rng: &mut Rng) -> usize {
    let tries = if rng.random_bool(0.7) { 16 } else { 1 };
    let places = (0..tries).map(|_| rng.random_range(0..bytes.len()));
    places.reduce(|first, next| if bytes[first] < 16 { first } else { next }).expect("at least one try")
}
