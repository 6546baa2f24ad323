//! The *bids* of devices that want a turn to restore a version.
//!
//! They lie in one note, as absences. Folds of every release keep the least value of each, and drop those that have ended.

use std::collections::BTreeMap;

use tessellate_wire::BlobId;

use super::notes::LASTING;
use super::{Catalogue, Ticks};

/// It begins like the note of a deletion, so no release takes it for an attachment.
const BIDS: BlobId = BlobId::Short(*b"deleted restores");
const ENDED: u64 = 0;

impl Catalogue {
    /// Makes a bid, or gives it a later date.
    pub fn bidding(bid: u64, unix_s: u64) -> Catalogue {
        Catalogue::of_bids([(bid, (LASTING - 1).saturating_sub(unix_s))])
    }

    pub fn ending_bids(bids: impl IntoIterator<Item = u64>) -> Catalogue {
        Catalogue::of_bids(bids.into_iter().map(|bid| (bid, ENDED)))
    }

    /// Those that stand, with their dates.
    pub fn bids(&self) -> BTreeMap<u64, u64> {
        let all = self.attachments.get(&BIDS).into_iter().flat_map(|note| &note.absences);
        let standing = all.filter(|(_, value)| **value != ENDED);
        standing.map(|(bid, value)| (*bid, (LASTING - 1).saturating_sub(*value))).collect()
    }

    fn of_bids(bids: impl IntoIterator<Item = (u64, u64)>) -> Catalogue {
        let absences = BTreeMap::from_iter(bids);
        let note = (!absences.is_empty()).then(|| (BIDS, Ticks { absences, ..Ticks::default() }));
        Catalogue::of_attachments(note)
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::{Hash, Set};

    use super::*;
    use crate::{Entry, VersionId};

    #[test]
    fn a_fold_keeps_the_bids_that_stand_and_no_attachment_comes_of_them() {
        let entry =
            Entry { is_uploaded: true, id: VersionId([1; 16]), tick: 1, unix_s: 1, bytes: 1, name: None };
        let mut all = Catalogue::of_version(BlobId::of(Hash([1; 32]), BlobId::version_stream(1)), entry);
        for (bid, unix_s) in [(u64::MAX, 20), (u64::MAX, 10), (2, 10)] {
            all.merge(Catalogue::bidding(bid, unix_s));
        }
        all.merge(Catalogue::ending_bids([2]));
        all.merge(Catalogue::bidding(2, 30));
        let folded = all.pruned(&Set::default()).mended();
        assert_eq!(folded.bids(), [(u64::MAX, 20)].into());
        assert_eq!(folded.attachments[&BIDS].absences.len(), 1);
        assert_eq!((folded.notes().count(), folded.holds().count()), (0, 0));
    }
}
