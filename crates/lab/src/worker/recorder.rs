//! Writes down what the SDK tells one device.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use tessellate_sdk::{Client, Connectivity, EditState, Edits, Event, MembershipEvent, Status};
use tessellate_wire::{GroupId, Map, NodeId};
use tokio::sync::Notify;

use super::lock;
use crate::history::{Arrival, CursorShown, Entered, Seat, Stay};
use crate::network::access::Access;
use crate::time::{Micros, NEVER};

/// A Yjs awareness update with a name, a colour and a place.
const CURSOR_BYTES: usize = 80;

pub struct Recorder {
    pub access: Arc<Access>,
    pub is_connected: AtomicBool,
    /// Sessions begun.
    pub moves: AtomicU64,
    pub deliveries: AtomicU64,
    pub cursor_moves: AtomicU64,
    pub boards: AtomicU64,
    pub full_boards: AtomicU64,
    /// Edits made and not yet saved.
    pub unsaved: AtomicI64,
    pub some_saved: Notify,
    record: Mutex<Record>,
}

#[derive(Default)]
pub struct Record {
    /// For looking up fingerprints. It keeps the device running until it is taken out.
    pub client: Option<Client>,
    pub seats: Map<GroupId, Seat>,
    node: Option<NodeId>,
    stay: Option<Stay>,
}

impl Recorder {
    pub fn new(access: Access) -> Recorder {
        Recorder {
            access: Arc::new(access),
            is_connected: false.into(),
            moves: 0.into(),
            deliveries: 0.into(),
            cursor_moves: 0.into(),
            boards: 0.into(),
            full_boards: 0.into(),
            unsaved: 0.into(),
            some_saved: Notify::new(),
            record: Mutex::default(),
        }
    }

    pub fn record(&self) -> MutexGuard<'_, Record> {
        lock(&self.record)
    }

    /// Whether it is connected to another relay than its region's.
    pub fn is_away(&self) -> bool {
        self.is_connected.load(Relaxed)
            && self.record().node.is_some_and(|node| node.relay != self.access.region)
    }

    pub fn with_seat<T>(&self, group: GroupId, change: impl FnOnce(&mut Seat) -> T) -> T {
        let Record { seats, stay, .. } = &mut *self.record();
        change(
            seats.entry(group).or_insert_with(|| Seat { stays: Vec::from_iter(*stay), ..self.empty_seat() }),
        )
    }

    pub fn empty_seat(&self) -> Seat {
        Seat { link_class: self.access.link_class, ..Seat::new(self.access.region) }
    }

    pub fn observe(&self, event: &Event) {
        let now = self.access.clock.now();
        match event {
            Event::Merged { group, edits, epoch, .. } => self.receive(*group, edits, *epoch, now),
            Event::SnapshotMerged { group, streams } => self.note_held(*group, streams),
            Event::Sent { group, edits, .. } => {
                self.with_seat(*group, |seat| seat.sent_mut(edits.first.stream, sequences(edits), now).len());
            }
            Event::Edits { group, edits, state: EditState::Saved } => self.saved(*group, edits, now),
            Event::Edits { group, edits, state: EditState::Refused } => self.with_seat(*group, |seat| {
                let refused = seat.sent_mut(edits.first.stream, sequences(edits), now).to_vec();
                seat.edits_refused.extend(refused.iter().map(|edit| edit.made));
            }),
            Event::Presence { group, state, .. } => {
                if let Some((author, moved)) = parse_cursor(state) {
                    self.with_seat(*group, |seat| {
                        seat.cursors_shown.push(CursorShown { author, moved, at: now })
                    });
                }
            }
            Event::Rebuilt { group } => self.with_seat(*group, |seat| seat.got.clear()),
            Event::Synced { group } => self.with_seat(*group, |seat| seat.synced(now)),
            Event::Connectivity(connectivity) => self.connectivity(*connectivity, now),
            Event::Membership(MembershipEvent::Joined { group } | MembershipEvent::Epoch { group, .. }) => {
                self.entered(*group, now);
            }
            Event::Membership(MembershipEvent::Removed { group, .. }) => self.with_seat(*group, |seat| {
                seat.is_member = false;
                seat.stop_watching(now);
            }),
            Event::Membership(MembershipEvent::Forked { group, epoch }) => {
                self.with_seat(*group, |seat| seat.forked_in = Some(*epoch));
            }
            _ => {}
        }
    }

    /// Edits that came with a snapshot, or that the device merged while the board was closed.
    pub fn note_held(&self, group: GroupId, streams: &[Edits]) {
        streams.iter().for_each(|edits| self.receive(group, edits, 0, self.access.clock.now()));
    }

    fn receive(&self, group: GroupId, edits: &Edits, epoch: u64, at: Micros) {
        let arrival =
            Arrival { stream: edits.first.stream, sequences: sequences(edits), epoch: epoch as u32, at };
        self.deliveries.fetch_add(self.with_seat(group, |seat| seat.receive(arrival)).into(), Relaxed);
    }

    fn saved(&self, group: GroupId, edits: &Edits, now: Micros) {
        self.with_seat(group, |seat| {
            for edit in seat.sent_mut(edits.first.stream, sequences(edits), now) {
                self.unsaved.fetch_sub((edit.saved == NEVER).into(), Relaxed);
                edit.saved = edit.saved.min(now);
            }
        });
        self.some_saved.notify_one();
    }

    /// A device that enters several epochs in one turn shows the last. Its fingerprint covers the others.
    fn entered(&self, group: GroupId, at: Micros) {
        let client = self.record().client.clone();
        let info = client.and_then(|client| client.group(group).info().ok().flatten());
        let Some(info) = info.filter(|info| info.status == Status::Member) else { return };
        self.with_seat(group, |seat| {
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
        let mut record = self.record();
        let stay = *record.stay.insert(Stay { since: now, relay: node.map(|node| node.relay), hears });
        record.seats.values_mut().for_each(|seat| seat.stays.push(stay));
        if std::mem::replace(&mut record.node, node) != node && node.is_some() {
            self.moves.fetch_add(1, Relaxed);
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
