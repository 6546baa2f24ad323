//! Uploading again the attachments that relays have lost, as after all five were restored from backups.
//!
//! Each time that it subscribes to an open board, a writer asks about the last attachment that it has uploaded there.
//! If that is lost, or the board has lost records, all that the writer holds of the group are in doubt.
//!
//! Witnesses tell only how many records they hold, and an interrupted upload leaves repeats. So the device counts
//! an upload's records as it ends.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::ids::MAJORITY;
use tessellate_wire::receipt::Holds;
use tessellate_wire::{BoardId, RelayId, Shards, Topic};

use super::Device;
use crate::context::{Context, Standing};
use crate::membership::Host;
use crate::reading::holdings::Poll;
use crate::{Document, Store, blob};

const CHECKS_AT_ONCE: usize = 32;
/// No relay answers for a blob that it has freed. After these the check waits for the next subscription.
const QUESTIONS: u32 = 6;
/// The same for a count, which nothing repeats.
const COUNTS: u32 = 3;

#[derive(Default)]
pub(super) struct Checks {
    queued: BTreeSet<Topic>,
    running: BTreeMap<Topic, Poll>,
    /// Those of either kind that are in doubt.
    doubted: BTreeSet<Topic>,
    /// Uploads that have just ended.
    counting: BTreeMap<Topic, Poll>,
}

impl Checks {
    pub fn is_counting(&self) -> bool {
        !self.counting.is_empty()
    }

    /// They count as unsaved, so that whoever waits for the group's attachments stays until they are back.
    pub fn doubted_boards(&self) -> impl Iterator<Item = BoardId> {
        self.doubted.iter().filter_map(Topic::board)
    }
}

impl<S: Store, D: Document> Device<S, D> {
    pub(super) fn check_attachments(&mut self, id: BoardId) {
        if self.core.standing(id.group) == Standing::Writer {
            let doubted = self.core.doubted_attachments(id);
            let last = self.boards.get(&id).and_then(|_| self.core.last_uploaded_attachment(id));
            self.checks.queued.extend(doubted.iter().copied().chain(last));
            self.checks.doubted.extend(doubted);
            self.start_checks();
        }
    }

    /// The boards' next heads start them anew.
    pub(super) fn restart_checks(&mut self, shards: &Shards) {
        let stays = |topic: &Topic| !shards.contains(&topic.shard().0);
        self.checks.queued.retain(stays);
        self.checks.doubted.retain(stays);
        self.checks.running.retain(|topic, _| stays(topic));
        self.start_checks();
    }

    pub(super) fn end_checks(&mut self, id: BoardId) {
        let (checks, stays) = (&mut self.checks, |topic: &Topic| topic.board() != Some(id));
        checks.queued.retain(stays);
        checks.doubted.retain(stays);
        checks.running.retain(|topic, _| stays(topic));
        checks.counting.retain(|topic, _| stays(topic));
        self.start_checks();
    }

    pub(super) fn doubt_attachments(&mut self, id: BoardId) {
        self.core.doubt_attachments(id);
        self.check_attachments(id);
    }

    fn is_held(&self, holds: &Holds) -> bool {
        if let Some(records) = self.core.uploaded_records(holds.topic) {
            return blob::records_in(holds) >= records;
        }
        let rows = &self.core.context.rows;
        // Logs that an interrupted upload has left may repeat each other, so after a loss they are not added up.
        match blob::name_of(rows, holds.topic).filter(|_| self.checks.doubted.contains(&holds.topic)) {
            Some((chunks, _)) => {
                holds.heads.iter().any(|(_, head)| head.position >= chunks) || blob::has_sources(rows, holds)
            }
            None => blob::may_be_held(rows, holds),
        }
    }

    pub(super) fn count_records(&mut self, topic: Topic) {
        if blob::count(&self.core.context.rows, topic) > Some(1) {
            self.checks.counting.insert(topic, Poll::new(&mut self.core.context));
            self.core.context.agenda.touch(topic);
        }
    }

    fn advance_count(&mut self, topic: Topic) {
        let (context, Some(poll)) = (&mut self.core.context, self.checks.counting.get_mut(&topic)) else {
            return;
        };
        let chunks = blob::count(&context.rows, topic).unwrap_or(u64::MAX);
        let answers = context.holdings.newest(topic, poll.question);
        let mut counts = Vec::from_iter(answers.map(|answer| blob::records_in(&answer.holds)));
        counts.sort_unstable_by_key(|count| Reverse(*count));
        let is_plain = counts == [chunks];
        if !is_plain
            && counts.len() < MAJORITY
            && (poll.times_asked < COUNTS || !context.is_due(topic, poll.due))
        {
            if !counts.is_empty() && poll.times_asked == 1 {
                poll.due = context.now();
            }
            return ask(poll, context, topic);
        }
        self.checks.counting.remove(&topic);
        // A liar could name more than any relay will ever hold.
        if let Some(records) = counts.get(1).filter(|records| **records > chunks) {
            self.core.set_uploaded_records(topic, *records);
        }
    }

    pub(super) fn advance_check(&mut self, topic: Topic) {
        self.advance_count(topic);
        let (Topic::Blob(id, blob), Some(poll)) = (topic, self.checks.running.get(&topic)) else { return };
        let is_removed = self.boards.get(&id).is_some_and(|board| board.has_released(blob));
        let holdings = &self.core.context.holdings;
        let is_held = !holdings.relays(topic, poll.question, |holds| self.is_held(holds)).is_empty();
        let lacking = holdings.relays(topic, poll.question, |holds| !self.is_held(holds));
        let (context, Some(poll)) = (&mut self.core.context, self.checks.running.get_mut(&topic)) else {
            return;
        };
        if !lacking.is_empty() && poll.times_asked == 1 {
            poll.due = context.now();
        }
        let name = blob::name_of(&context.rows, topic).filter(|_| !is_held && !is_removed);
        let has_all_answers = context.reachable().iter().all(|relay| lacking.contains(relay));
        let is_lost = lacking.len() >= MAJORITY && (has_all_answers || poll.due <= context.now());
        match name {
            None => _ = self.core.set_doubted(topic, false),
            Some(_) if is_lost => {
                let was_doubted = self.core.set_doubted(topic, false);
                if !self.drafts.upload_again(&mut self.core, &mut self.outbox, id, blob) {
                    self.core.set_doubted(topic, was_doubted);
                    self.core.context.awaiting_rows.insert(topic);
                    return;
                }
                if !was_doubted {
                    self.doubt_attachments(id);
                }
            }
            Some(_) if poll.times_asked < QUESTIONS || !context.is_due(topic, poll.due) => {
                return ask(poll, context, topic);
            }
            Some(_) => {}
        }
        self.checks.running.remove(&topic);
        self.checks.doubted.remove(&topic);
        self.start_checks();
    }

    fn start_checks(&mut self) {
        let (Checks { queued, running, .. }, context) = (&mut self.checks, &mut self.core.context);
        while running.len() < CHECKS_AT_ONCE
            && let Some(topic) = queued.pop_first()
        {
            running.entry(topic).or_insert_with(|| Poll::new(context));
            context.agenda.touch(topic);
        }
    }
}

/// The own relay's answer nearly always settles it, and asking that first costs the others nothing.
fn ask<S: Store>(poll: &mut Poll, context: &mut Context<S>, topic: Topic) {
    let is_asked = |relay: &RelayId| poll.times_asked > 0 || context.relay() == Some(*relay);
    let relays = RelayId::ALL.into_iter().filter(is_asked).collect();
    poll.ask_if_due(context, topic, relays);
}
