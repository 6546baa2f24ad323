//! A writer's part in snapshots: it proposes the result of a fold, and confirms another's if its own fold agrees.

use std::collections::BTreeSet;

use bytes::Bytes;
use tessellate_wire::codec::size_of;
use tessellate_wire::hold::MAX_HOLDS;
use tessellate_wire::limits::MAX_AWAITED;
use tessellate_wire::log::Heads;
use tessellate_wire::record::{Inputs, SnapshotNotice};
use tessellate_wire::retired::mark_in;
use tessellate_wire::tally::Tally;
use tessellate_wire::{BlobId, BoardId, Hash, Time, Topic};

use super::content::Content;
use super::fold::Fold;
use super::folding::{Folding, Progress};
use super::notices::Notices;
use super::residue::all_writers_sign;
use super::snapshot::{Fetched, Purpose, Snapshot, Stance, can_present, is_admin, parse_notice};
use super::timers::{FOLD_STALLS_AFTER, SOON};
use crate::blob::MAX_BLOB_BYTES;
use crate::compression::{blur_size, compress_apart};
use crate::context::Core;
use crate::document::outline::client_ends;
use crate::outbox::Outbox;
use crate::reading::cursor::Place;
use crate::reading::feed::Feed;
use crate::reading::witnesses::Witnesses;
use crate::rows::Table;
use crate::{Document, Showing, Store};

/// Nothing that waits at a quota is replaced for a smaller saving.
pub(super) const LEAST_CONDENSED_BYTES: usize = 16 << 10;

pub(super) struct Snapshotting {
    board: BoardId,
    pub notices: Notices,
    pub folding: Option<Folding>,
    /// The digest of the snapshot that is being checked, once it has been fetched, and all of one of a later round.
    proposed: Option<(Hash, Option<Box<Snapshot>>)>,
    is_wanted: bool,
    /// The board is about to be shared.
    is_urgent: bool,
    /// The own snapshot, until its notice is in a log. Relays free only one that a notice names, so it is stored.
    draft: Option<Draft>,
    /// The notice of the last fold, which need not be computed again.
    computed: Option<SnapshotNotice>,
    /// The last own snapshot, with all that it covers. Its notice leaves out retired logs.
    made: Option<(BlobId, Heads)>,
    /// The same for the last one that it has confirmed.
    confirmed: Option<(BlobId, Heads)>,
    /// Until then it proposes no snapshot in place of one that it cannot check, or two writers could do so for ever.
    replaces_from: Time,
    #[cfg(feature = "faults")]
    pub faults: Faults,
}

/// What each fold gets wrong, as changed code might.
#[cfg(feature = "faults")]
#[derive(Default)]
pub(super) struct Faults {
    pub updates: Vec<Bytes>,
    pub proofs: Vec<Hash>,
    pub releases: Vec<BlobId>,
}

struct Draft {
    notice: SnapshotNotice,
    is_posted: bool,
}

enum Outcome {
    Pending,
    Computed {
        snapshot: Box<Snapshot>,
        awaits: BTreeSet<Place>,
        inputs: Inputs,
    },
    Agreed,
    /// This one cannot be had or confirmed, and a new one could.
    Overtaken,
    /// It would give newcomers what a confirmed or presented one keeps from them. The next renewal replaces it.
    Stale,
    Failed,
}

impl Snapshotting {
    pub fn load<S: Store>(core: &Core<S>, board: BoardId) -> Snapshotting {
        let draft = core.context.rows.get(&Table::Draft.of_board(board));
        Snapshotting {
            board,
            notices: Notices::default(),
            folding: None,
            proposed: None,
            is_wanted: false,
            is_urgent: false,
            draft: draft.map(|notice| Draft { notice, is_posted: false }),
            computed: None,
            made: None,
            confirmed: None,
            replaces_from: Time(0),
            #[cfg(feature = "faults")]
            faults: Faults::default(),
        }
    }

    /// A relay asks for a new snapshot, or to confirm the one in this signed notice.
    pub fn handle_wanted<S: Store>(&mut self, core: &Core<S>, confirm: Option<&[u8]>) {
        let running = self.folding.as_ref().map(|folding| folding.notice.as_ref());
        match confirm.map(|record| parse_notice(self.board, record)) {
            None => self.is_wanted |= self.draft.is_none() && running != Some(None),
            Some(Some((_, notice))) if running != Some(Some(&notice)) => {
                (self.folding, self.proposed) =
                    (Some(Folding::new(self.board, Some(notice), core.context.now())), None);
            }
            Some(_) => {}
        }
    }

    /// Makes a snapshot that no relay has asked for.
    pub fn renew(&mut self, is_urgent: bool) {
        (self.is_wanted, self.is_urgent) = (true, is_urgent);
    }

    /// What the snapshot covers, with the retired logs if the device has computed it.
    pub fn spell_out<'a>(&'a self, notice: &'a SnapshotNotice) -> &'a Heads {
        let mut computed = self.made.iter().chain(&self.confirmed);
        computed.find(|(blob, _)| *blob == notice.blob).map_or(&notice.covers, |(_, covers)| covers)
    }

    pub fn is_busy(&self) -> bool {
        self.is_wanted || self.folding.is_some() || self.draft.is_some() || !self.notices.is_empty()
    }

    pub fn cancel(&mut self) {
        (self.folding, self.proposed) = (None, None);
    }

    /// The board's cursor has stepped back or been renamed.
    pub fn restart_fold(&mut self) {
        self.folding.iter_mut().for_each(Folding::restart);
    }

    /// The device may not write.
    pub fn stop<S: Store>(&mut self, core: &mut Core<S>) {
        if self.draft.take().is_some() {
            core.context.rows.delete(Table::Draft.of_board(self.board));
        }
        self.cancel();
        (self.is_wanted, self.notices) = Default::default();
    }

    pub fn advance<S: Store, D: Document>(
        &mut self,
        core: &mut Core<S>,
        outbox: &mut Outbox,
        content: &mut Content<D>,
        feed: &Feed,
        witnesses: &mut Witnesses,
    ) {
        self.advance_draft(core, outbox);
        // Relays will ask a writer that can read it all.
        if content.replica.has_unreadable {
            self.is_wanted = false;
            self.cancel();
        }
        // It would upload again what has been sent of a large edit, and share the line with the rest.
        let is_untimely = self.is_wanted && !self.is_urgent && outbox.is_amid_large_edit(self.board);
        // A confirmation that is on its way will give the new snapshot a later base.
        if self.is_wanted
            && !is_untimely
            && self.folding.is_none()
            && self.draft.is_none()
            && self.notices.is_empty()
        {
            (self.is_wanted, self.folding) =
                (false, Some(Folding::new(self.board, None, core.context.now())));
        }
        if let Some(mut folding) = self.folding.take() {
            folding.is_urgent = self.is_urgent;
            let outcome = match self.advance_fold(&mut folding, core, outbox, content, feed, witnesses) {
                Outcome::Pending if folding.has_stalled(core, feed) => Outcome::Failed,
                outcome => outcome,
            };
            match outcome {
                Outcome::Pending => self.folding = Some(folding),
                outcome => self.conclude(core, outbox, folding.notice, outcome),
            }
        }
        if feed.is_subscribed() {
            self.notices.send(&mut core.context, self.board, feed.is_caught_up());
        }
    }

    /// A snapshot of much that has since been deleted may never fit in the group's quota.
    pub fn abandon_bloated_draft<S: Store, D: Document>(
        &mut self,
        core: &mut Core<S>,
        outbox: &mut Outbox,
        content: &mut Content<D>,
    ) {
        let Some(blob) = self.draft.as_ref().map(|draft| draft.notice.blob) else { return };
        let state = content.state.encode();
        let fresh = compress_apart(&state, &client_ends(&state), core.context.config.compression_level).len()
            + size_of(&content.replica.assemblies.all)
            + size_of(&content.replica.pending)
            + size_of(&content.replica.streams);
        if outbox.bytes_to_upload(self.board, blob) > fresh + LEAST_CONDENSED_BYTES {
            outbox.abandon_upload(&mut core.context, self.board, blob);
            content.release(core, outbox, blob);
            core.context.rows.delete(Table::Draft.of_board(self.board));
            self.draft = None;
        }
    }

    fn advance_draft<S: Store>(&mut self, core: &mut Core<S>, outbox: &Outbox) {
        match &mut self.draft {
            Some(Draft { notice, is_posted: is_posted @ false })
                if !outbox.is_uploading(self.board, notice.blob) =>
            {
                // One that a full group has held up would otherwise keep its room beside the share's own.
                let presents = (notice.is_urgent || core.context.is_sharing(self.board))
                    && can_present(&core.context)
                    && is_admin(core, self.board, core.id);
                let stance = if presents { Stance::Presents } else { Stance::Proposes };
                self.notices.post_snapshot(core, self.board, notice, stance);
                *is_posted = true;
            }
            Some(Draft { is_posted: true, .. }) if self.notices.is_empty() => {
                core.context.rows.delete(Table::Draft.of_board(self.board));
                self.draft = None;
            }
            _ => {}
        }
    }

    fn advance_fold<S: Store, D: Document>(
        &mut self,
        folding: &mut Folding,
        core: &mut Core<S>,
        outbox: &mut Outbox,
        content: &mut Content<D>,
        feed: &Feed,
        witnesses: &mut Witnesses,
    ) -> Outcome {
        let now = core.context.now();
        // A snapshot is one update, so an edit that breaks documents would hide all the rest from newcomers.
        match content.showing() {
            Showing::All => {}
            Showing::Behind => return (core.context.agenda.wake(feed.topic, now + SOON), Outcome::Pending).1,
            Showing::Failed => return Outcome::Failed,
        }
        if would_expose(content, feed, folding) {
            return Outcome::Stale;
        }
        let is_informed = folding.notice.is_none()
            || all_writers_sign(core, content.board)
            || content.residue.witness_notices(core, &feed.cursor, witnesses);
        if let Some(notice) = folding.notice.as_ref().filter(|_| self.proposed.is_none()) {
            if notice.inputs.is_none() {
                return Outcome::Overtaken;
            } else if self.computed.as_ref() == Some(notice) {
                return Outcome::Agreed;
            }
            // Edits go first. A fold would share the line with their blobs, and then fetch those again.
            let fetched = (!content.replica.is_fetching_blob)
                .then(|| Snapshot::fetch(core, self.board, notice, Purpose::Check));
            match fetched {
                Some(Fetched::Ready(mut snapshot))
                    if is_described_by(&snapshot, notice)
                        && Tally::of(&snapshot.streams).tree().root() == notice.tally =>
                {
                    snapshot.take_names_of(&feed.cursor.heads());
                    folding.covers = snapshot.covers.clone();
                    self.proposed =
                        Some((snapshot.digest(), (notice.round().number > 0).then_some(snapshot)));
                }
                Some(Fetched::Ready(_) | Fetched::Unusable) => return Outcome::Failed,
                Some(Fetched::NotYet) | None => {}
            }
            folding.note_progress(now);
            if self.proposed.is_none() {
                return Outcome::Pending;
            }
        }
        let is_new = folding.notice.is_none();
        let checked_round = folding.notice.as_ref().map(SnapshotNotice::round);
        let (fold, inputs) = match folding.advance(core, feed, witnesses) {
            Progress::Read(fold, inputs) => (fold, inputs.clone()),
            Progress::Pending => return Outcome::Pending,
            Progress::Overtaken => return Outcome::Overtaken,
            Progress::Failed => return Outcome::Failed,
        };
        if fold.is_outdated(core) || checked_round.is_some_and(|round| round != inputs.round) {
            return Outcome::Overtaken;
        }
        // Folding hides rivals that only a missing edit would show.
        if content.state.may_have_rivals()
            || content.state.history_wish().is_some()
            || witnesses.wants_everyone
            || !is_informed
        {
            return Outcome::Pending;
        }
        #[cfg(feature = "faults")]
        self.faults.apply_to(fold);
        let Some(snapshot) = fold.finish(core) else {
            if fold.replica.is_fetching_blob {
                folding.note_progress(now);
            }
            return Outcome::Pending;
        };
        if supply_what_is_lacking(core, outbox, content, fold, &snapshot)
            || content.replica.awaits_blob(core, &fold.replica, &feed.cursor, witnesses)
            || is_new && fold.is_premature(core, &snapshot, content, &feed.cursor, witnesses)
        {
            return Outcome::Failed;
        }
        // Relays cannot tell notices from edits by their number, and would ask for one snapshot after another. But
        // only the next trim frees a large snapshot that was proposed too late.
        let frees_another = fold.largest_proposed > (size_of(&snapshot) + LEAST_CONDENSED_BYTES) as u64;
        let replaces_stale =
            is_new && content.residue.handle_fold(&mut core.context, &snapshot.covers, &inputs.bases);
        if is_new
            && !fold.has_news
            && !frees_another
            && !replaces_stale
            && let [base] = inputs.bases[..]
        {
            content.residue.handle_covered(&mut core.context, base, &snapshot.covers);
            return Outcome::Failed;
        }
        let awaits = fold.replica.awaited_places(core);
        let agrees = self.proposed.as_ref().is_some_and(|(digest, whole)| {
            *digest == snapshot.digest()
                || fold.starts_late
                    && whole.as_ref().is_some_and(|it| it.only_restores(&snapshot, &fold.edits))
        });
        match &folding.notice {
            None => Outcome::Computed { snapshot: Box::new(snapshot), awaits, inputs },
            Some(notice) if agrees && notice.awaits == awaits => {
                self.confirmed = Some((notice.blob, snapshot.covers));
                Outcome::Agreed
            }
            // Snapshots forget the hashes that late fences are checked against, so a base can make a difference.
            Some(notice) if notice.inputs != Some(inputs) => Outcome::Overtaken,
            Some(_) => {
                core.context.differing_folds += 1;
                Outcome::Failed
            }
        }
    }

    fn conclude<S: Store>(
        &mut self,
        core: &mut Core<S>,
        outbox: &mut Outbox,
        checked: Option<SnapshotNotice>,
        outcome: Outcome,
    ) {
        let (board, now) = (self.board, core.context.now());
        self.proposed = None;
        core.context.agenda.touch(Topic::Board(board));
        match (outcome, checked) {
            (Outcome::Computed { snapshot, awaits, inputs }, _) => {
                let (size, bytes) =
                    (size_of(&snapshot), snapshot.encode(core.context.config.compression_level));
                let bytes = Bytes::from(blur_size(
                    bytes.into(),
                    core.context.config.compression_level,
                    &mut core.context.rng,
                ));
                if size.max(bytes.len()) <= MAX_BLOB_BYTES && awaits.len() <= MAX_AWAITED {
                    let tally = Tally::of(&snapshot.streams);
                    let (releases, holds) = snapshot.releases_and_holds();
                    let further = if holds.len() < MAX_HOLDS { Vec::new() } else { snapshot.further_holds() };
                    let notice = SnapshotNotice {
                        blob: outbox.push_snapshot(core, board, &bytes, &snapshot.retired, &tally, &further),
                        tally: tally.tree().root(),
                        bytes: size as u64,
                        releases,
                        holds,
                        covers: snapshot.retired.abridge(&snapshot.covers),
                        awaits,
                        inputs: Some(inputs),
                        is_urgent: std::mem::take(&mut self.is_urgent),
                    };
                    core.context.rows.put(Table::Draft.of_board(board), &notice);
                    self.computed = Some(notice.clone());
                    self.made = Some((notice.blob, snapshot.covers));
                    self.draft = Some(Draft { notice, is_posted: false });
                }
            }
            (Outcome::Agreed, Some(notice)) => {
                self.notices.post_snapshot(core, board, &notice, Stance::Confirms);
                self.computed = Some(notice);
            }
            (Outcome::Overtaken, _) if now >= self.replaces_from => {
                (self.is_wanted, self.replaces_from) = (self.draft.is_none(), now + FOLD_STALLS_AFTER);
            }
            (Outcome::Failed, Some(_)) => tracing::warn!(?board, "declined to confirm a snapshot"),
            _ => tracing::debug!(?board, "gave up a fold"),
        }
    }
}

#[cfg(feature = "faults")]
impl Faults {
    fn apply_to(&self, fold: &mut Fold) {
        self.updates.iter().for_each(|update| fold.add_update(update.clone()));
        self.proofs.iter().for_each(|digest| fold.replica.pending.evidence.make_up_proof(*digest));
        self.releases.iter().for_each(|blob| fold.replica.spend(*blob));
    }
}

/// An answer to an objection must be confirmed all the same, and places in two stories cannot be compared.
fn would_expose<D>(content: &Content<D>, feed: &Feed, folding: &Folding) -> bool {
    let Some(notice) = &folding.notice else { return false };
    // Only the snapshot itself says what a mark stands for.
    let covers = if mark_in(&notice.covers).is_some() { &folding.covers } else { &notice.covers };
    !covers.is_empty()
        && notice.round().number <= content.footing.round
        && content.residue.would_expose(covers)
        && feed.cursor.heads().iter().chain(covers).all(|(log, _)| !log.is_branch())
}

fn is_described_by(snapshot: &Snapshot, notice: &SnapshotNotice) -> bool {
    let freed = snapshot.freed();
    notice.releases.iter().all(|blob| freed.contains(blob)) && notice.holds == snapshot.releases_and_holds().1
}

/// Publishes what newcomers would need and no record holds any more. Returns whether the snapshot must wait for that.
fn supply_what_is_lacking<S: Store, D: Document>(
    core: &mut Core<S>,
    outbox: &mut Outbox,
    content: &mut Content<D>,
    fold: &Fold,
    snapshot: &Snapshot,
) -> bool {
    if fold.has_copied_base {
        // Release 0.4 left some removals of attachments out of its snapshots.
        let mut spent = content.replica.pending.spent.clone();
        spent.retain(|blob| !snapshot.pending.has_spent(*blob));
        spent.into_iter().for_each(|blob| content.release(core, outbox, blob));
    }
    // These rest on a fence that nobody who starts from a snapshot can check.
    let unchecked = fold.replica.unchecked.iter().map(|unchecked| unchecked.update.clone());
    let history = content.state.history_beyond(&snapshot.state).map(Bytes::from);
    let mut lacking = Vec::from_iter(unchecked.chain(history).map(|update| (update, None)));
    lacking.extend(content.holds_lacked_by(snapshot, &fold.freed).map(|(update, blob)| (update, Some(blob))));
    // Whatever an earlier fold has published may still be there.
    if !content.is_tainted && !content.kept.has_doubts() {
        for (update, removed) in &lacking {
            if outbox.own_edits(content.board).all(|(_, own, _)| own != update) {
                content.publish(core, outbox, update.clone());
                // A full group takes edits only together with a removal, and waits for this snapshot.
                removed.iter().for_each(|blob| content.release(core, outbox, *blob));
            }
        }
    }
    !lacking.is_empty()
}
