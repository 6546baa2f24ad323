//! Choosing which of a space's boards to [renew](crate::device::renewals) before an add or a link.
//!
//! The device may store thousands, so it cannot open each. It asks for news, and opens only those that it knows to
//! have deleted content, or of which it has not read everything.

use std::time::Duration;

use tessellate_wire::{BoardId, GroupId, Time, Topic};

use super::Device;
use crate::board::has_residue;
use crate::device::backstage::AT_ONCE;
use crate::reading::news::boards_with_news;
use crate::rows::Table;
use crate::timers::SHARED_WITHIN;
use crate::{Document, Store};

pub(super) struct Share {
    /// It serves the wishes before this one.
    wishes: u64,
    began: Time,
    /// The wishes go ahead then. Time that has left a board free of deleted content does not count.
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
        let (wishes, began) = (waiting.end, context.now());
        let mut share = self.spaces.shares.remove(&group).unwrap_or_else(|| {
            self.watch_space(group);
            self.ask_for_news(group);
            Share { wishes, began, until: began + SHARED_WITHIN, boards: None }
        });
        let has_news = self.core.epoch(group).is_none()
            || !self.spaces.lists.is_asking_own(group) && self.spaces.checks.are_done_in(group);
        if share.boards.is_none()
            && (has_news || self.core.context.is_due(topic, share.began + SHARED_WITHIN / 2))
        {
            share.boards = Some(self.boards_to_renew(group));
        }
        let context = &mut self.core.context;
        if let Some(boards) = &mut share.boards {
            // A few at a time, even of open boards, since a confirmer can open no more and is not waited for long.
            let turn = boards.len().saturating_sub(AT_ONCE)..;
            let done =
                Vec::from_iter(boards.extract_if(turn, |id| context.may_share_board(*id, share.wishes - 1)));
            if !done.is_empty() {
                context.agenda.touch(topic);
            }
            let earned: Duration =
                done.iter().filter_map(|id| Some(context.sharing.get(id)?.well_spent)).sum();
            share.until = (share.until + earned).min(context.now() + SHARED_WITHIN);
        }
        if share.boards.as_ref().is_some_and(Vec::is_empty) || context.is_overdue(topic, share.until) {
            context.shared_spaces.entry(group).and_modify(|waiting| waiting.start = share.wishes);
            context.agenda.touch(topic);
            self.core.membership.resume_wishes(group);
        } else {
            self.spaces.shares.insert(group, share);
        }
    }

    fn boards_to_renew(&self, group: GroupId) -> Vec<BoardId> {
        let rows = &self.core.context.rows;
        let (stored, unread) = (rows.boards_in(Table::Residue, group), boards_with_news(rows, group));
        let may_have_residue =
            |id: &BoardId| unread.contains(id) || self.boards.contains_key(id) || has_residue(rows, *id);
        stored.filter(|id| *id == group.index() || !id.is_first() && may_have_residue(id)).collect()
    }
}
