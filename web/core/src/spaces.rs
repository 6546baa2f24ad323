//! A group's list of boards.

use serde::Serialize;
use tessellate_device::BoardInfo;
use tessellate_wire::BoardId;
use wasm_bindgen::prelude::*;

use crate::boards::parse_board;
use crate::{Core, Result, to_js};

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct ListedBoard {
    id: BoardId,
    title: String,
    updated_at: f64,
    unread: bool,
    kept_current: bool,
}

#[wasm_bindgen]
impl Core {
    /// Returns whether the stored titles are loaded.
    #[wasm_bindgen(js_name = followList)]
    pub fn follow_list(&mut self, group: &str) -> Result<bool> {
        Ok(self.device.follow_list(group.parse()?))
    }

    pub fn boards(&mut self, group: &str) -> Result<JsValue> {
        to_js(&Vec::from_iter(self.device.boards(group.parse()?).into_iter().map(ListedBoard::from)))
    }

    #[wasm_bindgen(js_name = syncList)]
    pub fn sync_list(&mut self, group: &str) -> Result<()> {
        let group = group.parse()?;
        self.device.with_membership(|membership, host| membership.sync(host, group));
        self.device.sync_list(group);
        Ok(())
    }

    #[wasm_bindgen(js_name = isListSynced)]
    pub fn is_list_synced(&self, group: &str) -> Result<bool> {
        Ok(self.device.is_list_synced(group.parse()?))
    }

    #[wasm_bindgen(js_name = createBoard)]
    pub fn create_board(&mut self, group: &str, title: &str) -> Result<String> {
        Ok(self.device.create_board(group.parse()?, title)?.0.to_string())
    }

    #[wasm_bindgen(js_name = renameBoard)]
    pub fn rename_board(&mut self, board: &str, title: &str) -> Result<()> {
        Ok(self.device.rename_board(parse_board(board)?, title).map(drop)?)
    }

    #[wasm_bindgen(js_name = keepCurrent)]
    pub fn keep_current(&mut self, board: &str, is_kept: bool) -> Result<()> {
        self.device.keep_current(parse_board(board)?, is_kept);
        Ok(())
    }

    #[wasm_bindgen(js_name = boardsWithWork)]
    pub fn boards_with_work(&self, group: &str) -> Result<Vec<String>> {
        Ok(self.device.boards_with_work(group.parse()?).iter().map(ToString::to_string).collect())
    }

    /// The id by which events name the board.
    #[wasm_bindgen(js_name = boardId)]
    pub fn board_id(&self, board: &str) -> Result<String> {
        Ok(parse_board(board)?.to_string())
    }
}

impl From<BoardInfo> for ListedBoard {
    fn from(BoardInfo { id, title, updated_unix_s, is_unread, is_kept_current }: BoardInfo) -> ListedBoard {
        let updated_at = updated_unix_s as f64 * 1e3;
        ListedBoard { id, title, updated_at, unread: is_unread, kept_current: is_kept_current }
    }
}
