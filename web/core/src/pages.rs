//! The worker has no document. It passes a board's updates on to the pages, whose own documents show them.

use js_sys::{Function, Uint8Array};
use tessellate_device::{BadUpdate, Document};
use wasm_bindgen::prelude::*;

/// `None` for a board that no page has open.
pub struct Pages(pub Option<Function>);

impl Document for Pages {
    const SPLITS_PAIRS: bool = true;

    fn empty(_: u32) -> Pages {
        Pages(None)
    }

    fn apply(&mut self, update: &[u8]) -> Result<(), BadUpdate> {
        let Some(forward) = &self.0 else { return Ok(()) };
        // It is copied out, since this module's memory is reused.
        let sent = forward.call1(&JsValue::UNDEFINED, &Uint8Array::from(update));
        sent.map(drop).map_err(|_| "it could not be passed to a page".into())
    }

    /// Only the app can replace a page's document. The event that goes with this tells it to.
    fn reset(&mut self, _: u32) {}
}
