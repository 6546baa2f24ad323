//! Whether the device may seal in a group, and why not. Sending, resending, presence and the diagnosis all ask here.

use tessellate_wire::{GroupId, Topic};

use crate::Store;
use crate::context::Core;
use crate::membership::ContentKey;

/// Each says what ends it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Obstacle {
    /// The device has yet to join, or is out.
    NoSeat,
    /// It has heard of an epoch whose key it lacks. It fetches that, at another relay if need be, and forgets a rumour
    /// that nobody bears out.
    NewerKey,
    /// Others might not be able to read it, until the relay has the device's epochs or its recovery key has a seat.
    UnsharedKey,
    /// See [`own_removals`](crate::own_removals).
    OwnRemoval,
}

impl<S: Store> Core<S> {
    /// The epoch to seal in.
    pub fn sealing_epoch(&self, group: GroupId) -> Result<u64, Obstacle> {
        let epoch = self.epoch(group).ok_or(Obstacle::NoSeat)?;
        match self.membership.may_seal(group) {
            false if self.membership.is_current(group) => Err(Obstacle::UnsharedKey),
            false => Err(Obstacle::NewerKey),
            true if self.has_removal_under_way(group) => Err(Obstacle::OwnRemoval),
            true => Ok(epoch),
        }
    }

    /// If there is none, the topic is attended to once there is.
    pub fn sealing_key(&mut self, topic: Topic) -> Option<(u64, ContentKey)> {
        let group = topic.board()?.group;
        let epoch = self.sealing_epoch(group);
        if epoch == Err(Obstacle::OwnRemoval) {
            self.await_own_removal(topic, group);
        }
        let epoch = epoch.ok()?;
        Some((epoch, self.content_key(group, epoch)?))
    }
}
