//! What shows that a record counts although its author has since lost the right to write.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_wire::federation::KeyCounts;
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::log::LogId;
use tessellate_wire::record::{Fence, Record};
use tessellate_wire::{BoardId, Federation, Hash, RelayId, RelaySet, Time, encode};

use crate::reading::cursor::{Cursor, Place, Relation};
use crate::reading::renaming::Renaming;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Evidence {
    fences: Vec<(RelayId, Fence)>,
    /// Digests of records with receipts from enough relays.
    proved: BTreeSet<Hash>,
    /// For a fenced head, the logs in which the device found that hash. A relay that tells two stories
    /// has them held under different names at different relays.
    found_in: BTreeMap<Hash, Vec<LogId>>,
}

/// Evidence that too few relays are known to hold. The own relay may have shown it to nobody else, or may
/// lose it, so it counts for nothing yet. It is not stored, since it lies beyond the stored cursor.
pub(super) struct Hearsay {
    pub evidence: Evidence,
    pub place: Place,
    pub heard_at: Time,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    Waits,
    Counts,
    /// It rests on a fence that came after the hash at this place was forgotten. If that is false, members
    /// that could check it do not count the record.
    CountsByName(Place),
}

/// A fenced head that a record lies under.
struct Cover {
    relay: RelayId,
    end: Place,
    /// By its hash, and not only by its log's name.
    is_checked: bool,
}

/// Whether a relay signed the record with a key that is later than the known ones.
pub(super) fn names_unknown_key(record: &Record, known: KeyCounts) -> bool {
    let is_unknown = |relay: RelayId, key: u16| u32::from(key) >= known[relay.index()];
    match record {
        Record::Authored(_) | Record::Cut(_) | Record::Endorsement(_) => false,
        Record::Fence(fence) => is_unknown(fence.relay, fence.key),
        Record::Proof(proof) => proof.receipts.iter().any(|receipt| is_unknown(receipt.relay, receipt.key)),
        Record::Pledge(pledge) => {
            is_unknown(pledge.taken.relay, pledge.taken.key)
                || is_unknown(pledge.receipt.relay, pledge.receipt.key)
        }
    }
}

impl Evidence {
    /// What the record shows, if its signatures are good.
    pub fn in_record(record: Record, board: BoardId, federation: &Federation) -> Option<Evidence> {
        let (fences, proved) = match record {
            Record::Fence(fence) if fence.statement.board == board && fence.is_valid(federation) => {
                (vec![(fence.relay, fence.statement)], Vec::new())
            }
            Record::Proof(proof) => (Vec::new(), proof.saved_digests(federation)),
            Record::Pledge(pledge) => (Vec::new(), pledge.accepted_digests(federation)),
            Record::Fence(_) | Record::Authored(_) | Record::Cut(_) | Record::Endorsement(_) => return None,
        };
        Some(Evidence { fences, proved: proved.into_iter().collect(), found_in: BTreeMap::new() })
    }

    pub fn absorb(&mut self, other: Evidence) {
        for fence in other.fences {
            if !self.fences.contains(&fence) {
                self.fences.push(fence);
            }
        }
        self.proved.extend(other.proved);
        other.found_in.into_iter().for_each(|(hash, logs)| _ = self.found_in.entry(hash).or_insert(logs));
    }

    /// Notes where the fenced heads lie, while the cursor still has the hashes. Returns whether that is news.
    pub fn locate(&mut self, cursor: &Cursor) -> bool {
        let mut is_news = false;
        for &(name, head) in self.fences.iter().flat_map(|(_, fence)| &fence.heads) {
            let known = self.found_in.get(&head.hash);
            let still =
                known.into_iter().flatten().filter(|log| cursor.relation(**log, head) == Relation::Confirmed);
            let mut logs: Vec<LogId> = still.copied().chain(cursor.logs_with(head)).collect();
            logs.sort_unstable();
            let is_checked = known.is_some()
                || matches!(cursor.relation(name, head), Relation::Read | Relation::Conflicts);
            if (is_checked || !logs.is_empty()) && known != Some(&logs) {
                self.found_in.insert(head.hash, logs);
                is_news = true;
            }
        }
        is_news
    }

    /// Undoes [`Evidence::locate`] where it relied on these places.
    pub fn forget_found(&mut self, is_unproven: impl Fn(Place) -> bool) {
        for (name, head) in self.fences.iter().flat_map(|(_, fence)| &fence.heads) {
            let logs = self.found_in.get(&head.hash).map_or(&[][..], Vec::as_slice);
            if logs.iter().chain([name]).any(|log| is_unproven((*log, head.position))) {
                self.found_in.remove(&head.hash);
            }
        }
    }

    /// These logs now hold a snapshot's stories, which may be others than were read under their names.
    pub fn take_found_from(&mut self, snapshot: &Evidence, is_replaced: impl Fn(LogId) -> bool) {
        for (hash, logs) in &mut self.found_in {
            logs.retain(|log| !is_replaced(*log));
            logs.extend(snapshot.found_in.get(hash).into_iter().flatten().filter(|log| is_replaced(**log)));
        }
    }

    pub fn rename(&mut self, renaming: &Renaming) {
        self.found_in.values_mut().flatten().for_each(|log| renaming.apply(log));
    }

    pub fn relocate(&mut self, homes: impl Fn(LogId) -> Vec<LogId>) {
        self.found_in.values_mut().for_each(|logs| *logs = logs.iter().copied().flat_map(&homes).collect());
    }

    /// Whether two relays held the record before they knew of the epoch `lost_in`, or signed for it.
    /// A fenced head counts once it is confirmed, since a liar may fence a story that it shows to one device.
    pub fn judge(&self, cursor: &Cursor, digest: &Hash, places: &[Place], lost_in: u64) -> Verdict {
        if self.proved.contains(digest) {
            return Verdict::Counts;
        }
        let covers = || self.covers(cursor, places, lost_in).filter(|cover| cursor.is_confirmed(cover.end));
        let checked: RelaySet = covers().filter(|cover| cover.is_checked).map(|cover| cover.relay).collect();
        let relays = covers().map(|cover| cover.relay).collect::<RelaySet>().len();
        if relays < SAVED_RELAYS {
            return Verdict::Waits;
        }
        // No number of names is enough, since honest relays may have fenced another story under the same one.
        let unchecked = covers().find(|cover| !checked.contains(cover.relay) && checked.len() < SAVED_RELAYS);
        unchecked.map_or(Verdict::Counts, |cover| Verdict::CountsByName(cover.end))
    }

    /// Whether the record counts if witnesses confirm all that is read.
    pub fn may_vouch_for(&self, cursor: &Cursor, digest: &Hash, places: &[Place], lost_in: u64) -> bool {
        self.count_vouchers(cursor, digest, places, lost_in) >= SAVED_RELAYS
    }

    /// How many relays are known to have held the record in time, confirmed or not.
    pub fn count_vouchers(&self, cursor: &Cursor, digest: &Hash, places: &[Place], lost_in: u64) -> usize {
        let relays: RelaySet = self.covers(cursor, places, lost_in).map(|cover| cover.relay).collect();
        relays.len().max(if self.proved.contains(digest) { SAVED_RELAYS } else { 0 })
    }

    /// The relays with a fence of this epoch or a later one.
    pub fn fenced_since(&self, epoch: u64) -> impl Iterator<Item = RelayId> {
        self.fences.iter().filter(move |(_, fence)| fence.epoch >= epoch).map(|(relay, _)| *relay)
    }

    /// Those of them whose fence has nothing under it that is unread or unconfirmed.
    pub fn exhausted_since(&self, cursor: &Cursor, epoch: u64) -> impl Iterator<Item = RelayId> {
        let is_read =
            |fence: &Fence| fence.heads.iter().all(|(log, head)| cursor.is_confirmed((*log, head.position)));
        self.fences.iter().filter(move |(_, it)| it.epoch >= epoch && is_read(it)).map(|(relay, _)| *relay)
    }

    pub fn has_unconfirmed_heads(&self, cursor: &Cursor) -> bool {
        let mut heads = self.fences.iter().flat_map(|(_, fence)| &fence.heads);
        heads.any(|(_, head)| cursor.logs_with(*head).any(|log| !cursor.is_confirmed((log, head.position))))
    }

    /// Drops the fences that can only matter to records which are read and judged already.
    /// Folds prune at different heads and must agree on what is left, so no later record may make a fence matter again.
    pub fn prune(&mut self, read: &Cursor, unjudged: &[Place]) {
        self.fences.retain(|(_, fence)| {
            fence.heads.iter().any(|&(log, head)| {
                let found = self.found_in.get(&head.hash).map_or(&[][..], Vec::as_slice);
                let may_lead_to_head = |other: LogId| {
                    other == log
                        || found.contains(&other)
                        || read.relation(other, head) == Relation::Read
                        || (found.is_empty() && other.is_kin_of(log))
                };
                !read.is_confirmed((log, head.position))
                    || unjudged.iter().any(|place| place.1 <= head.position && may_lead_to_head(place.0))
            })
        });
        let heads = self.fences.iter().flat_map(|(_, fence)| &fence.heads);
        let hashes: BTreeSet<Hash> = heads.map(|(_, head)| head.hash).collect();
        self.found_in.retain(|hash, _| hashes.contains(hash));
    }

    pub fn sort(&mut self) {
        self.fences.sort_by_cached_key(encode);
    }

    #[cfg(feature = "faults")]
    pub fn make_up_proof(&mut self, digest: Hash) {
        self.proved.insert(digest);
    }

    fn covers(&self, cursor: &Cursor, places: &[Place], lost_in: u64) -> impl Iterator<Item = Cover> {
        let in_time = self.fences.iter().filter(move |(_, fence)| fence.epoch <= lost_in);
        let heads = in_time.flat_map(|(relay, fence)| fence.heads.iter().map(move |held| (*relay, *held)));
        heads.flat_map(move |(relay, (name, head))| {
            places.iter().filter(move |place| place.1 <= head.position).filter_map(move |&(log, _)| {
                let is_checked = match (cursor.relation(log, head), self.found_in.get(&head.hash)) {
                    (Relation::Read, _) => true,
                    (Relation::Confirmed, Some(logs)) if logs.contains(&log) => true,
                    (Relation::Confirmed, None) if name == log => false,
                    _ => return None,
                };
                Some(Cover { relay, end: (log, head.position), is_checked })
            })
        })
    }
}
