//! The changes that a device has asked for, those of earlier runs included.

use tessellate_device::membership;

use crate::{ChangeId, ChangeInfo, Client, Committed, Error, Result};

impl Client {
    /// Every change that is waiting, and the latest 64 that succeeded, oldest first. One that was refused, or left a
    /// user out, stays until it is dismissed.
    pub fn changes(&self) -> Result<Vec<ChangeInfo>> {
        self.shared.read(|state| Ok(state.device.membership().changes().cloned().collect()))
    }

    /// Waits for one of [`Client::changes`], as its [`Pending`](crate::Pending) would have before a restart.
    pub async fn outcome(&self, change: ChangeId) -> Result<Committed> {
        let unknown = || membership::Error::Invalid("the device has no record of that change".into());
        let outcome = self.shared.wait_for(|state| {
            Ok(state.device.membership().change_info(change).ok_or_else(unknown)?.outcome.clone())
        });
        outcome.await?.map_err(|refused| Error::Refused(refused.0))
    }

    /// Drops a change that has ended from [`Client::changes`], as when the user has seen its refusal.
    pub fn dismiss_change(&self, change: ChangeId) -> Result<()> {
        self.with_membership(|membership, host| {
            membership.dismiss_change(host, change);
            Ok(())
        })
    }
}
