//! A board's versions: copies of it as it once was.

use crate::options::fresh_random;
use crate::shared::Core;
use crate::{Board, Client, EditId, Result, Version, VersionId};

/// Ends a restore's turn, however the call ends.
struct Turn<'a> {
    board: &'a Board,
    number: u32,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        // An error means that the whole client is closed, and the bid then lapses.
        let _ = self.board.shared().act(|state| {
            state.device.end_restore(self.board.id(), self.number);
            Ok(())
        });
    }
}

impl Client {
    /// Waits until each version that this device has begun is saved or refused.
    pub async fn flush_versions(&self) -> Result<()> {
        self.shared.wait_for(|state| Ok(state.device.unsaved_versions().is_empty().then_some(()))).await
    }
}

impl Board {
    /// The versions that this writer may see, oldest first, as far as the device has read the board.
    pub fn versions(&self) -> Result<Vec<Version>> {
        self.shared().act(|state| Ok(state.device.versions(self.id())?))
    }

    /// Syncs the board, and makes a version of it under this name. It is uploaded from then on, also after a restart.
    /// [`Board::version_saved`] waits for that.
    pub async fn save_version(&self, name: &str) -> Result<VersionId> {
        if self.group().info()?.is_some_and(|info| info.role.is_some()) {
            self.shared().read(|state| Ok(state.device.check_version(self.id(), name)?))?;
        }
        // The sync must begin in the newest epoch, or that epoch's newcomers would not get the version.
        self.group().sync().await?;
        self.sync().await?;
        self.retry(|device| device.save_version(self.id(), name)).await
    }

    /// Waits until other writers can list and read a version that this device has saved or opened.
    pub async fn version_saved(&self, version: VersionId) -> Result<()> {
        self.retry(|device| Ok(device.is_version_saved(self.id(), version)?.then_some(()))).await
    }

    /// A version as one Yjs update, downloaded first if the device lacks it. [`document_of`](crate::document_of) shows it.
    pub async fn version(&self, version: VersionId) -> Result<Vec<u8>> {
        self.retry(|device| device.version(self.id(), version)).await
    }

    /// Makes the edit after which the board shows what the version does, with its attachments. `None` if it does
    /// already, and that is saved.
    /// Edits that this device has yet to read merge with it, so [sync](Board::sync) first to undo them too. On a synced
    /// board it first waits for any restore that another device has begun.
    pub async fn restore_version(&self, version: VersionId) -> Result<Option<EditId>> {
        // Nobody else should wait for the download.
        self.version(version).await?;
        let turn = Turn { board: self, number: u32::from_le_bytes(fresh_random()) };
        self.shared().act(|state| Ok(state.device.queue_restore(self.id(), turn.number)?))?;
        self.retry(|device| {
            if !device.may_restore(self.id(), turn.number)? {
                return Ok(None);
            }
            let Some(update) = device.prepare_restore(self.id(), version)? else { return Ok(None) };
            let made = device.apply_difference(self.id(), Some(update))?;
            Ok(Some(made.or_else(|| device.last_unsaved_edit(self.id()))))
        })
        .await
    }

    /// For an admin. Relays free it, and the removed attachments that it alone holds, a day after the next snapshot.
    pub fn delete_version(&self, version: VersionId) -> Result<EditId> {
        self.shared().act(|state| Ok(state.device.delete_version(self.id(), version)?))
    }

    /// For an admin. Lets all who are members now see a version from before they joined. That uploads it again, and
    /// [`Board::version_saved`] waits for it.
    pub async fn open_version(&self, version: VersionId) -> Result<()> {
        self.group().sync().await?;
        self.retry(|device| Ok(device.open_version(self.id(), version)?.then_some(()))).await
    }

    /// Makes the call now and after each turn, until it answers. The first and the last leave work for a turn.
    async fn retry<T>(
        &self,
        mut call: impl FnMut(&mut Core) -> Result<Option<T>, tessellate_device::Error>,
    ) -> Result<T> {
        if let Some(answer) = self.shared().act(|state| Ok(call(&mut state.device)?))? {
            return Ok(answer);
        }
        let answer = self.shared().wait_for(|state| Ok(call(&mut state.device)?)).await?;
        self.shared().act(|_| Ok(answer))
    }
}
