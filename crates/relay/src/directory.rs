//! A user's `Keys` topic, folded into what an adder needs. The order of records does not matter.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use tessellate_wire::identity::Credential;
use tessellate_wire::log::Records;
use tessellate_wire::mail::{Mail, Revocation};
use tessellate_wire::{DeviceId, Rng, UserId};

/// Devices in one answer. The ones that published most recently come first.
const MAX_ANSWER_DEVICES: usize = 64;
const MAX_ONE_TIME_PACKAGES: usize = 64;

#[derive(Debug, Default)]
pub struct Directory {
    devices: BTreeMap<DeviceId, Published>,
    revocations: Vec<(Revocation, Bytes)>,
}

/// The newest generation of one device's key packages.
#[derive(Debug)]
struct Published {
    credential: Credential,
    generation: u64,
    one_time: Vec<Bytes>,
    last_resort: Option<Bytes>,
}

impl Directory {
    /// Ignores a record that none of the user's devices signed.
    pub fn add(&mut self, user: UserId, record: &[u8]) {
        match Mail::open_keys(user, record) {
            Some((device, Mail::KeyPackage { credential, generation, is_last_resort, .. })) => {
                let empty = Published { credential, generation, one_time: Vec::new(), last_resort: None };
                if self.devices.get(&device).is_none_or(|published| published.generation < generation) {
                    self.devices.insert(device, empty);
                }
                if let Some(published) = self.devices.get_mut(&device).filter(|p| p.generation == generation)
                {
                    published.add(Bytes::copy_from_slice(record), is_last_resort);
                }
            }
            Some((_, Mail::Revocation { revocation, .. }))
                if self.revocations.iter().all(|(known, _)| *known != revocation) =>
            {
                self.revocations.push((revocation, Bytes::copy_from_slice(record)));
            }
            _ => {}
        }
    }

    pub fn is_revoked(&self, device: DeviceId) -> bool {
        self.revocations.iter().any(|(revocation, _)| revocation.device == device)
            || self.devices.get(&device).is_some_and(|published| self.disowns(&published.credential))
    }

    /// Like [`Directory::is_revoked`], and also true of an unknown device that a revoked one certified.
    pub fn disowns(&self, credential: &Credential) -> bool {
        self.revocations.iter().any(|(revocation, _)| revocation.covers(credential))
    }

    /// Every revocation, and for each remaining device a one-time key package and the last-resort one.
    ///
    /// Five relays cannot agree cheaply on which packages are spent, so each draws one at random.
    pub fn answer(&self, rng: &mut Rng) -> Records {
        let mut devices: Vec<_> = self.devices.values().filter(|p| !self.disowns(&p.credential)).collect();
        devices.sort_by_key(|published| std::cmp::Reverse(published.generation));
        let packages = devices
            .into_iter()
            .take(MAX_ANSWER_DEVICES)
            .flat_map(|published| published.one_time.choose(rng).into_iter().chain(&published.last_resort));
        self.revocations.iter().map(|(_, record)| record).chain(packages).collect()
    }
}

impl Published {
    fn add(&mut self, record: Bytes, is_last_resort: bool) {
        if is_last_resort {
            self.last_resort = self.last_resort.take().max(Some(record));
        } else if let Err(place) = self.one_time.binary_search(&record) {
            self.one_time.insert(place, record);
            self.one_time.truncate(MAX_ONE_TIME_PACKAGES);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tessellate_wire::{SecretKey, StreamId, Topic};

    use super::*;

    struct Author(SecretKey, Credential);

    impl Author {
        fn first(rng: &mut Rng) -> Author {
            let key = SecretKey::generate(rng);
            let credential = Credential::issue(&SecretKey::generate(rng), DeviceId(key.public().0));
            Author(key, credential)
        }

        fn link(&self, rng: &mut Rng) -> Author {
            let key = SecretKey::generate(rng);
            let credential = self.1.extend(&self.0, DeviceId(key.public().0));
            Author(key, credential)
        }

        fn id(&self) -> DeviceId {
            DeviceId(self.0.public().0)
        }

        fn sign(&self, mail: Mail) -> Bytes {
            mail.sign(&Topic::Keys(self.1.user), &self.0, StreamId([0; 8]))
        }

        fn package(&self, generation: u64, is_last_resort: bool) -> Bytes {
            let credential = self.1.clone();
            self.sign(Mail::KeyPackage { credential, generation, is_last_resort, package: Bytes::new() })
        }
    }

    fn fold<'a>(user: UserId, records: impl IntoIterator<Item = &'a Bytes>) -> Directory {
        let mut directory = Directory::default();
        records.into_iter().for_each(|record| directory.add(user, record));
        directory
    }

    #[test]
    fn answers_with_the_newest_generation_in_any_order() {
        let rng = &mut Rng::seed_from_u64(1);
        let device = Author::first(rng);
        let records = [(1, false), (1, true), (2, false), (2, true)].map(|(n, last)| device.package(n, last));
        let newest: Records = records[2..].iter().collect();
        assert_eq!(fold(device.1.user, &records).answer(rng), newest);
        assert_eq!(fold(device.1.user, records.iter().rev()).answer(rng), newest);
    }

    #[test]
    fn ignores_the_devices_of_other_users() {
        let rng = &mut Rng::seed_from_u64(2);
        let (owner, stranger) = (Author::first(rng), Author::first(rng));
        let records = [stranger.package(1, true), Bytes::from_static(b"noise")];
        assert_eq!(fold(owner.1.user, &records).answer(rng), Records::default());
    }

    #[test]
    fn a_revoked_device_takes_down_those_it_links_later() {
        let rng = &mut Rng::seed_from_u64(3);
        let lost = Author::first(rng);
        let (kept, planted) = (lost.link(rng), lost.link(rng));
        let revocation = Revocation { device: lost.id(), spared: vec![kept.id()] };
        let revocation = kept.sign(Mail::Revocation { credential: kept.1.clone(), revocation });
        let records = [revocation, kept.package(1, true), lost.package(1, true), planted.package(1, true)];
        let directory = fold(lost.1.user, &records);
        assert_eq!(
            [&lost, &planted, &kept].map(|device| directory.is_revoked(device.id())),
            [true, true, false]
        );
        assert!(!directory.disowns(&kept.link(rng).1));
        assert_eq!(directory.answer(rng), records[..2].iter().collect());
    }
}
