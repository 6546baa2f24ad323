//! What an app does when a snapshot may have lost edits.

use tessellate_wire::BoardId;

use super::Device;
use crate::board::Board;
use crate::context::Standing;
use crate::{Document, Error, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// Objects to an open board's snapshots, which a viewer may too. Relays then hold their trims for a day, and have
    /// a writer compute the snapshot again. If the device has merged one that can still be undone, the board is
    /// [rebuilt](crate::Event::Rebuilt) without it. This goes on whenever the board is open, until it is done.
    pub fn recover_board(&mut self, id: BoardId) -> Result<(), Error> {
        self.is_recovering(id)?;
        self.boards.get_mut(&id).into_iter().for_each(|board| board.recover(&mut self.core));
        Ok(self.core.context.rows.check()?)
    }

    /// Puts an update in each snapshot that an open board makes or checks, and nowhere else, as a bug might.
    #[cfg(feature = "faults")]
    pub fn spoil_snapshots(&mut self, id: BoardId, update: Vec<u8>) {
        self.boards.get_mut(&id).expect("the board is open").spoil_snapshots(update.into());
    }

    /// Has those snapshots release an attachment that nobody has removed.
    #[cfg(feature = "faults")]
    pub fn make_up_release(&mut self, id: BoardId, blob: tessellate_wire::BlobId) {
        self.boards.get_mut(&id).expect("the board is open").make_up_release(blob);
    }

    /// Forgets the audit that an open board owes, like a device of release 0.6.
    #[cfg(feature = "faults")]
    pub fn waive_audit(&mut self, id: BoardId) {
        self.boards.get_mut(&id).expect("the board is open").waive_audit(&mut self.core.context);
    }

    /// For the simulator's checks: how many of its audits have led to an objection.
    #[doc(hidden)]
    pub fn wrong_snapshots(&self) -> u64 {
        self.core.context.wrong_snapshots
    }

    /// Whether [`Device::recover_board`] is under way.
    pub fn is_recovering(&self, id: BoardId) -> Result<bool, Error> {
        match self.core.standing(id.group) {
            _ if self.is_purged(id) => Err(Error::Purged),
            Standing::Out | Standing::Unknown => Err(Error::NotMember),
            _ => Ok(self.boards.get(&id).is_some_and(Board::is_recovering)),
        }
    }
}
