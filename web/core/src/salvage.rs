//! What is left in a store that does not open, in the shape of `SalvagedBoard` in `client/src/types.ts`.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_device::{BoardState, Salvage};
use tessellate_wire::{BlobId, GroupId};
use wasm_bindgen::prelude::*;

use crate::store::MirroredStore;
use crate::{Result, to_js};

#[derive(Serialize)]
struct Board {
    id: GroupId,
    update: ByteBuf,
    attachments: Vec<Attachment>,
    whole: bool,
}

#[derive(Serialize)]
struct Attachment {
    id: BlobId,
    content: ByteBuf,
}

/// A refused edit as release 0.4.0 kept it, beside the rows.
#[derive(Deserialize)]
struct LateEdit {
    board: GroupId,
    update: ByteBuf,
}

#[wasm_bindgen(js_class = Rows)]
impl MirroredStore {
    /// Fill it once more before `salvage`.
    #[wasm_bindgen(js_name = wantUnsentAttachments)]
    pub fn want_unsent_attachments(&self) -> Result<()> {
        let salvage = Salvage::of(self);
        for group in salvage.groups()? {
            salvage.unsent_attachments(group)?.into_iter().for_each(|id| _ = salvage.is_at_hand(group, id));
        }
        Ok(())
    }

    pub fn salvage(&self, late_edits: JsValue) -> Result<JsValue> {
        let (salvage, mut boards) = (Salvage::of(self), Vec::new());
        let late_edits: Vec<LateEdit> = serde_wasm_bindgen::from_value(late_edits)?;
        let mut groups = salvage.groups()?;
        groups.extend(late_edits.iter().map(|late| late.board));
        for group in groups {
            let (board, unsent) = (salvage.board(group)?, salvage.unsent_attachments(group)?);
            let late = late_edits.iter().filter(|late| late.board == group).map(|late| &late.update[..]);
            let update =
                BoardState::default().encode_with(&late.chain([&board.update[..]]).collect::<Vec<_>>());
            let mut attachments = Vec::new();
            for &id in &unsent {
                attachments
                    .extend(salvage.attachment(group, id)?.map(|it| Attachment { id, content: it.into() }));
            }
            let whole = board.is_whole && attachments.len() == unsent.len();
            boards.push(Board { id: group, update: update.into(), attachments, whole });
        }
        to_js(&boards)
    }
}
