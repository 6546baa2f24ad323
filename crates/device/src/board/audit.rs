//! Checking another device's snapshot before relays trim what it covers.
//!
//! The device plays the newcomer: it starts from the snapshot, reads the records after it, and confirms
//! only if that leads to the board that it holds itself.

use bytes::Bytes;
use tessellate_wire::log::Run;
use tessellate_wire::record::SnapshotNotice;
use tessellate_wire::{BlobId, StreamId, Time, Topic};

use super::content::Content;
use super::evidence::Evidence;
use super::replica::{Replica, stream_of};
use super::snapshot::{Fetched, Purpose, Snapshot};
use super::timers::MATCH_WITHIN;
use crate::context::Core;
use crate::document::Comparison;
use crate::outbox::Outbox;
use crate::reading::cursor::{Arrival, Cursor};
use crate::reading::feed::Feed;
use crate::reading::witnesses::Witnesses;
use crate::{BoardState, Document, Showing, Store};

pub(super) struct Audit {
    pub notice: SnapshotNotice,
    /// Own edits from this one on were made after the snapshot, so it cannot owe them.
    first_later_edit: Option<(StreamId, u64)>,
    newcomer: Option<Newcomer>,
}

struct Newcomer {
    feed: Feed,
    replica: Replica,
    /// What the snapshot itself has.
    evidence: Evidence,
    updates: Vec<Bytes>,
    has_matched: bool,
    unreleased: Vec<BlobId>,
    expiry: Time,
}

pub(super) enum Finding {
    Pending,
    /// It matches, but a majority has yet to show that it holds the covered records.
    NeedsWitnesses,
    /// It may still lack that these blobs are redundant, since release 0.4 passed over some removals.
    Sound(Vec<BlobId>),
    /// It is not confirmed, and the next one would be no better unless this update is published.
    Lacks(Vec<u8>),
    Unsound,
}

impl Audit {
    pub fn new(notice: SnapshotNotice, first_later_edit: Option<(StreamId, u64)>) -> Audit {
        Audit { notice, first_later_edit, newcomer: None }
    }

    /// The newcomer's cursor, while it is behind `own`.
    pub fn lagging_cursor(&self, own: &Cursor) -> Option<&Cursor> {
        let newcomer = self.newcomer.as_ref().filter(|newcomer| !newcomer.has_matched)?;
        (newcomer.feed.cursor.distance_to(&own.heads()) > 0).then_some(&newcomer.feed.cursor)
    }

    pub fn handle_run<S: Store>(&mut self, core: &mut Core<S>, run: &Run) {
        self.read(core, |feed| feed.handle_run(run.clone()));
    }

    /// Returns whether the page took the newcomer any further.
    pub fn handle_page<S: Store>(&mut self, core: &mut Core<S>, runs: &[Run]) -> bool {
        self.read(core, |feed| feed.handle_page(runs).0)
    }

    fn read<S: Store>(&mut self, core: &mut Core<S>, take: impl FnOnce(&mut Feed) -> Vec<Arrival>) -> bool {
        let Some(newcomer) = self.newcomer.as_mut().filter(|newcomer| !newcomer.has_matched) else {
            return false;
        };
        let arrivals = take(&mut newcomer.feed);
        let has_helped = !arrivals.is_empty();
        newcomer.updates.extend(
            newcomer.replica.offer(core, arrivals, |_| false).into_iter().map(|accepted| accepted.update),
        );
        has_helped
    }

    pub fn advance<S: Store, D: Document>(
        &mut self,
        core: &mut Core<S>,
        outbox: &Outbox,
        own: &Content<D>,
        cursor: &Cursor,
        witnesses: &Witnesses,
    ) -> Finding {
        match own.showing() {
            Showing::All => {}
            Showing::Behind => return Finding::Pending,
            Showing::Failed => return Finding::Unsound,
        }
        let newcomer = match &mut self.newcomer {
            Some(newcomer) => newcomer,
            // Edits go first. A check would share the line with their blobs, and then fetch those again.
            None if own.replica.is_fetching_blob => return Finding::Pending,
            None if witnesses.wants_everyone => return Finding::Pending,
            None => match Snapshot::fetch(core, own.board, &self.notice, Purpose::Check) {
                Fetched::Ready(snapshot)
                    if self.notice.releases.iter().all(|blob| snapshot.pending.spent.contains(blob)) =>
                {
                    let (mut replica, evidence) =
                        (Replica::new(own.board), snapshot.pending.evidence.clone());
                    replica.absorb(&snapshot.streams, snapshot.pending);
                    if replica.awaited_places(core) != self.notice.awaits
                        || own.replica.awaits_blob(core, &replica, cursor, witnesses)
                    {
                        return Finding::Unsound;
                    }
                    let feed = Feed::new(Topic::Board(own.board), Cursor::at(snapshot.covers, true));
                    let updates = vec![snapshot.state];
                    let expiry = core.context.now() + MATCH_WITHIN;
                    self.newcomer.insert(Newcomer {
                        feed,
                        replica,
                        evidence,
                        updates,
                        has_matched: false,
                        unreleased: Vec::new(),
                        expiry,
                    })
                }
                Fetched::NotYet => return Finding::Pending,
                Fetched::Ready(_) | Fetched::Unusable => return Finding::Unsound,
            },
        };
        if newcomer.feed.has_conflicted || core.context.is_due(Topic::Board(own.board), newcomer.expiry) {
            return Finding::Unsound;
        }
        if !newcomer.has_matched {
            newcomer.replica.locate_fences(&newcomer.feed.cursor);
            newcomer.feed.cursor.confirm(&[&cursor.confirmed()], 1);
            newcomer.replica.admit_confirmed(cursor);
            let mut accepted = newcomer.replica.retry(core, &newcomer.feed.cursor);
            // Merging a mere repeat changes nothing.
            if newcomer.replica.sift_repeats(core, |_| false) {
                accepted.extend(newcomer.replica.retry(core, &newcomer.feed.cursor));
            }
            newcomer.updates.extend(accepted.into_iter().map(|accepted| accepted.update));
            // Viewers that start from it would wait for a writer that cannot check that fence either.
            if !newcomer.replica.unchecked.is_empty() {
                return Finding::Unsound;
            }
            for (edits, update, _) in outbox.own_edits(own.board) {
                let (stream, sequence) = (edits.first.stream, edits.first.sequence);
                let is_later =
                    self.first_later_edit.is_some_and(|first| first.0 == stream && first.1 <= sequence);
                if is_later && newcomer.replica.next(&stream_of(&edits)) == sequence {
                    newcomer.replica.note_own(&edits);
                    newcomer.updates.push(update.clone());
                }
            }
            if !own.is_final() || !newcomer.is_level_with(own, cursor) {
                return Finding::Pending;
            }
            // The snapshot's author may have had it confirmed sooner.
            if !own.replica.hearsay.is_empty() && !newcomer.has_evidence_of(own, cursor) {
                return Finding::NeedsWitnesses;
            }
            let mut theirs = BoardState::default();
            let mut updates =
                std::mem::take(&mut newcomer.updates).into_iter().filter(|update| !update.is_empty());
            if !updates.all(|update| theirs.add(update).is_ok()) || !newcomer.has_evidence_of(own, cursor) {
                return Finding::Unsound;
            }
            match own.state.compare(&theirs) {
                Comparison::Same => {
                    let spent = own.replica.pending.spent.iter().copied();
                    newcomer.unreleased =
                        spent.filter(|blob| !newcomer.replica.pending.has_spent(*blob)).collect();
                    newcomer.has_matched = true;
                }
                Comparison::Lacks(update) if !own.kept.has_doubts() && !own.is_tainted => {
                    return Finding::Lacks(update);
                }
                Comparison::Lacks(_) | Comparison::Differs => return Finding::Unsound,
            }
        }
        let is_confirmed =
            self.notice.covers.iter().all(|(log, head)| cursor.is_confirmed((*log, head.position)));
        if is_confirmed && !own.kept.has_doubts() {
            Finding::Sound(std::mem::take(&mut newcomer.unreleased))
        } else {
            Finding::NeedsWitnesses
        }
    }
}

impl Newcomer {
    /// Equal chain hashes here also show that the snapshot's cursor lies on the device's own logs.
    fn is_level_with<D>(&self, own: &Content<D>, cursor: &Cursor) -> bool {
        let (ours, theirs) = (cursor.heads(), self.feed.cursor.heads());
        let (own, other) = (&own.replica, &self.replica);
        ours.len() == theirs.len()
            && ours.iter().all(|head| theirs.contains(head))
            && own.streams == other.streams
            && own.pending.waiting.keys().all(|key| other.pending.waiting.contains_key(key))
            && other.pending.spent.iter().all(|blob| own.pending.spent.contains(blob))
    }

    /// With less, newcomers would leave out a removed writer's edit that counts. With more, they alone could count one.
    fn has_evidence_of<D>(&self, own: &Content<D>, cursor: &Cursor) -> bool {
        let mut needed = own.replica.pending.evidence.clone();
        needed.locate(cursor);
        let is_borne_out = needed.bears_out(&self.evidence);
        needed.prune(&Cursor::at(cursor.heads(), false), &own.replica.waiting_places().collect::<Vec<_>>());
        is_borne_out && self.replica.pending.evidence.includes(&needed)
    }
}
