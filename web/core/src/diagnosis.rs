//! Findings, in the shape of `Finding` in `client/src/types.ts`.

use serde::Serialize;
use tessellate_wire::BoardId;
use wasm_bindgen::prelude::*;

use crate::{Core, Result, to_js};

#[derive(Serialize)]
struct Finding<'a> {
    code: String,
    message: String,
    board: Option<BoardId>,
    relay: Option<&'a str>,
}

#[wasm_bindgen]
impl Core {
    pub fn diagnose(&self) -> Result<JsValue> {
        to_js(&Vec::from_iter(self.device.diagnose().into_iter().map(|finding| Finding {
            code: finding.code.to_string(),
            message: finding.message,
            board: finding.board,
            relay: finding.relay.map(|relay| &*self.device.federation().operator(relay).name),
        })))
    }
}
