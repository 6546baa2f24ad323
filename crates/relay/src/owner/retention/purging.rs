//! Giving back the space and the places of purged boards, a few at a time. Nothing serves or copies them meanwhile.

use tessellate_storage::Store;
use tessellate_wire::{BlobId, BoardId, Refusal, Topic};

use super::erasing::erase_rows;
use crate::owner::rows::{Table, parse};
use crate::owner::shared::Shared;

const TOPICS_PER_STEP: usize = 256;
/// Most purges have no more, and are gone with their epoch.
const TOPICS_AT_ONCE: usize = 64;

pub struct Purging {
    /// Whether the table may have rows. Those of an earlier run may be left.
    has_more: bool,
}

impl Purging {
    pub fn open() -> Purging {
        Purging { has_more: true }
    }

    /// The boards are of one group.
    pub fn begin(&mut self, shared: &mut Shared<impl Store>, boards: &[BoardId]) {
        let Some(first) = boards.first() else { return };
        boards.iter().for_each(|board| shared.if_cached(&Topic::Board(*board), |it| it.is_released = true));
        shared.logs.remove_unstored_blobs(first.group);
        self.has_more |= !erase_boards(shared, boards, TOPICS_AT_ONCE);
    }

    pub fn step(&mut self, shared: &mut Shared<impl Store>) {
        if self.has_more {
            let rows = Table::Purging.scan_from(&shared.store, &[], TOPICS_PER_STEP);
            erase_boards(shared, &Vec::from_iter(rows.iter().map(|(_, row)| parse(row))), TOPICS_PER_STEP);
            self.has_more = !rows.is_empty();
        }
    }
}

impl<S: Store> Shared<S> {
    #[inline]
    pub(in crate::owner) fn check_unpurged(&mut self, topic: Topic) -> Result<(), Refusal> {
        let Some(board) = topic.board().filter(|board| !board.is_first()) else { return Ok(()) };
        if !self.topic(&Topic::Board(board)).is_released {
            return Ok(());
        }
        Err(Refusal::Purged { epoch: self.group(board.group).epoch().unwrap_or_default() })
    }
}

/// Returns whether it has got to their end within so many topics.
fn erase_boards(shared: &mut Shared<impl Store>, boards: &[BoardId], mut topics: usize) -> bool {
    for &board in boards {
        for span in BlobId::SPANS {
            let [first, last] = span.map(|blob| Topic::Blob(board, blob).key());
            for topic in shared.store.topics_in(&first[..]..&[&last[..], &[0]].concat()[..], topics) {
                shared.erase(topic);
                topics -= 1;
            }
            if topics == 0 {
                return false;
            }
        }
        shared.erase(Topic::Board(board));
        shared.free_place_of(board);
        erase_rows(shared, board);
        Table::Purging.delete(&mut shared.store, &board.to_bytes());
        topics -= 1;
    }
    true
}
