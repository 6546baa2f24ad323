//! A snapshot as a function of earlier ones, a prefix of the board's logs and an epoch.
//!
//! A *fold* reads that prefix into a replica of its own. Nothing else goes into it: not the device's board, its
//! outbox, evidence from later records or the order of reading. So whoever computes it again gets the same.

use std::collections::BTreeSet;

use bytes::Bytes;
use tessellate_wire::limits::MAX_RELEASES;
use tessellate_wire::log::{Head, Heads, LogId, Run, head_of};
use tessellate_wire::objection::Round;
use tessellate_wire::record::{Header, Inputs, Kind, SnapshotNotice};
use tessellate_wire::retired::{Retired, is_mark};
use tessellate_wire::{BlobId, BoardId, DeviceId, Set, Topic};

use super::content::Content;
use super::replica::{Accepted, Replica};
use super::rounds::notice_in;
use super::snapshot::Snapshot;
use super::undecided::updates_waiting_in;
use super::versions::prune_catalogue;
use crate::context::Core;
use crate::document::{self, outline};
use crate::reading::cursor::{Cursor, Relation};
use crate::reading::witnesses::Witnesses;
use crate::{BoardState, Store, merge_updates};

pub(super) struct Fold {
    board: BoardId,
    covers: Heads,
    pub cursor: Cursor,
    pub replica: Replica,
    updates: Vec<Bytes>,
    /// The authors of the edits that it has met, each with the epochs that it sealed them in.
    authors: Set<(DeviceId, u64)>,
    /// The blobs that the bases list as redundant, in their order, and those of them that their notices release.
    inherited: Vec<BlobId>,
    pub released: Set<BlobId>,
    pub base_blobs: Vec<BlobId>,
    pub base_round: Option<Round>,
    /// Those that the bases keep for no version.
    pub freed: Set<BlobId>,
    /// The longest list of its bases.
    retired: Retired,
    /// Whether it may come to more than a base: it has read more than notices, or that has left something open.
    pub has_news: bool,
    /// The size of the largest snapshot that a notice in the prefix names.
    pub largest_proposed: u64,
    /// Whether a base is from release 0.5 or earlier.
    pub has_copied_base: bool,
    /// Whether it checks a round that starts before anything that this device may read.
    pub starts_late: bool,
    /// If so, the updates of the records that it has merged.
    pub edits: Vec<Bytes>,
}

impl Fold {
    /// The device must have the epoch and the keys that `inputs` name.
    pub fn new(board: BoardId, inputs: &Inputs, mut covers: Heads) -> Fold {
        covers.sort_unstable_by_key(|(log, _)| *log);
        Fold {
            board,
            covers,
            cursor: Cursor::at(Heads::new(), true),
            replica: Replica::as_of(board, inputs.epoch, inputs.keys),
            updates: Vec::new(),
            authors: Set::default(),
            inherited: Vec::new(),
            released: Set::default(),
            base_blobs: Vec::new(),
            base_round: None,
            freed: Set::default(),
            retired: Retired::default(),
            has_news: false,
            largest_proposed: 0,
            has_copied_base: false,
            starts_late: false,
            edits: Vec::new(),
        }
    }

    /// Takes a snapshot in place of the records up to `reach`. Call it before reading any.
    pub fn add_base(&mut self, base: Snapshot, reach: &Heads, notice: &SnapshotNotice) {
        self.freed.extend(base.freed());
        self.base_blobs.push(notice.blob);
        self.base_round = self.base_round.max(Some(notice.round()));
        self.has_copied_base |= notice.inputs.is_none();
        let headers = base.pending.waiting_records().filter_map(|record| Header::of(record));
        self.authors.extend(headers.map(|header| (header.author, header.epoch)));
        self.inherited.extend(&base.pending.spent);
        self.released.extend(&notice.releases);
        self.has_news |= notice.releases.len() >= MAX_RELEASES || !base.pending.waiting.is_empty();
        self.replica.absorb(&base.streams, base.pending);
        self.replica.assemblies.absorb(base.fragments);
        self.add_update(base.state);
        self.cursor.skip_to(reach);
        // Fences name them.
        self.cursor.retire(base.retired.0.iter().copied().filter(is_mark));
        if base.retired.0.len() > self.retired.0.len() {
            self.retired = base.retired;
        }
        for (log, head) in self.covers.clone() {
            if self.cursor.relation(log, head) == Relation::Conflicts {
                self.start_again(log);
            }
        }
    }

    /// For a new snapshot. A relay's lie may have made the device forget a log that a base has retired.
    pub fn cover_forgotten(&mut self, reach: &Heads) {
        for &(log, head) in reach.iter().filter(|it| !is_mark(it) && !it.0.is_branch()) {
            if let Err(place) = self.covers.binary_search_by_key(&log, |(covered, _)| *covered) {
                self.covers.insert(place, (log, head));
            }
        }
    }

    /// Members skip a malformed one alike.
    pub fn add_update(&mut self, update: Bytes) {
        self.updates.extend(Some(update).filter(|update| outline::check(update).is_ok()));
    }

    /// Where it stands in each log of which it needs more.
    pub fn unread(&self) -> impl Iterator<Item = (LogId, Head)> {
        let heads = self.cursor.heads();
        let behind = self.covers.iter().filter(|(log, head)| !self.cursor.has_read((*log, head.position)));
        behind.map(move |(log, _)| (*log, head_of(&heads, *log)))
    }

    /// Takes what lies in the prefix and is new. Returns whether there was any.
    pub fn read<S: Store>(&mut self, core: &mut Core<S>, runs: &[Run]) -> bool {
        let mut arrivals = Vec::new();
        for run in runs {
            let end = head_of(&self.covers, run.log).position;
            if self.cursor.has_read((run.log, end)) || run.after.position >= end {
                continue;
            }
            let wanted = usize::try_from(end - run.after.position).unwrap_or(usize::MAX);
            let run = Run { records: run.records.split_at(wanted).0, ..*run };
            let is_at_base = self.cursor.unconfirmed().all(|(log, _)| log != run.log);
            if self.cursor.read(&Topic::Board(self.board), &run, &mut arrivals) == Err(Relation::Conflicts)
                && is_at_base
            {
                self.start_again(run.log);
            }
        }
        let has_helped = !arrivals.is_empty();
        arrivals.retain(|arrival| match Header::of(&arrival.record) {
            Some(header) if header.kind == Kind::Edit => {
                (self.authors.insert((header.author, header.epoch)), true).1
            }
            Some(header) if header.kind == Kind::Snapshot => {
                let bytes = notice_in(&arrival.record).map_or(0, |notice| notice.bytes);
                self.largest_proposed = self.largest_proposed.max(bytes);
                false
            }
            header => header.is_none_or(|header| matches!(header.kind, Kind::Objection | Kind::Disclosure)),
        });
        self.has_news |= !arrivals.is_empty();
        let accepted = self.replica.offer(core, arrivals, |_| false);
        self.take(accepted);
        has_helped
    }

    /// Whether it has read exactly the records that it is to cover.
    pub fn is_on_course(&self) -> bool {
        let mut heads = self.cursor.heads();
        heads.sort_unstable_by_key(|(log, _)| *log);
        heads == self.covers
    }

    /// Whether a writer whose edits it has met has lost the right since the fold's epoch. Only an honest author's
    /// word would then show that a majority held those in time.
    pub fn is_outdated<S: Store>(&self, core: &mut Core<S>) -> bool {
        self.authors.iter().any(|(author, epoch)| self.replica.is_outdated_on(core, *author, *epoch))
    }

    /// Call it once all is read. `None` while a key or a blob is missing, or a record is unreadable.
    pub fn finish<S: Store>(&mut self, core: &mut Core<S>) -> Option<Snapshot> {
        self.replica.locate_fences(&self.cursor);
        self.cursor.confirm(&[&self.covers], 1);
        self.replica.admit_confirmed(&self.cursor);
        let mut state = loop {
            self.merge_what_counts(core);
            if self.replica.is_blocked || self.replica.has_unreadable {
                return None;
            }
            let state = document::fold(&mut self.updates);
            if !self.drop_what_is_held(core, &state) {
                break state;
            }
        };
        self.replica.review_fragments(core, &self.cursor, false);
        let unjudged: Vec<_> = self.replica.waiting_places().collect();
        let mut pending = self.replica.pending.clone();
        pending.evidence.prune(&self.cursor, &unjudged);
        pending.spent = self.order_releases(&pending.spent);
        // No notice names what versions keep, so that must not drift out of the end of the list.
        let catalogue = prune_catalogue(&mut state, &pending.spent);
        pending.spent.sort_by_key(|blob| catalogue.keeps(blob));
        pending.sort();
        let mut streams: Vec<_> = self.replica.streams.clone().into_iter().collect();
        streams.sort_unstable();
        let mut retired = self.retired.clone();
        let mut named = retired.others(&self.covers);
        // A fence may yet have to name these.
        named.retain(|(log, _)| unjudged.iter().all(|(waiting, _)| waiting != log));
        // Relays may have other stories under those names.
        let branches: Vec<LogId> =
            self.covers.iter().map(|(log, _)| *log).filter(|log| log.is_branch()).collect();
        named.retain(|(log, _)| branches.iter().all(|branch| !branch.is_family_of(*log)));
        if named.len() > core.context.config.retire_after_logs {
            retired.add(named);
        }
        let fragments = self.replica.assemblies.all.clone();
        Some(Snapshot { covers: self.covers.clone(), streams, pending, state, retired, fragments })
    }

    /// Whether its result carries a removed writer's edits unmerged only because their fences lie beyond the prefix.
    /// It would pass for covering them, and give newcomers all that they have deleted.
    pub fn is_premature<S: Store, D>(
        &self,
        core: &mut Core<S>,
        result: &Snapshot,
        content: &Content<D>,
        cursor: &Cursor,
        witnesses: &Witnesses,
    ) -> bool {
        if self.replica.pending.waiting.is_empty() {
            return false;
        } else if content.replica.awaits_evidence(core, cursor, |epoch| witnesses.in_epoch(epoch)) {
            return true;
        }
        let carried = updates_waiting_in(core, self.board, &self.replica).into_iter().flatten();
        let carried = Vec::from_iter(carried);
        merge_updates(carried.iter().map(|update| &update[..]))
            .is_ok_and(|all| content.state.has_more_of(&all, &result.state))
    }

    /// A repeat that counts is merged like any record, since which copy is the repeat depends on the order of reading.
    fn merge_what_counts<S: Store>(&mut self, core: &mut Core<S>) {
        loop {
            let accepted = self.replica.retry(core, &self.cursor);
            let has_merged = !accepted.is_empty();
            self.take(accepted);
            if !(self.replica.sift_repeats(core, |_| false) || has_merged) {
                return;
            }
        }
    }

    /// A record that may not count need not be judged if `state` has its update anyway. Returns whether that lets
    /// a stream go on.
    fn drop_what_is_held<S: Store>(&mut self, core: &mut Core<S>, state: &Bytes) -> bool {
        let mut board = BoardState::default();
        if self.replica.pending.waiting.is_empty() || board.add(state.clone()).is_err() {
            return false;
        }
        let unchecked = self.replica.unchecked.iter();
        let held = unchecked.filter(|it| it.update.is_empty() || board.news_in(&it.update) == Ok(None));
        let held: Vec<_> = held.map(|unchecked| unchecked.digest).collect();
        if held.is_empty() {
            self.replica.forget_rivals();
            let accepted = self.replica.retry(core, &self.cursor);
            self.take(accepted);
            self.replica.sift_repeats(core, |updates| board.has_all(updates));
        }
        self.replica.settled.extend(&held);
        !held.is_empty()
    }

    /// A notice has room only for the end of the list. So what the last one has named goes to the front, and this
    /// one names the others. Nothing is taken out, since a relay may not have acted on that notice.
    fn order_releases(&self, spent: &[BlobId]) -> Vec<BlobId> {
        let mut unplaced: BTreeSet<BlobId> = spent.iter().copied().collect();
        let mut ordered: Vec<BlobId> =
            self.inherited.iter().copied().filter(|blob| unplaced.remove(blob)).collect();
        ordered.sort_by_key(|blob| !self.released.contains(blob));
        ordered.into_iter().chain(unplaced).collect()
    }

    fn take(&mut self, accepted: Vec<Accepted>) {
        // Nothing in the prefix is ever taken back.
        self.replica.recallable.clear();
        self.edits.extend(accepted.iter().filter(|_| self.starts_late).map(|it| it.update.clone()));
        self.updates.extend(accepted.into_iter().map(|it| it.update).filter(|update| !update.is_empty()));
    }

    /// A base has followed another story of this log.
    fn start_again(&mut self, log: LogId) {
        self.cursor.jump(log, Head::START);
        self.replica.forget_unread(&self.cursor);
    }
}
