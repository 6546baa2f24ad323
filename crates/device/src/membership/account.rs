//! The device's identity and key packages, and the list of its user's devices.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_group::{Directory, Identity, Keyring, Mail, Revocation};
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{DeviceId, Hash, SecretKey, StreamId, Time, Topic, encode};

use super::changes::Changes;
use super::{DeviceInfo, Enrolment, Error, Host, LinkCode};
use crate::rows::Table;

/// How long a recovered device keeps the user's key, to get back into groups and revoke the lost devices.
const USER_KEY_KEPT_S: u64 = 3600;
/// Joining many groups at once publishes one new list of key packages.
const REFILL_DELAY: Duration = Duration::from_secs(10);

pub(super) struct Account {
    stored: Stored,
    pub keyring: Keyring,
    pub directory: Directory,
    refill_at: Option<Time>,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    identity: Identity,
    /// With the time of the recovery.
    user_key: Option<(SecretKey, u64)>,
    /// Devices that this one has linked. They are in the directory only once they have started.
    linked: Vec<DeviceId>,
}

impl Account {
    pub fn enrol(host: &mut dyn Host, changes: &mut Changes, enrolment: &Enrolment) -> Account {
        let (identity, unix_s) = (enrolment.identity(host.rng()), host.clock().unix_s);
        let mut keyring = match enrolment {
            Enrolment::Link(code) => code.keyring(),
            _ => Keyring::new(&identity, host.rng()),
        };
        keyring.refill(&identity, unix_s);
        let directory = Directory::new(identity.user());
        let stored = Stored { identity, user_key: None, linked: Vec::new() };
        let mut account = Account { stored, keyring, directory, refill_at: None };
        match enrolment {
            Enrolment::NewUser(user_key) => {
                let (_, keyring) = Identity::recovery(&user_key.0);
                let record = sign_mail(host, account.identity(), account.keys_topic(), &keyring.mail());
                account.publish(host, changes, record, None);
            }
            Enrolment::Recover(user_key) => account.stored.user_key = Some((user_key.0.clone(), unix_s)),
            Enrolment::Link(_) => {}
        }
        host.rows_mut().put(Table::Account.key(), &account.stored);
        account.publish_packages(host, changes);
        account
    }

    pub fn open(host: &dyn Host) -> Result<Account, Error> {
        let (rows, missing) = (host.rows(), || Error::damaged("its keys are missing"));
        let stored: Stored = rows.get(&Table::Account.key()).ok_or_else(missing)?;
        let keyring = rows.get_bytes(&Table::Keyring.key()).ok_or_else(missing)?;
        let keyring = Keyring::from_bytes(&keyring).map_err(Error::damaged)?;
        let mut directory = Directory::new(stored.identity.user());
        for record in rows.get::<Vec<Bytes>>(&Table::Directory.key()).ok_or_else(missing)? {
            directory.insert(&record);
        }
        Ok(Account { stored, keyring, directory, refill_at: None })
    }

    pub fn identity(&self) -> &Identity {
        &self.stored.identity
    }

    pub fn user_key(&self) -> Option<&SecretKey> {
        self.stored.user_key.as_ref().map(|(key, _)| key)
    }

    pub fn keys_topic(&self) -> Topic {
        Topic::Keys(self.identity().user())
    }

    pub fn devices(&self) -> Vec<DeviceInfo> {
        let trusted = self.directory.devices();
        let mut all: Vec<DeviceId> = self.directory.revocations().iter().map(|known| known.device).collect();
        all.extend(trusted.iter().chain(&self.stored.linked).chain([&self.identity().device()]));
        all.sort();
        all.dedup();
        let info = |device| DeviceInfo {
            device,
            is_this_device: device == self.identity().device(),
            is_revoked: !trusted.contains(&device) && !self.is_unused_link(device),
        };
        all.into_iter().map(info).collect()
    }

    pub fn link_device(&mut self, host: &mut dyn Host) -> Result<LinkCode, Error> {
        let code = LinkCode::issue(self.identity(), host.rng())?;
        self.stored.linked.push(code.device());
        host.rows_mut().put(Table::Account.key(), &self.stored);
        host.sync_rows();
        Ok(code)
    }

    /// Spares every other device that is trusted now, since the lost one may have linked them.
    pub fn revocation_of(&self, device: DeviceId) -> Result<Revocation, Error> {
        if !self.directory.trusts(&self.identity().credential) {
            return Err(Error::Invalid("this device has been revoked".into()));
        }
        let devices = self.devices();
        if devices.iter().all(|known| known.device != device) {
            return Err(Error::UnknownDevice);
        }
        let others = devices.iter().filter(|known| known.device != device && !known.is_revoked);
        let spared = others.map(|known| known.device).collect();
        Ok(match self.user_key() {
            Some(user_key) => Revocation::by_user(user_key, device, spared),
            None => Revocation::by_device(self.identity(), device, spared),
        })
    }

    /// Takes a record of the user's `Keys` topic, and says whether it was news.
    pub fn learn(&mut self, host: &mut dyn Host, record: &[u8]) -> bool {
        let is_news = self.directory.insert(record);
        if is_news {
            host.rows_mut().put(Table::Directory.key(), &self.directory.records());
        }
        is_news
    }

    /// Relays have refused a record of this device's, since it is revoked.
    pub fn withdraw(&mut self, host: &mut dyn Host, digest: Hash) {
        self.directory.withdraw(digest);
        host.rows_mut().put(Table::Directory.key(), &self.directory.records());
    }

    pub fn publish(
        &mut self,
        host: &mut dyn Host,
        changes: &mut Changes,
        record: Bytes,
        change: Option<super::ChangeId>,
    ) {
        self.learn(host, &record);
        changes.post(host, self.keys_topic(), record, change);
    }

    /// A Welcome has used up a key package.
    pub fn handle_joined(&mut self, host: &mut dyn Host) {
        host.rows_mut().put_bytes(Table::Keyring.key(), self.keyring.to_bytes());
        self.refill_at.get_or_insert(host.clock().now + REFILL_DELAY);
    }

    pub fn refill_at(&self) -> Option<Time> {
        self.refill_at
    }

    /// Refills the key packages, and forgets the user's key once it has had its time.
    pub fn upkeep(&mut self, host: &mut dyn Host, changes: &mut Changes) {
        let unix_s = host.clock().unix_s;
        self.refill_at = None;
        if self.keyring.refill(&self.stored.identity, unix_s) {
            self.publish_packages(host, changes);
        }
        if self.stored.user_key.take_if(|(_, since)| unix_s.abs_diff(*since) >= USER_KEY_KEPT_S).is_some() {
            host.rows_mut().put(Table::Account.key(), &self.stored);
        }
    }

    fn publish_packages(&mut self, host: &mut dyn Host, changes: &mut Changes) {
        host.rows_mut().put_bytes(Table::Keyring.key(), self.keyring.to_bytes());
        let record = sign_mail(host, self.identity(), self.keys_topic(), &self.keyring.mail());
        self.publish(host, changes, record, None);
    }

    fn is_unused_link(&self, device: DeviceId) -> bool {
        let identity = self.identity();
        self.stored.linked.contains(&device)
            && self.directory.trusts(&identity.credential.extend(&identity.key, device))
    }
}

/// Each record gets a stream of its own, so equal mail sent twice has two digests.
pub(super) fn sign_mail(host: &mut dyn Host, author: &Identity, topic: Topic, mail: &Mail) -> Bytes {
    let stream = StreamId(random_bytes(host.rng()));
    let header = Header { kind: Kind::Mail, epoch: 0, author: author.device(), stream, sequence: 0 };
    Record::author(&topic, header, &encode(mail), &author.key).into()
}
