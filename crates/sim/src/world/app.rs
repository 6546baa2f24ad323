//! What people do with devices: groups, membership changes and edits.

use std::collections::BTreeMap;

use rand::RngExt;
use tessellate_device::membership::{self, Change, ChangeId, Committed, GroupInfo, Refused, Role, Status};
use tessellate_device::{Document, EditId, EditState, Error, Event, YrsDocument};
use tessellate_wire::{BoardId, BoardKey, GroupId, RelayId};
use yrs::{Map, Text, WriteTxn};

use super::devices::SimDevice;
use super::{Dev, World};
use crate::checks::{MAP, PLAINTEXT, TEXT, read_map};

const GROUPS_AT_ONCE: usize = 100;

/// A board's id, or a group's for its first board.
pub trait NamesBoard: Copy {
    fn id(self) -> BoardId;
}

impl NamesBoard for BoardId {
    fn id(self) -> BoardId {
        self
    }
}

impl NamesBoard for GroupId {
    fn id(self) -> BoardId {
        self.first_board()
    }
}

/// A group's boards by number, from zero for its first.
pub fn nth_board(group: GroupId, number: usize) -> BoardId {
    BoardId { group, key: BoardKey((number as u128).to_be_bytes()) }
}

impl World {
    /// A group whose `editors` have all joined, with its board open and synced everywhere.
    pub fn group_of(&mut self, admin: Dev, editors: &[Dev]) -> GroupId {
        let (group, created) = if self.founds_under_old_rules {
            self.create_old_group(admin)
        } else if self.founds_alone {
            self.create_group(admin)
        } else {
            self.found(admin, |core| {
                core.with_membership(|groups, host| groups.create_group_with(host, PLAINTEXT, &[]))
            })
        };
        self.await_outcome(admin, created).expect("the group is created");
        if !editors.is_empty() {
            let users = editors.iter().map(|editor| self.user(*editor)).collect();
            self.commit(admin, group, Change::Add { users, role: Role::Editor });
        }
        editors.iter().for_each(|editor| self.open(*editor, group));
        self.run_until("everyone has joined", |world| {
            let is_ready = |device| {
                world.is_member(device, group)
                    && world.device(device).board_status(group.first_board()).is_synced
            };
            is_ready(admin) && editors.iter().copied().all(is_ready)
        });
        group
    }

    /// So many groups of the device's user alone, with their boards closed.
    pub fn closed_groups(&mut self, device: Dev, count: usize) -> Vec<GroupId> {
        let create = |core: &mut SimDevice| {
            let created = core.with_membership(|groups, host| groups.create_group_with(host, PLAINTEXT, &[]));
            created.expect("a device can create a group").0
        };
        let mut groups = Vec::new();
        while groups.len() < count {
            self.reseed(device);
            let batch = (groups.len()..count).take(GROUPS_AT_ONCE).map(|_| self.act(device, create));
            let batch: Vec<GroupId> = batch.collect();
            self.run_until("the groups are created", |world| {
                batch.iter().all(|group| world.is_member(device, *group))
            });
            groups.extend(batch);
        }
        groups
    }

    /// Creates a group and opens its board, without waiting.
    pub fn create_group(&mut self, device: Dev) -> (GroupId, ChangeId) {
        self.found(device, |core| core.with_membership(|groups, host| groups.create_group(host, PLAINTEXT)))
    }

    /// Release 0.5 makes it offline, and is upgraded before it comes online.
    fn create_old_group(&mut self, device: Dev) -> (GroupId, ChangeId) {
        self.isolate(device);
        let newest = self.device_config.membership.newest_rules;
        self.install_release(device, 3);
        let created = self.create_group(device);
        self.run_for(crate::ms(1000));
        self.install_release(device, newest);
        self.heal();
        created
    }

    /// Restarts the device with these as its newest rules, until its next start.
    pub fn install_release(&mut self, device: Dev, newest_rules: u16) {
        let usual = std::mem::replace(&mut self.device_config.membership.newest_rules, newest_rules);
        self.restart(device);
        self.device_config.membership.newest_rules = usual;
    }

    fn found(
        &mut self,
        device: Dev,
        create: impl FnOnce(&mut SimDevice) -> Result<(GroupId, ChangeId), membership::Error>,
    ) -> (GroupId, ChangeId) {
        self.reseed(device);
        let created = self.act(device, create);
        let (group, change) = created.expect("a device can create a group");
        self.open(device, group);
        (group, change)
    }

    /// Opens the board, now and after every restart.
    pub fn open(&mut self, device: Dev, board: impl NamesBoard) {
        let board = board.id();
        if self.handsets[device.0].boards.insert(board) {
            let document = YrsDocument::new(self.dice.next(("document", device)).random());
            self.feed_device(device, |core| {
                if !core.prepare_board(board) {
                    core.store_mut().finish_load();
                    core.handle_loaded();
                }
                core.open_board(board, document).expect("a board opens")
            });
        }
    }

    pub fn close(&mut self, device: Dev, board: impl NamesBoard) {
        let board = board.id();
        self.handsets[device.0].boards.remove(&board);
        self.feed_device(device, |core| core.close_board(board));
    }

    /// The group's boards, once the device has asked relays afresh.
    #[track_caller]
    pub fn synced_list(&mut self, device: Dev, group: GroupId) -> Vec<tessellate_device::BoardInfo> {
        self.act(device, |core| core.sync_list(group));
        for _ in 0..1_000 {
            self.run_until("the list is synced", |world| world.device(device).is_list_synced(group));
            if let (boards, true) = self.act(device, |core| (core.boards(group), core.is_list_synced(group)))
            {
                return boards;
            }
        }
        panic!("no progress: each look at {device:?}'s list gives it more to check")
    }

    /// Asks for a change, without waiting.
    pub fn try_change(
        &mut self,
        device: Dev,
        group: GroupId,
        change: Change,
    ) -> Result<ChangeId, membership::Error> {
        self.note(format_args!("{:?} ASKS {group:?} {change:?}", device));
        self.checks.owners.see_asked(self.user(device), group, &change);
        let asked =
            self.act(device, |core| core.with_membership(|it, host| it.change(host, group, change)))?;
        if let Some(core) = &self.handsets[device.0].core {
            self.checks.removers.see_asked(device, core, group, asked);
        }
        Ok(asked)
    }

    #[track_caller]
    pub fn change(&mut self, device: Dev, group: GroupId, change: Change) -> ChangeId {
        self.try_change(device, group, change).expect("the device takes the change")
    }

    /// Asks for a change and waits until it is committed.
    #[track_caller]
    pub fn commit(&mut self, device: Dev, group: GroupId, change: Change) -> Committed {
        let change = self.change(device, group, change);
        self.await_outcome(device, change).expect("the change is committed")
    }

    pub fn outcome(&self, device: Dev, wanted: ChangeId) -> Option<Result<Committed, Refused>> {
        self.events(device).iter().rev().find_map(|event| match event {
            Event::Membership(membership::Event::Outcome { change, result, .. }) if *change == wanted => {
                Some(result.clone())
            }
            _ => None,
        })
    }

    #[track_caller]
    pub fn await_outcome(&mut self, device: Dev, change: ChangeId) -> Result<Committed, Refused> {
        let what = format!("{change:?} of {:?} has an outcome", device);
        self.run_until(&what, |world| world.outcome(device, change).is_some());
        self.outcome(device, change).expect("it was just seen")
    }

    /// `None` if the device is down or has not heard of the group.
    pub fn group(&self, device: Dev, group: GroupId) -> Option<&GroupInfo> {
        self.handsets[device.0].core.as_ref()?.membership().group(group)
    }

    /// By the device's own knowledge.
    pub fn is_member(&self, device: Dev, group: GroupId) -> bool {
        self.group(device, group).is_some_and(|info| info.status == Status::Member)
    }

    /// Sets a key of an open board. The edit also adds a mark of its own to the board's text, next to
    /// another's, so that edits build on each other and the checks can tell which a board holds.
    pub fn try_set(
        &mut self,
        device: Dev,
        board: impl NamesBoard,
        key: &str,
        value: &str,
    ) -> Result<EditId, Error> {
        let board = board.id();
        self.device(device).check_writable(board)?;
        let (mark, place) = (self.checks.edits.next_mark(), self.dice.next(("mark", device)).random::<u32>());
        let is_in_blob = self.sends_edits_in_blobs && value.len() > tessellate_wire::limits::FRAGMENT_BYTES;
        let (edit, blob, update) = self.act(device, |core| {
            let ((), update) = core.document(board).expect("the board is open").edit(|transaction| {
                transaction.get_or_insert_map(MAP).insert(transaction, key, value);
                let text = transaction.get_or_insert_text(TEXT);
                let marks = text.len(transaction) / mark.len() as u32;
                text.insert(transaction, place % (marks + 1) * mark.len() as u32, &mark);
            });
            let update = update.expect("the board changed");
            if is_in_blob {
                let (edit, blob) = core.submit_edit_in_blob(board, update.clone(), false);
                return Ok((edit, Some(blob), update));
            }
            core.submit_edit(board, update.clone()).map(|edit| (edit, None, update))
        })?;
        self.note(format_args!("{:?} EDITS {board:?} {mark} {edit:?}", device));
        let honest = RelayId::ALL.into_iter().filter(|relay| !self.checks.liars.contains(*relay));
        self.checks.edits.see_made(
            device,
            board,
            edit,
            update.into(),
            self.checks.epochs.enforced(board.group, honest),
        );
        blob.into_iter().for_each(|blob| self.checks.synced.see_large_edit((board, edit), blob));
        Ok(edit)
    }

    #[track_caller]
    pub fn set(&mut self, device: Dev, board: impl NamesBoard, key: &str, value: &str) -> EditId {
        self.try_set(device, board, key, value).expect("the device takes the edit")
    }

    /// A board that has merged this edit may lack the marks that the author has just deleted by it.
    pub fn expect_restore(&mut self, author: Dev, board: impl NamesBoard, edit: EditId) {
        let mut synced = std::mem::take(&mut self.checks.synced);
        synced.see_restore(self.device(author), board.id(), edit);
        self.checks.synced = synced;
    }

    /// An update for faulty writers to put in their snapshots, which erases all that this one's board holds now.
    /// Boards are from here on compared only at rest.
    pub fn expect_wrong_snapshots(&mut self, writer: Dev, board: impl NamesBoard) -> Vec<u8> {
        let board = board.id();
        let mut copy = YrsDocument::new(0);
        copy.apply(&self.device(writer).board_state(board).expect("the board is open").encode())
            .expect("it is valid");
        let ((), erasing) = copy.edit(|transaction| {
            transaction.get_or_insert_map(MAP).clear(transaction);
            let text = transaction.get_or_insert_text(TEXT);
            let length = text.len(transaction);
            text.remove_range(transaction, 0, length);
        });
        self.checks.is_snapshot_wrong = true;
        self.checks.may_snapshots_be_wrong = true;
        erasing.expect("the board is not empty")
    }

    /// A version is made by a device that lacks a removal, so members may object to the snapshot that releases the file.
    pub fn expect_late_versions(&mut self) {
        self.checks.may_snapshots_be_wrong = true;
    }

    /// Has the member object to its open board's snapshots, and waits until it has what relays have retained.
    #[track_caller]
    pub fn recover(&mut self, member: Dev, board: impl NamesBoard) {
        let board = board.id();
        self.act(member, |core| core.recover_board(board)).expect("it is a member");
        self.run_until("the board is recovered", |world| {
            world.device(member).is_recovering(board) == Ok(false)
        });
    }

    /// The last state that the author reported for an edit made with [`World::set`].
    /// Ids are unique only within a board; this finds the latest edit with the id.
    pub fn edit_state(&self, edit: EditId) -> Option<EditState> {
        self.checks.edits.made.iter().rfind(|made| made.id == edit)?.state
    }

    pub fn is_saved(&self, edit: EditId) -> bool {
        self.edit_state(edit) == Some(EditState::Saved)
    }

    /// The map of an open board.
    #[track_caller]
    pub fn board(&self, device: Dev, board: impl NamesBoard) -> BTreeMap<String, String> {
        let board = board.id();
        read_map(self.device(device).document(board).expect("the board is open"))
    }
}
