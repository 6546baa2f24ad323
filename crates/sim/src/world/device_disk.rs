//! A device's store, which can lose unsynced batches and can fail.

use rand::RngExt;
use tessellate_device::{Batch, MemoryStore, Store, StoreError};
use tessellate_wire::Rng;

#[derive(Clone, Default)]
pub struct DeviceDisk {
    current: MemoryStore,
    /// For each unsynced batch, the batch that undoes it.
    undo: Vec<Batch>,
    /// How many of those the sync in progress covers.
    syncing: usize,
    pub(super) writes_until_failure: Option<u32>,
    /// Every value that was ever written.
    pub(super) history: Vec<u8>,
}

impl DeviceDisk {
    pub fn has_unsynced_writes(&self) -> bool {
        !self.undo.is_empty()
    }

    pub(super) fn begin_sync(&mut self) {
        self.syncing = self.undo.len();
    }

    pub(super) fn finish_sync(&mut self) {
        self.undo.drain(..std::mem::take(&mut self.syncing));
    }

    /// Keeps a random prefix of the unsynced batches.
    pub(super) fn lose_power(&mut self, rng: &mut Rng) {
        let kept = if rng.random() { 0 } else { rng.random_range(0..=self.undo.len()) };
        for undo in std::mem::take(&mut self.undo).drain(kept..).rev() {
            self.current.write(undo).expect("memory does not fail");
        }
        self.syncing = 0;
    }
}

impl Store for DeviceDisk {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.current.get(key)
    }

    fn scan(&self, prefix: &[u8]) -> Result<Vec<(Vec<u8>, Vec<u8>)>, StoreError> {
        self.current.scan(prefix)
    }

    fn write(&mut self, batch: Batch) -> Result<(), StoreError> {
        if let Some(writes) = &mut self.writes_until_failure {
            *writes = writes.checked_sub(1).ok_or(StoreError("the simulated disk is full".into()))?;
        }
        batch.values().flatten().for_each(|value| self.history.extend_from_slice(value));
        self.undo.push(batch.keys().map(|key| (key.clone(), self.current.0.get(key).cloned())).collect());
        self.current.write(batch)
    }
}
