//! The waits of the core's postponed edits, which only the command line makes.

use std::time::Duration;

use tessellate_device::{MapKey, Outranking, Postponed};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Board, BoardId, Client, Error, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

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
    /// Makes the postponed edits, or keeps them as refused and returns why. `sync` is how [`Board::sync`] has ended,
    /// if it has. If not, those that need a majority stay. It waits for relays no longer than `until`.
    pub async fn send_postponed(&self, sync: Option<Result<()>>, until: Instant) -> Result<Option<Error>> {
        let ready = match sync.is_some() || self.status()?.is_synced {
            true => self.group().client.postponed(self.id())?,
            false => timeout_at(until, self.postponed_without_majority()).await.unwrap_or(Ok(Vec::new()))?,
        };
        let make = |()| self.shared().act(|state| Ok(state.device.make_postponed(self.id(), &ready)?));
        match sync.unwrap_or(Ok(())).and_then(make) {
            Err(cause @ (Error::NotMember | Error::ReadOnly | Error::TurnedDown(_))) => {
                Ok(self.refuse_postponed(&ready, &cause, until).await?.then_some(cause))
            }
            made => made.map(|()| None),
        }
    }

    pub fn outranking_client(&self, key: MapKey) -> Result<Option<Outranking>> {
        self.shared().act(|state| Ok(state.device.outranking_client(self.id(), key)))
    }

    pub fn supersede_postponed(&self, key: MapKey) -> Result<()> {
        self.shared().act(|state| Ok(state.device.supersede_postponed(self.id(), key)?))
    }

    async fn postponed_without_majority(&self) -> Result<Vec<Postponed>> {
        loop {
            match self.shared().act(|state| Ok(state.device.postponed_without_majority(self.id())?))? {
                Some(ready) => return Ok(ready),
                None => sleep(POLL_INTERVAL).await,
            }
        }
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
