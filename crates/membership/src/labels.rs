//! The names of the user's devices, and the dates on which they were set up. Each device states its own.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_group::{Identity, Mail};
use tessellate_wire::record::Record;
use tessellate_wire::{DeviceId, Hash, Topic, UserId, decode};

use super::account::sign_mail;
use super::{Error, Host};
use crate::rows::Table;

const MAX_NAME_BYTES: usize = 100;

#[derive(Default)]
pub(super) struct Labels {
    all: BTreeMap<DeviceId, Label>,
    /// The digest of the device's own, from its sending until it is saved.
    in_flight: Option<Hash>,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Label {
    revision: u64,
    pub name: String,
    pub added_unix_s: Option<u64>,
    /// These two are only ever set in the device's own.
    is_unsent: bool,
    awaits_date: bool,
}

impl Labels {
    pub fn open(host: &dyn Host) -> Labels {
        Labels { all: host.rows().all(Table::Labels).into_iter().collect(), in_flight: None }
    }

    pub fn enrol(host: &mut dyn Host, own: DeviceId) -> Labels {
        let mut labels = Labels::default();
        labels.keep(host, own, Label { is_unsent: true, awaits_date: true, ..Label::default() });
        labels
    }

    pub fn get(&self, device: DeviceId) -> Option<&Label> {
        self.all.get(&device)
    }

    /// Whether the device's own label has yet to be saved.
    pub fn is_waiting(&self, own: DeviceId) -> bool {
        self.in_flight.is_some() || self.get(own).is_some_and(|label| label.is_unsent)
    }

    pub fn in_flight(&self) -> Option<Hash> {
        self.in_flight
    }

    /// Returns whether that was the device's own label.
    pub fn handle_posted(&mut self, digest: Hash) -> bool {
        self.in_flight.take_if(|sent| *sent == digest).is_some()
    }

    pub fn rename(&mut self, host: &mut dyn Host, own: DeviceId, name: &str) -> Result<(), Error> {
        check_device_name(name)?;
        let old = self.get(own).cloned().unwrap_or_default();
        let revision = old.revision.saturating_add(1);
        self.keep(host, own, Label { revision, name: name.into(), is_unsent: true, ..old });
        host.sync_rows();
        Ok(())
    }

    /// The device's own label, if it has changed since it was last sent.
    pub fn take_unsent(&mut self, host: &mut dyn Host, own: &Identity, unix_s: u64) -> Option<Bytes> {
        let Label { revision, name, added_unix_s, awaits_date, .. } =
            self.get(own.device()).filter(|label| label.is_unsent)?.clone();
        let added_unix_s = added_unix_s.or(awaits_date.then_some(unix_s));
        self.keep(
            host,
            own.device(),
            Label { revision, name: name.clone(), added_unix_s, ..Label::default() },
        );
        let topic = Topic::Inbox(own.user());
        let record = sign_mail(
            host,
            own,
            topic,
            &Mail::Label { credential: own.credential.clone(), revision, name, added_unix_s },
        );
        self.in_flight = Some(Record::digest(&topic, &record));
        Some(record)
    }

    /// Takes a record of the user's inbox, which anyone may have written. Says whether it was a new label.
    pub fn learn(&mut self, host: &mut dyn Host, user: UserId, record: &[u8]) -> bool {
        let Ok(Record::Authored(authored)) = Record::parse(record) else { return false };
        let Ok(Mail::Label { credential, revision, name, added_unix_s }) = decode(authored.body) else {
            return false;
        };
        let (author, label) =
            (authored.header.author, Label { revision, name, added_unix_s, ..Label::default() });
        let is_news = self.get(author).is_none_or(|held| *held < label)
            && check_device_name(&label.name).is_ok()
            && credential.user == user
            && credential.verify() == Some(author)
            && authored.is_signed_for(&Topic::Inbox(user));
        if is_news {
            self.keep(host, author, label);
        }
        is_news
    }

    fn keep(&mut self, host: &mut dyn Host, device: DeviceId, label: Label) {
        host.rows_mut().put(Table::Labels.of(&device), &label);
        self.all.insert(device, label);
    }
}

pub fn check_device_name(name: &str) -> Result<(), Error> {
    match name.len() <= MAX_NAME_BYTES {
        true => Ok(()),
        false => Err(Error::Invalid(format!("a device's name may be {MAX_NAME_BYTES} bytes long at most"))),
    }
}
