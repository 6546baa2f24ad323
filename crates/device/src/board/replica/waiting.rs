//! Records that are read and not merged: when their turn comes, and when a merged one must wait again.

use std::ops::Bound;

use bytes::Bytes;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::limits::WITH_ONE_SIGNER;
use tessellate_wire::log::LogId;
use tessellate_wire::record::{Authored, Record};
use tessellate_wire::{BlobId, BoardId, Hash, RelaySet, Topic};

use super::opening::Opened;
use super::{
    Accepted, Pending, Replica, StreamKey, UNKNOWN_SIGNER, Unchecked, Waiting, WaitingKey, parse_edit,
    stream_of,
};
use crate::board::evidence::{Evidence, Hearsay, Verdict, names_unknown_key};
use crate::board::kept::Lost;
use crate::context::Core;
use crate::membership::Authority;
use crate::reading::cursor::{Arrival, Cursor, Place};
use crate::reading::renaming::Renaming;
use crate::sealing::parse_authored;
use crate::{EditId, Edits, Store};

impl Pending {
    /// Those that merged edits have come in or released, whether or not their records have been read.
    pub fn named_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.spent.iter().copied().chain(self.unechoed.iter().map(|(_, blob)| *blob))
    }

    pub fn rename(&mut self, renaming: &Renaming) {
        let places = self.waiting.values_mut().flat_map(|waiting| &mut waiting.places);
        places.for_each(|(log, _)| renaming.apply(log));
        self.evidence.rename(renaming);
    }

    /// For a snapshot's. `homes` gives the logs in which each of its stories goes on, and `None` for a mark.
    /// A story that is not followed has none: other records lie under its name, which other fences cover.
    pub fn relocate(&mut self, homes: impl Fn(LogId) -> Option<Vec<LogId>>) {
        let moved =
            |&(story, position): &Place| homes(story).into_iter().flatten().map(move |log| (log, position));
        self.waiting.retain(|_, waiting| {
            waiting.places = waiting.places.iter().flat_map(moved).collect();
            !waiting.places.is_empty()
        });
        self.evidence.relocate(|story| homes(story).unwrap_or(vec![story]));
    }

    /// Leaves no trace of the order in which records were read.
    pub fn sort(&mut self) {
        self.waiting.values_mut().for_each(|waiting| waiting.places.sort_unstable());
        self.evidence.sort();
    }

    /// Whether a merged edit has made the blob redundant.
    pub fn has_spent(&self, blob: BlobId) -> bool {
        self.spent.contains(&blob) || self.unechoed.iter().any(|(_, spent)| *spent == blob)
    }

    pub fn all_spent(&self) -> tessellate_wire::Set<BlobId> {
        self.spent.iter().chain(self.unechoed.iter().map(|(_, blob)| blob)).copied().collect()
    }

    /// Whether each waiting record is the one that its key names, and signed. A snapshot's are checked nowhere else.
    pub fn is_genuine(&self, board: BoardId) -> bool {
        let topic = Topic::Board(board);
        self.waiting.iter().all(|((stream, sequence, digest), Waiting { record, .. })| {
            let is_as_named = |(record, edits): (Authored, Edits)| {
                (stream_of(&edits), edits.first.sequence) == (*stream, *sequence)
                    && record.is_signed_for(&topic)
            };
            Record::digest(&topic, record) == *digest
                && (*stream == UNKNOWN_SIGNER || parse_edit(record).is_some_and(is_as_named))
        })
    }

    /// The logs in which an edit waits at a place that another reader has passed without meeting it. The two have read
    /// different stories under those names. `next` says how much of a stream the other has merged.
    pub fn logs_that_differ(
        &self,
        other: &Pending,
        has_read: impl Fn(Place) -> bool,
        next: impl Fn(&StreamKey) -> u64,
    ) -> Vec<LogId> {
        let unmet = self.waiting.iter().filter(|(key @ (stream, sequence, _), _)| {
            *stream != UNKNOWN_SIGNER && *sequence >= next(stream) && !other.waiting.contains_key(key)
        });
        unmet.flat_map(|(_, it)| &it.places).filter(|place| has_read(**place)).map(|place| place.0).collect()
    }

    pub fn has_waiting(&self, digest: &Hash) -> bool {
        self.waiting.keys().any(|(.., waiting)| waiting == digest)
    }

    pub fn waiting_records(&self) -> impl Iterator<Item = &Bytes> {
        self.waiting.values().map(|waiting| &waiting.record)
    }

    /// A record that is left with no place goes too. It waits again once it is read.
    pub fn keep_places(&mut self, is_kept: impl Fn(Place) -> bool) {
        self.waiting.retain(|_, waiting| {
            waiting.places.retain(|place| is_kept(*place));
            !waiting.places.is_empty()
        });
    }
}

impl Replica {
    /// Accepts the waiting records whose predecessor, epoch, key, blob or evidence has arrived.
    pub fn retry<S: Store>(&mut self, core: &mut Core<S>, cursor: &Cursor) -> Vec<Accepted> {
        (self.is_blocked, self.lacks_blob, self.is_fetching_blob) = (false, false, false);
        (self.has_unreadable, self.awaits_features) = (false, false);
        self.stopped.clear();
        self.unchecked.clear();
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
            let Some((record, edits)) = parse_edit(&bytes) else {
                self.release(&key);
                continue;
            };
            if edits.sequences().end <= next && !self.rivals.contains(&digest) {
                if self.is_final(&edits) {
                    self.repeats.extend(places.last().map(|&place| Arrival { record: bytes, digest, place }));
                    self.is_sifting_due = true;
                }
                continue;
            }
            let verdict = match self.authority(core, &record.header) {
                Authority::Holds => Verdict::Counts,
                Authority::LostIn(epoch) => self.judge(core, cursor, &key, &places, epoch),
                Authority::Unknown => Verdict::Waits,
                Authority::Never => {
                    self.release(&key);
                    Verdict::Waits
                }
            };
            if verdict != Verdict::Waits
                && let Some(opened) = self.open(core, &record, edits)
            {
                match verdict {
                    Verdict::CountsByName(fenced) if !self.settled.contains(&digest) => {
                        self.unchecked.push(Unchecked { digest, fenced, update: opened.update })
                    }
                    _ => accepted.extend(self.accept_waiting(core, &key, opened)),
                }
            }
        }
        accepted
    }

    /// Whether a removed writer's record may be about to count: too few relays have been heard since they learned of
    /// the removal, or the evidence for it has yet to be confirmed. `witnessed` gives the witnesses from an epoch on.
    pub fn awaits_evidence<S: Store>(
        &self,
        core: &mut Core<S>,
        cursor: &Cursor,
        witnessed: impl Fn(u64) -> RelaySet,
    ) -> bool {
        let mut all_evidence = None;
        self.pending.waiting.iter().any(|((stream, sequence, digest), Waiting { record, places })| {
            let next = self.next(stream);
            if *sequence <= next
                && let Some((record, edits)) = parse_edit(record)
                && edits.sequences().end > next
                && let Authority::LostIn(epoch) = self.authority(core, &record.header)
            {
                let evidence = all_evidence.get_or_insert_with(|| self.evidence_with_hearsay());
                // If it was saved, its origin has published a pledge with its fence, and so has one of any four relays.
                let heard: RelaySet =
                    witnessed(epoch).iter().chain(self.pending.evidence.fenced_since(epoch)).collect();
                witnessed(epoch).len() < MAJORITY
                    || (heard.len() < WITH_ONE_SIGNER
                        && !places.iter().all(|(log, _)| heard.contains(log.relay)))
                    || (evidence.may_vouch_for(cursor, digest, places, epoch)
                        && self.pending.evidence.judge(cursor, digest, places, epoch) == Verdict::Waits)
            } else {
                false
            }
        })
    }

    /// Whether a record waits for an epoch that the device is still fetching. It gives up on one that never comes.
    pub fn awaits_epoch<S: Store>(&self, core: &Core<S>) -> bool {
        let mut records = self.pending.waiting.values().filter_map(|waiting| parse_authored(&waiting.record));
        !core.membership.is_current(self.board.group)
            && records.any(|record| Some(record.header.epoch) > core.epoch(self.board.group))
    }

    /// Finds a doubtful record that a counting edit builds on, and returns its stream up to there.
    /// They stay waiting, so that the streams depend on the logs alone and are equal on every device.
    /// An edit may have been sent both alone and merged with later ones. The record that ends first is chosen.
    pub fn needed<S: Store>(
        &mut self,
        core: &mut Core<S>,
        is_needed: impl Fn(&Edits, &[u8]) -> bool,
    ) -> Vec<Accepted> {
        let mut candidates: Vec<_> = self.pending.waiting.clone().into_iter().collect();
        candidates.sort_by_cached_key(|((stream, ..), waiting)| {
            (*stream, parse_edit(&waiting.record).map(|(_, edits)| edits.sequences().end))
        });
        let (mut chain, mut scratch) = (Vec::<Accepted>::new(), self.assemblies.clone());
        for ((stream, sequence, digest), waiting) in candidates {
            chain.retain(|link| stream_of(&link.edits) == stream);
            let next = chain.last().map_or(self.next(&stream), |link| link.edits.sequences().end);
            if sequence <= next
                && let Some(&place) = waiting.places.last()
                && let Some((record, edits)) = parse_edit(&waiting.record)
                && edits.sequences().end > next
                && matches!(self.authority(core, &record.header), Authority::LostIn(_))
                && let Some(opened) = self.open(core, &record, edits)
            {
                let opened = opened.assemble_in(&mut scratch);
                let (is_partial, Opened { epoch, update, .. }) = (opened.is_partial(), opened);
                let ends_chain = is_needed(&edits, &update);
                let arrival = Arrival { record: waiting.record, digest, place };
                chain.push(Accepted { edits, epoch, update, is_partial, arrival });
                if ends_chain {
                    return chain;
                }
            }
        }
        Vec::new()
    }

    /// Makes a stream's last merged record wait again, as it does on devices that never merged it.
    /// Any other stays merged, as does one that is in no log: the stream would have a hole for good.
    pub fn take_back<S: Store>(&mut self, core: &mut Core<S>, lost: &Lost) {
        let (Some((_, edits)), Some(place)) = (parse_edit(&lost.record), lost.place) else { return };
        let stream = stream_of(&edits);
        if self.next(&stream) > edits.sequences().end || lost.sequence >= edits.sequences().end {
            return;
        }
        match lost.sequence.min(self.next(&stream)) {
            0 => self.streams.remove(&stream),
            next => self.streams.insert(stream, next),
        };
        self.changed_streams.insert(stream);
        self.hold((stream, edits.first.sequence, lost.digest), &lost.record, place);
        self.unspend(core, &lost.record);
    }

    /// Drops what lies beyond a cursor that has stepped back. Those places may yet hold other records.
    pub fn forget_unread(&mut self, cursor: &Cursor) {
        self.hearsay.retain(|hearsay| cursor.has_read(hearsay.place));
        self.repeats.retain(|repeat| cursor.has_read(repeat.place));
        self.has_pending_changed |= !self.pending.waiting.is_empty();
        self.pending.keep_places(|place| cursor.has_read(place));
    }

    pub fn rename(&mut self, renaming: &Renaming) {
        self.pending.rename(renaming);
        self.endings.rename(renaming);
        self.repeats.iter_mut().for_each(|repeat| renaming.apply(&mut repeat.place.0));
        for hearsay in &mut self.hearsay {
            renaming.apply(&mut hearsay.place.0);
            hearsay.evidence.rename(renaming);
        }
        self.has_pending_changed = true;
    }

    pub fn waiting_places(&self) -> impl Iterator<Item = Place> {
        self.pending.waiting.values().flat_map(|waiting| waiting.places.iter().copied())
    }

    /// Whether a record of the stream waits although its turn has come.
    pub fn is_held_up(&self, stream: &StreamKey) -> bool {
        let mut waiting = self.pending.waiting.range((*stream, 0, Hash::ZERO)..=end_of(*stream));
        waiting.next().is_some_and(|((_, sequence, _), _)| *sequence <= self.next(stream))
    }

    pub fn has_held_up(&self) -> bool {
        self.pending.waiting.keys().any(|(stream, ..)| self.is_held_up(stream))
    }

    /// Whether a waiting record begins with this edit.
    pub(super) fn is_waiting(&self, EditId { author, stream, sequence }: EditId) -> bool {
        let key = |digest| ((author, stream), sequence, digest);
        self.pending.waiting.range(key(Hash::ZERO)..=key(Hash([u8::MAX; 32]))).next().is_some()
    }

    pub(super) fn hold(&mut self, key: WaitingKey, record: &[u8], place: Place) {
        let new = || Waiting { record: Bytes::copy_from_slice(record), places: Vec::new() };
        let places = &mut self.pending.waiting.entry(key).or_insert_with(new).places;
        if !places.contains(&place) {
            places.push(place);
            self.has_pending_changed = true;
        }
    }

    pub(super) fn evidence_with_hearsay(&self) -> Evidence {
        let mut evidence = self.pending.evidence.clone();
        self.hearsay.iter().for_each(|hearsay| evidence.absorb(hearsay.evidence.clone()));
        evidence
    }

    fn retry_evidence<S: Store>(
        &mut self,
        core: &mut Core<S>,
        cursor: &Cursor,
        key: &WaitingKey,
        bytes: &[u8],
        places: &[Place],
    ) {
        let record = Record::parse(bytes).ok();
        if record.is_none() && self.note_later_kind(core, bytes) {
            return;
        }
        let federation = &core.context.config.federation;
        if record.as_ref().is_some_and(|record| names_unknown_key(record, self.known_keys(core))) {
            return;
        }
        self.release(key);
        if let Some(evidence) = record.and_then(|record| Evidence::in_record(record, self.board, federation))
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

    fn accept_waiting<S: Store>(
        &mut self,
        core: &mut Core<S>,
        key: &WaitingKey,
        opened: Opened,
    ) -> Option<Accepted> {
        let Waiting { record, places } = self.release(key)?;
        let (&place, others) = places.split_last()?;
        others.iter().for_each(|other| self.hold(*key, &record, *other));
        let accepted = self.accept(core, opened, Arrival { record, digest: key.2, place });
        others.iter().for_each(|other| self.endings.note_copy(&key.2, *other));
        Some(accepted)
    }

    pub(super) fn release(&mut self, key: &WaitingKey) -> Option<Waiting> {
        self.pending.waiting.remove(key).inspect(|_| self.has_pending_changed = true)
    }
}

pub(super) fn end_of(stream: StreamKey) -> WaitingKey {
    (stream, u64::MAX, Hash([u8::MAX; 32]))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tessellate_wire::record::{Header, Kind};
    use tessellate_wire::{DeviceId, RelayId, Rng, SecretKey, StreamId};

    use super::*;

    #[test]
    fn a_snapshot_cannot_carry_other_bytes_under_a_waiting_records_name() {
        let (board, rng) = (tessellate_wire::GroupId([0; 32]).first_board(), &mut Rng::seed_from_u64(1));
        let (topic, [author, forger]) = (Topic::Board(board), [(); 2].map(|()| SecretKey::generate(rng)));
        let stream = (DeviceId(author.public().0), StreamId([0; 8]));
        let header = Header { kind: Kind::Edit, epoch: 1, author: stream.0, stream: stream.1, sequence: 5 };
        let [real, other, forged] = [(1, &author), (2, &author), (1, &forger)]
            .map(|(text, key)| Record::author(&topic, header, &[1, text], key));
        let is_genuine = |named: &[u8], carried: &[u8]| {
            let (mut replica, place) = (Replica::new(board), (LogId { relay: RelayId::ALL[0], run: 1 }, 1));
            replica.hold((stream, 5, Record::digest(&topic, named)), carried, place);
            replica.pending.is_genuine(board)
        };
        assert!(is_genuine(&real, &real));
        assert!(!is_genuine(&real, &other) && !is_genuine(&forged, &forged));
    }
}
