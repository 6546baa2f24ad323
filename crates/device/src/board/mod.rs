//! An open board: reads its logs, merges what counts, and knows when it has everything.

mod auditing;
mod bridged;
mod content;
mod coverage;
mod dispute;
mod echoes;
mod entrance;
mod evidence;
mod fold;
mod folding;
mod full;
mod handing_in;
mod history;
mod interim;
mod journal;
mod kept;
#[cfg(feature = "light")]
mod light;
mod lost_premises;
mod notices;
mod offers;
mod preloading;
mod premises;
mod presence;
mod recovering;
mod renewing;
mod replica;
mod residue;
mod restoring;
mod rounds;
mod signatures;
mod snapshot;
mod snapshotting;
mod status;
mod timers;
mod undecided;
mod unreadable_blobs;
mod versions;

use bytes::Bytes;
use tessellate_wire::device::Opening;
use tessellate_wire::log::{Heads, Records, Run};
use tessellate_wire::objection::Retained;
use tessellate_wire::presence::BaseName;
use tessellate_wire::{BlobId, BoardId, Refusal, RelayId, RelaySet, Time, Topic};

use self::content::Content;
pub(crate) use self::coverage::{latest_renewals, records_renewed, renewed_since};
use self::folding::Folding;
use self::full::Full;
pub(crate) use self::interim::{mark_to_shed, spare_from_shedding, without_shed};
pub(crate) use self::journal::{Row as JournalRow, stored_streams};
use self::kept::Kept;
use self::offers::Offers;
pub use self::preloading::Preloading;
pub use self::presence::MAX_PRESENCE_STATE_BYTES;
use self::presence::Presence;
pub(crate) use self::renewing::Patience;
pub(crate) use self::residue::{has_come, has_exposed_residue, has_residue, note_closed_edit, own_renewal_s};
pub(crate) use self::snapshot::{can_present, is_only_being_checked};
use self::status::{Calls, Lag};
pub(crate) use self::unreadable_blobs::note_replaced;
pub(crate) use self::versions::{BoardCopy, Doubt, HeldCopy, Versioning};
use crate::context::{Context, Core, Standing};
use crate::fragment::LargeEdit;
use crate::membership::Host;
use crate::outbox::Outbox;
use crate::reading::cursor::{Arrival, Cursor};
use crate::reading::feed::Feed;
use crate::reading::witnesses::Witnesses;
use crate::rows::Table;
use crate::timers::{ABSENT_FOR, FIRST_RETRY};
use crate::{BoardState, Document, Edits, Event, Store, blob};

pub(crate) struct Board<D> {
    id: BoardId,
    feed: Feed,
    witnesses: Witnesses,
    /// `None` on a light board.
    full: Option<Box<Full<D>>>,
    #[cfg(feature = "light")]
    tally: light::Tally,
    presence: Option<Box<Presence>>,
    is_caught_up: bool,
    /// Before its latest sync began.
    was_caught_up: bool,
    /// The last sync has ended: witnesses confirmed it, and no record was about to be merged or shed.
    is_synced: bool,
    /// It has had one more look since the witnesses of that sync agreed.
    has_judged_doubts: bool,
    lag: Lag,
    calls: Calls,
    /// It was synced until a failover, and its next sync has yet to end.
    is_resumed: bool,
    /// It has a record that only a later release can read, and has said so.
    is_outdated: bool,
    /// When to subscribe again, to hear of snapshots that replace what the relay no longer has.
    renew_at: Option<Time>,
    was_page_in_vain: bool,
    /// Not between a rebuild and its first fetch: a page from before would get in ahead of the snapshot.
    takes_pages: bool,
    /// The relays that have nothing more to send again to this device, since it has been removed.
    has_all_sent_by: RelaySet,
    /// A sync has begun since the last turn.
    is_sync_new: bool,
    /// The device's epoch then.
    sync_began_in: Option<u64>,
    /// The epoch of its last sync, if the device has had a connection ever since.
    followed_since: Option<u64>,
    pub versioning: Versioning,
}

/// The records that own edits on a closed board may build on, and that a relay with these heads lacks.
/// `None` while the store loads them.
pub(crate) fn stored_kept<S: Store>(
    context: &mut Context<S>,
    id: BoardId,
    heads: &Heads,
) -> Option<Vec<Bytes>> {
    context.has_rows(id, &[Table::Kept]).then(|| Kept::stored(&context.rows, id, heads))
}

impl<D: Document> Board<D> {
    pub fn open<S: Store>(core: &mut Core<S>, outbox: &Outbox, id: BoardId, document: D) -> Board<D> {
        let (content, cursor) = Content::load(core, outbox, id, document);
        Board::with(id, Some((Full::new(core, content), cursor)))
    }

    #[cfg(feature = "light")]
    pub fn open_light(id: BoardId) -> Board<D> {
        Board::with(id, None)
    }

    pub fn document(&self) -> Option<&D> {
        self.full.as_ref().map(|full| &full.content.document)
    }

    pub fn state(&self) -> Option<&BoardState> {
        self.full.as_ref().map(|full| full.content.shown())
    }

    #[cfg(feature = "faults")]
    pub fn waive_audit<S: Store>(&mut self, context: &mut Context<S>) {
        self.full.iter_mut().for_each(|full| full.auditing.waive(context));
    }

    #[cfg(feature = "faults")]
    pub fn spoil(&mut self, update: Bytes) {
        self.spoil_snapshots(update.clone());
    }

    #[cfg(feature = "faults")]
    pub fn spoil_snapshots(&mut self, update: Bytes) {
        self.full.iter_mut().for_each(|full| full.snapshotting.faults.updates.push(update.clone()));
    }

    #[cfg(feature = "faults")]
    pub fn make_up_release(&mut self, blob: BlobId) {
        self.full.iter_mut().for_each(|full| full.snapshotting.faults.releases.push(blob));
    }

    #[cfg(feature = "faults")]
    pub fn make_up_proof(&mut self, digest: tessellate_wire::Hash) {
        self.full.iter_mut().for_each(|full| full.snapshotting.faults.proofs.push(digest));
    }

    #[cfg(feature = "faults")]
    pub fn forget_removals(&mut self) {
        self.full.iter_mut().for_each(|full| full.content.replica.pending.spent.clear());
    }

    pub fn show_afresh<S: Store>(&mut self, core: &mut Core<S>) {
        self.full.iter_mut().for_each(|full| full.content.show_afresh(core));
    }

    /// Whether an edit that the board has merged says that the blob is no longer used.
    pub fn has_released(&self, blob: BlobId) -> bool {
        self.full.as_ref().is_some_and(|full| {
            full.content.replica.pending.has_spent(blob)
                && !full.content.shown().catalogue().has_brought_back(&blob)
        })
    }

    /// Whether the catalogue has word of the attachment.
    pub fn has_noted(&self, blob: BlobId) -> bool {
        self.state().is_some_and(|state| state.catalogue().has_attachment(&blob))
    }

    /// Each stream's edits that have been merged, from its first on.
    pub fn merged_edits(&self) -> Vec<Edits> {
        let streams = self.full.iter().flat_map(|full| &full.content.replica.streams);
        streams.map(|(stream, count)| replica::first_edits(*stream, *count)).collect()
    }

    pub fn is_synced(&self) -> bool {
        self.is_synced
    }

    /// How far it has read, unless some edit in that has yet to be merged.
    pub fn merged_heads(&self) -> Option<Heads> {
        self.full.as_ref().is_none_or(|full| full.content.is_complete()).then(|| self.feed.cursor.heads())
    }

    pub fn claimant(&self) -> Option<RelayId> {
        self.witnesses.claimant()
    }

    pub fn is_busy_with_snapshot(&self) -> bool {
        self.full.as_ref().is_some_and(|full| {
            full.snapshotting.is_busy() || full.auditing.is_busy() || full.recovering.is_objecting_unasked()
        })
    }

    pub fn is_renewal_due<S: Store>(&self, context: &mut Context<S>) -> bool {
        self.full.as_ref().is_some_and(|full| full.renewing.is_due(context, &full.content))
    }

    /// Returns whether relays keep all that has been deleted from a newcomer.
    pub fn prepare_share<S: Store>(
        &mut self,
        core: &mut Core<S>,
        outbox: &Outbox,
        patience: Patience,
    ) -> bool {
        let Some(full) = &mut self.full else { return true };
        let witnesses = &mut self.witnesses;
        full.renewing.begin_share(&mut core.context, &full.content, witnesses);
        if witnesses.is_synced && full.renewing.is_reading() && full.is_settled(core, &self.feed, witnesses) {
            full.renewing.end_reading(&mut core.context, outbox, &mut full.content, &mut full.snapshotting);
        }
        full.renewing.prepare_share(&mut core.context, &full.content, &mut full.snapshotting, patience)
            && full.content.residue.witness_notices(core, &self.feed.cursor, &mut self.witnesses)
    }

    /// Whether no sync can end without a key that a reset has skipped.
    pub fn awaits_keys<S: Store>(&self, core: &Core<S>) -> bool {
        self.full.as_ref().is_some_and(|full| full.content.replica.is_blocked)
            && self.feed.is_caught_up()
            && core.membership.lacks_keys(self.id.group)
    }

    pub fn may_begin_renewal(&self, now: Time, date: u64) -> bool {
        self.full.as_ref().is_some_and(|full| {
            (full.renewing.retry_at <= now || full.content.residue.has_early_renewal(date))
                && !full.content.replica.is_blocked
        })
    }

    /// Whether a relay has told two stories of one of its logs.
    pub fn has_stories(&self) -> bool {
        self.feed.cursor.heads().iter().any(|(log, _)| log.is_branch())
    }

    /// Or, if `will_presented_do`, whether a presented snapshot hides it all.
    pub fn is_free_of_residue(&self, will_presented_do: bool) -> bool {
        let residue = self.full.as_ref().map(|full| &full.content.residue);
        self.has_all_in_reach()
            && residue.is_some_and(|it| it.is_empty() || will_presented_do && it.is_presented_whole())
    }

    pub fn end_share(&mut self) {
        self.full.iter_mut().for_each(|full| full.renewing.end_share());
    }

    pub fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }

    pub fn has_all_in_reach(&self) -> bool {
        self.is_synced || (self.is_caught_up && self.witnesses.has_all_in_reach && !self.is_outdated)
    }

    /// In place of [`Board::resync`], for a device that has had a connection all along. A board that was synced stays so.
    pub fn resume(&mut self) {
        let stays_synced = (self.is_synced || self.is_resumed) && !self.witnesses.has_doubts();
        let followed_since = self.last_synced_in().filter(|_| stays_synced);
        self.resync();
        (self.is_resumed, self.followed_since) = (stays_synced, followed_since);
        if stays_synced {
            self.witnesses.take_time();
        }
    }

    /// It syncs again after a failover, and nothing has gone wrong that the app should know of.
    fn stays_synced(&self) -> bool {
        self.is_resumed && !self.witnesses.has_doubts() && !self.is_outdated
    }

    pub fn opening<S: Store>(&mut self, core: &mut Core<S>) -> Option<Opening> {
        #[cfg(feature = "light")]
        self.tally.finish_skimming(&mut self.feed);
        let opening = self.takes_pages.then(|| self.witnesses.opening(core, &mut self.feed))??;
        let (link, now) = (&core.context.link, core.context.now());
        let was_live = self.is_followed() && (link.has_just_swapped(now) || link.was_in_use(now));
        Some(Opening { was_live, ..opening })
    }

    pub fn await_page<S: Store>(&mut self, context: &mut Context<S>) {
        if self.takes_pages {
            self.feed.await_page(context);
        }
    }

    /// Goes with a new subscription.
    pub fn resync(&mut self) {
        self.feed.restart();
        self.sync_again();
        self.witnesses.forget_failures();
        self.followed_since = None;
    }

    /// The same, while the last subscription and its requests stand.
    pub fn sync_again(&mut self) {
        self.followed_since = self.last_synced_in();
        self.is_resumed = false;
        self.calls.note_sync_begun();
        self.feed.forget_heads();
        self.witnesses.resync_at_same_relay();
        self.full.iter_mut().for_each(|full| full.snapshotting.notices.restart());
        self.was_caught_up |= self.is_caught_up;
        (self.is_caught_up, self.is_synced, self.is_sync_new) = (false, false, true);
    }

    /// `is_shown` says that the app has put the update in the document.
    pub fn note_own<S: Store>(
        &mut self,
        core: &mut Core<S>,
        edits: &Edits,
        update: Bytes,
        spends: Option<BlobId>,
        is_shown: bool,
    ) {
        if let Some(full) = &mut self.full {
            if full.content.has_unconfirmed(&core.context.rows) {
                full.content.premises.wait_for_unread(&full.content.kept, edits.first);
            }
            full.content.premises.note_own(&full.content.kept, edits.first, &update);
            full.content.note_own(core, edits, update, is_shown);
            spends.into_iter().for_each(|blob| full.content.replica.spend_on_echo(edits.first, blob));
        }
    }

    /// Has the next own edit wait until two relays hold all that is merged. Returns whether they may not yet.
    pub fn rely_on_all<S: Store>(&mut self, context: &Context<S>) -> bool {
        let Some(content) = self.full.as_mut().map(|full| &mut full.content) else { return false };
        content.premises.rely_on_all(&content.kept) || content.has_unconfirmed(&context.rows)
    }

    pub fn has_unheld(&self, update: &[u8]) -> bool {
        self.full.as_ref().is_some_and(|full| full.content.premises.has_unheld(&full.content.kept, update))
    }

    /// Goes before [`Board::note_own`], for an edit that may be large.
    pub fn note_own_fragments(&mut self, edit: Option<LargeEdit>) {
        self.full.iter_mut().for_each(|full| full.content.note_own_fragments(edit));
    }

    pub fn set_presence(&mut self, state: Vec<u8>, now: Time) {
        self.presence.get_or_insert_default().set(state, now);
    }

    /// Follows the outbox in a turn, so that presence can share a frame with an edit.
    pub fn send_presence<S: Store>(&mut self, core: &mut Core<S>, outbox: &Outbox) {
        if let Some(presence) = self.presence.as_mut().filter(|_| self.feed.is_subscribed()) {
            // A cursor gets no receipt, so only witnesses would show that its key is out of date.
            if presence.advance(core, self.id, outbox.sent_at(self.feed.topic)) && !self.witnesses.is_in_use {
                self.witnesses.note_use(&mut core.context);
                core.context.agenda.touch(self.feed.topic);
            }
        }
    }

    pub fn taint(&mut self) {
        self.full.iter_mut().for_each(|full| full.content.is_tainted = true);
    }

    pub fn needs_rebuilding<S: Store>(&self, core: &Core<S>) -> bool {
        self.full.as_ref().is_some_and(|full| full.content.is_tainted || full.content.is_rebuild_due)
            && matches!(core.standing_on(self.id), Standing::Reader | Standing::Writer | Standing::Creator)
    }

    /// The caller subscribes again.
    pub fn rebuild<S: Store>(self, core: &mut Core<S>, outbox: &Outbox) -> Board<D> {
        Board { takes_pages: false, ..Board::with(self.id, self.full.map(|full| full.rebuild(core, outbox))) }
    }

    pub fn checkpoint<S: Store>(&mut self, core: &mut Core<S>, outbox: &Outbox) {
        self.full.iter_mut().for_each(|full| full.content.checkpoint(core, outbox, &self.feed.cursor));
    }

    /// Stores what the next opening needs. An edit from this very turn may have yet to be held back.
    pub fn close<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox) {
        self.full.iter_mut().for_each(|full| full.content.advance_premises(core, outbox, &self.feed));
        self.checkpoint(core, outbox);
        if self.feed.is_subscribed() {
            outbox.note_held(self.feed.topic, self.feed.cursor.heads());
        }
        core.context.agenda.touch(self.feed.topic);
    }

    /// `None` until the board knows which of the records that it has merged the relay lacks.
    pub fn missing_at_relay(&self) -> Option<Vec<Bytes>> {
        // Bridged ones are about to be read.
        let bridged = |content: &Content<D>| if self.feed.is_caught_up() { 0 } else { content.bridged.len() };
        let content = self.full.as_ref().map(|full| &full.content);
        match content.filter(|it| it.kept.count_orphans() > bridged(it)).map(|content| &content.kept) {
            Some(kept) => self.feed.target().map(|heads| kept.missing(heads)),
            None => Some(Vec::new()),
        }
    }

    /// Own records that three relays have signed for, and that the relay lacks.
    pub fn own_missing_at_relay<'a>(&'a self, outbox: &'a Outbox) -> impl Iterator<Item = &'a Bytes> {
        self.full.iter().flat_map(|full| full.content.echoes.missed(outbox))
    }

    pub fn handle_heads(
        &mut self,
        outbox: &mut Outbox,
        heads: Heads,
        trimmed: Heads,
        snapshots: Records,
        retained: Option<Box<Retained>>,
    ) {
        #[cfg(feature = "light")]
        self.tally.finish_skimming(&mut self.feed);
        if let Some(full) = self.full.as_mut().filter(|_| !self.feed.is_subscribed()) {
            full.content.echoes.note_settled(outbox, &full.content.replica, self.id);
        }
        let renaming = self.feed.handle_heads(heads, &trimmed);
        self.full.iter_mut().filter(|_| !renaming.is_empty()).for_each(|full| full.rename(&renaming));
        self.notice_retreat(outbox);
        #[cfg(feature = "light")]
        if self.full.is_none() && (self.feed.cursor.distance_to(&trimmed) > 0 || self.tally.lacks_snapshot) {
            self.feed.cursor.skip_to(&trimmed);
            self.tally.handle_skip(&snapshots);
        }
        if let Some(full) = &mut self.full {
            full.handle_offers(Offers::new(snapshots, trimmed, retained));
        }
    }

    pub fn handle_run<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox, run: Run) {
        core.context.link.note_delivery(run.log.relay, core.context.clock.now);
        #[cfg(feature = "light")]
        if self.may_skim() && self.tally.skim(core, self.id, &self.feed, &run) {
            // Only the first run after a round of witnesses leaves anything to do.
            if !self.witnesses.is_in_use {
                self.witnesses.note_use(&mut core.context);
                core.context.agenda.touch(self.feed.topic);
            }
            return;
        } else {
            self.tally.finish_skimming(&mut self.feed);
        }
        core.context.agenda.touch(self.feed.topic);
        let arrivals = self.feed.handle_run(run);
        self.take(core, outbox, arrivals);
    }

    pub fn handle_page<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox, runs: &[Run]) {
        if !self.takes_pages {
            return;
        }
        #[cfg(feature = "light")]
        self.tally.finish_skimming(&mut self.feed);
        let is_for_fold = !self.feed.is_behind() && self.lagging_fold().is_some();
        let (arrivals, do_all_fit) = self.feed.handle_page(runs);
        if arrivals.is_empty() && !self.feed.is_behind() {
            self.note_all_sent(core);
        }
        let has_helped =
            self.full.as_mut().is_some_and(|full| {
                full.folding_mut().is_some_and(|it| it.handle_page(core, &self.feed, runs))
            }) || !arrivals.is_empty()
                || self.feed.has_retreated
                || self.feed.is_page_stray
                || !(self.feed.is_behind() || is_for_fold);
        // A log that has been trimmed whole leaves no run that could fail to fit.
        let was_in_vain = std::mem::replace(&mut self.was_page_in_vain, !has_helped);
        match has_helped && do_all_fit {
            // It may have been asked for by a fold that this one has replaced.
            false if is_for_fold && !was_in_vain && do_all_fit => {
                self.feed.end_fetch(&mut core.context, true, None)
            }
            // What follows a snapshot may be trimmed by now, or lie under other names at this relay.
            // But a share cannot do without its fold, and so tries another relay.
            false if is_for_fold && !core.context.is_sharing(self.id) => {
                self.feed.postpone_fetch(&mut core.context)
            }
            is_of_use => self.feed.end_fetch(&mut core.context, is_of_use, None),
        }
        if !do_all_fit || (self.was_page_in_vain && !was_in_vain) {
            self.renew_at = Some(core.context.retry_time(None, 0));
        }
        self.take(core, outbox, arrivals);
    }

    pub fn handle_fetch_refused<S: Store>(&mut self, core: &mut Core<S>, refusal: &Refusal) {
        self.feed.end_fetch(&mut core.context, false, Some(refusal));
        if matches!(refusal, Refusal::NotMember { .. }) {
            self.note_all_sent(core);
        }
    }

    fn note_all_sent<S: Store>(&mut self, core: &Core<S>) {
        let relay = core.context.relay().filter(|_| core.standing(self.id.group) == Standing::Out);
        relay.into_iter().for_each(|relay| _ = self.has_all_sent_by.insert(relay));
    }

    pub fn handle_witnesses_refused<S: Store>(&mut self, context: &mut Context<S>, refusal: &Refusal) {
        self.witnesses.handle_refused(context, refusal);
    }

    pub fn handle_presence<S: Store>(&mut self, core: &mut Core<S>, records: &Records) {
        self.presence.get_or_insert_default().handle_records(core, self.id, records, self.full.is_none());
    }

    pub fn handle_lacked_presence<S: Store>(&mut self, core: &mut Core<S>, base: BaseName) {
        self.presence.iter_mut().for_each(|presence| presence.handle_lacked(base, core.context.now()));
        core.context.agenda.touch(self.feed.topic);
    }

    pub fn space_presence(&mut self, gap: std::time::Duration, now: Time) {
        self.presence.iter_mut().for_each(|presence| presence.space(gap, now));
    }

    pub fn handle_snapshot_wanted<S: Store>(&mut self, core: &mut Core<S>, confirm: Option<&[u8]>) {
        let Some(full) = &mut self.full else { return };
        full.snapshotting.handle_wanted(core, confirm);
        if full.content.replica.has_doubtful_blob(core) {
            self.witnesses.ask_everyone();
        }
    }

    pub fn handle_revocation<S: Store>(&mut self, core: &mut Core<S>) {
        self.full.iter_mut().for_each(|full| full.content.handle_revocation(core));
    }

    /// Returns whether to subscribe again.
    pub fn advance<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox) -> bool {
        #[cfg(feature = "light")]
        if !self.may_skim() {
            self.tally.finish_skimming(&mut self.feed);
        }
        if std::mem::take(&mut self.is_sync_new) {
            self.sync_began_in = core.epoch(self.id.group);
            blob::doubt_absences(&mut core.context, self.id, None);
        }
        self.review_resting(core, outbox);
        let (feed, witnesses) = (&mut self.feed, &mut self.witnesses);
        let is_loading = self.full.as_mut().is_some_and(|full| full.advance(core, outbox, feed, witnesses));
        #[cfg(feature = "light")]
        let is_loading = is_loading || self.tally.load(core, self.id);
        #[cfg(feature = "light")]
        if self.tally.lacks_snapshot {
            self.renew_at.get_or_insert(core.context.now() + FIRST_RETRY);
        }
        let is_complete = !is_loading && self.full.as_ref().is_none_or(|full| full.content.is_complete());
        let is_outdated = self.full.as_ref().is_some_and(|full| {
            full.content.replica.has_unreadable || self.is_outdated && full.content.replica.awaits_features
        });
        if !std::mem::replace(&mut self.is_outdated, is_outdated) && is_outdated {
            let refusal = Refusal::Outdated { lacking: core.context.config.lacking_features() };
            core.context.emit(Event::Throttled { board: self.id, refusal });
        }
        self.is_synced &= !is_outdated;
        self.fetch(core, is_loading);
        self.is_caught_up |= is_complete
            && self.feed.is_caught_up()
            && core.epoch(self.id.group).is_some()
            && core.membership.is_current(self.id.group);

        let was_synced = self.witnesses.is_synced;
        self.has_judged_doubts = was_synced;
        let is_witnessed = self.witnesses.advance(core, &mut self.feed, is_complete);
        if let Some(full) = &mut self.full {
            let is_loss = std::mem::take(&mut self.witnesses.have_lost_records)
                || (is_witnessed && full.content.echoes.take_loss());
            full.content.resupply(core, outbox, is_loss);
        }
        if is_witnessed {
            self.is_caught_up = true;
            if !was_synced {
                blob::doubt_absences(&mut core.context, self.id, Some(self.witnesses.heard));
            }
            if let Some(full) = &mut self.full {
                full.content.handle_confirmed(core, outbox, &self.feed.cursor);
            }
            if !was_synced && self.full.as_ref().is_some_and(|full| !full.content.is_complete()) {
                // An edit that has just turned out to count lacks its key or blob.
                self.witnesses.resync();
            }
            if self.full.as_ref().is_some_and(|full| !full.content.kept.is_empty()) {
                self.witnesses.note_use(&mut core.context);
            }
            core.context.agenda.touch(self.feed.topic);
        }
        if was_synced && !is_loading {
            self.full.iter_mut().for_each(|full| full.content.read_afresh_if_due(core, outbox));
        }
        // The board has had one more look since the witnesses first agreed, to judge what is in doubt.
        let has_gaps = self.state().is_some_and(BoardState::has_gaps);
        if was_synced
            && !self.feed.has_retreated
            && (!self.is_synced || (is_witnessed && has_gaps))
            && !is_loading
            && self.is_settled(core)
        {
            if let Some(full) = &mut self.full {
                full.content.forgo_gaps(core);
                full.content.end_dispute_if_settled(core);
                full.content.grant_history_wish(core, outbox);
            }
            if !std::mem::replace(&mut self.is_synced, true) {
                (self.is_resumed, self.lag) = (false, Lag::None);
                if self.calls.note_sync_ended() {
                    core.context.emit(Event::Synced { board: self.id });
                }
            }
        }
        self.review_lag(core, is_complete);
        if self.feed.has_retreated {
            self.notice_retreat(outbox);
            core.context.agenda.touch(self.feed.topic);
        }
        if let Some(full) = &mut self.full {
            full.content.checkpoint_if_due(core, outbox, &self.feed.cursor);
            if full.folding_mut().is_some_and(Folding::take_question)
                | full.recovering.take_question()
                | full.inquiry.is_due(core, &mut full.content)
            {
                self.renew_at = Some(core.context.now());
            }
            if full.content.replica.lacks_blob {
                let wait = if full.are_offers_fresh { ABSENT_FOR / 4 } else { FIRST_RETRY };
                self.renew_at.get_or_insert(core.context.now() + wait);
            }
        }
        self.renew_at.take_if(|at| core.context.is_due(self.feed.topic, *at)).is_some()
    }

    /// Tells the outbox which of its saved edits a majority holds, so that it need not seal those again.
    fn review_resting<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox) {
        let (Some(full), Some(epoch)) = (&self.full, core.epoch(self.id.group)) else { return };
        if outbox.take_sync_for_rest(self.id) && self.witnesses.is_synced {
            self.witnesses.resync_at_same_relay();
        } else if outbox.is_resting(self.id) && self.witnesses.is_synced {
            outbox.end_rest(&mut core.context, self.id, epoch, |edits| full.content.is_held(edits));
        }
    }

    fn with(id: BoardId, full: Option<(Full<D>, Cursor)>) -> Board<D> {
        let (full, cursor) = full.unzip();
        let mut board = Board {
            id,
            feed: Feed::new(Topic::Board(id), cursor.unwrap_or_default()),
            witnesses: Witnesses::default(),
            full: full.map(Box::new),
            #[cfg(feature = "light")]
            tally: light::Tally::default(),
            presence: None,
            is_caught_up: false,
            was_caught_up: false,
            is_synced: false,
            has_judged_doubts: false,
            lag: Lag::None,
            calls: Calls::default(),
            is_resumed: false,
            is_outdated: false,
            renew_at: None,
            was_page_in_vain: false,
            takes_pages: true,
            has_all_sent_by: RelaySet::default(),
            is_sync_new: true,
            sync_began_in: None,
            followed_since: None,
            versioning: Versioning::default(),
        };
        board.resync();
        board
    }

    fn fetch<S: Store>(&mut self, core: &mut Core<S>, is_loading: bool) {
        // A power cut may have taken the last edits that it showed, and its relay sends those again.
        let may_have_lost = core.standing(self.id.group) == Standing::Out
            && core.context.relay().is_some_and(|relay| !self.has_all_sent_by.contains(relay));
        if (self.feed.is_behind() || may_have_lost) && !is_loading {
            self.feed.fetch(&mut core.context, None);
        } else if let Some(cursor) = self.lagging_fold() {
            self.feed.fetch(&mut core.context, Some(&cursor));
        } else {
            return;
        }
        self.takes_pages = true;
    }

    /// Whether nothing is about to look at the cursor of a light board.
    #[cfg(feature = "light")]
    fn may_skim(&self) -> bool {
        self.full.is_none()
            && self.witnesses.is_synced
            && !self.witnesses.is_asking()
            && (self.tally.is_skimming() || self.feed.is_caught_up())
    }

    /// What to fetch from for a fold that needs records.
    fn lagging_fold(&self) -> Option<Cursor> {
        self.full.as_ref()?.folding()?.lagging_cursor(&self.feed.cursor)
    }

    pub fn cancel_fold(&mut self) {
        self.full.iter_mut().for_each(|full| {
            full.snapshotting.cancel();
            full.auditing.folding.iter_mut().for_each(Folding::give_up);
        });
    }

    fn notice_retreat(&mut self, outbox: &mut Outbox) {
        if std::mem::take(&mut self.feed.has_retreated) {
            self.full.iter_mut().for_each(|full| full.handle_retreat(&self.feed, outbox));
            self.feed.has_conflicted = false;
            // What the witnesses had agreed to may be unread again, with records that the sync was waiting on.
            if self.witnesses.is_synced && !self.is_synced {
                self.witnesses.resync();
            }
        }
    }

    fn take<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox, arrivals: Vec<Arrival>) {
        self.notice_retreat(outbox);
        if !arrivals.is_empty() {
            core.context.carrier.helped_at = core.context.now();
            self.witnesses.note_use(&mut core.context);
        }
        if let Some(full) = &mut self.full {
            full.handle_arrivals(core, outbox, &self.feed, arrivals);
        } else {
            #[cfg(feature = "light")]
            arrivals.iter().for_each(|arrival| self.tally.handle_record(core, self.id, &arrival.record));
        }
    }
}
