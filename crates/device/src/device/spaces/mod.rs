//! Listening to a *space*: a group of which the device uses more than the first board, or shows the list.
//!
//! One subscription to the group stands for all its closed boards. Only open boards have their own.

mod checks;
mod index;
mod list;
mod purge_check;
mod sharing;
mod spelling;
mod trash;

use std::collections::BTreeSet;

use tessellate_wire::news::News;
use tessellate_wire::{BoardId, GroupId, Map, RelaySigned, Set, Shards, Topic};

use self::checks::Checks;
use self::index::Index;
pub use self::index::subdocument_board;
pub(crate) use self::index::{is_listable, is_subdocument};
pub use self::list::BoardInfo;
use super::Device;
use crate::reading::lists::Lists;
use crate::rows::Table;
use crate::{Document, Store};

#[derive(Default)]
pub(super) struct Spaces {
    pub lists: Lists,
    /// The open boards that are not their groups' first.
    open: BTreeSet<BoardId>,
    /// The spaces whose closed boards are watched for news.
    watched: Set<GroupId>,
    checks: Checks,
    indexes: Map<GroupId, Index>,
    shares: Map<GroupId, sharing::Share>,
    /// The app has asked for a list of every group's first board.
    lists_groups: bool,
    /// The groups whose lists have changed in this turn.
    relisted: BTreeSet<GroupId>,
    /// When the device last dated each board by itself.
    dated: Map<BoardId, u64>,
}

impl<S: Store, D: Document> Device<S, D> {
    pub(super) fn watches_group(&self, group: GroupId) -> bool {
        self.core.context.config.watch_closed_boards || self.spaces.watched.contains(&group)
    }

    pub(super) fn make_space(&mut self, group: GroupId) {
        if !self.spaces.lists.is_space(group) {
            let context = &mut self.core.context;
            self.spaces.lists.make_space(&mut context.rows, group);
            let is_watched = self.subscriptions.is_watched(Topic::of_group(group));
            self.subscriptions.set_watched(context, Topic::Group(group), is_watched);
            if context.config.watch_closed_boards {
                self.watch_space(group);
            }
        }
    }

    fn watch_space(&mut self, group: GroupId) {
        self.make_space(group);
        if self.spaces.watched.insert(group) {
            self.resume_checks(group);
            if self.subscriptions.knows_epoch(Topic::Group(group)) {
                self.ask_for_news(group);
            }
        }
    }

    /// Membership needs to hear of the group's epochs, or no longer does.
    pub(super) fn listen_to_group(&mut self, group: GroupId, is_needed: bool) {
        let context = &mut self.core.context;
        self.subscriptions.set_watched(context, Topic::of_group(group), is_needed);
        if self.spaces.lists.is_space(group) {
            self.subscriptions.set_watched(context, Topic::Group(group), is_needed);
        } else if is_needed && Lists::is_stored(&context.rows, group) {
            self.make_space(group);
        }
    }

    /// The question also makes the relay hint at the next edit.
    pub(super) fn ask_for_news(&mut self, group: GroupId) {
        if self.spaces.watched.contains(&group) {
            self.spaces.lists.ask_own(&mut self.core.context, group);
        }
    }

    pub(super) fn handle_news(&mut self, news: &RelaySigned<News>) {
        for id in self.spaces.lists.handle_news(&mut self.core, news) {
            self.check_again(id);
            self.spaces.relisted.insert(id.group);
        }
    }

    /// Call it when any board has been opened or closed.
    pub(super) fn follow_open_boards(&mut self, id: BoardId) {
        let (open, is_open) = (&mut self.spaces.open, self.boards.contains_key(&id));
        if !id.is_first() {
            let has_changed = if is_open { open.insert(id) } else { open.remove(&id) };
            let is_only_one = open.range(id.group.boards()).all(|other| *other == id);
            self.make_space(id.group);
            if has_changed && is_only_one {
                self.subscriptions.set_live(&mut self.core.context, Topic::Group(id.group), is_open);
            }
        }
        if !is_open && self.spaces.watched.contains(&id.group) {
            // The relay has given no hint for an edit that it was sending to the open board.
            self.spaces.lists.handle_hint(&mut self.core.context, id.group);
            self.spaces.checks.queue(id);
        }
        self.note_list_change(id.group);
    }

    pub(super) fn count_open(&self, group: GroupId) -> usize {
        self.spaces.open.range(group.boards()).count()
            + usize::from(self.boards.contains_key(&group.first_board()))
    }

    /// The group's boards that an epoch can concern: the first, those that are open, and those with work to do.
    pub(super) fn active_boards(&self, group: GroupId) -> BTreeSet<BoardId> {
        let mut boards = BTreeSet::from([group.first_board()]);
        if self.spaces.lists.is_space(group) {
            let context = &self.core.context;
            boards.extend(self.spaces.open.range(group.boards()));
            boards.extend(self.ledger_boards().filter(|id| id.group == group));
            boards.extend(context.boards_being_shared(group));
            boards.extend(context.rows.boards_in(Table::Renewals, group));
            boards.extend(self.spaces.checks.running_in(group));
        }
        boards
    }

    /// The group's epoch, or what the relay has said of it, has changed. Returns the active boards.
    pub(super) fn touch_group(&mut self, group: GroupId) -> BTreeSet<BoardId> {
        let is_lifting = self.core.context.embargoes.are_in(group);
        let (boards, agenda) = (self.active_boards(group), &mut self.core.context.agenda);
        boards.iter().for_each(|id| agenda.touch(Topic::Board(*id)));
        if self.spaces.lists.is_space(group) || is_lifting {
            agenda.touch(Topic::Group(group));
        }
        boards
    }

    /// Repeats the subscriptions that were refused for want of a seat.
    pub(super) fn handle_joined(&mut self, group: GroupId) {
        let open = self.spaces.open.range(group.boards()).copied().map(Topic::Board);
        for topic in [Topic::of_group(group), Topic::Group(group)].into_iter().chain(open) {
            if !self.subscriptions.knows_epoch(topic) {
                self.subscriptions.renew(&mut self.core.context, topic);
            }
        }
        if self.spaces.watched.contains(&group) {
            self.resume_checks(group);
        }
    }

    pub(super) fn restart_spaces(&mut self, shards: &Shards) {
        self.spaces.lists.restart(&mut self.core.context, shards);
        self.spaces.checks.restart(shards);
        // No subscription leads to a closed board of a space.
        self.core.context.wake_for_renewals();
        self.wake_for_shares();
    }

    pub(super) fn attend_to_space(&mut self, group: GroupId) {
        self.advance_share(group);
        self.advance_embargoes(group);
        self.spaces.lists.advance(&mut self.core, group, self.spaces.watched.contains(&group));
    }

    /// Its boards must be closed by now.
    pub(super) fn forget_space(&mut self, group: GroupId) {
        let spaces = &mut self.spaces;
        spaces.lists.forget(group);
        spaces.watched.remove(&group);
        spaces.indexes.remove(&group);
        spaces.shares.remove(&group);
        spaces.dated.retain(|id, _| id.group != group);
        self.subscriptions.set_watched(&mut self.core.context, Topic::Group(group), false);
    }
}
