//! A device that has asked for a removal sends no edit under the old key while five relays are in reach, unless
//! three of its calls for witnesses in the group's own cell have had no majority's answer.

use tessellate_device::Connectivity;
use tessellate_device::membership::{Asked, Change, ChangeId, Role};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{GroupId, Map, RelaySet, Topic};

use crate::{Dev, Message, Packet, Place, SimDevice};

const UNANSWERED_CALLS: usize = 3;

#[derive(Default)]
pub struct Removers {
    /// Each device's last removal of another user, and the epoch in which it asked.
    asked: Map<(Dev, GroupId), (ChangeId, u64)>,
    /// Its calls since then that no majority has answered: each one's nonce, and who has answered it or a later one.
    calls: Map<(Dev, GroupId), Vec<(u64, RelaySet)>>,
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
        match (&packet.message, packet.from, packet.to) {
            (
                Message::ToRelay(ToRelay::Request(Request::AskWitnesses { topic, nonce, .. })),
                Place::Device(device),
                _,
            ) => {
                if let Some(calls) = self.calls_about(device, *topic)
                    && calls.iter().all(|(earlier, _)| earlier != nonce)
                {
                    calls.push((*nonce, RelaySet::default()));
                }
            }
            (Message::ToDevice(ToDevice::Witness(witness)), _, Place::Device(device)) => {
                if let Some(calls) = self.calls_about(device, witness.statement.topic)
                    && let Some(last) = calls.iter().position(|(nonce, _)| *nonce == witness.statement.nonce)
                {
                    calls[..=last].iter_mut().for_each(|(_, answers)| _ = answers.insert(witness.relay));
                    calls.retain(|(_, answers)| answers.len() < MAJORITY);
                }
            }
            _ => {}
        }
    }

    fn calls_about(&mut self, device: Dev, topic: Topic) -> Option<&mut Vec<(u64, RelaySet)>> {
        let group = topic.group().filter(|group| topic == Topic::Board(group.first_board()))?;
        self.asked.contains_key(&(device, group)).then(|| self.calls.entry((device, group)).or_default())
    }

    /// A crash may have lost the request, and its id is then used again.
    pub fn see_device_start(&mut self, device: Dev, core: &SimDevice) {
        self.asked.retain(|(asker, _), (change, _)| *asker != device || is_waiting_removal(core, *change));
    }

    pub fn see_sent(&self, device: Dev, core: &SimDevice, group: GroupId, epoch: u64) {
        if let Some(&(change, asked_in)) = self.asked.get(&(device, group))
            && matches!(core.connectivity(), Connectivity::Online { reachable, .. } if reachable.len() == 5)
            && self.calls.get(&(device, group)).is_none_or(|calls| calls.len() < UNANSWERED_CALLS)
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
