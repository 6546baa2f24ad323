//! Calls that only the command line makes.

use tessellate_device::{BoardState, Document, Postponed, YrsDocument};

use crate::{Board, BoardId, Client, EditId, Result};

#[doc(hidden)]
impl Client {
    pub fn postponed(&self, id: BoardId) -> Result<Vec<Postponed>> {
        self.shared.read(|state| Ok(state.device.postponed(id)?))
    }

    pub fn set_postponed(&self, id: BoardId, all: &[Postponed]) -> Result<()> {
        self.change(|device| device.set_postponed(id, all))
    }

    /// Edits that count as refused for want of an invitation then stay so, even if the user is added later.
    pub fn refuse_if_uninvited(&self, id: BoardId) -> Result<()> {
        self.change(|device| device.refuse_if_uninvited(id))
    }

    pub fn boards_with_postponed(&self) -> Result<Vec<BoardId>> {
        self.shared.read(|state| Ok(state.device.boards_with_postponed()))
    }
}

#[doc(hidden)]
impl Board {
    pub fn takes_edits(&self) -> Result<bool> {
        self.shared().read(|state| Ok(state.device.takes_edits(self.id())))
    }

    /// Like [`Board::apply_update`], but a device that has yet to join takes it too.
    pub fn apply_early_update(&self, update: Vec<u8>) -> Result<EditId> {
        self.shared().act(|state| Ok(state.device.apply_edit(self.id(), update)?))
    }

    /// A copy of the board that writes as this Yjs client, with these updates merged.
    pub fn draft(&self, client: u64, with: &[&[u8]]) -> Result<YrsDocument> {
        let copy = self.shared().read(|state| {
            let board = state.device.board_state(self.id()).ok_or(crate::Error::Closed)?;
            Ok(BoardState::default().showable_of(board.encode_with(with))?)
        })?;
        let mut draft = YrsDocument::new(client);
        draft.apply(&copy)?;
        Ok(draft)
    }

    /// The updates that the board has read and cannot merge until a majority says that they count.
    pub async fn undecided_updates(&self) -> Result<Vec<Vec<u8>>> {
        let read = |state: &mut crate::shared::State| Ok(state.device.undecided_updates(self.id()));
        match self.shared().act(read)? {
            Some(updates) => Ok(updates),
            None => self.shared().wait_for(read).await,
        }
    }
}
