//! The device's identity and key packages, and its copy of its user's directory.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_group::{Directory, Identity, Keyring, Mail, Revocation};
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{DeviceId, Hash, SecretKey, StreamId, Time, Topic, encode};

use super::changes::Changes;
use super::confirming::Confirming;
use super::ending::Proof;
use super::handing_back::HandingBack;
use super::labels::Labels;
use super::timers::REFILL_DELAY;
use super::{ChangeId, Enrolment, Error, Host};
use crate::rows::Table;

pub(super) struct Account {
    stored: Stored,
    pub keyring: Keyring,
    pub directory: Directory,
    pub labels: Labels,
    pub confirming: Confirming,
    pub handing_back: HandingBack,
    pub proof: Proof,
    /// The user has been made since the store was opened.
    pub is_of_new_user: bool,
    pub codes: Codes,
    /// While the device is getting back into its user's groups, with the time at which it began.
    /// It is never stored, since no browser, and no disk, can be made to forget it.
    pub recovery_key: Option<(Identity, Time)>,
    /// The same for a key that was given for some other call. It signs nothing more, and only its seats are used.
    pub lent_key: Option<(Identity, Time)>,
    refill_at: Option<Time>,
    /// How often a revocation has been added or confirmed since the store was opened, by anyone's doing.
    pub trust_changes: u64,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    identity: Identity,
    /// Releases before 0.4.0 kept the recovery key here.
    user_key: Option<(SecretKey, u64)>,
    /// The link codes that those releases made. Each is a device, whether or not it has started.
    linked: Vec<DeviceId>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Codes {
    /// Made here, and waiting for the date from which their hour runs.
    pub unpublished: Vec<Identity>,
    /// The one that this device was made from, until it expires.
    pub used: Option<Identity>,
}

impl Account {
    pub fn enrol(host: &mut dyn Host, changes: &mut Changes, enrolment: &Enrolment) -> Account {
        let identity = enrolment.identity(host.rng());
        let mut keyring = Keyring::new(&identity, host.rng());
        keyring.refill(&identity, host.clock().unix_s);
        let mut account = Account {
            keyring,
            directory: Directory::new(identity.user()),
            labels: Labels::enrol(host, identity.device()),
            confirming: Confirming::default(),
            handing_back: HandingBack::default(),
            proof: Proof::default(),
            is_of_new_user: matches!(enrolment, Enrolment::NewUser(_)),
            codes: Codes::default(),
            recovery_key: None,
            lent_key: None,
            refill_at: None,
            trust_changes: 0,
            stored: Stored { identity, user_key: None, linked: Vec::new() },
        };
        match enrolment {
            Enrolment::NewUser(key) => account.publish(host, changes, &key.0.recovery_seat().1.mail(), None),
            Enrolment::Recover(key) => account.recovery_key = Some((key.0.clone(), host.clock().now)),
            Enrolment::Link(code) => account.change_codes(host, |codes| codes.used = Some(code.0.clone())),
        }
        host.rows_mut().put(Table::Account.key(), &account.stored);
        account.introduce(host, changes);
        account
    }

    /// Publishes the device's key packages, and its claim to its link code.
    pub fn introduce(&mut self, host: &mut dyn Host, changes: &mut Changes) {
        self.publish_packages(host, changes);
        if let Some(handover) = Revocation::of_code(self.identity()) {
            self.publish_revocation(host, changes, handover, None);
        }
    }

    pub fn open(host: &mut dyn Host) -> Result<Account, Error> {
        let (rows, missing) = (host.rows(), || Error::damaged("its keys are missing"));
        let mut stored: Stored = rows.get(&Table::Account.key()).ok_or_else(missing)?;
        let keyring = rows.get_bytes(&Table::Keyring.key()).ok_or_else(missing)?;
        let keyring = Keyring::from_bytes(&keyring).map_err(Error::damaged)?;
        let mut directory = Directory::new(stored.identity.user());
        // Relays' signatures were checked when the records came.
        directory.insert(rows.get::<Vec<Bytes>>(&Table::Directory.key()).ok_or_else(missing)?, |_| true);
        let codes = rows.get(&Table::Codes.key()).unwrap_or_default();
        let recovery_key = stored.user_key.take().map(|(key, _)| (Identity::of_user(key), host.clock().now));
        if recovery_key.is_some() {
            host.rows_mut().put(Table::Account.key(), &stored);
            host.sync_rows();
        }
        let (labels, confirming) = (Labels::open(host), Confirming::open(host));
        Ok(Account {
            stored,
            keyring,
            directory,
            labels,
            confirming,
            handing_back: HandingBack::open(host),
            proof: Proof::default(),
            is_of_new_user: false,
            codes,
            recovery_key,
            lent_key: None,
            refill_at: None,
            trust_changes: 0,
        })
    }

    pub fn identity(&self) -> &Identity {
        &self.stored.identity
    }

    pub fn keys_topic(&self) -> Topic {
        Topic::Keys(self.identity().user())
    }

    pub fn is_trusted(&self) -> bool {
        self.directory.trusts(&self.identity().credential)
    }

    pub fn is_revoked(&self) -> bool {
        self.directory.is_disowned(&self.identity().credential)
    }

    pub fn pardon(&self) -> Option<&Revocation> {
        self.directory.pardon_of(&self.identity().credential)
    }

    /// The link codes that this device made before release 0.4.0.
    pub fn old_codes(&self) -> &[DeviceId] {
        &self.stored.linked
    }

    /// The ids of the recovery keys and the link code that the device holds. Groups may have a seat for each.
    pub fn secrets(&self) -> impl Iterator<Item = DeviceId> {
        self.held_keys().chain(&self.codes.used).map(Identity::device)
    }

    pub fn seat_of(&self, secret: DeviceId) -> Option<(Identity, Keyring)> {
        match self.held_keys().find(|key| key.device() == secret) {
            Some(key) => Some(key.recovery_seat()),
            None => {
                Some(self.codes.used.as_ref()?.code_seat(self.directory.code_package(secret)?.expires_unix_s))
            }
        }
    }

    pub fn held_keys(&self) -> impl Iterator<Item = &Identity> {
        self.recovery_key.iter().chain(&self.lent_key).map(|(key, _)| key)
    }

    pub fn take_unsent_label(&mut self, host: &mut dyn Host, unix_s: u64) -> Option<Bytes> {
        self.labels.take_unsent(host, &self.stored.identity, unix_s)
    }

    pub fn change_codes<T>(&mut self, host: &mut dyn Host, change: impl FnOnce(&mut Codes) -> T) -> T {
        let result = change(&mut self.codes);
        host.rows_mut().put(Table::Codes.key(), &self.codes);
        host.sync_rows();
        result
    }

    /// Takes a record of the user's `Keys` topic, and says whether it was news.
    pub fn learn(&mut self, host: &mut dyn Host, record: &[u8]) -> bool {
        let is_news = self.directory.insert([record], |endorsement| endorsement.is_valid(host.federation()));
        if is_news {
            self.trust_changes +=
                u64::from(Mail::in_record(record).is_some_and(|mail| mail.revocation().is_some()));
            host.rows_mut().put(Table::Directory.key(), &self.directory.all_records());
        }
        is_news
    }

    /// Relays have refused a record of this device's. If it is a revocation, it will never be confirmed.
    pub fn withdraw(&mut self, host: &mut dyn Host, digest: Hash) {
        // They still hold the handover itself, and one of them may have taken its confirmation earlier.
        if let Some(handover) = self.directory.withdraw(digest).filter(Revocation::replaces_recovery_key) {
            let record = sign_mail(host, self.identity(), self.keys_topic(), &Mail::Revocation(handover));
            self.directory.insert([record], |_| true);
        }
        host.rows_mut().put(Table::Directory.key(), &self.directory.all_records());
    }

    pub fn publish(
        &mut self,
        host: &mut dyn Host,
        changes: &mut Changes,
        mail: &Mail,
        part_of: impl IntoIterator<Item = ChangeId>,
    ) {
        let record = sign_mail(host, self.identity(), self.keys_topic(), mail);
        self.learn(host, &record);
        self.handing_back.handle_published(host, Record::digest(&self.keys_topic(), &record));
        changes.post(host, self.keys_topic(), record, part_of);
    }

    /// The change does not end before a majority of relays have confirmed the revocation.
    pub fn publish_revocation(
        &mut self,
        host: &mut dyn Host,
        changes: &mut Changes,
        revocation: Revocation,
        change: Option<ChangeId>,
    ) {
        self.confirming.start(host, &revocation, change);
        change.into_iter().for_each(|change| changes.add_part(host, change));
        // An earlier call may have got it confirmed, and relays have yet to save that.
        let mail = self.directory.confirmation_of(&revocation).unwrap_or(Mail::Revocation(revocation));
        self.publish(host, changes, &mail, change);
    }

    /// A Welcome has used up a key package.
    pub fn handle_joined(&mut self, host: &mut dyn Host) {
        host.rows_mut().put_bytes(Table::Keyring.key(), self.keyring.to_bytes());
        self.refill_at.get_or_insert(host.clock().now + REFILL_DELAY);
    }

    pub fn refill_at(&self) -> Option<Time> {
        self.refill_at
    }

    /// Refills the key packages.
    pub fn upkeep(&mut self, host: &mut dyn Host, changes: &mut Changes) {
        self.refill_at = None;
        if self.keyring.refill(&self.stored.identity, host.clock().unix_s) {
            self.publish_packages(host, changes);
        }
    }

    fn publish_packages(&mut self, host: &mut dyn Host, changes: &mut Changes) {
        host.rows_mut().put_bytes(Table::Keyring.key(), self.keyring.to_bytes());
        self.publish(host, changes, &self.keyring.mail(), None);
    }
}

/// Each record gets a stream of its own, so equal mail sent twice has two digests.
pub(super) fn sign_mail(host: &mut dyn Host, author: &Identity, topic: Topic, mail: &Mail) -> Bytes {
    let stream = StreamId(random_bytes(host.rng()));
    let header = Header { kind: Kind::Mail, epoch: 0, author: author.device(), stream, sequence: 0 };
    Record::author(&topic, header, &encode(mail), &author.key).into()
}
