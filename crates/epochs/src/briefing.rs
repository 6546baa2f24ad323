//! What a node must hear before it serves a group again, once it has been without a majority.
//!
//! It may have missed a removal meanwhile. Repair would find that in time, but the removed device could read until
//! then. So each group that is used first asks the peers for its newest epoch. Any two of them include a voter.

use tessellate_wire::epoch::EpochPeerMessage;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{GroupId, Map, RelayId, RelaySet, Time};

use super::timers::{ASK_AGAIN_AFTER, LONGEST_BRIEFING};
use super::{Host, rows};

#[derive(Default)]
pub struct Briefing {
    /// The return that `groups` are about.
    since: Option<Time>,
    is_over: bool,
    groups: Map<GroupId, Question>,
    /// Those with a new answer, for which requests may be waiting.
    answered: Vec<GroupId>,
}

struct Question {
    first_asked_at: Time,
    asked_at: Option<Time>,
    answered: RelaySet,
    /// The newest epoch that an answer names.
    newest: u64,
    is_closed: bool,
}

impl Briefing {
    /// Whether groups still have to ask, after a peer's return at `since`. They need not once repair
    /// has brought the epochs of them all.
    pub fn is_due(&mut self, since: Time, is_repaired: impl FnOnce() -> bool) -> bool {
        if self.since != Some(since) {
            *self = Briefing { since: Some(since), ..Briefing::default() };
        }
        if !self.is_over && is_repaired() {
            (self.is_over, self.groups) = (true, Map::default());
        }
        !self.is_over
    }

    /// Asks the peers if it is not. `able` are those that can be expected to answer.
    pub(super) fn is_briefed_on(&mut self, host: &mut impl Host, group: GroupId, able: RelaySet) -> bool {
        let now = host.clock().now;
        let question = self.groups.entry(group).or_insert(Question {
            first_asked_at: now,
            asked_at: None,
            answered: RelaySet::default(),
            newest: 0,
            is_closed: false,
        });
        if question.is_closed {
            return true;
        }
        let mut held = || rows::STANDING.get(host.store(), group, &()).map(|standing| standing.epoch);
        let needed = able.len().min(MAJORITY - 1);
        // A liar may never answer, or name an epoch that does not exist.
        question.is_closed = question.answered.len() >= needed && held() >= Some(question.newest)
            || now >= question.first_asked_at + LONGEST_BRIEFING + 2 * host.own_lag();
        if !question.is_closed
            && question.asked_at.is_none_or(|at| now >= at + ASK_AGAIN_AFTER + host.own_lag())
        {
            question.asked_at = Some(now);
            for relay in host.id().relay.others().filter(|relay| !question.answered.contains(*relay)) {
                let peer = host.federation().owner(relay, group.shard());
                host.send(peer, EpochPeerMessage::Fetch { group, from: u64::MAX });
            }
        }
        question.is_closed
    }

    pub fn note_holder(&mut self, relay: RelayId, group: GroupId, epoch: u64) {
        let Some(question) = self.groups.get_mut(&group) else { return };
        question.newest = question.newest.max(epoch);
        self.answered.extend((!question.is_closed).then_some(group));
        question.answered.insert(relay);
    }

    pub fn poll_answered(&mut self) -> Option<GroupId> {
        self.answered.pop()
    }
}
