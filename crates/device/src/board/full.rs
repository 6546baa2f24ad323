//! All that an open board does beyond reading its logs: the document and snapshots.

use bytes::Bytes;
use tessellate_wire::record::Header;
use tessellate_wire::{Time, Topic};

use super::auditing::Auditing;
use super::content::Content;
use super::dispute::Inquiry;
use super::folding::Folding;
use super::offers::Offers;
use super::recovering::Recovering;
use super::renewing::Renewing;
use super::snapshotting::{LEAST_CONDENSED_BYTES, Snapshotting};
use super::timers::{DEPENDENCY_WITHIN, GAP_WITHIN, SOON};
use crate::agenda::doubled;
use crate::blob::MAX_BLOB_BYTES;
use crate::context::{Core, Standing};
use crate::link::Trouble;
use crate::outbox::Outbox;
use crate::reading::cursor::{Arrival, Cursor};
use crate::reading::feed::Feed;
use crate::reading::renaming::Renaming;
use crate::reading::witnesses::Witnesses;
use crate::{Document, Store};

/// Witnesses are asked early when this much is kept.
const KEPT_BYTES: usize = 1 << 20;
/// Records from epochs that never come. Beyond this, the board is read afresh from another relay.
const MAX_EARLY_BYTES: usize = 32 << 20;

pub(super) struct Full<D> {
    pub content: Content<D>,
    offers: Offers,
    /// The relay has named its snapshots since a blob was found to be gone.
    pub are_offers_fresh: bool,
    pub snapshotting: Snapshotting,
    pub auditing: Auditing,
    pub recovering: Recovering,
    pub renewing: Renewing,
    pub inquiry: Inquiry,
    /// How many records were waiting at the last look, and when to see whether that has gone down.
    waiting: usize,
    gap_check: Option<(Time, usize)>,
    /// While the document lacks a dependency: when to look for it elsewhere, and how often that has been done.
    search: Option<(Time, u32)>,
}

impl<D: Document> Full<D> {
    pub fn new<S: Store>(core: &Core<S>, content: Content<D>) -> Full<D> {
        Full {
            snapshotting: Snapshotting::load(core, content.board),
            auditing: Auditing::load(core, content.board),
            renewing: Renewing::default(),
            content,
            recovering: Recovering::default(),
            inquiry: Inquiry::default(),
            offers: Offers::default(),
            are_offers_fresh: false,
            waiting: 0,
            gap_check: None,
            search: None,
        }
    }

    /// Work on snapshots goes on, since none of it rests on the board's content.
    pub fn rebuild<S: Store>(mut self, core: &mut Core<S>, outbox: &Outbox) -> (Full<D>, Cursor) {
        self.snapshotting.restart_fold();
        let (content, cursor) = self.content.rebuild(core, outbox);
        (
            Full {
                recovering: self.recovering.after_rebuild(),
                snapshotting: self.snapshotting,
                renewing: self.renewing,
                ..Full::new(core, content)
            },
            cursor,
        )
    }

    pub fn handle_arrivals<S: Store>(
        &mut self,
        core: &mut Core<S>,
        outbox: &Outbox,
        feed: &Feed,
        arrivals: Vec<Arrival>,
    ) {
        self.snapshotting.notices.handle_arrivals(&arrivals);
        self.recovering.handle_arrivals(&self.content, feed, &arrivals);
        let notice_in = |it: &Arrival| {
            Some((self.content.residue.handle_arrival(core, it)?, Header::of(&it.record)?.author))
        };
        let notices: Vec<_> = arrivals.iter().filter_map(notice_in).collect();
        self.content.handle_arrivals(core, outbox, &feed.cursor, arrivals);
        // They may cover edits that have come with them.
        for ((stance, notice), author) in notices {
            if author == core.id {
                self.auditing.note_signed(&mut core.context, &notice);
            }
            self.auditing.handle_notice(&mut core.context, &self.content, stance, &notice);
            let reach = self.snapshotting.spell_out(&notice);
            self.content.residue.handle_notice(&mut core.context, stance, &notice, reach, &feed.cursor);
            self.renewing.handle_notice(core.context.now(), stance);
        }
    }

    pub fn rename(&mut self, renaming: &Renaming) {
        self.content.kept.rename(renaming);
        self.content.echoes.rename(renaming);
        self.content.replica.rename(renaming);
        self.content.skipped.rename(renaming);
        self.recovering.rename(renaming);
        self.auditing.cancel();
        self.snapshotting.restart_fold();
    }

    /// Call it before anything is read from where the cursor has stepped back to.
    pub fn handle_retreat(&mut self, feed: &Feed, outbox: &mut Outbox) {
        self.content.kept.handle_retreat(&feed.cursor, feed.has_conflicted);
        self.content.replica.forget_unread(&feed.cursor);
        self.content.echoes.handle_retreat(&feed.topic, &feed.cursor);
        self.auditing.cancel();
        self.snapshotting.restart_fold();
        let lacks_some =
            self.content.kept.has_orphans() || self.content.echoes.missed(outbox).next().is_some();
        if lacks_some && feed.conflicts <= 1 && !outbox.starts_pass(feed.topic) {
            outbox.rewind(feed.topic);
        }
    }

    /// Returns whether the device is waiting for a snapshot or an epoch, and so should fetch no records.
    pub fn advance<S: Store>(
        &mut self,
        core: &mut Core<S>,
        outbox: &mut Outbox,
        feed: &mut Feed,
        witnesses: &mut Witnesses,
    ) -> bool {
        let board = self.content.board;
        self.content.is_caught_up = feed.is_caught_up();
        if let Some(offers) = self.recovering.take_offers(core, &mut self.content) {
            self.offers = offers;
        }
        let is_loading = self.offers.advance(core, &mut self.content, feed, witnesses);
        self.content.merge(core, outbox, &feed.cursor, feed.is_behind(), witnesses.is_synced);
        if witnesses.is_synced && self.content.is_complete() {
            self.content.end_interim(core, outbox, feed);
        }
        if feed.is_caught_up() {
            self.content.residue.handle_caught_up(&mut core.context, &self.content.echoes, &feed.cursor);
            self.content.settle_doubts(core, outbox, &feed.cursor, witnesses.is_synced);
            self.content.find_lost_premises(core, outbox, witnesses.is_synced);
        }
        self.content.advance_premises(core, outbox, feed);
        if witnesses.is_asking() {
            self.content.replica.locate_fences(&feed.cursor);
        } else if witnesses.is_synced {
            self.call_witnesses_early(core, feed, witnesses);
        }
        // The rebuild has ended any fold that a relay had asked for.
        if self.recovering.advance(core, &mut self.content, feed, witnesses) {
            self.snapshotting.handle_wanted(core, None);
        }
        if core.standing(board.group) == Standing::Writer {
            self.search_for_dependency(core, witnesses);
            let awaits_witnesses = outbox.held_back(board).is_some() && !outbox.awaits_copy(board);
            if self.content.is_caught_up && !awaits_witnesses && outbox.take_review(board) {
                self.condense_backlog(core, outbox);
            }
            // At every refusal, since it may be another writer that has deleted the content.
            if outbox.take_quota_refusal(board) && self.content.is_caught_up {
                self.snapshotting.abandon_bloated_draft(core, outbox, &mut self.content);
            }
            // Its downloads would go ahead of the page that it needs.
            if witnesses.is_synced && !feed.is_behind() {
                self.renewing.advance(core, &mut self.content, &mut self.snapshotting);
            }
            self.snapshotting.advance(core, outbox, &mut self.content, feed, witnesses);
        } else {
            self.snapshotting.stop(core);
        }
        if is_loading || self.snapshotting.folding.is_some() {
            self.auditing.cancel();
        } else if self.auditing.advance(core, outbox, &self.content, feed, witnesses) {
            tracing::warn!(?board, "a snapshot has lost something that this device has read, so it objects");
            self.recovering.begin(core, &mut self.content, true);
        }
        if self.auditing.has_signed_the_last() {
            self.recovering.answer_elsewhere(core, &self.content, self.snapshotting.is_busy());
        }
        let early_bytes = self.content.replica.early_bytes(core);
        if early_bytes > MAX_EARLY_BYTES {
            self.content.is_tainted = true;
            core.context.report(Trouble::Wrong);
        }
        is_loading || (early_bytes > MAX_EARLY_BYTES / 16 && !core.membership.is_current(board.group))
    }

    /// The fold that is under way. An audit's gives way to a writer's.
    pub fn folding(&self) -> Option<&Folding> {
        self.snapshotting.folding.as_ref().or(self.auditing.folding.as_ref())
    }

    pub fn folding_mut(&mut self) -> Option<&mut Folding> {
        self.snapshotting.folding.as_mut().or(self.auditing.folding.as_mut())
    }

    pub fn handle_offers(&mut self, offers: Offers) {
        self.folding_mut().into_iter().for_each(|folding| folding.handle_offers(&offers));
        self.recovering.handle_offers(offers);
        self.are_offers_fresh = self.content.replica.lacks_blob;
    }

    /// Whether no record that has been read is about to be merged or shed. Calls witnesses if one needs them.
    pub fn is_settled<S: Store>(&self, core: &mut Core<S>, feed: &Feed, witnesses: &mut Witnesses) -> bool {
        let (replica, soon) = (&self.content.replica, core.context.now() + SOON);
        let awaits_evidence = replica.awaits_evidence(core, &feed.cursor, |epoch| witnesses.in_epoch(epoch));
        if awaits_evidence && !witnesses.is_asking() {
            witnesses.ask_by(soon);
        }
        if awaits_evidence || replica.awaits_epoch(core) {
            core.context.agenda.wake(feed.topic, soon);
            return false;
        }
        // Relays free a blob once a snapshot has its edit.
        let awaits_snapshot = replica.lacks_blob && !self.are_offers_fresh;
        !awaits_snapshot
            && !replica.has_unreadable
            && !replica.hides_edits(self.content.state.is_missing_dependencies())
            && replica.unchecked.is_empty()
            && self.content.is_complete()
            && !self.content.may_lack_needed()
            && !self.content.must_read_afresh()
            && !self.content.awaits_verdict(core)
    }

    fn call_witnesses_early<S: Store>(&mut self, core: &mut Core<S>, feed: &Feed, witnesses: &mut Witnesses) {
        let (now, waiting) = (core.context.now(), self.content.replica.pending.waiting.len());
        let copies = std::mem::take(&mut self.content.replica.new_copies);
        let before = std::mem::replace(&mut self.waiting, waiting) + copies;
        if waiting > before {
            self.gap_check.get_or_insert((now + GAP_WITHIN, before));
        }
        self.gap_check.take_if(|(_, before)| waiting <= *before);
        if self.gap_check.take_if(|(at, _)| core.context.is_due(feed.topic, *at)).is_some() {
            witnesses.ask_by(now);
        }
        if self.content.kept.bytes > KEPT_BYTES || self.content.replica.awaits_features {
            witnesses.ask_by(now + SOON);
        }
        let needs_evidence = waiting > 0 || self.content.kept.has_doubts();
        if needs_evidence && self.content.replica.pending.evidence.has_unconfirmed_heads(&feed.cursor) {
            witnesses.ask_by(now + SOON);
        }
        // The waits grow, since the own relay may have made the evidence up.
        if let Some(newest) = self.content.replica.hearsay.last().filter(|_| needs_evidence) {
            witnesses.ask_by(now + (now - newest.heard_at).max(SOON / 2));
        }
    }

    /// An unsaved edit may build on one that a single relay keeps from its peers, and no snapshot can be taken
    /// without that. A writer that reads it there passes it on.
    fn search_for_dependency<S: Store>(&mut self, core: &mut Core<S>, witnesses: &Witnesses) {
        let Some(relay) = witnesses.claimant().filter(|_| self.content.state.is_missing_dependencies())
        else {
            self.search = None;
            return;
        };
        let now = core.context.now();
        let (at, visits) = *self.search.get_or_insert((now + DEPENDENCY_WITHIN, 0));
        if core.context.is_due(Topic::Board(self.content.board), at) {
            self.search = Some((now + doubled(DEPENDENCY_WITHIN, visits + 1), visits + 1));
            core.context.link.visit(relay, now);
        }
    }

    /// Relays promise only so much room past a quota, which the backlog fits if the board does.
    fn condense_backlog<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox) {
        let (backlog, content) = (outbox.backlog(self.content.board), &mut self.content);
        let bytes: usize = backlog.iter().map(|update| update.len()).sum();
        let most = bytes.saturating_sub(LEAST_CONDENSED_BYTES.max(bytes / 8)).min(MAX_BLOB_BYTES);
        if most > 0
            && let Some(update) = content.state.condense(&backlog).filter(|update| update.len() <= most)
            && let update = Bytes::from(update)
            && let Some((edits, large)) = outbox.replace_backlog(core, content.board, update.clone())
        {
            content.note_own_fragments(large);
            content.note_replacement(core, &edits, update);
        }
    }
}
