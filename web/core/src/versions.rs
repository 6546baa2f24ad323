//! A board's versions. Each call that returns nothing is waiting, and is made again after later turns.

use serde::Serialize;
use tessellate_device::VersionId;
use tessellate_wire::UserId;
use wasm_bindgen::prelude::*;

use crate::boards::parse_board;
use crate::{Core, Result, to_js};

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Version {
    id: VersionId,
    name: Option<String>,
    author: Option<UserId>,
    time: f64,
    bytes: f64,
    closed_to_newcomers: bool,
}

#[wasm_bindgen]
impl Core {
    pub fn versions(&mut self, board: &str) -> Result<JsValue> {
        to_js(&Vec::from_iter(self.device.versions(parse_board(board)?)?.into_iter().map(Version::from)))
    }

    pub fn version(&mut self, board: &str, id: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.device.version(parse_board(board)?, id.parse()?)?)
    }

    #[wasm_bindgen(js_name = saveVersion)]
    pub fn save_version(&mut self, board: &str, name: &str) -> Result<Option<String>> {
        Ok(self.device.save_version(parse_board(board)?, name)?.map(|id| id.to_string()))
    }

    #[wasm_bindgen(js_name = extendVersion)]
    pub fn extend_version(
        &mut self,
        board: &str,
        id: &str,
        update: &[u8],
        name: &str,
    ) -> Result<Option<String>> {
        Ok(self
            .device
            .extend_version(parse_board(board)?, id.parse()?, update, name)?
            .map(|id| id.to_string()))
    }

    #[wasm_bindgen(js_name = isVersionSaved)]
    pub fn is_version_saved(&mut self, board: &str, id: &str) -> Result<bool> {
        Ok(self.device.is_version_saved(parse_board(board)?, id.parse()?)?)
    }

    #[wasm_bindgen(js_name = queueRestore)]
    pub fn queue_restore(&mut self, board: &str, turn: u32) -> Result<()> {
        Ok(self.device.queue_restore(parse_board(board)?, turn)?)
    }

    #[wasm_bindgen(js_name = mayRestore)]
    pub fn may_restore(&self, board: &str, turn: u32) -> Result<bool> {
        Ok(self.device.may_restore(parse_board(board)?, turn)?)
    }

    #[wasm_bindgen(js_name = endRestore)]
    pub fn end_restore(&mut self, board: &str, turn: u32) -> Result<()> {
        self.device.end_restore(parse_board(board)?, turn);
        Ok(())
    }

    #[wasm_bindgen(js_name = prepareRestore)]
    pub fn prepare_restore(
        &mut self,
        board: &str,
        id: &str,
        kept_as: Option<String>,
    ) -> Result<Option<Vec<u8>>> {
        let kept_as = kept_as.map(|kept| kept.parse()).transpose()?;
        Ok(self.device.prepare_restore_sparing(parse_board(board)?, id.parse()?, kept_as)?)
    }

    #[wasm_bindgen(js_name = openVersion)]
    pub fn open_version(&mut self, board: &str, id: &str) -> Result<bool> {
        Ok(self.device.open_version(parse_board(board)?, id.parse()?)?)
    }

    #[wasm_bindgen(js_name = deleteVersion)]
    pub fn delete_version(&mut self, board: &str, id: &str) -> Result<()> {
        Ok(self.device.delete_version(parse_board(board)?, id.parse()?).map(drop)?)
    }
}

impl From<tessellate_device::Version> for Version {
    fn from(version: tessellate_device::Version) -> Version {
        let tessellate_device::Version { id, name, author, unix_s, bytes, is_closed_to_newcomers } = version;
        let (time, bytes) = (unix_s as f64 * 1e3, bytes as f64);
        Version { id, name, author, time, bytes, closed_to_newcomers: is_closed_to_newcomers }
    }
}
