//! Handing nothing to a device whose removal may be committing.
//!
//! The votes, and the validation of the epoch, can reach this node long after others have counted them. The proposal
//! comes before any commit that rests on this node's assent.

use std::collections::BTreeSet;

use tessellate_group::EpochValue;
use tessellate_wire::epoch::{Choice, Value};
use tessellate_wire::{DeviceId, GroupId, Time};

use super::busy::Group;
use super::timers::LONGEST_SUSPENSION;
use super::{Epochs, Host};

/// Lasts for one slot at most.
#[derive(Default)]
pub struct Suspension {
    proposal: Option<Choice>,
    devices: BTreeSet<DeviceId>,
    ends_at: Time,
    /// The node has yet to evict them.
    pub is_new: bool,
}

impl<H: Host> Group<'_, H> {
    /// Takes a justified proposal, before this node assents to it.
    pub fn suspend_unseated(&mut self, choice: Choice, value: &Value) {
        if self.suspension.proposal.replace(choice) == Some(choice) {
            return;
        }
        let (Some(roster), Ok(value)) = (self.roster(), EpochValue::from_wire(value)) else { return };
        let unseated = value.would_unseat(&roster);
        if !unseated.is_empty() {
            let suspension = &mut self.busy.suspension;
            suspension.devices.extend(unseated);
            (suspension.ends_at, suspension.is_new) = (self.now + LONGEST_SUSPENSION, true);
        }
    }

    pub fn tend_suspension(&mut self) {
        if !self.suspension.devices.is_empty() && self.is_due(self.suspension.ends_at) {
            self.suspension.devices.clear();
        }
    }
}

impl Epochs {
    pub fn is_suspended(&self, group: GroupId, device: DeviceId) -> bool {
        self.busy.get(&group).is_some_and(|busy| busy.suspension.devices.contains(&device))
    }

    /// A group in which devices have just been suspended. The node drains this with what it has learned.
    pub fn poll_suspended(&mut self) -> Option<GroupId> {
        self.suspended.pop_front()
    }
}
