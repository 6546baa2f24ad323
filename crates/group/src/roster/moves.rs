//! Where a space's detached boards have gone.
//!
//! This is in the roster, and not in the index, so that no editor or relay can hide from an admin which groups a
//! removal has to reach.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_wire::{BoardId, BoardKey, DeviceId, GroupId, Hash, UserId};

use super::{Draft, Roster, Subject, can_be_purged};
use crate::{Reason, Role};

/// In a group's life. Each is in every Welcome.
pub const MAX_MOVES: usize = 1000;

/// For this long a detached board's group remembers when a user went.
const GOING_REMEMBERED_S: u64 = 90 * 24 * 3600;

pub type Moves = BTreeMap<BoardKey, Move>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The group whose first board it has become.
    pub to: GroupId,
    /// If that group *follows* the space: the highest role there of the space's editors and viewers.
    pub inherit: Option<Role>,
    pub unix_s: u64,
}

impl Role {
    /// In a group that follows the space. Admins stay admins, since they have to take removals there.
    pub fn inherited(self, at_most: Role) -> Role {
        if self == Role::Admin { self } else { self.min(at_most) }
    }
}

impl Roster {
    /// `None` if there are none.
    pub fn moves(&self) -> Option<&Moves> {
        Some(&self.sixth()?.moves).filter(|moves| !moves.is_empty())
    }

    /// The board that this group was made for. A space's admin can name any group, so a move counts only if that agrees.
    pub fn origin(&self) -> Option<BoardId> {
        self.sixth()?.origin
    }

    /// The date on which the user last came to this detached board's group or went from it. That tells a guest from a
    /// colleague whose departure from the space has yet to arrive here.
    pub fn came_or_went(&self, user: UserId) -> Option<u64> {
        self.sixth()?.came_or_went.get(&user).copied()
    }

    /// Stands for the users, their roles and the owner.
    pub fn members_hash(&self) -> Hash {
        Hash::of("tessellate members", &(Vec::from_iter(self.users()), self.owner()))
    }
}

impl Draft<'_> {
    /// A removal that came before this did not know of the new group, so its members must be those that the author saw.
    pub(super) fn detach(
        &mut self,
        author: DeviceId,
        board: BoardKey,
        (to, inherit): (GroupId, Option<Role>),
        members: Hash,
    ) -> Result<(), Reason> {
        self.roster.authorise(author, Role::Admin)?;
        if !can_be_purged(board) || to == self.roster.group() || inherit == Some(Role::Admin) {
            return Err(Reason::NotAllowed);
        }
        let has_same_members = members == self.roster.members_hash();
        let moves = &mut self.roster.standing.sixth.as_mut().ok_or(Reason::NotAllowed)?.moves;
        if moves.contains_key(&board) || !has_same_members {
            return Err(Reason::Superseded);
        } else if moves.len() >= MAX_MOVES {
            return Err(Reason::TooLarge);
        }
        moves.insert(board, Move { to, inherit, unix_s: self.unix_s });
        if self.rules >= 7 {
            self.note_change(Subject::Move(board));
        }
        Ok(())
    }

    pub(super) fn date_coming_or_going(&mut self, user: UserId) {
        let (Roster { users, standing, .. }, today) = (&mut self.roster, self.unix_s);
        if let Some(sixth) = standing.sixth.as_mut().filter(|sixth| sixth.origin.is_some()) {
            let is_recent = |unix_s: &u64| today.saturating_sub(*unix_s) < GOING_REMEMBERED_S;
            sixth.came_or_went.retain(|user, unix_s| is_recent(unix_s) || users.contains_key(user));
            sixth.came_or_went.insert(user, today);
        }
    }

    pub(super) fn adopt(&mut self, author: DeviceId, board: BoardId) -> Result<(), Reason> {
        self.roster.authorise(author, Role::Admin)?;
        let origin = &mut self.roster.standing.sixth.as_mut().ok_or(Reason::NotAllowed)?.origin;
        if *origin.get_or_insert(board) == board { Ok(()) } else { Err(Reason::NotAllowed) }
    }

    pub(super) fn end_following(&mut self, author: DeviceId, follower: GroupId) -> Result<(), Reason> {
        self.roster.authorise(author, Role::Admin)?;
        let moves = &mut self.roster.standing.sixth.as_mut().ok_or(Reason::NotAllowed)?.moves;
        moves.values_mut().filter(|it| it.to == follower).for_each(|it| it.inherit = None);
        Ok(())
    }
}
