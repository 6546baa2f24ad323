//! A device that has asked for a removal sends no edit under the old key while five relays are in reach, unless it
//! is told that most of the group's owners are down.

use tessellate_device::Connectivity;
use tessellate_device::membership::{Asked, Change, ChangeId, Role};
use tessellate_wire::device::ToDevice;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{GroupId, Map};

use crate::{Dev, Message, Packet, Place, SimDevice};

#[derive(Default)]
pub struct Removers {
    /// Each device's last removal of another user, and the epoch in which it asked.
    asked: Map<(Dev, GroupId), (ChangeId, u64)>,
}

impl Removers {
    pub fn see_asked(&mut self, device: Dev, core: &SimDevice, group: GroupId, change: ChangeId) {
        let (membership, own) = (core.membership(), core.membership().identity().user());
        let mut waiting = membership.changes().filter(|it| it.group == Some(group) && it.outcome.is_none());
        // A removal is not signed before those, which wait for the edits.
        let follows_own_end = waiting.any(|it| match it.asked {
            Asked::Change(Change::Remove { user } | Change::SetRole { user, role: Role::Viewer }) => {
                user == own
            }
            ref asked => *asked == Asked::Change(Change::Leave),
        });
        if !follows_own_end && is_waiting_removal(core, change) {
            self.asked.extend(membership.group(group).map(|info| ((device, group), (change, info.epoch))));
        }
    }

    pub fn see(&mut self, packet: &Packet) {
        if let (Message::ToDevice(ToDevice::Unasked { topic, relays, .. }), Place::Device(device)) =
            (&packet.message, packet.to)
            && let Some(group) = topic.group().filter(|_| relays.len() >= MAJORITY)
        {
            self.asked.remove(&(device, group));
        }
    }

    /// A crash may have lost the request, and its id is then used again.
    pub fn see_device_start(&mut self, device: Dev, core: &SimDevice) {
        self.asked.retain(|(asker, _), (change, _)| *asker != device || is_waiting_removal(core, *change));
    }

    pub fn see_sent(&self, device: Dev, core: &SimDevice, group: GroupId, epoch: u64) {
        if let Some(&(change, asked_in)) = self.asked.get(&(device, group))
            && matches!(core.connectivity(), Connectivity::Online { reachable, .. } if reachable.len() == 5)
        {
            assert!(
                epoch > asked_in || !is_waiting_removal(core, change),
                "{device:?} has asked for a removal in epoch {asked_in}, and sends an edit under its key"
            );
        }
    }
}

fn is_waiting_removal(core: &SimDevice, change: ChangeId) -> bool {
    let info = core.membership().change_info(change).filter(|info| info.outcome.is_none());
    info.is_some_and(|info| matches!(info.asked, Asked::Change(Change::Remove { .. })))
}
