//! Deleting accounts, and what must hold of a deleted one at rest.

use tessellate_device::membership::{self, ChangeId, RecoveryKey};
use tessellate_wire::Topic;

use super::settle::{Unmet, require};
use super::{Dev, World};

impl World {
    /// Asks to delete the device's account, without waiting.
    pub fn delete_account(&mut self, device: Dev, key: &RecoveryKey) -> Result<ChangeId, membership::Error> {
        let change =
            self.act(device, |core| core.with_membership(|it, host| it.delete_account(host, key)))?;
        self.checks.ending.insert(self.user(device));
        Ok(change)
    }

    pub(super) fn unmet_endings(&mut self) -> Unmet {
        for device in self.devices() {
            let user = self.user(device);
            if !self.is_running(device) || !self.device(device).membership().has_ended() {
                continue;
            }
            assert!(
                self.checks.ending.contains(&user),
                "{device:?} has ended, and nobody has asked for that"
            );
            for node in self.nodes() {
                let is_mail = |topic: &Topic| [Topic::Keys(user), Topic::Inbox(user)].contains(topic);
                let left = self.store(node).topics(&user.0, usize::MAX).into_iter().find(is_mail);
                require(left.is_none() || self.checks.liars.contains(node.relay), || {
                    format!("{node:?} still has {left:?} of an ended user")
                })?;
            }
        }
        Ok(())
    }
}
