//! What tries a group's rules in a seeded run: wrong dates, a malicious viewer, and stale changes.

use rand::{RngExt, SeedableRng};
use tessellate_device::membership::{Change, ChangeId, Host, Role};
use tessellate_group::{Action, Intent};
use tessellate_wire::{GroupId, RelayId, Rng, Topic};

use super::pick;
use crate::{Dev, Place, World, ms};

const DAY_S: i64 = 24 * 3600;

pub struct Mischief {
    /// Its own, so that a seed without mischief plays as it otherwise would.
    rng: Rng,
    founder: Dev,
    group: GroupId,
    /// The one relay whose date goes far wrong, as any device's does.
    misdated: Option<RelayId>,
    /// It asks for changes as fast as it can, until it first loses its seat.
    viewer: Option<Dev>,
    is_flooding: bool,
    /// An admin and its backup, each with an add that another admin has since made and undone.
    stale: Vec<(Dev, ChangeId)>,
}

impl Mischief {
    /// Each kind is in a quarter of the seeds.
    pub fn begin(seed: u64, founder: Dev, group: GroupId, world: &mut World) -> Mischief {
        let mut rng = Rng::seed_from_u64(seed);
        rng.set_stream(3);
        let [has_dates, has_viewer, has_stale] = [(); 3].map(|()| rng.random_ratio(1, 4));
        let misdated = has_dates.then(|| pick(&mut rng, &RelayId::ALL));
        let mut mischief =
            Mischief { rng, founder, group, misdated, viewer: None, is_flooding: true, stale: Vec::new() };
        mischief.viewer = has_viewer.then(|| mischief.seat(world, Role::Viewer));
        if has_stale {
            mischief.leave_stale_adds(world);
        }
        mischief
    }

    pub fn step(&mut self, world: &mut World) {
        let rng = &mut self.rng;
        if let Some(relay) = self.misdated.filter(|_| rng.random_ratio(1, 8)) {
            let device = pick(rng, &world.devices());
            let place = pick(rng, &[Place::from(relay), device.into(), device.into()]);
            world.jump_clock(place, pick(rng, &[-730, -8, 8, 3_650]) * DAY_S, ms(0));
        }
        for (device, _) in self.stale.iter().filter(|_| rng.random_ratio(1, 30)) {
            world.start(*device);
        }
        if let Some(viewer) = self.viewer.filter(|viewer| world.is_awake(*viewer)) {
            self.is_flooding &= world.is_member(viewer, self.group);
            if self.is_flooding {
                self.flood(world, viewer);
            }
        }
    }

    /// The faults have ended. The viewer's backlog would last for minutes, and must not put off its removal.
    /// If only its device has lost its seat, the user's others are left with the allowance that it spent.
    pub fn end(&self, world: &mut World) {
        let Some(viewer) = self.viewer else { return };
        world.end_faults();
        // It may have left by now. A removal is also refused if the founder had missed a change to that user.
        for _ in 0..2 {
            let removal = world.change(self.founder, self.group, Change::Remove { user: world.user(viewer) });
            if world.await_outcome(self.founder, removal).is_ok() || !world.is_member(viewer, self.group) {
                return;
            }
        }
    }

    /// At rest. The key probe has covered the removed viewer and the user of the stale add.
    pub fn check(&self, world: &World) {
        for (device, change) in &self.stale {
            let outcome = world.outcome(*device, *change);
            assert!(
                outcome.is_none_or(|outcome| outcome.is_err()),
                "the stale add of {device:?} undid a removal"
            );
        }
    }

    fn seat(&self, world: &mut World, role: Role) -> Dev {
        let [device] = world.add_users();
        world.commit(self.founder, self.group, Change::Add { users: vec![world.user(device)], role });
        world.run_until("it has joined", |world| world.is_member(device, self.group));
        device
    }

    fn leave_stale_adds(&mut self, world: &mut World) {
        let (admin, [target]) = (self.seat(world, Role::Admin), world.add_users());
        let user = world.user(target);
        let add = Change::Add { users: vec![user], role: Role::Editor };
        world.isolate(admin);
        let change = world.change(admin, self.group, add.clone());
        world.run_for(ms(500));
        self.stale = vec![(admin, change), (world.copy_device(admin), change)];
        self.stale.iter().for_each(|(device, _)| world.kill(*device));
        world.heal();
        world.commit(self.founder, self.group, add);
        world.run_until("it has joined", |world| world.is_member(target, self.group));
        world.open(target, self.group);
        world.commit(self.founder, self.group, Change::Remove { user });
    }

    /// Rotations, and intents that its client would never sign: forbidden ones that name any epoch.
    fn flood(&mut self, world: &mut World, viewer: Dev) {
        let (group, founder) = (self.group, world.user(self.founder));
        let epoch = world.group(viewer, group).map_or(0, |info| info.epoch);
        let identity = world.device(viewer).membership().identity().clone();
        _ = world.try_change(viewer, group, Change::Rotate);
        for _ in 0..pick(&mut self.rng, &[0, 1, 8]) {
            let action = if self.rng.random() { Action::Delete } else { Action::RemoveUser(founder) };
            let named = self.rng.random_range(0..=epoch);
            let record = Intent::sign(&identity, group, named, action, &mut self.rng).record().clone();
            if world.is_awake(viewer) {
                world.act(viewer, |core| {
                    core.with_membership(|_, host| host.post(Topic::Intents(group), record))
                });
            }
        }
    }
}
