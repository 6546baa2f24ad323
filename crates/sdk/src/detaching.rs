//! Moving a board to a group of its own.

use crate::{BoardId, BoardKey, Group, Result, Role};

impl Group {
    /// For an admin. Moves a further board, with its attachments and versions, to a new group that has this one's
    /// owner. With `inherit` that has this one's members too, in that role at most, and follows their changes.
    /// It goes on if the call is dropped or the device restarts, and asking again gives the same group.
    pub async fn detach_board(&self, key: BoardKey, inherit: Option<Role>) -> Result<Group> {
        let (id, shared) = (BoardId { group: self.id, key }, &self.client.shared);
        shared.act(|state| Ok(state.device.detach_board(id, inherit)?))?;
        Ok(self.client.group(shared.wait_for(|state| Ok(state.device.detached_to(id)?)).await?))
    }

    /// Waits until the device has finished detaching boards of this group, and has taken its own last edits of those
    /// that have moved to their new groups. That needs a majority, so it does not wait while the device is cut off.
    pub async fn flush_moves(&self) -> Result<()> {
        self.client.shared.wait_for(|state| Ok((!state.device.is_moving_in(self.id)).then_some(()))).await
    }
}

impl crate::Client {
    /// Waits until the departures and joins that this admin's device has seen in spaces hold in their detached boards.
    pub async fn flush_followers(&self) -> Result<()> {
        self.shared.wait_for(|state| Ok((!state.device.membership().is_passing_on()).then_some(()))).await
    }
}
