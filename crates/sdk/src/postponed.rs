//! The waits of the core's postponed edits, which only the command line makes.

use tessellate_device::{Condition, KeyEdit, MapKey, Outranking, Postponed};
use tokio::time::{Instant, timeout_at};

use crate::{Board, BoardId, Client, Error, Result};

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

    pub fn if_unchanged(&self, key: MapKey) -> Result<Condition> {
        self.shared().read(|state| Ok(state.device.if_unchanged(self.id(), key)?))
    }

    pub fn outranking_client(&self, key: MapKey) -> Result<Option<Outranking>> {
        self.shared().act(|state| Ok(state.device.outranking_client(self.id(), key)))
    }

    pub fn supersede_postponed(&self, key: MapKey) -> Result<Option<Postponed>> {
        self.shared().act(|state| Ok(state.device.supersede_postponed(self.id(), key)?))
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
