//! Checking what relays signed, so that the own relay cannot fake "saved".

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::receipt::{Receipt, SavedProof};
use tessellate_wire::{Federation, Hash, RelaySet, Topic};

use super::Outbox;
use super::entry::{Entry, HolderRow};
use super::queue::Queue;
use crate::Store;
use crate::context::{Context, Core};
use crate::link::Trouble;
use crate::rows::{Table, or_default};

/// A proof, the outbox rows that it covers, and their [`Entry::saved_in`], which release 0.8 did not store.
#[derive(Deserialize)]
struct ProofRow(SavedProof, Vec<Range<u64>>, #[serde(deserialize_with = "or_default")] u64);

impl Outbox {
    pub fn handle_saved<S: Store>(&mut self, core: &mut Core<S>, proof: SavedProof) {
        if !self.take_proof(core, proof) {
            core.context.report(Trouble::Wrong);
        }
    }

    /// Returns `false` if it has a forged receipt.
    pub(super) fn take_proof<S: Store>(&mut self, core: &mut Core<S>, mut proof: SavedProof) -> bool {
        let Some(root) = proof.records.root().filter(|_| self.is_awaited(&proof)) else { return true };
        let mut receipts = std::mem::take(&mut proof.receipts);
        receipts.truncate(tessellate_wire::ids::RELAYS);
        let (count, federation) = (receipts.len(), &core.context.config.federation);
        receipts.retain(|it| it.statement.root == root && self.is_genuine(federation, &proof, it));
        let is_sound = receipts.len() == count;
        proof.receipts = receipts;
        self.credit(core, &proof);
        if self.proofs.len() > 2 * self.awaited.len() + 4 {
            self.forget_settled_proofs();
        }
        self.proofs.entry(root).or_default().push(proof);
        is_sound
    }

    pub fn handle_receipt<S: Store>(&mut self, core: &mut Core<S>, receipt: Receipt) {
        let root = receipt.statement.root;
        let Some(mut proofs) = self.proofs.remove(&root) else { return };
        for proof in &mut proofs {
            if self.is_awaited(proof) && self.is_genuine(&core.context.config.federation, proof, &receipt) {
                proof
                    .receipts
                    .retain(|older| older.statement != receipt.statement || older.relay != receipt.relay);
                proof.receipts.push(receipt.clone());
                self.credit(core, proof);
            }
        }
        self.proofs.insert(root, proofs);
    }

    pub fn sent_record(&self, digest: &Hash) -> Option<Bytes> {
        let (topic, row) = self.awaited.get(digest)?;
        let parcel = self.queues.get(topic)?.entry(*row)?.parcel.as_ref()?;
        (parcel.digest == *digest && !parcel.record.is_empty()).then(|| parcel.record.clone())
    }

    fn forget_settled_proofs(&mut self) {
        let mut proofs = std::mem::take(&mut self.proofs);
        proofs.retain(|_, proofs| {
            proofs.retain(|proof| self.is_awaited(proof));
            !proofs.is_empty()
        });
        self.proofs = proofs;
    }

    /// Marks the edits that were saved before the device last stopped.
    pub(super) fn load_proofs<S: Store>(&mut self, context: &mut Context<S>) {
        for (topic, _, ProofRow(proof, rows, epoch)) in context.rows.scan(&Table::Proof.key()) {
            if let Some(queue) = self.queues.get_mut(&topic) {
                queue.load_proof(proof, &rows, epoch);
            }
        }
        for queue in self.queues.values_mut() {
            // Only edits have their receipts stored. A notice or a proof ahead of one must not make that unsaved again.
            let proved = queue.entries.iter().rposition(|entry| entry.proof.is_some()).unwrap_or(0);
            let earlier = queue.entries.range_mut(..proved).filter(|entry| entry.is_verbatim());
            earlier.for_each(|entry| entry.has_receipts = true);
            queue.report_saved(context);
        }
    }

    /// Marks the chunks that were sent before the device last stopped. Only saved ones have holders.
    /// An edit has such a row if relays have signed for it besides those in its proof.
    pub(super) fn load_holders<S: Store>(&mut self, context: &mut Context<S>) {
        for (topic, row, HolderRow { holders, stamp, offered_to }) in context.rows.scan(&Table::Holders.key())
        {
            let Some(queue) = self.queues.get_mut(&topic) else { continue };
            let Ok(index) = queue.entries.binary_search_by_key(&row, |entry| entry.rows.start) else {
                continue;
            };
            let entry = &mut queue.entries[index];
            (entry.holders, entry.stamp, entry.has_holder_rows) = (holders, stamp, true);
            entry.offered_to = offered_to;
            // Only its proof says that an edit is saved.
            entry.has_receipts |= entry.is_chunk() && !holders.is_empty();
            queue.report_saved(context);
        }
    }

    fn is_awaited(&self, proof: &SavedProof) -> bool {
        proof.records.leaves.iter().any(|(_, digest)| self.awaited.contains_key(digest))
    }

    fn is_genuine(&self, federation: &Federation, proof: &SavedProof, receipt: &Receipt) -> bool {
        let mut topics = proof.records.leaves.iter().filter_map(|(_, digest)| self.awaited.get(digest));
        topics.all(|(topic, _)| self.is_light(*topic)) || receipt.is_current(federation)
    }

    /// The proof's receipts are genuine and for its root.
    fn credit<S: Store>(&mut self, core: &mut Core<S>, proof: &SavedProof) {
        let (mut shared, mut proved) = (None, BTreeMap::<Topic, Vec<_>>::new());
        for (leaf, digest) in &proof.records.leaves {
            let Some(&(topic, row)) = self.awaited.get(digest) else { continue };
            let is_light = self.is_light(topic);
            let covering = proof.receipts.iter().filter(|receipt| !receipt.statement.except.contains(leaf));
            let signers: RelaySet = covering.map(|receipt| receipt.relay).collect();
            core.context.agenda.touch(topic);
            if let Some(board) = topic.board().filter(|_| signers.len() >= SAVED_RELAYS) {
                self.groups.entry(board.group).or_default().opinion.note_receipt(&mut core.context);
            }
            let Some(queue) = self.queues.get_mut(&topic) else { continue };
            if let Some(group) = topic.group()
                && let Some(epoch) = queue.sealed_epoch(row)
            {
                let knowing = proof.receipts.iter().filter(|receipt| receipt.statement.stale.contains(leaf));
                knowing.for_each(|receipt| core.hear_of_epoch(group, epoch + 1, Some(receipt.relay)));
            }
            if matches!(topic, Topic::Lifts(_)) {
                queue.credit_lift(core, row, *digest, signers);
                continue;
            }
            let Some(entry) = queue.credit(&mut core.context, row, signers) else { continue };
            let now = core.context.now();
            core.context.link.note_saved(now - entry.sent_at, now);
            if matches!(topic, Topic::Blob(..)) {
                self.uploads.window.note_saved(entry.record_bytes(), now - entry.sent_at);
            }
            if entry.is_chunk() {
                entry.store_holders(&mut core.context, topic);
            }
            if entry.numbers().is_some() && !is_light {
                entry.proof = Some(shared.get_or_insert_with(|| Arc::new(proof.clone())).clone());
                entry.saved_in = entry.parcel.as_ref().map_or(0, |parcel| parcel.epoch);
                proved.entry(topic).or_default().push((entry.rows.clone(), entry.saved_in));
            }
            queue.report_saved(&mut core.context);
            if !matches!(topic, Topic::Board(_) | Topic::Blob(..)) {
                core.membership.handle_posted(&mut core.context, topic, *digest, Ok(()));
            }
        }
        for (topic, entries) in proved {
            let (rows, epochs): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
            let epoch = epochs.into_iter().min().unwrap_or(0);
            let last = rows.iter().map(|rows| rows.end - 1).max().unwrap_or(0);
            core.context.rows.put(Table::Proof.numbered(topic, last), &(proof, rows, epoch));
            core.context.rows.ticket();
        }
    }
}

impl Queue {
    /// An add ends with its lift, and its user must then be able to read with any two relays down.
    fn credit_lift<S: Store>(&mut self, core: &mut Core<S>, row: u64, digest: Hash, signers: RelaySet) {
        self.credit(&mut core.context, row, signers);
        self.report_saved(&mut core.context);
        if self.entry(row).is_some_and(Entry::is_settled) {
            core.membership.handle_posted(&mut core.context, self.topic, digest, Ok(()));
        }
    }

    fn load_proof(&mut self, proof: SavedProof, rows: &[Range<u64>], epoch: u64) {
        let whole = proof.receipts.iter().filter(|receipt| receipt.statement.except.is_empty());
        let holders: RelaySet = whole.map(|receipt| receipt.relay).collect();
        let proof = Arc::new(proof);
        for rows in rows {
            let first = self.entries.partition_point(|entry| entry.rows.start < rows.start);
            for entry in self.entries.range_mut(first..).take_while(|entry| entry.rows.start < rows.end) {
                (entry.has_receipts, entry.holders, entry.proof) = (true, holders, Some(proof.clone()));
                entry.saved_in = epoch;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use tessellate_wire::GroupId;
    use tessellate_wire::merkle::Tree;

    use super::*;
    use crate::outbox::Cargo;

    /// This takes a tenth of a second. With a walk over the queue for each proof it takes many minutes.
    #[test]
    fn loading_a_proof_for_each_of_many_edits_is_quick() {
        const EDITS: u64 = 200_000;
        let mut queue = Queue::new(Topic::of_group(GroupId([0; 32])));
        (0..EDITS).for_each(|row| queue.push(row, Cargo::Record(Bytes::new()), 0));
        let proof = SavedProof { records: Tree::new(vec![Hash::ZERO]).prove(&[0]), receipts: Vec::new() };
        let began = Instant::now();
        for row in (0..EDITS).step_by(2) {
            queue.load_proof(proof.clone(), std::slice::from_ref(&(row..row + 1)), 0);
            assert!(began.elapsed() < Duration::from_secs(30));
        }
        assert!(queue.entries.iter().all(|entry| entry.has_receipts == (entry.rows.start % 2 == 0)));
    }
}
