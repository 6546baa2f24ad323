//! Moving a board to a group of its own.
//!
//! Yjs updates merge, and a blob's id does not depend on its board. So a move is *passes*, each of which syncs both
//! boards and brings over what is [left behind](left_behind). The admin's device [makes the group](detaching), and names it in the
//! space once a pass is saved. Every writer that has had the old board makes a pass when it hears of that, and after
//! any edit that it still makes there. A purge of the old board waits for a last one. No relay takes part.

mod blobs;
mod detaching;
mod giving_up;
mod left_behind;

use std::collections::{BTreeSet, VecDeque};

use tessellate_group::{Move, Role};
use tessellate_wire::{BoardId, BoardKey, GroupId, Topic};

use self::blobs::Item;
use super::Device;
use crate::context::{Core, Standing};
use crate::device::spaces::{is_subdocument, subdocument_board};
use crate::document::Luggage;
use crate::membership::{self, Refused, Status};
use crate::moves::Job;
use crate::reading::news::is_untouched;
use crate::rows::Table;
use crate::{Connectivity, Document, Error, Event, Store};

/// Each pass has two boards in memory.
const OPEN_AT_ONCE: usize = 8;

/// It takes the board first, and then each of its subdocuments.
#[derive(Default)]
pub(crate) struct Pass {
    stage: Stage,
    /// The guid of the subdocument whose turn it is.
    part: Option<String>,
    later_parts: BTreeSet<String>,
    earlier_parts: BTreeSet<String>,
    /// What it has uploaded since the boards were last compared.
    sent: Vec<Luggage>,
    pinned: Vec<BoardId>,
}

#[derive(Default)]
enum Stage {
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

    /// The space whose members this group inherits, if the device is in that.
    pub fn followed_space(&self, group: GroupId) -> Option<GroupId> {
        self.core.context.moves.space_followed_by(group)
    }

    /// The boards that this device is detaching, or whose last edits it has yet to take to their new groups.
    pub fn moving_boards(&self) -> impl Iterator<Item = BoardId> {
        self.core.context.moves.jobs.keys().copied()
    }

    /// Whether there are any in the group that it can get on with. A pass needs a majority.
    pub fn is_moving_in(&self, group: GroupId) -> bool {
        self.moving_boards().any(|id| id.group == group)
            && !matches!(self.connectivity(), Connectivity::CutOff { .. })
    }

    pub(super) fn is_moving(&self, id: BoardId) -> bool {
        self.core.context.moves.jobs.contains_key(&id)
    }

    /// Whether the board has moved, and its new group is not known to be deleted.
    pub(super) fn has_living_copy(&self, id: BoardId) -> bool {
        let is_deleted = |to| self.core.membership.group(to).is_some_and(|it| it.status == Status::Deleted);
        !self.is_purged(id) && self.moved_to(id).is_some_and(|to| !is_deleted(to))
    }

    /// For one that begins after this call, and fails unless it leaves nothing behind.
    pub(super) fn ask_for_last_pass(&mut self, id: BoardId) {
        let context = &mut self.core.context;
        context.moves.failures.remove(&id);
        context.moves.carry(&mut context.rows, id);
        let job = context.moves.jobs.get_mut(&id).expect("it has just been made");
        job.is_asked_for = true;
        if matches!(job.pass.stage, Stage::Syncing) {
            job.pass.stage = Stage::Start;
        }
    }

    /// Call it when that has ended.
    pub(super) fn check_last_pass(&self, id: BoardId) -> Result<(), Error> {
        match self.core.context.moves.failures.get(&id) {
            Some(Error::Moved(_)) => Err(detaching::invalid("this user must be able to write there")),
            failure => failure.cloned().map_or(Ok(()), Err),
        }
    }

    /// A moved board takes edits only from a device that can take them along.
    #[inline]
    pub(super) fn check_unmoved(&self, id: BoardId) -> Result<(), Error> {
        if self.is_giving_up(id.group) {
            return Err(Error::ReadOnly);
        }
        let Some(Move { to, inherit, .. }) = self.core.context.moves.of(id) else { return Ok(()) };
        let may_join = || {
            let inherits = inherit == Some(Role::Editor) || inherit.is_some() && self.is_admin_of(id.group);
            inherits && (self.is_moving(id) || self.core.membership.awaits_seat(to))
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
        } else if is_subdocument(id.key) && context.moves.has_any_in(id.group) {
            let outers: Option<BTreeSet<BoardKey>> = context.rows.get(&Table::Outers.of_board(id));
            for outer in outers.into_iter().flatten().map(|key| BoardId { key, ..id }) {
                if context.moves.of(outer).is_some() && !context.purged.contains(outer) {
                    context.moves.carry(&mut context.rows, outer);
                }
            }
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
        self.wake_parked_moves();
        let ids = Vec::from_iter(self.moving_boards());
        ids.into_iter().fold(false, |has_worked, id| self.advance_move(id) | has_worked)
    }

    fn wake_parked_moves(&mut self) {
        let (moves, stamp) = (&mut self.core.context.moves, self.core.membership.groups_stamp());
        if moves.parked.is_empty() || moves.parked_at.replace(stamp) == Some(stamp) {
            return;
        }
        let parked = self.core.context.moves.parked.iter().copied();
        for id in Vec::from_iter(parked.filter(|id| !self.awaits_right(*id))) {
            let context = &mut self.core.context;
            context.moves.carry(&mut context.rows, id);
        }
    }

    /// Whether a pass would become possible if the device were given the right to write.
    fn awaits_right(&self, old: BoardId) -> bool {
        let may_write = |group| self.core.standing(group) == Standing::Writer;
        !self.is_purged(old) && self.moved_to(old).is_some_and(|to| !(may_write(old.group) && may_write(to)))
    }

    fn advance_move(&mut self, old: BoardId) -> bool {
        let mut job = std::mem::take(self.core.context.moves.jobs.get_mut(&old).expect("it is listed"));
        let step = match job.failure {
            Some(_) => self.step_giving_up(old, &mut job),
            None => {
                self.step_move(old, &mut job).unwrap_or_else(|error| self.fail_move(old, &mut job, error))
            }
        };
        let has_worked = !matches!(step, Step::Wait);
        if matches!(step, Step::End | Step::To(Stage::Saving)) {
            self.unpin(&mut job.pass);
        }
        match step {
            Step::To(stage) => job.pass.stage = stage,
            Step::Wait => {}
            Step::End => {
                self.end_move(old, job);
                return true;
            }
        }
        let jobs = &mut self.core.context.moves.jobs;
        job.needs_another_pass |= jobs[&old].needs_another_pass;
        jobs.insert(old, job);
        has_worked
    }

    fn fail_move(&mut self, old: BoardId, job: &mut Job, error: Error) -> Step {
        job.failure = Some(Refused(error.to_string()));
        self.core.context.moves.failures.insert(old, error);
        let Some(detaching) = &mut job.detaching else { return Step::End };
        detaching.attempts = 0;
        self.unpin(&mut job.pass);
        job.store(&mut self.core.context.rows, old);
        Step::To(Stage::Start)
    }

    fn end_move(&mut self, old: BoardId, job: Job) {
        let is_parked = job.failure.is_some() && self.awaits_right(old);
        // A purge reports how its own pass has failed, and a board that is gone needs none.
        let is_unheard = job.detaching.is_some() || !(job.is_asked_for || is_parked || self.is_purged(old));
        let Core { membership, context, .. } = &mut self.core;
        let unlisted = || (job.failure.is_some() && is_unheard).then(|| membership.list_move(context, old));
        if let Some(change) = job.change.or_else(unlisted) {
            membership.end_move(context, old.group, change, job.failure.clone().map_or(Ok(()), Err));
        }
        match job.failure {
            Some(why) => {
                _ = context.moves.failures.entry(old).or_insert(membership::Error::Refused(why).into())
            }
            None if job.follows_lost_detach => {}
            None => _ = context.moves.failures.remove(&old),
        }
        context.moves.jobs.remove(&old);
        match is_parked {
            true => context.moves.park(&mut context.rows, old),
            false => context.rows.delete(Table::Moving.of_board(old)),
        }
        // Its passes went to a group that the space has not named.
        if job.detaching.is_some() && !is_parked && self.has_living_copy(old) {
            let context = &mut self.core.context;
            context.moves.carry(&mut context.rows, old);
            context.moves.jobs.get_mut(&old).expect("it has just been made").follows_lost_detach = true;
        }
        if self.check_unmoved(old).is_err() {
            // An open board is no longer writable.
            self.core.context.moves.untold.push(old);
        }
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
        if matches!(job.pass.stage, Stage::Start)
            && job.pass.part.is_none()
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
            Some((to, Standing::Unknown)) if matches!(job.pass.stage, Stage::Start) => {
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
        self.step_pass(old, to, job)
    }

    /// The device may write on both boards. `to` is `None` until it has made the new group.
    fn step_pass(&mut self, old: BoardId, to: Option<GroupId>, job: &mut Job) -> Result<Step, Error> {
        let boards = match (&job.pass.part, to) {
            (Some(guid), Some(to)) => Vec::from([old.group, to].map(|group| subdocument_board(group, guid))),
            _ => Vec::from_iter([old].into_iter().chain(to.map(GroupId::first_board))),
        };
        if boards.iter().any(|id| self.is_purged(*id)) {
            return self.end_part(old, job);
        } else if !matches!(job.pass.stage, Stage::Saving) && !self.pin(&mut job.pass, &boards) {
            return Ok(Step::Wait);
        }
        // Only a key shows that members have made the epoch which names the move, and not relays.
        let has_key =
            self.core.epoch(old.group).is_some_and(|it| self.core.content_key(old.group, it).is_some());
        match (&mut job.pass.stage, &boards[..]) {
            (Stage::Start | Stage::Joining, _) => {
                boards.iter().for_each(|id| self.sync_board(*id));
                Ok(Step::To(Stage::Syncing))
            }
            (Stage::Syncing, _) if !has_key || !boards.iter().all(|id| self.has_answered_syncs(*id)) => {
                Ok(Step::Wait)
            }
            (Stage::Syncing, _) => {
                // Whoever has left the space must be out of the new group before it gets what was written since.
                if self.prepare_group(old, job)? {
                    return Ok(Step::To(Stage::Start));
                }
                self.begin_copying([boards[0], boards[1]], job)
            }
            (Stage::Copying(items), &[from, new]) => self.copy_blobs([from, new], items, &mut job.pass.sent),
            (_, &[_, new]) if self.work_on(new).unsaved_work() > 0 => Ok(Step::Wait),
            (_, &[_, new])
                if self.work_on(new).has_refused_work()
                    && (job.is_asked_for || !job.pass.sent.is_empty()) =>
            {
                Err(Error::HoldsWork)
            }
            _ if !job.pass.sent.is_empty() => Ok(Step::To(Stage::Start)),
            _ => self.end_part(old, job),
        }
    }

    fn begin_copying(&mut self, pair: [BoardId; 2], job: &mut Job) -> Result<Step, Error> {
        if !self.note_arrivals(pair[1], &mut job.pass.sent)? {
            return Ok(Step::Wait);
        }
        let left = self.left_behind(pair, job.is_asked_for)?;
        let Pass { part, later_parts, earlier_parts, .. } = &mut job.pass;
        earlier_parts.extend(part.clone());
        later_parts.extend(left.subdocuments.iter().filter(|guid| !earlier_parts.contains(*guid)).cloned());
        job.needs_another_pass &= part.is_some();
        Ok(Step::To(Stage::Copying(self.bring_over(pair, left)?)))
    }

    fn end_part(&mut self, old: BoardId, job: &mut Job) -> Result<Step, Error> {
        self.unpin(&mut job.pass);
        job.pass.sent.clear();
        job.pass.part = job.pass.later_parts.pop_first();
        if job.pass.part.is_some() {
            return Ok(Step::To(Stage::Start));
        }
        job.pass.earlier_parts.clear();
        if job.needs_another_pass { Ok(Step::To(Stage::Start)) } else { self.finish_detaching(old, job) }
    }

    /// Keeps the boards open. Returns whether they are.
    fn pin(&mut self, pass: &mut Pass, boards: &[BoardId]) -> bool {
        let open = &mut self.core.context.moves.open;
        if pass.pinned.is_empty() && open.len() >= OPEN_AT_ONCE {
            return false;
        }
        open.extend(boards);
        for id in boards {
            if !pass.pinned.contains(id) {
                pass.pinned.push(*id);
            }
            if !self.boards.contains_key(id) {
                self.open_if_needed(*id);
            }
        }
        boards.iter().all(|id| self.boards.contains_key(id))
    }

    fn unpin(&mut self, pass: &mut Pass) {
        for id in pass.pinned.drain(..) {
            self.core.context.moves.open.remove(&id);
            self.core.context.agenda.touch(Topic::Board(id));
        }
    }
}
