//! Downloading only the chunks of an attachment that its readers want.
//!
//! Relays serve a log from a position, and know nothing of chunks. But authors upload in order, so one chunk's place in a
//! log suggests every other's. A chunk proves itself wherever it is found, so a wrong guess costs only a page.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tessellate_wire::Topic;
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::record::Header;

use crate::reading::cursor::{Arrival, Cursor};

/// After so many pages without the chunk that was sought, the logs are read in order until it comes.
const GUESSES: u32 = 8;
/// No blob's log is this long.
const PAST_THE_END: u64 = 1 << 32;

#[derive(Default)]
pub(crate) struct Seeking {
    /// By reader.
    pub wanted: BTreeMap<u64, Range<u64>>,
    /// For each log, the number of records before some chunk, and that chunk's index.
    landmarks: BTreeMap<LogId, (u64, u64)>,
    sought: u64,
    /// How many are missing in a row from that one on.
    in_a_row: u32,
    misses: u32,
}

impl Seeking {
    /// Returns how many wanted chunks are missing.
    pub fn aim(&mut self, held: &BTreeSet<u64>) -> usize {
        let missing =
            BTreeSet::from_iter(self.wanted.values().cloned().flatten().filter(|it| !held.contains(it)));
        let Some(&sought) = missing.first() else { return 0 };
        if std::mem::replace(&mut self.sought, sought) != sought {
            self.misses = 0;
        }
        self.in_a_row = (sought..).take_while(|index| missing.contains(index)).count() as u32;
        missing.len()
    }

    /// How many a page should have. It doubles with each that misses the chunk.
    pub fn wanted_chunks(&self) -> u32 {
        self.in_a_row << self.misses
    }

    /// Where to fetch from, unless that is the `cursor`, which goes in order.
    pub fn guess(&self, cursor: &Cursor) -> Option<Cursor> {
        let read: u64 = cursor.heads().iter().map(|(_, head)| head.position).sum();
        let start = |(log, (before, index)): (&LogId, &(u64, u64))| {
            let position = (before + self.sought).checked_sub(*index).unwrap_or(PAST_THE_END);
            (*log, Head { position, ..Head::START })
        };
        (self.sought > read && self.misses < GUESSES)
            .then(|| Cursor::at(self.landmarks.iter().map(start).collect(), false))
    }

    /// Returns the page's records if they lie beyond the cursor, as a guess has asked.
    pub fn handle_page(&mut self, topic: &Topic, cursor: &Cursor, runs: &[Run]) -> Option<Vec<Arrival>> {
        let may_be_guessed = self.misses < GUESSES;
        self.misses = if runs.is_empty() { GUESSES } else { GUESSES.min(self.misses + 1) };
        let run = runs.first().filter(|run| may_be_guessed && run.after.position < PAST_THE_END)?;
        let index = Header::of(run.records.iter().next()?)?.sequence;
        self.landmarks.insert(run.log, (run.after.position, index));
        (run.after.position > cursor.position(run.log)).then(|| {
            let mut arrivals = Vec::new();
            _ = Cursor::at(vec![(run.log, run.after)], false).read(topic, run, &mut arrivals);
            arrivals
        })
    }
}
