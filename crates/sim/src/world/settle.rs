//! What must come true once faults stop.

use std::collections::BTreeSet;
use std::time::Duration;

use tessellate_device::membership::{Authority, Status};
use tessellate_device::{EditState, Event};
use tessellate_wire::log::LogId;
use tessellate_wire::{BoardId, GroupId, RelayId, Topic};

use super::sockets::Direction;
use super::{Dev, PATIENCE, Place, World, ms};
use crate::checks::{Made, Skips, held_keys, read_forged, read_map, read_text};

/// Seven oversized edits take a line of 64 kbit/s more than the whole minute. So a run whose narrow lines need
/// more than a quarter of it for such edits has their time, and this.
const PATIENCE_BESIDE_BULK: Duration = Duration::from_secs(45);

pub(super) type Unmet = Result<(), String>;

struct Owed {
    device: Dev,
    group: GroupId,
    direction: Direction,
    bytes: usize,
    /// It shows that the bytes have crossed, though the device has left the group since.
    end: Option<Event>,
}

impl World {
    /// Ends every fault but tampering, and runs until the system is at rest: every relay votes and holds the
    /// same, every durable edit is saved or refused, and all members have one board with every saved edit.
    /// Then searches for leaked secrets. Panics with what is missing if that takes a virtual minute.
    #[track_caller]
    pub fn settle(&mut self) {
        self.end_faults();
        let (began, bulk, frames) = (self.now, self.owed_bulk(), self.network.frames);
        self.checks.dials.begin_counting();
        loop {
            self.run_for(ms(250));
            self.checks.dials.check(self.now - began);
            self.slowest_rest = self.slowest_rest.max(self.now - began);
            // A store may have failed just before the faults ended.
            self.devices().into_iter().for_each(|device| self.start(device));
            match self.unmet() {
                Ok(()) => {
                    self.check_buckets();
                    return self.probe_secrecy();
                }
                Err(unmet) if self.network.frames - frames > self.storm_frames() => {
                    panic!("no progress: a storm of traffic after the last fault, and {unmet}")
                }
                Err(unmet) => {
                    // No relay waits for a device's line.
                    let patience = if self.unmet_nodes().is_ok() { self.patience(&bulk) } else { PATIENCE };
                    assert!(
                        self.now < began + patience,
                        "no progress: {patience:?} after the last fault, {unmet}"
                    );
                    self.note(format_args!("UNMET {unmet}"));
                }
            }
        }
    }

    /// The devices in the group's newest epoch, by the word of one that has entered it.
    pub fn members(&mut self, group: GroupId) -> Vec<Dev> {
        let newest = self.checks.epochs.newest(group);
        let is_informed = |device: &Dev| {
            self.is_member(*device, group) && self.group(*device, group).map(|info| info.epoch) == newest
        };
        let Some(informed) = self.devices().into_iter().find(is_informed) else { return Vec::new() };
        let users =
            self.act(informed, |core| core.with_membership(|groups, host| groups.members(host, group)));
        let is_listed =
            |device: &Dev| users.iter().any(|user| user.devices.contains(&self.device_id(*device)));
        self.devices().into_iter().filter(is_listed).collect()
    }

    /// The group's first board, and each that has been edited with [`World::set`] and is not purged.
    pub fn boards(&self, group: GroupId) -> BTreeSet<BoardId> {
        let edited = self.checks.edits.made.iter().map(|made| made.board);
        let mut boards = BTreeSet::from_iter(edited.filter(|board| board.group == group));
        boards.retain(|board| !self.is_purged(*board));
        boards.insert(group.first_board());
        boards
    }

    /// Every honest relay must get what any has taken.
    pub(crate) fn await_copies(&mut self, topic: Topic) {
        self.run_within(PATIENCE, |world| world.unmet_copies(topic).is_ok());
        self.unmet_copies(topic).unwrap_or_else(|unmet| panic!("no progress: {unmet}"));
    }

    pub fn skips(&self) -> Skips {
        self.checks.trims.skips
    }

    /// What has yet to cross each device's line of the edits that are too large for a record, and of the attachments
    /// that a change waits for.
    fn owed_bulk(&self) -> Vec<Owed> {
        let upload = |(device, board, blob, bytes): (_, BoardId, _, _)| Owed {
            device,
            group: board.group,
            direction: Direction::Up,
            bytes,
            end: Some(Event::AttachmentSaved { board, blob }),
        };
        let mut owed: Vec<_> = self.awaited_uploads().map(upload).collect();
        for (made, bytes) in self.checks.edits.oversized() {
            let (group, state) = (made.board.group, made.state);
            for device in self.devices() {
                let has_it = || {
                    self.device(device)
                        .document(made.board)
                        .is_some_and(|open| read_text(open).contains(&made.mark))
                };
                let direction = match state {
                    Some(EditState::Local) if device == made.device => Direction::Up,
                    Some(EditState::Local | EditState::Saved) if self.is_running(device) && !has_it() => {
                        Direction::Down
                    }
                    _ => continue,
                };
                owed.push(Owed { device, group, direction, bytes, end: None });
            }
        }
        owed
    }

    /// Bulk goes up the slowest author's line, and then down the slowest member's.
    fn patience(&self, bulk: &[Owed]) -> Duration {
        let time_at = |device: Dev, direction| {
            let own = bulk.iter().filter(|owed| (owed.device, owed.direction) == (device, direction));
            let has_crossed =
                |owed: &Owed| owed.end.as_ref().is_some_and(|end| self.events(device).contains(end));
            let bytes = own
                .filter(|owed| self.is_member(device, owed.group) || has_crossed(owed))
                .map(|owed| owed.bytes)
                .sum();
            self.handsets[device.0].line.time_for(direction, bytes)
        };
        let slowest =
            |direction| bulk.iter().map(|owed| time_at(owed.device, direction)).max().unwrap_or_default();
        PATIENCE.max(PATIENCE_BESIDE_BULK + slowest(Direction::Up) + slowest(Direction::Down))
    }

    /// Far more than coming to rest takes. It ends a livelock early.
    fn storm_frames(&self) -> u64 {
        2_000 * self.places().len() as u64
    }

    fn unmet_nodes(&mut self) -> Unmet {
        for node in self.nodes().into_iter().filter(|node| !self.checks.liars.contains(node.relay)) {
            let status = self.status(node).expect("every node was started");
            require(status.can_vote, || format!("{:?} cannot vote", Place::from(node)))?;
            require(status.is_repaired, || format!("{:?} is not repaired", Place::from(node)))?;
            let is_level = status.is_level || !self.checks.liars.is_empty();
            require(is_level, || format!("{:?} has not caught up with every peer", Place::from(node)))?;
            require(status.shards_to_move == 0, || format!("{:?} has moves planned", Place::from(node)))?;
            require(status.kept_shards.is_empty(), || format!("{:?} still keeps shards", Place::from(node)))?;
        }
        Ok(())
    }

    fn unmet(&mut self) -> Unmet {
        self.unmet_nodes()?;
        self.unmet_endings()?;
        for group in self.checks.epochs.groups() {
            let members = self.members(group);
            let boards = self.boards(group);
            for board in &boards {
                members.iter().for_each(|member| self.open(*member, *board));
            }
            self.unmet_epochs(group, &members)?;
            self.unmet_purges(group, &members)?;
            self.unmet_moves(group, &members)?;
            boards.iter().try_for_each(|board| self.unmet_board(*board, &members))?;
            self.unmet_keys(group, &members)?;
            boards.iter().try_for_each(|board| self.unmet_copies(Topic::Board(*board)))?;
            self.unmet_copies(Topic::Intents(group))?;
            if let Some(member) = members.first() {
                boards.iter().for_each(|board| self.check_removed_writers(*board, *member));
            }
        }
        Ok(())
    }

    fn unmet_epochs(&self, group: GroupId, members: &[Dev]) -> Unmet {
        let newest = self.checks.epochs.newest(group);
        for device in self.devices() {
            let (info, place) = (self.group(device, group), device);
            let state = info.map(|info| (info.status, info.epoch));
            if members.contains(&device) {
                let is_current = state == newest.map(|newest| (Status::Member, newest));
                require(is_current, || format!("{place:?} is at {state:?} of {group:?}, not {newest:?}"))?;
                let is_settled = self.device(device).membership().is_settled(group);
                require(is_settled, || format!("{place:?} still has changes waiting in {group:?}"))?;
            } else {
                require(!self.is_member(device, group), || {
                    format!("{place:?} thinks it is in {group:?}: {state:?}")
                })?;
            }
        }
        Ok(())
    }

    fn unmet_board(&self, board: BoardId, members: &[Dev]) -> Unmet {
        let mut first = None;
        for member in members {
            let (core, place) = (self.device(*member), Place::from(*member));
            let (status, document) = (core.board_status(board), core.document(board).expect("it was opened"));
            require(status.is_synced && status.unsettled == 0, || {
                format!("{place:?} has {status:?} of {board:?}")
            })?;
            let text = read_text(document);
            for made in self.checks.edits.made.iter().filter(|made| made.board == board) {
                let is_held = text.contains(&made.mark);
                let is_owed = made.state == Some(EditState::Saved);
                require(is_held || !is_owed, || format!("{place:?} lacks the saved edit {made:?}"))?;
            }
            let is_whole = !document.is_missing_dependencies()
                && core.board_state(board).is_some_and(|state| !state.is_missing_dependencies());
            require(is_whole || self.has_gap_behind_liar(*member, board, members), || {
                format!("{place:?} has a gap in {board:?}")
            })?;
            let content = (text, read_map(document), read_forged(document));
            let (other, theirs) = first.get_or_insert((place, content.clone()));
            require(content == *theirs, || {
                format!("{place:?} has {content:?} of {board:?}, and {other:?} {theirs:?}")
            })?;
        }
        for made in self.checks.edits.made.iter().filter(|made| made.board == board) {
            if made.state == Some(EditState::Local) && self.is_running(made.device) {
                let state = self.device(made.device).edit_state(board, made.id);
                require(matches!(state, Ok(EditState::Saved | EditState::Refused)), || {
                    format!("{made:?} is {state:?}")
                })?;
            }
        }
        Ok(())
    }

    /// A board that a member merged long ago shows nothing about the keys that a newcomer would need.
    fn unmet_keys(&mut self, group: GroupId, members: &[Dev]) -> Unmet {
        let mut first = None;
        for member in members {
            let held = held_keys(self.handsets[member.0].core.as_mut().expect("it was started"), group);
            let (other, theirs) = first.get_or_insert_with(|| (*member, held.clone()));
            require(held == *theirs, || {
                format!("{member:?} holds the keys {held:?} of {group:?}, and {other:?} {theirs:?}")
            })?;
            let is_open =
                |epoch: &u64| held.contains(epoch) || Some(*epoch) == self.checks.epochs.newest(group);
            let closed = self.checks.edits.epochs_with_saved_edits(group).find(|epoch| !is_open(epoch));
            require(closed.is_none(), || {
                format!("no member can read what was saved in epoch {closed:?} of {group:?}")
            })?;
        }
        Ok(())
    }

    /// An unsaved edit may build on one that only a liar holds, whose author may no longer write.
    fn has_gap_behind_liar(&self, member: Dev, board: BoardId, members: &[Dev]) -> bool {
        let can_resend = |made: &Made| made.state == Some(EditState::Local) && members.contains(&made.device);
        let state = self.device(member).board_state(board).expect("it was opened");
        self.checks.do_lies_last
            && self.checks.edits.has_gap_behind_liar(board, state, self.checks.liars, can_resend)
    }

    /// An edit made after every honest relay knew that its author may not write gets into no board,
    /// unless a writer who did not know merged it.
    fn check_removed_writers(&mut self, board: BoardId, member: Dev) {
        let text = read_text(self.device(member).document(board).expect("it was opened"));
        let newest = self.checks.epochs.newest(board.group).unwrap_or(0);
        let held =
            self.checks.edits.made.iter().filter(|made| made.board == board && text.contains(&made.mark));
        for made in held.filter(|made| !made.was_merged_unknowingly).cloned().collect::<Vec<_>>() {
            let could_write = self.act(member, |core| {
                core.with_membership(|groups, host| {
                    let mut epochs = made.enforced_epoch..=newest;
                    epochs.any(|epoch| {
                        groups.authority(host, board.group, made.id.author, epoch) != Authority::Never
                    })
                })
            });
            assert!(could_write, "{member:?} holds a removed writer's {made:?}");
        }
    }

    /// Once a relay has lied, logs may be held under other names and beside false ones. Then it is enough
    /// that every honest relay has what each of them took from devices.
    fn unmet_copies(&mut self, topic: Topic) -> Unmet {
        let liars = self.checks.liars;
        let honest = RelayId::ALL.into_iter().filter(|relay| !liars.contains(*relay));
        let owners: Vec<_> = honest.map(|relay| self.federation().owner(relay, topic.shard())).collect();
        let held: Vec<_> = owners.iter().map(|owner| self.store(*owner).logs(&topic)).collect();
        for (holder, spans) in owners.iter().zip(&held) {
            let is_genuine = |log: LogId| liars.is_empty() || (log.relay == holder.relay && !log.is_branch());
            for span in spans.iter().filter(|span| is_genuine(span.log) && span.head.position > 0) {
                for (other, theirs) in owners.iter().zip(&held) {
                    let is_copied = theirs.iter().any(|copy| copy.head == span.head);
                    require(is_copied, || format!("{:?} lacks {span:?} of {topic:?}", Place::from(*other)))?;
                }
            }
        }
        Ok(())
    }

    /// Honest relays hand a removed device nothing that was made after they all knew, whatever key sealed it.
    /// One that is added again may read the whole board.
    fn check_cut_off(&self, removed: Dev, board: BoardId, removal: u64) {
        let Some(document) = self.device(removed).document(board) else { return };
        let text = read_text(document);
        let all = self.checks.edits.made.iter().enumerate();
        for (index, made) in all.filter(|(_, made)| made.board == board && made.enforced_epoch >= removal) {
            let id = self.device_id(removed);
            let is_leaked = made.id.author != id
                && text.contains(&made.mark)
                && !self.checks.removals.has_from_liar(removed, index, made)
                && !self.checks.removals.has_had_seat_since(id, board.group, made.enforced_epoch);
            assert!(!is_leaked, "{removed:?} was removed in epoch {removal}, and was handed {made:?}");
        }
    }

    fn probe_secrecy(&mut self) {
        for node in self.nodes() {
            let contents = self.copy_disk(node).contents();
            contents.iter().for_each(|bytes| self.checks.secrecy.see_bytes(bytes, "a relay's disk"));
        }
        for group in self.checks.epochs.groups() {
            for device in self.devices() {
                self.checks.removals.check(device, self.device_id(device), group);
                if let Some(barred) = self.checks.removals.barred_from(device, group) {
                    self.checks.secrecy.probe_removed(device, group, barred, self.disk_history(device));
                }
                if let Some(info) = self.group(device, group).filter(|info| info.status == Status::Removed) {
                    let removal =
                        self.checks.secrecy.removal(self.device_id(device), group).unwrap_or(info.epoch + 1);
                    self.checks.secrecy.probe_removed(device, group, removal, self.disk_history(device));
                    self.boards(group)
                        .into_iter()
                        .for_each(|board| self.check_cut_off(device, board, removal));
                }
            }
        }
    }
}

pub(super) fn require(is_met: bool, describe: impl FnOnce() -> String) -> Unmet {
    if is_met { Ok(()) } else { Err(describe()) }
}
