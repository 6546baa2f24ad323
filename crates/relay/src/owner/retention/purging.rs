//! Giving back the space and the places of purged boards, a few at a time. Nothing serves or copies them meanwhile.

use std::ops::Range;

use tessellate_storage::{Read, Store, Values};
use tessellate_wire::{BlobId, BoardId, Refusal, Topic};

use super::erasing::erase_rows;
use crate::owner::fetching::{Fetching, Gate, rehearsals};
use crate::owner::rows::{Table, parse};
use crate::owner::shared::Shared;

const TOPICS_PER_STEP: usize = 256;
/// Most purges have no more, and are gone with their epoch.
const TOPICS_AT_ONCE: usize = 64;

pub struct Purging {
    /// Whether the table may have rows. Those of an earlier run may be left.
    has_more: bool,
    gate: Gate,
}

impl Purging {
    pub fn open() -> Purging {
        Purging { has_more: true, gate: Gate::default() }
    }

    /// The boards are of one group.
    pub fn begin(&mut self, shared: &mut Shared<impl Store>, boards: &[BoardId]) {
        let Some(first) = boards.first() else { return };
        boards.iter().for_each(|board| shared.if_cached(&Topic::Board(*board), |it| it.is_released = true));
        shared.logs.remove_unstored_blobs(first.group);
        self.has_more |= shared.store.is_cold(Values::Small) || !erase_boards(shared, boards, TOPICS_AT_ONCE);
    }

    pub fn step(&mut self, shared: &mut Shared<impl Store>, fetching: &mut Fetching) {
        // The newest rows are not in the table yet, where another thread could find them.
        let boards = if self.has_more {
            Table::Purging.scan_from(&shared.store, &[], TOPICS_PER_STEP)
        } else {
            Vec::new()
        };
        let boards: Vec<BoardId> = boards.iter().map(|(_, row)| parse(row)).collect();
        self.has_more = !boards.is_empty();
        let share = TOPICS_PER_STEP / boards.len().max(1);
        let rehearse = |&board| Read::rehearsed(move |store| rehearse_purge(store, board, share));
        if self.gate.pass(shared, fetching, (), |_| boards.iter().map(rehearse).collect()).is_some() {
            erase_boards(shared, &boards, TOPICS_PER_STEP);
        }
    }
}

fn rehearse_purge(store: &impl Store, board: BoardId, most_blobs: usize) {
    rehearsals::retention(store, board);
    for span in BlobId::SPANS {
        Listing::default()
            .blobs(store, board, span)
            .take(most_blobs)
            .for_each(|blob| rehearsals::erasure(store, blob));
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

/// A store's listing costs as much as it has changed lately, so one serves as many boards as it can.
#[derive(Default)]
struct Listing {
    keys: Range<Vec<u8>>,
    topics: Vec<Topic>,
}

impl Listing {
    /// All that the board has in this span, or more than a step takes.
    fn blobs<S: Store>(
        &mut self,
        store: &S,
        board: BoardId,
        span: [BlobId; 2],
    ) -> impl Iterator<Item = Topic> + use<'_, S> {
        let [first, last] = span.map(|blob| Topic::Blob(board, blob).key().to_vec());
        if !(self.keys.contains(&first) && self.keys.contains(&last)) {
            let end = [&board.group.0[..], &[u8::MAX]].concat();
            self.topics = store.topics_in(&first[..]..&end[..], TOPICS_PER_STEP + 1);
            self.keys = first..self.topics.get(TOPICS_PER_STEP).map_or(end, |topic| topic.key().to_vec());
        }
        self.topics.iter().copied().filter(move |topic| matches!(topic, Topic::Blob(of, blob) if *of == board && (span[0]..=span[1]).contains(blob)))
    }
}

/// Returns whether it has got to their end within so many topics.
fn erase_boards(shared: &mut Shared<impl Store>, boards: &[BoardId], mut topics: usize) -> bool {
    let mut listings = BlobId::SPANS.map(|_| Listing::default());
    for &board in boards {
        for (span, listing) in BlobId::SPANS.into_iter().zip(&mut listings) {
            for topic in listing.blobs(&shared.store, board, span).take(topics) {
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
