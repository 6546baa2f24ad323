//! Whether own edits have come back from the relays. One that three relays signed for and that a synced board has
//! not read is lost there, as after all five were restored from backups.

use std::collections::BTreeMap;

use tessellate_wire::record::Header;
use tessellate_wire::{DeviceId, GroupId, StreamId};

use super::replica::{Replica, StreamKey};
use crate::outbox::Outbox;
use crate::reading::cursor::{Arrival, Cursor, Place};
use crate::reading::renaming::Renaming;
use crate::rows::{Rows, Table};
use crate::sealing::{edits_of, parse_authored};
use crate::{Edits, Store};

pub(super) struct Echoes {
    author: DeviceId,
    /// For each own stream that has more, how many edits have come back in the confirmed part of the logs.
    confirmed: BTreeMap<StreamId, u64>,
    has_changed: bool,
    /// The ends of records beyond that part, which is read again after a restart.
    unconfirmed: Vec<(StreamId, u64, Place)>,
    /// How many had left the outbox before witnesses were asked.
    settled: Vec<(StreamId, u64)>,
}

impl Echoes {
    pub fn load<S: Store>(rows: &Rows<S>, author: DeviceId, group: GroupId) -> Echoes {
        let confirmed = rows.get(&Table::Echoes.of_group(group)).unwrap_or_default();
        Echoes { author, confirmed, has_changed: false, unconfirmed: Vec::new(), settled: Vec::new() }
    }

    pub fn checkpoint<S: Store>(&mut self, rows: &mut Rows<S>, group: GroupId) {
        if std::mem::take(&mut self.has_changed) {
            rows.put(Table::Echoes.of_group(group), &self.confirmed);
        }
    }

    pub fn note_own(&mut self, edits: &Edits) {
        self.has_changed |= !self.confirmed.contains_key(&edits.first.stream);
        self.confirmed.entry(edits.first.stream).or_insert(edits.first.sequence);
    }

    pub fn handle_arrival(&mut self, Arrival { record, place, .. }: &Arrival) {
        let is_awaited =
            |header: Header| header.author == self.author && self.confirmed.contains_key(&header.stream);
        if Header::of(record).is_some_and(is_awaited)
            && let Some(edits) = parse_authored(record).as_ref().and_then(edits_of)
        {
            self.unconfirmed.push((edits.first.stream, edits.sequences().end, *place));
        }
    }

    pub fn handle_snapshot(&mut self, streams: &[(StreamKey, u64)]) {
        let author = self.author;
        let own = streams.iter().filter(|((other, _), _)| *other == author);
        own.for_each(|((_, stream), end)| self.raise(*stream, *end));
    }

    pub fn handle_confirmed(&mut self, cursor: &Cursor, replica: &Replica) {
        let echoes: Vec<_> =
            self.unconfirmed.extract_if(.., |(.., place)| cursor.is_confirmed(*place)).collect();
        echoes.into_iter().for_each(|(stream, end, _)| self.raise(stream, end));
        self.unconfirmed.shrink_to(2 * self.unconfirmed.len());
        self.confirmed.retain(|stream, count| *count < replica.next(&(self.author, *stream)));
    }

    pub fn handle_retreat(&mut self, cursor: &Cursor) {
        self.unconfirmed.retain(|(.., place)| cursor.has_read(*place));
    }

    pub fn rename(&mut self, renaming: &Renaming) {
        self.unconfirmed.iter_mut().for_each(|(.., (log, _))| renaming.apply(log));
    }

    /// Call it before the witnesses of a sync are asked.
    pub fn note_settled(&mut self, outbox: &Outbox, replica: &Replica, group: GroupId) {
        let count = |stream: StreamId| {
            let unsettled = outbox.own_edits(group).find(|(edits, ..)| edits.first.stream == stream);
            unsettled.map_or(replica.next(&(self.author, stream)), |(edits, ..)| edits.first.sequence)
        };
        self.settled = self.confirmed.keys().map(|stream| (*stream, count(*stream))).collect();
    }

    /// Call it once all that those witnesses hold is read.
    pub fn take_loss(&mut self) -> bool {
        std::mem::take(&mut self.settled).into_iter().any(|(stream, count)| {
            self.confirmed.get(&stream).is_some_and(|confirmed| *confirmed < count)
                && !self.unconfirmed.iter().any(|(other, end, _)| *other == stream && *end >= count)
        })
    }

    fn raise(&mut self, stream: StreamId, end: u64) {
        if let Some(count) = self.confirmed.get_mut(&stream).filter(|count| **count < end) {
            (*count, self.has_changed) = (end, true);
        }
    }
}
