//! The core reads without waiting and IndexedDB cannot, so rows live in memory and changes are copied out.

use serde_bytes::ByteBuf;
use tessellate_device::{Batch, MemoryStore, Pair, Store, StoreError};
use wasm_bindgen::JsValue;

pub struct MirroredStore {
    rows: MemoryStore,
    uncopied: Batch,
}

impl MirroredStore {
    pub fn load(rows: JsValue) -> crate::Result<MirroredStore> {
        let pairs: Vec<(ByteBuf, ByteBuf)> = serde_wasm_bindgen::from_value(rows)?;
        let mut rows = MemoryStore::default();
        rows.0.extend(pairs.into_iter().map(|(key, value)| (key.into_vec(), value.into_vec())));
        Ok(MirroredStore { rows, uncopied: Batch::new() })
    }

    pub fn is_empty(&self) -> bool {
        self.rows.0.is_empty()
    }

    /// What has changed since the last call. It must reach the disk whole or not at all.
    pub fn take_writes(&mut self) -> Vec<(ByteBuf, Option<ByteBuf>)> {
        let writes = std::mem::take(&mut self.uncopied).into_iter();
        writes.map(|(key, value)| (key.into(), value.map(ByteBuf::from))).collect()
    }
}

impl Store for MirroredStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.rows.get(key)
    }

    fn scan(&self, prefix: &[u8]) -> Result<Vec<Pair>, StoreError> {
        self.rows.scan(prefix)
    }

    fn write(&mut self, batch: Batch) -> Result<(), StoreError> {
        self.uncopied.extend(batch.clone());
        self.rows.write(batch)
    }
}
