//! A string of bytes as pieces of an earlier one that it mostly repeats.

use serde::{Deserialize, Serialize};
use tessellate_wire::{Map, decode, encode};

/// The shortest run that is looked for. Any that is longer by a stride is found.
const WINDOW: usize = 32;
const STRIDE: usize = 64;

/// New bytes, and then a run of the base.
#[derive(Serialize, Deserialize)]
struct Piece<'a> {
    #[serde(serialize_with = "as_bytes")]
    new: &'a [u8],
    from: usize,
    length: usize,
}

/// `None` if more than `most_new` bytes are new.
pub fn between(base: &[u8], changed: &[u8], most_new: usize) -> Option<Vec<u8>> {
    let windows: Map<&[u8; WINDOW], usize> =
        (0..base.len()).step_by(STRIDE).filter_map(|at| Some((base[at..].first_chunk()?, at))).collect();
    let (mut pieces, mut rest, mut room) = (Vec::new(), changed, most_new);
    while !rest.is_empty() {
        let places = rest.array_windows().enumerate().take(room + STRIDE);
        let found = places.filter_map(|(at, window)| Some((at, *windows.get(window)?))).next();
        let (at, from) = found.unwrap_or((rest.len(), base.len()));
        let before =
            rest[..at].iter().rev().zip(base[..from].iter().rev()).take_while(|(a, b)| a == b).count();
        let (new, from) = (&rest[..at - before], from - before);
        let length = common_length(&rest[new.len()..], &base[from..]);
        room = room.checked_sub(new.len())?;
        rest = &rest[new.len() + length..];
        pieces.push(Piece { new, from, length });
    }
    Some(encode(&pieces))
}

pub fn apply(base: &[u8], difference: &[u8]) -> Vec<u8> {
    let pieces: Vec<Piece> = decode(difference).expect("the store returns rows as they were written");
    Vec::from_iter(pieces.iter().flat_map(|piece| [piece.new, &base[piece.from..][..piece.length]])).concat()
}

fn common_length(a: &[u8], b: &[u8]) -> usize {
    let blocks = a.as_chunks::<STRIDE>().0.iter().zip(b.as_chunks::<STRIDE>().0);
    let whole = STRIDE * blocks.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use tessellate_wire::Rng;

    use super::*;

    #[test]
    fn it_restores_any_edit_and_is_about_as_long_as_what_is_new() {
        let mut rng = Rng::seed_from_u64(1);
        for case in 0..2000 {
            let alphabet = [1, 2, 255][case % 3];
            let base = Vec::from_iter((0..rng.random_range(0..4000)).map(|_| rng.random_range(0..alphabet)));
            let (mut changed, edits) = (base.clone(), rng.random_range(0..6));
            for _ in 0..edits {
                let at = rng.random_range(0..=changed.len());
                let (end, count) = (changed.len().min(at + rng.random_range(0..50)), rng.random_range(0..50));
                changed.splice(at..end, Vec::from_iter((0..count).map(|_| rng.random::<u8>())));
            }
            let difference = between(&base, &changed, changed.len()).unwrap();
            assert_eq!(apply(&base, &difference), changed);
            assert!(alphabet < 255 || difference.len() <= (edits + 1) * (60 + WINDOW + STRIDE));
        }
        assert_eq!(between(&[0; 1000], &[1; 1000], 999), None);
    }
}
