//! Turns a board's records, in any order and with repeats, into each stream's updates in order, once.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::record::{Authored, Kind, Record};
use tessellate_wire::{BlobId, DeviceId, GroupId, Hash, Map, Set, StreamId, Topic, decode};

use super::evidence::{Evidence, Hearsay, names_unknown_key};
use super::signatures::are_all_signed;
use crate::blob::{self, Availability};
use crate::context::Core;
use crate::cursor::{Arrival, Cursor, Place};
use crate::document::outline;
use crate::membership::{Authority, ContentKey};
use crate::sealing::{Payload, edits_of, parse_authored, unseal};
use crate::{EditId, Edits, Store};

pub(super) type StreamKey = (DeviceId, StreamId);
type WaitingKey = (StreamKey, u64, Hash);

/// Evidence waits under this stream until the device has the charter with its signer's key.
const UNKNOWN_SIGNER: StreamKey = (DeviceId([0; 32]), StreamId([0; 8]));

pub(super) struct Replica {
    group: GroupId,
    /// Each stream's next sequence number.
    pub streams: Map<StreamKey, u64>,
    pub pending: Pending,
    pub hearsay: Vec<Hearsay>,
    /// For each stream, the first merged record that may yet be taken back. Repeats of those go on waiting,
    /// since a repeat may count where the first copy does not.
    pub recallable: Map<StreamKey, u64>,
    /// What has changed since the last checkpoint.
    pub changed_streams: Set<StreamKey>,
    pub has_pending_changed: bool,
    /// Whether a record that counts is waiting for a key or a blob. Removing the author of a blob that
    /// does not exist ends that.
    pub is_blocked: bool,
    /// Whether one is waiting for a blob that relays no longer have.
    pub lacks_blob: bool,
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
    /// Those of own edits that have yet to come back from a relay.
    unechoed: Vec<(EditId, BlobId)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Waiting {
    record: Bytes,
    places: Vec<Place>,
}

/// A record whose turn has come.
pub(super) struct Accepted {
    pub edits: Edits,
    pub epoch: u64,
    /// Empty if the body was of no use. Every member skips it alike.
    pub update: Bytes,
    pub arrival: Arrival,
}

struct Opened {
    edits: Edits,
    epoch: u64,
    update: Bytes,
    spends: Option<BlobId>,
}

pub(super) fn stream_of(edits: &Edits) -> StreamKey {
    (edits.first.author, edits.first.stream)
}

impl Replica {
    pub fn new(group: GroupId) -> Replica {
        let (streams, pending, changed_streams) = Default::default();
        let (has_pending_changed, is_blocked, lacks_blob, early) = Default::default();
        Replica {
            group,
            streams,
            pending,
            hearsay: Vec::new(),
            recallable: Map::default(),
            changed_streams,
            has_pending_changed,
            is_blocked,
            lacks_blob,
            early,
        }
    }

    pub fn next(&self, stream: &StreamKey) -> u64 {
        self.streams.get(stream).copied().unwrap_or(0)
    }

    /// Nothing can be checked about the authors of these, so a relay could make up any amount.
    pub fn early_bytes<S: Store>(&self, core: &Core<S>) -> usize {
        if self.early.0 == core.epoch(self.group) { self.early.1 } else { 0 }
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
        other.spent.into_iter().for_each(|blob| self.spend(blob));
        self.has_pending_changed = true;
    }

    pub fn spend_on_echo(&mut self, edit: EditId, blob: BlobId) {
        self.pending.unechoed.push((edit, blob));
        self.has_pending_changed = true;
    }

    /// Whether a waiting record's update may be in a blob. A snapshot must not carry such a record, since
    /// another snapshot may release the blob.
    pub fn awaits_blob<S: Store>(&self, core: &mut Core<S>) -> bool {
        let mut records = self.pending.waiting.values().filter_map(|waiting| parse_authored(&waiting.record));
        records.any(|record| self.open_inline(core, &record).is_none())
    }

    fn spend(&mut self, blob: BlobId) {
        if !self.pending.spent.contains(&blob) {
            self.pending.spent.push(blob);
            self.has_pending_changed = true;
        }
    }

    /// Drops what lies beyond a cursor that has stepped back. Those places may yet hold other records.
    pub fn forget_unread(&mut self, cursor: &Cursor) {
        self.hearsay.retain(|hearsay| cursor.has_read(hearsay.place));
        self.has_pending_changed |= !self.pending.waiting.is_empty();
        self.pending.waiting.retain(|_, waiting| {
            waiting.places.retain(|place| cursor.has_read(*place));
            !waiting.places.is_empty()
        });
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

    pub fn waiting_places(&self) -> impl Iterator<Item = Place> {
        self.pending.waiting.values().flat_map(|waiting| waiting.places.iter().copied())
    }

    /// Returns the records that can be merged at once. The others may come out of [`Replica::retry`].
    /// `was_checked` knows the digests of some records whose signatures were good. After an outage, writers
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
            let edit = edit.filter(|(_, edits)| !self.is_final(edits));
            let was_good =
                edit.as_ref().is_some_and(|(_, edits)| is_repeat(edits) && was_checked(&arrival.digest));
            checks.push((was_good, edit.is_some()));
            unchecked.extend(edit.filter(|_| !was_good).map(|(record, _)| record));
        }
        let are_signed = are_all_signed(&Topic::Board(self.group), &unchecked);
        let offers = arrivals.into_iter().zip(checks);
        offers
            .filter_map(|(arrival, (was_good, is_batched))| {
                self.offer_one(core, arrival, was_good || (is_batched && are_signed))
            })
            .collect()
    }

    fn offer_one<S: Store>(
        &mut self,
        core: &mut Core<S>,
        arrival: Arrival,
        is_signed: bool,
    ) -> Option<Accepted> {
        match Record::parse(&arrival.record).ok()? {
            Record::Authored(record) if record.header.kind == Kind::Edit => {
                let edits = edits_of(&record)?;
                let (stream, sequence) = (stream_of(&edits), edits.first.sequence);
                let next = self.next(&stream);
                if let Some(index) = self.pending.unechoed.iter().position(|(edit, _)| *edit == edits.first)
                    && record.is_signed_for(&Topic::Board(self.group))
                {
                    let (_, blob) = self.pending.unechoed.swap_remove(index);
                    self.spend(blob);
                }
                let is_fresh = edits.sequences().end > next;
                if self.is_final(&edits) || !(is_signed || record.is_signed_for(&Topic::Board(self.group))) {
                    return None;
                }
                match core.authority(self.group, &record.header) {
                    Authority::Never => return None,
                    Authority::Unknown => {
                        core.hear_of_epoch(self.group, record.header.epoch);
                        self.early = (core.epoch(self.group), self.early_bytes(core) + arrival.record.len());
                    }
                    Authority::Holds if is_fresh && sequence <= next => {
                        if let Some(opened) = self.open(core, &record, edits) {
                            return Some(self.accept(core, opened, arrival));
                        }
                    }
                    Authority::Holds | Authority::LostIn(_) => {}
                }
                self.hold((stream, sequence, arrival.digest), &arrival.record, arrival.place);
            }
            other if names_unknown_key(&other, &core.context.config.federation) => {
                self.hold((UNKNOWN_SIGNER, 0, arrival.digest), &arrival.record, arrival.place);
            }
            other => {
                let evidence = Evidence::in_record(other, self.group, &core.context.config.federation)?;
                self.hearsay.push(Hearsay { evidence, place: arrival.place, heard_at: core.context.now() });
            }
        }
        None
    }

    /// Accepts the waiting records whose predecessor, epoch, key, blob or evidence has arrived.
    pub fn retry<S: Store>(&mut self, core: &mut Core<S>, cursor: &Cursor) -> Vec<Accepted> {
        (self.is_blocked, self.lacks_blob) = (false, false);
        let (mut accepted, mut after) = (Vec::new(), Bound::Unbounded);
        while let Some((&key, waiting)) = self.pending.waiting.range((after, Bound::Unbounded)).next() {
            let (stream, sequence, digest) = key;
            let next = self.next(&stream);
            if sequence > next {
                after = Bound::Excluded(end_of(stream));
                continue;
            }
            after = Bound::Excluded(key);
            let Waiting { record: bytes, places } = waiting.clone();
            if stream == UNKNOWN_SIGNER {
                self.retry_evidence(core, cursor, &key, &bytes, &places);
                continue;
            }
            let Some((record, edits)) = parse_edit(&bytes).filter(|(_, edits)| !self.is_final(edits)) else {
                self.release(&key);
                continue;
            };
            if edits.sequences().end <= next {
                continue;
            }
            let counts = match core.authority(self.group, &record.header) {
                Authority::Holds => true,
                Authority::LostIn(epoch) => {
                    self.pending.evidence.vouches_for(cursor, &digest, &places, epoch)
                        || self.is_continued(core, stream)
                }
                Authority::Unknown => false,
                Authority::Never => {
                    self.release(&key);
                    false
                }
            };
            if counts && let Some(opened) = self.open(core, &record, edits) {
                accepted.extend(self.accept_waiting(core, &key, opened));
            }
        }
        accepted
    }

    /// Finds a doubtful record that a counting edit builds on, and returns its stream up to there.
    /// They stay waiting, so that the streams depend on the logs alone and are equal on every device.
    /// An edit may have been sent both alone and merged with later ones. The record that ends first is chosen.
    pub fn needed<S: Store>(
        &mut self,
        core: &mut Core<S>,
        is_needed: impl Fn(&[u8]) -> bool,
    ) -> Vec<Accepted> {
        let mut candidates: Vec<_> = self.pending.waiting.clone().into_iter().collect();
        candidates.sort_by_cached_key(|((stream, ..), waiting)| {
            (*stream, parse_edit(&waiting.record).map(|(_, edits)| edits.sequences().end))
        });
        let mut chain: Vec<Accepted> = Vec::new();
        for ((stream, sequence, digest), waiting) in candidates {
            chain.retain(|link| stream_of(&link.edits) == stream);
            let next = chain.last().map_or(self.next(&stream), |link| link.edits.sequences().end);
            if sequence <= next
                && let Some(&place) = waiting.places.last()
                && let Some((record, edits)) = parse_edit(&waiting.record)
                && edits.sequences().end > next
                && matches!(core.authority(self.group, &record.header), Authority::LostIn(_))
                && let Some(Opened { epoch, update, .. }) = self.open(core, &record, edits)
            {
                let ends_chain = is_needed(&update);
                let arrival = Arrival { record: waiting.record, digest, place };
                chain.push(Accepted { edits, epoch, update, arrival });
                if ends_chain {
                    return chain;
                }
            }
        }
        Vec::new()
    }

    /// Makes a stream's last merged record wait again, as it does on devices that never merged it.
    /// Any other stays merged, as does one that is in no log: the stream would have a hole for good.
    pub fn take_back(&mut self, digest: Hash, record: &[u8], place: Option<Place>) {
        let (Some((_, edits)), Some(place)) = (parse_edit(record), place) else { return };
        let (stream, sequence) = (stream_of(&edits), edits.first.sequence);
        if self.next(&stream) > edits.sequences().end {
            return;
        }
        match sequence.min(self.next(&stream)) {
            0 => self.streams.remove(&stream),
            next => self.streams.insert(stream, next),
        };
        self.changed_streams.insert(stream);
        self.hold((stream, sequence, digest), record, place);
    }

    /// The update of a record that was merged earlier, unless it came in a blob.
    pub fn open_inline<S: Store>(&self, core: &mut Core<S>, record: &Authored) -> Option<Bytes> {
        match self.payload(record, &core.content_key(self.group, record.header.epoch)?) {
            Some(Payload::Update(update)) => Some(unless_malformed(update)),
            Some(Payload::Blob(_)) => None,
            Some(Payload::Release(_)) | None => Some(Bytes::new()),
        }
    }

    /// Whether the stream's author may write again and has gone on with it, building on what is in doubt.
    fn is_continued<S: Store>(&self, core: &mut Core<S>, stream: StreamKey) -> bool {
        let last = self.pending.waiting.range((stream, 0, Hash::ZERO)..=end_of(stream)).next_back();
        let last = last.and_then(|(_, waiting)| parse_authored(&waiting.record));
        last.is_some_and(|record| core.authority(self.group, &record.header) == Authority::Holds)
    }

    fn retry_evidence<S: Store>(
        &mut self,
        core: &Core<S>,
        cursor: &Cursor,
        key: &WaitingKey,
        record: &[u8],
        places: &[Place],
    ) {
        let (record, federation) = (Record::parse(record).ok(), &core.context.config.federation);
        if record.as_ref().is_some_and(|record| names_unknown_key(record, federation)) {
            return;
        }
        self.release(key);
        if let Some(evidence) = record.and_then(|record| Evidence::in_record(record, self.group, federation))
        {
            let heard_at = core.context.now();
            self.hearsay.extend(places.iter().map(|&place| Hearsay {
                evidence: evidence.clone(),
                place,
                heard_at,
            }));
            self.admit_confirmed(cursor);
        }
    }

    /// Whether these edits are merged, and will stay so.
    fn is_final(&self, edits: &Edits) -> bool {
        let (stream, end) = (stream_of(edits), edits.sequences().end);
        end <= self.next(&stream) && self.recallable.get(&stream).is_none_or(|first| end <= *first)
    }

    fn payload(&self, record: &Authored, key: &ContentKey) -> Option<Payload> {
        decode(&unseal(&Topic::Board(self.group), record, key)?).ok()
    }

    /// `None` while the key or the blob is missing.
    fn open<S: Store>(&mut self, core: &mut Core<S>, record: &Authored, edits: Edits) -> Option<Opened> {
        let epoch = record.header.epoch;
        let key = core.content_key(self.group, epoch);
        self.is_blocked |= key.is_none();
        let (update, spends) = match self.payload(record, &key?) {
            None => (Bytes::new(), None),
            Some(Payload::Update(update)) => (update, None),
            Some(Payload::Release(blob)) => (Bytes::new(), Some(blob)),
            Some(Payload::Blob(blob)) => {
                match blob::request(&mut core.context, Topic::Blob(self.group, blob)) {
                    Availability::Stored(update) => (update.into(), Some(blob)),
                    absence => {
                        self.is_blocked |= matches!(absence, Availability::Fetching)
                            || core.authority(self.group, &record.header) == Authority::Holds;
                        self.lacks_blob |= matches!(absence, Availability::NotFound);
                        return None;
                    }
                }
            }
        };
        Some(Opened { edits, epoch, update: unless_malformed(update), spends })
    }

    fn accept<S: Store>(&mut self, core: &mut Core<S>, opened: Opened, arrival: Arrival) -> Accepted {
        let Opened { edits, epoch, update, spends } = opened;
        self.recallable.entry(stream_of(&edits)).or_insert(edits.first.sequence);
        let edits = edits.starting_at(self.next(&stream_of(&edits)));
        self.advance_stream(stream_of(&edits), edits.sequences().end);
        if let Some(blob) = spends {
            blob::delete(&mut core.context.rows, Topic::Blob(self.group, blob));
            self.spend(blob);
        }
        Accepted { edits, epoch, update, arrival }
    }

    fn accept_waiting<S: Store>(
        &mut self,
        core: &mut Core<S>,
        key: &WaitingKey,
        opened: Opened,
    ) -> Option<Accepted> {
        let Waiting { record, places } = self.release(key)?;
        let (&place, others) = places.split_last()?;
        others.iter().for_each(|other| self.hold(*key, &record, *other));
        Some(self.accept(core, opened, Arrival { record, digest: key.2, place }))
    }

    fn advance_stream(&mut self, stream: StreamKey, next: u64) {
        let known = self.streams.entry(stream).or_default();
        *known = next.max(*known);
        self.changed_streams.insert(stream);
    }

    fn hold(&mut self, key: WaitingKey, record: &[u8], place: Place) {
        let new = || Waiting { record: Bytes::copy_from_slice(record), places: Vec::new() };
        let places = &mut self.pending.waiting.entry(key).or_insert_with(new).places;
        if !places.contains(&place) {
            places.push(place);
            self.has_pending_changed = true;
        }
    }

    fn release(&mut self, key: &WaitingKey) -> Option<Waiting> {
        self.has_pending_changed = true;
        self.pending.waiting.remove(key)
    }
}

/// Every member skips such an update alike, and no app gets to see it.
fn unless_malformed(update: Bytes) -> Bytes {
    if outline::check(&update).is_ok() { update } else { Bytes::new() }
}

fn end_of(stream: StreamKey) -> WaitingKey {
    (stream, u64::MAX, Hash([u8::MAX; 32]))
}

fn parse_edit(record: &[u8]) -> Option<(Authored<'_>, Edits)> {
    let record = parse_authored(record)?;
    edits_of(&record).map(|edits| (record, edits))
}
