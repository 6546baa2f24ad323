//! The blobs with unsettled chunks. There may be thousands, so their totals are kept, and only those that can go on are woken.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tessellate_wire::{BlobId, BoardId, Map, Topic};

use super::upload_window::UploadWindow;

#[derive(Default)]
pub(super) struct Uploads {
    all: BTreeMap<Topic, Share>,
    unsaved: Map<BoardId, Unsaved>,
    in_flight: usize,
    pub window: UploadWindow,
    /// Those with more to send when the window was full.
    waiting: BTreeSet<Topic>,
    /// Those with more to send that something else held up, such as a key.
    stalled: BTreeSet<Topic>,
}

/// What an upload adds to the totals, as of its last turn.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    pub is_saved: bool,
    /// The device stores the blob, as it does an attachment.
    pub is_stored: bool,
    pub in_flight: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Unsaved {
    pub attachments: usize,
    pub versions: usize,
}

impl Uploads {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn get(&self, topic: Topic) -> Option<Share> {
        self.all.get(&topic).copied()
    }

    pub fn of(&self, boards: RangeInclusive<BoardId>) -> impl Iterator<Item = Topic> {
        let [[first, _], [_, last]] = BlobId::SPANS;
        let topics = Topic::Blob(*boards.start(), first)..=Topic::Blob(*boards.end(), last);
        self.all.range(topics).map(|(topic, _)| *topic)
    }

    pub fn unsaved(&self, board: BoardId) -> Unsaved {
        self.unsaved.get(&board).copied().unwrap_or_default()
    }

    /// What the others leave of the window.
    pub fn room_for(&self, topic: Topic) -> usize {
        self.window.bytes.saturating_sub(self.in_flight - self.get(topic).unwrap_or_default().in_flight)
    }

    /// `None` forgets the upload.
    pub fn set(&mut self, topic: Topic, share: Option<Share>) {
        let Topic::Blob(board, _) = topic else { return };
        let earlier = match share {
            Some(share) => self.all.insert(topic, share),
            None => self.all.remove(&topic),
        };
        let bytes = |share: Option<Share>| share.map_or(0, |it| it.in_flight);
        self.in_flight = self.in_flight + bytes(share) - bytes(earlier);
        let counts = |share: Option<Share>| {
            usize::from(share.is_some_and(|it| !it.is_saved && (it.is_stored || topic.is_version())))
        };
        let unsaved = self.unsaved.entry(board).or_default();
        let count = if topic.is_version() { &mut unsaved.versions } else { &mut unsaved.attachments };
        *count = *count + counts(share) - counts(earlier);
        if *unsaved == Unsaved::default() {
            self.unsaved.remove(&board);
        }
        if self.all.is_empty() {
            assert!(self.in_flight == 0 && self.unsaved.is_empty(), "the totals of uploads are wrong");
            // The next upload may meet another network.
            *self = Uploads::default();
        }
    }

    /// Call it at the end of the upload's turn. Returns the one whose turn is next.
    pub fn pass_turn(&mut self, topic: Topic, wants_more: bool) -> Option<Topic> {
        self.waiting.remove(&topic);
        self.stalled.remove(&topic);
        if self.in_flight >= self.window.bytes {
            self.waiting.extend(wants_more.then_some(topic));
            return None;
        }
        self.stalled.extend(wants_more.then_some(topic));
        self.waiting.pop_first()
    }

    pub fn take_stalled(&mut self) -> BTreeSet<Topic> {
        std::mem::take(&mut self.stalled)
    }
}
