//! Finding out what it means that a relay has listed a closed board.
//!
//! A list has no heads. A board that the device has never read is simply unread, and costs nothing. For one that it
//! stores, it asks the listing relays to bear witness, and [`news`](crate::reading::news) judges their heads.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::device::Request;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::log::Run;
use tessellate_wire::{BoardId, GroupId, RelayId, RelaySet, Shards, Time, Topic};

use super::Device;
use crate::membership::Host;
use crate::reading::cursor::WITH_ONE_HONEST;
use crate::reading::exchange::Exchange;
use crate::reading::holdings::Poll;
use crate::reading::listed::Listed;
use crate::reading::news::{FIRST_PAGE_BYTES, has_news, is_read_through, is_untouched};
use crate::timers::HEAD_START;
use crate::{Document, Store};

const AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct Checks {
    queued: BTreeSet<BoardId>,
    running: BTreeMap<BoardId, Check>,
    /// Boards that only relays list, and whether each has yet to be asked for a writer's record.
    unproven: BTreeMap<BoardId, bool>,
    /// The board that the app has opened last. No check starts until it has caught up, or until then.
    awaited: Option<(BoardId, Time)>,
}

enum Check {
    /// These relays are asked what they hold.
    Asking(RelaySet, Poll),
    /// It ends with the peek or the reading.
    Judging,
    Proving(Exchange),
}

impl Checks {
    pub fn queue(&mut self, id: BoardId) {
        if !self.running.contains_key(&id) {
            self.queued.insert(id);
        }
    }

    /// The answers so far may be older than the edit for which the board has been listed again.
    pub fn start_over(&mut self, id: BoardId) {
        self.running.remove(&id);
        self.queued.insert(id);
    }

    pub fn restart(&mut self, shards: &Shards) {
        let is_void = |id: &BoardId| shards.contains(&id.shard().0);
        self.queued.extend(self.running.extract_if(.., |id, _| is_void(id)).map(|(id, _)| id));
        self.unproven.retain(|id, is_due| *is_due || !is_void(id));
    }

    /// A relay that had no writer's record of a board may have one by now.
    pub fn forget_disproofs(&mut self, group: GroupId) {
        self.unproven.retain(|id, is_due| *is_due || id.group != group);
    }

    pub fn running_in(&self, group: GroupId) -> impl Iterator<Item = BoardId> {
        self.running.range(group.boards()).map(|(id, _)| *id)
    }

    pub fn are_done_in(&self, group: GroupId) -> bool {
        self.queued.range(group.boards()).copied().chain(self.running_in(group)).next().is_none()
    }
}

impl<S: Store, D: Document> Device<S, D> {
    /// Takes up the checks that the rows say are owed.
    pub(super) fn resume_checks(&mut self, group: GroupId) {
        let listed = Listed::of_group(&self.core.context.rows, group).into_iter();
        listed.filter(|(_, it)| !it.unchecked.is_empty()).for_each(|(id, _)| self.spaces.checks.queue(id));
    }

    /// A check that cannot start would be queued again by each look at the list, which would never be synced.
    pub(super) fn seek_proof(&mut self, id: BoardId) {
        let is_due = *self.spaces.checks.unproven.entry(id).or_insert(true);
        if is_due && self.may_check(id) && !self.boards.contains_key(&id) {
            self.spaces.checks.queue(id);
        }
    }

    /// Call it before the board's news are forgotten. It may be closed again before it has read them.
    pub(in crate::device) fn note_shown(&mut self, id: BoardId) {
        let context = &mut self.core.context;
        if !id.is_first() && !is_read_through(&context.rows, id) {
            Listed::change(&mut context.rows, id, |listed| listed.unchecked = listed.listed_by);
        }
        self.spaces.checks.awaited = Some((id, context.now() + HEAD_START));
    }

    pub(in crate::device) fn start_board_checks(&mut self) {
        while let Some(id) =
            self.news.first_put_off().filter(|_| self.core.context.link.has_storing_majority())
        {
            self.check_again(id);
        }
        if !self.spaces.checks.queued.is_empty()
            && let Some((id, until)) = self.spaces.checks.awaited
            && self.boards.get(&id).is_some_and(|board| !board.is_caught_up())
            && !self.core.context.is_due(Topic::Board(id), until)
        {
            return;
        }
        while self.spaces.checks.running.len() < AT_ONCE + self.reading_places.extra(self.core.context.now())
            && let Some(id) = self.spaces.checks.queued.pop_first()
        {
            if let Some(check) = self.may_check(id).then(|| self.choose_check(id)).flatten() {
                self.spaces.checks.running.insert(id, check);
                self.core.context.agenda.touch(Topic::Board(id));
            } else {
                self.core.context.agenda.touch(Topic::Group(id.group));
            }
        }
    }

    /// The board has been listed again, or more relays can be asked about it.
    pub(super) fn check_again(&mut self, id: BoardId) {
        if self.news.is_put_off(id) {
            self.news.resume_reading(id);
            self.core.context.agenda.touch(Topic::Board(id));
        }
        self.spaces.checks.start_over(id);
    }

    /// A relay hints at a first board's edits only once for each subscription, and then not for its group.
    pub(in crate::device) fn is_kept_first_board(&self, id: BoardId) -> bool {
        id.is_first()
            && self.spaces.watched.contains(&id.group)
            && Listed::load(&self.core.context.rows, id).is_some_and(|listed| listed.is_kept_current)
    }

    /// If not, closing the board or joining the group leads back here.
    fn may_check(&self, id: BoardId) -> bool {
        self.spaces.watched.contains(&id.group)
            && self.core.epoch(id.group).is_some()
            && !self.outbox.light.contains(&id)
            && !self.is_purged(id)
            && (!self.boards.contains_key(&id) || self.news.needs_reading(id))
    }

    fn choose_check(&mut self, id: BoardId) -> Option<Check> {
        let context = &mut self.core.context;
        let listed = Listed::load(&context.rows, id).filter(|_| !self.boards.contains_key(&id))?;
        // A first board has a subscription of its own.
        let is_judged = id.is_first() && context.config.watch_closed_boards;
        if self.news.is_put_off(id) {
            // Only its reading waits for a majority. A proof that is due must start, or it is queued again at once.
            self.spaces.checks.unproven.get(&id)?.then(|| Check::Proving(Exchange::for_page()))
        } else if !listed.unchecked.is_empty() && listed.is_kept_current {
            self.news.begin_reading(id);
            Some(Check::Judging)
        } else if !listed.unchecked.is_empty() && !is_judged && !is_known_unread(&context.rows, id) {
            Some(Check::Asking(listed.unchecked, Poll::new(context)))
        } else {
            Listed::change(&mut context.rows, id, |listed| listed.unchecked = RelaySet::default());
            // A relay that has only now listed it may have more to show.
            let is_due = self.spaces.checks.unproven.get_mut(&id)?;
            *is_due |= !listed.unchecked.is_empty();
            is_due.then(|| Check::Proving(Exchange::for_page()))
        }
    }

    pub(in crate::device) fn advance_board_check(&mut self, id: BoardId) {
        let Some(mut check) = self.spaces.checks.running.remove(&id) else { return };
        // A board that is kept current may stay open after its reading.
        let is_read = matches!(check, Check::Judging)
            && self.core.context.is_backstage(id)
            && self.boards.get(&id).is_some_and(|board| board.is_synced());
        let (topic, may_check, context) =
            (Topic::Board(id), is_read || self.may_check(id), &mut self.core.context);
        if !may_check {
            self.news.stop(context, id);
            return context.agenda.touch(Topic::Group(id.group));
        }
        if let Check::Asking(relays, poll) = &mut check {
            let answered = context.holdings.relays(topic, poll.question, |_| true);
            // What only a silent relay holds, the others list once they have it.
            if answered.len() >= MAJORITY || relays.iter().all(|relay| answered.contains(relay)) {
                let answers = Vec::from_iter(context.holdings.newest(topic, poll.question).cloned());
                answers.iter().for_each(|it| self.news.handle_word(context, id, Some(&it.holds.heads)));
                check = Check::Judging;
            } else {
                let asked = if poll.times_asked == 0 { *relays } else { RelayId::ALL.into_iter().collect() };
                poll.ask_if_due(context, topic, asked);
            }
        }
        if let Check::Proving(fetch) = &mut check
            && fetch.should_ask(context, topic)
        {
            context.send(Request::Fetch { topic, cursor: Vec::new(), max_bytes: FIRST_PAGE_BYTES });
        }
        if matches!(check, Check::Judging) && !self.news.is_judging(id) {
            if !self.news.is_put_off(id) {
                Listed::change(&mut context.rows, id, |listed| listed.unchecked = RelaySet::default());
            }
            return context.agenda.touch(Topic::Group(id.group));
        }
        self.spaces.checks.running.insert(id, check);
    }

    /// A page of a closed board.
    pub(in crate::device) fn look_for_proof(&mut self, id: BoardId, runs: &[Run]) {
        self.core.context.agenda.touch(Topic::Board(id));
        if let Some(Check::Proving(fetch)) = self.spaces.checks.running.get_mut(&id) {
            // An honest relay holds records of it, so the own relay is behind, or is left in the end.
            let listed = Listed::load(&self.core.context.rows, id);
            if runs.is_empty() && listed.is_some_and(|listed| listed.listed_by.len() >= WITH_ONE_HONEST) {
                return fetch.retry_later(&mut self.core.context, None);
            }
            self.spaces.checks.running.remove(&id);
            self.spaces.checks.unproven.insert(id, false);
            if runs.iter().flat_map(|run| run.records.iter()).any(|record| self.core.is_by_writer(id, record))
            {
                Listed::change(&mut self.core.context.rows, id, |listed| listed.is_proven = true);
                self.spaces.checks.unproven.remove(&id);
                self.spaces.relisted.insert(id.group);
            }
            self.core.context.agenda.touch(Topic::Group(id.group));
        }
    }
}

/// Of a board that a relay has listed.
fn is_known_unread<S: Store>(rows: &crate::rows::Rows<S>, id: BoardId) -> bool {
    has_news(rows, id) || is_untouched(rows, id)
}
