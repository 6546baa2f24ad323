//! Making sure that two relays hold what an own edit builds on, before that edit is called saved.
//!
//! The own relay may have shown a record to this device alone, and would then get receipts for an edit that
//! nobody else can apply. Only an edit that refers to what others did in the last seconds waits for this.

use std::collections::VecDeque;
use std::ops::Range;

use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::receipt::Holds;
use tessellate_wire::{BoardId, Map, RelaySet, Time, Topic};

use super::kept::Kept;
use super::timers::{ANSWER_SLACK, FIRST_ANSWER_WITHIN, LEAST_SPACING, SHOWN_WITHIN};
use crate::agenda::doubled;
use crate::context::Context;
use crate::document::outline::{Ids, Part, outline};
use crate::membership::Host;
use crate::outbox::Outbox;
use crate::reading::cursor::Place;
use crate::reading::feed::Feed;
use crate::reading::holdings::{Holdings, Question};
use crate::{EditId, Store};

/// Of an update that still waits for a dependency.
const NO_MARK_YET: u64 = u64::MAX;

/// Kept records are named by their serial numbers. A *mark* stands for all those below it.
pub(super) struct Premises {
    /// What merged records have inserted, with the mark of all that it may build on in turn.
    recent: VecDeque<(Ids, u64)>,
    /// The records under this mark may matter to any edit, as do those from before the board was opened.
    loaded: u64,
    /// Two relays hold the records under this mark, or will once the device's copy of them has its receipts.
    held: u64,
    waiting: VecDeque<(EditId, u64)>,
    asked_at: Option<Time>,
    /// Relays have been asked about the records under this mark.
    asked: u64,
    /// Since the first waiting edit came to be that.
    delay: Option<Delay>,
}

struct Delay {
    since: Time,
    repeats: u32,
    repeat_at: Time,
}

impl Premises {
    pub fn new(kept: &Kept, waiting: Option<EditId>) -> Premises {
        let (recent, held, asked_at, asked, delay) = Default::default();
        let waiting = waiting.map(|edit| (edit, kept.mark())).into_iter().collect();
        Premises { recent, loaded: kept.mark(), held, waiting, asked_at, asked, delay }
    }

    /// The records that the edits waited for have been read afresh, and may be any of these.
    pub fn wait_for_all(&mut self, kept: &Kept) {
        self.waiting.iter_mut().for_each(|(_, mark)| *mark = kept.mark());
    }

    /// For an edit that may build on records which have yet to be read afresh.
    pub fn wait_for_unread(&mut self, kept: &Kept, edit: EditId) {
        if self.waiting.is_empty() {
            self.waiting.push_back((edit, kept.mark()));
        }
    }

    pub fn hold_back<S: Store>(&self, context: &mut Context<S>, outbox: &mut Outbox, board: BoardId) {
        outbox.hold_back(context, board, self.waiting.front().map(|(edit, _)| *edit));
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn note_merged(&mut self, update: &[u8]) {
        _ = outline(update, |part| {
            if let Part::Inserts(ids) = part {
                self.recent.push_back((ids, NO_MARK_YET));
            }
        });
    }

    /// Whether some merged update has yet to be seen in a document that lacks no dependency.
    pub fn awaits_whole(&self) -> bool {
        self.recent.back().is_some_and(|(_, mark)| *mark == NO_MARK_YET)
    }

    pub fn note_whole(&mut self, kept: &Kept) {
        let unmarked = self.recent.iter_mut().rev().take_while(|(_, mark)| *mark == NO_MARK_YET);
        unmarked.for_each(|(_, mark)| *mark = kept.mark());
    }

    pub fn note_own(&mut self, kept: &Kept, edit: EditId, update: &[u8]) {
        self.note_held(kept.first_unless(self.held, |_| false));
        let mut builds_on_recent = self.held < self.loaded;
        _ = outline(update, |part| {
            let ids = match part {
                _ if builds_on_recent => return,
                Part::RefersTo(ids) => ids,
                // An update from elsewhere may go on where another device's has left its Yjs client.
                Part::Inserts(ids) if ids.start > 0 => Ids { start: ids.start - 1, end: ids.start, ..ids },
                _ => return,
            };
            builds_on_recent = self.recent.iter().any(|(recent, _)| recent.overlaps(&ids));
        });
        if builds_on_recent && self.waiting.back().is_none_or(|(_, mark)| *mark < kept.mark()) {
            self.waiting.push_back((edit, kept.mark()));
        }
    }

    /// Whether the update may repeat a merged record that too few relays are known to hold.
    pub fn has_unheld(&self, kept: &Kept, update: &[u8]) -> bool {
        let held = kept.first_unless(self.held, |_| false);
        let mut is_found = false;
        _ = outline(update, |part| {
            if let Part::Inserts(ids) = part {
                is_found = is_found
                    || held < self.loaded
                    || self.recent.iter().any(|(recent, mark)| *mark > held && recent.overlaps(&ids));
            }
        });
        is_found
    }

    /// Has the next own edit wait for all records so far. Returns whether there is any to wait for.
    pub fn rely_on_all(&mut self, kept: &Kept) -> bool {
        self.note_held(kept.first_unless(self.held, |_| false));
        self.loaded = kept.mark();
        self.held < self.loaded
    }

    /// An own edit stands in for kept records. Returns whether earlier ones wait for it.
    pub fn note_republished(&mut self) -> bool {
        self.delay = None;
        !self.waiting.is_empty()
    }

    pub fn note_held(&mut self, mark: u64) {
        self.held = mark;
        while self.recent.pop_front_if(|(_, mark)| *mark <= self.held).is_some() {}
        self.recent.shrink_to(2 * self.recent.len() + 8);
    }

    /// Tells the outbox from which edit on nothing is saved yet. Returns the kept records to republish, if any.
    pub fn advance<S: Store>(
        &mut self,
        context: &mut Context<S>,
        outbox: &mut Outbox,
        board: BoardId,
        kept: &Kept,
        feed: &Feed,
    ) -> Option<Range<u64>> {
        self.note_held(self.first_unheld(&context.holdings, kept, feed));
        let awaits_copy = outbox.awaits_copy(board);
        while self.waiting.pop_front_if(|(_, mark)| *mark <= self.held && !awaits_copy).is_some() {
            self.delay = None;
        }
        self.hold_back(context, outbox, board);

        let &(_, mark) = self.waiting.back().filter(|(_, mark)| *mark > self.held)?;
        // Witnesses would name records that the device has yet to read. Earlier questions may have gone with a session.
        if !feed.is_caught_up() || self.has_overtaken_records(context, feed) {
            (self.delay, self.asked) = (None, self.held);
            return None;
        }
        self.ask(context, feed.topic, mark).then_some(self.held..mark)
    }

    fn first_unheld(&self, holdings: &Holdings, kept: &Kept, feed: &Feed) -> u64 {
        let (mut held, cursor) = (Map::default(), &feed.cursor);
        kept.first_unless(self.held, |(log, position): Place| {
            let shown =
                || holdings.held_by(feed.topic, cursor, log, SAVED_RELAYS).map_or(0, |it| it.position);
            cursor.is_confirmed((log, position))
                || (!self.waiting.is_empty() && position <= *held.entry(log).or_insert_with(shown))
        })
    }

    /// Whether the own relay's last answer names records that still wait for room on the line.
    fn has_overtaken_records<S: Store>(&self, context: &mut Context<S>, feed: &Feed) -> bool {
        let is_unread = |holds: &Holds| feed.cursor.distance_to(&holds.heads) > 0;
        let ahead = context.holdings.relays(feed.topic, Question::EARLIEST, is_unread);
        self.asked_at.zip(context.relay()).is_some_and(|(asked_at, own)| {
            ahead.contains(own) && !context.is_due(feed.topic, context.allowing_for_bulk(asked_at))
        })
    }

    /// Asks the own relay and its quickest peer, which answer as soon as they would give receipts. If they are late, it
    /// asks all. Returns whether it is time to give up on witnesses.
    fn ask<S: Store>(&mut self, context: &mut Context<S>, topic: Topic, mark: u64) -> bool {
        let (now, reachable, Some(own)) = (context.now(), context.link.reachable(), context.relay()) else {
            return false;
        };
        let peers: RelaySet = reachable.iter().filter(|relay| *relay != own).collect();
        let quickest = context.holdings.quickest(topic, peers);
        let usual = quickest.map_or(FIRST_ANSWER_WITHIN, |(_, took)| took.min(8 * FIRST_ANSWER_WITHIN));
        let repeat_at = |repeats| now + usual + doubled(ANSWER_SLACK, repeats);
        let delay = self.delay.get_or_insert(Delay { since: now, repeats: 0, repeat_at: repeat_at(0) });
        let is_late = context.is_overdue(topic, delay.repeat_at);
        if (is_late || self.asked < mark)
            && self.asked_at.is_none_or(|at| context.is_due(topic, at + LEAST_SPACING))
        {
            // A relay that has lost its disk bears no witness, and one peer is then not enough.
            let bears_witness = context.holdings.quickest(topic, [own].into_iter().collect()).is_some();
            let peer = quickest
                .filter(|_| !is_late && bears_witness && context.holdings.have_raced(topic, reachable, now));
            let relays = peer.map_or(reachable, |(peer, _)| [own, peer].into_iter().collect());
            if !peers.is_empty() {
                let question = context.new_question();
                context.ask(topic, question, relays, false);
            }
            (self.asked, self.asked_at) = (mark, Some(now));
            if is_late {
                delay.repeats += 1;
                delay.repeat_at = repeat_at(delay.repeats);
                context.agenda.wake(topic, delay.repeat_at);
            }
        }
        // A copy could not be saved either.
        if context.link.storing_relays().len() < SAVED_RELAYS {
            delay.since = now;
        }
        is_late && now - delay.since >= context.patience(SHOWN_WITHIN)
    }
}
