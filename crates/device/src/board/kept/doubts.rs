//! Kept records that may not count: their author was removed, or the own relay lacks them.

use std::time::Duration;

use bytes::Bytes;
use tessellate_wire::{Hash, Map, Set, Time};

use super::{Kept, Merged};
use crate::Store;
use crate::board::evidence::Verdict;
use crate::board::replica::{Replica, StreamKey, stream_of};
use crate::board::timers::{COPY_WITHIN, FENCES_WITHIN};
use crate::context::Core;
use crate::membership::Authority;
use crate::reading::cursor::{Cursor, Place};
use crate::sealing::{edits_of, parse_authored};

/// A merged record that other members may never merge.
pub(in crate::board) struct Lost {
    pub digest: Hash,
    pub record: Bytes,
    pub place: Option<Place>,
    /// How far its stream counts without it.
    pub sequence: u64,
}

impl Kept {
    pub fn has_doubts(&self) -> bool {
        self.doubted_at.is_some() || self.has_orphans()
    }

    pub fn doubts_authors(&self) -> bool {
        self.doubted_at.is_some()
    }

    /// Call it on entering an epoch that revokes, before witnesses of that epoch confirm anything.
    pub fn review_authors<S: Store>(&mut self, core: &mut Core<S>) {
        for merged in &mut self.records {
            let authority =
                parse_authored(&merged.record).map(|record| core.authority(self.board.group, &record.header));
            if let Some(Authority::LostIn(epoch)) = authority
                && merged.lost_in.replace(epoch).is_none()
            {
                (self.doubted_at, self.is_doubt_old) = (Some(core.context.now()), false);
            }
        }
    }

    /// Drops the doubtful records that turn out to count. Returns when to give up on the rest.
    /// Only call it while the device has read all that its relay holds.
    pub fn weigh(&mut self, cursor: &Cursor, replica: &Replica, now: Time, is_synced: bool) -> Option<Time> {
        let evidence = &replica.pending.evidence;
        if self.doubted_at.is_some() {
            self.retain(|Merged { digest, place, lost_in, .. }, is_orphan| {
                is_orphan
                    || !lost_in.is_some_and(|epoch| {
                        evidence.judge(cursor, digest, place.as_slice(), epoch) == Verdict::Counts
                    })
            });
        }
        self.missed_at = self.has_orphans().then(|| self.missed_at.unwrap_or(now));
        let copied_by = self.missed_at.map(|since| since + COPY_WITHIN);
        // Evidence that has arrived needs a round of witnesses, which is slow when relays are busy.
        let patience = match replica.hearsay.is_empty() {
            true if self.is_doubt_old && is_synced => Duration::ZERO,
            true => FENCES_WITHIN,
            false => COPY_WITHIN,
        };
        self.doubted_at.map(|since| since + patience).into_iter().chain(copied_by).min()
    }

    /// For each stream of a removed writer, the records whose numbers a snapshot with these `streams` has merged.
    pub fn doubted_within(&self, streams: &Map<StreamKey, u64>) -> Vec<Vec<(Hash, Bytes)>> {
        let mut found = Map::<StreamKey, Vec<_>>::default();
        for merged in self.records.iter().filter(|merged| merged.lost_in.is_some()) {
            if let Some(edits) = parse_authored(&merged.record).and_then(|record| edits_of(&record))
                && streams.get(&stream_of(&edits)) >= Some(&edits.sequences().end)
            {
                found.entry(stream_of(&edits)).or_default().push((merged.digest, merged.record.clone()));
            }
        }
        found.into_values().collect()
    }

    /// Drops records that count, and that no relay will deliver again.
    pub fn forget(&mut self, digests: &Set<Hash>) {
        self.remove(digests);
        self.are_rows_outdated = true;
    }

    /// Starts their time anew, since they are still being handed in.
    pub fn wait_for_orphans(&mut self) {
        self.missed_at = None;
    }

    pub fn lost(&self, now: Time) -> Vec<Lost> {
        let are_orphans_lost = self.missed_at.is_some_and(|since| since + COPY_WITHIN <= now);
        let mut broken = Set::default();
        let lost = self.records.iter().filter(|merged| {
            if merged.lost_in.is_some() || (are_orphans_lost && self.orphans.contains_key(&merged.digest)) {
                broken.insert(merged.stream);
            }
            broken.contains(&merged.stream)
        });
        lost.map(|merged| Lost {
            digest: merged.digest,
            record: merged.record.clone(),
            place: merged.place.filter(|_| !self.orphans.contains_key(&merged.digest)),
            sequence: merged.sequence,
        })
        .collect()
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::RelayId;
    use tessellate_wire::log::{Head, LogId};

    use super::*;

    /// Otherwise it stays lost, and is published again without end.
    #[test]
    fn a_lost_record_is_given_up_although_an_earlier_one_of_its_stream_is_kept() {
        let (log, board) =
            (LogId { relay: RelayId::ALL[0], run: 1 }, tessellate_wire::GroupId([0; 32]).first_board());
        let cursor = Cursor::at(vec![(log, Head { position: 1, ..Head::START })], true);
        let mut kept = Kept::new(board);
        for position in [1, 2] {
            let digest = Hash([position; 32]);
            kept.add(&cursor, digest, Bytes::new(), Some((log, position.into())), 0);
        }
        let give_up_at = kept.weigh(&cursor, &Replica::new(board), Time(0), true).unwrap();
        let lost: Set<Hash> = kept.lost(give_up_at).into_iter().map(|lost| lost.digest).collect();
        assert_eq!(lost.len(), 1);

        kept.remove(&lost);
        assert_eq!(kept.weigh(&cursor, &Replica::new(board), give_up_at, true), None);
        assert_eq!(kept.places().collect::<Vec<_>>(), [(log, 1)]);
    }
}
