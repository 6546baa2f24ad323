//! Making sure that two relays hold what an own edit builds on, before that edit is called saved.
//!
//! The own relay may have shown a record to this device alone, and would then get receipts for an edit that
//! nobody else can apply. Only an edit that refers to what others did in the last seconds waits for this.

use std::collections::VecDeque;
use std::ops::Range;

use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::receipt::Witness;
use tessellate_wire::{BoardId, Map, Time, Topic};

use super::inquiry::Inquiry;
use super::kept::Kept;
use super::timers::SHOWN_WITHIN;
use crate::context::Context;
use crate::document::outline::{Ids, Part, outline};
use crate::outbox::Outbox;
use crate::reading::cursor::{Cursor, Place};
use crate::reading::feed::Feed;
use crate::{EditId, Store};

/// Of an update that still waits for a dependency.
const NO_MARK_YET: u64 = u64::MAX;

/// Kept records are named by their serial numbers. A *mark* stands for all those below it.
pub(super) struct Premises {
    /// What merged records have inserted, with the mark of all that it may build on in turn.
    recent: VecDeque<(Ids, u64)>,
    /// The records under this mark were merged before the board was opened, and may have inserted anything.
    loaded: u64,
    /// Two relays hold the records under this mark, or will once `republished` has its receipts.
    held: u64,
    waiting: VecDeque<(EditId, u64)>,
    republished: Option<EditId>,
    inquiry: Option<Box<Inquiry>>,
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
        let (recent, held, republished, inquiry, asked, delay) = Default::default();
        let waiting = waiting.map(|edit| (edit, kept.mark())).into_iter().collect();
        Premises { recent, loaded: kept.mark(), held, waiting, republished, inquiry, asked, delay }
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
            if let (Part::RefersTo(ids), false) = (part, builds_on_recent) {
                builds_on_recent = self.recent.iter().any(|(recent, _)| recent.overlaps(&ids));
            }
        });
        if builds_on_recent && self.waiting.back().is_none_or(|(_, mark)| *mark < kept.mark()) {
            self.waiting.push_back((edit, kept.mark()));
        }
    }

    /// The edit stands in for kept records, so it must be stored in their place.
    pub fn note_republished(&mut self, edit: EditId) {
        self.republished = Some(edit).filter(|_| !self.waiting.is_empty());
        self.delay = None;
    }

    pub fn note_held(&mut self, mark: u64) {
        self.held = mark;
        while self.recent.pop_front_if(|(_, mark)| *mark <= self.held).is_some() {}
        self.recent.shrink_to(2 * self.recent.len() + 8);
    }

    /// Returns whether the witness answers a question from here.
    pub fn handle_witness<S: Store>(&mut self, context: &Context<S>, witness: &Witness) -> bool {
        let is_wanted = !self.waiting.is_empty();
        self.inquiry.as_mut().is_some_and(|inquiry| inquiry.handle_witness(context, witness, is_wanted))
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
        self.note_held(self.first_unheld(kept, &feed.cursor));
        self.republished.take_if(|edit| outbox.has_receipts_through(board, *edit));
        while self
            .waiting
            .pop_front_if(|(_, mark)| *mark <= self.held && self.republished.is_none())
            .is_some()
        {
            self.delay = None;
        }
        outbox.hold_back(context, board, self.waiting.front().map(|(edit, _)| *edit));

        let Some(&(_, mark)) = self.waiting.back().filter(|(_, mark)| *mark > self.held) else {
            self.inquiry.iter_mut().for_each(|inquiry| inquiry.forget_answers());
            return None;
        };
        // Witnesses would name records that the device has yet to read. Earlier questions may have gone with a session.
        let has_overtaken = |inquiry: &Inquiry| inquiry.has_overtaken_records(context, feed);
        if !feed.is_caught_up() || self.inquiry.as_deref().is_some_and(has_overtaken) {
            (self.delay, self.asked) = (None, self.held);
            return None;
        }
        self.ask(context, feed.topic, mark).then_some(self.held..mark)
    }

    fn first_unheld(&self, kept: &Kept, cursor: &Cursor) -> u64 {
        let mut held = Map::default();
        kept.first_unless(self.held, |(log, position): Place| {
            let shown = || self.inquiry.as_ref().map_or(0, |inquiry| inquiry.held(cursor, log));
            cursor.is_confirmed((log, position)) || position <= *held.entry(log).or_insert_with(shown)
        })
    }

    /// Returns whether it is time to give up on witnesses.
    fn ask<S: Store>(&mut self, context: &mut Context<S>, topic: Topic, mark: u64) -> bool {
        let (now, inquiry) =
            (context.now(), self.inquiry.get_or_insert_with(|| Inquiry::new(context).into()));
        let delay =
            self.delay.get_or_insert(Delay { since: now, repeats: 0, repeat_at: now + inquiry.wait(0) });
        let is_late = context.is_overdue(topic, delay.repeat_at);
        if (is_late || self.asked < mark) && inquiry.ask(context, topic, is_late) {
            self.asked = mark;
            if is_late {
                delay.repeats += 1;
                delay.repeat_at = now + inquiry.wait(delay.repeats);
                context.agenda.wake(topic, delay.repeat_at);
            }
        }
        if context.link.reachable().len() < SAVED_RELAYS {
            delay.since = now;
        }
        is_late && now - delay.since >= context.patience(SHOWN_WITHIN)
    }
}
