//! Whether own edits have come back from the relays. One that three relays signed for and that a synced board has
//! not read is lost there, as after all five were restored from backups.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::record::Header;
use tessellate_wire::{BoardId, DeviceId, Hash, StreamId, Topic};

use super::replica::{Replica, StreamKey};
use crate::outbox::Outbox;
use crate::reading::cursor::{Arrival, Cursor};
use crate::reading::renaming::Renaming;
use crate::rows::{Rows, Table};
use crate::sealing::{edits_of, parse_authored};
use crate::{EditId, Edits, Store};

/// The edits of one stream that have come back.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Echoed {
    /// How many, up to the first gap.
    count: u64,
    /// Those beyond it, in order, with a gap before each. Logs are confirmed one by one, and so edits in any order.
    beyond: Vec<Range<u64>>,
}

impl Echoed {
    /// Returns whether any of them is new.
    fn add(&mut self, new: Range<u64>) -> bool {
        if new.end <= self.count || self.beyond.iter().any(|old| old.start <= new.start && new.end <= old.end)
        {
            return false;
        }
        let touching = self.beyond.extract_if(.., |old| old.start <= new.end && new.start <= old.end);
        let joined = touching.fold(new.clone(), |all, old| all.start.min(old.start)..all.end.max(old.end));
        if joined.start <= self.count {
            self.count = joined.end;
        } else {
            self.beyond.insert(self.beyond.partition_point(|old| old.start < joined.start), joined);
        }
        true
    }
}

pub(super) struct Echoes {
    author: DeviceId,
    /// For each own stream that has more, the edits that have come back in the confirmed part of the logs.
    confirmed: BTreeMap<StreamId, Echoed>,
    has_changed: bool,
    /// The edits in records beyond that part, which is read again after a restart.
    unconfirmed: Vec<(StreamId, Range<u64>, Arrival)>,
    /// Such records that the own relay has turned out to lack. Readers there can merge no later edit without them.
    missed: Vec<(Hash, Bytes)>,
    /// How many had left the outbox before witnesses were asked.
    settled: Vec<(StreamId, u64)>,
}

impl Echoes {
    pub fn load<S: Store>(rows: &Rows<S>, author: DeviceId, board: BoardId) -> Echoes {
        let confirmed = rows.get(&Table::Echoes.of_board(board)).unwrap_or_default();
        let (unconfirmed, missed, settled) = Default::default();
        Echoes { author, confirmed, has_changed: false, unconfirmed, missed, settled }
    }

    pub fn checkpoint<S: Store>(&mut self, rows: &mut Rows<S>, board: BoardId) {
        if std::mem::take(&mut self.has_changed) {
            rows.put(Table::Echoes.of_board(board), &self.confirmed);
        }
    }

    pub fn note_own(&mut self, edits: &Edits) {
        self.has_changed |= !self.confirmed.contains_key(&edits.first.stream);
        let echoed = Echoed { count: edits.first.sequence, beyond: Vec::new() };
        self.confirmed.entry(edits.first.stream).or_insert(echoed);
    }

    pub fn handle_arrival(&mut self, arrival: &Arrival) {
        if let Some(edits) = self.awaited_in(&arrival.record) {
            self.missed.retain(|(digest, _)| *digest != arrival.digest);
            self.unconfirmed.push((edits.first.stream, edits.sequences(), arrival.clone()));
        }
    }

    /// Whether an own edit has come back in the confirmed part of a log.
    pub fn is_confirmed(&self, edit: EditId) -> bool {
        self.confirmed.get(&edit.stream).is_none_or(|echoed| {
            edit.sequence < echoed.count || echoed.beyond.iter().any(|range| range.contains(&edit.sequence))
        })
    }

    pub fn has_come_back(&self, edit: EditId) -> bool {
        let mut echoes = self.unconfirmed.iter().rev();
        self.is_confirmed(edit)
            || echoes.any(|(stream, range, _)| *stream == edit.stream && range.contains(&edit.sequence))
    }

    /// The records that the own relay lacks, and that the outbox will not send again.
    pub fn missed<'a>(&'a self, outbox: &'a Outbox) -> impl Iterator<Item = &'a Bytes> {
        self.missed
            .iter()
            .filter(|(digest, _)| outbox.sent_record(digest).is_none())
            .map(|(_, record)| record)
    }

    /// The records that a snapshot covers are never read. It has either merged them or holds them `waiting`.
    pub fn handle_snapshot<'a>(
        &mut self,
        streams: &[(StreamKey, u64)],
        waiting: impl Iterator<Item = &'a Bytes>,
    ) {
        let author = self.author;
        let own = streams.iter().filter(|((other, _), _)| *other == author);
        own.for_each(|((_, stream), end)| self.confirm(*stream, 0..*end));
        for record in waiting {
            if let Some(edits) = self.awaited_in(record) {
                self.confirm(edits.first.stream, edits.sequences());
            }
        }
    }

    pub fn handle_confirmed(&mut self, cursor: &Cursor, replica: &Replica) {
        let echoes: Vec<_> =
            self.unconfirmed.extract_if(.., |(.., echo)| cursor.is_confirmed(echo.place)).collect();
        self.missed = Vec::new();
        echoes.into_iter().for_each(|(stream, sequences, _)| self.confirm(stream, sequences));
        self.unconfirmed.shrink_to(2 * self.unconfirmed.len());
        self.confirmed.retain(|stream, echoed| echoed.count < replica.next(&(self.author, *stream)));
    }

    pub fn handle_retreat(&mut self, topic: &Topic, cursor: &Cursor) {
        let unread = self.unconfirmed.extract_if(.., |(.., echo)| !cursor.has_read(echo.place));
        // No witness has confirmed these, so the last relay may have spoiled them.
        let is_sound =
            |record: &[u8]| parse_authored(record).is_some_and(|record| record.is_signed_for(topic));
        self.missed.extend(
            unread.filter(|(.., echo)| is_sound(&echo.record)).map(|(.., echo)| (echo.digest, echo.record)),
        );
    }

    pub fn rename(&mut self, renaming: &Renaming) {
        self.unconfirmed.iter_mut().for_each(|(.., echo)| renaming.apply(&mut echo.place.0));
    }

    /// Call it before the witnesses of a sync are asked.
    pub fn note_settled(&mut self, outbox: &Outbox, replica: &Replica, board: BoardId) {
        let count = |stream: StreamId| {
            let unsettled = outbox.own_numbers(board).find(|edits| edits.first.stream == stream);
            unsettled.map_or(replica.next(&(self.author, stream)), |edits| edits.first.sequence)
        };
        self.settled = self.confirmed.keys().map(|stream| (*stream, count(*stream))).collect();
    }

    /// Call it once all that those witnesses hold is read.
    pub fn take_loss(&mut self) -> bool {
        std::mem::take(&mut self.settled).into_iter().any(|(stream, count)| {
            self.confirmed.get(&stream).cloned().is_some_and(|mut echoed| {
                let unconfirmed = self.unconfirmed.iter().filter(|(other, ..)| *other == stream);
                unconfirmed.for_each(|(_, sequences, _)| _ = echoed.add(sequences.clone()));
                echoed.count < count
            })
        })
    }

    fn awaited_in(&self, record: &Bytes) -> Option<Edits> {
        Header::of(record)
            .filter(|header| header.author == self.author && self.confirmed.contains_key(&header.stream))?;
        edits_of(&parse_authored(record)?)
    }

    fn confirm(&mut self, stream: StreamId, sequences: Range<u64>) {
        self.has_changed |= self.confirmed.get_mut(&stream).is_some_and(|echoed| echoed.add(sequences));
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::{decode, encode};

    use super::Echoed;

    #[test]
    fn echoes_count_up_to_the_first_gap_in_any_order_and_across_restarts() {
        let ranges: Vec<_> = (0..5).flat_map(|start| (start + 1..=5).map(move |end| start..end)).collect();
        for choice in 0..ranges.len().pow(4) {
            let (mut echoed, mut seen) = (Echoed::default(), 0u32);
            for digit in 0..4 {
                let range = ranges[choice / ranges.len().pow(digit) % ranges.len()].clone();
                let before = seen;
                range.clone().for_each(|sequence| seen |= 1 << sequence);
                assert_eq!(echoed.add(range), seen != before);
                echoed = decode(&encode(&echoed)).unwrap();
                assert_eq!(echoed.count, u64::from(seen.trailing_ones()));
            }
        }
    }
}
