//! Detaching boards, and what must hold of a moved one at rest.

use tessellate_device::Error;
use tessellate_device::membership::Role;
use tessellate_wire::{BoardId, GroupId};

use super::settle::{Unmet, require};
use super::{Dev, World};

impl World {
    /// Asks to detach the board, without waiting.
    pub fn detach(&mut self, admin: Dev, board: BoardId, inherit: Option<Role>) -> Result<(), Error> {
        self.act(admin, |core| core.detach_board(board, inherit))?;
        self.checks.detached.insert(board);
        Ok(())
    }

    /// The new board has each saved edit of the old one whose author may write on both.
    pub(super) fn unmet_moves(&mut self, group: GroupId, members: &[Dev]) -> Unmet {
        for member in members {
            let moving = self.device(*member).moving_boards().next();
            require(moving.is_none(), || format!("{member:?} is still moving {moving:?}"))?;
        }
        for board in self.boards(group) {
            let Some(to) = members.first().and_then(|member| self.device(*member).moved_to(board)) else {
                continue;
            };
            assert!(self.checks.detached.contains(&board), "no admin has detached {board:?}");
            for author in members {
                let may_write =
                    |group| self.group(*author, group).is_some_and(|it| it.role >= Some(Role::Editor));
                if !(may_write(group) && may_write(to)) {
                    continue;
                }
                self.open(*author, to.first_board());
                let state = self.device(*author).board_state(to.first_board()).expect("it was opened");
                let left = self
                    .checks
                    .edits
                    .saved_and_lacked_by(state, |it| (it.board, it.device) == (board, *author));
                require(left.is_none(), || format!("{left:?} has not moved to {to:?}"))?;
            }
        }
        Ok(())
    }
}
