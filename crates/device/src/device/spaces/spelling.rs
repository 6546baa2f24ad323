//! Noticing a mistyped board id, even offline. An edit would otherwise make a board of it, for the whole space.
//!
//! A new board's key ends in a check of the rest. Release 0.7 made keys without one, and so may a Rust app. So a key is
//! turned down only if one slip of the hand lies between it and a key that passes. A random one is, once in 10^11 times.

use tessellate_wire::{BoardId, BoardKey};

use super::Device;
use crate::reading::listed::Listed;
use crate::reading::news::is_untouched;
use crate::{Document, Error, Store};

const CHECK_BITS: u32 = 48;
const DIGITS: u32 = 32;

/// It guards against slips and not against attacks, so SplitMix64's mixing will do.
fn checked(key: u128) -> u128 {
    let mix = |word: u64| {
        let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        word ^ word >> 31
    };
    let rest = key >> CHECK_BITS;
    let check = mix(mix((rest >> 64) as u64 + 0x9e37_79b9_7f4a_7c15) ^ rest as u64) >> (64 - CHECK_BITS);
    rest << CHECK_BITS | u128::from(check)
}

pub(super) fn with_check(key: BoardKey) -> BoardKey {
    BoardKey(checked(u128::from_be_bytes(key.0)).to_be_bytes())
}

/// A slip changes one digit, or swaps two neighbours.
fn is_mistyped(key: BoardKey) -> bool {
    let key = u128::from_be_bytes(key.0);
    let changed = (0..DIGITS).flat_map(|digit| (1..16).map(move |bits| key ^ bits << (4 * digit)));
    let swapped = (1..DIGITS).map(|digit| {
        let bits = (key >> (4 * digit) ^ key >> (4 * digit - 4)) & 15;
        key ^ (bits * 0x11) << (4 * digit - 4)
    });
    checked(key) != key && changed.chain(swapped).any(|meant| checked(meant) == meant)
}

impl<S: Store, D: Document> Device<S, D> {
    /// A board that the device stores or has a title for is real, since release 0.7 may have made it of a mistyped id.
    pub fn check_spelling(&self, id: BoardId) -> Result<(), Error> {
        let titles = self.spaces.indexes.get(&id.group).and_then(|index| index.titles.as_ref());
        let is_made_up = !id.is_first()
            && is_mistyped(id.key)
            && is_untouched(&self.core.context.rows, id)
            && !titles.is_some_and(|titles| titles.contains_key(&id.key))
            && !Listed::load(&self.core.context.rows, id).is_some_and(|listed| listed.is_proven);
        if is_made_up { Err(Error::MistypedBoard) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn every_slip_is_noticed_and_no_other_key_is_turned_down() {
        let mut rng = tessellate_wire::Rng::seed_from_u64(1);
        for _ in 0..20 {
            let key = with_check(BoardKey(rng.random()));
            assert!(!is_mistyped(key));
            let digits = key.to_string().into_bytes();
            let check = |typed: Vec<u8>| {
                let typed: BoardKey = String::from_utf8(typed).unwrap().parse().unwrap();
                assert_eq!(is_mistyped(typed), typed != key);
            };
            for at in 0..digits.len() {
                for digit in b"0123456789abcdef" {
                    check([&digits[..at], &[*digit], &digits[at + 1..]].concat());
                }
                let mut swapped = digits.clone();
                swapped.swap(at, at.saturating_sub(1));
                check(swapped);
            }
        }
        assert!((0..2000).all(|_| !is_mistyped(BoardKey(rng.random()))));
        assert!(!is_mistyped(BoardKey::FIRST) && !is_mistyped(BoardKey::INDEX));
    }
}
