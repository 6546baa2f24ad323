//! What the device needs of its groups in order to detach or purge a board.

use tessellate_group::{Action, MAX_MOVES, Roster};
use tessellate_wire::{BoardId, BoardKey, GroupId, Hash, Map, UserId};

use super::group::Goal;
use super::{Asked, ChangeId, Committed, Error, Event, Host, Membership, Refused, Role};

/// One that is about to be signed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Purge {
    pub boards: Vec<BoardKey>,
    /// Those of the change's boards that were in the trash when the app asked.
    pub trashed: Vec<BoardKey>,
}

impl Membership {
    /// Fails unless the space could name one more detached board. Returns what [`Self::name_move`] needs.
    pub fn check_move(&mut self, host: &mut impl Host, space: GroupId) -> Result<Hash, Error> {
        self.check_rules_for(host, &Action::EndFollowing(space), "a board can be detached")?;
        let roster = self.roster(host, space).ok_or(Error::NotMember)?;
        if roster.moves().is_some_and(|moves| moves.len() >= MAX_MOVES) {
            return Err(Refused::from(tessellate_group::Reason::TooLarge).into());
        }
        Ok(roster.members_hash())
    }

    /// Whether the group says that it was made for this board.
    pub fn has_adopted(&mut self, host: &mut impl Host, group: GroupId, board: BoardId) -> bool {
        self.roster(host, group).is_some_and(|roster| roster.origin() == Some(board))
    }

    pub fn adopt(&mut self, host: &mut impl Host, to: GroupId, board: BoardId) -> Result<ChangeId, Error> {
        self.pursue(host, to, Asked::Detach { to }, [Goal::Act(Action::Adopt(board))])
    }

    /// Says in the space where a board has gone. It is refused unless the space still has these members.
    pub fn name_move(
        &mut self,
        host: &mut impl Host,
        (space, board): (GroupId, BoardKey),
        (to, inherit): (GroupId, Option<Role>),
        members: Hash,
    ) -> Result<ChangeId, Error> {
        let goal = Goal::Act(Action::Detach { board, to, inherit, members });
        self.pursue(host, space, Asked::Detach { to }, [goal])
    }

    /// The epoch since which each user has been a member.
    pub fn joinings(&mut self, host: &mut impl Host, group: GroupId) -> Map<UserId, u64> {
        self.roster(host, group).map(Roster::joinings).unwrap_or_default()
    }

    /// Lists a move among the [changes](Self::changes). It holds up none of the space's own.
    pub fn list_move(&mut self, host: &mut impl Host, board: BoardId) -> ChangeId {
        let change = ChangeId(self.shared.changes.next_id(host));
        self.shared.changes.ledger.start(
            host,
            change,
            Some(board.group),
            Asked::DetachBoard { board: board.key },
        );
        change
    }

    pub fn end_move(
        &mut self,
        host: &mut impl Host,
        space: GroupId,
        change: ChangeId,
        end: Result<(), Refused>,
    ) {
        let epoch = self.group(space).map_or(0, |info| info.epoch);
        let result = end.map(|()| Committed { epoch, left_out: Vec::new(), ended_invites: Vec::new() });
        self.shared.changes.ledger.end(host, change, result.clone());
        host.sync_rows();
        self.shared.events.push_back(Event::Outcome { change, group: Some(space), result });
    }
}
