//! What each device sent and got, as the SDK reported it.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{Hash, Map, NodeId, RelayId, RelaySet, StreamId};

use crate::network::added::WriteNumber;
use crate::time::{Micros, NEVER, Span};
use crate::workload::Region;

/// One board's part of the record, with its group's changes. No promise spans boards, so each is checked alone.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GroupHistory {
    pub name: String,
    pub seats: Vec<Seat>,
    pub changes: Vec<Change>,
    /// They are measured with another board of the group.
    #[serde(default)]
    pub repeats_changes: bool,
    /// The number of the node that owned it at each relay, when the run began.
    #[serde(default)]
    pub owners: Option<[u16; RELAYS]>,
    /// Only of a board with a violation.
    #[serde(default)]
    pub rereading: Option<Rereading>,
}

/// What a fresh device got from the relays, after the record had ended.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Rereading {
    Synced(Seat),
    Failed(String),
}

/// One device in one group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Seat {
    pub region: Region,
    /// An index into the workload's classes of links.
    #[serde(default)]
    pub link_class: Option<usize>,
    pub is_full: bool,
    /// Whether its edits and views are samples. Only a full device's are.
    #[serde(default)]
    pub is_timed: bool,
    pub is_writer: bool,
    /// Whether it is a member, as far as it knows.
    pub is_member: bool,
    /// The lab took it off the network, so nothing is expected of it.
    pub is_away: bool,
    /// When the lab cut its link for good.
    #[serde(default)]
    pub silenced: Option<Micros>,
    /// When it was a member, online, with the board open and complete.
    pub watching: Vec<Span>,
    /// When the lab had taken it offline.
    #[serde(default)]
    pub absences: Vec<Span>,
    /// Whether it has the board open, and so must end up with every saved edit.
    pub is_viewer: bool,
    pub epochs: Vec<Entered>,
    /// Where it was connected, from each moment on.
    #[serde(default)]
    pub stays: Vec<Stay>,
    /// While an add of it has no outcome: the epoch that gave it its seat, by another member's word.
    #[serde(default)]
    pub seated_in: Option<u64>,
    /// The SDK saw two certificates for this epoch.
    pub forked_in: Option<u64>,
    /// When the SDK would not take an edit.
    pub edits_turned_down: Vec<Micros>,
    /// When those edits were made that the SDK took, and later reported as refused.
    pub edits_refused: Vec<Micros>,
    /// By stream and sequence number.
    pub sent: BTreeMap<StreamId, Vec<Sent>>,
    pub got: Map<StreamId, Ranges>,
    /// Kept for full devices, whose latency counts, and for devices that may be removed.
    pub arrivals: Option<Vec<Arrival>>,
    /// From coming online until the board was complete.
    pub catch_ups: Vec<Span>,
    /// From the request to add it until the edit that it made on joining was saved.
    pub first_edit: Option<Span>,
    /// From each request to add it to a group with many boards, until it had listed them and read one.
    #[serde(default)]
    pub looks_around: Vec<Span>,
    /// What it then found missing.
    #[serde(default)]
    pub lacked_in_space: Vec<String>,
    /// A digest of a full device's board at the end.
    pub board: Option<Hash>,
    /// When it moved its cursor, and what it was shown of others'. Kept for full devices.
    #[serde(default)]
    pub cursor_moves: Vec<Micros>,
    #[serde(default)]
    pub cursors_shown: Vec<CursorShown>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct CursorShown {
    pub author: u32,
    /// When the author's cursor was at the place that is shown.
    pub moved: Micros,
    pub at: Micros,
    /// As in [`Arrival`].
    #[serde(default)]
    pub added: Micros,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Stay {
    pub since: Micros,
    /// `None` while it was offline.
    pub relay: Option<RelayId>,
    /// The number of its gateway there.
    #[serde(default)]
    pub node: u16,
    /// The relays that this one said it hears, its own included.
    pub hears: RelaySet,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Entered {
    pub epoch: u64,
    pub fingerprint: Hash,
    pub at: Micros,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Sent {
    /// [`NEVER`] for an edit that the SDK made by itself.
    pub due: Micros,
    pub made: Micros,
    /// When the device first sent it.
    #[serde(default)]
    pub left: Micros,
    pub saved: Micros,
    /// When it was first reported as refused. It may turn out to be saved all the same.
    #[serde(default)]
    pub refused: Option<NonZero<Micros>>,
    /// The size of its update.
    pub bytes: u32,
    /// No call or event has named this number. A large edit takes one for each fragment, and goes by the last.
    #[serde(default)]
    pub is_skipped: bool,
    /// It is a frame of a drag, and not the first.
    #[serde(default)]
    pub continues_drag: bool,
    /// What the lab's own timers and jitter added until it had reached the relay.
    #[serde(default)]
    pub added: Micros,
    /// The same for the news that it was saved.
    #[serde(default)]
    pub added_to_receipt: Micros,
    /// What losses and a narrow link added to each of the two.
    #[serde(default)]
    pub hindered: Micros,
    #[serde(default)]
    pub receipt_hindered: Micros,
    /// The write that first carried it, until its part of `added` is known.
    #[serde(skip)]
    pub write: Option<WriteNumber>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Arrival {
    pub stream: StreamId,
    pub sequences: Range<u32>,
    /// The epoch that they were sealed in. Zero for what came in a snapshot.
    pub epoch: u32,
    pub at: Micros,
    /// What the lab's own timers and jitter added on the viewer's link.
    #[serde(default)]
    pub added: Micros,
    /// What losses and a narrow link added there.
    #[serde(default)]
    pub hindered: Micros,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Change {
    pub asker: usize,
    pub kind: ChangeKind,
    pub asked: Micros,
    pub ended: Micros,
    pub outcome: Outcome,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeKind {
    Add(Range<usize>),
    Remove(usize),
    Rotate,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Waiting,
    Committed { epoch: u64 },
    Refused(String),
}

/// Sorted, disjoint and not touching.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranges(SmallVec<[Range<u32>; 2]>);

impl GroupHistory {
    /// For a history that was read from a file.
    pub fn validate(&self) -> anyhow::Result<()> {
        let is_known = |change: &Change| match &change.kind {
            ChangeKind::Remove(seat) => change.asker.max(*seat) < self.seats.len(),
            ChangeKind::Add(_) | ChangeKind::Rotate => change.asker < self.seats.len(),
        };
        anyhow::ensure!(
            self.changes.iter().all(is_known),
            "a change in {} names an unknown device",
            self.name
        );
        Ok(())
    }
}

impl Seat {
    pub fn new(region: Region) -> Seat {
        Seat {
            region,
            link_class: None,
            is_full: false,
            is_timed: false,
            is_writer: false,
            is_member: false,
            is_away: false,
            silenced: None,
            watching: Vec::new(),
            absences: Vec::new(),
            is_viewer: false,
            epochs: Vec::new(),
            stays: Vec::new(),
            seated_in: None,
            forked_in: None,
            edits_turned_down: Vec::new(),
            edits_refused: Vec::new(),
            sent: BTreeMap::new(),
            got: Map::default(),
            arrivals: None,
            catch_ups: Vec::new(),
            first_edit: None,
            looks_around: Vec::new(),
            lacked_in_space: Vec::new(),
            board: None,
            cursor_moves: Vec::new(),
            cursors_shown: Vec::new(),
        }
    }

    /// Each relay that it was at between these moments, with the part of that time.
    pub fn relays_during(&self, span: Span) -> impl Iterator<Item = (RelayId, Span)> {
        let ends = self.stays.iter().skip(1).map(|stay| stay.since).chain([NEVER]);
        self.stays.iter().zip(ends).filter_map(move |(stay, end)| {
            let part = stay.since.max(span.start)..end.min(span.end);
            stay.relay.filter(|_| !part.is_empty()).map(|relay| (relay, part))
        })
    }

    /// The gateway that it was at, or had been at last.
    pub fn node_at(&self, at: Micros) -> Option<NodeId> {
        self.stays[..self.stays.partition_point(|stay| stay.since <= at)].iter().rev().find_map(Stay::node)
    }

    /// The gateway that it was at first, if it lost or left that before the span's end.
    pub fn node_left_during(&self, span: Span) -> Option<NodeId> {
        let first = self.node_at(span.start)?;
        let begun = self.stays.partition_point(|stay| stay.since <= span.start);
        let mut stays = self.stays[begun - 1..].iter().take_while(|stay| stay.since < span.end);
        stays.any(|stay| stay.node() != Some(first)).then_some(first)
    }

    /// Returns how many of the edits were new to the device.
    pub fn receive(&mut self, arrival: Arrival) -> u32 {
        if self.sent.contains_key(&arrival.stream) {
            return 0;
        }
        let new = self.got.entry(arrival.stream).or_default().insert(arrival.sequences.clone());
        if let Some(arrivals) = self.arrivals.as_mut().filter(|_| new > 0) {
            arrivals.push(arrival);
        }
        new
    }

    /// The entries for these edits of the device's own, made if they are missing.
    pub fn sent_mut(&mut self, stream: StreamId, sequences: Range<u32>, now: Micros) -> &mut [Sent] {
        let (sent, end) = (self.sent.entry(stream).or_default(), sequences.end as usize);
        sent.resize(sent.len().max(end), Sent { is_skipped: true, ..Sent::new(now) });
        let named = &mut sent[sequences.start as usize..end];
        named.iter_mut().for_each(|edit| edit.is_skipped = false);
        named
    }

    pub fn start_catching_up(&mut self, now: Micros) {
        if self.is_viewer && self.is_member && !self.is_away {
            open_span(&mut self.catch_ups, now);
        }
    }

    pub fn synced(&mut self, now: Micros) {
        if self.is_viewer && !self.is_away {
            close_span(&mut self.catch_ups, now);
            open_span(&mut self.watching, now);
        }
    }

    pub fn is_watching(&self) -> bool {
        self.watching.last().is_some_and(|span| span.end == NEVER)
    }

    /// Whether it watched from `due` until `seen`.
    pub fn watched(&self, due: Micros, seen: Micros) -> bool {
        self.watching.iter().any(|span| span.contains(&due) && seen <= span.end)
    }

    pub fn stop_watching(&mut self, now: Micros) {
        self.catch_ups.pop_if(|span| span.end == NEVER);
        close_span(&mut self.watching, now);
    }

    pub fn leave(&mut self, now: Micros) {
        self.is_away = true;
        self.stop_watching(now);
        open_span(&mut self.absences, now);
    }

    pub fn come_back(&mut self, now: Micros) {
        self.is_away = false;
        self.start_catching_up(now);
        close_span(&mut self.absences, now);
    }

    /// For how much of a wait for this edit of its own the device was offline, with the edit unsaved.
    pub fn absence_with(&self, edit: &Sent, ended: Micros) -> Micros {
        let within = self.absences.iter().filter(|span| span.start < edit.saved && span.end <= ended);
        within.map(|span| span.end.saturating_sub(span.start.max(edit.due))).sum()
    }

    /// For how much of this time the device was offline, in absences that began and ended within it.
    pub fn absence_within(&self, time: Span) -> Micros {
        let within = self.absences.iter().filter(|span| time.start <= span.start && span.end <= time.end);
        within.map(|span| span.end - span.start).sum()
    }

    /// When it first knew of this epoch or a later one.
    pub fn reached(&self, epoch: u64) -> Micros {
        self.epochs.iter().find(|entered| entered.epoch >= epoch).map_or(NEVER, |entered| entered.at)
    }
}

impl Stay {
    fn node(&self) -> Option<NodeId> {
        Some(NodeId { relay: self.relay?, number: self.node })
    }
}

impl Sent {
    pub fn new(made: Micros) -> Sent {
        let (added, added_to_receipt, hindered, receipt_hindered, write) = Default::default();
        Sent {
            due: NEVER,
            made,
            left: NEVER,
            saved: NEVER,
            refused: None,
            bytes: 0,
            is_skipped: false,
            continues_drag: false,
            added,
            added_to_receipt,
            hindered,
            receipt_hindered,
            write,
        }
    }
}

impl Change {
    pub fn committed_in(&self) -> Option<u64> {
        match self.outcome {
            Outcome::Committed { epoch } => Some(epoch),
            Outcome::Waiting | Outcome::Refused(_) => None,
        }
    }

    pub fn adds(&self, seat: usize) -> bool {
        matches!(&self.kind, ChangeKind::Add(seats) if seats.contains(&seat))
    }

    pub fn removes(&self, seat: usize) -> bool {
        self.kind == ChangeKind::Remove(seat)
    }
}

impl Ranges {
    /// Returns how many of the numbers were new.
    pub fn insert(&mut self, new: Range<u32>) -> u32 {
        if let Some(last) = self.0.last_mut().filter(|last| last.end == new.start) {
            last.end = new.end;
            return new.end - new.start;
        }
        let first = self.0.partition_point(|range| range.end < new.start);
        let touched = &self.0[first..self.0.partition_point(|range| range.start <= new.end)];
        let had: u32 = touched.iter().map(|range| range.end - range.start).sum();
        let merged =
            touched.iter().fold(new, |all, range| all.start.min(range.start)..all.end.max(range.end));
        let added = merged.end - merged.start - had;
        self.0.drain(first..first + touched.len());
        self.0.insert(first, merged);
        added
    }

    /// The numbers below `end` that are not in the set.
    pub fn gaps(&self, end: u32) -> impl Iterator<Item = u32> {
        let starts = [0].into_iter().chain(self.0.iter().map(|range| range.end));
        let ends = self.0.iter().map(|range| range.start).chain([end]);
        starts.zip(ends).flat_map(move |(start, stop)| start..stop.min(end))
    }

    pub fn end(&self) -> u32 {
        self.0.last().map_or(0, |range| range.end)
    }
}

fn open_span(spans: &mut Vec<Span>, now: Micros) {
    if spans.last().is_none_or(|span| span.end != NEVER) {
        spans.push(now..NEVER);
    }
}

/// A worker that runs late may begin a span after its end was due. That span is empty.
fn close_span(spans: &mut [Span], now: Micros) {
    if let Some(span) = spans.last_mut() {
        span.end = span.end.min(now).max(span.start);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_span_that_began_after_its_end_was_due_is_empty() {
        let mut spans = Vec::new();
        open_span(&mut spans, 9);
        close_span(&mut spans, 8);
        assert_eq!((spans[0].start, spans[0].end), (9, 9));
    }

    proptest! {
        #[test]
        fn ranges_act_as_a_set(inserts in prop::collection::vec((0..60_u32, 1..8_u32), 0..20), end in 0..80_u32) {
            let (mut ranges, mut set) = (Ranges::default(), BTreeSet::new());
            for (start, count) in inserts {
                let new = (start..start + count).filter(|number| set.insert(*number)).count();
                prop_assert_eq!(ranges.insert(start..start + count) as usize, new);
            }
            prop_assert!(ranges.gaps(end).eq((0..end).filter(|number| !set.contains(number))));
        }
    }
}
