//! An open board's state and document, and the records on their way into them.

use std::collections::VecDeque;

use bytes::Bytes;
use rand::RngExt;
use tessellate_wire::record::Kind;
use tessellate_wire::{BlobId, BoardId, Hash, Map, Set, Time, Topic};

use super::dispute::Dispute;
use super::echoes::Echoes;
use super::interim;
use super::journal::Journal;
use super::kept::Kept;
use super::lost_premises;
use super::premises::Premises;
use super::replica::{Accepted, Replica, StreamKey, Unchecked, stream_of};
use super::residue::{Residue, leaves_residue};
use super::rounds::Footing;
use crate::context::{Core, Errand, Standing};
use crate::document::published::Published;
use crate::document::{Added, Catalogue, add_all};
use crate::fragment::LargeEdit;
use crate::membership::Authority;
use crate::outbox::Outbox;
use crate::reading::cursor::{Arrival, Cursor};
use crate::reading::feed::Feed;
use crate::rows::Table;
use crate::sealing::{edits_of, parse_authored};
use crate::{BoardState, Document, EditId, Edits, Event, Showing, Store, blob, merge_updates};

/// During backfill, updates that would only wait inside the document are gathered up to this much.
const GATHER_BYTES: usize = 16 << 20;

pub(super) struct Content<D> {
    pub board: BoardId,
    pub state: BoardState,
    /// What the document shows in place of `state`, while that is read afresh.
    pub interim: Option<BoardState>,
    /// The board is about to be read afresh, though it is not tainted.
    pub is_rebuild_due: bool,
    pub document: D,
    pub replica: Replica,
    pub kept: Kept,
    /// The kept records that only a standby has brought, and whether each leaves a residue.
    pub bridged: Map<Hash, bool>,
    pub premises: Premises,
    /// A rebuild forgets it, since a copy may then have been refused or lost.
    published: Published,
    pub hand_in_at: Option<Time>,
    pub echoes: Echoes,
    pub residue: Residue,
    pub dispute: Option<Dispute>,
    pub footing: Footing,
    /// The document holds edits that no other member will merge.
    pub is_tainted: bool,
    /// The app had its reset as the interim board began, and needs another only if the reading differs from that.
    pub has_shed: bool,
    /// How far snapshots have taken it since it was opened.
    pub skipped: Cursor,
    /// The latest few of those snapshots.
    pub loaded: VecDeque<BlobId>,
    /// Otherwise it may have yet to read that the board keeps history.
    pub is_caught_up: bool,
    /// The document failed on an update. As part of a whole state, that could keep it from showing anything.
    has_broken_document: bool,
    pub holds_lost_edits: bool,
    /// See [`lost_premises`].
    pub has_lost_premises: bool,
    /// Whatever is still in doubt will stay so.
    has_given_up: bool,
    journal: Journal,
    /// The last own edit that was unsaved when the state was marked.
    last_before_mark: Option<EditId>,
    unapplied: Vec<(Edits, u64, Bytes)>,
    unapplied_bytes: usize,
    /// What is shown is stored in the same turn, since a device that is removed could not read it again.
    is_checkpoint_due: bool,
    /// Whether anything has arrived since doubtful records were last searched for a missing dependency.
    may_need_doubtful: bool,
    /// Doubtful records that were merged for that reason.
    borrowed: Set<(EditId, u64)>,
    /// How far a viewer had read when it borrowed a record of several edits, with nothing else in doubt.
    borrowed_at: Option<Progress>,
    /// How far it had read when it last looked for the updates of unchecked records in the document.
    unchecked_at: Option<(Progress, usize)>,
}

/// Changes whenever reading the board afresh might give another result.
#[derive(PartialEq)]
struct Progress {
    epoch: Option<u64>,
    merged: u64,
    waiting: usize,
}

impl<D: Document> Content<D> {
    pub fn load<S: Store>(
        core: &mut Core<S>,
        outbox: &Outbox,
        board: BoardId,
        document: D,
    ) -> (Content<D>, Cursor) {
        let (mut interim, mut document) = (interim::load(&core.context.rows, board), document);
        let is_broken = interim.as_mut().is_some_and(|interim| !fill(&mut document, interim));
        let (mut content, cursor) = Content::load_behind(core, outbox, board, document, interim);
        content.has_broken_document |= is_broken;
        (content, cursor)
    }

    /// The document shows `interim`, or is empty.
    fn load_behind<S: Store>(
        core: &mut Core<S>,
        outbox: &Outbox,
        board: BoardId,
        document: D,
        interim: Option<BoardState>,
    ) -> (Content<D>, Cursor) {
        let left_out = core.context.rows.left_out();
        let is_tainted = interim::is_marked(&core.context.rows, board);
        let stored = Journal::load(&core.context.rows, board).map(|mut stored| {
            let resumes = stored.2.assemblies.has_unfinished();
            (Kept::load(core, board, &mut stored.1, resumes), stored)
        });
        let Some((kept, (journal, cursor, replica, mut updates))) =
            stored.filter(|_| core.context.rows.left_out() == left_out)
        else {
            tracing::warn!(?board, "the stored board is damaged, and will be fetched again");
            Journal::erase(&mut core.context.rows, board);
            if outbox.held_back(board).is_some() {
                core.context.rows.put(lost_premises::key(board), &());
            }
            return Content::load_behind(core, outbox, board, document, interim);
        };
        let echoes = Echoes::load(&core.context.rows, core.id, board);
        let mut content = Content {
            board,
            state: BoardState::default(),
            interim,
            is_rebuild_due: false,
            document,
            replica,
            hand_in_at: None,
            premises: Premises::new(&kept, outbox.held_back(board)),
            published: core.context.rows.get(&published_key(board)).unwrap_or_default(),
            kept,
            bridged: Map::default(),
            residue: Residue::load(&mut core.context, outbox, &echoes, board, &cursor),
            echoes,
            dispute: core.context.rows.get(&Dispute::key(board)),
            footing: Footing::load(core, board),
            is_tainted,
            has_shed: false,
            skipped: Cursor::default(),
            loaded: VecDeque::new(),
            is_caught_up: false,
            has_broken_document: false,
            holds_lost_edits: core.context.rows.get_bytes(&Table::LostEdits.of_board(board)).is_some(),
            has_lost_premises: core.context.rows.get_bytes(&lost_premises::key(board)).is_some(),
            has_given_up: false,
            journal,
            last_before_mark: None,
            unapplied: Vec::new(),
            unapplied_bytes: 0,
            is_checkpoint_due: false,
            may_need_doubtful: true,
            borrowed: Set::default(),
            borrowed_at: None,
            unchecked_at: None,
        };
        content.replica.recallable = content.kept.first_sequences();
        let preloaded = core.context.preloaded.take().filter(|_| content.interim.is_none());
        content.state = preloaded.and_then(|it| it.take_from(board, &mut updates)).unwrap_or_default();
        match content.add_to_states(core, updates) {
            Some(added) => content.has_broken_document = !content.document.show(added),
            None if content.interim.is_some() => content.show_afresh(core),
            None => content.fill_document(),
        }
        // The residue has counted those already.
        content.state.take_loser();
        if core.context.rows.get_bytes(&Table::Gaps.of_board(board)).is_some() {
            content.forgo_gaps(core);
        }
        content.load_history_wish(core);
        content.find_unreadable_blobs(core, outbox);
        // Edits that were made while the board was closed are only in the outbox.
        for (edit, blob) in outbox.spending_edits(board) {
            if content.replica.next(&(edit.author, edit.stream)) <= edit.sequence {
                content.replica.spend_on_echo(edit, blob);
            }
        }
        let large: Map<EditId, LargeEdit> = outbox.large_edits(board).collect();
        let own = Vec::from_iter(outbox.own_edits(board));
        let last_noted = own.iter().rposition(|(edits, ..)| content.has_noted(edits));
        for (index, (edits, update, _)) in own.into_iter().enumerate() {
            if !content.has_noted(&edits) {
                content.note_own_fragments(large.get(&edits.first).copied());
                // Only an edit that replaces a backlog gets ahead of earlier ones.
                match Some(index) < last_noted {
                    true => content.note_replacement(core, &edits, update.clone()),
                    false => content.note_own(core, &edits, update.clone(), false),
                }
            }
        }
        (content, cursor)
    }

    /// Forgets the board, to read it afresh without what does not count.
    pub fn rebuild<S: Store>(mut self, core: &mut Core<S>, outbox: &Outbox) -> (Content<D>, Cursor) {
        let (has_shed, mut is_broken) = (interim::is_marked(&core.context.rows, self.board), false);
        let mut interim = self.begin_interim(core, outbox);
        Journal::erase(&mut core.context.rows, self.board);
        self.note_rebuild(core);
        self.footing.change(core, self.board, Footing::note_rebuild);
        if has_shed {
            self.document.reset(core.context.rng.random());
            core.context.emit(Event::Rebuilt { board: self.board });
            is_broken = !fill(&mut self.document, &mut interim);
        }
        let (mut content, cursor) =
            Content::load_behind(core, outbox, self.board, self.document, Some(interim));
        (content.has_shed, content.has_broken_document) =
            (has_shed, content.has_broken_document || is_broken);
        (content, cursor)
    }

    /// Whether everything that was read and counts is in the document.
    pub fn is_complete(&self) -> bool {
        self.unapplied.is_empty() && !self.replica.is_blocked
    }

    pub fn is_whole(&self) -> bool {
        self.unapplied.is_empty() && self.state.is_whole()
    }

    pub fn unapplied_updates(&self) -> impl Iterator<Item = &Bytes> {
        self.unapplied.iter().map(|(.., update)| update)
    }

    /// Whether the state stands for exactly what the streams say. It may hold an update that builds on one which
    /// never comes, once doubtful records have been searched for that.
    pub fn is_final(&self) -> bool {
        self.is_whole()
            || (self.unapplied.is_empty() && !self.may_lack_needed() && !self.state.may_have_rivals())
    }

    /// Whether one update may take the place of all that the state holds.
    fn may_fold(&self) -> bool {
        self.is_final() && self.is_caught_up && self.showing() == Showing::All
    }

    /// Whether the document has taken every update so far.
    pub fn showing(&self) -> Showing {
        if self.has_broken_document { Showing::Failed } else { self.document.showing() }
    }

    /// It is stored this turn, together with all that it may build on.
    pub fn note_own<S: Store>(&mut self, core: &mut Core<S>, edits: &Edits, update: Bytes, is_shown: bool) {
        self.count_own(core, edits, &update);
        self.add_and_store(core, update, is_shown);
    }

    /// The same for an edit that replaces unsaved ones. If it is refused, only one copy of those can be shed.
    pub fn note_replacement<S: Store>(&mut self, core: &mut Core<S>, edits: &Edits, update: Bytes) {
        self.last_before_mark = None;
        self.count_own(core, edits, &update);
        self.add_and_store(core, self.state.lacked_of(&update).into(), false);
    }

    fn count_own<S: Store>(&mut self, core: &mut Core<S>, edits: &Edits, update: &[u8]) {
        self.replica.note_own(edits);
        self.echoes.note_own(edits);
        self.keep_own_deletions(core, update);
        self.residue.last_own = Some(edits.first);
        if leaves_residue(update, self.state.keeps_history()) {
            self.residue.add_own(core, edits.first);
        }
    }

    fn has_noted(&self, edits: &Edits) -> bool {
        self.replica.next(&stream_of(edits)) >= edits.sequences().end
    }

    /// Whether witnesses have shown that a majority holds these own edits, or a snapshot has them.
    pub fn is_held(&self, edits: Edits) -> bool {
        self.has_noted(&edits)
            && [edits.first, edits.last()].iter().all(|edit| self.echoes.is_confirmed(*edit))
    }

    /// Goes before [`Content::note_own`], for an edit that may be large.
    pub fn note_own_fragments(&mut self, edit: Option<LargeEdit>) {
        let Some(LargeEdit { name, numbers }) = edit else { return };
        self.replica.note_own(&numbers);
        self.echoes.note_own(&numbers);
        self.replica.assemblies.end(name);
    }

    pub fn add_and_store<S: Store>(&mut self, core: &mut Core<S>, update: Bytes, is_shown: bool) {
        self.add(core, [update.clone()], Some(&update).filter(|_| is_shown));
        self.journal.push(update);
        self.is_checkpoint_due = true;
    }

    /// This also rids the document of whatever the app has put in it and the board did not take.
    pub fn show_afresh<S: Store>(&mut self, core: &mut Core<S>) {
        self.document.reset(core.context.rng.random());
        core.context.emit(Event::Rebuilt { board: self.board });
        self.fill_document();
    }

    fn fill_document(&mut self) {
        self.has_broken_document =
            !fill(&mut self.document, self.interim.as_mut().unwrap_or(&mut self.state));
    }

    /// Call it when nothing more is known to be on its way. Release 0.3 skipped some updates, and left its boards
    /// with gaps for good in an author's ids. What follows those must be shown all the same, also offline.
    pub fn forgo_gaps<S: Store>(&mut self, core: &mut Core<S>) {
        if self.state.forgo_gaps() {
            core.context.rows.put(Table::Gaps.of_board(self.board), &());
            self.add(core, [], None);
        }
    }

    pub fn handle_arrivals<S: Store>(
        &mut self,
        core: &mut Core<S>,
        outbox: &Outbox,
        cursor: &Cursor,
        mut arrivals: Vec<Arrival>,
    ) {
        arrivals.retain(|arrival| {
            let is_repeat = self.is_repeat(core, arrival);
            self.echoes.handle_arrival(arrival);
            let was_kept = self.kept.relocate(arrival);
            if is_repeat && !was_kept {
                self.residue.add_repeat(&mut core.context, arrival.place);
                self.kept.note_repeat(arrival);
            }
            !(was_kept && self.place_bridged(core, arrival))
        });
        if !self.kept.has_orphans() {
            self.bridged = Map::default();
        }
        self.may_need_doubtful = true;
        let is_merged =
            |digest: &_| outbox.sent_record(digest).is_some() || self.kept.has_lately_merged(digest);
        for accepted in self.replica.offer(core, arrivals, is_merged) {
            let (sequence, arrival) = self.take(core, accepted);
            self.kept.push(cursor, arrival, sequence);
        }
    }

    /// Whether the record has an edit that has been read in another.
    fn is_repeat<S>(&self, core: &Core<S>, arrival: &Arrival) -> bool {
        let record = parse_authored(&arrival.record).filter(|record| record.header.kind == Kind::Edit);
        record.and_then(|record| edits_of(&record)).is_some_and(|edits| {
            edits.first.sequence < self.replica.next(&stream_of(&edits))
                && (edits.first.author != core.id || self.echoes.has_come_back(edits.first))
        })
    }

    /// What was taken before the removal was known is also shown before it, though it was being gathered.
    pub fn handle_revocation<S: Store>(&mut self, core: &mut Core<S>) {
        self.apply(core);
        self.kept.review_authors(core);
    }

    pub fn handle_confirmed<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox, cursor: &Cursor) {
        self.kept.prune_confirmed(cursor);
        self.echoes.handle_confirmed(cursor, &self.replica);
        self.replica.recallable = self.kept.first_sequences();
        self.is_checkpoint_due = true;
        if self.sift_repeats(core) | self.replica.admit_confirmed(cursor) {
            self.merge(core, outbox, cursor, false, false);
        }
    }

    /// Merges whatever can be. `is_behind` says that more is about to arrive.
    pub fn merge<S: Store>(
        &mut self,
        core: &mut Core<S>,
        outbox: &mut Outbox,
        cursor: &Cursor,
        is_behind: bool,
        is_synced: bool,
    ) {
        loop {
            let mut has_final = false;
            for accepted in self.replica.retry(core, cursor) {
                self.may_need_doubtful = true;
                let is_behind_kept =
                    self.kept.has_doubts() && self.kept.has_stream(stream_of(&accepted.edits));
                let (sequence, arrival) = self.take(core, accepted);
                let authority = parse_authored(&arrival.record)
                    .map(|record| core.authority(self.board.group, &record.header));
                if is_behind_kept
                    || (authority == Some(Authority::Holds) && !cursor.is_confirmed(arrival.place))
                {
                    self.kept.push(cursor, arrival, sequence);
                } else {
                    has_final = true;
                }
            }
            // Other records may wait under those numbers, and a sync must not end before they are sifted.
            if has_final {
                self.replica.recallable = self.kept.first_sequences();
                continue;
            }
            let is_stuck = is_behind && self.state.is_missing_dependencies();
            if !is_stuck || self.unapplied_bytes > GATHER_BYTES {
                self.apply(core);
            }
            if self.replica.is_sifting_due && self.sift_repeats(core) {
                continue;
            }
            if is_behind
                || !(self.settle_unchecked(core, outbox)
                    || (is_synced && self.take_needed(core, outbox, cursor)))
            {
                return;
            }
        }
    }

    /// Whether the document holds a removed writer's edit that has yet to be proved, published again or shed.
    pub fn awaits_verdict<S: Store>(&self, core: &Core<S>) -> bool {
        (self.is_tainted || (self.kept.doubts_authors() && !self.has_given_up))
            && matches!(core.standing(self.board.group), Standing::Writer | Standing::Reader)
    }

    /// Whether a merged edit may build on a doubtful record that has yet to be looked for.
    pub fn may_lack_needed(&self) -> bool {
        self.may_need_doubtful
            && !self.replica.pending.waiting.is_empty()
            && self.state.is_missing_dependencies()
    }

    /// Deals with merged records that the other members may never merge.
    pub fn settle_doubts<S: Store>(
        &mut self,
        core: &mut Core<S>,
        outbox: &mut Outbox,
        cursor: &Cursor,
        is_synced: bool,
    ) {
        self.hand_in_as_viewer(core);
        let give_up_at = self.kept.weigh(cursor, &self.replica, core.context.now(), is_synced);
        let is_due = give_up_at.is_some_and(|at| core.context.is_due(Topic::Board(self.board), at));
        self.has_given_up = is_due && is_synced;
        if is_due {
            match core.standing(self.board.group) {
                Standing::Writer => self.republish(core, outbox),
                Standing::Reader => self.is_tainted |= is_synced && !self.would_borrow_again(core),
                _ => {}
            }
        }
    }

    /// Call it before a snapshot is merged. A removed writer's edits in it count, though the evidence may be gone.
    /// Their numbers do not show that, since the writer may have signed other edits under them.
    pub fn end_doubts_within<S: Store>(
        &mut self,
        core: &mut Core<S>,
        streams: &Map<StreamKey, u64>,
        state: &Bytes,
    ) {
        let mut snapshot = None;
        for records in self.kept.doubted_within(streams) {
            let snapshot = snapshot.get_or_insert_with(|| interim::state_of(state.clone()));
            let update = self.merged_update(core, records.iter().map(|(_, record)| record));
            if update.is_some_and(|update| snapshot.has_all(&[&update])) {
                self.kept.forget(&records.into_iter().map(|(digest, _)| digest).collect());
                self.replica.recallable = self.kept.first_sequences();
            }
        }
    }

    /// Holds own edits back until two relays have what they build on, and sends that itself if need be.
    pub fn advance_premises<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox, feed: &Feed) {
        if self.has_lost_premises {
            return;
        }
        // A rebuild has forgotten the records that they waited for.
        if self.premises.has_waiting()
            && self.interim.is_some()
            && !self.publish_unconfirmed(core, outbox, feed)
        {
            return self.premises.hold_back(&mut core.context, outbox, self.board);
        }
        if let Some(serials) = self.premises.advance(&mut core.context, outbox, self.board, &self.kept, feed)
            && core.standing(self.board.group) == Standing::Writer
            // It would wait there too, and each start would add another.
            && !outbox.has_edits_behind_quota(self.board)
            && let Some(update) = self.union(core, outbox, self.kept.records(serials.clone()))
        {
            self.publish_once(core, outbox, update);
            self.premises.note_held(serials.end);
            core.context.agenda.touch(feed.topic);
        }
    }

    pub fn checkpoint_if_due<S: Store>(&mut self, core: &mut Core<S>, outbox: &Outbox, cursor: &Cursor) {
        if self.is_checkpoint_due {
            self.checkpoint(core, outbox, cursor);
        }
    }

    /// An unsaved edit may have to be shed, so it must stay an update of its own. A writer that never rests always has
    /// one. So the board is marked, and folded up to there once the edits before the mark are saved.
    fn fold<S: Store>(&mut self, core: &Core<S>, outbox: &Outbox) -> Option<Vec<Bytes>> {
        let (rows, topic) = (&core.context.rows, Topic::Board(self.board));
        let is_due = self.journal.wants_folding() && !self.is_tainted && self.dispute.is_none();
        if !is_due || !self.may_fold() || interim::is_marked(rows, self.board) {
            return None;
        }
        if outbox.unsaved_edits(self.board).next().is_none() {
            return Some(vec![self.state.fold()]);
        }
        let Some(last) = self.last_before_mark.filter(|_| self.state.is_marked()) else {
            self.last_before_mark =
                outbox.unsaved_edits(self.board).next_back().map(|(edits, _)| edits.last());
            self.state.mark();
            return None;
        };
        let saved: Option<u64> = rows.get(&Table::Saved.of_stream(topic, last.stream));
        (saved > Some(last.sequence)).then(|| self.state.fold_marked())
    }

    pub fn checkpoint<S: Store>(&mut self, core: &mut Core<S>, outbox: &Outbox, cursor: &Cursor) {
        self.replica.review_fragments(core, cursor, self.dispute.is_some());
        let state = self.fold(core, outbox);
        if state.is_some() {
            let unjudged: Vec<_> = self.replica.waiting_places().chain(self.kept.places()).collect();
            self.replica.pending.evidence.prune(cursor, &unjudged);
        }
        self.journal.write(&mut core.context.rows, cursor, &mut self.replica, state);
        self.kept.checkpoint(&mut core.context.rows);
        self.echoes.checkpoint(&mut core.context.rows, self.board);
        self.is_checkpoint_due = false;
    }

    fn add<S: Store>(
        &mut self,
        core: &mut Core<S>,
        updates: impl IntoIterator<Item = Bytes>,
        shown: Option<&Bytes>,
    ) {
        // Until then a renewal is due anyway.
        if self.residue.take_end() {
            self.state.identify_losers();
        }
        let added = self.add_to_states(core, updates);
        if self.state.take_loser() && !self.state.keeps_history() {
            self.residue.add_loser(&mut core.context, &self.echoes);
        }
        let Some(mut added) = added else { return self.show_afresh(core) };
        added.0.retain(|update| Some(update) != shown);
        self.has_broken_document |= !self.document.show(added);
    }

    /// Returns what the document lacks now, unless it cannot simply take that.
    fn add_to_states<S: Store>(
        &mut self,
        core: &mut Core<S>,
        updates: impl IntoIterator<Item = Bytes>,
    ) -> Option<Added> {
        let (mut copies, has_interim) = (Vec::new(), self.interim.is_some());
        let updates =
            updates.into_iter().inspect(|update| copies.extend(has_interim.then(|| update.clone())));
        let (added, has_new_rivals) = add_to::<D>(&mut self.state, updates);
        if has_new_rivals {
            self.begin_dispute(core);
        }
        self.interim.as_mut().map_or(added, |interim| add_to::<D>(interim, copies).0)
    }

    /// Returns whether any of them turns out to be another edit under the same number.
    pub fn sift_repeats<S: Store>(&mut self, core: &mut Core<S>) -> bool {
        if self.replica.repeats.is_empty() {
            return false;
        }
        self.apply(core);
        self.replica.sift_repeats(core, |updates| self.state.has_all(updates))
    }

    fn take<S: Store>(
        &mut self,
        core: &mut Core<S>,
        Accepted { edits, epoch, update, is_partial, arrival }: Accepted,
    ) -> (u64, Arrival) {
        if is_partial {
            self.is_checkpoint_due = true;
            return (edits.first.sequence, arrival);
        }
        if leaves_residue(&update, self.state.keeps_history()) {
            self.residue.add(&mut core.context, arrival.place, edits.first.author == core.id);
        }
        self.queue(edits, epoch, update);
        (edits.first.sequence, arrival)
    }

    pub fn queue(&mut self, edits: Edits, epoch: u64, update: Bytes) {
        self.premises.note_merged(&update);
        self.journal.push(update.clone());
        self.unapplied_bytes += update.len();
        self.unapplied.push((edits, epoch, update));
    }

    fn apply<S: Store>(&mut self, core: &mut Core<S>) {
        let unapplied = std::mem::take(&mut self.unapplied);
        self.unapplied_bytes = 0;
        self.is_checkpoint_due |= !unapplied.is_empty();
        self.add(core, unapplied.iter().map(|(_, _, update)| update.clone()), None);
        if self.premises.awaits_whole() && self.is_whole() {
            self.premises.note_whole(&self.kept);
        }
        for (edits, epoch, update) in unapplied {
            core.context.emit(Event::Merged { board: self.board, edits, epoch, update });
        }
    }

    /// Members that can check the fence may know it to be false. So a writer makes the update count for all, and
    /// a viewer reads the board again. If a snapshot hides the head, the viewer waits for that snapshot's writers,
    /// who cannot check it either. Returns whether any record may now be merged.
    fn settle_unchecked<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox) -> bool {
        if self.replica.unchecked.is_empty() {
            return false;
        }
        let (settled, progress) =
            (self.replica.settled.len(), Some((self.progress(core), self.borrowed.len())));
        let is_news = self.unchecked_at != progress;
        self.unchecked_at = progress;
        for Unchecked { digest, fenced, update } in self.replica.unchecked.clone() {
            match core.standing(self.board.group) {
                _ if update.is_empty() || (is_news && self.has_update(&update)) => {}
                Standing::Writer => self.publish(core, outbox, update),
                Standing::Reader if !self.skipped.has_read(fenced) => {
                    self.is_tainted = true;
                    continue;
                }
                _ => continue,
            }
            self.replica.settled.insert(digest);
        }
        self.replica.settled.len() > settled
    }

    fn has_update(&self, update: &[u8]) -> bool {
        self.is_whole() && self.state.news_in(update) == Ok(None)
    }

    /// A doubtful record counts if an edit that counts builds on it. Returns whether there was one.
    /// It may hold more than was built on, which other members need not merge, so a writer republishes it.
    /// A viewer cannot, so it keeps a record of several edits in doubt.
    fn take_needed<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox, cursor: &Cursor) -> bool {
        if !self.may_lack_needed() {
            self.may_need_doubtful = false;
            return false;
        }
        let mut has_taken = false;
        // One that is borrowed may itself wait inside the document, and would hide the one that it waits for.
        let is_needed = |edits: &Edits, update: &[u8]| {
            !self.borrowed.contains(&(edits.first, edits.count)) && self.state.supplies_missing(update)
        };
        for Accepted { edits, epoch, update, is_partial, arrival } in self.replica.needed(core, is_needed) {
            if !is_partial && self.borrowed.insert((edits.first, edits.count)) {
                let is_writer = core.standing(self.board.group) == Standing::Writer;
                if is_writer && !update.is_empty() {
                    self.publish(core, outbox, update.clone());
                } else if !is_writer && edits.count > 1 {
                    self.keep_in_doubt(core, cursor, arrival);
                }
                self.queue(edits, epoch, update);
                has_taken = true;
            }
        }
        // The one that is needed may be waiting for its key or blob.
        self.may_need_doubtful = has_taken || self.replica.is_blocked;
        has_taken
    }

    fn keep_in_doubt<S: Store>(&mut self, core: &mut Core<S>, cursor: &Cursor, arrival: Arrival) {
        if !self.kept.has_doubts() {
            self.borrowed_at = Some(self.progress(core));
        }
        self.kept.push(cursor, arrival, 0);
        self.kept.review_authors(core);
    }

    /// Whether rebuilding is pointless for now, since nothing has arrived that could replace what was borrowed.
    fn would_borrow_again<S: Store>(&self, core: &Core<S>) -> bool {
        !self.kept.has_orphans() && self.borrowed_at.as_ref().is_some_and(|then| *then == self.progress(core))
    }

    fn progress<S: Store>(&self, core: &Core<S>) -> Progress {
        Progress {
            epoch: core.epoch(self.board.group),
            merged: self.replica.streams.values().copied().fold(0, u64::wrapping_add),
            waiting: self.replica.pending.waiting.len(),
        }
    }

    /// Makes lost records count, by sending their updates as an own edit.
    fn republish<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox) {
        let lost = self.kept.lost(core.context.now());
        let Some(update) = self.union(core, outbox, lost.iter().map(|lost| &lost.record)) else { return };
        self.kept.remove(&lost.iter().map(|lost| lost.digest).collect());
        lost.iter().rev().for_each(|lost| self.replica.take_back(core, lost));
        self.publish_once(core, outbox, update);
        core.context.agenda.touch(Topic::Board(self.board));
    }

    /// Relays have lost records that a majority held. The device has them only merged, so it publishes the whole
    /// board. It then reads the logs afresh, since no other member's streams and heads will be the ones that it has.
    /// A viewer does so as soon as it may write.
    pub fn resupply<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox, is_loss: bool) {
        if is_loss {
            self.note_loss(core);
        }
        if self.holds_lost_edits && core.standing(self.board.group) == Standing::Writer && !self.is_tainted {
            tracing::warn!(board = ?self.board, "relays have lost edits, which this device publishes again");
            self.apply(core);
            outbox.end_stream(self.board);
            let board = self.encode_without_unsaved(outbox);
            let is_held = |blob| blob::is_stored(&core.context.rows, Topic::Blob(self.board, blob));
            let board = Catalogue::listing_only(board, is_held);
            self.publish(core, outbox, board.into());
            for blob in &self.replica.pending.spent {
                if core.is_readable(self.board.group, *blob) {
                    outbox.push_release(core, self.board, *blob);
                }
            }
            core.context.errands.push_back(Errand::Doubt(self.board));
            self.is_tainted = true;
        }
    }

    pub fn note_loss<S: Store>(&mut self, core: &mut Core<S>) {
        if !std::mem::replace(&mut self.holds_lost_edits, true) {
            core.context.rows.put(Table::LostEdits.of_board(self.board), &());
        }
    }

    /// One update with the effect of these merged records.
    fn union<'a, S: Store>(
        &self,
        core: &mut Core<S>,
        outbox: &Outbox,
        records: impl Iterator<Item = &'a Bytes>,
    ) -> Option<Bytes> {
        let merged = self.merged_update(core, records);
        merged.or_else(|| self.is_whole().then(|| self.encode_without_unsaved(outbox))).map(Bytes::from)
    }

    /// The whole board, for an edit that follows the unsaved ones.
    fn encode_without_unsaved(&self, outbox: &Outbox) -> Vec<u8> {
        self.state.without_unsaved(outbox.backlog(self.board)).as_ref().unwrap_or(&self.state).encode()
    }

    /// `None` if the device no longer has the update of one of them apart.
    fn merged_update<'a, S: Store>(
        &self,
        core: &mut Core<S>,
        records: impl Iterator<Item = &'a Bytes>,
    ) -> Option<Vec<u8>> {
        let updates: Option<Vec<Bytes>> =
            records.map(|record| self.replica.open_inline(core, &parse_authored(record)?)).collect();
        merge_updates(updates?.iter().map(|update| &update[..])).ok()
    }

    /// Says that the board has no use for a blob.
    pub fn release<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox, blob: BlobId) {
        let edits = outbox.push_release(core, self.board, blob);
        self.replica.spend_on_echo(edits.first, blob);
        self.note_own(core, &edits, Bytes::new(), true);
    }

    /// Leaves out what it has published before. Others' copies come back as new records, and would go round for ever.
    fn publish_once<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox, update: Bytes) {
        // Ids do not tell rival copies apart.
        let are_ids_unique = !self.state.has_rivals() && !self.state.may_have_rivals();
        let update =
            self.state.without_deleted(&update).filter(|_| are_ids_unique).map_or(update, Bytes::from);
        let news = self.published.take_news(&update).ok().filter(|_| are_ids_unique);
        if let Some(update) = news.map_or(Some(update), |news| news.map(Bytes::from)) {
            core.context.rows.put(published_key(self.board), &self.published);
            self.publish(core, outbox, update);
        }
    }

    pub fn publish<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox, update: Bytes) {
        let (edits, large) = outbox.push_edit(core, self.board, update.clone());
        self.note_own_fragments(large);
        self.note_own(core, &edits, update, false);
        if self.premises.note_republished() {
            outbox.await_copy(&mut core.context, self.board, edits.first);
        }
        core.context.emit(Event::Republished { board: self.board, edits });
    }
}

fn published_key(board: BoardId) -> Vec<u8> {
    Table::Overlaps.numbered(Topic::Board(board), 0)
}

/// Returns what a document can take, if it need not be filled afresh, and whether there are new rivals.
fn add_to<D: Document>(
    state: &mut BoardState,
    updates: impl IntoIterator<Item = Bytes>,
) -> (Option<Added>, bool) {
    let (added, has_new_rivals) = (add_all(state, updates), state.take_rivals());
    let needs_filling = (state.take_split() && !D::SPLITS_PAIRS) || has_new_rivals;
    ((!needs_filling).then_some(added), has_new_rivals)
}

/// Returns whether the empty document took the board whole.
fn fill(document: &mut impl Document, state: &mut BoardState) -> bool {
    let is_taken = document.apply(&state.show_afresh()).is_ok();
    if !is_taken {
        state.showable_in_parts().iter().for_each(|update| _ = document.apply(update));
    }
    is_taken
}
