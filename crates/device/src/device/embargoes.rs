//! Lifting the embargoes of adds that have not waited for their [renewals](super::renewals).
//!
//! Relays give such a user no board until an admin has prepared it, and says so in a lift. The add ends with the last
//! lift, so that an app which awaits it can then be closed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_wire::lift::Lift;
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BoardId, BoardKey, GroupId, Map, StreamId, Time, Topic, UserId, encode};

use super::Device;
use super::renewers_turn::Turn;
use crate::board::{records_renewed, renewed_since};
use crate::context::Context;
use crate::membership::{Host, OwedLifts, Unlifted};
use crate::reading::listed::Listed;
use crate::reading::news::is_untouched;
use crate::rows::{Rows, Table};
use crate::timers::{LIFT_AGAIN_AFTER, SHARERS_APART, SHARERS_RANKED_WITHIN, SHARERS_TURN};
use crate::{Document, Store};

/// Prepared boards that nobody waits for share a lift.
const BOARDS_PER_LIFT: usize = 32;
/// A liar could otherwise have the device open, and store, any number of made-up boards.
const MAX_UNKNOWN_BOARDS: usize = 64;
/// Further ones ask for their turn together.
const SPREAD_SHARERS: u32 = 4;

#[derive(Default)]
pub(crate) struct Embargoes {
    by_group: Map<GroupId, Lifting>,
    /// Until then a relay's word starts no work for the user again.
    lifted: Map<(GroupId, (UserId, u64)), Time>,
    /// Users that a relay has named before the device had the epoch that brings their group back, or promotes it.
    named_too_soon: Map<GroupId, BTreeSet<UserId>>,
}

#[derive(Default)]
struct Lifting {
    /// By the ids of their wishes.
    owed: BTreeMap<u64, Owed>,
    /// The boards that are prepared for some of them, and in no lift yet.
    prepared: BTreeSet<BoardId>,
    /// Those that a user waits for.
    wanted: BTreeSet<BoardId>,
    unknown_boards: usize,
    /// Users that a relay has named before the device had the epochs that add them.
    named_early: BTreeSet<UserId>,
    turn: Option<Turn>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Owed {
    user: Unlifted,
    /// The add has named the snapshots that the device knew of before this wish. Zero if it was another's.
    named_before: u64,
}

impl Embargoes {
    pub fn load(rows: &Rows<impl Store>) -> Embargoes {
        let mut embargoes = Embargoes::default();
        for ((group, wish), owed) in rows.all::<(GroupId, u64), Owed>(Table::Unlifted) {
            embargoes.by_group.entry(group).or_default().owed.insert(wish, owed);
        }
        embargoes
    }

    pub fn are_in(&self, group: GroupId) -> bool {
        self.by_group.contains_key(&group)
    }

    pub fn is_wanted(&self, board: BoardId) -> bool {
        self.by_group.get(&board.group).is_some_and(|lifting| lifting.wanted.contains(&board))
    }

    pub fn wanted(&self, group: GroupId) -> Vec<BoardId> {
        self.by_group.get(&group).into_iter().flat_map(|lifting| &lifting.wanted).copied().collect()
    }

    pub(super) fn turn(&mut self, group: GroupId) -> Option<&mut Turn> {
        self.by_group.get_mut(&group)?.turn.as_mut()
    }

    pub fn note_prepared(&mut self, board: BoardId) {
        self.by_group.entry(board.group).and_modify(|lifting| _ = lifting.prepared.insert(board));
    }
}

impl<S: Store> Context<S> {
    /// An add may go ahead under an embargo. With `has_rivals`, its commit will show whose turn it is to renew.
    pub(crate) fn foresee_embargo(&mut self, group: GroupId, has_rivals: bool) {
        let turn =
            if has_rivals { Turn::asked_for_in(SHARERS_RANKED_WITHIN, self.now()) } else { Turn::Needless };
        self.embargoes.by_group.entry(group).or_default().turn.get_or_insert(turn);
    }

    /// `rank` counts the embargoes that the same epoch has imposed after this one. The last sharer goes first: it has
    /// read the most, so it needs a snapshot if any of them does.
    pub(crate) fn owe_lift(&mut self, group: GroupId, wish: u64, user: Unlifted, rank: u32) {
        self.owe(group, wish, Owed { user, named_before: wish }, rank);
    }

    fn owe(&mut self, group: GroupId, wish: u64, owed: Owed, rank: u32) {
        let (now, wait) = (
            self.now(),
            SHARERS_TURN * rank.min(1) + SHARERS_APART * rank.saturating_sub(1).min(SPREAD_SHARERS),
        );
        self.rows.put(Table::Unlifted.of(&(group, wish)), &owed);
        let lifting = self.embargoes.by_group.entry(group).or_default();
        lifting.turn.get_or_insert(Turn::asked_for_in(wait, now)).hasten(now + wait);
        lifting.owed.insert(wish, owed);
        self.agenda.touch(Topic::Group(group));
        self.boards_being_shared(group).into_iter().for_each(|id| self.agenda.touch(Topic::Board(id)));
    }

    /// The users whose lifts the device owes.
    pub(crate) fn unlifted_users(&self, group: GroupId) -> OwedLifts {
        let Some(lifting) = self.embargoes.by_group.get(&group) else { return OwedLifts::default() };
        let early = lifting.named_early.iter().map(|user| Unlifted { user: *user, joined: 0, change: None });
        OwedLifts {
            users: lifting.owed.values().map(|owed| owed.user).chain(early).collect(),
            await_keys: self.share_awaits_keys(group),
        }
    }

    pub(super) fn wake_for_embargoes(&mut self) {
        self.embargoes.by_group.keys().for_each(|group| self.agenda.touch(Topic::Group(*group)));
    }

    /// Whether the device owes a lift, and nothing but its own work stands in the way.
    pub(super) fn is_lifting(&self) -> bool {
        (self.embargoes.by_group.iter())
            .any(|(group, lifting)| !lifting.owed.is_empty() && !self.share_awaits_keys(*group))
    }
}

impl<S: Store, D: Document> Device<S, D> {
    /// A user waits for this board. If another admin has added it, the device takes over.
    pub(super) fn handle_lift_wanted(&mut self, board: BoardId, user: UserId) {
        if !self.core.context.config.takes_snapshots || self.core.membership.group(board.group).is_none() {
            return;
        }
        if !self.is_admin_of(board.group) {
            let named = self.core.context.embargoes.named_too_soon.entry(board.group).or_default();
            return named.extend((named.len() < Lift::MAX_USERS).then_some(user));
        }
        let Some(wish) = self.wish_for(board.group, user) else {
            if !self.core.membership.is_current(board.group) {
                let early =
                    &mut self.core.context.embargoes.by_group.entry(board.group).or_default().named_early;
                early.extend((early.len() < Lift::MAX_USERS).then_some(user));
            }
            return;
        };
        let context = &mut self.core.context;
        let is_known = board.is_first()
            || board.key == BoardKey::INDEX
            || Listed::load(&context.rows, board).is_some_and(|listed| listed.is_proven)
            || !is_untouched(&context.rows, board);
        let lifting = context.embargoes.by_group.entry(board.group).or_default();
        if is_known || lifting.unknown_boards < MAX_UNKNOWN_BOARDS {
            lifting.unknown_boards += usize::from(lifting.wanted.insert(board) && !is_known);
            if context.may_share_board(board, wish) {
                context.embargoes.note_prepared(board);
            }
            context.agenda.touch(Topic::Board(board));
            context.agenda.touch(Topic::Group(board.group));
        }
    }

    /// Under which the device prepares the group's boards for the user.
    fn wish_for(&mut self, group: GroupId, user: UserId) -> Option<u64> {
        let (membership, context) = (&mut self.core.membership, &mut self.core.context);
        let mut owed = context.embargoes.by_group.get(&group).into_iter().flat_map(|lifting| &lifting.owed);
        if let Some((wish, _)) = owed.rfind(|(_, owed)| owed.user.user == user) {
            return Some(*wish);
        }
        let (wish, user) = membership.take_over_embargo(context, group, user)?;
        if context.embargoes.lifted.get(&(group, user.name())).is_some_and(|until| context.now() < *until) {
            return None;
        }
        context.owe(group, wish, Owed { user, named_before: 0 }, 0);
        Some(wish)
    }

    fn take_over_when_current(&mut self, group: GroupId) {
        if self.is_admin_of(group) {
            let named = self.core.context.embargoes.named_too_soon.remove(&group).unwrap_or_default();
            named.into_iter().for_each(|user| self.handle_lift_wanted(group.first_board(), user));
        }
        let is_due = self.core.membership.is_current(group) || !self.is_admin_of(group);
        let lifting = self.core.context.embargoes.by_group.get_mut(&group).filter(|_| is_due);
        for user in lifting.map(|lifting| std::mem::take(&mut lifting.named_early)).unwrap_or_default() {
            self.handle_lift_wanted(group.first_board(), user);
            self.core.membership.resume_wishes(group);
        }
    }

    pub(super) fn advance_embargoes(&mut self, group: GroupId) {
        self.take_over_when_current(group);
        let Some(lifting) = self.core.context.embargoes.by_group.get(&group) else { return };
        let (owed, is_admin) = (lifting.owed.clone(), self.is_admin_of(group));
        let mut ready = Vec::new();
        for (wish, owed) in owed {
            let (membership, context) = (&mut self.core.membership, &mut self.core.context);
            if !is_admin || !membership.has_stayed(context, group, owed.user) {
                self.end_lifting(group, wish, owed);
            } else if context.may_share(group, wish) {
                ready.push((wish, owed));
            }
        }
        self.lift_all(group, &ready);
        self.lift_prepared(group);
        let context = &mut self.core.context;
        let lifting = &context.embargoes.by_group[&group];
        if lifting.owed.is_empty() && lifting.named_early.is_empty() && !context.is_sharing_group(group) {
            let turn = context.embargoes.by_group.remove(&group).and_then(|lifting| lifting.turn);
            turn.into_iter().for_each(|turn| context.end_turn_to_renew(group, turn));
        }
    }

    fn lift_all(&mut self, group: GroupId, ready: &[(u64, Owed)]) {
        for some in ready.chunks(Lift::MAX_USERS) {
            let users = Vec::from_iter(some.iter().map(|(_, owed)| owed.user));
            let since = some.iter().map(|(_, owed)| owed.named_before).min().unwrap_or(0);
            let boards = renewed_since(&self.core.context.rows, group, since);
            for lift in Lift::of_all(&Vec::from_iter(users.iter().map(Unlifted::name)), &boards) {
                self.post_lift(group, &lift, &users);
            }
            some.iter().for_each(|(wish, owed)| self.end_lifting(group, *wish, *owed));
        }
    }

    /// Opens what is ready of a space, in case the device does not get to the end.
    fn lift_prepared(&mut self, group: GroupId) {
        let context = &mut self.core.context;
        let lifting = context.embargoes.by_group.get_mut(&group).expect("it is being advanced");
        let is_due =
            lifting.prepared.len() >= BOARDS_PER_LIFT || !lifting.prepared.is_disjoint(&lifting.wanted);
        if lifting.owed.is_empty() || !is_due {
            return;
        }
        let (prepared, owed) = (std::mem::take(&mut lifting.prepared), lifting.owed.clone());
        lifting.wanted.retain(|id| !prepared.contains(id));
        let mut by_wishes: BTreeMap<u64, Vec<(BoardKey, u64)>> = BTreeMap::new();
        for id in prepared {
            by_wishes
                .entry(context.shared_before(id))
                .or_default()
                .push((id.key, records_renewed(&context.rows, id)));
        }
        for (wishes, boards) in by_wishes {
            let users = Vec::from_iter(owed.range(..wishes).map(|(_, owed)| owed.user.name()));
            for (users, boards) in users
                .chunks(Lift::MAX_USERS)
                .flat_map(|it| boards.chunks(Lift::MAX_BOARDS).map(move |b| (it, b)))
            {
                self.post_lift(
                    group,
                    &Lift { users: users.to_vec(), boards: boards.to_vec(), rest: None },
                    &[],
                );
            }
        }
    }

    /// The adds of `awaiting` end only once three relays hold it.
    fn post_lift(&mut self, group: GroupId, lift: &Lift, awaiting: &[Unlifted]) {
        let (core, topic) = (&mut self.core, Topic::Lifts(group));
        let Some(epoch) = core.epoch(group) else { return };
        let stream: StreamId = core.context.new_stream();
        let header = Header { kind: Kind::Mail, epoch, author: core.id, stream, sequence: 0 };
        let record = core.sign(&topic, header, &encode(lift));
        core.membership.post_lift(&mut core.context, group, record, awaiting);
    }

    fn end_lifting(&mut self, group: GroupId, wish: u64, Owed { user, .. }: Owed) {
        let is_abandoned = !self.is_admin_of(group);
        let (now, context) = (self.core.context.now(), &mut self.core.context);
        context.rows.delete(Table::Unlifted.of(&(group, wish)));
        context.embargoes.by_group.entry(group).and_modify(|lifting| _ = lifting.owed.remove(&wish));
        context.embargoes.lifted.retain(|_, until| now < *until);
        // A deletion may be taken back.
        context
            .embargoes
            .lifted
            .extend((!is_abandoned).then_some(((group, user.name()), now + LIFT_AGAIN_AFTER)));
        self.core.membership.resume_wishes(group);
        if let Some(change) = user.change {
            self.core.membership.end_lifting(context, group, change, is_abandoned.then_some(user));
        }
    }
}
