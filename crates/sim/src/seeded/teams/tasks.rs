//! What the users of a team's history do.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tessellate_device::membership::{Change, Role, Status};
use tessellate_wire::{BoardId, GroupId, Rng, UserId};

use crate::seeded::{pick, some};
use crate::world::Backup;
use crate::{Ask, Dev, History, PLAINTEXT, World};

const MAX_DEVICES: usize = 9;
const MAX_BACKUPS: usize = 2;

pub struct Team {
    /// The first device of each user whom a call has named. The first two began as admins, and the next two as editors.
    users: Vec<Dev>,
    /// Those of the other users, who are offline until then.
    strangers: Vec<Dev>,
    /// Of the founder, from the first day.
    oldest_backup: Option<Backup>,
    space: GroupId,
    boards: [BoardId; 2],
    tasks: Vec<Task>,
    /// People make several calls in a row.
    last_actor: Dev,
    /// The users whom the backed-up calls concern.
    backed_up: Vec<UserId>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Task {
    Add,
    Remove,
    SetRole,
    Leave,
    Rotate,
    SetOwner,
    Offboard,
    /// Has a stranger take a user's place.
    Replace,
    DeleteGroup,
    Undelete,
    DeleteAccount,
    Detach,
    Purge,
    Trash,
    SaveVersion,
    Attach,
    Close,
    LinkDevice,
    StartOldestBackup,
}

impl Team {
    pub fn found(world: &mut World, rng: &mut Rng) -> (Team, History) {
        let accounts = [(); 7].map(|()| world.add_user());
        let users @ [founder, second, ..] = accounts.each_ref().map(|(device, _)| *device);
        world.await_accounts(&users);
        let (space, user) = (world.group_of(founder, &users[1..4]), world.user(second));
        world.commit(founder, space, Change::SetRole { user, role: Role::Admin });
        if rng.random() {
            world.commit(founder, space, Change::SetOwner { user });
        }
        world.run_until("the list is at hand", |world| world.act(founder, |core| core.follow_list(space)));
        let create =
            |()| world.act(founder, |core| core.create_board(space, PLAINTEXT)).expect("it may write").0;
        let boards = [(); 2].map(create);
        world.settle();
        let mut history = History::begin(world, space);
        history.recovery_keys.extend(accounts.map(|(device, key)| (world.user(device), key)));
        let tasks = draw_tasks(rng);
        world.note(format_args!("{tasks:?} {:?}", users.map(|device| (device, world.user(device)))));
        let (users, strangers, oldest_backup) =
            (users[..4].to_vec(), users[4..].to_vec(), Some(world.back_up(founder)));
        strangers.iter().for_each(|stranger| world.kill(*stranger));
        (
            Team {
                users,
                strangers,
                oldest_backup,
                space,
                boards,
                tasks,
                last_actor: founder,
                backed_up: Vec::new(),
            },
            history,
        )
    }

    pub fn founders(&self, world: &World) -> [UserId; 2] {
        [self.users[0], self.users[1]].map(|device| world.user(device))
    }

    /// Devices go offline, often the one that is at work, and are closed and opened.
    pub fn come_and_go(&self, world: &mut World, rng: &mut Rng) {
        let mut devices = world.devices();
        devices.retain(|device| !self.strangers.contains(device));
        let device = pick(rng, &devices);
        match rng.random_range(0..30) {
            0 | 1 => world.isolate(self.last_actor),
            2 => world.isolate(device),
            3 => world.kill(device),
            4..8 => world.heal(),
            8..12 => devices.into_iter().for_each(|device| world.start(device)),
            12 => devices.into_iter().filter(|it| *it != self.last_actor).for_each(|other| world.kill(other)),
            _ => {}
        }
    }

    pub fn step(&mut self, history: &mut History, world: &mut World, rng: &mut Rng) {
        let task = self.tasks.choose(rng).copied().filter(|_| rng.random_ratio(2, 5));
        let Some(device) = self.pick_actor(task, world, rng) else { return };
        self.last_actor = device;
        let board = self.pick_board(device, world, rng);
        let (group, user) = (board.group, world.user(pick(rng, &self.users)));
        let role = pick(rng, &[Role::Admin, Role::Editor, Role::Editor, Role::Viewer]);
        let ask = match task {
            Some(Task::Replace) => return self.replace(device, user, history, world, rng),
            None if rng.random_ratio(1, 3) => return history.erase(world, device, board),
            None => return history.write(world, device, board),
            Some(Task::SaveVersion) => return history.save_version(world, device, board),
            Some(Task::Attach) => return history.attach(world, device, board),
            Some(Task::Close) => return world.close(device, board),
            Some(Task::Trash) => {
                return drop(world.act(device, |core| core.set_trashed(board, rng.random())));
            }
            Some(Task::LinkDevice) if world.devices().len() < MAX_DEVICES => {
                return drop(world.try_link_device(device));
            }
            Some(Task::LinkDevice) => return,
            Some(Task::StartOldestBackup) => {
                self.last_actor =
                    self.oldest_backup.take().map_or(device, |backup| world.start_backup(backup));
                return;
            }
            Some(Task::Add) => {
                Ask::Change(group, Change::Add { users: vec![self.or_stranger(user, world, rng)], role })
            }
            Some(Task::Remove) => Ask::Change(group, Change::Remove { user }),
            Some(Task::SetRole) => Ask::Change(group, Change::SetRole { user, role }),
            Some(Task::Leave) => Ask::Change(group, Change::Leave),
            Some(Task::Rotate) => Ask::Change(group, Change::Rotate),
            Some(Task::SetOwner) => {
                Ask::Change(group, Change::SetOwner { user: self.or_stranger(user, world, rng) })
            }
            Some(Task::DeleteGroup) => Ask::Change(group, Change::Delete),
            Some(Task::Undelete) => Ask::Change(group, Change::Undelete),
            Some(Task::Offboard) => {
                let successor = world.user(pick(rng, &self.users));
                Ask::Offboard {
                    user,
                    successor: rng.random_ratio(2, 3).then(|| self.or_stranger(successor, world, rng)),
                }
            }
            Some(Task::DeleteAccount) => Ask::DeleteAccount,
            Some(Task::Detach) => {
                let inherit = pick(rng, &[Some(Role::Editor), Some(Role::Editor), Some(Role::Viewer), None]);
                Ask::Detach(pick(rng, &self.boards), inherit)
            }
            // Mostly as the manual advises, after a detach.
            Some(Task::Purge) => {
                let detached = self.boards.into_iter().find(|board| world.checks.detached.contains(board));
                let Some(board) = detached.or(rng.random_ratio(1, 4).then_some(board)) else { return };
                Ask::Purge(board)
            }
        };
        if !history.ask(world, device, ask) {
            return;
        }
        if rng.random() {
            history.write(world, device, self.pick_board(device, world, rng));
        }
        if self.backed_up.len() < MAX_BACKUPS && rng.random_ratio(1, 3) {
            self.backed_up.push(user);
            history.back_up(world, device);
        }
    }

    /// At rest. Admins undo what the backups still ask for, and owners take back deletions.
    pub fn change_its_mind(&self, history: &mut History, world: &mut World, rng: &mut Rng) {
        for group in world.checks.epochs.groups() {
            let members = world.members(group);
            let is_admin = |device: &&Dev| has_role(world, **device, group, Role::Admin);
            let Some(&admin) = members.iter().find(is_admin) else {
                let is_owner = |it: &Dev| {
                    world.group(*it, group).is_some_and(|info| info.owner == Some(world.user(*it)))
                };
                if let Some(owner) = world.devices().into_iter().find(is_owner) {
                    history.ask(world, owner, Ask::Change(group, Change::Undelete));
                }
                continue;
            };
            for user in some(rng, &self.backed_up, 0.6) {
                let change = match members.iter().any(|member| world.user(*member) == user) {
                    true => Change::Remove { user },
                    false => Change::Add { users: vec![user], role: Role::Editor },
                };
                history.ask(world, admin, Ask::Change(group, change));
            }
        }
    }

    fn replace(&mut self, admin: Dev, user: UserId, history: &mut History, world: &mut World, rng: &mut Rng) {
        let users = vec![self.or_stranger(user, world, rng)];
        for change in [Change::Remove { user }, Change::Add { users, role: Role::Editor }] {
            history.ask(world, admin, Ask::Change(self.space, change));
        }
    }

    fn or_stranger(&mut self, user: UserId, world: &mut World, rng: &mut Rng) -> UserId {
        let Some(stranger) = self.strangers.pop_if(|_| rng.random_ratio(1, 3)) else { return user };
        // It reads at once, before a later snapshot can hide a leak.
        world.start(stranger);
        self.boards.into_iter().for_each(|board| world.open(stranger, board));
        self.users.push(stranger);
        world.user(stranger)
    }

    /// Mostly one that believes that it may, since the others are turned down at once.
    fn pick_actor(&self, task: Option<Task>, world: &World, rng: &mut Rng) -> Option<Dev> {
        use Task::*;
        let mut devices = world.devices();
        devices.retain(|device| world.is_awake(*device) && !self.strangers.contains(device));
        let may = |device: &Dev| match task {
            Some(Offboard | Undelete | Purge) => world.group(*device, self.space).is_some_and(|info| {
                info.owner.map_or(info.role == Some(Role::Admin), |owner| owner == world.user(*device))
            }),
            Some(Add | Remove | Replace | SetRole | SetOwner | DeleteGroup | Detach) => {
                has_role(world, *device, self.space, Role::Admin)
            }
            _ => has_role(world, *device, self.space, Role::Editor),
        };
        if devices.iter().any(may) && rng.random_ratio(5, 6) {
            devices.retain(may);
        }
        match devices.contains(&self.last_actor) && rng.random() {
            true => Some(self.last_actor),
            false => devices.choose(rng).copied(),
        }
    }

    /// One of the space's, or that of any other group which the device lists.
    fn pick_board(&self, device: Dev, world: &World, rng: &mut Rng) -> BoardId {
        let groups = world.device(device).membership().groups();
        let others = groups.filter(|info| info.group != self.space && info.status == Status::Member);
        pick(rng, &Vec::from_iter(others.map(|info| info.group.first_board()).chain(self.boards)))
    }
}

fn has_role(world: &World, device: Dev, group: GroupId, least: Role) -> bool {
    world.group(device, group).is_some_and(|info| info.role >= Some(least))
}

fn draw_tasks(rng: &mut Rng) -> Vec<Task> {
    use Task::*;
    let mut tasks = vec![Add];
    tasks.extend(some(rng, &[Add, Remove, Offboard, Detach, Purge, SaveVersion, SaveVersion, Attach], 0.55));
    tasks.extend(some(
        rng,
        &[Replace, SetRole, Rotate, SetOwner, Trash, Close, LinkDevice, StartOldestBackup],
        0.3,
    ));
    tasks.extend(some(rng, &[Leave, DeleteAccount], 0.15));
    if rng.random_ratio(1, 5) {
        tasks.extend([DeleteGroup, Undelete, Undelete]);
    }
    tasks
}
