//! Taking intents from devices.
//!
//! A new one must get past a spent quota and the disk's reserve, so that members can always be changed. The pool's
//! shares bound those. Any other is signed for where it lies, or else is stored on the same terms as an edit.

use tessellate_storage::Store;
use tessellate_wire::log::Records;
use tessellate_wire::{GroupId, Refusal, Topic};

use crate::epochs::Caller;
use crate::owner::Owner;

/// Only a cut frees intents, and only an epoch brings one. So a member's repeats must not fill its group.
const REPEATS_SHARE_OF_QUOTA: u64 = 64;
/// A removal is no larger, and never waits for room on the disk.
const REMOVAL_BYTES: usize = 1024;

impl<S: Store> Owner<S> {
    /// One at a time, so that each finds the pool as those before it left it.
    pub(super) fn submit_intents(
        &mut self,
        caller: Caller,
        group: GroupId,
        records: &Records,
    ) -> Result<(), Refusal> {
        let topic = Topic::Intents(group);
        for record in records.iter() {
            let one = Records::one(record);
            self.check_records(caller, topic, &one)?;
            if self.shared.epochs.has_admitted_new(group) {
                if record.len() > REMOVAL_BYTES {
                    self.reserve_share.take(record.len())?;
                }
                // It counts against quotas, though none refuses it.
                _ = self.charge(caller, topic, &one, 1);
            } else if let Some(run) = self.find_stored(&topic, record) {
                self.vouch_again(topic, &run, caller.session);
                continue;
            } else if self.reserve.is_reached() {
                return Err(Refusal::DiskFull);
            } else if self.shared.topic_usage(topic).charged
                > self.shared.cx.limits.group_stored_bytes / REPEATS_SHARE_OF_QUOTA
            {
                return Err(Refusal::Quota("a group's requests for changes".into()));
            } else {
                self.charge(caller, topic, &one, 1)?;
            }
            self.take(topic, one, Some(caller.session));
        }
        Ok(())
    }
}
