//! Turns a board's records, in any order and with repeats, into each stream's updates in order, once.

mod assembly;
mod endings;
mod former_writers;
mod opening;
mod repeats;
mod rights;
mod unreadable;
mod waiting;
mod waiting_blobs;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::federation::KeyCounts;
use tessellate_wire::record::{Authored, Kind, Record};
use tessellate_wire::{BlobId, BoardId, DeviceId, Hash, Map, Set, StreamId, Topic};

use self::assembly::Assemblies;
pub(super) use self::assembly::Fragments;
pub(super) use self::endings::Ending;
use self::endings::Endings;
use self::opening::{Effect, Opened, unless_malformed};
use super::evidence::{Evidence, Hearsay, names_unknown_key};
use super::signatures::are_all_signed;
use super::snapshot::{Stance, parse_notice};
use crate::context::{Core, Errand};
use crate::membership::Authority;
use crate::reading::cursor::{Arrival, Cursor, Place};
use crate::sealing::{Payload, edits_of, parse_authored};
use crate::{EditId, Edits, Store};

pub(super) type StreamKey = (DeviceId, StreamId);
type WaitingKey = (StreamKey, u64, Hash);

/// Evidence waits under this stream until the device has the charter with its signer's key, and a record of an
/// unknown kind until it is of a release that knows that.
const UNKNOWN_SIGNER: StreamKey = (DeviceId([0; 32]), StreamId([0; 8]));

pub(super) struct Replica {
    board: BoardId,
    /// The epoch whose rights it goes by, if that is not the device's own.
    as_of: Option<u64>,
    /// The same for the relays' keys.
    keys: Option<KeyCounts>,
    /// Each stream's next sequence number.
    pub streams: Map<StreamKey, u64>,
    pub pending: Pending,
    pub assemblies: Assemblies,
    pub endings: Endings,
    pub hearsay: Vec<Hearsay>,
    /// For each stream, the first merged record that may yet be taken back. Repeats of those go on waiting,
    /// since a repeat may count where the first copy does not.
    pub recallable: Map<StreamKey, u64>,
    /// Records whose numbers are merged for good, until they are sifted. That happens before their places are stored as read.
    pub repeats: Vec<Arrival>,
    /// How many records have begun to wait that are merged already, and so show no gap.
    pub new_copies: usize,
    /// Some of those also wait, and would hold up a snapshot.
    pub is_sifting_due: bool,
    /// The digests of the waiting records that sifting has found to be new.
    rivals: Set<Hash>,
    /// Snapshots whose confirmations have been read since this was last emptied.
    pub confirmed_snapshots: Vec<BlobId>,
    /// What has changed since the last checkpoint.
    pub changed_streams: Set<StreamKey>,
    pub has_pending_changed: bool,
    /// Whether a record that counts is waiting for a key, or for a blob that relays have not denied having.
    pub is_blocked: bool,
    /// Whether one is waiting for a later release. The board is then not synced, and no snapshot is made or confirmed.
    pub has_unreadable: bool,
    /// Witnesses have yet to say whether a removed writer's record may be of a later release.
    pub awaits_features: bool,
    /// Whether one is waiting for a blob that relays no longer have.
    pub lacks_blob: bool,
    /// The streams that stop at such a blob, if relays out of reach may have saved it.
    stopped: Set<StreamKey>,
    /// A record waits for a blob that is on its way.
    pub is_fetching_blob: bool,
    pub unchecked: Vec<Unchecked>,
    /// The digests of such records whose updates every member gets anyway.
    pub settled: Set<Hash>,
    /// The device's epoch, and the bytes of records from later ones that have arrived during it.
    early: (Option<u64>, usize),
}

/// What a reader carries besides the document and the streams.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Pending {
    /// Signed records that are read but not merged.
    pub waiting: BTreeMap<WaitingKey, Waiting>,
    pub evidence: Evidence,
    /// Blobs that records which are read and merged have made redundant. A snapshot may release only these,
    /// since one that replaces it is sure to include the records under it, and nothing else.
    pub spent: Vec<BlobId>,
    /// Those of edits that were merged before their records were read: own ones, and those of a snapshot's author.
    unechoed: Vec<(EditId, BlobId)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Waiting {
    record: Bytes,
    places: Vec<Place>,
}

/// A record that counts only if a fence is true whose head the device cannot check.
#[derive(Clone)]
pub(super) struct Unchecked {
    pub digest: Hash,
    pub fenced: Place,
    pub update: Bytes,
}

/// A record whose turn has come.
pub(super) struct Accepted {
    pub edits: Edits,
    pub epoch: u64,
    /// Empty if the body was of no use. Every member skips it alike.
    pub update: Bytes,
    /// It is a fragment that completes no edit.
    pub is_partial: bool,
    pub arrival: Arrival,
}

pub(super) fn stream_of(edits: &Edits) -> StreamKey {
    (edits.first.author, edits.first.stream)
}

pub(super) fn first_edits((author, stream): StreamKey, count: u64) -> Edits {
    Edits { first: EditId { author, stream, sequence: 0 }, count }
}

impl Replica {
    pub fn new(board: BoardId) -> Replica {
        let (streams, pending, changed_streams) = Default::default();
        let (has_pending_changed, is_blocked, lacks_blob, early) = Default::default();
        Replica {
            board,
            as_of: None,
            keys: None,
            streams,
            pending,
            assemblies: Assemblies::default(),
            endings: Endings::default(),
            hearsay: Vec::new(),
            recallable: Map::default(),
            repeats: Vec::new(),
            new_copies: 0,
            is_sifting_due: false,
            rivals: Set::default(),
            confirmed_snapshots: Vec::new(),
            changed_streams,
            has_pending_changed,
            is_blocked,
            has_unreadable: false,
            awaits_features: false,
            lacks_blob,
            stopped: Set::default(),
            is_fetching_blob: false,
            unchecked: Vec::new(),
            settled: Set::default(),
            early,
        }
    }

    pub fn next(&self, stream: &StreamKey) -> u64 {
        self.streams.get(stream).copied().unwrap_or(0)
    }

    /// Nothing can be checked about the authors of these, so a relay could make up any amount.
    pub fn early_bytes<S: Store>(&self, core: &Core<S>) -> usize {
        if self.early.0 == core.epoch(self.board.group) { self.early.1 } else { 0 }
    }

    /// Own edits are in the document before they come back from a relay.
    pub fn note_own(&mut self, edits: &Edits) {
        if edits.first.sequence <= self.next(&stream_of(edits)) {
            self.advance_stream(stream_of(edits), edits.sequences().end);
        }
    }

    pub fn absorb(&mut self, streams: &[(StreamKey, u64)], other: Pending) {
        streams.iter().for_each(|(stream, next)| self.advance_stream(*stream, *next));
        for (key, waiting) in other.waiting {
            waiting.places.iter().for_each(|place| self.hold(key, &waiting.record, *place));
        }
        self.pending.evidence.absorb(other.evidence);
        let own = std::mem::take(&mut self.pending.spent);
        let mut seen = Set::default();
        self.pending.spent = other.spent.into_iter().chain(own).filter(|blob| seen.insert(*blob)).collect();
        // The streams include these edits, so their records will be passed over unopened.
        other.unechoed.into_iter().for_each(|(edit, blob)| self.spend_on_echo(edit, blob));
        let Pending { spent, unechoed, .. } = &mut self.pending;
        unechoed.retain(|(_, blob)| !spent.contains(blob));
        self.has_pending_changed = true;
    }

    pub fn spend_on_echo(&mut self, edit: EditId, blob: BlobId) {
        if !self.pending.unechoed.contains(&(edit, blob)) {
            self.pending.unechoed.push((edit, blob));
            self.has_pending_changed = true;
        }
    }

    fn note_notice<S: Store>(&mut self, core: &mut Core<S>, record: &[u8]) {
        let Some((header, notice)) = parse_notice(self.board, record) else { return };
        let is_confirmation = header.sequence == Stance::Confirms as u64;
        if is_confirmation && self.authority(core, &header) != Authority::Never {
            self.confirmed_snapshots.push(notice.blob);
        }
    }

    pub fn spend(&mut self, blob: BlobId) {
        if !self.pending.spent.contains(&blob) {
            self.pending.spent.push(blob);
            self.has_pending_changed = true;
        }
    }

    pub fn locate_fences(&mut self, cursor: &Cursor) {
        self.has_pending_changed |= self.pending.evidence.locate(cursor);
        self.hearsay.iter_mut().for_each(|hearsay| _ = hearsay.evidence.locate(cursor));
    }

    /// Admits the evidence that a majority holds, and every member will therefore get. Returns whether there was any.
    pub fn admit_confirmed(&mut self, cursor: &Cursor) -> bool {
        let confirmed = self.hearsay.extract_if(.., |hearsay| cursor.is_confirmed(hearsay.place));
        let admitted = confirmed.map(|hearsay| self.pending.evidence.absorb(hearsay.evidence)).count() > 0;
        self.has_pending_changed |= admitted;
        admitted
    }

    /// Returns the records that can be merged at once. The others may come out of [`Replica::retry`].
    /// `was_checked` knows the digests of some merged records. After an outage, writers
    /// send everything again that only two relays hold.
    pub fn offer<S: Store>(
        &mut self,
        core: &mut Core<S>,
        arrivals: Vec<Arrival>,
        was_checked: impl Fn(&Hash) -> bool,
    ) -> Vec<Accepted> {
        let (mut unchecked, mut checks) = (Vec::new(), Vec::with_capacity(arrivals.len()));
        for arrival in &arrivals {
            let edit = parse_edit(&arrival.record);
            let is_repeat = |edits: &Edits| edits.sequences().end <= self.next(&stream_of(edits));
            let was_good =
                edit.as_ref().is_some_and(|(_, edits)| is_repeat(edits) && was_checked(&arrival.digest));
            let edit = edit.filter(|(_, edits)| !self.is_final(edits));
            checks.push((was_good, edit.is_some()));
            unchecked.extend(edit.filter(|_| !was_good).map(|(record, _)| record));
        }
        let are_signed = are_all_signed(&Topic::Board(self.board), &unchecked);
        let offers = arrivals.into_iter().zip(checks);
        offers
            .filter_map(|(arrival, (was_good, is_batched))| {
                self.offer_one(core, arrival, was_good, was_good || (is_batched && are_signed))
            })
            .collect()
    }

    fn offer_one<S: Store>(
        &mut self,
        core: &mut Core<S>,
        arrival: Arrival,
        is_known: bool,
        is_signed: bool,
    ) -> Option<Accepted> {
        let Ok(record) = Record::parse(&arrival.record) else {
            if self.note_later_kind(core, &arrival.record) {
                self.early = (core.epoch(self.board.group), self.early_bytes(core) + arrival.record.len());
                self.hold((UNKNOWN_SIGNER, 0, arrival.digest), &arrival.record, arrival.place);
            }
            return None;
        };
        match record {
            Record::Authored(record) if record.header.kind == Kind::Edit => {
                let edits = edits_of(&record)?;
                let (stream, sequence) = (stream_of(&edits), edits.first.sequence);
                let next = self.next(&stream);
                if let Some(index) = self.pending.unechoed.iter().position(|(edit, _)| *edit == edits.first)
                    && record.is_signed_for(&Topic::Board(self.board))
                {
                    let (_, blob) = self.pending.unechoed.swap_remove(index);
                    self.spend(blob);
                }
                self.endings.note_copy(&arrival.digest, arrival.place);
                let is_fresh = edits.sequences().end > next;
                if self.is_final(&edits) {
                    self.repeats.extend(Some(arrival).filter(|_| !is_known));
                    return None;
                }
                if !(is_signed || record.is_signed_for(&Topic::Board(self.board))) {
                    return None;
                }
                match self.authority(core, &record.header) {
                    Authority::Never => return None,
                    Authority::Unknown => {
                        core.hear_of_epoch(self.board.group, record.header.epoch, None);
                        self.early =
                            (core.epoch(self.board.group), self.early_bytes(core) + arrival.record.len());
                    }
                    Authority::Holds if is_fresh && sequence <= next => {
                        if let Some(opened) = self.open(core, &record, edits) {
                            return Some(self.accept(core, opened, arrival));
                        }
                    }
                    Authority::Holds | Authority::LostIn(_) => {}
                }
                let waiting = self.pending.waiting.len();
                self.hold((stream, sequence, arrival.digest), &arrival.record, arrival.place);
                self.new_copies += if is_known { self.pending.waiting.len() - waiting } else { 0 };
            }
            Record::Authored(record) if record.header.kind == Kind::Snapshot => {
                self.note_notice(core, &arrival.record)
            }
            other if names_unknown_key(&other, self.known_keys(core)) => {
                self.hold((UNKNOWN_SIGNER, 0, arrival.digest), &arrival.record, arrival.place);
            }
            other => {
                let evidence = Evidence::in_record(other, self.board, &core.context.config.federation)?;
                self.hearsay.push(Hearsay { evidence, place: arrival.place, heard_at: core.context.now() });
            }
        }
        None
    }

    /// Takes a writer's plain update if it is next in its stream. Returns its edits, its epoch and the update.
    pub fn accept_bridged<S: Store>(
        &mut self,
        core: &mut Core<S>,
        record: &[u8],
    ) -> Option<(Edits, u64, Bytes)> {
        let (record, edits) = parse_edit(record)?;
        let (stream, header) = (stream_of(&edits), record.header);
        let is_next =
            header.kind == Kind::Edit && stream.0 != core.id && header.sequence == self.next(&stream);
        // One that the session has brought is merged with its place, since it will not be brought again.
        let under_number =
            (stream, header.sequence, Hash::ZERO)..=(stream, header.sequence, Hash([u8::MAX; 32]));
        if !is_next
            || self.pending.waiting.range(under_number).next().is_some()
            || self.authority(core, &header) != Authority::Holds
            || !record.is_signed_for(&Topic::Board(self.board))
        {
            return None;
        }
        let key = core.content_key(self.board.group, header.epoch)?;
        let Payload::Update(update) = self.payload(&record, &key)? else { return None };
        self.recallable.entry(stream).or_insert(header.sequence);
        self.advance_stream(stream, edits.sequences().end);
        Some((edits, header.epoch, unless_malformed(update)))
    }

    /// Whether these edits are merged, and will stay so.
    fn is_final(&self, edits: &Edits) -> bool {
        let (stream, end) = (stream_of(edits), edits.sequences().end);
        end <= self.next(&stream) && self.recallable.get(&stream).is_none_or(|first| end <= *first)
    }

    fn accept<S: Store>(&mut self, core: &mut Core<S>, opened: Opened, arrival: Arrival) -> Accepted {
        let (is_partial, Opened { edits, epoch, update, effect }) = (opened.is_partial(), opened);
        if !self.rivals.remove(&arrival.digest) {
            self.recallable.entry(stream_of(&edits)).or_insert(edits.first.sequence);
        }
        let edits = edits.starting_at(self.next(&stream_of(&edits)));
        self.advance_stream(stream_of(&edits), edits.sequences().end);
        match effect {
            Effect::Nothing => {}
            Effect::Spends(blob) => {
                core.context.errands.push_back(Errand::Spent(self.board, blob));
                self.spend(blob);
            }
            Effect::Adds(part) => self.add_part(core, part, arrival.place),
            Effect::Abandons(name) => self.abandon(name, epoch, &arrival),
        }
        Accepted { edits, epoch, update, is_partial, arrival }
    }

    fn advance_stream(&mut self, stream: StreamKey, next: u64) {
        let known = self.streams.entry(stream).or_default();
        *known = next.max(*known);
        self.changed_streams.insert(stream);
    }
}

fn parse_edit(record: &[u8]) -> Option<(Authored<'_>, Edits)> {
    let record = parse_authored(record)?;
    edits_of(&record).map(|edits| (record, edits))
}
