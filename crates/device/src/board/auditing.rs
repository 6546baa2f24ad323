//! Noticing a wrong snapshot.
//!
//! A device that has read the records under a snapshot *audits* it. It folds the board as a newcomer would get it,
//! and compares that with its own. The fold must have all that the own board had before it, and nothing that the own
//! board lacks after it. Each snapshot builds on the last, so one audit covers all so far.
//!
//! A signer waits for some hours, or until it opens the board again. Whatever spoilt its fold may spoil its answer to
//! the objection too, so readers should come first. But even then the objection keeps the records for another day.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_wire::log::Heads;
use tessellate_wire::objection::Round;
use tessellate_wire::record::SnapshotNotice;
use tessellate_wire::{BlobId, BoardId, Map, Time, Topic};

use super::content::Content;
use super::fold::Fold;
use super::folding::{Folding, Progress};
use super::replica::StreamKey;
use super::residue::has_come;
use super::rounds::Footing;
use super::snapshot::{Snapshot, Stance};
use super::timers::{
    AUDIT_AGAIN_AFTER, AUDIT_BYTES_PER_S, AUDITS_SPREAD, FOLD_STALLS_AFTER, LONGEST_AUDIT_PAUSE,
    SIGNER_AUDITS_AFTER,
};
use crate::context::{Context, Core, Standing};
use crate::document::{self, Catalogue};
use crate::outbox::Outbox;
use crate::reading::feed::Feed;
use crate::reading::witnesses::Witnesses;
use crate::rows::Table;
use crate::{Document, EditId, Store};

pub(super) struct Auditing {
    board: BoardId,
    schedule: Schedule,
    /// It owes an audit only for what it has signed since the board was opened.
    is_put_off: bool,
    before: Option<Before>,
    pub folding: Option<Folding>,
}

#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
struct Schedule {
    /// The date from which an audit is due, if one is owed, and the size of the snapshot.
    owed: Option<(u64, u64)>,
    /// The last snapshot that the device has signed, and the last that it has seen confirmed.
    signed: Option<BlobId>,
    confirmed: Option<BlobId>,
    /// The date of the last audit, and the pause after it.
    ended_s: u64,
    pause_s: u64,
    /// Audits since the last that found nothing wrong.
    failures: u32,
    /// The released attachments of versions for which it has objected.
    claimed: Vec<BlobId>,
}

/// The own board as the audit began.
struct Before {
    state: Vec<u8>,
    streams: Map<StreamKey, u64>,
    heads: Heads,
    /// The fold waits until these are in a log, but only so long.
    own_edits: Vec<EditId>,
    until: Time,
}

enum Verdict {
    /// With the attachments that it releases although a version holds them, of which its writers may not have known.
    Right(Vec<BlobId>),
    Wrong,
    Unknown,
}

impl Auditing {
    pub fn load<S: Store>(core: &Core<S>, board: BoardId) -> Auditing {
        let schedule = core.context.rows.get(&key(board)).unwrap_or_default();
        Auditing { board, schedule, is_put_off: false, before: None, folding: None }
    }

    pub fn is_busy(&self) -> bool {
        self.before.is_some()
    }

    pub fn has_signed_the_last(&self) -> bool {
        self.schedule.signed.is_some() && self.schedule.signed == self.schedule.confirmed
    }

    /// It begins again as soon as it can.
    pub fn cancel(&mut self) {
        (self.before, self.folding) = (None, None);
    }

    #[cfg(feature = "faults")]
    pub fn waive<S: Store>(&mut self, context: &mut Context<S>) {
        self.reschedule(context, |schedule| schedule.owed = None);
    }

    pub fn note_signed<S: Store>(&mut self, context: &mut Context<S>, notice: &SnapshotNotice) {
        self.reschedule(context, |schedule| schedule.signed = Some(notice.blob));
    }

    pub fn handle_notice<S: Store, D>(
        &mut self,
        context: &mut Context<S>,
        content: &Content<D>,
        stance: Stance,
        notice: &SnapshotNotice,
    ) {
        if stance != Stance::Confirms || self.schedule.confirmed == Some(notice.blob) {
            return;
        }
        // Those that are caught up all get the notice at once.
        let spread_s = if content.is_caught_up { AUDITS_SPREAD.as_secs() } else { 0 };
        let due_s = context.calendar.best_guess() + spread_s * (256 + u64::from(context.stream.0[1])) / 256;
        let held = content.catalogue().kept_among(notice.releases.iter().copied());
        self.is_put_off =
            self.schedule.signed == Some(notice.blob) && (self.is_put_off || self.schedule.owed.is_none());
        self.reschedule(context, |schedule| {
            schedule.confirmed = Some(notice.blob);
            let frees_held = held.iter().any(|blob| !schedule.claimed.contains(blob));
            if content.skipped.distance_to(&notice.covers) == 0 && !frees_held {
                schedule.owed = None;
            } else {
                schedule.owed =
                    Some((schedule.owed.map_or(due_s, |(first_s, _)| first_s.min(due_s)), notice.bytes));
            }
        });
    }

    /// Returns whether to object.
    pub fn advance<S: Store, D: Document>(
        &mut self,
        core: &mut Core<S>,
        outbox: &Outbox,
        content: &Content<D>,
        feed: &Feed,
        witnesses: &mut Witnesses,
    ) -> bool {
        let Some((due_s, bytes)) = self.schedule.owed else {
            return (self.cancel(), false).1;
        };
        if self.before.is_none() {
            let (Schedule { ended_s, pause_s, .. }, date) =
                (&self.schedule, core.context.calendar.best_guess());
            // The clock was wrong then.
            let is_misdated = *ended_s > date || due_s > date + 2 * AUDITS_SPREAD.as_secs();
            let delay_s = if self.is_put_off { SIGNER_AUDITS_AFTER.as_secs() } else { 0 };
            let due_s = (due_s + delay_s).max(ended_s.saturating_add(*pause_s));
            let is_due = is_misdated && !self.is_put_off || has_come(&mut core.context, self.board, due_s);
            if !(is_due && witnesses.is_synced && feed.is_caught_up() && can_judge(core, content)) {
                return false;
            }
            self.before = Some(Before {
                state: content.state.encode(),
                streams: content.replica.streams.clone(),
                heads: feed.cursor.heads(),
                own_edits: outbox.own_edits(self.board).map(|(edits, ..)| edits.last()).collect(),
                until: core.context.now() + FOLD_STALLS_AFTER,
            });
        }
        let Some(verdict) = self.judge(core, content, feed, witnesses) else { return false };
        let objects = self.conclude(&mut core.context, verdict, bytes);
        core.context.wrong_snapshots += u64::from(objects);
        objects
    }

    /// `None` while the fold is under way.
    fn judge<S: Store, D: Document>(
        &mut self,
        core: &mut Core<S>,
        content: &Content<D>,
        feed: &Feed,
        witnesses: &mut Witnesses,
    ) -> Option<Verdict> {
        let (before, now) = (self.before.as_mut()?, core.context.now());
        before.own_edits.retain(|edit| !content.echoes.has_come_back(*edit));
        if !before.own_edits.is_empty() {
            return core.context.is_due(feed.topic, before.until).then_some(Verdict::Unknown);
        }
        let folding = self.folding.get_or_insert_with(|| Folding::new(self.board, None, now));
        // It must cover all that has been read.
        folding.is_urgent = true;
        match folding.advance(core, feed, witnesses) {
            Progress::Read(fold, inputs) if !is_comparable(content.footing, fold, inputs.round) => {
                return Some(Verdict::Unknown);
            }
            Progress::Read(fold, _) if can_judge(core, content) => {
                if let Some(folded) = fold.finish(core) {
                    let has_newest =
                        self.schedule.confirmed.is_some_and(|blob| fold.base_blobs.contains(&blob));
                    return Some(match before.compare(core, content, feed, fold, &folded) {
                        // A relay may offer a snapshot long after it has passed on the confirmation.
                        Verdict::Right(_) if !has_newest => Verdict::Unknown,
                        verdict => verdict,
                    });
                }
            }
            Progress::Read(..) | Progress::Pending => {}
            Progress::Overtaken | Progress::Failed => return Some(Verdict::Unknown),
        }
        folding.has_stalled(core, feed).then_some(Verdict::Unknown)
    }

    /// The pause keeps to a budget of bytes. It grows while audits fail, since a mistake may be past mending.
    fn conclude<S: Store>(&mut self, context: &mut Context<S>, verdict: Verdict, bytes: u64) -> bool {
        let (date, mut objects) = (context.calendar.best_guess(), matches!(verdict, Verdict::Wrong));
        self.cancel();
        context.agenda.touch(Topic::Board(self.board));
        self.reschedule(context, |schedule| {
            let mut pause = Duration::from_secs(bytes / AUDIT_BYTES_PER_S).min(LONGEST_AUDIT_PAUSE);
            if let Verdict::Right(released) = verdict {
                objects = released.iter().any(|blob| !schedule.claimed.contains(blob));
                (schedule.owed, schedule.failures, schedule.claimed) = (None, 0, released);
            } else {
                pause = pause.max(AUDIT_AGAIN_AFTER.saturating_mul(4u32.saturating_pow(schedule.failures)));
                schedule.failures += 1;
            }
            (schedule.ended_s, schedule.pause_s) = (date, pause.as_secs());
        });
        objects
    }

    fn reschedule<S: Store>(&mut self, context: &mut Context<S>, change: impl FnOnce(&mut Schedule)) {
        let stored = self.schedule.clone();
        change(&mut self.schedule);
        if self.schedule != stored {
            context.rows.put(key(self.board), &self.schedule);
        }
    }
}

impl Before {
    fn compare<S: Store, D>(
        &self,
        core: &Core<S>,
        content: &Content<D>,
        feed: &Feed,
        fold: &Fold,
        folded: &Snapshot,
    ) -> Verdict {
        let (own, theirs) = (&content.replica, &fold.replica);
        // They may rightly have followed different stories of a relay's log, and then have different records.
        let heads = [&self.heads, &feed.cursor.heads(), &folded.covers];
        let is_forked = heads.into_iter().flatten().any(|(log, _)| log.is_branch());
        // Evidence or a blob can let a record count for one of them while it waits at the other.
        let is_fold_behind = self.streams.iter().any(|(stream, next)| {
            theirs.next(stream) < *next && (is_forked || stream.0 == core.id || theirs.is_held_up(stream))
        });
        let is_own_behind = theirs
            .streams
            .iter()
            .any(|(stream, next)| own.next(stream) < *next && (is_forked || own.is_held_up(stream)));
        if is_fold_behind || is_own_behind || fold.cursor.distance_to(&self.heads) > 0 {
            return Verdict::Unknown;
        }
        // The own board merges a waiting record that an edit builds on, and a fold does not.
        let may_have_borrowed = theirs.has_held_up() && !document::is_whole(&folded.state);
        let has_lost = !document::includes(&folded.state, &self.state);
        let (catalogue, own_spent) = (content.catalogue(), own.pending.all_spent());
        let spent = folded.pending.all_spent();
        let listed = folded.catalogue().versions;
        let mut known =
            Catalogue::in_update(&self.state).unwrap_or_default().without(&own_spent).versions.into_keys();
        let mut freed = spent.iter().chain(&fold.released);
        if has_lost && may_have_borrowed {
            Verdict::Unknown
        } else if has_lost
            || !document::includes(&content.state.encode(), &folded.state)
            || known.any(|version| !listed.contains_key(&version))
            || freed.any(|blob| !own_spent.contains(blob) && catalogue.shows(blob))
        {
            Verdict::Wrong
        } else {
            let mut held = catalogue.kept_among(fold.released.iter().copied());
            held.sort_unstable();
            Verdict::Right(held)
        }
    }
}

/// Whether the own board is exactly what the records that it has read make it.
fn can_judge<S: Store, D: Document>(core: &Core<S>, content: &Content<D>) -> bool {
    matches!(core.standing(content.board.group), Standing::Reader | Standing::Writer)
        && core.context.config.takes_snapshots
        && content.is_complete()
        && content.interim.is_none()
        && content.dispute.is_none()
        && !(content.is_tainted || content.holds_lost_edits || content.kept.has_doubts())
        && !(content.must_read_afresh() || content.footing.is_objecting || content.state.may_have_rivals())
        && !content.replica.has_unreadable
        && content.replica.repeats.is_empty()
}

/// Not if an objection is open, the relay is behind, or the own board rests on a snapshot that has been undone.
fn is_comparable(mut footing: Footing, fold: &Fold, round: Round) -> bool {
    footing.enter(round);
    fold.base_round == Some(round) && footing.round == round.number && !footing.is_void
}

fn key(board: BoardId) -> Vec<u8> {
    Table::Footing.numbered(Topic::Board(board), 0)
}
