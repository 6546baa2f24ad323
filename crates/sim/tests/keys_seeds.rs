//! Seeded lives of a group whose users lose devices, restore backups, recover and replace their keys.
//!
//! No relay has a fault here. `KEYS_SEEDS=A..B` chooses other seeds.

use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tessellate_device::membership::{Change, ChangeId, DeviceStanding, Enrolment, InviteLink, LinkCode};
use tessellate_device::membership::{Host, RecoveryKey, Revoking, Role};
use tessellate_group::CHAPTER_EPOCHS;
use tessellate_sim::{Dev, Setup, World, ms};
use tessellate_wire::{DeviceId, GroupId, Rng, UserId};

const STEPS: usize = 40;
const ROLES: [Role; 3] = [Role::Viewer, Role::Editor, Role::Admin];

struct User {
    id: UserId,
    key: RecoveryKey,
    devices: Vec<Dev>,
    /// Each with the device that it was copied from.
    backups: Vec<(Dev, Dev)>,
    codes: Vec<LinkCode>,
    lost: Vec<DeviceId>,
}

struct Life {
    world: World,
    rng: Rng,
    group: GroupId,
    /// The first stays an admin.
    users: Vec<User>,
    roles: BTreeMap<UserId, Role>,
    /// Those that make one call and exit, as the command line does.
    brief: Vec<Dev>,
    brief_share: f64,
    links: Vec<(InviteLink, Role)>,
    saved: Vec<String>,
}

#[test]
fn every_member_gets_in_and_reads_every_saved_edit() {
    let range = std::env::var("KEYS_SEEDS").unwrap_or("0..40".into());
    let (first, end) = range.split_once("..").expect("a range such as 0..24");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let failed: Vec<u64> =
        seeds.into_par_iter().filter(|seed| catch_unwind(|| play(*seed)).is_err()).collect();
    assert_eq!(failed, [0; 0]);
}

fn play(seed: u64) {
    let mut life = Life::begin(seed);
    for step in 0..STEPS {
        let user = life.rng.random_range(0..life.users.len());
        // The first admin does most.
        let user = if life.rng.random() { 0 } else { user };
        match life.rng.random_range(0..17) {
            0..3 => life.edit(user, format!("seed {seed}, step {step}")),
            3..5 => life.rotate(user),
            5 => life.back_up(user),
            6 => life.restore(user),
            7 => life.lose_and_recover(user),
            8 => life.link(user),
            9 => life.replace_key(user),
            10..12 => life.change_a_member(),
            12 => life.make_link(),
            13 => life.open_link(user),
            14 => life.rename(user, format!("step {step}")),
            15 => life.revoke_a_lost_device(user),
            _ => life.leave(user),
        }
        life.world.run_for(ms(*[0, 50, 3000].choose(&mut life.rng).unwrap()));
    }
    life.finish();
}

impl Life {
    fn begin(seed: u64) -> Life {
        let (mut rng, mut setup) = (Rng::seed_from_u64(seed), Setup::seeded(seed));
        if rng.random() {
            setup.limits.keep_epochs_s = 0;
        }
        let mut world = World::with(setup);
        world.device_config.membership.checkpoint_every = *[4, 64].choose(&mut rng).unwrap();
        let users = [(); 3].map(|()| {
            let (device, key) = world.add_user();
            User {
                id: key.user(),
                key,
                devices: vec![device],
                backups: Vec::new(),
                codes: Vec::new(),
                lost: Vec::new(),
            }
        });
        let firsts = users.each_ref().map(|user| user.devices[0]);
        world.await_accounts(&firsts);
        let group = world.group_of(firsts[0], &[firsts[1]]);
        let age = *[0, CHAPTER_EPOCHS - 8, CHAPTER_EPOCHS].choose(&mut rng).unwrap();
        for _ in 0..age {
            world.commit(firsts[0], group, Change::SetTitle { title: String::new() });
        }
        let roles = [(users[0].id, Role::Admin), (users[1].id, Role::Editor)].into();
        let brief_share = *[0.0, 0.7, 1.0].choose(&mut rng).unwrap();
        let (users, brief, links, saved) = (users.into(), Vec::new(), Vec::new(), Vec::new());
        let mut life = Life { world, rng, group, users, roles, brief, brief_share, links, saved };
        firsts.into_iter().for_each(|device| life.choose_habit(device));
        life
    }

    fn choose_habit(&mut self, device: Dev) {
        if self.rng.random_bool(self.brief_share) {
            self.brief.push(device);
            self.world.kill(device);
        }
    }

    /// Runs `call` on one of the user's devices, once that has synced or has had its time for that.
    fn call(&mut self, user: usize, what: &str, call: impl FnOnce(&mut Life, Dev)) {
        let device = *self.users[user].devices.choose(&mut self.rng).unwrap();
        self.world.note(format_args!("STEP {device:?} of user {user}: {what}"));
        self.world.start(device);
        self.world.await_accounts(&[device]);
        self.sync(device);
        call(self, device);
        if self.brief.contains(&device) {
            self.world.kill(device);
        }
    }

    fn sync(&mut self, device: Dev) {
        let group = self.group;
        self.world.act(device, |core| core.with_membership(|groups, host| groups.sync(host, group)));
        let is_over = |world: &mut World| world.device(device).membership().is_in_step(group);
        let has_ended = self.world.run_within(Duration::from_secs(20), is_over);
        let (role, expected) = (self.role_at(device), self.roles.get(&self.world.user(device)).copied());
        assert!(has_ended || role.is_none() && expected.is_some(), "{device:?} waits, and not for a member");
        let is_online = |other: Dev| self.world.is_member(other, group);
        assert!(
            has_ended || !self.world.devices().into_iter().any(is_online),
            "{device:?} waits beside a member"
        );
        assert!(!has_ended || role == expected, "{device:?} has synced as {role:?}, not {expected:?}");
    }

    fn role_at(&self, device: Dev) -> Option<Role> {
        self.world.group(device, self.group)?.role
    }

    /// Waits for the outcome, and checks that the roles are then `if_committed`, or else as they were.
    fn check_outcome(&mut self, device: Dev, change: ChangeId, if_committed: BTreeMap<UserId, Role>) -> bool {
        let (group, is_committed) = (self.group, self.world.await_outcome(device, change).is_ok());
        if is_committed {
            self.roles = if_committed;
        }
        if self.world.is_member(device, group) {
            let members = self
                .world
                .act(device, |core| core.with_membership(|groups, host| groups.members(host, group)));
            let roles: BTreeMap<_, _> = members.iter().map(|member| (member.user, member.role)).collect();
            assert_eq!(roles, self.roles, "after {change:?} of {device:?}");
        }
        is_committed
    }

    /// A backup shares no board that it cannot read. If that holds the change up, the first admin gives it its key.
    fn help_to_share(&mut self, device: Dev, change: ChangeId) {
        let (world, key) = (&mut self.world, &self.users[0].key);
        if !world.run_within(Duration::from_secs(20), |world| world.outcome(device, change).is_some()) {
            assert!(world.device(device).membership().lacks_keys(self.group), "{device:?} waits for no key");
            world
                .act(device, |core| core.with_membership(|groups, host| groups.resume_recovery(host, key)))
                .unwrap();
        }
    }

    fn edit(&mut self, user: usize, key: String) {
        self.call(user, "edit", |life, device| {
            if life.role_at(device) >= Some(Role::Editor) {
                life.world.open(device, life.group);
                let edit = life.world.set(device, life.group, &key, "yes");
                // One that builds on what the device cannot read yet may have to wait.
                if life.world.run_within(Duration::from_secs(5), |world| world.is_saved(edit)) {
                    life.saved.push(key);
                }
            }
        });
    }

    fn rotate(&mut self, user: usize) {
        self.call(user, "rotate", |life, device| {
            if let Ok(change) = life.world.try_change(device, life.group, Change::Rotate) {
                assert!(life.check_outcome(device, change, life.roles.clone()));
            }
        });
    }

    fn back_up(&mut self, user: usize) {
        self.call(user, "back up", |life, device| {
            let backup = life.world.copy_device(device);
            life.world.kill(backup);
            life.users[user].backups.push((backup, device));
        });
        self.rotate(user);
    }

    fn restore(&mut self, user: usize) {
        let Some((backup, original)) = self.users[user].backups.pop() else { return };
        self.world.note(format_args!("STEP {backup:?} takes the place of {original:?}"));
        self.world.destroy(original);
        self.users[user].devices.retain(|device| *device != original);
        self.users[user].devices.push(backup);
        self.world.start(backup);
        self.choose_habit(backup);
    }

    fn lose_and_recover(&mut self, user: usize) {
        let lost = self.users[user].devices.remove(0);
        let id = self.world.device_id(lost);
        self.users[user].lost.push(id);
        self.world.destroy(lost);
        self.enrol(user, Enrolment::Recover(self.users[user].key.clone()));
    }

    /// A code is used some steps after it was made.
    fn link(&mut self, user: usize) {
        if let Some(code) = self.users[user].codes.pop() {
            return self.enrol(user, Enrolment::Link(code));
        }
        self.call(user, "link", |life, device| {
            let code =
                life.world.act(device, |core| core.with_membership(|groups, host| groups.link_device(host)));
            life.users[user].codes.push(code.unwrap());
            life.world.await_accounts(&[device]);
            life.sync(device);
        });
    }

    fn enrol(&mut self, user: usize, enrolment: Enrolment) {
        let is_recovery = matches!(enrolment, Enrolment::Recover(_));
        let device = self.world.add_device(enrolment);
        self.world.note(format_args!("STEP {device:?} of user {user} starts, is_recovery: {is_recovery}"));
        self.world.await_accounts(&[device]);
        self.sync(device);
        let is_admin = self.roles.get(&self.users[user].id) == Some(&Role::Admin);
        assert!(
            !(is_recovery && is_admin) || self.role_at(device).is_some(),
            "an admin's key let {device:?} down"
        );
        self.users[user].devices.push(device);
        self.choose_habit(device);
    }

    /// A first attempt may be cut short at any step, and another device may then make a second. Just one key works.
    fn replace_key(&mut self, user: usize) {
        let (old, mut attempts) = (self.users[user].key.clone(), Vec::new());
        let is_cut_short = self.rng.random();
        for is_cut_short in [is_cut_short, false].into_iter().take(1 + usize::from(is_cut_short)) {
            self.call(user, "replace the key", |life, device| {
                let asked = life.world.act(device, |core| {
                    core.with_membership(|groups, host| {
                        let new = old.successor(host.rng()).unwrap();
                        groups.replace_recovery_key(host, &old, &new).map(|change| (device, new, change))
                    })
                });
                let Ok(attempt) = asked else { return };
                if is_cut_short {
                    // Any sooner, the change might not be stored, and the next would get its id.
                    life.world.run_for(ms(life.rng.random_range(100..2000)));
                    life.world.kill(device);
                } else {
                    _ = life.world.await_outcome(device, attempt.2);
                }
                attempts.push(attempt);
            });
        }
        let mut committed = Vec::new();
        for (device, new, change) in attempts {
            self.world.start(device);
            self.world.await_accounts(&[device]);
            self.sync(device);
            if self.check_outcome(device, change, self.roles.clone()) {
                committed.push(new);
            } else {
                self.assert_starts_no_device(
                    new,
                    &[DeviceStanding::KeyUnconfirmed, DeviceStanding::KeyReplaced],
                );
            }
            if self.brief.contains(&device) {
                self.world.kill(device);
            }
        }
        [self.users[user].key] = committed.try_into().expect("just one attempt commits");
        self.assert_starts_no_device(old, &[DeviceStanding::KeyReplaced]);
    }

    fn assert_starts_no_device(&mut self, key: RecoveryKey, standings: &[DeviceStanding]) {
        let device = self.world.add_device(Enrolment::Recover(key));
        self.world.run_until("the key is turned down", |world| {
            standings.contains(&world.device(device).membership().standing())
        });
        self.world.destroy(device);
    }

    fn rename(&mut self, user: usize, title: String) {
        self.call(user, "rename", |life, device| {
            let (group, may_edit) = (life.group, life.role_at(device) >= Some(Role::Editor));
            if let Ok(change) =
                life.world.try_change(device, group, Change::SetTitle { title: title.clone() })
            {
                assert_eq!(life.check_outcome(device, change, life.roles.clone()), may_edit);
                assert_eq!(life.world.group(device, group).unwrap().title == title, may_edit);
            }
        });
    }

    /// Those that it linked are kept, and a backup of it is given up.
    fn revoke_a_lost_device(&mut self, user: usize) {
        let Some(lost) = self.users[user].lost.pop() else { return };
        let (world, owner) = (&mut self.world, &mut self.users[user]);
        let backups: Vec<_> =
            owner.backups.extract_if(.., |(backup, _)| world.device_id(*backup) == lost).collect();
        backups.into_iter().for_each(|(backup, _)| world.destroy(backup));
        if owner.devices.iter().any(|device| world.device_id(*device) == lost) {
            return;
        }
        owner.codes.clear();
        let held = owner.devices.iter().chain(owner.backups.iter().map(|(backup, _)| backup));
        let how =
            Revoking { keep: held.map(|device| world.device_id(*device)).collect(), recovery_key: None };
        self.call(user, "revoke", |life, device| {
            let group = life.group;
            let change = life.world.act(device, |core| {
                core.with_membership(|groups, host| groups.revoke_device_with(host, lost, &how))
            });
            assert!(life.check_outcome(device, change.unwrap(), life.roles.clone()));
            if life.world.is_member(device, group) {
                let members = life
                    .world
                    .act(device, |core| core.with_membership(|groups, host| groups.members(host, group)));
                assert!(members.iter().all(|member| !member.devices.contains(&lost)), "it has kept its seat");
            }
        });
    }

    /// Another member has to commit it, so the first admin comes online.
    fn leave(&mut self, user: usize) {
        let mut roles = self.roles.clone();
        if user == 0 || roles.remove(&self.users[user].id).is_none() {
            return;
        }
        self.call(0, "stand by", |life, admin| {
            if life.world.is_member(admin, life.group) {
                life.call(user, "leave", |life, device| {
                    if let Ok(change) = life.world.try_change(device, life.group, Change::Leave) {
                        assert!(life.check_outcome(device, change, roles));
                        assert!(!life.world.is_member(device, life.group));
                    }
                });
            }
        });
    }

    fn change_a_member(&mut self) {
        let (user, role) =
            (self.users[self.rng.random_range(1..3)].id, *ROLES.choose(&mut self.rng).unwrap());
        let (mut roles, is_member) = (self.roles.clone(), self.roles.contains_key(&user));
        roles.insert(user, role);
        let (change, is_possible) = match self.rng.random_range(0..3) {
            0 => (Change::Add { users: vec![user], role }, !is_member),
            1 => (Change::SetRole { user, role }, is_member),
            _ => {
                roles.remove(&user);
                (Change::Remove { user }, is_member)
            }
        };
        self.call(0, "change a member", |life, device| {
            if let Ok(change) = life.world.try_change(device, life.group, change) {
                life.help_to_share(device, change);
                assert!(life.check_outcome(device, change, roles) || !is_possible, "{change:?} was refused");
            }
        });
    }

    fn make_link(&mut self) {
        let (group, role) = (self.group, *ROLES.choose(&mut self.rng).unwrap());
        let valid_for = Duration::from_secs(*[4, 100_000].choose(&mut self.rng).unwrap());
        self.call(0, "invite", |life, device| {
            let made = life.world.act(device, |core| {
                core.with_membership(|groups, host| groups.create_invite(host, group, role, valid_for))
            });
            if let Ok((link, change)) = made {
                life.help_to_share(device, change);
                assert!(life.check_outcome(device, change, life.roles.clone()));
                life.links.push((link, role));
            }
        });
    }

    /// It may have ended, or never have been committed.
    fn open_link(&mut self, user: usize) {
        let dead = (InviteLink::create(self.group, Role::Viewer, None, &mut self.rng).0, Role::Viewer);
        let (link, role) = self.links.last().cloned().filter(|_| self.rng.random_ratio(2, 3)).unwrap_or(dead);
        self.call(user, "open a link", |life, device| {
            let change = life
                .world
                .act(device, |core| core.with_membership(|groups, host| groups.accept_invite(host, &link)));
            let mut roles = life.roles.clone();
            roles.entry(life.users[user].id).or_insert(role);
            let is_committed = life.check_outcome(device, change.unwrap(), roles);
            assert!(!is_committed || life.world.is_member(device, life.group));
        });
    }

    fn finish(mut self) {
        let group = self.group;
        self.users.iter().flat_map(|user| &user.backups).for_each(|(backup, _)| self.world.destroy(*backup));
        self.world.end_faults();
        // Every member that held some key may be gone. The first admin's recovery key is not.
        let (admin, key) = (self.users[0].devices[0], &self.users[0].key);
        self.world.await_accounts(&[admin]);
        self.world
            .act(admin, |core| core.with_membership(|groups, host| groups.resume_recovery(host, key)))
            .unwrap();
        for user in &self.users {
            for device in user.devices.iter().copied() {
                let is_member = self.roles.contains_key(&user.id);
                self.world.run_until(&format!("{device:?} is in: {is_member}"), |world| {
                    world.is_member(device, group) == is_member
                });
                assert_eq!(self.world.device(device).membership().standing(), DeviceStanding::Active);
            }
        }
        self.world.settle();
        for user in self.users.iter().filter(|user| self.roles.contains_key(&user.id)) {
            self.world.devices().into_iter().for_each(|device| self.world.destroy(device));
            let found = self.world.add_device(Enrolment::Recover(user.key.clone()));
            self.world.open(found, group);
            self.world.run_until("a member's key alone reads every saved edit", |world| {
                let board = world.board(found, group);
                world.is_member(found, group) && self.saved.iter().all(|key| board.contains_key(key))
            });
        }
    }
}
