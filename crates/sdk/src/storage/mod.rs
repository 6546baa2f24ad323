//! Where a client keeps its keys, boards and outbox.

mod sqlite;
mod stray_log;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
pub use sqlite::SqliteStorage;
use tessellate_device::{Batch, MemoryStore, Store, StoreError};

/// A [`Store`] that can make its writes durable while it takes more.
pub trait Storage: Store + Send + 'static {
    /// Ends once every batch written before the call would survive a power cut.
    fn sync(&self) -> BoxFuture<'static, Result<(), StoreError>>;
}

/// For tests and load generators. The device is gone once its client is closed.
pub type MemoryStorage = MemoryStore;

impl Storage for MemoryStore {
    fn sync(&self) -> BoxFuture<'static, Result<(), StoreError>> {
        std::future::ready(Ok(())).boxed()
    }
}

/// Keeps the storage's type out of [`Client`](crate::Client)'s.
pub(crate) struct AnyStorage(pub Box<dyn Storage>);

impl Store for AnyStorage {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.0.get(key)
    }

    fn scan(&self, prefix: &[u8]) -> Result<Vec<(Vec<u8>, Vec<u8>)>, StoreError> {
        self.0.scan(prefix)
    }

    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
        self.0.keys(prefix)
    }

    fn write(&mut self, batch: Batch) -> Result<(), StoreError> {
        self.0.write(batch)
    }

    fn shred(&mut self) -> Result<(), StoreError> {
        self.0.shred()
    }
}
