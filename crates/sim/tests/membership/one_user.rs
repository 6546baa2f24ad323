//! Seeded lives of one user's devices, against a model of what the manual says. Any device may be a thief's, and so
//! may revoke any other. `ONE_USER_SEEDS=A..B` chooses other seeds.

use std::panic::catch_unwind;

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tessellate_device::membership::{Enrolment, RecoveryKey};
use tessellate_sim::{Dev, Setup, World};
use tessellate_wire::{DeviceId, GroupId, Rng};

use crate::keeping::revoke_keeping;
use crate::recovery_keys::replaced;
use crate::revoking::{is_seated, linked};
use crate::support::{Membership, seconds};

const STEPS: usize = 16;

struct Device {
    dev: Dev,
    id: DeviceId,
    /// From the one that a recovery key started, to itself.
    chain: Vec<Dev>,
    /// The signer of each revocation that covers it, or `None` for a recovery key.
    revoked_by: Vec<Option<Dev>>,
}

struct Life {
    world: World,
    rng: Rng,
    key: RecoveryKey,
    devices: Vec<Device>,
    /// The user is the only member of the first, and an editor in the second.
    groups: [GroupId; 2],
}

#[test]
fn every_success_is_true_and_the_recovery_key_always_gets_back_in() {
    let range = std::env::var("ONE_USER_SEEDS").unwrap_or("0..8".into());
    let [first, end] = [0, 1].map(|place| range.split("..").nth(place).unwrap().parse::<u64>().unwrap());
    let failed: Vec<u64> =
        (first..end).into_par_iter().filter(|seed| catch_unwind(|| play(*seed)).is_err()).collect();
    assert_eq!(failed, [0; 0]);
}

fn play(seed: u64) {
    let mut world = World::with(Setup::seeded(seed));
    let ((first, key), [colleague]) = (world.add_user(), world.add_users());
    let groups = [world.group_of(first, &[]), world.group_of(colleague, &[first])];
    world.save(first, groups[0], "diary");
    groups.into_iter().for_each(|group| world.close(first, group));
    let mut life = Life { world, rng: Rng::seed_from_u64(seed), key, devices: Vec::new(), groups };
    life.adopt(first, Vec::new());
    (0..STEPS).for_each(|_| life.step());
    life.end();
}

impl Life {
    fn step(&mut self) {
        let sleeper = self.pick(|_| true).expect("there is a first device");
        self.world.kill(sleeper);
        let kind = self.rng.random_range(0..10);
        // The recovery key may be given to a device that a thief has revoked.
        let actor = match self.pick(|device| kind < 3 || device.revoked_by.is_empty()) {
            Some(actor) if kind != 9 => actor,
            _ => self.recover(),
        };
        self.wake(actor);
        self.world.run_for(seconds(30));
        match kind {
            0..6 => self.revoke(actor, kind < 3),
            6 if self.rng.random() => {
                self.world.note(format_args!("STEP {actor:?} replaces the key"));
                self.key = replaced(&mut self.world, actor, &self.key)
            }
            _ => {
                let new = linked(&mut self.world, actor);
                self.adopt(new, self.device(actor).chain.clone());
            }
        }
        self.world.run_for(seconds(5));
        for device in &self.devices {
            let is_revoked = is_listed_as_revoked(&self.world, actor, device.id);
            assert_eq!(is_revoked, !device.revoked_by.is_empty(), "whether {:?} is revoked", device.dev);
        }
    }

    fn revoke(&mut self, revoker: Dev, has_key: bool) {
        let Some(lost) = self.pick(|device| device.dev != revoker) else { return };
        let kept: Vec<_> =
            (0..self.rng.random_range(0..3)).filter_map(|_| self.pick(|it| it.dev != lost)).collect();
        self.world
            .note(format_args!("STEP {revoker:?} revokes {lost:?}, keeps {kept:?}, with key: {has_key}"));
        let outcome = revoke_keeping(&mut self.world, [revoker, lost], &kept, has_key.then_some(&self.key));

        let spared = [&kept[..], &self.device(revoker).chain].concat();
        let mut covered = Vec::new();
        for device in &mut self.devices {
            let Some(place) = device.chain.iter().position(|link| *link == lost) else { continue };
            if !device.chain[place + 1..].iter().any(|link| spared.contains(link)) {
                device.revoked_by.push(Some(revoker).filter(|_| !has_key));
                covered.push(Some(device.dev));
            }
        }
        for device in self.devices.iter_mut().filter(|device| has_key && !device.revoked_by.is_empty()) {
            let is_named = |dev: &Dev| *dev == revoker || kept.contains(dev);
            let must_return =
                is_named(&device.dev) && device.revoked_by.iter().all(|by| covered.contains(by));
            // The manual leaves open what a pardon does beyond that, as for the revocations of a victim's victim.
            let may_return = device.chain.iter().any(is_named) && !covered.contains(&Some(device.dev));
            if must_return || may_return && !is_listed_as_revoked(&self.world, revoker, device.id) {
                device.revoked_by.clear();
            } else {
                device.revoked_by.push(None);
            }
        }
        let are_all_kept = kept.iter().all(|dev| self.device(*dev).revoked_by.is_empty());
        assert_eq!(outcome.is_ok(), are_all_kept, "{outcome:?}");
    }

    fn end(mut self) {
        self.devices.iter().for_each(|device| self.world.kill(device.dev));
        let found = self.recover();
        self.world.await_key(found, self.groups[0], "diary");
        Vec::from_iter(self.devices.iter().map(|device| device.dev))
            .into_iter()
            .for_each(|dev| self.wake(dev));
        self.world.run_for(seconds(120));
        for (device, group) in self.devices.iter().flat_map(|device| self.groups.map(|group| (device, group)))
        {
            let is_in = device.revoked_by.is_empty();
            assert_eq!(
                is_seated(&mut self.world, found, group, device.dev),
                is_in,
                "{:?} in {group:?}",
                device.dev
            );
            assert!(!is_in || self.world.is_member(device.dev, group), "{:?} has not joined", device.dev);
        }
    }

    fn recover(&mut self) -> Dev {
        let found = self.world.add_device(Enrolment::Recover(self.key.clone()));
        self.world.await_accounts(&[found]);
        self.adopt(found, Vec::new());
        found
    }

    fn wake(&mut self, dev: Dev) {
        if !self.world.is_running(dev) {
            self.world.start(dev);
        }
    }

    fn adopt(&mut self, dev: Dev, mut chain: Vec<Dev>) {
        chain.push(dev);
        self.world.note(format_args!("STEP a new device {chain:?}"));
        self.devices.push(Device { dev, id: self.world.device_id(dev), chain, revoked_by: Vec::new() });
    }

    fn device(&self, dev: Dev) -> &Device {
        self.devices.iter().find(|device| device.dev == dev).expect("it is the user's")
    }

    fn pick(&mut self, is_wanted: impl Fn(&Device) -> bool) -> Option<Dev> {
        self.devices.iter().filter(|device| is_wanted(device)).map(|device| device.dev).choose(&mut self.rng)
    }
}

pub fn is_listed_as_revoked(world: &World, lister: Dev, device: DeviceId) -> bool {
    world.device(lister).membership().devices().iter().any(|info| info.device == device && info.is_revoked)
}
