//! Moving a board to a group of its own.
//!
//! Yjs updates merge, and a blob's id does not depend on its board. So a move is *passes*, each of which syncs both
//! boards and brings over what the new one lacks. The admin's device [makes the group](detaching), and names it in the
//! space once a pass is saved. Every writer that has had the old board makes a pass when it hears of that, and after
//! any edit that it still makes there. Nothing is erased, and no relay takes part.

mod blobs;
mod detaching;

use std::collections::VecDeque;

use tessellate_group::{Move, Role};
use tessellate_wire::{BoardId, GroupId, Topic};

use self::blobs::Item;
use super::Device;
use crate::context::{Core, Standing};
use crate::moves::Job;
use crate::reading::news::is_untouched;
use crate::rows::Table;
use crate::{BoardStatus, Document, Error, Event, Store};

/// Each pass has two boards in memory.
const OPEN_AT_ONCE: usize = 8;

#[derive(Default)]
pub(crate) enum Stage {
    #[default]
    Start,
    /// The device looks for its seat in the new group.
    Joining,
    Syncing,
    Copying(VecDeque<Item>),
    Saving,
}

enum Step {
    Wait,
    To(Stage),
    End,
}

impl<S: Store, D: Document> Device<S, D> {
    /// The group whose first board this one has become, as far as the device knows.
    pub fn moved_to(&self, id: BoardId) -> Option<GroupId> {
        self.core.context.moves.of(id).map(|it| it.to)
    }

    /// The boards that this device is detaching, or whose last edits it has yet to take to their new groups.
    pub fn moving_boards(&self) -> impl Iterator<Item = BoardId> {
        self.core.context.moves.jobs.keys().copied()
    }

    /// A moved board takes edits only from a device that can take them along.
    #[inline]
    pub(super) fn check_unmoved(&self, id: BoardId) -> Result<(), Error> {
        let Some(Move { to, inherit, .. }) = self.core.context.moves.of(id) else { return Ok(()) };
        let may_join = || {
            let inherits = inherit == Some(Role::Editor) || inherit.is_some() && self.is_admin_of(id.group);
            inherits
                && (self.core.context.moves.jobs.contains_key(&id) || self.core.membership.awaits_seat(to))
        };
        match self.core.standing(to) {
            Standing::Writer => Ok(()),
            Standing::Unknown if may_join() => Ok(()),
            _ => Err(Error::Moved(to)),
        }
    }

    #[inline]
    pub(super) fn carry_if_moved(&mut self, id: BoardId) {
        let context = &mut self.core.context;
        if context.moves.of(id).is_some() {
            context.moves.carry(&mut context.rows, id);
        }
    }

    /// Returns whether there was anything to do.
    pub(super) fn tend_moves(&mut self) -> bool {
        for board in std::mem::take(&mut self.core.context.moves.untold) {
            self.note_list_change(board.group);
            if let Some(to) = self.moved_to(board).filter(|_| self.shown_board(board).is_some()) {
                self.core.context.emit(Event::Moved { board, to });
            }
        }
        let ids = Vec::from_iter(self.moving_boards());
        ids.into_iter().fold(false, |has_worked, id| self.advance_move(id) | has_worked)
    }

    fn advance_move(&mut self, old: BoardId) -> bool {
        let mut job = std::mem::take(self.core.context.moves.jobs.get_mut(&old).expect("it is listed"));
        let step = self.step_move(old, &mut job);
        let to = job.detaching.as_ref().map_or(self.moved_to(old), |it| it.to);
        let is_over = matches!(step, Ok(Step::End) | Err(_));
        if is_over || matches!(step, Ok(Step::To(Stage::Saving))) {
            [old].into_iter().chain(to.map(GroupId::first_board)).for_each(|id| self.unpin(id));
        }
        let has_worked = !matches!(step, Ok(Step::Wait));
        match step {
            Ok(Step::To(stage)) => job.stage = stage,
            Ok(Step::Wait | Step::End) => {}
            Err(error) => {
                job.detaching.iter().for_each(|detaching| self.give_up_detaching(old, detaching));
                self.core.context.moves.failures.insert(old, error);
            }
        }
        let context = &mut self.core.context;
        if is_over {
            context.moves.jobs.remove(&old);
            context.rows.delete(Table::Moving.of_board(old));
            if self.check_unmoved(old).is_err() {
                // An open board is no longer writable.
                self.core.context.moves.untold.push(old);
            }
        } else {
            job.needs_another_pass |= context.moves.jobs[&old].needs_another_pass;
            context.moves.jobs.insert(old, job);
        }
        has_worked
    }

    fn step_move(&mut self, old: BoardId, job: &mut Job) -> Result<Step, Error> {
        if let Some(step) = self.review_detaching(old, job)? {
            return Ok(step);
        }
        match self.core.standing_on(old) {
            _ if self.is_purged(old) => return Err(Error::Purged),
            Standing::Writer => {}
            Standing::Creator | Standing::Unknown if self.core.membership.group(old.group).is_some() => {
                return Ok(Step::Wait);
            }
            Standing::Reader => return Err(Error::ReadOnly),
            _ => return Err(Error::NotMember),
        }
        let to = job.detaching.as_ref().map_or(self.moved_to(old), |it| it.to);
        let is_idle = || is_untouched(&self.core.context.rows, old) && !self.work_on(old).has_work();
        if matches!(job.stage, Stage::Start)
            && !job.is_asked_for
            && !self.boards.contains_key(&old)
            && is_idle()
        {
            return Ok(Step::End);
        }
        match to.map(|to| (to, self.core.standing(to))) {
            None if job.detaching.is_none() => return Ok(Step::End),
            None => {}
            Some((to, Standing::Writer)) => {
                let Core { membership, context, .. } = &mut self.core;
                if job.detaching.is_none() && !membership.has_adopted(context, to, old) {
                    return Err(Error::Moved(to));
                }
            }
            Some((to, Standing::Unknown)) if matches!(job.stage, Stage::Start) => {
                self.core.membership.sync(&mut self.core.context, to);
                return Ok(Step::To(Stage::Joining));
            }
            Some((to, Standing::Unknown | Standing::Creator)) if !self.is_uninvited(to.first_board()) => {
                return Ok(Step::Wait);
            }
            // Its edits stay on the old board.
            Some((to, _)) if job.detaching.is_none() => return Err(Error::Moved(to)),
            Some(_) => return Err(Error::NotMember),
        }
        let boards = Vec::from_iter([old].into_iter().chain(to.map(GroupId::first_board)));
        if !matches!(job.stage, Stage::Saving) && !self.pin(&boards) {
            return Ok(Step::Wait);
        }
        // Only a key shows that members have made the epoch which names the move, and not relays.
        let has_key =
            self.core.epoch(old.group).is_some_and(|it| self.core.content_key(old.group, it).is_some());
        let is_synced = |id| self.boards[id].status(BoardStatus::default()).is_synced;
        match (&mut job.stage, &boards[..]) {
            (Stage::Start | Stage::Joining, _) => {
                boards.iter().for_each(|id| self.sync_board(*id));
                Ok(Step::To(Stage::Syncing))
            }
            (Stage::Syncing, _) if !has_key || !boards.iter().all(is_synced) => Ok(Step::Wait),
            (Stage::Syncing, _) => {
                // Whoever has left the space must be out of the new group before it gets what was written since.
                if self.prepare_group(old, job)? {
                    return Ok(Step::To(Stage::Start));
                }
                let pair = [old, boards[1]];
                self.copy_content(pair)?;
                job.needs_another_pass = false;
                Ok(Step::To(Stage::Copying(self.blobs_to_copy(pair, job.detaching.is_some())?)))
            }
            (Stage::Copying(items), &[_, new]) => {
                let (step, has_copied) = self.copy_blobs([old, new], items)?;
                job.needs_another_pass |= has_copied;
                Ok(step)
            }
            (_, &[_, new]) if self.work_on(new).unsaved_work() > 0 => Ok(Step::Wait),
            _ if job.needs_another_pass => Ok(Step::To(Stage::Start)),
            _ => self.finish_detaching(old, job),
        }
    }

    fn copy_content(&mut self, [old, new]: [BoardId; 2]) -> Result<(), Error> {
        let [from, to] = [old, new].map(|id| self.boards[&id].state());
        let Some((from, to)) = from.zip(to) else { return Ok(()) };
        if let Some(news) = to.news_in(&from.encode_with(&[]))? {
            self.take_edit(new, news.into(), false);
        }
        Ok(())
    }

    /// Keeps the boards open. Returns whether they are.
    fn pin(&mut self, boards: &[BoardId]) -> bool {
        let open = &mut self.core.context.moves.open;
        if !open.contains(&boards[0]) && open.len() >= OPEN_AT_ONCE {
            return false;
        }
        open.extend(boards);
        for id in boards {
            if !self.boards.contains_key(id) {
                self.open_if_needed(*id);
            }
        }
        boards.iter().all(|id| self.boards.contains_key(id))
    }

    fn unpin(&mut self, id: BoardId) {
        if self.core.context.moves.open.remove(&id) {
            self.core.context.agenda.touch(Topic::Board(id));
        }
    }
}
