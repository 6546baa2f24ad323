//! How many edits a queue holds. Offline it only grows, and a driver asks after each keystroke, so only new entries are read.

use std::ops::Range;

use super::queue::Queue;
use crate::document::Catalogue;

#[derive(Debug, Clone, Default, PartialEq)]
pub(crate) struct Counts {
    pub unsettled: usize,
    pub unsaved: usize,
    counted: usize,
    /// While it stays the same, so do the entries that have been counted.
    frame: Frame,
}

#[derive(Debug, Clone, Default, PartialEq)]
struct Frame {
    ends: [Option<Range<u64>>; 2],
    saved: usize,
    has_uploads: bool,
}

impl Queue {
    /// With `has_uploads`, the note of a new attachment counts as part of its upload, and not as unsaved.
    pub fn counts(&self, has_uploads: bool) -> Counts {
        let mut kept = self.counts.take();
        if kept.frame != self.frame(kept.counted, has_uploads) {
            kept = Counts::default();
        }
        let counts = self.count_on(kept, has_uploads);
        debug_assert!(self.entries.len() > 64 || counts == self.count_on(Counts::default(), has_uploads));
        self.counts.set(counts.clone());
        counts
    }

    fn frame(&self, counted: usize, has_uploads: bool) -> Frame {
        let rows = |index: Option<usize>| Some(self.entries.get(index?)?.rows.clone());
        Frame { ends: [Some(0), counted.checked_sub(1)].map(rows), saved: self.saved, has_uploads }
    }

    fn count_on(&self, mut counts: Counts, has_uploads: bool) -> Counts {
        for (index, entry) in (counts.counted..).zip(self.entries.range(counts.counted..)) {
            let Some((edits, update)) = entry.cargo.edits() else { continue };
            counts.unsettled += edits.count as usize;
            if index >= self.saved && !(has_uploads && Catalogue::is_only_adding(update)) {
                counts.unsaved += edits.count as usize;
            }
        }
        Counts { counted: self.entries.len(), frame: self.frame(self.entries.len(), has_uploads), ..counts }
    }
}
