//! Every saved value, file and version survives, unless a user has deleted it. Purging a moved board deletes nothing.

use tessellate_device::membership::{Change, Role, Status};
use tessellate_device::{Error, VersionId};
use tessellate_wire::{BoardId, GroupId};

use super::{Ask, Harm, History, Item, Work, moved_to};
use crate::{Dev, SimDevice, World, ms};

impl History {
    pub(super) fn check_survival(&mut self, world: &mut World) {
        let mut lost = Vec::new();
        for work in self.works.iter().filter(|work| work.saved.is_some()) {
            let harm = match work.item {
                Item::Value { .. } | Item::Erasure { .. } => Harm::LostValue,
                Item::File { .. } => Harm::LostFile,
                Item::Version(_) => Harm::LostVersion,
            };
            if lost.iter().all(|(known, _)| *known != harm) {
                lost.extend(self.find(world, work).err().map(|why| (harm, format!("{why}: {work:?}"))));
            }
        }
        lost.into_iter().for_each(|(harm, what)| self.report(harm, [what]));
    }

    fn find(&self, world: &mut World, work: &Work) -> Result<(), String> {
        let old = work.board;
        let new = moved_to(world, old).map(GroupId::first_board);
        if !world.devices().into_iter().any(|device| world.device(device).is_purged(old)) {
            // A moved board is read-only for some, and so shows them no versions.
            if new.is_none() || !matches!(work.item, Item::Version(_)) {
                self.find_on(world, work, old)?;
            }
            let was_there = self.detaches(old).all(|call| work.is_saved_before(call));
            let mut may_write = |group| writers(world, group).contains(&work.device);
            let carried_to = new.filter(|new| was_there || may_write(old.group) && may_write(new.group));
            return carried_to.map_or(Ok(()), |new| self.find_on(world, work, new));
        }
        // Whoever purges a board that it does not know to be moving means to delete it.
        let mut purges = self.calls.iter().filter(|call| call.ask == Ask::Purge(old) && !call.is_refused());
        if !purges.all(|call| call.follows_move && work.is_saved_before(call)) {
            return Ok(());
        }
        self.find_on(world, work, new.ok_or("its board was purged, and has not moved")?)
    }

    fn find_on(&self, world: &mut World, work: &Work, board: BoardId) -> Result<(), String> {
        let readers = writers(world, board.group);
        let Some(&reader) = readers.iter().rfind(|it| **it != work.device).or(readers.first()) else {
            let is_deleted =
                |it: Dev| world.group(it, board.group).is_some_and(|it| it.status == Status::Deleted);
            let is_lost = world.devices().into_iter().any(is_deleted) && !self.may_be_deleted(board.group);
            return if is_lost {
                Err(format!("nobody has asked to delete {:?}", board.group))
            } else {
                Ok(())
            };
        };
        sync(world, reader, board);
        let is_found = match &work.item {
            Item::Value { key, .. } | Item::Erasure { key, .. } => {
                world.board(reader, board).contains_key(key)
            }
            Item::File { blob, content } => {
                answer(world, reader, |core| core.attachment(board, *blob)).as_deref()
                    == Some(content.as_bytes())
            }
            Item::Version(version) => self.is_version_kept(world, work, board, *version, &readers),
        };
        if is_found { Ok(()) } else { Err(format!("{board:?} lacks this")) }
    }

    /// Only those who were members when it was made can see it, on a new board the detacher and those who inherit.
    fn is_version_kept(
        &self,
        world: &mut World,
        work: &Work,
        board: BoardId,
        id: VersionId,
        writers: &[Dev],
    ) -> bool {
        let mut detaches = Vec::from_iter(self.detaches(work.board));
        detaches.retain(|_| board != work.board);
        let inherits = detaches.iter().all(|call| matches!(call.ask, Ask::Detach(_, Some(Role::Editor))));
        let mut has_it = |device: &Dev| {
            sync(world, *device, board);
            answer(world, *device, |core| core.version(board, id)).is_some()
        };
        if inherits && writers.contains(&work.device) && !self.may_have_lost_seat(work.user) {
            return has_it(&work.device);
        }
        let is_seated =
            |call: &&super::Call| writers.contains(&call.device) && !self.may_have_lost_seat(call.user);
        detaches.is_empty() || !detaches.iter().all(is_seated) || writers.iter().any(has_it)
    }

    fn may_be_deleted(&self, group: GroupId) -> bool {
        let mut asks = self.calls.iter().filter(|call| !call.is_refused()).map(|call| &call.ask);
        asks.any(|ask| [Ask::DeleteAccount, Ask::Change(group, Change::Delete)].contains(ask))
    }
}

fn writers(world: &mut World, group: GroupId) -> Vec<Dev> {
    let mut members = world.members(group);
    members.retain(|member| world.group(*member, group).is_some_and(|info| info.role >= Some(Role::Editor)));
    members
}

fn sync(world: &mut World, device: Dev, board: BoardId) {
    world.open(device, board);
    world.run_until("a board is synced at rest", |world| world.device(device).board_status(board).is_synced);
}

/// `None` if the call fails, or has no answer within a minute.
fn answer<T>(
    world: &mut World,
    device: Dev,
    call: impl Fn(&mut SimDevice) -> Result<Option<T>, Error>,
) -> Option<T> {
    for _ in 0..600 {
        let answer = world.act(device, &call);
        if let Some(answer) =
            answer.inspect_err(|why| world.note(format_args!("{device:?} FAILS {why}"))).ok()?
        {
            return Some(answer);
        }
        world.run_for(ms(100));
    }
    None
}
