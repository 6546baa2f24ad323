//! Waiting until the work so far is saved.

use tessellate_device::WorkSoFar;
use tessellate_wire::Topic;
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

#[wasm_bindgen]
impl Core {
    /// The ids of the boards and blobs that the last turn has attended to.
    pub fn attended(&self) -> Vec<String> {
        let mut topics = self.device.attended().to_vec();
        topics.sort_unstable();
        topics.dedup();
        let id = |topic| match topic {
            Topic::Board(board) => Some(board.to_string()),
            Topic::Blob(_, blob) => Some(blob.to_string()),
            _ => None,
        };
        topics.into_iter().filter_map(id).collect()
    }
}
