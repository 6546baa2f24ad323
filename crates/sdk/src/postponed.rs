//! The waits of the core's postponed edits, which only the command line makes.

use tessellate_device::{Condition, KeyEdit, MapKey, Postponed};
use tokio::time::{Duration, Instant, sleep, timeout_at};

use crate::{Board, BoardId, Client, Error, Result};

const DOWNLOAD_POLLED_EVERY: Duration = Duration::from_millis(10);

/// Why postponed edits have not been made.
pub enum Unmade {
    /// The device may not write, and keeps them as refused.
    Refused(Error),
    /// Its key has a value that the device had not seen.
    Overtaken(KeyEdit),
}

#[doc(hidden)]
impl Client {
    pub fn postpone(&self, id: BoardId, edit: Postponed) -> Result<()> {
        self.change(|device| device.postpone(id, edit))
    }

    pub fn postponed(&self, id: BoardId) -> Result<Vec<Postponed>> {
        self.shared.read(|state| Ok(state.device.postponed(id)?))
    }

    /// An edit of a detached board's old copy would reach the new one without having seen its values.
    pub fn check_unmoved(&self, id: BoardId) -> Result<()> {
        self.board_status(id)?.moved_to.map_or(Ok(()), |to| Err(tessellate_device::Error::Moved(to).into()))
    }

    pub fn can_save(&self) -> Result<bool> {
        self.shared.read(|state| Ok(state.device.can_save()))
    }

    pub fn boards_with_postponed(&self) -> Result<Vec<BoardId>> {
        self.shared.read(|state| Ok(state.device.boards_with_postponed()))
    }
}

#[doc(hidden)]
impl Board {
    /// Makes the postponed edits. `sync` is how [`Board::sync`] has ended. It waits for relays no longer than `until`.
    pub async fn send_postponed(&self, sync: Result<()>, until: Instant) -> Result<Vec<Unmade>> {
        let ready = self.group().client.postponed(self.id())?;
        if ready.is_empty() {
            return Ok(Vec::new());
        }
        let make = |()| self.shared().act(|state| Ok(state.device.make_postponed(self.id(), &ready)?));
        match sync.and_then(make) {
            Err(
                cause @ (Error::NotMember
                | Error::ReadOnly
                | Error::Purged
                | Error::Device(tessellate_device::Error::Moved(_))
                | Error::TurnedDown(_)),
            ) => {
                let is_refused = self.refuse_postponed(&ready, &cause, until).await?;
                Ok(Vec::from_iter(is_refused.then_some(Unmade::Refused(cause))))
            }
            made => Ok(made?.into_iter().map(Unmade::Overtaken).collect()),
        }
    }

    /// Makes those that need no majority. Call it once the relays in reach have been read.
    pub fn send_postponed_to_minority(&self) -> Result<Vec<Unmade>> {
        self.shared().act(|state| {
            let ready = state.device.postponed_for_a_minority(self.id())?;
            // They are refused only after a sync, which may show that the device has its right back.
            let has_moved = state.device.board_status(self.id()).moved_to.is_some();
            if ready.is_empty() || has_moved || state.device.check_writable(self.id()).is_err() {
                return Ok(Vec::new());
            }
            Ok(state.device.make_postponed(self.id(), &ready)?.into_iter().map(Unmade::Overtaken).collect())
        })
    }

    pub fn if_unchanged(&self, key: MapKey) -> Result<Condition> {
        self.shared().act(|state| Ok(state.device.if_unchanged(self.id(), key)?))
    }

    pub async fn is_undecided(&self, key: MapKey<'_>) -> Result<bool> {
        let is_undecided = || self.shared().act(|state| Ok(state.device.is_undecided(self.id(), key)));
        loop {
            match is_undecided()? {
                Some(is_undecided) => return Ok(is_undecided),
                None => sleep(DOWNLOAD_POLLED_EVERY).await,
            }
        }
    }

    pub fn refused_values(&self, map: &str) -> Result<Vec<KeyEdit>> {
        self.shared().read(|state| Ok(state.device.refused_values(self.id(), map)?))
    }

    pub fn supersede_postponed(&self, key: MapKey) -> Result<Option<Postponed>> {
        self.shared().act(|state| Ok(state.device.supersede_postponed(self.id(), key)?))
    }

    pub fn supersede_refused(&self, key: MapKey) -> Result<()> {
        self.shared().act(|state| {
            state.device.supersede_refused(self.id(), key);
            Ok(())
        })
    }

    async fn refuse_postponed(&self, ready: &[Postponed], cause: &Error, until: Instant) -> Result<bool> {
        let (id, shared, mut found) = (self.id(), self.shared(), Vec::new());
        // A viewer's board shows which a copy of the device has made.
        if *cause == Error::NotMember {
            let markers = shared.act(|state| Ok(state.device.ask_about_postponed(id, ready)?))?;
            let answer = shared.wait_for(|state| Ok(state.device.found_markers(id, &markers)));
            if !markers.is_empty()
                && let Ok(answer) = timeout_at(until, answer).await
            {
                found = answer?;
            }
        }
        shared.act(|state| Ok(state.device.refuse_postponed(id, ready, &found)?))
    }
}
