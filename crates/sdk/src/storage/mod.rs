//! Where a client keeps its keys, boards and outbox.

mod long_values;
mod sqlite;
mod stray_log;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
pub use sqlite::SqliteStorage;
use tessellate_device::{Batch, Encrypted, MemoryStore, StorageKey, Store, StoreError};

use crate::options::fresh_random;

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

impl<S: Storage> Storage for Encrypted<S> {
    fn sync(&self) -> BoxFuture<'static, Result<(), StoreError>> {
        self.store.sync()
    }
}

/// An encrypted store as [`Salvage`](crate::Salvage) can read it. This checks the key, and writes nothing.
pub fn unlock<S: Store>(store: S, key: &StorageKey) -> crate::Result<Encrypted<S>> {
    let mut store = Encrypted::new(store, fresh_random());
    store.unlock(Some(key))?;
    Ok(store)
}

/// Keeps the storage's type out of [`Client`](crate::Client)'s.
pub(crate) struct AnyStorage(pub Box<dyn Storage>);

impl AnyStorage {
    /// For a new device. One that is there already must not take the key, which the app may throw away.
    pub fn vacant(storage: impl Storage, key: Option<&StorageKey>) -> crate::Result<AnyStorage> {
        let Some(key) = key else { return Ok(AnyStorage(Box::new(storage))) };
        let storage = unlock(storage, key)?;
        if storage.has_plain_rows() {
            return Err(tessellate_device::Error::AlreadySetUp.into());
        }
        Ok(AnyStorage(Box::new(storage)))
    }

    /// With a key, it first encrypts whatever is still plain.
    pub fn new(storage: impl Storage, key: Option<&StorageKey>) -> crate::Result<AnyStorage> {
        let Some(key) = key else { return Ok(AnyStorage(Box::new(storage))) };
        let mut storage = unlock(storage, key)?;
        while storage.has_plain_rows() {
            storage.encrypt_more()?;
        }
        Ok(AnyStorage(Box::new(storage)))
    }
}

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
