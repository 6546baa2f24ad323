//! Reading a topic without gaps: live runs where they fit, and pages to close the distance.

use tessellate_wire::device::Request;
use tessellate_wire::log::{Head, Heads, LogId, Run, head_of};
use tessellate_wire::receipt::Holds;
use tessellate_wire::retired::{is_mark, mark_in};
use tessellate_wire::{Refusal, Set, Topic};

use crate::Store;
use crate::context::Context;
use crate::link::Trouble;
use crate::membership::Host;
use crate::reading::cursor::{Arrival, Cursor, Place, Relation};
use crate::reading::exchange::Exchange;
use crate::reading::page_size::PageSize;
use crate::reading::renaming::Renaming;

/// Live runs that wait for backfill. Beyond this they are dropped, and fetched in their turn.
const EARLY_BYTES: usize = 1 << 20;
/// Coming from another relay explains this many contradictions in each log, and a snapshot perhaps another.
const STEPS_BACK: usize = 2;
const RELAPSES: usize = 1;

pub(crate) struct Feed {
    pub topic: Topic,
    pub cursor: Cursor,
    /// Whether the cursor has stepped back since this was last cleared.
    pub has_retreated: bool,
    /// Whether it did so because a log told another story.
    pub has_conflicted: bool,
    /// What the relay is known to hold. `None` until it has answered the subscription.
    target: Option<Heads>,
    early: Vec<Run>,
    early_bytes: usize,
    /// In each log, where the unconfirmed records that came as early runs begin.
    splices: Vec<Place>,
    fetch: Exchange,
    /// The page on its way was asked for before the heads were known, so the relay is not to blame if it is of no use.
    is_page_a_guess: bool,
    /// What that page was asked to follow.
    asked_after: Heads,
    /// The page in hand answers an earlier fetch, such as one that was repeated. To ask again on that would keep two
    /// fetches under way for good.
    pub is_page_stray: bool,
    /// A subscription of this session has asked for a page. Another would get the same one again.
    has_opened: bool,
    page_size: PageSize,
    /// Runs in this session that contradicted the cursor.
    pub conflicts: usize,
    /// The logs that they were in.
    contradicted: Set<LogId>,
    /// Where the last page of this session ended, in each log that it had.
    paged_to: Heads,
}

impl Feed {
    pub fn new(topic: Topic, cursor: Cursor) -> Feed {
        Feed {
            topic,
            cursor,
            has_retreated: false,
            has_conflicted: false,
            target: None,
            early: Vec::new(),
            early_bytes: 0,
            splices: Vec::new(),
            conflicts: 0,
            contradicted: Set::default(),
            paged_to: Heads::new(),
            fetch: Exchange::for_page(),
            is_page_a_guess: false,
            asked_after: Heads::new(),
            is_page_stray: false,
            has_opened: false,
            page_size: PageSize::default(),
        }
    }

    /// Forgets what the last session said. Its early runs stay, since hashes show whether they fit.
    pub fn restart(&mut self) {
        (self.fetch, self.is_page_a_guess, self.has_opened) = (Exchange::for_page(), false, false);
        self.forget_heads();
    }

    /// The session goes on, so a page that is on its way will still come.
    pub fn forget_heads(&mut self) {
        (self.target, self.conflicts, self.contradicted, self.paged_to) = Default::default();
        if !self.fetch.is_asked() {
            self.fetch = Exchange::for_page();
        }
    }

    /// Whether the subscription that is about to leave should ask for a page.
    pub fn open(&mut self) -> bool {
        !std::mem::replace(&mut self.has_opened, true) && !self.fetch.is_asked()
    }

    /// The relay says that a page follows its heads.
    pub fn await_page<S: Store>(&mut self, context: &mut Context<S>) {
        // It could otherwise put off the timeout for ever.
        if !self.is_subscribed() && !self.fetch.is_asked() {
            self.fetch.await_answer(context, self.topic);
            self.page_size = PageSize::default();
            self.page_size.ask(self.topic, context.config.page_bytes, context.now());
            (self.is_page_a_guess, self.asked_after) = (true, Heads::new());
        }
    }

    pub fn is_subscribed(&self) -> bool {
        self.target.is_some()
    }

    pub fn target(&self) -> Option<&Heads> {
        self.target.as_ref()
    }

    pub fn is_behind(&self) -> bool {
        self.target.as_ref().is_some_and(|target| self.cursor.distance_to(target) > 0)
    }

    /// Whether the device has read all that its relay has spoken of.
    pub fn is_caught_up(&self) -> bool {
        self.is_subscribed() && !self.is_behind()
    }

    /// Whether the relay's log may not lead through a head that others have under its name. A contradiction suggests
    /// that only until the device has read so far again, unless the relay has two stories of it.
    pub fn may_tell_another_story(&self, log: LogId, head: Head) -> bool {
        let has_stories =
            || self.target.iter().flatten().any(|(it, _)| it.is_branch() && it.is_family_of(log));
        self.contradicted.contains(&log) && (!self.cursor.relation(log, head).is_covered() || has_stories())
    }

    /// The caller renames the places that it holds.
    pub fn handle_heads(&mut self, heads: Heads, trimmed: &Heads) -> Renaming {
        self.cursor.revive_branched(&heads);
        let renaming = Renaming::towards(&heads, trimmed, &self.cursor);
        self.cursor.rename(&renaming);
        self.early.iter_mut().for_each(|run| renaming.apply(&mut run.log));
        self.splices.iter_mut().for_each(|(log, _)| renaming.apply(log));
        for &(log, head) in &heads {
            if self.cursor.relation(log, head) == Relation::Conflicts {
                self.cursor.step_back(log, head);
                self.contradicted.insert(log);
                (self.has_retreated, self.has_conflicted) = (true, true);
            }
        }
        // What this relay lacks may be lost everywhere. It is read again if it turns up.
        self.has_retreated |= self.cursor.retreat(&heads);
        self.early.retain(|run| end_of(run) <= head_of(&heads, run.log).position);
        self.count_early();
        self.target = Some(heads);
        renaming
    }

    /// A witness holds `head` under a name that the device does not know. If the own relay has it in a log
    /// that the device takes for read, the device read another story under that name, and steps back in it.
    pub fn reread_if_misnamed(&mut self, head: Head) {
        let logs = self.target.iter().flatten().filter(|(_, held)| *held == head);
        for log in logs.map(|(log, _)| *log).collect::<Vec<_>>() {
            if matches!(self.cursor.relation(log, head), Relation::Confirmed | Relation::Conflicts)
                && self.cursor.logs_with(head).next().is_none()
            {
                self.step_back(log, head);
            }
        }
    }

    /// Steps back in each log that the own relay holds less of than is confirmed, unless witnesses bear out its name.
    pub fn reread_unproven(&mut self, held: &Heads, witnessed: &[&Heads]) {
        for &(log, head) in held {
            if self.cursor.relation(log, head) == Relation::Confirmed
                && !self.cursor.covers_by_name(log, head, witnessed)
            {
                self.step_back(log, head);
                self.target.iter_mut().for_each(|target| target.push((log, head)));
            }
        }
    }

    /// The rootless grafts of whose starts the own relay has more.
    pub fn rooted_by(&self, own: &Holds) -> Vec<Place> {
        let has_more =
            |&(log, base): &Place| head_of(&own.heads, log).position > 0 && own.lost_of(log) < base;
        self.cursor.rootless().into_iter().filter(has_more).collect()
    }

    /// Unreads those, so that the device gets that too.
    pub fn reread_rooted(&mut self, own: &Holds) {
        for (log, _) in self.rooted_by(own) {
            self.cursor.jump(log, Head::START);
            (self.has_retreated, self.has_conflicted) = (true, true);
        }
    }

    /// A mark is read only if its logs are. If the own relay holds one that the device has stepped back in, and names
    /// only the mark, then nothing but the snapshot can bring it back. Returns whether that is so.
    pub fn reread_retired(&mut self, held: &Heads) -> bool {
        let Some(target) = self.target.as_ref().filter(|target| mark_in(target).is_some()) else {
            return false;
        };
        let mut needs_snapshot = false;
        let unnamed: Heads =
            held.iter().copied().filter(|it| !is_mark(it) && head_of(target, it.0).position == 0).collect();
        for (log, head) in unnamed {
            match self.cursor.relation(log, head) {
                Relation::Read | Relation::Confirmed => continue,
                Relation::Conflicts => self.step_back(log, head),
                Relation::Ahead => {}
            }
            self.cursor.forget_marks();
            needs_snapshot = true;
        }
        needs_snapshot
    }

    pub fn handle_run(&mut self, run: Run) -> Vec<Arrival> {
        let mut arrivals = Vec::new();
        if let Some(target) = &mut self.target
            && run.after.position != self.cursor.position(run.log)
        {
            // Only positions are compared from here on, so the end's hash need not be computed.
            target.retain(|(log, _)| *log != run.log);
            target.push((run.log, Head { position: end_of(&run), ..run.after }));
        }
        if !self.read(&run, &mut arrivals) && self.early_bytes < EARLY_BYTES {
            self.early_bytes += run.records.0.len() + size_of::<Run>();
            self.early.push(run);
        }
        arrivals
    }

    /// Also returns whether every run fitted. If not, the relay has trimmed what the cursor needs.
    pub fn handle_page(&mut self, runs: &[Run]) -> (Vec<Arrival>, bool) {
        let is_early = |run: &Run| run.after.position < head_of(&self.asked_after, run.log).position;
        self.is_page_stray = self.fetch.is_asked() && runs.iter().any(is_early);
        self.page_size.note_records(runs);
        let mut arrivals = Vec::new();
        let has_two_stories = |run: &Run| {
            let end = head_of(&self.paged_to, run.log);
            end.position == run.after.position && end != run.after
        };
        if runs.iter().any(has_two_stories) {
            // Nothing explains that, and a page can take seconds.
            self.conflicts = usize::MAX;
        }
        let misfits = runs.iter().filter(|run| !self.read(run, &mut arrivals)).count();
        let paged = arrivals.len();
        self.paged_to = self.cursor.heads();
        self.paged_to.retain(|(log, head)| arrivals.iter().rev().any(|it| it.place == (*log, head.position)));
        self.early.retain(|run| self.cursor.read(&self.topic, run, &mut arrivals) == Err(Relation::Ahead));
        self.splices.retain(|place| self.cursor.has_read(*place) && !self.cursor.is_confirmed(*place));
        for Arrival { place, .. } in &arrivals[paged..] {
            if self.splices.iter().all(|(log, _)| *log != place.0) {
                self.splices.push(*place);
            }
        }
        self.early.shrink_to(2 * self.early.len());
        self.count_early();
        (arrivals, misfits == 0)
    }

    /// A page that helped is followed by the next at once.
    pub fn end_fetch<S: Store>(
        &mut self,
        context: &mut Context<S>,
        has_helped: bool,
        refusal: Option<&Refusal>,
    ) {
        if std::mem::take(&mut self.is_page_stray) && refusal.is_none() {
            return;
        }
        if std::mem::take(&mut self.is_page_a_guess) && refusal.is_none() || has_helped {
            self.fetch.succeed();
            self.page_size.handle_page(context.now());
            context.carrier.helped_at = context.now();
            if self.is_behind() {
                context.link.note_bulk(context.clock.now);
            }
        } else {
            self.fetch.retry_later(context, refusal);
        }
    }

    /// The page was of no use, through no fault of the relay.
    pub fn postpone_fetch<S: Store>(&mut self, context: &mut Context<S>) {
        if !std::mem::take(&mut self.is_page_stray) {
            self.fetch.postpone(context);
        }
    }

    pub fn limit_pages(&mut self, wanted_bytes: Option<u32>) {
        self.page_size.wanted_bytes = wanted_bytes;
    }

    /// Asks for the page after the cursor, or after `other`, unless one is on its way.
    pub fn fetch<S: Store>(&mut self, context: &mut Context<S>, other: Option<&Cursor>) {
        if self.conflicts > self.contradicted.len() * STEPS_BACK + RELAPSES {
            context.report(Trouble::Wrong);
        }
        if self.fetch.should_ask(context, self.topic) {
            let cursor =
                other.unwrap_or(&self.cursor).heads_for(self.target.as_ref().unwrap_or(&Heads::new()));
            let max_bytes = self.page_size.ask(self.topic, context.config.page_bytes, context.now());
            self.asked_after.clone_from(&cursor);
            context.send(Request::Fetch { topic: self.topic, cursor, max_bytes });
        }
    }

    /// The log tells another story than the one that was read, at or after `head`.
    fn step_back(&mut self, log: LogId, head: Head) {
        if !self.undo_splice(log) {
            self.cursor.step_back(log, head);
        }
        (self.has_retreated, self.has_conflicted) = (true, true);
        self.conflicts = self.conflicts.saturating_add(1);
        self.contradicted.insert(log);
    }

    /// An early run that the last relay spoiled fits at its start. The pages before it need not be read again.
    fn undo_splice(&mut self, log: LogId) -> bool {
        let splice = self.splices.extract_if(.., |(spliced, _)| *spliced == log).next();
        let is_undone = splice.is_some_and(|place| self.cursor.unread_from(place));
        if is_undone {
            (self.early, self.early_bytes) = Default::default();
        }
        is_undone
    }

    fn count_early(&mut self) {
        self.early_bytes = self.early.iter().map(|run| run.records.0.len() + size_of::<Run>()).sum();
    }

    /// Returns `false` if the run is ahead of the cursor.
    fn read(&mut self, run: &Run, arrivals: &mut Vec<Arrival>) -> bool {
        match self.cursor.read(&self.topic, run, arrivals) {
            Err(Relation::Conflicts) => {
                self.step_back(run.log, run.after);
                if let Some(target) = &mut self.target {
                    target.push((run.log, Head { position: run.after.position.max(1), ..run.after }));
                }
                true
            }
            result => result.is_ok(),
        }
    }
}

fn end_of(run: &Run) -> u64 {
    run.after.position.saturating_add(run.records.iter().count() as u64)
}
