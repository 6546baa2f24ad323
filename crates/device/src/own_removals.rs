//! Sealing nothing in a group while a removal that this device has asked for is on its way.
//!
//! A person who has pressed Remove takes it for done. The wait ends with the removal's epoch, or once no majority is
//! in reach, since edits must then go on. The link knows only its gateway's cell, so a long wait asks for witnesses in
//! the cells that the removal needs.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{GroupId, RelayId, RelaySet, Time, Topic};

use crate::context::{Context, Core};
use crate::link::Trouble;
use crate::membership::Host;
use crate::reading::holdings::Question;
use crate::timers::{BARE_MAJORITY_READY_WITHIN, FIRST_ROLL_CALL_AFTER, ROLL_CALL_EVERY};
use crate::{Connectivity, Store};

/// After so many unanswered calls, through two relays or more, a cell has no majority. One relay might be lying.
const UNANSWERED_CALLS: u32 = 3;
/// The same if the device gets through to no second relay.
const UNANSWERED_CALLS_AT_ONE: u32 = 15;
/// No call has to time out once so many relays say that too many owners are down.
const DENIALS: usize = 2;

#[derive(Default)]
pub(crate) struct OwnRemovals {
    waiting: BTreeSet<(GroupId, Topic)>,
    /// Only three relays are in reach, and one is busy. If it still is by then, it may need a fourth before it votes.
    ready_by: Option<Time>,
    /// The groups whose work has had to wait for a removal that has yet to end.
    delayed: BTreeSet<GroupId>,
    roll_calls: BTreeMap<Topic, RollCall>,
}

/// Whether a majority of a topic's owners answer.
#[derive(Default)]
struct RollCall {
    /// When the next call is due on a clear link.
    planned: Time,
    due: Time,
    /// The first question since a majority last answered, and the relay that took the latest.
    asked: Option<(Question, RelayId)>,
    unanswered: u32,
    unanswered_at: RelaySet,
    /// Until its relay has said that too many owners are down.
    latest: Option<Question>,
    /// The relays that have said so.
    denied_at: RelaySet,
}

impl RollCall {
    fn new(due: Time) -> RollCall {
        RollCall { planned: due, due, ..RollCall::default() }
    }

    fn advance<S: Store>(&mut self, context: &mut Context<S>, topic: Topic) {
        let now = context.now();
        if self.asked.is_some_and(|(it, _)| context.holdings.relays(topic, it, |_| true).len() >= MAJORITY) {
            *self = RollCall::new(self.due);
        }
        self.follow_denials(context, topic);
        let Some(relay) = context.relay().filter(|_| self.due <= now) else { return };
        // It has been offline or asleep, so its last call says nothing.
        if self.due + ROLL_CALL_EVERY <= now {
            *self = RollCall::new(now);
        }
        self.due = context.allowing_for_link(self.planned);
        if now < self.due {
            return;
        }
        // The device may have moved on, as it soon does from a relay whose owner is down.
        if let Some((_, through)) = self.asked {
            self.unanswered += 1;
            self.unanswered_at.insert(through);
            if self.unanswered_at.iter().eq([relay]) && !is_cut_off(context) {
                context.report_stuck();
            }
        }
        let question = context.new_question();
        self.asked = Some((self.asked.map_or(question, |(first, _)| first), relay));
        self.latest = Some(question);
        context.ask(topic, question, RelayId::ALL.into_iter().collect(), false);
        (self.planned, self.due) = (now + ROLL_CALL_EVERY, now + ROLL_CALL_EVERY);
    }

    /// Takes the question to a second relay at once, if the first denies that the cell has a majority.
    fn follow_denials<S: Store>(&mut self, context: &mut Context<S>, topic: Topic) {
        let Some((_, through)) = self.asked else { return };
        // A relay that is cut off as a whole says so too, and the link then looks for the others.
        let is_denied = |it: &mut Question| {
            context.holdings.unasked(topic, *it).len() > RELAYS - MAJORITY
                && context.link.reachable().len() >= MAJORITY
        };
        let is_new = self.latest.take_if(is_denied).is_some() && self.denied_at.insert(through);
        let Some(relay) = context.relay().filter(|_| self.denied_at.len() < DENIALS) else { return };
        if is_new && relay == through && !is_cut_off(context) {
            context.report(Trouble::Denied);
        } else if self.latest.is_none() && !self.denied_at.contains(relay) {
            (self.planned, self.due) = (context.now(), context.now());
        }
    }

    fn has_failed(&self, is_cut_off: bool, now: Time) -> bool {
        let limit = match self.unanswered_at.len() {
            _ if is_cut_off => 1,
            1 => UNANSWERED_CALLS_AT_ONE,
            _ => UNANSWERED_CALLS,
        };
        (self.unanswered >= limit || self.denied_at.len() >= DENIALS) && now < self.due + ROLL_CALL_EVERY
    }
}

fn is_cut_off<S>(context: &Context<S>) -> bool {
    matches!(context.link.connectivity(), Connectivity::CutOff { .. })
}

impl OwnRemovals {
    pub fn hold_back_work(&self, group: GroupId) -> bool {
        self.waiting.iter().any(|(held, _)| *held == group)
    }

    pub fn deadline(&self, is_connected: bool) -> Option<Time> {
        let calls = self.roll_calls.values().map(|call| call.due).filter(|_| is_connected);
        calls.chain(self.ready_by.filter(|_| !self.waiting.is_empty())).min()
    }
}

impl<S: Store> Core<S> {
    /// If so, the topic is attended to when that ends.
    pub fn awaits_own_removal(&mut self, topic: Topic, group: GroupId) -> bool {
        let awaits = self.has_removal_under_way(group);
        // A revocation takes its groups in turns, and one with waiting work goes first.
        if awaits && self.context.own_removals.waiting.insert((group, topic)) {
            self.context.own_removals.delayed.insert(group);
            self.call_rolls();
            self.membership.resume_wishes(group);
        }
        awaits
    }

    /// Call it after each of membership's turns.
    pub fn review_own_removals(&mut self) {
        let (link, now) = (&self.context.link, self.context.now());
        let is_short = link.reachable().len() == MAJORITY && link.ready_relays() < MAJORITY;
        let own = &mut self.context.own_removals;
        own.ready_by = is_short.then(|| own.ready_by.unwrap_or(now + BARE_MAJORITY_READY_WITHIN));
        self.call_rolls();

        let mut waiting = std::mem::take(&mut self.context.own_removals.waiting);
        let ended = Vec::from_iter(waiting.extract_if(.., |(group, _)| !self.has_removal_under_way(*group)));
        ended.into_iter().for_each(|(_, topic)| self.context.agenda.touch(topic));
        self.context.own_removals.waiting = waiting;
    }

    fn call_rolls(&mut self) {
        self.context.own_removals.delayed.retain(|group| self.membership.is_shutting_out(*group));
        let delayed = self.context.own_removals.delayed.iter();
        let topics = BTreeSet::from_iter(delayed.flat_map(|group| self.topics_of_removal(*group)));
        let mut earlier = std::mem::take(&mut self.context.own_removals.roll_calls);
        // A call that has gone with its connection says nothing about the relays.
        if self.context.link.connectivity() == Connectivity::Offline {
            earlier.clear();
        }
        // Most removals have ended by then.
        let due = self.context.now()
            + if is_cut_off(&self.context) { Default::default() } else { FIRST_ROLL_CALL_AFTER };
        for topic in topics {
            let mut call = earlier.remove(&topic).unwrap_or(RollCall::new(due));
            call.advance(&mut self.context, topic);
            self.context.own_removals.roll_calls.insert(topic, call);
        }
    }

    /// One in each cell that it needs.
    fn topics_of_removal(&self, group: GroupId) -> impl Iterator<Item = Topic> + use<S> {
        let directory = Topic::Keys(self.membership.identity().user());
        let directory = self.membership.is_only_revoking(group).then_some(directory);
        directory.into_iter().chain([Topic::Board(group.first_board())])
    }

    fn lacks_majority(&self, topic: Topic) -> bool {
        let (context, now) = (&self.context, self.context.now());
        let has_failed = |is_cut_off| {
            context.own_removals.roll_calls.get(&topic).is_some_and(|call| call.has_failed(is_cut_off, now))
        };
        match context.link.connectivity() {
            Connectivity::Offline => false,
            Connectivity::Online { .. } => has_failed(false),
            Connectivity::CutOff { node, .. } => {
                context.config.federation.owner(node.relay, topic.shard()) == node || has_failed(true)
            }
        }
    }

    fn has_removal_under_way(&self, group: GroupId) -> bool {
        self.membership.is_shutting_out(group)
            && !self.topics_of_removal(group).any(|topic| self.lacks_majority(topic))
            && self.context.own_removals.ready_by.is_none_or(|at| self.context.now() < at)
    }
}
