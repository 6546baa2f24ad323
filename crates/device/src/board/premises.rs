//! Making sure that two relays hold what an own edit builds on, before that edit is called saved.
//!
//! The own relay may have shown a record to this device alone, and would then get receipts for an edit that
//! nobody else can apply. Few edits refer to what others did in the last seconds, and only those wait.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use tessellate_wire::device::Request;
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::log::Heads;
use tessellate_wire::receipt::Witness;
use tessellate_wire::{GroupId, RelayId, RelaySet, Time, Topic};

use super::kept::Kept;
use crate::agenda::doubled;
use crate::context::Context;
use crate::cursor::{Cursor, Place};
use crate::document::outline::{Ids, Part, outline};
use crate::feed::Feed;
use crate::membership::Host;
use crate::outbox::Outbox;
use crate::{EditId, Store};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(150);
/// Questions in vain after which the own relay is taken to keep the records to itself. They take about 5 s.
const PATIENCE: u32 = 5;

/// Kept records are named by their serial numbers. A *mark* stands for all those below it.
pub(super) struct Premises {
    /// What merged records have inserted, with the mark of all that it may build on in turn.
    recent: VecDeque<(Ids, u64)>,
    /// The records under this mark were merged before the board was opened, and may have inserted anything.
    loaded: u64,
    /// Two relays hold the records under this mark.
    held: u64,
    waiting: VecDeque<(EditId, u64)>,
    /// An own edit that stands in for kept records, and so must be stored in their place.
    republished: Option<EditId>,
    question: Option<Question>,
    /// The other relay that last answered first.
    quickest: Option<RelayId>,
}

struct Question {
    nonce: u64,
    /// The mark when it was asked.
    about: u64,
    answers: BTreeMap<RelayId, Heads>,
    repeats: u32,
    again_at: Time,
}

/// Of an update that still waits for a dependency.
const NO_MARK_YET: u64 = u64::MAX;

impl Premises {
    pub fn new(kept: &Kept, waiting: Option<EditId>) -> Premises {
        let (recent, held, republished, question, quickest) = Default::default();
        let waiting = waiting.map(|edit| (edit, kept.mark())).into_iter().collect();
        Premises { recent, loaded: kept.mark(), held, waiting, republished, question, quickest }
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

    pub fn note_republished(&mut self, edit: EditId) {
        self.republished = Some(edit).filter(|_| !self.waiting.is_empty());
    }

    /// Returns whether the witness was an answer to a question from here.
    pub fn handle_witness<S: Store>(&mut self, context: &Context<S>, witness: &Witness) -> bool {
        let Some(question) = self.question.as_mut().filter(|asked| asked.nonce == witness.statement.nonce)
        else {
            return false;
        };
        if witness.is_current(context.federation()) {
            question.answers.insert(witness.relay, witness.statement.heads.clone());
            if Some(witness.relay) != context.relay() {
                self.quickest.get_or_insert(witness.relay);
            }
        }
        true
    }

    /// Tells the outbox from which edit on nothing is saved yet.
    pub fn advance<S: Store>(
        &mut self,
        context: &mut Context<S>,
        outbox: &mut Outbox,
        group: GroupId,
        kept: &Kept,
        feed: &Feed,
    ) {
        let question = self.question.as_ref();
        let is_held = |place| {
            feed.cursor.is_confirmed(place) || question.is_some_and(|asked| asked.shows(&feed.cursor, place))
        };
        self.note_held(kept.first_unless(self.held, is_held));
        self.republished.take_if(|edit| !outbox.lacks_receipts(group, *edit));
        while self
            .waiting
            .pop_front_if(|(_, mark)| *mark <= self.held && self.republished.is_none())
            .is_some()
        {}
        outbox.hold_back(context, group, self.waiting.front().map(|(edit, _)| *edit));

        self.question.take_if(|question| question.about <= self.held);
        if self.waiting.back().is_some_and(|(_, mark)| *mark > self.held) && feed.is_caught_up() {
            self.ask_if_due(context, feed.topic);
        }
    }

    fn note_held(&mut self, mark: u64) {
        self.held = mark;
        while self.recent.pop_front_if(|(_, mark)| *mark <= self.held).is_some() {}
        self.recent.shrink_to(2 * self.recent.len() + 8);
    }

    fn ask_if_due<S: Store>(&mut self, context: &mut Context<S>, topic: Topic) {
        let is_due = self.question.as_ref().is_none_or(|asked| context.is_due(topic, asked.again_at));
        let (Some(own), Some(&(_, about)), true) = (context.relay(), self.waiting.back(), is_due) else {
            return;
        };
        let (now, reachable) = (context.now(), context.link.reachable());
        let question = self.question.get_or_insert_with(|| Question {
            nonce: context.rng.random(),
            about,
            answers: BTreeMap::new(),
            repeats: 0,
            again_at: now,
        });
        if question.repeats > 0 && question.repeats.is_multiple_of(PATIENCE) {
            context.link.change_relay(now);
        }
        self.quickest.take_if(|relay| question.repeats > 0 || *relay == own || !reachable.contains(*relay));
        let relays: RelaySet = self.quickest.map_or(reachable, |other| [own, other].into_iter().collect());
        let round_trip = self.quickest.map_or(Duration::ZERO, |_| ASK_AGAIN_AFTER);
        question.again_at = now + context.patience(round_trip + doubled(ASK_AGAIN_AFTER, question.repeats));
        context.agenda.wake(topic, question.again_at);
        if reachable.len() >= SAVED_RELAYS {
            question.repeats += 1;
            context.send(Request::AskWitnesses { topic, nonce: question.nonce, relays, is_routine: false });
        }
    }
}

impl Question {
    fn shows(&self, cursor: &Cursor, (log, position): Place) -> bool {
        let holds = |heads: &&Heads| cursor.held_of(log, heads).is_some_and(|head| head.position >= position);
        self.answers.values().filter(holds).count() >= SAVED_RELAYS
    }
}
