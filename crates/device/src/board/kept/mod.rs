//! Records of others that the device merged before a majority of relays were known to hold them.
//!
//! Own edits may build on them. So they are handed in where they are missing, and if one turns out not to
//! count, the board either makes it count or sheds it.

mod doubts;
mod stored;

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use tessellate_wire::log::{Heads, head_of};
use tessellate_wire::{BoardId, Hash, Map, Set, Time};

pub(super) use self::doubts::Lost;
use super::replica::{Pending, StreamKey};
use crate::reading::cursor::{Arrival, Cursor, Place};
use crate::reading::renaming::Renaming;
use crate::sealing::{edits_of, parse_authored};

/// Looking through so many records takes less time than checking a signature.
const LOOK_BACK: usize = 1024;

pub(super) struct Kept {
    board: BoardId,
    records: VecDeque<Merged>,
    /// The serial numbers of the records that the own relay has not delivered.
    orphans: Map<Hash, u64>,
    /// Since when the own relay is known to lack them.
    missed_at: Option<Time>,
    /// Whether any record's author has lost the right to write, and since when the device has known.
    doubted_at: Option<Time>,
    /// Whether that was known before the board was opened, so that the fences have had their time.
    is_doubt_old: bool,
    next_serial: u64,
    /// Rows are named by the serial number after their last record.
    rows: VecDeque<u64>,
    are_rows_outdated: bool,
    have_overlaps_changed: bool,
    pub bytes: usize,
}

struct Merged {
    serial: u64,
    stream: Option<StreamKey>,
    /// How far its stream counts without it. That lies beyond its first edit if it `overlaps` another.
    sequence: u64,
    overlaps: bool,
    record: Bytes,
    digest: Hash,
    /// Where it was last read. `None` if it was bridged, or that log has turned out to tell another story.
    place: Option<Place>,
    /// Where it has also been read, as when its author has sent it through two relays.
    repeat: Option<Place>,
    lost_in: Option<u64>,
}

impl Kept {
    fn new(board: BoardId) -> Kept {
        let (records, orphans, missed_at, doubted_at, rows, have_overlaps_changed) = Default::default();
        Kept {
            board,
            records,
            orphans,
            missed_at,
            doubted_at,
            is_doubt_old: false,
            next_serial: 0,
            rows,
            are_rows_outdated: false,
            have_overlaps_changed,
            bytes: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn has_orphans(&self) -> bool {
        !self.orphans.is_empty()
    }

    pub fn count_orphans(&self) -> usize {
        self.orphans.len()
    }

    pub fn has_stream(&self, stream: StreamKey) -> bool {
        self.records.iter().any(|merged| merged.stream == Some(stream))
    }

    /// The lowest sequence number that is kept of each stream.
    pub fn first_sequences(&self) -> Map<StreamKey, u64> {
        let mut firsts = Map::default();
        for Merged { stream, sequence, .. } in &self.records {
            if let Some(stream) = stream {
                firsts
                    .entry(*stream)
                    .and_modify(|first: &mut u64| *first = *sequence.min(first))
                    .or_insert(*sequence);
            }
        }
        firsts
    }

    /// The serial number of the next record.
    pub fn mark(&self) -> u64 {
        self.next_serial
    }

    /// The serial number of the first record from `start` on that is an orphan or fails the test.
    pub fn first_unless(&self, start: u64, mut passes: impl FnMut(Place) -> bool) -> u64 {
        let mut later = self.records.range(self.records.partition_point(|merged| merged.serial < start)..);
        let fails = |merged: &&Merged| {
            self.orphans.contains_key(&merged.digest)
                || !merged.place.into_iter().chain(merged.repeat).any(&mut passes)
        };
        later.find(fails).map_or(self.next_serial, |merged| merged.serial)
    }

    pub fn records(&self, serials: Range<u64>) -> impl Iterator<Item = &Bytes> {
        self.records
            .iter()
            .filter(move |merged| serials.contains(&merged.serial))
            .map(|merged| &merged.record)
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.records.iter().filter_map(|merged| merged.place)
    }

    /// `sequence` is that of the first edit which the record has added.
    pub fn push(&mut self, cursor: &Cursor, arrival: Arrival, sequence: u64) {
        self.add(cursor, arrival.digest, arrival.record, Some(arrival.place), sequence);
    }

    pub fn has_lately_merged(&self, digest: &Hash) -> bool {
        self.records.iter().rev().take(LOOK_BACK).any(|merged| merged.digest == *digest)
    }

    /// Returns whether an orphan has been delivered.
    pub fn relocate(&mut self, arrival: &Arrival) -> bool {
        let Some(serial) = self.has_orphans().then(|| self.orphans.remove(&arrival.digest)).flatten() else {
            return false;
        };
        if let Ok(index) = self.records.binary_search_by_key(&serial, |merged| merged.serial) {
            self.are_rows_outdated |= self.records[index].place.replace(arrival.place).is_none();
        }
        true
    }

    /// The next relay may have the record in this place only, and would not deliver it again.
    pub fn note_repeat(&mut self, arrival: &Arrival) {
        let mut latest = self.records.iter_mut().rev().take(LOOK_BACK);
        if let Some(merged) = latest.find(|merged| merged.digest == arrival.digest && merged.place.is_some())
        {
            merged.repeat = Some(arrival.place);
        }
    }

    pub fn handle_retreat(&mut self, cursor: &Cursor, has_conflicted: bool) {
        for merged in &mut self.records {
            merged.repeat.take_if(|place| !cursor.has_read(*place));
            if merged.place.is_none_or(|place| cursor.has_read(place)) {
                continue;
            }
            if merged.repeat.is_some() {
                (merged.place, self.are_rows_outdated) = (merged.repeat.take(), true);
            } else {
                merged.place.take_if(|_| has_conflicted);
                self.orphans.insert(merged.digest, merged.serial);
                self.missed_at = None;
            }
        }
    }

    pub fn rename(&mut self, renaming: &Renaming) {
        let places = self.records.iter_mut().flat_map(|it| it.place.iter_mut().chain(&mut it.repeat));
        places.for_each(|(log, _)| renaming.apply(log));
        self.are_rows_outdated = true;
    }

    /// The records that a relay with these heads lacks. A removed writer's are among them, since an own
    /// edit that builds on one makes it count.
    pub fn missing(&self, heads: &Heads) -> Vec<Bytes> {
        let is_missing =
            |merged: &&Merged| self.orphans.contains_key(&merged.digest) && lies_beyond(merged.place, heads);
        self.records.iter().filter(is_missing).map(|merged| merged.record.clone()).collect()
    }

    /// The records that the own relay has not delivered, and whose authors may still write.
    pub fn orphans_of_writers(&self) -> impl Iterator<Item = &Bytes> {
        let is_one = |merged: &&Merged| self.orphans.contains_key(&merged.digest) && merged.lost_in.is_none();
        self.records.iter().filter(is_one).map(|merged| &merged.record)
    }

    /// Drops the records that a majority holds. Of those, two honest relays will put them under a fence.
    pub fn prune_confirmed(&mut self, cursor: &Cursor) {
        self.retain(|merged, is_orphan| {
            merged.lost_in.is_some()
                || is_orphan
                || !merged.place.is_some_and(|place| cursor.is_confirmed(place))
        });
    }

    /// A snapshot has taken the cursor past records that will now not be delivered again. What its `streams`
    /// include counts, though the evidence for that may be gone.
    pub fn handle_snapshot(&mut self, cursor: &Cursor, streams: &Map<StreamKey, u64>) {
        for merged in &mut self.records {
            if let Some(&next) = merged.stream.and_then(|stream| streams.get(&stream))
                && next > merged.sequence
            {
                (merged.sequence, merged.overlaps, self.have_overlaps_changed) = (next, true, true);
            }
        }
        self.retain(|merged, _| {
            merged.lost_in.is_some() || !merged.place.is_some_and(|place| cursor.is_confirmed(place))
        });
    }

    /// A snapshot that is about to be loaded covers these places. A record that it lacks was never there.
    pub fn unplace_left_out(
        &mut self,
        streams: &Map<StreamKey, u64>,
        pending: &Pending,
        is_covered: impl Fn(Place) -> bool,
    ) {
        for merged in &mut self.records {
            merged.repeat = None;
            // An earlier snapshot may have raised `sequence` past the record's last edit.
            let edits = parse_authored(&merged.record).and_then(|record| edits_of(&record));
            let sequence = edits.map_or(merged.sequence, |edits| merged.sequence.min(edits.last().sequence));
            let is_merged = merged.stream.is_none_or(|stream| streams.get(&stream) > Some(&sequence));
            if !is_merged && merged.place.is_some_and(&is_covered) && !pending.has_waiting(&merged.digest) {
                (merged.place, self.missed_at, self.are_rows_outdated) = (None, None, true);
                self.orphans.insert(merged.digest, merged.serial);
            }
        }
    }

    /// Drops these records, even if earlier ones of their streams stay.
    pub fn remove(&mut self, digests: &Set<Hash>) {
        self.retain_exactly(|merged, _| !digests.contains(&merged.digest));
    }

    pub fn add(&mut self, cursor: &Cursor, digest: Hash, record: Bytes, place: Option<Place>, sequence: u64) {
        if !place.is_some_and(|place| cursor.has_read(place)) {
            self.orphans.insert(digest, self.next_serial);
        }
        self.bytes += record.len();
        let header = parse_authored(&record).map(|record| record.header);
        let first = header.map_or(0, |header| header.sequence);
        self.have_overlaps_changed |= sequence > first;
        self.records.push_back(Merged {
            serial: self.next_serial,
            stream: header.map(|header| (header.author, header.stream)),
            sequence: sequence.max(first),
            overlaps: sequence > first,
            record,
            digest,
            place,
            repeat: None,
            lost_in: None,
        });
        self.next_serial += 1;
    }

    /// `stays` is also told whether the record is an orphan. Others cannot merge a record before the one
    /// ahead of it in its stream, so it stays for as long as that does.
    fn retain(&mut self, stays: impl Fn(&Merged, bool) -> bool) {
        let mut held_up = Set::default();
        self.retain_exactly(|merged, is_orphan| {
            let stays = held_up.contains(&merged.stream) || stays(merged, is_orphan);
            if stays {
                held_up.insert(merged.stream);
            }
            stays
        });
    }

    fn retain_exactly(&mut self, mut stays: impl FnMut(&Merged, bool) -> bool) {
        self.records.retain(|merged| {
            let stays = stays(merged, self.orphans.contains_key(&merged.digest));
            if !stays {
                self.bytes -= merged.record.len();
                self.have_overlaps_changed |= merged.overlaps;
                self.orphans.remove(&merged.digest);
            }
            stays
        });
        self.records.shrink_to(2 * self.records.len());
        self.doubted_at.take_if(|_| self.records.iter().all(|merged| merged.lost_in.is_none()));
    }
}

fn lies_beyond(place: Option<Place>, heads: &Heads) -> bool {
    place.is_none_or(|(log, position)| position > head_of(heads, log).position)
}
