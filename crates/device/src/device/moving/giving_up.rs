//! What becomes of the new group when a detach fails.
//!
//! Colleagues list it before the space names it, so it is deleted only if it has no work or member of its own. They are
//! made viewers before the last look, or one could save an edit while the deletion is on its way.

use tessellate_wire::{BoardId, GroupId};

use super::{Device, Stage, Step};
use crate::context::Standing;
use crate::membership::{Change, Role};
use crate::moves::{Detaching, Job};
use crate::{Document, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// The device cannot make itself a viewer there, so it takes no edits meanwhile.
    #[inline]
    pub(super) fn is_giving_up(&self, group: GroupId) -> bool {
        let mut failed = self.core.context.moves.jobs.values().filter(|job| job.failure.is_some());
        failed.any(|job| job.detaching.as_ref().is_some_and(|it| it.to == Some(group)))
    }

    pub(super) fn step_giving_up(&mut self, old: BoardId, job: &mut Job) -> Step {
        let Some((to, detaching)) = job.detaching.as_mut().and_then(|it| Some((it.to?, it))) else {
            return Step::End;
        };
        if self.take_refusals(detaching).is_none() {
            return Step::Wait;
        }
        match self.core.standing(to) {
            Standing::Writer => {}
            Standing::Creator => return Step::Wait,
            _ => return Step::End,
        }
        // A device that is out of the space cannot tell that nothing names the group.
        let may_be_named = self.core.epoch(old.group).is_none() || self.moved_to(old) == Some(to);
        let new = [to.first_board(), to.index()];
        let boards = Vec::from_iter(new.into_iter().chain((!self.is_purged(old)).then_some(old)));
        if !may_be_named && !self.pin(&mut job.pass, &boards) {
            return Step::Wait;
        }
        let changes = match job.pass.stage {
            _ if may_be_named => Vec::new(),
            Stage::Syncing if !new.iter().all(|id| self.has_answered_syncs(*id)) => return Step::Wait,
            Stage::Syncing => self.changes_to_give_up(old, to, detaching),
            _ => {
                new.into_iter().for_each(|id| self.sync_board(id));
                return Step::To(Stage::Syncing);
            }
        };
        if changes.is_empty() || detaching.count_attempt().is_err() {
            job.failure.iter_mut().for_each(|why| why.0 += &format!("; its unfinished copy stays, as {to}"));
            return Step::End;
        }
        for change in changes {
            detaching.awaited.extend(self.core.membership.change(&mut self.core.context, to, change));
        }
        job.store(&mut self.core.context.rows, old);
        Step::To(Stage::Start)
    }

    fn changes_to_give_up(&mut self, old: BoardId, to: GroupId, detaching: &Detaching) -> Vec<Change> {
        let mut others = self.core.membership.members(&mut self.core.context, to);
        others.retain(|it| it.user != self.user() && !it.is_owner);
        // A backup may give up a detach whose group users have long since made their own.
        let is_shared = others.iter().any(|it| !detaching.members.contains_key(&it.user));
        let is_needed = is_shared || self.holds_own_work(old, to);
        let changes = others.into_iter().filter_map(|it| {
            let role = if is_needed { it.role.max(*detaching.members.get(&it.user)?) } else { Role::Viewer };
            (role != it.role).then_some(Change::SetRole { user: it.user, role })
        });
        let changes = Vec::from_iter(changes);
        if changes.is_empty() && !is_needed { vec![Change::Delete] } else { changes }
    }

    /// Whether the new group has anything that the old board has not.
    fn holds_own_work(&self, old: BoardId, to: GroupId) -> bool {
        let state = |id| self.boards.get(&id).filter(|_| !self.is_purged(id)).and_then(|it| it.state());
        let has_edits = |id| !self.boards[&id].merged_edits().is_empty();
        let has_more = match state(old).zip(state(to.first_board())) {
            Some((from, new)) => from.news_in(&new.encode_with(&[])) != Ok(None),
            None => has_edits(to.first_board()),
        };
        let (copied, files) = (self.catalogue(old), self.catalogue(to.first_board()).noted_attachments());
        let has_file = files.iter().any(|(blob, is_removed)| !is_removed && !copied.has_attachment(blob));
        has_more || has_file || has_edits(to.index()) || self.count_foreign_edits(to.first_board()) > 0
    }
}
