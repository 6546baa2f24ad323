//! Taking a removed writer's proofs that its last edits were saved.
//!
//! A proof names records only by their digests, so a relay cannot tell whose they are. It bounds who and how much.

use tessellate_storage::Store;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::limits::MAX_BATCH_RECORDS;
use tessellate_wire::receipt::{Receipt, SavedProof};
use tessellate_wire::{GroupId, Refusal};

use crate::epochs::Caller;
use crate::owner::Owner;
use crate::owner::retention::allowances::charge_proofs;

/// Of one device on one board: about 2,500 proofs. It has one for each batch that lacked a third relay's receipt.
const MAX_PROOF_BYTES: u64 = 1 << 20;

impl<S: Store> Owner<S> {
    pub(super) fn check_proof(
        &mut self,
        caller: Caller,
        group: GroupId,
        proof: &SavedProof,
        bytes: usize,
    ) -> Result<(), Refusal> {
        let exists = self.shared.group(group).standing.is_some_and(|it| !it.is_deleted);
        // This relay may have yet to learn of the removal.
        if !exists
            || !self
                .shared
                .with_epochs(|epochs, host| epochs.has_lost_right_since(host, group, caller.device, 0))
        {
            return Err(Refusal::Later { retry_ms: 1000 });
        }
        let is_padded = |receipt: &Receipt| receipt.statement.except.len() > MAX_BATCH_RECORDS;
        if proof.receipts.len() > 2 * RELAYS
            || proof.receipts.iter().any(is_padded)
            || proof.saved_digests(&self.shared.cx.federation).is_empty()
        {
            return Err(Refusal::Malformed("the proof shows no record as saved".into()));
        }
        charge_proofs(&mut self.shared, caller, group, bytes as u64, MAX_PROOF_BYTES)
    }
}
