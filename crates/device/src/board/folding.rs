//! Getting a fold its inputs: the snapshots that the relay offers now, heads that a majority holds, and the
//! records in between.

use tessellate_wire::log::{Head, Heads, LogId, Run, head_of};
use tessellate_wire::objection::Round;
use tessellate_wire::record::{Inputs, SnapshotNotice};
use tessellate_wire::retired::is_mark;
use tessellate_wire::{BoardId, Time};

use super::entrance::reach;
use super::fold::Fold;
use super::offers::Offers;
use super::snapshot::{Fetched, Purpose, Snapshot};
use super::timers::{FOLD_STALLS_AFTER, SOON, WITNESSED_WITHIN};
use crate::Store;
use crate::context::Core;
use crate::reading::cursor::{Cursor, Relation};
use crate::reading::feed::Feed;
use crate::reading::witnesses::Witnesses;

pub(super) struct Folding {
    board: BoardId,
    /// The notice whose snapshot is computed again, if it is no new one.
    pub notice: Option<SnapshotNotice>,
    /// All the heads that its snapshot covers, once that has been fetched.
    pub covers: Heads,
    /// Whether the board has subscribed again for the relay's offers, and the answer.
    has_asked: bool,
    offers: Option<Offers>,
    /// What a new snapshot should cover if witnesses hold it, and how long to wait for that.
    wanted: Option<(Heads, Time)>,
    /// A share waits for the new snapshot, and would need a second if this one left out anything that has been read.
    pub is_urgent: bool,
    reading: Option<Box<Reading>>,
    stalls_at: Time,
}

struct Reading {
    fold: Fold,
    inputs: Inputs,
    /// The bases that have yet to be fetched.
    bases: Vec<SnapshotNotice>,
    /// Heads on the board's own cursor, at or past the covered ones. Its hashes before them may be forgotten, so
    /// `onward` reads from there to here. That shows that the covered records are those which witnesses hold.
    anchors: Heads,
    onward: Cursor,
}

pub(super) enum Progress<'a> {
    Pending,
    /// Everything is read and witnessed.
    Read(&'a mut Fold, &'a Inputs),
    /// The relay has dropped records or a snapshot that it needs. A new snapshot would not need them.
    Overtaken,
    Failed,
}

impl Folding {
    pub fn new(board: BoardId, notice: Option<SnapshotNotice>, now: Time) -> Folding {
        let stalls_at = now + FOLD_STALLS_AFTER;
        Folding {
            board,
            notice,
            covers: Heads::new(),
            has_asked: false,
            offers: None,
            wanted: None,
            is_urgent: false,
            reading: None,
            stalls_at,
        }
    }

    /// Whether the board must subscribe again.
    pub fn take_question(&mut self) -> bool {
        !std::mem::replace(&mut self.has_asked, true)
    }

    pub fn handle_offers(&mut self, offers: &Offers) {
        self.offers = self.has_asked.then(|| offers.clone());
    }

    /// The board's cursor has stepped back or been renamed, so it bears out nothing that was read.
    pub fn restart(&mut self) {
        (self.wanted, self.reading) = (None, None);
    }

    /// It stalls at once.
    pub fn give_up(&mut self) {
        (self.offers, self.reading, self.stalls_at) = (None, None, Time(0));
    }

    /// Something that it needs is on its way.
    pub fn note_progress(&mut self, now: Time) {
        self.stalls_at = now + FOLD_STALLS_AFTER;
    }

    /// What to fetch from, while it needs records. It needs none of the other logs, which are at the board's `own`.
    pub fn lagging_cursor(&self, own: &Cursor) -> Option<Cursor> {
        let mut unread =
            self.reading.as_ref().filter(|reading| reading.bases.is_empty())?.unread().peekable();
        unread.peek()?;
        let mut cursor = Cursor::at(own.heads(), false);
        cursor.retire(own.retired());
        unread.for_each(|(log, head)| cursor.jump(log, head));
        Some(cursor)
    }

    /// Returns whether the page took it any further.
    pub fn handle_page<S: Store>(&mut self, core: &mut Core<S>, feed: &Feed, runs: &[Run]) -> bool {
        let Some(reading) = self.reading.as_mut().filter(|reading| reading.bases.is_empty()) else {
            return false;
        };
        let mut passed = Vec::new();
        for run in runs {
            if !reading.onward.has_read((run.log, head_of(&reading.anchors, run.log).position)) {
                _ = reading.onward.read(&feed.topic, run, &mut passed);
            }
        }
        let has_helped = reading.fold.read(core, runs) || !passed.is_empty();
        if has_helped {
            self.note_progress(core.context.now());
        }
        has_helped
    }

    pub fn advance<S: Store>(
        &mut self,
        core: &mut Core<S>,
        feed: &Feed,
        witnesses: &mut Witnesses,
    ) -> Progress<'_> {
        if self.reading.is_none() {
            self.reading = self.begin(core, feed, witnesses).map(Box::new);
        }
        let (Some(reading), Some(offers)) = (&mut self.reading, &self.offers) else {
            return Progress::Pending;
        };
        let is_witnessed =
            reading.anchors.iter().all(|(log, head)| feed.cursor.is_confirmed((*log, head.position)));
        if !is_witnessed {
            witnesses.confirm_by(core.context.now() + SOON / 4);
        }
        while let Some(notice) = reading.bases.last() {
            let mut base = match Snapshot::fetch(core, self.board, notice, Purpose::Fold) {
                Fetched::Ready(base) => base,
                Fetched::NotYet => {
                    // A download gives up by itself.
                    self.stalls_at = core.context.now() + FOLD_STALLS_AFTER;
                    return Progress::Pending;
                }
                Fetched::Unusable => return Progress::Failed,
            };
            let reach = base.enter(&offers.trimmed, feed, &reading.fold.cursor);
            if self.notice.is_none() {
                reading.fold.cover_forgotten(&reach);
            }
            reading.fold.add_base(*base, &reach, notice);
            reading.bases.pop();
            self.stalls_at = core.context.now() + FOLD_STALLS_AFTER;
        }
        if reading.unread().any(|(log, head)| head.position < head_of(&offers.trimmed, log).position) {
            return Progress::Overtaken;
        } else if reading.unread().next().is_some() {
            return Progress::Pending;
        }
        let is_borne_out =
            |(log, head): &(LogId, Head)| reading.onward.relation(*log, *head) == Relation::Read;
        if !reading.fold.is_on_course() || !reading.anchors.iter().all(is_borne_out) {
            return Progress::Failed;
        } else if !is_witnessed {
            return Progress::Pending;
        }
        Progress::Read(&mut reading.fold, &reading.inputs)
    }

    pub fn has_stalled<S: Store>(&self, core: &mut Core<S>, feed: &Feed) -> bool {
        core.context.is_overdue(feed.topic, self.stalls_at)
    }

    /// `None` until the inputs are known.
    fn begin<S: Store>(
        &mut self,
        core: &mut Core<S>,
        feed: &Feed,
        witnesses: &mut Witnesses,
    ) -> Option<Reading> {
        let (board, own_epoch) = (self.board, core.epoch(self.board.group)?);
        let (mut covers, epoch) = match &self.notice {
            None => (self.witnessed_heads(core, feed, witnesses)?, own_epoch),
            Some(notice) => (self.covers.clone(), notice.inputs.as_ref().map_or(own_epoch, |it| it.epoch)),
        };
        if epoch > own_epoch {
            core.hear_of_epoch(board.group, epoch, None);
            return None;
        }
        let offers = self.offers.as_ref().filter(|_| feed.is_subscribed())?;
        let next = offers.next_round(core, board, self.notice.as_ref());
        let (offers, from) = match next {
            Some(next) => {
                let joined = core.membership.joined(&mut core.context, board.group).unwrap_or(u64::MAX);
                offers.start_of_round(next.from, joined, self.notice.as_ref())
            }
            None => (offers.current(), 0),
        };
        let bases = self.choose_bases(core, &offers, feed, witnesses)?;
        let round = match (next, &self.notice) {
            (Some(_), Some(notice)) => notice.round(),
            (Some(next), None) => Round { from, ..next },
            (None, _) => bases.iter().map(SnapshotNotice::round).max().unwrap_or_default(),
        };
        let mut start = Cursor::default();
        bases.iter().for_each(|base| start.skip_to(&reach(&base.covers, &offers.trimmed, feed)));
        if self.notice.is_none() {
            // To cover a story is to vouch for its start.
            let rootless = feed.cursor.rootless();
            covers.retain(|(log, _)| {
                (!log.is_graft() && rootless.iter().all(|(story, _)| story != log))
                    || start.has_read((*log, head_of(&offers.trimmed, *log).position))
            });
            let mut furthest = Cursor::at(covers, false);
            // The board loads a snapshot whose mark is new to it, and so knows the retired logs.
            let (marks, named): (Heads, Heads) = start.heads().into_iter().partition(is_mark);
            if feed.cursor.distance_to(&marks) > 0 {
                return None;
            }
            furthest.skip_to(&named);
            covers = furthest.heads();
        }
        let (confirmed, mut anchors) = (feed.cursor.confirmed(), Heads::new());
        for &(log, head) in covers.iter().filter(|(log, head)| start.relation(*log, *head) != Relation::Read)
        {
            match feed.cursor.relation(log, head) {
                Relation::Read => anchors.push((log, head)),
                Relation::Confirmed => anchors.push((log, head_of(&confirmed, log))),
                Relation::Ahead | Relation::Conflicts => return None,
            }
        }
        // It waits for no key, which may be made up. If one that it lacks matters, it proposes a snapshot of its own.
        let mut keys = core.context.config.federation.key_counts();
        if let Some(named) = self.notice.as_ref().and_then(|notice| notice.inputs.as_ref()) {
            keys.iter_mut().zip(named.keys).for_each(|(own, named)| *own = named.min(*own));
        }
        let inputs = Inputs { bases: bases.iter().map(SnapshotNotice::digest).collect(), epoch, round, keys };
        let onward = Cursor::at(covers.clone(), true);
        let mut fold = Fold::new(board, &inputs, covers);
        fold.starts_late = next.is_some() && offers.has_one_early_writer() && round.from < from;
        Some(Reading { fold, inputs, bases, anchors, onward })
    }

    /// All that the device had read when it began, unless witnesses are slow to bear that out.
    fn witnessed_heads<S: Store>(
        &mut self,
        core: &mut Core<S>,
        feed: &Feed,
        witnesses: &mut Witnesses,
    ) -> Option<Heads> {
        let now = core.context.now();
        let all_read = || (feed.cursor.heads(), now + core.context.patience(WITNESSED_WITHIN));
        if !witnesses.is_synced {
            match self.is_urgent {
                true => _ = self.wanted.get_or_insert_with(all_read),
                // The sync's own round will do.
                false => self.wanted = Some((Heads::new(), now)),
            }
            return None;
        }
        if self.wanted.is_none() {
            self.wanted = Some(all_read());
            witnesses.confirm_by(now);
        }
        let (wanted, until) = self.wanted.as_ref()?;
        let is_witnessed = wanted.iter().all(|(log, head)| feed.cursor.is_confirmed((*log, head.position)));
        if is_witnessed || core.context.is_due(feed.topic, *until) {
            return Some(feed.cursor.confirmed().into_iter().chain(feed.cursor.retired()).collect());
        }
        witnesses.confirm_by(now + SOON / 4);
        None
    }

    /// A notice's own bases if they are all on offer, and else whichever lie under it. `None` while witnesses are asked.
    fn choose_bases<S: Store>(
        &self,
        core: &mut Core<S>,
        offers: &Offers,
        feed: &Feed,
        witnesses: &mut Witnesses,
    ) -> Option<Vec<SnapshotNotice>> {
        let lies_under = |inner: &SnapshotNotice, outer: &SnapshotNotice| {
            inner != outer && Cursor::at(outer.covers.clone(), false).distance_to(&inner.covers) == 0
        };
        let named = self.notice.iter().flat_map(|notice| &notice.inputs).flat_map(|inputs| &inputs.bases);
        let is_named = |base: &SnapshotNotice| named.clone().any(|named| *named == base.digest());
        let is_wanted = |base: &_| {
            self.notice
                .as_ref()
                .is_none_or(|notice| is_named(base) || lies_under(base, notice) || base == notice)
        };
        let mut bases = Vec::new();
        for mut choice in offers.confirmed(core, self.board, is_wanted) {
            // A user who may not read under a presented snapshot is asked about it only once nobody else can check it.
            let is_itself = self.notice.as_ref() == Some(&choice.notice);
            if (!is_itself || choice.is_only_presented())
                && choice.is_believed(core, feed.topic, witnesses)?
            {
                bases.push(choice.notice);
            }
        }
        bases.sort_by_cached_key(SnapshotNotice::digest);
        let count = named.clone().count();
        if count > 0 && bases.iter().filter(|base| is_named(base)).count() == count {
            bases.retain(is_named);
        }
        Some(bases)
    }
}

impl Reading {
    fn unread(&self) -> impl Iterator<Item = (LogId, Head)> {
        let (mut unread, onward): (Heads, Heads) = (self.fold.unread().collect(), self.onward.heads());
        for &(log, anchor) in &self.anchors {
            if !self.onward.has_read((log, anchor.position)) && unread.iter().all(|(other, _)| *other != log)
            {
                unread.push((log, head_of(&onward, log)));
            }
        }
        unread.into_iter()
    }
}
