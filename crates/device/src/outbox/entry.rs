//! One thing that waits to be saved, and the record that carries it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_group::SealStamp;
use tessellate_wire::device::Stub;
use tessellate_wire::limits::{SAVED_RELAYS, SETTLED_RELAYS};
use tessellate_wire::receipt::SavedProof;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{BlobId, Hash, RelayId, RelaySet, StreamId, Time, Topic, encode};

use crate::context::{Context, Core};
use crate::fragment::Fragment;
use crate::link::Link;
use crate::membership::ContentKey;
use crate::rows::{Table, Ticket, or_default};
use crate::sealing::{Payload, stamp_of};
use crate::{EditId, Edits, Store};

static NO_UPDATE: Bytes = Bytes::new();

/// The outbox holds plaintext, so that each attempt can be sealed in the newest epoch.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Cargo {
    /// A `blob` without an update is an attachment that is released. With one, it is a large edit that release 0.5
    /// or earlier has left, whose record only points to the blob.
    Edits { edits: Edits, update: Bytes, blob: Option<BlobId> },
    /// An attachment's has no `data`: that is in the attachment's own row.
    Chunk {
        stream: StreamId,
        index: u64,
        count: u64,
        data: Bytes,
        /// Sealed before the data, to bind that to the blob's id. Empty in an upload that release 0.4 began.
        #[serde(deserialize_with = "or_default")]
        path: Bytes,
    },
    /// Signed already, and sent as it is.
    Record(Bytes),
    Fragment {
        number: EditId,
        fragment: Fragment,
        /// The device's epoch when the edit was made.
        made_in: u64,
        /// The last fragment has the whole update, since the others leave the outbox before it.
        update: Bytes,
    },
    /// Takes the place of the fragments of a large edit that were left when it was [replaced](super::condensing).
    Abandon { numbers: Edits, root: Hash },
}

impl Cargo {
    /// The numbers that its record takes in an own stream.
    pub(super) fn numbers(&self) -> Option<Edits> {
        match *self {
            Cargo::Edits { edits: numbers, .. } | Cargo::Abandon { numbers, .. } => Some(numbers),
            Cargo::Fragment { number, .. } => Some(Edits { first: number, count: 1 }),
            Cargo::Chunk { .. } | Cargo::Record(_) => None,
        }
    }

    /// The first edit that it holds, or the one that it is part of.
    pub(super) fn first_edit(&self) -> Option<EditId> {
        match self {
            Cargo::Fragment { number, fragment, .. } => Some(fragment.edit(*number)?.numbers.last()),
            _ => self.edits().map(|(edits, _)| edits.first),
        }
    }

    /// The edits that it holds or completes, and their update.
    pub(super) fn edits(&self) -> Option<(Edits, &Bytes)> {
        match self {
            Cargo::Fragment { fragment, .. } if !fragment.is_last() => None,
            Cargo::Edits { update, .. } | Cargo::Fragment { update, .. } => Some((self.numbers()?, update)),
            Cargo::Abandon { numbers, .. } => Some((Edits { first: numbers.last(), count: 1 }, &NO_UPDATE)),
            Cargo::Chunk { .. } | Cargo::Record(_) => None,
        }
    }
}

pub(super) struct Entry {
    /// The numbers of its rows. Edits that were merged have several.
    pub rows: Range<u64>,
    pub cargo: Cargo,
    /// Of a record that is sent as it is. Each of thousands may be looked for among the others.
    pub verbatim_digest: Option<Hash>,
    pub ticket: Ticket,
    pub parcel: Option<Parcel>,
    /// When it was sent, or the link last made headway with it.
    pub sent_at: Time,
    /// The number of the submission that last carried it.
    pub submission: u64,
    /// From two relays. It stays set when the entry is sealed anew.
    pub has_receipts: bool,
    /// The relays that have signed for it, however it was sealed. That outlasts a restart once it has its receipts.
    pub holders: RelaySet,
    /// Whether it has rows for its holders and stamp.
    pub has_holder_rows: bool,
    /// Of a record that has been sent, for after a restart. Relays recognise only the same bytes.
    pub stamp: Option<SealStamp>,
    /// The relays that were the own one while the record had that stamp.
    pub offered_to: RelaySet,
    /// For edits, those receipts. Other members need them if this device is removed.
    pub proof: Option<Arc<SavedProof>>,
    /// No later than the epoch of the record that the proof is for.
    pub saved_in: u64,
}

/// What is stored for each of an entry's rows, once it has been sent.
#[derive(Serialize, Deserialize)]
pub(super) struct HolderRow {
    pub holders: RelaySet,
    pub stamp: Option<SealStamp>,
    #[serde(deserialize_with = "or_default")]
    pub offered_to: RelaySet,
}

/// An entry as it was last sealed. Retries in the same epoch repeat it, so late receipts still count.
pub(super) struct Parcel {
    pub epoch: u64,
    /// Empty once it is [shed](Entry::shed).
    pub record: Bytes,
    pub stub: Stub,
    pub digest: Hash,
    pub signers: RelaySet,
    /// The own relay should have it, so it is [recalled](super::recall) and not sent.
    pub is_delivered: bool,
}

impl Entry {
    pub fn new(topic: &Topic, row: u64, cargo: Cargo, ticket: Ticket) -> Entry {
        Entry {
            rows: row..row + 1,
            verbatim_digest: match &cargo {
                Cargo::Record(record) => Some(Record::digest(topic, record)),
                _ => None,
            },
            cargo,
            ticket,
            parcel: None,
            sent_at: Time(0),
            submission: 0,
            has_receipts: false,
            holders: RelaySet::default(),
            has_holder_rows: false,
            stamp: None,
            offered_to: RelaySet::default(),
            proof: None,
            saved_in: 0,
        }
    }

    pub fn numbers(&self) -> Option<Edits> {
        self.cargo.numbers()
    }

    pub fn edits(&self) -> Option<Edits> {
        self.cargo.edits().map(|(edits, _)| edits)
    }

    pub fn has_edit(&self, edit: EditId) -> bool {
        self.edits().is_some_and(|edits| edits.contains(edit))
    }

    /// A light board's edit has no ticket. Edits that were merged have the last one's.
    pub fn may_be_stored(&self) -> bool {
        self.ticket > 0 || self.rows.end > self.rows.start + 1
    }

    pub fn is_verbatim(&self) -> bool {
        matches!(self.cargo, Cargo::Record(_))
    }

    pub fn is_chunk(&self) -> bool {
        matches!(self.cargo, Cargo::Chunk { .. })
    }

    /// Whether it is part of something large, which is worth some trouble not to send twice.
    pub fn is_bulk(&self) -> bool {
        matches!(self.cargo, Cargo::Chunk { .. } | Cargo::Fragment { .. })
    }

    pub fn is_in_attachment(&self) -> bool {
        matches!(&self.cargo, Cargo::Chunk { data, .. } if data.is_empty())
    }

    pub fn is_proof(&self) -> bool {
        matches!(&self.cargo, Cargo::Record(record) if matches!(Record::parse(record), Ok(Record::Proof(_))))
    }

    /// Another's, which is being handed in.
    pub fn is_signed_chunk(&self) -> bool {
        matches!(&self.cargo, Cargo::Record(record) if Header::of(record).is_some_and(|it| it.kind == Kind::Chunk))
    }

    /// Nothing builds on an empty edit, and a marker has no other in its stream.
    pub fn is_marker(&self) -> bool {
        matches!(&self.cargo, Cargo::Edits { edits, update, blob: None } if update.is_empty() && edits.first.sequence == 0)
    }

    pub fn is_delivered(&self) -> bool {
        self.parcel.as_ref().is_some_and(|parcel| parcel.is_delivered)
    }

    pub fn is_settled(&self) -> bool {
        self.parcel.as_ref().is_some_and(|parcel| parcel.signers.len() >= SETTLED_RELAYS)
    }

    /// Whether sending it gains nothing: it is saved, the own relay has signed, and no third relay can. On a full
    /// network the third receipt can wait. So it must in a full group, where the record would only be refused, and all
    /// behind it.
    pub fn can_rest(&self, link: &Link, is_group_full: bool) -> bool {
        self.has_receipts
            && (is_group_full || link.is_congested() || !self.has_new_signer_in_reach(link))
            && link.relay().is_some_and(|relay| self.holders.contains(relay))
    }

    /// Even one of only two relays in reach is worth a resend, since the other may have lost its copy.
    /// Three are, even if each has signed for some copy.
    pub fn has_new_signer_in_reach(&self, link: &Link) -> bool {
        let storing = link.storing_relays();
        storing.len() >= SETTLED_RELAYS
            || storing.len() == SAVED_RELAYS && storing.iter().any(|relay| !self.holders.contains(relay))
    }

    /// Frees the sealed bytes of an attachment's saved chunk, which its row and stamp give again. A third receipt may
    /// be long in coming.
    pub fn shed(&mut self) {
        if self.is_in_attachment() && self.has_receipts {
            self.parcel.iter_mut().for_each(|parcel| parcel.record = Bytes::new());
        }
    }

    pub fn record_bytes(&self) -> usize {
        self.parcel.as_ref().map_or(0, |parcel| parcel.record.len())
    }

    /// Relays keep a record whose receipts the device does not stay for, and would keep it again if sealed anew.
    /// A small edit is worth the row only if its receipts cannot come.
    pub fn store_stamp<S: Store>(&mut self, context: &mut Context<S>, topic: Topic) {
        let is_stranded =
            context.link.is_alone() && self.may_be_stored() && !self.is_verbatim() && !self.has_receipts;
        let parcel = self.parcel.as_ref().filter(|_| self.is_bulk() || is_stranded);
        let stamp = parcel.and_then(|parcel| stamp_of(&parcel.record));
        let earlier = self.offered_to.iter().filter(|_| stamp == self.stamp);
        let offered_to = earlier.chain(context.link.relay().filter(|_| !self.is_bulk())).collect();
        if stamp.is_some() && (stamp, offered_to) != (self.stamp, self.offered_to) {
            (self.stamp, self.offered_to) = (stamp, offered_to);
            self.store_holders(context, topic);
        }
    }

    /// The stamp, if this relay may hold the record. Any other is better served by a merged backlog.
    pub fn stamp_at(&self, relay: Option<RelayId>) -> Option<SealStamp> {
        self.stamp.filter(|_| relay.is_some_and(|relay| self.offered_to.contains(relay)))
    }

    pub fn store_holders<S: Store>(&mut self, context: &mut Context<S>, topic: Topic) {
        let holders = if self.has_receipts { self.holders } else { RelaySet::default() };
        let value = HolderRow { holders, stamp: self.stamp, offered_to: self.offered_to };
        for row in self.rows.clone() {
            context.rows.put(Table::Holders.numbered(topic, row), &value);
        }
        self.has_holder_rows = true;
    }

    /// A fresh parcel, unless the last one will do. Only verbatim records can do without a `key`.
    pub fn repack<S: Store>(
        &self,
        core: &mut Core<S>,
        topic: &Topic,
        key: Option<&(u64, ContentKey)>,
    ) -> Option<Parcel> {
        let epoch = key.filter(|_| !self.is_verbatim()).map_or(0, |(epoch, _)| *epoch);
        if self.parcel.as_ref().is_some_and(|parcel| parcel.epoch == epoch && !parcel.record.is_empty()) {
            return None;
        }
        let author = core.id;
        let header = |kind, stream, sequence| Header { kind, epoch, author, stream, sequence };
        let seal = |core: &mut Core<S>, header: Header, count: u64, plaintext: &[u8]| {
            let key = &key?.1;
            let same =
                self.stamp.and_then(|stamp| core.seal_again(topic, header, count, plaintext, key, stamp));
            Some(same.unwrap_or_else(|| core.seal(topic, header, count, plaintext, key)))
        };
        let record = match &self.cargo {
            Cargo::Record(record) => record.clone(),
            Cargo::Edits { edits: Edits { first, count }, update, blob } => {
                let payload = encode(&match *blob {
                    None => Payload::Update(update.clone()),
                    Some(blob) if update.is_empty() => Payload::Release(blob),
                    Some(blob) => Payload::Blob(blob),
                });
                seal(core, header(Kind::Edit, first.stream, first.sequence), *count, &payload)?
            }
            Cargo::Fragment { number, fragment, .. } => {
                let payload = encode(&Payload::Fragment(fragment.clone()));
                seal(core, header(Kind::Edit, number.stream, number.sequence), 1, &payload)?
            }
            Cargo::Abandon { numbers: Edits { first, count }, root } => seal(
                core,
                header(Kind::Edit, first.stream, first.sequence),
                *count,
                &encode(&Payload::Abandon(*root)),
            )?,
            Cargo::Chunk { stream, index, count, data, path } => {
                let rows = &core.context.rows;
                let stored = || rows.get_bytes(&crate::blob::chunk_key(rows, *topic, *index));
                let Some(data) = Some(data.clone()).filter(|data| !data.is_empty()).or_else(stored) else {
                    // No relay has it yet.
                    rows.report_damage();
                    return None;
                };
                seal(core, header(Kind::Chunk, *stream, *index), *count, &[&path[..], &data].concat())?
            }
        };
        let digest = Record::digest(topic, &record);
        let same = self.parcel.as_ref().filter(|parcel| parcel.digest == digest);
        Some(Parcel {
            epoch,
            digest,
            stub: Stub::of(&digest, &record),
            record,
            signers: same.map(|parcel| parcel.signers).unwrap_or_default(),
            is_delivered: false,
        })
    }
}
