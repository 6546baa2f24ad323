//! Downloading only the chunks of an attachment that its readers want.
//!
//! Relays serve a log from a position, and know nothing of chunks. But authors upload in order, so one chunk's place in a
//! log suggests every other's. A chunk proves itself wherever it is found, so a wrong guess costs only a page.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tessellate_wire::Topic;
use tessellate_wire::log::{Head, Heads, LogId, Run};
use tessellate_wire::record::Header;

use crate::cursor::{Arrival, Cursor};

/// After so many pages without the chunk that was sought, the logs are read in order until it comes.
const GUESSES: u32 = 8;
/// No blob's log is this long.
const PAST_THE_END: u64 = 1 << 32;
/// Even of the smallest chunks.
const MOST_IN_A_PAGE: usize = 128;

#[derive(Default)]
pub struct Seeking {
    /// By reader.
    pub wanted: BTreeMap<u64, Range<u64>>,
    /// All chunks, if they are wanted with no reader.
    whole: Option<Range<u64>>,
    /// For each log, the number of records before some chunk, and that chunk's index.
    landmarks: BTreeMap<LogId, (u64, u64)>,
    /// For each log, the first position from which a guess for the sought chunk has brought nothing.
    ends: BTreeMap<LogId, u64>,
    sought: u64,
    /// How many are missing in a row from that one on.
    in_a_row: u32,
    misses: u32,
}

impl Seeking {
    pub fn all(count: u64) -> Seeking {
        Seeking { whole: Some(0..count), ..Seeking::default() }
    }

    pub fn is_for_readers(&self) -> bool {
        self.whole.is_none()
    }

    /// Returns whether any wanted chunk has yet to come.
    pub fn aim(&mut self, has_come: impl Fn(u64) -> bool) -> bool {
        let ranges = self.wanted.values().chain(&self.whole).cloned();
        let missing = BTreeSet::from_iter(
            ranges.flat_map(|range| range.filter(|it| !has_come(*it)).take(MOST_IN_A_PAGE)),
        );
        let Some(&sought) = missing.first() else { return false };
        if std::mem::replace(&mut self.sought, sought) != sought {
            (self.misses, self.ends) = Default::default();
        }
        self.in_a_row = (sought..).take_while(|index| missing.contains(index)).count() as u32;
        true
    }

    /// How many a page should have. Each log explains one miss, and any further one doubles it.
    pub fn wanted_chunks(&self) -> Option<u32> {
        (self.misses < GUESSES)
            .then(|| self.in_a_row << self.misses.saturating_sub(self.landmarks.len() as u32))
    }

    /// Where to fetch from: the `cursor`, which goes in order, or further on in each log that should not have the chunk there.
    pub fn guess(&self, cursor: &Cursor) -> Option<Cursor> {
        let skips = self.skips(cursor);
        (!skips.is_empty() && self.misses < GUESSES).then(|| {
            let mut heads = BTreeMap::from_iter(cursor.heads());
            heads.extend(skips);
            Cursor::at(heads.into_iter().collect(), false)
        })
    }

    /// Returns the page's records if they lie beyond the cursor, as a guess has asked.
    pub fn handle_page(&mut self, topic: &Topic, cursor: &Cursor, runs: &[Run]) -> Option<Vec<Arrival>> {
        let may_be_guessed = self.misses < GUESSES;
        self.misses = GUESSES.min(self.misses + 1);
        if runs.is_empty() {
            let skips = self.skips(cursor);
            self.ends.extend(skips.iter().map(|(log, head)| (*log, head.position)));
            if self.skips(cursor) == skips {
                self.misses = GUESSES;
            }
        }
        let run = runs.first().filter(|run| may_be_guessed && run.after.position < PAST_THE_END)?;
        let index = Header::of(run.records.iter().next()?)?.sequence;
        self.landmarks.insert(run.log, (run.after.position, index));
        (run.after.position > cursor.position(run.log)).then(|| {
            let mut arrivals = Vec::new();
            _ = Cursor::at(vec![(run.log, run.after)], false).read(topic, run, &mut arrivals);
            arrivals
        })
    }

    fn skips(&self, cursor: &Cursor) -> Heads {
        let start = |(log, &(before, index)): (&LogId, &(u64, u64))| {
            let position = match ((before + self.sought).checked_sub(index), self.ends.get(log)) {
                (None, _) => PAST_THE_END,
                // Another log has some of the chunks in between, so this one may have the sought one earlier.
                (Some(guess), Some(&end)) if guess >= end => before.midpoint(end).max(before + 1).min(end),
                (Some(guess), _) => guess,
            };
            (position > cursor.position(*log)).then_some((*log, Head { position, ..Head::START }))
        };
        self.landmarks.iter().filter_map(start).collect()
    }
}
