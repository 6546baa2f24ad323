//! Sealing nothing in a group while a removal that this device has asked for is on its way.
//!
//! A person who has pressed Remove takes it for done. But edits must go on, so the wait also ends once a cell that the
//! removal needs has no majority, and after a minute in which nothing has come of one.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::device::Request;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{GroupId, Time, Topic};

use crate::context::Core;
use crate::membership::{ChangeId, Host};
use crate::roll_call::RollCall;
use crate::rows::Ticket;
use crate::timers::{
    BARE_MAJORITY_READY_WITHIN, FIRST_ROLL_CALL_AFTER, REMOVAL_ENDS_WITHIN, REMOVAL_STORED_WITHIN,
};
use crate::{Connectivity, Store};

#[derive(Default)]
pub(crate) struct OwnRemovals {
    waiting: BTreeSet<(GroupId, Topic)>,
    /// Only three relays are in reach, and one is busy. If it still is by then, it may need a fourth before it votes.
    ready_by: Option<Time>,
    /// The groups whose work has had to wait for a removal that has yet to end.
    delayed: BTreeMap<GroupId, Delay>,
    roll_calls: BTreeMap<Topic, RollCall>,
    /// Where requests no longer wait for the store. A device that then loses them is like a restored backup.
    unstored: BTreeSet<Topic>,
}

struct Delay {
    /// Since when a majority has been there, and none of `changes` has been seen to end.
    since: Time,
    changes: Vec<ChangeId>,
    has_lapsed: bool,
    /// Of the writes from before the wait, and when that began.
    ticket: (Ticket, Time),
}

impl OwnRemovals {
    pub fn hold_back_work(&self, group: GroupId) -> bool {
        self.waiting.iter().any(|(held, _)| *held == group)
    }

    pub fn skips_store(&self, topic: Topic) -> bool {
        self.unstored.contains(&topic)
    }

    /// The other waits are reviewed at each call.
    pub fn deadline(&self, is_connected: bool) -> Option<Time> {
        self.roll_calls.values().map(|call| call.due).filter(|_| is_connected).min()
    }
}

impl<S: Store> Core<S> {
    pub fn has_removal_under_way(&self, group: GroupId) -> bool {
        self.membership.is_shutting_out(group)
            && self.has_majorities_for_removal(group)
            && self.context.own_removals.delayed.get(&group).is_none_or(|delay| !delay.has_lapsed)
    }

    /// The topic is attended to once its group's removal is no longer under way.
    pub fn await_own_removal(&mut self, topic: Topic, group: GroupId) {
        if self.context.own_removals.waiting.insert((group, topic)) {
            if !self.context.own_removals.delayed.contains_key(&group) {
                self.begin_delay(group);
            }
            self.call_rolls();
            // A revocation takes its groups in turns, and one with waiting work goes first.
            self.membership.resume_wishes(group);
        }
    }

    /// Call it after each of membership's turns.
    pub fn review_own_removals(&mut self) {
        let (link, now) = (&self.context.link, self.context.now());
        let is_short = link.reachable().len() == MAJORITY && link.ready_relays() < MAJORITY;
        let own = &mut self.context.own_removals;
        own.ready_by = is_short.then(|| own.ready_by.unwrap_or(now + BARE_MAJORITY_READY_WITHIN));
        self.call_rolls();
        Vec::from_iter(self.context.own_removals.delayed.keys().copied())
            .into_iter()
            .for_each(|group| self.review_delay(group));
        self.review_store();

        let mut waiting = std::mem::take(&mut self.context.own_removals.waiting);
        let ended = Vec::from_iter(waiting.extract_if(.., |(group, _)| !self.has_removal_under_way(*group)));
        ended.into_iter().for_each(|(_, topic)| self.context.agenda.touch(topic));
        self.context.own_removals.waiting = waiting;
    }

    fn begin_delay(&mut self, group: GroupId) {
        let waiting = self.membership.changes().filter(|it| it.outcome.is_none());
        let changes = waiting.filter(|it| it.group.is_none_or(|of| of == group)).map(|it| it.id).collect();
        let since = self.context.now();
        let delay = Delay { since, changes, has_lapsed: false, ticket: (self.context.rows.ticket(), since) };
        self.context.own_removals.delayed.insert(group, delay);
    }

    fn review_delay(&mut self, group: GroupId) {
        let (context, membership, now) = (&self.context, &self.membership, self.context.now());
        let delay = &context.own_removals.delayed[&group];
        let is_counting =
            context.link.connectivity() != Connectivity::Offline && self.has_majorities_for_removal(group);
        let due = delay.since + REMOVAL_ENDS_WITHIN;
        let has_lapsed =
            is_counting && due <= now && (delay.has_lapsed || context.allowing_for_bulk(due) <= now);
        let has_ended = |id: &ChangeId| membership.change_info(*id).is_none_or(|it| it.outcome.is_some());
        if has_lapsed
            && (delay.changes.iter().any(has_ended)
                || membership.awaits_allowance(group, context.calendar.best_guess()))
        {
            return self.begin_delay(group);
        }
        let delay = self.context.own_removals.delayed.get_mut(&group).expect("it was just read");
        (delay.since, delay.has_lapsed) = (if is_counting { delay.since } else { now }, has_lapsed);
    }

    /// Edits go out while the store is full, since only that can make room. So the removal that they wait for must too.
    fn review_store(&mut self) {
        let (user, now) = (self.membership.identity().user(), self.context.now());
        let is_stalled =
            |(ticket, since)| !self.context.rows.is_durable(ticket) && since + REMOVAL_STORED_WITHIN <= now;
        let stalled = self.context.own_removals.delayed.iter().filter(|(_, delay)| is_stalled(delay.ticket));
        let unstored = BTreeSet::from_iter(stalled.flat_map(|(group, _)| {
            let directory = self.membership.is_only_revoking(*group).then_some(Topic::Keys(user));
            directory.into_iter().chain([Topic::Intents(*group)])
        }));
        let context = &mut self.context;
        unstored.difference(&context.own_removals.unstored).for_each(|topic| context.agenda.touch(*topic));
        if !unstored.is_empty() {
            for (ticket, request) in std::mem::take(&mut context.held) {
                match request {
                    Request::Epoch { group, .. } if unstored.contains(&Topic::Intents(group)) => {
                        context.send(request)
                    }
                    _ => context.held.push_back((ticket, request)),
                }
            }
        }
        context.own_removals.unstored = unstored;
    }

    fn call_rolls(&mut self) {
        self.context.own_removals.delayed.retain(|group, _| self.membership.is_shutting_out(*group));
        let delayed = self.context.own_removals.delayed.keys();
        let topics = BTreeMap::from_iter(
            delayed.flat_map(|group| self.topics_of_removal(*group).map(|topic| (topic, *group))),
        );
        let mut earlier = std::mem::take(&mut self.context.own_removals.roll_calls);
        // A call that has gone with its connection says nothing about the relays.
        if self.context.link.connectivity() == Connectivity::Offline {
            earlier.clear();
        }
        // Most removals have ended by then.
        let due = self.context.now()
            + if self.context.link.is_cut_off() { Default::default() } else { FIRST_ROLL_CALL_AFTER };
        for (topic, group) in topics {
            let mut call = earlier.remove(&topic).unwrap_or(RollCall::new(due));
            call.advance(&mut self.context, topic, group);
            self.context.own_removals.roll_calls.insert(topic, call);
        }
    }

    /// One in each cell that it needs.
    fn topics_of_removal(&self, group: GroupId) -> impl Iterator<Item = Topic> + use<S> {
        let directory = Topic::Keys(self.membership.identity().user());
        let directory = self.membership.is_only_revoking(group).then_some(directory);
        directory.into_iter().chain([Topic::Board(group.first_board())])
    }

    fn has_majorities_for_removal(&self, group: GroupId) -> bool {
        !self.topics_of_removal(group).any(|topic| self.lacks_majority(topic))
            && self.context.own_removals.ready_by.is_none_or(|at| self.context.now() < at)
    }

    fn lacks_majority(&self, topic: Topic) -> bool {
        let context = &self.context;
        match context.link.connectivity() {
            Connectivity::Offline => false,
            Connectivity::CutOff { node, .. }
                if context.config.federation.owner(node.relay, topic.shard()) == node =>
            {
                true
            }
            _ => context.own_removals.roll_calls.get(&topic).is_some_and(RollCall::has_failed),
        }
    }
}
