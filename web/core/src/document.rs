//! A board on Yjs, by way of `client/src/worker/replica.ts`.

use js_sys::{Array, Uint8Array};
use tessellate_device::{BadUpdate, Document};
use wasm_bindgen::prelude::*;

#[wasm_bindgen(raw_module = "../dist/worker/replica.js")]
extern "C" {
    #[wasm_bindgen(js_name = Replica)]
    pub type YjsDocument;

    #[wasm_bindgen(constructor, js_class = Replica)]
    fn js_new() -> YjsDocument;

    #[wasm_bindgen(method, catch, js_class = Replica, js_name = apply)]
    fn js_apply(this: &YjsDocument, update: Uint8Array) -> Result<(), js_sys::Error>;

    #[wasm_bindgen(method, js_class = Replica, js_name = isMissingDependencies)]
    fn js_is_missing_dependencies(this: &YjsDocument) -> bool;

    #[wasm_bindgen(method, catch, js_class = Replica, js_name = suppliesMissing)]
    fn js_supplies_missing(this: &YjsDocument, update: Uint8Array) -> Result<bool, JsValue>;

    #[wasm_bindgen(method, js_class = Replica, js_name = encodeState)]
    fn js_encode_state(this: &YjsDocument) -> Vec<u8>;

    #[wasm_bindgen(method, catch, js_class = Replica, js_name = isRebuiltBy)]
    fn js_is_rebuilt_by(this: &YjsDocument, updates: Array) -> Result<bool, JsValue>;

    #[wasm_bindgen(method, js_class = Replica, js_name = reset)]
    fn js_reset(this: &YjsDocument);

    #[wasm_bindgen(catch, js_name = mergeUpdates)]
    fn js_merge_updates(updates: Array) -> Result<Vec<u8>, js_sys::Error>;
}

// Updates are copied out, since Yjs keeps views of its input and this module's memory is reused.
impl Document for YjsDocument {
    fn empty(_: u32) -> YjsDocument {
        YjsDocument::js_new()
    }

    fn apply(&mut self, update: &[u8]) -> Result<(), BadUpdate> {
        self.js_apply(update.into()).map_err(bad_update)
    }

    fn is_missing_dependencies(&self) -> bool {
        self.js_is_missing_dependencies()
    }

    fn supplies_missing(&self, update: &[u8]) -> bool {
        self.js_supplies_missing(update.into()).unwrap_or(false)
    }

    fn encode_state(&self) -> Option<Vec<u8>> {
        Some(self.js_encode_state())
    }

    fn is_rebuilt_by(&self, updates: &[&[u8]]) -> bool {
        self.js_is_rebuilt_by(copy_all(updates)).unwrap_or(false)
    }

    /// The replica makes no edits of its own, so it needs no client id.
    fn reset(&mut self, _client_id: u32) {
        self.js_reset();
    }

    fn merge_updates(updates: &[&[u8]]) -> Result<Vec<u8>, BadUpdate> {
        js_merge_updates(copy_all(updates)).map_err(bad_update)
    }
}

pub fn copy_all(updates: &[&[u8]]) -> Array {
    updates.iter().map(|update| Uint8Array::from(*update)).collect()
}

fn bad_update(error: js_sys::Error) -> BadUpdate {
    BadUpdate(error.message().into())
}
