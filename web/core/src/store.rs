//! The core reads without waiting and the worker's database cannot, so the core works on a [`Mirror`] of it.

use serde_bytes::ByteBuf;
use tessellate_device::{
    Change, Encrypted, Error, KeyRange, Mirror, StorageKey, is_chunk_key, keys_of_unfinished_downloads,
    prepare_upgrade,
};
use wasm_bindgen::prelude::*;

use crate::{Result, seed, to_js};

pub type MirroredStore = Encrypted<Mirror>;

/// A key, its new value if it has one, and whether it stands for every key that begins so.
pub type Write = (ByteBuf, Option<ByteBuf>, bool);

#[wasm_bindgen(typescript_custom_section)]
const TYPES: &str = "
type Bytes = Uint8Array<ArrayBuffer>;
/** A row's key and its new value. `undefined` deletes it, or with `isPrefix` every row whose key begins so. */
export type Write = [key: Bytes, value: Bytes | undefined, isPrefix: boolean];
/** It does not include its end. */
export type KeyRange = [start: Bytes, end: Bytes];
";

/// A store before a device runs on it. A call that needs rows fails or does part of its work, and leaves them wanted.
#[wasm_bindgen]
pub struct Rows(pub(crate) MirroredStore);

#[wasm_bindgen]
impl Rows {
    /// Takes the keys in `chunkRange`.
    #[wasm_bindgen(js_name = forDevice)]
    pub fn for_device(#[wasm_bindgen(unchecked_param_type = "Uint8Array[]")] keys: JsValue) -> Result<Rows> {
        Ok(Rows(Encrypted::new(Mirror::for_device(keys_of(keys)?), seed())))
    }

    /// For a pass over the rows with these keys.
    #[wasm_bindgen(js_name = ofKeys)]
    pub fn of_keys(#[wasm_bindgen(unchecked_param_type = "Uint8Array[]")] keys: JsValue) -> Result<Rows> {
        Ok(Rows(Encrypted::new(Mirror::of_keys(keys_of(keys)?), seed())))
    }

    #[wasm_bindgen(js_name = chunkRange, unchecked_return_type = "KeyRange")]
    pub fn chunk_range() -> Result<JsValue> {
        to_js(&ends(Mirror::chunk_range()))
    }

    #[wasm_bindgen(js_name = downloadRange, unchecked_return_type = "KeyRange")]
    pub fn download_range() -> Result<JsValue> {
        to_js(&ends(Mirror::download_range()))
    }

    #[wasm_bindgen(js_name = isChunk)]
    pub fn is_chunk(key: &[u8]) -> bool {
        is_chunk_key(key)
    }

    /// The rows of downloads that are unfinished. They can be had again, so they may be deleted to make room.
    #[wasm_bindgen(js_name = unfinishedDownloads, unchecked_return_type = "Bytes[]")]
    pub fn unfinished_downloads(self) -> Result<JsValue> {
        let keys = keys_of_unfinished_downloads(&self.0)?;
        to_js(&keys.into_iter().map(ByteBuf::from).collect::<Vec<_>>())
    }

    /// Returns whether the store opens with this key, or without one.
    pub fn unlock(&mut self, key: Option<Vec<u8>>) -> Result<bool> {
        let key = key.as_deref().map(StorageKey::try_from).transpose()?;
        match self.0.unlock(key.as_ref()) {
            Err(Error::WrongStorageKey) => Ok(false),
            other => Ok(other.map(|()| true)?),
        }
    }

    #[wasm_bindgen(js_name = hasPlainRows)]
    pub fn has_plain_rows(&self) -> bool {
        self.0.has_plain_rows()
    }

    #[wasm_bindgen(js_name = encryptMore, unchecked_return_type = "Write[]")]
    pub fn encrypt_more(&mut self) -> Result<JsValue> {
        self.0.encrypt_more()?;
        self.0.store.forget_values();
        to_js(&take_writes(&mut self.0))
    }

    #[wasm_bindgen(js_name = prepareUpgrade)]
    pub fn prepare_upgrade(&self) {
        prepare_upgrade(&self.0);
    }

    #[wasm_bindgen(js_name = takeWanted, unchecked_return_type = "KeyRange[]")]
    pub fn take_wanted(&mut self) -> Result<JsValue> {
        take_wanted(&mut self.0)
    }

    /// Answers `takeWanted`.
    pub fn fill(&mut self, #[wasm_bindgen(unchecked_param_type = "Write[]")] rows: JsValue) -> Result<()> {
        fill(&mut self.0, rows)
    }
}

pub fn take_writes(rows: &mut MirroredStore) -> Vec<Write> {
    let write_of = |change| match change {
        Change::Put(key, value) => (key.into(), Some(value.into()), false),
        Change::Delete(key) => (key.into(), None, false),
        Change::DeleteAll(prefix) => (prefix.into(), None, true),
    };
    rows.store.take_changes().into_iter().map(write_of).collect()
}

pub fn take_wanted(rows: &mut MirroredStore) -> Result<JsValue> {
    to_js(&rows.store.take_wanted().into_iter().map(ends).collect::<Vec<_>>())
}

pub fn fill(rows: &mut MirroredStore, writes: JsValue) -> Result<()> {
    let change_of = |write: Write| match write {
        (key, Some(value), _) => Change::Put(key.into_vec(), value.into_vec()),
        (key, None, false) => Change::Delete(key.into_vec()),
        (prefix, None, true) => Change::DeleteAll(prefix.into_vec()),
    };
    let writes: Vec<Write> = serde_wasm_bindgen::from_value(writes)?;
    rows.store.fill(writes.into_iter().map(change_of).collect());
    Ok(())
}

fn keys_of(keys: JsValue) -> Result<Vec<Vec<u8>>> {
    let keys: Vec<ByteBuf> = serde_wasm_bindgen::from_value(keys)?;
    Ok(keys.into_iter().map(ByteBuf::into_vec).collect())
}

pub fn ends(range: KeyRange) -> (ByteBuf, ByteBuf) {
    (range.start.into(), range.end.into())
}
