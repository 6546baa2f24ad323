//! Handing nothing to a device whose removal may be committing.
//!
//! The votes, and the validation of the epoch, can reach this node long after others have counted them. The proposal
//! comes before the commit, because voters wait for every relay in touch to say that it has acted on it.

use std::collections::BTreeSet;
use std::time::Duration;

use tessellate_group::EpochValue;
use tessellate_wire::epoch::{Choice, EpochPeerMessage, Value};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{DeviceId, GroupId, Hash, RelayId, RelaySet, Time};

use super::busy::Group;
use super::timers::{ASK_AGAIN_AFTER, LONGEST_SUSPENSION, POLL, SUSPENSION_WITHIN};
use super::{Epochs, Host};

#[derive(Default)]
pub struct Suspension {
    proposal: Option<Choice>,
    /// The last value that would remove a device, and since when its devices have been suspended.
    removal: Option<(Hash, Time)>,
    /// The last value that each relay has acted on.
    peers: [Option<Hash>; RELAYS],
    devices: BTreeSet<DeviceId>,
    ends_at: Time,
    /// Too few voters are in touch for a commit, and edits must go on without one.
    is_paused: bool,
    /// A relay in touch is late to answer, so records that go to it must wait there for the removal.
    is_overdue: bool,
    /// It may have answered since.
    was_overdue: bool,
    /// The node has yet to evict them.
    pub is_new: bool,
}

impl Suspension {
    pub fn note_peer(&mut self, relay: RelayId, value: Hash) {
        self.peers[relay.index()] = Some(value);
    }

    /// Peers may be in the next slot already.
    pub fn close_slot(&mut self) {
        *self = Suspension { peers: self.peers, ..Suspension::default() };
    }
}

impl<H: Host> Group<'_, H> {
    /// Takes a justified proposal, before this node assents to it.
    pub fn suspend_unseated(&mut self, choice: Choice, value: &Value) {
        if self.suspension.proposal.is_none_or(|last| last != choice && last.ballot <= choice.ballot) {
            self.suspension.proposal = Some(choice);
            let (Some(roster), Ok(value)) = (self.roster(), EpochValue::from_wire(value)) else { return };
            let unseated = value.would_unseat(&roster);
            if !unseated.is_empty() {
                let suspension = &mut self.busy.suspension;
                // Another proposal of the same removal does not start the wait again.
                let earlier = suspension.removal.filter(|_| unseated.is_subset(&suspension.devices));
                suspension.removal = Some((choice.value, earlier.map_or(self.now, |(_, since)| since)));
                suspension.devices.extend(unseated);
                (suspension.ends_at, suspension.is_new) = (self.now + LONGEST_SUSPENSION, true);
                self.tend_suspension();
            }
        }
        if self.suspension.removal.is_some_and(|(value, _)| value == choice.value) {
            self.tell_peers(&EpochPeerMessage::Suspended { group: self.id, value: choice.value });
        }
    }

    /// The relays that a vote for the value must wait for.
    pub fn yet_to_suspend(&self, value: Hash) -> RelaySet {
        let is_awaited = |(removal, at): (Hash, Time)| removal == value && self.now < at + SUSPENSION_WITHIN;
        if !self.suspension.removal.is_some_and(is_awaited) {
            return RelaySet::default();
        }
        self.not_suspending(value)
    }

    /// How long the commit has already waited for a relay that is late, or has still not answered.
    pub fn spent_on_suspension(&self) -> Duration {
        let is_late = |value| self.suspension.was_overdue || !self.not_suspending(value).is_empty();
        let unanswered = self.suspension.removal.filter(|(value, _)| is_late(*value));
        unanswered.map_or(Duration::ZERO, |(_, at)| LONGEST_SUSPENSION.min(self.now - at))
    }

    fn not_suspending(&self, value: Hash) -> RelaySet {
        self.peers_in_touch(|relay| self.suspension.peers[relay.index()] != Some(value))
    }

    pub fn tend_suspension(&mut self) {
        let Some((value, since)) = self.suspension.removal else { return };
        let may_vote = |relay| {
            let peer = self.host.federation().owner(relay, self.id.shard());
            self.host.silence(peer) < SUSPENSION_WITHIN + self.host.lag(peer)
        };
        let is_paused = self.peers_in_touch(may_vote).len() + usize::from(self.is_recovered()) < MAJORITY;
        let suspension = &mut self.busy.suspension;
        if std::mem::replace(&mut suspension.is_paused, is_paused) || is_paused {
            suspension.removal = Some((value, self.now));
            suspension.ends_at = self.now + LONGEST_SUSPENSION;
            (suspension.is_overdue, suspension.was_overdue) = (false, false);
            suspension.is_new = !is_paused;
        } else if self.now >= suspension.ends_at {
            (suspension.devices, suspension.removal, suspension.is_overdue, suspension.was_overdue) =
                Default::default();
        } else {
            self.suspension.is_overdue =
                self.now >= since + ASK_AGAIN_AFTER && !self.not_suspending(value).is_empty();
            self.suspension.was_overdue |= self.suspension.is_overdue;
        }
        if !is_paused {
            self.wake_by(self.now + POLL);
        }
    }
}

impl Epochs {
    pub fn is_suspended(&self, group: GroupId, device: DeviceId) -> bool {
        let suspension = self.busy.get(&group).map(|busy| &busy.suspension);
        suspension.is_some_and(|suspension| !suspension.is_paused && suspension.devices.contains(&device))
    }

    /// The epoch for which devices are suspended here.
    pub fn suspended_for(&self, group: GroupId) -> Option<u64> {
        let busy = self.busy.get(&group).filter(|busy| !busy.suspension.devices.is_empty())?;
        Some(busy.row.acceptor.slot())
    }

    /// The same, while its commit waits for a relay that is late.
    pub fn overdue_removal(&self, group: GroupId) -> Option<u64> {
        let busy = self.busy.get(&group).filter(|busy| busy.suspension.is_overdue)?;
        Some(busy.row.acceptor.slot())
    }

    /// A group in which devices have just been suspended. The node drains this with what it has learned.
    pub fn poll_suspended(&mut self) -> Option<GroupId> {
        self.suspended.pop_front()
    }
}
