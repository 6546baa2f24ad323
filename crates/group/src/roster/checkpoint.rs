//! An epoch from whose Welcome every seat can start, so that relays need keep no earlier one.
//!
//! Every seat but the committer's gets a new leaf from its [`Spare`].

use tessellate_wire::{DeviceId, Map};

use super::{Draft, Roster, Spare};
use crate::error::require;
use crate::mls::Leaves;
use crate::{Error, KeyPackage};

impl Draft<'_> {
    pub(super) fn seat_all_again(&mut self, brought: &[KeyPackage]) -> Result<(), Error> {
        // The Welcome is of no use to the committer's backups. Its update would leave them behind anyway.
        require(self.is_committer_updating, "a checkpoint's committer updates its own key")?;
        require(
            !self.roster.is_deleted() && brought.len() <= self.before.seats.len(),
            "a useless checkpoint",
        )?;
        let brought: Map<_, _> =
            brought.iter().filter_map(|package| Some((package.device()?, package))).collect();
        let is_due = |device: &DeviceId| *device != self.committer && !self.added.contains_key(device);
        let due: Vec<_> = self.roster.seats().map(|(device, _)| device).filter(is_due).collect();
        for device in due {
            // From version 3 on, the spare alone shows who has rotated.
            let last_resort =
                brought.get(&device).copied().filter(|_| self.rules >= 3 || !self.leaves.is_updated(device));
            require(self.rekey_from_spare(device, last_resort).is_ok(), "a checkpoint leaves out a seat")?;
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
        let others = self.seats().filter(|(device, _)| *device != committer);
        let lacking = others.filter(|(_, seat)| matches!(seat.spare, Spare::Published | Spare::Lacking));
        lacking.map(|(device, _)| (!self.lacks_standby(leaves, device)).then_some(device)).collect()
    }

    /// Whether the device may have rotated its keys and left no standby, which rules out checkpoints by others.
    pub(crate) fn lacks_standby(&self, leaves: &Leaves, device: DeviceId) -> bool {
        self.spare(leaves, device) == Spare::Lacking
    }
}
