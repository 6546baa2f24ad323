//! Purging boards, and what must hold of a purged one at rest.

use std::collections::BTreeSet;

use tessellate_device::Error;
use tessellate_device::membership::ChangeId;
use tessellate_wire::{BoardId, GroupId, Topic};

use super::settle::{Unmet, require};
use super::{Dev, World};

impl World {
    /// Asks to purge these boards of one group, without waiting.
    pub fn purge(&mut self, admin: Dev, boards: &[BoardId]) -> Result<ChangeId, Error> {
        let keys = Vec::from_iter(boards.iter().map(|board| board.key));
        let change = self.act(admin, |core| core.purge_boards(boards[0].group, &keys))?;
        self.checks.doomed.extend(boards);
        Ok(change)
    }

    /// By the word of any device. Nothing else may have made one believe it.
    pub(super) fn is_purged(&self, board: BoardId) -> bool {
        let is_purged =
            self.handsets.iter().filter_map(|it| it.core.as_ref()).any(|core| core.is_purged(board));
        assert!(!is_purged || self.checks.doomed.contains(&board), "no admin has purged {board:?}");
        is_purged
    }

    pub(super) fn unmet_purges(&mut self, group: GroupId, members: &[Dev]) -> Unmet {
        let doomed = self.checks.doomed.range(group.boards()).copied();
        let purged = BTreeSet::from_iter(doomed.filter(|board| self.is_purged(*board)));
        if purged.is_empty() {
            return Ok(());
        }
        for (member, board) in members.iter().flat_map(|it| purged.iter().map(move |board| (*it, *board))) {
            let status = self.device(member).board_status(board);
            require(status.is_purged && status.unsettled + status.unsaved_attachments == 0, || {
                format!("{member:?} has {status:?} of the purged {board:?}")
            })?;
        }
        for node in self.nodes() {
            let is_left = |topic: &Topic| topic.board().is_some_and(|board| purged.contains(&board));
            let left = self.store(node).topics(&group.0, usize::MAX).into_iter().find(is_left);
            require(left.is_none() || self.checks.liars.contains(node.relay), || {
                format!("{node:?} still has the purged {left:?}")
            })?;
        }
        Ok(())
    }
}
