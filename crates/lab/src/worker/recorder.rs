//! Writes down what the SDK tells one device.

use std::num::NonZero;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use tessellate_sdk::{
    Client, Connectivity, DialReason, EditState, Edits, Event, MembershipEvent, MoveReason, Status,
};
use tessellate_wire::{BoardId, GroupId, Map, NodeId, RelayId, StreamId};
use tokio::sync::Notify;

use super::lock;
use crate::history::{Arrival, CursorShown, Entered, Seat, Sent, Stay};
use crate::network::access::Access;
use crate::network::added::Held;
use crate::time::{Micros, NEVER};

/// A Yjs awareness update with a name, a colour and a place.
const CURSOR_BYTES: usize = 80;

pub struct Recorder {
    pub access: Arc<Access>,
    pub is_connected: AtomicBool,
    pub deliveries: AtomicU64,
    pub cursor_moves: AtomicU64,
    pub boards: AtomicU64,
    pub full_boards: AtomicU64,
    /// Whether the device's own task reads and writes its link. Otherwise no event can be matched with its bytes.
    polls_link: bool,
    /// The edits in the record that are not yet saved.
    pub unsaved: AtomicI64,
    pub some_saved: Notify,
    record: Mutex<Record>,
}

#[derive(Default)]
pub struct Record {
    /// For looking up fingerprints. It keeps the device running until it is taken out.
    pub client: Option<Client>,
    pub seats: Map<BoardId, Seat>,
    /// Why each session began.
    pub moves: Vec<MoveReason>,
    /// Why the first began since it was last at its region's relay.
    left_for: Option<MoveReason>,
    node: Option<NodeId>,
    stay: Option<Stay>,
}

impl Recorder {
    pub fn new(access: Access, polls_link: bool) -> Recorder {
        Recorder {
            access: Arc::new(access),
            is_connected: false.into(),
            deliveries: 0.into(),
            cursor_moves: 0.into(),
            boards: 0.into(),
            full_boards: 0.into(),
            polls_link,
            unsaved: 0.into(),
            some_saved: Notify::new(),
            record: Mutex::default(),
        }
    }

    pub fn record(&self) -> MutexGuard<'_, Record> {
        lock(&self.record)
    }

    /// What took it from home, if it is connected to another relay than its region's.
    pub fn why_away(&self) -> Option<MoveReason> {
        let record = self.record();
        record.node.filter(|node| node.relay != self.access.region)?;
        record.left_for
    }

    pub fn dials(&self) -> Vec<(DialReason, u32)> {
        let client = self.record().client.clone();
        client.and_then(|client| client.dials().ok()).unwrap_or_default()
    }

    pub fn with_seat<T>(&self, board: BoardId, change: impl FnOnce(&mut Seat) -> T) -> T {
        let Record { seats, stay, .. } = &mut *self.record();
        change(
            seats.entry(board).or_insert_with(|| Seat { stays: Vec::from_iter(*stay), ..self.empty_seat() }),
        )
    }

    /// Those of all the group's boards.
    pub fn with_seats(&self, group: GroupId, change: impl FnMut(&mut Seat)) {
        self.with_seat(group.first_board(), |_| ());
        let seats = &mut self.record().seats;
        seats.iter_mut().filter(|(board, _)| board.group == group).map(|(_, seat)| seat).for_each(change);
    }

    /// Begins a further board's record with what the device has heard of its group.
    pub fn share_seat(&self, board: BoardId) {
        self.with_seat(board.group.first_board(), |_| ());
        let seats = &mut self.record().seats;
        seats.insert(board, seats[&board.group.first_board()].clone());
    }

    /// The entries for these edits of the device's own. Whoever is first to name one, it counts as unsaved from then on.
    pub fn with_sent(
        &self,
        board: BoardId,
        stream: StreamId,
        sequences: Range<u32>,
        change: impl FnMut(&mut Sent),
    ) {
        let now = self.access.clock.now();
        self.with_seat(board, |seat| {
            let known = seat.sent.get(&stream).map_or(&[][..], Vec::as_slice);
            let is_new = |sequence: &u32| known.get(*sequence as usize).is_none_or(|edit| edit.is_skipped);
            self.unsaved.fetch_add(sequences.clone().filter(is_new).count() as i64, Relaxed);
            seat.sent_mut(stream, sequences, now).iter_mut().for_each(change);
        });
    }

    pub fn empty_seat(&self) -> Seat {
        Seat { link_class: self.access.link_class, ..Seat::new(self.access.region) }
    }

    pub fn observe(&self, event: &Event) {
        let now = self.access.clock.now();
        let board = |group: &GroupId| match event {
            Event::OfBoard { board, .. } => *board,
            _ => group.first_board(),
        };
        match event.inner() {
            Event::Merged { group, edits, epoch, .. } => {
                self.receive(board(group), edits, *epoch, now, self.added_to_last_read())
            }
            Event::SnapshotMerged { group, streams } => self.note_held(board(group), streams),
            Event::Sent { group, edits, .. } => {
                let write = self.timed_relay().and_then(|relay| self.access.added().last_write(relay));
                self.with_sent(board(group), edits.first.stream, sequences(edits), |edit| {
                    edit.left = edit.left.min(now);
                    edit.write = edit.write.or(write).filter(|_| edit.saved == NEVER);
                });
            }
            // One that the SDK has made by itself is owed saving even if it never leaves.
            Event::Edits { group, edits, state: EditState::Local } => {
                self.with_sent(board(group), edits.first.stream, sequences(edits), |_| {})
            }
            Event::Edits { group, edits, state: EditState::Saved } => self.saved(board(group), edits, now),
            Event::Edits { group, edits, state: EditState::Refused } => {
                let mut refused = Vec::new();
                self.with_sent(board(group), edits.first.stream, sequences(edits), |edit| {
                    edit.refused = edit.refused.or(NonZero::new(now));
                    refused.push(edit.made)
                });
                self.with_seat(board(group), |seat| seat.edits_refused.extend(refused));
            }
            Event::Presence { group, state, .. } => {
                if let Some((author, moved)) = parse_cursor(state) {
                    let shown =
                        CursorShown { author, moved, at: now, added: self.added_to_last_read().added };
                    self.with_seat(board(group), |seat| seat.cursors_shown.push(shown));
                }
            }
            Event::Rebuilt { group } => self.rebuilt(board(group)),
            Event::Synced { group } => self.with_seat(board(group), |seat| seat.synced(now)),
            Event::Connectivity(connectivity) => self.connectivity(*connectivity, now),
            Event::Membership(MembershipEvent::Joined { group } | MembershipEvent::Epoch { group, .. }) => {
                self.entered(*group, now);
            }
            Event::Membership(MembershipEvent::Removed { group, .. }) => self.with_seats(*group, |seat| {
                seat.is_member = false;
                seat.stop_watching(now);
            }),
            Event::Membership(MembershipEvent::Forked { group, epoch }) => {
                self.with_seats(*group, |seat| seat.forked_in = Some(*epoch));
            }
            _ => {}
        }
    }

    /// Edits that came with a snapshot, or that the device merged while the board was closed.
    pub fn note_held(&self, board: BoardId, streams: &[Edits]) {
        streams
            .iter()
            .for_each(|edits| self.receive(board, edits, 0, self.access.clock.now(), Held::default()));
    }

    /// A board may be shown afresh after it has been read again, so no later event need name what it still holds.
    fn rebuilt(&self, board: BoardId) {
        let client = self.record().client.clone();
        let held =
            client.and_then(|client| client.group(board.group).board(board.key).ok()?.merged_edits().ok());
        let held: Vec<Edits> = held.unwrap_or_default();
        self.with_seat(board, |seat| {
            seat.got.retain(|stream, got| {
                held.iter().any(|edits| edits.first.stream == *stream && sequences(edits).end >= got.end())
            })
        });
    }

    fn receive(&self, board: BoardId, edits: &Edits, epoch: u64, at: Micros, held: Held) {
        let arrival = Arrival {
            stream: edits.first.stream,
            sequences: sequences(edits),
            epoch: epoch as u32,
            at,
            added: held.added,
            hindered: held.hindered,
        };
        self.deliveries.fetch_add(self.with_seat(board, |seat| seat.receive(arrival)).into(), Relaxed);
    }

    fn saved(&self, board: BoardId, edits: &Edits, now: Micros) {
        let receipt = self.added_to_last_read();
        self.with_sent(board, edits.first.stream, sequences(edits), |edit| {
            if edit.saved == NEVER {
                self.unsaved.fetch_sub(1, Relaxed);
                let sent =
                    edit.write.take().map(|write| self.access.added().to_write(write)).unwrap_or_default();
                (edit.saved, edit.added, edit.hindered) = (now, edit.added + sent.added, sent.hindered);
                (edit.added_to_receipt, edit.receipt_hindered) = (receipt.added, receipt.hindered);
            }
        });
        self.some_saved.notify_one();
    }

    fn added_to_last_read(&self) -> Held {
        self.timed_relay().map(|relay| self.access.added().to_last_read(relay)).unwrap_or_default()
    }

    /// The relay in use, if events can be matched with the bytes on its connection.
    fn timed_relay(&self) -> Option<RelayId> {
        self.record().node.filter(|_| self.polls_link).map(|node| node.relay)
    }

    /// A device that enters several epochs in one turn shows the last. Its fingerprint covers the others.
    fn entered(&self, group: GroupId, at: Micros) {
        let client = self.record().client.clone();
        let info = client.and_then(|client| client.group(group).info().ok().flatten());
        let Some(info) = info.filter(|info| info.status == Status::Member) else { return };
        self.with_seats(group, |seat| {
            seat.is_member = true;
            if seat
                .epochs
                .last()
                .is_none_or(|last| (last.epoch, last.fingerprint) != (info.epoch, info.fingerprint))
            {
                seat.epochs.push(Entered { epoch: info.epoch, fingerprint: info.fingerprint, at });
            }
        });
    }

    fn connectivity(&self, connectivity: Connectivity, now: Micros) {
        let (node, hears) = match connectivity {
            Connectivity::Online { node, reachable } | Connectivity::CutOff { node, reachable } => {
                (Some(node), reachable)
            }
            Connectivity::Offline => Default::default(),
        };
        self.is_connected.store(node.is_some(), Relaxed);
        let client = self.record().client.clone();
        let reason = client.and_then(|client| client.move_reason().ok()).unwrap_or_default();
        let mut record = self.record();
        let (relay, number) = node.map(|node| (node.relay, node.number)).unzip();
        let stay = *record.stay.insert(Stay { since: now, relay, node: number.unwrap_or(0), hears });
        record.seats.values_mut().for_each(|seat| seat.stays.push(stay));
        if std::mem::replace(&mut record.node, node) != node && node.is_some() {
            record.moves.push(reason);
            record.left_for = record.left_for.or(Some(reason)).filter(|_| relay != Some(self.access.region));
            record.seats.values_mut().for_each(|seat| seat.start_catching_up(now));
        }
    }
}

/// A presence state that says whose cursor it is, and when that moved.
pub fn cursor_state(author: usize, moved: Micros) -> Vec<u8> {
    let mut state = [author as u32, moved].map(u32::to_le_bytes).concat();
    state.resize(CURSOR_BYTES, 0);
    state
}

fn parse_cursor(state: &[u8]) -> Option<(u32, Micros)> {
    let (author, rest) = state.split_first_chunk()?;
    Some((u32::from_le_bytes(*author), u32::from_le_bytes(*rest.first_chunk()?)))
}

fn sequences(edits: &Edits) -> Range<u32> {
    let Range { start, end } = edits.sequences();
    start as u32..end as u32
}

#[cfg(test)]
mod tests {
    use tessellate_sdk::EditId;
    use tessellate_wire::DeviceId;

    use super::*;
    use crate::network::tests::network;
    use crate::time::RunClock;

    #[test]
    fn a_large_edit_is_owed_saving_under_its_own_number_and_not_its_fragments() {
        let access = Access::new(Arc::new(network("", "")), RunClock::default(), RelayId::ALL[0], 1);
        let (recorder, group, stream) = (Recorder::new(access, true), GroupId([1; 32]), StreamId([2; 8]));
        let unsaved_after = |sequence, state| {
            let edits = Edits { first: EditId { author: DeviceId([3; 32]), stream, sequence }, count: 1 };
            recorder.observe(&Event::Edits { group, edits, state });
            let is_found = recorder.with_seat(group.first_board(), |seat| {
                crate::check::Group::new(vec![seat], &[])
                    .outstanding()
                    .any(|(_, it)| it.contains("never saved"))
            });
            (recorder.unsaved.load(Relaxed), is_found)
        };
        assert_eq!(unsaved_after(3, EditState::Saved), (0, false));
        assert_eq!(unsaved_after(7, EditState::Local), (1, true));
        assert_eq!(unsaved_after(7, EditState::Saved), (0, false));
        assert_eq!(unsaved_after(5, EditState::Local), (1, true), "an edit that is named late counts too");
    }

    #[test]
    fn an_edit_that_no_writer_made_does_not_hide_one_that_is_in_flight() {
        let access = Access::new(Arc::new(network("", "")), RunClock::default(), RelayId::ALL[0], 1);
        let (recorder, group, stream) = (Recorder::new(access, true), GroupId([1; 32]), StreamId([2; 8]));
        let edits = Edits { first: EditId { author: DeviceId([3; 32]), stream, sequence: 0 }, count: 1 };
        for _ in 0..2 {
            recorder.observe(&Event::Edits { group, edits, state: EditState::Saved });
        }
        recorder.with_sent(group.first_board(), stream, 1..2, |edit| edit.due = 1);
        assert_eq!(recorder.unsaved.load(Relaxed), 1);
    }
}
