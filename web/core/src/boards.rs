//! Documents and presence.

use js_sys::{Function, Uint8Array};
use tessellate_device::membership::Status;
use tessellate_device::{BoardState, Code, subdocument_board};
use tessellate_wire::BoardId;
use wasm_bindgen::prelude::*;

use crate::pages::Pages;
use crate::{Core, Failure, Result, to_js, views};

#[wasm_bindgen]
impl Core {
    /// Whether the board can be opened now. If not, its rows are wanted.
    #[wasm_bindgen(js_name = prepareBoard)]
    pub fn prepare_board(&mut self, board: &str) -> bool {
        // Opening it will say what is wrong with the id.
        parse_board(board).map_or(true, |board| self.device.prepare_board(board))
    }

    /// `forward` gets every update that goes into the board, and must not call the core.
    #[wasm_bindgen(js_name = openBoard)]
    pub fn open_board(
        &mut self,
        board: &str,
        #[wasm_bindgen(unchecked_param_type = "(update: Uint8Array) => void")] forward: Function,
    ) -> Result<()> {
        let board = parse_board(board)?;
        self.device.with_membership(|membership, host| membership.sync(host, board.group));
        Ok(self.device.open_unwatched_board(board, Pages(Some(forward)))?)
    }

    #[wasm_bindgen(js_name = syncBoard)]
    pub fn sync_board(&mut self, board: &str) -> Result<()> {
        self.device.sync_board(parse_board(board)?);
        Ok(())
    }

    #[wasm_bindgen(js_name = recoverBoard)]
    pub fn recover_board(&mut self, board: &str) -> Result<()> {
        Ok(self.device.recover_board(parse_board(board)?)?)
    }

    #[wasm_bindgen(js_name = isRecovering)]
    pub fn is_recovering(&self, board: &str) -> Result<bool> {
        Ok(self.device.is_recovering(parse_board(board)?)?)
    }

    #[wasm_bindgen(js_name = closeBoard)]
    pub fn close_board(&mut self, board: &str) -> Result<()> {
        self.device.close_board(parse_board(board)?);
        Ok(())
    }

    /// A board is opened unwatched.
    #[wasm_bindgen(js_name = setWatched)]
    pub fn set_watched(&mut self, board: &str, is_watched: bool) -> Result<()> {
        self.device.set_watched(parse_board(board)?, is_watched);
        Ok(())
    }

    pub fn checkpoint(&mut self) {
        self.device.checkpoint();
    }

    #[wasm_bindgen(js_name = boardStatus)]
    pub fn board_status(&self, board: &str) -> Result<JsValue> {
        let board = parse_board(board)?;
        let status = self.device.board_status(board);
        let (membership, writable) = (self.device.membership(), self.device.check_writable(board).is_ok());
        let standing = match membership.group(board.group).map(|info| info.status) {
            _ if writable => "writer",
            _ if status.is_purged => "outsider",
            Some(Status::Member) => "viewer",
            Some(Status::Joining) | None if !self.device.is_uninvited(board) => "joining",
            _ => "outsider",
        };
        to_js(&views::BoardStatus {
            synced: status.is_synced,
            syncs_asked: status.syncs_asked as f64,
            syncs_ended: status.syncs_ended as f64,
            claimed: status.claimed_by.is_some(),
            caught_up: status.is_caught_up,
            saving: self.device.is_saving(board, &status),
            receiving: status.unfinished_attachments > 0,
            refused: status.has_refused_work(),
            may_be_saved: status.may_be_saved > 0,
            creating: membership.group(board.group).is_some_and(|info| info.status == Status::Creating),
            purged: status.is_purged,
            moved_to: status.moved_to,
            standing,
        })
    }

    #[wasm_bindgen(js_name = noteSubdocument)]
    pub fn note_subdocument(&mut self, outer: &str, inner: &str) -> Result<()> {
        self.device.note_subdocument(parse_board(outer)?.key, parse_board(inner)?);
        Ok(())
    }

    #[wasm_bindgen(js_name = subdocumentsWithWork)]
    pub fn subdocuments_with_work(&self, outer: &str) -> Result<Vec<String>> {
        Ok(self.device.subdocuments_with_work(parse_board(outer)?).iter().map(ToString::to_string).collect())
    }

    #[wasm_bindgen(js_name = applyDifference)]
    pub fn apply_difference(&mut self, board: &str, update: Vec<u8>) -> Result<()> {
        Ok(self.device.apply_difference(parse_board(board)?, Some(update)).map(drop)?)
    }

    #[wasm_bindgen(js_name = hasUnheld)]
    pub fn has_unheld(&self, board: &str, update: &[u8]) -> Result<bool> {
        Ok(self.device.has_unheld(parse_board(board)?, update))
    }

    #[wasm_bindgen(js_name = takesEdits)]
    pub fn takes_edits(&self, board: &str) -> Result<bool> {
        Ok(self.device.takes_edits(parse_board(board)?))
    }

    #[wasm_bindgen(js_name = applyEdit)]
    pub fn apply_edit(&mut self, board: &str, update: Vec<u8>) -> Result<()> {
        Ok(self.device.apply_edit(parse_board(board)?, update).map(drop)?)
    }

    /// Whether the board has all that the update builds on. Throws if it is past a limit.
    pub fn supports(&self, board: &str, update: &[u8]) -> Result<bool> {
        Ok(self.state(board)?.supports(update)?)
    }

    /// The part of the update that would change the board. Throws if it is past a limit.
    #[wasm_bindgen(js_name = newsIn)]
    pub fn news_in(&self, board: &str, update: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.state(board)?.news_in(update)?)
    }

    /// Whether the board has other content under the update's ids, which `newsIn` does not look at.
    #[wasm_bindgen(js_name = reusesIds)]
    pub fn reuses_ids(&self, board: &str, update: &[u8]) -> Result<bool> {
        Ok(self.state(board)?.reuses_ids(update) == Ok(true))
    }

    #[wasm_bindgen(js_name = stateVector)]
    pub fn state_vector(&self, board: &str) -> Result<Vec<u8>> {
        Ok(self.state(board)?.state_vector())
    }

    #[wasm_bindgen(js_name = encodeSince)]
    pub fn encode_since(&self, board: &str, state_vector: &[u8]) -> Result<Vec<u8>> {
        Ok(self.state(board)?.encode_since(state_vector)?)
    }

    /// A whole document as a board would give it to a new one.
    #[wasm_bindgen(js_name = mendDocument)]
    pub fn mend_document(&self, update: Vec<u8>) -> Result<Vec<u8>> {
        Ok(BoardState::default().showable_of(update)?.into())
    }

    #[wasm_bindgen(js_name = keepHistory)]
    pub fn keep_history(&mut self, board: &str) -> Result<()> {
        Ok(self.device.keep_history(parse_board(board)?).map(drop)?)
    }

    #[wasm_bindgen(js_name = keepRefused)]
    pub fn keep_refused(&mut self, board: &str, update: Vec<u8>) -> Result<()> {
        self.device.keep_refused(parse_board(board)?, update);
        Ok(())
    }

    #[wasm_bindgen(js_name = keepStranded)]
    pub fn keep_stranded(
        &mut self,
        board: &str,
        key: &str,
        update: Vec<u8>,
        is_subdocument: bool,
    ) -> Result<()> {
        self.device.keep_stranded(parse_board(board)?, key, update, is_subdocument);
        Ok(())
    }

    #[wasm_bindgen(js_name = forgetStranded)]
    pub fn forget_stranded(&mut self, board: &str, key: &str) -> Result<()> {
        self.device.forget_stranded(parse_board(board)?, key);
        Ok(())
    }

    #[wasm_bindgen(js_name = reviewRefused)]
    pub fn review_refused(&mut self, board: &str) -> Result<()> {
        self.device.review_refused(parse_board(board)?);
        Ok(())
    }

    #[wasm_bindgen(js_name = discardRefused)]
    pub fn discard_refused(&mut self, board: &str) -> Result<()> {
        self.device.discard_refused(parse_board(board)?);
        Ok(())
    }

    #[wasm_bindgen(js_name = exportBoard)]
    pub fn export_board(&self, board: &str) -> Result<Vec<u8>> {
        self.device.export(parse_board(board)?)?.ok_or_else(not_open)
    }

    #[wasm_bindgen(js_name = refusedEdits)]
    pub fn refused_edits(&self, board: &str) -> Result<Vec<Uint8Array>> {
        let refused = self.device.refused_edits(parse_board(board)?)?;
        Ok(refused.iter().map(|(_, update)| Uint8Array::from(&update[..])).collect())
    }

    #[wasm_bindgen(js_name = setPresence)]
    pub fn set_presence(&mut self, board: &str, state: Vec<u8>) -> Result<()> {
        Ok(self.device.set_presence(parse_board(board)?, state)?)
    }
}

impl Core {
    fn state(&self, board: &str) -> Result<&BoardState> {
        self.device.board_state(parse_board(board)?).ok_or_else(not_open)
    }
}

/// A page names a subdocument by its group, a slash and its guid, since it has no hash function.
pub(crate) fn parse_board(id: &str) -> Result<BoardId> {
    let Some((group, guid)) = id.split_once('/') else { return Ok(id.parse()?) };
    Ok(subdocument_board(group.parse()?, guid))
}

fn not_open() -> Failure {
    Failure(Code::Closed, "the board is not open".into())
}
