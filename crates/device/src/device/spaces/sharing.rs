//! Choosing which of a space's boards to [renew](crate::device::renewals) before an add or a link.
//!
//! The device may store thousands, so it cannot open each. It asks for news, and opens only those that it knows to
//! have deleted content, or of which it has not read everything. Any group may have boards that the device has never
//! heard of, so it always asks.

use std::collections::BTreeSet;
use std::time::Duration;

use tessellate_wire::{BoardId, GroupId, Time, Topic};

use super::Device;
use crate::board::{can_present, has_exposed_residue, has_residue};
use crate::context::Standing;
use crate::device::backstage::{AT_ONCE, HURRIED_AT_ONCE};
use crate::reading::listed::Listed;
use crate::reading::lists::Lists;
use crate::reading::news::{is_read_through, is_untouched, touched_boards};
use crate::rows::Table;
use crate::timers::SHARED_WITHIN;
use crate::{Document, Store};

pub(super) struct Share {
    /// It serves the wishes before this one.
    wishes: u64,
    /// No confirmation is awaited after this. Time that has left a board free of deleted content does not count.
    until: Time,
    /// `None` until the news are in.
    boards: Option<Vec<BoardId>>,
}

impl<S: Store, D: Document> Device<S, D> {
    pub(super) fn advance_share(&mut self, group: GroupId) {
        let (topic, context) = (Topic::Group(group), &self.core.context);
        let waiting = context.shared_spaces.get(&group).filter(|wishes| !wishes.is_empty());
        // The change could not leave either. The next session leads back here.
        let Some(waiting) = waiting.filter(|_| context.link.relay().is_some()) else { return };
        let (wishes, until) = (waiting.end, context.now() + SHARED_WITHIN);
        let mut share = self.spaces.shares.remove(&group).unwrap_or_else(|| {
            self.list_for_share(group);
            Share { wishes, until, boards: None }
        });
        if self.core.standing(group) != Standing::Writer {
            share.boards = Some(Vec::new());
        } else if share.boards.is_none() && self.is_listed_for_share(group) {
            (share.boards, share.until) = (Some(self.boards_to_renew(group)), until);
        }
        let context = &mut self.core.context;
        if let Some(boards) = &mut share.boards {
            let is_hurried = context.is_overdue(topic, share.until);
            // A few at a time, even of open boards, since a confirmer can open no more and is not waited for long.
            let is_quick = is_hurried || self.core.membership.is_on_sixth_rules(context, group);
            let turn = boards.len().saturating_sub(if is_quick { HURRIED_AT_ONCE } else { AT_ONCE })..;
            let is_done = |id: &mut BoardId| context.may_share_board(*id, share.wishes - 1);
            let done = Vec::from_iter(boards.extract_if(turn, is_done));
            if !done.is_empty() {
                context.agenda.touch(topic);
            }
            let earned =
                Vec::from_iter(done.iter().filter_map(|id| Some(context.sharing.get(id)?.well_spent)));
            if is_hurried {
                let wanted = context.embargoes.wanted(group);
                boards
                    .iter()
                    .rev()
                    .take(HURRIED_AT_ONCE)
                    .chain(&wanted)
                    .for_each(|id| context.hurry_sharing(*id));
            } else if can_present(context) && earned.contains(&Duration::ZERO) {
                share.until = Time(0);
            } else {
                share.until = (share.until + earned.iter().sum()).min(context.now() + SHARED_WITHIN);
            }
        }
        if share.boards.as_ref().is_some_and(Vec::is_empty) {
            context.shared_spaces.entry(group).and_modify(|waiting| waiting.start = share.wishes);
            context.agenda.touch(topic);
            self.core.membership.resume_wishes(group);
        } else {
            self.spaces.shares.insert(group, share);
        }
    }

    pub(super) fn wake_for_shares(&mut self) {
        let context = &mut self.core.context;
        let waiting = context.shared_spaces.iter().filter(|(_, wishes)| !wishes.is_empty());
        waiting.for_each(|(group, _)| context.agenda.touch(Topic::Group(*group)));
    }

    fn list_for_share(&mut self, group: GroupId) {
        if Lists::is_stored(&self.core.context.rows, group) {
            self.watch_space(group);
        }
        self.spaces.checks.forget_disproofs(group);
        self.spaces.lists.ask_own(&mut self.core.context, group);
        self.spaces.lists.ask_all_others(&mut self.core.context, group);
    }

    /// Returns whether the device knows which boards there are, and which of them have news.
    fn is_listed_for_share(&mut self, group: GroupId) -> bool {
        if self.spaces.lists.is_asking(group) || !self.spaces.checks.are_done_in(group) {
            return false;
        }
        let lists = &self.spaces.lists;
        if lists.has_unexplored_boards(group)
            || lists.is_space(group) && !self.spaces.watched.contains(&group)
        {
            self.watch_space(group);
            self.list_for_share(group);
            return false;
        }
        let mut further = Listed::of_group(&self.core.context.rows, group);
        further.retain(|(id, listed)| !listed.is_proven && is_untouched(&self.core.context.rows, *id));
        further.into_iter().for_each(|(id, _)| self.seek_proof(id));
        self.spaces.checks.are_done_in(group)
    }

    /// A newcomer is likeliest to open the last of them, which are prepared first.
    fn boards_to_renew(&self, group: GroupId) -> Vec<BoardId> {
        if !self.spaces.lists.is_space(group) {
            return Vec::new();
        }
        let rows = &self.core.context.rows;
        let stored = BTreeSet::from_iter(rows.boards_in(Table::Residue, group));
        let may_have_residue = |id: &BoardId| {
            let is_as_shared =
                || Listed::load(rows, *id).is_some_and(|it| it.shared_after == Some(it.listings));
            self.boards.contains_key(id)
                || has_exposed_residue(rows, *id)
                || (has_residue(rows, *id) || !is_read_through(rows, *id)) && !is_as_shared()
        };
        let proven = Listed::of_group(rows, group).into_iter().filter(|(_, listed)| listed.is_proven);
        let mut all = touched_boards(rows, group);
        all.extend(proven.map(|(id, _)| id).chain(stored.iter().copied()).chain([group.index()]));
        all.retain(|id| *id == group.index() || !stored.contains(id) || may_have_residue(id));
        let mut all = Vec::from_iter(all.into_iter().filter(|id| !id.is_first()));
        all.sort_by_cached_key(|id| {
            (*id == group.index(), Listed::load(rows, *id).map(|it| it.edited_unix_s))
        });
        all
    }
}
