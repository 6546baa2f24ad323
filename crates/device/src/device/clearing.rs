//! Erasing what the device no longer needs, such as all that it holds of a former group.

use tessellate_wire::GroupId;

use super::Device;
use crate::rows::Table;
use crate::{Document, Error, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// For a driver whose disk is full. It may delete all of these rows at once, and then open the store again.
    pub fn keys_of_cached_attachments(&self) -> Vec<Vec<u8>> {
        self.core.keys_of_cached_attachments()
    }

    /// Erases the boards, their attachments and keys, and takes the group off the list. The user must have left it or
    /// been removed, or it must have been deleted. Its refused work must have been discarded.
    pub fn clear_group(&mut self, group: GroupId) -> Result<(), Error> {
        if self.core.membership.is_over(group)
            && self.boards_with_work(group).into_iter().any(|id| self.work_on(id).has_work())
        {
            return Err(Error::HoldsWork);
        }
        self.core.membership.clear_group(&mut self.core.context, group)?;
        for board in self.boards_with_work(group) {
            self.close_board(board);
            self.refuse_if_uninvited(board);
            self.outbox.forget_refused(board);
        }
        self.forget_space(group);
        self.drafts.forget(group);
        self.postponed_counts.retain(|id, _| id.group != group);
        self.core.context.sending.remove(&group);
        self.downloads.retain(|topic, _| topic.group() != Some(group));
        // The outbox holds only proofs by now, which other members may need to count edits that were saved.
        let mut spared = vec![Table::Outbox as u8, Table::Proof as u8];
        if self.core.membership.group(group).is_some_and(|info| info.kept_until_unix_s.is_some()) {
            // Its owner may bring it back, and the device with it.
            spared.extend(
                [Table::Members, Table::Epochs, Table::Wishes, Table::Purged, Table::Moves]
                    .map(|table| table as u8),
            );
        } else {
            self.core.context.purged.forget(group);
            self.core.context.moves.forget(group);
        }
        let rows = &mut self.core.context.rows;
        // Every table puts the group's id first in its keys, so one that is added later is covered too.
        for table in Table::BYTES.filter(|table| !spared.contains(table)) {
            rows.delete_all(&[&[table][..], &group.0].concat());
        }
        rows.shred();
        rows.ticket();
        Ok(rows.check()?)
    }
}
