//! The core reads without waiting and the worker's database cannot, so rows live in memory and changes are copied out.
//!
//! Chunks of blobs are the exception. Only their keys stay, and their values are loaded when the core asks for them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde_bytes::ByteBuf;
use tessellate_device::{
    Batch, Pair, Store, StoreError, is_chunk_key, keys_of_unfinished_downloads, needs_upgrade,
};
use wasm_bindgen::prelude::*;

/// Of chunks that were written or loaded lately. A snapshot is read as soon as it has been downloaded.
const RECENT_BYTES: usize = 16 << 20;

/// The first key and the last.
pub type KeyRange = (ByteBuf, ByteBuf);

#[wasm_bindgen(js_name = Rows)]
pub struct MirroredStore {
    /// `None` for a value that is only in the database.
    rows: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    uncopied: Batch,
    must_shred: bool,
    /// The chunks in memory, oldest first, with their sizes.
    recent: VecDeque<(Vec<u8>, usize)>,
    /// Keys whose values the core has asked for, and those that are on their way.
    wanted: RefCell<BTreeSet<Vec<u8>>>,
    loading: BTreeSet<Vec<u8>>,
}

#[wasm_bindgen(js_class = Rows)]
impl MirroredStore {
    /// Fill it until it wants nothing, before giving it to a core.
    #[wasm_bindgen(constructor)]
    pub fn new(
        #[wasm_bindgen(unchecked_param_type = "Uint8Array[]")] keys: JsValue,
    ) -> crate::Result<MirroredStore> {
        let keys: Vec<ByteBuf> = serde_wasm_bindgen::from_value(keys)?;
        let rows: BTreeMap<_, _> = keys.into_iter().map(|key| (key.into_vec(), None)).collect();
        let wanted = RefCell::new(rows.keys().filter(|key| !is_chunk_key(key)).cloned().collect());
        let (uncopied, recent, loading) = Default::default();
        Ok(MirroredStore { rows, uncopied, must_shred: false, recent, wanted, loading })
    }

    #[wasm_bindgen(unchecked_return_type = "[Uint8Array<ArrayBuffer>, Uint8Array<ArrayBuffer>][]")]
    pub fn wanted(&mut self) -> crate::Result<JsValue> {
        if needs_upgrade(self) {
            self.is_at_hand(&[]);
        }
        crate::to_js(&self.take_wanted())
    }

    #[wasm_bindgen(js_name = isChunk)]
    pub fn is_chunk(key: &[u8]) -> bool {
        is_chunk_key(key)
    }

    /// The rows of downloads that are unfinished. They can be had again, so they may be deleted to make room.
    #[wasm_bindgen(js_name = unfinishedDownloads, unchecked_return_type = "Uint8Array<ArrayBuffer>[]")]
    pub fn unfinished_downloads(&self) -> crate::Result<JsValue> {
        let keys = keys_of_unfinished_downloads(self)?;
        crate::to_js(&keys.into_iter().map(ByteBuf::from).collect::<Vec<_>>())
    }

    /// Takes all the rows of the ranges that were last wanted.
    pub fn fill(
        &mut self,
        #[wasm_bindgen(unchecked_param_type = "[Uint8Array, Uint8Array][]")] rows: JsValue,
    ) -> crate::Result<()> {
        let pairs: Vec<(ByteBuf, ByteBuf)> = serde_wasm_bindgen::from_value(rows)?;
        for (key, value) in pairs.into_iter().map(|(key, value)| (key.into_vec(), value.into_vec())) {
            if self.loading.remove(&key) {
                self.keep(key, value);
            }
        }
        // The database has lost these. The core treats that as it does any damage.
        std::mem::take(&mut self.loading).iter().for_each(|key| _ = self.rows.remove(key));
        Ok(())
    }
}

impl MirroredStore {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// What has changed since the last call. It must reach the disk whole or not at all, and before any later load.
    pub fn take_writes(&mut self) -> Vec<(ByteBuf, Option<ByteBuf>)> {
        let writes = std::mem::take(&mut self.uncopied).into_iter();
        writes.map(|(key, value)| (key.into(), value.map(ByteBuf::from))).collect()
    }

    /// Whether the database must be shredded once it has those writes.
    pub fn take_shredding(&mut self) -> bool {
        std::mem::take(&mut self.must_shred)
    }

    /// The ranges to load. There are none while a load is under way. Call it after all that a turn reads.
    pub fn take_wanted(&mut self) -> Vec<KeyRange> {
        // Whoever waits for some chunks of a blob will want the others too.
        if self.loading.is_empty() && self.wanted.borrow().is_empty() {
            self.forget_old_chunks();
        }
        let mut ranges: Vec<KeyRange> = Vec::new();
        if self.loading.is_empty() {
            self.loading = self.wanted.take();
            self.loading.retain(|key| self.rows.get(key) == Some(&None));
            for key in &self.loading {
                let before = self.rows.range::<Vec<u8>, _>(..key).next_back().map(|(key, _)| &key[..]);
                match ranges.last_mut().filter(|(_, last)| Some(&last[..]) == before) {
                    Some((_, last)) => *last = key.clone().into(),
                    None => ranges.push((key.clone().into(), key.clone().into())),
                }
            }
        }
        ranges
    }

    fn forget_old_chunks(&mut self) {
        let mut bytes: usize = self.recent.iter().map(|(_, size)| size).sum();
        while let Some((key, size)) = self.recent.pop_front_if(|_| bytes > RECENT_BYTES) {
            self.rows.entry(key).and_modify(|value| *value = None);
            bytes -= size;
        }
    }

    fn keep(&mut self, key: Vec<u8>, value: Vec<u8>) {
        if is_chunk_key(&key) {
            self.recent.push_back((key.clone(), value.len()));
        }
        self.rows.insert(key, Some(value));
    }

    fn under<'a>(&'a self, prefix: &'a [u8]) -> impl Iterator<Item = (&'a Vec<u8>, &'a Option<Vec<u8>>)> {
        self.rows.range(prefix.to_vec()..).take_while(move |(key, _)| key.starts_with(prefix))
    }
}

impl Store for MirroredStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.rows.get(key).map(loaded).transpose()
    }

    fn scan(&self, prefix: &[u8]) -> Result<Vec<Pair>, StoreError> {
        self.under(prefix).map(|(key, value)| Ok((key.clone(), loaded(value)?))).collect()
    }

    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
        Ok(self.under(prefix).map(|(key, _)| key.clone()).collect())
    }

    fn is_at_hand(&self, prefix: &[u8]) -> bool {
        let mut wanted = self.wanted.borrow_mut();
        self.under(prefix)
            .filter(|(_, value)| value.is_none())
            .map(|(key, _)| wanted.insert(key.clone()))
            .count()
            == 0
    }

    fn write(&mut self, batch: Batch) -> Result<(), StoreError> {
        self.uncopied.extend(batch.clone());
        for (key, value) in batch {
            self.loading.remove(&key);
            match value {
                Some(value) => self.keep(key, value),
                None => _ = self.rows.remove(&key),
            }
        }
        Ok(())
    }

    fn shred(&mut self) -> Result<(), StoreError> {
        self.must_shred = true;
        Ok(())
    }
}

fn loaded(value: &Option<Vec<u8>>) -> Result<Vec<u8>, StoreError> {
    value.clone().ok_or_else(|| StoreError("a row was read before it was loaded".into()))
}
