//! A group's list of boards.

use serde::Serialize;
use tessellate_device::membership::Role;
use tessellate_device::{BoardInfo, Code};
use tessellate_wire::{BoardId, BoardKey, GroupId, UserId};
use wasm_bindgen::prelude::*;

use crate::boards::parse_board;
use crate::failure::Failure;
use crate::{Core, Result, to_js};

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct ListedBoard {
    id: BoardId,
    title: String,
    updated_at: f64,
    unread: bool,
    kept_current: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    trashed_at: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    created_at: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    created_by: Option<UserId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    moved_to: Option<GroupId>,
}

#[wasm_bindgen]
impl Core {
    /// Returns whether the stored titles are loaded.
    #[wasm_bindgen(js_name = followList)]
    pub fn follow_list(&mut self, group: &str) -> Result<bool> {
        Ok(self.device.follow_list(group.parse()?))
    }

    /// With those in the trash.
    pub fn boards(&mut self, group: &str) -> Result<JsValue> {
        to_js(&Vec::from_iter(self.device.all_boards(group.parse()?).into_iter().map(ListedBoard::from)))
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

    #[wasm_bindgen(js_name = knowsBoard)]
    pub fn knows_board(&mut self, board: &str) -> Result<bool> {
        Ok(self.device.knows_board(parse_board(board)?))
    }

    #[wasm_bindgen(js_name = setTrashed)]
    pub fn set_trashed(&mut self, board: &str, is_trashed: bool) -> Result<()> {
        Ok(self.device.set_trashed(parse_board(board)?, is_trashed).map(drop)?)
    }

    #[wasm_bindgen(js_name = purgeBoards)]
    pub fn purge_boards(&mut self, group: &str, boards: Vec<String>, trashed: Vec<String>) -> Result<f64> {
        let group = group.parse()?;
        Ok(self.device.purge_boards_seen(group, &keys_in(group, &boards)?, &keys_in(group, &trashed)?)?.0
            as f64)
    }

    #[wasm_bindgen(js_name = followedSpace)]
    pub fn followed_space(&self, board: &str) -> Result<Option<String>> {
        Ok(self.device.followed_space(parse_board(board)?.group).map(|space| space.to_string()))
    }

    #[wasm_bindgen(js_name = detachBoard)]
    pub fn detach_board(&mut self, board: &str, inherit: Option<String>) -> Result<()> {
        let inherit = match inherit.as_deref() {
            None => None,
            Some("viewer") => Some(Role::Viewer),
            Some("editor") => Some(Role::Editor),
            Some(_) => {
                return Err(Failure(Code::Invalid, "`inherit` must be 'viewer', 'editor' or null".into()));
            }
        };
        Ok(self.device.detach_board(parse_board(board)?, inherit)?)
    }

    #[wasm_bindgen(js_name = detachedTo)]
    pub fn detached_to(&self, board: &str) -> Result<Option<String>> {
        Ok(self.device.detached_to(parse_board(board)?)?.map(|group| group.to_string()))
    }

    #[wasm_bindgen(js_name = isMovingIn)]
    pub fn is_moving_in(&self, group: &str) -> Result<bool> {
        Ok(self.device.is_moving_in(group.parse()?))
    }

    #[wasm_bindgen(js_name = keepCurrent)]
    pub fn keep_current(&mut self, board: &str, is_kept: bool) -> Result<()> {
        Ok(self.device.keep_current(parse_board(board)?, is_kept)?)
    }

    #[wasm_bindgen(js_name = boardsWithWork)]
    pub fn boards_with_work(&self, group: &str) -> Result<Vec<String>> {
        Ok(self.device.boards_with_work(group.parse()?).iter().map(ToString::to_string).collect())
    }

    /// The groups in which a board has got refused work since the last call, or is rid of it.
    #[wasm_bindgen(js_name = takeGroupsWithRefusals)]
    pub fn take_groups_with_refusals(&mut self) -> Vec<String> {
        let now = self.device.boards_with_set_aside_work().collect();
        let before = std::mem::replace(&mut self.with_refused_work, now);
        before.symmetric_difference(&self.with_refused_work).map(|id| id.group.to_string()).collect()
    }

    /// The id by which events name the board.
    #[wasm_bindgen(js_name = boardId)]
    pub fn board_id(&self, board: &str) -> Result<String> {
        Ok(parse_board(board)?.to_string())
    }
}

fn keys_in(group: GroupId, boards: &[String]) -> Result<Vec<BoardKey>> {
    let key = |board: &String| match parse_board(board)? {
        board if board.group == group => Ok(board.key),
        _ => Err(Failure(Code::Invalid, "a board is of another space".into())),
    };
    boards.iter().map(key).collect()
}

impl From<BoardInfo> for ListedBoard {
    fn from(info: BoardInfo) -> ListedBoard {
        let ms = |unix_s: u64| unix_s as f64 * 1e3;
        ListedBoard {
            id: info.id,
            title: info.title,
            updated_at: ms(info.updated_unix_s),
            unread: info.is_unread,
            kept_current: info.is_kept_current,
            trashed_at: info.trashed_unix_s.map(ms),
            created_at: info.created_unix_s.map(ms),
            created_by: info.created_by,
            moved_to: info.moved_to,
        }
    }
}
