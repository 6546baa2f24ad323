//! One byte string in terms of another, so that a selection is not sent again with each move of the cursor.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::Map;

/// A stretch that both strings share is found if it covers one block of the base.
const BLOCK_BYTES: usize = 16;
/// In a small base, such as a name and a pointer, short stretches matter and seldom recur.
const SMALL_BLOCK_BYTES: usize = 5;
const SMALL_BASE_BYTES: usize = 512;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Patch(Vec<Step>);

/// Some new bytes, and then a stretch of the base.
#[derive(Debug, Serialize, Deserialize)]
struct Step {
    new: Bytes,
    from: u32,
    length: u32,
}

impl Patch {
    pub fn between(base: &[u8], target: &Bytes) -> Patch {
        let size = if base.len() <= SMALL_BASE_BYTES { SMALL_BLOCK_BYTES } else { BLOCK_BYTES };
        let blocks = base.chunks_exact(size).enumerate().rev();
        let starts: Map<_, _> = blocks.map(|(index, block)| (block, index * size)).collect();
        let (mut steps, mut done, mut at) = (Vec::new(), 0, 0);
        while let Some(block) = target.get(at..at + size) {
            let Some(&from) = starts.get(block) else {
                at += 1;
                continue;
            };
            let before = shared(base[..from].iter().rev(), target[done..at].iter().rev());
            let after = shared(base[from..].iter(), target[at..].iter());
            let new = target.slice(done..at - before);
            steps.push(Step { new, from: (from - before) as u32, length: (before + after) as u32 });
            (done, at) = (at + after, at + after);
        }
        steps.extend((done < target.len()).then(|| Step { new: target.slice(done..), from: 0, length: 0 }));
        Patch(steps)
    }

    /// `None` if it does not fit the base, or makes more than `max_bytes`.
    pub fn apply(&self, base: &[u8], max_bytes: usize) -> Option<Bytes> {
        let mut target = Vec::with_capacity(base.len());
        for Step { new, from, length } in &self.0 {
            target.extend_from_slice(new);
            target.extend_from_slice(base.get(*from as usize..)?.get(..*length as usize)?);
            if target.len() > max_bytes {
                return None;
            }
        }
        Some(target.into())
    }
}

fn shared<'a>(one: impl Iterator<Item = &'a u8>, other: impl Iterator<Item = &'a u8>) -> usize {
    one.zip(other).take_while(|(one, other)| one == other).count()
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use tessellate_wire::encode;

    use super::*;

    proptest! {
        #[test]
        fn a_patch_gives_its_target(base in vec(0..2u8, 0..400), target in vec(0..2u8, 0..400)) {
            let target = Bytes::from(target);
            prop_assert_eq!(Patch::between(&base, &target).apply(&base, 400), Some(target));
        }

        #[test]
        fn a_patch_grows_with_the_changes_alone(
            base in vec(any::<u8>(), 1000..5000),
            splices in vec((0..900usize, 0..20usize, vec(any::<u8>(), 0..10)), 0..4),
        ) {
            let mut target = base.clone();
            splices.iter().for_each(|(at, cut, new)| drop(target.splice(*at..at + cut, new.clone())));
            let bytes = encode(&Patch::between(&base, &target.into())).len();
            prop_assert!(bytes <= 10 + splices.len() * (15 + 2 * BLOCK_BYTES));
        }
    }

    #[test]
    fn a_patch_cannot_read_past_its_base_or_swell() {
        let copy = |from, length| Step { new: Bytes::new(), from, length };
        assert_eq!(Patch(vec![copy(u32::MAX, u32::MAX)]).apply(&[0; 10], 100), None);
        assert_eq!(Patch((0..11).map(|_| copy(0, 10)).collect()).apply(&[0; 10], 100), None);
    }
}
