//! What the users of a seeded run do.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tessellate_device::Event;
use tessellate_device::membership::{Change, InviteLink, LinkTerms, Role};
use tessellate_wire::{BlobId, BoardId, GroupId, RelayId, Rng, Topic, UserId};

use super::boards::Boards;
use super::{Plan, erasing, pick};
use crate::checks::PLAINTEXT;
use crate::{Dev, World, ms};

const LARGEST_ATTACHMENT_BYTES: usize = 900_000;
const CHUNK_BYTES: usize = 48 << 10;
/// The latecomer reads a large attachment from here on, before it fetches the whole.
const RANGE_START: usize = 600_000;
/// That read needs no chunk between the first and the range's own.
const SKIPPED_BYTES: usize = (RANGE_START / CHUNK_BYTES - 1) * CHUNK_BYTES;

pub struct Work {
    /// An admin of every group, who stays one, so that each group outlives the run.
    pub founder: Dev,
    users: Vec<Dev>,
    /// Stays out until the end, and must then be able to read everything.
    latecomer: Dev,
    pub groups: Vec<GroupId>,
    boards: Boards,
    /// The content of each. A large one is added and read in pieces.
    attachment: Vec<u8>,
    boards_with_attachments: Vec<BoardId>,
    founders_attachments: Vec<(BoardId, BlobId)>,
    /// The only one that is always small.
    pub buckets_attachment: Option<BlobId>,
    links: Vec<(GroupId, InviteLink)>,
    tasks: Vec<Task>,
    /// The share of steps that are tasks and not edits.
    task_share: f64,
}

#[derive(Debug, Clone, Copy)]
pub enum Task {
    Add,
    Remove,
    SetRole,
    Rotate,
    Leave,
    CreateGroup,
    LinkDevice,
    RevokeDevice,
    ChangeRelay,
    Reopen,
    PasteLargeEdit,
    Attach,
    Invite,
    AcceptInvite,
    RevokeInvite,
}

const MAX_DEVICES: usize = 7;
const MAX_GROUPS: usize = 2;

impl Work {
    pub fn begin(seed: u64, plan: &Plan, world: &mut World) -> Work {
        let [founder, second, third, outsider, latecomer] = world.add_users();
        // It has nothing to do until the end.
        world.kill(latecomer);
        let group = world.group_of(founder, &[second, third]);
        Work {
            founder,
            users: vec![second, third, outsider],
            latecomer,
            groups: vec![group],
            boards: Boards::of(seed),
            attachment: PLAINTEXT
                .repeat(if seed % 8 == 7 { LARGEST_ATTACHMENT_BYTES / PLAINTEXT.len() } else { 1 })
                .into_bytes(),
            boards_with_attachments: Vec::new(),
            founders_attachments: Vec::new(),
            buckets_attachment: None,
            links: Vec::new(),
            tasks: plan.tasks.clone(),
            task_share: if plan.absence_from.is_some() { 0.4 } else { 0.25 },
        }
    }

    /// The users that must last until the end.
    pub fn needed_users(&self, world: &World) -> [UserId; 2] {
        [self.founder, self.latecomer].map(|device| world.user(device))
    }

    /// Half the time the absent user is removed at once.
    pub fn begin_absence(&self, world: &mut World, rng: &mut Rng) {
        let absent = self.users[0];
        world.kill(absent);
        if rng.random() && world.is_awake(self.founder) {
            _ = world.try_change(self.founder, self.groups[0], Change::Remove { user: world.user(absent) });
        }
    }

    pub fn step(&mut self, world: &mut World, rng: &mut Rng) {
        let group = pick(rng, &self.groups);
        let board = self.boards.pick(group);
        self.boards.step(world, self.founder, self.groups[0]);
        let awake: Vec<_> = world.devices().into_iter().filter(|device| world.is_awake(*device)).collect();
        let Some(&device) = awake.choose(rng) else { return };
        if world.group(device, group).is_some() {
            world.open(device, board);
        }
        match self.tasks.choose(rng).copied().filter(|_| rng.random_bool(self.task_share)) {
            Some(task) => self.perform(task, device, board, world, rng),
            None => (0..pick(rng, &[1, 1, 1, 3])).for_each(|_| edit(world, device, board, rng, 1)),
        }
    }

    /// Every group must still take a newcomer and edits.
    pub fn finish(&mut self, world: &mut World) {
        // The founder knows nothing of a group if it crashed before storing it.
        world.run_until("every group is created", |world| {
            let is_created = |group: &GroupId| world.is_member(self.founder, *group);
            self.groups.iter().filter(|group| world.group(self.founder, **group).is_some()).all(is_created)
        });
        let groups: Vec<_> =
            self.groups.iter().filter(|group| world.is_member(self.founder, **group)).collect();
        assert_eq!(groups.first(), self.groups.first().as_ref(), "the founder is out of the first group");
        let groups: Vec<GroupId> = groups.into_iter().copied().collect();
        erasing::write_and_erase(world, self.founder, self.boards.pick(groups[0]));
        let mut waits = Vec::new();
        for group in groups {
            let users = vec![world.user(self.latecomer)];
            let began = world.now();
            world.commit(self.founder, group, Change::Add { users, role: Role::Editor });
            waits.push(world.now() - began);
            world.open(self.latecomer, group);
            world.run_until("the latecomer may write", |world| {
                world.is_member(self.latecomer, group)
                    && world.device(self.latecomer).check_writable(group.first_board()).is_ok()
            });
            let edit = world.set(self.latecomer, group, "last", PLAINTEXT);
            world.run_until("an edit after the faults is saved", |world| world.is_saved(edit));
        }
        world.settle();
        erasing::check(world, self.latecomer, waits[0]);
        self.fetch_attachments(world);
        if self.boards.are_several() {
            super::lists::check(
                world,
                self.founder,
                self.latecomer,
                crate::nth_board(self.groups[0], 1),
                &self.boards_with_attachments,
            );
        }
        self.boards.check_news(world, self.founder, self.groups[0]);
    }

    /// They must end in the time that the line needs for their unsaved parts.
    pub fn await_founders_uploads(&self, world: &mut World) {
        let unsaved = |world: &World| -> f64 {
            let saved_share = |&(board, blob): &_| world.device(self.founder).saved_share(board, blob);
            self.founders_attachments.iter().filter_map(saved_share).map(|share| 1.0 - share).sum()
        };
        let bytes = (unsaved(world) * self.attachment.len() as f64) as usize;
        let limit = world.patience_for_upload(self.founder, bytes);
        let have_ended = world.run_within(limit, |world| unsaved(world) == 0.0);
        assert!(have_ended, "no progress: waited {limit:?} until {bytes} bytes of attachments are saved");
    }

    fn attach(&mut self, world: &mut World, device: Dev, board: BoardId) {
        let added = match self.attachment.len() > PLAINTEXT.len() {
            true => world.attach_in_pieces(device, board, &self.attachment, 100_000),
            false => world.act(device, |core| core.add_attachment(board, &self.attachment)),
        };
        self.boards_with_attachments.extend(added.is_ok().then_some(board));
        if device == self.founder {
            self.founders_attachments.extend(added.map(|blob| (board, blob)));
        }
    }

    fn fetch_attachments(&self, world: &mut World) {
        let events = self.users.iter().chain([&self.founder]).flat_map(|device| world.events(*device));
        let saved = events.filter_map(|event| match event {
            Event::AttachmentSaved { board, blob } => Some((*board, *blob)),
            _ => None,
        });
        for (board, blob) in saved.collect::<Vec<_>>() {
            let expected =
                if self.buckets_attachment == Some(blob) { PLAINTEXT.as_bytes() } else { &self.attachment };
            if let Some(end) = expected.get(RANGE_START..) {
                let limit = self.patience_for_range(world, Topic::Blob(board, blob));
                let read =
                    world.read_range_within(limit, self.latecomer, board, blob, RANGE_START as u64..u64::MAX);
                assert!(
                    read.as_deref() == Ok(end),
                    "the latecomer reads a wrong range of the attachment {blob:?}"
                );
            }
            let fetch = |world: &mut World| world.act(self.latecomer, |core| core.attachment(board, blob));
            let limit = world.patience_for_download(self.latecomer, expected.len().min(SKIPPED_BYTES));
            let has_arrived = (0..limit.as_millis() / 250).any(|_| {
                world.run_for(ms(250));
                fetch(world).is_ok_and(|content| content.as_deref() == Some(expected))
            });
            assert!(has_arrived, "no progress: the latecomer cannot fetch the saved attachment {blob:?}");
            world.await_copies(Topic::Blob(board, blob));
        }
    }

    /// An author that changed relay has left several logs, and only a page of each shows which chunks it has.
    /// A relay that still lies can spoil another.
    fn patience_for_range(&self, world: &mut World, topic: Topic) -> Duration {
        let honest = RelayId::ALL.into_iter().find(|relay| !world.checks.liars.contains(*relay));
        let owner = world.federation().owner(honest.expect("at most one lies"), topic.shard());
        let logs = world.store(owner).logs(&topic).iter().filter(|span| !span.log.is_branch()).count();
        let lost_pages = logs.saturating_sub(1) + usize::from(world.checks.do_lies_last);
        let lost = lost_pages * CHUNK_BYTES.max(world.device_config.page_bytes as usize);
        world
            .patience_for_download(self.latecomer, self.attachment.len() - SKIPPED_BYTES.saturating_sub(lost))
    }

    fn perform(&mut self, task: Task, device: Dev, board: BoardId, world: &mut World, rng: &mut Rng) {
        let group = board.group;
        let user = world.user(pick(rng, &self.users));
        let role = pick(rng, &[Role::Admin, Role::Editor, Role::Editor, Role::Viewer]);
        let is_founder = world.user(device) == world.user(self.founder);
        let admin =
            if rng.random_ratio(2, 3) && world.is_awake(self.founder) { self.founder } else { device };
        // Refusals are part of the test.
        match task {
            Task::Add => _ = world.try_change(admin, group, Change::Add { users: vec![user], role }),
            Task::Remove => _ = world.try_change(admin, group, Change::Remove { user }),
            Task::SetRole => _ = world.try_change(admin, group, Change::SetRole { user, role }),
            Task::Rotate => _ = world.try_change(device, group, Change::Rotate),
            Task::Leave if !is_founder => _ = world.try_change(device, group, Change::Leave),
            Task::CreateGroup if self.groups.len() < MAX_GROUPS && world.is_awake(self.founder) => {
                self.groups.push(world.create_group(self.founder).0);
            }
            Task::LinkDevice if world.devices().len() < MAX_DEVICES => _ = world.try_link_device(device),
            Task::RevokeDevice => {
                let is_sibling = |other: &Dev| {
                    world.user(*other) == world.user(device)
                        && ![device, self.founder, self.latecomer]
                            .map(|kept| world.device_id(kept))
                            .contains(&world.device_id(*other))
                };
                if let Some(lost) = world.devices().into_iter().rfind(is_sibling) {
                    let lost = world.device_id(lost);
                    world.note(format_args!("{device:?} REVOKES {lost:?}"));
                    _ = world.act(device, |core| {
                        core.with_membership(|groups, host| groups.revoke_device(host, lost))
                    });
                }
            }
            Task::ChangeRelay => world.prefer_relay(device, pick(rng, &RelayId::ALL)),
            Task::Attach => self.attach(world, device, board),
            Task::Reopen => world.close(device, board),
            Task::PasteLargeEdit => edit(world, device, board, rng, 8_000),
            Task::Invite => {
                world.note(format_args!("{admin:?} INVITES to {group:?}"));
                let lasts_s = pick(rng, &[3, 1_000_000]);
                let terms =
                    LinkTerms { uses: (self.links.len() % 2 == 1).then_some(1), ..LinkTerms::default() };
                let made = world.act(admin, |core| {
                    core.with_membership(|groups, host| {
                        groups.create_invite_with(host, group, role, ms(1000 * lasts_s), terms)
                    })
                });
                self.links.extend(made.map(|(link, _)| (group, link)));
            }
            Task::AcceptInvite if world.user(device) != world.user(self.latecomer) => {
                if let Some((group, link)) = self.links.choose(rng) {
                    world.note(format_args!("{device:?} ACCEPTS a link to {group:?}"));
                    _ = world.act(device, |core| {
                        core.with_membership(|groups, host| groups.accept_invite(host, link))
                    });
                }
            }
            Task::RevokeInvite => {
                if let Some((group, link)) = self.links.choose(rng) {
                    _ = world.try_change(admin, *group, Change::RevokeInvite { invite: link.id() });
                }
            }
            Task::Leave | Task::CreateGroup | Task::LinkDevice | Task::AcceptInvite => {}
        }
    }
}

fn edit(world: &mut World, device: Dev, board: BoardId, rng: &mut Rng, words: usize) {
    if world.device(device).document(board).is_some() {
        let value = format!("{}{}", PLAINTEXT.repeat(words), rng.random::<u16>());
        _ = world.try_set(device, board, pick(rng, &["a", "b", "c"]), &value);
    }
}
