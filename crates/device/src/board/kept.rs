//! Records of others that the device merged before a majority of relays were known to hold them.
//!
//! Own edits may build on them. So they are handed in where they are missing, and if one turns out not to
//! count, the board either makes it count or sheds it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tessellate_wire::log::{Heads, head_of};
use tessellate_wire::record::Record;
use tessellate_wire::{GroupId, Hash, Map, Set, Time, Topic};

use super::evidence::Verdict;
use super::replica::{Replica, StreamKey};
use crate::Store;
use crate::context::Core;
use crate::cursor::{Arrival, Cursor, Place};
use crate::membership::Authority;
use crate::renaming::Renaming;
use crate::rows::{Rows, Table};
use crate::sealing::parse_authored;

/// Long enough for the fences of the relays that are up to arrive.
const FENCES_WITHIN: Duration = Duration::from_secs(3);
/// Long enough for a record that the relay lacks to be copied or handed in.
const COPY_WITHIN: Duration = Duration::from_secs(20);

type Row = Vec<(Bytes, Option<Place>)>;

pub(super) struct Kept {
    group: GroupId,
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
    /// Where it was last read. `None` if that log has turned out to tell another story.
    place: Option<Place>,
    lost_in: Option<u64>,
}

/// A merged record that other members may never merge.
pub(super) struct Lost {
    pub digest: Hash,
    pub record: Bytes,
    pub place: Option<Place>,
    /// How far its stream counts without it.
    pub sequence: u64,
}

impl Kept {
    fn new(group: GroupId) -> Kept {
        let (records, orphans, missed_at, doubted_at, rows, have_overlaps_changed) = Default::default();
        Kept {
            group,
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

    pub fn load<S: Store>(core: &mut Core<S>, group: GroupId, cursor: &Cursor) -> Kept {
        let mut kept = Kept::new(group);
        let overlaps: Map<Hash, u64> =
            core.context.rows.get(&Table::Overlaps.of_group(group)).unwrap_or_default();
        for (topic, end, row) in core.context.rows.scan::<Row>(&Table::Kept.of_group(group)) {
            kept.next_serial = end.saturating_sub(row.len() as u64);
            for (record, place) in row {
                let digest = Record::digest(&topic, &record);
                kept.add(cursor, digest, record, place, overlaps.get(&digest).copied().unwrap_or(0));
            }
            kept.rows.push_back(end);
        }
        kept.review_authors(core);
        kept.is_doubt_old = kept.doubted_at.is_some();
        kept.prune_confirmed(cursor);
        kept
    }

    /// The stored records of a board that is not open.
    pub fn stored<S: Store>(rows: &Rows<S>, group: GroupId) -> Vec<Bytes> {
        let rows = rows.scan::<Row>(&Table::Kept.of_group(group)).into_iter();
        rows.flat_map(|(_, _, row)| row).map(|(record, _)| record).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn has_doubts(&self) -> bool {
        self.doubted_at.is_some() || self.has_orphans()
    }

    pub fn doubts_authors(&self) -> bool {
        self.doubted_at.is_some()
    }

    pub fn has_orphans(&self) -> bool {
        !self.orphans.is_empty()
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
            self.orphans.contains_key(&merged.digest) || !merged.place.is_some_and(&mut passes)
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

    /// Looks no further back than takes less time than checking a signature.
    pub fn has_lately_merged(&self, digest: &Hash) -> bool {
        self.records.iter().rev().take(1024).any(|merged| merged.digest == *digest)
    }

    /// A record that was merged earlier may have been delivered again.
    pub fn relocate(&mut self, arrival: &Arrival) {
        if self.has_orphans()
            && let Some(serial) = self.orphans.remove(&arrival.digest)
            && let Ok(index) = self.records.binary_search_by_key(&serial, |merged| merged.serial)
        {
            self.records[index].place = Some(arrival.place);
        }
    }

    pub fn handle_retreat(&mut self, cursor: &Cursor, has_conflicted: bool) {
        for merged in &mut self.records {
            if merged.place.is_some_and(|place| !cursor.has_read(place)) {
                merged.place.take_if(|_| has_conflicted);
                self.orphans.insert(merged.digest, merged.serial);
                self.missed_at = None;
            }
        }
    }

    pub fn rename(&mut self, renaming: &Renaming) {
        let places = self.records.iter_mut().filter_map(|merged| merged.place.as_mut());
        places.for_each(|(log, _)| renaming.apply(log));
        self.are_rows_outdated = true;
    }

    /// The records that a relay with these heads lacks. A removed writer's are among them, since an own
    /// edit that builds on one makes it count.
    pub fn missing(&self, heads: &Heads) -> Vec<Bytes> {
        let is_missing = |merged: &&Merged| {
            self.orphans.contains_key(&merged.digest)
                && merged.place.is_none_or(|(log, position)| position > head_of(heads, log).position)
        };
        self.records.iter().filter(is_missing).map(|merged| merged.record.clone()).collect()
    }

    /// Call it on entering an epoch that revokes, before witnesses of that epoch confirm anything.
    pub fn review_authors<S: Store>(&mut self, core: &mut Core<S>) {
        for merged in &mut self.records {
            let authority =
                parse_authored(&merged.record).map(|record| core.authority(self.group, &record.header));
            if let Some(Authority::LostIn(epoch)) = authority
                && merged.lost_in.replace(epoch).is_none()
            {
                (self.doubted_at, self.is_doubt_old) = (Some(core.context.now()), false);
            }
        }
    }

    /// Drops the records that a majority holds. Of those, two honest relays will put them under a fence.
    pub fn prune_confirmed(&mut self, cursor: &Cursor) {
        self.retain(|merged, is_orphan| {
            merged.lost_in.is_some()
                || is_orphan
                || !merged.place.is_some_and(|place| cursor.is_confirmed(place))
        });
    }

    /// Drops the doubtful records that turn out to count. Returns when to give up on the rest.
    /// Only call it while the device has read all that its relay holds.
    pub fn weigh(&mut self, cursor: &Cursor, replica: &Replica, now: Time, is_synced: bool) -> Option<Time> {
        let evidence = &replica.pending.evidence;
        if self.doubted_at.is_some() {
            self.retain(|Merged { digest, place, lost_in, .. }, is_orphan| {
                is_orphan
                    || !lost_in.is_some_and(|epoch| {
                        evidence.judge(cursor, digest, place.as_slice(), epoch) == Verdict::Counts
                    })
            });
        }
        self.missed_at = self.has_orphans().then(|| self.missed_at.unwrap_or(now));
        let copied_by = self.missed_at.map(|since| since + COPY_WITHIN);
        // Evidence that has arrived needs a round of witnesses, which is slow when relays are busy.
        let patience = match replica.hearsay.is_empty() {
            true if self.is_doubt_old && is_synced => Duration::ZERO,
            true => FENCES_WITHIN,
            false => COPY_WITHIN,
        };
        self.doubted_at.map(|since| since + patience).into_iter().chain(copied_by).min()
    }

    pub fn lost(&self, now: Time) -> Vec<Lost> {
        let are_orphans_lost = self.missed_at.is_some_and(|since| since + COPY_WITHIN <= now);
        let mut broken = Set::default();
        let lost = self.records.iter().filter(|merged| {
            if merged.lost_in.is_some() || (are_orphans_lost && self.orphans.contains_key(&merged.digest)) {
                broken.insert(merged.stream);
            }
            broken.contains(&merged.stream)
        });
        lost.map(|merged| Lost {
            digest: merged.digest,
            record: merged.record.clone(),
            place: merged.place.filter(|_| !self.orphans.contains_key(&merged.digest)),
            sequence: merged.sequence,
        })
        .collect()
    }

    /// A snapshot has taken the cursor past records that will now not be delivered again. What its `streams`
    /// include counts, though the evidence for that may be gone.
    pub fn handle_snapshot(&mut self, cursor: &Cursor, streams: &[(StreamKey, u64)]) {
        let streams: Map<StreamKey, u64> = streams.iter().copied().collect();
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

    /// Drops these records, even if earlier ones of their streams stay.
    pub fn remove(&mut self, digests: &Set<Hash>) {
        self.retain_exactly(|merged, _| !digests.contains(&merged.digest));
    }

    pub fn checkpoint<S: Store>(&mut self, rows: &mut Rows<S>) {
        let topic = Topic::Board(self.group);
        if std::mem::take(&mut self.are_rows_outdated) {
            self.rows.drain(..).for_each(|end| rows.delete(Table::Kept.numbered(topic, end)));
        }
        let stored = self.rows.back().copied().unwrap_or(0);
        let fresh = self.records.range(self.records.partition_point(|merged| merged.serial < stored)..);
        let row: Row = fresh.map(|merged| (merged.record.clone(), merged.place)).collect();
        if !row.is_empty() {
            rows.put(Table::Kept.numbered(topic, self.next_serial), &row);
            self.rows.push_back(self.next_serial);
        }
        if std::mem::take(&mut self.have_overlaps_changed) {
            let overlapping = self.records.iter().filter(|merged| merged.overlaps);
            let overlaps: Map<Hash, u64> =
                overlapping.map(|merged| (merged.digest, merged.sequence)).collect();
            rows.put(Table::Overlaps.of_topic(topic), &overlaps);
        }
        let oldest = self.records.front().map_or(u64::MAX, |merged| merged.serial);
        while let Some(end) = self.rows.pop_front_if(|end| *end <= oldest) {
            rows.delete(Table::Kept.numbered(topic, end));
        }
    }

    fn add(&mut self, cursor: &Cursor, digest: Hash, record: Bytes, place: Option<Place>, sequence: u64) {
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

#[cfg(test)]
mod tests {
    use tessellate_wire::RelayId;
    use tessellate_wire::log::{Head, LogId};

    use super::*;

    /// Otherwise it stays lost, and is published again without end.
    #[test]
    fn a_lost_record_is_given_up_although_an_earlier_one_of_its_stream_is_kept() {
        let (log, group) = (LogId { relay: RelayId::ALL[0], run: 1 }, GroupId([0; 32]));
        let cursor = Cursor::at(vec![(log, Head { position: 1, ..Head::START })], true);
        let mut kept = Kept::new(group);
        for position in [1, 2] {
            let digest = Hash([position; 32]);
            kept.add(&cursor, digest, Bytes::new(), Some((log, position.into())), 0);
        }
        let give_up_at = kept.weigh(&cursor, &Replica::new(group), Time(0), true).unwrap();
        let lost: Set<Hash> = kept.lost(give_up_at).into_iter().map(|lost| lost.digest).collect();
        assert_eq!(lost.len(), 1);

        kept.remove(&lost);
        assert_eq!(kept.weigh(&cursor, &Replica::new(group), give_up_at, true), None);
        assert_eq!(kept.places().collect::<Vec<_>>(), [(log, 1)]);
    }
}
