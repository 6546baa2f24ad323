//! An epoch from whose Welcome every seat can start, so that relays need keep no earlier one.
//!
//! Every seat but the committer's gets a new leaf from a key package. That must undo no key update, so a device
//! that has made one is seated from the *standby* package that came with it.

use tessellate_wire::{DeviceId, Map};

use super::{Draft, Roster, Seat};
use crate::error::require;
use crate::mls::Leaves;
use crate::{Error, KeyPackage};

/// Standbys are checked only when they are used, and every roster holds them until then.
pub const MAX_STANDBY_BYTES: usize = 4096;

impl Draft<'_> {
    pub(super) fn set_standby(&mut self, device: DeviceId, standby: Option<Box<KeyPackage>>) {
        if let Some(seat) = self.roster.seats.get_mut(&device) {
            seat.package = standby;
        }
    }

    pub(super) fn seat_all_again(&mut self, brought: &[KeyPackage]) -> Result<(), Error> {
        // The Welcome is of no use to the committer's backups. Its update would leave them behind anyway.
        require(self.is_committer_updating, "a checkpoint's committer updates its own key")?;
        require(
            !self.roster.is_deleted() && brought.len() <= self.before.seats.len(),
            "a useless checkpoint",
        )?;
        let brought: Map<_, _> =
            brought.iter().filter_map(|package| Some((package.device()?, package))).collect();
        let is_due =
            |(device, _): &(DeviceId, &Seat)| *device != self.committer && !self.added.contains_key(device);
        let due: Vec<_> =
            self.roster.seats().filter(is_due).map(|(device, seat)| (device, seat.package.clone())).collect();
        for (device, kept) in due {
            let last_resort = || brought.get(&device).copied().filter(|_| !self.leaves.is_updated(device));
            let is_seated = kept
                .as_deref()
                .or_else(last_resort)
                .is_some_and(|package| self.rekey(device, package).is_ok());
            require(is_seated, "a checkpoint leaves out a seat")?;
        }
        Ok(())
    }
}

impl Roster {
    /// The seats for which the committer of a checkpoint must bring packages. `None` if one could not be used.
    pub(crate) fn seats_without_package(
        &self,
        leaves: &Leaves,
        committer: DeviceId,
    ) -> Option<Vec<DeviceId>> {
        let lacking = self.seats().filter(|(device, seat)| *device != committer && seat.package.is_none());
        lacking.map(|(device, _)| (!leaves.is_updated(device)).then_some(device)).collect()
    }

    /// Whether the device has replaced its leaf and left no standby, which rules out checkpoints by others.
    pub(crate) fn lacks_standby(&self, leaves: &Leaves, device: DeviceId) -> bool {
        self.seat(device).is_some_and(|seat| seat.package.is_none()) && leaves.is_updated(device)
    }
}
