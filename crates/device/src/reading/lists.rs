//! Asking relays which of a group's boards have been edited since a mark.
//!
//! The own relay is asked when it hints at an edit. Two others are asked once between idle checks, since the own one may
//! be lying. So an idle device costs the same however many boards there are.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tessellate_wire::device::Request;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::limits::{MAX_BOARDS, MAX_NEWS_GROUPS};
use tessellate_wire::news::{GroupNews, Known, News, NewsMark};
use tessellate_wire::{
    BoardId, BoardKey, GroupId, Map, Refusal, RelayId, RelaySet, RelaySigned, Set, Shards, Time, Topic,
};

use super::exchange::Exchange;
use super::listed::Listed;
use super::timers::{AFTER_HINT, DELIVERY_WITHIN, FORGOTTEN_AFTER, LONGEST_AFTER_HINT, STRAGGLERS_WITHIN};
use crate::Store;
use crate::agenda::{doubled, jittered};
use crate::context::{Context, Core};
use crate::membership::Host;
use crate::rows::{Rows, Table};
use crate::timers::{AFTER_REFUSAL, TRY_AGAIN_AFTER};

/// A liar could list boards without end. Each relay admits its own share while it is cut off from the others.
const MAX_INTRODUCED: u64 = RELAYS as u64 * MAX_BOARDS + 1;
/// From other relays in one round, which is twice what those boards take.
const MAX_PAGES: u32 = 128;

#[derive(Default)]
pub(crate) struct Lists {
    by_group: Map<GroupId, List>,
    /// What this turn has yet to ask, so that groups share a question.
    unsent: BTreeMap<(RelayId, GroupId), Known>,
    /// The groups that are no spaces to this device, and of which a relay has listed further boards.
    unexplored: Set<GroupId>,
    /// By nonce.
    questions: Map<u64, Question>,
    /// That of the next question.
    serial: u64,
}

#[derive(Default)]
struct List {
    /// `None` unless the group is a space.
    marks: Option<Marks>,
    /// The own relay owes an answer to a question with this serial or a later one.
    own: Option<(u64, Exchange)>,
    /// When to act on its hint, and the wait since the last time.
    hint_due: Time,
    is_hinted: bool,
    pause: Duration,
    round: Option<Round>,
    next_round: Option<Time>,
}

/// A space's row. It is stored in one batch with the rows of the boards under its marks.
#[derive(Default, Serialize, Deserialize)]
struct Marks {
    by_relay: [Option<NewsMark>; RELAYS],
    /// How many boards each relay was the first to list.
    introduced: [u64; RELAYS],
}

/// Another relay owes an answer.
#[derive(Default)]
struct Round {
    since: u64,
    /// When to ask, or to give up on those that were asked.
    due: Time,
    is_unanswered: bool,
    attempts: u32,
    pages: u32,
    /// Those that have more to list, and when to ask for that.
    unfinished: (RelaySet, Time),
    /// For a share, which must hear of a board that only two relays hold.
    canvass: Option<Canvass>,
}

/// All relays in reach are asked.
#[derive(Default)]
struct Canvass {
    answered: RelaySet,
    /// One of those has listed a board, which counts as real once a second lists it too.
    has_listing: bool,
    /// Known once one that is not behind has answered.
    ends_at: Option<Time>,
}

struct Question {
    relay: RelayId,
    serial: u64,
    groups: Vec<Known>,
    at: Time,
}

impl Lists {
    pub fn is_stored<S: Store>(rows: &Rows<S>, group: GroupId) -> bool {
        rows.get_bytes(&key_of(group)).is_some()
    }

    pub fn is_space(&self, group: GroupId) -> bool {
        self.by_group.get(&group).is_some_and(|list| list.marks.is_some())
    }

    /// Keeps marks for the group from now on, also after a restart.
    pub fn make_space<S: Store>(&mut self, rows: &mut Rows<S>, group: GroupId) {
        let marks = rows.get(&key_of(group)).unwrap_or_else(|| {
            rows.put(key_of(group), &Marks::default());
            Marks::default()
        });
        self.by_group.entry(group).or_default().marks = Some(marks);
    }

    pub fn has_unexplored_boards(&self, group: GroupId) -> bool {
        self.unexplored.contains(&group) && !self.is_space(group)
    }

    pub fn forget(&mut self, group: GroupId) {
        self.by_group.remove(&group);
    }

    pub fn is_asking(&self, group: GroupId) -> bool {
        self.by_group.get(&group).is_some_and(|list| list.round.is_some()) || self.is_asking_own(group)
    }

    pub fn is_asking_own(&self, group: GroupId) -> bool {
        self.by_group.get(&group).is_some_and(|list| list.own.is_some())
    }

    pub fn ask_own<S: Store>(&mut self, context: &mut Context<S>, group: GroupId) {
        self.by_group.entry(group).or_default().own.get_or_insert_default().0 = self.serial;
        context.agenda.touch(Topic::Group(group));
    }

    pub fn ask_others<S: Store>(&mut self, context: &mut Context<S>, group: GroupId) {
        self.by_group.entry(group).or_default().begin_round(self.serial);
        context.agenda.touch(Topic::Group(group));
    }

    /// The same, but one answer will not do.
    pub fn ask_all_others<S: Store>(&mut self, context: &mut Context<S>, group: GroupId) {
        self.by_group.entry(group).or_default().round =
            Some(Round { canvass: Some(Canvass::default()), ..Round::default() });
        self.ask_others(context, group);
    }

    pub fn handle_hint<S: Store>(&mut self, context: &mut Context<S>, group: GroupId) {
        if let Some(list) = self.by_group.get_mut(&group).filter(|list| !list.is_hinted) {
            let is_busy = context.now() < list.hint_due + list.pause;
            list.pause = if is_busy { (2 * list.pause).min(LONGEST_AFTER_HINT) } else { AFTER_HINT };
            list.is_hinted = true;
            context.agenda.touch(Topic::Group(group));
        }
    }

    /// A new session owes no answer.
    pub fn restart<S: Store>(&mut self, context: &mut Context<S>, shards: &Shards) {
        let is_void = |group: &GroupId| shards.contains(&group.shard().0);
        self.unsent.retain(|(_, group), _| !is_void(group));
        self.questions.retain(|_, question| !question.groups.iter().all(|known| is_void(&known.group)));
        for (group, list) in self.by_group.iter_mut().filter(|(group, _)| is_void(group)) {
            list.own.iter_mut().for_each(|(_, exchange)| *exchange = Exchange::default());
            if list.round.is_some() {
                list.begin_round(0);
            }
            context.agenda.touch(Topic::Group(*group));
        }
    }

    pub fn handle_refused<S: Store>(&mut self, context: &mut Context<S>, group: GroupId, refusal: &Refusal) {
        let own = self.by_group.get_mut(&group).and_then(|list| list.own.as_mut());
        own.into_iter().for_each(|(_, exchange)| exchange.retry_later(context, Some(refusal)));
    }

    /// Returns the boards that it lists, whose rows now say so.
    pub fn handle_news<S: Store>(&mut self, core: &mut Core<S>, news: &RelaySigned<News>) -> Vec<BoardId> {
        let Some(question) = self.questions.get(&news.statement.nonce) else { return Vec::new() };
        // A gateway may have turned to another relay's owner, which then answers for it.
        let is_own = Some(question.relay) == core.context.relay();
        let is_genuine =
            (is_own || news.relay == question.relay) && news.is_current(core.context.federation());
        let differing: Map<GroupId, &GroupNews> =
            news.statement.groups.iter().map(|it| (it.group, it)).collect();
        let mut boards = Vec::new();
        for known in news.statement.answers(&question.groups).filter(|_| is_genuine).unwrap_or_default() {
            let (group, page) = (known.group, differing.get(&known.group).copied());
            let Some(list) = self.by_group.get_mut(&group) else { continue };
            if list.mark(question.relay) != known.mark {
                // Another answer has overtaken it.
                continue;
            }
            if let Some(page) = page {
                page.epoch.into_iter().for_each(|epoch| core.hear_of_epoch(group, epoch, Some(news.relay)));
                if list.marks.is_none() && page.boards.iter().any(|it| it.key != BoardKey::FIRST) {
                    self.unexplored.insert(group);
                }
                boards.extend(list.store(&mut core.context, question.relay, news.relay, page));
            }
            match is_own {
                true => list.note_own_answer(&mut core.context, question, page),
                false => list.note_other_answer(&core.context, question, page),
            }
            core.context.agenda.touch(Topic::Group(group));
        }
        boards
    }

    /// `is_watched` says that the device wants to hear of the group's closed boards.
    pub fn advance<S: Store>(&mut self, core: &mut Core<S>, group: GroupId, is_watched: bool) {
        let (topic, epoch, context) = (Topic::Group(group), core.epoch(group), &mut core.context);
        let (Some(list), Some(own), Some(_)) = (self.by_group.get_mut(&group), context.relay(), epoch) else {
            return;
        };
        if list.marks.is_none() && list.own.is_none() && list.round.is_none() {
            return self.forget(group);
        }
        if list.is_hinted && context.is_due(topic, list.hint_due) {
            (list.is_hinted, list.hint_due) = (false, context.now() + list.pause);
            list.own.get_or_insert_default().0 = self.serial;
        }
        if is_watched && list.marks.is_some() {
            if list.next_round.take_if(|at| *at <= context.now()).is_some() {
                list.begin_round(self.serial);
            }
            let (now, wait) = (context.now(), context.config.idle_check_every * 2 / 3);
            let at = *list.next_round.get_or_insert_with(|| now + jittered(wait, &mut context.rng));
            context.agenda.wake(topic, at);
        }
        let is_over =
            |round: &mut Round| round.canvass.as_ref().is_some_and(|it| it.is_over(context, topic, own));
        if list.round.take_if(is_over).is_some() {
            context.agenda.touch(topic);
        }
        let mut relays =
            list.round.as_mut().map(|round| round.advance(context, topic, own)).unwrap_or_default();
        if list.own.as_mut().is_some_and(|(_, exchange)| exchange.should_ask(context, topic)) {
            relays.insert(own);
        }
        let known = |relay| ((relay, group), Known { group, epoch, mark: list.mark(relay) });
        self.unsent.extend(relays.iter().map(known));
    }

    /// Sends this turn's questions.
    pub fn flush<S: Store>(&mut self, context: &mut Context<S>) {
        if self.unsent.is_empty() {
            return;
        }
        let (now, unsent) = (context.now(), Vec::from_iter(std::mem::take(&mut self.unsent)));
        self.questions.retain(|_, question| now < question.at + FORGOTTEN_AFTER);
        for part in
            unsent.chunk_by(|one, next| one.0.0 == next.0.0).flat_map(|all| all.chunks(MAX_NEWS_GROUPS))
        {
            let (relay, nonce) = (part[0].0.0, context.rng.random());
            let groups: Vec<Known> = part.iter().map(|(_, known)| *known).collect();
            context.send(Request::AskNews { relay, nonce, groups: groups.clone() });
            self.questions.insert(nonce, Question { relay, serial: self.serial, groups, at: now });
        }
        self.serial += 1;
    }
}

impl List {
    fn begin_round(&mut self, since: u64) {
        let canvass = self.round.take().and_then(|round| round.canvass).map(|_| Canvass::default());
        self.round = Some(Round { since, canvass, ..Round::default() });
    }

    fn mark(&self, relay: RelayId) -> Option<NewsMark> {
        self.marks.as_ref()?.by_relay[relay.index()]
    }

    fn store<S: Store>(
        &mut self,
        context: &mut Context<S>,
        asked: RelayId,
        signer: RelayId,
        page: &GroupNews,
    ) -> Vec<BoardId> {
        let (group, today, rows) = (page.group, context.calendar.best_guess(), &mut context.rows);
        let mut boards = Vec::new();
        for news in page.boards.iter().filter(|news| news.key != BoardKey::INDEX) {
            let board = BoardId { group, key: news.key };
            if !board.is_first() && Listed::load(rows, board).is_none() {
                let introduced = self.marks.as_mut().map(|marks| &mut marks.introduced[signer.index()]);
                let Some(count) = introduced.filter(|count| **count < MAX_INTRODUCED) else { continue };
                *count += 1;
            }
            Listed::change(rows, board, |listed| {
                listed.edited_unix_s = listed.edited_unix_s.max(news.edited_unix_s.min(today));
                listed.listed_by.insert(signer);
                listed.unchecked.insert(signer);
                listed.listings += 1;
            });
            boards.push(board);
        }
        // Its row also shows that a date has been asked for.
        Listed::change(rows, group.first_board(), |listed| listed.is_proven = true);
        if let Some(marks) = &mut self.marks {
            marks.by_relay[asked.index()] = Some(page.mark);
            rows.put(key_of(group), marks);
        }
        boards
    }

    fn note_own_answer<S: Store>(
        &mut self,
        context: &mut Context<S>,
        to: &Question,
        page: Option<&GroupNews>,
    ) {
        let Some((since, exchange)) = &mut self.own else { return };
        match page.filter(|page| page.has_more) {
            Some(page) if page.boards.is_empty() => exchange.postpone(context),
            Some(_) if self.marks.is_some() => exchange.succeed(),
            _ if to.serial < *since => exchange.succeed(),
            _ => self.own = None,
        }
    }

    fn note_other_answer<S: Store>(&mut self, context: &Context<S>, to: &Question, page: Option<&GroupNews>) {
        let Some(round) = &mut self.round else { return };
        round.is_unanswered &= to.serial < round.since;
        if let Some((canvass, page)) = round.canvass.as_mut().zip(page) {
            canvass.has_listing |= page.boards.iter().any(|it| it.key != BoardKey::FIRST);
        }
        if page.is_some_and(|page| page.has_more || to.serial < round.since) {
            round.pages += 1;
            if round.pages < MAX_PAGES {
                let wait =
                    if page.is_some_and(|it| it.boards.is_empty()) { AFTER_REFUSAL } else { Duration::ZERO };
                round.unfinished.0.insert(to.relay);
                round.unfinished.1 = context.now() + wait;
            }
        } else if to.serial >= round.since {
            let is_sound = page.is_none_or(|page| !page.is_behind);
            if let Some(canvass) = &mut round.canvass {
                canvass.answered.insert(to.relay);
                let soon = is_sound.then(|| context.now() + context.patience(STRAGGLERS_WITHIN));
                canvass.ends_at = canvass.ends_at.or(soon);
            } else if is_sound {
                // If this relay lies, the own one does not.
                self.round = None;
            }
        }
    }
}

impl Canvass {
    /// Of any four relays, one holds each saved edit.
    fn is_over<S: Store>(&self, context: &mut Context<S>, topic: Topic, own: RelayId) -> bool {
        let reachable = context.reachable();
        let has_all = own.others().all(|relay| self.answered.contains(relay) || !reachable.contains(relay));
        let has_enough = has_all || self.answered.len() >= MAJORITY && !self.has_listing;
        self.ends_at.is_some_and(|at| has_enough || context.is_due(topic, at))
    }
}

impl Round {
    /// Returns whom to ask now.
    fn advance<S: Store>(&mut self, context: &mut Context<S>, topic: Topic, own: RelayId) -> RelaySet {
        let (now, reachable, wait) =
            (context.now(), context.reachable(), context.patience(2 * DELIVERY_WITHIN));
        let mut relays = RelaySet::default();
        if !self.unfinished.0.is_empty() && context.is_due(topic, self.unfinished.1) {
            (relays, self.due) = (std::mem::take(&mut self.unfinished.0), now + wait);
        } else if !context.is_overdue(topic, self.due) {
            return relays;
        } else if reachable.len() < MAJORITY {
            self.due = now + TRY_AGAIN_AFTER;
        } else {
            if self.is_unanswered {
                context.report_stuck();
            }
            let others = own.others().filter(|relay| reachable.contains(*relay));
            relays = match self.canvass {
                Some(_) => others.collect(),
                None => others.sample(&mut context.rng, MAJORITY - 1).into_iter().collect(),
            };
            (self.due, self.attempts) = (now + doubled(wait, self.attempts), self.attempts + 1);
        }
        self.is_unanswered = !relays.is_empty();
        context.agenda.wake(topic, self.due);
        relays
    }
}

fn key_of(group: GroupId) -> Vec<u8> {
    Table::Listed.of_topic(Topic::Group(group))
}
