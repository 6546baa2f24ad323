//! Making calls as a user does, and noting what becomes of them.

use std::time::Duration;

use tessellate_device::membership::Role;
use tessellate_device::{EditState, Event};
use tessellate_wire::{BoardId, GroupId, Map};

use super::{Ask, Call, End, History, Item, Rosters, Tick, Work, value_of};
use crate::{Dev, World, ms};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const ERASED: &str = "erased";

impl History {
    /// The space must be at rest.
    pub fn begin(world: &mut World, space: GroupId) -> History {
        History {
            space,
            first_roles: Rosters::read(world).roles_in(space),
            recovery_keys: Map::default(),
            calls: Vec::new(),
            works: Vec::new(),
            backups: Vec::new(),
            ticks: 0,
            troubled_from: None,
            is_in_outage: false,
            findings: Vec::new(),
        }
    }

    /// Returns whether the device has taken the request.
    pub fn ask(&mut self, world: &mut World, device: Dev, ask: Ask) -> bool {
        world.note(format_args!("{device:?} CALLS {ask:?}"));
        let (user, scope) = (world.user(device), self.scope_of(world, device, &ask));
        let core = world.device(device);
        let follows_move = matches!(ask, Ask::Purge(board)
            if core.moved_to(board).is_some() || core.moving_boards().any(|moving| moving == board));
        let taken = match ask.clone() {
            Ask::Change(group, change) => world.try_change(device, group, change).ok().map(Some),
            Ask::Offboard { user, successor } => world
                .act(device, |core| core.with_membership(|it, host| it.offboard(host, user, successor)))
                .ok()
                .map(Some),
            Ask::DeleteAccount => world.delete_account(device, &self.recovery_keys[&user]).ok().map(Some),
            Ask::Detach(board, inherit) => world.detach(device, board, inherit).ok().map(|()| None),
            Ask::Purge(board) => world.purge(device, &[board]).ok().map(Some),
        };
        let Some(change) = taken else { return false };
        let info = change.and_then(|change| world.device(device).membership().change_info(change));
        let (change, at) =
            (info.map(|info| info.asked.clone()).zip(change).map(|it| (it.1, it.0)), self.tick());
        self.calls.push(Call { device, user, ask, at, change, end: None, scope, follows_move });
        true
    }

    /// Sets a new key to a value that nothing else has.
    pub fn write(&mut self, world: &mut World, device: Dev, board: BoardId) {
        let (key, edit) = (format!("key {}", self.works.len()), world.checks.edits.made.len());
        world.open(device, board);
        if world.try_set(device, board, &key, &value_of(&key)).is_ok() {
            self.note_work(world, device, board, Item::Value { key, edit });
        }
    }

    /// Overwrites the newest value that the device shows.
    pub fn erase(&mut self, world: &mut World, device: Dev, board: BoardId) {
        world.open(device, board);
        let (shown, edit) = (world.board(device, board), world.checks.edits.made.len());
        let newest = self.works.iter().rev().find_map(|work| match &work.item {
            Item::Value { key, .. } if work.board == board && shown.get(key) == Some(&value_of(key)) => {
                Some(key)
            }
            _ => None,
        });
        if let Some(key) = newest.cloned().filter(|key| world.try_set(device, board, key, ERASED).is_ok()) {
            self.note_work(world, device, board, Item::Erasure { key, edit });
        }
    }

    pub fn attach(&mut self, world: &mut World, device: Dev, board: BoardId) {
        let content = value_of(&format!("file {}", self.works.len()));
        world.open(device, board);
        if let Ok(blob) = world.act(device, |core| core.add_attachment(board, content.as_bytes())) {
            self.note_work(world, device, board, Item::File { blob, content });
        }
    }

    /// Does nothing unless the board is synced.
    pub fn save_version(&mut self, world: &mut World, device: Dev, board: BoardId) {
        world.open(device, board);
        if let Ok(Some(version)) = world.act(device, |core| core.save_version(board, crate::PLAINTEXT)) {
            self.note_work(world, device, board, Item::Version(version));
        }
    }

    /// Takes a backup, which [`History::check`] starts. Its last call has just had the time to reach the disk.
    pub fn back_up(&mut self, world: &mut World, device: Dev) {
        self.pass(world, ms(50));
        if world.is_awake(device) && !world.device(device).store().has_unsynced_writes() {
            let changes = world.device(device).membership().changes();
            let waiting = changes.filter(|info| info.outcome.is_none()).map(|info| info.id).collect();
            world.note(format_args!("{device:?} is BACKED UP while {waiting:?} wait"));
            self.backups.push((world.back_up(device), waiting));
        }
    }

    /// From here on, relays have faults.
    pub fn note_trouble(&mut self) {
        let now = self.tick();
        self.troubled_from.get_or_insert(now);
    }

    /// Whether three relays are of no use, while every device reaches the two others, and those are sound.
    pub fn note_outage(&mut self, is_in_outage: bool) {
        self.note_trouble();
        self.is_in_outage = is_in_outage;
    }

    pub fn pass(&mut self, world: &mut World, span: Duration) {
        let end = world.now() + span;
        while world.now() < end {
            world.run_for(LOOK_EVERY.min(end - world.now()));
            self.observe(world);
        }
    }

    pub(super) fn observe(&mut self, world: &mut World) {
        let now = self.tick();
        let running =
            world.devices().into_iter().filter(|device| world.is_awake(*device)).collect::<Vec<_>>();
        for call in self.calls.iter_mut().filter(|it| it.end.is_none() && running.contains(&it.device)) {
            let Some((change, asked)) = &call.change else { continue };
            match world.device(call.device).membership().change_info(*change).filter(|it| it.asked == *asked)
            {
                Some(info) => {
                    let end = |outcome: &Result<_, _>| {
                        if outcome.is_ok() { End::Done(now) } else { End::Refused(now) }
                    };
                    call.end = info.outcome.as_ref().map(end);
                }
                None => call.change = None,
            }
        }
        for call in 0..self.calls.len() {
            if self.calls[call].end == Some(End::Done(now)) {
                self.check_removal_at_its_end(world, call);
            }
        }
        for work in self.works.iter_mut().filter(|it| it.saved.is_none() && running.contains(&it.device)) {
            let (device, board) = (work.device, work.board);
            let is_saved = match work.item {
                Item::Value { edit, .. } | Item::Erasure { edit, .. } => {
                    world.checks.edits.made[edit].state == Some(EditState::Saved)
                }
                Item::File { blob, .. } => {
                    world.events(device).contains(&Event::AttachmentSaved { board, blob })
                }
                Item::Version(version) => {
                    world.device(device).document(board).is_some()
                        && world.act(device, |core| core.is_version_saved(board, version)) == Ok(true)
                }
            };
            work.saved = is_saved.then(|| (now, world.now()));
        }
    }

    fn scope_of(&self, world: &World, device: Dev, ask: &Ask) -> Vec<GroupId> {
        let core = world.device(device);
        match *ask {
            Ask::Change(group, _) => {
                let follower = |call: &Call| match call.ask {
                    Ask::Detach(board, Some(_))
                        if board.group == group && self.is_always_inherited(board) =>
                    {
                        core.moved_to(board).filter(|to| world.group(device, *to).is_some_and(is_admin))
                    }
                    _ => None,
                };
                self.calls.iter().filter_map(follower).chain([group]).collect()
            }
            Ask::Offboard { .. } => {
                let owned = core.membership().groups().filter(|info| info.owner == Some(core.user()));
                owned.map(|info| info.group).collect()
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn is_always_inherited(&self, board: BoardId) -> bool {
        self.detaches(board).all(|call| matches!(call.ask, Ask::Detach(_, Some(_))))
    }

    fn note_work(&mut self, world: &World, device: Dev, board: BoardId, item: Item) {
        world.note(format_args!("{device:?} MAKES {item:?} on {board:?}"));
        let (made, is_in_outage) = ((self.tick(), world.now()), self.is_in_outage);
        self.works.push(Work {
            device,
            user: world.user(device),
            board,
            item,
            made,
            saved: None,
            is_in_outage,
        });
    }

    fn tick(&mut self) -> Tick {
        self.ticks += 1;
        self.ticks
    }
}

fn is_admin(info: &tessellate_device::membership::GroupInfo) -> bool {
    info.role == Some(Role::Admin)
}
