//! Attachments, whole or in pieces.

use serde_bytes::ByteBuf;
use wasm_bindgen::prelude::*;

use crate::boards::parse_board;
use crate::{Core, Result, to_js};

#[wasm_bindgen]
impl Core {
    #[wasm_bindgen(js_name = addAttachment)]
    pub fn add_attachment(&mut self, board: &str, content: &[u8]) -> Result<String> {
        Ok(self.device.add_attachment(parse_board(board)?, content)?.to_string())
    }

    /// The keys of the rows of attachments that relays can supply again.
    #[wasm_bindgen(js_name = cachedAttachments, unchecked_return_type = "Uint8Array<ArrayBuffer>[]")]
    pub fn cached_attachments(&self) -> Result<JsValue> {
        to_js(&self.device.keys_of_cached_attachments().into_iter().map(ByteBuf::from).collect::<Vec<_>>())
    }

    /// Starts a download if the device lacks it.
    pub fn attachment(&mut self, board: &str, blob: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.device.attachment(parse_board(board)?, blob.parse()?)?)
    }

    #[wasm_bindgen(js_name = removeAttachment)]
    pub fn remove_attachment(&mut self, board: &str, blob: &str) -> Result<()> {
        Ok(self.device.remove_attachment(parse_board(board)?, blob.parse()?).map(drop)?)
    }

    /// `size` is 0 if it is not known yet.
    #[wasm_bindgen(js_name = beginAttachment)]
    pub fn begin_attachment(&mut self, board: &str, size: f64) -> Result<String> {
        self.device.check_attachment(parse_board(board)?, size as u64)?;
        Ok(self.device.begin_attachment(parse_board(board)?)?.to_string())
    }

    #[wasm_bindgen(js_name = extendAttachment)]
    pub fn extend_attachment(&mut self, board: &str, draft: &str, bytes: &[u8]) -> Result<()> {
        Ok(self.device.extend_attachment(parse_board(board)?, draft.parse()?, bytes)?)
    }

    #[wasm_bindgen(js_name = finishAttachment)]
    pub fn finish_attachment(&mut self, board: &str, draft: &str) -> Result<String> {
        Ok(self.device.finish_attachment(parse_board(board)?, draft.parse()?)?.to_string())
    }

    #[wasm_bindgen(js_name = abandonAttachment)]
    pub fn abandon_attachment(&mut self, board: &str, draft: &str) -> Result<()> {
        self.device.abandon_attachment(parse_board(board)?, draft.parse()?);
        Ok(())
    }

    #[wasm_bindgen(js_name = savedShare)]
    pub fn saved_share(&self, board: &str, blob: &str) -> Result<Option<f64>> {
        Ok(self.device.saved_share(parse_board(board)?, blob.parse()?))
    }

    #[wasm_bindgen(js_name = readAttachment, unchecked_return_type = "[bytes: Bytes, isLast: boolean] | undefined")]
    pub fn read_attachment(
        &mut self,
        board: &str,
        blob: &str,
        reader: f64,
        start: f64,
        end: f64,
    ) -> Result<JsValue> {
        let (board, range) = (parse_board(board)?, start as u64..end as u64);
        let piece = self.device.read_attachment(board, blob.parse()?, reader as u64, range)?;
        to_js(&piece.map(|piece| (ByteBuf::from(piece.bytes), piece.is_last)))
    }

    #[wasm_bindgen(js_name = stopReading)]
    pub fn stop_reading(&mut self, board: &str, blob: &str, reader: f64) -> Result<()> {
        self.device.stop_reading(parse_board(board)?, blob.parse()?, reader as u64);
        Ok(())
    }

    #[wasm_bindgen(js_name = takeTurnRequest)]
    pub fn take_turn_request(&mut self) -> bool {
        self.device.take_turn_request()
    }
}
