//! What is left in a store that does not open, in the shape of `SalvagedBoard` in `client/src/types.ts`.

use serde::Serialize;
use serde_bytes::ByteBuf;
use tessellate_device::{BoardState, Mirror, Salvage};
use tessellate_wire::{BlobId, BoardId};
use wasm_bindgen::prelude::*;

use crate::store::{Rows, ends};
use crate::{Result, to_js};

#[derive(Serialize)]
struct Board {
    id: BoardId,
    update: ByteBuf,
    attachments: Vec<Attachment>,
    whole: bool,
}

#[derive(Serialize)]
struct Attachment {
    id: BlobId,
    content: ByteBuf,
}

#[wasm_bindgen]
impl Rows {
    #[wasm_bindgen(js_name = salvageRanges, unchecked_return_type = "KeyRange[]")]
    pub fn salvage_ranges() -> Result<JsValue> {
        to_js(&Mirror::salvage_ranges().into_iter().map(ends).collect::<Vec<_>>())
    }

    #[wasm_bindgen(js_name = boardsRange, unchecked_return_type = "KeyRange")]
    pub fn boards_range(first: Option<String>) -> Result<JsValue> {
        to_js(&ends(Mirror::boards_range(first.map(|id| id.parse()).transpose()?)))
    }

    #[wasm_bindgen(js_name = boardsToSalvage)]
    pub fn boards_to_salvage(&self) -> Result<Vec<String>> {
        Ok(Salvage::of(&self.0).boards()?.iter().map(ToString::to_string).collect())
    }

    /// `late` has its refused edits as release 0.4.0 kept them, beside the rows.
    pub fn salvage(
        &self,
        id: &str,
        #[wasm_bindgen(unchecked_param_type = "Uint8Array[]")] late: JsValue,
    ) -> Result<JsValue> {
        let (salvage, board_id) = (Salvage::of(&self.0), id.parse::<BoardId>()?);
        let late: Vec<ByteBuf> = serde_wasm_bindgen::from_value(late)?;
        let (board, unsent) = (salvage.board(board_id)?, salvage.unsent_attachments(board_id)?);
        let updates = late.iter().map(|update| &update[..]).chain([&board.update[..]]);
        let update = BoardState::default().export_with(&updates.collect::<Vec<_>>());
        let mut attachments = Vec::new();
        for &id in unsent.iter().filter(|id| salvage.is_at_hand(board_id, **id)) {
            attachments
                .extend(salvage.attachment(board_id, id)?.map(|it| Attachment { id, content: it.into() }));
        }
        let whole = board.is_whole && attachments.len() == unsent.len();
        to_js(&Board { id: board_id, update: update.into(), attachments, whole })
    }

    #[wasm_bindgen(js_name = forgetValues)]
    pub fn forget_values(&mut self) {
        self.0.store.forget_values();
    }
}
