//! A device's store, which can lose unsynced batches and can fail.
//!
//! Like the npm package's, it fails a read of a board's content that the device has not asked for first.

use std::cell::{Cell, RefCell};

use rand::RngExt;
use tessellate_device::{Batch, MemoryStore, Store, StoreError, is_content_key};
use tessellate_wire::Rng;

#[derive(Clone, Default)]
pub struct DeviceDisk {
    current: MemoryStore,
    /// For each unsynced batch, the batch that undoes it.
    undo: Vec<Batch>,
    /// How many of those the sync in progress covers.
    syncing: usize,
    pub(super) writes_until_failure: Option<u32>,
    /// No sync ends, as in a browser whose storage is full.
    pub(super) is_full: bool,
    /// Every value that was ever written.
    pub(super) history: Vec<u8>,
    /// Whether content takes time to load. Otherwise it is at hand as soon as it is asked for.
    pub(super) loads_slowly: bool,
    /// Prefixes of content.
    wanted: RefCell<Vec<Vec<u8>>>,
    at_hand: RefCell<Vec<Vec<u8>>>,
    reads: Cell<usize>,
}

impl DeviceDisk {
    pub fn has_unsynced_writes(&self) -> bool {
        !self.undo.is_empty()
    }

    /// How many rows have been asked for. Nearly all of a device's work reads some, so tests count it by this.
    pub fn reads(&self) -> usize {
        self.reads.get()
    }

    /// Returns whether there is something to load.
    pub(super) fn end_turn(&mut self) -> bool {
        let is_loading = !self.wanted.get_mut().is_empty();
        self.at_hand.get_mut().retain(|_| is_loading);
        is_loading
    }

    pub(super) fn finish_load(&mut self) {
        self.at_hand.get_mut().append(self.wanted.get_mut());
    }

    fn can_read(&self, prefix: &[u8]) -> bool {
        !is_content_key(prefix) || self.at_hand.borrow().iter().any(|asked| prefix.starts_with(asked))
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
        assert!(self.can_read(key), "a row was read before it was loaded");
        self.reads.update(|reads| reads + 1);
        self.current.get(key)
    }

    fn scan(&self, prefix: &[u8]) -> Result<Vec<(Vec<u8>, Vec<u8>)>, StoreError> {
        assert!(self.can_read(prefix), "rows were read before they were loaded");
        self.current.scan(prefix).inspect(|rows| self.reads.update(|reads| reads + rows.len()))
    }

    fn is_at_hand(&self, prefix: &[u8]) -> bool {
        if !self.can_read(prefix) {
            if self.loads_slowly { &self.wanted } else { &self.at_hand }.borrow_mut().push(prefix.to_vec());
        }
        self.can_read(prefix)
    }

    fn delete_unread(&mut self, prefix: &[u8]) -> bool {
        self.at_hand.get_mut().extend(is_content_key(prefix).then(|| prefix.to_vec()));
        false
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
