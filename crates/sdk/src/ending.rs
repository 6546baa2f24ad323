//! Ending the user's account.

use crate::{ChangeId, Client, RecoveryKey, Result};

impl Client {
    /// Ends the user, leaves every group, deletes those that have no other member, and has relays erase the user's
    /// directory and inbox. It cannot be undone. If the client is closed before it has published the end, the change is
    /// refused and has done nothing.
    /// [`Client::outcome`] waits for the end, after which all the user's devices count as revoked.
    pub fn delete_account(&self, key: &RecoveryKey) -> Result<ChangeId> {
        self.with_membership(|membership, host| Ok(membership.delete_account(host, key)?))
    }

    /// Whether the user has deleted its account, as far as this device knows.
    pub fn is_account_deleted(&self) -> Result<bool> {
        self.shared.read(|state| Ok(state.device.membership().has_ended()))
    }
}
