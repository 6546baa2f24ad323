//! The row that lists a board's snapshots, and what bounds it. Each notice reads and writes it whole.

use std::cell::OnceCell;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_storage::LogSpan;
use tessellate_wire::budget::Budget;
use tessellate_wire::codec::size_of;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::log::{Head, Heads, LogId, records_under};
use tessellate_wire::record::{Header, SnapshotNotice};
use tessellate_wire::retired::{Retired, is_mark};
use tessellate_wire::{BlobId, DeviceId, Hash, RelayId, RelaySet, Time};

use crate::owner::timers::REWRITE_BURST;

const MAX_UNCONFIRMED: usize = 16;
const MAX_UNCONFIRMED_BYTES: usize = 1 << 20;
/// Presented ones have their own room, since each keeps records from some users.
const MAX_PRESENTED: usize = 64;
/// Writers that do not hear of each other make one each, and the next includes them all.
const MAX_STANDING: usize = 8;
/// With those that are replaced, which go when their grace period ends.
const MAX_CONFIRMED: usize = 64;
const MAX_CONFIRMED_BYTES: usize = 2 << 20;
const MAX_RECORDS_FROM_VOUCHER: usize = 8;
/// A notice pays for writing a row of this size, and of so many times its own.
const PAID_BYTES: usize = 8 << 10;
const PAID_TIMES: usize = 16;
const UNPAID_BYTES_PER_S: u64 = 8 << 20;

/// A board's snapshots, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct Snapshots(pub Vec<Snapshot>);

#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub notice: SnapshotNotice,
    /// The notice as each device signed it.
    pub records: Vec<Bytes>,
    /// Those of them that could write when this node saw their notice, with each record's digest.
    pub signers: Vec<(DeviceId, Hash)>,
    pub is_confirmed: bool,
    /// Peers that call it confirmed. Two will do when its signers have left the group since.
    pub vouchers: RelaySet,
    /// What the mark in its notice stands for, if that is known.
    #[serde(skip)]
    pub retired: Option<Arc<Retired>>,
    /// Its list will never come, since peers have replaced it and freed its blob.
    #[serde(skip)]
    pub is_freed: bool,
    /// Its proposal [presents](super::presented) it.
    #[serde(skip)]
    pub is_presented: bool,
    /// It is only presented, and its blob is freed or about to be.
    #[serde(skip)]
    pub is_spent: bool,
    /// The joining of the first users for whom it counts as older, since it has served to [lift](super::embargoes) their embargo.
    #[serde(skip)]
    pub precedes: Option<u64>,
    #[serde(skip)]
    sorted_covers: OnceCell<Heads>,
}

/// How fast small notices may make this node write large rows. Each peer's have their own, as have those in logs.
#[derive(Default)]
pub struct Rewrites([Budget; RELAYS + 1]);

impl Rewrites {
    pub fn admit(&mut self, teller: Option<RelayId>, notice: &[u8], row: &Snapshots, now: Time) -> bool {
        let unpaid = size_of(row).saturating_sub(PAID_BYTES + PAID_TIMES * notice.len());
        let budget = &mut self.0[teller.map_or(RELAYS, RelayId::index)];
        unpaid == 0 || budget.try_spend(now, unpaid as u64, UNPAID_BYTES_PER_S, REWRITE_BURST).is_ok()
    }
}

impl Snapshots {
    /// Returns where the notice's snapshot is, which is added if need be.
    pub fn place_of(&mut self, notice: SnapshotNotice) -> usize {
        self.0.iter().position(|snapshot| snapshot.notice == notice).unwrap_or_else(|| {
            let (records, signers, is_confirmed, vouchers, retired, is_freed, sorted_covers) =
                Default::default();
            self.0.push(Snapshot {
                notice,
                records,
                signers,
                is_confirmed,
                vouchers,
                retired,
                is_freed,
                is_presented: false,
                is_spent: false,
                precedes: None,
                sorted_covers,
            });
            self.0.len() - 1
        })
    }

    /// The confirmed ones that no other confirmed one includes.
    pub fn standing(&self) -> impl Iterator<Item = &Snapshot> {
        self.confirmed().filter(|snapshot| !self.is_replaced(snapshot))
    }

    /// Whether some of these logs' records lie only under snapshots that a later round has left behind.
    pub fn leave_some_to_void(&self, logs: &[LogSpan]) -> bool {
        let (mut void, sound): (Vec<_>, Vec<_>) = self.standing().partition(|one| one.is_void_among(&self.0));
        void.extend(self.presented(logs).into_iter().filter(|one| one.is_void_among(&self.0)));
        logs.iter().any(|span| {
            let reach = |all: &[&Snapshot]| all.iter().map(|one| one.head_of(span.log).position).max();
            reach(&void).min(Some(span.head.position)) > reach(&sound)
        })
    }

    pub fn is_replaced(&self, snapshot: &Snapshot) -> bool {
        self.confirmed().rev().any(|other| other.replaces(snapshot))
    }

    /// Returns where the snapshot then is, if there is room to confirm it.
    ///
    /// Only trims empty the list. They wait for this node to catch up, and that can take a snapshot that a peer tells of.
    /// So such a one ousts the newest of those that it replaces. A later trim frees their blobs as orphans.
    pub fn make_room_to_confirm(&mut self, mut place: usize, is_from_peer: bool) -> Option<usize> {
        if self.standing().filter(|standing| !self.0[place].replaces(standing)).count() >= MAX_STANDING {
            return None;
        }
        while self.confirmed().count() >= MAX_CONFIRMED
            || self.confirmed().map(size_of).sum::<usize>() >= MAX_CONFIRMED_BYTES
        {
            let is_spent = |old: &Snapshot| is_from_peer && old.is_confirmed && self.0[place].replaces(old);
            let spent = self.0.iter().rposition(is_spent)?;
            self.0.remove(spent);
            place -= usize::from(spent < place);
        }
        Some(place)
    }

    /// Forgets unconfirmed ones while there are too many. Returns the blobs that a trim would have freed.
    pub fn make_room(&mut self) -> Vec<BlobId> {
        [self.limit_unconfirmed(false, MAX_UNCONFIRMED), self.limit_unconfirmed(true, MAX_PRESENTED)].concat()
    }

    fn limit_unconfirmed(&mut self, are_presented: bool, most: usize) -> Vec<BlobId> {
        let mut freed = Vec::new();
        loop {
            let unconfirmed = || {
                self.0
                    .iter()
                    .enumerate()
                    .filter(|(_, one)| !one.is_confirmed && one.is_presented == are_presented)
            };
            let is_crowded = unconfirmed().count() > most
                || unconfirmed().skip(1).map(|(_, one)| size_of(one)).sum::<usize>() > MAX_UNCONFIRMED_BYTES;
            let Some((oldest, _)) = unconfirmed().nth(are_presented.into()).filter(|_| is_crowded) else {
                return freed;
            };
            let is_spent = |one: &Snapshot| match are_presented {
                true => self.follows_another(one) && (self.is_presented_anew(one) || self.is_replaced(one)),
                false => !one.signers.is_empty() && self.is_replaced(one),
            };
            let spent = unconfirmed().find(|(_, one)| is_spent(one)).map(|(index, _)| index);
            let blob = self.0.remove(spent.unwrap_or(oldest)).notice.blob;
            freed.extend(spent.map(|_| blob).filter(|_| self.0.iter().all(|kept| kept.notice.blob != blob)));
        }
    }

    fn confirmed(&self) -> impl DoubleEndedIterator<Item = &Snapshot> {
        self.0.iter().filter(|snapshot| snapshot.is_confirmed)
    }
}

impl Snapshot {
    /// Readers need the one that confirms it. So each voucher adds room, and a liar's cannot crowd that out.
    /// Returns whether the record is new.
    pub fn keep_record(&mut self, bytes: &[u8]) -> bool {
        let room = self.signers.len() + self.vouchers.len() * MAX_RECORDS_FROM_VOUCHER;
        let is_kept = self.records.len() < room && self.records.iter().all(|known| known != bytes);
        self.records.extend(is_kept.then(|| Bytes::copy_from_slice(bytes)));
        is_kept
    }

    /// A writer checks a snapshot by reading on from it, so the records that follow it must still be there.
    pub fn may_be_confirmed(&self, logs: &[LogSpan]) -> bool {
        let is_readable =
            |span: &LogSpan| span.log.is_branch() || span.base.position <= self.head_of(span.log).position;
        !self.is_confirmed && !self.signers.is_empty() && logs.iter().all(is_readable)
    }

    /// Whether a confirmed round has left it behind.
    pub fn is_void_among<'a>(&self, others: impl IntoIterator<Item = &'a Snapshot>) -> bool {
        let (number, records) = (self.notice.round().number, records_under(&self.notice.covers));
        others.into_iter().any(|later| later.is_confirmed && later.notice.round().voids(number, records))
    }

    /// Of two with the same contents, every relay keeps the same one. None undoes a later round.
    pub fn replaces(&self, other: &Snapshot) -> bool {
        let [(round, blob), (other_round, other_blob)] =
            [self, other].map(|one| (one.notice.round().number, one.notice.blob));
        !std::ptr::eq(self, other)
            && !self.is_freed
            && round >= other_round
            && self.includes(other)
            && ((round, blob) > (other_round, other_blob) || other.is_freed || !other.includes(self))
    }

    /// One that has merged a large edit frees its blob, and so stays beside any that still awaits that.
    pub fn includes(&self, inner: &Snapshot) -> bool {
        let is_covered = |(log, head): &(LogId, Head)| {
            let outer = self.head_of(*log);
            outer.position > head.position || outer == *head
        };
        let mut newly_awaited = self.notice.awaits.difference(&inner.notice.awaits);
        // Two that have raced have different marks for the same logs.
        let needs_mark = inner.retired.is_none() && !inner.is_freed;
        inner.covers().iter().filter(|head| needs_mark || !is_mark(head)).all(is_covered)
            && newly_awaited.all(|(log, position)| inner.head_of(*log).position < *position)
    }

    /// Those who have joined since get nothing that it covers. It is the one in which it was computed, unless a lift says otherwise.
    pub fn epoch(&self) -> u64 {
        let signed_in =
            || self.records.iter().filter_map(|record| Header::of(record)).map(|header| header.epoch).min();
        let epoch = self.notice.inputs.as_ref().map(|inputs| inputs.epoch).or_else(signed_in).unwrap_or(0);
        self.precedes.map_or(epoch, |joined| epoch.min(joined.saturating_sub(1)))
    }

    /// In order, and with the retired logs.
    pub fn covers(&self) -> &Heads {
        self.sorted_covers.get_or_init(|| {
            let mut covers = self.retired.as_ref().map(|retired| retired.heads()).unwrap_or_default();
            covers.extend(self.notice.covers.iter().rev().copied());
            covers.into_iter().collect()
        })
    }

    pub fn lies_under(&self, heads: &Heads) -> bool {
        let logs = self.covers().iter().filter(|head| !is_mark(head));
        logs.map(|(_, head)| head.position).fold(0, u64::saturating_add) <= records_under(heads)
    }

    pub fn head_of(&self, log: LogId) -> Head {
        let covers = self.covers();
        let found = covers.get(covers.partition_point(|(id, _)| *id < log));
        found.filter(|(id, _)| *id == log).map_or(Head::START, |(_, head)| *head)
    }
}
