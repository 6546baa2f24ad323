//! A board's presence: the newest [base and patch](tessellate_wire::presence) of each device, and which of them wait
//! for the next tick.
//!
//! A tick costs a socket write for each viewer, however many cursors it carries. So it comes as late as the
//! oldest move allows, unless an edit is about to make those writes anyway.

use std::time::Duration;

use bytes::Bytes;
use indexmap::IndexMap;
use smallvec::SmallVec;
use tessellate_wire::budget::Budget;
use tessellate_wire::buffers::Arena;
use tessellate_wire::hashing::MapHasher;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::log::Records;
use tessellate_wire::prefetch::prefetch_entry;
use tessellate_wire::presence::{BaseId, BaseName, SignedPatch};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BoardId, DeviceId, Map, RelayId, Time};

use crate::owner::timers::{
    BASE_KEPT_FOR, CROWDS_CURSOR_GAP, CROWDS_CURSOR_TICK, CURSOR_BURST, CURSOR_GAP, CURSOR_TICK, PROBE_EVERY,
};

/// From this many viewers up, ticks are slower.
const CROWD: u64 = 12;
/// More than this does not leave early with an edit. Sending it more often would cost more than a write of its own.
const EARLY_BYTES: usize = 2 << 10;
/// What a viewer is sent of one board's presence. Past this devices take turns, so edits find room on its link.
const BYTES_PER_S: u64 = 128 << 10;
/// What one cursor usually takes, with some to spare.
const USUAL_BYTES: usize = 256;
const TICK_BYTES: usize = 12 << 10;
/// From each relay, so that one which lies can delay the others' states but not displace them.
const HELD_BYTES: usize = 256 << 10;
/// Looking at so many cursors misses the processor's cache less often than hashing does.
const FEW: usize = 8;

/// A device, and the relay that took its states.
type Source = (RelayId, DeviceId);

#[derive(Default)]
pub struct Cursors {
    held: IndexMap<Source, Cursor, MapHasher>,
    authors: Map<(RelayId, BaseName), DeviceId>,
    held_bytes: [usize; RELAYS],
    /// Places in `held`, the longest waiting first.
    waiting: SmallVec<[usize; 4]>,
    /// When the oldest move that waits has waited for a tick.
    wanted_by: Time,
    released_at: Time,
    bytes: Budget,
    /// Before this no edit takes the cursors along.
    rides_from: Time,
    /// No tick comes before this.
    rests_until: Time,
    probed_at: Time,
    /// Of the bases that each relay has asked for.
    answered_bytes: [Budget; RELAYS],
}

struct Cursor {
    relay: RelayId,
    name: BaseName,
    base: Box<[u8]>,
    came_at: Time,
    /// Empty until there is one.
    patch: SmallVec<[u8; 128]>,
    patch_number: u32,
    session: Option<u64>,
    is_waiting: bool,
    is_base_shown: bool,
}

pub struct State<'a> {
    pub form: Form,
    record: &'a [u8],
    session: Option<u64>,
    waited: Duration,
}

#[derive(Clone, Copy)]
pub enum Form {
    Base(Header, BaseName),
    Patch(BaseName, u32),
}

pub struct Shown {
    pub records: Records,
    /// The session that sent all of them, which has no use for them.
    pub only_author: Option<u64>,
    /// How long they may yet wait for a write.
    pub wait_ms: u8,
}

impl<'a> State<'a> {
    pub fn parse(board: BoardId, record: &'a [u8], session: Option<u64>, waited_ms: u8) -> Option<State<'a>> {
        let form = match SignedPatch::parse(record) {
            Some(patch) => Form::Patch(patch.base, patch.number),
            None => Form::Base(
                Header::of(record).filter(|it| it.kind == Kind::Presence)?,
                BaseId::of(board, record).name(),
            ),
        };
        Some(State { form, record, session, waited: Duration::from_millis(waited_ms.into()) })
    }
}

impl Cursor {
    fn records(&self, with_base: bool) -> impl Iterator<Item = &[u8]> {
        [&self.base[..], &self.patch[..]]
            .into_iter()
            .skip((!with_base).into())
            .filter(|record| !record.is_empty())
    }

    fn is_older_than(&self, new: &Header) -> bool {
        Header::of(&self.base).is_none_or(|held| held.stream != new.stream || held.sequence < new.sequence)
    }

    fn bytes(&self) -> usize {
        self.base.len() + self.patch.len()
    }
}

impl Cursors {
    pub fn due(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then(|| self.wanted_by.max(self.rests_until))
    }

    pub fn prefetch_held(&self) {
        (0..self.held.len().min(FEW / 2)).for_each(|place| prefetch_entry(&self.held, place));
    }

    /// Whose state it is, or else the base that it would take to tell.
    pub fn author_of(cursors: Option<&Cursors>, relay: RelayId, form: Form) -> Result<DeviceId, BaseName> {
        match form {
            Form::Base(header, _) => Ok(header.author),
            Form::Patch(base, _) => {
                let held = cursors.and_then(|cursors| cursors.held.get_index(cursors.place_of(relay, base)?));
                held.map(|((_, author), _)| *author).ok_or(base)
            }
        }
    }

    /// Trunks keep no order, so the state may be older than the one held.
    pub fn hold(
        &mut self,
        source @ (relay, author): Source,
        state: State<'_>,
        viewers: u64,
        stretch: u32,
        now: Time,
    ) {
        let (count, place) = match state.form {
            Form::Base(..) => (self.held.len(), self.held.get_index_of(&source)),
            Form::Patch(base, _) => (self.held.len(), self.place_of(relay, base)),
        };
        let held = place.map(|place| &self.held[place]);
        let is_waiting = held.is_some_and(|held| held.is_waiting);
        let (is_newer, replaced_bytes) = match state.form {
            Form::Base(new, _) => {
                (held.is_none_or(|held| held.is_older_than(&new)), held.map_or(0, Cursor::bytes))
            }
            Form::Patch(_, number) => {
                held.map_or((false, 0), |held| (held.patch_number < number, held.patch.len()))
            }
        };
        if !is_newer || (state.record.len() > replaced_bytes && !self.make_room(source)) {
            return;
        }
        self.held_bytes[relay.index()] += state.record.len();
        self.held_bytes[relay.index()] -= replaced_bytes;
        let (tick, gap) = if viewers >= CROWD {
            (CROWDS_CURSOR_TICK, CROWDS_CURSOR_GAP)
        } else {
            (CURSOR_TICK, CURSOR_GAP)
        };
        let tick = tick.max(CURSOR_TICK * stretch);
        self.rides_from = self.released_at + gap;
        let is_quiet = now - self.released_at > 2 * tick;
        let wanted_by = if is_quiet { now } else { now + tick.saturating_sub(state.waited) };
        self.wanted_by = if self.waiting.is_empty() { wanted_by } else { self.wanted_by.min(wanted_by) };
        // Making room may have moved it.
        let place = if self.held.len() == count { place } else { self.held.get_index_of(&source) };
        let place = place.unwrap_or(self.held.len());
        if !is_waiting {
            self.waiting.push(place);
        }
        match state.form {
            Form::Base(_, name) => {
                let cursor = Cursor {
                    relay,
                    name,
                    base: state.record.into(),
                    came_at: now,
                    patch: SmallVec::new(),
                    patch_number: 0,
                    session: state.session,
                    is_waiting: true,
                    is_base_shown: false,
                };
                if let Some(older) = self.held.insert(source, cursor) {
                    self.authors.remove(&(relay, older.name));
                }
                self.authors.insert((relay, name), author);
            }
            Form::Patch(_, number) => {
                let cursor = &mut self.held[place];
                cursor.patch = SmallVec::from_slice(state.record);
                cursor.patch_number = number;
                (cursor.session, cursor.is_waiting) = (state.session, true);
            }
        }
    }

    /// What viewers get now, unless it is better left for the next tick.
    pub fn release(&mut self, arena: &mut Arena, now: Time) -> Option<Shown> {
        let wait_ms = (self.due()? - now).as_millis() as u8;
        let must_wait = || now < self.rides_from || self.has_more_waiting_than(EARLY_BYTES);
        if now < self.rests_until || (wait_ms > 0 && must_wait()) {
            return None;
        }
        let mut only_author = self.held[self.waiting[0]].session;
        let records = arena.write(TICK_BYTES.min(USUAL_BYTES * self.waiting.len()), |records| {
            self.waiting.retain(|place| {
                if records.len() >= TICK_BYTES {
                    return true;
                }
                let cursor = &mut self.held[*place];
                cursor.records(!cursor.is_base_shown).for_each(|record| Records::push(records, record));
                (cursor.is_waiting, cursor.is_base_shown) = (false, true);
                only_author = only_author.filter(|session| cursor.session == Some(*session));
                false
            });
        });
        self.bytes.spend(now, records.len() as u64, BYTES_PER_S);
        (self.released_at, self.rests_until) =
            (now, now + self.bytes.wait(now, CURSOR_BURST).max(CURSOR_GAP));
        Some(Shown { records: Records(records), only_author, wait_ms })
    }

    /// These bases, each with its newest patch, as far as a tick would hold them.
    pub fn answer_viewer(&self, names: &[BaseName]) -> Records {
        let mut records = Vec::new();
        for cursor in
            names.iter().flat_map(|name| RelayId::ALL.map(|relay| self.named(relay, *name))).flatten()
        {
            if records.len() < TICK_BYTES {
                cursor.records(true).for_each(|record| Records::push(&mut records, record));
            }
        }
        Records(records.into())
    }

    /// The same for one base that `own` took, unless the peer has asked for too much.
    pub fn answer_peer(&mut self, own: RelayId, peer: RelayId, name: BaseName, now: Time) -> Vec<Bytes> {
        let cursor = self
            .named(own, name)
            .filter(|_| self.answered_bytes[peer.index()].wait(now, CURSOR_BURST).is_zero());
        let records: Vec<Bytes> =
            cursor.into_iter().flat_map(|cursor| cursor.records(true)).map(Bytes::copy_from_slice).collect();
        self.answered_bytes[peer.index()].spend(
            now,
            records.iter().map(|record| record.len() as u64).sum(),
            BYTES_PER_S,
        );
        records
    }

    pub fn expire(&mut self, now: Time) {
        let old =
            self.held.iter().filter(|(_, cursor)| !cursor.is_waiting && now - cursor.came_at > BASE_KEPT_FOR);
        Vec::from_iter(old.map(|(source, _)| *source)).into_iter().for_each(|source| self.forget(source));
        self.held.shrink_to(2 * self.held.len());
    }

    /// Whether the relays that have said they have no viewers are to get this state all the same.
    pub fn take_probe(&mut self, now: Time) -> bool {
        let is_probe = now - self.probed_at >= PROBE_EVERY;
        if is_probe {
            self.probed_at = now;
        }
        is_probe
    }

    fn named(&self, relay: RelayId, name: BaseName) -> Option<&Cursor> {
        self.place_of(relay, name).map(|place| &self.held[place])
    }

    fn place_of(&self, relay: RelayId, name: BaseName) -> Option<usize> {
        match self.held.len() <= FEW {
            true => self.held.values().position(|cursor| (cursor.relay, cursor.name) == (relay, name)),
            false => self.held.get_index_of(&(relay, *self.authors.get(&(relay, name))?)),
        }
    }

    fn has_more_waiting_than(&self, bytes: usize) -> bool {
        let cursors = self.waiting.iter().map(|place| &self.held[*place]);
        let mut records = cursors.flat_map(|cursor| cursor.records(!cursor.is_base_shown));
        records.try_fold(bytes, |left, record| left.checked_sub(record.len())).is_none()
    }

    /// The largest of the relay's other cursors go, once they have been shown. Returns whether that was enough.
    fn make_room(&mut self, source @ (relay, _): Source) -> bool {
        while self.held_bytes[relay.index()] > HELD_BYTES {
            let shown = self
                .held
                .iter()
                .filter(|(other, cursor)| other.0 == relay && **other != source && !cursor.is_waiting);
            let Some((_, largest)) = shown.map(|(other, cursor)| (cursor.bytes(), *other)).max() else {
                return false;
            };
            self.forget(largest);
        }
        true
    }

    fn forget(&mut self, source @ (relay, _): Source) {
        if let Some((place, _, cursor)) = self.held.swap_remove_full(&source) {
            assert!(!cursor.is_waiting, "one that waits is not forgotten");
            self.waiting
                .iter_mut()
                .filter(|moved| **moved == self.held.len())
                .for_each(|moved| *moved = place);
            self.held_bytes[relay.index()] -= cursor.bytes();
            self.authors.remove(&(relay, cursor.name));
        }
    }
}
