//! Waiting until the work so far is saved.

use tessellate_device::WorkSoFar;
use wasm_bindgen::prelude::*;

use crate::boards::parse_board;
use crate::{Core, Result};

#[wasm_bindgen]
pub struct Wait(Vec<WorkSoFar>);

#[wasm_bindgen]
impl Wait {
    #[wasm_bindgen(constructor)]
    pub fn new(boards: Vec<String>) -> Result<Wait> {
        boards.iter().map(|board| parse_board(board).map(WorkSoFar::on)).collect::<Result<_>>().map(Wait)
    }

    /// It looks no further than the first board that is not done, since a space may have thousands.
    #[wasm_bindgen(js_name = hasEnded)]
    pub fn has_ended(&mut self, core: &Core) -> bool {
        while self.0.pop_if(|work| core.device.has_ended(work)).is_some() {}
        self.0.is_empty()
    }
}
