//! One of a group's documents, with its presence.

use std::sync::Arc;

use tessellate_device::{BadUpdate, BoardState, Document, YrsDocument};
use tessellate_wire::Topic;
use yrs::{Transact, Transaction, TransactionMut};

use crate::options::fresh_random;
use crate::shared::{Core, Shared};
use crate::view::{Backlog, View};
use crate::waits::Subject;
use crate::{BoardId, BoardKey, BoardStatus, EditId, EditState, Error, Group, Result};

/// An open board. [`Event::Merged`](crate::Event::Merged) reports other devices' edits.
///
/// The closures of [`Board::edit`] and [`Board::read`] run under the client's lock: keep them short. Calls to
/// a client fail there. Look shared types up by name in each, since a board can be rebuilt.
pub struct Board {
    group: Group,
    id: BoardId,
}

impl Board {
    pub fn group(&self) -> &Group {
        &self.group
    }

    pub fn id(&self) -> BoardId {
        self.id
    }

    /// Opens the content of the Yjs subdocument with this guid, as a provider with `subdocs: true` syncs it. It is a
    /// board of the same group that no list shows. Edit it through the result, and not through the parent's `yrs::Doc`.
    pub fn subdocument(&self, guid: &str) -> Result<Board> {
        self.group.client.open_board(tessellate_device::subdocument_board(self.id.group, guid))
    }

    pub fn read<T>(&self, look: impl FnOnce(&Transaction) -> T) -> Result<T> {
        self.backlog()?.inspect(|backlog| backlog.wait());
        self.shared().read(|state| Ok(look(&self.document(&state.device)?.doc().transact())))
    }

    /// Changes the document at once and sends the change when it can. `None` if nothing changed.
    /// `change` does not run if the device may not write.
    pub fn edit(&self, change: impl FnOnce(&mut TransactionMut)) -> Result<Option<EditId>> {
        self.backlog()?.inspect(|backlog| backlog.wait());
        self.shared().act(|state| {
            state.device.check_writable(self.id)?;
            let document = self.document(&state.device)?;
            let ((), update) = document.edit(change);
            if document.has_subdocument_edits() {
                state.device.revert_document(self.id);
                return Err(BadUpdate("a board does not carry what is inside a subdocument; edit it through `Board::subdocument`".into()).into());
            }
            let is_worn = document.is_worn();
            let edit = update.map(|update| state.device.submit_edit(self.id, update)).transpose()?;
            if is_worn {
                state.device.revert_document(self.id);
            }
            Ok(edit)
        })
    }

    /// Makes an edit of a Yjs update, in version 1 encoding, from a document of the app's own.
    /// It fails if the update builds on one that the board does not have.
    pub fn apply_update(&self, update: Vec<u8>) -> Result<EditId> {
        self.shared().act(|state| {
            state.device.check_writable(self.id)?;
            Ok(state.device.apply_edit(self.id, update)?)
        })
    }

    /// Merges a whole document, as `Y.encodeStateAsUpdate` gives it. Only what the board lacks is sent, so
    /// importing twice is harmless. All of the document is saved once the returned edit is, or already if there is none.
    /// Deleted content is dropped unless the board keeps history.
    pub fn import(&self, update: &[u8]) -> Result<Option<EditId>> {
        self.last_edit_after(|device| device.import(self.id, update, false))
    }

    /// For a caller that has found nothing to change: an edit that is saved once all that the board holds now is.
    #[doc(hidden)]
    pub fn rely_on_content(&self) -> Result<Option<EditId>> {
        self.last_edit_after(|device| device.apply_difference(self.id, None))
    }

    /// Does [`Board::keep_history`] and [`Board::import`], or neither if the update is refused.
    pub fn import_with_history(&self, update: &[u8]) -> Result<Option<EditId>> {
        self.last_edit_after(|device| device.import(self.id, update, true))
    }

    /// This device's copy as one Yjs update, refused edits included. Every value is as its author encoded it,
    /// where the document of [`Board::read`] may show a mended one.
    pub fn export(&self) -> Result<Vec<u8>> {
        self.shared().read(|state| state.device.export(self.id)?.ok_or(Error::Closed))
    }

    /// Like [`Board::export`], but only what the board has, as other members see it once it is synced.
    pub fn export_without_refused(&self) -> Result<Vec<u8>> {
        self.shared().read(|state| state.device.export_without_refused(self.id)?.ok_or(Error::Closed))
    }

    /// Keeps a change that this device may not make, as a refused edit. The board stays as it is.
    pub fn keep_as_refused(&self, change: impl FnOnce(&mut TransactionMut)) -> Result<()> {
        let ((), update) = self.copy_with_refused()?.edit(change);
        self.shared().act(|state| {
            update.into_iter().for_each(|update| state.device.keep_refused(self.id, update));
            Ok(())
        })
    }

    /// Like [`Board::read`], but on a copy that also has the edits which were refused.
    pub fn read_with_refused<T>(&self, look: impl FnOnce(&Transaction) -> T) -> Result<T> {
        Ok(look(&self.copy_with_refused()?.doc().transact()))
    }

    /// Makes the board keep whatever is deleted from now on, as opening it with `gc: false` in a browser does.
    /// That cannot be undone. `None` if it does already, or is not synced, in which case the edit follows once it is.
    pub fn keep_history(&self) -> Result<Option<EditId>> {
        self.shared().act(|state| {
            state.device.check_writable(self.id)?;
            Ok(state.device.keep_history(self.id)?)
        })
    }

    /// The state of an edit that this device made.
    pub fn edit_state(&self, edit: EditId) -> Result<EditState> {
        self.shared().read(|state| Ok(state.device.edit_state(self.id, edit)?))
    }

    /// Whether members may have a refused edit, since its receipts were lost or a copy of the device sent it.
    /// Only a sync that lacks the edit rules that out.
    pub fn may_be_saved(&self, edit: EditId) -> Result<bool> {
        self.shared().read(|state| Ok(state.device.may_be_saved(self.id, edit)?))
    }

    /// Waits until two relays have synced the edit and the device has checked their receipts.
    pub async fn saved(&self, edit: EditId) -> Result<()> {
        let is_saved = |device: &Core| match device.edit_state(self.id, edit)? {
            EditState::Local => Ok(None),
            EditState::Saved => Ok(Some(())),
            EditState::Refused => Err(Error::EditRefused),
        };
        self.shared().wait_on(Subject::Edit(edit), |state| is_saved(&state.device)).await
    }

    /// Does [`Group::sync`], and waits until the device has all that a majority of relays held at this call.
    pub async fn sync(&self) -> Result<()> {
        self.group.start_sync()?;
        self.read_afresh(|device, call| {
            let status = device.board_status(self.id);
            Ok(self.group.settled_info(device)?.is_some() && (status.is_synced || status.syncs_ended >= call))
        })
        .await
    }

    /// Undoes a wrong snapshot of the last day. It objects to the board's snapshots, which a viewer may too, and waits
    /// until this device's board is [rebuilt](crate::Event::Rebuilt) without them, if it has merged any. Relays then
    /// have a writer compute the snapshot again for the other members.
    pub async fn recover(&self) -> Result<()> {
        let board = self.id;
        self.group.sync().await?;
        self.shared().act(|state| Ok(state.device.recover_board(board)?))?;
        self.shared().wait_for(|state| Ok((!state.device.is_recovering(board)?).then_some(()))).await?;
        self.sync().await
    }

    /// Waits until the device has all that the relays in reach held at this call. It needs no majority.
    #[doc(hidden)]
    pub async fn read_relays_in_reach(&self) -> Result<()> {
        self.read_afresh(|device, _| Ok(device.board_status(self.id).has_all_in_reach)).await
    }

    async fn read_afresh(&self, is_read: impl Fn(&Core, u64) -> Result<bool>) -> Result<()> {
        let call = self.shared().act(|state| {
            state.device.sync_board(self.id);
            Ok(state.device.board_status(self.id).syncs_asked)
        })?;
        let has_ended = |device: &Core| match device.is_purged(self.id) {
            true => Err(Error::Purged),
            false => Ok(is_read(device, call)?.then_some(())),
        };
        self.shared()
            .wait_on(Subject::Topic(Topic::Board(self.id)), |state| has_ended(&state.device))
            .await?;
        if let Some(backlog) = self.backlog()? {
            tokio::task::spawn_blocking(move || backlog.wait()).await.map_err(|_| Error::Closed)?;
        }
        Ok(())
    }

    /// Each stream's edits that the board holds. Events tell only of those that are merged while it is open.
    #[doc(hidden)]
    pub fn merged_edits(&self) -> Result<Vec<tessellate_device::Edits>> {
        self.shared().read(|state| Ok(state.device.merged_edits(self.id)))
    }

    pub fn status(&self) -> Result<BoardStatus> {
        self.group.client.board_status(self.id)
    }

    /// The Yjs updates of edits that were not saved before the device lost the right to write.
    pub fn refused_edits(&self) -> Result<Vec<(EditId, Vec<u8>)>> {
        self.shared().read(|state| Ok(state.device.refused_edits(self.id)?))
    }

    /// Shows the board's viewers this device's cursor or selection. It is encrypted and never stored.
    /// Of a large state only what changes is sent. One over 63 KiB is an error, and viewers get an empty one.
    pub fn set_presence(&self, presence: Vec<u8>) -> Result<()> {
        self.shared().act(|state| Ok(state.device.set_presence(self.id, presence)?))
    }

    /// Calls `load` unless the board has another handle.
    pub(crate) fn open(
        group: Group,
        key: BoardKey,
        load: impl FnOnce(&mut Core) -> Result<()>,
    ) -> Result<Board> {
        let id = BoardId { group: group.id, key };
        group.client.shared.act(|state| {
            if !state.open_boards.contains_key(&id) {
                load(&mut state.device)?;
            }
            *state.open_boards.entry(id).or_default() += 1;
            Ok(())
        })?;
        Ok(Board { group, id })
    }

    fn last_edit_after<T>(
        &self,
        call: impl FnOnce(&mut Core) -> Result<T, tessellate_device::Error>,
    ) -> Result<Option<EditId>> {
        self.shared().act(|state| {
            call(&mut state.device)?;
            Ok(state.device.last_unsaved_edit(self.id))
        })
    }

    fn copy_with_refused(&self) -> Result<YrsDocument> {
        let (export, mut copy) = (self.export()?, empty_document());
        copy.apply(&self.shared().read(|state| {
            Ok(state.device.board_state(self.id).ok_or(Error::Closed)?.showable_of(export)?)
        })?)?;
        Ok(copy)
    }

    fn document<'a>(&self, device: &'a Core) -> Result<&'a YrsDocument> {
        device.document(self.id).map(View::current).ok_or(Error::Closed)
    }

    fn backlog(&self) -> Result<Option<Arc<Backlog>>> {
        self.shared().read(|state| Ok(state.device.document(self.id).and_then(View::backlog)))
    }

    pub(crate) fn shared(&self) -> &Shared {
        &self.group.client.shared
    }
}

impl Drop for Board {
    fn drop(&mut self) {
        // An error means that the whole client is closed.
        let _ = self.shared().act(|state| {
            let handles = state.open_boards.get_mut(&self.id).expect("counted on opening");
            *handles -= 1;
            if *handles == 0 {
                state.open_boards.remove(&self.id);
                state.device.close_board(self.id);
            }
            Ok(())
        });
    }
}

/// A document that shows a whole board, such as a [`SalvagedBoard`](crate::SalvagedBoard)'s update. Unlike `yrs`
/// alone, it is safe with whatever other members have written.
pub fn document_of(update: Vec<u8>) -> Result<yrs::Doc> {
    let mut document = empty_document();
    document.apply(&BoardState::default().showable_of(update)?)?;
    Ok(document.doc().clone())
}

pub(crate) fn empty_document() -> YrsDocument {
    YrsDocument::from_random(u64::from_le_bytes(fresh_random()))
}
