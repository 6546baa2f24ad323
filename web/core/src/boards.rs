//! Documents, presence and attachments.

use js_sys::Array;
use wasm_bindgen::prelude::*;

use crate::document::{YjsDocument, copy_all};
use crate::{Core, Result, to_js, views};

#[wasm_bindgen]
impl Core {
    #[wasm_bindgen(js_name = openBoard)]
    pub fn open_board(&mut self, group: &str, replica: YjsDocument) -> Result<()> {
        let group = group.parse()?;
        self.device.with_membership(|membership, host| membership.sync(host, group));
        Ok(self.device.open_board(group, replica)?)
    }

    #[wasm_bindgen(js_name = closeBoard)]
    pub fn close_board(&mut self, group: &str) -> Result<()> {
        self.device.close_board(group.parse()?);
        Ok(())
    }

    #[wasm_bindgen(js_name = boardStatus)]
    pub fn board_status(&self, group: &str) -> Result<JsValue> {
        let group = group.parse()?;
        let status = self.device.board_status(group);
        to_js(&views::BoardStatus {
            synced: status.is_synced,
            unsaved: status.unsaved + status.unsaved_attachments,
            writable: self.device.check_writable(group).is_ok(),
        })
    }

    #[wasm_bindgen(js_name = isWritable)]
    pub fn is_writable(&self, group: &str) -> Result<bool> {
        Ok(self.device.check_writable(group.parse()?).is_ok())
    }

    /// The update must be in the replica already.
    #[wasm_bindgen(js_name = submitEdit)]
    pub fn submit_edit(&mut self, group: &str, update: Vec<u8>) -> Result<()> {
        Ok(self.device.submit_edit(group.parse()?, update).map(drop)?)
    }

    #[wasm_bindgen(js_name = refusedEdits, unchecked_return_type = "Uint8Array[]")]
    pub fn refused_edits(&self, group: &str) -> Result<Array> {
        let edits = self.device.refused_edits(group.parse()?)?;
        Ok(copy_all(&edits.iter().map(|(_, update)| &update[..]).collect::<Vec<_>>()))
    }

    #[wasm_bindgen(js_name = setPresence)]
    pub fn set_presence(&mut self, group: &str, state: Vec<u8>) -> Result<()> {
        Ok(self.device.set_presence(group.parse()?, state)?)
    }

    #[wasm_bindgen(js_name = addAttachment)]
    pub fn add_attachment(&mut self, group: &str, content: &[u8]) -> Result<String> {
        Ok(self.device.add_attachment(group.parse()?, content)?.to_string())
    }

    /// Starts a download if the device lacks it.
    pub fn attachment(&mut self, group: &str, blob: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.device.attachment(group.parse()?, blob.parse()?)?)
    }

    #[wasm_bindgen(js_name = removeAttachment)]
    pub fn remove_attachment(&mut self, group: &str, blob: &str) -> Result<()> {
        Ok(self.device.remove_attachment(group.parse()?, blob.parse()?).map(drop)?)
    }
}
