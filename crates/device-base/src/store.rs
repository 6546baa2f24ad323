//! Where a device keeps its keys, boards and outbox.

use std::collections::BTreeMap;

/// An ordered key-value store. Reads see every batch written, durable or not.
/// After a crash it holds a whole number of batches, oldest first, including all that were reported synced.
pub trait Store {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;

    /// The pairs whose keys start with `prefix`, in key order.
    fn scan(&self, prefix: &[u8]) -> Result<Vec<Pair>, StoreError>;

    /// The same keys alone. A store does well to find them without reading their values.
    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
        Ok(self.scan(prefix)?.into_iter().map(|(key, _)| key).collect())
    }

    /// Whether the values under `prefix` can be read now. A store that reads from memory may leave
    /// [chunks](crate::is_chunk_key) and [content](crate::is_content_key) on the disk. It then answers `false`, loads
    /// them, and keeps them at hand for the turn that follows `Device::handle_loaded`.
    fn is_at_hand(&self, _prefix: &[u8]) -> bool {
        true
    }

    /// All rows under `prefix` are about to be deleted. A store that would have to load their keys returns `true`.
    /// It then deletes them itself, just before the next batch and atomically with it, and reads find none meanwhile.
    fn delete_unread(&mut self, _prefix: &[u8]) -> bool {
        false
    }

    /// Applies the batch atomically. It need not wait for the disk; see `Output::Sync`.
    fn write(&mut self, batch: Batch) -> Result<(), StoreError>;

    /// The user has erased something with the last batch. Rids the store's files of all that has been deleted or
    /// replaced, by the end of the next sync. If a crash comes first, the next start must do it.
    fn shred(&mut self) -> Result<(), StoreError> {
        Ok(())
    }
}

/// A key and its value.
pub type Pair = (Vec<u8>, Vec<u8>);

/// New values by key. `None` deletes.
pub type Batch = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the device's store failed: {0}")]
pub struct StoreError(pub String);

/// A store that lives as long as the process. A clone is an image of the disk at that moment.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MemoryStore(pub BTreeMap<Vec<u8>, Vec<u8>>);

impl Store for MemoryStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, prefix: &[u8]) -> Result<Vec<Pair>, StoreError> {
        let rows = self.0.range(prefix.to_vec()..).take_while(|(key, _)| key.starts_with(prefix));
        Ok(rows.map(|(key, value)| (key.clone(), value.clone())).collect())
    }

    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
        let keys = self.0.range(prefix.to_vec()..).map(|(key, _)| key);
        Ok(keys.take_while(|key| key.starts_with(prefix)).cloned().collect())
    }

    fn write(&mut self, batch: Batch) -> Result<(), StoreError> {
        for (key, value) in batch {
            match value {
                Some(value) => self.0.insert(key, value),
                None => self.0.remove(&key),
            };
        }
        Ok(())
    }
}
