//! Nobody skips epochs that honest relays still keep, and whoever skips some has the keys and its outcomes afterwards.

use tessellate_device::membership::{Event, Status};
use tessellate_wire::device::ToDevice;
use tessellate_wire::epoch::{EpochPeerMessage, EpochReply};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{GroupId, Map, RelaySet};

use crate::{Dev, Message, Packet, SimDevice};

pub struct Trims {
    pub may_trim: bool,
    /// Copies and faulty members lock devices out for a while. At rest those too must hold every key.
    pub may_lock_out: bool,
    pub skips: Skips,
    /// The furthest that an honest relay has said it has trimmed.
    trimmed: Map<GroupId, u64>,
    has_liar_claimed_trim: bool,
    /// The last epoch that each device has stored or reported in its present seat.
    entered: Map<(Dev, GroupId), u64>,
}

/// How often the rare paths were taken.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Skips {
    pub checkpoints_sent_to_relays: u32,
    pub devices_resumed: u32,
    pub devices_told_of_removal: u32,
}

impl Default for Trims {
    fn default() -> Trims {
        let (skips, trimmed, entered) = Default::default();
        Trims { may_trim: true, may_lock_out: true, skips, trimmed, has_liar_claimed_trim: false, entered }
    }
}

impl Trims {
    pub fn see(&mut self, packet: &Packet, liars: RelaySet) {
        let (group, first, relay) = match (&packet.message, packet.from.relay()) {
            (Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Checkpoint(epoch))), Some(relay)) => {
                self.skips.checkpoints_sent_to_relays += 1;
                (epoch.certificate.choice.group, epoch.number(), relay)
            }
            (Message::ToDevice(ToDevice::Epoch { group, reply: EpochReply::Trimmed { notice, .. } }), _) => {
                (*group, notice.statement.first, notice.relay)
            }
            (Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Trimmed { notice, .. })), Some(relay)) => {
                (notice.statement.group, notice.statement.first, relay)
            }
            _ => return,
        };
        self.has_liar_claimed_trim |= liars.contains(relay);
        if !liars.contains(relay) {
            assert!(self.may_trim, "{relay:?} has dropped the epochs of {group:?} before {first} too soon");
            let trimmed = self.trimmed.entry(group).or_default();
            *trimmed = first.max(*trimmed);
        }
    }

    pub fn see_device_start(&mut self, device: Dev, core: &SimDevice) {
        self.entered.retain(|(reporter, _), _| *reporter != device);
        let seated = core.membership().groups().filter(|info| info.status == Status::Member);
        self.entered.extend(seated.map(|info| ((device, info.group), info.epoch)));
    }

    pub fn see_event(&mut self, device: Dev, core: &mut SimDevice, event: &Event) {
        let (group, epoch, last) = match *event {
            Event::Epoch { group, epoch, .. } => (group, epoch, self.entered.insert((device, group), epoch)),
            Event::Removed { group, epoch } => (group, epoch, self.entered.remove(&(device, group))),
            Event::Outcome { result: Err(ref why), .. } => {
                let is_excused = self.may_lock_out || self.has_liar_claimed_trim;
                let is_unknown = why.0.contains("too long to learn");
                return assert!(is_excused || !is_unknown, "{device:?} never learnt an outcome");
            }
            _ => return,
        };
        let is_removal = matches!(event, Event::Removed { .. });
        if last.is_some_and(|last| epoch > last + u64::from(!is_removal)) {
            let trimmed = self.trimmed.get(&group).copied().unwrap_or(0);
            // A liar can date a removal too late. What is skipped then begins after the last epoch entered.
            let skipped_to =
                last.filter(|_| is_removal && self.has_liar_claimed_trim).map_or(epoch, |last| last + 1);
            assert!(
                skipped_to <= trimmed,
                "{device:?} skipped to {event:?}, and honest relays trimmed only to {trimmed}"
            );
            self.skips.devices_told_of_removal += u32::from(is_removal);
            self.skips.devices_resumed += u32::from(!is_removal);
        }
        let is_there = core
            .membership()
            .group(group)
            .is_some_and(|info| (info.status, info.epoch) == (Status::Member, epoch));
        if is_there && !self.may_lock_out {
            let has_keys = core.with_membership(|groups, host| {
                (0..=epoch).all(|earlier| groups.content_key(host, group, earlier).is_some())
            });
            assert!(has_keys, "{device:?} lacks a key in epoch {epoch} of {group:?}");
        }
    }
}
