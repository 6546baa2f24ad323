//! Telling that an update only repeats ids as the board has them, without a pass over the board.
//!
//! An app with a second provider gets most edits twice, soon after each other. So the search goes back from the newest.

use bytes::Bytes;

use super::block::Detail;
use super::ids::IdSet;
use super::outline::{Part, outline};
use super::union::Union;

/// Whether the last copies of the `repeated` ids among `earlier` say all that `update` says of them, byte for byte.
/// It then has a rival only if they have one. All the updates have been read before.
pub(super) fn is_plain_repeat(earlier: &[Bytes], update: &[u8], repeated: &IdSet) -> bool {
    let (mut lacking, mut holders) = (repeated.clone(), Vec::new());
    for holder in earlier.iter().rev() {
        if lacking.is_empty() {
            break;
        }
        let mut has_some = false;
        _ = outline(holder, |part| {
            if let Part::Inserts(ids) = part {
                has_some |= lacking.overlaps(ids);
                lacking.remove(ids);
            }
        });
        holders.extend(has_some.then_some(&holder[..]));
    }
    let gather = |updates: &[&[u8]]| {
        let (union, findings) = Union::gather(updates.iter().copied(), usize::MAX).ok()?;
        (!findings.has_differing_copies && findings.half_collected.is_empty())
            .then(|| Detail::ALL.map(|detail| union.ids(detail).intersection(repeated)))
    };
    let known = gather(&holders);
    holders.push(update);
    known.is_some() && known == gather(&holders)
}
