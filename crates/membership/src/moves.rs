//! What the device needs of its groups in order to detach or purge a board.

use std::collections::BTreeMap;

use tessellate_group::{Action, MAX_MOVES, Roster};
use tessellate_wire::{BoardId, BoardKey, GroupId, Hash, Map, UserId};

use super::group::Goal;
use super::heritage::starting;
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

    /// Whether the user has come to a detached board's group, or lately gone from it.
    pub fn has_been_in(&mut self, host: &mut impl Host, group: GroupId, user: UserId) -> bool {
        self.roster(host, group).is_some_and(|roster| roster.came_or_went(user).is_some())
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

    /// Tells a new group which roles its members inherit. There is no change once it knows, or if its rules are too old.
    pub fn start_inheriting(
        &mut self,
        host: &mut impl Host,
        to: GroupId,
        roles: &BTreeMap<UserId, Role>,
    ) -> Result<Option<ChangeId>, Error> {
        let actions = self.roster(host, to).map(|roster| starting(roster, roles)).unwrap_or_default();
        let goals = (!actions.is_empty()).then(|| actions.into_iter().map(Goal::Act));
        goals.map(|goals| self.pursue(host, to, Asked::Detach { to }, goals)).transpose()
    }

    /// Stops the purges that were asked for before. There is no change if the group's rules are too old for that.
    pub fn bring_back(&mut self, host: &mut impl Host, group: GroupId) -> Option<ChangeId> {
        self.roster(host, group).filter(|roster| roster.is_on_seventh())?;
        self.pursue(host, group, Asked::BringBack, [Goal::Act(Action::BringBack)]).ok()
    }

    /// Lists that a purge has come first.
    pub fn report_not_brought_back(&mut self, host: &mut impl Host, board: BoardId) {
        let why = Refused(format!("the board has been purged before it was out of the trash: {board}"));
        self.shared.events.extend(self.shared.changes.report_refused(
            host,
            Some(board.group),
            Asked::BringBack,
            why,
        ));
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
